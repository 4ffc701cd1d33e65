//! What the production controller sees of a simulated process.

use std::collections::BTreeSet;

use futures::channel::oneshot;
use futures::future::{BoxFuture, FutureExt};
use kuroshio_placement::{NodeSample, PlacementHost};
use kuroshio_proto::{DiskId, ShardId};
use parking_lot::Mutex;

use super::{ProcessId, ProcessInput};
use crate::ClusterHandle;

pub(crate) struct SimulatedPlacementHost {
    pub process: ProcessId,
    pub disk: DiskId,
    pub handle: ClusterHandle,
    pub led_shards: Mutex<BTreeSet<ShardId>>,
}

impl PlacementHost for SimulatedPlacementHost {
    fn is_shard_leader(&self, shard: ShardId) -> bool {
        self.led_shards.lock().contains(&shard)
    }

    fn get_disk(&self) -> DiskId {
        self.disk
    }

    fn sample_node(&self) -> BoxFuture<'_, NodeSample> {
        let (sender, receiver) = oneshot::channel();
        self.handle.send_input(self.process, ProcessInput::SampleNode(sender));
        receiver
            .map(|sample| sample.expect("the sender is dropped only with the process that awaits it"))
            .boxed()
    }
}
