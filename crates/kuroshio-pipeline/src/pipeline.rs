//! The leader's pipeline for one epoch: it routes inputs to databases and divides each turn among the ready ones.
//!
//! All speculative state lives in this value and nothing of it is in the store, so dropping the value is the
//! complete discard.

mod heads;
mod turns;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Waker;

use bytes::Bytes;
use indexmap::IndexMap;
use itertools::Itertools;
use kuroshio_admission::{BudgetShare, DiskBudget, DiskCredit, NodeBudget};
use kuroshio_proto::{
    BaseFetch, BaseResult, CheckpointAssignment, DatabaseId, FenceSet, FencedRoute, MoveAssignment, Now,
    Operation, ProtocolVersion, ReplyAddress, Route, ShardId, ShardReply, codec,
};
use kuroshio_state::DatabaseLoad;
use kuroshio_storage::{StateStore, StorageError};
use xxhash_rust::xxh3::xxh3_64;

use self::heads::HeadQuery;
use self::turns::ReadyDatabases;
use crate::context::Context;
use crate::database::Database;
use crate::disk_share::DiskShare;
use crate::gate::{Gate, Query, QueryKind};
use crate::job::Task;
use crate::maintenance::{Schedule, ScheduleScan};
use crate::memory_waiters::MemoryWaiters;
use crate::overlay::Overlay;
use crate::writer::{EncodedEntry, Writer};
use crate::{PipelineConfig, PipelineJob, PipelineJobResult, PipelineMetrics, QuorumTime};

/// The maintenance runs that one call of `advance_stages` starts, and the unfinished jobs at which it starts none.
const MAINTENANCE_JOB_COUNT: usize = 64;
/// The runs that it starts however many databases wait for a visit.
const MIN_MAINTENANCE_RUN_COUNT: usize = 4;
/// The shortest wait for a maintenance run. Quorum time advances in steps, so a shorter one would spin.
const MIN_MAINTENANCE_WAIT_MS: u64 = 10;
/// The CLOCK steps of one call of `advance_stages`, besides those that make up for the cache's growth.
const MIN_CLOCK_STEP_COUNT: usize = 64;
const GROWTH_BYTES_PER_CLOCK_STEP: usize = 32;
/// The system database to which the jobs that serve all databases of the shard are attributed.
const SHARD_JOB_DATABASE: DatabaseId = DatabaseId(0);
/// The memory of the overlays that one turn frees: about 16,000 rows.
const MAX_INLINE_FREED_BYTES: usize = 4 << 20;

/// Sequences, evaluates and answers the requests of all databases of a shard, on its leader.
///
/// The host calls the `handle_*` methods, then [`advance_stages`](Self::advance_stages), then the `poll_*` methods and
/// [`take_replies`](Self::take_replies). It reports an entry as committed before it starts to apply it.
pub struct Pipeline {
    context: Context,
    databases: IndexMap<DatabaseId, Box<Database>, foldhash::fast::RandomState>,
    ready_databases: ReadyDatabases,
    /// The start of the next page of the descriptor scan that fills the maintenance schedule.
    next_schedule_page: Option<DatabaseId>,
    is_schedule_complete: bool,
    /// The last known load of each database. It is current for those that are not in `databases`.
    loads: IndexMap<DatabaseId, DatabaseLoad, foldhash::fast::RandomState>,
    head_queries: Vec<HeadQuery>,
    /// The time at which each uncommitted entry was polled.
    proposal_times_us: VecDeque<u64>,
    clock_index: usize,
    previous_cache_bytes: usize,
}

