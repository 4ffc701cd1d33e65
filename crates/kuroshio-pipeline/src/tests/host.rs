//! A stand-in for the replica: it holds the pipeline's jobs, entries and barriers until a test releases them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_admission::{DiskBudget, DiskSpace, NodeBudget};
use kuroshio_proto::{
    DatabaseId, FencedRoute, NodeId, Now, Operation, OperationResult, ReplyAddress, Route, ShardId,
    ShardReply, codec,
};
use kuroshio_state::Applier;
use kuroshio_storage::{Direction, MemoryStore, ReadMode, StateStore, Table, WriteBatch};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::partitions::{DRIVER_NODE, Partitions};
use crate::{Pipeline, PipelineConfig, PipelineJob, PipelineJobResult};

pub const SHARD: ShardId = ShardId(7);
pub const START_MS: u64 = 1_800_000_000_000;

/// A key and a value of the store.
pub type Record = (Vec<u8>, Vec<u8>);

/// A store with its applier.
pub struct Replica {
    pub store: Arc<MemoryStore>,
    applier: Applier,
}

impl Replica {
    pub fn new(store: MemoryStore) -> Self {
        Self { store: Arc::new(store), applier: Applier::new(SHARD) }
    }

    pub fn apply_entries(&mut self, entries: &[(u64, Bytes)]) {
        let mut batch = WriteBatch::default();
        self.applier.build_write_batch(&*self.store.take_snapshot(), entries, &mut batch).unwrap();
        self.store.write_batch(&batch).unwrap();
    }

