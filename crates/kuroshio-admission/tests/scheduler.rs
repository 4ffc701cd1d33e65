//! A queue in front of one server, with open-loop callers, in virtual time.

use std::ops::Range;

use kuroshio_admission::{
    DequeueDecision, FairQueue, ItemLimits, RequestWindow, ResultKind, StallDetector, TARGET_DELAY_US,
    TurnBudget, WindowPolicy,
};

const HIGH_LOAD_KEY: u32 = 0;
const LOW_LOAD_KEY: u32 = 1;
const CAPACITY_PER_MS: u64 = 20;
const ITEM_LIMITS: ItemLimits = ItemLimits {
    cost_us: 50,
    size_bytes: 100,
    deadline_us: u64::MAX,
    is_refusable: true,
    holder: None,
    source: 0,
};

struct Completion {
    key: u32,
    start_ms: u64,
    delay_ms: u64,
    decision: DequeueDecision,
}

#[derive(Default)]
struct Server {
    queue: FairQueue<u32, (u32, u64)>,
    time_ms: u64,
    is_stalled: bool,
    completions: Vec<Completion>,
}

impl Server {
    fn submit_requests(&mut self, key: u32, request_count: u64, limits: ItemLimits) {
        (0..request_count)
            .for_each(|_| self.queue.push_item(self.time_ms * 1000, key, (key, self.time_ms), limits));
    }

    /// Offers `rate_per_ms` requests of the heavy flow and one of the light flow, and returns the interval of the run.
    fn run_load(&mut self, duration_ms: u64, rate_per_ms: u64) -> Range<u64> {
        let interval_ms = self.time_ms..self.time_ms + duration_ms;
        for time_ms in interval_ms.clone() {
            self.submit_requests(HIGH_LOAD_KEY, rate_per_ms, ITEM_LIMITS);
            self.submit_requests(LOW_LOAD_KEY, 1, ITEM_LIMITS);
            let (mut items, mut served_count) = (self.queue.sweep_items(time_ms * 1000), 0);
            while served_count < CAPACITY_PER_MS
                && let Some(item) = self.queue.pop_item(time_ms * 1000, |_| !self.is_stalled)
            {
                served_count += u64::from(item.1 == DequeueDecision::Serve);
                items.push(item);
            }
            for ((key, start_ms), decision) in items {
                self.completions.push(Completion { key, start_ms, delay_ms: time_ms - start_ms, decision });
            }
            self.time_ms += 1;
        }
        interval_ms
    }

    fn count_decisions(&self, interval_ms: &Range<u64>, decision: DequeueDecision) -> u64 {
        let completions =
            self.completions.iter().filter(|completion| interval_ms.contains(&completion.start_ms));
        completions.filter(|completion| completion.decision == decision).count() as u64
    }

    fn find_max_delay_ms(&self, interval_ms: &Range<u64>, key: u32) -> u64 {
        let completions =
            self.completions.iter().filter(|completion| interval_ms.contains(&completion.start_ms));
        completions
            .filter(|completion| completion.key == key)
            .map(|completion| completion.delay_ms)
            .max()
            .unwrap()
    }
}

#[test]
fn overload_refuses_only_the_excess_of_the_flow_that_causes_it() {
    for rate_per_ms in [CAPACITY_PER_MS + 1, 3 * CAPACITY_PER_MS, 10 * CAPACITY_PER_MS] {
        let mut server = Server::default();
        let overload_start_ms = server.run_load(1000, rate_per_ms);
        let overload_ms = server.run_load(1000, rate_per_ms);
        server.run_load(100, rate_per_ms);
        server.run_load(100, CAPACITY_PER_MS / 2);
        let recovered_ms = server.run_load(1000, CAPACITY_PER_MS / 2);
        assert!(server.find_max_delay_ms(&overload_start_ms, HIGH_LOAD_KEY) < 500);
        assert!(server.find_max_delay_ms(&overload_ms, HIGH_LOAD_KEY) <= TARGET_DELAY_US / 1000 + 1);
        assert!(server.count_decisions(&overload_ms, DequeueDecision::Serve) >= 999 * CAPACITY_PER_MS);
        assert_eq!(server.count_decisions(&recovered_ms, DequeueDecision::Refuse), 0);
        let mut light_completions =
            server.completions.iter().filter(|completion| completion.key == LOW_LOAD_KEY);
        assert!(
            light_completions
                .all(|completion| (completion.decision, completion.delay_ms) == (DequeueDecision::Serve, 0))
        );
    }
}

