//! Membership changes under faults, and the operator's override of the restart rule.

use kuroshio_proto::{Consistency, Operation, ShardOperation};
use kuroshio_replica::Role;
use kuroshio_sim::LinkFault;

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
    let mut scenario = Scenario::start(|setup| setup.founders = vec![A, B]);
    scenario.commit_increments(5);
    scenario.simulation.set_members(scenario.shard, vec![A, B, C]);
    scenario
        .wait_for_status(A, |status| status.members.contains(&C) && status.commit_index == status.last_index);
    scenario.simulation.cut_power(B);
    scenario
        .wait_for_status(A, |status| status.voters.contains(&C) && status.commit_index == status.last_index);

    scenario.simulation.erase_disk(A);
    scenario.simulation.end_faults();
    scenario.simulation.wait_until_settled();
    assert_eq!(scenario.read_gold(), 5);
    scenario.finish();
}
