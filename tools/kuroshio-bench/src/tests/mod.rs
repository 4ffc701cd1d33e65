//! Whole runs against an in-memory cluster: correct behavior must verify, and each fault must be found.

mod arrivals;
mod cluster;
mod database;
mod datasets;

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Result;
use clap::Parser;

use crate::BenchArguments;
use crate::plan::Topology;
use crate::report::Report;
use crate::report::results::RunResults;
use crate::run::{Cluster, run_workload};
use crate::workload::Workload;
use cluster::{Fault, MemoryCluster};

pub const EVERY_OPERATION: &str = include_str!("every_operation.toml");
const GAME_ACTIONS: &str = include_str!("game_actions.toml");

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    arguments: BenchArguments,
}

pub fn create_topology() -> Topology {
    Topology {
        region_names: ["east", "west", "north"].map(String::from).into(),
        rtt_ms: vec![vec![1.0; 3]; 3],
    }
}

/// Returns a workload of one database and one transaction type. `tail` continues that type's table.
fn create_workload(key_count: u32, tail: &str) -> String {
    format!(
        "name = 'test'\nseed = 1\nwarmup_s = 0\nduration_s = 1\nrate = 300\n\
         [[tenant]]\nname = 'only'\nweight = 1\ndatabase_count = 1\ndatabase_zipf = 0\nremote_fraction = 0\n\
         key_count = {key_count}\nkey_zipf = 0\nvalue_bytes = [8, 64]\n\
         [[tenant.transaction]]\nname = 'only'\nweight = 1\n{tail}"
    )
}

fn run_worker(cluster: &MemoryCluster, workload: &str, flags: &str) -> Result<RunResults> {
    let command_line = format!("bench --cluster unused --workload unused {flags}");
    let arguments = CommandLine::try_parse_from(command_line.split_whitespace())?.arguments;
    let cluster = Cluster {
        connector: Arc::new(cluster.clone()),
        topology: create_topology(),
        metrics: Default::default(),
    };
    let mut early_report = None;
    let handle_measurements = |results: &RunResults| {
        early_report = Some(Report::new(results, false));
        Ok(())
    };
    let run = run_workload(&arguments, Workload::parse_toml(workload)?, cluster, handle_measurements);
    let results = crate::build_runtime()?.block_on(run)?;
    let early_report = early_report.expect("the measurements precede the verification");
    assert_ne!(early_report.get_exit_code(), ExitCode::SUCCESS);
    assert_eq!(
        early_report.format_measurements().to_string(),
        Report::new(&results, false).format_measurements().to_string()
    );
    Ok(results)
}

fn run_with_fault(fault: Fault, workload: &str) -> Report {
    Report::new(&run_worker(&MemoryCluster::new(fault), workload, "").unwrap(), false)
}

fn run_workers(cluster: &MemoryCluster, workload: &str, flags: &[&str]) -> Vec<Result<RunResults>> {
    std::thread::scope(|scope| {
        let workers = flags.iter().zip(1..).map(|(worker_flags, number)| {
            let worker_flags = format!("--run-id split --worker {number}/{} {worker_flags}", flags.len());
            scope.spawn(move || run_worker(cluster, workload, &worker_flags))
        });
        workers.collect::<Vec<_>>().into_iter().map(|worker| worker.join().unwrap()).collect()
    })
}

/// Writes the workers' reports to files, and merges those.
fn merge_results(workers: &[RunResults]) -> Result<Report> {
    let directory = tempfile::tempdir()?;
    let mut paths = Vec::new();
    for (index, results) in workers.iter().enumerate() {
        paths.push(directory.path().join(format!("{index}.json")));
        std::fs::write(&paths[index], serde_json::to_vec(&Report::new(results, true))?)?;
    }
    Ok(Report::new(&RunResults::merge_reports(&paths)?, false))
}

#[track_caller]
fn assert_verified(report: &Report) {
    assert_eq!(report.get_exit_code(), ExitCode::SUCCESS, "{report}");
    assert!(report.total.verified_count > 100, "{report}");
}

