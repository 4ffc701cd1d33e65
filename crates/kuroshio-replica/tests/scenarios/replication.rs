//! Commits, reads, clocks, log truncation and snapshots.

use kuroshio_proto::{
    ChangesRequest, Consistency, DatabaseSettings, Operation, ReadRequest, Response, ShardReply, key,
};
use kuroshio_replica::JobKind;

use crate::cluster::*;

fn count_sent_messages(cluster: &Cluster) -> u64 {
    (0..3).map(|index| cluster.get_metrics(index).sent_message_count).sum()
}

#[test]
fn commit_takes_one_fsync_of_any_quorum() {
    for slow_node in 0..3 {
        let mut cluster = Cluster::start(3, |_| {});
        cluster.nodes[slow_node].fsync_us = 400 * MS;
        let (_, latency_us) = cluster.commit_once();
        assert!((8 * MS..10 * MS).contains(&latency_us), "node {slow_node} is slow: {latency_us} us");
    }
}

#[test]
fn commit_waits_for_two_durable_copies() {
    let mut cluster = Cluster::start(3, |_| {});
    (cluster.nodes[0].fsync_us, cluster.nodes[1].fsync_us) = (400 * MS, 300 * MS);
    assert!(cluster.commit_once().1 >= 300 * MS);
}

#[test]
fn entry_costs_four_messages_and_applies_are_coalesced() {
    let mut cluster = Cluster::start(3, disable_quiescence);
    cluster.run_for(SECOND);
    let (start_count, apply_count) = (count_sent_messages(&cluster), cluster.get_metrics(1).apply_count);
    cluster.run_for(3 * SECOND);
    let idle_count = count_sent_messages(&cluster) - start_count;
    assert_eq!(idle_count, 4 * 40);
    for _ in 0..300 {
        cluster.send_commit(0);
        cluster.run_for(10 * MS);
    }
    assert_eq!(cluster.get_last_sequence(), 300);
    assert!(count_sent_messages(&cluster) - start_count <= 2 * idle_count + 4 * 302);
    assert!(cluster.get_metrics(1).apply_count - apply_count <= 30);
}

#[test]
fn sole_voter_commits_reads_and_restarts() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.commit_many(3);
    cluster.restart_node(0);
    cluster.call_leader(&build_read(Consistency::Strong)).unwrap();
    cluster.set_members(1, &[0, 1, 2]).unwrap();
    cluster.assert_convergence(&[0, 1, 2]);
}

#[test]
fn reordered_appends_cost_no_round_trip() {
    let mut cluster = Cluster::start_with(1, 3, 200 * MS, |_| {});
    (cluster.jitter_us, cluster.loss_probability) = (10 * MS, 0.0);
    for commit_count in 1..=1_000u64 {
        cluster.send_commit(0);
        cluster.run_for(2 * MS);
        // 120 commits span the round trip, the jitter in both directions, the fsync and a margin of 12 ms.
        assert!(cluster.get_last_sequence() >= commit_count.saturating_sub(120));
    }
    assert!(cluster.get_metrics(1).reordered_append_count > 100);
}

#[test]
fn lost_messages_are_retransmitted_without_an_election() {
    let mut cluster = Cluster::start_with(1, 3, 300 * MS, |_| {});
    let term = cluster.get_status(0).term;
    (cluster.jitter_us, cluster.loss_probability) = (10 * MS, 0.1);
    cluster.commit_many(100);
    cluster.assert_convergence(&[0, 1, 2]);
    assert_eq!(cluster.get_status(0).term, term);
}

#[test]
fn deposed_leader_serves_no_strong_read() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.recorded_messages = Some(Vec::new());
    cluster.call_leader(&build_read(Consistency::Strong)).unwrap();
    let old_messages = cluster.recorded_messages.take().unwrap();
    cluster.isolate_node(0);
    cluster.nodes[0].paused_until_us = cluster.time_us + 2 * SECOND;
    cluster.commit_once();
    cluster.run_for(cluster.nodes[0].paused_until_us - cluster.time_us);
    let token = cluster.send_request(0, &build_read(Consistency::Strong));
    for (from, to, message) in old_messages {
        cluster.deliver_message(from, to, message);
    }
    assert_eq!(cluster.wait_for_reply(token), ShardReply::NotLeader(None));
}

