//! The rounds of a controller: observe, plan, record, act.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future;
use kuroshio_catalog::{
    Author, Record, RegionalDatabase, ShardState, Topology, commit_fenced_records, get_control_shard,
};
use kuroshio_proto::{
    DatabaseId, Operation, RegionId, RequestError, Response, Route, ShardId, ShardOperation, ShardStatus,
    Unknown, UnknownReason,
};

use super::Placement;
use super::hysteresis::{Condition, Hysteresis};
use super::inventory::Inventory;
use super::liveness::Liveness;
use super::planner::{
    Observation, Plan, limit_projections, list_foreign_shards, list_sealed_shards, plan_round,
    requires_remote_reports,
};
use super::shard_ids::allocate_index;

/// The timeout of a request to a shard. It covers an election and a round trip to any region.
const SHARD_TIMEOUT: Duration = Duration::from_secs(2);
/// The rounds per interval after one that acted, because a change takes several rounds. The rate then decays.
const BUSY_ROUND_RATIO: u32 = 8;
/// The least ratio of the pause after such a round to its planning, which takes long in a large region that is filling.
const PLANNING_PAUSE_RATIO: u64 = 20;
/// The consecutive failed observations after which the delays start again. On a saturated node single ones are common.
const MAX_FAILED_ROUND_COUNT: u32 = 3;

/// The liveness of the region's nodes, and that of the other regions' while the planner needs it.
struct Observer {
    local: Liveness,
    remote: Option<Liveness>,
}

