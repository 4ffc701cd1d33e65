//! The disk space of the members, as far as it limits the leader's pipeline.

use kuroshio_budget::{DiskCredit, DiskPriority};

use super::Leader;
use crate::context::Context;
use crate::membership::Address;

impl Leader {
    /// Reports the credit of the reachable followers, and that of a quorum, to the pipeline.
    pub(super) fn update_disk_credit(&mut self, context: &Context) {
        let Some(pipeline) = &mut self.pipeline else { return };
        let credits = self.peers.values().filter_map(|peer| peer.find_disk_credit(context));
        let follower_credit = credits.fold(DiskCredit::UNLIMITED, DiskCredit::intersect_credit);
        pipeline.set_follower_disk_credit(follower_credit);
        let own_credit = context.config.disk_budget.get_credit();
        let mut quorum_credit = own_credit.intersect_credit(follower_credit);
        if !quorum_credit.has_space(DiskPriority::Growth) {
            let get_credit = |voter: Address| match self.peers.get(&voter.id) {
                Some(peer) => peer.find_disk_credit(context).unwrap_or(DiskCredit::UNLIMITED),
                None => own_credit,
            };
            quorum_credit = DiskCredit::from_priorities(|priority| {
                context.membership.find_quorum_value(|voter| get_credit(voter).get_bytes(priority))
            });
        }
        pipeline.set_quorum_disk_credit(quorum_credit);
    }

    /// Returns the time for which an entry has blocked smaller ones that would fit, such as the deletion of a database. A
    /// new epoch drops that entry. An exhausted disk may have no space for an election, so its leader only hands over.
    pub(super) fn measure_withheld_us(&self, context: &Context) -> u64 {
        let start_us = self.withheld_since_us.filter(|_| !context.is_disk_exhausted());
        start_us.map_or(0, |start_us| context.clock.time_us - start_us)
    }
}
