//! The parameters of a run. Each seed draws its own, mostly far smaller than in production, so that snapshots,
//! evictions, trimming and refusals occur within seconds.

use std::num::NonZeroU8;
use std::time::Duration;

use kuroshio_catalog::{ClusterSpec, NodeSpec, RegionSpec, ShardSpec, Survive, TokenHash};
use kuroshio_feed::FeedConfig;
use kuroshio_moves::MoveConfig;
use kuroshio_partitions::CheckpointConfig;
use kuroshio_pipeline::PipelineConfig;
use kuroshio_placement::PlacementConfig;
use kuroshio_proto::{DiskId, NodeId, ProtocolVersion, RegionId, ShardId};
use kuroshio_replica::ReplicaConfig;
use kuroshio_routing::{ReadOffloadConfig, RouterConfig};
use kuroshio_storage::LogOptions;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::NetworkConditions;
use crate::random::{Draw, Random};

/// The cluster, its tuning, and the speed of its simulated hardware.
#[derive(Clone)]
pub struct SimulationConfig {
    /// The regions, nodes and founding shards.
    pub spec: ClusterSpec,
    /// Whether every node runs the production `Catalog`, which needs `ShardId::CATALOG` in `spec`.
    pub runs_catalog: bool,
    /// The settings with which every node runs the production controller, which needs the catalog.
    pub placement: Option<PlacementConfig>,
    /// The disks that the nodes report to their controllers. Without it, they are empty unless a fault fills them.
    pub placement_disk: Option<crate::PlacementDisk>,
    /// The limits of every replica. The host replaces the identity, the seed and the round-trip timeouts.
    pub replica: ReplicaConfig,
    /// The settings of every router.
    pub router: RouterConfig,
    /// The thresholds of followers' reads and read replicas.
    pub read_offload: ReadOffloadConfig,
    /// The number of routers of every node.
    pub router_count: NonZeroU8,
    /// Whether busy event loops pause between ticks.
    pub has_ticks: bool,
    /// The limits of every move driver.
    pub moves: MoveConfig,
    /// The limits of every checkpoint driver.
    pub checkpoints: CheckpointConfig,
    /// The settings of every feed hub.
    pub feeds: FeedConfig,
    /// The memory of a node's feed windows.
    pub feed_window_bytes: usize,
    /// The budget of a node's polled and relayed feed pages.
    pub feed_page_bytes: usize,
    /// The probability that a message between feed relays is lost, besides the losses of the network.
    pub feed_loss_probability: f64,
    /// The sizes of every log.
    pub log: LogOptions,
    /// The fixed reserve of every disk.
    pub disk_reserve_bytes: u64,
    /// The memory of a node's requests in flight.
    pub max_in_flight_bytes: usize,
    /// The memory of a node's pipeline caches.
    pub max_cache_bytes: usize,
    /// The memory that a node's replicas divide, in place of the limits in `replica`.
    pub replica_memory_bytes: Option<usize>,
    /// The number of cores of every node.
    pub core_count: usize,
    /// The factor by which every core is slower than nominal. A high one lets few requests overload a node, and
    /// with 0 work takes no time.
    pub cpu_slowdown: u64,
    /// The probability that a read of the store on the event loop needs a job.
    pub not_cached_probability: f64,
    /// The conditions of the network while no fault changes them.
    pub network: NetworkConditions,
    /// The longest duration of an fsync.
    pub max_sync_us: u64,
    /// The longest delay before a job runs, and again before its result arrives.
    pub max_job_delay_us: u64,
    /// The longest time for which a replica's inputs accumulate before it runs.
    pub max_turn_delay_us: u64,
    /// The longest delay before a process that stopped on a storage error starts again.
    pub max_restart_delay_us: u64,
    /// The number of events at which the run fails as a livelock.
    pub max_event_count: u64,
}

