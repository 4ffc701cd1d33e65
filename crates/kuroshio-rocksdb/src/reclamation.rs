//! Returns the space of deleted ranges to the file system.
//!
//! RocksDB compacts only as new writes arrive, so a deleted database or replica would stay on an idle disk for
//! ever. Once the deleted ranges of a table make up a tenth of it, their span is compacted. That rewrites at most
//! ten bytes for each one that it frees.

use kuroshio_storage::{StorageError, Table};
use rocksdb::{BottommostLevelCompaction, CompactOptions, Range};

use crate::RocksStore;
use crate::store::get_family;

const MIN_RECLAIMED_BYTES: u64 = 1 << 20;
const MAX_REWRITE_RATIO: u64 = 10;

/// The obsolete data in the files of one table.
#[derive(Default)]
pub(crate) struct TableGarbage {
    /// The smallest range that covers it.
    span: Option<(Vec<u8>, Vec<u8>)>,
    deleted_bytes: u64,
    /// Whether the previous call of `reclaim_deleted_ranges` found it large enough.
    is_due: bool,
}

impl TableGarbage {
    fn extend_span(&mut self, start: &[u8], end: &[u8]) {
        let (old_start, old_end) = self.span.as_ref().map_or((start, end), |(start, end)| (start, end));
        self.span = Some((start.min(old_start).into(), end.max(old_end).into()));
    }

    /// Ends an interval after which the table has `file_bytes`, and returns the span if it should be compacted now.
    fn take_due_span(&mut self, file_bytes: u64) -> Option<(Vec<u8>, Vec<u8>)> {
        let is_due = self.deleted_bytes >= MIN_RECLAIMED_BYTES.max(file_bytes / MAX_REWRITE_RATIO);
        if !std::mem::replace(&mut self.is_due, is_due) {
            return None;
        }
        (self.deleted_bytes, self.is_due) = (0, false);
        self.span.take()
    }
}

impl RocksStore {
    fn estimate_table_bytes(&self, table: Table, start: &[u8], end: &[u8]) -> u64 {
        let family = get_family(&self.database, table);
        self.database.get_approximate_sizes_cf(family, &[Range::new(start, end)]).into_iter().sum()
    }

    /// Estimates the size of the files that hold the keys in `start..end`, over all tables.
    pub fn estimate_range_bytes(&self, start: &[u8], end: &[u8]) -> u64 {
        Table::ALL.into_iter().map(|table| self.estimate_table_bytes(table, start, end)).sum()
    }

    pub(crate) fn record_deleted_range(&self, table: Table, start: &[u8], end: &[u8]) {
        let deleted_bytes = self.estimate_table_bytes(table, start, end);
        if deleted_bytes > 0 {
            let garbage = &mut self.garbage.lock()[table as usize];
            garbage.extend_span(start, end);
            garbage.deleted_bytes += deleted_bytes;
        }
    }

    /// Compacts the deleted ranges that were already worth it at the previous call. Call it every few
    /// seconds: the delay lets the snapshots end that still see them. It blocks.
    pub fn reclaim_deleted_ranges(&self) -> Result<(), StorageError> {
        let file_bytes = self.get_statistics()?.table_file_bytes;
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        for table in Table::ALL {
            let span = self.garbage.lock()[table as usize].take_due_span(file_bytes[table as usize]);
            if let Some((start, end)) = span {
                self.database.compact_range_cf_opt(
                    get_family(&self.database, table),
                    Some(start),
                    Some(end),
                    &options,
                );
            }
        }
        Ok(())
    }
}
