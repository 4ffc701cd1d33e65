//! Routers on a virtual network, with replicas that answer as a script says.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kuroshio_proto::*;
use kuroshio_routing::*;
use proptest::prelude::*;

const RTT_US: u64 = 150_000;
const TIMEOUT_US: u64 = 5_000_000;
const HOME: RegionId = RegionId(1);
const SHARD: ShardId = ShardId::new(HOME, 1);
const OTHER_SHARD: ShardId = ShardId::new(RegionId(0), 1);
const GATEWAY: NodeId = NodeId::new(RegionId(0), 0);
const MEMBERS: [NodeId; 3] = [NodeId::new(HOME, 0), NodeId::new(HOME, 1), NodeId::new(HOME, 2)];
/// A node of the home region without a replica.
const NON_MEMBER: NodeId = NodeId::new(HOME, 3);

fn deliver_message(router: &mut Router<u64>, now: Now, sender: NodeId, message: Bytes) {
    if let Ok(Message::Router(message)) = decode_message(message) {
        router.handle_message(now, sender, message);
    }
}

#[derive(Default)]
struct Network {
    now: Now,
    routers: BTreeMap<NodeId, Router<u64>>,
    in_flight: Vec<(u64, NodeId, NodeId, Bytes)>,
    silent_nodes: BTreeSet<NodeId>,
    /// Two nodes whose messages to each other are lost.
    broken_link: Option<[NodeId; 2]>,
    leader: Option<NodeId>,
    is_sealed: bool,
    /// The reason with which a leader refuses the requests that it would execute.
    refusal_reason: Option<UnknownReason>,
    /// The nodes whose replicas were told of unanswered requests.
    queried_nodes: BTreeSet<NodeId>,
    query_count: usize,
    /// The time that is added to each message to the gateway.
    queue_delay_us: u64,
    /// The operations that a leader executed.
    executed: Vec<Bytes>,
    /// The completion time and the result of each caller.
    results: BTreeMap<u64, (u64, Bytes)>,
}

/// Returns a commit whose operation is replaced by the number of its `caller`.
fn build_request(route: Route, caller: u64) -> ShardRequest {
    let request = ShardRequest::new(route, &Operation::Describe);
    ShardRequest { class: RequestClass::Commit, operation: codec::encode(&caller), ..request }
}

impl Network {
    fn new(config: RouterConfig) -> Self {
        let mut network = Self::default();
        for node in [GATEWAY, NON_MEMBER].into_iter().chain(MEMBERS) {
            let mut router = Router::new(node, config.clone(), u64::from(node.0) << 32);
            router.set_region(RegionId(0), &[GATEWAY]);
            router.set_region_rtt(RegionId(0), HOME, RTT_US);
            router.set_region(HOME, &MEMBERS);
            router.set_region_rtt(HOME, RegionId(0), RTT_US);
            router.set_shard_members(SHARD, &MEMBERS);
            network.routers.insert(node, router);
        }
        network.get_router(GATEWAY).set_local_group(
            Now::default(),
            OTHER_SHARD,
            1,
            Some(GATEWAY),
            vec![GATEWAY],
        );
        network.elect_leader(1, Some(MEMBERS[1]));
        network
    }

    fn get_router(&mut self, node: NodeId) -> &mut Router<u64> {
        self.routers.get_mut(&node).unwrap()
    }

    fn elect_leader(&mut self, term: u64, leader: Option<NodeId>) {
        self.leader = leader;
        for node in MEMBERS.into_iter().filter(|node| !self.silent_nodes.contains(node)) {
            self.routers.get_mut(&node).unwrap().set_local_group(
                self.now,
                SHARD,
                term,
                leader,
                MEMBERS.to_vec(),
            );
        }
    }

    fn submit_request(&mut self, node: NodeId, caller: u64, allows_follower: bool) {
        let route = Route { shard: SHARD, database: DatabaseId::FIRST_TENANT };
        let request = ShardRequest { allows_follower, ..build_request(route, caller) };
        let now = self.now;
        self.get_router(node).submit_request(now, caller, request, TIMEOUT_US);
    }

