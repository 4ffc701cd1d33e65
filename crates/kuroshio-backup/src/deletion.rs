//! What a backup knows about deleted databases. It shows the commits and the databases that no pass has seen.

use kuroshio_grpc::v1::DatabaseDeletion;
use kuroshio_proto::INCARNATIONS_PER_CATALOG_LOSS;
use serde::{Deserialize, Serialize};

/// What the shard had when it was asked about a deletion.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Evidence {
    /// It has not answered, or had not performed the deletion.
    None,
    /// The next database of the name.
    Successor,
    /// The tombstone, so [`Deletion::deleted_at_ms`] is the time of the deletion.
    Tombstone,
}

/// The deletion of the databases `first_incarnation..=incarnation` of one name, and of any earlier ones since the
/// previous deletion whose numbers precede a loss of the catalog.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deletion {
    pub first_incarnation: u64,
    pub incarnation: u64,
    /// None of them existed at this time or earlier.
    pub absent_at_ms: u64,
    /// None of them existed at this time or later.
    pub deleted_at_ms: u64,
    /// The last sequence number of `incarnation`, before that of its deletion.
    pub last_sequence: Option<u64>,
    /// Whether none of them has served a client: each was an unfinished load, or was skipped.
    pub is_incomplete: bool,
    pub evidence: Evidence,
}

impl Deletion {
    /// Converts a deletion that was `listed` at `listed_at_ms`. No database after those of the name's `previous` deletion
    /// existed at `absent_at_ms`.
    pub fn from_listing(
        listed: &DatabaseDeletion,
        previous: Option<&Self>,
        absent_at_ms: u64,
        listed_at_ms: u64,
    ) -> Self {
        let incarnation = listed.incarnation;
        let replaced = previous
            .filter(|previous| previous.evidence == Evidence::None && previous.incarnation == incarnation);
        let (first_incarnation, absent_at_ms) = match replaced {
            Some(replaced) => (replaced.first_incarnation, replaced.absent_at_ms),
            None => (previous.map_or(0, |previous| incarnation.min(previous.incarnation + 1)), absent_at_ms),
        };
        let (evidence, deleted_at_ms) = match (listed.deletion_time_ms, listed.recreation_time_ms) {
            (Some(time_ms), _) => (Evidence::Tombstone, time_ms),
            (None, Some(time_ms)) => (Evidence::Successor, time_ms),
            (None, None) => (Evidence::None, listed_at_ms),
        };
        let first_incarnation =
            first_incarnation.max(incarnation - incarnation % INCARNATIONS_PER_CATALOG_LOSS);
        let is_single = first_incarnation == incarnation;
        // A skipped incarnation that was stored without evidence is the only record of the database that was deleted.
        let stands_for_earlier = replaced.is_some() && evidence == Evidence::Successor;
        Self {
            first_incarnation,
            incarnation,
            absent_at_ms: listed
                .creation_time_ms
                .checked_sub(1)
                .filter(|_| is_single)
                .unwrap_or(absent_at_ms),
            deleted_at_ms,
            last_sequence: listed.last_sequence,
            is_incomplete: listed.incomplete_count.max(listed.is_incomplete.into())
                > incarnation - first_incarnation
                && !stands_for_earlier,
            evidence,
        }
    }

    /// Returns whether it is a later deletion than `previous`, or has better evidence of the same one.
    pub fn is_successor_of(&self, previous: &Self) -> bool {
        (self.incarnation, self.evidence) > (previous.incarnation, previous.evidence)
    }

    /// Excludes the databases of `previous`, an earlier deletion that another process has stored. No later database existed at
    /// `absent_at_ms`. If `previous` is this deletion without evidence, this one replaces it, and takes its range.
    pub fn exclude_previous(&mut self, previous: &Self, absent_at_ms: u64) {
        if previous.incarnation == self.incarnation && previous.evidence == Evidence::None {
            if self.first_incarnation < previous.first_incarnation {
                (self.first_incarnation, self.absent_at_ms) =
                    (previous.first_incarnation, previous.absent_at_ms);
            }
            self.is_incomplete &= self.evidence != Evidence::Successor;
        } else if (self.first_incarnation..self.incarnation).contains(&previous.incarnation) {
            self.first_incarnation = previous.incarnation + 1;
            self.absent_at_ms = self.absent_at_ms.max(absent_at_ms);
        }
    }

    /// Returns whether clients may have reached one of its databases at `time_ms`.
    pub fn may_include_time(&self, time_ms: u64) -> bool {
        !self.is_incomplete && self.absent_at_ms < time_ms && time_ms < self.deleted_at_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_incarnation_includes_no_time_unless_it_replaces_a_deletion_without_evidence() {
        let unanswered =
            DatabaseDeletion { incarnation: INCARNATIONS_PER_CATALOG_LOSS, ..Default::default() };
        let skipped =
            DatabaseDeletion { recreation_time_ms: Some(20), is_incomplete: true, ..unanswered.clone() };
        let previous = Deletion::from_listing(&unanswered, None, 10, 30);
        assert!(!Deletion::from_listing(&skipped, None, 10, 40).may_include_time(15));
        assert!(Deletion::from_listing(&skipped, Some(&previous), 30, 40).may_include_time(15));
    }
}
