//! The removal of surplus shards.

use std::sync::Arc;

use kuroshio_catalog::DatabaseState;
use kuroshio_proto::ProtocolVersion;

use super::growth::create_loaded_region;
use super::*;

fn count_live_shards(model: &Model) -> usize {
    model.topology.shards.values().filter(|shard| !shard.is_discarded()).count()
}

/// Returns three nodes with a vacant, empty shard.
fn vacate_shard() -> (Model, ShardId) {
    let (mut model, shard) = (Model::new(&[3]), ShardId::new(HOME, 3));
    model.add_database(1, 0.0, 0);
    model.topology.shards.get_mut(&shard).unwrap().purpose = ShardPurpose::Vacant;
    (model, shard)
}

fn run_until_sealed(model: &mut Model, shard: ShardId) {
    assert!((0..400).any(|_| model.run_round() && is_revision_sealed(model.statuses[&shard].revision)));
}

#[test]
fn shards_of_deleted_data_are_removed_after_their_tombstones_have_moved() {
    let mut model = create_loaded_region(9, 0.7);
    assert!(model.count_shared_shards() > 18);
    for (record, _, size_bytes) in model.databases.iter_mut().skip(20) {
        (Arc::make_mut(record).state, *size_bytes) = (DatabaseState::Deleted, 0);
    }
    model.run_for(3_600_000);
    assert_eq!((model.count_shared_shards(), count_live_shards(&model)), (9, 10));
    assert!(!model.run_for(3_600_000));
}

#[test]
fn loaded_region_and_one_with_dead_nodes_keep_their_shards() {
    let mut model = create_loaded_region(9, 0.7);
    assert!(!model.run_for(3_600_000));
    let mut model = Model::new(&[9]);
    model.stopped_nodes.extend([0, 4].map(NodeId));
    model.run_for(3_600_000);
    assert_eq!(model.count_shared_shards(), 9);
}

#[test]
fn shard_is_removed_only_after_the_delay_the_finalization_and_the_end_of_its_leases() {
    let (mut model, shard) = vacate_shard();
    model.topology.cluster_version.active = ProtocolVersion::V8;
    model.run_for(3_600_000);
    model.topology.cluster_version.active = ProtocolVersion::V9;
    model.run_for(590_000);
    assert!(!is_revision_sealed(model.topology.shards[&shard].revision));
    run_until_sealed(&mut model, shard);
    model.run_for(6_000);
    assert!(model.topology.shards[&shard].is_founded());
    model.run_for(4_000);
    assert_eq!(model.topology.shards[&shard].state, ShardState::Removed);
}

#[test]
fn creation_that_races_with_the_seal_ends_it() {
    let (mut model, shard) = vacate_shard();
    run_until_sealed(&mut model, shard);
    model.add_database(3, 0.0, 0);
    Arc::make_mut(&mut model.databases[1].0).state = DatabaseState::Creating;
    model.run_for(3_600_000);
    assert!(
        model.topology.shards[&shard].is_founded() && !is_revision_sealed(model.statuses[&shard].revision)
    );
    Arc::make_mut(&mut model.databases[1].0).state = DatabaseState::Active;
    model.run_for(700_000);
    assert_eq!(model.topology.shards[&shard].state, ShardState::Removed);
}

#[test]
fn shard_with_data_that_no_record_names_is_kept() {
    let (mut model, shard) = vacate_shard();
    model.databases.clear();
    model.shard_reports.insert(shard, ShardReport { stored_bytes: 1, ..ShardReport::default() });
    model.run_for(3_600_000);
    assert!(!is_revision_sealed(model.topology.shards[&shard].revision));
}