#[test]
fn follower_serves_eventual_reads_only_when_caught_up() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit_many(3);
    cluster.assert_convergence(&[0, 1, 2]);
    let token = cluster.send_request(1, &build_read(Consistency::Eventual));
    let result = decode_result(&cluster.wait_for_reply(token));
    assert!(matches!(&result, Some(Ok(Response::Read(read))) if read.sequence == 4), "{result:?}");
    cluster.restart_node(1);
    let token = cluster.send_request(1, &build_read(Consistency::Eventual));
    assert_eq!(cluster.wait_for_reply(token), ShardReply::NotLeader(None));
}

/// Deletes the database, and creates it again with revision 3.
fn recreate_database(cluster: &mut Cluster) {
    cluster.call_leader(&Operation::Delete { revision: 2 }).unwrap();
    cluster
        .call_leader(&Operation::Configure { revision: 3, settings: DatabaseSettings::default() })
        .unwrap();
}

fn build_eventual_read(min_revision: u64) -> Operation {
    Operation::Read(ReadRequest {
        keys: vec![key!["counter"]],
        consistency: Consistency::Eventual,
        min_revision,
        ..ReadRequest::default()
    })
}

/// Asserts that the node, which holds only the deleted database, serves queries for revision 1 and none for revision 3.
fn assert_revision_is_checked(cluster: &mut Cluster, index: usize) {
    let tokens = [3, 1].map(|min_revision| {
        let changes = ChangesRequest {
            after: Some(0),
            limit: 10,
            wait_ms: 0,
            prefix: None,
            min_revision,
            ..ChangesRequest::default()
        };
        [build_eventual_read(min_revision), Operation::Changes(changes)]
            .map(|operation| cluster.send_request(index, &operation))
    });
    let [new_replies, old_replies] = tokens.map(|tokens| tokens.map(|token| cluster.wait_for_reply(token)));
    let old_results = old_replies.each_ref().map(decode_result);
    assert!(
        matches!(old_results, [Some(Ok(Response::Read(_))), Some(Ok(Response::Changes(_)))]),
        "{old_results:?}"
    );
    assert!(matches!(new_replies, [ShardReply::NotLeader(_), ShardReply::NotLeader(_)]), "{new_replies:?}");
}

#[test]
fn isolated_follower_serves_no_deleted_database() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit_many(3);
    cluster.assert_convergence(&[0, 1, 2]);
    cluster.isolate_node(1);
    recreate_database(&mut cluster);
    assert_revision_is_checked(&mut cluster, 1);

    // A follower that has the new database needs no leader. Its counter is absent, which the history check forbids.
    cluster.is_checking_history = false;
    cluster.run_for(SECOND);
    cluster.power_off(0);
    let token = cluster.send_request(2, &build_eventual_read(3));
    let result = decode_result(&cluster.wait_for_reply(token));
    assert!(matches!(&result, Some(Ok(Response::Read(read))) if read.sequence == 5), "{result:?}");
}

#[test]
fn deposed_leader_serves_no_deleted_database() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit_many(3);
    cluster.isolate_node(0);
    cluster.nodes[0].paused_until_us = cluster.time_us + 2 * SECOND;
    recreate_database(&mut cluster);
    cluster.run_for(cluster.nodes[0].paused_until_us - cluster.time_us);
    assert_revision_is_checked(&mut cluster, 0);
}

#[test]
fn commit_time_is_current_and_ignores_one_wrong_clock() {
    for (wrong_node, offset_ms) in [(0, 3_600_000), (1, 3_600_000), (0, -3_600_000)] {
        let mut cluster = Cluster::start(3, |_| {});
        cluster.nodes[wrong_node].clock_offset_ms = offset_ms;
        cluster.run_for(1_030 * MS);
        let expected_ms = cluster.get_now(2).wall_ms;
        assert!(cluster.commit_once().0.get_time_ms().abs_diff(expected_ms) <= 2);
    }
}

#[test]
fn clocks_that_are_fast_at_different_times_do_not_move_the_commit_time() {
    for second_node in [0, 2] {
        let mut cluster = Cluster::start(3, |_| {});
        cluster.nodes[1].clock_offset_ms = 3_600_000;
        cluster.commit_many(10);
        cluster.power_off(1);
        cluster.commit_many(100);
        cluster.nodes[second_node].clock_offset_ms = 3_600_000;
        cluster.commit_many(10);
        let expected_ms = cluster.get_now(3).wall_ms;
        assert!(cluster.commit_once().0.get_time_ms().abs_diff(expected_ms) <= 2);
    }
}

