//! The CPU time of the process and of each shard. Unlike a duration, it omits the waits for a core and for the disk.

use std::time::Duration;

use kuroshio_core::ShardHandle;
use kuroshio_replica::JobKind;
use rustix::time::{ClockId, clock_gettime};

/// A thread's clock needs a system call, so only a random sample of the turns is measured.
const TURNS_PER_SAMPLE: u32 = 8;

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

pub(crate) fn read_cpu_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime)
}

pub(crate) fn read_thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

fn charge_work<T>(handle: &ShardHandle, factor: u32, work: impl FnOnce() -> T) -> T {
    let start_time = (factor > 0).then(read_thread_cpu_time);
    let result = work();
    if let Some(start_time) = start_time {
        handle.record_cpu_time((factor * (read_thread_cpu_time() - start_time)).as_micros() as u64);
    }
    result
}

/// Runs `turn`, and charges the shard of `handle` for it.
pub(crate) fn charge_turn<T>(handle: &ShardHandle, turn: impl FnOnce() -> T) -> T {
    charge_work(handle, TURNS_PER_SAMPLE * u32::from(rand::random_ratio(1, TURNS_PER_SAMPLE)), turn)
}

/// Runs `job`, and charges the shard of `handle` for it if requests cause jobs of that `kind`.
pub(crate) fn charge_job<T>(handle: &ShardHandle, kind: JobKind, job: impl FnOnce() -> T) -> T {
    charge_work(handle, matches!(kind, JobKind::Evaluate | JobKind::Apply | JobKind::Read).into(), job)
}
