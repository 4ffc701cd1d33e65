//! Limits the input that `h2` decodes in one poll.
//!
//! `h2` reads all available input before it returns the first stream, and a decoded stream can take 100 times the
//! size of its frames. The limiter ends the input after each header block, so that a stream is admitted or refused
//! before the next one is decoded.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use kuroshio_service::SendWindow;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, BufReader, ReadBuf};

use super::client_settings::PREFACE_TEXT_BYTES;
use super::frame_scanner::FrameScanner;
use super::incomplete_head::IncompleteHead;

/// The state that a [`FrameLimiter`] shares with the loop of its connection.
#[derive(Default)]
pub struct FrameCounters {
    /// The frames that may still be read. At 0, a read is pending and registers no waker.
    pub permitted_frame_count: usize,
    pub read_bytes: usize,
    /// The frames that were read, except those that queue no answer.
    pub backlog_frame_count: usize,
    /// Whether the latest write or flush was pending.
    pub is_output_blocked: bool,
    pub head: IncompleteHead,
}

pub struct FrameLimiter<'a, T> {
    socket: BufReader<T>,
    counters: &'a Mutex<FrameCounters>,
    window: &'a SendWindow,
    /// The part of the connection preface that precedes the first frame and has not been read.
    missing_preface_bytes: usize,
    scanner: FrameScanner,
}

impl<'a, T: AsyncRead> FrameLimiter<'a, T> {
    pub fn new(socket: T, counters: &'a Mutex<FrameCounters>, window: &'a SendWindow) -> Self {
        let (socket, scanner) = (BufReader::new(socket), FrameScanner::default());
        Self { socket, counters, window, missing_preface_bytes: PREFACE_TEXT_BYTES, scanner }
    }

    fn record_output<R>(&self, result: Poll<R>) -> Poll<R> {
        self.counters.lock().is_output_blocked = result.is_pending();
        result
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for FrameLimiter<'_, T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, counters, window, missing_preface_bytes, scanner } = self.get_mut();
        let mut counters = counters.lock();
        let max_bytes = match (*missing_preface_bytes, counters.permitted_frame_count) {
            (0, 0) => return Poll::Pending,
            (0, _) => scanner.count_missing_bytes(),
            (preface_bytes, _) => preface_bytes,
        };
        let offset = buffer.filled().len();
        ready!(Pin::new(&mut socket.take(max_bytes as u64)).poll_read(context, buffer))?;
        let input = &buffer.filled()[offset..];
        counters.read_bytes += input.len();
        if *missing_preface_bytes > 0 {
            *missing_preface_bytes -= input.len();
            return Poll::Ready(Ok(()));
        }
        if scanner.is_in_header_fragment() {
            counters.head.received_bytes += input.len();
        }
        scanner.scan_bytes(input, |frame| {
            if frame.ends_header_block {
                counters.head = IncompleteHead::default();
            } else if frame.is_header_fragment {
                counters.head.has_decoded_fields = true;
            }
            counters.permitted_frame_count =
                if frame.ends_header_block { 0 } else { counters.permitted_frame_count - 1 };
            match frame.window_increment {
                Some(size_bytes) if frame.stream_id == 0 => window.record_increment(size_bytes),
                Some(_) => {}
                None => counters.backlog_frame_count += 1,
            }
        });
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> AsyncWrite for FrameLimiter<'_, T> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.record_output(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.socket).poll_flush(context);
        self.record_output(result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
