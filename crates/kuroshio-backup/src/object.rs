//! The immutable objects of a backup. Their checksums are 128-bit XXH3, and also cover the object's name, so an object of
//! another index or backup is detected like a flipped bit. A snapshot object is a `postcard` list and its checksum.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_progress::ProgressBar;
use kuroshio_proto::{Entry, codec};
use object_store::PutMode;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::Location;
use crate::chain::ChainId;

const CONCURRENT_PROBE_COUNT: usize = 32;
pub(crate) const CHECKSUM_BYTES: usize = 16;

/// A series, and an index in it.
#[derive(Clone, Copy)]
pub(crate) enum ObjectName {
    Snapshot(ChainId, u64),
    Feed(u64),
    /// That of the feed object with the same index.
    Receipt(u64),
    /// The only one that is replaced; see [`ObjectDirectory::write_idle_progress`].
    IdleProgress,
    /// Only format version 2 has this series.
    Settings(u64),
}

/// The verified content of an object.
pub(crate) struct ListObject<T> {
    pub elements: Vec<T>,
    pub size_bytes: u64,
}

/// The objects of one backup.
#[derive(Clone)]
pub(crate) struct ObjectDirectory {
    pub location: Location,
    pub backup_id: String,
    /// Counts the transferred bytes.
    pub progress: ProgressBar,
}

fn compute_checksum(path: &str, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_128_with_seed(content, xxh3_64(path.as_bytes())).to_le_bytes()
}

/// Encodes `value` and its checksum, for the object at `path`.
pub(crate) fn encode_with_checksum(path: &str, value: &impl Serialize) -> Vec<u8> {
    let mut content = Vec::new();
    codec::encode_into(value, &mut content);
    content.extend(compute_checksum(path, &content));
    content
}

/// Returns `bytes` without their checksum.
pub(crate) fn verify_checksum<'a>(path: &str, bytes: &'a [u8]) -> Result<&'a [u8]> {
    let (content, checksum) = bytes.split_last_chunk().context("it is truncated")?;
    ensure!(*checksum == compute_checksum(path, content), "it does not match its checksum");
    Ok(content)
}

impl ObjectDirectory {
    pub fn build_path(&self, name: ObjectName) -> String {
        let backup_id = &self.backup_id;
        match name {
            ObjectName::Snapshot(ChainId::SOLE, index) => format!("{backup_id}/snapshot-{index:010}"),
            ObjectName::Snapshot(ChainId(id), index) => format!("{backup_id}/snapshot-{id:016x}-{index:010}"),
            ObjectName::Feed(index) => format!("{backup_id}/feed-{index:010}"),
            ObjectName::Receipt(index) => format!("{backup_id}/receipt-{index:010}"),
            ObjectName::IdleProgress => format!("{backup_id}/progress"),
            ObjectName::Settings(index) => format!("{backup_id}/settings-{index:010}"),
        }
    }

    pub fn describe_damage(&self, name: ObjectName) -> String {
        format!("the backup is damaged: {}/{}", self.location, self.build_path(name))
    }

    pub fn describe_absence(&self, name: ObjectName) -> String {
        format!("{} is missing", self.describe_damage(name))
    }

    /// Returns the size of the object.
    pub async fn write_page(&self, name: ObjectName, entries: Vec<Entry>) -> Result<u64> {
        let path = self.build_path(name);
        let content = encode_with_checksum(&path, &entries);
        drop(entries);
        let size_bytes = content.len() as u64;
        self.progress.inc(size_bytes);
        self.location.write_bytes(&path, content, PutMode::Overwrite).await.map(|_| size_bytes)
    }

    /// Returns `None` if the object does not exist.
    pub async fn find_list<T: DeserializeOwned>(&self, name: ObjectName) -> Result<Option<ListObject<T>>> {
        let path = self.build_path(name);
        let Some(object) = self.location.read_bytes(&path, None).await? else { return Ok(None) };
        let decode_list = || anyhow::Ok(codec::decode(verify_checksum(&path, &object)?)?);
        let elements = decode_list().with_context(|| self.describe_damage(name))?;
        Ok(Some(ListObject { elements, size_bytes: object.len() as u64 }))
    }

    pub async fn read_page(&self, name: ObjectName) -> Result<ListObject<Entry>> {
        self.find_list(name).await?.with_context(|| self.describe_absence(name))
    }

    pub async fn require_objects(&self, names: Vec<ObjectName>) -> Result<()> {
        let require_object = |name| async move {
            let is_present = self.location.has_object(&self.build_path(name)).await?;
            ensure!(is_present, "{}; use a new location", self.describe_absence(name));
            Ok(())
        };
        stream::iter(names).map(require_object).buffered(CONCURRENT_PROBE_COUNT).try_collect().await
    }
}
