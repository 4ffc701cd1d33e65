//! The one way to wait for memory.
//!
//! The claims of one holder and one priority form a *lane*, of which only the first is granted. So a holder's backlog
//! delays no other holder, and large claims delay no claim of a higher priority. Lanes take turns.
//!
//! The thread that releases memory reserves it for the claims that then fit, and wakes their tasks. A claim therefore
//! needs no timer, and one whose task is not polled delays no other.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::MutexGuard;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Waker};

use crate::{ByteBudget, MemoryPriority, Reservation};

const MIN_CLEANUP_ORDER_COUNT: usize = 1000;

/// A holder and a priority.
type LaneId = (Option<u64>, MemoryPriority);
/// The `order` of a claim, and a unique number that increases with each claim.
type ClaimKey = (u64, u64);

#[derive(Default)]
pub(crate) struct WaitQueue {
    /// No lane is empty.
    lanes: BTreeMap<LaneId, Lane>,
    /// The highest `order` that each lane has granted.
    granted_orders: BTreeMap<LaneId, u64>,
    /// The length of `granted_orders` after its latest cleanup.
    retained_order_count: usize,
    last_number: u64,
}

struct Lane {
    /// The `last_number` at its creation or its latest grant. The lane with the lowest is served first.
    turn_number: u64,
    waiters: BTreeMap<ClaimKey, Waiter>,
}

struct Waiter {
    size_bytes: usize,
    /// See [`MemoryClaim::promote_if_overtaken`].
    is_promotable: bool,
    waker: Option<Waker>,
}

impl WaitQueue {
    /// Returns the turn number, the lane, the size and the effective priority of the first claim of each lane.
    fn iter_first_claims(&self) -> impl Iterator<Item = (u64, LaneId, usize, MemoryPriority)> {
        self.lanes.iter().map(|(id, lane)| {
            let ((order, _), waiter) = lane.waiters.first_key_value().expect("no lane is empty");
            let is_promoted = waiter.is_promotable && self.granted_orders.get(id) > Some(order);
            (lane.turn_number, *id, waiter.size_bytes, if is_promoted { MemoryPriority::Small } else { id.1 })
        })
    }

    fn remove_waiter(&mut self, id: LaneId, key: ClaimKey) -> Option<Waiter> {
        let waiters = &mut self.lanes.get_mut(&id)?.waiters;
        let waiter = waiters.remove(&key);
        if waiters.is_empty() {
            self.lanes.remove(&id);
        }
        waiter
    }

    /// Removes the `granted_orders` of holders without memory, whose grants can delay no earlier claim.
    fn remove_idle_orders(&mut self, budget: &ByteBudget) {
        if self.granted_orders.len() > 2 * self.retained_order_count + MIN_CLEANUP_ORDER_COUNT {
            self.granted_orders.retain(|id, _| id.0.is_none() || budget.get_holder_bytes(id.0) > 0);
            self.retained_order_count = self.granted_orders.len();
        }
    }

    /// Reserves the memory of all claims that fit in `budget`, and returns their wakers.
    fn grant_claims(&mut self, budget: &ByteBudget) -> Vec<Waker> {
        // A concurrent release either sees this value, or precedes the loads below.
        budget.wake_threshold_bytes.store(usize::MAX, SeqCst);
        let mut wakers = Vec::new();
        while let Some((_, id, size_bytes, priority)) = (self.iter_first_claims())
            .filter(|&(_, id, size_bytes, priority)| size_bytes <= budget.get_max_addition(id.0, priority))
            .min()
        {
            if budget.try_add_bytes(id.0, size_bytes, priority) {
                self.last_number += 1;
                let lane = self.lanes.get_mut(&id).expect("the lane was just listed");
                lane.turn_number = self.last_number;
                let key = *lane.waiters.keys().next().expect("no lane is empty");
                let granted_order = self.granted_orders.entry(id).or_default();
                *granted_order = key.0.max(*granted_order);
                wakers.extend(self.remove_waiter(id, key).and_then(|waiter| waiter.waker));
            }
        }
        self.remove_idle_orders(budget);
        let thresholds = self.iter_first_claims().map(|(_, _, size_bytes, priority)| match priority {
            MemoryPriority::Overcommit => budget.max_bytes,
            _ => (budget.get_limit_bytes(priority) + 1).saturating_sub(size_bytes),
        });
        budget.wake_threshold_bytes.store(thresholds.max().unwrap_or(0), SeqCst);
        wakers
    }
}

