//! The restart rule. A node cannot tell its disk from an old copy, so every start may have lost acknowledged
//! votes and entries.
//!
//! 1. The replica steps no Raft message until every other voter has answered its `Recover(nonce)`. The voters are
//!    those of the newest membership that any answer knows to be committed, and of every uncommitted successor
//!    that any answer holds. If a membership has an even number of voters, its learners must answer too.
//! 2. Once per nonce, a replica steps down and durably raises its term, which voids every vote and
//!    acknowledgment that the requester sent before. It answers with its term, last position and memberships.
//! 3. The requester adopts the highest term and votes only in later ones. It neither votes for nor campaigns with
//!    a log older than the newest reported, which contains every entry that it helped to commit.
//! 4. That position may be uncommitted and may disappear, so it repeats the round while its log is older and
//!    there is no leader.
//! 5. One of two voters also repeats the round while there is no leader, to learn whether the other is lost.
//! 6. Watermarks and the catalog add conditions for disks that are older than the answers can show (`rollback`).
//! 7. A round that lacks a voter or a local watermark, or in which a quorum may have restarted, needs further evidence of
//!    the disks' age (`evidence`).

mod evidence;
mod late_evidence;
mod live_quorum;
mod lost_voters;
mod overrides;
mod relay;
mod retained_data;
mod retirement;
mod rollback;
mod survivor;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kuroshio_proto::NodeId;
use rand::Rng;

pub use self::evidence::MissingEvidence;
use self::live_quorum::ForeignHistory;
pub use self::overrides::OVERRIDE_LIFETIME;
use self::overrides::Override;
pub(super) use self::rollback::RollbackGuard;
use crate::Replica;
use crate::entry_log::EntryPosition;
use crate::membership::{Address, Identity, Membership, ReplicaId};
use crate::message::{Body, Recover, RecoverReply};
use crate::role::RoleState;

/// A nonce that is forgotten only costs one more election.
const REMEMBERED_NONCE_COUNT: usize = 64;

struct Answer {
    identity: Identity,
    term: u64,
    last: EntryPosition,
    pending: Option<Membership>,
}

struct Round {
    nonce: u64,
    started_us: u64,
    answers: BTreeMap<NodeId, Answer>,
    /// The time of the last request to each node.
    request_times_us: BTreeMap<NodeId, u64>,
    /// The other of two voters, if it was known to be lost or absent before this round began.
    lost_voter: Option<Address>,
    /// The replicas whose own `Recover` was answered during this round.
    requesters: BTreeSet<ReplicaId>,
    /// Whether the operator has accepted the loss of what lost or overridden members committed without this replica.
    accepts_data_loss: bool,
    /// Whether the operator lets this replica replace voters that are all lost (`lost_voters`).
    replaces_voters: bool,
}

impl Round {
    fn has_answer_from(&self, member: Address) -> bool {
        self.answers.get(&member.node).is_some_and(|answer| answer.identity.id == member.id)
    }
}

#[derive(Default)]
pub(super) struct Recovery {
    /// The oldest log that this replica may vote for or campaign with.
    pub minimum_position: EntryPosition,
    /// The last term in which this process was the leader.
    pub led_term: Option<u64>,
    /// The index of the last membership that this replica found to be committed before a leader said so.
    pub confirmed_index: u64,
    round: Option<Round>,
    completed_us: u64,
    /// The rounds that were completed since there was last a leader.
    leaderless_round_count: u32,
    /// The nodes whose answers an override has made unnecessary.
    overridden_nodes: BTreeSet<NodeId>,
    latest_override: Option<Override>,
    answered_nonces: VecDeque<u64>,
    /// The time of the last new nonce.
    answered_us: Option<u64>,
    /// The highest term in which a message has shown that the other voters do not need a restarted quorum (`evidence`).
    running_term: u64,
    foreign_history: ForeignHistory,
    /// The age until which the status reports that this voter has refused its retirement.
    refusal_end_us: u64,
}

