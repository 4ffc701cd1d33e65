//! The nodes to which the routers of one region send the reads of a database, and the read replicas that they plan.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::*;
use kuroshio_routing::*;

const ROUTE: Route = Route { shard: ShardId::new(RegionId(0), 1), database: DatabaseId::FIRST_TENANT };
const MEMBERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const LEADER: NodeId = MEMBERS[0];
const NODE_COUNT: u32 = 10;
/// A node without a replica.
const GATEWAY: NodeId = NodeId(3);

#[derive(Default)]
struct Region {
    now: Now,
    routers: BTreeMap<NodeId, Router<u64>>,
    /// The nodes whose replicas answer nothing, while their routers work.
    stalled_nodes: BTreeSet<NodeId>,
    refusing_nodes: BTreeSet<NodeId>,
    /// The number of rows that each read counts.
    row_count: u32,
    /// The time at which each node was last told to keep a read replica.
    replica_times_us: BTreeMap<NodeId, u64>,
    answer_counts: BTreeMap<NodeId, usize>,
    latencies_us: Vec<u64>,
}

impl Region {
    fn new(max_replica_count: usize) -> Self {
        let mut region = Self::default();
        let nodes = Vec::from_iter((0..NODE_COUNT).map(NodeId));
        for &node in &nodes {
            let mut router = Router::new(node, RouterConfig::default(), 0);
            router.configure_read_offload(
                ReadOffloadConfig { max_replica_count, ..Default::default() },
                nodes.clone(),
            );
            router.set_shard_members(ROUTE.shard, &MEMBERS);
            if MEMBERS.contains(&node) {
                router.set_local_group(region.now, ROUTE.shard, 1, Some(LEADER), MEMBERS.to_vec());
            }
            region.routers.insert(node, router);
        }
        region
    }

    fn deliver_message(&mut self, sender: NodeId, receiver: NodeId, message: bytes::Bytes) {
        let Ok(Message::Router(message)) = decode_message(message) else {
            panic!("expected a router's message")
        };
        self.routers.get_mut(&receiver).unwrap().handle_message(self.now, sender, message);
    }

    fn answer_read(&mut self, node: NodeId, request: &ShardRequest) -> ShardReply {
        if self.refusing_nodes.contains(&node) || (node != LEADER && !request.allows_follower) {
            return ShardReply::NotLeader(Some(LEADER));
        }
        *self.answer_counts.entry(node).or_default() += 1;
        let token = RangeToken { range: KeyRange::from_prefix(&Key::default()), digest: [0; 16] };
        let ranges = vec![RangeResult { entries: Vec::new(), count: self.row_count, remainder: None, token }];
        let (position, ranks, entries) = Default::default();
        ShardReply::from_result(&Ok(Response::Read(ReadResponse {
            sequence: 0,
            time_ms: 0,
            position,
            ranks,
            entries,
            ranges,
        })))
    }

    fn perform_output(&mut self, node: NodeId, output: RouterOutput<u64>) {
        match output {
            RouterOutput::Send(peer, message) => self.deliver_message(node, peer, message.content),
            RouterOutput::Request(address, request) | RouterOutput::ReadReplicaRequest(address, request)
                if !self.stalled_nodes.contains(&node) =>
            {
                let reply = self.answer_read(node, &request);
                self.deliver_message(node, address.node, encode_reply(address.token, &reply, None));
            }
            RouterOutput::KeepReadReplica(_) => _ = self.replica_times_us.insert(node, self.now.monotonic_us),
            RouterOutput::Result(start_us, result) => {
                assert!(is_ok_result(&result), "result is {:?}", decode_result(&result));
                self.latencies_us.push(self.now.monotonic_us - start_us);
            }
            _ => {}
        }
    }

