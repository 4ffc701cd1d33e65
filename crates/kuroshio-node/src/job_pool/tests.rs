use std::sync::{Barrier, mpsc};

use bytes::Bytes;
use kuroshio_proto::DatabaseId;
use kuroshio_storage::{
    Direction, FileSystem, LiveScan, LookupStep, OsFileSystem, ReadError, ReadMode, ScanEnd, ScanVisitor,
    StoreSnapshot, Table, perform_file_read,
};

use super::*;

const READS: Flow = Flow { database: DatabaseId::FIRST_TENANT, class: RequestClass::Read };
const COMMITS: Flow = Flow { class: RequestClass::Commit, ..READS };

#[test]
fn only_reads_with_recent_cpu_time_are_demoted() {
    let pool = JobPool::new(1, SyncTotals::default).unwrap();
    let mut state = pool.state.lock();
    let start = state.period_start;
    assert!(!state.is_demoted(READS));
    [READS, COMMITS].into_iter().for_each(|flow| state.record_cpu_time(flow, MAX_PERIOD_CPU_TIME));
    assert!(!state.is_demoted(COMMITS));
    assert_eq!(
        [0, 1, 2].map(|period_count| {
            state.advance_period(start + period_count * PERIOD);
            state.is_demoted(READS)
        }),
        [true, true, false]
    );
}

#[test]
fn job_passes_the_backlog_of_another_flow() {
    let (pool, runtime) =
        (JobPool::new(1, SyncTotals::default).unwrap(), Builder::new_current_thread().build().unwrap());
    let _context = runtime.enter();
    let occupy_thread = |_| {
        let (sender, receiver) = mpsc::channel::<()>();
        pool.submit_job(COMMITS, None, move || _ = receiver.recv());
        sender
    };
    let mut blockers: Vec<_> = (0..NORMAL_THREAD_COUNT).map(occupy_thread).collect();
    let (sender, receiver) = mpsc::channel();
    for flow in [COMMITS; 100].into_iter().chain([READS]) {
        let sender = sender.clone();
        pool.submit_job(flow, None, move || sender.send(flow).unwrap());
    }
    drop((sender, blockers.pop()));
    let flows: Vec<_> = receiver.iter().collect();
    // It is even first if the duration of the blocker has used up the turn of the other flow.
    assert_eq!((flows.len(), flows[..2].contains(&READS)), (101, true));
}

#[test]
fn eventual_reads_of_one_database_leave_threads_to_other_flows() {
    let (pool, runtime) =
        (JobPool::new(1, SyncTotals::default).unwrap(), Builder::new_current_thread().build().unwrap());
    let _context = runtime.enter();
    let (lock, (sender, receiver)) = (Arc::new(Mutex::new(())), mpsc::channel());
    let guard = lock.lock();
    for _ in 0..2 * NORMAL_THREAD_COUNT {
        let (lock, sender) = (lock.clone(), sender.clone());
        pool.submit_job(Flow { class: RequestClass::EventualRead, ..READS }, None, move || {
            drop(lock.lock());
            sender.send(()).unwrap();
        });
    }
    pool.submit_job(READS, None, move || sender.send(()).unwrap());
    receiver.recv_timeout(Duration::from_secs(30)).unwrap();
    drop(guard);
    assert_eq!(receiver.iter().count(), 2 * NORMAL_THREAD_COUNT);
}

fn build_feed_flow(index: u64) -> Flow {
    Flow { database: DatabaseId(READS.database.0 + index), class: RequestClass::Feed }
}

#[test]
fn feeds_are_demoted_by_the_sum_of_their_cpu_times() {
    let pool = JobPool::new(1, SyncTotals::default).unwrap();
    let mut state = pool.state.lock();
    for index in 0..5 {
        assert!(!state.is_demoted(build_feed_flow(index)));
        state.record_cpu_time(build_feed_flow(index), MAX_PERIOD_CPU_TIME / 5);
    }
    assert!(state.is_demoted(build_feed_flow(5)) && !state.is_demoted(READS));
}

#[test]
fn feeds_of_many_databases_leave_threads_to_commits() {
    let (pool, runtime) =
        (JobPool::new(1, SyncTotals::default).unwrap(), Builder::new_current_thread().build().unwrap());
    let _context = runtime.enter();
    let (lock, (sender, receiver)) = (Arc::new(Mutex::new(())), mpsc::channel());
    let guard = lock.lock();
    for index in 0..2 * NORMAL_THREAD_COUNT {
        let (lock, sender) = (lock.clone(), sender.clone());
        pool.submit_job(build_feed_flow(index as u64), None, move || {
            drop(lock.lock());
            sender.send(()).unwrap();
        });
    }
    let id = TierId { is_demoted: false, has_rounds: false };
    assert_eq!(pool.state.lock().get_tier(id).free_thread_count, NORMAL_THREAD_COUNT - FEED_THREADS_PER_LOOP);
    pool.submit_job(COMMITS, None, move || sender.send(()).unwrap());
    receiver.recv_timeout(Duration::from_secs(30)).unwrap();
    drop(guard);
    assert_eq!(receiver.iter().count(), 2 * NORMAL_THREAD_COUNT);
}

