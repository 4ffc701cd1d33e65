//! Nodes whose CPU is saturated. Every node has one core, which is 10 times slower than nominal.

use std::ops::Range;
use std::time::Duration;

use kuroshio_proto::{
    Bundle, DatabaseId, DatabaseSettings, KeyRange, Mutation, Operation, RangeRead, ReadRequest,
    RequestError, RequestId, Route, Value, key,
};
use kuroshio_sim::{DatabaseClient, FixedRateLoad, FixedRateOptions, LoadStatistics, OperationKind};

use crate::scenario::*;

const CPU_SLOWDOWN: u64 = 10;

fn start_scenario() -> Scenario {
    start_seeded_scenario(0)
}

fn start_seeded_scenario(scenario_seed: u64) -> Scenario {
    Scenario::start(|Setup { config, seed, .. }| {
        (*seed, config.cpu_slowdown) = (scenario_seed, CPU_SLOWDOWN);
        (config.core_count, config.not_cached_probability, config.log.segment_bytes) = (1, 0.0, 1 << 20);
    })
}

fn build_options(kind: OperationKind, operations_per_s: u64, duration_s: u32) -> FixedRateOptions {
    FixedRateOptions {
        kind,
        operations_per_s,
        duration: duration_s * SECOND,
        gateways: vec![GATEWAY, SPARE],
        timeout: 5 * SECOND,
        max_attempt_count: 1,
    }
}

/// Returns the results of the operations that started within `seconds` after `start_us`.
fn compute_statistics(load: &FixedRateLoad, start_us: u64, seconds: Range<u64>) -> LoadStatistics {
    load.compute_statistics(start_us + seconds.start * 1_000_000..start_us + seconds.end * 1_000_000)
}

#[track_caller]
fn assert_recovery(before: &LoadStatistics, after: &LoadStatistics) {
    assert_eq!((after.refusal_count, after.error_count, after.retry_count), (0, 0, 0), "{after:?}");
    assert!(
        (1..=before.p99_success_us * 3 / 2).contains(&after.p99_success_us),
        "{before:?} became {after:?}"
    );
}

const OVERLOADS: [(OperationKind, u64); 2] = [(OperationKind::Commit, 30_000), (OperationKind::Scan, 2_000)];

/// Overloads a database for 3 s with clients that have no window, and checks that its neighbor loses no request. Returns the
/// neighbor's results and the successes of that database, without the first second.
fn run_overload(
    kind: OperationKind,
    operations_per_s: u64,
    gateway_slowdown: u64,
    timeout_s: u32,
    seed: u64,
) -> (LoadStatistics, u64) {
    let mut scenario = start_seeded_scenario(seed);
    [GATEWAY, SPARE]
        .into_iter()
        .for_each(|node| scenario.simulation.set_cpu_slowdown(node, gateway_slowdown));
    let (term, simulation) = (scenario.get_status(A).term, &mut scenario.simulation);
    let route = Route { shard: scenario.shard, database: DatabaseId(DatabaseId::FIRST_TENANT.0 + 1) };
    let neighbor = DatabaseClient::new(simulation, route, DatabaseSettings::default());
    simulation.block_on(neighbor.clone().create_database());
    let options = build_options(OperationKind::Commit, 500, 1);
    FixedRateLoad::start(simulation, scenario.client.clone(), Duration::ZERO, options)
        .wait_until_finished(simulation);

    let start_us = simulation.get_time_us();
    let options = build_options(OperationKind::Commit, 200, 8 + timeout_s);
    let neighbor_load = FixedRateLoad::start(simulation, neighbor.clone(), Duration::ZERO, options);
    let options =
        FixedRateOptions { timeout: timeout_s * SECOND, ..build_options(kind, operations_per_s, 3) };
    let overload = FixedRateLoad::start(simulation, scenario.client.clone(), 2 * SECOND, options);
    neighbor_load.wait_until_finished(simulation);
    overload.wait_until_finished(simulation);
    neighbor.check_history(simulation);

    let recovery_s = 6 + u64::from(timeout_s);
    let [before, during, after] = [0..2, 2..recovery_s, recovery_s..recovery_s + 2]
        .map(|seconds| compute_statistics(&neighbor_load, start_us, seconds));
    let excess = compute_statistics(&overload, start_us, 2..6);
    tracing::info!(?kind, ?before, ?during, ?after, ?excess);
    assert!(
        excess.refusal_count > 0 || excess.p99_success_us > 2_000_000,
        "{kind:?} caused no overload: {excess:?}"
    );
    assert!(during.refusal_count + during.error_count == 0, "isolation: beside {kind:?}, {during:?}");
    assert_recovery(&before, &after);
    assert_eq!(scenario.get_status(A).term, term, "{kind:?}");
    assert!(
        excess.max_failure_us < u64::from(timeout_s) * 1_000_000 + 100_000,
        "a failure of {kind:?} was late: {excess:?}"
    );
    assert!(
        excess.error_count == 0 || excess.error_count < excess.refusal_count / 2,
        "many calls of {kind:?} have an unknown effect: {excess:?}"
    );
    scenario.finish();
    (
        compute_statistics(&neighbor_load, start_us, 3..5),
        overload.count_completions(start_us + 3_000_000..start_us + 5_000_000),
    )
}

