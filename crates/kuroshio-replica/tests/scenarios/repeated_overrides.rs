//! The histories of several overrides of one shard, whose absent nodes return without an erasure.

use kuroshio_replica::Role;

use crate::cluster::*;

/// The order of two generations depends on the seed.
pub const SEEDS: std::ops::Range<u64> = 0..8;

/// Returns a shard with 5 commits, whose three voters are stopped.
pub fn build_stopped_shard(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_with(seed, 3, 200, |_| {});
    cluster.commit_many(5);
    cluster.is_checking_history = false;
    stop_nodes(&mut cluster, &[0, 1, 2]);
    cluster
}

pub fn stop_nodes(cluster: &mut Cluster, indexes: &[usize]) {
    cluster.run_for(2 * SECOND);
    indexes.iter().for_each(|&index| cluster.kill_node(index));
}

/// Starts the nodes, and gives them time to exchange their memberships.
pub fn start_nodes(cluster: &mut Cluster, indexes: &[usize]) {
    indexes.iter().for_each(|&index| cluster.start_node(index));
    cluster.run_for(10 * SECOND);
}

/// Starts `survivor`, and makes it the sole voter.
pub fn override_other_nodes(cluster: &mut Cluster, survivor: usize) {
    cluster.start_node(survivor);
    let absent = Vec::from_iter((0..cluster.nodes.len()).filter(|&index| index != survivor).map(get_node_id));
    cluster.call_replica(survivor, move |replica, now| replica.accept_data_loss(now, &absent));
    cluster.wait_until(|cluster| cluster.get_status(survivor).role == Role::Leader);
}

/// Overrides on the first of `voters`, commits with both, and stops them. Their target also has `absent_node`.
/// Returns the sequence number of the commit.
pub fn build_history(cluster: &mut Cluster, revision: u64, voters: [usize; 2], absent_node: usize) -> u64 {
    override_other_nodes(cluster, voters[0]);
    cluster.erase_disk(voters[1]);
    cluster.start_node(voters[1]);
    cluster.set_members(revision, &[voters[0], voters[1], absent_node]).unwrap();
    cluster.wait_until_ready(&voters);
    let sequence = cluster.commit_once().0.get_sequence();
    stop_nodes(cluster, &voters);
    sequence
}

#[test]
fn abandoned_sole_voter_yields_to_a_leaderless_history_with_commits() {
    for seed in SEEDS {
        let mut cluster = build_stopped_shard(seed);
        override_other_nodes(&mut cluster, 0);
        stop_nodes(&mut cluster, &[0]);
        let last_sequence = build_history(&mut cluster, 1, [1, 2], 0);
        start_nodes(&mut cluster, &[0, 1]);
        assert_eq!([0, 1].map(|index| cluster.get_status(index).lacks_vote), [true, false], "seed {seed}");
        assert!(cluster.get_status(0).retains_overridden_data);
        start_nodes(&mut cluster, &[2]);
        assert_eq!(cluster.commit_once().0.get_sequence(), last_sequence + 1);
    }
}

#[test]
fn leaderless_histories_of_separate_overrides_both_keep_their_voters() {
    for seed in SEEDS {
        let mut cluster = build_stopped_shard(seed);
        build_history(&mut cluster, 1, [0, 3], 1);
        build_history(&mut cluster, 1, [1, 4], 0);
        start_nodes(&mut cluster, &[0, 1]);
        start_nodes(&mut cluster, &[3, 4]);
        for (side, other_side) in [([0, 3], [1, 4]), ([1, 4], [0, 3])] {
            assert!(cluster.is_ready(&side), "a voter of {side:?} was retired with seed {seed}");
            let mut foreign_voters = side.iter().map(|&index| cluster.get_status(index).foreign_voters);
            assert!(foreign_voters.any(|voters| voters == other_side.map(get_node_id)), "seed {seed}");
        }
    }
}

#[test]
fn third_override_retires_its_parent_history_but_not_a_separate_one() {
    for seed in SEEDS {
        let mut cluster = build_stopped_shard(seed);
        build_history(&mut cluster, 1, [0, 3], 1);
        build_history(&mut cluster, 1, [1, 4], 0);
        build_history(&mut cluster, 2, [3, 2], 1);
        start_nodes(&mut cluster, &[1, 3]);
        start_nodes(&mut cluster, &[0]);
        let lacks_votes = [0, 1, 3].map(|index| cluster.get_status(index).lacks_vote);
        assert_eq!(lacks_votes, [true, false, false], "seed {seed}");
    }
}

#[test]
fn quorum_does_not_retire_a_sole_voter_with_the_commits_of_an_earlier_override() {
    let mut cluster = build_stopped_shard(1);
    build_history(&mut cluster, 1, [0, 3], 1);
    cluster.isolate_node(0);
    override_other_nodes(&mut cluster, 0);
    start_nodes(&mut cluster, &[1, 2]);
    for index in [1, 2] {
        cluster.call_replica(index, |replica, now| replica.force_recovery(now, &[get_node_id(0)]));
    }
    cluster.wait_until_ready(&[1, 2]);
    cluster.blocked_links.clear();
    cluster.run_for(10 * SECOND);
    assert!(cluster.is_ready(&[0]) && cluster.is_ready(&[1, 2]));
}

#[test]
fn sole_voters_with_equal_versions_do_not_share_a_learner() {
    for seed in SEEDS {
        let mut cluster = build_stopped_shard(seed);
        cluster.blocked_links.extend([(0, 1), (1, 0)]);
        [0, 1].into_iter().for_each(|index| override_other_nodes(&mut cluster, index));
        cluster.run_for(SECOND);
        cluster.erase_disk(2);
        cluster.start_node(2);
        // Node 2 finds both invitations at once, and the leader with the lower term adds it first.
        let slow_leader = cluster.find_leader().unwrap();
        cluster.nodes[slow_leader].fsync_us = 300 * MS;
        cluster.nodes[2].paused_until_us = cluster.time_us + SECOND;
        cluster.run_for(10 * SECOND);
        let sides = Vec::from_iter([[0, 2], [1, 2]].into_iter().filter(|side| cluster.is_ready(side)));
        assert_eq!(sides.len(), 1, "seed {seed}");
        let other = cluster.get_status(1 - sides[0][0]);
        assert!(other.role != Role::Leader || other.members.len() == 1, "seed {seed}: {other:?}");
        cluster.blocked_links.clear();
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.get_status(1 - sides[0][0]).role, Role::Joining);
        cluster.assert_convergence(&sides[0]);
    }
}
