//! Continues a shard of which no voter is left, after the operator has accepted the loss of its commits.
//!
//! One replica that is no voter asks every node of the catalog's record. If each is absent or answers without a voter, it
//! becomes the sole voter with its own log, which is empty after the loss of all disks. The others join as after any loss.

use kuroshio_proto::{NodeId, Now, ShardId};

use super::Round;
use crate::Replica;
use crate::membership::{Address, Membership};

/// More than the memberships of the lost history, one of which a former member may have stored.
const SKIPPED_VERSION_COUNT: u64 = 1024;

impl Replica {
    /// Makes this replica the sole voter, if the shard has none apart from the nodes in `absent`. It does not apply to the
    /// catalog, whose empty state would replace the nodes' copies.
    pub fn replace_lost_voters(&mut self, now: Now, absent: &[NodeId]) {
        self.context.update_time(now);
        if self.get_leader().is_some()
            || self.context.is_voter()
            || self.role.is_removing()
            || self.context.config.shard == ShardId::CATALOG
        {
            return;
        }
        if self.identity.first_version.is_none() {
            self.replace_identity(Some(self.context.history.get_latest().version + 1));
        }
        match self.role.is_recovering() {
            true => self.begin_round(None),
            false => self.begin_recovery(),
        }
        self.force_recovery(now, absent);
        self.recovery.round.iter_mut().for_each(|round| round.replaces_voters = true);
    }

    /// Ends a replacement whose override has expired. An id that no membership has could not accept an invitation.
    pub(super) fn cancel_voter_replacement(&mut self) {
        let Some(round) = self.recovery.round.as_mut().filter(|round| round.replaces_voters) else { return };
        round.replaces_voters = false;
        if self.context.history.get_latest().find_member(self.identity.id).is_none() {
            self.replace_identity(None);
        }
    }

    pub(super) fn list_unanswered_record_nodes(&self, round: &Round) -> Vec<NodeId> {
        let nodes = self.rollback_guard.placement.nodes.iter().copied();
        let other_nodes =
            nodes.filter(|node| *node != self.context.config.node && !round.answers.contains_key(node));
        other_nodes.filter(|node| !self.recovery.overridden_nodes.contains(node)).collect()
    }

    fn may_replace_voters(&self, round: &Round) -> bool {
        let has_voter = round.answers.values().any(|answer| {
            self.iter_relevant_memberships(round).any(|membership| membership.has_voter(answer.identity.id))
        });
        round.replaces_voters
            && !has_voter
            // Of two replicas that do this at once, at least one answers the other before its own round is complete.
            && round.requesters.iter().all(|&id| id < self.identity.id)
            && !self.rollback_guard.placement.nodes.is_empty()
            && self.list_unanswered_record_nodes(round).is_empty()
            && self.get_awaited_catalog_nodes().is_empty()
            && !self.awaits_remote_watermark(round)
            && !self.context.store.is_installing
    }

    pub(super) fn advance_voter_replacement(&mut self) {
        if !self.recovery.round.as_ref().is_some_and(|round| self.may_replace_voters(round)) {
            return;
        }
        // The controller sends the record's target again, because its revision is higher unless the nodes are the founders.
        let membership = Membership {
            version: self.context.history.get_latest().version + SKIPPED_VERSION_COUNT,
            voters: vec![Address { node: self.context.config.node, id: self.identity.id }],
            target: self.rollback_guard.placement.nodes.clone(),
            ..Membership::default()
        };
        self.override_missing_commits();
        self.complete_round();
        self.impose_membership(membership);
    }
}
