//! Admission and dedupe: the stages before the sequencer.
//!
//! A copy of an id in flight joins the first copy. Any other id reaches the sequencer only after the filter
//! of recent ids, or a store lookup, has shown that it has no record. The sequencer then tests the horizon,
//! which is at least that of the lookup's snapshot, so a trimmed id is never taken for a new one.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use kuroshio_admission::DiskPriority;
use kuroshio_proto::limits::{MAX_PURGE_BYTES, MAX_PURGE_COUNT};
use kuroshio_proto::{
    BundleHash, DatabaseSettings, FenceSet, InvalidRequest, Operation, ReadRequest, RequestId, UnknownReason,
    codec,
};
use kuroshio_state::format::descriptor::DatabaseState;
use kuroshio_state::format::erasure::ErasureFilter;
use kuroshio_state::format::request_record::{RecordLookup, UnreservedOutcome, share_bucket};
use kuroshio_state::result_meter::encode_result;
use kuroshio_storage::StorageError;
use smallvec::smallvec;

use super::Database;
use super::deferred_lookups::DeferredLookup;
use crate::MAX_TIME_LEAD_MS;
use crate::commit_read::PendingRead;
use crate::context::Context;
use crate::evaluator::Work;
use crate::gate::{
    HeadRequest, Query, QueryKind, Waiter, encode_database_not_found, encode_diverged_copy,
    encode_full_queue, encode_load_mismatch, encode_unknown,
};
use crate::job::Task;
use crate::recent_ids::IdStatus;
use crate::request_cost::{estimate_cost_bytes, estimate_read_cost_bytes};
use crate::requests::{Request, RequestIndex, WaiterKind, discard_deleted_record, hide_deleted_record};
use crate::route_confirmation::encode_unconfirmed_route;
use crate::sequencer::{Input, Refusal};

impl Database {
    pub fn handle_request(&mut self, waiter: Waiter, operation: Operation, context: &mut Context) {
        self.is_referenced = true;
        let cost_bytes = estimate_cost_bytes(&operation);
        self.usage.record_request(&operation, cost_bytes);
        let mut control = None;
        let kind = match operation {
            Operation::Commit { request_id, bundle_hash, read, bundle } => {
                let Some(waiter) = self.admit_commit_read(waiter, read, context) else { return };
                let bundle_hash = bundle_hash.unwrap_or_else(|| bundle.compute_hash());
                let work = Work::Bundle(bundle);
                return self.admit_work(waiter, request_id, Some(bundle_hash), work, cost_bytes, context);
            }
            Operation::Cancel(request_id) => {
                return self.admit_work(waiter, request_id, None, Work::Cancellation, cost_bytes, context);
            }
            Operation::Lookup(request_id) => QueryKind::Lookup(request_id, None),
            Operation::Read(request) => {
                QueryKind::Read { request: Arc::new(request), start_time_ms: None, clock_round: None }
            }
            Operation::ReadIndex { known_fence_checksum } => {
                QueryKind::ReadIndex { start: None, known_fence_checksum, clock_round: None }
            }
            Operation::Changes(request) => {
                let deadline_us = context.now.monotonic_us + u64::from(request.wait_ms) * 1000;
                QueryKind::Changes { request, deadline_us }
            }
            Operation::Describe => QueryKind::Describe { start_time_ms: 0 },
            Operation::ListHeads(databases) => {
                return context.gate.hold_head_request(self.id, waiter, HeadRequest::List(databases, None));
            }
            Operation::FollowHeads { databases, pass } => {
                return context.gate.hold_head_request(
                    self.id,
                    waiter,
                    HeadRequest::List(databases, Some(pass)),
                );
            }
            Operation::Close { database, name, revision } => {
                return context.gate.hold_head_request(
                    self.id,
                    waiter,
                    HeadRequest::Close { database, name, revision },
                );
            }
            Operation::MergeFences { fences, known_checksum } => {
                context.gate.token_fences.merge_fences(&fences);
                QueryKind::Fences { known_checksum, has_fences: fences != FenceSet::default() }
            }
            // A creation is small, so it may use a part of the margin. Its database can then move to other disks.
            Operation::Configure { .. }
                if !context.disk.quorum_credit.has_space(DiskPriority::Expiry) && self.is_unused_tenant() =>
            {
                let message = "the disks of the shard's voters have no space for another database".to_owned();
                return context.gate.send_reply(waiter, encode_unknown(UnknownReason::DiskFull, message));
            }
            Operation::Configure { revision, settings } => {
                // A copy has no effect, and no request id joins it to the original. Each would take its own batch.
                let is_copy = self.committed.header.is_active() && revision <= self.committed.header.revision;
                control = (!is_copy).then_some((revision, Some(settings)));
                QueryKind::Describe { start_time_ms: 0 }
            }
            Operation::Delete { revision } => {
                control = Some((revision, None));
                QueryKind::Describe { start_time_ms: 0 }
            }
            Operation::Move { generation, step } => {
                return self.admit_move_step(waiter, generation, step, cost_bytes, context);
            }
            Operation::Forwarded { generation, operation } => {
                return self.admit_forwarded_request(waiter, generation, &operation, context);
            }
            Operation::Checkpoint(step) => {
                return self.admit_checkpoint_step(waiter, step, cost_bytes, context);
            }
            Operation::Shard(_) => {
                let error = InvalidRequest::new("operation is Shard, expected an operation on a database");
                return context.gate.send_reply(waiter, encode_result(&Err(error.into())));
            }
        };
        let Some(waiter) = self.reserve_memory(waiter, cost_bytes, context) else { return };
        let query = Query { waiter, kind, cost_bytes, is_confirmed: false };
        match control {
            Some((revision, settings)) => {
                context.gate.mark_write(&query.waiter);
                self.arrivals.push(Input::Control(Box::new((revision, settings, query))))
            }
            None => self.queue_query(query),
        }
    }

