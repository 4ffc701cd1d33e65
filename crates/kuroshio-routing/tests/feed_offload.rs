//! The replica to which a router sends the polls of a busy change feed.

use kuroshio_proto::*;
use kuroshio_routing::*;

const SHARD: ShardId = ShardId::new(RegionId(0), 1);
const MEMBERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const LEADER: NodeId = MEMBERS[0];

/// Returns the target of a poll of `node`.
fn find_poll_target(node: NodeId, prefers_follower: bool) -> NodeId {
    let (mut router, now) = (Router::new(node, RouterConfig::default(), 0), Now::default());
    router.set_local_group(now, SHARD, 1, Some(LEADER), MEMBERS.to_vec());
    let request = ChangesRequest { after: Some(0), prefers_follower, ..ChangesRequest::default() };
    let route = Route { shard: SHARD, database: DatabaseId::FIRST_TENANT };
    let request = ShardRequest::new(route, &Operation::Changes(request));
    router.take_outputs();
    router.submit_request(now, (), request, 1_000_000);
    match router.take_outputs()[..] {
        [RouterOutput::Send(peer, _)] => peer,
        [RouterOutput::Request(..)] => node,
        _ => panic!("expected one request"),
    }
}

#[test]
fn poll_of_a_busy_feed_goes_to_a_follower_unless_it_starts_on_the_leaders_node() {
    assert_eq!(find_poll_target(MEMBERS[1], false), LEADER);
    assert_eq!(find_poll_target(MEMBERS[1], true), MEMBERS[1]);
    assert_eq!(find_poll_target(LEADER, true), LEADER);
}
