//! The node cores, disks and network of one shard, in virtual time.
//!
//! Every commit adds 1 to one counter, so its result must equal its sequence number. The cluster checks that on
//! every reply, and that no sequence number has two requests, no term has two leaders, and no strong read is stale.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use kuroshio_admission::{DiskBudget, DiskSpace, NodeBudget};
use kuroshio_catalog::{ShardPurpose, ShardRecord, ShardState, Survive, Topology};
use kuroshio_core::*;
use kuroshio_proto::*;
use kuroshio_replica::*;
use kuroshio_storage::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const SHARD: ShardId = ShardId::new(RegionId(0), 1);
const DATABASE: DatabaseId = DatabaseId::FIRST_TENANT;
pub const MS: u64 = 1_000;
pub const SECOND: u64 = 1_000_000;
const EPOCH_MS: u64 = 1_800_000_000_000;

/// The cause of a node's pause, which determines its answer to a liveness probe.
#[derive(Debug, Clone, Copy)]
pub enum PauseKind {
    /// No thread runs, so a probe waits for the end of the pause.
    DescheduledProcess,
    BlockedTurn,
    ComputingTurn,
}

enum Event {
    Message(usize, Bytes),
    Disconnect(usize),
    LeaderQuery,
    FinishProbe(LivenessProbe, PeerLiveness),
    Sync(Option<(Arc<ShardHandle>, u64)>),
    RunJob(Arc<ShardHandle>, Job),
    FinishJob(Arc<ShardHandle>, JobResult),
    Request(u64, ShardRequest),
}

#[derive(Clone)]
pub struct DiskImage {
    pub log: FileSystemImage,
    pub store: MemoryStoreImage,
}

struct Process {
    log: Log,
    core: NodeCore,
    shard_loop: Option<ShardLoop>,
    last_sync_us: u64,
}

pub const DISK_RESERVE_BYTES: u64 = 64 << 20;

impl Node {
    /// Reports a measurement of the disk. Later writes count against it in full.
    pub fn set_free_disk_bytes(&self, free_bytes: u64) {
        self.disk_budget.set_space(DiskSpace::new(free_bytes, DISK_RESERVE_BYTES));
    }
}

pub struct Node {
    disk: DiskId,
    file_system: MemoryFileSystem,
    pub store: Arc<MemoryStore>,
    process: Option<Process>,
    pub budget: Arc<NodeBudget>,
    pub disk_budget: Arc<DiskBudget>,
    pub fsync_us: u64,
    pub job_durations_us: BTreeMap<JobKind, u64>,
    /// Whether each started apply had slack.
    pub apply_slacks: Vec<bool>,
    /// Whether scans report progress while they run.
    pub are_scans_progressing: bool,
    pub paused_until_us: u64,
    pub pause_kind: PauseKind,
    pub clock_offset_ms: i64,
    /// The rate of each connection from this node. There is one per receiver and priority.
    pub link_bytes_per_s: u64,
    /// The time at which each of those connections has sent its queue.
    pub link_idle_times_us: BTreeMap<(usize, MessagePriority), u64>,
}

pub struct Cluster {
    pub time_us: u64,
    pub random: StdRng,
    pub nodes: Vec<Node>,
    view: TopologyView,
    pub adjust_config: fn(&mut ReplicaConfig),
    /// The events by time and serial number, each with the node that it happens on.
    events: BTreeMap<(u64, u64), (usize, Event)>,
    serial_number: u64,
    pub round_trip_us: u64,
    pub jitter_us: u64,
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    /// The senders and receivers between which messages are lost.
    pub blocked_links: BTreeSet<(usize, usize)>,
    /// Every message with its sender and receiver, if recording is on.
    pub recorded_messages: Option<Vec<(usize, usize, Bytes)>>,
    pub is_checking_history: bool,
    pub clock_state: ClockState,
    /// The replies in order of arrival, by token.
    pub replies: Vec<(u64, ShardReply)>,
    commit_ids: BTreeMap<u64, u64>,
    /// For each strong read, the highest sequence number that was acknowledged before it.
    read_minimums: BTreeMap<u64, u64>,
    /// The request that took each acknowledged sequence number.
    pub acknowledged: BTreeMap<u64, u64>,
    leaders: BTreeMap<u64, NodeId>,
}

