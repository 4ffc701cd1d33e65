//! One process of a node. It wires the router, the replicas, the log and the catalog as `kuroshio-node` does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::{FutureExt, StreamExt};
use kuroshio_control::{
    Catalog, DatabaseSample, MoveDriver, NodeSample, ReplicaAction, ShardSample, Topology,
};
use kuroshio_pipeline::NodeBudget;
use kuroshio_proto::{DiskId, NodeId, Now, ShardId};
use kuroshio_replica::{
    Job, JobKind, JobResult, MessagePriority, Replica, ReplicaConfig, ReplicaOutput, Role, Timing,
    should_open_replica,
};
use kuroshio_routing::{
    ClusterClient, Router, RouterOutput, Submission, encode_control_message, encode_replica_message,
};
use kuroshio_storage::{LogRecord, MemoryStore, RecoveredShard, StorageError};
use parking_lot::Mutex;
use rand::Rng;

use super::disk::Disk;
use super::log_host::LogHost;
use super::placement_host::SimulatedPlacementHost;
use super::replica_host::{ReplicaHost, ReplicaInput};
use super::{Clock, ReplicaKey, StopCause};
use crate::RarePath;
use crate::audit::LogAudit;
use crate::environment::Environment;
use crate::handle::{Caller, Submissions};

/// The interval at which a process looks for shards that pin its log.
const MAINTENANCE_INTERVAL_US: u64 = 500_000;
/// The time that a turn takes, which keeps a replica with immediate work from stopping the virtual clock.
const MIN_TURN_US: u64 = 5;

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
    SendControlMessage(NodeId, Bytes),
    /// Each timer carries the time for which it was set.
    RouterTimer(u64),
    ReplicaTimer(ReplicaKey, u64),
    RunTurn(ReplicaKey),
    RunJob(ReplicaKey, Job),
    FinishJob(ReplicaKey, JobResult),
    FinishSync,
    RunMaintenance,
    ApplyTopology,
    SampleNode(oneshot::Sender<NodeSample>),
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
    pub catalog: Option<Arc<Catalog>>,
    pub job_faults: BTreeMap<JobKind, JobFault>,
    /// The shards that this process has opened.
    pub opened_shards: BTreeSet<ShardId>,
    /// The requests that its replica of the catalog has received.
    pub catalog_request_count: u64,
    move_driver: Arc<MoveDriver>,
    clock: Arc<Mutex<Clock>>,
    disk: DiskId,
    store: Arc<MemoryStore>,
    topology: Arc<Topology>,
    placement_host: Arc<SimulatedPlacementHost>,
    router: Router<Caller>,
    router_timer_us: u64,
    opened_count: u64,
}

impl Process {
    pub fn start(
        id: ProcessId,
        disk: &Disk,
        clock: Arc<Mutex<Clock>>,
        environment: &mut Environment,
    ) -> Result<Self, StorageError> {
        let config = &environment.config;
        let (log, recovered_shards) =
            Replica::open_log(Arc::new(disk.file_system.clone()), config.log.clone(), &*disk.store)?;
        let client: Arc<dyn ClusterClient> = environment.handle.connect_node(id.node, clock.clone());
        let catalog_storage = Arc::new(disk.catalog_storage.clone());
        let spec = environment.joined_specs.get(&id.node).unwrap_or(&environment.spec);
        let catalog =
            config.runs_catalog.then(|| Catalog::new(id.node, spec.clone(), client.clone(), catalog_storage));
        let mut process = Self {
            id,
            replicas: BTreeMap::new(),
            log: LogHost::new(id, log),
            budget: NodeBudget::with_limits(config.max_in_flight_bytes, config.max_cache_bytes),
            move_driver: Arc::new(MoveDriver::new(client, catalog.clone(), config.moves.clone())),
            catalog,
            job_faults: BTreeMap::new(),
            opened_shards: BTreeSet::new(),
            catalog_request_count: 0,
            clock,
            disk: disk.id,
            store: disk.store.clone(),
            topology: environment.founding_topology.clone(),
            placement_host: Arc::new(SimulatedPlacementHost {
                process: id,
                handle: environment.handle.clone(),
                led_shards: Mutex::default(),
            }),
            router: Router::new(id.node, config.router.clone(), environment.random.random()),
            router_timer_us: u64::MAX,
            opened_count: 0,
        };
        process.load_topology(environment);
        for (shard, recovered) in recovered_shards {
            process.open_replica(shard, Some(recovered), None, environment)?;
        }
        process.apply_topology(environment)?;
        process.spawn_catalog_tasks(environment);
        environment.schedule_input(MAINTENANCE_INTERVAL_US, id, ProcessInput::RunMaintenance);
        Ok(process)
    }

