//! Property tests of the HTTP/2 and HPACK parsers, with `h2` as the reference. `PROPTEST_CASES` sets their length.

use std::io::{self, Cursor};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll};

use axum::http::{HeaderMap, HeaderValue, Method, Request, Uri};
use bytes::Bytes;
use futures::FutureExt;
use kuroshio_service::SendWindow;
use parking_lot::Mutex;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf, join, sink};
use tokio_util::sync::CancellationToken;

use super::ClientSettings;
use super::client_settings::PREFACE_TEXT_BYTES;
use super::frame_limiter::{FrameCounters, FrameLimiter};
use super::frame_scanner::{FRAME_HEADER_BYTES, FrameScanner};
use super::head_rewriter::HeadRewriter;
use super::http2::MAX_FRAME_BYTES;
use super::pseudo_table::{MAX_GROWTH_BYTES, PseudoTable};

type RequestHead = (Method, Uri, HeaderMap);

/// Returns `input` in chunks, and is pending once before each. After the last one it stays pending, like an open socket.
struct ChunkedReader<'a> {
    input: &'a Mutex<&'a [u8]>,
    chunk_sizes: &'a [usize],
    poll_count: usize,
}

impl AsyncRead for ChunkedReader<'_> {
    fn poll_read(mut self: Pin<&mut Self>, _: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.poll_count += 1;
        let mut input = self.input.lock();
        if self.poll_count % 2 == 1 || input.is_empty() {
            return Poll::Pending;
        }
        let chunk_bytes = self.chunk_sizes[self.poll_count / 2 % self.chunk_sizes.len()];
        let read_bytes = chunk_bytes.min(buffer.remaining()).min(input.len());
        buffer.put_slice(input.split_off(..read_bytes).unwrap());
        Poll::Ready(Ok(()))
    }
}

/// Returns the output of an `h2` client that sends `heads`. It uses Huffman codes, the dynamic table and CONTINUATION.
fn encode_requests(heads: &[RequestHead]) -> Vec<u8> {
    let (input, mut output) = (Mutex::default(), Vec::new());
    let socket = join(ChunkedReader { input: &input, chunk_sizes: &[], poll_count: 0 }, &mut output);
    let (mut sender, connection) = h2::client::handshake(socket).now_or_never().unwrap().unwrap();
    let mut open_streams = Vec::new();
    let mut connection = Box::pin(connection);
    for head in heads {
        let (mut parts, ()) = Request::new(()).into_parts();
        (parts.method, parts.uri, parts.headers) = head.clone();
        open_streams.push(sender.send_request(Request::from_parts(parts, ()), true).unwrap());
        assert!(connection.as_mut().now_or_never().is_none(), "the client closed its connection");
    }
    drop(connection);
    output
}

/// Returns the requests that an `h2` server accepts from `input`, and whether the connection is still open.
fn decode_requests(input: &[u8], chunk_sizes: &[usize], is_rewritten: bool) -> (Vec<RequestHead>, bool) {
    let (input, counters) = (Mutex::new(input), Mutex::<FrameCounters>::default());
    let window = SendWindow::new(CancellationToken::new());
    let reader = ChunkedReader { input: &input, chunk_sizes, poll_count: 0 };
    let limiter = FrameLimiter::new(reader, &counters, &window);
    let reader: Box<dyn AsyncRead + Unpin> =
        if is_rewritten { Box::new(HeadRewriter::new(limiter, &counters)) } else { Box::new(limiter) };
    let mut heads = Vec::new();
    let server = async {
        let mut builder = h2::server::Builder::new();
        let handshake = builder.max_frame_size(MAX_FRAME_BYTES).handshake::<_, Bytes>(join(reader, sink()));
        let Ok(mut connection) = handshake.await else { return };
        while let Some(Ok((request, _))) = connection.accept().await {
            let (parts, _) = request.into_parts();
            heads.push((parts.method, parts.uri, parts.headers));
        }
    };
    let is_open = consume_input(server, &input, &counters);
    (heads, is_open)
}

/// Polls `consumer` until it ends or has read all of `input` through a `FrameLimiter`. Returns whether it is pending.
fn consume_input(consumer: impl Future, input: &Mutex<&[u8]>, counters: &Mutex<FrameCounters>) -> bool {
    let mut consumer = std::pin::pin!(consumer);
    loop {
        counters.lock().permitted_frame_count = 3;
        if consumer.as_mut().now_or_never().is_some() {
            return false;
        }
        if input.lock().is_empty() && counters.lock().permitted_frame_count > 0 {
            return true;
        }
    }
}

