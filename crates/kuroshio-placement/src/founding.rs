//! The founding of an added region's control shard, which no controller can do.
//!
//! Each running node of the region proposes itself with its current disk, and the fence admits one. So a node that is
//! registered and never starts blocks nothing.

use futures::StreamExt;
use kuroshio_catalog::{Author, Record, commit_fenced_records};

use super::Placement;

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
