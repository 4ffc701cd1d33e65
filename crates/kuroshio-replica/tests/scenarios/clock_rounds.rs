//! The heartbeat rounds for which bundles wait to learn the time.

use kuroshio_proto::{Bundle, ClockState, Expiry, Mutation, Operation, ReadRequest, Response, Value, key};

use crate::cluster::*;

const TTL_MS: u64 = 600_000;
const ROUND_TRIP_US: u64 = 100 * MS;

fn start_cluster(round_trip_us: u64) -> Cluster {
    let mut cluster = Cluster::start_with(1, 3, round_trip_us, |_| {});
    cluster.is_checking_history = false;
    cluster
}

fn build_set(request_number: u64, expiry: Option<Expiry>) -> Operation {
    let mutations = vec![Mutation::Set { key: key!["lock"], value: Value::Int(1), expiry }];
    Operation::new_commit(
        request_number.to_string().parse().unwrap(),
        Bundle { checks: Vec::new(), mutations },
    )
}

fn count_outcomes(cluster: &Cluster) -> usize {
    cluster.replies.iter().filter(|(_, reply)| matches!(decode_result(reply), Some(Ok(_)))).count()
}

/// Sets a key with `TTL_MS`, and returns its commit time and the time from which the TTL counts.
fn set_expiring_key(cluster: &mut Cluster) -> (u64, u64) {
    cluster.call_leader(&build_set(cluster.time_us, Some(Expiry::AfterMs(TTL_MS)))).unwrap();
    match cluster
        .call_leader(&Operation::Read(ReadRequest { keys: vec![key!["lock"]], ..ReadRequest::default() }))
    {
        Ok(Response::Read(read)) => {
            (read.time_ms, read.entries[0].as_ref().unwrap().expires_at_ms.unwrap() - TTL_MS)
        }
        result => panic!("the read returned {result:?}"),
    }
}

#[test]
fn only_a_bundle_with_a_ttl_waits_for_a_round_on_an_idle_shard() {
    let mut cluster = start_cluster(ROUND_TRIP_US);
    for (expiry, round_trip_count) in [(None, 1), (Some(Expiry::AfterMs(TTL_MS)), 2), (None, 1)] {
        cluster.run_for(10 * SECOND);
        let start_us = cluster.time_us;
        cluster.call_leader(&build_set(start_us, expiry)).unwrap();
        assert_eq!((cluster.time_us - start_us) / ROUND_TRIP_US, round_trip_count, "expiry is {expiry:?}");
    }
}

#[test]
fn bundle_without_a_ttl_overtakes_one_that_waits_for_a_round() {
    let mut cluster = start_cluster(ROUND_TRIP_US);
    cluster.run_for(10 * SECOND);
    let leader = cluster.find_leader().unwrap();
    cluster.replies.clear();
    cluster.send_request(leader, &build_set(0, Some(Expiry::AfterMs(TTL_MS))));
    cluster.send_request(leader, &build_set(1, None));
    for (duration_us, expected_count) in [(3 * ROUND_TRIP_US / 2, 1), (ROUND_TRIP_US, 2)] {
        cluster.run_for(duration_us);
        assert_eq!(count_outcomes(&cluster), expected_count);
    }
}

#[test]
fn concurrent_bundles_with_a_ttl_share_their_rounds() {
    let mut cluster = start_cluster(ROUND_TRIP_US);
    let leader = cluster.find_leader().unwrap();
    cluster.replies.clear();
    for request_number in 0..3_000 {
        cluster.send_request(leader, &build_set(request_number, Some(Expiry::AfterMs(TTL_MS))));
        cluster.run_for(100);
    }
    cluster.run_for(5 * ROUND_TRIP_US / 2);
    assert_eq!(count_outcomes(&cluster), 3_000);
}

#[test]
fn ttl_waits_for_the_third_clock_if_the_first_two_disagree() {
    for (wrong_node, offset_ms) in [(0, 3_600_000), (0, -3_600_000), (1, 3_600_000), (1, -3_600_000)] {
        let mut cluster = start_cluster(200);
        cluster.nodes[wrong_node].clock_offset_ms = offset_ms;
        cluster.run_for(5 * SECOND);
        cluster.nodes[2].paused_until_us = cluster.time_us + 100 * MS;
        let send_time_ms = cluster.get_now(2).wall_ms;
        let (time_ms, ttl_start_ms) = set_expiring_key(&mut cluster);
        assert_eq!(ttl_start_ms, time_ms);
        assert!((send_time_ms..=cluster.get_now(2).wall_ms).contains(&time_ms));
    }
}

#[test]
fn ttl_counts_from_the_commit_time_if_the_only_two_clocks_differ_slightly() {
    for slow_node in [0, 1] {
        let mut cluster = start_cluster(200);
        cluster.nodes[slow_node].clock_offset_ms = -20;
        cluster.kill_node(2);
        cluster.run_for(5 * SECOND);
        let send_time_ms = cluster.get_now(2).wall_ms;
        let (time_ms, ttl_start_ms) = set_expiring_key(&mut cluster);
        assert_eq!(ttl_start_ms, time_ms);
        assert!(time_ms >= send_time_ms);
    }
}

#[test]
fn leader_refuses_a_ttl_while_all_clocks_are_disputed() {
    let mut cluster = start_cluster(MS);
    cluster.clock_state = ClockState::Disputed;
    cluster.run_for(SECOND);
    let leader = cluster.find_leader().unwrap();
    for (expiry, expected_count) in [(Some(Expiry::AfterMs(TTL_MS)), 0), (None, 1)] {
        cluster.replies.clear();
        cluster.send_request(leader, &build_set(cluster.time_us, expiry));
        cluster.run_for(5 * SECOND);
        assert_eq!(
            (cluster.replies.len(), count_outcomes(&cluster)),
            (1, expected_count),
            "expiry is {expiry:?}"
        );
    }
    cluster.clock_state = ClockState::Undisputed;
    cluster.run_for(SECOND);
    set_expiring_key(&mut cluster);
}
