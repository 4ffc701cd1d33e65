//! The listings of a backup at high round-trip times, and the deletions that wait for it after a leader change or a move.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;

use futures::future::{Either, select};
use kuroshio_catalog::{
    Access, DatabaseDefinition, DatabaseScope, Grant, MAX_NEW_RTT_MS, Survive, TokenDefinition,
};
use kuroshio_proto::*;
use kuroshio_sim::{LinkFault, RarePath, Simulation, SimulationConfig, build_fast_placement};

use crate::repairs::{HOME, start_placed_cluster};
use crate::scenario::*;

const NAME: &str = "game";
const REMOTE: RegionId = RegionId(1);

fn check_listing(rtt_ms: f64) -> Simulation {
    let mut config = SimulationConfig::new(&[3, 3, 3], MAX_NEW_RTT_MS);
    config.add_placement(build_fast_placement());
    // A cluster of an earlier release may exceed `MAX_NEW_RTT_MS`.
    config.spec.regions = SimulationConfig::new(&[3, 3, 3], rtt_ms).spec.regions;
    let mut simulation = Simulation::new(config, 0);
    simulation.create_database(NAME, REMOTE, Survive::Region);
    simulation.run_for(60 * SECOND);
    let catalog = simulation.get_catalog(NodeId::new(RegionId(2), 0)).unwrap();
    let answers = simulation.block_on(async move {
        let has_catalog = catalog.synchronize_copy().await.is_some();
        let (heads, _) = catalog.fetch_heads(&[catalog.get_cached_database(NAME).unwrap()], None).await;
        [has_catalog, heads[0].is_some(), catalog.describe_database(NAME).await.unwrap().sequence.is_some()]
    });
    assert_eq!(answers, [true; 3], "rtt_ms is {rtt_ms}");
    simulation
}

#[test]
fn remote_database_is_listed_and_described_at_a_high_rtt() {
    [700.0, 1500.0, 2500.0].into_iter().for_each(|rtt_ms| drop(check_listing(rtt_ms)));
}

/// Shows journal/bugs/open/earlier-rtt-stops-catalog.md.
#[test]
#[should_panic(expected = "the catalog is unavailable")]
fn remote_database_is_created_at_the_highest_rtt_of_an_earlier_release() {
    check_listing(5000.0);
}

#[test]
fn remote_database_is_created_and_listed_at_the_highest_rtt() {
    let mut simulation = check_listing(MAX_NEW_RTT_MS);
    let catalog = simulation.get_catalog(NodeId::new(RegionId(2), 2)).unwrap();
    // Each change must succeed in its first attempt.
    let changes = simulation.spawn_task(None, async move {
        let definition = DatabaseDefinition {
            survive: Some(Survive::Region),
            ..DatabaseDefinition::new("other", "region-1")
        };
        catalog.create_databases(vec![definition]).await.unwrap();
        let definition = TokenDefinition::new(vec![DatabaseScope::Name(NAME.into())], Access::Read);
        let issued = catalog.create_token(None, definition).await.unwrap();
        assert_eq!(catalog.revoke_token(&issued.record.id).await.unwrap(), Some(Vec::new()));
        catalog.move_database(NAME, "region-0", None).await.unwrap();
        assert_eq!(catalog.wait_for_move(NAME).await.unwrap().home_region, RegionId(0));
        catalog.delete_database(NAME, None).await.unwrap();
    });
    assert!(simulation.run_until(400 * SECOND, |_| changes.take_result().is_some()));
}

/// Starts a backup of the database through node `A`. Returns the last sequence number that it has stored.
fn start_follower(simulation: &mut Simulation) -> Rc<Cell<Option<u64>>> {
    let (handle, catalog) = (simulation.get_handle(), simulation.get_catalog(A).unwrap());
    let stored_sequence = Rc::new(Cell::new(None));
    let result = stored_sequence.clone();
    simulation.spawn_task(Some(A), async move {
        let mut pass = BackupPass { backup_id: 1, number: 0, stored_number: 0, partition: None };
        while let Some(record) = catalog.get_cached_database(NAME) {
            pass.number += 1;
            let (heads, closed_databases) = catalog.fetch_heads(&[record], Some(pass)).await;
            if let [Some(head)] = heads[..] {
                pass.stored_number = pass.number;
                stored_sequence.set(Some(head.position.sequence));
            }
            handle.sleep_for(if closed_databases.is_empty() { 4 * SECOND } else { 100 * MILLISECOND }).await;
        }
    });
    simulation.wait_until("the backup has a head", |_| result.get().is_some());
    result
}

