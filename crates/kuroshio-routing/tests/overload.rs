//! One router with open-loop callers, in front of a server with one FIFO queue, in virtual time.

use std::collections::VecDeque;
use std::ops::Range;

use kuroshio_admission::{DequeueDecision, FairQueue, ItemLimits};
use kuroshio_proto::*;
use kuroshio_routing::*;

const NODE: NodeId = NodeId::new(RegionId(0), 0);
const CAPACITY_PER_MS: u64 = 10;
const TIMEOUT_US: u64 = 10_000_000;
const HIGH_LOAD_DATABASE: DatabaseId = DatabaseId::FIRST_TENANT;
const LOW_LOAD_DATABASE: DatabaseId = DatabaseId(HIGH_LOAD_DATABASE.0 + 1);

#[derive(Clone, Copy)]
struct Call {
    database: DatabaseId,
    start_ms: u64,
}

struct Completion {
    call: Call,
    end_ms: u64,
    is_refused: bool,
    credit_count: Option<u8>,
}

struct Model {
    router: Router<Call>,
    time_ms: u64,
    shard_count: u64,
    /// The databases over which the commits are spread.
    high_load_database_count: u64,
    /// Whether the light database has another token than the others.
    has_tokens: bool,
    request_count: u64,
    /// The requests that the server takes from its queue in each millisecond.
    service_per_ms: u64,
    /// The time from the end of the queue to the reply.
    latency_ms: u64,
    /// Takes the place of `queue` in the model of a leader.
    fair_queue: Option<FairQueue<Flow, ReplyAddress>>,
    /// The requests that `fair_queue` or `queue_limit` refused.
    leader_refusal_count: u64,
    queue: VecDeque<ReplyAddress>,
    /// The length of `queue` from which requests get this error.
    queue_limit: Option<(usize, Unknown)>,
    replies: VecDeque<(u64, ReplyAddress, DequeueDecision)>,
    completions: Vec<Completion>,
}

fn build_shard(index: u64) -> ShardId {
    ShardId::new(NODE.get_region(), (index + 1).try_into().unwrap())
}

impl Model {
    /// Returns a model that has run for 2 s at half of its capacity.
    fn new(shard_count: u64, latency_ms: u64) -> Self {
        let mut router = Router::new(NODE, RouterConfig::default(), 0);
        router.set_region(NODE.get_region(), &[NODE]);
        for index in 0..shard_count {
            router.set_local_group(Now::default(), build_shard(index), 1, Some(NODE), vec![NODE]);
        }
        let mut model = Self {
            router,
            time_ms: 0,
            shard_count,
            high_load_database_count: 1,
            has_tokens: false,
            request_count: 0,
            service_per_ms: CAPACITY_PER_MS,
            latency_ms,
            fair_queue: None,
            leader_refusal_count: 0,
            queue: VecDeque::new(),
            queue_limit: None,
            replies: VecDeque::new(),
            completions: Vec::new(),
        };
        let interval_ms = model.run_load(2000, CAPACITY_PER_MS / 2);
        model.assert_unlimited(&interval_ms);
        model
    }

    fn get_now(&self) -> Now {
        Now { monotonic_us: self.time_ms * 1000, ..Now::default() }
    }

    fn submit_operation(&mut self, database: DatabaseId, operation: &Operation) {
        self.request_count += 1;
        let route = Route { shard: build_shard(self.request_count % self.shard_count), database };
        let call = Call { database, start_ms: self.time_ms };
        let secret = SecretId((database == LOW_LOAD_DATABASE).into());
        let authentication = self.has_tokens.then_some(Authentication { secret, sequence: 1 });
        let request = ShardRequest { authentication, ..ShardRequest::new(route, operation) };
        self.router.submit_request(self.get_now(), call, request, TIMEOUT_US);
    }

    /// Offers `rate_per_ms` commits of the heavy database, and 100 reads per second of the light one. Returns the
    /// interval of the run.
    fn run_load(&mut self, duration_ms: u64, rate_per_ms: u64) -> Range<u64> {
        let commit = Operation::new_commit("id".parse().unwrap(), Bundle::default());
        let interval_ms = self.time_ms..self.time_ms + duration_ms;
        while self.time_ms < interval_ms.end {
            for _ in 0..rate_per_ms {
                let index = self.request_count % self.high_load_database_count;
                self.submit_operation(DatabaseId(HIGH_LOAD_DATABASE.0 + 2 * index), &commit);
            }
            if self.time_ms.is_multiple_of(10) {
                self.submit_operation(LOW_LOAD_DATABASE, &Operation::Read(ReadRequest::default()));
            }
            self.advance_server();
        }
        interval_ms
    }

