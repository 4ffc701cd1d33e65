//! The metrics, the alert rules and the status page.

use std::collections::BTreeSet;

use futures::future::join_all;
use kuroshio_client::{BundleBuilder, DatabaseDefinition, generate_request_id, key};
use serde_json::{Value as Json, json};
use tokio::process::Command;

use crate::common::{TestCluster, install_test_tools, resolve_repository_path, run_program, wait_until};
use crate::deployment::assert_success;
use crate::load::{Load, assert_committed, increment_counter};

const ALERTS_TEXT: &str = include_str!("../../../../deploy/alerts.yml");
const MONITORING_TEXT: &str = include_str!("../../../../docs/operating/monitoring.md");
const RUNBOOK_TEXT: &str = include_str!("../../../../docs/operating/runbook.md");
const CLUSTER_FLAGS: &[&str] = &["--regions=2", "--rtt-ms=40"];

fn find_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("kuroshio_") || word.starts_with("process_")).collect()
}

#[tokio::test]
async fn metrics_match_the_commits_the_alert_rules_and_the_documentation() {
    let cluster = TestCluster::start(CLUSTER_FLAGS).await;
    let names: Vec<_> = (0..50).map(|index| format!("tenant-{index}")).collect();
    let client = cluster.connect_client("us-east").await;
    client
        .create_databases(names.iter().map(|name| DatabaseDefinition::new(name, "us-east")).collect())
        .await
        .unwrap();
    let commit_to = async |name: &String| {
        let (path, bundle) = (format!("/v1/databases/{name}/commit"), json!({"request_id": "first"}));
        assert_eq!(cluster.send_request("us-west-1", "POST", &path, Some(bundle)).await.0, 200);
    };
    join_all(names.iter().map(commit_to)).await;

    let samples = cluster.fetch_samples("us-west-1").await;
    for expected_line in [
        "kuroshio_commit_latency_seconds_bucket{le=\"0.03\",home_region=\"us-east\"} 0\n",
        "kuroshio_commit_latency_seconds_bucket{le=\"+Inf\",home_region=\"us-east\"} 50\n",
        "kuroshio_commit_excess_seconds_count{home_region=\"us-east\"} 50\n",
    ] {
        assert!(samples.contains(expected_line), "{expected_line} is not in\n{samples}");
    }
    let read_metric = async |name| cluster.read_metric("us-west-1", name).await;
    let latency_sum_s = read_metric("kuroshio_commit_latency_seconds_sum").await;
    let rtt_s = (latency_sum_s - read_metric("kuroshio_commit_excess_seconds_sum").await) / 50.0;
    assert!((rtt_s - 0.040).abs() < 0.001, "{rtt_s}");
    let leader = cluster.find_leader(&names[0]).await;
    assert!(!samples.contains("tenant-") && !cluster.fetch_samples(&leader).await.contains("tenant-"));

    let metric_names = find_metric_names(&samples);
    let rules: Json = serde_norway::from_str(ALERTS_TEXT).unwrap();
    for rule in rules["groups"][0]["rules"].as_array().unwrap() {
        let rule_names = find_metric_names(rule["expr"].as_str().unwrap());
        assert!(!rule_names.is_empty() && rule_names.is_subset(&metric_names), "{rule}");
        let heading = format!("## {}\n", rule["annotations"]["runbook"].as_str().unwrap());
        assert!(RUNBOOK_TEXT.contains(&heading), "{rule}");
    }
    let overload_symptom =
        RUNBOOK_TEXT.lines().find(|line| line.contains("| [Overload](../internals/overload.md) |")).unwrap();
    assert!(find_metric_names(overload_symptom).is_subset(&find_metric_names(ALERTS_TEXT)));
    let remove_suffix = |name: &str| {
        let suffixes = ["_bucket", "_sum", "_count"].into_iter();
        suffixes.fold(name, |name, suffix| name.strip_suffix(suffix).unwrap_or(name)).to_owned()
    };
    let [actual, documented] = [metric_names, find_metric_names(MONITORING_TEXT)]
        .map(|names| names.into_iter().map(remove_suffix).collect::<BTreeSet<_>>());
    let differences: Vec<_> = actual.symmetric_difference(&documented).collect();
    assert!(differences.is_empty(), "/metrics and docs/operating/monitoring.md differ in {differences:?}");
}

