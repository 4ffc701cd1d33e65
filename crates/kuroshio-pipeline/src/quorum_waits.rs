//! The time for which each traced request waits for a quorum: for the commit of its entry, or for a read barrier.

use foldhash::HashMap;
use kuroshio_proto::ReplyAddress;

#[derive(Default)]
struct QuorumWait {
    total_us: u64,
    /// The time at which the barrier that the request waits for was polled.
    barrier_start_us: Option<u64>,
}

/// It is empty unless a request is traced.
#[derive(Default)]
pub(crate) struct QuorumWaits {
    waits: HashMap<ReplyAddress, QuorumWait>,
    /// While the replies of a committed entry are sent, the time since its proposal.
    pub entry_wait_us: Option<u64>,
}

impl QuorumWaits {
    pub fn is_empty(&self) -> bool {
        self.waits.is_empty()
    }

    pub fn insert_request(&mut self, address: ReplyAddress) {
        self.waits.entry(address).or_default();
    }

    pub fn remove_request(&mut self, address: ReplyAddress) -> u64 {
        self.waits.remove(&address).map_or(0, |wait| wait.total_us)
    }

    pub fn record_outcome(&mut self, address: ReplyAddress) {
        if let Some(wait) = self.waits.get_mut(&address) {
            wait.total_us += self.entry_wait_us.unwrap_or(0);
        }
    }

    pub fn record_barrier_start(&mut self, address: ReplyAddress, now_us: u64) {
        if let Some(wait) = self.waits.get_mut(&address) {
            wait.barrier_start_us = Some(now_us);
        }
    }

    pub fn record_barrier_end(&mut self, address: ReplyAddress, now_us: u64) {
        if let Some(wait) = self.waits.get_mut(&address) {
            wait.total_us +=
                wait.barrier_start_us.take().map_or(0, |start_us| now_us.saturating_sub(start_us));
        }
    }
}