#[test]
fn overloaded_database_fails_no_request_of_its_neighbor_on_saturated_gateways() {
    assert_neighbor_is_isolated(1);
}

#[test]
fn backlog_of_5_seconds_fails_no_request_of_a_neighbor_on_saturated_gateways() {
    assert_neighbor_is_isolated(5);
}

fn assert_neighbor_is_isolated(timeout_s: u32) {
    for (kind, operations_per_s) in OVERLOADS {
        let (neighbor, _) = run_overload(kind, operations_per_s, CPU_SLOWDOWN, timeout_s, 0);
        assert!(neighbor.p99_success_us < 130_000, "beside {kind:?}: {neighbor:?}");
    }
}

#[test]
fn saturated_gateways_refuse_by_the_deadline_with_other_seeds() {
    let (kind, operations_per_s) = OVERLOADS[0];
    for seed in 1..8 {
        run_overload(kind, operations_per_s, CPU_SLOWDOWN, 1, seed);
    }
}

#[test]
fn overloaded_database_keeps_its_goodput() {
    // In two seconds, the leader can complete about 24,000 commits or 1,000 scans.
    for ((kind, operations_per_s), min_success_count) in OVERLOADS.into_iter().zip([21_600, 900]) {
        let (neighbor, success_count) = run_overload(kind, operations_per_s, 1, 1, 0);
        tracing::info!(?kind, ?neighbor, success_count);
        assert!(neighbor.p99_success_us < 130_000, "beside {kind:?}: {neighbor:?}");
        assert!(success_count >= min_success_count, "{kind:?}: success_count is {success_count}");
    }
}

/// Returns the commit number `call_index` of one caller, which adds to 50 counters that do not exist at first.
fn build_additions(wall_ms: u64, caller_index: usize, call_index: u64) -> Operation {
    let number = (caller_index as u128) << 24 | u128::from(call_index);
    let request_id = RequestId::from_time(wall_ms, number.to_be_bytes().last_chunk().unwrap());
    let mutations = (0..50).map(|index| build_add(key!["c", index], 1)).collect();
    Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations })
}

/// Runs `caller_count` callers on three gateways for 15 s, each until its first error. Returns the calls of each gateway, and the errors.
fn run_bounded_callers(kind: OperationKind, caller_count: usize, seed: u64) -> ([u64; 3], Vec<RequestError>) {
    let mut scenario = start_seeded_scenario(seed);
    scenario.commit_mutations((0..100).map(|index| build_add(key!["row", index], 1)).collect());
    let range = KeyRange::from_prefix(&key!["row"]);
    let ranges = vec![RangeRead { range, limit: 100, reverse: false, count_only: true }];
    let count = Operation::Read(ReadRequest { ranges, ..ReadRequest::default() });
    let gateways = [A, GATEWAY, SPARE];
    for gateway in gateways.repeat(100) {
        expect_read(scenario.call_operation(gateway, &count));
    }
    let (end_us, is_commit) = (scenario.simulation.get_time_us() + 15_000_000, kind == OperationKind::Commit);
    let callers = gateways.repeat(caller_count / gateways.len()).into_iter().enumerate().map(
        |(caller_index, gateway)| {
            let (client, handle, count) =
                (scenario.client.clone(), scenario.simulation.get_handle(), count.clone());
            async move {
                let mut call_count = 0;
                while handle.get_time_us() < end_us {
                    // The commits stay outside the history, whose check would take minutes.
                    let result = if is_commit {
                        let commit = build_additions(handle.get_wall_ms(), caller_index, call_count);
                        handle
                            .connect_gateway(gateway)
                            .call_operation(client.get_route(), &commit, 10 * SECOND)
                            .await
                    } else {
                        client.clone().call_operation(gateway, count.clone(), 10 * SECOND).await
                    };
                    match result {
                        Err(error) => return (call_count, Some(error)),
                        result if is_commit => _ = expect_commit(result),
                        result => _ = expect_read(result),
                    }
                    call_count += 1;
                }
                (call_count, None)
            }
        },
    );
    let callers = futures::future::join_all(callers);
    let (mut call_counts, mut errors) = ([0; 3], Vec::new());
    for (index, (call_count, error)) in scenario.simulation.block_on(callers).into_iter().enumerate() {
        call_counts[index % gateways.len()] += call_count;
        errors.extend(error);
    }
    if !is_commit {
        scenario.finish();
    }
    (call_counts, errors)
}

