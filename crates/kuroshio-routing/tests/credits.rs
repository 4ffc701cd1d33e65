//! Routers with open-loop callers, in front of one leader with a fair queue, in virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use kuroshio_admission::{FairQueue, ItemLimits};
use kuroshio_proto::*;
use kuroshio_routing::*;

const HOME: RegionId = RegionId(0);
const LEADER: NodeId = NodeId::new(HOME, 0);
const REMOTE_GATEWAY: NodeId = NodeId::new(RegionId(1), 0);
const SHARD: ShardId = ShardId::new(HOME, 1);
const RTT_MS: u64 = 150;
const CAPACITY_PER_MS: u64 = 5;
const TIMEOUT_MS: u64 = 2_000;
const HOT_DATABASE: DatabaseId = DatabaseId::FIRST_TENANT;
const NEIGHBOR: DatabaseId = DatabaseId(HOT_DATABASE.0 + 1);

#[derive(Debug, Clone, Copy)]
struct Call {
    number: u64,
    database: DatabaseId,
    start_ms: u64,
}

#[derive(Debug)]
struct Completion {
    call: Call,
    end_ms: u64,
    failure: Option<UnknownReason>,
}

#[derive(Default)]
struct Model {
    routers: BTreeMap<NodeId, Router<Call>>,
    /// The gateways of `run_load`.
    gateways: Vec<NodeId>,
    messages: Vec<(u64, NodeId, NodeId, Bytes)>,
    time_ms: u64,
    call_count: u64,
    service_per_ms: u64,
    /// The time from the end of the queue to the reply.
    commit_ms: u64,
    /// Whether the leader's node receives nothing.
    is_paused: bool,
    /// The length of `queue` from which the leader lacks memory.
    max_queue_length: Option<usize>,
    /// The number of further requests that are lost before they reach the leader.
    loss_count: usize,
    queue: FairQueue<Flow, ReplyAddress>,
    replies: VecDeque<(u64, ReplyAddress)>,
    held_addresses: BTreeSet<ReplyAddress>,
    /// The calls that have reached the leader, once per transmission.
    received_numbers: Vec<u64>,
    completions: Vec<Completion>,
}

impl Model {
    fn new(sender_count: u16) -> Self {
        let nodes = Vec::from_iter((0..=sender_count).map(|index| NodeId::new(HOME, index)));
        let mut model = Self { service_per_ms: CAPACITY_PER_MS, commit_ms: 10, ..Self::default() };
        for node in nodes.iter().copied().chain([REMOTE_GATEWAY]) {
            let mut router = Router::new(node, RouterConfig::default(), 0);
            router.set_region(HOME, if node == REMOTE_GATEWAY { &nodes[1..] } else { &nodes });
            router.set_region_rtt(REMOTE_GATEWAY.get_region(), HOME, RTT_MS * 1000);
            router.set_region_rtt(HOME, REMOTE_GATEWAY.get_region(), RTT_MS * 1000);
            if node != REMOTE_GATEWAY {
                router.set_shard_members(SHARD, &[LEADER]);
            }
            model.routers.insert(node, router);
        }
        model.get_router(LEADER).set_local_group(Now::default(), SHARD, 1, Some(LEADER), vec![LEADER]);
        Self { gateways: nodes[1..].to_vec(), ..model }
    }

    fn get_router(&mut self, node: NodeId) -> &mut Router<Call> {
        self.routers.get_mut(&node).unwrap()
    }

    fn get_now(&self) -> Now {
        Now { monotonic_us: self.time_ms * 1000, ..Now::default() }
    }

    fn submit_request(&mut self, gateway: NodeId, database: DatabaseId, class: RequestClass) {
        self.call_count += 1;
        let (now, call) =
            (self.get_now(), Call { number: self.call_count, database, start_ms: self.time_ms });
        let request = ShardRequest::new(Route { shard: SHARD, database }, &Operation::Describe);
        let request = ShardRequest { class, operation: codec::encode(&call.number), ..request };
        self.get_router(gateway).submit_request(now, call, request, TIMEOUT_MS * 1000);
    }

    fn submit_burst(&mut self, gateway: NodeId, commit_count: usize) {
        (0..commit_count).for_each(|_| self.submit_request(gateway, HOT_DATABASE, RequestClass::Commit));
    }

