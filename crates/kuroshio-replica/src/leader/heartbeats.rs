//! The leader's heartbeat rounds, and what their replies permit: quiescence, and the stop of a voter.

use kuroshio_admission::DiskPriority;
use kuroshio_proto::NodeId;

use super::Leader;
use crate::context::Context;
use crate::membership::Address;
use crate::message::{Body, Heartbeat, HeartbeatReply, InstallState};

impl Leader {
    pub fn get_round(&self) -> u64 {
        self.round
    }

    pub fn get_heartbeat_deadline_us(&self) -> u64 {
        self.heartbeat_us
    }

    pub fn schedule_heartbeat(&mut self, time_us: u64) {
        self.heartbeat_us = time_us;
    }

    /// Begins a round. `is_settled` tells whether the replica has no other work that depends on a timer.
    pub fn send_heartbeats(&mut self, context: &mut Context, is_settled: bool) {
        let time_us = context.clock.time_us;
        self.peers.values_mut().for_each(|peer| peer.observe_replication(context));
        [context.store.releasable_index, context.store.urgent_releasable_index] =
            [false, true].map(|is_urgent| {
                self.get_releasable_index(context, is_urgent).min(context.raft.raft_log.committed)
            });
        let is_quiescent = is_settled && self.can_quiesce(context);
        self.round += 1;
        self.round_started_us = time_us;
        self.record_round_start(context);
        let timing = context.config.timing;
        // Quiescent followers need another round only if this one is lost, and between regions it outlasts the interval.
        let awaits_replies = is_quiescent && self.peers.values().all(|peer| peer.is_quiescent);
        let reply_timeout_us = if awaits_replies { timing.retransmit_timeout_us } else { 0 };
        self.heartbeat_us = time_us + timing.heartbeat_interval_us.max(reply_timeout_us);
        let commit_index = context.raft.raft_log.committed;
        let matched_indexes = self.peers.keys().map(|&id| context.get_matched_index(id));
        // A member that was removed as dead returns with its data, and needs the log from where it left.
        let absent_index =
            context.membership.iter_absent_nodes().next().map(|_| context.store.replicated_index);
        context.store.replicated_index = matched_indexes.chain(absent_index).fold(commit_index, u64::min);
        // Every quorum lags until the first acknowledgments of a term.
        let is_lagging = self.is_quorum_lagging(context);
        let is_quorum_lagging = std::mem::replace(&mut self.was_quorum_lagging, is_lagging) && is_lagging;
        let latest_membership = context.history.get_latest();
        let silences_us = self.list_silences_us(context);
        for peer in self.peers.values() {
            let heartbeat = Heartbeat {
                round: self.round,
                commit_index: commit_index.min(context.get_matched_index(peer.address.id)),
                leader_commit_index: (commit_index >= self.first_index).then_some(commit_index),
                replicated_index: context.store.replicated_index,
                releasable_index: context.store.releasable_index,
                urgent_releasable_index: context.store.urgent_releasable_index,
                is_quiescent,
                is_voter_stopping: self.is_voter_stopping,
                permits_stop: peer.stop_round.is_some_and(|round| {
                    latest_membership.learners.contains(&peer.address) || self.permits_stop(context, round)
                }),
                is_quorum_lagging,
                shard_bytes: (self
                    .get_pipeline()
                    .filter(|_| peer.install != InstallState::None || peer.withheld_since_us.is_some()))
                .and_then(|pipeline| pipeline.measure_database_bytes()),
                is_promotion_deferred: self.is_promotion_deferred(context, peer.address),
                is_removal_pending: latest_membership.target.contains(&peer.address.node)
                    && latest_membership.iter_members().all(|member| member != peer.address),
                silences_us: silences_us.clone(),
            };
            context.outbox.send_message(peer.address, self.term, &Body::Heartbeat(heartbeat));
        }
    }

    /// A member that answered the previous round is not silent, however long the shard was quiescent since.
    fn list_silences_us(&self, context: &Context) -> Vec<(NodeId, u64)> {
        let peers = self.peers.values().filter(|peer| peer.answered_round < (self.round - 1).max(1));
        peers
            .map(|peer| peer.address.node)
            .map(|node| (node, context.outages.measure_silence_us(node, context.clock.age_us)))
            .filter(|&(_, silence_us)| silence_us >= context.config.timing.election_timeout_us)
            .collect()
    }

