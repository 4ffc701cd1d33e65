//! The final, durable outcome of a bundle.

use serde::{Deserialize, Serialize, Serializer};

use crate::{Entry, ExpressionFailure, Key, Value, Versionstamp};

/// The recorded result of a sequenced bundle. Every retry returns an equal outcome, unless it [is erased](Self::is_erased).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The mutations applied.
    Committed(Commit),
    /// Nothing applied, and no copy of the request can ever commit.
    NotCommitted(Rejection),
}

impl Outcome {
    /// Returns the sequence number that the bundle took.
    pub fn get_sequence(&self) -> u64 {
        match self {
            Self::Committed(commit) => commit.versionstamp.sequence,
            Self::NotCommitted(rejection) => rejection.sequence,
        }
    }

    /// Returns the commit time at which the bundle was evaluated.
    pub fn get_time_ms(&self) -> u64 {
        match self {
            Self::Committed(commit) => commit.time_ms,
            Self::NotCommitted(rejection) => rejection.time_ms,
        }
    }
}

/// The details of a committed bundle.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The version of every key that the bundle wrote. It includes the sequence number.
    pub versionstamp: Versionstamp,
    /// The commit time.
    pub time_ms: u64,
    /// One element per mutation.
    pub results: Vec<MutationResult>,
}

/// The value that a mutation returns.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MutationResult {
    /// A set or a deletion returns nothing.
    Empty,
    /// The new value of a counter, or the value of a return.
    Value(Value),
    /// The key that a push created.
    Key(Key),
    /// The entries that a pop removed, as they were before the removal, or those that a claim leased.
    Entries(Vec<Entry>),
    /// The resulting score of a member.
    Score(i64),
    /// Replaces a counter, a returned value or a score that was erased.
    Erased,
    /// Replaces `Entries` of which some were erased, and holds the others.
    RemainingEntries(Vec<Entry>),
    /// The condition of the mutation was false.
    Skipped,
}

/// The details of a bundle that took a sequence number and had no effect.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(from = "(u64, u64, RejectionReason, RejectedMutation, Vec<FailedCheck>)")]
pub struct Rejection {
    /// The sequence number.
    pub sequence: u64,
    /// The commit time.
    pub time_ms: u64,
    /// The cause.
    pub reason: RejectionReason,
    /// The mutation that caused the rejection, if one did.
    pub mutation_index: Option<u32>,
    /// Every failed check, in index order.
    pub failed_checks: Vec<FailedCheck>,
    /// The details of [`RejectionReason::PatchFailed`]. An outcome from before cluster version 9 lacks them.
    pub patch_failure: Option<PatchFailure>,
}

/// The stored form of [`Rejection::mutation_index`] and [`Rejection::patch_failure`]. Its first two variants are encoded
/// like an `Option`.
#[derive(Serialize, Deserialize)]
enum RejectedMutation {
    None,
    Index(u32),
    Patch(u32, PatchFailure),
}

impl Serialize for Rejection {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mutation = match (self.mutation_index, self.patch_failure) {
            (None, _) => RejectedMutation::None,
            (Some(index), None) => RejectedMutation::Index(index),
            (Some(index), Some(failure)) => RejectedMutation::Patch(index, failure),
        };
        (self.sequence, self.time_ms, self.reason, mutation, &self.failed_checks).serialize(serializer)
    }
}

impl From<(u64, u64, RejectionReason, RejectedMutation, Vec<FailedCheck>)> for Rejection {
    fn from(fields: (u64, u64, RejectionReason, RejectedMutation, Vec<FailedCheck>)) -> Self {
        let (sequence, time_ms, reason, mutation, failed_checks) = fields;
        let (mutation_index, patch_failure) = match mutation {
            RejectedMutation::None => (None, None),
            RejectedMutation::Index(index) => (Some(index), None),
            RejectedMutation::Patch(index, failure) => (Some(index), Some(failure)),
        };
        Self { sequence, time_ms, reason, mutation_index, failed_checks, patch_failure }
    }
}

/// The operation at which a patch has failed, and the cause. It holds no stored data.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PatchFailure {
    /// The index of the operation. It is 0 with [`PatchError::MissingKey`].
    pub patch_index: u32,
    /// The cause.
    pub error: PatchError,
}

/// The cause of a [`PatchFailure`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PatchError {
    /// The key is absent.
    MissingKey,
    /// The document lacks `path` or `from`, or the parent of an added value. A move into its own source has this cause too.
    MissingPath,
    /// A test found another value.
    TestFailed,
    /// An increment left its bounds.
    OutOfBounds,
    /// An increment found no number, or one with too many digits.
    NotANumber,
}

/// The cause of a rejection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RejectionReason {
    /// At least one check failed.
    CheckFailed,
    /// A cancellation was sequenced before any copy of the bundle.
    Cancelled,
    /// A counter operation or a patch met a value of another type, or a mutation met or would leave a damaged ranked set.
    TypeMismatch,
    /// An addition left the signed 64-bit range.
    Overflow,
    /// An addition left its bounds.
    OutOfBounds,
    /// A pop found fewer entries than `min_count`.
    TooFewEntries,
    /// The bundle would grow a database that is at its size quota.
    QuotaExceeded,
    /// The bundle visits, writes, returns or patches too much, or a moved key or patched value exceeds its limit.
    ResultTooLarge,
    /// A pop with `into`, a push or a versionstamped set would overwrite a live key.
    KeyExists,
    /// A patch met a missing key or path, a failed test or a bound.
    PatchFailed,
    /// An expression has no value.
    ExpressionFailed(ExpressionFailure),
}

/// A check that did not hold.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(from = "(u32, CheckedEntry<Entry>)")]
pub struct FailedCheck {
    /// The index in `Bundle::checks`.
    pub index: u32,
    /// The current entry of the checked key. It is `None` for an absent key, for a range or an expression, and if it `is_erased`.
    pub entry: Option<Entry>,
    /// Whether the key had an entry, which an erasure has removed.
    pub is_erased: bool,
}

/// The stored form of [`FailedCheck::entry`]. Its first two variants are encoded like an `Option`.
#[derive(Serialize, Deserialize)]
enum CheckedEntry<E> {
    Absent,
    Present(E),
    Erased,
}

impl Serialize for FailedCheck {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entry = match &self.entry {
            Some(entry) => CheckedEntry::Present(entry),
            None if self.is_erased => CheckedEntry::Erased,
            None => CheckedEntry::Absent,
        };
        (self.index, entry).serialize(serializer)
    }
}

impl From<(u32, CheckedEntry<Entry>)> for FailedCheck {
    fn from((index, entry): (u32, CheckedEntry<Entry>)) -> Self {
        let is_erased = matches!(entry, CheckedEntry::Erased);
        Self {
            index,
            entry: if let CheckedEntry::Present(entry) = entry { Some(entry) } else { None },
            is_erased,
        }
    }
}
