//! Runs the log against a model, with a crash at every file operation and with damaged files.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_admission::{DiskBudget, DiskSpace};
use kuroshio_proto::ShardId;
use kuroshio_storage::{
    FileSystem, Log, LogOptions, LogRecord, MemoryFileSystem, RecoveredShard, StorageError,
};
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

type Model = BTreeMap<ShardId, RecoveredShard>;

const SHARD_COUNT: u32 = 3;

fn apply_record(model: &mut Model, record: LogRecord) {
    match record {
        LogRecord::Entry { shard, index, payload } => {
            let entries = &mut model.entry(shard).or_default().entries;
            entries.retain(|entry| entry.0 < index);
            if entries.last().is_some_and(|entry| entry.0 + 1 != index) {
                entries.clear();
            }
            entries.push((index, payload));
        }
        LogRecord::State { shard, payload } => model.entry(shard).or_default().state = Some(payload),
        LogRecord::Compact { shard, index } => {
            model.entry(shard).or_default().entries.retain(|entry| entry.0 > index)
        }
        LogRecord::Reset { shard } => model.entry(shard).or_default().entries.clear(),
        LogRecord::Remove { shard } => drop(model.remove(&shard)),
        LogRecord::Relocation { .. } => unreachable!("only the log appends a relocation"),
    }
    model.retain(|_, shard| *shard != RecoveredShard::default());
}

/// Drives a log with random records, and tracks the states that a recovery may return.
#[derive(Clone)]
struct Workload {
    budget: Arc<DiskBudget>,
    random: SmallRng,
    options: LogOptions,
    max_payload_bytes: usize,
    /// The model after each append, from the last one that is known to be durable.
    versions: Vec<Model>,
}

impl Workload {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let options = LogOptions {
            segment_bytes: random.random_range(1..1500),
            max_spare_segment_count: random.random_range(0..4),
            target_size_bytes: [0, 500, 2000, 256 << 20][random.random_range(0..4)],
        };
        Self { budget: Arc::default(), random, options, max_payload_bytes: 100, versions: vec![Model::new()] }
    }

    fn generate_record(&mut self, model: &Model) -> LogRecord {
        let random = &mut self.random;
        let shard = ShardId(random.random_range(0..SHARD_COUNT));
        let last_index = model.get(&shard).and_then(|shard| shard.entries.last()).map_or(5, |entry| entry.0);
        let nearby_index = (last_index + 3).saturating_sub(random.random_range(0..8));
        // With few distinct sizes, a new frame often ends exactly where a discarded one begins.
        let payload = Bytes::from(vec![random.random(); random.random_range(0..2) * self.max_payload_bytes]);
        match random.random_range(0..40) {
            0 => LogRecord::Remove { shard },
            1 => LogRecord::Reset { shard },
            2..6 => LogRecord::State { shard, payload },
            6..14 => LogRecord::Compact { shard, index: nearby_index },
            14..18 => LogRecord::Entry { shard, index: nearby_index, payload },
            _ => LogRecord::Entry { shard, index: last_index + 1, payload },
        }
    }

    /// Opens the log and asserts that it holds one of the permitted versions, which is then the only one.
    fn open_log(&mut self, file_system: &MemoryFileSystem) -> Result<Log, StorageError> {
        let (log, recovered) =
            Log::open(Arc::new(file_system.clone().with_budget(self.budget.clone())), self.options.clone())?;
        assert!(
            self.versions.contains(&recovered),
            "recovered {recovered:?}, expected one of {:?}",
            self.versions
        );
        self.versions = vec![recovered];
        Ok(log)
    }

    fn append_random_records(&mut self, log: &mut Log) -> Result<(), StorageError> {
        let mut model = self.versions.last().unwrap().clone();
        let mut records = Vec::new();
        for _ in 0..self.random.random_range(1..4) {
            records.push(self.generate_record(&model));
            apply_record(&mut model, records.last().unwrap().clone());
        }
        // The garbage of a busy shard makes the log relocate the entries of the others.
        if self.options.target_size_bytes < LogOptions::default().target_size_bytes {
            let shard = ShardId(SHARD_COUNT);
            records.push(LogRecord::Entry {
                shard,
                index: 1,
                payload: vec![0; self.random.random_range(0..800)].into(),
            });
            records.push(LogRecord::Remove { shard });
            self.budget.set_space(DiskSpace::new(1 << 30, u64::from(self.random.random_bool(0.1)) << 31));
        }
        self.versions.push(model);
        log.append_records(&records)
    }

    fn sync_log(&mut self, log: &mut Log) -> Result<(), StorageError> {
        log.sync_records()?;
        self.versions.drain(..self.versions.len() - 1);
        Ok(())
    }

    fn verify_random_read(&mut self, log: &Log) {
        let shard = ShardId(self.random.random_range(0..SHARD_COUNT));
        let stored = self.versions.last().unwrap().get(&shard).map_or(&[][..], |shard| &shard.entries);
        let first_index = stored.first().map_or(0, |entry| entry.0.saturating_sub(1))
            + self.random.random_range(0..stored.len() as u64 + 2);
        let max_bytes = self.random.random_range(0..self.max_payload_bytes * 8);
        let mut total_bytes = 0;
        let expected: Vec<_> = (stored.iter().skip_while(|entry| entry.0 != first_index))
            .take_while(|(index, payload)| {
                total_bytes += payload.len();
                *index == first_index || total_bytes <= max_bytes
            })
            .cloned()
            .collect();
        assert_eq!(log.get_reader().read_entries(shard, first_index, max_bytes).unwrap(), expected);
    }

    fn run_steps(&mut self, file_system: &MemoryFileSystem, step_count: usize) -> Result<Log, StorageError> {
        let mut log = self.open_log(file_system)?;
        for _ in 0..step_count {
            self.append_random_records(&mut log)?;
            self.verify_random_read(&log);
            if self.random.random_bool(0.4) {
                self.sync_log(&mut log)?;
            }
        }
        Ok(log)
    }

    /// Runs until the operation after `operation_count` fails, then crashes the process or the machine.
    /// Returns whether all steps completed first.
    fn run_until_crash(&mut self, file_system: &MemoryFileSystem, operation_count: u64) -> bool {
        file_system.fail_after_operations(operation_count);
        let result = self.run_steps(file_system, 30).map(drop);
        assert!(matches!(result, Ok(()) | Err(StorageError::Io(_))), "unexpected result {result:?}");
        if self.random.random_bool(0.6) {
            file_system.simulate_power_loss();
        }
        file_system.clear_injected_errors();
        result.is_ok()
    }
}

