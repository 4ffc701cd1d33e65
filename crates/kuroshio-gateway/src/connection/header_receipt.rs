//! Proof that an HTTP/2 client has received the response headers of a stream.
//!
//! A client processes frames in order, so its acknowledgment of a PING covers every frame that was written
//! before that PING. `h2` lets a PING overtake queued HEADERS, so the writer of the connection is wrapped to
//! follow the frame boundaries: a stream joins the next PING only after its HEADERS frame has been written. One
//! PING is outstanding at a time, and it covers all streams that were waiting when it was sent.

use std::collections::HashMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use h2::{Ping, PingPong};
use kuroshio_service::SendWindow;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::{Notify, oneshot};

use super::frame_scanner::FrameScanner;

/// The streams of one connection that wait for a receipt.
#[derive(Default)]
pub struct ReceiptTracker {
    waiters: Mutex<Waiters>,
    has_written_headers: Notify,
}

#[derive(Default)]
struct Waiters {
    /// The streams whose headers have not been written yet, by stream id.
    unwritten: HashMap<u32, oneshot::Sender<()>>,
    /// The streams that the next PING covers.
    written: Vec<oneshot::Sender<()>>,
}

/// An extension of every HTTP/2 request, with which a handler learns that the client has its response headers.
#[derive(Clone)]
pub struct HeaderReceipt {
    tracker: Arc<ReceiptTracker>,
    stream_id: u32,
}

impl HeaderReceipt {
    /// Must be called before the handler returns its response. The future completes once the client has proved
    /// that it received the headers. It stays pending otherwise, until the end of the stream drops it.
    pub fn request_confirmation(self) -> impl Future<Output = ()> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        self.tracker.waiters.lock().unwritten.insert(self.stream_id, sender);
        let registration = Registration(self);
        async move {
            if receiver.await.is_err() {
                std::future::pending::<()>().await;
            }
            drop(registration);
        }
    }
}

/// Removes the waiter of a stream that was reset before its headers were written.
struct Registration(HeaderReceipt);

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.tracker.waiters.lock().unwritten.remove(&self.0.stream_id);
    }
}

impl ReceiptTracker {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    pub fn create_receipt(self: &Arc<Self>, stream_id: u32) -> HeaderReceipt {
        HeaderReceipt { tracker: self.clone(), stream_id }
    }

    /// Wraps the `writer` of the connection, to which nothing has been written yet.
    pub fn observe_writer<W>(self: &Arc<Self>, writer: W, window: Arc<SendWindow>) -> ObservedWriter<W> {
        ObservedWriter { writer, window, tracker: self.clone(), scanner: FrameScanner::default() }
    }

    /// Completes once the client has received everything that has been written.
    pub async fn confirm_output(&self) {
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().written.push(sender);
        self.has_written_headers.notify_one();
        // An error means that the connection has failed.
        let _ = receiver.await;
    }

    /// Sends the PINGs of the connection until one fails.
    pub async fn confirm_receipts(&self, mut ping_pong: PingPong) -> Result<(), h2::Error> {
        loop {
            self.has_written_headers.notified().await;
            let covered_waiters = std::mem::take(&mut self.waiters.lock().written);
            if !covered_waiters.is_empty() {
                ping_pong.ping(Ping::opaque()).await?;
            }
            for waiter in covered_waiters {
                // The stream may have been reset.
                let _ = waiter.send(());
            }
        }
    }

    fn handle_headers_written(&self, stream_id: u32) {
        let mut waiters = self.waiters.lock();
        if let Some(waiter) = waiters.unwritten.remove(&stream_id) {
            // A client that never acknowledges must not accumulate the waiters of streams that it has reset.
            if waiters.written.len() == waiters.written.capacity() {
                waiters.written.retain(|waiter| !waiter.is_closed());
            }
            waiters.written.push(waiter);
            self.has_written_headers.notify_one();
        }
    }
}

/// A writer that reports each header block to `tracker`, and each DATA frame to `window`, once `writer` has accepted all of it.
pub struct ObservedWriter<W> {
    writer: W,
    window: Arc<SendWindow>,
    tracker: Arc<ReceiptTracker>,
    scanner: FrameScanner,
}

impl<W: AsyncWrite + Unpin> AsyncWrite for ObservedWriter<W> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { writer, window, tracker, scanner } = self.get_mut();
        let written_bytes = ready!(Pin::new(writer).poll_write_vectored(context, slices))?;
        let mut unscanned_bytes = written_bytes;
        for slice in slices {
            let written_part = &slice[..slice.len().min(unscanned_bytes)];
            scanner.scan_bytes(written_part, |frame| {
                if frame.ends_header_block {
                    tracker.handle_headers_written(frame.stream_id);
                } else if let Some(size_bytes) = frame.data_bytes {
                    window.record_data(size_bytes);
                }
            });
            unscanned_bytes -= written_part.len();
        }
        Poll::Ready(Ok(written_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.writer.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}
