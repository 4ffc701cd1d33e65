//! Limits what small requests write to a disk that is near or below its reserve.
//!
//! A pop, a failed check or a range deletion can write thousands of times its own size, and cannot be refused once it is
//! stamped. So a shard stamps them only as fast as the measurements of the free space can follow. A bundle counts with an
//! upper bound until its batch is evaluated, and its actual expansion counts against a rate.

use indexmap::IndexSet;
use kuroshio_proto::{Bundle, DatabaseId};

use crate::record_limit::compute_max_record_bytes;

/// The rate is the free space per this duration. Log, history and rows together take about five times an expansion.
const FREE_SPACE_PERIOD_US: u64 = 32_000_000;
const BURST_US: u64 = 100_000;
/// The fraction of the free space that the upper bounds of unevaluated bundles may reach.
const RESERVATION_DIVISOR: u64 = 64;

#[derive(Default)]
pub(crate) struct DiskThrottle {
    /// The free space of the shard's fullest disk, or `None` if all disks are far from their reserves.
    free_bytes: Option<u64>,
    /// The sum of [`compute_max_expansion_bytes`] over the stamped bundles of unevaluated batches.
    pub reserved_bytes: u64,
    /// The theoretical arrival time of the generic cell rate algorithm.
    rate_time_us: u64,
    waiting_databases: IndexSet<DatabaseId, foldhash::fast::RandomState>,
}

impl DiskThrottle {
    /// The new rate also applies to the bytes that were charged before.
    pub fn set_free_bytes(&mut self, free_bytes: Option<u64>, now_us: u64) {
        let previous_bytes = std::mem::replace(&mut self.free_bytes, free_bytes);
        if previous_bytes != free_bytes {
            let remaining_us = std::mem::take(&mut self.rate_time_us).saturating_sub(now_us);
            self.charge_bytes(
                remaining_us.saturating_mul(previous_bytes.unwrap_or(0)) / FREE_SPACE_PERIOD_US,
                now_us,
            );
        }
    }

    /// Returns the time from which a bundle may be stamped, or `None` if it has to wait for an evaluation.
    fn get_admission_time_us(&self) -> Option<u64> {
        let Some(free_bytes) = self.free_bytes else { return Some(0) };
        (self.reserved_bytes <= free_bytes / RESERVATION_DIVISOR)
            .then(|| self.rate_time_us.saturating_sub(BURST_US))
    }

    /// Returns whether `database` may stamp a bundle that expands. If not, it waits behind the other databases.
    pub fn admit_database(&mut self, database: DatabaseId, now_us: u64) -> bool {
        let is_admitted = self.free_bytes.is_none()
            || database.is_system()
            || (self.get_admission_time_us().is_some_and(|time_us| time_us <= now_us)
                && !self.waiting_databases.contains(&database));
        if !is_admitted {
            self.waiting_databases.insert(database);
        }
        is_admitted
    }

    pub fn charge_bytes(&mut self, size_bytes: u64, now_us: u64) {
        if let Some(free_bytes) = self.free_bytes {
            let duration_us = size_bytes * FREE_SPACE_PERIOD_US / free_bytes.max(size_bytes).max(1);
            self.rate_time_us = self.rate_time_us.max(now_us) + duration_us;
        }
    }

    /// Returns the time from which [`Self::pop_due_database`] has a result.
    pub fn get_next_time_us(&self) -> Option<u64> {
        self.waiting_databases.first().and_then(|_| self.get_admission_time_us())
    }

    pub fn pop_due_database(&mut self, now_us: u64) -> Option<DatabaseId> {
        self.get_next_time_us().filter(|time_us| *time_us <= now_us)?;
        self.waiting_databases.shift_remove_index(0)
    }
}

/// Returns an upper bound of the stored keys and values that `bundle` copies to its record and its feed event.
pub(crate) fn compute_max_expansion_bytes(bundle: &Bundle) -> u64 {
    let returns_entries =
        !bundle.checks.is_empty() || bundle.iter_footprints().any(|footprint| footprint.returns_entries());
    bundle.compute_max_feed_bytes() as u64
        + if returns_entries { compute_max_record_bytes(Some(bundle)) } else { 0 }
}
