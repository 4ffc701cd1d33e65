//! The ordering, durability and failure handling of the group-committing writer.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kuroshio_proto::ShardId;
use kuroshio_storage::{
    FileOperation, FileSystemImage, Log, LogOptions, LogRecord, LogWriter, LogWriterOptions,
    MemoryFileSystem, RecoveredShard,
};

const SHARD: ShardId = ShardId(1);
const TIMEOUT: Duration = Duration::from_secs(60);
const OPTIONS: LogOptions =
    LogOptions { segment_bytes: 2048, max_spare_segment_count: 2, target_size_bytes: 1 << 20 };

fn start_writer(file_system: &MemoryFileSystem, fsync_delay: Duration) -> LogWriter {
    let (log, _) = Log::open(Arc::new(file_system.clone()), OPTIONS).unwrap();
    LogWriter::start(log, LogWriterOptions { fsync_delay })
}

fn create_payload(index: u64) -> Bytes {
    index.to_le_bytes().repeat(10).into()
}

fn create_entry(index: u64) -> LogRecord {
    LogRecord::Entry { shard: SHARD, index, payload: create_payload(index) }
}

fn recover_shard(image: FileSystemImage) -> RecoveredShard {
    let (_, mut shards) = Log::open(Arc::new(MemoryFileSystem::from_image(image, 0)), OPTIONS).unwrap();
    shards.remove(&SHARD).unwrap()
}

#[test]
fn callbacks_run_in_order_after_durability_while_segments_are_recycled() {
    const ENTRY_COUNT: u64 = 2000;
    for delay_ms in [0, 1, 3, 5] {
        let file_system = MemoryFileSystem::new(0);
        let writer = start_writer(&file_system, Duration::from_millis(delay_ms));
        let (reader, (sender, receiver)) = (writer.get_reader(), mpsc::channel());
        let checker = std::thread::spawn(move || {
            for expected_index in 1..=ENTRY_COUNT {
                let (index, image) = receiver.recv_timeout(TIMEOUT).unwrap();
                assert_eq!(index, expected_index);
                assert!(recover_shard(image).entries.last().unwrap().0 >= index);
                for (index, payload) in reader.read_entries(SHARD, index, 4096).unwrap() {
                    assert_eq!(payload, create_payload(index));
                }
            }
        });
        for index in 1..=ENTRY_COUNT {
            let (sender, file_system) = (sender.clone(), file_system.clone());
            let compaction = LogRecord::Compact { shard: SHARD, index: index.saturating_sub(50) };
            let callback = move || sender.send((index, file_system.take_image())).unwrap();
            writer.submit_records(vec![create_entry(index), compaction], Some(Box::new(callback)));
            std::thread::sleep(Duration::from_micros(index % 7 * 50));
        }
        checker.join().unwrap();
    }
}

#[test]
fn held_submissions_share_one_sync_whose_listener_follows_their_callbacks() {
    let writer = start_writer(&MemoryFileSystem::new(0), Duration::ZERO);
    let (sender, receiver) = mpsc::channel();
    writer.set_held(true);
    for index in 1..=3 {
        let sender = sender.clone();
        writer.submit_records(
            vec![create_entry(index)],
            Some(Box::new(move || sender.send(Some(index)).unwrap())),
        );
        assert!(receiver.recv_timeout(Duration::from_millis(20)).is_err());
    }
    writer.set_sync_listener(move || _ = sender.send(None));
    writer.set_held(false);
    for expected in [Some(1), Some(2), Some(3), None] {
        assert_eq!(receiver.recv_timeout(TIMEOUT), Ok(expected));
    }
    assert_eq!(writer.get_statistics().sync_count, 1);
}

