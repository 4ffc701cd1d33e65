//! One overloaded database and one neighbor in front of a first-in, first-out path, in virtual time.

use std::collections::VecDeque;

use super::*;

const CAPACITY_PER_MS: u64 = 200;
const BATCH_WORK: u64 = 20;
/// The queue that the gateways' credits permit.
const BACKLOG_MS: u64 = 50;

struct Batch {
    is_overloaded: bool,
    work: u64,
    evaluation_us: u64,
    commit_us: u64,
}

#[derive(Default)]
struct Model {
    window: LogWindow,
    now_us: u64,
    /// The latency without a queue.
    latency_ms: u64,
    queue_end_us: u64,
    batches: VecDeque<Batch>,
    overloaded_work: u64,
}

#[derive(Debug)]
struct Statistics {
    goodput_percent: u64,
    max_neighbor_latency_ms: u64,
}

impl Model {
    fn new(latency_ms: u64) -> Self {
        let mut model = Self { latency_ms, ..Self::default() };
        model.run_load(1000, false, true);
        model
    }

    fn evaluate_batch(&mut self, is_overloaded: bool, work: u64) {
        self.queue_end_us = self.queue_end_us.max(self.now_us) + work * 1000 / CAPACITY_PER_MS;
        let commit_us = self.queue_end_us + self.latency_ms * 1000;
        self.batches.push_back(Batch { is_overloaded, work, evaluation_us: self.now_us, commit_us });
    }

    fn run_load(&mut self, duration_ms: u64, has_overload: bool, has_neighbor: bool) -> Statistics {
        let (mut committed_work, mut max_neighbor_latency_ms) = (0, 0);
        for _ in 0..duration_ms {
            self.now_us += 1000;
            while let Some(Batch { is_overloaded, work, evaluation_us, .. }) =
                self.batches.pop_front_if(|batch| batch.commit_us <= self.now_us)
            {
                let (database, latency_us) = (DatabaseId(is_overloaded.into()), self.now_us - evaluation_us);
                let database_work = if is_overloaded { self.overloaded_work } else { work };
                let sample = CommitSample { database, work, database_work, latency_us, is_overloaded };
                self.window.record_commit(self.now_us, sample);
                if is_overloaded {
                    self.overloaded_work -= work;
                    committed_work += work;
                } else {
                    max_neighbor_latency_ms = max_neighbor_latency_ms.max(latency_us / 1000);
                }
            }
            while has_overload
                && self.overloaded_work < CAPACITY_PER_MS * (self.latency_ms + BACKLOG_MS)
                && self.window.has_capacity(self.overloaded_work)
            {
                self.overloaded_work += BATCH_WORK;
                self.evaluate_batch(true, BATCH_WORK);
            }
            if has_neighbor {
                self.evaluate_batch(false, 1);
            }
        }
        let goodput_percent = 100 * committed_work / (CAPACITY_PER_MS * duration_ms);
        Statistics { goodput_percent, max_neighbor_latency_ms }
    }
}

#[test]
fn neighbor_is_a_quarter_slower_at_most_and_the_path_stays_busy() {
    for latency_ms in [15, 40, 100] {
        let mut model = Model::new(latency_ms);
        let alone = model.run_load(1000, false, true);
        model.run_load(1000, true, true);
        let beside = model.run_load(20_000, true, true);
        assert!(
            beside.max_neighbor_latency_ms <= alone.max_neighbor_latency_ms * 5 / 4
                && beside.goodput_percent >= 95,
            "{alone:?} became {beside:?} with latency_ms {latency_ms}"
        );
    }
}

#[test]
fn window_ends_without_an_active_neighbor_or_without_an_overload() {
    for (has_overload, has_neighbor) in [(true, false), (false, true)] {
        let mut model = Model::new(10);
        model.run_load(1000, true, true);
        assert!(model.window.is_active());
        model.run_load(1100, has_overload, has_neighbor);
        assert!(!model.window.is_active(), "has_overload is {has_overload}");
    }
}

#[test]
fn goodput_returns_within_two_seconds_after_the_log_has_become_slower() {
    let mut model = Model::new(5);
    model.run_load(1000, true, true);
    model.latency_ms = 20;
    model.run_load(2000, true, true);
    let statistics = model.run_load(2000, true, true);
    assert!(statistics.goodput_percent >= 95, "{statistics:?}");
}

#[test]
fn goodput_returns_at_once_after_a_stall() {
    let mut model = Model::new(10);
    model.run_load(1000, true, true);
    model.queue_end_us += 100_000;
    model.run_load(250, true, true);
    let statistics = model.run_load(500, true, true);
    assert!(statistics.goodput_percent >= 95, "{statistics:?}");
}
