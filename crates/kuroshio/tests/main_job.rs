//! The main job on real processes: remote commits, failover under load, and reopening.

mod common;

use std::os::unix::fs::PermissionsExt;

use common::{PROGRAM, TestCluster, assert_failure, run_program, wait_until};
use serde_json::{Value as Json, json};

#[tokio::test]
async fn remote_purchase_is_durable_and_takes_effect_once() {
    let mut cluster = TestCluster::start(&["--regions=3", "--rtt-ms=40", "--loss-percent=1"]).await;
    assert_eq!(cluster.get_cluster_path().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let creation = cluster.send_request(
        "us-west-1",
        "PUT",
        "/v1/databases/shop",
        Some(json!({"home_region": "us-east"})),
    );
    assert_eq!(creation.await.0, 201);
    let commit = async |cluster: &TestCluster, node: &str, request_id: &str, amount: i64| {
        let bundle = json!({
            "request_id": request_id,
            "checks": [{"key": ["gold", 42], "at_least": -amount}],
            "mutations": [{"op": "add", "key": ["gold", 42], "amount": amount}],
        });
        cluster.send_request(node, "POST", "/v1/databases/shop/commit", Some(bundle)).await.1
    };
    assert_eq!(commit(&cluster, "brazil-2", "deposit", 150).await["sequence"], 1);
    let purchase = commit(&cluster, "brazil-1", "sword", -100).await;
    assert_eq!(purchase["results"], json!([{"value": {"int": 50}}]));
    let overdraft = commit(&cluster, "us-west-3", "shield", -100).await;
    assert_eq!((&overdraft["reason"], &overdraft["sequence"]), (&json!("check_failed"), &json!(3)));
    assert_eq!(commit(&cluster, "us-east-2", "sword", -1).await["reason"], "request_id_conflict");

    let admin_token = cluster.file.admin_token.clone();
    cluster.reopen_cluster().await;
    assert_eq!(cluster.file.admin_token, admin_token);
    assert_eq!(commit(&cluster, "us-east-3", "refund", 500).await["sequence"], 4);
    assert_eq!(commit(&cluster, "us-west-2", "sword", -100).await, purchase);
    assert_eq!(commit(&cluster, "brazil-3", "shield", -100).await, overdraft);
}

#[tokio::test]
async fn killed_leader_loses_and_doubles_nothing_and_rejoins() {
    let mut cluster = TestCluster::start(&["--regions=2", "--rtt-ms=40", "--fsync-delay-ms=8"]).await;
    let report_path = cluster.directory.path().join("report.json");
    let mut bench = tokio::process::Command::new(PROGRAM)
        .args(["bench", "--rate=3000", "--warmup-s=0", "--duration-s=8"])
        .arg(concat!("--workload=", env!("CARGO_MANIFEST_DIR"), "/../../workloads/hot-counter.toml"))
        .args([
            format!("--cluster={}", cluster.get_cluster_path().display()),
            format!("--report={}", report_path.display()),
        ])
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let client = cluster.connect_client("us-east").await;
    let leader = wait_until("the load is running", async || {
        let (_, list) = cluster.send_request("us-east-1", "GET", "/v1/databases", None).await;
        let description = client.describe_database(list["databases"][0]["name"].as_str()?).await.ok()?;
        description.leader.filter(|_| description.sequence > Some(3000))
    })
    .await;
    cluster.kill_node(&leader).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    cluster.restart_node(&leader);

    assert!(bench.wait().await.unwrap().success());
    let report: Json = kuroshio_node::files::read_json_file(&report_path).unwrap();
    assert_eq!((&report["violation_count"], &report["unknown_count"]), (&json!(0), &json!(0)));
    let get_number = |field: &str| report[field].as_f64().unwrap();
    // The schedule has about 24,000 transactions, whatever the speed of the machine.
    let offered_count = (get_number("offered_per_s") * get_number("duration_s")).round();
    let verified_count = get_number("verified_count");
    assert!(
        (20_000.0..=verified_count).contains(&offered_count),
        "offered_count is {offered_count}, expected 20000..={verified_count} (verified_count)"
    );
    cluster.wait_until_ready().await;
}

#[tokio::test]
async fn conflicting_starts_are_refused() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let directory = cluster.directory.path().to_str().unwrap();
    assert_failure(&run_program(&["dev", "--data-dir", directory]), "another `kuroshio dev` uses");
    let command = cluster.get_node("us-east-1").command.clone().unwrap();
    assert_failure(&run_program(&["node", "--config", &command[3]]), "another process uses data_directory");

    cluster.kill_node("us-east-1").await;
    let [own_identity, other_identity] =
        ["us-east-1", "us-east-2"].map(|name| cluster.get_data_directory(name).join("identity.json"));
    std::fs::copy(other_identity, own_identity).unwrap();
    assert_failure(&run_program(&["node", "--config", &command[3]]), "belongs to node \"us-east-2\"");

    let status_url = format!("{}/v1/node/status", cluster.get_node("us-east-2").url);
    assert_eq!(cluster.http.get(status_url).send().await.unwrap().status(), 401);
}

#[tokio::test]
async fn other_users_can_read_no_file_of_a_node_or_of_a_backup() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    cluster.create_database("game", "us-east").await;
    let directory = cluster.directory.path().to_str().unwrap();
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    assert!(run_program(&["backup", "game", "--to", directory, &cluster_flag]).status.success());
    let mut command = std::process::Command::new("find");
    let output = command.args([directory, "-mindepth", "1", "-perm", "/077"]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "");
}