#[tokio::test]
async fn pipeline_counters_survive_a_discard() {
    let mut cluster = TestCluster::start(&["--regions=1"]).await;
    let database = cluster.create_database("game", "us-east").await;
    let request_id = generate_request_id();
    for _ in 0..20 {
        let bundle = BundleBuilder::new().add_to_counter(key!["counter"], 1);
        assert_committed(database.commit_with_id(request_id.clone(), bundle).await);
    }
    let leader = cluster.find_leader("game").await;
    let wait_for_metric = async |cluster: &TestCluster, name, minimum| {
        wait_until(name, async || {
            Some(cluster.read_metric(&leader, name).await).filter(|&value| value >= minimum)
        })
        .await
    };
    let duplicate_count = wait_for_metric(&cluster, "kuroshio_pipeline_duplicates_total", 1.0).await;
    let discard_count = cluster.read_metric(&leader, "kuroshio_pipeline_discards_total").await;
    let led_count = cluster.read_metric(&leader, "kuroshio_replica_is_leader").await;

    // The restart of a follower raises the term of each of its shards.
    let follower = cluster.file.nodes.iter().find(|node| node.name != leader).unwrap().name.clone();
    cluster.kill_node(&follower).await;
    wait_for_metric(&cluster, "kuroshio_replica_unhealthy_members", 1.0).await;
    assert_committed(increment_counter(&database).await);
    wait_for_metric(&cluster, "kuroshio_replica_lag_entries", 1.0).await;
    cluster.restart_node(&follower);
    wait_for_metric(&cluster, "kuroshio_pipeline_discards_total", discard_count + led_count).await;
    assert!(cluster.read_metric(&leader, "kuroshio_pipeline_duplicates_total").await >= duplicate_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_page_shows_the_live_cluster_in_chromium() {
    let tools_directory = install_test_tools();
    let cluster = TestCluster::start(CLUSTER_FLAGS).await;
    let database = cluster.create_database("game", "us-east").await;
    let definitions = (0..30).map(|index| DatabaseDefinition::new(format!("an-idle-{index}"), "us-east"));
    cluster.connect_client("us-east").await.create_databases(definitions.collect()).await.unwrap();
    let create_token = async |scope: &str| {
        let definition = json!({"databases": [scope], "access": "monitor"});
        let (_, reply) = cluster.send_request("us-east-1", "POST", "/v1/tokens", Some(definition)).await;
        reply["token"].as_str().unwrap().to_owned()
    };
    let (viewer_token, tenant_token) = (create_token("*").await, create_token("game*").await);
    let url = &cluster.get_node("us-east-1").url;
    let request = cluster.http.post(format!("{url}/v1/node/force-recovery")).bearer_auth(&viewer_token);
    assert_eq!(request.send().await.unwrap().status(), 403);
    assert_eq!(cluster.http.get(format!("{url}/v1/cluster/status")).send().await.unwrap().status(), 401);

    let mut load = Load::default();
    load.add_sdk_client(cluster.connect_client("us-west").await.get_database("game"));
    let mut command = Command::new("node");
    command
        .arg(resolve_repository_path("crates/kuroshio/tests/operations/status_page.mjs"))
        .kill_on_drop(true)
        .envs([
            ("TEST_TOOLS_DIRECTORY", tools_directory.to_str().unwrap()),
            ("NODE_URL", url),
            ("VIEWER_TOKEN", &viewer_token),
            ("TENANT_TOKEN", &tenant_token),
            ("ADMIN_TOKEN", &cluster.file.admin_token),
            ("US_WEST_3_PID", &cluster.get_node("us-west-3").pid.unwrap().to_string()),
        ]);
    assert_success(&command.output().await.unwrap());
    load.verify_counter(&database).await;

    let paused_names = ["us-east-2", "us-east-3", "us-west-1", "us-west-2"];
    let paused_pids = paused_names.map(|name| cluster.get_node(name).pid.unwrap().to_string());
    assert_success(&command.env("PAUSED_PIDS", paused_pids.join(" ")).output().await.unwrap());
}

#[tokio::test]
async fn status_names_an_isolated_node_without_replicas_and_the_shards_of_a_dead_region() {
    let cluster = TestCluster::start(&["--regions=2", "--nodes-per-region=4"]).await;
    let (cluster_path, isolated) = (cluster.get_cluster_path(), cluster.get_node("us-east-4"));
    let directory = cluster_path.parent().unwrap().to_str().unwrap();
    assert_success(&run_program(&["cluster", "--directory", directory, "drain", &isolated.name]));
    for node in &cluster.file.nodes {
        let peers = cluster
            .file
            .nodes
            .iter()
            .filter(|peer| (peer.name == isolated.name) != (node.name == isolated.name));
        let faults = json!({"blocked_peers": Vec::from_iter(peers.map(|peer| &peer.name))});
        let request = cluster.http.put(format!("{}/v1/node/faults", node.url)).json(&faults);
        assert_eq!(request.bearer_auth(&cluster.file.admin_token).send().await.unwrap().status(), 200);
    }
    for index in 1..=4 {
        cluster.kill_node(&format!("us-west-{index}")).await;
    }
    for problem in
        ["us-east-4: the node has received nothing", "no reachable node has a replica of shards 1.1, 1.2"]
    {
        wait_until(problem, async || {
            let output = run_program(&["status", "--json", "--cluster", cluster_path.to_str().unwrap()]);
            String::from_utf8_lossy(&output.stdout).contains(problem)
        })
        .await;
    }
    assert!(!cluster.is_node_ready(&isolated.name).await);
}
