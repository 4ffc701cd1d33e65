//! What a node has concluded about its time from the rounds so far. A doubt lasts until a majority of all regions ends it.

use kuroshio_proto::{ClockState, MAX_TTL_EXTENSION_MS, Now};

use super::round::{MAX_AGREED_DIFFERENCE_US, OriginBounds, Round};
use super::{MIN_QUERIED_DIFFERENCE_US, SystemReading};

#[derive(Debug, Clone, Copy)]
pub(super) struct Estimate {
    /// The node's time at which [`SystemReading::elapsed_us`] was 0.
    pub origin_us: i64,
    /// How far the time may be behind, because it was taken from answers with a delay.
    max_delay_us: i64,
    /// The earliest and the latest origin of peers that differ from this node, and may be correct.
    min_peer_origin_us: Option<i64>,
    max_peer_origin_us: Option<i64>,
    outvoted_wall: Option<OutvotedWall>,
    pub stage: Stage,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Starting,
    /// The start has timed out, and no round has had the answers of a majority.
    Unanswered,
    Compared,
    /// A majority of all regions has agreed with the time. A later tie does not put it in doubt.
    Confirmed,
}

/// A wall clock that is ahead of a majority's.
#[derive(Debug, Clone, Copy)]
struct OutvotedWall {
    origin_us: i64,
    /// See [`Round::is_local_outlier`].
    is_local_outlier: bool,
}

impl Estimate {
    pub fn new(origin_us: i64, stage: Stage) -> Self {
        Self {
            origin_us,
            max_delay_us: 0,
            min_peer_origin_us: None,
            max_peer_origin_us: None,
            outvoted_wall: None,
            stage,
        }
    }

    /// Returns how far the origin is ahead of peers that may be correct, and how far it is behind such peers.
    pub fn measure_doubts_us(&self) -> (i64, i64) {
        let lead_us = self.min_peer_origin_us.map_or(0, |peer_us| self.origin_us - peer_us);
        (lead_us.max(0), self.max_peer_origin_us.map_or(0, |peer_us| peer_us - self.origin_us).max(0))
    }

    pub fn convert_reading(&self, reading: SystemReading) -> Now {
        let (wall_origin_us, (lead_us, lag_us)) = (reading.get_wall_origin_us(), self.measure_doubts_us());
        let outvoted_wall = self
            .outvoted_wall
            .filter(|wall| (wall.origin_us - wall_origin_us).abs() <= MAX_AGREED_DIFFERENCE_US);
        let (min_origin_us, max_lag_us) = (self.origin_us - lead_us, lead_us + lag_us.max(self.max_delay_us));
        let pending_step_us = match outvoted_wall {
            Some(OutvotedWall { is_local_outlier: true, .. }) => max_lag_us,
            _ => max_lag_us.max(wall_origin_us - min_origin_us),
        };
        let disputed_us = if outvoted_wall.is_some() { pending_step_us } else { max_lag_us };
        let time_us = (min_origin_us + reading.elapsed_us).max(0) as u64;
        Now {
            monotonic_us: reading.monotonic_us,
            wall_ms: time_us / 1000,
            // The sum of two rounded terms could be 1 ms before the later time.
            pending_step_ms: (time_us % 1000 + pending_step_us as u64) / 1000,
            max_lag_ms: if self.stage < Stage::Compared { u64::MAX } else { max_lag_us as u64 / 1000 },
            state: if self.stage == Stage::Starting {
                ClockState::Starting
            } else if disputed_us as u64 / 1000 > MAX_TTL_EXTENSION_MS {
                ClockState::Disputed
            } else {
                ClockState::Undisputed
            },
        }
    }

    /// Returns whether the missing answers of `round` can no longer move the time of a starting node.
    pub fn is_verified_by(&self, round: &Round) -> bool {
        round.confirms_origin(|peer| peer.time, self.origin_us)
            && (round.find_medians(|peer| peer.time, self.origin_us))
                .is_some_and(|medians| self.origin_us <= medians.lower.max_us + MIN_QUERIED_DIFFERENCE_US)
    }

