//! The log of a node, on standard error.

use std::io::IsTerminal;

use anyhow::{Context, Result};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    /// One line of text per event.
    Text,
    /// One JSON object per event.
    Json,
}

#[derive(clap::Args)]
pub struct LoggingArguments {
    /// The format of the log. The variable KUROSHIO_LOG sets its level, such as `debug`.
    #[arg(long, value_enum, default_value = "text")]
    log_format: LogFormat,
}

impl LoggingArguments {
    pub fn install_logger(&self) -> Result<()> {
        let filter = EnvFilter::builder()
            .with_default_directive(LevelFilter::INFO.into())
            .with_env_var("KUROSHIO_LOG");
        let filter = filter.from_env().context("KUROSHIO_LOG is invalid")?;
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .log_internal_errors(false)
            .with_writer(kuroshio_node::start_log_output());
        match self.log_format {
            LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
        Ok(())
    }
}
