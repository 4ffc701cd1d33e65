//! The reliable messages between the two sessions of a connection. Each side writes to a bidirectional stream that it has
//! opened.
//!
//! Each message is a frame with a kind byte and big-endian `u64` fields.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use quinn_proto::{Connection, Dir, StreamId};

use super::streams::IncomingStreams;
use crate::error::{ConnectionError, validate_field};
use crate::framing::encode_frame_header;

const KIND_PROCESS_ID: u8 = 0;
const KIND_LOSS_QUERY: u8 = 1;
const KIND_LOSS_REPORT: u8 = 2;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Feedback {
    /// The first message. A new value shows a restart.
    ProcessId(u64),
    /// The sender has finished every transmission of the units below this sequence, and asks for a `LossReport`.
    LossQuery(u64),
    /// The units that the receiver has abandoned since its previous report.
    LossReport(Vec<Range<u64>>),
}

impl Feedback {
    fn encode_message(&self) -> Vec<u8> {
        let (kind, fields) = match self {
            Self::ProcessId(process_id) => (KIND_PROCESS_ID, vec![*process_id]),
            Self::LossQuery(end_sequence) => (KIND_LOSS_QUERY, vec![*end_sequence]),
            Self::LossReport(ranges) => {
                (KIND_LOSS_REPORT, ranges.iter().flat_map(|range| [range.start, range.end]).collect())
            }
        };
        let mut message = vec![kind];
        fields.into_iter().for_each(|field| message.put_u64(field));
        message
    }

    fn decode_message(mut message: Bytes) -> Result<Self, ConnectionError> {
        validate_field(message.len() % 8 == 1, "feedback length", message.len(), "1 plus a multiple of 8")?;
        let kind = message.get_u8();
        let fields = Vec::from_iter(std::iter::from_fn(|| message.try_get_u64().ok()));
        match (kind, &fields[..], fields.as_chunks()) {
            (KIND_PROCESS_ID, &[process_id], _) => Ok(Self::ProcessId(process_id)),
            (KIND_LOSS_QUERY, &[end_sequence], _) => Ok(Self::LossQuery(end_sequence)),
            (KIND_LOSS_REPORT, _, (pairs, [])) => {
                Ok(Self::LossReport(pairs.iter().map(|&[start, end]| start..end).collect()))
            }
            _ => Err(ConnectionError::InvalidField {
                field: "feedback kind",
                value: kind.into(),
                expected: "0..=2, with the fields of that kind",
            }),
        }
    }
}

pub(super) struct FeedbackStreams {
    outgoing_id: StreamId,
    incoming: IncomingStreams,
}

impl FeedbackStreams {
    pub fn new(connection: &mut Connection) -> Result<Self, ConnectionError> {
        let outgoing_id = connection.streams().open(Dir::Bi).ok_or(ConnectionError::InvalidField {
            field: "max_concurrent_bidi_streams",
            value: 0,
            expected: "at least 1",
        })?;
        Ok(Self { outgoing_id, incoming: IncomingStreams::new(Dir::Bi) })
    }

    /// Writes `feedback` ahead of all other streams. A side has one query at a time, so the stream's window suffices.
    pub fn write_feedback(
        &self,
        connection: &mut Connection,
        feedback: &Feedback,
    ) -> Result<(), ConnectionError> {
        let message = feedback.encode_message();
        let frame = [&encode_frame_header(&message)[..], &message].concat();
        // The other streams set their limit before each write.
        connection.set_send_window(u64::MAX);
        let mut stream = connection.send_stream(self.outgoing_id);
        stream.set_priority(i32::MAX).map_err(|_| ConnectionError::Closed)?;
        if stream.write(&frame) == Ok(frame.len()) { Ok(()) } else { Err(ConnectionError::Closed) }
    }

    pub fn read_feedback(&mut self, connection: &mut Connection) -> Result<Vec<Feedback>, ConnectionError> {
        let mut messages = Vec::new();
        self.incoming.read_messages(connection, &mut messages)?;
        messages.into_iter().map(Feedback::decode_message).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_each_kind_and_refuses_other_lengths() {
        for feedback in [
            Feedback::ProcessId(u64::MAX),
            Feedback::LossQuery(7),
            Feedback::LossReport(Vec::new()),
            Feedback::LossReport(vec![1..2, 5..1 << 40]),
        ] {
            let message = feedback.encode_message();
            for extra_bytes in [1, 8] {
                let longer_message = [&message[..], &vec![0; extra_bytes]].concat();
                assert!(Feedback::decode_message(longer_message.into()).is_err(), "{feedback:?}");
            }
            assert_eq!(Feedback::decode_message(message.into()).unwrap(), feedback);
        }
        for message in [&[][..], &[3]] {
            assert!(Feedback::decode_message(message.into()).is_err());
        }
    }
}
