//! Where the typical and the slowest of the traced commits waited.

use std::collections::BTreeMap;

use kuroshio_proto::TIMING_NAMES;
use serde::{Deserialize, Serialize};

const BUCKETS_PER_DOUBLING: f64 = 16.0;

/// The sums over the commits of about one latency.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Bucket {
    count: f64,
    total_ms: f64,
    /// Parallel to `TIMING_NAMES`.
    parts_ms: [f64; TIMING_NAMES.len()],
}

impl Bucket {
    fn add_share(&mut self, other: &Self, share: f64) {
        self.count += share * other.count;
        self.total_ms += share * other.total_ms;
        self.parts_ms.iter_mut().zip(other.parts_ms).for_each(|(sum_ms, part_ms)| *sum_ms += share * part_ms);
    }
}

/// The traced commits of one phase, by their latency above the RTT.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct TraceStatistics(BTreeMap<u32, Bucket>);

/// Mean milliseconds by the names of `Server-Timing`. `client` is the rest of the latency, and `wan` excludes the RTT.
#[derive(Debug, Serialize)]
pub struct TraceReport {
    pub count: u64,
    /// The middle fifth.
    pub typical_ms: BTreeMap<&'static str, f64>,
    /// The slowest 1%.
    pub slowest_ms: BTreeMap<&'static str, f64>,
}

impl TraceStatistics {
    pub fn record_commit(&mut self, latency_ms: f64, rtt_ms: f64, server_timing: &str) {
        let mut commit = Bucket { count: 1.0, total_ms: (latency_ms - rtt_ms).max(0.0), ..Bucket::default() };
        for (name, duration) in server_timing.split(", ").filter_map(|part| part.split_once(";dur=")) {
            if let (Some(index), Ok(part_ms)) =
                (TIMING_NAMES.iter().position(|known| *known == name), duration.parse::<f64>())
            {
                commit.parts_ms[index] = if name == "wan" { (part_ms - rtt_ms).max(0.0) } else { part_ms };
            }
        }
        let index = ((commit.total_ms * 1000.0).log2() * BUCKETS_PER_DOUBLING) as u32;
        self.0.entry(index).or_default().add_share(&commit, 1.0);
    }

    pub fn merge_from(&mut self, other: &Self) {
        other.0.iter().for_each(|(&index, bucket)| self.0.entry(index).or_default().add_share(bucket, 1.0));
    }

    pub fn build_report(&self) -> Option<TraceReport> {
        let count: f64 = self.0.values().map(|bucket| bucket.count).sum();
        let compute_means = |start_quantile: f64, end_quantile: f64| {
            let (mut sum, mut earlier_count) = (Bucket::default(), 0.0);
            for bucket in self.0.values() {
                let overlap = (earlier_count + bucket.count).min(end_quantile * count)
                    - f64::max(earlier_count, start_quantile * count);
                sum.add_share(bucket, overlap.max(0.0) / bucket.count);
                earlier_count += bucket.count;
            }
            let client_ms = (sum.total_ms - sum.parts_ms.iter().sum::<f64>()).max(0.0);
            let parts = TIMING_NAMES
                .into_iter()
                .zip(sum.parts_ms)
                .chain([("client", client_ms), ("total", sum.total_ms)]);
            parts.map(|(name, sum_ms)| (name, sum_ms / sum.count)).collect()
        };
        (count > 0.0).then(|| TraceReport {
            count: count as u64,
            typical_ms: compute_means(0.4, 0.6),
            slowest_ms: compute_means(0.99, 1.0),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_commits_have_their_own_means() {
        let (mut statistics, mut other) = (TraceStatistics::default(), TraceStatistics::default());
        assert!(statistics.build_report().is_none());
        (0..198).for_each(|_| statistics.record_commit(162.0, 150.0, "wan;dur=151.0, quorum;dur=9.0"));
        other.record_commit(110.0, 0.0, "leader-queue;dur=100.0, quorum;dur=9.0");
        other.record_commit(310.0, 0.0, "leader-queue;dur=300.0, quorum;dur=9.0");
        statistics.merge_from(&other);
        let TraceReport { count, typical_ms, slowest_ms } = statistics.build_report().unwrap();
        let select_parts = |means: &BTreeMap<_, f64>| {
            ["client", "wan", "leader-queue", "quorum", "total"].map(|name| means[name].round())
        };
        assert_eq!(count, 200);
        assert_eq!(select_parts(&typical_ms), [2.0, 1.0, 0.0, 9.0, 12.0]);
        assert_eq!(select_parts(&slowest_ms), [1.0, 0.0, 200.0, 9.0, 210.0]);
    }
}
