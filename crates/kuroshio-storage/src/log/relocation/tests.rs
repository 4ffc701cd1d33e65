//! Interleaves the halves of syncs and maintenance jobs, as the threads of a `LogWriter` do.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_admission::DiskSpace;
use kuroshio_proto::ShardId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{FileSystem, Log, LogOptions, LogRecord, MemoryFileSystem};

const OPTIONS: LogOptions =
    LogOptions { segment_bytes: 1024, max_spare_segment_count: 2, target_size_bytes: 4096 };
/// Its entries are compacted at once.
const BUSY_SHARD: ShardId = ShardId(9);

type ShardEntries = BTreeMap<ShardId, Vec<(u64, Bytes)>>;

/// Returns a record for one of two shards, and applies it to `model`.
fn generate_record(model: &mut ShardEntries, step: u64, random: &mut SmallRng) -> LogRecord {
    let shard = ShardId(random.random_range(1..3));
    let entries = model.entry(shard).or_default();
    let next_index = entries.last().map_or(step, |(index, _)| index + 1);
    let index = next_index - random.random_range(entries.len().min(1)..=entries.len()) as u64;
    let record = match random.random_range(0..12) {
        0 => {
            entries.clear();
            if random.random() { LogRecord::Reset { shard } } else { LogRecord::Remove { shard } }
        }
        1 => {
            entries.retain(|entry| entry.0 > index);
            LogRecord::Compact { shard, index }
        }
        choice => {
            let index = if choice == 2 { index } else { next_index };
            let payload = Bytes::from(step.to_string());
            entries.retain(|entry| entry.0 < index);
            entries.push((index, payload.clone()));
            LogRecord::Entry { shard, index, payload }
        }
    };
    model.retain(|_, entries| !entries.is_empty());
    record
}

#[test]
fn relocation_keeps_the_entries_under_concurrent_appends_and_syncs() {
    let mut relocation_count = 0;
    for seed in 0..300 {
        let (file_system, mut random) = (MemoryFileSystem::new(seed), SmallRng::seed_from_u64(seed));
        let (mut log, _) = Log::open(Arc::new(file_system.clone()), OPTIONS).unwrap();
        let (mut models, mut durable_model_index) = (vec![ShardEntries::new()], 0);
        let (mut sync_jobs, mut maintenance_job, mut maintenance_result) = (Vec::new(), None, None);
        for step in 1..random.random_range(100..1000) {
            match random.random_range(0..10) {
                0..4 => {
                    let (mut model, shard) = (models[models.len() - 1].clone(), BUSY_SHARD);
                    log.append_records(&[
                        generate_record(&mut model, step, &mut random),
                        LogRecord::Entry { shard, index: step, payload: vec![0; 500].into() },
                        LogRecord::Compact { shard, index: step },
                    ])
                    .unwrap();
                    sync_jobs.push((log.begin_sync(0).unwrap(), models.len()));
                    models.push(model);
                }
                4..8 if !sync_jobs.is_empty() => {
                    let (job, model_index) = sync_jobs.swap_remove(random.random_range(0..sync_jobs.len()));
                    // The first segments of `job` may have been removed, which only a `MemoryFileSystem` reports.
                    job.files.iter().for_each(|file| _ = file.sync_data());
                    log.finish_sync(&job, Ok(())).unwrap();
                    durable_model_index = model_index.max(durable_model_index);
                    maintenance_job = maintenance_job.or_else(|| log.begin_maintenance());
                }
                8 => file_system
                    .get_budget()
                    .set_space(DiskSpace::new(1 << 30, u64::from(random.random::<bool>()) << 31)),
                _ => {
                    if let Some(result) = maintenance_result.take() {
                        log.finish_maintenance(result).unwrap();
                    }
                    maintenance_result = maintenance_job.take().map(|job| job.run_operations());
                    for (&shard, expected) in &models[models.len() - 1] {
                        let entries = log.get_reader().read_entries(shard, expected[0].0, usize::MAX);
                        assert_eq!(entries.as_ref(), Ok(expected), "seed {seed}, step {step}");
                    }
                }
            }
        }
        relocation_count += log.get_relocation_count();
        file_system.simulate_power_loss();
        let (_, shards) = Log::open(Arc::new(file_system), OPTIONS).unwrap();
        let recovered: ShardEntries =
            (shards.into_iter().map(|(shard, recovered)| (shard, recovered.entries)))
                .filter(|(_, entries)| !entries.is_empty())
                .collect();
        assert!(models[durable_model_index..].contains(&recovered), "seed {seed} recovered {recovered:?}");
    }
    assert!(relocation_count > 300, "relocation_count is {relocation_count}");
}
