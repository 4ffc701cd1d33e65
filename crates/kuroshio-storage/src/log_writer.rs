//! Group commit with overlapped syncs: the threads that drive a [`Log`] on a real node.
//!
//! All threads are identical. One takes the whole queue as a group, appends it, syncs it and runs the callbacks,
//! so a group is never handed between threads. While it waits for the disk, another thread may start the
//! next group, about `mean sync time / overlap limit` after the last start. The syncs
//! are thus staggered, and a submission waits for about that interval at most, instead of for a whole sync.
//! Under load a thread finishes just when the next group is due, so it continues without a wake-up.
//!
//! A sync covers every earlier group, and each thread syncs through its own file handles, so any successful
//! sync releases all earlier callbacks. A failed write or sync aborts the process.

mod longest_sync;
mod overlap;

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use self::longest_sync::LongestSync;
use self::overlap::{MAX_OVERLAP, SyncOverlap};
use crate::{Log, LogReader, LogRecord, StorageError, SyncTotals};

/// The shortest interval between the starts of overlapped syncs. Syncs on a faster disk are serial, because
/// overlapping them would cost much CPU and gain little latency.
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(1);
/// A sync may start after this share of the interval. One that follows the end of another would otherwise be slightly early
/// half of the time, and its thread would sleep again.
const EARLIEST_START_PERCENT: u32 = 75;
/// The size at which a group continues in a new frame. A reader loads whole frames.
const TARGET_FRAME_BYTES: usize = 1 << 20;
/// The queued bytes at which state records without a callback start a group.
const MAX_DEFERRED_BYTES: usize = 64 << 10;

/// Runs on a writer thread when a submission is durable. It must not block.
pub type DurableCallback = Box<dyn FnOnce() + Send>;

/// The settings of a [`LogWriter`].
#[derive(Debug, Clone, Default)]
pub struct LogWriterOptions {
    /// The time added to every sync, to emulate a slower disk.
    pub fsync_delay: Duration,
}

/// The counters of a [`LogWriter`].
#[derive(Debug, Clone, Default)]
pub struct LogWriterStatistics {
    /// The completed syncs.
    pub sync_count: u64,
    /// The total duration of those syncs, including `fsync_delay`.
    pub sync_time: Duration,
    /// The longest of those that ended in the last one to two minutes.
    pub max_sync_time: Duration,
    /// The bytes that those syncs made durable, as counted by [`LogRecord::get_size_bytes`].
    pub written_bytes: u64,
    /// The bytes that are submitted but not yet durable.
    pub pending_bytes: u64,
}

/// Consecutive submissions that are synced together.
#[derive(Default)]
struct Group {
    records: Vec<LogRecord>,
    /// The indexes in `records` at which a new frame begins. Each one is the start of a submission.
    frame_starts: Vec<usize>,
    last_frame_bytes: usize,
    size_bytes: usize,
    callbacks: Vec<DurableCallback>,
}

struct Queue {
    group: Group,
    /// Whether `group` must be written, and no thread has yet undertaken to.
    is_ready: bool,
    /// Whether a thread has undertaken to write `group`, and waits for the log's lock.
    is_claimed: bool,
    /// Whether a thread sleeps until the next group is due.
    is_timer_set: bool,
    /// Whether the submitter is still adding to `group`.
    is_held: bool,
    is_stopping: bool,
    running_sync_count: usize,
    overlap: SyncOverlap,
    last_start_time: Instant,
    mean_sync_time: Duration,
    longest_sync: LongestSync,
    statistics: LogWriterStatistics,
}

impl Queue {
    fn get_sync_interval(&self) -> Duration {
        MIN_SYNC_INTERVAL.max(self.mean_sync_time / self.overlap.get_limit() as u32).min(self.mean_sync_time)
    }

    /// Returns the earliest start of a group, or `None` if it is held or a running sync must finish first.
    fn get_start_time(&self) -> Option<Instant> {
        if self.is_held {
            return None;
        }
        if self.running_sync_count == 0 {
            return Some(self.last_start_time);
        }
        let interval = self.get_sync_interval();
        let can_overlap =
            self.running_sync_count < self.overlap.get_limit() && interval < self.mean_sync_time;
        can_overlap.then(|| self.last_start_time + interval * EARLIEST_START_PERCENT / 100)
    }
}