    /// Takes the time of the peers at `median`, exactly if the wall clock has it too.
    fn adopt_median(&mut self, median: OriginBounds, wall_origin_us: i64) {
        (self.origin_us, self.max_delay_us) = match (median.min_us..=median.max_us).contains(&wall_origin_us)
        {
            true => (wall_origin_us, 0),
            false => (median.min_us, median.max_us - median.min_us),
        };
    }

    /// Moves the time as far as the times in `round` permit, and records the doubt that remains.
    pub fn compare_times(&mut self, round: &Round, wall_origin_us: i64) {
        let find_medians = |origin_us| round.find_medians(|peer| peer.time, origin_us);
        let Some(medians) = find_medians(self.origin_us) else {
            self.stage = self.stage.max(Stage::Unanswered);
            return;
        };
        let origin_us = self.origin_us;
        // A rolling restart would otherwise adopt any step within the tolerance.
        let max_lead_us =
            if self.stage < Stage::Compared { MIN_QUERIED_DIFFERENCE_US } else { MAX_AGREED_DIFFERENCE_US };
        if origin_us > medians.upper.max_us + max_lead_us {
            self.adopt_median(medians.upper, wall_origin_us);
        } else if medians.lower.is_after(origin_us)
            && (!medians.lower.is_after(wall_origin_us)
                || round.is_local_outlier(|peer| peer.time, origin_us))
        {
            self.adopt_median(medians.lower, wall_origin_us);
        } else if self.stage < Stage::Confirmed
            && medians.upper.is_after(origin_us)
            && !medians.upper.is_after(wall_origin_us)
        {
            // The wall clock decides the tie.
            self.adopt_median(medians.upper, wall_origin_us);
        } else {
            self.origin_us = (origin_us.max(medians.lower.min_us).min(medians.upper.max_us))
                .clamp(origin_us.min(wall_origin_us), origin_us.max(wall_origin_us));
        }

        let origin_us = self.origin_us;
        self.stage = self.stage.max(Stage::Compared);
        if round.confirms_origin(|peer| peer.time, origin_us)
            || (self.stage < Stage::Confirmed && round.has_confirmed_local_peer(origin_us))
        {
            (self.stage, self.min_peer_origin_us, self.max_peer_origin_us) = (Stage::Confirmed, None, None);
        }
        let medians = find_medians(origin_us).expect("the same peers have answered");
        if self.stage < Stage::Confirmed && medians.lower.is_before(origin_us) {
            self.min_peer_origin_us =
                Some(medians.lower.min_us.min(self.min_peer_origin_us.unwrap_or(i64::MAX)));
        }
        let later_median = if self.stage == Stage::Confirmed { medians.lower } else { medians.upper };
        if later_median.is_after(origin_us) {
            self.max_peer_origin_us = self.max_peer_origin_us.max(Some(later_median.max_us));
        }
    }

    /// Records whether the wall clocks in `round` refute a step forward.
    pub fn compare_wall_clocks(&mut self, round: &Round, wall_origin_us: i64) {
        let medians = round.find_medians(|peer| peer.wall, wall_origin_us);
        if medians.is_some_and(|medians| medians.upper.is_before(wall_origin_us)) {
            let is_local_outlier = round.is_local_outlier(|peer| peer.wall, wall_origin_us);
            self.outvoted_wall = Some(OutvotedWall { origin_us: wall_origin_us, is_local_outlier });
        } else if round.confirms_origin(|peer| peer.wall, wall_origin_us) {
            self.outvoted_wall = None;
        } else if let Some(wall) = &mut self.outvoted_wall {
            wall.is_local_outlier &= !round.has_agreeing_local_peer(|peer| peer.wall, wall_origin_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_time_is_never_before_the_wall_clock() {
        let estimate = Estimate::new(1_000_000_000, Stage::Confirmed);
        for lead_us in [0, 1, 500, 999, 1_700] {
            for elapsed_us in 0..2_000 {
                let wall_us = estimate.origin_us + elapsed_us + lead_us;
                let now = estimate.convert_reading(SystemReading { monotonic_us: 0, elapsed_us, wall_us });
                assert_eq!(now.get_later_time_ms(), wall_us as u64 / 1000, "lead_us is {lead_us}");
                assert_eq!(now.wall_ms, (wall_us - lead_us) as u64 / 1000);
            }
        }
    }
}
