//! A simulated machine: its clocks, its disk, and the process that it runs.

mod clock;
mod cpu;
mod disk;
mod feed_host;
mod log_host;
mod partition_directory;
mod placement_host;
mod process;
mod program;
mod replica_host;
mod service_host;
mod work;

use std::collections::BTreeSet;
use std::sync::Arc;

use kuroshio_catalog::{NodeSpec, Topology};
use kuroshio_proto::{DiskId, NodeId, ShardId};
use kuroshio_storage::StorageError;
use parking_lot::Mutex;
use rand::Rng;

pub(crate) use self::clock::{Clock, ClockErrors, NOMINAL_RATE, START_WALL_MS};
pub(crate) use self::disk::Disk;
pub use self::disk::{DiskImage, RollbackScope};
pub(crate) use self::partition_directory::PartitionRecords;
pub use self::process::JobFault;
pub(crate) use self::process::{Process, ProcessId, ProcessInput};
use self::program::Program;
use crate::environment::Environment;
use crate::{RarePath, trace};

/// The reason that a process stops and is started again.
#[derive(Debug, thiserror::Error)]
pub(crate) enum StopCause {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the leader proposes a membership in which the damaged voters are no minority")]
    ProposalOutsideFaultModel,
    #[error("the node has latent damage, and founds a shard in which the damaged voters are no minority")]
    FoundingOutsideFaultModel,
}

struct Pause {
    start_us: u64,
    stops_clock: bool,
    deferred_inputs: Vec<ProcessInput>,
}

pub(crate) struct Node {
    pub id: NodeId,
    pub clock: Arc<Mutex<Clock>>,
    pub disk: Disk,
    /// The earlier contents of the disk, beginning with the one that was installed.
    pub images: Vec<DiskImage>,
    pub process: Option<Process>,
    pub program: Program,
    pub start_count: u64,
    /// The factor by which the cores are slower than nominal.
    pub cpu_slowdown: u64,
    /// Whether an injected fault explains an I/O error. Any other I/O error is a violation.
    pub has_io_fault: bool,
    /// Whether the machine loses power when its process next stops on a storage error.
    pub loses_power_on_error: bool,
    /// Whether an injected fault explains a corruption error. Any other corruption is a violation.
    pub has_corruption_fault: bool,
    /// Whether the process has a fault that only its end removes: a handover, or an error that has not occurred yet.
    pub needs_restart: bool,
    /// While the process is stopped on a running machine, the peers that have seen their connection refused.
    refused_peers: Option<BTreeSet<NodeId>>,
    /// The shards that earlier processes opened.
    former_shards: BTreeSet<ShardId>,
    pause: Option<Pause>,
}

impl Node {
    pub fn new(spec: &NodeSpec, environment: &mut Environment) -> Self {
        let disk = Disk::new(spec.disk, &mut environment.random);
        let cluster_spec = environment.joined_specs.get(&spec.id).unwrap_or(&environment.spec);
        let version = Topology::from_spec(cluster_spec).cluster_version.active;
        Self {
            id: spec.id,
            clock: Arc::new(Clock::new(spec.id).into()),
            images: vec![disk.take_image()],
            disk,
            process: None,
            program: Program { version, stored_record: Default::default() },
            start_count: 0,
            cpu_slowdown: environment.config.cpu_slowdown,
            has_io_fault: false,
            loses_power_on_error: false,
            has_corruption_fault: false,
            needs_restart: false,
            refused_peers: Some(BTreeSet::new()),
            former_shards: BTreeSet::new(),
            pause: None,
        }
    }

    /// Returns every shard of which some version of this node's disk may hold data.
    pub fn list_opened_shards(&self) -> BTreeSet<ShardId> {
        let current_shards = self.process.iter().flat_map(|process| &process.opened_shards);
        self.former_shards.iter().chain(current_shards).copied().collect()
    }

    /// Returns an image of the disk, unless it may be corrupt.
    pub fn take_intact_image(&self) -> Option<DiskImage> {
        (!self.has_corruption_fault && !self.disk.is_marked_corrupt).then(|| self.disk.take_image())
    }

    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    /// Starts a process unless one is running.
    pub fn start_process(&mut self, environment: &mut Environment) {
        if self.process.is_some() || environment.destroyed_nodes.contains(&self.id) {
            return;
        }
        trace::set_current_node(Some(self.id));
        if self.disk.is_marked_corrupt {
            self.replace_disk(environment);
        }
        tracing::info!("starting the process");
        self.start_count += 1;
        self.needs_restart = false;
        self.clock.lock().start_process(environment.time_us);
        self.disk.reopen_store(environment.config.not_cached_probability, &mut environment.random);
        let id = ProcessId { node: self.id, start_count: self.start_count };
        match Process::start(id, &self.disk, self.clock.clone(), environment) {
            Ok(process) => {
                if let Some(catalog) = process.catalog.clone() {
                    self.program.spawn_version_task(self.id, catalog, environment);
                }
                let damaged_shards = environment.fault_model.list_damaged_shards(self.id);
                for shard in damaged_shards {
                    let audit = environment.auditor.get_shard(shard);
                    if !self.former_shards.contains(&shard) {
                        // The node never had a replica, so it has lost none that a leader could add or promote.
                        environment.fault_model.record_non_voter(shard, id, audit);
                    } else if !process.replicas.contains_key(&shard) {
                        environment.fault_model.record_absence(shard, id, audit);
                    }
                }
                environment.network.running_nodes.insert(self.id);
                // The start has read the whole log, so no damage is latent.
                (self.process, self.has_corruption_fault) = (Some(process), false);
            }
            Err(error) => {
                if matches!(error, StorageError::Io(_)) {
                    environment.coverage.record_path(RarePath::StartFailedOnIoError);
                }
                self.stop_process(error.into(), environment);
            }
        }
    }

