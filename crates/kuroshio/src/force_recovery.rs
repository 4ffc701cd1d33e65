//! `kuroshio force-recovery`: the operator's override of the restart rule (`docs/runbook.md`).

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kuroshio_client::ClusterFile;
use kuroshio_node::ReplicaReport;
use kuroshio_progress::print_message;

use crate::admin_client::{AdminClient, block_on};

/// The time without a further shard's election after which the command fails.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct ForceRecoveryArguments {
    /// The cluster file that `init` or `dev` wrote.
    #[arg(long, value_name = "FILE", env = "KUROSHIO_CLUSTER", default_value = ".kuroshio/cluster.json")]
    cluster: PathBuf,
    /// The nodes for which replicas stop waiting.
    #[arg(
        long,
        value_name = "NODE,...",
        value_delimiter = ',',
        required_unless_present = "accept_data_loss"
    )]
    absent: Vec<String>,
    /// State that no waiting node runs on an old copy of its disk. Without it, nothing changes.
    #[arg(long)]
    confirm_current_disks: bool,
    /// Continue from the running nodes although their disks are old, or they are no majority. Acknowledged commits may be lost.
    #[arg(long)]
    accept_data_loss: bool,
}

/// Returns whether `replica` needs an answer or a vote from a node in `absent`.
fn is_waiting(replica: &ReplicaReport, absent: &[String]) -> bool {
    let voters = replica.voters.iter().filter(|_| replica.leader.is_none());
    replica.waiting_for.iter().chain(voters).any(|name| absent.contains(name))
}

/// Returns those of `shards` that elect no leader.
async fn wait_for_leaders<'a>(client: &AdminClient<'_>, mut shards: BTreeSet<&'a str>) -> BTreeSet<&'a str> {
    let mut progress_time = Instant::now();
    while !shards.is_empty() && progress_time.elapsed() < ELECTION_TIMEOUT {
        tokio::time::sleep(POLL_INTERVAL).await;
        let answers = client.fetch_cluster_status().await.nodes;
        for replica in answers.iter().flat_map(|answer| &answer.status).flat_map(|status| &status.replicas) {
            if replica.role == "leader" && shards.remove(replica.shard.as_str()) {
                progress_time = Instant::now();
            }
        }
    }
    shards
}

/// Returns the shards of which every running voter is known to lack commits.
fn list_outdated_shards<'a>(replicas: impl Iterator<Item = &'a ReplicaReport>) -> BTreeSet<&'a str> {
    let (mut outdated_shards, mut current_shards) = (BTreeSet::new(), BTreeSet::new());
    for replica in
        replicas.filter(|replica| !["joining", "learner", "removing"].contains(&replica.role.as_str()))
    {
        let is_outdated = replica.lacks_commits && replica.leader.is_none();
        if is_outdated { &mut outdated_shards } else { &mut current_shards }.insert(replica.shard.as_str());
    }
    &outdated_shards - &current_shards
}

async fn force_recovery(arguments: &ForceRecoveryArguments) -> Result<()> {
    let cluster = ClusterFile::load(&arguments.cluster)?;
    let client = AdminClient::new(&cluster)?;
    let answers = client.fetch_cluster_status().await.nodes;
    for name in &arguments.absent {
        let answer = answers.iter().find(|answer| answer.name == *name);
        let answer =
            answer.with_context(|| format!("--absent contains {name:?}, expected the name of a node"))?;
        ensure!(
            answer.status.is_none(),
            "--absent contains {name:?}, which answers; expected a node that is down"
        );
    }
    let statuses = answers.iter().flat_map(|answer| &answer.status);
    let outdated_shards = list_outdated_shards(statuses.flat_map(|status| &status.replicas));
    let (mut waiting_nodes, mut waiting_shards) = (Vec::new(), BTreeSet::new());
    for (node, answer) in cluster.nodes.iter().zip(&answers) {
        let replicas = answer.status.iter().flat_map(|status| &status.replicas);
        let shards: Vec<_> = replicas
            .filter(|replica| {
                is_waiting(replica, &arguments.absent) || outdated_shards.contains(replica.shard.as_str())
            })
            .map(|replica| replica.shard.as_str())
            .collect();
        if !shards.is_empty() {
            print_message!("Node {} waits in shards {}.", node.name, shards.join(", "));
            waiting_nodes.push(node);
            waiting_shards.extend(shards);
        }
    }
    let absent_names = match arguments.absent.is_empty() {
        true => "missing commits".into(),
        false => arguments.absent.join(", "),
    };
    ensure!(!waiting_nodes.is_empty(), "no reachable node waits for {absent_names}");
    ensure!(
        outdated_shards.is_empty() || arguments.accept_data_loss,
        "nothing was changed. The running voters of shards {} have old disks, which lack acknowledged commits. Start a \
         node that has them, or add --accept-data-loss",
        Vec::from_iter(outdated_shards).join(", ")
    );
    ensure!(
        arguments.confirm_current_disks || arguments.accept_data_loss,
        "nothing was changed. If a waiting node runs on an old copy of its disk, the override loses the commits that \
         only it and {absent_names} had acknowledged. If none does, add --confirm-current-disks"
    );
    for node in &waiting_nodes {
        client.force_recovery(node, &arguments.absent, arguments.accept_data_loss).await?;
    }
    let leaderless_shards = wait_for_leaders(&client, waiting_shards).await;
    let remedy = match arguments.accept_data_loss {
        true => "A shard needs at least one running voter that has its data",
        false => {
            "If the absent nodes may have committed without the running ones, start one of them, or add --accept-data-loss"
        }
    };
    ensure!(
        leaderless_shards.is_empty(),
        "shards {} still have no leader; `kuroshio status` names the nodes for which they wait. {remedy}",
        Vec::from_iter(leaderless_shards).join(", ")
    );
    for node in waiting_nodes {
        print_message!("Node {} no longer waits for {absent_names}.", node.name);
    }
    Ok(())
}

pub fn run_force_recovery(arguments: &ForceRecoveryArguments) -> Result<()> {
    block_on(force_recovery(arguments))
}
