//! The limits on the disk space of request records.
//!
//! A record holds a whole outcome, which can be thousands of times larger than its bundle, and whose size is known only
//! after evaluation. A refusal must precede the stamp. So a stamped bundle counts with the upper bound of its record
//! until it is evaluated. A request that only this bound or speculative records would exclude waits, and a refusal
//! depends on committed records alone. The limit of UUIDv7s is therefore exceeded by one record at most. The margin of the size quota
//! is never exceeded: a request is refused unless its record fits with 66 KiB of entries, and a larger one that does not fit becomes
//! `QuotaExceeded`.

use kuroshio_proto::{
    Bundle, DatabaseSettings, LoweredBundle, MAX_ELEMENT_BYTES, RequestId, SpaceEffect, codec,
};
use kuroshio_state::format::descriptor::Contents;
use kuroshio_state::format::recorded_reply::measure_result_keys;
use kuroshio_state::format::request_record::get_charged_bytes;
use kuroshio_state::format::row_bounds::RowBounds;

use crate::evaluator::Evaluation;
use crate::requests::Request;
use crate::sequencer::Refusal;

/// Request records may exceed the size quota by this fraction of it, and at least by `MIN_RECORD_MARGIN_BYTES`, so that
/// a bundle at the quota gets a final rejection. Removals and cancellations have a second such margin.
const RECORD_MARGIN_DIVISOR: u64 = 16;
const MIN_RECORD_MARGIN_BYTES: u64 = 1 << 20;
/// A claim must precede the deletion that frees an entry's space, and lengthens its key. So relocations may use half of the
/// margin of removals, which other bundles cannot fill. The other half remains for the acknowledgments.
const RELOCATION_HALF_MARGIN_COUNT: u64 = 3;
/// An upper bound of a record without results and failed checks.
const MAX_EMPTY_RECORD_BYTES: usize = 256;
/// The variant indexes of `Ok` and `Response::Outcome`, which precede a recorded outcome.
const REPLY_TAG_BYTES: usize = 2;
/// The size up to which the record of a stamped request always fits in the margin. It covers one result with 66 KiB of entries.
const GUARANTEED_RECORD_BYTES: u64 = (MAX_EMPTY_RECORD_BYTES + (66 << 10) + 2 * MAX_ELEMENT_BYTES) as u64;

/// The space that the records of a database occupy, or soon may.
pub(crate) struct RecordUsage<'a> {
    pub committed: &'a Contents,
    pub evaluated: &'a Contents,
    pub evaluated_sequence: u64,
    /// The sum of [`compute_max_record_bytes`] over the stamped requests that `evaluated` lacks.
    pub reserved_bytes: u64,
    /// The same sum of [`compute_max_row_bytes`]. These rows may take the free space below the size quota.
    pub reserved_row_bytes: u64,
    /// The bounds after all stamped requests.
    pub row_bounds: RowBounds,
}

impl RecordUsage<'_> {
    /// Returns whether a request can be stamped at `time_ms`, or has to wait for earlier ones. `bundle` is `None` for a
    /// cancellation.
    pub fn has_capacity(
        &self,
        id: &RequestId,
        bundle: Option<&Bundle>,
        max_record_bytes: u64,
        settings: &DatabaseSettings,
        time_ms: u64,
    ) -> Result<bool, Refusal> {
        let check_limits = |contents, reserved_bytes: u64, reserved_row_bytes: u64| {
            if get_charged_bytes(id, time_ms).is_some() {
                let record_bytes = max_record_bytes.min(GUARANTEED_RECORD_BYTES);
                let added_bytes = reserved_bytes + reserved_row_bytes + record_bytes;
                check_size_margin(
                    count_size_half_margins(bundle),
                    settings.max_size_bytes,
                    contents,
                    added_bytes,
                )?;
            }
            match id {
                RequestId::Timed(_) => {
                    check_timed_limit(bundle, settings.get_max_request_bytes(), contents, reserved_bytes)
                }
                RequestId::Permanent(_) => Ok(()),
            }
        };
        if check_limits(self.evaluated, self.reserved_bytes, self.reserved_row_bytes).is_ok() {
            return Ok(true);
        }
        check_limits(self.committed, 0, 0).map(|()| false)
    }
}

/// Returns the number of half margins above the size quota that the record of a request may use.
fn count_size_half_margins(bundle: Option<&Bundle>) -> u64 {
    match bundle.map(Bundle::get_space_effect) {
        None | Some(SpaceEffect::Deletes | SpaceEffect::Consumes) => 4,
        Some(SpaceEffect::Relocates) => RELOCATION_HALF_MARGIN_COUNT,
        Some(SpaceEffect::Grows) => 2,
    }
}

