//! The progress of a stage: a bar on a terminal, and otherwise a line every few seconds, for a log file.

use std::time::Duration;

use kuroshio_progress::{ProgressBar, print_notice, start_step_progress};

const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Shows the share of its `step_count` steps that `stage` has finished, and the bar's message, until the bar is dropped.
pub fn start_progress(stage: &'static str, step_count: u64) -> ProgressBar {
    let progress = start_step_progress(stage, step_count);
    if progress.is_hidden() && step_count > 0 {
        let weak_progress = progress.downgrade();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(LOG_INTERVAL).await;
                let Some(progress) = weak_progress.upgrade() else { return };
                let percent = 100.0 * progress.position() as f64 / step_count as f64;
                let line = format!(
                    "{stage}: {percent:.0}% after {} s, {}",
                    progress.elapsed().as_secs(),
                    progress.message()
                );
                print_notice!("{}", line.trim_end_matches(", "));
            }
        });
    }
    progress
}
