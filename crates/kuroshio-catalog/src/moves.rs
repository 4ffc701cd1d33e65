//! The catalog's part of a move: it numbers the moves of a database, and permits one at a time.
//!
//! 1. A compare-and-swap writes the next `move_count` and the `move_target`.
//! 2. `BeginExport` hands the move to the source, whose leader drives it (see `kuroshio-moves`).
//! 3. Once the source reports that the move has ended, or the target that it is active, a compare-and-swap writes the
//!    resulting route.
//!
//! Any node can repeat steps 2 and 3 from the record alone. Changes of settings and deletions are independent of
//! moves: the source records them in the move log, or forwards them once it is sealed.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, future, stream};
use kuroshio_proto::{
    DatabaseId, InvalidRequest, MoveStatus, MoveStep, Operation, RegionId, RequestError, Residence, Response,
    Route, ShardId, ShardRequest, Unknown, UnknownReason,
};
use serde::{Deserialize, Serialize};

use crate::catalog::{build_not_found_error, require_client_name};
use crate::catalog_client::{CatalogClient, Stored};
use crate::database::require_same_database;
use crate::lifecycle::{Lifecycle, MAX_ROUND_COUNT, build_contention_error};
use crate::membership::build_conflict;
use crate::record::{Record, Table};
use crate::shard_probe::select_available_shards;
use crate::{Binding, Catalog, DatabaseRecord, DatabaseState, Grant, Survive, is_partition_name};

const MOVE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The polls for which a driver waits until its node's copy of the catalog shows the move.
const PUBLICATION_POLL_COUNT: u32 = 20;
/// The polls for which a recreation waits for the move of a tombstone.
const RECREATION_POLL_COUNT: u32 = 50;
/// The shards among which a move looks for disk space. Each takes two round trips.
const MAX_TARGET_PROBE_COUNT: usize = 8;
/// The moves that one call starts or reconciles at the same time.
pub(crate) const CONCURRENT_MOVE_COUNT: usize = 64;

/// The destination of an unfinished move.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveTarget {
    /// The shard, whose region becomes the home region.
    pub shard: ShardId,
    /// The failure that the shard tolerates.
    pub survive: Survive,
}

impl DatabaseRecord {
    /// Iterates over the shards that have or may get the database or its tombstone.
    pub fn iter_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        let shard = (self.state != DatabaseState::Abandoned).then_some(self.route.shard);
        shard.into_iter().chain(self.move_target.map(|target| target.shard))
    }

    /// Returns the record without an unfinished move, at `activated_target` if there is one.
    pub(crate) fn end_move(&self, activated_target: Option<MoveTarget>) -> Self {
        let mut ended = Self { move_target: None, ..self.clone() };
        if let Some(MoveTarget { shard, survive }) = activated_target {
            (ended.route.shard, ended.home_region, ended.survive) = (shard, shard.get_region(), survive);
        }
        ended
    }
}

/// The shard that is asked for the result of a move.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MoveSide {
    Source,
    Target,
}

/// What a request requires of a database's shard.
#[derive(Clone, Copy)]
pub(crate) enum Destination {
    Shard(ShardId),
    /// Without `Survive`, the database keeps its value.
    Placement(RegionId, Option<Survive>),
}

impl Destination {
    fn is_satisfied_by(self, target: MoveTarget) -> bool {
        match self {
            Self::Shard(shard) => shard == target.shard,
            Self::Placement(region, survive) => {
                region == target.shard.get_region() && survive.is_none_or(|survive| survive == target.survive)
            }
        }
    }
}

impl Catalog {
    /// Starts a move to a shard of `home_region`, unless the database is there or on its way. It returns once the
    /// move is recorded, and the move then ends unaided. Another unfinished move is a `Conflict`.
    pub async fn move_database(
        &self,
        name: &str,
        home_region: &str,
        survive: Option<Survive>,
    ) -> Result<(), RequestError> {
        self.move_database_as(&Grant::ClusterAdmin, name, home_region, survive, None, Binding::Any).await
    }

    /// Like [`Self::move_database`], only for an incarnation that `grant` and `binding` reach and that has had `revision`.
    pub async fn move_database_as(
        &self,
        grant: &Grant,
        name: &str,
        home_region: &str,
        survive: Option<Survive>,
        revision: Option<u64>,
        binding: Binding,
    ) -> Result<(), RequestError> {
        require_client_name(name)?;
        let region =
            self.resolve_topology(&[home_region]).await?.parse_current_region("home_region", home_region)?;
        let check_record = |record: &DatabaseRecord| {
            if !record.state.is_visible() {
                return Err(build_not_found_error(name));
            }
            grant.authorize_incarnation(name, record.get_incarnation())?;
            binding.require_match(grant, name, record.get_incarnation())?;
            revision.map_or(Ok(()), |revision| require_same_database(name, Some(record), revision))
        };
        self.start_move(name, Destination::Placement(region, survive), revision, check_record).await
    }

