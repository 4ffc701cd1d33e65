//! The Protobuf form of a feed page. Each event is encoded once for all subscribers, and a page concatenates them.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_feed::{Encoding, SharedEvent};
use kuroshio_grpc::v1;
use kuroshio_proto::{ChangesResponse, FeedPosition};
use kuroshio_service::{FeedPage, Reservation, convert_result};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};

use super::reply_body::{MESSAGE_PREFIX_BYTES, encode_prefix, frame_message};

/// The events of one message, unless it has only one. With its position, it fits gRPC's default receive limit of 4 MiB.
const MAX_EVENT_BYTES: usize = (4 << 20) - 1024;

/// The consecutive parts of a message.
pub struct PageMessage<'a>(Vec<Cow<'a, [u8]>>);

fn encode_event(shared: &SharedEvent) -> Cow<'_, [u8]> {
    let encode = || {
        v1::ChangesResponse { events: vec![shared.event.clone().into()], ..Default::default() }
            .encode_to_vec()
    };
    shared.get_encoding(Encoding::Protobuf, || Some(encode())).map_or_else(|| encode().into(), Cow::Borrowed)
}

impl<'a> PageMessage<'a> {
    /// Returns a [`v1::ChangesResponse`] of the first `events` that fit in one message, and removes them from `events`.
    /// `position` follows all `events`.
    pub fn take_events(events: &mut &'a [Arc<SharedEvent>], mut position: FeedPosition) -> Self {
        // The first part is for the fields of enclosing messages.
        let (mut parts, mut size_bytes) = (vec![Cow::default()], 0);
        for shared in *events {
            let part = encode_event(shared);
            if size_bytes > 0 && size_bytes + part.len() > MAX_EVENT_BYTES {
                break;
            }
            size_bytes += part.len();
            parts.push(part);
        }
        let (taken_events, remaining_events) = events.split_at(parts.len() - 1);
        if let ([.., last], [_, ..]) = (taken_events, remaining_events) {
            position = last.event.get_position();
        }
        *events = remaining_events;
        parts.push(
            v1::ChangesResponse::from(ChangesResponse::new(position, Vec::new())).encode_to_vec().into(),
        );
        Self(parts)
    }

    /// Returns `parent`, with this message in its field `field_number`.
    pub fn wrap_in(mut self, parent: &impl Message, field_number: u32) -> Self {
        let mut prefix = parent.encode_to_vec();
        encode_key(field_number, WireType::LengthDelimited, &mut prefix);
        encode_varint(self.get_size_bytes() as u64, &mut prefix);
        self.0[0].to_mut().splice(..0, prefix);
        self
    }

    fn get_size_bytes(&self) -> usize {
        self.0.iter().map(|part| part.len()).sum()
    }
}

/// Like [`encode_message`](super::reply_body::encode_message), for a `message` that also has the fields of `pages`.
pub fn encode_with_pages(message: &impl Message, pages: &[PageMessage], reservation: Reservation) -> Bytes {
    let size_bytes = message.encoded_len() + pages.iter().map(PageMessage::get_size_bytes).sum::<usize>();
    frame_message(size_bytes, reservation, |buffer| {
        message.encode_raw(buffer);
        pages.iter().flat_map(|page| &page.0).for_each(|part| buffer.extend_from_slice(part));
    })
}

/// Returns all events of `page`, in consecutive messages.
pub async fn encode_page(page: FeedPage) -> Bytes {
    encode_messages(page, usize::MAX).await
}

/// Returns the first message of [`encode_page`].
pub async fn encode_page_start(page: FeedPage) -> Bytes {
    encode_messages(page, 1).await
}

async fn encode_messages(
    FeedPage { events, position, reservation }: FeedPage,
    max_message_count: usize,
) -> Bytes {
    convert_result(reservation.get_size_bytes(), move || {
        let mut remaining_events = &events[..];
        let mut messages = vec![PageMessage::take_events(&mut remaining_events, position)];
        while messages.len() < max_message_count && !remaining_events.is_empty() {
            messages.push(PageMessage::take_events(&mut remaining_events, position));
        }
        let buffer_bytes =
            messages.iter().map(|message| MESSAGE_PREFIX_BYTES + message.get_size_bytes()).sum();
        let mut buffer = Vec::with_capacity(buffer_bytes);
        for message in &messages {
            buffer.extend(encode_prefix(message.get_size_bytes()));
            message.0.iter().for_each(|part| buffer.extend_from_slice(part));
        }
        reservation.hold_buffer(buffer)
    })
    .await
}
