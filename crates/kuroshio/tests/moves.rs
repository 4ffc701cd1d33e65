//! Online moves on real processes.

mod common;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use common::{TestCluster, expect_commit, wait_until};
use futures::future::{join, join_all};
use futures::{StreamExt, TryStreamExt};
use kuroshio_client::{
    Bundle, BundleBuilder, Commit, Database, MutationResult, RequestId, Survive, Value, generate_request_id,
    key,
};
use rustix::process::Signal;
use serde_json::{Value as Json, json};

fn build_increment() -> Bundle {
    BundleBuilder::new().add_to_counter(key!["count"], 1).into()
}

async fn commit_bundle(database: &Database, request_id: RequestId, bundle: Bundle) -> Commit {
    expect_commit(database.commit_with_id(request_id, bundle).await)
}

async fn wait_for_home(cluster: &TestCluster, node: &str, name: &str, home_region: &str) -> Json {
    wait_until("the database has its new home", async || {
        let description = cluster.send_request(node, "GET", &format!("/v1/databases/{name}"), None).await.1;
        (description["home_region"] == home_region).then_some(description)
    })
    .await
}

#[tokio::test]
async fn repeated_moves_with_killed_leaders_lose_and_double_nothing() {
    let flags = ["--regions=3", "--rtt-ms=40", "--loss-percent=1", "--fsync-delay-ms=2"];
    let mut cluster = TestCluster::start(&flags).await;
    let database = cluster.create_database("game", "us-east").await;
    for index in 0..200 {
        let value = Value::Bytes(vec![index as u8; 30_000].into());
        let bundle = BundleBuilder::new().set_value(key!["save", index], value).into();
        commit_bundle(&database, generate_request_id(), bundle).await;
    }
    let (admin, is_stopped) = (cluster.connect_client("brazil").await, AtomicBool::new(false));
    let databases = [database.clone(), admin.get_database("game")];
    let run_writer = async |database: &Database| {
        let mut commits = Vec::new();
        while !is_stopped.load(Ordering::Relaxed) {
            let request_id = generate_request_id();
            commits.push((request_id.clone(), commit_bundle(database, request_id, build_increment()).await));
        }
        commits
    };
    let moves = [
        ("us-west", Survive::Zone, None),
        ("us-east", Survive::Zone, Some("source")),
        ("brazil", Survive::Zone, Some("brazil-1")),
        ("brazil", Survive::Region, Some("source")),
        ("us-east", Survive::Zone, None),
    ];
    let run_moves = async {
        for (home_region, survive, failed_node) in moves {
            let source_leader = cluster.find_leader("game").await;
            let failed_node = failed_node
                .map(|failed_node| if failed_node == "source" { &source_leader } else { failed_node });
            admin.move_database("game", home_region, Some(survive)).await.unwrap();
            if let Some(failed_node) = failed_node {
                cluster.kill_node(failed_node).await;
            }
            let record = admin.wait_for_move("game").await.unwrap().record;
            assert_eq!((record.home_region.as_str(), record.survive), (home_region, survive));
            failed_node.inspect(|failed_node| cluster.restart_node(failed_node));
            cluster.wait_until_ready().await;
        }
        is_stopped.store(true, Ordering::Relaxed);
    };
    let (commits, ()) = join(join_all(databases.iter().cycle().take(16).map(run_writer)), run_moves).await;

    // The increments returned 1, 2, 3, ... in sequence order, and only the seals took other numbers.
    let mut commits = commits.concat();
    commits.sort_by_key(|(_, commit)| commit.versionstamp);
    for (count, (_, commit)) in (1..).zip(&commits) {
        assert_eq!(commit.results, [MutationResult::Value(Value::Int(count))]);
    }
    let last_sequence = 200 + commits.len() + moves.len();
    let description = admin.describe_database("game").await.unwrap();
    assert_eq!(description.sequence, Some(last_sequence as u64));
    for (request_id, commit) in commits.iter().step_by(commits.len().div_ceil(300)) {
        assert_eq!(commit_bundle(&database, request_id.clone(), build_increment()).await, *commit);
    }
    let events: Vec<_> =
        database.watch_changes(Some(0), None).take(last_sequence).try_collect().await.unwrap();
    assert!(events.iter().map(|event| event.versionstamp.sequence).eq(1..=last_sequence as u64));
    let versionstamps: BTreeSet<_> = events.iter().map(|event| event.versionstamp).collect();
    assert!(commits.iter().all(|(_, commit)| versionstamps.contains(&commit.versionstamp)));
    for index in 0..200 {
        let entry = database.get_entry(key!["save", index]).await.unwrap().unwrap();
        assert_eq!(entry.value, Value::Bytes(vec![index as u8; 30_000].into()));
    }
}

