//! The life of a batch: fetch, resolve, commit and apply.
//!
//! Many batches fetch their keys at once. They are resolved in sequence order against the overlay, without
//! waiting for earlier ones to be durable. Resolving ends a batch early if its output is large, if a bundle
//! needs a further fetch or if the database has used its slice; the remainder becomes the next batch.
//!
//! Computed keys and those of a score follow from other rows, so a batch with them fetches in further rounds, until it lacks none.
//!
//! After thousands of bundles that found all their keys in memory, a batch is resolved without a pass that pins its keys.
//! That pass follows at its first missing key.

use bytes::Bytes;
use kuroshio_admission::{DiskPriority, release_bytes};
use kuroshio_proto::limits::{MAX_KEY_BYTES, MAX_OUTPUT_BYTES, MAX_RANGE_KEY_COUNT};
use kuroshio_proto::{
    LoweredBundle, Mutation, Outcome, ProtocolVersion, RejectionReason, RequestId, Response, UnknownReason,
    Versionstamp,
};
use kuroshio_state::export::LoggedBatch;
use kuroshio_state::format::buffers::Buffer;
use kuroshio_state::format::descriptor::{Contents, Descriptor, Header, TimedRecords, select_earliest};
use kuroshio_state::format::entry::{BatchKind, DatabasePosition, append_write};
use kuroshio_state::format::layout::Section;
use kuroshio_state::format::request_record::{RequestRecord, get_charged_bytes};
use kuroshio_state::format::row_bounds::RowBounds;
use kuroshio_state::result_meter::encode_result;
use kuroshio_state::work::{MAX_BUNDLE_WORK_NS, OPERATION_NS, estimate_copy_ns};
use kuroshio_storage::StorageError;

use super::Database;
use super::expansion::MAX_RANGE_WRITE_BYTES;
use super::fetches::MIN_ROUND_BYTES;
use super::purges::{begin_background_ranges, index_writes};
use super::score_prefetch::ScorePrefetch;
use super::uploads::UploadJob;
use crate::context::{Context, derive_epoch_id};
use crate::disk_share::DiskCharge;
use crate::evaluator::{Access, Evaluation, Missing, ScanWork, Work};
use crate::gate::{Query, encode_request_id_expired, encode_unknown};
use crate::maintenance::{EXPIRY_BUNDLE_KEY_COUNT, ExpiryGrant, Floors, compute_expiry_delay_ms};
use crate::overlay::Overlay;
use crate::quorum_time::BatchTime;
use crate::record_limit::{RecordUsage, exceeds_size_margin, exceeds_size_quota};
use crate::record_upload::build_upload_evaluation;
use crate::requests::RequestIndex;
use crate::resolved_batch::{ResolvedBatch, append_deadline_removal, append_deadline_writes};
use crate::sequencer::{FinalEffect, GatedOutput, Input, Refusal, SequencedBatch, StampedWork};
use crate::writer::EncodedBatch;

/// While a database has this many grants queued, further range deletions leave their expired keys in the store.
const MAX_EXPIRY_GRANT_COUNT: usize = 256;

/// The bundles whose slots are prefetched together. Those of a whole batch would be cold again before their use.
const PREFETCH_GROUP_BUNDLE_COUNT: usize = 32;

/// A stamped batch that is not completely evaluated.
pub(super) struct UnresolvedBatch {
    pub header: Header,
    time: BatchTime,
    earliest_deadline_ms: Option<u64>,
    bundles: Vec<StampedWork>,
    final_effect: FinalEffect,
    outputs: Vec<GatedOutput>,
    max_record_bytes: u64,
    max_row_bytes: u64,
    row_bounds: RowBounds,
    disk_charge: DiskCharge,
    next_index: usize,
    /// Whether its keys were pinned and fetched. If not, it is the only unresolved batch.
    is_pinned: bool,
    scores: ScorePrefetch,
    pub unfinished_task_count: usize,
    /// The applied sequence number when the unfinished range fetches took their snapshot.
    pub snapshot_sequence: Option<u64>,
    /// The rows of the unfinished fetches stay in memory until this number is applied.
    pub pinned_sequence: u64,
    /// The memory of the rows that are pinned until `pinned_sequence`.
    pub fetched_bytes: usize,
    /// The memory of the rows of the first round of fetches, once a bundle has needed another.
    prefetched_bytes: usize,
    pub fetched_range_count: usize,
}

/// A batch in a Raft entry that is not applied yet.
pub(super) struct EvaluatedBatch {
    pub descriptor: Descriptor,
    /// Empty if the batch has no feed event, and until it is encoded.
    pub feed_record: Bytes,
    pub floors: Floors,
    /// Set once the batch is encoded, if the database has a move log.
    pub logged_batch: Option<Box<LoggedBatch>>,
    bundle_count: u64,
    size_bytes: usize,
    fetched_bytes: usize,
    /// Its part of the expansion budget.
    reserved_bytes: usize,
    /// Moved to the request table at commit.
    records: Vec<(RequestIndex, RequestRecord)>,
    pub requests: Vec<RequestIndex>,
    outputs: Vec<GatedOutput>,
    kind: BatchKind,
    ends_maintenance: bool,
}

