//! The immutable objects of a backup. Each is a `postcard` list, followed by a 128-bit XXH3 checksum that also
//! covers the object's name, so an object of another index or backup is detected like a flipped bit.

use anyhow::{Context, Result, ensure};
use kuroshio_proto::{Entry, FeedEvent, codec};
use object_store::PutMode;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::Location;

/// The type of the elements of an object.
pub(crate) trait Element: Serialize + DeserializeOwned + Send + 'static {
    const SERIES_NAME: &'static str;
}

impl Element for Entry {
    const SERIES_NAME: &'static str = "snapshot";
}

impl Element for FeedEvent {
    const SERIES_NAME: &'static str = "feed";
}

/// The objects of one backup.
#[derive(Clone)]
pub(crate) struct ObjectDirectory {
    pub location: Location,
    pub backup_id: String,
}

fn compute_checksum(name: &str, content: &[u8]) -> [u8; 16] {
    xxh3_128_with_seed(content, xxh3_64(name.as_bytes())).to_le_bytes()
}

impl ObjectDirectory {
    fn build_name<T: Element>(&self, index: u64) -> String {
        format!("{}/{}-{index:010}", self.backup_id, T::SERIES_NAME)
    }

    /// Returns the size of the object, or `None` if `mode` is `Create` and it exists.
    pub async fn write_object<T: Element>(
        &self,
        index: u64,
        elements: impl AsRef<[T]>,
        mode: PutMode,
    ) -> Result<Option<u64>> {
        let (name, mut content) = (self.build_name::<T>(index), Vec::new());
        codec::encode_into(&elements.as_ref(), &mut content);
        drop(elements);
        content.extend(compute_checksum(&name, &content));
        let size_bytes = content.len() as u64;
        Ok(self.location.write_bytes(&name, content, mode).await?.then_some(size_bytes))
    }

    /// Returns the verified elements and the size of the object.
    pub async fn read_object<T: Element>(&self, index: u64) -> Result<(Vec<T>, u64)> {
        let name = self.build_name::<T>(index);
        let damage = format!("the backup is damaged: {}/{name}", self.location);
        let object =
            self.location.read_bytes(&name).await?.with_context(|| format!("{damage} is missing"))?;
        let (content, checksum) =
            object.split_last_chunk().with_context(|| format!("{damage} is truncated"))?;
        ensure!(*checksum == compute_checksum(&name, content), "{damage} does not match its checksum");
        Ok((codec::decode(content).context(damage)?, object.len() as u64))
    }
}