pub fn get_node_id(index: usize) -> NodeId {
    NodeId(index as u32)
}

pub fn build_read(consistency: Consistency) -> Operation {
    Operation::Read(ReadRequest {
        keys: vec![key!["counter"]],
        ranges: Vec::new(),
        consistency,
        paging: kuroshio_proto::Paging::Standard,
        ..ReadRequest::default()
    })
}

pub fn decode_result(reply: &ShardReply) -> Option<OperationResult> {
    if let ShardReply::Done(result) = reply { Some(codec::decode(result).unwrap()) } else { None }
}

/// Makes an idle shard send heartbeats, and notice delays, as a busy one does.
pub fn disable_quiescence(config: &mut ReplicaConfig) {
    config.timing.quiescent_interval_us = 0;
}

/// Makes the log short, so that a follower that lags needs a snapshot of many chunks.
pub fn shorten_log(config: &mut ReplicaConfig) {
    config.flush_interval_us = 200 * MS;
    config.log_retention_bytes = 1_000;
    config.entry_cache_bytes = 300;
    config.snapshot_chunk_bytes = 512;
    config.max_snapshot_bytes_per_s = 200_000;
}

fn build_view(founder_count: usize) -> TopologyView {
    let record = ShardRecord {
        id: SHARD,
        survive: Survive::Zone,
        purpose: ShardPurpose::Shared,
        state: ShardState::Stable,
        founders: (0..founder_count).map(|index| (get_node_id(index), DiskId(index as u64))).collect(),
        members: (0..founder_count).map(get_node_id).collect(),
        departing_nodes: Vec::new(),
        revision: 0,
    };
    TopologyView::from_topology(Arc::new(Topology {
        shards: [(SHARD, record)].into(),
        ..Topology::default()
    }))
}

impl Cluster {
    /// Starts `founder_count` founders and two spare nodes, and creates the database.
    pub fn start(founder_count: usize, adjust_config: fn(&mut ReplicaConfig)) -> Self {
        Self::start_with(1, founder_count, 200, adjust_config)
    }

    pub fn start_with(
        seed: u64,
        founder_count: usize,
        round_trip_us: u64,
        adjust_config: fn(&mut ReplicaConfig),
    ) -> Self {
        let build_node = |index| Node {
            disk: DiskId(index as u64),
            file_system: MemoryFileSystem::new(seed),
            store: Arc::new(MemoryStore::new()),
            process: None,
            fsync_us: 8 * MS,
            job_durations_us: BTreeMap::new(),
            apply_slacks: Vec::new(),
            are_scans_progressing: false,
            paused_until_us: 0,
            pause_kind: PauseKind::DescheduledProcess,
            budget: NodeBudget::new(256 << 20),
            disk_budget: Arc::default(),
            clock_offset_ms: 0,
            link_bytes_per_s: u64::MAX,
            link_idle_times_us: BTreeMap::new(),
        };
        let mut cluster = Self {
            time_us: 0,
            random: StdRng::seed_from_u64(seed),
            nodes: (0..founder_count + 2).map(build_node).collect(),
            view: build_view(founder_count),
            adjust_config,
            events: BTreeMap::new(),
            serial_number: 0,
            round_trip_us,
            jitter_us: 0,
            loss_probability: 0.0,
            duplicate_probability: 0.0,
            blocked_links: BTreeSet::new(),
            recorded_messages: None,
            is_checking_history: true,
            clock_state: ClockState::Undisputed,
            replies: Vec::new(),
            commit_ids: BTreeMap::new(),
            read_minimums: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            leaders: BTreeMap::new(),
        };
        (0..cluster.nodes.len()).for_each(|index| cluster.start_node(index));
        cluster
            .call_leader(&Operation::Configure { revision: 1, settings: DatabaseSettings::default() })
            .unwrap();
        cluster.wait_until_ready(&Vec::from_iter(0..founder_count));
        cluster
    }

