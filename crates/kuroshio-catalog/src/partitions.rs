//! The records of partitions: the hidden databases that hold the key ranges of a large one, their *parent*.
//!
//! A partition is an ordinary [`DatabaseRecord`], so it is placed, repaired and moved like any database. Its name identifies
//! its parent, and is invalid for clients. The parent's shard decides which partitions hold data (see `kuroshio-partitions`).
//! The catalog only keeps them in their parent's region, and deletes them after their parent.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kuroshio_proto::transfer::build_load_key;
use kuroshio_proto::{
    CheckpointStatus, CheckpointStep, DatabaseId, DatabaseSettings, Entry, FencedRoute, Key, Operation,
    PARTITION_LOAD_ID, ProtocolVersion, ReadRequest, RegionId, RequestError, Response, Route, ShardId, Value,
};

use crate::database::PlannedChange;
use crate::membership::build_conflict;
use crate::moves::{CONCURRENT_MOVE_COUNT, Destination};
use crate::{Catalog, DatabaseRecord, DatabaseState, Incarnation, MoveTarget, Topology};

/// The first character of a partition's name. It sorts after all that [`crate::validate_database_name`] accepts.
pub(crate) const PARTITION_NAME_PREFIX: &str = "~";

/// The key under which a partition stores its name as a string, from its first bundle on.
pub const PARTITION_NAME_KEY: Key = Key(Bytes::from_static(b"n"));

/// The parts of a partition's name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartitionName {
    /// The database whose records it holds.
    pub parent: DatabaseId,
    /// The incarnation of `parent`.
    pub incarnation: Incarnation,
    /// The checkpoint for which it was created. No other can add it to the parent's map.
    pub checkpoint_id: u64,
    /// Distinguishes the partitions of that checkpoint.
    pub range_hash: u64,
}

impl PartitionName {
    /// Returns `None` unless `name` is that of a partition.
    pub fn parse_name(name: &str) -> Option<Self> {
        let mut parts = name.strip_prefix(PARTITION_NAME_PREFIX)?.split('.');
        let mut parse_part = |radix| u64::from_str_radix(parts.next()?, radix).ok();
        Some(Self {
            parent: DatabaseId(parse_part(10)?),
            incarnation: Incarnation(parse_part(10)?),
            checkpoint_id: parse_part(16)?,
            range_hash: parse_part(16)?,
        })
    }
}

impl fmt::Display for PartitionName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { parent: DatabaseId(parent), incarnation: Incarnation(number), checkpoint_id, range_hash } =
            self;
        write!(formatter, "{PARTITION_NAME_PREFIX}{parent}.{number}.{checkpoint_id:016x}.{range_hash:016x}")
    }
}

/// Returns whether `name` is that of a partition, which no client may reach.
pub fn is_partition_name(name: &str) -> bool {
    PartitionName::parse_name(name).is_some()
}

/// Returns the settings of every partition. Its parent enforces the quotas, and has the feed.
pub fn build_partition_settings() -> DatabaseSettings {
    DatabaseSettings {
        max_size_bytes: u64::MAX,
        request_retention_ms: 600_000,
        feed_retention_ms: 1000,
        load_id: Some(PARTITION_LOAD_ID),
        ..DatabaseSettings::default()
    }
}

impl DatabaseRecord {
    /// Returns the database of which this one is a partition.
    pub fn get_parent(&self) -> Option<DatabaseId> {
        PartitionName::parse_name(&self.name).map(|name| name.parent)
    }

    /// Returns the shard on which the database is, or to which it is moving.
    fn get_destination(&self) -> MoveTarget {
        self.move_target.unwrap_or(MoveTarget { shard: self.route.shard, survive: self.survive })
    }

    /// Returns whether this partition is at rest in another region or mode than the destination of `parent`.
    fn must_follow_parent(&self, parent: &Self) -> bool {
        let MoveTarget { shard, survive } = parent.get_destination();
        self.move_target.is_none() && !self.is_settled_at(shard.get_region(), survive)
    }
}

/// A partition that is not deleted.
type Partition = (PartitionName, Arc<DatabaseRecord>);