/// Fails if `added_bytes` more would grow the database beyond `half_margin_count` half margins above `max_size_bytes`.
fn check_size_margin(
    half_margin_count: u64,
    max_size_bytes: u64,
    contents: &Contents,
    added_bytes: u64,
) -> Result<(), Refusal> {
    let free_bytes = max_size_bytes.saturating_sub(contents.size_bytes);
    let growth_bytes = contents.get_excess_growth_bytes(max_size_bytes);
    let margin_bytes = (max_size_bytes / RECORD_MARGIN_DIVISOR).max(MIN_RECORD_MARGIN_BYTES);
    if growth_bytes + added_bytes.saturating_sub(free_bytes) > half_margin_count * margin_bytes / 2 {
        return Err(Refusal::RequestIdQuotaExceeded { growth_bytes, max_size_bytes });
    }
    Ok(())
}

/// Returns whether the rows of `evaluation` would grow the database beyond `max_size_bytes`. If only its relocations grow it,
/// their margin is the limit.
pub(crate) fn exceeds_size_quota(evaluation: &Evaluation, max_size_bytes: u64, contents: &Contents) -> bool {
    let Ok(growth_bytes @ 1..) = u64::try_from(evaluation.size_change_bytes) else { return false };
    contents.size_bytes + growth_bytes > max_size_bytes
        && (evaluation.size_change_bytes > evaluation.relocation_bytes
            || check_size_margin(RELOCATION_HALF_MARGIN_COUNT, max_size_bytes, contents, growth_bytes)
                .is_err())
}

/// Returns whether `evaluation` would grow the database beyond the margin of `bundle`. Its record counts `charged_bytes`
/// besides the outcome.
pub(crate) fn exceeds_size_margin(
    bundle: &Bundle,
    evaluation: &Evaluation,
    charged_bytes: usize,
    max_size_bytes: u64,
    contents: &Contents,
) -> bool {
    let record_bytes = charged_bytes
        + measure_result_keys(
            LoweredBundle { bundle, replacements: &evaluation.replacements },
            &evaluation.outcome,
        )
        + REPLY_TAG_BYTES
        + codec::measure_encoding(&evaluation.outcome);
    let growth_bytes = (record_bytes as u64).saturating_add_signed(evaluation.size_change_bytes);
    growth_bytes > 0
        && check_size_margin(count_size_half_margins(Some(bundle)), max_size_bytes, contents, growth_bytes)
            .is_err()
}

/// Returns the number of half margins beyond the limit of UUIDv7s that a request may use. Removals have one margin, and
/// relocations half of it. Their outcomes can hold values too, so cancellations and unconditional deletions have a second
/// margin to themselves.
fn count_timed_half_margins(bundle: Option<&Bundle>) -> u64 {
    let Some(bundle) = bundle else { return 4 };
    match bundle.get_space_effect() {
        SpaceEffect::Deletes if bundle.checks.is_empty() => 4,
        SpaceEffect::Deletes | SpaceEffect::Consumes => 2,
        SpaceEffect::Relocates => 1,
        SpaceEffect::Grows => 0,
    }
}

/// Limits the records of UUIDv7s. Each margin is half the limit.
fn check_timed_limit(
    bundle: Option<&Bundle>,
    max_request_bytes: u64,
    contents: &Contents,
    reserved_bytes: u64,
) -> Result<(), Refusal> {
    let records = &contents.timed_records;
    let charged_bytes = records.get_charged_bytes(max_request_bytes) + reserved_bytes;
    let Some(excess_bytes) = charged_bytes.checked_sub(max_request_bytes) else { return Ok(()) };
    if excess_bytes >= count_timed_half_margins(bundle) * (max_request_bytes / 2) / 2 {
        return Err(Refusal::RequestBytesExceeded { request_bytes: records.size_bytes, max_request_bytes });
    }
    Ok(())
}

/// Returns an upper bound of the record of `bundle`, or of a cancellation, if it meets rows within `row_bounds`.
pub(crate) fn compute_max_record_bytes(bundle: Option<&Bundle>, row_bounds: RowBounds) -> u64 {
    let entry_bytes = row_bounds.key_bytes + row_bounds.value_bytes;
    let content_bytes = bundle.map_or(0, |bundle| bundle.compute_max_outcome_bytes(entry_bytes));
    (MAX_EMPTY_RECORD_BYTES + content_bytes) as u64
}

/// Returns an upper bound of the size by which the rows of `request` grow its database.
pub(crate) fn compute_max_row_bytes(request: &Request) -> u64 {
    (request.cost_bytes + request.get_bundle().map_or(0, Bundle::compute_max_growth_bytes)) as u64
}
