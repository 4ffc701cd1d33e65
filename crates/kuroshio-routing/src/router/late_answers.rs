//! Recognizes the answers to expired requests. They distinguish a leader that is too slow from one that is unreachable.

use std::collections::BTreeMap;

use kuroshio_proto::Flow;

/// A sample suffices. It keeps the oldest requests, which are answered first.
const MAX_REQUEST_COUNT: usize = 4096;
const RETENTION_US: u64 = 30_000_000;

/// The flow and the expiry time of requests that were sent and have no result, by token.
#[derive(Default)]
pub(super) struct ExpiredRequests(BTreeMap<u64, (Flow, u64)>);

impl ExpiredRequests {
    pub fn add_request(&mut self, now_us: u64, token: u64, flow: Flow) {
        while let Some(entry) = self.0.first_entry().filter(|entry| entry.get().1 + RETENTION_US <= now_us) {
            entry.remove();
        }
        if self.0.len() < MAX_REQUEST_COUNT {
            self.0.insert(token, (flow, now_us));
        }
    }

    pub fn remove_request(&mut self, token: u64) -> Option<Flow> {
        self.0.remove(&token).map(|(flow, _)| flow)
    }
}
