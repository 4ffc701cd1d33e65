//! The command line of `kuroshio bench`.

use std::path::PathBuf;
use std::str::FromStr;

use crate::plan::TransactionId;

const MAX_RUN_ID_BYTES: usize = 32;
/// The arguments that a merge would ignore.
const RUN_ARGUMENT_NAMES: [&str; 18] = [
    "cluster",
    "workload",
    "rate",
    "duration_s",
    "warmup_s",
    "seed",
    "threads",
    "request_timeout_s",
    "max_clock_skew_ms",
    "max_in_flight_mib",
    "preload_window_mib",
    "dataset",
    "trace_percent",
    "full_scan_mib",
    "worker",
    "run_id",
    "client_regions",
    "barrier_timeout_s",
];

/// Runs a workload against a cluster, and verifies every answer.
#[derive(Debug, Clone, clap::Args)]
pub struct BenchArguments {
    /// The cluster file, such as the cluster.json that `kuroshio dev` writes
    #[arg(long, value_name = "FILE", required_unless_present = "merge")]
    pub(crate) cluster: Option<PathBuf>,
    /// The workload file
    #[arg(long, value_name = "FILE", required_unless_present = "merge")]
    pub(crate) workload: Option<PathBuf>,
    /// Replaces the workload's `rate`: transactions per second over all workers
    #[arg(long, value_name = "N")]
    pub(crate) rate: Option<f64>,
    /// Replaces the workload's `duration_s`
    #[arg(long, value_name = "S")]
    pub(crate) duration_s: Option<f64>,
    /// Replaces the workload's `warmup_s`
    #[arg(long, value_name = "S")]
    pub(crate) warmup_s: Option<f64>,
    /// Replaces the workload's `seed`
    #[arg(long, value_name = "N")]
    pub(crate) seed: Option<i64>,
    /// Writes the JSON report to this file
    #[arg(long, value_name = "FILE")]
    pub(crate) report: Option<PathBuf>,
    /// The number of generator threads [default: one per 25,000 transactions/s, at most one per core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub(crate) threads: Option<u16>,
    /// The time after which a request without a final answer counts as unknown
    #[arg(long, value_name = "S", default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=1800))]
    pub(crate) request_timeout_s: u64,
    /// The largest difference between the nodes' clocks, by which a TTL may start after its commit time
    #[arg(long, value_name = "MS", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1000))]
    pub(crate) max_clock_skew_ms: u64,
    /// The memory of the transactions in flight, beyond which new ones are shed and count as unknown
    #[arg(long, value_name = "MIB", default_value_t = 1024, value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) max_in_flight_mib: u32,
    /// The size of this worker's preload bundles in flight
    #[arg(long, value_name = "MIB", default_value_t = 32, value_parser = clap::value_parser!(u32).range(1..4096))]
    pub(crate) preload_window_mib: u32,
    /// Names the databases, so that later runs reuse their preload, and an interrupted one resumes
    #[arg(long, value_name = "NAME", value_parser = parse_run_id)]
    pub(crate) dataset: Option<String>,
    /// The largest preload that the final scan reads whole. Of a larger one, it reads the written keys and a random sample
    #[arg(long, value_name = "MIB", default_value_t = 2048)]
    pub(crate) full_scan_mib: u32,
    /// Sends this share of the transactions through further, traced clients, and reports where their commits waited
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100))]
    pub(crate) trace_percent: u8,
    /// Generates the share of worker INDEX (from 1) of COUNT
    #[arg(long, value_name = "INDEX/COUNT", requires = "run_id", help_heading = "Split runs")]
    pub(crate) worker: Option<WorkerPosition>,
    /// A name that all workers of a run share, and that no earlier run used
    #[arg(long, value_name = "ID", requires = "worker", value_parser = parse_run_id, help_heading = "Split runs")]
    pub(crate) run_id: Option<String>,
    /// The regions in which this worker has clients [default: all]
    #[arg(
        long,
        value_name = "REGION,...",
        requires = "worker",
        value_delimiter = ',',
        help_heading = "Split runs"
    )]
    pub(crate) client_regions: Vec<String>,
    /// The time to wait at each stage for workers that show no progress
    #[arg(long, value_name = "S", default_value_t = 600, help_heading = "Split runs")]
    pub(crate) barrier_timeout_s: u32,
    /// Merges the reports of all workers instead of running a workload
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = RUN_ARGUMENT_NAMES, help_heading = "Split runs")]
    pub(crate) merge: Vec<PathBuf>,
}

/// The position of one worker among the workers of a run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WorkerPosition {
    /// From 0, whereas the command line counts from 1.
    pub index: usize,
    pub count: usize,
}

impl FromStr for WorkerPosition {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let max_count = TransactionId::MAX_GENERATOR_COUNT;
        match text.split_once('/').map(|(number, count)| (number.parse::<usize>(), count.parse())) {
            Some((Ok(number), Ok(count))) if (1..=count).contains(&number) && count <= max_count => {
                Ok(Self { index: number - 1, count })
            }
            _ => Err(format!("expected INDEX/COUNT with 1 <= INDEX <= COUNT <= {max_count}, such as 2/9")),
        }
    }
}

fn parse_run_id(text: &str) -> Result<String, String> {
    let is_permitted = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    if (1..=MAX_RUN_ID_BYTES).contains(&text.len()) && text.bytes().all(is_permitted) {
        return Ok(text.to_owned());
    }
    Err(format!("expected 1 to {MAX_RUN_ID_BYTES} lowercase letters, digits and hyphens"))
}
