//! Lost replies and repeated requests.

use kuroshio_proto::{Check, Mutation, Operation, Outcome, Response, UnknownReason, Value, key};
use kuroshio_replica::JobKind;
use kuroshio_sim::{JobFault, LinkFault};

use crate::scenario::*;

/// Commits `operation` through a gateway that never receives the reply, from the leader or through a follower.
fn commit_with_lost_reply(scenario: &mut Scenario, operation: &Operation) {
    scenario.simulation.disrupt_links(&[A, B, C], &[GATEWAY], LinkFault::Drop);
    assert_eq!(expect_unknown(scenario.call_operation(GATEWAY, operation)), UnknownReason::Timeout);
    assert_eq!(scenario.read_gold(), 1);
    scenario.simulation.heal_network();
}

#[test]
fn retry_after_a_lost_reply_and_a_failover_applies_once() {
    let mut scenario = Scenario::start(|_| {});
    let operation = scenario.build_increment();
    commit_with_lost_reply(&mut scenario, &operation);
    scenario.simulation.cut_power(A);
    assert_eq!(expect_commit(scenario.call_operation(GATEWAY, &operation)).versionstamp.sequence, 1);
    assert_eq!(scenario.read_gold(), 1);
    scenario.finish();
}

#[test]
fn gateway_with_a_broken_link_to_the_leader_commits_once_through_a_follower() {
    for gateway in [GATEWAY, B] {
        for (senders, receivers) in
            [(&[A][..], &[gateway][..]), (&[gateway], &[A]), (&[A, gateway], &[A, gateway])]
        {
            let mut scenario = Scenario::start(|_| {});
            scenario.simulation.disrupt_links(senders, receivers, LinkFault::Drop);
            for sequence in 1..=20 {
                let operation = scenario.build_increment();
                assert_eq!(
                    expect_commit(scenario.call_operation(gateway, &operation)).versionstamp.sequence,
                    sequence
                );
                scenario.simulation.run_for(SECOND);
            }
            assert_eq!(scenario.read_gold(), 20);
            scenario.finish();
        }
    }
}

#[test]
fn refused_retry_of_a_committed_bundle_waits_for_its_outcome() {
    let mut scenario = Scenario::start(|setup| setup.config.max_in_flight_bytes = 800);
    let operation = scenario.build_increment();
    commit_with_lost_reply(&mut scenario, &operation);

    // An unapplied bundle occupies the database's whole share of the memory.
    let end_us = scenario.simulation.get_time_us() + 400_000;
    scenario.simulation.inject_job_fault(A, JobKind::Apply, JobFault::StallAll(end_us));
    scenario.commit_increments(1);
    assert_eq!(expect_commit(scenario.call_operation(GATEWAY, &operation)).versionstamp.sequence, 1);
    assert!(scenario.simulation.get_time_us() > end_us, "the leader did not refuse the retry");

    scenario.simulation.run_for(SECOND);
    let cancellation = Operation::Cancel(get_request_id(&operation));
    assert_eq!(expect_commit(scenario.call_operation(GATEWAY, &cancellation)).versionstamp.sequence, 1);
    scenario.finish();
}

#[test]
fn refused_retransmission_of_a_committed_bundle_is_not_overloaded() {
    let mut scenario = Scenario::start(|setup| setup.config.max_in_flight_bytes = 800);
    let operation = scenario.build_increment();
    scenario.simulation.disrupt_links(&[A, B, C], &[GATEWAY], LinkFault::Drop);
    let call = scenario.send_operation(GATEWAY, &operation, 5 * SECOND);
    scenario.simulation.run_for(800 * MILLISECOND);
    scenario.simulation.heal_network();

    // An unapplied bundle occupies the database's memory when the router sends the request again, after 1 s.
    let end_us = scenario.simulation.get_time_us() + 400_000;
    scenario.simulation.inject_job_fault(A, JobKind::Apply, JobFault::StallAll(end_us));
    scenario.commit_increments(1);
    assert_eq!(expect_commit(scenario.simulation.wait_for_task(call)).versionstamp.sequence, 1);
    assert!(scenario.simulation.get_time_us() > end_us, "the leader did not refuse the retransmission");
    scenario.simulation.run_for(SECOND);
    assert_eq!(scenario.read_gold(), 2);
    scenario.finish();
}