#[test]
fn syncs_of_a_slow_disk_overlap() {
    let writer = start_writer(&MemoryFileSystem::new(0), Duration::from_millis(20));
    let start_time = Instant::now();
    // The total duration of serial syncs cannot exceed the elapsed time.
    for index in (1..).take_while(|_| writer.get_statistics().sync_time <= start_time.elapsed()) {
        assert!(start_time.elapsed() < TIMEOUT, "the syncs are serial: {:?}", writer.get_statistics());
        writer.submit_records(vec![create_entry(index)], None);
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn stalled_sync_withholds_callbacks_until_the_delay_is_lowered() {
    let writer = start_writer(&MemoryFileSystem::new(0), Duration::ZERO);
    writer.set_fsync_delay(Duration::from_secs(3600));
    let (sender, receiver) = mpsc::channel();
    writer.submit_records(vec![create_entry(1)], Some(Box::new(move || sender.send(()).unwrap())));
    assert!(receiver.recv_timeout(Duration::from_millis(100)).is_err());
    assert!(writer.get_statistics().pending_bytes > 0);
    writer.set_fsync_delay(Duration::ZERO);
    receiver.recv_timeout(TIMEOUT).unwrap();
    let statistics = writer.get_statistics();
    assert_eq!((statistics.sync_count, statistics.pending_bytes), (1, 0));
}

#[test]
fn drop_writes_groups_of_several_frames_and_deferred_states() {
    let file_system = MemoryFileSystem::new(0);
    let writer = start_writer(&file_system, Duration::from_secs(3600));
    let entries: Vec<(u64, Bytes)> =
        (1..=8).map(|index| (index, vec![index as u8; 600_000].into())).collect();
    for (index, payload) in entries.clone() {
        writer.submit_records(vec![LogRecord::Entry { shard: SHARD, index, payload }], None);
    }
    writer.submit_records(vec![LogRecord::State { shard: SHARD, payload: "state".into() }], None);
    drop(writer);
    assert!(
        recover_shard(file_system.take_image()) == RecoveredShard { state: Some("state".into()), entries }
    );
}

/// Runs itself in a child process, which injects the failure.
#[test]
fn failed_sync_aborts_the_process() {
    const CHILD_VARIABLE: &str = "KUROSHIO_TEST_FAIL_SYNC";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let no_core_dump = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the pointer refers to an initialized `rlimit`.
        assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_CORE, &no_core_dump) }, 0);
        let file_system = MemoryFileSystem::new(0);
        let writer = start_writer(&file_system, Duration::ZERO);
        file_system.inject_error(FileOperation::Sync);
        writer.submit_records(vec![create_entry(1)], Some(Box::new(|| std::process::exit(0))));
        return;
    }
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "failed_sync_aborts_the_process", "--nocapture"])
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    assert_eq!(output.status.signal(), Some(libc::SIGABRT));
    assert!(String::from_utf8_lossy(&output.stderr).contains("injected failure of operation Sync"));
}

#[test]
fn entries_are_relocated_during_overwrites_and_reads() {
    const ENTRY_COUNT: u64 = 200;
    let file_system = MemoryFileSystem::new(0);
    let options = LogOptions { target_size_bytes: 8192, ..OPTIONS };
    let (log, _) = Log::open(Arc::new(file_system.clone()), options).unwrap();
    let writer = LogWriter::start(log, LogWriterOptions::default());
    let (reader, (sender, receiver), mut expected) = (writer.get_reader(), mpsc::channel(), Vec::new());
    for index in 1..=ENTRY_COUNT {
        let (sender, shard) = (sender.clone(), ShardId(2));
        let garbage = LogRecord::Entry { shard, index, payload: vec![0; 2000].into() };
        let overwritten = LogRecord::Entry { shard: SHARD, index, payload: Bytes::new() };
        writer.submit_records(vec![overwritten, garbage, LogRecord::Remove { shard }], None);
        writer.submit_records(vec![create_entry(index)], Some(Box::new(move || sender.send(()).unwrap())));
        receiver.recv_timeout(TIMEOUT).unwrap();
        expected.push((index, create_payload(index)));
        assert_eq!(recover_shard(file_system.take_image()).entries, expected);
        assert_eq!(reader.read_entries(SHARD, 1, usize::MAX).unwrap(), expected);
    }
    // The writer finishes the relocations without another submission.
    let start_time = Instant::now();
    while reader.get_size_bytes() > ENTRY_COUNT * 1000 {
        assert!(start_time.elapsed() < TIMEOUT, "the log has {} bytes", reader.get_size_bytes());
        std::thread::sleep(Duration::from_millis(1));
    }
}
