//! The format of a segment: a sequence of frames, each at an offset that is a multiple of 8.
//!
//! A frame has a header of six little-endian 64-bit words, followed by its encoded records:
//!
//! | Word | Content |
//! |---|---|
//! | 0 | The tag: a hash of the log's salt and the segment number, XOR the offset |
//! | 1 | Twice the payload size, plus 1 if the frame seals (ends) its segment |
//! | 2, 3 | The segment and offset below which the log was durable when the frame was written |
//! | 4 | The checksum of the payload |
//! | 5 | The checksum of words 0 to 4 |
//!
//! The tag binds a frame to its position. So the old content of a recycled file never validates, and neither
//! does a tenant's value that imitates a frame, because the salt is random.

use std::fmt;
use std::sync::Arc;

use kuroshio_admission::{DiskBudget, DiskPriority, DiskReservation, SpaceKind};
use kuroshio_proto::codec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::LogRecord;
use crate::StorageError;

const WORD_BYTES: usize = 8;
const HEADER_BYTES: usize = 6 * WORD_BYTES;

/// Reserves the disk space of a frame for each element of `frames`, if all fit.
pub fn try_reserve_frames(budget: &Arc<DiskBudget>, frames: &[&[LogRecord]]) -> Option<DiskReservation> {
    let record_bytes: usize = frames.iter().copied().flatten().map(LogRecord::get_size_bytes).sum();
    let size_bytes = frames.len() * (HEADER_BYTES + WORD_BYTES) + record_bytes;
    budget.try_reserve(SpaceKind::LogWrite, DiskPriority::LogWrite, size_bytes as u64)
}

/// A byte position in the log. Positions are ordered as they are written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentPosition {
    pub segment: u64,
    pub offset: u64,
}

impl SegmentPosition {
    pub fn at_start(segment: u64) -> Self {
        Self { segment, offset: 0 }
    }
}

impl fmt::Display for SegmentPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "offset {} of log segment {}", self.offset, self.segment)
    }
}

/// A frame whose header is valid.
pub(super) struct Header {
    pub is_seal: bool,
    pub durable_position: SegmentPosition,
    payload_bytes: u64,
    payload_checksum: u64,
}

/// A frame whose header and payload are valid.
pub(super) struct Frame<'a> {
    pub header: Header,
    pub position: SegmentPosition,
    /// The offset of the next frame.
    pub end_offset: u64,
    payload: &'a [u8],
}

impl Frame<'_> {
    pub fn decode_records(&self) -> Result<Vec<LogRecord>, StorageError> {
        let (mut records, mut remainder) = (Vec::new(), self.payload);
        while !remainder.is_empty() {
            let record;
            (record, remainder) = codec::decode_prefix(remainder).map_err(|error| {
                StorageError::UnsupportedFormat(format!(
                    "the frame at {} has a valid checksum and an unknown record: {error}",
                    self.position
                ))
            })?;
            records.push(record);
        }
        Ok(records)
    }
}

/// Encodes and decodes the frames of one segment.
#[derive(Debug, Clone, Copy)]
pub(super) struct FrameCodec {
    segment: u64,
    tag_mask: u64,
}

impl FrameCodec {
    pub fn new(salt: u64, segment: u64) -> Self {
        Self { segment, tag_mask: xxh3_64_with_seed(&segment.to_le_bytes(), salt) }
    }

