//! Wrong clocks that the other nodes of the region, or the other regions, can outvote.

use kuroshio_catalog::{Access, DatabaseScope, TokenDefinition};
use kuroshio_proto::{Commit, Expiry, NodeId, RegionId};
use kuroshio_sim::{LinkFault, SimulationConfig};

use crate::clocks::{
    HOUR_MS, assert_ttl_is_refused, boot_with_offset, get_correct_time_ms, list_time_errors_s,
    step_wall_clocks, try_acquire_lock,
};
use crate::scenario::*;

/// Starts regions of `node_counts` nodes, 80 ms apart. The shard is on `A`, `B` and `C` of the first.
fn start_regions(node_counts: &[u16]) -> Scenario {
    let mut scenario = Scenario::start(|setup| setup.config = SimulationConfig::new(node_counts, 80.0));
    // The founders compare their clocks.
    scenario.simulation.run_for(32 * SECOND);
    scenario
}

fn list_region_nodes(scenario: &Scenario, regions: &[u16]) -> Vec<NodeId> {
    regions.iter().flat_map(|&region| scenario.simulation.list_region_nodes(RegionId(region))).collect()
}

fn restart_in_turn(scenario: &mut Scenario, nodes: &[NodeId], offset_ms: i64) {
    nodes.iter().for_each(|&node| boot_with_offset(scenario, &[node], offset_ms));
}

fn step_for_10_minutes(scenario: &mut Scenario, nodes: &[NodeId], offset_ms: i64) {
    step_wall_clocks(scenario, nodes, offset_ms);
    scenario.simulation.run_for(600 * SECOND);
}

type ClockFault = fn(&mut Scenario, &[NodeId], i64);
const CLOCK_FAULTS: [ClockFault; 3] = [restart_in_turn, boot_with_offset, step_for_10_minutes];

/// Requires that a lock is held until just before `deadline_ms`, and is free just after it.
fn assert_lock_ends_at(scenario: &mut Scenario, deadline_ms: u64) {
    let remaining_ms = deadline_ms - get_correct_time_ms(scenario);
    scenario.simulation.run_for((remaining_ms as u32 - 100) * MILLISECOND);
    assert!(!try_acquire_lock(scenario, Expiry::AfterMs(1)), "the lock has expired early");
    scenario.simulation.run_for(400 * MILLISECOND);
    assert!(try_acquire_lock(scenario, Expiry::AfterMs(1)), "the lock has not expired");
}

fn commit_through_voter(scenario: &mut Scenario) -> Commit {
    let increment = scenario.build_increment();
    expect_commit(scenario.call_operation(A, &increment))
}

/// Returns the earliest permitted deadline.
fn acquire_lock(scenario: &mut Scenario, ttl_ms: u64) -> u64 {
    let deadline_ms = get_correct_time_ms(scenario) + ttl_ms;
    assert!(try_acquire_lock(scenario, Expiry::AfterMs(ttl_ms)));
    deadline_ms
}

#[test]
fn lock_expires_on_time_beside_a_voter_that_started_with_a_wrong_clock_and_a_crashed_one() {
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        let mut scenario = start_regions(&[3]);
        boot_with_offset(&mut scenario, &[B], offset_ms);
        let deadline_ms = acquire_lock(&mut scenario, 5_000);
        scenario.simulation.kill_node(C);
        assert_lock_ends_at(&mut scenario, deadline_ms);
        scenario.simulation.run_for(SECOND);
        let deadline_ms = acquire_lock(&mut scenario, 2_000);
        assert_lock_ends_at(&mut scenario, deadline_ms);
        scenario.finish();
    }
}

#[test]
fn failover_beside_a_voter_that_started_with_a_slow_clock_backdates_no_commit() {
    let mut scenario = Scenario::start(|_| {});
    boot_with_offset(&mut scenario, &[B], -HOUR_MS);
    scenario.commit_increments(1);
    scenario.simulation.run_for(10 * SECOND);
    let crash_time_ms = get_correct_time_ms(&scenario);
    scenario.simulation.kill_node(A);
    assert!(scenario.commit_mutations(Vec::new()).time_ms >= crash_time_ms);
    scenario.finish();
}

#[test]
fn time_that_stood_still_returns_to_that_of_the_peers() {
    let mut scenario = start_regions(&[3]);
    scenario.simulation.pause_node(B, true);
    scenario.simulation.run_for(60 * SECOND);
    scenario.simulation.resume_node(B);
    scenario.simulation.run_for(32 * SECOND);
    assert_eq!(list_time_errors_s(&scenario), [0; 3]);
}

#[test]
fn outvoted_step_lengthens_no_lock_while_the_third_voter_is_down() {
    for stepped_node in [A, B] {
        let mut scenario = start_regions(&[3]);
        step_wall_clocks(&mut scenario, &[stepped_node], HOUR_MS);
        scenario.simulation.run_for(3 * SECOND);
        scenario.simulation.kill_node(C);
        scenario.simulation.run_for(3 * SECOND);
        let deadline_ms = acquire_lock(&mut scenario, 2_000);
        assert_lock_ends_at(&mut scenario, deadline_ms);
        scenario.finish();
    }
}