    /// Offers `rate_per_ms` commits to `database_count` databases, and 100 per second to `NEIGHBOR`. Returns the interval of the run.
    fn run_load(&mut self, duration_ms: u64, rate_per_ms: u64, database_count: u64) -> Range<u64> {
        let interval_ms = self.time_ms..self.time_ms + duration_ms;
        for time_ms in interval_ms.clone() {
            let databases = (0..rate_per_ms)
                .map(|index| HOT_DATABASE.0 + 2 * ((time_ms * rate_per_ms + index) % database_count));
            for database in databases.map(DatabaseId).chain(time_ms.is_multiple_of(10).then_some(NEIGHBOR)) {
                let gateway = self.gateways[self.call_count as usize % self.gateways.len()];
                self.submit_request(gateway, database, RequestClass::Commit);
            }
            self.run_for_ms(1);
        }
        interval_ms
    }

    fn send_message(&mut self, sender: NodeId, receiver: NodeId, message: Bytes) {
        let delay_ms = if sender.get_region() == receiver.get_region() { 0 } else { RTT_MS / 2 };
        self.messages.push((self.time_ms + delay_ms, sender, receiver, message));
    }

    fn send_reply(&mut self, address: ReplyAddress, reply: ShardReply) {
        let grant = Grant::from_commit_latency(self.commit_ms * 1000);
        self.held_addresses.remove(&address);
        self.send_message(LEADER, address.node, encode_reply(address.token, &reply, Some(grant)));
    }

    fn receive_request(&mut self, address: ReplyAddress, request: ShardRequest) {
        if self.loss_count > 0 {
            self.loss_count -= 1;
        } else if self.max_queue_length.is_some_and(|length| self.queue.count_items() >= length) {
            let refusal =
                Unknown::new(UnknownReason::Overloaded, "from the model").mark_shortage(Shortage::Queue);
            self.send_reply(address, ShardReply::from_result(&Err(refusal.into())));
        } else {
            let source = address.node.0.into();
            let limits =
                ItemLimits { cost_us: 20, size_bytes: 0, deadline_us: u64::MAX, holder: None, source };
            self.queue.push_item(0, request.get_flow(), address, limits);
            self.held_addresses.insert(address);
            self.received_numbers.push(codec::decode(&request.operation).unwrap());
        }
    }

    fn perform_output(&mut self, node: NodeId, output: RouterOutput<Call>) {
        match output {
            RouterOutput::Send(peer, message) => self.send_message(node, peer, message.content),
            RouterOutput::Request(address, request) => self.receive_request(address, request),
            RouterOutput::RequestQuery(_, mut addresses) => {
                addresses.retain(|address| !self.held_addresses.contains(address));
                addresses
                    .into_iter()
                    .for_each(|address| self.send_reply(address, ShardReply::NotLeader(Some(node))));
            }
            RouterOutput::Result(call, result) => {
                let failure = (!is_ok_result(&result))
                    .then(|| decode_result(&result).unwrap_err().into_unknown().reason);
                self.completions.push(Completion { call, end_ms: self.time_ms, failure });
            }
            _ => {}
        }
    }

    fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            let (now, time_ms, is_paused) = (self.get_now(), self.time_ms, self.is_paused);
            for _ in (0..self.service_per_ms).filter(|_| !is_paused) {
                let item = self.queue.pop_item(0, |_| true);
                self.replies.extend(item.map(|(address, _)| (time_ms + self.commit_ms, address)));
            }
            while let Some((_, address)) =
                self.replies.pop_front_if(|(due_ms, _)| *due_ms <= time_ms && !is_paused)
            {
                self.send_reply(address, ShardReply::Done(codec::encode::<Result<(), ()>>(&Ok(()))));
            }
            let messages = self
                .messages
                .extract_if(.., |message| message.0 <= time_ms && !(is_paused && message.2 == LEADER));
            for (_, sender, receiver, message) in Vec::from_iter(messages) {
                let Ok(Message::Router(message)) = decode_message(message) else {
                    panic!("expected a router's message")
                };
                self.get_router(receiver).handle_message(now, sender, message);
            }
            let mut outputs = Vec::new();
            for (&node, router) in &mut self.routers {
                router.handle_timeout(now);
                outputs.extend(router.take_outputs().into_iter().map(|output| (node, output)));
            }
            outputs.into_iter().for_each(|(node, output)| self.perform_output(node, output));
            self.time_ms += 1;
        }
    }

    fn iter_completions(&self, interval_ms: Range<u64>) -> impl Iterator<Item = &Completion> {
        self.completions.iter().filter(move |completion| interval_ms.contains(&completion.end_ms))
    }

    fn compute_goodput_percent(&self, interval_ms: Range<u64>) -> u64 {
        let successes =
            self.iter_completions(interval_ms.clone()).filter(|completion| completion.failure.is_none());
        100 * successes.count() as u64 / (CAPACITY_PER_MS * (interval_ms.end - interval_ms.start))
    }

    fn find_max_latency_ms(&self, interval_ms: Range<u64>, database: DatabaseId) -> u64 {
        let completions =
            self.iter_completions(interval_ms).filter(|completion| completion.call.database == database);
        completions.map(|completion| completion.end_ms - completion.call.start_ms).max().unwrap()
    }

    fn find_failure(&self) -> Option<&Completion> {
        self.completions.iter().find(|completion| completion.failure.is_some())
    }

    #[track_caller]
    fn assert_all_succeeded(&self) {
        assert!(self.find_failure().is_none(), "{:?}", self.find_failure());
        assert_eq!(self.completions.len() as u64, self.call_count);
    }
}

#[test]
fn leader_holds_its_rate_times_the_target_delay_whatever_the_number_of_senders() {
    for (sender_count, factor) in [(1, 3), (30, 10), (300, 3)] {
        let mut model = Model::new(sender_count);
        model.run_load(3_000, factor * CAPACITY_PER_MS, 1);
        let start_ms = model.time_ms;
        for _ in 0..20 {
            model.run_load(50, factor * CAPACITY_PER_MS, 1);
            let held_count = model.held_addresses.len() as u64;
            assert!(
                held_count <= 180 * CAPACITY_PER_MS,
                "held_count is {held_count} with {sender_count} senders"
            );
        }
        let goodput_percent = model.compute_goodput_percent(start_ms..model.time_ms);
        assert!(goodput_percent >= 99, "goodput_percent is {goodput_percent} with {sender_count} senders");
        let neighbor_ms = model.find_max_latency_ms(0..model.time_ms, NEIGHBOR);
        assert!(neighbor_ms <= 30, "neighbor_ms is {neighbor_ms} with {sender_count} senders");
    }
}

#[test]
fn connection_bounds_the_sum_of_many_light_databases() {
    let mut model = Model::new(3);
    model.run_load(3_000, 3 * CAPACITY_PER_MS, 5_000);
    let interval_ms = model.run_load(1_000, 3 * CAPACITY_PER_MS, 5_000);
    assert!(model.held_addresses.len() as u64 <= 400 * CAPACITY_PER_MS, "{}", model.held_addresses.len());
    assert!(model.compute_goodput_percent(interval_ms) >= 80);
}

#[test]
fn call_fails_only_near_its_deadline_and_an_overloaded_one_never_reaches_the_leader() {
    for has_remote_gateway in [false, true] {
        let mut model = Model::new(3);
        model.gateways.extend(has_remote_gateway.then_some(REMOTE_GATEWAY));
        let interval_ms = model.run_load(5_000, 3 * CAPACITY_PER_MS, 1);
        model.run_for_ms(TIMEOUT_MS + 100);
        assert!(model.compute_goodput_percent(3_000..interval_ms.end) >= 95);
        let received_numbers = BTreeSet::from_iter(model.received_numbers.iter().copied());
        // Until its first late answer, a remote gateway takes a delay for a loss.
        let copy_count = model.received_numbers.len() - received_numbers.len();
        assert!(copy_count <= 300 * usize::from(has_remote_gateway), "copy_count is {copy_count}");
        let failures =
            Vec::from_iter(model.completions.iter().filter(|completion| completion.failure.is_some()));
        let is_overloaded = |completion: &&&Completion| completion.failure == Some(UnknownReason::Overloaded);
        assert!(failures.iter().filter(is_overloaded).count() * 10 > failures.len() * 9);
        assert!(
            failures
                .iter()
                .filter(is_overloaded)
                .all(|failure| !received_numbers.contains(&failure.call.number))
        );
        for failure in failures {
            assert!(
                failure.call.database == HOT_DATABASE
                    && failure.end_ms >= failure.call.start_ms + TIMEOUT_MS / 2,
                "{failure:?}"
            );
        }
    }
}

