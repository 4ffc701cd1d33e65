//! Balance beside nodes with little disk space.

use kuroshio_catalog::DatabaseRecord;
use kuroshio_proto::ProtocolVersion;

use super::*;

const SHARD_BYTES: u64 = 172 << 20;

/// Returns a model with a new node that balance prefers, and the shards that existed before.
fn add_small_node(capacity_bytes: u64) -> (Model, NodeId, Vec<ShardId>) {
    let mut model = Model::new(&[3]);
    let shards: Vec<_> = model.topology.shards.keys().copied().collect();
    let report =
        ShardReport { disk_bytes: SHARD_BYTES, projected_bytes: SHARD_BYTES, ..ShardReport::default() };
    model.shard_reports.extend(shards.iter().map(|&shard| (shard, report.clone())));
    let node = model.add_node("zone-0", 64);
    model.capacities_bytes.insert(node, capacity_bytes);
    (model, node, shards)
}

#[test]
fn balance_makes_no_node_clearly_fuller_than_the_mean() {
    for (capacity_bytes, expected_count) in [(20 * SHARD_BYTES, 0), (60 * SHARD_BYTES, 2)] {
        let (mut model, ..) = add_small_node(capacity_bytes);
        model.run_for(3_600_000);
        assert_eq!(model.transfer_count, expected_count, "capacity_bytes is {capacity_bytes}");
    }
}

#[test]
fn repair_after_a_leader_change_sends_no_replica_to_a_node_that_cannot_hold_it() {
    for (version, is_controller_new) in [ProtocolVersion::V8, ProtocolVersion::V9]
        .into_iter()
        .flat_map(|version| [(version, false), (version, true)])
    {
        let (mut model, ..) = add_small_node(SHARD_BYTES);
        model.topology.cluster_version.active = version;
        model.stopped_nodes.insert(NodeId(0));
        model.run_for(120_000);
        if is_controller_new {
            model.hysteresis.shard_sizes.clear();
        }
        model.omits_shard_reports = true;
        model.run_for(if is_controller_new { 3 * ROUND_MS } else { 120_000 });
        assert_eq!(model.transfer_count, 0, "version is {version}, is_controller_new is {is_controller_new}");
    }
}

#[test]
fn shard_whose_size_is_never_reported_is_repaired() {
    let (mut model, ..) = add_small_node(1 << 40);
    (model.topology.cluster_version.active, model.omits_shard_reports) = (ProtocolVersion::V8, true);
    model.hysteresis.shard_sizes.clear();
    model.stopped_nodes.insert(NodeId(0));
    model.run_for(120_000);
    assert_eq!(model.count_replicas(NodeId(0)), 0);
}

#[test]
fn repair_counts_a_replica_that_the_report_still_omits() {
    for version in [ProtocolVersion::V8, ProtocolVersion::V9] {
        let (mut model, node, _) = add_small_node(5 * SHARD_BYTES / 2);
        (model.topology.cluster_version.active, model.round_copy_bytes) = (version, SHARD_BYTES / 100);
        model.stopped_nodes.insert(NodeId(0));
        model.run_for(600_000);
        let shards = model.topology.iter_node_shards(node);
        assert_eq!(
            shards.filter(|shard| model.get_shard_bytes(shard.id) > 0).count(),
            2,
            "version is {version}"
        );
    }
}

#[test]
fn node_that_was_full_receives_replicas_again_only_after_a_backoff() {
    let (mut model, node, shards) = add_small_node(1 << 40);
    model.run_until_stable();
    model.full_nodes.insert(node);
    assert!((0..1_000).any(|_| model.run_round() && model.count_replicas(node) == 0));
    model.full_nodes.clear();
    model.run_for(3 * u64::from(model.config.balance_delay_ms));
    assert_eq!(model.count_replicas(node), 0);
    model.run_for(3_600_000);
    assert!(model.count_replicas(node) >= shards.len());
}

/// Gives `node` `spare_bytes` beyond what its replicas take.
fn limit_spare_bytes(model: &mut Model, node: NodeId, spare_bytes: u64) {
    let is_stored =
        |record: &DatabaseRecord| model.topology.shards[&record.route.shard].members.contains(&node);
    let databases = model.databases.iter().filter(|(record, ..)| is_stored(record));
    let stored_bytes: u64 = databases.map(|(.., size_bytes)| size_bytes).sum();
    model.capacities_bytes.insert(node, stored_bytes + spare_bytes);
}

#[test]
fn large_database_moves_only_once_its_copy_fits() {
    let mut model = Model::new(&[3]);
    let (size_bytes, shard_count) = (model.config.get_large_database_bytes(), model.topology.shards.len());
    let index = iter_shared_shards(&model.topology, HOME, Survive::Zone).next().unwrap().id.get_index();
    [size_bytes, 1].into_iter().for_each(|size_bytes| model.add_database(index, 0.0, size_bytes));
    limit_spare_bytes(&mut model, NodeId(2), size_bytes);
    model.run_for(600_000);
    assert_eq!((model.move_count, model.topology.shards.len()), (0, shard_count));

    // The space disappears again after the founding.
    model.capacities_bytes.clear();
    model.run_round();
    limit_spare_bytes(&mut model, NodeId(2), size_bytes);
    model.run_for(600_000);
    assert_eq!((model.move_count, model.topology.shards.len()), (0, shard_count + 1));

    model.capacities_bytes.clear();
    model.run_for(10_000);
    assert!(matches!(model.get_shard(0).purpose, ShardPurpose::Dedicated(_)));
}

