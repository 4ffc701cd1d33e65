//! Waiting for a condition in tests that run in real time, and counting allocations.

mod allocator;

use std::time::Duration;

use tokio::time::{Instant, sleep};

pub use self::allocator::CountingAllocator;

/// Generous, because tests share the machine.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// The pause after a poll is this multiple of its duration, within the two limits, because a poll may start a process.
const PAUSE_FACTOR: u32 = 10;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The result of one poll: a `bool`, or an `Option` of the awaited value.
pub trait PollResult {
    /// What [`wait_until`] returns.
    type Value;

    /// Returns `None` if the condition does not hold yet.
    fn into_value(self) -> Option<Self::Value>;
}

impl PollResult for bool {
    type Value = ();

    fn into_value(self) -> Option<()> {
        self.then_some(())
    }
}

impl<T> PollResult for Option<T> {
    type Value = T;

    fn into_value(self) -> Self {
        self
    }
}

/// Polls `condition` until it holds, and panics with `description` after [`WAIT_TIMEOUT`].
pub async fn wait_until<R: PollResult>(description: &str, mut condition: impl AsyncFnMut() -> R) -> R::Value {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        let start_time = Instant::now();
        if let Some(value) = condition().await.into_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out after {WAIT_TIMEOUT:?} waiting for: {description}");
        sleep((PAUSE_FACTOR * start_time.elapsed()).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    }
}
