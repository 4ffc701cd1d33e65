//! Progress on the standard error stream.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Shows a bar for a stage of `step_count` steps until it is dropped. Without a terminal, it prints one line.
pub fn start_progress(stage: &'static str, step_count: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:>20} [{wide_bar}] {percent:>3}% {elapsed:>3} {msg}");
    let progress = ProgressBar::new(step_count)
        .with_style(style.expect("the template is valid").progress_chars("=> "))
        .with_prefix(stage)
        .with_finish(ProgressFinish::AndClear);
    if !progress.is_hidden() {
        progress.enable_steady_tick(Duration::from_millis(200));
    } else if step_count > 0 {
        eprintln!("bench: {stage}");
    }
    progress
}
