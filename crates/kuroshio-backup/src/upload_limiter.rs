//! Fits the concurrency and the timeout of uploads to the bandwidth.
//!
//! Socket buffers and proxies accept a whole object at once, so the sender sees no progress until the reply. The duration of
//! the previous upload therefore predicts that of the next.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

const MIN_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_CONCURRENCY: u32 = 8;
/// A longer upload runs alone. `MAX_CONCURRENCY` shorter ones together end within `MIN_TIMEOUT`.
const MAX_CONCURRENT_DURATION: Duration = Duration::from_secs(3);
/// The duration of a smaller upload depends on the latency, not on the bandwidth.
const MIN_MEASURED_BYTES: u64 = 256 << 10;
const INITIAL_NS_PER_BYTE: u64 = 1000;

pub(crate) struct UploadLimiter {
    permits: Semaphore,
    ns_per_byte: AtomicU64,
}

impl Default for UploadLimiter {
    fn default() -> Self {
        Self { permits: Semaphore::new(MAX_CONCURRENCY as usize), ns_per_byte: INITIAL_NS_PER_BYTE.into() }
    }
}

impl UploadLimiter {
    /// Returns the result of `upload`, which sends `size_bytes`, or else `TimedOut`. After a timeout, `probe` sends a
    /// small request and returns whether it was answered. If not, the link is down, which tells nothing about its bandwidth.
    pub async fn run_upload<T, E>(
        &self,
        size_bytes: u64,
        upload: impl Future<Output = Result<T, E>>,
        probe: impl Future<Output = bool>,
    ) -> io::Result<Result<T, E>> {
        let estimate_duration =
            || Duration::from_nanos(size_bytes * self.ns_per_byte.load(Ordering::Relaxed));
        let permit_count = if estimate_duration() > MAX_CONCURRENT_DURATION { MAX_CONCURRENCY } else { 1 };
        let _permits = self.permits.acquire_many(permit_count).await;
        let start_time = Instant::now();
        let result = timeout((2 * estimate_duration()).clamp(MIN_TIMEOUT, MAX_TIMEOUT), upload).await;
        let duration = start_time.elapsed();
        let is_measurement = size_bytes >= MIN_MEASURED_BYTES
            && match &result {
                Ok(result) => result.is_ok(),
                Err(_) => timeout(MIN_TIMEOUT, probe).await == Ok(true),
            };
        if is_measurement {
            self.ns_per_byte.store(duration.as_nanos() as u64 / size_bytes, Ordering::Relaxed);
        }
        result.map_err(|_| ErrorKind::TimedOut.into())
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, pending, ready};
    use tokio::sync::Mutex;
    use tokio::time::sleep;

    use super::*;

    const OBJECT_COUNT: u32 = 40;
    const SLICE_COUNT: u32 = 20;

    /// Returns the time in which 8 tasks upload all objects, each of which occupies a shared link for `transfer_time`.
    async fn measure_uploads(transfer_time: Duration, latency: Duration) -> Duration {
        let (limiter, link, start_time) = (UploadLimiter::default(), Mutex::new(()), Instant::now());
        let send_object = async || {
            for _ in 0..SLICE_COUNT {
                let _link = link.lock().await;
                sleep(transfer_time / SLICE_COUNT).await;
            }
            sleep(latency).await;
            io::Result::Ok(())
        };
        let tasks = (0..8).map(async |_| {
            for _ in 0..OBJECT_COUNT / 8 {
                while limiter.run_upload(4 << 20, send_object(), ready(true)).await.is_err() {}
            }
        });
        timeout(Duration::from_hours(5), join_all(tasks)).await.expect("the uploads make no progress");
        start_time.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_use_most_of_a_slow_link() {
        for transfer_time in [2, 8, 100].map(Duration::from_secs) {
            let duration = measure_uploads(transfer_time, Duration::ZERO).await;
            assert!(
                duration < transfer_time * (OBJECT_COUNT + 2),
                "{duration:?} at {transfer_time:?} per object"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn silent_outage_does_not_raise_the_timeout() {
        let limiter = UploadLimiter::default();
        for _ in 0..10 {
            let start_time = Instant::now();
            limiter.run_upload(4 << 20, pending::<io::Result<()>>(), pending()).await.unwrap_err();
            assert!(start_time.elapsed() <= 2 * MIN_TIMEOUT, "{:?}", start_time.elapsed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_overlap_on_a_fast_link() {
        let latency = Duration::from_secs(1);
        assert!(measure_uploads(Duration::ZERO, latency).await < latency * OBJECT_COUNT / 3);
    }
}
