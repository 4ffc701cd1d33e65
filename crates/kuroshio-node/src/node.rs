//! The state that all tasks of a node share.

use std::collections::BTreeMap;
use std::num::{NonZeroU8, NonZeroUsize};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};

use anyhow::{Context, Result};
use kuroshio_admission::{DiskBudget, DiskSpace, NodeBudget};
use kuroshio_catalog::{Catalog, ClusterSpec, Topology};
use kuroshio_core::{CoreConfig, NodeCore};
use kuroshio_feed::{FeedConfig, FeedHub};
use kuroshio_gateway::GatewayMemory;
use kuroshio_moves::{MoveConfig, MoveDriver};
use kuroshio_partitions::{BaseFetcher, CheckpointDriver};
use kuroshio_proto::{DiskId, NodeId, ShardId};
use kuroshio_replica::Replica;
use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_routing::{GatewayAffinity, RouterConfig};
use kuroshio_storage::{
    Log, LogWriter, LogWriterOptions, OsFileSystem, RecoveredShard, StateStore, StorageError,
};
use kuroshio_transport::Transport;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::activity::Activity;
use crate::catalog_file::FileControlStorage;
use crate::clock::Clock;
use crate::cluster_version::require_supported_version;
use crate::config::NodeConfig;
use crate::credentials::Credentials;
use crate::data_directory::{DataDirectory, DiskOwner};
use crate::job_pool::JobPool;
use crate::maintenance::{build_log_options, measure_file_system};
use crate::memory::MemoryShares;
use crate::partitions::{build_buffer_config, build_checkpoint_config};
use crate::scan_monitor::ScanMonitor;
use crate::scheduling::{ThreadClass, set_thread_class};
use crate::status::DiskReport;
use crate::status_survey::StatusSurvey;
use crate::store::NodeStore;
use crate::tick::Ticker;
use crate::watermark_files::WatermarkErrors;

pub(crate) type RecoveredShards = BTreeMap<ShardId, RecoveredShard>;

pub(crate) struct Node {
    pub id: NodeId,
    pub config: NodeConfig,
    pub spec: Arc<ClusterSpec>,
    pub clock: Clock,
    pub directory: DataDirectory,
    pub store: NodeStore,
    pub log_writer: Arc<LogWriter>,
    pub ticker: Arc<Ticker>,
    /// Runs the jobs for which no request waits. Only its blocking pool is used.
    pub background_pool: tokio::runtime::Runtime,
    /// The same at a lower priority, for the reads of snapshots and the applies that have slack.
    pub demoted_pool: tokio::runtime::Runtime,
    pub job_pool: JobPool,
    pub memory: MemoryShares,
    pub budget: Arc<NodeBudget>,
    pub gateway_memory: GatewayMemory,
    pub core: NodeCore,
    /// Wakes the router's timer task for an earlier deadline.
    pub router_timer: Notify,
    /// The latest table, with the topology from which it was built.
    pub gateway_affinity: Mutex<Option<(Arc<Topology>, Arc<GatewayAffinity>)>>,
    pub is_stopping: AtomicBool,
    /// The monotonic time of the latest message from another node.
    pub peer_contact_s: AtomicU64,
    pub credentials: Arc<Credentials>,
    /// See [`crate::NodeStatus::override_nonce`].
    pub override_nonce: String,
    pub activity: Activity,
    pub scan_monitor: Arc<ScanMonitor>,
    /// The latest measurement.
    pub disk: Mutex<DiskReport>,
    pub disk_budget: Arc<DiskBudget>,
    /// The result of the last round, while this node is its region's controller.
    pub placement_status: Mutex<Option<kuroshio_placement::PlacementStatus>>,
    pub survey: StatusSurvey,
    pub watermark_errors: Mutex<WatermarkErrors>,
    /// The catalog and the transport both call back into the node, so they are set after its construction.
    catalog: OnceLock<Arc<Catalog>>,
    pub feeds: OnceLock<Arc<FeedHub>>,
    pub move_driver: OnceLock<MoveDriver>,
    pub checkpoint_driver: OnceLock<CheckpointDriver>,
    pub base_fetcher: OnceLock<BaseFetcher>,
    pub transport: OnceLock<Transport>,
    self_reference: Weak<Self>,
}

