//! The life of a batch: fetch, resolve, commit and apply.
//!
//! Many batches fetch their keys at once. They are resolved in sequence order against the overlay, without
//! waiting for earlier ones to be durable. Resolving ends a batch early if its output is large, if a bundle
//! needs a further fetch or if the database has used its turn; the remainder becomes the next batch.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::transfer::HORIZON_MARGIN_MS;
use kuroshio_proto::{Outcome, RejectionReason, RequestId, Response, Versionstamp};
use kuroshio_storage::StorageError;

use super::Database;
use crate::chains::ChainGroup;
use crate::context::Context;
use crate::evaluator::{Access, Evaluation, Missing, ScanWork, Work};
use crate::export::LoggedBatch;
use crate::format::descriptor::{Contents, Descriptor, Header, TimedRecords, select_earliest};
use crate::format::entry::{BatchKind, DatabasePosition};
use crate::format::request_record::{RequestRecord, get_charged_bytes};
use crate::gate::{encode_request_id_expired, encode_result};
use crate::job::Task;
use crate::maintenance::{EXPIRY_BUNDLE_KEY_COUNT, Floors, compute_expiry_delay_ms};
use crate::overlay::Overlay;
use crate::record_limit::RecordUsage;
use crate::requests::RequestIndex;
use crate::sequencer::{FinalEffect, GatedOutput, SequencedBatch, StampedWork};

/// The bundles, writes and range keys that a database evaluates before the other databases get a turn.
const TURN_OPERATION_COUNT: usize = 8192;
/// The operations that a row of a range counts, because it also changes ordered indexes.
const RANGE_ROW_OPERATION_COUNT: usize = 4;

/// A stamped batch that is not completely evaluated.
pub(super) struct UnresolvedBatch {
    pub header: Header,
    bundles: Arc<Vec<StampedWork>>,
    final_effect: FinalEffect,
    outputs: Vec<GatedOutput>,
    max_record_bytes: u64,
    next_index: usize,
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
    is_parallel_candidate: bool,
    /// The results of concurrent evaluation, by bundle index. Empty if evaluation is serial.
    evaluations: Vec<Option<Evaluation>>,
}

/// A batch in a Raft entry that is not applied yet.
pub(super) struct EvaluatedBatch {
    pub descriptor: Descriptor,
    /// Empty if the batch has no feed event.
    pub feed_record: Bytes,
    pub floors: Floors,
    /// Set while the database has a move log.
    pub logged_batch: Option<Box<LoggedBatch>>,
    bundle_count: u64,
    size_bytes: usize,
    fetched_bytes: usize,
    /// Moved to the request table at commit.
    records: Vec<(RequestIndex, RequestRecord)>,
    requests: Vec<RequestIndex>,
    outputs: Vec<GatedOutput>,
    kind: BatchKind,
    ends_maintenance: bool,
}

/// Returns the operations that starting or evaluating `bundle` counts if it is a system bundle. A full one ends the turn.
fn count_expiry_operations(bundle: &StampedWork) -> usize {
    let Work::Expiry(keys) = &bundle.work else { return 0 };
    keys.len() * TURN_OPERATION_COUNT / EXPIRY_BUNDLE_KEY_COUNT
}

impl Database {
    /// Cuts and resolves batches as far as possible. Returns `true` if the database used its whole turn.
    pub(super) fn evaluate_batches(&mut self, context: &mut Context) -> Result<bool, StorageError> {
        let mut operation_count = 0;
        while operation_count < TURN_OPERATION_COUNT {
            let is_resolvable = self.unapplied_bytes < context.config.max_unapplied_bytes
                && self.unresolved_batches.front().is_some_and(|batch| batch.unfinished_task_count == 0)
                && !self.is_fetch_memory_full(context);
            if !self.range_fetches.is_empty() {
                operation_count += RANGE_ROW_OPERATION_COUNT * (1 + self.insert_range_fetch(context));
            } else if is_resolvable {
                self.resolve_first_batch(&mut operation_count, context)?;
            } else if !self.start_batch(&mut operation_count, context)? {
                return Ok(false);
            }
        }
        Ok(self.has_queued_work())
    }

