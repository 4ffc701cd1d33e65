//! Overloads, outages and moves, against a model of a gateway with one queue, which is not fair.

use std::collections::VecDeque;
use std::ops::Range;
use std::task::{Poll, Waker};

use kuroshio_grpc::v1::ReplyBatch;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// The calls that the model answers per millisecond.
const CAPACITY: u64 = 10;

struct CallRecord {
    database: Arc<str>,
    start_ms: u64,
    receiver: oneshot::Receiver<Result<StreamReply, Unknown>>,
    attempt_count: u32,
    /// The time at which the call ended, and the reason if it failed.
    end: Option<(u64, Option<UnknownReason>)>,
}

#[derive(Default)]
struct Model {
    clients: Vec<Dispatcher>,
    now_ms: u64,
    round_trip_ms: u64,
    /// The databases with this prefix get no replies, or `refusal_reason`.
    failed_prefix: Option<&'static str>,
    refusal_reason: Option<UnknownReason>,
    /// By tag. The client of a call is its tag modulo the number of clients.
    calls: Vec<CallRecord>,
    queued_tags: VecDeque<u64>,
    held_tags: Vec<u64>,
    /// Each with the time of its arrival.
    replies: VecDeque<(u64, StreamReply)>,
    answered_tags: Vec<u64>,
}

impl Model {
    fn new(client_count: usize, configure: impl Fn(&mut ClientConfig)) -> Self {
        let connect_client = |_| {
            let mut config = ClientConfig::new(["http://127.0.0.1:1"], "token");
            configure(&mut config);
            let mut dispatcher = Dispatcher::new(config);
            dispatcher.handle_connected(0, 0, 0);
            dispatcher
        };
        Self {
            clients: (0..client_count).map(connect_client).collect(),
            round_trip_ms: 10,
            ..Self::default()
        }
    }

    fn start_commits(&mut self, database: &str, call_count: u64) {
        for _ in 0..call_count {
            let (tag, database) = (self.calls.len(), Arc::<str>::from(database));
            let (key, (sender, receiver)) =
                (FlowKey { database: database.clone(), class: RequestClass::Commit }, oneshot::channel());
            let (index, request) = (tag % self.clients.len(), Bytes::copy_from_slice(&tag.to_le_bytes()));
            let result = self.clients[index].start_call(
                self.now_ms,
                tag as u64,
                key,
                request,
                CallOptions::default(),
                sender,
            );
            let end = result.err().map(|refusal| (self.now_ms, Some(refusal.reason)));
            self.calls.push(CallRecord { database, start_ms: self.now_ms, receiver, attempt_count: 0, end });
        }
    }

    /// Calls `offer_load` once per millisecond.
    fn advance_time(&mut self, duration_ms: u64, mut offer_load: impl FnMut(&mut Self)) {
        for _ in 0..duration_ms {
            offer_load(self);
            self.receive_requests();
            for tag in self.queued_tags.drain(..self.queued_tags.len().min(CAPACITY as usize)) {
                self.replies
                    .push_back((self.now_ms + self.round_trip_ms, StreamReply { tag, ..Default::default() }));
            }
            self.now_ms += 1;
            while let Some((_, reply)) = self.replies.pop_front_if(|(time_ms, _)| *time_ms <= self.now_ms) {
                let index = reply.tag as usize % self.clients.len();
                let batch = ReplyBatch { replies: vec![reply], ..ReplyBatch::default() };
                for (_, reply) in self.clients[index].handle_replies(self.now_ms, 0, batch) {
                    self.calls[reply.tag as usize].end = Some((self.now_ms, None));
                    self.answered_tags.push(reply.tag);
                }
            }
            self.clients.iter_mut().for_each(|client| _ = client.handle_timers(self.now_ms));
        }
    }

    fn receive_requests(&mut self) {
        if self.failed_prefix.is_none() {
            self.queued_tags.extend(self.held_tags.drain(..));
        }
        for client in &mut self.clients {
            while let Poll::Ready(Some(batch)) = client.poll_batch(self.now_ms, 0, 0, Waker::noop()) {
                for request in batch.requests {
                    let tag = u64::from_le_bytes(request[..].try_into().unwrap());
                    let call = &mut self.calls[tag as usize];
                    call.attempt_count += 1;
                    let has_failed =
                        self.failed_prefix.is_some_and(|prefix| call.database.starts_with(prefix));
                    match (has_failed, self.refusal_reason) {
                        (false, _) => self.queued_tags.push_back(tag),
                        (true, None) => self.held_tags.push(tag),
                        (true, Some(reason)) => {
                            let reply = StreamReply::new(tag, Err(Unknown::new(reason, "refused").into()));
                            self.replies.push_back((self.now_ms + self.round_trip_ms, reply));
                        }
                    }
                }
            }
        }
    }

