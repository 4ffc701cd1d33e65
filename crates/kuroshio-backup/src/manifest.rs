//! `manifest.json`, the only mutable object of a backup. It is written after the objects that it counts, so a
//! backup without it is incomplete, and a missing object is detected.
//!
//! A delayed write can replace it with any earlier manifest, also with that of a deleted backup. So it is only a lower
//! bound. The backup is the one that `origin.json` names, an immutable copy of its first manifest, and it ends before
//! the first object that does not exist.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use kuroshio_client::{DatabaseDefinition, DatabaseDescription};
use kuroshio_proto::{FeedEvent, FeedPosition, HistoryId};
use object_store::PutMode;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_128;

use crate::feed_reader::validate_succession;
use crate::object::{Object, ObjectDirectory};
use crate::restore::{MAX_CLOCK_WAIT_MS, compute_event_horizon_ms};
use crate::settings::{SettingsChange, SourceSettings};
use crate::{Location, RestorePoint};

pub(crate) const MANIFEST_NAME: &str = "manifest.json";
pub(crate) const ORIGIN_NAME: &str = "origin.json";
/// The version of the manifest and of all objects.
const FORMAT_VERSION: u32 = 3;

/// A position in the history of the source database.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    /// The sequence number.
    pub sequence: u64,
    /// Its commit time.
    pub time_ms: u64,
}

impl From<FeedPosition> for Point {
    fn from(position: FeedPosition) -> Self {
        Self { sequence: position.sequence, time_ms: position.history_id.time_ms }
    }
}

impl From<&FeedEvent> for Point {
    fn from(event: &FeedEvent) -> Self {
        event.get_position().into()
    }
}

/// The objects of one kind, whose indexes start at 0.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct ObjectSeries {
    /// Their number.
    pub object_count: u64,
    /// Their total size.
    pub size_bytes: u64,
}

impl ObjectSeries {
    pub(crate) fn add_object(&mut self, size_bytes: u64) {
        self.object_count += 1;
        self.size_bytes += size_bytes;
    }
}

/// The description of a complete backup.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// The random name of the directory that holds the objects.
    pub(crate) backup_id: String,
    /// The name of the source database.
    pub database: String,
    /// The settings before the first of `settings_changes`.
    settings: SourceSettings,
    /// The content of the settings objects.
    #[serde(default)]
    pub(crate) settings_changes: Vec<SettingsChange>,
    /// No page of the snapshot is older, and the feed objects hold every event after it.
    pub(crate) start_sequence: u64,
    /// The earliest point that can be restored, which is that of the newest page.
    pub first_point: Point,
    /// The latest point that can be restored.
    pub last_point: Point,
    /// It completes the feed position of `last_point`. It is 0 if an earlier release wrote the manifest.
    #[serde(default)]
    last_epoch_id: u16,
    /// No event after `last_point` has an earlier commit time.
    #[serde(default)]
    pub(crate) min_next_time_ms: u64,
    /// The commit time at the start, if it was ahead of the source's clocks. A restore waits for it only if a horizon
    /// requires that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) leading_time_ms: Option<u64>,
    /// The snapshot omits only UUIDv7s with an earlier time. It is 0 if an earlier release served or wrote the backup.
    #[serde(default)]
    pub(crate) snapshot_horizon_ms: u64,
    /// The same for the feed. Only [`Self::require_restorable_end`] uses it; a restore computes it from the events.
    #[serde(default)]
    feed_horizon_ms: u64,
    /// The pages of keys and of permanent request ids.
    pub snapshot: ObjectSeries,
    /// The pages of the change feed.
    pub feed: ObjectSeries,
    /// False for a new backup, and for one in format version 1.
    #[serde(skip)]
    has_origin: bool,
}

#[derive(Deserialize)]
struct VersionField {
    format_version: u32,
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    format_version: u32,
    checksum: String,
    backup: Box<RawValue>,
}

fn compute_checksum(content: &RawValue) -> String {
    format!("{:032x}", xxh3_128(content.get().as_bytes()))
}

