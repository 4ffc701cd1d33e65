//! One node's share of the recent use of each database, in a form that adds up over the nodes.
//!
//! A request costs one update of a hash table. The table is summed only when an operator asks.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use kuroshio_core::{RequestSample, SampleStatus};
use kuroshio_proto::DatabaseId;
use serde::{Deserialize, Serialize};

/// The bits of an `f32` that a [`LatencyBucket`] omits. The 6 remaining bits of the mantissa bound the error at 1%.
const BUCKET_SHIFT: u32 = 17;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct LatencyBucket(u16);

impl LatencyBucket {
    fn from_latency(latency_us: u64) -> Self {
        Self(((latency_us as f32).to_bits() >> BUCKET_SHIFT) as u16)
    }

    fn get_midpoint_ms(self) -> f64 {
        f64::from(f32::from_bits(u32::from(self.0) << BUCKET_SHIFT | 1 << (BUCKET_SHIFT - 1))) / 1000.0
    }
}

/// A sparse histogram. A dense one has thousands of buckets, and most databases use a few.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct LatencyCounts(BTreeMap<LatencyBucket, u64>);

impl LatencyCounts {
    fn add_counts(&mut self, counts: impl IntoIterator<Item = (LatencyBucket, u64)>) {
        counts.into_iter().for_each(|(bucket, count)| *self.0.entry(bucket).or_default() += count);
    }

    pub fn find_quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut remaining_count = (quantile * self.0.values().sum::<u64>() as f64).ceil() as u64;
        let (bucket, _) = self.0.iter().find(|&(_, &count)| {
            remaining_count = remaining_count.saturating_sub(count);
            remaining_count == 0
        })?;
        Some(bucket.get_midpoint_ms())
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct DatabaseUsage {
    pub used_cores: f64,
    pub commits_per_s: f64,
    pub rejections_per_s: f64,
    pub reads_per_s: f64,
    pub refusals_per_s: f64,
    pub traffic_bytes_per_s: f64,
    pub commit_latencies: LatencyCounts,
    pub read_latencies: LatencyCounts,
    /// The `size_bytes` and `feed_bytes` in the store of a replica, which count only if no leader reports them.
    pub stored_sizes: Option<(u64, u64)>,
    /// Only the leader knows this field and the following ones.
    pub size_bytes: u64,
    pub feed_bytes: u64,
    pub leader: Option<String>,
    pub read_replicas: Vec<String>,
    /// Whether `leader` has not sampled its shard yet.
    pub is_sample_missing: bool,
}

impl DatabaseUsage {
    pub fn add_usage(&mut self, other: Self) {
        self.used_cores += other.used_cores;
        self.commits_per_s += other.commits_per_s;
        self.rejections_per_s += other.rejections_per_s;
        self.reads_per_s += other.reads_per_s;
        self.refusals_per_s += other.refusals_per_s;
        self.traffic_bytes_per_s += other.traffic_bytes_per_s;
        self.commit_latencies.add_counts(other.commit_latencies.0);
        self.read_latencies.add_counts(other.read_latencies.0);
        self.stored_sizes = self.stored_sizes.max(other.stored_sizes);
        // A former leader reports the sizes until its next sample.
        self.size_bytes = self.size_bytes.max(other.size_bytes);
        self.feed_bytes = self.feed_bytes.max(other.feed_bytes);
        if other.leader.is_some() {
            (self.leader, self.read_replicas) = (other.leader, other.read_replicas);
            self.is_sample_missing = other.is_sample_missing;
        }
    }

    /// Returns `size_bytes` and `feed_bytes`, unless no node has reported them.
    pub fn get_sizes(&self) -> Option<(u64, u64)> {
        let has_sample =
            self.size_bytes + self.feed_bytes > 0 || (self.leader.is_some() && !self.is_sample_missing);
        if has_sample { Some((self.size_bytes, self.feed_bytes)) } else { self.stored_sizes }
    }
}

pub(crate) type UsageMap = HashMap<DatabaseId, DatabaseUsage>;

/// The number and the total size of the requests of a gateway's clients.
#[derive(Default)]
pub(crate) struct RequestCounts(HashMap<(DatabaseId, SampleStatus, LatencyBucket), (u64, u64)>);

impl RequestCounts {
    /// Returns an empty table that holds as many entries without growing.
    pub fn create_successor(&self) -> Self {
        Self(HashMap::with_capacity_and_hasher(self.0.len(), Default::default()))
    }

    pub fn record_request(&mut self, sample: &RequestSample) {
        let key = (sample.database, sample.status, LatencyBucket::from_latency(sample.latency_us));
        let (count, size_bytes) = self.0.entry(key).or_default();
        *count += 1;
        *size_bytes += u64::from(sample.size_bytes);
    }

    /// Returns the usage of each database that `is_selected`, if the requests took `duration`.
    pub fn sum_requests(
        &self,
        duration: Duration,
        is_selected: impl Fn(DatabaseId) -> bool,
        needs_latencies: bool,
    ) -> UsageMap {
        let (mut usages, duration_s) = (UsageMap::default(), duration.as_secs_f64());
        for (&(database, status, bucket), &(count, size_bytes)) in
            self.0.iter().filter(|(key, _)| is_selected(key.0))
        {
            let usage = usages.entry(database).or_default();
            let (rate, latencies) = match status {
                SampleStatus::Committed => (&mut usage.commits_per_s, Some(&mut usage.commit_latencies)),
                SampleStatus::Rejected => (&mut usage.rejections_per_s, Some(&mut usage.commit_latencies)),
                SampleStatus::Read => (&mut usage.reads_per_s, Some(&mut usage.read_latencies)),
                SampleStatus::RefusedCommit | SampleStatus::RefusedRead => (&mut usage.refusals_per_s, None),
            };
            *rate += count as f64 / duration_s;
            if let Some(latencies) = latencies.filter(|_| needs_latencies) {
                latencies.add_counts([(bucket, count)]);
            }
            usage.traffic_bytes_per_s += size_bytes as f64 / duration_s;
        }
        usages
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::RegionId;

    use super::*;

    #[test]
    fn usages_of_gateways_add_up_to_rates_and_quantiles_of_all_requests() {
        let (database, mut total) = (DatabaseId(77), DatabaseUsage::default());
        let gateways = [
            (SampleStatus::Committed, 1..901),
            (SampleStatus::Rejected, 901..1001),
            (SampleStatus::RefusedRead, 0..50),
        ];
        for (status, latencies_ms) in gateways {
            let mut counts = RequestCounts::default();
            for latency_us in latencies_ms.map(|latency_ms| 1000 * latency_ms) {
                counts.record_request(&RequestSample {
                    database,
                    home_region: RegionId(0),
                    status,
                    latency_us,
                    size_bytes: 2,
                });
            }
            let usage = &counts.sum_requests(Duration::from_secs(2), |_| true, true)[&database];
            total.add_usage(serde_json::from_slice(&serde_json::to_vec(usage).unwrap()).unwrap());
        }
        let rates =
            [total.commits_per_s, total.rejections_per_s, total.refusals_per_s, total.traffic_bytes_per_s];
        assert_eq!(rates, [450.0, 50.0, 25.0, 1050.0]);
        for quantile in [0.01, 0.5, 0.99] {
            let latency_ms = total.commit_latencies.find_quantile_ms(quantile).unwrap();
            assert!(
                (latency_ms / (1000.0 * quantile) - 1.0).abs() < 0.01,
                "quantile {quantile} is {latency_ms} ms"
            );
        }
        assert_eq!(total.read_latencies.find_quantile_ms(0.5), None);
    }
}
