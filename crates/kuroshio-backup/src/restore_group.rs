//! Restores several chains together, so that each feed object is read once for all of them. A stalled database leaves
//! that pass over the objects, and continues in a later one.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::{Arc, Once};

use anyhow::{Result, anyhow};
use futures::future::{join_all, select_all};
use futures::stream::{self, StreamExt};
use kuroshio_client::DatabaseDefinition;
use kuroshio_progress::{print_notice, start_byte_progress};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::chain::ChainId;
use crate::location::is_transient;
use crate::object::ObjectDirectory;
use crate::record::Record;
use crate::restore::{Damage, FeedPart, PREFETCHED_OBJECT_COUNT, restore_chain};
use crate::restore_queue::RestoreTicket;
use crate::snapshot_memory::SnapshotMemory;
use crate::stall::{StallDetector, StallFlag};
use crate::tokens::import_tokens;
use crate::{Chain, Connection, KeptTokens, Location, Manifest, Point, RestorePoint};

/// The memory of the merged changes of one group.
const WINDOW_BYTES: usize = 64 << 20;

/// One database of a group.
pub(crate) struct GroupMember<'a> {
    pub chain: &'a Chain,
    pub definition: DatabaseDefinition,
    /// Only a restore of all databases has one.
    pub ticket: Option<RestoreTicket>,
}

/// The channel to the restore of one chain.
struct EventSender<'a> {
    chain: &'a Chain,
    parts: mpsc::Sender<Result<FeedPart>>,
    stall_flag: StallFlag,
    /// The indexes of the first object and of its first record that the restore may lack.
    next_position: (u64, usize),
    /// Whether it has left the current pass.
    is_deferred: bool,
}

impl EventSender<'_> {
    /// Sends `part`, which is at `position`, unless an earlier pass has sent it or the database is stalled.
    async fn send_part(&mut self, position: (u64, usize), part: Result<FeedPart>) {
        if self.is_deferred || position < self.next_position {
            return;
        }
        tokio::select! {
            biased;
            // A restore that has reached its target or failed has closed its channel.
            _ = self.parts.send(part) => {}
            () = self.stall_flag.wait_for_state(true) => (self.next_position, self.is_deferred) = (position, true),
        }
    }
}