    /// Adds the counters of the process, which is about to be dropped, to the coverage.
    pub fn record_coverage(&self, environment: &mut Environment) {
        environment.coverage.record_router(&self.router.get_metrics());
        self.replicas.values().for_each(|host| host.record_coverage(environment));
    }

    /// Returns the number of requests for which the router has no result yet.
    pub fn count_pending_requests(&self) -> u64 {
        self.router.get_metrics().pending_count
    }

    /// An error stops the process.
    pub fn handle_input(
        &mut self,
        input: ProcessInput,
        environment: &mut Environment,
    ) -> Result<(), StopCause> {
        let now = self.read_now(environment);
        match input {
            ProcessInput::Message(sender, message) => self.router.handle_message(now, sender, message),
            ProcessInput::Disconnect(peer) => {
                for host in self.replicas.values_mut() {
                    host.push_input(ReplicaInput::PeerDisconnected(peer), environment);
                }
                self.catalog.iter().for_each(|catalog| catalog.handle_peer_disconnected(peer));
                self.router.handle_peer_disconnected(now, peer);
            }
            ProcessInput::SendControlMessage(peer, message) => {
                let message = encode_control_message(&message);
                environment.send_message(self.id.node, peer, MessagePriority::Normal, message);
            }
            ProcessInput::Submit(Submissions { submissions, timeout, sink }) => {
                for Submission { tag, request } in submissions {
                    self.router.submit_request(
                        now,
                        Caller(sink.clone(), tag),
                        request,
                        timeout.as_micros() as u64,
                    );
                }
            }
            ProcessInput::RouterTimer(timer_us) if timer_us == self.router_timer_us => {
                self.router_timer_us = u64::MAX;
                self.router.handle_timeout(now);
            }
            ProcessInput::RouterTimer(_) => {}
            ProcessInput::ReplicaTimer(key, timer_us) => {
                if let Some(host) = self.find_host(key).filter(|host| host.timer_us == timer_us) {
                    host.timer_us = u64::MAX;
                    self.run_turn(key, now, environment)?;
                }
            }
            ProcessInput::RunTurn(key) => self.run_turn(key, now, environment)?,
            ProcessInput::RunJob(key, job) => self.run_job(key, job, environment),
            ProcessInput::FinishJob(key, result) => {
                self.push_input(key, ReplicaInput::JobFinished(result), environment)
            }
            ProcessInput::FinishSync => {
                for (key, write_id) in self.log.finish_sync(environment)? {
                    self.push_input(key, ReplicaInput::LogDurable(write_id), environment);
                }
            }
            ProcessInput::RunMaintenance => self.run_maintenance(environment),
            ProcessInput::SampleNode(sender) => drop(sender.send(self.sample_node())),
            ProcessInput::ApplyTopology => {
                self.load_topology(environment);
                self.apply_topology(environment)?;
            }
        }
        Ok(self.perform_router_outputs(now, environment)?)
    }

    fn read_now(&self, environment: &Environment) -> Now {
        self.clock.lock().read_now(environment.time_us)
    }

