//! Messages that occupy a link between regions for longer than any timeout cross it once, and lost ones are sent again in time.

use std::time::Duration;

use futures::future::join_all;
use kuroshio_proto::*;
use kuroshio_sim::{LinkFault, Simulation, SimulationConfig};

use crate::scenario::*;

const REMOTE_NODES: [NodeId; 3] =
    [NodeId::new(RegionId(1), 0), NodeId::new(RegionId(1), 1), NodeId::new(RegionId(1), 2)];
/// The size of the values of `build_large_commit`.
const BUNDLE_BYTES: u64 = 960_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

fn start_two_regions(adjust_setup: impl FnOnce(&mut Setup)) -> Scenario {
    Scenario::start(|setup| {
        setup.config = SimulationConfig::new(&[5, 3], 150.0);
        adjust_setup(setup);
    })
}

/// Limits the links from `nodes`, so that `BUNDLE_BYTES` take `transfer_s`.
fn limit_links(scenario: &mut Scenario, nodes: &[NodeId], transfer_s: u64) {
    nodes.iter().for_each(|&node| scenario.simulation.set_link_rate(node, Some(BUNDLE_BYTES / transfer_s)));
}

fn build_large_commit(scenario: &mut Scenario) -> Operation {
    let value = Value::Bytes(vec![7; BUNDLE_BYTES as usize / 16].into());
    let mutations =
        (0..16u32).map(|index| Mutation::Set { key: key![index], value: value.clone(), expiry: None });
    scenario.build_commit(Vec::new(), mutations.collect())
}

fn commit_large_bundle(scenario: &mut Scenario) {
    let operation = build_large_commit(scenario);
    expect_commit(scenario.call_operation(A, &operation));
}

/// Performs one attempt, with no deadline but that of the router.
fn call_remote_gateway(scenario: &mut Scenario, operation: Operation) -> OperationResult {
    let gateway = scenario.simulation.get_handle().connect_gateway(REMOTE_NODES[0]);
    let route = scenario.client.get_route();
    scenario
        .simulation
        .block_on(async move { gateway.call_operation(route, &operation, REQUEST_TIMEOUT).await })
}

fn get_time_ms(scenario: &Scenario) -> u64 {
    scenario.simulation.get_handle().get_wall_ms()
}

#[test]
fn each_feed_page_takes_the_time_of_one_transfer() {
    for transfer_s in [5, 25] {
        let mut scenario = start_two_regions(|_| {});
        commit_large_bundle(&mut scenario);
        limit_links(&mut scenario, &[A, B, C], transfer_s);
        for _ in 0..4 {
            let start_ms = get_time_ms(&scenario);
            assert_eq!(
                expect_page(call_remote_gateway(&mut scenario, build_changes(0, 10, 0))).events.len(),
                1
            );
            let duration_ms = get_time_ms(&scenario) - start_ms;
            assert!(duration_ms < 1_000 * transfer_s + 500, "duration_ms is {duration_ms}");
        }
        scenario.finish();
    }
}

#[test]
fn request_fails_over_when_the_peer_stops_during_a_transfer() {
    for (is_commit, max_duration_ms) in [(true, 1_500), (false, 3_600)] {
        let mut scenario = start_two_regions(|_| {});
        commit_large_bundle(&mut scenario);
        limit_links(&mut scenario, &[A, REMOTE_NODES[0]], 8);
        let operation = if is_commit { build_large_commit(&mut scenario) } else { build_changes(0, 10, 0) };
        let task = scenario.send_operation(REMOTE_NODES[0], &operation, REQUEST_TIMEOUT);
        scenario.simulation.run_for(2 * SECOND);
        scenario.simulation.pause_node(A, false);
        scenario.simulation.set_link_rate(REMOTE_NODES[0], None);
        let start_ms = get_time_ms(&scenario);
        scenario.simulation.wait_for_task(task).unwrap();
        let duration_ms = get_time_ms(&scenario) - start_ms;
        assert!(duration_ms < max_duration_ms, "duration_ms is {duration_ms} with is_commit {is_commit}");
        scenario.finish();
    }
}

#[test]
fn each_remote_commit_takes_the_time_of_one_transfer() {
    for transfer_s in [6, 25] {
        let mut scenario = start_two_regions(|_| {});
        // Only this attempt enters the history.
        let operation = build_large_commit(&mut scenario);
        let expected_commit = expect_commit(scenario.call_operation(A, &operation));
        limit_links(&mut scenario, &REMOTE_NODES, transfer_s);
        for _ in 0..4 {
            let start_ms = get_time_ms(&scenario);
            assert_eq!(expect_commit(call_remote_gateway(&mut scenario, operation.clone())), expected_commit);
            let duration_ms = get_time_ms(&scenario) - start_ms;
            assert!(duration_ms < 1_000 * transfer_s + 500, "duration_ms is {duration_ms}");
        }
        scenario.finish();
    }
}

#[test]
fn move_completes_although_each_chunk_takes_longer_than_the_timeout_of_a_step() {
    let mut target = None;
    let mut scenario =
        start_two_regions(|setup| target = Some(setup.config.add_shard(REMOTE_NODES.to_vec())));
    commit_large_bundle(&mut scenario);
    limit_links(&mut scenario, &[A], 40);
    let start_ms = get_time_ms(&scenario);
    let task =
        scenario.simulation.spawn_task(None, scenario.client.clone().move_database(1, target.unwrap()));
    // The values are transferred as rows and in the feed.
    scenario.simulation.run_for(80 * SECOND);
    assert!(scenario.simulation.wait_for_task(task), "the move was aborted");
    let duration_ms = get_time_ms(&scenario) - start_ms;
    assert!(duration_ms < 85_000, "duration_ms is {duration_ms}");
    scenario.finish();
}

