//! The rounds of a controller: observe, plan, record, act.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future;
use kuroshio_proto::{
    DatabaseId, Operation, RegionId, RequestError, Response, Route, ShardId, ShardOperation, ShardStatus,
};

use super::Placement;
use super::hysteresis::Hysteresis;
use super::planner::{Observation, Plan, plan_round, requires_remote_reports};
use crate::fence::commit_fenced_records;
use crate::regional::RegionalDatabase;
use crate::{ShardState, Topology, get_control_shard};

/// The timeout of a request to a shard. It covers an election and a round trip to any region.
const SHARD_TIMEOUT: Duration = Duration::from_secs(2);

impl Placement<'_> {
    fn is_controller(&self) -> bool {
        self.catalog.is_ready() && self.host.is_shard_leader(get_control_shard(self.node.get_region()))
    }

    pub(super) async fn run_controller(&self) {
        loop {
            self.catalog.client.cluster.sleep_for(self.config.get_interval()).await;
            if self.is_controller()
                && let Err(error) = self.control_region(self.node.get_region()).await
            {
                tracing::warn!(%error, "the controller cannot read the reports of its region");
            }
        }
    }

    /// Runs rounds while this node leads the control shard and can read it. Otherwise nodes may be unable to
    /// report, so the times in `hysteresis` end with the call.
    async fn control_region(&self, region: RegionId) -> Result<(), RequestError> {
        let cluster = &self.catalog.client.cluster;
        RegionalDatabase::Reports.create_database(&self.catalog.client, region, SHARD_TIMEOUT).await?;
        tracing::info!("controlling the placement of the region");
        let mut hysteresis = Hysteresis::default();
        loop {
            // The first interval lets every node report to the new leader.
            cluster.sleep_for(self.config.get_interval()).await;
            if !self.is_controller() {
                return Ok(());
            }
            let topology = self.catalog.get_topology();
            let observation = self.observe_region(&topology, region).await?;
            hysteresis.begin_round(cluster.read_clock().monotonic_us / 1000);
            let shards_per_node = self.catalog.spec.shards_per_node;
            let plan =
                plan_round(&topology, region, shards_per_node, &self.config, &observation, &mut hysteresis);
            if let Err(error) = self.execute_plan(&topology, region, plan).await {
                tracing::warn!(%error, "the controller cannot record its plan");
            }
        }
    }

    async fn observe_region(
        &self,
        topology: &Topology,
        region: RegionId,
    ) -> Result<Observation, RequestError> {
        let shards = topology.iter_region_shards(region).filter(|shard| shard.state != ShardState::Abandoned);
        let statuses = self.call_shards(shards.map(|shard| (shard.id, ShardOperation::Describe))).await;
        let mut reports = self.read_reports(region, SHARD_TIMEOUT).await?;
        let has_remote_reports = requires_remote_reports(topology, region, &statuses);
        if has_remote_reports {
            let other_regions = topology.regions.keys().filter(|&&other| other != region);
            let reads = other_regions.map(|&other| self.read_reports(other, SHARD_TIMEOUT));
            // The nodes of a region that does not answer are silent.
            reports.extend(future::join_all(reads).await.into_iter().flatten().flatten());
        }
        Ok(Observation { reports, has_remote_reports, statuses })
    }

    /// Returns the status of each shard that performed its operation.
    async fn call_shards(
        &self,
        operations: impl Iterator<Item = (ShardId, ShardOperation)>,
    ) -> BTreeMap<ShardId, ShardStatus> {
        let calls = operations.map(|(shard, operation)| async move {
            let (route, operation) =
                (Route { shard, database: DatabaseId::CATALOG }, Operation::Shard(operation));
            match self.catalog.client.cluster.call_operation(route, &operation, SHARD_TIMEOUT).await {
                Ok(Response::Shard(status)) => Some((shard, status)),
                _ => None,
            }
        });
        future::join_all(calls).await.into_iter().flatten().collect()
    }

    async fn execute_plan(
        &self,
        topology: &Topology,
        region: RegionId,
        plan: Plan,
    ) -> Result<(), RequestError> {
        // These follow from committed records, so they need no catalog.
        self.call_shards(plan.operations.into_iter()).await;
        if plan.records.is_empty() {
            return Ok(());
        }
        let client = &self.catalog.client;
        if let Some(sequence) = commit_fenced_records(client, topology, Some(region), &plan.records).await? {
            for record in &plan.records {
                tracing::info!(?record, "changed the placement");
            }
            self.catalog.wait_for_sequence(sequence).await?;
        }
        Ok(())
    }
}
