//! A snapshot that its recipient cannot write holds no disk space. Durations are in virtual time.

use kuroshio_admission::DiskSpace;
use kuroshio_proto::{DatabaseSettings, Operation, Value};
use kuroshio_replica::JobKind;

use crate::catch_up::{count_sent_snapshots, start_with_partial_snapshot};
use crate::cluster::*;

const LEARNER: usize = 3;

/// Keeps the learner's disk at its reserve until it has deleted its partial copy.
fn fail_attempt(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| !cluster.list_store_items(LEARNER).is_empty());
    cluster.nodes[LEARNER].set_free_disk_bytes(DISK_RESERVE_BYTES - 1);
    cluster.run_for(11 * SECOND);
    assert!(cluster.list_store_items(LEARNER).is_empty(), "the learner keeps its partial copy");
    cluster.commit_once();
    cluster.nodes[LEARNER].set_free_disk_bytes(1 << 30);
}

#[test]
fn snapshot_that_did_not_fit_is_repeated_after_a_change_of_size_or_a_delay() {
    let add_space: fn(&mut Cluster) = |cluster| cluster.nodes[LEARNER].set_free_disk_bytes(2 << 30);
    let trim_feed: fn(&mut Cluster) = |cluster| {
        let settings = DatabaseSettings { feed_retention_ms: 1, ..DatabaseSettings::default() };
        cluster.call_leader(&Operation::Configure { revision: 9, settings }).unwrap();
    };
    for (change_cluster, timeout_us) in [(add_space, SECOND), (trim_feed, 5 * SECOND), (|_| {}, 30 * SECOND)]
    {
        let mut cluster = start_with_partial_snapshot();
        cluster.nodes[LEARNER].set_free_disk_bytes(1 << 30);
        fail_attempt(&mut cluster);
        cluster.run_for(9 * SECOND);
        fail_attempt(&mut cluster);
        cluster.run_for(20 * SECOND);
        assert_eq!(count_sent_snapshots(&cluster), 2);
        assert!(cluster.get_status(LEARNER).lacks_snapshot_space);
        change_cluster(&mut cluster);
        assert!(cluster.run_until(timeout_us, |cluster| count_sent_snapshots(cluster) == 3));
        cluster.assert_convergence(&[0, 1, 2, LEARNER]);
        assert!(!cluster.get_status(LEARNER).lacks_snapshot_space);
    }
}

#[test]
fn installed_snapshot_resets_the_delay_of_the_next_attempt() {
    let mut cluster = start_with_partial_snapshot();
    fail_attempt(&mut cluster);
    cluster.run_for(10 * SECOND);
    cluster.assert_convergence(&[0, 1, 2, LEARNER]);
    cluster.isolate_node(LEARNER);
    cluster.commit_many(400);
    cluster.run_for(SECOND);
    cluster.blocked_links.clear();
    cluster.wait_until(|cluster| cluster.get_status(LEARNER).is_installing_snapshot);
    cluster.nodes[LEARNER].set_free_disk_bytes(2 << 20);
    cluster.run_for(12 * SECOND);
    cluster.nodes[LEARNER].set_free_disk_bytes(1 << 30);
    assert_eq!(count_sent_snapshots(&cluster), 3);
    assert!(cluster.run_until(11 * SECOND, |cluster| count_sent_snapshots(cluster) == 4));
}

#[test]
fn lasting_full_disk_receives_no_chunk_and_pauses_no_commit() {
    let mut cluster = start_with_partial_snapshot();
    cluster.nodes[LEARNER].set_free_disk_bytes(DISK_RESERVE_BYTES - 1);
    cluster.run_for(3 * SECOND);
    let received_bytes = cluster.get_metrics(LEARNER).received_snapshot_bytes;
    cluster.run_for(30 * SECOND);
    assert!(cluster.get_status(LEARNER).is_installing_snapshot);
    assert_eq!(cluster.get_metrics(LEARNER).received_snapshot_bytes, received_bytes);
    assert_eq!(count_sent_snapshots(&cluster), 1);
    cluster.commit_once();

    cluster.nodes[LEARNER].set_free_disk_bytes(1 << 30);
    assert!(cluster.run_until(SECOND, |cluster| count_sent_snapshots(cluster) == 2));
    cluster.assert_convergence(&[0, 1, 2, LEARNER]);
    assert_eq!(count_sent_snapshots(&cluster), 2);
}

#[test]
fn sources_replace_their_views_while_a_write_of_the_recipient_hangs() {
    let mut cluster = start_with_partial_snapshot();
    cluster.nodes[LEARNER].job_durations_us.insert(JobKind::Snapshot, 60 * SECOND);
    cluster.run_for(25 * SECOND);
    assert_eq!(count_sent_snapshots(&cluster), 1);
    cluster.run_for(20 * SECOND);
    assert_eq!(count_sent_snapshots(&cluster), 2);
    cluster.nodes[LEARNER].job_durations_us.clear();
    cluster.run_for(15 * SECOND);
    cluster.assert_convergence(&[0, 1, 2, LEARNER]);
}

/// Leaves node 2 `free_bytes` of its reserve, with a margin in proportion to the small log.
fn limit_voter_space(cluster: &Cluster, free_bytes: u64) {
    cluster.nodes[2]
        .disk_budget
        .set_space(DiskSpace { margin_bytes: 1 << 20, ..DiskSpace::new(free_bytes, DISK_RESERVE_BYTES) });
}