    pub fn get_now(&self, index: usize) -> Now {
        let wall_ms = (EPOCH_MS + self.time_us / MS).saturating_add_signed(self.nodes[index].clock_offset_ms);
        Now { monotonic_us: self.time_us, wall_ms, state: self.clock_state, ..Now::default() }
    }

    pub fn start_node(&mut self, index: usize) {
        let options = LogOptions { segment_bytes: 64 << 10, ..LogOptions::default() };
        let (node, adjust_config, round_trip_us) =
            (&mut self.nodes[index], self.adjust_config, self.round_trip_us);
        let (log, shards) = Log::open(Arc::new(node.file_system.clone()), options).unwrap();
        let mut config = CoreConfig::new(get_node_id(index), node.disk, 0);
        let disk_budget = node.disk_budget.clone();
        config.adjust_replica_config = Box::new(move |config| {
            config.disk_budget = disk_budget.clone();
            config.timing = Timing::for_round_trip(Duration::from_micros(round_trip_us));
            adjust_config(config);
        });
        let core = NodeCore::new(config, node.store.clone(), log.get_reader(), node.budget.clone());
        node.process = Some(Process { log, core, shard_loop: None, last_sync_us: 0 });
        let view = self.view.clone();
        self.update_core(index, |core, now, outputs| {
            core.restore_shards(shards, view.clone(), outputs);
            core.apply_topology(now, view, outputs);
        });
    }

    /// Cuts the node's power, which its peers do not notice.
    pub fn power_off(&mut self, index: usize) {
        self.events.retain(|_, (node, event)| *node != index || matches!(event, Event::Message(..)));
        let node = &mut self.nodes[index];
        (node.process, node.paused_until_us) = (None, 0);
        node.file_system.simulate_power_loss();
        node.store.simulate_crash_with_partial_flush();
    }

    /// Stops the node and resets its connections.
    pub fn kill_node(&mut self, index: usize) {
        self.power_off(index);
        for peer in (0..self.nodes.len()).filter(|&peer| peer != index) {
            self.schedule_event(self.round_trip_us / 2, peer, Event::Disconnect(index));
        }
    }

    pub fn restart_node(&mut self, index: usize) {
        self.kill_node(index);
        self.start_node(index);
    }

    pub fn copy_disk(&self, index: usize) -> DiskImage {
        DiskImage {
            log: self.nodes[index].file_system.take_image(),
            store: self.nodes[index].store.take_image(),
        }
    }

    /// Stops the node and replaces the content of its disk.
    pub fn restore_disk(&mut self, index: usize, image: DiskImage) {
        self.kill_node(index);
        self.nodes[index].file_system = MemoryFileSystem::from_image(image.log, self.random.random());
        self.nodes[index].store =
            Arc::new(MemoryStore::from_image(image.store, MemoryStoreOptions::default()));
    }

    pub fn erase_disk(&mut self, index: usize) {
        self.restore_disk(index, DiskImage { log: Default::default(), store: Default::default() });
        self.nodes[index].disk = DiskId(self.random.random());
    }

    pub fn isolate_node(&mut self, index: usize) {
        self.blocked_links.extend((0..self.nodes.len()).flat_map(|peer| [(index, peer), (peer, index)]));
    }

    pub fn is_running(&self, index: usize) -> bool {
        self.nodes[index].process.is_some()
    }

    pub fn find_replica(&self, index: usize) -> Option<&Replica> {
        self.nodes[index].process.as_ref()?.shard_loop.as_ref().map(ShardLoop::get_replica)
    }

