//! The messages that administer databases and tokens.

use std::fmt;

use kuroshio_proto::DatabaseSettings;

use crate::v1;

impl From<DatabaseSettings> for v1::DatabaseSettings {
    fn from(settings: DatabaseSettings) -> Self {
        Self {
            max_size_bytes: Some(settings.max_size_bytes),
            max_commits_per_s: Some(settings.max_commits_per_s.unwrap_or(0)),
            request_retention_ms: Some(settings.request_retention_ms),
            feed_retention_ms: Some(settings.feed_retention_ms),
            max_feed_bytes: Some(settings.max_feed_bytes),
            initial_sequence: Some(settings.initial_sequence),
            load_id: settings.load_id,
            finishes_load: false,
            next_load_id: None,
        }
    }
}

impl From<v1::DatabaseSettings> for DatabaseSettings {
    fn from(settings: v1::DatabaseSettings) -> Self {
        let defaults = Self::default();
        Self {
            max_size_bytes: settings.max_size_bytes.unwrap_or(defaults.max_size_bytes),
            max_commits_per_s: settings.max_commits_per_s.filter(|&rate| rate > 0),
            request_retention_ms: settings.request_retention_ms.unwrap_or(defaults.request_retention_ms),
            feed_retention_ms: settings.feed_retention_ms.unwrap_or(defaults.feed_retention_ms),
            max_feed_bytes: settings.max_feed_bytes.unwrap_or(defaults.max_feed_bytes),
            initial_sequence: settings.initial_sequence.unwrap_or(defaults.initial_sequence),
            load_id: settings.load_id,
        }
    }
}

/// Omits the token, so that a log line does not disclose it.
impl fmt::Debug for v1::IssuedToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("IssuedToken").field("record", &self.record).finish_non_exhaustive()
    }
}
