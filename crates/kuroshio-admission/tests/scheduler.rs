//! A queue in front of one server, with open-loop callers, in virtual time.

use std::ops::Range;

use kuroshio_admission::{DequeueDecision, FairQueue, ItemLimits, TurnBudget};

const HIGH_LOAD_KEY: u32 = 0;
const LOW_LOAD_KEY: u32 = 1;
const CAPACITY_PER_MS: u64 = 20;
const ITEM_LIMITS: ItemLimits =
    ItemLimits { cost_us: 50, size_bytes: 100, deadline_us: u64::MAX, holder: None, source: 0 };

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
fn only_the_flow_above_its_share_waits() {
    let mut server = Server::default();
    let interval_ms = server.run_load(1000, 3 * CAPACITY_PER_MS);
    assert_eq!(server.count_decisions(&interval_ms, DequeueDecision::Serve), 1000 * CAPACITY_PER_MS);
    assert!(server.find_max_delay_ms(&interval_ms, HIGH_LOAD_KEY) > 600);
    assert_eq!(server.find_max_delay_ms(&interval_ms, LOW_LOAD_KEY), 0);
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
fn full_flow_leaves_memory_to_others() {
    const MAX_BYTES: usize = 300 * CAPACITY_PER_MS as usize * ITEM_LIMITS.size_bytes;
    let mut server = Server::default();
    for _ in 0..600 {
        while server.queue.check_capacity(HIGH_LOAD_KEY, None, MAX_BYTES) {
            server.submit_requests(HIGH_LOAD_KEY, 1, ITEM_LIMITS);
        }
        assert!(server.queue.check_capacity(LOW_LOAD_KEY, None, MAX_BYTES));
        server.run_load(1, 0);
    }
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
        run_full_turns([1, 1, 1, 1, 1, 1, 1, 150, 150, 100_000, 1, 1].map(|slowdown| (0, slowdown)));
    assert_eq!(costs_us, [32, 64, 128, 256, 512, 1000, 1000, 1000, 100, 100, 32, 64]);
}

#[test]
fn turn_budget_follows_the_time_between_turns() {
    let costs_us =
        run_full_turns([0, 0, 0, 0, 0, 4, 12, 12, 12, 99, 99, 0, 0].map(|wait_ms| (wait_ms * 1000, 1)));
    assert_eq!(costs_us[5..], [1000, 1000, 2000, 3000, 3000, 4000, 4000, 1000]);
}

#[test]
fn sources_of_a_flow_take_turns_and_expire_separately() {
    let mut queue = FairQueue::default();
    for (source, item_count, deadline_us) in [(1, 100, 10), (2, 5, 20)] {
        (0..item_count)
            .for_each(|_| queue.push_item(0, (), source, ItemLimits { source, deadline_us, ..ITEM_LIMITS }));
    }
    assert_eq!([(); 5].map(|()| queue.pop_item(0, |_| true).unwrap().0), [1, 2, 1, 2, 1]);
    assert_eq!(queue.sweep_items(10), [(1, DequeueDecision::Expire); 97]);
    assert_eq!(Vec::from_iter(queue.drain_items()), [2; 3]);
}
