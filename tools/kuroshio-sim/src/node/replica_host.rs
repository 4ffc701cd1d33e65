//! Runs the turns of one shard's loop. The auditor sees every output before it takes effect.

use std::sync::Arc;

use foldhash::HashMap;
use kuroshio_core::{ShardHandle, ShardInput, ShardLoop};
use kuroshio_pipeline::PipelineMetrics;
use kuroshio_proto::{DatabaseId, Now, ReplyAddress, ShardReply};
use kuroshio_replica::{MessagePriority, MissingEvidence, ReplicaOutput, ReplicaStatus, Role};
use kuroshio_routing::{Delivery, decode_result};
use kuroshio_storage::StateStore;
use rand::Rng;

use super::work::{Work, WorkMeter};
use super::{ProcessId, ProcessInput, StopCause};
use crate::RarePath;
use crate::audit::LogAudit;
use crate::environment::Environment;

/// The number of consecutive turns without an input or a wait that count as a busy loop.
const MAX_IMMEDIATE_TURN_COUNT: u32 = 10_000;
/// One in this many applies is followed by a comparison of the whole state.
const STATE_COMPARISON_INTERVAL: u32 = 16;

pub(crate) struct ReplicaHost {
    pub handle: Arc<ShardHandle>,
    pub shard_loop: ShardLoop,
    /// The requests that the replica has received.
    pub request_count: u64,
    /// The status after the last turn.
    pub status: ReplicaStatus,
    /// The time before which this event loop does not run.
    pub stalled_until_us: u64,
    /// The time of the live timer. A timer that fires at another time is stale.
    pub timer_us: u64,
    process: ProcessId,
    immediate_turn_count: u32,
    log_audit: LogAudit,
    /// The first records of the next `AppendLog`, which `log_audit` already has.
    unreserved_record_count: usize,
    /// The database of each unanswered request.
    request_databases: HashMap<ReplyAddress, DatabaseId>,
    epoch_metrics: Option<PipelineMetrics>,
    /// Whether the next applied state is compared, because it results from a start or a snapshot.
    must_compare_state: bool,
}

impl ReplicaHost {
    pub fn new(process: ProcessId, shard_loop: ShardLoop, log_audit: LogAudit) -> Self {
        Self {
            handle: shard_loop.get_handle().clone(),
            status: shard_loop.get_replica().get_status(),
            shard_loop,
            request_count: 0,
            stalled_until_us: 0,
            timer_us: u64::MAX,
            process,
            immediate_turn_count: 0,
            unreserved_record_count: 0,
            log_audit,
            request_databases: HashMap::default(),
            epoch_metrics: None,
            must_compare_state: true,
        }
    }

    /// Ensures that the replica runs within `delay_us`.
    pub fn set_timer(&mut self, delay_us: u64, environment: &mut Environment) {
        let timer_us = environment.time_us + delay_us;
        if timer_us < self.timer_us {
            self.timer_us = timer_us;
            environment.schedule_input(
                delay_us,
                self.process,
                ProcessInput::ReplicaTimer(self.handle.clone(), timer_us),
            );
        }
    }

    /// Runs one turn, and returns the audited outputs.
    pub fn run_turn(
        &mut self,
        now: Now,
        store: &dyn StateStore,
        meter: &WorkMeter,
        environment: &mut Environment,
    ) -> Result<Vec<ReplicaOutput>, StopCause> {
        let (mut inputs, mut outputs) = (Vec::new(), Vec::new());
        self.handle.take_inputs(&mut inputs);
        for input in &inputs {
            if let ShardInput::Requests(_, requests) = input {
                meter.record_work(Work::ReplicaRequest, requests.len());
                self.request_count += requests.len() as u64;
                self.request_databases
                    .extend(requests.iter().map(|(address, request)| (*address, request.route.database)));
            }
        }
        let (shard, Environment { fault_model, auditor, .. }) = (self.handle.shard, &mut *environment);
        if self.status.term == 0
            && !fault_model.permits_founding(shard, self.process, auditor.get_shard(shard))
        {
            return Err(StopCause::FoundingOutsideFaultModel);
        }
        let has_inputs = !inputs.is_empty();
        self.shard_loop.run_turn(now, &mut inputs, &mut outputs)?;
        let previous = std::mem::replace(&mut self.status, self.shard_loop.get_replica().get_status());
        if self.status.is_ready && !previous.is_ready {
            environment.fault_model.record_repair(self.handle.shard, self.process);
        }
        let is_permitted = |output| environment.fault_model.permits_output(self.handle.shard, output);
        if self.shard_loop.get_replica().get_role() == Role::Leader && !outputs.iter().all(is_permitted) {
            return Err(StopCause::ProposalOutsideFaultModel);
        }

        let is_immediate = !has_inputs && self.shard_loop.get_next_deadline_us() <= now.monotonic_us;
        self.immediate_turn_count = if is_immediate { self.immediate_turn_count + 1 } else { 0 };
        assert!(
            self.immediate_turn_count < MAX_IMMEDIATE_TURN_COUNT,
            "busy loop: shard {} asked for {MAX_IMMEDIATE_TURN_COUNT} turns without a wait, in {:?}",
            self.handle.shard,
            self.status
        );

        self.audit_outputs(&outputs, environment);
        self.audit_state(&previous, store, environment);
        let previous_metrics = self.epoch_metrics.filter(|_| previous.term == self.status.term);
        self.record_transition(&previous, environment);
        self.record_turn_work(&previous_metrics.unwrap_or_default(), meter);
        Ok(outputs)
    }