impl Pipeline {
    /// Starts the epoch of `term`, under the random, nonzero `epoch_id`.
    /// `store` must hold every entry of earlier terms that will ever commit.
    pub fn new(
        shard: ShardId,
        term: u64,
        epoch_id: u16,
        store: Arc<dyn StateStore>,
        budget: Arc<NodeBudget>,
        config: PipelineConfig,
        now: Now,
    ) -> Self {
        let context = Context {
            shard,
            term,
            epoch_id,
            wide_epoch_id: xxh3_64(&codec::encode(&(shard, term, epoch_id, now.wall_ms, now.monotonic_us))),
            now,
            quorum_time: QuorumTime::default(),
            databases_awaiting_round: BTreeSet::new(),
            requested_round: 0,
            store,
            snapshot: None,
            expansion_budget: budget.get_expansion_budget(false).clone(),
            spans_regions: false,
            budget: BudgetShare::new(budget),
            fetched_bytes: 0,
            disk: DiskShare::new(&Arc::default()),
            gate: Gate::default(),
            writer: Writer::new(term, config.max_entry_bytes),
            released_values: Vec::new(),
            released_overlays: Vec::new(),
            schedule: Schedule::default(),
            progress_clock: Default::default(),
            work: Default::default(),
            purge_schedule: Default::default(),
            early_trims: Default::default(),
            backup_leases: Default::default(),
            poll_timers: BTreeSet::new(),
            ready_jobs: VecDeque::new(),
            unfinished_job_count: 0,
            move_assignments: Vec::new(),
            checkpoint_assignments: Vec::new(),
            base_fetches: Vec::new(),
            fetch_owners: Default::default(),
            routes: Default::default(),
            databases_awaiting_apply: BTreeSet::new(),
            memory_waiters: MemoryWaiters::new(Waker::noop().clone()),
            metrics: PipelineMetrics::default(),
            config,
        };
        Self {
            context,
            databases: IndexMap::default(),
            ready_databases: ReadyDatabases::default(),
            next_schedule_page: Some(DatabaseId(0)),
            is_schedule_complete: false,
            loads: IndexMap::default(),
            head_queries: Vec::new(),
            proposal_times_us: VecDeque::new(),
            clock_index: 0,
            previous_cache_bytes: 0,
        }
    }

    /// Makes every entry start with `prefix`, so that the host need not copy it to add a header of its own.
    pub fn with_entry_prefix(mut self, prefix: &[u8]) -> Self {
        self.context.writer.prepend_header(prefix);
        self
    }

    /// States whether the shard has had a leader before, which may have had leases of backups.
    pub fn with_previous_leader(mut self, has_previous_leader: bool) -> Self {
        if has_previous_leader {
            self.context.backup_leases.record_leader_change(self.context.now.monotonic_us);
        }
        self
    }

    /// States whether the shard's entries are replicated to other regions.
    pub fn with_remote_replicas(mut self, spans_regions: bool) -> Self {
        self.context.spans_regions = spans_regions;
        self.context.expansion_budget = self.context.budget.node.get_expansion_budget(spans_regions).clone();
        self
    }

    /// Sets the waker by which any thread requests a call of [`Self::advance_stages`], once awaited memory is free.
    pub fn with_waker(mut self, waker: Waker) -> Self {
        self.context.memory_waiters = MemoryWaiters::new(waker);
        self
    }

    /// Permits the messages and formats of `version`.
    pub fn set_cluster_version(&mut self, version: ProtocolVersion) {
        self.context.config.cluster_version = version;
    }

    /// Accepts an operation on `database`. `address` gets exactly one reply, unless the epoch ends first.
    pub fn handle_request(
        &mut self,
        now: Now,
        address: ReplyAddress,
        database: DatabaseId,
        operation: Operation,
    ) {
        let route = Route { shard: self.context.shard, database };
        self.handle_fenced_request(now, address, route.into(), u32::MAX, operation);
    }

    /// Like [`Self::handle_request`]. Once the database's revision exceeds `max_revision`, the operation has no
    /// effect and its reply is `Superseded`. A read or an id lookup that is still queued after `timeout_ms` is dropped.
    pub fn handle_fenced_request(
        &mut self,
        now: Now,
        address: ReplyAddress,
        route: FencedRoute,
        timeout_ms: u32,
        operation: Operation,
    ) {
        self.context.now = now;
        let deadline_us = now.monotonic_us + u64::from(timeout_ms) * 1000;
        let waiter = self.context.gate.register_waiter(address, route, deadline_us);
        let (database, context) = self.wake_database(route.route.database);
        database.handle_request(waiter, operation, context);
    }

