//! Imports from a mock of KV Connect, whose replies are stale or delayed.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::Bytes;
use axum::http::StatusCode;
use axum::routing::post;
use denokv_proto::datapath::{KvEntry, ReadRangeOutput, SnapshotRead, SnapshotReadOutput, ValueEncoding};
use kuroshio_client::{Value, key};
use kuroshio_verify::copy_directory;
use prost::Message;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::sync::watch;

use crate::common::{TestCluster, assert_failure, wait_until};
use crate::program::*;

/// A database whose last key is `["gold"]`. One pass over it takes two reads.
struct MockSource {
    gold: AtomicUsize,
    read_count: AtomicUsize,
    /// The number of further keys. Each pass removes one.
    expiring_key_count: AtomicUsize,
    /// The amount that each pass adds to `gold`.
    gold_increment: AtomicUsize,
    /// The first reads return 0 from a replica that says that it is stale.
    stale_read_count: usize,
    /// The reply to a read is held while its number, from 1, is listed.
    held_reads: watch::Sender<Vec<usize>>,
    /// The number of further reads that get HTTP 503.
    failure_count: AtomicUsize,
    url: String,
}

impl MockSource {
    async fn start_server(stale_read_count: usize) -> Arc<Self> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let metadata = json!({
            "version": 3,
            "databaseId": "00000000-0000-0000-0000-000000000001",
            "token": "test",
            "expiresAt": "2099-01-01T00:00:00Z",
            "endpoints": [{"url": url, "consistency": "strong"}],
        });
        let held_reads = watch::Sender::default();
        let source = Arc::new(Self {
            gold: 100.into(),
            read_count: 0.into(),
            expiring_key_count: 0.into(),
            gold_increment: 0.into(),
            stale_read_count,
            held_reads,
            failure_count: 0.into(),
            url,
        });
        let server = source.clone();
        let router = axum::Router::new()
            .route("/", post(metadata.to_string()))
            .route("/snapshot_read", post(move |body: Bytes| async move { server.handle_read(body).await }));
        tokio::spawn(axum::serve(listener, router).into_future());
        source
    }

    async fn handle_read(&self, body: Bytes) -> Result<Vec<u8>, StatusCode> {
        let decrement_count = |count: usize| count.checked_sub(1);
        if self.failure_count.fetch_update(Ordering::SeqCst, Ordering::SeqCst, decrement_count).is_ok() {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        let gold = self.gold.load(Ordering::SeqCst) as u64;
        let read_number = self.read_count.fetch_add(1, Ordering::SeqCst) + 1;
        let read_is_strongly_consistent = read_number > self.stale_read_count;
        let entry = KvEntry {
            key: key!["gold"].to_vec(),
            value: if read_is_strongly_consistent { gold } else { 0 }.to_le_bytes().into(),
            encoding: ValueEncoding::VeLe64.into(),
            versionstamp: vec![0; 10],
        };
        let is_included = SnapshotRead::decode(body).unwrap().ranges[0].start <= entry.key;
        let mut values = Vec::new();
        if is_included {
            let key_count = self.expiring_key_count.load(Ordering::SeqCst);
            self.expiring_key_count.store(key_count.saturating_sub(1), Ordering::SeqCst);
            self.gold.fetch_add(self.gold_increment.load(Ordering::SeqCst), Ordering::SeqCst);
            values.extend(
                (0..key_count as i32)
                    .map(|index| KvEntry { key: key!["cache", index].to_vec(), ..entry.clone() }),
            );
            values.push(entry);
        }
        let ranges = vec![ReadRangeOutput { values }];
        self.held_reads.subscribe().wait_for(|numbers| !numbers.contains(&read_number)).await.unwrap();
        Ok(SnapshotReadOutput { ranges, read_is_strongly_consistent, ..Default::default() }.encode_to_vec())
    }

    fn build_import(&self, cluster: &TestCluster) -> Command {
        let flags = "--source-token test --discard-expiry --discard-queue";
        build_command(cluster, &format!("import game --home-region {REGION} --from {} {flags}", self.url))
    }

    fn start_import(&self, cluster: &TestCluster) -> Child {
        self.build_import(cluster).spawn().unwrap()
    }

    async fn wait_for_read(&self, read_number: usize) {
        wait_until("the read has arrived", async || self.read_count.load(Ordering::SeqCst) >= read_number)
            .await;
    }
}

async fn read_gold(cluster: &TestCluster) -> Value {
    open_database(cluster, "game").await.get_entry(key!["gold"]).await.unwrap().unwrap().value
}