    /// Keeps `caller_count` requests pending.
    fn run_callers(&mut self, duration_ms: u64, caller_count: u64) {
        for _ in 0..duration_ms {
            self.run_load(1, caller_count.saturating_sub(self.router.get_metrics().pending_count));
        }
    }

    fn advance_server(&mut self) {
        let mut served_count = 0;
        while served_count < self.service_per_ms
            && let Some((address, decision)) = match &mut self.fair_queue {
                Some(queue) => queue.pop_item(self.time_ms * 1000, |_| true),
                None => self.queue.pop_front().map(|address| (address, DequeueDecision::Serve)),
            }
        {
            served_count += u64::from(decision == DequeueDecision::Serve);
            self.leader_refusal_count += u64::from(decision != DequeueDecision::Serve);
            self.replies.push_back((self.time_ms + self.latency_ms, address, decision));
        }
        while let Some((_, address, decision)) =
            self.replies.pop_front_if(|(due_ms, ..)| *due_ms <= self.time_ms)
        {
            let result = match decision {
                DequeueDecision::Serve => Ok(()),
                _ => Err(RequestError::from(Unknown::new(UnknownReason::Overloaded, "from the model"))),
            };
            let reply = ShardReply::Done(codec::encode(&result));
            self.router.handle_local_reply(self.get_now(), address.token, reply);
        }
        self.router.handle_timeout(self.get_now());
        for output in self.router.take_outputs() {
            match output {
                RouterOutput::Request(address, request) => match &mut self.fair_queue {
                    Some(queue) => {
                        let limits = ItemLimits {
                            cost_us: 100,
                            size_bytes: 0,
                            deadline_us: u64::MAX,
                            is_refusable: true,
                            holder: request.get_holder(),
                            source: 0,
                        };
                        queue.push_item(self.time_ms * 1000, request.get_flow(), address, limits);
                    }
                    None => match &self.queue_limit {
                        Some((max_length, refusal)) if self.queue.len() >= *max_length => {
                            self.leader_refusal_count += 1;
                            let reply = ShardReply::from_result(&Err(refusal.clone().into()));
                            self.router.handle_local_reply(self.get_now(), address.token, reply);
                        }
                        _ => self.queue.push_back(address),
                    },
                },
                RouterOutput::LeaderQuery(_) => {}
                RouterOutput::Result(call, result, credit_count) => {
                    let is_refused = !is_ok_result(&result);
                    assert!(
                        !is_refused
                            || matches!(decode_result(&result), Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Overloaded),
                        "the result is {:?}, expected an answer or Overloaded",
                        decode_result(&result)
                    );
                    assert!(!is_refused || credit_count == Some(0), "credit_count is {credit_count:?}");
                    self.completions.push(Completion {
                        call,
                        end_ms: self.time_ms,
                        is_refused,
                        credit_count,
                    });
                }
                _ => panic!("a single node sends no message"),
            }
        }
        self.time_ms += 1;
    }

    fn iter_completions(&self, interval_ms: &Range<u64>) -> impl Iterator<Item = &Completion> {
        self.completions.iter().filter(|completion| interval_ms.contains(&completion.end_ms))
    }

    #[track_caller]
    fn assert_unlimited(&self, interval_ms: &Range<u64>) {
        let limited = self.iter_completions(interval_ms).find(|completion| completion.credit_count.is_some());
        assert_eq!(
            limited.map(|completion| completion.end_ms),
            None,
            "a result in {interval_ms:?} has a credit_count"
        );
    }

    fn count_refusals(&self, interval_ms: &Range<u64>) -> usize {
        self.iter_completions(interval_ms).filter(|completion| completion.is_refused).count()
    }

    fn compute_goodput_percent(&self, interval_ms: &Range<u64>) -> u64 {
        let answer_count =
            self.iter_completions(interval_ms).filter(|completion| !completion.is_refused).count();
        100 * answer_count as u64 / (CAPACITY_PER_MS * (interval_ms.end - interval_ms.start))
    }

