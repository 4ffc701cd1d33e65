//! Reliable transfer of large and bulk messages, on one unidirectional QUIC stream per queue. Retransmissions precede
//! the other messages of the first stream.
//!
//! quinn puts datagrams before stream data in every packet. Unacknowledged stream data is limited to
//! half of the congestion window, so the window has space for datagrams. Retransmissions may fill it, as their
//! datagrams did. A stream with a backlog gets a
//! quarter of the bytes of the higher priorities, because senders regard a message in transit as progress.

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
/// Each lost packet leaves a gap in the receiver's buffer, and quinn closes the connection above 1,024 gaps in one stream. So above
/// this loss, the sender's window shrinks in proportion, and holds about 350 lost packets.
const FULL_WINDOW_LOSS_FRACTION: f64 = 0.05;
const BATCH_BYTES: usize = 64 << 10;

struct OutgoingStream {
    kind: QueueKind,
    priority: i32,
    id: Option<StreamId>,
    /// Frame headers and messages that quinn has not accepted yet.
    chunks: VecDeque<Bytes>,
    /// While it is positive, this stream precedes those of a higher priority.
    credit_bytes: isize,
    /// Whether `chunks` is from the queue of retransmissions.
    is_retransmitting: bool,
}

pub(super) struct MessageStreams {
    /// In descending priority.
    outgoing: [OutgoingStream; STREAM_COUNT as usize],
    max_window_bytes: u64,
}

impl MessageStreams {
    pub fn new() -> Self {
        let outgoing = [(QueueKind::LargeReplication, 2), (QueueKind::Large, 1), (QueueKind::Bulk, 0)].map(
            |(kind, priority)| OutgoingStream {
                kind,
                priority,
                id: None,
                chunks: VecDeque::new(),
                credit_bytes: 0,
                is_retransmitting: false,
            },
        );
        Self { outgoing, max_window_bytes: STREAM_WINDOW_BYTES.into() }
    }

    /// Writes as much as flow control permits. It takes new messages from `queues`, if present, except
    /// those for which `leaves_message` holds. Returns whether any bytes were written.
    pub fn write_messages(
        &mut self,
        connection: &mut Connection,
        mut queues: Option<&mut PeerState>,
        leaves_message: impl Fn(QueueKind, &mut PeerState) -> bool,
    ) -> Result<bool, ConnectionError> {
        let mut has_written = false;
        loop {
            if let Some(state) = &mut queues {
                let window_fraction = (FULL_WINDOW_LOSS_FRACTION / state.status.loss_fraction).min(1.0);
                self.max_window_bytes = (f64::from(STREAM_WINDOW_BYTES) * window_fraction) as u64;
                self.outgoing[0].take_messages(state, QueueKind::Retransmission);
                for stream in &mut self.outgoing {
                    if !leaves_message(stream.kind, state) {
                        stream.take_messages(state, stream.kind);
                    }
                }
            }
            let backlogged_streams =
                self.outgoing.iter().enumerate().filter(|(_, stream)| !stream.chunks.is_empty());
            let Some((index, _)) = backlogged_streams.min_by_key(|(_, stream)| stream.credit_bytes <= 0)
            else {
                return Ok(has_written);
            };
            let Some(written_bytes) = self.outgoing[index].write_chunks(connection, self.max_window_bytes)?
            else {
                return Ok(has_written);
            };
            has_written = true;
            for stream in &mut self.outgoing[index + 1..] {
                stream.credit_bytes =
                    if stream.chunks.is_empty() { 0 } else { stream.credit_bytes + written_bytes / 4 };
            }
        }
    }
}

/// The streams of one direction type that the peer has opened.
pub(super) struct IncomingStreams {
    direction: Dir,
    decoders: Vec<(StreamId, FrameDecoder)>,
}

impl IncomingStreams {
    pub fn new(direction: Dir) -> Self {
        Self { direction, decoders: Vec::new() }
    }

    /// Appends the messages that have arrived completely to `messages`.
    pub fn read_messages(
        &mut self,
        connection: &mut Connection,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), ConnectionError> {
        while let Some(id) = connection.streams().accept(self.direction) {
            self.decoders.push((id, FrameDecoder::default()));
        }
        for (id, decoder) in &mut self.decoders {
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
    /// Takes the next messages from the queue `kind`, once quinn has accepted the earlier ones.
    fn take_messages(&mut self, state: &mut PeerState, kind: QueueKind) {
        if self.chunks.is_empty() {
            self.is_retransmitting = matches!(kind, QueueKind::Retransmission);
            let mut batch = Vec::new();
            state.take_batch(kind, BATCH_BYTES, &mut batch);
            for message in batch {
                self.chunks.push_back(Bytes::copy_from_slice(&encode_frame_header(&message)));
                self.chunks.extend(Some(message).filter(|message| !message.is_empty()));
            }
        }
    }

    /// Returns the number of written bytes, or `None` if flow control blocks the stream.
    fn write_chunks(
        &mut self,
        connection: &mut Connection,
        max_window_bytes: u64,
    ) -> Result<Option<isize>, ConnectionError> {
        let window_bytes =
            connection.congestion_state().window() / if self.is_retransmitting { 1 } else { 2 };
        connection.set_send_window(window_bytes.min(max_window_bytes));
        self.id = self.id.or_else(|| connection.streams().open(Dir::Uni));
        let mut stream = connection.send_stream(self.id.ok_or(ConnectionError::Closed)?);
        let priority = if self.credit_bytes > 0 { i32::MAX } else { self.priority };
        stream.set_priority(priority).map_err(|_| ConnectionError::Closed)?;
        match stream.write_chunks(self.chunks.make_contiguous()) {
            Ok(written) => {
                self.chunks.drain(..written.chunks);
                if self.credit_bytes > 0 {
                    self.credit_bytes -= written.bytes as isize;
                }
                Ok(Some(written.bytes as isize))
            }
            Err(WriteError::Blocked) => Ok(None),
            Err(WriteError::Stopped(_) | WriteError::ClosedStream) => Err(ConnectionError::Closed),
        }
    }
}
