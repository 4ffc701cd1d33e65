//! The placement of replicas, leaders and databases, with one controller per region.
//!
//! Every node writes a report to a system database on its region's control shard. The node that leads that
//! shard is the controller. In each round it reads the reports, asks the region's shards for their status, plans
//! with a pure function, writes the changed records to the catalog behind the fence, and tells the shards.
//!
//! The catalog records each intention before a shard hears of it, and every operation is idempotent. So a
//! controller keeps no state that its successor needs, and two controllers at once are harmless.

mod controller;
mod founding;
mod hysteresis;
mod inventory;
mod liveness;
mod planner;
mod remote_watermarks;
mod report;
mod route_confirmation;
mod shard_ids;
mod status;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, BoxFuture};
use kuroshio_catalog::Catalog;
use kuroshio_proto::{DatabaseId, DiskId, EntryPosition, InvalidRequest, NodeId, RegionId, ShardId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::remote_watermarks::list_watermark_regions;
pub use self::status::{Obstacle, PlacementStatus, Subject, Task, TransferProgress};

/// The ratio of a disk to the largest shared shard on it. The replicas of a lost node then spread over many receivers, and
/// each needs little space.
const SHARDS_PER_DISK: u64 = 8;
/// The least time after which a shard that never had a leader is founded again.
const MIN_FOUNDING_TIMEOUT_MS: u32 = 30_000;
/// The fraction of a hot database's cost, or of a large size, that is not worth a move.
const NEGLIGIBLE_LOAD_FRACTION: f64 = 1.0 / 24.0;

/// The settings of placement. All nodes of a region should have the same ones.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlacementConfig {
    /// The interval between a node's reports, and between the controller's rounds.
    pub interval_ms: u32,
    /// The time without a report after which a node's replicas are replaced.
    pub repair_delay_ms: u32,
    /// The time for which most of a zone is silent before its replicas are copied into other zones.
    pub zone_repair_delay_ms: u32,
    /// The time for which a shard's preferred leader is healthy before it gets the leadership back.
    pub leader_delay_ms: u32,
    /// The time for which an imbalance, or a hot or large database, lasts before anything moves.
    pub balance_delay_ms: u32,
    /// The share of one core that the requests of a hot database take in its leader's replica. The node spends two to
    /// four times as much on them, with the network and the log.
    pub hot_cpu_percent: u32,
    /// The request rate at which a database is hot, whatever its CPU time. The cheapest requests take about a third of a core
    /// at the default rate, with the network and the log.
    pub hot_requests_per_s: u32,
    /// The size at which a database is large.
    pub large_database_mib: u32,
    /// The size from which a database gets partitions, which then have at most that size. With 0, which is for tests, every
    /// database gets many tiny ones. It is unset because a direct restore is missing, and several kinds of requests are
    /// slow; set it where a database would outgrow a disk (`journal/decisions/checkpoint-driver.md`).
    pub max_local_database_mib: Option<u32>,
    /// An upper limit of the rate at which one replica catches up. Without one, only the commit latency limits it.
    pub snapshot_mib_per_s: Option<u32>,
}

impl Default for PlacementConfig {
    fn default() -> Self {
        Self {
            interval_ms: 2_000,
            repair_delay_ms: 30_000,
            zone_repair_delay_ms: 1_800_000,
            leader_delay_ms: 10_000,
            balance_delay_ms: 60_000,
            hot_cpu_percent: 10,
            hot_requests_per_s: 10_000,
            large_database_mib: 4_096,
            max_local_database_mib: None,
            snapshot_mib_per_s: None,
        }
    }
}

impl PlacementConfig {
    /// Checks the values that their types do not constrain.
    pub fn validate_ranges(&self) -> Result<(), InvalidRequest> {
        for (field, value, minimum) in [
            ("interval_ms", self.interval_ms, 100),
            ("hot_cpu_percent", self.hot_cpu_percent, 1),
            ("hot_requests_per_s", self.hot_requests_per_s, 1),
            ("large_database_mib", self.large_database_mib, 1),
            ("snapshot_mib_per_s", self.snapshot_mib_per_s.unwrap_or(1), 1),
        ] {
            if value < minimum {
                return Err(InvalidRequest::new(format!("{field} is {value}, expected at least {minimum}")));
            }
        }
        Ok(())
    }

