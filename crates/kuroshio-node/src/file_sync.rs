//! Makes durable the files that another program wrote.
//!
//! `cp` and `tar` leave their output in the page cache for about 30 s. A node syncs every file before it acts on the content,
//! because a power loss would otherwise empty the file or restore its predecessor.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result};
use kuroshio_storage::sync_directory;
use walkdir::WalkDir;

/// Even a clean file costs a flush of the disk's cache, and concurrent syncs share one.
const SYNC_THREAD_COUNT: usize = 16;

/// Accepts the failure of a sync on a read-only image, a pipe, or another file without that operation.
fn accept_unsupported_sync(error: io::Error) -> io::Result<()> {
    match error.kind() {
        ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem | ErrorKind::Unsupported => Ok(()),
        _ => Err(error),
    }
}

/// Makes every directory entry on the way to `path` durable, including those behind symbolic links.
fn sync_ancestors(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    for (entry, directory) in path.ancestors().zip(path.ancestors().skip(1)) {
        match sync_directory(directory) {
            // A process may traverse a directory that it cannot open.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            result => result.or_else(accept_unsupported_sync)?,
        }
        // The links in `/proc` have targets that are not paths.
        if let Ok(target) = fs::read_link(entry).map(|target| directory.join(target))
            && target.exists()
        {
            sync_ancestors(&target)?;
        }
    }
    Ok(())
}

/// Reads a text file, and makes its name and the returned content durable.
pub(crate) fn read_synced_file(path: &Path) -> Result<String> {
    let read_file = || File::open(path).and_then(|file| Ok((io::read_to_string(&file)?, file)));
    let (text, file) = read_file().with_context(|| format!("cannot read {}", path.display()))?;
    (file.sync_all().or_else(accept_unsupported_sync))
        .and_then(|()| sync_ancestors(path))
        .with_context(|| format!("cannot sync {}", path.display()))?;
    Ok(text)
}

/// Makes `directory` durable, and recursively those of its entries `names` that exist.
///
/// `syncfs` would also wait for the writes of every other program on the file system.
pub(crate) fn sync_entries(directory: &Path, names: &[&str]) -> Result<()> {
    let mut paths = vec![directory.to_owned()];
    for entry in names.iter().flat_map(|name| WalkDir::new(directory.join(name)).follow_links(true)) {
        match entry {
            Err(error) if error.io_error().is_some_and(|error| error.kind() == ErrorKind::NotFound) => {}
            entry => paths.push(entry?.into_path()),
        }
    }
    let sync_file = |path: &PathBuf| {
        let result = File::open(path).and_then(|file| file.sync_all().or_else(accept_unsupported_sync));
        result.with_context(|| format!("cannot sync {}", path.display()))
    };
    thread::scope(|scope| {
        let chunks = paths.chunks(paths.len().div_ceil(SYNC_THREAD_COUNT));
        let threads: Vec<_> =
            chunks.map(|chunk| scope.spawn(|| chunk.iter().try_for_each(sync_file))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
    })?;
    sync_ancestors(directory).with_context(|| format!("cannot sync {}", directory.display()))
}
