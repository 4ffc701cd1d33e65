//! The CPU time of the nodes, from `process_cpu_seconds_total` in their `/metrics`.
//!
//! Up to 50 nodes are sampled every second, so a killed one loses at most its last second. A counter that has decreased
//! belongs to a restarted process, and counts from zero.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use reqwest::{Certificate, ClientBuilder};
use tokio::time::Instant;

/// Hundreds of large replies per second would take a core from the generators.
const MAX_SAMPLES_PER_S: usize = 50;
/// A TLS connection and its first response take up to six round trips, to a node in any region.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const METRIC_NAME: &str = "process_cpu_seconds_total";

/// The nodes to sample.
#[derive(Debug, Clone, Default)]
pub struct MetricsEndpoints {
    /// The name and the URL of each node.
    pub nodes: Vec<(String, String)>,
    pub token: String,
    pub authority_pem: Option<String>,
}

#[derive(Debug, Default)]
struct CpuCounter {
    previous_s: Option<f64>,
    total_s: f64,
}

impl CpuCounter {
    /// Adds a sample; `None` means that the node's port refused the connection, so its process has ended.
    fn add_sample(&mut self, sample_s: Option<f64>) {
        if let (Some(previous_s), Some(sample_s)) = (self.previous_s, sample_s) {
            self.total_s += if sample_s >= previous_s { sample_s - previous_s } else { sample_s };
        }
        self.previous_s = sample_s.or(self.previous_s).or(Some(0.0));
    }
}

fn parse_cpu_seconds(metrics: &str) -> Option<f64> {
    metrics.lines().find_map(|line| {
        let rest = line.strip_prefix(METRIC_NAME).filter(|rest| rest.starts_with([' ', '{']))?;
        rest.rsplit('}').next()?.split_whitespace().next()?.parse().ok()
    })
}

impl MetricsEndpoints {
    pub fn build_client(&self) -> Result<reqwest::Client> {
        let authorities =
            Certificate::from_pem_bundle(self.authority_pem.as_deref().unwrap_or_default().as_bytes())?;
        let builder = reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT);
        Ok(authorities.into_iter().fold(builder, ClientBuilder::add_root_certificate).build()?)
    }

    /// Returns the CPU seconds between `start` and `end` of each node that reported any. If a node neither
    /// answered nor refused the connection, the sum would be too low, so the result is empty.
    pub async fn measure_cpu(self, start: Instant, end: Instant) -> Result<BTreeMap<String, f64>> {
        let client = self.build_client()?;
        let sample_interval = Duration::from_secs(self.nodes.len().div_ceil(MAX_SAMPLES_PER_S) as u64);
        let measurements = self.nodes.iter().map(async |(name, url)| {
            let url = format!("{}/metrics", url.trim_end_matches('/'));
            let fetch_text = async || client.get(&url).bearer_auth(&self.token).send().await?.text().await;
            let mut counter = CpuCounter::default();
            // The connection is opened during the warm-up, so that the first sample is not late.
            let _ = fetch_text().await;
            let mut sample_time = start;
            loop {
                tokio::time::sleep_until(sample_time).await;
                match fetch_text().await {
                    Ok(text) => {
                        parse_cpu_seconds(&text).into_iter().for_each(|cpu_s| counter.add_sample(Some(cpu_s)))
                    }
                    Err(error) if error.is_connect() && !error.is_timeout() => counter.add_sample(None),
                    Err(_) => {}
                }
                if sample_time == end {
                    return counter.previous_s.map(|_| (name.clone(), counter.total_s));
                }
                sample_time = end.min(Instant::now().max(sample_time + sample_interval));
            }
        });
        let measurements: Option<Vec<_>> = join_all(measurements).await.into_iter().collect();
        Ok(measurements.into_iter().flatten().filter(|&(_, cpu_s)| cpu_s > 0.0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum_samples(samples: &[Option<f64>]) -> f64 {
        let mut counter = CpuCounter::default();
        samples.iter().for_each(|&sample_s| counter.add_sample(sample_s));
        counter.total_s
    }

    #[test]
    fn counts_across_a_restart() {
        assert_eq!(sum_samples(&[Some(10.0), Some(12.0), None, Some(0.5), Some(1.5)]), 3.5);
        assert_eq!(sum_samples(&[None, Some(0.5), Some(1.5)]), 1.5);
    }

    #[test]
    fn parses_the_metric_with_and_without_labels() {
        let prefix = "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total_other 9\n";
        assert_eq!(parse_cpu_seconds(&format!("{prefix}process_cpu_seconds_total 1.5\n")), Some(1.5));
        assert_eq!(parse_cpu_seconds("process_cpu_seconds_total{node=\"a b\"} 2e1 1700000000\n"), Some(20.0));
        assert_eq!(parse_cpu_seconds(prefix), None);
    }
}
