//! Large results and requests that are in transit. A test ends the transit of a message by dropping it.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_admission::ByteBudget;
use kuroshio_proto::*;
use kuroshio_routing::*;

const SHARD: ShardId = ShardId::new(RegionId(0), 1);
const LEADER: NodeId = NodeId(0);
const GATEWAY: NodeId = NodeId(1);
const REMOTE_GATEWAY: NodeId = NodeId::new(RegionId(1), 0);
const TIMEOUT_US: u64 = 10_000_000;

/// Returns the routers of `GATEWAY` and `LEADER`. A caller is whether it has stopped waiting.
fn create_routers() -> [Router<bool>; 2] {
    [GATEWAY, LEADER].map(|node| {
        let mut router = Router::new(node, RouterConfig::default(), 0);
        router.set_local_group(Now::default(), SHARD, 1, Some(LEADER), vec![LEADER, GATEWAY]);
        router.set_cancellation_check(|&is_cancelled| is_cancelled);
        router
    })
}

/// Returns the router of `REMOTE_GATEWAY`, that of its ingress `LEADER`, and the result budget of the ingress.
fn create_relay() -> (Router<bool>, Router<bool>, Arc<ByteBudget>) {
    let ([_, mut ingress], budget) = (create_routers(), ByteBudget::new("tests", 10 << 20));
    ingress.set_result_budget(budget.clone());
    let mut gateway = Router::new(REMOTE_GATEWAY, RouterConfig::default(), 0);
    gateway.set_region(SHARD.get_region(), &[LEADER]);
    (gateway, ingress, budget)
}

fn take_messages(router: &mut Router<bool>) -> Vec<Bytes> {
    let get_message =
        |output| if let RouterOutput::Send(_, message) = output { Some(message.content) } else { None };
    router.take_outputs().into_iter().filter_map(get_message).collect()
}

fn submit_request(gateway: &mut Router<bool>, is_cancelled: bool, operation_bytes: usize) -> Bytes {
    let request =
        ShardRequest::new(Route { shard: SHARD, database: DatabaseId::FIRST_TENANT }, &Operation::Describe);
    let request = ShardRequest { operation: vec![0; operation_bytes].into(), ..request };
    gateway.submit_request(Now::default(), is_cancelled, request, TIMEOUT_US);
    take_messages(gateway).remove(0)
}

fn deliver_message(router: &mut Router<bool>, sender: NodeId, message: &Bytes) {
    deliver_message_at(Now::default(), router, sender, message);
}

fn deliver_message_at(now: Now, router: &mut Router<bool>, sender: NodeId, message: &Bytes) {
    let Ok(Message::Router(message)) = decode_message(message.clone()) else {
        panic!("expected a router message")
    };
    router.handle_message(now, sender, message);
}

/// Executes `request`, and returns the messages for a result of `result_bytes`.
fn answer_request(leader: &mut Router<bool>, request: &Bytes, result_bytes: usize) -> Vec<Bytes> {
    deliver_message(leader, GATEWAY, request);
    let [RouterOutput::Request(address, _)] = leader.take_outputs()[..] else {
        panic!("expected an execution")
    };
    let message =
        take_reply_message(SHARD, address.token, &mut ShardReply::Done(vec![0; result_bytes].into()), None);
    leader.send_replica_result(Now::default(), address, message);
    take_messages(leader)
}

#[test]
fn copy_of_a_request_is_executed_only_after_its_result_was_lost() {
    for result_bytes in [20_000, 1 << 20] {
        let [mut gateway, mut leader] = create_routers();
        let request = submit_request(&mut gateway, false, 10);
        let messages = answer_request(&mut leader, &request, result_bytes);
        deliver_message(&mut leader, GATEWAY, &request);
        assert!(leader.take_outputs().is_empty());
        drop(messages);
        assert!(answer_request(&mut leader, &request, result_bytes).pop().unwrap().len() > result_bytes);
    }
}

#[test]
fn result_for_a_cancelled_caller_is_withdrawn() {
    let [mut gateway, mut leader] = create_routers();
    let request = submit_request(&mut gateway, true, 10);
    let messages = answer_request(&mut leader, &request, 1 << 20);
    deliver_message(&mut gateway, LEADER, &messages[0]);
    deliver_message(&mut leader, GATEWAY, &take_messages(&mut gateway)[0]);
    assert_eq!(leader.take_outputs(), [RouterOutput::Withdraw(GATEWAY, MessageId::Result(0))]);
    assert_eq!([0, 1].map(|token| MessageId::Result(token).matches_message(&messages[1])), [true, false]);
    assert_eq!(gateway.get_metrics().pending_count, 0);
}

