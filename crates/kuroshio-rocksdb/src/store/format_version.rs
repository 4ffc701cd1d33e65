//! The format version of the store, and the upgrade from the previous one.

use std::sync::atomic::Ordering;

use kuroshio_storage::{StorageError, Table, measure_free_bytes};
use rocksdb::{DB, ErrorKind};

use super::{RocksStore, build_write_options, get_family};
use crate::error::convert_error;
use crate::options::COMPRESSION_SETTINGS;

/// The key, in the default column family, of the version of the layout of all tables.
const FORMAT_VERSION_KEY: &str = "format_version";
const FORMAT_VERSION: &str = "2";
/// The version that may also have compressed files.
const COMPRESSED_VERSION: &str = "3";
/// The version whose tables held the history itself. Opening upgrades it, so that its programs then refuse the store.
const UNSEGMENTED_VERSION: &str = "1";
/// This key of the default column family exists from an upgrade until the migrated records have left the table files.
const PENDING_COMPACTION_KEY: &str = "pending_upgrade_compaction";
/// The tables that a migration reads. Compacting them meanwhile would need the space of a third copy.
pub(super) const MIGRATED_TABLES: [Table; 2] = [Table::History, Table::Requests];
/// The free space that a migration needs beyond one copy of those tables.
const MIGRATION_MARGIN_BYTES: u64 = 16 << 20;

/// Returns `None` for a new store, and fails for an unknown version.
pub(super) fn read_format_version(database: &DB) -> Result<Option<&'static str>, StorageError> {
    let Some(version) = database.get(FORMAT_VERSION_KEY).map_err(convert_error)? else { return Ok(None) };
    let known_version = [UNSEGMENTED_VERSION, FORMAT_VERSION, COMPRESSED_VERSION]
        .into_iter()
        .find(|text| text.as_bytes() == version);
    known_version.map(Some).ok_or_else(|| {
        StorageError::UnsupportedFormat(format!(
            "the state store has format version {}, expected {UNSEGMENTED_VERSION} to {COMPRESSED_VERSION}",
            version.escape_ascii()
        ))
    })
}

impl RocksStore {
    /// Verifies the format version, or durably records it in a new or an upgraded store.
    pub(super) fn check_format_version(&self) -> Result<(), StorageError> {
        let mut batch = rocksdb::WriteBatch::default();
        match read_format_version(&self.database)? {
            None => {}
            Some(FORMAT_VERSION) => return Ok(()),
            Some(COMPRESSED_VERSION) => return self.apply_compression_settings(),
            Some(_) => {
                self.require_migration_space()?;
                batch.put(PENDING_COMPACTION_KEY, [])
            }
        }
        batch.put(FORMAT_VERSION_KEY, FORMAT_VERSION);
        self.write_default_family(batch)
    }

    /// Compresses the files that the store writes from now on, also after a restart. Earlier programs then refuse the store.
    /// It blocks.
    pub fn enable_compression(&self) -> Result<(), StorageError> {
        if self.is_compressed.load(Ordering::Relaxed) {
            return Ok(());
        }
        let mut batch = rocksdb::WriteBatch::default();
        batch.put(FORMAT_VERSION_KEY, COMPRESSED_VERSION);
        self.write_default_family(batch)?;
        self.apply_compression_settings()
    }

    fn apply_compression_settings(&self) -> Result<(), StorageError> {
        self.is_compressed.store(true, Ordering::Relaxed);
        let result =
            self.database.set_options_cf(get_family(&self.database, Table::Data), &COMPRESSION_SETTINGS);
        // RocksDB applies the settings before it writes the file of options, which may not fit and is never read.
        result.or_else(
            |error| if error.kind() == ErrorKind::IOError { Ok(()) } else { Err(convert_error(error)) },
        )
    }

    /// Fails while the earlier program can still open the store.
    fn require_migration_space(&self) -> Result<(), StorageError> {
        let table_bytes: u64 =
            MIGRATED_TABLES.into_iter().map(|table| self.get_file_bytes(table)).sum::<Result<_, _>>()?;
        let (free_bytes, required_bytes) =
            (measure_free_bytes(self.database.path())?, table_bytes + MIGRATION_MARGIN_BYTES);
        if free_bytes < required_bytes {
            return Err(StorageError::Io(format!(
                "the disk has {free_bytes} free bytes, expected at least {required_bytes} to upgrade the state store \
                 from format version {UNSEGMENTED_VERSION}; the store is unchanged"
            )));
        }
        Ok(())
    }

    pub(super) fn has_pending_upgrade(&self) -> Result<bool, StorageError> {
        Ok(self.database.get(PENDING_COMPACTION_KEY).map_err(convert_error)?.is_some())
    }

    /// Frees the space of the migrated history, once per upgrade. Call it after the migration, and repeatedly, because a
    /// full disk defers it. It blocks.
    ///
    /// The later writes to these tables are too small to cause a compaction of the old files.
    pub fn finish_upgrade(&self) -> Result<(), StorageError> {
        if !self.has_pending_upgrade()? {
            return Ok(());
        }
        for table in MIGRATED_TABLES {
            let family = get_family(&self.database, table);
            if !self.try_compaction(|| self.database.compact_range_cf::<&[u8], &[u8]>(family, None, None))? {
                return Ok(());
            }
        }
        let mut batch = rocksdb::WriteBatch::default();
        batch.delete(PENDING_COMPACTION_KEY);
        self.write_default_family(batch)?;
        self.reserve_compaction_space()
    }

    fn write_default_family(&self, batch: rocksdb::WriteBatch) -> Result<(), StorageError> {
        (self.database.write_opt(batch, &build_write_options(false)))
            .and_then(|()| self.database.flush())
            .map_err(convert_error)
    }
}
