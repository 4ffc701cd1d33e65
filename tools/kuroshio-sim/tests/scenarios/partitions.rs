//! Databases whose records are in partitions.

use std::collections::BTreeSet;

use kuroshio_catalog::{DatabaseRecord, Survive};
use kuroshio_proto::{
    DatabaseId, Key, Mutation, NodeId, Operation, ReadRequest, RegionId, RequestError, ShardId,
    UnknownReason, Value, key,
};
use kuroshio_sim::{Load, LoadOptions, Simulation, SimulationConfig, build_fast_placement};

use crate::scenario::*;

const COUNTER_COUNT: i32 = 100;
/// The members of the second shard, which holds every other partition.
const REMOTE_NODES: [NodeId; 3] = [NodeId(5), NodeId(6), NodeId(7)];

fn build_counter_key(index: i32) -> Key {
    key!["counter", index]
}

/// Returns a database of counters at 1 on two shards, with a key whose partition is on the owner's shard, and one whose is not.
fn start_counters() -> (Scenario, [Key; 2]) {
    let mut scenario = Scenario::start(|setup| {
        setup.config = SimulationConfig::new(&[8], 0.0);
        setup.config.add_shard(REMOTE_NODES.to_vec());
        setup.config.offload_all_databases();
        setup.config.checkpoints.max_partition_bytes = 1 << 10;
    });
    scenario
        .commit_mutations((0..COUNTER_COUNT).map(|index| build_add(build_counter_key(index), 1)).collect());
    scenario.simulation.run_for(2 * SECOND);
    scenario.simulation.wait_until_buffers_drain();
    // A new leader has no row in memory.
    scenario.make_leader(B);
    let partitions = scenario.simulation.list_partitions(DatabaseId::FIRST_TENANT);
    let find_shard = |key: &Key| -> ShardId {
        let base_key = kuroshio_state::format::layout::Section::Rows.build_base_key(key);
        partitions.iter().find(|entry| entry.range.contains_key(&base_key)).unwrap().route.shard
    };
    let keys = [true, false].map(|is_local| {
        (0..COUNTER_COUNT)
            .map(build_counter_key)
            .find(|key| (find_shard(key) == scenario.shard) == is_local)
            .unwrap()
    });
    (scenario, keys)
}

fn build_key_read(key: &Key) -> Operation {
    Operation::Read(ReadRequest { keys: vec![key.clone()], ..ReadRequest::default() })
}

#[test]
fn bundles_on_other_ranges_commit_while_the_shard_of_a_partition_is_stopped() {
    let (mut scenario, [available_key, stopped_key]) = start_counters();
    REMOTE_NODES.into_iter().for_each(|node| scenario.simulation.pause_node(node, false));
    let mut pauses_us = Vec::new();
    for _ in 0..60 {
        let blocked = scenario.build_commit(Vec::new(), vec![build_add(stopped_key.clone(), 1)]);
        let blocked = scenario.send_operation(GATEWAY, &blocked, 3 * SECOND);
        scenario.simulation.run_for(MILLISECOND);
        let start_us = scenario.simulation.get_time_us();
        scenario.commit_mutations(vec![build_add(available_key.clone(), 1)]);
        pauses_us.push(scenario.simulation.get_time_us() - start_us);
        assert_eq!(expect_unknown(scenario.simulation.wait_for_task(blocked)), UnknownReason::Unavailable);
        let read = scenario.call_operation(GATEWAY, &build_key_read(&stopped_key));
        assert_eq!(expect_unknown(read), UnknownReason::Unavailable);
        scenario.simulation.run_for(SECOND);
    }
    assert!(
        pauses_us[0] <= 300_000 && pauses_us[1..].iter().all(|&pause_us| pause_us < 50_000),
        "{pauses_us:?}"
    );

    REMOTE_NODES.into_iter().for_each(|node| scenario.simulation.resume_node(node));
    scenario.simulation.wait_until_buffers_drain();
    for (key, expected) in [(available_key, 61), (stopped_key, 1)] {
        assert_eq!(
            get_counters(&expect_read(scenario.call_operation(GATEWAY, &build_key_read(&key)))),
            [expected]
        );
    }
    scenario.finish();
}

#[test]
fn follower_of_a_partition_answers_while_its_leader_is_paused() {
    let (mut scenario, [_, remote_key]) = start_counters();
    let partitions = scenario.simulation.list_partitions(DatabaseId::FIRST_TENANT);
    let shard =
        partitions.iter().map(|entry| entry.route.shard).find(|&shard| shard != scenario.shard).unwrap();
    let leader = scenario.simulation.find_leader(shard).unwrap();
    scenario.simulation.pause_node(leader, false);
    let start_us = scenario.simulation.get_time_us();
    assert_eq!(get_counters(&expect_read(scenario.call_operation(B, &build_key_read(&remote_key)))), [1]);
    let duration_us = scenario.simulation.get_time_us() - start_us;
    assert!((8_000..20_000).contains(&duration_us), "the read took {duration_us} us");
    scenario.finish();
}

