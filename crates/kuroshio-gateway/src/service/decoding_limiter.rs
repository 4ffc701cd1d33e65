//! Limits the request bodies that one token decodes between two polls of the sockets.
//!
//! An event loop runs its ready tasks in turn, so a token's share of it would otherwise grow with its concurrent requests.

use std::sync::{Arc, OnceLock};

use kuroshio_budget::SHARE_COUNT;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::MAX_INLINE_RESULT_BYTES;

/// A body up to this size takes about as long to decode as the rest of its request takes to handle.
const MAX_UNLIMITED_BODY_BYTES: usize = 1 << 10;
/// The permits of one token for each event loop. A larger body counts as this size.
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
        if let Ok(permits) = semaphore.clone().try_acquire_many_owned(permit_count) {
            tokio::spawn(release_after_yield(permits));
            return;
        }
        // A task takes the permits, because the caller may not be polled while its client does not read.
        let (semaphore, (sender, receiver)) = (semaphore.clone(), oneshot::channel());
        tokio::spawn(async move {
            let permits = semaphore.acquire_many_owned(permit_count).await;
            if sender.send(()).is_ok() {
                release_after_yield(permits.expect("the semaphore is never closed")).await;
            }
        });
        receiver.await.ok();
    }
}

/// The runtime polls its sockets before it resumes a task that has yielded.
async fn release_after_yield(_permits: OwnedSemaphorePermit) {
    tokio::task::yield_now().await;
}
