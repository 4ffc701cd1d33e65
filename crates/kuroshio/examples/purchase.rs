//! A game server buys an item in a database whose home is another region.
//!
//! Usage: `cargo run --release --example purchase -- .kuroshio/cluster.json`

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use kuroshio_client::{
    BundleBuilder, Client, ClusterFile, CommitOutcome, Database, DatabaseDefinition, MutationResult,
    NotCommitted, RequestId, Value, generate_request_id, key,
};

const PLAYER: u32 = 42;
const PRICE: i64 = 100;

async fn buy_item(
    shop: &Database,
    label: &str,
    request_id: RequestId,
    item: &str,
    rtt_ms: f64,
) -> Result<CommitOutcome> {
    let purchase = BundleBuilder::new()
        .check_at_least(key!["gold", PLAYER], PRICE)
        .add_to_counter(key!["gold", PLAYER], -PRICE)
        .set_value(key!["item", PLAYER, item], "level 1");
    let start = Instant::now();
    let outcome = shop.commit_with_id(request_id, purchase).await;
    let latency_ms = start.elapsed().as_secs_f64() * 1000.0;
    let description = match &outcome {
        CommitOutcome::Committed(commit)
            if let MutationResult::Value(Value::Int(gold)) = commit.results[0] =>
        {
            format!("committed as number {}, {gold} gold left", commit.versionstamp.sequence)
        }
        CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection))
            if let Some(entry) = rejection.failed_checks.first().and_then(|check| check.entry.as_ref())
                && let Value::Int(gold) = entry.value =>
        {
            format!("rejected as number {}, only {gold} gold", rejection.sequence)
        }
        other => bail!("the purchase ended with {other:?}"),
    };
    println!("{label:<28}{latency_ms:>6.1} ms (RTT {rtt_ms} ms)  {description}");
    Ok(outcome)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let cluster = ClusterFile::load(std::env::args().nth(1).context("expected the path of cluster.json")?)?;
    let remote_index = cluster.regions.len() - 1;
    let (home, remote, rtt_ms) =
        (&cluster.regions[0], &cluster.regions[remote_index], cluster.rtt_ms[0][remote_index]);
    let client = Client::connect(cluster.build_client_config(remote)).await?;
    client.create_databases(vec![DatabaseDefinition::new("demo-shop", home)]).await?;
    let shop = client.get_database("demo-shop");
    let funding = shop.commit(BundleBuilder::new().set_value(key!["gold", PLAYER], Value::Int(150))).await;
    ensure!(matches!(funding, CommitOutcome::Committed(_)), "the deposit ended with {funding:?}");
    println!(
        "A server in {remote} uses a database in {home}. The player has 150 gold, and an item costs {PRICE}."
    );

    let request_id = generate_request_id();
    let original = buy_item(&shop, "Buy a sword", request_id.clone(), "sword", rtt_ms).await?;
    let retry = buy_item(&shop, "Retry with the same id", request_id, "sword", rtt_ms).await?;
    ensure!(retry == original, "the retry returned {retry:?}, expected {original:?}");
    let overdraft =
        buy_item(&shop, "Buy a shield (overdraft)", generate_request_id(), "shield", rtt_ms).await?;
    ensure!(matches!(overdraft, CommitOutcome::NotCommitted(_)), "the overdraft ended with {overdraft:?}");
    Ok(())
}
