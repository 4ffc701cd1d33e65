//! Scenarios for the Rust SDK. The scripts in the parent directory start the cluster and pass its URLs.

mod load;

use std::env::{args, var};
use std::process::Command;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use kuroshio_client::{BundleBuilder, Client, ClientConfig, CommitOutcome, RequestError, Value, key};
use serde_json::json;
use tokio::time::{interval, sleep, timeout};

fn build_config() -> ClientConfig {
    ClientConfig::new(var("GATEWAY_URLS").unwrap().split(','), var("KUROSHIO_TOKEN").unwrap())
}

fn send_signal(signal: &str, pid: &str) {
    assert!(Command::new("sh").args(["-c", &format!("kill -{signal} {pid}")]).status().unwrap().success());
}

/// Drops a commit while no gateway is connected, and then counts the requests that the client sends.
async fn drop_commit() {
    let client = Client::connect(build_config()).await.unwrap();
    let database = client.get_database("game");
    let proxy_pid = var("PROXY_PID").unwrap();
    // The signal closes the proxy's listener and connections, or opens the listener again.
    send_signal("USR2", &proxy_pid);
    while client.get_metrics().connected_gateway_count > 0 {
        sleep(Duration::from_millis(1)).await;
    }
    let commit = database.commit(BundleBuilder::new().add_to_counter(key!["gold"], 100));
    assert!(timeout(Duration::from_millis(100), commit).await.is_err());
    let count_at_drop = client.get_metrics().attempt_count;
    sleep(Duration::from_millis(var("OUTAGE_MS").unwrap().parse().unwrap())).await;
    send_signal("USR2", &proxy_pid);
    sleep(Duration::from_secs(3)).await;
    let later_count = client.get_metrics().attempt_count - count_at_drop;
    let gold = database.get_entry(key!["gold"]).await.unwrap().map(|entry| format!("{:?}", entry.value));
    println!(
        "{}",
        json!({"attempts_before_drop": count_at_drop, "attempts_after_drop": later_count, "gold": gold})
    );
}

/// Pauses one gateway, and starts administration calls and then data calls.
async fn call_beside_paused_gateway() {
    let client = Client::connect(ClientConfig { total_timeout: Duration::from_secs(10), ..build_config() })
        .await
        .unwrap();
    sleep(Duration::from_millis(500)).await;
    if let Ok(pid) = var("PAUSED_PID") {
        send_signal("STOP", &pid);
    }
    let start_time = Instant::now();
    let describe_result =
        |error: Option<String>| json!({"ms": start_time.elapsed().as_millis(), "error": error});
    let descriptions = join_all((0..30).map(async |_| {
        describe_result(client.describe_database("game").await.err().map(|error| error.to_string()))
    }));
    let reads = join_all((0..30).map(async |index| {
        sleep(Duration::from_millis(5 * index)).await;
        describe_result(
            client.get_database("game").get_entry(key!["gold"]).await.err().map(|error| error.to_string()),
        )
    }));
    let (descriptions, reads) = tokio::join!(descriptions, reads);
    println!("{}", json!({"descriptions": descriptions, "reads": reads}));
}

/// Commits to the database `remote` at a fixed rate, pauses its home region, and meanwhile times commits to `local`.
async fn commit_beside_unavailable_region() {
    let read_setting = |name: &str| var(name).unwrap().parse::<usize>().unwrap();
    let (commits_per_s, value) =
        (read_setting("COMMITS_PER_S"), Value::from(vec![7u8; read_setting("VALUE_BYTES")]));
    let shared_client = Client::connect(build_config()).await.unwrap();
    let separate_client = Client::connect(build_config()).await.unwrap();
    let remote = shared_client.get_database("remote");
    tokio::spawn(async move {
        let mut ticks = interval(Duration::from_millis(10));
        for _ in 0..9000 {
            ticks.tick().await;
            for index in 0..commits_per_s as u32 / 100 {
                let (remote, bundle) =
                    (remote.clone(), BundleBuilder::new().set_value(key!["save", index], value.clone()));
                tokio::spawn(async move { remote.commit(bundle).await });
            }
        }
    });
    let time_commits = async |client: &Client, commit_count: u64| {
        join_all((0..commit_count).map(async |index| {
            sleep(Duration::from_millis(250 * index)).await;
            let start_time = Instant::now();
            let outcome = client
                .get_database("local")
                .commit(BundleBuilder::new().add_to_counter(key!["gold"], 1))
                .await;
            let error = (!matches!(outcome, CommitOutcome::Committed(_))).then(|| format!("{outcome:?}"));
            json!({"ms": start_time.elapsed().as_millis(), "error": error})
        }))
        .await
    };
    let before = time_commits(&shared_client, 12).await;
    var("PAUSED_PIDS").unwrap().split_terminator(',').for_each(|pid| send_signal("STOP", pid));
    let (shared, separate) =
        tokio::join!(time_commits(&shared_client, 120), time_commits(&separate_client, 120));
    println!("{}", json!({"before": before, "shared": shared, "separate": separate}));
}

