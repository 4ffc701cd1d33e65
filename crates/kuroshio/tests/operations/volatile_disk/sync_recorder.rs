//! A library for `LD_PRELOAD` that records what each `fsync` and `fdatasync` makes durable. `volatile_disk.rs` compiles it.
//!
//! For each synced inode below `VOLATILE_DISK_ROOT`, it keeps these files in `VOLATILE_DISK_RECORDS`:
//!
//! | File | Content |
//! |---|---|
//! | `INODE` | The bytes of a file, or a line `INODE IS_DIRECTORY NAME` for each entry of a directory |
//! | `INODE.link` | A hard link to a file, which has its unsynced bytes and prevents the reuse of its number |
//!
//! If the file `trigger` exists there, the process kills itself in place of syncing a path that contains its text.
//! If the file `full` exists there, each sync below the root fails with `ENOSPC`.

use std::ffi::c_int;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{env, fs, io};

const SIGKILL: c_int = 9;
const ENOSPC: c_int = 28;
/// Keeps an earlier record from replacing a later one.
static RECORD_LOCK: Mutex<()> = Mutex::new(());

unsafe extern "C" {
    safe fn raise(signal: c_int) -> c_int;
    safe fn __errno_location() -> *mut c_int;
}

/// Returns the metadata of `path`, or `None` if another thread has removed it.
fn retain_inode(path: &Path, record_directory: &Path) -> io::Result<Option<fs::Metadata>> {
    let temporary_path = record_directory.join("link.tmp");
    let _ = fs::remove_file(&temporary_path);
    if path.is_dir() || fs::hard_link(path, &temporary_path).is_err() {
        return Ok(path.metadata().ok());
    }
    let metadata = temporary_path.metadata()?;
    fs::rename(temporary_path, record_directory.join(format!("{}.link", metadata.ino())))?;
    Ok(Some(metadata))
}

/// Returns whether the sync succeeds.
fn record_sync(descriptor: c_int) -> io::Result<bool> {
    let [root, record_directory] =
        ["VOLATILE_DISK_ROOT", "VOLATILE_DISK_RECORDS"].map(|name| PathBuf::from(env::var_os(name).unwrap()));
    let descriptor_path = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = descriptor_path.read_link()?;
    if !path.starts_with(root) {
        return Ok(true);
    }
    if record_directory.join("full").exists() {
        return Ok(false);
    }
    let _guard = RECORD_LOCK.lock().unwrap();
    if fs::read_to_string(record_directory.join("trigger"))
        .is_ok_and(|text| path.to_string_lossy().contains(&text))
    {
        raise(SIGKILL);
    }
    let mut content = Vec::new();
    if path.is_dir() {
        // A rename can remove a listed entry, and the next listing then has its new name.
        'listing: loop {
            content.clear();
            for entry in fs::read_dir(&path)? {
                let entry = entry?;
                let Some(metadata) = retain_inode(&entry.path(), &record_directory)? else {
                    continue 'listing;
                };
                content.extend(
                    format!("{} {} {}\n", metadata.ino(), metadata.is_dir(), entry.file_name().display())
                        .bytes(),
                );
            }
            break;
        }
    } else {
        retain_inode(&path, &record_directory)?;
        content = fs::read(&descriptor_path)?;
    }
    let temporary_path = record_directory.join("record.tmp");
    fs::write(&temporary_path, content)?;
    fs::rename(temporary_path, record_directory.join(descriptor_path.metadata()?.ino().to_string()))?;
    Ok(true)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    if record_sync(descriptor).unwrap() {
        return 0;
    }
    // SAFETY: the pointer refers to the `errno` of this thread.
    unsafe { *__errno_location() = ENOSPC };
    -1
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