    fn answer_request(&mut self, node: NodeId, request: ShardRequest) -> ShardReply {
        if request.route.shard == SHARD && self.leader != Some(node) && !request.allows_follower {
            return ShardReply::NotLeader(self.leader);
        }
        if request.route.shard == SHARD && self.is_sealed {
            return ShardReply::Moved(kuroshio_proto::Forwarding { shard: OTHER_SHARD, generation: 7 });
        }
        if let Some(reason) = self.refusal_reason {
            let result = OperationResult::Err(Unknown::new(reason, "from the script").into());
            return ShardReply::Done(codec::encode(&result));
        }
        let operation = match kuroshio_proto::codec::decode(&request.operation) {
            Ok(kuroshio_proto::Operation::Forwarded { generation: 7, operation }) => operation,
            _ => request.operation,
        };
        self.executed.push(operation.clone());
        ShardReply::Done(operation)
    }

    fn send_message(&mut self, node: NodeId, peer: NodeId, message: Bytes) {
        if [Some([node, peer]), Some([peer, node])].contains(&self.broken_link) {
            return;
        }
        let delay_us = if peer.get_region() == node.get_region() { 1 } else { RTT_US / 2 };
        let delay_us = delay_us + if peer == GATEWAY { self.queue_delay_us } else { 0 };
        self.in_flight.push((self.now.monotonic_us + delay_us, node, peer, message));
    }

    fn perform_outputs(&mut self, node: NodeId) {
        while let outputs = self.get_router(node).take_outputs()
            && !outputs.is_empty()
        {
            for output in outputs {
                let now = self.now;
                match output {
                    RouterOutput::KeepReadReplica(_) | RouterOutput::ReadReplicaRequest(..) => {
                        panic!("no database is busy")
                    }
                    RouterOutput::Send(peer, message) => self.send_message(node, peer, message.content),
                    RouterOutput::Request(address, request) => {
                        let reply = self.answer_request(node, request);
                        if address.node == node {
                            self.get_router(node).handle_local_reply(now, address.token, reply);
                        } else {
                            self.send_message(node, address.node, encode_reply(address.token, &reply, None));
                        }
                    }
                    RouterOutput::Result(caller, result) => {
                        assert_eq!(self.results.insert(caller, (now.monotonic_us, result)), None);
                    }
                    // These replicas answer at once, so they hold no request.
                    RouterOutput::RequestQuery(_, addresses) => {
                        for ReplyAddress { node: sender, token } in addresses {
                            self.send_message(
                                node,
                                sender,
                                encode_reply(token, &ShardReply::NotLeader(Some(node)), None),
                            );
                        }
                    }
                    RouterOutput::Withdraw(..) => {}
                    RouterOutput::LeaderQuery(_) => {
                        self.queried_nodes.insert(node);
                        self.query_count += 1;
                    }
                }
            }
        }
    }

    fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            let now = self.now;
            let due: Vec<_> =
                self.in_flight.extract_if(.., |message| message.0 <= now.monotonic_us).collect();
            for (_, sender, receiver, message) in due {
                if !self.silent_nodes.contains(&receiver) {
                    deliver_message(self.get_router(receiver), now, sender, message);
                }
            }
            for node in self.routers.keys().copied().collect::<Vec<_>>() {
                self.get_router(node).handle_timeout(now);
                self.perform_outputs(node);
            }
            self.now.monotonic_us += 1000;
        }
    }

    /// Returns the completion time of `caller`, whose result must be the leader's.
    fn get_completion_ms(&self, caller: u64) -> u64 {
        let (completion_us, result) = &self.results[&caller];
        assert_eq!(*result, codec::encode(&caller));
        completion_us / 1000
    }

    fn get_unknown_reason(&self, caller: u64) -> UnknownReason {
        match decode_result(&self.results[&caller].1) {
            Err(RequestError::Unknown(unknown)) => unknown.reason,
            other => panic!("expected an unknown result, got {other:?}"),
        }
    }
}

#[test]
fn requests_take_one_round_trip_and_later_ones_bypass_the_relay_only_with_prefers_leader() {
    for (prefers_leader, expected_ms) in [(false, (152, 352)), (true, (152, 350))] {
        let mut network = Network::new(RouterConfig { prefers_leader, ..RouterConfig::default() });
        network.submit_request(GATEWAY, 1, false);
        network.run_for_ms(200);
        network.submit_request(GATEWAY, 2, false);
        network.run_for_ms(200);
        assert_eq!((network.get_completion_ms(1), network.get_completion_ms(2)), expected_ms);
        assert_eq!(network.executed.len(), 2);
    }
}

