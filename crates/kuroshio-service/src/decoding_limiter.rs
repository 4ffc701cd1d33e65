//! Limits the request bodies and stream messages that one token decodes between two polls of the sockets.
//!
//! An event loop runs its ready tasks in turn, so a token's share of it would otherwise grow with its concurrent requests.

use std::pin::pin;
use std::sync::Arc;

use dashmap::DashMap;
use futures::FutureExt;
use kuroshio_proto::Unknown;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::{MAX_INLINE_RESULT_BYTES, Reservation, Service, ServiceHost, Session};

/// A body up to this size takes about as long to decode as the rest of its request takes to handle.
const MAX_UNLIMITED_BODY_BYTES: usize = 1 << 10;
/// The permits of one token for each event loop. A larger body holds this many for several polls.
const PERMIT_BYTES_PER_LOOP: usize = 64 << 10;

type Semaphores = DashMap<Option<u64>, Arc<Semaphore>>;

/// One semaphore for each token that holds or awaits permits.
pub(crate) struct DecodingLimiter {
    host: Arc<dyn ServiceHost>,
    semaphores: Arc<Semaphores>,
}

impl DecodingLimiter {
    pub fn new(host: Arc<dyn ServiceHost>) -> Self {
        Self { host, semaphores: Arc::default() }
    }

    /// Returns once the token `holder` may decode `body_bytes`. Within the limit it does not yield.
    pub async fn wait_for_permits(&self, holder: Option<u64>, body_bytes: usize) {
        // A larger body is decoded outside the event loops.
        if body_bytes <= MAX_UNLIMITED_BODY_BYTES || body_bytes > MAX_INLINE_RESULT_BYTES {
            return;
        }
        let create_semaphore = || Arc::new(Semaphore::new(PERMIT_BYTES_PER_LOOP * self.host.count_loops()));
        let semaphore = self.semaphores.entry(holder).or_insert_with(create_semaphore).clone();
        let permit_count = body_bytes.min(PERMIT_BYTES_PER_LOOP) as u32;
        let poll_count = body_bytes.div_ceil(PERMIT_BYTES_PER_LOOP);
        let (host, semaphores) = (self.host.clone(), self.semaphores.clone());
        if let Ok(permits) = semaphore.clone().try_acquire_many_owned(permit_count) {
            drop(semaphore);
            self.host.spawn_task(release_after_polls(host, semaphores, holder, permits, poll_count).boxed());
            return;
        }
        // A task takes the permits, because the caller may not be polled while its client does not read.
        let (sender, receiver) = oneshot::channel();
        self.host.spawn_task(Box::pin(async move {
            let permits =
                semaphore.acquire_many_owned(permit_count).await.expect("the semaphore is never closed");
            let poll_count = if sender.send(()).is_ok() { poll_count } else { 0 };
            release_after_polls(host, semaphores, holder, permits, poll_count).await;
        }));
        receiver.await.ok();
    }
}

/// Applies the [`DecodingLimiter`] to the batches of one stream.
pub struct StreamLimiter {
    service: Arc<Service>,
    /// An empty reservation in the token's share of open requests.
    share: Reservation,
    /// The size of the batches since the latest permits. Small ones add up, because one poll of a stream decodes many.
    uncounted_bytes: usize,
}

impl StreamLimiter {
    /// Creates the limiter of a stream of `session`.
    pub fn new(service: Arc<Service>, session: &Session) -> Self {
        Self { share: service.create_request_reservation(session), service, uncounted_bytes: 0 }
    }

    /// Returns once the stream may decode `batch_bytes`. Only if it must wait, it reserves `unreserved_bytes` or refuses.
    pub async fn wait_for_permits(
        &mut self,
        batch_bytes: usize,
        unreserved_bytes: usize,
    ) -> Result<(), Unknown> {
        self.uncounted_bytes += batch_bytes;
        if self.uncounted_bytes <= MAX_UNLIMITED_BODY_BYTES {
            return Ok(());
        }
        let size_bytes = std::mem::take(&mut self.uncounted_bytes).min(MAX_INLINE_RESULT_BYTES);
        let mut permits =
            pin!(self.service.decoding_limiter.wait_for_permits(self.share.get_holder(), size_bytes));
        if futures::poll!(&mut permits).is_pending() {
            let mut reservation = self.share.create_sibling();
            reservation.resize_by_size_class(unreserved_bytes)?;
            permits.await;
        }
        Ok(())
    }
}

async fn release_after_polls(
    host: Arc<dyn ServiceHost>,
    semaphores: Arc<Semaphores>,
    holder: Option<u64>,
    permits: OwnedSemaphorePermit,
    poll_count: usize,
) {
    for _ in 0..poll_count {
        host.wait_for_pass().await;
    }
    drop(permits);
    semaphores.remove_if(&holder, |_, semaphore| Arc::strong_count(semaphore) == 1);
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::runtime::Handle;

    use super::*;
    use crate::TokioHost;

    #[tokio::test]
    async fn tokens_share_no_permits_and_leave_no_semaphore() {
        let limiter = DecodingLimiter::new(Arc::new(TokioHost));
        for holder in 0..10_000 {
            assert!(limiter.wait_for_permits(Some(holder), PERMIT_BYTES_PER_LOOP).now_or_never().is_some());
        }
        while Handle::current().metrics().num_alive_tasks() > 0 {
            tokio::task::yield_now().await;
        }
        assert!(limiter.semaphores.is_empty());
    }

    #[tokio::test]
    async fn token_with_large_bodies_decodes_no_more_than_another() {
        let (limiter, decoded_bytes) =
            (DecodingLimiter::new(Arc::new(TokioHost)), [Cell::new(0), Cell::new(0)]);
        let decode_bodies = async |index: usize, body_bytes: usize| {
            for _ in 0..100 {
                limiter.wait_for_permits(Some(index as u64), body_bytes).await;
                decoded_bytes[index].set(decoded_bytes[index].get() + body_bytes);
            }
        };
        tokio::select! {
            () = decode_bodies(0, MAX_INLINE_RESULT_BYTES) => {}
            () = decode_bodies(1, PERMIT_BYTES_PER_LOOP) => {}
        }
        assert!(
            decoded_bytes[0].get() < 2 * decoded_bytes[1].get(),
            "the shares are unequal: {decoded_bytes:?}"
        );
    }
}
