//! The leadership of one term, which is one epoch of the pipeline.
//!
//! The pipeline starts once an entry of this term is applied. An entry is reported to it as committed when any
//! quorum holds the entry, with or without the leader's own fsync. A read barrier is confirmed when a quorum has
//! answered a heartbeat round that began after the barrier; no round number is used twice in a term. When the
//! term or the role changes, all of this state is dropped at once, and every waiter is redirected.

mod append_transit;
mod append_window;
mod catch_up;
mod disk_credit;
mod heartbeats;
mod quorum_clock;
mod read_index;
mod reconfiguration;
mod replication;
mod running_job;
mod slow_nodes;
mod transfer;

use std::collections::{BTreeMap, VecDeque};

use kuroshio_admission::ENTRY_SPACE_FACTOR;
use kuroshio_pipeline::{Pipeline, PipelineJobResult};
use kuroshio_proto::{BaseResult, ReplyAddress};
use kuroshio_storage::{LogReader, StorageError};

use self::quorum_clock::QuorumClock;
use self::reconfiguration::Reconfiguration;
use self::replication::Peer;
use self::running_job::RunningJob;
use self::slow_nodes::SlownessState;
use self::transfer::Transfer;
pub(crate) use self::transfer::{StallHistory, StepDownReason};
use crate::ReplicaOutput;
use crate::context::Context;
use crate::entry_log::{Entry, EntryLog};
use crate::job::{Completion, JobKind, ProbeSlot};
use crate::membership::{Address, ReplicaId};

/// The time after which a new read barrier starts a round although the previous round is unconfirmed.
const BARRIER_ROUND_INTERVAL_US: u64 = 2_000;
/// One call of `poll_outputs` reports this fraction of the applied entries to the pipeline, and at least this size.
const REPORT_STEP_COUNT: u64 = 8;
const MIN_REPORTED_BYTES: u64 = 32 << 10;

pub(crate) struct Leader {
    term: u64,
    /// The index of the first entry of the term.
    first_index: u64,
    peers: BTreeMap<ReplicaId, Peer>,
    log_reader: LogReader,
    pipeline: Option<Pipeline>,
    /// The log indexes of the pipeline's entries, at first with the time of their proposal.
    uncommitted_indexes: VecDeque<(u64, u64)>,
    unapplied_indexes: VecDeque<u64>,
    /// The time from the proposal of the latest committed entry to its commit.
    pub commit_latency_us: u64,
    /// The result of `is_quorum_lagging` at the last heartbeat.
    was_quorum_lagging: bool,
    /// While the pipeline refuses growth, the index after which its entries count as removals.
    last_growth_index: Option<u64>,
    /// The time since which the pipeline's next entry does not fit on the disk.
    withheld_since_us: Option<u64>,
    /// The pipeline's running jobs, by their number.
    running_jobs: BTreeMap<u64, RunningJob>,
    job_count: u64,
    /// The number and the start time of the last heartbeat round, and the time of the next.
    round: u64,
    round_started_us: u64,
    heartbeat_us: u64,
    /// The unconfirmed read barriers, each after the first round that confirms it.
    barriers: VecDeque<(u64, u64)>,
    /// In arrival order.
    read_indexes: Vec<read_index::WaitingReadIndex>,
    quorum_clock: QuorumClock,
    /// An injected fault: evaluated batches stay in the pipeline.
    is_writer_paused: bool,
    /// Whether the host of any voter is shutting down, and the result of `Replica::probe_log` for that.
    is_voter_stopping: bool,
    pub is_probe_durable: bool,
    transfer: Option<Transfer>,
    slowness: SlownessState,
    reconfiguration: Reconfiguration,
}

