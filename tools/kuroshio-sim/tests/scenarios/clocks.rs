//! Clock jumps and stopped clocks.

use kuroshio_proto::{
    Bundle, Check, Consistency, Expiry, Mutation, NodeId, Operation, Outcome, RegionId, RequestId, Response,
    UnknownReason, Value, key,
};
use kuroshio_sim::{LinkFault, SimulationConfig};

use crate::scenario::*;

pub const HOUR_MS: i64 = 3_600_000;
const NEAR_VOTER: NodeId = NodeId::new(RegionId(1), 0);
const DISTANT_VOTER: NodeId = NodeId::new(RegionId(2), 0);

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

/// Starts a shard whose leader `A` has a round trip of 20 ms to `NEAR_VOTER` and of 150 ms to `DISTANT_VOTER`.
fn start_multi_region_scenario() -> Scenario {
    Scenario::start(|setup| {
        setup.config = SimulationConfig::new(&[5, 1, 1], 0.0);
        setup.founders = vec![A, NEAR_VOTER, DISTANT_VOTER];
        let rtts_ms = [[0.0, 20.0, 150.0], [20.0, 0.0, 150.0], [150.0, 150.0, 0.0]];
        for (region, rtts_ms) in setup.config.spec.regions.iter_mut().zip(rtts_ms) {
            region.rtt_ms = rtts_ms.into();
        }
    })
}

/// Returns the result of a strong read through `A`, and its latency in milliseconds.
fn measure_gold_read(scenario: &mut Scenario) -> (i64, u64) {
    let start_ms = get_correct_time_ms(scenario);
    let read = expect_read(scenario.call_operation(A, &build_gold_read(Consistency::Strong)));
    (get_counters(&read)[0], get_correct_time_ms(scenario) - start_ms)
}

#[test]
fn strong_read_waits_for_a_distant_voter_only_if_the_nearer_clocks_disagree() {
    let wrong_clocks = [DISTANT_VOTER, NEAR_VOTER, A].map(|node| [(node, HOUR_MS), (node, -HOUR_MS)]);
    for (node, offset_ms) in std::iter::once((A, 0)).chain(wrong_clocks.concat()) {
        // The deadlines cover the heartbeat interval of a quiescent shard.
        for ttl_ms in (10_000..12_500).step_by(500) {
            let mut scenario = start_multi_region_scenario();
            let deadline_ms = get_correct_time_ms(&scenario) + ttl_ms;
            let expiry = Some(Expiry::AtMs(deadline_ms));
            scenario.commit_mutations(vec![Mutation::Set {
                key: key!["gold"],
                value: Value::Int(7),
                expiry,
            }]);
            scenario.simulation.set_clock_offset(node, offset_ms);
            scenario.simulation.run_for(4 * SECOND);
            let parameters = format!("node is {node}, offset_ms is {offset_ms}, ttl_ms is {ttl_ms}");
            let (gold, latency_ms) = measure_gold_read(&mut scenario);
            assert_eq!(gold, 7, "{parameters}");
            let max_latency_ms = if offset_ms == 0 || node == DISTANT_VOTER { 30 } else { 200 };
            assert!(latency_ms < max_latency_ms, "latency_ms is {latency_ms}, {parameters}");
            // A reading is half a round trip old, and a commit time may lag it by one round trip.
            let remaining_ms = deadline_ms + 225 - get_correct_time_ms(&scenario);
            scenario.simulation.run_for(remaining_ms as u32 * MILLISECOND);
            assert_eq!(measure_gold_read(&mut scenario).0, 0, "{parameters}");
            scenario.finish();
        }
    }
}

