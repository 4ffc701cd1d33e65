//! Derives the pipeline's [`QuorumTime`] from the times of the voters.
//!
//! Every quorum has a correct clock. The lowest reading of a quorum is therefore not after the present, and the highest
//! reading of a quorum that answered a heartbeat round is not before the start of that round. Neither bound depends on
//! the leader's monotonic clock, on pauses or on the delay of messages. The upper bound also covers a step of the wall
//! clocks that the voters have not adopted yet. A limit that no quorum of undisputed clocks supports starts no TTL.

use std::collections::VecDeque;

use kuroshio_pipeline::QuorumTime;
use kuroshio_proto::{ClockState, MAX_TTL_EXTENSION_MS, Now};

use super::Leader;
use super::replication::Peer;
use crate::context::Context;

/// A follower's time in one of its messages.
#[derive(Clone, Copy, Default)]
pub(super) struct ClockReading {
    pub wall_ms: u64,
    /// See [`Now::get_later_time_ms`].
    pub later_time_ms: u64,
    /// See [`ClockState::Disputed`].
    pub is_disputed: bool,
    /// The leader's clocks at the receipt.
    pub received_at: Now,
}

/// The bounds of the time at the start of a heartbeat round. They cross once the clocks agree.
#[derive(Clone, Copy, Default)]
struct RoundBounds {
    round: u64,
    /// `QuorumClock::confirmed_ms` at the start. Only a correction of a majority's clocks puts `limit_ms` before it.
    previous_confirmed_ms: u64,
    /// A time that a quorum has reached.
    confirmed_ms: u64,
    /// A time that a quorum had not passed at the start, or `u64::MAX` until a quorum has answered.
    limit_ms: u64,
    /// A time that the later times of a quorum of undisputed clocks have reached, or 0.
    supported_limit_ms: u64,
    /// The first round after `limit_ms` became known, and whether a quorum has answered it. Correct clocks have then
    /// reached the limit, even if their first answers were far apart.
    recheck_round: Option<u64>,
    is_rechecked: bool,
}

impl RoundBounds {
    fn is_disputed(&self) -> bool {
        self.limit_ms.saturating_sub(self.supported_limit_ms) > MAX_TTL_EXTENSION_MS
    }
}

#[derive(Default)]
pub(super) struct QuorumClock {
    /// Consecutive rounds with the leader's clocks at their start: the incomplete ones, and the recent complete ones.
    rounds: VecDeque<(RoundBounds, Now)>,
    completed: RoundBounds,
    /// The highest time that a quorum has reached, unless a round has disproved it since.
    confirmed_ms: u64,
    /// The last round for which the pipeline waits.
    pub requested_round: u64,
}

impl QuorumClock {
    pub fn is_round_awaited(&self) -> bool {
        self.requested_round > self.completed.round
    }

    fn find_round(&self, round: u64) -> Option<(RoundBounds, Now)> {
        self.rounds.get(round.checked_sub(self.rounds.front()?.0.round)? as usize).copied()
    }
}

/// Returns the time since `start`. The monotonic clock alone would omit a suspension of the machine.
fn measure_age_us(context: &Context, start: Now) -> u64 {
    let now = context.clock.now;
    (now.monotonic_us - start.monotonic_us)
        .max(now.wall_ms.saturating_sub(start.wall_ms).saturating_mul(1000))
}

fn is_peer_reachable(context: &Context, peer: &Peer) -> bool {
    peer.is_reachable(context.clock.time_us, context.detector.timeout_us)
}

impl Leader {
    /// Returns the highest time that a quorum has reached, or 0 if too few clocks are known.
    fn find_lower_bound_ms(
        &self,
        context: &Context,
        own_time_ms: u64,
        get_time_ms: impl Fn(&Peer) -> Option<u64>,
    ) -> u64 {
        context.membership.find_quorum_value(|voter| {
            self.peers.get(&voter.id).map_or(own_time_ms, |peer| get_time_ms(peer).unwrap_or(0))
        })
    }

    /// Returns the lowest time that a quorum has not passed, or `u64::MAX` if too few clocks are known.
    pub(super) fn find_upper_bound_ms(
        &self,
        context: &Context,
        own_time_ms: u64,
        get_time_ms: impl Fn(&Peer) -> Option<u64>,
    ) -> u64 {
        // The complement reverses the order.
        !context.membership.find_quorum_value(|voter| {
            !self.peers.get(&voter.id).map_or(own_time_ms, |peer| get_time_ms(peer).unwrap_or(u64::MAX))
        })
    }