    /// Returns whether this is a tenant's database of which the shard stores no descriptor.
    fn is_unused_tenant(&self) -> bool {
        let header = &self.evaluated.header;
        !self.id.is_system() && header.state == DatabaseState::Absent && header.get_forwarding().is_none()
    }

    /// Attaches `read` to `waiter` and returns the waiter, or refuses the request.
    fn admit_commit_read(
        &mut self,
        waiter: Waiter,
        read: Option<Box<ReadRequest>>,
        context: &mut Context,
    ) -> Option<Waiter> {
        let Some(request) = read else { return Some(waiter) };
        // The keys of `request` would retain the bundle of a retry, for which nothing is charged.
        let request: ReadRequest =
            codec::decode(&codec::encode(&request)).expect("the read was just encoded");
        let cost_bytes = estimate_read_cost_bytes(&request);
        let waiter = self.reserve_memory(waiter, cost_bytes, context)?;
        context.gate.attach_read(&waiter, PendingRead { database: self.id, request, cost_bytes });
        Some(waiter)
    }

    fn admit_work(
        &mut self,
        waiter: Waiter,
        id: RequestId,
        bundle_hash: Option<BundleHash>,
        work: Work,
        cost_bytes: usize,
        context: &mut Context,
    ) {
        context.gate.mark_write(&waiter);
        let kind = bundle_hash.map_or(WaiterKind::Cancellation, WaiterKind::Commit);
        if let Some(request) = self.requests.find_request(&id) {
            context.metrics.duplicate_count += 1;
            if request.record.is_some() && self.committed.header.state == DatabaseState::Deleted {
                return context.gate.hold_reply(self.id, waiter, encode_database_not_found());
            }
            let erasures = &self.committed.contents.erasure_queue;
            let reply = request.join_waiter(self.id, waiter, kind, erasures, context);
            return self.unfiltered_replies.extend(reply);
        }
        let Some(waiter) = self.reserve_memory(waiter, cost_bytes, context) else { return };
        let waiters = smallvec![(waiter, kind)];
        let request = Request {
            id,
            bundle_hash,
            has_preloaded_rows: false,
            work: Some(work),
            cost_bytes,
            waiters,
            record: None,
            erased_record: None,
        };
        self.arrivals.push(Input::Request(self.requests.insert_request(request)));
    }

