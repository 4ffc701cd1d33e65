//! Keeps the leadership away from slow nodes.
//!
//! A leader whose node is slow, or whose disk is slower than that of every follower, transfers to a voter of its region that
//! is neither. Without one it stays, so a shard whose nodes are all slow keeps its leader. It also stays if the slowness
//! arrived with the shard from another node, because the shard's own load is then the likely cause.
//!
//! On noisy machines most nodes have been slow recently, so those rules alone could keep a leader on the worst of them. A
//! *starved* leader, whose delay is far above what the shard's load explains, compares the voters' current delays instead.
//!
//! A [busy](crate::log_rate) shard leaves only after its node has been slow for longer than a cold start would take, and never for
//! a node with fewer cores. A stall, a drain and a stop are exempt.

use kuroshio_proto::NodeId;

use super::Leader;
use super::replication::Peer;
use crate::context::Context;
use crate::{NodeSpeed, Slowness};

/// The time for which the disk must be slower. A stall of shared storage reaches the followers' reports within it.
const SLOW_DISK_DURATION_US: u64 = 1_000_000;
/// A slowness that begins this early in a leadership may have come with it.
const EARLY_SLOWNESS_US: u64 = 5_000_000;
/// The least ratio of a starved node's delay to `shard_delay_us` at which the shard does not explain it.
const STARVED_DELAY_FACTOR: u64 = 2;
/// The least ratio of a starved node's delay to that of its successor.
const SUCCESSOR_DELAY_FACTOR: u64 = 2;
/// A transfer that fails holds the requests for two election timeouts, so it is repeated only after this time.
const TRANSFER_RETRY_INTERVAL_US: u64 = 10_000_000;
/// The time for which the leader of a busy shard must be slow, or starved, before it transfers.
const BUSY_SLOW_DURATION_US: u64 = 10_000_000;
const BUSY_STARVED_DURATION_US: u64 = 5_000_000;

/// All times are ages of the replica's clock.
#[derive(Default)]
pub(super) struct SlownessState {
    leadership_start_us: u64,
    slow_start_us: Option<u64>,
    slow_disk_start_us: Option<u64>,
    /// Whether the current slowness has followed the shard to this node.
    is_caused_by_shard: bool,
    /// The delay that the shard's load may explain: the node's at the end of `EARLY_SLOWNESS_US`, or a lower one that it
    /// had later while it was not slow.
    shard_delay_us: u64,
    next_transfer_us: u64,
}

impl SlownessState {
    pub fn new(leadership_start_us: u64) -> Self {
        Self { leadership_start_us, ..Self::default() }
    }

    /// Records the node's `speed` at `age_us`, and returns whether it is starved by another cause than the shard.
    fn detect_starvation(&mut self, speed: NodeSpeed, age_us: u64) -> bool {
        let delay_us = u64::from(speed.delay_us);
        if age_us - self.leadership_start_us < EARLY_SLOWNESS_US {
            self.shard_delay_us = delay_us;
        } else if speed.slowness != Slowness::Current {
            self.shard_delay_us = self.shard_delay_us.min(delay_us);
        }
        speed.is_starved()
            && u64::from(speed.sustained_delay_us) >= STARVED_DELAY_FACTOR * self.shard_delay_us
    }
}

impl Peer {
    pub(super) fn is_slow(&self, context: &Context) -> bool {
        self.speed.slowness != Slowness::Absent
            || NodeSpeed::is_sync_slow(self.speed.sync_us, context.config.node_speed.get_speed().sync_us)
    }

    /// Returns whether the peer is now clearly faster than a starved node with `speed`, even if it was slow recently.
    fn is_clearly_faster(&self, speed: NodeSpeed) -> bool {
        self.speed.slowness != Slowness::Current
            && SUCCESSOR_DELAY_FACTOR * u64::from(self.speed.delay_us) <= u64::from(speed.delay_us)
            && !NodeSpeed::is_sync_slow(self.speed.sync_us, speed.sync_us)
    }
}

impl Leader {
    /// Returns the nodes of the other members that should not become the leader.
    pub(super) fn list_slow_nodes(&self, context: &Context) -> Vec<NodeId> {
        let is_unsuitable = |peer: &&Peer| {
            peer.is_slow(context)
                || peer.find_disk_credit(context).is_some_and(|credit| credit.is_exhausted())
        };
        self.peers.values().filter(is_unsuitable).map(|peer| peer.address.node).collect()
    }

    /// Begins a transfer if this node is slow and another would be faster.
    pub(super) fn leave_slow_node(&mut self, context: &mut Context) {
        let (speed, age_us, state) =
            (context.config.node_speed.get_speed(), context.clock.age_us, &mut self.slowness);
        let follower_sync_us = self.peers.values().filter_map(|peer| peer.speed.sync_us).max();
        state.slow_disk_start_us = NodeSpeed::is_sync_slow(speed.sync_us, follower_sync_us)
            .then(|| state.slow_disk_start_us.unwrap_or(age_us));
        let is_disk_slow =
            state.slow_disk_start_us.is_some_and(|start_us| age_us - start_us >= SLOW_DISK_DURATION_US);
        let is_starved = state.detect_starvation(speed, age_us);
        if speed.slowness != Slowness::Current && !is_disk_slow {
            state.slow_start_us = None;
            state.is_caused_by_shard &= speed.slowness == Slowness::Recent;
            return;
        }
        state.is_caused_by_shard |= age_us - state.leadership_start_us < EARLY_SLOWNESS_US
            && self.peers.values().any(|peer| peer.speed.slowness != Slowness::Absent);
        let (is_busy, slow_us) =
            (context.is_shard_busy(), age_us - *state.slow_start_us.get_or_insert(age_us));
        let min_slow_us =
            if is_starved || is_disk_slow { BUSY_STARVED_DURATION_US } else { BUSY_SLOW_DURATION_US };
        if age_us < state.next_transfer_us || (is_busy && slow_us < min_slow_us) {
            return;
        }
        let is_caused_by_shard = state.is_caused_by_shard;
        let is_faster = |peer: &Peer| {
            let node = peer.address.node;
            let has_faster_disk = is_disk_slow && peer.speed.slowness != Slowness::Current;
            let is_fast = !peer.is_slow(context) || has_faster_disk;
            ((is_fast && !is_caused_by_shard) || (is_starved && peer.is_clearly_faster(speed)))
                && node.get_region() == context.config.node.get_region()
                && context.membership.target.contains(&node)
                && !(is_busy && context.smaller_nodes.contains(&node))
        };
        if let Some(successor) = self.select_successor(context, is_faster) {
            tracing::warn!(shard = %context.config.shard, ?speed, follower_sync_us, is_starved, "the leader's node is slow");
            self.slowness.next_transfer_us = age_us + TRANSFER_RETRY_INTERVAL_US;
            context.metrics.slow_transfer_count += 1;
            self.begin_transfer(context, successor, false);
        }
    }
}
