//! The file operations that the log needs, on one flat directory.
//!
//! The content of a file is durable after [`File::sync_data`], and its name after
//! [`FileSystem::sync_directory`]. A power loss may keep any subset of the other changes, but it does not
//! alter bytes that were not written.

mod memory;
mod os;

use std::ops::Range;
use std::sync::Arc;

use kuroshio_admission::DiskBudget;

use crate::{StorageError, WritePacer};

pub use memory::*;
pub use os::*;

/// One flat directory.
pub trait FileSystem: Send + Sync {
    /// Returns the names of the files, in ascending order.
    fn list_files(&self) -> Result<Vec<String>, StorageError>;

    /// Creates and opens the empty file `name`, which must not exist.
    fn create_file(&self, name: &str) -> Result<Arc<dyn File>, StorageError>;

    /// Opens the existing file `name`. Every call returns an independent handle.
    fn open_file(&self, name: &str) -> Result<Arc<dyn File>, StorageError>;

    /// Atomically renames `old_name`, replacing any file `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<(), StorageError>;

    /// Removes the file `name`.
    fn remove_file(&self, name: &str) -> Result<(), StorageError>;

    /// Makes every earlier creation, rename and removal durable.
    fn sync_directory(&self) -> Result<(), StorageError>;

    /// Returns the budget of the disk that holds the directory.
    fn get_budget(&self) -> &Arc<DiskBudget>;

    /// Returns a random number. It is part of this trait so that a simulation replays exactly.
    fn generate_salt(&self) -> u64;

    /// Returns the pacer of [`File::write_range_gradually`]. A simulated disk has none, because a pacer reads the clock.
    fn get_pacer(&self) -> Option<&WritePacer> {
        None
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Returns the length of the file.
    fn get_size_bytes(&self) -> Result<u64, StorageError>;

    /// Returns exactly `size_bytes` bytes at `offset`.
    fn read_range(&self, offset: u64, size_bytes: usize) -> Result<Vec<u8>, StorageError>;

    /// Writes `data` at `offset`, extending the file if necessary. A failure may leave a part written.
    fn write_range(&self, offset: u64, data: &[u8]) -> Result<(), StorageError>;

    /// Like [`Self::write_range`], but sends `data` to the disk at the rate of [`FileSystem::get_pacer`], so that the next
    /// sync has little left to write. It blocks.
    fn write_range_gradually(&self, offset: u64, data: &[u8]) -> Result<(), StorageError> {
        self.write_range(offset, data)
    }

    /// Advises that the bytes before `end_offset` will not be read soon, so that the memory that caches them is reused.
    fn evict_prefix(&self, _end_offset: u64) {}

    /// Advises that the bytes of `range` will never be read, so that their disk space is reused. They may become zeros.
    fn deallocate_range(&self, range: Range<u64>);

    /// Sets the length of the file.
    fn set_size_bytes(&self, size_bytes: u64) -> Result<(), StorageError>;

    /// Makes the content and the length durable, whichever handle wrote them. After a failure the written
    /// data may stay readable although no later call makes it durable.
    fn sync_data(&self) -> Result<(), StorageError>;

    /// Returns the whole content.
    fn read_content(&self) -> Result<Vec<u8>, StorageError> {
        self.read_range(0, self.get_size_bytes()? as usize)
    }
}
