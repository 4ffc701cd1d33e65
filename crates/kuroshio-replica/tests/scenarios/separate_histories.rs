//! Two histories of a shard that meet after an override of nodes that were only cut off.

use kuroshio_proto::{Operation, Response, ShardOperation};
use kuroshio_replica::{ReplicaConfig, Role};

use crate::cluster::*;
use crate::restarts::override_beside_a_live_quorum;

/// Returns a partitioned shard in which the nodes 0 and 1 have 10 commits, and the nodes 2 and 3 have 5 of them and a
/// further one. The latter have the `target`.
pub fn build_two_histories(
    partition_us: u64,
    target: &[usize],
    adjust_config: fn(&mut ReplicaConfig),
) -> Cluster {
    let mut cluster = override_beside_a_live_quorum(3, partition_us, adjust_config);
    cluster.blocked_links.retain(|link| ![(2, 3), (3, 2)].contains(link));
    cluster.blocked_links.extend([(0, 3), (3, 0), (1, 3), (3, 1)]);
    cluster.set_members(1, target).unwrap();
    cluster.wait_until_ready(&[2, 3]);
    cluster.commit_once();
    cluster
}

pub fn find_leader_among(cluster: &Cluster, indexes: [usize; 2]) -> usize {
    indexes
        .into_iter()
        .find(|&index| cluster.get_status(index).role == Role::Leader)
        .expect("a side has no leader")
}

pub fn commit_on_node(cluster: &mut Cluster, index: usize) -> u64 {
    let token = cluster.send_commit(index);
    match decode_result(&cluster.wait_for_reply(token)) {
        Some(Ok(Response::Outcome(outcome))) => outcome.get_sequence(),
        result => panic!("the commit returned {result:?}"),
    }
}

#[track_caller]
pub fn assert_both_histories(cluster: &Cluster) {
    for (side, other_side) in [([0, 1], [2, 3]), ([2, 3], [0, 1])] {
        assert!(cluster.is_ready(&side), "a voter with acknowledged commits was retired");
        let mut foreign_voters = cluster.get_status(find_leader_among(cluster, side)).foreign_voters;
        foreign_voters.sort();
        assert_eq!(foreign_voters, other_side.map(get_node_id));
    }
}

#[test]
fn histories_that_exchange_memberships_both_keep_their_voters() {
    // After the longer partition, the earlier history has removed node 2, and with `change_count` it has made more changes.
    for (partition_us, change_count) in [(SECOND, 0), (15 * SECOND, 0), (15 * SECOND, 20)] {
        for target in [&[2, 3, 0][..], &[2, 3]] {
            let mut cluster = build_two_histories(partition_us, target, |_| {});
            for revision in 1..=change_count {
                let nodes = [0, 1, 2].map(get_node_id).into();
                let token = cluster
                    .send_request(0, &Operation::Shard(ShardOperation::SetMembers { revision, nodes }));
                cluster.wait_for_reply(token);
            }
            cluster.blocked_links.clear();
            cluster.run_for(30 * SECOND);
            assert_both_histories(&cluster);
            let leader = find_leader_among(&cluster, [0, 1]);
            assert_eq!(commit_on_node(&mut cluster, leader), 11);
        }
    }
}

#[test]
fn histories_that_have_met_outlast_the_stop_of_either() {
    for (side, other_side) in [([0, 1], [2, 3]), ([2, 3], [0, 1])] {
        let mut cluster = build_two_histories(SECOND, &[2, 3, 0], |_| {});
        cluster.blocked_links.clear();
        cluster.run_for(5 * SECOND);
        side.into_iter().for_each(|index| cluster.kill_node(index));
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.get_status(find_leader_among(&cluster, other_side)).foreign_voters, []);
        for index in side {
            cluster.start_node(index);
            cluster.run_for(10 * SECOND);
        }
        assert_both_histories(&cluster);
    }
}

#[test]
fn history_without_a_quorum_keeps_its_data() {
    for adjust_config in [shorten_log, |_: &mut ReplicaConfig| {}] {
        let mut cluster = build_two_histories(SECOND, &[2, 3, 0], adjust_config);
        cluster.commit_many(100);
        cluster.power_off(1);
        cluster.run_for(10 * SECOND);
        let last_index = cluster.get_status(0).last_index;
        cluster.blocked_links.clear();
        // The later history first invites node 0, and then excludes it.
        for revision in 2..5 {
            cluster.run_for(10 * SECOND);
            let status = cluster.get_status(0);
            assert_eq!((status.lacks_vote, status.last_index), (false, last_index));
            cluster.set_members(revision, &[2, 3]).unwrap();
            cluster.restart_node(0);
        }
    }
}

#[test]
fn overridden_replica_is_deleted_once_the_leader_has_confirmed_its_log() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit_many(5);
    cluster.run_for(SECOND);
    [0, 1].into_iter().for_each(|index| cluster.kill_node(index));
    cluster.run_for(SECOND);
    cluster.call_replica(2, |replica, now| replica.accept_data_loss(now, &[0, 1].map(get_node_id)));
    cluster.is_checking_history = false;
    cluster.set_members(1, &[2, 3, 4]).unwrap();
    cluster.wait_until_ready(&[2, 3, 4]);
    cluster.start_node(0);
    cluster.wait_until(|cluster| cluster.get_status(0).retains_overridden_data);
    cluster.wait_until(|cluster| cluster.find_replica(0).is_none());
    assert!(cluster.list_store_items(0).is_empty());
}

/// A replica without a leader adopts a higher version.
#[test]
fn sole_voter_has_no_higher_version_than_a_quorum_that_has_removed_it() {
    let mut cluster = override_beside_a_live_quorum(3, 15 * SECOND, |_| {});
    cluster.power_off(1);
    cluster.run_for(10 * SECOND);
    cluster.blocked_links.clear();
    cluster.run_for(10 * SECOND);
    assert!(!cluster.get_status(0).lacks_vote, "a voter with acknowledged commits was retired");
    cluster.start_node(1);
    cluster.wait_until_ready(&[0, 1]);
    cluster.wait_until(|cluster| cluster.get_status(2).retains_overridden_data);
    assert_eq!(cluster.commit_once().0.get_sequence(), 11);
}
