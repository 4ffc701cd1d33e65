//! Times the Rust SDK against a running cluster, and checks every reply (`docs/performance.md`).
//!
//! Usage: `time_requests commit|requests|feed GATEWAY_URL DATABASE`, with the token in `KUROSHIO_TOKEN`. The
//! database's keys are overwritten.

use std::env;
use std::error::Error;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use kuroshio_client::{BundleBuilder, Client, ClientConfig, CommitOutcome, Database, KeyRange, key};

const SUBSCRIBER_COUNT: usize = 10_000;
const CATCH_UP_EVENT_COUNT: usize = 20_000;
const WRITER_COUNT: usize = 64;

/// Returns the sequence number of the commit.
async fn commit_bundle(database: &Database, bundle: BundleBuilder) -> u64 {
    match database.commit(bundle).await {
        CommitOutcome::Committed(commit) => commit.versionstamp.sequence,
        outcome => panic!("the outcome is {outcome:?}, expected a commit"),
    }
}

async fn write_keys(database: &Database, prefix: &str, key_count: u32, value_bytes: usize) -> u64 {
    let set_key =
        |bundle: BundleBuilder, index| bundle.set_value(key![prefix, index], "x".repeat(value_bytes));
    commit_bundle(database, (0..key_count).fold(BundleBuilder::new(), set_key)).await
}

async fn print_latency(label: &str, duration_s: u64, mut send_request: impl AsyncFnMut()) {
    send_request().await;
    let (started_at, mut latencies) = (Instant::now(), Vec::new());
    while started_at.elapsed() < Duration::from_secs(duration_s) {
        let sent_at = Instant::now();
        send_request().await;
        latencies.push(sent_at.elapsed());
    }
    latencies.sort();
    let p50_ms = latencies[latencies.len() / 2].as_secs_f64() * 1e3;
    println!("{label:<32} p50 {p50_ms:8.2} ms   {} samples", latencies.len());
}

async fn time_commit(database: &Database, duration_s: u64) {
    print_latency("write 1 x 100 B", duration_s, async || _ = write_keys(database, "small", 1, 100).await)
        .await;
}

async fn time_requests(database: &Database) {
    time_commit(database, 1).await;
    let read_key = async || assert!(database.get_entry(key!["small", 0]).await.unwrap().is_some());
    print_latency("read 1 x 100 B", 1, read_key).await;
    print_latency("write 1,000 x 100 B", 1, async || _ = write_keys(database, "list", 1000, 100).await).await;
    print_latency("list 1,000 x 100 B", 1, async || {
        let entries = database.list_entries(KeyRange::from_prefix(&key!["list"]), false);
        assert_eq!(entries.try_collect::<Vec<_>>().await.unwrap().len(), 1000);
    })
    .await;
    print_latency("write 1 x 256 KB", 1, async || _ = write_keys(database, "document", 1, 256_000).await)
        .await;
    let read_document = async || assert!(database.get_entry(key!["document", 0]).await.unwrap().is_some());
    print_latency("read 1 x 256 KB", 1, read_document).await;
    print_latency("write 16 x 64 KB", 1, async || _ = write_keys(database, "large", 16, 64_000).await).await;
}

async fn time_feed(database: &Database) {
    let first_sequence = write_keys(database, "small", 1, 100).await;
    let started_at = Instant::now();
    join_all((0..WRITER_COUNT).map(async |writer_index| {
        for _ in (writer_index..CATCH_UP_EVENT_COUNT).step_by(WRITER_COUNT) {
            write_keys(database, "small", 1, 100).await;
        }
    }))
    .await;
    println!(
        "{WRITER_COUNT} writers: {:.0} commits/s",
        CATCH_UP_EVENT_COUNT as f64 / started_at.elapsed().as_secs_f64()
    );

    let started_at = Instant::now();
    let mut events = database.watch_changes(Some(first_sequence), None);
    let last_sequence = first_sequence + CATCH_UP_EVENT_COUNT as u64;
    for sequence in first_sequence + 1..=last_sequence {
        assert_eq!(events.next().await.unwrap().unwrap().versionstamp.sequence, sequence);
    }
    println!("catch-up: {:.0} events/s", CATCH_UP_EVENT_COUNT as f64 / started_at.elapsed().as_secs_f64());

    let (sender, mut receiver) = tokio::sync::mpsc::channel(SUBSCRIBER_COUNT);
    for _ in 0..SUBSCRIBER_COUNT {
        let (mut events, sender) = (database.watch_changes(Some(last_sequence), None), sender.clone());
        tokio::spawn(async move {
            while let Some(event) = events.next().await {
                sender.send(event.unwrap().versionstamp.sequence).await.unwrap();
            }
        });
    }
    print_latency("event to 10000 subscribers", 2, async || {
        let sequence = write_keys(database, "small", 1, 100).await;
        for _ in 0..SUBSCRIBER_COUNT {
            assert_eq!(receiver.recv().await, Some(sequence));
        }
    })
    .await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [command, url, name] = &arguments[..] else {
        return Err("usage: time_requests commit|requests|feed GATEWAY_URL DATABASE".into());
    };
    let client = Client::connect(ClientConfig::new([url], env::var("KUROSHIO_TOKEN")?)).await?;
    let database = client.get_database(name);
    match command.as_str() {
        "commit" => time_commit(&database, 8).await,
        "requests" => time_requests(&database).await,
        "feed" => time_feed(&database).await,
        _ => return Err(format!("the command is {command}, expected commit, requests or feed").into()),
    }
    Ok(())
}
