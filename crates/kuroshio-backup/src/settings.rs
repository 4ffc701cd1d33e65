//! The identity, placement and settings of a backup's source. A change of them has no feed event, so each extension
//! reads them again.

use kuroshio_client::{DatabaseDefinition, DatabaseDescription, DatabaseRecord, SettingsUpdate, Survive};
use kuroshio_grpc::v1::DatabaseHead;
use kuroshio_proto::REVISIONS_PER_INCARNATION;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SourceSettings {
    /// Empty in format version 1.
    #[serde(default)]
    pub instance_id: String,
    /// The revision, the number of moves begun, and whether the last has ended. It increases with every change.
    #[serde(default)]
    version: (u64, u64, bool),
    pub home_region: String,
    survives_region: bool,
    max_size_bytes: u64,
    max_commits_per_s: Option<u32>,
    request_retention_ms: u64,
    feed_retention_ms: u64,
    max_feed_bytes: u64,
}

/// Settings that apply to every point beyond those that the backup covered before it read them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SettingsChange {
    pub first_sequence: u64,
    pub first_time_ms: u64,
    pub settings: SourceSettings,
}

impl From<DatabaseDescription> for SourceSettings {
    fn from(source: DatabaseDescription) -> Self {
        Self::new(
            &source.record,
            source.instance_id,
            (source.revision, source.move_count, source.moving_to.is_none()),
        )
    }
}

impl SourceSettings {
    fn new(record: &DatabaseRecord, instance_id: String, version: (u64, u64, bool)) -> Self {
        let DatabaseRecord { home_region, survive, settings, .. } = record;
        Self {
            instance_id,
            version,
            home_region: home_region.clone(),
            survives_region: *survive == Survive::Region,
            max_size_bytes: settings.max_size_bytes,
            max_commits_per_s: settings.max_commits_per_s,
            request_retention_ms: settings.request_retention_ms,
            feed_retention_ms: settings.feed_retention_ms,
            max_feed_bytes: settings.max_feed_bytes,
        }
    }

    pub fn from_head(head: DatabaseHead) -> (DatabaseRecord, Self) {
        let record = head.definition.unwrap_or_default().into();
        let settings =
            Self::new(&record, head.instance_id, (head.revision, head.move_count, !head.is_moving));
        (record, settings)
    }

    /// Returns `None` in format version 1.
    pub fn get_incarnation(&self) -> Option<u64> {
        (!self.instance_id.is_empty()).then_some(self.version.0 / REVISIONS_PER_INCARNATION)
    }

    pub fn is_successor_of(&self, stored: &Self) -> bool {
        self.version >= stored.version && self != stored
    }

    pub fn build_definition(&self, name: &str) -> DatabaseDefinition {
        DatabaseDefinition {
            name: name.into(),
            home_region: self.home_region.clone(),
            survive: Some(if self.survives_region { Survive::Region } else { Survive::Zone }),
            settings: SettingsUpdate {
                max_size_bytes: Some(self.max_size_bytes),
                max_commits_per_s: self.max_commits_per_s,
                request_retention_ms: Some(self.request_retention_ms),
                feed_retention_ms: Some(self.feed_retention_ms),
                max_feed_bytes: Some(self.max_feed_bytes),
                ..SettingsUpdate::default()
            },
        }
    }
}
