//! The leader's work toward the target membership, one change at a time.
//!
//! In order of priority it leaves a joint membership, records a new target, removes a member that is lost or dead, adds
//! or removes a learner, and changes the voters. It proposes a change of the voters only if a quorum of the result is
//! healthy and has just answered, and never removes itself. Only a target of one node leaves a sole voter.

use std::collections::BTreeSet;
use std::ops::Range;

use kuroshio_proto::{
    InvalidRequest, NodeId, ReplyAddress, Response, ShardOperation, ShardReply, ShardStatus, UnknownReason,
};

use super::Leader;
use super::replication::Peer;
use crate::context::Context;
use crate::entry_log::{Entry, EntryPosition};
use crate::membership::{Address, MAX_TARGET_COUNT, Membership};
use crate::outbox::build_unknown_reply;

const MAX_WAITER_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Reconfiguration {
    /// The revision and the nodes of the newest `SetMembers`.
    requested_target: Option<(u64, Vec<NodeId>)>,
    /// The requests that are answered when their revision is committed.
    waiters: Vec<(ReplyAddress, u64)>,
    /// A replica that asked to be added, and the membership version that may add it.
    joining_replica: Option<(Address, u64)>,
    /// The last replica that was refused because its history has diverged.
    diverged_replica: Option<Address>,
    /// The version that the membership must reach because of an override (`recovery::live_quorum`).
    minimum_version: u64,
    /// The members at the last review, and the time of the next.
    reviewed_nodes: Vec<NodeId>,
    reviewed_version: u64,
    review_us: u64,
    /// The commit index at the last two reviews. A member that holds the older one has caught up.
    commit_samples: [u64; 2],
    /// The commit index when this leader's last promotion took effect, up to the index of that promotion.
    promotion_indexes: Range<u64>,
}

impl Reconfiguration {
    pub fn into_waiters(self) -> impl Iterator<Item = ReplyAddress> {
        self.waiters.into_iter().map(|(address, _)| address)
    }
}

impl Peer {
    /// Returns whether the leader should remove the peer, which has had an election timeout to answer it, or has a
    /// stalled log. A stall that the leader shares does not count.
    fn is_dead(&self, context: &Context, is_voter_stopping: bool) -> bool {
        let timing = context.config.timing;
        let is_silent = context.clock.time_us - self.contact_us >= timing.election_timeout_us
            && context.outages.has_timed_out(self.address.node, context.clock.age_us, is_voter_stopping);
        let stall_timeout_us = if is_voter_stopping {
            timing.stalled_member_timeout_us
        } else {
            timing.silent_member_timeout_us
        };
        is_silent || (self.log_stall_us >= stall_timeout_us && context.budget.get_log_stall_us() == 0)
    }
}

impl Leader {
    pub fn handle_join(
        &mut self,
        context: &mut Context,
        sender: Address,
        first_version: u64,
        committed: EntryPosition,
    ) {
        // After an accepted loss of commits, the sender's store may hold entries that the shard no longer has. Only a
        // snapshot would replace them.
        if context.may_lack_position(committed) {
            if self.reconfiguration.diverged_replica.replace(sender) != Some(sender) {
                tracing::warn!(
                    shard = %context.config.shard, node = %sender.node, ?committed,
                    "refusing a replica that has committed an entry which the leader lacks or cannot verify"
                );
            }
        } else if first_version == context.membership.version + 1 {
            self.reconfiguration.joining_replica = Some((sender, first_version));
            context.outages.record_reply(sender.node, context.clock.age_us);
        }
    }

    /// Removes the voters of the override's `membership`. In this generation it has acknowledged no commit, so this history
    /// supersedes it.
    pub fn reject_override(&mut self, context: &Context, membership: &Membership) {
        let version = match membership.get_generation() == context.membership.get_generation() {
            true => membership.version + 1,
            false => context.membership.compute_contested_version(),
        };
        if context.membership.version.max(self.reconfiguration.minimum_version) < version {
            tracing::warn!(shard = %context.config.shard, ?membership, "rejecting an override, because the shard has a quorum");
            self.reconfiguration.minimum_version = version;
        }
        membership.voters.iter().for_each(|&voter| self.handle_replica_unavailable(voter, context.raft.term));
    }

