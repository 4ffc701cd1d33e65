//! The entries of the index, which the base store holds in its [`Table::History`].
//!
//! An extent describes records of one window whose values are adjacent in one segment. Extents of different segments
//! overlap if request ids arrive out of order, but never beyond their window, so a lookup reads one window of the index.
//!
//! ```text
//! key:    reserved shard id (4 bytes) | padded last key (30) | the segment that first held the records (8)
//! value:  the segment that holds them | offset | per record: key, time and size, about 6 bytes
//! ```

use std::ops::{ControlFlow, Range};

use kuroshio_proto::codec;

use super::key::HistoryKey;
use super::operations::{Record, read_value};
use crate::{Direction, ReadError, ReadMode, StorageError, StoreSnapshot, Table, WriteBatch};

/// The prefix of every key that the history keeps in the base store. No shard has this id.
pub(super) const RESERVED_PREFIX: [u8; 4] = u32::MAX.to_be_bytes();
const MAX_RECORD_COUNT: usize = 256;
/// Passing this many extents costs about as much as a seek, which reads a block of every sorted run.
const SEEK_EXTENT_COUNT: usize = 128;

/// Returns the bound of the index that corresponds to the bound `key`.
pub(super) fn build_index_bound(key: HistoryKey) -> Vec<u8> {
    [&RESERVED_PREFIX[..], &key.to_padded_bytes()].concat()
}

/// The segments of some records.
#[derive(Debug, Clone, Copy)]
pub(super) struct Location {
    /// The segment that first held them. Of two records with the same key, that of the higher one is current.
    pub origin: u64,
    pub segment: u64,
}

impl Location {
    /// Returns the key of the extent that ends with `records`.
    pub fn build_index_key(self, records: &[Record]) -> Vec<u8> {
        let last_key = records[records.len() - 1].key;
        [&RESERVED_PREFIX[..], &last_key.to_padded_bytes(), &self.origin.to_be_bytes()].concat()
    }

    /// Adds the extents of `records`, whose keys ascend.
    pub fn put_extents(self, records: &[Record], batch: &mut WriteBatch) {
        let share_extent = |first: &Record, second: &Record| {
            first.get_end_offset() == second.offset
                && first.key.get_window_start() == second.key.get_window_start()
                && first.key.size_bytes == second.key.size_bytes
        };
        let mut value = Vec::new();
        for records in records.chunk_by(share_extent).flat_map(|records| records.chunks(MAX_RECORD_COUNT)) {
            value.clear();
            codec::encode_into(&(self.segment, records[0].offset), &mut value);
            let mut previous = &Record { key: records[records.len() - 1].key, ..Record::default() };
            for record in records {
                record.encode_delta(previous, &mut value);
                previous = record;
            }
            batch.put_key(Table::History, &self.build_index_key(records), &value);
        }
    }
}

/// An entry of the index, of which only the first record is decoded.
pub(super) struct Extent<'a> {
    pub location: Location,
    pub first_record: Record,
    /// The encoding of the other records.
    pub deltas: &'a [u8],
}

impl<'a> Extent<'a> {
    pub fn decode_entry(key: &[u8], mut value: &'a [u8]) -> Result<Self, StorageError> {
        let (last_key, origin) = (key[RESERVED_PREFIX.len()..].split_first_chunk())
            .and_then(|(last_key, origin)| Some((last_key, u64::from_be_bytes(origin.try_into().ok()?))))
            .ok_or_else(|| {
                StorageError::UnsupportedFormat(format!("the history index has the key {key:02x?}"))
            })?;
        let (segment, offset) = read_value(&mut value)?;
        let mut first_record =
            Record { key: HistoryKey::from_padded_bytes(last_key), offset, ..Record::default() };
        first_record.apply_delta(&mut value)?;
        Ok(Self { location: Location { origin, segment }, first_record, deltas: value })
    }

    pub fn decode_records(&self) -> Result<Vec<Record>, StorageError> {
        let (mut record, mut input) = (self.first_record, self.deltas);
        let mut records = Vec::with_capacity(1 + input.len() / 4);
        records.push(record);
        while !input.is_empty() {
            record.offset = record.get_end_offset();
            record.apply_delta(&mut input)?;
            records.push(record);
        }
        Ok(records)
    }
}

/// Visits the extents that overlap `range` in the order of their last keys, and returns whether `visitor` broke.
pub(super) fn scan_extents(
    base: &dyn StoreSnapshot,
    range: &Range<HistoryKey>,
    mode: ReadMode,
    mut visitor: impl FnMut(Extent<'_>) -> Result<ControlFlow<()>, ReadError>,
) -> Result<ControlFlow<()>, ReadError> {
    let (start, end) = (build_index_bound(range.start), build_index_bound(range.end.get_window_end()));
    let mut result = Ok(ControlFlow::Continue(()));
    base.scan_range(Table::History, &start, &end, Direction::Forward, mode, &mut |key, value| {
        match Extent::decode_entry(key, value) {
            Ok(extent) if extent.first_record.key >= range.end => {}
            Ok(extent) => result = visitor(extent),
            Err(error) => result = Err(error.into()),
        }
        *result.as_ref().unwrap_or(&ControlFlow::Break(()))
    })?;
    result
}

/// Visits, once each, the extents that overlap `ranges`, and some of their neighbors. `ranges` ascend and are disjoint.
pub(super) fn scan_extents_of_ranges(
    base: &dyn StoreSnapshot,
    mut ranges: &[Range<HistoryKey>],
    mut visitor: impl FnMut(Extent<'_>) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    while let (Some(first), Some(last)) = (ranges.first(), ranges.last()) {
        let mut passed_count = 0;
        let flow = scan_extents(base, &(first.start..last.end), ReadMode::Bulk, |extent| {
            let key = extent.first_record.key;
            while ranges.first().is_some_and(|range| range.end <= key.get_window_start()) {
                (ranges, passed_count) = (&ranges[1..], 0);
            }
            match ranges.first() {
                // The window of a small database holds its whole feed, of which a trim covers only the start.
                Some(range) if range.start < key.get_window_end() => {
                    let next_range = ranges.iter().find(|range| key < range.end);
                    if next_range.is_some_and(|range| range.start < key.get_window_end()) {
                        visitor(extent)?;
                    }
                }
                Some(_) if passed_count < SEEK_EXTENT_COUNT => passed_count += 1,
                _ => return Ok(ControlFlow::Break(())),
            }
            Ok(ControlFlow::Continue(()))
        });
        if flow.map_err(ReadError::into_storage_error)?.is_continue() {
            break;
        }
    }
    Ok(())
}
