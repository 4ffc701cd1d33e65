//! Finds the databases that are about to outgrow their nodes.
//!
//! Every voter stores a whole database. The placement relieves a full disk by moving other databases away, which cannot
//! help once one database needs the disk by itself.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::status::NodeAnswer;

/// The share of a disk, without its reserve, above which a database is named. It can then still double.
const MAX_DISK_PERCENT: u64 = 50;

/// The size of one database.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DatabaseSize {
    /// The database's name.
    pub name: String,
    /// The size that counts toward its quota, and that of its feed.
    pub stored_bytes: u64,
}

impl Node {
    pub(crate) fn list_largest_databases(&self) -> BTreeMap<String, DatabaseSize> {
        let samples = self.activity.get_database_loads().largest_samples.clone();
        let ids: Vec<_> = samples.values().map(|sample| sample.database).collect();
        let mut names = self.get_catalog().find_database_names(&ids);
        let sizes = samples.iter().filter_map(|(shard, sample)| {
            let stored_bytes = sample.get_stored_bytes();
            Some((shard.to_string(), DatabaseSize { name: names.remove(&sample.database)?, stored_bytes }))
        });
        sizes.collect()
    }
}

/// Names the largest database of each shard if it exceeds [`MAX_DISK_PERCENT`] of the smallest disk among the voters.
pub(crate) fn list_capacity_notices(nodes: &[NodeAnswer]) -> Vec<String> {
    let statuses = || nodes.iter().flat_map(|node| &node.status);
    let capacities: BTreeMap<_, _> = statuses()
        .filter(|status| status.disk.total_bytes > 0)
        .map(|status| (&status.name, status.disk.total_bytes.saturating_sub(status.disk.reserve_bytes)))
        .collect();
    let replicas = statuses().flat_map(|status| status.replicas.iter().map(move |replica| (status, replica)));
    let notices = replicas.filter_map(|(status, replica)| {
        let DatabaseSize { name, stored_bytes } = status.largest_databases.get(&replica.shard)?;
        let (capacity_bytes, voter) =
            replica.voters.iter().filter_map(|voter| Some((capacities.get(voter)?, voter))).min()?;
        (*stored_bytes > capacity_bytes / 100 * MAX_DISK_PERCENT).then(|| {
            format!(
                "database {name:?} has {} MiB, and {voter} can store at most {} MiB; the voters of shard {} need \
                 larger disks before it grows further",
                stored_bytes >> 20,
                capacity_bytes >> 20,
                replica.shard
            )
        })
    });
    notices.collect()
}
