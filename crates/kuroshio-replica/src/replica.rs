//! The replica's state, its inputs, and the order of the steps of `poll_outputs`.

mod apply;
mod consensus;
mod election;
mod flush;
mod follower_fetches;
pub(crate) mod follower_reads;
mod follower_steps;
mod handover;
mod install_backoff;
mod invariants;
mod leader_steps;
mod lifecycle;
mod log_monitor;
mod quiescence;
mod read_index;
mod recovery;
mod requests;
mod snapshot_receiver;
mod startup;
mod status;
mod traces;
mod transitions;
mod truncation;
mod unapplied_entries;

use bytes::Bytes;
use kuroshio_proto::{BaseResult, NodeId, Now};
use kuroshio_storage::{LogReader, StorageError};
use rand::rngs::SmallRng;

use self::apply::Apply;
use self::consensus::StateVersion;
use self::election::Election;
use self::flush::Flush;
use self::follower_fetches::FIRST_FOLLOWER_FETCH_ID;
use self::follower_reads::FollowerReads;
use self::handover::{Handover, RequestOutage};
use self::lifecycle::Lifecycle;
use self::log_monitor::LogMonitor;
pub use self::recovery::{MissingEvidence, OVERRIDE_LIFETIME};
use self::recovery::{Recovery, RollbackGuard};
use self::requests::Requests;
use self::snapshot_receiver::IncomingSnapshot;
pub use self::status::{ReplicaMetrics, ReplicaStatus, Role};
use self::truncation::Truncation;
use crate::context::Context;
use crate::entry_log::EntryPosition;
use crate::job::{Completion, JobResult};
use crate::leader::{Leader, StallHistory};
use crate::membership::{Address, Identity};
use crate::message::{Body, decode_message};
use crate::outage::ConnectionFailure;
use crate::outbox::ReplicaOutput;
use crate::role::RoleState;

/// One replica of a shard. See the crate documentation for the calling convention.
pub struct Replica {
    /// Agrees with the state and the term of `raft` between two inputs.
    role: RoleState,
    /// The only part of the replica that a role can reach.
    context: Context,
    random: SmallRng,
    log_reader: LogReader,

    /// Its `id` is that of `raft`.
    identity: Identity,
    /// Identifies the last `HardState` that was queued for the log, if the log has one.
    written_state: Option<StateVersion>,
    recovery: Recovery,
    rollback_guard: RollbackGuard,
    lifecycle: Lifecycle,
    election: Election,
    stalls: StallHistory,
    log_monitor: LogMonitor,
    /// Present once the host is shutting down.
    handover: Option<Handover>,
    /// Present while the host drops the requests of other nodes.
    request_outage: Option<RequestOutage>,

    apply: Apply,
    flush: Flush,
    truncation: Truncation,
    incoming_snapshot: Option<IncomingSnapshot>,
    install_backoff: install_backoff::InstallBackoff,

    requests: Requests,
    traces: traces::Traces,
    follower_reads: FollowerReads,
    /// The term, the leader and the membership version of the last `GroupChanged`.
    reported_group: Option<(u64, Option<NodeId>, u64)>,
}

