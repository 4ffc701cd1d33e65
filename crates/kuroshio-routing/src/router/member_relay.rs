//! Reaches a leader through a member in another region. A leader that is partitioned from its own region keeps its quorum
//! through such members, but no ingress reaches it.

use kuroshio_proto::{NodeId, ShardId};

use super::{Router, Target};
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
        let previous = self.get_member_relay(now_us, shard);
        let state = self.shards.entry(shard).or_default();
        let Some(leader) = view.leader.filter(|&leader| {
            member.get_region() != self.node.get_region()
                && ![member, self.node].contains(&leader)
                && state.leader.is_none_or(|known| known == leader)
        }) else {
            return;
        };
        let last_message_us = self.ingresses.get_peer(leader).last_message_us;
        let should_relay = match previous {
            Some(relay) => relay.member == member || relay.confirmed_us + MEMBER_TIMEOUT_US <= now_us,
            None => state
                .get_query_start_us(now_us)
                .is_some_and(|first_us| first_us.max(last_message_us) + LEADER_TIMEOUT_US <= now_us),
        };
        if !should_relay {
            return;
        }
        state.member_relay = Some(MemberRelay { leader, member, confirmed_us: now_us });
        if previous.is_none() {
            let targets = [Target::Parked, Target::Replica(leader)];
            for token in self.find_tokens(|pending| {
                pending.request.route.shard == shard && targets.contains(&pending.target)
            }) {
                self.resend_request(now_us, token);
            }
        }
    }

    /// Returns the member through which the request `token` reaches its leader, or else `target`.
    pub(super) fn apply_member_relay(&mut self, now_us: u64, token: u64, target: Target) -> Target {
        let shard = self.pending[&token].request.route.shard;
        match self.get_member_relay(now_us, shard) {
            Some(relay) if [Target::Parked, Target::Replica(relay.leader)].contains(&target) => {
                // The answers extend the relay, or end it.
                self.query_group(now_us, shard);
                Target::Ingress(relay.member)
            }
            _ => target,
        }
    }
}
