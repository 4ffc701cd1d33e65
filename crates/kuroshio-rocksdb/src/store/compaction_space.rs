//! Pauses the automatic compactions that could fill the disk. RocksDB itself tests the free space only after a failed write.

use kuroshio_storage::{StorageError, Table};

use super::format_version::MIGRATED_TABLES;
use super::{RocksStore, get_family};
use crate::error::convert_error;

impl RocksStore {
    /// Enables the automatic compactions of the smallest tables whose outputs fit in `free_bytes` beside a flush, and disables
    /// the others. Those of an unfinished upgrade stay disabled. It blocks.
    pub fn limit_compactions(&self, free_bytes: u64) -> Result<(), StorageError> {
        let states = &mut *self.compaction_states.lock();
        let tables = Table::ALL.into_iter().map(|table| Ok((self.get_max_input_bytes(table)?, table)));
        let mut tables = tables.collect::<Result<Vec<_>, StorageError>>()?;
        tables.sort_by_key(|&(input_bytes, _)| input_bytes);
        let (mut required_bytes, is_upgrading) =
            (self.get_statistics()?.memtable_bytes, self.has_pending_upgrade()?);
        for (input_bytes, table) in tables {
            required_bytes += input_bytes;
            let is_enabled =
                required_bytes < free_bytes && !(is_upgrading && MIGRATED_TABLES.contains(&table));
            if states[table as usize] != is_enabled {
                let option = ("disable_auto_compactions", if is_enabled { "false" } else { "true" });
                self.database
                    .set_options_cf(get_family(&self.database, table), &[option])
                    .map_err(convert_error)?;
                states[table as usize] = is_enabled;
            }
        }
        Ok(())
    }
}
