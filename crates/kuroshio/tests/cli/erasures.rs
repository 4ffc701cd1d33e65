//! An erasure outlasts a failover, a move and restores.

use kuroshio_client::*;
use serde_json::{Value as Json, json};

use crate::common::{TestCluster, expect_commit, wait_until};
use crate::program::*;

async fn post_request(cluster: &TestCluster, path: &str, body: &Json) -> Json {
    let path = format!("/v1/databases/{path}");
    wait_until("the request has an outcome", async || {
        let (status, reply) = cluster.send_request("us-west-1", "POST", &path, Some(body.clone())).await;
        (status == 200).then_some(reply)
    })
    .await
}

fn build_failing_bundle(request_id: &str) -> Json {
    let checks = [42, 43].map(|player| json!({"key": ["player", player, "profile"], "versionstamp": null}));
    json!({"request_id": request_id, "checks": checks})
}

#[tokio::test]
async fn erased_values_stay_absent_through_a_failover_a_move_and_restores() {
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20"]).await;
    let (game, client) =
        (cluster.create_database("game", REGION).await, cluster.connect_client(REGION).await);
    for player in [42, 43] {
        expect_commit(
            game.commit(BundleBuilder::new().set_value(key!["player", player, "profile"], "private")).await,
        );
    }
    let additions =
        [42, 43].map(|player| json!({"op": "add", "key": ["player", player, "gold"], "amount": 7}));
    let bundles = [
        build_failing_bundle("order"),
        json!({"request_id": "grant", "mutations": additions}),
        build_failing_bundle("later-order"),
        build_failing_bundle(&generate_request_id().to_string()),
    ];
    let mut expected = [const { Json::Null }; 4];
    for index in [0, 1, 3] {
        expected[index] = post_request(&cluster, "game/commit", &bundles[index]).await;
        expected[index]["erased"] = json!(true);
        match index {
            1 => expected[index]["results"][0] = json!({"erased": true}),
            _ => expected[index]["failed_checks"][0] = json!({"index": 0, "entry": null, "erased": true}),
        }
    }
    let [early_location, late_location] = ["early", "late"].map(|name| build_path(&cluster, name));
    run_json_command(&cluster, &format!("backup game --to {early_location}")).await;

    let empty_erasure = json!({"request_id": "empty", "range": {"start": ["player"], "end": ["player"]}});
    let (status, reply) =
        cluster.send_request("us-west-1", "POST", "/v1/databases/game/erase", Some(empty_erasure)).await;
    assert!(status == 400 && reply["message"].as_str().unwrap().contains("range is empty"), "{reply}");
    let erasure = json!({"request_id": "forget", "range": {"prefix": ["player", 42]}});
    let outcome = post_request(&cluster, "game/erase", &erasure).await;
    expected[2] = post_request(&cluster, "game/commit", &bundles[2]).await;
    assert_eq!(expected[2]["failed_checks"][0]["entry"]["value"], json!({"string": "private"}));
    let retry = run_json_command(&cluster, r#"erase game ["player",42] --request-id forget"#).await;
    assert_eq!((&retry["status"], &retry["sequence"]), (&json!("committed"), &outcome["sequence"]));

    for location in [&late_location, &early_location] {
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
    }
    cluster.kill_node(&cluster.find_leader("game").await).await;
    run_json_command(&cluster, "db move game --home-region us-west").await;
    for (name, location) in [("early", early_location), ("late", late_location)] {
        run_json_command(&cluster, &format!("restore {name} --from {location}")).await;
    }
    // A restore expires the UUIDv7.
    for (name, bundle_count) in [("game", 4), ("early", 3), ("late", 3)] {
        wait_until("the sweep ends", async || {
            client.describe_database(name).await.unwrap().erasure_count.filter(|count| *count == 0)
        })
        .await;
        let path = format!("{name}/commit");
        for (bundle, expected) in bundles.iter().zip(&expected).take(bundle_count) {
            assert_eq!(&post_request(&cluster, &path, bundle).await, expected, "{name}");
        }
        expect_commit(
            client.get_database(name).erase_range(KeyRange::from_prefix(&key!["player", 43])).await,
        );
        assert_eq!(
            post_request(&cluster, &path, &bundles[1]).await["results"][1],
            json!({"erased": true}),
            "{name}"
        );
    }
}
