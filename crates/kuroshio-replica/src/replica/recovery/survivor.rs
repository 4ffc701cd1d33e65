//! Continues a shard with two voters, one of which has lost its replica. No election can succeed in that state.
//!
//! 1. A round finds that the other voter's node answers with another id.
//! 2. A second round asks the learners, and the members of an uncommitted membership's predecessor. Only with one
//!    of them can the lost voter have committed without the survivor. Their answers in the first round may precede
//!    such commits; those in the second cannot, because the lost id needs the survivor's answer before it acts again.
//! 3. If all of them have their replicas and no voter among them has a newer log, the survivor holds every commit.
//!    In a term above all of theirs, it appends a membership with the node's new id instead of the lost one.
//!    A survivor that has restarted may run on an old image, so it first waits for the operator (`evidence`).
//!
//! The two then elect the survivor as usual, so every commit is still on two disks. Only if the operator has overridden
//! the other voter's answer does the survivor become the sole voter. So does the newest of any minority, if the operator
//! accepts the loss of commits.

use rand::Rng;

use super::Round;
use crate::Replica;
use crate::entry_log::{Entry, EntryPosition};
use crate::membership::{Address, Membership};
use crate::role::RoleState;

impl Replica {
    /// Returns the other voter, if this replica is one of two.
    pub(super) fn find_other_voter(&self) -> Option<Address> {
        match self.context.history.get_latest().voters[..] {
            [own, other] | [other, own] if own.id == self.context.raft.id => Some(other),
            _ => None,
        }
    }

    /// Returns the other voter if its node has answered `round` with a replica that no membership includes, or is
    /// absent in an override.
    fn find_lost_voter(&self, round: &Round) -> Option<Address> {
        let voter = self.find_other_voter()?;
        if round.lost_voter == Some(voter) && self.recovery.overridden_nodes.contains(&voter.node) {
            return Some(voter);
        }
        let id = round.answers.get(&voter.node)?.identity.id;
        let mut memberships = self.iter_relevant_memberships(round);
        memberships.all(|membership| membership.find_member(id).is_none()).then_some(voter)
    }

    /// Returns whether the other voter is an uncommitted replacement, and its node answers with another id again.
    fn is_replacement_lost(&self) -> bool {
        let (Some(round), Some(voter)) = (&self.recovery.round, self.find_other_voter()) else {
            return false;
        };
        self.context
            .history
            .committed
            .voters
            .iter()
            .any(|former| former.node == voter.node && former.id != voter.id)
            && round.answers.get(&voter.node).is_some_and(|answer| answer.identity.id != voter.id)
    }

    /// Finds out without the leader that a membership of two voters is committed, so that the survivor does not wait for a
    /// member that it removed. The commit index stays, because a follower must not serve what its leader has not released.
    fn confirm_pending_membership(&mut self) {
        let (Some(&(index, _)), Some(voter)) =
            (self.context.history.pending.as_ref(), self.find_other_voter())
        else {
            return;
        };
        let (raft, committed) = (&self.context.raft, self.get_committed_position());
        // A leader sends its own membership only once that is durable, so both voters have it in its own term.
        let is_replicated = matches!(&self.role, RoleState::Follower(follower) if follower.get_term() == raft.term)
            && self.election.last_leader == Some(voter)
            && raft.store().contains_position(EntryPosition { term: raft.term, index })
            && index <= raft.raft_log.persisted;
        if is_replicated || (index <= committed.index && raft.store().contains_position(committed)) {
            self.recovery.confirmed_index = index;
            self.context.history.commit_through(index);
            self.process_raft_changes();
        }
    }

    pub(super) fn advance_survivor(&mut self) {
        self.confirm_pending_membership();
        if self.is_replacement_lost() && self.context.writes.is_durable() {
            // No log without the replacement can win an election, so it is as good as committed. That retires the
            // node's present id, which may be the former one on a disk that has returned.
            self.adopt_membership(self.context.history.get_latest().clone());
        }
        let Some(round) = &self.recovery.round else { return };
        let Some(lost_voter) = self.find_lost_voter(round) else { return };
        if round.requesters.contains(&lost_voter.id) {
            // The node may have regained its disk after the answer.
            self.begin_round(None);
        } else if round.lost_voter != Some(lost_voter) {
            self.begin_round(Some(lost_voter));
        } else if !self.awaits_confirmation()
            && !self.awaits_remote_watermark(round)
            && let Some(membership) = self.plan_survivor_membership(round)
        {
            self.complete_round();
            self.impose_membership(membership);
        }
    }

