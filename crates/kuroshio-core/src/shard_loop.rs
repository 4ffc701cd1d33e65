//! The turns of one replica. Each takes all waiting inputs and then advances the replica once, so batches grow with the
//! load.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use kuroshio_proto::{IncomingRequest, Now, ReplyAddress};
use kuroshio_replica::{Replica, ReplicaOutput, Watermark};
use kuroshio_storage::StorageError;

use crate::replica_memory::MemoryShare;
use crate::{ShardHandle, ShardInput, WatermarkTable};

const REPORT_INTERVAL_US: u64 = 20_000;
/// A loop that may wait longer than this, as a quiescent one does, reports first.
const MAX_REPORT_AGE_US: u64 = 500_000;

/// An open replica. The host runs one turn at a time, on any thread.
pub struct ShardLoop {
    handle: Arc<ShardHandle>,
    replica: Replica,
    memory_share: Option<MemoryShare>,
    /// The last value that was passed to `watermarks`.
    watermark: Watermark,
    watermarks: Arc<WatermarkTable>,
    /// The requests of the current turn. They follow its other inputs, which may change the role.
    requests: Vec<Vec<(ReplyAddress, IncomingRequest)>>,
    next_report_us: u64,
    next_deadline_us: u64,
}

impl ShardLoop {
    pub(crate) fn new(
        handle: Arc<ShardHandle>,
        mut replica: Replica,
        memory_share: Option<MemoryShare>,
        watermarks: Arc<WatermarkTable>,
    ) -> Self {
        let watermark = watermarks.get_watermark(handle.shard);
        replica.restore_watermark(&watermark);
        handle.publish_report(&replica);
        Self {
            handle,
            replica,
            memory_share,
            watermark,
            watermarks,
            requests: Vec::new(),
            next_report_us: 0,
            next_deadline_us: 0,
        }
    }

    /// Returns the inbox.
    pub fn get_handle(&self) -> &Arc<ShardHandle> {
        &self.handle
    }

    /// Returns the replica.
    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    /// Records the time that the latest turn took.
    pub fn record_turn_duration(&mut self, duration_us: u64) {
        self.replica.record_turn_duration(duration_us);
    }

    /// Returns the monotonic time of the next turn, if no input arrives before.
    pub fn get_next_deadline_us(&self) -> u64 {
        self.next_deadline_us
    }

    /// Consumes `inputs` and runs the timers. The host passes `outputs` to
    /// [`NodeCore::handle_replica_outputs`](crate::NodeCore::handle_replica_outputs). An error must stop the process.
    pub fn run_turn(
        &mut self,
        now: Now,
        inputs: &mut Vec<ShardInput>,
        outputs: &mut Vec<ReplicaOutput>,
    ) -> Result<(), StorageError> {
        self.handle.turn_us.store(now.monotonic_us, Ordering::Relaxed);
        let shares = self.memory_share.as_mut().and_then(|share| share.update_shares(now.monotonic_us));
        if let Some((equal_bytes, weighted_bytes)) = shares {
            self.replica.set_memory_shares(equal_bytes, weighted_bytes);
        }
        for input in inputs.drain(..) {
            match input {
                ShardInput::Requests(requests) => self.requests.push(requests),
                ShardInput::Message(sender, message) => self.replica.handle_message(now, sender, message),
                ShardInput::PeerDisconnected(peer) => self.replica.handle_peer_disconnected(now, peer),
                ShardInput::LogDurable(write_id) => self.replica.handle_log_durable(now, write_id),
                ShardInput::JobFinished(result) => self.replica.handle_job_result(now, result)?,
                ShardInput::BaseFetched(term, results) => {
                    self.replica.handle_base_results(now, term, results)
                }
                ShardInput::ProbeFinished(probe, result) => {
                    self.replica.handle_probe_result(now, probe, result)
                }
                ShardInput::Call(call) => call(&mut self.replica, now),
            }
        }
        self.submit_requests(now);
        self.replica.poll_outputs(now, outputs)?;
        if self.replica.raise_watermark(&mut self.watermark) {
            self.watermarks.raise_watermark(self.handle.shard, &self.watermark);
        }
        if let Some(share) = &mut self.memory_share {
            share.record_log_growth(outputs.iter().map(ReplicaOutput::measure_log_bytes).sum());
        }
        self.next_deadline_us = self.replica.get_next_deadline_us();
        self.handle.turn_us.store(self.next_deadline_us, Ordering::Relaxed);
        if now.monotonic_us >= self.next_report_us
            || self.next_deadline_us > now.monotonic_us + MAX_REPORT_AGE_US
        {
            self.next_report_us = now.monotonic_us + REPORT_INTERVAL_US;
            self.handle.publish_report(&self.replica);
        }
        Ok(())
    }

    fn submit_requests(&mut self, now: Now) {
        for mut requests in self.requests.drain(..).map(Vec::into_iter) {
            requests
                .as_slice()
                .iter()
                .take(IncomingRequest::PREFETCH_DISTANCE + 1)
                .for_each(|(_, request)| request.prefetch_operation());
            while let Some((address, request)) = requests.next() {
                if let Some((_, later)) = requests.as_slice().get(IncomingRequest::PREFETCH_DISTANCE) {
                    later.prefetch_operation();
                }
                self.replica.handle_request(now, address, request);
            }
        }
    }
}
