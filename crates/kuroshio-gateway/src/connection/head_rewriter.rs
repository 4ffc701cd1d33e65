//! Passes the header blocks in the input of an HTTP/2 connection through its [`PseudoTable`].

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

use super::client_settings::PREFACE_TEXT_BYTES;
use super::frame_limiter::FrameCounters;
use super::frame_scanner::{
    CONTINUATION_FRAME_TYPE, END_HEADERS_FLAG, FRAME_HEADER_BYTES, HEADERS_FRAME_TYPE,
};
use super::http2::MAX_FRAME_BYTES;
use super::pseudo_table::PseudoTable;

const END_STREAM_FLAG: u8 = 0x1;
const PADDED_FLAG: u8 = 0x8;
const PRIORITY_FLAG: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;
/// The index 0, at which `h2` ends the connection with a protocol error.
const INVALID_FIELD: u8 = 0x80;

pub struct HeadRewriter<'a, R> {
    reader: R,
    counters: &'a Mutex<FrameCounters>,
    table: PseudoTable,
    /// The input that passes unchanged before the next frame.
    unchanged_bytes: usize,
    /// The received part of a frame header, or of a whole frame of a header block.
    frame: Vec<u8>,
    /// The start of a field that continues in the next frame.
    incomplete_field: Vec<u8>,
    output: Bytes,
}

impl<'a, R> HeadRewriter<'a, R> {
    /// `reader` begins with the connection preface.
    pub fn new(reader: R, counters: &'a Mutex<FrameCounters>) -> Self {
        Self {
            reader,
            counters,
            table: PseudoTable::default(),
            unchanged_bytes: PREFACE_TEXT_BYTES,
            frame: Vec::new(),
            incomplete_field: Vec::new(),
            output: Bytes::new(),
        }
    }

    /// Returns the bytes that `frame` lacks. At 0, it has become `output`.
    fn process_frame(&mut self) -> usize {
        let Some((&header, payload)) = self.frame.split_first_chunk::<FRAME_HEADER_BYTES>() else {
            return FRAME_HEADER_BYTES - self.frame.len();
        };
        let [high, middle, low, frame_type, flags, stream_id @ ..] = header;
        let payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
        // `h2` refuses a larger frame by its header.
        if !matches!(frame_type, HEADERS_FRAME_TYPE | CONTINUATION_FRAME_TYPE)
            || payload_bytes > MAX_FRAME_BYTES as usize
        {
            (self.output, self.unchanged_bytes) = (std::mem::take(&mut self.frame).into(), payload_bytes);
            return 0;
        }
        if payload.len() < payload_bytes {
            return payload_bytes - payload.len();
        }
        let frame = std::mem::take(&mut self.frame);
        let fields = self.rewrite_payload(frame_type, flags, &frame[FRAME_HEADER_BYTES..]);
        self.output =
            encode_frames(frame_type, flags, stream_id, fields.as_deref().unwrap_or(&[INVALID_FIELD]));
        // The added bytes take as long to decode as received ones.
        self.counters.lock().read_bytes += self.output.len().saturating_sub(frame.len());
        0
    }

    /// Returns the complete fields, or `None` if the frame is invalid. It omits the priority, which `h2` ignores.
    fn rewrite_payload(&mut self, frame_type: u8, flags: u8, mut payload: &[u8]) -> Option<Vec<u8>> {
        let mut fragment = std::mem::take(&mut self.incomplete_field);
        let payload = if frame_type == HEADERS_FRAME_TYPE {
            let padding_bytes = if flags & PADDED_FLAG != 0 { *payload.split_off_first()? } else { 0 };
            let priority_bytes = if flags & PRIORITY_FLAG != 0 { PRIORITY_BYTES } else { 0 };
            payload.get(priority_bytes..payload.len().checked_sub(padding_bytes.into())?)?
        } else {
            fragment.extend_from_slice(payload);
            &fragment
        };
        let mut fields = Vec::with_capacity(payload.len());
        self.incomplete_field = self.table.rewrite_fields(payload, &mut fields).to_vec();
        (flags & END_HEADERS_FLAG == 0 || self.incomplete_field.is_empty()).then_some(fields)
    }
}

