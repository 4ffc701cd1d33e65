//! A timer with microsecond resolution. The tokio timer rounds up to whole milliseconds.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::unix::AsyncFd;

use super::socket::register_readable;

/// A timer that would expire this much too early is moved. A busy driver has no such deadline and saves the system
/// call, and a quiet one saves a wake-up.
const MAX_EARLY_DURATION: Duration = Duration::from_millis(20);

pub(super) struct PreciseTimer {
    descriptor: AsyncFd<OwnedFd>,
    /// The deadline that the kernel timer is set to, until it has expired.
    armed_deadline: Option<Instant>,
}

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let descriptor =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        Ok(Self { descriptor: register_readable(descriptor)?, armed_deadline: None })
    }

    /// Completes at `deadline`, or slightly earlier if the timer of a cancelled call expires first.
    pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        if self.armed_deadline.is_none_or(|armed| !(armed..armed + MAX_EARLY_DURATION).contains(&deadline)) {
            // A zero value would disarm the timer.
            let delay = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
            let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(self.descriptor.get_ref(), TimerfdTimerFlags::empty(), &setting)?;
            self.armed_deadline = Some(deadline);
        }
        // Setting the timer resets its expiration count, so the descriptor is never read.
        self.descriptor.readable().await?.clear_ready();
        self.armed_deadline = None;
        Ok(())
    }
}
