//! Repairs on small disks: their space, their progress, returning nodes and silent zones.

use super::growth::{DISK_BYTES, create_loaded_region};
use super::*;

fn count_degraded_shards(model: &Model) -> usize {
    let is_degraded = |status: &&ShardStatus| status.healthy_nodes.len() < REPLICA_COUNT;
    model.statuses.values().filter(is_degraded).count()
}

fn stop_zone(model: &mut Model) {
    model.stopped_nodes.extend(model.topology.nodes.keys().filter(|node| node.get_index() % 3 == 0));
}

#[test]
fn any_of_18_nodes_at_70_percent_is_repaired_by_many_receivers() {
    for index in [0, 2, 4, 7, 8, 12, 15, 17] {
        let mut model = create_loaded_region(18, 0.7);
        model.round_copy_bytes = 2 * (32 << 20);
        model.stopped_nodes.insert(NodeId(index));
        model.run_for(40_000);
        let receivers =
            BTreeSet::from_iter(model.status.transfers.iter().filter_map(|transfer| transfer.receiver));
        assert!(receivers.len() >= 5, "{:?}", model.status);
        model.run_for(110_000);
        assert_eq!(count_degraded_shards(&model), 0, "node {index}: {:?}", model.status);
        model.run_until_stable();
        model.assert_no_deficit();
        assert!(
            model.list_disk_uses().iter().all(|&disk_use| disk_use < 0.89),
            "{:?}",
            model.list_disk_uses()
        );
    }
}

/// Returns six nodes with 1 GB on the second shard, which loses a member. Its copy takes 100 s.
fn lose_member() -> (Model, ShardId, NodeId) {
    let (mut model, shard) = (Model::new(&[6]), ShardId::new(HOME, 2));
    (model.disk_bytes, model.round_copy_bytes) = (DISK_BYTES, 20_000_000);
    model.add_database(2, 0.0, 1_000_000_000);
    let node = model.topology.shards[&shard].members[1];
    model.stopped_nodes.insert(node);
    (model, shard, node)
}

#[test]
fn status_has_the_progress_and_the_remaining_time() {
    let (mut model, shard, _) = lose_member();
    model.run_for(76_000);
    let [transfer] = &model.status.transfers[..] else { panic!("{:?}", model.status) };
    assert_eq!((transfer.task, transfer.shard, transfer.total_bytes), (Task::Repair, shard, 1_000_000_000));
    assert_eq!((transfer.copied_bytes, transfer.remaining_s), (420_000_000, Some(58)));
}

#[test]
fn repair_that_fits_nowhere_does_not_start_and_names_the_missing_bytes() {
    let (mut model, shard, _) = lose_member();
    let members = model.topology.shards[&shard].members.clone();
    let others = (0..6).map(NodeId).filter(|node| !members.contains(node));
    model.capacities_bytes.extend(others.map(|node| (node, 1_000_000_000)));
    model.run_for(60_000);
    let obstacle = Obstacle {
        task: Task::Repair,
        subject: Subject::Shard(shard),
        reason: "no eligible node has the disk space".into(),
        missing_bytes: 125_000_001,
    };
    assert_eq!(
        (&model.topology.shards[&shard].members, &model.status.obstacles),
        (&members, &vec![obstacle])
    );
    model.capacities_bytes.values_mut().for_each(|capacity_bytes| *capacity_bytes += 125_000_001);
    model.run_for(120_000);
    assert_eq!(count_degraded_shards(&model), 0);
}

#[test]
fn status_names_a_missing_node_a_missing_leader_and_a_blocked_drain() {
    let list_reasons = |mut model: Model| {
        model.run_until_stable();
        BTreeSet::from_iter(
            model.status.obstacles.into_iter().map(|obstacle| (obstacle.task, obstacle.reason)),
        )
    };
    for (node_count, stopped_count, reason) in
        [(3, 1, "no further node is available"), (4, 3, "without a leader no member can change")]
    {
        let mut model = Model::new(&[node_count]);
        model.stopped_nodes.extend((0..stopped_count).map(NodeId));
        assert_eq!(list_reasons(model), [(Task::Repair, reason.into())].into());
    }
    let mut model = Model::new(&[6]);
    model.full_nodes.insert(NodeId(3));
    model.change_membership(&MembershipChange::DrainNode("node-0.0".into()));
    assert!(list_reasons(model).contains(&(Task::Drain, "no eligible node has the disk space".into())));
}

#[test]
fn returned_node_is_readmitted_only_if_it_needs_fewer_bytes_than_its_replacement() {
    // The leader has the entries after 1,000, of 100 kB each.
    for (downtime_ms, last_index, is_expected) in
        [(60_000, 1_500, true), (60_000, 900, false), (130_000, 1_100, false)]
    {
        let (mut model, shard, node) = lose_member();
        model.run_for(downtime_ms);
        model.stopped_nodes.clear();
        let replica = ReplicaSample { size_bytes: 990_000_000, last_index, ..ReplicaSample::default() };
        model.retained_replicas.insert((shard, node), replica);
        model.run_for(8_000);
        assert_eq!(model.statuses[&shard].voters.contains(&node), is_expected, "last_index is {last_index}");
    }
}

#[test]
fn node_that_keeps_failing_is_replaced() {
    let (mut model, shard, node) = lose_member();
    for _ in 0..5 {
        model.stopped_nodes.insert(node);
        model.run_for(50_000);
        model.stopped_nodes.clear();
        model
            .retained_replicas
            .insert((shard, node), ReplicaSample { last_index: 2_000, ..ReplicaSample::default() });
        model.run_round();
    }
    assert!(!model.topology.shards[&shard].iter_nodes().any(|member| member == node));
}

#[test]
fn silent_zone_is_copied_only_after_its_delay() {
    let mut model = create_loaded_region(18, 0.4);
    stop_zone(&mut model);
    model.run_for(1_700_000);
    assert_eq!(list_repaired_shards(&model), [ShardId::CATALOG, get_control_shard(HOME)]);
    let mut reasons = model.status.obstacles.iter().filter(|obstacle| obstacle.task == Task::Repair);
    assert!(
        reasons.clone().count() == 6
            && reasons.all(|obstacle| obstacle.reason.contains("zone_repair_delay_ms"))
    );
    model.run_for(200_000);
    assert_eq!(count_degraded_shards(&model), 0);
}

fn list_repaired_shards(model: &Model) -> Vec<ShardId> {
    let is_repaired =
        |shard: &&ShardRecord| shard.members.iter().all(|node| !model.stopped_nodes.contains(node));
    model.topology.shards.values().filter(is_repaired).map(|shard| shard.id).collect()
}

#[test]
fn repair_of_a_zone_that_does_not_fit_does_not_start() {
    let mut model = create_loaded_region(18, 0.7);
    stop_zone(&mut model);
    model.run_for(3_600_000);
    assert_eq!(list_repaired_shards(&model), [ShardId::CATALOG, get_control_shard(HOME)]);
    let obstacle = model.status.obstacles.iter().find(|obstacle| obstacle.task == Task::Repair).unwrap();
    assert!((2 * DISK_BYTES..4 * DISK_BYTES).contains(&obstacle.missing_bytes), "{obstacle:?}");
}