#[test]
fn outcomes_survive_state_changes_a_restart_and_a_snapshot() {
    let mut scenario = Scenario::start(Setup::shorten_log);
    let check = Check::Counter { key: key!["gold"], at_least: Some(5), at_most: None };
    let operations =
        [scenario.build_increment(), scenario.build_commit(vec![check], vec![build_add(key!["gold"], -5)])];
    let send_all = |scenario: &mut Scenario| {
        operations.each_ref().map(|operation| scenario.call_operation(GATEWAY, operation))
    };
    let originals = send_all(&mut scenario);
    assert!(matches!(
        originals,
        [Ok(Response::Outcome(Outcome::Committed(_))), Ok(Response::Outcome(Outcome::NotCommitted(_)))]
    ));

    scenario.commit_increments(20);
    assert_eq!(send_all(&mut scenario), originals);

    [A, B, C].into_iter().for_each(|node| scenario.simulation.cut_power(node));
    scenario.simulation.end_faults();
    assert_eq!(send_all(&mut scenario), originals);

    scenario.simulation.run_for(SECOND);
    scenario.simulation.erase_disk(C);
    scenario.simulation.start_node(C);
    scenario.make_leader(C);
    assert_eq!(scenario.get_metrics(C).installed_snapshot_count, 1);
    assert_eq!(send_all(&mut scenario), originals);
    assert_eq!(scenario.read_gold(), 21);
    scenario.finish();
}

#[test]
fn attempt_that_arrives_after_its_retry_or_after_the_retention_has_no_effect() {
    for (delay, is_expired) in [(100 * MILLISECOND, false), (20 * SECOND, true)] {
        let mut scenario = Scenario::start(|setup| setup.settings.request_retention_ms = 5_000);
        let operation = scenario.build_increment();
        scenario.simulation.disrupt_links(&[GATEWAY], &[A, B, C], LinkFault::Hold);
        expect_unknown(scenario.call_operation(GATEWAY, &operation));
        let original = expect_commit(scenario.call_operation(SPARE, &operation));

        scenario.simulation.run_for(delay);
        scenario.simulation.heal_network();
        scenario.simulation.run_for(100 * MILLISECOND);
        assert_eq!(scenario.read_gold(), 1);
        match scenario.call_operation(GATEWAY, &operation) {
            result if is_expired => assert_eq!(expect_unknown(result), UnknownReason::RequestIdExpired),
            result => assert_eq!(expect_commit(result), original),
        }
        scenario.finish();
    }
}

#[test]
fn limit_on_outcomes_survives_a_failover_and_ends_with_the_retention() {
    let mut scenario = Scenario::start(|setup| {
        (setup.settings.max_size_bytes, setup.settings.request_retention_ms) = (1 << 20, 30_000);
    });
    let value = Value::Bytes(vec![7; 64 << 10].into());
    scenario.commit_mutations(vec![Mutation::Set { key: key!["large"], value, expiry: None }]);
    // Each rejection holds 512 KiB, and the limit is 32 MiB.
    let checks = vec![Check::Versionstamp { key: key!["large"], expected: None }; 8];
    let commits: Vec<_> = (0..64).map(|_| scenario.build_commit(checks.clone(), Vec::new())).collect();
    let outcomes: Vec<_> =
        commits.iter().map(|commit| scenario.call_operation(GATEWAY, commit).unwrap()).collect();

    scenario.simulation.cut_power(A);
    let increment = scenario.build_increment();
    assert_eq!(
        expect_unknown(scenario.call_operation(GATEWAY, &increment)),
        UnknownReason::RequestIdQuotaExceeded
    );
    scenario.call_operation(GATEWAY, &Operation::Cancel(get_request_id(&increment))).unwrap();
    scenario.commit_mutations(vec![Mutation::Delete { key: key!["large"] }]);
    assert_eq!(scenario.call_operation(GATEWAY, &commits[0]).unwrap(), outcomes[0]);

    scenario.simulation.run_for(40 * SECOND);
    scenario.commit_increments(1);
    assert_eq!(scenario.read_gold(), 1);
    scenario.finish();
}
