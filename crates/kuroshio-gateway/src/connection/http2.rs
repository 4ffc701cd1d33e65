//! One HTTP/2 connection: a task per stream, with flow control in both directions.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::Router;
use axum::http::header::CONTENT_LENGTH;
use axum::http::{Request, Response};
use bytes::Bytes;
use futures::FutureExt;
use h2::server::SendResponse;
use h2::{Reason, RecvStream, SendStream};
use http_body::{Body, Frame};
use http_body_util::BodyExt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use super::header_receipt::ReceiptTracker;
use super::{ConnectionSlot, HANDSHAKE_TIMEOUT};

const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const MAX_FRAME_BYTES: u32 = 256 << 10;
const MAX_HEADER_LIST_BYTES: u32 = 64 << 10;
const MAX_STREAM_COUNT: u32 = 16_384;

pub async fn serve_http2(
    reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
    router: Router,
    slot: Arc<ConnectionSlot>,
    shutdown: CancellationToken,
) -> Result<(), h2::Error> {
    let tracker = ReceiptTracker::new();
    let handshake = h2::server::Builder::new()
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_LIST_BYTES)
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .handshake(tokio::io::join(reader, tracker.observe_writer(writer)));
    let mut connection =
        timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(|_| Reason::SETTINGS_TIMEOUT)??;
    let ping_pong = connection.ping_pong().expect("ping_pong is taken once");
    let mut confirmations = pin!(tracker.confirm_receipts(ping_pong).fuse());
    let mut shutdown = pin!(shutdown.cancelled().fuse());
    loop {
        tokio::select! {
            biased;
            accepted = connection.accept() => {
                let Some((mut request, responder)) = accepted.transpose()? else { return Ok(()) };
                request.extensions_mut().insert(tracker.create_receipt(responder.stream_id().into()));
                slot.attach_to_request(request.extensions_mut());
                tokio::spawn(serve_stream(router.clone(), request, responder));
            }
            result = &mut confirmations => result?,
            () = &mut shutdown => connection.graceful_shutdown(),
        }
    }
}

/// Answers one request. A reset of the stream or the loss of the connection cancels the handler.
async fn serve_stream(
    router: Router,
    request: Request<RecvStream>,
    mut responder: SendResponse<Bytes>,
) -> Result<(), h2::Error> {
    let (mut head, mut body) = tokio::select! {
        biased;
        Ok(response) = router.oneshot(request.map(RequestBody)) => response.into_parts(),
        _ = poll_fn(|context| responder.poll_reset(context)) => return Ok(()),
    };
    let is_complete = body.is_end_stream();
    if let Some(length) = body.size_hint().exact() {
        head.headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
    }
    let mut stream = responder.send_response(Response::from_parts(head, ()), is_complete)?;
    if is_complete {
        return Ok(());
    }
    loop {
        let frame = tokio::select! {
            biased;
            _ = poll_fn(|context| stream.poll_reset(context)) => return Ok(()),
            frame = body.frame() => frame,
        };
        match frame.map(|frame| frame.map(Frame::into_data)) {
            Some(Ok(Ok(data))) if body.is_end_stream() => return stream.send_data(data, true),
            Some(Ok(Ok(data))) => send_with_backpressure(&mut stream, data).await?,
            Some(Ok(Err(frame))) => return stream.send_trailers(frame.into_trailers().unwrap_or_default()),
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Ok(());
            }
            None => return stream.send_data(Bytes::new(), true),
        }
    }
}

/// Queues `data` once the client has room for more, so that a slow client holds one chunk beyond the buffer.
async fn send_with_backpressure(stream: &mut SendStream<Bytes>, data: Bytes) -> Result<(), h2::Error> {
    stream.reserve_capacity(1);
    while stream.capacity() == 0 {
        poll_fn(|context| stream.poll_capacity(context)).await.ok_or(Reason::STREAM_CLOSED)??;
    }
    stream.send_data(data, false)
}

/// A request body. Every reset is an error, so that a truncated upload never appears complete.
struct RequestBody(RecvStream);

impl Body for RequestBody {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let data = ready!(self.0.poll_data(context)?);
        Poll::Ready(
            data.map(|data| self.0.flow_control().release_capacity(data.len()).map(|()| Frame::data(data))),
        )
    }
}
