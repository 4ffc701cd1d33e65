//! The JSON text of a feed page. It can be 15 times as large as the page, and is then formatted as the client reads it.

use std::io::Write;

use bytes::Bytes;
use futures::{Stream, stream};
use kuroshio_feed::{Encoding, SharedEvent};
use kuroshio_json::{ToJson, write_event_part};
use kuroshio_service::{FeedPage, Reservation, convert_result};

/// A part ends with the change that reaches this size.
const PART_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum PageFormat {
    /// The reply to a poll, without the final line break.
    Document,
    /// One server-sent message per event.
    EventStream,
}

pub enum PageText {
    /// The whole text, with the reservation of the page.
    Complete(Vec<u8>, Reservation),
    Incremental(PageWriter),
}

pub struct PageWriter {
    page: FeedPage,
    format: PageFormat,
    event_index: usize,
    change_index: usize,
}

/// Returns the shared JSON form of an event, unless it is far larger than its reservation, as for keys with many small parts.
fn get_json_text(shared: &SharedEvent) -> Option<&[u8]> {
    shared.get_encoding(Encoding::Json, || {
        let (mut text, max_bytes) =
            (Vec::with_capacity(shared.get_size_bytes()), 2 * shared.get_size_bytes());
        write_event_part(&shared.event, 0, max_bytes, &mut text);
        (text.len() < max_bytes).then_some(text)
    })
}

pub async fn format_page(page: FeedPage, format: PageFormat) -> PageText {
    const FRAMING_BYTES: usize = 64;
    convert_result(page.reservation.get_size_bytes(), move || {
        let size_bytes: Option<usize> =
            page.events.iter().map(|event| Some(get_json_text(event)?.len() + FRAMING_BYTES)).sum();
        let mut writer = PageWriter { page, format, event_index: 0, change_index: 0 };
        let Some(size_bytes) = size_bytes else { return PageText::Incremental(writer) };
        let mut text = Vec::with_capacity(size_bytes);
        writer.write_part(usize::MAX, &mut text);
        PageText::Complete(text, writer.page.reservation)
    })
    .await
}

impl PageWriter {
    /// Returns the parts of the text, with a document's final line break. Each is reserved until it has been sent.
    pub fn into_parts(self) -> impl Stream<Item = Bytes> {
        stream::unfold(Some(self), |writer| async {
            let (mut writer, mut part) = (writer?, Vec::new());
            tokio::task::yield_now().await;
            let is_complete = writer.write_part(PART_BYTES, &mut part);
            if is_complete && writer.format == PageFormat::Document {
                part.push(b'\n');
            }
            Some((
                writer.page.reservation.create_sibling().hold_buffer(part),
                (!is_complete).then_some(writer),
            ))
        })
    }

    /// Fills the empty `output` to about `max_bytes`, and returns whether the text is complete.
    fn write_part(&mut self, max_bytes: usize, output: &mut Vec<u8>) -> bool {
        let is_document = self.format == PageFormat::Document;
        if is_document && (self.event_index, self.change_index) == (0, 0) {
            output.extend_from_slice(br#"{"events":["#);
        }
        while let Some(shared) = self.page.events.get(self.event_index) {
            if output.len() >= max_bytes {
                return false;
            }
            if self.change_index == 0 && !is_document {
                write!(output, "id: {}\ndata: ", shared.event.get_position())
                    .expect("writing to a Vec cannot fail");
            } else if self.change_index == 0 && self.event_index > 0 {
                output.push(b',');
            }
            if max_bytes == usize::MAX
                && let Some(text) = get_json_text(shared)
            {
                output.extend_from_slice(text);
            } else if let Some(index) = write_event_part(&shared.event, self.change_index, max_bytes, output)
            {
                self.change_index = index;
                return false;
            }
            if !is_document {
                output.extend_from_slice(b"\n\n");
            }
            (self.event_index, self.change_index) = (self.event_index + 1, 0);
        }
        if is_document {
            output.extend_from_slice(br#"],"next_after":"#);
            self.page.position.sequence.write_json(output);
            output.extend_from_slice(br#","position":"#);
            self.page.position.write_json(output);
            output.push(b'}');
        }
        true
    }
}
