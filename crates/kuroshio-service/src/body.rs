//! Reads a request body within the limits on its size, its duration and the bytes in flight.
//!
//! On HTTP/1.1, the body of a single call waits in its socket until its memory is free. Any other body is refused instead,
//! because its connection or its batch also carries the calls of other databases.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use kuroshio_admission::{ByteBudget, MemoryPriority, PartitionCharge};
use kuroshio_proto::limits::MAX_BUNDLE_BYTES;
use kuroshio_proto::{FencedRoute, InvalidRequest, RequestError, Unknown, UnknownReason};

use super::shortage::wait_for_memory;
use super::{Reservation, Service, Session};

/// The size of a request body. The largest bundle fits with every byte of its values escaped in JSON.
pub const MAX_BODY_BYTES: usize = 8 << 20;
/// A node has too few connections for bodies of this size to fill a token's share, so they need not wait.
const MAX_UNQUEUED_BODY_BYTES: usize = 8 << 10;
/// The time in which a request body must arrive.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// The time for which the part of a body that has not arrived is reserved.
const ADVANCE_RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The memory that a request holds besides its body.
pub(crate) const REQUEST_OVERHEAD_BYTES: usize = 4096;

/// Counts a unary request toward its database, in the budgets of requests in flight and of open requests.
pub type DatabaseCharge = [Option<PartitionCharge>; 2];

impl Session {
    /// Returns whether a body of `body_bytes` waits for its memory.
    pub(crate) fn is_body_queued(&self, body_bytes: usize) -> bool {
        body_bytes > MAX_UNQUEUED_BODY_BYTES && self.can_pause_upload && !self.exceeds_connection_share
    }

    fn get_body_priority(&self, body_bytes: usize) -> MemoryPriority {
        let priority = MemoryPriority::from_size(body_bytes);
        if self.is_body_queued(body_bytes) { priority.min(MemoryPriority::Medium) } else { priority }
    }
}

impl Service {
    /// Refuses a request with a body of `body_bytes` if its database leaves too little of the session's shares to others. The
    /// caller holds the result until the request is answered.
    pub fn charge_database(
        &self,
        session: &Session,
        route: FencedRoute,
        body_bytes: usize,
    ) -> Result<DatabaseCharge, Unknown> {
        let charge_partition = |budget: &Arc<ByteBudget>, body_bytes| {
            if !budget.needs_partition_charge(0) {
                return Ok(None);
            }
            let (size_bytes, priority) =
                (REQUEST_OVERHEAD_BYTES + body_bytes, MemoryPriority::from_size(body_bytes));
            budget.create_reservation(session.holder).charge_partition(
                identify_partition(route),
                size_bytes,
                priority,
            )
        };
        // The priority of a queued body has already left memory to small requests.
        let is_queued = session.is_body_queued(body_bytes);
        let body_charge =
            if is_queued { None } else { charge_partition(&self.memory.in_flight, body_bytes)? };
        Ok([body_charge, charge_partition(&self.memory.open_requests, 0)?])
    }

    /// Returns all of `body`, and the reservation to hold until the request is answered.
    pub async fn read_body(
        &self,
        session: &Session,
        body: Body,
    ) -> Result<(Vec<u8>, Reservation), RequestError> {
        self.read_limited_body(session, body, MAX_BODY_BYTES).await
    }

    /// Like [`Self::read_body`], for a body of at most `max_bytes`. Bytes are reserved as they arrive. A large body of
    /// known length is at first reserved whole, so that concurrent uploads cannot fill the budget with parts and then all fail.
    pub async fn read_limited_body(
        &self,
        session: &Session,
        mut body: Body,
        max_bytes: usize,
    ) -> Result<(Vec<u8>, Reservation), RequestError> {
        check_body_size(body.size_hint().lower(), max_bytes)?;
        let declared_bytes = body.size_hint().lower() as usize;
        let priority = session.get_body_priority(declared_bytes);
        let advance_bytes = if priority == MemoryPriority::Small { 0 } else { declared_bytes };
        let (mut reservation, size_bytes) =
            (self.create_reservation(session), REQUEST_OVERHEAD_BYTES + advance_bytes);
        if session.is_body_queued(declared_bytes) {
            let deadline = self.host.read_time() + self.request_timeout;
            // The router holds a second, encoded copy, in a smaller budget that refuses instead of waiting. This keeps it from filling.
            let copy_bytes = declared_bytes.min(MAX_BUNDLE_BYTES) / 2 * 3;
            wait_for_memory(&*self.host, &mut reservation, size_bytes + copy_bytes, priority, 0, deadline)
                .await?;
        } else {
            reservation.add_bytes_within(size_bytes, priority)?;
        }
        let mut content = Vec::with_capacity(advance_bytes);
        let read_frames = async {
            let mut advance_deadline =
                (advance_bytes > 0).then(|| self.host.read_time() + ADVANCE_RESERVATION_TIMEOUT);
            loop {
                let chunk = match advance_deadline {
                    Some(deadline) => self.host.run_until(deadline, Box::pin(read_chunk(&mut body))).await,
                    None => Some(read_chunk(&mut body).await),
                };
                let Some(chunk) = chunk else {
                    advance_deadline = None;
                    content.shrink_to_fit();
                    reservation
                        .release_bytes(reservation.get_size_bytes() - REQUEST_OVERHEAD_BYTES - content.len());
                    continue;
                };
                let Some(data) = chunk? else { return Ok::<(), RequestError>(()) };
                check_body_size((content.len() + data.len()) as u64, max_bytes)?;
                let required_bytes = REQUEST_OVERHEAD_BYTES + content.len() + data.len();
                if let size_bytes @ 1.. = required_bytes.saturating_sub(reservation.get_size_bytes()) {
                    reservation.add_bytes_within(
                        size_bytes,
                        session.get_body_priority(content.len() + data.len()),
                    )?;
                }
                content.extend_from_slice(&data);
            }
        };
        self.host.run_for(BODY_TIMEOUT, pin!(read_frames)).await.ok_or_else(|| {
            Unknown::new(
                UnknownReason::Timeout,
                format!("the request body is incomplete after {BODY_TIMEOUT:?}"),
            )
        })??;
        self.decoding_limiter.wait_for_permits(reservation.get_holder(), content.len()).await;
        self.verify_session(session)?;
        Ok((content, reservation))
    }
}

pub(crate) fn identify_partition(route: FencedRoute) -> u64 {
    route.route.database.0
}

/// Returns the next data of `body`. An incomplete body is `Unknown`, because a complete copy of the request may be valid.
pub async fn read_chunk(body: &mut Body) -> Result<Option<Bytes>, Unknown> {
    match body.frame().await.transpose() {
        Ok(frame) => Ok(frame.map(|frame| frame.into_data().unwrap_or_default())),
        Err(error) => Err(match error.into_inner().downcast() {
            Ok(refusal) => *refusal,
            Err(error) => {
                Unknown::new(UnknownReason::Unavailable, format!("the request body is incomplete: {error}"))
            }
        }),
    }
}

/// Returns the size that counts for the body that [`Service::read_body`] returned with `reservation`.
pub fn get_body_bytes(reservation: &Reservation) -> usize {
    reservation.get_size_bytes() - REQUEST_OVERHEAD_BYTES
}

fn check_body_size(size_bytes: u64, max_bytes: usize) -> Result<(), InvalidRequest> {
    if size_bytes > max_bytes as u64 {
        let message =
            format!("the request body has at least {size_bytes} bytes, expected at most {max_bytes}");
        return Err(InvalidRequest::new_too_large(message));
    }
    Ok(())
}