fn open_storage(
    config: &NodeConfig,
    directory: &DataDirectory,
    disk_budget: &Arc<DiskBudget>,
    total_bytes: u64,
) -> Result<(Log, RecoveredShards, NodeStore), StorageError> {
    let options = RocksOptions {
        memory_bytes: MemoryShares::new(config.memory_mib).store_bytes,
        background_thread_count: config.worker_thread_count.get().div_ceil(2),
    };
    if let Some(rows) = RocksStore::read_unverified_replica_rows(&directory.get_store_path(), &options)? {
        Replica::verify_store_reaches_log(&rows, &OsFileSystem::open(directory.get_log_path())?)?;
    }
    let store = NodeStore::open(&directory.get_store_path(), options, disk_budget)?;
    let file_system =
        Arc::new(OsFileSystem::open(directory.get_log_path())?.with_budget(disk_budget.clone()));
    let (log, shards) = Replica::open_log(file_system, build_log_options(total_bytes), &*store.segmented)?;
    Ok((log, shards, store))
}

impl Node {
    /// Opens the storage. The caller then opens the replicas of the returned shards and starts the transport.
    pub fn open(config: NodeConfig, ticker: Arc<Ticker>) -> Result<(Arc<Self>, RecoveredShards)> {
        let spec = Arc::new(config.load_spec()?);
        spec.validate_spec().with_context(|| format!("{} is invalid", config.spec_file.display()))?;
        let topology = Topology::from_spec(&spec);
        let id = topology
            .find_node(&config.name)
            .with_context(|| format!("name {:?} is not in {}", config.name, config.spec_file.display()))?
            .spec
            .id;
        let credentials = Credentials::load_files(&config, &spec)?;
        let owner = DiskOwner { cluster_id: config.cluster_id.clone(), node_name: config.name.clone() };
        let mut directory = DataDirectory::open(&config.data_directory, owner, Some(id))?;
        let has_catalog_copy = directory.verify_catalog_copy(id, &spec)?;
        require_supported_version(&config, &directory, &spec)?;
        let disk_budget = Arc::new(DiskBudget::default());
        let (space, total_bytes) = measure_file_system(&config, &directory, DiskSpace::default())?;
        disk_budget.set_space(space);
        // RocksDB's threads and the log writers inherit the class of this thread.
        set_thread_class(ThreadClass::Throughput);
        let (log, recovered_shards, store) =
            match open_storage(&config, &directory, &disk_budget, total_bytes) {
                Err(StorageError::Corruption(cause)) => {
                    directory.reset_directory(&cause)?;
                    open_storage(&config, &directory, &disk_budget, total_bytes)?
                }
                result => result.inspect_err(|error| directory.record_error(error))?,
            };
        let snapshot = store.segmented.take_snapshot();
        directory.verify_replicas(id, &spec, &recovered_shards, &*snapshot, has_catalog_copy)?;
        drop(snapshot);
        directory.claim_content(id)?;
        set_thread_class(ThreadClass::Log);
        let log_options = LogWriterOptions { fsync_delay: config.testing.get_fsync_delay() };
        let log_writer = Arc::new(LogWriter::start(log, log_options));
        set_thread_class(ThreadClass::Latency);
        let memory = MemoryShares::new(config.memory_mib);
        let budget = NodeBudget::new(memory.pipeline_bytes);
        let core_config = build_core_config(id, directory.get_disk(), &config, &memory, disk_budget.clone());
        let core =
            NodeCore::new(core_config, store.segmented.clone(), log_writer.get_reader(), budget.clone());
        let observed_writer = log_writer.clone();
        let job_pool =
            JobPool::new(config.worker_thread_count.get(), move || observed_writer.read_sync_totals())?;
        let build_pool = |name: &str, class| {
            tokio::runtime::Builder::new_current_thread()
                .thread_name(name)
                .on_thread_start(move || set_thread_class(class))
                .build()
        };
        let background_pool = build_pool("background", ThreadClass::Throughput)?;
        let demoted_pool = build_pool("demoted", ThreadClass::Demoted)?;
        let node = Arc::new_cyclic(|self_reference| Self {
            id,
            spec,
            clock: Clock::new(id),
            directory,
            store,
            log_writer,
            ticker,
            background_pool,
            demoted_pool,
            job_pool,
            budget,
            gateway_memory: GatewayMemory::new(memory.gateway_in_flight_bytes),
            memory,
            core,
            router_timer: Notify::new(),
            gateway_affinity: Mutex::default(),
            peer_contact_s: AtomicU64::default(),
            is_stopping: AtomicBool::new(false),
            credentials,
            override_nonce: hex::encode(rand::random::<[u8; 16]>()),
            activity: Activity::default(),
            scan_monitor: Arc::default(),
            disk: DiskReport::new(space, total_bytes).into(),
            placement_status: Mutex::default(),
            disk_budget,
            survey: StatusSurvey::default(),
            watermark_errors: Mutex::default(),
            catalog: OnceLock::new(),
            feeds: OnceLock::new(),
            move_driver: OnceLock::new(),
            checkpoint_driver: OnceLock::new(),
            base_fetcher: OnceLock::new(),
            transport: OnceLock::new(),
            self_reference: self_reference.clone(),
            config,
        });
        let catalog_storage = Arc::new(
            FileControlStorage::new(node.directory.get_catalog_path()).with_budget(node.disk_budget.clone()),
        );
        node.catalog.get_or_init(|| Catalog::new(id, node.spec.clone(), node.clone(), catalog_storage));
        let feed_memory = node.gateway_memory.share_feed_memory();
        node.feeds
            .get_or_init(|| FeedHub::new(id, node.clone(), node.clone(), feed_memory, FeedConfig::default()));
        let catalog = Some(node.get_catalog().clone());
        let mut move_config = MoveConfig::default();
        if let Some(rate) = node.config.tuning.move_mib_per_s {
            move_config.max_snapshot_bytes_per_s = u64::from(rate.get()) << 20;
        }
        node.move_driver.get_or_init(|| {
            MoveDriver::new(
                node.clone(),
                catalog,
                node.budget.get_bulk_rate().clone(),
                node.budget.get_move_budget().clone(),
                move_config,
            )
        });
        let (catalog, checkpoint_config) =
            (node.get_catalog(), build_checkpoint_config(&node.config.placement));
        node.checkpoint_driver
            .get_or_init(|| CheckpointDriver::new(node.clone(), catalog.clone(), checkpoint_config));
        node.base_fetcher.get_or_init(|| BaseFetcher::new(node.clone(), catalog.clone()));
        Ok((node, recovered_shards))
    }

