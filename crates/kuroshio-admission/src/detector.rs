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
const MAX_START_DELAY_US: u64 = 500_000;
/// A queue that sees the whole backlog starts no overload at a shorter wait. Callers with a bounded concurrency that start
/// gradually cause growth too.
pub const MIN_START_DELAY_US: u64 = 250_000;
/// The time without a result, beyond twice the recent intervals between results, that is a stall.
const STALL_MARGIN_US: u64 = 300_000;
/// A stall that begins within this time after the previous one shows a slow server, whose results come in batches.
const MAX_BATCH_DURATION_US: u64 = 500_000;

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
    /// Growth alone starts no overload while the delay is lower.
    pub(crate) min_start_delay_us: u64,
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
            let is_start_early =
                episode.growth_count == GROWTH_INTERVAL_COUNT - 1 && delay_us < self.min_start_delay_us;
            let has_grown = has_grown(episode.peak_count, episode.reference_count);
            let has_overflowed = std::mem::take(&mut episode.has_overflowed);
            if has_overflowed || has_grown {
                episode.reference_count = episode.peak_count;
                episode.growth_count =
                    episode.growth_count.saturating_add(u32::from(has_overflowed || !is_start_early));
            }
        }
    }

    /// Follows [`Self::record_delay`] in a queue that sees only a part of the backlog.
    pub(crate) fn limit_start_delay(&mut self, delay_us: u64) {
        if let Some(episode) = &mut self.episode
            && delay_us > MAX_START_DELAY_US
            && episode.growth_count == GROWTH_INTERVAL_COUNT - 1
        {
            episode.growth_count = GROWTH_INTERVAL_COUNT;
        }
    }

    /// Starts an overload at once.
    pub fn record_overload(&mut self, now_us: u64) {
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
    growth_start_us: u64,
    growth_end_us: u64,
}

impl GrowthTracker {
    /// Records that `backlog_count` requests are unfinished. Unless the backlog `is_served`, its growth is that of a stall.
    pub fn record_backlog(&mut self, now_us: u64, backlog_count: usize, is_served: bool) {
        if !is_served || !self.is_growing(now_us) {
            self.growth_start_us = now_us;
        }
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

    /// Returns whether the backlog has grown, while it was served, in as many intervals as start an overload.
    pub fn has_lasting_growth(&self, now_us: u64) -> bool {
        self.is_growing(now_us)
            && self.growth_end_us
                > self.growth_start_us + u64::from(GROWTH_INTERVAL_COUNT + 1) * GROWTH_INTERVAL_US
    }
}

/// Distinguishes a server that has stopped from one whose results are always far apart.
#[derive(Default)]
pub struct StallDetector {
    wait_start_us: u64,
    /// The longest recent wait for a result that was no stall. It decays by a quarter of the elapsed time.
    peak_wait_us: u64,
    /// The end of the latest stall, plus [`MAX_BATCH_DURATION_US`].
    batch_end_us: u64,
    /// Like `peak_wait_us`, for the stalls of a slow server. It applies to a wait that begins before `batch_end_us`.
    batch_interval_us: u64,
}

impl StallDetector {
    /// Records that the server gets a request while it has no other.
    pub fn start_wait(&mut self, now_us: u64) {
        self.wait_start_us = now_us;
    }

    /// Records that the server has returned a result.
    pub fn record_progress(&mut self, now_us: u64) {
        let wait_us = now_us.saturating_sub(self.wait_start_us);
        let update_peak = |peak_us: u64| wait_us.max(peak_us.saturating_sub(wait_us / 4));
        if self.is_overdue(now_us, self.peak_wait_us) {
            self.batch_interval_us = self.get_batch_interval_us().map_or(0, update_peak);
            self.batch_end_us = now_us + MAX_BATCH_DURATION_US;
        } else {
            self.peak_wait_us = update_peak(self.peak_wait_us);
        }
        self.wait_start_us = now_us;
    }

    fn get_batch_interval_us(&self) -> Option<u64> {
        (self.wait_start_us < self.batch_end_us).then_some(self.batch_interval_us)
    }

    fn is_overdue(&self, now_us: u64, expected_wait_us: u64) -> bool {
        now_us > self.wait_start_us + 2 * expected_wait_us + STALL_MARGIN_US
    }

    /// Returns whether a result is overdue, provided that the server has a request.
    pub fn is_stalled(&self, now_us: u64) -> bool {
        self.is_overdue(now_us, self.peak_wait_us.max(self.get_batch_interval_us().unwrap_or(0)))
    }
}
