//! Election timers and the filters in front of Raft's votes.
//!
//! Voters campaign in the order of the target membership, one stagger apart, and begin with a pre-vote. A
//! replica that hears from a leader ignores pre-votes, so one replica alone cannot depose a working leader.
//! A follower whose leader's messages stop also probes it, and the result shortens or extends the timeout (`liveness`).

use kuroshio_proto::{LivenessProbe, NodeId, Now, PeerLiveness};
use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::Rng;

use crate::entry_log::EntryPosition;
use crate::liveness::PROBE_INTERVAL_US;
use crate::membership::Address;
use crate::message::Body;
use crate::{Replica, Slowness};

/// A follower probes its leader after a silence of this many mean intervals between its messages.
const PROBED_INTERVAL_COUNT: u64 = 5;

#[derive(Default)]
pub(super) struct Election {
    /// The time of the next campaign, unless a leader is heard before.
    pub campaign_us: u64,
    /// The latest leader, which is current only while `raft.leader_id` names it.
    pub last_leader: Option<Address>,
    pub leader_contact_us: u64,
    /// The moving average of the time between the leader's messages.
    message_interval_us: u64,
    /// The time of the last request that tested the connection to a silent leader in another region.
    connection_test_us: u64,
    /// The pre-vote rounds and the vote rounds since the last contact with a leader.
    pub pre_vote_count: u32,
    pub candidacy_count: u32,
}

impl Replica {
    pub(super) fn get_leader(&self) -> Option<NodeId> {
        self.election
            .last_leader
            .filter(|leader| leader.id == self.context.raft.leader_id)
            .map(|leader| leader.node)
    }

    pub(super) fn get_leaderless_us(&self) -> u64 {
        if self.role.is_leader() { 0 } else { self.context.clock.time_us - self.election.leader_contact_us }
    }

    pub(super) fn record_leader_contact(&mut self, leader: Address) {
        if self.get_leaderless_us() >= 2 * self.context.detector.timeout_us {
            self.context.store.catch_up_index = None;
        }
        // A leader addresses only the replicas that it has admitted.
        self.context.history.overridden = None;
        let interval_us = self.get_leaderless_us();
        let election = &mut self.election;
        election.message_interval_us = (7 * election.message_interval_us + interval_us) / 8;
        (election.last_leader, election.leader_contact_us) = (Some(leader), self.context.clock.time_us);
        (election.pre_vote_count, election.candidacy_count) = (0, 0);
        self.reset_election_timer();
    }

    /// Returns the number of voters that campaign before this one. The previous leader is not among them, and a slow
    /// node counts all others once more.
    pub(super) fn get_election_rank(&self) -> u64 {
        let (membership, election, config) = (&self.context.membership, &self.election, &self.context.config);
        let get_order =
            |node| (membership.target.iter().position(|&other| other == node).unwrap_or(usize::MAX), node);
        let candidates = membership.voters.iter().filter(|&&voter| Some(voter) != election.last_leader);
        let is_slow = config.node_speed.get_speed().slowness == Slowness::Current;
        let delay_count = if is_slow { candidates.clone().count() } else { 0 };
        (delay_count + candidates.filter(|voter| get_order(voter.node) < get_order(config.node)).count())
            as u64
    }

    /// Restarts the timeout. It doubles with each failed candidacy, so that slow disks still elect a leader.
    pub(super) fn reset_election_timer(&mut self) {
        let timing = self.context.config.timing;
        let timeout_us = timing.election_timeout_us << self.election.candidacy_count.saturating_sub(1).min(4);
        let timeout_us = timeout_us
            .max(self.context.detector.timeout_us)
            .max(self.context.get_tolerated_pause_us() + timing.heartbeat_interval_us);
        let jitter_us = self.random.random_range(0..=timing.election_stagger_us / 4);
        self.election.campaign_us = self.context.clock.time_us
            + timeout_us
            + self.get_election_rank() * timing.election_stagger_us
            + jitter_us;
    }

    pub(super) fn campaign_within(&mut self, delay_us: u64) {
        self.election.campaign_us = self.election.campaign_us.min(self.context.clock.time_us + delay_us);
    }