    /// Cuts a batch and starts its fetches. Returns whether there was one.
    fn start_batch(
        &mut self,
        operation_count: &mut usize,
        context: &mut Context,
    ) -> Result<bool, StorageError> {
        let may_start = if context.config.speculation {
            self.unresolved_batches.len() < context.config.max_unresolved_batch_count
        } else {
            self.unresolved_batches.is_empty() && self.committed_batch_count == self.evaluated_batches.len()
        };
        if !may_start {
            return Ok(false);
        }
        let mut refusals = Vec::new();
        let usage = RecordUsage {
            committed: &self.committed.contents,
            evaluated: &self.evaluated.contents,
            reserved_bytes: self.unresolved_batches.iter().map(|batch| batch.max_record_bytes).sum(),
        };
        let batch = self.sequencer.cut_batch(self.id, usage, &mut self.requests, &mut refusals, context);
        refusals.into_iter().for_each(|(index, refusal)| self.refuse_request(index, refusal, context));
        let Some(SequencedBatch { header, bundles, final_effect, outputs, max_record_bytes }) = batch else {
            return Ok(false);
        };

        self.overlay.prefetch_slots(bundles.iter().flat_map(|bundle| bundle.work.iter_written_keys()));
        let (mut keys, mut ranges) = (Vec::new(), Vec::new());
        for bundle in &bundles {
            *operation_count += count_expiry_operations(bundle);
            bundle.work.visit_accesses(bundle.versionstamp, |access| match access {
                Access::Key { key, needs_value } => {
                    if self.overlay.pin_key(key, needs_value, header.sequence) {
                        keys.push((key.clone(), needs_value));
                    }
                }
                Access::Range(access) => {
                    if !access.range.is_empty() && !self.overlay.is_covered(&access.range.start) {
                        ranges.push(access);
                    }
                }
            });
        }
        self.unresolved_batches.push_back(UnresolvedBatch {
            pinned_sequence: header.sequence,
            fetched_bytes: 0,
            prefetched_bytes: 0,
            fetched_range_count: 0,
            header,
            is_parallel_candidate: bundles.len() >= context.config.parallel_bundle_count,
            bundles: Arc::new(bundles),
            final_effect,
            outputs,
            max_record_bytes,
            next_index: 0,
            unfinished_task_count: 0,
            snapshot_sequence: None,
            evaluations: Vec::new(),
        });
        *operation_count += keys.len() + ranges.len();
        self.start_fetches(self.unresolved_batches.len() - 1, Missing { keys, ranges }, false, context)?;
        Ok(true)
    }

    pub(super) fn complete_chains(&mut self, batch_number: u64, group: ChainGroup) {
        let batch = &mut self.unresolved_batches[(batch_number - self.resolved_batch_count) as usize];
        batch.unfinished_task_count -= 1;
        for (index, evaluation) in group.into_evaluations() {
            batch.evaluations[index] = Some(evaluation);
        }
    }

    pub(super) fn release_overlay_versions(&mut self) {
        let snapshot_sequences = self.unresolved_batches.iter().filter_map(|batch| batch.snapshot_sequence);
        self.overlay.release_versions(snapshot_sequences.fold(self.applied.header.sequence, u64::min));
    }

    /// Starts the concurrent evaluation of the first batch, and returns whether it has several chains.
    fn start_chains(&mut self, context: &mut Context) -> Result<bool, StorageError> {
        let batch = &mut self.unresolved_batches[0];
        let job_count = context.config.parallel_job_count;
        let groups = ChainGroup::plan_groups(&batch.bundles, batch.header.time_ms, &self.overlay, job_count);
        if groups.is_empty() {
            return Ok(false);
        }
        context.metrics.parallel_batch_count += 1;
        batch.unfinished_task_count = groups.len();
        batch.evaluations.resize_with(batch.bundles.len(), || None);
        let batch_number = self.resolved_batch_count;
        for group in groups {
            self.dispatch_task(Task::EvaluateChains { batch_number, group }, None, context)?;
        }
        Ok(true)
    }

