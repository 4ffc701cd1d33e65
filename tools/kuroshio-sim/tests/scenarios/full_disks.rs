//! Leaders, creations and moves on disks at their reserve. The simulator also checks that no disk fills up.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_catalog::{
    Access, Catalog, DatabaseDefinition, DatabaseScope, MembershipChange, RegionSpec, TokenDefinition,
};
use kuroshio_proto::{Mutation, NodeId, RegionId, RequestError, ShardId, UnknownReason, Value, key};
use kuroshio_sim::Simulation;

use crate::repairs::start_placed_cluster;
use crate::scenario::*;

/// At the default reserve, log writes fit in this space, but no entry does.
const NO_ENTRY_BYTES: u64 = 768 << 10;

fn build_sets(key_count: u32) -> Vec<Mutation> {
    let build_set = |index| Mutation::Set {
        key: key![index],
        value: Value::Bytes(vec![1; 100_000].into()),
        expiry: None,
    };
    (0..key_count).map(build_set).collect()
}

#[test]
fn idle_leader_without_disk_space_hands_over_and_gets_no_leadership_back() {
    let mut scenario = Scenario::start(|_| {});
    let (shard, term) = (scenario.shard, scenario.get_status(A).term);
    scenario.simulation.run_for(10 * SECOND);
    scenario.simulation.write_foreign_file(A, NO_ENTRY_BYTES);
    let leader = scenario.wait_for_leader_after(term);
    let term = scenario.get_status(leader).term;
    for _ in 0..10 {
        scenario.simulation.run_for(SECOND);
        scenario.simulation.transfer_leadership(shard, A);
    }
    assert_eq!(
        (scenario.simulation.find_leader(shard), scenario.get_status(leader).term),
        (Some(leader), term)
    );
    scenario.simulation.remove_foreign_file(A);
    scenario.simulation.run_for(200 * MILLISECOND);
    scenario.commit_increments(1);
    scenario.finish();
}

#[test]
fn leader_keeps_answering_reads_while_no_disk_has_space() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(3);
    let term = scenario.get_status(A).term;
    [B, C, A].into_iter().for_each(|node| {
        scenario.simulation.write_foreign_file(node, 4096);
        scenario.simulation.run_for(10 * SECOND);
    });
    assert_eq!((scenario.read_gold(), scenario.get_status(A).term), (3, term));
    [A, B, C].into_iter().for_each(|node| scenario.simulation.remove_foreign_file(node));
    scenario.finish();
}

/// Fills the disks of `full_nodes` in that order, `interval` apart.
fn check_leader_with_full_disks(full_nodes: &[NodeId], interval: Duration, free_bytes: u64) {
    println!("full_nodes is {full_nodes:?}, interval is {interval:?}, free_bytes is {free_bytes}");
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(3);
    // The shard becomes quiescent, so its leader has old reports of the followers' space.
    scenario.simulation.run_for(10 * SECOND);
    let (shard, term) = (scenario.shard, scenario.get_status(A).term);
    for &node in full_nodes {
        scenario.simulation.write_foreign_file(node, free_bytes);
        if !interval.is_zero() {
            scenario.simulation.run_for(interval);
        }
    }
    scenario.simulation.run_for(20 * SECOND);
    let has_handed_over = full_nodes[0] == A && (full_nodes.len() == 1 || !interval.is_zero());
    let leader = scenario.simulation.find_leader(shard).expect("the shard has no leader");
    let expected_term = term + u64::from(has_handed_over);
    assert_eq!((leader != A, scenario.get_status(leader).term), (has_handed_over, expected_term));
    assert_eq!(scenario.read_gold(), 3);
    if full_nodes.len() > 1 {
        for node in [A, B, C] {
            scenario.simulation.transfer_leadership(shard, node);
            scenario.simulation.run_for(5 * SECOND);
            assert_eq!((scenario.read_gold(), scenario.get_status(leader).term), (3, expected_term));
        }
    }
    full_nodes.iter().for_each(|&node| scenario.simulation.remove_foreign_file(node));
    scenario.simulation.run_for(SECOND);
    scenario.commit_increments(1);
    scenario.finish();
}

