//! The catalog goes back to a record that names a shard which has since been removed, together with its pointers.

use kuroshio_catalog::{
    Author, Record, ShardPurpose, ShardRecord, ShardState, Survive, commit_fenced_records, get_control_shard,
};
use kuroshio_placement::PlacementConfig;
use kuroshio_proto::*;
use kuroshio_sim::RollbackScope;

use super::disaster::*;
use crate::scenario::*;

const CATALOG_LOSS: Loss = Loss { has_catalog: true, has_source: false, has_target: false };
const SURPLUS_SHARD: ShardId = ShardId::new(SOURCE.get_region(), 9);

fn get_surplus_state(gateway: &Gateway) -> Option<ShardState> {
    gateway.catalog.get_topology().shards.get(&SURPLUS_SHARD).map(|shard| shard.state)
}

async fn wait_for_surplus_state(gateway: &Gateway, expected: ShardState) {
    while get_surplus_state(gateway) != Some(expected) {
        gateway.handle.sleep_for(100 * MILLISECOND).await;
    }
}

async fn found_surplus_shard(gateway: &Gateway) {
    while get_surplus_state(gateway).is_none() {
        let (topology, region) = (gateway.catalog.fetch_topology().await.unwrap(), SOURCE.get_region());
        let founders = topology.shards[&get_control_shard(region)].founders.clone();
        let shard = ShardRecord::from_founders(SURPLUS_SHARD, Survive::Zone, ShardPurpose::Shared, founders);
        let records = [Record::Shard(Box::new(shard))];
        commit_fenced_records(gateway.catalog.get_client(), &topology, Author::Controller(region), &records)
            .await
            .unwrap();
        gateway.handle.sleep_for(SECOND).await;
    }
    wait_for_surplus_state(gateway, ShardState::Stable).await;
}

/// Takes the catalog's images while the surplus shard has the database or, with `has_tombstone`, its tombstone. Resumes from
/// them after the shard's removal and `operations`.
fn lose_removal(has_tombstone: bool, operations: impl AsyncFnOnce(&Gateway) + 'static) -> Disaster {
    let case = build_case(CATALOG_LOSS, RollbackScope::DataDisk, None);
    let mut disaster = Disaster::start_with_config(case, |config| {
        config.add_placement(PlacementConfig { balance_delay_ms: 2_000, ..Default::default() })
    });
    disaster.create_filled_database();
    disaster.call_gateway(CATALOG[0], async move |gateway| {
        found_surplus_shard(&gateway).await;
        gateway.catalog.move_database_to_shard(NAME, SURPLUS_SHARD).await.unwrap();
        assert_eq!(gateway.catalog.wait_for_move(NAME).await.unwrap().route.shard, SURPLUS_SHARD);
        if has_tombstone {
            gateway.catalog.delete_database(NAME, None).await.unwrap();
        }
    });
    disaster.simulation.run_for(2 * SECOND);
    disaster.lose_operations(async move |gateway| {
        wait_for_surplus_state(&gateway, ShardState::Removed).await;
        operations(&gateway).await;
        gateway.handle.sleep_for(3 * SECOND).await;
    });
    disaster.resume_from_images();
    disaster
}

#[test]
fn name_with_a_tombstone_on_a_removed_shard_can_be_created() {
    lose_removal(true, async |_| {}).require_usable_name();
}

#[test]
fn database_that_was_deleted_after_the_removal_of_its_shard_is_reported_as_missing() {
    let mut disaster =
        lose_removal(false, async |gateway| gateway.catalog.delete_database(NAME, None).await.unwrap());
    disaster.run_operator(RECONCILIATION_TIME);
    assert!(disaster.is_reported_missing());
    disaster.require_usable_name();
}

#[test]
fn database_that_was_created_after_the_removal_of_its_tombstones_shard_keeps_its_commits() {
    let mut disaster = lose_removal(true, async |gateway| {
        gateway.catalog.create_databases(vec![build_definition(SOURCE)]).await.unwrap();
        gateway.try_commit().await.unwrap();
    });
    disaster.require_usable_name();
    assert!(disaster.read_commits().unwrap().0.contains(&1));
}
