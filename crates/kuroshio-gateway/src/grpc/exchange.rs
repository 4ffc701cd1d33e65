//! The messages of the batching stream, around an [`Exchange`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use kuroshio_grpc::{RequestBatch, convert_to_status, decode_stream_request, v1};
use kuroshio_proto::Unknown;
use tonic::{Status, Streaming};

use super::reply_body::encode_message;
use crate::service::exchange::{Call, CallBatch, EncodedCall, Exchange, Reply, ReplyBatch};
use crate::service::{Service, Session, convert_result};

/// An encoded [`v1::StreamRequest`].
impl EncodedCall for Bytes {
    type Error = Status;
    const IS_STREAMED: bool = true;

    fn decode_call(self) -> Result<Call, Status> {
        let encoded_bytes = self.len();
        let (client_tag, request) = decode_stream_request(self).map_err(convert_to_status)?;
        Ok(Call { client_tag, encoded_bytes, request })
    }

    fn convert_refusal(refusal: Unknown) -> Status {
        convert_to_status(refusal)
    }
}

pub fn open_exchange(
    service: Arc<Service>,
    session: Session,
    batches: Streaming<RequestBatch>,
) -> impl Stream<Item = Result<Bytes, Status>> {
    Exchange::new(service, session, batches.map_ok(convert_requests).boxed())
        .and_then(|batch| convert_result(batch.get_conversion_bytes(), || encode_replies(batch)).map(Ok))
}

fn convert_requests(RequestBatch { requests, timeout_ms }: RequestBatch) -> CallBatch<Bytes> {
    CallBatch {
        calls: requests,
        timeout: timeout_ms.map(|timeout_ms| Duration::from_millis(timeout_ms.into())),
    }
}

fn encode_replies(batch: ReplyBatch) -> Bytes {
    let convert_reply = |reply: Reply| v1::StreamReply {
        preferred_gateway_id: reply.preferred_gateway.map(|node| node.0),
        credit_count: reply.credit_count.map(u32::from),
        ..v1::StreamReply::new(reply.client_tag, reply.result)
    };
    let replies = batch.replies.into_iter().map(convert_reply).collect();
    encode_message(
        &v1::ReplyBatch { replies, gateway_id: batch.local_gateway.map(|node| node.0) },
        batch.reservation,
    )
}
