//! The events of the change feed.

use std::io::Write;

use kuroshio_proto::{Change, FeedEvent, FeedPosition};

use crate::{ObjectWriter, ToJson, write_object};

impl ToJson for FeedPosition {
    fn write_json(&self, output: &mut Vec<u8>) {
        write!(output, "\"{self}\"").expect("writing to a Vec cannot fail");
    }
}

impl ToJson for FeedEvent {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_event_part(self, 0, usize::MAX, output);
    }
}

/// Appends the JSON text of `event` from the change at `start_index`. It stops after the first change at which `output`
/// has `max_output_bytes`, and returns the next `start_index` unless the text is complete.
pub fn write_event_part(
    event: &FeedEvent,
    start_index: usize,
    max_output_bytes: usize,
    output: &mut Vec<u8>,
) -> Option<usize> {
    if start_index == 0 {
        let mut object = ObjectWriter::begin_object(output);
        object.add_field("sequence", &event.versionstamp.sequence);
        object.add_field("versionstamp", &event.versionstamp);
        object.add_field("time_ms", &event.time_ms);
        object.begin_field("changes").push(b'[');
    }
    for (index, change) in event.changes.iter().enumerate().skip(start_index) {
        if index > start_index && output.len() >= max_output_bytes {
            return Some(index);
        }
        if index > 0 {
            output.push(b',');
        }
        change.write_json(output);
    }
    output.extend_from_slice(b"]}");
    None
}

impl ToJson for Change {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| {
            object.add_field("key", &self.key);
            object.add_field("value", &self.value);
            object.add_optional_field("expires_at_ms", &self.expires_at_ms);
        });
    }
}
