//! What a node remembers outside its data directory, so that it recognizes an old or empty one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;

use kuroshio_proto::{NodeId, ShardId};
use kuroshio_replica::Watermark;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The watermarks of one node. Every earlier value stays true, so the host may store them late.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeWatermarks {
    /// The shards that the node has ever hosted.
    pub shards: BTreeMap<ShardId, Watermark>,
    /// The nodes that have left the cluster.
    pub removed_nodes: BTreeSet<NodeId>,
}

/// The current [`NodeWatermarks`], which the replicas raise and the host stores.
#[derive(Default)]
pub struct WatermarkTable(Mutex<TableState>);

#[derive(Default)]
struct TableState {
    watermarks: NodeWatermarks,
    subscribers: Vec<mpsc::SyncSender<()>>,
}

impl WatermarkTable {
    /// Takes the `stored` watermarks of an earlier process. It precedes the opening of any replica.
    pub fn restore_watermarks(&self, stored: &NodeWatermarks) {
        stored.shards.iter().for_each(|(&shard, watermark)| self.raise_watermark(shard, watermark));
        self.record_removed_nodes(&stored.removed_nodes);
    }

    /// Returns what the host stores.
    pub fn get_watermarks(&self) -> NodeWatermarks {
        self.0.lock().watermarks.clone()
    }

    /// Returns a channel that holds one notification whenever the watermarks have changed since the last one.
    pub fn subscribe_changes(&self) -> mpsc::Receiver<()> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.0.lock().subscribers.push(sender);
        receiver
    }

    /// Adds `nodes` to the removed nodes, and returns all of them.
    pub fn record_removed_nodes(&self, nodes: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let mut state = self.0.lock();
        if !nodes.is_subset(&state.watermarks.removed_nodes) {
            state.watermarks.removed_nodes.extend(nodes);
            state.notify_subscribers();
        }
        state.watermarks.removed_nodes.clone()
    }

    pub(crate) fn get_watermark(&self, shard: ShardId) -> Watermark {
        self.0.lock().watermarks.shards.get(&shard).cloned().unwrap_or_default()
    }

    pub(crate) fn raise_watermark(&self, shard: ShardId, watermark: &Watermark) {
        let mut state = self.0.lock();
        if state.watermarks.shards.entry(shard).or_default().merge_watermark(watermark) {
            state.notify_subscribers();
        }
    }
}

impl TableState {
    fn notify_subscribers(&self) {
        // A full channel already holds a notification.
        self.subscribers.iter().for_each(|sender| _ = sender.try_send(()));
    }
}
