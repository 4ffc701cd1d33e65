//! The keys of a database in the state store: `shard (4 bytes) | database (8) | section (1) | suffix`.
//!
//! Integers are big-endian. A database has no state outside its 12-byte prefix.

use std::cell::Cell;
use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_proto::{DatabaseId, Key, KeyRange, ShardId};
use kuroshio_storage::{
    Direction, LiveScan, ReadError, ReadMode, RecordSummary, ScanEnd, StorageError, StoreSnapshot, Table,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::feed_record::FeedRecordReader;
use super::purge::{PurgeId, PurgeSet};
use super::request_record::decode_commit_time_ms;
use super::row::Row;

pub const KEY_PREFIX_BYTES: usize = 13;
/// The rows that a scan of a purge's index requests from partitions at once.
const INDEXED_READ_AHEAD_COUNT: usize = 64;

/// A store key, or the suffix of one.
pub type StoreKey = SmallVec<[u8; 96]>;

/// A kind of record. The discriminant is the section byte of its keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Section {
    /// No suffix.
    Descriptor,
    /// Suffix: the tenant's key.
    Rows,
    /// Suffix: the last sequence number of the batch.
    Feed,
    /// Suffix: the start of the ids' time bucket, then the first sequence number of the batch.
    TimedRequests,
    /// Suffix: the request id.
    PermanentRequests,
    /// Suffix: the deadline, then the tenant's key. There is exactly one record per row with a deadline.
    Deadlines,
    /// Suffix: the number of a batch, then whether it is a deletion. The value is the batch's writes.
    MoveLog,
    /// Only in entries: removes the feed records from the suffix to the suffix in the value.
    FeedTrim,
    /// The same for the records of UUIDv7s.
    RequestTrim,
    /// Only in entries: removes a record of `Deadlines` without repeating its key. Suffix: the deadline, then the index of
    /// the key among the row writes of the preceding feed record.
    DeadlineRemoval,
    /// No suffix. Only in [`DatabaseId::TOKEN_FENCES`].
    TokenFences,
    /// Suffix: the [`PurgeId`], then the key of a row that was written into a remaining range of that purge. The value begins
    /// like a row, and has its deadline. A record may outlive its row.
    PurgeIndex,
    /// `Rows` in the [alternate slot](super::buffers).
    AlternateRows,
    /// The same for `PurgeIndex`.
    AlternatePurgeIndex,
    /// No suffix. The value is the [`PartitionMap`](kuroshio_proto::PartitionMap).
    PartitionMap,
    /// The same as `AlternateRows` for `PermanentRequests`.
    AlternatePermanentRequests,
    /// The same for `Deadlines`.
    AlternateDeadlines,
    /// Only in entries: directs the later writes of the partitioned sections to a buffer. Suffix: its slot.
    BufferSlot,
}

impl Section {
    /// The sections that a large database keeps in buffers and partitions, in key order.
    pub const PARTITIONED: [Self; 4] =
        [Self::Rows, Self::PermanentRequests, Self::Deadlines, Self::PurgeIndex];
    /// The sections that the deletion of a database empties. The records of UUIDv7s remain until they are
    /// trimmed, so that a late retry is not executed in a database that is created again.
    pub const CLEARED_BY_DELETION: [Self; 10] = [
        Self::Rows,
        Self::Feed,
        Self::PermanentRequests,
        Self::Deadlines,
        Self::PurgeIndex,
        Self::AlternateRows,
        Self::AlternatePurgeIndex,
        Self::PartitionMap,
        Self::AlternatePermanentRequests,
        Self::AlternateDeadlines,
    ];
    /// The sections that a move copies, in key order.
    pub const COPIED_BY_MOVE: [Self; 11] = [
        Self::Rows,
        Self::Feed,
        Self::TimedRequests,
        Self::PermanentRequests,
        Self::Deadlines,
        Self::PurgeIndex,
        Self::AlternateRows,
        Self::AlternatePurgeIndex,
        Self::PartitionMap,
        Self::AlternatePermanentRequests,
        Self::AlternateDeadlines,
    ];

    /// Returns the key of the base, in a partition, of the record of this partitioned section at `suffix`.
    pub fn build_base_key(self, suffix: &[u8]) -> Key {
        Key([&[self as u8], suffix].concat().into())
    }

    pub fn get_table(self) -> Table {
        match self {
            Self::Descriptor => Table::Metadata,
            Self::Rows
            | Self::PurgeIndex
            | Self::AlternateRows
            | Self::AlternatePurgeIndex
            | Self::PartitionMap => Table::Data,
            Self::Feed | Self::TimedRequests | Self::MoveLog | Self::FeedTrim | Self::RequestTrim => {
                Table::History
            }
            Self::PermanentRequests
            | Self::TokenFences
            | Self::Deadlines
            | Self::DeadlineRemoval
            | Self::AlternatePermanentRequests
            | Self::AlternateDeadlines
            | Self::BufferSlot => Table::Requests,
        }
    }
}

