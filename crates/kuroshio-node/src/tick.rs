//! Runs the event loops in ticks, whose length [`TickPolicy`] chooses.
//!
//! A loop that runs out of tasks pauses before it polls its sockets and timers again. On a node with one event loop,
//! a tick also has four phases, so that it makes one Raft entry per shard, one write per socket and one log sync:
//!
//! 1. The tasks of the sockets deliver their input.
//! 2. Each shard with input or a due timer takes a turn.
//! 3. The peers' sockets are written, the log starts a sync, and the clients get their results. That order puts first the
//!    short steps for which a commit waits most often.
//! 4. The TCP input that no write has acknowledged is acknowledged.
//!
//! The phases only order tasks that are ready to run, so they add no wait to an idle node.

use std::cell::RefCell;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use kuroshio_core::{Pause, TickPolicy};
use kuroshio_routing::{Delivery, ResultSink};
use kuroshio_storage::LogWriter;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Builder;
use tokio::sync::Notify;

/// The passes over the run queue in which a client's request gets from its socket, through its stream, to a shard.
const INPUT_PASS_COUNT: usize = 3;
/// The passes in which a result gets from a shard's turn, through a feed's task, to the task of a peer's socket.
const TURN_PASS_COUNT: usize = 3;
/// The passes in which a result gets through its stream to the client's socket.
const OUTPUT_PASS_COUNT: usize = 2;
/// After phases that took this long, the run queue is so long that the loop batches without them. They are then
/// suspended, because they would only make the shards and the sockets wait for further passes over it.
const MAX_PHASES_DURATION_US: u64 = 30_000;
const SUSPENSION_DURATION_US: u64 = 100_000;
/// The task polls after which the runtime polls its sockets within a tick.
const MAX_POLL_COUNT: u32 = 127;
/// A log that has started no sync for this long does not pace the ticks.
const MAX_LOG_IDLE_TIME: Duration = Duration::from_millis(50);

/// The state of one event loop.
#[derive(Default)]
struct LoopState {
    policy: TickPolicy,
    tick_start_us: u64,
    unpark_us: u64,
    /// The times that the loop ran out of tasks in this tick.
    park_count: usize,
    /// Whether a job interrupted the pause, so that the same tick continues.
    is_interrupted: bool,
}

thread_local! {
    static LOOP_STATE: RefCell<LoopState> = RefCell::default();
}

/// The work that waits for its phase.
#[derive(Default)]
struct DeferredWork {
    /// Whether the phases have been requested or are running.
    is_scheduled: bool,
    turns: Vec<Waker>,
    writes: Vec<Waker>,
    acknowledgments: Vec<Waker>,
    results: Vec<(Arc<dyn ResultSink>, Vec<Delivery>)>,
}

#[derive(Default)]
struct PauseState {
    /// The time from which the end of a sync ends the pause. `None` while the loop is not paused.
    earliest_end_us: Option<u64>,
    /// Whether the last running job has finished since the loop last polled for events or began the turns.
    has_job_results: bool,
}

pub(crate) struct Ticker {
    loop_count: usize,
    /// See [`TuningConfig::tick_us`](crate::config::TuningConfig::tick_us).
    fixed_length_us: Option<u64>,
    origin: Instant,
    log_writer: OnceLock<Arc<LogWriter>>,
    suspension_end_us: AtomicU64,
    deferred_work: Mutex<DeferredWork>,
    work_deferred: Notify,
    pause: Mutex<PauseState>,
    pause_ended: Condvar,
    running_job_count: AtomicUsize,
}

/// Lets `defer` keep the task's waker, and waits for it unless `defer` returns `false`.
async fn suspend_task(defer: impl FnOnce(&Waker) -> bool) {
    let mut defer = Some(defer);
    poll_fn(|context| match defer.take().is_some_and(|defer| defer(context.waker())) {
        true => Poll::Pending,
        false => Poll::Ready(()),
    })
    .await
}

/// Lets the tasks in the run queue run. Unlike `yield_now`, it does not make the runtime poll the sockets.
async fn requeue_task() {
    suspend_task(|waker| {
        waker.wake_by_ref();
        true
    })
    .await
}