impl Replica {
    pub(super) fn begin_recovery(&mut self) {
        self.role.enter_role(RoleState::Recovering(Default::default()));
        self.begin_round(None);
    }

    fn begin_round(&mut self, lost_voter: Option<Address>) {
        // With two voters an override makes this one the sole voter, so it applies to a single round.
        if self.find_other_voter().is_some() {
            self.recovery.overridden_nodes.clear();
        }
        let nonce = self.random.random();
        let (answers, request_times_us, requesters) = Default::default();
        self.recovery.round = Some(Round {
            nonce,
            started_us: self.context.clock.time_us,
            answers,
            request_times_us,
            lost_voter,
            requesters,
            accepts_data_loss: false,
            replaces_voters: false,
        });
    }

    /// Records a heartbeat that arrived during the first round. Returns whether a leader has worked without this
    /// replica for so long that it should readmit it as a learner.
    pub(super) fn check_recovery_overdue(&mut self) -> bool {
        let RoleState::Recovering(recovering) = &mut self.role else { return false };
        recovering.record_heartbeat(self.context.clock.time_us)
            >= self.context.config.timing.readmission_timeout_us
    }

    pub(super) fn is_peer_recovering(&self) -> bool {
        let age_us = self.recovery.answered_us.map(|answered_us| self.context.clock.time_us - answered_us);
        age_us.is_some_and(|age_us| age_us < self.context.config.timing.election_timeout_us)
    }

    pub(super) fn handle_recover(&mut self, sender: Address, request: Recover) {
        let Recover { nonce, first_version, replacement_version, .. } = request;
        if (Identity { id: sender.id, first_version: Some(first_version) })
            .is_retired(&self.context.history.committed)
        {
            return self.context.send_membership_notice(sender.node, self.role.is_leader());
        }
        if let Some(round) = &mut self.recovery.round {
            round.requesters.insert(sender.id);
        }
        if self.identity.first_version.is_none()
            && replacement_version > Some(self.context.history.committed.version)
        {
            self.context.metrics.admission_count += 1;
            self.replace_identity(replacement_version);
        }
        if self.identity.first_version.is_some() && !self.recovery.answered_nonces.contains(&nonce) {
            self.recovery.answered_nonces.truncate(REMEMBERED_NONCE_COUNT);
            self.recovery.answered_nonces.push_front(nonce);
            self.suspect_leader(sender.node);
            self.suspect_snapshot_source(sender.node);
            self.recovery.answered_us = Some(self.context.clock.time_us);
            // Another voter's raised term may have deposed this replica just before.
            let was_leader =
                self.election.last_leader.is_some_and(|leader| leader.id == self.context.raft.id);
            if was_leader || self.role.is_candidate() {
                self.campaign_within(0);
            }
            self.become_follower(self.context.raft.term + 1);
            // The sender has just started, so it may have missed this replica's own request.
            if let Some(round) = &mut self.recovery.round {
                round.request_times_us.remove(&sender.node);
            }
        }
        // The position of a replica that cannot campaign might be one that no candidate reaches.
        let last =
            if self.context.is_voter() { self.context.get_last_position() } else { EntryPosition::default() };
        let committed = Some(self.context.history.committed.clone()).filter(Membership::is_valid);
        let pending = self.context.history.pending.clone().map(|(_, membership)| membership);
        let first_version = self.identity.first_version;
        let (committed_position, placement) =
            (self.get_committed_position(), self.rollback_guard.placement.clone());
        let reply =
            RecoverReply { nonce, first_version, last, committed, pending, committed_position, placement };
        self.context.writes.hold_message(sender, self.context.raft.term, Body::RecoverReply(reply));
    }

