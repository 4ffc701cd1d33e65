//! The Protobuf form of a feed page. Each event is encoded once for all subscribers, and a page concatenates them.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_feed::{Encoding, SharedEvent};
use kuroshio_grpc::v1;
use kuroshio_proto::{ChangesResponse, FeedPosition};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};

use super::reply_body::{MESSAGE_PREFIX_BYTES, encode_prefix, frame_message};
use crate::service::{FeedPage, Reservation, convert_result};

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
    /// Returns a [`v1::ChangesResponse`].
    pub fn new(events: &'a [Arc<SharedEvent>], position: FeedPosition) -> Self {
        Self::from_encoded_events(events.iter().map(|shared| encode_event(shared)), position)
    }

    fn from_encoded_events(events: impl IntoIterator<Item = Cow<'a, [u8]>>, position: FeedPosition) -> Self {
        let end = v1::ChangesResponse::from(ChangesResponse::new(position, Vec::new())).encode_to_vec();
        // The first part is for the fields of enclosing messages.
        Self([Cow::default()].into_iter().chain(events).chain([end.into()]).collect())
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
        let mut remaining_events = events.iter().map(|shared| (shared, encode_event(shared))).peekable();
        let mut messages = Vec::with_capacity(1);
        while messages.len() < max_message_count {
            let (mut parts, mut size_bytes, mut end) = (Vec::new(), 0, position);
            while let Some((shared, part)) = remaining_events
                .next_if(|(_, part)| size_bytes == 0 || size_bytes + part.len() <= MAX_EVENT_BYTES)
            {
                size_bytes += part.len();
                end = shared.event.get_position();
                parts.push(part);
            }
            let is_last = remaining_events.peek().is_none();
            messages.push(PageMessage::from_encoded_events(parts, if is_last { position } else { end }));
            if is_last {
                break;
            }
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
