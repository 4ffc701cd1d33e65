//! The loss of one failure domain at each step of a membership change. Node `N` of a region is in zone `N % 3`.

use std::collections::BTreeSet;

use kuroshio_proto::{NodeId, RegionId};
use kuroshio_sim::{LinkFault, RollbackScope, Simulation, SimulationConfig};

use crate::scenario::*;

const NODE_COUNT: u32 = 9;

/// A change of the voters, with a domain that has a minority of the founders and of the target.
struct Change {
    config: fn() -> SimulationConfig,
    founders: Vec<NodeId>,
    target: Vec<NodeId>,
    lost_nodes: Vec<NodeId>,
}

fn list_zone_nodes(zone: u32) -> Vec<NodeId> {
    (0..NODE_COUNT).filter(|index| index % 3 == zone).map(NodeId).collect()
}

fn check_zone_losses(founders: &[u32], target: &[u32]) {
    for zone in 0..3 {
        check_each_step(&Change {
            config: || SimulationConfig::new(&[NODE_COUNT as _], 0.0),
            founders: founders.iter().copied().map(NodeId).collect(),
            target: target.iter().copied().map(NodeId).collect(),
            lost_nodes: list_zone_nodes(zone),
        });
    }
}

#[derive(Debug, Clone, Copy)]
enum Loss {
    /// The domain is down until the shard has committed again, and returns with empty disks.
    Destruction,
    /// The domain restarts at once, with disks from before the change.
    Rollback,
}

fn check_each_step(change: &Change) {
    for loss in [Loss::Destruction, Loss::Rollback] {
        let step_count = (0..).take_while(|&step_count| check_loss_after(change, step_count, loss)).count();
        assert!(step_count >= 8, "the change had only {step_count} steps");
    }
}

/// Injects `loss` after `step_count` changes of any replica's role or membership. Returns whether the membership change
/// was still under way.
fn check_loss_after(change: &Change, step_count: usize, loss: Loss) -> bool {
    let mut scenario = Scenario::start(|setup| {
        (setup.config, setup.founders) = ((change.config)(), change.founders.clone())
    });
    let images: Vec<_> =
        change.lost_nodes.iter().map(|&node| scenario.simulation.take_disk_image(node)).collect();
    scenario.commit_increments(3);
    let (shard, nodes) = (scenario.shard, scenario.simulation.list_nodes());
    let list_states = |simulation: &Simulation| -> Vec<_> {
        let statuses = nodes.iter().filter_map(|&node| simulation.get_status(shard, node));
        statuses
            .map(|status| {
                (status.role, status.members.len(), status.previous_voters.len(), status.voters.clone())
            })
            .collect()
    };
    scenario.simulation.set_members(shard, change.target.clone());
    let gateway = *nodes.iter().rfind(|node| !change.lost_nodes.contains(node)).unwrap();
    let mut increments = Vec::new();
    for _ in 0..step_count {
        increments.push(scenario.build_increment());
        scenario.send_operation(gateway, increments.last().unwrap(), SECOND);
        let states = list_states(&scenario.simulation);
        scenario.simulation.wait_until("a replica changes", |simulation| list_states(simulation) != states);
    }
    let states = list_states(&scenario.simulation);

    for (&node, image) in change.lost_nodes.iter().zip(images) {
        match loss {
            Loss::Destruction => scenario.simulation.erase_disk(node),
            Loss::Rollback => {
                scenario.simulation.roll_back_disk(node, image, RollbackScope::Directory);
                scenario.simulation.start_node(node);
            }
        }
    }
    scenario.simulation.run_for(3 * SECOND);
    assert!(
        scenario.simulation.find_leader(shard).is_some(),
        "no leader after {loss:?} of {:?} at step {step_count}: {states:?}",
        change.lost_nodes
    );
    increments.push(scenario.build_increment());
    for increment in &increments {
        expect_commit(scenario.call_operation(gateway, increment));
    }
    scenario.simulation.end_faults();
    scenario.simulation.wait_until_settled();
    assert_eq!(scenario.read_gold(), 3 + increments.len() as i64);
    scenario.finish();
    states.iter().any(|(_, _, previous_voter_count, voters)| {
        *previous_voter_count > 0 || BTreeSet::from_iter(voters) != BTreeSet::from_iter(&change.target)
    })
}

