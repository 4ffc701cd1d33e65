//! The Prometheus histograms of commit latency, which each scrape derives from the finer ones of `activity`.

use kuroshio_proto::RegionId;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::activity::Histogram;
use crate::node::Node;

const LATENCY_BOUNDS_MS: &[f64] = &[
    1., 2., 5., 10., 15., 20., 30., 50., 75., 100., 125., 150., 175., 200., 250., 300., 350., 400., 500.,
    1e3, 2e3, 5e3,
];
const EXCESS_BOUNDS_MS: &[f64] =
    &[1., 2., 5., 10., 15., 20., 25., 30., 40., 50., 75., 100., 200., 500., 1e3, 5e3];

#[derive(Debug)]
struct Buckets {
    home_region: String,
    sum_s: f64,
    /// The upper bound in seconds and the count of each bucket. The last bound is `f64::MAX`.
    counts: Vec<(f64, u64)>,
}

impl Buckets {
    /// Subtracts `offset_ms` from each latency of `histogram`, down to zero, and counts the results by `bounds_ms`.
    fn new(home_region: String, histogram: &Histogram, offset_ms: f64, bounds_ms: &[f64]) -> Self {
        let bounds_s = bounds_ms.iter().map(|bound_ms| bound_ms / 1000.0).chain([f64::MAX]);
        let mut buckets =
            Self { home_region, sum_s: 0.0, counts: bounds_s.map(|bound_s| (bound_s, 0)).collect() };
        for step in histogram.iter_recorded() {
            let value_ms =
                (histogram.median_equivalent(step.value_iterated_to()) as f64 / 1000.0 - offset_ms).max(0.0);
            buckets.sum_s += value_ms / 1000.0 * step.count_at_value() as f64;
            buckets.counts[bounds_ms.partition_point(|&bound_ms| bound_ms < value_ms)].1 +=
                step.count_at_value();
        }
        buckets
    }
}

#[derive(Debug)]
struct HistogramFamily(Vec<Buckets>);

impl EncodeMetric for HistogramFamily {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.0.iter().try_for_each(|Buckets { home_region, sum_s, counts }| {
            let (labels, count) =
                ([("home_region", home_region.as_str())], counts.iter().map(|bucket| bucket.1).sum());
            encoder.encode_family(&labels)?.encode_histogram::<NoLabelSet>(*sum_s, count, counts, None)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

pub(crate) fn register_latency_metrics(registry: &mut Registry, node: &Node) {
    let (topology, latencies) = (node.get_catalog().get_topology(), node.activity.sum_latencies());
    let build_family = |get_offset_ms: &dyn Fn(RegionId) -> f64, bounds_ms| {
        let regions = latencies.iter().map(|(&region, histogram)| {
            Buckets::new(topology.get_region_name(region), histogram, get_offset_ms(region), bounds_ms)
        });
        HistogramFamily(regions.collect())
    };
    registry.register(
        "commit_latency_seconds",
        "The time from a commit's arrival at this gateway to its outcome",
        build_family(&|_| 0.0, LATENCY_BOUNDS_MS),
    );
    registry.register(
        "commit_excess_seconds",
        "That time minus the configured round-trip time to the home region",
        build_family(&|region| topology.get_rtt_ms(node.id.get_region(), region), EXCESS_BOUNDS_MS),
    );
}
