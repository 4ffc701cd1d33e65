//! Returns the space of deleted ranges to the file system.
//!
//! RocksDB compacts only as new writes arrive, so a deleted database or replica would stay on an idle disk for
//! ever. Once the deleted ranges of a table make up a tenth of it, their span is compacted. That rewrites at most
//! ten bytes for each one that it frees.
//!
//! Trimmed records count too, unless the table receives enough writes to replace them soon. A busy database trims as
//! fast as it writes, and RocksDB's own compactions then free that space at a fraction of the cost.

use kuroshio_storage::{StorageError, Table, TrimmedRange};
use rocksdb::{BottommostLevelCompaction, CompactOptions, Range};

use crate::RocksStore;
use crate::store::get_family;

const MIN_RECLAIMED_BYTES: u64 = 1 << 20;
const MAX_REWRITE_RATIO: u64 = 10;
/// Trimmed records are left to RocksDB if the writes of this many intervals between calls equal their size.
const REPLACEMENT_INTERVAL_COUNT: u64 = 1200;

/// The obsolete data in the files of one table.
#[derive(Default)]
pub(crate) struct TableGarbage {
    /// The smallest range that covers it.
    span: Option<(Vec<u8>, Vec<u8>)>,
    deleted_bytes: u64,
    trimmed_bytes: u64,
    /// Whether the previous call of `reclaim_deleted_ranges` found it large enough.
    is_due: bool,
    /// The size of the table at the previous call.
    file_bytes: u64,
    /// The ranges that were trimmed since the previous call, and the size of the writes since then.
    unmeasured_ranges: Vec<TrimmedRange>,
    written_bytes: u64,
}

impl TableGarbage {
    fn extend_span(&mut self, start: &[u8], end: &[u8]) {
        let (old_start, old_end) = self.span.as_ref().map_or((start, end), |(start, end)| (start, end));
        self.span = Some((start.min(old_start).into(), end.max(old_end).into()));
    }

    /// Ends an interval after which the table has `file_bytes`, and returns the span if it should be compacted now.
    fn take_due_span(&mut self, file_bytes: u64) -> Option<(Vec<u8>, Vec<u8>)> {
        let replaced_bytes =
            std::mem::take(&mut self.written_bytes).saturating_mul(REPLACEMENT_INTERVAL_COUNT);
        let counts_trimmed = self.trimmed_bytes >= replaced_bytes.min(file_bytes / 4 * 3);
        let reclaimable_bytes = self.deleted_bytes + if counts_trimmed { self.trimmed_bytes } else { 0 };
        let is_due = reclaimable_bytes >= MIN_RECLAIMED_BYTES.max(file_bytes / MAX_REWRITE_RATIO);
        if !std::mem::replace(&mut self.is_due, is_due) {
            return None;
        }
        (self.deleted_bytes, self.trimmed_bytes, self.is_due, self.file_bytes) = (0, 0, false, 0);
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

    /// Accounts for one write batch, which wrote `written_bytes` to each table.
    pub(crate) fn record_writes(
        &self,
        written_bytes: [u64; Table::ALL.len()],
        trimmed_ranges: &[TrimmedRange],
    ) {
        let mut tables = self.garbage.lock();
        tables
            .iter_mut()
            .zip(written_bytes)
            .for_each(|(garbage, size_bytes)| garbage.written_bytes += size_bytes);
        for range in trimmed_ranges {
            tables[range.table as usize].unmeasured_ranges.push(range.clone());
        }
    }

    /// Updates the `trimmed_bytes` of `table`, which has `file_bytes` now.
    fn measure_trimmed_ranges(&self, table: Table, file_bytes: u64) {
        let ranges = {
            let garbage = &mut self.garbage.lock()[table as usize];
            let compacted_bytes =
                std::mem::replace(&mut garbage.file_bytes, file_bytes).saturating_sub(file_bytes);
            garbage.trimmed_bytes = garbage.trimmed_bytes.saturating_sub(compacted_bytes);
            std::mem::take(&mut garbage.unmeasured_ranges)
        };
        for TrimmedRange { start, end, .. } in ranges {
            let trimmed_bytes = self.estimate_table_bytes(table, &start, &end);
            let garbage = &mut self.garbage.lock()[table as usize];
            garbage.extend_span(&start, &end);
            garbage.trimmed_bytes += trimmed_bytes;
        }
    }

    /// Compacts the deleted and trimmed ranges that were already worth it at the previous call. Call it every few
    /// seconds: the delay lets the snapshots end that still see them. It blocks.
    pub fn reclaim_deleted_ranges(&self) -> Result<(), StorageError> {
        let file_bytes = self.get_statistics()?.table_file_bytes;
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        for table in Table::ALL {
            self.measure_trimmed_ranges(table, file_bytes[table as usize]);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trimmed_records_are_compacted_unless_new_writes_replace_them() {
        for (trimmed_mib, written_mib, expected) in
            [(50, 0, false), (200, 0, true), (200, 1, false), (800, 1, true)]
        {
            let mut garbage = TableGarbage { trimmed_bytes: trimmed_mib << 20, ..TableGarbage::default() };
            garbage.extend_span(b"a", b"b");
            let results = [(); 3].map(|()| {
                garbage.written_bytes = written_mib << 20;
                garbage.take_due_span(1000 << 20).is_some()
            });
            assert_eq!(
                results,
                [false, expected, false],
                "trimmed_mib {trimmed_mib}, written_mib {written_mib}"
            );
        }
    }
}
