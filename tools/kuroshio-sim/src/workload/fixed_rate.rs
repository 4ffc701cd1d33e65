//! Open-loop load of one kind of operation at a fixed rate, which may exceed the capacity of the cluster.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use kuroshio_proto::{
    Bounds, Bundle, CounterOperation, KeyRange, Mutation, NodeId, Operation, RangeRead, ReadRequest,
    RequestId, UnknownReason, key,
};
use rand::Rng;

use super::database::get_unknown_reason;
use crate::random::{Draw, Random};
use crate::{DatabaseClient, RarePath, Simulation};

const KEY_PREFIX: &str = "fixed-rate";
const KEY_COUNT: u32 = 100;
const READ_KEY_COUNT: usize = 4;
const MEAN_BATCH_INTERVAL_US: u64 = 2_000;

/// The operation of a [`FixedRateLoad`]. All kinds use the same 100 keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OperationKind {
    /// An increment of one key.
    Commit,
    /// A strong count of the keys that exist.
    Scan,
    /// A strong read of 4 keys.
    Read,
}

/// The shape of a [`FixedRateLoad`].
#[derive(Debug, Clone)]
pub struct FixedRateOptions {
    /// The operation.
    pub kind: OperationKind,
    /// The rate of first attempts.
    pub operations_per_s: u64,
    /// The time for which operations start.
    pub duration: Duration,
    /// The nodes from which each attempt draws its gateway.
    pub gateways: Vec<NodeId>,
    /// The timeout of every attempt.
    pub timeout: Duration,
    /// The limit of attempts per operation. A retry follows at once, without backoff.
    pub max_attempt_count: u64,
}

/// The results of the operations that started in some interval.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LoadStatistics {
    /// The operations that succeeded.
    pub success_count: u64,
    /// The operations whose last attempt was refused as `overloaded`.
    pub refusal_count: u64,
    /// The operations whose last attempt ended with another error, such as a timeout.
    pub error_count: u64,
    /// The attempts after the first of an operation.
    pub retry_count: u64,
    /// The 99th percentile of the latency of the successes, retries included.
    pub p99_success_us: u64,
    /// The highest latency of the refusals and errors.
    pub max_failure_us: u64,
}

struct Sample {
    start_us: u64,
    latency_us: u64,
    retry_count: u64,
    failure: Option<UnknownReason>,
}

struct LoadState {
    client: DatabaseClient,
    options: FixedRateOptions,
    start_us: u64,
    random: RefCell<Random>,
    started_count: Cell<u64>,
    samples: RefCell<Vec<Sample>>,
}

/// Running load. Its calls are part of the history of its client.
pub struct FixedRateLoad(Rc<LoadState>);

impl FixedRateLoad {
    /// Starts to send operations through `client` after `delay`.
    pub fn start(
        simulation: &mut Simulation,
        client: DatabaseClient,
        delay: Duration,
        options: FixedRateOptions,
    ) -> Self {
        let state = Rc::new(LoadState {
            client,
            options,
            start_us: simulation.get_time_us() + delay.as_micros() as u64,
            random: RefCell::new(simulation.get_handle().fork_random()),
            started_count: Cell::new(0),
            samples: RefCell::default(),
        });
        let load = Self(state.clone());
        simulation.schedule_action(delay, |simulation| state.send_batch(simulation));
        load
    }

    /// Waits until every operation has ended.
    pub fn wait_until_finished(&self, simulation: &mut Simulation) {
        let total_count = self.0.count_due_operations(u64::MAX);
        simulation
            .wait_until("the fixed-rate load ends", |_| self.0.samples.borrow().len() as u64 == total_count);
        let statistics = self.compute_statistics(0..u64::MAX);
        simulation.environment.coverage.add_counts([
            (RarePath::OverloadRefused, statistics.refusal_count),
            (RarePath::RetryStorm, (statistics.retry_count > total_count).into()),
        ]);
    }