/// The reason that an attempt to evaluate a bundle has no result.
pub(super) enum Interruption {
    Missing(Missing),
    /// The bundle waits for memory, for its job, or for a visit that permits its work.
    Postponed,
}

impl From<Missing> for Interruption {
    fn from(missing: Missing) -> Self {
        Self::Missing(missing)
    }
}

/// Charges the start or the evaluation of `bundle`, if it is a system bundle. A full one ends the slice.
fn charge_expiry(bundle: &StampedWork, context: &mut Context) {
    if let Work::Expiry(keys) = &bundle.work {
        let work_ns = keys.len() as u64 * context.config.slice_work_ns / EXPIRY_BUNDLE_KEY_COUNT as u64;
        context.work.charge_work(work_ns);
    }
}

/// Prefetches the slots of the group of `bundles` that starts at `index`, if one does.
fn prefetch_group(overlay: &Overlay, bundles: &[StampedWork], index: usize) {
    if index.is_multiple_of(PREFETCH_GROUP_BUNDLE_COUNT) {
        let group = bundles[index..].iter().take(PREFETCH_GROUP_BUNDLE_COUNT);
        overlay.prefetch_slots(group.flat_map(|bundle| bundle.work.iter_written_keys()));
    }
}

impl Database {
    /// Cuts and resolves batches as far as possible. Returns `true` if the database used its whole slice.
    pub(super) fn evaluate_batches(&mut self, context: &mut Context) -> Result<bool, StorageError> {
        context.work.start_slice();
        while !context.work.is_slice_spent() {
            let is_resolvable = self.unapplied_bytes < context.config.max_unapplied_bytes
                && self.unresolved_batches.front().is_some_and(|batch| batch.unfinished_task_count == 0)
                && !matches!(self.upload_job, UploadJob::Running)
                && !self.is_fetch_memory_full(context);
            self.expansion.claim.take_if(|_| !is_resolvable);
            if !self.range_fetches.is_empty() {
                self.insert_range_fetch(context);
            } else if let Some(index) = (self.unresolved_batches.iter())
                .position(|batch| batch.unfinished_task_count == 0 && !batch.scores.is_finished())
            {
                self.fetch_score_rows(index, context)?;
            } else if is_resolvable && self.reserve_awaited_bytes(context) {
                self.resolve_first_batch(context)?;
            } else if !self.start_batch(context)? {
                return Ok(false);
            }
        }
        Ok(self.has_queued_work())
    }

    /// Cuts a batch and starts its fetches. Returns whether there was one.
    fn start_batch(&mut self, context: &mut Context) -> Result<bool, StorageError> {
        let may_start = if context.config.speculation {
            self.unresolved_batches.len() < context.config.max_unresolved_batch_count
        } else {
            self.unresolved_batches.is_empty() && self.committed_batch_count == self.evaluated_batches.len()
        };
        if !may_start || self.unresolved_batches.front().is_some_and(|batch| !batch.is_pinned) {
            return Ok(false);
        }
        let mut refusals = Vec::new();
        let usage = RecordUsage {
            committed: &self.committed.contents,
            evaluated: &self.evaluated.contents,
            evaluated_sequence: self.evaluated.header.sequence,
            reserved_bytes: self.unresolved_batches.iter().map(|batch| batch.max_record_bytes).sum(),
            reserved_row_bytes: self.unresolved_batches.iter().map(|batch| batch.max_row_bytes).sum(),
            row_bounds: (self.unresolved_batches.iter().map(|batch| batch.row_bounds))
                .fold(self.evaluated.contents.row_bounds, RowBounds::merge_bounds),
        };
        let deadlines_ms = self.unresolved_batches.iter().map(|batch| batch.earliest_deadline_ms);
        let deadline_ms = deadlines_ms.fold(self.evaluated.contents.earliest_deadline_ms, select_earliest);
        let batch =
            self.sequencer.cut_batch(self.id, deadline_ms, usage, &mut self.requests, &mut refusals, context);
        refusals.into_iter().for_each(|(index, refusal)| self.refuse_request(index, refusal, context));
        let Some(SequencedBatch {
            header,
            time,
            earliest_deadline_ms,
            bundles,
            final_effect,
            outputs,
            max_record_bytes,
            max_row_bytes,
            row_bounds,
            mut disk_charge,
        }) = batch
        else {
            return Ok(false);
        };

        // The batch also stores the descriptor, which holds the bounds of the unfinished purges and erasures.
        let Contents { purges, erasure_queue, .. } = &self.evaluated.contents;
        let input_bytes = (purges.measure_keys() + erasure_queue.measure_keys()) as u64;
        if input_bytes > 0 {
            let charge = DiskCharge { input_bytes, max_expansion_bytes: 0 };
            context.disk.charge_input(DiskPriority::Delete, charge, &mut disk_charge);
        }
        let is_pinned = !self.unresolved_batches.is_empty()
            || self.cached_bundle_count < 2 * context.config.slice_row_count;
        self.unresolved_batches.push_back(UnresolvedBatch {
            is_pinned: false,
            scores: ScorePrefetch::default(),
            pinned_sequence: header.sequence,
            fetched_bytes: 0,
            prefetched_bytes: 0,
            fetched_range_count: 0,
            header,
            time,
            earliest_deadline_ms,
            bundles,
            final_effect,
            outputs,
            max_record_bytes,
            max_row_bytes,
            row_bounds,
            disk_charge,
            next_index: 0,
            unfinished_task_count: 0,
            snapshot_sequence: None,
        });
        if is_pinned {
            self.pin_last_batch(context)?;
        }
        Ok(true)
    }

