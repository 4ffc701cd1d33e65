//! Reads around leader changes, and isolation.

use kuroshio_proto::{Check, Consistency, KeyRange, Mutation, Operation, RangeRead, ReadRequest, Value, key};
use kuroshio_sim::{LinkFault, NetworkConditions};

use crate::scenario::*;

#[test]
fn resumed_leader_serves_no_stale_read_from_delayed_heartbeat_replies() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(1);
    let simulation = &mut scenario.simulation;
    simulation.disrupt_links(&[B, C], &[A], LinkFault::Hold);
    simulation.run_for(160 * MILLISECOND);
    // The held replies, and a copy of each, wait in the paused process.
    simulation.pause_node(A, true);
    simulation
        .set_network_conditions(NetworkConditions { duplication_probability: 1.0, ..Default::default() });
    simulation.heal_network();
    simulation.partition_nodes(&[A], LinkFault::Drop);
    scenario.commit_increments(1);

    scenario.simulation.resume_node(A);
    expect_unknown(scenario.call_operation(A, &build_gold_read(Consistency::Strong)));
    assert_eq!(scenario.read_gold(), 2);
    scenario.finish();
}

#[test]
fn new_leader_serves_no_read_before_its_first_entry_commits() {
    let leader_changes: [fn(&mut Scenario); 3] = [
        |scenario| scenario.simulation.kill_node(A),
        |scenario| {
            scenario.simulation.kill_node(A);
            scenario.simulation.start_node(A);
        },
        |scenario| scenario.simulation.transfer_leadership(scenario.shard, B),
    ];
    for change_leader in leader_changes {
        let mut scenario = Scenario::start(|_| {});
        // The followers do not yet know that the last of these is committed.
        scenario.commit_increments(3);
        let term = scenario.get_status(A).term;
        change_leader(&mut scenario);
        let leader = scenario.wait_for_leader_after(term);
        for node in [A, B, C].into_iter().filter(|&node| node != leader) {
            scenario.simulation.stall_log(node, 250 * MILLISECOND);
        }

        let mut reads = Vec::new();
        for _ in 0..20 {
            reads.push(scenario.send_operation(leader, &build_gold_read(Consistency::Strong), 3 * SECOND));
            scenario.simulation.run_for(10 * MILLISECOND);
        }
        assert!(reads.iter().all(|read| read.take_result().is_none()));
        for read in reads {
            assert_eq!(get_counters(&expect_read(scenario.simulation.wait_for_task(read))), [3]);
        }
        scenario.finish();
    }
}

#[test]
fn isolated_leader_exposes_none_of_40_000_speculated_bundles() {
    const BUNDLE_COUNT: u64 = 40_000;
    // All bundles must be evaluated before the leader notices the partition.
    let mut scenario =
        Scenario::start(|setup| (setup.config.cpu_slowdown, setup.config.router.min_allowance) = (0, 50_000));
    scenario.commit_increments(1);
    scenario.simulation.partition_nodes(&[A], LinkFault::Drop);
    let mut operations: Vec<_> = (0..BUNDLE_COUNT).map(|_| scenario.build_increment()).collect();
    // A rejection would reveal the speculative counter.
    let check = Check::Counter { key: key!["gold"], at_least: None, at_most: Some(1) };
    operations.push(scenario.build_commit(vec![check], Vec::new()));
    let mut tasks: Vec<_> =
        operations.iter().map(|operation| scenario.send_operation(A, operation, SECOND)).collect();
    scenario.simulation.run_for(100 * MILLISECOND);
    assert_eq!(scenario.get_metrics(A).pipeline.unwrap().speculated_bundle_count, BUNDLE_COUNT + 1);

    let request_id = get_request_id(&operations[0]);
    let probes = [
        operations[0].clone(),
        Operation::Lookup(request_id.clone()),
        Operation::Cancel(request_id),
        build_gold_read(Consistency::Strong),
        build_changes(1, 100, 0),
    ];
    tasks.extend(probes.iter().map(|probe| scenario.send_operation(A, probe, SECOND)));
    assert_eq!(
        get_counters(&expect_read(scenario.call_operation(A, &build_gold_read(Consistency::Eventual)))),
        [1]
    );
    for task in tasks {
        expect_unknown(scenario.simulation.wait_for_task(task));
    }

    scenario.commit_increments(1);
    scenario.simulation.heal_network();
    scenario.simulation.wait_until_settled();
    assert_eq!(scenario.read_gold(), 2);
    assert_eq!(scenario.finish().rejection_counts["Cancelled"], BUNDLE_COUNT + 1);
}

#[test]
fn concurrent_transfers_keep_the_total_in_every_read() {
    const ACCOUNT_COUNT: u32 = 8;
    let mut scenario = Scenario::start(|setup| setup.config.replica.pipeline.parallel_bundle_count = 2);
    let accounts: Vec<_> = (0..ACCOUNT_COUNT).map(|index| key!["account", index]).collect();
    scenario.commit_mutations(accounts.iter().map(|account| build_add(account.clone(), 100)).collect());
    let range = RangeRead {
        range: KeyRange::from_prefix(&key!["log"]),
        limit: 1000,
        reverse: false,
        count_only: true,
    };
    let keys = [&accounts[..], &[key!["transfer_count"]]].concat();

    let (mut transfers, mut reads) = (Vec::new(), Vec::new());
    for index in 0..600 {
        let (from, to, amount) = (&accounts[index * 3 % 8], &accounts[index * 5 / 7 % 8], index as i64 % 90);
        let check = Check::Counter { key: from.clone(), at_least: Some(amount), at_most: None };
        let push = Mutation::Push { prefix: key!["log"], value: Value::Int(amount), expiry: None };
        let adds = [(from.clone(), -amount), (to.clone(), amount), (key!["transfer_count"], 1)];
        let mutations = adds.into_iter().map(|(key, amount)| build_add(key, amount)).chain([push]).collect();
        let transfer = scenario.build_commit(vec![check], mutations);
        let consistency = [Consistency::Strong, Consistency::Eventual][index % 2];
        let read = ReadRequest {
            keys: keys.clone(),
            ranges: vec![range.clone()],
            consistency,
            paging: kuroshio_proto::Paging::Standard,
            ..ReadRequest::default()
        };
        let gateway = [A, B, C, GATEWAY, SPARE][index % 5];
        transfers.push(scenario.send_operation(gateway, &transfer, SECOND));
        reads.push(scenario.send_operation(gateway, &Operation::Read(read), SECOND));
        scenario.simulation.run_for(index as u32 % 3 * MILLISECOND / 2);
    }
    for read in reads {
        let read = expect_read(scenario.simulation.wait_for_task(read));
        let mut counters = get_counters(&read);
        assert_eq!(counters.pop(), Some(read.ranges[0].count.into()));
        assert_eq!(counters.iter().sum::<i64>(), 100 * i64::from(ACCOUNT_COUNT));
        assert!(counters.iter().all(|&balance| balance >= 0), "{counters:?}");
    }
    assert!(transfers.into_iter().all(|transfer| scenario.simulation.wait_for_task(transfer).is_ok()));
    assert!(scenario.finish().rejection_counts["CheckFailed"] > 0);
}