/// The callbacks of the groups that are appended but not yet known to be durable.
#[derive(Default)]
struct PendingCallbacks {
    groups: VecDeque<Vec<DurableCallback>>,
    released_group_count: usize,
}

/// Locks are acquired in the order `log`, `callbacks`, `queue`.
struct Shared {
    log: Mutex<Log>,
    /// The `schedstat` file of each thread, if the kernel has them.
    scheduler_files: Mutex<Vec<File>>,
    callbacks: Mutex<PendingCallbacks>,
    queue: Mutex<Queue>,
    group_ready: Condvar,
    fsync_delay: Mutex<Duration>,
    fsync_delay_changed: Condvar,
    sync_listener: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

/// Writes submissions to a [`Log`] in order. Dropping it makes all of them durable and joins its threads.
pub struct LogWriter {
    shared: Arc<Shared>,
    reader: LogReader,
    threads: Vec<JoinHandle<()>>,
}

impl LogWriter {
    /// Starts a thread for each sync that may overlap, and one that compensates for segment maintenance.
    pub fn start(mut log: Log, options: LogWriterOptions) -> Self {
        let thread_count = MAX_OVERLAP + 1;
        abort_on_error(log.set_handle_count(thread_count));
        let reader = log.get_reader();
        let queue = Queue {
            group: Group::default(),
            is_ready: false,
            is_claimed: false,
            is_timer_set: false,
            is_held: false,
            is_stopping: false,
            running_sync_count: 0,
            overlap: SyncOverlap::default(),
            last_start_time: Instant::now(),
            mean_sync_time: options.fsync_delay,
            longest_sync: LongestSync::default(),
            statistics: LogWriterStatistics::default(),
        };
        let shared = Arc::new(Shared {
            log: Mutex::new(log),
            scheduler_files: Mutex::default(),
            callbacks: Mutex::default(),
            queue: Mutex::new(queue),
            group_ready: Condvar::new(),
            fsync_delay: Mutex::new(options.fsync_delay),
            fsync_delay_changed: Condvar::new(),
            sync_listener: OnceLock::new(),
        });
        let spawn_thread = |handle_index| {
            let shared = shared.clone();
            thread::Builder::new()
                .name(format!("log-writer-{handle_index}"))
                .spawn(move || abort_on_error(shared.write_groups(handle_index)))
                .expect("cannot start a log writer thread")
        };
        Self { threads: (0..thread_count).map(spawn_thread).collect(), shared, reader }
    }

    /// Queues `records` without blocking; a crash keeps all of them or none. `on_durable` runs once they and
    /// all earlier submissions are durable. Callbacks run one at a time, in submission order.
    ///
    /// [`LogRecord::State`] records without a callback cause no sync: they wait for the next submission that
    /// does. The caller bounds the queue, by limiting its submissions that are not yet durable.
    pub fn submit_records(&self, records: Vec<LogRecord>, on_durable: Option<DurableCallback>) {
        let size_bytes: usize = records.iter().map(LogRecord::get_size_bytes).sum();
        let is_deferrable =
            on_durable.is_none() && records.iter().all(|record| matches!(record, LogRecord::State { .. }));
        let mut queue = self.shared.queue.lock();
        queue.statistics.pending_bytes += size_bytes as u64;
        let group = &mut queue.group;
        if group.last_frame_bytes >= TARGET_FRAME_BYTES {
            group.frame_starts.push(group.records.len());
            group.last_frame_bytes = 0;
        }
        group.last_frame_bytes += size_bytes;
        group.size_bytes += size_bytes;
        group.records.extend(records);
        group.callbacks.extend(on_durable);
        if !is_deferrable || group.size_bytes >= MAX_DEFERRED_BYTES {
            self.shared.request_sync(queue);
        }
    }

    /// Starts a sync, after which an idle log on a full disk frees its spare segments. It does not wait for a disk.
    pub fn request_sync(&self) {
        self.shared.request_sync(self.shared.queue.lock());
    }

    /// Sets the function that runs after the callbacks of each sync, before that thread starts another. Only the first
    /// call has an effect.
    pub fn set_sync_listener(&self, listener: impl Fn() + Send + Sync + 'static) {
        self.shared.sync_listener.get_or_init(|| Box::new(listener));
    }

