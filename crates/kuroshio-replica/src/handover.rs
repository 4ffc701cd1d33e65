//! The preparation of a graceful stop, after which the replica can recover without a dead member's answer.
//!
//! A voter that is stopping tells its leader. The leader permits the stop once its membership is committed and every
//! member has answered a later heartbeat round. It removes those that do not answer (`outage`), so a member that died
//! just before the stop is covered too. A leader that is stopping also transfers the leadership (`transfer`).

use kuroshio_proto::Now;

use crate::Replica;
use crate::leader::Leadership;

pub(crate) struct Handover {
    /// Whether the last heartbeat from another leader permitted the stop.
    pub is_permitted: bool,
    /// The term when the handover began, and the last heartbeat round that this replica had sent in it.
    term: u64,
    round: u64,
}

impl Replica {
    /// Prepares a shutdown. The host waits, with a timeout, for `ReplicaStatus::can_stop`, and for a leader's role
    /// to change.
    pub fn begin_handover(&mut self, now: Now) {
        self.update_time(now);
        let round = self.leadership.as_ref().map_or(0, |leadership| leadership.round);
        self.handover.get_or_insert(Handover { is_permitted: false, term: self.raft.term, round });
        self.handle_heartbeat_request();
        self.request_heartbeat();
    }

    pub(crate) fn has_stopping_voter(&self, leadership: &Leadership) -> bool {
        self.handover.is_some() || leadership.peers.values().any(|peer| peer.stop_round.is_some())
    }

    /// Returns whether a voter that began to stop in `stop_round` depends on no member that had failed by then.
    pub(crate) fn permits_stop(&self, leadership: &Leadership, stop_round: u64) -> bool {
        self.history.pending.is_none()
            && leadership.peers.values().all(|peer| peer.answered_round > stop_round)
    }

    /// Returns whether waiting longer would not help this replica to recover after its stop.
    pub(crate) fn can_stop(&self) -> bool {
        let Some(handover) = &self.handover else { return false };
        let is_permitted = self.leadership.as_ref().map_or(handover.is_permitted, |leadership| {
            self.permits_stop(leadership, if leadership.term == handover.term { handover.round } else { 0 })
        });
        let can_remove_member = (self.history.pending.is_some()
            || self.membership.iter_members().count() > 2)
            && self.membership.has_quorum(|voter| self.outages.get_failure(voter.node).is_none());
        is_permitted || !can_remove_member || !self.is_voter() || self.recovery.is_blocking
    }
}
