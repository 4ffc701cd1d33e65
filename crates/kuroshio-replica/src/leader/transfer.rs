//! The ways in which a leader steps down.
//!
//! A transfer holds new requests, lets the pipeline drain, waits until the target has the whole log, and tells
//! it to campaign. A leader steps down if no quorum answers, or if its own work stalls. A delay that the
//! followers share, or that the leader's other work shows too, is no stall: a new epoch would wait just as long.
//! A leader does not transfer while full disks would prevent the election, because it can still serve reads.

use super::Leader;
use super::replication::Peer;
use crate::Slowness;
use crate::context::Context;
use crate::failure_detector::DecayingMaximum;
use crate::membership::Address;
use crate::message::Body;

/// The time without a stall after which the stall timeout returns to its configured value.
const STALL_BACKOFF_RESET_US: u64 = 60_000_000;
/// A slow fsync or apply is a stall only if it has taken this multiple of a follower's longest recent one.
const STORAGE_STALL_FACTOR: u64 = 4;
/// A slow job is a stall only if it has taken this multiple of the leader's longest recent job, fsync or apply.
const JOB_STALL_FACTOR: u64 = 2;
/// It must also exceed this multiple of the mean delay of a node that is only saturated, as any successor would be.
const QUEUE_STALL_FACTOR: u64 = 16;

pub(super) struct Transfer {
    target: Address,
    started_us: u64,
    /// The first heartbeat round after `started_us`. Earlier replies may report disk space that no longer exists.
    first_round: u64,
    /// Whether the pipeline's entries are still proposed.
    pub is_draining: bool,
    /// Whether the leader steps down even if the target does not take over.
    is_forced: bool,
    timeout_now_us: u64,
}

/// What stall detection remembers across the leaderships of a replica.
#[derive(Default)]
pub(crate) struct StallHistory {
    /// Doubles the stall timeout with each stall, so that a shard whose replicas are all slow keeps a leader.
    exponent: u32,
    last_stall_us: u64,
    /// The durations of the pipeline's completed jobs.
    pub(super) job_durations: DecayingMaximum,
}

/// The reason that a leader ends its role within its term.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StepDownReason {
    /// No quorum answers.
    QuorumLost,
    /// Its work has stalled or failed, and no other voter has taken over.
    EpochFailed,
}

impl Leader {
    /// Returns the healthy voter that should lead next: a target node that is not slow, with the longest log.
    pub fn find_successor(&self, context: &Context, max_storage_delay_us: u64) -> Option<Address> {
        self.select_successor(context, |peer| peer.storage_delay_us <= max_storage_delay_us)
    }

    /// Like [`Self::find_successor`], among the peers that satisfy `predicate`.
    pub(super) fn select_successor(
        &self,
        context: &Context,
        predicate: impl Fn(&Peer) -> bool,
    ) -> Option<Address> {
        let candidates = self.peers.values().filter(|peer| {
            peer.can_lead
                && predicate(peer)
                && context.membership.has_voter(peer.address.id)
                && self.is_member_healthy(context, peer.address)
        });
        let successor = candidates.min_by_key(|peer| {
            let order = context.membership.target.iter().position(|&node| node == peer.address.node);
            (
                order.is_none(),
                peer.is_slow(context),
                std::cmp::Reverse(context.get_matched_index(peer.address.id)),
                order,
            )
        });
        successor.filter(|_| self.has_election_space(context, 0)).map(|peer| peer.address)
    }

    pub fn begin_transfer(&mut self, context: &Context, target: Address, is_forced: bool) {
        if self.transfer.is_none() {
            tracing::info!(shard = %context.config.shard, target = %target.node, is_forced, "transferring the leadership");
            let started_us = context.clock.time_us;
            self.transfer = Some(Transfer {
                target,
                started_us,
                first_round: self.round + 1,
                is_draining: !is_forced,
                is_forced,
                timeout_now_us: 0,
            });
            if self.has_exhausted_voter(context) {
                self.heartbeat_us = started_us;
            }
        }
    }