#[tokio::test]
async fn import_uses_no_reply_that_is_not_strongly_consistent() {
    let cluster = start_cluster().await;
    let import = MockSource::start_server(usize::MAX).await.start_import(&cluster);
    assert_failure(&wait_for_output(import).await, "read_is_strongly_consistent");
    let import = MockSource::start_server(2).await.start_import(&cluster);
    expect_exit_code(&wait_for_output(import).await, 0);
    assert_eq!(read_gold(&cluster).await, Value::Int(100));
}

#[tokio::test]
async fn resumed_import_fences_the_earlier_run() {
    let (cluster, source) = (start_cluster().await, MockSource::start_server(0).await);
    // The first run scans and copies, and is held in its comparison.
    source.held_reads.send_replace(vec![5, 10]);
    let first_run = source.start_import(&cluster);
    source.wait_for_read(5).await;
    // The second finds nothing to copy, repairs the key, and is held after its last comparison has passed the key.
    source.gold.store(200, Ordering::SeqCst);
    let second_run = source.start_import(&cluster);
    source.wait_for_read(10).await;

    // Like a SQLite transaction, the first run keeps its snapshot.
    source.gold.store(100, Ordering::SeqCst);
    source.held_reads.send_replace(vec![10]);
    let first_output = wait_for_output(first_run).await;
    source.held_reads.send_replace(Vec::new());
    expect_exit_code(&wait_for_output(second_run).await, 0);
    assert_eq!(read_gold(&cluster).await, Value::Int(200));
    assert_failure(&first_output, "another process");
}

#[tokio::test]
async fn load_finishes_after_a_move_and_fails_after_a_recreation() {
    let cluster = TestCluster::start(&["--regions=2", "--nodes-per-region=1", "--rtt-ms=2"]).await;
    let start_held_import = async || {
        let source = MockSource::start_server(0).await;
        source.held_reads.send_replace(vec![3]);
        let import = source.start_import(&cluster);
        source.wait_for_read(3).await;
        (source, import)
    };
    let finish_import = async |(source, import): (Arc<MockSource>, Child)| {
        source.held_reads.send_replace(Vec::new());
        wait_for_output(import).await
    };
    let held_import = start_held_import().await;
    run_json_command(&cluster, &format!("db move game --home-region {}", cluster.file.regions[1])).await;
    expect_exit_code(&finish_import(held_import).await, 0);
    assert_eq!(read_gold(&cluster).await, Value::Int(100));

    let client = cluster.connect_client(REGION).await;
    client.delete_database("game").await.unwrap();
    let held_import = start_held_import().await;
    client.delete_database("game").await.unwrap();
    cluster.create_database("game", REGION).await;
    assert_failure(&finish_import(held_import).await, "another process");
}

#[tokio::test]
async fn import_accepts_removed_keys_only_with_its_flag_and_refuses_a_writer() {
    let (cluster, source) = (start_cluster().await, MockSource::start_server(0).await);
    source.expiring_key_count.store(20, Ordering::SeqCst);
    source.gold_increment.store(1, Ordering::SeqCst);
    let import_with_flag =
        || wait_for_output(source.build_import(&cluster).arg("--accept-removed-keys").spawn().unwrap());
    assert_failure(&import_with_flag().await, "stop its writers");

    source.gold_increment.store(0, Ordering::SeqCst);
    assert_failure(&wait_for_output(source.start_import(&cluster)).await, "pass --accept-removed-keys");
    assert_eq!(run_json_command(&cluster, "db show game").await["state"], "incomplete");
    let output = import_with_flag().await;
    assert!(expect_exit_code(&output, 0).contains("unverified_key_count"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("still has the last 1 of them"));
    assert_eq!(read_gold(&cluster).await, Value::Int(source.gold.load(Ordering::SeqCst) as i64));
}

/// Restarts the only node without its watermarks, after replacing the directory `to` by a copy of `from`.
async fn restart_with_copy(cluster: &mut TestCluster, from: &Path, to: &Path) {
    let node = cluster.file.nodes[0].name.clone();
    cluster.kill_node(&node).await;
    copy_directory(from, to).unwrap();
    std::fs::remove_dir_all(cluster.get_log_path(&node).with_file_name("watermarks")).unwrap();
    cluster.restart_node(&node);
    cluster.wait_until_ready().await;
}

/// Forwards connections to the only node, and returns its URL. The first request that ends a load sets `is_holding`, and
/// each such request waits until that is reset.
async fn start_load_end_proxy(cluster: &TestCluster, is_holding: watch::Sender<Option<bool>>) -> String {
    /// The protobuf field `max_size_bytes` with its default of 16 GiB.
    const DEFAULT_SIZE_FIELD: [u8; 6] = [0x08, 0x80, 0x80, 0x80, 0x80, 0x40];
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let address = cluster.file.nodes[0].url.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let Ok(node) = tokio::net::TcpStream::connect(&address).await else { continue };
            let ((mut client_reader, mut client_writer), (mut node_reader, mut node_writer)) =
                (client.into_split(), node.into_split());
            tokio::spawn(async move { tokio::io::copy(&mut node_reader, &mut client_writer).await });
            let (is_holding, mut buffer) = (is_holding.clone(), vec![0; 1 << 16]);
            tokio::spawn(async move {
                while let Ok(length @ 1..) = client_reader.read(&mut buffer).await {
                    if buffer[..length].windows(6).any(|bytes| bytes == DEFAULT_SIZE_FIELD) {
                        is_holding.send_modify(|state| _ = state.get_or_insert(true));
                        _ = is_holding.subscribe().wait_for(|state| *state == Some(false)).await;
                    }
                    _ = node_writer.write_all(&buffer[..length]).await;
                }
            });
        }
    });
    url
}