impl Replica {
    /// Processes a message from the replica of this shard on the node `from`.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Bytes) {
        self.context.update_time(now);
        if self.role.is_removing() || from == self.context.config.node {
            return;
        }
        let (header, body) = match decode_message(&message) {
            Ok(decoded) => decoded,
            Err(error) => {
                self.context.metrics.invalid_message_count += 1;
                tracing::debug!(shard = %self.context.config.shard, %from, %error, "dropped a message");
                return;
            }
        };
        tracing::trace!(shard = %self.context.config.shard, %from, header.term, ?body, "received a message");
        self.lifecycle.record_peer(from);
        self.context.outages.record_message(from, self.context.clock.age_us);
        self.context.outbox.relays.remove(&from);
        let sender = Address { node: from, id: header.sender };
        let is_addressed = header.recipient == self.context.raft.id
            && sender.id != self.context.raft.id
            && !self.is_overridden_sender(sender, header.term);
        // The sender has restarted, so its silence was a failure and not a delay.
        if matches!(body, Body::Recover(_)) {
            self.context.detector.cancel_watch(from);
        }
        // These messages are neither heartbeats nor answers to one, so they say nothing about its delay.
        if is_addressed
            && !matches!(
                body,
                Body::VoteRequest { .. }
                    | Body::SnapshotAssignment { .. }
                    | Body::Snapshot(..)
                    | Body::SnapshotReply(..)
                    | Body::ReadIndexRequest(_)
                    | Body::ReadIndexReply { .. }
            )
        {
            self.context.record_peer_message(from);
        }
        if is_addressed && self.role.is_recovering() {
            self.record_running_voter(sender, header.term, &body);
        }
        match body {
            Body::Recover(request) => self.handle_recover(sender, request),
            Body::RecoverReply(reply) => self.handle_recover_reply(sender, header.term, reply),
            Body::Relay { origin, destination, message } => {
                self.handle_relayed_message(from, origin, destination, message)
            }
            Body::MembershipQuery => self.context.send_membership_notice(from, self.role.is_leader()),
            Body::MembershipNotice { membership, is_invitation } => {
                self.handle_membership_notice(sender, header.term, membership, is_invitation);
            }
            Body::Join { first_version, committed } => {
                self.with_leader(|leader, context| {
                    leader.handle_join(context, sender, first_version, committed)
                });
            }
            Body::HistoryQuery { generation, last } => self.handle_history_query(sender, generation, last),
            Body::HistoryConfirmation { last } if is_addressed => {
                self.handle_history_confirmation(header.term, last)
            }
            Body::HistoryRefusal { last } if is_addressed => self.lifecycle.refused_position = Some(last),
            Body::RetirementQuery { membership, committed } => {
                self.handle_retirement_query(sender, &membership, committed)
            }
            Body::RetirementApproval { membership, committed }
                if header.recipient == self.context.raft.id =>
            {
                self.handle_retirement_approval(membership, committed)
            }
            Body::HistoryConfirmation { .. }
            | Body::HistoryRefusal { .. }
            | Body::RetirementApproval { .. } => {}
            Body::Heartbeat(heartbeat)
                if !is_addressed
                    || self.check_recovery_overdue()
                    || self.has_lost_acknowledged_entries(sender, &heartbeat) =>
            {
                self.context.outbox.send_message_as(
                    header.recipient,
                    sender,
                    header.term,
                    &Body::ReplicaUnavailable,
                );
            }
            _ if !is_addressed || self.role.is_recovering() => {}
            Body::VoteRequest { is_pre_vote, last } => {
                self.handle_vote_request(sender, header.term, is_pre_vote, last);
            }
            Body::VoteReply { is_pre_vote, is_granted, minimum } => {
                self.handle_vote_reply(sender, header.term, is_pre_vote, is_granted, minimum);
            }
            Body::Snapshot(transfer, message) => {
                self.handle_snapshot_message(sender, header.term, transfer, message)
            }
            Body::SnapshotReply(transfer, reply) => {
                if self.context.handle_snapshot_reply(sender, transfer, reply) {
                    self.with_leader(|leader, _| leader.handle_snapshot_finished(sender.id));
                }
            }
            Body::ReadIndexRequest(request) => {
                self.with_leader(|leader, _| leader.handle_read_index_request(sender, header, request));
            }
            Body::ReadIndexReply { nonce, index } => {
                self.follower_reads.read_indexes.handle_reply(nonce, index)
            }
            Body::Append(_) | Body::Heartbeat(_) | Body::TimeoutNow | Body::SnapshotAssignment { .. }
                if !self.accept_leader(sender, header.term) => {}
            Body::Append(append) => self.handle_append(sender, append),
            Body::Heartbeat(heartbeat) => self.handle_heartbeat(sender, heartbeat),
            Body::SnapshotAssignment { transfer, recipient } => {
                self.context.begin_outgoing_snapshot(transfer, recipient, false);
            }
            Body::TimeoutNow => self.handle_timeout_now(),
            Body::ReplicaUnavailable => {
                self.with_leader(|leader, _| leader.handle_replica_unavailable(sender, header.term));
            }
            _ if !self.accept_follower(sender, header) => {}
            Body::AppendAccepted { index } => self.handle_append_accepted(sender, index),
            Body::AppendRejected { index, hint } => self.handle_append_rejected(sender, index, hint),
            Body::HeartbeatRequest => self.handle_heartbeat_request(),
            Body::HeartbeatReply(reply) => {
                self.with_leader(|leader, context| leader.handle_heartbeat_reply(context, sender, reply));
            }
        }
    }

    /// Processes the failure of the connection to `node`. If it is in this region and led the shard, an election
    /// starts without a timeout; the pre-vote fails if the other voters still hear from it. Between regions the
    /// failure may be a short stall, so it only ends the quiescence, and shortens a raised election timeout.
    pub fn handle_peer_disconnected(&mut self, now: Now, node: NodeId) {
        self.context.update_time(now);
        let is_local = node.get_region() == self.context.config.node.get_region();
        if is_local {
            self.context.detector.cancel_watch(node);
            self.suspect_leader(node);
            self.with_leader(|leader, _| leader.suspect_follower(node));
            self.suspect_snapshot_source(node);
        }
        if self.context.membership.has_node(node) {
            let failure = if is_local { ConnectionFailure::Reset } else { ConnectionFailure::Stall };
            self.context.outages.record_failure(node, failure, self.context.clock.age_us);
            self.handle_heartbeat_request();
            self.request_heartbeat();
        }
    }

    /// Returns the first records of the next `AppendLog`, which wait for disk space.
    pub fn get_unreserved_records(&self) -> &[kuroshio_storage::LogRecord] {
        &self.context.writes.unreserved_records
    }

    /// Processes the durability of the `AppendLog` with `write_id`, and of all earlier ones.
    pub fn handle_log_durable(&mut self, now: Now, write_id: u64) {
        self.context.update_time(now);
        let submitted_us = self.context.writes.get_oldest_submission_us();
        self.record_log_progress();
        self.context.record_storage_duration(submitted_us);
        self.context.report_latency(submitted_us.map_or(0, |start_us| self.context.clock.time_us - start_us));
        if let Some(EntryPosition { term, index }) = self.context.writes.complete_writes(write_id) {
            // A proposed membership must be in effect before the leader's own copy counts toward it.
            self.activate_membership(index);
            self.context.raft.on_persist_entries(index, term);
            self.process_raft_changes();
        }
    }

    /// Processes results of a [`ReplicaOutput::FetchBase`] of `term`, each with the id of its fetch.
    pub fn handle_base_results(&mut self, now: Now, term: u64, mut results: Vec<(u64, BaseResult)>) {
        self.context.update_time(now);
        for (id, result) in results.extract_if(.., |(id, _)| *id >= FIRST_FOLLOWER_FETCH_ID) {
            self.handle_follower_fetch_result(id, result);
        }
        if let Some(leader) = self.role.as_leader_mut() {
            leader.handle_base_results(&self.context, term, results);
        }
    }

    /// Processes the result of a job. An error is a failure of the local storage, which must stop the process.
    pub fn handle_job_result(&mut self, now: Now, result: JobResult) -> Result<(), StorageError> {
        self.context.update_time(now);
        let completion = (*result.completion)?;
        if result.instance != self.context.outbox.instance {
            return Ok(());
        }
        match completion {
            Completion::Evaluated { term, job_number, result } => {
                if let Some(leader) = self.role.as_leader_mut() {
                    leader.handle_evaluated(&self.context, &mut self.stalls, term, job_number, result)?;
                }
            }
            Completion::Applied { position, applier } => self.handle_applied(position, applier),
            Completion::Flushed { install_count, durable_index } => {
                self.handle_flushed(install_count, durable_index);
            }
            Completion::ReadsServed(replies) => self.handle_reads_served(replies),
            Completion::LogRead { term, peer, entries } => {
                self.with_leader(|leader, context| leader.handle_log_read(context, term, peer, entries));
            }
            Completion::ChunkRead { peer, transfer, number, chunk } => {
                self.context.handle_chunk_read(peer, transfer, number, chunk);
            }
            Completion::ChunksWritten { installed, has_backlog } => {
                self.handle_chunks_written(installed, has_backlog)
            }
            Completion::CopyMeasured { size_bytes } => self.handle_copy_measured(size_bytes),
            Completion::DataDeleted => self.handle_data_deleted(),
            Completion::Discarded => {}
        }
        Ok(())
    }

    /// Runs the timers and appends the replica's outputs to `outputs`. The host calls it after each group of
    /// inputs, and at `get_next_deadline_us`. An error is a failure of the local storage.
    pub fn poll_outputs(&mut self, now: Now, outputs: &mut Vec<ReplicaOutput>) -> Result<(), StorageError> {
        self.context.update_time(now);
        self.advance_lifecycle();
        if !self.role.is_removing() {
            self.context.advance_throttle();
            self.advance_recovery();
            self.release_held_messages();
            self.advance_follower();
            self.commit_read_indexes();
            self.advance_election();
            self.advance_leader()?;
            self.context.advance_outgoing_snapshots();
            self.advance_incoming_snapshot();
            self.advance_store();
            self.report_group();
        }
        self.advance_requests();
        self.advance_follower_reads()?;
        self.advance_quiescence();
        self.check_log_progress();
        self.context.update_entry_reservation();
        self.assert_invariants();
        self.context.writes.submit_records(self.context.clock.time_us, self.context.raft.term);
        outputs.extend(self.context.writes.poll_append(&self.context.config.disk_budget));
        outputs.append(&mut self.context.outbox.outputs);
        if !self.context.outbox.replies.is_empty() {
            self.attach_traces();
            outputs.push(ReplicaOutput::Replies(std::mem::take(&mut self.context.outbox.replies)));
        }
        outputs.extend(self.poll_removed());
        Ok(())
    }

    /// Returns the monotonic time at which the host calls `poll_outputs` if no input arrives before.
    pub fn get_next_deadline_us(&self) -> u64 {
        let has_unreported_entries =
            |leader: &Leader| leader.has_unreported_entries(self.context.store.applied.index);
        if self.has_request_backlog()
            || self.follower_reads.has_backlog()
            || self.role.as_leader().is_some_and(has_unreported_entries)
        {
            return self.context.clock.now.monotonic_us;
        }
        // Timers that are not listed tolerate the delay until the clock's next periodic wake-up.
        let (campaign_us, apply_us) = (Some(self.get_election_deadline_us()), self.get_apply_deadline_us());
        let resume_us = self.context.throttle.resume_us;
        let deadlines = match &self.role {
            RoleState::Removing(_) => [None; 4],
            RoleState::Leader(leader) => {
                [Some(leader.get_heartbeat_deadline_us()), apply_us, resume_us, None]
            }
            RoleState::Follower(follower) => {
                [campaign_us, apply_us, resume_us, follower.get_gap_deadline_us()]
            }
            RoleState::Recovering(_) | RoleState::Candidate => [campaign_us, apply_us, resume_us, None],
        };
        let deadline_us =
            self.context.clock.convert_deadline(deadlines.into_iter().flatten().min().unwrap_or(u64::MAX));
        let pipeline = self.role.as_leader().and_then(|leader| leader.get_pipeline());
        let pipeline_us = pipeline.and_then(|pipeline| pipeline.get_next_deadline_us());
        pipeline_us.into_iter().chain(self.follower_reads.get_next_deadline_us()).fold(deadline_us, u64::min)
    }

    fn report_group(&mut self) {
        let (term, leader) = (self.context.raft.term, self.get_leader());
        let group = Some((term, leader, self.context.membership.version));
        if self.reported_group != group {
            self.reported_group = group;
            let members = self.context.list_member_nodes();
            self.context.outbox.outputs.push(ReplicaOutput::GroupChanged { term, leader, members });
        }
    }
}
