//! Pads the small chunks of streamed HTTP/2 replies with content that their format ignores.
//!
//! Flow control counts only payload bytes. So `h2`, which Deno uses, charges each unread DATA frame without END_STREAM
//! for the bytes that it lacks to `MIN_CHUNK_BYTES`, and closes the connection once the charges reach half of its window.
//! Padded chunks are never charged, so flow control alone limits them. `h2` does not count HTTP/2's own padding.

use axum::http::Version;
use bytes::Bytes;

const MIN_CHUNK_BYTES: usize = 256;
/// Protobuf reserves this field number, so no message defines it.
const PADDING_FIELD_NUMBER: u32 = 19_999;

/// The format of a streamed reply.
#[derive(Clone, Copy)]
pub enum StreamFormat {
    /// Messages that each follow their length in 4 bytes. An empty one is a keep-alive.
    KvWatch,
    EventStream,
    JsonLines,
    /// Uncompressed gRPC messages, each with its prefix.
    Grpc,
}

impl StreamFormat {
    /// Returns `chunk` for a connection of `version`. With `KvWatch`, it must end with a complete message, and with `Grpc`
    /// it must begin with a prefix.
    pub fn pad_chunk(self, version: Version, chunk: Bytes) -> Bytes {
        if version != Version::HTTP_2 || chunk.len() >= MIN_CHUNK_BYTES {
            return chunk;
        }
        let missing_bytes = MIN_CHUNK_BYTES - chunk.len();
        let spaces = &[b' '; MIN_CHUNK_BYTES][..missing_bytes];
        let parts: &[&[u8]] = match self {
            Self::Grpc => return pad_grpc_message(chunk, missing_bytes),
            Self::KvWatch => &[&chunk, &[0; MIN_CHUNK_BYTES][..missing_bytes.next_multiple_of(4)]],
            // Spaces after the JSON also suit a parser that expects no comment within a message.
            Self::EventStream if chunk.ends_with(b"}\n\n") => &[&chunk[..chunk.len() - 2], spaces, b"\n\n"],
            // The last line of the message becomes a comment.
            Self::EventStream if chunk.ends_with(b"\n\n") => {
                &[&chunk[..chunk.len() - 1], b":", spaces, b"\n\n"]
            }
            Self::JsonLines if chunk.ends_with(b"}\n") => &[&chunk[..chunk.len() - 1], spaces, b"\n"],
            Self::EventStream | Self::JsonLines => return chunk,
        };
        parts.concat().into()
    }
}

/// Appends an unknown field of over `missing_bytes` if `chunk` is exactly one message.
fn pad_grpc_message(chunk: Bytes, missing_bytes: usize) -> Bytes {
    let Some((&[0, length @ ..], message)) = chunk.split_first_chunk::<5>() else { return chunk };
    if u32::from_be_bytes(length) as usize != message.len() {
        return chunk;
    }
    let mut message = message.to_vec();
    prost::encoding::bytes::encode(PADDING_FIELD_NUMBER, &vec![0; missing_bytes], &mut message);
    [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat().into()
}
