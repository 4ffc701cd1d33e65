//! Open-loop Poisson arrivals.
//!
//! A generator draws arrivals at the rate of its largest region fraction, and keeps each with a probability
//! that is proportional to its client region's fraction. A thinned Poisson process is a Poisson process, and
//! so is the sum over all generators.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Exp1;
use tokio::sync::mpsc;

use crate::assignment::GeneratorShare;
use crate::plan::{Plan, RandomStream, Target, TransactionId};

/// The least time between two batches of arrivals. A shorter one costs more wake-ups and smaller batches in
/// the SDK. The wait for a batch counts toward the latency.
const MIN_BATCH_INTERVAL: Duration = Duration::from_micros(400);
const MAX_BATCH_LENGTH: usize = 512;

/// A scheduled transaction.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Arrival {
    pub id: TransactionId,
    pub target: Target,
    /// The time since the start of the warm-up.
    pub offset: Duration,
}

/// The arrivals of one generator, in time order. They depend only on the plan and the share.
pub struct Arrivals<'a> {
    plan: &'a Plan,
    share: &'a GeneratorShare,
    max_fraction: f64,
    random: SmallRng,
    phase: usize,
    time_s: f64,
    arrival_count: u64,
}

impl<'a> Arrivals<'a> {
    /// Starts at the beginning of the warm-up.
    pub fn new(plan: &'a Plan, share: &'a GeneratorShare) -> Self {
        let max_fraction = share.region_fractions.iter().copied().fold(0.0, f64::max);
        let random = plan.derive_random(RandomStream::Arrivals, share.generator as u64);
        Self { plan, share, max_fraction, random, phase: 0, time_s: 0.0, arrival_count: 0 }
    }

    /// Sends each arrival once its time has come. It blocks the thread, whose sleep is precise to tens of
    /// microseconds; an asynchronous timer is precise to a millisecond.
    pub fn send_when_due(self, start: Instant, sender: mpsc::Sender<Vec<Arrival>>) {
        let mut arrivals = self.peekable();
        let mut earliest_batch_time = start;
        while let Some(next_arrival) = arrivals.peek() {
            let batch_time = earliest_batch_time.max(start + next_arrival.offset);
            std::thread::sleep(batch_time.saturating_duration_since(Instant::now()));
            let now = Instant::now();
            let due_arrivals =
                std::iter::from_fn(|| arrivals.next_if(|arrival| start + arrival.offset <= now));
            let batch: Vec<_> = due_arrivals.take(MAX_BATCH_LENGTH).collect();
            if batch.len() < MAX_BATCH_LENGTH {
                earliest_batch_time = now + MIN_BATCH_INTERVAL;
            }
            if sender.blocking_send(batch).is_err() {
                return;
            }
        }
    }
}

impl Iterator for Arrivals<'_> {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        loop {
            let rate = self.plan.phases.get(self.phase)?.rate * self.max_fraction;
            let end_s =
                self.plan.phases.get(self.phase + 1).map_or(self.plan.get_end_s(), |next| next.start_s);
            self.time_s += self.random.sample::<f64, _>(Exp1) / rate;
            if rate == 0.0 || self.time_s >= end_s {
                // The exponential distribution is memoryless, so the next phase can draw from its start.
                self.time_s = end_s;
                self.phase += 1;
                continue;
            }
            let target = self.plan.draw_target(self.phase, &mut self.random);
            if self.random.random_bool(self.share.region_fractions[target.client_region] / self.max_fraction)
            {
                let id = TransactionId::new(self.share.generator, self.phase, self.arrival_count);
                self.arrival_count += 1;
                return Some(Arrival { id, target, offset: Duration::from_secs_f64(self.time_s) });
            }
        }
    }
}