/// Returns the manifest in the file `name`, if that exists.
async fn read_manifest(location: &Location, name: &str) -> Result<Option<Manifest>> {
    let Some(content) = location.read_bytes(name).await? else { return Ok(None) };
    let describe_damage = || format!("the backup is damaged: {location}/{name}");
    let VersionField { format_version } = serde_json::from_slice(&content).with_context(describe_damage)?;
    ensure!(
        (1..=FORMAT_VERSION).contains(&format_version),
        "{location}/{name} has format_version {format_version}, expected 1..={FORMAT_VERSION}"
    );
    let Envelope { checksum, backup, .. } = serde_json::from_slice(&content).with_context(describe_damage)?;
    ensure!(checksum == compute_checksum(&backup), "{} does not match its checksum", describe_damage());
    let manifest = serde_json::from_str(backup.get()).with_context(describe_damage)?;
    Ok(Some(Manifest { has_origin: format_version > 1, ..manifest }))
}

impl Manifest {
    /// Describes a new backup of `source`, whose scan begins at `start`.
    pub(crate) fn new(source: DatabaseDescription, start: FeedPosition) -> Self {
        Self {
            backup_id: format!("{:032x}", rand::random::<u128>()),
            database: source.record.name.clone(),
            settings: source.into(),
            settings_changes: Vec::new(),
            start_sequence: start.sequence,
            first_point: start.into(),
            last_point: start.into(),
            last_epoch_id: start.history_id.epoch_id,
            min_next_time_ms: 0,
            leading_time_ms: None,
            snapshot_horizon_ms: 0,
            feed_horizon_ms: 0,
            snapshot: ObjectSeries::default(),
            feed: ObjectSeries::default(),
            has_origin: false,
        }
    }

    pub(crate) fn get_last_position(&self) -> FeedPosition {
        let Point { sequence, time_ms } = self.last_point;
        FeedPosition { sequence, history_id: HistoryId { time_ms, epoch_id: self.last_epoch_id } }
    }

    pub(crate) fn set_last_position(&mut self, position: FeedPosition) {
        (self.last_point, self.last_epoch_id) = (position.into(), position.history_id.epoch_id);
    }

    /// Describes the backup at least up to `target`, or up to its end. Returns `None` if `location` holds no complete
    /// backup.
    pub async fn load(location: &Location, target: Option<RestorePoint>) -> Result<Option<Self>> {
        let Some(manifest) = read_manifest(location, MANIFEST_NAME).await? else { return Ok(None) };
        manifest.complete_manifest(location, target).await.map(Some)
    }

    /// Like [`Manifest::load`], but also finds a backup whose process was killed before its first `manifest.json`.
    pub(crate) async fn load_for_extension(location: &Location) -> Result<Option<Self>> {
        for name in [MANIFEST_NAME, ORIGIN_NAME] {
            if let Some(manifest) = read_manifest(location, name).await? {
                return manifest.complete_manifest(location, None).await.map(Some);
            }
        }
        Ok(None)
    }

    async fn complete_manifest(self, location: &Location, target: Option<RestorePoint>) -> Result<Self> {
        let origin = read_manifest(location, ORIGIN_NAME).await?;
        ensure!(
            origin.is_some() || !self.has_origin,
            "the backup is damaged: {location}/{ORIGIN_NAME} is missing"
        );
        let mut manifest = origin.filter(|origin| origin.backup_id != self.backup_id).unwrap_or(self);
        if manifest.has_objects() || location.has_subdirectory(&manifest.backup_id).await? {
            manifest.adopt_objects(&manifest.open_objects(location), target).await?;
        }
        Ok(manifest)
    }

    /// A backup without objects may lack its subdirectory: format version 1 has none, and a copy may omit an empty one.
    pub(crate) fn has_objects(&self) -> bool {
        self.snapshot.object_count + self.count_appended_objects() > 0
    }

    pub(crate) fn open_objects(&self, location: &Location) -> ObjectDirectory {
        ObjectDirectory { location: location.clone(), backup_id: self.backup_id.clone() }
    }

