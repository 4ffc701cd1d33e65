//! The directory that holds a node's log, state store and copy of the catalog.
//!
//! An identity file binds the directory to one node of one cluster, and gives it a random disk id. A directory
//! that lost its content gets a new disk id, so its replicas return as learners. Corrupt content is moved to a
//! `corrupt-TIME` subdirectory and never deleted, because it may hold the only copy of a shard.

mod ownership;
mod read_errors;
mod startup_space;
mod version_file;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use kuroshio_catalog::VersionRecord;
use kuroshio_proto::{DiskId, NodeId, codec};
use kuroshio_storage::{StorageError, create_directory, sync_directory};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::read_errors::quarantine_unreadable_file;
use self::read_errors::{READ_ERROR_FILE, is_read_error};
use crate::file_sync::sync_entries;
use crate::files::{read_json_file, write_json_file, write_private_file};

const FORMAT_VERSION: u32 = 1;
const IDENTITY_FILE: &str = "identity.json";
const LOCK_FILE: &str = "lock";
/// Left by a process that found corruption while it ran, for the next start.
const CORRUPTION_FILE: &str = "corruption.txt";
const RESET_SECRET_FILE: &str = "reset-secret";
const LOG_DIRECTORY: &str = "log";
const STORE_DIRECTORY: &str = "store";
const CATALOG_FILE: &str = "catalog";
const CONTENT_NAMES: [&str; 5] =
    [IDENTITY_FILE, LOG_DIRECTORY, STORE_DIRECTORY, CATALOG_FILE, CORRUPTION_FILE];
/// Collects the content during a reset, and then becomes `corrupt-TIME`.
const PENDING_QUARANTINE_DIRECTORY: &str = "quarantine.tmp";

/// The node to which a data directory belongs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskOwner {
    /// The random id of the cluster.
    pub cluster_id: String,
    /// The name of the node.
    pub node_name: String,
}

#[derive(Serialize, Deserialize)]
struct Identity {
    format_version: u32,
    owner: DiskOwner,
    disk: DiskId,
    /// Tells a damaged file from one that belongs to another node or format version.
    checksum: u32,
}

impl Identity {
    fn new(format_version: u32, owner: DiskOwner, disk: DiskId) -> Self {
        let checksum = xxh3_64(&codec::encode(&(format_version, &owner, disk))) as u32;
        Self { format_version, owner, disk, checksum }
    }

    /// Returns the version that the file states, whatever its other fields are, unless its checksum proves that it
    /// was written with the current version.
    fn read_format_version(path: &Path) -> Option<u32> {
        let json: serde_json::Value = read_json_file(path).ok()?;
        let is_current = Self::deserialize(&json).is_ok_and(|stored| {
            stored.checksum == Self::new(FORMAT_VERSION, stored.owner, stored.disk).checksum
        });
        u32::deserialize(json.get("format_version")?).ok().filter(|_| !is_current)
    }

    fn read_file(path: &Path) -> Result<Self> {
        let Self { format_version, owner, disk, checksum } = read_json_file(path)?;
        let identity = Self::new(format_version, owner, disk);
        ensure!(
            checksum == identity.checksum,
            "{} has checksum {checksum}, expected {}",
            path.display(),
            identity.checksum
        );
        Ok(identity)
    }
}

/// An open data directory, locked against other processes.
pub struct DataDirectory {
    path: PathBuf,
    identity: Identity,
    lock_file: File,
    version_record: Mutex<Option<VersionRecord>>,
}

impl Drop for DataDirectory {
    /// Closing the file keeps the lock while a child process that another thread is starting has a copy of it.
    fn drop(&mut self) {
        _ = self.lock_file.unlock();
    }
}

impl DataDirectory {
    /// Creates the data directory of a founding node, with the `disk` id that the cluster specification names.
    pub fn initialize_directory(path: &Path, owner: DiskOwner, disk: DiskId) -> Result<()> {
        write_json_file(&path.join(IDENTITY_FILE), &Identity::new(FORMAT_VERSION, owner, disk))
    }

    /// Returns the disk id of the data directory of a joining node, which it creates unless it exists.
    pub fn ensure_identity(path: &Path, owner: DiskOwner) -> Result<DiskId> {
        Ok(Self::open(path, owner, None)?.get_disk())
    }