    pub fn handle_shard_operation(
        &mut self,
        context: &mut Context,
        address: ReplyAddress,
        operation: ShardOperation,
    ) {
        let reply = match operation {
            ShardOperation::Describe | ShardOperation::ListReadReplicas => {
                Some(self.build_status_reply(context))
            }
            ShardOperation::SetMembers { revision, nodes } => self.request_target(address, revision, nodes),
            ShardOperation::TransferLeadership(node) => Some(self.request_transfer(context, node)),
        };
        context.outbox.replies.extend(reply.map(|reply| (address, reply)));
    }

    /// Returns a refusal, or `None` if the reply waits for the commit of `revision`.
    fn request_target(
        &mut self,
        address: ReplyAddress,
        revision: u64,
        nodes: Vec<NodeId>,
    ) -> Option<ShardReply> {
        let (node_count, distinct_count) = (nodes.len(), nodes.iter().collect::<BTreeSet<_>>().len());
        if distinct_count != node_count || !(1..=MAX_TARGET_COUNT).contains(&node_count) {
            let message = format!(
                "nodes has {node_count} elements, {distinct_count} of them distinct, \
                 expected 1..={MAX_TARGET_COUNT} distinct nodes"
            );
            return Some(ShardReply::from_result(&Err(InvalidRequest::new(message).into())));
        }
        let reconfiguration = &mut self.reconfiguration;
        if reconfiguration.waiters.len() == MAX_WAITER_COUNT {
            let message = format!("{MAX_WAITER_COUNT} SetMembers requests are waiting, which is the limit");
            return Some(build_unknown_reply(UnknownReason::Overloaded, message));
        }
        reconfiguration.waiters.push((address, revision));
        if reconfiguration.requested_target.as_ref().is_none_or(|&(requested, _)| revision > requested) {
            reconfiguration.requested_target = Some((revision, nodes));
        }
        None
    }

    fn request_transfer(&mut self, context: &Context, node: NodeId) -> ShardReply {
        match context.membership.voters.iter().copied().find(|voter| voter.node == node) {
            Some(voter) if voter.id == context.raft.id => {}
            Some(_) if !self.has_election_space(context, 0) => {
                let message =
                    format!("no quorum of shard {} has disk space for an election", context.config.shard);
                return build_unknown_reply(UnknownReason::Conflict, message);
            }
            Some(voter)
                if self.is_member_healthy(context, voter)
                    && !self.list_slow_nodes(context).contains(&node) =>
            {
                self.begin_transfer(context, voter, false)
            }
            _ => {
                let message =
                    format!("node {node} is slow, or not a healthy voter of shard {}", context.config.shard);
                return build_unknown_reply(UnknownReason::Conflict, message);
            }
        }
        self.build_status_reply(context)
    }

    fn build_status_reply(&self, context: &Context) -> ShardReply {
        let membership = &context.history.committed;
        let healthy_members =
            membership.iter_members().filter(|&member| self.is_member_healthy(context, member));
        ShardReply::from_result(&Ok(Response::Shard(ShardStatus {
            leader: context.config.node,
            term: context.raft.term,
            revision: membership.revision,
            voters: membership.voters.iter().map(|voter| voter.node).collect(),
            learners: membership.learners.iter().map(|learner| learner.node).collect(),
            healthy_nodes: healthy_members.map(|member| member.node).collect(),
            slow_nodes: self.list_slow_nodes(context),
        })))
    }

    /// Returns whether `member` answers the leader and has caught up.
    pub fn is_member_healthy(&self, context: &Context, member: Address) -> bool {
        let expected_index = self.reconfiguration.commit_samples[0].max(self.first_index);
        member.id == context.raft.id
            || self.peers.get(&member.id).is_some_and(|peer| {
                peer.is_reachable(context.clock.time_us, context.detector.timeout_us)
                    && peer.log_stall_us < context.config.timing.stalled_member_timeout_us
                    && peer.find_snapshot_index(context).is_none()
                    && context.get_matched_index(member.id) >= expected_index
            })
    }

