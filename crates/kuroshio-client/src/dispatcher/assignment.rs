//! Chooses the gateway of an attempt, and takes batches from that gateway's queue.

use std::task::{Poll, Waker};

use kuroshio_grpc::RequestBatch;

use super::Dispatcher;
use super::call::{CallState, set_timer};

/// A batch holds one request of any size, or several within this size.
const MAX_BATCH_BYTES: usize = 256 * 1024;
const MAX_BATCH_REQUEST_COUNT: usize = 1024;
/// New calls go to one gateway until its queue is sent or has this length, which keeps batches large.
const ROTATION_QUEUE_LENGTH: usize = 256;

impl Dispatcher {
    fn rotate_indexes(&self, first_index: usize) -> impl Iterator<Item = usize> {
        (first_index..first_index + self.gateways.len()).map(|index| index % self.gateways.len())
    }

    /// Returns the first responsive gateway from `first_index` on that satisfies `predicate`.
    pub(crate) fn find_responsive_gateway(
        &self,
        first_index: usize,
        predicate: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        self.rotate_indexes(first_index)
            .find(|&index| self.gateways[index].is_responsive() && predicate(index))
    }

    /// Like [`Self::find_responsive_gateway`], but skips the gateways whose latest readiness check failed.
    pub(crate) fn find_ready_gateway(
        &self,
        first_index: usize,
        predicate: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        self.rotate_indexes(first_index).find(|&index| self.gateways[index].is_ready() && predicate(index))
    }

    /// Returns the first responsive gateway from `first_index` on, or else the first connected one.
    pub(crate) fn choose_gateway(&self, first_index: usize) -> Option<usize> {
        self.find_responsive_gateway(first_index, |_| true)
            .or_else(|| self.rotate_indexes(first_index).find(|&index| self.gateways[index].is_connected))
    }

    pub(super) fn assign_new_call(&mut self, now_ms: u64, tag: u64, preferred_index: Option<usize>) {
        let preferred_index = preferred_index.filter(|&index| self.gateways[index].is_responsive());
        let first_index = preferred_index
            .or_else(|| self.find_ready_gateway(self.next_gateway, |index| !self.ranking.is_avoided(index)));
        let Some(index) = self.assign_call(now_ms, tag, first_index.unwrap_or(self.next_gateway)) else {
            return;
        };
        if preferred_index.is_none() {
            self.next_gateway =
                index + usize::from(self.gateways[index].queue.len() >= ROTATION_QUEUE_LENGTH);
        }
        if let Some(indexes) = self.ranking.record_call(now_ms, index) {
            // The receiver ends with the client.
            let _ = self.comparison_sender.unbounded_send(indexes);
        }
    }

    /// Queues an attempt on the gateway that `choose_gateway(first_index)` returns, and returns that gateway. A bulk call
    /// skips the gateways that owe it a reply, and waits for such a reply if there is no other. Suspected gateways
    /// are avoided only in the first attempts, because a node that is not ready may still serve the call's database.
    pub(super) fn assign_call(&mut self, now_ms: u64, tag: u64, first_index: usize) -> Option<usize> {
        let call = &self.calls[&tag];
        let is_unused = |index| !call.has_open_bulk_attempt(index);
        let is_early_attempt = (call.attempt_count as usize) < self.gateways.len();
        let has_just_failed =
            |index| [CallState::Sent(index), CallState::Refused(index)].contains(&call.state);
        let index = self
            .find_ready_gateway(first_index, |index| {
                is_early_attempt && is_unused(index) && !has_just_failed(index)
            })
            .or_else(|| self.find_responsive_gateway(first_index, is_unused))
            .or_else(|| self.choose_gateway(first_index));
        let call = self.calls.get_mut(&tag).expect("the caller found the call");
        call.state = index.map_or(CallState::Unassigned, CallState::Queued);
        set_timer(&mut self.timers, tag, call, now_ms + call.attempt_timeout_ms);
        let gateway = &mut self.gateways[index?];
        if let Some(bulk) = &mut call.bulk_state {
            bulk.counted_transfer_ms = gateway.transfer_ms;
            bulk.counted_input_bytes = gateway.total_input_bytes;
            bulk.attempt_start_ms = now_ms;
        }
        if call.has_open_bulk_attempt(index?) {
            call.state = CallState::Sent(index?);
            return index;
        }
        gateway.queue.push_back(tag);
        gateway.wake_sender();
        index
    }

    /// Assigns again, in the order of their start, the calls whose state satisfies `predicate`.
    pub(super) fn reassign_calls(&mut self, now_ms: u64, predicate: impl Fn(CallState) -> bool) -> u64 {
        let mut tags: Vec<u64> =
            self.calls.iter().filter(|(_, call)| predicate(call.state)).map(|(&tag, _)| tag).collect();
        tags.sort_unstable();
        for (position, &tag) in tags.iter().enumerate() {
            self.assign_call(now_ms, tag, self.next_gateway + position / ROTATION_QUEUE_LENGTH);
        }
        tags.len() as u64
    }

    /// Returns the next batch for gateway `index`, or `None` if its stream `stream_number` has ended.
    pub(crate) fn poll_batch(
        &mut self,
        now_ms: u64,
        index: usize,
        stream_number: u64,
        waker: &Waker,
    ) -> Poll<Option<RequestBatch>> {
        let gateway_count = self.gateways.len();
        let gateway = &mut self.gateways[index];
        if gateway.stream_number != stream_number {
            return Poll::Ready(None);
        }
        let mut requests = Vec::with_capacity(gateway.queue.len().min(MAX_BATCH_REQUEST_COUNT));
        let (mut batch_bytes, mut deadline_ms) = (0, now_ms);
        while let Some(tag) = gateway.queue.front() {
            // The timer of a call whose future was dropped removes it.
            if let Some(call) = self.calls.get_mut(tag).filter(|call| call.state == CallState::Queued(index))
                && !call.sender.is_closed()
            {
                batch_bytes += call.request.len();
                if requests.len() == MAX_BATCH_REQUEST_COUNT
                    || (batch_bytes > MAX_BATCH_BYTES && !requests.is_empty())
                {
                    break;
                }
                call.state = CallState::Sent(index);
                call.attempt_count += 1;
                if let Some(bulk) = &mut call.bulk_state {
                    bulk.open_attempts.push((index, now_ms));
                }
                deadline_ms = deadline_ms.max(call.deadline_ms);
                requests.push(call.request.clone());
            }
            gateway.queue.pop_front();
        }
        if requests.is_empty() {
            gateway.queue_waker = Some(waker.clone());
            return Poll::Pending;
        }
        if gateway.unanswered_count == 0 {
            gateway.silence_start_ms = now_ms;
            gateway.batch_wait_start_ms = now_ms;
        }
        gateway.unanswered_count += requests.len();
        self.metrics.attempt_count += requests.len() as u64;
        if self.next_gateway % gateway_count == index {
            self.next_gateway = index + 1;
        }
        Poll::Ready(Some(RequestBatch { requests, timeout_ms: u32::try_from(deadline_ms - now_ms).ok() }))
    }
}