impl ByteBudget {
    /// Returns whether any claim waits.
    pub fn has_claims(&self) -> bool {
        !self.lock_queue().lanes.is_empty()
    }

    fn lock_queue(&self) -> MutexGuard<'_, WaitQueue> {
        self.wait_queue.lock().expect("a panic ends the process")
    }

    /// Applies `update`, and grants the claims that fit.
    pub(crate) fn update_queue<T>(&self, update: impl FnOnce(&mut WaitQueue) -> T) -> T {
        let mut queue = self.lock_queue();
        let (output, wakers) = (update(&mut queue), queue.grant_claims(self));
        drop(queue);
        wakers.into_iter().for_each(Waker::wake);
        output
    }
}

/// A position in the wait queue of a budget. It completes with the reservation, and dropping it gives up both.
#[derive(Debug)]
pub struct MemoryClaim {
    /// Empty.
    holder: Reservation,
    /// 0 once the reservation was returned.
    size_bytes: usize,
    lane: LaneId,
    key: ClaimKey,
}

impl Reservation {
    /// Queues for a further reservation of `size_bytes`, after the holder's claims of `priority` and at most this `order`.
    pub fn claim_bytes(&self, size_bytes: usize, priority: MemoryPriority, order: u64) -> MemoryClaim {
        let lane = (self.holder, priority);
        let add_waiter = |queue: &mut WaitQueue| {
            queue.last_number += 1;
            let empty_lane = Lane { turn_number: queue.last_number, waiters: BTreeMap::new() };
            let waiter = Waiter { size_bytes, is_promotable: false, waker: None };
            queue.lanes.entry(lane).or_insert(empty_lane).waiters.insert((order, queue.last_number), waiter);
            queue.last_number
        };
        let number = if size_bytes == 0 { 0 } else { self.budget.update_queue(add_waiter) };
        MemoryClaim { holder: self.create_sibling(), size_bytes, lane, key: (order, number) }
    }
}

impl MemoryClaim {
    /// Returns the reservation if it was granted. Otherwise the grant wakes `waker`.
    pub fn poll_reservation(&mut self, waker: &Waker) -> Poll<Reservation> {
        let mut queue = self.holder.budget.lock_queue();
        if let Some(waiter) = self.find_waiter(&mut queue) {
            waiter.waker = Some(waker.clone());
            return Poll::Pending;
        }
        let mut reservation = self.holder.create_sibling();
        reservation.size_bytes = std::mem::take(&mut self.size_bytes);
        Poll::Ready(reservation)
    }

    /// Gives the claim [`MemoryPriority::Small`] once its lane has granted a higher `order`. A client that reads its replies
    /// in the order of its requests releases nothing while the oldest one waits.
    pub fn promote_if_overtaken(&self) {
        let promote_waiter = |waiter: &mut Waiter| waiter.is_promotable = true;
        self.holder.budget.update_queue(|queue| self.find_waiter(queue).map(promote_waiter));
    }

    fn find_waiter<'a>(&self, queue: &'a mut WaitQueue) -> Option<&'a mut Waiter> {
        queue.lanes.get_mut(&self.lane)?.waiters.get_mut(&self.key)
    }
}

impl Future for MemoryClaim {
    type Output = Reservation;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Reservation> {
        self.poll_reservation(context.waker())
    }
}