    /// Returns whether `database` would evaluate another bundle soon. Otherwise the host should hold its bundles back.
    pub fn has_bundle_capacity(&self, database: DatabaseId) -> bool {
        self.databases.get(&database).is_none_or(|database| database.has_bundle_capacity(&self.context))
    }

    /// Sets the time. The host calls it before each [`advance_stages`](Self::advance_stages).
    pub fn set_quorum_time(&mut self, time: impl Into<QuorumTime>) {
        self.context.quorum_time = time.into();
        while let Some(&(round, id)) = self.context.databases_awaiting_round.first()
            && round <= self.context.quorum_time.completed_round
        {
            self.context.databases_awaiting_round.pop_first();
            self.wake_database(id);
        }
    }

    /// Returns the last round of [`QuorumTime`] that work has waited for. The host begins it without delay.
    pub fn get_requested_round(&self) -> u64 {
        self.context.requested_round
    }

    /// Makes bundles reserve their space from `budget`. Without it, the node's disk is unlimited.
    pub fn with_disk_budget(mut self, budget: &Arc<DiskBudget>) -> Self {
        self.context.disk = DiskShare::new(budget);
        self
    }

    /// Takes the least credit among the reachable followers, after the entries that were polled.
    pub fn set_follower_disk_credit(&mut self, credit: DiskCredit) {
        self.context.disk.follower_credit = credit;
    }

    /// Sets the credit that a quorum of the voters has, which creations of databases and tokens need.
    pub fn set_quorum_disk_credit(&mut self, credit: DiskCredit) {
        self.context.disk.quorum_credit = credit;
    }

    /// Returns whether [`Self::poll_entry`] withholds an entry, and all later ones, because it does not fit on the disk.
    pub fn is_entry_withheld(&self) -> bool {
        self.context
            .writer
            .measure_next_entry()
            .is_some_and(|size_bytes| size_bytes > self.context.disk.get_max_entry_bytes())
    }

    /// Returns `false` if a disk refuses growth, and no batch from before that remains to be polled.
    pub fn can_propose_growth(&self) -> bool {
        self.context.disk.can_propose_growth()
    }

    /// Runs timers, cuts batches and performs a bounded amount of work whose data is cached. It never blocks.
    pub fn advance_stages(&mut self, now: Now) -> Result<(), StorageError> {
        self.context.now = now;
        assert!(
            self.context.snapshot.is_none(),
            "a snapshot from between two turns may precede the applied state"
        );
        self.context.progress_clock.start_turn(now.monotonic_us);
        self.context.disk.update_credit();
        self.run_timers();
        self.answer_head_queries();
        self.queue_commit_reads();
        self.visit_ready_databases()?;
        self.queue_commit_reads();
        self.start_parallel_jobs();
        self.context.snapshot = None;
        self.shrink_cache();
        self.context.budget.publish_usage();
        Ok(())
    }

    /// Returns the monotonic time by which [`advance_stages`](Self::advance_stages) must be called. It is not in the future
    /// if there is work to do.
    pub fn get_next_deadline_us(&self) -> Option<u64> {
        let Context { now, quorum_time, schedule, poll_timers, .. } = &self.context;
        if self.ready_databases.count_databases() > 0
            || !self.head_queries.is_empty()
            || self.next_schedule_page.is_some()
        {
            return Some(now.monotonic_us);
        }
        let maintenance_us = schedule.get_next_time_ms().map(|time_ms| {
            let wait_ms = time_ms.saturating_sub(quorum_time.estimate_ms).max(MIN_MAINTENANCE_WAIT_MS);
            now.monotonic_us.saturating_add(wait_ms.saturating_mul(1000))
        });
        let memory_us = self.context.memory_waiters.deadline_us;
        let poll_us = poll_timers.first().map(|((deadline_us, _), _)| *deadline_us);
        let disk_us = self.context.disk.has_ready_database().then_some(now.monotonic_us);
        [poll_us, maintenance_us, memory_us, disk_us].into_iter().flatten().min()
    }

