//! One HTTP/2 connection: a task per stream, with flow control in both directions.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::SystemTime;

use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, DATE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Request, Response};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::OptionFuture;
use h2::server::{Connection, SendResponse};
use h2::{Reason, RecvStream, SendStream};
use http_body::{Body as _, Frame};
use http_body_util::BodyExt;
use kuroshio_service::SendWindow;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::admission::{Protocol, is_feed_route, is_probe_route};
use super::frame_limiter::{FrameCounters, FrameLimiter};
use super::head_rewriter::HeadRewriter;
use super::header_receipt::ReceiptTracker;
use super::request_body::split_body;
use super::stall_monitor::monitor_stream;
use super::stream_table::{StreamTable, TableEntry};
use super::{
    ClientAddress, ClientSettings, ConnectionSlot, HANDSHAKE_TIMEOUT, RequestHandler, STALL_TIMEOUT,
};

const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// A connection keeps a read buffer of up to twice this size.
pub(super) const MAX_FRAME_BYTES: u32 = 64 << 10;
const MAX_HEADER_LIST_BYTES: u32 = 64 << 10;
const MAX_STREAM_COUNT: u32 = 16_384;
/// From this many open streams, a feed request moves its client to a new connection. Feed requests can stay open
/// indefinitely, and at `MAX_STREAM_COUNT` the client's other calls would wait for them.
const RECONNECTION_STREAM_COUNT: usize = 16_000;
/// The refused streams that `h2` remembers. Its default takes 10 MiB per connection.
const MAX_RESET_STREAM_COUNT: usize = 32;
/// The frames that `h2` reads before it writes their answers.
const POLL_FRAME_COUNT: usize = 16;
/// The input after which the connection lets the tasks of its streams take their part.
const YIELD_BYTES: usize = 256 << 10;

type AcceptedStream = (Request<RecvStream>, SendResponse<Bytes>);

/// `shutdown` belongs to this connection alone, whose retirement cancels it too.
pub async fn serve_http2(
    mut reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
    address: ClientAddress,
    handler: Arc<RequestHandler>,
    slot: Arc<ConnectionSlot>,
    needs_quick_ack: &AtomicBool,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let (settings, preface) = timeout(HANDSHAKE_TIMEOUT, ClientSettings::read_preface(&mut reader)).await??;
    let reader = io::Cursor::new(preface).chain(reader);
    let tracker = ReceiptTracker::new();
    let window = SendWindow::new(shutdown);
    let writer = tracker.observe_writer(writer, window.clone());
    let counters = Mutex::default();
    let mut table = StreamTable::new(
        handler.service.identify_sender(&HeaderMap::new(), false),
        handler.unused_stream_tables.create_reservation(None),
        window.get_retirement_token(),
    );
    let (reader, writer) =
        tokio::io::split(FrameLimiter::new(tokio::io::join(reader, writer), &counters, &window));
    let handshake = h2::server::Builder::new()
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_LIST_BYTES)
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .max_concurrent_reset_streams(MAX_RESET_STREAM_COUNT)
        // The body of a forgotten stream causes such a reset. `StreamTable` bounds their memory.
        .max_local_error_reset_streams(None)
        .handshake(tokio::io::join(HeadRewriter::new(reader, &counters), writer));
    let mut connection = timeout(HANDSHAKE_TIMEOUT, handshake).await?.map_err(io::Error::other)?;
    let ping_pong = connection.ping_pong().expect("ping_pong is taken once");
    let mut confirmations = pin!(tracker.confirm_receipts(ping_pong).fuse());
    let confirm_output = |delay| tracker.confirm_output().then(move |()| tokio::time::sleep(delay));
    let mut exhaustion = pin!(window.retire_when_exhausted(confirm_output).fuse());
    let mut retirement = pin!(window.get_retirement_token().cancelled_owned().fuse());
    loop {
        tokio::select! {
            biased;
            accepted = poll_fn(|context| poll_stream(&mut connection, &counters, &mut table, context)) => {
                let Some((mut request, responder)) = accepted.transpose()? else { return Ok(()) };
                request.extensions_mut().insert(tracker.create_receipt(responder.stream_id().into()));
                request.extensions_mut().insert(settings.clone());
                request.extensions_mut().insert(window.clone());
                slot.attach_to_request(request.extensions_mut());
                if table.count_open_streams() >= RECONNECTION_STREAM_COUNT && is_feed_route(request.uri().path()) {
                    connection.graceful_shutdown();
                }
                if !start_stream(&handler, address, &mut table, needs_quick_ack, (request, responder)) {
                    tokio::task::yield_now().await;
                }
            }
            result = &mut confirmations => result.map_err(io::Error::other)?,
            () = &mut retirement => connection.graceful_shutdown(),
            () = &mut exhaustion => {}
        }
    }
}

