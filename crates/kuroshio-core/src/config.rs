//! The settings of a node core.

use std::num::NonZeroU8;

use kuroshio_proto::{DiskId, NodeId};
use kuroshio_replica::ReplicaConfig;
use kuroshio_routing::{ReadOffloadConfig, RouterConfig};

/// The settings of a [`NodeCore`](crate::NodeCore). Start from [`CoreConfig::new`].
pub struct CoreConfig {
    /// This node.
    pub node: NodeId,
    /// The id of its data directory.
    pub disk: DiskId,
    /// A number that is random on every start.
    pub seed: u64,
    /// The settings of the routers. They share `max_pending_bytes`.
    pub router: RouterConfig,
    /// The thresholds of followers' reads and read replicas.
    pub read_offload: ReadOffloadConfig,
    /// The number of routers, each with its own lock. One per event loop is enough.
    pub router_count: NonZeroU8,
    /// The memory that the replicas divide, or `None` if each keeps the limits of its configuration.
    pub replica_memory_bytes: Option<usize>,
    /// Changes the default configuration of each replica before it opens.
    pub adjust_replica_config: Box<dyn Fn(&mut ReplicaConfig) + Send + Sync>,
}

impl CoreConfig {
    /// Returns the default settings.
    pub fn new(node: NodeId, disk: DiskId, seed: u64) -> Self {
        Self {
            node,
            disk,
            seed,
            router: RouterConfig::default(),
            read_offload: ReadOffloadConfig::default(),
            router_count: NonZeroU8::MIN,
            replica_memory_bytes: None,
            adjust_replica_config: Box::new(|_| {}),
        }
    }

    /// Returns whether work that leaves a shard's loop can run at the same time as that loop.
    pub(crate) fn has_several_cores(&self) -> bool {
        self.router_count.get() > 1
    }
}
