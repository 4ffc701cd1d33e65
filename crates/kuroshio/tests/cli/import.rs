//! Imports from databases that real Deno wrote.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kuroshio_client::{BundleBuilder, key};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::common::{TestCluster, assert_failure, install_test_tools, resolve_repository_path, wait_until};
use crate::model::*;
use crate::program::*;

const SOURCE_KEY_COUNT: u64 = 12_204;

fn build_kv_url(cluster: &TestCluster, name: &str) -> String {
    format!("{}/kv/{name}", cluster.file.nodes[0].url)
}

async fn run_deno(cluster: &TestCluster, arguments: &[&str]) {
    let mut command = Command::new(install_test_tools().join("node_modules/deno/deno"));
    command.args([
        "run",
        "--unstable-kv",
        "--allow-net=127.0.0.1",
        "--allow-env",
        "--allow-read",
        "--allow-write",
    ]);
    command.arg("--no-config").arg(resolve_repository_path("crates/kuroshio/tests/cli/deno_source.mjs"));
    command.args(arguments).env_clear().kill_on_drop(true).envs([
        ("DENO_KV_ACCESS_TOKEN", cluster.file.admin_token.as_str()),
        ("DENO_DIR", &build_path(cluster, "deno")),
        ("DENO_NO_UPDATE_CHECK", "1"),
    ]);
    expect_exit_code(&wait_for_output(command.spawn().unwrap()).await, 0);
}

#[tokio::test]
async fn sqlite_file_keeps_values_expiry_and_the_order_of_versionstamped_keys() {
    let cluster = start_cluster().await;
    let path = build_path(&cluster, "source.sqlite3");
    let read_clock_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let start_ms = read_clock_ms();
    run_deno(&cluster, &["fill", &path]).await;
    let end_ms = read_clock_ms();
    let import = format!("import game --home-region {REGION} --from {path}");
    assert_eq!(run_json_command(&cluster, &import).await["verified_key_count"], SOURCE_KEY_COUNT);
    let session = open_database(&cluster, "game").await.get_entry(key!["session"]).await.unwrap().unwrap();
    assert!((start_ms..=end_ms).contains(&(session.expires_at_ms.unwrap() - 86_400_000)));
    run_deno(&cluster, &["compare", &path, &build_kv_url(&cluster, "game")]).await;

    assert_failure(&run_command(&cluster, &import).await, "exists");
    let wrong_file =
        format!("import other --home-region {REGION} --from {}", cluster.get_cluster_path().display());
    assert_failure(&run_command(&cluster, &wrong_file).await, "is not a Deno KV SQLite file");
    let directory =
        format!("import other --home-region {REGION} --from {}", cluster.directory.path().display());
    assert_failure(&run_command(&cluster, &directory).await, "is a directory");

    run_deno(&cluster, &["enqueue", &path]).await;
    let import = format!("import other --home-region {REGION} --from {path}");
    assert_failure(&run_command(&cluster, &import).await, "has 1 queued messages");
    assert_failure(&run_command(&cluster, "db show other").await, "does not exist");
    let summary = run_json_command(&cluster, &format!("{import} --discard-queue")).await;
    assert_eq!(summary["verified_key_count"], SOURCE_KEY_COUNT);

    run_deno(&cluster, &["set-long-key", &path]).await;
    let import = format!("import third --home-region {REGION} --from {path} --discard-queue");
    let output = run_command(&cluster, &import).await;
    assert_failure(&output, "a key of the source has 2064 bytes");
    assert_failure(&output, "\"long\"");
    assert_failure(&run_command(&cluster, "db show third").await, "does not exist");
}

/// Forwards connections to `address`. While `is_limited`, a connection stalls after `max_reply_bytes`.
async fn run_proxy(
    listener: TcpListener,
    address: String,
    max_reply_bytes: u64,
    is_limited: Arc<AtomicBool>,
) {
    loop {
        let (client, _) = listener.accept().await.unwrap();
        let limit = if is_limited.load(Ordering::Relaxed) { max_reply_bytes } else { u64::MAX };
        let (node_reader, mut node_writer) = TcpStream::connect(&address).await.unwrap().into_split();
        let (mut client_reader, mut client_writer) = client.into_split();
        tokio::spawn(async move {
            let mut replies = node_reader.take(limit);
            _ = tokio::join!(
                tokio::io::copy(&mut client_reader, &mut node_writer),
                tokio::io::copy(&mut replies, &mut client_writer)
            );
        });
    }
}

#[tokio::test]
async fn interrupted_import_from_a_url_resumes_and_repairs_differences() {
    let cluster = start_cluster().await;
    let source = cluster.create_database("source", REGION).await;
    run_deno(&cluster, &["fill", &build_kv_url(&cluster, "source")]).await;
    let client = cluster.connect_client(REGION).await;
    // A reply is about as large as the size of its rows, so the stall falls in the second pass, which is the copy.
    let max_reply_bytes = client.describe_database("source").await.unwrap().size_bytes.unwrap() * 8 / 5;
    let (listener, is_limited) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicBool::new(true)));
    let import = format!(
        "import game --home-region {REGION} --from http://{}/kv/source",
        listener.local_addr().unwrap()
    );
    let address = cluster.file.nodes[0].url.trim_start_matches("http://").to_owned();
    tokio::spawn(run_proxy(listener, address, max_reply_bytes, is_limited.clone()));

    for flags in ["", " --discard-expiry", " --discard-queue"] {
        let output = run_command(&cluster, &format!("{import} --source-token any{flags}")).await;
        assert_failure(&output, "pass --discard-expiry and --discard-queue");
    }
    let import = format!("{import} --discard-expiry --discard-queue");
    assert_failure(&run_command(&cluster, &format!("{import} --source-token wrong")).await, "401");
    let import = format!("{import} --source-token={}", cluster.file.admin_token);
    let mut interrupted = build_command(&cluster, &import).spawn().unwrap();
    let find_partial_copy =
        async || client.describe_database("game").await.ok().filter(|copy| copy.size_bytes > Some(0));
    wait_until("the import has written keys", find_partial_copy).await;
    interrupted.kill().await.unwrap();
    assert_eq!(run_json_command(&cluster, "db show game").await["state"], "incomplete");

    let changes = BundleBuilder::new()
        .delete_key(key!["counter"])
        .set_value(key!["added"], 1)
        .set_value(key!["bytes"], 2);
    commit_bundle(&source, changes).await;
    is_limited.store(false, Ordering::Relaxed);
    let summary = run_json_command(&cluster, &import).await;
    assert_eq!(summary["verified_key_count"], SOURCE_KEY_COUNT);
    assert!(summary["written_key_count"].as_u64().unwrap() < SOURCE_KEY_COUNT, "{summary}");
    run_deno(&cluster, &["compare", &build_kv_url(&cluster, "source"), &build_kv_url(&cluster, "game")])
        .await;
}
