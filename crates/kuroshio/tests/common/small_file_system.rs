//! A file system that really fills.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

/// A tmpfs in a private mount namespace, which needs no privilege and ends with the test.
pub struct SmallFileSystem {
    pub path: PathBuf,
    holder: Child,
    _mount_point: TempDir,
}

impl SmallFileSystem {
    /// Moves the data directory of a stopped node to a new file system of `size_mib`.
    pub fn adopt_directory(data_directory: &Path, size_mib: u32) -> Self {
        let mount_point = TempDir::new().unwrap();
        let script = format!("mount -t tmpfs -o size={size_mib}m tmpfs \"$0\" && echo mounted && exec cat");
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--mount", "sh", "-c", &script]).arg(mount_point.path());
        let mut holder = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let first_line = BufReader::new(holder.stdout.take().unwrap()).lines().next();
        let path = format!("/proc/{}/root{}", holder.id(), mount_point.path().display()).into();
        let file_system = Self { path, holder, _mount_point: mount_point };
        assert!(first_line.is_some(), "cannot mount a tmpfs; this test needs user namespaces");
        assert!(
            Command::new("cp")
                .arg("-rT")
                .arg(data_directory)
                .arg(&file_system.path)
                .status()
                .unwrap()
                .success()
        );
        fs::remove_dir_all(data_directory).unwrap();
        std::os::unix::fs::symlink(&file_system.path, data_directory).unwrap();
        file_system
    }

    pub fn measure_free_mib(&self) -> u64 {
        let statistics = rustix::fs::statvfs(&self.path).unwrap();
        (statistics.f_bavail * statistics.f_frsize) >> 20
    }

    /// Extends a file until at most `free_mib` are left.
    pub fn write_foreign_file(&self, free_mib: u64) {
        let file = File::options().create(true).append(true).open(self.path.join("foreign")).unwrap();
        while self.measure_free_mib() > free_mib {
            let flags = rustix::fs::FallocateFlags::empty();
            rustix::fs::fallocate(&file, flags, file.metadata().unwrap().len(), 1 << 20).unwrap();
        }
    }

    /// Extends the foreign file until not even a page is left.
    pub fn fill_completely(&self) {
        let mut file = File::options().create(true).append(true).open(self.path.join("foreign")).unwrap();
        let error = std::io::copy(&mut std::io::repeat(0), &mut file).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    }

    pub fn remove_foreign_file(&self) {
        fs::remove_file(self.path.join("foreign")).unwrap();
    }
}

impl Drop for SmallFileSystem {
    fn drop(&mut self) {
        // This closes the standard input, which ends `cat`.
        self.holder.wait().unwrap();
    }
}