/// What the readers of a connection derive from its input.
#[derive(Debug, Default, PartialEq)]
struct ReaderResult {
    settings: Vec<(u16, u32)>,
    output: Vec<u8>,
    read_bytes: usize,
    backlog_frame_count: usize,
    incomplete_head_bytes: usize,
}

/// Passes `input` through the same readers as `serve_http2`, with an output buffer of `buffer_bytes`.
fn rewrite_input(input: &[u8], chunk_sizes: &[usize], buffer_bytes: usize) -> ReaderResult {
    let (input, counters) = (Mutex::new(input), Mutex::default());
    let window = SendWindow::new(CancellationToken::new());
    let mut result = ReaderResult::default();
    let consumer = async {
        let mut reader = ChunkedReader { input: &input, chunk_sizes, poll_count: 0 };
        let (settings, preface) = ClientSettings::read_preface(&mut reader).await.unwrap();
        result.settings = settings.get_entries().to_vec();
        let limiter = FrameLimiter::new(Cursor::new(preface).chain(reader), &counters, &window);
        let (mut rewriter, mut buffer) = (HeadRewriter::new(limiter, &counters), vec![0; buffer_bytes]);
        while let read_bytes @ 1.. = rewriter.read(&mut buffer).await.unwrap() {
            result.output.extend(&buffer[..read_bytes]);
        }
    };
    assert!(consume_input(consumer, &input, &counters), "the output of an open connection ended");
    let FrameCounters { read_bytes, backlog_frame_count, head, .. } = counters.into_inner();
    ReaderResult { read_bytes, backlog_frame_count, incomplete_head_bytes: head.received_bytes, ..result }
}

/// Returns the payload range of each HEADERS frame in `input`, which must have complete frames.
fn find_header_payloads(input: &[u8]) -> Vec<Range<usize>> {
    let (mut offset, mut ranges) = (PREFACE_TEXT_BYTES, Vec::new());
    while let [high, middle, low, frame_type, ..] = input[offset..] {
        let start = offset + FRAME_HEADER_BYTES;
        offset = start + u32::from_be_bytes([0, high, middle, low]) as usize;
        ranges.extend((frame_type == 0x1).then_some(start..offset));
    }
    ranges
}

#[derive(Debug)]
struct Frame {
    frame_type: u8,
    flags: u8,
    stream_id: u32,
    payload: Vec<u8>,
}

fn encode_frame(Frame { frame_type, flags, stream_id, payload }: &Frame) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[*frame_type, *flags], &stream_id.to_be_bytes(), payload].concat()
}

fn generate_frame() -> impl Strategy<Value = Frame> {
    // Short lengths, the first bytes of each representation, and the first dynamic indexes.
    let hpack_byte = select(&b"\x00\x01\x02\x0f\x10\x20\x3a\x3f\x40\x41\x44\x7e\x7f\x81\xbe\xbf\xff"[..]);
    let payload = vec(prop_oneof![4 => hpack_byte, 1 => any::<u8>()], 0..24);
    (prop_oneof![Just(0x1), Just(0x9), 0..12u8], any::<u8>(), any::<u32>(), payload)
        .prop_map(|(frame_type, flags, stream_id, payload)| Frame { frame_type, flags, stream_id, payload })
}

/// Most texts repeat, so that the encoder refers to its table. The long ones evict entries.
fn generate_text(max_bytes: usize) -> impl Strategy<Value = String> {
    let padding_bytes = prop_oneof![12 => Just(0), 4 => 0..300usize, 1 => 0..max_bytes];
    (0..4, select(&["a", "Z", "~"][..]), padding_bytes)
        .prop_map(|(number, padding, padding_bytes)| format!("{number}{}", padding.repeat(padding_bytes)))
}

fn generate_heads(max_value_bytes: usize) -> impl Strategy<Value = Vec<RequestHead>> {
    let name = select(&["authorization", "content-type", "accept-charset", "user-agent", "x", "x-other"][..]);
    let fields = vec((name, generate_text(max_value_bytes), prop::bool::weighted(0.1)), 0..5);
    let method = select(&["GET", "POST", "PUT", "PURGE"][..]);
    let head = (method, generate_text(1000), generate_text(1000), fields).prop_map(
        |(method, host, path, fields)| {
            let mut headers = HeaderMap::new();
            for (name, text, is_sensitive) in fields {
                let mut value = HeaderValue::try_from(text).unwrap();
                value.set_sensitive(is_sensitive);
                headers.append(name, value);
            }
            (method.parse().unwrap(), format!("http://{host}/{path}").parse().unwrap(), headers)
        },
    );
    vec(head, 1..60)
}

