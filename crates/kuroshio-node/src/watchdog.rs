//! Ends a process in which an event loop, the loop of a shard or a job is blocked. Its open sockets would otherwise hide
//! the failure from peers, load balancers and its supervisor, which restarts a process that has ended.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use kuroshio_proto::ShardId;
use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeMetrics};

use crate::loop_threads::set_turn_running;
use crate::node::exit_process;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The watchdog counts its own checks and not the elapsed time, so a pause of the whole process counts as one.
const MAX_MISSED_CHECK_COUNT: u32 = 8;
/// An event loop shows its progress only after about 60 tasks, which can be slow on a starved machine.
const MAX_EVENT_LOOP_CHECK_COUNT: u32 = 30;
/// A job may wait for a stalled disk, which other replicas bypass without a restart.
const MAX_JOB_CHECK_COUNT: u32 = 300;
/// The loop of an idle shard runs a turn at this interval, so that one that is never woken does not look idle.
pub(crate) const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(10);
const MAX_IDLE_CHECK_COUNT: u32 = 60;

static TURN_MONITORS: Mutex<Vec<Weak<TurnMonitor>>> = Mutex::new(Vec::new());

thread_local! {
    static JOB_MONITOR: Arc<TurnMonitor> = TurnMonitor::register_monitor(None);
}

/// Calls `run_job`. The watchdog ends the process if it does not return.
pub(crate) fn monitor_job<T>(run_job: impl FnOnce() -> T) -> T {
    JOB_MONITOR.with(|monitor| monitor.monitor_turn(run_job))
}

/// Shows the watchdog how long the current turn of a shard's loop, or the current job of a thread, has run.
pub(crate) struct TurnMonitor {
    /// `None` for a thread that runs jobs.
    shard: Option<ShardId>,
    /// 0 between turns, and otherwise 1 plus the checks since the start of the turn.
    check_count: AtomicU32,
    /// The checks since the start of the last turn of a shard.
    idle_check_count: AtomicU32,
}

impl TurnMonitor {
    pub fn register_shard(shard: ShardId) -> Arc<Self> {
        Self::register_monitor(Some(shard))
    }

    fn register_monitor(shard: Option<ShardId>) -> Arc<Self> {
        let monitor =
            Arc::new(Self { shard, check_count: AtomicU32::new(0), idle_check_count: AtomicU32::new(0) });
        TURN_MONITORS.lock().push(Arc::downgrade(&monitor));
        monitor
    }

    /// Calls `run_turn`. The watchdog ends the process if it does not return.
    pub fn monitor_turn<T>(&self, run_turn: impl FnOnce() -> T) -> T {
        self.check_count.store(1, Ordering::Relaxed);
        self.idle_check_count.store(0, Ordering::Relaxed);
        self.shard.inspect(|_| set_turn_running(true));
        let result = run_turn();
        self.shard.inspect(|_| set_turn_running(false));
        self.check_count.store(0, Ordering::Relaxed);
        result
    }

    /// Counts a check, and returns whether the turn is blocked, or the next turn of a shard is overdue.
    fn check_turn(&self) -> bool {
        if self.shard.is_some()
            && self.idle_check_count.fetch_add(1, Ordering::Relaxed) >= MAX_IDLE_CHECK_COUNT
        {
            return true;
        }
        let max_count = self.shard.map_or(MAX_JOB_CHECK_COUNT, |_| MAX_MISSED_CHECK_COUNT);
        self.check_count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| (count > 0).then_some(count + 1))
            .is_ok_and(|count| count > max_count)
    }
}

fn find_blocked_turn() -> Option<Arc<TurnMonitor>> {
    let mut monitors = TURN_MONITORS.lock();
    monitors.retain(|monitor| monitor.strong_count() > 0);
    monitors.iter().filter_map(Weak::upgrade).find(|monitor| monitor.check_turn())
}

/// Finds an event loop that one task has blocked while the others continue.
struct EventLoopMonitor {
    metrics: RuntimeMetrics,
    /// For each event loop, its latest counters and the checks since they changed.
    states: Vec<((u64, Duration), u32)>,
}

impl EventLoopMonitor {
    fn new(metrics: RuntimeMetrics) -> Self {
        Self { states: vec![Default::default(); metrics.num_workers()], metrics }
    }

