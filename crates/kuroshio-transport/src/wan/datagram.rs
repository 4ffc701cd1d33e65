//! The format of a QUIC datagram. Integers are big-endian.
//!
//! ```text
//! u8    flags: kind (2 bits), transmission_index (2), copy_count (2), requested_copy_count (2)
//! u48   sequence of the unit
//! kind 0, messages:  (u16 length, bytes) repeated
//! kind 1, fragment:  u32 message_bytes, u16 fragment_bytes, u16 parity_count, u16 index, fragment bytes
//! kind 2, fragment:  the same, of a compressed message: its little-endian u32 size, then an LZ4 block
//! ```

use bytes::{Buf, BufMut, Bytes};

use crate::MAX_REDUNDANT_MESSAGE_BYTES;
use crate::error::{ConnectionError, validate_field};

const SEQUENCE_BYTES: usize = 6;
pub(super) const HEADER_BYTES: usize = 1 + SEQUENCE_BYTES;
pub(super) const LENGTH_PREFIX_BYTES: usize = 2;
pub(super) const FRAGMENT_HEADER_BYTES: usize = 10;
const MAX_FRAGMENT_BYTES: usize = 1472;
const MAX_FRAGMENT_COUNT: usize = 2048;
const KIND_MESSAGES: u8 = 0;
const KIND_FRAGMENT: u8 = 1;
const KIND_COMPRESSED_FRAGMENT: u8 = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Header {
    pub sequence: u64,
    /// 0 for the first transmission of the unit, `n` for its copy number `n`.
    pub transmission_index: usize,
    /// The number of copies scheduled for this unit.
    pub copy_count: usize,
    /// The number of copies that the sender of this datagram requests for the opposite direction.
    pub requested_copy_count: usize,
}

/// The division of a message into fragments of equal size, of which the last original is sent without its padding.
/// As many fragments as there are originals restore it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct FragmentLayout {
    /// Whether the fragments and `message_bytes` are those of the output of [`compress_message`].
    pub is_compressed: bool,
    pub message_bytes: usize,
    /// Reed-Solomon over GF(2^16) requires an even size.
    pub fragment_bytes: usize,
    pub parity_count: usize,
}

impl FragmentLayout {
    pub fn count_originals(&self) -> usize {
        self.message_bytes.div_ceil(self.fragment_bytes)
    }

