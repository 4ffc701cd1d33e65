//! Tells a leader whether its scans progress, so that it can distinguish a long one from a hung one.
//!
//! A scan may pass millions of tombstones inside one call of RocksDB, so the measure is the CPU time of its thread. A queued
//! scan progresses while any of the scans does for whose threads it waits.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::clock::{find_thread_clock, read_clock_ns};

#[derive(Default)]
struct MonitorState {
    /// The CPU clocks of the threads that run scans, by the scan's number.
    thread_clocks: HashMap<u64, libc::clockid_t>,
    finished_count: u64,
}

#[derive(Default)]
pub(crate) struct ScanMonitor {
    scan_count: AtomicU64,
    state: Mutex<MonitorState>,
}

#[derive(Clone)]
pub(crate) struct MonitoredScan {
    monitor: Arc<ScanMonitor>,
    number: u64,
}

impl ScanMonitor {
    pub fn register_scan(self: &Arc<Self>) -> MonitoredScan {
        MonitoredScan { monitor: self.clone(), number: self.scan_count.fetch_add(1, Ordering::Relaxed) }
    }
}

impl MonitoredScan {
    pub fn run_scan<T>(&self, work: impl FnOnce() -> T) -> T {
        if let Some(clock) = find_thread_clock() {
            self.monitor.state.lock().thread_clocks.insert(self.number, clock);
        }
        let result = work();
        let mut state = self.monitor.state.lock();
        state.thread_clocks.remove(&self.number);
        state.finished_count += 1;
        result
    }

    /// Returns a number that changes while the scan progresses.
    pub fn read_progress(&self) -> u64 {
        let state = self.monitor.state.lock();
        match state.thread_clocks.get(&self.number) {
            Some(clock) => read_clock_ns(clock),
            None => {
                state.thread_clocks.values().map(read_clock_ns).fold(state.finished_count, u64::wrapping_add)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::time::Duration;

    use super::*;

    #[test]
    fn running_and_queued_scans_progress_until_the_running_one_blocks() {
        let monitor = Arc::<ScanMonitor>::default();
        let scans = [(); 2].map(|()| monitor.register_scan());
        let wait_for_state = |is_progressing: bool| {
            let has_state = |_| {
                let counts = scans.each_ref().map(MonitoredScan::read_progress);
                std::thread::sleep(Duration::from_millis(30));
                scans
                    .iter()
                    .zip(counts)
                    .all(|(scan, count)| count > 0 && (scan.read_progress() != count) == is_progressing)
            };
            assert!((0..1000).any(has_state), "is_progressing never became {is_progressing}");
        };
        let (running_scan, (sender, receiver)) = (scans[0].clone(), channel());
        let thread = std::thread::spawn(move || {
            running_scan.run_scan(|| {
                while receiver.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {}
                receiver.recv().unwrap_err()
            })
        });
        wait_for_state(true);
        sender.send(()).unwrap();
        wait_for_state(false);
        drop(sender);
        thread.join().unwrap();
        assert_eq!(scans[1].read_progress(), 1);
    }
}
