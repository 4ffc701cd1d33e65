//! Reports a loss of commits that the remote watermark shows only after the shard has resumed.
//!
//! Voters that resume without a conclusive read skip terms, so the log can never contain a position of the lost history. If
//! its history has such a *term gap*, a leader reads the watermark before it overwrites it. If the history lacks that position, the
//! status fails until the operator accepts the loss. The shard keeps serving, because it has acknowledged later commits.
//!
//! The hard state keeps the gaps that a truncation removes from the log. A snapshot does not carry them.

use kuroshio_proto::{ProtocolVersion, TERMS_PER_ACCEPTED_LOSS};
use rand::Rng;

use super::rollback::SKIPPED_TERM_COUNTS;
use crate::entry_log::EntryPosition;
use crate::{RemoteWatermarkPolicy, Replica};

/// Bounds the size of the hard state. Each restart of a quorum during an outage of the other region adds a gap.
const MAX_TERM_GAP_COUNT: usize = 64;

/// The result of a leader's comparison of its log with the remote watermark.
#[derive(Clone, Copy, Default)]
pub(super) struct LogComparison {
    /// The term of that leadership.
    term: u64,
    has_lost_commits: bool,
}

impl Replica {
    /// Returns whether this replica leads, and the remote watermark may be evidence of a loss that must not be overwritten.
    pub(in crate::replica) fn awaits_log_comparison(&self) -> bool {
        let (term, guard) = (self.context.raft.term, &self.rollback_guard);
        self.role.is_leader()
            && guard.remote_policy != RemoteWatermarkPolicy::NotKept
            && (term - self.context.raft.store().get_base().term >= SKIPPED_TERM_COUNTS.start
                || !guard.truncated_term_gaps.is_empty())
            && guard.log_comparison.term != term
    }

    /// Returns whether this replica leads a shard that has lost commits without the operator's acceptance.
    pub(in crate::replica) fn has_lost_commits(&self) -> bool {
        let LogComparison { term, has_lost_commits } = self.rollback_guard.log_comparison;
        has_lost_commits && term == self.context.raft.term && self.role.is_leader()
    }

    pub(super) fn compare_log(&mut self, watermark: EntryPosition) {
        if !self.awaits_log_comparison() {
            return;
        }
        let (term, log) = (self.context.raft.term, self.context.raft.store());
        if watermark.term > term {
            // That term is a successor's, or a lost history has skipped more terms. A leader in a higher term can tell which.
            let term = watermark.term + self.random.random_range(SKIPPED_TERM_COUNTS);
            return self.restart_leadership(term);
        }
        let mut gaps = self.rollback_guard.truncated_term_gaps.iter();
        let is_missing = (watermark > log.get_base() && !log.contains_position(watermark))
            || gaps.any(|&(previous, next)| previous < watermark && watermark < next);
        let has_lost_commits =
            is_missing && watermark.term / TERMS_PER_ACCEPTED_LOSS == term / TERMS_PER_ACCEPTED_LOSS;
        if has_lost_commits {
            tracing::error!(shard = %self.context.config.shard, ?watermark, "the log lacks a committed entry");
        }
        self.rollback_guard.log_comparison = LogComparison { term, has_lost_commits };
    }

    /// Ends the leadership in a term that marks the loss as accepted, so that the databases skip the lost sequence numbers.
    pub(super) fn accept_reported_loss(&mut self) {
        self.restart_leadership(self.context.raft.term + TERMS_PER_ACCEPTED_LOSS);
    }

    fn restart_leadership(&mut self, term: u64) {
        self.become_follower(term);
        self.campaign_within(0);
    }

    /// Records the term gaps up to `index`, before the log is truncated there. Older programs cannot read them.
    pub(in crate::replica) fn record_term_gaps(&mut self, index: u64) {
        if self.context.config.pipeline.cluster_version < ProtocolVersion::V8 {
            return;
        }
        let boundaries =
            self.context.raft.store().iter_term_boundaries().take_while(|(_, next)| next.index <= index);
        let gaps = &mut self.rollback_guard.truncated_term_gaps;
        gaps.extend(
            boundaries.filter(|(previous, next)| next.term - previous.term >= SKIPPED_TERM_COUNTS.start),
        );
        gaps.drain(..gaps.len().saturating_sub(MAX_TERM_GAP_COUNT));
    }
}
