//! A database that the cluster does not serve keeps its position and its requests, but releases the permits that others need.

use std::future::pending;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::sleep;

/// The time without any answer after which a database with a pending request is stalled. It exceeds a change of the region.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Tells whether one database is stalled.
#[derive(Clone)]
pub(crate) struct StallFlag(watch::Receiver<bool>);

impl StallFlag {
    /// Returns a flag that is not set, and its setter.
    pub fn new() -> (watch::Sender<bool>, Self) {
        let (sender, receiver) = watch::channel(false);
        (sender, Self(receiver))
    }

    pub fn is_stalled(&self) -> bool {
        *self.0.borrow()
    }

    /// Also returns once the setter is dropped.
    pub async fn wait_for_state(&self, is_stalled: bool) {
        _ = self.0.clone().wait_for(|state| *state == is_stalled).await;
    }

    /// Runs `task`, and releases `permit` of `semaphore` for the rest of each stall that outlasts `delay_release`. The task continues
    /// while it waits for the permit again, because it may hold other permits.
    pub async fn run_with_permit<'a, T, Delay: Future<Output = ()>>(
        &self,
        semaphore: &'a Semaphore,
        mut permit: SemaphorePermit<'a>,
        delay_release: impl Fn() -> Delay,
        task: impl Future<Output = T>,
    ) -> T {
        let (mut receiver, permit_count) = (self.0.clone(), permit.num_permits() as u32);
        let hold_permit = pin!(async move {
            while receiver.wait_for(|is_stalled| *is_stalled).await.is_ok() && receiver.has_changed().is_ok()
            {
                tokio::select! {
                    () = delay_release() => drop(permit),
                    () = self.wait_for_state(false) => continue,
                }
                if receiver.wait_for(|is_stalled| !is_stalled).await.is_err() {
                    return pending().await;
                }
                permit = semaphore.acquire_many(permit_count).await.expect("the semaphore is never closed");
            }
            pending().await
        });
        tokio::select! { result = task => result, result = hold_permit => result }
    }
}

/// Sets a [`StallFlag`] from the requests for one database.
pub(crate) struct StallDetector {
    is_stalled: watch::Sender<bool>,
    answer_count: AtomicU64,
}

impl StallDetector {
    pub fn new() -> (Self, StallFlag) {
        let (is_stalled, flag) = StallFlag::new();
        (Self { is_stalled, answer_count: 0.into() }, flag)
    }

    /// Runs for as long as a request is pending. It never returns.
    pub async fn observe_request(&self) {
        loop {
            let answer_count = self.answer_count.load(Ordering::Relaxed);
            sleep(STALL_TIMEOUT).await;
            self.is_stalled.send_if_modified(|is_stalled| {
                self.answer_count.load(Ordering::Relaxed) == answer_count
                    && !std::mem::replace(is_stalled, true)
            });
        }
    }

    pub fn record_answer(&self) {
        self.answer_count.fetch_add(1, Ordering::Relaxed);
        self.is_stalled.send_if_modified(std::mem::take);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn permit_is_released_only_while_no_request_is_answered() {
        let ((detector, flag), semaphore) = (StallDetector::new(), Semaphore::new(3));
        let observe_permits = async {
            for _ in 0..10 {
                sleep(STALL_TIMEOUT * 3 / 4).await;
                assert_eq!(semaphore.available_permits(), 1);
                detector.record_answer();
            }
            sleep(STALL_TIMEOUT * 3).await;
            assert_eq!(semaphore.available_permits(), 3);
            detector.record_answer();
            sleep(STALL_TIMEOUT / 10).await;
            assert_eq!(semaphore.available_permits(), 1);
        };
        tokio::select! {
            () = flag.run_with_permit(&semaphore, semaphore.try_acquire_many(2).unwrap(), || async {}, observe_permits) => {}
            () = detector.observe_request() => unreachable!(),
        }
        assert_eq!(semaphore.available_permits(), 3);
    }
}