    /// Returns the next job to run.
    pub fn poll_job(&mut self) -> Option<PipelineJob> {
        self.context.ready_jobs.pop_front()
    }

    /// Accepts the result of one of this pipeline's jobs. Fails if the job met a storage failure.
    pub fn handle_job_result(&mut self, now: Now, result: PipelineJobResult) -> Result<(), StorageError> {
        self.context.now = now;
        self.context.unfinished_job_count -= 1;
        match *result.task? {
            Task::ScanSchedule(scan) => {
                self.next_schedule_page = scan.next_database;
                self.is_schedule_complete = scan.next_database.is_none();
                self.context.early_trims.add_scanned_trims(scan.early_trims);
                for load in scan.loads {
                    // An existing entry may be newer than the scan's snapshot.
                    self.loads.entry(load.database).or_insert(load);
                }
                for (database, time_ms) in scan.due_times {
                    self.context.schedule.schedule_database(database, time_ms);
                }
            }
            Task::EncodeEntry { number, entry, .. } => self.context.writer.complete_entry(number, entry),
            Task::FreeValues(_) => {}
            task => {
                let (database, context) = self.wake_database(result.database);
                database.handle_job_result(task, result.continuation, context)?;
            }
        }
        Ok(())
    }

    /// Returns the next Raft entry, once it fits on the disk. The host proposes every entry, in order, or ends the epoch.
    pub fn poll_entry(&mut self) -> Option<Bytes> {
        let EncodedEntry { payload, batches } =
            self.context.writer.poll_entry(self.context.disk.get_max_entry_bytes())?;
        for batch in batches {
            self.databases[&batch.database].handle_batch_encoded(batch, &mut self.context);
        }
        self.context.metrics.entry_count += 1;
        self.proposal_times_us.push_back(self.context.now.monotonic_us);
        Some(payload)
    }

    /// Reports that the oldest uncommitted entry is committed in this term, which releases its outputs.
    pub fn handle_entry_committed(&mut self, now: Now) {
        self.context.now = now;
        let proposal_us = self.proposal_times_us.pop_front().expect("a committed entry was polled");
        let replication_us = now.monotonic_us.saturating_sub(proposal_us);
        self.context.gate.quorum_waits.entry_wait_us = Some(replication_us);
        for id in self.context.writer.commit_entry() {
            self.update_database(id, Database::handle_batch_committed);
        }
        self.context.gate.quorum_waits.entry_wait_us = None;
        self.context.metrics.committed_entry_count += 1;
        self.context.metrics.replication_us += replication_us;
    }

    /// Measures the time for which the request of `address` waits for a quorum, until [`Self::finish_quorum_trace`].
    pub fn start_quorum_trace(&mut self, address: ReplyAddress) {
        self.context.gate.quorum_waits.insert_request(address);
    }

    /// Returns that time in microseconds.
    pub fn finish_quorum_trace(&mut self, address: ReplyAddress) -> u64 {
        self.context.gate.quorum_waits.remove_request(address)
    }

    /// Reports that `entry_count` more committed entries are visible in store snapshots.
    pub fn handle_entries_applied(&mut self, entry_count: usize) {
        let mut ids = self.context.writer.remove_applied_entries(entry_count);
        ids.sort_unstable();
        for (batch_count, id) in ids.into_iter().dedup_with_count() {
            self.update_database(id, |database, context| {
                database.handle_batches_applied(batch_count, context)
            });
        }
    }

    /// Returns a new barrier if replies wait for a confirmation of the leadership.
    pub fn poll_read_barrier(&mut self) -> Option<u64> {
        self.context.gate.poll_barrier(self.context.now.monotonic_us)
    }

