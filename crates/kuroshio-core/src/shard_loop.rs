//! The turns of one replica. Each takes all waiting inputs and then advances the replica once, so batches grow with the
//! load.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use foldhash::fast::FixedState;
use kuroshio_proto::{IncomingRequest, NodeId, Now, ReplyAddress, ShardReply};
use kuroshio_replica::{Replica, ReplicaOutput, Watermark};
use kuroshio_storage::StorageError;

use crate::replica_memory::MemoryShare;
use crate::{ShardHandle, ShardInput, WatermarkTable};

const REPORT_INTERVAL_US: u64 = 20_000;
/// A loop that may wait longer than this, as a quiescent one does, reports first.
const MAX_REPORT_AGE_US: u64 = 500_000;

/// An open replica. The host runs one turn at a time, on any thread.
pub struct ShardLoop {
    node: NodeId,
    handle: Arc<ShardHandle>,
    replica: Replica,
    memory_share: Option<MemoryShare>,
    /// The last value that was passed to `watermarks`.
    watermark: Watermark,
    watermarks: Arc<WatermarkTable>,
    /// The requests of the current turn. They follow its other inputs, which may change the role.
    requests: Vec<Vec<(ReplyAddress, IncomingRequest)>>,
    /// The requests without a reply. The replica answers each one, at the latest when its role ends.
    held_addresses: HashSet<ReplyAddress, FixedState>,
    next_report_us: u64,
    next_deadline_us: u64,
}

/// Returns the replies with which `node` states that it does not hold the requests of `addresses`.
pub(crate) fn build_missing_replies(
    node: NodeId,
    addresses: Vec<ReplyAddress>,
) -> Vec<(ReplyAddress, ShardReply)> {
    addresses.into_iter().map(|address| (address, ShardReply::NotLeader(Some(node)))).collect()
}

impl ShardLoop {
    pub(crate) fn new(
        node: NodeId,
        handle: Arc<ShardHandle>,
        mut replica: Replica,
        memory_share: Option<MemoryShare>,
        watermarks: Arc<WatermarkTable>,
    ) -> Self {
        let watermark = watermarks.get_watermark(handle.shard);
        replica.restore_watermark(&watermark);
        handle.publish_report(&replica);
        Self {
            node,
            handle,
            replica,
            memory_share,
            watermark,
            watermarks,
            requests: Vec::new(),
            held_addresses: HashSet::default(),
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
                ShardInput::Requests(arrival_us, mut requests) => {
                    let wait_ms = (now.monotonic_us.saturating_sub(arrival_us) / 1000) as u32;
                    for (address, request) in &mut requests {
                        self.held_addresses.insert(*address);
                        request.set_timeout_ms(request.timeout_ms.saturating_sub(wait_ms));
                    }
                    self.requests.push(requests)
                }
                ShardInput::RequestQuery(mut addresses) => {
                    addresses.retain(|address| !self.held_addresses.contains(address));
                    outputs.push(ReplicaOutput::Replies(build_missing_replies(self.node, addresses)));
                }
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
        let first_index = outputs.len();
        self.replica.poll_outputs(now, outputs)?;
        for output in &outputs[first_index..] {
            if let ReplicaOutput::Replies(replies) = output {
                replies.iter().for_each(|(address, _)| _ = self.held_addresses.remove(address));
                *self.handle.grant.lock() = self.replica.get_grant();
            }
        }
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