#[track_caller]
fn assert_violation(report: &Report, expected_text: &str) {
    assert_eq!(report.get_exit_code(), ExitCode::from(1), "{report}");
    assert!(report.violations.iter().any(|message| message.contains(expected_text)), "{report}");
}

#[test]
fn verifies_every_operation() {
    let report = run_with_fault(Fault::None, EVERY_OPERATION);
    assert_verified(&report);
    assert_eq!(report.total.unknown_count, 0);
    assert!(report.system_bundle_count > 0);
    assert!(
        report.tenants.values().all(|tenant| tenant.not_committed_count > 0 && tenant.verified_count > 0)
    );
    assert_eq!(report.tenants["one key"].local_commit_ms.count, 0);
    assert_eq!(report.timeline.len(), 4);
    let list_offered_regions = |phase: usize| {
        let rows = report.phases[phase].rows.iter().filter(|row| row.tenant.as_deref() == Some("one key"));
        Vec::from_iter(rows.filter(|row| row.offered_per_s > 0.0).map(|row| row.home_region.as_deref()))
    };
    assert_eq!(
        [0, 1, 2].map(list_offered_regions),
        [vec![None, Some("west")], vec![], vec![None, Some("west")]]
    );
    let json = serde_json::to_value(&report).unwrap();
    for path in ["/offered_per_s", "/remote_commit_excess_ms/p999", "/tenants/mixed/local_commit_ms/max"] {
        assert!(json.pointer(path).and_then(|value| value.as_f64()).unwrap() > 0.0, "{path}");
    }
}

#[test]
fn verifies_game_actions() {
    assert_verified(&run_with_fault(Fault::None, GAME_ACTIONS));
}

#[test]
fn accepts_a_slightly_late_redelivery_and_finds_an_early_one() {
    assert_verified(&run_with_fault(Fault::LeaseClockOffsetMs(-60), GAME_ACTIONS));
    assert_violation(&run_with_fault(Fault::LeaseClockOffsetMs(60), GAME_ACTIONS), "the outcome of");
}

#[test]
fn accepts_a_late_ttl_start_only_within_the_clock_skew() {
    // The first answer that shows the delay is an outcome, a read, a feed event and a lease.
    for tail in [
        "commit = ['add c0 1 ttl=40']",
        "read = ['get v0']\ncommit = ['set v1 ttl=40']",
        "commit = ['set v0 ttl=40']\n[watch]\nsubscriber_count = 1",
        "commit = ['push q', 'claim q 1 60000']",
    ] {
        let workload = &create_workload(20, tail);
        let run_with_delay = |delay_ms| {
            let cluster = MemoryCluster::new(Fault::TtlDelayMs(delay_ms));
            Report::new(&run_worker(&cluster, workload, "--max-clock-skew-ms 15").unwrap(), false)
        };
        assert_verified(&run_with_delay(15));
        assert_violation(&run_with_delay(200), "from the model's");
    }
}

#[test]
fn finds_a_lease_that_never_ends() {
    let workload = create_workload(1, "commit = ['push q', 'claim q 1 1']")
        .replace("duration_s = 1", "duration_s = 7")
        .replace("rate = 300", "rate = 20");
    assert_violation(&run_with_fault(Fault::LeaseClockOffsetMs(-60_000), &workload), "the outcome of");
}

#[test]
fn finds_missing_feed_rows_of_ranked_sets_and_claims() {
    for text in ["$member", "$rank", "$claim"] {
        assert_violation(&run_with_fault(Fault::OmittedChanges(text), GAME_ACTIONS), "the feed event of");
    }
}

#[test]
fn preloads_values_of_the_maximum_size() {
    let workload = create_workload(2, "commit = ['add c0 1']")
        .replace("value_bytes = [8, 64]", "value_bytes = [262144, 262144]\npreload_fraction = 1.0");
    assert_verified(&run_with_fault(Fault::None, &workload));
}

