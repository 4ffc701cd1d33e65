//! Reliable transfer of large and bulk messages, on one unidirectional QUIC stream per queue.
//!
//! quinn puts datagrams before stream data in every packet. Unacknowledged stream data is limited to
//! half of the congestion window, so the window always has space for datagrams.

use std::collections::VecDeque;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, ReadError, StreamId, WriteError};

use crate::error::ConnectionError;
use crate::framing::{FrameDecoder, encode_frame_header};
use crate::peer::{PeerState, QueueKind};

/// The number of streams that each side may open.
pub(super) const STREAM_COUNT: u32 = 3;
/// The limit of unacknowledged stream data in each direction.
pub(super) const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const BATCH_BYTES: usize = 64 << 10;

struct OutgoingStream {
    kind: QueueKind,
    priority: i32,
    id: Option<StreamId>,
    /// Frame headers and messages that quinn has not accepted yet.
    chunks: VecDeque<Bytes>,
}

pub(super) struct MessageStreams {
    /// In descending priority.
    outgoing: [OutgoingStream; STREAM_COUNT as usize],
    incoming: Vec<(StreamId, FrameDecoder)>,
}

impl MessageStreams {
    pub fn new() -> Self {
        let outgoing = [(QueueKind::LargeReplication, 2), (QueueKind::Large, 1), (QueueKind::Bulk, 0)]
            .map(|(kind, priority)| OutgoingStream { kind, priority, id: None, chunks: VecDeque::new() });
        Self { outgoing, incoming: Vec::new() }
    }

    /// Writes as much as flow control permits. It takes new messages from `queues`, if present.
    /// Returns whether any bytes were written.
    pub fn write_messages(
        &mut self,
        connection: &mut Connection,
        mut queues: Option<&mut PeerState>,
    ) -> Result<bool, ConnectionError> {
        let mut has_written = false;
        for stream in &mut self.outgoing {
            loop {
                if let Some(state) = queues.as_mut().filter(|_| stream.chunks.is_empty()) {
                    let mut batch = Vec::new();
                    state.take_batch(stream.kind, BATCH_BYTES, &mut batch);
                    for message in batch {
                        stream.chunks.push_back(Bytes::copy_from_slice(&encode_frame_header(&message)));
                        stream.chunks.extend(Some(message).filter(|message| !message.is_empty()));
                    }
                }
                if stream.chunks.is_empty() {
                    break;
                }
                if !stream.write_chunks(connection)? {
                    return Ok(has_written);
                }
                has_written = true;
            }
        }
        Ok(has_written)
    }

    /// Appends the messages that have arrived completely to `messages`.
    pub fn read_messages(
        &mut self,
        connection: &mut Connection,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), ConnectionError> {
        while let Some(id) = connection.streams().accept(Dir::Uni) {
            self.incoming.push((id, FrameDecoder::default()));
        }
        for (id, decoder) in &mut self.incoming {
            let mut stream = connection.recv_stream(*id);
            let mut chunks = stream.read(true).map_err(|_| ConnectionError::Closed)?;
            loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) => decoder.decode_chunk(&chunk.bytes, messages)?,
                    Err(ReadError::Blocked) => break,
                    // A stream lasts as long as its connection.
                    Ok(None) | Err(ReadError::Reset(_)) => return Err(ConnectionError::Closed),
                }
            }
        }
        Ok(())
    }
}

impl OutgoingStream {
    /// Returns `false` if flow control blocks the stream.
    fn write_chunks(&mut self, connection: &mut Connection) -> Result<bool, ConnectionError> {
        let window_bytes = connection.congestion_state().window() / 2;
        connection.set_send_window(window_bytes.min(STREAM_WINDOW_BYTES.into()));
        self.id = self.id.or_else(|| connection.streams().open(Dir::Uni));
        let mut stream = connection.send_stream(self.id.ok_or(ConnectionError::Closed)?);
        stream.set_priority(self.priority).map_err(|_| ConnectionError::Closed)?;
        match stream.write_chunks(self.chunks.make_contiguous()) {
            Ok(written) => {
                self.chunks.drain(..written.chunks);
                Ok(true)
            }
            Err(WriteError::Blocked) => Ok(false),
            Err(WriteError::Stopped(_) | WriteError::ClosedStream) => Err(ConnectionError::Closed),
        }
    }
}
