//! Reads, feed requests, lookups and descriptions. They see the committed state and never a speculative one.
//!
//! An answer that a newer leader could contradict waits for a read barrier. Only two answers are valid without
//! one: an eventual read of an active database, and a feed page with events. Both need the request's `min_revision`.

use bytes::Bytes;
use kuroshio_admission::Reservation;
use kuroshio_proto::{ChangesResponse, ReadIndex, RequestId, Response, ShardReply, UnknownReason};
use kuroshio_state::feed::{FeedRead, Selection, encode_position_refusal, get_first_required_sequence};
use kuroshio_state::format::descriptor::DatabaseState;
use kuroshio_state::read::ReadAttempt;
use kuroshio_state::result_meter::encode_result;
use kuroshio_state::state_reader::{FeedBounds, can_serve_read};
use kuroshio_state::work::OPERATION_NS;
use kuroshio_storage::StorageError;

use super::Database;
use crate::commit_read::PendingRead;
use crate::context::{Context, PollKey};
use crate::gate::{
    Query, QueryKind, Waiter, encode_database_not_found, encode_diverged_copy, encode_load_mismatch,
    encode_request_id_expired, encode_unknown,
};
use crate::job::Task;
use crate::requests::WaiterKind;
use crate::route_confirmation::encode_unconfirmed_route;
use crate::sequencer::Input;

/// The size of in-memory feed records whose decoding costs as much as one point read.
const FEED_BYTES_PER_READ: usize = 1024;

impl Database {
    pub fn queue_query(&mut self, query: Query) {
        self.ready_queries.push_back(query);
    }

    /// Starts the `read` of an answered commit. Without a `waiter`, the commit was refused.
    pub fn queue_commit_read(&mut self, read: PendingRead, waiter: Option<Waiter>, context: &mut Context) {
        let cost_bytes = read.cost_bytes;
        match waiter {
            Some(waiter) => self.queue_query(Query {
                waiter,
                kind: read.into_query_kind(),
                cost_bytes,
                is_confirmed: true,
            }),
            None => self.release_memory(cost_bytes, context),
        }
    }

    pub fn expire_long_poll(&mut self, key: PollKey) {
        self.ready_queries.extend(self.long_polls.remove(&key));
    }

    /// Resumes the long polls that the committed state answers.
    pub(super) fn wake_long_polls(&mut self, context: &mut Context) {
        let header = &self.committed.header;
        let woken_polls = self.long_polls.extract_if(.., |_, query| {
            !header.is_active()
                || matches!(&query.kind, QueryKind::Changes { request, .. } if request.after < Some(header.sequence))
        });
        for (key, query) in woken_polls {
            context.poll_timers.remove(&(key, self.id));
            self.ready_queries.push_back(query);
        }
    }

    /// Performs a slice of the replies to retries and lookups that wait for the filter of unfinished erasures.
    pub(super) fn filter_replies(&mut self, context: &mut Context) {
        context.work.start_slice();
        while !context.work.is_slice_spent()
            && let Some(reply) = self
                .unfiltered_replies
                .pop_front_if(|reply| context.work.admit_step(reply.estimate_work_ns()))
        {
            self.heavy_ticket = None;
            context.work.charge_work(reply.estimate_work_ns());
            reply.send_reply(self.id, &mut context.gate);
        }
        if self.unfiltered_replies.is_empty() {
            self.unfiltered_replies.shrink_to_fit();
        }
    }

    /// Returns `true` if it stopped after a slice.
    pub(super) fn execute_queries(&mut self, context: &mut Context) -> Result<bool, StorageError> {
        context.work.start_slice();
        loop {
            let (is_spent, sequence) = (context.work.is_slice_spent(), self.committed.header.sequence);
            if !is_spent
                && let Some((query, attempt)) = (self.waiting_reads.pop_read(self.applied.batch_count))
                    .or_else(|| Some((self.pop_queued_read(context)?, ReadAttempt::default())))
            {
                self.execute_query(query, attempt, context)?;
            } else if let Some(query) =
                self.ready_queries.pop_front_if(|query| !is_spent || query.is_ready_read(sequence))
            {
                if let Some(query) = self.try_queue_read(query, context) {
                    self.execute_query(query, ReadAttempt::default(), context)?;
                }
            } else {
                self.ready_queries.shrink_to(4);
                return Ok(is_spent);
            }
        }
    }

    pub(super) fn answer_query(&mut self, query: Query, reply: Bytes, context: &mut Context) {
        self.answer_reserved_query(query, reply, None, context);
    }

