//! One process of a node: the host of the production `NodeCore`, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use kuroshio_admission::{DiskBudget, DiskSpace, NodeBudget, RefusalQueue};
use kuroshio_catalog::{Catalog, ReplicaAction, ShardRecord};
use kuroshio_core::{
    CoreConfig, HostUsage, NodeCore, NodeOutput, NodeWatermarks, Outputs, ShardHandle, ShardInput,
    ShardOpening, TopologyView,
};
use kuroshio_feed::FeedHub;
use kuroshio_moves::MoveDriver;
use kuroshio_partitions::{BaseFetcher, CheckpointDriver, PartitionDirectory};
use kuroshio_placement::NodeSample;
use kuroshio_proto::{
    BaseFetch, BaseResult, DiskId, MessagePriority, NodeId, Now, RegionId, RequestError, ShardId,
    UnknownReason,
};
use kuroshio_read_replica::ReadReplicaOutput;
use kuroshio_replica::{Job, JobKind, JobResult, Replica, ReplicaConfig, Timing};
use kuroshio_routing::{ClusterClient, Delivery, ServiceId, decode_result, is_ok_result};
use kuroshio_storage::{SegmentedStore, StorageError};
use parking_lot::Mutex;
use rand::Rng;

use super::cpu::{Cpu, TaskId};
use super::disk::Disk;
use super::feed_host::create_feed_hub;
use super::log_host::{LogHost, MAX_STALL_POLL_US};
use super::partition_directory::SimulatedDirectory;
use super::placement_host::SimulatedPlacementHost;
use super::replica_host::ReplicaHost;
use super::work::{Work, WorkMeter};
use super::{Clock, StopCause};
use crate::audit::LogAudit;
use crate::environment::Environment;
use crate::handle::Submissions;
use crate::{RarePath, SimulationConfig};

/// The interval at which a process looks for shards that pin its log.
const MAINTENANCE_INTERVAL_US: u64 = 500_000;
/// The shortest delay of a timer, which keeps a deadline in the past from stopping the virtual clock.
const MIN_TIMER_DELAY_US: u64 = 5;

/// A node, and the number of times that it has started.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ProcessId {
    pub node: NodeId,
    pub start_count: u64,
}

pub(crate) enum ProcessInput {
    Message(NodeId, Bytes),
    Disconnect(NodeId),
    Submit(Submissions),
    SendRefusals,
    SendControlMessage(NodeId, Bytes),
    SendFeedMessage(NodeId, MessagePriority, Bytes),
    SpawnTask(BoxFuture<'static, ()>),
    ReadReplica(ReadReplicaOutput),
    /// Each timer carries the time for which it was set.
    RouterTimer(u64),
    ReplicaTimer(Arc<ShardHandle>, u64),
    Shard(ShardId, ShardInput),
    RunTurn(Arc<ShardHandle>),
    RunJob(Arc<ShardHandle>, Job),
    FinishJob(Arc<ShardHandle>, JobResult),
    /// Fetches of a shard and term have ended.
    FinishFetches(ShardId, u64, Vec<(BaseFetch, BaseResult)>),
    FinishSync,
    /// A pause between ticks may have timed out.
    EndPause,
    RunMaintenance,
    UpdateClock,
    RunSpeedRound,
    ApplyTopology,
    AnnounceStop,
    SampleNode(oneshot::Sender<NodeSample>),
    ListConnectedPeers(oneshot::Sender<Vec<NodeId>>),
    ListDetouredRegions(oneshot::Sender<BTreeSet<RegionId>>),
    /// The CPU time of a slice has passed.
    FinishSlice(TaskId, Vec<NodeOutput>, Option<SliceEnd>),
}

impl ProcessInput {
    /// Returns the task that handles the input, or `None` if it needs no thread of the event loops or the job pool.
    fn get_task(&self) -> Option<TaskId> {
        match self {
            Self::Message(peer, _) | Self::Disconnect(peer) => Some(TaskId::Connection(*peer)),
            Self::Submit(_) => Some(TaskId::Gateway),
            Self::SendRefusals => Some(TaskId::Refusals),
            Self::ReplicaTimer(handle, _) | Self::RunTurn(handle) => Some(TaskId::Shard(handle.shard)),
            Self::RunJob(..) => Some(TaskId::JobPool),
            Self::SendControlMessage(..)
            | Self::SendFeedMessage(..)
            | Self::ReadReplica(_)
            | Self::RouterTimer(_)
            | Self::RunMaintenance
            | Self::RunSpeedRound
            | Self::ApplyTopology
            | Self::AnnounceStop
            | Self::ListConnectedPeers(_)
            | Self::ListDetouredRegions(_)
            | Self::SampleNode(_) => Some(TaskId::Node),
            Self::Shard(..)
            | Self::FinishJob(..)
            | Self::FinishFetches(..)
            | Self::FinishSync
            | Self::SpawnTask(_)
            | Self::EndPause
            | Self::UpdateClock
            | Self::FinishSlice(..) => None,
        }
    }
}

/// The step that follows the outputs of a slice.
pub(crate) enum SliceEnd {
    CloseShard(ShardId),
    ReturnJobResult(Arc<ShardHandle>, JobResult),
}

/// What happens to jobs of one kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum JobFault {
    /// None runs before this virtual time.
    StallAll(u64),
    /// The next one does not run before this virtual time, and later ones overtake it.
    StallNext(u64),
    /// The next one never completes.
    DropNext,
}