/// Counts requests toward the tick length of the calling event loop.
pub(crate) fn record_requests(request_count: usize) {
    LOOP_STATE.with_borrow_mut(|state| state.policy.record_requests(request_count));
}

impl Ticker {
    pub fn new(loop_count: usize, fixed_length_us: Option<u64>) -> Arc<Self> {
        Arc::new(Self {
            loop_count,
            fixed_length_us,
            origin: Instant::now(),
            log_writer: OnceLock::new(),
            suspension_end_us: AtomicU64::new(0),
            deferred_work: Mutex::default(),
            work_deferred: Notify::new(),
            pause: Mutex::default(),
            pause_ended: Condvar::new(),
            running_job_count: AtomicUsize::new(0),
        })
    }

    /// Returns the builder of a runtime whose event loops run in ticks.
    pub fn create_runtime_builder(self: &Arc<Self>) -> Builder {
        let mut builder;
        if self.loop_count == 1 {
            builder = Builder::new_current_thread();
            // The tasks that other threads have woken run first, and so take part in the phases.
            builder.global_queue_interval(1).event_interval(MAX_POLL_COUNT);
        } else {
            builder = Builder::new_multi_thread();
            builder.worker_threads(self.loop_count);
        }
        let (park_ticker, unpark_ticker) = (self.clone(), self.clone());
        builder.on_thread_park(move || park_ticker.handle_park());
        builder.on_thread_unpark(move || unpark_ticker.handle_unpark());
        builder
    }

    fn read_time_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    /// Runs on an event loop that has polled its sockets and timers.
    fn handle_unpark(&self) {
        let now_us = self.read_time_us();
        LOOP_STATE.with_borrow_mut(|state| {
            state.unpark_us = now_us;
            if !std::mem::take(&mut state.is_interrupted) && state.park_count == 0 {
                state.tick_start_us = now_us;
            }
        });
        if self.loop_count == 1 {
            self.pause.lock().has_job_results = false;
        }
    }

    /// Runs on an event loop that has no task to run, and blocks it until its next tick.
    fn handle_park(&self) {
        let now_us = self.read_time_us();
        LOOP_STATE.with_borrow_mut(|state| {
            state.policy.record_work(now_us, now_us - state.unpark_us, || {
                let sync_time =
                    self.log_writer.get().and_then(|log| log.get_recent_sync_time(MAX_LOG_IDLE_TIME));
                // A request may wait for the tick of each loop.
                sync_time.unwrap_or_default().as_micros() as u64 / self.loop_count as u64
            });
            self.fixed_length_us.inspect(|&length_us| state.policy.replace_length(length_us));
            // A worker of the multi-threaded runtime that another thread has woken skips one poll of the sockets.
            state.park_count = (state.park_count + 1) % self.loop_count.min(2);
            match state.policy.plan_pause(now_us, state.tick_start_us).filter(|_| state.park_count == 0) {
                Some(pause) if self.loop_count == 1 => state.is_interrupted = self.pause_only_loop(pause),
                Some(pause) => std::thread::sleep(Duration::from_micros(pause.latest_end_us - now_us)),
                None => {}
            }
        });
    }

    /// Returns whether a job interrupted the pause.
    fn pause_only_loop(&self, pause: Pause) -> bool {
        let mut state = self.pause.lock();
        if !state.has_job_results {
            state.earliest_end_us = Some(pause.earliest_end_us);
            self.pause_ended.wait_until(&mut state, self.origin + Duration::from_micros(pause.latest_end_us));
            state.earliest_end_us = None;
        }
        state.has_job_results
    }

    /// Runs on a log writer after a sync.
    fn handle_sync_end(&self) {
        let earliest_end_us = self.pause.lock().earliest_end_us;
        if earliest_end_us.is_some_and(|end_us| self.read_time_us() >= end_us) {
            // The next sync waits for the tick's records, which would otherwise just miss it.
            self.log_writer.wait().set_held(true);
            self.work_deferred.notify_one();
            self.pause_ended.notify_one();
        }
    }

