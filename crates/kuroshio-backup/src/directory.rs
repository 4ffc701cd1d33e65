//! The files of a location that is a directory.
//!
//! A write creates no directory, and starts as a temporary file in the backup's subdirectory, whose name is random. So
//! it fails if the location was unmounted, renamed or deleted, and never reaches another volume at that path.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kuroshio_storage::sync_directory;
use tempfile::{NamedTempFile, PersistError};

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
    fn open_manifest(&self) -> Result<File> {
        let path = self.path.join(MANIFEST_NAME);
        match File::open(self.path.join(ORIGIN_NAME)).or_else(|_| File::open(&path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(MissingSubdirectory(path).into()),
            result => Ok(result?),
        }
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

    /// Runs `access` while the directory `path` is open, which keeps its volume mounted.
    fn access_subdirectory<T>(&self, path: &Path, access: impl FnOnce(&File) -> io::Result<T>) -> Result<T> {
        match File::open(path).and_then(|subdirectory| access(&subdirectory)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let is_replaced = self.open_manifest().is_ok_and(|_manifest| !path.exists());
                ensure!(!is_replaced, "{} is missing; the backup was replaced or is damaged", path.display());
                Err(MissingSubdirectory(path.into()).into())
            }
            result => Ok(result?),
        }
    }

    /// Calls `read` with the path of the file `name`. Returns `None` if its directory exists and lacks it.
    pub fn read_file<T>(&self, name: &str, read: impl FnOnce(PathBuf) -> io::Result<T>) -> Result<Option<T>> {
        let path = self.path.join(name);
        let parent_path = self.get_subdirectory_path().unwrap_or_else(|_| path.with_file_name(""));
        self.access_subdirectory(&parent_path, |_| match read(path) {
            // An open directory can still be renamed or detached.
            Err(error) if error.kind() == ErrorKind::NotFound => fs::metadata(&parent_path).map(|_| None),
            result => result.map(Some),
        })
    }

    /// Returns false, and changes nothing, if the file exists with another content and `overwrites` is false.
    pub fn write_file(&self, name: &str, content: &[u8], overwrites: bool) -> Result<bool> {
        let (path, subdirectory_path) = (self.path.join(name), &self.get_subdirectory_path()?);
        self.access_subdirectory(subdirectory_path, |subdirectory| {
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
            let result =
                if overwrites { Ok(file.persist(&path)?) } else { persist_new_file(file, &path, &parent) };
            let is_stored = match result {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => fs::read(&path)? == content,
                result => result.map(|_| true)?,
            };
            parent.sync_all()?;
            Ok(is_stored)
        })
    }
}

/// Reads the part of `range` that the file has, or all of it.
pub(crate) fn read_file_range(path: &Path, range: Option<Range<u64>>) -> io::Result<Vec<u8>> {
    let Some(range) = range else { return fs::read(path) };
    let (mut file, mut content) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(range.start))?;
    file.take(range.end - range.start).read_to_end(&mut content).map(|_| content)
}

/// Renames `file` to `path`, which is in the directory `parent`, or fails with `AlreadyExists`.
fn persist_new_file(file: NamedTempFile, path: &Path, parent: &File) -> io::Result<File> {
    match file.persist_noclobber(path) {
        // The file system has neither `RENAME_NOREPLACE` nor hard links. The lock lasts until `parent` is closed.
        Err(PersistError { error, file })
            if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) =>
        {
            parent.lock()?;
            if path.try_exists()? { Err(ErrorKind::AlreadyExists.into()) } else { Ok(file.persist(path)?) }
        }
        result => Ok(result?),
    }
}

#[cfg(test)]
mod tests {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    use super::*;

    /// Makes the system call `number` fail with `errno` on this thread.
    fn disable_system_call(number: i64, errno: i32) {
        let architecture = std::env::consts::ARCH.try_into().unwrap();
        let action = SeccompAction::Errno(errno as u32);
        let filter =
            SeccompFilter::new([(number, Vec::new())].into(), SeccompAction::Allow, action, architecture);
        seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
    }

    #[test]
    fn one_concurrent_creation_succeeds_without_hard_links() {
        let root = tempfile::tempdir().unwrap();
        let directory = &Directory { path: root.path().into(), backup_id: Some("id".into()) };
        directory.create_subdirectory().unwrap();
        let write_files = |content: u8| {
            disable_system_call(libc::SYS_renameat2, libc::EINVAL);
            disable_system_call(libc::SYS_linkat, libc::EPERM);
            (0..20)
                .filter(|index| directory.write_file(&format!("id/{index}"), &[content], false).unwrap())
                .count()
        };
        let success_counts = std::thread::scope(|scope| {
            [0, 1, 2, 3]
                .map(|content| scope.spawn(move || write_files(content)))
                .map(|thread| thread.join().unwrap())
        });
        assert_eq!(success_counts.iter().sum::<usize>(), 20);
    }
}
