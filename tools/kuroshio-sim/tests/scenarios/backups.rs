//! The listings of a backup at high round-trip times, and the deletions that wait for it after a leader change or a move.

use std::cell::Cell;
use std::rc::Rc;

use kuroshio_catalog::{Grant, Survive};
use kuroshio_proto::*;
use kuroshio_sim::{RarePath, Simulation, SimulationConfig, build_fast_placement};

use crate::repairs::{HOME, start_placed_cluster};
use crate::scenario::*;

const NAME: &str = "game";
const REMOTE: RegionId = RegionId(1);

fn check_listing(rtt_ms: f64) {
    let mut config = SimulationConfig::new(&[3, 3, 3], rtt_ms);
    config.add_placement(build_fast_placement());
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
}

#[test]
fn remote_database_is_listed_and_described_at_a_high_rtt() {
    [700.0, 1500.0, 2500.0].into_iter().for_each(check_listing);
}

#[test]
#[should_panic(expected = "the catalog is unavailable")]
fn remote_database_is_created_and_listed_at_the_highest_rtt() {
    check_listing(5000.0);
}

/// Starts a backup of the database through node `A`. Returns the last sequence number that it has stored.
fn start_follower(simulation: &mut Simulation) -> Rc<Cell<Option<u64>>> {
    let (handle, catalog) = (simulation.get_handle(), simulation.get_catalog(A).unwrap());
    let stored_sequence = Rc::new(Cell::new(None));
    let result = stored_sequence.clone();
    simulation.spawn_task(Some(A), async move {
        let mut pass = BackupPass { backup_id: 1, number: 0, stored_number: 0, partition: None };
        loop {
            pass.number += 1;
            let records = [catalog.get_cached_database(NAME).unwrap()];
            let (heads, closed_databases) = catalog.fetch_heads(&records, Some(pass)).await;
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
    let (handle, catalog) = (simulation.get_handle(), simulation.get_catalog(A).unwrap());
    let record = catalog.get_cached_database(NAME).unwrap();
    let (route, revision) = (record.route, record.revision);
    let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key!["gold"], 1)] };
    let operation = Operation::new_commit(RequestId::Permanent("last".into()), bundle);
    let commit =
        simulation.block_on(async move { handle.call_operation(A, route, &operation, SECOND).await });
    let sequence = expect_commit(commit).versionstamp.sequence;
    inject_change(&mut simulation, route.shard);
    assert!(stored_sequence.get() < Some(sequence));
    simulation.block_on(async move { catalog.wait_for_backups(&Grant::ClusterAdmin, NAME, revision).await });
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
