//! The in-memory index: for each shard, its state and the byte ranges that hold its entries.
//!
//! The index is sparse. One 32-byte span covers all entries of a shard within [`SPAN_BYTES`] of log, so its
//! size does not depend on the number of entries.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kuroshio_proto::ShardId;

use super::LogRecord;
use super::frame::SegmentPosition;

const SPAN_BYTES: u64 = 64 << 10;

/// Consecutive frames of one segment that hold a shard's entries from `first_index` up to that of the next
/// span. If they hold several entries with one index, the last one is the live one.
#[derive(Debug, Clone, Copy)]
pub(super) struct Span {
    pub first_index: u64,
    pub start: SegmentPosition,
    pub end_offset: u64,
}

#[derive(Debug, Default)]
struct ShardIndex {
    state: Option<Bytes>,
    /// Ascending by index and by position. No span is empty.
    spans: VecDeque<Span>,
    /// The index of the last entry. It has no meaning if `spans` is empty.
    last_index: u64,
}

impl ShardIndex {
    fn insert_entry(&mut self, index: u64, start: SegmentPosition, end_offset: u64) {
        if let Some(span) = self.spans.back() {
            assert!(
                span.start <= start,
                "entry {index} is at {start}, before the last span at {}",
                span.start
            );
        }
        let is_append = self.last_index.checked_add(1) == Some(index);
        if !is_append && index > self.last_index {
            self.spans.clear();
        }
        while self.spans.pop_back_if(|span| span.first_index >= index).is_some() {}
        self.last_index = index;
        match self.spans.back_mut() {
            Some(span)
                if span.start.segment == start.segment && start.offset - span.start.offset < SPAN_BYTES =>
            {
                span.end_offset = end_offset;
            }
            _ => self.spans.push_back(Span { first_index: index, start, end_offset }),
        }
    }

    fn compact_entries(&mut self, index: u64) {
        if index >= self.last_index {
            self.spans.clear();
        } else if let Some(span_index) = self.find_span(index + 1) {
            self.spans.drain(..span_index);
            self.spans[0].first_index = index + 1;
        }
    }

    /// Returns the index of the span that holds the entry `index`.
    fn find_span(&self, index: u64) -> Option<usize> {
        let span_count = self.spans.partition_point(|span| span.first_index <= index);
        span_count.checked_sub(1).filter(|_| index <= self.last_index)
    }
}

#[derive(Debug, Default)]
pub(super) struct LogIndex {
    shards: BTreeMap<ShardId, ShardIndex>,
}

impl LogIndex {
    /// Applies `record`, which lies in the frame from `start` to `end_offset`.
    pub fn apply_record(&mut self, record: &LogRecord, start: SegmentPosition, end_offset: u64) {
        match record {
            LogRecord::Entry { shard, index, .. } => {
                self.shards.entry(*shard).or_default().insert_entry(*index, start, end_offset);
            }
            LogRecord::State { shard, payload } => {
                self.shards.entry(*shard).or_default().state = Some(payload.clone());
            }
            LogRecord::Compact { shard, index } => {
                self.shards.entry(*shard).and_modify(|shard| shard.compact_entries(*index));
            }
            LogRecord::Reset { shard } => {
                self.shards.entry(*shard).and_modify(|shard| shard.spans.clear());
            }
            LogRecord::Remove { shard } => {
                self.shards.remove(shard);
            }
        }
    }

    /// Iterates over the latest state of each shard that has one.
    pub fn iter_states(&self) -> impl Iterator<Item = (ShardId, &Bytes)> {
        self.shards.iter().filter_map(|(&shard, index)| Some((shard, index.state.as_ref()?)))
    }

    /// Iterates over the first span of each shard that has entries.
    pub fn iter_first_spans(&self) -> impl Iterator<Item = (ShardId, &Span)> {
        self.shards.iter().filter_map(|(&shard, index)| Some((shard, index.spans.front()?)))
    }

    /// Iterates over the spans that hold the entries of `shard` from `first_index` on, each with its last
    /// index. It yields nothing if the entry `first_index` is not stored.
    pub fn iter_spans(&self, shard: ShardId, first_index: u64) -> impl Iterator<Item = (Span, u64)> {
        let found = self.shards.get(&shard).and_then(|shard| Some((shard, shard.find_span(first_index)?)));
        found.into_iter().flat_map(move |(shard, first_span_index)| {
            (first_span_index..shard.spans.len()).map(move |span_index| {
                let span = shard.spans[span_index];
                let next_span = shard.spans.get(span_index + 1);
                let last_index = next_span.map_or(shard.last_index, |next| next.first_index - 1);
                (Span { first_index: span.first_index.max(first_index), ..span }, last_index)
            })
        })
    }
}