    fn has_reachable_voter(&self, context: &Context, predicate: impl Fn(&Peer) -> bool) -> bool {
        self.peers.values().any(|peer| {
            context.membership.has_voter(peer.address.id)
                && is_peer_reachable(context, peer)
                && predicate(peer)
        })
    }

    pub(super) fn record_round_start(&mut self, context: &Context) {
        let QuorumClock { rounds, completed, confirmed_ms, .. } = &mut self.quorum_clock;
        let is_obsolete = |(bounds, started_at): &mut (RoundBounds, Now)| {
            bounds.round <= completed.round
                && measure_age_us(context, *started_at) > context.config.timing.retransmit_timeout_us
        };
        while rounds.pop_front_if(is_obsolete).is_some() {}
        rounds.push_back((
            RoundBounds {
                round: self.round,
                previous_confirmed_ms: *confirmed_ms,
                limit_ms: u64::MAX,
                ..RoundBounds::default()
            },
            context.clock.now,
        ));
        if context.membership.voters.len() == 1 {
            self.narrow_round_bounds(context, self.round);
        }
    }

    /// Returns whether a reply to `round` that arrives now may have waited in a queue, for example during a pause.
    pub(super) fn is_reply_delayed(&self, context: &Context, round: u64) -> bool {
        self.quorum_clock.find_round(round).is_none_or(|(_, started_at)| {
            measure_age_us(context, started_at) > context.config.timing.retransmit_timeout_us
        })
    }

    /// Applies the answers so far to the incomplete rounds up to `last_round`.
    pub(super) fn narrow_round_bounds(&mut self, context: &Context, last_round: u64) {
        let (answered_round, now) = (self.find_answered_round(context), context.clock.now);
        let own_limit_ms = if now.state == ClockState::Disputed { 0 } else { now.get_later_time_ms() };
        let get_supported_limit_ms =
            |reading: ClockReading| (!reading.is_disputed).then_some(reading.later_time_ms);
        let mut rounds = std::mem::take(&mut self.quorum_clock.rounds);
        let first_index =
            rounds.partition_point(|(bounds, _)| bounds.round <= self.quorum_clock.completed.round);
        for (bounds, started_at) in
            rounds.range_mut(first_index..).take_while(|(bounds, _)| bounds.round <= last_round)
        {
            let get_answer =
                |peer: &Peer| (peer.answered_round >= bounds.round).then_some(peer.answered_reading);
            bounds.confirmed_ms =
                self.find_lower_bound_ms(context, now.wall_ms, |peer| Some(get_answer(peer)?.wall_ms));
            bounds.supported_limit_ms = self
                .find_lower_bound_ms(context, own_limit_ms, |peer| get_supported_limit_ms(get_answer(peer)?));
            let limit_ms = self.find_upper_bound_ms(context, started_at.get_later_time_ms(), |peer| {
                Some(get_answer(peer)?.later_time_ms)
            });
            bounds.limit_ms = bounds.limit_ms.min(limit_ms);
            if bounds.limit_ms < u64::MAX {
                bounds.is_rechecked = answered_round >= *bounds.recheck_round.get_or_insert(self.round + 1);
            }
        }
        self.quorum_clock.rounds = rounds;
    }

    /// A round is complete when its bounds have crossed, so that TTLs count from the commit time. That takes the answer
    /// of a further voter if one clock is wrong, or a short wait if two clocks differ slightly. If neither is possible,
    /// the round ends with a limit that is ahead of the commit time.
    fn is_round_complete(&self, context: &Context, bounds: RoundBounds, started_at: Now) -> bool {
        let (timing, age_us) = (context.config.timing, measure_age_us(context, started_at));
        let skew_ms = bounds.limit_ms.saturating_sub(bounds.confirmed_ms);
        let can_await_skew = age_us.max(skew_ms.saturating_mul(1000)) < timing.retransmit_timeout_us;
        let can_await_voter = || {
            context.clock.now.monotonic_us - started_at.monotonic_us
                < timing.election_timeout_us + timing.stall_timeout_us
                && self.has_reachable_voter(context, |peer| peer.answered_round < bounds.round)
        };
        (skew_ms == 0 && !bounds.is_disputed())
            || (bounds.is_rechecked && !can_await_skew && !can_await_voter())
    }

