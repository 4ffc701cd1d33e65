//! The retention that a feed really has, once `max_feed_bytes` has trimmed events early.

use foldhash::HashMap;
use kuroshio_proto::DatabaseId;

use crate::format::descriptor::Descriptor;

/// The commit time of the newest event that was trimmed early, and the configured retention.
#[derive(Clone, Copy)]
pub struct EarlyTrim {
    time_ms: u64,
    retention_ms: u64,
}

impl EarlyTrim {
    pub fn from_descriptor(Descriptor { header, contents, .. }: &Descriptor) -> Option<Self> {
        let time_ms = contents.feed_early_trim_time_ms.filter(|_| header.is_active())?;
        Some(Self { time_ms, retention_ms: header.settings.feed_retention_ms })
    }

    /// Returns the age up to which the feed has every event at `now_ms`, if that is less than the configured retention.
    pub fn get_shortened_retention_ms(self, now_ms: u64) -> Option<u64> {
        Some(now_ms.saturating_sub(self.time_ms)).filter(|&age_ms| age_ms < self.retention_ms)
    }
}

/// The early trims of a shard's databases, loaded or not, for the metrics.
#[derive(Default)]
pub struct EarlyTrims(HashMap<DatabaseId, EarlyTrim>);

impl EarlyTrims {
    pub fn update_database(&mut self, database: DatabaseId, descriptor: &Descriptor) {
        match EarlyTrim::from_descriptor(descriptor) {
            Some(trim) => self.0.insert(database, trim),
            None => self.0.remove(&database),
        };
    }

    /// Adds what a new leader has read from the store, unless it knows of a later trim.
    pub fn add_scanned_trims(&mut self, trims: Vec<(DatabaseId, EarlyTrim)>) {
        for (database, trim) in trims {
            self.0.entry(database).or_insert(trim);
        }
    }

    pub fn iter_shortened_retentions_ms(&self, now_ms: u64) -> impl Iterator<Item = u64> + Clone {
        self.0.values().filter_map(move |trim| trim.get_shortened_retention_ms(now_ms))
    }
}
