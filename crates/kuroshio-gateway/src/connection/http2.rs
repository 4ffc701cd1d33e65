//! One HTTP/2 connection: a task per stream, with flow control in both directions.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use axum::http::header::CONTENT_LENGTH;
use axum::http::{Request, Response};
use bytes::Bytes;
use futures::FutureExt;
use h2::server::SendResponse;
use h2::{FlowControl, Reason, RecvStream, SendStream};
use http_body::{Body, Frame, SizeHint};
use http_body_util::BodyExt;
use kuroshio_budget::ByteBudget;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use super::header_receipt::ReceiptTracker;
use super::{ClientSettings, ConnectionSlot, HANDSHAKE_TIMEOUT, STALL_TIMEOUT};

const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// A connection keeps a read buffer of up to twice this size.
const MAX_FRAME_BYTES: u32 = 64 << 10;
const MAX_HEADER_LIST_BYTES: u32 = 64 << 10;
const MAX_STREAM_COUNT: u32 = 16_384;
/// The interval at which a stream that waits for its client accounts for the requests that arrive meanwhile.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub async fn serve_http2(
    mut reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
    router: Router,
    stall_budget: Arc<ByteBudget>,
    slot: Arc<ConnectionSlot>,
    shutdown: CancellationToken,
) -> io::Result<()> {
    let (settings, preface) = timeout(HANDSHAKE_TIMEOUT, ClientSettings::read_preface(&mut reader)).await??;
    let reader = io::Cursor::new(preface).chain(reader);
    let tracker = ReceiptTracker::new();
    let handshake = h2::server::Builder::new()
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_LIST_BYTES)
        .max_concurrent_streams(MAX_STREAM_COUNT)
        // After a pause, all calls that timed out arrive together with their resets. Such a stream occupies no more
        // memory than an open one, and its handler does not start.
        .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
        .handshake(tokio::io::join(reader, tracker.observe_writer(writer)));
    let mut connection = timeout(HANDSHAKE_TIMEOUT, handshake).await?.map_err(io::Error::other)?;
    let ping_pong = connection.ping_pong().expect("ping_pong is taken once");
    let mut confirmations = pin!(tracker.confirm_receipts(ping_pong).fuse());
    let mut shutdown = pin!(shutdown.cancelled().fuse());
    loop {
        tokio::select! {
            biased;
            accepted = connection.accept() => {
                let Some((mut request, responder)) = accepted.transpose().map_err(io::Error::other)? else { return Ok(()) };
                request.extensions_mut().insert(tracker.create_receipt(responder.stream_id().into()));
                request.extensions_mut().insert(settings.clone());
                slot.attach_to_request(request.extensions_mut());
                tokio::spawn(serve_stream(router.clone(), stall_budget.clone(), request, responder));
            }
            result = &mut confirmations => result.map_err(io::Error::other)?,
            () = &mut shutdown => connection.graceful_shutdown(),
        }
    }
}

/// Answers one request. A reset of the stream or the loss of the connection cancels the handler.
async fn serve_stream(
    router: Router,
    stall_budget: Arc<ByteBudget>,
    mut request: Request<RecvStream>,
    mut responder: SendResponse<Bytes>,
) -> Result<(), h2::Error> {
    let request_flow = request.body_mut().flow_control().clone();
    let content_length =
        request.headers().get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
    let remaining_bytes = content_length.unwrap_or(0);
    let (mut head, mut body) = tokio::select! {
        biased;
        _ = poll_fn(|context| responder.poll_reset(context)) => return Ok(()),
        Ok(response) = router.oneshot(request.map(|stream| RequestBody { stream, remaining_bytes })) => response.into_parts(),
    };
    let is_complete = body.is_end_stream();
    if let Some(length) = body.size_hint().exact() {
        head.headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
    }
    let stream = responder.send_response(Response::from_parts(head, ()), is_complete)?;
    if is_complete {
        return Ok(());
    }
    let mut sender = ResponseSender { stream, request_flow, stall_budget };
    loop {
        let stream = &mut sender.stream;
        let frame = tokio::select! {
            biased;
            _ = poll_fn(|context| stream.poll_reset(context)) => return Ok(()),
            frame = body.frame() => frame,
        };
        match frame.map(|frame| frame.map(Frame::into_data)) {
            Some(Ok(Ok(data))) if body.is_end_stream() => return sender.send_data(data, true).await,
            Some(Ok(Ok(data))) => sender.send_data(data, false).await?,
            Some(Ok(Err(frame))) => return stream.send_trailers(frame.into_trailers().unwrap_or_default()),
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Ok(());
            }
            None => return stream.send_data(Bytes::new(), true),
        }
    }
}

struct ResponseSender {
    stream: SendStream<Bytes>,
    /// Measures the part of the request body that has arrived and was not read.
    request_flow: FlowControl,
    stall_budget: Arc<ByteBudget>,
}

impl ResponseSender {
    /// Queues `data` in the parts for which the client has room.
    async fn send_data(&mut self, mut data: Bytes, is_last: bool) -> Result<(), h2::Error> {
        loop {
            self.stream.reserve_capacity(data.len());
            let mut capacity = self.stream.capacity();
            if capacity == 0 && !data.is_empty() {
                capacity = Box::pin(self.wait_for_capacity()).await?;
            }
            if capacity >= data.len() {
                return self.stream.send_data(data, is_last);
            }
            self.stream.send_data(data.split_to(capacity), false)?;
        }
    }

    /// Resets the stream after `STALL_TIMEOUT`, or once `stall_budget` has no room for its unread requests.
    async fn wait_for_capacity(&mut self) -> Result<usize, h2::Error> {
        let deadline = Instant::now() + STALL_TIMEOUT;
        let mut reservation = self.stall_budget.create_reservation(None);
        while self.stream.capacity() == 0 {
            match timeout(STALL_CHECK_INTERVAL, poll_fn(|context| self.stream.poll_capacity(context))).await {
                Ok(result) => _ = result.ok_or(Reason::STREAM_CLOSED)??,
                Err(_)
                    if Instant::now() < deadline
                        && reservation.resize_to(self.request_flow.used_capacity()).is_ok() => {}
                Err(_) => {
                    self.stream.send_reset(Reason::ENHANCE_YOUR_CALM);
                    return Err(Reason::ENHANCE_YOUR_CALM.into());
                }
            }
        }
        Ok(self.stream.capacity())
    }
}

/// A request body. Every reset is an error, so that a truncated upload never appears complete.
struct RequestBody {
    stream: RecvStream,
    /// According to `content-length`, or 0 without it.
    remaining_bytes: u64,
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let data = ready!(self.stream.poll_data(context)?);
        self.remaining_bytes =
            self.remaining_bytes.saturating_sub(data.as_ref().map_or(0, Bytes::len) as u64);
        Poll::Ready(
            data.map(|data| {
                self.stream.flow_control().release_capacity(data.len()).map(|()| Frame::data(data))
            }),
        )
    }

    fn size_hint(&self) -> SizeHint {
        let mut hint = SizeHint::new();
        hint.set_lower(self.remaining_bytes);
        hint
    }
}