    fn find_max_delay_ms(&self, interval_ms: &Range<u64>) -> u64 {
        let latencies_ms =
            self.iter_completions(interval_ms).map(|completion| completion.end_ms - completion.call.start_ms);
        latencies_ms.max().unwrap() - self.latency_ms
    }
}

#[test]
fn overload_keeps_the_goodput_and_a_short_queue_and_ends_without_a_backlog() {
    // With 2,000 shards, no shard has more than a few requests in flight.
    for (shard_count, latency_ms) in [(1, 10), (1, 300), (2000, 10), (2000, 300)] {
        let mut model = Model::new(shard_count, latency_ms);
        model.run_load(4000, 2 * CAPACITY_PER_MS);
        let overload_ms = model.run_load(20_000, 2 * CAPACITY_PER_MS);
        model.run_load(500, CAPACITY_PER_MS / 2);
        let recovered_ms = model.run_load(5000, CAPACITY_PER_MS * 9 / 10);
        let goodput_percent = model.compute_goodput_percent(&overload_ms);
        let delay_ms = model.find_max_delay_ms(&overload_ms);
        assert!(
            goodput_percent >= 95 && delay_ms < 200,
            "goodput_percent {goodput_percent}, delay_ms {delay_ms} with shard_count {shard_count}, latency_ms {latency_ms}"
        );
        assert_eq!(model.count_refusals(&(recovered_ms.start + 1000..recovered_ms.end)), 0);
    }
}

#[test]
fn region_window_bounds_the_sum_of_many_light_databases() {
    for latency_ms in [10, 300] {
        let mut model = Model { high_load_database_count: 10_000, ..Model::new(1, latency_ms) };
        model.run_load(4000, 2 * CAPACITY_PER_MS);
        let overload_ms = model.run_load(4000, 2 * CAPACITY_PER_MS);
        let (delay_ms, goodput_percent) =
            (model.find_max_delay_ms(&overload_ms), model.compute_goodput_percent(&overload_ms));
        assert!(
            goodput_percent >= 95 && delay_ms < 200,
            "goodput_percent {goodput_percent}, delay_ms {delay_ms} with latency_ms {latency_ms}"
        );
    }
}

#[test]
fn overload_of_one_token_refuses_no_other_token() {
    for high_load_database_count in [1, 10_000] {
        for (latency_ms, has_fair_leader) in [(10, false), (300, false), (10, true), (300, true)] {
            let fair_queue = has_fair_leader.then(FairQueue::default);
            let mut model =
                Model { high_load_database_count, has_tokens: true, fair_queue, ..Model::new(1, latency_ms) };
            let overload_ms = model.run_load(8000, 2 * CAPACITY_PER_MS);
            let refusals = model.iter_completions(&overload_ms).filter(|completion| completion.is_refused);
            let (light, heavy): (Vec<_>, Vec<_>) =
                refusals.partition(|completion| completion.call.database == LOW_LOAD_DATABASE);
            assert_eq!(
                (light.len(), heavy.is_empty()),
                (0, false),
                "{high_load_database_count} databases, latency_ms {latency_ms}, has_fair_leader {has_fair_leader}"
            );
        }
    }
}

#[test]
fn credits_shorten_a_queue_in_a_socket_without_a_refusal() {
    let mut model = Model::new(1, 10);
    while model.completions.last().unwrap().credit_count.is_none() {
        assert!(model.run_load(1, 3 * CAPACITY_PER_MS).end < 2200, "no answer named credits");
    }
    for _ in 0..3000 {
        let latest =
            model.completions.iter().rev().take_while(|completion| completion.end_ms + 1 == model.time_ms);
        let credit_count = latest.map(|completion| completion.credit_count.map_or(0, u64::from)).sum();
        model.run_load(1, credit_count);
    }
    let interval_ms = 2700..model.time_ms;
    let (delay_ms, goodput_percent) =
        (model.find_max_delay_ms(&interval_ms), model.compute_goodput_percent(&interval_ms));
    assert!(goodput_percent >= 95 && delay_ms < 50, "goodput_percent {goodput_percent}, delay_ms {delay_ms}");
    assert_eq!(model.count_refusals(&(0..model.time_ms)), 0);
}

