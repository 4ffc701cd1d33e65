//! Proof that the topology in a node's copy is not older than its process. The copy may come from an old disk, and then
//! lacks the shards that the node has joined since.
//!
//! The node compares the version of its topology with the catalog's. So that it can also become ready while the catalog is
//! down, the region's control shard keeps the highest version that any node of the region has seen.

use std::time::Duration;

use futures::StreamExt;
use kuroshio_proto::{Key, RequestError, Unknown};

use crate::coalesced_reader::Requester;
use crate::record::Record;
use crate::{Catalog, Topology};

/// The time after which a node asks its region in place of the catalog. It covers an election between regions.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(3);
/// The time in which an old copy catches up with those of its peers while the catalog is down.
const COPY_TIMEOUT: Duration = Duration::from_secs(20);
/// The interval at which a node that its region has verified asks the catalog again.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Who has confirmed that a copy includes every change of the topology before the start of the process.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Freshness {
    /// Nobody.
    #[default]
    Unverified,
    /// The control shard, for the changes that have reached the node's region.
    Region,
    /// The catalog.
    Catalog,
}

impl Topology {
    /// Returns a number that increases with every change.
    fn sum_versions(&self) -> u64 {
        self.membership_version + self.placement_versions.values().sum::<u64>()
    }
}

fn build_version_key() -> Key {
    Key::from_parts(&["catalog".into(), "topology".into()])
}

impl Catalog {
    /// Returns who has verified this node's copy. A change counts as one of [`Self::subscribe_topology`].
    pub fn get_freshness(&self) -> Freshness {
        self.cache.get_freshness()
    }

    /// Returns once the catalog has verified the copy.
    pub(crate) async fn verify_freshness(&self) {
        self.wait_for_version(0).await;
        let mut version = self
            .client
            .run_with_timeout(CATALOG_TIMEOUT, self.fetch_catalog_version())
            .await
            .and_then(Result::ok);
        for attempt_index in 0.. {
            if let Some(version) = version {
                self.wait_for_version(version).await;
                return self.cache.set_freshness(Freshness::Catalog);
            }
            if self.get_freshness() == Freshness::Region {
                self.client.cluster.sleep_for(RETRY_INTERVAL).await;
            } else if let Ok(version) = self.fetch_regional_version().await
                && self.client.run_with_timeout(COPY_TIMEOUT, self.wait_for_version(version)).await.is_some()
            {
                self.cache.set_freshness(Freshness::Region);
            } else {
                self.client.sleep_backoff(attempt_index).await;
            }
            version = self.fetch_catalog_version().await.ok();
        }
    }

    /// Writes each version of the topology to the control shard. It never returns.
    pub(crate) async fn report_topology_versions(&self) {
        let (mut topologies, mut reported_version) = (self.subscribe_topology(), 0);
        while topologies.next().await.is_some() {
            for attempt_index in 0.. {
                let version = self.get_topology().sum_versions();
                if version <= reported_version
                    || self.raise_regional_counters([(build_version_key(), version)]).await.is_ok()
                {
                    reported_version = version;
                    break;
                }
                self.client.sleep_backoff(attempt_index).await;
            }
        }
    }

    pub(crate) async fn wait_for_version(&self, version: u64) {
        let mut topologies = self.subscribe_topology();
        while !self.is_ready() || self.get_topology().sum_versions() < version {
            topologies.next().await;
        }
    }

    async fn fetch_catalog_version(&self) -> Result<u64, Unknown> {
        loop {
            let topology = self.get_topology();
            let scopes = [None].into_iter().chain(topology.regions.keys().copied().map(Some));
            let keys = scopes.map(|scope| Record::Fence(scope, 0).build_key()).collect();
            let fences = self.database_reader.read_records(Requester::LocalNode, keys).await?;
            let current = Topology::from_records(fences.iter().flatten().map(|stored| &stored.record));
            // Otherwise there may be further regions.
            if current.membership_version <= topology.membership_version {
                return Ok(current.sum_versions());
            }
            self.wait_for_version(current.sum_versions()).await;
        }
    }

    async fn fetch_regional_version(&self) -> Result<u64, RequestError> {
        Ok(self.read_regional_counters(self.node.get_region(), vec![build_version_key()]).await?[0])
    }
}
