//! The times at which a database's records are trimmed and its overdue keys are removed.

use kuroshio_proto::DatabaseId;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::descriptor::Descriptor;

/// Returns the most by which trimming follows the end of a record's retention.
pub fn compute_trim_margin_ms(retention_ms: u64) -> u64 {
    (retention_ms / 16).clamp(100, 60_000)
}

/// Returns when the oldest record, from `oldest_time_ms`, is trimmed: within a margin after its retention, which batches
/// deletions. Each database has periodic times with a phase of its own, so its feed and its request records share a run,
/// and databases that were written together are not trimmed together.
pub fn compute_trim_time_ms(
    database: DatabaseId,
    oldest_time_ms: Option<u64>,
    retention_ms: u64,
) -> Option<u64> {
    let margin_ms = compute_trim_margin_ms(retention_ms);
    let latest_time_ms = oldest_time_ms?.saturating_add(retention_ms).saturating_add(margin_ms);
    // The last quarter keeps a run from being due again for the records that its horizon has just missed.
    let period_ms = margin_ms - margin_ms / 4;
    let phase_ms = xxh3_64(&database.0.to_be_bytes()) % period_ms;
    Some(latest_time_ms - (latest_time_ms - phase_ms) % period_ms)
}

impl Descriptor {
    /// Returns the quorum time at which the next maintenance run is due. No overdue key is removed before
    /// `min_expiry_time_ms`, and an unfinished purge or erasure continues at `purge_time_ms`.
    pub fn get_maintenance_time_ms(
        &self,
        database: DatabaseId,
        min_expiry_time_ms: u64,
        purge_time_ms: u64,
    ) -> Option<u64> {
        if self.header.is_sealed() {
            return None;
        }
        let times_ms = [
            self.get_feed_trim_time_ms(database),
            self.get_request_trim_time_ms(database),
            self.get_expiry_time_ms().map(|time_ms| time_ms.max(min_expiry_time_ms)),
            self.contents.has_background_ranges().then_some(purge_time_ms),
        ];
        times_ms.into_iter().flatten().min()
    }

    pub fn get_expiry_time_ms(&self) -> Option<u64> {
        Some(self.contents.earliest_deadline_ms?.saturating_add(self.contents.expiry_delay_ms))
    }

    pub fn get_feed_trim_time_ms(&self, database: DatabaseId) -> Option<u64> {
        if self.contents.feed_bytes > self.header.settings.max_feed_bytes {
            return Some(0);
        }
        compute_trim_time_ms(
            database,
            self.contents.oldest_feed_time_ms,
            self.header.settings.feed_retention_ms,
        )
    }

    pub fn get_request_trim_time_ms(&self, database: DatabaseId) -> Option<u64> {
        if self.contents.timed_records.purge_suffix.is_some() {
            return Some(0);
        }
        compute_trim_time_ms(
            database,
            self.contents.oldest_request_time_ms,
            self.header.settings.request_retention_ms,
        )
    }
}
