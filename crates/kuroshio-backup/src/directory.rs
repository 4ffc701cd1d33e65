//! The files of a location that is a directory.
//!
//! A write creates no directory, and starts as a temporary file in the backup's subdirectory, whose name is random. So
//! it fails if the location was unmounted, renamed or deleted, and never reaches another volume at that path.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kuroshio_storage::sync_directory;

use crate::manifest::{MANIFEST_NAME, ORIGIN_NAME};

/// A transient error: the backup's volume may be mounted again.
#[derive(Debug, thiserror::Error)]
#[error("{0} is missing; the location was unmounted, renamed or deleted")]
pub(crate) struct MissingSubdirectory(PathBuf);

#[derive(Clone)]
pub(crate) struct Directory {
    pub path: PathBuf,
    /// The subdirectory of the backup that this process writes.
    pub backup_id: Option<String>,
}

impl Directory {
    fn get_subdirectory_path(&self) -> Result<PathBuf> {
        Ok(self.path.join(self.backup_id.as_ref().context("the location is open only for reading")?))
    }

    pub fn create_subdirectory(&self) -> Result<()> {
        match fs::create_dir(self.get_subdirectory_path()?) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error.into()),
            _ => Ok(sync_directory(&self.path)?),
        }
    }

    /// Fails at an empty mount point. The open file keeps its volume mounted.
    fn open_manifest(&self) -> io::Result<File> {
        File::open(self.path.join(ORIGIN_NAME)).or_else(|_| File::open(self.path.join(MANIFEST_NAME)))
    }

    /// Returns whether the complete backup `backup_id` has its subdirectory.
    pub fn has_subdirectory(&self, backup_id: &str) -> Result<bool> {
        let _manifest = self.open_manifest()?;
        Ok(self.path.join(backup_id).try_exists()?)
    }

    /// Creates the subdirectory of a complete backup, unless it exists.
    pub fn repair_subdirectory(&self) -> Result<()> {
        let _manifest = self.open_manifest()?;
        self.create_subdirectory()
    }

    /// Runs `access` while the subdirectory is open, which keeps its volume mounted.
    fn access_subdirectory<T>(&self, access: impl FnOnce(&Path, &File) -> io::Result<T>) -> Result<T> {
        let path = self.get_subdirectory_path()?;
        match File::open(&path).and_then(|subdirectory| access(&path, &subdirectory)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let is_replaced = self.path.join(ORIGIN_NAME).exists() && !path.exists();
                ensure!(!is_replaced, "{} is missing; the backup was replaced or is damaged", path.display());
                Err(MissingSubdirectory(path).into())
            }
            result => Ok(result?),
        }
    }

    /// Calls `read` with the path of the file `name`. Returns `None` if its directory exists and lacks it.
    pub fn read_file<T>(&self, name: &str, read: impl FnOnce(PathBuf) -> io::Result<T>) -> Result<Option<T>> {
        let path = self.path.join(name);
        let read_existing_file = || match read(path.clone()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        };
        if self.backup_id.is_some() {
            return self.access_subdirectory(|_, _| read_existing_file());
        }
        let _parent = File::open(path.with_file_name(""))?;
        Ok(read_existing_file()?)
    }

    /// Returns false, and changes nothing, if the file exists with another content and `overwrites` is false.
    pub fn write_file(&self, name: &str, content: &[u8], overwrites: bool) -> Result<bool> {
        let path = self.path.join(name);
        self.access_subdirectory(|subdirectory_path, subdirectory| {
            let parent = File::open(path.with_file_name(""))?;
            let mut file = tempfile::Builder::new()
                .permissions(Permissions::from_mode(0o666))
                .tempfile_in(subdirectory_path)?;
            file.write_all(content)?;
            file.as_file().sync_all()?;
            if !path.starts_with(subdirectory_path) {
                // A manifest may count an object whose writer was killed before it could sync the name.
                subdirectory.sync_all()?;
            }
            let result = if overwrites { file.persist(&path) } else { file.persist_noclobber(&path) };
            let is_stored = match result.map_err(io::Error::from) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => fs::read(&path)? == content,
                result => result.map(|_| true)?,
            };
            parent.sync_all()?;
            Ok(is_stored)
        })
    }
}