    /// Returns the size of the fragment at `index` without its padding.
    pub fn get_sent_bytes(&self, index: usize) -> usize {
        let is_last_original = index + 1 == self.count_originals();
        if is_last_original { self.message_bytes - index * self.fragment_bytes } else { self.fragment_bytes }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Payload {
    /// Length-prefixed messages.
    Messages(Bytes),
    /// An original fragment if `index < layout.original_count`, otherwise a parity fragment.
    Fragment { layout: FragmentLayout, index: usize, data: Bytes },
}

impl Payload {
    pub fn get_data(&self) -> &Bytes {
        let (Self::Messages(data) | Self::Fragment { data, .. }) = self;
        data
    }
}

pub(super) fn encode_datagram(header: Header, payload: &Payload) -> Bytes {
    let (kind, header_bytes, data) = match payload {
        Payload::Messages(data) => (KIND_MESSAGES, HEADER_BYTES, data),
        Payload::Fragment { layout, data, .. } => {
            let kind = if layout.is_compressed { KIND_COMPRESSED_FRAGMENT } else { KIND_FRAGMENT };
            (kind, HEADER_BYTES + FRAGMENT_HEADER_BYTES, data)
        }
    };
    let counts = header.transmission_index << 4 | header.copy_count << 2 | header.requested_copy_count;
    let mut datagram = Vec::with_capacity(header_bytes + data.len());
    datagram.put_u8(kind << 6 | counts as u8);
    datagram.put_uint(header.sequence, SEQUENCE_BYTES);
    if let Payload::Fragment { layout, index, .. } = payload {
        datagram.put_u32(layout.message_bytes as u32);
        [layout.fragment_bytes, layout.parity_count, *index]
            .into_iter()
            .for_each(|field| datagram.put_u16(field as u16));
    }
    datagram.put_slice(data);
    datagram.into()
}

pub(super) fn decode_datagram(mut data: Bytes) -> Result<(Header, Payload), ConnectionError> {
    validate_field(data.len() >= HEADER_BYTES, "datagram length", data.len(), "at least 7")?;
    let flags = data.get_u8();
    let header = Header {
        sequence: data.get_uint(SEQUENCE_BYTES),
        transmission_index: usize::from(flags >> 4 & 3),
        copy_count: usize::from(flags >> 2 & 3),
        requested_copy_count: usize::from(flags & 3),
    };
    let kind = flags >> 6;
    if kind == KIND_MESSAGES {
        return Ok((header, Payload::Messages(data)));
    }
    let is_compressed = kind == KIND_COMPRESSED_FRAGMENT;
    validate_field(kind == KIND_FRAGMENT || is_compressed, "datagram kind", kind.into(), "0..=2")?;
    validate_field(data.len() >= FRAGMENT_HEADER_BYTES, "fragment header length", data.len(), "10")?;
    let message_bytes = data.get_u32() as usize;
    let [fragment_bytes, parity_count, index] = [(); 3].map(|()| usize::from(data.get_u16()));
    let is_size_valid = (1..=MAX_REDUNDANT_MESSAGE_BYTES).contains(&message_bytes);
    validate_field(is_size_valid, "message_bytes", message_bytes, "1..=1114112")?;
    let is_fragment_size_valid =
        (2..=MAX_FRAGMENT_BYTES).contains(&fragment_bytes) && fragment_bytes.is_multiple_of(2);
    validate_field(is_fragment_size_valid, "fragment_bytes", fragment_bytes, "an even number in 2..=1472")?;
    let layout = FragmentLayout { is_compressed, message_bytes, fragment_bytes, parity_count };
    let fragment_count = layout.count_originals() + parity_count;
    validate_field(fragment_count <= MAX_FRAGMENT_COUNT, "fragment count", fragment_count, "at most 2048")?;
    validate_field(index < fragment_count, "index", index, "less than the fragment count")?;
    let is_length_valid = data.len() == layout.get_sent_bytes(index);
    validate_field(is_length_valid, "fragment length", data.len(), "the size given by the layout")?;
    Ok((header, Payload::Fragment { layout, index, data }))
}

/// Appends `message` to the body of a [`Payload::Messages`].
pub(super) fn append_message(body: &mut Vec<u8>, message: &[u8]) {
    body.reserve(LENGTH_PREFIX_BYTES + message.len());
    body.put_u16(message.len() as u16);
    body.put_slice(message);
}

/// Appends the messages in the body of a [`Payload::Messages`] to `messages`. They are copies, because a slice would
/// retain the whole receive buffer for as long as its request waits.
pub(super) fn split_messages(mut body: Bytes, messages: &mut Vec<Bytes>) -> Result<(), ConnectionError> {
    while !body.is_empty() {
        validate_field(body.len() >= LENGTH_PREFIX_BYTES, "length prefix size", body.len(), "2")?;
        let length = usize::from(body.get_u16());
        validate_field(length <= body.len(), "message length", length, "at most the rest of the datagram")?;
        messages.push(Bytes::copy_from_slice(&body[..length]));
        body.advance(length);
    }
    Ok(())
}

/// Returns the compressed form of `message`, unless it saves less than a sixteenth. No state is shared with another
/// message, so the size of one reveals nothing about another's content.
pub(super) fn compress_message(message: &[u8]) -> Option<Vec<u8>> {
    Some(lz4_flex::block::compress_prepend_size(message))
        .filter(|block| block.len() < message.len() - message.len() / 16)
}

/// Reverses [`compress_message`].
pub(super) fn decompress_message(mut data: &[u8]) -> Result<Vec<u8>, ConnectionError> {
    let message_bytes = data.try_get_u32_le().unwrap_or(0) as usize;
    let is_size_valid = (1..=MAX_REDUNDANT_MESSAGE_BYTES).contains(&message_bytes);
    validate_field(is_size_valid, "decompressed size", message_bytes, "1..=1114112")?;
    let mut message = vec![0; message_bytes];
    let is_complete =
        lz4_flex::block::decompress_into(data, &mut message).is_ok_and(|size| size == message_bytes);
    validate_field(is_complete, "decompressed size", message_bytes, "that of a valid LZ4 block")?;
    Ok(message)
}
