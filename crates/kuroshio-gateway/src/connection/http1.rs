//! One HTTP/1.1 connection.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::header::CONNECTION;
use axum::http::{HeaderMap, HeaderValue, Request};
use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::CancellationToken;

use super::admission::{Protocol, is_feed_route};
use super::half_close::{HalfCloseState, HalfCloseStream, ResponseState};
use super::incomplete_head::{HeadReader, HeadState, IncompleteHead};
use super::stall_monitor::monitor_stream;
use super::{ClientAddress, ConnectionSlot, IDLE_TIMEOUT, RequestHandler, wait_for_grace_period};

/// The size of a request head, and of the read buffer, which a connection keeps.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// The time for which the unread part of a request body is received and discarded.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn serve_http1(
    reader: impl AsyncRead + Unpin + Send + 'static,
    writer: impl AsyncWrite + Unpin + Send + 'static,
    address: ClientAddress,
    handler: Arc<RequestHandler>,
    slot: Arc<ConnectionSlot>,
    shutdown: CancellationToken,
) -> hyper::Result<()> {
    let state = Arc::new(Mutex::new(HeadState {
        head: IncompleteHead::default(),
        latest_request: handler.service.identify_sender(&HeaderMap::new(), false),
        body_guard: Arc::default(),
    }));
    let half_close = Arc::<HalfCloseState>::default();
    let stream = HalfCloseStream::new(HeadReader::new(reader, state.clone()), writer, half_close.clone());
    let stall = Mutex::new(None);
    let service = hyper::service::service_fn(|mut request: Request<Incoming>| {
        slot.attach_to_request(request.extensions_mut());
        half_close.set_response_state(ResponseState::Pending);
        request.extensions_mut().insert(half_close.clone());
        let open_call = (request.extensions().get::<Arc<ConnectionSlot>>())
            .filter(|_| !is_feed_route(request.uri().path()))
            .and_then(ConnectionSlot::track_call);
        state.lock().head = IncompleteHead::default();
        let body_guard = state.lock().body_guard.clone();
        let (head, body) = request.map(|body| DiscardOnDrop(Some((body, body_guard)))).into_parts();
        let admission = match handler.admit_request(&head, true) {
            Ok(reservation) => {
                Ok((handler.handle_request(head, body, reservation.create_sibling()), reservation))
            }
            Err(refusal) => Err((handler.build_refusal)(Protocol::from_head(&head), refusal)),
        };
        let (shutdown, state, stall, half_close) = (&shutdown, &state, &stall, &half_close);
        async move {
            let is_admitted = admission.is_ok();
            let mut response = match admission {
                Ok((response, reservation)) => {
                    state.lock().latest_request = reservation;
                    response.await
                }
                Err(refusal) => refusal,
            };
            drop(open_call);
            *stall.lock() = monitor_stream(&mut response);
            let is_endless = stall.lock().is_some();
            half_close.set_response_state(if is_endless {
                ResponseState::Endless
            } else {
                ResponseState::Started
            });
            if shutdown.is_cancelled() || !is_admitted {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(address.mark_response(response))
        }
    });
    let mut builder = hyper::server::conn::http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_BUFFER_BYTES);
    builder.half_close(true);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        biased;
        result = connection.as_mut() => return result,
        // It follows `connection`, which sets `stall`.
        () = poll_fn(|context| stall.lock().as_mut().map_or(Poll::Pending, |stall| stall.as_mut().poll(context))) => {
            return Ok(());
        }
        () = wait_for_grace_period(&shutdown) => connection.as_mut().graceful_shutdown(),
    }
    connection.await
}

/// A request body that is read to its end even if the request is refused early. Closing a socket with unread
/// input resets the connection, and a client that is still sending would lose the refusal.
struct DiscardOnDrop(Option<(Incoming, Arc<()>)>);

impl Body for DiscardOnDrop {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Some((body, _)) = &mut self.0 else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(body).poll_frame(context));
        if !matches!(frame, Some(Ok(_))) {
            self.0 = None;
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map_or(SizeHint::with_exact(0), |(body, _)| body.size_hint())
    }
}

impl Drop for DiscardOnDrop {
    fn drop(&mut self) {
        if let Some((mut body, body_guard)) = self.0.take().filter(|(body, _)| !body.is_end_stream()) {
            let discard_frames = async move {
                while let Some(Ok(_)) = body.frame().await {}
                drop(body_guard);
            };
            tokio::spawn(async { tokio::time::timeout(DISCARD_TIMEOUT, discard_frames).await });
        }
    }
}