    /// Runs until every call has ended. The failures that the model has not seen count as ending at that time.
    fn finish_calls(&mut self) {
        while self.clients.iter().any(|client| !client.calls.is_empty()) {
            self.advance_time(100, |_| {});
        }
        for call in self.calls.iter_mut().filter(|call| call.end.is_none()) {
            call.end = Some((self.now_ms, Some(call.receiver.try_recv().unwrap().unwrap_err().reason)));
        }
        for call in self.calls.iter().filter(|call| call.get_failure() == Some(UnknownReason::Overloaded)) {
            assert!(call.attempt_count == 0 || self.refusal_reason.is_some(), "an overloaded call was sent");
        }
    }

    fn iter_calls(&self, prefix: &str, starts_ms: Range<u64>) -> impl Iterator<Item = &CallRecord> {
        self.calls
            .iter()
            .filter(move |call| call.database.starts_with(prefix) && starts_ms.contains(&call.start_ms))
    }

    /// Requires that the selected calls were answered after one attempt, and within `max_latency_ms`.
    #[track_caller]
    fn assert_answers(&self, prefix: &str, starts_ms: Range<u64>, max_latency_ms: u64) {
        let get_latency_ms = |call: &CallRecord| {
            assert_eq!((call.get_failure(), call.attempt_count), (None, 1), "start_ms is {}", call.start_ms);
            call.end.unwrap().0 - call.start_ms
        };
        let latency_ms = self.iter_calls(prefix, starts_ms).map(get_latency_ms).max().unwrap();
        assert!(
            latency_ms <= max_latency_ms,
            "latency_ms is {latency_ms}, expected at most {max_latency_ms}"
        );
    }
}

impl CallRecord {
    fn get_failure(&self) -> Option<UnknownReason> {
        self.end.unwrap().1
    }
}

const ALL_TIMES: Range<u64> = 0..u64::MAX;

#[test]
fn burst_completes_in_order_at_the_full_capacity_and_hardly_delays_a_neighbor() {
    let mut model = Model::new(1, |_| {});
    model.advance_time(4000, |model| {
        model.start_commits("hot", 2 * CAPACITY);
        model.start_commits("light", u64::from(model.now_ms % 10 == 0));
    });
    model.finish_calls();
    model.assert_answers("hot", ALL_TIMES, 4100);
    model.assert_answers("light", ALL_TIMES, 350);
    assert!(
        model.answered_tags.iter().filter(|&&tag| *model.calls[tag as usize].database == *"hot").is_sorted()
    );
}

#[test]
fn lasting_excess_is_refused_at_once_and_leaves_the_capacity_in_use() {
    // The deadline limits the wait of the first, and `overload_timeout` that of the second.
    for (total_s, overload_s, max_latency_ms) in [(5, 10, 5000), (30, 3, 3700)] {
        let mut model = Model::new(1, |config| {
            config.total_timeout = Duration::from_secs(total_s);
            config.overload_timeout = Duration::from_secs(overload_s);
        });
        model.advance_time(15_000, |model| model.start_commits("hot", 3 * CAPACITY));
        assert!(model.answered_tags.len() as u64 >= 14_900 * CAPACITY);
        model.finish_calls();
        let (answered, failed): (Vec<_>, Vec<_>) =
            model.iter_calls("hot", 8000..15_000).partition(|call| call.get_failure().is_none());
        assert!(answered.iter().all(|call| call.end.unwrap().0 - call.start_ms <= max_latency_ms));
        assert!(failed.iter().all(|call| call.get_failure() == Some(UnknownReason::Overloaded)));
        let immediate_count = failed.iter().filter(|call| call.end.unwrap().0 == call.start_ms).count();
        assert!(immediate_count > failed.len() / 100 * 95, "{immediate_count} of {} at once", failed.len());
    }
}

#[test]
fn light_flows_pass_the_backlog_of_many_flows_and_clients() {
    for client_count in [1, 4] {
        let mut model = Model::new(client_count, |_| {});
        model.advance_time(8000, |model| {
            model.start_commits(&format!("hot-{}", model.now_ms % 200), 2 * CAPACITY);
            model.start_commits(&format!("light-{}", model.now_ms % 1009), u64::from(model.now_ms % 7 == 0));
        });
        assert!(model.answered_tags.len() as u64 >= 7900 * CAPACITY);
        model.finish_calls();
        model.assert_answers("light", ALL_TIMES, 1500);
        model.assert_answers("light", 4000..8000, 700);
    }
}

#[test]
fn flow_below_its_share_does_not_wait_for_a_round() {
    let mut model = Model::new(1, |_| {});
    // A round takes 800 ms, and the light flow sends four calls in every fifth.
    model.advance_time(12_000, |model| {
        (0..2 * CAPACITY)
            .for_each(|index| model.start_commits(&format!("hot-{}", (20 * model.now_ms + index) % 8000), 1));
        model.start_commits("light", 4 * u64::from(model.now_ms % 4000 == 3999));
    });
    model.finish_calls();
    model.assert_answers("light", 7000..12_000, 1000);
}