    /// Like [`Self::move_database`], for a given shard. It also moves what remains of a deleted database.
    pub async fn move_database_to_shard(&self, name: &str, shard: ShardId) -> Result<(), RequestError> {
        self.start_move(name, Destination::Shard(shard), None, |_| Ok(())).await
    }

    /// Starts a move to `target` only if the database or its tombstone is at rest on `source`, so that a controller with
    /// an outdated plan never undoes a user's move. Returns whether it did.
    pub async fn rebalance_database(
        &self,
        name: &str,
        source: ShardId,
        target: ShardId,
    ) -> Result<bool, RequestError> {
        let stored = self.lifecycle.read_database(name).await?;
        let DatabaseRecord { route, state, move_target, .. } = *stored.record;
        let is_at_rest = route.shard == source && !state.is_pending() && move_target.is_none();
        Ok(is_at_rest && self.begin_move(&stored, Destination::Shard(target)).await?)
    }

    /// Waits until `name` has no unfinished move, and returns its record, which after an abort has the old route.
    pub async fn wait_for_move(&self, name: &str) -> Result<Arc<DatabaseRecord>, RequestError> {
        loop {
            let record = self.lifecycle.advance_move(name, MoveSide::Source).await?.record;
            if record.move_target.is_none() {
                return Ok(record);
            }
            self.client.cluster.sleep_for(5 * MOVE_POLL_INTERVAL).await;
        }
    }

    /// Brings a tombstone to the placement at which its name is created again. Only the tombstone holds the last
    /// sequence number and the request records.
    pub(crate) async fn move_tombstone(
        &self,
        name: &str,
        home_region: RegionId,
        survive: Survive,
    ) -> Result<(), RequestError> {
        let destination = Destination::Placement(home_region, Some(survive));
        for _ in 0..RECREATION_POLL_COUNT {
            let stored = self.lifecycle.advance_move(name, MoveSide::Source).await?;
            let record = &stored.record;
            if record.state != DatabaseState::Deleted || record.is_settled_at(home_region, survive) {
                return Ok(());
            }
            if record.move_target.is_none() {
                self.record_move(&stored, destination).await?;
            } else {
                self.client.cluster.sleep_for(MOVE_POLL_INTERVAL).await;
            }
        }
        let message = format!("the deleted database {name:?} is still moving to its new home_region");
        Err(Unknown::new(UnknownReason::Unavailable, message).into())
    }

    /// Returns whether this node's copy has the move `generation` of `database`, without its result.
    pub fn is_move_unfinished(&self, database: DatabaseId, generation: u64) -> bool {
        self.cache.get_moving_database(database).is_some_and(|record| record.move_count == generation)
    }

    /// Records the result (step 3) of the move that has just ended at `route`. If this fails, reconciliation does it.
    pub async fn publish_ended_move(&self, route: Route, generation: u64) {
        for _ in 0..PUBLICATION_POLL_COUNT {
            if let Some(record) = self.cache.get_moving_database(route.database)
                && record.move_count >= generation
            {
                return self.reconcile_moves(vec![record.name.clone()], MoveSide::Source).await;
            }
            self.client.cluster.sleep_for(MOVE_POLL_INTERVAL).await;
        }
    }

    /// Repeats steps 2 and 3 for all unfinished moves, whose gateway, driver or source may have failed. Each side has
    /// its own loop, so that the timeouts of an unavailable source do not delay the routes to active targets.
    pub(crate) async fn run_move_reconciliation(&self) {
        let run_loop = |side| async move {
            loop {
                if self.lifecycle.wait_for_reconciliation().await {
                    self.reconcile_moves(self.cache.list_moving_names(), side).await;
                }
            }
        };
        future::join(run_loop(MoveSide::Source), run_loop(MoveSide::Target)).await;
    }

    async fn reconcile_moves(&self, names: Vec<String>, side: MoveSide) {
        let reconcile_move = |name: String| async move {
            if let Err(error) = self.lifecycle.advance_move(&name, side).await {
                tracing::warn!(%error, name, "cannot record the progress of a move");
            }
        };
        stream::iter(names).for_each_concurrent(CONCURRENT_MOVE_COUNT, reconcile_move).await;
    }