#[test]
fn replacement_of_the_leader_survives_the_loss_of_any_zone() {
    check_zone_losses(&[0, 1, 2], &[3, 1, 2]);
}

#[test]
fn replacement_of_a_follower_survives_the_loss_of_any_zone() {
    check_zone_losses(&[0, 1, 2], &[0, 1, 5]);
}

#[test]
fn replacement_of_all_voters_survives_the_loss_of_any_zone() {
    check_zone_losses(&[0, 1, 2], &[5, 3, 4]);
}

#[test]
fn replacement_of_one_of_five_voters_survives_the_loss_of_any_zone() {
    check_zone_losses(&[0, 1, 2, 3, 4], &[6, 1, 2, 3, 4]);
}

#[test]
fn growth_to_five_voters_survives_the_loss_of_any_zone() {
    check_zone_losses(&[0, 1, 2], &[0, 1, 2, 3, 4]);
}

#[test]
fn reduction_to_three_voters_survives_the_loss_of_any_zone() {
    check_zone_losses(&[0, 1, 2, 3, 4], &[0, 1, 2]);
}

#[test]
fn replacement_in_the_home_region_survives_the_loss_of_any_region() {
    let get_node = |region, index| NodeId::new(RegionId(region), index);
    for region in 0..3 {
        check_each_step(&Change {
            config: || SimulationConfig::new(&[5, 1, 1], 80.0),
            founders: vec![A, get_node(1, 0), get_node(2, 0)],
            target: vec![B, get_node(1, 0), get_node(2, 0)],
            lost_nodes: (0..if region == 0 { 5 } else { 1 }).map(|index| get_node(region, index)).collect(),
        });
    }
}

/// `GATEWAY` replaces `A` in its zone. As voters beside `B`, the two would commit without another zone.
#[test]
fn replacement_during_an_outage_of_another_zone_commits_in_two_zones() {
    let mut scenario = Scenario::start(|_| {});
    scenario.simulation.cut_power(C);
    scenario.wait_for_status(A, |status| status.voters == [A, B]);
    scenario.simulation.set_members(scenario.shard, vec![GATEWAY, B, C]);
    scenario.simulation.run_for(5 * SECOND);
    scenario.commit_increments(1);

    scenario.simulation.partition_nodes(&[B], LinkFault::Drop);
    let increment = scenario.build_increment();
    expect_unknown(scenario.call_operation(A, &increment));
    scenario.finish();
}

#[test]
fn returned_member_votes_again_while_a_replacement_is_unreachable() {
    let mut scenario = Scenario::start(|_| {});
    [C, GATEWAY].into_iter().for_each(|node| scenario.simulation.cut_power(node));
    scenario.wait_for_status(A, |status| status.voters == [A, B]);
    scenario.simulation.set_members(scenario.shard, vec![GATEWAY, B, C]);
    scenario.simulation.wait_until("SetMembers is acknowledged", Simulation::are_members_acknowledged);
    scenario.simulation.start_node(C);
    scenario.wait_for_status(A, |status| status.voters == [A, B, C]);
    scenario.commit_increments(1);
    scenario.finish();
}

#[test]
fn sole_voter_gains_a_second_while_the_third_is_unreachable() {
    let mut scenario = Scenario::start(|setup| setup.founders = vec![A]);
    scenario.simulation.cut_power(C);
    scenario.simulation.set_members(scenario.shard, vec![A, B, C]);
    scenario.wait_for_status(A, |status| status.voters == [A, B]);
    scenario.commit_increments(1);
    scenario.finish();
}
