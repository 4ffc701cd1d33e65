//! Sends the polls of a busy change feed to followers.
//!
//! Each subscribed gateway receives a copy of every change, so a few of them cost a leader more bytes than its
//! replication. After a large page, a shard's polls therefore try a follower of this region first. A follower without
//! the next event refuses at once, and the poll goes to the leader. An idle feed never takes that extra hop.
//! The leader's own router uses no follower: the page would pass through its node anyway.

use kuroshio_proto::{NodeId, RequestClass};

use super::{Pending, Router, Target};

/// The time after a large page for which polls try a follower.
const OFFLOAD_DURATION_US: u64 = 1_000_000;
/// The time after an unanswered poll for which none does, which bounds the delay from a silent follower.
const SUSPENSION_DURATION_US: u64 = 5_000_000;

/// The times until which the feed polls of a shard try a follower, and until which they do not.
#[derive(Default)]
pub(crate) struct FeedOffload {
    end_us: u64,
    suspension_end_us: u64,
}

impl FeedOffload {
    pub(super) fn record_large_page(&mut self, now_us: u64) {
        self.end_us = now_us + OFFLOAD_DURATION_US;
    }
}

impl<C> Router<C> {
    /// Returns the follower to which the pending request `token` goes in place of `target`.
    pub(super) fn choose_feed_follower(&mut self, now_us: u64, token: u64, target: Target) -> Option<NodeId> {
        let Target::Replica(leader) = target else { return None };
        let Pending { ref request, send_count, resend_at_us, .. } = self.pending[&token];
        if request.class != RequestClass::Feed || leader == self.node {
            return None;
        }
        let state = self.shards.get_mut(&request.route.shard)?;
        let offload = &mut state.feed_offload;
        if send_count == 1 && resend_at_us <= now_us {
            offload.suspension_end_us = now_us + SUSPENSION_DURATION_US;
        }
        if send_count > 0 || !(offload.suspension_end_us..offload.end_us).contains(&now_us) {
            return None;
        }
        if state.local_view.is_some() {
            return Some(self.node);
        }
        let is_candidate = |node: &&NodeId| {
            **node != leader && **node != self.node && node.get_region() == self.node.get_region()
        };
        let mut followers = state.members.iter().filter(is_candidate);
        let follower_count = followers.clone().count() as u64;
        followers.nth(token.checked_rem(follower_count)? as usize).copied()
    }
}
