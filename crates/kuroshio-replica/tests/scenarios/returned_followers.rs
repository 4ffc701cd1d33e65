//! A replica that returns unerased after an override, with entries that the shard lacks.

use kuroshio_proto::{EntryPosition, NodeId, Now, TERMS_PER_ACCEPTED_LOSS};
use kuroshio_replica::{Replica, Watermark};
use kuroshio_storage::{StateStore, WriteBatch};

use crate::cluster::*;
use crate::repeated_overrides::*;

/// Returns a shard with 5 commits, and the indexes of its leader and its two followers.
fn start_shard(seed: u64) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::start_with(seed, 3, 200, |_| {});
    cluster.commit_many(5);
    cluster.is_checking_history = false;
    let leader = cluster.find_leader().unwrap();
    (cluster, [0, 1, 2].map(|offset| (leader + offset) % 3))
}

fn get_last_position(cluster: &Cluster, index: usize) -> EntryPosition {
    let status = cluster.get_status(index);
    EntryPosition { term: status.last_term, index: status.last_index }
}

fn assert_log_kept(cluster: &Cluster, index: usize, expected: EntryPosition) {
    let actual = cluster.find_replica(index).map(|_| get_last_position(cluster, index));
    assert_eq!(actual, Some(expected), "the only copy of an acknowledged commit was deleted");
    let status = cluster.get_status(index);
    assert!(
        status.leader.is_none() && status.retains_overridden_data && !status.awaits_deletion,
        "{status:?}"
    );
}

/// Kills a follower `delay_us` after a commit that only it and the leader have, and continues from the third voter with an
/// erased leader. Asserts that the returned follower still has the log of that commit.
fn lose_commit_with_a_sole_survivor(delay_us: u64) {
    let (mut cluster, [leader, follower, survivor]) = start_shard(1);
    stop_nodes(&mut cluster, &[survivor]);
    cluster.commit_once();
    cluster.run_for(delay_us);
    let last = get_last_position(&cluster, follower);
    [follower, leader].into_iter().for_each(|index| cluster.kill_node(index));
    build_history(&mut cluster, 1, [survivor, leader], follower);
    start_nodes(&mut cluster, &[survivor, leader]);
    start_nodes(&mut cluster, &[follower]);
    assert_log_kept(&cluster, follower, last);
    cluster.erase_disk(follower);
    cluster.start_node(follower);
    cluster.assert_convergence(&[0, 1, 2]);
}

#[test]
fn returned_follower_keeps_a_lost_commit_that_it_knew_to_be_committed() {
    lose_commit_with_a_sole_survivor(2 * SECOND);
}

#[test]
fn returned_follower_keeps_a_lost_commit_that_it_had_only_appended() {
    lose_commit_with_a_sole_survivor(0);
}

/// Starts `voters`, whose disks are older than `watermark`, and commits once after the override.
fn accept_loss(cluster: &mut Cluster, voters: &[usize], watermark: &Watermark, absent: &[usize]) {
    for &index in voters {
        let (watermark, absent) =
            (watermark.clone(), Vec::from_iter(absent.iter().copied().map(get_node_id)));
        cluster.start_node(index);
        cluster.call_replica(index, move |replica, now| {
            replica.restore_watermark(&watermark);
            replica.accept_data_loss(now, &absent);
        });
    }
    cluster.wait_until(|cluster| cluster.find_leader().is_some());
    cluster.commit_once();
    assert!(cluster.get_status(voters[0]).term > TERMS_PER_ACCEPTED_LOSS);
}

/// Resumes two voters from disks without the last commit, which their watermarks show. Returns their indexes and that of the
/// stopped third voter, with the end of its log. With `has_lost_commit` that log has the commit.
fn resume_quorum_from_old_disks(seed: u64, has_lost_commit: bool) -> (Cluster, [usize; 3], EntryPosition) {
    let (mut cluster, indexes @ [leader, voter, follower]) = start_shard(seed);
    cluster.run_for(2 * SECOND);
    let images = [leader, voter].map(|index| (index, cluster.copy_disk(index)));
    cluster.isolate_node(if has_lost_commit { voter } else { follower });
    cluster.commit_once();
    let (last, mut watermark) = (get_last_position(&cluster, follower), Watermark::default());
    cluster.find_replica(leader).unwrap().raise_watermark(&mut watermark);
    cluster.kill_node(follower);
    images.into_iter().for_each(|(index, image)| cluster.restore_disk(index, image));
    cluster.run_for(SECOND);
    cluster.blocked_links.clear();
    accept_loss(&mut cluster, &[leader, voter], &watermark, &[follower]);
    (cluster, indexes, last)
}

