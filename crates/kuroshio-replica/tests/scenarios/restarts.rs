//! The restart rule: old, empty and inconsistent disks.

use kuroshio_proto::{Consistency, RequestError, TERMS_PER_ACCEPTED_LOSS, UnknownReason};
use kuroshio_replica::{ReplicaConfig, Role};

use crate::cluster::*;

/// Commits on nodes 0 and 1 only, damages the disk of node 1, and checks that nodes 1 and 2 elect no leader.
fn check_damaged_voter(damage_disk: impl Fn(&mut Cluster, DiskImage)) -> Cluster {
    let mut cluster = Cluster::start(3, |_| {});
    let old_disk = cluster.copy_disk(1);
    cluster.isolate_node(2);
    cluster.commit_many(5);
    cluster.blocked_links.clear();
    cluster.isolate_node(0);
    damage_disk(&mut cluster, old_disk);
    cluster.start_node(1);
    assert!(
        !cluster.run_until(20 * SECOND, |cluster| cluster.find_leader().is_some_and(|leader| leader != 0))
    );
    assert!(!cluster.get_status(1).is_ready);
    cluster
}

#[test]
fn voter_with_an_old_disk_waits_for_every_voter() {
    let mut cluster = check_damaged_voter(|cluster, old_disk| cluster.restore_disk(1, old_disk));
    let status = cluster.get_status(1);
    assert_eq!((status.role, status.waiting_for), (Role::Recovering, vec![get_node_id(0)]));
    cluster.blocked_links.clear();
    cluster.assert_convergence(&[0, 1, 2]);
    assert_eq!(cluster.get_status(1).replica_id, status.replica_id);
}

#[test]
fn recovered_voter_does_not_vote_for_a_log_older_than_reported() {
    let mut cluster = check_damaged_voter(|cluster, old_disk| cluster.restore_disk(1, old_disk));
    cluster.blocked_links.retain(|&(from, to)| from == 2 || to == 2);
    cluster.wait_until(|cluster| cluster.get_status(1).role != Role::Recovering);
    cluster.kill_node(0);
    cluster.blocked_links.clear();
    assert!(!cluster.run_until(20 * SECOND, |cluster| cluster.find_leader().is_some()));
    assert_eq!(cluster.get_status(1).waiting_for, [get_node_id(0)]);
    cluster.start_node(0);
    cluster.assert_convergence(&[0, 1, 2]);
}

#[test]
fn voter_with_an_empty_disk_is_readmitted_under_a_new_id() {
    let old_id = Cluster::start(3, |_| {}).get_status(1).replica_id;
    let mut cluster = check_damaged_voter(|cluster, _| cluster.erase_disk(1));
    cluster.blocked_links.clear();
    cluster.assert_convergence(&[0, 1, 2]);
    assert_ne!(cluster.get_status(1).replica_id, old_id);
}

#[test]
fn acknowledgment_from_before_a_restart_is_void() {
    let mut cluster = Cluster::start(5, |_| {});
    let old_disk = cluster.copy_disk(1);
    cluster.blocked_links.extend([(0, 2), (0, 3), (0, 4)]);
    let token = cluster.send_commit(0);
    cluster.run_for(20 * MS);
    cluster.restore_disk(1, old_disk);
    cluster.start_node(1);
    cluster.run_for(MS);
    assert!(cluster.find_reply(token).is_some_and(|reply| decode_result(reply).is_none()));
    cluster.blocked_links.clear();
    cluster.assert_convergence(&[0, 1, 2, 3, 4]);
}

#[test]
fn whole_cluster_recovers_from_a_power_loss_even_with_one_empty_disk() {
    for (seed, is_erased) in (0..20).zip([false, true].into_iter().cycle()) {
        let mut cluster = Cluster::start_with(seed, 3, 200, shorten_log);
        for _ in 0..300 + seed {
            cluster.send_commit(0);
            cluster.run_for(2 * MS);
        }
        (0..3).for_each(|index| cluster.power_off(index));
        if is_erased {
            cluster.erase_disk(seed as usize % 3);
        }
        (0..3).for_each(|index| cluster.start_node(index));
        cluster.assert_convergence(&[0, 1, 2]);
    }
}

