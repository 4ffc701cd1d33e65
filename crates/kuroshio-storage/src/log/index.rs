//! The in-memory index: for each shard, its state and the byte ranges that hold its entries.
//!
//! The index is sparse. One 48-byte span covers all entries of a shard within [`SPAN_BYTES`] of log, so its
//! size does not depend on the number of entries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use kuroshio_proto::ShardId;

use super::LogRecord;
use super::frame::SegmentPosition;

pub(super) const SPAN_BYTES: u64 = 64 << 10;

/// Consecutive frames of one segment that hold a shard's entries from `first_index` through `last_index`. If they hold
/// several entries with one index, the last one is the live one.
#[derive(Debug, Clone, Copy)]
pub(super) struct Span {
    pub first_index: u64,
    pub last_index: u64,
    pub start: SegmentPosition,
    pub end_offset: u64,
    /// The size of the records that were added to the span, including those that have since been removed from it.
    pub record_bytes: u64,
}

/// The sum of [`Span::record_bytes`] for each segment that has a span.
#[derive(Debug, Default)]
struct LiveBytes(BTreeMap<u64, u64>);

impl LiveBytes {
    fn add_span(&mut self, span: &Span) {
        *self.0.entry(span.start.segment).or_default() += span.record_bytes;
    }

    fn remove_span(&mut self, span: &Span) {
        let live_bytes = self.0.get_mut(&span.start.segment).expect("every span is counted");
        *live_bytes = live_bytes.strict_sub(span.record_bytes);
        if *live_bytes == 0 {
            self.0.remove(&span.start.segment);
        }
    }
}

#[derive(Debug, Default)]
struct ShardIndex {
    state: Option<Bytes>,
    /// Ascending by index. No span is empty. They have gaps only during a replay, until it reaches the relocated entries.
    spans: VecDeque<Span>,
    /// The index of the last entry. It has no meaning if `spans` is empty.
    last_index: u64,
}

impl ShardIndex {
    /// Adds the only entry of `span` as the last one.
    fn insert_entry(&mut self, span: Span, live_bytes: &mut LiveBytes) {
        let Span { first_index: index, start, .. } = span;
        if self.last_index.checked_add(1) != Some(index) {
            let first_removed_index = if index > self.last_index { 0 } else { index };
            self.remove_entries(first_removed_index..=u64::MAX, live_bytes);
        }
        self.last_index = index;
        live_bytes.add_span(&span);
        match self.spans.back_mut() {
            Some(last)
                if last.last_index + 1 == index
                    && last.start.segment == start.segment
                    && start.offset.strict_sub(last.start.offset) < SPAN_BYTES =>
            {
                (last.last_index, last.end_offset) = (index, span.end_offset);
                last.record_bytes += span.record_bytes;
            }
            _ => self.spans.push_back(span),
        }
    }

    fn relocate_entries(&mut self, span: Span, live_bytes: &mut LiveBytes) {
        self.remove_entries(span.first_index..=span.last_index, live_bytes);
        self.insert_span(span, live_bytes);
    }

    fn remove_entries(&mut self, indexes: RangeInclusive<u64>, live_bytes: &mut LiveBytes) {
        let (first_index, last_index) = indexes.into_inner();
        let overlap = self.count_spans_before(first_index)
            ..self.spans.partition_point(|span| span.first_index <= last_index);
        let mut remainders = Vec::new();
        for span in self.spans.drain(overlap) {
            live_bytes.remove_span(&span);
            if span.first_index < first_index {
                remainders.push(Span { last_index: first_index - 1, ..span });
            }
            if span.last_index > last_index {
                remainders.push(Span { first_index: last_index + 1, ..span });
            }
        }
        remainders.into_iter().for_each(|span| self.insert_span(span, live_bytes));
    }

    fn insert_span(&mut self, span: Span, live_bytes: &mut LiveBytes) {
        live_bytes.add_span(&span);
        self.spans.insert(self.count_spans_before(span.first_index), span);
    }