    /// Starts the staggered election at once if `node` is the leader.
    pub(super) fn suspect_leader(&mut self, node: NodeId) {
        if !self.role.is_leader() && self.get_leader() == Some(node) {
            self.context.raft.leader_id = raft::INVALID_ID;
            self.campaign_within(self.get_election_rank() * self.context.config.timing.election_stagger_us);
        }
    }

    /// Returns the leader that this voter follows, and the time at which its silence starts a probe.
    fn plan_leader_probe(&self) -> Option<(NodeId, u64)> {
        let leader = self.get_leader().filter(|_| !self.role.is_leader() && self.context.is_voter())?;
        let max_silence_us = (PROBED_INTERVAL_COUNT * self.election.message_interval_us)
            .clamp(PROBE_INTERVAL_US, self.context.config.timing.heartbeat_interval_us * 4 / 3);
        Some((
            leader,
            self.context.get_next_probe_us(leader)?.max(self.election.leader_contact_us + max_silence_us),
        ))
    }

    /// Returns the leader if it is in another region, and delays have raised the election timeout.
    fn find_delayed_remote_leader(&self) -> Option<Address> {
        let config = &self.context.config;
        self.election.last_leader.filter(|leader| {
            self.context.detector.timeout_us > config.timing.election_timeout_us
                && self.get_leader() == Some(leader.node)
                && leader.node.get_region() != config.node.get_region()
        })
    }

    /// Ends a raised timeout if the leader's connection has stalled, which a leader that is only busy does not cause. The host
    /// finds a stall by unacknowledged packets, so a follower sends some.
    fn check_remote_leader(&mut self) {
        let Some(leader) = self.find_delayed_remote_leader() else { return };
        let (timing, time_us) = (self.context.config.timing, self.context.clock.time_us);
        let silence_us = self.get_leaderless_us();
        if silence_us >= timing.election_timeout_us && self.context.has_stall_timed_out(leader.node) {
            self.suspect_leader(leader.node);
        } else if silence_us >= 2 * timing.heartbeat_interval_us
            && time_us - self.election.connection_test_us >= timing.heartbeat_interval_us
        {
            self.election.connection_test_us = time_us;
            self.context.outbox.send_message(leader, self.context.raft.term, &Body::HeartbeatRequest);
        }
    }

    pub(super) fn get_election_deadline_us(&self) -> u64 {
        self.election.campaign_us.min(self.plan_leader_probe().map_or(u64::MAX, |(_, probe_us)| probe_us))
    }

    pub(super) fn is_leader_busy(&self) -> bool {
        self.get_leader().is_some_and(|leader| self.context.is_peer_busy(leader, self.get_leaderless_us()))
    }

    /// Processes the result of `ReplicaOutput::ProbeLiveness`.
    pub fn handle_probe_result(&mut self, now: Now, probe: LivenessProbe, result: PeerLiveness) {
        self.context.update_time(now);
        if self.context.record_probe_result(probe, result)
            && result == PeerLiveness::Silent
            && !self.role.is_leader()
        {
            tracing::info!(shard = %self.context.config.shard, node = %probe.node, probe.timeout_us, "a liveness probe timed out");
            self.suspect_leader(probe.node);
        }
    }

    pub(super) fn can_campaign(&self) -> bool {
        self.context.is_voter()
            && !self.role.is_recovering()
            && !self.context.store.is_installing
            && self.context.get_last_position() >= self.recovery.minimum_position
    }

    pub(super) fn advance_election(&mut self) {
        let (timing, time_us) = (self.context.config.timing, self.context.clock.time_us);
        if let Some((leader, _)) = self.plan_leader_probe().filter(|&(_, probe_us)| time_us >= probe_us) {
            self.context.probe_peer(leader);
        }
        self.check_remote_leader();
        if self.role.is_leader() || time_us < self.election.campaign_us {
            return;
        }
        if self.is_leader_busy() {
            self.election.campaign_us =
                time_us + PROBE_INTERVAL_US + self.get_election_rank() * timing.election_stagger_us;
            return;
        }
        self.context.raft.leader_id = raft::INVALID_ID;
        let backoff_us = timing.election_stagger_us << (self.election.pre_vote_count / 4).min(3);
        self.election.campaign_us =
            self.context.clock.time_us + backoff_us + self.random.random_range(0..=backoff_us / 2);
        // A replica with a stalled disk lets the others win, and campaigns only if none of them does.
        // So does one that is stopping: its log may be the only one that can win, and remove a dead member.
        let timeout_count =
            if self.context.is_storage_stalled() { 4 } else { 2 * u64::from(self.handover.is_some()) };
        let should_defer = self.get_leaderless_us() < timeout_count * timing.election_timeout_us;
        if !should_defer && !self.context.writes.is_holding_vote() {
            self.election.pre_vote_count = self.election.pre_vote_count.saturating_add(1);
            self.start_campaign(raft::CAMPAIGN_PRE_ELECTION);
        }
    }