    fn get_interval(&self) -> Duration {
        Duration::from_millis(self.interval_ms.into())
    }

    fn get_founding_timeout_ms(&self) -> u32 {
        self.repair_delay_ms.max(MIN_FOUNDING_TIMEOUT_MS)
    }

    fn get_large_database_bytes(&self) -> u64 {
        u64::from(self.large_database_mib) << 20
    }

    /// Returns the *cost* of a database in the `elapsed` time of its `sample`. A database with a cost of 1 or more is hot.
    fn compute_cost(&self, sample: &DatabaseSample, elapsed: Duration) -> f64 {
        let cpu_cost = sample.cpu_us as f64 / (10_000.0 * f64::from(self.hot_cpu_percent));
        cpu_cost.max(sample.request_count as f64 / f64::from(self.hot_requests_per_s)) / elapsed.as_secs_f64()
    }

    /// Returns the differences in cost and in stored bytes between two shards that never move a database.
    fn get_negligible_load(&self) -> [f64; 2] {
        [1.0, self.get_large_database_bytes() as f64].map(|threshold| threshold * NEGLIGIBLE_LOAD_FRACTION)
    }
}

/// Returns the size on disk that a shared shard may have on a file system of `total_bytes`.
fn compute_shard_limit_bytes(total_bytes: u64) -> u64 {
    total_bytes / SHARDS_PER_DISK
}

/// The use of one database since the previous sample.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DatabaseSample {
    /// The database.
    pub database: DatabaseId,
    /// The number of requests.
    pub request_count: u64,
    /// Their share of the CPU time of the shard's leader.
    pub cpu_us: u64,
    /// The size of the records that its shard stores.
    pub size_bytes: u64,
    /// The size that counts toward its quota, which includes its partitions.
    pub total_bytes: u64,
    /// The size of its retained feed.
    pub feed_bytes: u64,
}

impl DatabaseSample {
    /// Returns the uncompressed size of the rows and the feed.
    pub fn get_stored_bytes(&self) -> u64 {
        self.size_bytes + self.feed_bytes
    }
}

/// The use of a shard that the node leads.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ShardSample {
    /// The shard.
    pub shard: ShardId,
    /// The approximate size of the replica on disk.
    pub size_bytes: u64,
    /// The databases that have data, or had requests since the previous sample.
    pub databases: Vec<DatabaseSample>,
}

/// The state of one replica.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSample {
    /// Its approximate size on disk.
    pub size_bytes: u64,
    /// The uncompressed size that has arrived, while it has an incomplete snapshot.
    pub snapshot_bytes: Option<u64>,
    /// The index up to which its log is truncated.
    pub compacted_index: u64,
    /// The index of its last entry.
    pub last_index: u64,
    /// The size of its retained entries.
    pub log_bytes: u64,
    /// The nodes for which it waits, if its log is empty and it knows of no commit. Only its own node needs them.
    #[serde(skip)]
    pub awaited_founders: Vec<NodeId>,
}

/// The size of a node's file system.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskCapacity {
    /// All of it.
    pub total_bytes: u64,
    /// The part that is neither reserved nor taken by other programs.
    pub usable_bytes: u64,
}

/// The use of a node.
#[derive(Debug, Clone, PartialEq)]
pub struct NodeSample {
    /// The current lifetime of the data directory.
    pub disk: DiskId,
    /// The free disk space above the reserve. A node with 0 gives replicas away.
    pub spare_bytes: u64,
    /// The size of its file system.
    pub capacity: DiskCapacity,
    /// The recent CPU time of the process per second.
    pub used_cores: f64,
    /// The time for which the log has completed none of its pending writes.
    pub log_stall_us: u64,
    /// The shards that the node leads.
    pub shards: Vec<ShardSample>,
    /// All of its replicas.
    pub replicas: BTreeMap<ShardId, ReplicaSample>,
}

#[cfg(test)]
impl NodeSample {
    /// Returns the sample of a node that leads `shard` on a file system of `total_bytes`.
    fn from_shard(shard: ShardSample, total_bytes: u64) -> Self {
        let (capacity, replicas) = (DiskCapacity { total_bytes, usable_bytes: total_bytes }, BTreeMap::new());
        Self {
            disk: DiskId(0),
            spare_bytes: 0,
            capacity,
            used_cores: 0.0,
            log_stall_us: 0,
            shards: vec![shard],
            replicas,
        }
    }
}

