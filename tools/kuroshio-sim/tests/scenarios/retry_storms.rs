//! Callers on separate connections that ignore credits, and retry after 0 to 400 ms until they have an answer. Their refusals
//! alone would need more than the only core of their node.

use futures::future::join_all;
use kuroshio_proto::Operation;
use kuroshio_sim::SimulationConfig;

use crate::scenario::*;

/// A refusal then costs 0.5 ms.
const CPU_SLOWDOWN: u64 = 100;
/// A fifth of the capacity of the node.
const MIN_ANSWERS_PER_S: u64 = 100;

fn run_retry_storm(caller_count: u64, max_pending_bytes: usize) {
    let mut scenario = Scenario::start(|Setup { config, founders, .. }| {
        (*config, *founders) = (SimulationConfig::new(&[1], 0.0), vec![A]);
        (config.core_count, config.cpu_slowdown) = (1, CPU_SLOWDOWN);
        config.router.max_pending_bytes = max_pending_bytes;
    });
    let increment = scenario.build_increment();
    expect_commit(scenario.call_operation(A, &increment));
    let cancellations = Vec::from_iter((0..caller_count).map(|_| {
        let operation = Operation::Cancel(get_request_id(&scenario.build_increment()));
        scenario.client.clone().retry_operation(operation, 4 * SECOND)
    }));
    let start_us = scenario.simulation.get_time_us();
    let results = scenario.simulation.block_on(join_all(cancellations));
    let answers_per_s = caller_count * 1_000_000 / (scenario.simulation.get_time_us() - start_us);
    assert!(results.iter().all(Result::is_ok));
    assert!(
        answers_per_s >= MIN_ANSWERS_PER_S,
        "answers_per_s is {answers_per_s} with caller_count {caller_count}"
    );
    scenario.finish();
}

#[test]
fn callers_that_a_memory_share_refuses_do_not_starve_admitted_requests() {
    for caller_count in [800, 3_000] {
        run_retry_storm(caller_count, 8 << 10);
    }
}

#[test]
fn callers_that_the_scheduler_refuses_do_not_starve_admitted_requests() {
    for caller_count in [3_000, 6_000, 10_000] {
        run_retry_storm(caller_count, 256 << 20);
    }
}

/// Returns the commits that `caller_count` callers with a timeout of 600 ms get confirmed in 5 s, from a sole voter that
/// needs longer than that timeout for 256 bundles.
fn count_commits_of_slow_leader(caller_count: usize) -> u64 {
    let mut scenario = Scenario::start(|setup| (setup.config.core_count, setup.founders) = (1, vec![A]));
    scenario.simulation.set_cpu_slowdown(A, 1_000);
    let end_ms = scenario.simulation.get_handle().get_wall_ms() + 5_000;
    let callers = Vec::from_iter((0..caller_count).map(|_| {
        let increments = Vec::from_iter((0..125).map(|_| scenario.build_increment()));
        let (client, handle) = (scenario.client.clone(), scenario.simulation.get_handle());
        async move {
            let mut commit_count = 0;
            for increment in increments.into_iter().take_while(|_| handle.get_wall_ms() < end_ms) {
                let result = client.clone().call_operation(GATEWAY, increment, 600 * MILLISECOND).await;
                commit_count += u64::from(result.is_ok());
                handle.sleep_for(40 * MILLISECOND).await;
            }
            commit_count
        }
    }));
    scenario.simulation.block_on(join_all(callers)).into_iter().sum()
}

#[test]
fn slow_leader_keeps_its_goodput_under_overload() {
    let [base_count, overload_count] = [16, 600].map(count_commits_of_slow_leader);
    assert!(base_count >= 100, "base_count is {base_count}, expected at least 100");
    assert!(
        overload_count >= base_count / 5,
        "the goodput collapsed: overload_count is {overload_count}, and base_count is {base_count}"
    );
}

/// The 256 bundles that a database always takes need about 8 s for their id lookups, and an attempt lasts 4 s.
#[test]
fn leader_with_slow_id_lookups_answers_retries_before_their_deadline() {
    const LOOKUPS_PER_S: u64 = 33;
    const CALLER_COUNT: u64 = 1_000;
    for gateways in [&[GATEWAY][..], &[A, B, C, GATEWAY, SPARE]] {
        let mut scenario = Scenario::start(|Setup { config, .. }| {
            (config.not_cached_probability, config.max_job_delay_us) = (1.0, 1_000_000 / LOOKUPS_PER_S);
            let pipeline = &mut config.replica.pipeline;
            (pipeline.max_database_job_count, pipeline.job_read_count) = (1, 1);
        });
        let mut increments = Vec::new();
        for _ in 0..CALLER_COUNT {
            increments.push(scenario.build_increment());
            expect_commit(scenario.call_operation(GATEWAY, increments.last().unwrap()));
        }
        scenario.simulation.run_for(10 * SECOND);

        let retries =
            increments.into_iter().zip(gateways.iter().copied().cycle()).map(|(increment, gateway)| {
                let (client, handle) = (scenario.client.clone(), scenario.simulation.get_handle());
                async move {
                    while client.clone().call_operation(gateway, increment.clone(), 4 * SECOND).await.is_err()
                    {
                        handle.sleep_for(200 * MILLISECOND).await;
                    }
                }
            });
        let (retries, start_us) = (join_all(retries), scenario.simulation.get_time_us());
        scenario.simulation.block_on(retries);
        let answers_per_s = CALLER_COUNT * 1_000_000 / (scenario.simulation.get_time_us() - start_us);
        assert!(answers_per_s >= LOOKUPS_PER_S / 2, "answers_per_s is {answers_per_s} with {gateways:?}");
        assert_eq!(scenario.read_gold(), CALLER_COUNT as i64);
        scenario.finish();
    }
}
