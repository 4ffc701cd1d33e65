//! The background tasks that watch the disk and return its space.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kuroshio_pipeline::DiskState;
use kuroshio_rocksdb::RocksStore;
use kuroshio_storage::{SegmentedStore, StorageError};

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
/// The default of the reserve's fixed part, which the log and the writes in flight need. The rest is for compaction.
const DISK_RESERVE_PERCENT: u64 = 10;
const MAX_DISK_RESERVE_BYTES: u64 = 4 << 30;
const MAX_IN_FLIGHT_RESERVE_BYTES: u64 = 128 << 20;
/// What a follower's backlog leaves free after a flush: two log segments, and the error of the flush's estimate.
const BACKLOG_MARGIN_BYTES: u64 = 24 << 20;

fn compute_default_reserve_bytes(total_bytes: u64) -> u64 {
    (total_bytes / 100 * DISK_RESERVE_PERCENT).min(MAX_DISK_RESERVE_BYTES)
}

/// Removals also write records and feed events, so they may use only a part of the fixed reserve. `written_bytes` is
/// what the log has written since the disk reached the reserve. While that is little, they need only the space of the
/// requests in flight, so that they work on a disk that something else has filled.
fn choose_disk_state(disk: DiskReport, written_bytes: u64) -> DiskState {
    let DiskReport { free_bytes, total_bytes, reserve_bytes, compaction_bytes } = disk;
    let fixed_bytes = (reserve_bytes - compaction_bytes).min(compute_default_reserve_bytes(total_bytes));
    let [low_bytes, exhausted_bytes] = if written_bytes > fixed_bytes.min(free_bytes) / 8 {
        [2, 4].map(|divisor| compaction_bytes + fixed_bytes / divisor)
    } else {
        [2, 8].map(|divisor| fixed_bytes.min(MAX_IN_FLIGHT_RESERVE_BYTES) / divisor)
    };
    match free_bytes {
        _ if !disk.is_full() => DiskState::Available,
        _ if free_bytes >= compaction_bytes + fixed_bytes / 2 => DiskState::AtReserve,
        _ if free_bytes >= low_bytes => DiskState::WithoutCompactionSpace,
        _ if free_bytes >= exhausted_bytes => DiskState::Low,
        _ => DiskState::Exhausted,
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
            set_thread_class(ThreadClass::Throughput);
            loop {
                if let Err(error) = run_step(&node.store.segmented) {
                    node.stop_on_storage_error(&error);
                }
            }
        };
        std::thread::Builder::new().name(name.to_owned()).spawn(run_steps).map(drop)
    }

    /// Runs a `step` of RocksDB or of the history. Each plans with all the free space, so they run concurrently only if
    /// that suffices for both. Each may flush the store, and so waits until that fits.
    fn run_reclamation<T>(&self, step: impl FnOnce() -> T) -> T {
        while !self.budget.has_flush_space() {
            std::thread::sleep(DISK_POLL_INTERVAL);
        }
        let disk = *self.disk.lock();
        let _guard = (disk.free_bytes < disk.compaction_bytes).then(|| self.store.reclamation_lock.lock());
        step()
    }

    pub(crate) async fn reclaim_disk_space(self: &Arc<Self>) {
        let run_step = async |step: fn(&RocksStore) -> Result<(), StorageError>| {
            let node = self.clone();
            let reclaim = move || node.run_reclamation(|| step(&node.store.rocksdb));
            if let Ok(Err(error)) = tokio::task::spawn_blocking(reclaim).await {
                self.stop_on_storage_error(&error);
            }
        };
        run_step(RocksStore::finish_upgrade).await;
        loop {
            tokio::time::sleep(RECLAMATION_INTERVAL).await;
            run_step(RocksStore::reclaim_garbage).await;
        }
    }

    pub(crate) async fn monitor_disk(self: Arc<Self>) {
        let (mut previous_log_bytes, mut available_log_bytes) = (0, 0);
        let mut release_time = Instant::now();
        loop {
            let log_bytes = self.log_writer.get_statistics().written_bytes;
            let node = self.clone();
            match tokio::task::spawn_blocking(move || node.measure_disk())
                .await
                .expect("measuring does not panic")
            {
                Ok(disk) => {
                    if !self.budget.is_disk_full() {
                        available_log_bytes = log_bytes;
                    }
                    self.record_disk_report(disk, choose_disk_state(disk, log_bytes - available_log_bytes));
                }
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

    fn record_disk_report(&self, disk: DiskReport, state: DiskState) {
        let (is_full, DiskReport { free_bytes, reserve_bytes, .. }) = (disk.is_full(), disk);
        self.budget.set_free_disk_bytes(free_bytes);
        self.budget.set_disk_state(state);
        self.budget.set_available_disk_bytes(free_bytes.saturating_sub(reserve_bytes));
        self.log_writer.set_disk_full(is_full);
        if std::mem::replace(&mut *self.disk.lock(), disk).is_full() != is_full {
            tracing::warn!(is_full, free_bytes, reserve_bytes, "the free disk space crossed the reserve");
        }
    }

    fn measure_disk(&self) -> anyhow::Result<DiskReport> {
        let compaction_bytes = self.store.estimate_compaction_bytes()?;
        let flush_bytes = self.store.estimate_flush_bytes()?;
        self.budget.set_flush_bytes(flush_bytes);
        let (free_bytes, total_bytes) = self.directory.measure_space()?;
        self.budget.set_backlog_space_bytes(free_bytes.saturating_sub(flush_bytes + BACKLOG_MARGIN_BYTES));
        if let Err(error) = self.store.rocksdb.limit_compactions(free_bytes) {
            tracing::warn!(%error, "cannot pause or resume the compactions");
        }
        let default_bytes = (total_bytes / 100 * DISK_RESERVE_PERCENT).min(MAX_DISK_RESERVE_BYTES);
        let fixed_bytes = self.config.disk_reserve_mib.map_or(default_bytes, |mib| u64::from(mib) << 20);
        Ok(DiskReport {
            free_bytes,
            total_bytes,
            reserve_bytes: fixed_bytes + compaction_bytes,
            compaction_bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removals_are_limited_once_they_have_written_much_or_almost_no_space_is_left() {
        use DiskState::*;
        for (free_mib, written_mib, expected) in [
            (6000, 9000, Available),
            (3500, 600, AtReserve),
            (3000, 600, Low),
            (2000, 600, Exhausted),
            (500, 0, WithoutCompactionSpace),
            (500, 70, Exhausted),
            (60, 0, Low),
            (10, 0, Exhausted),
        ] {
            let (total_bytes, reserve_bytes, compaction_bytes) = (1 << 40, 5 << 30, 1 << 30);
            let disk =
                DiskReport { free_bytes: free_mib << 20, total_bytes, reserve_bytes, compaction_bytes };
            assert_eq!(
                choose_disk_state(disk, written_mib << 20),
                expected,
                "{free_mib} MiB free, {written_mib} written"
            );
        }
    }
}