#[test]
fn resolves_unknown_outcomes() {
    let report = run_with_fault(Fault::Timeouts, EVERY_OPERATION);
    assert_verified(&report);
    assert!(report.total.unknown_count > 0);
    assert_eq!(report.total.remote_commit_excess_ms.max, 1e9);
    let rows = report.phases.iter().flat_map(|phase| &phase.rows);
    let cells = rows.filter(|row| row.tenant.is_some() && row.home_region.is_some());
    assert_eq!(
        cells.filter_map(|row| row.unknown_counts.get("timeout")).sum::<u64>(),
        report.total.unknown_count
    );
}

#[test]
fn reports_unresolved_outcomes_as_incomplete() {
    let report = run_with_fault(Fault::FailedCancellations, EVERY_OPERATION);
    assert_eq!(report.get_exit_code(), ExitCode::from(3), "{report}");
}

#[test]
fn verifies_that_a_refused_bundle_with_an_expired_id_has_no_effect() {
    let workload = create_workload(1, "commit = ['add c0 1']\n[client]\ntimeout_ms = 500")
        .replace("key_zipf", "retention_ms = 1000\nkey_zipf")
        .replace("duration_s = 1", "duration_s = 3");
    assert_verified(&run_with_fault(Fault::ExpiredRefusal { takes_effect: false }, &workload));
    let report = run_with_fault(Fault::ExpiredRefusal { takes_effect: true }, &workload);
    assert_violation(&report, "no client received this bundle's outcome");
}

#[test]
fn accepts_gaps_that_the_feed_no_longer_retains() {
    let report = run_with_fault(Fault::TrimmedFeed, &create_workload(50, "commit = ['add c0 1 ttl=20']"));
    assert_verified(&report);
    assert!(report.trimmed_gap_count > 0);
}

#[test]
fn counts_shed_transactions() {
    let workload = create_workload(1, "commit = ['add c0 1']").replace("rate = 300", "rate = 20000");
    let results =
        run_worker(&MemoryCluster::new(Fault::SlowCommits), &workload, "--max-in-flight-mib 1").unwrap();
    let report = Report::new(&results, false);
    assert_verified(&report);
    assert!((19_000.0..21_000.0).contains(&report.total.offered_per_s));
    assert!(report.shed_count > 0);
    assert_eq!(report.total.unknown_count, report.shed_count);
    assert_eq!(report.total.local_commit_ms.count, report.total.offered_per_s as u64);
    assert!(report.total.max_commit_gap_ms >= 299);
}

#[test]
fn finds_a_lost_commit() {
    let report = run_with_fault(Fault::LostCommit, &create_workload(1, "commit = ['set v0']"));
    assert_violation(&report, "sequence number that was already taken");
}

#[test]
fn finds_lost_writes_in_a_later_outcome() {
    let report = run_with_fault(Fault::LostWrites, &create_workload(1, "commit = ['add c0 1']"));
    assert_violation(&report, "sequence 41: the outcome of");
}

#[test]
fn finds_lost_writes_in_the_final_state() {
    let report = run_with_fault(Fault::LostWrites, &create_workload(1, "commit = ['push q']"));
    assert_violation(&report, "of the final state differ");
}

#[test]
fn finds_a_doubled_commit_that_a_later_one_overwrites() {
    let report = run_with_fault(Fault::DoubledCommit, &create_workload(1, "commit = ['set v0']"));
    assert_violation(&report, "sequence 41: no client received this bundle's outcome");
    assert_eq!(report.total.violation_count, 1);
}

#[test]
fn finds_a_duplicate_with_another_outcome() {
    let workload = create_workload(1, "commit = ['require c0 >= 1']\n[client]\nduplicate_fraction = 0.1");
    assert_violation(&run_with_fault(Fault::NoDeduplication, &workload), "have different outcomes");
}

#[test]
fn finds_reordered_commits() {
    let report = run_with_fault(Fault::ReorderedCommits, &create_workload(5, "commit = ['set v0']"));
    assert_violation(&report, "real-time order");
}