    pub fn advance_reconfiguration(&mut self, context: &mut Context) {
        self.reconcile_membership(context);
        if self.pipeline.is_none() || self.transfer.is_some() || context.history.pending.is_some() {
            return;
        }
        if let Some(mut membership) = self.plan_change(context) {
            membership.version += 1;
            // Every override leaves a term gap. The size of that gap and the id of a promoted learner are random.
            if context.lacks_second_voter()
                && !membership.lacks_second_voter(context.requires_second_voter)
                && !context.store.term_gaps.is_empty()
            {
                let ids = membership.voters.iter().map(|voter| voter.id);
                membership.begin_generation(ids.fold(context.raft.term, u64::wrapping_add));
            }
            tracing::info!(shard = %context.config.shard, ?membership, "proposing a membership");
            context.metrics.membership_change_count += 1;
            context.propose_entry(Entry::from_membership(context.raft.term, &membership));
        } else if !context.membership.target.contains(&context.config.node)
            && context.membership.voters.len() > context.membership.target.len()
            && let Some(successor) = self.find_successor(context, u64::MAX)
            && context.membership.target.contains(&successor.node)
        {
            self.begin_transfer(context, successor, false);
        }
    }

    /// Answers waiters. Periodically and after each change, invites target nodes and informs removed ones.
    fn reconcile_membership(&mut self, context: &mut Context) {
        let (committed, time_us) = (&context.history.committed, context.clock.time_us);
        let reconfiguration = &mut self.reconfiguration;
        let answered =
            reconfiguration.waiters.extract_if(.., |(_, revision)| *revision <= committed.revision);
        let answered: Vec<_> = answered.collect();
        let mut notified_nodes = Vec::new();
        let is_due = time_us >= reconfiguration.review_us;
        if is_due {
            reconfiguration.review_us = time_us + context.detector.timeout_us;
            reconfiguration.commit_samples =
                [reconfiguration.commit_samples[1], context.raft.raft_log.committed];
        }
        if is_due || reconfiguration.reviewed_version != committed.version {
            reconfiguration.reviewed_version = committed.version;
            let nodes = committed.iter_members().map(|member| member.node).collect();
            notified_nodes = std::mem::replace(&mut reconfiguration.reviewed_nodes, nodes);
            notified_nodes.retain(|node| !committed.target.contains(node));
            notified_nodes.extend(&committed.target);
            notified_nodes.retain(|&node| !committed.has_node(node));
        }
        for node in notified_nodes {
            context.send_membership_notice(node, true);
        }
        for (address, _) in answered {
            context.outbox.replies.push((address, self.build_status_reply(context)));
        }
    }

    /// Returns the next membership, with the version that precedes its own.
    fn plan_change(&self, context: &Context) -> Option<Membership> {
        let current = &context.membership;
        let is_target = |member: &Address| current.target.contains(&member.node);
        // A healthy member may have been silent for a raised timeout, or throughout a quiescence.
        let has_answered = |voter: Address| {
            voter.id == context.raft.id
                || context.outages.measure_silence_us(voter.node, context.clock.age_us)
                    < context.config.timing.election_timeout_us
        };
        let keeps_quorum = |next: &Membership| {
            next.has_quorum(|voter| self.is_member_healthy(context, voter) && has_answered(voter))
        };
        let remove_member = |member: Address| Some(current.remove_member(member)).filter(keeps_quorum);

        if current.is_joint() {
            return Some(current.leave_joint())
                .filter(|next| next.has_voter(context.raft.id) && keeps_quorum(next));
        }
        if let Some((revision, target)) = &self.reconfiguration.requested_target
            && *revision > current.revision
        {
            return Some(Membership { revision: *revision, target: target.clone(), ..current.clone() });
        }
        if let Some(next) = (self.peers.values())
            .filter(|peer| peer.is_unavailable || peer.is_dead(context, self.is_voter_stopping))
            .filter(|peer| current.voters.len() > 2 || !current.has_voter(peer.address.id))
            .find_map(|peer| remove_member(peer.address))
        {
            return Some(next);
        }
        if current.version < self.reconfiguration.minimum_version {
            return Some(Membership { version: self.reconfiguration.minimum_version, ..current.clone() });
        }
        if let Some((joining_replica, first_version)) = self.reconfiguration.joining_replica
            && first_version == current.version + 1
            && is_target(&joining_replica)
            && self.permits_learner(context)
            && let next = (Membership {
                learners: [&current.learners[..], &[joining_replica]].concat(),
                ..current.clone()
            })
            && next.is_valid()
        {
            return Some(next);
        }
        if let Some(&learner) = current.learners.iter().find(|learner| !is_target(learner)) {
            return remove_member(learner);
        }
        self.plan_voter_change(context).filter(keeps_quorum)
    }