/// A store in which only the key `cached` needs no disk read. It reports each step, and the key `blocker` waits for the test.
struct ObservedStore {
    events: mpsc::Sender<String>,
    blocker: Arc<Barrier>,
}

impl StoreSnapshot for ObservedStore {
    fn advance_lookup(&self, key: &[u8], step: LookupStep) -> Result<Option<Bytes>, ReadError> {
        if key == b"blocker" {
            self.blocker.wait();
            return Ok(None);
        }
        self.events.send(format!("{step:?} {}", key.escape_ascii())).unwrap();
        if step == LookupStep::Start && key != b"cached" { Err(ReadError::NotCached) } else { Ok(None) }
    }

    fn get_value(&self, _: Table, _: &[u8], _: ReadMode) -> Result<Option<Bytes>, ReadError> {
        unreachable!("the jobs read nothing")
    }

    fn scan_range(
        &self,
        _: Table,
        _: &[u8],
        _: &[u8],
        _: Direction,
        _: ReadMode,
        _: &mut ScanVisitor<'_>,
    ) -> Result<(), ReadError> {
        unreachable!("the jobs read nothing")
    }

    fn scan_live_rows(&self, _: LiveScan<'_>, _: &mut ScanVisitor<'_>) -> Result<ScanEnd, ReadError> {
        unreachable!("the jobs read nothing")
    }
}

/// Returns the events of one thread that finds a job of another database for each element of `jobs`.
fn list_round_events(jobs: &[&[&'static str]]) -> Vec<String> {
    let (pool, runtime) =
        (JobPool::new(1, SyncTotals::default).unwrap(), Builder::new_current_thread().build().unwrap());
    let _context = runtime.enter();
    pool.state.lock().get_tier(TierId { is_demoted: false, has_rounds: true }).free_thread_count = 1;
    let ((events, receiver), blocker) = (mpsc::channel(), Arc::new(Barrier::new(2)));
    for (index, keys) in [&["blocker"][..]].iter().chain(jobs).enumerate() {
        let store = ObservedStore { events: events.clone(), blocker: blocker.clone() };
        let prefetch = Prefetch::new(Arc::new(store), keys.iter().map(|&key| key.into()).collect());
        let (events, name) = (events.clone(), keys[0]);
        let flow = Flow { database: DatabaseId(index as u64), ..COMMITS };
        pool.submit_job(flow, Some(prefetch), move || events.send(format!("Run {name}")).unwrap());
    }
    drop(events);
    blocker.wait();
    receiver.iter().skip(1).collect()
}

#[test]
fn round_starts_the_reads_of_all_databases_and_a_cached_job_does_not_wait_for_them() {
    assert_eq!(
        list_round_events(&[&["a"], &["cached"], &["b"]]).join(", "),
        "Start a, Start cached, Run cached, Start b, Resume a, Resume b, Run a, Run b"
    );
}

#[test]
fn large_job_obeys_the_window_and_lets_another_database_pass() {
    let events = list_round_events(&[&["large"; 100], &["small"]]);
    let max_read_count = ReadWindow::default().get_free_read_count();
    assert_eq!(events.iter().position(|event| event == "Resume large"), Some(max_read_count));
    let runs: Vec<_> = events.iter().filter(|event| event.starts_with("Run")).collect();
    assert_eq!(runs, ["Run small", "Run large"]);
    assert_eq!(events.len(), 2 * 101 + 2);
}

#[test]
fn scans_wait_for_a_full_window_unless_the_page_cache_serves_them() {
    let (pool, runtime) =
        (JobPool::new(1, SyncTotals::default).unwrap(), Builder::new_current_thread().build().unwrap());
    let _context = runtime.enter();
    let directory = tempfile::tempdir().unwrap();
    let file = OsFileSystem::open(directory.path()).unwrap().create_file("sparse").unwrap();
    file.write_range(0, b"cached").unwrap();
    file.set_size_bytes(1 << 30).unwrap();
    let limiter = pool.state.lock().limiter.clone();
    // No adjustment raises the limit.
    pool.state.lock().period_start += Duration::from_secs(3600);
    let (sender, receiver) = mpsc::channel();
    let submit_read = |offset: u64| {
        let (file, sender) = (file.clone(), sender.clone());
        pool.submit_job(READS, None, move || sender.send(file.read_range(offset, 6).unwrap()).unwrap());
    };
    let read_with_full_window = || {
        submit_read(1 << 29);
        while limiter.update_window(|window| window.get_waiting_read_count()) == 0 {
            assert!(receiver.recv_timeout(Duration::from_millis(1)).is_err(), "the read did not wait");
        }
        submit_read(0);
        assert_eq!(receiver.recv_timeout(Duration::from_secs(60)).unwrap(), b"cached");
        assert!(receiver.try_recv().is_err());
    };
    limiter.run_limited(|| perform_file_read(-1, 0, 1 << 30, read_with_full_window));
    assert_eq!(receiver.recv().unwrap(), [0; 6]);
}
