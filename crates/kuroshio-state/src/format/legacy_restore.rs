//! The request records of databases that releases up to `08ba9a9b` restored.
//!
//! Those releases recorded the outcome of a [substitute](kuroshio_proto::Bundle::is_substitute) under each restored id. Only
//! its status is that of the original request. Neither the load's id, on which the substitute's hash depends, nor its last
//! sequence number is stored. So every record with such an outcome counts as a substitute's, unless its reply has a prefix or a
//! retry matches its hash.

use kuroshio_proto::transfer::{ExportedOutcome, FIRST_RELEASE_RESTORE_SEQUENCES, RequestStatus};
use kuroshio_proto::{BundleHash, FailedCheck, OperationResult, Outcome, Response, codec};

use super::descriptor::Header;
use super::request_record::RequestRecord;

/// The first release started a restore this far above its backup, and no release started one lower.
const FIRST_RELEASE_RESTORE_GAP: u64 = *FIRST_RELEASE_RESTORE_SEQUENCES.start();
/// Exceeds the size of a substitute's reply.
const MAX_SUBSTITUTE_REPLY_BYTES: usize = 64;

impl Header {
    pub fn may_be_restored(&self) -> bool {
        self.settings.initial_sequence >= FIRST_RELEASE_RESTORE_GAP
    }

    pub fn may_have_substitute_records(&self) -> bool {
        self.creation_time_ms == 0 && self.may_be_restored()
    }

    /// Returns whether the database may include the bundle `sequence` of a deleted database of its name without a record
    /// of its own. A restore by the first release wrote none for a UUIDv7 that the deleted database had recorded.
    pub fn may_include_deleted_bundle(&self, sequence: u64) -> bool {
        let initial_sequence = self.settings.initial_sequence;
        sequence + FIRST_RELEASE_RESTORE_GAP <= initial_sequence
            && (self.creation_time_ms == 0 || FIRST_RELEASE_RESTORE_SEQUENCES.contains(&initial_sequence))
    }
}

/// Returns the status that `outcome` stands for, if a substitute can have that outcome.
pub fn find_substitute_status(outcome: &Outcome) -> Option<RequestStatus> {
    match outcome {
        Outcome::Committed(commit) => commit.results.is_empty().then_some(RequestStatus::Committed),
        Outcome::NotCommitted(rejection) => {
            matches!(rejection.failed_checks[..], [FailedCheck { index: 1, entry: None, is_erased: false }])
                .then_some(RequestStatus::NotCommitted)
        }
    }
}

/// Returns the status and the sequence number of a recorded `reply` that has no prefix and may be a substitute's.
pub fn parse_substitute_status(reply: &[u8]) -> Option<(RequestStatus, u64)> {
    if reply.len() > MAX_SUBSTITUTE_REPLY_BYTES {
        return None;
    }
    let Ok(Ok(Response::Outcome(outcome))) = codec::decode::<OperationResult>(reply) else { return None };
    Some((find_substitute_status(&outcome)?, outcome.get_sequence()))
}

impl RequestRecord {
    /// Keeps only the status of a record that may be a substitute's, unless it is that of the bundle with `retry_hash`.
    pub fn hide_substitute(self, retry_hash: Option<BundleHash>) -> Self {
        match parse_substitute_status(&self.reply).filter(|_| retry_hash != self.bundle_hash) {
            Some((status, sequence)) => Self::from_export(ExportedOutcome::Status(status), sequence),
            None => self,
        }
    }
}