    /// Pins the keys of the unevaluated bundles of the newest batch, and starts to fetch those that are not in memory.
    fn pin_last_batch(&mut self, context: &mut Context) -> Result<(), StorageError> {
        let batch = self.unresolved_batches.back_mut().expect("the caller added a batch");
        batch.is_pinned = true;
        let (header, bundles) = (&batch.header, &batch.bundles[batch.next_index..]);
        let (mut keys, mut ranges) = (Vec::new(), Vec::new());
        for (index, bundle) in bundles.iter().enumerate() {
            prefetch_group(&self.overlay, bundles, index);
            charge_expiry(bundle, context);
            bundle.work.visit_accesses(bundle.versionstamp, batch.time, |access| match access {
                Access::Key { key, needs_value } => {
                    if self.overlay.pin_key(key, needs_value, header.sequence) {
                        self.cached_bundle_count = 0;
                        let Descriptor { contents, header: evaluated, .. } = &self.evaluated;
                        if contents.preset_sequences.proves_absence(key, evaluated.sequence) {
                            self.overlay.insert_fetched_row(key, None, header.sequence);
                        } else {
                            keys.push((key.clone(), needs_value));
                        }
                    }
                }
                Access::RankedSet => batch.scores.add_bundle(batch.next_index + index),
                Access::ComputedKey => batch.scores.prediction.add_bundle(batch.next_index + index),
                Access::Range(access) => {
                    if !access.range.is_empty() && !self.overlay.is_covered(&access.range.start) {
                        self.cached_bundle_count = 0;
                        ranges.push(access);
                    }
                }
            });
        }
        context.work.charge_work(OPERATION_NS * (keys.len() + ranges.len()) as u64);
        self.start_fetches(self.unresolved_batches.len() - 1, Missing { keys, ranges }, false, context)
    }

    /// Starts the next round of fetches for the scores of a batch.
    fn fetch_score_rows(&mut self, batch_index: usize, context: &mut Context) -> Result<(), StorageError> {
        let UnresolvedBatch { scores, bundles, .. } = &self.unresolved_batches[batch_index];
        if !context.work.admit_step(scores.estimate_round_ns(bundles)) {
            return Ok(());
        }
        let mut scores = std::mem::take(&mut self.unresolved_batches[batch_index].scores);
        let earlier = self.unresolved_batches.range(..batch_index).map(|batch| &batch.scores);
        let UnresolvedBatch { bundles, header, time, .. } = &self.unresolved_batches[batch_index];
        let keys = scores.pin_next_round(
            bundles,
            header.sequence,
            *time,
            earlier,
            &mut self.overlay,
            &mut context.work,
        );
        self.unresolved_batches[batch_index].scores = scores;
        if keys.is_empty() {
            return Ok(());
        }
        self.cached_bundle_count = 0;
        self.start_fetches(batch_index, Missing { keys, ranges: Vec::new() }, false, context)
    }

    /// Lets the batch with `batch_number` continue without the rows of a fetch. With a `message`, its next bundle cannot do
    /// so, and becomes an empty system bundle: the numbers stay gapless, no later bundle waits, and the id has no record.
    pub(super) fn handle_failed_fetch(
        &mut self,
        batch_number: u64,
        message: Option<String>,
        context: &mut Context,
    ) {
        let batch = &mut self.unresolved_batches[(batch_number - self.resolved_batch_count) as usize];
        batch.scores = ScorePrefetch::default();
        let Some(message) = message else { return };
        let bundle = &mut batch.bundles[batch.next_index];
        let work = std::mem::replace(&mut bundle.work, Work::Expiry(Vec::new()));
        self.expansion.cancel_bundle();
        match bundle.request.take() {
            Some(index) => self.refuse_request(index, Refusal::UnavailablePartition(message), context),
            // Another fetch of the bundle has failed already.
            None if matches!(work, Work::Expiry(keys) if keys.is_empty()) => {}
            None => {
                // The cursors of the plan would pass keys that were not removed, and purged rows would reappear.
                self.is_trim_plan_void = true;
                self.pause_base_maintenance(context);
            }
        }
    }

