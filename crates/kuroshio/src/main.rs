//! The `kuroshio` program: it founds, runs, measures and uses a cluster.

mod cluster;
mod dev;
mod founding;
mod init;
mod logging;
mod region_matrix;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Atomic, ordered key-value transactions across regions in one round trip.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole cluster on this machine, one process per node.
    Dev(dev::DevArguments),
    /// Write the configuration, certificates and data directory of each node of a new cluster.
    Init(init::InitArguments),
    /// Show and change the regions and nodes of a running cluster.
    Cluster(cluster::ClusterArguments),
    /// Run one node.
    Node {
        /// The node's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        logging: logging::LoggingArguments,
    },
    /// Run a workload against a cluster, and verify every answer.
    Bench(kuroshio_bench::BenchArguments),
    /// Inject faults into a cluster under load, and check every answer against the guarantees.
    Verify(kuroshio_verify::VerifyArguments),
}

fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Dev(arguments) => dev::run_dev(arguments)?,
        Command::Init(arguments) => init::run_init(&arguments)?,
        Command::Cluster(arguments) => cluster::run_cluster(arguments)?,
        Command::Node { config, logging } => {
            logging.install_logger();
            kuroshio_node::run_node(&config)?;
        }
        Command::Bench(arguments) => return kuroshio_bench::run_bench(arguments),
        Command::Verify(arguments) => return kuroshio_verify::run_verify(arguments),
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
