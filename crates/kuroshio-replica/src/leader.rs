//! The leadership of one term, which is one epoch of the pipeline.
//!
//! The pipeline starts once an entry of this term is applied. An entry is reported to it as committed when any
//! quorum holds the entry, with or without the leader's own fsync. A read barrier is confirmed when a quorum has
//! answered a heartbeat round that began after the barrier; no round number is used twice in a term. When the
//! term or the role changes, all of this state is dropped at once, and every waiter is redirected.

use std::collections::{BTreeMap, VecDeque};

use kuroshio_pipeline::{Pipeline, PipelineJobResult};
use kuroshio_storage::StorageError;
use raft::StateRole;

use crate::entry_log::{Entry, EntryLog};
use crate::job::{Completion, JobKind};
use crate::membership::{Address, ReplicaId};
use crate::reconfiguration::Reconfiguration;
use crate::replication::Peer;
use crate::transfer::Transfer;
use crate::{Replica, ReplicaOutput};

/// The time after which a new read barrier starts a round although the previous round is unconfirmed.
const BARRIER_ROUND_INTERVAL_US: u64 = 2_000;
/// One call of `poll_outputs` reports this fraction of the applied entries to the pipeline, and at least this size.
const REPORT_STEP_COUNT: u64 = 8;
const MIN_REPORTED_BYTES: u64 = 32 << 10;

#[derive(Default)]
pub(crate) struct Leadership {
    pub term: u64,
    /// The index of the first entry of the term.
    pub first_index: u64,
    pub peers: BTreeMap<ReplicaId, Peer>,
    pub pipeline: Option<Pipeline>,
    /// The log indexes of the pipeline's entries.
    uncommitted_indexes: VecDeque<u64>,
    unapplied_indexes: VecDeque<u64>,
    /// The start times of the pipeline's running jobs, by their number.
    pub running_jobs: BTreeMap<u64, u64>,
    job_count: u64,
    /// The number and the start time of the last heartbeat round, and the time of the next.
    pub round: u64,
    pub round_started_us: u64,
    pub heartbeat_us: u64,
    /// The unconfirmed read barriers, each after the first round that confirms it.
    barriers: VecDeque<(u64, u64)>,
    /// An injected fault: evaluated batches stay in the pipeline.
    is_writer_paused: bool,
    pub transfer: Option<Transfer>,
    pub reconfiguration: Reconfiguration,
}

impl Leadership {
    pub fn find_peer(&mut self, term: u64, id: ReplicaId) -> Option<&mut Peer> {
        self.peers.get_mut(&id).filter(|_| term == self.term)
    }

    /// Returns whether no request is being evaluated, replicated or confirmed.
    pub fn is_idle(&self) -> bool {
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
}

impl Replica {
    /// Injects a fault: until the epoch ends, or a call with `false`, a leader evaluates bundles but proposes none.
    pub fn set_writer_paused(&mut self, is_paused: bool) {
        if let Some(leadership) = &mut self.leadership {
            leadership.is_writer_paused = is_paused;
        }
    }

    /// Makes `leadership` agree with the role and the term of `raft`, and opens the output gate.
    pub(crate) fn update_leadership(&mut self) {
        let (is_leader, term) = (self.raft.state == StateRole::Leader, self.raft.term);
        if let Some(leadership) = self.leadership.take_if(|leadership| !is_leader || leadership.term != term)
        {
            self.discard_epoch(leadership);
        }
        if is_leader && self.leadership.is_none() {
            tracing::info!(shard = %self.config.shard, term, "became the leader");
            self.metrics.leadership_count += 1;
            let first_index = self.get_last_position().index;
            self.leadership = Some(Leadership { term, first_index, ..Leadership::default() });
            self.record_leader_contact(Address { node: self.config.node, id: self.raft.id });
            self.raft.pending_conf_index = 0;
            // `raft` paused each follower after an append that `translate_message` drops.
            self.raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.resume());
            self.update_peers();
        }
        if let Some(Leadership { pipeline: Some(pipeline), uncommitted_indexes, unapplied_indexes, .. }) =
            &mut self.leadership
        {
            while let Some(index) =
                uncommitted_indexes.pop_front_if(|index| *index <= self.raft.raft_log.committed)
            {
                unapplied_indexes.push_back(index);
                pipeline.handle_entry_committed(self.clock.now);
            }
        }
    }

