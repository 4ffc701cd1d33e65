//! Runs the transactions of `workloads/purchase.toml`, `hot-counter.toml`, `title.toml` or `leaderboard.toml` on
//! another database, and prints one JSON object.
//! `journal/measurements/peer-comparison.md` describes the method.
//!
//! Every counter is read before and after the load. The program fails unless each one changed by exactly the
//! sum of its acknowledged transactions.

mod etcd;
mod etcd_messages;
mod load;
mod measurement;
mod postgresql;
mod server_cpu;
mod valkey;
mod workload;

use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};

use crate::etcd::{CounterEncoding, Etcd};
use crate::load::Peer;
use crate::measurement::Measurement;
use crate::postgresql::Postgresql;
use crate::valkey::Valkey;
use crate::workload::{Workload, WorkloadKind};

#[derive(Clone, Copy, ValueEnum)]
enum System {
    /// etcd, with a compare-and-swap loop on the counter's value
    EtcdCas,
    /// etcd, with the key's version as the counter, which can only count transactions
    EtcdVersion,
    Postgresql,
    Valkey,
}

/// Runs a benchmark transaction on etcd, PostgreSQL or Valkey, and verifies the counters
#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    system: System,
    /// HOST:PORT of the leader or primary
    #[arg(long)]
    address: String,
    #[arg(long)]
    workload: WorkloadKind,
    /// The number of counters and of items of `purchase` and `title`, or of members of `leaderboard`
    #[arg(long, default_value = "1000000")]
    key_count: NonZeroU32,
    /// Use the keys that an earlier run wrote
    #[arg(long)]
    skip_preload: bool,
    #[arg(long, default_value = "2")]
    warmup_s: u32,
    #[arg(long, default_value = "10")]
    duration_s: NonZeroU32,
    /// Batches in flight. With --rate this is a limit, and further arrivals wait
    #[arg(long)]
    session_count: NonZeroUsize,
    /// Transactions that a session sends together. Valkey pipelines them before one WAITAOF
    #[arg(long, default_value = "1", conflicts_with = "rate")]
    batch_size: NonZeroUsize,
    /// TCP connections that the sessions of etcd share. Other systems have one for each session
    #[arg(long, default_value = "16")]
    connection_count: NonZeroUsize,
    /// Transactions/s of an open loop with Poisson arrivals [default: a closed loop]
    #[arg(long)]
    rate: Option<NonZeroU32>,
    /// The server processes, whose CPU time is measured together with that of their descendants
    #[arg(long, value_delimiter = ',')]
    server_pids: Vec<i32>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    ensure!(
        arguments.workload != WorkloadKind::Leaderboard || matches!(arguments.system, System::Valkey),
        "--workload is leaderboard, expected --system valkey"
    );
    ensure!(
        arguments.workload != WorkloadKind::Title || !matches!(arguments.system, System::EtcdVersion),
        "--workload is title, expected another --system than etcd-version"
    );
    let address = &arguments.address;
    let connect_etcd = |encoding| Etcd::connect(address, arguments.connection_count.get(), encoding);
    match arguments.system {
        System::EtcdCas => run_benchmark(connect_etcd(CounterEncoding::Value).await?, &arguments).await,
        System::EtcdVersion => run_benchmark(connect_etcd(CounterEncoding::Version).await?, &arguments).await,
        System::Postgresql => run_benchmark(Postgresql::new(address), &arguments).await,
        System::Valkey => run_benchmark(Valkey::new(address)?, &arguments).await,
    }
}

async fn run_benchmark(peer: impl Peer, arguments: &Arguments) -> Result<()> {
    let workload = Workload::new(arguments.workload, arguments.key_count.get(), peer.has_unit_amounts())?;
    if !arguments.skip_preload {
        peer.preload_keys(&workload).await?;
    }
    let initial_counters = peer.read_counters(&workload).await?;
    let mut sessions = Vec::new();
    for session_index in 0..arguments.session_count.get() {
        sessions.push(peer.open_session(session_index).await?);
    }

    let warmup = Duration::from_secs(arguments.warmup_s.into());
    let duration = Duration::from_secs(arguments.duration_s.get().into());
    let measurement = Arc::new(Measurement::start(warmup, duration, initial_counters));
    let load = async {
        match arguments.rate {
            Some(rate) => load::run_open_loop(sessions, workload, rate.get(), &measurement).await,
            None => load::run_closed_loop(sessions, workload, arguments.batch_size.get(), &measurement).await,
        }
    };
    let server_cpu = server_cpu::measure_cpu_seconds(&arguments.server_pids, measurement.get_window());
    let ((), server_cpu_s) = tokio::try_join!(load, server_cpu)?;

    measurement.verify_counters(&peer.read_counters(&workload).await?)?;
    ensure!(measurement.get_commit_count() > 0, "no transaction committed in the measured {duration:?}");
    println!("{}", measurement.build_report(server_cpu_s));
    Ok(())
}
