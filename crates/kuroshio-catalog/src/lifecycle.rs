//! Creation, update and deletion of databases, which span the catalog and a shard.
//!
//! Every change has three steps:
//! 1. A compare-and-swap writes the record with the next revision and a pending state.
//! 2. `Configure` or `Delete` brings the shard to that revision. Both are idempotent, and the shard ignores
//!    earlier revisions, so a delayed copy is harmless.
//! 3. A compare-and-swap writes the confirmed state.
//!
//! A pending record holds all that steps 2 and 3 need. So any node can finish a change whose gateway crashed,
//! and must do so before it starts another on that name. Each step handles all names of a request at once.
//! A first creation whose shard has no quorum is abandoned instead, so that the shard does not block the name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join, try_join, try_join_all};
use kuroshio_proto::{
    Bounds, Bundle, CounterOperation, DatabaseId, DatabaseStatus, Mutation, RegionId, RequestError, Response,
    Route, ShardRequest, Unknown, UnknownReason, is_first_revision,
};

use crate::cache::CatalogCache;
use crate::catalog_client::{CatalogClient, Stored, build_response_type_error, get_counter_result};
use crate::database::PlannedChange;
use crate::deleted_databases::{DatabaseIdentity, build_identity_mutation};
use crate::moves::MoveSide;
use crate::record::{Record, Table, build_placement_key};
use crate::shard_comparison::DISCARDED_UPDATE_GAP;
use crate::shard_probe::{probe_shards, select_available_shards};
use crate::{DatabaseRecord, DatabaseState, Incarnation, Survive};

/// The rounds after which a request that keeps losing compare-and-swaps is refused.
pub(crate) const MAX_ROUND_COUNT: u32 = 20;
/// The rounds for which a creation after a deletion waits for its shard: about as long as for a confirmation.
const RECREATION_ROUND_COUNT: u32 = 6;
const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(3);
/// The expected number of nodes that finish abandoned changes in one interval, in a cluster of any size.
const RECONCILING_NODE_COUNT: u64 = 3;
/// The changes that a node finishes first. While the catalog is slow, a whole bulk creation looks interrupted.
const MIN_RECONCILED_COUNT: usize = 250;

/// Decides the change to the name at an index, given its record, which is never pending.
pub(crate) type ChangePlanner<'a> =
    &'a (dyn Fn(usize, Option<&DatabaseRecord>) -> Result<PlannedChange, RequestError> + Sync);

