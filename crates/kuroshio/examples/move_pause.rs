//! Moves a large database under load, and reports how long its commits pause and the latency of other databases.
//!
//! The database moves from the cluster's first region to its second. Clients in the first region commit to it, and to
//! one other database in each of the two regions, open loop. Every answer is checked.
//!
//! Usage: `cargo run --release --example move_pause -- .kuroshio/cluster.json [SIZE_MIB [COMMITS_PER_S]]`

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_client::{
    BundleBuilder, Client, ClusterFile, Commit, CommitOutcome, Database, DatabaseDefinition, MutationResult,
    Value, key,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::task::JoinSet;

const ROW_BYTES: usize = 1024;
const ROWS_PER_BUNDLE: u32 = 256;
const OTHER_COMMITS_PER_S: f64 = 1000.0;
/// The duration of the load before the move.
const BASELINE_DURATION: Duration = Duration::from_secs(4);

struct Sample {
    scheduled_at: Instant,
    answered_at: Instant,
    sequence: u64,
    count: i64,
}

async fn commit_bundle(database: &Database, bundle: BundleBuilder) -> Result<Commit> {
    match database.commit(bundle).await {
        CommitOutcome::Committed(commit) => Ok(commit),
        outcome => bail!("the outcome is {outcome:?}, expected a commit"),
    }
}

/// Returns incompressible bytes that depend on `index` only.
fn build_row(index: u32) -> Value {
    let mut row = vec![0; ROW_BYTES];
    SmallRng::seed_from_u64(index.into()).fill(&mut row[..]);
    Value::Bytes(row.into())
}

/// Commits an increment and a 200-byte write at `rate` until `end`, and returns the samples in sequence order.
async fn offer_load(database: Database, rate: f64, end: &OnceLock<Instant>) -> Result<Vec<Sample>> {
    let (start, mut calls) = (Instant::now(), JoinSet::new());
    for index in (0u32..).take_while(|_| end.get().is_none()) {
        let (database, scheduled_at) =
            (database.clone(), start + Duration::from_secs_f64(f64::from(index) / rate));
        if scheduled_at > Instant::now() {
            tokio::time::sleep_until(scheduled_at.into()).await;
        }
        calls.spawn(async move {
            let bundle = BundleBuilder::new()
                .add_to_counter(key!["count"], 1)
                .set_value(key!["player", index % 100_000], Value::Bytes(vec![index as u8; 200].into()));
            let commit = commit_bundle(&database, bundle).await?;
            let MutationResult::Value(Value::Int(count)) = commit.results[0] else {
                bail!("{commit:?} has no count")
            };
            Ok(Sample {
                scheduled_at,
                answered_at: Instant::now(),
                sequence: commit.versionstamp.sequence,
                count,
            })
        });
    }
    let mut samples = calls.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    samples.sort_by_key(|sample| sample.sequence);
    ensure!(
        (1..).zip(&samples).all(|(count, sample)| sample.count == count),
        "an increment is lost or doubled"
    );
    Ok(samples)
}

fn format_latencies<'a>(samples: impl Iterator<Item = &'a Sample>) -> String {
    let mut latencies: Vec<_> = samples.map(|sample| sample.answered_at - sample.scheduled_at).collect();
    latencies.sort_unstable();
    let get_percentile = |percent: usize| latencies[(latencies.len() - 1) * percent / 100];
    format!("p50 {:.1?}, p99 {:.1?}, max {:.1?}", get_percentile(50), get_percentile(99), get_percentile(100))
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let file = ClusterFile::load(arguments.first().context("expected the path of cluster.json")?)?;
    let size_mib: u32 = arguments.get(1).map_or(Ok(1024), |text| text.parse())?;
    let rate: f64 = arguments.get(2).map_or(Ok(10_000.0), |text| text.parse())?;
    let [source, target, ..] = &file.regions[..] else {
        bail!("the cluster has 1 region, expected at least 2")
    };
    let client = Client::connect(file.build_client_config(source)).await?;
    let names = ["moved", "local", "remote"].map(|name| format!("{name}-{:08x}", rand::random::<u32>()));
    let mut definitions = Vec::from_iter(
        names
            .iter()
            .zip([source, source, target])
            .map(|(name, region)| DatabaseDefinition::new(name, region)),
    );
    // The feed would otherwise hold a second copy of the rows.
    definitions[0].settings.max_feed_bytes = Some(64 << 20);
    client.create_databases(definitions).await?;
    let [moved, local, remote] = names.each_ref().map(|name| client.get_database(name));

    let row_count = size_mib * (1 << 20) / ROW_BYTES as u32;
    let load_rows = |first: u32| {
        let indexes = first..first + ROWS_PER_BUNDLE;
        let add_row = |bundle: BundleBuilder, index| bundle.set_value(key!["row", index], build_row(index));
        commit_bundle(&moved, indexes.fold(BundleBuilder::new(), add_row))
    };
    let loads = stream::iter((0..row_count).step_by(ROWS_PER_BUNDLE as usize)).map(load_rows);
    loads.buffer_unordered(16).try_for_each(async |_| Ok(())).await?;

    let end = OnceLock::new();
    let run_move = async {
        tokio::time::sleep(BASELINE_DURATION).await;
        let start = Instant::now();
        client.move_database(&names[0], target, None).await?;
        let description = client.wait_for_move(&names[0]).await?;
        ensure!(description.record.home_region == *target, "the move was aborted");
        let duration = end.get_or_init(Instant::now).duration_since(start);
        println!("moved {} bytes in {duration:.1?}", description.size_bytes.unwrap_or_default());
        Ok(start)
    };
    let (move_start, moved_samples, local_samples, remote_samples) = tokio::try_join!(
        run_move,
        offer_load(moved.clone(), rate, &end),
        offer_load(local, OTHER_COMMITS_PER_S, &end),
        offer_load(remote, OTHER_COMMITS_PER_S, &end),
    )?;

    let seal_index = moved_samples.windows(2).position(|pair| pair[1].sequence > pair[0].sequence + 1);
    let (at_source, at_target) = moved_samples.split_at(seal_index.context("the seal took no number")? + 1);
    let last_answer =
        at_source.iter().map(|sample| sample.answered_at).max().expect("a sample precedes the seal");
    let next_answer =
        at_target.iter().map(|sample| sample.answered_at).min().expect("a sample follows the seal");
    println!("pause at the seal: {:.1?} (round trip {} ms)", next_answer - last_answer, file.rtt_ms[0][1]);
    for (label, samples) in
        [("moved", at_source), ("other, local", &local_samples), ("other, remote", &remote_samples)]
    {
        let format_period = |is_moving| {
            format_latencies(samples.iter().filter(|sample| (sample.scheduled_at >= move_start) == is_moving))
        };
        println!("{label:14} before: {}; during the copy: {}", format_period(false), format_period(true));
    }
    println!("{:14} after the seal: {}", "moved", format_latencies(at_target.iter()));

    let check_row = async |index: u32| {
        let value = moved.get_entry(key!["row", index]).await?.map(|entry| entry.value);
        ensure!(value == Some(build_row(index)), "row {index} differs");
        Ok(())
    };
    stream::iter((0..row_count).step_by(101)).map(Ok).try_for_each_concurrent(2000, check_row).await?;
    for name in &names {
        client.delete_database(name).await?;
    }
    Ok(())
}