    pub fn handle_heartbeat_reply(&mut self, context: &Context, sender: Address, reply: HeartbeatReply) {
        let is_delayed = self.is_reply_delayed(context, reply.round);
        if let Some(peer) = self.peers.get_mut(&sender.id)
            && (peer.answered_round + 1..=self.round).contains(&reply.round)
        {
            (peer.answered_round, peer.can_lead, peer.speed) = (reply.round, reply.can_lead, reply.speed);
            (peer.copy_bytes, peer.storage_delay_us) = (reply.copy_bytes, reply.storage_delay_us);
            (peer.log_stall_us, peer.is_probe_durable) = (reply.log_stall_us, reply.is_probe_durable);
            // A backlog does not count, because it waits for space without stopping the shard.
            let credit_index = context.raft.raft_log.committed.max(context.get_matched_index(sender.id));
            peer.disk_credit = reply.disk_credit.map(|credit| (credit, credit_index));
            peer.is_quiescent = reply.is_quiescent;
            peer.stop_round = reply.is_stopping.then(|| peer.stop_round.unwrap_or(self.round));
            if reply.round > peer.installed_round {
                peer.record_install(context.clock.time_us, reply.install);
            }
            let reading = peer.last_reading.expect("the reply was recorded as a contact");
            peer.answered_reading = reading;
            peer.undelayed_reading = (!is_delayed).then_some(reading);
            self.narrow_round_bounds(context, reply.round);
        }
    }

    /// Returns whether any voter is stopping. `is_stopping` tells that of this replica.
    pub fn check_stopping_voters(&mut self, context: &Context, is_stopping: bool) -> bool {
        self.is_voter_stopping = is_stopping
            || self.peers.values().any(|peer| {
                peer.stop_round.is_some() && !context.membership.learners.contains(&peer.address)
            });
        self.is_voter_stopping
    }

    /// Returns whether a voter that began to stop in `stop_round` depends on no member that had failed by then.
    pub fn permits_stop(&self, context: &Context, stop_round: u64) -> bool {
        context.history.pending.is_none()
            && self.is_probe_durable
            && self.peers.values().all(|peer| peer.answered_round > stop_round && peer.is_probe_durable)
    }

    /// Returns whether the shard needs nothing from its leader but heartbeats.
    pub fn can_quiesce(&self, context: &Context) -> bool {
        let (membership, last_index) = (&context.membership, context.get_last_position().index);
        self.pipeline.is_some()
            && self.running_jobs.is_empty()
            && self.withheld_since_us.is_none()
            && !self.quorum_clock.is_round_awaited()
            && self.transfer.is_none()
            && !self.is_voter_stopping
            && membership.learners.is_empty()
            && !membership.is_joint()
            && membership.voters.len() == membership.target.len()
            && membership.target.iter().all(|&node| membership.has_node(node))
            && self.peers.values().all(|peer| {
                context.outages.get_failure(peer.address.node).is_none()
                    && peer.log_stall_us == 0
                    // Only a heartbeat reply shows that the space has returned.
                    && peer.find_disk_credit(context).is_none_or(|credit| credit.has_space(DiskPriority::Growth))
                    && self.is_member_healthy(context, peer.address)
                    && context.get_matched_index(peer.address.id) == last_index
            })
    }

    /// Returns whether every follower became quiescent in the last round.
    pub fn are_peers_quiescent(&self) -> bool {
        self.peers.values().all(|peer| peer.is_quiescent && peer.answered_round == self.round)
    }

    /// Stops the clock just before the next heartbeat, which is thus sent as soon as the suspension ends.
    pub fn suspend_clock(&mut self, context: &mut Context) {
        let (timing, time_us) = (context.config.timing, context.clock.time_us);
        let run_us = (self.round_started_us + timing.heartbeat_interval_us).saturating_sub(time_us + 1);
        self.heartbeat_us = time_us + run_us + 1;
        context.clock.suspend_time(run_us, timing.quiescent_interval_us);
    }
}