    pub(super) fn handle_recover_reply(&mut self, sender: Address, term: u64, reply: RecoverReply) {
        let RecoverReply { nonce, first_version, last, committed, pending, committed_position, placement } =
            reply;
        if committed.as_ref().is_some_and(|membership| self.reject_foreign_membership(membership)) {
            return;
        }
        let Some(round) = self.recovery.round.as_mut().filter(|round| round.nonce == nonce) else { return };
        round.answers.insert(
            sender.node,
            Answer { identity: Identity { id: sender.id, first_version }, term, last, pending },
        );
        self.record_committed_position(committed_position);
        self.record_placement(placement);
        self.adopt_membership(committed.unwrap_or_default());
    }

    /// Iterates over the memberships under which a leader may have counted this replica's vote or acknowledgment.
    fn iter_relevant_memberships<'a>(&'a self, round: &'a Round) -> impl Iterator<Item = &'a Membership> {
        let committed = &self.context.history.committed;
        let reported = round.answers.values().filter_map(|answer| answer.pending.as_ref());
        let pending = reported.chain([self.context.history.get_latest()]);
        pending.filter(|membership| membership.version > committed.version).chain([committed])
    }

    /// Returns the nodes whose answer the current round still needs.
    pub(super) fn list_awaited_nodes(&self) -> Vec<NodeId> {
        let Some(round) = &self.recovery.round else { return Vec::new() };
        if round.replaces_voters {
            return self.list_unanswered_record_nodes(round);
        }
        let is_overridden = |voter: Address| self.recovery.overridden_nodes.contains(&voter.node);
        let is_present = |voter: Address| {
            voter.id == self.context.raft.id || is_overridden(voter) || round.has_answer_from(voter)
        };
        // A node that has lost its replica counts as an answer, unless a majority has: then the shard has either
        // lost its quorum or moved to other nodes, whose leader readmits this replica.
        let has_quorum = round.accepts_data_loss
            || self.iter_relevant_memberships(round).any(|membership| membership.has_quorum(is_present));
        let voters = self.iter_relevant_memberships(round).flat_map(|membership| &membership.voters);
        let mut awaited_nodes: BTreeSet<NodeId> = voters
            .filter(|&&voter| voter.node != self.context.config.node && !is_present(voter))
            .filter(|voter| !has_quorum || !round.answers.contains_key(&voter.node))
            .map(|voter| voter.node)
            .collect();
        // With an even number of voters, a promoted learner and half of them are a quorum. If that half has old
        // disks, only the learner knows of its promotion and of all that was committed afterwards.
        let even_memberships =
            self.iter_relevant_memberships(round).filter(|membership| membership.voters.len() % 2 == 0);
        let learners = even_memberships.flat_map(|membership| &membership.learners);
        awaited_nodes.extend(
            learners
                .filter(|&&learner| learner.node != self.context.config.node && !is_overridden(learner))
                .map(|learner| learner.node)
                .filter(|node| !round.answers.contains_key(node)),
        );
        awaited_nodes.extend(self.list_possible_voters(round));
        awaited_nodes.into_iter().collect()
    }