    /// Like [`Self::answer_query`], for a `reply` that may have a separate `reservation`.
    pub(super) fn answer_reserved_query(
        &mut self,
        query: Query,
        reply: Bytes,
        reservation: Option<Bytes>,
        context: &mut Context,
    ) {
        self.release_memory(query.cost_bytes, context);
        // The committed state is at least as new as the state from which `reply` was computed.
        let revision = self.committed.header.revision;
        let reply = if let Err(refusal) = context.gate.check_token(&query.waiter) {
            encode_result(&Err(refusal.into()))
        } else if context.gate.is_fenced(&query.waiter, revision) {
            encode_result(&Ok(Response::Superseded { database: self.id, revision }))
        } else if context.gate.awaits_deletion(&query.waiter, &self.committed.header) {
            encode_outdated_revision(revision)
        } else {
            reply
        };
        context.gate.send_shard_reply(query.waiter, ShardReply::from_encoding(reply, reservation));
    }

    fn execute_query(
        &mut self,
        mut query: Query,
        attempt: ReadAttempt,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        context.work.charge_work(OPERATION_NS);
        let header = &self.committed.header;
        if let QueryKind::Read { .. }
        | QueryKind::ReadIndex { .. }
        | QueryKind::Changes { .. }
        | QueryKind::Checkpoint(_)
        | QueryKind::Lookup(..) = query.kind
            && let Some(refusal) = header.conflicting_shard.map(encode_diverged_copy).or_else(|| {
                (context.is_route_unconfirmed(self.id, header) && !context.routes.is_readable(self.id))
                    .then(|| encode_unconfirmed_route(context.shard))
            })
        {
            self.answer_query(query, refusal, context);
            return Ok(());
        }
        match &query.kind {
            QueryKind::Read { request, .. }
                if query.is_ready_read(header.sequence) && can_serve_read(header, request) =>
            {
                return self.start_read(query, attempt, context);
            }
            QueryKind::Checkpoint(_) => return self.execute_checkpoint_step(query, context),
            QueryKind::Changes { request, .. } => {
                let bounds = FeedBounds::new(&self.committed);
                if let Some(after) = bounds.find_page_start(request) {
                    let limit = context.build_result_limit(&query.waiter, request.max_result_bytes);
                    let read =
                        FeedRead::new(request, after, bounds, self.applied.header.get_position(), limit);
                    return self.read_feed(query, read, context);
                }
            }
            _ => {}
        }
        let trimmed_sequence = self.committed.contents.feed_trimmed_sequence;
        let is_active = header.is_active_since(match &query.kind {
            QueryKind::Read { request, .. } => request.min_revision,
            QueryKind::Changes { request, .. } => request.min_revision,
            _ => 0,
        });
        let reply = match &mut query.kind {
            QueryKind::Read { request, .. }
                if is_active && !request.is_permitted_during(header.settings.load_id) =>
            {
                encode_load_mismatch(true)
            }
            QueryKind::ReadIndex { .. } | QueryKind::Changes { .. } | QueryKind::Lookup(..)
                if is_active && header.settings.load_id.is_some() =>
            {
                encode_load_mismatch(true)
            }
            QueryKind::Changes { request, deadline_us, .. } if is_active => match request.get_position() {
                Some(after) if !after.matches_position(header.get_position()) => {
                    encode_position_refusal(after, trimmed_sequence, header.sequence)
                }
                Some(_) if context.now.monotonic_us < *deadline_us => {
                    let key = (*deadline_us, context.gate.get_arrival_number(&query.waiter));
                    context.poll_timers.insert((key, self.id));
                    self.long_polls.insert(key, Query { is_confirmed: false, ..query });
                    return Ok(());
                }
                _ => {
                    let response = ChangesResponse::new(header.get_position(), Vec::new());
                    encode_result(&Ok(Response::Changes(response)))
                }
            },
            &mut QueryKind::Fences { known_checksum, has_fences } => {
                self.execute_fence_query(query, known_checksum, has_fences, context);
                return Ok(());
            }
            QueryKind::Describe { start_time_ms } if !query.is_confirmed => {
                *start_time_ms = context.quorum_time.estimate_ms;
                Bytes::new()
            }
            QueryKind::ReadIndex { start, .. } if !query.is_confirmed && is_active => {
                *start = Some((header.revision, header.get_position()));
                Bytes::new()
            }
            _ if !query.is_confirmed => Bytes::new(),
            // The record of a UUIDv7 outlasts the deletion, but its outcome does not.
            QueryKind::Decided(reply) if header.state != DatabaseState::Deleted => reply.clone(),
            QueryKind::MoveReply(reply) => reply.clone(),
            QueryKind::Lookup(id, reservation) if is_active => {
                let (id, reservation) = (id.clone(), reservation.take());
                return self.find_outcome(query, id, reservation, context);
            }
            QueryKind::ReadIndex { start, known_fence_checksum, clock_round } if is_active => {
                if self.awaits_clock_round(clock_round, context) {
                    context.gate.hold_query(self.id, query);
                    return Ok(());
                }
                encode_result(&Ok(Response::ReadIndex(ReadIndex {
                    position: start
                        .filter(|&(revision, _)| revision == header.revision)
                        .map_or(header.get_position(), |(_, position)| position),
                    revision: header.revision,
                    current_time_ms: context.quorum_time.estimate_ms,
                    fences: context
                        .gate
                        .token_fences
                        .get_fences()
                        .select_unknown_fences(*known_fence_checksum),
                })))
            }
            QueryKind::Describe { start_time_ms } if is_active => {
                let mut status = self.committed.get_status(context.quorum_time.estimate_ms);
                // A later commit time can be before an estimate, but not before a confirmed time.
                let time_ms = context.quorum_time.confirmed_ms.min(*start_time_ms);
                status.min_next_time_ms = self.find_uncommitted_time_ms().unwrap_or(u64::MAX).min(time_ms);
                encode_result(&Ok(Response::Database(status)))
            }
            _ if header.is_active() => encode_outdated_revision(header.revision),
            _ => encode_database_not_found(),
        };
        if query.is_confirmed {
            self.answer_query(query, reply, context);
        } else {
            context.gate.hold_query(self.id, query);
        }
        Ok(())
    }

