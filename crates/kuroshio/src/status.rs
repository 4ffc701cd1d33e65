//! `kuroshio status`: asks every node directly, and names what is unhealthy and why.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use comfy_table::{CellAlignment, Table, presets};
use kuroshio_node::{ClusterStatus, NodeAnswer};

use crate::admin_client::{AdminClient, block_on, load_cluster_file};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const HEADINGS: [&str; 11] = [
    "NODE",
    "REGION",
    "STATE",
    "LEADERS",
    "REPLICAS",
    "COMMITS/S",
    "CORES",
    "MEMORY MiB",
    "DISK FREE GiB",
    "VERSION",
    "PROTOCOL",
];
const TEXT_COLUMN_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct StatusArguments {
    /// The cluster file that `init` or `dev` wrote.
    #[arg(long, value_name = "FILE", env = "KUROSHIO_CLUSTER", default_value = ".kuroshio/cluster.json")]
    cluster: PathBuf,
    /// Print one JSON object instead of a table.
    #[arg(long)]
    json: bool,
    /// Wait up to this long for the cluster to be healthy.
    #[arg(long, value_name = "S", default_value_t = 0)]
    wait_s: u64,
}

fn build_row(node: &NodeAnswer) -> Vec<String> {
    let mut row = vec![node.name.clone(), node.region.clone()];
    let Some(status) = &node.status else { return [row, vec!["unreachable".into()]].concat() };
    let state = match (status.problems.is_empty(), status.is_serving) {
        (true, _) => "ready",
        (false, true) => "serving",
        (false, false) => "not ready",
    };
    row.extend([
        state.into(),
        status.replicas.iter().filter(|replica| replica.role == "leader").count().to_string(),
        status.replicas.len().to_string(),
        format!("{:.0}", status.latencies.iter().fold(0.0, |sum, latency| sum + latency.commits_per_s)),
        format!("{:.2}", status.used_cores),
        (status.memory_bytes >> 20).to_string(),
        format!("{:.1}", status.disk.free_bytes as f64 / f64::from(1 << 30)),
        status.version.clone(),
        status.protocol_version.to_string(),
    ]);
    row
}

fn format_status(status: &ClusterStatus) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(HEADINGS).add_rows(status.nodes.iter().map(build_row));
    for (index, column) in table.column_iter_mut().enumerate() {
        let alignment = if index < TEXT_COLUMN_COUNT { CellAlignment::Left } else { CellAlignment::Right };
        column.set_padding((0, 2)).set_cell_alignment(alignment);
    }
    let verdict = match &status.problems[..] {
        [] => "The cluster is healthy.".to_owned(),
        problems => format!("The cluster is unhealthy:\n  {}", problems.join("\n  ")),
    };
    let notices: String = status.notices.iter().map(|notice| format!("Notice: {notice}\n")).collect();
    let version = status
        .cluster_version
        .map(|version| format!("The cluster version is {version}.\n"))
        .unwrap_or_default();
    format!("{}\n\n{version}{notices}{verdict}", table.trim_fmt())
}

pub fn run_status(arguments: &StatusArguments) -> Result<ExitCode> {
    let (cluster, start_time) = (load_cluster_file(&arguments.cluster)?, Instant::now());
    let status = block_on(async {
        let client = AdminClient::new(&cluster)?;
        loop {
            let status = client.fetch_cluster_status().await;
            if status.problems.is_empty() || start_time.elapsed().as_secs() >= arguments.wait_s {
                return Ok(status);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    })?;
    let text = if arguments.json { serde_json::to_string_pretty(&status)? } else { format_status(&status) };
    writeln!(std::io::stdout(), "{text}")?;
    Ok(if status.problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