#[test]
fn outage_fails_no_call_before_its_deadline_and_delays_no_other_region() {
    for (outage_ms, expected_failure) in [(15_000, None), (40_000, Some(UnknownReason::Timeout))] {
        let mut model = Model::new(1, |_| {});
        let offer_load = |model: &mut Model| {
            model.start_commits(&format!("remote-{}", model.now_ms % 100), 4);
            model.start_commits("local", 1);
        };
        model.advance_time(1000, offer_load);
        model.failed_prefix = Some("remote");
        model.advance_time(4000, offer_load);
        assert!(model.held_tags.len() < 5000, "the gateway holds {} calls", model.held_tags.len());
        model.advance_time(outage_ms - 4000, |_| {});
        model.failed_prefix = None;
        model.finish_calls();
        model.assert_answers("local", ALL_TIMES, 100);
        assert!(model.iter_calls("remote", 1000..5000).all(|call| call.get_failure() == expected_failure));
    }
}

#[test]
fn move_to_a_distant_region_leaves_no_lasting_backlog() {
    for (round_trip_ms, max_latency_ms) in [(160, 250), (300, 600)] {
        let mut model = Model::new(1, |_| {});
        model.advance_time(1000, |model| model.start_commits("game", 5));
        model.round_trip_ms = round_trip_ms;
        model.advance_time(14_000, |model| model.start_commits("game", 5));
        model.finish_calls();
        model.assert_answers("game", ALL_TIMES, max_latency_ms);
        model.assert_answers("game", 3000..15_000, round_trip_ms + 10);
    }
}

#[test]
fn refusals_as_overloaded_shrink_the_window_and_delay_no_other_database() {
    let mut model = Model::new(1, |_| {});
    (model.failed_prefix, model.refusal_reason) = (Some("hot"), Some(UnknownReason::Overloaded));
    model.start_commits("hot", 10_000);
    model.advance_time(3000, |model| model.start_commits("light", 1));
    assert_eq!(model.iter_calls("hot", ALL_TIMES).filter(|call| call.attempt_count > 0).count(), 1024);
    model.failed_prefix = None;
    model.finish_calls();
    model.assert_answers("light", ALL_TIMES, 20);
    assert!(model.calls.iter().all(|call| call.get_failure().is_none()));
}

#[test]
fn calls_that_a_quota_refuses_leave_the_window_of_their_flow() {
    let mut model = Model::new(1, |_| {});
    (model.failed_prefix, model.refusal_reason) = (Some("game"), Some(UnknownReason::RateLimited));
    model.start_commits("game", 100);
    model.advance_time(5000, |_| {});
    model.start_commits("game", 1);
    model.advance_time(1, |_| {});
    assert_eq!(model.calls[100].attempt_count, 1);
}

#[test]
fn newest_calls_of_the_longest_queue_yield_to_other_flows_at_the_call_limit() {
    let mut model = Model::new(1, |config| config.max_pending_call_count = 2000);
    model.start_commits("hot", 2001);
    model.start_commits("light", 10);
    model.finish_calls();
    let failed_tags =
        (0..2011).filter(|&tag| model.calls[tag].get_failure() == Some(UnknownReason::Overloaded));
    assert_eq!(Vec::from_iter(failed_tags), Vec::from_iter(1990..2001));
    assert_eq!(model.answered_tags.len(), 2000);
}

#[test]
fn call_with_an_earlier_clock_reading_ends_the_stall_of_its_flow() {
    let mut model = Model::new(1, |_| {});
    model.start_commits("game", 20);
    for now_ms in [1000, 999, 999] {
        model.now_ms = now_ms;
        model.start_commits("game", 1);
    }
    model.finish_calls();
    model.assert_answers("game", ALL_TIMES, 1100);
}

#[test]
fn random_faults_and_cancellations_leak_no_permit() {
    use UnknownReason::*;
    for seed in 0..6 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut model = Model::new(1, |config| {
            config.max_pending_call_count = 6000;
            (config.total_timeout, config.overload_timeout) =
                (Duration::from_secs(4), Duration::from_secs(1));
        });
        for _ in 0..12 {
            model.failed_prefix = [None, Some("game"), Some("game-1")][random.random_range(0..3)];
            model.refusal_reason =
                [None, Some(Unavailable), Some(RateLimited), Some(Overloaded)][random.random_range(0..4)];
            let (call_count, database_count) = (random.random_range(0..20), random.random_range(1..30));
            model.advance_time(random.random_range(1..1500), |model| {
                model.start_commits(&format!("game-{}", random.random_range(0..database_count)), call_count);
                let index = model.calls.len().saturating_sub(random.random_range(1..3000));
                model.calls.get_mut(index).into_iter().for_each(|call| call.receiver.close());
            });
        }
        model.advance_time(4100, |_| {});
        assert!(model.clients[0].calls.is_empty() && model.clients[0].backlog.is_empty(), "seed is {seed}");
    }
}