    /// Returns the commit time of the first bundle that has a sequence number and is not committed.
    pub fn find_uncommitted_time_ms(&self) -> Option<u64> {
        let evaluated_headers = self.evaluated_batches.iter().map(|batch| &batch.descriptor.header);
        let mut headers = evaluated_headers.chain(self.unresolved_batches.iter().map(|batch| &batch.header));
        Some(headers.find(|header| header.sequence > self.committed.header.sequence)?.time_ms)
    }

    /// Adds the committed, unapplied records to `read`, and starts it.
    fn read_feed(
        &mut self,
        query: Query,
        mut read: FeedRead,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let (first_sequence, last_sequence) = (get_first_required_sequence(read.after), read.last_sequence);
        let batches = &self.evaluated_batches;
        let first_index = batches.partition_point(|batch| batch.descriptor.header.sequence < first_sequence);
        let last_index = batches.partition_point(|batch| batch.descriptor.header.sequence < last_sequence);
        let indexes = first_index..(last_index + 1).min(self.committed_batch_count);
        if let Selection::Export(export) = &mut read.selection {
            export.filter = self.build_erasure_filter();
            let requests = indexes.clone().flat_map(|index| &batches[index].requests);
            let requests = requests.inspect(|_| context.work.charge_work(OPERATION_NS));
            let requests = requests.map(|&index| &self.requests[index]);
            export.add_unapplied_records(
                requests.filter_map(|request| Some((request.id.clone(), request.record.clone()?))),
            );
        }
        read.unapplied_records = indexes
            .map(|index| batches[index].feed_record.clone())
            .filter(|record| !record.is_empty())
            .collect();
        context.work.charge_work(OPERATION_NS / 8 * read.unapplied_records.len() as u64);
        let stored_event_count =
            self.applied.header.sequence.min(last_sequence).saturating_sub(read.after.sequence) as usize;
        let read_count = stored_event_count
            + read.unapplied_records.iter().map(Bytes::len).sum::<usize>() / FEED_BYTES_PER_READ;
        self.dispatch_task(Task::ReadFeed { query, read, reply: Bytes::new() }, Some(read_count), context)
    }

    fn find_outcome(
        &mut self,
        query: Query,
        id: RequestId,
        reservation: Option<Reservation>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        if let Some(request) = self.requests.find_request(&id) {
            drop(reservation);
            let erasures = &self.committed.contents.erasure_queue;
            let reply = request.join_waiter(self.id, query.waiter, WaiterKind::Lookup, erasures, context);
            self.unfiltered_replies.extend(reply);
            self.release_memory(query.cost_bytes, context);
            return Ok(());
        }
        let header = &self.committed.header;
        let reply = if header.is_behind_horizon(&id) {
            encode_request_id_expired(&id, header.horizon_ms)
        } else if let Some(horizon_ms) = header.find_expiring_horizon_ms(&id, context.quorum_time.estimate_ms)
        {
            self.sequencer.push_input(Input::ExpiredLookup(horizon_ms, Box::new(query)), context);
            return Ok(());
        } else {
            encode_unknown(UnknownReason::NotSeen, format!("request_id {id} has no record"))
        };
        context.metrics.id_lookup_count += 1;
        let initial_sequence = header.settings.initial_sequence;
        let reservation = reservation
            .unwrap_or_else(|| context.create_result_reservation(context.gate.get_requester(&query.waiter)));
        let task = Task::Lookup {
            query,
            id,
            initial_sequence,
            may_be_substitute: header.may_have_substitute_records(),
            reservation,
            filter: self.build_erasure_filter(),
            reply: Ok(reply),
        };
        self.dispatch_task(task, Some(1), context)
    }
}

fn encode_outdated_revision(revision: u64) -> Bytes {
    let message =
        format!("the shard has revision {revision} of the database, expected the catalog's later one");
    encode_unknown(UnknownReason::Unavailable, message)
}
