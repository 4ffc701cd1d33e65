//! Backups and restores through failures of the object store and of the cluster.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use kuroshio_client::{BundleBuilder, ChangesRequest, key};
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::common::{TestCluster, assert_failure, send_signal, wait_until};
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
    /// The faults that precede each success of one method on one object.
    faults: Vec<Fault>,
    attempt_counts: HashMap<(Method, String), usize>,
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
        let attempt_count = self.attempt_counts.entry((method.clone(), path.into())).or_default();
        let fault = self.faults.get(*attempt_count % (self.faults.len() + 1)).copied();
        *attempt_count += 1;
        if let Some(Fault::Status(status_code)) = self.outage_status_code.map(Fault::Status).or(fault) {
            return Some((status_code, Bytes::new()));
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
            let reply = bucket.lock().unwrap().handle_request(method, uri.path(), is_conditional, body);
            // Unwinding ends the task of the connection.
            let (status_code, body) = reply.unwrap_or_else(|| std::panic::resume_unwind(Box::new(())));
            (StatusCode::from_u16(status_code).unwrap(), [("etag", "\"1\"")], body)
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
async fn wait_for_lines(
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
            .get_changes(ChangesRequest { after, limit: 1, wait_ms: 0, prefix: None, min_revision: 0 })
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
