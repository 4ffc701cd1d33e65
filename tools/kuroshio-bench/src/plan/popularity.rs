//! Zipf popularity over databases or keys, and the mapping from popularity rank to index.

use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

/// A prime above every count, so that it is coprime to each.
const STRIDE: u64 = 11_400_714_819_323_198_549;

/// A mapping from the popularity ranks `0..count` to the indexes `0..count`, for any `count`.
#[derive(Debug, Clone, Copy)]
pub enum Permutation {
    Identity,
    /// Rank `r` has index `(r * STRIDE + offset) % count`, with this offset.
    Shuffled(u32),
}

impl Permutation {
    /// Returns the index that has `rank`, where rank 0 is the most popular.
    pub fn get_index(self, rank: u32, count: u32) -> u32 {
        let Self::Shuffled(offset) = self else { return rank };
        let count = u64::from(count);
        ((u64::from(rank) * (STRIDE % count) + u64::from(offset)) % count) as u32
    }
}

/// A Zipf distribution over the ranks `0..count`.
#[derive(Debug, Clone)]
pub struct Popularity {
    count: u32,
    /// `None` is the uniform distribution.
    ranks: Option<Zipf<f64>>,
}

impl Popularity {
    pub fn new(count: u32, exponent: f64) -> Self {
        let ranks = (exponent > 0.0 && count > 1)
            .then(|| Zipf::new(count.into(), exponent).expect("count and exponent are validated"));
        Self { count, ranks }
    }

    /// Draws a rank.
    pub fn draw_rank(&self, random: &mut SmallRng) -> u32 {
        match self.ranks {
            Some(ranks) => (random.sample(ranks) as u32).clamp(1, self.count) - 1,
            None => random.random_range(0..self.count),
        }
    }

    /// Draws a rank that is not in `used_ranks`. Once every rank is used, they repeat in order.
    pub fn draw_distinct_rank(&self, random: &mut SmallRng, used_ranks: &[u32]) -> u32 {
        // With a large exponent, rejection sampling alone would almost never leave the first ranks.
        const MAX_DRAW_COUNT: usize = 32;
        if used_ranks.len() >= self.count as usize {
            return used_ranks[used_ranks.len() % self.count as usize];
        }
        let drawn_ranks = std::iter::repeat_with(|| self.draw_rank(random)).take(MAX_DRAW_COUNT);
        let mut candidates = drawn_ranks.chain(0..self.count);
        candidates.find(|rank| !used_ranks.contains(rank)).expect("fewer than count ranks are used")
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn shuffled_ranks_are_a_permutation() {
        let mut random = SmallRng::seed_from_u64(1);
        for count in [1, 2, 12, 360, 4999] {
            let permutation = Permutation::Shuffled(random.random());
            let mut indexes: Vec<_> = (0..count).map(|rank| permutation.get_index(rank, count)).collect();
            indexes.sort_unstable();
            assert!(indexes.into_iter().eq(0..count));
        }
    }

    #[test]
    fn ranks_are_distinct_until_exhausted() {
        let mut random = SmallRng::seed_from_u64(1);
        let popularity = Popularity::new(3, 100.0);
        let mut ranks = Vec::new();
        for _ in 0..5 {
            ranks.push(popularity.draw_distinct_rank(&mut random, &ranks));
        }
        assert_eq!(ranks, [0, 1, 2, 0, 1]);
    }
}
