//! Makes a write that finds the disk full wait for space, as on a stalled disk.
//!
//! The disk budget binds only the node's own writers, so another program can take the space of a write that has begun. Unlike
//! a failed sync, a refused write leaves the earlier content intact, so it can be repeated.

use std::fmt::Display;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// One writer logs once a minute.
const RETRIES_PER_WARNING: u64 = 600;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static RETRY_COUNT: AtomicU64 = AtomicU64::new(0);

/// Makes the writes of this process wait for space from now on. Until then they fail, so that a start reports a full disk.
pub fn enable_space_waits() {
    IS_ENABLED.store(true, Relaxed);
}

/// Returns the number of writes that the process has repeated for lack of space.
pub fn count_space_retries() -> u64 {
    RETRY_COUNT.load(Relaxed)
}

/// Blocks until the caller should repeat the write that failed with `error`. Returns `false` if it must report `error` instead.
pub fn wait_for_space(error: impl Display) -> bool {
    if !IS_ENABLED.load(Relaxed) {
        return false;
    }
    if RETRY_COUNT.fetch_add(1, Relaxed).is_multiple_of(RETRIES_PER_WARNING) {
        tracing::warn!(%error, "a write waits for disk space");
    }
    std::thread::sleep(RETRY_INTERVAL);
    true
}

/// Repeats `write` while the disk is full. It must be idempotent, and must not sync.
pub fn retry_on_full_disk<T>(mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match write() {
            Err(error) if error.kind() == io::ErrorKind::StorageFull && wait_for_space(&error) => {}
            result => return result,
        }
    }
}
