//! Progress on the standard error stream.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Shows the bytes that a stage has processed, until it is dropped. Without a terminal, it prints one line.
pub(crate) fn start_progress(stage: &'static str, total_bytes: Option<u64>) -> ProgressBar {
    let template = match total_bytes {
        Some(_) => "{prefix:>10} [{wide_bar}] {bytes}/{total_bytes} {bytes_per_sec} {eta}",
        None => "{prefix:>10} {spinner} {bytes} {elapsed} {msg}",
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid").progress_chars("=> ");
    let progress = total_bytes.map_or_else(ProgressBar::no_length, ProgressBar::new);
    let progress = progress.with_style(style).with_prefix(stage).with_finish(ProgressFinish::AndClear);
    if progress.is_hidden() {
        eprintln!("{stage}{}", total_bytes.map_or(String::new(), |bytes| format!(" about {bytes} bytes")));
    } else {
        progress.enable_steady_tick(Duration::from_millis(200));
    }
    progress
}
