//! A backlog of requests on the leader, and a full disk on a follower.

use kuroshio_proto::{
    Authentication, Consistency, DatabaseId, ReplyAddress, RequestError, Route, SecretId, ShardRequest,
    UnknownReason,
};

use crate::cluster::*;

const FIRST_TOKEN: u64 = 1 << 40;
const OTHER_DATABASE: DatabaseId = DatabaseId(DatabaseId::FIRST_TENANT.0 + 1);

/// Runs one turn of 10 ms, in which the leader gets `read_count` reads of one database and then a read of another. Returns
/// the reasons of the turn's `Unknown` replies to the former, and the number of its other replies.
fn run_turn(cluster: &mut Cluster, read_count: u64, timeout_ms: u32) -> (Vec<UnknownReason>, usize) {
    cluster.replies.clear();
    cluster.time_us += 10 * MS;
    cluster.call_replica(0, move |replica, now| {
        for token in (FIRST_TOKEN..=FIRST_TOKEN + read_count).rev() {
            let database = if token == FIRST_TOKEN { OTHER_DATABASE } else { DatabaseId::FIRST_TENANT };
            let request =
                ShardRequest::new(Route { shard: SHARD, database }, &build_read(Consistency::Strong));
            let address = ReplyAddress { node: get_node_id(0), token };
            replica.handle_request(now, address, ShardRequest { timeout_ms, ..request });
        }
    });
    let get_reason = |reply| match decode_result(reply) {
        Some(Err(RequestError::Unknown(cause))) if cause.reason.is_retryable() => Some(cause.reason),
        _ => None,
    };
    assert_eq!(
        get_reason(cluster.find_reply(FIRST_TOKEN).expect("the other database waits for no turn")),
        None
    );
    let reasons: Vec<_> = cluster.replies.iter().filter_map(|(_, reply)| get_reason(reply)).collect();
    let answer_count = cluster.replies.len() - 1 - reasons.len();
    assert!(answer_count < 1000, "one turn has answer_count {answer_count}");
    (reasons, answer_count)
}

fn start_single_replica() -> Cluster {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.commit_once();
    cluster
}

#[test]
fn burst_is_served_in_turns_until_its_deadline() {
    for timeout_ms in [u32::MAX, 700] {
        let mut cluster = start_single_replica();
        let turns =
            (0..200).map(|index| run_turn(&mut cluster, if index == 0 { 50_000 } else { 0 }, timeout_ms));
        let (reasons, answer_counts): (Vec<_>, Vec<_>) = turns.unzip();
        let (reasons, answer_count) = (reasons.concat(), answer_counts.iter().sum::<usize>());
        assert_eq!(reasons, vec![UnknownReason::Timeout; 50_000 - answer_count]);
        assert_eq!((reasons.is_empty(), answer_counts[70] > 0), (timeout_ms > 700, timeout_ms > 700));
    }
}

#[test]
fn backlog_that_fills_the_memory_of_one_token_refuses_no_other_token() {
    for database_count in [1, 10_000] {
        let mut cluster = Cluster::start(1, |config| config.max_request_queue_bytes = 1 << 20);
        cluster.commit_once();
        let mut refusal_counts = [0, 0];
        for turn_number in 0..100 {
            cluster.replies.clear();
            cluster.time_us += 10 * MS;
            cluster.call_replica(0, move |replica, now| {
                for index in 0..=1500 {
                    let (secret, number) = (index / 1500, turn_number * 1500 + index);
                    let database =
                        DatabaseId(DatabaseId::FIRST_TENANT.0 + 10_000 * secret + number % database_count);
                    let request = ShardRequest {
                        authentication: Some(Authentication { secret: SecretId(secret), sequence: 1 }),
                        ..ShardRequest::new(
                            Route { shard: SHARD, database },
                            &build_read(Consistency::Strong),
                        )
                    };
                    let address =
                        ReplyAddress { node: get_node_id(0), token: FIRST_TOKEN + 2 * number + secret };
                    replica.handle_request(now, address, request);
                }
            });
            for (token, reply) in &cluster.replies {
                if let Some(Err(RequestError::Unknown(cause))) = decode_result(reply) {
                    refusal_counts[*token as usize % 2] +=
                        usize::from(cause.reason == UnknownReason::Overloaded);
                }
            }
        }
        assert!(
            refusal_counts[0] > 0 && refusal_counts[1] == 0,
            "refusal_counts {refusal_counts:?} with {database_count} databases"
        );
    }
}

#[test]
fn growth_is_refused_while_a_reachable_follower_has_a_full_disk() {
    let mut cluster = Cluster::start(3, |_| {});
    cluster.commit_once();
    let leader = cluster.find_leader().unwrap();
    let follower = (leader + 1) % 3;
    let try_commit = |cluster: &mut Cluster| {
        cluster.run_for(2 * SECOND);
        let token = cluster.send_commit(leader);
        match decode_result(&cluster.wait_for_reply(token)).unwrap() {
            Err(RequestError::Unknown(cause)) => Err(cause.reason),
            result => Ok(result.unwrap()),
        }
    };
    for is_full in [true, false, true] {
        cluster.nodes[follower].set_free_disk_bytes(if is_full { DISK_RESERVE_BYTES - 1 } else { 1 << 30 });
        assert_eq!(try_commit(&mut cluster).err(), is_full.then_some(UnknownReason::DiskFull));
    }
    cluster.power_off(follower);
    assert_eq!(try_commit(&mut cluster).err(), None);
}