    pub fn get_status(&self, index: usize) -> ReplicaStatus {
        self.find_replica(index).unwrap().get_status()
    }

    pub fn get_metrics(&self, index: usize) -> ReplicaMetrics {
        self.find_replica(index).unwrap().get_metrics()
    }

    /// Returns the node that leads in the highest term.
    pub fn find_leader(&self) -> Option<usize> {
        let is_leader = |&index: &usize| {
            self.find_replica(index).is_some_and(|replica| replica.get_role() == Role::Leader)
        };
        (0..self.nodes.len()).filter(is_leader).max_by_key(|&index| self.get_status(index).term)
    }

    fn schedule_event(&mut self, delay_us: u64, index: usize, event: Event) {
        self.serial_number += 1;
        self.events.insert((self.time_us + delay_us, self.serial_number), (index, event));
    }

    /// Returns the time after which the connection has sent a message of `message_bytes`.
    fn queue_message(
        &mut self,
        from: usize,
        to: usize,
        priority: MessagePriority,
        message_bytes: usize,
    ) -> u64 {
        let node = &mut self.nodes[from];
        let idle_us = node.link_idle_times_us.entry((to, priority)).or_default();
        *idle_us = self.time_us.max(*idle_us) + message_bytes as u64 * SECOND / node.link_bytes_per_s;
        *idle_us - self.time_us
    }

    pub fn deliver_message(&mut self, from: usize, to: usize, message: Bytes) {
        self.deliver_message_after(0, from, to, message);
    }

    fn deliver_message_after(&mut self, queue_delay_us: u64, from: usize, to: usize, message: Bytes) {
        let delay_us = queue_delay_us + self.round_trip_us / 2 + self.random.random_range(0..=self.jitter_us);
        self.schedule_event(delay_us, to, Event::Message(from, message));
    }

    /// Passes an input to the node's replica, and performs its outputs.
    pub fn call_replica(&mut self, index: usize, call: impl FnOnce(&mut Replica, Now) + Send + 'static) {
        self.update_core(index, |core, _, outputs| {
            core.send_shard_input(SHARD, ShardInput::from_call(call), outputs)
        });
    }

    /// Passes an input to the node's core, and performs its outputs. A woken replica runs at once.
    fn update_core(&mut self, index: usize, update: impl FnOnce(&NodeCore, Now, &mut Outputs)) {
        let (now, mut outputs, mut is_woken) = (self.get_now(index), Outputs::default(), false);
        let Some(process) = &self.nodes[index].process else { return };
        update(&process.core, now, &mut outputs);
        for output in outputs.into_outputs() {
            is_woken |= matches!(output, NodeOutput::WakeShard(_));
            self.perform_output(index, output);
        }
        if is_woken {
            self.run_turn(index);
        }
    }

    /// The tests take the place of the routers, so they see every reply of the replica.
    fn run_turn(&mut self, index: usize) {
        let (now, mut inputs, mut replica_outputs) = (self.get_now(index), Vec::new(), Vec::new());
        let Some(Process { shard_loop: Some(shard_loop), .. }) = &mut self.nodes[index].process else {
            return;
        };
        let handle = shard_loop.get_handle().clone();
        handle.take_inputs(&mut inputs);
        shard_loop.run_turn(now, &mut inputs, &mut replica_outputs).unwrap();
        for output in &mut replica_outputs {
            match *output {
                ReplicaOutput::Replies(ref mut replies) => {
                    for (address, reply) in replies.drain(..) {
                        self.check_reply(address.token, &reply);
                        self.replies.push((address.token, reply));
                    }
                }
                ReplicaOutput::GroupChanged { term, leader: Some(leader), .. }
                    if self.is_checking_history =>
                {
                    assert_eq!(
                        *self.leaders.entry(term).or_insert(leader),
                        leader,
                        "term {term} has two leaders"
                    );
                }
                _ => {}
            }
        }
        let mut is_removed = false;
        self.update_core(index, |core, now, outputs| {
            is_removed = core.handle_replica_outputs(now, &handle, &mut replica_outputs, outputs).is_break();
        });
        if let Some(shard_loop) =
            self.nodes[index].process.as_mut().unwrap().shard_loop.take_if(|_| is_removed)
        {
            self.update_core(index, |core, now, outputs| core.close_shard(now, shard_loop, outputs));
        }
    }

