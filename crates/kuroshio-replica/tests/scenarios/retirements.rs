//! Voters without a leader that meet another history.

use kuroshio_proto::{RequestError, UnknownReason};
use kuroshio_replica::Role;

use crate::cluster::*;
use crate::repeated_overrides::*;
use crate::separate_histories::*;

fn is_commit_refused(cluster: &mut Cluster, side: [usize; 2]) -> bool {
    let token = cluster.send_commit(find_leader_among(cluster, side));
    match decode_result(&cluster.wait_for_reply(token)) {
        Some(Ok(_)) => false,
        Some(Err(RequestError::Unknown(cause))) if cause.reason == UnknownReason::Unavailable => true,
        result => panic!("the commit returned {result:?}"),
    }
}

#[test]
fn absent_nodes_without_a_leader_keep_their_votes_and_commits() {
    for (partition_us, is_restarted) in [(SECOND, false), (15 * SECOND, false), (15 * SECOND, true)] {
        let mut cluster = build_two_histories(partition_us, &[2, 3, 0], |_| {});
        cluster.power_off(1);
        cluster.run_for(10 * SECOND);
        if is_restarted {
            cluster.restart_node(0);
        }
        cluster.blocked_links.clear();
        cluster.run_for(30 * SECOND);
        let status = cluster.get_status(0);
        assert!(!status.lacks_vote, "a voter with acknowledged commits was retired");
        assert!(status.retains_overridden_data && !is_commit_refused(&mut cluster, [2, 3]));
        if partition_us > SECOND {
            cluster.start_node(1);
            cluster.run_for(10 * SECOND);
            assert_both_histories(&cluster);
            let leader = find_leader_among(&cluster, [0, 1]);
            assert_eq!(commit_on_node(&mut cluster, leader), 11);
        }
    }
}

#[test]
fn absent_nodes_without_further_commits_join_the_history_of_the_override() {
    for has_second_voter in [false, true] {
        let mut cluster = build_stopped_shard(1);
        if has_second_voter {
            build_history(&mut cluster, 1, [0, 1], 2);
            start_nodes(&mut cluster, &[0, 2, 1]);
        } else {
            override_other_nodes(&mut cluster, 0);
            start_nodes(&mut cluster, &[1, 2]);
        }
        cluster.assert_convergence(&[0, 1, 2]);
    }
}

#[test]
fn resumed_quorum_without_a_leader_does_not_yield_to_an_abandoned_override() {
    for seed in SEEDS {
        let mut cluster = build_stopped_shard(seed);
        override_other_nodes(&mut cluster, 0);
        // These changes raise its version above any that the quorum reaches.
        (1..=3).for_each(|revision| _ = cluster.set_members(revision, &[0, 1, 2]).unwrap());
        cluster.isolate_node(0);
        cluster.run_for(SECOND);
        for index in [1, 2] {
            cluster.start_node(index);
            cluster.call_replica(index, |replica, now| replica.force_recovery(now, &[get_node_id(0)]));
        }
        cluster.wait_until_ready(&[1, 2]);
        let leader = find_leader_among(&cluster, [1, 2]);
        let last_sequence = commit_on_node(&mut cluster, leader);
        cluster.blocked_links.extend([(1, 2), (2, 1)]);
        cluster.run_for(15 * SECOND);
        cluster.blocked_links.retain(|link| [(1, 2), (2, 1)].contains(link));
        cluster.run_for(10 * SECOND);
        assert_eq!([1, 2].map(|index| cluster.get_status(index).lacks_vote), [false; 2], "seed {seed}");
        cluster.blocked_links.clear();
        cluster.wait_until_ready(&[1, 2]);
        cluster.wait_until(|cluster| cluster.get_status(0).role == Role::Joining);
        assert_eq!(cluster.commit_once().0.get_sequence(), last_sequence + 1);
    }
}

#[test]
fn history_refuses_commits_while_that_of_a_separate_override_has_no_leader() {
    for seed in SEEDS {
        let mut cluster = build_stopped_shard(seed);
        build_history(&mut cluster, 1, [0, 3], 1);
        build_history(&mut cluster, 1, [1, 4], 0);
        start_nodes(&mut cluster, &[0, 3, 1]);
        assert!(is_commit_refused(&mut cluster, [0, 3]), "seed {seed}");
        stop_nodes(&mut cluster, &[1]);
        cluster.run_for(11 * SECOND);
        assert!(!is_commit_refused(&mut cluster, [0, 3]), "seed {seed}");
    }
}

/// Images give two histories the same generation, as two overrides do that draw the same one.
#[test]
fn histories_of_one_generation_with_separate_voters_are_both_kept() {
    let mut cluster = build_stopped_shard(1);
    build_history(&mut cluster, 1, [0, 3], 1);
    let images = [0, 3].map(|index| (index, cluster.copy_disk(index)));
    [1, 4].into_iter().for_each(|index| cluster.erase_disk(index));
    start_nodes(&mut cluster, &[0, 3, 1, 4]);
    cluster.set_members(2, &[1, 4]).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.commit_many(3);
    for (index, image) in images {
        cluster.restore_disk(index, image);
        cluster.blocked_links.extend([1, 4].into_iter().flat_map(|other| [(index, other), (other, index)]));
    }
    start_nodes(&mut cluster, &[0, 3]);
    assert!(!is_commit_refused(&mut cluster, [0, 3]));
    cluster.blocked_links.clear();
    cluster.run_for(10 * SECOND);
    assert!(cluster.is_ready(&[0, 3]) && cluster.is_ready(&[1, 4]), "a voter with commits was retired");
    assert_eq!([[0, 3], [1, 4]].map(|side| is_commit_refused(&mut cluster, side)), [true; 2]);
}
