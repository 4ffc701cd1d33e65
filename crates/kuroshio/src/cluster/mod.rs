//! `kuroshio cluster`: shows and changes the regions, nodes and secrets of a running cluster.
//!
//! The commands work on the directory that `init` or `dev` wrote, and keep its files current. Each is safe to repeat.

mod join;
mod retirement;
mod rotation;
mod session;

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kuroshio_catalog::{Finalization, MembershipChange, RegionSpec, ShardPurpose, Topology};
use kuroshio_progress::print_message;
use kuroshio_proto::NodeId;

use crate::admin_client::block_on;
use crate::founding::{get_node_directory, validate_node_name};
use session::Session;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The directory that `init` or `dev` wrote.
    #[arg(long, value_name = "DIR", default_value = ".kuroshio", global = true)]
    directory: PathBuf,
    #[command(subcommand)]
    command: ClusterCommand,
}

#[derive(clap::Subcommand)]
enum ClusterCommand {
    /// List the nodes and the placement of the shards.
    Show,
    /// Add a region. Add its nodes next.
    AddRegion {
        /// The name that clients use.
        name: String,
        /// The round-trip time to each existing region, in the order of `regions` in cluster.json.
        #[arg(long, value_name = "MS,...", value_delimiter = ',', required = true)]
        rtt_ms: Vec<f64>,
    },
    /// Register a node, and write its configuration, certificate and data directory to nodes/NAME.
    AddNode(join::JoinArguments),
    /// Move all replicas off a node, which may be dead, and wait until it has none.
    Drain {
        /// The node's name.
        name: String,
        /// Return once the draining has started.
        #[arg(long)]
        no_wait: bool,
    },
    /// Let a draining node hold replicas again.
    Resume {
        /// The node's name.
        name: String,
    },
    /// Remove a drained node, and revoke its certificate. Fails unless every shard confirms that.
    Remove {
        /// The node's name.
        name: String,
    },
    /// Give up a destroyed region for ever, and move its region-survivable databases to another.
    RetireRegion(retirement::RetirementArguments),
    /// Serve one of the two diverged copies of a database that `status` names. The other keeps its data.
    SelectCopy {
        /// The database's name.
        database: String,
        /// The shard of the copy.
        shard: String,
        /// Give the unused name to the database with this id, whose creation the catalog has lost.
        #[arg(long, value_name = "ID")]
        database_id: Option<u64>,
    },
    /// Replace the certificates, their authorities or the admin token, without downtime.
    Rotate(rotation::RotationArguments),
    /// Verify that every node has the current catalog and rotated files, and every shard refuses the removed nodes and invalid tokens.
    Confirm,
    /// End a rolling upgrade: enable the protocol version that every node has. No downgrade is possible afterwards.
    Finalize,
}

fn print_topology(topology: &Topology) -> Result<()> {
    let mut output = std::io::stdout().lock();
    writeln!(output, "{:<20} {:<14} {:<8} {:<14} {:>8}", "NODE", "REGION", "ZONE", "STATE", "REPLICAS")?;
    for (&id, node) in &topology.nodes {
        let state = match (node.is_dead, node.is_draining) {
            (false, false) if topology.is_hot_leader(id) => "active,hot",
            (false, false) => "active",
            (false, true) => "draining",
            (true, false) => "dead",
            (true, true) => "dead,draining",
        };
        let (region, replica_count) =
            (topology.get_region_name(id.get_region()), topology.iter_node_shards(id).count());
        writeln!(
            output,
            "{:<20} {region:<14} {:<8} {state:<14} {replica_count:>8}",
            node.spec.name, node.spec.zone
        )?;
    }
    writeln!(
        output,
        "\n{:<8} {:<8} {:<10} {:<20} MEMBERS (preferred leader first)",
        "SHARD", "SURVIVE", "STATE", "PURPOSE"
    )?;
    for shard in topology.shards.values().filter(|shard| shard.state != kuroshio_catalog::ShardState::Removed)
    {
        let purpose = match &shard.purpose {
            ShardPurpose::Catalog => "catalog".into(),
            ShardPurpose::Shared => "shared".into(),
            ShardPurpose::Vacant => "vacant".into(),
            ShardPurpose::Dedicated(name) => format!("only {name}"),
        };
        let state = format!("{:?}", shard.state).to_lowercase();
        let mut members: Vec<_> = shard.members.iter().map(|&node| topology.get_node_name(node)).collect();
        members.extend(
            shard.departing_nodes.iter().map(|&node| format!("departing:{}", topology.get_node_name(node))),
        );
        let (id, survive) = (shard.id.to_string(), shard.survive.to_string());
        writeln!(output, "{id:<8} {survive:<8} {state:<10} {purpose:<20} {}", members.join(" "))?;
    }
    Ok(())
}