    fn send_message(&mut self, from: usize, to: usize, priority: MessagePriority, message: Bytes) {
        self.recorded_messages
            .iter_mut()
            .for_each(|messages| messages.push((from, to, message.to_vec().into())));
        if to < self.nodes.len()
            && !self.blocked_links.contains(&(from, to))
            && !self.random.random_bool(self.loss_probability)
        {
            if self.random.random_bool(self.duplicate_probability) {
                let delay_us = self.random.random_range(0..2 * SECOND);
                self.schedule_event(delay_us, to, Event::Message(from, message.to_vec().into()));
            }
            let delay_us = self.queue_message(from, to, priority, message.len());
            self.deliver_message_after(delay_us, from, to, message);
        }
    }

    fn perform_output(&mut self, index: usize, output: NodeOutput) {
        let now = self.get_now(index);
        let node = &mut self.nodes[index];
        let process = node.process.as_mut().unwrap();
        match output {
            NodeOutput::Send(to, priority, messages) => {
                messages
                    .into_iter()
                    .for_each(|message| self.send_message(index, to.0 as usize, priority, message));
            }
            NodeOutput::AppendLog { records, waiter } => {
                process.log.append_records(&records).unwrap();
                process.last_sync_us = process.last_sync_us.max(self.time_us + node.fsync_us);
                let delay_us = process.last_sync_us - self.time_us;
                self.schedule_event(delay_us, index, Event::Sync(waiter));
            }
            NodeOutput::RunJob(handle, job) => {
                node.apply_slacks.extend((job.get_kind() == JobKind::Apply).then(|| job.has_slack()));
                let duration_us = node.job_durations_us.get(&job.get_kind()).copied().unwrap_or(200);
                let (progress_count, increment) = (AtomicU64::new(0), node.are_scans_progressing.into());
                job.set_progress_probe(move || progress_count.fetch_add(increment, Ordering::Relaxed));
                self.schedule_event(duration_us, index, Event::RunJob(handle, job));
            }
            NodeOutput::ProbeLiveness(_, probe) => self.probe_liveness(index, probe),
            NodeOutput::OpenShard(opening) => {
                process.shard_loop =
                    Some(process.core.open_shard(now, *opening, self.random.random()).unwrap());
            }
            _ => {}
        }
    }

    fn probe_liveness(&mut self, index: usize, probe: LivenessProbe) {
        let peer = probe.node.0 as usize;
        let is_reachable = self.is_running(peer)
            && self.round_trip_us < probe.timeout_us
            && ![(index, peer), (peer, index)].iter().any(|link| self.blocked_links.contains(link));
        let pause_us = self.nodes[peer].paused_until_us.saturating_sub(self.time_us);
        let (delay_us, result) = match self.nodes[peer].pause_kind {
            _ if !is_reachable => (probe.timeout_us, PeerLiveness::Silent),
            _ if pause_us == 0 => (self.round_trip_us, PeerLiveness::Inconclusive),
            PauseKind::DescheduledProcess if pause_us + self.round_trip_us < probe.timeout_us => {
                (pause_us + self.round_trip_us, PeerLiveness::Inconclusive)
            }
            PauseKind::DescheduledProcess => (probe.timeout_us, PeerLiveness::Silent),
            PauseKind::BlockedTurn => (self.round_trip_us, PeerLiveness::Busy(1)),
            PauseKind::ComputingTurn => (self.round_trip_us, PeerLiveness::Busy(self.time_us)),
        };
        self.schedule_event(delay_us, index, Event::FinishProbe(probe, result));
    }

