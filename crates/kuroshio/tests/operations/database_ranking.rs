//! The ranking of the databases, through the API and `kuroshio status`.

use kuroshio_client::{BundleBuilder, DatabaseDefinition, KeyRange, RangeRead, ReadRequest, key};
use serde_json::{Value as Json, json};
use tokio::task::JoinSet;

use crate::common::{TestCluster, expect_commit, run_program, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ranking_names_the_scanning_the_rejected_and_the_refused_tenant() {
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=40"]).await;
    let (client, remote_client) =
        (cluster.connect_client("us-east").await, cluster.connect_client("us-west").await);
    let names = (0..200)
        .map(|index| format!("counter-{index}"))
        .chain(["scanner", "rejected", "limited"].map(String::from));
    let mut definitions = Vec::from_iter(names.map(|name| DatabaseDefinition::new(name, "us-east")));
    definitions.last_mut().unwrap().settings.max_commits_per_s = Some(1);
    client.create_databases(definitions).await.unwrap();
    let scanner = client.get_database("scanner");
    for start in (0..10_000).step_by(1000) {
        let add_key = |bundle: BundleBuilder, index| bundle.set_value(key!["row", index], 5);
        expect_commit(scanner.commit((start..start + 1000).fold(BundleBuilder::new(), add_key)).await);
    }

    let mut tasks = JoinSet::new();
    tasks.spawn(async move {
        let scan = RangeRead {
            range: KeyRange::from_prefix(&key!["row"]),
            limit: 10_000,
            reverse: false,
            count_only: true,
        };
        loop {
            drop(scanner.read(ReadRequest { ranges: vec![scan.clone()], ..ReadRequest::default() }).await);
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    });
    // Each of these has more requests than the scanner, and some share its shard.
    for name in
        (10..20).map(|index| format!("counter-{index}")).chain(["rejected", "limited"].map(String::from))
    {
        let database = remote_client.get_database(name.as_str());
        tasks.spawn(async move {
            loop {
                let bundle =
                    BundleBuilder::new().check_at_least(key!["total"], i64::from(name == "rejected"));
                drop(database.commit(bundle.add_to_counter(key!["total"], 1)).await);
            }
        });
    }

    let fetch_ranking = async |query: &str| {
        cluster.send_request("us-west-2", "GET", &format!("/v1/cluster/databases/status?{query}"), None).await
    };
    let wait_for_first = async |query: &str, name: &str, field: &str| {
        wait_until(&format!("{name} is the first of ?{query}"), async || {
            let first = fetch_ranking(query).await.1["databases"][0].take();
            (first["name"] == name && first[field].as_f64() > Some(0.0)).then_some(first)
        })
        .await
    };
    let scanner = wait_for_first("", "scanner", "reads_per_s").await;
    assert!(
        scanner["used_cores"].as_f64() > Some(0.0) && scanner["size_bytes"].as_u64() > Some(300_000),
        "{scanner}"
    );
    assert!(scanner["leader"].is_string() && scanner["read_latency"]["p99_ms"].is_number(), "{scanner}");
    let rejected = wait_for_first("sort=rejections", "rejected", "rejections_per_s").await;
    assert!(
        rejected["commits_per_s"] == 0.0 && rejected["commit_latency"]["p50_ms"].as_f64() > Some(39.0),
        "{rejected}"
    );
    wait_for_first("sort=refusals&limit=1", "limited", "refusals_per_s").await;
    for (query, expected) in [("limit=101", "1..=100"), ("sort=name", "`cpu`")] {
        let (status, reply) = fetch_ranking(query).await;
        assert!(status == 400 && reply["message"].as_str().unwrap().contains(expected), "{reply}");
    }

    // The idle database of exactly this name precedes the busy ones.
    cluster.kill_node("us-west-3").await;
    let cluster_path = cluster.get_cluster_path();
    let arguments =
        ["status", "--cluster", cluster_path.to_str().unwrap(), "--search=counter-1", "--limit=3"];
    let text = String::from_utf8(run_program(&arguments).stdout).unwrap();
    assert!(text.contains("READ REPLICAS\ncounter-1 ") && text.contains("(3 of 111 databases)"), "{text}");
    let output: Json =
        serde_json::from_slice(&run_program(&[&arguments[..], &["--json"]].concat()).stdout).unwrap();
    let unreachable_nodes = output["database_ranking"]["unreachable_nodes"].as_array().unwrap();
    assert!(unreachable_nodes.contains(&json!("us-west-3")), "{unreachable_nodes:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn database_without_a_leader_keeps_its_rank_by_size() {
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20"]).await;
    for (name, region, value_bytes) in
        [("a", "us-east", 10), ("b", "us-east", 20), ("large", "us-west", 50_000)]
    {
        let database = cluster.create_database(name, region).await;
        expect_commit(
            database.commit(BundleBuilder::new().set_value(key![0], "x".repeat(value_bytes))).await,
        );
    }
    let fetch_json = async |path: &str| cluster.send_request("us-east-1", "GET", path, None).await.1;
    let leader = wait_until("the database has a leader", async || {
        fetch_json("/v1/databases/large").await["leader"].as_str().map(String::from)
    })
    .await;
    let followers =
        Vec::from_iter((1..=3).map(|index| format!("us-west-{index}")).filter(|name| *name != leader));
    let read = json!({"keys": [[0]], "consistency": "eventual", "min_sequence": 1});
    cluster.send_request(&followers[0], "POST", "/v1/databases/large/read", Some(read)).await;
    // A follower applies its log every 250 ms.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    // In this order, the remaining node never leads.
    cluster.kill_node(&followers[1]).await;
    cluster.kill_node(&leader).await;
    wait_until("the database without a leader is the first", async || {
        let first = fetch_json("/v1/cluster/databases/status?sort=size&limit=1").await["databases"][0].take();
        first["name"] == "large"
            && first["leader"].is_null()
            && first["size_bytes"].as_u64() > Some(50_000)
            && first["is_size_unknown"] == false
    })
    .await;
}