#[test]
fn shard_keeps_a_leader_and_answers_reads_with_every_subset_of_full_voters() {
    let subsets: [&[NodeId]; 7] = [&[A], &[B], &[C], &[B, A], &[C, A], &[B, C], &[B, C, A]];
    for subset in subsets {
        let reversed: Vec<_> = subset.iter().copied().rev().collect();
        for free_bytes in [4096, NO_ENTRY_BYTES] {
            check_leader_with_full_disks(subset, 10 * SECOND, free_bytes);
            check_leader_with_full_disks(&reversed, 10 * SECOND, free_bytes);
            check_leader_with_full_disks(&reversed, Duration::ZERO, free_bytes);
        }
    }
}

/// An open bug: see `journal/bugs/open/disk-fills-during-handover.md`.
#[test]
#[should_panic(expected = "the shard has no leader")]
fn shard_keeps_a_leader_if_a_second_disk_fills_during_the_handover() {
    for follower in [B, C] {
        let mut scenario = Scenario::start(|_| {});
        scenario.commit_increments(3);
        let (shard, term) = (scenario.shard, scenario.get_status(A).term);
        scenario.simulation.write_foreign_file(A, 4096);
        while [B, C].iter().all(|&node| scenario.get_status(node).term == term) {
            scenario.run_events(1);
        }
        scenario.simulation.write_foreign_file(follower, 4096);
        scenario.simulation.run_for(20 * SECOND);
        scenario.simulation.find_leader(shard).expect("the shard has no leader");
    }
}

#[test]
fn full_leader_stays_while_the_quorum_needs_its_vote() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(3);
    let term = scenario.get_status(A).term;
    scenario.simulation.write_foreign_file(A, 4096);
    scenario.simulation.kill_node(B);
    scenario.simulation.run_for(20 * SECOND);
    assert_eq!((scenario.read_gold(), scenario.get_status(A).term), (3, term));
    scenario.simulation.remove_foreign_file(A);
    scenario.finish();
}

#[test]
fn withheld_entry_ends_no_epoch_while_both_followers_are_full() {
    let mut scenario = Scenario::start(|_| {});
    let (shard, term) = (scenario.shard, scenario.get_status(A).term);
    let commit = scenario.build_commit(Vec::new(), build_sets(9));
    scenario.simulation.set_writer_paused(shard, A, true);
    scenario.send_operation(GATEWAY, &commit, 5 * SECOND);
    scenario.simulation.run_for(100 * MILLISECOND);
    for (node, free_bytes) in [(A, 2 << 20), (B, 4096), (C, 4096)] {
        scenario.simulation.write_foreign_file(node, free_bytes);
    }
    scenario.simulation.run_for(100 * MILLISECOND);
    scenario.simulation.set_writer_paused(shard, A, false);
    scenario.simulation.run_for(20 * SECOND);
    assert_eq!((scenario.simulation.find_leader(shard), scenario.get_status(A).term), (Some(A), term));
    assert_eq!(scenario.read_gold(), 0);
}

#[test]
fn entry_that_no_longer_fits_is_dropped_and_its_bundle_refused() {
    for founders in [vec![A], vec![A, B, C]] {
        let mut scenario = Scenario::start(|setup| setup.founders = founders.clone());
        let (shard, commit) = (scenario.shard, scenario.build_commit(Vec::new(), build_sets(9)));
        scenario.simulation.set_writer_paused(shard, A, true);
        let task = scenario.send_operation(GATEWAY, &commit, 5 * SECOND);
        scenario.simulation.run_for(100 * MILLISECOND);
        founders.iter().for_each(|&node| scenario.simulation.write_foreign_file(node, 2 << 20));
        scenario.simulation.run_for(100 * MILLISECOND);
        scenario.simulation.set_writer_paused(shard, A, false);
        assert_eq!(expect_unknown(scenario.simulation.wait_for_task(task)), UnknownReason::DiskFull);
    }
}

/// A cluster with the database `game-0`.
struct Fixture {
    simulation: Simulation,
}

impl Fixture {
    fn start(node_counts: &[u16]) -> Self {
        let mut fixture = Self { simulation: start_placed_cluster(node_counts, 600_000) };
        fixture.create_databases("game", 1, 0).unwrap();
        fixture
    }

