//! The frame boundaries of one direction of an HTTP/2 connection, which `h2` does not expose.

/// A frame starts with its payload length (3 bytes), type, flags and stream id (4 bytes): RFC 9113, 4.1.
pub const FRAME_HEADER_BYTES: usize = 9;
const INCREMENT_BYTES: usize = 4;
/// A receiver ignores this bit of a stream id or a window increment.
const RESERVED_BIT: u32 = 1 << 31;
const DATA_FRAME_TYPE: u8 = 0x0;
pub const HEADERS_FRAME_TYPE: u8 = 0x1;
const WINDOW_UPDATE_FRAME_TYPE: u8 = 0x8;
pub const CONTINUATION_FRAME_TYPE: u8 = 0x9;
pub const END_HEADERS_FLAG: u8 = 0x4;

pub struct ScannedFrame {
    pub stream_id: u32,
    pub is_header_fragment: bool,
    pub ends_header_block: bool,
    /// The payload of a WINDOW_UPDATE frame.
    pub window_increment: Option<usize>,
    /// The payload length of a DATA frame.
    pub data_bytes: Option<usize>,
}

/// Finds the ends of frames in a sequence that arrives in arbitrary pieces.
#[derive(Default)]
pub struct FrameScanner {
    header: [u8; FRAME_HEADER_BYTES],
    payload_start: [u8; INCREMENT_BYTES],
    /// The bytes of the current frame that have been scanned.
    scanned_bytes: usize,
}

impl FrameScanner {
    /// Returns the distance to the end of the current frame, or to the end of its header while that is incomplete.
    pub fn count_missing_bytes(&self) -> usize {
        if self.scanned_bytes < FRAME_HEADER_BYTES {
            return FRAME_HEADER_BYTES - self.scanned_bytes;
        }
        let [high, middle, low, ..] = self.header;
        FRAME_HEADER_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize - self.scanned_bytes
    }

    /// Returns whether the next byte belongs to the payload of a HEADERS or CONTINUATION frame.
    pub fn is_in_header_fragment(&self) -> bool {
        self.scanned_bytes >= FRAME_HEADER_BYTES
            && matches!(self.header, [_, _, _, HEADERS_FRAME_TYPE | CONTINUATION_FRAME_TYPE, ..])
    }

    /// Calls `on_frame_end` for each frame whose last byte is in `bytes`.
    pub fn scan_bytes(&mut self, mut bytes: &[u8], mut on_frame_end: impl FnMut(ScannedFrame)) {
        loop {
            while self.scanned_bytes < FRAME_HEADER_BYTES {
                let Some(byte) = bytes.split_off_first() else { return };
                self.header[self.scanned_bytes] = *byte;
                self.scanned_bytes += 1;
            }
            let payload_offset = self.scanned_bytes - FRAME_HEADER_BYTES;
            let payload_bytes = payload_offset + self.count_missing_bytes();
            for (target, byte) in self.payload_start.iter_mut().skip(payload_offset).zip(bytes) {
                *target = *byte;
            }
            let Some(following_bytes) = bytes.get(self.count_missing_bytes()..) else {
                self.scanned_bytes += bytes.len();
                return;
            };
            let is_header_fragment = self.is_in_header_fragment();
            (bytes, self.scanned_bytes) = (following_bytes, 0);
            let [_, _, _, frame_type, flags, stream_id @ ..] = self.header;
            on_frame_end(ScannedFrame {
                stream_id: u32::from_be_bytes(stream_id) & !RESERVED_BIT,
                is_header_fragment,
                ends_header_block: is_header_fragment && flags & END_HEADERS_FLAG != 0,
                window_increment: (frame_type == WINDOW_UPDATE_FRAME_TYPE)
                    .then(|| (u32::from_be_bytes(self.payload_start) & !RESERVED_BIT) as usize),
                data_bytes: (frame_type == DATA_FRAME_TYPE).then_some(payload_bytes),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_blocks_are_reported_with_their_last_byte() {
        let mut bytes = Vec::new();
        let mut expected_ends = Vec::new();
        // The type, flags, stream id and payload length of each frame, and whether it ends a header block.
        for (frame_type, flags, stream_id, payload_bytes, ends_block) in [
            (0x4, 0x0, 0, 0, false),
            (0x1, 0x4, 1, 5, true),
            (0x0, 0x4, 1, 300, false),
            (0x1, 0x0, 3, 7, false),
            (0x9, 0x4, 3, 0, true),
            (0x1, 0x5, 70_001u32, 2u32, true),
        ] {
            bytes.extend(&payload_bytes.to_be_bytes()[1..]);
            bytes.extend([frame_type, flags]);
            bytes.extend(stream_id.to_be_bytes());
            bytes.resize(bytes.len() + payload_bytes as usize, 0x1);
            expected_ends.extend(ends_block.then_some((stream_id, bytes.len() - 1)));
        }
        for chunk_bytes in 1..=bytes.len() {
            let (mut scanner, mut reports) = (FrameScanner::default(), Vec::new());
            for (chunk_index, chunk) in bytes.chunks(chunk_bytes).enumerate() {
                scanner.scan_bytes(chunk, |frame| {
                    reports.extend(frame.ends_header_block.then_some((frame.stream_id, chunk_index)))
                });
            }
            let expected: Vec<_> =
                expected_ends.iter().map(|(id, offset)| (*id, offset / chunk_bytes)).collect();
            assert_eq!(reports, expected, "chunk_bytes {chunk_bytes}");
        }
    }
}