    fn check_reply(&mut self, token: u64, reply: &ShardReply) {
        match decode_result(reply).filter(|_| self.is_checking_history) {
            Some(Ok(Response::Outcome(outcome))) => {
                let (sequence, id) = (outcome.get_sequence(), self.commit_ids[&token]);
                let Outcome::Committed(commit) = outcome else {
                    panic!("request {id} was rejected: {outcome:?}")
                };
                assert_eq!(commit.results[0], MutationResult::Value(Value::Int(sequence as i64)));
                assert_eq!(
                    *self.acknowledged.entry(sequence).or_insert(id),
                    id,
                    "sequence {sequence} was reused"
                );
            }
            Some(Ok(Response::Read(read))) => {
                let counter = read.entries[0].as_ref().map_or(Value::Int(0), |entry| entry.value.clone());
                assert_eq!(counter, Value::Int(read.sequence as i64));
                let minimum = self.read_minimums.remove(&token).unwrap_or(0);
                assert!(
                    read.sequence >= minimum,
                    "a strong read returned {}, expected at least {minimum}",
                    read.sequence
                );
            }
            _ => {}
        }
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let Some(process) = &mut self.nodes[index].process else { return };
        match event {
            Event::Message(from, message) => self.update_core(index, |core, now, outputs| {
                // The copy ends the sender's `TransitGuard`, whatever the receiver retains.
                core.handle_messages(now, get_node_id(from), vec![message.to_vec().into()], outputs);
            }),
            Event::Disconnect(peer) => {
                self.update_core(index, |core, now, outputs| {
                    core.handle_disconnect(now, get_node_id(peer), outputs)
                });
            }
            Event::LeaderQuery => self.call_replica(index, Replica::handle_leader_query),
            Event::FinishProbe(probe, result) => {
                self.call_replica(index, move |replica, now| replica.handle_probe_result(now, probe, result))
            }
            Event::Sync(waiter) => {
                process.log.sync_records().unwrap();
                if let Some((handle, write_id)) = waiter {
                    self.update_core(index, |_, _, outputs| {
                        handle.send_input(ShardInput::LogDurable(write_id), outputs)
                    });
                }
            }
            Event::RunJob(handle, job) => {
                self.schedule_event(100, index, Event::FinishJob(handle, job.perform_work()))
            }
            Event::FinishJob(handle, result) => {
                self.update_core(index, |_, _, outputs| {
                    handle.send_input(ShardInput::JobFinished(result), outputs)
                });
            }
            Event::Request(token, request) => {
                let input = ShardInput::Requests(
                    u64::MAX,
                    vec![(ReplyAddress { node: get_node_id(index), token }, request.into())],
                );
                self.update_core(index, |core, _, outputs| core.send_shard_input(SHARD, input, outputs));
            }
        }
    }

    /// Runs until `condition` holds or `timeout_us` has elapsed, and returns whether it holds.
    pub fn run_until(&mut self, timeout_us: u64, condition: impl Fn(&Self) -> bool) -> bool {
        let end_us = self.time_us + timeout_us;
        let mut wake_count = 0;
        while !condition(self) {
            let timers = self.nodes.iter().enumerate().filter_map(|(index, node)| {
                let shard_loop = node.process.as_ref()?.shard_loop.as_ref()?;
                Some((shard_loop.get_next_deadline_us().max(node.paused_until_us), index))
            });
            let (timer_us, timer_index) = timers.min().unwrap_or((u64::MAX, 0));
            let event_us = self.events.keys().next().map_or(u64::MAX, |key| key.0);
            if timer_us.min(event_us) > end_us {
                self.time_us = end_us;
                return false;
            }
            wake_count = if timer_us.min(event_us) > self.time_us { 0 } else { wake_count };
            self.time_us = self.time_us.max(timer_us.min(event_us));
            if timer_us <= event_us {
                wake_count += 1;
                assert!(wake_count < 1_000, "the deadline of node {timer_index} does not advance");
                self.run_turn(timer_index);
            } else if let Some((_, (index, event))) = self.events.pop_first() {
                match self.nodes[index].paused_until_us.saturating_sub(self.time_us) {
                    0 => self.handle_event(index, event),
                    delay_us => self.schedule_event(delay_us, index, event),
                }
            }
        }
        true
    }