#[tokio::test]
async fn move_keeps_records_and_deadlines_and_recreation_keeps_only_numbers() {
    let cluster = TestCluster::start(&["--regions=2", "--nodes-per-region=1", "--rtt-ms=20"]).await;
    let send = async |method, path: &str, body: Json| {
        let body = Some(body).filter(|body| !body.is_null());
        cluster.send_request("us-west-1", method, &format!("/v1/databases/{path}"), body).await
    };
    assert_eq!(send("PUT", "game", json!({"home_region": "us-east", "max_size_bytes": 5000})).await.0, 201);
    let mutation = json!({"op": "set", "key": ["lock"], "value": {"int": 1}, "ttl_ms": 3_600_000});
    let bundle = json!({"request_id": "quest-1", "mutations": [mutation]});
    let outcome = send("POST", "game/commit", bundle.clone()).await;
    let entries = send("POST", "game/read", json!({"keys": [["lock"]]})).await.1["entries"].clone();
    let before = send("GET", "game", Json::Null).await.1;

    for (path, body, status_code) in [
        ("game/move", json!({"home_region": "mars"}), 400),
        ("game/move", json!({"home_region": "us-west", "survive": "region"}), 400),
        ("game/move", json!({"home_region": "us-west", "max_size_bytes": 1}), 400),
        ("other/move", json!({"home_region": "us-west"}), 404),
        ("game/move", json!({"home_region": "us-east"}), 202),
        ("game/move", json!({"home_region": "us-west"}), 202),
        ("game/move", json!({"home_region": "us-west"}), 202),
    ] {
        assert_eq!(send("POST", path, body.clone()).await.0, status_code, "{path} {body}");
    }
    let after = wait_for_home(&cluster, "us-east-1", "game", "us-west").await;
    let is_counted = async || cluster.read_metric("us-east-1", "kuroshio_moves_completed_total").await == 1.0;
    wait_until("the move is counted", is_counted).await;
    assert_eq!((&after["leader"], &after["sequence"]), (&json!("us-west-1"), &json!(2)));
    assert_eq!((&before["move_count"], &after["move_count"]), (&json!(0), &json!(1)));
    for field in ["size_bytes", "max_size_bytes", "moving_to"] {
        assert_eq!(after[field], before[field], "{field}");
    }
    assert_eq!(send("POST", "game/commit", bundle.clone()).await, outcome);
    assert_eq!(send("POST", "game/read", json!({"keys": [["lock"]]})).await.1["entries"], entries);

    assert_eq!(send("DELETE", "game?revision=1", Json::Null).await.0, 200);
    assert_eq!(send("POST", "game/move", json!({"home_region": "us-east"})).await.0, 404);
    assert_eq!(send("PUT", "game", json!({"home_region": "us-east"})).await.0, 201);
    assert_eq!(send("GET", "game", Json::Null).await.1["leader"], "us-east-1");
    assert_eq!(send("POST", "game/read", json!({"keys": [["lock"]]})).await.1["entries"], json!([null]));
    // The id is new to this database.
    assert_eq!(send("POST", "game/commit?incarnation=1", bundle).await.1["sequence"], 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn long_poll_that_began_during_a_move_does_not_depend_on_the_former_home() {
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=300", "--set=memory_mib = 512"]).await;
    cluster.create_database("game", "us-west").await;
    let client = cluster.connect_client("us-east").await;
    let poll_changes = async |after: u64| {
        let path = format!("/v1/databases/game/changes?after={after}&wait_ms=10000");
        cluster.send_request("us-east-1", "GET", &path, None).await
    };
    let poll_past_seal = async {
        while poll_changes(0).await.1["next_after"] != 1 {}
        poll_changes(1).await
    };
    let move_and_kill = async {
        client.move_database("game", "us-east", None).await.unwrap();
        client.wait_for_move("game").await.unwrap();
        for index in 1..=3 {
            cluster.kill_node(&format!("us-west-{index}")).await;
        }
    };
    let (reply, ()) = tokio::join!(tokio::time::timeout(common::WAIT_TIMEOUT, poll_past_seal), move_and_kill);
    let (status, page) = reply.unwrap();
    assert_eq!((status, &page["events"], &page["next_after"]), (200, &json!([]), &json!(1)), "{page}");
}

#[tokio::test]
async fn waiting_polls_deliver_the_next_event_although_the_former_home_has_stopped() {
    let flags = ["--regions=3", "--nodes-per-region=1", "--rtt-ms=150", "--set=memory_mib = 512"];
    let cluster = TestCluster::start(&flags).await;
    let [target, other, source] = [0, 1, 2].map(|index| &cluster.file.nodes[index]);
    cluster.create_database("game", &source.region).await;
    let client = cluster.connect_client(&target.region).await;
    let wait_for_commit = async |gateway: &str, wait_ms: u32| {
        let mut after = 0;
        loop {
            let path = format!("/v1/databases/game/changes?after={after}&wait_ms={wait_ms}");
            let (status, page) = cluster.send_request(gateway, "GET", &path, None).await;
            assert_eq!(status, 200, "wait_ms {wait_ms}: {page}");
            if page["events"].to_string().contains("\"count\"") {
                return Instant::now();
            }
            after = page["next_after"].as_u64().unwrap();
        }
    };
    let polls = [target, other].map(|node| [900, 60_000].map(|wait_ms| wait_for_commit(&node.name, wait_ms)));
    let move_and_commit = async {
        client.move_database("game", &target.region, None).await.unwrap();
        client.wait_for_move("game").await.unwrap();
        cluster.signal_node(&source.name, Signal::STOP);
        commit_bundle(&client.get_database("game"), generate_request_id(), build_increment()).await;
        Instant::now()
    };
    let (arrival_times, commit_time) = join(join_all(polls.into_iter().flatten()), move_and_commit).await;
    cluster.signal_node(&source.name, Signal::CONT);
    let delay = arrival_times.into_iter().max().unwrap().saturating_duration_since(commit_time);
    assert!(delay < Duration::from_secs(30), "delay is {delay:?}, expected far less than wait_ms");
}

#[tokio::test(flavor = "multi_thread")]
async fn move_keeps_the_progress_of_a_filtered_poll() {
    let cluster = TestCluster::start(&["--regions=2", "--nodes-per-region=1", "--rtt-ms=20"]).await;
    let send = async |method, path: &str, body| {
        cluster.send_request("us-east-1", method, &format!("/v1/databases/game{path}"), body).await
    };
    let settings = json!({"home_region": "us-east", "feed_retention_ms": 10_000});
    assert_eq!(send("PUT", "", Some(settings)).await.0, 201);
    let client = cluster.connect_client("us-east").await;
    let database = client.get_database("game");
    let poll_changes = async {
        let mut after = json!(0);
        loop {
            let path = format!("/changes?after={after}&wait_ms=60000&omit_empty=true&keys=[[1]]");
            let (status, page) = send("GET", &path, None).await;
            assert_eq!(status, 200, "{page}");
            if page["events"] != json!([]) {
                break;
            }
            after = page["next_after"].clone();
        }
    };
    let move_and_commit = async {
        let is_trimmed = async || {
            commit_bundle(&database, generate_request_id(), build_increment()).await;
            send("GET", "/changes?after=0&limit=1", None).await.0 == 410
        };
        wait_until("the shard has trimmed the poll's start", is_trimmed).await;
        client.move_database("game", "us-west", None).await.unwrap();
        client.wait_for_move("game").await.unwrap();
        expect_commit(database.commit(BundleBuilder::new().add_to_counter(key![1.0], 1)).await);
    };
    join(poll_changes, move_and_commit).await;
}
