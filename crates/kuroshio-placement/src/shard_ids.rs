//! The indexes of the shards that are founded after the catalog may have lost commits.

use std::ops::Range;

/// Consecutive indexes stay below this range, and the planner's provisional ones fit above it.
const RESUMED_INDEXES: Range<u16> = 4096..64_000;
/// The distance between the first indexes of consecutive terms. Those of any 4,096 consecutive terms are at least 14 apart.
const INDEXES_PER_TERM: u64 = 383;

/// Iterates over the indexes for new shards in the order of their use. The first one depends on `catalog_term`, which each
/// resumption raises by a random number. The others follow it, so the shards of a term use a node's routers in turn.
pub(crate) fn iter_resumed_indexes(catalog_term: u64) -> impl Iterator<Item = u16> {
    let index_count = RESUMED_INDEXES.len() as u64;
    let offset = catalog_term % index_count * INDEXES_PER_TERM % index_count;
    let first_index = RESUMED_INDEXES.start + offset as u16;
    (first_index..RESUMED_INDEXES.end).chain(RESUMED_INDEXES.start..first_index)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn terms_within_one_skip_start_with_disjoint_indexes() {
        let indexes: BTreeSet<_> =
            (1024..1024 + 4096).flat_map(|term| iter_resumed_indexes(term).take(14)).collect();
        assert_eq!(indexes.len(), 4096 * 14);
    }

    #[test]
    fn every_term_can_use_every_index() {
        for term in [1024, 1964, u64::MAX] {
            assert!(BTreeSet::from_iter(iter_resumed_indexes(term)).into_iter().eq(RESUMED_INDEXES));
        }
    }
}
