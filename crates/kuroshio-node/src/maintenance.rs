//! The background tasks that watch the disk and return its space.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use kuroshio_admission::DiskSpace;
use kuroshio_proto::ProtocolVersion;
use kuroshio_rocksdb::RocksStore;
use kuroshio_storage::{LogOptions, SegmentedStore, StorageError};

use crate::NodeConfig;
use crate::data_directory::DataDirectory;
use crate::node::Node;
use crate::scheduling::{ThreadClass, set_thread_class};
use crate::status::DiskReport;

const DISK_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The interval up to `FAST_POLL_MARGIN_BYTES` above the reserve, which a fast writer could use up in a longer one.
const FAST_DISK_POLL_INTERVAL: Duration = Duration::from_millis(50);
const FAST_POLL_MARGIN_BYTES: u64 = 1 << 30;
/// The interval beyond `IDLE_POLL_MARGIN_BYTES` of the reserve, after one in which the log grew by less than
/// `IDLE_LOG_BYTES`.
const IDLE_DISK_POLL_INTERVAL: Duration = Duration::from_secs(2);
const IDLE_POLL_MARGIN_BYTES: u64 = 4 << 30;
const IDLE_LOG_BYTES: u64 = 256 << 10;
const RECLAMATION_INTERVAL: Duration = Duration::from_secs(3);
/// The share of the file system that the default reserve takes at most.
const DISK_RESERVE_PERCENT: u64 = 10;
/// The bound on its fixed part. A larger file system adds only what compactions need.
const MAX_DISK_RESERVE_BYTES: u64 = 4 << 30;
/// The ratio of the file system to the target size of the log, at least.
const LOG_SIZE_DIVISOR: u64 = 16;
const MIN_LOG_SEGMENT_BYTES: u64 = 1 << 20;
/// The margin of a smaller reserve, so that no setting lets requests take the last space.
const MIN_DISK_MARGIN_BYTES: u64 = 32 << 20;

/// Completes `store_space` with a measurement of the file system, and also returns the capacity of that.
pub(crate) fn measure_file_system(
    config: &NodeConfig,
    directory: &DataDirectory,
    store_space: DiskSpace,
) -> anyhow::Result<(DiskSpace, u64)> {
    let (free_bytes, total_bytes) = directory.measure_space()?;
    let space = DiskSpace { free_bytes, ..store_space };
    Ok((add_reserve(space, total_bytes, config.disk_reserve_mib), total_bytes))
}

/// Sets the reserve of `space` on a file system of `total_bytes`. Each compaction reserves its own space before it writes, so
/// the default reserve need not hold all of them at once.
fn add_reserve(mut space: DiskSpace, total_bytes: u64, disk_reserve_mib: Option<u32>) -> DiskSpace {
    let share_bytes = total_bytes / 100 * DISK_RESERVE_PERCENT;
    let default_bytes = share_bytes.min(MAX_DISK_RESERVE_BYTES);
    if let Some(reserve_mib) = disk_reserve_mib {
        space.fixed_reserve_bytes = u64::from(reserve_mib) << 20;
    } else {
        space.compaction_bytes = space.compaction_bytes.min(share_bytes - default_bytes / 2);
        space.fixed_reserve_bytes = default_bytes.min(share_bytes - space.compaction_bytes);
    }
    space.margin_bytes = space.fixed_reserve_bytes.min(default_bytes).max(MIN_DISK_MARGIN_BYTES);
    space
}

/// Returns the sizes of a log that takes a small share of a file system of `total_bytes`.
pub(crate) fn build_log_options(total_bytes: u64) -> LogOptions {
    let defaults = LogOptions::default();
    let divisor = defaults.target_size_bytes.div_ceil((total_bytes / LOG_SIZE_DIVISOR).max(1));
    let segment_bytes = (defaults.segment_bytes / divisor).max(MIN_LOG_SEGMENT_BYTES);
    let spare_bytes = defaults.max_spare_segment_count * defaults.segment_bytes / divisor;
    LogOptions {
        segment_bytes,
        max_spare_segment_count: spare_bytes.div_ceil(segment_bytes),
        target_size_bytes: defaults.target_size_bytes / divisor,
    }
}

impl Node {
    /// Starts the threads that write and remove history segments. They are two, so that a rewrite delays no seal.
    pub(crate) fn start_history_threads(self: &Arc<Self>) -> std::io::Result<()> {
        self.start_history_thread("history-seal", |store| {
            store.wait_for_tail();
            store.maintain_tail()
        })?;
        let (node, start_time) = (self.clone(), Instant::now());
        self.start_history_thread("history-reclaim", move |store| {
            std::thread::sleep(RECLAMATION_INTERVAL);
            while node.run_reclamation(|| store.reclaim_segments(start_time.elapsed().as_millis() as u64))? {}
            Ok(())
        })
    }

    fn start_history_thread(
        self: &Arc<Self>,
        name: &str,
        run_step: impl Fn(&SegmentedStore) -> Result<(), StorageError> + Send + 'static,
    ) -> std::io::Result<()> {
        let node = self.clone();
        let run_steps = move || {
            set_thread_class(ThreadClass::Maintenance);
            loop {
                if let Err(error) = run_step(&node.store.segmented) {
                    node.stop_on_storage_error(&error);
                }
            }
        };
        std::thread::Builder::new().name(name.to_owned()).spawn(run_steps).map(drop)
    }

    /// Runs a `step` of RocksDB or of the history. Each may flush the store, and so waits until that fits.
    fn run_reclamation<T>(&self, step: impl FnOnce() -> T) -> T {
        while !self.disk_budget.can_flush() {
            std::thread::sleep(DISK_POLL_INTERVAL);
        }
        step()
    }