    /// While `is_held`, no sync starts, so that a burst of submissions shares one.
    pub fn set_held(&self, is_held: bool) {
        let mut queue = self.shared.queue.lock();
        queue.is_held = is_held;
        self.shared.wake_thread(queue);
    }

    /// Returns the counters that a [`ReadWindow`](crate::ReadWindow) follows. It does not wait for a disk.
    pub fn read_sync_totals(&self) -> SyncTotals {
        let LogWriterStatistics { sync_count, sync_time, .. } = self.get_statistics();
        let read_wait_time = |file: &File| {
            let mut buffer = [0; 64];
            let size_bytes = file.read_at(&mut buffer, 0).ok()?;
            let field = str::from_utf8(&buffer[..size_bytes]).ok()?.split(' ').nth(1)?;
            field.parse().ok().map(Duration::from_nanos)
        };
        let cpu_wait_time = self.shared.scheduler_files.lock().iter().filter_map(read_wait_time).sum();
        SyncTotals { sync_count, sync_time, cpu_wait_time }
    }

    /// Returns the mean duration of a sync, or `None` if none has started within `max_idle_time`.
    pub fn get_recent_sync_time(&self, max_idle_time: Duration) -> Option<Duration> {
        let queue = self.shared.queue.lock();
        (queue.last_start_time.elapsed() < max_idle_time).then_some(queue.mean_sync_time)
    }

    /// Changes [`LogWriterOptions::fsync_delay`], for the running syncs too.
    pub fn set_fsync_delay(&self, fsync_delay: Duration) {
        *self.shared.fsync_delay.lock() = fsync_delay;
        self.shared.fsync_delay_changed.notify_all();
    }

    /// Returns a handle that reads the log and reports its size and its pinning shards.
    pub fn get_reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Returns the current counters.
    pub fn get_statistics(&self) -> LogWriterStatistics {
        let queue = self.shared.queue.lock();
        let max_sync_time = queue.longest_sync.get_duration(Instant::now());
        LogWriterStatistics { max_sync_time, ..queue.statistics }
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        self.set_fsync_delay(Duration::ZERO);
        self.set_held(false);
        self.submit_records(Vec::new(), Some(Box::new(|| ())));
        self.shared.queue.lock().is_stopping = true;
        self.shared.group_ready.notify_all();
        // A callback may drop the last reference to the writer, and a thread cannot join itself. The other
        // threads would wait for that callback, so they are left to finish on their own.
        if self.threads.iter().any(|thread| thread.thread().id() == thread::current().id()) {
            return;
        }
        for thread in self.threads.drain(..) {
            if thread.join().is_err() && !thread::panicking() {
                panic!("a log writer thread panicked");
            }
        }
    }
}

impl Shared {
    /// Makes the queued group ready, even if it is empty.
    fn request_sync(&self, mut queue: MutexGuard<'_, Queue>) {
        if !queue.is_ready && !queue.is_claimed {
            queue.is_ready = true;
            self.wake_thread(queue);
        }
    }

    /// Wakes a thread for a ready group, unless a timer or the end of a running sync will start that group.
    fn wake_thread(&self, queue: MutexGuard<'_, Queue>) {
        let needs_thread = queue.is_ready
            && queue.get_start_time().is_some()
            && (!queue.is_timer_set || queue.running_sync_count == 0);
        drop(queue);
        if needs_thread {
            self.group_ready.notify_one();
        }
    }

    /// Waits until a group is due, and claims it. Returns `false` if this thread should exit.
    fn claim_group(&self) -> bool {
        let mut queue = self.queue.lock();
        loop {
            let now = Instant::now();
            match queue.get_start_time().filter(|_| queue.is_ready) {
                Some(start_time) if start_time <= now => {
                    (queue.is_ready, queue.is_claimed) = (false, true);
                    queue.running_sync_count += 1;
                    queue.last_start_time = now;
                    return true;
                }
                // If the last group is still ready, the thread of a running sync will write it.
                _ if queue.is_stopping => return false,
                Some(start_time) if !queue.is_timer_set => {
                    queue.is_timer_set = true;
                    self.group_ready.wait_until(&mut queue, start_time);
                    queue.is_timer_set = false;
                }
                _ => self.group_ready.wait(&mut queue),
            }
        }
    }

