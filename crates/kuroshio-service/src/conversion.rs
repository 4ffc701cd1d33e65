//! Decodes, encodes and frees large results and requests outside the event loops. One page of 4 MiB takes over 10 ms.

use std::sync::LazyLock;

use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::{JoinError, JoinSet, spawn_blocking};

/// A result of this size takes up to about 1 ms to decode or to encode.
pub const MAX_INLINE_RESULT_BYTES: usize = 256 << 10;

/// One thread per event loop, so that conversions take no more cores than the loops have, and never fill the thread pool.
static THREAD_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(Handle::current().metrics().num_workers()));

/// Runs `convert`, which processes a result of `size_bytes`. It should own the result and its reservation, because it
/// continues even if the client disconnects.
pub async fn convert_result<T: Send + 'static>(
    size_bytes: usize,
    convert: impl FnOnce() -> T + Send + 'static,
) -> T {
    // The simulator has no threads.
    if size_bytes <= MAX_INLINE_RESULT_BYTES || Handle::try_current().is_err() {
        return convert();
    }
    // A task takes the permit, because the caller may not be polled while its client does not read. Dropping the set aborts it.
    let mut tasks = JoinSet::new();
    tasks.spawn(async {
        let permit = THREAD_PERMITS.acquire().await.expect("THREAD_PERMITS is never closed");
        let convert_with_permit = move || {
            let _permit = permit;
            convert()
        };
        spawn_blocking(convert_with_permit).await
    });
    match tasks.join_next().await.expect("tasks has one task").flatten().map_err(JoinError::try_into_panic) {
        Ok(output) => output,
        Err(Ok(payload)) => std::panic::resume_unwind(payload),
        // The runtime is shutting down, and drops the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn large_result_delays_no_small_one_and_holds_no_permit_while_its_caller_is_idle() {
        const TIMEOUT: Duration = Duration::from_secs(60);
        let (sender, receiver) = mpsc::channel();
        let mut blocked =
            Box::pin(convert_result(MAX_INLINE_RESULT_BYTES + 1, move || receiver.recv_timeout(TIMEOUT)));
        assert_eq!(blocked.as_mut().now_or_never(), None);
        let mut queued = Box::pin(convert_result(usize::MAX, || ()));
        assert_eq!(queued.as_mut().now_or_never(), None);
        let get_thread_id = || thread::current().id();
        assert_eq!(
            convert_result(MAX_INLINE_RESULT_BYTES, get_thread_id).now_or_never(),
            Some(get_thread_id())
        );

        sender.send(()).unwrap();
        let later = tokio::time::timeout(TIMEOUT, convert_result(usize::MAX, get_thread_id));
        assert_ne!(later.await.unwrap(), get_thread_id());
        assert_eq!(blocked.await, Ok(()));
    }
}