    /// Returns the virtual time until the monotonic clock reaches `deadline_us`.
    fn convert_deadline(&self, now: Now, deadline_us: u64) -> u64 {
        self.clock.lock().convert_duration(deadline_us.saturating_sub(now.monotonic_us)).max(MIN_TURN_US)
    }

    fn find_host(&mut self, key: ReplicaKey) -> Option<&mut ReplicaHost> {
        self.replicas.get_mut(&key.shard).filter(|host| host.key == key)
    }

    fn push_input(&mut self, key: ReplicaKey, input: ReplicaInput, environment: &mut Environment) {
        if let Some(host) = self.find_host(key) {
            host.push_input(input, environment);
        }
    }

    fn perform_router_outputs(
        &mut self,
        now: Now,
        environment: &mut Environment,
    ) -> Result<(), StorageError> {
        for output in self.router.take_outputs() {
            let (shard, input) = match output {
                RouterOutput::Send(peer, message) => {
                    environment.send_message(self.id.node, peer, MessagePriority::Normal, message);
                    continue;
                }
                RouterOutput::ControlMessage(sender, message) => {
                    if let Some(catalog) = &self.catalog {
                        catalog.handle_control_message(sender, message);
                    }
                    continue;
                }
                RouterOutput::Result(caller, result) => {
                    caller.deliver_result(result);
                    continue;
                }
                RouterOutput::Request(address, request) => {
                    self.catalog_request_count += u64::from(request.route.shard == ShardId::CATALOG);
                    (request.route.shard, ReplicaInput::Request(address, request))
                }
                RouterOutput::LeaderQuery(shard) => {
                    (shard, ReplicaInput::Call(Box::new(Replica::handle_leader_query)))
                }
                RouterOutput::ReplicaMessage(sender, shard, message) => {
                    if should_open_replica(&message)
                        && self.catalog.as_ref().is_none_or(|catalog| catalog.permits_replica(shard))
                    {
                        self.open_replica(shard, None, Some(sender), environment)?;
                    }
                    (shard, ReplicaInput::Message(sender, message))
                }
            };
            if let Some(host) = self.replicas.get_mut(&shard) {
                host.push_input(input, environment);
            }
        }
        if let Some(deadline_us) = self.router.get_next_deadline_us()
            && let delay_us = self.convert_deadline(now, deadline_us)
            && environment.time_us + delay_us < self.router_timer_us
        {
            self.router_timer_us = environment.time_us + delay_us;
            environment.schedule_input(delay_us, self.id, ProcessInput::RouterTimer(self.router_timer_us));
        }
        Ok(())
    }

    fn run_turn(
        &mut self,
        key: ReplicaKey,
        now: Now,
        environment: &mut Environment,
    ) -> Result<(), StopCause> {
        let Some(host) = self.replicas.get_mut(&key.shard).filter(|host| host.key == key) else {
            return Ok(());
        };
        if environment.time_us < host.stalled_until_us {
            host.set_timer(host.stalled_until_us - environment.time_us, environment);
            return Ok(());
        }
        let outputs = host.run_turn(now, &*self.store, environment)?;
        for batch in std::mem::take(&mut environment.auditor.get_shard(key.shard).move_batches) {
            if let Some(step) = environment.auditor.moves.record_batch(batch) {
                environment.coverage.record_path(step);
                environment.draw_transition_fault(key.shard, self.id.node);
            }
        }
        let deadline_us = host.replica.get_next_deadline_us();
        let delay_us = self.convert_deadline(now, deadline_us);
        self.find_host(key).expect("the replica has just run").set_timer(delay_us, environment);
        Ok(outputs
            .into_iter()
            .try_for_each(|output| self.perform_replica_output(key, now, output, environment))?)
    }

