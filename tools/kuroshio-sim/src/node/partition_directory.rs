//! Creates and deletes partitions in a run without a catalog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use kuroshio_catalog::{PartitionName, Topology, build_partition_settings};
use kuroshio_partitions::PartitionDirectory;
use kuroshio_proto::{DatabaseId, NodeId, Operation, RequestError, Route, ShardId, Unknown, UnknownReason};
use kuroshio_routing::ClusterClient;
use parking_lot::Mutex;

/// The ids of partitions lie far above those of the workloads.
const FIRST_PARTITION_ID: u64 = 1 << 50;
const CHANGE_TIMEOUT: Duration = Duration::from_secs(2);

/// The route of each partition, and whether it is deleted. All nodes share it.
pub(crate) type PartitionRecords = Arc<Mutex<BTreeMap<PartitionName, (Route, bool)>>>;

pub(super) struct SimulatedDirectory {
    pub node: NodeId,
    pub cluster: Arc<dyn ClusterClient>,
    pub topology: Arc<Topology>,
    pub records: PartitionRecords,
    /// The shards that take partitions, in turn.
    pub shards: Vec<ShardId>,
}

impl SimulatedDirectory {
    async fn create_partition(&self, name: PartitionName) -> Result<Route, RequestError> {
        let (route, is_deleted) = {
            let mut records = self.records.lock();
            let (shard, id) =
                (self.shards[records.len() % self.shards.len()], FIRST_PARTITION_ID + records.len() as u64);
            *records.entry(name).or_insert((Route { shard, database: DatabaseId(id) }, false))
        };
        if is_deleted {
            return Err(Unknown::new(UnknownReason::Conflict, format!("partition {name} is deleted")).into());
        }
        let operation = Operation::Configure { revision: 1, settings: build_partition_settings() };
        self.cluster.call_operation(route, &operation, CHANGE_TIMEOUT).await.map(|_| route)
    }
}

impl PartitionDirectory for SimulatedDirectory {
    fn get_partition_route(&self, _name: &str) -> Option<Route> {
        None
    }

    fn get_round_trip(&self, shard: ShardId) -> Duration {
        self.topology.get_max_replica_rtt(self.node.get_region(), shard)
    }

    fn list_partitions(&self, parent: DatabaseId) -> Vec<PartitionName> {
        let records = self.records.lock();
        records
            .iter()
            .filter(|(name, (_, is_deleted))| name.parent == parent && !is_deleted)
            .map(|(name, _)| *name)
            .collect()
    }

    fn create_partitions<'a>(
        &'a self,
        _parent_shard: ShardId,
        names: &'a [PartitionName],
    ) -> BoxFuture<'a, Result<Vec<Route>, RequestError>> {
        futures::future::try_join_all(names.iter().map(|&name| self.create_partition(name))).boxed()
    }

    fn delete_partitions<'a>(
        &'a self,
        names: &'a [PartitionName],
    ) -> BoxFuture<'a, Result<(), RequestError>> {
        let delete_partitions = async move {
            for name in names {
                let route = self.records.lock()[name].0;
                self.cluster
                    .call_operation(route, &Operation::Delete { revision: 2 }, CHANGE_TIMEOUT)
                    .await?;
                self.records.lock().insert(*name, (route, true));
            }
            Ok(())
        };
        delete_partitions.boxed()
    }
}
