//! Balance beside nodes with little disk space.

use super::*;

const SHARD_BYTES: u64 = 172 << 20;

/// Returns a model with a new node that balance prefers, and the shards that existed before.
fn add_small_node(capacity_bytes: u64) -> (Model, NodeId, Vec<ShardId>) {
    let mut model = Model::new(&[3]);
    let shards: Vec<_> = model.topology.shards.keys().copied().collect();
    let report = ShardReport { size_bytes: SHARD_BYTES, ..ShardReport::default() };
    model.shard_reports.extend(shards.iter().map(|&shard| (shard, report.clone())));
    let node = model.add_node("zone-0", 64);
    model.capacities_bytes.insert(node, capacity_bytes);
    (model, node, shards)
}

#[test]
fn balance_leaves_space_for_the_growth_of_the_reserve() {
    for (capacity_bytes, expected_count) in [(SHARD_BYTES * 3 / 2, 0), (SHARD_BYTES * 7 / 2, 1)] {
        let (mut model, ..) = add_small_node(capacity_bytes);
        model.run_for(3_600_000);
        assert_eq!(model.transfer_count, expected_count, "capacity_bytes is {capacity_bytes}");
    }
}

#[test]
fn balance_counts_a_replica_that_the_report_still_omits() {
    let (mut model, node, _) = add_small_node(3 * SHARD_BYTES);
    assert!((0..100).any(|_| model.run_round() && model.transfer_count > 0));
    // The node reports the spare space that it had before the transfer.
    model.capacities_bytes.insert(node, 5 * SHARD_BYTES);
    model.run_for(3 * ROUND_MS);
    assert_eq!(model.transfer_count, 1);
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
