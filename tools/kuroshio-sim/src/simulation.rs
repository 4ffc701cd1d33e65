//! The event loop, and the queries through which scenarios observe the cluster.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use kuroshio_catalog::Catalog;
use kuroshio_feed::FeedHub;
use kuroshio_proto::{EntryPosition, NodeId, RegionId, ShardId};
use kuroshio_read_replica::ReadReplicaMetrics;
use kuroshio_replica::{ReplicaMetrics, ReplicaStatus, Role};
use kuroshio_routing::{Detour, RouterMetrics};
use kuroshio_storage::StateStore;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::environment::Environment;
use crate::event::Event;
use crate::fault::FaultSchedule;
use crate::handle::Command;
use crate::node::{Node, Process, ProcessInput};
use crate::{ClusterHandle, Coverage, RarePath, SimulationConfig, trace};

/// The time in which a cluster without faults must finish its work.
pub const LIVENESS_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The result of a task, once it has finished.
pub struct TaskResult<T>(Rc<Cell<Option<T>>>);

impl<T> TaskResult<T> {
    /// Removes the result, if there is one.
    pub fn take_result(&self) -> Option<T> {
        self.0.take()
    }
}

/// A cluster in virtual time. The same configuration, seed and calls always produce the same run.
pub struct Simulation {
    pub(crate) nodes: BTreeMap<NodeId, Node>,
    pub(crate) environment: Environment,
    pub(crate) fault_schedule: Option<FaultSchedule>,
    event_count: u64,
    digest: u64,
}

impl Simulation {
    /// Starts every node.
    pub fn new(config: SimulationConfig, seed: u64) -> Self {
        trace::set_current_time(0);
        let mut environment = Environment::new(config, seed);
        let mut nodes = BTreeMap::new();
        for spec in &environment.spec.clone().nodes {
            nodes.entry(spec.id).or_insert(Node::new(spec, &mut environment)).start_process(&mut environment);
        }
        Self { nodes, environment, fault_schedule: None, event_count: 0, digest: 0 }
    }

    /// Returns the handle through which tasks send requests and sleep.
    pub fn get_handle(&self) -> ClusterHandle {
        self.environment.handle.clone()
    }

    /// Returns the virtual time since the start.
    pub fn get_time_us(&self) -> u64 {
        self.environment.time_us
    }

    /// Returns the number of events so far, and a hash of their times and messages.
    pub fn get_digest(&self) -> (u64, u64) {
        (self.event_count, self.digest)
    }