    /// Reports that the leadership was confirmed after `barrier` was polled. It covers all lower barriers.
    pub fn handle_read_barrier_confirmed(&mut self, now: Now, barrier: u64) {
        self.context.now = now;
        while let Some((id, query)) = self.context.gate.release_query(barrier, now.monotonic_us) {
            match query {
                Query {
                    kind: QueryKind::Heads { request, spare_barrier_count: count @ 1.., .. },
                    waiter,
                    cost_bytes,
                    ..
                } => {
                    let time = self.context.quorum_time;
                    let spare_barrier_count = if time.is_current { 0 } else { count - 1 };
                    let kind =
                        QueryKind::Heads { request, start_time_ms: time.estimate_ms, spare_barrier_count };
                    self.context.gate.hold_query(id, Query { waiter, kind, cost_bytes, is_confirmed: false });
                }
                Query { waiter, kind: QueryKind::Heads { request, start_time_ms, .. }, .. } => {
                    self.head_queries.push(HeadQuery { waiter, request, start_time_ms })
                }
                query => self.wake_database(id).0.queue_query(query),
            }
        }
    }

    /// Returns the shard's token fences, or `None` before this epoch has loaded a database. After a read barrier they
    /// include every fence that was confirmed before it, so its result can carry them to another reader.
    pub fn get_token_fences(&self) -> Option<&FenceSet> {
        let state = &self.context.gate.token_fences;
        state.is_loaded().then(|| state.get_fences())
    }

    /// Returns the replies that have passed the output gate.
    pub fn take_replies(&mut self) -> Vec<(ReplyAddress, ShardReply)> {
        self.context.gate.take_replies()
    }

    /// Returns the unfinished moves that the host must drive. Each is returned once per epoch.
    pub fn take_move_assignments(&mut self) -> Vec<MoveAssignment> {
        std::mem::take(&mut self.context.move_assignments)
    }

    /// Returns the frozen buffers that the host must write to their partitions. Each is returned at least once per epoch.
    pub fn take_checkpoint_assignments(&mut self) -> Vec<CheckpointAssignment> {
        std::mem::take(&mut self.context.checkpoint_assignments)
    }

    /// Returns the reads of partitions for which tasks wait. The host passes one result of each to [`Self::handle_base_result`].
    pub fn take_base_fetches(&mut self) -> Vec<BaseFetch> {
        std::mem::take(&mut self.context.base_fetches)
    }

    /// Accepts the result of this pipeline's fetch `id`.
    pub fn handle_base_result(&mut self, now: Now, id: u64, result: BaseResult) {
        self.context.now = now;
        let owner =
            self.context.fetch_owners.remove(&id).unwrap_or_else(|| panic!("fetch {id} is not unfinished"));
        let (database, context) = self.wake_database(owner.database);
        database.handle_base_result(owner, result, context);
    }

    /// Returns the databases that wait for [`Self::confirm_routes`], because the shard has lost commits.
    pub fn get_unconfirmed_routes(&self) -> &BTreeSet<DatabaseId> {
        &self.context.routes.requested
    }

    /// Takes, for each database, whether the catalog routes it to this shard. The others ask again at their next request.
    pub fn confirm_routes(&mut self, results: &[(DatabaseId, bool)]) {
        (self.context.routes.readable, self.context.routes.first_request_us) = (None, None);
        for &(id, is_confirmed) in results {
            let routes = &mut self.context.routes;
            let is_confirmed = routes.requested.remove(&id) && is_confirmed;
            routes.confirmed.extend(is_confirmed.then_some(id));
            if is_confirmed {
                self.wake_database(id);
            }
        }
    }

    /// Lets `databases` serve reads until the next [`Self::confirm_routes`], if the shard has lost commits.
    pub fn permit_unconfirmed_reads(&mut self, databases: BTreeSet<DatabaseId>) {
        if self.context.get_loss_count() > 0 {
            self.context.routes.readable = Some(databases);
        }
    }

    /// Returns how the databases are treated, if the catalog is lost or its answer is overdue at `now`.
    pub fn get_unconfirmed_access(&self, now: Now) -> Option<crate::UnconfirmedAccess> {
        self.context.routes.get_access(now.monotonic_us)
    }

