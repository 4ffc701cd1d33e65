//! Clock jumps and stopped clocks.

use kuroshio_proto::{
    Bundle, Check, Consistency, Expiry, Mutation, Operation, Outcome, RequestId, Response, UnknownReason,
    Value, key,
};
use kuroshio_sim::LinkFault;

use crate::scenario::*;

const HOUR_MS: i64 = 3_600_000;

fn set_expiring_gold(scenario: &mut Scenario) {
    let expiry = Some(Expiry::AfterMs(60_000));
    scenario.commit_mutations(vec![Mutation::Set { key: key!["gold"], value: Value::Int(7), expiry }]);
}

#[test]
fn one_wrong_clock_neither_expires_a_key_early_nor_keeps_it() {
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        let mut scenario = Scenario::start(|_| {});
        set_expiring_gold(&mut scenario);
        scenario.simulation.set_clock_offset(A, offset_ms);
        scenario.simulation.run_for(59 * SECOND);
        assert_eq!(scenario.read_gold(), 7);
        scenario.simulation.run_for(1_100 * MILLISECOND);
        assert_eq!(scenario.read_gold(), 0);
        scenario.finish();
    }
}

#[test]
fn expired_key_stays_absent_after_the_clocks_return_and_the_leader_stops() {
    let mut scenario = Scenario::start(|_| {});
    set_expiring_gold(&mut scenario);
    [A, B, C].into_iter().for_each(|node| scenario.simulation.set_clock_offset(node, HOUR_MS / 2));
    scenario.simulation.run_for(200 * MILLISECOND);
    assert_eq!(scenario.read_gold(), 0);

    [A, B, C].into_iter().for_each(|node| scenario.simulation.set_clock_offset(node, -HOUR_MS));
    scenario.simulation.pause_node(A, true);
    scenario.simulation.partition_nodes(&[A], LinkFault::Drop);
    assert_eq!(scenario.read_gold(), 0);
    scenario.commit_increments(1);
    scenario.simulation.resume_node(A);
    expect_unknown(scenario.call_operation(A, &build_gold_read(Consistency::Strong)));
    assert_eq!(scenario.read_gold(), 1);
    scenario.finish();
}

/// Returns whether a request through the node `A` has acquired the lock.
fn try_acquire_lock(scenario: &mut Scenario, expiry: Expiry) -> bool {
    let checks = vec![Check::Versionstamp { key: key!["lock"], expected: None }];
    let mutations = vec![Mutation::Set { key: key!["lock"], value: Value::Int(1), expiry: Some(expiry) }];
    let operation = scenario.build_commit(checks, mutations);
    match scenario.call_operation(A, &operation) {
        Ok(Response::Outcome(outcome)) => matches!(outcome, Outcome::Committed(_)),
        result => panic!("the acquisition returned {result:?}, expected an outcome"),
    }
}

fn get_correct_time_ms(scenario: &Scenario) -> u64 {
    scenario.simulation.get_handle().get_wall_ms()
}

#[test]
fn lock_that_is_acquired_after_a_pause_lasts_for_its_ttl() {
    for stops_leader_clock in [false, true] {
        let mut scenario = Scenario::start(|_| {});
        scenario.commit_increments(1);
        [A, B, C]
            .into_iter()
            .for_each(|node| scenario.simulation.pause_node(node, stops_leader_clock && node == A));
        scenario.simulation.run_for(20 * SECOND);
        [A, B, C].into_iter().for_each(|node| scenario.simulation.resume_node(node));
        assert!(try_acquire_lock(&mut scenario, Expiry::AfterMs(10_000)));
        scenario.simulation.run_for(9 * SECOND);
        assert!(!try_acquire_lock(&mut scenario, Expiry::AfterMs(10_000)));
        scenario.simulation.run_for(1_100 * MILLISECOND);
        assert!(try_acquire_lock(&mut scenario, Expiry::AfterMs(10_000)));
        scenario.finish();
    }
}

#[test]
fn lock_that_expired_during_a_pause_is_absent_for_the_first_commit() {
    let mut scenario = Scenario::start(|_| {});
    assert!(try_acquire_lock(&mut scenario, Expiry::AfterMs(10_000)));
    [A, B, C].into_iter().for_each(|node| scenario.simulation.pause_node(node, false));
    scenario.simulation.run_for(20 * SECOND);
    [A, B, C].into_iter().for_each(|node| scenario.simulation.resume_node(node));
    let operation =
        scenario.build_commit(vec![Check::Versionstamp { key: key!["lock"], expected: None }], Vec::new());
    let result = scenario.call_operation(A, &operation);
    assert!(matches!(result, Ok(Response::Outcome(Outcome::Committed(_)))), "{result:?}");
    scenario.finish();
}

#[test]
fn lock_that_is_acquired_beside_a_slow_clock_survives_the_return_of_the_third_voter() {
    for slow_node in [A, B] {
        let mut scenario = Scenario::start(|_| {});
        scenario.simulation.set_clock_offset(slow_node, -HOUR_MS);
        scenario.commit_increments(1);
        scenario.simulation.kill_node(C);
        scenario.simulation.run_for(18 * SECOND);
        assert!(try_acquire_lock(&mut scenario, Expiry::AfterMs(15_000)));
        scenario.simulation.start_node(C);
        scenario.simulation.run_for(14 * SECOND);
        assert!(!try_acquire_lock(&mut scenario, Expiry::AfterMs(15_000)));
        scenario.simulation.run_for(1_100 * MILLISECOND);
        assert!(try_acquire_lock(&mut scenario, Expiry::AfterMs(15_000)));
        scenario.finish();
    }
}