impl Placement<'_> {
    fn is_controller(&self) -> bool {
        self.catalog.is_ready() && self.host.is_shard_leader(get_control_shard(self.node.get_region()))
    }

    pub(super) async fn run_controller(&self) {
        // Every node notes when it first saw each founding, so that changes of the controller do not restart its timeout.
        let mut founding_times_ms = BTreeMap::new();
        loop {
            self.catalog.get_client().get_cluster().sleep_for(self.config.get_interval()).await;
            let (topology, region) = (self.catalog.get_topology(), self.node.get_region());
            let foundings =
                topology.iter_region_shards(region).filter(|shard| shard.state == ShardState::Founding);
            let get_start_ms =
                |shard| founding_times_ms.get(&shard).copied().unwrap_or_else(|| self.read_time_ms());
            founding_times_ms = foundings.map(|shard| (shard.id, get_start_ms(shard.id))).collect();
            if self.is_controller() {
                let mut hysteresis = Hysteresis::default();
                for (&shard, &start_ms) in &founding_times_ms {
                    hysteresis.resume_condition(Condition::UnfoundedShard(shard), start_ms);
                }
                if let Err(error) = self.control_region(region, hysteresis).await {
                    tracing::warn!(%error, "the controller cannot read the reports of its region");
                }
                self.host.publish_status(None);
            }
        }
    }

    /// Runs rounds while this node leads the control shard and it works. Otherwise nodes may be unable to
    /// report, so the times in `hysteresis` end with the call.
    async fn control_region(&self, region: RegionId, mut hysteresis: Hysteresis) -> Result<(), RequestError> {
        let cluster = self.catalog.get_client().get_cluster();
        RegionalDatabase::Reports.create_database(self.catalog.get_client(), region, SHARD_TIMEOUT).await?;
        tracing::info!("controlling the placement of the region");
        let mut observer = Observer { local: Liveness::new(self.config.interval_ms), remote: None };
        let mut delay = self.config.get_interval();
        let mut failed_round_count = 0;
        while self.is_controller() {
            delay = self.config.get_interval().min(2 * delay);
            let topology = self.catalog.get_topology();
            let result = self.observe_region(&topology, region, &mut observer, &hysteresis).await;
            failed_round_count = if result.is_ok() { 0 } else { failed_round_count + 1 };
            if failed_round_count == MAX_FAILED_ROUND_COUNT {
                return result.map(drop);
            }
            if let Ok(Some(observation)) = result {
                let start_ms = self.read_time_ms();
                hysteresis.begin_round(start_ms);
                let shards_per_node = self.catalog.get_spec().shards_per_node;
                let (plan, status) = plan_round(
                    &topology,
                    region,
                    shards_per_node,
                    &self.config,
                    &observation,
                    &mut hysteresis,
                );
                self.host.publish_status(Some(status));
                if plan != Plan::default() {
                    let min_delay =
                        Duration::from_millis(PLANNING_PAUSE_RATIO * (self.read_time_ms() - start_ms));
                    delay = (self.config.get_interval() / BUSY_ROUND_RATIO)
                        .max(min_delay.min(self.config.get_interval()));
                }
                if let Err(error) = self.execute_plan(&topology, region, plan).await {
                    tracing::warn!(%error, "the controller cannot record its plan");
                }
            }
            cluster.sleep_for(delay).await;
        }
        Ok(())
    }

    pub(super) fn read_time_ms(&self) -> u64 {
        self.catalog.get_client().get_cluster().read_clock().monotonic_us / 1000
    }

    /// Returns `None` until the region has been observed for long enough to tell which nodes are alive.
    async fn observe_region(
        &self,
        topology: &Topology,
        region: RegionId,
        observer: &mut Observer,
        hysteresis: &Hysteresis,
    ) -> Result<Option<Observation>, RequestError> {
        let shards = topology.iter_region_shards(region).filter(|shard| !shard.is_discarded());
        let mut statuses = self.call_shards(shards.map(|shard| (shard.id, ShardOperation::Describe))).await;
        let local_reports = self.read_reports(region, SHARD_TIMEOUT).await?;
        let Some(reports) = observer.local.select_live_reports(self.read_time_ms(), local_reports) else {
            return Ok(None);
        };
        // This node reports too, so the control shard is too slow to tell which nodes are silent.
        if reports.is_empty() {
            return Err(Unknown::new(UnknownReason::Unavailable, "no report has changed recently").into());
        }
        // A silent node may be running with a topology whose other nodes have all left.
        for node in topology.iter_region_nodes(region).filter(|node| !reports.contains_key(&node.spec.id)) {
            let contacts = reports.keys().copied().chain(topology.list_replica_peers(ShardId::CATALOG, None));
            self.catalog.announce_contacts(node.spec.id, contacts);
        }
        let foreign_shards = list_foreign_shards(topology, region, &reports).into_iter();
        let calls: Vec<_> = foreign_shards.map(|shard| (shard, ShardOperation::Describe)).collect();
        statuses.extend(self.call_shards(calls.into_iter()).await);
        let mut sealed_shards = list_sealed_shards(topology, region, &statuses);
        // The inventory must have every record that was written before those seals.
        if !sealed_shards.is_empty() && self.catalog.fetch_topology().await.is_err() {
            sealed_shards.clear();
        }
        let databases =
            Inventory::from_records(|visit| self.catalog.visit_databases(visit), topology, region, &reports);
        let mut observation =
            Observation { reports, statuses, databases, sealed_shards, ..Observation::default() };
        if requires_remote_reports(topology, region, &self.config, &observation, hysteresis) {
            let other_regions = topology.iter_current_regions().filter(|&other| other != region);
            let reads = other_regions.map(|other| self.read_reports(other, SHARD_TIMEOUT));
            // The nodes of a region that does not answer are silent.
            let stored_reports = future::join_all(reads).await.into_iter().flatten().flatten().collect();
            let liveness = observer.remote.get_or_insert_with(|| Liveness::new(self.config.interval_ms));
            if let Some(reports) = liveness.select_live_reports(self.read_time_ms(), stored_reports) {
                observation.reports.extend(reports);
                observation.has_remote_reports = true;
                observation.detoured_regions = self.host.list_detoured_regions().await;
                observation.detoured_regions.remove(&region);
            }
        } else {
            observer.remote = None;
        }
        // A node that has started on an old disk may lead before its topology has the later nodes.
        observation.reports.retain(|node, _| topology.nodes.contains_key(node));
        limit_projections(region, &mut observation.reports);
        Ok(Some(observation))
    }

    /// Returns the status of each shard that performed its operation.
    async fn call_shards(
        &self,
        operations: impl Iterator<Item = (ShardId, ShardOperation)>,
    ) -> BTreeMap<ShardId, ShardStatus> {
        let calls = operations.map(|(shard, operation)| async move {
            let (route, operation) =
                (Route { shard, database: DatabaseId::CATALOG }, Operation::Shard(operation));
            match self
                .catalog
                .get_client()
                .get_cluster()
                .call_operation(route, &operation, SHARD_TIMEOUT)
                .await
            {
                Ok(Response::Shard(status)) => Some((shard, status)),
                _ => None,
            }
        });
        future::join_all(calls).await.into_iter().flatten().collect()
    }

    /// Replaces the planner's provisional ids of the new shards among `records`.
    fn assign_shard_ids(&self, topology: &Topology, region: RegionId, records: &mut Vec<Record>) {
        let mut used_indexes =
            topology.iter_region_shards(region).map(|shard| shard.id.get_index()).collect();
        records.retain_mut(|record| match record {
            Record::Shard(shard) if !topology.shards.contains_key(&shard.id) => {
                let random_number = self.catalog.get_client().generate_random_below(u64::MAX);
                let index = allocate_index(&mut used_indexes, random_number);
                index.map(|index| shard.id = ShardId::new(region, index)).is_some()
            }
            _ => true,
        });
    }

    async fn execute_plan(
        &self,
        topology: &Topology,
        region: RegionId,
        mut plan: Plan,
    ) -> Result<(), RequestError> {
        // These follow from committed records, so they need no catalog.
        self.call_shards(plan.operations.into_iter()).await;
        let moves = plan.moves.iter().map(|(name, source, shard)| async move {
            let result = self.catalog.rebalance_database(name, *source, *shard).await;
            tracing::info!(name, %shard, ?result, "moving a database");
        });
        future::join_all(moves).await;
        self.assign_shard_ids(topology, region, &mut plan.records);
        if plan.records.is_empty() {
            return Ok(());
        }
        let client = self.catalog.get_client();
        if let Some(sequence) =
            commit_fenced_records(client, topology, Author::Controller(region), &plan.records).await?
        {
            for record in &plan.records {
                tracing::info!(?record, "changed the placement");
            }
            self.catalog.wait_for_sequence(sequence).await?;
        }
        Ok(())
    }
}