    pub fn run_for(&mut self, duration_us: u64) {
        self.run_until(duration_us, |_| false);
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        assert!(self.run_until(120 * SECOND, condition), "timeout: {}", self.describe_replicas());
    }

    fn describe_replicas(&self) -> String {
        let describe_replica =
            |index| format!("\n{index}: {:?}", self.find_replica(index).map(Replica::get_status));
        (0..self.nodes.len()).map(describe_replica).collect()
    }

    /// Returns whether exactly `voters` are members, and each is ready and knows it.
    pub fn is_ready(&self, voters: &[usize]) -> bool {
        let expected: BTreeSet<NodeId> = voters.iter().copied().map(get_node_id).collect();
        voters.iter().all(|&index| {
            self.find_replica(index).map(Replica::get_status).is_some_and(|status| {
                status.is_ready
                    && status.members.len() == voters.len()
                    && BTreeSet::from_iter(status.voters) == expected
            })
        })
    }

    #[track_caller]
    pub fn wait_until_ready(&mut self, voters: &[usize]) {
        self.wait_until(|cluster| cluster.is_ready(voters));
    }

    /// Sends `operation` to the node, and returns the token of its reply.
    pub fn send_request(&mut self, index: usize, operation: &Operation) -> u64 {
        let token = self.serial_number;
        if matches!(operation, Operation::Read(read) if read.consistency == Consistency::Strong) {
            self.read_minimums.insert(token, self.get_last_sequence());
        }
        let mut request = ShardRequest::new(Route { shard: SHARD, database: DATABASE }, operation);
        request.allows_follower |= matches!(operation, Operation::Read(_) | Operation::Changes(_));
        self.send_shard_request(index, request)
    }

    pub fn send_shard_request(&mut self, index: usize, request: ShardRequest) -> u64 {
        let token = self.serial_number;
        self.schedule_event(0, index, Event::Request(token, request));
        token
    }

    /// Sends a commit with the request id `id`, which also sets a key of its own.
    pub fn send_commit_with_id(&mut self, index: usize, id: u64) -> u64 {
        self.send_commit_with_value(index, id, Value::Int(1))
    }

    pub fn send_commit_with_value(&mut self, index: usize, id: u64, value: Value) -> u64 {
        let operation = CounterOperation::Add(1, Bounds { min: None, max: None, clamp: false });
        let mutations = vec![
            Mutation::Counter { key: key!["counter"], operation, expiry: None },
            Mutation::Set { key: key!["item", id as u32], value, expiry: None },
        ];
        let commit =
            Operation::new_commit(id.to_string().parse().unwrap(), Bundle { checks: Vec::new(), mutations });
        let token = self.send_request(index, &commit);
        self.commit_ids.insert(token, id);
        token
    }

    pub fn send_commit(&mut self, index: usize) -> u64 {
        self.send_commit_with_id(index, self.serial_number)
    }

    pub fn find_reply(&self, token: u64) -> Option<&ShardReply> {
        self.replies.iter().rev().find(|reply| reply.0 == token).map(|reply| &reply.1)
    }

    #[track_caller]
    pub fn wait_for_reply(&mut self, token: u64) -> ShardReply {
        self.wait_until(|cluster| cluster.find_reply(token).is_some());
        self.find_reply(token).unwrap().clone()
    }