proptest! {
    #[test]
    fn crash_at_every_operation_recovers_a_prefix(seed: u64) {
        for operation_count in 0.. {
            let (file_system, mut workload) = (MemoryFileSystem::new(seed ^ operation_count), Workload::new(seed));
            let is_complete = workload.run_until_crash(&file_system, operation_count);
            workload.open_log(&file_system).unwrap();
            // What a recovery returned must itself survive a power loss.
            file_system.simulate_power_loss();
            workload.open_log(&file_system).unwrap();
            if is_complete {
                break;
            }
        }
    }

    #[test]
    fn repeated_crashes_never_lose_or_resurrect_records(seed: u64) {
        let (file_system, mut workload) = (MemoryFileSystem::new(seed), Workload::new(seed));
        for _ in 0..200 {
            let operation_count = workload.random.random_range(0..45);
            workload.run_until_crash(&file_system, operation_count);
        }
        workload.open_log(&file_system).unwrap();
    }

    #[test]
    fn reads_match_the_model_across_spans(seed: u64) {
        let (file_system, mut workload) = (MemoryFileSystem::new(seed), Workload::new(seed));
        (workload.options, workload.max_payload_bytes) = (LogOptions::default(), 20_000);
        for _ in 0..2 {
            workload.run_steps(&file_system, 60).unwrap();
        }
    }

    #[test]
    fn damage_is_reported_or_harmless(seed: u64) {
        let (file_system, mut workload) = (MemoryFileSystem::new(seed), Workload::new(seed));
        let mut log = workload.run_steps(&file_system, 30).unwrap();
        workload.sync_log(&mut log).unwrap();
        log.append_records(&[]).unwrap();
        log.sync_records().unwrap();
        let mut corruption_count = 0;
        for damage_seed in 0..100 {
            let damaged = MemoryFileSystem::from_image(file_system.take_image(), damage_seed);
            let names = damaged.list_files().unwrap();
            let name = &names[damage_seed as usize / 4 % names.len()];
            match damage_seed % 4 {
                0 => damaged.remove_file(name).unwrap(),
                1 => {
                    // One word only: damage to both of the last two frames would be a valid torn tail.
                    let file = damaged.open_file(name).unwrap();
                    let offset = workload.random.random_range(0..=file.get_size_bytes().unwrap() / 8) * 8;
                    file.write_range(offset, &workload.random.random::<[u8; 8]>()).unwrap();
                }
                _ => drop(damaged.flip_random_bit().unwrap()),
            }
            match workload.clone().open_log(&damaged) {
                Ok(_) => {}
                Err(StorageError::Corruption(_)) => corruption_count += 1,
                Err(error) => panic!("unexpected error {error}"),
            }
        }
        prop_assert!(corruption_count > 0);
    }
}
