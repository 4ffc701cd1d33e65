//! Evaluates the [record upload](kuroshio_proto::transfer) with which a restore gives a request id its original outcome.
//!
//! It writes no key. If a chunk is absent or repeated, or the result is no valid outcome, the bundle is rejected, which fails the
//! restore. The failed checks of release `08ba9a9b` and earlier could return 26 MB, which is also all that an upload can join.

use bytes::Bytes;
use itertools::Itertools;
use kuroshio_proto::transfer::ExportedOutcome;
use kuroshio_proto::{
    Bundle, Check, Commit, Key, Mutation, Outcome, ProtocolVersion, RejectionReason, Value, Versionstamp,
};
use kuroshio_state::format::request_record::RequestRecord;
use kuroshio_state::format::row::Row;

use crate::evaluator::{Evaluation, Missing, RowSource};

/// The record of an upload, or `None` if it is malformed.
pub(crate) type UploadedRecord = Option<Box<RequestRecord>>;

fn iter_chunk_keys(bundle: &Bundle) -> impl Iterator<Item = &Key> {
    bundle.checks[1..]
        .iter()
        .filter_map(|check| if let Check::Versionstamp { key, .. } = check { Some(key) } else { None })
}

/// Names the chunks of `bundle` that `source` lacks, or whose values it lacks if `needs_values`.
fn require_chunks(bundle: &Bundle, source: &impl RowSource, needs_values: bool) -> Result<(), Missing> {
    let is_missing =
        |key: &&Key| source.get_row(key).is_none_or(|row| needs_values && row.is_some_and(Row::is_omitted));
    let keys =
        Vec::from_iter(iter_chunk_keys(bundle).filter(is_missing).map(|key| (key.clone(), needs_values)));
    if keys.is_empty() { Ok(()) } else { Err(Missing { keys, ranges: Vec::new() }) }
}

/// Returns an upper bound of the joined chunks, for which it needs no stored value, or `None` if a chunk is repeated.
pub(crate) fn measure_chunks(bundle: &Bundle, source: &impl RowSource) -> Result<Option<usize>, Missing> {
    if !iter_chunk_keys(bundle).all_unique() {
        return Ok(None);
    }
    require_chunks(bundle, source, false)?;
    let rows = iter_chunk_keys(bundle).filter_map(|key| source.get_row(key)?);
    let request_sizes = bundle.iter_footprints().map(|footprint| footprint.request_bytes);
    Ok(Some(rows.map(Row::get_value_bytes).chain(request_sizes).sum()))
}

/// Returns the chunks that `bundle` names and holds, or `None` if one is absent or has another type.
pub(crate) fn list_chunks(bundle: &Bundle, source: &impl RowSource) -> Result<Option<Vec<Bytes>>, Missing> {
    require_chunks(bundle, source, true)?;
    let stored_values = iter_chunk_keys(bundle).map(|key| source.get_row(key)??.get_value());
    let own_values = (bundle.mutations.iter())
        .map(|mutation| if let Mutation::Set { value, .. } = mutation { Some(value) } else { None });
    let values = stored_values.chain(own_values);
    Ok(values
        .map(|value| if let Value::Bytes(bytes) = value? { Some(bytes.clone()) } else { None })
        .collect())
}

/// Returns the record that the upload at `sequence` writes. Every replica must be able to read it.
pub(crate) fn decode_chunks(
    chunks: Vec<Bytes>,
    sequence: u64,
    cluster_version: ProtocolVersion,
) -> UploadedRecord {
    let exported = ExportedOutcome::from_bytes(&chunks.concat())?;
    (exported.get_required_version() <= cluster_version)
        .then(|| Box::new(RequestRecord::from_export(exported, sequence)))
}

pub(crate) fn build_upload_evaluation(
    record: UploadedRecord,
    versionstamp: Versionstamp,
    time_ms: u64,
) -> Evaluation {
    let mut evaluation = Evaluation {
        outcome: Outcome::Committed(Commit { versionstamp, time_ms, results: Vec::new() }),
        write_count: 0,
        size_change_bytes: 0,
        relocation_bytes: 0,
        purged_lease_ranges: Vec::new(),
        restored_record: record,
        replacements: Vec::new(),
    };
    if evaluation.restored_record.is_none() {
        evaluation.reject_bundle(RejectionReason::TypeMismatch, &mut Vec::new());
    }
    evaluation
}
