//! The part of the catalog that partitions need.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use kuroshio_catalog::{Catalog, PartitionName};
use kuroshio_proto::{DatabaseId, PartitionEntry, RequestError, Route, ShardId};

/// Creates, locates and deletes partitions. A node uses its [`Catalog`].
pub trait PartitionDirectory: Send + Sync {
    /// See [`Catalog::get_partition_route`].
    fn get_partition_route(&self, name: &str) -> Option<Route>;

    /// Returns the round-trip time from this node to the most distant replica of `shard`.
    fn get_round_trip(&self, shard: ShardId) -> Duration;

    /// See [`Catalog::list_partitions`].
    fn list_partitions(&self, parent: DatabaseId) -> Vec<PartitionName>;

    /// See [`Catalog::create_partitions`].
    fn create_partitions<'a>(
        &'a self,
        parent_shard: ShardId,
        names: &'a [PartitionName],
    ) -> BoxFuture<'a, Result<Vec<Route>, RequestError>>;

    /// See [`Catalog::delete_partitions`].
    fn delete_partitions<'a>(&'a self, names: &'a [PartitionName])
    -> BoxFuture<'a, Result<(), RequestError>>;

    /// Returns the latest known route of `entry`. That of the map serves while this node's copy lacks the partition.
    fn locate_partition(&self, entry: &PartitionEntry) -> Route {
        self.get_partition_route(&entry.name)
            .filter(|route| route.database == entry.route.database)
            .unwrap_or(entry.route)
    }
}

impl PartitionDirectory for Catalog {
    fn get_partition_route(&self, name: &str) -> Option<Route> {
        self.get_partition_route(name)
    }

    fn get_round_trip(&self, shard: ShardId) -> Duration {
        self.get_topology().get_max_replica_rtt(self.get_own_region(), shard)
    }

    fn list_partitions(&self, parent: DatabaseId) -> Vec<PartitionName> {
        self.list_partitions(parent)
    }

    fn create_partitions<'a>(
        &'a self,
        parent_shard: ShardId,
        names: &'a [PartitionName],
    ) -> BoxFuture<'a, Result<Vec<Route>, RequestError>> {
        self.create_partitions(parent_shard, names).boxed()
    }

    fn delete_partitions<'a>(
        &'a self,
        names: &'a [PartitionName],
    ) -> BoxFuture<'a, Result<(), RequestError>> {
        self.delete_partitions(names).boxed()
    }
}
