//! Followers that lag converge across leader changes, on slow links and under load. Durations are in virtual time.

use kuroshio_proto::{Operation, ShardOperation};
use kuroshio_replica::{JobKind, ReplicaConfig};

use crate::cluster::*;

const LAGGING_NODE: usize = 2;

fn slow_down_catch_up(config: &mut ReplicaConfig) {
    shorten_log(config);
    config.max_snapshot_bytes_per_s = 5_000;
}

fn retain_log(config: &mut ReplicaConfig) {
    slow_down_catch_up(config);
    config.log_retention_bytes = u64::MAX;
}

/// Returns a cluster in which `LAGGING_NODE` has missed 400 commits, and has just been reconnected.
fn start_with_lag(adjust_config: fn(&mut ReplicaConfig)) -> Cluster {
    let mut cluster = Cluster::start(3, adjust_config);
    cluster.isolate_node(LAGGING_NODE);
    cluster.commit_many(400);
    cluster.run_for(SECOND);
    cluster.blocked_links.clear();
    cluster
}

pub fn count_sent_snapshots(cluster: &Cluster) -> u64 {
    (0..3).map(|index| cluster.get_metrics(index).sent_snapshot_count).sum()
}

fn has_caught_up(cluster: &Cluster) -> bool {
    cluster.find_leader().is_some_and(|leader| cluster.get_status(leader).unhealthy_members.is_empty())
}

#[test]
fn snapshot_and_the_log_after_it_survive_leader_changes() {
    let mut cluster = start_with_lag(slow_down_catch_up);
    let mut change_count = 0;
    while !cluster.get_status(LAGGING_NODE).is_ready {
        assert!(change_count < 100, "the follower has not caught up");
        cluster.commit_many(10);
        cluster.run_for(500 * MS);
        change_count += 1;
        let transfer = ShardOperation::TransferLeadership(get_node_id(change_count % 2));
        cluster.call_leader(&Operation::Shard(transfer)).unwrap();
        cluster.wait_until(|cluster| cluster.find_leader() == Some(change_count % 2));
    }
    assert!(change_count >= 5, "change_count is {change_count}");
    assert_eq!(count_sent_snapshots(&cluster), 1);
    cluster.assert_convergence(&[0, 1, 2]);
}

/// Returns a cluster whose learner, node 3, has received a part of a snapshot.
pub fn start_with_partial_snapshot() -> Cluster {
    let mut cluster = Cluster::start(3, slow_down_catch_up);
    cluster.commit_many(400);
    cluster.set_members(1, &[0, 1, 2, 3]).unwrap();
    cluster.wait_until(|cluster| {
        cluster.find_replica(3).is_some() && cluster.get_metrics(3).received_snapshot_bytes > 3_000
    });
    assert!(cluster.get_status(3).is_installing_snapshot);
    cluster
}

#[test]
fn every_voter_serves_a_part_of_a_snapshot_under_load_and_the_leader_serves_least() {
    let mut cluster = Cluster::start(3, |config| {
        shorten_log(config);
        config.max_snapshot_bytes_per_s = u64::MAX;
    });
    cluster.commit_many(400);
    cluster.set_members(1, &[0, 1, 2, 3]).unwrap();
    while !cluster.is_ready(&[0, 1, 2, 3]) {
        cluster.commit_once();
    }
    let sent_bytes = [0, 1, 2].map(|index| cluster.get_metrics(index).sent_snapshot_bytes);
    assert!((1..=sent_bytes[1].min(sent_bytes[2])).contains(&sent_bytes[0]), "sent_bytes is {sent_bytes:?}");
    assert_eq!(sent_bytes.iter().sum::<u64>(), cluster.get_metrics(3).received_snapshot_bytes);
    cluster.assert_convergence(&[0, 1, 2, 3]);
}

