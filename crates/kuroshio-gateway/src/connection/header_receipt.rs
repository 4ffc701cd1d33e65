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
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::{Notify, oneshot};

/// A frame starts with its payload length (3 bytes), type, flags and stream id (4 bytes): RFC 9113, 4.1.
pub(super) const FRAME_HEADER_BYTES: usize = 9;
const HEADERS_FRAME_TYPE: u8 = 0x1;
const CONTINUATION_FRAME_TYPE: u8 = 0x9;
const END_HEADERS_FLAG: u8 = 0x4;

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
    pub fn observe_writer<W>(self: &Arc<Self>, writer: W) -> ObservedWriter<W> {
        ObservedWriter { writer, tracker: self.clone(), scanner: FrameScanner::default() }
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

/// Finds the ends of header blocks in a sequence of frames that arrives in arbitrary pieces.
#[derive(Default)]
struct FrameScanner {
    header: [u8; FRAME_HEADER_BYTES],
    /// The bytes of the current frame that have been scanned.
    scanned_bytes: usize,
}

impl FrameScanner {
    /// Calls `on_headers_end` with the stream id of each header block whose last byte is in `bytes`.
    fn scan_bytes(&mut self, mut bytes: &[u8], mut on_headers_end: impl FnMut(u32)) {
        loop {
            while self.scanned_bytes < FRAME_HEADER_BYTES {
                let Some(byte) = bytes.split_off_first() else { return };
                self.header[self.scanned_bytes] = *byte;
                self.scanned_bytes += 1;
            }
            let [high, middle, low, frame_type, flags, stream_id @ ..] = self.header;
            let frame_bytes = FRAME_HEADER_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize;
            let Some(following_bytes) = bytes.get(frame_bytes - self.scanned_bytes..) else {
                self.scanned_bytes += bytes.len();
                return;
            };
            (bytes, self.scanned_bytes) = (following_bytes, 0);
            if matches!(frame_type, HEADERS_FRAME_TYPE | CONTINUATION_FRAME_TYPE)
                && flags & END_HEADERS_FLAG != 0
            {
                on_headers_end(u32::from_be_bytes(stream_id));
            }
        }
    }
}

/// A writer that reports each header block to its tracker once `writer` has accepted all of it.
pub struct ObservedWriter<W> {
    writer: W,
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
        let Self { writer, tracker, scanner } = self.get_mut();
        let written_bytes = ready!(Pin::new(writer).poll_write_vectored(context, slices))?;
        let mut unscanned_bytes = written_bytes;
        for slice in slices {
            let written_part = &slice[..slice.len().min(unscanned_bytes)];
            scanner.scan_bytes(written_part, |stream_id| tracker.handle_headers_written(stream_id));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_blocks_are_reported_with_their_last_byte() {
        let mut bytes = Vec::new();
        let mut expected_ends = Vec::new();
        // The type, flags, stream id and payload length of each frame, and whether it ends a header block.
        for (frame_type, flags, stream_id, payload_bytes, ends_block) in [
            (0x4, 0x0, 0, 0, false),
            (0x1, 0x4, 1, 5, true),
            (0x0, 0x4, 1, 300, false),
            (0x1, 0x0, 3, 7, false),
            (0x9, 0x4, 3, 0, true),
            (0x1, 0x5, 70_001u32, 2u32, true),
        ] {
            bytes.extend(&payload_bytes.to_be_bytes()[1..]);
            bytes.extend([frame_type, flags]);
            bytes.extend(stream_id.to_be_bytes());
            bytes.resize(bytes.len() + payload_bytes as usize, 0x1);
            expected_ends.extend(ends_block.then_some((stream_id, bytes.len() - 1)));
        }
        for chunk_bytes in 1..=bytes.len() {
            let (mut scanner, mut reports) = (FrameScanner::default(), Vec::new());
            for (chunk_index, chunk) in bytes.chunks(chunk_bytes).enumerate() {
                scanner.scan_bytes(chunk, |stream_id| reports.push((stream_id, chunk_index)));
            }
            let expected: Vec<_> =
                expected_ends.iter().map(|(id, offset)| (*id, offset / chunk_bytes)).collect();
            assert_eq!(reports, expected, "chunk_bytes {chunk_bytes}");
        }
    }
}