    fn discard_epoch(&mut self, leadership: Leadership) {
        tracing::info!(shard = %self.config.shard, term = leadership.term, "stepped down");
        self.election.leader_contact_us = self.clock.time_us;
        self.reset_election_timer();
        // During a peer's recovery the voters raise their terms one after another, and this log is the newest. At
        // other times a higher term has a candidate, and two leaders that campaign at once depose each other forever.
        let is_contested = self.raft.vote != raft::INVALID_ID || self.raft.leader_id != raft::INVALID_ID;
        if self.is_peer_recovering() && !is_contested && leadership.transfer.is_none() {
            self.campaign_within(0);
        }
        if let Some(mut pipeline) = leadership.pipeline {
            self.metrics.record_discard(&pipeline.get_metrics());
            self.outbox.replies.append(&mut pipeline.take_replies());
            self.redirect_requests(pipeline.into_waiters());
        }
        self.redirect_requests(leadership.reconfiguration.into_waiters());
        self.redirect_held_requests();
    }

    pub(crate) fn handle_evaluated(
        &mut self,
        term: u64,
        job_number: u64,
        result: PipelineJobResult,
    ) -> Result<(), StorageError> {
        match self.leadership.as_mut().filter(|leadership| leadership.term == term) {
            Some(Leadership { pipeline: Some(pipeline), running_jobs, .. }) => {
                if let Some(start_us) = running_jobs.remove(&job_number) {
                    self.job_durations.record_duration(self.clock.age_us, self.clock.time_us - start_us);
                }
                pipeline.handle_job_result(self.clock.now, result)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn advance_leadership(&mut self) -> Result<(), StorageError> {
        if self.leadership.is_none() {
            return Ok(());
        }
        // A change of the membership can commit entries.
        self.process_raft_changes();
        self.check_leader_health();
        self.start_pipeline();
        self.serve_held_requests();
        self.advance_pipeline()?;
        self.advance_transfer();
        self.advance_reconfiguration();
        self.begin_outgoing_snapshots();
        self.send_appends();
        self.send_heartbeats();
        Ok(())
    }

    fn start_pipeline(&mut self) {
        let quorum_time_ms = self.compute_quorum_time_ms();
        let Some(leadership) = &mut self.leadership else { return };
        if leadership.pipeline.is_none() && self.store.applied.index >= leadership.first_index {
            let (store, budget) = (self.store.handle.clone(), self.budget.clone());
            let config = self.config.pipeline.clone();
            leadership.pipeline = Some(
                Pipeline::new(self.config.shard, leadership.term, store, budget, config, self.clock.now)
                    .with_entry_prefix(&Entry::from_data(leadership.term, &[]).0),
            );
            leadership.heartbeat_us = self.clock.time_us;
            self.store.catch_up_index = Some(leadership.first_index);
        }
        if let Some(pipeline) = &mut leadership.pipeline {
            pipeline.set_quorum_time(quorum_time_ms);
        }
    }

    /// Returns the highest time that the wall clocks of a quorum have reached. A follower's reading is advanced
    /// by its age, up to a limit, so that the time is current although heartbeats are rare.
    ///
    /// The clock of an unreachable follower may have been corrected since its reading. It counts as the slowest, or
    /// else two clocks that were fast at different times would form a quorum.
    fn compute_quorum_time_ms(&self) -> u64 {
        let Some(leadership) = &self.leadership else { return 0 };
        let max_age_us =
            2 * self.config.timing.election_timeout_us + self.config.timing.quiescent_interval_us;
        let estimate_time_ms = |voter: Address| match leadership.peers.get(&voter.id) {
            Some(peer) => peer.wall_clock.map(|reading| {
                reading.wall_ms + (self.clock.now.monotonic_us - reading.monotonic_us).min(max_age_us) / 1000
            }),
            None => Some(self.clock.now.wall_ms),
        };
        let slowest_ms = self.membership.voters.iter().copied().filter_map(estimate_time_ms).min();
        self.membership.find_quorum_value(|voter| {
            let peer = leadership.peers.get(&voter.id);
            let is_current =
                peer.is_none_or(|peer| peer.is_reachable(self.clock.time_us, self.detector.timeout_us));
            estimate_time_ms(voter)
                .and_then(|time_ms| if is_current { Some(time_ms) } else { slowest_ms })
                .unwrap_or(0)
        })
    }

    fn advance_pipeline(&mut self) -> Result<(), StorageError> {
        self.confirm_barriers();
        let Some(leadership) = &mut self.leadership else { return Ok(()) };
        leadership.report_applied_entries(self.store.applied.index, self.raft.store());
        let Some(pipeline) = &mut leadership.pipeline else { return Ok(()) };
        let (term, now, time_us) = (leadership.term, self.clock.now, self.clock.time_us);
        let mut full_peers = leadership.peers.values().filter(|peer| peer.is_disk_full);
        pipeline.set_follower_disk_full(
            full_peers.any(|peer| peer.is_reachable(time_us, self.detector.timeout_us)),
        );
        pipeline.advance_stages(now)?;
        while let Some(barrier) = pipeline.poll_read_barrier() {
            if self.membership.voters.len() == 1 {
                pipeline.handle_read_barrier_confirmed(now, barrier);
                pipeline.advance_stages(now)?;
            } else {
                leadership.barriers.pop_back_if(|(round, _)| *round > leadership.round);
                leadership.barriers.push_back((leadership.round + 1, barrier));
            }
        }
        if leadership.barriers.back().is_some_and(|&(round, _)| round > leadership.round) {
            let delay_us = if leadership.barriers.len() == 1 { 0 } else { BARRIER_ROUND_INTERVAL_US };
            leadership.heartbeat_us = leadership.heartbeat_us.min(leadership.round_started_us + delay_us);
        }
        while let Some(job) = pipeline.poll_job() {
            leadership.job_count += 1;
            let job_number = leadership.job_count;
            leadership.running_jobs.insert(job_number, time_us);
            self.outbox.start_job(JobKind::Evaluate, move || {
                Ok(Completion::Evaluated { term, job_number, result: job.perform_work() })
            });
        }
        let mut entries = Vec::new();
        let stall_timeout_us = self.config.timing.stall_timeout_us;
        if !leadership.is_writer_paused
            && !leadership.peers.values().any(|peer| peer.is_limiting_proposals(time_us, stall_timeout_us))
            && leadership.transfer.as_ref().is_none_or(|transfer| transfer.is_draining)
        {
            entries.extend(std::iter::from_fn(|| pipeline.poll_entry()));
            let proposed_bytes = entries.iter().map(|data| data.len() as u64).sum();
            leadership.peers.values_mut().for_each(|peer| peer.record_proposals(proposed_bytes));
        }
        self.outbox.replies.append(&mut pipeline.take_replies());
        self.outbox
            .outputs
            .extend(pipeline.take_move_assignments().into_iter().map(ReplicaOutput::DriveMove));
        let first_index = self.raft.store().get_last().index + 1;
        leadership.uncommitted_indexes.extend(first_index..first_index + entries.len() as u64);
        for data in entries {
            self.propose_entry(Entry(data));
        }
        Ok(())
    }

    fn confirm_barriers(&mut self) {
        let Some(Leadership { pipeline: Some(pipeline), barriers, peers, .. }) = &mut self.leadership else {
            return;
        };
        if barriers.is_empty() {
            return;
        }
        let confirmed_round = self
            .membership
            .find_quorum_value(|voter| peers.get(&voter.id).map_or(u64::MAX, |peer| peer.answered_round));
        let confirmed_count = barriers.partition_point(|&(round, _)| round <= confirmed_round);
        if let Some((_, barrier)) = barriers.drain(..confirmed_count).next_back() {
            pipeline.handle_read_barrier_confirmed(self.clock.now, barrier);
        }
    }
}