    /// Returns the number of operations that succeeded in `interval_us` of virtual time.
    pub fn count_completions(&self, interval_us: Range<u64>) -> u64 {
        let is_match = |sample: &&Sample| {
            sample.failure.is_none() && interval_us.contains(&(sample.start_us + sample.latency_us))
        };
        self.0.samples.borrow().iter().filter(is_match).count() as u64
    }

    /// Returns the results of the ended operations that started in `interval_us` of virtual time.
    pub fn compute_statistics(&self, interval_us: Range<u64>) -> LoadStatistics {
        let (mut statistics, mut latencies_us) = (LoadStatistics::default(), Vec::new());
        for sample in self.0.samples.borrow().iter().filter(|sample| interval_us.contains(&sample.start_us)) {
            statistics.retry_count += sample.retry_count;
            match sample.failure {
                None => latencies_us.push(sample.latency_us),
                Some(UnknownReason::Overloaded) => statistics.refusal_count += 1,
                Some(_) => statistics.error_count += 1,
            }
            if sample.failure.is_some() {
                statistics.max_failure_us = statistics.max_failure_us.max(sample.latency_us);
            }
        }
        latencies_us.sort_unstable();
        statistics.success_count = latencies_us.len() as u64;
        statistics.p99_success_us = latencies_us.get(latencies_us.len() * 99 / 100).copied().unwrap_or(0);
        statistics
    }
}

impl LoadState {
    fn count_due_operations(&self, time_us: u64) -> u64 {
        let elapsed_us = (time_us - self.start_us).min(self.options.duration.as_micros() as u64);
        elapsed_us * self.options.operations_per_s / 1_000_000
    }

    fn send_batch(self: Rc<Self>, simulation: &mut Simulation) {
        let due_count = self.count_due_operations(simulation.get_time_us());
        for _ in self.started_count.replace(due_count)..due_count {
            simulation.spawn_task(None, self.clone().perform_operation());
        }
        if due_count < self.count_due_operations(u64::MAX) {
            let mean_gap_us = MEAN_BATCH_INTERVAL_US.max(1_000_000 / self.options.operations_per_s);
            let gap = Duration::from_micros(self.random.borrow_mut().random_range(1..=2 * mean_gap_us));
            simulation.schedule_action(gap, |simulation| self.send_batch(simulation));
        }
    }

    async fn perform_operation(self: Rc<Self>) {
        let (handle, operation) = (self.client.get_handle(), self.generate_operation());
        let (start_us, mut retry_count) = (handle.get_time_us(), 0);
        let failure = loop {
            let gateway = self.random.borrow_mut().choose_value(&self.options.gateways);
            let result =
                self.client.clone().call_operation(gateway, operation.clone(), self.options.timeout).await;
            let failure = get_unknown_reason(&result);
            assert!(
                result.is_ok() || failure.is_some(),
                "history: {operation:?} is valid, and got {result:?}"
            );
            if failure.is_none() || retry_count + 1 == self.options.max_attempt_count {
                break failure;
            }
            retry_count += 1;
        };
        let latency_us = handle.get_time_us() - start_us;
        self.samples.borrow_mut().push(Sample { start_us, latency_us, retry_count, failure });
    }

    fn generate_operation(&self) -> Operation {
        let random = &mut *self.random.borrow_mut();
        let mut draw_key = || key![KEY_PREFIX, random.random_range(0..KEY_COUNT)];
        match self.options.kind {
            OperationKind::Commit => {
                let operation = CounterOperation::Add(1, Bounds::default());
                let mutations = vec![Mutation::Counter { key: draw_key(), operation, expiry: None }];
                let request_id =
                    RequestId::from_time(self.client.get_handle().get_wall_ms(), &random.random());
                Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations })
            }
            OperationKind::Scan => {
                let range = KeyRange::from_prefix(&key![KEY_PREFIX]);
                let ranges = vec![RangeRead { range, limit: KEY_COUNT, reverse: false, count_only: true }];
                Operation::Read(ReadRequest { ranges, ..ReadRequest::default() })
            }
            OperationKind::Read => {
                let keys = std::iter::repeat_with(draw_key).take(READ_KEY_COUNT).collect();
                Operation::Read(ReadRequest { keys, ..ReadRequest::default() })
            }
        }
    }
}
