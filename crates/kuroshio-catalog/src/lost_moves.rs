//! Reconciles the two active copies of a database after the catalog and the source of a move have lost that move.
//!
//! The leader of the move's target finds a *stray* copy, whose record names another shard, and compares it with that *routed* one.
//!
//! | Finding | Result |
//! |---|---|
//! | The stray copy's feed has the routed copy's last event | The routed copy yields, which completes the move again |
//! | The stray copy has no event since its arrival | It stays unused |
//! | Otherwise | The routed copy refuses requests until the operator selects one. Neither is removed |
//!
//! The sequencer tests each step again, and in a run without a loss no shard serves a generation that a later one has left.
//! So an outdated observation changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use kuroshio_proto::{
    ChangesRequest, DatabaseId, FeedPosition, MoveStatus, MoveStep, Operation, RequestError, Residence,
    Route, ShardId, ShardRequest, Unknown, UnknownReason,
};
use parking_lot::Mutex;

use crate::lifecycle::build_contention_error;
use crate::membership::build_conflict;
use crate::moves::CONCURRENT_MOVE_COUNT;
use crate::shard_comparison::Presence;
use crate::{Catalog, DatabaseRecord, Incarnation, build_step_request};

const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(1);
/// An unused copy is compared once in this many rounds.
const UNUSED_COPY_ROUND_COUNT: u64 = 30;

/// The shards that this node leads and has yet to search, and the stray copies on them.
#[derive(Default)]
pub(crate) struct StrayCopies {
    pub(crate) unsearched_shards: Mutex<BTreeSet<ShardId>>,
    states: Mutex<BTreeMap<(String, ShardId), CopyState>>,
}

#[derive(Clone, Copy, PartialEq)]
enum CopyState {
    Undecided,
    /// The copy has no event of its own, but a gateway with the lost route may still commit to it.
    Unused,
    /// The copy on this shard may have other commits.
    DivergedFrom(ShardId),
    Settled,
}

impl Catalog {
    /// Returns the databases that wait for [`Self::select_copy`], with the shards of the routed and of the stray copy.
    pub fn list_diverged_databases(&self) -> Vec<(String, [ShardId; 2])> {
        let states = self.stray_copies.states.lock();
        let diverged = states.iter().filter_map(|((name, shard), state)| match state {
            CopyState::DivergedFrom(routed_shard) => Some((name.clone(), [*routed_shard, *shard])),
            _ => None,
        });
        diverged.collect()
    }

    /// Routes `name` to its copy on `shard`. The other copy keeps its data and refuses requests, so a later call can select it.
    pub async fn select_copy(&self, name: &str, shard: ShardId) -> Result<(), RequestError> {
        let stored = self.lifecycle.read_database(name).await?;
        let (record, route) = (&*stored.record, Route { shard, ..stored.record.route });
        if record.move_target.is_some() {
            return Err(build_conflict(format!("database {name:?} is moving, expected no move")));
        }
        let mut other_shard = self.describe_copy(route).await?.conflicting_shard;
        if route != record.route {
            let is_copy = other_shard == Some(record.route.shard)
                || self.describe_copy(record.route).await?.conflicting_shard == Some(shard);
            let is_copy = is_copy && !self.is_copy_deleted(record, route).await?;
            let build_error =
                || build_conflict(format!("shard {shard} has no diverged copy of database {name:?}"));
            other_shard = Some(is_copy.then_some(record.route.shard).ok_or_else(build_error)?);
        }
        if let Some(other_shard) = other_shard {
            self.set_conflict(Route { shard: other_shard, ..route }, u64::MAX, Some(shard)).await?;
        }
        if route != record.route {
            let survive =
                self.get_topology().shards.get(&shard).map_or(record.survive, |shard| shard.survive);
            let (home_region, move_count) = (shard.get_region(), record.move_count + 1);
            let selected = DatabaseRecord { route, home_region, survive, move_count, ..record.clone() };
            self.lifecycle.swap_database(&stored, selected).await?.ok_or_else(build_contention_error)?;
        }
        self.set_conflict(route, u64::MAX, None).await?;
        self.lifecycle.compare_databases(&[name.to_owned()]).await.map(drop)
    }