pub(crate) struct Process {
    pub id: ProcessId,
    pub replicas: BTreeMap<ShardId, ReplicaHost>,
    pub log: LogHost,
    pub budget: Arc<NodeBudget>,
    pub disk_budget: Arc<DiskBudget>,
    pub catalog: Option<Arc<Catalog>>,
    pub feeds: Arc<FeedHub>,
    pub job_faults: BTreeMap<JobKind, JobFault>,
    /// The shards that this process has opened.
    pub opened_shards: BTreeSet<ShardId>,
    /// The requests that its replica of the catalog has received.
    pub catalog_request_count: u64,
    /// The watermarks that survive a power loss.
    pub stored_watermarks: NodeWatermarks,
    move_driver: Arc<MoveDriver>,
    pub partition_directory: Arc<dyn PartitionDirectory>,
    checkpoint_driver: Arc<CheckpointDriver>,
    base_fetcher: Arc<BaseFetcher>,
    clock: Arc<Mutex<Clock>>,
    pub disk: DiskId,
    pub store: Arc<SegmentedStore>,
    pub placement_host: Arc<SimulatedPlacementHost>,
    pub core: NodeCore,
    cpu: Cpu,
    refusals: RefusalQueue<NodeOutput>,
    meter: WorkMeter,
    router_timer_us: u64,
}

impl Process {
    pub fn start(
        id: ProcessId,
        disk: &Disk,
        clock: Arc<Mutex<Clock>>,
        environment: &mut Environment,
    ) -> Result<Self, StorageError> {
        let disk_budget = Arc::new(DiskBudget::default());
        disk_budget.set_space(DiskSpace::new(disk.get_free_bytes(), environment.config.disk_reserve_bytes));
        let store = disk.open_segments(disk_budget.clone(), &mut environment.random)?;
        let config = &environment.config;
        let (log, recovered_shards) = Replica::open_log(
            Arc::new(disk.file_system.clone().with_budget(disk_budget.clone())),
            config.log.clone(),
            &*store,
        )?;
        let client: Arc<dyn ClusterClient> = environment.handle.connect_node(id.node, clock.clone());
        let catalog_storage = Arc::new(disk.catalog_storage.clone());
        let spec = environment.joined_specs.get(&id.node).unwrap_or(&environment.spec);
        let catalog =
            config.runs_catalog.then(|| Catalog::new(id.node, spec.clone(), client.clone(), catalog_storage));
        let budget = NodeBudget::with_limits(config.max_in_flight_bytes, config.max_cache_bytes);
        let core_config = build_core_config(
            config,
            disk_budget.clone(),
            CoreConfig::new(id.node, disk.id, environment.random.random()),
        );
        let meter = WorkMeter::default();
        let core =
            NodeCore::new(core_config, meter.wrap_store(store.clone()), log.get_reader(), budget.clone());
        core.get_watermark_table().restore_watermarks(&disk.watermarks);
        let partition_directory: Arc<dyn PartitionDirectory> = match catalog.clone() {
            Some(catalog) => catalog,
            None => Arc::new(SimulatedDirectory {
                node: id.node,
                cluster: client.clone(),
                topology: environment.founding_topology.clone(),
                records: environment.partition_records.clone(),
                shards: environment.spec.shards.iter().map(|shard| shard.id).collect(),
            }),
        };
        let checkpoint_driver =
            CheckpointDriver::new(client.clone(), partition_directory.clone(), config.checkpoints.clone());
        let mut process = Self {
            id,
            checkpoint_driver: Arc::new(checkpoint_driver),
            base_fetcher: Arc::new(BaseFetcher::new(client.clone(), partition_directory.clone())),
            partition_directory,
            replicas: BTreeMap::new(),
            log: LogHost::new(id, log),
            feeds: create_feed_hub(id, client.clone(), catalog.clone(), environment),
            move_driver: Arc::new(MoveDriver::new(
                client,
                catalog.clone(),
                budget.get_bulk_rate().clone(),
                budget.get_move_budget().clone(),
                config.moves.clone(),
            )),
            budget,
            disk_budget,
            catalog,
            job_faults: BTreeMap::new(),
            opened_shards: BTreeSet::new(),
            catalog_request_count: 0,
            stored_watermarks: disk.watermarks.clone(),
            clock,
            disk: disk.id,
            store,
            placement_host: Arc::new(SimulatedPlacementHost {
                process: id,
                disk: disk.id,
                handle: environment.handle.clone(),
                replicas: Mutex::default(),
                status: Mutex::default(),
            }),
            core,
            cpu: Cpu::new(config.core_count),
            refusals: RefusalQueue::default(),
            meter,
            router_timer_us: u64::MAX,
        };
        let (now, view, mut outputs) =
            (process.read_now(environment), process.load_view(environment), Outputs::default());
        process.core.restore_shards(recovered_shards, view.clone(), &mut outputs);
        process.core.apply_topology(now, view, &mut outputs);
        process.perform_outputs(now, outputs.into_outputs(), environment)?;
        process.spawn_catalog_tasks(environment);
        environment.schedule_input(MAINTENANCE_INTERVAL_US, id, ProcessInput::RunMaintenance);
        let is_starting = now.state == kuroshio_proto::ClockState::Starting;
        let clock_delay_us =
            if is_starting { 0 } else { kuroshio_core::CLOCK_UPDATE_INTERVAL.as_micros() as u64 };
        environment.schedule_input(clock_delay_us, id, ProcessInput::UpdateClock);
        environment.schedule_input(0, id, ProcessInput::RunSpeedRound);
        Ok(process)
    }