/// Drives `connection` until its next stream arrives.
fn poll_stream(
    connection: &mut Connection<impl AsyncRead + AsyncWrite + Unpin, Bytes>,
    counters: &Mutex<FrameCounters>,
    table: &mut StreamTable,
    context: &mut Context<'_>,
) -> Poll<Option<io::Result<AcceptedStream>>> {
    loop {
        let mut state = counters.lock();
        if state.read_bytes >= YIELD_BYTES {
            state.read_bytes = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if !state.is_output_blocked {
            state.backlog_frame_count = 0;
        }
        let can_read = !state.is_output_blocked || table.admit_backlog(state.backlog_frame_count);
        state.permitted_frame_count = if can_read { POLL_FRAME_COUNT } else { 0 };
        drop(state);
        let result = connection.poll_accept(context);
        let FrameCounters { permitted_frame_count, is_output_blocked, .. } = *counters.lock();
        if result.is_pending() {
            counters.lock().head.reserve_memory(&table.latest_share)?;
        }
        if result.is_ready() || (!can_read && is_output_blocked) {
            return result.map_err(io::Error::other);
        }
        if permitted_frame_count > 0 {
            if table.poll_retirement(connection.has_streams(), context).is_pending() {
                return Poll::Pending;
            }
            connection.graceful_shutdown();
        }
    }
}

/// Spawns the task of a stream or refuses it, and returns whether it was admitted.
fn start_stream(
    handler: &RequestHandler,
    address: ClientAddress,
    table: &mut StreamTable,
    needs_quick_ack: &AtomicBool,
    (request, responder): AcceptedStream,
) -> bool {
    let (mut head, stream) = request.into_parts();
    // gRPC libraries disable Nagle's algorithm. The Rust SDK probes on the connection of its permanent stream.
    if !is_probe_route(head.uri.path()) {
        needs_quick_ack.store(!matches!(Protocol::from_head(&head), Protocol::Grpc), Ordering::Relaxed);
    }
    let admission = handler
        .admit_request(&head, table.count_open_streams() == 0)
        .and_then(|reservation| Ok((table.add_stream(&reservation)?, reservation)));
    let (table_entry, reservation) = match admission {
        Ok(admission) => admission,
        Err(refusal) => {
            drop(send_refusal(
                responder,
                table,
                address.mark_response((handler.build_refusal)(Protocol::from_head(&head), refusal)),
            ));
            return false;
        }
    };
    copy_head(&mut head);
    let content_length = head.headers.get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
    let (body, unread_input) = split_body(stream, content_length.unwrap_or(0), reservation.create_sibling());
    let response = handler.handle_request(head, body, reservation.create_sibling());
    let response = response.map(move |response| address.mark_response(response));
    let mut exchange = Box::pin(send_response(responder, table_entry, Box::pin(response)));
    tokio::spawn(poll_fn(move |context| {
        let _reservation = &reservation;
        let result = exchange.as_mut().poll(context);
        unread_input.drain_stream(context);
        result
    }));
    true
}

/// Each string of a decoded `head` can otherwise retain a whole read buffer.
fn copy_head(head: &mut Parts) {
    if let Ok(uri) = head.uri.to_string().try_into() {
        head.uri = uri;
    }
    for value in head.headers.values_mut() {
        *value = HeaderValue::from_bytes(value.as_bytes()).expect("the value was valid");
    }
}

/// Adds the header that `hyper` adds for HTTP/1.1. A client with a wrong clock corrects its request ids with it.
fn add_date(mut head: axum::http::response::Parts) -> Response<()> {
    let date = httpdate::fmt_http_date(SystemTime::now());
    head.headers.insert(DATE, date.try_into().expect("a date is ASCII"));
    Response::from_parts(head, ())
}

/// Queues `refusal` if the client has room for all of it, and otherwise resets the stream, so that it holds no memory.
fn send_refusal(
    mut responder: SendResponse<Bytes>,
    table: &StreamTable,
    refusal: Response<Body>,
) -> Result<(), h2::Error> {
    let (head, body) = refusal.into_parts();
    let content =
        body.collect().now_or_never().and_then(Result::ok).expect("a refusal is in memory").to_bytes();
    let mut stream = responder.send_response(add_date(head), content.is_empty())?;
    if content.is_empty() {
        return Ok(());
    }
    let mut entry = table.add_refused_stream();
    if entry.as_mut().is_some_and(|entry| entry.request_capacity(&mut stream, content.len())) {
        return stream.send_data(content, true);
    }
    stream.send_reset(Reason::REFUSED_STREAM);
    if let Some(entry) = entry {
        entry.close_stream(stream);
    }
    Ok(())
}

/// Answers one request. A reset of the stream or the loss of the connection cancels the handler.
async fn send_response(
    mut responder: SendResponse<Bytes>,
    mut entry: TableEntry,
    response: impl Future<Output = Response<Body>>,
) -> Result<(), h2::Error> {
    let (stall, (mut head, body)) = tokio::select! {
        biased;
        _ = poll_fn(|context| responder.poll_reset(context)) => return Ok(()),
        mut response = response => (monitor_stream(&mut response), response.into_parts()),
    };
    let is_complete = body.is_end_stream();
    if let Some(length) = body.size_hint().exact() {
        head.headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
    }
    let mut stream = responder.send_response(add_date(head), is_complete)?;
    if is_complete {
        return Ok(());
    }
    let result = tokio::select! {
        biased;
        result = send_body(&mut stream, &mut entry, body) => result,
        Some(()) = OptionFuture::from(stall) => Err(reset_stalled_stream(&mut stream)),
    };
    entry.close_stream(stream);
    result
}

/// Returns once `stream` is complete or reset.
async fn send_body(
    stream: &mut SendStream<Bytes>,
    entry: &mut TableEntry,
    mut body: Body,
) -> Result<(), h2::Error> {
    loop {
        let frame = tokio::select! {
            biased;
            _ = poll_fn(|context| stream.poll_reset(context)) => return Ok(()),
            frame = body.frame() => frame,
        };
        match frame.map(|frame| frame.map(Frame::into_data)) {
            Some(Ok(Ok(data))) if body.is_end_stream() => {
                return send_data(stream, entry, data, true).await;
            }
            // Clients count empty frames without END_STREAM as a flood.
            Some(Ok(Ok(data))) if data.is_empty() => {}
            Some(Ok(Ok(data))) => send_data(stream, entry, data, false).await?,
            Some(Ok(Err(frame))) => return stream.send_trailers(frame.into_trailers().unwrap_or_default()),
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Ok(());
            }
            None => return stream.send_data(Bytes::new(), true),
        }
    }
}