    /// Charges `cost_bytes` and returns the waiter, or refuses the request.
    pub(super) fn reserve_memory(
        &mut self,
        waiter: Waiter,
        cost_bytes: usize,
        context: &mut Context,
    ) -> Option<Waiter> {
        let authentication = context.gate.get_authentication(&waiter);
        if let Some(charge) = context.budget.admit_request(authentication, self.in_flight_bytes, cost_bytes) {
            context.gate.attach_charge(&waiter, charge);
            self.charge_memory(cost_bytes, context);
            return Some(waiter);
        }
        let message = format!(
            "the database has {} bytes in flight, and its or its token's share of the node has no room for {cost_bytes} more",
            self.in_flight_bytes
        );
        context.metrics.refused_count += 1;
        context.gate.send_reply(waiter, encode_full_queue(message));
        None
    }

    pub(super) fn deduplicate_arrivals(&mut self, context: &mut Context) -> Result<(), StorageError> {
        let mut uncertain_ids = Vec::new();
        context.work.start_slice();
        for input in std::mem::take(&mut self.arrivals) {
            if let Input::Request(index) = input {
                let Request { id, work, .. } = &self.requests[index];
                if work.is_none() {
                    uncertain_ids.push((id.clone(), index));
                    continue;
                }
                if let IdStatus::Uncertain(load) = self.recent_ids.classify_id(id, context.now.monotonic_us) {
                    uncertain_ids.push((id.clone(), index));
                    if let Some(load) = load {
                        self.dispatch_task(Task::LoadSlice(load), None, context)?;
                    }
                    continue;
                }
                self.admit_new_request(index, context)?;
            } else {
                self.sequencer.push_input(input, context);
            }
        }
        self.start_id_lookups(uncertain_ids, context)
    }

    pub(super) fn start_id_lookups(
        &mut self,
        mut uncertain_ids: Vec<(RequestId, RequestIndex)>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        context.metrics.id_lookup_count += uncertain_ids.len() as u64;
        self.progress.lookup_count += uncertain_ids.len();
        uncertain_ids.sort_unstable_by(|first, second| first.0.cmp(&second.0));
        let reads = uncertain_ids.chunk_by(|first, second| share_bucket(&first.0, &second.0)).collect_vec();
        for task_reads in reads.chunks(context.config.job_read_count.max(1)) {
            let (ids, indexes): (_, Vec<_>) = task_reads.iter().copied().flatten().cloned().unzip();
            let requesters = indexes.iter().map(|&index| {
                context.gate.get_requester(self.requests[index].find_last_waiter(&context.gate))
            });
            let reservations =
                requesters.map(|requester| context.create_result_reservation(requester)).collect();
            let task = Task::FindRequests {
                ids,
                indexes,
                reservations,
                filter: self.build_erasure_filter(),
                records: Vec::new(),
            };
            self.dispatch_task(task, Some(reads.len()), context)?;
        }
        Ok(())
    }

    /// Returns the filter for the records in the snapshot of a task that starts now.
    pub(super) fn build_erasure_filter(&self) -> ErasureFilter {
        ErasureFilter::from_queues(
            &self.applied.contents.erasure_queue,
            &self.committed.contents.erasure_queue,
        )
    }

