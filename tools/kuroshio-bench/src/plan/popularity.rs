//! Zipf popularity over databases or keys, and the mapping from popularity rank to index.

use num_integer::Integer;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::Zipf;

/// A Zipf distribution over the indexes `0..count`. Rank `r` has index `(r * stride + offset) % count`,
/// which is a permutation because `stride` and `count` are coprime.
#[derive(Debug, Clone)]
pub struct Popularity {
    count: u32,
    /// `None` is the uniform distribution.
    ranks: Option<Zipf<f64>>,
    stride: u64,
    offset: u64,
}

impl Popularity {
    /// Creates a distribution in which index 0 is the most popular.
    pub fn new(count: u32, exponent: f64) -> Self {
        let ranks = (exponent > 0.0 && count > 1)
            .then(|| Zipf::new(count.into(), exponent).expect("count and exponent are validated"));
        Self { count, ranks, stride: 1, offset: 0 }
    }

    /// Draws a new mapping from rank to index.
    pub fn shuffle_ranks(&mut self, random: &mut SmallRng) {
        let count = u64::from(self.count);
        self.offset = random.random_range(0..count);
        self.stride = random.random_range(1..=count);
        while self.stride.gcd(&count) != 1 {
            self.stride += 1;
        }
    }

    /// Returns the index that has `rank`, where rank 0 is the most popular.
    pub fn get_index(&self, rank: u32) -> u32 {
        ((u64::from(rank) * self.stride + self.offset) % u64::from(self.count)) as u32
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
            let mut popularity = Popularity::new(count, 1.0);
            popularity.shuffle_ranks(&mut random);
            let mut indexes: Vec<_> = (0..count).map(|rank| popularity.get_index(rank)).collect();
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