#[test]
fn strong_read_ends_if_two_clocks_disagree_and_the_third_voter_is_silent() {
    let mut scenario = start_multi_region_scenario();
    set_expiring_gold(&mut scenario);
    scenario.simulation.set_clock_offset(A, -HOUR_MS);
    scenario.simulation.run_for(4 * SECOND);
    scenario.simulation.partition_nodes(&[DISTANT_VOTER], LinkFault::Drop);
    for _ in 0..20 {
        assert_eq!(measure_gold_read(&mut scenario).0, 7);
        scenario.simulation.run_for(200 * MILLISECOND);
    }
    scenario.finish();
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
pub fn try_acquire_lock(scenario: &mut Scenario, expiry: Expiry) -> bool {
    let checks = vec![Check::Versionstamp { key: key!["lock"], expected: None }];
    let mutations = vec![Mutation::Set { key: key!["lock"], value: Value::Int(1), expiry: Some(expiry) }];
    let operation = scenario.build_commit(checks, mutations);
    match scenario.call_operation(A, &operation) {
        Ok(Response::Outcome(outcome)) => matches!(outcome, Outcome::Committed(_)),
        result => panic!("the acquisition returned {result:?}, expected an outcome"),
    }
}

/// Requires the retryable refusal of disputed clocks.
pub fn assert_ttl_is_refused(scenario: &mut Scenario) {
    let expiry = Some(Expiry::AfterMs(1_000));
    let operation = scenario
        .build_commit(Vec::new(), vec![Mutation::Set { key: key!["lock"], value: Value::Int(1), expiry }]);
    let result = scenario.call_operation(A, &operation);
    assert!(format!("{result:?}").contains("it is unknown which are correct"), "result is {result:?}");
    assert_eq!(expect_unknown(result), UnknownReason::Unavailable);
}

pub fn get_correct_time_ms(scenario: &Scenario) -> u64 {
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
        assert_ttl_is_refused(&mut scenario);
        scenario.simulation.set_clock_offset(slow_node, -9_000);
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

pub fn step_wall_clocks(scenario: &mut Scenario, nodes: &[NodeId], offset_ms: i64) {
    nodes.iter().for_each(|&node| scenario.simulation.step_wall_clock(node, offset_ms));
}

/// Restarts `nodes` with wall clocks that are wrong by `offset_ms`.
pub fn boot_with_offset(scenario: &mut Scenario, nodes: &[NodeId], offset_ms: i64) {
    nodes.iter().for_each(|&node| scenario.simulation.kill_node(node));
    step_wall_clocks(scenario, nodes, offset_ms);
    nodes.iter().for_each(|&node| scenario.simulation.start_node(node));
    scenario.simulation.run_for(3 * SECOND);
}

/// Returns the error of the time of each node, to the nearest second.
pub fn list_time_errors_s(scenario: &Scenario) -> Vec<i64> {
    let times_ms =
        scenario.simulation.list_nodes().into_iter().map(|node| scenario.simulation.get_node_time_ms(node));
    times_ms
        .map(|time_ms| (time_ms as i64 - get_correct_time_ms(scenario) as i64 + 500).div_euclid(1000))
        .collect()
}

#[test]
fn steps_of_all_wall_clocks_for_less_than_5_minutes_neither_expire_nor_keep_a_key() {
    for offset_ms in [24 * HOUR_MS, -24 * HOUR_MS] {
        let mut scenario = Scenario::start(|_| {});
        let nodes = scenario.simulation.list_nodes();
        assert!(try_acquire_lock(&mut scenario, Expiry::AfterMs(600_000)));
        for _ in 0..2 {
            step_wall_clocks(&mut scenario, &nodes, offset_ms);
            scenario.simulation.run_for(295 * SECOND);
            assert!(!try_acquire_lock(&mut scenario, Expiry::AfterMs(1000)));
            step_wall_clocks(&mut scenario, &nodes, 0);
            scenario.simulation.run_for(2 * SECOND);
        }
        for _ in 0..2 {
            scenario.simulation.run_for(7 * SECOND);
            assert!(try_acquire_lock(&mut scenario, Expiry::AfterMs(1000)));
        }
        scenario.finish();
    }
}

#[test]
fn step_is_adopted_only_if_the_wall_clocks_of_a_majority_agree_on_it() {
    for (offsets_s, expected_errors_s) in [
        ([60, 60, 0, 0, 0], [0; 5]),
        ([60, 60, 70, 70, -60], [0; 5]),
        ([60, 60, 60, 70, 0], [60, 60, 60, 60, 0]),
    ] {
        let mut scenario = Scenario::start(|_| {});
        for (node, offset_s) in scenario.simulation.list_nodes().into_iter().zip(offsets_s) {
            scenario.simulation.step_wall_clock(node, 1000 * offset_s);
        }
        scenario.simulation.run_for(299 * SECOND);
        assert_eq!(list_time_errors_s(&scenario), [0; 5]);
        scenario.simulation.run_for(5 * SECOND);
        assert_eq!(list_time_errors_s(&scenario), expected_errors_s);
    }
}

#[test]
fn node_that_booted_with_a_wrong_clock_keeps_the_time_of_its_peers() {
    for (boot_offset_s, next_offset_s) in
        [(3600, 0), (-3600, 0), (3600, -60), (-3600, 60), (3600, 60), (3600, 7200)]
    {
        let mut scenario = Scenario::start(|_| {});
        boot_with_offset(&mut scenario, &[A], 1000 * boot_offset_s);
        assert_eq!(list_time_errors_s(&scenario), [0; 5]);
        // One peer with the same wall clock is no majority.
        step_wall_clocks(&mut scenario, &[B], 1000 * boot_offset_s);
        scenario.simulation.run_for(2 * SECOND);
        step_wall_clocks(&mut scenario, &[A], 1000 * next_offset_s);
        scenario.simulation.run_for(2 * SECOND);
        assert_eq!(list_time_errors_s(&scenario), [0; 5]);
    }
}

#[test]
fn small_step_of_one_wall_clock_is_adopted_after_5_minutes() {
    let mut scenario = Scenario::start(|_| {});
    step_wall_clocks(&mut scenario, &[A], 200);
    for (duration_s, expected_lead_ms) in [(100, 0), (199, 0), (5, 200), (100, 200)] {
        scenario.simulation.run_for(duration_s * SECOND);
        let lead_ms = scenario.simulation.get_node_time_ms(A) - get_correct_time_ms(&scenario);
        assert!(lead_ms.abs_diff(expected_lead_ms) <= 1, "lead_ms is {lead_ms}, expected {expected_lead_ms}");
    }
}

#[test]
fn lock_that_is_acquired_after_a_boot_before_ntp_outlasts_the_adoption_of_the_step() {
    for founders in [vec![A, B, C], vec![A]] {
        let mut scenario = Scenario::start(|setup| setup.founders = founders);
        let nodes = scenario.simulation.list_nodes();
        scenario.commit_increments(1);
        boot_with_offset(&mut scenario, &nodes, -HOUR_MS);
        scenario.simulation.run_for(100 * SECOND);
        step_wall_clocks(&mut scenario, &nodes, 0);
        assert!(try_acquire_lock(&mut scenario, Expiry::AfterMs(400_000)));
        scenario.simulation.run_for(399 * SECOND);
        assert_eq!(list_time_errors_s(&scenario), [0; 5]);
        assert!(!try_acquire_lock(&mut scenario, Expiry::AfterMs(1000)));
        scenario.simulation.run_for(1_100 * MILLISECOND);
        assert!(try_acquire_lock(&mut scenario, Expiry::AfterMs(1000)));
        scenario.finish();
    }
}

#[test]
fn database_refuses_keys_that_would_expire_late_until_the_clocks_reach_its_commit_time() {
    let mut scenario = Scenario::start(|_| {});
    let nodes = scenario.simulation.list_nodes();
    boot_with_offset(&mut scenario, &nodes, 600_000);
    scenario.commit_increments(1);
    step_wall_clocks(&mut scenario, &nodes, 0);
    scenario.simulation.run_for(310 * SECOND);
    let time_ms = get_correct_time_ms(&scenario);
    for expiry in [Expiry::AfterMs(1000), Expiry::AtMs(time_ms + 10_000)] {
        let mutations = vec![Mutation::Set { key: key!["lock"], value: Value::Int(1), expiry: Some(expiry) }];
        let operation = scenario.build_commit(Vec::new(), mutations);
        assert_eq!(expect_unknown(scenario.call_operation(A, &operation)), UnknownReason::Conflict);
    }
    scenario.commit_increments(1);
    assert!(try_acquire_lock(&mut scenario, Expiry::AtMs(time_ms + 300_000)));
    scenario.simulation.run_for(301 * SECOND);
    assert!(try_acquire_lock(&mut scenario, Expiry::AfterMs(1000)));
    scenario.finish();
}

#[test]
fn region_whose_time_is_behind_the_catalog_can_write_to_it() {
    let mut simulation = crate::repairs::start_placed_cluster(&[3, 3], 2_000);
    for node in simulation.list_region_nodes(RegionId(0)) {
        simulation.set_clock_offset(node, 2 * HOUR_MS);
    }
    simulation.run_for(5 * SECOND);
    let catalog = simulation.get_catalog(NEAR_VOTER).unwrap();
    let [first, second] =
        simulation.block_on(async move { [catalog.confirm_copies().await, catalog.confirm_copies().await] });
    assert!(first.unwrap_err().message.contains("older than the horizon"));
    assert_eq!(second, Ok(Vec::new()));
}