/// Returns a frame of `frame_type`, and CONTINUATION frames for the part of `fields` that exceeds it.
fn encode_frames(mut frame_type: u8, flags: u8, stream_id: [u8; 4], mut fields: &[u8]) -> Bytes {
    let mut output = Vec::with_capacity(FRAME_HEADER_BYTES + fields.len());
    loop {
        let payload;
        (payload, fields) = fields.split_at(fields.len().min(MAX_FRAME_BYTES as usize));
        let first_frame_mask = if frame_type == HEADERS_FRAME_TYPE { END_STREAM_FLAG } else { 0 };
        let last_frame_mask = if fields.is_empty() { END_HEADERS_FLAG } else { 0 };
        output.put_uint(payload.len() as u64, 3);
        output.extend([frame_type, flags & (first_frame_mask | last_frame_mask)]);
        output.extend(stream_id);
        output.extend_from_slice(payload);
        if fields.is_empty() {
            return output.into();
        }
        frame_type = CONTINUATION_FRAME_TYPE;
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for HeadRewriter<'_, R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.output.is_empty() {
            if this.unchanged_bytes > 0 {
                let mut payload = (&mut this.reader).take(this.unchanged_bytes as u64);
                let result = Pin::new(&mut payload).poll_read(context, buffer);
                this.unchanged_bytes = payload.limit() as usize;
                return result;
            }
            if let missing_bytes @ 1.. = this.process_frame() {
                let mut remainder = (&mut this.reader).take(missing_bytes as u64);
                if ready!(pin!(remainder.read_buf(&mut this.frame)).poll(context))? == 0 {
                    return Poll::Ready(Ok(()));
                }
            }
        }
        buffer.put((&mut this.output).take(buffer.remaining()));
        if this.output.is_empty() {
            // Frees the buffer.
            this.output = Bytes::new();
        }
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

    fn encode_frame(frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
        [&payload.len().to_be_bytes()[5..], &[frame_type, flags], &stream_id.to_be_bytes(), payload].concat()
    }

    /// Returns the target and the `x` headers of each request that `h2` decodes from the rewritten `frames`.
    async fn decode_requests(frames: &[u8]) -> Result<Vec<Vec<String>>, h2::Error> {
        let counters = Mutex::default();
        let (_client, open_end) = tokio::io::duplex(1);
        let reader = HeadRewriter::new(AsyncReadExt::chain(PREFACE, frames).chain(open_end), &counters);
        let socket = tokio::io::join(reader, tokio::io::sink());
        let mut connection =
            h2::server::Builder::new().max_frame_size(MAX_FRAME_BYTES).handshake::<_, Bytes>(socket).await?;
        let mut requests = Vec::new();
        while let Some(Some(result)) = futures::FutureExt::now_or_never(connection.accept()) {
            let (request, _) = result?;
            let values =
                request.headers().get_all("x").iter().map(|value| value.to_str().unwrap().to_owned());
            requests.push([request.uri().to_string()].into_iter().chain(values).collect());
        }
        Ok(requests)
    }

    /// Indexes every field in the exact `table` of a client, as Go's does.
    fn encode_field(
        table: &mut VecDeque<(&str, String)>,
        field: (&'static str, String),
        block: &mut Vec<u8>,
    ) {
        let mut write_integer = |type_bits: u8, mask: usize, integer: usize, content: &str| {
            block.push(type_bits | integer.min(mask) as u8);
            if integer >= mask {
                prost::encoding::encode_varint((integer - mask) as u64, block);
            }
            block.extend(content.bytes());
        };
        if let Some(index) = table.iter().position(|entry| *entry == field) {
            return write_integer(0x80, 0x7f, 62 + index, "");
        }
        let name_index = table.iter().rposition(|entry| entry.0 == field.0);
        write_integer(0x40, 0x3f, name_index.map_or(0, |index| 62 + index), "");
        for text in [field.0, &field.1].into_iter().skip(name_index.is_some().into()) {
            write_integer(0, 0x7f, text.len(), text);
        }
        table.push_front(field);
        while table.iter().map(|(name, value)| 32 + name.len() + value.len()).sum::<usize>() > 4096 {
            table.pop_back();
        }
    }

    #[tokio::test]
    async fn requests_are_unchanged_with_any_indexing_and_framing() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut table, mut frames, mut expected) = (VecDeque::new(), Vec::new(), Vec::new());
        for stream_id in (1..10_000).step_by(2) {
            let [host, path, first, second] = [20, 2000, 5000, 70_000].map(|max_bytes| {
                let padding_bytes =
                    if random.random_ratio(1, 100) { random.random_range(0..max_bytes) } else { 0 };
                format!("{}{}", random.random_range(0..30), "a".repeat(padding_bytes))
            });
            expected.push(vec![format!("http://{host}/{path}"), first.clone(), second.clone()]);
            let mut block = vec![0x82, 0x86];
            for field in [(":authority", host), (":path", format!("/{path}")), ("x", first), ("x", second)] {
                encode_field(&mut table, field, &mut block);
            }
            let fragment_bytes = random.random_range(block.len() / 3..2 * block.len()).min(60_000);
            for (index, fragment) in block.chunks(fragment_bytes).enumerate() {
                let flags = if (index + 1) * fragment_bytes >= block.len() { END_HEADERS_FLAG } else { 0 };
                frames.extend(match (index, random.random()) {
                    (0, true) => encode_frame(0x1, flags | 0x1, stream_id, fragment),
                    (0, false) => encode_frame(
                        0x1,
                        flags | 0x29,
                        stream_id,
                        &[b"\x02\0\0\0\0\x10", fragment, b"\0\0"].concat(),
                    ),
                    _ => encode_frame(0x9, flags, stream_id, fragment),
                });
            }
        }
        assert!(expected.iter().any(|request| request[2].len() > MAX_FRAME_BYTES as usize));
        assert!(decode_requests(&frames).await.unwrap() == expected);
    }

    #[tokio::test]
    async fn invalid_block_ends_the_connection() {
        for (flags, payload) in
            [(0x5, &b"\x82\x86\x84\xbe"[..]), (0x5, b"\x82\x86\x84\x41\x02a"), (0xd, b"\x04\x82\x86\x84")]
        {
            let error = decode_requests(&encode_frame(0x1, flags, 1, payload)).await.unwrap_err();
            assert_eq!(error.reason(), Some(h2::Reason::PROTOCOL_ERROR), "payload {payload:x?}");
        }
        let endless_field =
            [encode_frame(0x1, 0, 1, b"\x41\x7f\xff\xff\x7f"), encode_frame(0x9, 0, 1, b"a").repeat(1000)];
        assert!(decode_requests(&endless_field.concat()).await.is_err());
    }
}