impl Topology {
    /// Returns the round-trip time from `region` to the most distant replica of `shard`.
    pub fn get_max_replica_rtt(&self, region: RegionId, shard: ShardId) -> Duration {
        let members = self.shards.get(&shard).into_iter().flat_map(|record| &record.members);
        let regions = members.map(|member| member.get_region()).chain([shard.get_region()]);
        Duration::from_secs_f64(
            regions.map(|other| self.get_rtt_ms(region, other)).fold(0.0, f64::max) / 1000.0,
        )
    }
}

impl Catalog {
    /// Creates the partitions `names` in the region and mode of `parent_shard`, and returns their routes. It is safe to
    /// repeat. A partition that has been deleted is a `Conflict`.
    pub async fn create_partitions(
        &self,
        parent_shard: ShardId,
        names: &[PartitionName],
    ) -> Result<Vec<Route>, RequestError> {
        let survive = self.lifecycle.build_move_target(parent_shard)?.survive;
        let plan_creation = |_, current: Option<&DatabaseRecord>| match current {
            None => Ok(PlannedChange::Insert {
                home_region: parent_shard.get_region(),
                survive,
                settings: build_partition_settings(),
            }),
            Some(record) if record.state.is_visible() => Ok(PlannedChange::Keep),
            Some(record) => Err(build_conflict(format!("partition {:?} is deleted", record.name))),
        };
        let records = self.change_partitions(names, &plan_creation).await?;
        Ok(records
            .into_iter()
            .map(|record| record.expect("a finished creation has a record").route)
            .collect())
    }

    /// Deletes those of the partitions `names` that exist.
    pub async fn delete_partitions(&self, names: &[PartitionName]) -> Result<(), RequestError> {
        let plan_deletion = |_, current: Option<&DatabaseRecord>| {
            Ok(current.filter(|record| record.state.is_visible()).map_or(PlannedChange::Keep, |record| {
                PlannedChange::Replace(
                    record.build_next_revision(DatabaseState::Deleting, record.settings.clone()),
                )
            }))
        };
        self.change_partitions(names, &plan_deletion).await.map(drop)
    }

    async fn change_partitions(
        &self,
        names: &[PartitionName],
        plan_change: crate::lifecycle::ChangePlanner<'_>,
    ) -> Result<Vec<Option<DatabaseRecord>>, RequestError> {
        let names = Vec::from_iter(names.iter().map(PartitionName::to_string));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let progress = self.lifecycle.change_databases(&names, plan_change).await?;
        Ok(progress.iter().map(|name| name.get_record().cloned()).collect())
    }

    /// Returns the route of the partition `name` in this node's copy.
    pub fn get_partition_route(&self, name: &str) -> Option<Route> {
        self.cache.get_visible_database(name).map(|record| record.route)
    }

    /// Returns the partitions of `parent` that this node's copy has. It scans all databases.
    pub fn list_partitions(&self, parent: DatabaseId) -> Vec<PartitionName> {
        self.group_partitions().remove(&parent).into_iter().flatten().map(|(name, _)| name).collect()
    }

    /// Returns the name that the partition at `route` stores.
    pub(crate) async fn read_partition_name(&self, route: Route) -> Result<PartitionName, RequestError> {
        let read = ReadRequest {
            keys: vec![build_load_key(PARTITION_LOAD_ID), PARTITION_NAME_KEY],
            ..ReadRequest::default()
        };
        let response = self
            .client
            .cluster
            .call_operation(route, &Operation::Read(read), self.compute_query_timeout())
            .await?;
        if let Response::Read(response) = response
            && let [_, Some(Entry { value: Value::String(text), .. })] = &response.entries[..]
            && let Some(name) = str::from_utf8(text).ok().and_then(PartitionName::parse_name)
        {
            return Ok(name);
        }
        Err(build_conflict(format!("the partition at {route:?} stores no name")))
    }

    /// Returns the buffers and the map of the database at `route`, if its leader answers.
    pub(crate) async fn fetch_checkpoint_status(
        &self,
        route: FencedRoute,
        timeout: Duration,
    ) -> Option<CheckpointStatus> {
        if self.get_cluster_version() < ProtocolVersion::V9 {
            return Some(CheckpointStatus::default());
        }
        let operation = Operation::Checkpoint(Box::new(CheckpointStep::Describe));
        match self.client.cluster.call_operation(route, &operation, timeout).await {
            Ok(Response::Checkpoint(status)) => Some(*status),
            _ => None,
        }
    }

