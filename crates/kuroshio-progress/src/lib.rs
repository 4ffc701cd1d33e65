//! Progress on the standard error stream. A display lasts until it is dropped. Without a terminal, it is one line.

use std::time::Duration;

pub use indicatif::ProgressBar;
use indicatif::{ProgressFinish, ProgressStyle};

const REFRESH_INTERVAL: Duration = Duration::from_millis(200);

/// Like `eprintln!`, but a failed output loses the line and does not end the command between two of its steps.
#[macro_export]
macro_rules! print_notice {
    ($($arguments:tt)*) => {{
        use ::std::io::Write as _;
        let _ = writeln!(::std::io::stderr(), $($arguments)*);
    }};
}

/// Like [`print_notice`], on the standard output.
#[macro_export]
macro_rules! print_message {
    ($($arguments:tt)*) => {{
        use ::std::io::Write as _;
        let _ = writeln!(::std::io::stdout(), $($arguments)*);
    }};
}

/// Shows the bytes that `stage` has processed.
pub fn start_byte_progress(stage: &'static str, total_bytes: Option<u64>) -> ProgressBar {
    let template = match total_bytes {
        Some(_) => "{prefix:>10} [{wide_bar}] {bytes}/{total_bytes} {bytes_per_sec} {eta}",
        None => "{prefix:>10} {spinner} {bytes} {elapsed} {msg}",
    };
    let progress = start_progress(stage, total_bytes, template);
    if progress.is_hidden() {
        print_notice!(
            "{stage}{}",
            total_bytes.map_or(String::new(), |bytes| format!(" about {bytes} bytes"))
        );
    }
    progress
}

/// Shows the share of its `step_count` steps that `stage` has finished.
pub fn start_step_progress(stage: &'static str, step_count: u64) -> ProgressBar {
    let progress =
        start_progress(stage, Some(step_count), "{prefix:>20} [{wide_bar}] {percent:>3}% {elapsed:>3} {msg}");
    if progress.is_hidden() && step_count > 0 {
        print_notice!("{stage}");
    }
    progress
}

fn start_progress(stage: &'static str, length: Option<u64>, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid").progress_chars("=> ");
    let progress = length.map_or_else(ProgressBar::no_length, ProgressBar::new);
    let progress = progress.with_style(style).with_prefix(stage).with_finish(ProgressFinish::AndClear);
    if !progress.is_hidden() {
        progress.enable_steady_tick(REFRESH_INTERVAL);
    }
    progress
}