#[test]
fn follower_that_returns_before_its_removal_keeps_a_lost_commit() {
    for seed in SEEDS {
        let (mut cluster, [leader, _, follower], last) = resume_quorum_from_old_disks(seed, true);
        assert_eq!(cluster.get_status(leader).members.len(), 3);
        start_nodes(&mut cluster, &[follower]);
        assert_log_kept(&cluster, follower, last);
        cluster.commit_once();
    }
}

#[test]
fn follower_that_returns_after_its_replacement_keeps_a_lost_commit() {
    let (mut cluster, [leader, voter, follower], last) = resume_quorum_from_old_disks(1, true);
    cluster.set_members(1, &[leader, voter, 3]).unwrap();
    cluster.wait_until_ready(&[leader, voter, 3]);
    for _ in 0..2 {
        start_nodes(&mut cluster, &[follower]);
        assert_log_kept(&cluster, follower, last);
        cluster.kill_node(follower);
    }
}

#[test]
fn follower_without_a_lost_commit_rejoins_after_an_accepted_loss() {
    for absence_us in [0, 20 * SECOND] {
        let (mut cluster, [_, _, follower], _) = resume_quorum_from_old_disks(1, false);
        cluster.run_for(absence_us);
        cluster.start_node(follower);
        cluster.assert_convergence(&[0, 1, 2]);
    }
}

#[test]
fn replaced_follower_without_a_lost_commit_deletes_its_data() {
    let (mut cluster, [leader, voter, follower], _) = resume_quorum_from_old_disks(1, false);
    cluster.set_members(1, &[leader, voter, 3]).unwrap();
    cluster.wait_until_ready(&[leader, voter, 3]);
    cluster.start_node(follower);
    cluster.wait_until(|cluster| cluster.list_store_items(follower).is_empty());
}

#[test]
fn uncommitted_entry_is_replaced_after_an_override_without_a_loss() {
    for absence_us in [0, 20 * SECOND] {
        let (mut cluster, [leader, first, second]) = start_shard(1);
        stop_nodes(&mut cluster, &[first, second]);
        let last = get_last_position(&cluster, leader);
        cluster.send_commit(leader);
        cluster.run_for(20 * MS);
        assert!(get_last_position(&cluster, leader) > last);
        cluster.kill_node(leader);
        for index in [first, second] {
            cluster.start_node(index);
            cluster
                .call_replica(index, move |replica, now| replica.force_recovery(now, &[get_node_id(leader)]));
        }
        cluster.wait_until(|cluster| cluster.find_leader().is_some());
        cluster.run_for(absence_us);
        cluster.start_node(leader);
        cluster.assert_convergence(&[0, 1, 2]);
    }
}

#[test]
fn voter_whose_entry_was_superseded_before_an_accepted_loss_stays_a_voter() {
    let (mut cluster, [former_leader, first, second]) = start_shard(1);
    cluster.isolate_node(former_leader);
    cluster.send_commit(former_leader);
    cluster.run_for(20 * MS);
    cluster.kill_node(former_leader);
    cluster.wait_until(|cluster| cluster.find_leader().is_some());
    cluster.commit_once();
    let images = [first, second].map(|index| (index, cluster.copy_disk(index)));
    cluster.commit_once();
    let mut watermark = Watermark::default();
    cluster.find_replica(cluster.find_leader().unwrap()).unwrap().raise_watermark(&mut watermark);
    images.into_iter().for_each(|(index, image)| cluster.restore_disk(index, image));
    cluster.blocked_links.clear();
    accept_loss(&mut cluster, &[first, second, former_leader], &watermark, &[]);
    cluster.assert_convergence(&[0, 1, 2]);
    assert_eq!(cluster.get_metrics(former_leader).admission_count, 0);
}

/// Blocks the links between `index` and each of `others`.
fn block_links(cluster: &mut Cluster, index: usize, others: &[usize]) {
    cluster.blocked_links.extend(others.iter().flat_map(|&other| [(index, other), (other, index)]));
}