    fn run_change<T: Send + 'static, Change: Future<Output = Result<T, RequestError>> + Send + 'static>(
        &mut self,
        start_change: impl FnOnce(Arc<Catalog>) -> Change,
    ) -> Result<T, RequestError> {
        self.simulation.block_on(start_change(self.simulation.get_catalog(A).unwrap()))
    }

    fn create_databases(&mut self, prefix: &str, name_count: usize, region: u16) -> Result<(), RequestError> {
        let define_database =
            |index| DatabaseDefinition::new(format!("{prefix}-{index}"), format!("region-{region}"));
        let definitions = (0..name_count).map(define_database).collect();
        self.run_change(async move |catalog| catalog.create_databases(definitions).await.map(drop))
    }

    fn create_token(&mut self) -> Result<String, RequestError> {
        self.run_change(async |catalog| {
            Ok(catalog.create_token(None, define_token()).await?.record.id.clone())
        })
    }

    fn delete_game(&mut self) {
        self.run_change(async |catalog| catalog.delete_database("game-0", None).await).unwrap();
    }
}

fn define_token() -> TokenDefinition {
    TokenDefinition::new(vec![DatabaseScope::Prefix(String::new())], Access::Write)
}

#[track_caller]
fn assert_disk_full<T: std::fmt::Debug>(result: Result<T, RequestError>) {
    let is_disk_full =
        matches!(&result, Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DiskFull);
    assert!(is_disk_full, "result is {result:?}");
}

#[test]
fn one_full_voter_of_the_catalog_stops_no_change() {
    for is_leader in [true, false] {
        let mut fixture = Fixture::start(&[3]);
        let leader = fixture.simulation.find_leader(ShardId::CATALOG).unwrap();
        let node = [A, B, C].into_iter().find(|&node| (node == leader) == is_leader).unwrap();
        fixture.simulation.write_foreign_file(node, NO_ENTRY_BYTES);
        fixture.create_token().unwrap();
        fixture.create_databases("other", 20, 0).unwrap();
        fixture.delete_game();
    }
}

#[test]
fn creations_stop_at_the_reserve_and_removals_continue() {
    let mut fixture = Fixture::start(&[3]);
    let (token_id, reserve_bytes) = (fixture.create_token().unwrap(), 256 << 20);
    for node in fixture.simulation.list_nodes() {
        fixture.simulation.write_foreign_file(node, reserve_bytes + (1 << 20));
    }
    let mut results = (0..100).map(|index| fixture.create_databases(&format!("title-{index}"), 200, 0));
    assert_disk_full(results.find(Result::is_err).expect("20,000 names exceed the space above the reserve"));
    for node in fixture.simulation.list_nodes() {
        let free_bytes = fixture.simulation.measure_free_disk_bytes(node);
        assert!(free_bytes > reserve_bytes - (1 << 20), "node {node} has free_bytes {free_bytes}");
        fixture.simulation.fill_disk_reserve(node);
    }
    fixture.simulation.run_for(10 * SECOND);
    assert_disk_full(fixture.create_databases("late", 1, 0));
    assert_disk_full(fixture.create_token());
    let unconfirmed_nodes = fixture.run_change(async move |catalog| catalog.revoke_token(&token_id).await);
    assert_eq!(unconfirmed_nodes, Ok(Some(Vec::new())));
    let region = RegionSpec { name: "added".into(), rtt_ms: vec![10.0] };
    let change = MembershipChange::AddRegion(region);
    fixture.run_change(async move |catalog| catalog.change_membership(&change).await).unwrap();
    fixture.delete_game();
}

#[test]
fn shard_without_space_takes_no_database_although_the_catalog_has_space() {
    let mut fixture = Fixture::start(&[3, 3]);
    let nodes = [0, 1, 2].map(|index| NodeId::new(RegionId(1), index));
    nodes.into_iter().for_each(|node| fixture.simulation.write_foreign_file(node, 64 << 20));
    fixture.simulation.run_for(10 * SECOND);
    assert_disk_full(fixture.create_databases("remote", 1, 1));
    fixture.create_databases("local", 1, 0).unwrap();
    nodes.into_iter().for_each(|node| fixture.simulation.remove_foreign_file(node));
    fixture.create_databases("remote", 1, 1).unwrap();
}
