//! Reads of the history: a merge of the tail's runs and the extents of the index.
//!
//! The snapshot of the base store decides which runs are visible, so history and rows always agree. It may already
//! have indexed some of those runs; applying them a second time changes nothing.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;

use super::extent::{Extent, Location, scan_extents};
use super::key::HistoryKey;
use super::manifest::{ManifestRecord, decode_record};
use super::operations::{DeletionMap, Record};
use super::segment::ValueReader;
use super::tail::{Run, Version};
use crate::{
    Direction, FileSystem, LiveScan, LookupStep, ReadError, ReadMode, RecordSummary, ScanEnd, ScanVisitor,
    StoreSnapshot, SummaryVisitor, Table, TimeDecoder,
};

pub(super) struct SegmentedSnapshot {
    pub base: Arc<dyn StoreSnapshot>,
    pub version: Arc<Version>,
    pub file_system: Arc<dyn FileSystem>,
}

/// What a scan passes to its caller.
enum Output<'a, 'b> {
    Values(&'a mut ScanVisitor<'b>),
    Summaries(&'a mut SummaryVisitor<'b>),
}

/// The unvisited records of a run or an extent.
enum Cursor<'a> {
    Run(&'a Run, &'a [Record]),
    /// An extent that the merge has not reached.
    EncodedExtent {
        location: Location,
        first_record: Record,
        deltas: Vec<u8>,
    },
    Extent {
        segment: u64,
        records: std::vec::IntoIter<Record>,
        reader: ValueReader,
    },
    Finished,
}

struct Merge<'a, 'b> {
    file_system: &'a dyn FileSystem,
    range: Range<HistoryKey>,
    mode: ReadMode,
    deletions: DeletionMap,
    cursors: Vec<Cursor<'a>>,
    /// The next key of each cursor, its precedence among equal keys, and its index.
    queue: BinaryHeap<(Reverse<HistoryKey>, Precedence, usize)>,
    previous_key: Option<HistoryKey>,
    output: Output<'a, 'b>,
}

/// Whether a record is in the tail, then the number of its operation or of its origin.
type Precedence = (bool, u64);

impl Merge<'_, '_> {
    fn add_extent(&mut self, Extent { location, first_record, deltas }: Extent<'_>) {
        self.queue.push((Reverse(first_record.key), (false, location.origin), self.cursors.len()));
        self.cursors.push(Cursor::EncodedExtent { location, first_record, deltas: deltas.to_vec() });
    }

