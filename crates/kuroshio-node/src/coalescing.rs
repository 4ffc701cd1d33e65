//! Makes a busy event loop run once per window instead of once per event.
//!
//! At a few thousand events per second, nearly every event would wake the thread, run with cold caches and
//! cause a system call of its own, which costs several times its useful work. So a loop that runs out of work
//! more often than once per window sleeps until the window ends, and then handles everything that has arrived
//! together. A quiet loop never sleeps, and neither does a saturated one. `journal/event-coalescing.md` has the
//! measurements.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// The number of consecutive windows with an event after which the loop counts as busy.
const BUSY_WINDOW_COUNT: u32 = 4;

#[derive(Clone, Copy)]
struct LoopState {
    window_start: Instant,
    /// The number of consecutive windows with an event.
    active_window_count: u32,
    /// The times that the loop ran out of work in this window.
    park_count: u32,
}

thread_local! {
    static LOOP_STATE: Cell<Option<LoopState>> = const { Cell::new(None) };
}

/// Runs on an event loop thread that has no task to run, before it polls its sockets and timers. It sleeps
/// only from the `min_park_count`-th call in a window.
pub(crate) fn wait_for_window(window: Duration, min_park_count: u32) {
    let now = Instant::now();
    let mut state =
        LOOP_STATE.get().unwrap_or(LoopState { window_start: now, active_window_count: 0, park_count: 0 });
    let elapsed = now - state.window_start;
    state.park_count += 1;
    if elapsed >= window {
        let active_window_count = if elapsed < 2 * window {
            state.active_window_count.saturating_add(1)
        } else {
            state.active_window_count / 2
        };
        state = LoopState {
            window_start: now,
            active_window_count: active_window_count.min(4 * BUSY_WINDOW_COUNT),
            park_count: 0,
        };
    } else if state.active_window_count >= BUSY_WINDOW_COUNT && state.park_count >= min_park_count {
        std::thread::sleep(window - elapsed);
        state = LoopState { window_start: state.window_start + window, park_count: 0, ..state };
    }
    LOOP_STATE.set(Some(state));
}