#[test]
fn low_load_database_and_other_operations_pass_the_window_of_a_high_load_database() {
    let mut model = Model::new(1, 10);
    model.run_load(2000, 2 * CAPACITY_PER_MS);
    let start_ms = model.time_ms;
    for _ in 0..100 {
        model.run_load(50, 2 * CAPACITY_PER_MS);
        (0..100).for_each(|_| model.submit_operation(LOW_LOAD_DATABASE, &Operation::Describe));
    }
    let interval_ms = start_ms..model.time_ms;
    let mut refusals =
        model.iter_completions(&interval_ms).filter(|completion| completion.is_refused).peekable();
    assert!(refusals.peek().is_some());
    assert!(refusals.all(|completion| completion.call.database == HIGH_LOAD_DATABASE));
}

#[test]
fn credits_keep_the_excess_of_a_refused_database_from_its_leader() {
    for latency_ms in [10, 300] {
        let mut model = Model::new(1, latency_ms);
        model.advance_server();
        model.fair_queue = Some(FairQueue::default());
        let overload_start_ms = model.run_load(2000, 3 * CAPACITY_PER_MS);
        model.leader_refusal_count = 0;
        let overload_ms = model.run_load(5000, 3 * CAPACITY_PER_MS);
        let (delay_ms, goodput_percent) =
            (model.find_max_delay_ms(&overload_ms), model.compute_goodput_percent(&overload_ms));
        let refusal_percent = 100 * model.leader_refusal_count / (5000 * CAPACITY_PER_MS);
        assert!(
            delay_ms < 40 && goodput_percent >= 95 && refusal_percent <= 5,
            "delay_ms {delay_ms}, goodput_percent {goodput_percent}, refusal_percent {refusal_percent} with latency_ms {latency_ms}"
        );
        let delay_ms = model.find_max_delay_ms(&overload_start_ms);
        assert!(delay_ms < 500, "delay_ms {delay_ms} at the start, with latency_ms {latency_ms}");
        model.run_load(500, CAPACITY_PER_MS / 2);
        let recovered_ms = model.run_load(2000, CAPACITY_PER_MS * 9 / 10);
        assert_eq!(model.count_refusals(&recovered_ms), 0);
        model.assert_unlimited(&(overload_ms.end + 2000 + latency_ms..recovered_ms.end));
        let mut refusals = model.completions.iter().filter(|completion| completion.is_refused);
        assert!(refusals.all(|completion| completion.call.database == HIGH_LOAD_DATABASE));
    }
}

#[test]
fn limit_ends_although_no_request_follows_the_overload() {
    let mut model = Model::new(1, 10);
    let overload_ms = model.run_load(4000, 2 * CAPACITY_PER_MS);
    (0..3000).for_each(|_| model.advance_server());
    let burst_ms = model.run_load(10, 30 * CAPACITY_PER_MS);
    assert!(model.count_refusals(&overload_ms) > 0);
    assert_eq!(model.count_refusals(&burst_ms), 0);
}

#[test]
fn stalls_below_the_capacity_cause_no_refusal() {
    for (stall_ms, latency_ms) in [(100, 10), (100, 300), (450, 10), (450, 300), (900, 10)] {
        let mut model = Model::new(1, latency_ms);
        for offset_ms in [0, 30, 60] {
            model.run_load(8000 + offset_ms, 8);
            model.service_per_ms = 0;
            model.run_load(stall_ms, 8);
            model.service_per_ms = CAPACITY_PER_MS;
        }
        let end_ms = model.run_load(8000, 8).end;
        assert_eq!(model.count_refusals(&(0..end_ms)), 0, "stall_ms {stall_ms}, latency_ms {latency_ms}");
    }
}

#[test]
fn delay_that_rises_and_then_stays_below_400_ms_causes_no_refusal() {
    let mut model = Model::new(1, 10);
    for latency_ms in (60..=360).step_by(50) {
        model.latency_ms = latency_ms;
        model.run_load(200, 8);
    }
    let end_ms = model.run_load(5000, 8).end;
    assert_eq!(model.count_refusals(&(0..end_ms)), 0);
}

