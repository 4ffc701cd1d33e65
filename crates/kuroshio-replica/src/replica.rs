//! The replica's state, its inputs, and the order of the steps of `poll_outputs`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_pipeline::NodeBudget;
use kuroshio_proto::{NodeId, Now};
use kuroshio_storage::{LogReader, StorageError};
use raft::Raft;

use crate::admission::Admission;
use crate::apply::Store;
use crate::catch_up::Throttle;
use crate::clock::{Clock, Random};
use crate::consensus::StateVersion;
use crate::election::Election;
use crate::entry_log::{EntryLog, EntryPosition};
use crate::failure_detector::{DecayingMaximum, FailureDetector};
use crate::follower::Follower;
use crate::handover::Handover;
use crate::job::{Completion, JobResult};
use crate::leader::Leadership;
use crate::membership::{Address, Identity, Membership, MembershipHistory, ReplicaId};
use crate::message::{Body, Header, decode_message};
use crate::outage::{ConnectionFailure, Outages};
use crate::outbox::{Outbox, ReplicaOutput};
use crate::recovery::Recovery;
use crate::requests::Requests;
use crate::snapshot_receiver::IncomingSnapshot;
use crate::snapshot_sender::OutgoingSnapshot;
use crate::transfer::StallBackoff;
use crate::write_queue::WriteQueue;
use crate::{ReplicaConfig, ReplicaMetrics};

/// One replica of a shard. See the crate documentation for the calling convention.
pub struct Replica {
    pub(crate) config: ReplicaConfig,
    pub(crate) clock: Clock,
    pub(crate) random: Random,
    pub(crate) budget: Arc<NodeBudget>,
    pub(crate) log_reader: LogReader,
    pub(crate) outbox: Outbox,
    pub(crate) metrics: ReplicaMetrics,

    /// Its `id` equals `identity.id`. It has no unstable entries and no messages between two inputs.
    pub(crate) raft: Raft<EntryLog>,
    pub(crate) identity: Identity,
    pub(crate) history: MembershipHistory,
    /// The membership that `raft` uses: the latest of `history`, except on a leader that has not yet made its
    /// proposal durable.
    pub(crate) membership: Membership,
    pub(crate) writes: WriteQueue,
    /// Identifies the last `HardState` that was queued for the log, if the log has one.
    pub(crate) written_state: Option<StateVersion>,
    pub(crate) store: Store,

    pub(crate) recovery: Recovery,
    pub(crate) admission: Admission,
    pub(crate) election: Election,
    pub(crate) detector: FailureDetector,
    pub(crate) outages: Outages,
    /// Present once the host is shutting down.
    pub(crate) handover: Option<Handover>,
    pub(crate) follower: Follower,
    pub(crate) incoming_snapshot: Option<IncomingSnapshot>,
    /// By recipient. A transfer outlives the leadership that began it.
    pub(crate) outgoing_snapshots: BTreeMap<ReplicaId, OutgoingSnapshot>,
    pub(crate) throttle: Throttle,
    /// Present exactly while `raft` is the leader, and never carried into another term.
    pub(crate) leadership: Option<Leadership>,
    pub(crate) stall_backoff: StallBackoff,
    /// The durations of completed fsyncs and applies, and those of the pipeline's jobs.
    pub(crate) storage_durations: DecayingMaximum,
    pub(crate) job_durations: DecayingMaximum,
    pub(crate) requests: Requests,
    /// The term, the leader and the membership version of the last `GroupChanged`.
    pub(crate) reported_group: Option<(u64, Option<NodeId>, u64)>,
}

