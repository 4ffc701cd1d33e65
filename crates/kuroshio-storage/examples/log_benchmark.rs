//! Measures the commit latency and the CPU time of a `LogWriter` under an open-loop load.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use kuroshio_proto::ShardId;
use kuroshio_storage::{Log, LogOptions, LogRecord, LogWriter, LogWriterOptions, OsFileSystem};
use parking_lot::Mutex;

#[derive(Parser)]
struct Arguments {
    /// Submissions per second, with Poisson arrivals.
    #[arg(long, default_value_t = 10_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 300)]
    entry_bytes: usize,
    #[arg(long, default_value_t = 8)]
    fsync_delay_ms: u64,
    #[arg(long, default_value_t = 3.0)]
    duration_s: f64,
}

/// Returns the CPU time of all threads except the calling one, which generates the load.
fn get_writer_cpu_us() -> f64 {
    let [process_us, thread_us] =
        [libc::CLOCK_PROCESS_CPUTIME_ID, libc::CLOCK_THREAD_CPUTIME_ID].map(|clock| {
            let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
            // SAFETY: the pointer refers to a writable `timespec`.
            assert_eq!(unsafe { libc::clock_gettime(clock, &mut time) }, 0);
            time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
        });
    process_us - thread_us
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let Arguments { rate, entry_bytes, fsync_delay_ms, duration_s } = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let (log, _) = Log::open(Arc::new(OsFileSystem::open(directory.path())?), LogOptions::default())?;
    let fsync_delay = Duration::from_millis(fsync_delay_ms);
    let writer = LogWriter::start(log, LogWriterOptions { fsync_delay });
    let (shard, payload) = (ShardId(1), Bytes::from(vec![1; entry_bytes]));
    let latencies = Arc::new(Mutex::new(Vec::new()));
    let submission_count = (rate * duration_s) as u64;
    let mut scheduled_time = Instant::now();
    for index in 1..=submission_count {
        scheduled_time += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
        std::thread::sleep(scheduled_time.saturating_duration_since(Instant::now()));
        let records = vec![
            LogRecord::Entry { shard, index, payload: payload.clone() },
            LogRecord::Compact { shard, index: index.saturating_sub(rate as u64 / 2) },
        ];
        let (latencies, start_time) = (latencies.clone(), Instant::now());
        writer.submit_records(records, Some(Box::new(move || latencies.lock().push(start_time.elapsed()))));
    }
    while (latencies.lock().len() as u64) < submission_count {
        std::thread::sleep(Duration::from_millis(1));
    }
    let (cpu_us, sync_count) = (get_writer_cpu_us(), writer.get_statistics().sync_count as f64);
    let mut latencies = latencies.lock();
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3);
    println!(
        "p50 {p50:.2} ms, p99 {p99:.2} ms, {:.0} syncs/s, CPU {:.1} µs/submission, {:.0} µs/sync",
        sync_count / duration_s,
        cpu_us / submission_count as f64,
        cpu_us / sync_count
    );
    Ok(())
}