/// Opens `WATCH_COUNT` feed streams on an idle database, and then commits to another database.
async fn commit_beside_watchers() {
    let client = Client::connect(build_config()).await.unwrap();
    sleep(Duration::from_millis(500)).await;
    for index in 0..var("WATCH_COUNT").unwrap().parse::<u32>().unwrap() {
        let mut events = client.get_database("watched").watch_changes(Some(0), Some(key!["player", index]));
        tokio::spawn(async move { events.next().await });
        if index % 500 == 0 {
            sleep(Duration::from_millis(20)).await;
        }
    }
    sleep(Duration::from_secs(2)).await;
    let commits = join_all((0..40).map(async |index| {
        sleep(Duration::from_millis(250 * index)).await;
        let start_time = Instant::now();
        let outcome =
            client.get_database("game").commit(BundleBuilder::new().add_to_counter(key!["gold"], 1)).await;
        let error = (!matches!(outcome, CommitOutcome::Committed(_))).then(|| format!("{outcome:?}"));
        json!({"ms": start_time.elapsed().as_millis(), "error": error})
    }));
    println!("{}", json!(commits.await));
}

/// The scenario of `transact-stale-cache-conflicts.mjs`.
async fn store_item_with_stale_cache() {
    let open_database = async || Client::connect(build_config()).await.unwrap().get_database("game");
    let (first_server, second_server) = (open_database().await, open_database().await);
    let slot_keys: Vec<_> = (0..30).map(|index| key!["inventory", index]).collect();
    first_server.transact(async |transaction| transaction.get_values(&slot_keys).await).await.unwrap();
    let _ = second_server
        .commit(
            slot_keys[..25]
                .iter()
                .fold(BundleBuilder::new(), |bundle, key| bundle.set_value(key.clone(), "potion")),
        )
        .await;
    let result = first_server.transact(async |transaction| {
        for (index, key) in slot_keys.iter().enumerate() {
            if transaction.get_value(key.clone()).await? == None {
                transaction.set_value(key.clone(), "sword");
                return Ok(Some(index));
            }
        }
        Ok::<_, RequestError>(None)
    });
    println!("{:?}", result.await.map(|output| output.value));
}

/// Follows the feed with 12 clients, and reports how each stream ends within 60 s.
async fn follow_feed() {
    let start_time = Instant::now();
    let results = join_all((0..12).map(async |_| {
        let client = Client::connect(build_config()).await.unwrap();
        let mut events = client.get_database("game").watch_changes(Some(0), Some(key!["end"]));
        let find_end = async {
            loop {
                match events.next().await.unwrap() {
                    Ok(event) if event.changes.is_empty() => {}
                    Ok(_) => return "complete".to_owned(),
                    Err(error) => {
                        return format!("ended after {} s: {error}", start_time.elapsed().as_secs());
                    }
                }
            }
        };
        timeout(Duration::from_secs(60), find_end).await.unwrap_or("incomplete after 60 s".into())
    }));
    println!("{}", json!(results.await));
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    match args().nth(1).as_deref() {
        Some("drop") => drop_commit().await,
        Some("admin") => call_beside_paused_gateway().await,
        Some("outage") => commit_beside_unavailable_region().await,
        Some("watchers") => commit_beside_watchers().await,
        Some("stale") => store_item_with_stale_cache().await,
        Some("feed") => follow_feed().await,
        Some("load") => load::record_load(build_config()).await,
        scenario => panic!(
            "the scenario is {scenario:?}, expected drop, admin, outage, watchers, stale, feed or load"
        ),
    }
}