    pub fn get_catalog(&self) -> &Arc<Catalog> {
        self.catalog.wait()
    }

    /// Blocks a task that runs before the start of the transport has finished.
    pub fn get_transport(&self) -> &Transport {
        self.transport.wait()
    }

    /// Returns a reference that a task or a callback can keep.
    pub fn share_node(&self) -> Arc<Self> {
        self.self_reference.upgrade().expect("the caller holds a reference")
    }

    /// Ends the process, because the node can no longer trust its disk. After corruption the next start
    /// begins with an empty disk.
    pub fn stop_on_storage_error(&self, error: &StorageError) -> ! {
        tracing::error!(%error, "stopping the node");
        self.directory.record_error(error);
        exit_process(1)
    }
}

/// Ends the process without running exit handlers, which would destroy RocksDB's globals under its threads.
/// Everything that was acknowledged is already durable.
pub(crate) fn exit_process(exit_code: i32) -> ! {
    crate::log_output::flush_before_exit(exit_code);
    #[cfg(profile_generation)]
    {
        // The exit handler of an instrumented build (scripts/build-optimized.sh).
        unsafe extern "C" {
            safe fn __llvm_profile_write_file() -> i32;
        }
        __llvm_profile_write_file();
    }
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(exit_code) }
}

fn build_core_config(
    id: NodeId,
    disk: DiskId,
    config: &NodeConfig,
    memory: &MemoryShares,
    disk_budget: Arc<DiskBudget>,
) -> CoreConfig {
    let defaults = CoreConfig::new(id, disk, rand::random());
    let (tuning, snapshot_mib_per_s) = (config.tuning.clone(), config.placement.snapshot_mib_per_s);
    let buffer_config = build_buffer_config(&config.placement);
    let member_timeout_us = config.testing.member_timeout_ms.map(|ms| u64::from(ms) * 1000);
    CoreConfig {
        router: RouterConfig {
            max_pending_bytes: memory.router_bytes,
            min_allowance: config.testing.min_credit_allowance.into(),
            ..config.routing
        },
        read_offload: config.read_offload,
        router_count: config.worker_thread_count.try_into().unwrap_or(NonZeroU8::MAX),
        replica_memory_bytes: Some(memory.replica_bytes),
        adjust_replica_config: Box::new(move |config| {
            config.disk_budget = disk_budget.clone();
            config.pipeline.buffers = buffer_config;
            config.pipeline.speculation = tuning.speculation.unwrap_or(config.pipeline.speculation);
            config.max_snapshot_bytes_per_s =
                snapshot_mib_per_s.map_or(config.max_snapshot_bytes_per_s, |rate| u64::from(rate) << 20);
            config.pipeline.max_database_job_count = tuning
                .max_database_job_count
                .map_or(config.pipeline.max_database_job_count, NonZeroUsize::get);
            config.apply_interval_us =
                tuning.apply_interval_ms.map_or(config.apply_interval_us, |ms| u64::from(ms) * 1000);
            if let Some(timeout_us) = member_timeout_us {
                config.timing.silent_member_timeout_us = timeout_us;
                config.timing.reset_member_timeout_us = timeout_us;
            }
        }),
        ..defaults
    }
}
