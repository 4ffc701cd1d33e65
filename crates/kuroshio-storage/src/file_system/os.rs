//! The [`FileSystem`] of the operating system.

use std::fs::{self, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kuroshio_admission::DiskBudget;
use rustix::fs::FallocateFlags;

use super::{File, FileSystem};
use crate::{PACED_WRITE_BYTES, StorageError, WritePacer, perform_file_read, retry_on_full_disk};

/// The unit of deallocation. A part of a block would be overwritten with zeros, which frees nothing.
const BLOCK_BYTES: u64 = 4096;

/// Returns a function that adds `operation` and `path` to an error.
fn describe_error<'a>(operation: &'a str, path: &'a Path) -> impl FnOnce(io::Error) -> StorageError + 'a {
    move |error| StorageError::Io(format!("cannot {operation} {}: {error}", path.display()))
}

/// Makes every earlier creation, rename and removal in the directory `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

/// Returns the bytes that an unprivileged process can still write to the disk of `path`.
pub fn measure_free_bytes(path: &Path) -> Result<u64, StorageError> {
    read_disk_statistics(path).map(|space| space.f_bavail.saturating_mul(space.f_frsize))
}

/// Returns the capacity of the disk of `path`.
pub fn measure_disk_bytes(path: &Path) -> Result<u64, StorageError> {
    read_disk_statistics(path).map(|space| space.f_blocks.saturating_mul(space.f_frsize))
}

fn read_disk_statistics(path: &Path) -> Result<rustix::fs::StatVfs, StorageError> {
    rustix::fs::statvfs(path).map_err(io::Error::from).map_err(describe_error("measure the space of", path))
}

/// Durably creates the directory `path` and its missing ancestors.
///
/// Each directory is synced into its parent before the next is created. So only the deepest existing one can be left
/// unsynced by an interrupted call, and it is synced again.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent() else { return Ok(()) };
    if path.is_dir() {
        use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
        return match sync_directory(parent) {
            // The parent of a mount point or of a home directory may be unreadable, or may not support fsync.
            Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem) => {
                Ok(())
            }
            result => result,
        };
    }
    create_directory(parent)?;
    // Unlike `create_dir`, it accepts a concurrent creation.
    fs::create_dir_all(&path)?;
    sync_directory(parent)
}

/// A directory on a real disk, locked against use by another process.
#[derive(Debug)]
pub struct OsFileSystem {
    path: PathBuf,
    directory: fs::File,
    budget: Arc<DiskBudget>,
    pacer: Arc<WritePacer>,
}

impl OsFileSystem {
    /// Locks the directory `path`. If it does not exist, durably creates it and its missing ancestors.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StorageError> {
        let path = std::path::absolute(&path).map_err(describe_error("resolve", path.as_ref()))?;
        create_directory(&path).map_err(describe_error("create", &path))?;
        let directory = fs::File::open(&path).map_err(describe_error("open", &path))?;
        directory.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => {
                StorageError::Io(format!("directory {} is locked by another process", path.display()))
            }
            fs::TryLockError::Error(error) => describe_error("lock", &path)(error),
        })?;
        Ok(Self { path, directory, budget: Arc::default(), pacer: Arc::default() })
    }

    /// Replaces the directory's own budget, which is unlimited, with that of its disk.
    pub fn with_budget(self, budget: Arc<DiskBudget>) -> Self {
        Self { budget, ..self }
    }

    fn open_handle(&self, name: &str, is_new: bool) -> Result<Arc<dyn File>, StorageError> {
        let path = self.path.join(name);
        let file =
            retry_on_full_disk(|| OpenOptions::new().read(true).write(true).create_new(is_new).open(&path));
        Ok(Arc::new(OsFile {
            file: file.map_err(describe_error("open", &path))?,
            path,
            pacer: self.pacer.clone(),
        }))
    }
}