#[test]
fn ingress_holds_requests_through_a_failover_and_keeps_their_order() {
    let mut network = Network::new(RouterConfig::default());
    network.elect_leader(2, None);
    for caller in 0..100 {
        network.submit_request(GATEWAY, caller, false);
    }
    network.run_for_ms(120);
    network.elect_leader(3, Some(MEMBERS[2]));
    network.run_for_ms(1000);
    assert_eq!(network.executed, (0..100u64).map(|caller| codec::encode(&caller)).collect::<Vec<_>>());
    assert_eq!(network.get_completion_ms(99), 197);
}

#[test]
fn silent_ingress_is_avoided_until_it_answers_a_ping() {
    let mut network = Network::new(RouterConfig::default());
    network.silent_nodes.insert(MEMBERS[0]);
    network.submit_request(GATEWAY, 1, false);
    network.run_for_ms(500);
    network.submit_request(GATEWAY, 2, false);
    network.run_for_ms(500);
    assert_eq!((network.get_completion_ms(1), network.get_completion_ms(2)), (360, 650));
    network.silent_nodes.clear();
    network.run_for_ms(500);
    network.submit_request(GATEWAY, 3, false);
    network.run_for_ms(500);
    assert_eq!(network.get_router(MEMBERS[0]).get_metrics().relayed_count, 1);
}

#[test]
fn ingress_that_waits_for_a_leader_is_not_hedged() {
    let mut network = Network::new(RouterConfig::default());
    network.elect_leader(2, None);
    for caller in 0..20 {
        network.submit_request(GATEWAY, caller, false);
        network.run_for_ms(3 * caller);
    }
    network.run_for_ms(80);
    let relayed_counts = MEMBERS.map(|node| network.get_router(node).get_metrics().relayed_count);
    assert_eq!(relayed_counts, [20, 0, 0]);
}

#[test]
fn obsolete_round_trip_time_delays_no_hedge() {
    let mut network = Network::new(RouterConfig::default());
    network.get_router(GATEWAY).set_link_status(MEMBERS[0], 5 * RTT_US, false);
    network.silent_nodes.insert(MEMBERS[0]);
    network.submit_request(GATEWAY, 1, false);
    network.run_for_ms(1000);
    assert_eq!(network.get_completion_ms(1), 360);
}

#[test]
fn pause_of_the_gateway_causes_no_hedge() {
    let mut network = Network::new(RouterConfig::default());
    network.submit_request(GATEWAY, 1, false);
    network.run_for_ms(100);
    network.now.monotonic_us += 140_000;
    let now = network.now;
    network.get_router(GATEWAY).handle_timeout(now);
    network.run_for_ms(100);
    assert_eq!(network.get_completion_ms(1), 240);
    assert_eq!(network.get_router(GATEWAY).get_metrics().retransmitted_count, 0);
}

#[test]
fn hedges_stay_within_the_budget_and_avoid_a_bottleneck() {
    for (limited_peers, expected_count) in [(&[][..], 1000), (&MEMBERS[..1], 0), (&MEMBERS[1..], 0)] {
        let mut network = Network::new(RouterConfig::default());
        network.silent_nodes.insert(MEMBERS[0]);
        (0..1500).for_each(|caller| network.submit_request(GATEWAY, caller, false));
        for &peer in limited_peers {
            network.get_router(GATEWAY).set_link_allowance(peer, Some(1 << 20));
        }
        network.run_for_ms(1500);
        assert_eq!(network.get_router(GATEWAY).get_metrics().hedged_count, expected_count);
        assert_eq!(network.results.len(), 1500);
    }
}

#[test]
fn request_is_not_hedged_after_a_late_answer() {
    let mut network = Network::new(RouterConfig::default());
    network.elect_leader(2, None);
    network.submit_request(GATEWAY, 1, false);
    network.run_for_ms(400);
    network.elect_leader(3, Some(MEMBERS[1]));
    network.run_for_ms(200);
    network.silent_nodes.insert(MEMBERS[0]);
    network.submit_request(GATEWAY, 2, false);
    network.run_for_ms(1000);
    assert_eq!(network.get_router(GATEWAY).get_metrics().hedged_count, 0);
    assert_eq!(network.get_completion_ms(2), 1300);
}