    pub(super) fn complete_id_lookups(
        &mut self,
        indexes: Vec<RequestIndex>,
        records: Vec<RecordLookup>,
        filter: &ErasureFilter,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        self.progress.lookup_count -= indexes.len();
        // The database may have been deleted and created again during the lookup.
        let DatabaseSettings { initial_sequence, load_id, .. } = self.committed.header.settings;
        let mut new_indexes = Vec::new();
        for (index, record) in indexes.into_iter().zip(records) {
            let record = match record {
                // A copy that was sent after a newer erasure may have joined the request.
                Ok(Some(_))
                    if filter.started_count != self.committed.contents.erasure_queue.started_count =>
                {
                    self.arrivals.push(Input::Request(index));
                    continue;
                }
                Ok(record) => record,
                Err(outcome) => {
                    self.defer_lookup(DeferredLookup::Request(index), outcome, context);
                    continue;
                }
            };
            let request = &self.requests[index];
            let record = if load_id.is_none() || !self.committed.header.is_active() {
                let may_be_substitute = self.committed.header.may_have_substitute_records();
                hide_deleted_record(&request.id, record, initial_sequence)?.map(|record| {
                    if may_be_substitute { record.hide_substitute(request.bundle_hash) } else { record }
                })
            } else if request.get_load_id() == load_id {
                // The restored data includes this id, so it needs a record of its own, which later backups export.
                discard_deleted_record(record, initial_sequence)?
            } else {
                // The load's copy of the id may have joined this one, and must not take its answer for final.
                self.refuse_request(index, Refusal::LoadMismatch { is_loading: true }, context);
                continue;
            };
            match record {
                // The deletion has discarded the unfinished erasures, and a creation may precede the reply's barrier.
                Some(_) if self.committed.header.state == DatabaseState::Deleted => {
                    self.refuse_request(index, Refusal::DatabaseNotFound, context)
                }
                Some(record) => {
                    context.metrics.duplicate_count += 1;
                    let request = &mut self.requests[index];
                    let address = context.gate.get_address(request.find_last_waiter(&context.gate));
                    request.answer_waiters(self.id, &record, address, context);
                    if request.waiters.is_empty() {
                        self.remove_request(index, context);
                    } else {
                        request.work = None;
                        let outcome = UnreservedOutcome { size_bytes: record.reply.len() };
                        self.defer_lookup(DeferredLookup::Request(index), outcome, context);
                    }
                }
                None if request.work.is_none() => {
                    let message = format!(
                        "the record of request_id {} was removed while this copy waited for memory",
                        request.id
                    );
                    self.fail_request(index, &encode_unknown(UnknownReason::Unavailable, message), context);
                }
                None => new_indexes.push(index),
            }
        }
        new_indexes.sort_by_key(|&index| context.gate.get_arrival_number(&self.requests[index].waiters[0].0));
        match &mut self.parked {
            // Only a turn may take a snapshot.
            Some(parked) => parked.new_requests.extend(new_indexes),
            None => new_indexes
                .into_iter()
                .for_each(|index| self.sequencer.push_input(Input::Request(index), context)),
        }
        Ok(())
    }