    /// Kills the process. The page cache survives, and the peers in the region see their connections reset.
    pub fn kill_process(&mut self, environment: &mut Environment) {
        self.process.iter_mut().for_each(Process::store_watermarks);
        if self.drop_process(environment) {
            self.refused_peers = Some(BTreeSet::new());
            let (spec, region) = (environment.spec.clone(), self.id.get_region());
            for peer in spec.nodes.iter().filter(|peer| peer.id.get_region() == region) {
                self.refuse_connection(peer.id, environment);
            }
        }
    }

    /// Stops the machine without a message to any peer, and loses or tears its unsynced writes.
    pub fn cut_power(&mut self, environment: &mut Environment) {
        self.drop_process(environment);
        self.refused_peers = None;
        self.disk.simulate_power_loss();
    }

    /// Gives the stopped node an empty data directory.
    pub fn replace_disk(&mut self, environment: &mut Environment) {
        self.disk.erase_data(DiskId(environment.random.random()), &mut environment.random);
    }

    pub fn pause_process(&mut self, stops_clock: bool, environment: &mut Environment) {
        if self.process.is_some() && self.pause.is_none() {
            self.pause =
                Some(Pause { start_us: environment.time_us, stops_clock, deferred_inputs: Vec::new() });
            environment.executor.suspend_tasks(self.id);
        }
    }

    /// Resumes the process. Its threads wake in any order, so the deferred inputs are reordered.
    pub fn resume_process(&mut self, environment: &mut Environment) {
        let (Some(pause), Some(process)) = (self.pause.take(), &self.process) else { return };
        if pause.stops_clock {
            self.clock.lock().skip_interval(pause.start_us, environment.time_us);
        }
        let message_delay_us = environment.random.random_range(0..=2_000);
        for input in pause.deferred_inputs {
            let is_message = matches!(input, ProcessInput::Message(..));
            let delay_us =
                if is_message { message_delay_us } else { environment.random.random_range(0..=1_000) };
            environment.schedule_input(delay_us, process.id, input);
        }
        environment.executor.resume_tasks(self.id);
    }

    /// Gives `input` to the current process, if there is one.
    pub fn handle_input(&mut self, input: ProcessInput, environment: &mut Environment) {
        trace::set_current_node(Some(self.id));
        match (&mut self.process, &mut self.pause, input) {
            (Some(_), Some(pause), input) => pause.deferred_inputs.push(input),
            (Some(process), None, input) => {
                let is_maintenance = matches!(input, ProcessInput::RunMaintenance);
                if is_maintenance {
                    process.measure_disk(&self.disk, &environment.config);
                }
                if let Err(error) = process.handle_input(input, self.cpu_slowdown, environment) {
                    self.stop_process(error, environment);
                }
                if is_maintenance || self.disk.foreign_bytes > 0 {
                    self.disk.assert_free_space();
                }
            }
            (None, _, ProcessInput::Message(sender, _)) => self.refuse_connection(sender, environment),
            (None, ..) => {}
        }
    }

    /// Drops the process and the store's unflushed writes, and returns whether there was a process.
    fn drop_process(&mut self, environment: &mut Environment) -> bool {
        let Some(mut process) = self.process.take() else { return false };
        process.record_coverage(environment);
        self.former_shards.append(&mut process.opened_shards);
        self.disk.watermarks = process.stored_watermarks;
        self.pause = None;
        environment.network.running_nodes.remove(&self.id);
        environment.executor.drop_tasks(self.id);
        if environment.random.random() {
            self.disk.store.simulate_crash();
        } else {
            self.disk.store.simulate_crash_with_partial_flush();
        }
        true
    }

    /// Tells `peer`, once per outage, that this node's port is closed.
    fn refuse_connection(&mut self, peer: NodeId, environment: &mut Environment) {
        if self.refused_peers.as_mut().is_some_and(|peers| peers.insert(peer)) {
            let (id, delay_us) = (self.id, environment.network.get_one_way_us(self.id, peer));
            environment.schedule_action(delay_us, move |simulation| simulation.report_disconnect(peer, id));
        }
    }

    /// Stops the process as the real node does, and lets a supervisor start it again.
    fn stop_process(&mut self, cause: StopCause, environment: &mut Environment) {
        tracing::info!(%cause, "stopping the process");
        match cause {
            StopCause::ProposalOutsideFaultModel | StopCause::FoundingOutsideFaultModel => {
                environment.coverage.record_path(RarePath::ProposalOutsideFaultModel)
            }
            StopCause::Storage(StorageError::Io(_)) if self.has_io_fault => {
                environment.coverage.record_path(RarePath::StoppedOnIoError)
            }
            StopCause::Storage(StorageError::Corruption(_)) if self.has_corruption_fault => {
                environment.coverage.record_path(RarePath::CorruptionDetected);
                (self.disk.is_marked_corrupt, self.has_corruption_fault) = (true, false);
            }
            _ => panic!("storage error without a fault: {cause}"),
        }
        if std::mem::take(&mut self.loses_power_on_error) {
            self.cut_power(environment);
        } else {
            self.kill_process(environment);
        }
        let (id, delay_us) =
            (self.id, environment.random.random_range(1_000..=environment.config.max_restart_delay_us));
        environment.schedule_action(delay_us, move |simulation| simulation.start_node(id));
    }
}
