//! The node's clocks, in the form that the sans-I/O crates take.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use kuroshio_proto::Now;

pub(crate) struct Clock {
    origin: Instant,
    /// An injected error of the wall clock.
    wall_offset_ms: AtomicI64,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now(), wall_offset_ms: AtomicI64::new(0) }
    }

    pub fn read_now(&self) -> Now {
        let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Now {
            monotonic_us: self.origin.elapsed().as_micros() as u64,
            wall_ms: wall_ms.saturating_add_signed(self.wall_offset_ms.load(Ordering::Relaxed)),
        }
    }

    /// Converts a deadline to a timer's form. A distant one becomes one hour after `now`.
    pub fn convert_deadline(&self, now: Now, deadline_us: u64) -> tokio::time::Instant {
        (self.origin + Duration::from_micros(deadline_us.min(now.monotonic_us + 3_600_000_000))).into()
    }

    pub fn set_wall_offset_ms(&self, offset_ms: i64) {
        self.wall_offset_ms.store(offset_ms, Ordering::Relaxed);
    }
}
