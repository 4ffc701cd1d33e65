//! Clock readings, which protocol logic receives as parameters.

/// The most by which disputed clocks may lengthen a TTL. Beyond it, the bundle is refused until they agree.
pub const MAX_TTL_EXTENSION_MS: u64 = 10_000;

/// The result of comparing a node's clocks with those of its peers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub enum ClockState {
    /// The process has just started, and its time may be arbitrarily wrong.
    Starting,
    /// No peers that may be correct differ by more than [`MAX_TTL_EXTENSION_MS`].
    #[default]
    Undisputed,
    /// Either the node's region or its other peers are wrong, so no TTL has a safe and timely start.
    Disputed,
}

/// A reading of both clocks of one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub struct Now {
    /// Microseconds since an arbitrary origin. It never decreases within a process, and drives timeouts.
    pub monotonic_us: u64,
    /// The node's time, in milliseconds since the Unix epoch. It includes suspensions of the machine. It jumps, in either
    /// direction, only when the node adopts a step of the system's wall clock or the time of its peers.
    pub wall_ms: u64,
    /// How far `wall_ms` may still jump forward: by `max_lag_ms`, or to a wall clock that the peers have not refuted.
    pub pending_step_ms: u64,
    /// How far `wall_ms` may be behind the time of the peers, or `u64::MAX` until a majority has answered.
    pub max_lag_ms: u64,
    /// Whether the time can be used.
    pub state: ClockState,
}

impl Now {
    /// Returns the latest time that may be the correct one.
    pub fn get_later_time_ms(self) -> u64 {
        self.wall_ms + self.pending_step_ms
    }
}
