//! Reserves the memory of a read result while it is collected.
//!
//! The size of a result is unknown before the read runs, and its upper bound is far above the usual size. So the
//! reservation grows in steps, and is never far above the size so far. It stays attached to the encoded result.

use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_admission::{Reservation, ResultLimit};
use kuroshio_proto::limits::{MAX_READ_RESULT_BYTES, SMALL_RESULT_BYTES, UNRESERVED_RESULT_BYTES};
use kuroshio_proto::{InvalidRequest, OperationResult, Response, Unknown};

/// A smaller budget, as in the simulator, meters smaller results too.
const MIN_UNRESERVED_RESULT_COUNT: usize = 64;

/// A budget holds this many first steps, so that the fetches of a parked read fit beside its result.
const MIN_FIRST_STEP_COUNT: usize = 8;

/// A large result reserves 1/8 more than its size so far.
const HEADROOM_DIVISOR: usize = 8;

pub struct ResultMeter {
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
        let first_step_bytes = SMALL_RESULT_BYTES.min(budget.get_max_bytes() / MIN_FIRST_STEP_COUNT);
        let step_bytes = if self.size_bytes <= first_step_bytes {
            first_step_bytes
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

pub fn encode_result(result: &OperationResult) -> Bytes {
    kuroshio_proto::codec::encode(result)
}
