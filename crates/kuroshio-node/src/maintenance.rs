//! The background tasks that keep the router, the transport and the replicas informed.

use std::time::Duration;

use crate::node::Node;
use crate::shard_task::ShardInput;
use crate::status::DiskReport;

const LINK_POLL_INTERVAL: Duration = Duration::from_millis(100);
const DISK_POLL_INTERVAL: Duration = Duration::from_millis(500);
const RECLAMATION_INTERVAL: Duration = Duration::from_secs(3);
/// Growth is refused below this much free space, which compaction and the log need to keep deletes working.
const DISK_RESERVE_PERCENT: u64 = 10;
const MAX_DISK_RESERVE_BYTES: u64 = 4 << 30;

impl Node {
    pub(crate) async fn monitor_links(&self) {
        loop {
            tokio::time::sleep(LINK_POLL_INTERVAL).await;
            let links = self.get_transport().list_links();
            self.update_router(|router, _| {
                for (peer, link) in links {
                    router.set_link_status(peer, link.rtt.as_micros() as u64, link.is_congested);
                }
            });
        }
    }

    pub(crate) async fn reclaim_disk_space(&self) {
        loop {
            tokio::time::sleep(RECLAMATION_INTERVAL).await;
            let store = self.store.clone();
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || store.reclaim_deleted_ranges()).await
            {
                self.stop_on_storage_error(&error);
            }
        }
    }

    pub(crate) async fn monitor_disk(&self) {
        let mut is_full = false;
        loop {
            match self.measure_disk() {
                Ok(disk) if disk.is_full() == is_full => {}
                Ok(DiskReport { free_bytes, reserve_bytes, .. }) => {
                    is_full = !is_full;
                    self.budget.set_disk_full(is_full);
                    tracing::warn!(
                        is_full,
                        free_bytes,
                        reserve_bytes,
                        "the free disk space crossed the reserve"
                    );
                }
                Err(error) => tracing::warn!(%error, "cannot measure the free disk space"),
            }
            // A flush releases the log, and starts the compactions that release deleted data.
            let flushed_shards = match is_full {
                true => self.list_shard_reports().into_keys().collect(),
                false => self.log_writer.get_reader().get_pinning_shards(),
            };
            for shard in flushed_shards {
                self.send_shard_input(
                    shard,
                    ShardInput::Call(Box::new(|replica, _| replica.request_compaction())),
                );
            }
            tokio::time::sleep(DISK_POLL_INTERVAL).await;
        }
    }

    pub(crate) fn measure_disk(&self) -> anyhow::Result<DiskReport> {
        let (free_bytes, total_bytes) = self.directory.measure_space()?;
        let default_reserve_bytes = (total_bytes / 100 * DISK_RESERVE_PERCENT).min(MAX_DISK_RESERVE_BYTES);
        let reserve_bytes =
            self.config.disk_reserve_mib.map_or(default_reserve_bytes, |mib| u64::from(mib) << 20);
        Ok(DiskReport { free_bytes, total_bytes, reserve_bytes })
    }
}
