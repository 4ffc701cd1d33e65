//! Messages on a byte stream (TCP or QUIC): a big-endian `u32` length, then the message.

use std::mem;

use bytes::Bytes;

use crate::MAX_MESSAGE_BYTES;
use crate::error::ConnectionError;

const HEADER_BYTES: usize = 4;

/// Returns the bytes that precede `message`, which has at most [`MAX_MESSAGE_BYTES`].
pub(crate) fn encode_frame_header(message: &[u8]) -> [u8; HEADER_BYTES] {
    (message.len() as u32).to_be_bytes()
}

/// An incremental decoder. Each message has its own allocation, so a retained one pins no read buffer.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    header: [u8; HEADER_BYTES],
    /// The number of bytes of `header` that have been received.
    header_length: usize,
    message: Vec<u8>,
}

impl FrameDecoder {
    /// Consumes the next bytes of the stream, and appends the completed messages to `messages`.
    pub fn decode_chunk(
        &mut self,
        mut chunk: &[u8],
        messages: &mut Vec<Bytes>,
    ) -> Result<(), ConnectionError> {
        while !chunk.is_empty() {
            let header_part;
            (header_part, chunk) = chunk.split_at(chunk.len().min(HEADER_BYTES - self.header_length));
            self.header[self.header_length..][..header_part.len()].copy_from_slice(header_part);
            self.header_length += header_part.len();
            if self.header_length < HEADER_BYTES {
                break;
            }
            let message_bytes = u32::from_be_bytes(self.header) as usize;
            if message_bytes > MAX_MESSAGE_BYTES {
                return Err(ConnectionError::MessageTooLarge(message_bytes));
            }
            let missing_bytes = message_bytes - self.message.len();
            let message_part;
            (message_part, chunk) = chunk.split_at(chunk.len().min(missing_bytes));
            self.message.reserve_exact(missing_bytes);
            self.message.extend_from_slice(message_part);
            if message_part.len() == missing_bytes {
                messages.push(mem::take(&mut self.message).into());
                self.header_length = 0;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn refuses_a_length_above_the_limit_before_its_message_arrives() {
        let header = (MAX_MESSAGE_BYTES as u32 + 1).to_be_bytes();
        let error = FrameDecoder::default().decode_chunk(&header, &mut Vec::new()).unwrap_err();
        assert_eq!(error.to_string(), "message length is 268435457 bytes, expected at most 268435456");
    }

    proptest! {
        #[test]
        fn decodes_any_division_of_a_stream(expected in vec(vec(any::<u8>(), 0..20), 0..20), chunk_bytes in 1..40usize) {
            let frames = expected.iter().map(|message| [&encode_frame_header(message)[..], message].concat());
            let stream: Vec<u8> = frames.flatten().collect();
            let (mut decoder, mut messages) = (FrameDecoder::default(), Vec::new());
            for chunk in stream.chunks(chunk_bytes) {
                decoder.decode_chunk(chunk, &mut messages).unwrap();
            }
            prop_assert_eq!(messages, expected);
        }

        #[test]
        fn returns_only_frames_of_arbitrary_input(stream in vec(prop_oneof![5 => Just(0), 2 => 0..8u8, 1 => any::<u8>()], 0..200)) {
            let mut messages = Vec::new();
            FrameDecoder::default().decode_chunk(&stream, &mut messages).ok();
            let frames = messages.iter().map(|message| [&encode_frame_header(message)[..], message].concat());
            prop_assert!(stream.starts_with(&frames.flatten().collect::<Vec<u8>>()));
        }
    }
}