    /// Enables compression once no earlier program can open the store.
    pub(crate) async fn enable_compression(self: Arc<Self>) {
        let mut topologies = self.get_catalog().subscribe_topology();
        while self.get_catalog().get_cluster_version() < ProtocolVersion::V9 {
            topologies.next().await;
        }
        let node = self.clone();
        let enable = move || node.run_reclamation(|| node.store.rocksdb.enable_compression());
        if let Ok(Err(error)) = tokio::task::spawn_blocking(enable).await {
            self.stop_on_storage_error(&error);
        }
    }

    pub(crate) async fn reclaim_disk_space(self: &Arc<Self>) {
        let run_step = async |step: fn(&RocksStore) -> Result<(), StorageError>| {
            let node = self.clone();
            let reclaim = move || node.run_reclamation(|| step(&node.store.rocksdb));
            if let Ok(Err(error)) = tokio::task::spawn_blocking(reclaim).await {
                self.stop_on_storage_error(&error);
            }
        };
        loop {
            run_step(RocksStore::finish_upgrade).await;
            tokio::time::sleep(RECLAMATION_INTERVAL).await;
            run_step(RocksStore::reclaim_garbage).await;
        }
    }

    pub(crate) async fn monitor_disk(self: Arc<Self>) {
        let mut previous_log_bytes = 0;
        let mut release_time = Instant::now();
        loop {
            let log_bytes = self.log_writer.get_statistics().written_bytes;
            let node = self.clone();
            match tokio::task::spawn_blocking(move || node.measure_disk())
                .await
                .expect("measuring does not panic")
            {
                Ok(disk) => self.record_disk_report(disk),
                Err(error) => tracing::warn!(%error, "cannot measure the free disk space"),
            }
            let disk = *self.disk.lock();
            // On a full disk, each release flushes the store.
            if !disk.is_full() || release_time.elapsed() >= DISK_POLL_INTERVAL {
                release_time = Instant::now();
                self.update_core(|core, _, outputs| core.release_disk_space(disk.is_full(), outputs));
            }
            let is_idle = log_bytes - std::mem::replace(&mut previous_log_bytes, log_bytes) < IDLE_LOG_BYTES;
            let interval = match disk.free_bytes.saturating_sub(disk.reserve_bytes) {
                ..FAST_POLL_MARGIN_BYTES => FAST_DISK_POLL_INTERVAL,
                IDLE_POLL_MARGIN_BYTES.. if is_idle => IDLE_DISK_POLL_INTERVAL,
                _ => DISK_POLL_INTERVAL,
            };
            let _suspensions = (disk.is_full()).then(|| {
                (self.store.rocksdb.suspend_compaction_pacing(), self.store.segmented.suspend_pacing())
            });
            tokio::time::sleep(interval).await;
        }
    }

    fn record_disk_report(&self, disk: DiskReport) {
        let (is_full, DiskReport { free_bytes, reserve_bytes, .. }) = (disk.is_full(), disk);
        if std::mem::replace(&mut *self.disk.lock(), disk).is_full() != is_full {
            tracing::warn!(is_full, free_bytes, reserve_bytes, "the free disk space crossed the reserve");
            self.log_writer.request_sync();
        }
    }

    /// Updates the disk budget. It blocks.
    fn measure_disk(&self) -> anyhow::Result<DiskReport> {
        let mut total_bytes = 0;
        let space = self.disk_budget.update_space(|| {
            let space;
            (space, total_bytes) =
                measure_file_system(&self.config, &self.directory, self.store.measure_space()?)?;
            anyhow::Ok(space)
        })?;
        let rocksdb = &self.store.rocksdb;
        if let Err(error) = rocksdb.reserve_compaction_space().and_then(|()| rocksdb.update_filter_layout()) {
            tracing::warn!(%error, "cannot pause or resume the compactions");
        }
        if let Err(error) = self.directory.allocate_startup_space(&self.disk_budget) {
            tracing::warn!(%error, "cannot allocate the disk space for the next start");
        }
        Ok(DiskReport::new(space, total_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    fn compute_reserve_bytes(total_bytes: u64, compaction_bytes: u64, disk_reserve_mib: Option<u32>) -> u64 {
        let space = DiskSpace { compaction_bytes, ..DiskSpace::default() };
        add_reserve(space, total_bytes, disk_reserve_mib).get_reserve_bytes()
    }

    #[test]
    fn reserve_of_a_small_disk_does_not_grow_with_the_data() {
        for compaction_bytes in [0, GIB, 4 * GIB] {
            assert_eq!(compute_reserve_bytes(25_000_000_000, compaction_bytes, None), 2_500_000_000);
        }
    }

    #[test]
    fn reserve_of_a_large_disk_adds_the_compactions_to_the_setting() {
        assert_eq!(compute_reserve_bytes(1000 * GIB, 3 * GIB, None), 7 * GIB);
        assert_eq!(compute_reserve_bytes(1000 * GIB, 3 * GIB, Some(0)), 3 * GIB);
        assert_eq!(compute_reserve_bytes(1000 * GIB, 3 * GIB, Some(200 << 10)), 203 * GIB);
    }

    #[test]
    fn log_takes_a_small_share_of_a_small_disk() {
        assert_eq!(build_log_options(25 * GIB).target_size_bytes, LogOptions::default().target_size_bytes);
        let options = build_log_options(GIB);
        assert_eq!(options.target_size_bytes, GIB / LOG_SIZE_DIVISOR);
        assert_eq!(options.max_spare_segment_count * options.segment_bytes, 80 << 20);
    }
}
