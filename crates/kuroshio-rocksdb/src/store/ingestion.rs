//! Writes sorted rows to table files, which RocksDB adopts without a flush or a compaction (`journal/decisions/ingestion.md`).
//!
//! A file has a temporary name until RocksDB has linked it and recorded it in its manifest. Its blocks have checksums, and
//! both steps sync it. A temporary file is removed when its run is dropped, or else at the next start.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;
use std::{fs, io};

use kuroshio_storage::{SortedRun, StateStore, StorageError, Table, WriteBatch, WriteOperation};
use rocksdb::{IngestExternalFileOptions, Options, SstFileWriter};
use self_cell::self_cell;

use super::{RocksStore, build_write_options, get_family};
use crate::error::convert_error;
use crate::file_reads::get_environment;
use crate::options::{COMPRESSION_SETTINGS, build_file_options};

const TEMPORARY_EXTENSION: &str = "ingest";
/// Fewer rows go to the memtable, because each file costs several syncs.
const MIN_FILE_BYTES: usize = 1 << 20;
/// The key, in the default column family, whose write gives an ingestion a sequence number.
const INGESTION_KEY: &str = "ingestion";

self_cell!(
    struct Writer {
        owner: Options,
        #[covariant]
        dependent: SstFileWriter,
    }
);

struct RunFile {
    writer: Writer,
    path: PathBuf,
    first_key: Vec<u8>,
}

impl RunFile {
    fn add_row(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        self.writer.with_dependent_mut(|_, writer| writer.put(key, value)).map_err(convert_error)
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        // An ingested file has lost this name.
        let _ = fs::remove_file(&self.path);
    }
}

/// The [`SortedRun`] of a [`RocksStore`].
pub(super) struct FileRun {
    store: Arc<RocksStore>,
    /// The rows after the previous file, until they justify another.
    rows: WriteBatch,
    file: Option<RunFile>,
    last_key: Vec<u8>,
}

impl FileRun {
    pub fn new(store: Arc<RocksStore>) -> Self {
        Self { store, rows: WriteBatch::default(), file: None, last_key: Vec::new() }
    }

    fn create_file(&self, first_key: &[u8]) -> Result<RunFile, StorageError> {
        let mut options = build_file_options(Table::Data, &self.store.cache)?;
        if self.store.is_compressed.load(Ordering::Relaxed) {
            let settings = COMPRESSION_SETTINGS.map(|(name, value)| format!("{name}={value}"));
            options = options.get_options_from_string(settings.join(";")).map_err(convert_error)?;
        }
        options.set_env(&get_environment());
        let number = self.store.run_file_count.fetch_add(1, Ordering::Relaxed);
        let path = self.store.database.path().join(format!("run-{number}.{TEMPORARY_EXTENSION}"));
        let writer = Writer::new(options, |options| SstFileWriter::create(options));
        let file = RunFile { writer, path, first_key: first_key.to_vec() };
        file.writer.borrow_dependent().open(&file.path).map_err(convert_error)?;
        Ok(file)
    }

    fn move_rows_to_file(&mut self) -> Result<(), StorageError> {
        for (_, operation) in std::mem::take(&mut self.rows).iter_operations() {
            let WriteOperation::Put(key, value) = operation else { unreachable!("a run only puts rows") };
            if self.file.is_none() {
                self.file = Some(self.create_file(key)?);
            }
            self.file.as_mut().expect("the file was just created").add_row(key, value)?;
        }
        Ok(())
    }

    fn ingest_file(&mut self) -> Result<(), StorageError> {
        let Some(mut file) = self.file.take() else { return Ok(()) };
        file.writer.with_dependent_mut(|_, writer| writer.finish()).map_err(convert_error)?;
        let (store, start_time) = (&self.store, Instant::now());
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        // The file would otherwise get a sequence number, and RocksDB would rewrite it to remove that.
        options.set_snapshot_consistency(false);
        store
            .gaps
            .track_ingestion(&file.first_key, &self.last_key, || {
                let family = get_family(&store.database, Table::Data);
                store.database.ingest_external_file_cf_opts(family, &options, vec![&file.path])?;
                store.database.put_opt(INGESTION_KEY, [], &build_write_options(false))?;
                Ok(store.database.latest_sequence_number())
            })
            .map_err(convert_error)?;
        store.complete_write(start_time);
        Ok(())
    }
}

impl SortedRun for FileRun {
    fn add_row(&mut self, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        assert!(*key > *self.last_key, "key {key:?} does not follow last_key {:?}", self.last_key);
        key.clone_into(&mut self.last_key);
        let Some(file) = &mut self.file else {
            self.rows.put_key(Table::Data, key, value);
            return if self.rows.get_size_bytes() < MIN_FILE_BYTES {
                Ok(())
            } else {
                self.move_rows_to_file()
            };
        };
        file.add_row(key, value)?;
        let max_file_bytes = self.store.sizes.get_file_bytes();
        if file.writer.borrow_dependent().file_size() < max_file_bytes { Ok(()) } else { self.ingest_file() }
    }

    fn finish_run(mut self: Box<Self>) -> Result<(), StorageError> {
        self.ingest_file()?;
        self.store.write_batch(&self.rows)
    }
}

/// Removes the files of the runs that a crash has interrupted. The store must be locked.
pub(super) fn remove_unfinished_files(directory: &Path) -> Result<(), StorageError> {
    let remove_file = |entry: io::Result<fs::DirEntry>| match entry?.path() {
        path if path.extension() == Some(TEMPORARY_EXTENSION.as_ref()) => fs::remove_file(path),
        _ => Ok(()),
    };
    fs::read_dir(directory).and_then(|mut entries| entries.try_for_each(remove_file)).map_err(|error| {
        StorageError::Io(format!("cannot remove the unfinished files in {}: {error}", directory.display()))
    })
}