    pub(crate) async fn start_move(
        &self,
        name: &str,
        destination: Destination,
        revision: Option<u64>,
        check_record: impl Fn(&DatabaseRecord) -> Result<(), RequestError>,
    ) -> Result<(), RequestError> {
        for round_index in 0..MAX_ROUND_COUNT {
            let mut stored = self.lifecycle.read_compared_database(name, revision).await?;
            if stored.record.move_target.is_some_and(|target| !destination.is_satisfied_by(target)) {
                stored = self.lifecycle.advance_move(name, MoveSide::Source).await?;
            }
            let record = &stored.record;
            if record.state.is_pending() {
                self.lifecycle.finish_changes(&[name]).await?;
                continue;
            }
            check_record(record)?;
            let current = MoveTarget { shard: record.route.shard, survive: record.survive };
            if destination.is_satisfied_by(record.move_target.unwrap_or(current)) {
                if !self.join_move(record).await? {
                    continue;
                }
                self.begin_export(record).await;
                return Ok(());
            }
            if let Some(target) = record.move_target {
                let region = self.get_region_name(target.shard.get_region());
                let message =
                    format!("database {name:?} is moving to home_region {region:?}, expected no move");
                return Err(Unknown::new(UnknownReason::Conflict, message).into());
            }
            if self.begin_move(&stored, destination).await? {
                return Ok(());
            }
            self.client.sleep_backoff(round_index).await;
        }
        Err(build_contention_error().into())
    }

    /// Performs step 1 and attempts step 2. Returns false if `stored` is no longer current.
    async fn begin_move(
        &self,
        stored: &Stored<Arc<DatabaseRecord>>,
        destination: Destination,
    ) -> Result<bool, RequestError> {
        let Some(record) = self.record_move(stored, destination).await? else { return Ok(false) };
        self.begin_export(&record).await;
        Ok(true)
    }

    /// Performs step 2 if `record` has an unfinished move. The source then reports the move to every node that
    /// describes the database, also to one whose copy of the catalog lacks it.
    async fn begin_export(&self, record: &DatabaseRecord) {
        if let Some(target) = record.move_target
            && let Err(error) = self.client.call_step(build_export_request(record, target)).await
        {
            tracing::info!(%error, record.name, "a move begins once its source is available");
        }
    }

    /// Returns a random one of `shards` that has a quorum and, if possible, disk space.
    async fn choose_target_shard(
        &self,
        route: Route,
        mut shards: Vec<ShardId>,
    ) -> Result<ShardId, RequestError> {
        let (mut full_shard, min_count) = (None, shards.len().saturating_sub(MAX_TARGET_PROBE_COUNT));
        loop {
            let position = self.client.generate_random_below(shards.len() as u64);
            let shard = match select_available_shards(&self.client, &shards, position, 1).await {
                Ok(available_shards) => available_shards[0],
                Err(error) => return full_shard.ok_or(error.into()),
            };
            shards.retain(|&other| other != shard);
            let request = build_step_request(Route { shard, ..route }, 0, MoveStep::Describe);
            if shards.len() <= min_count || !self.client.call_step(request).await?.is_disk_full {
                return Ok(shard);
            }
            full_shard = Some(shard);
        }
    }

    /// Performs step 1, and returns the new record unless `stored` is no longer current.
    async fn record_move(
        &self,
        stored: &Stored<Arc<DatabaseRecord>>,
        destination: Destination,
    ) -> Result<Option<Arc<DatabaseRecord>>, RequestError> {
        let (record, topology) = (&*stored.record, self.get_topology());
        if topology.is_shard_lost(record.route.shard) {
            return Err(build_conflict(format!(
                "database {:?} was lost with the retired region {:?}; its name cannot be moved or used again",
                record.name,
                topology.get_region_name(record.home_region)
            )));
        }
        let target = match destination {
            Destination::Shard(shard) => {
                let shard_record = topology
                    .shards
                    .get(&shard)
                    .filter(|record| record.is_founded() && shard != ShardId::CATALOG);
                let build_error =
                    || InvalidRequest::new(format!("shard is {shard}, expected a founded tenant shard"));
                MoveTarget { shard, survive: shard_record.ok_or_else(build_error)?.survive }
            }
            Destination::Placement(region, survive) => {
                let survive = survive.unwrap_or(record.survive);
                // A database keeps its mode when it leaves a retired region, even if too few regions remain.
                if survive != record.survive {
                    topology.require_enough_regions(survive)?;
                }
                let shards = topology.require_open_shards(region, survive)?;
                MoveTarget { shard: self.choose_target_shard(record.route, shards.to_vec()).await?, survive }
            }
        };
        // The target may have taken part in a move that the catalog has lost, and would report that one as this one.
        let request =
            build_step_request(Route { shard: target.shard, ..record.route }, 0, MoveStep::Describe);
        let move_count = record.move_count.max(self.client.call_step(request).await?.move_generation) + 1;
        let moving = DatabaseRecord { move_count, move_target: Some(target), ..record.clone() };
        Ok(self.swap_moving_database(stored, moving).await?)
    }
}

