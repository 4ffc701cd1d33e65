//! Keeps unread watches from taking the flow-control window that the replies of their HTTP/2 connection need.
//!
//! A client returns window only for data that its application has read. Watches therefore leave a part of the window
//! unused. If the client does not return the rest, the connection is retired: it gets a GOAWAY, and its watches end.
//! Those whose consumers read continue on a new connection, and the others follow once they have caught up.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

/// RFC 9113, 6.9.2.
const INITIAL_WINDOW_BYTES: usize = 65_535;
/// A frame is admitted while more than 1/4 of the window is free. A client that reads everything
/// replenishes its window at one half or earlier, and a quarter of Deno's 5 MiB exceeds the largest frame.
const RESERVE_DIVISOR: usize = 4;
/// The time for which a client that has received all output may keep watches waiting.
const RETIREMENT_DELAY: Duration = Duration::from_millis(500);

/// The client's window for the whole connection, which `h2` does not expose. It is an extension of every HTTP/2 request.
pub struct SendWindow {
    state: Mutex<WindowState>,
    capacity_signal: Notify,
    /// Notified when a frame starts to wait.
    exhaustion_signal: Notify,
    retirement: CancellationToken,
}

struct WindowState {
    free_bytes: usize,
    /// The highest value of `free_bytes`.
    size_bytes: usize,
    /// The admitted frames that are not completely written.
    queued_bytes: usize,
    /// The admitted frames that were written or discarded.
    released_count: u64,
}

impl WindowState {
    fn has_capacity(&self) -> bool {
        self.free_bytes > self.queued_bytes + self.size_bytes / RESERVE_DIVISOR
    }
}

impl SendWindow {
    /// Creates the window of a new connection, which `retirement` ends.
    pub fn new(retirement: CancellationToken) -> Arc<Self> {
        let (free_bytes, size_bytes) = (INITIAL_WINDOW_BYTES, INITIAL_WINDOW_BYTES);
        Arc::new(Self {
            state: Mutex::new(WindowState { free_bytes, size_bytes, queued_bytes: 0, released_count: 0 }),
            capacity_signal: Notify::new(),
            exhaustion_signal: Notify::new(),
            retirement,
        })
    }

    /// Records a WINDOW_UPDATE of the connection.
    pub fn record_increment(&self, size_bytes: usize) {
        self.update_state(|state| {
            state.free_bytes += size_bytes;
            state.size_bytes = state.size_bytes.max(state.free_bytes);
        });
    }

    /// Records a written DATA frame of any stream.
    pub fn record_data(&self, size_bytes: usize) {
        self.update_state(|state| state.free_bytes = state.free_bytes.saturating_sub(size_bytes));
    }

    fn update_state(&self, update: impl FnOnce(&mut WindowState)) {
        let mut state = self.state.lock();
        let had_capacity = state.has_capacity();
        update(&mut state);
        if !had_capacity && state.has_capacity() {
            drop(state);
            self.capacity_signal.notify_waiters();
        }
    }

    /// Returns a token that is cancelled when the long-lived streams of the connection must end. The client then gets a GOAWAY.
    pub fn get_retirement_token(&self) -> CancellationToken {
        self.retirement.clone()
    }

    /// Returns the `frame` of a watch once it may be sent.
    pub async fn admit_frame(self: &Arc<Self>, frame: Bytes) -> Bytes {
        loop {
            let capacity_signal = self.capacity_signal.notified();
            {
                let mut state = self.state.lock();
                if state.has_capacity() {
                    state.queued_bytes += frame.len();
                    break;
                }
            }
            self.exhaustion_signal.notify_one();
            capacity_signal.await;
        }
        Bytes::from_owner(QueuedFrame { frame, window: self.clone() })
    }

    /// Ends the watches and completes, once the client keeps them waiting although it has received their frames.
    /// `confirm_output` completes the given time after the client has received all earlier output.
    pub async fn retire_when_exhausted<F: Future<Output = ()>>(
        &self,
        confirm_output: impl Fn(Duration) -> F,
    ) {
        loop {
            self.exhaustion_signal.notified().await;
            while let Some(released_count) = self.get_released_count_if_exhausted() {
                confirm_output(RETIREMENT_DELAY).await;
                if self.get_released_count_if_exhausted() == Some(released_count) {
                    return self.retirement.cancel();
                }
            }
        }
    }

    fn get_released_count_if_exhausted(&self) -> Option<u64> {
        let state = self.state.lock();
        (!state.has_capacity()).then_some(state.released_count)
    }
}

struct QueuedFrame {
    frame: Bytes,
    window: Arc<SendWindow>,
}

impl AsRef<[u8]> for QueuedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}

impl Drop for QueuedFrame {
    fn drop(&mut self) {
        self.window.update_state(|state| {
            state.queued_bytes -= self.frame.len();
            state.released_count += 1;
        });
    }
}
