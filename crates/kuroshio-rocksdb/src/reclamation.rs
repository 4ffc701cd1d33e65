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

/// The smallest range that covers the deleted ranges of one table.
pub(crate) struct DeletedSpan {
    start: Vec<u8>,
    end: Vec<u8>,
    deleted_bytes: u64,
    /// Whether the previous call of `reclaim_deleted_ranges` found it large enough.
    is_due: bool,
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
            let mut spans = self.deleted_spans.lock();
            let span = spans[table as usize].get_or_insert_with(|| DeletedSpan {
                start: start.into(),
                end: end.into(),
                deleted_bytes: 0,
                is_due: false,
            });
            (span.start, span.end) = (start.min(&span.start).into(), end.max(&span.end).into());
            span.deleted_bytes += deleted_bytes;
        }
    }

    /// Compacts the deleted ranges that were already worth it at the previous call. Call it every few seconds: the
    /// delay lets the snapshots end that still see them. It blocks.
    pub fn reclaim_deleted_ranges(&self) -> Result<(), StorageError> {
        let file_bytes = self.get_statistics()?.table_file_bytes;
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        for table in Table::ALL {
            let threshold_bytes = MIN_RECLAIMED_BYTES.max(file_bytes[table as usize] / MAX_REWRITE_RATIO);
            let span = self.deleted_spans.lock()[table as usize]
                .take_if(|span| std::mem::replace(&mut span.is_due, span.deleted_bytes >= threshold_bytes));
            if let Some(DeletedSpan { start, end, .. }) = span {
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
