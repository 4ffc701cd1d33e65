//! The memory of read results.

use bytes::Bytes;
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::*;
use kuroshio_state::result_meter::encode_result;

use super::host::Host;
use super::scenarios::{DATABASE, start_host};
use crate::PipelineConfig;

const VALUE_BYTES: usize = 60_000;

fn start_loaded_host() -> Host {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    for index in 0..100 {
        let value = Value::Bytes(vec![7; VALUE_BYTES].into());
        host.send_mutations(DATABASE, vec![Mutation::Set { key: key!["row", index], value, expiry: None }]);
    }
    host.run_until_idle();
    host
}

fn build_scan(limit: u32) -> ReadRequest {
    let range = KeyRange::from_prefix(&key!["row"]);
    let ranges = vec![RangeRead { range, limit, reverse: false, count_only: false }];
    ReadRequest { ranges, consistency: Consistency::Eventual, ..ReadRequest::default() }
}

fn build_changes(limit: u32) -> ChangesRequest {
    ChangesRequest { after: Some(0), limit, wait_ms: 0, prefix: None, ..ChangesRequest::default() }
}

/// Returns the encoded reply, which holds its reservation.
fn fetch_reply(host: &mut Host, node: u32, operation: Operation) -> Bytes {
    let ShardReply::Done(reply) = fetch_shard_reply(host, node, operation) else { panic!("expected Done") };
    reply
}

fn fetch_shard_reply(host: &mut Host, node: u32, operation: Operation) -> ShardReply {
    let (pipeline, now) = (&mut host.pipeline, host.now);
    pipeline.handle_request(now, ReplyAddress { node: NodeId(node), token: 0 }, DATABASE, operation);
    pipeline.advance_stages(now).unwrap();
    while let Some(job) = pipeline.poll_job() {
        pipeline.handle_job_result(now, job.perform_work()).unwrap();
    }
    pipeline.take_replies().pop().expect("expected a reply").1
}

fn is_overloaded(reply: &[u8]) -> bool {
    let result: OperationResult = codec::decode(reply).unwrap();
    matches!(result, Err(RequestError::Unknown(unknown)) if unknown.reason == UnknownReason::Overloaded)
}

#[test]
fn unsent_results_stay_in_the_budget_and_leave_a_part_to_others() {
    let mut host = start_loaded_host();
    let budget = host.budget.get_result_budget().clone();
    let point_read = ReadRequest { keys: vec![key!["row", 1]; 70], ranges: Vec::new(), ..build_scan(1) };
    for operation in [
        Operation::Read(build_scan(1000)),
        Operation::Read(point_read),
        Operation::Changes(build_changes(1000)),
    ] {
        let replies: Vec<_> = (0..30).map(|_| fetch_reply(&mut host, 1, operation.clone())).collect();
        let (refusals, results): (Vec<_>, Vec<_>) =
            replies.into_iter().partition(|reply| is_overloaded(reply));
        assert!(results.len() >= 3 && !refusals.is_empty(), "{} results of {operation:?}", results.len());
        drop(refusals);
        assert_eq!(budget.get_reserved_bytes(), results.iter().map(Bytes::len).sum::<usize>());
        assert!(budget.get_reserved_bytes() <= budget.get_max_bytes() / 4 * 3);

        assert!(fetch_reply(&mut host, 1, Operation::Read(build_scan(2))).len() > 2 * VALUE_BYTES);
        assert!(fetch_reply(&mut host, 2, operation).len() > 60 * VALUE_BYTES);
        drop(results);
        assert_eq!(budget.get_reserved_bytes(), 0);
    }
}

#[test]
fn read_of_many_keys_reserves_little_more_than_its_result() {
    let mut host = start_loaded_host();
    let mut other_results = host.budget.get_result_budget().create_reservation(None);
    other_results.force_bytes(other_results.get_free_bulk_bytes() - 8 * VALUE_BYTES);
    let keys = (96..1096).map(|index| key!["row", index]).collect();
    let read = Operation::Read(ReadRequest { keys, ranges: Vec::new(), ..build_scan(1) });
    assert!(fetch_reply(&mut host, 1, read).len() > 4 * VALUE_BYTES);
}

#[test]
fn read_of_many_large_values_returns_a_reserved_buffer_that_needs_no_copy() {
    let mut host = start_loaded_host();
    let budget = host.budget.get_result_budget().clone();
    let keys: Vec<_> = (90..110).map(|index| key!["row", index]).collect();
    let request = ReadRequest { keys: keys.clone(), ..build_scan(3) };
    let reply = fetch_reply(&mut host, 1, Operation::Read(request.clone()));
    let Ok(Response::Read(mut expected)) = codec::decode::<OperationResult>(&reply).unwrap() else {
        panic!("expected a read result")
    };
    drop(reply);
    expected.entries = expected.entries.into_iter().cycle().take(400).collect();

    let request = ReadRequest { keys: keys.into_iter().cycle().take(400).collect(), ..request };
    let ShardReply::DoneInPlace { result, reservation } =
        fetch_shard_reply(&mut host, 1, Operation::Read(request))
    else {
        panic!("expected DoneInPlace")
    };
    assert!(result.is_unique() && result == encode_result(&Ok(Response::Read(expected))));
    assert!(budget.get_reserved_bytes() > 200 * VALUE_BYTES);
    drop(reservation);
    assert_eq!(budget.get_reserved_bytes(), 0);
}

#[test]
fn limited_operation_returns_the_same_result_or_reports_a_larger_one() {
    let mut host = start_loaded_host();
    for (limit, max_bytes, is_small) in [
        (1, 100, false),
        (2, SMALL_RESULT_BYTES, true),
        (3, SMALL_RESULT_BYTES, false),
        (8, 500_000, true),
        (9, 500_000, false),
    ] {
        let max_result_bytes = Some(max_bytes);
        for (operation, small_operation) in [
            (
                Operation::Read(build_scan(limit)),
                Operation::Read(ReadRequest { max_result_bytes, ..build_scan(limit) }),
            ),
            (
                Operation::Changes(build_changes(limit)),
                Operation::Changes(ChangesRequest { max_result_bytes, ..build_changes(limit) }),
            ),
        ] {
            let reply = fetch_reply(&mut host, 1, small_operation);
            match codec::decode::<OperationResult>(&reply).unwrap() {
                Ok(Response::ResultTooLarge { element_bytes }) => {
                    assert!(!is_small && (VALUE_BYTES / 2..VALUE_BYTES + 100).contains(&element_bytes))
                }
                _ => assert!(is_small && reply == fetch_reply(&mut host, 1, operation)),
            }
        }
    }
}