    pub(super) fn refuse_request(&mut self, index: RequestIndex, refusal: Refusal, context: &mut Context) {
        let reply = match refusal {
            // A newer leader may have created the database.
            Refusal::DatabaseNotFound => {
                return self.hold_refusal(index, &encode_database_not_found(), context);
            }
            // Once the revision is committed, `answer_query` replaces this reply for each copy that is itself fenced.
            Refusal::Fenced => {
                let message =
                    "a copy of the request had an invalid token, or was for another database of this name";
                let reply = encode_unknown(UnknownReason::Unavailable, message.to_owned());
                return self.hold_refusal(index, &reply, context);
            }
            Refusal::LateExpiry { delay_ms } => encode_unknown(
                UnknownReason::Conflict,
                format!(
                    "the commit time of the database is ahead of the clocks, so a key would expire {delay_ms} ms late, \
                     expected at most {MAX_TIME_LEAD_MS}; bundles without a TTL are accepted"
                ),
            ),
            Refusal::DisputedClocks => encode_unknown(
                UnknownReason::Unavailable,
                format!(
                    "the clocks of the replicas or regions differ by more than {} ms, and it is unknown which are correct; \
                     bundles without a TTL are accepted",
                    kuroshio_proto::MAX_TTL_EXTENSION_MS
                ),
            ),
            Refusal::UnavailablePartition(message) => encode_unknown(UnknownReason::Unavailable, message),
            Refusal::FullBuffer(size_bytes) => encode_unknown(
                UnknownReason::Overloaded,
                format!(
                    "the write buffer of the database has {size_bytes} bytes, expected less than {}; its partitions have yet \
                     to take the previous checkpoint",
                    context.config.buffers.max_buffer_bytes
                ),
            ),
            Refusal::DivergedCopy(shard) => encode_diverged_copy(shard),
            Refusal::UnconfirmedRoute => encode_unconfirmed_route(context.shard),
            Refusal::LoadMismatch { is_loading } => encode_load_mismatch(is_loading),
            Refusal::SubstituteBundle => encode_unknown(
                UnknownReason::Conflict,
                "the restore would record a wrong outcome for a request id; upgrade the command line"
                    .to_owned(),
            ),
            Refusal::Closed => encode_unknown(
                UnknownReason::Unavailable,
                "the database takes no commit, because its deletion waits for a backup".to_owned(),
            ),
            Refusal::CatalogFull => encode_unknown(
                UnknownReason::DiskFull,
                "the disks of the catalog's voters are at their free-space reserve; no database or token can be added"
                    .to_owned(),
            ),
            // The leader hands over, so a retry can succeed.
            Refusal::DiskFull { required_bytes, .. } if self.id.is_system() => encode_unknown(
                UnknownReason::Unavailable,
                format!("the leader's disk has no space for an entry that needs {required_bytes} bytes"),
            ),
            Refusal::DiskFull { priority, required_bytes } => {
                let credit = context.disk.get_credit();
                let message = if context.has_disk_space(self.id, priority) {
                    format!(
                        "the bundle may need {required_bytes} bytes of disk space, but a replica's disk has {} unreserved",
                        credit.get_bytes(DiskPriority::Read)
                    )
                } else {
                    let accepted = match [DiskPriority::Pop, DiskPriority::Delete]
                        .map(|priority| credit.has_space(priority))
                    {
                        [true, _] => "removals and pops",
                        [false, true] => "deletes without checks",
                        [false, false] => "deletions of databases and changes of settings",
                    };
                    format!("a replica's disk is at its free-space reserve; only {accepted} are accepted")
                };
                encode_unknown(UnknownReason::DiskFull, message)
            }
            Refusal::RequestIdQuotaExceeded { growth_bytes, max_size_bytes } => encode_unknown(
                UnknownReason::RequestIdQuotaExceeded,
                format!(
                    "request records have added {growth_bytes} bytes above max_size_bytes {max_size_bytes}, and \
                     this one could exceed their margin; use a current UUIDv7, or raise max_size_bytes"
                ),
            ),
            Refusal::RequestBytesExceeded { request_bytes, max_request_bytes } => encode_unknown(
                UnknownReason::RequestIdQuotaExceeded,
                format!(
                    "the retained outcomes have request_bytes {request_bytes}, expected less than max_request_bytes \
                     {max_request_bytes}; wait until they expire, lower request_retention_ms or raise max_size_bytes"
                ),
            ),
            Refusal::TooManyPurges { purge_count, size_bytes } => encode_unknown(
                UnknownReason::RateLimited,
                format!(
                    "the database would have {purge_count} unfinished purges and erasures with {size_bytes} bytes of \
                     bounds, expected at most {MAX_PURGE_COUNT} with {MAX_PURGE_BYTES}"
                ),
            ),
            Refusal::RateLimited { max_commits_per_s } => encode_unknown(
                UnknownReason::RateLimited,
                format!("the database exceeds max_commits_per_s {max_commits_per_s}"),
            ),
        };
        context.metrics.refused_count += 1;
        // The refusal depends on the work of the first copy, so it does not apply to other operations with this id.
        let Request { id, bundle_hash, waiters, .. } = self.remove_request(index, context);
        for (waiter, kind) in waiters {
            match kind {
                WaiterKind::Lookup => self.handle_request(waiter, Operation::Lookup(id.clone()), context),
                _ if kind.get_bundle_hash() == bundle_hash => context.gate.send_reply(waiter, reply.clone()),
                WaiterKind::Cancellation => {
                    self.handle_request(waiter, Operation::Cancel(id.clone()), context)
                }
                // Its bundle was not kept.
                WaiterKind::Commit(_) => {
                    let message =
                        format!("another operation with request_id {id} was in flight, and was refused");
                    context.gate.send_reply(waiter, encode_unknown(UnknownReason::Unavailable, message));
                }
            }
        }
    }

    /// Like [`Self::fail_request`], after a read barrier.
    fn hold_refusal(&mut self, index: RequestIndex, reply: &Bytes, context: &mut Context) {
        for (waiter, _) in self.remove_request(index, context).waiters {
            context.gate.hold_reply(self.id, waiter, reply.clone());
        }
    }

    /// Removes a request that has no record, and sends `reply` to all its waiters.
    pub(super) fn fail_request(&mut self, index: RequestIndex, reply: &Bytes, context: &mut Context) {
        for (waiter, _) in self.remove_request(index, context).waiters {
            context.gate.send_reply(waiter, reply.clone());
        }
    }

    pub(super) fn remove_request(&mut self, index: RequestIndex, context: &mut Context) -> Request {
        let request = self.requests.remove_request(index);
        self.release_memory(request.cost_bytes, context);
        request
    }
}
