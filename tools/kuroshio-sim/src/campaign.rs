//! Runs many seeds on several threads, and sums their reports.

use std::collections::BTreeMap;
use std::fmt;

use kuroshio_checker::Summary;
use parking_lot::Mutex;

use crate::{Counter, RunReport, run_seed};

/// The sum of the reports of many seeds.
#[derive(Debug, Default)]
pub struct CampaignReport {
    /// The seeds without a violation.
    pub passed_count: u64,
    /// The message of each other seed.
    pub failures: BTreeMap<u64, String>,
    /// For each counter, the number of seeds that increased it, and its total.
    pub counters: BTreeMap<Counter, (u64, u64)>,
    duration_us: u64,
    event_count: u64,
    history: Summary,
}

impl CampaignReport {
    fn add_run(&mut self, report: &RunReport) {
        self.passed_count += 1;
        self.duration_us += report.duration_us;
        self.event_count += report.event_count;
        self.history.merge_counts(&report.history);
        for counter in Counter::iter_paths() {
            let (count, (seed_count, total)) =
                (report.coverage.get_count(counter), self.counters.entry(counter).or_default());
            *seed_count += u64::from(count > 0);
            *total += count;
        }
    }
}

impl fmt::Display for CampaignReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:40} {:>8} {:>12}", "fault or path", "seeds", "occurrences")?;
        for (counter, (seed_count, total)) in &self.counters {
            let percent = 100.0 * *seed_count as f64 / self.passed_count as f64;
            writeln!(formatter, "{:40} {percent:7.2}% {total:12}", format!("{counter:?}"))?;
        }
        let Summary {
            call_count,
            committed_count,
            read_count,
            feed_event_count,
            repeated_outcome_count,
            erased_outcome_count,
            ..
        } = self.history;
        writeln!(
            formatter,
            "checked {call_count} calls: {committed_count} commits, {repeated_outcome_count} repeated outcomes, \
             {erased_outcome_count} erased outcomes, {read_count} reads, {feed_event_count} feed events"
        )?;
        writeln!(formatter, "simulated {} s in {} events", self.duration_us / 1_000_000, self.event_count)?;
        for (seed, message) in &self.failures {
            writeln!(formatter, "seed {seed} failed at {}", message.trim())?;
        }
        write!(formatter, "{} seeds passed, {} failed", self.passed_count, self.failures.len())
    }
}

/// Runs `seeds` on `thread_count` threads, and starts no further seed after `max_failure_count` failures.
/// It calls `report_progress` with each seed, and with the message if the seed has failed.
pub fn run_campaign(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
    max_failure_count: usize,
    report_progress: impl Fn(u64, Option<&String>) + Sync,
) -> CampaignReport {
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(CampaignReport::default()));
    let take_seed = || seeds.lock().next().filter(|_| report.lock().failures.len() < max_failure_count);
    let run_seeds = || {
        while let Some(seed) = take_seed() {
            let result = run_seed(seed);
            report_progress(seed, result.as_ref().err());
            match result {
                Ok(run) => report.lock().add_run(&run),
                Err(message) => report.lock().failures.extend([(seed, message)]),
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_seeds))));
    report.into_inner()
}