/// Raises the latency of `model` to `peak_ms` within 200 ms, and restores it after 700 ms more, at a third of the capacity.
fn run_latency_peak(model: &mut Model, peak_ms: u64) {
    for step_index in 1..=20 {
        model.latency_ms = 10 + peak_ms * step_index / 20;
        model.run_load(10, 3);
    }
    model.run_load(700, 3);
    model.latency_ms = 10;
    model.run_load(500, 3);
}

#[test]
fn variable_delay_that_is_no_queue_starts_no_limit() {
    let mut model = Model::new(1, 10);
    [40, 90, 200, 60, 200, 200].into_iter().for_each(|peak_ms| run_latency_peak(&mut model, peak_ms));
    model.assert_unlimited(&(0..model.time_ms));
}

#[test]
fn overload_after_a_variable_delay_is_refused_and_its_queue_shrinks() {
    let mut model = Model::new(1, 10);
    [40, 90, 200].into_iter().for_each(|peak_ms| run_latency_peak(&mut model, peak_ms));
    let overload_start_ms = model.run_load(1500, 2 * CAPACITY_PER_MS);
    assert!(model.count_refusals(&overload_start_ms) > 0);
    for (duration_ms, max_delay_ms) in [(1000, 250), (20_000, 100)] {
        model.run_load(duration_ms, 2 * CAPACITY_PER_MS);
        let interval_ms = model.run_load(2000, 2 * CAPACITY_PER_MS);
        let (delay_ms, goodput_percent) =
            (model.find_max_delay_ms(&interval_ms), model.compute_goodput_percent(&interval_ms));
        assert!(
            goodput_percent >= 95 && delay_ms < max_delay_ms,
            "goodput_percent {goodput_percent}, delay_ms {delay_ms} after duration_ms {duration_ms}"
        );
    }
}

#[test]
fn variable_delay_does_not_postpone_the_limit_of_many_requests() {
    let mut model = Model::new(1, 10);
    [40, 90, 200].into_iter().for_each(|peak_ms| run_latency_peak(&mut model, peak_ms));
    model.service_per_ms = 5 * CAPACITY_PER_MS;
    let interval_ms = model.run_load(200, 15 * CAPACITY_PER_MS);
    assert!(model.iter_completions(&interval_ms).any(|completion| completion.credit_count.is_some()));
}

#[test]
fn longer_path_causes_no_refusal() {
    let mut model = Model::new(1, 10);
    model.latency_ms = 300;
    let interval_ms = model.run_load(10_000, 8);
    assert_eq!(model.count_refusals(&interval_ms), 0);
}

#[test]
fn limit_ends_if_the_delay_is_no_queue() {
    let mut model = Model::new(1, 10);
    for latency_ms in (100..=550).step_by(50) {
        model.latency_ms = latency_ms;
        model.run_load(200, 8);
    }
    let limited_ms = model.run_load(4000, 8);
    let later_ms = model.run_load(5000, 8);
    assert!(model.count_refusals(&limited_ms) > 0);
    assert_eq!(model.count_refusals(&later_ms), 0);
}

#[test]
fn lost_requests_do_not_block_the_window() {
    let mut model = Model::new(1, 300);
    model.run_load(4000, 2 * CAPACITY_PER_MS);
    model.queue.clear();
    model.replies.clear();
    model.run_load(3000, 2 * CAPACITY_PER_MS);
    let interval_ms = model.run_load(2000, 2 * CAPACITY_PER_MS);
    let goodput_percent = model.compute_goodput_percent(&interval_ms);
    assert!(goodput_percent >= 90, "goodput_percent is {goodput_percent}");
}

#[test]
fn callers_with_a_fixed_concurrency_are_not_refused_while_their_window_shrinks() {
    for (caller_count, has_fair_queue) in [(1500, false), (4000, false), (1500, true), (4000, true)] {
        let mut model = Model::new(1, 10);
        model.advance_server();
        model.fair_queue = has_fair_queue.then(FairQueue::default);
        model.run_callers(10_000, caller_count);
        assert!(model.completions.iter().any(|completion| completion.credit_count.is_some()));
        assert_eq!(model.count_refusals(&(0..model.time_ms)), 0, "caller_count is {caller_count}");
    }
}