    /// Counts the objects that follow the counted ones. Feed objects after `target` are not read.
    pub(crate) async fn adopt_objects(
        &mut self,
        directory: &ObjectDirectory,
        target: Option<RestorePoint>,
    ) -> Result<()> {
        while target
            .is_none_or(|target| target.has_reached(self.last_point.sequence + 1, self.get_time_range().end))
            && let Some(object) = directory.find_object(self.feed.object_count).await?
        {
            self.add_feed_object(object)?;
        }
        while let Some(object) =
            directory.find_object::<SettingsChange>(self.settings_changes.len() as u64).await?
        {
            self.settings_changes.extend(object.elements);
        }
        Ok(())
    }

    pub(crate) fn add_feed_object(&mut self, object: Object<FeedEvent>) -> Result<()> {
        self.set_last_position(validate_succession(&object.elements, self.last_point.sequence)?);
        self.min_next_time_ms = object.min_next_time_ms.unwrap_or(0);
        self.feed.add_object(object.size_bytes);
        self.raise_feed_horizon(&object.elements);
        Ok(())
    }

    pub(crate) fn raise_feed_horizon(&mut self, events: &[FeedEvent]) {
        self.feed_horizon_ms =
            events.iter().map(compute_event_horizon_ms).fold(self.feed_horizon_ms, u64::max);
    }

    pub(crate) fn count_appended_objects(&self) -> u64 {
        self.feed.object_count + self.settings_changes.len() as u64
    }

    /// Returns the times up to which the backup is known to have every commit.
    pub(crate) fn get_time_range(&self) -> Range<u64> {
        self.first_point.time_ms..self.last_point.time_ms.max(self.min_next_time_ms)
    }

    /// Returns how far `time_ms` is ahead of the source's clock, if a restore would not wait that long.
    pub(crate) fn find_excessive_lead_ms(&self, time_ms: u64) -> Option<u64> {
        let lead_ms = time_ms.saturating_sub(self.min_next_time_ms);
        (self.min_next_time_ms > 0 && lead_ms > MAX_CLOCK_WAIT_MS).then_some(lead_ms)
    }

    /// Fails if a restore would refuse the end of the backup, because the source's clocks were set back since its start.
    pub fn require_restorable_end(&self) -> Result<()> {
        let is_leading = self.leading_time_ms == Some(self.last_point.time_ms);
        let time_ms = if is_leading { self.feed_horizon_ms } else { self.last_point.time_ms };
        if let Some(lead_ms) = self.find_excessive_lead_ms(time_ms) {
            bail!(
                "the backup's last commit time is {lead_ms} ms ahead of the cluster's clock, and cannot be restored before \
                 then; back up to a new location"
            );
        }
        Ok(())
    }

    /// Refuses a location that has lost this backup, or that holds another.
    pub(crate) async fn store_manifest(&mut self, location: &Location) -> Result<()> {
        let backup = serde_json::value::to_raw_value(self)?;
        let envelope =
            Envelope { format_version: FORMAT_VERSION, checksum: compute_checksum(&backup), backup };
        let content = serde_json::to_vec(&envelope)?;
        if !self.has_origin {
            location.write_bytes(ORIGIN_NAME, content.clone(), PutMode::Create).await?;
            self.has_origin = true;
        }
        let origin = read_manifest(location, ORIGIN_NAME).await?;
        let origin =
            origin.with_context(|| format!("the backup was deleted: {location}/{ORIGIN_NAME} is missing"))?;
        ensure!(
            origin.backup_id == self.backup_id,
            "another process has written a backup to {location} meanwhile"
        );
        location.write_bytes(MANIFEST_NAME, content, PutMode::Overwrite).await.map(drop)
    }

    /// Returns the source's settings at `target`, or at the end of the backup.
    pub(crate) fn get_settings(&self, target: Option<RestorePoint>) -> &SourceSettings {
        let change = (self.settings_changes.iter()).rfind(|change| {
            target.is_none_or(|target| target.has_reached(change.first_sequence, change.first_time_ms))
        });
        change.map_or(&self.settings, |change| &change.settings)
    }

    /// Defines the database `name` with the source's placement and settings at `target`, or at the end of the backup.
    pub fn build_definition(&self, name: &str, target: Option<RestorePoint>) -> DatabaseDefinition {
        self.get_settings(target).build_definition(name)
    }
}