    /// Adds the counters of the process, which is about to be dropped, to the coverage.
    pub fn record_coverage(&self, environment: &mut Environment) {
        environment.coverage.record_feeds(&self.feeds.metrics);
        environment.coverage.record_read_replicas(&self.core.get_read_replica_metrics());
        environment.coverage.record_fetcher(&self.base_fetcher.get_metrics());
        environment.coverage.record_router(&self.core.get_router_metrics());
        self.replicas.values().for_each(|host| host.record_coverage(environment));
    }

    pub fn measure_disk(&self, disk: &Disk, config: &SimulationConfig) {
        let (history, memtable_bytes) = (self.store.get_statistics(), disk.store.measure_sizes().1);
        self.disk_budget.set_space(DiskSpace {
            flush_bytes: memtable_bytes + history.memory_bytes as u64,
            compaction_bytes: memtable_bytes + self.store.get_unused_reserve_bytes(),
            pinned_bytes: history.pinned_bytes,
            ..DiskSpace::new(disk.get_free_bytes(), config.disk_reserve_bytes)
        });
    }

    pub fn store_watermarks(&mut self) {
        self.stored_watermarks = self.core.get_watermark_table().get_watermarks();
    }

    pub fn is_ready(&self) -> bool {
        self.core.has_opened_all_shards() && self.replicas.values().all(|host| host.status.is_ready)
    }

    /// Returns whether a turn is late because the event loops compute.
    pub fn is_busy(&self, environment: &Environment) -> bool {
        self.cpu.has_running_task() && self.core.has_late_turn(self.read_now(environment))
    }

    /// Returns the number of requests for which the router has no result yet.
    pub fn count_pending_requests(&self) -> u64 {
        self.core.get_router_metrics().pending_count
    }

    /// Queues `input` for its task, and starts the slices that have a thread. An error stops the process.
    pub fn handle_input(
        &mut self,
        input: ProcessInput,
        cpu_slowdown: u64,
        environment: &mut Environment,
    ) -> Result<(), StopCause> {
        let now = self.read_now(environment);
        match input.get_task() {
            Some(task) => self.cpu.push_input(task, input),
            None => {
                let mut outputs = Outputs::default();
                self.apply_input(now, input, &mut outputs, environment)?;
                self.perform_outputs(now, outputs.into_outputs(), environment)?;
            }
        }
        while let Some(task) = self.cpu.start_slice(environment.time_us) {
            self.run_slice(now, task, cpu_slowdown, environment)?;
        }
        for host in self.replicas.values_mut().filter(|host| host.handle.take_wakeup()) {
            host.set_timer(0, environment);
        }
        if environment.config.has_ticks
            && let Some(pause_us) =
                self.cpu.finish_tick(environment.time_us, environment.config.max_sync_us / 2)
        {
            environment.schedule_input(pause_us, self.id, ProcessInput::EndPause);
        }
        Ok(())
    }

