//! Reaches a leader through another member. A leader that is partitioned from its own region keeps its quorum through members
//! in other regions, but no ingress reaches it. A member in this router's region serves if only one link is broken.

use kuroshio_proto::{NodeId, ShardId};

use super::{Origin, Router, Target};
use crate::message::GroupView;

/// The time for which a leader leaves all queries unanswered before its requests are relayed.
const LEADER_TIMEOUT_US: u64 = 1_000_000;
/// The time without a view from the relaying member after which another replaces it, and after which the relay ends.
const MEMBER_TIMEOUT_US: u64 = 2_000_000;
const RELAY_TIMEOUT_US: u64 = 10_000_000;

#[derive(Clone, Copy)]
pub(crate) struct MemberRelay {
    leader: NodeId,
    member: NodeId,
    /// The time at which `member` last named `leader`.
    confirmed_us: u64,
}

impl MemberRelay {
    /// Returns whether the router of `node` sends a request of `origin` through the member. One in its own region gets only the
    /// requests of local callers, because two followers of a silent leader would pass the others to each other. Their
    /// gateways bypass `node` instead.
    fn accepts_origin<C>(&self, node: NodeId, origin: &Origin<C>) -> bool {
        self.member.get_region() != node.get_region() || matches!(origin, Origin::Caller(_))
    }
}

impl<C> Router<C> {
    /// Returns the relay of `shard`. Another leader ends it, and so does any message from its own.
    fn get_member_relay(&mut self, now_us: u64, shard: ShardId) -> Option<MemberRelay> {
        let state = self.shards.get_mut(&shard)?;
        state.member_relay.take_if(|relay| {
            state.leader.is_some_and(|leader| leader != relay.leader)
                || relay.confirmed_us + RELAY_TIMEOUT_US <= now_us
                || relay.confirmed_us <= self.ingresses.get_peer(relay.leader).last_message_us
        });
        state.member_relay
    }

    /// Begins or extends a relay through `member`, if its `view` names a leader that does not answer this router.
    pub(super) fn update_member_relay(
        &mut self,
        now_us: u64,
        member: NodeId,
        shard: ShardId,
        view: &GroupView,
    ) {
        let region = self.node.get_region();
        // A member in another region takes precedence over one in this region, because it serves the requests of all origins.
        let previous = self
            .get_member_relay(now_us, shard)
            .filter(|relay| relay.member.get_region() != region || member.get_region() == region);
        let state = self.shards.entry(shard).or_default();
        let Some(leader) = view.leader.filter(|&leader| {
            member != self.node
                && ![member, self.node].contains(&leader)
                && state.leader.is_none_or(|known| known == leader)
        }) else {
            return;
        };
        let last_message_us = self.ingresses.get_peer(leader).last_message_us;
        let should_relay = match previous {
            Some(relay) if relay.member.get_region() != region && member.get_region() == region => false,
            Some(relay) => relay.member == member || relay.confirmed_us + MEMBER_TIMEOUT_US <= now_us,
            None => state
                .get_query_start_us(now_us)
                .is_some_and(|first_us| first_us.max(last_message_us) + LEADER_TIMEOUT_US <= now_us),
        };
        if !should_relay {
            return;
        }
        let relay = *state.member_relay.insert(MemberRelay { leader, member, confirmed_us: now_us });
        if previous.is_none() {
            let targets = [Target::Parked, Target::Replica(leader)];
            for token in self.find_tokens(|pending| {
                pending.request.route.shard == shard
                    && targets.contains(&pending.target)
                    && relay.accepts_origin(self.node, &pending.origin)
            }) {
                self.resend_request(now_us, token);
            }
        }
    }

    /// Returns the member through which the request `token` reaches its leader, or else `target`.
    pub(super) fn apply_member_relay(&mut self, now_us: u64, token: u64, target: Target) -> Target {
        let shard = self.pending[&token].request.route.shard;
        match self.get_member_relay(now_us, shard) {
            Some(relay) if !relay.accepts_origin(self.node, &self.pending[&token].origin) => target,
            Some(relay) if [Target::Parked, Target::Replica(relay.leader)].contains(&target) => {
                // The answers extend the relay, or end it.
                self.query_group(now_us, shard);
                Target::Ingress(relay.member)
            }
            _ => target,
        }
    }
}