#[test]
fn fast_leader_clock_neither_shortens_nor_extends_a_lock() {
    let mut scenario = Scenario::start(|_| {});
    scenario.simulation.set_clock_rate(A, 2_000);
    for trial_index in 0..20 {
        scenario.simulation.run_for(1_550 * MILLISECOND);
        let expiry = [Expiry::AfterMs(1_500), Expiry::AtMs(get_correct_time_ms(&scenario) + 1_500)];
        assert!(try_acquire_lock(&mut scenario, expiry[trial_index as usize % 2]), "trial {trial_index}");
        scenario.simulation.run_for((800 + 30 * trial_index) * MILLISECOND);
        assert!(!try_acquire_lock(&mut scenario, Expiry::AfterMs(1)), "trial {trial_index}");
    }
    scenario.finish();
}

#[test]
fn absolute_deadline_before_a_commit_time_that_is_ahead_does_not_pass_early() {
    let mut scenario = Scenario::start(|_| {});
    scenario.simulation.set_clock_rate(A, 2_000);
    let has_leading_commit_time = (0..20).any(|trial_index| {
        scenario.simulation.run_for((800 + 30 * trial_index) * MILLISECOND);
        scenario.commit_mutations(Vec::new()).time_ms > get_correct_time_ms(&scenario) + 300
    });
    assert!(has_leading_commit_time);
    let expiry = Expiry::AtMs(get_correct_time_ms(&scenario) + 200);
    assert!(try_acquire_lock(&mut scenario, expiry));
    assert!(!try_acquire_lock(&mut scenario, expiry));
    scenario.finish();
}

#[test]
fn fresh_ids_commit_after_all_clocks_were_ahead_and_earlier_ids_never_execute() {
    let build_increment = |scenario: &Scenario, lead_ms: i64| {
        let request_id =
            RequestId::from_time(get_correct_time_ms(scenario).strict_add_signed(lead_ms), &[7; 10]);
        let mutations = vec![build_add(key!["gold"], 1)];
        Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations })
    };
    let mut scenario = Scenario::start(|_| {});
    let trimmed = build_increment(&scenario, 0);
    scenario.call_operation(A, &trimmed).unwrap();

    [A, B, C].into_iter().for_each(|node| scenario.simulation.set_clock_offset(node, 24 * HOUR_MS));
    scenario.simulation.run_for(3 * SECOND);
    let (refused, leading) = (build_increment(&scenario, 0), build_increment(&scenario, 24 * HOUR_MS));
    let leading_outcome = scenario.call_operation(A, &leading).unwrap();
    assert_eq!(expect_unknown(scenario.call_operation(A, &refused)), UnknownReason::RequestIdExpired);
    scenario.simulation.run_for(8 * SECOND);

    [A, B, C].into_iter().for_each(|node| scenario.simulation.set_clock_offset(node, 0));
    scenario.simulation.run_for(3 * SECOND);
    let fresh = build_increment(&scenario, 0);
    scenario.call_operation(A, &fresh).unwrap();
    for operation in [trimmed, refused] {
        assert_eq!(expect_unknown(scenario.call_operation(A, &operation)), UnknownReason::RequestIdExpired);
    }
    assert_eq!(scenario.call_operation(A, &leading), Ok(leading_outcome));
    assert_eq!(scenario.read_gold(), 3);
    scenario.finish();
}

#[test]
fn clocks_that_are_fast_more_than_a_second_apart_expire_nothing_on_an_idle_shard() {
    let expiries = [Some(Expiry::AfterMs(60_000)), None];
    for (expiry, phase_index) in
        expiries.into_iter().flat_map(|expiry| (0..10).map(move |index| (expiry, index)))
    {
        let mut scenario = Scenario::start(|_| {});
        scenario.commit_mutations(vec![Mutation::Set { key: key!["gold"], value: Value::Int(7), expiry }]);
        scenario.simulation.set_clock_offset(B, 24 * HOUR_MS);
        scenario.simulation.run_for(10 * SECOND + phase_index * 200 * MILLISECOND);
        scenario.simulation.set_clock_offset(B, 0);
        scenario.simulation.run_for(1_200 * MILLISECOND);
        // The leader keeps the reading of `B` from before the correction.
        scenario.simulation.disrupt_links(&[B], &[A], LinkFault::Drop);
        scenario.simulation.set_clock_offset(C, 24 * HOUR_MS);
        for _ in 0..20 {
            let commit = scenario.commit_mutations(Vec::new());
            assert!(commit.time_ms <= get_correct_time_ms(&scenario), "phase_index is {phase_index}");
            assert_eq!(scenario.read_gold(), 7);
            scenario.simulation.run_for(10 * MILLISECOND);
        }
        scenario.finish();
    }
}

/// A commit time that advanced during either step back of the clocks would pass the deadline early.
#[test]
fn step_back_of_all_clocks_expires_no_key_early() {
    for (lead_ms, lag_ms) in [(30_000, 0), (0, 30_000)] {
        let mut scenario = Scenario::start(|_| {});
        let commit_with_offset = |scenario: &mut Scenario, offset_ms| {
            [A, B, C].into_iter().for_each(|node| scenario.simulation.set_clock_offset(node, offset_ms));
            scenario.simulation.run_for(3 * SECOND);
            scenario.commit_mutations(Vec::new());
        };
        commit_with_offset(&mut scenario, 0);
        commit_with_offset(&mut scenario, -lag_ms);
        set_expiring_gold(&mut scenario);
        commit_with_offset(&mut scenario, lead_ms);
        commit_with_offset(&mut scenario, 0);
        scenario.simulation.run_for(48 * SECOND);
        assert_eq!(scenario.read_gold(), 7, "lead_ms is {lead_ms}");
        scenario.simulation.run_for(7 * SECOND);
        assert_eq!(scenario.read_gold(), 0, "lead_ms is {lead_ms}");
    }
}
