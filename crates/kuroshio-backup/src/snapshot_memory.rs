//! Limits the memory of the snapshot pages that all restores hold.
//!
//! A stalled database keeps its pages. So it releases its permit only to databases that the cluster serves meanwhile, and gets it back
//! before any other. An outage of the whole cluster then admits no further database.

use std::time::Duration;

use anyhow::Result;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit, watch};
use tokio::time::sleep;

use crate::stall::StallFlag;

const TOTAL_BYTES: usize = 256 << 20;
/// The memory that the prefetched pages and the bundles of a large snapshot take.
const MAX_SNAPSHOT_BYTES: u64 = 48 << 20;
/// After the end of an outage, every database that it has stalled gets an answer within this time.
const RECOVERY_TIME: Duration = Duration::from_secs(5);

pub(crate) struct SnapshotMemory {
    bytes: Semaphore,
    /// Only its holder waits for a first permit, so a database that continues after a stall precedes the others.
    admission: Mutex<()>,
    /// It changes when the holder of a permit stalls. Each waiting database then probes the cluster.
    stalls: watch::Sender<()>,
    /// It changes when such a probe is answered.
    answers: watch::Sender<()>,
}

impl SnapshotMemory {
    pub fn new() -> Self {
        Self {
            bytes: Semaphore::new(TOTAL_BYTES),
            admission: Mutex::new(()),
            stalls: watch::Sender::new(()),
            answers: watch::Sender::new(()),
        }
    }

    /// Returns the memory for a snapshot of `size_bytes`. `probe_database` returns once the cluster serves its database.
    pub async fn reserve_memory<Probe: Future<Output = Result<()>>>(
        &self,
        size_bytes: u64,
        probe_database: impl Fn() -> Probe,
    ) -> Result<SemaphorePermit<'_>> {
        let size_bytes = size_bytes.min(MAX_SNAPSHOT_BYTES) as u32;
        if let Ok(permit) = self.bytes.try_acquire_many(size_bytes) {
            return Ok(permit);
        }
        loop {
            probe_database().await?;
            let mut stalls = self.stalls.subscribe();
            self.answers.send_replace(());
            let acquire_permit = async {
                let _admission = self.admission.lock().await;
                self.bytes.acquire_many(size_bytes).await
            };
            tokio::select! {
                permit = acquire_permit => return Ok(permit?),
                _ = stalls.changed() => {}
            }
        }
    }

    /// Runs `task`, which loads the snapshot for which [`Self::reserve_memory`] has returned `permit`.
    pub async fn run_with_memory<'a, T>(
        &'a self,
        stall_flag: &StallFlag,
        permit: SemaphorePermit<'a>,
        task: impl Future<Output = T>,
    ) -> T {
        let wait_for_other_answer = || async {
            let mut answers = self.answers.subscribe();
            self.stalls.send_replace(());
            _ = answers.changed().await;
            sleep(RECOVERY_TIME).await;
        };
        stall_flag.run_with_permit(&self.bytes, permit, wait_for_other_answer, task).await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    const CAPACITY: usize = TOTAL_BYTES / MAX_SNAPSHOT_BYTES as usize;

    /// Loads 100 large snapshots through 10 outages of those whose index `is_affected`. Returns the peak number of loads that
    /// hold pages, and the number of unaffected loads that have finished before the last outage has ended.
    async fn measure_loads(is_affected: impl Fn(usize) -> bool) -> (usize, usize) {
        let (memory, outage) = (SnapshotMemory::new(), watch::Sender::new(false));
        let (load_count, peak_count, finished_count) = (Cell::new(0), Cell::new(0), Cell::new(0));
        let load_snapshot = async |index| {
            let (is_stalled, stall_flag) = StallFlag::new();
            let wait_for_service =
                async || _ = outage.subscribe().wait_for(|&is_down| !is_down || !is_affected(index)).await;
            let probe_database = || async {
                wait_for_service().await;
                Ok(())
            };
            let permit = memory.reserve_memory(u64::MAX, probe_database).await.unwrap();
            load_count.update(|count| count + 1);
            peak_count.update(|count| count.max(load_count.get()));
            let send_bundles = async {
                for _ in 0..10 {
                    sleep(Duration::from_secs(1)).await;
                    if *outage.borrow() && is_affected(index) {
                        is_stalled.send_replace(true);
                        wait_for_service().await;
                        // The retry follows a backoff.
                        sleep(Duration::from_secs(1)).await;
                        is_stalled.send_replace(false);
                    }
                }
                load_count.update(|count| count - 1);
                finished_count.update(|count| count + usize::from(!is_affected(index)));
            };
            memory.run_with_memory(&stall_flag, permit, send_bundles).await;
        };
        let inject_outages = async {
            for _ in 0..10 {
                sleep(Duration::from_millis(2300)).await;
                outage.send_replace(true);
                sleep(Duration::from_secs(22)).await;
                outage.send_replace(false);
            }
            finished_count.get()
        };
        let (_, unaffected_count) = tokio::join!(join_all((0..100).map(load_snapshot)), inject_outages);
        (peak_count.get(), unaffected_count)
    }

    #[tokio::test(start_paused = true)]
    async fn outages_of_all_databases_admit_no_further_snapshot() {
        assert_eq!(measure_loads(|_| true).await.0, CAPACITY);
    }

    #[tokio::test(start_paused = true)]
    async fn outages_of_some_databases_admit_the_others_without_accumulating_snapshots() {
        let (peak_count, unaffected_count) = measure_loads(|index| index < 50).await;
        assert!(peak_count <= 2 * CAPACITY && unaffected_count == 50, "{peak_count}, {unaffected_count}");
    }
}
