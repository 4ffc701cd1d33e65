//! Backups and restores through failures of the object store and of the cluster.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use futures::StreamExt;
use futures::future::join_all;
use kuroshio_client::{Access, BundleBuilder, ChangesRequest, DatabaseDefinition, key};
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::backup_all::{can_read, issue_token};
use crate::backup_locations::{
    convert_to_format_version_1, is_trimmed, push_value, restore_copy, start_follower, stop_follower,
};
use crate::common::{
    TestCluster, assert_failure, reserve_base_port, resolve_repository_path, send_signal, wait_until,
};
use crate::model::*;
use crate::program::*;

const LOCATION: &str = "s3://backups/game";

#[derive(Clone, Copy)]
enum Fault {
    Status(u16),
    /// The request takes effect, and the connection closes without a reply.
    LostReply,
}

#[derive(Default)]
struct Bucket {
    objects: HashMap<String, Bytes>,
    /// The answer to every request.
    outage_status_code: Option<u16>,
    /// Whether the outage spares `GET`.
    serves_reads: bool,
    /// The faults that precede each success of one method on one object.
    faults: Vec<Fault>,
    /// The time over which the next reply with an object is spread.
    transfer_time: Duration,
    attempt_counts: HashMap<(Method, String), usize>,
    /// The next request whose path contains this text starts an outage of this duration, with 404 replies that have no body.
    empty_outage_trigger: Option<(&'static str, Duration)>,
    empty_outage_end: Option<Instant>,
    /// The next requests for `manifest.json` that get a 404 without a body.
    hidden_manifest_request_count: usize,
    /// The delay of each `PUT` whose path contains this text.
    write_delay: Option<(&'static str, Duration)>,
}

impl Bucket {
    /// Returns `None` if the reply is lost.
    fn handle_request(
        &mut self,
        method: Method,
        path: &str,
        is_conditional: bool,
        body: Bytes,
    ) -> Option<(u16, Bytes)> {
        let now = Instant::now();
        if let Some((_, duration)) = self.empty_outage_trigger.take_if(|(text, _)| path.contains(*text)) {
            self.empty_outage_end = Some(now + duration);
        }
        if self.empty_outage_end >= Some(now) {
            return Some((404, Bytes::new()));
        }
        if path.ends_with("/manifest.json") && self.hidden_manifest_request_count > 0 {
            self.hidden_manifest_request_count -= 1;
            return Some((404, Bytes::new()));
        }
        let attempt_count = self.attempt_counts.entry((method.clone(), path.into())).or_default();
        let fault = self.faults.get(*attempt_count % (self.faults.len() + 1)).copied();
        *attempt_count += 1;
        let outage_status_code =
            self.outage_status_code.filter(|_| method != Method::GET || !self.serves_reads);
        if let Some(Fault::Status(status_code)) = outage_status_code.map(Fault::Status).or(fault) {
            return Some((status_code, Bytes::from_static(b"the page of a proxy")));
        }
        let reply = match (method, self.objects.get(path)) {
            (Method::GET, Some(content)) => (200, content.clone()),
            (Method::GET, None) => (404, Bytes::new()),
            (_, Some(_)) if is_conditional => (412, Bytes::new()),
            _ => {
                self.objects.insert(path.into(), body);
                (200, Bytes::new())
            }
        };
        fault.is_none().then_some(reply)
    }
}

/// The `GET` and `PUT` of S3.
struct MockStore {
    bucket: Arc<Mutex<Bucket>>,
    endpoint: String,
}

impl MockStore {
    async fn start_server() -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store =
            Self { bucket: Arc::default(), endpoint: format!("http://{}", listener.local_addr().unwrap()) };
        let bucket = store.bucket.clone();
        let handle_request = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
            let is_conditional = headers.contains_key("if-none-match");
            let write_delay = bucket.lock().unwrap().write_delay;
            if let Some((_, delay)) =
                write_delay.filter(|(text, _)| method == Method::PUT && uri.path().contains(text))
            {
                tokio::time::sleep(delay).await;
            }
            let reply = bucket.lock().unwrap().handle_request(method, uri.path(), is_conditional, body);
            // Unwinding ends the task of the connection.
            let (status_code, body) = reply.unwrap_or_else(|| std::panic::resume_unwind(Box::new(())));
            let headers = [("etag", "\"1\"".into()), ("content-length", body.len().to_string())];
            let transfer_time = if body.is_empty() {
                Duration::ZERO
            } else {
                std::mem::take(&mut bucket.lock().unwrap().transfer_time)
            };
            let halves = [body.slice(..body.len() / 2), body.slice(body.len() / 2..)];
            let chunks = futures::stream::iter(halves).then(move |chunk| async move {
                tokio::time::sleep(transfer_time / 2).await;
                std::io::Result::Ok(chunk)
            });
            (StatusCode::from_u16(status_code).unwrap(), headers, Body::from_stream(chunks))
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());
        store
    }