/// What the restores from one backup share. It is cheap to clone.
#[derive(Clone)]
pub struct Restorer {
    pub(crate) connection: Connection,
    pub(crate) directory: ObjectDirectory,
    /// `None` for the end of each chain.
    pub(crate) target: Option<RestorePoint>,
    pub(crate) tokens: Option<Arc<KeptTokens>>,
    pub(crate) snapshot_memory: Arc<SnapshotMemory>,
    /// See [`Manifest::find_later_sequences`].
    pub(crate) later_sequences: Arc<HashMap<ChainId, u64>>,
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
            snapshot_memory: SnapshotMemory::new().into(),
            later_sequences: manifest.find_later_sequences().into(),
            damage_warning: Once::new().into(),
        }
    }

    /// Creates the database of `definition` from `chain`, and returns the restored point. After an error the database is absent
    /// or incomplete.
    pub async fn restore_database(&self, chain: &Chain, definition: DatabaseDefinition) -> Result<Point> {
        self.import_invalidations().await?;
        self.restore_group(vec![GroupMember { chain, definition, ticket: None }], None).await.remove(0)
    }

    /// Ends the secrets that must not read restored data.
    pub(crate) async fn import_invalidations(&self) -> Result<()> {
        let Some(tokens) = &self.tokens else { return Ok(()) };
        import_tokens(&self.connection, &tokens.invalidations, None).await
    }

    /// Like [`Self::restore_database`] for each of `members`, whose chains should have adjacent ids. It holds `group_permit` until
    /// each has ended or stalled.
    pub(crate) async fn restore_group(
        &self,
        members: Vec<GroupMember<'_>>,
        group_permit: Option<OwnedSemaphorePermit>,
    ) -> Vec<Result<Point>> {
        let (mut senders, mut tasks, mut stall_flags) = (BTreeMap::new(), Vec::new(), Vec::new());
        let window_bytes = WINDOW_BYTES / members.len();
        for GroupMember { chain, definition, ticket } in members {
            let ((parts, receiver), stall) = (mpsc::channel(1), StallDetector::new());
            let (stall_flag, next_position) = (stall.1.clone(), (chain.feed_indexes.start, 0));
            stall_flags.push(stall_flag.clone());
            senders.insert(
                chain.id,
                EventSender { chain, parts, stall_flag, next_position, is_deferred: false },
            );
            let restore =
                restore_chain(self.clone(), chain.clone(), definition, ticket, receiver, window_bytes, stall);
            let task = tokio::spawn(restore);
            tasks.push(async { task.await? });
        }
        let release_permit = async {
            join_all(stall_flags.iter().map(|flag| flag.wait_for_state(true))).await;
            drop(group_permit);
        };
        tokio::join!(join_all(tasks), self.distribute_events(senders), release_permit).0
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
    async fn distribute_events(&self, mut senders: BTreeMap<ChainId, EventSender<'_>>) {
        senders.retain(|_, sender| !sender.chain.feed_indexes.is_empty());
        let id_range = senders.keys().next().zip(senders.keys().next_back());
        let blocks = id_range
            .filter(|&(_, &last)| last != ChainId::SOLE)
            .map(|(first, last)| first.get_block()..=last.get_block());
        while !senders.is_empty() {
            _ = select_all(senders.values().map(|sender| Box::pin(sender.parts.reserve()))).await;
            senders.retain(|_, sender| !sender.parts.is_closed());
            for sender in senders.values_mut() {
                sender.is_deferred = sender.parts.capacity() == 0 && sender.stall_flag.is_stalled();
            }
            self.run_feed_pass(&mut senders, blocks.clone()).await;
        }
    }

    /// Reads the `blocks` of the feed objects until each of `senders` is deferred, or has ended and is removed.
    async fn run_feed_pass(
        &self,
        senders: &mut BTreeMap<ChainId, EventSender<'_>>,
        blocks: Option<RangeInclusive<u16>>,
    ) {
        let ranges = (senders.values().filter(|sender| !sender.is_deferred))
            .map(|sender| sender.next_position.0..sender.chain.feed_indexes.end);
        let Some(indexes) =
            ranges.reduce(|first, second| first.start.min(second.start)..first.end.max(second.end))
        else {
            return;
        };
        let read_object = |index| {
            let (directory, blocks) = (self.directory.clone(), blocks.clone());
            let task = tokio::spawn(async move { directory.read_feed_blocks(index, blocks).await });
            async move { (index, task.await.unwrap_or_else(|error| Err(error.into()))) }
        };
        let mut objects = stream::iter(indexes).map(read_object).buffered(PREFETCHED_OBJECT_COUNT);
        while senders.values().any(|sender| !sender.is_deferred)
            && let Some((index, result)) = objects.next().await
        {
            match result {
                Ok(object) => {
                    self.directory.progress.inc(object.size_bytes);
                    for (record_index, record) in object.records.into_iter().enumerate() {
                        if let Record::Events { chain, events, .. } = record
                            && let Some(sender) = senders.get_mut(&chain)
                        {
                            sender.send_part((index, record_index), Ok(FeedPart::Events(events))).await;
                        }
                    }
                }
                Err(error) => {
                    let damage = self.describe_damage(index, &error).await;
                    // A chain that starts after the object does not need it.
                    for sender in senders.values_mut().filter(|sender| sender.next_position.0 <= index) {
                        let part = damage.clone().map(FeedPart::Damage).ok_or_else(|| anyhow!("{error:#}"));
                        sender.send_part(sender.next_position.max((index, 0)), part).await;
                    }
                }
            }
            senders.retain(|_, sender| {
                (sender.is_deferred || index + 1 < sender.chain.feed_indexes.end) && !sender.parts.is_closed()
            });
        }
    }
}
