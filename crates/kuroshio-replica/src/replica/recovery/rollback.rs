//! Keeps a replica from resuming an earlier history when the answers of the voters that it knows cannot show that.
//!
//! | The replica | Waits for |
//! |---|---|
//! | Has a log that is older than its node's watermark, or that of a node that answers | A leader |
//! | Knows only memberships that the catalog's record supersedes | A later membership, from the nodes of the record. If the operator accepts the loss, only for their answers |
//! | Finds a voter lost that was departing, or any voter while the record has a later target | Every target node |
//! | May continue as a minority, because the operator accepts the loss of commits | Every target node |
//! | Is the sole voter | Every node that it may have added since. If it knows none, the catalog must confirm that |

use std::collections::BTreeSet;

use kuroshio_pipeline::UnconfirmedAccess;
use kuroshio_proto::{DatabaseId, NodeId, TERMS_PER_ACCEPTED_LOSS};
use rand::Rng;

use super::Round;
use super::evidence::RemoteRead;
use crate::entry_log::EntryPosition;
use crate::term_gaps::{SKIPPED_TERM_COUNTS, TERMS_PER_POSSIBLE_LOSS};
use crate::{CatalogView, Placement, RemoteWatermarkPolicy, Replica, Watermark};

/// It outlives the replica's ids.
#[derive(Default)]
pub(in crate::replica) struct RollbackGuard {
    /// The newest position that another source than the log knows to be committed.
    committed_position: EntryPosition,
    /// The node's watermark at the start, if the log contained it.
    restored_position: EntryPosition,
    /// The position up to which the operator has accepted the loss of commits.
    overridden_position: EntryPosition,
    /// Whether the replica started with a log but without a watermark, and has not completed a round since.
    pub(super) lacks_watermark: bool,
    pub(super) remote_policy: RemoteWatermarkPolicy,
    pub(super) remote_read: RemoteRead,
    pub(super) finished_read_count: u32,
    /// See `CatalogView::max_remote_read_count`.
    pub(super) max_read_count: u32,
    /// The last term in which this replica, as the leader, found that its history lacks a remote watermark.
    pub(super) loss_report_term: Option<u64>,
    /// The newest record that the host or an answer has reported.
    pub placement: Placement,
    awaited_catalog_nodes: Vec<NodeId>,
}

impl Replica {
    /// Takes the watermark that the host has stored. It precedes the first [`Self::poll_outputs`].
    ///
    /// Its membership is not adopted: that could retire the id on an old disk, which the operator may want to resume.
    pub fn restore_watermark(&mut self, watermark: &Watermark) {
        self.record_committed_position(watermark.position);
        if self.context.raft.store().contains_position(watermark.position) {
            self.rollback_guard.restored_position = watermark.position;
        }
        self.rollback_guard.lacks_watermark =
            watermark.position.index == 0 && self.context.get_last_position().index > 0;
    }

    /// Raises `watermark` to what this replica knows, and returns whether it has changed.
    pub fn raise_watermark(&self, watermark: &mut Watermark) -> bool {
        watermark.merge_parts(self.get_committed_position(), &self.context.history.committed)
    }

    /// Takes the host's view, before the first [`Self::poll_outputs`] and after each change.
    pub fn set_catalog_view(&mut self, view: CatalogView) {
        if view.has_commits {
            self.record_committed_position(EntryPosition { term: 1, index: 1 });
        }
        self.record_placement(view.placement);
        self.context.failure_domains = view.failure_domains;
        self.context.smaller_nodes = view.smaller_nodes;
        self.context.requires_second_voter = view.requires_second_voter;
        self.rollback_guard.remote_policy = view.remote_watermark_policy;
        self.rollback_guard.max_read_count = view.max_remote_read_count;
        self.rollback_guard.awaited_catalog_nodes = view.awaited_catalog_nodes;
        self.set_drops_peer_requests(view.drops_peer_requests);
        self.context.config.pipeline.has_route_confirmation = view.has_route_confirmation;
        let cluster_version = &mut self.context.config.pipeline.cluster_version;
        *cluster_version = view.cluster_version.max(*cluster_version);
    }