    fn spawn_command(&self, cluster: &TestCluster, command_line: &str) -> Child {
        let variables = [
            ("AWS_ENDPOINT", self.endpoint.as_str()),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", "test"),
            ("AWS_SECRET_ACCESS_KEY", "test"),
        ];
        build_command(cluster, command_line).envs(variables).spawn().unwrap()
    }

    fn set_outage(&self, status_code: Option<u16>) {
        self.bucket.lock().unwrap().outage_status_code = status_code;
    }
}

/// Reads `output` until `line_count` lines have contained `text`.
pub async fn wait_for_lines(
    output: &mut Option<impl tokio::io::AsyncRead + Unpin>,
    text: &str,
    line_count: usize,
) {
    let mut lines = BufReader::new(output.as_mut().unwrap()).lines();
    let read_lines = async {
        for _ in 0..line_count {
            while !lines.next_line().await.unwrap().expect("the command has exited").contains(text) {}
        }
    };
    tokio::time::timeout(crate::common::WAIT_TIMEOUT, read_lines).await.expect(text);
}

#[tokio::test]
async fn reported_time_of_a_first_backup_is_restored_although_databases_keep_appearing() {
    let (cluster, new_cluster, store) =
        tokio::join!(start_cluster(), start_cluster(), MockStore::start_server());
    let client = cluster.connect_client(REGION).await;
    // The last ones wait for a permit of the scans, and so have first points after the first creations.
    let names = Vec::from_iter((0..70).map(|index| format!("game-{index}")));
    client
        .create_databases(names.iter().map(|name| DatabaseDefinition::new(name, REGION)).collect())
        .await
        .unwrap();
    let push_values =
        async || join_all(names.iter().map(async |name| push_value(&client.get_database(name)).await)).await;
    push_values().await;
    store.bucket.lock().unwrap().write_delay = Some(("/snapshot-", Duration::from_secs(2)));
    let backup =
        wait_for_output(store.spawn_command(&cluster, &format!("backup --all --to {LOCATION} --json")));
    let add_databases = async {
        for index in 0.. {
            push_value(&cluster.create_database(&format!("match-{index}"), REGION).await).await;
            push_values().await;
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
    };
    let output = tokio::select! { output = backup => output, () = add_databases => unreachable!() };
    let time_ms = &parse_lines(&output, 0)[0]["last_time_ms"];
    // The store serves no ranges, which this restore needs.
    let directory = build_path(&cluster, "bucket");
    for (path, content) in &store.bucket.lock().unwrap().objects {
        let path = std::path::PathBuf::from(format!("{directory}{path}"));
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    }
    run_json_command(
        &new_cluster,
        &format!("restore --all --from {directory}/backups/game --time {time_ms}"),
    )
    .await;
    for name in ["match-0", "match-3"] {
        let restored = read_state(&open_database(&new_cluster, name).await).await;
        assert_equal_states(&restored, &read_state(&client.get_database(name)).await);
    }
}

#[tokio::test]
async fn backup_and_restore_repeat_each_request_after_transient_failures_only() {
    let (cluster, store) = (start_cluster().await, MockStore::start_server().await);
    let database = cluster.create_database("game", REGION).await;
    let run_s3_command =
        async |command_line: &str| wait_for_output(store.spawn_command(&cluster, command_line)).await;
    let backup = format!("backup game --to {LOCATION}");
    for status_code in [503, 409, 429] {
        store.bucket.lock().unwrap().faults = vec![Fault::Status(status_code), Fault::LostReply];
        commit_bundle(&database, BundleBuilder::new().push_value(key!["log"], 1)).await;
        expect_exit_code(&run_s3_command(&backup).await, 0);
    }
    expect_exit_code(&run_s3_command(&format!("restore copy --from {LOCATION}")).await, 0);
    assert_equal_states(
        &read_state(&open_database(&cluster, "copy").await).await,
        &read_state(&database).await,
    );

    store.set_outage(Some(403));
    assert_failure(&run_s3_command(&format!("{backup} --follow")).await, "403");
    store.set_outage(Some(503));
    assert_failure(&run_s3_command(&format!("restore other --from {LOCATION} --timeout-s 1")).await, "503");
}

#[tokio::test]
async fn page_of_a_proxy_with_status_404_is_not_a_missing_object() {
    let (cluster, store) = (start_cluster().await, MockStore::start_server().await);
    let database = cluster.create_database("game", REGION).await;
    let mut follower = store
        .spawn_command(&cluster, &format!("backup game --to {LOCATION} --follow --interval-ms 50 --json"));
    wait_for_lines(&mut follower.stdout, "last_sequence", 1).await;
    // The first attempt of each request fails.
    {
        let mut bucket = store.bucket.lock().unwrap();
        (bucket.faults, bucket.attempt_counts) = (vec![Fault::Status(404)], HashMap::new());
    }
    push_value(&database).await;
    stop_follower(follower).await;
    // Only a first reply is final, because it suggests a wrong bucket name.
    store.set_outage(Some(404));
    let restore = format!("restore copy --from {LOCATION}");
    assert_failure(&wait_for_output(store.spawn_command(&cluster, &restore)).await, "the page of a proxy");
    store.set_outage(None);
    store.bucket.lock().unwrap().attempt_counts =
        [((Method::GET, "/backups/game/manifest.json".into()), 1)].into();
    expect_exit_code(&wait_for_output(store.spawn_command(&cluster, &restore)).await, 0);
    assert_equal_states(
        &read_state(&open_database(&cluster, "copy").await).await,
        &read_state(&database).await,
    );
}

#[tokio::test]
async fn outage_with_empty_404_replies_does_not_end_a_backup_whose_manifest_lags() {
    let (cluster, store) = (start_cluster().await, MockStore::start_server().await);
    let (database, mut manifests) = (cluster.create_database("game", REGION).await, Vec::new());
    let manifest_path = "/backups/game/manifest.json";
    for _ in 0..2 {
        push_value(&database).await;
        expect_exit_code(
            &wait_for_output(store.spawn_command(&cluster, &format!("backup game --to {LOCATION}"))).await,
            0,
        );
        manifests.push(store.bucket.lock().unwrap().objects[manifest_path].clone());
    }
    store.bucket.lock().unwrap().objects.insert(manifest_path.into(), manifests.remove(0));
    for duration_s in [0, 2] {
        store.bucket.lock().unwrap().empty_outage_trigger = Some(("/feed-", Duration::from_secs(duration_s)));
        let restore =
            store.spawn_command(&cluster, &format!("restore copy-{duration_s} --from {LOCATION} --json"));
        assert_eq!(parse_lines(&wait_for_output(restore).await, 0)[0]["source_sequence"], 2);
    }
}

#[tokio::test]
async fn empty_404_for_the_manifest_does_not_replace_a_backup_of_format_version_1() {
    let cluster = start_cluster().await;
    let (database, directory) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    run_json_command(&cluster, &format!("backup game --to {directory}")).await;
    convert_to_format_version_1(&directory);
    let manifest = Bytes::from(std::fs::read(format!("{directory}/manifest.json")).unwrap());
    // Only the scan of a row writes an object before the first manifest.
    for (index, (selection, has_row)) in
        [("--all", false), ("game", false), ("game", true)].into_iter().enumerate()
    {
        if has_row {
            push_value(&database).await;
        }
        let store = MockStore::start_server().await;
        {
            let mut bucket = store.bucket.lock().unwrap();
            bucket.objects.insert("/backups/game/manifest.json".into(), manifest.clone());
            bucket.empty_outage_trigger = Some(("manifest.json", Duration::ZERO));
        }
        let run_s3_command =
            async |command: String| wait_for_output(store.spawn_command(&cluster, &command)).await;
        let output = run_s3_command(format!("backup {selection} --to {LOCATION}")).await;
        match selection {
            "--all" => assert_failure(&output, "use a new location"),
            _ => _ = expect_exit_code(&output, 0),
        }
        let output =
            run_s3_command(format!("restore copy-{index} --from {LOCATION} --sequence 0 --json")).await;
        assert_eq!(parse_lines(&output, 0)[0]["source_sequence"], 0);
    }
}

#[tokio::test]
#[should_panic(expected = "the manifest of format version 1 was replaced")]
async fn three_separate_empty_404_replies_do_not_replace_a_backup_of_format_version_1() {
    let (cluster, store) = tokio::join!(start_cluster(), MockStore::start_server());
    let manifest_path = "/backups/game/manifest.json";
    let fixture_path = resolve_repository_path("crates/kuroshio/tests/fixtures/backup-v1/manifest.json");
    let manifest = Bytes::from(std::fs::read(fixture_path).unwrap());
    {
        let mut bucket = store.bucket.lock().unwrap();
        bucket.objects.insert(manifest_path.into(), manifest.clone());
        bucket.hidden_manifest_request_count = 3;
    }
    wait_for_output(store.spawn_command(&cluster, &format!("backup --all --to {LOCATION}"))).await;
    let stored_manifest = store.bucket.lock().unwrap().objects[manifest_path].clone();
    assert!(stored_manifest == manifest, "the manifest of format version 1 was replaced");
}

#[tokio::test]
async fn runs_that_create_one_location_at_once_extend_the_same_backup() {
    let cluster = start_cluster().await;
    push_value(&cluster.create_database("game", REGION).await).await;
    for (selection, field) in [("game", "last_sequence"), ("--all", "database_count")] {
        let store = MockStore::start_server().await;
        store.bucket.lock().unwrap().write_delay = Some(("origin.json", Duration::from_secs(3)));
        let backups = [(); 2]
            .map(|()| store.spawn_command(&cluster, &format!("backup {selection} --to {LOCATION} --json")));
        for backup in backups {
            assert_eq!(parse_lines(&wait_for_output(backup).await, 0)[0][field], 1);
        }
    }
}

#[tokio::test]
async fn overlapping_runs_finish_a_scan_that_outlasts_their_passes() {
    let (cluster, store) = (start_cluster().await, MockStore::start_server().await);
    let busy = cluster.create_database("busy", REGION).await;
    let backup = format!("backup --all --to {LOCATION} --json");
    expect_exit_code(&wait_for_output(store.spawn_command(&cluster, &backup)).await, 0);
    push_value(&cluster.create_database("large", REGION).await).await;
    // It exceeds the first timeout after which a run replaces the scan of another.
    store.bucket.lock().unwrap().write_delay = Some(("/snapshot-", Duration::from_secs(12)));
    let mut followers =
        [(); 2].map(|()| store.spawn_command(&cluster, &format!("{backup} --follow --interval-ms 200")));
    let wait_for_scan = async {
        for follower in &mut followers {
            let mut lines = BufReader::new(follower.stdout.as_mut().unwrap()).lines();
            while !lines.next_line().await.unwrap().unwrap().contains(r#""database_count":2"#) {}
        }
    };
    let push_values = async {
        loop {
            push_value(&busy).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        result = tokio::time::timeout(Duration::from_secs(150), wait_for_scan) => result.expect("no scan has finished"),
        () = push_values => {}
    }
    futures::future::join_all(followers.map(stop_follower)).await;
}

#[tokio::test]
async fn repeated_restore_keeps_a_token_that_is_newer_than_the_backup() {
    let (cluster, store) = (start_cluster().await, MockStore::start_server().await);
    let client = cluster.connect_client(REGION).await;
    push_value(&cluster.create_database("game", REGION).await).await;
    expect_exit_code(
        &wait_for_output(store.spawn_command(&cluster, &format!("backup game --to {LOCATION}"))).await,
        0,
    );
    tokio::time::sleep(Duration::from_secs(1)).await;
    let issued = issue_token(&client, &["game"], Access::Write).await;
    client.delete_database("game").await.unwrap();
    let restore = format!("restore game --from {LOCATION} --keep-tokens");
    let objects = store.bucket.lock().unwrap().objects.clone();
    store.bucket.lock().unwrap().objects.retain(|path, _| !path.contains("/snapshot-"));
    assert_failure(&wait_for_output(store.spawn_command(&cluster, &restore)).await, "is missing");
    store.bucket.lock().unwrap().objects = objects;
    expect_exit_code(&wait_for_output(store.spawn_command(&cluster, &restore)).await, 0);
    assert!(can_read(&cluster, &issued, "game").await);
}

#[tokio::test]
async fn download_that_progresses_for_over_30_s_is_not_repeated() {
    let (cluster, store) = (start_cluster().await, MockStore::start_server().await);
    push_value(&cluster.create_database("game", REGION).await).await;
    expect_exit_code(
        &wait_for_output(store.spawn_command(&cluster, &format!("backup game --to {LOCATION}"))).await,
        0,
    );
    store.bucket.lock().unwrap().transfer_time = Duration::from_secs(32);
    let output =
        wait_for_output(store.spawn_command(&cluster, &format!("restore copy --from {LOCATION}"))).await;
    expect_exit_code(&output, 0);
    let messages = String::from_utf8_lossy(&output.stderr);
    assert!(!messages.contains("retrying: cannot read"), "{messages}");
}

#[tokio::test]
async fn followed_backup_outlasts_a_store_outage_that_exceeds_the_feed_retention() {
    let (cluster, store) = (start_cluster().await, MockStore::start_server().await);
    run_json_command(&cluster, "db create game --home-region us-east --feed-retention-ms 8000").await;
    let database = open_database(&cluster, "game").await;
    let push_value = async || commit_bundle(&database, BundleBuilder::new().push_value(key!["log"], 1)).await;
    let mut follower = store
        .spawn_command(&cluster, &format!("backup game --to {LOCATION} --follow --interval-ms 50 --json"));
    wait_for_lines(&mut follower.stdout, "last_sequence", 1).await;

    store.set_outage(Some(503));
    let after = Some(push_value().await.versionstamp.sequence);
    wait_for_lines(&mut follower.stderr, "503", 1).await;
    wait_until("the feed is trimmed", async || {
        push_value().await;
        database
            .get_changes(ChangesRequest {
                after,
                limit: 1,
                wait_ms: 0,
                prefix: None,
                ..ChangesRequest::default()
            })
            .await
            .err()
    })
    .await;
    send_signal(follower.id().unwrap(), Signal::TERM);
    store.set_outage(None);
    expect_exit_code(&wait_for_output(follower).await, 0);

    expect_exit_code(
        &wait_for_output(store.spawn_command(&cluster, &format!("restore copy --from {LOCATION}"))).await,
        0,
    );
    assert_equal_states(
        &read_state(&open_database(&cluster, "copy").await).await,
        &read_state(&database).await,
    );
}

#[tokio::test]
async fn followed_backup_outlasts_a_cluster_outage_that_exceeds_its_timeout() {
    let mut cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "new/backup"));
    let follow = format!("backup game --to {location} --follow --interval-ms 50 --timeout-s 4 --json");
    let mut follower = build_command(&cluster, &follow).spawn().unwrap();
    wait_for_lines(&mut follower.stdout, "last_sequence", 1).await;
    let names: Vec<_> = cluster.file.nodes.iter().map(|node| node.name.clone()).collect();
    futures::future::join_all(names.iter().map(|name| cluster.kill_node(name))).await;
    wait_for_lines(&mut follower.stderr, "retrying after sequence", 2).await;
    names.iter().for_each(|name| cluster.restart_node(name));
    cluster.wait_until_ready().await;

    let commit = commit_bundle(&database, BundleBuilder::new().push_value(key!["log"], 1)).await;
    let find_commit = async || {
        crate::backup::read_last_sequence(&location).filter(|last| *last == commit.versionstamp.sequence)
    };
    wait_until("the backup has the commit", find_commit).await;
}

#[tokio::test]
async fn followed_backup_buffers_the_feed_if_the_store_fails_at_its_start() {
    let cluster = start_cluster().await;
    let (database, backup) =
        (cluster.create_database("game", REGION).await, format!("backup game --to {LOCATION}"));
    let stores = [MockStore::start_server().await, MockStore::start_server().await];
    push_value(&database).await;
    for store in &stores {
        expect_exit_code(&wait_for_output(store.spawn_command(&cluster, &backup)).await, 0);
        store.set_outage(Some(503));
    }
    stores[0].bucket.lock().unwrap().serves_reads = true;
    push_value(&database).await;
    let mut followers =
        stores.each_ref().map(|store| store.spawn_command(&cluster, &format!("{backup} --follow --json")));
    for follower in &mut followers {
        wait_for_lines(&mut follower.stderr, "503", 1).await;
    }
    run_json_command(&cluster, "db update game --feed-retention-ms 8000").await;
    let sequence = push_value(&database).await;
    wait_until("the feed is trimmed", async || is_trimmed(&database, sequence).await).await;

    for (index, (store, mut follower)) in stores.iter().zip(followers).enumerate() {
        store.set_outage(None);
        wait_for_lines(&mut follower.stdout, "last_sequence", 1).await;
        stop_follower(follower).await;
        let restore = store.spawn_command(&cluster, &format!("restore copy-{index} --from {LOCATION}"));
        expect_exit_code(&wait_for_output(restore).await, 0);
        let restored = open_database(&cluster, &format!("copy-{index}")).await;
        assert_equal_states(&read_state(&restored).await, &read_state(&database).await);
    }
}

#[tokio::test]
async fn followed_backup_fails_once_its_bucket_is_cleared() {
    let (cluster, store) = (start_cluster().await, MockStore::start_server().await);
    let database = cluster.create_database("game", REGION).await;
    let mut follower = store.spawn_command(&cluster, &format!("backup game --to {LOCATION} --follow --json"));
    wait_for_lines(&mut follower.stdout, "last_sequence", 1).await;
    store.bucket.lock().unwrap().objects.clear();
    push_value(&database).await;
    send_signal(follower.id().unwrap(), Signal::TERM);
    assert_failure(&wait_for_output(follower).await, "the backup was deleted");
}

#[tokio::test]
async fn followed_backup_and_watch_outlast_the_loss_of_their_region() {
    let cluster = TestCluster::start(&["--regions=3", "--nodes-per-region=1", "--rtt-ms=2"]).await;
    run_json_command(&cluster, "db create game --home-region us-east --survive region").await;
    let database = cluster.connect_client(&cluster.file.regions[1]).await.get_database("game");
    let location = build_path(&cluster, "backup");
    push_value(&database).await;
    let follower = start_follower(&cluster, &location).await;
    let mut watcher = build_command(&cluster, "watch game --after 0 --limit 2 --json").spawn().unwrap();
    wait_for_lines(&mut watcher.stdout, "log", 1).await;

    cluster.kill_node("us-east-1").await;
    let sequence = push_value(&database).await;
    wait_until("the backup has the commit", async || {
        crate::backup::read_last_sequence(&location) >= Some(sequence)
    })
    .await;
    stop_follower(follower).await;
    assert_eq!(parse_lines(&wait_for_output(watcher).await, 0).len(), 1);
}

#[tokio::test]
async fn backups_of_a_moving_database_continue_without_the_catalog() {
    // The end of the move takes several round trips to reach the catalog, which fails before that.
    let mut cluster = TestCluster::start(&["--regions=4", "--nodes-per-region=1", "--rtt-ms=300"]).await;
    let [first, second, source, target] = cluster.file.regions.clone().try_into().unwrap();
    let catalog_nodes = [first, second].map(|region| format!("{region}-1"));
    let (database, client) =
        (cluster.create_database("game", &source).await, cluster.connect_client(&source).await);
    let location = build_path(&cluster, "backup");
    let follower = start_follower(&cluster, &location).await;
    client.move_database("game", &target, None).await.unwrap();
    futures::future::join_all(catalog_nodes.iter().map(|name| cluster.kill_node(name))).await;

    let sequence = push_value(&database).await;
    let command_line = format!("backup game --to {} --region {source}", build_path(&cluster, "new"));
    let has_commit = async || crate::backup::read_last_sequence(&location) >= Some(sequence);
    let (report, _) = tokio::join!(
        run_json_command(&cluster, &command_line),
        wait_until("the followed backup has the commit", has_commit)
    );
    assert!(report["last_sequence"].as_u64() >= Some(sequence), "{report}");

    catalog_nodes.iter().for_each(|name| cluster.restart_node(name));
    wait_until("the move has ended", async || client.wait_for_move("game").await.ok()).await;
    stop_follower(follower).await;
    let (state, description) = restore_copy(&cluster, &location, "").await;
    assert_equal_states(&state, &read_state(&database).await);
    assert_eq!(description["home_region"], target);
}

#[tokio::test]
async fn backup_waits_for_a_cluster_that_is_down_at_its_start() {
    let mut cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
    let sequence = push_value(&cluster.create_database("game", REGION).await).await;
    cluster.kill_node("us-east-1").await;
    let command_line = format!("backup game --to {} --json", build_path(&cluster, "backup"));
    assert_failure(&run_command(&cluster, &format!("{command_line} --timeout-s 1")).await, "no gateway");
    let mut backup = build_command(&cluster, &command_line).spawn().unwrap();
    wait_for_lines(&mut backup.stderr, "retrying", 1).await;
    cluster.restart_node("us-east-1");
    assert_eq!(parse_lines(&wait_for_output(backup).await, 0)[0]["last_sequence"], sequence);
}

#[tokio::test]
async fn backup_waits_for_a_cluster_whose_first_region_is_retired() {
    let cluster = start_cluster().await;
    let mut file: serde_json::Value =
        serde_json::from_slice(&std::fs::read(cluster.get_cluster_path()).unwrap()).unwrap();
    file["regions"].as_array_mut().unwrap().insert(0, "retired".into());
    // Nothing listens on a reserved port.
    let (port, _port_reservation) = reserve_base_port();
    file["nodes"]
        .as_array_mut()
        .unwrap()
        .iter_mut()
        .for_each(|node| node["url"] = format!("http://127.0.0.1:{port}").into());
    let (path, location) = (build_path(&cluster, "retired.json"), build_path(&cluster, "backup"));
    std::fs::write(&path, file.to_string()).unwrap();
    let mut backup =
        build_command(&cluster, &format!("backup game --to {location} --cluster {path}")).spawn().unwrap();
    wait_for_lines(&mut backup.stderr, "retrying", 1).await;
}