    /// Replaces the content of `output` with the padded frame for `offset`.
    pub fn encode_frame<'a>(
        self,
        offset: u64,
        records: impl IntoIterator<Item = &'a LogRecord>,
        is_seal: bool,
        durable_position: SegmentPosition,
        output: &mut Vec<u8>,
    ) {
        output.clear();
        output.resize(HEADER_BYTES, 0);
        for record in records {
            codec::encode_into(record, output);
        }
        let (header, payload) = output.split_at_mut(HEADER_BYTES);
        let words = [
            self.tag_mask ^ offset,
            (payload.len() as u64) << 1 | u64::from(is_seal),
            durable_position.segment,
            durable_position.offset,
            xxh3_64(payload),
        ];
        let (checked_bytes, checksum) = header.split_at_mut(HEADER_BYTES - WORD_BYTES);
        checked_bytes.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        checksum.copy_from_slice(&xxh3_64(checked_bytes).to_le_bytes());
        output.resize(output.len().next_multiple_of(WORD_BYTES), 0);
    }

    /// Decodes the header at the start of `input`, which holds the segment from `offset` on.
    fn decode_header(self, offset: u64, input: &[u8]) -> Option<Header> {
        let header = input.first_chunk::<HEADER_BYTES>()?;
        let get_word = |index: usize| u64::from_le_bytes(header.as_chunks().0[index]);
        let is_valid = get_word(0) == self.tag_mask ^ offset
            && get_word(5) == xxh3_64(&header[..HEADER_BYTES - WORD_BYTES]);
        is_valid.then(|| Header {
            is_seal: get_word(1) & 1 == 1,
            payload_bytes: get_word(1) >> 1,
            durable_position: SegmentPosition { segment: get_word(2), offset: get_word(3) },
            payload_checksum: get_word(4),
        })
    }

    /// Iterates over the consecutive valid frames of `input`, which holds the segment from `offset` on.
    pub fn iter_frames(self, mut offset: u64, mut input: &[u8]) -> impl Iterator<Item = Frame<'_>> {
        std::iter::from_fn(move || {
            let header = self.decode_header(offset, input)?;
            let payload = input[HEADER_BYTES..].get(..usize::try_from(header.payload_bytes).ok()?)?;
            if xxh3_64(payload) != header.payload_checksum {
                return None;
            }
            let frame_bytes = HEADER_BYTES + payload.len().next_multiple_of(WORD_BYTES);
            input = input.get(frame_bytes..)?;
            let position = SegmentPosition { segment: self.segment, offset };
            offset += frame_bytes as u64;
            Some(Frame { header, position, end_offset: offset, payload })
        })
    }

    /// Returns the highest durable position that any valid header in the whole segment `content` reports.
    /// It examines every aligned offset from `start_offset` on, so it finds frames behind a damaged one.
    pub fn find_durable_position(self, content: &[u8], start_offset: u64) -> Option<SegmentPosition> {
        (start_offset as usize..content.len())
            .step_by(WORD_BYTES)
            .filter_map(|offset| self.decode_header(offset as u64, &content[offset..]))
            .map(|header| header.durable_position)
            .max()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The checksums are valid, so that arbitrary sizes and payloads reach the record decoder.
        #[test]
        fn arbitrary_payload_is_decoded_or_reported_as_corruption(
            payload in vec(prop_oneof![0..6u8, any::<u8>()], 0..64),
            wrong_size in proptest::option::weighted(0.2, 200..u64::MAX),
        ) {
            let codec = FrameCodec::new(1, 1);
            let size_word = wrong_size.unwrap_or(payload.len() as u64 * 2);
            let mut input = [codec.tag_mask, size_word, 1, 0, xxh3_64(&payload)].map(u64::to_le_bytes).concat();
            input.extend(xxh3_64(&input).to_le_bytes());
            input.extend(&payload);
            input.resize(input.len().next_multiple_of(WORD_BYTES), 0);

            let frames: Vec<_> = codec.iter_frames(0, &input).collect();
            prop_assert_eq!(frames.len(), usize::from(wrong_size.is_none()));
            for frame in frames {
                match frame.decode_records() {
                    Ok(records) => prop_assert!(records.len() * 2 <= payload.len()),
                    Err(error) => prop_assert!(matches!(error, StorageError::UnsupportedFormat(_))),
                }
            }
        }
    }

    #[test]
    fn frame_is_valid_only_at_its_position_in_its_log() {
        let mut input = Vec::new();
        FrameCodec::new(7, 3).encode_frame(64, [], false, SegmentPosition::at_start(3), &mut input);
        let count_frames =
            |salt, segment, offset| FrameCodec::new(salt, segment).iter_frames(offset, &input).count();
        assert_eq!(count_frames(7, 3, 64), 1);
        assert_eq!(count_frames(8, 3, 64), 0);
        assert_eq!(count_frames(7, 4, 64), 0);
        assert_eq!(count_frames(7, 3, 72), 0);
    }
}
