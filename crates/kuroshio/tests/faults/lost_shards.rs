//! Shards that have lost all their voters, or all but one.

use kuroshio_verify::reset_directory;
use serde_json::json;

use crate::common::{TestCluster, assert_failure, run_program, wait_until};
use crate::second_failure::wait_for_removal;

#[tokio::test(flavor = "multi_thread")]
async fn operator_continues_shards_that_have_lost_every_disk() {
    let mut cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20"]).await;
    let names = cluster.list_node_names();
    cluster.create_database("game", "us-west").await;
    futures::future::join_all(names[3..].iter().map(|name| cluster.kill_node(name))).await;
    for name in &names[3..] {
        reset_directory(cluster.get_data_directory(name)).unwrap();
        cluster.restart_node(name);
    }
    for name in &names[3..] {
        wait_until(&format!("{name} has opened its replicas"), async || {
            cluster.read_status(name).await.replicas.iter().any(|replica| replica.shard == "1.1")
        })
        .await;
    }
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output = run_program(&["force-recovery", &cluster_flag, "--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("have no running voter"), "{output:?}");
    cluster.wait_until_ready().await;
    let directory_flag = format!("--directory={}", cluster.directory.path().display());
    for arguments in
        [&["cluster", &directory_flag, "confirm"][..], &["db", "delete", "game", "--yes", &cluster_flag]]
    {
        let output = run_program(arguments);
        assert!(output.status.success(), "{output:?}");
    }
    cluster.create_database("game", "us-west").await;
}

/// A limit: see `journal/bugs/fixed/shard-without-replica-cannot-be-given-up.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the catalog does not continue")]
async fn operator_continues_a_catalog_that_has_lost_every_disk() {
    let mut cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20"]).await;
    cluster.create_database("game", "us-west").await;
    let mut lost_names = cluster.list_node_names();
    let last_name = lost_names.pop().unwrap();
    futures::future::join_all(lost_names.iter().map(|name| cluster.kill_node(name))).await;
    // The last node keeps its copy of the catalog, unless a repair has given it a replica.
    if cluster.read_status(&last_name).await.replicas.iter().any(|replica| replica.shard == "0.0") {
        cluster.kill_node(&last_name).await;
        lost_names.push(last_name);
    }
    for name in &lost_names {
        reset_directory(cluster.get_data_directory(name)).unwrap();
        cluster.restart_node(name);
    }
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    wait_until("the first node is ready after the override", async || {
        let output = run_program(&["force-recovery", &cluster_flag, "--accept-data-loss"]);
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(
            !errors.contains("the catalog needs a running voter"),
            "the catalog does not continue: {errors}"
        );
        cluster.is_node_ready(&lost_names[0]).await
    })
    .await;
    cluster.create_database("later", "us-west").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sole_voter_enforces_a_revocation_and_confirms_no_change() {
    let mut cluster = TestCluster::start(&["--regions=1"]).await;
    let [survivor, absent, removed]: [_; 3] = cluster.list_node_names().try_into().unwrap();
    cluster.create_database("game", "us-east").await;
    let definition = json!({"databases": ["game"], "access": "read"});
    let (_, token) = cluster.send_request(&survivor, "POST", "/v1/tokens", Some(definition.clone())).await;
    let token_path = format!("/v1/tokens/{}", token["id"].as_str().unwrap());
    cluster.kill_node(&removed).await;
    wait_for_removal(&cluster, &removed).await;
    cluster.kill_node(&absent).await;
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output =
        run_program(&["force-recovery", &cluster_flag, "--absent", &absent, "--confirm-current-disks"]);
    assert!(output.status.success(), "{output:?}");

    let (revocation, token_creation, creation, deletion) = tokio::join!(
        cluster.send_request(&survivor, "DELETE", &token_path, None),
        cluster.send_request(&survivor, "POST", "/v1/tokens", Some(definition)),
        cluster.send_request(
            &survivor,
            "PUT",
            "/v1/databases/later",
            Some(json!({"home_region": "us-east"}))
        ),
        cluster.send_request(&survivor, "DELETE", "/v1/databases/game?revision=1", None),
    );
    assert_eq!([revocation.0, token_creation.0, creation.0, deletion.0], [202, 503, 503, 503]);
    let request = cluster.http.get(format!("{}/v1/databases/game", cluster.get_node(&survivor).url));
    assert_eq!(request.bearer_auth(token["token"].as_str().unwrap()).send().await.unwrap().status(), 401);
    assert_failure(&run_program(&["token", "confirm", &cluster_flag]), &absent);

    cluster.restart_node(&removed);
    wait_until("the removed node is a voter again", async || cluster.is_node_ready(&removed).await).await;
    assert_eq!(cluster.send_request(&survivor, "DELETE", &token_path, None).await.0, 200);
}