    fn record_turn_work(&self, previous: &PipelineMetrics, meter: &WorkMeter) {
        meter.record_work(Work::Turn, 1);
        let Some(current) = &self.epoch_metrics else { return };
        let get_increase = |get_count: fn(&PipelineMetrics) -> u64| {
            get_count(current).saturating_sub(get_count(previous)) as usize
        };
        meter.record_work(
            Work::Bundle,
            get_increase(|metrics| metrics.durable_bundle_count + metrics.speculated_bundle_count),
        );
        meter.record_work(Work::Row, get_increase(|metrics| metrics.scanned_row_count));
    }

    /// Adds the counters of the replica, which is about to be dropped, to the coverage.
    pub fn record_coverage(&self, environment: &mut Environment) {
        environment.coverage.record_replica(&self.shard_loop.get_replica().get_metrics());
        self.epoch_metrics.inspect(|metrics| environment.coverage.record_epoch(metrics));
        if self.status.is_installing_snapshot {
            environment.coverage.record_path(RarePath::SnapshotInstallInterrupted);
        }
    }

    fn audit_outputs(&mut self, outputs: &[ReplicaOutput], environment: &mut Environment) {
        let audit = environment.auditor.get_shard(self.handle.shard);
        for output in outputs {
            match output {
                ReplicaOutput::AppendLog { records, needs_sync, .. } => {
                    let audited_count =
                        if *needs_sync { std::mem::take(&mut self.unreserved_record_count) } else { 0 };
                    let records = &records[audited_count..];
                    self.log_audit.record_writes(records, self.process, audit, &mut environment.coverage);
                }
                ReplicaOutput::Send { priority: MessagePriority::Bulk, .. }
                    if self.status.role != Role::Leader =>
                {
                    environment.coverage.record_path(RarePath::SnapshotServedByFollower);
                }
                _ => {}
            }
        }
        // The replica may send and commit entries whose write waits for disk space.
        let records = &self.shard_loop.get_replica().get_unreserved_records()[self.unreserved_record_count..];
        self.unreserved_record_count += records.len();
        self.log_audit.record_writes(records, self.process, audit, &mut environment.coverage);
        self.log_audit.check_commits(self.status.commit_index, audit);
        for output in outputs {
            let ReplicaOutput::Replies(replies) = output else { continue };
            for (address, reply) in replies {
                if let ShardReply::Done(result) | ShardReply::DoneInPlace { result, .. } = reply {
                    // A duplicated request has one address and several replies, so the database stays recorded.
                    let (database, result) = (
                        self.request_databases[address],
                        decode_result(&Delivery::new(0, result.clone()).result),
                    );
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
            let audit = environment.auditor.get_shard(self.handle.shard);
            audit.check_state(self.process.node, self.status.applied_index, &*store.take_snapshot());
        }
    }

    fn record_transition(&mut self, previous: &ReplicaStatus, environment: &mut Environment) {
        let status = &self.status;
        if status.term != previous.term || status.role != Role::Leader {
            self.epoch_metrics.take().inspect(|metrics| environment.coverage.record_epoch(metrics));
        }
        if status.role == Role::Leader {
            self.epoch_metrics = self.shard_loop.get_replica().get_metrics().pipeline;
        }
        if status.role == Role::Learner {
            let audit = environment.auditor.get_shard(self.handle.shard);
            environment.fault_model.record_non_voter(self.handle.shard, self.process, audit);
        }
        if previous.previous_voters.is_empty() && !status.previous_voters.is_empty() {
            environment.coverage.record_path(RarePath::JointMembership);
        }
        if environment.confirms_disks
            && status.missing_evidence == Some(MissingEvidence::Confirmation)
            && status.missing_evidence != previous.missing_evidence
        {
            let (shard, node) = (self.handle.shard, self.process.node);
            let has_lost_disk =
                |voter| voter != node && environment.fault_model.list_damaged_shards(voter).contains(&shard);
            assert!(
                status.voters.iter().copied().any(has_lost_disk),
                "liveness: shard {shard} awaits a confirmation, but no other of the voters {:?} has lost its disk",
                status.voters
            );
            environment.schedule_confirmation(shard, node);
        }
        let get_phase =
            |status: &ReplicaStatus| (status.role, status.voters.len(), status.is_installing_snapshot);
        if get_phase(status) != get_phase(previous) || status.is_ready != previous.is_ready {
            tracing::debug!(shard = %self.handle.shard, ?status);
        }
        if get_phase(status) != get_phase(previous) {
            environment.draw_transition_fault(self.handle.shard, self.process.node);
        }
    }
}
