//! Conversions of outcomes.

use kuroshio_proto::{
    Commit, Entry, ExpressionError, ExpressionFailure, FailedCheck, InvalidRequest, Key, MutationResult,
    Outcome, OutcomeReply, PatchError, PatchFailure, Rejection, RejectionReason, RequestError, Versionstamp,
};

use crate::v1::{self, mutation_result::Kind, outcome::Status};
use crate::value::encode_versionstamp;
use crate::{convert_list, parse_list, require_field};

convert_enumeration!(RejectionReason {
    CheckFailed,
    Cancelled,
    TypeMismatch,
    Overflow,
    OutOfBounds,
    TooFewEntries,
    QuotaExceeded,
    ResultTooLarge,
    KeyExists,
    PatchFailed,
    ; ExpressionFailed,
});

convert_enumeration!(ExpressionError {
    WrongType,
    NoSuchField,
    Overflow,
    DivisionByZero,
    TooLarge,
    InvalidOperand,
});

convert_enumeration! {
    PatchError { MissingKey, MissingPath, TestFailed, OutOfBounds, NotANumber, }
}

impl From<Rejection> for v1::NotCommitted {
    fn from(rejection: Rejection) -> Self {
        let mut message = Self {
            reason: v1::RejectionReason::from(rejection.reason).into(),
            mutation_index: rejection.mutation_index,
            failed_checks: convert_list(rejection.failed_checks),
            ..Self::default()
        };
        if let RejectionReason::ExpressionFailed(ExpressionFailure { location, error }) = rejection.reason {
            message.expression = location.to_string();
            message.set_expression_error(error.into());
        }
        if let Some(PatchFailure { patch_index, error }) = rejection.patch_failure {
            message.patch_index = patch_index;
            message.set_patch_error(error.into());
        }
        message
    }
}

fn parse_reason(rejection: &v1::NotCommitted) -> Result<RejectionReason, InvalidRequest> {
    match rejection.reason() {
        v1::RejectionReason::ExpressionFailed => Ok(RejectionReason::ExpressionFailed(ExpressionFailure {
            location: rejection.expression.parse()?,
            error: require_field(rejection.expression_error().convert_to_model(), "expression_error")?,
        })),
        reason => require_field(reason.convert_to_model(), "reason"),
    }
}

impl From<Outcome> for v1::Outcome {
    fn from(outcome: Outcome) -> Self {
        let (sequence, time_ms, erased) =
            (outcome.get_sequence(), outcome.get_time_ms(), outcome.is_erased());
        let status = match outcome {
            Outcome::Committed(commit) => Status::Committed(v1::Committed {
                versionstamp: encode_versionstamp(commit.versionstamp),
                results: convert_list(commit.results),
            }),
            Outcome::NotCommitted(rejection) => Status::NotCommitted(rejection.into()),
        };
        Self { sequence, time_ms, status: Some(status), read: None, read_error: None, erased }
    }
}

impl From<OutcomeReply> for v1::Outcome {
    fn from(OutcomeReply { outcome, read }: OutcomeReply) -> Self {
        match read {
            None => outcome.into(),
            Some(Ok(response)) => Self { read: Some(Box::new(response.into())), ..outcome.into() },
            Some(Err(error)) => {
                Self { read_error: Some(Box::new(RequestError::from(error).into())), ..outcome.into() }
            }
        }
    }
}

impl TryFrom<v1::Outcome> for OutcomeReply {
    type Error = InvalidRequest;

    fn try_from(mut outcome: v1::Outcome) -> Result<Self, InvalidRequest> {
        let read = match outcome.read_error.take() {
            Some(error) => Some(Err(RequestError::from(*error).into_unknown())),
            None => outcome.read.take().map(|response| (*response).try_into()).transpose()?.map(Ok),
        };
        Ok(Self { outcome: outcome.try_into()?, read })
    }
}

impl TryFrom<v1::Outcome> for Outcome {
    type Error = InvalidRequest;

    fn try_from(outcome: v1::Outcome) -> Result<Self, InvalidRequest> {
        Ok(match require_field(outcome.status, "status")? {
            Status::Committed(commit) => Self::Committed(Commit {
                versionstamp: Versionstamp::from_bytes(&commit.versionstamp)?,
                time_ms: outcome.time_ms,
                results: parse_list(commit.results, "results", MutationResult::try_from)?,
            }),
            Status::NotCommitted(rejection) => Self::NotCommitted(Rejection {
                sequence: outcome.sequence,
                time_ms: outcome.time_ms,
                reason: parse_reason(&rejection)?,
                mutation_index: rejection.mutation_index,
                patch_failure: (rejection.patch_error().convert_to_model())
                    .map(|error| PatchFailure { patch_index: rejection.patch_index, error }),
                failed_checks: parse_list(rejection.failed_checks, "failed_checks", |check| {
                    Ok(FailedCheck {
                        index: check.index,
                        entry: check.entry.map(Entry::try_from).transpose()?,
                        is_erased: check.erased,
                    })
                })?,
            }),
        })
    }
}

impl From<FailedCheck> for v1::FailedCheck {
    fn from(check: FailedCheck) -> Self {
        Self { index: check.index, entry: check.entry.map(Into::into), erased: check.is_erased }
    }
}

impl From<MutationResult> for v1::MutationResult {
    fn from(result: MutationResult) -> Self {
        let erased = result.is_erased();
        let kind = match result {
            MutationResult::Empty | MutationResult::Erased => None,
            MutationResult::Skipped => Some(Kind::Skipped(v1::Empty {})),
            MutationResult::Score(score) => Some(Kind::Score(score)),
            MutationResult::Value(value) => Some(Kind::Value(value.into())),
            MutationResult::Key(key) => Some(Kind::Key(key.0)),
            MutationResult::Entries(entries) | MutationResult::RemainingEntries(entries) => {
                Some(Kind::Entries(v1::EntryList { entries: convert_list(entries) }))
            }
        };
        Self { kind, erased }
    }
}

impl TryFrom<v1::MutationResult> for MutationResult {
    type Error = InvalidRequest;

    fn try_from(result: v1::MutationResult) -> Result<Self, InvalidRequest> {
        Ok(match result.kind {
            None if result.erased => Self::Erased,
            None => Self::Empty,
            Some(Kind::Skipped(_)) => Self::Skipped,
            Some(Kind::Score(score)) => Self::Score(score),
            Some(Kind::Value(value)) => Self::Value(value.try_into()?),
            Some(Kind::Key(key)) => Self::Key(Key(key)),
            Some(Kind::Entries(list)) => {
                let entries = parse_list(list.entries, "entries", Entry::try_from)?;
                if result.erased { Self::RemainingEntries(entries) } else { Self::Entries(entries) }
            }
        })
    }
}