impl Replica {
    /// Processes a message from the replica of this shard on the node `from`.
    pub fn handle_message(&mut self, now: Now, from: NodeId, message: Bytes) {
        self.update_time(now);
        if self.admission.removal.is_some() || from == self.config.node {
            return;
        }
        let (header, body) = match decode_message(&message) {
            Ok(decoded) => decoded,
            Err(error) => {
                self.metrics.invalid_message_count += 1;
                tracing::debug!(shard = %self.config.shard, %from, %error, "dropped a message");
                return;
            }
        };
        tracing::trace!(shard = %self.config.shard, %from, header.term, ?body, "received a message");
        self.admission.record_peer(from);
        self.outages.record_message(from, self.clock.age_us);
        let sender = Address { node: from, id: header.sender };
        let is_addressed = header.recipient == self.raft.id && sender.id != self.raft.id;
        // These messages are neither heartbeats nor answers to one, so they say nothing about its delay.
        if is_addressed
            && !matches!(body, Body::VoteRequest { .. } | Body::Snapshot(_) | Body::SnapshotReply(..))
        {
            self.detector.record_message(from, &self.clock);
        }
        // Only a request extends the urgency, so that two replicas do not keep each other in it.
        if header.is_urgent && matches!(body, Body::Heartbeat(_) | Body::VoteRequest { .. }) {
            self.outbox.mark_urgent(from, self.clock.age_us);
        }
        match body {
            Body::Recover(request) => self.handle_recover(sender, request),
            Body::RecoverReply(reply) => self.handle_recover_reply(sender, header.term, reply),
            Body::MembershipQuery => self.send_membership_notice(from),
            Body::MembershipNotice { membership, is_invitation } => {
                self.handle_membership_notice(sender, membership, is_invitation);
            }
            Body::Join { first_version } => self.handle_join(sender, first_version),
            Body::Heartbeat(_) if !is_addressed || self.check_recovery_overdue() => {
                self.outbox.send_message_as(header.recipient, sender, header.term, &Body::ReplicaUnavailable);
            }
            _ if !is_addressed || self.recovery.is_blocking => {}
            Body::VoteRequest { is_pre_vote, last } => {
                self.handle_vote_request(sender, header.term, is_pre_vote, last);
            }
            Body::VoteReply { is_pre_vote, is_granted, minimum } => {
                self.handle_vote_reply(sender, header.term, is_pre_vote, is_granted, minimum);
            }
            Body::Snapshot(message) => self.handle_snapshot_message(sender, header.term, message),
            Body::SnapshotReply(transfer, reply) => self.handle_snapshot_reply(sender, transfer, reply),
            Body::Append(_) | Body::Heartbeat(_) | Body::TimeoutNow
                if !self.accept_leader(sender, header.term) => {}
            Body::Append(append) => self.handle_append(sender, append),
            Body::Heartbeat(heartbeat) => self.handle_heartbeat(sender, heartbeat),
            Body::TimeoutNow => self.handle_timeout_now(),
            Body::ReplicaUnavailable => self.handle_replica_unavailable(sender, header.term),
            _ if !self.accept_follower(sender, header) => {}
            Body::AppendAccepted { index } => self.handle_append_accepted(sender, index),
            Body::AppendRejected { index, hint } => self.handle_append_rejected(sender, index, hint),
            Body::HeartbeatRequest => self.handle_heartbeat_request(),
            Body::HeartbeatReply(reply) => self.handle_heartbeat_reply(sender, reply),
        }
    }

    /// Processes the failure of the connection to `node`. If it is in this region and led the shard, an election
    /// starts without a timeout; the pre-vote fails if the other voters still hear from it. Between regions the
    /// failure may be a short stall, so it only ends the quiescence.
    pub fn handle_peer_disconnected(&mut self, now: Now, node: NodeId) {
        self.update_time(now);
        let is_local = node.get_region() == self.config.node.get_region();
        if is_local {
            self.suspect_leader(node);
            self.suspect_follower(node);
            self.suspect_snapshot_sender(node);
        }
        if self.membership.has_node(node) {
            let failure = if is_local { ConnectionFailure::Reset } else { ConnectionFailure::Stall };
            self.outages.record_failure(node, failure, self.clock.age_us);
            self.handle_heartbeat_request();
            self.request_heartbeat();
        }
    }

    /// Processes the durability of the `AppendLog` with `write_id`, and of all earlier ones.
    pub fn handle_log_durable(&mut self, now: Now, write_id: u64) {
        self.update_time(now);
        self.record_storage_duration(self.writes.get_oldest_submission_us());
        if let Some(EntryPosition { term, index }) = self.writes.complete_writes(write_id) {
            // A proposed membership must be in effect before the leader's own copy counts toward it.
            self.activate_membership(index);
            self.raft.on_persist_entries(index, term);
            self.process_raft_changes();
        }
    }

