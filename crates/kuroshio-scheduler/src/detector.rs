//! The rule that distinguishes an overload from a burst.
//!
//! Both delay requests. The backlog that follows a failover, a pause or a bulk submission shrinks while it is served, and
//! that of callers with a fixed concurrency is constant. Only the backlog of an overload keeps growing.

use crate::OVERLOAD_TIMEOUT_US;

/// The longest wait in one queue during an overload.
pub const TARGET_DELAY_US: u64 = 30_000;
/// An overload starts after this many intervals in each of which the backlog exceeded its maximum by an eighth.
const GROWTH_INTERVAL_COUNT: u32 = 3;
const GROWTH_INTERVAL_US: u64 = 150_000;
/// Such a wait replaces the last of those intervals, because the gateways' windows may have taken over the growth.
const MAX_ONSET_DELAY_US: u64 = 500_000;

/// A period in which requests are served late.
#[derive(Default)]
struct Episode {
    last_sample_us: u64,
    interval_start_us: u64,
    /// The backlog at the start of the episode, or the peak of the latest interval of growth.
    reference_count: usize,
    peak_count: usize,
    has_overflowed: bool,
    growth_count: u32,
}

/// Observes the delays of one queue. See the module documentation.
#[derive(Default)]
pub struct OverloadDetector {
    episode: Option<Episode>,
}

impl OverloadDetector {
    /// Records that a request left the queue after `delay_us`, with `backlog_count` requests unfinished. A queue that serves
    /// nothing records nothing, so a stall is no overload.
    pub fn record_delay(&mut self, now_us: u64, delay_us: u64, backlog_count: usize) {
        if delay_us <= TARGET_DELAY_US {
            return;
        }
        self.episode.take_if(|episode| now_us >= episode.last_sample_us + OVERLOAD_TIMEOUT_US);
        let episode = self.episode.get_or_insert(Episode {
            last_sample_us: now_us,
            interval_start_us: now_us,
            reference_count: backlog_count,
            ..Episode::default()
        });
        episode.last_sample_us = now_us;
        episode.peak_count = episode.peak_count.max(backlog_count);
        if now_us >= episode.interval_start_us + GROWTH_INTERVAL_US {
            episode.interval_start_us = now_us;
            if std::mem::take(&mut episode.has_overflowed)
                || has_grown(episode.peak_count, episode.reference_count)
            {
                episode.reference_count = episode.peak_count;
                episode.growth_count = episode.growth_count.saturating_add(1);
            }
        }
    }

    /// Follows [`Self::record_delay`] in a queue that sees only a part of the backlog.
    pub(crate) fn limit_onset_delay(&mut self, delay_us: u64) {
        if let Some(episode) = &mut self.episode
            && delay_us > MAX_ONSET_DELAY_US
            && episode.growth_count == GROWTH_INTERVAL_COUNT - 1
        {
            episode.growth_count = GROWTH_INTERVAL_COUNT;
        }
    }

    /// Starts an overload at once.
    pub(crate) fn record_overload(&mut self, now_us: u64) {
        self.episode = Some(Episode {
            last_sample_us: now_us,
            growth_count: GROWTH_INTERVAL_COUNT,
            ..Episode::default()
        });
    }

    /// Records that only a memory bound or a deadline kept the backlog from growing.
    pub(crate) fn record_overflow(&mut self) {
        if let Some(episode) = &mut self.episode {
            episode.has_overflowed = true;
        }
    }

    /// Records that the queue is empty. That ends a burst, but not an overload, whose refusals empty the queue too.
    pub(crate) fn record_empty_queue(&mut self) {
        self.episode.take_if(|episode| episode.growth_count < GROWTH_INTERVAL_COUNT);
    }

    /// Returns whether requests that have waited more than [`TARGET_DELAY_US`] are refused.
    pub fn is_overloaded(&self, now_us: u64) -> bool {
        self.episode.as_ref().is_some_and(|episode| {
            episode.growth_count >= GROWTH_INTERVAL_COUNT
                && now_us < episode.last_sample_us + OVERLOAD_TIMEOUT_US
        })
    }
}

fn has_grown(backlog_count: usize, reference_count: usize) -> bool {
    backlog_count > reference_count + reference_count / 8
}

/// Observes whether a backlog grows, wherever its requests wait.
#[derive(Default)]
pub struct GrowthTracker {
    /// The backlog at the latest growth, or after most of it has drained.
    reference_count: usize,
    growth_end_us: u64,
}

impl GrowthTracker {
    /// Records that `backlog_count` requests are unfinished.
    pub fn record_backlog(&mut self, now_us: u64, backlog_count: usize) {
        if self.reference_count == 0 || backlog_count < self.reference_count / 4 {
            self.reference_count = backlog_count;
        } else if has_grown(backlog_count, self.reference_count) {
            (self.reference_count, self.growth_end_us) = (backlog_count, now_us + GROWTH_INTERVAL_US);
        }
    }

    /// Returns whether the backlog has exceeded its maximum by an eighth within the last interval.
    pub fn is_growing(&self, now_us: u64) -> bool {
        now_us < self.growth_end_us
    }
}