    /// Visits the records before `limit`. Every extent that has one must have been added.
    fn visit_records(&mut self, limit: HistoryKey) -> Result<ControlFlow<()>, ReadError> {
        while let Some(&(Reverse(key), precedence, index)) = self.queue.peek()
            && key < limit
        {
            self.queue.pop();
            if self.advance_cursor(index)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
            let next = match &self.cursors[index] {
                Cursor::Run(_, [record, ..]) => Some((record.key, (true, record.number))),
                Cursor::Extent { records, .. } => {
                    records.as_slice().first().map(|record| (record.key, precedence))
                }
                _ => None,
            };
            match next {
                Some((key, precedence)) => self.queue.push((Reverse(key), precedence, index)),
                None => self.cursors[index] = Cursor::Finished,
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Decodes the cursor at `index`, or visits its next record unless that is overwritten or deleted.
    fn advance_cursor(&mut self, index: usize) -> Result<ControlFlow<()>, ReadError> {
        let mut is_current = |record: &Record| {
            self.previous_key.replace(record.key) != Some(record.key) && !self.deletions.is_deleted(record)
        };
        let mut flow = ControlFlow::Continue(());
        match &mut self.cursors[index] {
            Cursor::Run(run, records) => {
                let version_count = records.iter().take_while(|record| record.key == records[0].key).count();
                let record = &records[version_count - 1];
                if is_current(record) {
                    flow = self.output.visit_record(record, || Ok(run.get_value(record)))?;
                }
                *records = &records[version_count..];
            }
            Cursor::Extent { segment, records, reader } => {
                let unvisited = records.as_slice();
                if is_current(&unvisited[0]) {
                    flow = self.output.visit_record(&unvisited[0], || match self.mode {
                        ReadMode::CachedOnly => Err(ReadError::NotCached),
                        _ => Ok(reader.read_value(self.file_system, *segment, unvisited)?),
                    })?;
                }
                records.next();
            }
            &mut Cursor::EncodedExtent { location, first_record, ref deltas } => {
                let mut records = Extent { location, first_record, deltas }.decode_records()?;
                records.retain(|record| self.range.contains(&record.key));
                let (segment, records) = (location.segment, records.into_iter());
                self.cursors[index] = Cursor::Extent { segment, records, reader: ValueReader::default() };
            }
            Cursor::Finished => unreachable!("cursor {index} is queued although it is finished"),
        }
        Ok(flow)
    }
}

impl Output<'_, '_> {
    fn visit_record<'v>(
        &mut self,
        record: &Record,
        read_value: impl FnOnce() -> Result<&'v [u8], ReadError>,
    ) -> Result<ControlFlow<()>, ReadError> {
        let key = &record.key.to_padded_bytes()[..record.key.size_bytes.into()];
        Ok(match self {
            Self::Values(visitor) => visitor(key, read_value()?),
            Self::Summaries(visitor) => visitor(
                key,
                RecordSummary { time_ms: record.time_ms, value_bytes: record.value_bytes as usize },
            ),
        })
    }
}

impl SegmentedSnapshot {
    fn scan_history(
        &self,
        start: &[u8],
        end: &[u8],
        mode: ReadMode,
        output: Output<'_, '_>,
    ) -> Result<(), ReadError> {
        let range = HistoryKey::from_bytes(start)..HistoryKey::from_bytes(end);
        if range.is_empty() {
            return Ok(());
        }
        let (mut deletions, mut cursors, mut queue) = (Vec::new(), Vec::new(), BinaryHeap::new());
        for (&shard, runs) in self.version.runs.range(range.start.shard..=range.end.shard) {
            let key = ManifestRecord::WrittenNumber.build_key(shard.into());
            let written_number: u64 = decode_record(self.base.get_value(Table::Replica, &key, mode)?)?;
            for run in runs.iter().take_while(|run| run.operations.last_number <= written_number) {
                let (records, run_deletions) = run.find_operations(&range);
                deletions.extend(run_deletions);
                if let Some(first) = records.first().filter(|record| record.key < range.end) {
                    queue.push((Reverse(first.key), (true, first.number), cursors.len()));
                    cursors.push(Cursor::Run(run, records));
                }
            }
        }
        let (file_system, deletions) = (&*self.file_system, DeletionMap::new(deletions));
        let mut merge = Merge {
            file_system,
            range: range.clone(),
            mode,
            deletions,
            cursors,
            queue,
            previous_key: None,
            output,
        };
        let flow = scan_extents(&*self.base, &range, mode, |extent| {
            let window_start = extent.first_record.key.get_window_start();
            merge.add_extent(extent);
            merge.visit_records(window_start)
        })?;
        if flow.is_continue() {
            let _ = merge.visit_records(range.end)?;
        }
        Ok(())
    }
}

impl StoreSnapshot for SegmentedSnapshot {
    fn get_value(&self, table: Table, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        if table != Table::History {
            return self.base.get_value(table, key, mode);
        }
        let mut found_value = None;
        self.scan_range(table, key, &[key, &[0]].concat(), Direction::Forward, mode, &mut |_, value| {
            found_value = Some(Bytes::copy_from_slice(value));
            ControlFlow::Break(())
        })?;
        Ok(found_value)
    }

    fn advance_lookup(&self, key: &[u8], step: LookupStep) -> Result<Option<Bytes>, ReadError> {
        self.base.advance_lookup(key, step)
    }

    fn scan_range(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        mode: ReadMode,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(), ReadError> {
        if table != Table::History {
            return self.base.scan_range(table, start, end, direction, mode, visitor);
        }
        assert_eq!(direction, Direction::Forward, "the history is scanned only forward");
        self.scan_history(start, end, mode, Output::Values(visitor))
    }

    fn scan_summaries(
        &self,
        start: &[u8],
        end: &[u8],
        mode: ReadMode,
        _: TimeDecoder,
        visitor: &mut SummaryVisitor<'_>,
    ) -> Result<(), ReadError> {
        self.scan_history(start, end, mode, Output::Summaries(visitor))
    }

    fn scan_live_rows(
        &self,
        scan: LiveScan<'_>,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<ScanEnd, ReadError> {
        self.base.scan_live_rows(scan, visitor)
    }
}
