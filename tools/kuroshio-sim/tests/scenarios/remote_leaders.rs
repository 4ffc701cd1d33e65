//! The timeouts of a shard that spans regions.

use std::time::Duration;

use kuroshio_proto::{NodeId, RegionId};
use kuroshio_replica::Role;
use kuroshio_sim::SimulationConfig;

use crate::scenario::*;

const FOLLOWERS: [NodeId; 2] = [NodeId::new(RegionId(1), 0), NodeId::new(RegionId(2), 0)];

/// Returns a busy shard in three regions, whose leaders have paused for each of `pauses_ms`.
fn start_after_pauses(rtt_ms: u32, pauses_ms: &[u32]) -> Scenario {
    let mut scenario = Scenario::start(|setup| {
        setup.config = SimulationConfig::new(&[5, 1, 1], rtt_ms.into());
        setup.founders = [&[A][..], &FOLLOWERS].concat();
    });
    scenario.start_load();
    scenario.simulation.run_for(SECOND);
    for &pause_ms in pauses_ms {
        let leader = scenario.simulation.find_leader(scenario.shard).unwrap();
        silence_node(&mut scenario, leader, rtt_ms, pause_ms * MILLISECOND);
        scenario.simulation.resume_node(leader);
        scenario.simulation.run_for(SECOND);
        scenario.wait_for_leader_after(0);
    }
    scenario
}

/// Pauses `node`, and runs for `duration`. Like the transport, it reports a stall 200 ms and a round trip after a replica
/// has sent three messages.
fn silence_node(scenario: &mut Scenario, node: NodeId, rtt_ms: u32, duration: Duration) {
    scenario.simulation.pause_node(node, false);
    let voters = [A].into_iter().chain(FOLLOWERS).filter(|&voter| voter != node);
    let mut counts =
        Vec::from_iter(voters.map(|voter| (voter, scenario.get_metrics(voter).sent_message_count)));
    for elapsed_ms in 1..=duration.as_millis() as u32 {
        scenario.simulation.run_for(MILLISECOND);
        let senders = counts
            .extract_if(.., |(voter, count)| scenario.get_metrics(*voter).sent_message_count >= *count + 3);
        let delay = (rtt_ms + 200) * MILLISECOND;
        for (voter, _) in Vec::from_iter(senders) {
            if elapsed_ms * MILLISECOND + delay <= duration {
                scenario
                    .simulation
                    .schedule_action(delay, move |simulation| simulation.report_disconnect(voter, node));
            }
        }
    }
}

#[test]
fn saturation_at_most_doubles_the_failover_time_across_regions() {
    let has_new_commit = |pauses_ms: &[u32], timeout_ms: u32| {
        let mut scenario = start_after_pauses(70, pauses_ms);
        let leader = scenario.simulation.find_leader(scenario.shard).unwrap();
        let voters = Vec::from_iter([A].into_iter().chain(FOLLOWERS).filter(|&voter| voter != leader));
        let count_bundles = |scenario: &Scenario| -> u64 {
            voters
                .iter()
                .map(|&voter| scenario.get_metrics(voter).sum_pipeline_metrics().durable_bundle_count)
                .sum()
        };
        let bundle_count = count_bundles(&scenario);
        silence_node(&mut scenario, leader, 70, timeout_ms * MILLISECOND);
        count_bundles(&scenario) > bundle_count
    };
    let normal_ms = (400..).step_by(50).find(|&timeout_ms| has_new_commit(&[], timeout_ms)).unwrap();
    assert!(
        has_new_commit(&[900; 5], 2 * normal_ms),
        "the saturation more than doubled the failover of {normal_ms} ms"
    );
}

#[test]
fn repeated_pauses_of_a_remote_leader_stop_causing_elections() {
    let scenario = start_after_pauses(70, &[900; 30]);
    let term = scenario.get_status(A).term;
    assert!(term <= start_after_pauses(70, &[]).get_status(A).term + 3, "the term is {term}");
}

#[test]
fn long_pauses_delay_the_next_election_by_at_most_a_second() {
    let mut scenario = start_after_pauses(40, &[700, 1_500, 1_500, 2_500, 2_500]);
    let leader = scenario.simulation.find_leader(scenario.shard).unwrap();
    let term = scenario.get_status(leader).term;
    silence_node(&mut scenario, leader, 40, 1_400 * MILLISECOND);
    let mut statuses = [A].into_iter().chain(FOLLOWERS).map(|voter| scenario.get_status(voter));
    assert!(statuses.any(|status| status.role == Role::Leader && status.term > term));
    scenario.finish();
}

#[test]
fn dead_leader_is_removed_within_5_seconds_after_its_pauses() {
    let mut scenario = start_after_pauses(150, &[400, 800, 1_600, 3_200]);
    let leader = scenario.simulation.find_leader(scenario.shard).unwrap();
    silence_node(&mut scenario, leader, 150, 5 * SECOND);
    for voter in [A].into_iter().chain(FOLLOWERS).filter(|&voter| voter != leader) {
        assert!(!scenario.get_status(voter).members.contains(&leader));
    }
    scenario.finish();
}
