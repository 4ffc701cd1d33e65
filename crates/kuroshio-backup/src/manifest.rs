//! `manifest.json`, the only mutable object of a backup. It is written after the objects that it counts, so a
//! backup without it is incomplete, and a missing object is detected.

use anyhow::{Context, Result, ensure};
use kuroshio_client::{DatabaseDefinition, DatabaseRecord, SettingsUpdate, Survive};
use object_store::PutMode;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_128;

use crate::Location;

const MANIFEST_NAME: &str = "manifest.json";
/// The version of the manifest and of all objects.
const FORMAT_VERSION: u32 = 1;

/// A position in the history of the source database.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    /// The sequence number.
    pub sequence: u64,
    /// Its commit time.
    pub time_ms: u64,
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

/// The placement and settings of the source when the backup was last started or resumed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SourceSettings {
    home_region: String,
    survives_region: bool,
    max_size_bytes: u64,
    max_commits_per_s: Option<u32>,
    request_retention_ms: u64,
    feed_retention_ms: u64,
    max_feed_bytes: u64,
}

impl From<DatabaseRecord> for SourceSettings {
    fn from(DatabaseRecord { home_region, survive, settings, .. }: DatabaseRecord) -> Self {
        Self {
            home_region,
            survives_region: survive == Survive::Region,
            max_size_bytes: settings.max_size_bytes,
            max_commits_per_s: settings.max_commits_per_s,
            request_retention_ms: settings.request_retention_ms,
            feed_retention_ms: settings.feed_retention_ms,
            max_feed_bytes: settings.max_feed_bytes,
        }
    }
}

/// The description of a complete backup.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// The random name of the directory that holds the objects.
    pub(crate) backup_id: String,
    /// The name of the source database.
    pub database: String,
    pub(crate) settings: SourceSettings,
    /// No page of the snapshot is older, and the feed objects hold every event after it.
    pub(crate) start_sequence: u64,
    /// The earliest point that can be restored, which is that of the newest page.
    pub first_point: Point,
    /// The latest point that can be restored.
    pub last_point: Point,
    /// The source had no commit after `last_point` until this time.
    pub(crate) current_at_ms: u64,
    /// The pages of keys and of permanent request ids.
    pub snapshot: ObjectSeries,
    /// The pages of the change feed.
    pub feed: ObjectSeries,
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

impl Manifest {
    /// Returns `None` if `location` holds no complete backup.
    pub async fn load(location: &Location) -> Result<Option<Self>> {
        let Some(content) = location.read_bytes(MANIFEST_NAME).await? else { return Ok(None) };
        let describe_damage = || format!("the backup is damaged: {location}/{MANIFEST_NAME}");
        let VersionField { format_version } =
            serde_json::from_slice(&content).with_context(describe_damage)?;
        ensure!(
            format_version == FORMAT_VERSION,
            "{location}/{MANIFEST_NAME} has format_version {format_version}, expected {FORMAT_VERSION}"
        );
        let Envelope { checksum, backup, .. } =
            serde_json::from_slice(&content).with_context(describe_damage)?;
        ensure!(checksum == compute_checksum(&backup), "{} does not match its checksum", describe_damage());
        serde_json::from_str(backup.get()).with_context(describe_damage)
    }

    /// Returns false if `mode` is `Create` and the location has a manifest.
    pub(crate) async fn store_manifest(&self, location: &Location, mode: PutMode) -> Result<bool> {
        let backup = serde_json::value::to_raw_value(self)?;
        let envelope =
            Envelope { format_version: FORMAT_VERSION, checksum: compute_checksum(&backup), backup };
        location.write_bytes(MANIFEST_NAME, serde_json::to_vec(&envelope)?, mode).await
    }

    /// Defines the database `name` with the placement and settings of the source.
    pub fn build_definition(&self, name: &str) -> DatabaseDefinition {
        let source = &self.settings;
        DatabaseDefinition {
            name: name.into(),
            home_region: source.home_region.clone(),
            survive: Some(if source.survives_region { Survive::Region } else { Survive::Zone }),
            settings: SettingsUpdate {
                max_size_bytes: Some(source.max_size_bytes),
                max_commits_per_s: source.max_commits_per_s,
                request_retention_ms: Some(source.request_retention_ms),
                feed_retention_ms: Some(source.feed_retention_ms),
                max_feed_bytes: Some(source.max_feed_bytes),
                ..SettingsUpdate::default()
            },
        }
    }
}
