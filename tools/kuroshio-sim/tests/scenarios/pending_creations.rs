//! Creations whose shard or gateway fails after the catalog has their pending records.

use kuroshio_catalog::{DatabaseDefinition, DatabaseState};
use kuroshio_proto::{NodeId, RegionId, RequestError, UnknownReason};
use kuroshio_sim::{Simulation, TaskResult};

use crate::repairs::{HOME, start_placed_cluster};
use crate::scenario::*;

const REMOTE: RegionId = RegionId(1);
const REMOTE_MAJORITY: [NodeId; 2] = [NodeId::new(REMOTE, 1), NodeId::new(REMOTE, 2)];

type Creation = TaskResult<Result<Vec<bool>, RequestError>>;

fn start_creation(
    simulation: &mut Simulation,
    gateway: NodeId,
    region: RegionId,
    database_count: usize,
) -> Creation {
    let define_database =
        |index| DatabaseDefinition::new(format!("game-{index}"), format!("region-{}", region.0));
    let definitions = (0..database_count).map(define_database).collect();
    let catalog = simulation.get_catalog(gateway).unwrap();
    simulation.spawn_task(Some(gateway), async move { catalog.create_databases(definitions).await })
}

fn count_records(simulation: &Simulation, node: NodeId, state: DatabaseState) -> usize {
    let mut record_count = 0;
    simulation
        .get_catalog(node)
        .unwrap()
        .visit_databases(|record| record_count += usize::from(record.state == state));
    record_count
}

/// Returns once `A` has written the pending records, and before a shard has confirmed any.
fn start_pending_creation(database_count: usize) -> (Simulation, Creation) {
    let mut simulation = start_placed_cluster(&[3, 3], 600_000);
    let creation = start_creation(&mut simulation, A, REMOTE, database_count);
    while count_records(&simulation, A, DatabaseState::Creating) < database_count {
        assert!(creation.take_result().is_none());
        simulation.run_for(10 * MILLISECOND);
    }
    (simulation, creation)
}

#[track_caller]
fn assert_reason<T: std::fmt::Debug>(result: Result<T, RequestError>, expected: UnknownReason) {
    assert!(matches!(&result, Err(RequestError::Unknown(error)) if error.reason == expected), "{result:?}");
}

#[test]
fn name_is_created_elsewhere_and_the_first_creation_then_conflicts() {
    let (mut simulation, first_creation) = start_pending_creation(1);
    REMOTE_MAJORITY.into_iter().for_each(|node| simulation.kill_node(node));
    let second_creation = start_creation(&mut simulation, B, HOME, 1);
    assert_eq!(simulation.wait_for_task(second_creation), Ok(vec![true]));
    REMOTE_MAJORITY.into_iter().for_each(|node| simulation.start_node(node));
    assert_reason(simulation.wait_for_task(first_creation), UnknownReason::Conflict);
    simulation.run_for(10 * SECOND);
    for node in simulation.list_nodes() {
        let record = simulation.get_catalog(node).unwrap().get_cached_database("game-0").unwrap();
        assert_eq!((record.route.shard.get_region(), record.revision), (HOME, 1));
    }
}

#[test]
fn abandoned_creation_starts_again_if_its_caller_still_waits() {
    let (mut simulation, creation) = start_pending_creation(1);
    REMOTE_MAJORITY.into_iter().for_each(|node| simulation.kill_node(node));
    let catalog = simulation.get_catalog(B).unwrap();
    assert_eq!(simulation.block_on(async move { catalog.fetch_database("game-0").await }), Ok(None));
    REMOTE_MAJORITY.into_iter().for_each(|node| simulation.start_node(node));
    assert_eq!(simulation.wait_for_task(creation), Ok(vec![true]));
    assert_eq!(count_records(&simulation, A, DatabaseState::Active), 1);
}

#[test]
fn failed_creation_does_not_take_effect_after_a_deletion() {
    let (mut simulation, creation) = start_pending_creation(1);
    REMOTE_MAJORITY.into_iter().for_each(|node| simulation.kill_node(node));
    assert_reason(simulation.wait_for_task(creation), UnknownReason::Unavailable);
    let catalog = simulation.get_catalog(B).unwrap();
    let deletion = simulation.block_on(async move { catalog.delete_database("game-0", Some(1)).await });
    assert_reason(deletion, UnknownReason::DatabaseNotFound);
    REMOTE_MAJORITY.into_iter().for_each(|node| simulation.start_node(node));
    simulation.run_for(20 * SECOND);
    assert_eq!(
        simulation.call_catalog(|catalog| async move { catalog.fetch_database("game-0").await }),
        Ok(None)
    );
}

#[test]
fn bulk_creation_of_a_crashed_gateway_is_finished_within_seconds() {
    let database_count = 6_000;
    let (mut simulation, _) = start_pending_creation(database_count);
    simulation.kill_node(A);
    simulation.run_for(12 * SECOND);
    assert_eq!(count_records(&simulation, B, DatabaseState::Active), database_count);
}

#[test]
fn repeated_bulk_creation_waits_for_unavailable_shards_once() {
    let database_count = 5_000;
    let mut simulation = start_placed_cluster(&[3, 3], 600_000);
    let creation = start_creation(&mut simulation, A, REMOTE, database_count);
    simulation.wait_for_task(creation).unwrap();
    REMOTE_MAJORITY.into_iter().for_each(|node| simulation.kill_node(node));
    let start_us = simulation.get_time_us();
    let repetition = start_creation(&mut simulation, A, REMOTE, database_count);
    assert_eq!(simulation.wait_for_task(repetition), Ok(vec![false; database_count]));
    let elapsed_us = simulation.get_time_us() - start_us;
    assert!(elapsed_us < 4_000_000, "elapsed_us is {elapsed_us}");
}