/// Runs `inject_change` between a commit that the backup has not listed and a deletion.
fn check_deletion(inject_change: impl FnOnce(&mut Simulation, ShardId)) {
    let mut simulation = start_placed_cluster(&[3, 3], 600_000);
    simulation.create_database(NAME, REMOTE, Survive::Zone);
    simulation.run_for(30 * SECOND);
    let stored_sequence = start_follower(&mut simulation);
    let shard = simulation.get_catalog(A).unwrap().get_cached_database(NAME).unwrap().route.shard;
    let sequence = expect_commit(commit_addition(&mut simulation, A)).versionstamp.sequence;
    let deletion = wait_for_backups(&simulation, A);
    inject_change(&mut simulation, shard);
    assert!(stored_sequence.get() < Some(sequence));
    simulation.block_on(deletion).unwrap();
    assert!(stored_sequence.get() >= Some(sequence), "the backup ends at {:?}", stored_sequence.get());
}

#[test]
fn deletion_waits_for_a_backup_after_a_crash_of_the_leader() {
    check_deletion(|simulation, shard| simulation.kill_node(simulation.find_leader(shard).unwrap()));
}

#[test]
fn deletion_waits_for_a_backup_at_the_end_of_a_move() {
    for step in [RarePath::SourceSealed, RarePath::SourceReleased] {
        check_deletion(|simulation, _| {
            let (catalog, region) = (simulation.get_catalog(A).unwrap(), format!("region-{}", HOME.0));
            simulation.spawn_task(Some(A), async move { catalog.move_database(NAME, &region, None).await });
            simulation.wait_until("the step is committed", |simulation| {
                simulation.list_move_steps().contains(&step)
            });
        });
    }
}

/// The backup never confirms the head, so the wait ends only by its timeout.
#[test]
fn timeout_of_the_wait_for_backups_restarts_at_the_target_of_a_move() {
    let mut simulation = start_placed_cluster(&[3, 3], 600_000);
    simulation.create_database(NAME, REMOTE, Survive::Zone);
    simulation.run_for(30 * SECOND);
    let catalog = simulation.get_catalog(A).unwrap();
    let source = catalog.get_cached_database(NAME).unwrap().route.shard;
    let region = format!("region-{}", HOME.0);
    simulation.spawn_task(Some(A), async move { catalog.move_database(NAME, &region, None).await.unwrap() });
    start_lagging_follower(&mut simulation);
    simulation.wait_until("the source is sealed", |simulation| {
        simulation.list_move_steps().contains(&RarePath::SourceSealed)
    });
    let (handle, catalog) = (simulation.get_handle(), simulation.get_catalog(A).unwrap());
    let deletion = wait_for_backups(&simulation, A);
    let time_out_at_target = async move {
        while catalog.get_cached_database(NAME).unwrap().route.shard == source {
            handle.sleep_for(MILLISECOND).await;
        }
        handle.sleep_for(7 * SECOND).await;
    };
    simulation.block_on(async move {
        match select(pin!(time_out_at_target), pin!(deletion)).await {
            Either::Left(((), deletion)) => deletion.await.unwrap(),
            Either::Right((result, _)) => panic!("the wait returned {result:?} within 7 s at the target"),
        }
    });
}

/// The backup never confirms the head, so the wait ends only by its timeout.
#[test]
fn timeout_of_the_wait_for_backups_restarts_at_a_new_leader() {
    let mut simulation = start_placed_cluster(&[3, 3], 600_000);
    simulation.create_database(NAME, REMOTE, Survive::Zone);
    simulation.run_for(30 * SECOND);
    let shard = simulation.get_catalog(A).unwrap().get_cached_database(NAME).unwrap().route.shard;
    start_lagging_follower(&mut simulation);
    simulation.run_for(2 * SECOND);
    let deletion = simulation.spawn_task(Some(A), wait_for_backups(&simulation, A));
    simulation.run_for(5 * SECOND);
    simulation.kill_node(simulation.find_leader(shard).unwrap());
    simulation.run_for(7 * SECOND);
    assert_eq!(deletion.take_result(), None, "the wait has ended within 7 s at the new leader");
    simulation.wait_for_task(deletion).unwrap();
}

/// Starts a backup through node `A` that renews its lease, and never stores a pass.
fn start_lagging_follower(simulation: &mut Simulation) {
    let (handle, catalog) = (simulation.get_handle(), simulation.get_catalog(A).unwrap());
    simulation.spawn_task(Some(A), async move {
        let pass = BackupPass { backup_id: 1, number: 1, stored_number: 0, partition: None };
        while let Some(record) = catalog.get_cached_database(NAME) {
            catalog.fetch_heads(&[record], Some(pass)).await;
            handle.sleep_for(SECOND).await;
        }
    });
}

/// Returns a cluster with a followed database, and the nodes of its home region, which has no voter of the catalog.
fn start_followed_cluster() -> (Simulation, Vec<NodeId>) {
    let mut simulation = start_placed_cluster(&[3, 3], 600_000);
    simulation.create_database(NAME, REMOTE, Survive::Zone);
    simulation.run_for(30 * SECOND);
    start_follower(&mut simulation);
    let mut nodes = simulation.list_nodes();
    nodes.retain(|node| node.get_region() == REMOTE);
    (simulation, nodes)
}

