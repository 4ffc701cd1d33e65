//! Slow nodes over minutes. The random runs of `slow_leader.rs` cover the first seconds.

use kuroshio_catalog::get_control_shard;
use kuroshio_proto::{Mutation, NodeId, Value, key};
use kuroshio_sim::{LinkFault, Simulation};

use crate::repairs::{HOME, start_placed_cluster};
use crate::scenario::*;

fn delay_sends(simulation: &mut Simulation, node: NodeId) {
    simulation.disrupt_links(&[node], &simulation.list_nodes(), LinkFault::Delay(60 * MILLISECOND));
}

#[test]
fn controller_returns_a_leadership_only_after_the_node_has_been_fast_for_10_s() {
    let (mut simulation, shard) = (start_placed_cluster(&[3], 10_000), get_control_shard(HOME));
    simulation.run_for(30 * SECOND);
    let leader = simulation.find_leader(shard).unwrap();
    let is_leader = |simulation: &Simulation| simulation.find_leader(shard) == Some(leader);
    delay_sends(&mut simulation, leader);
    simulation.run_for(3 * SECOND);
    assert!(!simulation.run_until(60 * SECOND, is_leader));
    simulation.heal_network();
    assert!(!simulation.run_until(10 * SECOND, is_leader));
    assert!(simulation.run_until(20 * SECOND, is_leader));
}

#[test]
fn slowness_that_follows_the_leadership_causes_one_transfer() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(1);
    let term = scenario.get_status(A).term;
    for _ in 0..1_200 {
        let simulation = &mut scenario.simulation;
        simulation.heal_network();
        simulation.find_leader(scenario.shard).inspect(|&leader| delay_sends(simulation, leader));
        simulation.run_for(100 * MILLISECOND);
    }
    assert_eq!(scenario.get_status(A).term, term + 1);
    scenario.finish();
}

#[test]
fn leader_leaves_once_its_delay_is_twice_that_which_followed_the_leadership() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(1);
    let (term, simulation) = (scenario.get_status(A).term, &mut scenario.simulation);
    delay_sends(simulation, A);
    assert!(simulation.run_until(3 * SECOND, |simulation| simulation.find_leader(scenario.shard) == Some(B)));
    simulation.heal_network();
    for (delay_ms, transfer_count) in [(40, 1), (70, 1), (100, 2)] {
        let (simulation, fault) = (&mut scenario.simulation, LinkFault::Delay(delay_ms * MILLISECOND));
        simulation.heal_network();
        simulation.disrupt_links(&[B], &simulation.list_nodes(), fault);
        simulation.run_for(7 * SECOND);
        assert_eq!(scenario.get_status(A).term, term + transfer_count, "delay_ms is {delay_ms}");
    }
    scenario.finish();
}

#[test]
fn slow_follower_does_not_succeed_a_killed_leader() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(1);
    delay_sends(&mut scenario.simulation, B);
    scenario.simulation.run_for(3 * SECOND);
    // Without the delay, its pre-vote would be the first to arrive.
    scenario.simulation.heal_network();
    let term = scenario.get_status(A).term;
    scenario.simulation.kill_node(A);
    assert_eq!(scenario.wait_for_leader_after(term), C);
    scenario.finish();
}

#[test]
fn single_pauses_of_a_node_cause_no_transfer() {
    let mut scenario = Scenario::start(|_| {});
    scenario.start_load();
    let term = scenario.get_status(A).term;
    for _ in 0..15 {
        scenario.simulation.pause_intermittently(A, 100 * MILLISECOND, 100 * MILLISECOND);
        scenario.simulation.run_for(SECOND);
    }
    assert_eq!(scenario.get_status(A).term, term);
    scenario.finish();
}

/// Shows journal/bugs/open/leader-stays-on-slow-node.md.
#[test]
#[should_panic(expected = "the slow node still leads")]
fn leader_leaves_a_node_that_is_slow_from_the_start_of_its_leadership() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(1);
    let (shard, simulation) = (scenario.shard, &mut scenario.simulation);
    delay_sends(simulation, A);
    assert!(simulation.run_until(3 * SECOND, |simulation| simulation.find_leader(shard) == Some(B)));
    simulation.heal_network();
    delay_sends(simulation, B);
    simulation.run_for(8 * SECOND);
    assert_ne!(simulation.find_leader(shard), Some(B), "the slow node still leads");
}

/// Shows journal/bugs/open/leader-stays-on-slow-node.md.
#[test]
#[should_panic(expected = "the slow node still leads")]
fn leader_leaves_a_slow_node_while_most_nodes_are_slow() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(1);
    let (shard, simulation) = (scenario.shard, &mut scenario.simulation);
    for node in simulation.list_nodes().into_iter().filter(|&node| node != C) {
        delay_sends(simulation, node);
    }
    simulation.run_for(30 * SECOND);
    assert_eq!(simulation.find_leader(shard), Some(C), "the slow node still leads");
}

/// Commits 2.5 MB per second for `duration_s`, without waiting for the results.
fn write_busy_load(scenario: &mut Scenario, duration_s: u32) {
    for _ in 0..40 * duration_s {
        let value = Value::Bytes(vec![7; 60_000].into());
        let commit =
            scenario.build_commit(Vec::new(), vec![Mutation::Set { key: key!["row"], value, expiry: None }]);
        scenario.send_operation(SPARE, &commit, 5 * SECOND);
        scenario.simulation.run_for(25 * MILLISECOND);
    }
}

#[test]
fn busy_shard_keeps_its_leader_through_a_short_pause_and_replaces_a_stopped_one() {
    let mut scenario = Scenario::start(|setup| setup.config.log.segment_bytes = 1 << 20);
    let term = scenario.get_status(A).term;
    write_busy_load(&mut scenario, 3);
    scenario.simulation.pause_node(A, false);
    scenario.simulation.run_for(400 * MILLISECOND);
    assert_eq!(scenario.get_status(B).term, term);
    let start_us = scenario.simulation.get_time_us() - 400_000;
    scenario.commit_increments(1);
    let gap_us = scenario.simulation.get_time_us() - start_us;
    assert!(gap_us < 700_000, "gap_us is {gap_us}");
    scenario.finish();
}

#[test]
fn busy_shard_leaves_a_slow_node_late_and_not_for_a_smaller_one() {
    for (core_count, transfer_count) in [(1, 1), (4, 0)] {
        let mut scenario = Scenario::start(|Setup { config, .. }| {
            (config.spec.nodes[0].core_count, config.log.segment_bytes) = (core_count, 1 << 20);
        });
        let term = scenario.get_status(A).term;
        write_busy_load(&mut scenario, 2);
        delay_sends(&mut scenario.simulation, A);
        write_busy_load(&mut scenario, 4);
        assert_eq!(scenario.get_status(B).term, term);
        write_busy_load(&mut scenario, 8);
        assert_eq!(scenario.get_status(B).term, term + transfer_count, "core_count is {core_count}");
        scenario.finish();
    }
}