#[test]
fn failed_source_does_not_restart_a_snapshot() {
    let stall_reads: fn(&mut Cluster, usize) = |cluster, index| {
        cluster.nodes[index].job_durations_us.insert(JobKind::ReadSnapshot, 3_600 * SECOND);
    };
    for inject_fault in [Cluster::isolate_node, Cluster::kill_node, Cluster::restart_node, stall_reads] {
        for source in 0..3 {
            let mut cluster = start_with_partial_snapshot();
            let snapshot_index = cluster.get_status(0).commit_index;
            cluster.commit_once();
            inject_fault(&mut cluster, source);
            cluster.wait_until(|cluster| cluster.get_metrics(3).installed_snapshot_count == 1);
            assert!(
                cluster.get_status(3).compacted_index <= snapshot_index,
                "source {source} caused a later snapshot"
            );
            cluster.blocked_links.clear();
            if !cluster.is_running(source) {
                cluster.start_node(source);
            }
            cluster.assert_convergence(&[0, 1, 2, 3]);
        }
    }
}

#[test]
fn full_disk_pauses_the_snapshot_of_a_learner_and_no_commit() {
    let mut cluster = start_with_partial_snapshot();
    cluster.nodes[3].set_free_disk_bytes(DISK_RESERVE_BYTES - 1);
    cluster.run_for(3 * SECOND);
    let received_bytes = cluster.get_metrics(3).received_snapshot_bytes;
    cluster.run_for(6 * SECOND);
    assert!(cluster.get_status(3).is_installing_snapshot);
    assert_eq!(cluster.get_metrics(3).received_snapshot_bytes, received_bytes);
    cluster.commit_once();

    cluster.nodes[3].set_free_disk_bytes(1 << 30);
    cluster.assert_convergence(&[0, 1, 2, 3]);
    assert_eq!(count_sent_snapshots(&cluster), 1);
}

#[test]
fn next_leader_replaces_the_snapshot_of_silent_sources() {
    let mut cluster = start_with_partial_snapshot();
    for follower in [1, 2] {
        cluster.restart_node(follower);
        cluster.wait_until(|cluster| cluster.get_status(follower).is_ready);
    }
    cluster.isolate_node(0);
    cluster.wait_until(|cluster| cluster.get_metrics(3).installed_snapshot_count == 1);
    assert_eq!(count_sent_snapshots(&cluster), 2);
    cluster.blocked_links.clear();
    cluster.assert_convergence(&[0, 1, 2, 3]);
}

#[test]
fn slow_link_carries_each_chunk_once() {
    let mut cluster = start_with_lag(shorten_log);
    cluster.nodes[0].link_bytes_per_s = 3_000;
    cluster.recorded_messages = Some(Vec::new());
    cluster.wait_until(|cluster| cluster.get_metrics(LAGGING_NODE).installed_snapshot_count == 1);
    let messages = cluster.recorded_messages.take().unwrap();
    let sent_bytes: usize =
        messages.iter().map(|(.., message)| message.len()).filter(|&bytes| bytes > 400).sum();
    let items = cluster.list_store_items(LAGGING_NODE);
    let store_bytes: usize = items.iter().map(|(_, key, value)| key.len() + value.len()).sum();
    assert!(sent_bytes < store_bytes * 5 / 4, "sent_bytes is {sent_bytes}, store_bytes is {store_bytes}");
}

#[test]
fn follower_that_is_slower_than_the_load_converges_with_a_small_log_bound() {
    let mut cluster = start_with_lag(|config| {
        shorten_log(config);
        (config.max_log_bytes, config.max_inflight_bytes) = (4_000, 1_000);
    });
    cluster.nodes[LAGGING_NODE].fsync_us = 200 * MS;
    cluster.nodes[LAGGING_NODE].job_durations_us.insert(JobKind::Snapshot, 500 * MS);
    cluster.wait_until(|cluster| cluster.get_status(LAGGING_NODE).is_installing_snapshot);
    let is_converged = (0..2_000).any(|_| {
        cluster.commit_once();
        has_caught_up(&cluster)
    });
    assert!(is_converged);
    assert_eq!(count_sent_snapshots(&cluster), 1);
}

