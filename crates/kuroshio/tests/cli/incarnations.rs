//! Requests that reach the cluster only after their database was deleted and created again.

use std::time::Duration;

use kuroshio_client::{BundleBuilder, CommitOutcome, DatabaseDefinition, RequestId, UnknownReason, key};
use kuroshio_testing::wait_until;
use serde_json::json;

use crate::common::{TestCluster, expect_commit};
use crate::program::{REGION, parse_lines, run_command, start_cluster};

async fn recreate_game(cluster: &TestCluster) {
    let client = cluster.connect_client(REGION).await;
    client.delete_database("game").await.unwrap();
    client.create_database(DatabaseDefinition::new("game", REGION)).await.unwrap();
}

#[tokio::test]
async fn change_reaches_a_successor_only_if_it_names_that_incarnation() {
    let cluster = start_cluster().await;
    cluster.create_database("game", REGION).await;
    let send_request = async |node_name: &str, method, suffix: &str, body: &Option<_>| {
        let path = format!("/v1/databases/game{suffix}");
        wait_until("the answer is final", async || {
            Some(cluster.send_request(node_name, method, &path, body.clone()).await)
                .filter(|reply| reply.0 != 503)
        })
        .await
    };
    let changes = [
        (
            "POST",
            "/commit",
            json!({"request_id": "reward/1", "mutations": [{"op": "add", "key": ["gold"], "amount": 1}]}),
        ),
        ("POST", "/cancel", json!({"request_id": "reward/2"})),
        ("PUT", "", json!({"home_region": REGION, "max_size_bytes": 1000})),
        ("POST", "/move", json!({"home_region": REGION})),
    ]
    .map(|(method, suffix, body)| (method, suffix, Some(body)));
    let first_name = &cluster.file.nodes[0].name;
    let apply_changes = async |query: &str| {
        for (method, suffix, body) in &changes {
            let (status, reply) = send_request(first_name, method, &format!("{suffix}{query}"), body).await;
            assert!(status < 300, "{suffix}{query} got {reply}");
        }
    };
    let describe_game = async || {
        let (_, description) = send_request(first_name, "GET", "", &None).await;
        let (_, read) = send_request(first_name, "POST", "/read", &Some(json!({}))).await;
        [&description["incarnation"], &description["revision"], &read["sequence"]]
            .map(|field| field.as_u64().unwrap())
    };
    apply_changes("").await;
    recreate_game(&cluster).await;

    let expected_state = describe_game().await;
    assert_eq!(expected_state[0], 1);
    for node in &cluster.file.nodes {
        for (method, suffix, body) in &changes {
            for (query, reason) in
                [("", "incarnation_required"), ("?incarnation=0", "conflict"), ("?incarnation=2", "conflict")]
            {
                let (status, reply) =
                    send_request(&node.name, method, &format!("{suffix}{query}"), body).await;
                let actual = json!([status, reply["status"], reply["reason"], reply["incarnation"]]);
                assert_eq!(actual, json!([409, "unknown", reason, 1]), "{suffix}{query}");
            }
        }
    }
    assert_eq!(describe_game().await, expected_state);
    apply_changes("?incarnation=1").await;
}

#[tokio::test]
async fn sdk_keeps_the_binding_of_an_unresolved_id() {
    let cluster = start_cluster().await;
    let database = cluster.create_database("game", REGION).await;
    let request_id: RequestId = "reward/1".parse().unwrap();
    let build_reward = || BundleBuilder::new().add_to_counter(key!["gold"], 1);
    wait_until("a call commits, and is dropped before it returns", async || {
        database.get_incarnation().await.unwrap();
        let mut call = Box::pin(database.commit_with_id(request_id.clone(), build_reward()));
        assert!(futures::poll!(&mut call).is_pending());
        tokio::time::sleep(Duration::from_millis(50)).await;
        database.get_entry(key!["gold"]).await.unwrap()
    })
    .await;
    recreate_game(&cluster).await;

    expect_commit(database.commit_with_id("other".parse().unwrap(), BundleBuilder::new()).await);
    for outcome in [
        database.commit_with_id(request_id.clone(), build_reward()).await,
        database.cancel(request_id.clone()).await,
        database.lookup(request_id.clone()).await,
    ] {
        assert!(
            matches!(&outcome, CommitOutcome::Unknown { cause, .. } if cause.reason == UnknownReason::Conflict),
            "outcome is {outcome:?}"
        );
    }
    assert_eq!(database.get_entry(key!["gold"]).await, Ok(None));
    expect_commit(database.bind_incarnation(1).commit_with_id(request_id, build_reward()).await);
}

#[tokio::test]
async fn command_prints_the_incarnation_with_which_a_repetition_is_safe() {
    let cluster = start_cluster().await;
    cluster.create_database("game", REGION).await;
    let command_line = "commit game {} --request-id reward/1 --json";
    for incarnation in 0..2 {
        let output = run_command(&cluster, command_line).await;
        assert_eq!(parse_lines(&output, 0)[0]["status"], "committed");
        assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("incarnation: {incarnation}\n")));
        recreate_game(&cluster).await;
        let output = run_command(&cluster, &format!("{command_line} --incarnation {incarnation}")).await;
        assert_eq!(parse_lines(&output, 4)[0]["reason"], "conflict");
    }
}
