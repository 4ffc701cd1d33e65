//! Makes a follower that lags converge, at a bounded cost to the other shards of both nodes.
//!
//! - Snapshots and old entries are sent at the node's bulk rate plus twice the rate at which the log grows. The
//!   throttle is off while commits wait for such a follower.
//! - Every replica retains the log that the follower needs, so it catches up from any later leader.
//! - Once that log has exceeded `max_log_bytes`, the leader proposes half as much as the follower receives, until it
//!   has caught up. That begins earlier for a learner that replaces a failed voter.
//!   A follower that makes no progress neither limits the proposals nor retains more log, and it retains none on a
//!   node that has too much.

use kuroshio_admission::DiskPriority;
use raft::ProgressState;

use super::Leader;
use super::replication::Peer;
use crate::context::Context;
use crate::membership::{Address, ReplicaId};
use crate::message::{Body, InstallState};
use crate::snapshot::{ABANDON_TIMEOUT_US, TransferId};
use crate::throttle::CATCH_UP_FACTOR;

/// The fraction of `max_log_bytes` from which a learner limits the proposals of a shard that lacks a healthy voter.
const REPAIR_LAG_DIVISOR: u64 = 8;
/// The interval at which the leader tests whether a snapshot can replace a backlog that does not fit on the disk of a follower.
const MAX_WITHHELD_US: u64 = 10_000_000;
/// Files are taken to exceed the size of their rows and feeds by this fraction.
const FILE_OVERHEAD_DIVISOR: u64 = 4;
/// A follower is throttled if the committed entries that it has not been sent fill more than this many chunks.
pub(super) const THROTTLED_CHUNK_COUNT: u64 = 4;

/// What the leader knows of a follower from its first progress while lagging until it has caught up.
#[derive(Default)]
pub(super) struct CatchUp {
    /// The time at which it last received something or began a snapshot, and that of the former alone.
    progress_us: u64,
    received_us: Option<u64>,
    /// The size of the entries that may be proposed. Present once the lag has exceeded its bound.
    credit_bytes: Option<i64>,
}

impl Peer {
    /// Records that the peer, which has not caught up, has received `received_bytes` of a snapshot or of the log.
    pub fn record_catch_up(&mut self, time_us: u64, received_bytes: u64) {
        let catch_up = self.catch_up.get_or_insert_default();
        catch_up.progress_us = time_us;
        if received_bytes > 0 {
            catch_up.received_us = Some(time_us);
        }
        if let Some(credit_bytes) = &mut catch_up.credit_bytes {
            *credit_bytes = credit_bytes.saturating_add_unsigned(received_bytes / CATCH_UP_FACTOR);
        }
    }

    /// Returns whether the leader must not propose until the peer has received more.
    pub fn is_limiting_proposals(&self, time_us: u64, stall_timeout_us: u64) -> bool {
        matches!(
            self.catch_up,
            Some(CatchUp { received_us: Some(received_us), credit_bytes: Some(..=0), .. })
                if time_us - received_us < stall_timeout_us
        )
    }

    pub fn record_proposals(&mut self, proposed_bytes: u64) {
        if let Some(CatchUp { credit_bytes: Some(credit_bytes), .. }) = &mut self.catch_up {
            *credit_bytes = credit_bytes.saturating_sub_unsigned(proposed_bytes);
        }
    }

    /// Returns the index of the snapshot that the peer is receiving, from this replica or from an earlier leader.
    pub fn find_snapshot_index(&self, context: &Context) -> Option<u64> {
        match (context.outgoing_snapshots.find_initiated_index(self.address.id), self.install) {
            (Some(index), _) => Some(index),
            (None, InstallState::Receiving { index, .. }) => Some(index),
            (None, InstallState::None | InstallState::Interrupted | InstallState::Suspended) => None,
        }
    }