#[test]
fn replaced_follower_keeps_a_lost_commit_if_a_tombstone_reports_its_removal() {
    for has_lost_commit in [true, false] {
        let (mut cluster, [leader, voter, follower], last) = resume_quorum_from_old_disks(1, has_lost_commit);
        cluster.set_members(1, &[leader, 3, 4]).unwrap();
        cluster.wait_until(|cluster| cluster.find_replica(voter).is_none());
        block_links(&mut cluster, follower, &[leader, 3, 4]);
        start_nodes(&mut cluster, &[follower]);
        cluster.blocked_links.clear();
        cluster.run_for(10 * SECOND);
        if has_lost_commit {
            assert_log_kept(&cluster, follower, last);
        } else {
            assert!(cluster.find_replica(follower).is_none());
        }
    }
}

/// Overrides the third voter on two images that lack the last commit, which no watermark shows, and replaces it. It stops
/// `delay_us` after that commit. Asserts that it still has the log after its return.
fn lose_commit_on_images(
    delay_us: u64,
    restart_count: usize,
    run_override: fn(&mut Replica, Now, &[NodeId]),
) {
    let (mut cluster, [leader, voter, follower]) = start_shard(1);
    cluster.run_for(2 * SECOND);
    let images = [leader, voter].map(|index| (index, cluster.copy_disk(index)));
    for _ in 0..restart_count {
        stop_nodes(&mut cluster, &[leader, voter, follower]);
        resume_without_watermarks(&mut cluster, &[leader, voter, follower], &[], Replica::force_recovery);
    }
    cluster.commit_once();
    cluster.run_for(delay_us);
    let last = get_last_position(&cluster, follower);
    cluster.kill_node(follower);
    images.into_iter().for_each(|(index, image)| cluster.restore_disk(index, image));
    resume_without_watermarks(&mut cluster, &[leader, voter], &[follower], run_override);
    cluster.set_members(1, &[leader, voter, 3]).unwrap();
    cluster.wait_until_ready(&[leader, voter, 3]);
    start_nodes(&mut cluster, &[follower]);
    assert_log_kept(&cluster, follower, last);
}

/// Starts `voters` with an override that skips terms but finds no loss, and commits once.
fn resume_without_watermarks(
    cluster: &mut Cluster,
    voters: &[usize],
    absent: &[usize],
    run_override: fn(&mut Replica, Now, &[NodeId]),
) {
    for &index in voters {
        let absent = Vec::from_iter(absent.iter().copied().map(get_node_id));
        cluster.start_node(index);
        cluster.call_replica(index, move |replica, now| run_override(replica, now, &absent));
    }
    cluster.wait_until(|cluster| cluster.find_leader().is_some());
    cluster.commit_once();
    assert!((1024..TERMS_PER_ACCEPTED_LOSS).contains(&cluster.get_status(voters[0]).term));
}

#[test]
fn replaced_follower_keeps_a_commit_that_images_have_lost() {
    // After the restarts, the lost history has a higher term than the shard.
    for restart_count in [0, 8] {
        lose_commit_on_images(2 * SECOND, restart_count, Replica::accept_data_loss);
        lose_commit_on_images(2 * SECOND, restart_count, Replica::force_recovery);
    }
}

#[test]
fn replaced_follower_keeps_a_commit_that_images_have_lost_and_it_had_only_appended() {
    for restart_count in [0, 8] {
        lose_commit_on_images(0, restart_count, Replica::accept_data_loss);
    }
}

/// A limit: see `journal/bugs/fixed/replaced-node-deletes-unnoticed-loss.md`.
#[test]
#[should_panic(expected = "the only copy of an acknowledged commit was deleted")]
fn replaced_follower_keeps_an_appended_commit_although_the_operator_has_confirmed_the_images() {
    lose_commit_on_images(0, 0, Replica::force_recovery);
}

