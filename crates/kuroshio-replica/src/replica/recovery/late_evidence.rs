//! Reports a loss of commits that the remote watermark shows only after the shard has resumed.
//!
//! Voters that resume without a conclusive read skip terms, so the log can never contain a position of the lost history. If
//! its history has such a *term gap*, a leader reads the watermark before it overwrites it. If the history lacks that position, the
//! status fails until the operator accepts the loss. The shard keeps serving, because it has acknowledged later commits.

use kuroshio_proto::TERMS_PER_ACCEPTED_LOSS;
use rand::Rng;

use crate::entry_log::EntryPosition;
use crate::term_gaps::SKIPPED_TERM_COUNTS;
use crate::{RemoteWatermarkPolicy, Replica};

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
                || !self.context.store.term_gaps.is_empty())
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
        let term = self.context.raft.term;
        if watermark.term > term {
            // That term is a successor's, or a lost history has skipped more terms. A leader in a higher term can tell which.
            let term = watermark.term + self.random.random_range(SKIPPED_TERM_COUNTS);
            return self.restart_leadership(term);
        }
        let has_lost_commits = self.context.lacks_position(watermark)
            && watermark.term / TERMS_PER_ACCEPTED_LOSS == term / TERMS_PER_ACCEPTED_LOSS;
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
}
