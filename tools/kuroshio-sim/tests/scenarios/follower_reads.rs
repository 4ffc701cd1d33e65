//! Strong reads that the routers send to the followers of a busy database.

use kuroshio_proto::*;
use kuroshio_routing::ReadOffloadConfig;
use kuroshio_sim::LinkFault;

use crate::scenario::*;

fn start_scenario(adjust_setup: impl FnOnce(&mut Setup)) -> Scenario {
    let mut scenario = Scenario::start(|setup| {
        setup.config.read_offload = ReadOffloadConfig::for_any_load(0);
        adjust_setup(setup);
    });
    scenario.commit_increments(1);
    assert_eq!(read_follower_gold(&mut scenario), 1);
    scenario
}

/// Reads through the gateway of `C`, outside the checked history.
fn call_read(scenario: &mut Scenario, route: Route) -> OperationResult {
    let (cluster, read) =
        (scenario.simulation.get_handle().connect_gateway(C), build_gold_read(Consistency::Strong));
    scenario.simulation.block_on(async move { cluster.call_operation(route, &read, SECOND).await })
}

fn count_follower_reads(scenario: &Scenario) -> u64 {
    let metrics = scenario.simulation.get_metrics(scenario.client.get_route().shard, C);
    metrics.expect("the node has a replica").confirmed_follower_read_count
}

/// Repeats a strong read until the follower on `C` answers it, and returns that counter.
fn read_follower_gold(scenario: &mut Scenario) -> i64 {
    let read_count = count_follower_reads(scenario);
    for _ in 0..100 {
        let read = expect_read(call_read(scenario, scenario.client.get_route()));
        if count_follower_reads(scenario) > read_count {
            return get_counters(&read)[0];
        }
        scenario.simulation.run_for(50 * MILLISECOND);
    }
    panic!("the follower has answered no strong read for 5 s")
}

#[test]
fn follower_serves_generated_load_under_each_new_leader() {
    let mut scenario = start_scenario(|_| {});
    scenario.start_load();
    for (leader, successor) in [(A, B), (B, A), (A, B)] {
        scenario.simulation.run_for(SECOND);
        scenario.simulation.cut_power(leader);
        scenario.simulation.run_for(SECOND);
        scenario.simulation.start_node(leader);
        let (shard, read_count) = (scenario.shard, count_follower_reads(&scenario));
        scenario.simulation.poll_until(|simulation| {
            simulation.transfer_leadership(shard, successor);
            let added_count =
                simulation.get_metrics(shard, C).unwrap().confirmed_follower_read_count - read_count;
            let is_done = simulation.find_leader(shard) == Some(successor) && added_count > 10;
            is_done.then_some(()).ok_or(format!("the follower has answered {added_count} strong reads"))
        });
    }
    scenario.finish();
}

#[test]
fn follower_of_a_resumed_leader_serves_no_stale_read() {
    for stops_clock in [false, true] {
        let mut scenario = start_scenario(|setup| setup.founders = vec![A, B, C, GATEWAY, SPARE]);
        [A, C].into_iter().for_each(|node| scenario.simulation.pause_node(node, stops_clock));
        scenario.simulation.partition_nodes(&[A, C], LinkFault::Drop);
        scenario.commit_increments(1);
        let read_index_count = scenario.get_metrics(C).read_index_count;
        [A, C].into_iter().for_each(|node| scenario.simulation.resume_node(node));
        expect_unknown(scenario.call_operation(C, &build_gold_read(Consistency::Strong)));
        assert!(scenario.get_metrics(C).read_index_count > read_index_count);
        scenario.simulation.heal_network();
        scenario.make_leader(A);
        assert_eq!(read_follower_gold(&mut scenario), 2);
        scenario.finish();
    }
}

#[test]
fn follower_of_the_source_serves_no_stale_read_after_a_move() {
    let mut target = ShardId::CATALOG;
    let mut scenario = start_scenario(|setup| target = setup.config.add_shard(vec![B, A, C]));
    let source_route = scenario.client.get_route();
    scenario.simulation.pause_node(C, true);
    assert!(scenario.simulation.block_on(scenario.client.clone().move_database(1, target)));
    scenario.commit_increments(1);
    scenario.simulation.resume_node(C);
    assert_eq!(get_counters(&expect_read(call_read(&mut scenario, source_route))), [2]);
    assert_eq!(read_follower_gold(&mut scenario), 2);
    scenario.finish();
}

#[test]
fn follower_serves_no_row_of_a_deleted_database_and_none_during_a_restore() {
    let mut scenario = start_scenario(|_| {});
    let (route, revision) = (scenario.client.get_route(), REVISIONS_PER_INCARNATION + 1);
    let settings = DatabaseSettings { load_id: Some(7), ..DatabaseSettings::default() };
    for (operation, expected) in [
        (Operation::Delete { revision: 2 }, UnknownReason::DatabaseNotFound),
        (Operation::Configure { revision, settings }, UnknownReason::Unavailable),
    ] {
        scenario.call_operation(A, &operation).unwrap();
        let redirected_count = scenario.get_metrics(C).redirected_follower_read_count;
        for _ in 0..10 {
            assert_eq!(expect_unknown(call_read(&mut scenario, route)), expected);
            scenario.simulation.run_for(30 * MILLISECOND);
        }
        assert!(scenario.get_metrics(C).redirected_follower_read_count > redirected_count);
    }
    let operation = Operation::Configure { revision: revision + 1, settings: DatabaseSettings::default() };
    scenario.call_operation(A, &operation).unwrap();
    assert_eq!(read_follower_gold(&mut scenario), 0);
}

#[test]
fn wrong_clock_neither_expires_nor_retains_a_key_on_a_follower() {
    for (node, offset_ms) in [(A, -60_000), (A, 60_000), (C, -60_000), (C, 60_000)] {
        let mut scenario = start_scenario(|_| {});
        let expiry = Some(Expiry::AfterMs(300));
        let commit = scenario.commit_mutations(vec![Mutation::Set {
            key: key!["gold"],
            value: Value::Int(5),
            expiry,
        }]);
        scenario.simulation.set_clock_offset(node, offset_ms);
        let (handle, deadline_ms) = (scenario.simulation.get_handle(), commit.time_ms + 300);
        loop {
            let start_ms = handle.get_wall_ms();
            let read = expect_read(scenario.call_operation(C, &build_gold_read(Consistency::Strong)));
            if read.entries[0].is_none() {
                assert!(handle.get_wall_ms() >= deadline_ms);
                break;
            }
            assert!(
                start_ms <= deadline_ms,
                "a read at {start_ms} returned a key with deadline {deadline_ms}"
            );
        }
        scenario.finish();
    }
}