#[test]
fn failure_ends_a_hedged_commit_only_if_no_other_attempt_is_awaited() {
    use UnknownReason::{Overloaded, Unauthenticated};
    // The result of the original attempt arrives before that of the hedge, or after it.
    for delay_ms in [100, 250] {
        for reasons in [
            [None, Some(Overloaded)],
            [None, Some(Unauthenticated)],
            [Some(Overloaded), None],
            [Some(Overloaded); 2],
        ] {
            let mut network = Network::new(RouterConfig::default());
            (network.refusal_reason, network.queue_delay_us) = (reasons[0], delay_ms * 1000);
            network.submit_request(GATEWAY, 1, false);
            network.run_for_ms(100);
            (network.refusal_reason, network.queue_delay_us) = (reasons[1], 0);
            network.run_for_ms(400);
            assert_eq!(network.get_router(GATEWAY).get_metrics().retransmitted_count, 1);
            match reasons {
                [None, _] => assert_eq!(network.get_completion_ms(1), 152 + delay_ms),
                [_, None] => assert_eq!(network.get_completion_ms(1), 360),
                _ => assert_eq!(network.get_unknown_reason(1), Overloaded),
            }
        }
    }
}

#[test]
fn request_reaches_the_third_ingress_if_two_send_messages_but_no_results() {
    let mut network = Network::new(RouterConfig::default());
    network.elect_leader(2, Some(MEMBERS[2]));
    network.silent_nodes.extend(&MEMBERS[..2]);
    for caller in 0..100 {
        for &ingress in &MEMBERS[..2] {
            let (now, message) = (network.now, encode_reply(u64::MAX, &ShardReply::NotLeader(None), None));
            deliver_message(network.get_router(GATEWAY), now, ingress, message);
        }
        network.submit_request(GATEWAY, caller, false);
        network.run_for_ms(50);
    }
    assert!(network.get_completion_ms(0) < TIMEOUT_US / 1000);
}

#[test]
fn node_that_may_not_know_of_a_removal_serves_no_peer() {
    let mut network = Network::new(RouterConfig::default());
    network.get_router(MEMBERS[0]).set_knows_removed_nodes(false);
    network.submit_request(GATEWAY, 1, false);
    network.run_for_ms(1000);
    assert_eq!(network.get_completion_ms(1), 360);
    assert_eq!(network.get_router(MEMBERS[0]).get_metrics().relayed_count, 0);

    network.get_router(MEMBERS[1]).set_knows_removed_nodes(false);
    network.submit_request(NON_MEMBER, 2, false);
    network.run_for_ms(2000);
    assert_eq!(network.executed.len(), 1);
    network.get_router(MEMBERS[1]).set_knows_removed_nodes(true);
    network.run_for_ms(2000);
    assert_eq!(network.executed.len(), 2);
}

#[test]
fn new_ingress_is_used_only_after_it_has_answered_a_ping() {
    let mut network = Network::new(RouterConfig { ingress_count: 1, ..RouterConfig::default() });
    network.get_router(GATEWAY).set_region(HOME, &[NON_MEMBER, MEMBERS[0]]);
    for (caller, expected_counts) in [(1, [1, 0]), (2, [1, 1])] {
        network.submit_request(GATEWAY, caller, false);
        network.run_for_ms(1000);
        let relayed_counts =
            [MEMBERS[0], NON_MEMBER].map(|node| network.get_router(node).get_metrics().relayed_count);
        assert_eq!(relayed_counts, expected_counts);
    }
}

/// Returns `node_count` further nodes of the home region, which answer nothing, followed by the members.
fn register_stopped_nodes(network: &mut Network, node_count: u16) -> Vec<NodeId> {
    let stopped_nodes = (0..node_count).rev().map(|index| NodeId::new(HOME, 10 + index));
    network.silent_nodes.extend(stopped_nodes.clone());
    stopped_nodes.chain(MEMBERS).collect()
}

#[test]
fn healthy_ingress_stays_in_use_through_the_registration_of_many_stopped_nodes() {
    let mut network = Network::new(RouterConfig::default());
    network.get_router(GATEWAY).set_shard_members(SHARD, &[]);
    for node_count in 1..=6 {
        let nodes = register_stopped_nodes(&mut network, node_count);
        network.get_router(GATEWAY).set_region(HOME, &nodes);
    }
    network.submit_request(GATEWAY, 1, false);
    network.run_for_ms(200);
    assert_eq!(network.get_completion_ms(1), 152);
}