async fn wait_until_drained(session: &Session, node: NodeId) -> Result<()> {
    let mut printed_count = None;
    loop {
        let topology = session.fetch_topology().await?;
        let (name, replica_count) = (topology.get_node_name(node), topology.iter_node_shards(node).count());
        if replica_count == 0 {
            print_message!("Node {name} has no replicas. Remove it with: kuroshio cluster remove {name}");
            return Ok(());
        }
        ensure!(topology.nodes[&node].is_draining, "node {name:?} was resumed");
        if printed_count.replace(replica_count) != Some(replica_count) {
            print_message!("Node {name} has {replica_count} replicas left.");
        }
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
    }
}

async fn finalize_upgrade(session: &Session) -> Result<()> {
    let Finalization { previous_version, cluster_version, unconfirmed_nodes } =
        session.finalize_upgrade().await?;
    if cluster_version == previous_version {
        print_message!(
            "The cluster version is already {cluster_version}, and no node reports a later protocol version."
        );
    } else {
        print_message!(
            "The cluster version is now {cluster_version}. Programs of protocol version {previous_version} no longer start."
        );
    }
    if !unconfirmed_nodes.is_empty() {
        print_message!("These nodes have not confirmed it: {}.", unconfirmed_nodes.join(", "));
    }
    Ok(())
}

async fn run_command(arguments: ClusterArguments) -> Result<()> {
    let mut session = Session::open(&arguments.directory)?;
    let mut is_verified = false;
    if !matches!(arguments.command, ClusterCommand::Show) {
        session = session.acquire_lock()?;
        let is_finish =
            matches!(&arguments.command, ClusterCommand::Rotate(rotation) if rotation.is_finish());
        is_verified = session.require_current_secrets(is_finish).await?;
    }
    match arguments.command {
        ClusterCommand::Show => print_topology(&session.fetch_topology().await?)?,
        ClusterCommand::AddRegion { name, rtt_ms } => {
            session
                .change_membership(&MembershipChange::AddRegion(RegionSpec { name: name.clone(), rtt_ms }))
                .await?;
            print_message!(
                "Added region {name}. It accepts databases once 2 of its nodes run. The cluster is unhealthy \
                 from the start of its first node until it has nodes in 3 zones."
            );
        }
        ClusterCommand::SelectCopy { database, shard, database_id } => {
            session.select_copy(&database, &shard, database_id).await?;
            let advice = if database_id.is_none() {
                " Repeat the command with the other shard to switch."
            } else {
                ""
            };
            print_message!("Shard {shard} serves database {database}.{advice}");
        }
        ClusterCommand::AddNode(arguments) => join::add_node(&mut session, &arguments).await?,
        ClusterCommand::RetireRegion(arguments) => {
            retirement::retire_region(&mut session, &arguments).await?
        }
        ClusterCommand::Rotate(arguments) => {
            rotation::rotate_secrets(&mut session, &arguments, is_verified).await?
        }
        ClusterCommand::Drain { name, no_wait } => {
            let topology = session.change_membership(&MembershipChange::DrainNode(name.clone())).await?;
            session.release_lock();
            if !no_wait {
                let node = topology.find_node(&name).with_context(|| format!("node {name:?} was removed"))?;
                wait_until_drained(&session, node.spec.id).await?;
            }
        }
        ClusterCommand::Resume { name } => {
            drop(session.change_membership(&MembershipChange::ResumeNode(name)).await?)
        }
        ClusterCommand::Remove { name } => {
            validate_node_name(&name)?;
            // Only its directory remains of a node whose removal was interrupted.
            let is_known = session.cluster.nodes.iter().any(|node| node.name == name)
                || get_node_directory(&session.directory, &name).exists()
                || session.fetch_topology().await?.find_node(&name).is_some();
            ensure!(is_known, "name is {name:?}, expected the name of a node");
            session.change_membership(&MembershipChange::RemoveNode(name.clone())).await?;
            print_message!("Removed node {name}. Stop its process, and delete its directory.");
            session.confirm_fences().await?;
        }
        ClusterCommand::Finalize => finalize_upgrade(&session).await?,
        ClusterCommand::Confirm => {
            session.refresh_topology().await?;
            session.save_files()?;
            rotation::verify_nodes(&session, &session.cluster, &[]).await?;
            session.confirm_fences().await?;
            session.confirm_copies().await?;
            session.release_lock();
            session.wait_for_comparison().await?;
            print_message!("All {} nodes have confirmed.", session.cluster.nodes.len());
            rotation::warn_of_unfinished_rotations(&session.founding);
        }
    }
    Ok(())
}

pub fn run_cluster(arguments: ClusterArguments) -> Result<()> {
    block_on(run_command(arguments))
}
