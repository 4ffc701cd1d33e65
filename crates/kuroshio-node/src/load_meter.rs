//! Decides when a shard's event loop needs a thread of its own.
//!
//! The shards share the event loop threads with the gateway and the transport, which saves a wake-up per event.
//! A busy shard is the serial stage of its databases, however: among the other tasks it would get one turn per
//! round and lose its CPU cache, while the gateway accepts ever more requests for it.

const WINDOW_US: u64 = 50_000;
/// The percentages of a window without waiting for an input above which a loop takes a thread, and below which
/// it returns the thread.
const DEDICATED_BUSY_PERCENT: u64 = 70;
const SHARED_BUSY_PERCENT: u64 = 25;

/// Where a shard's event loop runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum ThreadMode {
    Shared,
    Dedicated,
}

/// Measures the share of time in which a loop runs or is ready to run.
pub(crate) struct LoadMeter {
    mode: ThreadMode,
    window_start_us: u64,
    idle_us: u64,
}

impl LoadMeter {
    pub fn new(mode: ThreadMode, now_us: u64) -> Self {
        Self { mode, window_start_us: now_us, idle_us: 0 }
    }

    pub fn record_idle_time(&mut self, idle_us: u64) {
        self.idle_us += idle_us;
    }

    /// Returns the mode in which the loop should continue.
    pub fn choose_mode(&mut self, now_us: u64) -> ThreadMode {
        let elapsed_us = now_us - self.window_start_us;
        if elapsed_us >= WINDOW_US {
            let mode = match elapsed_us.saturating_sub(self.idle_us) * 100 / elapsed_us {
                ..SHARED_BUSY_PERCENT => ThreadMode::Shared,
                SHARED_BUSY_PERCENT..DEDICATED_BUSY_PERCENT => self.mode,
                DEDICATED_BUSY_PERCENT.. => ThreadMode::Dedicated,
            };
            *self = Self::new(mode, now_us);
        }
        self.mode
    }
}

#[cfg(test)]
mod tests {
    use super::ThreadMode::{Dedicated, Shared};
    use super::*;

    #[test]
    fn mode_changes_only_outside_the_hysteresis() {
        let mut meter = LoadMeter::new(Shared, 0);
        for (window_count, (busy_percent, expected)) in
            (1..).zip([(50, Shared), (90, Dedicated), (50, Dedicated), (10, Shared)])
        {
            meter.record_idle_time(WINDOW_US * (100 - busy_percent) / 100);
            assert_eq!(meter.choose_mode(window_count * WINDOW_US), expected);
        }
    }
}