fn wait_for_backups(
    simulation: &Simulation,
    node: NodeId,
) -> impl Future<Output = Result<(), RequestError>> + use<> {
    let catalog = simulation.get_catalog(node).unwrap();
    let revision = catalog.get_cached_database(NAME).unwrap().revision;
    async move { catalog.wait_for_backups(&Grant::ClusterAdmin, NAME, revision).await }
}

fn commit_addition(simulation: &mut Simulation, node: NodeId) -> OperationResult {
    let route = simulation.get_catalog(node).unwrap().get_cached_database(NAME).unwrap().route;
    let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key!["gold"], 1)] };
    let (handle, operation) =
        (simulation.get_handle(), Operation::new_commit(RequestId::Permanent("last".into()), bundle));
    simulation.block_on(async move { handle.call_operation(node, route, &operation, SECOND).await })
}

#[test]
fn deletion_does_not_begin_while_its_shard_is_cut_off() {
    let (mut simulation, home_nodes) = start_followed_cluster();
    simulation.partition_nodes(&home_nodes, LinkFault::Drop);
    let result = simulation.block_on(wait_for_backups(&simulation, A));
    assert!(
        matches!(&result, Err(RequestError::Unknown(cause)) if cause.message.contains("has not begun")),
        "{result:?}"
    );
}

#[test]
fn deletion_without_the_catalog_stops_no_commit() {
    let (mut simulation, home_nodes) = start_followed_cluster();
    simulation.partition_nodes(&home_nodes, LinkFault::Drop);
    let deletion = simulation.spawn_task(Some(home_nodes[0]), wait_for_backups(&simulation, home_nodes[0]));
    simulation.run_for(SECOND);
    expect_commit(commit_addition(&mut simulation, home_nodes[0]));
    assert!(simulation.wait_for_task(deletion).is_err());
}

/// An open bug: see `journal/bugs/open/delayed-deletion-outlasts-closure.md`.
#[test]
#[should_panic(expected = "the pending deletion discards a commit")]
fn shard_that_is_cut_off_after_the_wait_takes_no_commit() {
    let (mut simulation, home_nodes) = start_followed_cluster();
    simulation.block_on(wait_for_backups(&simulation, A)).unwrap();
    simulation.partition_nodes(&home_nodes, LinkFault::Drop);
    let catalog = simulation.get_catalog(A).unwrap();
    simulation.spawn_task(Some(A), async move { catalog.delete_database(NAME, None).await });
    simulation.run_for(8 * SECOND);
    assert!(simulation.get_catalog(A).unwrap().get_cached_database(NAME).is_none());
    assert!(
        commit_addition(&mut simulation, home_nodes[0]).is_err(),
        "the pending deletion discards a commit"
    );
}

#[test]
fn database_takes_commits_without_the_catalog_after_an_abandoned_deletion() {
    let (mut simulation, home_nodes) = start_followed_cluster();
    simulation.block_on(wait_for_backups(&simulation, A)).unwrap();
    simulation.partition_nodes(&home_nodes, LinkFault::Drop);
    simulation.run_for(8 * SECOND);
    expect_commit(commit_addition(&mut simulation, home_nodes[0]));
}

#[test]
fn new_leader_continues_the_closure_of_an_abandoned_deletion_for_a_bounded_time() {
    let (mut simulation, home_nodes) = start_followed_cluster();
    let shard = simulation.get_catalog(A).unwrap().get_cached_database(NAME).unwrap().route.shard;
    simulation.block_on(wait_for_backups(&simulation, A)).unwrap();
    let old_leader = simulation.find_leader(shard).unwrap();
    simulation.kill_node(old_leader);
    simulation.partition_nodes(&home_nodes, LinkFault::Drop);
    simulation
        .wait_until("the shard has another leader", |simulation| simulation.find_leader(shard).is_some());
    let leader = simulation.find_leader(shard).unwrap();
    let result = commit_addition(&mut simulation, leader);
    assert!(
        matches!(&result, Err(RequestError::Unknown(cause)) if cause.message.contains("waits for a backup")),
        "{result:?}"
    );
    simulation.run_for(6 * SECOND);
    expect_commit(commit_addition(&mut simulation, leader));
}

#[test]
fn closure_is_stored_within_the_timeout_at_a_high_rtt() {
    for rtt_ms in [333.0, 700.0, 1000.0] {
        let mut config = SimulationConfig::new(&[3, 3, 3], rtt_ms);
        config.add_placement(build_fast_placement());
        let mut simulation = Simulation::new(config, 0);
        simulation.create_database(NAME, REMOTE, Survive::Region);
        simulation.run_for(60 * SECOND);
        start_follower(&mut simulation);
        simulation.run_for(30 * SECOND);
        let start_us = simulation.get_time_us();
        simulation.block_on(wait_for_backups(&simulation, NodeId::new(RegionId(2), 0))).unwrap();
        let rtt_count = (simulation.get_time_us() - start_us) as f64 / 1000.0 / rtt_ms;
        assert!(rtt_count < 6.0, "the wait took {rtt_count} round trips of {rtt_ms} ms, expected below 6");
    }
}
