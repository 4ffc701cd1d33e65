//! The body of an HTTP/2 request.
//!
//! `h2` buffers a whole flow-control window for a handler that does not read, and trailers for as long as their stream
//! is open. The task of the stream therefore moves unread input to a reserved buffer, and discards the trailers. The
//! window opens again only once the handler has read the input.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use axum::BoxError;
use bytes::Bytes;
use h2::RecvStream;
use http_body::{Body, Frame, SizeHint};
use kuroshio_admission::Reservation;
use parking_lot::Mutex;

use super::http2::MAX_FRAME_BYTES;

/// The memory of a [`Chunk`] besides its content.
const CHUNK_OVERHEAD_BYTES: usize = 2 * size_of::<Chunk>();

/// Every reset is an error, so that a truncated upload never appears complete. So is a lack of memory for unread input,
/// which is an `Unknown`.
pub struct RequestBody {
    state: Arc<Mutex<BodyState>>,
    /// According to `content-length`, or 0 without it.
    remaining_bytes: u64,
}

/// The part of a body that the task of its stream keeps.
pub struct UnreadInput(Arc<Mutex<BodyState>>);

/// Consecutive unread frames, of at most `MAX_FRAME_BYTES` together.
type Chunk = Vec<u8>;

struct BodyState {
    stream: RecvStream,
    buffer: VecDeque<Chunk>,
    /// The size of the contents of `buffer`.
    buffered_bytes: usize,
    /// Covers `buffer`.
    reservation: Reservation,
    /// Once it is set, further input is discarded.
    refusal: Option<kuroshio_proto::Unknown>,
    /// Whether `stream` has no further frames.
    is_drained: bool,
    /// Set while the handler waits for input.
    reader: Option<Waker>,
}

/// `reservation` must be empty.
pub fn split_body(
    stream: RecvStream,
    remaining_bytes: u64,
    reservation: Reservation,
) -> (RequestBody, UnreadInput) {
    let state = BodyState {
        stream,
        buffer: VecDeque::new(),
        buffered_bytes: 0,
        reservation,
        refusal: None,
        is_drained: false,
        reader: None,
    };
    let state = Arc::new(Mutex::new(state));
    (RequestBody { state: state.clone(), remaining_bytes }, UnreadInput(state))
}

impl UnreadInput {
    /// Takes all input from `h2`. Further input wakes the task of `context`.
    pub fn drain_stream(&self, context: &mut Context<'_>) {
        let state = &mut *self.0.lock();
        while !state.is_drained
            && let Poll::Ready(result) = state.stream.poll_data(context)
        {
            match result {
                Some(Ok(data)) if state.refusal.is_some() || Arc::strong_count(&self.0) == 1 => {
                    state.release_window(data.len());
                }
                Some(Ok(data)) => {
                    state.append_frame(&data);
                    if let Err(refusal) = state.reservation.resize_by_size_class(state.measure_buffer()) {
                        state.discard_buffer();
                        state.refusal = Some(refusal);
                    }
                }
                // The handler's own poll returns the same error or end again.
                Some(Err(_)) | None => {
                    drop(state.stream.poll_trailers(context));
                    state.is_drained = true;
                }
            }
            if let Some(reader) = state.reader.take() {
                reader.wake();
            }
        }
    }
}

impl BodyState {
    fn measure_buffer(&self) -> usize {
        self.buffered_bytes + self.buffer.len() * CHUNK_OVERHEAD_BYTES
    }

    fn append_frame(&mut self, data: &[u8]) {
        self.buffered_bytes += data.len();
        match self.buffer.back_mut() {
            Some(chunk) if chunk.len() + data.len() <= MAX_FRAME_BYTES as usize => {
                chunk.extend_from_slice(data)
            }
            _ => self.buffer.push_back(data.to_vec()),
        }
    }

    /// Returns the oldest chunk, which holds its part of the reservation.
    fn take_chunk(&mut self) -> Option<Bytes> {
        let content = self.buffer.pop_front()?;
        self.buffered_bytes -= content.len();
        if self.buffer.len() <= self.buffer.capacity() / 4 {
            self.buffer.shrink_to_fit();
        }
        let reserved_bytes = self.reservation.get_size_bytes().saturating_sub(self.measure_buffer());
        Some(self.reservation.split_off(reserved_bytes).attach_to(content))
    }

    fn discard_buffer(&mut self) {
        self.buffer = VecDeque::new();
        self.reservation.release_bytes(self.reservation.get_size_bytes());
        let discarded_bytes = std::mem::take(&mut self.buffered_bytes);
        self.release_window(discarded_bytes);
    }

    fn release_window(&mut self, size_bytes: usize) {
        // This fails only after a reset, which releases the stream's whole window.
        drop(self.stream.flow_control().release_capacity(size_bytes));
    }

    fn poll_data(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, BoxError>> {
        if let Some(refusal) = &self.refusal {
            return Poll::Ready(Err(refusal.clone().into()));
        }
        let data = if let Some(data) = self.take_chunk() {
            Some(data)
        } else if let Poll::Ready(data) = self.stream.poll_data(context)? {
            data
        } else {
            self.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        self.reader = None;
        if let Some(data) = &data {
            self.release_window(data.len());
        }
        Poll::Ready(Ok(data))
    }
}

/// `h2` would release the window only with the stream's last handle, which `StreamTable` can keep.
impl Drop for BodyState {
    fn drop(&mut self) {
        if !self.buffer.is_empty() {
            self.discard_buffer();
        }
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let data = ready!(self.state.lock().poll_data(context))?;
        self.remaining_bytes =
            self.remaining_bytes.saturating_sub(data.as_ref().map_or(0, Bytes::len) as u64);
        Poll::Ready(data.map(|data| Ok(Frame::data(data))))
    }

    fn size_hint(&self) -> SizeHint {
        let mut hint = SizeHint::new();
        hint.set_lower(self.remaining_bytes);
        hint
    }
}