    pub fn list_records(&self, table: Table) -> Vec<Record> {
        let mut records = Vec::new();
        let mut visitor = |key: &[u8], value: &[u8]| {
            records.push((key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        };
        let snapshot = self.store.take_snapshot();
        snapshot
            .scan_range(table, &[], &[0xff], Direction::Forward, ReadMode::Blocking, &mut visitor)
            .unwrap();
        records
    }
}

pub struct Host {
    pub pipeline: Pipeline,
    pub replica: Replica,
    pub budget: Arc<NodeBudget>,
    disk_budget: Arc<DiskBudget>,
    config: PipelineConfig,
    pub term: u64,
    pub now: Now,
    pub jobs: Vec<PipelineJob>,
    pub job_results: Vec<PipelineJobResult>,
    pub proposed: VecDeque<Bytes>,
    pub committed: Vec<(u64, Bytes)>,
    /// The entries that are in the store although the pipeline does not know it yet.
    unreported_count: usize,
    pub barriers: VecDeque<u64>,
    pub replies: BTreeMap<u64, OperationResult>,
    request_count: u64,
    pub random: StdRng,
    pub partitions: Partitions,
}

impl Host {
    pub fn new(store: MemoryStore, budget: Arc<NodeBudget>, config: PipelineConfig) -> Self {
        let (replica, now) =
            (Replica::new(store), Now { monotonic_us: 0, wall_ms: START_MS, ..Now::default() });
        let disk_budget = Arc::default();
        let mut pipeline =
            Pipeline::new(SHARD, 1, 1, replica.store.clone(), budget.clone(), config.clone(), now)
                .with_disk_budget(&disk_budget);
        pipeline.set_quorum_time(now.wall_ms);
        Self {
            pipeline,
            replica,
            budget,
            disk_budget,
            config,
            term: 1,
            now,
            jobs: Vec::new(),
            job_results: Vec::new(),
            proposed: VecDeque::new(),
            committed: Vec::new(),
            unreported_count: 0,
            barriers: VecDeque::new(),
            replies: BTreeMap::new(),
            request_count: 0,
            random: StdRng::seed_from_u64(0),
            partitions: Partitions::default(),
        }
    }

    /// Returns the token of the reply.
    pub fn send_request(&mut self, database: DatabaseId, mut operation: Operation) -> u64 {
        kuroshio_expression::compile_operation(&mut operation).unwrap();
        self.request_count += 1;
        let address = ReplyAddress { node: NodeId(1), token: self.request_count };
        self.pipeline.handle_request(self.now, address, database, operation);
        self.request_count
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        self.now.monotonic_us += duration_ms * 1000;
        self.now.wall_ms += duration_ms;
        self.pipeline.set_quorum_time(self.now.wall_ms);
    }

    pub fn advance_pipeline(&mut self) {
        self.pipeline.advance_stages(self.now).unwrap();
        self.jobs.extend(std::iter::from_fn(|| self.pipeline.poll_job()));
        self.proposed.extend(std::iter::from_fn(|| self.pipeline.poll_entry()));
        self.barriers.extend(self.pipeline.poll_read_barrier());
        self.collect_partition_outputs();
        self.collect_replies();
    }

    pub fn collect_replies(&mut self) {
        for (address, reply) in self.pipeline.take_replies() {
            let (ShardReply::Done(reply) | ShardReply::DoneInPlace { result: reply, .. }) = reply else {
                panic!("unexpected reply {reply:?}")
            };
            let result = codec::decode(&reply).unwrap();
            if address.node == DRIVER_NODE {
                self.partitions.handle_reply(DatabaseId(address.token), result);
            } else {
                assert!(self.replies.insert(address.token, result).is_none());
            }
        }
    }

    pub fn finish_jobs(&mut self) {
        for result in self.job_results.drain(..).chain(self.jobs.drain(..).map(PipelineJob::perform_work)) {
            self.pipeline.handle_job_result(self.now, result).unwrap();
        }
        while self.answer_fetch() {}
    }

    pub fn commit_entry(&mut self) -> Option<Bytes> {
        let entry = self.proposed.pop_front()?;
        self.committed.push((self.term, entry.clone()));
        self.pipeline.handle_entry_committed(self.now);
        Some(entry)
    }

    pub fn write_entries(&mut self, entry_count: usize) {
        self.replica.apply_entries(&self.committed.drain(..entry_count).collect::<Vec<_>>());
        self.unreported_count += entry_count;
    }

    pub fn report_applied_entries(&mut self) {
        self.pipeline.handle_entries_applied(std::mem::take(&mut self.unreported_count));
    }

    pub fn confirm_barrier(&mut self) -> Option<u64> {
        self.barriers
            .pop_front()
            .inspect(|&barrier| self.pipeline.handle_read_barrier_confirmed(self.now, barrier))
    }

    /// Returns whether nothing can happen before time passes or a request arrives.
    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
            && self.job_results.is_empty()
            && self.proposed.is_empty()
            && self.committed.is_empty()
            && self.barriers.is_empty()
            && self.unreported_count == 0
            && self.partitions.is_idle()
            && self
                .pipeline
                .get_next_deadline_us()
                .is_none_or(|deadline_us| deadline_us > self.now.monotonic_us)
    }

    /// Runs jobs and turns, and commits nothing.
    pub fn run_evaluation(&mut self) {
        self.advance_pipeline();
        while !self.jobs.is_empty()
            || !self.partitions.fetches.is_empty()
            || self.pipeline.get_next_deadline_us() == Some(self.now.monotonic_us)
        {
            self.finish_jobs();
            self.advance_pipeline();
        }
    }

    /// Reports `free_bytes` on the leader's disk, or on that of a follower. The reserve is 64 MiB.
    pub fn set_free_disk_bytes(&mut self, free_bytes: u64, is_follower: bool) {
        let budget = if is_follower { Arc::default() } else { self.disk_budget.clone() };
        budget.set_space(DiskSpace::new(free_bytes, 64 << 20));
        if is_follower {
            self.pipeline.set_follower_disk_credit(budget.get_credit());
        }
    }

    /// Performs everything for which the pipeline waits.
    pub fn complete_pending_steps(&mut self) {
        self.advance_checkpoints();
        self.finish_jobs();
        while self.commit_entry().is_some() || self.confirm_barrier().is_some() {}
        self.write_entries(self.committed.len());
        self.report_applied_entries();
    }

    pub fn run_until_idle(&mut self) {
        self.advance_pipeline();
        while !self.is_idle() {
            self.complete_pending_steps();
            self.advance_pipeline();
        }
    }

    /// Starts a new epoch in which the first `surviving_count` proposed entries are committed. The others
    /// reach the log under the new term, as a forwarded proposal would. Returns the unanswered tokens.
    pub fn change_epoch(&mut self, surviving_count: usize) -> Vec<u64> {
        self.collect_replies();
        for (index, entry) in self.proposed.drain(..).enumerate() {
            self.committed.push((self.term + u64::from(index >= surviving_count), entry));
        }
        self.write_entries(self.committed.len());
        self.replica.applier = Applier::new(SHARD);
        self.term += 1;
        self.jobs.clear();
        self.job_results.clear();
        self.barriers.clear();
        self.partitions.end_epoch();
        self.unreported_count = 0;
        let (store, budget, config) = (self.replica.store.clone(), self.budget.clone(), self.config.clone());
        let mut pipeline = Pipeline::new(SHARD, self.term, self.term as u16, store, budget, config, self.now)
            .with_previous_leader(true)
            .with_disk_budget(&self.disk_budget);
        pipeline.set_quorum_time(self.now.wall_ms);
        let (waiters, _) = std::mem::replace(&mut self.pipeline, pipeline).end_epoch();
        waiters
            .into_iter()
            .filter(|address| address.node != DRIVER_NODE)
            .map(|address| address.token)
            .collect()
    }
}

pub fn build_route(database: DatabaseId) -> FencedRoute {
    Route { shard: SHARD, database }.into()
}
