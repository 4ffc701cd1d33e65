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
use crate::leader::Leadership;
use crate::message::Body;

impl Replica {
    /// Processes a router's report of requests that the leader has not answered. A quiescent follower asks for a
    /// heartbeat, and campaigns after the usual timeout if there is none.
    pub fn handle_leader_query(&mut self, now: Now) {
        self.update_time(now);
        self.request_heartbeat();
    }

    pub(crate) fn request_heartbeat(&mut self) {
        if self.leadership.is_none()
            && self.clock.resume_time()
            && let Some(leader) = self.election.last_leader
        {
            self.outbox.send_message(leader, self.raft.term, &Body::HeartbeatRequest);
        }
    }

    pub(crate) fn handle_heartbeat_request(&mut self) {
        if let Some(leadership) = &mut self.leadership {
            leadership.heartbeat_us = self.clock.time_us;
        }
    }

    /// Returns whether this replica has no work that depends on a timer.
    fn is_settled(&self) -> bool {
        self.store.applied.index == self.get_last_position().index
            && self.store.write_started_us.is_none()
            && self.is_caught_up()
            && self.can_campaign()
            && self.handover.is_none()
            && self.get_leader().is_some()
            && !self.has_request_backlog()
            && self.outgoing_snapshots.is_empty()
            && self.incoming_snapshot.is_none()
    }

    /// Returns whether the shard needs nothing from `leadership` but heartbeats.
    pub(crate) fn can_quiesce(&self, leadership: &Leadership) -> bool {
        let (membership, last_index) = (&self.membership, self.get_last_position().index);
        self.is_settled()
            && leadership.pipeline.is_some()
            && leadership.running_jobs.is_empty()
            && leadership.transfer.is_none()
            && membership.learners.is_empty()
            && membership.voters.len() == membership.target.len()
            && membership.target.iter().all(|&node| membership.has_node(node))
            && leadership.peers.values().all(|peer| {
                self.outages.get_failure(peer.address.node).is_none()
                    && self.is_member_healthy(peer.address)
                    && self.get_matched_index(peer.address.id) == last_index
            })
    }

    /// Suspends the clock of a follower that has received a quiescent heartbeat, and returns whether it did. The
    /// suspension outlasts the leader's, which leaves time to repeat a lost heartbeat.
    pub(crate) fn quiesce_follower(&mut self) -> bool {
        let timing = self.config.timing;
        let is_settled = self.is_settled();
        if is_settled {
            self.clock.suspend_time(timing.heartbeat_interval_us, timing.quiescent_interval_us * 3 / 2);
        }
        is_settled
    }

    /// Begins the leader's suspension, or ends that of any replica with new work.
    pub(crate) fn advance_quiescence(&mut self) {
        let is_quiescent = self.leadership.as_ref().map_or_else(
            || self.is_settled(),
            |leadership| {
                leadership
                    .peers
                    .values()
                    .all(|peer| peer.is_quiescent && peer.answered_round == leadership.round)
                    && self.can_quiesce(leadership)
            },
        );
        if !is_quiescent {
            self.clock.resume_time();
        } else if let Some(leadership) = &mut self.leadership {
            // The clock stops just before the next heartbeat, which is thus sent as soon as the suspension ends.
            let (timing, time_us) = (self.config.timing, self.clock.time_us);
            let run_us =
                (leadership.round_started_us + timing.heartbeat_interval_us).saturating_sub(time_us + 1);
            leadership.heartbeat_us = time_us + run_us + 1;
            self.clock.suspend_time(run_us, timing.quiescent_interval_us);
        }
    }
}