#[test]
fn follower_catches_up_from_the_log_on_disk() {
    let mut cluster =
        Cluster::start(3, |config| (config.entry_cache_bytes, config.flush_interval_us) = (300, 200 * MS));
    cluster.isolate_node(2);
    cluster.commit_many(200);
    cluster.blocked_links.clear();
    cluster.assert_convergence(&[0, 1, 2]);
    let metrics = cluster.get_metrics(0);
    assert!(metrics.log_read_count > 0 && metrics.sent_snapshot_count == 0, "{metrics:?}");
    cluster.wait_until(|cluster| (0..3).all(|index| cluster.get_metrics(index).log_bytes == 0));
}

#[test]
fn log_is_truncated_only_after_a_flush() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit_many(10);
    cluster.run_for(SECOND);
    cluster.nodes[0].job_durations_us.insert(JobKind::Flush, SECOND);
    cluster.call_replica(0, |replica, _| replica.request_compaction());
    cluster.run_for(900 * MS);
    assert_eq!(cluster.get_status(0).compacted_index, 0);
    cluster.run_for(200 * MS);
    assert!(cluster.get_status(0).compacted_index > 10);
}

#[test]
fn requested_compaction_flushes_only_if_no_other_flush_has_released_entries() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit_many(10);
    cluster.run_for(SECOND);
    kuroshio_storage::StateStore::flush_writes(&*cluster.nodes[0].store).unwrap();
    let flushed_index = cluster.get_status(0).applied_index;
    cluster.commit_many(10);
    cluster.run_for(SECOND);
    for expected_index in [flushed_index, cluster.get_status(0).applied_index] {
        request_compactions(&mut cluster);
        assert_eq!(cluster.get_status(0).compacted_index, expected_index);
    }
}

fn request_compactions(cluster: &mut Cluster) {
    (0..2).for_each(|index| cluster.call_replica(index, |replica, _| replica.request_compaction()));
    cluster.run_for(SECOND);
}

#[test]
fn requested_compaction_retains_the_log_for_a_member_that_restarts() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit_many(10);
    // The retention begins with the first missed entry, however long the shard was idle before.
    cluster.run_for(100 * SECOND);
    cluster.power_off(2);
    cluster.commit_many(10);
    cluster.run_for(5 * SECOND);
    request_compactions(&mut cluster);
    assert!(cluster.get_status(0).compacted_index > 10);
    cluster.start_node(2);
    cluster.assert_convergence(&[0, 1, 2]);
    assert_eq!(cluster.get_metrics(2).installed_snapshot_count, 0);
}

#[test]
fn requested_compaction_releases_the_log_after_a_long_absence() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.power_off(2);
    cluster.commit_many(10);
    cluster.run_for(61 * SECOND);
    request_compactions(&mut cluster);
    assert_eq!([0, 1].map(|index| cluster.get_metrics(index).log_bytes), [0, 0]);
}

#[test]
fn slow_apply_on_followers_throttles_commits() {
    let mut cluster = Cluster::start(3, |config| config.max_apply_lag_bytes = 1_000);
    (1..3).for_each(|index| _ = cluster.nodes[index].job_durations_us.insert(JobKind::Apply, 400 * MS));
    for _ in 0..100 {
        cluster.commit_once();
        assert!(cluster.get_metrics(1).unapplied_bytes < 2_000);
    }
}

#[test]
fn follower_applies_before_its_lag_withholds_acknowledgments() {
    let mut cluster = Cluster::start(3, |config| {
        (config.max_apply_lag_bytes, config.apply_interval_us) = (1_000, 60_000 * MS);
    });
    for _ in 0..100 {
        cluster.commit_once();
        cluster.run_for(200 * MS);
        assert!(cluster.get_metrics(1).unapplied_bytes <= 1_000);
    }
}

