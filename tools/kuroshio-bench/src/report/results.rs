//! The mergeable results of one worker, and their compact form in its report file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use kuroshio_proto::codec;
use serde::{Deserialize, Serialize};

use super::statistics::Statistics;
use crate::verify::Findings;

const COMPRESSION_LEVEL: u8 = 6;
const MAX_DECOMPRESSED_BYTES: usize = 1 << 30;

/// The time from the first worker's start of a stage to the last one's end of it, and the size of the rows that it wrote.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct StageSpan {
    pub start_time_ms: u64,
    pub end_time_ms: u64,
    pub written_bytes: u64,
}

/// Everything that a report is computed from.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RunResults {
    pub run_id: String,
    pub workload_name: String,
    pub tenant_names: Vec<String>,
    pub region_names: Vec<String>,
    /// The indexes of the workers whose results these are.
    pub workers: Vec<usize>,
    pub worker_count: usize,
    /// The Unix time at which the measurement began.
    pub start_time_ms: u64,
    pub statistics: Statistics,
    pub findings: Findings,
    /// Whether `findings` includes the replay.
    pub is_verified: bool,
    /// The stages of the set-up, by name.
    pub stages: BTreeMap<String, StageSpan>,
    /// The CPU time of each node during the measurement, by name. Only the first worker samples it.
    pub node_cpu_s: BTreeMap<String, f64>,
    /// The CPU time of the workers during the measurement.
    pub client_cpu_s: f64,
}

impl RunResults {
    /// Returns whether the results of some workers are missing.
    pub fn is_partial(&self) -> bool {
        self.workers.len() < self.worker_count
    }

    /// Returns the text of the field `worker_results`.
    pub fn encode_compact(&self) -> String {
        BASE64_STANDARD
            .encode(miniz_oxide::deflate::compress_to_vec_zlib(&codec::encode(self), COMPRESSION_LEVEL))
    }

    fn load_report(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct WorkerReport {
            worker_results: String,
        }
        let report: WorkerReport = serde_json::from_slice(&std::fs::read(path)?)?;
        let compressed = BASE64_STANDARD.decode(report.worker_results)?;
        let bytes =
            miniz_oxide::inflate::decompress_to_vec_zlib_with_limit(&compressed, MAX_DECOMPRESSED_BYTES);
        Ok(codec::decode(&bytes.map_err(|error| anyhow!("worker_results is corrupt: {error}"))?)?)
    }

    /// Merges the report files of all workers of one run.
    pub fn merge_reports(paths: &[PathBuf]) -> Result<Self> {
        let mut reports = paths.iter().map(|path| {
            Self::load_report(path).with_context(|| format!("reading the worker report {}", path.display()))
        });
        let mut merged = reports.next().context("--merge has no files")??;
        for results in reports {
            merged.merge_from(results?)?;
        }
        let missing_workers = (0..merged.worker_count).filter(|worker| !merged.workers.contains(worker));
        let missing_workers: Vec<_> = missing_workers.map(|worker| worker + 1).collect();
        ensure!(missing_workers.is_empty(), "--merge lacks the reports of workers {missing_workers:?}");
        Ok(merged)
    }

    fn merge_from(&mut self, other: Self) -> Result<()> {
        ensure!(
            other.run_id == self.run_id,
            "--merge has the run ids {} and {}, expected one",
            self.run_id,
            other.run_id
        );
        for worker in other.workers {
            ensure!(!self.workers.contains(&worker), "--merge has two reports of worker {}", worker + 1);
            self.workers.push(worker);
        }
        self.statistics.merge_from(other.statistics);
        self.findings.merge_from(other.findings);
        self.is_verified &= other.is_verified;
        for (name, other_span) in other.stages {
            let span = self.stages.entry(name).or_insert(StageSpan { written_bytes: 0, ..other_span });
            span.start_time_ms = span.start_time_ms.min(other_span.start_time_ms);
            span.end_time_ms = span.end_time_ms.max(other_span.end_time_ms);
            span.written_bytes += other_span.written_bytes;
        }
        self.node_cpu_s.extend(other.node_cpu_s);
        self.client_cpu_s += other.client_cpu_s;
        Ok(())
    }
}
