//! Ends a process in which all event loops are blocked, or the loop of one shard is. Its open sockets would otherwise hide
//! the failure from peers, load balancers and its supervisor, which restarts a process that has ended.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use kuroshio_proto::ShardId;
use parking_lot::Mutex;

use crate::node::exit_process;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The watchdog counts its own checks and not the elapsed time, so a pause of the whole process counts as one.
const MAX_MISSED_CHECK_COUNT: u32 = 8;

static TURN_MONITORS: Mutex<Vec<Weak<TurnMonitor>>> = Mutex::new(Vec::new());

/// Shows the watchdog how long the current turn of a shard's loop has run.
pub(crate) struct TurnMonitor {
    shard: ShardId,
    /// 0 between turns, and otherwise 1 plus the checks since the start of the turn.
    check_count: AtomicU32,
}

impl TurnMonitor {
    pub fn register_shard(shard: ShardId) -> Arc<Self> {
        let monitor = Arc::new(Self { shard, check_count: AtomicU32::new(0) });
        TURN_MONITORS.lock().push(Arc::downgrade(&monitor));
        monitor
    }

    /// Calls `run_turn`. The watchdog ends the process if it does not return.
    pub fn monitor_turn<T>(&self, run_turn: impl FnOnce() -> T) -> T {
        self.check_count.store(1, Ordering::Relaxed);
        let result = run_turn();
        self.check_count.store(0, Ordering::Relaxed);
        result
    }

    /// Counts a check, and returns whether the turn is blocked.
    fn check_turn(&self) -> bool {
        self.check_count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| (count > 0).then_some(count + 1))
            .is_ok_and(|count| count > MAX_MISSED_CHECK_COUNT)
    }
}

fn find_blocked_shard() -> Option<ShardId> {
    let mut monitors = TURN_MONITORS.lock();
    monitors.retain(|monitor| monitor.strong_count() > 0);
    monitors
        .iter()
        .filter_map(Weak::upgrade)
        .find(|monitor| monitor.check_turn())
        .map(|monitor| monitor.shard)
}

/// Starts a task on the current runtime, and a thread that requires it to keep running and every turn to end.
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
        let blocked_s = (CHECK_INTERVAL * MAX_MISSED_CHECK_COUNT).as_secs();
        while missed_count.fetch_add(1, Ordering::Relaxed) < MAX_MISSED_CHECK_COUNT {
            if let Some(shard) = find_blocked_shard() {
                tracing::error!(blocked_s, %shard, "a shard's loop is blocked; stopping the node");
                exit_process(1)
            }
            thread::sleep(CHECK_INTERVAL);
        }
        tracing::error!(blocked_s, "every event loop is blocked; stopping the node");
        exit_process(1)
    })?;
    Ok(())
}
