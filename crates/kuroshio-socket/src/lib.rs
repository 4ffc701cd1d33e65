//! A TCP stream that chooses when its input is acknowledged, for the connections of clients and of peers.
//!
//! **Later.** Linux sends a bare acknowledgment when a read empties a socket of two short segments, although the same tick nearly
//! always writes to that socket too. So a read only *peeks* at the input, which stays in the socket until the tick has written.
//! The acknowledgment then travels with that data, and is late by at most the work of one tick. Input of more than one full
//! segment is acknowledged even by a peek.
//!
//! **Earlier.** Deno writes each HTTP/2 frame separately, and its kernel holds a frame until the previous one is acknowledged
//! (Nagle's algorithm). The node has nothing to send before the request is complete, so its kernel would wait for 40 ms.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Wake, Waker, ready};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

/// After a smaller read, the next one would rarely cause an acknowledgment, and saves the second system call.
const MIN_DEFERRED_READ_BYTES: usize = 256;
const DISCARD_BUFFER_BYTES: usize = 64 << 10;

struct SocketState {
    socket: TcpStream,
    /// The input at the start of the socket's buffer that a read has already returned.
    peeked_bytes: usize,
}

impl SocketState {
    fn discard_peeked_input(&mut self) -> io::Result<()> {
        while self.peeked_bytes > 0 {
            self.peeked_bytes -= discard_input(&self.socket, self.peeked_bytes)?;
        }
        Ok(())
    }

    /// Unlike [`TcpStream::poll_peek`], it waits for new input once it has returned all of the socket's.
    fn poll_peek(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let mut result = Poll::Pending;
        ready!(self.socket.poll_read_ready(context))?;
        // `WouldBlock` clears the readiness that preceded the peek, and no later one.
        let _ = self.socket.try_io(Interest::READABLE, || {
            result = self.socket.poll_peek(context, buffer);
            // The peek is also pending if the task has used up its budget, and the input is then still unread.
            let is_drained = result.is_ready() && buffer.remaining() > 0;
            if is_drained { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        result.map_ok(|size_bytes| self.peeked_bytes = size_bytes)
    }
}

/// Returns the positive number of bytes, up to `max_bytes`, that it has removed from `socket`.
#[inline(never)]
fn discard_input(socket: &TcpStream, max_bytes: usize) -> io::Result<usize> {
    // Linux does not write to the buffer.
    let buffer = &mut [MaybeUninit::uninit(); DISCARD_BUFFER_BYTES][..max_bytes.min(DISCARD_BUFFER_BYTES)];
    match SockRef::from(socket).recv_with_flags(buffer, libc::MSG_TRUNC) {
        Ok(0) => Err(io::ErrorKind::ConnectionReset.into()),
        result => result,
    }
}

/// As a waker, it lets the kernel acknowledge the peeked input.
struct SharedSocket(Mutex<SocketState>);

impl Wake for SharedSocket {
    fn wake(self: Arc<Self>) {
        // The next read repeats a failed attempt, and reports its error.
        let _ = self.0.lock().discard_peeked_input();
    }
}

/// See the crate documentation.
pub struct AcknowledgingStream {
    socket: Arc<SharedSocket>,
    defer_acknowledgment: Box<dyn Fn(Waker) -> bool + Send + Sync>,
    needs_quick_ack: Arc<AtomicBool>,
    last_read_bytes: usize,
    has_new_input: bool,
}

impl AcknowledgingStream {
    /// If `defer_acknowledgment` returns `true`, the host must wake its argument after the writes of the current tick.
    pub fn new(
        socket: TcpStream,
        defer_acknowledgment: impl Fn(Waker) -> bool + Send + Sync + 'static,
    ) -> Self {
        Self {
            socket: Arc::new(SharedSocket(Mutex::new(SocketState { socket, peeked_bytes: 0 }))),
            defer_acknowledgment: Box::new(defer_acknowledgment),
            needs_quick_ack: Arc::default(),
            last_read_bytes: 0,
            has_new_input: false,
        }
    }

    /// While this flag is set, the stream acknowledges its input whenever all of it has been read.
    pub fn get_quick_ack_flag(&self) -> Arc<AtomicBool> {
        self.needs_quick_ack.clone()
    }

    /// Makes the stream get its events from the calling runtime, which has no ticks.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        let socket = &mut self.socket.0.lock().socket;
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        self.defer_acknowledgment = Box::new(|_| false);
        Ok(())
    }
}

/// Closing a socket that has input would reset the connection.
impl Drop for AcknowledgingStream {
    fn drop(&mut self) {
        self.socket.wake_by_ref();
    }
}

impl AsyncRead for AcknowledgingStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let (mut state, needs_quick_ack) = (this.socket.0.lock(), this.needs_quick_ack.load(Relaxed));
        let mut result = state.socket.poll_read_ready(context);
        if let Poll::Ready(Ok(())) = result {
            state.discard_peeked_input()?;
            let free_bytes = buffer.remaining();
            let is_deferred = !needs_quick_ack
                && (MIN_DEFERRED_READ_BYTES..free_bytes).contains(&this.last_read_bytes)
                && (this.defer_acknowledgment)(this.socket.clone().into());
            result = match is_deferred {
                true => state.poll_peek(context, buffer),
                false => Pin::new(&mut state.socket).poll_read(context, buffer),
            };
            this.last_read_bytes = free_bytes - buffer.remaining();
        }
        let had_new_input = std::mem::replace(&mut this.has_new_input, result.is_ready());
        if had_new_input && result.is_pending() && needs_quick_ack {
            state.discard_peeked_input()?;
            // The option sends a pending acknowledgment, and is not permanent.
            #[cfg(target_os = "linux")]
            SockRef::from(&state.socket).set_tcp_quickack(true)?;
        }
        result
    }
}

impl AsyncWrite for AcknowledgingStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, data: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket.0.lock().socket).poll_write(context, data)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket.0.lock().socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket.0.lock().socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests;
