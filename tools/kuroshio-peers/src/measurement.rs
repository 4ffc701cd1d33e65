//! Records acknowledged transactions. As in `kuroshio bench`, latency covers the transactions that started in
//! the measured window, and throughput counts those that finished in it.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde_json::json;

use crate::workload::Transaction;

pub struct Measurement {
    window: Range<Instant>,
    totals: Mutex<Totals>,
}

struct Totals {
    latency_us: Histogram<u64>,
    commit_count: u64,
    /// Includes the commits outside the window.
    expected_counters: Vec<i64>,
}

impl Measurement {
    pub fn start(warmup: Duration, duration: Duration, initial_counters: Vec<i64>) -> Self {
        let start_time = Instant::now() + warmup;
        let latency_us = Histogram::new(3).expect("3 significant digits are supported");
        let totals = Totals { latency_us, commit_count: 0, expected_counters: initial_counters };
        Self { window: start_time..start_time + duration, totals: Mutex::new(totals) }
    }

    pub fn get_window(&self) -> Range<Instant> {
        self.window.clone()
    }

    pub fn get_commit_count(&self) -> u64 {
        self.totals.lock().commit_count
    }

    pub fn record_commits(&self, batch: &[Transaction], start_time: Instant) {
        let end_time = Instant::now();
        let mut totals = self.totals.lock();
        batch.iter().for_each(|transaction| transaction.apply_to_counters(&mut totals.expected_counters));
        if self.window.contains(&start_time) {
            let latency_us = (end_time - start_time).as_micros() as u64;
            totals.latency_us.record_n(latency_us, batch.len() as u64).expect("the histogram resizes");
        }
        if self.window.contains(&end_time) {
            totals.commit_count += batch.len() as u64;
        }
    }

    pub fn verify_counters(&self, counters: &[i64]) -> Result<()> {
        let expected_counters = &self.totals.lock().expected_counters;
        let (counter_count, expected_count) = (counters.len(), expected_counters.len());
        ensure!(counter_count == expected_count, "read {counter_count} counters, expected {expected_count}");
        for (key_index, (actual, expected)) in counters.iter().zip(expected_counters).enumerate() {
            ensure!(actual == expected, "counter {key_index} is {actual}, expected {expected}");
        }
        Ok(())
    }

    /// The field names are those of the report of `kuroshio bench`, except `commit_ms`.
    pub fn build_report(&self, server_cpu_s: Option<f64>) -> serde_json::Value {
        let totals = self.totals.lock();
        let commit_count = totals.commit_count as f64;
        let get_quantile_ms = |quantile| totals.latency_us.value_at_quantile(quantile) as f64 / 1e3;
        json!({
            "committed_per_s": commit_count / (self.window.end - self.window.start).as_secs_f64(),
            "commit_ms": {
                "count": totals.latency_us.len(),
                "p50": get_quantile_ms(0.5),
                "p99": get_quantile_ms(0.99),
                "p999": get_quantile_ms(0.999),
                "max": get_quantile_ms(1.0),
            },
            "server_cpu_us_per_transaction": server_cpu_s.map(|cpu_s| cpu_s * 1e6 / commit_count),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warmup_commits_are_verified_but_not_counted() {
        let measurement = Measurement::start(Duration::from_secs(3600), Duration::from_secs(1), vec![10, 20]);
        let batch = [
            Transaction::Add { key_index: 0, amount: 5 },
            Transaction::Purchase { key_index: 1, item: Vec::new() },
        ];
        measurement.record_commits(&batch, Instant::now());

        assert_eq!(measurement.get_commit_count(), 0);
        measurement.verify_counters(&[15, 19]).unwrap();
        let get_error = |counters| measurement.verify_counters(counters).unwrap_err().to_string();
        assert_eq!(get_error(&[15, 20]), "counter 1 is 20, expected 19");
        assert_eq!(get_error(&[15]), "read 1 counters, expected 2");
    }
}
