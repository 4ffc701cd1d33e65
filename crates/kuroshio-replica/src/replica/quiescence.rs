//! Lengthens the heartbeat interval of a shard whose replicas have nothing to do.
//!
//! Once every member holds and has applied the whole log, the leader marks its heartbeats as quiescent. A follower
//! that agrees suspends its timer clock, and says so in its reply. When all have replied, the leader suspends its
//! own. No timeout therefore knows of quiescence: on the timer clock, heartbeats keep their interval.
//!
//! A request ends the leader's suspension without delay, and the leader's next message ends a follower's. If the
//! leader has become silent, the routers with unanswered requests ask the followers who leads, which restarts their
//! election timeouts. Timers affect only availability, so quiescence has no effect on safety.

use kuroshio_proto::Now;

use crate::Replica;
use crate::message::Body;

impl Replica {
    /// Processes a router's report of requests that the leader has not answered. A quiescent follower asks for a
    /// heartbeat, and campaigns after the usual timeout if there is none.
    pub fn handle_leader_query(&mut self, now: Now) {
        self.context.update_time(now);
        self.request_heartbeat();
    }

    pub(super) fn request_heartbeat(&mut self) {
        if !self.role.is_leader()
            && self.context.clock.resume_time()
            && let Some(leader) = self.election.last_leader
        {
            self.context.outbox.send_message(leader, self.context.raft.term, &Body::HeartbeatRequest);
        }
    }

    pub(super) fn handle_heartbeat_request(&mut self) {
        if let Some(leader) = self.role.as_leader_mut() {
            leader.schedule_heartbeat(self.context.clock.time_us);
        }
    }

    /// Returns whether this replica has no work that depends on a timer.
    pub(super) fn is_settled(&self) -> bool {
        self.context.store.applied.index == self.context.get_last_position().index
            && self.context.store.write_started_us.is_none()
            && self.context.is_caught_up()
            && self.can_campaign()
            && self.handover.is_none()
            && self.request_outage.is_none()
            && self.get_leader().is_some()
            && !self.has_request_backlog()
            && self.context.outgoing_snapshots.is_empty()
            && self.incoming_snapshot.is_none()
    }

    /// Suspends the clock of a follower that has received a quiescent heartbeat, and returns whether it did. The
    /// suspension outlasts the leader's, which leaves time to repeat a lost heartbeat.
    pub(super) fn quiesce_follower(&mut self) -> bool {
        let timing = self.context.config.timing;
        let is_settled = self.is_settled();
        if is_settled {
            self.context
                .clock
                .suspend_time(timing.heartbeat_interval_us, timing.quiescent_interval_us * 3 / 2);
        }
        is_settled
    }

    /// Begins the leader's suspension, or ends that of any replica with new work.
    pub(super) fn advance_quiescence(&mut self) {
        let is_quiescent = self
            .role
            .as_leader()
            .is_none_or(|leader| leader.are_peers_quiescent() && leader.can_quiesce(&self.context))
            && self.is_settled();
        if !is_quiescent {
            self.context.clock.resume_time();
        } else if let Some(leader) = self.role.as_leader_mut() {
            leader.suspend_clock(&mut self.context);
        }
    }
}
