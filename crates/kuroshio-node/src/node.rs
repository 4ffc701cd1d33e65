//! The state that all tasks of a node share, and the set of replicas that it hosts.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use kuroshio_control::{Catalog, ClusterSpec, FileControlStorage, MoveConfig, MoveDriver, Topology};
use kuroshio_gateway::GatewayMemory;
use kuroshio_pipeline::NodeBudget;
use kuroshio_proto::{NodeId, ShardId};
use kuroshio_replica::{Replica, ReplicaConfig, Timing, should_open_replica};
use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_routing::{GatewayAffinity, Router, RouterConfig};
use kuroshio_storage::{
    Log, LogOptions, LogWriter, LogWriterOptions, OsFileSystem, RecoveredShard, StorageError,
};
use kuroshio_transport::Transport;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::activity::Activity;
use crate::clock::Clock;
use crate::config::NodeConfig;
use crate::credentials::Credentials;
use crate::data_directory::{DataDirectory, DiskOwner};
use crate::dispatch::RouterState;
use crate::files::read_versioned_file;
use crate::memory::MemoryShares;
use crate::scheduling::{ThreadClass, set_thread_class};
use crate::shard_task::{ShardHandle, ShardInput, ShardReport, spawn_shard_task};
use crate::status::DiskReport;
use crate::status_survey::{SURVEY_ADDRESS, StatusSurvey};

pub(crate) type RecoveredShards = BTreeMap<ShardId, RecoveredShard>;

pub(crate) struct Node {
    pub id: NodeId,
    pub config: NodeConfig,
    pub spec: Arc<ClusterSpec>,
    pub clock: Clock,
    pub directory: DataDirectory,
    pub store: Arc<RocksStore>,
    pub log_writer: LogWriter,
    /// Runs the jobs for which no request waits. Only its blocking pool is used.
    pub background_pool: tokio::runtime::Runtime,
    pub memory: MemoryShares,
    pub budget: Arc<NodeBudget>,
    pub gateway_memory: GatewayMemory,
    pub router_state: Mutex<RouterState>,
    /// Wakes the router's timer task for an earlier deadline.
    pub router_timer: Notify,
    /// The latest table, with the topology from which it was built.
    pub gateway_affinity: Mutex<Option<(Arc<Topology>, Arc<GatewayAffinity>)>>,
    pub shards: RwLock<foldhash::HashMap<ShardId, ShardHandle>>,
    pub is_stopping: AtomicBool,
    pub credentials: Arc<Credentials>,
    pub activity: Activity,
    /// The latest measurement.
    pub disk: Mutex<DiskReport>,
    pub survey: StatusSurvey,
    /// The catalog and the transport both call back into the node, so they are set after its construction.
    catalog: OnceLock<Arc<Catalog>>,
    pub move_driver: OnceLock<MoveDriver>,
    pub transport: OnceLock<Transport>,
    self_reference: Weak<Self>,
}

fn open_storage(
    config: &NodeConfig,
    directory: &DataDirectory,
) -> Result<(Log, RecoveredShards, RocksStore), StorageError> {
    let options = RocksOptions {
        memory_bytes: MemoryShares::new(config.memory_mib).store_bytes,
        background_thread_count: config.worker_thread_count.get().div_ceil(2),
    };
    let store = RocksStore::open(directory.get_store_path(), options)?;
    let file_system = Arc::new(OsFileSystem::open(directory.get_log_path())?);
    let (log, shards) = Replica::open_log(file_system, LogOptions::default(), &store)?;
    Ok((log, shards, store))
}

