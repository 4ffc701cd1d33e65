//! Bulk calls on slow links, and polls on a gateway that cannot reach their shard.

use std::ops::Range;
use std::task::Waker;

use kuroshio_grpc::v1::ReplyBatch;

use super::*;
use crate::ranking::HedgeScope;

const BULK_OPTIONS: CallOptions = CallOptions { wait_ms: 0, is_bulk: true, deadline: Deadline::FromNow };

struct Fixture {
    dispatcher: Dispatcher,
    receivers: Vec<oneshot::Receiver<Result<StreamReply, Unknown>>>,
    /// The gateway of each attempt.
    attempt_indexes: Vec<usize>,
}

impl Fixture {
    fn new() -> Self {
        let mut dispatcher = Dispatcher::new(ClientConfig::new(["http://127.0.0.1:1"; 3], "token"));
        (0..3).for_each(|index| dispatcher.handle_connected(0, index, 0));
        Self { dispatcher, receivers: Vec::new(), attempt_indexes: Vec::new() }
    }

    fn start_call(&mut self, now_ms: u64, class: RequestClass, options: CallOptions) {
        let ((sender, receiver), tag) = (oneshot::channel(), self.receivers.len() as u64);
        let key = FlowKey { database: "game".into(), class };
        self.dispatcher.start_call(now_ms, tag, key, Bytes::new(), options, sender).unwrap();
        self.receivers.push(receiver);
    }

    /// Calls `receive_input` every 100 ms for each gateway that has got an attempt.
    fn advance_time(&mut self, times_ms: Range<u64>, receive_input: fn(&mut Dispatcher, u64, usize)) {
        for now_ms in times_ms.step_by(100) {
            self.attempt_indexes.iter().for_each(|&index| receive_input(&mut self.dispatcher, now_ms, index));
            self.dispatcher.handle_timers(now_ms);
            let has_batch =
                |&index: &usize| self.dispatcher.poll_batch(now_ms, index, 0, Waker::noop()).is_ready();
            self.attempt_indexes.extend((0..3).filter(has_batch));
        }
    }
}

fn receive_reply_part(dispatcher: &mut Dispatcher, now_ms: u64, index: usize) {
    dispatcher.record_input(now_ms, index, 1400);
}

fn receive_upload_report(dispatcher: &mut Dispatcher, now_ms: u64, index: usize) {
    dispatcher.handle_replies(now_ms, index, ReplyBatch { upload_ms: 100, ..ReplyBatch::default() });
}

fn receive_heartbeat(dispatcher: &mut Dispatcher, now_ms: u64, index: usize) {
    dispatcher.record_input(now_ms, index, 40);
    dispatcher.handle_replies(now_ms, index, ReplyBatch::default());
}

fn receive_unready_heartbeat(dispatcher: &mut Dispatcher, now_ms: u64, index: usize) {
    dispatcher.handle_replies(now_ms, index, ReplyBatch { is_unready: true, ..ReplyBatch::default() });
}

#[test]
fn attempt_timeout_copies_a_call_only_from_a_gateway_that_is_not_ready() {
    for options in [CallOptions::default(), BULK_OPTIONS] {
        let mut fixture = Fixture::new();
        fixture.start_call(0, RequestClass::Commit, options);
        fixture.advance_time(0..9000, receive_heartbeat);
        assert_eq!(fixture.attempt_indexes.len(), 1);
        fixture.dispatcher.record_check(fixture.attempt_indexes[0], true);
        fixture.advance_time(9000..20_000, receive_heartbeat);
        assert_eq!(fixture.attempt_indexes.len(), 2);
    }
}

#[test]
fn transfer_is_copied_only_after_two_thirds_of_the_total_timeout() {
    for receive_input in [receive_reply_part, receive_upload_report] {
        let mut fixture = Fixture::new();
        fixture.start_call(0, RequestClass::Read, BULK_OPTIONS);
        fixture.advance_time(0..19_000, receive_input);
        assert_eq!(fixture.attempt_indexes.len(), 1);
        fixture.advance_time(19_000..31_000, receive_input);
        assert_eq!((fixture.attempt_indexes.len(), fixture.dispatcher.calls.len()), (2, 0));
    }
}

#[test]
fn page_of_a_stream_may_take_any_time_until_its_transfer_stops() {
    let mut fixture = Fixture::new();
    fixture.start_call(0, RequestClass::Feed, CallOptions { deadline: Deadline::Never, ..BULK_OPTIONS });
    fixture.advance_time(0..100_000, receive_reply_part);
    assert_eq!(fixture.attempt_indexes.len(), 1);
    fixture.advance_time(100_000..100_400, |_, _, _| {});
    assert_eq!(fixture.attempt_indexes.len(), 2);
}

#[test]
fn gateway_has_at_most_one_attempt_of_a_bulk_call() {
    let mut fixture = Fixture::new();
    fixture.start_call(0, RequestClass::Commit, BULK_OPTIONS);
    fixture.advance_time(0..10_000, receive_unready_heartbeat);
    let refusal = StreamReply::new(0, Err(Unknown::new(UnknownReason::Timeout, "no reply").into()));
    fixture.dispatcher.handle_replies(
        10_000,
        1,
        ReplyBatch { replies: vec![refusal], ..ReplyBatch::default() },
    );
    fixture.advance_time(10_000..20_000, receive_unready_heartbeat);
    assert_eq!(fixture.attempt_indexes[3..], [1]);
}