/// Runs the cluster while every measurement of the disk of node 2 finds `free_bytes`.
fn run_with_voter_space(cluster: &mut Cluster, duration_us: u64, free_bytes: u64) {
    for _ in 0..duration_us / SECOND {
        limit_voter_space(cluster, free_bytes);
        cluster.run_for(SECOND);
    }
}

/// Returns a cluster in which node 2 lacks a log that does not fit on its disk.
fn start_with_withheld_log() -> Cluster {
    let mut cluster = Cluster::start(3, |config| config.snapshot_chunk_bytes = 64 << 10);
    cluster.isolate_node(2);
    cluster.run_for(3 * SECOND);
    for id in 1000..1020 {
        cluster.send_commit_with_value(0, id, Value::Bytes(vec![7; 60_000].into()));
    }
    cluster.run_for(SECOND);
    limit_voter_space(&cluster, 2 << 20);
    cluster.blocked_links.clear();
    cluster
}

#[test]
fn follower_at_its_reserve_gets_a_log_that_does_not_fit_only_if_commits_need_it() {
    for (free_bytes, is_voter_needed) in [(10 << 20, false), (2 << 20, true)] {
        let mut cluster = start_with_withheld_log();
        cluster.run_for(30 * SECOND);
        assert!(cluster.list_store_items(2).len() < cluster.list_store_items(0).len());
        if is_voter_needed {
            cluster.isolate_node(1);
        }
        run_with_voter_space(&mut cluster, 10 * SECOND, free_bytes);
        assert!(cluster.list_store_items(2) == cluster.list_store_items(0));
        assert_eq!(count_sent_snapshots(&cluster), 0);
    }
}

#[test]
fn deletion_reaches_a_follower_whose_log_is_withheld_through_a_snapshot() {
    let mut cluster = start_with_withheld_log();
    cluster.run_for(5 * SECOND);
    cluster.call_leader(&Operation::Delete { revision: 9 }).unwrap();
    cluster.run_for(10 * SECOND);
    assert!(cluster.list_store_items(2) == cluster.list_store_items(0));
    assert_eq!(count_sent_snapshots(&cluster), 1);
}

#[test]
fn deletion_of_half_of_a_shard_reaches_a_voter_whose_log_is_withheld() {
    let mut cluster = start_with_withheld_log();
    cluster.run_for(5 * SECOND);
    let settings = DatabaseSettings { feed_retention_ms: 1, ..DatabaseSettings::default() };
    cluster.call_leader(&Operation::Configure { revision: 9, settings }).unwrap();
    let measure_store_bytes = |cluster: &Cluster| -> u64 {
        cluster.list_store_items(2).iter().map(|(_, key, value)| (key.len() + value.len()) as u64).sum()
    };
    for _ in 0..30 {
        let free_bytes = (2u64 << 20).checked_sub(measure_store_bytes(&cluster));
        run_with_voter_space(&mut cluster, SECOND, free_bytes.expect("the voter has filled its disk"));
    }
    assert!(
        cluster.list_store_items(2) == cluster.list_store_items(0),
        "the deletion has not reached the voter"
    );
}

#[test]
fn voter_that_commits_need_gets_no_log_larger_than_its_free_space() {
    let add_space: fn(&mut Cluster) = |cluster| limit_voter_space(cluster, 20 << 20);
    let leave_reserve: fn(&mut Cluster) = |cluster| cluster.nodes[2].set_free_disk_bytes(1 << 30);
    for change_cluster in [add_space, leave_reserve] {
        let mut cluster = start_with_withheld_log();
        limit_voter_space(&cluster, 1 << 20);
        cluster.run_for(5 * SECOND);
        cluster.isolate_node(1);
        cluster.run_for(10 * SECOND);
        assert!(
            cluster.list_store_items(2).len() < cluster.list_store_items(0).len(),
            "the voter has stored more than its free space"
        );
        change_cluster(&mut cluster);
        cluster.run_for(10 * SECOND);
        assert!(cluster.list_store_items(2) == cluster.list_store_items(0));
        assert_eq!(count_sent_snapshots(&cluster), 0);
    }
}

#[test]
fn voter_without_space_for_a_backlog_gets_the_entries_of_a_deletion() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.nodes[2].set_free_disk_bytes(2 << 20);
    cluster.isolate_node(2);
    cluster.run_for(SECOND);
    cluster.commit_once();
    cluster.blocked_links.clear();
    cluster.isolate_node(1);
    cluster.run_for(5 * SECOND);
    cluster.call_leader(&Operation::Delete { revision: 9 }).unwrap();
    cluster.run_for(5 * SECOND);
    assert!(cluster.list_store_items(2) == cluster.list_store_items(0));
}

#[test]
fn follower_with_an_exhausted_disk_begins_no_install() {
    let mut cluster = start_with_withheld_log();
    run_with_voter_space(&mut cluster, 5 * SECOND, 0);
    let items = cluster.list_store_items(2);
    cluster.call_leader(&Operation::Delete { revision: 9 }).unwrap();
    run_with_voter_space(&mut cluster, 30 * SECOND, 0);
    assert!(!cluster.get_status(2).is_installing_snapshot);
    assert!(cluster.list_store_items(2) == items);
    run_with_voter_space(&mut cluster, 30 * SECOND, 1 << 30);
    assert!(cluster.list_store_items(2) == cluster.list_store_items(0));
}