    /// Sends a strong read of `row_count` rows through `gateway` in every millisecond. Returns the nodes that answered.
    fn run_reads(&mut self, gateway: NodeId, row_count: u32, duration_ms: u64) -> Vec<NodeId> {
        (self.row_count, self.answer_counts, self.latencies_us) = (row_count, BTreeMap::new(), Vec::new());
        let request = ShardRequest::new(ROUTE, &Operation::Read(ReadRequest::default()));
        for _ in 0..duration_ms {
            self.now.monotonic_us += 1000;
            let now_us = self.now.monotonic_us;
            self.routers.get_mut(&gateway).unwrap().submit_request(
                self.now,
                now_us,
                request.clone(),
                2_000_000,
            );
            self.replica_times_us
                .retain(|node, time_us| now_us < *time_us + 1_000_000 && !self.stalled_nodes.contains(node));
            for (node, router) in &mut self.routers {
                router.handle_timeout(self.now);
                if self.replica_times_us.contains_key(node) && now_us.is_multiple_of(READ_REPORT_INTERVAL_US)
                {
                    router.report_read_replica(self.now, ROUTE, ReadReplicaState::Serving);
                }
            }
            while let Some((node, outputs)) = (self.routers.iter_mut())
                .map(|(&node, router)| (node, router.take_outputs()))
                .find(|(_, outputs)| !outputs.is_empty())
            {
                outputs.into_iter().for_each(|output| self.perform_output(node, output));
            }
        }
        self.answer_counts.keys().copied().collect()
    }

    fn list_read_replicas(&self) -> Vec<NodeId> {
        self.routers[&LEADER].list_read_replicas(self.now, ROUTE).unwrap()
    }
}

#[test]
fn work_and_not_the_request_count_moves_reads_to_the_followers_and_back() {
    let mut region = Region::new(0);
    assert_eq!(region.run_reads(GATEWAY, 1, 3000), [LEADER]);
    region.run_reads(GATEWAY, 300, 1100);
    assert_eq!(region.run_reads(GATEWAY, 300, 8000), MEMBERS[1..]);
    assert!(region.answer_counts.values().all(|&count| count > 3000), "{:?}", region.answer_counts);
    region.run_reads(GATEWAY, 1, 10_000);
    assert_eq!(region.run_reads(GATEWAY, 1, 1000), [LEADER]);
}

#[test]
fn remote_gateway_spreads_busy_reads_over_its_ingresses_except_the_leader() {
    let (mut region, gateway) = (Region::new(0), NodeId::new(RegionId(1), 0));
    let mut router = Router::new(gateway, RouterConfig::default(), 0);
    router.set_region(RegionId(0), &MEMBERS);
    region.routers.insert(gateway, router);
    let count_relayed =
        |region: &Region| MEMBERS.map(|node| region.routers[&node].get_metrics().relayed_count);
    region.run_reads(gateway, 1, 2000);
    assert_eq!(count_relayed(&region), [2000, 0, 0]);
    region.run_reads(gateway, 300, 4000);
    let counts = count_relayed(&region);
    assert!(counts[0] < 2600 && counts[1] > 1400 && counts[2] > 1400, "{counts:?}");
}

#[test]
fn remote_gateway_keeps_busy_reads_on_its_first_ingress_until_many_are_unanswered() {
    let (mut region, gateway) = (Region::new(0), NodeId::new(RegionId(1), 0));
    let ingresses = [GATEWAY, NodeId(4), NodeId(5)];
    let mut router = Router::new(gateway, RouterConfig::default(), 0);
    router.set_region(RegionId(0), &ingresses);
    region.routers.insert(gateway, router);
    region.run_reads(gateway, 300, 2000);
    region.run_reads(gateway, 300, 1000);
    assert!(region.answer_counts[&LEADER] < 30, "{:?}", region.answer_counts);
    let counts = ingresses.map(|node| region.routers[&node].get_metrics().relayed_count);
    assert!(counts[0] > 2950 && counts[1] >= 3 && counts[2] >= 3, "{counts:?}");

    let router = region.routers.get_mut(&gateway).unwrap();
    for _ in 0..100 {
        let request = ShardRequest::new(ROUTE, &Operation::Read(ReadRequest::default()));
        router.submit_request(region.now, 0, request, 2_000_000);
    }
    let outputs = router.take_outputs();
    let count_sends = |ingress| {
        outputs
            .iter()
            .filter(|output| matches!(output, RouterOutput::Send(node, _) if *node == ingress))
            .count()
    };
    assert_eq!(ingresses.map(count_sends), [64, 18, 18]);
}

#[test]
fn remote_gateway_prefers_the_ingress_with_a_read_replica_and_followers_answer_no_read() {
    let (mut region, gateway) = (Region::new(1), NodeId::new(RegionId(1), 0));
    region.run_reads(GATEWAY, 550, 3000);
    let [replica] = region.list_read_replicas()[..] else { panic!("expected 1 read replica") };
    let mut router = Router::new(gateway, RouterConfig::default(), 0);
    router.set_region(RegionId(0), &[MEMBERS[1], replica, MEMBERS[2]]);
    region.routers.insert(gateway, router);
    assert_eq!(region.run_reads(MEMBERS[1], 550, 2000).last(), Some(&replica));
    assert_eq!(region.run_reads(gateway, 550, 1000), [replica]);
    let relayed_count = region.routers[&replica].get_metrics().relayed_count;
    assert!(relayed_count > 990, "relayed_count is {relayed_count}");
}

