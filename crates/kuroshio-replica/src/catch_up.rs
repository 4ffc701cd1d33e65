//! Makes a follower that lags converge, at a bounded cost to the other shards of both nodes.
//!
//! - Snapshots and old entries are sent at the configured rate plus twice the rate at which the log grows. The
//!   throttle is off while commits wait for such a follower.
//! - Every replica retains the log that the follower needs, so it catches up from any later leader.
//! - Once that log has exceeded `max_log_bytes`, the leader proposes half as much as the follower receives, until it
//!   has caught up. That begins earlier for a learner that replaces a failed voter.
//!   A follower that makes no progress neither limits the proposals nor retains more log.

use raft::ProgressState;

use crate::Replica;
use crate::entry_log::EntryLog;
use crate::replication::Peer;
use crate::snapshot::ABANDON_TIMEOUT_US;

/// The bytes that a follower receives for each byte that is added to the log, at least.
const CATCH_UP_FACTOR: u64 = 2;
/// The fraction of `max_log_bytes` from which a learner limits the proposals of a shard that lacks a healthy voter.
const REPAIR_LAG_DIVISOR: u64 = 8;
/// A follower is throttled if the committed entries that it has not been sent fill more than this many chunks.
pub(crate) const THROTTLED_CHUNK_COUNT: u64 = 4;

/// Paces the chunks and the old entries that a replica sends to all of its peers.
#[derive(Default)]
pub(crate) struct Throttle {
    bytes_per_s: u64,
    is_bypassed: bool,
    /// The time and the size of the last message, and the last index of the log at that time.
    sent_us: u64,
    sent_bytes: u64,
    sent_last_index: u64,
    /// The time from which a message that was refused in this iteration may be sent.
    pub resume_us: Option<u64>,
}

impl Throttle {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, ..Self::default() }
    }

    pub fn permits_sending(&mut self, time_us: u64, log: &EntryLog) -> bool {
        let credit_bytes = CATCH_UP_FACTOR * log.measure_bytes(self.sent_last_index, u64::MAX);
        let resume_us =
            self.sent_us + self.sent_bytes.saturating_sub(credit_bytes) * 1_000_000 / self.bytes_per_s;
        self.resume_us = Some(resume_us).filter(|&resume_us| time_us < resume_us && !self.is_bypassed);
        self.resume_us.is_none()
    }

    pub fn record_sending(&mut self, time_us: u64, log: &EntryLog, sent_bytes: u64) {
        (self.sent_us, self.sent_bytes, self.sent_last_index) = (time_us, sent_bytes, log.get_last().index);
    }
}

/// What the leader knows of a follower from its first progress while lagging until it has caught up.
#[derive(Default)]
pub(crate) struct CatchUp {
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
}

impl Replica {
    /// Returns the index up to which `peer` does not need the log, on a leader.
    fn get_replicated_index(&self, peer: &Peer) -> u64 {
        let progress = self.raft.prs().get(peer.address.id).expect("every peer has a progress");
        match self.find_snapshot_index(peer) {
            Some(index) => index,
            // Until the peer's first acknowledgment, it may need what the previous leader retained.
            None if progress.matched == 0 => self.store.releasable_index.min(progress.next_idx - 1),
            None if progress.state == ProgressState::Probe => progress.next_idx - 1,
            None => progress.matched,
        }
    }

    /// Returns the index up to which the log may be truncated in spite of `peer`.
    fn find_releasable_index(&self, peer: &Peer) -> u64 {
        let (index, time_us) = (self.get_replicated_index(peer), self.clock.time_us);
        let is_receiving =
            self.find_snapshot_index(peer).is_some() && time_us - peer.contact_us < ABANDON_TIMEOUT_US;
        let is_progressing = peer
            .catch_up
            .as_ref()
            .is_some_and(|catch_up| time_us - catch_up.progress_us < ABANDON_TIMEOUT_US);
        if is_progressing && !self.budget.is_disk_full() {
            index
        } else if is_progressing || is_receiving || peer.is_reachable(time_us, self.detector.timeout_us) {
            index.max(self.raft.store().find_suffix_start(self.config.max_log_bytes))
        } else {
            u64::MAX
        }
    }

    /// Returns the index up to which this replica may truncate its log without harming a follower's catch-up.
    pub(crate) fn get_releasable_index(&self) -> u64 {
        match &self.leadership {
            Some(leadership) => leadership
                .peers
                .values()
                .map(|peer| self.find_releasable_index(peer))
                .min()
                .unwrap_or(u64::MAX),
            None if self.budget.is_disk_full() || self.get_leaderless_us() >= ABANDON_TIMEOUT_US => u64::MAX,
            None => self.store.releasable_index,
        }
    }

    /// Returns whether the leader's next commit needs a follower that lacks committed entries.
    fn is_quorum_lagging(&self) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        !self.membership.has_quorum(|voter| {
            leadership.peers.get(&voter.id).is_none_or(|peer| {
                peer.is_reachable(self.clock.time_us, self.detector.timeout_us)
                    && self.get_matched_index(voter.id) >= self.raft.raft_log.committed
            })
        })
    }

    pub(crate) fn advance_catch_up(&mut self) {
        (self.throttle.resume_us, self.throttle.is_bypassed) = (None, self.is_quorum_lagging());
        if self
            .leadership
            .iter()
            .flat_map(|leadership| leadership.peers.values())
            .all(|peer| peer.catch_up.is_none())
        {
            return;
        }
        let healthy_voters = self.membership.voters.iter().filter(|&&voter| self.is_member_healthy(voter));
        let is_degraded = healthy_voters.count() < self.membership.target.len();
        let Some(mut leadership) = self.leadership.take() else { return };
        for peer in leadership.peers.values_mut() {
            let lag_bytes = self
                .raft
                .store()
                .measure_bytes(self.get_replicated_index(peer), self.raft.raft_log.committed);
            let divisor = if is_degraded && !self.membership.has_voter(peer.address.id) {
                REPAIR_LAG_DIVISOR
            } else {
                1
            };
            if let Some(CatchUp { credit_bytes: credit_bytes @ None, .. }) = &mut peer.catch_up
                && lag_bytes > self.config.max_log_bytes / divisor
            {
                tracing::warn!(shard = %self.config.shard, node = %peer.address.node, lag_bytes, "limiting proposals to the rate of a follower");
                // The initial credit covers the proposals until the first report of progress.
                *credit_bytes = Some(self.config.max_inflight_bytes as i64);
            }
        }
        self.leadership = Some(leadership);
    }
}
