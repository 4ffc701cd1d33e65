//! Selects the copy count from the loss that a receiver observes.
//!
//! For each `n`, the estimator counts the units whose first `n + 1` transmissions all failed. That is
//! the residual loss of `n` copies, so it reflects the loss rate and the outage length without a model
//! of either. The result is the lowest `n` whose residual loss is below the target. A count below the
//! initial one must be supported by enough samples: one failure is added to its measurement. Outages would
//! defeat most first copies, so once several have repaired a loss, only the expected failures of independent loss are added.
//! A fragmented message that its first transmission's parity repairs is the same evidence.

use std::time::{Duration, Instant};

use crate::config::MAX_COPY_COUNT;

/// In each direction. A round trip then needs a retry with a probability below 0.1%.
const TARGET_RESIDUAL_LOSS: f64 = 0.0004;
/// The units that parity or the first copy must have delivered before the loss is presumed independent.
const MIN_REPAIRED_COUNT: f64 = 5.0;
/// The counts are halved when both this time and this number of units have been reached.
const DECAY_INTERVAL: Duration = Duration::from_secs(15);
const DECAY_UNIT_COUNT: f64 = 10_000.0;

/// What fragmented units show about the loss of packets, beyond the one sample that each unit is.
#[derive(Default)]
struct FragmentCounts {
    packet_count: f64,
    lost_packet_count: f64,
    /// The units whose first transmission lost an original, and still delivered them.
    repaired_unit_count: f64,
}

pub(super) struct LossEstimator {
    initial_copy_count: usize,
    unit_count: f64,
    /// Element `n` is the number of units that `n` copies did not deliver.
    failure_counts: [f64; MAX_COPY_COUNT],
    fragments: FragmentCounts,
    decayed_at: Instant,
}

impl LossEstimator {
    pub fn new(now: Instant, initial_copy_count: usize) -> Self {
        Self {
            initial_copy_count,
            unit_count: 0.0,
            failure_counts: [0.0; MAX_COPY_COUNT],
            fragments: FragmentCounts::default(),
            decayed_at: now,
        }
    }

    /// Records a unit whose first `failed_transmission_count` transmissions did not deliver it.
    pub fn record_unit(&mut self, now: Instant, failed_transmission_count: usize) {
        self.unit_count += 1.0;
        self.failure_counts.iter_mut().take(failed_transmission_count).for_each(|count| *count += 1.0);
        if self.unit_count >= DECAY_UNIT_COUNT && now >= self.decayed_at + DECAY_INTERVAL {
            self.unit_count /= 2.0;
            self.failure_counts.iter_mut().for_each(|count| *count /= 2.0);
            self.fragments = FragmentCounts::default();
            self.decayed_at = now;
        }
    }

    /// Adds to [`Self::record_unit`] that parity replaced `repaired_count` of the unit's `original_count` fragments.
    pub fn record_fragments(
        &mut self,
        original_count: usize,
        repaired_count: usize,
        failed_transmission_count: usize,
    ) {
        let has_failed = failed_transmission_count > 0;
        self.fragments.packet_count += (original_count - 1) as f64;
        self.fragments.lost_packet_count += repaired_count.saturating_sub(has_failed.into()) as f64;
        self.fragments.repaired_unit_count += f64::from(repaired_count > 0 && !has_failed);
    }

    fn compute_prior_failure_count(&self, copy_count: usize) -> f64 {
        let [lost_count, unrepaired_count, _] = self.failure_counts;
        let repaired_count = lost_count - unrepaired_count + self.fragments.repaired_unit_count;
        if copy_count >= self.initial_copy_count {
            0.0
        } else if copy_count > 0 && repaired_count >= MIN_REPAIRED_COUNT {
            // The loss count is raised by its standard deviation.
            let lost_count = lost_count + self.fragments.lost_packet_count;
            let loss_fraction =
                (lost_count + lost_count.sqrt()) / (self.unit_count + self.fragments.packet_count);
            (loss_fraction.powi(2) * self.unit_count).min(1.0)
        } else {
            1.0
        }
    }

    pub fn get_required_copy_count(&self) -> usize {
        let is_sufficient = |&copy_count: &usize| {
            let prior_failure_count = self.compute_prior_failure_count(copy_count);
            self.failure_counts[copy_count] + prior_failure_count <= TARGET_RESIDUAL_LOSS * self.unit_count
        };
        (0..MAX_COPY_COUNT).find(is_sufficient).unwrap_or(MAX_COPY_COUNT)
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    /// Records 1,000 units per second, of which every `period`-th loses `failed_count` transmissions.
    fn record_units(
        estimator: &mut LossEstimator,
        now: &mut Instant,
        count: u32,
        period: u32,
        failed_count: usize,
    ) -> usize {
        for index in 1..=count {
            *now += Duration::from_millis(1);
            estimator.record_unit(*now, if index % period == 0 { failed_count } else { 0 });
        }
        estimator.get_required_copy_count()
    }

    #[test]
    fn keeps_the_initial_count_without_evidence_of_low_independent_loss() {
        for (period, failed_count, case) in [(33, 1, "3% loss"), (100, 2, "outages"), (100, 0, "no loss")] {
            let mut now = Instant::now();
            let mut estimator = LossEstimator::new(now, 2);
            for _ in 0..2400 / period {
                assert_eq!(record_units(&mut estimator, &mut now, period, period, failed_count), 2, "{case}");
            }
        }
    }

    #[test]
    fn follows_the_residual_loss() {
        let mut now = Instant::now();
        let mut estimator = LossEstimator::new(now, 2);
        assert_eq!(estimator.get_required_copy_count(), 2);
        assert_eq!(record_units(&mut estimator, &mut now, 400, 100, 1), 2, "too few samples");
        assert_eq!(record_units(&mut estimator, &mut now, 100, 100, 1), 1, "five repaired losses");
        assert_eq!(record_units(&mut estimator, &mut now, 2500, 100, 1), 1, "independent loss");
        assert_eq!(record_units(&mut estimator, &mut now, 500, 100, 2), 2, "short outages");
        assert_eq!(record_units(&mut estimator, &mut now, 500, 100, 3), 3, "long outages");
        assert_eq!(record_units(&mut estimator, &mut now, 100_000, 100, 0), 0, "no loss");
    }
}