#[test]
fn ttl_is_refused_while_two_wall_clocks_differ_and_no_third_answers() {
    for stepped_node in [A, B] {
        let mut scenario = start_regions(&[3]);
        scenario.simulation.kill_node(C);
        step_wall_clocks(&mut scenario, &[stepped_node], HOUR_MS);
        assert_ttl_is_refused(&mut scenario);
        commit_through_voter(&mut scenario);
        scenario.simulation.start_node(C);
        scenario.simulation.run_for(3 * SECOND);
        let deadline_ms = acquire_lock(&mut scenario, 2_000);
        assert_lock_ends_at(&mut scenario, deadline_ms);
        scenario.finish();
    }
}

#[test]
fn ttl_is_refused_while_two_followers_share_an_outvoted_step() {
    let mut scenario = Scenario::start(|_| {});
    step_wall_clocks(&mut scenario, &[B, C], HOUR_MS);
    scenario.simulation.run_for(3 * SECOND);
    assert_ttl_is_refused(&mut scenario);
    scenario.commit_increments(1);
    scenario.finish();
}

#[test]
fn small_step_of_all_wall_clocks_shortens_no_lock() {
    let mut scenario = start_regions(&[3]);
    let deadline_ms = acquire_lock(&mut scenario, 290_000);
    step_wall_clocks(&mut scenario, &[A, B, C], 900);
    scenario.simulation.run_for(289_950 * MILLISECOND);
    assert!(get_correct_time_ms(&scenario) < deadline_ms);
    assert!(!try_acquire_lock(&mut scenario, Expiry::AfterMs(1)));
    scenario.finish();
}

#[test]
fn fast_clocks_of_one_region_expire_neither_a_key_nor_a_request_id() {
    for (node_counts, inject_fault) in
        [&[3, 3, 3][..], &[3, 3]].into_iter().flat_map(|counts| CLOCK_FAULTS.map(|fault| (counts, fault)))
    {
        let mut scenario = start_regions(node_counts);
        let deadline_ms = acquire_lock(&mut scenario, 1_500_000);
        let increment = scenario.build_increment();
        let outcome = scenario.call_operation(A, &increment).unwrap();
        inject_fault(&mut scenario, &[A, B, C], 24 * HOUR_MS);
        assert!(commit_through_voter(&mut scenario).time_ms <= get_correct_time_ms(&scenario));
        inject_fault(&mut scenario, &[A, B, C], 0);
        assert_eq!(scenario.call_operation(A, &increment), Ok(outcome));
        assert_lock_ends_at(&mut scenario, deadline_ms);
        scenario.finish();
    }
}

/// A limit: see `journal/decisions/node-clock.md`.
#[test]
#[should_panic(expected = "the lock has expired early")]
fn majority_that_starts_with_fast_clocks_in_the_only_region_expires_no_key() {
    let mut scenario = start_regions(&[3]);
    let deadline_ms = acquire_lock(&mut scenario, 60_000);
    boot_with_offset(&mut scenario, &[A, B], HOUR_MS);
    assert_lock_ends_at(&mut scenario, deadline_ms);
}

#[test]
fn region_whose_clocks_differ_from_those_of_most_regions_refuses_ttls() {
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        let mut scenario = start_regions(&[3, 3, 3]);
        boot_with_offset(&mut scenario, &[A, B, C], offset_ms);
        assert_ttl_is_refused(&mut scenario);
        step_wall_clocks(&mut scenario, &[A, B, C], 0);
        scenario.simulation.run_for(3 * SECOND);
        let deadline_ms = acquire_lock(&mut scenario, 2_000);
        assert_lock_ends_at(&mut scenario, deadline_ms);
        scenario.finish();
    }
}

#[test]
fn fast_clocks_of_most_regions_expire_no_key_whose_voters_are_correct() {
    let mut scenario = start_regions(&[3, 3, 3]);
    let deadline_ms = acquire_lock(&mut scenario, 500_000);
    let fast_nodes = list_region_nodes(&scenario, &[1, 2]);
    boot_with_offset(&mut scenario, &fast_nodes, 24 * HOUR_MS);
    scenario.simulation.run_for(400 * SECOND);
    restart_in_turn(&mut scenario, &[A, B, C], 0);
    boot_with_offset(&mut scenario, &[A, B, C], 0);
    assert_eq!(list_time_errors_s(&scenario)[..3], [0; 3]);
    boot_with_offset(&mut scenario, &fast_nodes, 0);
    assert_lock_ends_at(&mut scenario, deadline_ms);
}

#[test]
fn wrong_start_of_one_of_two_regions_does_not_affect_the_other() {
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        let mut scenario = start_regions(&[3, 3]);
        let wrong_nodes = list_region_nodes(&scenario, &[1]);
        boot_with_offset(&mut scenario, &wrong_nodes, offset_ms);
        scenario.simulation.run_for(400 * SECOND);
        restart_in_turn(&mut scenario, &[A, B, C], 0);
        let deadline_ms = acquire_lock(&mut scenario, 2_000);
        assert_lock_ends_at(&mut scenario, deadline_ms);
        scenario.finish();
    }
}

