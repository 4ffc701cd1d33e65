//! A latency distribution that includes the requests that were never answered.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// The latency of a request without a final answer.
pub const UNANSWERED_LATENCY_MS: f64 = 1e9;

/// A histogram with `PRECISION` significant decimal digits.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(from = "SparseLatencies", into = "SparseLatencies")]
pub struct Latencies<const PRECISION: u8 = 3> {
    /// Microseconds. It is allocated at the first sample.
    histogram: Option<Histogram<u64>>,
    unanswered_count: u64,
}

/// The serialized form: each recorded value, as the difference from the previous one, with its count.
#[derive(Serialize, Deserialize)]
struct SparseLatencies {
    buckets: Vec<(u64, u64)>,
    unanswered_count: u64,
}

impl<const PRECISION: u8> Latencies<PRECISION> {
    /// Adds `count` samples of `latency_us`.
    pub fn record_latency(&mut self, latency_us: u64, count: u64) {
        let histogram =
            self.histogram.get_or_insert_with(|| Histogram::new(PRECISION).expect("PRECISION is at most 5"));
        histogram.record_n(latency_us, count).expect("the histogram resizes itself");
    }

    /// Adds a request without a final answer.
    pub fn record_unanswered(&mut self) {
        self.unanswered_count += 1;
    }

    fn list_buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        let buckets = self.histogram.iter().flat_map(Histogram::iter_recorded);
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
    }

    /// Adds the samples of `other`.
    pub fn merge_from(&mut self, other: &Self) {
        other.list_buckets().for_each(|(latency_us, count)| self.record_latency(latency_us, count));
        self.unanswered_count += other.unanswered_count;
    }

    /// Returns the number of samples.
    pub fn count_samples(&self) -> u64 {
        self.histogram.as_ref().map_or(0, Histogram::len) + self.unanswered_count
    }

    /// Returns the least latency that at least `quantile` of the samples do not exceed, or 0 without samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.find_quantile_ms(quantile, self.count_samples())
    }

    /// Like [`Self::get_quantile_ms`], among the answered requests.
    pub fn get_answered_quantile_ms(&self, quantile: f64) -> f64 {
        self.find_quantile_ms(quantile, self.count_samples() - self.unanswered_count)
    }

    fn find_quantile_ms(&self, quantile: f64, sample_count: u64) -> f64 {
        let mut remaining_count = (quantile * sample_count as f64).ceil() as u64;
        for (latency_us, count) in self.list_buckets() {
            if remaining_count <= count {
                return latency_us as f64 / 1000.0;
            }
            remaining_count -= count;
        }
        if self.unanswered_count > 0 { UNANSWERED_LATENCY_MS } else { 0.0 }
    }
}

impl<const PRECISION: u8> From<Latencies<PRECISION>> for SparseLatencies {
    fn from(latencies: Latencies<PRECISION>) -> Self {
        let mut previous_us = 0;
        let buckets = latencies
            .list_buckets()
            .map(|(latency_us, count)| (latency_us - std::mem::replace(&mut previous_us, latency_us), count));
        Self { buckets: buckets.collect(), unanswered_count: latencies.unanswered_count }
    }
}

impl<const PRECISION: u8> From<SparseLatencies> for Latencies<PRECISION> {
    fn from(sparse: SparseLatencies) -> Self {
        let mut latencies = Self { histogram: None, unanswered_count: sparse.unanswered_count };
        let mut latency_us = 0;
        for (difference_us, count) in sparse.buckets {
            latency_us += difference_us;
            latencies.record_latency(latency_us, count);
        }
        latencies
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::codec;

    use super::*;

    #[test]
    fn quantiles_include_unanswered_requests_after_serialization() {
        let mut latencies: Latencies = Latencies::default();
        assert_eq!(latencies.get_quantile_ms(0.5), 0.0);
        (1..=98).for_each(|index| latencies.record_latency(index * 10, 1));
        (0..2).for_each(|_| latencies.record_unanswered());
        let latencies: Latencies = codec::decode(&codec::encode(&latencies)).unwrap();
        assert_eq!([0.5, 0.98, 0.99].map(|quantile| latencies.get_quantile_ms(quantile)), [0.5, 0.98, 1e9]);
    }
}