#[test]
fn apply_runs_are_extended_only_on_a_fast_store() {
    let mut cluster = Cluster::start(3, |config| {
        (config.apply_threshold_bytes, config.max_apply_extension_bytes) = (1_000, 8_000);
        (config.max_apply_lag_bytes, config.apply_interval_us) = (2_000, 60_000 * MS);
    });
    cluster.nodes[2].job_durations_us.insert(JobKind::Apply, 400 * MS);
    let mut count_applies = || {
        for _ in 0..150 {
            cluster.commit_once();
            cluster.run_for(100 * MS);
        }
        [1, 2].map(|index| cluster.get_metrics(index).apply_count)
    };
    let (start_counts, end_counts) = (count_applies(), count_applies());
    let [fast_count, slow_count] = [0, 1].map(|index| end_counts[index] - start_counts[index]);
    assert!(
        fast_count > 0 && 5 * fast_count < slow_count,
        "the apply counts are {fast_count} and {slow_count}"
    );
}

#[test]
fn apply_has_slack_unless_it_is_small_or_urgent_or_follows_a_slow_one() {
    let mut cluster = Cluster::start(3, |config| config.apply_threshold_bytes = 50_000);
    let steps = [
        (1_000, 1, false),
        (40_000, 1, true),
        (60_000, 1, false),
        (40_000, 200, true),
        (40_000, 1, false),
        (40_000, 1, true),
    ];
    for (id, (value_bytes, apply_ms, expected_slack)) in (1_000..).zip(steps) {
        cluster.nodes[1].job_durations_us.insert(JobKind::Apply, apply_ms * MS);
        cluster.nodes[1].apply_slacks.clear();
        let token =
            cluster.send_commit_with_value(0, id, kuroshio_proto::Value::Bytes(vec![7; value_bytes].into()));
        cluster.wait_for_reply(token);
        cluster.run_for(3_000 * MS);
        assert_eq!(cluster.nodes[1].apply_slacks, [expected_slack], "id is {id}");
    }
}

fn start_with_lagging_follower() -> Cluster {
    let mut cluster = Cluster::start(3, shorten_log);
    cluster.isolate_node(2);
    cluster.commit_many(200);
    cluster.blocked_links.clear();
    cluster.wait_until(|cluster| cluster.get_status(2).is_installing_snapshot);
    cluster
}

#[test]
fn one_snapshot_suffices_under_load_and_loss() {
    let mut cluster = start_with_lagging_follower();
    (cluster.jitter_us, cluster.loss_probability) = (MS, 0.05);
    cluster.nodes[2].job_durations_us.insert(JobKind::Snapshot, 100 * MS);
    cluster.commit_many(500);
    assert!(cluster.get_status(2).is_ready);
    assert_eq!(cluster.get_metrics(2).installed_snapshot_count, 1);
    cluster.assert_convergence(&[0, 1, 2]);
}

#[test]
fn leader_that_has_applied_nothing_completes_an_interrupted_install() {
    let mut cluster = Cluster::start(3, shorten_log);
    cluster.nodes[1].job_durations_us.insert(JobKind::Flush, 3_600_000 * MS);
    let unflushed_store = cluster.copy_disk(1).store;
    cluster.isolate_node(2);
    cluster.commit_many(200);
    cluster.nodes[2].job_durations_us.insert(JobKind::Snapshot, 100 * MS);
    cluster.blocked_links.clear();
    cluster.wait_until(|cluster| cluster.get_status(2).is_installing_snapshot);
    cluster.erase_disk(0);
    cluster.power_off(1);
    cluster.restore_disk(1, DiskImage { store: unflushed_store, ..cluster.copy_disk(1) });
    cluster.nodes[1].job_durations_us.clear();
    cluster.start_node(0);
    cluster.start_node(1);
    assert_eq!(cluster.get_status(1).applied_index, 0);
    cluster.wait_until_ready(&[0, 1, 2]);
    cluster.commit_many(1);
    cluster.assert_convergence(&[0, 1, 2]);
}

#[test]
fn snapshot_survives_a_crash_of_either_side_at_any_time() {
    for (crashed_node, delay_ms) in
        [0, 2].into_iter().flat_map(|node| (0..200).step_by(7).map(move |delay| (node, delay)))
    {
        let mut cluster = start_with_lagging_follower();
        cluster.run_for(delay_ms * MS);
        cluster.restart_node(crashed_node);
        cluster.assert_convergence(&[0, 1, 2]);
    }
}