    /// The restart of one of two voters stops the shard until the learners have answered too. A voter that is stopping may not
    /// reach a new one, and only its heartbeat reply tells whether it is.
    fn permits_learner(&self, context: &Context) -> bool {
        let voters = &context.membership.voters;
        let has_answered =
            |voter: &Address| self.peers.get(&voter.id).is_none_or(|peer| peer.answered_round > 0);
        voters.len() != 2 || (!self.is_voter_stopping && voters.iter().all(has_answered))
    }

    /// Returns the next step from the current voters to the target.
    ///
    /// A joint membership survives the loss of every failure domain that both of them survive. It needs all new voters,
    /// so while one is missing, the voters change one at a time, and only as far as their domains permit.
    fn plan_voter_change(&self, context: &Context) -> Option<Membership> {
        let current = &context.membership;
        let is_healthy = |member: &Address| self.is_member_healthy(context, *member);
        let is_promotable = |learner: &Address| self.is_learner_promotable(context, *learner);
        let has_surplus = current.voters.len() > current.target.len();
        if !has_surplus && !current.learners.iter().any(is_promotable) {
            return None;
        }
        let is_target_ready =
            current.iter_absent_nodes().next().is_none() && current.learners.iter().all(is_promotable);
        if is_target_ready && let Some(joint) = current.enter_joint() {
            return Some(joint);
        }
        let promotions = current.learners.iter().copied().filter(is_promotable).map(|learner| {
            let mut next = current.remove_member(learner);
            next.voters.push(learner);
            next
        });
        let mut surplus_voters: Vec<_> =
            self.iter_peers().filter(|peer| has_surplus && !current.target.contains(&peer.node)).collect();
        surplus_voters.sort_by_key(is_healthy);
        let removals = surplus_voters.into_iter().map(|voter| current.remove_member(voter));
        // Any second voter is better than commits on one disk.
        let is_concentrated = |next: &Membership| {
            current.voters.len() > 1 && current.concentrates_voters(next, &context.failure_domains)
        };
        let next = promotions.chain(removals).min_by_key(is_concentrated)?;
        (is_target_ready || !is_concentrated(&next)).then_some(next)
    }

    /// A learner that is stopping could exit as a voter beside a dead member, for which its next start would wait. Only a
    /// heartbeat reply tells whether it is.
    fn is_learner_promotable(&self, context: &Context, learner: Address) -> bool {
        self.is_member_healthy(context, learner)
            && self
                .peers
                .get(&learner.id)
                .is_some_and(|peer| peer.answered_round > 0 && peer.stop_round.is_none())
    }

    /// Returns whether `member` would be promoted but for the failure domains.
    pub(super) fn is_promotion_deferred(&self, context: &Context, member: Address) -> bool {
        context.membership.learners.contains(&member)
            && self.is_learner_promotable(context, member)
            && self.plan_voter_change(context).is_none()
    }

    /// Takes over the membership that has replaced `previous`, under which `commit_index` was reached.
    pub fn handle_membership_change(
        &mut self,
        context: &mut Context,
        previous: &Membership,
        commit_index: u64,
    ) {
        if let Some((index, _)) = context.history.pending
            && context.membership.voters.len() > previous.voters.len()
        {
            self.reconfiguration.promotion_indexes = commit_index..index;
        }
        self.defer_commits_before_promotion(context);
        self.update_peers(context);
    }

    /// Lets the entries before a promotion commit only together with it. Otherwise the new voter could help to
    /// commit them while it is a learner in its own log, and would not report them after the leader's disk is lost.
    pub fn defer_commits_before_promotion(&self, context: &mut Context) {
        let indexes = &self.reconfiguration.promotion_indexes;
        if indexes.contains(&context.raft.raft_log.committed) {
            context.raft.raft_log.committed = indexes.start;
        }
    }
}