    /// `node` is `None` for a node that has no id yet, and so no content.
    pub(crate) fn open(path: &Path, owner: DiskOwner, node: Option<NodeId>) -> Result<Self> {
        let lock_file = create_directory(path)
            .and_then(|()| File::create(path.join(LOCK_FILE)))
            .with_context(|| format!("cannot open data_directory {}", path.display()))?;
        lock_file
            .try_lock()
            .with_context(|| format!("another process uses data_directory {}", path.display()))?;
        sync_entries(path, &CONTENT_NAMES)?;
        let identity = Identity::new(FORMAT_VERSION, owner, DiskId(0));
        let mut directory =
            Self { path: path.to_owned(), identity, lock_file, version_record: Mutex::default() };
        if let Err(error) = directory.release_startup_space(directory.measure_space()?.0) {
            tracing::warn!(%error, "cannot release the disk space that is kept for a start");
        }
        for file_path in directory.list_owner_paths().into_iter().chain([path.join(IDENTITY_FILE)]) {
            quarantine_unreadable_file(&file_path)?;
        }
        if let Some(format_version) = Identity::read_format_version(&path.join(IDENTITY_FILE)) {
            ensure!(
                format_version == FORMAT_VERSION,
                "data_directory {} has format_version {format_version}, expected {FORMAT_VERSION}",
                path.display()
            );
        }
        let content_disks = node.map_or(Ok(Vec::new()), |node| directory.verify_owner_files(node))?;
        if let [disk] = content_disks[..]
            && directory.is_identity_unwritten()
        {
            directory.assign_disk(disk)?;
        }
        match Identity::read_file(&path.join(IDENTITY_FILE)) {
            Ok(identity) => {
                let (owner, expected_owner) = (&identity.owner, &directory.identity.owner);
                ensure!(
                    owner == expected_owner,
                    "data_directory {} belongs to node {:?} of cluster {}, expected node {:?} of cluster {}",
                    path.display(),
                    owner.node_name,
                    owner.cluster_id,
                    expected_owner.node_name,
                    expected_owner.cluster_id
                );
                directory.identity = identity;
                match content_disks[..] {
                    // A repeated installation has brought back the node's first disk id, which may found shards.
                    [disk] if disk != directory.get_disk() => directory.assign_disk(disk)?,
                    [_, _] => directory.reset_directory("the log and the store are from different disks")?,
                    _ => {}
                }
            }
            Err(error) if is_access_error(&error) => return Err(error),
            Err(error) => directory.reset_directory(&format!("{error:#}"))?,
        }
        if path.join(CORRUPTION_FILE).try_exists()? {
            let cause = fs::read_to_string(path.join(CORRUPTION_FILE));
            directory
                .reset_directory(&cause.unwrap_or_else(|error| format!("{CORRUPTION_FILE}: {error}")))?;
        } else if path.join(PENDING_QUARANTINE_DIRECTORY).try_exists()? {
            directory.reset_directory("an earlier quarantine was interrupted")?;
        }
        directory.resolve_read_error()?;
        directory.load_version_record()?;
        Ok(directory)
    }

    /// Moves the content aside and assigns a new disk id. The identity moves first, so that a crash in
    /// between repeats the reset.
    pub(crate) fn reset_directory(&mut self, cause: &str) -> Result<()> {
        let pending_path = self.path.join(PENDING_QUARANTINE_DIRECTORY);
        for name in CONTENT_NAMES {
            if self.path.join(name).try_exists()? {
                create_directory(&pending_path)
                    .and_then(|()| fs::rename(self.path.join(name), pending_path.join(name)))
                    .and_then(|()| sync_directory(&pending_path))
                    .and_then(|()| sync_directory(&self.path))
                    .with_context(|| format!("cannot move {name} to {}", pending_path.display()))?;
            }
        }
        if pending_path.try_exists()? {
            let quarantine_path =
                self.path.join(format!("corrupt-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_millis()));
            fs::rename(&pending_path, &quarantine_path)
                .with_context(|| format!("cannot create {}", quarantine_path.display()))?;
            tracing::error!(cause, moved_to = %quarantine_path.display(), "the data directory is corrupt");
        }
        tracing::info!("starting with an empty data directory; replicas join as learners");
        self.assign_disk(DiskId(rand::random()))
    }

    fn assign_disk(&mut self, disk: DiskId) -> Result<()> {
        self.identity = Identity::new(FORMAT_VERSION, self.identity.owner.clone(), disk);
        write_json_file(&self.path.join(IDENTITY_FILE), &self.identity)
    }

    /// Makes the next start discard the content after corruption, or examine the file of a failed read.
    pub(crate) fn record_error(&self, error: &StorageError) {
        let (name, cause) = match error {
            StorageError::Corruption(cause) => (CORRUPTION_FILE, cause),
            StorageError::Io(cause) if is_read_error(cause) => (READ_ERROR_FILE, cause),
            _ => return,
        };
        if let Err(write_error) = write_private_file(&self.path.join(name), cause.as_bytes()) {
            tracing::error!("{write_error:#}");
        }
    }

    /// Returns the secret of QUIC's stateless resets, which must outlast a rotation of `key_pem`. It is derived from
    /// that key if the file is missing, so that it usually outlasts the disk too.
    pub(crate) fn load_reset_secret(&self, key_pem: &str) -> [u8; 32] {
        let path = self.path.join(RESET_SECRET_FILE);
        fs::read(&path).ok().and_then(|content| content.try_into().ok()).unwrap_or_else(|| {
            let secret = Sha256::digest(format!("kuroshio stateless reset {key_pem}"));
            if let Err(error) = write_private_file(&path, &secret) {
                tracing::warn!("{error:#}");
            }
            secret.into()
        })
    }

    /// Returns the free and the total bytes of the file system.
    pub(crate) fn measure_space(&self) -> Result<(u64, u64)> {
        let statistics = rustix::fs::statvfs(&self.path)?;
        Ok((statistics.f_bavail * statistics.f_frsize, statistics.f_blocks * statistics.f_frsize))
    }

    pub(crate) fn get_disk(&self) -> DiskId {
        self.identity.disk
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.path.join(LOG_DIRECTORY)
    }

    pub(crate) fn get_store_path(&self) -> PathBuf {
        self.path.join(STORE_DIRECTORY)
    }

    pub(crate) fn get_catalog_path(&self) -> PathBuf {
        self.path.join(CATALOG_FILE)
    }
}

/// A file that exists but cannot be read, for lack of permission perhaps, says nothing about the data.
fn is_access_error(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(std::io::Error::kind);
    !matches!(kind, None | Some(std::io::ErrorKind::NotFound | std::io::ErrorKind::InvalidData))
}

#[cfg(test)]
mod tests;