    fn perform_replica_output(
        &mut self,
        key: ReplicaKey,
        now: Now,
        output: ReplicaOutput,
        environment: &mut Environment,
    ) -> Result<(), StorageError> {
        match output {
            ReplicaOutput::Send { to, priority, message } => {
                environment.send_message(
                    self.id.node,
                    to,
                    priority,
                    encode_replica_message(key.shard, &message),
                );
            }
            ReplicaOutput::AppendLog { write_id, records, needs_sync } => {
                self.log.submit_records(records, needs_sync.then_some((key, write_id)), environment)?;
            }
            ReplicaOutput::Replies(replies) => {
                for (address, reply) in replies {
                    self.router.handle_replica_reply(now, address, reply);
                }
            }
            ReplicaOutput::RunJob(job) => {
                let delay_us = environment.random.random_range(0..=environment.config.max_job_delay_us);
                environment.schedule_input(delay_us, self.id, ProcessInput::RunJob(key, job));
            }
            ReplicaOutput::GroupChanged { term, leader, members } => {
                let mut led_shards = self.placement_host.led_shards.lock();
                led_shards.remove(&key.shard);
                led_shards.extend((leader == Some(self.id.node)).then_some(key.shard));
                self.router.set_local_group(now, key.shard, term, leader, members);
            }
            ReplicaOutput::DriveMove(assignment) => {
                let driver = self.move_driver.clone();
                let task = async move { driver.drive_move(assignment).await };
                environment.executor.spawn_task(Some(self.id.node), task.boxed_local());
            }
            ReplicaOutput::Removed => {
                self.close_replica(key.shard, environment);
                environment.coverage.record_path(RarePath::ReplicaRemoved);
            }
        }
        Ok(())
    }

    fn run_job(&mut self, key: ReplicaKey, job: Job, environment: &mut Environment) {
        let kind = job.get_kind();
        let start_us = match self.job_faults.remove(&kind) {
            Some(JobFault::DropNext) => return,
            Some(JobFault::StallNext(end_us)) => end_us,
            Some(fault @ JobFault::StallAll(end_us)) if environment.time_us < end_us => {
                self.job_faults.insert(kind, fault);
                end_us
            }
            _ => 0,
        };
        let delay_us = environment.random.random_range(0..=environment.config.max_job_delay_us);
        if environment.time_us < start_us {
            let delay_us = start_us - environment.time_us + delay_us;
            return environment.schedule_input(delay_us, self.id, ProcessInput::RunJob(key, job));
        }
        if kind == JobKind::Read {
            environment.coverage.record_path(RarePath::FollowerRead);
        }
        environment.schedule_input(delay_us, self.id, ProcessInput::FinishJob(key, job.run()));
    }

    fn run_maintenance(&mut self, environment: &mut Environment) {
        for shard in self.log.get_reader().get_pinning_shards() {
            environment.coverage.record_path(RarePath::LogPinned);
            if let Some(host) = self.replicas.get_mut(&shard) {
                host.push_input(
                    ReplicaInput::Call(Box::new(|replica, _| replica.request_compaction())),
                    environment,
                );
            }
        }
        environment.schedule_input(MAINTENANCE_INTERVAL_US, self.id, ProcessInput::RunMaintenance);
    }