    /// Processes the result of a job. An error is a failure of the local storage, which must stop the process.
    pub fn handle_job_result(&mut self, now: Now, result: JobResult) -> Result<(), StorageError> {
        self.update_time(now);
        let completion = (*result.completion)?;
        if result.instance != self.outbox.instance {
            return Ok(());
        }
        match completion {
            Completion::Evaluated { term, job_number, result } => {
                self.handle_evaluated(term, job_number, result)?;
            }
            Completion::Applied { position, applier } => self.handle_applied(position, applier),
            Completion::Flushed { install_count, durable_index } => {
                self.handle_flushed(install_count, durable_index);
            }
            Completion::ReadsServed(replies) => self.handle_reads_served(replies),
            Completion::LogRead { term, peer, entries } => self.handle_log_read(term, peer, entries),
            Completion::ChunkRead { peer, transfer, items, cursor } => {
                self.handle_chunk_read(peer, transfer, items, cursor);
            }
            Completion::ChunksWritten { installed } => self.handle_chunks_written(installed),
            Completion::DataDeleted => self.handle_data_deleted(),
        }
        Ok(())
    }

    /// Runs the timers and appends the replica's outputs to `outputs`. The host calls it after each group of
    /// inputs, and at `get_next_deadline_us`. An error is a failure of the local storage.
    pub fn poll_outputs(&mut self, now: Now, outputs: &mut Vec<ReplicaOutput>) -> Result<(), StorageError> {
        self.update_time(now);
        self.outbox.expire_urgent_nodes(self.clock.age_us);
        self.advance_admission();
        if self.admission.removal.is_none() {
            self.advance_recovery();
            self.release_held_messages();
            self.advance_follower();
            self.advance_election();
            self.advance_catch_up();
            self.advance_leadership()?;
            self.advance_outgoing_snapshots();
            self.advance_incoming_snapshot();
            self.advance_store();
            self.report_group();
        }
        self.advance_requests();
        self.advance_quiescence();
        outputs.extend(self.writes.submit_records(self.clock.time_us, self.raft.term));
        outputs.append(&mut self.outbox.outputs);
        if !self.outbox.replies.is_empty() {
            outputs.push(ReplicaOutput::Replies(std::mem::take(&mut self.outbox.replies)));
        }
        outputs.extend(self.poll_removed());
        Ok(())
    }

    /// Returns the monotonic time at which the host calls `poll_outputs` if no input arrives before.
    pub fn get_next_deadline_us(&self) -> u64 {
        let has_unreported_entries =
            |leadership: &Leadership| leadership.has_unreported_entries(self.store.applied.index);
        if self.has_request_backlog() || self.leadership.as_ref().is_some_and(has_unreported_entries) {
            return self.clock.now.monotonic_us;
        }
        // Timers that are not listed tolerate the delay until the clock's next periodic wake-up.
        let deadlines = match &self.leadership {
            _ if self.admission.removal.is_some() => [None; 4],
            Some(leadership) => {
                [Some(leadership.heartbeat_us), self.get_apply_deadline_us(), self.throttle.resume_us, None]
            }
            None => [
                Some(self.election.campaign_us),
                self.get_apply_deadline_us(),
                self.throttle.resume_us,
                self.follower.gap_timeout_us,
            ],
        };
        let deadline_us =
            self.clock.convert_deadline(deadlines.into_iter().flatten().min().unwrap_or(u64::MAX));
        let pipeline = self.leadership.as_ref().and_then(|leadership| leadership.pipeline.as_ref());
        deadline_us.min(pipeline.and_then(|pipeline| pipeline.get_next_deadline_us()).unwrap_or(u64::MAX))
    }

    pub(crate) fn update_time(&mut self, now: Now) {
        self.clock.update_time(now);
        self.outbox.wall_ms = now.wall_ms;
    }

    pub(crate) fn get_last_position(&self) -> EntryPosition {
        self.raft.store().get_last()
    }

    pub(crate) fn is_voter(&self) -> bool {
        self.membership.has_voter(self.raft.id)
    }

    /// Returns whether a follower's reply is for the current leadership, and records the contact.
    fn accept_follower(&mut self, sender: Address, header: Header) -> bool {
        self.adopt_term(header.term);
        let peer =
            self.leadership.as_mut().and_then(|leadership| leadership.find_peer(header.term, sender.id));
        let Some(peer) = peer.filter(|peer| peer.address == sender) else { return false };
        peer.record_contact(&self.clock, header.wall_ms);
        self.detector.watch_follower(sender.node, self.clock.time_us);
        self.outages.record_reply(sender.node, self.clock.age_us);
        true
    }

    fn report_group(&mut self) {
        let (term, leader) = (self.raft.term, self.get_leader());
        let group = Some((term, leader, self.membership.version));
        if self.reported_group != group {
            self.reported_group = group;
            let members = self.list_member_nodes();
            self.outbox.outputs.push(ReplicaOutput::GroupChanged { term, leader, members });
        }
    }
}