    pub(super) fn release_overlay_versions(&mut self, context: &mut Context) {
        let snapshot_sequences = self.unresolved_batches.iter().filter_map(|batch| batch.snapshot_sequence);
        let sequence = snapshot_sequences.fold(self.applied.header.sequence, u64::min);
        self.overlay.release_versions(sequence, &mut context.released_values);
    }

    fn resolve_first_batch(&mut self, context: &mut Context) -> Result<(), StorageError> {
        let mut batch = self.unresolved_batches.pop_front().expect("the caller found a batch");
        let predecessor = DatabasePosition::from(&self.evaluated);
        let first_versionstamp = Versionstamp {
            sequence: predecessor.sequence + 1,
            term: derive_epoch_id(context.epoch_id, self.id),
        };
        let mut resolved = ResolvedBatch::new(
            first_versionstamp,
            batch.header.time_ms,
            batch.time.clock_ms,
            batch.bundles.len() - batch.next_index,
        );
        let max_size_bytes = batch.header.settings.max_size_bytes;
        let mut floors = Floors::default();
        let mut missing = None;
        while let Some(bundle) = batch.bundles.get(batch.next_index) {
            if batch.bundles.len() > PREFETCH_GROUP_BUNDLE_COUNT {
                prefetch_group(&self.overlay, &batch.bundles, batch.next_index);
            }
            let mut evaluation = match self.evaluate_bundle(bundle, batch.time, &mut resolved, context) {
                Ok(evaluation) => evaluation,
                Err(Interruption::Postponed) => break,
                Err(Interruption::Missing(data)) => {
                    missing = Some(data);
                    break;
                }
            };
            if exceeds_size_quota(&evaluation, max_size_bytes, &self.evaluated.contents) {
                evaluation.reject_bundle(RejectionReason::QuotaExceeded, &mut resolved.row_writes);
            }
            charge_expiry(bundle, context);
            if !self.admit_output(bundle, &mut evaluation, &mut resolved, max_size_bytes, context) {
                break;
            }
            self.record_evaluation(bundle, evaluation, &mut resolved, max_size_bytes, &mut floors, context);
            (batch.next_index, self.heavy_ticket) = (batch.next_index + 1, None);
            let is_full = resolved.estimate_size_bytes() >= context.config.max_entry_bytes;
            if is_full || context.work.is_slice_spent() {
                break;
            }
        }

        let bundle_count = resolved.count_events() as u64;
        self.cached_bundle_count += resolved.count_events();
        if batch.next_index == batch.bundles.len() {
            self.resolved_batch_count += 1;
            context.disk.release_charge(batch.disk_charge);
            self.overlay.limit_coverage(2 * batch.fetched_range_count + 1);
            self.evaluated.header = batch.header;
            resolved.finished_bundles = batch.bundles;
            self.write_batch(predecessor, resolved, floors, batch.final_effect, batch.outputs, context);
            self.transfer_fetched_bytes(batch.prefetched_bytes + batch.fetched_bytes);
            return Ok(());
        }
        if bundle_count > 0 {
            resolved.shrink_buffers();
            self.evaluated.header =
                Header { sequence: predecessor.sequence + bundle_count, ..batch.header.clone() };
            self.evaluated.header.lineage.limit_sequence(self.evaluated.header.sequence);
            self.write_batch(predecessor, resolved, floors, FinalEffect::None, Vec::new(), context);
            if batch.pinned_sequence <= self.evaluated.header.sequence {
                self.transfer_fetched_bytes(std::mem::take(&mut batch.fetched_bytes));
            }
        }
        let Some(mut missing) = missing else {
            self.unresolved_batches.push_front(batch);
            return Ok(());
        };
        self.cached_bundle_count = 0;
        if !batch.is_pinned {
            assert!(self.unresolved_batches.is_empty(), "a batch was started behind an unpinned one");
            self.unresolved_batches.push_back(batch);
            return self.pin_last_batch(context);
        }
        // Each bundle of a batch may need a megabyte, so these rows are pinned only for the bundle that lacks them.
        if batch.pinned_sequence == batch.header.sequence {
            batch.prefetched_bytes += std::mem::take(&mut batch.fetched_bytes);
        }
        batch.pinned_sequence = batch.bundles[batch.next_index].versionstamp.sequence;
        for (key, needs_value) in &missing.keys {
            self.overlay.pin_key(key, *needs_value, batch.pinned_sequence);
        }
        context.work.charge_work(OPERATION_NS * (missing.keys.len() + missing.ranges.len()) as u64);
        let range_bytes = if missing.ranges.is_empty() {
            0
        } else if batch.pinned_sequence == batch.header.sequence {
            batch.prefetched_bytes + batch.fetched_bytes
        } else {
            batch.fetched_bytes
        };
        self.unresolved_batches.push_front(batch);
        if !self.admit_expansion(range_bytes.saturating_sub(MIN_ROUND_BYTES), MAX_RANGE_WRITE_BYTES, context)
        {
            // The pinned keys must be loaded. The next evaluation names the ranges again.
            missing.ranges.clear();
        }
        self.start_fetches(0, missing, true, context)
    }

