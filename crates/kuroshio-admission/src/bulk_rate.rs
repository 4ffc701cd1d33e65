//! The rate at which one node sends and receives snapshots, old entries and moves, all together.
//!
//! The node's replicas report the latency of their commits and syncs. The rate grows in each period in which it is the
//! limit, and falls in each period whose highest latency exceeds the baseline. The two factors balance when a quarter of the
//! periods are slow, so the baseline is the same quantile of the periods without a transfer. A latency that stays high at
//! the lowest rate has another cause, and becomes the new baseline.
//!
//! That rule alone fails on a saturated node: overload control holds the latency constant, so a transfer displaces requests
//! without raising it. Repairs therefore have a second limit, which a backlog or a late node lowers whatever the baseline,
//! also before a transfer starts. Moves are exempt from it, because a move must outpace the writes of its database.
//!
//! A shard that lacks a voter is one failure from an outage, so its transfers have a much higher floor than the others.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;

const PERIOD_US: u64 = 100_000;
/// The floor, by which every transfer ends.
const MIN_BYTES_PER_S: u64 = 4 << 20;
/// The floor of the transfers that restore a missing voter. Five nodes of 25 GB then take the data of a sixth in two minutes.
const URGENT_BYTES_PER_S: u64 = 32 << 20;
const INITIAL_BYTES_PER_S: u64 = 32 << 20;
const MAX_BYTES_PER_S: u64 = 1 << 30;
const INCREASE_PERCENT: u64 = 5;
const DECREASE_PERCENT: u64 = 15;
const BASELINE_PERCENTILE: usize = 75;
const BASELINE_PERIOD_COUNT: usize = 50;
/// A period is slow if its latency exceeds the baseline by both of these together. That latency is about two thirds of
/// a local client's.
const TOLERANCE_PERCENT: u64 = 35;
const TOLERANCE_US: u64 = 500;
/// The unused time that a late sender may still use.
const MAX_BURST_US: u64 = 10_000;
/// The time without a transfer after which the rate returns to its initial value.
const IDLE_TIMEOUT_US: u64 = 10_000_000;

struct State {
    bytes_per_s: u64,
    /// The time up to which the rate is used.
    reserved_until_us: u64,
    /// The second limit of repairs, and the time up to which it is used.
    repair_bytes_per_s: u64,
    repair_reserved_until_us: u64,
    /// The time up to which `URGENT_BYTES_PER_S` is used.
    urgent_reserved_until_us: u64,
    /// The bytes reserved in the current period.
    period_bytes: u64,
    /// The highest latency of each recent period that no transfer above the floor affected.
    baseline_latencies_us: VecDeque<u64>,
}

/// The adaptive rate that all bulk transfers of a node share. Times are monotonic.
pub struct BulkRate {
    state: Mutex<State>,
    /// The current period. Commits reach only these fields, except for the first of a period.
    period_number: AtomicU64,
    max_latency_us: AtomicU64,
    has_backlog: AtomicBool,
    is_late: AtomicBool,
}

impl Default for BulkRate {
    fn default() -> Self {
        let state = State {
            bytes_per_s: INITIAL_BYTES_PER_S,
            reserved_until_us: 0,
            repair_bytes_per_s: MAX_BYTES_PER_S,
            repair_reserved_until_us: 0,
            urgent_reserved_until_us: 0,
            period_bytes: 0,
            baseline_latencies_us: VecDeque::new(),
        };
        Self {
            state: state.into(),
            period_number: 0.into(),
            max_latency_us: 0.into(),
            has_backlog: false.into(),
            is_late: false.into(),
        }
    }
}

impl std::fmt::Debug for BulkRate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("BulkRate").field(&self.get_bytes_per_s()).finish()
    }
}

impl BulkRate {
    /// Returns the current rate of repairs. That of moves is at least as high.
    pub fn get_bytes_per_s(&self) -> u64 {
        let state = self.state.lock();
        state.bytes_per_s.min(state.repair_bytes_per_s)
    }

    /// Records the latency of a commit or a sync that has just ended.
    pub fn record_latency(&self, now_us: u64, latency_us: u64) {
        self.advance_period(now_us);
        if latency_us > self.max_latency_us.load(Relaxed) {
            self.max_latency_us.fetch_max(latency_us, Relaxed);
        }
    }

    /// Records that the store does not keep up with its writes, which makes the current period slow.
    pub fn record_backlog(&self, now_us: u64) {
        self.advance_period(now_us);
        self.has_backlog.store(true, Relaxed);
    }

    /// Records that the event loops do not keep up with their input, which lowers only the rate of repairs.
    pub fn record_lateness(&self, now_us: u64) {
        self.advance_period(now_us);
        self.is_late.store(true, Relaxed);
    }

