//! Reads the operating system's clocks for the [`NodeClock`], and runs its timer.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use kuroshio_core::{
    CLOCK_AGREEMENT_DURATION, CLOCK_START_POLL_INTERVAL, CLOCK_UPDATE_INTERVAL, NodeClock, SystemReading,
};
use kuroshio_proto::{ClockState, NodeId, Now};

use crate::node::Node;

/// The clock that includes suspensions of the machine.
#[cfg(target_os = "linux")]
const ELAPSED_CLOCK: libc::clockid_t = libc::CLOCK_BOOTTIME;
#[cfg(not(target_os = "linux"))]
const ELAPSED_CLOCK: libc::clockid_t = libc::CLOCK_MONOTONIC;
/// The readings of which one is almost certainly not interrupted.
const PRECISE_READING_COUNT: usize = 3;

/// Returns 0 if the call fails. It uses the C library, which tests replace through `LD_PRELOAD`.
pub(crate) fn read_clock_ns(clock: &libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is writable.
    unsafe { libc::clock_gettime(*clock, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Returns the CPU clock of the calling thread, which other threads can read.
pub(crate) fn find_thread_clock() -> Option<libc::clockid_t> {
    let mut clock = 0;
    // SAFETY: the calling thread exists, and `clock` is writable.
    let status = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
    (status == 0).then_some(clock)
}

fn read_clock_us(clock: libc::clockid_t) -> i64 {
    (read_clock_ns(&clock) / 1000) as i64
}

struct SystemClocks {
    origin: Instant,
    /// An injected step of the wall clock.
    wall_offset_us: AtomicI64,
}

impl SystemClocks {
    /// Reads the wall clock first, so that an interruption does not look like a step forward.
    fn read_clocks(&self) -> SystemReading {
        SystemReading {
            wall_us: read_clock_us(libc::CLOCK_REALTIME)
                .saturating_add(self.wall_offset_us.load(Ordering::Relaxed)),
            elapsed_us: read_clock_us(ELAPSED_CLOCK),
            monotonic_us: self.origin.elapsed().as_micros() as u64,
        }
    }

    /// Returns a reading by which the node's time may be set.
    fn read_clocks_precisely(&self) -> SystemReading {
        let readings = (0..PRECISE_READING_COUNT).map(|_| self.read_clocks());
        readings
            .max_by_key(|reading| reading.get_wall_origin_us())
            .expect("PRECISE_READING_COUNT is positive")
    }
}

pub(crate) struct Clock {
    system: SystemClocks,
    time: NodeClock,
}

impl Clock {
    pub fn new(node: NodeId) -> Self {
        let system = SystemClocks { origin: Instant::now(), wall_offset_us: AtomicI64::new(0) };
        Self { time: NodeClock::new(node, system.read_clocks_precisely()), system }
    }

    pub fn read_now(&self) -> Now {
        self.time.convert_reading(self.system.read_clocks())
    }

    pub async fn wait_for_first_comparison(&self) {
        while self.read_now().state == ClockState::Starting {
            tokio::time::sleep(CLOCK_START_POLL_INTERVAL).await;
        }
    }

    /// Converts a deadline to a timer's form. A distant one becomes one hour after `now`.
    pub fn convert_deadline(&self, now: Now, deadline_us: u64) -> tokio::time::Instant {
        (self.system.origin + Duration::from_micros(deadline_us.min(now.monotonic_us + 3_600_000_000))).into()
    }

    /// Steps the wall clock. With `resets_time`, the node's time follows at once, until its next comparison.
    pub fn inject_wall_offset(&self, offset_ms: i64, resets_time: bool) {
        self.system.wall_offset_us.store(offset_ms.saturating_mul(1000), Ordering::Relaxed);
        if resets_time {
            self.time.reset_time(self.system.read_clocks_precisely(), CLOCK_UPDATE_INTERVAL);
        }
    }

    pub fn describe_disagreement(&self) -> Option<String> {
        if let Some(lead_us) = self.time.find_dispute_us() {
            return Some(format!(
                "its time is {} that of other nodes, and it is unknown which is correct",
                describe_lead(lead_us / 1000)
            ));
        }
        let lead_us = self.time.find_disagreement_us(self.system.read_clocks_precisely())?;
        Some(format!(
            "its wall clock is {} the node's time; the node adopts that clock once the wall clocks of most \
             nodes of most regions have agreed on it for {} s",
            describe_lead(lead_us / 1000),
            CLOCK_AGREEMENT_DURATION.as_secs()
        ))
    }
}

/// Returns `N s ahead of` or `N s behind`.
pub(crate) fn describe_lead(lead_ms: i64) -> String {
    format!("{} s {}", (lead_ms.unsigned_abs() + 500) / 1000, if lead_ms > 0 { "ahead of" } else { "behind" })
}

impl Node {
    pub(crate) async fn run_clock_updates(&self) {
        loop {
            let (Clock { system, time }, topology) = (&self.clock, self.get_catalog().get_topology());
            let delay = self.update_core(|_, _, outputs| {
                time.update_time(system.read_clocks_precisely(), &topology, outputs)
            });
            tokio::time::sleep(delay).await;
        }
    }

    pub(crate) fn handle_clock_message(&self, sender: NodeId, message: &[u8]) {
        let Clock { system, time } = &self.clock;
        self.update_core(|_, _, outputs| {
            time.handle_message(system.read_clocks_precisely(), sender, message, outputs)
        });
    }
}
