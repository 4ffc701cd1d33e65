//! The CPU clocks of the threads that run the turns of shards. They tell a busy event loop from a blocked or descheduled one.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::RwLock;

use crate::clock::{find_thread_clock, read_clock_ns};

const NO_TURN: u64 = u64::MAX;

struct LoopThread {
    cpu_clock: Option<libc::clockid_t>,
    /// The monotonic time at which the running turn began, or `NO_TURN`.
    turn_start_ns: AtomicU64,
}

static LOOP_THREADS: RwLock<Vec<Weak<LoopThread>>> = RwLock::new(Vec::new());

thread_local! {
    static CURRENT_THREAD: Arc<LoopThread> = LoopThread::register_thread();
}

impl LoopThread {
    fn register_thread() -> Arc<Self> {
        let thread =
            Arc::new(Self { cpu_clock: find_thread_clock(), turn_start_ns: AtomicU64::new(NO_TURN) });
        let mut threads = LOOP_THREADS.write();
        threads.retain(|thread| thread.strong_count() > 0);
        threads.push(Arc::downgrade(&thread));
        thread
    }

    fn read_cpu_time_us(&self) -> u64 {
        self.cpu_clock.as_ref().map_or(0, read_clock_ns) / 1000
    }
}

fn list_threads() -> Vec<Arc<LoopThread>> {
    LOOP_THREADS.read().iter().filter_map(Weak::upgrade).collect()
}

/// Records that the calling thread begins or ends a turn.
pub(crate) fn set_turn_running(is_running: bool) {
    let start_ns = if is_running { read_clock_ns(&libc::CLOCK_MONOTONIC_COARSE) } else { NO_TURN };
    CURRENT_THREAD.with(|thread| thread.turn_start_ns.store(start_ns, Ordering::Relaxed));
}

pub(crate) fn list_loop_cpu_times_us() -> Vec<u64> {
    list_threads().iter().map(|thread| thread.read_cpu_time_us()).collect()
}

/// Returns the CPU time of the thread with the oldest running turn, or of all threads if no turn runs.
pub(crate) fn read_loop_progress() -> u64 {
    let turns =
        list_threads().into_iter().map(|thread| (thread.turn_start_ns.load(Ordering::Relaxed), thread));
    match turns.min_by_key(|(start_ns, _)| *start_ns) {
        Some((NO_TURN, _)) | None => list_loop_cpu_times_us().iter().sum(),
        Some((_, thread)) => thread.read_cpu_time_us(),
    }
}
