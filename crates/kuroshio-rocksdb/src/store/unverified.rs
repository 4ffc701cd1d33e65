//! Reads a store whose manifest has no synced length, and so may have lost its last records.
//!
//! A writable open would delete the table files of those records, so the caller first compares the store with the log.

use std::collections::BTreeMap;
use std::path::Path;

use kuroshio_storage::{StorageError, Table};
use rocksdb::{Cache, DB, IteratorMode};

use super::format_version::read_format_version;
use super::{RocksStore, get_family};
use crate::RocksOptions;
use crate::error::convert_error;
use crate::file_format::check_directory;
use crate::manifest::{has_known_writer, recover_manifest};
use crate::options::get_family_name;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

impl RocksStore {
    /// Returns the rows of [`Table::Replica`] that [`Self::open`] would find in `path`, and changes no table file.
    /// Returns `None` if the manifest has a synced length, against which `open` verifies it, or if there is no store.
    pub fn read_unverified_replica_rows(
        path: &Path,
        options: &RocksOptions,
    ) -> Result<Option<Rows>, StorageError> {
        if !path.is_dir() || has_known_writer(path)? || !check_directory(path)? {
            return Ok(None);
        }
        options.validate_limits()?;
        recover_manifest(path)?;
        // RocksDB would otherwise start them itself, at the priority of this thread.
        options.start_background_threads()?;
        let cache = Cache::new_hyper_clock_cache(options.memory_bytes, 0);
        let database_options = options.build_database_options(path, &cache)?;
        // A crash during the creation of the store leaves only some of its column families.
        let names = DB::list_cf(&database_options, path).map_err(convert_error)?;
        let mut families = options.build_families(path, &cache)?;
        families.retain(|family| names.iter().any(|name| name == family.name()));
        let database = DB::open_cf_descriptors_read_only(&database_options, path, families, false)
            .map_err(convert_error)?;
        read_format_version(&database)?;
        if !names.iter().any(|name| name == get_family_name(Table::Replica)) {
            return Ok(Some(Rows::new()));
        }
        let rows = database.iterator_cf(get_family(&database, Table::Replica), IteratorMode::Start);
        let rows = rows.map(|row| row.map(|(key, value)| (key.into_vec(), value.into_vec())));
        rows.collect::<Result<_, _>>().map(Some).map_err(convert_error)
    }
}
