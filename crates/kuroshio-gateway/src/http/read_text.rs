//! The JSON text of a read of many large values. It is formatted as the client reads it, so that the node holds one copy.

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use kuroshio_json::ToJson;
use kuroshio_proto::Entry;

/// Returns `text` with one part for each of `entries` in its first array, which must be empty. The last part keeps the
/// reservation of `text`.
pub fn insert_entries(mut text: Bytes, entries: Vec<Option<Entry>>) -> impl Stream<Item = Bytes> {
    let bracket_index = text.iter().position(|&byte| byte == b'[').expect("text has the field entries");
    let prefix = text.split_to(bracket_index + 1);
    let parts = stream::iter(entries).enumerate().then(async |(index, entry)| {
        tokio::task::yield_now().await;
        let mut part = Vec::from_iter((index > 0).then_some(b','));
        entry.write_json(&mut part);
        part.into()
    });
    stream::iter([prefix]).chain(parts).chain(stream::iter([text]))
}