#[test]
fn replaced_leader_with_an_uncommitted_entry_deletes_its_data_after_skipped_terms() {
    let (mut cluster, [leader, first, second]) = start_shard(1);
    stop_nodes(&mut cluster, &[first, second]);
    let last = get_last_position(&cluster, leader);
    cluster.send_commit(leader);
    cluster.run_for(20 * MS);
    assert!(get_last_position(&cluster, leader) > last);
    cluster.kill_node(leader);
    resume_without_watermarks(&mut cluster, &[first, second], &[leader], Replica::force_recovery);
    cluster.set_members(1, &[first, 3, 4]).unwrap();
    cluster.wait_until(|cluster| cluster.find_replica(second).is_none());
    block_links(&mut cluster, leader, &[first, 3, 4]);
    start_nodes(&mut cluster, &[leader]);
    assert!(!cluster.get_status(leader).retains_overridden_data);
    cluster.blocked_links.clear();
    cluster.run_for(2 * SECOND);
    assert!(cluster.find_replica(leader).is_none());
}

#[test]
fn replaced_follower_reports_no_override_while_it_waits_for_the_leader_after_skipped_terms() {
    let (mut cluster, [first, second, follower]) = start_shard(1);
    stop_nodes(&mut cluster, &[follower, first, second]);
    resume_without_watermarks(&mut cluster, &[first, second], &[follower], Replica::force_recovery);
    cluster.set_members(1, &[first, second, 3]).unwrap();
    cluster.wait_until_ready(&[first, second, 3]);
    let leader = cluster.find_leader().unwrap();
    block_links(&mut cluster, follower, &[leader]);
    start_nodes(&mut cluster, &[follower]);
    let status = cluster.get_status(follower);
    assert!(!status.retains_overridden_data && status.awaits_deletion, "{status:?}");
    cluster.blocked_links.clear();
    cluster.wait_until(|cluster| cluster.find_replica(follower).is_none());
}

/// Deletes the rows of the term gaps from the store of the stopped node `index`. Release `3fea47d4` stores none.
fn delete_term_gaps(cluster: &Cluster, index: usize) {
    let (mut batch, mut rows) = (WriteBatch::default(), cluster.list_store_items(index));
    rows.retain(|(_, key, _)| key.windows(9).any(|window| window == [u8::MAX; 9]));
    assert!(!rows.is_empty(), "node {index} has no term gap");
    for (table, key, _) in rows {
        batch.delete_key(table, &key);
    }
    cluster.nodes[index].store.write_batch(&batch).unwrap();
}

/// Replaces the third voter after an accepted loss, and truncates the logs. Returns the voters, the stopped node and the
/// end of its log.
fn replace_follower_and_truncate(
    has_lost_commit: bool,
    has_term_gaps: bool,
) -> (Cluster, [usize; 3], usize, EntryPosition) {
    let (mut cluster, [leader, voter, follower], last) = resume_quorum_from_old_disks(1, has_lost_commit);
    let voters = [leader, voter, 3];
    cluster.set_members(1, &voters).unwrap();
    cluster.wait_until_ready(&voters);
    cluster.adjust_config = shorten_log;
    for index in voters {
        cluster.restart_node(index);
        cluster.wait_until_ready(&voters);
    }
    cluster.commit_many(100);
    cluster.run_for(2 * SECOND);
    for index in voters {
        assert!(cluster.get_status(index).compacted_index > last.index);
        cluster.kill_node(index);
        if !has_term_gaps {
            delete_term_gaps(&cluster, index);
        }
        cluster.start_node(index);
        cluster.wait_until_ready(&voters);
    }
    (cluster, voters, follower, last)
}

#[test]
fn returned_follower_keeps_a_lost_commit_if_the_term_gap_is_not_stored() {
    for is_target in [false, true] {
        let (mut cluster, [first, second, third], follower, last) =
            replace_follower_and_truncate(true, false);
        if is_target {
            // Node 4 has an empty log, and must be admitted.
            cluster.set_members(2, &[first, second, third, 4]).unwrap();
            cluster.wait_until_ready(&[first, second, third, 4]);
            cluster.set_members(3, &[first, second, third, 4, follower]).unwrap();
        }
        start_nodes(&mut cluster, &[follower]);
        assert_log_kept(&cluster, follower, last);
    }
}

#[test]
fn replaced_follower_without_a_lost_commit_deletes_its_data_after_a_truncation() {
    let (mut cluster, _, follower, _) = replace_follower_and_truncate(false, true);
    cluster.start_node(follower);
    cluster.wait_until(|cluster| cluster.list_store_items(follower).is_empty());
}
