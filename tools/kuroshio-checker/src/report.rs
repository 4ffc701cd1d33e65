//! The results of a check.

use std::collections::BTreeMap;

/// The promise that a history breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ViolationKind {
    /// A call that started after another had ended is ordered before it: a stale read, or a lost commit.
    RealTimeOrder,
    /// A sequence number belongs to no request and is not an expiry, or is missing from the feed.
    SequenceGap,
    /// Two requests received the same sequence number.
    SequenceReuse,
    /// Two answers for one request id differ, or an id was refused without cause.
    UnstableOutcome,
    /// A change that no request explains: a bundle applied twice, or applied despite `not_committed`.
    UnexplainedEffect,
    /// An outcome differs from the model's.
    WrongOutcome,
    /// An outcome shows an erased value, or lacks one that no erasure covers.
    WrongErasure,
    /// A read differs from the model's state at its sequence number.
    WrongRead,
    /// A feed page is malformed, or an event differs from the model's or from another copy.
    WrongFeed,
    /// A commit time decreased, or lies outside the [`ClockBounds`](crate::ClockBounds).
    CommitTime,
    /// A TTL counts from before its request was sent, or a key became absent before its deadline.
    EarlyExpiry,
    /// An answer has the wrong type, or contradicts the validity of its request.
    WrongResponse,
    /// A restored database differs from the model's state at the restored sequence number.
    WrongRestore,
    /// The history lacks its final read. See [`History::plan_closing_operations`](crate::History).
    IncompleteHistory,
}

/// The first contradiction found in a history.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{kind:?}: {message}")]
pub struct Violation {
    /// The broken promise.
    pub kind: ViolationKind,
    /// The calls and values that contradict each other.
    pub message: String,
}

/// Returns a [`Violation`] of `$kind` from the enclosing function unless `$condition` holds.
macro_rules! require {
    ($condition:expr, $kind:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::report::build_violation!($kind, $($message)+));
        }
    };
}

macro_rules! build_violation {
    ($kind:ident, $($message:tt)+) => {
        $crate::Violation { kind: $crate::ViolationKind::$kind, message: format!($($message)+) }
    };
}

pub(crate) use {build_violation, require};

/// What a history without a violation contained. It shows whether a workload exercised each promise.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Summary {
    /// All calls.
    pub call_count: u64,
    /// Calls without a final answer.
    pub unknown_call_count: u64,
    /// Request ids that committed.
    pub committed_count: u64,
    /// Request ids that were rejected, by the name of the reason.
    pub rejection_counts: BTreeMap<String, u64>,
    /// Outcomes that were compared with an earlier answer for the same request id.
    pub repeated_outcome_count: u64,
    /// Answers that lacked an erased value.
    pub erased_outcome_count: u64,
    /// Request ids for which no call returned an outcome.
    pub unresolved_count: u64,
    /// Reads that were compared with the model.
    pub read_count: u64,
    /// Feed events that were compared, every copy included.
    pub feed_event_count: u64,
    /// Sequence numbers that the server took to expire keys.
    pub system_bundle_count: u64,
    /// Changes of the term between consecutive versionstamps, that is, failovers under load.
    pub term_change_count: u64,
}

impl Summary {
    /// Adds the counts of `other`.
    pub fn merge_counts(&mut self, other: &Self) {
        self.call_count += other.call_count;
        self.unknown_call_count += other.unknown_call_count;
        self.committed_count += other.committed_count;
        for (reason, count) in &other.rejection_counts {
            *self.rejection_counts.entry(reason.clone()).or_default() += count;
        }
        self.repeated_outcome_count += other.repeated_outcome_count;
        self.erased_outcome_count += other.erased_outcome_count;
        self.unresolved_count += other.unresolved_count;
        self.read_count += other.read_count;
        self.feed_event_count += other.feed_event_count;
        self.system_bundle_count += other.system_bundle_count;
        self.term_change_count += other.term_change_count;
    }
}
