//! Bounds the time for which a node accepts an invalid secret in answers that no leader checks.
//!
//! Those are eventual reads, feed pages, metrics and administrative queries. They need a lease, which lasts for
//! [`LEASE_DURATION`] from the start of a read barrier at any founded shard. The node merges that shard's fences first. So
//! once every shard has had a fence for [`LEASE_EXPIRY_DELAY`], every node with a lease knows it.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{FutureExt, future};
use kuroshio_proto::{Authentication, FenceSet, FenceSubject, NodeId, Now, ShardId, Unknown, UnknownReason};
use parking_lot::RwLock;

use crate::read_lease::{LEASE_DURATION, RENEWAL_INTERVAL};
use crate::{Catalog, Freshness, get_control_shard};

/// The duration of a token lease, and a margin for clocks that run at different rates.
pub const LEASE_EXPIRY_DELAY: Duration = LEASE_DURATION.saturating_add(Duration::from_secs(1));
/// The time without an answer after which a renewal also asks other shards.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// A later answer would leave too little of the lease.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(3);
/// The number of the node's own shards, and again of random ones, that a hedged renewal asks.
const HEDGE_SHARD_COUNT: usize = 3;

#[derive(Default)]
pub(crate) struct TokenLease {
    start: RwLock<Option<Now>>,
    /// The checksum of the fences that a shard has returned last.
    known_checksum: AtomicU64,
    /// Lets concurrent requests share a renewal.
    renewal_lock: futures::lock::Mutex<()>,
}

impl Catalog {
    /// It never returns.
    pub(crate) async fn run_token_lease_renewal(&self) {
        loop {
            let renewal = self.renew_token_lease(None);
            if let (Err(error), ()) =
                future::join(renewal, self.client.cluster.sleep_for(RENEWAL_INTERVAL)).await
            {
                tracing::debug!(%error, "cannot renew the token lease");
            }
        }
    }

    /// Merges the fences of each other region once, unless the catalog verifies this node's copy first. All nodes of this region
    /// may have started on machine images, and its shards then lack the later fences too.
    pub(crate) async fn fetch_remote_fences(&self) {
        let mut answered_shards = BTreeSet::from([get_control_shard(self.node.get_region())]);
        loop {
            self.client.cluster.sleep_for(RENEWAL_INTERVAL).await;
            if self.get_freshness() == Freshness::Catalog {
                return;
            }
            let shards = Vec::from_iter(self.get_topology().iter_founded_shards().filter(|shard| {
                *shard == get_control_shard(shard.get_region()) && !answered_shards.contains(shard)
            }));
            let renewals = self
                .client
                .sample_values(shards, HEDGE_SHARD_COUNT)
                .map(|shard| self.renew_at_shard(shard).map(move |result| result.ok().map(|()| shard)));
            answered_shards.extend(future::join_all(renewals).await.into_iter().flatten());
        }
    }

    /// Asks `preferred_shard` or else the control shard, and after `HEDGE_DELAY` some others.
    async fn renew_token_lease(&self, preferred_shard: Option<ShardId>) -> Result<(), Unknown> {
        let topology = self.get_topology();
        let control_shard = topology.shards.get(&get_control_shard(self.node.get_region()));
        let control_shard = control_shard.filter(|shard| shard.is_founded()).map(|shard| shard.id);
        let first_shard = preferred_shard.or(control_shard).unwrap_or(ShardId::CATALOG);
        let hedge = async {
            self.client.cluster.sleep_for(HEDGE_DELAY).await;
            let own_shards = topology.iter_node_shards(self.node).filter(|shard| shard.is_founded());
            let mut shards = BTreeSet::from([ShardId::CATALOG]);
            shards.extend(
                self.client.sample_values(own_shards.map(|shard| shard.id).collect(), HEDGE_SHARD_COUNT),
            );
            shards.extend(
                self.client.sample_values(topology.iter_founded_shards().collect(), HEDGE_SHARD_COUNT),
            );
            future::select_ok(shards.into_iter().map(|shard| self.renew_at_shard(shard).boxed()))
                .await
                .map(drop)
        };
        future::select_ok([self.renew_at_shard(first_shard).boxed(), hedge.boxed()]).await.map(drop)
    }

    async fn renew_at_shard(&self, shard: ShardId) -> Result<(), Unknown> {
        let start = self.client.cluster.read_clock();
        let checksum = self.token_lease.known_checksum.load(Ordering::Acquire);
        let fences =
            self.client.merge_shard_fences(shard, &FenceSet::default(), checksum, RENEWAL_TIMEOUT).await?;
        if fences != FenceSet::default() {
            self.cache.merge_fences(&fences);
            self.token_lease.known_checksum.store(fences.compute_checksum(), Ordering::Release);
        }
        let mut current = self.token_lease.start.write();
        if current.is_none_or(|current| current.monotonic_us <= start.monotonic_us) {
            *current = Some(start);
        }
        Ok(())
    }

    fn is_token_lease_valid(&self) -> bool {
        self.token_lease.start.read().is_some_and(|start| self.is_lease_valid(start))
    }

    fn check_fences(&self, authentication: Authentication) -> Result<(), Unknown> {
        self.cache.inspect_fences(|fences| fences.check_request(authentication, self.node))
    }

    /// Returns whether no confirmed fence can apply to a request with `authentication`.
    pub fn has_token_lease(&self, authentication: Option<Authentication>) -> bool {
        // A renewal follows the merge of the fences, so the lease is read first.
        authentication.is_none_or(|authentication| {
            self.is_token_lease_valid() && self.check_fences(authentication).is_ok()
        })
    }

    /// Succeeds once [`Self::has_token_lease`] holds. A node without a lease asks the founded `preferred_shard` first.
    pub async fn acquire_token_lease(
        &self,
        authentication: Option<Authentication>,
        preferred_shard: Option<ShardId>,
    ) -> Result<(), Unknown> {
        let Some(authentication) = authentication else { return Ok(()) };
        if !self.is_token_lease_valid() {
            // Boxed, so that the future of an idle stream stays small.
            Box::pin(self.wait_for_renewal(preferred_shard)).await?;
        }
        self.check_fences(authentication)
    }

    async fn wait_for_renewal(&self, preferred_shard: Option<ShardId>) -> Result<(), Unknown> {
        let renewal = async {
            let _guard = self.token_lease.renewal_lock.lock().await;
            while !self.is_token_lease_valid() {
                if self.renew_token_lease(preferred_shard).await.is_err() {
                    self.client.sleep_backoff(0).await;
                }
            }
        };
        self.client.run_with_timeout(LEASE_DURATION, renewal).await.ok_or_else(|| {
            let message =
                "this node reaches no shard with a quorum, so it cannot rule out that the token was revoked";
            Unknown::new(UnknownReason::Unavailable, message)
        })
    }

    /// Returns the nodes whose removal this node knows from a lease. A change counts as one of [`Self::subscribe_topology`].
    pub fn list_fenced_nodes(&self) -> BTreeSet<NodeId> {
        let get_node =
            |(subject, _)| if let FenceSubject::RemovedNode(node) = subject { Some(node) } else { None };
        self.cache.inspect_fences(|fences| fences.iter_fences().filter_map(get_node).collect())
    }
}
