//! The large appends to a follower that the transport still holds.
//!
//! Smaller appends overtake them, so the follower reports their entries as missing. Sending those again would only delay the
//! following entries, which would then be repeated more often.

use std::ops::Range;

use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{MIN_TRACKED_BYTES, TransitGuard, TransitTracker};

use crate::message::Append;

struct TrackedAppend {
    indexes: Range<u64>,
    tracker: TransitTracker,
    /// The last time at which it was in transit, if it is too large for a datagram. Its release then rarely means a loss.
    observed_us: Option<u64>,
}

#[derive(Default)]
pub(super) struct AppendTransit(Vec<TrackedAppend>);

impl AppendTransit {
    /// Returns the guard for the message of `append`, unless that is small.
    pub fn track_append(&mut self, time_us: u64, append: &Append) -> Option<TransitGuard> {
        let size_bytes: usize = append.entries.iter().map(|entry| entry.0.len()).sum();
        (size_bytes >= MIN_TRACKED_BYTES).then(|| {
            let (first_index, tracker) = (append.previous.index + 1, TransitTracker::default());
            let (indexes, guard) =
                (first_index..first_index + append.entries.len() as u64, tracker.create_guard());
            let observed_us = (size_bytes > SMALL_RESULT_BYTES).then_some(time_us);
            self.0.push(TrackedAppend { indexes, tracker, observed_us });
            guard
        })
    }

    /// Forgets the appends that the transport has released. Those on a stream remain for `round_trip_us`, in which a
    /// rejection may be older than their arrival.
    pub fn remove_released_appends(&mut self, time_us: u64, round_trip_us: u64) {
        self.0.retain_mut(|append| {
            let is_in_transit = append.tracker.is_in_transit();
            if is_in_transit {
                append.observed_us = append.observed_us.and(Some(time_us));
            }
            is_in_transit
                || append.observed_us.is_some_and(|observed_us| time_us < observed_us + round_trip_us)
        });
    }

    /// Returns the last index of the append that has the entry at `index`.
    pub fn find_last_index(&self, index: u64) -> Option<u64> {
        self.0.iter().find(|append| append.indexes.contains(&index)).map(|append| append.indexes.end - 1)
    }

    /// Returns the last index before the first append that starts after `index`, or `u64::MAX`.
    pub fn find_gap_end(&self, index: u64) -> u64 {
        let previous_indexes = self.0.iter().map(|append| append.indexes.start - 1);
        previous_indexes.filter(|&previous_index| previous_index >= index).min().unwrap_or(u64::MAX)
    }
}
