//! The state of each gateway's stream, and the reaction to its failure.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;

use kuroshio_proto::{Unknown, UnknownReason};
use tokio::sync::Notify;

use super::call::CallState;
use super::{Dispatcher, convert_to_ms};
use crate::backlog::Backlog;
use crate::copy_allowance::CopyAllowance;

/// A large message arrives in full TCP segments, which have at least this payload. A shorter read is the end of a message,
/// the response to a probe, or control frames, which an HTTP/2 proxy also sends while the stream's node is paused.
const MIN_SEGMENT_BYTES: usize = 496;

#[derive(Default)]
pub(super) struct Gateway {
    /// Identifies the current stream, so that the request stream of an earlier one ends.
    pub stream_number: u64,
    pub is_connected: bool,
    /// Whether it exceeded `silence_limit_ms`. The next batch from it clears this.
    pub is_silent: bool,
    /// Whether `is_silent` was set for an unanswered probe. A gateway without calls sends no batch, so the probe's end clears it.
    pub has_missed_probe: bool,
    /// Whether its latest readiness check failed.
    pub is_suspected: bool,
    /// Whether its latest batch came from a node that is not ready.
    pub is_unready: bool,
    /// Whether its latest batch reported an unfinished upload, and no probe has been late since.
    pub is_uploading: bool,
    /// The reason that the latest stream ended or did not open.
    pub last_failure: Option<Unknown>,
    /// May hold tags of calls that ended or moved, which are skipped.
    pub queue: VecDeque<u64>,
    pub queue_waker: Option<Waker>,
    pub unanswered_count: usize,
    /// The input since the latest complete batch.
    pub input_bytes: usize,
    pub total_input_bytes: u64,
    pub copy_allowance: CopyAllowance,
    /// The total time for which a message of either direction had arrived only in part.
    pub transfer_ms: u64,
    /// The later of the latest part of a batch from the gateway and the time at which `unanswered_count` left zero.
    pub silence_start_ms: u64,
    /// Like `silence_start_ms`, but only complete batches count.
    pub batch_wait_start_ms: u64,
    /// Whether a unary call has ended since the latest input, which was then probably its reply and no part of a batch.
    pub is_input_unary: bool,
    pub silence_limit_ms: u64,
}

impl Gateway {
    pub fn is_responsive(&self) -> bool {
        self.is_connected && !self.is_silent
    }

    pub fn is_ready(&self) -> bool {
        self.is_responsive() && !self.is_suspected
    }

    /// Returns whether it owes replies, and has sent nothing for `silence_limit_ms` since `start_ms`.
    pub fn is_overdue(&self, now_ms: u64, start_ms: u64) -> bool {
        self.unanswered_count > 0 && now_ms >= start_ms + self.silence_limit_ms
    }

    pub fn wake_sender(&mut self) {
        if let Some(waker) = self.queue_waker.take() {
            waker.wake();
        }
    }
}

impl Dispatcher {
    /// Returns the failure of each gateway, if none is connected and each has failed.
    pub(crate) fn get_total_failure(&self) -> Option<Vec<Unknown>> {
        self.gateways.iter().map(|gateway| gateway.last_failure.clone()).collect()
    }

    pub(crate) fn is_silent(&self, index: usize) -> bool {
        self.gateways[index].is_silent
    }

    pub(crate) fn get_check_signal(&self, index: usize) -> &Arc<Notify> {
        &self.check_signals[index]
    }

    pub(crate) fn request_check(&self, index: usize) {
        self.check_signals[index].notify_one();
    }

    /// Requests a readiness check of gateway `index` if `failure` can result from a fault of that node.
    pub(crate) fn request_check_after(&self, index: usize, failure: &Unknown) {
        if matches!(failure.get_original_reason(), UnknownReason::Unavailable | UnknownReason::Timeout) {
            self.request_check(index);
        }
    }

    pub(crate) fn record_check(&mut self, index: usize, has_failed: bool) {
        self.gateways[index].is_suspected = has_failed;
    }

    /// Returns whether the stream of gateway `index` ends at a node that is not ready, or has been overdue for as long as a
    /// new one may take to open.
    pub(crate) fn is_stream_unhealthy(&self, now_ms: u64, index: usize) -> bool {
        let gateway = &self.gateways[index];
        let start_ms =
            if gateway.is_input_unary { gateway.batch_wait_start_ms } else { gateway.silence_start_ms };
        gateway.is_unready
            || gateway.is_overdue(now_ms, start_ms + convert_to_ms(self.config.connect_timeout))
    }

    pub(crate) fn get_stream_number(&self, index: usize) -> u64 {
        self.gateways[index].stream_number
    }

    /// Records that the stream of gateway `index` opened after `opening_ms`, which bounds its round-trip time.
    pub(crate) fn handle_connected(&mut self, now_ms: u64, index: usize, opening_ms: u64) {
        let gateway = &mut self.gateways[index];
        gateway.is_connected = true;
        gateway.last_failure = None;
        gateway.silence_limit_ms = convert_to_ms(self.config.silence_timeout) + opening_ms.min(1000);
        self.ranking.set_responsive(index, true);
        self.reassign_calls(now_ms, |state| state == CallState::Unassigned);
    }

