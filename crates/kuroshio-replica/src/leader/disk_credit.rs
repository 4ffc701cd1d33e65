//! The disk space of the members, as far as it limits the leader's pipeline and elections.

use kuroshio_admission::{DiskCredit, DiskPriority};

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

    /// Returns whether the disk of this replica or of a reachable voter is exhausted.
    pub(super) fn has_exhausted_voter(&self, context: &Context) -> bool {
        let voters = self.peers.values().filter(|peer| context.membership.has_voter(peer.address.id));
        context.is_disk_exhausted()
            || voters.filter_map(|peer| peer.find_disk_credit(context)).any(|credit| credit.is_exhausted())
    }

    /// Returns whether the voters with space can store a vote and the first entry of a new term without the exhausted ones.
    /// A peer counts only if it has answered `min_round` or a later one.
    pub(super) fn has_election_space(&self, context: &Context, min_round: u64) -> bool {
        let has_space = |voter: Address| match self.peers.get(&voter.id) {
            Some(peer) => {
                peer.answered_round >= min_round
                    && peer.find_disk_credit(context).is_some_and(|credit| !credit.is_exhausted())
            }
            None => !context.is_disk_exhausted(),
        };
        !self.has_exhausted_voter(context) || context.membership.has_quorum(has_space)
    }

    /// Returns the time for which an entry has blocked smaller ones that would fit, such as the deletion of a database. A
    /// new epoch drops that entry. An exhausted disk may have no space for an election, so its leader only hands over.
    pub(super) fn measure_withheld_us(&self, context: &Context) -> u64 {
        let start_us = self
            .withheld_since_us
            .filter(|_| !context.is_disk_exhausted() && self.has_election_space(context, 0));
        start_us.map_or(0, |start_us| context.clock.time_us - start_us)
    }
}
