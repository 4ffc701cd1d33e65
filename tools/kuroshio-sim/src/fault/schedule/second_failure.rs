//! Faults on a shard that has removed a dead member. Independent faults rarely fall into its short critical periods.

use std::ops::RangeInclusive;
use std::time::Duration;

use kuroshio_proto::{NodeId, ShardId};
use rand::Rng;

use super::FaultKind::{Crash, EmptyDisk, GracefulRestart, RolledBackDisk};
use super::Target;
use crate::environment::Environment;
use crate::random::Draw;
use crate::{LinkFault, Simulation};

/// The range of the time between two failures, from before the removal of the first node to well after it.
const SECOND_FAILURE_DELAY_US: RangeInclusive<u64> = 250_000..=2_000_000;
/// The time after which a voter that is left without a quorum names the node for which it waits.
const OVERRIDE_DELAY: Duration = Duration::from_millis(2600);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_COUNT: u32 = 2000;

impl Simulation {
    /// Stops the target's node for a time, and injects a fault on a remaining voter before or while it returns.
    pub(super) fn inject_second_failure(&mut self, target: Target) {
        let Target { shard, node, duration } = target;
        self.kill_node(node);
        let delay = Duration::from_micros(self.get_random().random_range(SECOND_FAILURE_DELAY_US));
        let downtime = delay.mul_f64(self.get_random().random_range(0.7..1.0)) + duration;
        self.schedule_start(node, downtime);
        if self.get_random().random() {
            return self.schedule_fault(downtime, move |simulation| {
                simulation.poll_admission(target, MAX_POLL_COUNT)
            });
        }
        self.schedule_fault(delay, move |simulation| {
            let kinds = [Crash, GracefulRestart, EmptyDisk, EmptyDisk, RolledBackDisk];
            let (kind, node) = (simulation.get_random().choose_value(&kinds), simulation.choose_voter(shard));
            let is_long = simulation.get_random().random_ratio(1, 4);
            let duration = if is_long { duration + OVERRIDE_DELAY } else { duration };
            simulation.inject_fault(kind, Target { shard, node, duration });
        });
        self.schedule_fault(delay + OVERRIDE_DELAY, move |simulation| {
            let voters = simulation.environment.auditor.get_shard(shard).voters.clone();
            let mut candidates = std::iter::once(simulation.choose_voter(shard)).chain(voters);
            candidates.find_map(|node| simulation.inject_forced_recovery(shard, node));
        });
    }

    /// Runs `action` after `delay`, unless the faults have ended.
    pub(super) fn schedule_fault(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        self.schedule_action(delay, |simulation| {
            if simulation.fault_schedule.is_some() {
                action(simulation);
            }
        });
    }

    fn choose_voter(&mut self, shard: ShardId) -> NodeId {
        let Environment { random, auditor, .. } = &mut self.environment;
        random.choose_value(&auditor.get_shard(shard).voters)
    }

    fn drop_link_messages(&mut self, from: NodeId, to: NodeId, duration: Duration) {
        self.disrupt_links(&[from], &[to], LinkFault::Drop);
        self.schedule_action(duration, move |simulation| simulation.restore_links(&[from], &[to]));
    }

    /// Returns the leader and the follower of a shard with two voters, once both know `learner` as a member.
    fn find_admitting_voters(&self, shard: ShardId, learner: NodeId) -> Option<(NodeId, NodeId)> {
        let leader = self.find_leader(shard)?;
        let follower =
            self.get_status(shard, leader)?.voters.iter().copied().find(|&voter| voter != leader)?;
        let status = self.get_status(shard, follower)?;
        let is_learner = status.members.contains(&learner) && !status.voters.contains(&learner);
        (status.voters.len() == 2 && is_learner).then_some((leader, follower))
    }

    /// Lets the leader promote the target's node without the other voter, and then damages the leader's disk.
    fn poll_admission(&mut self, target: Target, poll_count: u32) {
        let Some((leader, follower)) = self.find_admitting_voters(target.shard, target.node) else {
            if poll_count > 0 {
                self.schedule_fault(POLL_INTERVAL, move |simulation| {
                    simulation.poll_admission(target, poll_count - 1)
                });
            }
            return;
        };
        let delay = Duration::from_micros(self.get_random().draw_logarithmic(20_000..=1_000_000));
        self.drop_link_messages(leader, follower, delay);
        self.schedule_fault(delay, move |simulation| {
            if simulation.get_random().random() {
                simulation.drop_link_messages(target.node, follower, OVERRIDE_DELAY + target.duration);
                simulation.drop_link_messages(target.node, leader, OVERRIDE_DELAY + target.duration);
            }
            let kind = simulation.get_random().choose_value(&[EmptyDisk, RolledBackDisk]);
            simulation.inject_fault(kind, Target { node: leader, ..target });
        });
    }
}
