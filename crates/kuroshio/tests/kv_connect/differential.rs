//! Runs seeded random operations through a stock client on Kuroshio and on that client's own SQLite store, and compares
//! the results (`stock_clients/differential/`). An import of the SQLite file must then equal both.
//!
//! `KUROSHIO_DIFFERENTIAL_SEEDS` selects one seed, such as `17`, or a range, such as `100..200`.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_client::{Key, KeyRange, key};
use tokio::process::Command;
use tokio::time::timeout;

use crate::common::{PROGRAM, TestCluster, WAIT_TIMEOUT};
use crate::{Runtime, build_script_command};

const SEEDS_VARIABLE: &str = "KUROSHIO_DIFFERENTIAL_SEEDS";
const DEFAULT_SEEDS: Range<u64> = 1..9;
const CONCURRENT_SEED_COUNT: usize = 8;
/// A seed starts again with the next duration if the operations of a round outlast its expiry deadline.
const ROUND_DURATIONS_MS: [u64; 4] = [6_000, 12_000, 24_000, 48_000];
const ROUND_TIMEOUT_EXIT_CODE: i32 = 75;
const SCRIPT_TIMEOUT: Duration = WAIT_TIMEOUT.saturating_mul(2);

fn read_seeds() -> Range<u64> {
    let Ok(text) = std::env::var(SEEDS_VARIABLE) else { return DEFAULT_SEEDS };
    let parse_seed = |seed: &str| -> u64 {
        seed.parse().unwrap_or_else(|_| panic!("{SEEDS_VARIABLE} is {text:?}, expected SEED or START..END"))
    };
    match text.split_once("..") {
        Some((start, end)) => parse_seed(start)..parse_seed(end),
        None => parse_seed(&text)..parse_seed(&text) + 1,
    }
}

struct SeedRun<'a> {
    cluster: &'a TestCluster,
    runtime: Runtime,
    seed: u64,
}

impl SeedRun<'_> {
    /// Returns the exit code.
    async fn run_script(
        &self,
        action: &str,
        database_name: &str,
        path: &Path,
        arguments: &[u64],
    ) -> Option<i32> {
        let nodes = &self.cluster.file.nodes;
        let url = &nodes[self.seed as usize % nodes.len()].url;
        let mut command = build_script_command(self.runtime, "differential/main.mjs", url, self.cluster);
        command.env("KV_URL", format!("{url}/kv/{database_name}"));
        command.arg(action).arg(path).args(arguments.iter().map(u64::to_string));
        let result = timeout(SCRIPT_TIMEOUT, command.status()).await;
        result
            .unwrap_or_else(|_| panic!("the script timed out with {SEEDS_VARIABLE}={}", self.seed))
            .unwrap()
            .code()
    }

    /// Returns the name of the database and the path of the SQLite file.
    async fn compare_operations(&self) -> (String, PathBuf) {
        let Self { cluster, seed, .. } = *self;
        for duration_ms in ROUND_DURATIONS_MS {
            println!("{:?}: seed {seed}, rounds of {duration_ms} ms", self.runtime);
            let name = format!("seed-{seed}-{duration_ms}");
            let path = cluster.directory.path().join(format!("{name}.sqlite3"));
            cluster.create_database(&name, &cluster.file.regions[0]).await;
            match self.run_script("run", &name, &path, &[seed, duration_ms]).await {
                Some(0) => return (name, path),
                Some(ROUND_TIMEOUT_EXIT_CODE) => {}
                _ => panic!("the results differ with {SEEDS_VARIABLE}={seed}"),
            }
        }
        panic!("a round outlasted each of {ROUND_DURATIONS_MS:?} ms with {SEEDS_VARIABLE}={seed}");
    }

    async fn compare_import(&self, name: &str, path: &Path) {
        let Self { cluster, seed, .. } = *self;
        let import_name = format!("{name}-import");
        let mut command = Command::new(PROGRAM);
        command.args(["import", &import_name, "--home-region", &cluster.file.regions[0], "--from"]).arg(path);
        command.env_clear().env("KUROSHIO_CLUSTER", cluster.get_cluster_path()).kill_on_drop(true);
        let output = timeout(WAIT_TIMEOUT, command.output()).await.expect("the import timed out").unwrap();
        assert!(output.status.success(), "the import failed with {SEEDS_VARIABLE}={seed}: {output:?}");

        let exit_code = self.run_script("compare", &import_name, path, &[]).await;
        assert_eq!(exit_code, Some(0), "the import differs with {SEEDS_VARIABLE}={seed}");
        // KV Connect does not expose the expiries that are still pending, but an import keeps them.
        let (actual, expected) = (self.list_expiries(name).await, self.list_expiries(&import_name).await);
        assert_eq!(actual.len(), expected.len(), "the key counts differ with {SEEDS_VARIABLE}={seed}");
        for ((key, actual_ms), (_, expected_ms)) in actual.into_iter().zip(expected) {
            assert!(
                actual_ms.abs_diff(expected_ms) < WAIT_TIMEOUT.as_millis() as u64,
                "{key:?} expires at {actual_ms}, expected about {expected_ms}, with {SEEDS_VARIABLE}={seed}"
            );
        }
    }

    /// Returns every key with its `expires_at_ms`, or 0.
    async fn list_expiries(&self, name: &str) -> Vec<(Key, u64)> {
        let database = self.cluster.connect_client(&self.cluster.file.regions[0]).await.get_database(name);
        let entries = database.list_entries(KeyRange::from_prefix(&key![]), false);
        entries.map_ok(|entry| (entry.key, entry.expires_at_ms.unwrap_or(0))).try_collect().await.unwrap()
    }
}

async fn run_seeds(runtime: Runtime) {
    let seeds = read_seeds();
    assert!(!seeds.is_empty(), "{SEEDS_VARIABLE} is {seeds:?}, expected at least one seed");
    let cluster = &TestCluster::start(&["--regions=1"]).await;
    let run_seed = async |seed| {
        let run = SeedRun { cluster, runtime, seed };
        let (name, path) = run.compare_operations().await;
        run.compare_import(&name, &path).await;
    };
    stream::iter(seeds).for_each_concurrent(CONCURRENT_SEED_COUNT, run_seed).await;
}

#[tokio::test]
async fn deno_gets_the_results_of_its_local_store() {
    run_seeds(Runtime::Deno).await;
}

#[tokio::test]
async fn npm_client_gets_the_results_of_its_local_store() {
    run_seeds(Runtime::Node).await;
}