/// Queues `data` in the parts for which the client has room. Resets the stream after `STALL_TIMEOUT` without any.
async fn send_data(
    stream: &mut SendStream<Bytes>,
    entry: &mut TableEntry,
    mut data: Bytes,
    is_last: bool,
) -> Result<(), h2::Error> {
    entry.request_capacity(stream, data.len());
    loop {
        let capacity = entry.check_capacity(stream, data.len());
        if capacity >= data.len() {
            return stream.send_data(data, is_last);
        }
        if capacity > 0 {
            stream.send_data(data.split_to(capacity), false)?;
        }
        let Ok(result) = Box::pin(timeout(STALL_TIMEOUT, wait_for_capacity(stream))).await else {
            return Err(reset_stalled_stream(stream));
        };
        result?;
    }
}

fn reset_stalled_stream(stream: &mut SendStream<Bytes>) -> h2::Error {
    stream.send_reset(Reason::ENHANCE_YOUR_CALM);
    Reason::ENHANCE_YOUR_CALM.into()
}

async fn wait_for_capacity(stream: &mut SendStream<Bytes>) -> Result<(), h2::Error> {
    while stream.capacity() == 0 {
        poll_fn(|context| stream.poll_capacity(context)).await.ok_or(Reason::STREAM_CLOSED)??;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use kuroshio_admission::ByteBudget;
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn input_is_not_read_without_a_bound_while_the_client_accepts_no_output() {
        const STREAM_COUNT: u32 = 1000;
        let mut input = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
        for index in 0..STREAM_COUNT {
            // A HEADERS frame with the static entries GET, http and `/`.
            input
                .extend([&[0, 0, 3, 1, 5][..], &(2 * index + 1).to_be_bytes(), &[0x82, 0x86, 0x84]].concat());
        }
        let ((mut client_writer, reader), (writer, mut client_reader)) =
            (tokio::io::duplex(input.len()), tokio::io::duplex(100));
        client_writer.write_all(&input).await.unwrap();
        let counters = Mutex::default();
        let window = SendWindow::new(CancellationToken::new());
        let socket = FrameLimiter::new(tokio::io::join(reader, writer), &counters, &window);
        let mut connection = h2::server::handshake(socket).await.unwrap();
        let share = ByteBudget::new("tests", 100 << 10).create_reservation(None);
        let mut table = StreamTable::new(share.create_sibling(), share, CancellationToken::new());
        let mut refuse_stream = async || {
            let accepted = poll_fn(|context| poll_stream(&mut connection, &counters, &mut table, context));
            tokio::task::unconstrained(accepted).await.unwrap().unwrap().1.send_reset(Reason::REFUSED_STREAM);
        };
        let refused_count = std::iter::from_fn(|| refuse_stream().now_or_never()).count() as u32;
        assert!((100..200).contains(&refused_count), "refused_count is {refused_count}");

        tokio::spawn(async move { tokio::io::copy(&mut client_reader, &mut tokio::io::sink()).await });
        for _ in refused_count..STREAM_COUNT {
            refuse_stream().await;
        }
    }
}
