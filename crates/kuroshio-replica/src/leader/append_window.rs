//! Limits the unacknowledged entries of a follower to what it acknowledges in one period.
//!
//! By Little's law the entries then wait for about that long in the connection, which the leader's node shares with
//! its other shards and with the control plane. A further backlog waits in this shard's log. While acknowledgments
//! take less than a period, the window grows with each of them.

/// The window of a follower that has acknowledged nothing recently.
const MIN_WINDOW_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct AppendWindow {
    period_number: u64,
    /// The bytes acknowledged in that period, and in the one before it.
    current_bytes: u64,
    previous_bytes: u64,
}

impl AppendWindow {
    pub fn record_acknowledgment(&mut self, period_number: u64, acknowledged_bytes: u64) {
        self.enter_period(period_number);
        self.current_bytes += acknowledged_bytes;
    }

    pub fn compute_window_bytes(&mut self, period_number: u64) -> u64 {
        self.enter_period(period_number);
        MIN_WINDOW_BYTES + self.current_bytes.max(self.previous_bytes)
    }

    fn enter_period(&mut self, period_number: u64) {
        if period_number != self.period_number {
            let previous_bytes = if period_number == self.period_number + 1 { self.current_bytes } else { 0 };
            *self = Self { period_number, current_bytes: 0, previous_bytes };
        }
    }
}
