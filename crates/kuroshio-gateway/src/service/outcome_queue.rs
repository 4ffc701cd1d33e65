//! The outcomes that wait for memory, in the order in which each token sent their requests.
//!
//! A client that reads its replies in that order frees nothing while its oldest request waits. If later requests have
//! overtaken that one, it may therefore use the part of the budget that large replies otherwise leave free.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use kuroshio_proto::Unknown;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::Reservation;
use super::query::RESERVATION_POLL_INTERVAL;

/// The time in which the outcomes of older requests can arrive before one takes the free part.
const REORDERING_DELAY: Duration = Duration::from_secs(1);

/// By share index, of which there is a fixed number.
#[derive(Default)]
pub struct OutcomeQueues(Mutex<HashMap<Option<usize>, Arc<Mutex<Queue>>>>);

/// The receipt time of a request, and a unique number.
type WaiterKey = (u64, u64);

#[derive(Default)]
struct Queue {
    waiters: BTreeMap<WaiterKey, Arc<Notify>>,
    next_waiter_id: u64,
    /// The latest receipt time of a request whose outcome got memory.
    latest_admitted_us: u64,
}

struct Waiter<'a>(&'a Mutex<Queue>, WaiterKey);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let waiters = &mut self.0.lock().waiters;
        waiters.remove(&self.1);
        waiters.values().take(1).for_each(|signal| signal.notify_one());
    }
}

impl OutcomeQueues {
    fn get_queue(&self, reservation: &Reservation) -> Arc<Mutex<Queue>> {
        self.0.lock().entry(reservation.get_share_index()).or_default().clone()
    }

    /// Reserves `size_bytes` for the outcome of a request from `received_us`, without waiting.
    pub fn try_reserve(
        &self,
        reservation: &mut Reservation,
        size_bytes: usize,
        received_us: u64,
    ) -> Result<(), Unknown> {
        reservation.resize_to_bulk(size_bytes)?;
        let queue = self.get_queue(reservation);
        let latest_us = &mut queue.lock().latest_admitted_us;
        *latest_us = received_us.max(*latest_us);
        Ok(())
    }

    /// Like [`Self::try_reserve`], and waits. Returns `false` at `deadline`.
    pub async fn wait_for_memory(
        &self,
        reservation: &mut Reservation,
        size_bytes: usize,
        received_us: u64,
        deadline: Instant,
    ) -> bool {
        let (queue, signal, start_time) =
            (self.get_queue(reservation), Arc::new(Notify::new()), Instant::now());
        let key = {
            let mut queue = queue.lock();
            let key = (received_us, queue.next_waiter_id);
            queue.next_waiter_id += 1;
            queue.waiters.insert(key, signal.clone());
            key
        };
        let _waiter = Waiter(&queue, key);
        let reserve_in_turn = async {
            loop {
                while queue.lock().waiters.keys().next() != Some(&key) {
                    signal.notified().await;
                }
                let is_overtaken =
                    queue.lock().latest_admitted_us > received_us && start_time.elapsed() >= REORDERING_DELAY;
                if self.try_reserve(reservation, size_bytes, received_us).is_ok()
                    || (is_overtaken && reservation.resize_to(size_bytes).is_ok())
                {
                    return;
                }
                sleep(RESERVATION_POLL_INTERVAL).await;
            }
        };
        timeout_at(deadline, reserve_in_turn).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_budget::ByteBudget;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_oldest_overtaken_request_uses_the_free_part() {
        let (queues, budget) = (OutcomeQueues::default(), ByteBudget::new("tests", 4000));
        let reserve_outcome = async |received_us| {
            let (mut reservation, deadline) =
                (budget.create_reservation(None), Instant::now() + 10 * REORDERING_DELAY);
            queues.wait_for_memory(&mut reservation, 1000, received_us, deadline).await.then_some(reservation)
        };
        let unread = [reserve_outcome(3).await, reserve_outcome(4).await, reserve_outcome(5).await];
        assert!(unread.iter().all(Option::is_some) && reserve_outcome(6).await.is_none());
        let (second, first) = tokio::join!(reserve_outcome(2), reserve_outcome(1));
        assert!(first.is_some() && second.is_none());
        let (second, ()) = tokio::join!(reserve_outcome(2), async { drop(first) });
        assert!(second.is_some());
    }
}
