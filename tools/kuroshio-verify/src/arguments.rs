//! The command line of `kuroshio verify`.

use std::path::PathBuf;

use clap::{ValueEnum, value_parser};

use crate::fault_kind::FaultKind;

/// In a shorter run, the lasting faults would leave no time for the other kinds.
const MIN_LASTING_FAULT_RUN_DURATION_S: u32 = 300;

/// The flags of `kuroshio verify`.
#[derive(Debug, clap::Args)]
pub struct VerifyArguments {
    /// The cluster.json of a running cluster. Faults erase and corrupt its nodes' data directories, one at a
    /// time. Without this flag, a temporary cluster is started.
    #[arg(long, value_name = "FILE")]
    pub(crate) cluster: Option<PathBuf>,
    /// The duration of the load.
    #[arg(long, value_name = "S", default_value_t = 60, value_parser = value_parser!(u32).range(1..))]
    pub(crate) duration_s: u32,
    /// The operations offered per second.
    #[arg(long, value_name = "N", default_value_t = 5000, value_parser = value_parser!(u32).range(1..))]
    pub(crate) rate: u32,
    /// The databases in each round.
    #[arg(long, value_name = "N", default_value_t = 18, value_parser = value_parser!(u32).range(1..=1000))]
    pub(crate) databases: u32,
    /// The time after which the load moves to fresh databases. Memory grows with this times the rate.
    #[arg(long, value_name = "S", default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    pub(crate) round_s: u32,
    /// The kinds of fault to inject, separated by commas [default: all that the cluster's size permits, but
    /// hung-disk and lasting-partition only from a duration of 300 s]
    #[arg(long, value_name = "KIND", value_delimiter = ',', conflicts_with = "no_faults")]
    pub(crate) faults: Vec<FaultKind>,
    /// Inject nothing, for a cluster whose faults come from outside.
    #[arg(long)]
    pub(crate) no_faults: bool,
    /// Give every database of the temporary cluster tiny buffers and partitions, as if it were larger than a disk.
    #[arg(long, conflicts_with = "cluster")]
    pub(crate) partitions: bool,
    /// The time within which the cluster must serve again after a fault has ended.
    #[arg(long, value_name = "S", default_value_t = 120)]
    pub(crate) recovery_timeout_s: u32,
    /// The most by which the clocks of the nodes differ from this machine's, apart from the fault `clock-jump`
    /// [default: 1000 with --cluster, otherwise 50]
    #[arg(long, value_name = "MS")]
    max_clock_error_ms: Option<u32>,
    /// The seed of the workload and the faults. Timing still differs between runs [default: random]
    #[arg(long, value_name = "N")]
    pub(crate) seed: Option<u64>,
    /// Also record calls through the KV client of this Deno program.
    #[arg(long, value_name = "PROGRAM")]
    pub(crate) deno: Option<PathBuf>,
    /// Also record calls through npm's @deno/kv in this directory. It needs `node` on the PATH.
    #[arg(long, value_name = "DIRECTORY")]
    pub(crate) deno_kv_package: Option<PathBuf>,
    /// Also record calls through the built TypeScript SDK in this directory. It needs `node` on the PATH.
    #[arg(long, value_name = "DIRECTORY")]
    pub(crate) typescript_sdk: Option<PathBuf>,
    /// Flags for the `kuroshio dev` that is started, such as `-- --regions 1 --loss-percent 3`.
    #[arg(last = true, value_name = "DEV_FLAGS", conflicts_with = "cluster")]
    pub(crate) dev_flags: Vec<String>,
}

impl VerifyArguments {
    /// The nodes of a temporary cluster read this machine's clock.
    pub(crate) fn get_max_clock_error_ms(&self) -> u64 {
        self.max_clock_error_ms.unwrap_or(if self.cluster.is_some() { 1000 } else { 50 }).into()
    }

    pub(crate) fn list_fault_kinds(&self) -> Vec<FaultKind> {
        let fits_duration =
            |kind: &FaultKind| !kind.is_lasting() || self.duration_s >= MIN_LASTING_FAULT_RUN_DURATION_S;
        match (self.no_faults, self.faults.is_empty()) {
            (true, _) => Vec::new(),
            (false, true) => FaultKind::value_variants().iter().copied().filter(fits_duration).collect(),
            (false, false) => self.faults.clone(),
        }
    }
}
