//! `kuroshio cluster retire-region`: removes a destroyed region's nodes, and gives its databases a new home.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_catalog::MembershipChange;
use kuroshio_client::{Client, DatabaseRecord, Survive};

use super::session::Session;

const LIST_PAGE_COUNT: u32 = 10_000;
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

async fn list_region_databases(client: &Client, region: &str) -> Result<Vec<DatabaseRecord>> {
    let (mut records, mut after) = (Vec::new(), None);
    loop {
        let (page, next_after) = client.list_databases(after.as_deref(), LIST_PAGE_COUNT).await?;
        records.extend(page.into_iter().filter(|record| record.home_region == region));
        after = next_after;
        if after.is_none() {
            return Ok(records);
        }
    }
}

async fn move_database(client: &Client, name: &str, home_region: &str) -> Result<()> {
    // The retired region's controller may have begun another move.
    client.wait_for_move(name).await?;
    client.move_database(name, home_region, None).await?;
    let record = client.wait_for_move(name).await?.record;
    ensure!(record.home_region == home_region, "the move was aborted; repeat the command");
    Ok(())
}

pub async fn retire_region(session: &mut Session, arguments: &RetirementArguments) -> Result<()> {
    let RetirementArguments { name, new_home, accept_data_loss } = arguments;
    // A request to a destroyed node would end only with a timeout.
    session.cluster.nodes.retain(|node| node.region != *name);
    ensure!(
        session.cluster.nodes.iter().any(|node| node.region == *new_home),
        "--new-home is {new_home:?}, expected a region with nodes other than {name:?}"
    );
    let client = Client::connect(session.cluster.build_client_config(new_home)).await?;
    let (surviving, lost): (Vec<_>, Vec<_>) = list_region_databases(&client, name)
        .await?
        .into_iter()
        .partition(|record| record.survive == Survive::Region);
    if let Some(DatabaseRecord { name: example, .. }) = lost.first() {
        ensure!(
            *accept_data_loss,
            "region {name:?} holds the only replicas of {} databases, such as {example:?}; expected \
             --accept-data-loss",
            lost.len()
        );
    }
    session.change_membership(&MembershipChange::RetireRegion(name.clone())).await?;
    println!("Retired region {name}. Never start its nodes again.");

    let moves =
        stream::iter(&surviving).map(Ok).try_for_each_concurrent(CONCURRENT_MOVE_COUNT, async |record| {
            let result = move_database(&client, &record.name, new_home).await;
            result.with_context(|| format!("cannot move database {:?} to {new_home:?}", record.name))
        });
    moves.await?;
    println!("Moved {} databases to {new_home}.", surviving.len());
    for record in &lost {
        println!("Lost: {}", record.name);
    }
    Ok(())
}
