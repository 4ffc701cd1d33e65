//! Read replicas, which are the two nodes without a replica unless a test says otherwise.

use std::time::Duration;

use kuroshio_catalog::Topology;
use kuroshio_proto::*;
use kuroshio_routing::ReadOffloadConfig;
use kuroshio_sim::{FixedRateLoad, FixedRateOptions, LinkFault, OperationKind, SimulationConfig};

use crate::scenario::*;

fn start_scenario(adjust_setup: impl FnOnce(&mut Setup)) -> Scenario {
    let mut scenario = Scenario::start(|setup| {
        adjust_setup(setup);
        setup.config.read_offload = ReadOffloadConfig::for_any_load(setup.config.spec.nodes.len());
    });
    scenario.commit_increments(1);
    scenario
}

fn count_replica_reads(scenario: &Scenario, node: NodeId) -> u64 {
    scenario.simulation.get_read_replica_metrics(node).read_count
}

/// Performs `operation` through `GATEWAY`, outside the checked history.
fn call_unrecorded(
    scenario: &mut Scenario,
    route: impl Into<FencedRoute>,
    operation: Operation,
) -> OperationResult {
    let (cluster, route) = (scenario.simulation.get_handle().connect_gateway(GATEWAY), route.into());
    scenario.simulation.block_on(async move { cluster.call_operation(route, &operation, SECOND).await })
}

/// Repeats the read `operation` until the read replica of `GATEWAY` answers it, and returns that answer.
fn read_from_replica(scenario: &mut Scenario, operation: &Operation) -> ReadResponse {
    for _ in 0..100 {
        let read_count = count_replica_reads(scenario, GATEWAY);
        let read = expect_read(call_unrecorded(scenario, scenario.client.get_route(), operation.clone()));
        if count_replica_reads(scenario, GATEWAY) > read_count {
            return read;
        }
        scenario.simulation.run_for(50 * MILLISECOND);
    }
    panic!("the read replica has answered no read for 5 s")
}

fn read_replica_gold(scenario: &mut Scenario) -> i64 {
    get_counters(&read_from_replica(scenario, &build_gold_read(Consistency::Strong)))[0]
}

fn start_fixed_rate(
    scenario: &mut Scenario,
    kind: OperationKind,
    gateways: &[NodeId],
    duration: Duration,
) -> FixedRateLoad {
    let gateways = gateways.to_vec();
    let options = FixedRateOptions {
        kind,
        operations_per_s: 400,
        duration,
        gateways,
        timeout: 3 * SECOND,
        max_attempt_count: 1,
    };
    FixedRateLoad::start(&mut scenario.simulation, scenario.client.clone(), Duration::ZERO, options)
}

#[test]
fn read_replicas_load_during_writes_survive_failovers_and_end_with_the_load() {
    let mut scenario = start_scenario(|_| {});
    scenario.start_load();
    scenario.simulation.run_for(3 * SECOND);
    for _ in 0..3 {
        let leader = scenario.simulation.find_leader(scenario.shard).unwrap();
        scenario.simulation.kill_node(leader);
        scenario.simulation.run_for(2 * SECOND);
        scenario.simulation.start_node(leader);
        let read_counts = [GATEWAY, SPARE].map(|node| (node, count_replica_reads(&scenario, node)));
        scenario.simulation.run_for(3 * SECOND);
        for (node, read_count) in read_counts {
            let metrics = scenario.simulation.get_read_replica_metrics(node);
            assert!(metrics.read_count > read_count && metrics.loaded_copy_count == 1, "{metrics:?}");
        }
    }
    scenario.finish();

    let mut scenario = start_scenario(|_| {});
    assert_eq!(read_replica_gold(&mut scenario), 1);
    scenario.simulation.run_for(20 * SECOND);
    assert_eq!(scenario.simulation.get_read_replica_metrics(GATEWAY).replica_count, 0);
}

#[test]
fn read_replicas_that_reach_only_a_deposed_leader_serve_no_stale_read() {
    for stops_clock in [false, true] {
        let mut scenario = start_scenario(|_| {});
        assert_eq!(read_replica_gold(&mut scenario), 1);
        scenario.simulation.pause_node(A, stops_clock);
        scenario.simulation.partition_nodes(&[A, GATEWAY, SPARE], LinkFault::Drop);
        let increment = scenario.build_increment();
        expect_commit(scenario.call_operation(B, &increment));
        scenario.simulation.resume_node(A);
        expect_unknown(scenario.call_operation(GATEWAY, &build_gold_read(Consistency::Strong)));
        scenario.simulation.heal_network();
        scenario.simulation.run_for(5 * SECOND);
        assert_eq!(read_replica_gold(&mut scenario), 2);
        scenario.finish();
    }
}

