//! The latency that ticks add, in virtual time. Every node has one core, and CPU time to spare.

use std::time::Duration;

use kuroshio_sim::{FixedRateLoad, FixedRateOptions, OperationKind};

use crate::scenario::*;

fn measure_commit_p99_us(has_ticks: bool, operations_per_s: u64) -> u64 {
    let mut scenario = Scenario::start(|Setup { config, .. }| {
        (config.core_count, config.not_cached_probability, config.log.segment_bytes) = (1, 0.0, 1 << 20);
        (config.has_ticks, config.max_sync_us) = (has_ticks, 16_000);
    });
    let (start_us, simulation) = (scenario.simulation.get_time_us(), &mut scenario.simulation);
    for node in simulation.list_nodes() {
        simulation.set_cpu_slowdown(node, 4);
    }
    let options = FixedRateOptions {
        kind: OperationKind::Commit,
        operations_per_s,
        duration: 3 * SECOND,
        gateways: vec![GATEWAY],
        timeout: 5 * SECOND,
        max_attempt_count: 1,
    };
    let load = FixedRateLoad::start(simulation, scenario.client.clone(), Duration::ZERO, options);
    load.wait_until_finished(simulation);
    let statistics = load.compute_statistics(start_us..u64::MAX);
    assert_eq!((statistics.refusal_count, statistics.error_count), (0, 0), "{statistics:?}");
    scenario.finish();
    statistics.p99_success_us
}

#[test]
fn ticks_delay_no_commit_of_a_quiet_node_and_little_with_spare_cpu_time() {
    for (operations_per_s, expected_delays_us) in [(50, 0..1), (8_000, 1..5_000)] {
        let [base_us, tick_us] =
            [false, true].map(|has_ticks| measure_commit_p99_us(has_ticks, operations_per_s));
        assert!(
            expected_delays_us.contains(&tick_us.abs_diff(base_us)),
            "at {operations_per_s}/s, p99 is {base_us} µs without ticks and {tick_us} µs with them"
        );
    }
}
