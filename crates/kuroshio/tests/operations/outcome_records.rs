//! The disk space of outcomes that hold whole values.

use futures::{StreamExt, stream};
use kuroshio_client::{BundleBuilder, generate_request_id, key};
use serde_json::{Value as Json, json};

use crate::common::{TestCluster, expect_commit, wait_until};

const DATABASE_PATH: &str = "/v1/databases/game";
const MAX_SIZE_BYTES: u64 = 16 << 20;
const MAX_REQUEST_BYTES: u64 = 4 * MAX_SIZE_BYTES;
const VALUE_BYTES: u64 = 64 << 10;

async fn call_database(cluster: &TestCluster, method: &str, suffix: &str, body: Option<Json>) -> Json {
    cluster.send_request("us-east-1", method, &format!("{DATABASE_PATH}{suffix}"), body).await.1
}

async fn configure_database(cluster: &TestCluster, request_retention_ms: u64) {
    let settings = json!({"home_region": "us-east", "max_size_bytes": MAX_SIZE_BYTES, "request_retention_ms": request_retention_ms});
    let (status, reply) = cluster.send_request("us-east-1", "PUT", DATABASE_PATH, Some(settings)).await;
    assert!(status < 300, "{reply}");
}

/// Returns the size of each node's table files and history segments.
fn measure_stores(cluster: &TestCluster) -> Vec<u64> {
    let measure_store = |name: &str| {
        let files = ["store", "store/history"]
            .into_iter()
            .flat_map(|path| cluster.get_data_directory(name).join(path).read_dir().unwrap().flatten());
        let tables = files.filter(|file| {
            file.path().extension().is_some_and(|kind| kind == "sst" || kind == "blob" || kind == "history")
        });
        tables.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
    };
    cluster.file.nodes.iter().map(|node| measure_store(&node.name)).collect()
}

/// Sends failing checks until they are refused, and returns one that has an outcome.
async fn fill_records(cluster: &TestCluster) -> Json {
    configure_database(cluster, 3_600_000).await;
    let database = cluster.connect_client("us-east").await.get_database("game");
    expect_commit(
        database.commit(BundleBuilder::new().set_value(key!["a"], vec![7; VALUE_BYTES as usize])).await,
    );
    let send_failing_check = async |_| {
        let bundle = json!({"request_id": generate_request_id().to_string(), "checks": [{"key": ["a"], "versionstamp": null}]});
        let send_bundle = async || {
            let reply = call_database(cluster, "POST", "/commit", Some(bundle.clone())).await;
            (reply["retryable"] != true).then_some(reply)
        };
        (wait_until("the bundle has a lasting answer", send_bundle).await, bundle)
    };
    let (first_outcome, first_bundle) = send_failing_check(0).await;
    assert_eq!(first_outcome["reason"], "check_failed");
    stream::iter(0..1200).map(send_failing_check).buffer_unordered(16).count().await;
    let (refusal, _) = send_failing_check(0).await;
    assert_eq!(
        (&refusal["status"], &refusal["reason"]),
        (&json!("unknown"), &json!("request_id_quota_exceeded"))
    );

    let description = call_database(cluster, "GET", "", None).await;
    assert_eq!(description["max_request_bytes"], MAX_REQUEST_BYTES);
    let request_bytes = description["request_bytes"].as_u64().unwrap();
    assert!(
        (MAX_REQUEST_BYTES..MAX_REQUEST_BYTES + 2 * VALUE_BYTES).contains(&request_bytes),
        "{description}"
    );
    let description = cluster.connect_client("us-east").await.describe_database("game").await.unwrap();
    assert_eq!(
        (description.request_bytes, description.max_request_bytes),
        (Some(request_bytes), MAX_REQUEST_BYTES)
    );

    expect_commit(database.commit(BundleBuilder::new().delete_key(key!["a"])).await);
    assert_eq!(call_database(cluster, "POST", "/commit", Some(first_bundle.clone())).await, first_outcome);
    let are_flushed =
        async || measure_stores(cluster).iter().all(|&size_bytes| size_bytes > MAX_REQUEST_BYTES / 2);
    wait_until("the records are in table files", are_flushed).await;
    first_bundle
}

async fn wait_for_free_space(cluster: &TestCluster) {
    let are_small = async || measure_stores(cluster).iter().all(|&size_bytes| size_bytes < 4 << 20);
    wait_until("the space of the records is free", are_small).await;
}

async fn start_cluster() -> TestCluster {
    TestCluster::start(&["--regions=1", "--set=memory_mib = 512"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn outcomes_stop_at_their_limit_and_trimming_frees_the_disk() {
    let cluster = start_cluster().await;
    fill_records(&cluster).await;
    configure_database(&cluster, 10_000).await;
    wait_for_free_space(&cluster).await;
    let database = cluster.connect_client("us-east").await.get_database("game");
    expect_commit(database.commit(BundleBuilder::new().set_value(key!["a"], 1)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_frees_the_disk_of_outcomes_and_no_id_executes_again() {
    let cluster = start_cluster().await;
    let bundle = fill_records(&cluster).await;
    assert_eq!(call_database(&cluster, "DELETE", "?revision=1", None).await["deleted"], true);
    wait_for_free_space(&cluster).await;
    configure_database(&cluster, 3_600_000).await;
    assert_eq!(
        call_database(&cluster, "POST", "/commit", Some(bundle)).await["reason"],
        "request_id_expired"
    );
    assert_eq!(call_database(&cluster, "GET", "", None).await["request_bytes"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn description_and_metrics_show_a_feed_that_its_size_limit_shortens() {
    let cluster = start_cluster().await;
    let settings = json!({"home_region": "us-east", "max_feed_bytes": 3 * VALUE_BYTES});
    call_database(&cluster, "PUT", "", Some(settings)).await;
    let description = call_database(&cluster, "GET", "", None).await;
    assert_eq!([&description["feed_bytes"], &description["effective_feed_retention_ms"]], [0, 3_600_000]);

    let client = cluster.connect_client("us-east").await;
    for _ in 0..3 {
        let bundle = BundleBuilder::new().set_value(key!["a"], vec![7; VALUE_BYTES as usize]);
        expect_commit(client.get_database("game").commit(bundle).await);
    }
    let description = wait_until("the leader's metrics show the shortened feed", async || {
        let description = client.describe_database("game").await.unwrap();
        let leader = description.leader.clone().filter(|_| description.feed_bytes < Some(3 * VALUE_BYTES))?;
        let is_shown = cluster.read_metric(&leader, "kuroshio_pipeline_shortened_feeds").await == 1.0
            && cluster.read_metric(&leader, "kuroshio_pipeline_shortest_feed_seconds").await > 0.0;
        is_shown.then_some(description)
    })
    .await;
    assert!(description.feed_bytes > Some(2 * VALUE_BYTES), "{description:?}");
    assert!(description.effective_feed_retention_ms.unwrap() < 600_000, "{description:?}");
}