#[test]
fn refusal_during_a_stall_starts_no_overload() {
    let mut model = Model::new(1, 10);
    model.service_per_ms = 0;
    model.run_load(400, 5);
    let address = model.queue.pop_back().unwrap();
    model.replies.push_back((model.time_ms, address, DequeueDecision::Refuse));
    model.run_load(400, 5);
    model.service_per_ms = CAPACITY_PER_MS;
    let end_ms = model.run_load(5000, 5).end;
    assert_eq!(model.count_refusals(&(0..end_ms)), 0);
}

#[test]
fn start_of_an_overload_is_short_and_later_refusals_are_immediate() {
    for latency_ms in [10, 150, 300] {
        let mut model = Model::new(1, latency_ms);
        model.advance_server();
        model.fair_queue = Some(FairQueue::default());
        let interval_ms = model.run_load(4000, 3 * CAPACITY_PER_MS);
        let find_first_ms = |predicate: fn(&&Completion) -> bool| {
            model.iter_completions(&interval_ms).find(predicate).unwrap().end_ms
                - interval_ms.start
                - latency_ms
        };
        let credit_ms = find_first_ms(|completion| completion.credit_count.is_some());
        let refusal_ms = find_first_ms(|completion| completion.is_refused);
        let later_ms = interval_ms.start + 2000..interval_ms.end;
        let refusals = model.iter_completions(&later_ms).filter(|completion| completion.is_refused);
        let wait_ms = refusals.map(|refusal| refusal.end_ms - refusal.call.start_ms).max().unwrap();
        let max_credit_ms = if latency_ms == 10 { 150 } else { 500 };
        assert!(
            credit_ms <= max_credit_ms && refusal_ms < 650 && wait_ms < latency_ms + 40,
            "credit_ms {credit_ms}, refusal_ms {refusal_ms}, wait_ms {wait_ms} with latency_ms {latency_ms}"
        );
    }
}

fn build_queue_limit(max_length: usize, reason: UnknownReason) -> Option<(usize, Unknown)> {
    Some((max_length, Unknown::new(reason, "from the model").mark_shortage(Shortage::Queue)))
}

#[test]
fn backlog_beyond_the_memory_of_the_leader_waits_at_the_gateway() {
    // A new leader answers `Unavailable`. With a `max_length` of 0, other gateways have filled its queue.
    for reason in [UnknownReason::Unavailable, UnknownReason::Overloaded] {
        for (high_load_database_count, max_length) in [(1, 1000), (1, 0), (1000, 1000)] {
            let queue_limit = build_queue_limit(max_length, reason);
            let mut model =
                Model { high_load_database_count, queue_limit, service_per_ms: 0, ..Model::new(1, 10) };
            model.run_load(3000, 3);
            (model.service_per_ms, model.queue_limit) =
                (CAPACITY_PER_MS, build_queue_limit(1000, UnknownReason::Overloaded));
            model.run_load(5000, 3);
            model.run_load(1, 500 * CAPACITY_PER_MS);
            (0..3000).for_each(|_| model.advance_server());
            let end_ms = model.time_ms;
            let counts = (model.count_refusals(&(0..end_ms)), model.router.get_metrics().pending_count);
            assert!(
                counts == (0, 0) && (1..100_000).contains(&model.leader_refusal_count),
                "counts {counts:?}, leader_refusal_count {} with {reason:?}, high_load_database_count {high_load_database_count}, max_length {max_length}",
                model.leader_refusal_count
            );
        }
    }
}

#[test]
fn overload_that_fills_the_memory_of_the_leader_is_refused() {
    for high_load_database_count in [1, 1000] {
        let queue_limit = build_queue_limit(200, UnknownReason::Overloaded);
        let mut model = Model { high_load_database_count, queue_limit, ..Model::new(1, 10) };
        let overload_start_ms = model.run_load(1000, 3 * CAPACITY_PER_MS);
        let overload_ms = model.run_load(2000, 3 * CAPACITY_PER_MS);
        model.completions.retain(|completion| completion.call.database != LOW_LOAD_DATABASE);
        let (delay_ms, goodput_percent) =
            (model.find_max_delay_ms(&overload_ms), model.compute_goodput_percent(&overload_ms));
        assert!(
            model.count_refusals(&overload_start_ms) > 0 && goodput_percent >= 95 && delay_ms < 500,
            "goodput_percent {goodput_percent}, delay_ms {delay_ms} with high_load_database_count {high_load_database_count}"
        );
    }
}