#[test]
fn slow_learner_limits_commits_early_only_if_it_replaces_a_failed_voter() {
    for has_failed_voter in [true, false] {
        let mut cluster = Cluster::start(3, |config| {
            shorten_log(config);
            (config.max_log_bytes, config.max_inflight_bytes) = (160_000, 1_000);
        });
        cluster.commit_many(400);
        if has_failed_voter {
            cluster.kill_node(2);
        }
        cluster.nodes[3].fsync_us = 200 * MS;
        cluster.nodes[3].job_durations_us.insert(JobKind::Snapshot, 500 * MS);
        cluster.set_members(1, &[0, 1, 3]).unwrap();
        let mut max_log_bytes = 0;
        while !cluster.get_status(0).voters.contains(&get_node_id(3)) {
            assert!(cluster.time_us < 600 * SECOND, "the learner is not promoted");
            cluster.commit_once();
            max_log_bytes = max_log_bytes.max(cluster.get_metrics(0).log_bytes);
        }
        assert_eq!(max_log_bytes < 160_000, has_failed_voter, "max_log_bytes is {max_log_bytes}");
    }
}

#[test]
fn follower_without_progress_neither_delays_commits_nor_retains_the_log() {
    let mut cluster = start_with_lag(|config| {
        shorten_log(config);
        config.max_log_bytes = 4_000;
    });
    cluster.nodes[LAGGING_NODE].job_durations_us.insert(JobKind::Snapshot, 3_600 * SECOND);
    cluster.commit_many(200);
    let last_index = cluster.get_status(0).last_index;
    for _ in 0..1_500 {
        assert!(cluster.commit_once().1 < 10 * MS);
    }
    assert!((0..2).all(|index| cluster.get_status(index).compacted_index > last_index));
}

#[test]
fn follower_with_a_hung_disk_loses_the_log_after_10_s_if_disk_space_is_low() {
    for (available_bytes, stall_us, is_retained) in
        [(0, 12 * SECOND, false), (0, 5 * SECOND, true), (1 << 30, 12 * SECOND, true)]
    {
        let mut cluster = Cluster::start(3, |_| {});
        cluster.commit_many(10);
        cluster.nodes[LAGGING_NODE].fsync_us = 3_600 * SECOND;
        cluster.commit_many(10);
        cluster.run_for(stall_us);
        for index in 0..2 {
            cluster.nodes[index].set_free_disk_bytes(DISK_RESERVE_BYTES + available_bytes);
            cluster.call_replica(index, |replica, _| replica.request_compaction());
        }
        cluster.run_for(SECOND);
        assert_eq!([0, 1].map(|index| cluster.get_metrics(index).log_bytes > 0), [is_retained; 2]);
    }
}

#[test]
fn catch_up_from_the_log_keeps_the_configured_rate() {
    let mut cluster = start_with_lag(retain_log);
    let (start_us, expected_us) = (cluster.time_us, cluster.get_metrics(0).log_bytes * SECOND / 5_000);
    cluster.wait_until(has_caught_up);
    let duration_us = cluster.time_us - start_us;
    assert!(duration_us.abs_diff(expected_us) < expected_us / 5, "{duration_us} us, expected {expected_us}");
    assert_eq!(count_sent_snapshots(&cluster), 0);
}

#[test]
fn throttled_follower_overtakes_a_faster_load() {
    let mut cluster = start_with_lag(|config| {
        retain_log(config);
        config.max_snapshot_bytes_per_s = 1_000;
    });
    cluster.commit_many(800);
    assert!(has_caught_up(&cluster));
}

#[test]
fn follower_that_the_quorum_needs_is_not_throttled() {
    for adjust_config in [retain_log, slow_down_catch_up] {
        let mut cluster = start_with_lag(adjust_config);
        cluster.run_for(300 * MS);
        cluster.kill_node(1);
        assert!(cluster.commit_once().1 < 500 * MS);
    }
}