impl SimulationConfig {
    /// Returns the production tuning on a reliable network, for `node_counts[r]` nodes in region `r`. The regions
    /// are `rtt_ms` apart, and there is no shard.
    pub fn new(node_counts: &[u16], rtt_ms: f64) -> Self {
        let region_count = node_counts.len();
        let regions = (0..region_count).map(|region| RegionSpec {
            name: format!("region-{region}"),
            rtt_ms: (0..region_count).map(|other| if other == region { 0.0 } else { rtt_ms }).collect(),
        });
        let ids = (0..).zip(node_counts).flat_map(|(region, &node_count)| {
            (0..node_count).map(move |index| NodeId::new(RegionId(region), index))
        });
        let nodes = ids.map(|id| NodeSpec {
            id,
            name: format!("node-{id}"),
            zone: format!("zone-{}", id.get_index() % 3),
            peer_address: format!("node-{id}:1"),
            client_url: format!("http://node-{id}"),
            disk: DiskId(id.0.into()),
            core_count: 1,
        });
        Self {
            spec: ClusterSpec {
                shards_per_node: 1,
                cluster_version: ProtocolVersion::LATEST,
                later_topology: None,
                regions: regions.collect(),
                nodes: nodes.collect(),
                shards: Vec::new(),
                admin_token_hash: TokenHash::from_token("simulation"),
                standby_admin_token_hash: None,
                retired_admin_token_hashes: Some(Vec::new()),
            },
            runs_catalog: false,
            placement: None,
            placement_disk: None,
            replica: ReplicaConfig::new(ShardId::CATALOG, NodeId(0), DiskId(0), 0),
            router: RouterConfig::default(),
            read_offload: ReadOffloadConfig::default(),
            router_count: NonZeroU8::MIN,
            has_ticks: true,
            moves: MoveConfig::default(),
            checkpoints: CheckpointConfig::from_local_limit(u64::MAX),
            feeds: FeedConfig::default(),
            feed_window_bytes: 16 << 20,
            feed_page_bytes: 24 << 20,
            feed_loss_probability: 0.0,
            log: LogOptions { segment_bytes: 16 << 10, ..LogOptions::default() },
            disk_reserve_bytes: 256 << 20,
            max_in_flight_bytes: 256 << 20,
            max_cache_bytes: 64 << 20,
            replica_memory_bytes: None,
            core_count: 2,
            cpu_slowdown: 1,
            not_cached_probability: 0.1,
            network: NetworkConditions { jitter_us: 100, ..NetworkConditions::default() },
            max_sync_us: 8_000,
            max_job_delay_us: 500,
            max_turn_delay_us: 50,
            max_restart_delay_us: 100_000,
            max_event_count: u64::MAX,
        }
    }

    /// Adds a shard whose home is the region of its first founder, and returns its id.
    pub fn add_shard(&mut self, founders: Vec<NodeId>) -> ShardId {
        let id = ShardId::new(founders[0].get_region(), self.spec.shards.len() as u16 + 1);
        self.spec.shards.push(build_shard_spec(id, founders));
        id
    }

    /// Adds the catalog's shard, whose first founder must be in region 0, and runs the catalog on every node.
    pub fn add_catalog(&mut self, founders: Vec<NodeId>) {
        self.runs_catalog = true;
        self.spec.shards.push(build_shard_spec(ShardId::CATALOG, founders));
    }