    /// Returns whether work waits for an apply, so that the host should apply committed entries without delay.
    pub fn is_apply_urgent(&self) -> bool {
        !self.context.databases_awaiting_apply.is_empty()
    }

    /// Returns the unanswered requests in arrival order, and the discarded state, which is slow to drop.
    pub fn end_epoch(self) -> (Vec<ReplyAddress>, impl Send) {
        (self.context.gate.into_addresses(), self.databases)
    }

    #[cfg(test)]
    pub(crate) fn get_stamped_sequence(&self, database: DatabaseId) -> u64 {
        self.databases.get(&database).map_or(0, |database| database.get_stamped_sequence())
    }

    /// Returns the counters and gauges of this epoch.
    pub fn get_metrics(&self) -> PipelineMetrics {
        let retentions_ms =
            self.context.early_trims.iter_shortened_retentions_ms(self.context.quorum_time.estimate_ms);
        PipelineMetrics {
            shortened_feed_count: retentions_ms.clone().count() as u64,
            shortest_feed_retention_ms: retentions_ms.min(),
            waiter_count: self.context.gate.get_waiter_count() as u64,
            in_flight_bytes: self.context.budget.in_flight.own_bytes as u64,
            cache_bytes: self.context.budget.cache.own_bytes as u64,
            loaded_database_count: self.databases.len() as u64,
            ..self.context.metrics
        }
    }

    /// Returns the databases that have data, or requests since the previous call. Returns `None` until the sizes
    /// of all databases are known.
    pub fn take_database_loads(&mut self) -> Option<Vec<DatabaseLoad>> {
        let loads = self.databases.values_mut().filter_map(|database| database.take_load());
        self.loads.extend(loads.map(|load| (load.database, load)));
        let QuorumTime { estimate_ms, is_current, .. } = self.context.quorum_time;
        if is_current {
            let tenants = self.loads.values().filter(|load| !load.database.is_system());
            self.context.metrics.max_time_lead_ms =
                tenants.map(|load| (load.time_ms.saturating_sub(estimate_ms), load.database)).max();
        }
        let loads = self
            .loads
            .values_mut()
            .map(|load| DatabaseLoad { usage: std::mem::take(&mut load.usage), ..*load });
        let loads = loads
            .filter(|load| {
                load.usage.request_count + load.total_bytes + load.size_bytes + load.feed_bytes > 0
            })
            .collect();
        self.is_schedule_complete.then_some(loads)
    }

    /// Returns the size of the rows and feeds of all databases, once it is known.
    pub fn measure_database_bytes(&self) -> Option<u64> {
        let evicted_loads = self.loads.values().copied().filter(|load| {
            self.databases.get(&load.database).and_then(|database| database.get_load()).is_none()
        });
        let loads = self.databases.values().filter_map(|database| database.get_load()).chain(evicted_loads);
        self.is_schedule_complete.then(|| loads.map(|load| load.size_bytes + load.feed_bytes).sum())
    }

    /// Returns a database, which it creates in memory if necessary, and queues it for the next `advance_stages`.
    fn wake_database(&mut self, id: DatabaseId) -> (&mut Database, &mut Context) {
        let database = self.databases.entry(id).or_insert_with(|| Box::new(Database::new(id)));
        if !std::mem::replace(&mut database.is_ready, true) {
            self.ready_databases.push_woken(id);
        }
        (database, &mut self.context)
    }

    fn queue_commit_reads(&mut self) {
        for (read, waiter) in self.context.gate.take_due_reads() {
            let (database, context) = self.wake_database(read.database);
            database.queue_commit_read(read, waiter, context);
        }
    }

    fn update_database(&mut self, id: DatabaseId, update: impl FnOnce(&mut Database, &mut Context)) {
        let database = &mut self.databases[&id];
        update(database, &mut self.context);
        if database.has_queued_work() {
            self.wake_database(id);
        }
    }