#[test]
fn moves_to_several_shards_share_the_space_of_their_node() {
    const DATABASE_BYTES: u64 = 100 << 20;
    let mut model = Model::new(&[6]);
    let shards = iter_shared_shards(&model.topology, HOME, Survive::Zone);
    let sources: Vec<_> = shards
        .filter(|shard| !shard.members.contains(&NodeId(0)))
        .map(|shard| shard.id.get_index())
        .collect();
    sources.repeat(20).into_iter().for_each(|index| model.add_database(index, 0.0, DATABASE_BYTES));
    // The other nodes are as full, so that only the spare bytes limit the moves.
    (1..6).for_each(|index| limit_spare_bytes(&mut model, NodeId(index), 12 * DATABASE_BYTES));
    model.capacities_bytes.insert(NodeId(0), 4 * DATABASE_BYTES);
    // No report shows the space of an aborted move.
    model.aborts_moves = true;
    assert!((0..100).any(|_| model.run_round() && model.move_count > 0));
    model.run_for(3 * ROUND_MS);
    assert_eq!(model.move_count, 2);
}

#[test]
fn balance_moves_respect_the_space_of_members_in_other_regions() {
    for (spare_bytes, expects_moves) in [(100 << 20, false), (1 << 40, true)] {
        let mut model = Model::new(&[3, 3, 3]);
        let index = iter_shared_shards(&model.topology, HOME, Survive::Region).next().unwrap().id.get_index();
        (0..15).for_each(|_| model.add_database(index, 0.0, 100 << 20));
        (0..3).for_each(|index| limit_spare_bytes(&mut model, NodeId::new(RegionId(1), index), spare_bytes));
        model.run_for(600_000);
        assert_eq!(iter_shared_shards(&model.topology, HOME, Survive::Region).count(), 2);
        assert_eq!(model.move_count > 0, expects_moves);
    }
}

#[test]
fn full_region_gives_a_replica_to_a_farther_one() {
    let mut model = Model::new(&[3, 3, 3, 3]);
    let shard = iter_shared_shards(&model.topology, HOME, Survive::Region).next().unwrap().id;
    assert_eq!(model.list_member_regions(shard), [0, 1, 2]);
    model.full_nodes.extend((0..3).map(|index| NodeId::new(RegionId(1), index)));
    model.run_controllers(&[1, 0]);
    assert_eq!(model.list_member_regions(shard), [0, 2, 3]);
}

#[test]
fn large_database_without_space_blocks_neither_a_hot_one_nor_the_balance() {
    let mut model = Model::new(&[3]);
    let size_bytes = model.config.get_large_database_bytes();
    let index = iter_shared_shards(&model.topology, HOME, Survive::Zone).next().unwrap().id.get_index();
    model.add_database(index, 0.0, size_bytes);
    model.add_database(index, 2.0 * f64::from(model.config.hot_requests_per_s), 1);
    (0..10).for_each(|_| model.add_database(index, 0.0, size_bytes / 50));
    (0..3).for_each(|index| limit_spare_bytes(&mut model, NodeId(index), size_bytes));
    model.run_until_stable();
    assert!(matches!(model.get_shard(1).purpose, ShardPurpose::Dedicated(_)));
    assert!((2..12).any(|database_index| model.get_shard(database_index).id.get_index() != index));

    model.add_node("zone-0", 64);
    model.run_until_stable();
    assert!(model.transfer_count > 0);
}

#[test]
fn replica_returns_from_a_farther_region_only_if_it_fits_with_its_log() {
    let mut model = Model::new(&[3, 1, 3, 3]);
    let shard = iter_shared_shards(&model.topology, HOME, Survive::Region).next().unwrap().id;
    let node = NodeId::new(RegionId(1), 0);
    model.shard_reports.insert(
        shard,
        ShardReport { disk_bytes: SHARD_BYTES, projected_bytes: SHARD_BYTES, ..ShardReport::default() },
    );
    model.full_nodes.insert(node);
    model.run_controllers(&[1, 2, 3, 0].repeat(6));
    assert_eq!(model.list_member_regions(shard), [0, 2, 3]);
    model.full_nodes.clear();
    for (capacity_bytes, expected_regions) in [(3 * SHARD_BYTES, [0, 2, 3]), (4 * SHARD_BYTES, [0, 1, 2])] {
        model.capacities_bytes.insert(node, capacity_bytes);
        model.run_until_stable();
        assert_eq!(model.list_member_regions(shard), expected_regions);
    }
}
