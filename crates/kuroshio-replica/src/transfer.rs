//! The ways in which a leader steps down.
//!
//! A transfer holds new requests, lets the pipeline drain, waits until the target has the whole log, and tells
//! it to campaign. A leader steps down if no quorum answers, or if its own work stalls. A delay that the
//! followers share, or that the leader's other work shows too, is no stall: a new epoch would wait just as long.

use kuroshio_proto::Now;

use crate::Replica;
use crate::membership::Address;
use crate::message::Body;

/// The time without a stall after which the stall timeout returns to its configured value.
const STALL_BACKOFF_RESET_US: u64 = 60_000_000;
/// A slow fsync or apply is a stall only if it has taken this multiple of a follower's longest recent one.
const STORAGE_STALL_FACTOR: u64 = 4;
/// A slow job is a stall only if it has taken this multiple of the leader's longest recent job, fsync or apply.
const JOB_STALL_FACTOR: u64 = 2;

pub(crate) struct Transfer {
    target: Address,
    started_us: u64,
    /// Whether the pipeline's entries are still proposed.
    pub is_draining: bool,
    /// Whether the leader steps down even if the target does not take over.
    is_forced: bool,
    timeout_now_us: u64,
}

/// Doubles the stall timeout with each stall, so that a shard whose replicas are all slow keeps a leader.
#[derive(Default)]
pub(crate) struct StallBackoff {
    exponent: u32,
    last_stall_us: u64,
}

impl Replica {
    /// Ends the leader's epoch because a stage of its pipeline has failed. It discards all speculative state.
    pub fn abort_epoch(&mut self, now: Now) {
        self.update_time(now);
        if self.leadership.is_some() {
            self.step_down();
        }
    }

    fn step_down(&mut self) {
        self.become_follower(self.raft.term);
        self.campaign_within(self.config.timing.election_stagger_us);
    }

    /// Returns the healthy voter that should lead next: a target node, with the longest log.
    pub(crate) fn find_successor(&self, max_storage_delay_us: u64) -> Option<Address> {
        let peers = self.leadership.as_ref()?.peers.values();
        let candidates = peers
            .filter(|peer| peer.can_lead && peer.storage_delay_us <= max_storage_delay_us)
            .map(|peer| peer.address);
        candidates
            .filter(|&voter| self.membership.has_voter(voter.id) && self.is_member_healthy(voter))
            .min_by_key(|voter| {
                let order = self.membership.target.iter().position(|&node| node == voter.node);
                (order.is_none(), std::cmp::Reverse(self.get_matched_index(voter.id)), order)
            })
    }

    pub(crate) fn begin_transfer(&mut self, target: Address, is_forced: bool) {
        let Some(leadership) = &mut self.leadership else { return };
        if leadership.transfer.is_none() {
            tracing::info!(shard = %self.config.shard, target = %target.node, is_forced, "transferring the leadership");
            let started_us = self.clock.time_us;
            leadership.transfer =
                Some(Transfer { target, started_us, is_draining: !is_forced, is_forced, timeout_now_us: 0 });
        }
    }

    pub(crate) fn check_leader_health(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        let (timing, time_us) = (self.config.timing, self.clock.time_us);
        let has_quorum = self.membership.has_quorum(|voter| {
            let peer = leadership.peers.get(&voter.id);
            peer.is_none_or(|peer| time_us - peer.contact_us < 2 * self.detector.timeout_us)
        });
        if !has_quorum {
            tracing::warn!(shard = %self.config.shard, term = self.raft.term, "no quorum answers the leader");
            return self.become_follower(self.raft.term);
        }
        if leadership.transfer.is_some() {
            return;
        }
        let job_delay_us = leadership.running_jobs.values().next().map_or(0, |start_us| time_us - start_us);
        let storage_delay_us = self.get_storage_delay_us();
        if self.clock.age_us - self.stall_backoff.last_stall_us > STALL_BACKOFF_RESET_US {
            self.stall_backoff.exponent = 0;
        }
        let timeout_us = timing.stall_timeout_us << self.stall_backoff.exponent;
        let is_handing_over = self.handover.is_some();
        if job_delay_us.max(storage_delay_us) < timeout_us && !is_handing_over {
            return;
        }
        let usual_delay_us =
            self.job_durations.get_duration_us(self.clock.age_us).max(self.get_recent_storage_delay_us());
        let is_job_stalled = job_delay_us >= timeout_us.max(JOB_STALL_FACTOR * usual_delay_us);
        let faster_successor = self
            .find_successor(storage_delay_us / STORAGE_STALL_FACTOR)
            .filter(|_| storage_delay_us >= timeout_us);
        let is_stalled = is_job_stalled || faster_successor.is_some();
        let successor = faster_successor
            .or_else(|| self.find_successor(u64::MAX).filter(|_| is_job_stalled || is_handing_over));
        if is_stalled {
            tracing::warn!(shard = %self.config.shard, job_delay_us, storage_delay_us, "the leader has stalled");
            self.metrics.stall_count += 1;
            let exponent = (self.stall_backoff.exponent + 1).min(5);
            self.stall_backoff = StallBackoff { exponent, last_stall_us: self.clock.age_us };
            if successor.is_none() {
                self.step_down();
            }
        }
        if let Some(successor) = successor {
            self.begin_transfer(successor, is_stalled);
        }
    }

    pub(crate) fn advance_transfer(&mut self) {
        let (timing, time_us, last_index) =
            (self.config.timing, self.clock.time_us, self.get_last_position().index);
        let Some(leadership) = &mut self.leadership else { return };
        let is_idle = leadership.is_idle();
        let Some(transfer) = &mut leadership.transfer else { return };
        let elapsed_us = time_us - transfer.started_us;
        transfer.is_draining &= !is_idle && elapsed_us < timing.election_timeout_us / 2;
        let has_log =
            self.raft.prs().get(transfer.target.id).is_some_and(|progress| progress.matched == last_index);
        if elapsed_us >= 2 * timing.election_timeout_us {
            let is_forced = transfer.is_forced;
            leadership.transfer = None;
            leadership.heartbeat_us = time_us;
            if is_forced {
                self.step_down();
            }
        } else if !transfer.is_draining && has_log && time_us >= transfer.timeout_now_us {
            transfer.timeout_now_us = time_us + timing.retransmit_timeout_us;
            self.outbox.send_message(transfer.target, leadership.term, &Body::TimeoutNow);
        }
    }
}