impl Node {
    /// Opens the storage. The caller then opens the replicas of the returned shards and starts the transport.
    pub fn open(config: NodeConfig) -> Result<(Arc<Self>, RecoveredShards)> {
        let spec: Arc<ClusterSpec> = read_versioned_file(&config.spec_file)?;
        spec.validate_spec().with_context(|| format!("{} is invalid", config.spec_file.display()))?;
        let id = Topology::from_spec(&spec)
            .find_node(&config.name)
            .with_context(|| format!("name {:?} is not in {}", config.name, config.spec_file.display()))?
            .spec
            .id;
        let credentials = Credentials::load_files(&config, &spec)?;
        let owner = DiskOwner { cluster_id: config.cluster_id.clone(), node_name: config.name.clone() };
        let mut directory = DataDirectory::open(&config.data_directory, owner)?;
        // RocksDB's threads and the log writers inherit the class of this thread.
        set_thread_class(ThreadClass::Throughput);
        let (log, recovered_shards, store) = match open_storage(&config, &directory) {
            Err(StorageError::Corruption(cause)) => {
                directory.reset_directory(&cause)?;
                open_storage(&config, &directory)?
            }
            result => result?,
        };
        set_thread_class(ThreadClass::Log);
        let mut log_options =
            LogWriterOptions { fsync_delay: config.testing.get_fsync_delay(), ..Default::default() };
        log_options.max_concurrent_syncs =
            config.tuning.max_concurrent_syncs.unwrap_or(log_options.max_concurrent_syncs);
        let log_writer = LogWriter::start(log, log_options);
        set_thread_class(ThreadClass::Latency);
        let memory = MemoryShares::new(config.memory_mib);
        let router_config = RouterConfig { max_pending_bytes: memory.router_bytes, ..config.routing };
        let mut router = Router::new(id, router_config, rand::random());
        router.set_knows_removed_nodes(false);
        let background_pool = tokio::runtime::Builder::new_current_thread()
            .thread_name("background")
            .on_thread_start(|| set_thread_class(ThreadClass::Throughput))
            .build()?;
        let node = Arc::new_cyclic(|self_reference| Self {
            id,
            spec,
            clock: Clock::new(),
            directory,
            store: Arc::new(store),
            log_writer,
            background_pool,
            budget: NodeBudget::new(memory.pipeline_bytes),
            gateway_memory: GatewayMemory::new(memory.gateway_in_flight_bytes),
            memory,
            router_state: Mutex::new(RouterState {
                router,
                timer_deadline_us: u64::MAX,
                next_link_poll_us: 0,
            }),
            router_timer: Notify::new(),
            gateway_affinity: Mutex::default(),
            shards: RwLock::default(),
            is_stopping: AtomicBool::new(false),
            credentials,
            activity: Activity::default(),
            disk: Mutex::default(),
            survey: StatusSurvey::default(),
            catalog: OnceLock::new(),
            move_driver: OnceLock::new(),
            transport: OnceLock::new(),
            self_reference: self_reference.clone(),
            config,
        });
        let catalog_storage = Arc::new(FileControlStorage::new(node.directory.get_catalog_path()));
        node.catalog.get_or_init(|| Catalog::new(id, node.spec.clone(), node.clone(), catalog_storage));
        let catalog = Some(node.get_catalog().clone());
        let mut move_config = MoveConfig::default();
        if let Some(rate) = node.config.tuning.move_mib_per_s {
            move_config.max_snapshot_bytes_per_s = u64::from(rate.get()) << 20;
        }
        node.move_driver.get_or_init(|| MoveDriver::new(node.clone(), catalog, move_config));
        Ok((node, recovered_shards))
    }

    pub fn get_catalog(&self) -> &Arc<Catalog> {
        self.catalog.wait()
    }

    /// Blocks a task that runs before the start of the transport has finished.
    pub fn get_transport(&self) -> &Transport {
        self.transport.wait()
    }

