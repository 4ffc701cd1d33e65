//! `kuroshio cluster retire-region`: removes a destroyed region's nodes, and gives its databases a new home.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_catalog::{MembershipChange, RegionDatabases, describe_running_region};
use kuroshio_client::Client;
use kuroshio_progress::print_message;

use super::session::Session;
use crate::admin_client::{AdminClient, require_no_refusal};

const MOVE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which the remaining shard of a move ends it, unless that shard is unavailable too.
const INTERRUPTED_MOVE_TIMEOUT: Duration = Duration::from_secs(120);
const CONCURRENT_MOVE_COUNT: usize = 32;

#[derive(clap::Args)]
pub struct RetirementArguments {
    /// The region's name.
    name: String,
    /// The new home region of its region-survivable databases.
    #[arg(long, value_name = "REGION")]
    new_home: String,
    /// Accept that its zone-survivable databases, whose only replicas were there, are lost.
    #[arg(long)]
    accept_data_loss: bool,
}

/// Asks the nodes of `region` directly, because the other regions cannot tell a partition from a destruction.
async fn require_stopped_nodes(session: &Session, region: &str) -> Result<()> {
    let mut cluster = session.cluster.clone();
    cluster.nodes.retain(|node| node.region == region);
    let answers = AdminClient::new(&cluster, &session.directory)?.fetch_cluster_status().await.nodes;
    match answers.iter().find(|answer| answer.status.is_some()) {
        Some(answer) => bail!(describe_running_region(region, &answer.name)),
        None => answers.iter().try_for_each(require_no_refusal),
    }
}

/// Returns the databases of the retired `region` once it is known for each whether it is lost.
async fn wait_for_interrupted_moves(session: &Session, region: &str) -> Result<RegionDatabases> {
    let deadline = Instant::now() + INTERRUPTED_MOVE_TIMEOUT;
    loop {
        let databases = session.fetch_region_databases(region).await?;
        let Some(example) = databases.moving.first() else { return Ok(databases) };
        ensure!(
            Instant::now() < deadline,
            "the moves of {} databases, such as {example:?}, have not ended within {INTERRUPTED_MOVE_TIMEOUT:?}; repeat \
             the command once their other shards are available",
            databases.moving.len()
        );
        tokio::time::sleep(MOVE_POLL_INTERVAL).await;
    }
}

/// Returns false if another move has taken the database out of `region`.
async fn move_database(client: &Client, name: &str, region: &str, new_home: &str) -> Result<bool> {
    // A user or the retired region's controller may have begun another move.
    if client.wait_for_move(name).await?.record.home_region != region {
        return Ok(false);
    }
    client.move_database(name, new_home, None).await?;
    let record = client.wait_for_move(name).await?.record;
    ensure!(record.home_region == new_home, "the move was aborted; repeat the command");
    Ok(true)
}

pub async fn retire_region(session: &mut Session, arguments: &RetirementArguments) -> Result<()> {
    let RetirementArguments { name, new_home, accept_data_loss } = arguments;
    let regions = &session.cluster.regions;
    ensure!(regions.contains(name), "the region is {name:?}, expected one of {regions:?}");
    require_stopped_nodes(session, name).await?;
    // A request to a destroyed node would end only with a timeout.
    session.cluster.nodes.retain(|node| node.region != *name);
    ensure!(
        session.cluster.nodes.iter().any(|node| node.region == *new_home),
        "--new-home is {new_home:?}, expected a region with nodes other than {name:?}"
    );
    let client = Client::connect(session.cluster.build_client_config(new_home)).await?;
    let RegionDatabases { lost, moving, outgoing, .. } = session.fetch_region_databases(name).await?;
    if let Some(example) = lost.first().filter(|_| !accept_data_loss) {
        bail!(
            "region {name:?} holds the only replicas of {} databases, such as {example:?}; expected \
             --accept-data-loss",
            lost.len()
        );
    }
    if let Some(example) = moving.first().filter(|_| !accept_data_loss) {
        bail!(
            "{} databases, such as {example:?}, are moving from or to region {name:?} and may be lost with it; \
             expected --accept-data-loss",
            moving.len()
        );
    }
    session.change_membership(&MembershipChange::RetireRegion(name.clone())).await?;
    session.release_lock();
    print_message!("Retired region {name}. Never start its nodes again.");

    let RegionDatabases { lost, surviving, .. } = wait_for_interrupted_moves(session, name).await?;
    for database in &lost {
        print_message!("Lost: {database}");
    }
    for database in moving.difference(&lost) {
        print_message!("Kept by the other shard of its move, possibly without its last commits: {database}");
    }
    if moving.difference(&outgoing).any(|database| lost.contains(database)) {
        print_message!("A database that was moving to region {name} returns if its source still has it.");
    }
    let moves = stream::iter(&surviving).map(async |database| {
        let result = move_database(&client, database, name, new_home).await;
        result.with_context(|| format!("cannot move database {database:?} to {new_home:?}"))
    });
    let moves = moves.buffer_unordered(CONCURRENT_MOVE_COUNT);
    let moved_count = moves.try_fold(0, async |count, is_moved| Ok(count + usize::from(is_moved))).await?;
    print_message!("Moved {moved_count} databases to {new_home}.");
    Ok(())
}
