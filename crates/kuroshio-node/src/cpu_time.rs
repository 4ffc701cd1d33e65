//! The CPU time of the process, of each shard and of each database. Unlike a duration, it omits the waits for a core and for the disk.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use kuroshio_core::ShardHandle;
use kuroshio_proto::DatabaseId;
use kuroshio_replica::{Job, JobKind, JobResult};
use rustix::time::{ClockId, clock_gettime};

use crate::activity::Activity;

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

/// Runs `work`, and passes `factor` times its CPU time to `record_time`.
fn charge_work<T>(factor: u32, work: impl FnOnce() -> T, record_time: impl FnOnce(Duration)) -> T {
    let start_time = (factor > 0).then(read_thread_cpu_time);
    let result = work();
    if let Some(start_time) = start_time {
        record_time(factor * (read_thread_cpu_time() - start_time));
    }
    result
}

fn choose_turn_factor() -> u32 {
    TURNS_PER_SAMPLE * u32::from(rand::random_ratio(1, TURNS_PER_SAMPLE))
}

/// Runs `turn`, and charges the shard of `handle` for it.
pub(crate) fn charge_turn<T>(handle: &ShardHandle, turn: impl FnOnce() -> T) -> T {
    charge_work(choose_turn_factor(), turn, |cpu_time| handle.record_cpu_time(cpu_time.as_micros() as u64))
}

/// Runs `job`. If requests cause jobs of its kind, it charges its database, or else the shard of `handle`.
pub(crate) fn charge_job(activity: &Activity, handle: &ShardHandle, job: Job) -> JobResult {
    let (is_charged, flow) =
        (matches!(job.get_kind(), JobKind::Evaluate | JobKind::Apply | JobKind::Read), job.get_flow());
    let record_time = |cpu_time: Duration| match flow {
        Some(flow) => activity.record_database_cpu_time(flow.database, cpu_time),
        None => handle.record_cpu_time(cpu_time.as_micros() as u64),
    };
    charge_work(is_charged.into(), || activity.run_job(job), record_time)
}

/// Runs `task`, and charges `database` for it.
pub(crate) async fn charge_task(activity: &Activity, database: DatabaseId, task: impl Future<Output = ()>) {
    let mut task = pin!(task);
    let record_time = |cpu_time| activity.record_database_cpu_time(database, cpu_time);
    poll_fn(|context| charge_work(choose_turn_factor(), || task.as_mut().poll(context), record_time)).await
}
