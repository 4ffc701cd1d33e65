//! Limits the request bodies and stream messages that one token decodes between two polls of the sockets.
//!
//! An event loop runs its ready tasks in turn, so a token's share of it would otherwise grow with its concurrent requests.

use std::pin::pin;
use std::sync::{Arc, OnceLock};

use kuroshio_budget::SHARE_COUNT;
use kuroshio_proto::Unknown;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::{MAX_INLINE_RESULT_BYTES, Reservation, Service, Session};

/// A body up to this size takes about as long to decode as the rest of its request takes to handle.
const MAX_UNLIMITED_BODY_BYTES: usize = 1 << 10;
/// The permits of one token for each event loop. A larger body holds this many for several polls.
const PERMIT_BYTES_PER_LOOP: usize = 64 << 10;

/// One semaphore for each share index, and a last one for the admin token.
pub(super) struct DecodingLimiter(Box<[OnceLock<Arc<Semaphore>>]>);

impl DecodingLimiter {
    pub fn new() -> Self {
        Self((0..=SHARE_COUNT).map(|_| OnceLock::new()).collect())
    }

    /// Returns once the token with `share_index` may decode `body_bytes`. Within the limit it does not yield.
    pub async fn wait_for_permits(&self, share_index: Option<usize>, body_bytes: usize) {
        // A larger body is decoded outside the event loops.
        if body_bytes <= MAX_UNLIMITED_BODY_BYTES || body_bytes > MAX_INLINE_RESULT_BYTES {
            return;
        }
        let semaphore = self.0[share_index.unwrap_or(SHARE_COUNT)].get_or_init(|| {
            Arc::new(Semaphore::new(PERMIT_BYTES_PER_LOOP * Handle::current().metrics().num_workers()))
        });
        let permit_count = body_bytes.min(PERMIT_BYTES_PER_LOOP) as u32;
        let poll_count = body_bytes.div_ceil(PERMIT_BYTES_PER_LOOP);
        if let Ok(permits) = semaphore.clone().try_acquire_many_owned(permit_count) {
            tokio::spawn(release_after_polls(permits, poll_count));
            return;
        }
        // A task takes the permits, because the caller may not be polled while its client does not read.
        let (semaphore, (sender, receiver)) = (semaphore.clone(), oneshot::channel());
        tokio::spawn(async move {
            let permits = semaphore.acquire_many_owned(permit_count).await;
            if sender.send(()).is_ok() {
                release_after_polls(permits.expect("the semaphore is never closed"), poll_count).await;
            }
        });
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
            pin!(self.service.decoding_limiter.wait_for_permits(self.share.get_share_index(), size_bytes));
        if futures::poll!(&mut permits).is_pending() {
            let mut reservation = self.share.create_sibling();
            reservation.resize_by_size_class(unreserved_bytes)?;
            permits.await;
        }
        Ok(())
    }
}

/// The runtime polls its sockets before it resumes a task that has yielded.
async fn release_after_polls(_permits: OwnedSemaphorePermit, poll_count: usize) {
    for _ in 0..poll_count {
        tokio::task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn token_with_large_bodies_decodes_no_more_than_another() {
        let (limiter, decoded_bytes) = (DecodingLimiter::new(), [Cell::new(0), Cell::new(0)]);
        let decode_bodies = async |index: usize, body_bytes: usize| {
            for _ in 0..100 {
                limiter.wait_for_permits(Some(index), body_bytes).await;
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
