//! The replica to which a router sends the polls of a busy change feed.

use kuroshio_proto::*;
use kuroshio_routing::*;

const SHARD: ShardId = ShardId::new(RegionId(0), 1);
const MEMBERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const LEADER: NodeId = MEMBERS[0];

/// Returns the targets of two polls of `node`, which both get a page of `page_bytes`.
fn list_poll_targets(node: NodeId, page_bytes: usize) -> [NodeId; 2] {
    let (mut router, now) = (Router::new(node, RouterConfig::default(), 0), Now::default());
    router.set_local_group(now, SHARD, 1, Some(LEADER), MEMBERS.to_vec());
    let request =
        ChangesRequest { after: Some(0), limit: 100, wait_ms: 0, prefix: None, ..ChangesRequest::default() };
    let route = Route { shard: SHARD, database: DatabaseId::FIRST_TENANT };
    let request = ShardRequest::new(route, &Operation::Changes(request));
    [0, 1].map(|token| {
        router.take_outputs();
        router.submit_request(now, (), request.clone(), 1_000_000);
        let target = match router.take_outputs()[..] {
            [RouterOutput::Send(peer, _)] => peer,
            [RouterOutput::Request(..)] => node,
            _ => panic!("expected one request"),
        };
        let message = encode_reply(token, &ShardReply::Done(vec![0; page_bytes].into()));
        let Ok(Message::Router(message)) = decode_message(message) else { panic!("expected a reply") };
        router.handle_message(now, target, message);
        target
    })
}

#[test]
fn poll_after_a_large_page_goes_to_a_follower_unless_it_starts_on_the_leaders_node() {
    assert_eq!(list_poll_targets(MEMBERS[1], 100), [LEADER, LEADER]);
    assert_eq!(list_poll_targets(MEMBERS[1], 10_000), [LEADER, MEMBERS[1]]);
    assert_eq!(list_poll_targets(LEADER, 10_000), [LEADER, LEADER]);
}
