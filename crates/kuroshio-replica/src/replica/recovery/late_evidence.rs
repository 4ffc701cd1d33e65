//! Reports a loss of commits that the remote watermark shows only after the shard has resumed.
//!
//! Voters that resume without a conclusive read skip terms, so the log can never contain a position of the lost history. In
//! each term, the host passes a leader each copy of the watermark before it overwrites that. If the history lacks the position, the
//! status fails until the operator accepts the loss. The shard keeps serving, because it has acknowledged later commits.

use kuroshio_proto::TERMS_PER_ACCEPTED_LOSS;
use rand::Rng;

use crate::Replica;
use crate::entry_log::EntryPosition;
use crate::term_gaps::SKIPPED_TERM_COUNTS;

impl Replica {
    /// Returns whether this replica leads a shard that has lost commits without the operator's acceptance.
    pub(in crate::replica) fn has_lost_commits(&self) -> bool {
        self.rollback_guard.loss_report_term == Some(self.context.raft.term) && self.role.is_leader()
    }

    /// Compares the history with one control shard's remote `watermark`. Returns whether this replica leads, and the host may
    /// overwrite that watermark.
    pub fn verify_remote_watermark(&mut self, watermark: EntryPosition) -> bool {
        let term = self.context.raft.term;
        let has_term_gap = term - self.context.raft.store().get_base().term >= SKIPPED_TERM_COUNTS.start
            || !self.context.store.term_gaps.is_empty();
        if !self.role.is_leader() || !has_term_gap {
            return self.role.is_leader();
        }
        if watermark.term > term {
            // That term is a successor's, or a lost history has skipped more terms. A leader in a higher term can tell which.
            let term = watermark.term + self.random.random_range(SKIPPED_TERM_COUNTS);
            self.restart_leadership(term);
            return false;
        }
        let is_lost = self.context.lacks_position(watermark)
            && watermark.term / TERMS_PER_ACCEPTED_LOSS == term / TERMS_PER_ACCEPTED_LOSS;
        if is_lost && self.rollback_guard.loss_report_term.replace(term) != Some(term) {
            tracing::error!(shard = %self.context.config.shard, ?watermark, "the log lacks a committed entry");
        }
        !is_lost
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