/// Returns the commit time of a record of the history, or 0 if it has none. It is the store's `TimeDecoder`.
pub fn decode_history_time_ms(key: &[u8], value: &[u8]) -> u64 {
    let has_section = |section: Section| key.get(KEY_PREFIX_BYTES - 1) == Some(&(section as u8));
    if has_section(Section::Feed) {
        FeedRecordReader::new(value).map_or(0, |reader| reader.time_ms)
    } else if has_section(Section::TimedRequests) {
        decode_commit_time_ms(value).unwrap_or(0)
    } else {
        0
    }
}

/// The location of one database's records.
#[derive(Debug, Clone, Copy)]
pub struct KeySpace {
    pub shard: ShardId,
    pub database: DatabaseId,
}

impl KeySpace {
    pub fn build_key(self, section: Section, suffix: &[u8]) -> StoreKey {
        let mut key = StoreKey::with_capacity(KEY_PREFIX_BYTES + suffix.len());
        key.extend_from_slice(&self.shard.0.to_be_bytes());
        key.extend_from_slice(&self.database.0.to_be_bytes());
        key.push(section as u8);
        key.extend_from_slice(suffix);
        key
    }

    /// Returns the exclusive upper bound of the keys of `section`.
    pub fn build_end_key(self, section: Section) -> StoreKey {
        let mut key = self.build_key(section, &[]);
        key[KEY_PREFIX_BYTES - 1] += 1;
        key
    }
}

/// Returns the suffix that consists of `number` and `tail`.
pub fn join_suffix(number: u64, tail: &[u8]) -> StoreKey {
    let mut suffix = StoreKey::from_slice(&number.to_be_bytes());
    suffix.extend_from_slice(tail);
    suffix
}

/// Reverses [`join_suffix`].
pub fn split_suffix(suffix: &[u8]) -> Result<(u64, &[u8]), StorageError> {
    match suffix.split_first_chunk() {
        Some((number, tail)) => Ok((u64::from_be_bytes(*number), tail)),
        None => Err(StorageError::Corruption(format!(
            "key suffix has {} bytes, expected at least 8",
            suffix.len()
        ))),
    }
}

/// The result of visiting one record.
pub type Visit = Result<ControlFlow<()>, ReadError>;

/// The time and the purges by which the scans of one task judge rows, and the expired rows that they may pass together.
pub struct ScanAllowance<'a> {
    time_ms: u64,
    /// Those of the snapshot's state, or of a later one whose further writes the caller adds.
    purges: &'a PurgeSet,
    slice_count: usize,
    passed_row_count: Cell<usize>,
}

impl<'a> ScanAllowance<'a> {
    pub fn new(time_ms: u64, purges: &'a PurgeSet, slice_count: usize) -> Self {
        Self { time_ms, purges, slice_count, passed_row_count: Cell::new(0) }
    }
}

/// Reads the records of one database from one snapshot.
#[derive(Clone, Copy)]
pub struct StoreView<'a> {
    pub snapshot: &'a dyn StoreSnapshot,
    pub key_space: KeySpace,
    pub mode: ReadMode,
}