#[test]
fn death_of_the_root_of_the_feed_tree_costs_no_read_and_no_commit() {
    let mut topology = None;
    let mut scenario = start_scenario(|setup| {
        setup.config = SimulationConfig::new(&[10], 0.0);
        let mut config = setup.config.clone();
        config.add_shard(setup.founders.clone());
        topology = Some(Topology::from_spec(&config.spec));
    });
    let mut gateways = scenario.simulation.list_nodes().split_off(3);
    let route = scenario.client.get_route();
    gateways.sort_by_key(|&node| kuroshio_feed::list_parents(topology.as_ref().unwrap(), route, node).len());
    let root = gateways.remove(0);
    let loads = [OperationKind::Read, OperationKind::Commit]
        .map(|kind| start_fixed_rate(&mut scenario, kind, &gateways, 9 * SECOND));
    scenario.simulation.run_for(4 * SECOND);
    scenario.simulation.cut_power(root);
    let death_us = scenario.simulation.get_time_us();
    scenario.simulation.run_for(2 * SECOND);
    let count_reads =
        |scenario: &Scenario| gateways.iter().map(|&node| count_replica_reads(scenario, node)).sum::<u64>();
    let read_count = count_reads(&scenario);
    for load in loads {
        load.wait_until_finished(&mut scenario.simulation);
        let statistics = load.compute_statistics(death_us..death_us + 1_000_000);
        assert!(
            statistics.refusal_count + statistics.error_count == 0 && statistics.p99_success_us < 100_000,
            "{statistics:?}"
        );
    }
    assert!(count_reads(&scenario) > read_count + 1000);
    scenario.finish();
}

#[test]
fn stalled_read_servers_are_replaced_by_the_leader() {
    let mut scenario = start_scenario(|_| {});
    assert_eq!(read_replica_gold(&mut scenario), 1);
    let load = start_fixed_rate(&mut scenario, OperationKind::Read, &[A], 4 * SECOND);
    scenario.simulation.run_for(2 * SECOND);
    [B, GATEWAY, SPARE].into_iter().for_each(|node| scenario.simulation.pause_node(node, false));
    load.wait_until_finished(&mut scenario.simulation);
    let statistics = load.compute_statistics(0..u64::MAX);
    assert!(
        statistics.refusal_count + statistics.error_count == 0 && statistics.p99_success_us < 100_000,
        "{statistics:?}"
    );
    assert!(scenario.simulation.get_router_metrics(A).returned_read_count > 0);
    scenario.finish();
}

#[test]
fn copy_survives_a_move_and_serves_both_routes() {
    let mut target = ShardId::CATALOG;
    let mut scenario = start_scenario(|setup| target = setup.config.add_shard(vec![B, A, C]));
    assert_eq!(read_replica_gold(&mut scenario), 1);
    let source_route = scenario.client.get_route();
    assert!(scenario.simulation.block_on(scenario.client.clone().move_database(1, target)));
    for expected in 2..5 {
        scenario.commit_increments(1);
        let read =
            expect_read(call_unrecorded(&mut scenario, source_route, build_gold_read(Consistency::Strong)));
        assert_eq!((get_counters(&read)[0], read_replica_gold(&mut scenario)), (expected, expected));
    }
    assert_eq!(scenario.simulation.get_read_replica_metrics(GATEWAY).loaded_copy_count, 1);
    scenario.finish();
}

#[test]
fn copy_outlives_neither_a_deletion_nor_the_start_of_a_restore() {
    for load_id in [None, Some(7)] {
        let mut scenario = start_scenario(|_| {});
        assert_eq!(read_replica_gold(&mut scenario), 1);
        let (route, revision) = (scenario.client.get_route(), REVISIONS_PER_INCARNATION + 1);
        scenario.simulation.pause_node(GATEWAY, true);
        let settings = DatabaseSettings { load_id, ..DatabaseSettings::default() };
        for operation in [Operation::Delete { revision: 2 }, Operation::Configure { revision, settings }] {
            scenario.call_operation(A, &operation).unwrap();
        }
        scenario.simulation.resume_node(GATEWAY);
        for consistency in [Consistency::Eventual, Consistency::Strong] {
            let read = ReadRequest {
                keys: vec![key!["gold"]],
                consistency,
                min_revision: revision,
                ..ReadRequest::default()
            };
            match call_unrecorded(&mut scenario, route, Operation::Read(read)) {
                result if load_id.is_some() => _ = expect_unknown(result),
                result => assert_eq!(expect_read(result).entries, [None]),
            }
        }
        let operation =
            Operation::Configure { revision: revision + 1, settings: DatabaseSettings::default() };
        scenario.call_operation(A, &operation).unwrap();
        assert_eq!(read_replica_gold(&mut scenario), 0);
    }
}

