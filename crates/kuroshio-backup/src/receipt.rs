//! A receipt is a small object that follows its feed object, and precedes every report of it.
//!
//! The manifest is written less often, and a delayed write can replace it with an earlier one. So only a receipt shows that the
//! last object was lost. No restore needs a receipt, and earlier releases wrote none. A pass that
//! stores no feed object replaces the object `progress` instead.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use object_store::PutMode;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::object::{ObjectDirectory, ObjectName, encode_with_checksum};
use crate::record::{Progress, Record};

/// The search for feed objects after a missing one probes each distance up to the first number, and the powers of two up to
/// the second.
const DENSE_PROBE_DISTANCE: u64 = 16;
const MAX_PROBE_DISTANCE: u64 = 4096;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Receipt {
    index: u64,
    /// No event of the feed object has an earlier commit time.
    min_time_ms: u64,
}

impl Receipt {
    pub fn from_records(index: u64, records: &[Record]) -> Self {
        let find_time_ms = |record: &Record| match record {
            Record::Events { events, .. } => Some(events.first()?.time_ms),
            _ => None,
        };
        Self { index, min_time_ms: records.iter().filter_map(find_time_ms).min().unwrap_or(u64::MAX) }
    }
}

impl ObjectDirectory {
    pub async fn write_receipt(&self, Receipt { index, min_time_ms }: Receipt) -> Result<()> {
        self.write_element(ObjectName::Receipt(index), min_time_ms).await
    }

    /// Stores the `progress` of a pass that follows `object_count` feed objects.
    pub async fn write_idle_progress(&self, object_count: u64, progress: &Progress) -> Result<()> {
        self.write_element(ObjectName::IdleProgress, (object_count, progress)).await
    }

    /// Returns the stored progress, if it follows `object_count` feed objects.
    pub async fn find_idle_progress(&self, object_count: u64) -> Option<Progress> {
        let (stored_count, progress): (u64, _) = self.find_element(ObjectName::IdleProgress).await?;
        (stored_count == object_count).then_some(progress)
    }

    async fn write_element(&self, name: ObjectName, element: impl Serialize) -> Result<()> {
        let path = self.build_path(name);
        self.location
            .write_bytes(&path, encode_with_checksum(&path, &vec![element]), PutMode::Overwrite)
            .await
            .map(drop)
    }

    /// Without the object, a restore only refuses more points.
    async fn find_element<T: DeserializeOwned>(&self, name: ObjectName) -> Option<T> {
        self.find_list(name).await.ok()??.elements.pop()
    }

    /// Returns a time that no event of the feed object `index` precedes. It is 0 without a readable receipt.
    pub async fn fetch_min_event_time_ms(&self, index: u64) -> u64 {
        self.find_element(ObjectName::Receipt(index)).await.unwrap_or(0)
    }

    /// Fails if the feed object `index` does not exist, although it was written. Returns false if it exists after all.
    pub async fn require_feed_end(&self, index: u64) -> Result<bool> {
        let has_object = async |name| self.location.has_object(&self.build_path(name)).await;
        let distances = (1..=MAX_PROBE_DISTANCE)
            .filter(|&distance| distance <= DENSE_PROBE_DISTANCE || distance.is_power_of_two());
        let has_later_object = async |distance| {
            self.location.is_object_served(&self.build_path(ObjectName::Feed(index + distance))).await
        };
        let (later_results, has_receipt) = tokio::try_join!(
            try_join_all(distances.map(&has_later_object)),
            has_object(ObjectName::Receipt(index))
        )?;
        let was_written = has_receipt || later_results.contains(&true);
        // A concurrent process may have written it since the caller's read.
        let name = ObjectName::Feed(index);
        ensure!(!was_written || has_object(name).await?, self.describe_absence(name));
        Ok(!was_written)
    }
}
