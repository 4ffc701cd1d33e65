//! The threads for the jobs of tenants. When all are busy, flows take turns by the cost of their jobs.
//!
//! Jobs that only read keys share a few threads, which work in rounds: a thread starts the disk reads of all waiting jobs,
//! as far as the [`ReadWindow`] allows, and then waits once. A job whose keys are in the page cache ends before that wait.
//! Any other job has a thread to itself, and each of its disk reads waits for the same window.
//!
//! The reads of one database could take most of a small machine from the event loops. Those that use much CPU time
//! therefore run on threads of a lower priority. All feeds count as one such database, and have few threads.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kuroshio_admission::{FairQueue, ItemLimits};
use kuroshio_proto::{Flow, RequestClass};
use kuroshio_storage::{Prefetch, ReadLimiter, ReadWindow, SyncTotals};
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::cpu_time::read_thread_cpu_time;
use crate::scheduling::{ThreadClass, set_thread_class};
use crate::watchdog::monitor_job;

/// Scans wait for the disk, so there are more threads than cores.
const NORMAL_THREAD_COUNT: usize = 40;
const DEMOTED_THREAD_COUNT: usize = 16;
/// The threads of one priority that the reads of one database may occupy on a follower.
const MAX_FLOW_THREAD_COUNT: usize = 8;
/// The threads of one priority that all feeds may occupy, per event loop. Demoted ones get a third of a saturated core.
const FEED_THREADS_PER_LOOP: usize = 4;
/// Each priority has a thread for rounds per event loop, within these bounds.
const ROUND_THREAD_COUNTS: (usize, usize) = (4, 8);
/// A [`CpuAccount`] is demoted once it has used `MAX_PERIOD_CPU_TIME` in this or in the previous period.
const PERIOD: Duration = Duration::from_millis(100);
const MAX_PERIOD_CPU_TIME: Duration = Duration::from_millis(25);
/// The pipelines bound the number of jobs, and each must run.
const ITEM_LIMITS: ItemLimits =
    ItemLimits { cost_us: 20, size_bytes: 0, deadline_us: u64::MAX, holder: None, source: 0 };
const LOOKUP_COST_US: u32 = 20;
/// The lookups of one round, which take about 1 ms to start.
const MAX_ROUND_LOOKUP_COUNT: u32 = 64;

struct PoolJob {
    flow: Flow,
    prefetch: Option<Arc<Prefetch>>,
    work: Box<dyn FnOnce() + Send>,
}

#[derive(Clone, Copy)]
struct TierId {
    is_demoted: bool,
    has_rounds: bool,
}

/// The threads of one kind and priority.
struct Tier {
    queue: FairQueue<Flow, PoolJob>,
    free_thread_count: usize,
    /// The threads that will add queued jobs to a round before they wait for the disk.
    collecting_thread_count: usize,
    /// The threads that each flow of eventual reads has to itself. The pipelines limit those of other flows.
    thread_counts: HashMap<Flow, usize>,
    free_feed_thread_count: usize,
}

struct PoolState {
    /// By `is_demoted`, and then by `has_rounds`.
    tiers: [[Tier; 2]; 2],
    limiter: Arc<ReadLimiter>,
    get_sync_totals: Box<dyn Fn() -> SyncTotals + Send>,
    period_start: Instant,
    /// The CPU time in the current period and in the previous one.
    cpu_times: [HashMap<CpuAccount, Duration>; 2],
}

/// The jobs that are demoted together.
#[derive(PartialEq, Eq, Hash)]
enum CpuAccount {
    Reads(Flow),
    Feeds,
}

impl CpuAccount {
    fn from_flow(flow: Flow) -> Option<Self> {
        match flow.class {
            RequestClass::Read | RequestClass::EventualRead => Some(Self::Reads(flow)),
            RequestClass::Feed => Some(Self::Feeds),
            RequestClass::Commit | RequestClass::Cancel | RequestClass::Control => None,
        }
    }
}

type SharedState = Arc<Mutex<PoolState>>;

impl PoolState {
    fn get_tier(&mut self, id: TierId) -> &mut Tier {
        &mut self.tiers[usize::from(id.is_demoted)][usize::from(id.has_rounds)]
    }

    fn advance_period(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.period_start);
        if elapsed >= PERIOD {
            let [current, _] = std::mem::take(&mut self.cpu_times);
            self.cpu_times[1] = if elapsed < 2 * PERIOD { current } else { HashMap::new() };
            self.period_start = now;
            let totals = (self.get_sync_totals)();
            self.limiter.update_window(|window| window.adjust_limit(totals));
        }
    }

    fn is_demoted(&self, flow: Flow) -> bool {
        CpuAccount::from_flow(flow).is_some_and(|account| {
            self.cpu_times.iter().any(|times| times.get(&account) >= Some(&MAX_PERIOD_CPU_TIME))
        })
    }

    fn record_cpu_time(&mut self, flow: Flow, cpu_time: Duration) {
        if let Some(account) = CpuAccount::from_flow(flow) {
            *self.cpu_times[0].entry(account).or_default() += cpu_time;
        }
    }
}

