//! `kuroshio bench`: an open-loop load generator that verifies every answer against a serial model.
//!
//! A run creates and preloads its databases, or restores those of an earlier run (`setup`), sends Poisson arrivals through the Rust SDK (`load`),
//! keeps 32 bytes per answer (`history`), replays them (`verify`) and reports (`report`). Several processes can
//! share a run with no channel but the cluster itself (`assignment`, `coordinator`).

mod arguments;
mod assignment;
mod connection;
mod coordinator;
mod digest;
mod feed_copies;
mod history;
mod keys;
mod load;
mod plan;
mod progress;
mod report;
mod run;
mod sdk;
mod server_cpu;
mod setup;
#[cfg(test)]
mod tests;
mod verify;
mod workload;

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use arguments::BenchArguments;

use report::Report;
use report::results::RunResults;
use workload::Workload;

/// The threads for everything but the generators and the replay: set-up, subscribers and evidence.
const MAX_RUNTIME_THREAD_COUNT: usize = 8;

/// Runs the benchmark, or merges reports, and prints the result. It starts its own runtimes.
///
/// The exit code is 1 after a violation, and 3 if the cluster was too unavailable to finish the verification.
pub fn run_bench(arguments: BenchArguments) -> Result<ExitCode> {
    let report = match (&arguments.cluster, &arguments.workload) {
        (Some(cluster_path), Some(workload_path)) => {
            let workload = load_workload(workload_path, &arguments)
                .with_context(|| format!("workload file {}", workload_path.display()))?;
            // Each client has a socket to every gateway of its region.
            let file_limit = getrlimit(Resource::Nofile);
            setrlimit(Resource::Nofile, Rlimit { current: file_limit.maximum, ..file_limit })?;
            let cluster = sdk::load_cluster(cluster_path)?;
            // An unwritable path should fail before the run, and no older report should outlive a failed run.
            write_report_file(&arguments, b"")?;
            let handle_measurements =
                |results: &RunResults| publish_measurements(&arguments, results).map(drop);
            let results = build_runtime()?.block_on(run::run_workload(
                &arguments,
                workload,
                cluster,
                handle_measurements,
            ))?;
            store_report(&arguments, &results)?
        }
        _ => publish_measurements(&arguments, &RunResults::merge_reports(&arguments.merge)?)?,
    };
    write!(std::io::stdout(), "{}", report.format_findings())?;
    Ok(report.get_exit_code())
}

fn publish_measurements(arguments: &BenchArguments, results: &RunResults) -> Result<Report> {
    let report = store_report(arguments, results)?;
    write!(std::io::stdout(), "{}", report.format_measurements())?;
    Ok(report)
}

fn store_report(arguments: &BenchArguments, results: &RunResults) -> Result<Report> {
    let report = Report::new(results, arguments.worker.is_some());
    write_report_file(arguments, format!("{}\n", serde_json::to_string(&report)?).as_bytes())?;
    Ok(report)
}

fn build_runtime() -> Result<tokio::runtime::Runtime> {
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_RUNTIME_THREAD_COUNT);
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?)
}

fn load_workload(path: &Path, arguments: &BenchArguments) -> Result<Workload> {
    let mut workload = Workload::parse_toml(&std::fs::read_to_string(path)?)?;
    workload.rate = arguments.rate.unwrap_or(workload.rate);
    workload.duration_s = arguments.duration_s.unwrap_or(workload.duration_s);
    workload.warmup_s = arguments.warmup_s.unwrap_or(workload.warmup_s);
    workload.seed = arguments.seed.unwrap_or(workload.seed);
    workload.validate_fields()?;
    Ok(workload)
}

fn write_report_file(arguments: &BenchArguments, content: &[u8]) -> Result<()> {
    let Some(path) = &arguments.report else { return Ok(()) };
    let result = File::create(path).and_then(|mut file| file.write_all(content));
    result.with_context(|| format!("writing --report {}", path.display()))
}
