//! Reconciles two copies of a database, after the catalog or a shard has lost a move or a creation.
//!
//! The leader of a shard finds a *stray* copy, whose record names another shard, and compares it with the *routed* one.
//!
//! | Finding | Result |
//! |---|---|
//! | The routed shard lacks the database, or has only the tombstone of an earlier one | The stray copy is routed |
//! | One copy has the creation and every commit of the other, or the catalog has deleted the stray one | The other yields, as a move's source does |
//! | Otherwise | The routed copy refuses requests until the operator selects one. Neither is removed |
//!
//! A sealed copy whose target can never continue it is stray too. It serves again unless the routed copy supersedes it.
//!
//! The sequencer tests each step again. A copy yields only to one with a higher generation, so two never yield to each other.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use futures::{StreamExt, stream};
use kuroshio_proto::{
    ChangesRequest, CopyStatus, DatabaseId, MoveStep, Operation, RequestError, Residence, Route, ShardId,
    ShardRequest, TargetState, Unknown, UnknownReason,
};
use parking_lot::Mutex;

use crate::lifecycle::build_contention_error;
use crate::membership::build_conflict;
use crate::moves::CONCURRENT_MOVE_COUNT;
use crate::{Catalog, DatabaseRecord, Incarnation, build_step_request};

const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(1);
/// All led shards are searched once in this many rounds, because a copy can also become stray without an election.
const SEARCH_ROUND_COUNT: u64 = 30;

/// The shards that this node leads and has yet to search, and the stray copies on them.
#[derive(Default)]
pub(crate) struct StrayCopies {
    pub(crate) unsearched_shards: Mutex<BTreeSet<ShardId>>,
    states: Mutex<BTreeMap<(String, ShardId), CopyState>>,
}