#[test]
fn polls_avoid_a_gateway_that_is_not_ready() {
    let mut fixture = Fixture::new();
    fixture.start_call(0, RequestClass::Feed, BULK_OPTIONS);
    fixture.advance_time(0..2100, receive_unready_heartbeat);
    let answer = ReplyBatch { replies: vec![StreamReply::default()], ..ReplyBatch::default() };
    fixture.dispatcher.handle_replies(2100, fixture.attempt_indexes[1], answer);
    fixture.start_call(2100, RequestClass::Feed, BULK_OPTIONS);
    fixture.advance_time(2100..2200, receive_heartbeat);
    assert_eq!(fixture.attempt_indexes[2], fixture.attempt_indexes[1]);
}

/// Returns the gateways of the attempts of three slow calls until their attempt timeout. Before them, another gateway has
/// answered a call with `reply_bytes` in `duration_ms`.
fn list_attempts_after_answer(reply_bytes: usize, duration_ms: u64) -> Vec<usize> {
    let mut fixture = Fixture::new();
    fixture.dispatcher.next_gateway = 0;
    fixture.start_call(0, RequestClass::Read, BULK_OPTIONS);
    fixture.advance_time(0..100, receive_reply_part);
    fixture.dispatcher.record_input(duration_ms, 0, reply_bytes);
    let answer = ReplyBatch { replies: vec![StreamReply::default()], ..ReplyBatch::default() };
    fixture.dispatcher.handle_replies(duration_ms, fixture.attempt_indexes.remove(0), answer);
    (0..3).for_each(|_| fixture.start_call(2000, RequestClass::Read, BULK_OPTIONS));
    fixture.advance_time(2000..4100, receive_reply_part);
    let bulk_states = (1..=3).map(|tag| fixture.dispatcher.calls[&tag].bulk_state.as_ref().unwrap());
    bulk_states.flat_map(|bulk| &bulk.open_attempts).map(|&(index, _)| index).collect()
}

#[test]
fn transfer_leaves_a_slow_gateway_for_one_that_has_carried_as_much_quickly() {
    assert_eq!(list_attempts_after_answer(1 << 20, 100), [1, 0, 1, 0, 1, 0]);
    assert_eq!(list_attempts_after_answer(20_000, 1), [1, 0, 1, 1]);
    assert_eq!(list_attempts_after_answer(1 << 20, 1500), [1, 1, 1]);
}

/// An open bug: see `journal/bugs/open/large-call-stays-on-slow-gateway.md`.
#[test]
#[should_panic(expected = "no call left the slow gateway")]
fn first_transfer_leaves_a_slow_gateway_after_the_attempt_timeout() {
    assert!(list_attempts_after_answer(100, 1).len() > 3, "no call left the slow gateway");
}

#[test]
fn upload_is_not_copied_while_its_reports_are_delayed_by_a_second() {
    let mut fixture = Fixture::new();
    fixture.start_call(0, RequestClass::Commit, BULK_OPTIONS);
    fixture.advance_time(0..1500, receive_upload_report);
    assert_eq!(fixture.attempt_indexes.len(), 1);
    fixture.advance_time(1500..2500, |_, _, _| {});
    assert_eq!(fixture.attempt_indexes.len(), 1, "the upload was copied");
    fixture.dispatcher.handle_late_probe(2500, fixture.attempt_indexes[0], HedgeScope::AllCalls);
    fixture.advance_time(2500..2600, |_, _, _| {});
    assert_eq!(fixture.attempt_indexes.len(), 2, "another gateway has answered a probe");
}

/// Returns whether a stream fails its check after 6 s of `receive_input`.
fn is_unhealthy_after_input(receive_input: fn(&mut Dispatcher, u64, usize)) -> bool {
    let mut fixture = Fixture::new();
    fixture.start_call(0, RequestClass::Commit, CallOptions::default());
    fixture.advance_time(0..6000, receive_input);
    fixture.dispatcher.is_stream_unhealthy(6000, fixture.attempt_indexes[0])
}

#[test]
fn control_frames_of_a_proxy_do_not_hide_a_silent_stream() {
    assert!(
        is_unhealthy_after_input(|dispatcher, now_ms, index| dispatcher.record_input(now_ms, index, 130))
    );
}

#[test]
fn large_unary_replies_hide_no_silent_stream_and_interrupt_no_transfer() {
    assert!(is_unhealthy_after_input(|dispatcher, now_ms, index| {
        dispatcher.record_input(now_ms, index, 2000);
        dispatcher.record_unary_reply(index);
    }));
    assert!(!is_unhealthy_after_input(|dispatcher, now_ms, index| {
        dispatcher.record_unary_reply(index);
        receive_reply_part(dispatcher, now_ms, index);
    }));
}

#[test]
fn missed_probe_moves_a_transfer_only_if_it_has_stopped() {
    let mut fixture = Fixture::new();
    fixture.start_call(0, RequestClass::Feed, BULK_OPTIONS);
    fixture.advance_time(0..1000, receive_reply_part);
    let index = fixture.attempt_indexes[0];
    fixture.dispatcher.handle_missed_probe(1000, index, 500);
    fixture.advance_time(1000..1100, receive_reply_part);
    assert_eq!(fixture.attempt_indexes, [index]);
    fixture.dispatcher.handle_missed_probe(1100, index, 1050);
    fixture.advance_time(1100..1200, |_, _, _| {});
    assert_eq!(fixture.attempt_indexes.len(), 2);
}

#[test]
fn gateway_is_silent_until_its_missed_probe_ends_unless_it_is_the_last() {
    let mut dispatcher = Fixture::new().dispatcher;
    (0..3).for_each(|index| dispatcher.handle_missed_probe(1000, index, 500));
    assert_eq!([0, 1, 2].map(|index| dispatcher.is_silent(index)), [true, true, false]);
    dispatcher.handle_probe_end(1);
    assert_eq!([0, 1, 2].map(|index| dispatcher.is_silent(index)), [true, false, false]);
}
