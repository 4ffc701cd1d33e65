//! Restores the databases of a backup in groups.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::stream::{self, StreamExt};
use kuroshio_client::{DatabaseDefinition, Survive};
use kuroshio_progress::print_notice;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::connection::RETRY_DELAY;
use crate::restore_group::GroupMember;
use crate::tokens::import_tokens;
use crate::{Chain, Manifest, Restorer};

const GROUP_LENGTH: usize = 256;
/// A group whose unfinished databases are stalled does not count.
const CONCURRENT_GROUP_COUNT: usize = 4;
/// The unfinished restores with one placement. It limits the requests that are repeated during the outage of a region.
const MAX_PLACEMENT_RESTORE_COUNT: usize = 2 * GROUP_LENGTH * CONCURRENT_GROUP_COUNT;

/// The databases whose restores have not begun.
struct GroupQueue<'a> {
    members: Vec<GroupMember<'a>>,
    group_permits: Arc<Semaphore>,
    /// By home region, and whether the database survives its loss.
    placement_permits: HashMap<(String, bool), Arc<Semaphore>>,
    /// The total time for which it may still wait for `placement_permits`.
    remaining_timeout: Duration,
}

impl<'a> GroupQueue<'a> {
    /// Returns `None` once `members` is empty, or `remaining_timeout` has elapsed.
    async fn take_group(&mut self) -> Option<(Vec<GroupMember<'a>>, OwnedSemaphorePermit)> {
        let group_permit = self.group_permits.clone().acquire_owned().await.ok()?;
        while !self.members.is_empty() {
            let acquire_permit = |member: &mut GroupMember<'_>| {
                let DatabaseDefinition { home_region, survive, .. } = &member.definition;
                let permits = (self.placement_permits)
                    .entry((home_region.clone(), *survive == Some(Survive::Region)))
                    .or_insert_with(|| Semaphore::new(MAX_PLACEMENT_RESTORE_COUNT).into());
                member.permit = permits.clone().try_acquire_owned().ok();
                member.permit.is_some()
            };
            let group = Vec::from_iter(self.members.extract_if(.., acquire_permit).take(GROUP_LENGTH));
            if !group.is_empty() {
                return Some((group, group_permit));
            }
            self.remaining_timeout = self.remaining_timeout.checked_sub(RETRY_DELAY)?;
            sleep(RETRY_DELAY).await;
        }
        None
    }
}

/// The result of [`Restorer::restore_all`].
#[derive(Debug, Default)]
pub struct RestoreSummary {
    /// The databases that the call has restored.
    pub restored_count: usize,
    /// The databases that were skipped, because the cluster has a complete one of their name.
    pub existing_count: usize,
    /// The databases that could not be restored. The call has printed the error of each.
    pub failed_count: usize,
    /// The reason that the source may have had further databases.
    pub listing_error: Option<anyhow::Error>,
}

impl RestoreSummary {
    fn record_failure(&mut self, name: &str, error: &anyhow::Error) {
        print_notice!("cannot restore database {name:?}: {error:#}");
        self.failed_count += 1;
    }
}

impl Restorer {
    /// Restores every database that existed at the target, under its name, unless the cluster has a complete one of that name.
    /// So a second call continues an interrupted one. One database's failure does not stop the others.
    pub async fn restore_all<'a>(
        &self,
        manifest: &'a Manifest,
        override_placement: impl Fn(DatabaseDefinition) -> DatabaseDefinition,
    ) -> Result<RestoreSummary> {
        if self.target.is_some() && !manifest.has_all_deletions && manifest.get_sole_chain().is_none() {
            print_notice!(
                "warning: an earlier release wrote or served the backup, so it has no record of a database that was deleted \
                 before its first scan"
            );
        }
        self.import_invalidations().await?;
        let records = self.connection.list_databases().await?.into_iter();
        let existing_names: HashSet<_> =
            records.filter(|record| record.settings.load_id.is_none()).map(|record| record.name).collect();
        let names: BTreeSet<_> = manifest
            .chains
            .values()
            .map(|chain| &chain.database)
            .chain(&manifest.progress.lagging_names)
            .chain(manifest.deletions.keys())
            .collect();
        let (mut summary, mut chains) = (RestoreSummary::default(), Vec::new());
        for name in names {
            match manifest.find_chain(name, self.target) {
                Ok(None) => {}
                _ if existing_names.contains(name) => summary.existing_count += 1,
                Ok(Some(chain)) => chains.push(chain),
                Err(error) => summary.record_failure(name, &error),
            }
        }
        if self.target.is_none() {
            chains.iter().for_each(|chain| manifest.warn_of_chain_end(&chain.database));
        }
        chains.sort_unstable_by_key(|chain| chain.id);
        let build_member = |&chain: &&'a Chain| {
            let definition = override_placement(chain.build_definition(&chain.database, self.target));
            GroupMember { chain, definition, permit: None }
        };
        let mut queue = GroupQueue {
            members: chains.iter().map(build_member).collect(),
            group_permits: Semaphore::new(CONCURRENT_GROUP_COUNT).into(),
            placement_permits: HashMap::new(),
            remaining_timeout: self.connection.get_request_timeout(),
        };
        let groups = stream::unfold(&mut queue, async |queue| Some((queue.take_group().await?, queue)));
        let groups = groups.map(async |(members, permit)| {
            let chains = Vec::from_iter(members.iter().map(|member| member.chain));
            chains.into_iter().zip(self.restore_group(members, Some(permit)).await)
        });
        let mut results = Box::pin(groups.buffer_unordered(usize::MAX).flat_map(stream::iter));
        while let Some((chain, result)) = results.next().await {
            match result {
                Ok(_) => summary.restored_count += 1,
                Err(error) => summary.record_failure(&chain.database, &error),
            }
            self.directory.progress.set_message(format!(
                "{} of {} databases",
                summary.restored_count,
                chains.len()
            ));
        }
        drop(results);
        for GroupMember { chain, definition, .. } in queue.members {
            let error = anyhow!("the restores in its home region {:?} are stalled", definition.home_region);
            summary.record_failure(&chain.database, &error);
        }
        // They come last, so that no client with a prefix scope creates a name before it is restored.
        if let Some(tokens) = &self.tokens {
            import_tokens(&self.connection, &tokens.remaining_tokens, None).await?;
        }
        Ok(RestoreSummary { listing_error: manifest.require_all_names(self.target).err(), ..summary })
    }
}