    /// Passes the work that needs no order, and outweighs a hand-off, to jobs.
    fn start_parallel_jobs(&mut self) {
        let context = &mut self.context;
        let min_bundle_count = context.config.parallel_bundle_count;
        while let Some((number, draft)) = context.writer.take_large_draft(min_bundle_count) {
            context.metrics.parallel_batch_count += draft.count_batches() as u64;
            let task = Task::EncodeEntry { number, draft, entry: EncodedEntry::default() };
            let job = context.build_job(SHARD_JOB_DATABASE, task);
            context.start_job(job);
        }
        let values = std::mem::take(&mut context.released_values);
        let overlays = std::mem::take(&mut context.released_overlays);
        let overlay_bytes: usize = overlays.iter().map(Overlay::get_memory_bytes).sum();
        if values.len() >= min_bundle_count || overlay_bytes > MAX_INLINE_FREED_BYTES {
            let job = context.build_job(SHARD_JOB_DATABASE, Task::FreeValues(Box::new((values, overlays))));
            context.start_job(job);
        }
    }

    fn run_timers(&mut self) {
        if self.context.gate.token_fences.has_unwritten_fences() {
            self.wake_database(DatabaseId::TOKEN_FENCES);
        }
        if let Some(id) = self.context.disk.pop_ready_database() {
            self.wake_database(id);
        }
        for id in self
            .context
            .memory_waiters
            .take_ready_databases(self.context.now.monotonic_us)
            .into_iter()
            .flatten()
        {
            self.wake_database(id);
        }
        while let Some(&(key, id)) = self.context.poll_timers.first()
            && key.0 <= self.context.now.monotonic_us
        {
            self.context.poll_timers.pop_first();
            self.wake_database(id).0.expire_long_poll(key);
        }
        if let Some(first_database) = self.next_schedule_page.take() {
            let job = self.context.build_job(first_database, Task::ScanSchedule(ScheduleScan::default()));
            self.context.start_job(job);
        }
        // A share of the runs starts even if other work keeps the workers busy.
        let run_count = MAINTENANCE_JOB_COUNT.saturating_sub(self.context.unfinished_job_count).max(1);
        // A client's commit joins the end of the same queue as these runs.
        let free_count = MAINTENANCE_JOB_COUNT.saturating_sub(self.ready_databases.count_databases());
        let run_count = run_count.min(free_count.max(MIN_MAINTENANCE_RUN_COUNT));
        let QuorumTime { confirmed_ms, estimate_ms, next_round, completed_round, .. } =
            self.context.quorum_time;
        for _ in 0..run_count {
            let Some(id) = self.context.schedule.pop_due_database(confirmed_ms) else { break };
            let (database, context) = self.wake_database(id);
            database.handle_maintenance_timer(context);
        }
        // An idle shard would confirm the time of the next run only with its next heartbeat.
        let is_unconfirmed = |time_ms| (confirmed_ms + 1..=estimate_ms).contains(&time_ms);
        if self.context.requested_round <= completed_round
            && self.context.schedule.get_next_time_ms().is_some_and(is_unconfirmed)
        {
            self.context.requested_round = next_round;
        }
    }

    /// Evicts rows and idle databases with the CLOCK algorithm, in steps proportional to the cache's growth.
    fn shrink_cache(&mut self) {
        let growth_bytes = self.context.budget.cache.own_bytes.saturating_sub(self.previous_cache_bytes);
        for _ in 0..MIN_CLOCK_STEP_COUNT + growth_bytes / GROWTH_BYTES_PER_CLOCK_STEP {
            if !self.context.budget.must_shrink_cache() {
                break;
            }
            let Some((_, database)) = self.databases.get_index_mut(self.clock_index) else {
                self.clock_index = 0;
                continue;
            };
            if !database.advance_clock(&mut self.context) {
                if database.try_unload(&mut self.context) {
                    self.loads.extend(database.take_load().map(|load| (load.database, load)));
                    self.databases.swap_remove_index(self.clock_index);
                }
                self.clock_index += 1;
            }
        }
        self.previous_cache_bytes = self.context.budget.cache.own_bytes;
    }
}