impl Tier {
    fn pop_job(&mut self) -> Option<PoolJob> {
        let is_ready = |flow: Flow| match flow.class {
            RequestClass::Feed => self.free_feed_thread_count > 0,
            _ => self.thread_counts.get(&flow) < Some(&MAX_FLOW_THREAD_COUNT),
        };
        self.queue.pop_item(0, is_ready).map(|(job, _)| job)
    }

    /// Returns the next job that may have a thread to itself, and reserves that thread.
    fn reserve_job_thread(&mut self) -> Option<PoolJob> {
        let free_thread_count = self.free_thread_count.checked_sub(1)?;
        let job = self.pop_job()?;
        self.free_thread_count = free_thread_count;
        self.free_feed_thread_count -= usize::from(job.flow.class == RequestClass::Feed);
        if job.flow.class == RequestClass::EventualRead {
            *self.thread_counts.entry(job.flow).or_default() += 1;
        }
        Some(job)
    }

    fn release_job_thread(&mut self, flow: Flow) {
        self.free_thread_count += 1;
        self.free_feed_thread_count += usize::from(flow.class == RequestClass::Feed);
        if let Some(thread_count @ 2..) = self.thread_counts.remove(&flow) {
            self.thread_counts.insert(flow, thread_count - 1);
        }
    }

    /// Returns whether the caller must start a thread that performs rounds.
    fn reserve_round_thread(&mut self) -> bool {
        let is_needed =
            self.collecting_thread_count == 0 && self.free_thread_count > 0 && !self.queue.is_empty();
        self.free_thread_count -= usize::from(is_needed);
        self.collecting_thread_count += usize::from(is_needed);
        is_needed
    }
}

pub(crate) struct JobPool {
    state: SharedState,
    demoted_runtime: Runtime,
}

impl JobPool {
    pub fn new(
        loop_count: usize,
        get_sync_totals: impl Fn() -> SyncTotals + Send + 'static,
    ) -> std::io::Result<Self> {
        let tiers = [NORMAL_THREAD_COUNT, DEMOTED_THREAD_COUNT].map(|thread_count| {
            [thread_count, loop_count.clamp(ROUND_THREAD_COUNTS.0, ROUND_THREAD_COUNTS.1)].map(
                |free_thread_count| Tier {
                    queue: FairQueue::default(),
                    free_thread_count,
                    collecting_thread_count: 0,
                    thread_counts: HashMap::new(),
                    free_feed_thread_count: FEED_THREADS_PER_LOOP * loop_count,
                },
            )
        });
        let state = PoolState {
            tiers,
            limiter: Arc::default(),
            get_sync_totals: Box::new(get_sync_totals),
            period_start: Instant::now(),
            cpu_times: Default::default(),
        };
        let demoted_runtime = Builder::new_current_thread()
            .thread_name("demoted-read")
            .on_thread_start(|| set_thread_class(ThreadClass::Demoted))
            .build()?;
        Ok(Self { state: Arc::new(Mutex::new(state)), demoted_runtime })
    }

    /// Runs `work` once, after the lookups of `prefetch`. The threads of normal priority are those of the current runtime.
    pub fn submit_job(
        &self,
        flow: Flow,
        prefetch: Option<Arc<Prefetch>>,
        work: impl FnOnce() + Send + 'static,
    ) {
        let job = PoolJob { flow, prefetch, work: Box::new(work) };
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.advance_period(now);
        let id = TierId { is_demoted: state.is_demoted(flow), has_rounds: job.prefetch.is_some() };
        let tier = state.get_tier(id);
        tier.queue.push_item(0, flow, job, ITEM_LIMITS);
        let first_job = if id.has_rounds { None } else { tier.reserve_job_thread() };
        if first_job.is_none() && !(id.has_rounds && tier.reserve_round_thread()) {
            return;
        }
        drop(state);
        let runtime = if id.is_demoted { self.demoted_runtime.handle() } else { &Handle::current() };
        let state = self.state.clone();
        runtime.spawn_blocking(move || match first_job {
            Some(job) => run_jobs(&state, id, job),
            None => run_rounds(&state, id),
        });
    }
}