    /// Reserves the rate for `size_bytes`, after all earlier reservations. Returns the time until this one has ended.
    pub fn reserve_bytes(&self, now_us: u64, size_bytes: u64) -> u64 {
        self.advance_period(now_us);
        let state = &mut *self.state.lock();
        state.period_bytes += size_bytes;
        extend_reservation(&mut state.reserved_until_us, now_us, size_bytes, state.bytes_per_s)
    }

    /// Like [`Self::reserve_bytes`], for a snapshot or old entries.
    pub fn reserve_repair_bytes(&self, now_us: u64, size_bytes: u64) -> u64 {
        let shared_delay_us = self.reserve_bytes(now_us, size_bytes);
        let state = &mut *self.state.lock();
        extend_reservation(&mut state.repair_reserved_until_us, now_us, size_bytes, state.repair_bytes_per_s)
            .max(shared_delay_us)
    }

    /// Like [`Self::reserve_repair_bytes`], for a shard that lacks a voter.
    pub fn reserve_urgent_bytes(&self, now_us: u64, size_bytes: u64) -> u64 {
        let bytes_per_s = self.get_bytes_per_s();
        if bytes_per_s >= URGENT_BYTES_PER_S {
            return self.reserve_repair_bytes(now_us, size_bytes);
        }
        // It uses up the adaptive rate, and leaves no debt that would stop the other transfers afterwards.
        self.reserve_repair_bytes(now_us, size_bytes * bytes_per_s / URGENT_BYTES_PER_S);
        extend_reservation(
            &mut self.state.lock().urgent_reserved_until_us,
            now_us,
            size_bytes,
            URGENT_BYTES_PER_S,
        )
    }

    fn advance_period(&self, now_us: u64) {
        let number = now_us / PERIOD_US;
        if number > self.period_number.load(Relaxed) && number > self.period_number.fetch_max(number, Relaxed)
        {
            let (latency_us, has_backlog) =
                (self.max_latency_us.swap(0, Relaxed), self.has_backlog.swap(false, Relaxed));
            let mut state = self.state.lock();
            state.end_period(now_us, latency_us, has_backlog);
            state.adjust_repair_rate(self.is_late.swap(false, Relaxed) || has_backlog);
        }
    }
}

/// Moves `end_us` by the duration of `size_bytes`, and returns the time from `now_us` until then.
fn extend_reservation(end_us: &mut u64, now_us: u64, size_bytes: u64, bytes_per_s: u64) -> u64 {
    *end_us = now_us.saturating_sub(MAX_BURST_US).max(*end_us) + size_bytes * 1_000_000 / bytes_per_s;
    end_us.saturating_sub(now_us)
}

fn decrease_rate(bytes_per_s: u64) -> u64 {
    MIN_BYTES_PER_S.max(bytes_per_s * (100 - DECREASE_PERCENT) / 100)
}

fn increase_rate(bytes_per_s: u64) -> u64 {
    MAX_BYTES_PER_S.min(bytes_per_s * (100 + INCREASE_PERCENT) / 100)
}

impl State {
    fn adjust_repair_rate(&mut self, is_saturated: bool) {
        self.repair_bytes_per_s = match is_saturated {
            true => decrease_rate(self.repair_bytes_per_s.min(self.bytes_per_s)),
            false => increase_rate(self.repair_bytes_per_s),
        };
    }

    /// `latency_us` is 0 for a period without a commit or a sync.
    fn end_period(&mut self, now_us: u64, latency_us: u64, has_backlog: bool) {
        let used_bytes_per_s = std::mem::take(&mut self.period_bytes) * (1_000_000 / PERIOD_US);
        let idle_us = now_us.saturating_sub(self.reserved_until_us);
        let is_idle = used_bytes_per_s == 0 && idle_us > 2 * PERIOD_US;
        if latency_us > 0
            && (is_idle || self.bytes_per_s == MIN_BYTES_PER_S || self.baseline_latencies_us.is_empty())
        {
            self.baseline_latencies_us.push_front(latency_us);
            self.baseline_latencies_us.truncate(BASELINE_PERIOD_COUNT);
        }
        if idle_us > IDLE_TIMEOUT_US {
            self.bytes_per_s = INITIAL_BYTES_PER_S;
        } else if !is_idle && (has_backlog || latency_us > self.compute_max_latency_us()) {
            self.bytes_per_s = decrease_rate(self.bytes_per_s);
        } else if used_bytes_per_s >= self.bytes_per_s * 3 / 5 {
            self.bytes_per_s = increase_rate(self.bytes_per_s);
        }
    }

    fn compute_max_latency_us(&self) -> u64 {
        let mut latencies_us = Vec::from_iter(self.baseline_latencies_us.iter().copied());
        latencies_us.sort_unstable();
        let baseline_us = latencies_us.get(latencies_us.len() * BASELINE_PERCENTILE / 100).unwrap_or(&0);
        baseline_us * (100 + TOLERANCE_PERCENT) / 100 + TOLERANCE_US
    }
}