    /// Applies inputs of `task`, and schedules their outputs for the end of their CPU time.
    fn run_slice(
        &mut self,
        now: Now,
        task: TaskId,
        cpu_slowdown: u64,
        environment: &mut Environment,
    ) -> Result<(), StopCause> {
        self.core.refresh_links(now, || {
            let links = environment.list_link_states(self.id.node);
            if links.iter().any(|link| link.is_congested) {
                environment.coverage.record_path(RarePath::LinkCongested);
            }
            links
        });
        let (mut outputs, mut end) = (Outputs::default(), None);
        while let Some(input) = self.cpu.pop_input(task) {
            end = self.apply_input(now, input, &mut outputs, environment)?;
            // As in the server, a replica yields after each turn, and a connection reads until its socket is empty.
            if matches!(task, TaskId::Shard(_) | TaskId::JobPool) {
                break;
            }
        }
        let outputs = self.pace_refusals(task, outputs);
        outputs.iter().for_each(|output| self.meter.record_output(output));
        // A stale timer has no work, and does not exist in the server.
        if self.meter.get_cost_ns() == 0 {
            return Ok(self.finish_slice(now, task, outputs, end, environment)?);
        }
        self.meter.record_work(Work::SystemCall, 1);
        self.cpu.used_ns += self.meter.get_cost_ns() * cpu_slowdown.min(environment.config.cpu_slowdown);
        let cost_ns = self.meter.take_cost_ns() * cpu_slowdown;
        let duration_us = self.cpu.convert_cost(environment.time_us, task, cost_ns);
        if let TaskId::Shard(shard) = task
            && let Some(host) = self.replicas.get_mut(&shard)
        {
            host.shard_loop.record_turn_duration(duration_us);
            host.shard_loop.get_handle().record_cpu_time(cost_ns / 1_000);
        }
        tracing::trace!(?task, duration_us, "running a slice");
        environment.schedule_input(duration_us, self.id, ProcessInput::FinishSlice(task, outputs, end));
        Ok(())
    }

    /// Queues the refusals among `outputs`, as the gateway does. Returns the outputs that the slice of `task` performs.
    fn pace_refusals(&mut self, task: TaskId, outputs: Outputs) -> Vec<NodeOutput> {
        let (refusals, mut outputs): (Vec<_>, Vec<_>) = outputs.into_outputs().partition(is_refusal);
        let mut needs_pass = false;
        if task == TaskId::Refusals {
            outputs.extend(self.refusals.take_refusals(|_| false));
            needs_pass = !self.refusals.is_empty();
        }
        for refusal in refusals {
            needs_pass |= self.refusals.push_refusal(refusal);
        }
        if needs_pass {
            self.cpu.push_input(TaskId::Refusals, ProcessInput::SendRefusals);
        }
        outputs
    }

    fn finish_slice(
        &mut self,
        now: Now,
        task: TaskId,
        outputs: Vec<NodeOutput>,
        end: Option<SliceEnd>,
        environment: &mut Environment,
    ) -> Result<(), StorageError> {
        self.cpu.finish_slice(task);
        self.perform_outputs(now, outputs, environment)?;
        for host in self.replicas.values_mut().filter(|host| host.handle.take_wakeup()) {
            host.set_timer(0, environment);
        }
        match end {
            Some(SliceEnd::CloseShard(shard)) => self.close_shard(now, shard, environment)?,
            Some(SliceEnd::ReturnJobResult(handle, result)) => {
                let delay_us = environment.random.random_range(0..=environment.config.max_job_delay_us);
                environment.schedule_input(delay_us, self.id, ProcessInput::FinishJob(handle, result));
            }
            None => {}
        }
        Ok(())
    }

