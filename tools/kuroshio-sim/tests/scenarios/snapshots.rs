//! Crashes during a snapshot install, an apply and a compaction, and the rate of a snapshot.

use kuroshio_proto::{Mutation, Value, key};
use kuroshio_sim::{FixedRateLoad, FixedRateOptions, LinkFault, OperationKind};

use crate::scenario::*;

#[test]
fn replica_converges_after_a_crash_at_every_step_of_an_install() {
    let mut interrupted_count = 0;
    for event_count in 0.. {
        let mut scenario = Scenario::start(Setup::shorten_log);
        scenario.commit_increments(1);
        // The isolated leader's log diverges, and becomes longer than its successor's.
        scenario.simulation.partition_nodes(&[A], LinkFault::Drop);
        for _ in 0..40 {
            let operation = scenario.build_increment();
            scenario.send_operation(A, &operation, 100 * MILLISECOND);
            scenario.simulation.run_for(MILLISECOND);
        }
        scenario.commit_increments(20);
        scenario.simulation.run_for(SECOND);
        assert!(scenario.get_status(A).last_index > scenario.get_status(B).last_index);

        scenario.simulation.heal_network();
        scenario.wait_for_status(A, |status| status.is_installing_snapshot);
        scenario.run_events(event_count);
        let status = scenario.get_status(A);
        interrupted_count += u32::from(status.is_installing_snapshot);
        scenario.simulation.cut_power(A);

        // The log is truncated again, so a second snapshot follows.
        scenario.commit_increments(5);
        scenario.simulation.run_for(12 * SECOND);
        scenario.simulation.start_node(A);
        scenario.make_leader(A);
        assert_eq!((scenario.get_metrics(A).installed_snapshot_count, scenario.read_gold()), (1, 26));
        scenario.finish();
        if status.is_ready {
            break;
        }
    }
    assert!(interrupted_count > 20, "interrupted_count is {interrupted_count}");
}

#[test]
fn adds_apply_once_after_a_crash_between_any_two_events() {
    for (failed_node, event_count) in
        [A, B].into_iter().flat_map(|failed_node| (0..120).map(move |count| (failed_node, count)))
    {
        let mut scenario = Scenario::start(|setup| {
            setup.shorten_log();
            let replica = &mut setup.config.replica;
            (replica.apply_interval_us, replica.flush_interval_us, setup.seed) = (0, 5_000, event_count);
        });
        let mut tasks = Vec::new();
        for _ in 0..8 {
            let operation = scenario.build_increment();
            tasks.push(scenario.send_operation(GATEWAY, &operation, 5 * SECOND));
            scenario.simulation.run_for(2 * MILLISECOND);
        }
        scenario.run_events(event_count);
        scenario.simulation.cut_power(failed_node);
        scenario.simulation.start_node(failed_node);
        for task in tasks {
            expect_commit(scenario.simulation.wait_for_task(task));
        }
        scenario.make_leader(failed_node);
        assert_eq!(scenario.read_gold(), 8);
        scenario.finish();
    }
}

#[test]
fn versionstamps_increase_after_the_newest_key_and_all_its_records_are_removed() {
    let mut scenario = Scenario::start(|setup| {
        setup.shorten_log();
        setup.settings.feed_retention_ms = 100;
    });
    scenario.commit_increments(3);
    let deletion = scenario.commit_mutations(vec![Mutation::Delete { key: key!["gold"] }]);
    scenario.simulation.run_for(2 * SECOND);
    let status = scenario.get_status(A);
    assert_eq!(status.compacted_index, status.last_index);

    [A, B, C].into_iter().for_each(|node| scenario.simulation.cut_power(node));
    scenario.simulation.end_faults();
    let commit = scenario.commit_mutations(vec![build_add(key!["gold"], 1)]);
    assert_eq!(commit.versionstamp.sequence, deletion.versionstamp.sequence + 1);
    assert_ne!(commit.versionstamp.term, deletion.versionstamp.term);
    scenario.finish();
}

#[test]
fn throttled_snapshot_finishes_before_the_log_reaches_its_bound() {
    let mut scenario = Scenario::start(|setup| {
        setup.shorten_log();
        (setup.config.replica.max_snapshot_bytes_per_s, setup.config.replica.max_log_bytes) =
            (100, 512 << 10);
    });
    scenario.start_load();
    scenario.simulation.run_for(2 * SECOND);
    scenario.simulation.set_members(scenario.shard, vec![A, B, SPARE]);
    scenario.wait_for_status(SPARE, |status| status.is_ready);
    assert_eq!(scenario.get_metrics(A).sent_snapshot_count, 1);
    scenario.finish();
}