impl StoreView<'_> {
    pub fn get_record(self, section: Section, suffix: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.snapshot.get_value(section.get_table(), &self.key_space.build_key(section, suffix), self.mode)
    }

    /// Makes the snapshot request from the partitions all records at `suffixes` that it lacks.
    pub fn request_records<'k>(
        self,
        section: Section,
        suffixes: impl IntoIterator<Item = &'k [u8]>,
    ) -> Result<(), ReadError> {
        suffixes.into_iter().try_for_each(|suffix| ignore_missing_base(self.get_record(section, suffix)))
    }

    /// Visits the suffix and value of the records from `start` to `end`, or to the end of the section.
    pub fn scan_section(
        self,
        section: Section,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
        mut visitor: impl FnMut(&[u8], &[u8]) -> Visit,
    ) -> Result<(), ReadError> {
        let start = self.key_space.build_key(section, start);
        let end = match end {
            Some(end) => self.key_space.build_key(section, end),
            None => self.key_space.build_end_key(section),
        };
        self.scan_keys(section, &start, &end, direction, |key, value| {
            visitor(&key[KEY_PREFIX_BYTES..], value)
        })
    }

    /// Visits the suffix, the commit time and the size of the records of a history `section` from `start`. It reads no value.
    pub fn scan_summaries(
        self,
        section: Section,
        start: &[u8],
        mut visitor: impl FnMut(&[u8], RecordSummary) -> Visit,
    ) -> Result<(), ReadError> {
        let (start, end) = (self.key_space.build_key(section, start), self.key_space.build_end_key(section));
        let mut result = Ok(());
        self.snapshot.scan_summaries(
            &start,
            &end,
            self.mode,
            decode_history_time_ms,
            &mut |key, summary| break_at_error(visitor(&key[KEY_PREFIX_BYTES..], summary), &mut result),
        )?;
        result
    }

    /// Visits the keys and records of the live rows of `range`. If `allowance` ends first, it returns the bound of
    /// the scanned part.
    pub fn scan_live_rows(
        self,
        range: &KeyRange,
        direction: Direction,
        allowance: &ScanAllowance<'_>,
        mut visitor: impl FnMut(&[u8], &[u8]) -> Visit,
    ) -> Result<Option<Key>, ReadError> {
        if allowance.purges.is_empty() {
            return self.scan_live_part(range, None, direction, allowance, &mut visitor);
        }
        let mut parts = allowance.purges.split_range(range);
        if direction == Direction::Reverse {
            parts.reverse();
        }
        let mut has_broken = false;
        for (part, purge) in parts {
            let end = self.scan_live_part(&part, purge, direction, allowance, &mut |key, record| {
                visitor(key, record).inspect(|flow| has_broken = flow.is_break())
            })?;
            if has_broken || end.is_some() {
                return Ok(end);
            }
        }
        Ok(None)
    }

    /// Like [`Self::scan_live_rows`], for a `range` that lies within `purge`, or within none.
    fn scan_live_part(
        self,
        range: &KeyRange,
        purge: Option<PurgeId>,
        direction: Direction,
        allowance: &ScanAllowance<'_>,
        visitor: &mut impl FnMut(&[u8], &[u8]) -> Visit,
    ) -> Result<Option<Key>, ReadError> {
        let build_key = |key: &[u8]| match purge {
            Some(id) => self.key_space.build_key(Section::PurgeIndex, &id.build_index_suffix(key)),
            None => self.key_space.build_key(Section::Rows, key),
        };
        let scan = LiveScan {
            start: &build_key(&range.start),
            end: &build_key(&range.end),
            direction,
            mode: self.mode,
            time_ms: allowance.time_ms,
            get_deadline_ms: Row::decode_deadline_ms,
            slice_count: allowance.slice_count,
            passed_row_count: &allowance.passed_row_count,
        };
        let (prefix_bytes, mut result) = (scan.start.len() - range.start.len(), Ok(()));
        let mut requested_count = 0;
        let end = self.snapshot.scan_live_rows(scan, &mut |key, record| {
            let key = &key[prefix_bytes..];
            let visit = match purge.map(|_| self.get_record(Section::Rows, key)) {
                None => visitor(key, record),
                // The next rows are requested in the same round.
                Some(row) if result.is_err() || row == Err(ReadError::NeedsBase) => {
                    (result, requested_count) = (Err(ReadError::NeedsBase), requested_count + 1);
                    Ok(if requested_count < INDEXED_READ_AHEAD_COUNT {
                        ControlFlow::Continue(())
                    } else {
                        ControlFlow::Break(())
                    })
                }
                Some(Ok(row)) => row.map_or(Ok(ControlFlow::Continue(())), |record| visitor(key, &record)),
                Some(Err(error)) => Err(error),
            };
            break_at_error(visit, &mut result)
        })?;
        result.map(|()| match end {
            ScanEnd::Finished => None,
            ScanEnd::Interrupted(key) => Some(Key::copy_from_slice(&key[prefix_bytes..])),
        })
    }

    /// Visits the descriptors of this database and of the shard's later ones.
    pub fn scan_descriptors(
        self,
        mut visitor: impl FnMut(DatabaseId, &[u8]) -> Visit,
    ) -> Result<(), ReadError> {
        let section = Section::Descriptor;
        let start = self.key_space.build_key(section, &[]);
        let end = KeySpace { database: DatabaseId(u64::MAX), ..self.key_space }.build_end_key(section);
        self.scan_keys(section, &start, &end, Direction::Forward, |key, value| {
            visitor(DatabaseId(split_suffix(&key[size_of::<u32>()..])?.0), value)
        })
    }

    fn scan_keys(
        self,
        section: Section,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        mut visitor: impl FnMut(&[u8], &[u8]) -> Visit,
    ) -> Result<(), ReadError> {
        let mut result = Ok(());
        self.snapshot.scan_range(
            section.get_table(),
            start,
            end,
            direction,
            self.mode,
            &mut |key, value| break_at_error(visitor(key, value), &mut result),
        )?;
        result
    }
}

/// Discards the result of a read whose only purpose is to make its snapshot request records.
pub fn ignore_missing_base<T>(result: Result<T, ReadError>) -> Result<(), ReadError> {
    match result {
        Ok(_) | Err(ReadError::NeedsBase) => Ok(()),
        Err(error) => Err(error),
    }
}

fn break_at_error(visit: Visit, result: &mut Result<(), ReadError>) -> ControlFlow<()> {
    visit.unwrap_or_else(|error| {
        *result = Err(error);
        ControlFlow::Break(())
    })
}

/// Converts the error of a read in `ReadMode::Blocking`.
pub fn convert_blocking_error(error: ReadError) -> StorageError {
    match error {
        ReadError::Storage(error) => error,
        error => StorageError::Io(format!("a blocking read failed: {error}")),
    }
}
