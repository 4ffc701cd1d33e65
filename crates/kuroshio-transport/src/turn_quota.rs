//! The bytes that a connection for large messages transfers before it lets the other tasks of its thread run.
//!
//! The quota grows with the time that those tasks took, so a transfer gets about a fifth of a saturated event loop. With a fixed
//! quota of 64 KiB, turns of 8 ms would limit it to 8 MB/s.

use std::time::Instant;

const MIN_QUOTA_BYTES: u128 = 64 << 10;
const MAX_QUOTA_BYTES: u128 = 2 << 20;
/// About a quarter of what one core encrypts and copies.
const BYTES_PER_US: u128 = 256;

#[derive(Default)]
pub(crate) struct TurnQuota {
    remaining_bytes: usize,
}

impl TurnQuota {
    /// Counts `size_bytes`, and yields if they exhaust the quota.
    pub async fn consume_bytes(&mut self, size_bytes: usize) {
        self.remaining_bytes = self.remaining_bytes.saturating_sub(size_bytes);
        if self.remaining_bytes == 0 {
            let start_time = Instant::now();
            tokio::task::yield_now().await;
            let quota_bytes = start_time.elapsed().as_micros() * BYTES_PER_US;
            self.remaining_bytes = quota_bytes.clamp(MIN_QUOTA_BYTES, MAX_QUOTA_BYTES) as usize;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn long_turn_of_other_tasks_raises_the_quota_to_its_maximum() {
        let mut quota = TurnQuota::default();
        {
            let mut first_chunk = pin!(quota.consume_bytes(1));
            assert!(first_chunk.as_mut().now_or_never().is_none());
            std::thread::sleep(Duration::from_millis(20));
            first_chunk.await;
        }
        assert!(quota.consume_bytes(MAX_QUOTA_BYTES as usize - 1).now_or_never().is_some());
        assert!(quota.consume_bytes(1).now_or_never().is_none());
    }
}