    /// Rejects `bundle` if its outcome is too large for the size quota, or its output for a log entry. Returns `false`, and
    /// discards the writes of `evaluation`, if it has to wait for memory.
    fn admit_output(
        &mut self,
        bundle: &StampedWork,
        evaluation: &mut Evaluation,
        resolved: &mut ResolvedBatch,
        max_size_bytes: u64,
        context: &mut Context,
    ) -> bool {
        let (Some(index), Work::Bundle(bundle)) = (bundle.request, &bundle.work) else { return true };
        let request = &self.requests[index];
        if let Some(charged_bytes) = get_charged_bytes(&request.id, resolved.time_ms)
            && exceeds_size_margin(
                bundle,
                evaluation,
                charged_bytes,
                max_size_bytes,
                &self.evaluated.contents,
            )
        {
            evaluation.reject_bundle(RejectionReason::QuotaExceeded, &mut resolved.row_writes);
        }
        let (key_bytes, value_bytes) = evaluation.measure_writes(&resolved.row_writes);
        let returned_bytes = evaluation.measure_returned_bytes();
        debug_assert!(
            // A result holds the entries of a move once, and the feed event their old and new keys.
            key_bytes + value_bytes
                <= request.cost_bytes + 2 * returned_bytes + bundle.compute_max_feed_bytes(MAX_KEY_BYTES),
            "key_bytes {key_bytes} and value_bytes {value_bytes} exceed the footprint of the bundle"
        );
        let mut content_bytes = key_bytes + value_bytes + returned_bytes;
        // The apply may write each key to the deadline index too.
        let mut output_bytes = content_bytes + key_bytes;
        if output_bytes > MAX_OUTPUT_BYTES {
            evaluation.reject_bundle(RejectionReason::ResultTooLarge, &mut resolved.row_writes);
            (content_bytes, output_bytes) = (0, 0);
        }
        context.work.charge_work(estimate_copy_ns(content_bytes));
        let expansion_bytes = content_bytes.saturating_sub(request.cost_bytes);
        if !self.admit_expansion(expansion_bytes, output_bytes, context) {
            resolved.row_writes.truncate(resolved.row_writes.len() - evaluation.write_count);
            return false;
        }
        self.expansion.finish_bundle(output_bytes);
        if !context.has_disk_space(self.id, DiskPriority::Growth)
            && matches!(evaluation.outcome, Outcome::Committed(_))
            && self.evaluated.contents.earliest_deadline_ms.is_some_and(|time_ms| time_ms <= resolved.time_ms)
        {
            let grants = bundle.mutations.iter().filter_map(|mutation| match mutation.get_template() {
                Mutation::DeleteRange { range } if !range.is_empty() => Some(ExpiryGrant {
                    range: range.clone(),
                    remaining_key_count: MAX_RANGE_KEY_COUNT as usize,
                }),
                _ => None,
            });
            self.expiry_grants
                .extend(grants.take(MAX_EXPIRY_GRANT_COUNT.saturating_sub(self.expiry_grants.len())));
        }
        true
    }

    /// Releases `size_bytes` of fetched rows when the newest evaluated batch is applied.
    fn transfer_fetched_bytes(&mut self, size_bytes: usize) {
        self.evaluated_batches.back_mut().expect("a batch was written").fetched_bytes += size_bytes;
    }

    fn evaluate_bundle(
        &mut self,
        bundle: &StampedWork,
        time: BatchTime,
        resolved: &mut ResolvedBatch,
        context: &mut Context,
    ) -> Result<Evaluation, Interruption> {
        context.work.charge_work(OPERATION_NS);
        if let Work::Bundle(upload) = &bundle.work
            && upload.is_record_upload()
        {
            let record = self.decode_upload(upload, bundle.versionstamp.sequence, context)?;
            return Ok(build_upload_evaluation(record, bundle.versionstamp, time.commit_ms));
        }
        let mut scan_work = ScanWork {
            slice_row_count: context.config.slice_row_count,
            max_work_ns: context.work.max_step_ns.min(MAX_BUNDLE_WORK_NS),
            ..ScanWork::default()
        };
        let evaluation = bundle.work.evaluate_work(
            &self.overlay,
            &self.evaluated.contents.purges,
            bundle.versionstamp,
            time,
            &mut scan_work,
            &mut resolved.row_writes,
        );
        self.overlay.hide_expired_keys(&scan_work.expired_keys);
        context.metrics.scanned_row_count += scan_work.row_count as u64;
        context.work.charge_work(scan_work.work_ns);
        if !scan_work.expired_keys.is_empty() {
            // A run of expired rows takes any number of attempts.
            self.heavy_ticket = None;
        }
        // The rejection of a deferred step is void.
        if !context.work.admit_step(scan_work.work_ns + scan_work.refused_ns) {
            return Err(Interruption::Postponed);
        }
        let mut evaluation = evaluation?;
        if let Outcome::NotCommitted(rejection) = &mut evaluation.outcome
            && context.config.cluster_version < ProtocolVersion::V9
        {
            rejection.patch_failure = None;
        }
        Ok(evaluation)
    }

