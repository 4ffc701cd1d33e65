//! Hedges, the retry budget and the content of batches.

use std::task::{Poll, Waker};

use kuroshio_grpc::v1::ReplyBatch;

use super::*;
use crate::ranking::HedgeScope;

#[test]
fn only_a_call_that_took_a_token_returns_one() {
    for (is_retried, expected_count) in [(true, 110), (false, 10)] {
        let config =
            ClientConfig { min_retries_per_s: 0, ..ClientConfig::new(["http://127.0.0.1:1"], "token") };
        let mut dispatcher = Dispatcher::new(config);
        dispatcher.handle_connected(0, 0, 0);
        let _receivers = Vec::from_iter((0..100).map(|tag| start_commit(&mut dispatcher, 0, tag)));
        for tag in take_sent_tags(&mut dispatcher, 0).into_iter().filter(|_| is_retried) {
            send_reply(&mut dispatcher, 0, build_refusal(tag, UnknownReason::Unavailable));
        }
        dispatcher.handle_timers(20);
        // A database without a debt can take the last token.
        let take_token = |dispatcher: &mut Dispatcher| {
            dispatcher.retry_budget.take_token(20, &rand::random::<u64>().to_string().into())
        };
        while take_token(&mut dispatcher) {}
        (0..100)
            .for_each(|tag| send_reply(&mut dispatcher, 20, StreamReply { tag, ..StreamReply::default() }));
        let token_count = (0..200).filter(|_| take_token(&mut dispatcher)).count();
        assert!(token_count.abs_diff(expected_count) <= 1, "token_count is {token_count}");
    }
}

#[test]
fn consecutive_polls_of_a_feed_use_one_gateway() {
    let mut dispatcher = Dispatcher::new(ClientConfig::new(["http://127.0.0.1:1"; 3], "token"));
    (0..3).for_each(|index| dispatcher.handle_connected(0, index, 0));
    let indexes = [0, 1, 2, 3].map(|tag| {
        let key = FlowKey { database: "game".into(), class: RequestClass::Feed };
        dispatcher
            .start_call(0, tag, key, Bytes::new(), CallOptions::default(), oneshot::channel().0)
            .unwrap();
        let index = (0..3).find(|&index| dispatcher.gateways[index].queue.pop_front().is_some()).unwrap();
        dispatcher.calls.remove(&tag);
        dispatcher.next_gateway = index + 1;
        index
    });
    assert_eq!(indexes, [indexes[0]; 4]);
}

#[test]
fn stalled_databases_leave_a_part_of_the_pending_calls_to_others() {
    let config =
        ClientConfig { max_pending_call_count: 100, ..ClientConfig::new(["http://127.0.0.1:1"], "token") };
    let mut dispatcher = Dispatcher::new(config);
    dispatcher.handle_connected(0, 0, 0);
    let mut receivers = Vec::new();
    let mut start_call = |dispatcher: &mut Dispatcher, tag: u64, database: String| {
        let (key, (sender, receiver)) =
            (FlowKey { database: database.into(), class: RequestClass::Commit }, oneshot::channel());
        receivers.push(receiver);
        dispatcher.start_call(100 * tag, tag, key, Bytes::new(), CallOptions::default(), sender).is_ok()
    };
    for tag in 0..200 {
        dispatcher.handle_timers(100 * tag);
        assert_eq!(start_call(&mut dispatcher, tag, format!("remote-{}", tag % 10)), tag < 75);
    }
    assert!(start_call(&mut dispatcher, 200, "local".into()));
    let replies = vec![StreamReply { tag: 0, ..StreamReply::default() }];
    dispatcher.handle_replies(20_000, 0, ReplyBatch { replies, ..ReplyBatch::default() });
    assert!(start_call(&mut dispatcher, 201, "remote-0".into()));
}

#[test]
fn dropped_call_does_not_keep_its_database_stalled() {
    for drop_ms in [2000, 4000] {
        let config =
            ClientConfig { max_pending_call_count: 8, ..ClientConfig::new(["http://127.0.0.1:1"], "token") };
        let mut dispatcher = Dispatcher::new(config);
        dispatcher.handle_connected(0, 0, 0);
        let mut start_call = |tag: u64, database: &str| {
            let key = FlowKey { database: database.into(), class: RequestClass::Commit };
            let (sender, receiver) = oneshot::channel();
            dispatcher.start_call(0, tag, key, Bytes::new(), CallOptions::default(), sender).unwrap();
            receiver
        };
        let _remote_receivers = Vec::from_iter((0..6).map(|tag| start_call(tag, "remote")));
        let receiver = start_call(6, "game");
        dispatcher.handle_timers(2000);
        drop(receiver);
        dispatcher.handle_timers(drop_ms);
        start_commit(&mut dispatcher, drop_ms, 7);
    }
}

