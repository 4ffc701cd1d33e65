//! Chooses the target of a request and sends it.

use kuroshio_proto::{ReplyAddress, ShardId, ShardRequest};

use super::{
    OVERLOAD_MARGIN_US, Pending, QUERY_INTERVAL_US, RELAY_MARGIN_US, Router, RouterOutput, Target,
    get_poll_check_us,
};
use crate::message::{Relay, encode_request};

/// The first retransmission timeout of a direct request. Only a broken connection or a full queue loses one.
const DIRECT_RESEND_US: u64 = 1_000_000;
/// The bound on the exponential growth of a retransmission timeout, as a power of two.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// The time allowed for each byte of a large message: 2 MB/s.
const TRANSFER_NS_PER_BYTE: u64 = 500;

impl<C> Router<C> {
    pub(super) fn choose_target(&mut self, shard: ShardId, allows_follower: bool, send_count: u32) -> Target {
        let state = self.shards.entry(shard).or_default();
        let rotation = send_count as usize;
        if shard.get_region() != self.node.get_region() && state.local_view.is_none() {
            let ingress = self.ingresses.choose_ingress(shard, state, self.config.prefers_leader, rotation);
            return ingress.map_or(Target::Parked, Target::Ingress);
        }
        // The leader's state is the freshest, so an eventual read uses a follower only if it is in another
        // region or does not answer.
        let is_leader_near = state.leader.is_some_and(|leader| leader.get_region() == self.node.get_region());
        let replica = match (allows_follower, send_count) {
            (true, 0) if !is_leader_near && state.local_view.is_some() => Some(self.node),
            (true, _) if state.leader.is_none() || send_count % 2 == 1 => {
                (rotation / 2).checked_rem(state.members.len()).map(|index| state.members[index])
            }
            _ => state.leader,
        };
        match replica {
            Some(node) if node != self.node || state.local_view.is_some() => Target::Replica(node),
            _ => Target::Parked,
        }
    }

    pub(super) fn resend_request(&mut self, now_us: u64, token: u64) {
        let Pending { ref request, send_count, .. } = self.pending[&token];
        let target = self.choose_target(request.route.shard, request.allows_follower, send_count);
        self.transmit_request(now_us, token, target);
    }

    pub(super) fn transmit_request(&mut self, now_us: u64, token: u64, target: Target) {
        let target = self.apply_member_relay(now_us, token, target);
        let feed_follower = self.choose_feed_follower(now_us, token, target);
        let target = feed_follower.map_or(target, Target::Replica);
        let pending = self.pending.get_mut(&token).expect("only a pending request is transmitted");
        // The request outlives its deadline only for a transfer that has begun.
        if pending.deadline_us < now_us && pending.unsettled_count > 0 {
            return self.schedule_check(now_us, token);
        }
        pending.deferral.iter_mut().for_each(|deferral| deferral.is_active = false);
        if target != pending.target {
            self.outputs.extend(pending.withdraw_request(token));
            pending.announcement = None;
        }
        let timeout_ms = pending.deadline_us.saturating_sub(now_us).div_ceil(1000);
        pending.request.timeout_ms = u32::try_from(timeout_ms).unwrap_or(u32::MAX);
        pending.request.limit_wait(pending.wait_end_us.saturating_sub(now_us).div_ceil(1000) as u32);
        let follower_request =
            feed_follower.map(|_| ShardRequest { allows_follower: true, ..pending.request.clone() });
        let request = follower_request.as_ref().unwrap_or(&pending.request);
        let wait_us = u64::from(request.wait_ms) * 1000;
        let (peer, relay, base_timeout_us, hold_us) = match target {
            Target::Queued => unreachable!("target is Queued, which only the stages set"),
            Target::Parked => return self.park_request(now_us, token),
            Target::Replica(peer) if feed_follower.is_some() => (peer, None, DIRECT_RESEND_US / 2, 0),
            Target::Replica(peer) if request.allows_follower => (peer, None, RELAY_MARGIN_US, 0),
            Target::Replica(peer) if peer.get_region() == self.node.get_region() => {
                (peer, None, DIRECT_RESEND_US, wait_us)
            }
            Target::Replica(peer) => (peer, None, DIRECT_RESEND_US / 2, wait_us),
            Target::Ingress(peer) => {
                let relay = Relay { hop_count: pending.hop_count + 1 };
                let mut hold_us = get_poll_check_us(request);
                let allowance_bytes = &mut self.ingresses.get_peer(peer).allowance_bytes;
                *allowance_bytes = allowance_bytes.map(|bytes| bytes.saturating_sub(request.operation.len()));
                if allowance_bytes.is_some()
                    || self
                        .stages
                        .get_region_window(request.route.shard.get_region())
                        .is_some_and(|window| window.is_limited(now_us))
                {
                    hold_us += OVERLOAD_MARGIN_US;
                }
                (peer, Some(relay), RELAY_MARGIN_US, hold_us)
            }
        };
        let rtt_us = self.ingresses.get_rtt_us(peer);
        let transfer_us = request.operation.len() as u64 * TRANSFER_NS_PER_BYTE / 1000;
        let backoff_us = (base_timeout_us + transfer_us) << pending.send_count.min(MAX_BACKOFF_EXPONENT);
        pending.resend_at_us = now_us + rtt_us + hold_us + backoff_us;
        if pending.get_outgoing_request().is_some() {
            // A copy would wait behind the original. The count selects the next target.
            pending.send_count += 1;
            return self.schedule_check(now_us, token);
        }
        self.outputs.push(if peer == self.node {
            RouterOutput::Request(ReplyAddress { node: peer, token }, request.clone())
        } else {
            let message = encode_request(token, relay, request);
            RouterOutput::Send(peer, pending.track_request(now_us, peer, message))
        });
        self.metrics.retransmitted_count += u64::from(pending.send_count > 0);
        pending.send_count += 1;
        pending.unsettled_count += 1;
        pending.target = target;
        self.schedule_check(now_us, token);
    }

    pub(super) fn park_request(&mut self, now_us: u64, token: u64) {
        let pending = self.pending.get_mut(&token).expect("only a pending request is parked");
        let shard = pending.request.route.shard;
        pending.target = Target::Parked;
        pending.resend_at_us =
            now_us + if pending.request.allows_follower { QUERY_INTERVAL_US } else { DIRECT_RESEND_US };
        self.schedule_check(now_us, token);
        self.query_group(now_us, shard);
    }
}