    /// Returns the number of spans that end before the entry `index`.
    fn count_spans_before(&self, index: u64) -> usize {
        self.spans.partition_point(|span| span.last_index < index)
    }
}

#[derive(Debug, Default)]
pub(super) struct LogIndex {
    shards: BTreeMap<ShardId, ShardIndex>,
    live_bytes: LiveBytes,
}

impl LogIndex {
    /// Applies `record`, which lies in the frame from `start` to `end_offset`.
    pub fn apply_record(&mut self, record: &LogRecord, start: SegmentPosition, end_offset: u64) {
        let record_bytes = record.get_size_bytes() as u64;
        let build_span =
            |first_index, last_index| Span { first_index, last_index, start, end_offset, record_bytes };
        match *record {
            LogRecord::Entry { shard, index, .. } => {
                self.shards
                    .entry(shard)
                    .or_default()
                    .insert_entry(build_span(index, index), &mut self.live_bytes);
            }
            LogRecord::State { shard, ref payload } => {
                self.shards.entry(shard).or_default().state = Some(payload.clone());
            }
            LogRecord::Compact { shard, index } => self.remove_entries_through(shard, index),
            LogRecord::Reset { shard } => self.remove_entries_through(shard, u64::MAX),
            LogRecord::Remove { shard } => {
                self.remove_entries_through(shard, u64::MAX);
                self.shards.remove(&shard);
            }
            LogRecord::Relocation { first_index, shard_last_index, .. } => {
                let Some((shard, last_index, _)) = record.iter_entries().last() else { return };
                let shard = self.shards.entry(shard).or_default();
                shard.last_index = shard_last_index;
                shard.relocate_entries(build_span(first_index, last_index), &mut self.live_bytes);
            }
        }
    }

    fn remove_entries_through(&mut self, shard: ShardId, last_index: u64) {
        if let Some(shard) = self.shards.get_mut(&shard) {
            shard.remove_entries(0..=last_index, &mut self.live_bytes);
        }
    }

    /// Returns the lowest segment that holds a live entry.
    pub fn find_first_live_segment(&self) -> Option<u64> {
        self.live_bytes.0.keys().next().copied()
    }

    /// Returns an upper bound of the size of the live entries in `segment`.
    pub fn get_live_bytes(&self, segment: u64) -> u64 {
        self.live_bytes.0.get(&segment).copied().unwrap_or(0)
    }

    /// Iterates over the spans in `segment` by shard and index, each with its shard and that shard's last index.
    pub fn iter_segment_spans(&self, segment: u64) -> impl Iterator<Item = (ShardId, u64, &Span)> {
        self.shards.iter().flat_map(move |(&shard, index)| {
            let spans = index.spans.iter().filter(move |span| span.start.segment == segment);
            spans.map(move |span| (shard, index.last_index, span))
        })
    }

    /// Iterates over the latest state of each shard that has one.
    pub fn iter_states(&self) -> impl Iterator<Item = (ShardId, &Bytes)> {
        self.shards.iter().filter_map(|(&shard, index)| Some((shard, index.state.as_ref()?)))
    }

    /// Iterates over the first span of each shard that has entries.
    pub fn iter_first_spans(&self) -> impl Iterator<Item = (ShardId, &Span)> {
        self.shards.iter().filter_map(|(&shard, index)| Some((shard, index.spans.front()?)))
    }

    /// Iterates over the spans that hold the entries of `shard` from `first_index` on. It yields nothing if the entry
    /// `first_index` is not stored.
    pub fn iter_spans(&self, shard: ShardId, first_index: u64) -> impl Iterator<Item = Span> {
        let has_entry =
            |shard: &&ShardIndex| shard.spans.front().is_some_and(|span| span.first_index <= first_index);
        (self.shards.get(&shard).filter(has_entry).into_iter())
            .flat_map(move |shard| shard.spans.range(shard.count_spans_before(first_index)..))
            .map(move |&span| Span { first_index: span.first_index.max(first_index), ..span })
    }
}