    /// Iterates over the databases that this leader refuses to serve after an accepted loss, until [`Self::confirm_routes`].
    pub fn iter_unconfirmed_routes(&self) -> impl Iterator<Item = DatabaseId> {
        let pipeline = self.role.as_leader().and_then(|leader| leader.get_pipeline());
        pipeline.into_iter().flat_map(|pipeline| pipeline.get_unconfirmed_routes()).copied()
    }

    /// Takes, for each of those databases, whether the catalog routes it to this shard.
    pub fn confirm_routes(&mut self, results: &[(DatabaseId, bool)]) {
        if let Some(pipeline) = self.role.as_leader_mut().and_then(|leader| leader.get_pipeline_mut()) {
            pipeline.confirm_routes(results);
        }
    }

    /// Lets a leader serve reads of `databases` until [`Self::confirm_routes`], because the operator has declared the catalog lost.
    pub fn permit_unconfirmed_reads(&mut self, databases: BTreeSet<DatabaseId>) {
        if let Some(pipeline) = self.role.as_leader_mut().and_then(|leader| leader.get_pipeline_mut()) {
            pipeline.permit_unconfirmed_reads(databases);
        }
    }

    pub(in crate::replica) fn get_unconfirmed_access(&self) -> Option<UnconfirmedAccess> {
        self.role.as_leader()?.get_pipeline()?.get_unconfirmed_access(self.context.clock.now)
    }

    /// Lets the replica continue although its log lacks committed entries. If it is elected, they are lost.
    pub(super) fn override_missing_commits(&mut self) {
        let (position, last) = (self.get_committed_position(), self.context.get_last_position());
        tracing::warn!(shard = %self.context.config.shard, ?position, ?last, "the operator accepts the loss of commits");
        self.rollback_guard.overridden_position = position;
        // The entries of the next term then exceed the watermarks of all nodes.
        self.adopt_term(position.term);
    }

    /// Returns whether the operator lets the shard continue from the complete `round`, although no voter in it has an entry
    /// that is known to be committed, or although those voters are no quorum.
    pub(super) fn is_loss_accepted(&self, round: &Round) -> bool {
        let newest_position = self.find_newest_position(round).max(self.context.get_last_position());
        let lacks_commits =
            newest_position < self.get_committed_position() || self.is_membership_superseded(round);
        (round.accepts_data_loss && lacks_commits)
            || round.replaces_voters
            || self.plan_minority_membership().is_some()
    }

    /// Skips the terms that a lost history may have used, so that new entries differ from its entries and exceed its watermarks.
    /// Any override may lose commits, because the watermarks may lag or be unreachable. So may a restart that `is_unverified`.
    /// With `is_loss_accepted`, the term also makes the pipeline skip the lost sequence numbers.
    pub(super) fn skip_lost_terms(&mut self, round: &Round, is_unverified: bool, is_loss_accepted: bool) {
        if std::mem::take(&mut self.rollback_guard.lacks_watermark)
            || is_unverified
            || self.is_override_pending()
        {
            let may_lose_commits = round.accepts_data_loss
                && self.role.is_recovering()
                && !self.recovery.overridden_nodes.is_empty();
            let term = self.context.raft.term
                + u64::from(may_lose_commits) * TERMS_PER_POSSIBLE_LOSS
                + self.random.random_range(SKIPPED_TERM_COUNTS)
                + u64::from(is_loss_accepted) * TERMS_PER_ACCEPTED_LOSS;
            self.adopt_term(term);
        }
    }

    pub(super) fn require_missing_commits(&mut self) {
        self.rollback_guard.overridden_position = EntryPosition::default();
        self.recovery.minimum_position = self.recovery.minimum_position.max(self.get_required_position());
    }

    pub(super) fn record_committed_position(&mut self, position: EntryPosition) {
        self.rollback_guard.committed_position = self.rollback_guard.committed_position.max(position);
    }

    /// Its nodes are also asked for the membership, because every node that an isolated replica knows may have left.
    pub(super) fn record_placement(&mut self, placement: Placement) {
        placement.nodes.iter().for_each(|&node| self.lifecycle.record_peer(node));
        if placement.is_newer_than(&self.rollback_guard.placement) {
            self.rollback_guard.placement = placement;
        }
    }