    /// Completes rounds, and returns the present time.
    pub(super) fn update_quorum_time(&mut self, context: &Context) -> QuorumTime {
        while let Some((bounds, started_at)) =
            self.quorum_clock.find_round(self.quorum_clock.completed.round + 1)
            && self.is_round_complete(context, bounds, started_at)
        {
            let clock = &mut self.quorum_clock;
            clock.completed = bounds;
            if bounds.confirmed_ms > clock.confirmed_ms || bounds.limit_ms < bounds.previous_confirmed_ms {
                clock.confirmed_ms = bounds.confirmed_ms;
            }
        }
        let (timing, now, next_round) = (context.config.timing, context.clock.now, self.round + 1);
        if context.membership.voters.len() == 1 {
            self.quorum_clock.confirmed_ms = now.wall_ms;
            let round_limit_ms = now.get_later_time_ms();
            return QuorumTime {
                next_round,
                completed_round: next_round,
                round_limit_ms,
                is_disputed: now.state == ClockState::Disputed,
                ..now.wall_ms.into()
            };
        }
        // A clock may have been corrected since an old reading. If that counted, two clocks that were fast at different
        // times would form a quorum.
        let filter_reading = |peer: &Peer, reading: Option<ClockReading>, max_age_us| {
            reading.filter(|reading| {
                is_peer_reachable(context, peer) && measure_age_us(context, reading.received_at) <= max_age_us
            })
        };
        let get_reading_ms =
            |peer: &Peer| Some(filter_reading(peer, peer.last_reading, timing.election_timeout_us)?.wall_ms);
        let readings = self.peers.values().filter_map(|peer| peer.undelayed_reading);
        let last_receipt_us = readings.map(|reading| reading.received_at.monotonic_us).max().unwrap_or(0);
        let estimate_time_ms = |peer: &Peer| {
            let max_age_us = 2 * timing.election_timeout_us + timing.quiescent_interval_us;
            let reading = filter_reading(peer, peer.undelayed_reading, max_age_us)?;
            let receipt_us = reading.received_at.monotonic_us;
            let time_ms = reading.wall_ms + (now.monotonic_us - receipt_us) / 1000;
            // A fast reading from before a quiescent interval must not form a quorum with one from after it.
            let is_outdated = receipt_us + timing.election_timeout_us < last_receipt_us
                && time_ms > now.wall_ms + timing.retransmit_timeout_us / 1000;
            (!is_outdated).then_some(time_ms)
        };
        let completed = self.quorum_clock.completed;
        let confirmed_ms = self
            .find_lower_bound_ms(context, now.wall_ms, get_reading_ms)
            .max(self.quorum_clock.confirmed_ms);
        self.quorum_clock.confirmed_ms = confirmed_ms;
        let estimate_ms = self.find_lower_bound_ms(context, now.wall_ms, estimate_time_ms);
        let skew_ms =
            self.find_upper_bound_ms(context, now.wall_ms, estimate_time_ms).saturating_sub(estimate_ms);
        let needs_further_reading = skew_ms > timing.retransmit_timeout_us / 1000
            && self.has_reachable_voter(context, |peer| estimate_time_ms(peer).is_none());
        QuorumTime {
            confirmed_ms,
            estimate_ms: estimate_ms.max(confirmed_ms),
            is_current: estimate_ms > 0 && !needs_further_reading,
            max_lag_ms: timing.round_trip_us / 1000,
            next_round,
            completed_round: completed.round,
            round_limit_ms: completed.limit_ms,
            is_disputed: completed.is_disputed(),
        }
    }

    /// Advances the next heartbeat if the pipeline waits for a round that has not begun, or for later readings.
    pub(super) fn schedule_clock_round(&mut self, context: &Context) {
        let clock = &self.quorum_clock;
        let max_skew_ms = context.config.timing.retransmit_timeout_us / 1000;
        let awaits_readings = clock.is_round_awaited()
            && (clock.find_round(clock.completed.round + 1)).is_some_and(|(bounds, _)| {
                bounds.recheck_round > Some(self.round) || bounds.limit_ms < bounds.confirmed_ms + max_skew_ms
            });
        if clock.requested_round > self.round || awaits_readings {
            self.schedule_barrier_round(clock.completed.round < self.round);
        }
    }
}
