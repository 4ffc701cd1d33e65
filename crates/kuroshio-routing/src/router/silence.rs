//! Measures the time for which a shard has left its requests unanswered.

use std::collections::BTreeMap;

use kuroshio_proto::{RequestClass, ShardId, ShardRequest};

use crate::DeterministicMap;

/// A silence ends once no request has been pending for this long, because nothing would show the shard's recovery.
const IDLE_TIMEOUT_US: u64 = 1_000_000;

/// Classes fail separately: a read needs no disk, and a request with `allows_follower` needs no quorum.
type SilenceKey = (ShardId, RequestClass, bool);

fn get_silence_key(request: &ShardRequest) -> SilenceKey {
    (request.route.shard, request.class, request.allows_follower)
}

/// The requests that arrived since the last successful result.
#[derive(Default)]
struct Silence {
    /// The arrival times of those that are pending, by token.
    arrivals_us: BTreeMap<u64, u64>,
    /// The first arrival and the last end of those that ended without an answer.
    unanswered_interval_us: Option<(u64, u64)>,
}

impl Silence {
    fn get_unanswered_interval_us(&self, now_us: u64) -> Option<(u64, u64)> {
        self.unanswered_interval_us
            .filter(|&(_, end_us)| !self.arrivals_us.is_empty() || now_us < end_us + IDLE_TIMEOUT_US)
    }
}

#[derive(Default)]
pub(super) struct SilenceTable(DeterministicMap<SilenceKey, Silence>);

impl SilenceTable {
    /// Returns the time for which the shard of `request` has had such requests and answered none.
    pub fn measure_silence_us(&self, now_us: u64, request: &ShardRequest) -> u64 {
        let Some(silence) = self.0.get(&get_silence_key(request)) else { return 0 };
        let ended_us = silence.get_unanswered_interval_us(now_us).map_or(now_us, |(start_us, _)| start_us);
        let pending_us = silence.arrivals_us.first_key_value().map_or(now_us, |(_, &arrival_us)| arrival_us);
        now_us.saturating_sub(ended_us.min(pending_us))
    }

    /// Returns whether a request is pending whose answer would end the silence.
    pub fn has_pending_request(&self, request: &ShardRequest) -> bool {
        self.0.get(&get_silence_key(request)).is_some_and(|silence| !silence.arrivals_us.is_empty())
    }

    pub fn add_request(&mut self, now_us: u64, token: u64, request: &ShardRequest) {
        if request.wait_ms == 0 {
            let silence = self.0.entry(get_silence_key(request)).or_default();
            silence.unanswered_interval_us = silence.get_unanswered_interval_us(now_us);
            silence.arrivals_us.insert(token, now_us);
        }
    }

    /// Records that the shard of `request` has served it.
    pub fn record_answer(&mut self, request: &ShardRequest) {
        self.0.remove(&get_silence_key(request));
    }

    /// Records an error of the shard. It does not end the silence of other requests, because a stalled leader still
    /// enforces quotas.
    pub fn record_error(&mut self, token: u64, request: &ShardRequest) {
        if let Some(silence) = self.0.get_mut(&get_silence_key(request)) {
            silence.arrivals_us.remove(&token);
        }
    }

    /// Records the end of the request `token`. It is unanswered unless an answer or an error was recorded.
    pub fn remove_request(&mut self, now_us: u64, token: u64, request: &ShardRequest) {
        if let Some(silence) = self.0.get_mut(&get_silence_key(request))
            && let Some(arrival_us) = silence.arrivals_us.remove(&token)
        {
            let start_us = silence.unanswered_interval_us.map_or(arrival_us, |(start_us, _)| start_us);
            silence.unanswered_interval_us = Some((start_us.min(arrival_us), now_us));
        }
    }
}