    /// Returns whether this process wrote its last entry as the leader, and every quorum includes it. A later leader then
    /// commits nothing without it, and so cannot promote a learner either.
    fn is_last_author(&self, round: &Round) -> bool {
        let is_other = |voter: Address| voter.id != self.context.raft.id;
        self.recovery.led_term == Some(self.context.get_last_position().term)
            && !self.iter_relevant_memberships(round).any(|membership| membership.has_quorum(is_other))
    }

    fn holds_every_commit(&self, round: &Round, lost_voter: Address) -> bool {
        let (node, memberships) = (self.context.config.node, || self.iter_relevant_memberships(round));
        let is_complete = memberships()
            .flat_map(Membership::iter_members)
            .filter(|member| member.node != node && member.node != lost_voter.node)
            .all(|member| round.has_answer_from(member));
        // With such a target the lost voter may have removed this one, and committed alone.
        let may_be_removed =
            |membership: &Membership| matches!(membership.target[..], [other] if other != node);
        (is_complete || self.is_last_author(round))
            && !memberships().any(may_be_removed)
            && !self.context.store.is_installing
            && self.context.get_last_position() >= self.find_newest_position(round)
    }

    /// Returns the membership of step 3 if `round` permits it. It is `None` while the node of the lost voter answers, but has no
    /// id that the next membership can add.
    pub(super) fn plan_survivor_membership(&self, round: &Round) -> Option<Membership> {
        let lost_voter = self.find_lost_voter(round).filter(|&voter| {
            round.lost_voter == Some(voter)
                && !self.is_membership_superseded(round)
                && self.list_possible_voters(round).is_empty()
                && self.holds_every_commit(round, voter)
        })?;
        let mut membership = self.context.history.get_latest().clone();
        membership.version += 1;
        membership.voters.retain(|&voter| voter != lost_voter);
        if let Some(answer) = round.answers.get(&lost_voter.node) {
            (answer.identity.first_version == Some(membership.version)).then_some(())?;
            membership.voters.push(Address { node: lost_voter.node, id: answer.identity.id });
        }
        Some(membership).filter(Membership::is_valid)
    }

    /// Returns a membership with only this replica, if the operator accepts the loss of commits, the voters that have
    /// answered the complete round are no quorum, and this one has the newest log among them.
    pub(super) fn plan_minority_membership(&self) -> Option<Membership> {
        let round = self.recovery.round.as_ref().filter(|round| round.accepts_data_loss)?;
        let (latest, id, last) =
            (self.context.history.get_latest(), self.context.raft.id, self.context.get_last_position());
        let is_preferred = |&voter: &Address| {
            round.has_answer_from(voter) && (round.answers[&voter.node].last, voter.id) > (last, id)
        };
        let is_chosen = latest.has_voter(id)
            && !latest.has_quorum(|voter| voter.id == id || round.has_answer_from(voter))
            && !latest.voters.iter().any(is_preferred)
            && !self.context.store.is_installing
            && last >= self.find_newest_position(round);
        is_chosen.then(|| Membership {
            version: latest.version + 1,
            voters: vec![Address { node: self.context.config.node, id }],
            learners: Vec::new(),
            previous_voters: Vec::new(),
            ..latest.clone()
        })
    }

    /// Appends `membership` in a term of its own. With two voters no leader has that term, because it would need this vote.
    /// A sole voter that will acknowledge commits begins a generation, because the absent voters may have continued theirs.
    pub(super) fn impose_membership(&mut self, mut membership: Membership) {
        if membership.voters.len() == 1 && !membership.lacks_second_voter(self.context.requires_second_voter)
        {
            membership.begin_generation(self.random.random());
        }
        tracing::warn!(shard = %self.context.config.shard, ?membership, "continuing without the lost voters");
        self.context.metrics.imposed_membership_count += 1;
        let (term, index) = (self.context.raft.term + 1, self.context.get_last_position().index + 1);
        self.become_follower(term);
        self.context.raft.vote = self.context.raft.id;
        self.context
            .raft
            .raft_log
            .append(&[Entry::from_membership(term, &membership).into_raft_entry(index)]);
        self.process_raft_changes();
        self.campaign_within(0);
    }
}
