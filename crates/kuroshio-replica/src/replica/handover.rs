//! The preparation of a graceful stop, after which the replica can recover without a dead member's answer.
//!
//! A voter that is stopping tells its leader. The leader permits the stop once its membership is committed and every
//! member has answered a later heartbeat round and completed an fsync. It removes those that do not (`outage`,
//! `log_monitor`), so a member that failed just before the stop is covered too. A leader that is stopping also transfers
//! the leadership (`transfer`), as does one whose host drops the requests of other nodes.
//!
//! A learner may stop once its leader knows of the stop, and therefore does not promote it. So may a replica that has asked
//! to join, because the leader may have added it already.

use kuroshio_proto::Now;

use crate::Replica;

pub(super) struct Handover {
    /// Whether the last heartbeat from another leader permitted the stop.
    pub is_permitted: bool,
    /// The term when the handover began, and the last heartbeat round that this replica had sent in it.
    term: u64,
    round: u64,
}

/// The time for which a leader that gets no requests of other nodes keeps its role beside a voter that would. The nodes
/// of a new cluster get their copies of the catalog within this time of each other.
const REQUEST_OUTAGE_TIMEOUT_US: u64 = 2_000_000;

#[derive(Default)]
pub(super) struct RequestOutage {
    /// The time since which this replica has been a leader with a successor.
    successor_us: Option<u64>,
}

impl Replica {
    pub(super) fn set_drops_peer_requests(&mut self, drops_peer_requests: bool) {
        self.request_outage = drops_peer_requests.then(|| self.request_outage.take().unwrap_or_default());
    }

    /// Returns whether this replica should transfer the leadership because its host drops requests.
    pub(super) fn check_request_outage(&mut self) -> bool {
        let (Some(outage), time_us) = (&mut self.request_outage, self.context.clock.time_us) else {
            return false;
        };
        let successor =
            self.role.as_leader().and_then(|leader| leader.find_successor(&self.context, u64::MAX));
        outage.successor_us = successor.map(|_| outage.successor_us.unwrap_or(time_us));
        outage.successor_us.is_some_and(|start_us| time_us - start_us >= REQUEST_OUTAGE_TIMEOUT_US)
    }

    /// Prepares a shutdown. The host waits, with a timeout, for `ReplicaStatus::can_stop`, and for a leader's role
    /// to change.
    pub fn begin_handover(&mut self, now: Now) {
        self.context.update_time(now);
        let round = self.role.as_leader().map_or(0, |leader| leader.get_round());
        self.handover.get_or_insert(Handover { is_permitted: false, term: self.context.raft.term, round });
        self.handle_heartbeat_request();
        self.request_heartbeat();
    }

    /// Returns whether waiting longer would not help this replica to recover after its stop.
    pub(super) fn can_stop(&self) -> bool {
        let Some(handover) = &self.handover else { return false };
        let is_permitted = self.role.as_leader().map_or(handover.is_permitted, |leader| {
            leader.permits_stop(
                &self.context,
                if leader.get_term() == handover.term { handover.round } else { 0 },
            )
        });
        let can_remove_member = self.context.history.pending.is_some()
            || self.context.raft.raft_log.committed < self.recovery.confirmed_index
            || self.context.membership.iter_members().count() > 2;
        let has_quorum = self
            .context
            .membership
            .has_quorum(|voter| self.context.outages.get_failure(voter.node).is_none());
        let may_be_promoted = !self.context.is_voter();
        let should_wait =
            self.identity.first_version.is_some() && has_quorum && (can_remove_member || may_be_promoted);
        is_permitted || !should_wait || self.role.is_recovering()
    }
}
