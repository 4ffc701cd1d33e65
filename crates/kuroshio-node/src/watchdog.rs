//! Ends a process whose event loops are all blocked. Its open sockets would otherwise hide the failure from peers, load
//! balancers and its supervisor, which restarts a process that has ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use std::{io, thread};

use crate::node::exit_process;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The watchdog counts its own checks and not the elapsed time, so a pause of the whole process counts as one.
const MAX_MISSED_CHECK_COUNT: u32 = 8;

/// Starts a task on the current runtime, and a thread that requires it to keep running.
pub(crate) fn start_watchdog() -> io::Result<()> {
    let missed_count = Arc::new(AtomicU32::new(0));
    let task_missed_count = missed_count.clone();
    tokio::spawn(async move {
        loop {
            task_missed_count.store(0, Ordering::Relaxed);
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    });
    thread::Builder::new().name("watchdog".into()).spawn(move || {
        while missed_count.fetch_add(1, Ordering::Relaxed) < MAX_MISSED_CHECK_COUNT {
            thread::sleep(CHECK_INTERVAL);
        }
        let blocked_s = (CHECK_INTERVAL * MAX_MISSED_CHECK_COUNT).as_secs();
        tracing::error!(blocked_s, "every event loop is blocked; stopping the node");
        exit_process(1)
    })?;
    Ok(())
}
