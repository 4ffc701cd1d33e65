//! The latency that a flow would have without a queue.
//!
//! It is the lowest recent latency. A move of the database raises it, which a window must not take for a queue: it would shrink
//! without any gain. The latency of a flow's own queue is proportional to its calls in flight, and that of a path is not.

/// The time constants with which the baseline follows a higher latency, if the flow's queue can be its cause and if not.
const SLOW_RISE_TIME_MS: f64 = 60_000.0;
const FAST_RISE_TIME_MS: f64 = 5000.0;
/// The longest round trip between regions, with a commit. A lasting queue would otherwise raise the baseline without limit.
const MAX_RISEN_BASELINE_MS: f64 = 350.0;
/// A latency is that of the path if it changes by less than this ratio while the load changes by the next.
const CONSTANT_LATENCY_RATIO: f64 = 1.1;
const LOAD_CHANGE_RATIO: f64 = 2.0;
/// Added to both loads of a comparison, because small ones vary at random.
const LOAD_OFFSET: f64 = 16.0;

/// The latency of one call, and the calls of its flow that were in flight when it was sent.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub latency_ms: f64,
    pub load: u32,
}

/// What may have raised the latency of a flow.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FlowLoad {
    /// No call waits.
    Unlimited,
    /// Calls wait, so the flow keeps a queue on its path.
    Backlogged,
    /// Calls wait behind a window of about the smallest size, which can remove no more delay.
    Minimal,
}

pub(super) struct Baseline {
    latency_ms: f64,
    sample_time_ms: u64,
    /// The first of the consecutive samples that have about the latency of the latest.
    reference: Sample,
}

fn compute_ratio(left: f64, right: f64) -> f64 {
    left.max(right) / left.min(right).max(1.0)
}

impl Baseline {
    pub fn new(now_ms: u64, sample: Sample) -> Self {
        Self { latency_ms: sample.latency_ms, sample_time_ms: now_ms, reference: sample }
    }

    /// Returns the queue delay in `sample`.
    pub fn record_sample(&mut self, now_ms: u64, sample: Sample, flow_load: FlowLoad) -> f64 {
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.sample_time_ms, now_ms)) as f64;
        let rise_time_ms =
            if flow_load == FlowLoad::Backlogged { SLOW_RISE_TIME_MS } else { FAST_RISE_TIME_MS };
        let mut risen_ms =
            self.latency_ms + (sample.latency_ms - self.latency_ms) * elapsed_ms / rise_time_ms;
        let [load, reference_load] =
            [sample, self.reference].map(|sample| f64::from(sample.load) + LOAD_OFFSET);
        if compute_ratio(sample.latency_ms, self.reference.latency_ms) > CONSTANT_LATENCY_RATIO {
            self.reference = sample;
        } else if compute_ratio(load, reference_load) >= LOAD_CHANGE_RATIO {
            (risen_ms, self.reference) = (sample.latency_ms, sample);
        }
        if flow_load != FlowLoad::Minimal {
            risen_ms = risen_ms.min(MAX_RISEN_BASELINE_MS);
        }
        self.latency_ms = risen_ms.max(self.latency_ms).min(sample.latency_ms);
        sample.latency_ms - self.latency_ms
    }
}