    /// Returns whether the end of the job must be reported to [`Self::handle_job_end`].
    /// Only a job with a flow delays a transaction, so an apply or a page of a feed waits for the next tick.
    pub fn handle_job_start(&self, has_flow: bool) -> bool {
        let is_counted = self.loop_count == 1 && has_flow;
        if is_counted {
            self.running_job_count.fetch_add(1, Ordering::Relaxed);
        }
        is_counted
    }

    /// Interrupts the pause after the last running job, so that a cold read does not cost its request a further tick.
    pub fn handle_job_end(&self) {
        if self.running_job_count.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.pause.lock().has_job_results = true;
            self.pause_ended.notify_one();
        }
    }

    /// Returns `None` if work should not wait for its phase.
    fn lock_deferred_work(&self) -> Option<MutexGuard<'_, DeferredWork>> {
        let has_phases =
            self.loop_count == 1 && self.read_time_us() >= self.suspension_end_us.load(Ordering::Relaxed);
        let mut work = has_phases.then(|| self.deferred_work.lock())?;
        if !std::mem::replace(&mut work.is_scheduled, true) {
            self.work_deferred.notify_one();
        }
        Some(work)
    }

    /// Waits until the tick's input has reached the shards.
    pub async fn wait_for_turn_phase(&self) {
        suspend_task(|waker| {
            self.lock_deferred_work().map(|mut work| work.turns.push(waker.clone())).is_some()
        })
        .await
    }

    /// Returns whether the write phase will wake `waker`.
    pub fn defer_write(&self, waker: &Waker) -> bool {
        self.lock_deferred_work().map(|mut work| work.writes.push(waker.clone())).is_some()
    }

    /// Returns whether `waker` will be woken after the writes to peers and to clients.
    pub fn defer_acknowledgment(&self, waker: Waker) -> bool {
        self.lock_deferred_work().map(|mut work| work.acknowledgments.push(waker)).is_some()
    }

    /// Gives `results` to a client's `sink` in the write phase. The node's own tasks get them at once, so that the messages
    /// that they cause share the tick's writes.
    pub fn deliver_results(&self, sink: Arc<dyn ResultSink>, results: Vec<Delivery>) {
        match sink.batches_results().then(|| self.lock_deferred_work()).flatten() {
            Some(mut work) => work.results.push((sink, results)),
            None => sink.deliver_results(results),
        }
    }

    /// Requests the phases again if work was deferred after its phase.
    fn schedule_remaining_work(&self) {
        let DeferredWork { is_scheduled, turns, writes, acknowledgments, results } =
            &mut *self.deferred_work.lock();
        *is_scheduled = turns.len() + writes.len() + acknowledgments.len() + results.len() > 0;
        if *is_scheduled {
            self.work_deferred.notify_one();
        }
    }

    /// Runs the phases whenever work waits for one.
    pub async fn run_phases(self: Arc<Self>, log_writer: Arc<LogWriter>) {
        let (log_writer, ticker) = (self.log_writer.get_or_init(|| log_writer), self.clone());
        log_writer.set_sync_listener(move || ticker.handle_sync_end());
        loop {
            self.work_deferred.notified().await;
            self.deferred_work.lock().is_scheduled = true;
            let start_us = self.read_time_us();
            for _ in 0..INPUT_PASS_COUNT {
                requeue_task().await;
            }
            log_writer.set_held(true);
            self.pause.lock().has_job_results = false;
            self.deferred_work.lock().turns.drain(..).for_each(Waker::wake);
            for _ in 0..TURN_PASS_COUNT {
                requeue_task().await;
            }
            // The last writes are those of the turns.
            self.deferred_work.lock().writes.drain(..).rev().for_each(Waker::wake);
            requeue_task().await;
            log_writer.set_held(false);
            let results = std::mem::take(&mut self.deferred_work.lock().results);
            results.into_iter().for_each(|(sink, results)| sink.deliver_results(results));
            let acknowledgments = std::mem::take(&mut self.deferred_work.lock().acknowledgments);
            if !acknowledgments.is_empty() {
                for _ in 0..OUTPUT_PASS_COUNT {
                    requeue_task().await;
                }
                acknowledgments.into_iter().for_each(Waker::wake);
            }
            self.schedule_remaining_work();
            let end_us = self.read_time_us();
            if end_us - start_us >= MAX_PHASES_DURATION_US {
                self.suspension_end_us.store(end_us + SUSPENSION_DURATION_US, Ordering::Relaxed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_storage::{Log, LogOptions, LogWriterOptions, MemoryFileSystem};

    use super::*;

    /// Returns a ticker whose clock stays at 0, so that no pause of it times out and its phases are never suspended.
    fn create_ticker() -> (Arc<Ticker>, Arc<LogWriter>) {
        let mut ticker = Ticker::new(1, None);
        Arc::get_mut(&mut ticker).unwrap().origin += Duration::from_secs(60);
        let (log, _) = Log::open(Arc::new(MemoryFileSystem::new(0)), LogOptions::default()).unwrap();
        (ticker, Arc::new(LogWriter::start(log, LogWriterOptions::default())))
    }

    #[test]
    fn input_precedes_turns_and_writes_although_it_is_woken_last() {
        let (ticker, log_writer) = create_ticker();
        let events = Arc::new(Mutex::new(Vec::new()));
        ticker.create_runtime_builder().build().unwrap().block_on(async {
            tokio::spawn(ticker.clone().run_phases(log_writer));
            let tasks = ["write", "turn", "input"].map(|event| {
                let (ticker, events) = (ticker.clone(), events.clone());
                tokio::spawn(async move {
                    match event {
                        "write" => suspend_task(|waker| ticker.defer_write(waker)).await,
                        "turn" => ticker.wait_for_turn_phase().await,
                        _ => requeue_task().await,
                    }
                    events.lock().push(event);
                })
            });
            futures::future::try_join_all(tasks).await.unwrap();
        });
        assert_eq!(*events.lock(), ["input", "turn", "write"]);
    }

    #[test]
    fn write_of_a_turn_precedes_earlier_writes_and_a_consumed_job_result_interrupts_no_pause() {
        let (ticker, log_writer) = create_ticker();
        let events = Arc::new(Mutex::new(Vec::new()));
        let write_socket = |event| {
            let (ticker, events) = (ticker.clone(), events.clone());
            async move {
                suspend_task(|waker| ticker.defer_write(waker)).await;
                events.lock().push(event);
            }
        };
        ticker.create_runtime_builder().build().unwrap().block_on(async {
            tokio::spawn(ticker.clone().run_phases(log_writer));
            let request_write = tokio::spawn(write_socket("request"));
            let (ticker, append_write) = (ticker.clone(), write_socket("append"));
            let turn = tokio::spawn(async move {
                assert!(ticker.handle_job_start(true));
                ticker.handle_job_end();
                ticker.wait_for_turn_phase().await;
                assert!(!ticker.pause.lock().has_job_results);
                tokio::spawn(append_write).await.unwrap();
            });
            futures::future::try_join_all([request_write, turn]).await.unwrap();
        });
        assert_eq!(*events.lock(), ["append", "request"]);
    }

    #[test]
    fn late_sync_ends_a_pause_and_otherwise_the_last_job_interrupts_it() {
        for (earliest_end_us, is_interruption_expected) in [(0, false), (1, true)] {
            let (ticker, log_writer) = create_ticker();
            ticker.log_writer.get_or_init(|| log_writer);
            assert!(ticker.handle_job_start(true) && !ticker.handle_job_start(false));
            std::thread::scope(|scope| {
                let pause =
                    scope.spawn(|| ticker.pause_only_loop(Pause { earliest_end_us, latest_end_us: 2 }));
                while ticker.pause.lock().earliest_end_us.is_none() {
                    std::thread::yield_now();
                }
                ticker.handle_sync_end();
                if is_interruption_expected {
                    std::thread::sleep(Duration::from_millis(50));
                    ticker.handle_job_end();
                }
                assert_eq!(pause.join().unwrap(), is_interruption_expected);
            });
            assert_eq!(ticker.read_time_us(), 0, "the pause timed out");
        }
    }
}