/// Runs `job`, and then queued jobs until the tier has none.
fn run_jobs(state: &SharedState, id: TierId, mut job: PoolJob) {
    let limiter = state.lock().limiter.clone();
    loop {
        let (start_time, start_cpu_time) = (Instant::now(), read_thread_cpu_time());
        limiter.run_limited(job.work);
        let (duration, cpu_time) =
            (start_time.elapsed(), read_thread_cpu_time().saturating_sub(start_cpu_time));
        let mut state = state.lock();
        state.record_cpu_time(job.flow, cpu_time);
        let tier = state.get_tier(id);
        tier.queue.charge_cost(job.flow, duration.as_micros().try_into().unwrap_or(u32::MAX));
        tier.release_job_thread(job.flow);
        let Some(next_job) = tier.reserve_job_thread() else { return };
        job = next_job;
    }
}

/// The lookups that one thread has started since it last waited for the disk.
#[derive(Default)]
struct Round {
    waiting_jobs: Vec<PoolJob>,
    lookup_count: u32,
    read_count: usize,
}

impl Round {
    fn get_allowed_read_count(&self, window: &ReadWindow) -> usize {
        window.get_free_read_count().max(window.get_guaranteed_read_count().saturating_sub(self.read_count))
    }

    /// Starts lookups of `job`, and runs it if it needs no disk read. Returns the numbers of lookups and disk reads.
    fn start_job(&mut self, job: PoolJob, max_read_count: usize) -> (u32, usize) {
        let prefetch = job.prefetch.as_ref().expect("each job of a round has lookups");
        let (mut lookup_count, mut read_count) = (0, 0);
        while lookup_count < MAX_ROUND_LOOKUP_COUNT
            && read_count < max_read_count
            && prefetch.has_unstarted_lookup()
        {
            lookup_count += 1;
            read_count += usize::from(monitor_job(|| prefetch.start_lookup()));
        }
        self.lookup_count += lookup_count;
        self.read_count += read_count;
        if read_count > 0 || prefetch.has_unstarted_lookup() {
            self.waiting_jobs.push(job);
        } else {
            (job.work)();
        }
        (lookup_count, read_count)
    }

    /// Waits for the disk, and runs the jobs back to back, so that one turn of an event loop takes their results. The jobs
    /// with further lookups remain.
    fn finish_jobs(&mut self) {
        let mut prefetches: Vec<_> = self.waiting_jobs.iter().flat_map(|job| &job.prefetch).collect();
        while !prefetches.is_empty() {
            prefetches.retain(|prefetch| monitor_job(|| prefetch.resume_lookups()));
        }
        let is_ready =
            |job: &mut PoolJob| !job.prefetch.as_deref().is_some_and(Prefetch::has_unstarted_lookup);
        self.waiting_jobs.extract_if(.., is_ready).for_each(|job| (job.work)());
    }
}

/// Performs rounds until the tier has no job.
fn run_rounds(shared_state: &SharedState, id: TierId) {
    let (mut start_cpu_time, mut lookup_counts) = (read_thread_cpu_time(), Vec::new());
    let mut state = shared_state.lock();
    loop {
        let mut round = Round::default();
        while round.lookup_count < MAX_ROUND_LOOKUP_COUNT
            && let max_read_count @ 1.. =
                state.limiter.update_window(|window| round.get_allowed_read_count(window))
            && let Some(job) = state.get_tier(id).pop_job()
        {
            let flow = job.flow;
            let (lookup_count, read_count) =
                MutexGuard::unlocked(&mut state, || round.start_job(job, max_read_count));
            state.limiter.update_window(|window| window.add_reads(read_count));
            state.get_tier(id).queue.charge_cost(flow, lookup_count * LOOKUP_COST_US);
            lookup_counts.push((flow, lookup_count));
        }
        state.get_tier(id).collecting_thread_count -= 1;
        let needs_thread = state.limiter.update_window(|window| window.get_free_read_count()) > 0
            && state.get_tier(id).reserve_round_thread();
        let end_cpu_time = MutexGuard::unlocked(&mut state, || {
            if needs_thread {
                let state = shared_state.clone();
                tokio::task::spawn_blocking(move || run_rounds(&state, id));
            }
            round.finish_jobs();
            read_thread_cpu_time()
        });
        state.limiter.update_window(|window| window.remove_reads(round.read_count));
        let cpu_time = end_cpu_time.saturating_sub(std::mem::replace(&mut start_cpu_time, end_cpu_time));
        for (flow, lookup_count) in lookup_counts.drain(..) {
            state.record_cpu_time(flow, cpu_time * lookup_count / round.lookup_count.max(1));
        }
        let tier = state.get_tier(id);
        round.waiting_jobs.into_iter().for_each(|job| tier.queue.push_item(0, job.flow, job, ITEM_LIMITS));
        if tier.queue.is_empty() {
            return tier.free_thread_count += 1;
        }
        tier.collecting_thread_count += 1;
    }
}

#[cfg(test)]
mod tests;