    /// Draws every parameter.
    pub fn draw_config(random: &mut Random) -> Self {
        let layouts: [&[u16]; 9] = [&[1], &[3], &[4], &[5], &[6], &[3, 1], &[4, 2], &[3, 1, 1], &[2, 2, 2]];
        let mut config =
            Self::new(random.choose_value(&layouts), random.choose_value(&[10.0, 60.0, 150.0, 300.0]));
        for _ in 0..random.choose_value(&[1, 1, 1, 2, 3]) {
            let home = random.choose_value(&config.spec.nodes).id.get_region();
            let (home, survive) = match random.random_range(0..3) {
                0 => (home, Survive::Region),
                _ => (RegionId(0), Survive::Zone),
            };
            config.add_shard(draw_members(&config.spec, home, survive, random));
        }
        if random.random_ratio(1, 8) {
            config.add_catalog(draw_members(&config.spec, RegionId(0), Survive::Region, random));
        }
        config.replica = draw_replica_config(config.replica, random);
        Self {
            router: RouterConfig {
                min_allowance: 0,
                ingress_count: random.random_range(1..=3),
                prefers_leader: random.random(),
                max_pending_bytes: random.choose_value(&[8 << 10, 256 << 20, 256 << 20]),
            },
            feeds: FeedConfig {
                busy_events_per_s: random.choose_value(&[1, 1, 30]),
                max_push_bytes: random.choose_value(&[0, 1 << 10, 96 << 10]),
                max_unacknowledged_bytes: random.choose_value(&[1 << 10, 8 << 20]),
                poll_wait: Duration::from_millis(random.choose_value(&[300, 2_000])),
                request_timeout: Duration::from_secs(2),
            },
            feed_loss_probability: random.choose_value(&[0.0, 0.1]),
            feed_window_bytes: random.choose_value(&[16 << 10, 16 << 20]),
            moves: MoveConfig {
                max_snapshot_bytes_per_s: random.choose_value(&[32 << 10, 48 << 20]),
                max_transfer_count: random.choose_value(&[1, 8]),
                chunk_bytes: random.choose_value(&[256, 2 << 10, 512 << 10]),
                stall_timeout: Duration::from_secs(random.choose_value(&[2, 60])),
                max_log_bytes: random.choose_value(&[2 << 10, 16 << 30, 16 << 30]),
                ..MoveConfig::default()
            },
            log: LogOptions {
                segment_bytes: random.choose_value(&[1 << 10, 4 << 10, 16 << 10]),
                max_spare_segment_count: random.random_range(0..=2),
                target_size_bytes: random.choose_value(&[4 << 10, 32 << 10, 256 << 20]),
            },
            disk_reserve_bytes: random.choose_value(&[128 << 10, 128 << 10, 16 << 20]),
            max_in_flight_bytes: random.choose_value(&[24 << 10, 256 << 20, 256 << 20]),
            max_cache_bytes: random.choose_value(&[0, 6 << 10, 16 << 10, 64 << 20]),
            replica_memory_bytes: random.random_ratio(1, 8).then_some(16 << 20),
            core_count: random.choose_value(&[1, 2, 4]),
            cpu_slowdown: random.choose_value(&[1, 1, 10, 30]),
            not_cached_probability: random.choose_value(&[0.0, 0.05, 0.5, 1.0]),
            network: NetworkConditions {
                loss_probability: random.choose_value(&[0.0, 0.0, 0.002, 0.01]),
                duplication_probability: random.choose_value(&[0.0, 0.0, 0.02]),
                late_probability: random.choose_value(&[0.0, 0.0, 0.002]),
                jitter_us: random.choose_value(&[0, 200, 3_000]),
            },
            max_sync_us: random.choose_value(&[200, 2_000, 8_000, 40_000]),
            max_job_delay_us: random.choose_value(&[20, 1_000, 20_000]),
            max_turn_delay_us: random.choose_value(&[0, 100, 3_000]),
            max_restart_delay_us: random.choose_value(&[10_000, 2_000_000]),
            router_count: NonZeroU8::MIN.saturating_add(random.random_range(0..3)),
            has_ticks: random.choose_value(&[false, true]),
            read_offload: random
                .choose_value(&[ReadOffloadConfig::default(), ReadOffloadConfig::for_any_load(3)]),
            max_event_count: 10_000_000,
            ..config
        }
    }
}

fn build_shard_spec(id: ShardId, founders: Vec<NodeId>) -> ShardSpec {
    let is_regional = founders.iter().all(|founder| founder.get_region() == id.get_region());
    ShardSpec { id, survive: if is_regional { Survive::Zone } else { Survive::Region }, founders }
}

