//! The files of earlier versions open, and those of unknown versions are refused untouched.
//!
//! A fixture is the directory of a single node that was killed with data both in its store and only in its log.
//! It holds no private key. Its `exchanges.json` records requests with the replies that they must still get.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use kuroshio_node::files::{read_json_file, write_json_file};
use kuroshio_proto::limits::MAX_TTL_MS;
use kuroshio_proto::{DiskId, NodeId, codec};
use kuroshio_transport::ClusterAuthority;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::common::{
    PROGRAM, TestCluster, assert_failure, reserve_base_port, resolve_repository_path, run_program, wait_until,
};
use crate::deployment::{Deployment, assert_success};

pub const FIXTURE_DIRECTORY: &str = "crates/kuroshio/tests/fixtures";
const FIXTURE_MANIFEST_NAME: &str = "MANIFEST-000005";
const NODE_NAME: &str = "us-east-1";
const GAME: &str = "/v1/databases/game";
const RECREATED: &str = "/v1/databases/recreated";

#[derive(Serialize, Deserialize)]
pub struct Exchange {
    token: String,
    method: String,
    path: String,
    body: Json,
    reply: Json,
}

impl Exchange {
    async fn send_request(&self, url: &str) -> Json {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = http.request(self.method.parse().unwrap(), format!("{url}{}", self.path));
        let request = if self.body.is_null() { request } else { request.json(&self.body) };
        request.bearer_auth(&self.token).send().await.unwrap().json().await.unwrap()
    }
}

/// Returns whether `actual` equals `expected`, apart from object fields that only `actual` has.
fn contains_json(actual: &Json, expected: &Json) -> bool {
    match (actual, expected) {
        (Json::Object(_), Json::Object(fields)) => {
            fields.iter().all(|(name, value)| contains_json(&actual[name], value))
        }
        (Json::Array(actual), Json::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(left, right)| contains_json(left, right))
        }
        _ => actual == expected,
    }
}

/// Sends the requests of `exchanges.json` in `directory` to `url`, and compares the replies with the recorded ones.
pub async fn replay_exchanges(directory: &Path, url: &str) -> Vec<Exchange> {
    let exchanges: Vec<Exchange> = read_json_file(&directory.join("exchanges.json")).unwrap();
    for exchange in &exchanges {
        let Exchange { path, reply: expected, .. } = exchange;
        let actual = exchange.send_request(url).await;
        assert!(contains_json(&actual, expected), "{path} returned {actual}, expected {expected}");
    }
    exchanges
}

/// Returns requests that write every kind of record, with keys and ids that contain `label`.
fn list_writes(label: &str) -> Vec<(&'static str, Json)> {
    let values = [
        json!({"int": 7}),
        json!({"string": "黒潮"}),
        json!({"json": {"level": 1}}),
        json!({"bytes": "AP8="}),
    ];
    let sets = values
        .iter()
        .enumerate()
        .map(|(index, value)| json!({"op": "set", "key": [label, index], "value": value}));
    let push = json!({"op": "push", "prefix": [label, "queue"], "value": {"string": "job"}});
    let mutations = json!([
        {"op": "add", "key": ["gold"], "amount": 100},
        {"op": "set", "key": [label, true, {"bigint": "-42"}], "value": {"int": 1}, "ttl_ms": MAX_TTL_MS},
        push, push,
        {"op": "pop", "prefix": [label, "queue"], "count": 1},
        {"op": "delete", "key": [label, 0]},
    ]);
    vec![
        ("commit", json!({"request_id": format!("{label}/set"), "mutations": sets.collect::<Vec<_>>()})),
        (
            "commit",
            json!({"request_id": kuroshio_client::generate_request_id().to_string(), "mutations": mutations}),
        ),
        (
            "commit",
            json!({"request_id": format!("{label}/rejected"), "checks": [{"key": ["gold"], "at_least": 1000}]}),
        ),
        ("cancel", json!({"request_id": format!("{label}/cancelled")})),
    ]
}

