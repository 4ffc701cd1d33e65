//! One shard on slow machines, to which every other node of two regions sends. The callers have no window of their own.

use std::ops::Range;
use std::time::Duration;

use kuroshio_proto::{DatabaseId, DatabaseSettings, NodeId, ProtocolVersion, Route};
use kuroshio_sim::{
    DatabaseClient, FixedRateLoad, FixedRateOptions, OperationKind, Simulation, SimulationConfig,
};

use crate::scenario::*;

const MEMBERS: [NodeId; 3] = [A, B, C];
const CPU_SLOWDOWN: u64 = 50;
/// The most commits per second of 110 senders that such a leader answers without a failure.
const CAPACITY: u64 = 1_200;
const TIMEOUT: Duration = Duration::from_secs(3);
const RTT_MS: u64 = 70;
const NEIGHBOR_RATE: u64 = 10;

struct Run {
    scenario: Scenario,
    start_us: u64,
    neighbor: DatabaseClient,
    neighbor_load: FixedRateLoad,
    /// The loads of the scenario's database: a quarter of `CAPACITY` throughout, and the excess.
    loads: [FixedRateLoad; 2],
}

/// Starts 18 s of load. From second 2 to second 12, the scenario's database gets `rate` commits per second.
fn start_run(sender_count: u16, rate: u64, adjust_setup: impl FnOnce(&mut Setup)) -> Run {
    start_timed_run(sender_count, rate, TIMEOUT, adjust_setup)
}

fn start_timed_run(
    sender_count: u16,
    rate: u64,
    timeout: Duration,
    adjust_setup: impl FnOnce(&mut Setup),
) -> Run {
    let mut scenario = Scenario::start(|setup| {
        let config = &mut setup.config;
        *config = SimulationConfig::new(&[sender_count + MEMBERS.len() as u16, 12], RTT_MS as f64);
        (config.core_count, config.not_cached_probability, config.log.segment_bytes) = (1, 0.0, 1 << 20);
        config.cpu_slowdown = CPU_SLOWDOWN;
        adjust_setup(setup);
    });
    let simulation = &mut scenario.simulation;
    let route = Route { shard: scenario.shard, database: DatabaseId(DatabaseId::FIRST_TENANT.0 + 1) };
    let neighbor = DatabaseClient::new(simulation, route, DatabaseSettings::default());
    simulation.block_on(neighbor.clone().create_database());
    let (mut gateways, start_us) = (simulation.list_nodes(), simulation.get_time_us());
    gateways.retain(|node| !MEMBERS.contains(node));
    gateways.iter().for_each(|&node| simulation.set_cpu_slowdown(node, 1));
    let mut start_load = |client: &DatabaseClient, operations_per_s, seconds: Range<u32>| {
        let options = FixedRateOptions {
            kind: OperationKind::Commit,
            operations_per_s,
            duration: (seconds.end - seconds.start) * SECOND,
            gateways: gateways.clone(),
            timeout,
            max_attempt_count: 1,
        };
        FixedRateLoad::start(simulation, client.clone(), seconds.start * SECOND, options)
    };
    let neighbor_load = start_load(&neighbor, NEIGHBOR_RATE, 0..18);
    let loads = [(CAPACITY / 4, 0..18), (rate - CAPACITY / 4, 2..12)]
        .map(|(rate, seconds)| start_load(&scenario.client, rate, seconds));
    Run { scenario, start_us, neighbor, neighbor_load, loads }
}

impl Run {
    fn convert_seconds(&self, seconds: Range<u64>) -> Range<u64> {
        self.start_us + seconds.start * 1_000_000..self.start_us + seconds.end * 1_000_000
    }

    fn wait_until_finished(&mut self) {
        for load in self.loads.iter().chain([&self.neighbor_load]) {
            load.wait_until_finished(&mut self.scenario.simulation);
        }
    }

    /// Returns the successes per second in the last 6 s of the excess.
    fn measure_goodput(&self) -> u64 {
        self.loads.iter().map(|load| load.count_completions(self.convert_seconds(6..12))).sum::<u64>() / 6
    }

    fn count_local_retransmissions(&self) -> u64 {
        let simulation = &self.scenario.simulation;
        let nodes = simulation.list_region_nodes(A.get_region()).into_iter();
        nodes.map(|node| simulation.get_router_metrics(node).retransmitted_count).sum()
    }