    /// Calls `send` for each new leader until one gives a final answer.
    /// Acts as a router that has sent a request to a silent leader: after 40 ms it asks every node who leads.
    fn query_leader(&mut self) {
        if !self.run_until(40 * MS, |cluster| cluster.find_leader().is_some()) {
            for index in 0..self.nodes.len() {
                self.schedule_event(self.round_trip_us / 2, index, Event::LeaderQuery);
            }
        }
    }

    #[track_caller]
    fn retry_on_leader(&mut self, send: impl Fn(&mut Self, usize) -> u64) -> OperationResult {
        let end_us = self.time_us + 120 * SECOND;
        loop {
            assert!(self.time_us < end_us, "no leader answered: {}", self.describe_replicas());
            if self.find_leader().is_none() {
                self.query_leader();
            }
            self.wait_until(|cluster| cluster.find_leader().is_some());
            let leader = self.find_leader();
            self.replies.clear();
            let token = send(self, leader.unwrap());
            self.run_until(30 * SECOND, |cluster| {
                cluster.find_reply(token).is_some() || cluster.find_leader() != leader
            });
            if let Some(result) = self.find_reply(token).and_then(decode_result) {
                return result;
            }
        }
    }

    #[track_caller]
    pub fn call_leader(&mut self, operation: &Operation) -> OperationResult {
        self.retry_on_leader(|cluster, leader| cluster.send_request(leader, operation))
    }

    /// Commits one new request, and returns its outcome and its latency.
    #[track_caller]
    pub fn commit_once(&mut self) -> (Outcome, u64) {
        let (id, start_us) = (self.serial_number, self.time_us);
        match self.retry_on_leader(|cluster, leader| cluster.send_commit_with_id(leader, id)) {
            Ok(Response::Outcome(outcome)) => (outcome, self.time_us - start_us),
            result => panic!("the commit returned {result:?}"),
        }
    }

    #[track_caller]
    pub fn commit_many(&mut self, commit_count: usize) {
        for _ in 0..commit_count {
            self.commit_once();
        }
    }

    pub fn set_members(&mut self, revision: u64, nodes: &[usize]) -> OperationResult {
        let nodes = nodes.iter().copied().map(get_node_id).collect();
        self.call_leader(&Operation::Shard(ShardOperation::SetMembers { revision, nodes }))
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.acknowledged.keys().next_back().copied().unwrap_or(0)
    }

    pub fn list_store_items(&self, index: usize) -> Vec<(Table, Vec<u8>, Vec<u8>)> {
        let (view, mut items) = (self.nodes[index].store.take_snapshot(), Vec::new());
        for table in Table::ALL.into_iter().filter(|&table| table != Table::Replica) {
            let mut visit_item = |key: &[u8], value: &[u8]| {
                items.push((table, key.to_vec(), value.to_vec()));
                std::ops::ControlFlow::Continue(())
            };
            view.scan_range(table, &[], &[0xff], Direction::Forward, ReadMode::Blocking, &mut visit_item)
                .unwrap();
        }
        items
    }

    /// Checks that the shard commits after every acknowledged sequence number, and that `voters` reach equal stores.
    #[track_caller]
    pub fn assert_convergence(&mut self, voters: &[usize]) {
        self.wait_until_ready(voters);
        let last_sequence = self.get_last_sequence();
        assert!(self.commit_once().0.get_sequence() > last_sequence);
        self.wait_until(|cluster| {
            let last_index = cluster.find_leader().map(|leader| cluster.get_status(leader).last_index);
            cluster.is_ready(voters)
                && voters.iter().all(|&index| Some(cluster.get_status(index).applied_index) == last_index)
        });
        let expected = self.list_store_items(voters[0]);
        for &index in voters {
            assert!(
                self.list_store_items(index) == expected,
                "the stores of nodes {} and {index} differ",
                voters[0]
            );
        }
    }
}