/// Returns the number of names that may be added to those in this node's copy, or refuses the request.
pub(crate) type NameLimiter<'a> = &'a (dyn Fn() -> BoxFuture<'a, Result<usize, Unknown>> + Sync);

/// The progress of a request on one name.
#[derive(Default)]
pub(crate) struct Progress {
    /// The latest known record.
    pub(crate) current: Option<Stored<Arc<DatabaseRecord>>>,
    /// The revision and the pending state that this request wrote in step 1.
    pub(crate) own_write: Option<(u64, DatabaseState)>,
    /// Whether `current` may be the basis of a compare-and-swap.
    is_fresh: bool,
    is_finished: bool,
    /// Whether a record has been compared with its shard after a loss of the catalog.
    is_compared: bool,
    /// Kept across rounds, so that a lost compare-and-swap skips no shard of the round robin.
    allocated_route: Option<Route>,
}

impl Progress {
    /// Returns the record, unless the name is unused.
    pub(crate) fn get_record(&self) -> Option<&DatabaseRecord> {
        let record = self.current.as_ref().map(|stored| &*stored.record);
        record.filter(|record| record.state != DatabaseState::Abandoned)
    }

    /// Returns whether the update or deletion of this request was discarded, because its shard had a later revision than
    /// the catalog.
    fn is_own_write_discarded(&self) -> bool {
        let (Some((revision, state)), Some(record)) = (self.own_write, self.get_record()) else {
            return false;
        };
        let is_discarded = match state {
            DatabaseState::Updating => record.revision >= revision + DISCARDED_UPDATE_GAP,
            DatabaseState::Deleting => record.state.is_visible(),
            _ => false,
        };
        is_discarded && record.get_incarnation() == Incarnation::from_revision(revision)
    }

    /// Returns the record if this request has to finish its pending change.
    fn get_pending_record(&self) -> Option<&DatabaseRecord> {
        self.get_record().filter(|record| self.is_fresh && !self.is_finished && record.state.is_pending())
    }
}

pub(crate) struct Lifecycle {
    pub(crate) client: CatalogClient,
    pub(crate) cache: Arc<CatalogCache>,
}

pub(crate) fn build_contention_error() -> Unknown {
    let message =
        format!("concurrent changes to the catalog prevented this one in {MAX_ROUND_COUNT} attempts");
    Unknown::new(UnknownReason::Overloaded, message)
}

impl Lifecycle {
    /// Applies the planned change to each of the distinct `names`, and returns once the shards have confirmed.
    /// After an error, some changes may have been made or may still complete.
    pub(crate) async fn change_databases(
        &self,
        names: &[&str],
        plan_change: ChangePlanner<'_>,
    ) -> Result<Vec<Progress>, RequestError> {
        self.change_limited_databases(names, plan_change, None).await
    }

    /// Like [`Self::change_databases`]. The catalog refuses an insertion that exceeds the result of `count_free_names`
    /// together with those that the copy lacks. A later round repeats it with a later copy.
    pub(crate) async fn change_limited_databases(
        &self,
        names: &[&str],
        plan_change: ChangePlanner<'_>,
        count_free_names: Option<NameLimiter<'_>>,
    ) -> Result<Vec<Progress>, RequestError> {
        let mut progress: Vec<Progress> = names.iter().map(|_| Progress::default()).collect();
        for round_index in 0..MAX_ROUND_COUNT {
            // Only a request that may create databases has a limit.
            let refresh_loss_count =
                async { if count_free_names.is_some() { self.refresh_loss_count().await } else { Ok(()) } };
            try_join(self.refresh_records(names, &mut progress), refresh_loss_count).await?;
            self.abandon_blocked_creations(&mut progress).await?;
            let mut comparison_result = Ok(());
            if count_free_names.is_some() && self.has_catalog_lost_commits() {
                comparison_result = self.compare_unplanned_records(&mut progress).await;
            }
            let changes = plan_round(&mut progress, plan_change)?;
            if progress.iter().all(|name| name.is_finished) {
                return Ok(progress);
            }
            let mut max_inserted_count = None;
            if let Some(count_free_names) = count_free_names
                && changes.iter().any(|&(index, _)| progress[index].current.is_none())
            {
                // Read first, so that no name is missing from both the counter and the limit.
                let inserted_count = self.cache.get_inserted_name_count();
                let free_count = count_free_names().await?;
                max_inserted_count = inserted_count.saturating_add(free_count as u64).try_into().ok();
            }
            let mut records = self.build_pending_records(names, &mut progress, changes).await?;
            let adoption_result = self.adopt_lost_recreations(&mut records).await;
            // One unavailable shard or lost bundle does not keep the other names from completing.
            let write_result = self.swap_limited_records(&mut progress, records, max_inserted_count).await;
            self.confirm_pending_records(&mut progress).await?;
            write_result?;
            if let Err(error) = comparison_result.and(adoption_result.map_err(Into::into)) {
                self.wait_for_recreation_retry(round_index, error).await?;
            } else if round_index > 0 && progress.iter().any(|name| !name.is_fresh) {
                self.client.sleep_backoff(round_index - 1).await;
            }
        }
        Err(build_contention_error().into())
    }

    /// Performs [`Self::adopt_lost_changes`] once per name. An outdated record is read again in the next round, as is a
    /// tombstone whose comparison has failed.
    async fn compare_unplanned_records(&self, progress: &mut [Progress]) -> Result<(), RequestError> {
        let (indexes, records): (Vec<_>, Vec<_>) = (progress.iter().enumerate())
            .filter(|(_, name)| name.is_fresh && !name.is_compared && name.own_write.is_none())
            .filter_map(|(index, name)| Some((index, name.get_record()?)))
            .filter(|(_, record)| !record.state.is_pending())
            .unzip();
        let mut first_error = None;
        for (index, result) in indexes.into_iter().zip(self.adopt_lost_changes(&records).await) {
            let name = &mut progress[index];
            name.is_compared = match result {
                Ok(is_outdated) => !is_outdated,
                Err(_) if name.get_record().is_some_and(|record| record.state.is_visible()) => true,
                Err(error) => {
                    first_error.get_or_insert(error);
                    false
                }
            };
            name.is_fresh = name.is_compared;
        }
        first_error.map_or(Ok(()), Err)
    }

    /// Backs off after the `error` of a request to the shard of a tombstone, or returns it in the last round.
    pub(crate) async fn wait_for_recreation_retry<E>(&self, round_index: u32, error: E) -> Result<(), E> {
        if round_index + 1 >= RECREATION_ROUND_COUNT {
            return Err(error);
        }
        self.client.sleep_backoff(round_index).await;
        Ok(())
    }

    /// Finishes the pending changes of `names`, and starts none.
    pub(crate) async fn finish_changes(&self, names: &[&str]) -> Result<Vec<Progress>, RequestError> {
        self.change_databases(names, &|_, _| Ok(PlannedChange::Keep)).await
    }

    /// Finishes the changes that remain pending for a whole interval.
    pub(crate) async fn run_reconciliation(&self) {
        let mut previous_revisions = BTreeMap::new();
        loop {
            // The choice is for the next interval, so that the other nodes never copy the pending revisions.
            let is_chosen = self.wait_for_reconciliation().await;
            if !is_chosen && previous_revisions.is_empty() {
                continue;
            }
            let revisions = self.cache.get_pending_revisions();
            let mut names: Vec<&str> = revisions
                .iter()
                .filter(|&(name, revision)| previous_revisions.get(name) == Some(revision))
                .map(|(name, _)| name.as_str())
                .collect();
            if names.len() > MIN_RECONCILED_COUNT {
                let first_index = self.client.generate_random_below(names.len() as u64);
                names.rotate_left(first_index as usize);
            }
            // A bulk creation that is making progress would lose a bundle of records to each change finished here.
            let is_bulk_call_active =
                revisions.len().abs_diff(previous_revisions.len()) > MIN_RECONCILED_COUNT;
            if !is_bulk_call_active {
                self.finish_changes_in_groups(&names).await;
            }
            previous_revisions = if is_chosen { revisions } else { BTreeMap::new() };
        }
    }

    /// Doubles the group after one that took less than an interval, and otherwise halves it. It gives up if even the
    /// smallest group is slow.
    async fn finish_changes_in_groups(&self, mut names: &[&str]) {
        let mut group_size = MIN_RECONCILED_COUNT;
        while !names.is_empty() && group_size >= MIN_RECONCILED_COUNT {
            let (group, later_names) = names.split_at(group_size.min(names.len()));
            let start_us = self.client.cluster.read_clock().monotonic_us;
            if let Err(error) = self.finish_changes(group).await {
                tracing::warn!(%error, database_count = group.len(), "cannot finish pending database changes");
            }
            let elapsed = Duration::from_micros(self.client.cluster.read_clock().monotonic_us - start_us);
            group_size = if elapsed < RECONCILIATION_INTERVAL { 2 * group_size } else { group_size / 2 };
            names = later_names;
        }
    }

    /// Waits for one interval, and returns whether this node is among the few that then reconcile.
    pub(crate) async fn wait_for_reconciliation(&self) -> bool {
        self.client.cluster.sleep_for(RECONCILIATION_INTERVAL).await;
        let node_count = self.cache.get_topology().nodes.len().max(1) as u64;
        self.client.generate_random_below(node_count) < RECONCILING_NODE_COUNT
    }

    async fn refresh_records(&self, names: &[&str], progress: &mut [Progress]) -> Result<(), Unknown> {
        let indexes: Vec<usize> = (0..names.len()).filter(|&index| !progress[index].is_fresh).collect();
        let keys: Vec<_> = indexes.iter().map(|&index| Table::Database.build_key(names[index])).collect();
        for (index, stored) in indexes.into_iter().zip(self.client.read_records(&keys).await?) {
            let current = stored.and_then(|stored| stored.convert_record(Record::into_database));
            self.set_current(&mut progress[index], current);
        }
        Ok(())
    }

    fn set_current(&self, progress: &mut Progress, current: Option<Stored<Arc<DatabaseRecord>>>) {
        if let Some(stored) = &current {
            self.cache.merge_database(&stored.record, stored.versionstamp.sequence);
            // This request's insertion has lost or was abandoned. A further one needs a later id than the record has.
            if stored.record.state == DatabaseState::Abandoned
                || progress
                    .allocated_route
                    .is_some_and(|route| route.database != stored.record.route.database)
            {
                progress.allocated_route = None;
                progress.own_write.take_if(|&mut (revision, _)| is_first_revision(revision));
            }
        }
        progress.current = current;
        progress.is_fresh = true;
    }

    /// Abandons the first creations of other requests whose shards have no quorum. Such a shard may keep an empty
    /// database under the abandoned id, which no record names again.
    async fn abandon_blocked_creations(&self, progress: &mut [Progress]) -> Result<(), Unknown> {
        let get_creation = |(index, name): (usize, &Progress)| {
            let record = name
                .get_pending_record()
                .filter(|record| record.is_first_creation() && name.own_write.is_none())?;
            Some((index, DatabaseRecord { state: DatabaseState::Abandoned, ..record.clone() }))
        };
        let mut records: Vec<_> = progress.iter().enumerate().filter_map(get_creation).collect();
        if records.is_empty() {
            return Ok(());
        }
        let shards: BTreeSet<_> = records.iter().map(|(_, record)| record.route.shard).collect();
        let available_shards = BTreeSet::from_iter(probe_shards(&self.client, shards).await);
        records.retain(|(_, record)| !available_shards.contains(&record.route.shard));
        self.swap_records(progress, records).await
    }

    /// Turns planned changes into the records of step 1.
    async fn build_pending_records(
        &self,
        names: &[&str],
        progress: &mut [Progress],
        changes: Vec<(usize, PlannedChange)>,
    ) -> Result<Vec<(usize, DatabaseRecord)>, RequestError> {
        let mut unallocated: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        let topology = self.cache.get_topology();
        for (index, change) in &changes {
            match change {
                // Its parent keeps its mode, even if too few regions remain.
                _ if crate::is_partition_name(names[*index]) => {}
                PlannedChange::Insert { survive, .. } => topology.require_enough_regions(*survive)?,
                PlannedChange::Replace(record) if record.state == DatabaseState::Creating => {
                    topology.require_enough_regions(record.survive)?
                }
                _ => {}
            }
            if let PlannedChange::Insert { home_region, survive, .. } = change
                && progress[*index].allocated_route.is_none()
            {
                unallocated.entry((*home_region, *survive)).or_default().push(*index);
            }
        }
        let replacements = changes.iter().filter(|(_, change)| matches!(change, PlannedChange::Replace(_)));
        let replaced_records = replacements.filter_map(|(index, _)| progress[*index].current.as_ref());
        try_join_all(replaced_records.map(|stored| self.client.mark_incomplete_load(stored))).await?;
        if !unallocated.is_empty() {
            self.allocate_routes(unallocated, progress).await?;
        }
        let records = changes.into_iter().filter_map(|(index, change)| match change {
            PlannedChange::Keep => None,
            PlannedChange::Replace(record) => Some((index, record)),
            PlannedChange::Insert { home_region, survive, settings } => {
                let route = progress[index].allocated_route.expect("every insertion has a route");
                let (name, state) = (names[index].into(), DatabaseState::Creating);
                let abandoned_revision =
                    progress[index].current.as_ref().map(|stored| stored.record.revision);
                Some((
                    index,
                    DatabaseRecord {
                        name,
                        route,
                        home_region,
                        survive,
                        settings,
                        revision: abandoned_revision.unwrap_or(1),
                        state,
                        move_count: 0,
                        move_target: None,
                    },
                ))
            }
        });
        Ok(records.collect())
    }

    /// Reserves ids and round-robin positions with atomic additions, which never conflict.
    async fn allocate_routes(
        &self,
        groups: BTreeMap<(RegionId, Survive), Vec<usize>>,
        progress: &mut [Progress],
    ) -> Result<(), RequestError> {
        let topology = self.cache.get_topology();
        let mut counts = vec![(Table::IdCounter.build_key([]), groups.values().map(Vec::len).sum())];
        let mut shard_lists = Vec::new();
        for (&(region, survive), indexes) in &groups {
            shard_lists.push(topology.require_open_shards(region, survive)?);
            counts.push((build_placement_key(region, survive), indexes.len()));
        }

        let additions = counts.iter().map(|(key, count)| Mutation::Counter {
            key: key.clone(),
            operation: CounterOperation::Add(*count as i64, Bounds::default()),
            expiry: None,
        });
        let mutations = additions.chain([self.client.build_time_mutation()]).collect();
        let bundle = Bundle { checks: Vec::new(), mutations };
        let commit = self.client.commit_bundle(bundle).await?.ok_or_else(build_response_type_error)?;
        let get_first_reserved = |counter_index: usize| {
            get_counter_result(&commit, counter_index).map(|end| end - counts[counter_index].1 as u64)
        };

        // The counter repeats after the catalog has resumed from old disks, but the time does not.
        let time_ms =
            get_counter_result(&commit, counts.len())?.min(1 << (63 - DatabaseId::COUNTER_BIT_COUNT));
        let mut ids = (time_ms << DatabaseId::COUNTER_BIT_COUNT)
            + DatabaseId::FIRST_TENANT.0
            + get_first_reserved(0)?..;
        let mut selections = Vec::new();
        for (group_index, (indexes, shards)) in groups.values().zip(&shard_lists).enumerate() {
            let position = get_first_reserved(group_index + 1)?;
            selections.push(select_available_shards(&self.client, shards, position, indexes.len()));
        }
        for (indexes, shards) in groups.into_values().zip(try_join_all(selections).await?) {
            for ((index, &shard), id) in indexes.into_iter().zip(shards.iter().cycle()).zip(&mut ids) {
                progress[index].allocated_route = Some(Route { shard, database: DatabaseId(id) });
            }
        }
        Ok(())
    }

    /// Performs step 1 or 3. A name whose compare-and-swap fails is read again in the next round.
    async fn swap_records(
        &self,
        progress: &mut [Progress],
        records: Vec<(usize, DatabaseRecord)>,
    ) -> Result<(), Unknown> {
        self.swap_limited_records(progress, records, None).await
    }

    /// Like [`Self::swap_records`]. For `max_inserted_count`, see [`CatalogClient::swap_limited_records`].
    async fn swap_limited_records(
        &self,
        progress: &mut [Progress],
        records: Vec<(usize, DatabaseRecord)>,
        max_inserted_count: Option<i64>,
    ) -> Result<(), Unknown> {
        let records: Vec<_> = records.into_iter().map(|(index, record)| (index, Arc::new(record))).collect();
        let writes: Vec<_> = records
            .iter()
            .map(|(index, record)| {
                let expected = progress[*index].current.as_ref().map(|stored| stored.versionstamp);
                (expected, Record::Database(record.clone()))
            })
            .collect();
        let results = self.client.swap_limited_records(&writes, max_inserted_count).await;
        let mut first_error = None;
        for ((index, record), result) in records.into_iter().zip(results) {
            let progress = &mut progress[index];
            progress.is_fresh = false;
            match result {
                Ok(Some(versionstamp)) => {
                    if record.state.is_pending() {
                        progress.own_write = Some((record.revision, record.state));
                    }
                    self.set_current(progress, Some(Stored { record, versionstamp }));
                }
                Ok(None) => {}
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        first_error.map_or(Ok(()), Err)
    }

    /// Performs steps 2 and 3.
    async fn confirm_pending_records(&self, progress: &mut [Progress]) -> Result<(), RequestError> {
        let pending: Vec<(usize, DatabaseRecord)> = progress
            .iter()
            .enumerate()
            .filter_map(|(index, name)| Some((index, name.get_pending_record()?.clone())))
            .collect();
        let topology = self.cache.get_topology();
        let (lost, pending): (Vec<_>, Vec<_>) =
            pending.into_iter().partition(|(_, record)| topology.is_shard_lost(record.route.shard));
        // The shard was sealed before this creation could reach it.
        let (refused, lost): (Vec<_>, Vec<_>) = (lost.into_iter()).partition(|(_, record)| {
            record.is_first_creation() && topology.is_shard_removed(record.route.shard)
        });
        let abandon_record =
            |(index, record)| (index, DatabaseRecord { state: DatabaseState::Abandoned, ..record });
        let (mut confirmed, mut identities) =
            (Vec::from_iter(refused.into_iter().map(abandon_record)), Vec::new());
        let mut confirm_record = |index, mut record: DatabaseRecord, status: Option<&DatabaseStatus>| {
            if record.state == DatabaseState::Deleting {
                identities.push(build_identity_mutation(&record, DatabaseIdentity::new(&record, status)));
                record.skip_lost_sequences(status);
            }
            confirmed.push((index, DatabaseRecord { state: record.state.get_confirmed_state(), ..record }));
        };
        for (index, record) in lost {
            if record.move_target.is_some() {
                // The target may be active, and must then get the change.
                self.advance_move(&record.name, MoveSide::Target).await?;
                progress[index].is_fresh = false;
            } else if topology.is_shard_removed(record.route.shard) {
                // The catalog has lost the move that preceded the removal.
                self.correct_route(&record).await?;
                progress[index].is_fresh = false;
            } else {
                // A lost shard never answers, and has no state that could contradict the record.
                confirm_record(index, record, None);
            }
        }
        let requests: Vec<_> = pending
            .iter()
            .map(|(_, record)| ShardRequest::new(record.route, &record.build_shard_operation()))
            .collect();
        let (mut first_error, mut corrected) = (None, Vec::new());
        for ((index, mut record), result) in
            pending.into_iter().zip(self.client.call_requests(&requests).await)
        {
            if record.is_ending_load()
                && let Ok(Response::Database(status)) = &result
            {
                record.settings.load_id = status.settings.load_id;
            }
            let is_absent = matches!(
                &result,
                Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound
            );
            let status = if let Ok(Response::Database(status)) = &result { Some(status) } else { None };
            if let Some(status) = status
                && let Some(mut record) = record.correct_pending_record(status)
            {
                record.skip_lost_sequences(Some(status));
                corrected.push((index, record));
            } else if result.is_ok() || (is_absent && record.state == DatabaseState::Deleting) {
                confirm_record(index, record, status);
            } else if is_absent {
                // A later revision has deleted the database.
                progress[index].is_fresh = false;
            } else if let Err(error) = result {
                first_error.get_or_insert_with(|| {
                    let (name, shard) = (record.name, record.route.shard);
                    let message =
                        format!("shard {shard} has not confirmed the change to database {name:?}: {error}");
                    let is_disk_full =
                        matches!(&error, RequestError::Unknown(error) if error.reason == UnknownReason::DiskFull);
                    Unknown::new(if is_disk_full { UnknownReason::DiskFull } else { UnknownReason::Unavailable }, message)
                });
            }
        }
        join(self.client.record_identities(&identities), self.swap_records(progress, confirmed)).await.1?;
        self.swap_corrected_records(progress, corrected).await?;
        first_error.map_or(Ok(()), |error| Err(error.into()))
    }

    /// Replaces the pending records whose shards are beyond them. That succeeds only if the catalog has lost those later
    /// changes. A request plans its change again unless that is a creation, and is still pending.
    async fn swap_corrected_records(
        &self,
        progress: &mut [Progress],
        records: Vec<(usize, DatabaseRecord)>,
    ) -> Result<(), Unknown> {
        let replanned_indexes: Vec<_> = (records.iter())
            .filter(|(index, record)| {
                progress[*index].own_write.is_none() || record.state != DatabaseState::Creating
            })
            .map(|&(index, _)| index)
            .collect();
        self.swap_records(progress, records).await?;
        for index in replanned_indexes {
            let Progress { own_write, is_fresh, .. } = &mut progress[index];
            own_write.take_if(|_| *is_fresh);
        }
        Ok(())
    }
}

/// Marks the names that are finished, and returns the changes to start. An error precedes the round's writes.
fn plan_round(
    progress: &mut [Progress],
    plan_change: ChangePlanner<'_>,
) -> Result<Vec<(usize, PlannedChange)>, RequestError> {
    let mut changes = Vec::new();
    for (index, name) in
        progress.iter_mut().enumerate().filter(|(_, name)| name.is_fresh && !name.is_finished)
    {
        if name.is_own_write_discarded() {
            name.own_write = None;
        }
        if let Some((revision, _)) = name.own_write {
            // A later revision exists only after this one was confirmed.
            name.is_finished = name
                .get_record()
                .is_some_and(|record| (record.revision, !record.state.is_pending()) > (revision, false));
        } else if name.get_pending_record().is_none() {
            match plan_change(index, name.get_record())? {
                PlannedChange::Keep => name.is_finished = true,
                change => changes.push((index, change)),
            }
        }
    }
    Ok(changes)
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::Versionstamp;

    use super::*;
    use crate::DatabaseState::*;
    use crate::fixtures::build_record;

    /// Plans one round for a request that replaces any record, and returns `(is_finished, change_count)`.
    fn plan_one_name(revision: u64, state: DatabaseState, own_revision: Option<u64>) -> (bool, usize) {
        let record = Arc::new(build_record(revision, state));
        let mut progress = [Progress {
            current: Some(Stored { record, versionstamp: Versionstamp { sequence: 1, term: 1 } }),
            own_write: own_revision.map(|revision| (revision, Creating)),
            is_fresh: true,
            ..Progress::default()
        }];
        let changes =
            plan_round(&mut progress, &|_, _| Ok(PlannedChange::Replace(build_record(9, Deleting))));
        (progress[0].is_finished, changes.unwrap().len())
    }

    #[test]
    fn change_starts_only_from_a_confirmed_record() {
        for state in [Creating, Updating, Deleting] {
            assert_eq!(plan_one_name(3, state, None), (false, 0));
        }
        for state in [Active, Deleted] {
            assert_eq!(plan_one_name(3, state, None), (false, 1));
        }
    }

    #[test]
    fn own_change_ends_once_confirmed_and_is_never_repeated() {
        assert_eq!(plan_one_name(3, Creating, Some(3)), (false, 0));
        assert_eq!(plan_one_name(3, Active, Some(3)), (true, 0));
        assert_eq!(plan_one_name(4, Deleting, Some(3)), (true, 0));
        assert_eq!(plan_one_name(4, Deleted, Some(3)), (true, 0));
    }
}
