//! Clock readings, which protocol logic receives as parameters.

/// A reading of both clocks of one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub struct Now {
    /// Microseconds since an arbitrary origin. It never decreases within a process, and drives timeouts.
    pub monotonic_us: u64,
    /// The node's time, in milliseconds since the Unix epoch. It includes suspensions of the machine. It jumps, in either
    /// direction, only when the node adopts a step of the system's wall clock.
    pub wall_ms: u64,
    /// How far the system's wall clock is ahead of `wall_ms`.
    pub pending_step_ms: u64,
}

impl Now {
    /// Returns the later of the node's time and its system's wall clock. Either may be the correct one.
    pub fn get_later_time_ms(self) -> u64 {
        self.wall_ms + self.pending_step_ms
    }
}
