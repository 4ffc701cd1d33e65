//! The immutable objects of a backup. Each is a `postcard` list, followed by a 128-bit XXH3 checksum that also
//! covers the object's name, so an object of another index or backup is detected like a flipped bit. Since format
//! version 2, the list of a feed object is followed by its `min_next_time_ms`.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_proto::{Entry, FeedEvent, codec};
use object_store::PutMode;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::Location;
use crate::settings::SettingsChange;

const CONCURRENT_PROBE_COUNT: usize = 32;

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

impl Element for SettingsChange {
    const SERIES_NAME: &'static str = "settings";
}

/// The verified content of an object.
pub(crate) struct Object<T> {
    pub elements: Vec<T>,
    /// No event after those of a feed object has an earlier commit time.
    pub min_next_time_ms: Option<u64>,
    pub size_bytes: u64,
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
        min_next_time_ms: Option<u64>,
        mode: PutMode,
    ) -> Result<Option<u64>> {
        let (name, mut content) = (self.build_name::<T>(index), Vec::new());
        codec::encode_into(&elements.as_ref(), &mut content);
        drop(elements);
        min_next_time_ms.inspect(|time_ms| codec::encode_into(time_ms, &mut content));
        content.extend(compute_checksum(&name, &content));
        let size_bytes = content.len() as u64;
        Ok(self.location.write_bytes(&name, content, mode).await?.then_some(size_bytes))
    }

    fn describe_damage<T: Element>(&self, index: u64) -> String {
        format!("the backup is damaged: {}/{}", self.location, self.build_name::<T>(index))
    }

    /// Returns `None` if the object does not exist.
    pub async fn find_object<T: Element>(&self, index: u64) -> Result<Option<Object<T>>> {
        let (name, damage) = (self.build_name::<T>(index), self.describe_damage::<T>(index));
        let Some(object) = self.location.read_bytes(&name).await? else { return Ok(None) };
        let (content, checksum) =
            object.split_last_chunk().with_context(|| format!("{damage} is truncated"))?;
        ensure!(*checksum == compute_checksum(&name, content), "{damage} does not match its checksum");
        let (elements, trailer) = codec::decode_prefix(content).context(damage.clone())?;
        let min_next_time_ms =
            (!trailer.is_empty()).then(|| codec::decode(trailer)).transpose().context(damage)?;
        Ok(Some(Object { elements, min_next_time_ms, size_bytes: object.len() as u64 }))
    }

    pub async fn read_object<T: Element>(&self, index: u64) -> Result<Object<T>> {
        self.find_object(index)
            .await?
            .with_context(|| format!("{} is missing", self.describe_damage::<T>(index)))
    }

    /// Fails unless the first `object_count` objects exist.
    pub async fn require_objects<T: Element>(&self, object_count: u64) -> Result<()> {
        let require_object = |index| async move {
            let is_present = self.location.has_object(&self.build_name::<T>(index)).await?;
            ensure!(is_present, "{} is missing; use a new location", self.describe_damage::<T>(index));
            Ok(())
        };
        stream::iter(0..object_count)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_PROBE_COUNT, require_object)
            .await
    }
}