impl Drop for MemoryClaim {
    fn drop(&mut self) {
        if self.size_bytes > 0
            && self.holder.budget.update_queue(|queue| queue.remove_waiter(self.lane, self.key)).is_none()
        {
            // It was granted. The drop of `holder` releases the memory.
            self.holder.size_bytes = self.size_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::mpsc::{Receiver, Sender, channel};
    use std::task::Wake;
    use std::time::Duration;

    use super::*;
    use crate::MemoryPriority::*;

    struct ChannelWaker(Sender<()>);

    impl Wake for ChannelWaker {
        fn wake(self: Arc<Self>) {
            self.0.send(()).unwrap();
        }
    }

    fn create_waker() -> (Waker, Receiver<()>) {
        let (sender, receiver) = channel();
        (Arc::new(ChannelWaker(sender)).into(), receiver)
    }

    fn take_grant(claim: &mut MemoryClaim) -> Option<Reservation> {
        match claim.poll_reservation(Waker::noop()) {
            Poll::Ready(reservation) => Some(reservation),
            Poll::Pending => None,
        }
    }

    /// Returns a reservation of `size_bytes` in a budget of 1200.
    fn fill_budget(size_bytes: usize) -> Reservation {
        let mut reservation = ByteBudget::new("tests", 1200).create_reservation(None);
        reservation.force_bytes(size_bytes);
        reservation
    }

    #[test]
    fn release_wakes_only_the_claims_that_fit_in_their_order() {
        let (mut filler, (waker, wakeups)) = (fill_budget(900), create_waker());
        let mut claims = [300, 10].map(|size_bytes| filler.claim_bytes(size_bytes, Bulk, 0));
        assert!(claims.iter_mut().all(|claim| claim.poll_reservation(&waker).is_pending()));
        assert!(take_grant(&mut filler.claim_bytes(100, Medium, 0)).is_some());
        filler.release_bytes(299);
        assert_eq!(wakeups.try_iter().count(), 0);
        filler.release_bytes(1);
        assert_eq!((wakeups.try_iter().count(), filler.get_budget().get_reserved_bytes()), (1, 900));
        assert_eq!(take_grant(&mut claims[0]).unwrap().get_size_bytes(), 300);
        assert_eq!(wakeups.try_iter().count(), 1);
    }

    #[test]
    fn dropped_claim_passes_its_position_or_its_memory_on() {
        let filler = fill_budget(800);
        let [blocked, granted, mut last] =
            [500, 100, 100].map(|size_bytes| filler.claim_bytes(size_bytes, Bulk, 0));
        drop(blocked);
        assert!(take_grant(&mut last).is_none());
        drop(granted);
        assert!(take_grant(&mut last).is_some());
        drop(last);
        let budget = filler.get_budget();
        assert_eq!((budget.get_reserved_bytes(), budget.wake_threshold_bytes.load(SeqCst)), (800, 0));
    }

    #[test]
    fn holders_take_turns() {
        let mut filler = fill_budget(900);
        let claim_bytes = |holder| filler.get_budget().create_reservation(holder).claim_bytes(10, Bulk, 0);
        let mut claims = [None, None, None, Some(1)].map(claim_bytes);
        filler.release_bytes(20);
        assert_eq!(
            claims.each_mut().map(take_grant).map(|grant| grant.is_some()),
            [true, false, false, true]
        );
    }

    #[test]
    fn former_holders_leave_bounded_state() {
        let budget = ByteBudget::new("tests", 1200);
        for holder in 0..10_000 {
            assert!(
                take_grant(&mut budget.create_reservation(Some(holder)).claim_bytes(10, Bulk, 1)).is_some()
            );
        }
        assert!(budget.lock_queue().granted_orders.len() < 2 * MIN_CLEANUP_ORDER_COUNT);
    }

    #[test]
    fn overcommit_needs_one_free_byte() {
        let mut filler = fill_budget(1200);
        let _claims = [5000, 1].map(|size_bytes| filler.claim_bytes(size_bytes, Overcommit, 0));
        assert_eq!(filler.get_budget().get_reserved_bytes(), 1200);
        filler.release_bytes(1);
        assert_eq!(filler.get_budget().get_reserved_bytes(), 6199);
    }

    #[test]
    fn concurrent_threads_lose_no_wakeup_and_stay_within_the_limit() {
        let budget = ByteBudget::new("tests", 1200);
        let repeat_claims = |holder: u64| {
            let ((waker, wakeups), share) = (create_waker(), budget.create_reservation(Some(holder)));
            for _ in 0..2000 {
                let mut claim = share.claim_bytes(500, Bulk, 0);
                while claim.poll_reservation(&waker).is_pending() {
                    wakeups.recv_timeout(Duration::from_secs(60)).expect("a wakeup was lost");
                    assert_eq!(budget.get_reserved_bytes(), 500);
                }
            }
        };
        std::thread::scope(|scope| drop([1, 1, 2].map(|holder| scope.spawn(move || repeat_claims(holder)))));
        assert_eq!(budget.get_reserved_bytes(), 0);
    }
}