    /// Returns whether databases of `shard_bytes` fit on the peer's disk in place of its copy.
    fn has_snapshot_space(&self, shard_bytes: u64) -> bool {
        self.disk_credit.zip(self.copy_bytes).is_some_and(|((credit, _), copy_bytes)| {
            let growth_bytes = shard_bytes.saturating_sub(copy_bytes);
            credit.permits_write(DiskPriority::Repair, growth_bytes + growth_bytes / FILE_OVERHEAD_DIVISOR)
        })
    }

    /// Returns the index up to which the peer does not need the log.
    fn get_replicated_index(&self, context: &Context) -> u64 {
        let progress = context.get_progress(self.address.id);
        match self.find_snapshot_index(context) {
            Some(index) => index,
            // Until the peer's first acknowledgment, it may need what the previous leader retained.
            None if progress.matched == 0 => context.store.releasable_index.min(progress.next_idx - 1),
            None if progress.state == ProgressState::Probe => progress.next_idx - 1,
            None => progress.matched,
        }
    }

    pub fn observe_replication(&mut self, context: &Context) {
        let matched_index = context.get_matched_index(self.address.id);
        self.lag_start.take_if(|(index, _)| *index != matched_index);
        if matched_index < context.raft.raft_log.committed {
            self.lag_start.get_or_insert((matched_index, context.clock.time_us));
        }
    }

    /// Returns the index up to which the log may be truncated in spite of the peer.
    fn find_releasable_index(&self, context: &Context, is_urgent: bool) -> u64 {
        let (index, time_us) = (self.get_replicated_index(context), context.clock.time_us);
        let is_receiving =
            self.find_snapshot_index(context).is_some() && time_us - self.contact_us < ABANDON_TIMEOUT_US;
        let is_progressing = self
            .catch_up
            .as_ref()
            .is_some_and(|catch_up| time_us - catch_up.progress_us < ABANDON_TIMEOUT_US);
        let is_stalled = !is_progressing
            && self.lag_start.is_some_and(|(_, start_us)| time_us - start_us >= ABANDON_TIMEOUT_US);
        if is_progressing && !context.config.disk_budget.is_full() {
            index
        } else if (is_stalled && is_urgent) || self.install == InstallState::Suspended {
            u64::MAX
        } else if is_progressing || is_receiving || self.is_reachable(time_us, context.detector.timeout_us) {
            index.max(context.raft.store().find_suffix_start(context.config.max_log_bytes))
        } else {
            u64::MAX
        }
    }
}

impl Leader {
    /// Returns whether the leader's next commit needs a follower that lacks committed entries.
    pub fn is_quorum_lagging(&self, context: &Context) -> bool {
        let is_lagging = |id| {
            self.peers.contains_key(&id) && context.get_matched_index(id) < context.raft.raft_log.committed
        };
        // No transfer helps a quorum whose voters are only late, such as the two that remain after a failure.
        context.membership.voters.iter().any(|voter| is_lagging(voter.id))
            && !context.membership.has_quorum(|voter| {
                self.peers.get(&voter.id).is_none_or(|peer| {
                    peer.is_reachable(context.clock.time_us, context.detector.timeout_us)
                        && !is_lagging(voter.id)
                })
            })
    }

    /// Begins to limit the proposals for each follower whose lag has exceeded its bound.
    pub fn limit_proposals(&mut self, context: &Context) {
        if self.peers.values().all(|peer| peer.catch_up.is_none()) {
            return;
        }
        let healthy_voters =
            context.membership.voters.iter().filter(|&&voter| self.is_member_healthy(context, voter));
        let is_degraded = healthy_voters.count() < context.membership.target.len();
        for peer in self.peers.values_mut() {
            let lag_bytes = context
                .raft
                .store()
                .measure_bytes(peer.get_replicated_index(context), context.raft.raft_log.committed);
            let divisor = if is_degraded && !context.membership.has_voter(peer.address.id) {
                REPAIR_LAG_DIVISOR
            } else {
                1
            };
            if let Some(CatchUp { credit_bytes: credit_bytes @ None, .. }) = &mut peer.catch_up
                && lag_bytes > context.config.max_log_bytes / divisor
            {
                tracing::warn!(shard = %context.config.shard, node = %peer.address.node, lag_bytes, "limiting proposals to the rate of a follower");
                // The initial credit covers the proposals until the first report of progress.
                *credit_bytes = Some(context.config.max_inflight_bytes as i64);
            }
        }
    }

