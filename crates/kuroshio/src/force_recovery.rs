//! `kuroshio force-recovery`: the operator's override of the restart rule (`docs/runbook.md`).

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kuroshio_client::ClusterFile;
use kuroshio_node::ReplicaReport;
use kuroshio_progress::print_message;

use crate::admin_client::{AdminClient, block_on};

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
    /// Continue from the running nodes although their disks are old. Acknowledged commits are lost.
    #[arg(long)]
    accept_data_loss: bool,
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
    let mut waiting_nodes = Vec::new();
    for (node, answer) in cluster.nodes.iter().zip(&answers) {
        let replicas = answer.status.iter().flat_map(|status| &status.replicas);
        let shards: Vec<_> = replicas
            .filter(|replica| {
                replica.waiting_for.iter().any(|name| arguments.absent.contains(name))
                    || outdated_shards.contains(replica.shard.as_str())
            })
            .map(|replica| replica.shard.as_str())
            .collect();
        if !shards.is_empty() {
            print_message!("Node {} waits in shards {}.", node.name, shards.join(", "));
            waiting_nodes.push(node);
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
    for node in waiting_nodes {
        client.force_recovery(node, &arguments.absent, arguments.accept_data_loss).await?;
        print_message!("Node {} no longer waits for {absent_names}.", node.name);
    }
    Ok(())
}

pub fn run_force_recovery(arguments: &ForceRecoveryArguments) -> Result<()> {
    block_on(force_recovery(arguments))
}
