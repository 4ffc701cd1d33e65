//! The foundings that no controller can do.

use std::time::Duration;

use futures::StreamExt;
use kuroshio_catalog::{Author, REPLICA_COUNT, Record, commit_fenced_records, get_control_shard};
use kuroshio_proto::{EntryPosition, ShardId};

use super::{Placement, list_watermark_regions};

/// It covers an election and a round trip to any region.
const WATERMARK_TIMEOUT: Duration = Duration::from_secs(3);

/// The founding of an added region's control shard.
///
/// Each running node of the region proposes itself with its current disk, and the fence admits one. So a node that is
/// registered and never starts blocks nothing.
impl Placement<'_> {
    pub(super) async fn run_control_shard_founding(&self) {
        let (client, author) = (self.catalog.get_client(), Author::Controller(self.node.get_region()));
        let mut topologies = self.catalog.subscribe_topology();
        while topologies.next().await.is_some() {
            for attempt_index in (0..).take_while(|_| self.catalog.is_ready()) {
                let topology = self.catalog.get_topology();
                let Some(shard) = topology.plan_control_shard(self.node, self.host.get_disk()) else { break };
                let records = [Record::Shard(Box::new(shard))];
                match commit_fenced_records(client, &topology, author, &records).await {
                    // A later topology follows, with this record or with the change that made the fence refuse it.
                    Ok(_) => break,
                    Err(error) => tracing::debug!(%error, "cannot record the founder of the control shard"),
                }
                client.sleep_backoff(attempt_index).await;
            }
        }
    }
}

/// The founding of an initial shard of which a founder never starts.
///
/// The restart rule makes the others wait for it, because their empty disks could be old copies. They stop waiting once the
/// catalog and the remote watermarks show that the shard never had a leader. Nothing can show that for the catalog itself.
impl Placement<'_> {
    pub(super) async fn run_initial_founding(&self) {
        let cluster = self.catalog.get_client().get_cluster();
        cluster.sleep_for(Duration::from_millis(self.config.get_founding_timeout_ms().into())).await;
        loop {
            let shards = self.awaited_founders.lock().clone();
            for (shard, absent_nodes) in shards {
                if self.is_shard_unused(shard, absent_nodes.len()).await {
                    tracing::warn!(%shard, ?absent_nodes, "founding a shard without the founders that have not started");
                    self.host.found_shard_without(shard, absent_nodes);
                }
            }
            cluster.sleep_for(self.config.get_interval()).await;
        }
    }

    /// Returns whether the initial `shard` has a quorum without `absent_count` founders, and no trace of a leader.
    async fn is_shard_unused(&self, shard: ShardId, absent_count: usize) -> bool {
        let Ok(topology) = self.catalog.fetch_topology().await else { return false };
        let is_control_shard = shard == get_control_shard(shard.get_region());
        let is_unchanged = topology.shards.get(&shard).is_some_and(|record| {
            record.revision == 0
                && record.founders.len() >= REPLICA_COUNT
                && 2 * absent_count < record.founders.len()
        });
        let mut has_trace = !is_unchanged
            || shard == ShardId::CATALOG
            || !self.catalog.get_spec().shards.iter().any(|initial| initial.id == shard)
            || (is_control_shard && topology.placement_versions.contains_key(&shard.get_region()));
        self.catalog.visit_databases(|record| has_trace |= record.iter_shards().any(|other| other == shard));
        for region in list_watermark_regions(&topology, shard) {
            // Two control shards that both lack a founder keep each other's watermark.
            let position = self.read_watermark(region, shard, WATERMARK_TIMEOUT).await;
            has_trace |= position.map_or(!is_control_shard, |position| position != EntryPosition::default());
        }
        !has_trace
    }
}
