//! The format version of the store, and the upgrade from the previous one.

use kuroshio_storage::{StorageError, Table};

use super::{RocksStore, build_write_options, get_family};
use crate::error::convert_error;

/// The key, in the default column family, of the version of the layout of all tables.
const FORMAT_VERSION_KEY: &str = "format_version";
const FORMAT_VERSION: &str = "2";
/// The version whose tables held the history itself. Opening upgrades it, so that its programs then refuse the store.
const UNSEGMENTED_VERSION: &str = "1";
/// This key of the default column family exists from an upgrade until the migrated records have left the table files.
const PENDING_COMPACTION_KEY: &str = "pending_upgrade_compaction";

impl RocksStore {
    /// Verifies the format version, or durably records it in a new or an upgraded store.
    pub(super) fn check_format_version(&self) -> Result<(), StorageError> {
        let mut batch = rocksdb::WriteBatch::default();
        match self.database.get(FORMAT_VERSION_KEY).map_err(convert_error)? {
            None => {}
            Some(version) if version == FORMAT_VERSION.as_bytes() => return Ok(()),
            Some(version) if version == UNSEGMENTED_VERSION.as_bytes() => {
                batch.put(PENDING_COMPACTION_KEY, [])
            }
            Some(version) => {
                return Err(StorageError::UnsupportedFormat(format!(
                    "the state store has format version {}, expected {UNSEGMENTED_VERSION} or {FORMAT_VERSION}",
                    version.escape_ascii()
                )));
            }
        }
        batch.put(FORMAT_VERSION_KEY, FORMAT_VERSION);
        self.write_default_family(batch)
    }

    /// Frees the space of the migrated history, once per upgrade. Call it after the migration. It blocks.
    ///
    /// [`Self::reclaim_garbage`] knows no range that was deleted before a restart, and the later writes to these tables
    /// are too small to cause a compaction of the old files.
    pub fn finish_upgrade(&self) -> Result<(), StorageError> {
        if self.database.get(PENDING_COMPACTION_KEY).map_err(convert_error)?.is_none() {
            return Ok(());
        }
        for table in [Table::History, Table::Requests] {
            self.database.compact_range_cf::<&[u8], &[u8]>(get_family(&self.database, table), None, None);
            self.reclamation.compaction_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        }
        let mut batch = rocksdb::WriteBatch::default();
        batch.delete(PENDING_COMPACTION_KEY);
        self.write_default_family(batch)
    }

    fn write_default_family(&self, batch: rocksdb::WriteBatch) -> Result<(), StorageError> {
        (self.database.write_opt(batch, &build_write_options(false)))
            .and_then(|()| self.database.flush())
            .map_err(convert_error)
    }
}
