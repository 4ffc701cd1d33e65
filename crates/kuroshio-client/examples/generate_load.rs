//! Starts calls at a fixed rate on one thread, and checks every reply (`docs/performance.md`). It is the
//! counterpart of `generate-load.ts` in the TypeScript SDK.
//!
//! Usage: `generate_load purchase|read|VALUE_BYTES RATE DURATION_S DATABASE URL,...`, with the token in
//! `KUROSHIO_TOKEN`. It prints the number of calls, the calls per second, and the p50 and p99 in milliseconds.

use std::env;
use std::error::Error;
use std::time::{Duration, Instant};

use kuroshio_client::{BundleBuilder, Client, ClientConfig, CommitOutcome, Database, Value, key};
use tokio::task::JoinSet;

const PLAYER_COUNT: u32 = 1000;
const MAX_PENDING_COUNT: usize = 8192;

async fn commit_bundle(database: &Database, bundle: BundleBuilder) {
    let outcome = database.commit(bundle).await;
    assert!(matches!(outcome, CommitOutcome::Committed(_)), "the outcome is {outcome:?}, expected a commit");
}

async fn run_call(database: &Database, workload: &str, player: u32) {
    let bundle = match workload {
        "read" => return assert!(database.get_entry(key!["profile", player]).await.unwrap().is_some()),
        "purchase" => BundleBuilder::new()
            .check_at_least(key!["gold", player], 100)
            .add_to_counter(key!["gold", player], -100)
            .set_value(key!["item", player, "sword"], Value::from_json_text(r#"{"level":1}"#).unwrap()),
        value_bytes => {
            let value_bytes =
                value_bytes.parse().expect("the workload is purchase, read or a number of bytes");
            BundleBuilder::new().set_value(key!["value", player], "x".repeat(value_bytes))
        }
    };
    commit_bundle(database, bundle).await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [workload, rate, duration_s, name, urls] = &*env::args().skip(1).collect::<Vec<_>>().leak() else {
        return Err("usage: generate_load purchase|read|VALUE_BYTES RATE DURATION_S DATABASE URL,...".into());
    };
    let (rate, duration_s): (f64, f64) = (rate.parse()?, duration_s.parse()?);
    let client = Client::connect(ClientConfig::new(urls.split(','), env::var("KUROSHIO_TOKEN")?)).await?;
    let database = client.get_database(name);
    for (prefix, value) in [("gold", Value::from(1_i64 << 40)), ("profile", "x".repeat(100).into())] {
        let set_key = |bundle: BundleBuilder, player| bundle.set_value(key![prefix, player], value.clone());
        commit_bundle(&database, (0..PLAYER_COUNT).fold(BundleBuilder::new(), set_key)).await;
    }
    println!("ready");

    let (started_at, mut calls, mut latencies) = (Instant::now(), JoinSet::new(), Vec::new());
    let mut call_count = 0;
    while started_at.elapsed().as_secs_f64() < duration_s {
        while let Some(latency) = calls.try_join_next() {
            latencies.push(latency?);
        }
        let due_count = started_at.elapsed().as_secs_f64() * rate;
        while f64::from(call_count) < due_count && calls.len() < MAX_PENDING_COUNT {
            let (database, due_at) =
                (database.clone(), started_at + Duration::from_secs_f64(f64::from(call_count) / rate));
            calls.spawn(async move {
                run_call(&database, workload, call_count % PLAYER_COUNT).await;
                due_at.elapsed()
            });
            call_count += 1;
        }
        // The timer rounds up to the next millisecond.
        tokio::time::sleep(Duration::from_micros(1)).await;
    }
    latencies.extend(calls.join_all().await);
    let calls_per_s = f64::from(call_count) / started_at.elapsed().as_secs_f64();
    // The first quarter is the warm-up.
    latencies.drain(..latencies.len() / 4);
    latencies.sort();
    let [p50_ms, p99_ms] =
        [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3);
    println!("{call_count} {calls_per_s:.0} {p50_ms:.2} {p99_ms:.2}");
    Ok(())
}