#[test]
fn refusal_for_a_lack_of_buffers_names_no_credits_during_a_stall() {
    for (shortage, expected_count) in [(Some(Shortage::Buffers), None), (None, Some(0))] {
        let mut model = Model::new(1, 10);
        model.run_load(501, 0);
        model.service_per_ms = 0;
        model.run_load(1, 1);
        let refusal = Unknown { shortage, ..Unknown::new(UnknownReason::Overloaded, "from the test") };
        let reply = ShardReply::from_result(&Err(refusal.into()));
        model.router.handle_local_reply(model.get_now(), model.queue.back().unwrap().token, reply);
        let [RouterOutput::Result(_, _, credit_count)] = model.router.take_outputs()[..] else {
            panic!("expected one result")
        };
        assert_eq!(credit_count, expected_count);
    }
}

#[test]
fn refusal_of_a_retransmitted_commit_becomes_unavailable() {
    let commit = Operation::new_commit("id".parse().unwrap(), Bundle::default());
    for (operation, send_count, expected_reason) in [
        (&commit, 1, UnknownReason::Overloaded),
        (&commit, 2, UnknownReason::Unavailable),
        (&Operation::Read(ReadRequest::default()), 2, UnknownReason::Overloaded),
    ] {
        let mut model = Model::new(1, 10);
        (0..100).for_each(|_| model.advance_server());
        model.service_per_ms = 0;
        model.submit_operation(HIGH_LOAD_DATABASE, operation);
        while model.queue.len() < send_count {
            model.advance_server();
        }
        let refusal = Unknown::new(UnknownReason::Overloaded, "from the test");
        let reply = ShardReply::from_result(&Err(refusal.into()));
        model.router.handle_local_reply(model.get_now(), model.queue[0].token, reply);
        let [RouterOutput::Result(_, result, _)] = &model.router.take_outputs()[..] else {
            panic!("expected one result")
        };
        let Err(RequestError::Unknown(cause)) = decode_result(result) else { panic!("expected Unknown") };
        assert_eq!(cause.reason, expected_reason, "send_count is {send_count}");
    }
}

#[test]
fn stall_ends_an_overload() {
    let mut model = Model::new(1, 10);
    let overload_ms = model.run_load(2000, 2 * CAPACITY_PER_MS);
    model.service_per_ms = 0;
    model.run_load(400, 5);
    let stall_ms = model.run_load(2000, 5);
    assert!(model.count_refusals(&overload_ms) > 0);
    assert_eq!(model.count_refusals(&stall_ms), 0);
}

#[test]
fn stall_ends_an_overload_that_follows_an_earlier_stall() {
    let mut model = Model::new(1, 10);
    for stall_index in 0..3 {
        model.service_per_ms = 10 * CAPACITY_PER_MS;
        model.run_load(500, 1);
        model.service_per_ms = CAPACITY_PER_MS;
        let overload_ms = model.run_load(2000, 3 * CAPACITY_PER_MS);
        model.service_per_ms = 0;
        model.run_load(400, 1);
        let stall_ms = model.run_load(4000, 1);
        assert!(model.count_refusals(&overload_ms) > 0, "stall_index is {stall_index}");
        assert_eq!(model.count_refusals(&stall_ms), 0, "stall_index is {stall_index}");
    }
}

/// Returns the refusals of `caller_count` callers that start evenly within `start_ms`.
fn count_refusals_of_gradual_start(caller_count: u64, start_ms: u64) -> usize {
    let mut model = Model::new(1, 10);
    model.advance_server();
    model.fair_queue = Some(FairQueue::default());
    (1..=start_ms).for_each(|time_ms| model.run_callers(1, caller_count * time_ms / start_ms));
    model.run_callers(300, caller_count);
    model.count_refusals(&(0..model.time_ms))
}

#[test]
fn callers_that_start_gradually_are_not_refused_while_their_waits_are_short() {
    let refusal_counts = [500, 700, 1000, 2000]
        .map(|start_ms| count_refusals_of_gradual_start(200 * CAPACITY_PER_MS, start_ms));
    assert_eq!(refusal_counts, [0; 4]);
}