#[test]
fn deletions_reach_partitions_whose_disks_are_full() {
    let (mut scenario, keys) = start_counters();
    scenario.simulation.list_nodes().into_iter().for_each(|node| scenario.simulation.fill_disk_reserve(node));
    scenario.simulation.run_for(2 * SECOND);
    let growth = scenario.build_increment();
    assert_eq!(expect_unknown(scenario.call_operation(GATEWAY, &growth)), UnknownReason::DiskFull);
    scenario.commit_mutations(keys.clone().map(|key| Mutation::Delete { key }).into());
    scenario.simulation.wait_until_buffers_drain();
    scenario.make_leader(C);
    for key in &keys {
        assert_eq!(get_counters(&expect_read(scenario.call_operation(GATEWAY, &build_key_read(key)))), [0]);
    }
    scenario.finish();
}

/// Returns the records of the partitions that the first node's copy of the catalog has, without the deleted ones.
fn list_partition_records(simulation: &Simulation) -> Vec<DatabaseRecord> {
    let mut records = Vec::new();
    simulation.get_catalog(A).unwrap().visit_databases(|record| {
        records.extend(
            (record.get_parent().is_some() && record.state.is_visible())
                .then(|| DatabaseRecord::clone(record)),
        )
    });
    records
}

#[test]
fn partitions_are_hidden_follow_a_move_and_are_deleted_with_their_parent() {
    let mut config = SimulationConfig::new(&[3, 3], 300.0);
    config.add_placement(build_fast_placement());
    config.offload_all_databases();
    config.checkpoints.max_partition_bytes = 2 << 10;
    let mut simulation = Simulation::new(config, 0);
    let client = simulation.create_database("large", RegionId(0), Survive::Zone);
    let load =
        Load::start(&mut simulation, client, LoadOptions { operations_per_s: 20, ..LoadOptions::default() });
    simulation.wait_until("there are partitions", |simulation| list_partition_records(simulation).len() >= 3);

    let name = list_partition_records(&simulation)[0].name.clone();
    let (listed, errors) = simulation
        .call_catalog(|catalog| {
            let name = name.clone();
            async move {
                let errors = [
                    catalog.resolve_database(&name).await.err(),
                    catalog.describe_database(&name).await.err(),
                    catalog.move_database(&name, "region-1", None).await.err(),
                    catalog.delete_database(&name, None).await.err(),
                ];
                Ok((catalog.list_databases(None, 100).await?.0, errors))
            }
        })
        .unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|record| &*record.name)), ["large"]);
    for error in errors {
        assert!(
            matches!(&error, Some(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound),
            "{error:?}"
        );
    }

    simulation.move_database("large", RegionId(1)).unwrap();
    simulation.poll_until(|simulation| {
        let description = simulation
            .call_catalog(|catalog| async move { catalog.describe_database("large").await })
            .unwrap();
        let is_moved = description.moving_to.is_none() && description.partition_count >= Some(2);
        if is_moved { Ok(()) } else { Err(format!("{description:?}")) }
    });
    simulation.run_for(SECOND);
    let regions =
        BTreeSet::from_iter(list_partition_records(&simulation).iter().map(|record| record.home_region));
    assert_eq!(regions, [RegionId(1)].into());
    load.check_history(&mut simulation);
    simulation.check_last_checkpoints();

    // The next database of the name has its own partitions, and keeps them.
    let deleted_names =
        BTreeSet::from_iter(list_partition_records(&simulation).into_iter().map(|record| record.name));
    simulation.call_catalog(|catalog| async move { catalog.delete_database("large", None).await }).unwrap();
    let route = simulation.create_database("large", RegionId(1), Survive::Zone).get_route();
    let handle = simulation.get_handle();
    let mutations = vec![Mutation::Set { key: key!["next"], value: Value::Int(1), expiry: None }];
    let commit = Operation::new_commit(
        "next".parse().unwrap(),
        kuroshio_proto::Bundle { checks: Vec::new(), mutations },
    );
    expect_commit(
        simulation.block_on(async move { handle.call_operation(A, route, &commit, 5 * SECOND).await }),
    );
    simulation.wait_until("only the new database has a partition", |simulation| {
        matches!(&list_partition_records(simulation)[..], [record] if !deleted_names.contains(&record.name))
    });
    simulation.run_for(10 * SECOND);
    let (handle, read) = (simulation.get_handle(), build_key_read(&key!["next"]));
    let read = simulation.block_on(async move { handle.call_operation(A, route, &read, 5 * SECOND).await });
    assert_eq!(get_counters(&expect_read(read)), [1]);
}