    /// Adds the effects and the outcome of `bundle` to the overlay and to `resolved`.
    fn record_evaluation(
        &mut self,
        bundle: &StampedWork,
        evaluation: Evaluation,
        resolved: &mut ResolvedBatch,
        max_size_bytes: u64,
        floors: &mut Floors,
        context: &mut Context,
    ) {
        let (contents, time_ms) = (&mut self.evaluated.contents, resolved.time_ms);
        floors.time_ms = Some(time_ms);
        let Evaluation {
            outcome,
            write_count,
            mut size_change_bytes,
            restored_record,
            purged_lease_ranges,
            replacements,
            ..
        } = evaluation;
        let client_bundle = if let Work::Bundle(bundle) = &bundle.work { Some(bundle) } else { None };
        if let (Some(committed), Outcome::Committed(_)) = (client_bundle, &outcome) {
            begin_background_ranges(
                committed,
                &purged_lease_ranges,
                bundle.versionstamp.sequence,
                contents,
                resolved,
            );
        }
        match bundle.request {
            Some(index) => {
                context.metrics.rejected_bundle_count +=
                    u64::from(matches!(outcome, Outcome::NotCommitted(_)));
                let request = &self.requests[index];
                let outcome_bytes = resolved.add_request_event(
                    write_count,
                    (index, request),
                    client_bundle.map(|bundle| LoweredBundle { bundle, replacements: &replacements }),
                    outcome,
                    restored_record,
                );
                size_change_bytes +=
                    get_charged_bytes(&request.id, time_ms).map_or(0, |bytes| bytes + outcome_bytes) as i64;
                if let RequestId::Timed(_) = request.id {
                    contents.oldest_request_time_ms =
                        select_earliest(contents.oldest_request_time_ms, Some(time_ms));
                }
            }
            None => {
                resolved.add_system_event(write_count);
                context.metrics.expired_key_count += write_count as u64;
            }
        }
        contents.change_size(size_change_bytes, max_size_bytes);

        let first_index = resolved.row_writes.len() - write_count;
        let is_large = resolved.estimate_size_bytes() >= context.config.max_entry_bytes;
        if is_large {
            // Deadline removals refer to the order of the feed record.
            resolved.row_writes[first_index..].sort_unstable_by(|first, second| first.0.cmp(&second.0));
        }
        if !contents.purges.is_empty() {
            index_writes(&mut contents.purges, &mut self.overlay, resolved, first_index, is_large);
        }
        for (write_index, (key, row)) in resolved.row_writes.iter().enumerate().skip(first_index) {
            if let Some(row) = row {
                let sizes = RowBounds { key_bytes: key.len(), value_bytes: row.get_value_bytes() };
                contents.row_bounds = contents.row_bounds.merge_bounds(sizes);
                contents.preset_sequences.record_write(key, bundle.versionstamp.sequence);
            }
            let deadline_ms = row.as_ref().and_then(|row| row.expires_at_ms);
            let mut old_deadline_ms = self.overlay.write_row(
                key,
                row.clone(),
                bundle.versionstamp.sequence,
                resolved.first_versionstamp.sequence,
                context.config.max_small_row_count,
            );
            if deadline_ms != old_deadline_ms {
                if let Some(removed_deadline_ms) = old_deadline_ms.take_if(|_| is_large) {
                    append_deadline_removal(removed_deadline_ms, write_index, &mut resolved.other_writes);
                }
                append_deadline_writes(key, old_deadline_ms, deadline_ms, &mut resolved.other_writes);
                if let Some(deadline_ms) = deadline_ms {
                    self.written_deadline_count += usize::from(self.maintenance_floors.is_some());
                    let delay_ms = compute_expiry_delay_ms(deadline_ms.saturating_sub(time_ms));
                    let is_first = contents.earliest_deadline_ms.is_none();
                    contents.expiry_delay_ms =
                        if is_first { delay_ms } else { delay_ms.min(contents.expiry_delay_ms) };
                    contents.earliest_deadline_ms =
                        select_earliest(contents.earliest_deadline_ms, Some(deadline_ms));
                    floors.deadline_ms = select_earliest(floors.deadline_ms, Some(deadline_ms));
                }
            }
        }
    }