#[tokio::test]
#[ignore = "scripts/update-format-fixture.sh runs it"]
async fn write_fixture() {
    let release = std::env::var("KUROSHIO_RELEASE").expect("KUROSHIO_RELEASE names the fixture");
    let cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1", "--set=memory_mib=512"]).await;
    let call_node =
        async |method, path: &str, body| cluster.send_request(NODE_NAME, method, path, body).await.1;
    let settings = json!({"home_region": "us-east", "request_retention_ms": MAX_TTL_MS, "feed_retention_ms": MAX_TTL_MS});
    for path in [GAME, "/v1/databases/deleted", RECREATED] {
        call_node("PUT", path, Some(settings.clone())).await;
    }
    let create_token = async |name: &str| {
        call_node("POST", "/v1/tokens", Some(json!({"databases": [name], "access": "write"}))).await
    };
    let (predecessor, revoked) = (create_token("recreated").await, create_token("game").await);
    call_node("DELETE", &format!("/v1/tokens/{}", revoked["id"].as_str().unwrap()), None).await;
    call_node("DELETE", &format!("{RECREATED}?revision=1"), None).await;
    wait_until("the name is created again", async || {
        call_node("PUT", RECREATED, Some(settings.clone())).await["message"].is_null()
    })
    .await;
    let successor = create_token("recreated").await;
    call_node("DELETE", "/v1/databases/deleted?revision=1", None).await;
    let issued = create_token("game").await;
    let (admin_token, tenant_token) = (cluster.file.admin_token.as_str(), issued["token"].as_str().unwrap());

    let mut exchanges = Vec::new();
    let mut record_exchange = async |token: &str, method: &str, path: String, body: Json| {
        let mut exchange =
            Exchange { token: token.into(), method: method.into(), path, body, reply: Json::Null };
        exchange.reply = exchange.send_request(&cluster.get_node(NODE_NAME).url).await;
        let fields = exchange.reply.as_object_mut().unwrap();
        let expects_refusal = predecessor["token"] == token || revoked["token"] == token;
        assert_eq!(fields.remove("message").is_some(), expects_refusal, "{fields:?}");
        // The time of a read is the current time.
        fields.retain(|name, _| name != "time_ms" || !exchange.path.ends_with("/read"));
        exchanges.push(exchange);
    };
    for label in ["stored", "logged"] {
        for (operation, body) in list_writes(label) {
            record_exchange(tenant_token, "POST", format!("{GAME}/{operation}"), body).await;
        }
        let has_flushed = async || cluster.read_metric(NODE_NAME, "kuroshio_store_file_bytes").await > 8000.0;
        wait_until("the store has flushed", has_flushed).await;
    }
    let ranges = json!({"keys": [["gold"]], "ranges": [{"prefix": ["stored"]}, {"prefix": ["logged"]}]});
    record_exchange(tenant_token, "POST", format!("{GAME}/read"), ranges).await;
    record_exchange(tenant_token, "GET", format!("{GAME}/changes?after=0"), Json::Null).await;
    let deposit =
        json!({"request_id": "deposit", "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]});
    for issued in [&predecessor, &revoked, &successor] {
        record_exchange(
            issued["token"].as_str().unwrap(),
            "POST",
            format!("{RECREATED}/commit"),
            deposit.clone(),
        )
        .await;
    }
    for path in ["/v1/databases", "/v1/tokens"] {
        record_exchange(admin_token, "GET", path.into(), Json::Null).await;
    }
    cluster.kill_node(NODE_NAME).await;

    let node_directory = cluster.get_data_directory(NODE_NAME).parent().unwrap();
    write_json_file(&node_directory.join("exchanges.json"), &exchanges).unwrap();
    let fixture_directory = resolve_repository_path(FIXTURE_DIRECTORY);
    fs::create_dir_all(&fixture_directory).unwrap();
    let mut tar = Command::new("tar");
    tar.arg("-czf").arg(fixture_directory.join(format!("node-{release}.tar.gz")));
    tar.args([
        "--owner=0",
        "--group=0",
        "--exclude=LOG*",
        "node.toml",
        "spec.json",
        "exchanges.json",
        "data",
    ]);
    assert_success(&tar.current_dir(node_directory).output().unwrap());
}

/// Like [`extract_unmigrated_fixture`], after `kuroshio migrate`.
fn extract_fixture(archive_path: &Path, base_port: u16) -> TempDir {
    let directory = extract_unmigrated_fixture(archive_path, base_port);
    let config_path = directory.path().join("node.toml");
    assert_success(&run_program(&["migrate", "--config", config_path.to_str().unwrap()]));
    directory
}

/// Returns the directory of a node that listens on `base_port`.
pub fn extract_unmigrated_fixture(archive_path: &Path, base_port: u16) -> TempDir {
    let directory = TempDir::new().unwrap();
    assert_success(
        &Command::new("tar").arg("-xzf").arg(archive_path).current_dir(&directory).output().unwrap(),
    );
    let credentials = ClusterAuthority::generate().unwrap().issue_node_credentials(NodeId(0)).unwrap();
    let config_path = directory.path().join("node.toml");
    let mut config: toml::Table = fs::read_to_string(&config_path).unwrap().parse().unwrap();
    config["client_listen_address"] = format!("127.0.0.1:{base_port}").into();
    config["peer_listen_address"] = format!("127.0.0.1:{}", base_port + 1000).into();
    for (name, text) in [
        ("node.toml", config.to_string()),
        ("authority.crt", credentials.authority_pem),
        ("node.crt", credentials.certificate_pem),
        ("node.key", credentials.key_pem),
    ] {
        fs::write(directory.path().join(name), text).unwrap();
    }
    directory
}

/// Starts the node in `directory`, and kills it once its log has `message`.
fn kill_after_message(directory: &Path, message: &str) {
    let mut command = Command::new(PROGRAM);
    command.args(["node", "--config"]).arg(directory.join("node.toml")).env("KUROSHIO_LOG", "info");
    let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(node.stderr.take().unwrap()).lines().map(Result::unwrap);
    let line = lines.find(|line| line.contains(message) || line.contains("serving clients"));
    node.kill().and_then(|()| node.wait()).unwrap();
    assert!(line.is_some_and(|line| line.contains(message)), "the log lacks {message:?}");
}

/// Returns the process of the node in `directory` and its URL, once it is ready.
async fn start_fixture(
    archive_path: &Path,
    directory: &TempDir,
    base_port: u16,
) -> (tokio::process::Child, String) {
    let mut command = tokio::process::Command::new(PROGRAM);
    command.args(["node", "--config"]).arg(directory.path().join("node.toml"));
    command.env("KUROSHIO_LOG", "warn").kill_on_drop(true);
    let (mut node, url) = (command.spawn().unwrap(), format!("http://127.0.0.1:{base_port}"));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    wait_until("the node is ready", async || {
        assert_eq!(node.try_wait().unwrap(), None, "the node cannot open {}", archive_path.display());
        http.get(format!("{url}/readyz")).send().await.ok()?.error_for_status().ok()
    })
    .await;
    (node, url)
}

/// Passes the node's directory to `prepare_directory`, before the start that serves the requests.
async fn verify_fixture(archive_path: &Path, prepare_directory: impl FnOnce(&Path)) {
    let (base_port, _reservation) = reserve_base_port();
    let directory = extract_fixture(archive_path, base_port);
    prepare_directory(directory.path());
    let (mut node, url) = start_fixture(archive_path, &directory, base_port).await;

    // The writes are retries, and the read that follows them shows that none took effect again.
    let mut exchanges = replay_exchanges(directory.path(), &url).await;
    let last_sequence =
        exchanges.iter().filter_map(|exchange| exchange.reply["sequence"].as_u64()).max().unwrap();
    exchanges[0].body["request_id"] = "after the upgrade".into();
    assert_eq!(exchanges[0].send_request(&url).await["sequence"], last_sequence + 1);
    node.kill().await.unwrap();
}

#[tokio::test]
async fn every_fixture_opens_with_its_data() {
    let entries = fs::read_dir(resolve_repository_path(FIXTURE_DIRECTORY)).unwrap().flatten();
    let fixtures: Vec<_> =
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("node-")).collect();
    assert!(!fixtures.is_empty());
    for fixture in fixtures {
        verify_fixture(&fixture.path(), |_| {}).await;
    }
}

#[tokio::test]
async fn list_of_admin_tokens_follows_a_rotation_by_an_earlier_command_line() {
    let archive_path = resolve_repository_path(FIXTURE_DIRECTORY).join("node-08ba9a9b.tar.gz");
    let (base_port, _reservation) = reserve_base_port();
    let directory = extract_fixture(&archive_path, base_port);
    let (node, url) = start_fixture(&archive_path, &directory, base_port).await;
    let exchanges: Vec<Exchange> = read_json_file(&directory.path().join("exchanges.json")).unwrap();
    let admin_token = &exchanges.iter().find(|exchange| exchange.path == "/v1/tokens").unwrap().token;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let post_confirmation = async |token: &str| {
        http.post(format!("{url}/v1/cluster/confirm")).bearer_auth(token).send().await.unwrap().status()
            == 200
    };
    wait_until("the confirmation succeeds", async || post_confirmation(admin_token).await).await;

    let spec_path = directory.path().join("spec.json");
    let mut spec: Json = read_json_file(&spec_path).unwrap();
    assert!(spec.get("retired_admin_token_hashes").is_none());
    spec["standby_admin_token_hash"] = json!(kuroshio_catalog::TokenHash::from_token("next"));
    write_json_file(&spec_path, &spec).unwrap();
    kill_process(Pid::from_raw(node.id().unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    wait_until("the next token is valid", async || post_confirmation("next").await).await;
}

#[tokio::test]
async fn kills_during_the_migration_of_the_history_lose_nothing() {
    let archive_path = resolve_repository_path(FIXTURE_DIRECTORY).join("node-0.1.0.tar.gz");
    for message in ["table=History", "table=Requests"] {
        let kill_twice = |directory: &Path| {
            [message, "serving clients"].iter().for_each(|message| kill_after_message(directory, message))
        };
        verify_fixture(&archive_path, kill_twice).await;
    }
}

/// Lists the fixtures of the releases that wrote neither owner files nor the synced length of the manifest.
fn list_early_fixtures() -> [PathBuf; 2] {
    ["node-0.1.0.tar.gz", "node-46e4bfa.tar.gz"]
        .map(|name| resolve_repository_path(FIXTURE_DIRECTORY).join(name))
}

fn list_table_names(store_directory: &Path) -> BTreeSet<OsString> {
    let names = fs::read_dir(store_directory).unwrap().map(|entry| entry.unwrap().file_name());
    names.filter(|name| name.to_string_lossy().ends_with(".sst")).collect()
}

#[test]
fn truncated_manifest_of_an_earlier_version_is_corruption_and_keeps_the_table_files() {
    for archive_path in list_early_fixtures() {
        let (base_port, _reservation) = reserve_base_port();
        let directory = extract_fixture(&archive_path, base_port);
        let data_directory = directory.path().join("data");
        let manifest_path = data_directory.join("store").join(FIXTURE_MANIFEST_NAME);
        let manifest = fs::read(&manifest_path).unwrap();
        fs::write(manifest_path, &manifest[..manifest.len() - 1]).unwrap();
        let table_names = list_table_names(&data_directory.join("store"));

        kill_after_message(directory.path(), "the state store has lost a flush");
        let mut entries = fs::read_dir(data_directory).unwrap().map(Result::unwrap);
        let quarantine = entries.find(|entry| entry.file_name().to_string_lossy().starts_with("corrupt-"));
        assert_eq!(list_table_names(&quarantine.unwrap().path().join("store")), table_names);
    }
}

#[tokio::test]
async fn earlier_version_opens_after_a_power_loss_during_a_flush() {
    let add_unfinished_flush = |directory: &Path| {
        let store_directory = directory.join("data/store");
        fs::copy(store_directory.join("000010.sst"), store_directory.join("000030.sst")).unwrap();
        let manifest_path = store_directory.join(FIXTURE_MANIFEST_NAME);
        let short_record = [9, 9, 9, 9, 0, 4, 1, 7, 7];
        fs::write(&manifest_path, [&fs::read(&manifest_path).unwrap()[..], &short_record].concat()).unwrap();
    };
    for archive_path in list_early_fixtures() {
        verify_fixture(&archive_path, add_unfinished_flush).await;
    }
}

#[tokio::test]
async fn replica_of_the_catalog_identifies_an_earlier_version_without_its_copy() {
    for archive_path in list_early_fixtures() {
        verify_fixture(&archive_path, |directory| fs::remove_file(directory.join("data/catalog")).unwrap())
            .await;
    }
}

fn raise_json_version(content: &[u8]) -> Json {
    let mut json: Json = serde_json::from_slice(content).unwrap();
    json["format_version"] = 99.into();
    json
}

fn raise_identity_version(content: &[u8]) -> Vec<u8> {
    let mut identity = raise_json_version(content);
    let owner = ["cluster_id", "node_name"].map(|field| identity["owner"][field].as_str().unwrap());
    let checksum = xxh3_64(&codec::encode(&(99_u32, owner, DiskId(identity["disk"].as_u64().unwrap()))));
    identity["checksum"] = (checksum as u32).into();
    identity.to_string().into()
}

fn raise_manifest_version(content: &[u8]) -> Vec<u8> {
    let body = [&99_u64.to_le_bytes(), &content[8..content.len() - 8]].concat();
    [&body[..], &xxh3_64(&body).to_le_bytes()].concat()
}

#[tokio::test]
async fn unknown_format_version_stops_the_start_and_loses_nothing() {
    let mut deployment = Deployment::found_cluster(&["east"], "");
    deployment.start_cluster().await;
    deployment.create_database("game").await;
    deployment.stop_node(0).await;
    let raise_spec_version: fn(&[u8]) -> Vec<u8> = |content| raise_json_version(content).to_string().into();
    for (name, raise_version, expected_text) in [
        ("spec.json", raise_spec_version, "spec.json has format_version 99, expected 1"),
        ("data/identity.json", raise_identity_version, "data has format_version 99, expected 1"),
        (
            "data/identity.json",
            |_| br#"{"format_version": 2}"#.into(),
            "data has format_version 2, expected 1",
        ),
        ("data/log/manifest", raise_manifest_version, "the log has format version 99, expected 1"),
    ] {
        let path = deployment.get_machine_directory(0).join(name);
        let content = fs::read(&path).unwrap();
        fs::write(&path, raise_version(&content)).unwrap();
        assert_failure(&deployment.build_node_command(0).output().unwrap(), expected_text);
        fs::write(&path, content).unwrap();
    }
    deployment.start_cluster().await;
    deployment.connect_client("east").await.describe_database("game").await.unwrap();
}