    fn apply_input(
        &mut self,
        now: Now,
        input: ProcessInput,
        outputs: &mut Outputs,
        environment: &mut Environment,
    ) -> Result<Option<SliceEnd>, StopCause> {
        let core = &self.core;
        match input {
            ProcessInput::Message(sender, message) => {
                self.meter.record_item(Work::Message, message.len());
                core.handle_messages(now, sender, vec![message], outputs)
            }
            ProcessInput::AnnounceStop => {
                core.announce_stop(now, environment.spec.nodes.iter().map(|node| node.id), outputs)
            }
            ProcessInput::Disconnect(peer) => {
                self.catalog.iter().for_each(|catalog| catalog.handle_peer_disconnected(peer));
                core.handle_disconnect(now, peer, outputs);
            }
            ProcessInput::SendControlMessage(peer, message) => {
                core.send_service_message(peer, ServiceId::Catalog, &message, outputs)
            }
            ProcessInput::SendFeedMessage(peer, priority, message) => {
                self.meter.record_item(Work::Message, message.len());
                if !environment.random.random_bool(environment.config.feed_loss_probability) {
                    environment.send_message(self.id.node, peer, priority, message);
                }
            }
            ProcessInput::SpawnTask(task) => environment.executor.spawn_task(Some(self.id.node), task),
            ProcessInput::Submit(Submissions { submissions, timeout, sink }) => {
                for submission in &submissions {
                    self.meter.record_item(Work::Message, submission.request.operation.len());
                }
                self.cpu.tick_policy.record_requests(submissions.len());
                core.submit_requests(now, submissions, timeout, &sink, outputs);
            }
            ProcessInput::RouterTimer(timer_us) if timer_us == self.router_timer_us => {
                core.handle_router_timeout(now, outputs);
                self.router_timer_us = u64::MAX;
                self.set_router_timer(now, environment);
            }
            ProcessInput::RouterTimer(_) => {}
            ProcessInput::ReadReplica(output) => core.handle_read_replica_output(now, output, outputs),
            ProcessInput::ReplicaTimer(handle, timer_us) => {
                if let Some(host) =
                    find_host(&mut self.replicas, &handle).filter(|host| host.timer_us == timer_us)
                {
                    host.timer_us = u64::MAX;
                    return self.run_turn(&handle, now, outputs, environment);
                }
            }
            ProcessInput::Shard(shard, input) => core.send_shard_input(shard, input, outputs),
            ProcessInput::RunTurn(handle) if handle.has_inputs() => {
                return self.run_turn(&handle, now, outputs, environment);
            }
            ProcessInput::RunTurn(_) => {}
            ProcessInput::RunJob(handle, job) => return Ok(self.run_job(handle, job, environment)),
            ProcessInput::FinishJob(handle, result) => {
                handle.send_input(ShardInput::JobFinished(result), outputs)
            }
            ProcessInput::FinishFetches(shard, term, results) => {
                results
                    .iter()
                    .for_each(|(fetch, result)| environment.auditor.partitions.check_fetch(fetch, result));
                let results = results.into_iter().map(|(fetch, result)| (fetch.id, result)).collect();
                core.send_shard_input(shard, ShardInput::BaseFetched(term, results), outputs)
            }
            ProcessInput::EndPause | ProcessInput::SendRefusals => {}
            ProcessInput::FinishSync => {
                self.cpu.handle_sync_end(environment.time_us);
                for (handle, write_id) in self.log.finish_sync(environment)? {
                    handle.send_input(ShardInput::LogDurable(write_id), outputs);
                }
            }
            ProcessInput::RunMaintenance => {
                if !self.log.get_reader().get_pinning_shards().is_empty() {
                    environment.coverage.record_path(RarePath::LogPinned);
                }
                core.release_disk_space(self.disk_budget.is_full(), outputs);
                self.store_watermarks();
                self.store.maintain_tail()?;
                self.store.reclaim_segments(now.monotonic_us / 1000)?;
                if self.store.get_statistics().rewritten_bytes > 0 {
                    environment.coverage.record_path(RarePath::SegmentRewritten);
                }
                environment.schedule_input(MAINTENANCE_INTERVAL_US, self.id, ProcessInput::RunMaintenance);
            }
            ProcessInput::UpdateClock => {
                let topology = self.catalog.as_deref().map(Catalog::get_topology);
                let topology = topology.as_ref().unwrap_or(&environment.founding_topology);
                let delay = self.clock.lock().update_node_clock(environment.time_us, |clock, reading| {
                    clock.update_time(reading, topology, outputs)
                });
                environment.schedule_input(delay.as_micros() as u64, self.id, ProcessInput::UpdateClock);
            }
            ProcessInput::RunSpeedRound => {
                let cpu_times_us = vec![self.cpu.used_ns / 1000 / environment.config.core_count as u64];
                let usage = HostUsage {
                    cpu_times_us,
                    sync_count: self.log.sync_count,
                    sync_time_us: self.log.sync_time_us,
                };
                let delay_us = self.convert_deadline(now, core.run_speed_round(now, usage, outputs));
                environment.schedule_input(delay_us, self.id, ProcessInput::RunSpeedRound);
            }
            ProcessInput::ListConnectedPeers(sender) => {
                drop(sender.send(environment.network.list_connected_peers(self.id.node)))
            }
            ProcessInput::ListDetouredRegions(sender) => drop(sender.send(core.list_detoured_regions(now))),
            ProcessInput::SampleNode(sender) => self.sample_node(sender, outputs, environment),
            ProcessInput::ApplyTopology => {
                drop(core.apply_topology(now, self.load_view(environment), outputs))
            }
            ProcessInput::FinishSlice(task, outputs, end) => {
                self.finish_slice(now, task, outputs, end, environment)?
            }
        }
        Ok(None)
    }

