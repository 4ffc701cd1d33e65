//! Adapts the timeouts to the delays that a replica has recently observed.
//!
//! A follower watches its leader, and a leader its followers. A silence that ends with a message shows that the
//! peer was slow and not dead, so the election timeout grows, at most twofold per silence. A peer that was
//! disconnected, has restarted or was silent for many timeouts had failed, and does not change the timeout.
//! The same silences set the timeout of liveness probes, unless the peer answered its probes meanwhile.

use std::collections::BTreeMap;

use kuroshio_proto::NodeId;

use crate::Timing;
use crate::clock::Clock;

const HALF_LIFE_US: u64 = 20_000_000;
/// The election timeout is this multiple of the recent delay of a heartbeat.
const DELAY_FACTOR: u64 = 4;
/// The limit of the election timeout, as a multiple of the configured one.
const MAX_TIMEOUT_FACTOR: u64 = 16;
/// The longest silence of a leader and of a follower that counts as a delay, in election timeouts. The second is
/// higher because a leader's own timeout does not delay its replacement.
const MAX_LEADER_SILENCE_FACTOR: u64 = 4;
const MAX_FOLLOWER_SILENCE_FACTOR: u64 = 16;

/// The maximum of a series of durations, each of which halves every `HALF_LIFE_US`.
#[derive(Default)]
pub(crate) struct DecayingMaximum {
    duration_us: u64,
    recorded_us: u64,
}

impl DecayingMaximum {
    pub fn get_duration_us(&self, time_us: u64) -> u64 {
        let age_us = time_us - self.recorded_us;
        let halved_us = self.duration_us >> (age_us / HALF_LIFE_US).min(63);
        halved_us - halved_us * (age_us % HALF_LIFE_US) / (2 * HALF_LIFE_US)
    }

    pub fn record_duration(&mut self, time_us: u64, duration_us: u64) {
        if duration_us > self.get_duration_us(time_us) {
            *self = Self { duration_us, recorded_us: time_us };
        }
    }
}

struct Watch {
    start_us: u64,
    is_leader: bool,
}

pub(crate) struct FailureDetector {
    timing: Timing,
    /// The nodes from which a message is expected within a heartbeat interval. A former leader stays watched.
    watches: BTreeMap<NodeId, Watch>,
    required_timeout: DecayingMaximum,
    /// The delays during which the peer did not answer a liveness probe either.
    recent_pause: DecayingMaximum,
    /// The current election timeout.
    pub timeout_us: u64,
}

impl FailureDetector {
    pub fn new(timing: Timing) -> Self {
        let (watches, required_timeout, recent_pause) = Default::default();
        Self { timing, watches, required_timeout, recent_pause, timeout_us: timing.election_timeout_us }
    }

    pub fn set_timing(&mut self, timing: Timing, clock: &Clock) {
        self.timing = timing;
        self.update_timeout(clock);
    }

    /// Watches `node`, and ends the watches of former followers, which no longer answer this replica.
    pub fn watch_leader(&mut self, node: NodeId, start_us: u64) {
        self.watches.retain(|_, watch| watch.is_leader);
        self.watches.insert(node, Watch { start_us, is_leader: true });
    }

    pub fn watch_follower(&mut self, node: NodeId, start_us: u64) {
        self.watches.insert(node, Watch { start_us, is_leader: false });
    }

    pub fn cancel_watch(&mut self, node: NodeId) {
        self.watches.remove(&node);
    }

    pub fn get_recent_pause_us(&self, clock: &Clock) -> u64 {
        self.recent_pause.get_duration_us(clock.age_us)
    }

    /// Ends the silence of `node`, and updates `timeout_us`. `was_paused` is whether the silence also delayed a probe.
    pub fn record_message(&mut self, node: NodeId, was_paused: bool, clock: &Clock) {
        let Clock { time_us, age_us, .. } = *clock;
        if let Some(Watch { start_us, is_leader }) = self.watches.remove(&node)
            && let max_silence_factor =
                if is_leader { MAX_LEADER_SILENCE_FACTOR } else { MAX_FOLLOWER_SILENCE_FACTOR }
            && time_us - start_us <= max_silence_factor * self.timeout_us
        {
            let delay_us = (time_us - start_us).saturating_sub(self.timing.heartbeat_interval_us);
            self.required_timeout.record_duration(age_us, (DELAY_FACTOR * delay_us).min(2 * self.timeout_us));
            if was_paused {
                self.recent_pause.record_duration(age_us, delay_us);
            }
        }
        self.update_timeout(clock);
    }

    fn update_timeout(&mut self, clock: &Clock) {
        let min_us = self.timing.election_timeout_us;
        self.timeout_us =
            self.required_timeout.get_duration_us(clock.age_us).clamp(min_us, MAX_TIMEOUT_FACTOR * min_us);
    }
}