    /// Passes `resolved`, whose header is `self.evaluated.header`, to the writer.
    pub(super) fn write_batch(
        &mut self,
        predecessor: DatabasePosition,
        mut resolved: ResolvedBatch,
        floors: Floors,
        mut final_effect: FinalEffect,
        outputs: Vec<GatedOutput>,
        context: &mut Context,
    ) {
        if let FinalEffect::Trim(plan) = &mut final_effect {
            plan.take_if(|_| self.is_trim_plan_void);
        }
        let bundle_count = resolved.count_events() as u64;
        let Descriptor { batch_count, header, contents } = &mut self.evaluated;
        *batch_count += 1;
        if bundle_count > 0 {
            let last_sequence = predecessor.sequence + bundle_count;
            assert_eq!(last_sequence, header.sequence, "the batch must directly follow {predecessor:?}");
            let last_commit = header.lineage.commits.last();
            debug_assert!(
                last_commit.is_none_or(|commit| commit.sequence <= last_sequence),
                "the lineage ends at {last_commit:?}, expected at most the sequence {last_sequence}"
            );
            contents.feed_bytes += resolved.measure_feed_record() as u64;
            contents.oldest_feed_time_ms = select_earliest(contents.oldest_feed_time_ms, floors.time_ms);
        }
        let timed_bytes = resolved.measure_timed_records();
        if timed_bytes > 0 {
            contents.timed_records.add_bytes(timed_bytes, header.settings.get_max_request_bytes());
        }
        self.maintenance_floors = self.maintenance_floors.map(|earlier| earlier.merge_floors(floors));
        match &final_effect {
            FinalEffect::Creation | FinalEffect::Deletion => {
                let purge_suffix = match final_effect {
                    FinalEffect::Deletion => contents.oldest_request_time_ms.map(|_| [0; 16]),
                    _ => contents.timed_records.purge_suffix,
                };
                *contents = Contents {
                    timed_records: TimedRecords {
                        uncounted_sequence: header.sequence,
                        purge_suffix,
                        ..TimedRecords::default()
                    },
                    request_floor_ms: contents.request_floor_ms,
                    oldest_request_time_ms: contents.oldest_request_time_ms,
                    move_log_bytes: contents.move_log_bytes,
                    export_history: std::mem::take(&mut contents.export_history),
                    ..Contents::default()
                };
                contents.set_trimmed_position(header.get_position());
            }
            FinalEffect::SequenceGap => {
                let [start, end] = [contents.feed_trimmed_sequence, header.sequence]
                    .map(|sequence| (sequence + 1).to_be_bytes());
                append_write((Section::FeedTrim, &start, Some(&end)), &mut resolved.other_writes);
                contents.set_trimmed_position(header.get_position());
                (contents.feed_bytes, contents.oldest_feed_time_ms) = (0, None);
            }
            FinalEffect::Trim(Some(plan)) => {
                resolved.other_writes.extend_from_slice(&plan.writes);
                plan.update_contents(
                    contents,
                    &self.maintenance_floors.expect("a maintenance run is active"),
                );
            }
            FinalEffect::Trim(None) | FinalEffect::None | FinalEffect::Step(_) => {}
        }

        let kind = match final_effect {
            FinalEffect::Deletion => BatchKind::Deletion,
            FinalEffect::Step(kind) => kind,
            _ => BatchKind::Ordinary,
        };
        if let Some(buffers) = &mut contents.buffers {
            self.parked.get_or_insert_default();
            // The chunks of a move select their slot themselves, and the source has counted them.
            if !matches!(final_effect, FinalEffect::Step(_)) {
                let size_bytes = resolved.select_slot(buffers.layout.active_slot);
                let start_time_ms = (size_bytes > 0).then_some(context.quorum_time.estimate_ms);
                buffers.active.add_buffer(Buffer { size_bytes, start_time_ms, ..Buffer::default() });
            }
        }
        contents.move_log_bytes = if header.has_move_log() {
            contents.move_log_bytes + resolved.measure_writes() as u64
        } else {
            0
        };
        self.record_export_batch(context);
        let size_bytes = context.writer.append_batch(self.id, predecessor, &self.evaluated, kind, resolved);
        self.unapplied_bytes += size_bytes;
        context.disk.add_unproposed_bytes(size_bytes as u64);
        self.progress.record_evaluation(context, bundle_count, size_bytes);
        self.charge_memory(size_bytes, context);
        context.metrics.batch_count += 1;
        context.metrics.speculated_bundle_count += bundle_count;
        self.evaluated_batches.push_back(EvaluatedBatch {
            descriptor: self.evaluated.clone(),
            feed_record: Bytes::new(),
            floors,
            bundle_count,
            size_bytes,
            fetched_bytes: 0,
            reserved_bytes: std::mem::take(&mut self.expansion.unwritten_bytes),
            requests: Vec::new(),
            records: Vec::new(),
            outputs,
            logged_batch: None,
            kind,
            ends_maintenance: matches!(final_effect, FinalEffect::Trim(_)),
        });
    }

    /// Executes `query` again once the newest batch, which is uncommitted, has committed.
    pub(super) fn repeat_after_last_batch(&mut self, query: Query) {
        let batch = self.evaluated_batches.back_mut().expect("a batch is uncommitted");
        batch.outputs.push(GatedOutput::RepeatedRead(query));
    }