    pub(super) fn get_committed_position(&self) -> EntryPosition {
        self.context.get_commit_position().max(self.rollback_guard.committed_position)
    }

    /// Returns the last entry of the log that is known to be committed. After a start, the commit index is only the flushed one.
    pub(in crate::replica) fn find_last_committed_entry(&self) -> EntryPosition {
        let restored = Some(self.rollback_guard.restored_position)
            .filter(|&position| self.context.raft.store().contains_position(position));
        self.context.get_commit_position().max(restored.unwrap_or_default())
    }

    /// Returns the position that the log of the next leader must have reached.
    pub(super) fn get_required_position(&self) -> EntryPosition {
        let RollbackGuard { committed_position, overridden_position, .. } = self.rollback_guard;
        if committed_position > overridden_position { committed_position } else { EntryPosition::default() }
    }

    /// Unlike [`Self::lacks_commits`], it ignores an override. The other voters may still need theirs.
    pub(in crate::replica) fn is_log_outdated(&self) -> bool {
        self.context.get_last_position() < self.rollback_guard.committed_position
            || self.recovery.round.as_ref().is_some_and(|round| self.is_membership_superseded(round))
    }

    pub(super) fn lacks_commits(&self) -> bool {
        self.context.get_last_position() < self.get_required_position()
    }

    pub(super) fn is_membership_superseded(&self, round: &Round) -> bool {
        let placement = &self.rollback_guard.placement;
        self.iter_relevant_memberships(round).all(|membership| placement.supersedes_membership(membership))
    }

    /// Returns whether a voter whose node has answered with another id may have left the shard. The record does not show
    /// that if a later target lists the node again, or if it still lists the node as departing.
    fn may_voter_have_left(&self, round: &Round) -> bool {
        let memberships = || self.iter_relevant_memberships(round);
        let has_later_target =
            memberships().all(|membership| membership.revision < self.rollback_guard.placement.revision);
        memberships()
            .flat_map(|membership| &membership.voters)
            .filter(|voter| {
                has_later_target || !self.context.history.get_latest().target.contains(&voter.node)
            })
            .any(|&voter| round.answers.contains_key(&voter.node) && !round.has_answer_from(voter))
    }

    /// Returns the nodes that may have become voters without the knowledge of any voter that `round` asks.
    pub(super) fn list_possible_voters(&self, round: &Round) -> Vec<NodeId> {
        let (latest, placement) = (self.context.history.get_latest(), &self.rollback_guard.placement);
        let mut nodes = Vec::new();
        if self.is_membership_superseded(round) && round.accepts_data_loss {
            nodes = self.list_unanswered_record_nodes(round);
        } else if self.is_membership_superseded(round) {
            nodes.extend(&placement.nodes);
        } else if latest.is_sole_voter(self.context.raft.id)
            || self.may_voter_have_left(round)
            || (round.accepts_data_loss && latest.voters.len() > 2)
        {
            nodes.extend(&latest.target);
            nodes.extend(placement.nodes.iter().filter(|_| placement.revision > latest.revision));
            nodes.retain(|node| !self.recovery.overridden_nodes.contains(node));
        }
        nodes.retain(|node| *node != self.context.config.node && !round.answers.contains_key(node));
        nodes
    }

    /// Returns the nodes of the catalog, if only it can tell whether the shard has had further voters.
    pub(in crate::replica) fn get_awaited_catalog_nodes(&self) -> &[NodeId] {
        let (latest, nodes) = (self.context.history.get_latest(), &self.rollback_guard.awaited_catalog_nodes);
        let is_sole_target =
            latest.is_sole_voter(self.context.raft.id) && latest.target == [self.context.config.node];
        let is_awaited = self.role.is_recovering()
            && (is_sole_target || self.recovery.round.as_ref().is_some_and(|round| round.replaces_voters))
            && !nodes.iter().any(|node| self.recovery.overridden_nodes.contains(node));
        if is_awaited { nodes } else { &[] }
    }
}
