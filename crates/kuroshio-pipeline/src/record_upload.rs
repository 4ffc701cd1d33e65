//! Evaluates the [record upload](kuroshio_proto::transfer) with which a restore gives a request id its original outcome.

use kuroshio_proto::transfer::ExportedOutcome;
use kuroshio_proto::{Bundle, Check, Commit, Mutation, Outcome, RejectionReason, Value, Versionstamp};

use crate::evaluator::{Evaluation, Missing, RowSource};
use crate::format::request_record::RequestRecord;
use crate::format::row::Row;

/// Joins the chunks that `bundle` names and holds. It writes no key. If a chunk is absent or the result is malformed, the
/// bundle is rejected, which fails the restore.
pub(crate) fn evaluate_record_upload(
    bundle: &Bundle,
    source: &impl RowSource,
    versionstamp: Versionstamp,
    time_ms: u64,
) -> Result<Evaluation, Missing> {
    let (mut chunks, mut missing) = (Vec::new(), Missing::default());
    for check in &bundle.checks[1..] {
        let Check::Versionstamp { key, .. } = check else { continue };
        match source.get_row(key).map(|row| row.map(Row::get_value)) {
            None | Some(Some(None)) => missing.keys.push((key.clone(), true)),
            Some(value) => chunks.push(value.flatten()),
        }
    }
    if !missing.keys.is_empty() {
        return Err(missing);
    }
    for mutation in &bundle.mutations {
        chunks.push(if let Mutation::Set { value, .. } = mutation { Some(value) } else { None });
    }
    let chunks = chunks
        .into_iter()
        .map(|chunk| if let Value::Bytes(bytes) = chunk? { Some(&bytes[..]) } else { None });
    let exported =
        Option::<Vec<_>>::from_iter(chunks).and_then(|chunks| ExportedOutcome::from_bytes(&chunks.concat()));
    let mut evaluation = Evaluation {
        outcome: Outcome::Committed(Commit { versionstamp, time_ms, results: Vec::new() }),
        write_count: 0,
        size_change_bytes: 0,
        restored_record: exported
            .map(|exported| Box::new(RequestRecord::from_export(exported, versionstamp.sequence))),
    };
    if evaluation.restored_record.is_none() {
        evaluation.reject_bundle(RejectionReason::TypeMismatch, &mut Vec::new());
    }
    Ok(evaluation)
}