    /// Returns the ids of all nodes that are not destroyed, in order.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().filter(|node| !self.environment.destroyed_nodes.contains(node)).collect()
    }

    /// Returns the nodes of `region`.
    pub fn list_region_nodes(&self, region: RegionId) -> Vec<NodeId> {
        self.nodes.keys().copied().filter(|node| node.get_region() == region).collect()
    }

    /// Returns the counters of the routers in the current process of `node`.
    pub fn get_router_metrics(&self, node: NodeId) -> RouterMetrics {
        self.nodes[&node]
            .process
            .as_ref()
            .map(|process| process.core.get_router_metrics())
            .unwrap_or_default()
    }

    /// Returns the totals of the read replicas in the current process of `node`.
    pub fn get_read_replica_metrics(&self, node: NodeId) -> ReadReplicaMetrics {
        self.nodes[&node]
            .process
            .as_ref()
            .map(|process| process.core.get_read_replica_metrics())
            .unwrap_or_default()
    }

    /// Returns the detours that `node` has recently used.
    pub fn list_detours(&self, node: NodeId) -> Vec<Detour> {
        let node = &self.nodes[&node];
        let now = node.clock.lock().read_now(self.get_time_us());
        node.process.iter().flat_map(|process| process.core.list_detours(now)).collect()
    }

    /// Returns the status of the replica of `shard` on `node`, if a process hosts one.
    pub fn get_status(&self, shard: ShardId, node: NodeId) -> Option<&ReplicaStatus> {
        Some(&self.get_process(node)?.replicas.get(&shard)?.status)
    }

    /// Returns whether `/readyz` of `node` would succeed.
    pub fn is_node_ready(&self, node: NodeId) -> bool {
        self.get_process(node).is_some_and(Process::is_ready)
    }

    /// Returns the metrics of the replica of `shard` on `node`, if a process hosts one.
    pub fn get_metrics(&self, shard: ShardId, node: NodeId) -> Option<ReplicaMetrics> {
        Some(self.get_process(node)?.replicas.get(&shard)?.shard_loop.get_replica().get_metrics())
    }

    /// Returns the node that regards itself as the leader of `shard` in the highest term.
    pub fn find_leader(&self, shard: ShardId) -> Option<NodeId> {
        let statuses = self.nodes.keys().filter_map(|&node| Some((node, self.get_status(shard, node)?)));
        let leaders = statuses.filter(|(_, status)| status.role == Role::Leader);
        leaders.max_by_key(|(_, status)| status.term).map(|(node, _)| node)
    }

    /// Returns the catalog of the process on `node`, if there is one.
    pub fn get_catalog(&self, node: NodeId) -> Option<Arc<Catalog>> {
        self.get_process(node)?.catalog.clone()
    }

    /// Returns the feeds of `node`, if it runs.
    pub fn get_feed_hub(&self, node: NodeId) -> Option<Arc<FeedHub>> {
        Some(self.get_process(node)?.feeds.clone())
    }

    /// Returns the number of requests that the catalog's replica on `node` has received since its process started.
    pub fn count_catalog_requests(&self, node: NodeId) -> u64 {
        self.get_process(node).map_or(0, |process| process.catalog_request_count)
    }

    /// Returns the committed steps of all moves, in order.
    pub fn list_move_steps(&self) -> &[RarePath] {
        &self.environment.auditor.moves.steps
    }

    /// Runs `future` as a task. With an `owner`, it pauses and ends with that node's current process.
    pub fn spawn_task<T: 'static>(
        &mut self,
        owner: Option<NodeId>,
        future: impl Future<Output = T> + 'static,
    ) -> TaskResult<T> {
        let cell = Rc::new(Cell::new(None));
        let result = TaskResult(cell.clone());
        self.environment
            .executor
            .spawn_task(owner, future.map(move |value| cell.set(Some(value))).boxed_local());
        result
    }

    /// Calls `action` after `delay` of virtual time.
    pub fn schedule_action(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        self.environment.schedule_action(delay.as_micros() as u64, action);
    }

    /// Processes the events of the next `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Processes events until `is_done`, which it tests after each, or until `timeout`. Returns `is_done`.
    pub fn run_until(&mut self, timeout: Duration, mut is_done: impl FnMut(&Self) -> bool) -> bool {
        let limit_us = self.environment.time_us + timeout.as_micros() as u64;
        loop {
            self.run_tasks();
            if is_done(self) {
                return true;
            }
            let Some((time_us, event)) = self.environment.queue.pop_event(limit_us) else { break };
            self.set_time(time_us);
            self.process_event(event);
        }
        self.set_time(limit_us);
        false
    }

    /// Processes events until `is_done`, which liveness requires within [`LIVENESS_TIMEOUT`].
    pub fn wait_until(&mut self, description: &str, is_done: impl FnMut(&Self) -> bool) {
        let has_finished = self.run_until(LIVENESS_TIMEOUT, is_done);
        assert!(has_finished, "liveness: expected that {description}\n{}", self.format_replicas());
    }

    /// Processes events until `task` has finished, and returns its result.
    pub fn wait_for_task<T>(&mut self, task: TaskResult<T>) -> T {
        let mut result = None;
        self.wait_until("a task finishes", |_| {
            result = task.take_result();
            result.is_some()
        });
        result.expect("the task has finished")
    }

    /// Runs `future` to completion as a task outside the cluster.
    pub fn block_on<T: 'static>(&mut self, future: impl Future<Output = T> + 'static) -> T {
        let task = self.spawn_task(None, future);
        self.wait_for_task(task)
    }

    /// Processes events until every shard has exactly its target nodes as ready voters with equal states, which
    /// liveness requires within [`LIVENESS_TIMEOUT`].
    pub fn wait_until_settled(&mut self) {
        let mut required_indexes = BTreeMap::new();
        self.poll_until(|simulation| simulation.check_settled(&mut required_indexes));
    }

    /// Processes events until `check`, which it calls at intervals, finds no problem. Liveness requires that
    /// within [`LIVENESS_TIMEOUT`].
    pub fn poll_until(&mut self, mut check: impl FnMut(&mut Self) -> Result<(), String>) {
        let limit_us = self.get_time_us() + LIVENESS_TIMEOUT.as_micros() as u64;
        while let Err(problem) = check(self) {
            assert!(self.get_time_us() < limit_us, "liveness: {problem}\n{}", self.format_replicas());
            self.run_for(POLL_INTERVAL);
        }
    }

    /// Stops every node, and returns the counts of the run.
    pub fn finish_run(mut self) -> Coverage {
        for process in self.nodes.values().filter_map(|node| node.process.as_ref()) {
            process.record_coverage(&mut self.environment);
        }
        self.environment.coverage
    }

    pub(crate) fn get_process(&self, node: NodeId) -> Option<&Process> {
        self.nodes.get(&node)?.process.as_ref()
    }

    pub(crate) fn get_node(&mut self, node: NodeId) -> (&mut Node, &mut Environment) {
        trace::set_current_node(Some(node));
        (self.nodes.get_mut(&node).expect("the node is in the specification"), &mut self.environment)
    }

    pub(crate) fn send_input(&mut self, node: NodeId, input: ProcessInput) {
        let (node, environment) = self.get_node(node);
        node.handle_input(input, environment);
    }

    fn set_time(&mut self, time_us: u64) {
        self.environment.time_us = time_us;
        self.environment.handle.set_time_us(time_us);
        trace::set_current_time(time_us);
    }

    fn run_tasks(&mut self) {
        loop {
            self.environment.executor.poll_tasks();
            let commands = self.environment.handle.take_commands();
            if commands.is_empty() {
                return;
            }
            for command in commands {
                match command {
                    Command::NodeInput(node, input) => self.send_input(node, input),
                    Command::Input(process, input) => self.environment.schedule_input(0, process, input),
                    Command::WakeAt(time_us, sender) => {
                        self.environment.queue.push_event(time_us, Event::Wake(sender))
                    }
                }
            }
        }
    }

    fn process_event(&mut self, event: Event) {
        // A slice counts once, so that a scenario which steps through events covers the same inputs at any CPU cost.
        self.event_count += u64::from(!matches!(event, Event::Process(_, ProcessInput::FinishSlice(..))));
        let max_event_count = self.environment.config.max_event_count;
        assert!(
            self.event_count < max_event_count,
            "liveness: the run has reached max_event_count {max_event_count}\n{}",
            self.format_replicas()
        );
        self.digest = self.digest.rotate_left(7) ^ self.environment.time_us;
        match event {
            Event::Message { from, to, message } => {
                self.digest = xxh3_64_with_seed(&message, self.digest);
                // A joining node is registered before it exists.
                if self.nodes.contains_key(&to) {
                    // The copy ends the sender's `TransitGuard`, whatever the receiver retains.
                    self.send_input(to, ProcessInput::Message(from, message.to_vec().into()));
                }
            }
            Event::Process(process, input) => {
                let (node, environment) = self.get_node(process.node);
                if node.process.is_some() && node.start_count == process.start_count {
                    node.handle_input(input, environment);
                }
            }
            // The sleep may have been cancelled.
            Event::Wake(sender) => drop(sender.send(())),
            Event::Action(action) => {
                trace::set_current_node(None);
                action(self);
            }
        }
    }

    /// Fails if a replica is not settled, and otherwise compares the states. A shard must have applied
    /// what was committed when it was first examined, which `required_indexes` records.
    fn check_settled(&mut self, required_indexes: &mut BTreeMap<ShardId, u64>) -> Result<(), String> {
        self.environment.auditor.moves.check_finished()?;
        let mut idle_replicas = Vec::new();
        for (shard, audit) in self.environment.auditor.iter_shards() {
            let required_index = *required_indexes.entry(shard).or_insert(audit.get_commit_index());
            let is_target = |nodes: &[NodeId]| {
                nodes.len() == audit.target.len() && nodes.iter().all(|node| audit.target.contains(node))
            };
            for &node in self.nodes.keys() {
                // After an override, a former member keeps a log that the shard does not continue, until its disk is erased.
                let awaits_erasure = |status: &ReplicaStatus| {
                    status.retains_overridden_data
                        && self.environment.fault_model.forced_shards.contains(&shard)
                        && !audit
                            .is_committed(EntryPosition { term: status.last_term, index: status.last_index })
                };
                let status = self.get_status(shard, node).filter(|status| !awaits_erasure(status));
                let is_settled = status.map_or(!audit.target.contains(&node), |status| {
                    status.is_ready
                        && status.applied_index >= required_index
                        && is_target(&status.voters)
                        && is_target(&status.members)
                });
                if !is_settled {
                    return Err(format!(
                        "shard {shard} with target {:?} is not settled on node {node}",
                        audit.target
                    ));
                }
                let is_idle = |status: &&ReplicaStatus| status.applied_index == status.last_index;
                idle_replicas
                    .extend(status.filter(is_idle).map(|status| (shard, node, status.applied_index)));
            }
        }
        for (shard, node, applied_index) in idle_replicas {
            let state =
                self.nodes[&node].process.as_ref().expect("the node has a replica").store.take_snapshot();
            self.environment.auditor.get_shard(shard).check_state(node, applied_index, &*state);
        }
        Ok(())
    }

    fn format_replicas(&self) -> String {
        let format_node = |node: &Node| match &node.process {
            None => format!("node {} is stopped\n", node.id),
            Some(process) => (process.replicas.iter())
                .map(|(shard, host)| format!("node {}, shard {shard}: {:?}\n", node.id, host.status))
                .chain([format!(
                    "node {} has {} pending requests\n",
                    node.id,
                    process.count_pending_requests()
                )])
                .collect(),
        };
        self.nodes.values().map(format_node).collect()
    }
}
