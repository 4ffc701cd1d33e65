//! The event loop of one replica. Like the real one, each turn takes all waiting inputs and advances the replica
//! once. The auditor sees every output before it takes effect.

use bytes::Bytes;
use foldhash::HashMap;
use kuroshio_pipeline::PipelineMetrics;
use kuroshio_proto::{DatabaseId, NodeId, Now, ReplyAddress, ShardId, ShardReply, ShardRequest};
use kuroshio_replica::{JobResult, MessagePriority, Replica, ReplicaOutput, ReplicaStatus, Role};
use kuroshio_routing::decode_result;
use kuroshio_storage::{StateStore, StorageError};
use rand::Rng;

use super::{ProcessId, ProcessInput, StopCause};
use crate::RarePath;
use crate::audit::LogAudit;
use crate::environment::Environment;

/// The number of consecutive turns without an input or a wait that count as a busy loop.
const MAX_IMMEDIATE_TURN_COUNT: u32 = 10_000;
/// One in this many applies is followed by a comparison of the whole state.
const STATE_COMPARISON_INTERVAL: u32 = 16;

/// One `Replica` value of a process. A shard may be closed and opened again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ReplicaKey {
    pub shard: ShardId,
    pub instance: u64,
}

pub(crate) type ReplicaCall = Box<dyn FnOnce(&mut Replica, Now)>;

pub(crate) enum ReplicaInput {
    Request(ReplyAddress, ShardRequest),
    Message(NodeId, Bytes),
    PeerDisconnected(NodeId),
    LogDurable(u64),
    JobFinished(JobResult),
    Call(ReplicaCall),
}

pub(crate) struct ReplicaHost {
    pub key: ReplicaKey,
    pub replica: Replica,
    /// The status after the last turn.
    pub status: ReplicaStatus,
    /// The time before which this event loop does not run.
    pub stalled_until_us: u64,
    /// The time of the live timer. A timer that fires at another time is stale.
    pub timer_us: u64,
    process: ProcessId,
    inbox: Vec<ReplicaInput>,
    immediate_turn_count: u32,
    log_audit: LogAudit,
    /// The database of each unanswered request.
    request_databases: HashMap<ReplyAddress, DatabaseId>,
    epoch_metrics: Option<PipelineMetrics>,
    /// Whether the next applied state is compared, because it results from a start or a snapshot.
    must_compare_state: bool,
}

impl ReplicaHost {
    pub fn new(key: ReplicaKey, process: ProcessId, replica: Replica, log_audit: LogAudit) -> Self {
        Self {
            key,
            status: replica.get_status(),
            replica,
            stalled_until_us: 0,
            timer_us: u64::MAX,
            process,
            inbox: Vec::new(),
            immediate_turn_count: 0,
            log_audit,
            request_databases: HashMap::default(),
            epoch_metrics: None,
            must_compare_state: true,
        }
    }

    pub fn push_input(&mut self, input: ReplicaInput, environment: &mut Environment) {
        if self.inbox.is_empty() {
            let delay_us = environment.random.random_range(0..=environment.config.max_turn_delay_us);
            environment.schedule_input(delay_us, self.process, ProcessInput::RunTurn(self.key));
        }
        self.inbox.push(input);
    }

    /// Ensures that the replica runs within `delay_us`.
    pub fn set_timer(&mut self, delay_us: u64, environment: &mut Environment) {
        let timer_us = environment.time_us + delay_us;
        if timer_us < self.timer_us {
            self.timer_us = timer_us;
            environment.schedule_input(
                delay_us,
                self.process,
                ProcessInput::ReplicaTimer(self.key, timer_us),
            );
        }
    }

    /// Runs one turn, and returns the audited outputs.
    pub fn run_turn(
        &mut self,
        now: Now,
        store: &dyn StateStore,
        environment: &mut Environment,
    ) -> Result<Vec<ReplicaOutput>, StopCause> {
        let has_inputs = !self.inbox.is_empty();
        for input in std::mem::take(&mut self.inbox) {
            self.handle_input(now, input)?;
        }
        let mut outputs = Vec::new();
        self.replica.advance(now, &mut outputs)?;
        let previous = std::mem::replace(&mut self.status, self.replica.get_status());
        if self.status.is_ready && !previous.is_ready {
            environment.fault_model.record_repair(self.key.shard, self.process);
        }
        let is_permitted = |output| environment.fault_model.permits_output(self.key.shard, output);
        if self.replica.get_role() == Role::Leader && !outputs.iter().all(is_permitted) {
            return Err(StopCause::ProposalOutsideFaultModel);
        }

        let is_immediate = !has_inputs && self.replica.get_next_deadline_us() <= now.monotonic_us;
        self.immediate_turn_count = if is_immediate { self.immediate_turn_count + 1 } else { 0 };
        assert!(
            self.immediate_turn_count < MAX_IMMEDIATE_TURN_COUNT,
            "busy loop: shard {} asked for {MAX_IMMEDIATE_TURN_COUNT} turns without a wait, in {:?}",
            self.key.shard,
            self.status
        );

        self.audit_outputs(&outputs, environment);
        self.audit_state(&previous, store, environment);
        self.record_transition(&previous, environment);
        Ok(outputs)
    }

