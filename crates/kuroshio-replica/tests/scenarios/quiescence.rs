//! An idle shard sends few heartbeats, and is as fast and as available as a busy one. All durations are in virtual
//! time.

use kuroshio_proto::Consistency;
use kuroshio_replica::Replica;

use crate::cluster::*;

/// Those of replicas in one region, and in three.
const ROUND_TRIPS_US: [u64; 3] = [200, 150 * MS, 340 * MS];

/// Returns a cluster that has been idle for a time that depends on `seed`, so that all phases of a round occur.
fn start_idle_cluster(seed: u64, round_trip_us: u64) -> Cluster {
    let mut cluster = Cluster::start_with(seed, 3, round_trip_us, |_| {});
    cluster.commit_once();
    cluster.run_for(20 * SECOND + seed * 113 * MS);
    cluster
}

fn count_sent_messages(cluster: &Cluster) -> u64 {
    (0..3).map(|index| cluster.get_metrics(index).sent_message_count).sum()
}

fn count_campaigns(cluster: &Cluster) -> u64 {
    (0..3).map(|index| cluster.get_metrics(index).campaign_count).sum()
}

#[test]
fn idle_shard_has_one_heartbeat_round_per_two_seconds_and_stays_ready() {
    for round_trip_us in ROUND_TRIPS_US {
        let mut cluster = start_idle_cluster(1, round_trip_us);
        let (message_count, campaign_count) = (count_sent_messages(&cluster), count_campaigns(&cluster));
        assert!(!cluster.run_until(60 * SECOND, |cluster| !cluster.is_ready(&[0, 1, 2])));
        let round_count = (count_sent_messages(&cluster) - message_count) / 4;
        assert!(
            (24..=30).contains(&round_count),
            "{round_count} rounds at a round trip of {round_trip_us} us"
        );
        assert_eq!(count_campaigns(&cluster), campaign_count);
    }
}

#[test]
fn first_commit_and_first_read_take_no_longer() {
    for seed in 0..20 {
        let mut cluster = start_idle_cluster(seed, 200);
        let latency_us = cluster.commit_once().1;
        assert!(latency_us < 9 * MS, "the commit took {latency_us} us");
        cluster.run_for(5 * SECOND);
        let start_us = cluster.time_us;
        cluster.call_leader(&build_read(Consistency::Strong)).unwrap();
        assert!(cluster.time_us - start_us < MS, "the read took {} us", cluster.time_us - start_us);
    }
}

#[test]
fn request_replaces_a_killed_or_silent_leader_in_the_usual_time() {
    type Fault = fn(&mut Cluster, usize);
    for (inject_fault, max_latency_us) in
        [(Cluster::kill_node as Fault, 100 * MS), (Cluster::power_off, 450 * MS)]
    {
        for seed in 0..20 {
            let mut cluster = start_idle_cluster(seed, 200);
            inject_fault(&mut cluster, 0);
            let latency_us = cluster.commit_once().1;
            assert!(latency_us <= max_latency_us, "the commit took {latency_us} us with seed {seed}");
        }
    }
}

#[test]
fn silent_leader_is_replaced_without_a_request() {
    let mut cluster = start_idle_cluster(1, 200);
    cluster.power_off(0);
    assert!(cluster.run_until(3_500 * MS, |cluster| cluster.find_leader().is_some()));
}

#[test]
fn queries_and_lost_heartbeats_do_not_depose_a_healthy_leader() {
    for round_trip_us in ROUND_TRIPS_US {
        let mut cluster = start_idle_cluster(1, round_trip_us);
        let campaign_count = count_campaigns(&cluster);
        for _ in 0..10 {
            (1..3).for_each(|index| cluster.call_replica(index, Replica::handle_leader_query));
            cluster.run_for(3_300 * MS);
            let message_count = count_sent_messages(&cluster);
            cluster.blocked_links.extend([(0, 1), (0, 2)]);
            cluster.wait_until(|cluster| count_sent_messages(cluster) > message_count);
            cluster.blocked_links.clear();
            cluster.run_for(3 * SECOND);
        }
        assert_eq!(count_campaigns(&cluster), campaign_count, "the round trip is {round_trip_us} us");
    }
}

#[test]
fn idle_shard_flushes_and_truncates_its_log() {
    let mut cluster = start_idle_cluster(1, 200);
    cluster.run_for(50 * SECOND);
    for index in 0..3 {
        let status = cluster.get_status(index);
        assert_eq!(status.compacted_index, status.last_index);
    }
}

#[test]
fn idle_member_whose_log_hangs_is_removed() {
    for (seed, stalled) in (0..20).zip([0, 1].into_iter().cycle()) {
        let mut cluster = start_idle_cluster(seed, 200);
        cluster.nodes[stalled].fsync_us = 3_600 * SECOND;
        cluster.run_for(13 * SECOND);
        assert!(!cluster.get_status(2).members.contains(&get_node_id(stalled)), "seed {seed}");
        cluster.restart_node(2);
        cluster.commit_once();
    }
}