    /// Opens the replica of `shard` unless it is open. `recovered` is its content in the log, and `sender` a
    /// node that has a replica of it.
    pub fn open_replica(&self, shard: ShardId, recovered: Option<RecoveredShard>, sender: Option<NodeId>) {
        let mut shards = self.shards.write();
        if shards.contains_key(&shard) {
            return;
        }
        let topology = self.get_catalog().get_topology();
        let (founders, peers) = (topology.get_founders(shard), topology.list_replica_peers(shard, sender));
        let config = self.build_replica_config(shard, measure_max_rtt(&topology, &peers));
        let (store, log_reader, budget) =
            (self.store.clone(), self.log_writer.get_reader(), self.budget.clone());
        let replica = Replica::open(
            config,
            founders,
            &peers,
            recovered,
            store,
            log_reader,
            budget,
            self.clock.read_now(),
        )
        .unwrap_or_else(|error| self.stop_on_storage_error(&error));
        let node = self.self_reference.upgrade().expect("the caller holds a reference");
        shards.insert(shard, spawn_shard_task(node, shard, replica));
        drop(shards);
        self.divide_replica_memory();
    }

    fn build_replica_config(&self, shard: ShardId, max_rtt: Duration) -> ReplicaConfig {
        let mut config = ReplicaConfig::new(shard, self.id, self.directory.get_disk(), rand::random());
        let tuning = &self.config.tuning;
        config.timing = Timing::for_round_trip(max_rtt);
        config.pipeline.speculation = tuning.speculation.unwrap_or(config.pipeline.speculation);
        config.snapshot_bytes_per_s = u64::from(self.config.placement.snapshot_mib_per_s) << 20;
        config.pipeline.max_database_job_count =
            tuning.max_database_job_count.map_or(config.pipeline.max_database_job_count, NonZeroUsize::get);
        config.apply_interval_us =
            tuning.apply_interval_ms.map_or(config.apply_interval_us, |ms| u64::from(ms) * 1000);
        config
    }

    /// Delivers a message of another replica. A message for an unknown shard opens an empty replica, which
    /// takes part in recovery or is admitted as a learner.
    pub fn deliver_replica_message(&self, sender: NodeId, shard: ShardId, message: Bytes) {
        if let Some(handle) = self.shards.read().get(&shard) {
            return handle.send_input(ShardInput::Message(sender, message));
        }
        if shard == SURVEY_ADDRESS {
            self.handle_survey_message(sender, &message);
        } else if should_open_replica(&message) && self.get_catalog().permits_replica(shard) {
            self.open_replica(shard, None, Some(sender));
            self.send_shard_input(shard, ShardInput::Message(sender, message));
        }
    }

    /// Drops `input` if the replica was removed; routers send requests again.
    pub fn send_shard_input(&self, shard: ShardId, input: ShardInput) {
        if let Some(handle) = self.shards.read().get(&shard) {
            handle.send_input(input);
        }
    }

    /// Returns the latest report of each replica, in shard order.
    pub fn list_shard_reports(&self) -> BTreeMap<ShardId, Arc<ShardReport>> {
        self.shards.read().iter().map(|(&shard, handle)| (shard, handle.get_report())).collect()
    }

    pub fn broadcast_shard_input(&self, build_input: impl Fn() -> ShardInput) {
        self.shards.read().values().for_each(|handle| handle.send_input(build_input()));
    }

    /// Ends the process, because the node can no longer trust its disk. After corruption the next start
    /// begins with an empty disk.
    pub fn stop_on_storage_error(&self, error: &StorageError) -> ! {
        tracing::error!(%error, "stopping the node");
        if let StorageError::Corruption(cause) = error
            && let Err(marking_error) = self.directory.mark_corrupt(cause)
        {
            tracing::error!("{marking_error:#}");
        }
        exit_process(1)
    }
}

/// Ends the process without running exit handlers, which would destroy RocksDB's globals under its threads.
/// Everything that was acknowledged is already durable.
pub(crate) fn exit_process(exit_code: i32) -> ! {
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

/// Returns the highest configured round-trip time between two of `nodes`.
fn measure_max_rtt(topology: &Topology, nodes: &[NodeId]) -> Duration {
    let pairs = nodes.iter().flat_map(|from| nodes.iter().map(|to| (from.get_region(), to.get_region())));
    let rtts = pairs.map(|(from, to)| topology.get_rtt_ms(from, to));
    Duration::from_secs_f64(rtts.fold(0.0, f64::max) / 1000.0)
}