    fn resolve_first_batch(
        &mut self,
        operation_count: &mut usize,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        if std::mem::take(&mut self.unresolved_batches[0].is_parallel_candidate)
            && self.start_chains(context)?
        {
            return Ok(());
        }
        let mut batch = self.unresolved_batches.pop_front().expect("the caller found a batch");
        let predecessor = DatabasePosition::from(&self.evaluated);
        let first_index = batch.next_index;
        let first_versionstamp =
            Versionstamp { sequence: predecessor.sequence + 1, term: context.term as u16 };
        context.writer.builder.begin_batch(first_versionstamp, batch.header.time_ms);

        let (first_sequence, max_size_bytes) =
            (first_versionstamp.sequence, batch.header.settings.max_size_bytes);
        let mut floors = Floors::default();
        let mut missing = None;
        while let Some(bundle) = batch.bundles.get(batch.next_index) {
            let evaluation = match batch.evaluations.get_mut(batch.next_index).and_then(Option::take) {
                Some(evaluation) => Ok(evaluation),
                None => self.evaluate_bundle(bundle, batch.header.time_ms, operation_count, context),
            };
            let mut evaluation = match evaluation {
                Ok(evaluation) => evaluation,
                Err(data) => {
                    missing = Some(data);
                    break;
                }
            };
            let size_bytes =
                self.evaluated.contents.size_bytes.saturating_add_signed(evaluation.size_change_bytes);
            if evaluation.size_change_bytes > 0 && size_bytes > max_size_bytes {
                evaluation.reject_bundle(RejectionReason::QuotaExceeded);
                // Concurrent evaluation assumed that this bundle's writes apply.
                batch.evaluations.clear();
            }
            *operation_count += 1 + count_expiry_operations(bundle) + evaluation.writes.len();
            self.record_evaluation(bundle, evaluation, first_sequence, max_size_bytes, &mut floors, context);
            batch.next_index += 1;
            let is_full = context.writer.builder.get_size_bytes() >= context.config.max_entry_bytes;
            if is_full || *operation_count >= TURN_OPERATION_COUNT {
                break;
            }
        }

        let bundle_count = (batch.next_index - first_index) as u64;
        if batch.next_index == batch.bundles.len() {
            self.resolved_batch_count += 1;
            self.overlay.limit_coverage(2 * batch.fetched_range_count + 1);
            self.evaluated.header = batch.header;
            self.write_batch(predecessor, bundle_count, floors, batch.final_effect, batch.outputs, context);
            self.transfer_fetched_bytes(batch.prefetched_bytes + batch.fetched_bytes);
            return Ok(());
        }
        if bundle_count > 0 {
            self.evaluated.header =
                Header { sequence: predecessor.sequence + bundle_count, ..batch.header.clone() };
            self.write_batch(predecessor, bundle_count, floors, FinalEffect::None, Vec::new(), context);
            if batch.pinned_sequence <= self.evaluated.header.sequence {
                self.transfer_fetched_bytes(std::mem::take(&mut batch.fetched_bytes));
            }
        }
        let Some(missing) = missing else {
            self.unresolved_batches.push_front(batch);
            return Ok(());
        };
        // Each bundle of a batch may need a megabyte, so these rows are pinned only for the bundle that lacks them.
        if batch.pinned_sequence == batch.header.sequence {
            batch.prefetched_bytes += std::mem::take(&mut batch.fetched_bytes);
        }
        batch.pinned_sequence = batch.bundles[batch.next_index].versionstamp.sequence;
        for (key, needs_value) in &missing.keys {
            self.overlay.pin_key(key, *needs_value, batch.pinned_sequence);
        }
        *operation_count += 1 + missing.keys.len() + missing.ranges.len();
        self.unresolved_batches.push_front(batch);
        self.start_fetches(0, missing, true, context)
    }

    /// Releases `size_bytes` of fetched rows when the newest evaluated batch is applied.
    fn transfer_fetched_bytes(&mut self, size_bytes: usize) {
        self.evaluated_batches.back_mut().expect("a batch was written").fetched_bytes += size_bytes;
    }

    fn evaluate_bundle(
        &mut self,
        bundle: &StampedWork,
        time_ms: u64,
        operation_count: &mut usize,
        context: &mut Context,
    ) -> Result<Evaluation, Missing> {
        let mut scan_work =
            ScanWork { slice_row_count: context.config.slice_row_count, ..ScanWork::default() };
        let evaluation =
            bundle.work.evaluate_work(&self.overlay, bundle.versionstamp, time_ms, &mut scan_work);
        self.overlay.hide_expired_keys(&scan_work.expired_keys);
        *operation_count += RANGE_ROW_OPERATION_COUNT * scan_work.row_count;
        context.metrics.scanned_row_count += scan_work.row_count as u64;
        evaluation
    }