    /// Adds the counters of the replica, which is about to be dropped, to the coverage.
    pub fn record_coverage(&self, environment: &mut Environment) {
        environment.coverage.record_replica(&self.replica.get_metrics());
        self.epoch_metrics.inspect(|metrics| environment.coverage.record_epoch(metrics));
        if self.status.is_installing_snapshot {
            environment.coverage.record_path(RarePath::SnapshotInstallInterrupted);
        }
    }

    fn handle_input(&mut self, now: Now, input: ReplicaInput) -> Result<(), StorageError> {
        match input {
            ReplicaInput::Request(address, request) => {
                self.request_databases.insert(address, request.route.database);
                self.replica.handle_request(now, address, request);
            }
            ReplicaInput::Message(sender, message) => self.replica.handle_message(now, sender, message),
            ReplicaInput::PeerDisconnected(peer) => self.replica.handle_peer_disconnected(now, peer),
            ReplicaInput::LogDurable(write_id) => self.replica.handle_log_durable(now, write_id),
            ReplicaInput::JobFinished(result) => self.replica.handle_job_result(now, result)?,
            ReplicaInput::Call(call) => call(&mut self.replica, now),
        }
        Ok(())
    }

    fn audit_outputs(&mut self, outputs: &[ReplicaOutput], environment: &mut Environment) {
        let audit = environment.auditor.get_shard(self.key.shard);
        for output in outputs {
            match output {
                ReplicaOutput::AppendLog { records, .. } => {
                    self.log_audit.record_writes(records, self.process, audit, &mut environment.coverage);
                }
                ReplicaOutput::Send { priority: MessagePriority::Urgent, .. } => {
                    environment.coverage.record_path(RarePath::UrgentMessageSent);
                }
                ReplicaOutput::Send { priority: MessagePriority::Bulk, .. }
                    if self.status.role != Role::Leader =>
                {
                    environment.coverage.record_path(RarePath::SnapshotContinuedByFormerLeader);
                }
                _ => {}
            }
        }
        self.log_audit.check_commits(self.status.commit_index, audit);
        for output in outputs {
            let ReplicaOutput::Replies(replies) = output else { continue };
            for (address, reply) in replies {
                // A duplicated request has one address and several replies, so the database stays recorded.
                let database = self.request_databases[address];
                if let ShardReply::Done(result) = reply {
                    let result = decode_result(result);
                    audit.check_visibility(database, &result);
                    environment.coverage.record_result(&result);
                }
            }
        }
    }

    /// Compares the store with the reference. No job writes to it between an apply's result and the next job.
    fn audit_state(
        &mut self,
        previous: &ReplicaStatus,
        store: &dyn StateStore,
        environment: &mut Environment,
    ) {
        if self.status.is_installing_snapshot || self.status.role == Role::Removing {
            self.must_compare_state = true;
        } else if std::mem::take(&mut self.must_compare_state)
            || (self.status.applied_index != previous.applied_index
                && environment.random.random_ratio(1, STATE_COMPARISON_INTERVAL))
        {
            environment.coverage.record_path(RarePath::StateCompared);
            let audit = environment.auditor.get_shard(self.key.shard);
            audit.check_state(self.process.node, self.status.applied_index, &*store.take_snapshot());
        }
    }

    fn record_transition(&mut self, previous: &ReplicaStatus, environment: &mut Environment) {
        let status = &self.status;
        if status.term != previous.term || status.role != Role::Leader {
            self.epoch_metrics.take().inspect(|metrics| environment.coverage.record_epoch(metrics));
        }
        if status.role == Role::Leader {
            self.epoch_metrics = self.replica.get_metrics().pipeline;
        }
        if status.role == Role::Learner {
            let audit = environment.auditor.get_shard(self.key.shard);
            environment.fault_model.record_non_voter(self.key.shard, self.process, audit);
        }
        let get_phase =
            |status: &ReplicaStatus| (status.role, status.voters.len(), status.is_installing_snapshot);
        if get_phase(status) != get_phase(previous) || status.is_ready != previous.is_ready {
            tracing::debug!(shard = %self.key.shard, ?status);
        }
        if get_phase(status) != get_phase(previous) {
            environment.draw_transition_fault(self.key.shard, self.process.node);
        }
    }
}