#[test]
fn snapshot_from_several_sources_survives_a_crash_or_a_leader_change_at_any_time() {
    for (seed, failed_node) in (0..).zip([Some(A), Some(B), Some(SPARE), None].repeat(8)) {
        let mut scenario = Scenario::start(|setup| {
            setup.shorten_log();
            setup.seed = seed;
        });
        scenario.start_load();
        scenario.simulation.run_for(2 * SECOND);
        scenario.simulation.set_members(scenario.shard, vec![A, B, C, SPARE]);
        scenario.wait_for_status(SPARE, |status| status.is_installing_snapshot);
        scenario.run_events(seed * 8);
        assert!(
            scenario.get_status(SPARE).is_installing_snapshot,
            "seed {seed} has no transfer to interrupt"
        );
        match failed_node {
            Some(node) => {
                scenario.simulation.cut_power(node);
                scenario.simulation.run_for(SECOND);
                scenario.simulation.start_node(node);
            }
            None => scenario.make_leader(B),
        }
        scenario.wait_for_status(SPARE, |status| status.is_ready);
        scenario.make_leader(SPARE);
        scenario.finish();
    }
}

/// Returns a scenario whose snapshot has about 16 MiB, mostly of its feed.
fn start_filled_scenario(adjust_setup: impl FnOnce(&mut Setup)) -> Scenario {
    let mut scenario = Scenario::start(|setup| {
        setup.shorten_log();
        setup.config.replica.snapshot_chunk_bytes = 256 << 10;
        adjust_setup(setup);
    });
    for index in 0..512_u32 {
        let value = Value::Bytes(vec![7; 32 << 10].into());
        scenario.commit_mutations(vec![Mutation::Set { key: key!["row", index % 16], value, expiry: None }]);
    }
    scenario.simulation.run_for(SECOND);
    scenario
}

#[test]
fn snapshot_takes_only_the_lowest_rate_of_late_nodes_unless_a_voter_is_missing() {
    // The delay is constant, like that under overload control, so it is the baseline of the commit latency.
    for (delay_ms, founders, expected_ms) in
        [(8, &[A, B, C][..], 0..1_500), (16, &[A, B, C], 3_000..6_000), (16, &[A, B], 0..1_500)]
    {
        let mut scenario = start_filled_scenario(|setup| setup.founders = founders.into());
        let nodes = scenario.simulation.list_nodes();
        scenario.simulation.disrupt_links(&nodes, &nodes, LinkFault::Delay(delay_ms * MILLISECOND));
        let options = FixedRateOptions {
            kind: OperationKind::Read,
            operations_per_s: 2_000,
            duration: 9 * SECOND,
            gateways: nodes,
            timeout: SECOND,
            max_attempt_count: 1,
        };
        let load =
            FixedRateLoad::start(&mut scenario.simulation, scenario.client.clone(), MILLISECOND, options);
        scenario.simulation.run_for(3 * SECOND);
        scenario.simulation.set_members(scenario.shard, [founders, &[SPARE]].concat());
        scenario.wait_for_status(SPARE, |status| status.is_installing_snapshot);
        let start_us = scenario.simulation.get_time_us();
        scenario.wait_for_status(SPARE, |status| status.is_ready);
        let duration_ms = (scenario.simulation.get_time_us() - start_us) / 1000;
        assert!(
            expected_ms.contains(&duration_ms),
            "duration_ms is {duration_ms} with delay_ms {delay_ms}, expected {expected_ms:?}"
        );
        load.wait_until_finished(&mut scenario.simulation);
        scenario.finish();
    }
}

#[test]
fn late_second_voter_does_not_lift_the_throttle_of_a_learner() {
    let mut scenario = start_filled_scenario(|setup| {
        (setup.founders, setup.config.replica.max_snapshot_bytes_per_s) = (vec![A, B], 2 << 20);
    });
    scenario.simulation.set_members(scenario.shard, vec![A, B, SPARE]);
    scenario.wait_for_status(SPARE, |status| status.is_installing_snapshot);
    scenario.simulation.disrupt_links(&[B], &[A], LinkFault::Delay(600 * MILLISECOND));
    scenario.simulation.run_for(2 * SECOND);
    let received_bytes = scenario.get_metrics(SPARE).received_snapshot_bytes;
    assert!(received_bytes < 6 << 20, "received_bytes is {received_bytes}");
    scenario.simulation.heal_network();
    scenario.wait_for_status(SPARE, |status| status.is_ready);
    scenario.finish();
}