fn generate_chunk_sizes() -> impl Strategy<Value = Vec<usize>> {
    vec(prop_oneof![1..12usize, 1..20_000usize], 1..8)
}

proptest! {
    #[test]
    fn requests_of_the_h2_encoder_are_unchanged(
        heads in generate_heads(70_000),
        chunk_sizes in generate_chunk_sizes(),
    ) {
        prop_assert_eq!(decode_requests(&encode_requests(&heads), &chunk_sizes, true), (heads, true));
    }

    #[test]
    fn corrupted_header_blocks_mean_the_same_as_to_h2(
        heads in generate_heads(1500),
        bit_flips in vec((any::<Index>(), 0..8u8), 1..4),
        chunk_sizes in generate_chunk_sizes(),
    ) {
        let mut input = encode_requests(&heads);
        // Indexes and lengths are most frequent at the start of a block.
        let payloads = find_header_payloads(&input).into_iter();
        let offsets: Vec<_> = payloads.flat_map(|range| range.take(24)).collect();
        for (index, bit) in bit_flips {
            input[*index.get(&offsets)] ^= 1u8 << bit;
        }
        // Only a repeated pseudo-header grows a block this much. `h2` resets its stream; the rewriter ends the connection.
        let mut table = PseudoTable::default();
        if let Some(range) = find_header_payloads(&input).into_iter().find(|range| {
            let mut output = Vec::new();
            table.rewrite_fields(&input[range.clone()], &mut output);
            output.len() >= range.len() + MAX_GROWTH_BYTES
        }) {
            input.truncate(range.start - FRAME_HEADER_BYTES);
        }
        let (expected, is_valid) = decode_requests(&input, &[usize::MAX], false);
        let (actual, is_open) = decode_requests(&input, &chunk_sizes, true);
        if is_valid {
            prop_assert_eq!((actual, is_open), (expected, true));
        } else {
            // `PseudoTable` evicts later than the client, so it can accept an index that `h2` refuses.
            prop_assert_eq!(actual.get(..expected.len()), Some(&expected[..]));
        }
    }

    #[test]
    fn any_input_is_rewritten_independently_of_chunk_boundaries(
        heads in generate_heads(1500),
        frames in vec(generate_frame(), 0..40),
        replacements in vec(any::<(Index, u8)>(), 0..4),
        missing_bytes in 0..30usize,
        chunk_sizes in generate_chunk_sizes(),
        buffer_bytes in 1..100usize,
    ) {
        let mut input = encode_requests(&heads);
        input.extend(frames.iter().flat_map(encode_frame));
        for (index, byte) in replacements {
            *index.get_mut(&mut input) = byte;
        }
        input.truncate(input.len() - missing_bytes);
        let expected = rewrite_input(&input, &[usize::MAX], 1 << 16);
        prop_assert!(expected.output.len() <= expected.read_bytes, "read_bytes omits a part of the output");
        prop_assert_eq!(rewrite_input(&input, &chunk_sizes, buffer_bytes), expected);
    }

    #[test]
    fn scanner_reports_each_frame_with_its_last_byte(
        frames in vec(generate_frame(), 0..40),
        chunk_bytes in 1..100usize,
    ) {
        let input: Vec<_> = frames.iter().flat_map(encode_frame).collect();
        let (mut scanner, mut reports) = (FrameScanner::default(), Vec::new());
        for (chunk_index, chunk) in input.chunks(chunk_bytes).enumerate() {
            scanner.scan_bytes(chunk, |report| reports.push((chunk_index, report)));
        }
        prop_assert_eq!(reports.len(), frames.len());
        let mut end_offset = 0;
        for (frame, (chunk_index, report)) in frames.into_iter().zip(reports) {
            let Frame { frame_type, flags, stream_id, payload } = frame;
            end_offset += FRAME_HEADER_BYTES + payload.len();
            prop_assert_eq!(chunk_index, (end_offset - 1) / chunk_bytes);
            // A receiver ignores the reserved bit: RFC 9113, 4.1.
            prop_assert_eq!(report.stream_id, stream_id % (1 << 31));
            prop_assert_eq!(report.ends_header_block, matches!(frame_type, 0x1 | 0x9) && flags & 0x4 != 0);
            prop_assert_eq!(report.data_bytes, (frame_type == 0x0).then_some(payload.len()));
            if let Ok(increment) = payload.try_into().map(u32::from_be_bytes) {
                let expected = (frame_type == 0x8).then_some(increment as usize % (1 << 31));
                prop_assert_eq!(report.window_increment, expected);
            }
        }
    }
}