    /// Records that the stream of gateway `index` ended or did not open.
    pub(crate) fn handle_disconnected(&mut self, now_ms: u64, index: usize, failure: Unknown) {
        self.request_check_after(index, &failure);
        self.ranking.set_responsive(index, false);
        let gateway = &mut self.gateways[index];
        gateway.wake_sender();
        let (was_connected, stream_number) = (gateway.is_connected, gateway.stream_number + 1);
        *gateway = Gateway {
            stream_number,
            is_suspected: gateway.is_suspected,
            last_failure: Some(failure.clone()),
            ..Gateway::default()
        };
        if !failure.reason.is_retryable() && self.get_total_failure().is_some() {
            self.backlog = Backlog::new();
            for (_, call) in self.calls.drain() {
                let _ = call.sender.send(Err(failure.clone()));
            }
        } else if was_connected {
            self.calls.values_mut().for_each(|call| call.close_attempt(index));
            self.fail_over_from(now_ms, index);
        }
    }

    /// Records a read of `size_bytes` from the connection to gateway `index`.
    pub(crate) fn record_input(&mut self, now_ms: u64, index: usize, size_bytes: usize) {
        if size_bytes < MIN_SEGMENT_BYTES {
            return;
        }
        let gateway = &mut self.gateways[index];
        if gateway.input_bytes > 0 {
            gateway.transfer_ms += now_ms.saturating_sub(gateway.silence_start_ms);
        }
        gateway.input_bytes += size_bytes;
        gateway.total_input_bytes += size_bytes as u64;
        gateway.silence_start_ms = now_ms;
        gateway.is_input_unary = false;
    }

    /// Returns the input that [`Self::record_input`] has counted for the current streams.
    pub(crate) fn count_input_bytes(&self) -> u64 {
        self.gateways.iter().map(|gateway| gateway.total_input_bytes).sum()
    }

    /// Records the end of a unary call to gateway `index`. An HTTP/2 proxy can pass it to another node than the stream.
    pub(crate) fn record_unary_reply(&mut self, index: usize) {
        self.gateways[index].is_input_unary = true;
    }

    pub(super) fn detect_silent_gateways(&mut self, now_ms: u64) {
        let is_overdue = |gateway: &Gateway| gateway.is_overdue(now_ms, gateway.silence_start_ms);
        for index in (0..self.gateways.len()).filter(|&index| is_overdue(&self.gateways[index])) {
            self.request_check(index);
        }
        // If every gateway is overdue, the cause is probably this process or its network, and moving is useless.
        if !self.gateways.iter().any(|gateway| gateway.is_responsive() && !is_overdue(gateway)) {
            return;
        }
        let is_newly_silent =
            |&index: &usize| self.gateways[index].is_responsive() && is_overdue(&self.gateways[index]);
        let (uploading_indexes, silent_indexes): (Vec<_>, Vec<_>) = (0..self.gateways.len())
            .filter(is_newly_silent)
            .partition(|&index| self.gateways[index].is_uploading);
        // The queue of this client's uplink can interrupt the reports of an upload. It then delays the probes of all gateways.
        for indexes in
            uploading_indexes.into_iter().filter_map(|index| self.ranking.start_comparison(now_ms, index))
        {
            let _ = self.comparison_sender.unbounded_send(indexes);
        }
        for &index in &silent_indexes {
            self.gateways[index].is_silent = true;
            self.ranking.set_responsive(index, false);
        }
        for index in silent_indexes {
            self.fail_over_from(now_ms, index);
        }
    }

    /// Moves the calls of gateway `index`, which has not answered a probe, unless it has sent input since `start_ms`. The
    /// response to a probe waits behind a transfer.
    pub(crate) fn handle_missed_probe(&mut self, now_ms: u64, index: usize, start_ms: u64) {
        let has_alternative = self.find_responsive_gateway(0, |other_index| other_index != index).is_some();
        let gateway = &mut self.gateways[index];
        if has_alternative && gateway.is_responsive() && gateway.silence_start_ms < start_ms {
            (gateway.is_silent, gateway.has_missed_probe) = (true, true);
            self.ranking.set_responsive(index, false);
            self.fail_over_from(now_ms, index);
        }
    }

    /// Reverts [`Self::handle_missed_probe`] for gateway `index`.
    pub(crate) fn handle_probe_end(&mut self, index: usize) {
        if std::mem::take(&mut self.gateways[index].has_missed_probe) {
            self.gateways[index].is_silent = false;
            self.ranking.set_responsive(index, true);
        }
    }

    fn fail_over_from(&mut self, now_ms: u64, index: usize) {
        self.gateways[index].queue.clear();
        self.metrics.failover_count += self.reassign_calls(now_ms, |state| {
            state == CallState::Queued(index) || state == CallState::Sent(index)
        });
    }
}
