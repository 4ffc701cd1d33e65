//! Drains beside dead nodes.

use super::*;

#[test]
fn control_shard_survives_a_zone_at_every_step_of_the_drain_of_a_dead_node() {
    for (index, downtime_ms) in (0..12).flat_map(|index| [(index, ROUND_MS), (index, 28_000)]) {
        let mut model = Model::new(&[12]);
        model.stopped_nodes.insert(NodeId(index));
        model.run_for(downtime_ms);
        model.change_membership(&MembershipChange::DrainNode(format!("node-0.{index}")));
        for _ in 0..40 {
            model.run_round();
            model.assert_no_deficit();
        }
        assert_eq!(model.count_replicas(NodeId(index)), 0);
        assert_eq!(model.topology.shards[&get_control_shard(HOME)].members.len(), 3);
    }
}

#[test]
fn departing_voter_of_the_failed_zone_is_retained() {
    let (mut model, shard) = (Model::new(&[6]), get_control_shard(HOME));
    // Node N is in zone N % 3, and no node is left to replace node 4.
    (0..3).for_each(|index| model.change_membership(&MembershipChange::DrainNode(format!("node-0.{index}"))));
    model.stopped_nodes.insert(NodeId(4));
    let record = model.topology.shards.get_mut(&shard).unwrap();
    (record.members, record.departing_nodes) = ([5, 3, 4].map(NodeId).into(), [0, 1].map(NodeId).into());
    record.state = ShardState::Changing;
    let status = model.statuses.get_mut(&shard).unwrap();
    (status.leader, status.voters) = (NodeId(5), [5, 0, 1, 3].map(NodeId).into());
    model.run_until_stable();
    assert_eq!(model.topology.shards[&shard].members, [5, 3, 1].map(NodeId));
}
