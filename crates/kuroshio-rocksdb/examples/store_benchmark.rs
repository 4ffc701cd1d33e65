//! Measures the CPU time and the write amplification of applying purchases, and the cost of reads.
//!
//! A purchase overwrites a balance and an item of a random player, and appends a request record and a feed
//! record. Each writer thread is one shard, and writes sorted batches.

use std::hint::black_box;
use std::time::{Duration, Instant};

use clap::Parser;
use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{ReadMode, StateStore, Table, WriteBatch};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 4)]
    shard_count: u32,
    #[arg(long, default_value_t = 250_000)]
    players_per_shard: u64,
    #[arg(long, default_value_t = 4096)]
    purchases_per_batch: u64,
    #[arg(long, default_value_t = 250)]
    batches_per_shard: u64,
    #[arg(long, default_value_t = 256)]
    memory_mib: usize,
}

/// The number of purchases whose request records, or feed records, share a key.
const PURCHASES_PER_RECORD: u64 = 32;

fn build_key(shard: u32, kind: u64, number: u64) -> Vec<u8> {
    [&shard.to_be_bytes()[..], &kind.to_be_bytes(), &number.to_be_bytes()].concat()
}

fn write_purchases(store: &RocksStore, shard: u32, arguments: &Arguments) {
    let record_count = arguments.purchases_per_batch.div_ceil(PURCHASES_PER_RECORD);
    let record = [1; 100 * PURCHASES_PER_RECORD as usize];
    for batch_index in 0..arguments.batches_per_shard {
        let mut players: Vec<_> = (0..arguments.purchases_per_batch)
            .map(|_| rand::random_range(0..arguments.players_per_shard))
            .collect();
        players.sort_unstable();
        let mut batch = WriteBatch::default();
        for (kind, value_bytes) in [(0, 20), (1, 100)] {
            for &player in &players {
                batch.put_key(Table::Data, &build_key(shard, kind, player), &record[..value_bytes]);
            }
        }
        for (table, record) in [(Table::Requests, &record[..record.len() / 2]), (Table::History, &record)] {
            for number in batch_index * record_count..(batch_index + 1) * record_count {
                batch.put_key(table, &build_key(shard, 0, number), record);
            }
        }
        store.write_batch(&batch).unwrap();
    }
}

/// Returns the CPU time of the process in microseconds, and the bytes that it has written.
fn get_resource_usage() -> (f64, f64) {
    // SAFETY: `rusage` consists of integers, and the pointer refers to a writable one.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        assert_eq!(libc::getrusage(libc::RUSAGE_SELF, &mut usage), 0);
        usage
    };
    let cpu_us = [usage.ru_utime, usage.ru_stime].map(|time| time.tv_sec as f64 * 1e6 + time.tv_usec as f64);
    (cpu_us.iter().sum(), usage.ru_oublock as f64 * 512.0)
}

fn measure_call(name: &str, mut call: impl FnMut()) {
    const CALL_COUNT: u32 = 100_000;
    let start_time = Instant::now();
    (0..CALL_COUNT).for_each(|_| call());
    println!("{name}: {:?}", start_time.elapsed() / CALL_COUNT);
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (arguments, directory) = (&Arguments::parse(), tempfile::tempdir()?);
    let options = RocksOptions { memory_bytes: arguments.memory_mib << 20, ..RocksOptions::default() };
    let store = &RocksStore::open(directory.path(), options)?;
    let start_cpu_us = get_resource_usage().0;
    std::thread::sleep(Duration::from_secs(1));
    println!("idle: {:.0} µs of CPU per second", get_resource_usage().0 - start_cpu_us);

    let start_time = Instant::now();
    std::thread::scope(|scope| {
        for shard in 0..arguments.shard_count {
            scope.spawn(move || write_purchases(store, shard, arguments));
        }
    });
    store.flush_writes()?;
    let (cpu_us, written_bytes) = get_resource_usage();
    let purchase_count = (u64::from(arguments.shard_count)
        * arguments.batches_per_shard
        * arguments.purchases_per_batch) as f64;
    println!(
        "purchases: {:.0}/s, each {:.2} µs of CPU and {:.0} bytes to disk",
        purchase_count / start_time.elapsed().as_secs_f64(),
        cpu_us / purchase_count,
        written_bytes / purchase_count
    );

    measure_call("take_snapshot", || drop(black_box(store.take_snapshot())));
    let snapshot = store.take_snapshot();
    for (name, player_count) in
        [("get_value, 1,000 keys", 1000), ("get_value, all keys", arguments.players_per_shard)]
    {
        measure_call(name, || {
            let key = build_key(0, 0, rand::random_range(0..player_count));
            black_box(snapshot.get_value(Table::Data, &key, ReadMode::Blocking).unwrap());
        });
    }
    Ok(())
}
