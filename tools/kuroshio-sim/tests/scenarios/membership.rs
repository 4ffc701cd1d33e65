//! Membership changes under faults, and the operator's override of the restart rule.

use kuroshio_proto::{Consistency, DatabaseId, Operation, Route, ShardId, ShardOperation};
use kuroshio_replica::Role;
use kuroshio_sim::{LinkFault, RollbackScope, Simulation, SimulationConfig};

use crate::scenario::*;

#[test]
fn changes_on_an_isolated_and_on_a_new_leader_keep_one_history() {
    for step in 0..40 {
        let mut scenario = Scenario::start(|setup| setup.seed = step);
        scenario.start_load();
        let term = scenario.get_status(A).term;
        // With these two nodes the old leader would have a majority of its own.
        scenario.simulation.partition_nodes(&[A, GATEWAY, SPARE], LinkFault::Drop);
        let change =
            Operation::Shard(ShardOperation::SetMembers { revision: 1, nodes: vec![A, GATEWAY, SPARE] });
        let (handle, route) = (scenario.simulation.get_handle(), scenario.client.get_route());
        let isolated_change = scenario.simulation.spawn_task(None, async move {
            handle.call_operation(A, route, &change, 250 * MILLISECOND).await
        });

        let leader = scenario.wait_for_leader_after(term);
        expect_unknown(scenario.simulation.wait_for_task(isolated_change));
        scenario.simulation.heal_network();
        scenario.simulation.set_members(scenario.shard, vec![B, C, SPARE]);
        scenario.simulation.run_for(step as u32 * 3 * MILLISECOND);
        scenario.simulation.cut_power(leader);
        scenario.simulation.run_for(500 * MILLISECOND);
        scenario.finish();
    }
}

#[test]
fn restart_beside_a_dead_node_waits_for_it_until_the_operator_overrides() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(5);
    scenario.simulation.cut_power(C);
    scenario.simulation.kill_node(B);
    scenario.simulation.start_node(B);
    scenario.simulation.run_for(10 * SECOND);
    let status = scenario.get_status(B);
    assert_eq!((status.role, status.waiting_for), (Role::Recovering, vec![C]));
    expect_unknown(scenario.call_operation(SPARE, &build_gold_read(Consistency::Strong)));

    scenario.simulation.force_recovery(scenario.shard, B, vec![C]);
    scenario.commit_increments(1);
    assert_eq!(scenario.read_gold(), 6);
    scenario.finish();
}

#[test]
fn restarted_voter_finds_the_promotion_that_only_the_promoted_learner_holds() {
    for is_erased in [true, false] {
        let mut scenario = Scenario::start(|setup| setup.founders = vec![A, B]);
        let old_image = scenario.simulation.take_disk_image(A);
        scenario.simulation.set_members(scenario.shard, vec![A, B, C]);
        scenario.wait_for_status(A, |status| {
            status.members.contains(&C) && status.commit_index == status.last_index
        });
        scenario.simulation.cut_power(B);
        scenario.commit_increments(5);

        scenario.simulation.partition_nodes(&[C], LinkFault::Drop);
        match is_erased {
            true => scenario.simulation.erase_disk(A),
            false => scenario.simulation.roll_back_disk(A, old_image, RollbackScope::Directory),
        }
        [A, B].into_iter().for_each(|node| scenario.simulation.start_node(node));
        expect_unknown(scenario.call_operation(SPARE, &build_gold_read(Consistency::Strong)));
        assert!(scenario.get_status(B).waiting_for.contains(&C));

        scenario.simulation.heal_network();
        scenario.simulation.wait_until_settled();
        assert_eq!(scenario.read_gold(), 5);
        scenario.finish();
    }
}

