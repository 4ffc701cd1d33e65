//! Restarts of the whole cluster in a random order, with an old disk on one node. The nodes that start first may know
//! only an earlier membership.

use std::time::Duration;

use kuroshio_proto::NodeId;
use rand::Rng;
use rand::seq::SliceRandom;

use super::{FaultKind, Target};
use crate::{DiskImage, RollbackScope, Simulation};

/// The time in which the first nodes can elect a leader without the others.
const MIN_LATE_START_DELAY: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Simulation {
    /// Stops every node, gives `image` to the target's node, and starts the nodes in two random groups.
    pub(super) fn inject_staggered_restart(&mut self, target: Target, image: DiskImage) -> Option<()> {
        self.permits_rollback(target.node).then_some(())?;
        self.roll_back_disk(target.node, image, RollbackScope::Directory);
        for node in self.list_nodes() {
            self.cut_power(node);
            let is_late = node != target.node && self.get_random().random();
            let jitter = POLL_INTERVAL.mul_f64(self.get_random().random());
            self.schedule_start(node, jitter + (MIN_LATE_START_DELAY + target.duration) * is_late.into());
        }
        Some(())
    }

    /// Replaces two voters. One misses its removal, and the other loses its disk afterwards. A third voter then returns
    /// to an image from before the replacement.
    pub(super) fn inject_outdated_membership(&mut self, target: Target) -> Option<()> {
        let mut voters = self.environment.auditor.get_shard(target.shard).voters.clone();
        voters.shuffle(self.get_random());
        let [node, stopped_node, erased_node] = voters[..] else { return None };
        let members: Vec<_> = [node].into_iter().chain(self.list_other_nodes(&voters)).take(3).collect();
        let fault_model = &self.environment.fault_model;
        let is_permitted = self.environment.config.placement.is_none()
            && members.iter().any(|member| member.get_region() == target.shard.get_region())
            && members
                .iter()
                .all(|member| voters.iter().any(|voter| voter.get_region() == member.get_region()))
            && !fault_model.requested_targets.contains_key(&target.shard)
            && fault_model.tolerates_damage(target.shard, Some(node), &members);
        let image = self.nodes[&node].take_intact_image().filter(|_| is_permitted)?;
        self.kill_node(stopped_node);
        self.set_members(target.shard, members);
        self.poll_departure(Target { node, ..target }, erased_node, image);
        Some(())
    }

    fn poll_departure(&mut self, target: Target, erased_node: NodeId, image: DiskImage) {
        let erasure = Target { node: erased_node, duration: Duration::ZERO, ..target };
        let is_erased = self.get_status(target.shard, erased_node).is_none()
            && self.inject_fault(FaultKind::EmptyDisk, erasure).is_some();
        self.schedule_fault(POLL_INTERVAL, move |simulation| match is_erased {
            true => _ = simulation.inject_staggered_restart(target, image),
            false => simulation.poll_departure(target, erased_node, image),
        });
    }
}