    fn write_groups(&self, handle_index: usize) -> Result<(), StorageError> {
        self.scheduler_files.lock().extend(File::open("/proc/thread-self/schedstat"));
        while self.claim_group() {
            let mut log = self.log.lock();
            let Group { records, frame_starts, size_bytes, callbacks, .. } = {
                let mut queue = self.queue.lock();
                queue.is_claimed = false;
                std::mem::take(&mut queue.group)
            };
            let mut frame_start = 0;
            for frame_end in frame_starts.into_iter().chain([records.len()]) {
                log.append_records(&records[frame_start..frame_end])?;
                frame_start = frame_end;
            }
            let sync_job = log.begin_sync(handle_index)?;
            let group_count = self.register_callbacks(callbacks);
            drop(log);

            let start_time = Instant::now();
            let result = sync_job.sync_files();
            drop(records);
            self.wait_for_fsync_delay();
            let sync_time = start_time.elapsed();

            let maintenance_job = {
                let mut log = self.log.lock();
                log.finish_sync(&sync_job, result)?;
                if log.needs_confirmation() {
                    self.request_sync(self.queue.lock());
                }
                log.begin_maintenance()
            };
            // The sync ends before the callbacks run, so that their submissions start a group at once.
            self.record_sync(sync_time, size_bytes as u64);
            self.release_callbacks(group_count);
            if let Some(listener) = self.sync_listener.get() {
                listener();
            }
            if let Some(job) = maintenance_job {
                self.wake_thread(self.queue.lock());
                let result = job.run_operations();
                self.wait_for_fsync_delay();
                if self.log.lock().finish_maintenance(result)? {
                    self.request_sync(self.queue.lock());
                }
            }
        }
        Ok(())
    }

    fn wait_for_fsync_delay(&self) {
        let (start_time, mut fsync_delay) = (Instant::now(), self.fsync_delay.lock());
        while let Some(remaining_time) = fsync_delay.checked_sub(start_time.elapsed()) {
            self.fsync_delay_changed.wait_for(&mut fsync_delay, remaining_time);
        }
    }

    fn record_sync(&self, sync_time: Duration, size_bytes: u64) {
        let mut queue = self.queue.lock();
        queue.running_sync_count -= 1;
        queue.overlap.record_sync(sync_time);
        queue.longest_sync.record_sync(Instant::now(), sync_time);
        // One stall must not widen the interval between syncs for long.
        let sample = sync_time.min(queue.mean_sync_time * 2 + MIN_SYNC_INTERVAL);
        queue.mean_sync_time = (queue.mean_sync_time * 7 + sample) / 8;
        let statistics = &mut queue.statistics;
        statistics.sync_count += 1;
        statistics.sync_time += sync_time;
        statistics.written_bytes += size_bytes;
        assert!(
            size_bytes <= statistics.pending_bytes,
            "a sync covered {size_bytes} bytes, but pending_bytes is {}",
            statistics.pending_bytes
        );
        statistics.pending_bytes -= size_bytes;
    }

    /// Returns the number of groups so far, including that of `callbacks`.
    fn register_callbacks(&self, callbacks: Vec<DurableCallback>) -> usize {
        let mut pending = self.callbacks.lock();
        pending.groups.push_back(callbacks);
        pending.released_group_count + pending.groups.len()
    }

    /// Runs the remaining callbacks of the first `group_count` groups. The lock keeps them in order.
    fn release_callbacks(&self, group_count: usize) {
        let mut pending = self.callbacks.lock();
        let release_count = group_count.saturating_sub(pending.released_group_count);
        assert!(
            release_count <= pending.groups.len(),
            "{group_count} groups are durable, but only {} were appended",
            pending.released_group_count + pending.groups.len()
        );
        pending.released_group_count += release_count;
        pending.groups.drain(..release_count).flatten().for_each(|callback| callback());
    }
}

/// After a failed write or sync the content of the file is unknown, so only recovery can continue safely.
fn abort_on_error(result: Result<(), StorageError>) {
    if let Err(error) = result {
        tracing::error!(%error, "the log failed; aborting the process");
        // A subscriber may buffer its output, and the abort would lose it.
        eprintln!("the log failed; aborting the process: {error}");
        std::process::abort();
    }
}