    /// Returns whether this node's copy has a partition of `parent` outside the parent's region or mode.
    pub(crate) fn has_displaced_partition(&self, parent: &DatabaseRecord) -> bool {
        let partitions = self.group_partitions().remove(&parent.route.database).unwrap_or_default();
        partitions.iter().any(|(name, record)| {
            name.incarnation == parent.get_incarnation()
                && (record.home_region, record.survive) != (parent.home_region, parent.survive)
        })
    }

    fn group_partitions(&self) -> BTreeMap<DatabaseId, Vec<Partition>> {
        let mut groups = BTreeMap::<_, Vec<Partition>>::new();
        self.visit_databases(|record| {
            if let Some(name) = PartitionName::parse_name(&record.name).filter(|_| record.state.is_visible())
            {
                groups.entry(name.parent).or_default().push((name, record.clone()));
            }
        });
        groups.values_mut().for_each(|partitions| partitions.sort_unstable_by_key(|(name, _)| *name));
        groups
    }

    /// Deletes the partitions of deleted parents, and moves those of moved parents. It never returns.
    pub(crate) async fn run_partition_reconciliation(&self) {
        loop {
            if !self.lifecycle.wait_for_reconciliation().await {
                continue;
            }
            let groups = self.group_partitions();
            let parent_names = self.find_database_names(&Vec::from_iter(groups.keys().copied()));
            let reconcile_group = |(id, name): (DatabaseId, String)| {
                let partitions = &groups[&id];
                async move {
                    if let Err(error) = self.reconcile_partitions(&name, partitions).await {
                        tracing::warn!(%error, name, "cannot delete or move the partitions of a database");
                    }
                }
            };
            stream::iter(parent_names).for_each_concurrent(CONCURRENT_MOVE_COUNT, reconcile_group).await;
        }
    }

    async fn reconcile_partitions(
        &self,
        parent_name: &str,
        partitions: &[Partition],
    ) -> Result<(), RequestError> {
        let needs_change = |parent: &DatabaseRecord| {
            let mut partitions = partitions.iter();
            partitions.any(|(name, record)| {
                parent.has_deleted(name.incarnation) || record.must_follow_parent(parent)
            })
        };
        if !self.cache.get_database(parent_name).is_some_and(|parent| needs_change(&parent)) {
            return Ok(());
        }
        // The copy may be stale, and the catalog itself may have lost a later creation or move.
        let parent = self.lifecycle.read_compared_database(parent_name, None).await?.record;
        let partitions = partitions.iter().filter(|(name, _)| name.parent == parent.route.database);
        let (deleted, kept): (Vec<_>, Vec<_>) =
            partitions.partition(|(name, _)| parent.has_deleted(name.incarnation));
        self.delete_partitions(&Vec::from_iter(deleted.into_iter().map(|(name, _)| *name))).await?;
        let MoveTarget { shard, survive } = parent.get_destination();
        let destination = Destination::Placement(shard.get_region(), Some(survive));
        let moving_count = kept.iter().filter(|(_, record)| record.move_target.is_some()).count();
        let displaced = kept.iter().filter(|(_, record)| record.must_follow_parent(&parent));
        let moves = displaced
            .take(CONCURRENT_MOVE_COUNT.saturating_sub(moving_count))
            .map(|(_, record)| self.start_move(&record.name, destination, None, |_| Ok(())));
        futures::future::join_all(Vec::from_iter(moves)).await.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Access, Grant, validate_database_name};

    #[test]
    fn partition_name_round_trips_and_is_closed_to_clients() {
        let parts = PartitionName {
            parent: DatabaseId(u64::MAX),
            incarnation: Incarnation(3),
            checkpoint_id: 0xab,
            range_hash: u64::MAX,
        };
        let name = parts.to_string();
        assert_eq!(PartitionName::parse_name(&name), Some(parts));
        assert!(validate_database_name(&name).is_err());
        assert!(!Grant::ClusterAdmin.permits_access(&name, Access::Read));
        assert!(*"z".repeat(128) < *PARTITION_NAME_PREFIX);
        for name in ["game", "1.2.3.4", "~", "~1.2.3"] {
            assert_eq!(PartitionName::parse_name(name), None, "{name}");
        }
    }
}
