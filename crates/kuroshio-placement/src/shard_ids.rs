//! The ids of the shards that a controller founds.
//!
//! They are random, because a catalog that has resumed from old disks may have lost the shards with the next consecutive ids, and
//! cannot always know that. A node assigns a shard to a router by its id modulo the number of routers, so the residue is not random.

use std::collections::BTreeSet;
use std::ops::Range;

/// The founding shards' indexes are below this range, and the planner's provisional ones fit above it.
const RANDOM_INDEXES: Range<u16> = 4096..64_000;
/// The shards of a region are even over any number of routers that divides this.
const RESIDUE_COUNT: u16 = 8;

/// Adds a free index with the least frequent residue to `used_indexes`, and returns it. `random_number` selects among those.
pub(crate) fn allocate_index(used_indexes: &mut BTreeSet<u16>, random_number: u64) -> Option<u16> {
    let count_uses =
        |residue: &u16| used_indexes.iter().filter(|&index| index % RESIDUE_COUNT == *residue).count();
    let residue = (0..RESIDUE_COUNT).min_by_key(count_uses)?;
    let free_indexes: Vec<_> = RANDOM_INDEXES
        .filter(|index| index % RESIDUE_COUNT == residue && !used_indexes.contains(index))
        .collect();
    let index = free_indexes[random_number.checked_rem(free_indexes.len() as u64)? as usize];
    used_indexes.insert(index);
    Some(index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_are_distinct_and_even_over_the_routers() {
        let mut used_indexes = BTreeSet::from([1, 2, 3, 9]);
        (0..60).for_each(|_| assert!(allocate_index(&mut used_indexes, 7).is_some()));
        for router_index in 0..8 {
            assert_eq!(used_indexes.iter().filter(|&index| index % 8 == router_index).count(), 8);
        }
    }

    #[test]
    fn equal_catalogs_allocate_another_index_for_each_random_number() {
        let indexes: BTreeSet<_> =
            (0..500).map(|number| allocate_index(&mut [1, 2, 3].into(), number)).collect();
        assert_eq!(indexes.len(), 500);
    }
}