#[test]
fn gateway_whose_ingresses_are_all_silent_finds_a_further_node() {
    let mut network = Network::new(RouterConfig::default());
    let mut router = Router::new(GATEWAY, RouterConfig::default(), 0);
    router.set_region_rtt(RegionId(0), HOME, RTT_US);
    router.set_region(HOME, &register_stopped_nodes(&mut network, 6));
    network.routers.insert(GATEWAY, router);
    for caller in [1, 2] {
        network.submit_request(GATEWAY, caller, false);
        network.run_for_ms(4000);
    }
    assert!(network.get_completion_ms(1) < 4000);
    assert_eq!(network.get_completion_ms(2), 4152);
}

#[test]
fn gateway_without_a_link_to_its_local_leader_reaches_it_through_a_member() {
    for gateway in [MEMBERS[0], NON_MEMBER] {
        let mut network = Network::new(RouterConfig::default());
        network.broken_link = Some([gateway, MEMBERS[1]]);
        for caller in [1, 2] {
            network.submit_request(gateway, caller, false);
            network.run_for_ms(2000);
        }
        assert!(network.get_completion_ms(1) < 1200 && network.get_completion_ms(2) < 2010);
    }
}

#[test]
fn followers_of_a_silent_leader_relay_no_request() {
    let mut network = Network::new(RouterConfig::default());
    network.silent_nodes.insert(MEMBERS[1]);
    let followers = [MEMBERS[0], MEMBERS[2]];
    followers.into_iter().zip(1..).for_each(|(node, caller)| network.submit_request(node, caller, false));
    network.run_for_ms(3000);
    assert_eq!(followers.map(|node| network.get_router(node).get_metrics().relayed_count), [0, 0]);
}

#[test]
fn node_without_a_replica_finds_the_successor_of_a_silent_leader() {
    let mut network = Network::new(RouterConfig::default());
    network.submit_request(NON_MEMBER, 1, false);
    network.run_for_ms(100);
    network.silent_nodes.insert(MEMBERS[1]);
    network.submit_request(NON_MEMBER, 2, false);
    network.run_for_ms(300);
    network.elect_leader(2, Some(MEMBERS[2]));
    network.run_for_ms(100);
    assert!(network.get_completion_ms(1) < 10);
    assert!((400..=450).contains(&network.get_completion_ms(2)));
}

#[test]
fn queries_back_off_only_during_a_long_outage() {
    let mut network = Network::new(RouterConfig::default());
    for (term, caller) in [(2, 1), (3, 2)] {
        network.elect_leader(term, None);
        network.submit_request(NON_MEMBER, caller, false);
        let query_counts = [500, 2500, 1000].map(|duration_ms| {
            network.run_for_ms(duration_ms);
            std::mem::take(&mut network.query_count) / MEMBERS.len()
        });
        assert!(matches!(query_counts, [12..=50, _, 1..=3]), "query_counts is {query_counts:?}");
        network.elect_leader(term, Some(MEMBERS[2]));
        network.run_for_ms(600);
        assert!(network.results.contains_key(&caller) && network.executed.len() == caller as usize);
    }
}

#[test]
fn followers_hear_of_requests_only_if_the_leader_is_silent() {
    let mut network = Network::new(RouterConfig::default());
    network.submit_request(MEMBERS[0], 1, false);
    network.run_for_ms(500);
    assert_eq!(network.queried_nodes, [].into());
    network.silent_nodes.insert(MEMBERS[1]);
    network.submit_request(MEMBERS[0], 2, false);
    network.run_for_ms(50);
    assert_eq!(network.queried_nodes, [MEMBERS[0], MEMBERS[2]].into());
}

#[test]
fn poll_of_a_system_database_causes_no_message_until_its_reply_is_overdue() {
    for node in [GATEWAY, NON_MEMBER] {
        let mut network = Network::new(RouterConfig::default());
        let router = network.get_router(node);
        let route = Route { shard: SHARD, database: DatabaseId::CATALOG };
        let request = ShardRequest { class: RequestClass::Feed, wait_ms: 3000, ..build_request(route, 1) };
        router.submit_request(Now::default(), 1, request, TIMEOUT_US);
        assert_eq!(router.take_outputs().len(), 1);
        let mut has_output_at = |time_ms: u64| {
            router.handle_timeout(Now { monotonic_us: time_ms * 1000, wall_ms: 0, ..Now::default() });
            !router.take_outputs().is_empty()
        };
        assert_eq!([3400, 3800].map(&mut has_output_at), [false, true]);
    }
}