    /// Opens the replica of `shard` unless it is open. `sender` is a node that has a replica of it.
    fn open_replica(
        &mut self,
        shard: ShardId,
        recovered: Option<RecoveredShard>,
        sender: Option<NodeId>,
        environment: &mut Environment,
    ) -> Result<(), StorageError> {
        if self.replicas.contains_key(&shard) {
            return Ok(());
        }
        self.load_topology(environment);
        let record = self.topology.shards.get(&shard);
        if record.is_some_and(|record| environment.auditor.record_shard(record)) {
            environment.fault_model.extend_damage(shard);
        }
        let (founders, peers) =
            (self.topology.get_founders(shard), self.topology.list_replica_peers(shard, sender));

        let pairs = peers.iter().flat_map(|&from| peers.iter().map(move |&to| (from, to)));
        let max_one_way_us =
            pairs.map(|(from, to)| environment.network.get_one_way_us(from, to)).max().unwrap_or(0);
        let template = environment.config.replica.clone();
        let timing = Timing {
            stall_timeout_us: template.timing.stall_timeout_us,
            reset_member_timeout_us: template.timing.reset_member_timeout_us,
            silent_member_timeout_us: template.timing.silent_member_timeout_us,
            ..Timing::for_round_trip(Duration::from_micros(2 * max_one_way_us))
        };
        let seed = environment.random.random();
        let config = ReplicaConfig { shard, node: self.id.node, disk: self.disk, seed, timing, ..template };

        let log_audit = LogAudit::new(
            self.id.node,
            shard,
            recovered.as_ref(),
            &self.log.get_reader(),
            environment.auditor.get_shard(shard),
        )?;
        let (store, reader, budget) = (self.store.clone(), self.log.get_reader(), self.budget.clone());
        let now = self.read_now(environment);
        let replica = Replica::open(config, founders, &peers, recovered, store, reader, budget, now)?;
        self.opened_count += 1;
        self.opened_shards.insert(shard);
        let mut host =
            ReplicaHost::new(ReplicaKey { shard, instance: self.opened_count }, self.id, replica, log_audit);
        tracing::debug!(%shard, status = ?host.status, "opened a replica");
        host.set_timer(0, environment);
        self.replicas.insert(shard, host);
        Ok(())
    }

    fn load_topology(&mut self, environment: &Environment) {
        if let Some(catalog) = &self.catalog {
            self.topology = catalog.get_topology();
        }
        for (shard, members) in &environment.announced_members {
            let record =
                Arc::make_mut(&mut self.topology).shards.get_mut(shard).expect("the shard is founded");
            record.members.clone_from(members);
        }
    }

    /// Tells the router about the nodes and shards, and opens each replica of which this node is a member.
    fn apply_topology(&mut self, environment: &mut Environment) -> Result<(), StorageError> {
        let (topology, node) = (self.topology.clone(), self.id.node);
        topology.configure_router(node, &mut self.router);
        for record in topology.shards.values() {
            match record.select_replica_action(node) {
                ReplicaAction::Open => self.open_replica(record.id, None, None, environment)?,
                ReplicaAction::Discard => {
                    environment.auditor.record_shard(record);
                    if self.replicas.contains_key(&record.id) {
                        self.close_replica(record.id, environment);
                        self.log.submit_records(
                            vec![LogRecord::Remove { shard: record.id }],
                            None,
                            environment,
                        )?;
                    }
                }
                ReplicaAction::AddPeers => {
                    if let Some(host) = self.replicas.get_mut(&record.id) {
                        host.replica.add_peers(&record.members);
                    }
                }
            }
        }
        Ok(())
    }

    fn close_replica(&mut self, shard: ShardId, environment: &mut Environment) {
        self.router.remove_local_group(shard);
        self.placement_host.led_shards.lock().remove(&shard);
        self.replicas.remove(&shard).inspect(|host| host.record_coverage(environment));
        environment.fault_model.record_absence(shard, self.id, environment.auditor.get_shard(shard));
    }

    fn sample_node(&mut self) -> NodeSample {
        let leaders = self.replicas.iter_mut().filter(|(_, host)| host.status.role == Role::Leader);
        let shards = leaders.filter_map(|(&shard, host)| {
            let databases = host.replica.take_database_loads()?.into_iter().map(|load| DatabaseSample {
                database: load.database,
                request_count: load.request_count,
                size_bytes: load.size_bytes,
                feed_bytes: load.feed_bytes,
            });
            Some(ShardSample { shard, size_bytes: 0, databases: databases.collect() })
        });
        NodeSample { disk: self.disk, spare_bytes: u64::MAX, used_cores: 0.0, shards: shards.collect() }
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
            let placement = async move { catalog.run_placement(id.node, config, host).await };
            environment.executor.spawn_task(Some(id.node), placement.boxed_local());
        }
        environment
            .executor
            .spawn_task(Some(id.node), async move { catalog.run_replication().await }.boxed_local());
    }
}
