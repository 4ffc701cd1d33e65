//! Clock readings, which protocol logic receives as parameters.

/// A reading of both clocks of one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Default)]
pub struct Now {
    /// Microseconds since an arbitrary origin. It never decreases within a process, and drives timeouts.
    pub monotonic_us: u64,
    /// Milliseconds since the Unix epoch. It may jump in either direction.
    pub wall_ms: u64,
}
