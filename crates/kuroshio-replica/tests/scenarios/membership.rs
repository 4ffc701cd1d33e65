//! Changes of the set of replicas.

use kuroshio_proto::{RequestError, Response};

use crate::cluster::*;

#[test]
fn shard_moves_to_other_nodes_and_removed_replicas_delete_their_data() {
    let mut cluster = Cluster::start(3, shorten_log);
    cluster.commit_many(100);
    cluster.set_members(1, &[3, 4, 2]).unwrap();
    for _ in 0..300 {
        assert!(cluster.commit_once().1 < 64 * MS);
    }
    cluster.assert_convergence(&[2, 3, 4]);
    for index in 0..2 {
        assert!(cluster.find_replica(index).is_none() && cluster.list_store_items(index).is_empty());
    }
    cluster.set_members(2, &[0, 1, 2]).unwrap();
    cluster.assert_convergence(&[0, 1, 2]);
}

#[test]
fn removed_founders_do_not_found_the_shard_again() {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.set_members(1, &[2, 3]).unwrap();
    cluster.assert_convergence(&[2, 3]);
    cluster.wait_until(|cluster| (0..2).all(|index| cluster.find_replica(index).is_none()));
    (2..4).for_each(|index| cluster.kill_node(index));
    (0..2).for_each(|index| cluster.restart_node(index));
    assert!(!cluster.run_until(20 * SECOND, |cluster| cluster.find_leader().is_some()));
    assert!(cluster.find_replica(0).is_none());
}

#[test]
fn voter_with_a_disk_from_an_earlier_membership_finds_the_current_voters() {
    let mut cluster = Cluster::start(3, |_| {});
    let old_disk = cluster.copy_disk(2);
    cluster.set_members(1, &[3, 4, 2]).unwrap();
    cluster.assert_convergence(&[2, 3, 4]);
    cluster.isolate_node(3);
    cluster.restore_disk(2, old_disk);
    cluster.start_node(2);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status(2).waiting_for, [get_node_id(3)]);
    cluster.blocked_links.clear();
    cluster.assert_convergence(&[2, 3, 4]);
}

#[test]
fn replica_that_missed_its_removal_deletes_its_data() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.isolate_node(2);
    cluster.set_members(1, &[0, 1, 3]).unwrap();
    cluster.assert_convergence(&[0, 1, 3]);
    let term = cluster.get_status(0).term;
    cluster.blocked_links.clear();
    cluster.restart_node(2);
    cluster.wait_until(|cluster| cluster.find_replica(2).is_none());
    assert_eq!((cluster.list_store_items(2).len(), cluster.get_status(0).term), (0, term));
}

#[test]
fn no_voter_is_removed_at_the_cost_of_the_quorum() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.kill_node(2);
    cluster.kill_node(3);
    cluster.run_for(MS);
    for (revision, target) in [(1, &[0, 2][..]), (2, &[0, 2, 3])] {
        cluster.set_members(revision, target).unwrap();
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.get_status(0).voters, [0, 1].map(get_node_id));
        cluster.commit_once();
    }
}

#[test]
fn dead_voter_is_removed_after_one_second_and_added_when_it_returns() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.kill_node(2);
    cluster.run_for(900 * MS);
    assert_eq!(cluster.get_status(0).voters.len(), 3);
    cluster.run_for(400 * MS);
    cluster.restart_node(1);
    cluster.assert_convergence(&[0, 1]);
    cluster.start_node(2);
    cluster.assert_convergence(&[0, 1, 2]);
}

#[test]
fn invalid_and_outdated_targets_have_no_effect() {
    let mut cluster = Cluster::start(3, |_| {});
    for nodes in [&[][..], &[0, 1, 1]] {
        assert!(matches!(cluster.set_members(9, nodes), Err(RequestError::Invalid(_))));
    }
    cluster.set_members(5, &[0, 1, 2]).unwrap();
    assert!(matches!(cluster.set_members(5, &[3]), Ok(Response::Shard(status)) if status.revision == 5));
    cluster.run_for(2 * SECOND);
    assert!(cluster.is_ready(&[0, 1, 2]));
}

#[test]
fn voter_that_returns_while_its_removal_is_uncommitted_is_not_ready() {
    let mut cluster = Cluster::start(3, disable_quiescence);
    let (replica_id, last_index) = (cluster.get_status(2).replica_id, cluster.get_status(0).last_index);
    cluster.nodes.iter_mut().for_each(|node| node.fsync_us = 300 * MS);
    cluster.isolate_node(2);
    assert!(cluster.run_until(20 * SECOND, |cluster| cluster.get_status(0).last_index > last_index));
    cluster.blocked_links.clear();
    cluster.wait_until(|cluster| cluster.get_status(2).is_ready);
    assert_ne!(
        cluster.get_status(2).replica_id,
        replica_id,
        "it is ready under the id that is being removed"
    );
    cluster.kill_node(0);
    cluster.assert_convergence(&[1, 2]);
}
