//! A [`RequestWindow`] between callers with a fixed concurrency and a server that answers in batches.

use std::collections::VecDeque;

use kuroshio_admission::{Permit, RequestWindow, ResultKind, WindowPolicy};

const CALLER_COUNT: usize = 10_000;
const CAPACITY_PER_MS: u64 = 40;
const MIN_BATCH_MS: u64 = 8;

struct Model {
    window: RequestWindow,
    queue: VecDeque<Permit>,
    now_us: u64,
    capacity_per_ms: u64,
}

#[derive(Default)]
struct AnswerCounts {
    total_count: u64,
    unlimited_count: u64,
}

impl Model {
    /// Returns a model whose window has been limited for 2 s.
    fn new() -> Self {
        let window = RequestWindow::new(WindowPolicy {
            start_delay_us: 50_000.0,
            target_delay_us: 30_000.0,
            baseline_weight: 3.0,
            max_rise_interval_us: 150_000,
        });
        let mut model = Self { window, queue: VecDeque::new(), now_us: 0, capacity_per_ms: CAPACITY_PER_MS };
        model.run_batches(2000, || MIN_BATCH_MS);
        assert!(model.window.is_limited(model.now_us));
        model
    }

    fn run_batches(&mut self, duration_ms: u64, mut draw_batch_ms: impl FnMut() -> u64) -> AnswerCounts {
        let (end_us, mut counts) = (self.now_us + duration_ms * 1000, AnswerCounts::default());
        while self.now_us < end_us {
            while self.queue.len() < CALLER_COUNT && self.window.has_capacity(self.now_us) {
                self.queue.push_back(self.window.add_request(self.now_us));
            }
            let batch_ms = draw_batch_ms();
            self.now_us += batch_ms * 1000;
            let batch_size = self.queue.len().min((batch_ms * self.capacity_per_ms) as usize);
            for permit in self.queue.drain(..batch_size) {
                let credit_count = self.window.remove_request(self.now_us, permit, ResultKind::Answer);
                counts.total_count += 1;
                counts.unlimited_count += u64::from(credit_count.is_none());
            }
        }
        counts
    }
}

#[test]
fn variable_latency_does_not_collapse_the_answer_rate() {
    const DURATION_MS: u64 = 120_000;
    let goodput_percents = Vec::from_iter((0..20u64).map(|mut state| {
        let counts = Model::new().run_batches(DURATION_MS, || {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            MIN_BATCH_MS + (state >> 33) % 120
        });
        100 * counts.total_count / (CAPACITY_PER_MS * DURATION_MS)
    }));
    assert!(
        goodput_percents.iter().all(|&percent| percent >= 70),
        "goodput_percents is {goodput_percents:?}"
    );
}

#[test]
fn limit_outlasts_a_stall_and_the_loss_of_half_of_the_capacity() {
    let mut model = Model::new();
    for (capacity_per_ms, duration_ms) in [(0, 400), (CAPACITY_PER_MS, 5000), (CAPACITY_PER_MS / 2, 10_000)] {
        model.capacity_per_ms = capacity_per_ms;
        let counts = model.run_batches(duration_ms, || MIN_BATCH_MS);
        assert_eq!(counts.unlimited_count, 0, "capacity_per_ms is {capacity_per_ms}");
    }
}

#[test]
fn limit_starts_again_after_the_loss_of_most_of_the_capacity() {
    let mut model = Model::new();
    model.capacity_per_ms = CAPACITY_PER_MS / 10;
    model.run_batches(15_000, || MIN_BATCH_MS);
    assert_eq!(model.run_batches(30_000, || MIN_BATCH_MS).unlimited_count, 0);
    let delay_ms = model.queue.len() as u64 / model.capacity_per_ms;
    assert!(delay_ms < 100, "delay_ms is {delay_ms}");
}
