//! The sizes of a tenant's databases, and which of their keys are preloaded.
//!
//! The preloaded indexes are evenly spaced, so every function here takes constant time and memory, whatever the size.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use super::popularity::Permutation;
use crate::workload::Tenant;

/// The indexes of one database's values, and likewise of its counters.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct KeyLayout {
    pub key_count: u32,
    /// At most `key_count`.
    pub preloaded_count: u32,
}

impl KeyLayout {
    /// Returns the preloaded index that `position` other preloaded indexes precede.
    pub fn get_preloaded_index(self, position: u32) -> u32 {
        (u64::from(position) * u64::from(self.key_count) / u64::from(self.preloaded_count)) as u32
    }

    /// Returns the number of preloaded indexes below `index`.
    pub fn count_preloaded_below(self, index: u64) -> u32 {
        let key_count = u64::from(self.key_count);
        (index.min(key_count) * u64::from(self.preloaded_count)).div_ceil(key_count) as u32
    }

    pub fn is_preloaded(self, index: u32) -> bool {
        let position = self.count_preloaded_below(index.into());
        position < self.preloaded_count && self.get_preloaded_index(position) == index
    }

    /// Returns the index of popularity `rank`, such that the preloaded indexes are the most popular.
    pub fn get_initial_index(self, permutation: Permutation, rank: u32) -> u32 {
        let Some(absent_rank) = rank.checked_sub(self.preloaded_count) else {
            return self.get_preloaded_index(permutation.get_index(rank, self.preloaded_count));
        };
        let absent_count = self.key_count - self.preloaded_count;
        let position = u64::from(permutation.get_index(absent_rank, absent_count));
        // The complement of the sequence of `get_preloaded_index`.
        (((position + 1) * u64::from(self.key_count)).div_ceil(absent_count.into()) - 1) as u32
    }
}

/// Returns the `key_count` of each database of `tenant`, in the order of their initial popularity.
pub fn draw_key_counts(tenant: &Tenant, random: &mut SmallRng) -> Vec<u32> {
    let mut size_ranks = Vec::from_iter(1..=tenant.database_count);
    let shuffled_count =
        (f64::from(tenant.database_count) * (1.0 - tenant.size_correlation)).round() as usize;
    let mut candidates = Vec::from_iter(2..=tenant.database_count);
    let (shuffled_ranks, _) = candidates.partial_shuffle(random, shuffled_count);
    let mut popularity_ranks = shuffled_ranks.to_vec();
    popularity_ranks.sort_unstable();
    for (popularity_rank, &size_rank) in popularity_ranks.into_iter().zip(&*shuffled_ranks) {
        size_ranks[popularity_rank as usize - 1] = size_rank;
    }
    let count_keys =
        |rank| (f64::from(tenant.key_count) / f64::from(rank).powf(tenant.size_zipf)).ceil() as u32;
    size_ranks.into_iter().map(|rank| count_keys(rank).max(1)).collect()
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};
    use rand::SeedableRng;

    use super::*;
    use crate::tests::EVERY_OPERATION;
    use crate::workload::Workload;

    #[test]
    fn ranks_are_a_permutation_whose_first_indexes_are_the_preloaded_ones() {
        for (key_count, preloaded_count) in
            iproduct!(1..40, 0..40).filter(|(all, preloaded)| preloaded <= all)
        {
            let layout = KeyLayout { key_count, preloaded_count };
            let indexes = (0..key_count).map(|rank| layout.get_initial_index(Permutation::Shuffled(7), rank));
            assert!(indexes.clone().sorted().eq(0..key_count), "{layout:?}");
            let preloaded_indexes = indexes.take(preloaded_count as usize).sorted();
            assert!(preloaded_indexes.eq((0..key_count + 2).filter(|&index| layout.is_preloaded(index))));
        }
        let layout = KeyLayout { key_count: u32::MAX, preloaded_count: u32::MAX - 1 };
        assert_eq!(layout.get_initial_index(Permutation::Identity, u32::MAX - 1), u32::MAX - 1);
    }

    #[test]
    fn sizes_follow_zipf_and_a_share_of_them_follows_popularity() {
        let tenant = Workload::parse_toml(EVERY_OPERATION).unwrap().tenants.remove(0);
        let tenant = Tenant { database_count: 1000, key_count: 306_000_000, size_zipf: 1.0, ..tenant };
        let expected = (1..=1000).map(|rank| 306_000_000u32.div_ceil(rank)).collect_vec();
        for (size_correlation, expected_counts) in [(1.0, 1000..1001), (0.5, 500..510), (0.0, 1..10)] {
            let tenant = Tenant { size_correlation, ..tenant.clone() };
            let key_counts = draw_key_counts(&tenant, &mut SmallRng::seed_from_u64(1));
            assert!(key_counts.iter().sorted().rev().eq(&expected));
            assert_eq!(key_counts[0], 306_000_000);
            let correlated_count =
                key_counts.iter().zip(&expected).filter(|(left, right)| left == right).count();
            assert!(expected_counts.contains(&correlated_count), "{correlated_count} at {size_correlation}");
        }
    }
}