#[test]
fn tie_with_another_region_outlasts_a_cut() {
    let mut scenario = start_regions(&[3, 3]);
    let deadline_ms = acquire_lock(&mut scenario, 400_000);
    boot_with_offset(&mut scenario, &[A, B, C], 24 * HOUR_MS);
    scenario.simulation.partition_nodes(&[A, B, C], LinkFault::Drop);
    scenario.simulation.run_for(10 * SECOND);
    assert!(commit_through_voter(&mut scenario).time_ms <= get_correct_time_ms(&scenario));
    scenario.simulation.heal_network();
    boot_with_offset(&mut scenario, &[A, B, C], 0);
    assert_lock_ends_at(&mut scenario, deadline_ms);
    scenario.finish();
}

#[test]
fn dead_node_does_not_end_a_tie_of_two_regions() {
    let mut simulation = crate::repairs::start_placed_cluster(&[3, 3], 2_000);
    simulation.run_for(32 * SECOND);
    let dead_node = NodeId::new(RegionId(1), 2);
    simulation.kill_node(dead_node);
    simulation.wait_until("the node is dead", |simulation| {
        simulation.get_catalog(A).unwrap().get_topology().nodes[&dead_node].is_dead
    });
    simulation.run_for(10 * SECOND);
    [A, B, C].into_iter().for_each(|node| simulation.kill_node(node));
    for node in [A, B, C] {
        simulation.step_wall_clock(node, 24 * HOUR_MS);
        simulation.start_node(node);
    }
    simulation.run_for(10 * SECOND);
    assert!(simulation.get_node_time_ms(A) <= simulation.get_handle().get_wall_ms());
}

#[test]
fn rolling_restart_under_a_small_step_shortens_no_lock() {
    let mut scenario = start_regions(&[3]);
    let deadline_ms = acquire_lock(&mut scenario, 15_000);
    restart_in_turn(&mut scenario, &[A, B, C], 900);
    assert_lock_ends_at(&mut scenario, deadline_ms);
    scenario.finish();
}

#[test]
fn wrong_time_follows_a_step_only_as_far_as_the_time_of_the_peers() {
    for (offset_s, next_offset_s) in [(3600, 0), (-3600, 0), (3600, -60), (-3600, 60)] {
        let mut scenario = Scenario::start(|_| {});
        scenario.simulation.set_clock_offset(A, 1000 * offset_s);
        assert_eq!(list_time_errors_s(&scenario), [offset_s, 0, 0, 0, 0]);
        step_wall_clocks(&mut scenario, &[A], 1000 * next_offset_s);
        scenario.simulation.run_for(2 * SECOND);
        assert_eq!(list_time_errors_s(&scenario), [0; 5]);
    }
}

#[test]
fn region_that_starts_while_it_is_cut_off_expires_keys_by_its_own_clocks() {
    let mut scenario = start_regions(&[3, 3, 3]);
    let deadline_ms = acquire_lock(&mut scenario, 20_000);
    scenario.simulation.partition_nodes(&[A, B, C], LinkFault::Drop);
    boot_with_offset(&mut scenario, &[A, B, C], 0);
    assert_lock_ends_at(&mut scenario, deadline_ms);
    scenario.finish();
}

#[test]
fn node_that_starts_with_a_slow_clock_never_accepts_an_expired_token() {
    for (region_node_counts, slow_node_count, is_alone) in
        [(&[3, 3][..], 1, false), (&[3, 3], 1, true), (&[3, 3], 3, false), (&[3, 3, 3], 3, false)]
    {
        let mut simulation = crate::repairs::start_placed_cluster(region_node_counts, 60_000);
        let catalog = simulation.get_catalog(A).unwrap();
        let definition = TokenDefinition {
            expires_at_ms: Some(simulation.get_handle().get_wall_ms() + 5_000),
            ..TokenDefinition::new(vec![DatabaseScope::Prefix(String::new())], Access::Write)
        };
        let token =
            simulation.block_on(async move { catalog.create_token(None, definition).await }).unwrap().token;
        simulation.run_for(2 * SECOND);
        simulation.get_catalog(NodeId::new(RegionId(1), 0)).unwrap().authenticate_token(&token).unwrap();
        simulation.run_for(4 * SECOND);
        let slow_nodes = &simulation.list_region_nodes(RegionId(1))[..slow_node_count];
        let stopped_nodes = if is_alone { simulation.list_nodes() } else { slow_nodes.to_vec() };
        stopped_nodes.into_iter().for_each(|node| simulation.kill_node(node));
        for &node in slow_nodes {
            simulation.step_wall_clock(node, -HOUR_MS / 2);
            simulation.start_node(node);
        }
        for _ in 0..1_000 {
            for &node in slow_nodes {
                let result = simulation.get_catalog(node).unwrap().authenticate_token(&token);
                assert!(result.is_err(), "node {node} accepts the token");
            }
            simulation.run_for(5 * MILLISECOND);
        }
    }
}
