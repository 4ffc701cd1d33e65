//! The events of the change feed.

use kuroshio_proto::{Change, FeedEvent};

use crate::{ToJson, write_object};

impl ToJson for FeedEvent {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| {
            object.add_field("sequence", &self.versionstamp.sequence);
            object.add_field("versionstamp", &self.versionstamp);
            object.add_field("time_ms", &self.time_ms);
            object.add_field("changes", &self.changes);
        });
    }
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
