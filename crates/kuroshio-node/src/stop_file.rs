//! Passes the replicas' stop records to the next process, in a file that exists only in the machine's memory.
//!
//! A disk image must not restore a record, because the replica may have continued since. Without the file, a start only
//! waits for more voters, so no error here is fatal.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::channel::mpsc;
use kuroshio_core::{ShardInput, StopRecords};
use kuroshio_proto::codec;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_128;

use crate::files::write_private_file;
use crate::node::Node;

const DIRECTORY: &str = "/dev/shm";
const FORMAT_VERSION: u8 = 1;
/// The time for which the exit waits for the loops of the shards.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Reads and deletes the file at `path`. Every user can create files in its directory.
fn take_records(path: &Path) -> Result<StopRecords> {
    let mut file = match rustix::fs::open(path, OFlags::NOFOLLOW | OFlags::NONBLOCK, Mode::empty()) {
        Err(Errno::NOENT) => return Ok(StopRecords::new()),
        result => File::from(result?),
    };
    fs::remove_file(path).context("cannot delete the file")?;
    let (owner_id, user_id) = (file.metadata()?.uid(), rustix::process::geteuid().as_raw());
    ensure!(owner_id == user_id, "the owner is {owner_id}, expected {user_id}");
    let file_system_type = rustix::fs::fstatfs(&file)?.f_type;
    ensure!(
        file_system_type == libc::TMPFS_MAGIC,
        "the file system has type {file_system_type:#x}, expected tmpfs"
    );
    let mut content = Vec::new();
    file.read_to_end(&mut content)?;
    let (version, records): (u8, _) = codec::decode_prefix(&content)?;
    ensure!(version == FORMAT_VERSION, "the format version is {version}, expected {FORMAT_VERSION}");
    Ok(codec::decode(records)?)
}

impl Node {
    fn get_stop_file_path(&self) -> PathBuf {
        let cluster_hash = xxh3_128(self.config.cluster_id.as_bytes());
        Path::new(DIRECTORY).join(format!("kuroshio-{cluster_hash:032x}-{}.stop", self.id))
    }

    pub(crate) fn load_stop_records(&self) {
        let path = self.get_stop_file_path();
        match take_records(&path) {
            Ok(records) => self.core.restore_stop_records(records),
            Err(error) => {
                tracing::warn!(path = %path.display(), error = format!("{error:#}"), "ignoring the stop records")
            }
        }
    }

    /// It follows the shutdown of the gateway and of the transport.
    pub(crate) async fn store_stop_records(&self) {
        let (sender, receiver) = mpsc::unbounded();
        self.broadcast_shard_input(move || {
            let sender = sender.clone();
            ShardInput::from_call(move |replica, _| {
                if let Some(record) = replica.build_stop_record() {
                    // The receiver is gone after its timeout.
                    _ = sender.unbounded_send((replica.get_shard(), record));
                }
            })
        });
        let records: StopRecords =
            receiver.take_until(tokio::time::sleep(COLLECTION_TIMEOUT)).collect().await;
        if !records.is_empty()
            && let Err(error) =
                write_private_file(&self.get_stop_file_path(), &codec::encode(&(FORMAT_VERSION, records)))
        {
            tracing::warn!(error = format!("{error:#}"), "cannot store the stop records");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_is_deleted_when_it_is_read_and_no_link_is_followed() {
        let directory = tempfile::tempdir_in(DIRECTORY).unwrap();
        let [path, link_path] = ["file", "link"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&path, &link_path).unwrap();
        for version in [FORMAT_VERSION, FORMAT_VERSION + 1] {
            write_private_file(&path, &codec::encode(&(version, StopRecords::new()))).unwrap();
            assert!(take_records(&link_path).is_err());
            assert_eq!(take_records(&path).is_ok(), version == FORMAT_VERSION);
            assert!(!path.exists());
        }
    }
}
