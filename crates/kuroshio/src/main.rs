//! The `kuroshio` program: it founds, runs, measures and uses a cluster.

mod admin_client;
mod allocator;
mod cluster;
mod data;
mod dev;
mod force_recovery;
mod founding;
#[cfg(target_os = "linux")]
mod huge_pages;
mod init;
mod logging;
mod region_matrix;
mod rotating_secret;
mod status;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use kuroshio_node::{DataDirectory, NodeConfig};
use kuroshio_progress::{print_message, print_notice};
use rustix::fs::Mode;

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
    /// Show and change the regions, nodes, certificates and admin token of a running cluster.
    Cluster(cluster::ClusterArguments),
    /// Show the health of every node. The exit code is 1 if anything is unhealthy.
    Status(status::StatusArguments),
    /// Let restarted replicas resume without the answer of a node that is permanently lost.
    ForceRecovery(force_recovery::ForceRecoveryArguments),
    /// Run one node.
    Node {
        /// The node's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        logging: logging::LoggingArguments,
    },
    /// State that a data directory of an earlier release, which names no cluster, belongs to this stopped node.
    AdoptData {
        /// The node's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Let this node start on the data of a release before a86b05b0. Stop every node of the cluster first.
    Migrate {
        /// The node's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run a workload against a cluster, and verify every answer.
    Bench(kuroshio_bench::BenchArguments),
    /// Inject faults into a cluster under load, and check every answer against the guarantees.
    Verify(kuroshio_verify::VerifyArguments),
    #[command(flatten)]
    Data(data::DataCommand),
}

fn run_command(command: Command) -> Result<ExitCode> {
    // Data directories and backups hold tenants' data. The reports of the other two commands do not.
    if !matches!(command, Command::Bench(_) | Command::Verify(_)) {
        rustix::process::umask(Mode::RWXG | Mode::RWXO);
    }
    match command {
        Command::Dev(arguments) => dev::run_dev(arguments)?,
        Command::Init(arguments) => init::run_init(&arguments)?,
        Command::Cluster(arguments) => cluster::run_cluster(arguments)?,
        Command::Status(arguments) => return status::run_status(&arguments),
        Command::ForceRecovery(arguments) => force_recovery::run_force_recovery(&arguments)?,
        Command::Node { config, logging } => {
            logging.install_logger()?;
            // Huge pages make the whole program resident, and a debug build exceeds the program's share of `memory_mib`.
            #[cfg(target_os = "linux")]
            if !cfg!(debug_assertions) {
                std::thread::spawn(huge_pages::map_program_with_huge_pages);
            }
            let Err(error) = kuroshio_node::run_node(&config, allocator::release_freed_memory);
            tracing::error!("cannot start: {error:#}");
            kuroshio_node::flush_before_exit(1);
            return Ok(ExitCode::FAILURE);
        }
        Command::AdoptData { config } => {
            let config = NodeConfig::load_file(&config)?;
            DataDirectory::adopt_content(&config)?;
            print_message!("{} now belongs to node {}.", config.data_directory.display(), config.name);
        }
        Command::Migrate { config } => {
            let config = NodeConfig::load_file(&config)?;
            let name = config.name.clone();
            match kuroshio_node::migrate_directories(&[config])? {
                Some(version) => print_message!(
                    "Node {name} has left cluster version {version}. Migrate the other nodes, and then start all."
                ),
                None => print_message!("Node {name} needs no migration."),
            }
        }
        Command::Bench(arguments) => return kuroshio_bench::run_bench(arguments),
        Command::Verify(arguments) => return kuroshio_verify::run_verify(arguments),
        Command::Data(command) => return data::run_data_command(command),
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        print_notice!("error: {error:#}");
        ExitCode::FAILURE
    })
}
