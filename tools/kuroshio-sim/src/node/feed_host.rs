//! The host of a node's production `FeedHub`.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use kuroshio_admission::ByteBudget;
use kuroshio_catalog::{Catalog, Topology};
use kuroshio_feed::{FeedHost, FeedHub, FeedMemory};
use kuroshio_proto::{MessagePriority, NodeId};
use kuroshio_routing::ClusterClient;

use super::{ProcessId, ProcessInput};
use crate::ClusterHandle;
use crate::environment::Environment;

struct SimulatedFeedHost {
    process: ProcessId,
    handle: ClusterHandle,
    catalog: Option<Arc<Catalog>>,
    founding_topology: Arc<Topology>,
}

pub(super) fn create_feed_hub(
    process: ProcessId,
    client: Arc<dyn ClusterClient>,
    catalog: Option<Arc<Catalog>>,
    Environment { config, handle, founding_topology, .. }: &Environment,
) -> Arc<FeedHub> {
    let host = SimulatedFeedHost {
        process,
        handle: handle.clone(),
        catalog,
        founding_topology: founding_topology.clone(),
    };
    let memory = FeedMemory {
        windows: ByteBudget::new("the feed windows", config.feed_window_bytes),
        pages: ByteBudget::new("the feed pages", config.feed_page_bytes),
        tasks: ByteBudget::new("the feed tasks", 8 << 20),
    };
    FeedHub::new(process.node, client, Arc::new(host), memory, config.feeds.clone())
}

impl FeedHost for SimulatedFeedHost {
    fn get_topology(&self) -> Arc<Topology> {
        self.catalog.as_deref().map_or_else(|| self.founding_topology.clone(), Catalog::get_topology)
    }

    fn send_feed_message(&self, peer: NodeId, priority: MessagePriority, message: Bytes) {
        self.handle.send_input(self.process, ProcessInput::SendFeedMessage(peer, priority, message));
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.handle.send_input(self.process, ProcessInput::SpawnTask(task));
    }
}