    /// Adds the effects and the outcome of `bundle` to the overlay and to the writer's open batch.
    fn record_evaluation(
        &mut self,
        bundle: &StampedWork,
        evaluation: Evaluation,
        first_sequence: u64,
        max_size_bytes: u64,
        floors: &mut Floors,
        context: &mut Context,
    ) {
        let (builder, contents) = (&mut context.writer.builder, &mut self.evaluated.contents);
        let time_ms = evaluation.outcome.get_time_ms();
        floors.time_ms = Some(time_ms);
        let mut size_change_bytes = evaluation.size_change_bytes;
        let mut exported_request = None;
        match bundle.request {
            Some(index) => {
                let is_committed = matches!(evaluation.outcome, Outcome::Committed(_));
                context.metrics.rejected_bundle_count += u64::from(!is_committed);
                let outcome_bytes = builder.append_outcome(index, evaluation.outcome);
                let id = &self.requests[index].id;
                size_change_bytes +=
                    get_charged_bytes(id, time_ms).map_or(0, |bytes| bytes + outcome_bytes) as i64;
                match id {
                    RequestId::Timed(_) => {
                        if id.get_time_ms() >= Some(time_ms + HORIZON_MARGIN_MS) {
                            exported_request = Some((Cow::Owned(id.to_string()), is_committed));
                        }
                        contents.oldest_request_time_ms =
                            select_earliest(contents.oldest_request_time_ms, Some(time_ms));
                    }
                    RequestId::Permanent(text) => {
                        exported_request = Some((Cow::Borrowed(&**text), is_committed));
                    }
                }
            }
            None => context.metrics.expired_key_count += evaluation.writes.len() as u64,
        }
        contents.change_size(size_change_bytes, max_size_bytes);

        let exported_request = exported_request.as_ref().map(|(text, is_committed)| (&**text, *is_committed));
        builder.feed.begin_event(evaluation.writes.len(), exported_request);
        for (key, row) in evaluation.writes {
            builder.feed.append_change(&key, row.as_ref());
            let deadline_ms = row.as_ref().and_then(|row| row.expires_at_ms);
            let old_deadline_ms = self.overlay.write_row(
                &key,
                row,
                bundle.versionstamp.sequence,
                first_sequence,
                context.config.max_small_row_count,
            );
            if deadline_ms != old_deadline_ms {
                builder.replace_deadline(&key, old_deadline_ms, deadline_ms);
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

    /// Closes the writer's open batch, whose header is `self.evaluated.header`.
    pub(super) fn write_batch(
        &mut self,
        predecessor: DatabasePosition,
        bundle_count: u64,
        floors: Floors,
        final_effect: FinalEffect,
        outputs: Vec<GatedOutput>,
        context: &mut Context,
    ) {
        let builder = &mut context.writer.builder;
        let Descriptor { batch_count, header, contents } = &mut self.evaluated;
        *batch_count += 1;
        let mut feed_record = Bytes::new();
        if bundle_count > 0 {
            let last_sequence = predecessor.sequence + bundle_count;
            assert_eq!(last_sequence, header.sequence, "the batch must directly follow {predecessor:?}");
            feed_record = builder.finish_feed_record(last_sequence);
            contents.feed_bytes += feed_record.len() as u64;
            contents.oldest_feed_time_ms = select_earliest(contents.oldest_feed_time_ms, floors.time_ms);
        }
        let (records, timed_bytes) = builder.finish_request_records(&self.requests);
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
                    feed_trimmed_sequence: header.sequence,
                    request_floor_ms: contents.request_floor_ms,
                    oldest_request_time_ms: contents.oldest_request_time_ms,
                    move_log_bytes: contents.move_log_bytes,
                    ..Contents::default()
                };
            }
            FinalEffect::Trim(Some(plan)) => {
                builder.append_writes(&plan.writes);
                plan.update_contents(
                    contents,
                    &self.maintenance_floors.expect("a maintenance run is active"),
                );
            }
            FinalEffect::Trim(None) | FinalEffect::None | FinalEffect::Move(_) => {}
        }

        let kind = match final_effect {
            FinalEffect::Deletion => BatchKind::Deletion,
            FinalEffect::Move(kind) => kind,
            _ => BatchKind::Ordinary,
        };
        let logged_batch = header.has_move_log().then(|| {
            let writes = Bytes::copy_from_slice(builder.get_writes());
            Box::new(LoggedBatch {
                batch_number: *batch_count,
                is_deletion: kind == BatchKind::Deletion,
                writes,
            })
        });
        contents.move_log_bytes =
            logged_batch.as_ref().map_or(0, |batch| contents.move_log_bytes + batch.writes.len() as u64);
        let size_bytes = context.writer.append_batch(self.id, predecessor, &self.evaluated, kind);
        self.unapplied_bytes += size_bytes;
        self.progress.record_evaluation(context.now.monotonic_us, bundle_count, size_bytes);
        self.charge_memory(size_bytes, context);
        context.metrics.batch_count += 1;
        context.metrics.speculated_bundle_count += bundle_count;
        self.evaluated_batches.push_back(EvaluatedBatch {
            descriptor: self.evaluated.clone(),
            feed_record,
            floors,
            bundle_count,
            size_bytes,
            fetched_bytes: 0,
            requests: records.iter().map(|(index, _)| *index).collect(),
            records,
            outputs,
            logged_batch,
            kind,
            ends_maintenance: matches!(final_effect, FinalEffect::Trim(_)),
        });
    }

