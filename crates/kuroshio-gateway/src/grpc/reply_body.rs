//! The bodies of the calls that can return large messages.
//!
//! `tonic` encodes the messages of a call into one buffer, which keeps the capacity of the largest until the call
//! ends, and which no reservation can follow. These calls therefore give `tonic` a placeholder, and their actual body in
//! an extension of the response. Each message of that body has its own buffer, which holds its reservation.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::HeaderMap;
use bytes::{BufMut, Bytes};
use futures::{Stream, StreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use kuroshio_budget::Reservation;
use kuroshio_proto::Unknown;
use parking_lot::Mutex;
use prost::Message;
use tonic::{Response, Status};

use crate::connection::MAX_UNRESERVED_REPLY_BYTES;
use crate::service::exchange::describe_discarded_result;

/// The compression flag and the length.
pub const MESSAGE_PREFIX_BYTES: usize = 5;

/// The placeholder of a stream of messages.
pub type EmptyStream<M> = stream::Empty<Result<M, Status>>;

#[derive(Clone)]
struct ReplyBody(Arc<Mutex<Body>>);

/// Answers a unary call with `message`, an `M` from [`encode_message`].
pub fn reply_with_message<M: Default>(message: Bytes) -> Response<M> {
    build_response(M::default(), stream::iter([Ok(message)]))
}

/// Answers a streaming call with `messages`, which an error ends. Each is an `M` from [`encode_message`].
pub fn reply_with_stream<M>(
    messages: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
) -> Response<EmptyStream<M>> {
    build_response(stream::empty(), messages)
}

/// Replaces the placeholder in the `response` of the generated server. The message of any other call counts toward
/// the empty `reservation`.
pub async fn install_reply_body(
    response: &mut axum::response::Response,
    mut reservation: Reservation,
) -> Result<(), Unknown> {
    if let Some(ReplyBody(body)) = response.extensions_mut().remove() {
        *response.body_mut() = std::mem::take(&mut body.lock());
    } else if let Some(Ok(mut frame)) = response.body_mut().frame().await {
        if let Some(message) = frame.data_mut().filter(|message| message.len() > MAX_UNRESERVED_REPLY_BYTES) {
            reservation
                .resize_by_size_class(message.len())
                .map_err(|refusal| describe_discarded_result(refusal, true))?;
            *message = reservation.attach_to(std::mem::take(message));
        }
        let later_frames = BodyStream::new(std::mem::take(response.body_mut()));
        *response.body_mut() = Body::new(StreamBody::new(stream::iter([Ok(frame)]).chain(later_frames)));
    }
    Ok(())
}

fn build_response<T>(
    placeholder: T,
    buffers: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
) -> Response<T> {
    let frames = stream::unfold(Some(Box::pin(buffers)), async |buffers| {
        let mut buffers = buffers?;
        let status = match buffers.next().await {
            Some(Ok(buffer)) => return Some((Frame::data(buffer), Some(buffers))),
            Some(Err(status)) => status,
            None => Status::ok(""),
        };
        let mut trailers = HeaderMap::new();
        status
            .add_header(&mut trailers)
            .expect("the message and the details are percent-encoded and in base64");
        Some((Frame::trailers(trailers), None))
    });
    let body = Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>)));
    let mut response = Response::new(placeholder);
    response.extensions_mut().insert(ReplyBody(Arc::new(Mutex::new(body))));
    response
}

/// Returns `message` with its prefix, in a buffer that holds `reservation`.
pub fn encode_message(message: &impl Message, reservation: Reservation) -> Bytes {
    let message_bytes = message.encoded_len();
    let mut buffer = Vec::with_capacity(MESSAGE_PREFIX_BYTES + message_bytes);
    buffer.put_u8(0);
    buffer.put_u32(message_bytes as u32);
    message.encode_raw(&mut buffer);
    reservation.hold_buffer(buffer)
}