impl FileSystem for OsFileSystem {
    fn list_files(&self) -> Result<Vec<String>, StorageError> {
        let mut names: Vec<String> = fs::read_dir(&self.path)
            .and_then(|entries| {
                entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
            })
            .map_err(describe_error("list", &self.path))?;
        names.sort();
        Ok(names)
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn File>, StorageError> {
        self.open_handle(name, true)
    }

    fn open_file(&self, name: &str) -> Result<Arc<dyn File>, StorageError> {
        self.open_handle(name, false)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<(), StorageError> {
        let old_path = self.path.join(old_name);
        retry_on_full_disk(|| fs::rename(&old_path, self.path.join(new_name)))
            .map_err(describe_error("rename", &old_path))
    }

    fn remove_file(&self, name: &str) -> Result<(), StorageError> {
        let path = self.path.join(name);
        fs::remove_file(&path).map_err(describe_error("remove", &path))
    }

    fn sync_directory(&self) -> Result<(), StorageError> {
        self.directory.sync_all().map_err(describe_error("sync", &self.path))
    }

    fn get_budget(&self) -> &Arc<DiskBudget> {
        &self.budget
    }

    fn generate_salt(&self) -> u64 {
        rand::random()
    }

    fn get_pacer(&self) -> Option<&WritePacer> {
        Some(&self.pacer)
    }
}

struct OsFile {
    file: fs::File,
    path: PathBuf,
    pacer: Arc<WritePacer>,
}

impl File for OsFile {
    fn get_size_bytes(&self) -> Result<u64, StorageError> {
        Ok(self.file.metadata().map_err(describe_error("stat", &self.path))?.len())
    }

    fn read_range(&self, offset: u64, size_bytes: usize) -> Result<Vec<u8>, StorageError> {
        let mut data = vec![0; size_bytes];
        perform_file_read(self.file.as_raw_fd(), offset, size_bytes, || {
            self.file.read_exact_at(&mut data, offset)
        })
        .map_err(describe_error("read", &self.path))?;
        Ok(data)
    }

    fn write_range(&self, offset: u64, data: &[u8]) -> Result<(), StorageError> {
        retry_on_full_disk(|| self.file.write_all_at(data, offset))
            .map_err(describe_error("write", &self.path))
    }

    fn write_range_gradually(&self, offset: u64, data: &[u8]) -> Result<(), StorageError> {
        for (offset, chunk) in (offset..).step_by(PACED_WRITE_BYTES).zip(data.chunks(PACED_WRITE_BYTES)) {
            self.pacer.wait_for_turn(chunk.len());
            self.write_range(offset, chunk)?;
            let (descriptor, flags) = (self.file.as_raw_fd(), libc::SYNC_FILE_RANGE_WRITE);
            // Only whole aligned ranges, because a page cache folio that is written again would go to the disk twice.
            let [start, end] = [offset, offset + chunk.len() as u64]
                .map(|offset| (offset - offset % PACED_WRITE_BYTES as u64) as i64);
            if start < end {
                // SAFETY: `sync_file_range` takes no pointer. It only starts the writeback, so the next sync reports any failure.
                unsafe { libc::sync_file_range(descriptor, start, end - start, flags) };
            }
        }
        Ok(())
    }

    fn evict_prefix(&self, end_offset: u64) {
        // A length of 0 would mean the whole file.
        if end_offset > 0 {
            // SAFETY: `posix_fadvise` takes no pointer.
            unsafe {
                libc::posix_fadvise(self.file.as_raw_fd(), 0, end_offset as i64, libc::POSIX_FADV_DONTNEED)
            };
        }
    }

    fn deallocate_range(&self, range: Range<u64>) {
        let (start, end) = (range.start.next_multiple_of(BLOCK_BYTES), range.end - range.end % BLOCK_BYTES);
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        if start < end
            && let Err(error) = rustix::fs::fallocate(&self.file, flags, start, end - start)
        {
            tracing::debug!(%error, path = %self.path.display(), ?range, "cannot deallocate a range");
        }
    }

    fn set_size_bytes(&self, size_bytes: u64) -> Result<(), StorageError> {
        self.file.set_len(size_bytes).map_err(describe_error("resize", &self.path))
    }

    fn sync_data(&self) -> Result<(), StorageError> {
        self.file.sync_data().map_err(describe_error("sync", &self.path))
    }
}