#[test]
fn empty_disks_do_not_found_a_group() {
    let mut cluster = Cluster::start(3, |_| {});
    (0..3).for_each(|index| cluster.erase_disk(index));
    (0..3).for_each(|index| cluster.start_node(index));
    assert!(!cluster.run_until(60 * SECOND, |cluster| cluster.find_leader().is_some()));
}

#[test]
fn log_and_store_of_different_ages_are_reconciled() {
    for is_log_older in [false, true] {
        let mut cluster = Cluster::start(3, shorten_log);
        cluster.commit_many(60);
        let old_disk = cluster.copy_disk(0);
        cluster.commit_many(100);
        let new_disk = cluster.copy_disk(0);
        let (log, store) =
            if is_log_older { (old_disk.log, new_disk.store) } else { (new_disk.log, old_disk.store) };
        cluster.restore_disk(0, DiskImage { log, store });
        cluster.start_node(0);
        cluster.assert_convergence(&[0, 1, 2]);
    }
}

#[test]
fn operator_overrides_the_wait_for_a_dead_voter() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.kill_node(2);
    cluster.commit_many(3);
    cluster.restart_node(1);
    cluster.run_for(20 * SECOND);
    assert_eq!((cluster.find_leader(), cluster.get_status(1).waiting_for), (None, vec![get_node_id(2)]));
    cluster.call_replica(1, |replica, now| replica.force_recovery(now, &[get_node_id(2)]));
    assert_eq!(cluster.commit_once().0.get_sequence(), 4);
}

#[test]
fn leader_readmits_a_replica_that_waits_for_a_dead_voter_without_a_snapshot() {
    let mut cluster = Cluster::start(5, |_| {});
    cluster.commit_many(3);
    cluster.power_off(4);
    cluster.restart_node(3);
    cluster.wait_until(|cluster| cluster.get_status(3).is_ready);
    let metrics = cluster.get_metrics(3);
    assert_eq!(
        (metrics.recovery_count, metrics.admission_count, metrics.installed_snapshot_count),
        (0, 1, 0)
    );
}

#[test]
fn round_is_repeated_when_the_newest_log_disappears() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.isolate_node(0);
    cluster.send_commit(0);
    cluster.run_for(20 * MS);
    (1..3).for_each(|index| cluster.restart_node(index));
    cluster.blocked_links.clear();
    cluster.wait_until(|cluster| (1..3).all(|index| cluster.get_status(index).role != Role::Recovering));
    cluster.erase_disk(0);
    cluster.start_node(0);
    cluster.assert_convergence(&[0, 1, 2]);
    assert!(cluster.get_metrics(1).recovery_count >= 2);
}

#[test]
fn replica_that_has_applied_lost_commits_is_not_admitted() {
    let mut cluster = Cluster::start(2, |_| {});
    cluster.is_checking_history = false;
    let old_disk = cluster.copy_disk(1);
    cluster.commit_many(5);
    cluster.run_for(SECOND);
    cluster.isolate_node(0);
    cluster.restore_disk(1, old_disk);
    cluster.start_node(1);
    cluster.call_replica(1, |replica, now| replica.force_recovery(now, &[get_node_id(0)]));
    cluster.set_members(1, &[0, 1, 2]).unwrap();
    cluster.run_for(10 * SECOND);
    cluster.commit_many(10);
    cluster.blocked_links.clear();
    cluster.wait_until(|cluster| cluster.get_status(0).role == Role::Joining);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status(1).members, [1, 2].map(get_node_id));
    cluster.erase_disk(0);
    cluster.start_node(0);
    cluster.assert_convergence(&[0, 1, 2]);
}

