//! Raises a stopped cluster from a version that this program does not support to the version of this program.
//!
//! 1. `kuroshio migrate` stores that version in the [`VersionRecord`](crate::VersionRecord) of each stopped node. From then
//!    on, an earlier program refuses the data directory, and the node offers no earlier protocol version. So a node that
//!    still runs an earlier program is partitioned from it, which no guarantee depends on.
//! 2. The nodes start. Each replica of the catalog that has such a record performs the data steps of the skipped versions.
//! 3. It writes the version to the catalog. Until then, no node is ready.
//!
//! Every step is idempotent, so an interrupted migration continues at the next start.

use kuroshio_proto::{ProtocolVersion, Unknown};

use crate::Catalog;

impl Catalog {
    /// Returns once this node's copy has a cluster version that `program` supports.
    pub(crate) async fn migrate_cluster(&self, program: ProtocolVersion) {
        for attempt_index in 0.. {
            if self.get_cluster_version() >= program.get_oldest_supported() {
                return;
            }
            if self.is_catalog_member()
                && let Err(error) = self.attempt_migration(program).await
            {
                tracing::debug!(%error, "cannot migrate the cluster yet");
            }
            self.client.sleep_backoff(attempt_index).await;
        }
    }

    async fn attempt_migration(&self, program: ProtocolVersion) -> Result<(), Unknown> {
        // It is read before the topology, whose version proves that these losses preceded the migration.
        let loss_count = self.lifecycle.fetch_total_loss_count().await?;
        let topology = self.fetch_topology().await?;
        let previous_version = topology.cluster_version.active;
        if previous_version >= program.get_oldest_supported() {
            return Ok(());
        }
        if previous_version < ProtocolVersion::V8 {
            self.lifecycle.record_early_losses(loss_count).await?;
            while self.run_migration_round(true).await? > 0 {}
        }
        self.write_version_record(&topology, program, program, |_| false).await?;
        tracing::info!(
            previous_version = previous_version.0,
            cluster_version = program.0,
            "migrated the cluster"
        );
        Ok(())
    }
}