#[tokio::test]
async fn load_stays_incomplete_if_commits_are_lost_after_its_last_bundle() {
    // The image precedes the creation, precedes the copy, or has every bundle.
    for image_read_number in [Some(1), Some(3), None] {
        let mut cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
        let (source, is_holding) = (MockSource::start_server(0).await, watch::Sender::new(None));
        let data_directory = cluster.get_data_directory(&cluster.file.nodes[0].name).to_owned();
        let image_directory = cluster.directory.path().join("image");
        let url = start_load_end_proxy(&cluster, is_holding.clone()).await;
        source.held_reads.send_replace(image_read_number.into_iter().collect());
        let mut command = source.build_import(&cluster);
        command.env_clear().args([format!("--url={url}"), format!("--token={}", cluster.file.admin_token)]);
        let import = command.spawn().unwrap();
        let wait_for_end =
            || wait_until("the end of the load has arrived", async || is_holding.borrow().is_some());
        match image_read_number {
            Some(read_number) => source.wait_for_read(read_number).await,
            None => wait_for_end().await,
        }
        restart_with_copy(&mut cluster, &data_directory, &image_directory).await;
        source.held_reads.send_replace(Vec::new());
        wait_for_end().await;
        restart_with_copy(&mut cluster, &image_directory, &data_directory).await;
        is_holding.send_replace(Some(false));

        let mut output = wait_for_output(import).await;
        if image_read_number.is_some() {
            expect_exit_code(&output, 1);
            // An import refuses a database that is open.
            output = wait_for_output(source.start_import(&cluster)).await;
        }
        expect_exit_code(&output, 0);
        assert_eq!(read_gold(&cluster).await, Value::Int(100));
    }
}

#[tokio::test]
async fn load_fails_if_the_shard_has_lost_its_commits() {
    let mut cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
    let (source, node) = (MockSource::start_server(0).await, cluster.file.nodes[0].name.clone());
    let (data_directory, image_directory) =
        (cluster.get_data_directory(&node).to_owned(), cluster.directory.path().join("image"));
    // The image precedes the copy, and replaces the disk after the comparison has passed the key.
    source.held_reads.send_replace(vec![3, 6]);
    let import = source.start_import(&cluster);
    for (read_number, from, to) in
        [(3, &data_directory, &image_directory), (6, &image_directory, &data_directory)]
    {
        source.wait_for_read(read_number).await;
        restart_with_copy(&mut cluster, from, to).await;
        source.held_reads.send_modify(|numbers| numbers.retain(|&number| number != read_number));
    }
    assert_failure(&wait_for_output(import).await, "has lost commits");
    assert_eq!(run_json_command(&cluster, "db show game").await["state"], "incomplete");
    expect_exit_code(&wait_for_output(source.start_import(&cluster)).await, 0);
    assert_eq!(read_gold(&cluster).await, Value::Int(100));
}

#[tokio::test]
async fn import_retries_an_unavailable_source_until_its_timeout() {
    let cluster = start_cluster().await;
    let run_import = async |timeout_s, failure_count| {
        let source = MockSource::start_server(0).await;
        source.held_reads.send_replace(vec![1]);
        let import = source.build_import(&cluster).arg(format!("--timeout-s={timeout_s}")).spawn().unwrap();
        source.wait_for_read(1).await;
        source.failure_count.store(failure_count, Ordering::SeqCst);
        source.held_reads.send_replace(Vec::new());
        wait_for_output(import).await
    };
    let (failed, completed) = tokio::join!(run_import(8, usize::MAX), run_import(1800, 6));
    assert_failure(&failed, "HTTP 503");
    expect_exit_code(&completed, 0);
    assert_eq!(read_gold(&cluster).await, Value::Int(100));
}
