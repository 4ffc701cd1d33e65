//! The threads for the jobs of tenants. When all are busy, flows take turns by the measured duration of their jobs.
//!
//! A database runs several jobs at once, because cold reads wait for the disk. If its reads use the CPU instead, those jobs
//! would take most of a small machine from the event loops. They therefore run on threads of a lower priority.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kuroshio_proto::{Flow, RequestClass};
use kuroshio_scheduler::{FairQueue, Terms};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::scheduling::{ThreadClass, set_thread_class};

/// Cold reads wait for the disk, so there are more threads than cores.
const NORMAL_THREAD_COUNT: usize = 48;
const DEMOTED_THREAD_COUNT: usize = 16;
/// A flow of reads is demoted once it has used `MAX_PERIOD_CPU_TIME` in this or in the previous period.
const PERIOD: Duration = Duration::from_millis(100);
const MAX_PERIOD_CPU_TIME: Duration = Duration::from_millis(25);
/// The pipelines bound the number of jobs, and each must run.
const TERMS: Terms = Terms { cost_us: 20, size_bytes: 0, deadline_us: u64::MAX, is_refusable: false };

type Work = Box<dyn FnOnce() + Send>;

/// The threads of one priority.
struct Tier {
    queue: FairQueue<Flow, (Flow, Work)>,
    free_thread_count: usize,
}

struct PoolState {
    /// The normal and the demoted tier.
    tiers: [Tier; 2],
    period_start: Instant,
    /// The CPU time of the flows of reads in the current period and in the previous one.
    cpu_times: [HashMap<Flow, Duration>; 2],
}

impl PoolState {
    fn choose_tier(&mut self, now: Instant, flow: Flow) -> usize {
        let elapsed = now.saturating_duration_since(self.period_start);
        if elapsed >= PERIOD {
            let [current, _] = std::mem::take(&mut self.cpu_times);
            self.cpu_times[1] = if elapsed < 2 * PERIOD { current } else { HashMap::new() };
            self.period_start = now;
        }
        usize::from(self.cpu_times.iter().any(|times| times.get(&flow) >= Some(&MAX_PERIOD_CPU_TIME)))
    }

    fn record_cpu_time(&mut self, flow: Flow, cpu_time: Duration) {
        if flow.class == RequestClass::Read {
            *self.cpu_times[0].entry(flow).or_default() += cpu_time;
        }
    }
}

pub(crate) struct JobPool {
    state: Arc<Mutex<PoolState>>,
    demoted_runtime: Runtime,
}

impl JobPool {
    pub fn new() -> std::io::Result<Self> {
        let tiers = [NORMAL_THREAD_COUNT, DEMOTED_THREAD_COUNT]
            .map(|free_thread_count| Tier { queue: FairQueue::default(), free_thread_count });
        let state = PoolState { tiers, period_start: Instant::now(), cpu_times: Default::default() };
        let demoted_runtime = Builder::new_current_thread()
            .thread_name("demoted-read")
            .on_thread_start(|| set_thread_class(ThreadClass::Demoted))
            .build()?;
        Ok(Self { state: Arc::new(Mutex::new(state)), demoted_runtime })
    }

    /// Runs `work` once. The threads of normal priority are those of the current runtime.
    pub fn submit_job(&self, flow: Flow, work: impl FnOnce() + Send + 'static) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        let tier_index = state.choose_tier(now, flow);
        let tier = &mut state.tiers[tier_index];
        if tier.free_thread_count == 0 {
            return tier.queue.push_item(0, flow, (flow, Box::new(work)), TERMS);
        }
        tier.free_thread_count -= 1;
        drop(state);
        let runtime = if tier_index == 0 { &Handle::current() } else { self.demoted_runtime.handle() };
        let state = self.state.clone();
        runtime.spawn_blocking(move || run_jobs(&state, tier_index, (flow, Box::new(work))));
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Runs `job`, and then queued jobs until the tier has none.
fn run_jobs(state: &Mutex<PoolState>, tier_index: usize, mut job: (Flow, Work)) {
    loop {
        let ((flow, work), start_time, start_cpu_time) = (job, Instant::now(), read_thread_cpu_time());
        work();
        let (duration, cpu_time) =
            (start_time.elapsed(), read_thread_cpu_time().saturating_sub(start_cpu_time));
        let mut state = state.lock();
        state.record_cpu_time(flow, cpu_time);
        let tier = &mut state.tiers[tier_index];
        tier.queue.charge_cost(flow, duration.as_micros().try_into().unwrap_or(u32::MAX));
        match tier.queue.pop_item(0, |_| true) {
            Some((next_job, _)) => job = next_job,
            None => return tier.free_thread_count += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use kuroshio_proto::DatabaseId;

    use super::*;

    const READS: Flow = Flow { database: DatabaseId::FIRST_TENANT, class: RequestClass::Read };
    const COMMITS: Flow = Flow { class: RequestClass::Commit, ..READS };

    #[test]
    fn only_reads_with_recent_cpu_time_are_demoted() {
        let pool = JobPool::new().unwrap();
        let mut state = pool.state.lock();
        let start = state.period_start;
        assert_eq!(state.choose_tier(start, READS), 0);
        [READS, COMMITS].into_iter().for_each(|flow| state.record_cpu_time(flow, MAX_PERIOD_CPU_TIME));
        assert_eq!(state.choose_tier(start, COMMITS), 0);
        assert_eq!(
            [0, 1, 2].map(|period_count| state.choose_tier(start + period_count * PERIOD, READS)),
            [1, 1, 0]
        );
    }

    #[test]
    fn job_passes_the_backlog_of_another_flow() {
        let (pool, runtime) = (JobPool::new().unwrap(), Builder::new_current_thread().build().unwrap());
        let _context = runtime.enter();
        let occupy_thread = |_| {
            let (sender, receiver) = mpsc::channel::<()>();
            pool.submit_job(COMMITS, move || _ = receiver.recv());
            sender
        };
        let mut blockers: Vec<_> = (0..NORMAL_THREAD_COUNT).map(occupy_thread).collect();
        let (sender, receiver) = mpsc::channel();
        for flow in [COMMITS; 100].into_iter().chain([READS]) {
            let sender = sender.clone();
            pool.submit_job(flow, move || sender.send(flow).unwrap());
        }
        drop((sender, blockers.pop()));
        let flows: Vec<_> = receiver.iter().collect();
        assert_eq!((flows.len(), flows[1]), (101, READS));
    }
}