    fn read_now(&self, environment: &Environment) -> Now {
        self.clock.lock().read_now(environment.time_us)
    }

    /// Returns the virtual time until the monotonic clock reaches `deadline_us`.
    fn convert_deadline(&self, now: Now, deadline_us: u64) -> u64 {
        self.clock
            .lock()
            .convert_duration(deadline_us.saturating_sub(now.monotonic_us))
            .max(MIN_TIMER_DELAY_US)
    }

    fn set_router_timer(&mut self, now: Now, environment: &mut Environment) {
        let deadline_us = self.core.get_router_deadline_us();
        if deadline_us < u64::MAX
            && let delay_us = self.convert_deadline(now, deadline_us)
            && environment.time_us + delay_us < self.router_timer_us
        {
            self.router_timer_us = environment.time_us + delay_us;
            environment.schedule_input(delay_us, self.id, ProcessInput::RouterTimer(self.router_timer_us));
        }
    }

    fn perform_outputs(
        &mut self,
        now: Now,
        outputs: impl IntoIterator<Item = NodeOutput>,
        environment: &mut Environment,
    ) -> Result<(), StorageError> {
        for output in outputs {
            match output {
                NodeOutput::Send(peer, priority, messages) => {
                    for message in messages {
                        environment.send_message(self.id.node, peer, priority, message);
                    }
                }
                NodeOutput::DeliverResults(sink, results) => sink.deliver_results(results),
                NodeOutput::DeliverMessage(ServiceId::Clock, sender, message) => {
                    let mut answers = Outputs::default();
                    self.clock.lock().update_node_clock(environment.time_us, |clock, reading| {
                        clock.handle_message(reading, sender, &message, &mut answers)
                    });
                    self.perform_outputs(now, Vec::from_iter(answers.into_outputs()), environment)?;
                }
                NodeOutput::DeliverMessage(ServiceId::Feed, sender, message) => {
                    self.feeds.handle_message(sender, message)
                }
                NodeOutput::DeliverMessage(ServiceId::Catalog, sender, message) => {
                    if let Some(catalog) = &self.catalog {
                        catalog.handle_control_message(sender, message);
                    }
                }
                NodeOutput::ProbeLiveness(handle, probe) => {
                    let id = self.id;
                    environment.schedule_action(0, move |simulation| {
                        simulation.probe_liveness(id, handle.shard, probe)
                    });
                }
                NodeOutput::RecordRequests(_)
                | NodeOutput::PrepareProbes(_)
                | NodeOutput::Withdraw(..)
                | NodeOutput::DeliverMessage(..) => {}
                NodeOutput::OpenShard(opening) => self.open_shard(now, *opening, environment)?,
                NodeOutput::WakeShard(handle) => {
                    let delay_us = environment.random.random_range(0..=environment.config.max_turn_delay_us);
                    environment.schedule_input(delay_us, self.id, ProcessInput::RunTurn(handle));
                }
                NodeOutput::WakeRouterTimer => self.set_router_timer(now, environment),
                NodeOutput::AppendLog { records, waiter } => {
                    self.log.submit_records(records, waiter, environment)?
                }
                NodeOutput::RunJob(handle, job) => {
                    let delay_us = environment.random.random_range(0..=environment.config.max_job_delay_us);
                    environment.schedule_input(delay_us, self.id, ProcessInput::RunJob(handle, job));
                }
                NodeOutput::RunReadReplica(task) => {
                    let (id, handle) = (self.id, environment.handle.clone());
                    let cluster = handle.connect_node(id.node, self.clock.clone());
                    let send_output = move |output| handle.send_input(id, ProcessInput::ReadReplica(output));
                    environment.executor.spawn_task(
                        Some(id.node),
                        task.run_replica(cluster, self.feeds.clone(), send_output).boxed_local(),
                    );
                }
                NodeOutput::DriveCheckpoint(assignment) => {
                    let driver = self.checkpoint_driver.clone();
                    let task = async move { driver.drive_checkpoint(assignment).await };
                    environment.executor.spawn_task(Some(self.id.node), task.boxed_local());
                }
                NodeOutput::FetchBase(shard_handle, term, fetches) => {
                    let (id, handle, fetcher) =
                        (self.id, environment.handle.clone(), self.base_fetcher.clone());
                    let by_id = BTreeMap::from_iter(fetches.iter().map(|fetch| (fetch.id, fetch.clone())));
                    let deliver_results = move |results: Vec<(u64, BaseResult)>| {
                        let results =
                            results.into_iter().map(|(id, result)| (by_id[&id].clone(), result)).collect();
                        handle.send_input(id, ProcessInput::FinishFetches(shard_handle.shard, term, results))
                    };
                    let task = async move { fetcher.perform_fetches(fetches, deliver_results).await };
                    environment.executor.spawn_task(Some(id.node), task.boxed_local());
                }
                NodeOutput::DriveMove(assignment) => {
                    let driver = self.move_driver.clone();
                    let task = async move { driver.drive_move(assignment).await };
                    environment.executor.spawn_task(Some(self.id.node), task.boxed_local());
                }
            }
        }
        Ok(())
    }