    /// Counts a check, and returns whether an event loop is blocked.
    fn check_event_loops(&mut self) -> bool {
        self.states.iter_mut().enumerate().any(|(index, (previous_counters, check_count))| {
            let counters = (
                self.metrics.worker_park_unpark_count(index),
                self.metrics.worker_total_busy_duration(index),
            );
            let is_parked = counters.0 % 2 == 1;
            let has_progressed = std::mem::replace(previous_counters, counters) != counters;
            *check_count = if is_parked || has_progressed { 0 } else { *check_count + 1 };
            *check_count >= MAX_EVENT_LOOP_CHECK_COUNT
        })
    }
}

fn stop_blocked_node(subject: &str, shard: Option<ShardId>, check_count: u32) -> ! {
    let (blocked_s, shard) = ((CHECK_INTERVAL * check_count).as_secs(), shard.map(tracing::field::display));
    tracing::error!(blocked_s, shard, "{subject} is blocked; stopping the node");
    exit_process(1)
}

/// Starts a task on the current runtime, and a thread that requires it to keep running and every turn to end.
pub(crate) fn start_watchdog() -> io::Result<()> {
    let missed_count = Arc::new(AtomicU32::new(0));
    let task_missed_count = missed_count.clone();
    tokio::spawn(async move {
        loop {
            task_missed_count.store(0, Ordering::Relaxed);
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    });
    let mut event_loops = EventLoopMonitor::new(Handle::current().metrics());
    thread::Builder::new().name("watchdog".into()).spawn(move || {
        while missed_count.fetch_add(1, Ordering::Relaxed) < MAX_MISSED_CHECK_COUNT {
            match find_blocked_turn()
                .map(|monitor| (monitor.shard, monitor.check_count.load(Ordering::Relaxed)))
            {
                Some((None, _)) => stop_blocked_node("a job", None, MAX_JOB_CHECK_COUNT),
                Some((shard, 0)) => stop_blocked_node("the task of a shard", shard, MAX_IDLE_CHECK_COUNT),
                Some((shard, _)) => stop_blocked_node("a shard's loop", shard, MAX_MISSED_CHECK_COUNT),
                None if event_loops.check_event_loops() => {
                    stop_blocked_node("an event loop", None, MAX_EVENT_LOOP_CHECK_COUNT)
                }
                None => thread::sleep(CHECK_INTERVAL),
            }
        }
        stop_blocked_node("every event loop", None, MAX_MISSED_CHECK_COUNT)
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn job_is_blocked_only_while_it_runs_beyond_its_limit() {
        let count_checks =
            || (1..=2 * MAX_JOB_CHECK_COUNT).find(|_| JOB_MONITOR.with(|monitor| monitor.check_turn()));
        assert_eq!(monitor_job(count_checks), Some(MAX_JOB_CHECK_COUNT + 1));
        assert_eq!(count_checks(), None);
    }

    #[test]
    fn shard_whose_task_is_never_woken_is_blocked() {
        let monitor = TurnMonitor::register_shard(ShardId(1));
        for _ in 0..2 {
            let check_count = (1..=2 * MAX_IDLE_CHECK_COUNT).find(|_| monitor.check_turn());
            assert_eq!(check_count, Some(MAX_IDLE_CHECK_COUNT + 1));
            monitor.monitor_turn(|| ());
        }
    }

    #[test]
    fn event_loop_is_blocked_by_one_task_and_not_while_it_is_idle_or_busy() {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build().unwrap();
        let mut monitor = EventLoopMonitor::new(runtime.metrics());
        // The verdict must last for longer than the limit.
        let mut wait_for_verdict = |is_blocked: bool| {
            let mut check_verdict = |_| {
                thread::sleep(Duration::from_millis(5));
                monitor.check_event_loops() == is_blocked
            };
            (0..5000).any(|_| (0..2 * MAX_EVENT_LOOP_CHECK_COUNT).all(&mut check_verdict))
        };
        runtime.spawn(async {
            loop {
                tokio::task::coop::consume_budget().await;
            }
        });
        assert!(wait_for_verdict(false));
        let barrier = Arc::new(Barrier::new(2));
        let task_barrier = barrier.clone();
        runtime.spawn(async move { task_barrier.wait() });
        let was_blocked = wait_for_verdict(true);
        barrier.wait();
        assert!(was_blocked && wait_for_verdict(false));
    }
}