#[test]
fn request_is_withdrawn_at_its_deadline() {
    let [mut gateway, _] = create_routers();
    let request = submit_request(&mut gateway, false, 1 << 20);
    gateway.handle_timeout(Now { monotonic_us: TIMEOUT_US, ..Now::default() });
    assert!(gateway.take_outputs().contains(&RouterOutput::Withdraw(LEADER, MessageId::Request(0))));
    assert!(
        MessageId::Request(0).matches_message(&request) && !MessageId::Result(0).matches_message(&request)
    );
}

#[test]
fn request_outlives_its_deadline_only_if_its_transfer_has_begun() {
    for has_begun in [false, true] {
        let [mut gateway, _] = create_routers();
        let mut request = Some(submit_request(&mut gateway, false, 1 << 20));
        for monotonic_us in (0..TIMEOUT_US + 200_000).step_by(10_000) {
            let now = Now { monotonic_us, ..Now::default() };
            let Ok(Message::Router(message)) =
                decode_message(encode_reply(u64::MAX, &ShardReply::NotLeader(None), None))
            else {
                panic!("expected a router message")
            };
            gateway.handle_message(now, LEADER, message);
            gateway.handle_timeout(now);
            let is_withdrawn =
                gateway.take_outputs().contains(&RouterOutput::Withdraw(LEADER, MessageId::Request(0)));
            request.take_if(|_| is_withdrawn && !has_begun);
        }
        let metrics = gateway.get_metrics();
        assert_eq!((metrics.pending_count, metrics.retransmitted_count), (u64::from(has_begun), 0));
    }
}

#[test]
fn largest_result_becomes_a_message_in_its_own_buffer() {
    let mut buffer: Vec<_> = (0..=u8::MAX).collect::<Vec<_>>().repeat(40_000);
    buffer.reserve_exact(64);
    let buffer_pointer = buffer.as_ptr();
    let mut reply = ShardReply::DoneInPlace { result: buffer.into(), reservation: Default::default() };
    let expected = encode_reply(7, &reply, None);
    let message = take_reply_message(SHARD, 7, &mut reply, None).content;
    assert!(message == expected, "the message differs from that of encode_reply");
    assert_eq!(message.as_ptr(), buffer_pointer);
}

#[test]
fn relayed_reads_stay_within_the_share_of_their_gateway() {
    let (mut gateway, mut ingress, budget) = create_relay();
    let mut relay_request = |operation: &Operation, result_bytes: usize| {
        let route = Route { shard: SHARD, database: DatabaseId::FIRST_TENANT };
        gateway.submit_request(Now::default(), false, ShardRequest::new(route, operation), TIMEOUT_US);
        take_messages(&mut gateway)
            .iter()
            .for_each(|message| deliver_message(&mut ingress, REMOTE_GATEWAY, message));
        let [RouterOutput::Request(address, _)] = ingress.take_outputs()[..] else {
            panic!("expected an execution")
        };
        ingress.handle_local_reply(
            Now::default(),
            address.token,
            ShardReply::Done(vec![0; result_bytes].into()),
        );
        take_messages(&mut ingress).pop().unwrap()
    };
    let read = Operation::Read(ReadRequest::default());
    let messages = [(); 20].map(|()| relay_request(&read, 1 << 20));
    assert_eq!(messages.iter().filter(|message| message.len() > 1 << 20).count(), 4);
    assert_eq!(budget.create_reservation(Some(LEADER.0.into())).add_bulk_bytes(1 << 20), Ok(()));
    assert!(relay_request(&read, 10_000).len() > 10_000);
    let commit = Operation::new_commit("id".parse().unwrap(), Bundle::default());
    drop(messages);
    assert!(relay_request(&commit, 1 << 20).len() > 1 << 20);
    assert_eq!(budget.get_reserved_bytes(), 0);
}

#[test]
fn result_of_the_ingress_own_replica_counts_once() {
    let (mut gateway, mut ingress, budget) = create_relay();
    for is_in_place in [false, true] {
        let route = Route { shard: SHARD, database: DatabaseId::FIRST_TENANT };
        let request = ShardRequest::new(route, &Operation::Read(ReadRequest::default()));
        gateway.submit_request(Now::default(), false, request, TIMEOUT_US);
        for message in take_messages(&mut gateway) {
            deliver_message(&mut ingress, REMOTE_GATEWAY, &message);
        }
        let [RouterOutput::Request(address, _)] = ingress.take_outputs()[..] else {
            panic!("expected an execution")
        };
        let (result, mut reservation) = (vec![0; 6 << 20], budget.create_reservation(Some(LEADER.0.into())));
        reservation.resize_by_size_class(result.len()).unwrap();
        let reply = match is_in_place {
            true => ShardReply::DoneInPlace { result: result.into(), reservation: reservation.attach_to([]) },
            false => ShardReply::Done(reservation.attach_to(result)),
        };
        ingress.handle_local_reply(Now::default(), address.token, reply);
        let message = take_messages(&mut ingress).pop().unwrap();
        assert!(message.len() > 6 << 20, "the result is refused with is_in_place {is_in_place}");
        assert_eq!(budget.get_reserved_bytes(), 5 << 20);
    }
}

