//! The leader's work toward the target membership, one change at a time.
//!
//! In order of priority it records a new target, removes a member that is lost or dead, adds a learner, promotes
//! a learner that has caught up, and removes a member that is not a target. It changes the voters only if a
//! majority of the new voters is healthy, and never removes itself. Only a target of one node leaves a sole voter.

use std::collections::BTreeSet;
use std::ops::Range;

use kuroshio_proto::{
    InvalidRequest, NodeId, ReplyAddress, Response, ShardOperation, ShardReply, ShardStatus, UnknownReason,
};

use crate::Replica;
use crate::entry_log::Entry;
use crate::leader::Leadership;
use crate::membership::{Address, MAX_TARGET_COUNT, Membership};
use crate::requests::build_unknown_reply;

const MAX_WAITER_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct Reconfiguration {
    /// The revision and the nodes of the newest `SetMembers`.
    requested_target: Option<(u64, Vec<NodeId>)>,
    /// The requests that are answered when their revision is committed.
    waiters: Vec<(ReplyAddress, u64)>,
    /// A replica that asked to be added, and the membership version that may add it.
    joining_replica: Option<(Address, u64)>,
    /// The members at the last review, and the time of the next.
    reviewed_nodes: Vec<NodeId>,
    reviewed_version: u64,
    review_us: u64,
    /// The commit index at the last two reviews. A member that holds the older one has caught up.
    commit_samples: [u64; 2],
    /// The commit index when this leader's last promotion took effect, up to the index of that promotion.
    pub promotion_indexes: Range<u64>,
}

impl Reconfiguration {
    pub fn into_waiters(self) -> impl Iterator<Item = ReplyAddress> {
        self.waiters.into_iter().map(|(address, _)| address)
    }
}

impl Replica {
    pub(crate) fn handle_join(&mut self, sender: Address, first_version: u64) {
        if let Some(leadership) =
            self.leadership.as_mut().filter(|_| first_version == self.membership.version + 1)
        {
            leadership.reconfiguration.joining_replica = Some((sender, first_version));
            self.outages.record_reply(sender.node, self.clock.age_us);
        }
    }

    pub(crate) fn handle_shard_operation(&mut self, address: ReplyAddress, operation: ShardOperation) {
        let reply = match operation {
            ShardOperation::Describe => Some(self.build_status_reply()),
            ShardOperation::SetMembers { revision, nodes } => self.request_target(address, revision, nodes),
            ShardOperation::TransferLeadership(node) => Some(self.request_transfer(node)),
        };
        self.outbox.replies.extend(reply.map(|reply| (address, reply)));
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
        let reconfiguration = &mut self.leadership.as_mut()?.reconfiguration;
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

    fn request_transfer(&mut self, node: NodeId) -> ShardReply {
        match self.membership.voters.iter().copied().find(|voter| voter.node == node) {
            Some(voter) if voter.id == self.raft.id => {}
            Some(voter) if self.is_member_healthy(voter) => self.begin_transfer(voter, false),
            _ => {
                let message = format!("node {node} is not a healthy voter of shard {}", self.config.shard);
                return build_unknown_reply(UnknownReason::Conflict, message);
            }
        }
        self.build_status_reply()
    }

    fn build_status_reply(&self) -> ShardReply {
        let membership = &self.history.committed;
        let healthy_members = membership.iter_members().filter(|&member| self.is_member_healthy(member));
        ShardReply::from_result(&Ok(Response::Shard(ShardStatus {
            leader: self.config.node,
            term: self.raft.term,
            revision: membership.revision,
            voters: membership.voters.iter().map(|voter| voter.node).collect(),
            learners: membership.learners.iter().map(|learner| learner.node).collect(),
            healthy_nodes: healthy_members.map(|member| member.node).collect(),
        })))
    }

    /// Returns whether `member` answers the leader and has caught up.
    pub(crate) fn is_member_healthy(&self, member: Address) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let expected_index = leadership.reconfiguration.commit_samples[0].max(leadership.first_index);
        member.id == self.raft.id
            || leadership.peers.get(&member.id).is_some_and(|peer| {
                peer.is_reachable(self.clock.time_us, self.detector.timeout_us)
                    && self.find_snapshot_index(peer).is_none()
                    && self.get_matched_index(member.id) >= expected_index
            })
    }