    /// Accepts the encoding of the oldest batch that had none.
    pub fn handle_batch_encoded(
        &mut self,
        EncodedBatch { writes, feed_record, records, .. }: EncodedBatch,
        context: &mut Context,
    ) {
        let batch = &mut self.evaluated_batches[self.encoded_batch_count];
        self.encoded_batch_count += 1;
        context.disk.record_proposal(batch.size_bytes as u64);
        batch.feed_record = feed_record;
        batch.requests = records.iter().map(|(index, _)| *index).collect();
        batch.records = records;
        let (batch_number, is_deletion) = (batch.descriptor.batch_count, batch.kind == BatchKind::Deletion);
        batch.logged_batch = batch
            .descriptor
            .header
            .has_move_log()
            .then(|| Box::new(LoggedBatch { batch_number, is_deletion, writes }));
    }

    /// Releases the outputs of the oldest uncommitted batch, which is now durable.
    pub fn handle_batch_committed(&mut self, context: &mut Context) {
        let batch = &mut self.evaluated_batches[self.committed_batch_count];
        if batch.bundle_count > 0 {
            assert_eq!(
                batch.descriptor.header.sequence,
                self.committed.header.sequence + batch.bundle_count,
                "the {} bundles that pass the output gate must directly follow the committed ones",
                batch.bundle_count
            );
        }
        self.committed_batch_count += 1;
        self.progress.record_commit(context.now.monotonic_us, batch.size_bytes);
        self.committed = batch.descriptor.clone();
        context.metrics.speculated_bundle_count -= batch.bundle_count;
        context.metrics.durable_bundle_count += batch.bundle_count;
        for (index, record) in std::mem::take(&mut batch.records) {
            self.requests[index].publish_commit(self.id, record, context);
        }
        for output in std::mem::take(&mut batch.outputs) {
            match output {
                GatedOutput::Expired(index) => {
                    let reply =
                        encode_request_id_expired(&self.requests[index].id, self.committed.header.horizon_ms);
                    self.fail_request(index, &reply, context);
                }
                GatedOutput::Status(query) => {
                    let reply = encode_result(&Ok(Response::Database(
                        self.committed.get_status(context.quorum_time.estimate_ms),
                    )));
                    self.answer_query(query, reply, context);
                }
                GatedOutput::RepeatedRead(query) => self.queue_query(query),
                GatedOutput::ClosedRead(query) => {
                    let message = "a strong read of a newly expired key needs a commit, but the deletion of the database waits \
                                   for a backup";
                    self.answer_query(
                        query,
                        encode_unknown(UnknownReason::Unavailable, message.to_owned()),
                        context,
                    );
                }
                GatedOutput::Closure(sequence, waiter) => self.confirm_closure(sequence, waiter, context),
            }
        }
        self.wake_long_polls(context);
    }

    /// Forgets the `batch_count` oldest batches, which are now visible in store snapshots.
    pub fn handle_batches_applied(&mut self, batch_count: usize, context: &mut Context) {
        assert!(
            batch_count <= self.committed_batch_count,
            "{batch_count} batches are applied, but only {} are committed",
            self.committed_batch_count
        );
        self.committed_batch_count -= batch_count;
        self.encoded_batch_count -= batch_count;
        for _ in 0..batch_count {
            let batch = self.evaluated_batches.pop_front().expect("an applied batch was evaluated");
            release_bytes(&mut self.unapplied_bytes, batch.size_bytes);
            release_bytes(&mut self.fetched_bytes, batch.fetched_bytes);
            release_bytes(&mut context.fetched_bytes, batch.fetched_bytes);
            self.release_memory(batch.size_bytes + batch.fetched_bytes, context);
            self.expansion.release_bytes(batch.reserved_bytes);
            self.requests.prefetch_requests(&batch.requests);
            for index in batch.requests {
                let request = &mut self.requests[index];
                self.recent_ids.insert_id(&request.id, context.now.monotonic_us);
                if request.waiters.is_empty() {
                    self.remove_request(index, context);
                } else {
                    (request.record, request.erased_record) = (None, None);
                    self.arrivals.push(Input::Request(index));
                }
            }
            self.reset_moved_stages(batch.kind, &batch.descriptor, context);
            if batch.kind == BatchKind::Deletion {
                context.released_overlays.push(self.overlay.take_contents());
                self.sequencer.resume_after_deletion();
            }
            if batch.ends_maintenance {
                (self.maintenance_floors, self.sweep_reservation) = (None, None);
                self.has_expiry_backlog = false;
            }
            self.applied = batch.descriptor;
        }
        if self.evaluated_batches.is_empty() {
            assert_eq!(self.unapplied_bytes, 0, "unapplied_bytes must be zero once every batch is applied");
            self.evaluated_batches.shrink_to(2);
            self.unresolved_batches.shrink_to(1);
            self.range_fetches.shrink_to_fit();
        }
        self.release_overlay_versions(context);
        self.schedule_maintenance(context);
        context.early_trims.update_database(self.id, &self.applied);
        self.account_cache(context);
    }
}