    /// Checks the goodput, the neighbor's answers, the latency once the backlog has reached its `TIMEOUT`, and both histories.
    fn check_results(mut self) {
        self.wait_until_finished();
        let goodput = self.measure_goodput();
        let neighbor = self.neighbor_load.compute_statistics(0..u64::MAX);
        let [before, after] =
            [0..1, 16..18].map(|seconds| self.loads[0].compute_statistics(self.convert_seconds(seconds)));
        println!("goodput {goodput}, and the neighbor has {neighbor:?}");
        assert!(goodput >= CAPACITY * 4 / 5, "collapse: goodput is {goodput}, and CAPACITY is {CAPACITY}");
        assert_eq!(neighbor.success_count, 18 * NEIGHBOR_RATE, "isolation: {neighbor:?}");
        assert_eq!(after.refusal_count + after.error_count, 0, "recovery: {after:?}");
        assert!(
            after.p99_success_us <= 2 * before.p99_success_us.max(RTT_MS * 1000),
            "recovery: {before:?} became {after:?}"
        );
        self.neighbor.check_history(&mut self.scenario.simulation);
        self.scenario.finish();
    }
}

fn pause_nodes(simulation: &mut Simulation, nodes: &[NodeId], duration: Duration) {
    nodes.iter().for_each(|&node| simulation.pause_node(node, false));
    simulation.run_for(duration);
    nodes.iter().for_each(|&node| simulation.resume_node(node));
}

#[test]
fn load_just_below_the_capacity_is_answered() {
    let mut run = start_run(110, CAPACITY * 9 / 10, |_| {});
    run.wait_until_finished();
    let statistics = run.loads[1].compute_statistics(0..u64::MAX);
    assert_eq!(statistics.refusal_count + statistics.error_count, 0, "{statistics:?}");
}

#[test]
fn overload_keeps_the_goodput_and_resends_nothing_in_the_region() {
    for factor in [3, 10] {
        let mut run = start_run(110, factor * CAPACITY, |_| {});
        let earlier_count = run.count_local_retransmissions();
        run.wait_until_finished();
        let retransmission_count = run.count_local_retransmissions() - earlier_count;
        run.check_results();
        assert_eq!(retransmission_count, 0, "factor is {factor}");
    }
}

#[test]
fn overload_keeps_the_goodput_under_the_previous_cluster_version() {
    start_run(110, 3 * CAPACITY, |setup| setup.config.spec.cluster_version = ProtocolVersion::V8)
        .check_results();
}

#[test]
fn overload_keeps_the_goodput_after_a_pause() {
    for (factor, nodes) in [(3, &MEMBERS[..]), (10, &[A])] {
        let mut run = start_run(110, factor * CAPACITY, |_| {});
        run.scenario.simulation.run_for(3 * SECOND);
        pause_nodes(&mut run.scenario.simulation, nodes, SECOND);
        run.check_results();
    }
}

#[test]
fn slow_successor_of_a_fast_leader_keeps_its_goodput() {
    for factor in [3, 10] {
        let mut run = start_run(110, factor * CAPACITY, |_| {});
        let simulation = &mut run.scenario.simulation;
        simulation.run_for(2 * SECOND);
        simulation.set_cpu_slowdown(A, 1);
        simulation.run_for(2 * SECOND);
        simulation.kill_node(A);
        run.check_results();
    }
}

#[test]
fn overload_from_1000_senders_keeps_the_goodput() {
    // Almost no two requests share a packet, so the leader needs more speed for the same capacity.
    start_run(1000, 3 * CAPACITY, |setup| setup.config.cpu_slowdown = CPU_SLOWDOWN * 3 / 5).check_results();
}

#[test]
fn overloaded_database_moves_to_a_faster_shard_during_the_overload() {
    let mut target = None;
    let mut run = start_run(110, 3 * CAPACITY, |setup| {
        target = Some(setup.config.add_shard((3..6).map(NodeId).collect()))
    });
    let Scenario { simulation, client, .. } = &mut run.scenario;
    simulation.run_for(4 * SECOND);
    assert!(simulation.block_on(client.clone().move_database(1, target.unwrap())));
    let end_us = simulation.get_time_us();
    assert!(
        end_us < run.convert_seconds(0..10).end,
        "the move ended {} us after the start",
        end_us - run.start_us
    );
    run.wait_until_finished();
    // These gateways keep the old route, so the former leader still forwards each request.
    let success_count = run.loads[1].count_completions(run.convert_seconds(10..12));
    assert!(success_count >= 2 * 2 * CAPACITY, "success_count is {success_count}");
    run.check_results();
}

#[test]
fn overload_keeps_the_goodput_with_a_short_timeout() {
    let mut run = start_timed_run(110, 3 * CAPACITY, SECOND, |_| {});
    run.wait_until_finished();
    let goodput = run.measure_goodput();
    assert!(
        goodput >= CAPACITY * 4 / 5,
        "collapse: goodput is {goodput}, {:?}",
        run.loads[1].compute_statistics(0..u64::MAX)
    );
}
