//! The time that a node puts into its request ids.
//!
//! A database refuses an id that is older than its retention, by the commit time of a quorum. If a node used its wall
//! clock alone, one slow clock would stop its reports, its catalog writes and its KV Connect writes. So the node
//! corrects that clock with the commit time of its latest report. No safety property depends on the result.

use std::time::Duration;

use kuroshio_proto::{
    Bundle, ClockState, DatabaseSettings, Now, Operation, OperationResult, RequestError, RequestId, Route,
    UnknownReason,
};

use crate::Catalog;
use crate::catalog_client::{CATALOG_ROUTE, CatalogClient};
use crate::shard_comparison::Presence;

/// A wall clock that leads by less is trusted, because the region's commit time may be standing still, and an id from
/// the near future is harmless. It is below the day from which an id counts toward a database's size.
const MAX_TRUSTED_LEAD_MS: u64 = 12 * 3_600_000;

pub(crate) struct ClusterClock {
    /// A time that the cluster had reached at `observed_at`.
    commit_time_ms: u64,
    observed_at: Now,
}

impl ClusterClock {
    pub(crate) fn new(commit_time_ms: u64, observed_at: Now) -> Self {
        Self { commit_time_ms, observed_at }
    }

    /// Returns `now.wall_ms` if that clock is correct.
    pub(crate) fn estimate_time_ms(&self, now: Now) -> u64 {
        let elapsed_ms = now.monotonic_us.saturating_sub(self.observed_at.monotonic_us) / 1000;
        let lead_ms = self.observed_at.wall_ms.saturating_sub(self.commit_time_ms);
        let correction_ms = if lead_ms > MAX_TRUSTED_LEAD_MS { lead_ms } else { 0 };
        // The wall clock can step back, and the monotonic clock stops while the machine is suspended.
        now.wall_ms.saturating_sub(correction_ms).max(self.commit_time_ms + elapsed_ms)
    }

    /// Like [`Self::estimate_time_ms`], but ignores an observation from before the node compared its time with its peers.
    pub(crate) fn estimate_compared_time_ms(&self, now: Now) -> u64 {
        if self.observed_at.state == ClockState::Starting { now.wall_ms } else { self.estimate_time_ms(now) }
    }
}

impl CatalogClient {
    /// Measures the lead of the catalog's time if it has refused an id in `results`. Its voters may be in other regions.
    pub(crate) async fn correct_catalog_lead(&self, results: &[OperationResult]) {
        let is_expired = |result: &OperationResult| match result {
            Err(RequestError::Unknown(error)) => error.reason == UnknownReason::RequestIdExpired,
            _ => false,
        };
        if !results.iter().any(is_expired) {
            return;
        }
        if let Presence::Active(status) = self.fetch_presences([CATALOG_ROUTE]).await.remove(0) {
            *self.catalog_lead_ms.lock() =
                status.min_next_time_ms.saturating_sub(self.estimate_time_ms()).min(MAX_TRUSTED_LEAD_MS);
        }
    }

    /// Takes the commit time of a reply that has just arrived from the system database at `route`.
    ///
    /// If it is far ahead of the wall clock, either that clock is slow, or a majority's clocks were fast and the commit
    /// time has not returned with them. Only in the second case does the database accept an id from the wall clock.
    pub async fn correct_clock(&self, route: Route, commit_time_ms: u64, timeout: Duration) {
        let wall_ms = self.cluster.read_clock().wall_ms;
        let is_wall_clock_accepted = async || {
            let request_id = RequestId::from_time(wall_ms, &self.generate_random_bytes());
            let commit =
                Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations: Vec::new() });
            self.cluster.call_operation(route, &commit, timeout).await.is_ok()
        };
        let is_commit_time_ahead = commit_time_ms
            > wall_ms + 2 * DatabaseSettings::default().request_retention_ms
            && is_wall_clock_accepted().await;
        self.observe_commit_time(if is_commit_time_ahead { wall_ms } else { commit_time_ms });
    }
}

impl Catalog {
    /// Returns the Unix time by this node's clock, corrected if it disagrees with the commit time of its region.
    pub fn estimate_time_ms(&self) -> u64 {
        self.client.estimate_time_ms()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: i64 = 3_600_000;
    const COMMIT_TIME_MS: u64 = 1_800_000_000_000;

    #[test]
    fn estimate_is_correct_if_one_local_clock_is_wrong() {
        let build_now = |wall_hours: i64, monotonic_hours: u64| Now {
            wall_ms: COMMIT_TIME_MS.saturating_add_signed(wall_hours * HOUR_MS),
            monotonic_us: monotonic_hours * 3_600_000_000,
            ..Now::default()
        };
        // The clocks, in hours from the commit time, at the observation and 20 hours later.
        for (case, observed_wall_hours, wall_hours, monotonic_hours) in [
            ("correct", 0, 20, 20),
            ("behind", -2, 18, 20),
            ("stepped back", 0, -1000, 20),
            ("far ahead", 48, 68, 20),
            ("far ahead and then corrected", 48, 20, 20),
            ("suspended", 0, 20, 0),
        ] {
            let clock = ClusterClock::new(COMMIT_TIME_MS, build_now(observed_wall_hours, 0));
            let time_ms = clock.estimate_time_ms(build_now(wall_hours, monotonic_hours));
            assert_eq!(time_ms, build_now(20, 0).wall_ms, "{case}");
        }
    }
}