/// Returns a shard with 10 commits, of which node 2 has 5 on an image. It has become a sole voter behind a partition.
pub fn override_beside_a_live_quorum(
    founder_count: usize,
    partition_us: u64,
    adjust_config: fn(&mut ReplicaConfig),
) -> Cluster {
    let mut cluster = Cluster::start(founder_count, adjust_config);
    cluster.is_checking_history = false;
    cluster.commit_many(5);
    let old_disk = cluster.copy_disk(2);
    cluster.commit_many(5);
    cluster.isolate_node(2);
    cluster.restore_disk(2, old_disk);
    cluster.start_node(2);
    let absent: Vec<_> = (0..founder_count).filter(|&index| index != 2).map(get_node_id).collect();
    cluster.call_replica(2, move |replica, now| replica.accept_data_loss(now, &absent));
    cluster.wait_until(|cluster| cluster.get_status(2).role == Role::Leader);
    cluster.run_for(partition_us);
    cluster
}

#[test]
fn live_quorum_keeps_its_commits_and_ends_the_history_of_an_override() {
    // After the longer partition, the quorum has removed the node.
    for (founder_count, partition_us) in
        [(3, 0), (3, SECOND), (3, 15 * SECOND), (5, SECOND), (5, 15 * SECOND)]
    {
        let mut cluster = override_beside_a_live_quorum(founder_count, partition_us, |_| {});
        cluster.blocked_links.clear();
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.get_status(2).role, Role::Joining, "{founder_count} voters, {partition_us} us");
        assert_eq!(cluster.commit_once().0.get_sequence(), 11);
        cluster.erase_disk(2);
        cluster.start_node(2);
        cluster.assert_convergence(&Vec::from_iter(0..founder_count));
    }
}

#[test]
fn overridden_leader_without_a_quorum_does_not_end_the_history_of_the_override() {
    let mut cluster = override_beside_a_live_quorum(3, 0, |_| {});
    cluster.power_off(1);
    cluster.blocked_links.clear();
    cluster.run_for(10 * SECOND);
    // Node 0 keeps its vote, because the history of the override lacks its commits.
    assert_eq!([0, 2].map(|index| cluster.get_status(index).role), [Role::Candidate, Role::Leader]);
}

#[test]
fn sole_voter_of_an_override_has_no_position_for_the_remote_watermarks() {
    let cluster = override_beside_a_live_quorum(3, SECOND, |_| {});
    let list_roles =
        |index| (cluster.get_status(index).role, cluster.get_status(index).led_position.is_some());
    assert_eq!([0, 2].map(list_roles), [(Role::Leader, true), (Role::Leader, false)]);
}

#[test]
fn quorum_with_a_truncated_log_does_not_admit_the_sole_voter_of_an_override() {
    let mut cluster = override_beside_a_live_quorum(3, SECOND, shorten_log);
    for _ in 0..100 {
        let token = cluster.send_commit(0);
        cluster.wait_for_reply(token);
    }
    cluster.wait_until(|cluster| cluster.get_status(0).compacted_index > cluster.get_status(2).last_index);
    cluster.blocked_links.clear();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status(2).role, Role::Joining);
    assert!(cluster.get_status(0).term < TERMS_PER_ACCEPTED_LOSS);
    assert_eq!(cluster.commit_once().0.get_sequence(), 111);
}

#[test]
fn shard_refuses_commits_and_strong_reads_while_it_has_a_conflicting_history() {
    let mut cluster = Cluster::start(3, |_| {});
    let (leader, read) = (cluster.find_leader().unwrap(), build_read(Consistency::Strong));
    cluster.call_replica(leader, |replica, _| replica.set_conflicting_history(true));
    for token in [cluster.send_commit(leader), cluster.send_request(leader, &read)] {
        let result = decode_result(&cluster.wait_for_reply(token));
        let Some(Err(RequestError::Unknown(error))) = result else { panic!("the result is {result:?}") };
        assert_eq!(error.reason, UnknownReason::Unavailable);
    }
    let token = cluster.send_request((leader + 1) % 3, &read);
    assert_eq!(decode_result(&cluster.wait_for_reply(token)), None);
    cluster.call_replica(leader, |replica, _| replica.set_conflicting_history(false));
    assert_eq!(cluster.commit_once().0.get_sequence(), 1);
}
