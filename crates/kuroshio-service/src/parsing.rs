//! Parses a JSON body within the memory of open requests. A key of 4 bytes of text occupies 80 once it is parsed.

use std::cell::RefCell;

use kuroshio_admission::MemoryPriority;
use kuroshio_json::MemoryMeter;
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{InvalidRequest, RequestError, Unknown};

use super::{Reservation, Service, Session, convert_result};

/// A larger body can take milliseconds to parse, which would delay the other tasks of the thread.
const MAX_INLINE_BODY_BYTES: usize = 32 << 10;
/// The part that the fixed reservations of each request cover.
const MAX_UNRESERVED_BYTES: usize = 8 << 10;

/// Converts the text of a body, and reports its allocations to the meter.
pub type BodyParser<T> = fn(&[u8], MemoryMeter) -> Result<T, InvalidRequest>;

/// A body in its parsed form.
pub struct ParsedBody<T> {
    /// The parsed content.
    pub value: T,
    /// That of [`Service::read_body`]. The caller holds it until it has answered.
    pub reservation: Reservation,
    /// Covers the memory of `value` beyond its text. The caller holds it until it drops or reserves `value`.
    pub excess_reservation: Reservation,
}

struct ParserMemory {
    reservation: Reservation,
    used_bytes: usize,
    /// The first refusal. It decides the result, because a parser may skip the element that has failed.
    refusal: Option<Unknown>,
}

impl ParserMemory {
    /// The reservation doubles, and a refusal releases it at once. Otherwise concurrent parsers would fill the share together,
    /// and then all fail.
    fn try_add_bytes(&mut self, size_bytes: usize) -> bool {
        self.used_bytes += size_bytes;
        if self.used_bytes <= MAX_UNRESERVED_BYTES || self.refusal.is_some() {
            return self.refusal.is_none();
        }
        let target_bytes = self.reservation.get_budget().measure_buffer(self.used_bytes.next_power_of_two());
        if let missing_bytes @ 1.. = target_bytes.saturating_sub(self.reservation.get_size_bytes()) {
            // At the priority `Bulk`, the share of a token ends just before the largest buffer.
            let priority = if target_bytes > SMALL_RESULT_BYTES {
                MemoryPriority::Medium
            } else {
                MemoryPriority::Small
            };
            if let Err(refusal) = self.reservation.add_bytes_within(missing_bytes, priority) {
                (self.reservation, self.refusal) = (self.reservation.create_sibling(), Some(refusal));
            }
        }
        self.refusal.is_none()
    }
}

impl Service {
    /// Parses the `content` that [`Self::read_body`] has returned with `reservation`, or refuses with `Overloaded`.
    pub async fn parse_content<T: Send + 'static>(
        &self,
        session: &Session,
        (content, reservation): (Vec<u8>, Reservation),
        parse_format: BodyParser<T>,
    ) -> Result<ParsedBody<T>, RequestError> {
        let is_inline = content.len() <= MAX_INLINE_BODY_BYTES;
        let memory = ParserMemory {
            reservation: self.create_request_reservation(session),
            used_bytes: 0,
            refusal: None,
        };
        let parse_body = move || {
            // The strings of the result exist beside their text until the end. An event loop has one inline body at a time.
            let (memory, copy_bytes) = (RefCell::new(memory), if is_inline { 0 } else { content.len() });
            let meter = |size_bytes| memory.borrow_mut().try_add_bytes(size_bytes);
            let result = meter(copy_bytes).then(|| parse_format(&content, &meter));
            drop(content);
            let ParserMemory { reservation: mut excess_reservation, used_bytes, refusal } =
                memory.into_inner();
            refusal.map_or(Ok(()), Err)?;
            let value = result.expect("the meter has not refused")?;
            excess_reservation
                .release_bytes(excess_reservation.get_size_bytes().saturating_sub(used_bytes - copy_bytes));
            Ok(ParsedBody { value, reservation, excess_reservation })
        };
        if is_inline { parse_body() } else { Box::pin(convert_result(usize::MAX, parse_body)).await }
    }
}
