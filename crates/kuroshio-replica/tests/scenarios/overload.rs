//! A backlog of requests on the leader, and a full disk on a follower.

use kuroshio_proto::{
    Consistency, DatabaseId, ReplyAddress, RequestError, Route, ShardRequest, UnknownReason,
};
use kuroshio_replica::Role;

use crate::cluster::*;

const FIRST_TOKEN: u64 = 1 << 40;
const BACKLOG_COUNT: u64 = 20_000;
const OTHER_TOKEN: u64 = FIRST_TOKEN + BACKLOG_COUNT;

/// Gives the leader a backlog of reads of one database and then a read of another, and lets each iteration of its
/// loop take `iteration_us`. Returns the number of refusals.
fn count_refusals(cluster: &mut Cluster, iteration_us: u64) -> usize {
    let previous_count = cluster.get_metrics(0).shed_request_count;
    cluster.replies.clear();
    cluster.call_replica(0, |replica, now| {
        for token in FIRST_TOKEN..=OTHER_TOKEN {
            let database = DatabaseId(DatabaseId::FIRST_TENANT.0 + u64::from(token == OTHER_TOKEN));
            let request =
                ShardRequest::new(Route { shard: SHARD, database }, &build_read(Consistency::Strong));
            replica.handle_request(now, ReplyAddress { node: get_node_id(0), token }, request);
        }
    });
    let first_count = cluster.replies.len();
    assert!((1..1000).contains(&first_count), "the first iteration has {first_count} replies");
    for iteration_count in 1..1000 {
        cluster.time_us += iteration_us;
        cluster.call_replica(0, |_, _| {});
        assert!(iteration_count > 1 || cluster.find_reply(OTHER_TOKEN).is_some());
        if cluster.replies.len() as u64 > BACKLOG_COUNT {
            break;
        }
    }
    assert_eq!((cluster.replies.len() as u64, cluster.get_status(0).role), (BACKLOG_COUNT + 1, Role::Leader));
    let refusals = cluster.replies.iter().filter(|(_, reply)| {
        matches!(decode_result(reply), Some(Err(RequestError::Unknown(cause))) if cause.reason == UnknownReason::Overloaded)
    });
    let refusal_count = refusals.count();
    assert_eq!(cluster.get_metrics(0).shed_request_count - previous_count, refusal_count as u64);
    refusal_count
}

#[test]
fn backlog_is_served_in_steps_and_shed_only_after_the_delay_limit() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.commit_once();
    cluster.run_for(3 * SECOND);
    // A burst may wait for 500 ms. After a refusal, the limit is 100 ms.
    assert_eq!(count_refusals(&mut cluster, 10 * MS), 0);
    assert!(count_refusals(&mut cluster, 20 * MS) > 0);
    assert_eq!(count_refusals(&mut cluster, MS), 0);
    let refusal_count = count_refusals(&mut cluster, 10 * MS);
    assert!((10_000..18_000).contains(&refusal_count), "refusal_count is {refusal_count}");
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
        cluster.nodes[follower].budget.set_disk_full(is_full);
        assert_eq!(try_commit(&mut cluster).err(), is_full.then_some(UnknownReason::DiskFull));
    }
    cluster.power_off(follower);
    assert_eq!(try_commit(&mut cluster).err(), None);
}
