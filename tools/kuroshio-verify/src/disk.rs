//! The size of a data directory, and damage to that of a stopped node.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

/// Makes `directory` an empty directory.
pub fn reset_directory(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir_all(directory)
}

/// Replaces the content of `target` with a copy of `source`.
pub fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    reset_directory(target)?;
    for entry in WalkDir::new(source).min_depth(1) {
        let entry = entry?;
        let target_path =
            target.join(entry.path().strip_prefix(source).expect("the walk stays under source"));
        if entry.file_type().is_dir() {
            fs::create_dir(target_path)?;
        } else {
            fs::copy(entry.path(), target_path)?;
        }
    }
    Ok(())
}

/// Returns the path and size of each non-empty file under `directory`, in name order.
pub fn list_files(directory: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(directory).sort_by_file_name() {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_file() && metadata.len() > 0 {
            files.push((entry.into_path(), metadata.len()));
        }
    }
    Ok(files)
}

/// Returns the size of the files under `directory`, without those that a running node removes meanwhile.
pub(crate) fn measure_directory_bytes(directory: &Path) -> u64 {
    WalkDir::new(directory).into_iter().filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum()
}

/// Inverts one bit of the file at `path`.
pub fn flip_bit(path: &Path, bit_offset: u64) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, bit_offset / 8)?;
    file.write_all_at(&[byte[0] ^ (1 << (bit_offset % 8))], bit_offset / 8)
}
