//! The log of a node, on standard error.

use std::io::IsTerminal;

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
    pub fn install_logger(&self) {
        let filter = EnvFilter::try_from_env("KUROSHIO_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
        let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().init(),
        }
    }
}