    /// `list_databases` returns the active databases of a shard that this node leads, once they are known. It never returns.
    pub async fn run_copy_reconciliation(
        &self,
        is_leader: impl Fn(ShardId) -> bool,
        list_databases: impl Fn(ShardId) -> Option<Vec<DatabaseId>>,
    ) {
        let StrayCopies { unsearched_shards, states } = &self.stray_copies;
        for round_index in 0.. {
            self.client.cluster.sleep_for(RECONCILIATION_INTERVAL).await;
            unsearched_shards.lock().retain(|&shard| {
                list_databases(shard).map(|ids| self.find_stray_copies(shard, ids)).is_none()
                    && is_leader(shard)
            });
            states.lock().retain(|(_, shard), state| *state != CopyState::Settled && is_leader(*shard));
            let mut copies = states.lock().clone();
            copies
                .retain(|_, state| *state != CopyState::Unused || round_index % UNUSED_COPY_ROUND_COUNT == 0);
            let update_state = |(name, shard): (String, ShardId)| async move {
                match self.reconcile_copy(&name, shard).await {
                    Ok(state) => _ = states.lock().insert((name, shard), state),
                    Err(error) => {
                        tracing::warn!(%error, name, %shard, "cannot compare two copies of a database")
                    }
                }
            };
            stream::iter(copies.into_keys()).for_each_concurrent(CONCURRENT_MOVE_COUNT, update_state).await;
        }
    }

    fn find_stray_copies(&self, shard: ShardId, ids: Vec<DatabaseId>) {
        let (ids, mut states) = (BTreeSet::from_iter(ids), self.stray_copies.states.lock());
        self.visit_databases(|record| {
            if record.route.shard != shard && ids.contains(&record.route.database) {
                states.entry((record.name.clone(), shard)).or_insert(CopyState::Undecided);
            }
        });
    }

    async fn reconcile_copy(&self, name: &str, shard: ShardId) -> Result<CopyState, RequestError> {
        let Some(record) = self.get_cached_database(name) else { return Ok(CopyState::Settled) };
        let route = Route { shard, ..record.route };
        if route == record.route {
            let (open_names, _) = self.lifecycle.compare_databases(&[name.to_owned()]).await?;
            return Ok(if open_names.is_empty() { CopyState::Settled } else { CopyState::Undecided });
        }
        let (stray, mut routed) = (self.describe_copy(route).await?, self.describe_copy(record.route).await?);
        if routed.conflicting_shard == Some(shard) {
            return Ok(CopyState::DivergedFrom(record.route.shard));
        }
        if stray.residence != Residence::Resident
            || stray.conflicting_shard.is_some()
            || stray.generation < routed.generation
            || self.is_copy_deleted(&record, route).await?
        {
            return Ok(CopyState::Settled);
        }
        if routed.residence == Residence::Resident {
            if self.has_feed_position(route, routed.last_event).await?
                && routed.generation < stray.generation
                && routed.move_generation <= stray.generation
            {
                let step = MoveStep::Yield { target: shard, last_event: routed.last_event };
                routed =
                    self.client.call_step(build_step_request(record.route, stray.generation, step)).await?;
            } else if stray.has_own_events {
                self.set_conflict(record.route, stray.generation, Some(shard)).await?;
            } else {
                return Ok(CopyState::Unused);
            }
        }
        if routed.residence != Residence::Resident && record.move_target.is_none() {
            self.lifecycle
                .correct_records(&[(&record, self.lifecycle.locate_database(&record).await?)])
                .await?;
        }
        Ok(CopyState::Undecided)
    }

    /// Returns whether the database at `route` is deleted, either there or according to `record`.
    async fn is_copy_deleted(&self, record: &DatabaseRecord, route: Route) -> Result<bool, Unknown> {
        match self.client.fetch_presences([route]).await.remove(0) {
            Presence::Active(status) => {
                Ok(Incarnation::from_revision(status.revision) < record.get_current_or_next_incarnation())
            }
            Presence::Missing => Ok(true),
            Presence::Unknown => {
                let message = format!("shard {} has not described database {:?}", route.shard, record.name);
                Err(Unknown::new(UnknownReason::Unavailable, message))
            }
        }
    }

    async fn describe_copy(&self, route: Route) -> Result<MoveStatus, RequestError> {
        self.client.call_step(build_step_request(route, 0, MoveStep::Describe)).await
    }

    async fn set_conflict(
        &self,
        route: Route,
        generation: u64,
        shard: Option<ShardId>,
    ) -> Result<(), RequestError> {
        self.client
            .call_step(build_step_request(route, generation, MoveStep::SetConflict(shard)))
            .await
            .map(drop)
    }

    async fn has_feed_position(&self, route: Route, position: FeedPosition) -> Result<bool, RequestError> {
        let poll = Operation::Changes(
            ChangesRequest { limit: 1, ..ChangesRequest::default() }.with_position(position),
        );
        match self.client.call_requests(&[ShardRequest::new(route, &poll)]).await.remove(0) {
            Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::FeedTrimmed => Ok(false),
            result => result.map(|_| true),
        }
    }
}
