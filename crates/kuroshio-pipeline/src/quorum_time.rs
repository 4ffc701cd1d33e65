//! What the leader knows of the time, and the times of a batch that follow from it.
//!
//! A key must not expire early while a majority of the clocks is correct. So a deadline passes only by a lower bound of
//! the time, and a TTL counts from an upper bound of the time at which its request arrived. Both bounds are clock readings.
//! Anything that is extrapolated depends on the leader's clock alone, and decides neither.

use kuroshio_proto::Expiry;

/// The lead of a commit time over the clocks above which a database refuses TTLs, and `status` names it. A shorter one ends
/// before an operator could act.
pub const MAX_TIME_LEAD_MS: u64 = 60_000;

/// The Unix time according to the clocks of a shard's voters. The host reads them in numbered rounds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct QuorumTime {
    /// A time that the clocks of a quorum have reached. It decreases only if a majority's clocks were ahead.
    pub confirmed_ms: u64,
    /// The same, extrapolated to the present. It is at least `confirmed_ms`.
    pub estimate_ms: u64,
    /// Whether the readings of `estimate_ms` are recent and were not delayed.
    pub is_current: bool,
    /// The lag of a commit time behind `estimate_ms` that does not justify waiting for a round.
    pub max_lag_ms: u64,
    /// The first round that has not begun.
    pub next_round: u64,
    /// The round up to which all are complete.
    pub completed_round: u64,
    /// A time that the clocks of a quorum had not passed when `completed_round` began.
    pub round_limit_ms: u64,
    /// Whether a TTL that counts from `round_limit_ms` may last much too long, because clocks contradict that time.
    pub is_disputed: bool,
}

impl From<u64> for QuorumTime {
    /// Returns the time of a single trusted clock, which needs no round.
    fn from(time_ms: u64) -> Self {
        Self {
            confirmed_ms: time_ms,
            estimate_ms: time_ms,
            is_current: true,
            round_limit_ms: time_ms,
            ..Self::default()
        }
    }
}

impl QuorumTime {
    /// Returns the times of a batch whose commit time is at least `min_time_ms`, in a database without a deadline before
    /// `earliest_deadline_ms`.
    pub(crate) fn select_batch_time(&self, min_time_ms: u64, earliest_deadline_ms: Option<u64>) -> BatchTime {
        let max_estimate_ms =
            earliest_deadline_ms.map_or(u64::MAX, |deadline_ms| deadline_ms.saturating_sub(1));
        let commit_ms = self.estimate_ms.min(max_estimate_ms).max(self.confirmed_ms).max(min_time_ms);
        BatchTime {
            commit_ms,
            clock_ms: commit_ms.min(self.estimate_ms),
            lead_ms: commit_ms.saturating_sub(self.estimate_ms.max(self.round_limit_ms)),
            confirmed_ms: self.confirmed_ms,
            ttl_start_ms: commit_ms.max(self.round_limit_ms),
        }
    }

    /// Returns whether `time` may stamp a request that arrived after the start of `completed_round`.
    pub(crate) fn permits_stamp(&self, time: BatchTime, mut expiries: impl Iterator<Item = Expiry>) -> bool {
        self.is_current
            && time.commit_ms + self.max_lag_ms >= self.estimate_ms
            && expiries.all(|expiry| matches!(expiry, Expiry::AtMs(deadline_ms) if deadline_ms == time.compute_deadline_ms(expiry)))
    }
}

/// The times at which the bundles of one batch are evaluated.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct BatchTime {
    pub commit_ms: u64,
    /// `commit_ms`, or the time of the clocks if that is earlier, as after their correction.
    pub clock_ms: u64,
    /// How far `commit_ms` is ahead of every time that may be correct.
    lead_ms: u64,
    /// A time that the clocks of a quorum have reached. It is at most `commit_ms`.
    pub confirmed_ms: u64,
    /// It exceeds `commit_ms` only if the clocks that answered disagree, and are too few to tell which is wrong.
    ttl_start_ms: u64,
}

impl BatchTime {
    /// Returns how long a key would outlive `expiry`, if that exceeds [`MAX_TIME_LEAD_MS`]. No deadline passes until the
    /// clocks have reached the commit time.
    pub fn find_excessive_delay_ms(&self, expiry: Expiry) -> Option<u64> {
        let delay_ms = match expiry {
            Expiry::AfterMs(_) => self.lead_ms,
            Expiry::AtMs(deadline_ms) => self.lead_ms.min(self.compute_deadline_ms(expiry) - deadline_ms),
        };
        (delay_ms > MAX_TIME_LEAD_MS).then_some(delay_ms)
    }

    pub fn compute_deadline_ms(&self, expiry: Expiry) -> u64 {
        match expiry {
            Expiry::AfterMs(ttl_ms) => self.ttl_start_ms.saturating_add(ttl_ms),
            Expiry::AtMs(deadline_ms) if deadline_ms <= self.confirmed_ms => deadline_ms,
            // The commit time may be ahead, and must not expire the key.
            Expiry::AtMs(deadline_ms) => deadline_ms.max(self.commit_ms + 1),
        }
    }
}