/// The node on which placement runs.
pub trait PlacementHost: Send + Sync {
    /// Returns whether the node's replica of `shard` is in the leader role.
    fn is_shard_leader(&self, shard: ShardId) -> bool;

    /// Returns the current lifetime of the data directory.
    fn get_disk(&self) -> DiskId;

    /// Measures the node, and restarts the request counts.
    fn sample_node(&self) -> BoxFuture<'_, NodeSample>;

    /// Returns the regions from which the node has recently received a result on a detour.
    fn list_detoured_regions(&self) -> BoxFuture<'_, BTreeSet<RegionId>>;

    /// Returns the shards that the node leads, each with its last committed entry.
    fn list_led_positions(&self) -> Vec<(ShardId, EntryPosition)>;

    /// Returns the peers that have a connection to the node.
    fn list_connected_peers(&self) -> BoxFuture<'_, Vec<NodeId>>;

    /// Returns the shards whose restarted replicas need their remote watermark.
    fn list_unverified_shards(&self) -> Vec<ShardId>;

    /// Passes the remote watermark to the replica of `shard`. `position` is `None` if no control shard has answered. With
    /// `is_conclusive`, that of another region has, or the cluster has one node.
    fn deliver_remote_watermark(&self, shard: ShardId, position: Option<EntryPosition>, is_conclusive: bool);

    /// Returns whether the node leads `shard`, and has found no loss of commits in the remote watermark `position`.
    fn verify_remote_watermark(&self, shard: ShardId, position: EntryPosition) -> BoxFuture<'_, bool>;

    /// Returns the led shards that have lost commits, each with the databases that wait for [`Self::confirm_routes`].
    fn list_unconfirmed_routes(&self) -> BoxFuture<'_, Vec<(ShardId, Vec<DatabaseId>)>>;

    /// Tells the leader of `shard`, for each database, whether the catalog routes it there.
    fn confirm_routes(&self, shard: ShardId, results: Vec<(DatabaseId, bool)>);

    /// Makes the replica of `shard` stop waiting for `absent_nodes`, if its log is still empty.
    fn found_shard_without(&self, shard: ShardId, absent_nodes: Vec<NodeId>);

    /// Takes the status of the region after each round of this node's controller, and `None` when that ends.
    fn publish_status(&self, status: Option<PlacementStatus>);
}

/// What the tasks of placement share.
struct Placement<'a> {
    catalog: &'a Catalog,
    node: NodeId,
    config: PlacementConfig,
    host: Arc<dyn PlacementHost>,
    /// The databases of each led shard in the latest sample.
    sampled_databases: Mutex<BTreeMap<ShardId, Vec<DatabaseId>>>,
    /// The [`ReplicaSample::awaited_founders`] of each replica that has any in the latest sample.
    awaited_founders: Mutex<BTreeMap<ShardId, Vec<NodeId>>>,
}

/// Reports on `node`, confirms its copy of the catalog, and whenever it leads the control shard, controls its region. It
/// never returns.
pub async fn run_placement(
    catalog: &Catalog,
    node: NodeId,
    config: PlacementConfig,
    host: Arc<dyn PlacementHost>,
) {
    let (sampled_databases, awaited_founders) = Default::default();
    let placement = Placement { catalog, node, config, host, sampled_databases, awaited_founders };
    let reporting = future::join(placement.synchronize_clock(), placement.run_reporting());
    let founding = future::join(placement.run_control_shard_founding(), placement.run_initial_founding());
    let control = future::join(founding, placement.run_controller());
    let is_leader = |shard| placement.host.is_shard_leader(shard);
    let list_databases = |shard| placement.sampled_databases.lock().get(&shard).cloned();
    let comparison = future::join3(
        placement.run_route_confirmation(),
        catalog.run_shard_comparison(is_leader),
        catalog.run_copy_reconciliation(is_leader, list_databases),
    );
    let watermarks = future::join(placement.run_watermark_writer(), placement.run_watermark_reader());
    future::join5(reporting, control, catalog.run_confirmation(node), comparison, watermarks).await;
}