#[test]
fn without_a_leader_only_eventual_reads_succeed() {
    let mut network = Network::new(RouterConfig::default());
    network.silent_nodes.insert(MEMBERS[1]);
    network.elect_leader(2, None);
    network.submit_request(NON_MEMBER, 1, true);
    network.submit_request(NON_MEMBER, 2, false);
    network.run_for_ms(TIMEOUT_US / 1000 + 20);
    assert!(network.get_completion_ms(1) < 500);
    assert!(network.get_unknown_reason(2).is_retryable());
    assert_eq!(network.get_router(NON_MEMBER).get_metrics().pending_count, 0);
}

#[test]
fn request_for_a_moved_database_is_forwarded() {
    let mut network = Network::new(RouterConfig::default());
    network.is_sealed = true;
    network.submit_request(NON_MEMBER, 1, false);
    network.run_for_ms(200);
    assert!((150..160).contains(&network.get_completion_ms(1)));
}

#[test]
fn request_is_refused_over_the_memory_bound_and_not_for_a_congested_return_link() {
    for (prefers_leader, ingress) in [(false, MEMBERS[0]), (true, MEMBERS[1])] {
        let mut network =
            Network::new(RouterConfig { max_pending_bytes: 1, prefers_leader, ..RouterConfig::default() });
        network.submit_request(GATEWAY, 1, false);
        network.submit_request(GATEWAY, 2, false);
        network.run_for_ms(200);
        network.get_router(ingress).set_link_status(GATEWAY, RTT_US, true);
        network.submit_request(GATEWAY, 3, false);
        network.run_for_ms(200);
        assert_eq!(network.executed, [1u64, 3].map(|caller| codec::encode(&caller)));
        assert_eq!(network.get_unknown_reason(2), UnknownReason::Overloaded);
    }
}

#[test]
fn refusal_excludes_an_effect_only_without_another_transmission() {
    for reason in [UnknownReason::Overloaded, UnknownReason::RateLimited] {
        // The reply to the first transmission is lost at a local gateway, at a remote one, or at its ingress.
        for (gateway, silent_node, delay_ms) in
            [(MEMBERS[0], MEMBERS[0], 0), (GATEWAY, GATEWAY, 0), (GATEWAY, MEMBERS[0], 76)]
        {
            let mut network = Network::new(RouterConfig::default());
            network.submit_request(gateway, 1, false);
            network.run_for_ms(delay_ms);
            network.silent_nodes.insert(silent_node);
            network.run_for_ms(160);
            network.silent_nodes.clear();
            network.refusal_reason = Some(reason);
            network.run_for_ms(2000);
            network.submit_request(gateway, 2, false);
            network.run_for_ms(200);
            assert_eq!(network.executed, [codec::encode(&1u64)]);
            assert_eq!(
                [1, 2].map(|caller| network.get_unknown_reason(caller)),
                [UnknownReason::Unavailable, reason]
            );
        }
    }
}

#[test]
fn transmission_to_a_deposed_leader_may_take_effect_and_a_forwarded_one_may_not() {
    let mut network = Network::new(RouterConfig::default());
    network.refusal_reason = Some(UnknownReason::Overloaded);
    network.is_sealed = true;
    network.submit_request(MEMBERS[0], 1, false);
    network.run_for_ms(200);
    network.submit_request(MEMBERS[0], 2, false);
    network.elect_leader(2, Some(MEMBERS[2]));
    network.run_for_ms(200);
    assert_eq!(
        [1, 2].map(|caller| network.get_unknown_reason(caller)),
        [UnknownReason::Overloaded, UnknownReason::Unavailable]
    );
}

