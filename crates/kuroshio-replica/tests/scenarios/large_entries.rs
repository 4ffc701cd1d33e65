//! Entries whose copying holds an event loop for long.

use kuroshio_proto::*;

use crate::cluster::*;

#[test]
fn followers_get_a_heartbeat_between_the_copies_of_a_large_entry() {
    let mut cluster = Cluster::start(3, |_| {});
    let token = cluster.send_commit_with_value(0, 1000, Value::Bytes(vec![7; 60_000].into()));
    cluster.wait_for_reply(token);
    (cluster.is_checking_history, cluster.recorded_messages) = (false, Some(Vec::new()));
    let checks = vec![Check::Versionstamp { key: key!["item", 1000], expected: None }; 100];
    let bundle = Bundle { checks, mutations: Vec::new() };
    cluster.call_leader(&Operation::new_commit("large".parse().unwrap(), bundle)).unwrap();
    let messages = cluster.recorded_messages.take().unwrap();
    let intervals: Vec<_> = messages.split(|(_, _, message)| message.len() > 5 << 20).collect();
    assert_eq!(intervals.len(), 3);
    for follower in [1, 2] {
        assert!(intervals[1].iter().any(|&(_, receiver, _)| receiver == follower));
    }
}
