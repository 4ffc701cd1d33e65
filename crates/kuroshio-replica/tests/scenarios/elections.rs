//! Failover, stalls and leadership transfer. All durations are in virtual time.

use kuroshio_proto::{Operation, ShardOperation, ShardReply};
use kuroshio_replica::{JobKind, NodeSpeed, Role};

use crate::cluster::*;

/// Returns a cluster whose leader, node 0, has entries in flight.
fn start_under_load(seed: u64) -> Cluster {
    let mut cluster = Cluster::start_with(seed, 3, 200, |_| {});
    for _ in 0..20 + seed {
        cluster.send_commit(0);
        cluster.run_for(3 * MS);
    }
    cluster
}

fn measure_worst_latency_us(inject_fault: impl Fn(&mut Cluster, u64)) -> u64 {
    let measure_latency_us = |seed| {
        let mut cluster = start_under_load(seed);
        inject_fault(&mut cluster, seed);
        cluster.commit_once().1
    };
    let latency_us = (0..40).map(measure_latency_us).max().unwrap();
    println!("worst latency: {latency_us} us");
    latency_us
}

#[test]
fn first_founder_leads_first() {
    for seed in 0..20 {
        assert_eq!(Cluster::start_with(seed, 3, 200, |_| {}).find_leader(), Some(0));
    }
}

#[test]
fn killed_leader_is_replaced_without_a_timeout() {
    let latency_us = measure_worst_latency_us(|cluster, seed| {
        // The follower that campaigns first may have the shorter log.
        cluster.blocked_links.insert((0, seed as usize % 3));
        cluster.send_commit(0);
        cluster.run_for(MS);
        cluster.kill_node(0);
    });
    assert!(latency_us <= 100 * MS);
}

#[test]
fn silent_leader_is_replaced_after_one_probe() {
    assert!(measure_worst_latency_us(|cluster, _| cluster.power_off(0)) <= 180 * MS);
}

#[test]
fn restart_of_a_follower_costs_a_few_fsyncs() {
    let latency_us = measure_worst_latency_us(|cluster, seed| {
        cluster.restart_node(1 + seed as usize % 2);
        cluster.run_for(MS);
    });
    assert!(latency_us <= 64 * MS);
}

#[test]
fn deposed_leader_leaves_the_election_to_the_candidate() {
    let mut cluster = Cluster::start_with(1, 3, 60 * MS, |_| {});
    cluster.run_for(SECOND);
    let term = cluster.get_status(0).term;
    // The leader is deposed by the candidate's answer to its append, before the vote request arrives.
    cluster.nodes[1].fsync_us = 100 * MS;
    for index in 1..3 {
        cluster.blocked_links.insert((0, index));
    }
    cluster.wait_until(|cluster| cluster.get_status(1).term > term);
    cluster.blocked_links.clear();
    cluster.send_commit(0);
    cluster.run_for(3 * SECOND);
    assert_eq!((cluster.find_leader(), cluster.get_status(1).term), (Some(1), term + 1));
}

#[test]
fn pause_of_a_follower_or_of_all_nodes_causes_no_campaign() {
    let mut cluster = Cluster::start(3, |_| {});
    let count_campaigns =
        |cluster: &Cluster| Vec::from_iter((0..3).map(|index| cluster.get_metrics(index).campaign_count));
    let expected = (count_campaigns(&cluster), cluster.get_status(0).term);
    for paused_nodes in [1..2, 0..3] {
        cluster.send_commit(0);
        cluster.run_for(MS);
        for index in paused_nodes {
            cluster.nodes[index].paused_until_us = cluster.time_us + 5 * SECOND - index as u64 * 20 * MS;
        }
        cluster.run_for(6 * SECOND);
        assert_eq!((count_campaigns(&cluster), cluster.get_status(0).term), expected);
    }
}

#[test]
fn follower_that_cannot_hear_the_leader_does_not_depose_it() {
    let mut cluster = Cluster::start(3, |_| {});
    let term = cluster.get_status(0).term;
    cluster.blocked_links.insert((0, 1));
    cluster.run_for(5 * SECOND);
    assert!(!cluster.get_status(1).is_ready);
    cluster.blocked_links.clear();
    cluster.assert_convergence(&[0, 1, 2]);
    assert_eq!(cluster.get_status(0).term, term);
}