type CallReceiver = oneshot::Receiver<Result<StreamReply, Unknown>>;

fn start_commit(dispatcher: &mut Dispatcher, now_ms: u64, tag: u64) -> CallReceiver {
    let (sender, receiver) = oneshot::channel();
    let key = FlowKey { database: "game".into(), class: RequestClass::Commit };
    dispatcher.start_call(now_ms, tag, key, tag.to_string().into(), CallOptions::default(), sender).unwrap();
    receiver
}

fn take_sent_tags(dispatcher: &mut Dispatcher, now_ms: u64) -> Vec<u64> {
    let Poll::Ready(Some(batch)) = dispatcher.poll_batch(now_ms, 0, 0, Waker::noop()) else {
        return Vec::new();
    };
    batch.requests.iter().map(|request| str::from_utf8(request).unwrap().parse().unwrap()).collect()
}

fn send_reply(dispatcher: &mut Dispatcher, now_ms: u64, reply: StreamReply) {
    dispatcher.handle_replies(now_ms, 0, ReplyBatch { replies: vec![reply], ..ReplyBatch::default() });
}

fn build_refusal(tag: u64, reason: UnknownReason) -> StreamReply {
    StreamReply::new(tag, Err(Unknown::new(reason, "refused").into()))
}

#[test]
fn call_whose_future_was_dropped_is_not_sent() {
    let mut dispatcher = Dispatcher::new(ClientConfig::new(["http://127.0.0.1:1"], "token"));
    drop(start_commit(&mut dispatcher, 0, 0));
    let _receiver = start_commit(&mut dispatcher, 0, 1);
    dispatcher.handle_connected(600, 0, 0);
    assert_eq!(take_sent_tags(&mut dispatcher, 600), [1]);
}

#[test]
fn batch_names_the_longest_remaining_time_of_its_calls() {
    let mut dispatcher = Dispatcher::new(ClientConfig::new(["http://127.0.0.1:1"], "token"));
    dispatcher.handle_connected(0, 0, 0);
    let _receivers = [0, 1].map(|tag| start_commit(&mut dispatcher, 100 * tag, tag));
    let batch = dispatcher.poll_batch(150, 0, 0, Waker::noop());
    assert_eq!(batch.map(|batch| batch.unwrap().timeout_ms), Poll::Ready(Some(29_950)));
}

/// Returns the tags that leave gateway 0 of 3 when its probe is late at `now_ms`. Its latest batch, at 100 ms, lies between
/// the calls 0 and 1.
fn list_hedged_tags(now_ms: u64, scope: HedgeScope, prepare_dispatcher: fn(&mut Dispatcher)) -> Vec<u64> {
    let config =
        ClientConfig { min_retries_per_s: 0, ..ClientConfig::new(["http://127.0.0.1:1"; 3], "token") };
    let mut dispatcher = Dispatcher::new(config);
    dispatcher.handle_connected(0, 0, 0);
    let _receivers = [0, 1].map(|tag| {
        dispatcher.handle_replies(100 * tag, 0, ReplyBatch::default());
        let receiver = start_commit(&mut dispatcher, 100 * tag, tag);
        assert_eq!(take_sent_tags(&mut dispatcher, 100 * tag), [tag]);
        receiver
    });
    (1..3).for_each(|index| dispatcher.handle_connected(100, index, 0));
    prepare_dispatcher(&mut dispatcher);
    dispatcher.handle_late_probe(now_ms, 0, scope);
    dispatcher.gateways[1..].iter().flat_map(|gateway| gateway.queue.clone()).collect()
}

#[test]
fn late_probe_hedges_the_calls_of_a_silent_stream() {
    assert_eq!(list_hedged_tags(145, HedgeScope::NewCalls, |_| {}), [1]);
    assert_eq!(list_hedged_tags(220, HedgeScope::AllCalls, |_| {}), [0, 1]);
    assert_eq!(list_hedged_tags(110, HedgeScope::AllCalls, |_| {}), [0; 0]);
}

#[test]
fn hedge_needs_a_token_enough_gateways_and_a_flow_without_a_backlog() {
    let preparations: [fn(&mut Dispatcher); 3] = [
        |dispatcher| while dispatcher.retry_budget.take_token(100, &"game".into()) {},
        |dispatcher| dispatcher.handle_disconnected(100, 2, Unknown::new(UnknownReason::Unavailable, "lost")),
        |dispatcher| (2..2000).for_each(|tag| _ = dispatcher.backlog.add_call(100, 0, tag)),
    ];
    for prepare_dispatcher in preparations {
        assert_eq!(list_hedged_tags(220, HedgeScope::AllCalls, prepare_dispatcher), [0; 0]);
    }
}