    pub(super) fn handle_timeout_now(&mut self) {
        if self.handover.is_none() {
            self.start_campaign(raft::CAMPAIGN_TRANSFER);
        }
    }

    fn start_campaign(&mut self, campaign_type: &'static [u8]) {
        // A sole voter wins without a message, and `raft` requires the log of a new leader to be durable.
        if self.can_campaign()
            && (self.context.membership.voters.len() > 1 || self.context.writes.is_durable())
        {
            self.context.metrics.campaign_count += 1;
            self.context.raft.campaign(campaign_type);
            self.process_raft_changes();
        }
    }

    /// Returns whether this replica is a learner in its own log. It has then helped to commit no entry, so its log
    /// does not restrict its vote. It cannot campaign, so a refusal could leave the shard without an electable voter.
    pub(super) fn is_unpromoted_learner(&self) -> bool {
        self.context.history.get_latest().learners.iter().any(|learner| learner.id == self.context.raft.id)
    }

    pub(super) fn handle_vote_request(
        &mut self,
        sender: Address,
        term: u64,
        is_pre_vote: bool,
        last: EntryPosition,
    ) {
        // The sender may have missed the heartbeats of a quiescent shard, or noticed its leader's silence first.
        self.handle_heartbeat_request();
        self.request_heartbeat();
        self.check_remote_leader();
        let timing = self.context.config.timing;
        let is_leader_alive = self
            .get_leader()
            .is_some_and(|leader| leader != sender.node && !self.context.is_probe_overdue(leader))
            && (self.get_leaderless_us() < self.context.detector.timeout_us * 2 / 3 || self.is_leader_busy());
        if (is_pre_vote && is_leader_alive) || last < self.recovery.minimum_position {
            return;
        }
        let own_last = self.context.get_last_position();
        let is_split_vote = !is_pre_vote && term == self.context.raft.term && self.role.is_candidate();
        let message_type =
            if is_pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
        let compared_last = if self.is_unpromoted_learner() { last.max(own_last) } else { last };
        let message =
            Message { index: compared_last.index, log_term: compared_last.term, ..Default::default() };
        self.step_raft(sender, term, message_type, message);
        if is_split_vote && (own_last, sender.id) > (last, self.context.raft.id) {
            self.campaign_within(timing.election_stagger_us << self.election.candidacy_count.min(6) >> 1);
        } else if is_pre_vote
            && own_last > last
            && self.election.pre_vote_count == 0
            && term > self.context.raft.term
        {
            // The sender has lost the leader too, and cannot win against this log.
            self.campaign_within(0);
        }
    }

    pub(super) fn handle_vote_reply(
        &mut self,
        sender: Address,
        term: u64,
        is_pre_vote: bool,
        is_granted: bool,
        minimum: EntryPosition,
    ) {
        let is_current = if is_pre_vote {
            term == self.context.raft.term + 1
        } else {
            let is_log_durable =
                self.context.raft.raft_log.persisted == self.context.get_last_position().index;
            term == self.context.raft.term && term == self.context.writes.durable_term && is_log_durable
        };
        // A grant above `minimum` may answer a request that was sent before a restart, with a longer log.
        if is_granted && !(is_current && self.context.get_last_position() >= minimum) {
            return;
        }
        let was_pre_candidate = self.context.raft.state == StateRole::PreCandidate;
        let message_type = if is_pre_vote {
            MessageType::MsgRequestPreVoteResponse
        } else {
            MessageType::MsgRequestVoteResponse
        };
        self.step_raft(sender, term, message_type, Message { reject: !is_granted, ..Default::default() });
        if was_pre_candidate && self.role.is_candidate() {
            self.election.candidacy_count = self.election.candidacy_count.saturating_add(1);
        }
    }
}