#[test]
fn leader_without_a_quorum_redirects_its_waiters_in_arrival_order() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.blocked_links.extend([(1, 0), (2, 0)]);
    cluster.replies.clear();
    let expected = Vec::from_iter((0..50).map(|_| (cluster.send_commit(0), ShardReply::NotLeader(None))));
    cluster.run_for(SECOND);
    assert_eq!(cluster.replies, expected);
    cluster.commit_once();
    assert_ne!(cluster.find_leader(), Some(0));
}

#[test]
fn leader_with_a_stalled_fsync_or_apply_steps_down() {
    let stalls: [fn(&mut Node); 2] = [
        |node| node.fsync_us = 20 * SECOND,
        |node| _ = node.job_durations_us.insert(JobKind::Apply, 20 * SECOND),
    ];
    for stall_node in stalls {
        let mut cluster = Cluster::start(3, |_| {});
        stall_node(&mut cluster.nodes[0]);
        cluster.commit_once();
        cluster.run_for(1_400 * MS);
        assert_eq!((cluster.get_metrics(0).stall_count, cluster.get_status(0).role), (1, Role::Follower));
        assert!(cluster.commit_once().1 < 10 * MS);
    }
}

#[test]
fn leader_with_a_stalled_evaluator_steps_down() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.nodes[0].store.set_not_cached_probability(1.0);
    cluster.nodes[0].job_durations_us.insert(JobKind::Evaluate, 20 * SECOND);
    // A new epoch has no cached data, so its first commit needs a job.
    cluster.call_replica(0, |replica, now| replica.abort_epoch(now));
    assert!((SECOND..1_300 * MS).contains(&cluster.commit_once().1));
    assert_eq!((cluster.get_metrics(0).stall_count, cluster.get_status(0).role), (1, Role::Follower));
}

#[test]
fn job_that_waits_on_a_saturated_node_is_no_stall() {
    for (job_duration_us, expected_count) in [(1_500 * MS, 0), (20 * SECOND, 1)] {
        let mut cluster = Cluster::start(3, |config| {
            config.node_speed.replace_speed(NodeSpeed { delay_us: 150_000, ..NodeSpeed::default() });
        });
        cluster.nodes[0].store.set_not_cached_probability(1.0);
        cluster.nodes[0].job_durations_us.insert(JobKind::Evaluate, job_duration_us);
        cluster.call_replica(0, |replica, now| replica.abort_epoch(now));
        cluster.commit_once();
        assert_eq!(
            cluster.get_metrics(0).stall_count,
            expected_count,
            "job_duration_us is {job_duration_us}"
        );
    }
}

#[test]
fn shard_commits_when_every_node_is_slow() {
    let mut cluster = Cluster::start(3, |_| {});
    for node in &mut cluster.nodes {
        node.fsync_us = 1_500 * MS;
        node.store.set_not_cached_probability(1.0);
        node.job_durations_us.extend([(JobKind::Evaluate, 1_500 * MS), (JobKind::Apply, 1_500 * MS)]);
    }
    cluster.commit_many(3);
    cluster.kill_node(cluster.find_leader().unwrap());
    cluster.commit_many(3);
}

#[test]
fn aborted_epoch_is_followed_by_a_new_term() {
    let mut cluster = start_under_load(0);
    let term = cluster.get_status(0).term;
    cluster.call_replica(0, |replica, now| replica.abort_epoch(now));
    assert!(cluster.commit_once().1 < 100 * MS);
    assert_eq!(cluster.get_status(0).term, term + 1);
}

#[test]
fn handover_finishes_the_commits_in_flight() {
    let mut cluster = start_under_load(0);
    cluster.call_replica(0, |replica, now| replica.begin_handover(now));
    assert!(cluster.run_until(30 * MS, |cluster| cluster.get_status(0).role == Role::Follower));
    assert_eq!(cluster.get_last_sequence(), 20);
    cluster.kill_node(0);
    assert!(cluster.commit_once().1 < 40 * MS);
}

#[test]
fn leadership_moves_to_the_named_voter_or_stays() {
    let mut cluster = start_under_load(0);
    let build_transfer = |index| Operation::Shard(ShardOperation::TransferLeadership(get_node_id(index)));
    assert!(cluster.call_leader(&build_transfer(4)).is_err());
    cluster.call_leader(&build_transfer(2)).unwrap();
    cluster.commit_once();
    assert_eq!(cluster.find_leader(), Some(2));
    cluster.isolate_node(1);
    cluster.call_leader(&build_transfer(1)).unwrap();
    cluster.commit_once();
    assert_eq!(cluster.find_leader(), Some(2));
}