    pub(crate) fn advance_reconfiguration(&mut self) {
        self.reconcile_membership();
        let Some(leadership) = &self.leadership else { return };
        if leadership.pipeline.is_none() || leadership.transfer.is_some() || self.history.pending.is_some() {
            return;
        }
        if let Some(mut membership) = self.plan_change(leadership) {
            membership.version += 1;
            tracing::info!(shard = %self.config.shard, ?membership, "proposing a membership");
            self.metrics.membership_change_count += 1;
            self.propose_entry(Entry::from_membership(self.raft.term, &membership));
        } else if !self.membership.target.contains(&self.config.node)
            && self.membership.voters.len() > self.membership.target.len()
            && let Some(successor) = self.find_successor(u64::MAX)
            && self.membership.target.contains(&successor.node)
        {
            self.begin_transfer(successor, false);
        }
    }

    /// Answers waiters. Periodically and after each change, invites target nodes and informs removed ones.
    fn reconcile_membership(&mut self) {
        let (committed, time_us) = (&self.history.committed, self.clock.time_us);
        let Some(Leadership { reconfiguration, .. }) = &mut self.leadership else { return };
        let answered =
            reconfiguration.waiters.extract_if(.., |(_, revision)| *revision <= committed.revision);
        let answered: Vec<_> = answered.collect();
        let mut notified_nodes = Vec::new();
        let is_due = time_us >= reconfiguration.review_us;
        if is_due {
            reconfiguration.review_us = time_us + self.detector.timeout_us;
            reconfiguration.commit_samples =
                [reconfiguration.commit_samples[1], self.raft.raft_log.committed];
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
            self.send_membership_notice(node);
        }
        for (address, _) in answered {
            self.outbox.replies.push((address, self.build_status_reply()));
        }
    }

    /// Returns the next membership, with the version of the current one.
    fn plan_change(&self, leadership: &Leadership) -> Option<Membership> {
        let current = &self.membership;
        let is_target = |member: &Address| current.target.contains(&member.node);
        let keeps_quorum = |next: &Membership| next.has_quorum(|voter| self.is_member_healthy(voter));
        let remove_member = |member: Address| {
            let mut next = current.clone();
            next.voters.retain(|&voter| voter != member);
            next.learners.retain(|&learner| learner != member);
            Some(next).filter(keeps_quorum)
        };
        let peers = || leadership.peers.values();

        if let Some((revision, target)) = &leadership.reconfiguration.requested_target
            && *revision > current.revision
        {
            return Some(Membership { revision: *revision, target: target.clone(), ..current.clone() });
        }
        let is_voter_stopping = self.has_stopping_voter(leadership);
        if let Some(next) = peers()
            .filter(|peer| peer.is_unavailable || self.is_peer_dead(peer, is_voter_stopping))
            .filter(|peer| current.voters.len() > 2 || !current.has_voter(peer.address.id))
            .find_map(|peer| remove_member(peer.address))
        {
            return Some(next);
        }
        if let Some((joining_replica, first_version)) = leadership.reconfiguration.joining_replica
            && first_version == current.version + 1
            && is_target(&joining_replica)
            && let next = (Membership {
                learners: [&current.learners[..], &[joining_replica]].concat(),
                ..current.clone()
            })
            && next.is_valid()
        {
            return Some(next);
        }
        for &learner in &current.learners {
            if !is_target(&learner) {
                return remove_member(learner);
            }
            if self.is_member_healthy(learner) {
                let mut next = current.clone();
                next.learners.retain(|&other| other != learner);
                next.voters.push(learner);
                return Some(next).filter(keeps_quorum);
            }
        }
        if current.voters.len() > current.target.len() {
            let surplus_voters = peers().map(|peer| peer.address).filter(|member| !is_target(member));
            let voter = surplus_voters.min_by_key(|&voter| self.is_member_healthy(voter));
            return voter.and_then(remove_member);
        }
        None
    }
}
