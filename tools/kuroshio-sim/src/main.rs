//! Runs a range of simulator seeds, or replays one with a trace.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use indicatif::ProgressBar;
use kuroshio_sim::{enable_trace, run_campaign};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Kuroshio's production code on a virtual clock, network and disk, under random faults.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads [default: one per core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// The number of failed seeds after which no further seed starts.
    #[arg(long, default_value = "10")]
    max_failures: NonZeroUsize,
    /// Prints the events of one seed: `info` for faults and elections, `debug` adds calls and replica states,
    /// `trace` adds every message between replicas.
    #[arg(long, value_name = "FILTER", num_args = 0..=1, default_missing_value = "info", conflicts_with = "count")]
    trace: Option<String>,
}

fn main() -> ExitCode {
    let Arguments { seed, count, threads, max_failures, trace } = Arguments::parse();
    trace.inspect(|filter| enable_trace(filter));
    // The report holds each panic's message. For one seed, the default hook adds the location and the backtrace.
    let progress = if count == 1 {
        ProgressBar::hidden()
    } else {
        std::panic::set_hook(Box::new(|_| {}));
        ProgressBar::new(count)
    };
    let thread_count = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let report_progress = |seed, failure: Option<&String>| {
        progress.inc(1);
        if failure.is_some() {
            progress.suspend(|| eprintln!("failed: replay with --seed {seed} --trace"));
        }
    };
    let start = Instant::now();
    let report =
        run_campaign(seed..seed.saturating_add(count), thread_count, max_failures.get(), report_progress);
    progress.finish_and_clear();
    println!("{report}, in {:.1} s on {thread_count} threads", start.elapsed().as_secs_f64());
    if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
