//! The background writes of the log and of the history are paced on a real disk. Load only lengthens the measured times.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use kuroshio_proto::ShardId;
use kuroshio_storage::{
    HistoryOptions, Log, LogOptions, LogRecord, LogWriter, LogWriterOptions, MemoryStore, OsFileSystem,
    SegmentedStore, StateStore, Table, WriteBatch,
};

#[test]
fn gradual_flush_spreads_a_history_segment_over_time() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(OsFileSystem::open(directory.path()).unwrap());
    let options = HistoryOptions::new(|_, _| 0, 64 << 20);
    let store = SegmentedStore::open(Arc::new(MemoryStore::default()), file_system, options).unwrap();
    let (mut batch, start_time) = (WriteBatch::default(), Instant::now());
    batch.put_key(Table::History, &[0; 13], &vec![7; 2 << 20]);
    store.write_batch(&batch).unwrap();
    store.flush_writes_gradually().unwrap();
    let elapsed = start_time.elapsed();
    assert!(elapsed > Duration::from_millis(400), "2 MiB took {elapsed:?}, expected a rate of 4 MiB/s");
}

#[test]
fn new_log_segments_are_filled_gradually() {
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(OsFileSystem::open(directory.path()).unwrap());
    let writer = LogWriter::start(
        Log::open(file_system, LogOptions::default()).unwrap().0,
        LogWriterOptions::default(),
    );
    // Segment 5 has 2 MiB, and is prepared when less than 1 MiB has filled the first three.
    let (path, mut start_time) = (directory.path().join("0000000000000005.log"), Instant::now());
    let mut index = 0;
    while let Some(now) = Some(Instant::now()).filter(|_| !path.exists()) {
        (start_time, index) = (now, index + 1);
        let (sender, receiver) = mpsc::channel();
        let record = LogRecord::Entry { shard: ShardId(1), index, payload: vec![0; 8 << 10].into() };
        writer.submit_records(vec![record], Some(Box::new(move || sender.send(()).unwrap())));
        receiver.recv().unwrap();
        std::thread::sleep(Duration::from_millis(5));
    }
    drop(writer);
    let elapsed = start_time.elapsed();
    assert_eq!(path.metadata().unwrap().len(), 2 << 20);
    assert!(elapsed > Duration::from_millis(400), "2 MiB took {elapsed:?}, expected a rate of 4 MiB/s");
}