/// Draws 1, 3 or 5 nodes, or as many as there are. The first is in `home`; the others are there too, or are
/// spread over the regions.
pub(crate) fn draw_members(
    spec: &ClusterSpec,
    home: RegionId,
    survive: Survive,
    random: &mut Random,
) -> Vec<NodeId> {
    let ids = spec.nodes.iter().map(|node| node.id);
    let mut candidates: Vec<_> =
        ids.filter(|id| survive == Survive::Region || id.get_region() == home).collect();
    candidates.shuffle(random);
    let mut members: Vec<NodeId> = Vec::new();
    for _ in 0..random.choose_value(&[1, 3, 3, 3, 3, 3, 5, 5]) {
        let count_neighbors =
            |node: NodeId| members.iter().filter(|other| other.get_region() == node.get_region()).count();
        let unused = candidates.iter().copied().filter(|node| !members.contains(node));
        members.extend(unused.min_by_key(|&node| (count_neighbors(node), node.get_region() != home)));
    }
    members
}

fn draw_replica_config(defaults: ReplicaConfig, random: &mut Random) -> ReplicaConfig {
    let mut timing = defaults.timing;
    timing.stall_timeout_us = random.choose_value(&[300_000, timing.stall_timeout_us]);
    timing.reset_member_timeout_us = random.choose_value(&[0, timing.reset_member_timeout_us]);
    timing.silent_member_timeout_us =
        random.choose_value(&[500_000, 1_500_000, timing.silent_member_timeout_us]);
    ReplicaConfig {
        timing,
        pipeline: draw_pipeline_config(random),
        apply_interval_us: random.choose_value(&[0, 10_000, 100_000, 800_000]),
        apply_threshold_bytes: random.choose_value(&[256, 4 << 10, 4 << 20]),
        max_apply_extension_bytes: random.choose_value(&[0, 0, 8 << 10]),
        max_apply_lag_bytes: random.choose_value(&[4 << 10, 16 << 20, 16 << 20]),
        flush_interval_us: random.choose_value(&[100_000, 1_000_000, 30_000_000]),
        flush_threshold_bytes: random.choose_value(&[2 << 10, 64 << 20]),
        entry_cache_bytes: random.choose_value(&[0, 2 << 10, 16 << 20]),
        log_retention_bytes: random.choose_value(&[0, 0, 4 << 10, 256 << 20]),
        max_log_bytes: random.choose_value(&[32 << 10, 8 << 30]),
        max_inflight_bytes: random.choose_value(&[2 << 10, 16 << 20]),
        snapshot_chunk_bytes: random.choose_value(&[512, 4 << 10, 256 << 10]),
        max_snapshot_bytes_per_s: random.choose_value(&[1 << 20, u64::MAX]),
        ..defaults
    }
}

#[allow(clippy::needless_update, reason = "a new parameter keeps its default until it is drawn here")]
fn draw_pipeline_config(random: &mut Random) -> PipelineConfig {
    // Without speculation a database commits one batch per round trip, so small batches could not serve the load.
    if random.random_ratio(1, 10) {
        return PipelineConfig { speculation: false, ..PipelineConfig::default() };
    }
    let config = PipelineConfig {
        max_batch_bundle_count: random.choose_value(&[1, 3, 1024, 1024]),
        max_entry_bytes: random.choose_value(&[256, 4 << 10, 1 << 20]),
        max_unresolved_batch_count: random.choose_value(&[1, 3, 32]),
        max_unapplied_bytes: random.choose_value(&[8 << 10, 128 << 20, 128 << 20]),
        max_database_job_count: random.choose_value(&[1, 8]),
        job_read_count: random.choose_value(&[1, 4, 32]),
        parallel_bundle_count: random.choose_value(&[2, usize::MAX]),
        slice_row_count: random.choose_value(&[1, 8, 2048]),
        ..PipelineConfig::default()
    };
    // With short slices, the small bundles of a run are deferred like large ones.
    PipelineConfig {
        slice_work_ns: if config.slice_row_count == 8 { 4000 } else { config.slice_work_ns },
        ..config
    }
}