#[test]
fn key_expires_by_the_quorum_time_and_not_by_the_clock_of_the_read_replica() {
    for offset_ms in [-60_000, 60_000] {
        let mut scenario = start_scenario(|_| {});
        assert_eq!(read_replica_gold(&mut scenario), 1);
        scenario.simulation.set_clock_offset(GATEWAY, offset_ms);
        let expiry = Some(Expiry::AfterMs(300));
        scenario.commit_mutations(vec![Mutation::Set { key: key!["gold"], value: Value::Int(5), expiry }]);
        assert_eq!(read_replica_gold(&mut scenario), 5);
        // The history checker compares each of these reads with the deadline.
        while get_counters(&expect_read(
            scenario.call_operation(GATEWAY, &build_gold_read(Consistency::Strong)),
        )) != [0]
        {}
        assert_eq!(read_replica_gold(&mut scenario), 0);
        scenario.finish();
    }
}

#[test]
fn read_replica_refuses_a_fenced_token() {
    let mut scenario = start_scenario(|_| {});
    assert_eq!(read_replica_gold(&mut scenario), 1);
    let route = scenario.client.get_route();
    let fences = FenceSet::new(0, [(FenceSubject::InvalidSecret(SecretId(1)), 5)]);
    let fence_route = Route { database: DatabaseId::TOKEN_FENCES, ..route };
    call_unrecorded(&mut scenario, fence_route, Operation::MergeFences { fences, known_checksum: 0 })
        .unwrap();
    let read_count = count_replica_reads(&scenario, GATEWAY);
    let [fenced_result, valid_result] = [1, 2].map(|secret| {
        let authentication = Some(Authentication { secret: SecretId(secret), sequence: 1 });
        call_unrecorded(
            &mut scenario,
            FencedRoute { authentication, ..route.into() },
            build_gold_read(Consistency::Strong),
        )
    });
    assert_eq!(expect_unknown(fenced_result), UnknownReason::Unauthenticated);
    expect_read(valid_result);
    assert_eq!(count_replica_reads(&scenario, GATEWAY), read_count + 1);
}

#[test]
fn database_that_outgrows_the_memory_is_left_to_its_voters() {
    let mut scenario = start_scenario(|setup| setup.config.max_cache_bytes = 100_000);
    assert_eq!(read_replica_gold(&mut scenario), 1);
    let build_set =
        |index: i32| Mutation::Set { key: key![index], value: vec![0; 50_000].into(), expiry: None };
    scenario.commit_mutations((0..3).map(build_set).collect());
    for _ in 0..200 {
        assert_eq!(scenario.read_gold(), 1);
        scenario.simulation.run_for(100 * MILLISECOND);
    }
    let metrics = scenario.simulation.get_read_replica_metrics(GATEWAY);
    assert_eq!((metrics.replica_count, metrics.discarded_copy_count), (0, 1));
    scenario.finish();
}

#[test]
fn records_of_string_ids_do_not_count_toward_the_size_of_a_copy() {
    let mut scenario = start_scenario(|setup| setup.config.max_cache_bytes = 100_000);
    let route = scenario.client.get_route();
    for index in 0..600 {
        let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key!["orders"], 1)] };
        let commit = Operation::new_commit(format!("{index:0128}").parse().unwrap(), bundle);
        expect_commit(scenario.call_operation(GATEWAY, &commit));
    }
    let status = call_unrecorded(&mut scenario, route, Operation::Describe);
    assert!(matches!(&status, Ok(Response::Database(status)) if status.size_bytes > 100_000), "{status:?}");
    assert_eq!(read_replica_gold(&mut scenario), 1);
    scenario.finish();
}

#[test]
fn sudden_reads_within_the_capacity_of_the_read_replicas_are_not_refused() {
    let mut scenario = start_scenario(|setup| {
        setup.config = SimulationConfig::new(&[12], 0.0);
        (setup.config.core_count, setup.config.cpu_slowdown) = (1, 10);
        setup.config.not_cached_probability = 0.0;
    });
    for start in (0..20_000_u32).step_by(500) {
        let value = Value::Bytes(vec![7; 100].into());
        let set_row = |index| Mutation::Set { key: key!["row", index], value: value.clone(), expiry: None };
        scenario.commit_mutations((start..start + 500).map(set_row).collect());
    }
    let gateways = scenario.simulation.list_nodes().split_off(3);
    // The commits create the keys that the scans count.
    start_fixed_rate(&mut scenario, OperationKind::Commit, &gateways, SECOND)
        .wait_until_finished(&mut scenario.simulation);
    let options = FixedRateOptions {
        kind: OperationKind::Scan,
        operations_per_s: 3_000,
        duration: 6 * SECOND,
        gateways,
        timeout: 5 * SECOND,
        max_attempt_count: 1,
    };
    let start_us = scenario.simulation.get_time_us();
    let load =
        FixedRateLoad::start(&mut scenario.simulation, scenario.client.clone(), Duration::ZERO, options);
    load.wait_until_finished(&mut scenario.simulation);
    let [total, last] =
        [0, 5_000_000].map(|offset_us| load.compute_statistics(start_us + offset_us..start_us + 6_000_000));
    assert!(last.success_count > 2_900 && last.refusal_count == 0, "the load exceeds the capacity: {last:?}");
    assert_eq!(total.refusal_count, 0, "reads were refused while the read replicas loaded");
}
