//! Carries several queues on one TCP connection, so that a message can overtake another that is partly sent.
//!
//! The frames of each queue form a byte stream of their own. The connection is a sequence of *segments* of those streams:
//! the index of the queue in one byte, a big-endian length in three, and then the bytes. One write has at most one
//! segment per queue, in order of priority.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};

use crate::error::{ConnectionError, validate_field};
use crate::framing::{FrameDecoder, encode_frame_header};
use crate::queue::compute_share_bytes;

const SEGMENT_HEADER_BYTES: usize = 4;
const QUEUE_INDEX_SHIFT: u32 = 24;

/// The messages that were taken from one queue, and are not written completely.
#[derive(Default)]
struct OutgoingStream {
    messages: VecDeque<Bytes>,
    /// Whether the frame header of the first message is written. That message has then lost its written bytes.
    is_in_frame: bool,
}

pub(crate) struct Multiplexer {
    /// In descending priority.
    streams: Vec<OutgoingStream>,
}

impl Multiplexer {
    pub fn new(queue_count: usize) -> Self {
        Self { streams: std::iter::repeat_with(OutgoingStream::default).take(queue_count).collect() }
    }

    /// Returns whether every message that was taken is written completely.
    pub fn is_empty(&self) -> bool {
        self.streams.iter().all(|stream| stream.messages.is_empty())
    }

    /// Calls `take_batch` with the index of each queue whose earlier messages are written.
    pub fn take_messages(&mut self, mut take_batch: impl FnMut(usize, &mut VecDeque<Bytes>)) {
        for (index, stream) in
            self.streams.iter_mut().enumerate().filter(|(_, stream)| stream.messages.is_empty())
        {
            take_batch(index, &mut stream.messages);
        }
    }

    /// Replaces the content of `buffer` with the segments of one write, of about `target_bytes` at most.
    pub fn fill_buffer(&mut self, target_bytes: usize, buffer: &mut Vec<u8>) {
        buffer.clear();
        for (index, stream) in
            (0u32..).zip(&mut self.streams).filter(|(_, stream)| !stream.messages.is_empty())
        {
            let (header_offset, payload_offset) = (buffer.len(), buffer.len() + SEGMENT_HEADER_BYTES);
            buffer.resize(payload_offset, 0);
            stream.write_frames(payload_offset + compute_share_bytes(target_bytes, header_offset), buffer);
            let header = index << QUEUE_INDEX_SHIFT | (buffer.len() - payload_offset) as u32;
            buffer[header_offset..payload_offset].copy_from_slice(&header.to_be_bytes());
        }
    }
}

impl OutgoingStream {
    /// Extends `buffer` up to `end_offset`, which only a frame header may cross.
    fn write_frames(&mut self, end_offset: usize, buffer: &mut Vec<u8>) {
        while let Some(message) = self.messages.front_mut().filter(|_| buffer.len() < end_offset) {
            if !self.is_in_frame {
                buffer.extend_from_slice(&encode_frame_header(message));
            }
            let part_bytes = message.len().min(end_offset.saturating_sub(buffer.len()));
            buffer.extend_from_slice(&message[..part_bytes]);
            message.advance(part_bytes);
            self.is_in_frame = self.messages.pop_front_if(|message| message.is_empty()).is_none();
        }
    }
}

/// An incremental decoder of segments.
pub(crate) struct Demultiplexer {
    decoders: Vec<FrameDecoder>,
    /// The received part of the next segment's header.
    header: Vec<u8>,
    /// The queue of the current segment, and its bytes that have not been received.
    queue_index: usize,
    missing_bytes: usize,
}

impl Demultiplexer {
    pub fn new(queue_count: usize) -> Self {
        let decoders = std::iter::repeat_with(FrameDecoder::default).take(queue_count).collect();
        Self { decoders, header: Vec::new(), queue_index: 0, missing_bytes: 0 }
    }

    /// Consumes the next bytes of the connection, and appends the completed messages to `messages`.
    pub fn decode_chunk(
        &mut self,
        mut chunk: &[u8],
        messages: &mut Vec<Bytes>,
    ) -> Result<(), ConnectionError> {
        while !chunk.is_empty() {
            let part;
            if self.missing_bytes > 0 {
                (part, chunk) = chunk.split_at(chunk.len().min(self.missing_bytes));
                self.missing_bytes -= part.len();
                self.decoders[self.queue_index].decode_chunk(part, messages)?;
                continue;
            }
            (part, chunk) = chunk.split_at(chunk.len().min(SEGMENT_HEADER_BYTES - self.header.len()));
            self.header.extend_from_slice(part);
            if let Ok(header) = self.header[..].try_into().map(u32::from_be_bytes) {
                self.header.clear();
                let queue_index = (header >> QUEUE_INDEX_SHIFT) as usize;
                validate_field(
                    queue_index < self.decoders.len(),
                    "queue_index",
                    queue_index,
                    "a queue of the channel",
                )?;
                (self.queue_index, self.missing_bytes) =
                    (queue_index, header as usize % (1 << QUEUE_INDEX_SHIFT));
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
    fn message_overtakes_a_partly_written_one_and_no_queue_starves() {
        let (mut multiplexer, mut demultiplexer) = (Multiplexer::new(3), Demultiplexer::new(3));
        let mut exchange_write = |batches: [Vec<Bytes>; 3]| {
            let (mut buffer, mut messages) = (Vec::new(), Vec::new());
            multiplexer.take_messages(|index, messages| messages.extend(batches[index].clone()));
            multiplexer.fill_buffer(1_000, &mut buffer);
            demultiplexer.decode_chunk(&buffer, &mut messages).unwrap();
            messages
        };
        assert!(exchange_write([vec![], vec![vec![0; 10_000].into()], vec![]]).is_empty());
        assert_eq!(exchange_write([vec!["vote".into()], vec![], vec![]]), ["vote"]);
        // Ten frames of 25 bytes are a quarter of the bytes before them.
        assert_eq!(exchange_write([vec![], vec![], vec![vec![0; 21].into(); 40]]).len(), 10);
    }

    #[test]
    fn refuses_a_segment_of_an_unknown_queue() {
        let error = Demultiplexer::new(3).decode_chunk(&[3, 0, 0, 1], &mut Vec::new()).unwrap_err();
        assert!(error.to_string().contains("queue_index is 3"), "{error}");
    }

    proptest! {
        #[test]
        fn keeps_the_order_of_each_queue_under_any_division(
            lengths in vec(vec(1..100usize, 0..10), 3),
            target_bytes in 4..200usize,
            chunk_bytes in 1..40usize,
        ) {
            let build_queue = |index: u8| lengths[usize::from(index)].iter().map(move |&length| Bytes::from(vec![index; length]));
            let mut queues = [0, 1, 2].map(build_queue);
            let (mut multiplexer, mut demultiplexer) = (Multiplexer::new(3), Demultiplexer::new(3));
            let (mut buffer, mut messages) = (Vec::new(), Vec::new());
            loop {
                multiplexer.take_messages(|index, messages| messages.extend(queues[index].by_ref().take(2)));
                if multiplexer.is_empty() {
                    break;
                }
                multiplexer.fill_buffer(target_bytes, &mut buffer);
                for chunk in buffer.chunks(chunk_bytes) {
                    demultiplexer.decode_chunk(chunk, &mut messages).unwrap();
                }
            }
            messages.sort_by_key(|message| message[0]);
            prop_assert_eq!(messages, (0..3).flat_map(build_queue).collect::<Vec<_>>());
        }
    }
}
