//! A directory that loses its unsynced writes in a power loss, for an unchanged program and without any privilege.
//!
//! SIGKILL keeps the page cache. So a preloaded library records the process's syncs, and a power loss rebuilds the directory
//! from those records. The result is the least that POSIX guarantees, and does not depend on the kernel's writeback.

// It is a crate of its own. This declaration lets rustfmt find it.
#[cfg(any())]
mod sync_recorder;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use tempfile::TempDir;

use crate::common::build_preload_library;
use crate::deployment::assert_success;

/// The bytes of an unsynced append that survive. The file keeps its length, and the rest reads as zeros, as on ext4.
pub const TORN_APPEND_BYTES: usize = 10;

static LIBRARY_PATH: LazyLock<PathBuf> =
    LazyLock::new(|| build_preload_library("operations/volatile_disk", "sync_recorder"));

pub struct VolatileDisk {
    root: PathBuf,
    record_directory: TempDir,
}

impl VolatileDisk {
    /// Treats the present content of `root` as unsynced.
    pub fn new(root: &Path) -> Self {
        let root = root.canonicalize().unwrap();
        Self { record_directory: TempDir::new_in(root.parent().unwrap()).unwrap(), root }
    }

    /// Records the syncs of `command`. Only one such process may run at a time.
    pub fn attach_command(&self, mut command: Command) -> Command {
        command.env("LD_PRELOAD", &*LIBRARY_PATH);
        command
            .env("VOLATILE_DISK_ROOT", &self.root)
            .env("VOLATILE_DISK_RECORDS", self.record_directory.path());
        command
    }

    /// Makes the present content durable.
    pub fn sync_files(&self) {
        let mut command = self.attach_command(Command::new("find"));
        assert_success(&command.arg(&self.root).args(["-exec", "sync", "{}", "+"]).output().unwrap());
    }

    /// Kills the process when it begins to sync a path that contains `text`.
    pub fn kill_at_sync(&self, text: &str) {
        let path = self.record_directory.path().join("trigger");
        kuroshio_node::files::write_private_file(&path, text.as_bytes()).unwrap();
    }

    /// Fails each sync with `ENOSPC` until the next power loss, as a full disk with a late allocation does.
    pub fn fail_syncs(&self) {
        fs::write(self.record_directory.path().join("full"), "").unwrap();
    }

    /// Completes a power loss. The process must have ended.
    pub fn discard_unsynced_writes(&mut self) {
        let inode = self.root.metadata().unwrap().ino().to_string();
        fs::remove_dir_all(&self.root).unwrap();
        self.restore_inode(&inode, true, &self.root);
        *self = Self::new(&self.root);
        self.sync_files();
    }

    fn restore_inode(&self, inode: &str, is_directory: bool, path: &Path) {
        let record_path = self.record_directory.path().join(inode);
        let mut content = fs::read(&record_path).unwrap_or_default();
        if is_directory {
            fs::create_dir(path).unwrap();
            for line in String::from_utf8(content).unwrap().lines() {
                let fields: Vec<_> = line.splitn(3, ' ').collect();
                self.restore_inode(fields[0], fields[1].parse().unwrap(), &path.join(fields[2]));
            }
        } else {
            let written = fs::read(record_path.with_extension("link")).unwrap();
            content.extend(written.iter().skip(content.len()).take(TORN_APPEND_BYTES));
            content.resize(content.len().max(written.len()), 0);
            fs::write(path, content).unwrap();
        }
    }
}