impl Lifecycle {
    /// Performs steps 2 and 3 if `name` has an unfinished move, and returns its current record.
    pub(crate) async fn advance_move(
        &self,
        name: &str,
        side: MoveSide,
    ) -> Result<Stored<Arc<DatabaseRecord>>, RequestError> {
        let stored = self.read_database(name).await?;
        let record = &*stored.record;
        let Some(target) = record.move_target else { return Ok(stored) };
        let Some(ended) = self.fetch_move_result(record, target, side).await? else {
            return Ok(stored);
        };
        self.swap_database(&stored, ended).await?;
        self.read_database(name).await
    }

    /// Returns the record after the move, once `side` shows that it is decided. Asking the source is step 2.
    async fn fetch_move_result(
        &self,
        record: &DatabaseRecord,
        target: MoveTarget,
        side: MoveSide,
    ) -> Result<Option<DatabaseRecord>, RequestError> {
        let (topology, generation) = (self.cache.get_topology(), record.move_count);
        let is_source_lost = topology.is_shard_lost(record.route.shard);
        if side == MoveSide::Source && !is_source_lost {
            let status = self.client.call_step(build_export_request(record, target)).await?;
            return Ok(match status.residence {
                Residence::Departed { successor }
                    if (successor, status.generation) == (target.shard, generation) =>
                {
                    Some(record.end_move(Some(target)))
                }
                Residence::Departed { .. } => Some(self.locate_database(record).await?),
                _ if status.has_export_ended(generation) => {
                    Some(DatabaseRecord { move_count: status.move_generation, ..record.end_move(None) })
                }
                // The source refuses the export, so it has lost the database.
                Residence::Resident => {
                    let status = self.inspect_copy(record.route).await?;
                    let is_missing = status.revision == 0 && status.moves.residence == Residence::Resident;
                    let is_tombstone = record.state == DatabaseState::Deleted;
                    if is_missing && is_tombstone {
                        // The name can be created elsewhere only after its tombstone has moved there.
                        let deletion = ShardRequest::new(record.route, &record.build_shard_operation());
                        self.client.call_requests(&[deletion]).await.remove(0)?;
                    }
                    (is_missing && !is_tombstone).then(|| record.end_move(None))
                }
                _ => None,
            });
        }
        // After either of the first two steps, no delayed chunk of a lost source can activate the target. An active target
        // ignores them.
        let step = match is_source_lost {
            true if record.state.is_visible() => {
                MoveStep::ForceActivation { min_revision: record.get_incarnation().get_first_revision() }
            }
            true => MoveStep::Discard,
            false => MoveStep::Describe,
        };
        let request = build_step_request(Route { shard: target.shard, ..record.route }, generation, step);
        let is_activated = !topology.is_shard_lost(target.shard)
            && self.client.call_step(request).await?.generation == generation;
        Ok((is_activated || is_source_lost).then(|| record.end_move(is_activated.then_some(target))))
    }

    pub(crate) async fn read_database(
        &self,
        name: &str,
    ) -> Result<Stored<Arc<DatabaseRecord>>, RequestError> {
        if !is_partition_name(name) {
            require_client_name(name)?;
        }
        let stored = self.client.read_records(&[Table::Database.build_key(name)]).await?.remove(0);
        let stored = stored.and_then(|stored| stored.convert_record(Record::into_database));
        stored
            .inspect(|stored| self.cache.merge_database(&stored.record, stored.versionstamp.sequence))
            .filter(|stored| stored.record.state != DatabaseState::Abandoned)
            .ok_or_else(|| build_not_found_error(name))
    }

    pub(crate) async fn swap_database(
        &self,
        stored: &Stored<Arc<DatabaseRecord>>,
        record: DatabaseRecord,
    ) -> Result<Option<Arc<DatabaseRecord>>, Unknown> {
        let record = Arc::new(record);
        let writes = [(Some(stored.versionstamp), Record::Database(record.clone()))];
        let versionstamp = self.client.swap_records(&writes).await.remove(0)?;
        Ok(versionstamp.inspect(|stamp| self.cache.merge_database(&record, stamp.sequence)).map(|_| record))
    }
}

/// Returns the request for `step` of the move with the number `generation`.
pub fn build_step_request(route: Route, generation: u64, step: MoveStep) -> ShardRequest {
    ShardRequest::new(route, &Operation::Move { generation, step })
}

impl CatalogClient {
    /// Performs the step of a move in `request`, with retries.
    pub async fn call_step(&self, request: ShardRequest) -> Result<MoveStatus, RequestError> {
        match self.call_requests(&[request]).await.remove(0)? {
            Response::Move(status) => Ok(*status),
            _ => Err(Unknown::new(UnknownReason::Unavailable, "the response is not a move's status").into()),
        }
    }
}

fn build_export_request(record: &DatabaseRecord, target: MoveTarget) -> ShardRequest {
    build_step_request(record.route, record.move_count, MoveStep::BeginExport { target: target.shard })
}
