//! `kuroshio status`: asks every node directly, and names what is unhealthy and why. One node then ranks the databases.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use comfy_table::{CellAlignment, Table, presets};
use kuroshio_client::ClusterFile;
use kuroshio_node::{
    ClusterStatus, DatabaseRanking, LatencyPercentiles, MAX_RANKING_LENGTH, NodeAnswer, RankedDatabase,
};
use kuroshio_progress::print_notice;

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
const DATABASE_HEADINGS: [&str; 12] = [
    "DATABASE",
    "LEADER",
    "CORES",
    "SIZE MiB",
    "KiB/S",
    "COMMITS/S",
    "P99 MS",
    "READS/S",
    "P99 MS",
    "REJECTED/S",
    "REFUSED/S",
    "READ REPLICAS",
];
const SORT_KEYS: [&str; 7] = ["cpu", "size", "traffic", "commits", "reads", "rejections", "refusals"];

#[derive(clap::Args)]
pub struct StatusArguments {
    /// The cluster file that `init` or `dev` wrote. A node without a quorum shows only its problems, unless its
    /// nodes/NAME/node.key is beside it.
    #[arg(long, value_name = "FILE", env = "KUROSHIO_CLUSTER", default_value = ".kuroshio/cluster.json")]
    cluster: PathBuf,
    /// Print one JSON object instead of a table.
    #[arg(long)]
    json: bool,
    /// Wait up to this long for the cluster to be healthy.
    #[arg(long, value_name = "S", default_value_t = 0)]
    wait_s: u64,
    /// List only the databases whose names contain this text.
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// The figure by which the databases are ranked.
    #[arg(long, value_name = "KEY", default_value = SORT_KEYS[0], value_parser = SORT_KEYS)]
    sort: String,
    /// The number of listed databases.
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_RANKING_LENGTH as u64))]
    limit: u64,
}

/// The output of `--json`.
#[derive(serde::Serialize)]
struct StatusOutput {
    #[serde(flatten)]
    status: ClusterStatus,
    database_ranking: Option<DatabaseRanking>,
}

/// Does not round a low rate to 0.
fn format_rate(rate: f64) -> String {
    format!("{rate:.*}", usize::from(rate > 0.0 && rate < 10.0))
}

fn build_row(node: &NodeAnswer) -> Vec<String> {
    let mut row = vec![node.name.clone(), node.region.clone()];
    let Some(status) = &node.status else {
        return [row, vec![if node.lacks_proof() { "not ready" } else { "unreachable" }.into()]].concat();
    };
    let state = match (status.problems.is_empty(), status.is_serving) {
        (true, _) => "ready",
        (false, true) => "serving",
        (false, false) => "not ready",
    };
    row.extend([
        state.into(),
        status.replicas.iter().filter(|replica| replica.role == "leader").count().to_string(),
        status.replicas.len().to_string(),
        format_rate(status.latencies.iter().fold(0.0, |sum, latency| sum + latency.commits_per_s)),
        format!("{:.2}", status.used_cores),
        (status.memory_bytes >> 20).to_string(),
        format!("{:.1}", status.disk.free_bytes as f64 / f64::from(1 << 30)),
        status.version.clone(),
        status.protocol_version.to_string(),
    ]);
    row
}

fn build_database_row(database: &RankedDatabase) -> Vec<String> {
    let format_p99 = |latency: Option<LatencyPercentiles>| {
        latency.map_or("-".into(), |latency| format!("{:.1}", latency.p99_ms))
    };
    vec![
        database.name.clone(),
        database.leader.clone().unwrap_or("-".into()),
        format!("{:.3}", database.used_cores),
        match database.is_size_unknown {
            true => "unknown".into(),
            false => format!("{:.1}", database.size_bytes as f64 / f64::from(1 << 20)),
        },
        format!("{:.0}", database.traffic_bytes_per_s / 1024.0),
        format_rate(database.commits_per_s),
        format_p99(database.commit_latency),
        format_rate(database.reads_per_s),
        format_p99(database.read_latency),
        format!("{:.1}", database.rejections_per_s),
        format!("{:.1}", database.refusals_per_s),
        database.read_replicas.len().to_string(),
    ]
}

fn format_table(
    headings: &[&str],
    text_column_count: usize,
    rows: impl Iterator<Item = Vec<String>>,
) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(headings).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        let alignment = if index < text_column_count { CellAlignment::Left } else { CellAlignment::Right };
        column.set_padding((0, 2)).set_cell_alignment(alignment);
    }
    table.trim_fmt()
}

fn format_ranking(DatabaseRanking { databases, match_count, .. }: &DatabaseRanking) -> String {
    if databases.is_empty() {
        return "No database was found.\n\n".into();
    }
    let table = format_table(&DATABASE_HEADINGS, 2, databases.iter().map(build_database_row));
    format!("{table}\n({} of {match_count} databases)\n\n", databases.len())
}

/// Asks the answering node with the fewest problems. A failure does not hide the cluster's health.
async fn fetch_ranking(
    client: &AdminClient<'_>,
    cluster: &ClusterFile,
    status: &ClusterStatus,
    arguments: &StatusArguments,
) -> Option<DatabaseRanking> {
    let answers = cluster
        .nodes
        .iter()
        .zip(&status.nodes)
        .filter_map(|(node, answer)| Some((node, answer.status.as_ref()?)));
    let (node, _) = answers.min_by_key(|(_, status)| status.problems.len())?;
    let (search, limit) = (arguments.search.as_deref().unwrap_or_default(), arguments.limit.to_string());
    let result = client
        .fetch_database_ranking(node, &[("search", search), ("sort", &arguments.sort), ("limit", &limit)])
        .await;
    result.inspect_err(|error| print_notice!("warning: cannot rank the databases: {error}")).ok()
}

fn format_status(StatusOutput { status, database_ranking }: &StatusOutput) -> String {
    let table = format_table(&HEADINGS, 3, status.nodes.iter().map(build_row));
    let ranking = database_ranking.as_ref().map(format_ranking).unwrap_or_default();
    let verdict = match &status.problems[..] {
        [] => "The cluster is healthy.".to_owned(),
        problems => format!("The cluster is unhealthy:\n  {}", problems.join("\n  ")),
    };
    let notices: String = status.notices.iter().map(|notice| format!("Notice: {notice}\n")).collect();
    let version = status
        .cluster_version
        .map(|version| format!("The cluster version is {version}.\n"))
        .unwrap_or_default();
    format!("{table}\n\n{ranking}{version}{notices}{verdict}")
}

pub fn run_status(arguments: &StatusArguments) -> Result<ExitCode> {
    let (cluster, start_time) = (load_cluster_file(&arguments.cluster)?, Instant::now());
    let output = block_on(async {
        let client = AdminClient::new(&cluster, &arguments.cluster.with_file_name(""))?;
        loop {
            let status = client.fetch_cluster_status().await;
            if status.problems.is_empty() || start_time.elapsed().as_secs() >= arguments.wait_s {
                let database_ranking = fetch_ranking(&client, &cluster, &status, arguments).await;
                return Ok(StatusOutput { status, database_ranking });
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    })?;
    let text = if arguments.json { serde_json::to_string_pretty(&output)? } else { format_status(&output) };
    writeln!(std::io::stdout(), "{text}")?;
    Ok(if output.status.problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
