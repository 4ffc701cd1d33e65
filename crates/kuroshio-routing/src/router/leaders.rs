//! Discovers the leader of a shard, and redirects requests when it changes.

use kuroshio_proto::{NodeId, Now, ShardId};

use super::{QUERY_INTERVAL_US, Router, RouterOutput, Target};
use crate::attempts::Hop;
use crate::leader_table::MAX_QUERY_BACKOFF_US;
use crate::message::{GroupView, Header};

/// The time that an ordinary failover takes. After it queries back off, because those of all gateways together can
/// saturate the members, and so prevent the election for which they wait.
const QUERY_BACKOFF_DELAY_US: u64 = 500_000;

impl<C> Router<C> {
    /// Sets the nodes with a replica of `shard`. The first is presumed to lead until a replica says otherwise.
    pub fn set_shard_members(&mut self, shard: ShardId, members: &[NodeId]) {
        let state = self.shards.entry(shard).or_default();
        if state.members.is_empty() && state.leader.is_none() {
            state.leader = members.first().copied();
        }
        (state.members, state.configured_members) = (members.to_vec(), members.to_vec());
    }

    /// Records the view of this node's replica of `shard`. The host calls it when it opens the replica, and
    /// whenever the view changes.
    pub fn set_local_group(
        &mut self,
        now: Now,
        shard: ShardId,
        term: u64,
        leader: Option<NodeId>,
        members: Vec<NodeId>,
    ) {
        let view = GroupView { term, leader, members };
        self.shards.entry(shard).or_default().local_view = Some(view.clone());
        self.handle_group(now.monotonic_us, self.node, shard, &view);
    }

    /// Records that this node no longer has a replica of `shard`.
    pub fn remove_local_group(&mut self, shard: ShardId) {
        self.shards.entry(shard).or_default().local_view = None;
    }

    /// Asks the members of `shard` who leads, unless a query is recent.
    pub(super) fn query_group(&mut self, now_us: u64, shard: ShardId) {
        let state = self.shards.entry(shard).or_default();
        if now_us < state.next_query_us {
            return;
        }
        state.first_query_us =
            state.get_query_start_us(now_us).filter(|&first_us| first_us >= state.last_reply_us);
        let outage_us = now_us - *state.first_query_us.get_or_insert(now_us);
        let backoff_us = (outage_us.saturating_sub(QUERY_BACKOFF_DELAY_US) / 4).min(MAX_QUERY_BACKOFF_US);
        let min_rtt_us = state.members.iter().map(|&member| self.paths.get_rtt_us(member)).min();
        state.next_query_us = now_us + QUERY_INTERVAL_US + min_rtt_us.unwrap_or(0) + backoff_us;
        let (members, local_view) = (state.list_query_targets(), state.local_view.clone());
        for member in members {
            let pacing_us = self.paths.get_pacing_us(now_us, member);
            if member != self.node
                && self.shards.entry(shard).or_default().try_record_query(now_us, member, pacing_us)
            {
                self.send_header(member, &Header::QueryGroup(shard));
                self.paths.await_answer(now_us, member);
            }
        }
        if let Some(view) = local_view {
            self.outputs.push(RouterOutput::LeaderQuery(shard));
            self.handle_group(now_us, self.node, shard, &view);
        }
    }

    /// A follower names no leader that is slow for it too. The sender would otherwise take its own link for broken, and send its
    /// requests a second time, through this node. That leader names itself.
    pub(super) fn handle_group_query(&mut self, now_us: u64, sender: NodeId, shard: ShardId) {
        if let Some(mut view) = self.shards.get(&shard).and_then(|state| state.local_view.clone()) {
            view.leader.take_if(|&mut leader| {
                leader != self.node
                    && [sender, leader].map(NodeId::get_region) == [self.node.get_region(); 2]
                    && self.paths.check_slow_leader(now_us, leader)
            });
            self.outputs.push(RouterOutput::LeaderQuery(shard));
            self.send_header(sender, &Header::Group(shard, view));
        }
    }

    pub(super) fn handle_group(&mut self, now_us: u64, sender: NodeId, shard: ShardId, view: &GroupView) {
        let state = self.shards.entry(shard).or_default();
        if state.merge_view(now_us, sender, view) {
            self.redirect_requests(now_us, shard);
        }
        let state = self.shards.entry(shard).or_default();
        if sender != self.node && [state.leader, view.leader] == [Some(sender); 2] {
            state.last_reply_us = now_us;
        }
        let paths = &mut state.paths;
        if sender != self.node
            && paths.record_member_view(now_us, sender, view.leader)
            && view.leader.is_some_and(|leader| self.paths.has_failed(leader))
        {
            self.reroute_requests(now_us);
        }
    }

    /// Sends the direct requests of `shard` to its new leader, in arrival order.
    pub(super) fn redirect_requests(&mut self, now_us: u64, shard: ShardId) {
        let state = self.shards.entry(shard).or_default();
        let new_target = state.leader.map_or(Target::Parked, Target::from_replica);
        let tokens = self.find_tokens(|pending| {
            let is_direct = !matches!(pending.target, Target::Queued | Target::Sent(Hop::Relay(_)));
            pending.request.route.shard == shard && is_direct && pending.target != new_target
        });
        for token in tokens {
            // A resend can learn of yet another leader, which redirects the remaining requests itself.
            if self.pending[&token].target != new_target {
                self.send_request(now_us, token);
            }
        }
    }
}
