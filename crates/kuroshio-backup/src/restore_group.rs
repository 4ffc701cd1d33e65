//! Restores several chains together, so that each feed object is read once for all of them.

use std::collections::BTreeMap;
use std::sync::{Arc, Once};

use anyhow::{Result, anyhow};
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use kuroshio_client::DatabaseDefinition;
use kuroshio_progress::{print_notice, start_byte_progress};
use tokio::sync::{Semaphore, mpsc};

use crate::chain::ChainId;
use crate::location::is_transient;
use crate::object::ObjectDirectory;
use crate::record::Record;
use crate::restore::{Damage, FeedPart, PREFETCHED_OBJECT_COUNT, restore_chain};
use crate::tokens::import_tokens;
use crate::{Chain, Connection, KeptTokens, Location, Manifest, Point, RestorePoint};

/// The memory of the snapshot pages that all restores hold.
const SNAPSHOT_MEMORY_BYTES: usize = 256 << 20;
/// The memory of the merged changes of one group.
const WINDOW_BYTES: usize = 64 << 20;

type EventSender = mpsc::Sender<Result<FeedPart>>;

/// What the restores from one backup share. It is cheap to clone.
#[derive(Clone)]
pub struct Restorer {
    pub(crate) connection: Connection,
    pub(crate) directory: ObjectDirectory,
    /// `None` for the end of each chain.
    pub(crate) target: Option<RestorePoint>,
    pub(crate) tokens: Option<Arc<KeptTokens>>,
    pub(crate) snapshot_memory: Arc<Semaphore>,
    damage_warning: Arc<Once>,
}

impl Restorer {
    /// Prepares to restore the state at `target`, or at the end of the backup.
    pub fn new(
        connection: &Connection,
        location: &Location,
        manifest: &Manifest,
        target: Option<RestorePoint>,
        tokens: Option<KeptTokens>,
    ) -> Self {
        let progress = start_byte_progress(
            "restoring",
            manifest.get_sole_chain().map(|_| manifest.measure_size_bytes()),
        );
        Self {
            connection: connection.clone(),
            directory: ObjectDirectory { progress, ..manifest.open_objects(location) },
            target,
            tokens: tokens.map(Arc::new),
            snapshot_memory: Semaphore::new(SNAPSHOT_MEMORY_BYTES).into(),
            damage_warning: Once::new().into(),
        }
    }

    /// Creates the database of `definition` from `chain`, and returns the restored point. After an error the database is absent
    /// or incomplete.
    pub async fn restore_database(&self, chain: &Chain, definition: DatabaseDefinition) -> Result<Point> {
        self.import_invalidations().await?;
        self.restore_group(vec![(chain, definition)]).await.remove(0)
    }

    /// Ends the secrets that must not read restored data.
    pub(crate) async fn import_invalidations(&self) -> Result<()> {
        let Some(tokens) = &self.tokens else { return Ok(()) };
        import_tokens(&self.connection, &tokens.invalidations, None).await
    }

    /// Like [`Self::restore_database`] for each of `restores`, whose chains should have adjacent ids.
    pub(crate) async fn restore_group(
        &self,
        restores: Vec<(&Chain, DatabaseDefinition)>,
    ) -> Vec<Result<Point>> {
        let (mut senders, mut tasks, window_bytes) =
            (BTreeMap::new(), Vec::new(), WINDOW_BYTES / restores.len());
        for (chain, definition) in restores {
            let (sender, receiver) = mpsc::channel(1);
            senders.insert(chain.id, (chain, sender));
            let task =
                tokio::spawn(restore_chain(self.clone(), chain.clone(), definition, receiver, window_bytes));
            tasks.push(async { task.await? });
        }
        tokio::join!(join_all(tasks), self.distribute_events(senders)).0
    }

    /// Returns `None` if `error` is an outage of the location, and not damage to the feed object `index`.
    async fn describe_damage(&self, index: u64, error: &anyhow::Error) -> Option<Damage> {
        if is_transient(error) {
            return None;
        }
        self.damage_warning.call_once(|| print_notice!("warning: {error:#}"));
        Some(Damage {
            min_time_ms: self.directory.fetch_min_event_time_ms(index).await,
            message: format!("{error:#}"),
        })
    }

    /// Sends each chain its events, and then closes its channel.
    async fn distribute_events(&self, mut senders: BTreeMap<ChainId, (&Chain, EventSender)>) {
        senders.retain(|_, (chain, _)| !chain.feed_indexes.is_empty());
        let ranges = senders.values().map(|(chain, _)| chain.feed_indexes.clone());
        let Some(indexes) =
            ranges.reduce(|first, second| first.start.min(second.start)..first.end.max(second.end))
        else {
            return;
        };
        let id_range = senders.keys().next().zip(senders.keys().next_back());
        let blocks = id_range
            .filter(|&(_, &last)| last != ChainId::SOLE)
            .map(|(first, last)| first.get_block()..=last.get_block());
        let read_object = |index| {
            let (directory, blocks) = (self.directory.clone(), blocks.clone());
            let task = tokio::spawn(async move { directory.read_feed_blocks(index, blocks).await });
            async move { (index, task.await.unwrap_or_else(|error| Err(error.into()))) }
        };
        let mut objects = stream::iter(indexes).map(read_object).buffered(PREFETCHED_OBJECT_COUNT);
        while !senders.is_empty()
            && let Some((index, result)) = objects.next().await
        {
            // A restore that has reached its target or failed has closed its channel.
            match result {
                Ok(object) => {
                    self.directory.progress.inc(object.size_bytes);
                    for record in object.records {
                        if let Record::Events { chain, events, .. } = record
                            && let Some((_, sender)) = senders.get(&chain)
                        {
                            _ = sender.send(Ok(FeedPart::Events(events))).await;
                        }
                    }
                }
                Err(error) => {
                    let damage = self.describe_damage(index, &error).await;
                    // A chain that starts after the object does not need it.
                    for (_, sender) in
                        senders.values().filter(|(chain, _)| chain.feed_indexes.contains(&index))
                    {
                        _ = sender
                            .send(damage.clone().map(FeedPart::Damage).ok_or_else(|| anyhow!("{error:#}")))
                            .await;
                    }
                }
            }
            senders.retain(|_, (chain, sender)| index + 1 < chain.feed_indexes.end && !sender.is_closed());
        }
    }
}