#[test]
fn burst_and_pause_below_the_capacity_fail_nothing_and_keep_the_order() {
    let mut model = Model::new(1);
    model.submit_burst(model.gateways[0], 1_500 * CAPACITY_PER_MS as usize);
    model.run_for_ms(1_600);
    model.assert_all_succeeded();
    assert!(model.received_numbers.is_sorted());
    for is_paused in [false, true, false] {
        model.is_paused = is_paused;
        model.run_load(1_200, 2, 1);
    }
    model.run_for_ms(100);
    model.assert_all_succeeded();
}

#[test]
fn timeouts_return_no_credit_until_the_leader_answers() {
    let mut model = Model::new(1);
    model.is_paused = true;
    model.run_load(4 * TIMEOUT_MS, 1, 1);
    assert_eq!(model.completions.last().unwrap().failure, Some(UnknownReason::Unavailable));
    (model.is_paused, model.service_per_ms) = (false, 0);
    model.run_for_ms(1);
    assert_eq!(model.received_numbers.len(), 2 * 256, "each of the two flows has one allowance");
}

#[test]
fn credits_of_lost_requests_return() {
    let mut model = Model::new(1);
    model.loss_count = usize::MAX;
    model.submit_burst(model.gateways[0], 1_000);
    model.run_for_ms(TIMEOUT_MS + 1_500);
    model.loss_count = 0;
    let interval_ms = model.run_load(1_000, CAPACITY_PER_MS, 1);
    assert!(model.compute_goodput_percent(interval_ms) >= 90);
}

#[test]
fn request_is_repeated_only_if_the_leader_does_not_hold_it() {
    for (version, expected_count) in [(ProtocolVersion::V9, 10), (ProtocolVersion::V8, 100)] {
        let mut model = Model::new(1);
        let gateway = model.gateways[0];
        model.get_router(gateway).set_cluster_version(version);
        (model.loss_count, model.service_per_ms) = (10, 0);
        model.submit_burst(gateway, 100);
        model.run_for_ms(1_700);
        model.service_per_ms = CAPACITY_PER_MS;
        model.run_for_ms(100);
        model.assert_all_succeeded();
        assert_eq!(model.get_router(gateway).get_metrics().retransmitted_count, expected_count);
    }
}

#[test]
fn grant_of_a_leader_with_a_slow_log_keeps_its_capacity() {
    let mut model = Model::new(3);
    model.commit_ms = 400;
    model.run_load(6_000, CAPACITY_PER_MS - 1, 1);
    let interval_ms = model.run_load(1_000, CAPACITY_PER_MS - 1, 1);
    assert!(model.find_max_latency_ms(interval_ms, HOT_DATABASE) <= 410);
}

#[test]
fn control_request_waits_for_no_credit_of_a_client() {
    let mut model = Model::new(1);
    model.service_per_ms = 0;
    model.run_load(100, 50, 100);
    assert!(model.received_numbers.len() < 2_000, "the connection's window is not full");
    model.submit_request(model.gateways[0], HOT_DATABASE, RequestClass::Control);
    model.run_for_ms(2);
    assert_eq!(model.received_numbers.last(), Some(&model.call_count));
}

#[test]
fn remote_burst_waits_no_round_trip_for_a_credit() {
    let mut model = Model::new(100);
    model.service_per_ms = 1_000;
    model.submit_burst(REMOTE_GATEWAY, 4_000);
    model.run_for_ms(2 * RTT_MS);
    model.assert_all_succeeded();
}

#[test]
fn backlog_beyond_the_memory_of_the_leader_waits_at_the_sender() {
    let mut model = Model::new(1);
    (model.max_queue_length, model.service_per_ms) = (Some(100), 0);
    model.submit_burst(model.gateways[0], 500);
    model.run_for_ms(500);
    model.service_per_ms = CAPACITY_PER_MS;
    model.run_for_ms(1_000);
    model.assert_all_succeeded();
    let retransmitted_count = model.get_router(model.gateways[0]).get_metrics().retransmitted_count;
    assert!((156..2_000).contains(&retransmitted_count), "retransmitted_count is {retransmitted_count}");
}
