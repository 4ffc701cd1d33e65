//! Accepts client connections, and serves each with HTTP/1.1 or HTTP/2 according to its first bytes.
//!
//! HTTP/1.1 uses `hyper`. HTTP/2 uses `h2` directly, because KV Connect needs stream ids and PING frames (see
//! [`header_receipt`]), which `hyper` does not expose.

mod admission;
mod client_address;
mod client_settings;
mod frame_limiter;
mod frame_scanner;
#[cfg(test)]
mod fuzz_tests;
mod half_close;
mod head_rewriter;
mod header_receipt;
mod http1;
mod http2;
mod incomplete_head;
mod padding;
mod pseudo_table;
mod refusal_pacer;
mod request_body;
mod stall_monitor;
mod stream_table;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use axum::http::HeaderName;
use kuroshio_service::{ConnectionSlot, GatewayLimits, SlotTable};
use kuroshio_socket::AcknowledgingStream;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

pub use self::admission::{
    MAX_UNRESERVED_REPLY_BYTES, Protocol, RequestHandler, ReservedReply, is_feed_route,
};
use self::client_address::ClientAddress;
pub use self::client_settings::ClientSettings;
pub use self::half_close::HalfCloseState;
pub use self::header_receipt::HeaderReceipt;
pub use self::padding::StreamFormat;

/// The header of every response that streams events. Without it, nginx holds them until its buffer is full.
pub const UNBUFFERED_HEADER: (HeaderName, &str) = (HeaderName::from_static("x-accel-buffering"), "no");
/// The time that a new connection may take for each of its TLS and HTTP/2 handshakes.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time after which a connection that sends no request head is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// The idle time after which the kernel probes whether the client still exists.
const TCP_KEEP_ALIVE_TIME: Duration = Duration::from_secs(60);
/// The time for which a client may accept none of a reply, whose memory is reserved meanwhile.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The connections that can wait for an accept. Tokio sets 128, and each further client waits 1 s for a retransmission.
const LISTEN_BACKLOG: i32 = 4096;
/// The pause after a failed accept, which usually means that file descriptors are exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The shortest time between two warnings about `max_connection_count`.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// The time for which a connection without a request stays open after the shutdown has begun. HTTP/1.1 can
/// announce a close only in a response, so closing at once would fail the requests that are already on their way.
const IDLE_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// The time for which a shutdown waits for administrative changes. A confirmation takes 6 to 13 s.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(20);
/// The time in which the reply to the last of those changes is sent.
const REPLY_GRACE_PERIOD: Duration = Duration::from_millis(500);
/// The start of the HTTP/2 connection preface. No HTTP/1.1 method starts with it.
const HTTP2_PREFACE_START: [u8; 3] = *b"PRI";