#[test]
fn old_disk_does_not_lead_a_past_membership_of_which_it_was_the_sole_voter() {
    for scope in [RollbackScope::Directory, RollbackScope::Log] {
        let mut scenario = Scenario::start(|setup| setup.founders = vec![A, B]);
        let old_image = scenario.simulation.take_disk_image(A);
        scenario.change_members(&[A]);
        // The store is flushed with A as the sole voter.
        scenario.simulation.run_for(61 * SECOND);
        let sole_voter_image = scenario.simulation.take_disk_image(A);
        scenario.change_members(&[A, C, SPARE]);
        scenario.commit_increments(5);

        // B has left, and knows only the membership that removed it.
        scenario.simulation.partition_nodes(&[A, B], LinkFault::Drop);
        // A crash alone may keep later writes of the store.
        scenario.simulation.roll_back_disk(A, sole_voter_image, RollbackScope::Store);
        scenario.simulation.roll_back_disk(A, old_image, scope);
        scenario.simulation.start_node(A);
        expect_unknown(scenario.call_operation(A, &build_gold_read(Consistency::Strong)));
        assert_eq!(scenario.get_status(A).role, Role::Joining);
        scenario.finish();
    }
}

#[test]
fn isolated_replica_leaves_after_every_member_that_it_knew_has_left() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(5);
    scenario.simulation.partition_nodes(&[C], LinkFault::Drop);
    scenario.simulation.set_members(scenario.shard, vec![GATEWAY, SPARE]);
    scenario.simulation.run_for(10 * SECOND);
    let shard = scenario.shard;
    assert!([A, B].into_iter().all(|node| scenario.simulation.get_status(shard, node).is_none()));
    scenario.simulation.heal_network();
    scenario.simulation.wait_until("C leaves", |simulation| simulation.get_status(shard, C).is_none());
    scenario.finish();
}

#[test]
fn node_reaches_a_system_database_whose_members_it_does_not_know() {
    let mut config = SimulationConfig::new(&[4], 0.0);
    config.add_catalog(vec![A]);
    let mut simulation = Simulation::new(config, 0);
    simulation.partition_nodes(&[GATEWAY], LinkFault::Drop);
    // Unlike `set_members`, this tells no node that is not involved.
    let change = Operation::Shard(ShardOperation::SetMembers { revision: 1, nodes: vec![B] });
    let (handle, route) =
        (simulation.get_handle(), Route { shard: ShardId::CATALOG, database: DatabaseId::CATALOG });
    simulation.block_on(async move { handle.call_operation(A, route, &change, 3 * SECOND).await }).unwrap();
    simulation.wait_until("A leaves", |simulation| simulation.get_status(ShardId::CATALOG, A).is_none());

    simulation.heal_network();
    let catalog = simulation.get_catalog(GATEWAY).unwrap();
    simulation.wait_until("the node has a copy of the catalog", |_| catalog.is_ready());
}

#[test]
fn delayed_view_of_former_members_does_not_hide_the_shard_from_a_router() {
    let mut scenario = Scenario::start(|setup| setup.founders = vec![A]);
    scenario.commit_increments(1);
    // The gateway asks who leads, because its read has no answer. The reply names A as the only member.
    scenario.simulation.disrupt_links(&[A], &[GATEWAY], LinkFault::Hold);
    expect_unknown(scenario.call_operation(GATEWAY, &build_gold_read(Consistency::Strong)));
    scenario.change_members(&[B, C]);

    scenario.simulation.kill_node(GATEWAY);
    scenario.simulation.end_faults();
    scenario.simulation.run_for(SECOND);
    expect_read(scenario.call_operation(GATEWAY, &build_gold_read(Consistency::Strong)));
    scenario.finish();
}

/// Only `A` has the promotion and needs the learner's vote, but the learner has the only entry of a later term.
#[test]
fn learner_with_a_newer_log_votes_for_the_voter_that_holds_its_promotion() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(3);
    let (shard, term) = (scenario.shard, scenario.get_status(A).term);
    scenario.simulation.set_members(shard, vec![A, B, C, SPARE]);
    scenario.wait_for_status(A, |status| status.voters.len() == 4);
    scenario.simulation.partition_nodes(&[A], LinkFault::Drop);
    let leader = scenario.wait_for_leader_after(term);
    let follower = if leader == B { C } else { B };
    scenario.simulation.kill_node(follower);
    scenario.simulation.run_for(SECOND);
    let learner_status = scenario.get_status(SPARE);
    assert_eq!(
        (learner_status.voters.len(), learner_status.last_index),
        (3, scenario.get_status(leader).last_index)
    );
    scenario.simulation.erase_disk(leader);
    scenario.simulation.end_faults();
    scenario.simulation.wait_until_settled();
    assert_eq!(scenario.read_gold(), 3);
    scenario.finish();
}
