//! The threads of a process, and the tasks that wait for them.
//!
//! A node has one event loop per core, and one thread per job. Like the server's runtime, the event loops run the ready tasks
//! in FIFO order, each on one thread at a time and without preemption. One run of a task is a *slice*: its inputs take
//! effect at its start, and its outputs at its end. While more threads than cores are busy, new slices take longer,
//! and a job delays a slice by at most its own cost.
//! Once all event loops are idle, they pause together as the production [`TickPolicy`] decides.

use std::collections::{BTreeMap, VecDeque};

use kuroshio_core::{Pause, TickPolicy};
use kuroshio_proto::{NodeId, ShardId};

use super::ProcessInput;

/// The documented bound of the time for which an input waits while the event loops are idle.
const MAX_PAUSE_US: u64 = 4_000;

/// A sequence of inputs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TaskId {
    /// The messages from a peer.
    Connection(NodeId),
    /// The requests of local callers.
    Gateway,
    /// The replies that refuse them.
    Refusals,
    /// The turns of a replica.
    Shard(ShardId),
    /// The routers' timer, the catalog and maintenance.
    Node,
    /// The jobs, which run concurrently on the job threads.
    JobPool,
}

#[derive(Default)]
pub(crate) struct Cpu {
    core_count: usize,
    /// The inputs of each task of the event loops that is ready or running.
    task_inputs: BTreeMap<TaskId, VecDeque<ProcessInput>>,
    ready_tasks: VecDeque<TaskId>,
    jobs: VecDeque<ProcessInput>,
    running_task_count: usize,
    /// The end time and the cost of each running job.
    running_jobs: Vec<(u64, u64)>,
    /// The CPU time of the process. It excludes the time that a `SlowNode` fault gives to other machines.
    pub used_ns: u64,
    pub tick_policy: TickPolicy,
    /// `None` while the event loops are idle.
    tick_start_us: Option<u64>,
    pause: Option<Pause>,
}

impl Cpu {
    pub fn new(core_count: usize) -> Self {
        Self { core_count, ..Self::default() }
    }

    pub fn has_running_task(&self) -> bool {
        self.running_task_count > 0
    }

    pub fn push_input(&mut self, task: TaskId, input: ProcessInput) {
        if task == TaskId::JobPool {
            return self.jobs.push_back(input);
        }
        if !self.task_inputs.contains_key(&task) {
            self.ready_tasks.push_back(task);
        }
        self.task_inputs.entry(task).or_default().push_back(input);
    }

    /// Gives an idle thread to a task that has inputs, until [`Self::finish_slice`].
    pub fn start_slice(&mut self, now_us: u64) -> Option<TaskId> {
        self.pause.take_if(|pause| now_us >= pause.latest_end_us);
        if self.pause.is_none()
            && self.running_task_count < self.core_count
            && let Some(task) = self.ready_tasks.pop_front()
        {
            self.running_task_count += 1;
            self.tick_start_us.get_or_insert(now_us);
            return Some(task);
        }
        (!self.jobs.is_empty()).then_some(TaskId::JobPool)
    }

    /// Ends the tick if the event loops are idle, and returns the longest duration of the pause that follows.
    pub fn finish_tick(&mut self, now_us: u64, sync_us: u64) -> Option<u64> {
        let start_us = self.tick_start_us.take_if(|_| self.task_inputs.is_empty())?;
        self.tick_policy.record_work(now_us, now_us - start_us, || sync_us / self.core_count as u64);
        self.pause = self.tick_policy.plan_pause(now_us, start_us);
        let pause_us = self.pause?.latest_end_us - now_us;
        assert!(
            pause_us <= MAX_PAUSE_US,
            "tick length: pause_us is {pause_us}, expected at most {MAX_PAUSE_US}"
        );
        Some(pause_us)
    }

    pub fn handle_sync_end(&mut self, now_us: u64) {
        self.pause.take_if(|pause| now_us >= pause.earliest_end_us);
    }

    pub fn pop_input(&mut self, task: TaskId) -> Option<ProcessInput> {
        match task {
            TaskId::JobPool => self.jobs.pop_front(),
            _ => self.task_inputs.get_mut(&task)?.pop_front(),
        }
    }

    /// Returns the duration of the started slice of `task`, which needs `cost_ns` of one core.
    pub fn convert_cost(&mut self, now_us: u64, task: TaskId, cost_ns: u64) -> u64 {
        self.running_jobs.retain(|&(end_us, _)| end_us > now_us);
        let is_job = task == TaskId::JobPool;
        let job_ns: u64 = self.running_jobs.iter().map(|&(_, job_ns)| job_ns.min(cost_ns)).sum();
        let total_ns = cost_ns * (self.running_task_count as u64 + u64::from(is_job)) + job_ns;
        let duration_us = cost_ns.max(total_ns / self.core_count as u64).div_ceil(1_000);
        self.running_jobs.extend(is_job.then_some((now_us + duration_us, cost_ns)));
        duration_us
    }

    pub fn finish_slice(&mut self, task: TaskId) {
        if task == TaskId::JobPool {
            return;
        }
        self.running_task_count -= 1;
        match self.task_inputs[&task].is_empty() {
            true => drop(self.task_inputs.remove(&task)),
            false => self.ready_tasks.push_back(task),
        }
    }
}