#[test]
fn stalls_and_bursts_below_the_capacity_cause_no_refusal() {
    let mut server = Server::default();
    for stall_ms in [100, 400, 1000, 3000] {
        server.is_stalled = true;
        server.run_load(stall_ms, 15);
        server.is_stalled = false;
        server.run_load(5 * stall_ms, 15);
        server.submit_requests(HIGH_LOAD_KEY, stall_ms * CAPACITY_PER_MS, ITEM_LIMITS);
        server.run_load(3 * stall_ms, 10);
    }
    assert!(server.queue.is_empty());
    assert_eq!(server.count_decisions(&(0..u64::MAX), DequeueDecision::Refuse), 0);
}

#[test]
fn constant_backlog_causes_no_refusal() {
    let mut server = Server::default();
    server.submit_requests(HIGH_LOAD_KEY, 300 * CAPACITY_PER_MS, ITEM_LIMITS);
    let interval_ms = server.run_load(5000, CAPACITY_PER_MS - 1);
    assert!(server.find_max_delay_ms(&(4000..5000), HIGH_LOAD_KEY) >= 300);
    assert_eq!(server.count_decisions(&interval_ms, DequeueDecision::Refuse), 0);
}

#[test]
fn burst_is_served_after_the_end_of_an_overload_or_after_an_interruption() {
    for is_interrupted in [false, true] {
        let mut server = Server::default();
        server.run_load(1000, 3 * CAPACITY_PER_MS);
        server.run_load(if is_interrupted { 100 } else { 1100 }, 0);
        if is_interrupted {
            server.queue.record_interruption(server.time_ms * 1000);
        }
        server.submit_requests(HIGH_LOAD_KEY, 500 * CAPACITY_PER_MS, ITEM_LIMITS);
        let interval_ms = server.run_load(1000, 0);
        assert_eq!(server.count_decisions(&interval_ms, DequeueDecision::Refuse), 0);
    }
}

#[test]
fn overload_serves_items_that_are_not_refusable() {
    let mut server = Server::default();
    server.run_load(1000, 3 * CAPACITY_PER_MS);
    server.submit_requests(2, 2000, ItemLimits { is_refusable: false, ..ITEM_LIMITS });
    server.run_load(1000, 3 * CAPACITY_PER_MS);
    let is_served =
        |completion: &&Completion| (completion.key, completion.decision) == (2, DequeueDecision::Serve);
    assert_eq!(server.completions.iter().filter(is_served).count(), 2000);
}

#[test]
fn items_expire_whether_or_not_their_flow_is_served() {
    for (is_stalled, expected_count) in [(false, 1000 - 10 * (CAPACITY_PER_MS - 1)), (true, 1000)] {
        let mut server = Server { is_stalled, ..Server::default() };
        server.submit_requests(HIGH_LOAD_KEY, 1000, ItemLimits { deadline_us: 10_000, ..ITEM_LIMITS });
        let interval_ms = server.run_load(11, 0);
        assert_eq!(server.count_decisions(&interval_ms, DequeueDecision::Expire), expected_count);
    }
}

#[test]
fn flows_get_equal_shares_of_expected_and_of_measured_cost() {
    let mut queue = FairQueue::default();
    for (key, cost_us) in [(0, 10), (1, 1000), (2, 10)] {
        (0..10_000).for_each(|_| queue.push_item(0, key, key, ItemLimits { cost_us, ..ITEM_LIMITS }));
    }
    let mut served_counts = [0u32; 3];
    while served_counts[0] < 5000 {
        let (key, _) = queue.pop_item(0, |_| true).unwrap();
        queue.charge_cost(key, if key == 2 { 490 } else { 0 });
        served_counts[key] += 1;
    }
    assert!(served_counts[1].abs_diff(50) <= 3 && served_counts[2].abs_diff(100) <= 3, "{served_counts:?}");
}

#[test]
fn full_flow_leaves_memory_to_others_and_counts_as_growing() {
    const MAX_BYTES: usize = 300 * CAPACITY_PER_MS as usize * ITEM_LIMITS.size_bytes;
    let mut server = Server::default();
    for _ in 0..600 {
        while server.queue.check_capacity(HIGH_LOAD_KEY, None, MAX_BYTES) {
            server.submit_requests(HIGH_LOAD_KEY, 1, ITEM_LIMITS);
        }
        assert!(server.queue.check_capacity(LOW_LOAD_KEY, None, MAX_BYTES));
        server.run_load(1, 0);
    }
    assert!(server.count_decisions(&(0..600), DequeueDecision::Refuse) > 0);
}

