//! The writes to the history, without their values. Each shard numbers its own from 1.

use std::collections::BTreeMap;
use std::ops::Range;

use kuroshio_proto::codec;
use serde::{Deserialize, Serialize};

use super::key::HistoryKey;
use crate::StorageError;

/// The size of the checksum that follows each value in a segment.
pub(super) const CHECKSUM_BYTES: usize = 4;

/// A key, and the location of its value.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Record {
    pub key: HistoryKey,
    /// The number of the operation, or 0 once it is indexed.
    pub number: u64,
    pub time_ms: u64,
    pub offset: u64,
    pub value_bytes: u32,
}

impl Record {
    pub fn get_stored_bytes(&self) -> u64 {
        u64::from(self.value_bytes) + CHECKSUM_BYTES as u64
    }

    /// Returns the offset of the next value in the record's segment.
    pub fn get_end_offset(&self) -> u64 {
        self.offset + self.get_stored_bytes()
    }

    /// Appends the position in the stream and the time, both relative to `previous`, and the size of the value.
    pub fn encode_delta(&self, previous: &Self, output: &mut Vec<u8>) {
        let deltas = [
            self.key.major.wrapping_sub(previous.key.major),
            self.key.minor.wrapping_sub(previous.key.minor),
            self.time_ms.wrapping_sub(previous.time_ms),
        ];
        codec::encode_into(&(deltas.map(u64::cast_signed), self.value_bytes), output);
    }

    /// Reverses [`Self::encode_delta`], starting from the previous record.
    pub fn apply_delta(&mut self, input: &mut &[u8]) -> Result<(), StorageError> {
        let ([major, minor, time_ms], value_bytes): ([i64; 3], u32) = read_value(input)?;
        self.key.major = self.key.major.wrapping_add_signed(major);
        self.key.minor = self.key.minor.wrapping_add_signed(minor);
        (self.time_ms, self.value_bytes) = (self.time_ms.wrapping_add_signed(time_ms), value_bytes);
        Ok(())
    }
}

/// Decodes a value from the start of `input`, which has passed a checksum.
pub(super) fn read_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, StorageError> {
    let value;
    (value, *input) = codec::decode_prefix(input).map_err(|error| {
        let name = std::any::type_name::<T>();
        StorageError::UnsupportedFormat(format!("cannot decode {name} of the history: {error}"))
    })?;
    Ok(value)
}

/// Removes the records in `range` whose numbers are lower.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Deletion {
    pub range: Range<HistoryKey>,
    pub number: u64,
}

/// The operations of one shard that are numbered `previous_number + 1..=last_number`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ShardOperations {
    pub shard: u32,
    pub previous_number: u64,
    pub last_number: u64,
    /// In the order of their numbers.
    pub deletions: Vec<Deletion>,
    /// In the order of their keys, then of their numbers.
    #[serde(skip)]
    pub records: Vec<Record>,
}

/// Maps every key to the newest deletion that covers it. An entry applies up to the next one.
pub(super) struct DeletionMap(BTreeMap<HistoryKey, u64>);

impl DeletionMap {
    /// Overlapping `deletions` are in the order of their numbers.
    pub fn new<'a>(deletions: impl IntoIterator<Item = &'a Deletion>) -> Self {
        let mut map = Self(BTreeMap::new());
        for Deletion { range, number } in deletions {
            map.0.insert(range.end, map.get_number(range.end));
            map.0.extract_if(range.clone(), |_, _| true).for_each(drop);
            map.0.insert(range.start, *number);
        }
        map
    }

    fn get_number(&self, key: HistoryKey) -> u64 {
        self.0.range(..=key).next_back().map_or(0, |(_, number)| *number)
    }

    pub fn is_deleted(&self, record: &Record) -> bool {
        self.get_number(record.key) > record.number
    }

    /// Iterates over disjoint deletions with the same effect, in key order.
    pub fn iter_deletions(&self) -> impl Iterator<Item = Deletion> {
        (self.0.iter().zip(self.0.keys().skip(1)))
            .map(|((&start, &number), &end)| Deletion { range: start..end, number })
            .filter(|deletion| deletion.number > 0)
    }

    /// Removes the deleted ones from `records`, whose keys ascend. It searches only where they cross a bound of the map.
    pub fn remove_deleted_records(&self, records: &mut Vec<Record>) {
        let (mut number, mut next_bound) = (0, Some(HistoryKey::default()));
        records.retain(|record| {
            if next_bound.is_some_and(|bound| bound <= record.key) {
                number = self.get_number(record.key);
                next_bound = self.0.range(record.key.get_successor()..).next().map(|(bound, _)| *bound);
            }
            number <= record.number
        });
    }

    /// Returns ranges that cover the deleted keys, no two of which share a stream.
    pub fn list_spans(&self) -> Vec<Range<HistoryKey>> {
        let mut spans: Vec<Range<HistoryKey>> = Vec::new();
        for Deletion { range: Range { start, end }, .. } in self.iter_deletions() {
            match spans.last_mut() {
                Some(span) if span.end.get_stream() == start.get_stream() => span.end = end,
                _ => spans.push(start..end),
            }
        }
        spans
    }
}
