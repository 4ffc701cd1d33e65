//! The distributions from which the simulator draws. Every draw derives from the seed of the run.

use std::ops::RangeInclusive;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

/// The generator of a run.
pub type Random = SmallRng;

/// Draws that the simulator needs often.
pub trait Draw: Rng {
    /// Returns one of `values`, which must not be empty.
    fn choose_value<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(self).expect("values is not empty").clone()
    }

    /// Returns a number in `range`, whose start is at least 1. Each power of two is about equally likely.
    fn draw_logarithmic(&mut self, range: RangeInclusive<u64>) -> u64 {
        let exponent = self.random_range(range.start().ilog2()..=range.end().ilog2());
        self.random_range((1 << exponent).max(*range.start())..=((2 << exponent) - 1).min(*range.end()))
    }
}

impl<R: Rng> Draw for R {}