    pub(super) fn advance_recovery(&mut self) {
        self.expire_override();
        self.notify_foreign_voters();
        let (timing, time_us) = (self.context.config.timing, self.context.clock.time_us);
        if !self.role.is_recovering() {
            let idle_us = self.get_leaderless_us().min(time_us - self.recovery.completed_us);
            let has_leader = self.get_leader().is_some();
            if has_leader {
                self.recovery.leaderless_round_count = 0;
            }
            let is_log_current = self.context.get_last_position() >= self.recovery.minimum_position;
            let is_forced = self.recovery.round.as_ref().is_some_and(|round| round.accepts_data_loss);
            if has_leader || (is_log_current && !is_forced && self.find_other_voter().is_none()) {
                self.recovery.round = None;
                self.recovery.overridden_nodes.clear();
            } else if self.recovery.round.is_none()
                && idle_us
                    >= (6 * timing.election_timeout_us)
                        << self.recovery.leaderless_round_count.saturating_sub(1).min(4)
            {
                self.begin_round(None);
            }
        }
        self.advance_survivor();
        self.advance_voter_replacement();
        let awaited_nodes = self.list_awaited_nodes();
        self.select_relays(&awaited_nodes);
        let is_complete = awaited_nodes.is_empty()
            && self.recovery.round.as_ref().is_some_and(|round| {
                (round.accepts_data_loss || !self.is_membership_superseded(round))
                    && !round.replaces_voters
                    && !self.awaits_remote_watermark(round)
            })
            && self.get_awaited_catalog_nodes().is_empty();
        let (Some(round), Some(first_version)) = (&mut self.recovery.round, self.identity.first_version)
        else {
            return;
        };
        if is_complete {
            let membership = self.plan_minority_membership();
            self.complete_round();
            return membership.into_iter().for_each(|membership| self.impose_membership(membership));
        }
        for node in awaited_nodes {
            // After a power loss, this replica could not use a replacement version that follows an unsynced membership.
            let is_lost = round.lost_voter.is_some_and(|voter| voter.node == node);
            if is_lost && !self.context.writes.is_durable() {
                continue;
            }
            if round
                .request_times_us
                .get(&node)
                .is_none_or(|sent_us| time_us - sent_us >= timing.retransmit_timeout_us)
            {
                round.request_times_us.insert(node, time_us);
                let replacement_version = is_lost.then(|| self.context.history.get_latest().version + 1);
                let is_founded = self.context.get_last_position().index > 0;
                let request = Recover { nonce: round.nonce, first_version, replacement_version, is_founded };
                self.context.outbox.send_to_node(node, self.context.raft.term, &Body::Recover(request));
            }
        }
    }

    /// Returns the newest position that a voter has reported in `round`, or that is known to be committed.
    fn find_newest_position(&self, round: &Round) -> EntryPosition {
        let is_voter = |id| self.iter_relevant_memberships(round).any(|membership| membership.has_voter(id));
        let answers = round.answers.values().filter(|answer| is_voter(answer.identity.id));
        answers.map(|answer| answer.last).fold(self.get_required_position(), Ord::max)
    }

    fn complete_round(&mut self) {
        let is_loss_accepted = self.recovery.round.as_ref().is_some_and(|round| self.is_loss_accepted(round));
        let Some(round) = self.recovery.round.take() else { return };
        let minimum_position = self.find_newest_position(&round);
        let is_unverified = self.lacks_remote_watermark() && self.may_quorum_have_restarted(&round);
        self.adopt_term(round.answers.values().map(|answer| answer.term).max().unwrap_or(0));
        self.skip_lost_terms(&round, is_unverified, is_loss_accepted);
        if self.context.raft.vote == raft::INVALID_ID {
            // A vote for itself, without a candidacy, excludes any other vote in this term.
            self.context.raft.vote = self.context.raft.id;
            self.process_raft_changes();
        }
        self.recovery.minimum_position = minimum_position;
        self.complete_override();
        if self.role.is_recovering() {
            self.role.enter_role(RoleState::new_follower());
        }
        self.recovery.completed_us = self.context.clock.time_us;
        self.recovery.leaderless_round_count += 1;
        self.context.metrics.recovery_count += 1;
        tracing::info!(shard = %self.context.config.shard, term = self.context.raft.term, ?minimum_position, "recovered");
        self.election.pre_vote_count = 0;
        self.reset_election_timer();
        // A lost voter may have the first rank.
        let (rank, stagger_us) = (self.get_election_rank(), self.context.config.timing.election_stagger_us);
        if rank == 0 || self.lacks_voter(&round) {
            self.campaign_within(rank * stagger_us + stagger_us / 4);
        }
    }

    /// Returns whether another voter has not answered `round` with its replica.
    fn lacks_voter(&self, round: &Round) -> bool {
        let mut voters = self.iter_relevant_memberships(round).flat_map(|membership| &membership.voters);
        voters.any(|&voter| voter.id != self.context.raft.id && !round.has_answer_from(voter))
    }
}