#[test]
fn finds_a_stale_read() {
    let workload = create_workload(5, "read = ['get v0']\ncommit = ['set v0']");
    assert_violation(&run_with_fault(Fault::StaleReads, &workload), "real-time order");
}

#[test]
fn finds_a_feed_gap() {
    let workload = create_workload(5, "commit = ['set v0']\n[watch]\nsubscriber_count = 2");
    assert_violation(&run_with_fault(Fault::FeedGap, &workload), "the feed has a gap");
}

#[test]
fn finds_a_wrong_feed_event() {
    let workload = create_workload(5, "commit = ['set v0']\n[watch]\nsubscriber_count = 2");
    for fault in [Fault::WrongFeedEvent, Fault::WrongFeedEventCopy] {
        assert_violation(&run_with_fault(fault, &workload), "sequence 40: the feed event of");
    }
}

#[test]
fn finds_an_early_expiry() {
    let report = run_with_fault(Fault::EarlyExpiry, &create_workload(50, "commit = ['set v0 ttl=100']"));
    assert_violation(&report, "removes the live");
}

#[test]
fn merges_and_verifies_a_split_run() {
    let cluster = MemoryCluster::new(Fault::None);
    let flags = ["--client-regions east", "--client-regions west,east --threads 3", "--client-regions north"];
    let workers =
        run_workers(&cluster, EVERY_OPERATION, &flags).into_iter().collect::<Result<Vec<_>>>().unwrap();
    let report = merge_results(&workers).unwrap();
    assert_verified(&report);
    assert!((2500.0..2850.0).contains(&report.total.offered_per_s), "{report}");
    let sample_counts =
        workers.iter().map(|results| Report::new(results, true).total.remote_commit_excess_ms.count);
    assert_eq!(report.total.remote_commit_excess_ms.count, sample_counts.sum::<u64>());

    assert!(
        merge_results(&workers[..2]).unwrap_err().to_string().contains("lacks the reports of workers [3]")
    );
    let repeated_workers = [workers[0].clone(), workers[0].clone()];
    assert!(merge_results(&repeated_workers).unwrap_err().to_string().contains("two reports of worker 1"));
    let error = run_worker(&cluster, EVERY_OPERATION, "--run-id split --worker 1/3").unwrap_err();
    assert!(error.to_string().contains("--run-id split was already used"), "{error}");
}

#[test]
fn finds_a_doubled_commit_in_a_split_run() {
    let workload = create_workload(1, "commit = ['set v0']");
    let workers = run_workers(&MemoryCluster::new(Fault::DoubledCommit), &workload, &["", ""]);
    let report = merge_results(&workers.into_iter().collect::<Result<Vec<_>>>().unwrap()).unwrap();
    assert_violation(&report, "no client received this bundle's outcome");
    assert_eq!(report.total.violation_count, 1);
}

#[test]
fn a_worker_waits_beyond_its_timeout_for_a_preload_that_continues() {
    // One worker loads 16 groups of 300 ms each.
    let workload =
        create_workload(64, "read = ['get c0']").replace("[8, 64]", "[262144, 262144]\npreload_fraction = 1");
    let flags = ["--barrier-timeout-s 4"; 2];
    for results in run_workers(&MemoryCluster::new(Fault::SlowCommits), &workload, &flags) {
        results.unwrap();
    }
}

#[test]
fn refuses_a_split_run_that_cannot_start() {
    let get_error = |results: Result<RunResults>| results.unwrap_err().to_string();
    let flags = ["--client-regions east", "--client-regions west"];
    for results in run_workers(&MemoryCluster::new(Fault::None), EVERY_OPERATION, &flags) {
        assert!(get_error(results).contains("no worker includes north"));
    }
    let flags = "--run-id alone --worker 1/2 --barrier-timeout-s 0";
    let results = run_worker(&MemoryCluster::new(Fault::None), EVERY_OPERATION, flags);
    assert!(get_error(results).contains("workers [2] did not reach stage registered"));
}