/// Relays a commit whose first result exceeds the gateway's share, and returns the results for its `second_reply`.
fn repeat_discarded_commit(second_reply: ShardReply) -> Vec<Bytes> {
    let (mut gateway, mut ingress, budget) = create_relay();
    let mut unsent_results = budget.create_reservation(Some(REMOTE_GATEWAY.0.into()));
    unsent_results.force_bytes(unsent_results.get_free_bulk_bytes());
    // Returns the size of the ingress's last message, and the results of the gateway.
    let mut relay_commit = |gateway: &mut Router<bool>, reply: ShardReply| {
        take_messages(gateway)
            .iter()
            .for_each(|message| deliver_message(&mut ingress, REMOTE_GATEWAY, message));
        let address = ingress.take_outputs().into_iter().find_map(|output| match output {
            RouterOutput::Request(address, _) => Some(address),
            _ => None,
        });
        ingress.handle_local_reply(Now::default(), address.expect("an execution").token, reply);
        let message = take_messages(&mut ingress).pop().unwrap();
        deliver_message(gateway, LEADER, &message);
        let results = gateway.take_outputs().into_iter().filter_map(|output| match output {
            RouterOutput::Result(_, result) => Some(result),
            _ => None,
        });
        (message.len(), Vec::from_iter(results))
    };
    let commit = Operation::new_commit("id".parse().unwrap(), Bundle::default());
    let request = ShardRequest::new(Route { shard: SHARD, database: DatabaseId::FIRST_TENANT }, &commit);
    gateway.submit_request(Now::default(), false, request, TIMEOUT_US);
    let (message_bytes, results) = relay_commit(&mut gateway, ShardReply::Done(vec![0; 1 << 20].into()));
    assert!(message_bytes < 1000 && results.is_empty(), "message_bytes is {message_bytes}");
    drop(unsent_results);
    gateway.handle_timeout(Now { monotonic_us: 100_000, ..Now::default() });
    relay_commit(&mut gateway, second_reply).1
}

#[test]
fn gateway_repeats_a_commit_whose_result_exceeded_its_share_at_the_ingress() {
    let outcome = Bytes::from(vec![0; 1 << 20]);
    assert!(repeat_discarded_commit(ShardReply::Done(outcome.clone())) == [outcome]);
}

#[test]
fn refusal_after_a_discarded_result_excludes_no_effect() {
    let refusal = Unknown::new(UnknownReason::Overloaded, "from the test");
    let results = repeat_discarded_commit(ShardReply::from_result(&Err(refusal.into())));
    assert_eq!(decode_result(&results[0]).unwrap_err().into_unknown().reason, UnknownReason::Unavailable);
}

#[test]
fn growing_backlog_of_discarded_outcomes_ends_no_commit() {
    let (mut gateway, mut ingress, budget) = create_relay();
    let mut unsent_results = budget.create_reservation(Some(REMOTE_GATEWAY.0.into()));
    unsent_results.force_bytes(unsent_results.get_free_bulk_bytes());
    let (large_outcome, mut answer_count) = (Bytes::from(vec![0; 1 << 20]), 0);
    for index in 0..300 {
        let now = Now { monotonic_us: index * 10_000, ..Now::default() };
        gateway.handle_timeout(now);
        // The small outcomes of every third database show that the shard has not stalled.
        let route = Route { shard: SHARD, database: DatabaseId(DatabaseId::FIRST_TENANT.0 + index % 30) };
        let commit = Operation::new_commit(index.to_string().parse().unwrap(), Bundle::default());
        gateway.submit_request(now, false, ShardRequest::new(route, &commit), TIMEOUT_US);
        take_messages(&mut gateway)
            .iter()
            .for_each(|message| deliver_message_at(now, &mut ingress, REMOTE_GATEWAY, message));
        for output in ingress.take_outputs() {
            if let RouterOutput::Request(address, request) = output {
                let size_bytes = if request.route.database.0.is_multiple_of(3) { 1 } else { 1 << 20 };
                ingress.handle_local_reply(
                    now,
                    address.token,
                    ShardReply::Done(large_outcome.slice(..size_bytes)),
                );
            }
        }
        take_messages(&mut ingress)
            .iter()
            .for_each(|message| deliver_message_at(now, &mut gateway, LEADER, message));
        for output in gateway.take_outputs() {
            if let RouterOutput::Result(_, result) = output {
                assert_eq!(result.len(), 1, "a commit ended at {now:?} with {:?}", decode_result(&result));
                answer_count += 1;
            }
        }
    }
    assert_eq!(answer_count, 100);
}
