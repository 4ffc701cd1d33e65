//! Immediate TCP acknowledgments for clients that use Nagle's algorithm.
//!
//! Deno writes each HTTP/2 frame separately, and its kernel holds a frame until the previous one is acknowledged. The
//! node has nothing to send before the request is complete, so its kernel would delay that acknowledgment by 40 ms.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;

/// While `is_enabled` holds, acknowledges the input whenever all of it has been read.
pub struct QuickAckReader {
    socket: OwnedReadHalf,
    is_enabled: Arc<AtomicBool>,
    has_new_input: bool,
}

impl QuickAckReader {
    pub fn new(socket: OwnedReadHalf, is_enabled: Arc<AtomicBool>) -> Self {
        Self { socket, is_enabled, has_new_input: false }
    }
}

impl AsyncRead for QuickAckReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.socket).poll_read(context, buffer);
        let had_new_input = std::mem::replace(&mut self.has_new_input, result.is_ready());
        if had_new_input && result.is_pending() && self.is_enabled.load(Relaxed) {
            // The option sends a pending acknowledgment, and is not permanent.
            #[cfg(target_os = "linux")]
            socket2::SockRef::from(self.socket.as_ref()).set_tcp_quickack(true)?;
        }
        result
    }
}
