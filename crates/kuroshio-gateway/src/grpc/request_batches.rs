//! The request messages of the batching stream.
//!
//! `tonic` collects the messages of a call in one buffer, which keeps the capacity of the largest until the call ends,
//! and which no reservation can follow. The call therefore gives `tonic` an empty body, and carries its actual body in an
//! extension of the request. Each message of that body has its own buffer, which is reserved as it fills.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::{Buf, Bytes};
use futures::{Stream, TryStreamExt, stream};
use kuroshio_admission::Reservation;
use kuroshio_grpc::{MAX_REQUEST_MESSAGE_BYTES, RequestBatch, convert_to_status};
use kuroshio_proto::{InvalidRequest, RequestError, Unknown, UnknownReason};
use kuroshio_service::{MAX_INLINE_RESULT_BYTES, read_chunk};
use parking_lot::Mutex;
use tokio::time::Instant;
use tonic::Status;

use super::reply_body::MESSAGE_PREFIX_BYTES;

pub struct RequestMessage {
    pub batch: RequestBatch,
    /// The size of its buffer, unless that holds a reservation.
    pub unreserved_bytes: usize,
}

#[derive(Clone)]
pub struct RequestBody(Arc<Mutex<Body>>);

impl RequestBody {
    pub fn new(body: Body) -> Self {
        Self(Arc::new(Mutex::new(body)))
    }

    /// An incomplete or large message counts toward the empty `reservation`. The waits for its parts add to `upload_duration`.
    pub fn read_batches(
        self,
        reservation: Reservation,
        upload_duration: Arc<Mutex<Duration>>,
    ) -> impl Stream<Item = Result<RequestMessage, Status>> {
        let reader = MessageReader {
            body: std::mem::take(&mut self.0.lock()),
            input: Bytes::new(),
            is_input_reserved: false,
            reservation,
            upload_duration,
        };
        stream::try_unfold(reader, async |mut reader| {
            Ok(reader.read_batch().await?.map(|batch| (batch, reader)))
        })
        .map_err(|error: RequestError| convert_to_status(error))
    }
}

struct MessageReader {
    body: Body,
    /// The rest of the latest chunk of `body`.
    input: Bytes,
    is_input_reserved: bool,
    reservation: Reservation,
    upload_duration: Arc<Mutex<Duration>>,
}

impl MessageReader {
    async fn read_batch(&mut self) -> Result<Option<RequestMessage>, RequestError> {
        if !self.fill_input().await? {
            return Ok(None);
        }
        let mut prefix = self.read_bytes(MESSAGE_PREFIX_BYTES).await?;
        let (compression_flag, message_bytes) = (prefix.get_u8(), prefix.get_u32() as usize);
        if compression_flag != 0 {
            return Err(InvalidRequest::new(format!(
                "the compression flag is {compression_flag}, expected 0"
            ))
            .into());
        }
        if message_bytes > MAX_REQUEST_MESSAGE_BYTES {
            let message =
                format!("the batch has {message_bytes} bytes, expected at most {MAX_REQUEST_MESSAGE_BYTES}");
            return Err(InvalidRequest::new_too_large(message).into());
        }
        let batch = RequestBatch::decode_message(self.read_bytes(message_bytes).await?)?;
        self.reserve_input()?;
        let unreserved_bytes = if message_bytes > MAX_INLINE_RESULT_BYTES { 0 } else { message_bytes };
        Ok(Some(RequestMessage { batch, unreserved_bytes }))
    }

    /// The stream can wait for its client before it reads `input`, which would retain a whole read buffer without a copy.
    fn reserve_input(&mut self) -> Result<(), Unknown> {
        if !self.input.is_empty() && !self.is_input_reserved {
            let mut reservation = self.reservation.create_sibling();
            reservation.resize_to(self.input.len())?;
            (self.input, self.is_input_reserved) = (reservation.attach_to(self.input.to_vec()), true);
        }
        Ok(())
    }

    async fn read_bytes(&mut self, size_bytes: usize) -> Result<Bytes, Unknown> {
        let mut content = Vec::new();
        loop {
            content.extend_from_slice(&self.input.split_to(self.input.len().min(size_bytes - content.len())));
            if content.len() == size_bytes {
                // Such a message is decoded in parts, between which the stream can wait for its client.
                if size_bytes > MAX_INLINE_RESULT_BYTES {
                    self.reservation.resize_to_bulk(size_bytes)?;
                    return Ok(self.reservation.take_all().attach_to(content));
                }
                self.reservation.release_bytes(self.reservation.get_size_bytes());
                return Ok(content.into());
            }
            self.reservation.resize_by_size_class(content.len())?;
            let start_time = Instant::now();
            if !self.fill_input().await? {
                let message =
                    format!("the request stream ended after {} of {size_bytes} bytes", content.len());
                return Err(Unknown::new(UnknownReason::Unavailable, message));
            }
            *self.upload_duration.lock() += start_time.elapsed();
        }
    }

    /// Returns `false` at the end of the body.
    async fn fill_input(&mut self) -> Result<bool, Unknown> {
        while self.input.is_empty() {
            let Some(chunk) = read_chunk(&mut self.body).await? else { return Ok(false) };
            (self.input, self.is_input_reserved) = (chunk, false);
        }
        Ok(true)
    }
}
