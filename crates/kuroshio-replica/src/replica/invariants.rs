//! The invariants that hold whenever outputs leave the replica. They are checked in release builds too, in constant time.
//!
//! A violation is a bug, and stops the process before any peer or client observes its effect. Messages are validated
//! in `message`, and stored state in `startup`, so neither can cause one.

use raft::StateRole;

use crate::Replica;
use crate::role::RoleState;

impl Replica {
    pub(super) fn assert_invariants(&self) {
        self.assert_index_order();
        self.assert_raft_state();
    }

    fn assert_index_order(&self) {
        let (shard, log) = (self.context.config.shard, &self.context.raft.raft_log);
        let (base_index, last_index) = (log.store.get_base().index, log.store.get_last().index);
        let (applied_index, commit_index) = (self.context.store.applied.index, log.committed);
        assert!(
            [base_index, applied_index, commit_index, last_index].is_sorted(),
            "shard {shard}: expected base_index {base_index} <= applied_index {applied_index} \
             <= commit_index {commit_index} <= last_index {last_index}"
        );
        let (flushed_index, persisted_index) = (self.flush.get_durable_index(), log.persisted);
        assert!(
            [flushed_index, applied_index, persisted_index, last_index].is_sorted(),
            "shard {shard}: expected flushed_index {flushed_index} <= applied_index {applied_index} \
             <= persisted_index {persisted_index} <= last_index {last_index}"
        );
    }

    fn assert_raft_state(&self) {
        let (shard, raft) = (self.context.config.shard, &self.context.raft);
        let (state, term) = (raft.state, raft.term);
        let is_role_current = match &self.role {
            RoleState::Leader(leader) => state == StateRole::Leader && leader.get_term() == term,
            RoleState::Candidate => state == StateRole::Candidate,
            RoleState::Follower(_) => matches!(state, StateRole::Follower | StateRole::PreCandidate),
            RoleState::Recovering(_) | RoleState::Removing(_) => state == StateRole::Follower,
        };
        assert!(
            is_role_current,
            "shard {shard}: the role is {}, but raft is {state:?} in term {term}",
            self.role.get_name()
        );
        assert_eq!(raft.id, self.identity.id, "shard {shard}: raft must use the replica's id");
        let (last_term, durable_term) =
            (self.context.get_last_position().term, self.context.writes.durable_term);
        assert!(
            last_term.max(durable_term) <= term,
            "shard {shard}: last_term {last_term} or durable_term {durable_term} exceeds term {term}"
        );
        let (entry_count, message_count) = (raft.raft_log.unstable.entries.len(), raft.msgs.len());
        assert!(
            entry_count == 0 && message_count == 0,
            "shard {shard}: raft has {entry_count} unwritten entries and {message_count} unsent messages"
        );
    }
}
