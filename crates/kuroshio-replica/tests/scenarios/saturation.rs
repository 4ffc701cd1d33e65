//! Nodes whose network, CPU or disk is saturated keep their leader. All durations are in virtual time.

use kuroshio_proto::Value;
use kuroshio_replica::{JobKind, MessagePriority};

use crate::cluster::*;

fn get_term(cluster: &Cluster) -> u64 {
    (0..3).map(|index| cluster.get_status(index).term).max().unwrap()
}

/// Deschedules the current leader for `duration_us`, then runs for one more second.
fn pause_leader(cluster: &mut Cluster, duration_us: u64) {
    let leader = cluster.find_leader().unwrap();
    cluster.nodes[leader].paused_until_us = cluster.time_us + duration_us;
    cluster.run_for(duration_us + SECOND);
}

fn measure_failover_us(cluster: &mut Cluster) -> u64 {
    cluster.power_off(cluster.find_leader().unwrap());
    cluster.commit_once().1
}

#[test]
fn backlog_in_either_direction_causes_no_election() {
    for links in [[(0, 1), (0, 2)], [(1, 0), (2, 0)]] {
        let mut cluster = Cluster::start(3, |_| {});
        let term = get_term(&cluster);
        for (from, to) in links {
            let idle_us = cluster.time_us + 5 * SECOND;
            for priority in [MessagePriority::Replication, MessagePriority::Normal] {
                cluster.nodes[from].link_idle_times_us.insert((to, priority), idle_us);
            }
        }
        cluster.commit_once();
        cluster.run_for(6 * SECOND);
        assert_eq!(get_term(&cluster), term, "{links:?} have the backlog");
    }
}

#[test]
fn backlog_of_requests_delays_no_commit() {
    let mut cluster = Cluster::start(3, |_| {});
    let idle_us = cluster.time_us + 5 * SECOND;
    for node in &mut cluster.nodes {
        node.link_idle_times_us.extend((0..3).map(|to| ((to, MessagePriority::Normal), idle_us)));
    }
    let (_, latency_us) = cluster.commit_once();
    assert!(latency_us < 20 * MS, "latency_us is {latency_us}");
}

/// Sends 12 MB of commits, and returns the time until all are acknowledged and the longest queue on a connection.
fn measure_burst_us(cluster: &mut Cluster) -> (u64, u64) {
    let (start_us, mut max_queue_us) = (cluster.time_us, 0);
    for id in 0..200 {
        cluster.send_commit_with_value(0, id, Value::Bytes(vec![0; 30_000].into()));
    }
    while cluster.get_last_sequence() < 200 {
        assert!(cluster.time_us - start_us < 60 * SECOND, "the commits are not acknowledged");
        cluster.run_for(MS);
        let idle_us = cluster.nodes[0].link_idle_times_us[&(1, MessagePriority::Replication)];
        max_queue_us = max_queue_us.max(idle_us.saturating_sub(cluster.time_us));
    }
    (cluster.time_us - start_us, max_queue_us)
}

#[test]
fn backlog_waits_in_the_log_and_not_in_the_connection() {
    let mut cluster = Cluster::start(3, |config| config.pipeline.max_entry_bytes = 64 << 10);
    cluster.nodes[0].link_bytes_per_s = 4_000_000;
    let (duration_us, max_queue_us) = measure_burst_us(&mut cluster);
    let transfer_us = cluster.get_metrics(0).log_bytes * SECOND / 4_000_000;
    assert!(
        duration_us < transfer_us * 11 / 10,
        "duration_us is {duration_us}, transfer_us is {transfer_us}"
    );
    assert!(max_queue_us < 900 * MS, "max_queue_us is {max_queue_us}");
}

#[test]
fn append_window_doubles_with_each_round_trip() {
    let mut cluster = Cluster::start_with(1, 3, 200 * MS, |_| {});
    let (duration_us, _) = measure_burst_us(&mut cluster);
    assert!(duration_us < 900 * MS, "duration_us is {duration_us}");
}

#[test]
fn repeated_delays_of_the_leader_raise_the_timeout_until_they_end() {
    assert_timeout_adapts(PauseKind::BlockedTurn);
    assert_timeout_adapts(PauseKind::ComputingTurn);
}

#[test]
fn repeated_pauses_of_the_leader_process_raise_the_timeout_until_they_end() {
    assert_timeout_adapts(PauseKind::DescheduledProcess);
}

fn assert_timeout_adapts(pause_kind: PauseKind) {
    let mut cluster = Cluster::start(3, disable_quiescence);
    cluster.nodes.iter_mut().for_each(|node| node.pause_kind = pause_kind);
    let term = get_term(&cluster);
    (0..60).for_each(|_| pause_leader(&mut cluster, 900 * MS));
    assert!(get_term(&cluster) <= term + 3, "term rose from {term} to {}", get_term(&cluster));
    cluster.run_for(90 * SECOND);
    assert!(measure_failover_us(&mut cluster) <= 450 * MS);
}

