//! Chooses the layout of the Bloom filters of new files of rows.
//!
//! A lookup tests the filter of every file of level 0. A whole filter is pinned in the cache, so that costs one memory
//! access. A partitioned one needs a binary search and a cache lookup first, but only its used parts take memory. So filters
//! are whole while those of all rows fit in a share of the cache. `journal/decisions/cold-writes.md` has the measurements.

use kuroshio_storage::{StorageError, Table};

use super::{RocksStore, get_family};
use crate::error::convert_error;
use crate::options::{FILTER_BITS_PER_KEY, get_family_name};

/// Memtables take up to half of the cache.
const MAX_PINNED_PERCENT: u64 = 25;

pub(super) struct FilterLayout {
    max_entry_count: u64,
    is_partitioned: bool,
}

impl FilterLayout {
    /// Returns the layout with which a store opens.
    pub fn new(memory_bytes: usize) -> Self {
        let max_pinned_bytes = memory_bytes as u64 * MAX_PINNED_PERCENT / 100;
        Self { max_entry_count: max_pinned_bytes * 8 / FILTER_BITS_PER_KEY, is_partitioned: true }
    }
}

impl RocksStore {
    /// Adapts the filters of new files to the number of rows. Call it every few seconds. It blocks.
    pub fn update_filter_layout(&self) -> Result<(), StorageError> {
        let mut layout = self.filter_layout.lock();
        let files = self.database.live_files().map_err(convert_error)?;
        let files = files.iter().filter(|file| file.column_family_name == get_family_name(Table::Data));
        let is_partitioned = files.map(|file| file.num_entries).sum::<u64>() > layout.max_entry_count;
        // A change writes a file of options.
        if layout.is_partitioned != is_partitioned && !self.budget.is_full() {
            let settings = format!("{{partition_filters={is_partitioned}}}");
            self.database
                .set_options_cf(
                    get_family(&self.database, Table::Data),
                    &[("block_based_table_factory", &settings)],
                )
                .map_err(convert_error)?;
            layout.is_partitioned = is_partitioned;
        }
        Ok(())
    }
}
