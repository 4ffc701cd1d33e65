//! The recorded outcome of a bundle.

use kuroshio_proto::{CommitReadResult, FailedCheck, MutationResult, Outcome, RangeRead, RejectionReason};

use crate::{ErrorReply, ObjectWriter, ReadReply, ToJson, write_object};

/// An outcome with the result of its commit's read.
pub struct CommitReply<'a> {
    /// The `ranges` of the read.
    pub ranges: &'a [RangeRead],
    /// The outcome.
    pub outcome: &'a Outcome,
    /// `None` if the request had no read.
    pub read: Option<&'a CommitReadResult>,
}

impl ToJson for CommitReply<'_> {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| {
            write_outcome_fields(self.outcome, object);
            match self.read {
                Some(Ok(response)) => object.add_field("read", &ReadReply { ranges: self.ranges, response }),
                Some(Err(error)) => object.add_field("read_error", &ErrorReply::Unknown(error.clone())),
                None => {}
            }
        });
    }
}

impl ToJson for Outcome {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| write_outcome_fields(self, object));
    }
}

fn write_outcome_fields(outcome: &Outcome, object: &mut ObjectWriter) {
    match outcome {
        Outcome::Committed(commit) => {
            object.add_field("status", "committed");
            object.add_field("sequence", &commit.versionstamp.sequence);
            object.add_field("versionstamp", &commit.versionstamp);
            object.add_field("time_ms", &commit.time_ms);
            object.add_field("results", &commit.results);
        }
        Outcome::NotCommitted(rejection) => {
            object.add_field("status", "not_committed");
            object.add_field("sequence", &rejection.sequence);
            object.add_field("time_ms", &rejection.time_ms);
            match rejection.reason {
                RejectionReason::ExpressionFailed(failure) => {
                    object.add_field("reason", "expression_failed");
                    object.add_field("expression", &failure.location.to_string());
                    object.add_serialized_field("error", &failure.error);
                }
                reason => object.add_serialized_field("reason", &reason),
            }
            object.add_optional_field("mutation_index", &rejection.mutation_index);
            if let Some(failure) = rejection.patch_failure {
                object.add_field("patch_index", &failure.patch_index);
                object.add_serialized_field("error", &failure.error);
            }
            object.add_field("failed_checks", &rejection.failed_checks);
        }
    }
    mark_erasure(outcome.is_erased(), object);
}

fn mark_erasure(is_erased: bool, object: &mut ObjectWriter) {
    object.add_optional_field("erased", &is_erased.then_some(true));
}

impl ToJson for MutationResult {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| {
            match self {
                Self::Empty | Self::Erased => {}
                Self::Skipped => object.add_field("skipped", &true),
                Self::Value(value) => object.add_field("value", value),
                Self::Key(key) => object.add_field("key", key),
                Self::Score(score) => object.add_field("score", score),
                Self::Entries(entries) | Self::RemainingEntries(entries) => {
                    object.add_field("entries", entries)
                }
            }
            mark_erasure(self.is_erased(), object);
        });
    }
}

impl ToJson for FailedCheck {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| {
            object.add_field("index", &self.index);
            object.add_field("entry", &self.entry);
            mark_erasure(self.is_erased, object);
        });
    }
}
