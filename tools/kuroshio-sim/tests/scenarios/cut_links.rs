//! Restarts and repairs beside one link that stays cut.

use kuroshio_catalog::Survive;
use kuroshio_proto::{Mutation, RegionId, ShardId, Value, key};
use kuroshio_replica::Role;
use kuroshio_sim::LinkFault;

use crate::repairs::start_placed_cluster;
use crate::scenario::*;

/// Returns a shard whose leader A has removed B beyond a cut. C reaches B, which would need 8 s to catch up.
fn cut_member_with_backlog() -> Scenario {
    let mut scenario = Scenario::start(|_| {});
    scenario.simulation.disrupt_links(&[A], &[B], LinkFault::Drop);
    scenario.simulation.disrupt_links(&[B], &[A], LinkFault::Drop);
    scenario.wait_for_status(A, |status| !status.members.contains(&B));
    for _ in 0..16 {
        let value = Value::Bytes(vec![0; 50_000].into());
        scenario.commit_mutations(vec![Mutation::Set { key: key!["document"], value, expiry: None }]);
    }
    scenario.simulation.set_link_rate(C, Some(100_000));
    scenario
}

fn assert_commit_after_restart(mut scenario: Scenario) {
    scenario.simulation.kill_node(A);
    scenario.simulation.start_node(A);
    scenario.commit_increments(1);
    scenario.finish();
}

#[test]
fn next_leader_adds_no_learner_beside_a_stopping_voter() {
    let mut scenario = cut_member_with_backlog();
    scenario.simulation.begin_handover(A);
    scenario.wait_for_status(C, |status| status.role == Role::Leader);
    scenario.simulation.run_for(SECOND);
    assert_eq!(scenario.get_status(C).members, [A, C]);
    assert_commit_after_restart(scenario);
}

/// Returns a shard whose voters are A and C, while C sends its backlog to the learner B.
fn add_learner_beyond_cut() -> Scenario {
    let mut scenario = cut_member_with_backlog();
    scenario.simulation.transfer_leadership(scenario.shard, C);
    scenario.wait_for_status(A, |status| status.members.contains(&B));
    scenario.simulation.run_for(100 * MILLISECOND);
    assert_eq!(scenario.get_status(C).voters, [A, C]);
    scenario
}

#[test]
fn recovery_reaches_a_learner_beyond_the_cut_through_a_relay() {
    assert_commit_after_restart(add_learner_beyond_cut());
}

#[test]
fn controller_assigns_no_replica_beyond_a_cut_between_regions() {
    let mut simulation = start_placed_cluster(&[3, 3, 3], 5_000);
    let shard = simulation.create_database("game", RegionId(1), Survive::Region).get_route().shard;
    let topology = simulation.wait_until_placed();
    let sides = [0, 1].map(|region| simulation.list_region_nodes(RegionId(region)));
    simulation.disrupt_links(&sides[0], &sides[1], LinkFault::Drop);
    simulation.disrupt_links(&sides[1], &sides[0], LinkFault::Drop);
    simulation.run_for(60 * SECOND);
    for shard in [ShardId::CATALOG, shard] {
        let leader = simulation.find_leader(shard).unwrap();
        assert_eq!(simulation.get_status(shard, leader).unwrap().voters.len(), 2);
        let record = &simulation.get_catalog(leader).unwrap().get_topology().shards[&shard];
        assert_eq!(record, &topology.shards[&shard]);
    }
    simulation.heal_network();
    simulation.wait_until_placed();
}