    /// Releases the outputs of the oldest uncommitted batch, which is now durable.
    pub fn handle_batch_committed(&mut self, context: &mut Context) {
        let batch = &mut self.evaluated_batches[self.committed_batch_count];
        self.committed_batch_count += 1;
        self.progress.record_commit(context.now.monotonic_us, batch.size_bytes);
        self.committed = batch.descriptor.clone();
        context.metrics.speculated_bundle_count -= batch.bundle_count;
        context.metrics.durable_bundle_count += batch.bundle_count;
        for (index, record) in std::mem::take(&mut batch.records) {
            self.requests[index].publish_commit(self.id, record, &mut context.gate);
        }
        for output in std::mem::take(&mut batch.outputs) {
            match output {
                GatedOutput::Expired(index) => {
                    let reply =
                        encode_request_id_expired(&self.requests[index].id, self.committed.header.horizon_ms);
                    self.fail_request(index, &reply, context);
                }
                GatedOutput::Status(query) => {
                    let reply = encode_result(&Ok(Response::Database(self.committed.get_status())));
                    self.answer_query(query, reply, context);
                }
                GatedOutput::RepeatedRead(query) => self.queue_query(query),
            }
        }
        self.wake_long_polls(context);
    }

    /// Forgets the `batch_count` oldest batches, which are now visible in store snapshots.
    pub fn handle_batches_applied(&mut self, batch_count: usize, context: &mut Context) {
        self.committed_batch_count -= batch_count;
        for _ in 0..batch_count {
            let batch = self.evaluated_batches.pop_front().expect("an applied batch was evaluated");
            self.unapplied_bytes -= batch.size_bytes;
            self.fetched_bytes -= batch.fetched_bytes;
            self.release_memory(batch.size_bytes + batch.fetched_bytes, context);
            self.requests.prefetch_requests(&batch.requests);
            for index in batch.requests {
                let request = self.remove_request(index, context);
                self.recent_ids.insert_id(&request.id, context.now.monotonic_us);
            }
            self.reset_moved_stages(batch.kind, &batch.descriptor);
            if batch.kind == BatchKind::Deletion {
                self.overlay = Overlay::default();
                self.sequencer.resume_after_deletion();
            }
            if batch.ends_maintenance {
                self.maintenance_floors = None;
                self.has_expiry_backlog = false;
            }
            self.applied = batch.descriptor;
        }
        if self.evaluated_batches.is_empty() {
            self.evaluated_batches.shrink_to(2);
            self.unresolved_batches.shrink_to(1);
            self.range_fetches.shrink_to_fit();
        }
        self.release_overlay_versions();
        self.schedule_maintenance(context);
        self.account_cache(context);
    }
}
