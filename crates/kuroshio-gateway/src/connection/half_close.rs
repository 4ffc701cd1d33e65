//! Distinguishes an HTTP/1.1 client that has closed only its sending side from one that has disconnected.
//!
//! Both send the same FIN, but the second answers further output with a reset, which fails the next write. So after the end
//! of the input, the connection sends the first bytes of the pending response in advance, one at a time.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::time::{Sleep, sleep};

/// The start of every response.
const RESPONSE_PREFIX: &[u8] = b"HTTP/1.";
/// The delay after the first probe. Each later one is 4 times as long, so the last probe is sent after 2.7 s.
const FIRST_PROBE_DELAY: Duration = Duration::from_millis(2);

/// The progress of the latest response.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum ResponseState {
    /// `hyper` does not have its head yet.
    Pending,
    /// It is finite, or there is none.
    #[default]
    Started,
    /// It is an event stream or a watch, which the end of the input cancels.
    Endless,
}

/// What the transport of a connection shares with its requests, as their extension.
#[derive(Default)]
pub struct HalfCloseState {
    response: Mutex<ResponseState>,
    has_input_ended: AtomicBool,
}

impl HalfCloseState {
    pub(super) fn set_response_state(&self, state: ResponseState) {
        *self.response.lock() = state;
    }

    /// If so, a response that has started must keep writing while it waits, in order to detect a disconnect.
    pub fn has_input_ended(&self) -> bool {
        self.has_input_ended.load(Ordering::Relaxed)
    }
}

/// Turns the error of `rustls` for a FIN without `close_notify` into an empty read. The framing of a request reveals a truncation.
fn accept_eof<T: Default>(error: io::Error) -> io::Result<T> {
    if error.kind() == io::ErrorKind::UnexpectedEof { Ok(T::default()) } else { Err(error) }
}

/// The transport of a connection with `hyper`'s `half_close`, which does not read while it answers a request.
pub struct HalfCloseStream<R, W> {
    /// Holds the byte of a body or of a pipelined request that a test for the end of the input has read.
    reader: BufReader<R>,
    writer: W,
    state: Arc<HalfCloseState>,
    /// The bytes of [`RESPONSE_PREFIX`] that were sent, and that `hyper` has not written yet.
    probe_count: usize,
    probe_timer: Option<Pin<Box<Sleep>>>,
}

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> HalfCloseStream<R, W> {
    pub fn new(reader: R, writer: W, state: Arc<HalfCloseState>) -> Self {
        Self { reader: BufReader::with_capacity(1, reader), writer, state, probe_count: 0, probe_timer: None }
    }

    /// Fails once the client has disconnected. `hyper` must have no buffered output.
    fn poll_disconnect(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.state.has_input_ended() {
            if !ready!(Pin::new(&mut self.reader).poll_fill_buf(context)).or_else(accept_eof)?.is_empty() {
                return Poll::Pending;
            }
            self.state.has_input_ended.store(true, Ordering::Relaxed);
        }
        let response = *self.state.response.lock();
        if response == ResponseState::Endless {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        while response == ResponseState::Pending && self.probe_count < RESPONSE_PREFIX.len() {
            if let Some(timer) = &mut self.probe_timer {
                ready!(timer.as_mut().poll(context));
            }
            let probe = &RESPONSE_PREFIX[self.probe_count..][..1];
            if ready!(Pin::new(&mut self.writer).poll_write(context, probe))? == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.probe_timer = Some(Box::pin(sleep(FIRST_PROBE_DELAY * (1 << (2 * self.probe_count)))));
            self.probe_count += 1;
            ready!(Pin::new(&mut self.writer).poll_flush(context))?;
        }
        Poll::Pending
    }

    /// Returns how many of the next `size_bytes` of the response were sent as probes.
    fn skip_probes(&mut self, size_bytes: usize) -> usize {
        let skipped_count = size_bytes.min(self.probe_count);
        (self.probe_count, self.probe_timer) = (self.probe_count - skipped_count, None);
        skipped_count
    }
}

impl<R: AsyncRead + Unpin, W: Unpin> AsyncRead for HalfCloseStream<R, W> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let has_buffered_byte = !self.reader.buffer().is_empty();
        ready!(Pin::new(&mut self.reader).poll_read(context, buffer)).or_else(accept_eof)?;
        // Otherwise a body that waits for its consumer would arrive in chunks of one byte.
        if has_buffered_byte && buffer.remaining() > 0 {
            _ = Pin::new(self.reader.get_mut())
                .poll_read(context, buffer)
                .map(|result| result.or_else(accept_eof))?;
        }
        Poll::Ready(Ok(()))
    }
}

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> AsyncWrite for HalfCloseStream<R, W> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.probe_count > 0 {
            return Poll::Ready(Ok(self.skip_probes(buffers.iter().map(|buffer| buffer.len()).sum())));
        }
        Pin::new(&mut self.writer).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.writer.is_write_vectored()
    }

    /// `hyper` calls this in each poll of the connection in which it has written all its output.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.writer).poll_flush(context))?;
        Poll::Ready(if let Poll::Ready(error) = self.poll_disconnect(context) { error } else { Ok(()) })
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}
