//! Bounds the time that the event loops spend on delivering feed pages while they have other work.
//!
//! One commit can cause thousands of deliveries, so subscribers could take a whole core from the commits that they wait for. Each
//! page adds its estimated cost to a debt, which falls with the time of other tasks and ends whenever the loop is idle. While
//! the debt exceeds a slice, pages wait, and their databases take turns. Subscribers then lag, and commits do not.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_admission::{FairQueue, ItemLimits};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::ServiceHost;

/// Feeds get one part in this many of a saturated event loop.
const SHARE_DIVISOR: u64 = 5;
/// The debt up to which a page does not wait.
const SLICE_US: u64 = 1000;
/// The estimated cost of encoding and writing a page.
const PAGE_COST_US: usize = 10;
const BYTES_PER_US: usize = 250;
/// A loop that returns to a yielding task within this time has no other work.
const MAX_IDLE_PASS_DURATION: Duration = Duration::from_micros(50);

#[derive(Default)]
struct ShareState {
    debt_us: u64,
    /// By a hash of the database's name, with their costs.
    waiters: FairQueue<u64, (u64, oneshot::Sender<()>)>,
    has_repayment_task: bool,
}

impl ShareState {
    /// Reduces the debt after a pass of an event loop that took `duration`, and admits waiting pages.
    fn record_pass(&mut self, duration: Duration, loop_count: u64) {
        self.debt_us = match duration <= MAX_IDLE_PASS_DURATION {
            true => 0,
            false => self.debt_us.saturating_sub(duration.as_micros() as u64 * loop_count / SHARE_DIVISOR),
        };
        while self.debt_us < SLICE_US * loop_count
            && let Some(((cost_us, sender), _)) = self.waiters.pop_item(0, |_| true)
        {
            self.debt_us += if sender.send(()).is_ok() { cost_us } else { 0 };
        }
    }
}

pub(crate) struct FeedShare {
    host: Arc<dyn ServiceHost>,
    state: Arc<Mutex<ShareState>>,
}

impl FeedShare {
    pub fn new(host: Arc<dyn ServiceHost>) -> Self {
        Self { host, state: Arc::default() }
    }

    /// Returns once a page of `size_bytes` may be delivered to the token `holder`. Within the share it does not yield.
    pub async fn wait_for_turn(&self, database_hash: u64, holder: Option<u64>, size_bytes: usize) {
        let cost_us = (PAGE_COST_US + size_bytes / BYTES_PER_US) as u64;
        let receiver = {
            let mut state = self.state.lock();
            if state.debt_us < SLICE_US && state.waiters.is_empty() {
                state.debt_us += cost_us;
                return;
            }
            let (sender, receiver) = oneshot::channel();
            let limits = ItemLimits {
                cost_us: cost_us as u32,
                size_bytes: 0,
                deadline_us: u64::MAX,
                holder,
                source: 0,
            };
            state.waiters.push_item(0, database_hash, (cost_us, sender), limits);
            // A task repays the debt, because the caller may not be polled while its client does not read.
            if !std::mem::replace(&mut state.has_repayment_task, true) {
                self.host.spawn_task(Box::pin(repay_debt(self.host.clone(), self.state.clone())));
            }
            receiver
        };
        receiver.await.ok();
    }
}

async fn repay_debt(host: Arc<dyn ServiceHost>, state: Arc<Mutex<ShareState>>) {
    let loop_count = host.count_loops() as u64;
    loop {
        let start_time = host.read_time();
        host.wait_for_pass().await;
        let mut state = state.lock();
        state.record_pass(host.measure_elapsed(start_time), loop_count);
        if state.waiters.is_empty() && state.debt_us < SLICE_US {
            state.has_repayment_task = false;
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::{join, join_all};
    use tokio::task::yield_now;
    use tokio::time::Instant;

    use super::*;
    use crate::TokioHost;

    /// Costs 2 ms.
    const LARGE_PAGE_BYTES: usize = (2000 - PAGE_COST_US) * BYTES_PER_US;

    /// Returns the time that 50 subscribers of one database need for two large pages each, and the longest wait of a subscriber
    /// of another, while each pass of the loop takes `pass_duration`.
    async fn measure_deliveries(pass_duration: Duration) -> (Duration, Duration) {
        let (share, start_time, max_wait) =
            (FeedShare::new(Arc::new(TokioHost)), Instant::now(), Cell::new(Duration::ZERO));
        let receive_large_pages = async |_| {
            for _ in 0..2 {
                share.wait_for_turn(1, None, LARGE_PAGE_BYTES).await;
            }
        };
        let receive_small_pages = async {
            loop {
                let wait_start_time = Instant::now();
                share.wait_for_turn(2, None, 100).await;
                max_wait.set(max_wait.get().max(wait_start_time.elapsed()));
                yield_now().await;
            }
        };
        let occupy_loop = async {
            loop {
                tokio::time::advance(pass_duration).await;
            }
        };
        tokio::select! {
            _ = join_all((0..50).map(receive_large_pages)) => (start_time.elapsed(), max_wait.get()),
            _ = join(receive_small_pages, occupy_loop) => unreachable!("neither loop ends"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pages_get_a_fifth_of_a_busy_loop_and_a_light_feed_passes_them() {
        let (duration, max_wait) = measure_deliveries(Duration::from_millis(2)).await;
        assert!((950..1100).contains(&duration.as_millis()), "duration is {duration:?}");
        assert!(max_wait < Duration::from_millis(50), "max_wait is {max_wait:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn pages_get_all_of_an_idle_loop() {
        let (duration, _) = measure_deliveries(MAX_IDLE_PASS_DURATION / 5).await;
        assert!(duration < Duration::from_millis(10), "duration is {duration:?}");
    }
}