#[test]
fn each_entry_takes_the_time_of_one_transfer_although_smaller_ones_overtake_it() {
    for small_commit_count in [0, 5] {
        let mut scenario =
            start_two_regions(|setup| setup.founders = vec![A, REMOTE_NODES[0], REMOTE_NODES[1]]);
        limit_links(&mut scenario, &[A], 2);
        for _ in 0..6 {
            let (operation, start_ms) = (build_large_commit(&mut scenario), get_time_ms(&scenario));
            let mut tasks = vec![scenario.send_operation(A, &operation, REQUEST_TIMEOUT)];
            for _ in 0..small_commit_count {
                scenario.simulation.run_for(100 * MILLISECOND);
                let operation = scenario.build_increment();
                tasks.push(scenario.send_operation(A, &operation, REQUEST_TIMEOUT));
            }
            for task in tasks {
                expect_commit(scenario.simulation.wait_for_task(task));
            }
            let duration_ms = get_time_ms(&scenario) - start_ms;
            assert!(duration_ms < 2_600, "duration_ms is {duration_ms}");
        }
        scenario.finish();
    }
}

#[test]
fn snapshot_sends_each_chunk_once_although_one_takes_longer_than_the_abandon_timeout() {
    let mut scenario = start_two_regions(Setup::shorten_log);
    commit_large_bundle(&mut scenario);
    scenario.simulation.run_for(2 * SECOND);
    limit_links(&mut scenario, &[A, B, C], 25);
    scenario.simulation.set_members(scenario.shard, vec![A, B, C, REMOTE_NODES[0]]);
    scenario.simulation.run_for(55 * SECOND);
    let metrics = scenario.get_metrics(REMOTE_NODES[0]);
    assert_eq!((scenario.get_metrics(A).sent_snapshot_count, metrics.installed_snapshot_count), (1, 1));
    let sent_bytes: u64 = [A, B, C].map(|node| scenario.get_metrics(node).sent_snapshot_bytes).iter().sum();
    assert_eq!(sent_bytes, metrics.received_snapshot_bytes);
    scenario.finish();
}

/// An open bug: see `journal/bugs/open/transfer-outlasts-request-timeout.md`.
#[test]
#[should_panic(expected = "the reply was late")]
fn commit_gets_a_reply_within_the_request_timeout_during_its_transfer() {
    let mut scenario = start_two_regions(|_| {});
    limit_links(&mut scenario, &REMOTE_NODES, 25);
    let (operation, start_ms) = (build_large_commit(&mut scenario), get_time_ms(&scenario));
    let result = call_remote_gateway(&mut scenario, operation);
    let duration_ms = get_time_ms(&scenario) - start_ms;
    assert!(duration_ms < 10_500, "the reply was late: {result:?} after duration_ms {duration_ms}");
}

/// Sends `operations` through one remote gateway at once, and returns the number of those that fail.
fn count_failures_of_burst(
    scenario: &mut Scenario,
    operations: Vec<Operation>,
    inject_fault: impl FnOnce(&mut Simulation),
) -> usize {
    let (gateway, route) =
        (scenario.simulation.get_handle().connect_gateway(REMOTE_NODES[0]), scenario.client.get_route());
    let task = scenario.simulation.spawn_task(None, async move {
        let calls =
            operations.iter().map(|operation| gateway.call_operation(route, operation, REQUEST_TIMEOUT));
        join_all(calls).await.iter().filter(|result| result.is_err()).count()
    });
    inject_fault(&mut scenario.simulation);
    scenario.simulation.wait_for_task(task)
}

#[test]
fn burst_whose_results_overflow_a_short_queue_is_only_delayed() {
    let mut scenario = start_two_regions(|_| {});
    let value = Value::Bytes(vec![7; 500].into());
    scenario.commit_mutations(vec![Mutation::Set { key: key!["gold"], value, expiry: None }]);
    for node in [A, B, C, GATEWAY, SPARE] {
        scenario.simulation.set_link_queue(node, 12_500_000, 100 * MILLISECOND);
    }
    let reads = vec![build_gold_read(Consistency::Strong); 15_000];
    assert_eq!(count_failures_of_burst(&mut scenario, reads, |_| {}), 0);
    let metrics = scenario.simulation.get_router_metrics(REMOTE_NODES[0]);
    assert!((1_000..30_000).contains(&metrics.retransmitted_count), "{metrics:?}");
    scenario.finish();
}

#[test]
fn burst_that_a_brief_outage_loses_is_only_delayed() {
    let mut scenario = start_two_regions(|_| {});
    scenario.commit_increments(1);
    scenario.simulation.partition_nodes(&REMOTE_NODES, LinkFault::Drop);
    let reads = vec![build_gold_read(Consistency::Strong); 15_000];
    let failure_count = count_failures_of_burst(&mut scenario, reads, |simulation| {
        simulation.run_for(100 * MILLISECOND);
        simulation.heal_network();
    });
    assert_eq!(failure_count, 0);
    let metrics = scenario.simulation.get_router_metrics(REMOTE_NODES[0]);
    // The rest of the burst waits for credits.
    assert!((4_096..5_000).contains(&metrics.retransmitted_count), "{metrics:?}");
    scenario.finish();
}