#[test]
fn refused_flow_is_admitted_as_fast_as_it_is_answered() {
    let mut window = RequestWindow::new(WindowPolicy {
        start_delay_us: 50_000.0,
        target_delay_us: 30_000.0,
        baseline_weight: 0.0,
        max_rise_interval_us: 150_000,
    });
    let fill_window = |window: &mut RequestWindow, now_us| {
        Vec::from_iter(
            (0..1000).map_while(|_| window.has_capacity(now_us).then(|| window.add_request(now_us))),
        )
    };
    let mut permits = fill_window(&mut window, 0);
    assert_eq!(window.remove_request(1000, permits.pop().unwrap(), ResultKind::Answer), None);
    assert_eq!(window.remove_request(1000, permits.pop().unwrap(), ResultKind::Refusal), Some(0));
    assert!(!window.has_capacity(1000));
    for permit in permits.drain(..320) {
        assert_eq!(window.remove_request(2000, permit, ResultKind::Answer), Some(1));
    }
    assert_eq!(fill_window(&mut window, 2000).len(), 320);
    assert_eq!(fill_window(&mut window, 1_001_000).len(), 1000);
    assert_eq!(window.remove_request(1_001_000, permits.pop().unwrap(), ResultKind::Answer), None);
}

#[test]
fn backlog_that_only_deadlines_bound_counts_as_growing() {
    let mut server = Server::default();
    for time_ms in 0..1000 {
        server.submit_requests(
            HIGH_LOAD_KEY,
            3 * CAPACITY_PER_MS,
            ItemLimits { deadline_us: (time_ms + 100) * 1000, ..ITEM_LIMITS },
        );
        server.run_load(1, 0);
    }
    assert!(server.find_max_delay_ms(&(600..1000), HIGH_LOAD_KEY) <= TARGET_DELAY_US / 1000 + 1);
}

/// Returns the costs of full turns. Each starts after its wait in microseconds, and takes its cost times its slowdown.
fn run_full_turns<const N: usize>(turns: [(u64, u64); N]) -> [u64; N] {
    let (mut budget, mut end_us) = (TurnBudget::default(), 0);
    budget.record_duration(0, 0);
    turns.map(|(wait_us, slowdown)| {
        let cost_us = (0..).map_while(|_| (!budget.is_spent()).then(|| budget.charge_cost(1))).count() as u64;
        budget.finish_turn();
        budget.record_duration(end_us + wait_us, cost_us * slowdown);
        end_us += wait_us + cost_us * slowdown;
        cost_us
    })
}

#[test]
fn turn_budget_follows_the_speed_of_the_core() {
    let costs_us =
        run_full_turns([1, 1, 1, 1, 1, 1, 1, 1000, 1000, 100_000, 1, 1].map(|slowdown| (0, slowdown)));
    assert_eq!(costs_us, [32, 64, 128, 256, 512, 1000, 1000, 1000, 100, 100, 32, 64]);
}

#[test]
fn turn_budget_follows_the_time_between_turns() {
    let costs_us =
        run_full_turns([0, 0, 0, 0, 0, 4, 12, 12, 12, 99, 99, 0, 0].map(|wait_ms| (wait_ms * 1000, 1)));
    assert_eq!(costs_us[5..], [1000, 1000, 2000, 3000, 3000, 4000, 4000, 1000]);
}

#[test]
fn long_waits_are_no_stalls_only_while_they_are_consecutive() {
    let mut detector = StallDetector::default();
    let stall_flags = [2_000_000, 4_000_000, 6_000_000].map(|now_us| {
        detector.record_progress(now_us);
        detector.record_progress(now_us + 1000);
        detector.is_stalled(now_us + 2_000_000)
    });
    assert_eq!(stall_flags, [true, false, false]);
    (6_010_000..=6_600_000).step_by(10_000).for_each(|now_us| detector.record_progress(now_us));
    assert!(detector.is_stalled(7_000_000));
}

#[test]
fn sources_of_a_flow_take_turns_and_only_the_late_one_is_refused() {
    let mut queue = FairQueue::default();
    let push_items = |queue: &mut FairQueue<(), u64>, now_us, source, item_count| {
        (0..item_count)
            .for_each(|_| queue.push_item(now_us, (), source, ItemLimits { source, ..ITEM_LIMITS }));
    };
    push_items(&mut queue, 0, 1, 100);
    push_items(&mut queue, TARGET_DELAY_US, 2, 5);
    let sources = [(); 5].map(|()| queue.pop_item(TARGET_DELAY_US, |_| true).unwrap().0);
    assert_eq!(sources, [1, 2, 1, 2, 1]);
    queue.record_overload(TARGET_DELAY_US);
    assert_eq!(queue.sweep_items(TARGET_DELAY_US + 1), [(1, DequeueDecision::Refuse); 97]);
    assert_eq!(Vec::from_iter(queue.drain_items()), [2; 3]);
}