/// An open bug: see `journal/bugs/open/gradual-start-refused.md`.
#[test]
#[should_panic(expected = "bounded callers were refused")]
fn callers_that_start_gradually_are_not_refused_despite_long_waits() {
    assert_eq!(
        count_refusals_of_gradual_start(1000 * CAPACITY_PER_MS, 700),
        0,
        "bounded callers were refused"
    );
}

#[test]
fn limit_ends_soon_if_a_stall_leaves_a_longer_path() {
    let mut model = Model::new(1, 10);
    model.run_callers(2000, 2000);
    model.service_per_ms = 0;
    model.run_callers(8000, 2000);
    let address = model.queue.pop_front().unwrap();
    model.replies.push_back((model.time_ms, address, DequeueDecision::Refuse));
    (model.service_per_ms, model.latency_ms) = (CAPACITY_PER_MS, 60);
    model.run_callers(4000, 2000);
    let start_ms = model.time_ms;
    model.run_callers(2000, 2000);
    let goodput_percent = model.compute_goodput_percent(&(start_ms..model.time_ms));
    assert!(goodput_percent >= 90, "goodput_percent is {goodput_percent}");
}

#[test]
fn refused_request_keeps_its_position_in_a_constant_backlog() {
    let mut model = Model::new(1, 10);
    model.run_callers(12_000, 20_000);
    let (start_ms, token) = (model.time_ms, model.queue.back().unwrap().token);
    for refusal_count in 0..20 {
        while !model.queue.iter().any(|address| address.token == token) {
            model.run_callers(1, 20_000);
            assert!(model.time_ms < start_ms + 1000, "refusal_count is {refusal_count}");
        }
        let index = model.queue.iter().position(|address| address.token == token).unwrap();
        let address = model.queue.remove(index).unwrap();
        model.replies.push_front((model.time_ms, address, DequeueDecision::Refuse));
    }
    model.run_callers(1000, 20_000);
    assert_eq!(model.count_refusals(&(0..model.time_ms)), 0);
}

#[test]
fn backlog_does_not_keep_a_limit_on_a_longer_path() {
    for (caller_count, latency_ms) in [(2000, 45), (2000, 80), (5000, 60), (5000, 120), (20_000, 120)] {
        let mut model = Model::new(1, 10);
        model.run_callers(8000, caller_count);
        model.latency_ms = latency_ms;
        model.run_callers(4000, caller_count);
        let start_ms = model.time_ms;
        model.run_callers(2000, caller_count);
        let goodput_percent = model.compute_goodput_percent(&(start_ms..model.time_ms));
        assert!(
            goodput_percent >= 85,
            "goodput_percent is {goodput_percent} with caller_count {caller_count}, latency_ms {latency_ms}"
        );
    }
}

#[test]
fn low_load_database_waits_for_the_region_window_that_a_high_load_database_fills() {
    let mut model = Model::new(1, 300);
    // The results arrive in batches, like those behind a slow link, so the window has no credit for most of the time.
    let commit = Operation::new_commit("id".parse().unwrap(), Bundle::default());
    for time_ms in 0..20_000 {
        model.service_per_ms = if time_ms % 100 == 0 { 100 } else { 0 };
        (0..2).for_each(|_| model.submit_operation(HIGH_LOAD_DATABASE, &commit));
        if time_ms % 110 == 0 {
            model.submit_operation(LOW_LOAD_DATABASE, &commit);
        }
        model.advance_server();
    }
    let count_refusals = |database| {
        let completions = model.completions.iter().filter(|completion| completion.call.database == database);
        completions.filter(|completion| completion.is_refused).count()
    };
    assert!(count_refusals(HIGH_LOAD_DATABASE) > 10_000);
    assert_eq!(count_refusals(LOW_LOAD_DATABASE), 0);
}

#[test]
fn growth_before_the_limit_counts_toward_an_overload() {
    let mut model = Model::new(1, 10);
    let interval_ms = model.run_load(1000, 5 * CAPACITY_PER_MS);
    let refusal = model.iter_completions(&interval_ms).find(|completion| completion.is_refused).unwrap();
    let refusal_ms = refusal.end_ms - interval_ms.start;
    assert!(refusal_ms < 550, "refusal_ms is {refusal_ms}");
}