#[test]
fn overloaded_database_leaves_memory_for_another() {
    let mut network = Network::new(RouterConfig { max_pending_bytes: 30_000, ..RouterConfig::default() });
    (0..200).for_each(|caller| network.submit_request(GATEWAY, caller, false));
    let router = network.get_router(GATEWAY);
    let refused_count = router.get_metrics().refused_count;
    assert!((100..200).contains(&refused_count), "refused_count is {refused_count}");
    let route = Route { shard: SHARD, database: DatabaseId(DatabaseId::FIRST_TENANT.0 + 1) };
    let request = build_request(route, 200);
    router.submit_request(Now::default(), 200, request, TIMEOUT_US);
    assert_eq!(router.get_metrics().refused_count, refused_count);
    network.run_for_ms(200);
    network.submit_request(GATEWAY, 201, false);
    assert_eq!(network.get_router(GATEWAY).get_metrics().refused_count, refused_count);
}

#[test]
fn requests_beyond_the_allowance_of_a_link_wait_for_it_until_their_deadline() {
    let mut network = Network::new(RouterConfig::default());
    network.get_router(GATEWAY).set_link_allowance(MEMBERS[0], Some(2 * codec::encode(&1u64).len()));
    (1..=3).for_each(|caller| network.submit_request(GATEWAY, caller, false));
    network.run_for_ms(200);
    assert_eq!(network.executed.len(), 2);
    network.get_router(GATEWAY).set_link_allowance(MEMBERS[0], None);
    network.submit_request(GATEWAY, 4, false);
    network.run_for_ms(200);
    assert_eq!(network.executed, [1u64, 2, 3, 4].map(|caller| codec::encode(&caller)));
    network.get_router(GATEWAY).set_link_status(MEMBERS[0], RTT_US, true);
    network.submit_request(GATEWAY, 5, false);
    network.run_for_ms(TIMEOUT_US / 1000 + 100);
    assert_eq!((network.executed.len(), network.get_unknown_reason(5)), (4, UnknownReason::Unavailable));
}

#[test]
fn congested_link_gets_no_retransmission_until_it_recovers() {
    let mut network = Network::new(RouterConfig::default());
    network.submit_request(GATEWAY, 1, false);
    network.get_router(GATEWAY).take_outputs();
    network.get_router(GATEWAY).set_link_status(MEMBERS[0], RTT_US, true);
    for _ in 0..20 {
        let now = network.now;
        deliver_message(
            network.get_router(GATEWAY),
            now,
            MEMBERS[0],
            encode_reply(u64::MAX, &ShardReply::NotLeader(None), None),
        );
        assert_eq!(network.get_router(GATEWAY).take_outputs(), []);
        network.run_for_ms(50);
    }
    assert_eq!(network.get_router(GATEWAY).get_metrics().retransmitted_count, 0);
    network.get_router(GATEWAY).set_link_status(MEMBERS[0], RTT_US, false);
    network.run_for_ms(300);
    assert!(network.get_completion_ms(1) < 1300);
}

#[test]
fn unanswered_request_waits_until_its_deadline_also_on_a_full_link() {
    for allowance_bytes in [Some(0), None] {
        let mut network = Network::new(RouterConfig::default());
        network.silent_nodes.extend(MEMBERS);
        let route = Route { shard: SHARD, database: DatabaseId::FIRST_TENANT };
        let request = ShardRequest::new(route, &Operation::Read(ReadRequest::default()));
        let router = network.get_router(GATEWAY);
        router.submit_request(Now::default(), 1, request, TIMEOUT_US);
        MEMBERS.into_iter().for_each(|peer| router.set_link_allowance(peer, allowance_bytes));
        network.run_for_ms(1000);
        assert!(network.results.is_empty());
        network.run_for_ms(TIMEOUT_US / 1000);
        assert_eq!(network.get_unknown_reason(1), UnknownReason::Timeout);
    }
}

#[test]
fn large_result_of_a_replica_is_announced_and_defers_the_retransmission() {
    assert_eq!(count_retransmissions_after_announcements(&[250, 2900]), 0);
    assert_eq!(count_retransmissions_after_announcements(&[550]), 0);
    assert_eq!(count_retransmissions_after_announcements(&[650]), 1);
}