impl StrayCopies {
    pub(crate) fn add_copy(&self, name: &str, shard: ShardId) {
        self.states.lock().entry((name.into(), shard)).or_insert(CopyState::Undecided);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum CopyState {
    Undecided,
    /// The copy on this shard may have other commits.
    DivergedFrom(ShardId),
    Settled,
}

struct ShardCopy {
    route: Route,
    status: CopyStatus,
}

impl ShardCopy {
    fn get_incarnation(&self) -> Incarnation {
        Incarnation::from_revision(self.status.revision)
    }

    fn is_resident(&self) -> bool {
        self.status.moves.residence == Residence::Resident
    }

    fn is_sealed(&self) -> bool {
        matches!(self.status.moves.residence, Residence::Sealed { .. })
    }

    fn is_absent(&self) -> bool {
        self.is_resident() && self.status.revision == 0
    }

    fn has_same_creation(&self, other: &Self) -> bool {
        let [identity, other_identity] =
            [self, other].map(|copy| (copy.get_incarnation(), copy.status.lineage.creation_id));
        identity == other_identity
    }

    /// Returns a generation that exceeds those of both copies and of `record`.
    fn select_next_generation(&self, other: &Self, record: &DatabaseRecord) -> u64 {
        self.status.moves.move_generation.max(other.status.moves.move_generation).max(record.move_count) + 1
    }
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

    /// Requests the reconciliation of the sealed copy at `route`, whose target cannot continue it. This node leads its shard.
    pub fn report_sealed_copy(&self, route: Route) {
        let moving_name = self.cache.get_moving_database(route.database).map(|record| record.name.clone());
        if let Some(name) =
            moving_name.or_else(|| self.find_database_names(&[route.database]).into_values().next())
        {
            self.stray_copies.add_copy(&name, route.shard);
        }
    }

    /// Routes `name` to its copy on `shard`. The other copy keeps its data and refuses requests, so a later call can select it.
    /// A copy of another database of the name gets a new incarnation, which no earlier token or request reaches.
    pub async fn select_copy(&self, name: &str, shard: ShardId) -> Result<(), RequestError> {
        self.lifecycle.finish_changes(&[name]).await?;
        let record = &*self.lifecycle.read_database(name).await?.record;
        if record.move_target.is_some() {
            return Err(build_conflict(format!("database {name:?} is moving, expected no move")));
        }
        let selected = self.fetch_copy(Route { shard, ..record.route }).await?;
        let mut other_shard = selected.status.moves.conflicting_shard;
        if selected.route != record.route {
            let routed = self.fetch_copy(record.route).await?;
            let is_superseded = selected.get_incarnation() < record.get_current_or_next_incarnation()
                || (selected.get_incarnation() == routed.get_incarnation()
                    && routed.status.revision > 0
                    && !selected.has_same_creation(&routed));
            if !(selected.is_resident() && selected.status.has_database()) {
                return Err(build_conflict(format!(
                    "shard {shard} has no diverged copy of database {name:?}"
                )));
            }
            self.set_conflict(record.route, u64::MAX, Some(shard)).await?;
            let generation = selected.select_next_generation(&routed, record);
            let next_revision = record.get_incarnation().get_successor().get_first_revision();
            let min_revision = if is_superseded { next_revision } else { 0 };
            self.client.reclaim_copy(selected.route, &selected.status, generation, min_revision).await?;
            if !self
                .lifecycle
                .replace_record(record, self.lifecycle.reroute_record(record, shard, generation)?)
                .await?
            {
                return Err(build_contention_error().into());
            }
            other_shard.take_if(|other_shard| *other_shard == record.route.shard);
        }
        if let Some(other_shard) = other_shard {
            self.set_conflict(Route { shard: other_shard, ..record.route }, u64::MAX, Some(shard)).await?;
        }
        self.set_conflict(selected.route, u64::MAX, None).await?;
        self.lifecycle.compare_databases(&[name.to_owned()]).await.map(drop)
    }

    /// `list_databases` returns the active databases of a shard that this node leads, once they are known. It never returns.
    pub async fn run_copy_reconciliation(
        &self,
        is_leader: impl Fn(ShardId) -> bool,
        list_databases: impl Fn(ShardId) -> Option<Vec<DatabaseId>>,
    ) {
        let StrayCopies { unsearched_shards, states } = &self.stray_copies;
        for round_number in 1.. {
            self.client.cluster.sleep_for(RECONCILIATION_INTERVAL).await;
            if round_number % SEARCH_ROUND_COUNT == 0 {
                unsearched_shards.lock().extend(self.get_topology().shards.keys());
            }
            let mut held_databases = Vec::new();
            unsearched_shards.lock().retain(|&shard| {
                is_leader(shard)
                    && list_databases(shard).map(|ids| held_databases.push((shard, ids))).is_none()
            });
            let candidates = self.find_stray_copies(&held_databases);
            self.unlisted_databases.lock().retain(|&(id, shard)| {
                let is_searched = held_databases.iter().any(|&(searched, _)| searched == shard);
                is_leader(shard) && (!is_searched || candidates.contains(&(id, shard)))
            });
            self.update_unlisted_databases(candidates).await;
            states.lock().retain(|(_, shard), state| *state != CopyState::Settled && is_leader(*shard));
            let copies = states.lock().clone();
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

    /// Returns those of `held_databases` that the catalog routes to another shard, or is moving. The target of an unfinished
    /// move may be active. The result includes every change that was committed before the call.
    pub async fn fetch_foreign_routes(
        &self,
        held_databases: &[(ShardId, Vec<DatabaseId>)],
    ) -> Result<BTreeSet<(DatabaseId, ShardId)>, Unknown> {
        self.wait_for_copy(self.verify_history().await?).await?;
        let mut foreign_routes = BTreeSet::new();
        self.visit_held_databases(held_databases, |record, shard| {
            if shard != record.route.shard || record.move_target.is_some() {
                foreign_routes.insert((record.route.database, shard));
            }
        });
        Ok(foreign_routes)
    }

    /// Returns the tenants' databases for which this node's copy has no record.
    fn find_stray_copies(
        &self,
        held_databases: &[(ShardId, Vec<DatabaseId>)],
    ) -> BTreeSet<(DatabaseId, ShardId)> {
        self.visit_held_databases(held_databases, |record, shard| {
            if shard != record.route.shard {
                self.stray_copies.add_copy(&record.name, shard);
            }
        })
    }

    /// Calls `visit` with the record and the shard of each of `held_databases`. Returns the tenants' ones without a record.
    fn visit_held_databases(
        &self,
        held_databases: &[(ShardId, Vec<DatabaseId>)],
        mut visit: impl FnMut(&DatabaseRecord, ShardId),
    ) -> BTreeSet<(DatabaseId, ShardId)> {
        let mut shards = HashMap::<DatabaseId, Vec<ShardId>>::new();
        for (shard, ids) in held_databases {
            ids.iter().for_each(|&id| shards.entry(id).or_default().push(*shard));
        }
        if !shards.is_empty() {
            self.visit_databases(|record| {
                let holders = shards.remove(&record.route.database).into_iter().flatten();
                holders.for_each(|shard| visit(record, shard));
            });
        }
        let unlisted = shards.into_iter().filter(|(id, _)| !id.is_system());
        unlisted.flat_map(|(id, holders)| holders.into_iter().map(move |shard| (id, shard))).collect()
    }

    async fn reconcile_copy(&self, name: &str, shard: ShardId) -> Result<CopyState, RequestError> {
        let Some(cached) = self.cache.get_database(name) else { return Ok(CopyState::Settled) };
        let stray = self.fetch_copy(Route { shard, ..cached.route }).await?;
        if !stray.status.has_database() && !stray.is_sealed() {
            return Ok(CopyState::Settled);
        }
        let record = match self.lifecycle.read_database(name).await {
            Ok(stored) if stored.record.route.database == stray.route.database => stored.record,
            Err(RequestError::Unknown(cause)) if cause.reason != UnknownReason::DatabaseNotFound => {
                return Err(cause.into());
            }
            _ => return Ok(CopyState::Settled),
        };
        if let Residence::Sealed { target } = stray.status.moves.residence {
            return self.reconcile_sealed_copy(&record, &stray, target).await;
        }
        let routed = self.fetch_routed_copy(&record).await?;
        if routed.route == stray.route {
            self.lifecycle.correct_route(&record).await?;
            return Ok(CopyState::Settled);
        }
        if routed.status.moves.conflicting_shard == Some(shard) {
            return Ok(CopyState::DivergedFrom(routed.route.shard));
        }
        // The operator has selected the other copy.
        if stray.status.moves.conflicting_shard.is_some() {
            return Ok(CopyState::Settled);
        }
        // Only a copy that has not moved meanwhile has existed at the same time as the routed one. The
        // operator may also have rejected it since.
        let later_moves = self.lifecycle.inspect_copy(stray.route).await?.moves;
        if (later_moves.move_generation, &later_moves.residence)
            != (stray.status.moves.move_generation, &stray.status.moves.residence)
            || later_moves.conflicting_shard.is_some()
            || routed.is_sealed()
            || record.state.is_pending()
            || record.move_target.is_some_and(|target| target.shard == shard || routed.is_resident())
        {
            return Ok(CopyState::Undecided);
        }
        self.decide_between_copies(&record, &stray, &routed).await
    }

    async fn reconcile_sealed_copy(
        &self,
        record: &DatabaseRecord,
        sealed: &ShardCopy,
        target: ShardId,
    ) -> Result<CopyState, RequestError> {
        if !self.get_topology().is_shard_lost(target) {
            let target = self.lifecycle.inspect_copy(Route { shard: target, ..sealed.route }).await?;
            if matches!(
                sealed.status.classify_target(&target),
                TargetState::Importable | TargetState::Activated
            ) {
                return Ok(CopyState::Settled);
            }
        }
        let routed = self.fetch_routed_copy(record).await?;
        // A sealed copy never frees another, because it may be freed itself.
        if !routed.is_sealed()
            && !routed.is_absent()
            && (record.has_deleted(sealed.get_incarnation()) || self.is_superseded(sealed, &routed).await?)
        {
            let generation = sealed.status.moves.move_generation;
            self.client.call_step(build_step_request(sealed.route, generation, MoveStep::Release)).await?;
            return Ok(CopyState::Settled);
        }
        // The end of the other move shows which copy continues this one.
        if routed.route != sealed.route && (record.move_target.is_some() || !routed.is_resident()) {
            return Ok(CopyState::Undecided);
        }
        tracing::warn!(record.name, %sealed.route.shard, %target, "a sealed source serves again, because its target is lost");
        let generation = sealed.select_next_generation(&routed, record);
        self.client.reclaim_copy(sealed.route, &sealed.status, generation, 0).await?;
        Ok(CopyState::Undecided)
    }

    async fn decide_between_copies(
        &self,
        record: &DatabaseRecord,
        stray: &ShardCopy,
        routed: &ShardCopy,
    ) -> Result<CopyState, RequestError> {
        let is_successor = routed.status.is_deleted && routed.get_incarnation() < stray.get_incarnation();
        if routed.is_absent() || is_successor {
            if stray.get_incarnation() < record.get_incarnation() {
                return Ok(CopyState::Settled);
            }
            let rerouted = self.lifecycle.reroute_record(
                record,
                stray.route.shard,
                stray.status.moves.move_generation,
            )?;
            self.lifecycle.replace_record(record, rerouted).await?;
            return Ok(CopyState::Undecided);
        }
        let is_deleted = record.has_deleted(stray.get_incarnation());
        let can_stray_yield = is_deleted || self.is_superseded(stray, routed).await?;
        let can_routed_yield = !is_deleted
            && routed.status.has_database()
            && routed.status.moves.conflicting_shard.is_none()
            && self.is_superseded(routed, stray).await?;
        let is_stray_later = stray.status.moves.generation > routed.status.moves.generation;
        if can_routed_yield && (!can_stray_yield || is_stray_later) {
            return self.yield_copy(record, routed, stray).await;
        }
        if can_stray_yield {
            return self.yield_copy(record, stray, routed).await;
        }
        if routed.status.moves.conflicting_shard.is_none() {
            let generation = stray.status.moves.generation.max(routed.status.moves.generation);
            self.set_conflict(routed.route, generation, Some(stray.route.shard)).await?;
            return Ok(CopyState::Undecided);
        }
        Ok(CopyState::DivergedFrom(routed.route.shard))
    }

    /// Returns whether `later` has every commit of `earlier`, and is the same database or a later one.
    async fn is_superseded(&self, earlier: &ShardCopy, later: &ShardCopy) -> Result<bool, RequestError> {
        if !earlier.has_same_creation(later) && earlier.get_incarnation() >= later.get_incarnation() {
            return Ok(false);
        }
        let position = earlier.status.get_last_commit();
        if let Some(is_contained) = later.status.lineage.contains_commit(position) {
            return Ok(is_contained);
        }
        if !later.status.has_database() || later.status.moves.conflicting_shard.is_some() {
            return Ok(false);
        }
        let poll = Operation::Changes(
            ChangesRequest { limit: 1, ..ChangesRequest::default() }.with_position(position),
        );
        match self.client.call_requests(&[ShardRequest::new(later.route, &poll)]).await.remove(0) {
            Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::FeedTrimmed => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Seals `earlier` as the source of a move that has activated `later`, unless it has had a further event.
    async fn yield_copy(
        &self,
        record: &DatabaseRecord,
        earlier: &ShardCopy,
        later: &ShardCopy,
    ) -> Result<CopyState, RequestError> {
        if !(earlier.is_resident() && later.is_resident()) {
            return Ok(CopyState::Undecided);
        }
        let (moves, mut generation) = (&earlier.status.moves, later.status.moves.generation);
        if generation <= moves.generation || generation < moves.move_generation {
            generation = earlier.select_next_generation(later, record);
            self.client.reclaim_copy(later.route, &later.status, generation, 0).await?;
        }
        let step = MoveStep::Yield { target: later.route.shard, last_event: moves.last_event };
        self.client.call_step(build_step_request(earlier.route, generation, step)).await?;
        self.lifecycle.correct_route(record).await?;
        Ok(CopyState::Undecided)
    }

    async fn fetch_routed_copy(&self, record: &DatabaseRecord) -> Result<ShardCopy, RequestError> {
        let (shard, status) = self.lifecycle.follow_pointers(record.route).await?;
        Ok(ShardCopy { route: Route { shard, ..record.route }, status })
    }

    async fn fetch_copy(&self, route: Route) -> Result<ShardCopy, RequestError> {
        Ok(ShardCopy { route, status: self.lifecycle.inspect_copy(route).await? })
    }

    async fn set_conflict(
        &self,
        route: Route,
        generation: u64,
        shard: Option<ShardId>,
    ) -> Result<(), RequestError> {
        if !self.get_topology().is_shard_lost(route.shard) {
            self.client
                .call_step(build_step_request(route, generation, MoveStep::SetConflict(shard)))
                .await?;
        }
        Ok(())
    }
}
