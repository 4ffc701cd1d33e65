//! The memory of a request head while the connection waits for its remainder.
//!
//! Its token is not known yet, so it counts toward the sender of the connection's previous request, or else toward the
//! requests without a token. A small head, and one that arrives without a pause, need no reservation.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use kuroshio_admission::Reservation;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

/// The share of a connection covers this much of a head.
const MAX_UNRESERVED_HEAD_BYTES: usize = 8 << 10;
/// The decoded form of an HTTP/2 header list with the most fields.
const MAX_DECODED_FIELD_BYTES: usize = 256 << 10;
/// `hyper` doubles its buffer, which an idle connection keeps, after each read of its size. This stops it at 16 KiB,
/// also with the byte that [`super::half_close::HalfCloseStream`] reads ahead.
const MAX_READ_BYTES: u64 = (16 << 10) - 2;

/// The progress of the head that is arriving.
#[derive(Default)]
pub struct IncompleteHead {
    pub received_bytes: usize,
    /// Whether `h2` has decoded a frame of it.
    pub has_decoded_fields: bool,
    reservation: Option<Reservation>,
}

impl IncompleteHead {
    /// Reserves the head in the share of `sender`. After an error, the connection must close.
    pub fn reserve_memory(&mut self, sender: &Reservation) -> io::Result<()> {
        if self.received_bytes <= MAX_UNRESERVED_HEAD_BYTES && !self.has_decoded_fields {
            return Ok(());
        }
        // Buffers grow by doubling.
        let size_bytes =
            2 * self.received_bytes + usize::from(self.has_decoded_fields) * MAX_DECODED_FIELD_BYTES;
        let reservation = self.reservation.get_or_insert_with(|| sender.create_sibling());
        reservation.resize_to_bulk(size_bytes).map_err(io::Error::other)
    }
}

/// What the reader of an HTTP/1.1 connection shares with its requests.
pub struct HeadState {
    pub head: IncompleteHead,
    /// The read buffer keeps the size of a head, so its reservation lasts until the next one.
    pub latest_request: Reservation,
    /// Has a clone while input belongs to a request body.
    pub body_guard: Arc<()>,
}

/// Counts the input of an HTTP/1.1 connection that belongs to a head.
pub struct HeadReader<R> {
    reader: R,
    state: Arc<Mutex<HeadState>>,
}

impl<R> HeadReader<R> {
    pub fn new(reader: R, state: Arc<Mutex<HeadState>>) -> Self {
        Self { reader, state }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for HeadReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let offset = buffer.filled().len();
        let result = Pin::new(&mut (&mut self.reader).take(MAX_READ_BYTES)).poll_read(context, buffer);
        let HeadState { head, latest_request, body_guard } = &mut *self.state.lock();
        if result.is_pending() {
            head.reserve_memory(latest_request)?;
        } else if Arc::strong_count(body_guard) == 1 {
            head.received_bytes += buffer.filled().len() - offset;
        }
        result
    }
}
