//! Lets a voter yield to another history only if that has the voter's commits.
//!
//! A voter that could form a quorum without the other history's voters may have acknowledged commits after an override, whether
//! or not it has a leader now. So it keeps its vote, and asks the other history's leader for its last committed entry.
//!
//! | That leader | Result |
//! |---|---|
//! | Has the entry | The voter adopts its membership |
//! | Lacks it, and its override has left the voter's history | It serves, because the operator has accepted that loss. Once the voter has a leader, `live_quorum` applies |
//! | Lacks it otherwise | Nothing orders the histories, so it refuses the requests of tenants while the voter asks |

use kuroshio_proto::NodeId;

use super::live_quorum::FOREIGN_HISTORY_TIMEOUT_US;
use crate::Replica;
use crate::entry_log::EntryPosition;
use crate::membership::{Address, Membership};
use crate::message::Body;

impl Replica {
    /// Sends the query if a peer's committed `membership` may be of another history. Returns whether it has.
    pub(super) fn request_retirement_approval(&mut self, membership: &Membership) -> bool {
        let (context, latest) = (&self.context, self.context.history.get_latest());
        // Two overrides may draw the same generation, and then have no voter in common.
        let may_be_foreign = membership.get_generation() != latest.get_generation()
            || membership.lacks_second_voter(context.requires_second_voter)
            || (latest.get_generation() > 0
                && !latest.voters.iter().any(|voter| membership.has_voter(voter.id)));
        let is_required = may_be_foreign
            && latest.has_voter(context.raft.id)
            && !context.lacks_second_voter()
            // If that history has admitted this node, this disk is an old copy, and its survivor may need a new id from it.
            && !membership.has_node(context.config.node)
            && latest.has_quorum(|voter| !membership.has_voter(voter.id))
            && self.recovery.latest_override.is_none();
        if is_required {
            membership.voters.iter().for_each(|voter| self.send_retirement_query(voter.node));
            if membership.version > self.context.history.committed.version {
                self.recovery.refusal_end_us = self.context.clock.age_us + FOREIGN_HISTORY_TIMEOUT_US;
            }
        }
        is_required
    }

    pub(super) fn send_retirement_query(&mut self, node: NodeId) {
        if node != self.context.config.node {
            let membership = self.context.history.get_latest().clone();
            let query = Body::RetirementQuery { membership, committed: self.find_last_committed_entry() };
            self.context.outbox.send_to_node(node, self.context.raft.term, &query);
        }
    }

    /// Returns whether this voter has recently refused a membership that would retire it, and has no leader.
    pub(in crate::replica) fn is_refusing_retirement(&self) -> bool {
        self.context.clock.age_us < self.recovery.refusal_end_us && self.get_leader().is_none()
    }

    pub(in crate::replica) fn handle_retirement_query(
        &mut self,
        sender: Address,
        other: &Membership,
        committed: EntryPosition,
    ) {
        let context = &mut self.context;
        if !self.role.is_leader() {
            return;
        }
        let own = &context.history.committed;
        let is_left_by_override = match other.get_generation().cmp(&own.get_generation()) {
            std::cmp::Ordering::Less => other.is_known_ancestor_of(own),
            std::cmp::Ordering::Equal => own.get_generation() == 0 || own.voters.len() == 1,
            std::cmp::Ordering::Greater => false,
        };
        if !context.lacks_position(committed) {
            let approval = Body::RetirementApproval { membership: own.clone(), committed };
            context.outbox.send_message(sender, context.raft.term, &approval);
        } else if !is_left_by_override {
            if !context.has_conflicting_history() {
                tracing::error!(shard = %context.config.shard, node = %sender.node, ?committed, "a voter has another history");
            }
            context.conflict_end_us = context.clock.age_us + FOREIGN_HISTORY_TIMEOUT_US;
            self.record_foreign_voters(other);
        }
    }

    pub(in crate::replica) fn handle_retirement_approval(
        &mut self,
        membership: Membership,
        committed: EntryPosition,
    ) {
        if self.find_last_committed_entry() <= committed && !self.context.history.get_latest().is_contested()
        {
            self.adopt_membership(membership);
        }
    }
}
