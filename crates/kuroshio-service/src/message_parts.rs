//! Reads of many large values, which are encoded as the client reads them, so that the node holds one copy.

use bytes::Bytes;
use kuroshio_proto::limits::READ_PAGE_BYTES;
use kuroshio_proto::{Entry, ReadResponse};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};

use super::Reservation;

/// Returns whether the values of `entries` exceed a page of a range.
pub fn exceeds_page<'a>(entries: impl Iterator<Item = &'a Entry>) -> bool {
    entries.map(|entry| entry.value.get_size_bytes()).sum::<usize>() > READ_PAGE_BYTES
}

/// Removes the entries of the keys of `response` if their values exceed a page of a range.
pub fn take_large_entries(response: &mut ReadResponse) -> Option<Vec<Option<Entry>>> {
    exceeds_page(response.entries.iter().flatten()).then(|| std::mem::take(&mut response.entries))
}

/// A Protobuf message. The concatenation of messages is one message with the fields of all of them.
pub struct MessageParts {
    /// The length of the whole encoding.
    pub size_bytes: usize,
    parts: Vec<Box<dyn Iterator<Item = Vec<u8>> + Send>>,
}

impl MessageParts {
    /// Wraps a message that is already encoded.
    pub fn from_bytes(encoding: Vec<u8>) -> Self {
        Self { size_bytes: encoding.len(), parts: vec![Box::new(std::iter::once(encoding))] }
    }

    /// Concatenates the messages that `convert` returns for `items`.
    pub fn from_items<T: Clone + Send + 'static, M: Message + 'static>(
        items: Vec<T>,
        convert: fn(T) -> M,
    ) -> Self {
        Self {
            size_bytes: items.iter().map(|item| convert(item.clone()).encoded_len()).sum(),
            parts: vec![Box::new(items.into_iter().map(move |item| convert(item).encode_to_vec()))],
        }
    }

    /// Appends the fields of `other`.
    pub fn append_parts(mut self, other: Self) -> Self {
        self.size_bytes += other.size_bytes;
        self.parts.extend(other.parts);
        self
    }

    /// Appends `message` as the field `field_number`.
    pub fn append_field(self, field_number: u32, message: Self) -> Self {
        let mut prefix = Vec::new();
        encode_key(field_number, WireType::LengthDelimited, &mut prefix);
        encode_varint(message.size_bytes as u64, &mut prefix);
        self.append_parts(Self::from_bytes(prefix)).append_parts(message)
    }

    /// The iterator holds `reservation` until its end.
    pub fn encode_parts(self, reservation: Reservation) -> impl Iterator<Item = Bytes> + Send {
        let parts = self.parts.into_iter().flatten().map(Bytes::from);
        parts.chain([reservation.attach_to([])]).filter(|part| !part.is_empty())
    }
}
