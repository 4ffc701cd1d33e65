//! Bounds the time for which a node that is cut off or paused returns the rows of a deleted database.
//!
//! A replica answers eventual reads and feed pages without a read barrier, so it cannot rule out a deletion. A gateway
//! therefore accepts such answers only under a lease. It lasts for [`LEASE_DURATION`] from the start of either
//! - a strong read of the latest confirmation request, once the node's copy includes that request, or
//! - a read barrier at which one database existed. This lease covers that database, and needs no catalog.
//!
//! A deletion ends with a confirmation request, and waits until every node has confirmed it or every earlier lease has
//! expired. A node that obtains a later lease knows of the deletion. A removed node confirms nothing, so the deletion also
//! waits for the leases while the fence of any removal is unconfirmed.

use std::pin::pin;
use std::time::Duration;

use dashmap::DashMap;
use foldhash::fast::RandomState;
use futures::{TryFutureExt, future};
use kuroshio_proto::DELETION_MARGIN;
use kuroshio_proto::{DatabaseId, Now, RequestError, ShardId, Unknown, UnknownReason};
use parking_lot::RwLock;

use crate::{AuthorizedDatabase, Catalog};

/// Covers a failover of the catalog, and a lookup through a silent parent.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(5);
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// The start times of a node's leases.
#[derive(Default)]
pub(crate) struct ReadLeases {
    node: RwLock<Option<Now>>,
    databases: DashMap<DatabaseId, Now, RandomState>,
}

impl Catalog {
    /// Renews the lease that covers all databases, and the token lease. It never returns.
    pub async fn run_lease_renewal(&self) {
        future::join4(
            self.run_read_lease_renewal(),
            self.run_token_lease_renewal(),
            self.run_fence_reconciliation(),
            self.fetch_remote_fences(),
        )
        .await;
    }

    async fn run_read_lease_renewal(&self) {
        // The first attempt may precede the catalog's election.
        let mut interval = RENEWAL_INTERVAL / 32;
        loop {
            match self.renew_node_lease().await {
                Ok(()) => interval = RENEWAL_INTERVAL,
                Err(error) => tracing::debug!(%error, "cannot renew the read lease"),
            }
            self.client.cluster.sleep_for(interval).await;
            interval = RENEWAL_INTERVAL.min(2 * interval);
        }
    }

    async fn renew_node_lease(&self) -> Result<(), Unknown> {
        let start = self.client.cluster.read_clock();
        self.wait_for_latest_request().await?;
        *self.read_leases.node.write() = Some(start);
        Ok(())
    }

    pub(crate) fn is_lease_valid(&self, start: Now) -> bool {
        let now = self.client.cluster.read_clock();
        // The wall clock can step back, and the monotonic clock stops while the machine is suspended.
        Duration::from_micros(now.monotonic_us.saturating_sub(start.monotonic_us)) < LEASE_DURATION
            && Duration::from_millis(now.wall_ms.saturating_sub(start.wall_ms)) < LEASE_DURATION
    }

    /// Returns whether no deletion of `database` can have returned, and no revocation of the caller's token, so that any
    /// replica may answer a read of it.
    pub fn has_read_lease(&self, database: &AuthorizedDatabase) -> bool {
        self.has_database_lease(database) && self.has_token_lease(database.route.authentication)
    }

    fn has_database_lease(&self, database: &AuthorizedDatabase) -> bool {
        let ReadLeases { node, databases } = &self.read_leases;
        let has_lease = node.read().is_some_and(|start| self.is_lease_valid(start))
            || databases.get(&database.route.route.database).is_some_and(|start| self.is_lease_valid(*start));
        // A renewal follows the update of the copy, so the lease is read first.
        has_lease && !self.is_database_deleted(database)
    }

    /// Fails if the leader of `shard` cannot replace a lease, because its quorum needs another region and none answers.
    pub fn require_reachable_quorum(&self, shard: ShardId) -> Result<(), Unknown> {
        let needs_other_region = self.get_topology().shards.get(&shard).is_some_and(|record| {
            let nodes = record.members.iter().chain(&record.departing_nodes);
            2 * nodes.filter(|node| node.get_region() == self.get_own_region()).count()
                <= record.members.len()
        });
        if needs_other_region && self.client.cluster.is_region_cut_off() {
            let message = "this node reaches no other region, so it cannot rule out that the database was deleted or \
                the token revoked";
            return Err(Unknown::new(UnknownReason::Unavailable, message));
        }
        Ok(())
    }

    /// Obtains a lease from the leader of `database` within `timeout`, unless this node has one.
    pub async fn acquire_read_lease(
        &self,
        database: &AuthorizedDatabase,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        if !self.has_read_lease(database) {
            let token_lease =
                self.acquire_token_lease(database.route.authentication, Some(database.route.route.shard));
            // Boxed, so that the future of an idle stream stays small.
            Box::pin(future::try_join(
                token_lease.err_into(),
                self.acquire_database_lease(database, timeout),
            ))
            .await?;
        }
        Ok(())
    }

    async fn acquire_database_lease(
        &self,
        database: &AuthorizedDatabase,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        if !self.has_database_lease(database) {
            let start = self.client.cluster.read_clock();
            self.confirm_existence(database, timeout).await?;
            self.read_leases.databases.insert(database.route.route.database, start);
        }
        Ok(())
    }

    /// Waits until no node returns rows of the databases that were deleted before this call, and the nodes that run
    /// accept requests for their successors.
    pub(crate) async fn wait_for_read_leases(&self) -> Result<(), Unknown> {
        let position = self.request_confirmation().await?;
        let confirmation = async {
            let is_confirmed =
                self.collect_confirmations(position).await.is_ok_and(|unconfirmed| unconfirmed.is_empty())
                    && self.are_removals_confirmed().await == Ok(true);
            if !is_confirmed {
                future::pending().await
            }
        };
        future::select(pin!(confirmation), self.client.cluster.sleep_for(LEASE_DURATION)).await;
        // This is also the margin for clocks that run at different rates.
        self.client.cluster.sleep_for(DELETION_MARGIN).await;
        Ok(())
    }
}