    /// Returns the index up to which the log may be truncated without harming a follower's catch-up. If
    /// `is_urgent`, the followers that make no progress do not count.
    pub fn get_releasable_index(&self, context: &Context, is_urgent: bool) -> u64 {
        self.peers
            .values()
            .map(|peer| peer.find_releasable_index(context, is_urgent))
            .min()
            .unwrap_or(u64::MAX)
    }

    /// Begins a transfer to each follower that needs one.
    pub fn begin_outgoing_snapshots(&mut self, context: &mut Context) {
        let (time_us, base_index) = (context.clock.time_us, context.raft.store().get_base().index);
        let last_index = context.get_last_position().index;
        let mut recipients = Vec::new();
        for (&id, peer) in &mut self.peers {
            let snapshot_index = peer.find_snapshot_index(context);
            // A snapshot first deletes the follower's copy, which may be the only way to free its disk.
            let is_withheld = snapshot_index.is_none()
                && peer.is_reachable(time_us, context.detector.timeout_us)
                && peer.is_log_withheld(context);
            peer.withheld_since_us = is_withheld.then(|| peer.withheld_since_us.unwrap_or(time_us));
            let is_due =
                peer.withheld_since_us.take_if(|since_us| time_us - *since_us >= MAX_WITHHELD_US).is_some();
            // A quorum may need a voter's copy, so it is deleted only if the snapshot then fits.
            let replaces_log = is_due
                && (!context.membership.has_voter(id)
                    || (self.pipeline.as_ref().and_then(|pipeline| pipeline.measure_database_bytes()))
                        .is_some_and(|shard_bytes| peer.has_snapshot_space(shard_bytes)));
            let progress = context.get_progress_mut(id);
            if let Some(index) = snapshot_index {
                progress.become_probe();
                progress.next_idx = index.min(last_index).max(progress.matched) + 1;
            }
            let is_interrupted = snapshot_index.is_none() && peer.install == InstallState::Interrupted;
            // The snapshot may be empty: a follower with an interrupted install accepts no entry until it has completed one.
            if (is_interrupted || replaces_log || progress.next_idx <= base_index)
                && peer.install != InstallState::Suspended
                && peer.is_reachable(time_us, context.detector.timeout_us)
            {
                peer.record_catch_up(time_us, 0);
                recipients.push(peer.address);
            }
        }
        recipients.into_iter().for_each(|recipient| self.assign_sources(context, recipient));
    }

    /// Makes this replica and the other healthy voters the sources of a snapshot at the commit index. No follower has
    /// applied more than that, unless it hears of a later commit before it receives its assignment.
    fn assign_sources(&mut self, context: &mut Context, recipient: Address) {
        context.metrics.sent_snapshot_count += 1;
        let (number, index) = (context.metrics.sent_snapshot_count, context.raft.raft_log.committed);
        let transfer = TransferId { term: self.term, number, instance: context.outbox.instance, index };
        tracing::info!(shard = %context.config.shard, to = %recipient.node, index, "sending a snapshot");
        context.begin_outgoing_snapshot(transfer, recipient, true);
        for source in self.iter_peers() {
            if context.membership.has_voter(source.id) && self.is_member_healthy(context, source) {
                context.outbox.send_message(
                    source,
                    self.term,
                    &Body::SnapshotAssignment { transfer, recipient },
                );
            }
        }
        self.schedule_heartbeat(context.clock.time_us);
    }

    pub fn handle_snapshot_finished(&mut self, id: ReplicaId) {
        if let Some(peer) = self.peers.get_mut(&id) {
            (peer.install, peer.installed_round) = (InstallState::None, self.round);
        }
    }
}
