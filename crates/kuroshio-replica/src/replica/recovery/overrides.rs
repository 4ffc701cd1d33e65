//! The operator's overrides of the restart rule.
//!
//! A command that has failed must not act later. So an override expires, and unless the shard has had a leader by then, the
//! replica again requires every answer and every commit that it required before, even if its round was complete.

use std::time::Duration;

use kuroshio_proto::{NodeId, Now};

use crate::Replica;

/// The time for which an override waits for its round and for the election.
pub const OVERRIDE_LIFETIME: Duration = Duration::from_secs(7);

#[derive(Default)]
pub(super) struct Override {
    end_us: u64,
    /// Whether no round has been completed since the override.
    is_pending: bool,
    /// Whether it has ended the first round of this process, and no leader has been known since.
    has_ended_recovery: bool,
}

impl Replica {
    /// Takes the operator's statement that this replica's disk is current, and completes the recovery without an answer from
    /// the nodes in `absent`. If the disk is an old copy, commits that no watermark shows are lost. If the absent node is the
    /// other of two voters and cannot have committed without this replica, this replica becomes the sole voter.
    pub fn force_recovery(&mut self, now: Now, absent: &[NodeId]) {
        self.context.update_time(now);
        let absent_voter = self.find_other_voter().filter(|voter| absent.contains(&voter.node));
        if absent_voter.is_some() && self.get_leader().is_none() {
            self.begin_round(absent_voter);
        }
        if self.recovery.round.is_some() {
            tracing::warn!(shard = %self.context.config.shard, ?absent, "the operator overrides the restart rule");
            self.recovery.overridden_nodes.extend(absent);
            self.recovery.latest_override.get_or_insert_default().is_pending = true;
        }
        if let Some(latest) = &mut self.recovery.latest_override {
            latest.end_us = now.monotonic_us + OVERRIDE_LIFETIME.as_micros() as u64;
        }
    }

    /// Like [`Self::force_recovery`], but a voter without a leader also continues if it lacks committed entries or memberships,
    /// or if lost replicas and the nodes in `absent` may have committed without it. Those commits are lost.
    pub fn accept_data_loss(&mut self, now: Now, absent: &[NodeId]) {
        self.context.update_time(now);
        if self.has_lost_commits() {
            return self.accept_reported_loss();
        }
        let is_waiting = self.get_leader().is_none() && self.context.is_voter();
        if is_waiting && self.lacks_commits() {
            self.override_missing_commits();
            self.begin_round(None);
        } else if is_waiting && self.recovery.round.is_none() {
            self.begin_round(None);
        }
        self.force_recovery(now, absent);
        if let Some(round) = &mut self.recovery.round {
            round.accepts_data_loss = is_waiting;
        }
    }

    pub(super) fn is_override_pending(&self) -> bool {
        self.recovery.latest_override.as_ref().is_some_and(|latest| latest.is_pending)
    }

    /// Records the completion of a round. It precedes the change of the role.
    pub(super) fn complete_override(&mut self) {
        if let Some(latest) = &mut self.recovery.latest_override {
            latest.is_pending = false;
            latest.has_ended_recovery |= self.role.is_recovering();
        }
    }

    pub(super) fn expire_override(&mut self) {
        let Some(mut latest) = self.recovery.latest_override.take() else { return };
        let has_leader = self.get_leader().is_some();
        latest.has_ended_recovery &= !has_leader;
        if self.context.clock.now.monotonic_us < latest.end_us {
            self.recovery.latest_override = Some(latest);
            return;
        }
        self.cancel_voter_replacement();
        self.recovery.overridden_nodes.clear();
        self.recovery.round.iter_mut().for_each(|round| round.accepts_data_loss = false);
        // A leader that the override has produced has a higher term than the missing commits, so its entries suffice.
        self.require_missing_commits();
        if latest.has_ended_recovery || (!has_leader && self.lacks_commits()) {
            self.become_follower(self.context.raft.term);
        }
        if latest.has_ended_recovery {
            tracing::warn!(shard = %self.context.config.shard, "the override has expired without a leader");
            self.begin_recovery();
        }
    }
}
