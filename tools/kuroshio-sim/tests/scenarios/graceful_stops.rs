//! Graceful stops of a whole shard, and of a node that is joining one.

use std::time::Duration;

use kuroshio_proto::NodeId;
use kuroshio_sim::RollbackScope;

use crate::restarts::assert_unavailable;
use crate::scenario::*;

const ROLLBACK_SCOPES: [RollbackScope; 3] =
    [RollbackScope::Directory, RollbackScope::DataDisk, RollbackScope::Log];

fn complete_handovers(scenario: &mut Scenario, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| scenario.simulation.begin_handover(node));
    nodes.iter().for_each(|&node| scenario.wait_for_status(node, |status| status.can_stop));
}

fn stop_nodes(scenario: &mut Scenario, nodes: &[NodeId]) {
    complete_handovers(scenario, nodes);
    nodes.iter().for_each(|&node| scenario.simulation.kill_node(node));
}

fn resume_nodes(scenario: &mut Scenario, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| scenario.simulation.start_node(node));
    nodes.iter().for_each(|&node| scenario.wait_for_status(node, |status| status.is_ready));
}

/// Asserts that A and B wait for C, and that the shard then has its 5 commits.
fn assert_waits_for_third_voter(mut scenario: Scenario) {
    [A, B].into_iter().for_each(|node| scenario.simulation.start_node(node));
    assert_unavailable(&mut scenario);
    assert_eq!(scenario.get_status(B).waiting_for, [C]);
    resume_nodes(&mut scenario, &[C]);
    assert_eq!(scenario.read_gold(), 5);
    scenario.finish();
}

#[test]
fn image_from_before_a_graceful_stop_waits_for_every_voter() {
    for scope in ROLLBACK_SCOPES {
        let mut scenario = Scenario::start(|_| {});
        let image = scenario.simulation.take_disk_image(B);
        scenario.commit_increments(5);
        stop_nodes(&mut scenario, &[A, B, C]);
        scenario.simulation.roll_back_disk(B, image, scope);
        assert_waits_for_third_voter(scenario);
    }
}

#[test]
fn image_from_a_graceful_stop_waits_for_every_voter_once_its_node_has_run() {
    for scope in ROLLBACK_SCOPES {
        let mut scenario = Scenario::start(|_| {});
        stop_nodes(&mut scenario, &[A, B, C]);
        let image = scenario.simulation.take_disk_image(B);
        resume_nodes(&mut scenario, &[A, B, C]);
        scenario.commit_increments(5);
        stop_nodes(&mut scenario, &[A, B, C]);
        scenario.simulation.roll_back_disk(B, image, scope);
        assert_waits_for_third_voter(scenario);
    }
}

#[test]
fn node_that_stops_at_any_step_of_its_promotion_does_not_wait_for_a_silent_member() {
    for delay_ms in (0..100).step_by(2) {
        for leader_stall in [Duration::ZERO, 400 * MILLISECOND] {
            println!("delay_ms {delay_ms}, leader_stall {leader_stall:?}");
            let mut scenario = Scenario::start(|_| {});
            scenario.simulation.set_members(scenario.shard, vec![A, C, GATEWAY]);
            let shard = scenario.shard;
            scenario.simulation.wait_until("the node accepts an invitation", |simulation| {
                simulation.get_metrics(shard, GATEWAY).is_some_and(|metrics| metrics.admission_count > 0)
            });
            scenario.simulation.pause_node(C, false);
            scenario.simulation.run_for(delay_ms * MILLISECOND);
            scenario.simulation.stall_log(A, leader_stall);
            complete_handovers(&mut scenario, &[GATEWAY]);
            // The replica runs until the gateway has closed its connections.
            scenario.simulation.run_for(500 * MILLISECOND);
            let voters = scenario.get_status(A).voters;
            assert!(!voters.contains(&GATEWAY) || !voters.contains(&C), "the voters are {voters:?}");
            scenario.simulation.kill_node(GATEWAY);
            scenario.simulation.start_node(GATEWAY);
            scenario.commit_increments(1);
            scenario.finish();
        }
    }
}