/// Serves `handler` until `shutdown` is cancelled, and then on open connections until [`wait_for_shutdown_deadline`] completes.
pub async fn serve_connections(
    listener: TcpListener,
    handler: Arc<RequestHandler>,
    tls: Option<Arc<rustls::ServerConfig>>,
    may_have_proxy: bool,
    shutdown: &CancellationToken,
    &GatewayLimits { max_connection_count, shutdown_timeout, .. }: &GatewayLimits,
) {
    if let Err(error) = SockRef::from(&listener).listen(LISTEN_BACKLOG) {
        tracing::warn!(%error, "raising the backlog of the client port failed");
    }
    let tls_acceptor = tls.map(|config| {
        let mut config = Arc::unwrap_or_clone(config);
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        TlsAcceptor::from(Arc::new(config))
    });
    let mut connections = JoinSet::new();
    let slots = SlotTable::new(handler.service.catalog.clone(), max_connection_count);
    let mut last_warning_time: Option<Instant> = None;
    let serve_connection = |stream, address: SocketAddr, has_evicted_call| {
        let connection = slots.add_connection(has_evicted_call, |slot| {
            let address = ClientAddress(may_have_proxy.then_some(address));
            serve_tcp_stream(
                stream,
                address,
                tls_acceptor.clone(),
                handler.clone(),
                slot,
                shutdown.child_token(),
            )
        });
        async move {
            if let Ok(Err(error)) = connection.await {
                tracing::debug!(%address, %error, "a client connection failed");
            }
        }
    };
    loop {
        tokio::select! {
            () = shutdown.cancelled() => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept() => match accepted {
                Ok((stream, address)) => {
                    while connections.try_join_next().is_some() {}
                    let eviction = if connections.len() >= max_connection_count { slots.evict_connection() } else { None };
                    if eviction.is_some() {
                        if last_warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
                            last_warning_time = Some(Instant::now());
                            tracing::warn!(max_connection_count, "evicting client connections at the limit");
                        }
                        // The evicted connection holds its file descriptor until its task has ended.
                        connections.join_next().await;
                    }
                    connections.spawn(serve_connection(stream, address, eviction == Some(true)));
                    handler.refusal_pacer.yield_to_refusals().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "accepting a client connection failed");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
    for (stream, address) in close_listener(listener) {
        connections.spawn(serve_connection(stream, address, false));
    }
    tokio::select! {
        () = async { while connections.join_next().await.is_some() {} } => {}
        () = wait_for_shutdown_deadline(&handler.service.changes, shutdown_timeout) => tracing::debug!(
            connection_count = connections.len(),
            "closing client connections after shutdown_timeout"
        ),
    }
}

/// Completes after `shutdown_timeout`, or later while administrative `changes` run. The reply to a rotation has the only
/// copy of the new secret.
async fn wait_for_shutdown_deadline(changes: &TaskTracker, shutdown_timeout: Duration) {
    sleep(shutdown_timeout.saturating_sub(REPLY_GRACE_PERIOD)).await;
    changes.close();
    _ = timeout(CHANGE_TIMEOUT, changes.wait()).await;
    sleep(REPLY_GRACE_PERIOD).await;
}

/// Closes `listener`, and returns the connections in its backlog, which the close would otherwise reset.
fn close_listener(listener: TcpListener) -> Vec<(TcpStream, SocketAddr)> {
    let Ok(listener) = listener.into_std() else { return Vec::new() };
    let accept_connection = || {
        let (stream, address) = listener.accept()?;
        stream.set_nonblocking(true)?;
        io::Result::Ok((TcpStream::from_std(stream)?, address))
    };
    std::iter::from_fn(|| accept_connection().ok()).collect()
}

/// Completes [`IDLE_GRACE_PERIOD`] after `shutdown` is cancelled.
async fn wait_for_grace_period(shutdown: &CancellationToken) {
    shutdown.cancelled().await;
    sleep(IDLE_GRACE_PERIOD).await;
}

async fn serve_tcp_stream(
    stream: TcpStream,
    address: ClientAddress,
    tls_acceptor: Option<TlsAcceptor>,
    handler: Arc<RequestHandler>,
    slot: Arc<ConnectionSlot>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(TCP_KEEP_ALIVE_TIME))?;
    SockRef::from(&stream).set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    let cluster = handler.service.cluster.clone();
    let stream = AcknowledgingStream::new(stream, move |waker| cluster.defer_acknowledgment(waker));
    let needs_quick_ack = stream.get_quick_ack_flag();
    match tls_acceptor {
        Some(acceptor) => {
            let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
            Box::pin(serve_http(stream, address, handler, slot, &needs_quick_ack, shutdown)).await
        }
        None => Box::pin(serve_http(stream, address, handler, slot, &needs_quick_ack, shutdown)).await,
    }
}

async fn serve_http(
    mut stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    address: ClientAddress,
    handler: Arc<RequestHandler>,
    slot: Arc<ConnectionSlot>,
    needs_quick_ack: &AtomicBool,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let mut first_bytes = [0; HTTP2_PREFACE_START.len()];
    tokio::select! {
        biased;
        read_result = timeout(IDLE_TIMEOUT, stream.read_exact(&mut first_bytes)) => read_result??,
        () = wait_for_grace_period(&shutdown) => return Ok(()),
    };
    let (reader, writer) = tokio::io::split(stream);
    let reader = io::Cursor::new(first_bytes).chain(reader);
    if first_bytes == HTTP2_PREFACE_START {
        Box::pin(http2::serve_http2(reader, writer, address, handler, slot, needs_quick_ack, shutdown)).await
    } else {
        http1::serve_http1(reader, writer, address, handler, slot, shutdown).await.map_err(io::Error::other)
    }
}
