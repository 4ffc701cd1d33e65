//! Treats a file that stays unreadable on a working disk as corruption.
//!
//! A bad sector fails with `EIO`, and so does a flipped bit on btrfs or ZFS. But so does a disk that is briefly absent, perhaps
//! under all replicas at once. So the process only records the error and stops, and the next start reads the file again.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise};
use walkdir::WalkDir;

use super::{DataDirectory, LOG_DIRECTORY, STORE_DIRECTORY};
use crate::files::write_private_file;

/// Holds the message of the failed read, which names the file.
pub(super) const READ_ERROR_FILE: &str = "read-error.txt";
/// The messages of failed reads in `kuroshio-storage`, `kuroshio-rocksdb` and RocksDB.
const READ_MESSAGES: [&str; 3] = ["cannot read ", "While reading ", "While pread "];

/// Returns whether the `message` of a `StorageError::Io` reports a read that failed with `EIO`.
pub(super) fn is_read_error(message: &str) -> bool {
    message.contains("Input/output error") && READ_MESSAGES.iter().any(|text| message.contains(text))
}

/// Reads the whole file at `path` from the disk, and not from the page cache.
fn probe_file(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    io::copy(&mut BufReader::with_capacity(1 << 20, file), &mut io::sink()).map(drop)
}

fn is_unreadable(path: &Path) -> bool {
    probe_file(path).is_err_and(|error| error.raw_os_error() == Some(libc::EIO))
}

/// Renames a file whose absence a start can handle, if it stays unreadable although a new file beside it works.
pub(crate) fn quarantine_unreadable_file(path: &Path) -> Result<()> {
    if is_unreadable(path) {
        let quarantine_path = path.with_added_extension("unreadable");
        write_private_file(&quarantine_path, b"probe")?;
        probe_file(&quarantine_path).with_context(|| format!("cannot read {}", quarantine_path.display()))?;
        if is_unreadable(path) {
            fs::rename(path, &quarantine_path)
                .with_context(|| format!("cannot rename {}", path.display()))?;
            tracing::error!(moved_to = %quarantine_path.display(), "a file is unreadable");
        }
    }
    Ok(())
}

impl DataDirectory {
    /// Resets the directory if the file of a recorded read error still fails with `EIO`, although a new file works.
    pub(super) fn resolve_read_error(&mut self) -> Result<()> {
        let record_path = self.path.join(READ_ERROR_FILE);
        if !record_path.try_exists()? {
            return Ok(());
        }
        let message = fs::read_to_string(&record_path).unwrap_or_default();
        let is_named = |path: &Path| {
            path.strip_prefix(&self.path).is_ok_and(|name| message.contains(&*name.to_string_lossy()))
        };
        let entries =
            [LOG_DIRECTORY, STORE_DIRECTORY].into_iter().flat_map(|name| WalkDir::new(self.path.join(name)));
        if entries.flatten().any(|entry| is_named(entry.path()) && is_unreadable(entry.path())) {
            write_private_file(&record_path, message.as_bytes())?;
            probe_file(&record_path).with_context(|| format!("cannot read {}", record_path.display()))?;
            self.reset_directory(&format!("a file is still unreadable after a restart: {message}"))?;
        }
        fs::remove_file(&record_path).with_context(|| format!("cannot remove {}", record_path.display()))
    }
}
