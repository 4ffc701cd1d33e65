//! Ends the event streams and watches whose clients do not read, while other streams need the memory of their pages.
//!
//! Each page is judged once, when its client has first accepted nothing for the timeout. The pages that remain were judged
//! while memory was free, so they leave it free, and on a slow link some streams always complete their pages.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http_body::Frame;
use kuroshio_proto::limits::RESERVED_FEED_PAGE_BYTES;
use kuroshio_service::StallPolicy;
use tokio::sync::Notify;
use tokio::time::sleep;

/// The unit in which the progress of a client is measured. The last part of a chunk can have twice this size.
const PART_BYTES: usize = 32 << 10;

#[derive(Default)]
struct Progress {
    /// The size of all chunks so far, and of their parts that the connection has written or discarded.
    queued_bytes: AtomicU64,
    released_bytes: AtomicU64,
    chunk_signal: Notify,
}

impl Progress {
    /// Completes once the client has accepted no part for `timeout`. Returns `false` if it has accepted all instead.
    async fn wait_for_stall(&self, timeout: Duration) -> bool {
        loop {
            let released_bytes = self.released_bytes.load(SeqCst);
            if released_bytes == self.queued_bytes.load(SeqCst) {
                return false;
            }
            sleep(timeout).await;
            if released_bytes == self.released_bytes.load(SeqCst) {
                return true;
            }
        }
    }
}

/// If `response` has a [`StallPolicy`], returns a future that completes when the stream must end.
pub(super) fn monitor_stream(response: &mut Response) -> Option<BoxFuture<'static, ()>> {
    let StallPolicy { share, timeout } = response.extensions_mut().remove()?;
    let (body, progress) = (std::mem::take(response.body_mut()), Arc::<Progress>::default());
    *response.body_mut() = Body::new(MonitoredBody { body, chunk: Bytes::new(), progress: progress.clone() });
    let wait_for_end = async move {
        loop {
            progress.chunk_signal.notified().await;
            if progress.wait_for_stall(timeout).await
                && share.get_free_bulk_bytes() < RESERVED_FEED_PAGE_BYTES
            {
                return;
            }
        }
    };
    Some(wait_for_end.boxed())
}

struct MonitoredBody {
    body: Body,
    /// The rest of the latest chunk of `body`.
    chunk: Bytes,
    progress: Arc<Progress>,
}

impl http_body::Body for MonitoredBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.chunk.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context))
                .map(|frame| frame.map(Frame::into_data))
            {
                Some(Ok(Ok(chunk))) => self.chunk = chunk,
                Some(Ok(Err(trailers))) => return Poll::Ready(Some(Ok(trailers))),
                Some(Err(error)) => return Poll::Ready(Some(Err(error))),
                None => return Poll::Ready(None),
            }
            self.progress.queued_bytes.fetch_add(self.chunk.len() as u64, SeqCst);
            self.progress.chunk_signal.notify_one();
        }
        let data = match self.chunk.len() > 2 * PART_BYTES {
            true => self.chunk.split_to(PART_BYTES),
            false => std::mem::take(&mut self.chunk),
        };
        Poll::Ready(Some(Ok(Frame::data(Bytes::from_owner(QueuedPart {
            data,
            progress: self.progress.clone(),
        })))))
    }
}

struct QueuedPart {
    data: Bytes,
    progress: Arc<Progress>,
}

impl AsRef<[u8]> for QueuedPart {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for QueuedPart {
    fn drop(&mut self) {
        self.progress.released_bytes.fetch_add(self.data.len() as u64, SeqCst);
    }
}