    fn run_turn(
        &mut self,
        handle: &Arc<ShardHandle>,
        now: Now,
        outputs: &mut Outputs,
        environment: &mut Environment,
    ) -> Result<Option<SliceEnd>, StopCause> {
        let (shard, Some(host)) = (handle.shard, find_host(&mut self.replicas, handle)) else {
            return Ok(None);
        };
        if now.state == kuroshio_proto::ClockState::Starting {
            host.set_timer(kuroshio_core::CLOCK_START_POLL_INTERVAL.as_micros() as u64, environment);
            return Ok(None);
        }
        if environment.time_us < host.stalled_until_us {
            host.set_timer(host.stalled_until_us - environment.time_us, environment);
            return Ok(None);
        }
        let earlier_request_count = host.request_count;
        let mut replica_outputs = host.run_turn(now, &*self.store, &self.meter, environment)?;
        let request_count = host.request_count - earlier_request_count;
        self.cpu.tick_policy.record_requests(request_count as usize);
        if shard == ShardId::CATALOG {
            self.catalog_request_count += request_count;
        }
        for batch in std::mem::take(&mut environment.auditor.get_shard(shard).move_batches) {
            if let Some(step) = environment.auditor.moves.record_batch(batch) {
                environment.coverage.record_path(step);
                environment.draw_transition_fault(shard, self.id.node);
            }
        }
        for step in environment.auditor.check_buffer_batches(shard) {
            environment.coverage.record_path(step);
        }
        self.placement_host.replicas.lock().insert(
            shard,
            (
                host.status.role,
                host.status.led_position,
                host.status.needs_remote_watermark,
                host.status.has_unconfirmed_routes,
            ),
        );
        let deadline_us = host.shard_loop.get_next_deadline_us();
        let delay_us = self.convert_deadline(now, deadline_us);
        self.replicas.get_mut(&shard).expect("the replica has just run").set_timer(delay_us, environment);
        let flow = self.core.handle_replica_outputs(now, handle, &mut replica_outputs, outputs);
        Ok(flow.is_break().then_some(SliceEnd::CloseShard(shard)))
    }

    fn run_job(
        &mut self,
        handle: Arc<ShardHandle>,
        job: Job,
        environment: &mut Environment,
    ) -> Option<SliceEnd> {
        let kind = job.get_kind();
        let start_us = match self.job_faults.remove(&kind) {
            Some(JobFault::DropNext) => return None,
            Some(JobFault::StallNext(end_us)) => end_us,
            Some(fault @ JobFault::StallAll(end_us)) if environment.time_us < end_us => {
                self.job_faults.insert(kind, fault);
                end_us
            }
            _ => 0,
        };
        if environment.time_us < start_us {
            let delay_us = MAX_STALL_POLL_US.min(start_us - environment.time_us)
                + environment.random.random_range(0..=environment.config.max_job_delay_us);
            environment.schedule_input(delay_us, self.id, ProcessInput::RunJob(handle, job));
            return None;
        }
        if kind == JobKind::Read {
            environment.coverage.record_path(RarePath::FollowerRead);
        }
        self.meter.record_work(Work::SystemCall, 1);
        if let Some(prefetch) = job.get_prefetch() {
            // The job must be right after any part of its lookups.
            while prefetch.has_unstarted_lookup() && environment.random.random_bool(0.95) {
                if prefetch.start_lookup() && environment.random.random_bool(0.5) {
                    prefetch.resume_lookups();
                }
            }
        }
        Some(SliceEnd::ReturnJobResult(handle, job.perform_work()))
    }

    fn open_shard(
        &mut self,
        now: Now,
        opening: ShardOpening,
        environment: &mut Environment,
    ) -> Result<(), StorageError> {
        let shard = opening.handle.shard;
        if opening
            .view
            .topology
            .shards
            .get(&shard)
            .is_some_and(|record| environment.auditor.record_shard(&opening.view.topology, record))
        {
            environment.fault_model.extend_damage(shard);
        }
        let (reader, audit) = (self.log.get_reader(), environment.auditor.get_shard(shard));
        let log_audit = LogAudit::new(self.id.node, shard, opening.recovered.as_ref(), &reader, audit)?;
        let shard_loop = self.core.open_shard(now, opening, environment.random.random())?;
        self.opened_shards.insert(shard);
        let mut host = ReplicaHost::new(self.id, shard_loop, log_audit);
        tracing::debug!(%shard, status = ?host.status, "opened a replica");
        host.set_timer(0, environment);
        self.replicas.insert(shard, host);
        Ok(())
    }