    /// Returns whether a quorum answers or is busy, and probes the followers while that is in doubt.
    fn check_quorum(&self, context: &mut Context) -> bool {
        let (time_us, timeout_us) = (context.clock.time_us, context.detector.timeout_us);
        let measure_silence_us =
            |voter: Address| self.peers.get(&voter.id).map_or(0, |peer| time_us - peer.contact_us);
        if context.membership.has_quorum(|voter| measure_silence_us(voter) < timeout_us) {
            return true;
        }
        for peer in self.iter_peers().filter(|&peer| measure_silence_us(peer) >= timeout_us) {
            context.probe_peer(peer.node);
        }
        context.membership.has_quorum(|voter| {
            let silence_us = measure_silence_us(voter);
            silence_us < 2 * timeout_us || context.is_peer_busy(voter.node, silence_us)
        })
    }

    /// Begins a transfer if the leader has stalled or `should_transfer`, or returns why it must step down without one.
    #[must_use]
    pub fn check_health(
        &mut self,
        context: &mut Context,
        stalls: &mut StallHistory,
        should_transfer: bool,
    ) -> Option<StepDownReason> {
        let (timing, time_us) = (context.config.timing, context.clock.time_us);
        if !self.check_quorum(context) {
            tracing::warn!(shard = %context.config.shard, term = context.raft.term, "no quorum answers the leader");
            return Some(StepDownReason::QuorumLost);
        }
        if self.transfer.is_some() {
            return None;
        }
        let withheld_us = self.measure_withheld_us(context);
        let job_delay_us = self
            .running_jobs
            .values_mut()
            .map(|job| job.measure_delay_us(time_us))
            .fold(withheld_us, u64::max);
        let storage_delay_us = context.get_storage_delay_us();
        if context.clock.age_us - stalls.last_stall_us > STALL_BACKOFF_RESET_US {
            stalls.exponent = 0;
        }
        let timeout_us = timing.stall_timeout_us << stalls.exponent;
        if job_delay_us.max(storage_delay_us) < timeout_us && !should_transfer {
            self.leave_slow_node(context);
            return None;
        }
        let recent_delay_us = stalls
            .job_durations
            .get_duration_us(context.clock.age_us)
            .max(context.get_recent_storage_delay_us());
        let speed = context.config.node_speed.get_speed();
        let queue_delay_us =
            u64::from(speed.slowness != Slowness::Current) * QUEUE_STALL_FACTOR * u64::from(speed.delay_us);
        let is_job_stalled =
            job_delay_us >= timeout_us.max(JOB_STALL_FACTOR * recent_delay_us).max(queue_delay_us);
        let faster_successor = self
            .find_successor(context, storage_delay_us / STORAGE_STALL_FACTOR)
            .filter(|_| storage_delay_us >= timeout_us);
        let is_stalled = is_job_stalled || faster_successor.is_some();
        let successor = faster_successor
            .or_else(|| self.find_successor(context, u64::MAX).filter(|_| is_job_stalled || should_transfer));
        if is_stalled {
            tracing::warn!(shard = %context.config.shard, job_delay_us, storage_delay_us, "the leader has stalled");
            context.metrics.stall_count += 1;
            (stalls.exponent, stalls.last_stall_us) = ((stalls.exponent + 1).min(5), context.clock.age_us);
            if successor.is_none() {
                return Some(StepDownReason::EpochFailed);
            }
        }
        if let Some(successor) = successor {
            self.begin_transfer(context, successor, is_stalled);
        }
        None
    }

    #[must_use]
    pub fn advance_transfer(&mut self, context: &mut Context) -> Option<StepDownReason> {
        let (timing, time_us, last_index) =
            (context.config.timing, context.clock.time_us, context.get_last_position().index);
        let is_idle = self.is_idle();
        let is_space_confirmed = self.has_election_space(context, self.transfer.as_ref()?.first_round);
        if !self.has_election_space(context, 0) {
            self.transfer = None;
        }
        let Some(transfer) = &mut self.transfer else { return None };
        let elapsed_us = time_us - transfer.started_us;
        transfer.is_draining &= !is_idle && elapsed_us < timing.election_timeout_us / 2;
        let has_log =
            context.raft.prs().get(transfer.target.id).is_some_and(|progress| progress.matched == last_index);
        if elapsed_us >= 2 * timing.election_timeout_us {
            let is_forced = transfer.is_forced;
            self.transfer = None;
            self.heartbeat_us = time_us;
            if is_forced {
                return Some(StepDownReason::EpochFailed);
            }
        } else if !transfer.is_draining && has_log && is_space_confirmed && time_us >= transfer.timeout_now_us
        {
            transfer.timeout_now_us = time_us + timing.retransmit_timeout_us;
            context.outbox.send_message(transfer.target, self.term, &Body::TimeoutNow);
        }
        None
    }
}
