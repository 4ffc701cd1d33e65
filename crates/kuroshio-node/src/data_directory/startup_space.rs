//! A preallocated file that keeps the disk space of a start from other programs.
//!
//! A start writes RocksDB's manifest, a frame of the log and a vote. The disk budget cannot protect that space, because it
//! binds only the node's own writers.

use std::fs::OpenOptions;
use std::io;
use std::sync::Arc;

use kuroshio_admission::{DiskBudget, DiskPriority, SpaceKind};
use rustix::fs::FallocateFlags;

use super::DataDirectory;

const STARTUP_SPACE_FILE: &str = "startup-space";
/// The free space that a start needs.
const START_BYTES: u64 = 4 << 20;
/// It covers a second start, in case the other program takes what the first has released.
const FILE_BYTES: u64 = 2 * START_BYTES;

impl DataDirectory {
    /// Shrinks the file by what a start needs beyond the `free_bytes` of the disk.
    pub(super) fn release_startup_space(&self, free_bytes: u64) -> io::Result<()> {
        let path = self.path.join(STARTUP_SPACE_FILE);
        if free_bytes >= START_BYTES || !path.try_exists()? {
            return Ok(());
        }
        let file = OpenOptions::new().write(true).open(path)?;
        file.set_len(file.metadata()?.len().saturating_sub(START_BYTES - free_bytes))?;
        // A file system reuses no block before its release is durable.
        file.sync_all()
    }

    /// Extends the file to its full size, unless `budget` needs the space for removals. It blocks.
    pub(crate) fn allocate_startup_space(&self, budget: &Arc<DiskBudget>) -> io::Result<()> {
        let path = self.path.join(STARTUP_SPACE_FILE);
        let missing_bytes = FILE_BYTES.saturating_sub(path.metadata().map_or(0, |metadata| metadata.len()));
        if missing_bytes > 0
            && let Some(_reservation) =
                budget.try_reserve(SpaceKind::Data, DiskPriority::Repair, missing_bytes)
        {
            let mut file = OpenOptions::new().append(true).create(true).open(path)?;
            match rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, FILE_BYTES) {
                Err(rustix::io::Errno::OPNOTSUPP) => {
                    io::copy(&mut io::Read::take(io::repeat(0), missing_bytes), &mut file)?;
                }
                result => result?,
            }
        }
        Ok(())
    }
}