#[test]
fn feed_avoids_slow_followers_and_the_page_of_a_read_replica_does_not() {
    let request = ShardRequest::new(ROUTE, &Operation::Read(ReadRequest::default()));
    let page = ShardRequest { class: RequestClass::Control, ..request };
    let changes = ChangesRequest { after: Some(1), prefers_follower: true, ..ChangesRequest::default() };
    let poll = ShardRequest::new(ROUTE, &Operation::Changes(changes));
    for are_followers_slow in [false, true] {
        let mut region = Region::new(0);
        region.refusing_nodes.extend(MEMBERS[1..].iter().filter(|_| are_followers_slow));
        region.run_reads(GATEWAY, 300, 1200);
        let router = region.routers.get_mut(&GATEWAY).unwrap();
        for (request, expects_leader) in [(&poll, are_followers_slow), (&page, false)] {
            router.submit_request(region.now, 0, request.clone(), 2_000_000);
            let outputs = router.take_outputs();
            let [RouterOutput::Send(node, _)] = outputs[..] else { panic!("outputs is {outputs:?}") };
            assert_eq!(node == LEADER, expects_leader, "{outputs:?}");
        }
    }
}

#[test]
fn follower_prefers_itself_unless_it_refuses() {
    let mut region = Region::new(0);
    region.run_reads(MEMBERS[1], 300, 1000);
    assert_eq!(region.run_reads(MEMBERS[1], 300, 1000), [MEMBERS[1]]);
    region.refusing_nodes.insert(MEMBERS[1]);
    assert_eq!(region.run_reads(MEMBERS[1], 300, 3000), [LEADER, MEMBERS[2]]);
    assert!(region.answer_counts[&LEADER] < 30, "{:?}", region.answer_counts);
    region.refusing_nodes.clear();
    region.run_reads(MEMBERS[1], 300, 1500);
    assert_eq!(region.run_reads(MEMBERS[1], 300, 1000), [MEMBERS[1]]);
}

#[test]
fn stalled_follower_delays_few_reads_and_the_leader_replaces_all_stalled_ones() {
    let mut region = Region::new(0);
    region.run_reads(GATEWAY, 300, 1000);
    region.stalled_nodes.insert(MEMBERS[1]);
    assert_eq!(region.run_reads(GATEWAY, 300, 5000), [LEADER, MEMBERS[2]]);
    assert!(region.answer_counts[&LEADER] < 25, "{:?}", region.answer_counts);
    assert!(region.latencies_us.iter().all(|&latency_us| latency_us < 100_000));
    region.stalled_nodes.insert(MEMBERS[2]);
    assert_eq!(region.run_reads(GATEWAY, 300, 20_000), [LEADER]);
    assert!(region.latencies_us.len() > 19_500, "result_count is {}", region.latencies_us.len());
    assert!(region.latencies_us.iter().all(|&latency_us| latency_us < 500_000));
}

#[test]
fn read_replicas_follow_the_work_and_a_silent_one_is_replaced() {
    let mut region = Region::new(5);
    for (row_count, expected_count) in [(250, 0), (550, 2), (5000, 5), (250, 1), (1, 0), (550, 2)] {
        region.run_reads(LEADER, row_count, 8000);
        let replicas = region.list_read_replicas();
        assert_eq!(
            (replicas.len(), region.replica_times_us.len()),
            (expected_count, expected_count),
            "row_count is {row_count}"
        );
        let servers = region.run_reads(LEADER, row_count, 100);
        assert!(replicas.iter().all(|node| servers.contains(node) && !MEMBERS.contains(node)), "{servers:?}");
    }
    let [silent_node, other_node] = region.list_read_replicas()[..] else { unreachable!() };
    region.stalled_nodes.insert(silent_node);
    region.run_reads(LEADER, 550, 4000);
    let replicas = region.list_read_replicas();
    assert!(replicas.len() == 2 && replicas[0] == other_node && replicas[1] != silent_node, "{replicas:?}");
}