    fn close_shard(
        &mut self,
        now: Now,
        shard: ShardId,
        environment: &mut Environment,
    ) -> Result<(), StorageError> {
        let host = self.replicas.remove(&shard).expect("the replica has just run");
        host.record_coverage(environment);
        environment.coverage.record_path(RarePath::ReplicaRemoved);
        self.placement_host.replicas.lock().remove(&shard);
        environment.fault_model.record_absence(shard, self.id, environment.auditor.get_shard(shard));
        let mut outputs = Outputs::default();
        self.core.close_shard(now, host.shard_loop, &mut outputs);
        self.perform_outputs(now, outputs.into_outputs(), environment)
    }

    /// Returns the catalog's view, or the founding one in a run without a catalog, with the members that the operator set.
    fn load_view(&self, environment: &mut Environment) -> TopologyView {
        let founding_view = TopologyView::from_topology(environment.founding_topology.clone());
        let mut view = self.catalog.as_deref().map_or(founding_view, TopologyView::from_catalog);
        view.has_remote_watermarks = environment.config.placement.is_some();
        for (&shard, record) in &environment.announced_shards {
            Arc::make_mut(&mut view.topology).shards.insert(shard, record.clone());
        }
        let is_discarded =
            |record: &&ShardRecord| record.select_replica_action(self.id.node) == ReplicaAction::Discard;
        for record in view.topology.shards.values().filter(is_discarded) {
            environment.auditor.record_shard(&view.topology, record);
        }
        if view.topology.shards.values().any(|record| kuroshio_proto::is_revision_sealed(record.revision)) {
            environment.handle.publish_activations(environment.auditor.moves.get_activations());
        }
        view
    }

    fn spawn_catalog_tasks(&self, environment: &mut Environment) {
        let Some(catalog) = self.catalog.clone() else { return };
        let (id, handle) = (self.id, environment.handle.clone());
        let topologies = catalog.subscribe_topology();
        let follow_topology = topologies.for_each(move |_| {
            handle.send_input(id, ProcessInput::ApplyTopology);
            std::future::ready(())
        });
        environment.executor.spawn_task(Some(id.node), follow_topology.boxed_local());
        if let Some(config) = environment.config.placement.clone() {
            let (catalog, host) = (catalog.clone(), self.placement_host.clone());
            let placement =
                async move { kuroshio_placement::run_placement(&catalog, id.node, config, host).await };
            environment.executor.spawn_task(Some(id.node), placement.boxed_local());
        }
        environment
            .executor
            .spawn_task(Some(id.node), async move { catalog.run_replication().await }.boxed_local());
    }
}

fn is_refusal(output: &NodeOutput) -> bool {
    let is_refused = |Delivery { result, .. }: &Delivery| {
        !is_ok_result(result)
            && matches!(decode_result(result), Err(RequestError::Unknown(error))
                if error.reason.excludes_effect() || matches!(error.reason, UnknownReason::Unavailable | UnknownReason::Timeout))
    };
    matches!(output, NodeOutput::DeliverResults(_, results) if results.iter().all(is_refused))
}

/// Returns the host of `handle`, unless its replica has been closed.
fn find_host<'a>(
    hosts: &'a mut BTreeMap<ShardId, ReplicaHost>,
    handle: &Arc<ShardHandle>,
) -> Option<&'a mut ReplicaHost> {
    hosts.get_mut(&handle.shard).filter(|host| Arc::ptr_eq(&host.handle, handle))
}

fn build_core_config(
    config: &SimulationConfig,
    disk_budget: Arc<DiskBudget>,
    defaults: CoreConfig,
) -> CoreConfig {
    let template = ReplicaConfig { disk_budget, ..config.replica.clone() };
    CoreConfig {
        router: config.router.clone(),
        read_offload: config.read_offload,
        router_count: config.router_count,
        replica_memory_bytes: config.replica_memory_bytes,
        adjust_replica_config: Box::new(move |config| {
            let ReplicaConfig { shard, node, disk, seed, timing, .. } = *config;
            let timing = Timing {
                stall_timeout_us: template.timing.stall_timeout_us,
                reset_member_timeout_us: template.timing.reset_member_timeout_us,
                silent_member_timeout_us: template.timing.silent_member_timeout_us,
                ..timing
            };
            let node_speed = config.node_speed.clone();
            *config = ReplicaConfig { shard, node, disk, seed, timing, node_speed, ..template.clone() };
        }),
        ..defaults
    }
}