/// Announces a result that never arrives, before each of `intervals_ms`.
fn count_retransmissions_after_announcements(intervals_ms: &[u64]) -> u64 {
    let mut network = Network::new(RouterConfig::default());
    let leader = MEMBERS[1];
    network.submit_request(MEMBERS[0], 1, false);
    let Some(RouterOutput::Send(_, message)) = network.get_router(MEMBERS[0]).take_outputs().pop() else {
        panic!()
    };
    let router = network.get_router(leader);
    deliver_message(router, Now::default(), MEMBERS[0], message.content);
    let Some(RouterOutput::Request(address, _)) = router.take_outputs().pop() else { panic!() };
    let message =
        take_reply_message(SHARD, address.token, &mut ShardReply::Done(vec![0; 1 << 20].into()), None);
    router.send_replica_result(Now::default(), address, message);
    let Ok([RouterOutput::Send(_, announcement), _]) = <[_; 2]>::try_from(router.take_outputs()) else {
        panic!("expected an announcement and the result")
    };
    for &interval_ms in intervals_ms {
        let now = network.now;
        deliver_message(network.get_router(MEMBERS[0]), now, leader, announcement.content.clone());
        network.run_for_ms(interval_ms);
    }
    network.get_router(MEMBERS[0]).get_metrics().retransmitted_count
}

#[test]
fn requests_that_are_as_late_as_recent_answers_are_not_retransmitted() {
    let mut network = Network::new(RouterConfig::default());
    let route = Route { shard: SHARD, database: DatabaseId::FIRST_TENANT };
    let request = ShardRequest::new(route, &Operation::new_commit("id".parse().unwrap(), Bundle::default()));
    let mut retransmitted_counts = Vec::new();
    for (phase, queue_delay_us) in [(0, 0), (1, 150_000), (2, 150_000)] {
        network.queue_delay_us = queue_delay_us;
        for caller in 100 * phase..100 * (phase + 1) {
            let now = network.now;
            network.get_router(GATEWAY).submit_request(now, caller, request.clone(), TIMEOUT_US);
            network.run_for_ms(10);
        }
        retransmitted_counts.push(network.get_router(GATEWAY).get_metrics().retransmitted_count);
    }
    assert!(retransmitted_counts[1] > 0);
    assert_eq!(retransmitted_counts[2], retransmitted_counts[1]);
}

proptest! {
    #[test]
    fn arbitrary_messages_leave_the_router_working(
        messages in prop::collection::vec(prop::collection::vec(prop_oneof![0..10u8, any::<u8>()], 0..24), 0..20),
    ) {
        let mut router = Router::new(GATEWAY, RouterConfig::default(), 1 << 60);
        for message in messages {
            deliver_message(&mut router, Now::default(), NON_MEMBER, message.into());
        }
        let decoded = decode_message(encode_replica_message(SHARD, b"vote"));
        prop_assert!(matches!(decoded, Ok(Message::Replica(SHARD, payload)) if payload == "vote"));
    }
}

/// Submits 4,000 requests whose first transmissions are lost or `queue_delay_us` late, and returns the retransmissions.
fn count_retransmissions_of_burst(is_lost: bool, queue_delay_us: u64) -> u64 {
    let mut network = Network::new(RouterConfig::default());
    network.queue_delay_us = queue_delay_us;
    // The echo of the operation 0 is an `Ok` result.
    let request = build_request(Route { shard: SHARD, database: DatabaseId::FIRST_TENANT }, 0);
    for caller in 0..4_000 {
        network.get_router(GATEWAY).submit_request(Now::default(), caller, request.clone(), TIMEOUT_US);
    }
    if is_lost {
        network.get_router(GATEWAY).take_outputs();
    }
    for _ in 0..TIMEOUT_US / 10_000 {
        // The ingresses answer, so none has failed or is late.
        for ingress in MEMBERS {
            let (now, reply) = (network.now, encode_reply(u64::MAX, &ShardReply::NotLeader(None), None));
            deliver_message(network.get_router(GATEWAY), now, ingress, reply);
        }
        network.run_for_ms(10);
    }
    assert_eq!(network.results.values().filter(|(_, result)| is_ok_result(result)).count(), 4_000);
    network.get_router(GATEWAY).get_metrics().retransmitted_count
}

#[test]
fn lost_burst_is_retransmitted_once_and_a_queued_one_only_within_the_budget() {
    assert_eq!(count_retransmissions_of_burst(true, 0), 4_000);
    for queue_delay_ms in (150..1_500).step_by(50) {
        let retransmitted_count = count_retransmissions_of_burst(false, queue_delay_ms * 1_000);
        assert!(retransmitted_count < 1_500, "{retransmitted_count} with queue_delay_ms {queue_delay_ms}");
    }
}