impl Leader {
    /// Begins the role after `raft` has won an election and appended the first entry of its term.
    pub fn new(context: &mut Context, log_reader: LogReader) -> Self {
        let (term, first_index) = (context.raft.term, context.get_last_position().index);
        context.raft.pending_conf_index = 0;
        // `raft` paused each follower after an append that `translate_message` drops.
        context.raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.resume());
        let mut leader = Self {
            term,
            first_index,
            peers: BTreeMap::new(),
            log_reader,
            pipeline: None,
            uncommitted_indexes: VecDeque::new(),
            unapplied_indexes: VecDeque::new(),
            commit_latency_us: context.config.timing.round_trip_us,
            was_quorum_lagging: false,
            last_growth_index: None,
            withheld_since_us: None,
            running_jobs: BTreeMap::new(),
            job_count: 0,
            round: 0,
            round_started_us: 0,
            heartbeat_us: 0,
            barriers: VecDeque::new(),
            read_indexes: Vec::new(),
            quorum_clock: QuorumClock::default(),
            is_writer_paused: false,
            is_voter_stopping: false,
            is_probe_durable: false,
            transfer: None,
            slowness: SlownessState::new(context.clock.age_us),
            reconfiguration: Reconfiguration::default(),
        };
        leader.update_peers(context);
        leader
    }

    /// Drops the speculative state, and returns the requests that remain unanswered.
    pub fn discard_epoch(self, context: &mut Context) -> Vec<ReplyAddress> {
        let mut waiters = Vec::new();
        if let Some(mut pipeline) = self.pipeline {
            context.metrics.record_discard(&pipeline.get_metrics());
            context.outbox.replies.append(&mut pipeline.take_replies());
            let (addresses, state) = pipeline.end_epoch();
            waiters = addresses;
            context.outbox.start_job(JobKind::Discard, move || {
                drop(state);
                Ok(Completion::Discarded)
            });
        }
        waiters.extend(self.reconfiguration.into_waiters());
        waiters
    }

    pub fn get_term(&self) -> u64 {
        self.term
    }

    pub fn get_pipeline(&self) -> Option<&Pipeline> {
        self.pipeline.as_ref()
    }

    pub fn get_pipeline_mut(&mut self) -> Option<&mut Pipeline> {
        self.pipeline.as_mut()
    }

    /// Iterates over the other members.
    pub fn iter_peers(&self) -> impl Iterator<Item = Address> {
        self.peers.values().map(|peer| peer.address)
    }

    pub fn is_transferring(&self) -> bool {
        self.transfer.is_some()
    }

    /// Returns whether requests may enter the pipeline.
    pub fn is_serving(&self) -> bool {
        self.pipeline.is_some() && !self.is_transferring()
    }

    pub fn set_writer_paused(&mut self, is_paused: bool) {
        self.is_writer_paused = is_paused;
    }

    /// Returns the part of the commit latency that the network, the disks and this node's run queue explain. The rest is
    /// a backlog of the log, which a larger grant would lengthen for all databases of the shard.
    pub fn estimate_base_latency_us(&self, context: &Context) -> u64 {
        let speed = context.config.node_speed.get_speed();
        let sync_us = self.peers.values().map(|peer| peer.speed.sync_us).fold(speed.sync_us, Option::max);
        let base_us = u64::from(sync_us.unwrap_or(0)) + u64::from(speed.delay_us);
        self.commit_latency_us.min(context.config.timing.round_trip_us + base_us)
    }

    /// Opens the pipeline's output gate up to the commit index.
    pub fn report_committed_entries(&mut self, context: &Context) {
        let Some(pipeline) = &mut self.pipeline else { return };
        let commit_index = context.raft.raft_log.committed;
        while let Some((index, proposed_us)) =
            self.uncommitted_indexes.pop_front_if(|(index, _)| *index <= commit_index)
        {
            self.commit_latency_us = context.clock.time_us - proposed_us;
            context
                .report_latency(self.commit_latency_us.saturating_sub(context.config.timing.round_trip_us));
            let entry_term = context.raft.store().get_position(index).map(|position| position.term);
            assert_eq!(entry_term, Some(self.term), "the committed entry {index} must be of this epoch");
            self.unapplied_indexes.push_back(index);
            pipeline.handle_entry_committed(context.clock.now);
        }
    }

    fn find_peer(&mut self, term: u64, id: ReplicaId) -> Option<&mut Peer> {
        self.peers.get_mut(&id).filter(|_| term == self.term)
    }

    /// Returns whether no request is being evaluated, replicated or confirmed.
    fn is_idle(&self) -> bool {
        self.uncommitted_indexes.is_empty() && self.running_jobs.is_empty() && self.barriers.is_empty()
    }

    pub fn has_unreported_entries(&self, applied_index: u64) -> bool {
        self.unapplied_indexes.front().is_some_and(|&index| index <= applied_index)
    }

    /// Reports some of the applied entries to the pipeline, which frees the memory of each of their requests.
    /// Reporting a whole apply run at once would pause the event loop for milliseconds.
    fn report_applied_entries(&mut self, applied_index: u64, log: &EntryLog) {
        let (Some(pipeline), Some(&first_index)) = (&mut self.pipeline, self.unapplied_indexes.front())
        else {
            return;
        };
        if first_index > applied_index {
            return;
        }
        let max_bytes =
            MIN_REPORTED_BYTES.max(log.measure_bytes(first_index, applied_index) / REPORT_STEP_COUNT);
        let entry_count = self.unapplied_indexes.partition_point(|&index| {
            index <= applied_index && log.measure_bytes(first_index, index) <= max_bytes
        });
        self.unapplied_indexes.drain(..entry_count);
        pipeline.handle_entries_applied(entry_count);
    }

    pub fn handle_evaluated(
        &mut self,
        context: &Context,
        stalls: &mut StallHistory,
        term: u64,
        job_number: u64,
        result: PipelineJobResult,
    ) -> Result<(), StorageError> {
        let Some(pipeline) = self.pipeline.as_mut().filter(|_| self.term == term) else { return Ok(()) };
        if let Some(job) = self.running_jobs.remove(&job_number) {
            stalls
                .job_durations
                .record_duration(context.clock.age_us, job.get_max_delay_us(context.clock.time_us));
        }
        pipeline.handle_job_result(context.clock.now, result)
    }

    pub fn handle_base_results(&mut self, context: &Context, term: u64, results: Vec<(u64, BaseResult)>) {
        let Some(pipeline) = self.pipeline.as_mut().filter(|_| self.term == term) else { return };
        for (id, result) in results {
            pipeline.handle_base_result(context.clock.now, id, result);
        }
    }

    pub fn start_pipeline(&mut self, context: &mut Context, random: &mut impl rand::Rng) {
        let quorum_time = self.update_quorum_time(context);
        if self.pipeline.is_none() && context.store.applied.index >= self.first_index {
            let (store, budget) = (context.store.handle.clone(), context.budget.clone());
            let config = context.config.pipeline.clone();
            let region = context.config.node.get_region();
            let spans_regions = context.membership.target.iter().any(|node| node.get_region() != region);
            let epoch_id = random.random_range(1..=u16::MAX);
            self.pipeline = Some(
                Pipeline::new(
                    context.config.shard,
                    self.term,
                    epoch_id,
                    store,
                    budget,
                    config,
                    context.clock.now,
                )
                .with_previous_leader(self.first_index > 1)
                .with_remote_replicas(spans_regions)
                .with_disk_budget(&context.config.disk_budget)
                .with_waker(context.config.waker.clone())
                .with_entry_prefix(&Entry::from_data(self.term, &[]).0),
            );
            self.heartbeat_us = context.clock.time_us;
            context.store.catch_up_index = Some(self.first_index);
        }
        if let Some(pipeline) = &mut self.pipeline {
            pipeline.set_quorum_time(quorum_time);
            pipeline.set_cluster_version(context.config.pipeline.cluster_version);
        }
    }

    pub fn advance_pipeline(&mut self, context: &mut Context) -> Result<(), StorageError> {
        self.confirm_barriers(context);
        self.report_applied_entries(context.store.applied.index, context.raft.store());
        self.update_disk_credit(context);
        let Some(pipeline) = &mut self.pipeline else { return Ok(()) };
        let (term, now, time_us) = (self.term, context.clock.now, context.clock.time_us);
        pipeline.advance_stages(now)?;
        let mut has_repeated_turn = false;
        while let Some(barrier) = pipeline.poll_read_barrier() {
            if context.membership.voters.len() == 1 {
                pipeline.handle_read_barrier_confirmed(now, barrier);
                // Every turn of a backlog may request another barrier.
                if !std::mem::replace(&mut has_repeated_turn, true) {
                    pipeline.advance_stages(now)?;
                }
            } else {
                self.barriers.pop_back_if(|(round, _)| *round > self.round);
                self.barriers.push_back((self.round + 1, barrier));
            }
        }
        while let Some(job) = pipeline.poll_job() {
            self.job_count += 1;
            let job_number = self.job_count;
            let (flow, prefetch, probe) =
                (job.get_flow(), job.get_prefetch(), job.is_scan().then(ProbeSlot::default));
            self.running_jobs.insert(job_number, RunningJob::new(time_us, probe.clone()));
            context.outbox.start_flow_job(JobKind::Evaluate, flow, prefetch, probe, move || {
                Ok(Completion::Evaluated { term, job_number, result: job.perform_work() })
            });
        }
        self.last_growth_index = (!pipeline.can_propose_growth())
            .then(|| self.last_growth_index.unwrap_or(context.get_last_position().index));
        let mut entries = Vec::new();
        let stall_timeout_us = context.config.timing.stall_timeout_us;
        if !self.is_writer_paused
            && !self.peers.values().any(|peer| peer.is_limiting_proposals(time_us, stall_timeout_us))
            && self.transfer.as_ref().is_none_or(|transfer| transfer.is_draining)
        {
            entries.extend(std::iter::from_fn(|| pipeline.poll_entry()));
            let proposed_bytes = entries.iter().map(|data| data.len() as u64).sum();
            self.peers.values_mut().for_each(|peer| peer.record_proposals(proposed_bytes));
            if self.last_growth_index.is_some() {
                context.config.disk_budget.record_removal(ENTRY_SPACE_FACTOR * proposed_bytes);
            }
        }
        self.withheld_since_us =
            pipeline.is_entry_withheld().then(|| self.withheld_since_us.unwrap_or(time_us));
        context.outbox.replies.append(&mut pipeline.take_replies());
        let (outputs, fetches) = (&mut context.outbox.outputs, pipeline.take_base_fetches());
        outputs.extend(pipeline.take_move_assignments().into_iter().map(ReplicaOutput::DriveMove));
        outputs
            .extend(pipeline.take_checkpoint_assignments().into_iter().map(ReplicaOutput::DriveCheckpoint));
        outputs.extend((!fetches.is_empty()).then_some(ReplicaOutput::FetchBase(term, fetches)));
        self.quorum_clock.requested_round = pipeline.get_requested_round();
        self.schedule_clock_round(context);
        if self.barriers.back().is_some_and(|&(round, _)| round > self.round) {
            self.schedule_barrier_round(self.barriers.len() > 1);
        }
        for data in entries {
            self.uncommitted_indexes.push_back((context.propose_entry(Entry(data)), time_us));
        }
        Ok(())
    }

    /// Advances the next heartbeat round, which something awaits.
    fn schedule_barrier_round(&mut self, is_previous_round_awaited: bool) {
        let delay_us = if is_previous_round_awaited { BARRIER_ROUND_INTERVAL_US } else { 0 };
        self.heartbeat_us = self.heartbeat_us.min(self.round_started_us + delay_us);
    }

    /// Returns the last round that a quorum has answered.
    fn find_answered_round(&self, context: &Context) -> u64 {
        context
            .membership
            .find_quorum_value(|voter| self.peers.get(&voter.id).map_or(u64::MAX, |peer| peer.answered_round))
    }

    fn confirm_barriers(&mut self, context: &Context) {
        if self.barriers.is_empty() {
            return;
        }
        let confirmed_round = self.find_answered_round(context);
        let Self { pipeline: Some(pipeline), barriers, .. } = self else { return };
        let confirmed_count = barriers.partition_point(|&(round, _)| round <= confirmed_round);
        if let Some((_, barrier)) = barriers.drain(..confirmed_count).next_back() {
            pipeline.handle_read_barrier_confirmed(context.clock.now, barrier);
        }
    }
}