#[test]
fn callers_with_a_fixed_concurrency_on_several_gateways_are_not_refused() {
    for (caller_count, seeds) in [(60, 0..1), (240, 0..1), (750, 0..24), (1200, 0..1), (3000, 0..1)] {
        for seed in seeds {
            let (_, errors) = run_bounded_callers(OperationKind::Scan, caller_count, seed);
            assert_eq!(errors.first(), None, "caller_count is {caller_count}, seed {seed}");
        }
    }
}

fn assert_similar_shares(kind: OperationKind) {
    for seed in 0..8 {
        let (mut call_counts, errors) = run_bounded_callers(kind, 750, seed);
        assert_eq!(errors.first(), None, "seed {seed}");
        call_counts.sort_unstable();
        assert!(
            2 * call_counts[2] <= 3 * call_counts[0],
            "the shares are unequal: {call_counts:?}, seed {seed}"
        );
    }
}

#[test]
fn gateways_with_equal_callers_get_similar_shares() {
    assert_similar_shares(OperationKind::Scan);
}

#[test]
fn gateways_with_equal_callers_get_similar_shares_of_commits() {
    assert_similar_shares(OperationKind::Commit);
}

#[test]
fn slow_leader_keeps_committing_and_recovers() {
    (0..64).for_each(slow_down_leader_under_load);
}

fn slow_down_leader_under_load(seed: u64) {
    let mut scenario = start_seeded_scenario(seed);
    let (start_us, simulation) = (scenario.simulation.get_time_us(), &mut scenario.simulation);
    let options = build_options(OperationKind::Commit, 2_000, 9);
    let load = FixedRateLoad::start(simulation, scenario.client.clone(), Duration::ZERO, options);
    simulation.run_for(SECOND);
    simulation.set_cpu_slowdown(A, 20 * CPU_SLOWDOWN);
    simulation.run_for(4 * SECOND);
    simulation.set_cpu_slowdown(A, CPU_SLOWDOWN);
    load.wait_until_finished(simulation);

    let [before, during, after] =
        [0..1, 1..5, 7..9].map(|seconds| compute_statistics(&load, start_us, seconds));
    assert!(during.p99_success_us > 5 * before.p99_success_us, "the leader was not slow: {during:?}");
    assert_eq!(during.refusal_count + during.error_count, 0, "{during:?}");
    assert_recovery(&before, &after);
    scenario.finish();
}

#[test]
fn retry_storm_ends_after_its_cause() {
    let mut scenario = start_scenario();
    let (start_us, simulation) = (scenario.simulation.get_time_us(), &mut scenario.simulation);
    // The first attempts take about a third of the leader's CPU. A repeated read costs as much as the first.
    let options = build_options(OperationKind::Commit, 500, 1);
    FixedRateLoad::start(simulation, scenario.client.clone(), Duration::ZERO, options);
    let options = FixedRateOptions {
        timeout: 100 * MILLISECOND,
        max_attempt_count: 20,
        ..build_options(OperationKind::Scan, 250, 12)
    };
    let load = FixedRateLoad::start(simulation, scenario.client.clone(), Duration::ZERO, options);
    simulation.run_for(2 * SECOND);
    for cpu_slowdown in [10 * CPU_SLOWDOWN, CPU_SLOWDOWN] {
        [A, B, C].into_iter().for_each(|node| simulation.set_cpu_slowdown(node, cpu_slowdown));
        simulation.run_for(3 * SECOND);
    }
    load.wait_until_finished(simulation);

    let [before, during, after] =
        [0..1, 2..5, 7..12].map(|seconds| compute_statistics(&load, start_us, seconds));
    assert!(during.retry_count > 5 * 750, "there was no storm: {during:?}");
    assert_recovery(&before, &after);
    scenario.finish();
}

#[test]
fn results_that_fill_the_links_to_the_followers_delay_no_commit() {
    let mut scenario = start_scenario();
    let value = Value::Bytes(vec![7; 16 << 10].into());
    scenario.commit_mutations(vec![Mutation::Set { key: key!["large"], value, expiry: None }]);
    scenario.simulation.set_link_rate(A, Some(1 << 20));
    let read = Operation::Read(ReadRequest { keys: vec![key!["large"]], ..ReadRequest::default() });
    let reads: Vec<_> = [B, C]
        .repeat(128)
        .into_iter()
        .map(|gateway| scenario.send_operation(gateway, &read, 20 * SECOND))
        .collect();
    scenario.simulation.run_for(200 * MILLISECOND);

    let (start_us, term) = (scenario.simulation.get_time_us(), scenario.get_status(A).term);
    scenario.commit_increments(10);
    let commit_us = (scenario.simulation.get_time_us() - start_us) / 10;
    assert!(commit_us < 20_000, "commit_us is {commit_us}");
    for task in reads {
        expect_read(scenario.simulation.wait_for_task(task));
    }
    assert!(scenario.simulation.get_time_us() > start_us + 1_000_000, "the results formed no backlog");
    assert_eq!(scenario.get_status(A).term, term);
    scenario.finish();
}