#[test]
fn long_pauses_and_restarts_do_not_raise_the_timeout() {
    let mut cluster = Cluster::start(3, disable_quiescence);
    for _ in 0..5 {
        pause_leader(&mut cluster, 2 * SECOND);
        let leader = cluster.find_leader().unwrap();
        cluster.power_off(leader);
        cluster.run_for(500 * MS);
        cluster.start_node(leader);
        cluster.wait_until_ready(&[0, 1, 2]);
    }
    assert!(measure_failover_us(&mut cluster) <= 450 * MS);
}

#[test]
fn shard_keeps_a_leader_when_the_round_trip_exceeds_the_timeouts() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.round_trip_us = 1_500 * MS;
    cluster.kill_node(0);
    cluster.commit_many(5);
}

#[test]
fn stall_of_all_disks_costs_no_more_than_itself() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.nodes[0].store.set_not_cached_probability(1.0);
    let term = get_term(&cluster);
    // The leader's disk resumes last, and its evaluator waits for the same disk.
    for (node, duration_ms) in cluster.nodes.iter_mut().zip([1_600, 1_400, 1_400]) {
        node.fsync_us = duration_ms * MS;
    }
    let first_token = cluster.send_commit(0);
    cluster.run_for(5 * MS);
    cluster.nodes[0].job_durations_us.insert(JobKind::Evaluate, 1_595 * MS);
    let second_token = cluster.send_commit(0);
    cluster.run_for(5 * MS);
    for node in &mut cluster.nodes {
        node.fsync_us = 8 * MS;
        node.job_durations_us.clear();
    }
    cluster.run_for(1_610 * MS);
    for token in [first_token, second_token] {
        assert!(cluster.find_reply(token).and_then(decode_result).is_some_and(|result| result.is_ok()));
    }
    cluster.run_for(3 * SECOND);
    assert_eq!(get_term(&cluster), term);
}

#[test]
fn slow_apply_on_all_nodes_causes_no_transfer() {
    let mut cluster = Cluster::start(3, |_| {});
    let term = get_term(&cluster);
    for (node, duration_ms) in cluster.nodes.iter_mut().zip([1_200, 450, 700]) {
        node.job_durations_us.insert(JobKind::Apply, duration_ms * MS);
    }
    cluster.commit_many(1_000);
    assert_eq!(get_term(&cluster), term);
}

#[test]
fn silent_leader_is_replaced_within_a_second_after_saturation() {
    let mut cluster = Cluster::start(3, |config| config.timing.quiescent_interval_us = 0);
    (0..5).for_each(|_| pause_leader(&mut cluster, 600 * MS));
    let failover_us = measure_failover_us(&mut cluster);
    assert!(failover_us < SECOND, "failover_us is {failover_us}, expected less than 1 s");
}

#[test]
fn raised_timeout_does_not_leave_a_silent_node_as_the_second_voter() {
    let mut cluster = Cluster::start(3, disable_quiescence);
    let [leader, killed_node, silent_node] = [0, 1, 2];
    for _ in 0..5 {
        cluster.nodes[silent_node].paused_until_us = cluster.time_us + 600 * MS;
        cluster.run_for(SECOND);
    }
    cluster.kill_node(killed_node);
    cluster.run_for(500 * MS);
    cluster.power_off(silent_node);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_status(leader).voters.len(), 3);
}

#[test]
fn long_turn_of_the_leader_or_of_both_followers_causes_no_election() {
    for busy_nodes in [0..1, 1..3] {
        let mut cluster = Cluster::start(3, disable_quiescence);
        let term = get_term(&cluster);
        cluster.nodes.iter_mut().for_each(|node| node.pause_kind = PauseKind::ComputingTurn);
        busy_nodes.for_each(|index| cluster.nodes[index].paused_until_us = cluster.time_us + 2 * SECOND);
        cluster.run_for(4 * SECOND);
        assert_eq!((get_term(&cluster), cluster.find_leader()), (term, Some(0)));
    }
}

#[test]
fn leader_is_replaced_if_its_turn_is_blocked_or_endless() {
    for (pause_kind, timeout_us) in
        [(PauseKind::BlockedTurn, 450 * MS), (PauseKind::ComputingTurn, 3_200 * MS)]
    {
        let mut cluster = Cluster::start(3, disable_quiescence);
        cluster.nodes[0].paused_until_us = cluster.time_us + 60 * SECOND;
        cluster.nodes[0].pause_kind = pause_kind;
        assert!(
            cluster.run_until(timeout_us, |cluster| cluster.find_leader() != Some(0)),
            "pause_kind is {pause_kind:?}"
        );
    }
}

#[test]
fn repeated_short_silences_of_the_leader_raise_the_probe_timeout() {
    let mut cluster = Cluster::start(3, disable_quiescence);
    let term = get_term(&cluster);
    for _ in 0..20 {
        cluster.isolate_node(cluster.find_leader().unwrap());
        cluster.run_for(220 * MS);
        cluster.blocked_links.clear();
        cluster.run_for(310 * MS);
    }
    // Each replica has its own timeout.
    assert!(get_term(&cluster) <= term + 6, "term rose from {term} to {}", get_term(&cluster));
}
