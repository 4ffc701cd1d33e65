//! Reserves the memory of a read result while it is collected.
//!
//! The size of a result is unknown before the read runs, and its upper bound is far above the usual size. So the
//! reservation grows in steps, and is never far above the size so far. It stays attached to the encoded result.

use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_admission::{Reservation, ResultLimit};
use kuroshio_proto::limits::{MAX_READ_RESULT_BYTES, SMALL_RESULT_BYTES, UNRESERVED_RESULT_BYTES};
use kuroshio_proto::{InvalidRequest, OperationResult, Response, Unknown};

use crate::gate::encode_result;

/// A smaller budget, as in the simulator, meters smaller results too.
const MIN_UNRESERVED_RESULT_COUNT: usize = 64;

/// A large result reserves 1/8 more than its size so far.
const HEADROOM_DIVISOR: usize = 8;

pub(crate) struct ResultMeter {
    limit: ResultLimit,
    upper_bound_bytes: usize,
    size_bytes: usize,
    element_count: usize,
    /// The `size_bytes` above which the next step is due.
    step_bytes: usize,
    reservation: Option<Reservation>,
    /// The answer in place of the result, once a step has failed.
    refusal: Option<OperationResult>,
}

impl ResultMeter {
    pub fn new(limit: &ResultLimit, upper_bound_bytes: usize) -> Self {
        let step_bytes = UNRESERVED_RESULT_BYTES
            .min(limit.budget.get_max_bytes() / MIN_UNRESERVED_RESULT_COUNT)
            .min(limit.max_result_bytes);
        Self {
            limit: limit.clone(),
            upper_bound_bytes,
            size_bytes: 0,
            element_count: 0,
            step_bytes,
            reservation: None,
            refusal: None,
        }
    }

    /// Counts an element of the result. After `Break` the read should stop, and its result is discarded.
    pub fn add_bytes(&mut self, element_bytes: usize) -> ControlFlow<()> {
        self.size_bytes += element_bytes;
        self.element_count += 1;
        if self.size_bytes > self.step_bytes && self.refusal.is_none() {
            self.refusal = self.grow_reservation();
        }
        if self.is_refused() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// Shrinks the reservation to the counted bytes, while the read waits for a job. The next element repeats its step.
    pub fn release_unused_bytes(&mut self) {
        if let Some(reservation) = &mut self.reservation {
            reservation.release_bytes(reservation.get_size_bytes().saturating_sub(self.size_bytes));
            self.step_bytes = self.size_bytes;
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the `reservation` of a `ShardReply::DoneInPlace`.
    pub fn into_reservation(mut self) -> Option<Bytes> {
        self.release_unused_bytes();
        self.reservation.map(|reservation| reservation.attach_to([]))
    }

    /// Replaces the result with `error`.
    pub fn refuse_result(&mut self, error: Unknown) {
        self.refusal = Some(Err(error.into()));
    }

    pub fn is_refused(&self) -> bool {
        self.refusal.is_some()
    }

    /// Returns the refusal if the reservation cannot take its next step.
    fn grow_reservation(&mut self) -> Option<OperationResult> {
        let ResultLimit { budget, requester, max_result_bytes } = &self.limit;
        if self.size_bytes > MAX_READ_RESULT_BYTES {
            let message = format!("the result has more than {MAX_READ_RESULT_BYTES} bytes; divide the read");
            return Some(Err(InvalidRequest::new_too_large(message).into()));
        }
        if self.size_bytes > *max_result_bytes {
            return Some(Ok(Response::ResultTooLarge {
                element_bytes: self.size_bytes / self.element_count,
            }));
        }
        let reservation =
            self.reservation.get_or_insert_with(|| budget.create_reservation(Some(requester.0.into())));
        let step_bytes = if self.size_bytes <= SMALL_RESULT_BYTES {
            SMALL_RESULT_BYTES
        } else {
            self.size_bytes + self.size_bytes / HEADROOM_DIVISOR
        };
        self.step_bytes = step_bytes.min(*max_result_bytes).min(MAX_READ_RESULT_BYTES);
        let result = reservation.resize_by_size_class(self.upper_bound_bytes.min(self.step_bytes));
        result.err().map(|refusal| Err(refusal.into()))
    }

    /// Returns the encoded `OperationResult`: `response` with its reservation, or the refusal.
    pub fn encode_response(self, response: Response) -> Bytes {
        let reply = encode_result(&self.refusal.unwrap_or(Ok(response)));
        let Some(mut reservation) = self.reservation else { return reply };
        reservation.release_bytes(reservation.get_size_bytes().saturating_sub(reply.len()));
        reservation.attach_to(reply)
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::*;

    use super::*;
    use crate::PipelineConfig;
    use crate::tests::host::Host;
    use crate::tests::scenarios::{DATABASE, start_host};

    const VALUE_BYTES: usize = 60_000;

    fn start_loaded_host() -> Host {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        for index in 0..100 {
            let value = Value::Bytes(vec![7; VALUE_BYTES].into());
            host.send_mutations(
                DATABASE,
                vec![Mutation::Set { key: key!["row", index], value, expiry: None }],
            );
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
        let ShardReply::Done(reply) = fetch_shard_reply(host, node, operation) else {
            panic!("expected Done")
        };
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
}
