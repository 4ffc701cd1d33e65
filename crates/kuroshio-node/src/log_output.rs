//! Standard error behind a bounded queue. A closed, full or blocked output loses lines, and never stops a node.

use std::time::Duration;

use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

const MAX_QUEUED_LINE_COUNT: usize = 8192;
/// The time for which a blocked output may delay the end of the process.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

static WORKER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Starts the thread that writes to standard error, and returns its queue.
pub fn start_log_output() -> NonBlocking {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT);
    let (writer, guard) = builder.lossy(true).thread_name("log-output").finish(std::io::stderr());
    *WORKER_GUARD.lock() = Some(guard);
    writer
}

/// Writes the queued lines. The process ends with `exit_code` after `EXIT_TIMEOUT`, unless the caller ends it sooner.
pub fn flush_before_exit(exit_code: i32) {
    let timer = std::thread::Builder::new().spawn(move || {
        std::thread::sleep(EXIT_TIMEOUT);
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(exit_code) }
    });
    if timer.is_ok() {
        // The lock makes a second exiting thread wait for the flush.
        *WORKER_GUARD.lock() = None;
    }
}
