//! The leader of a database that is hot by its measured CPU time does no gateway or ingress work, also after a failover.

use futures::future::join_all;
use kuroshio_client::{BundleBuilder, ReadRequest, Value, key};

use crate::common::{TestCluster, expect_commit, run_program, wait_until};

const BATCH_COMMIT_COUNT: usize = 600;

async fn count_routed_requests(cluster: &TestCluster, node_name: &str) -> f64 {
    cluster.read_metric(node_name, "kuroshio_router_submitted_requests_total").await
        + cluster.read_metric(node_name, "kuroshio_router_relayed_requests_total").await
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_leader_and_its_successor_are_neither_gateway_nor_ingress() {
    let placement =
        "--set=placement = { interval_ms = 500, hot_cpu_percent = 1, hot_requests_per_s = 1000000000 }";
    let flags = ["--regions=2", "--nodes-per-region=6", "--rtt-ms=10", "--set=memory_mib = 512", placement];
    let cluster = TestCluster::start(&flags).await;
    let local_database = cluster.create_database("game", &cluster.file.regions[0]).await;
    let remote_database = cluster.connect_client(&cluster.file.regions[1]).await.get_database("game");
    let mut commit_count = 0;
    for is_failover in [false, true] {
        if is_failover {
            cluster.kill_node(&cluster.find_leader("game").await).await;
        }
        wait_until("the leader routes under 2% of the commits, and is listed as hot", async || {
            let leader = cluster.find_leader("game").await;
            let initial_count = count_routed_requests(&cluster, &leader).await;
            for _ in 0..5 {
                let databases =
                    [&local_database, &remote_database].into_iter().cycle().take(BATCH_COMMIT_COUNT);
                let commits = databases
                    .map(|database| database.commit(BundleBuilder::new().add_to_counter(key!["total"], 1)));
                commit_count +=
                    join_all(commits).await.into_iter().map(expect_commit).collect::<Vec<_>>().len();
            }
            let routed_count = count_routed_requests(&cluster, &leader).await - initial_count;
            let cluster_path = cluster.get_cluster_path();
            let directory = cluster_path.parent().unwrap().to_str().unwrap();
            let table = String::from_utf8(run_program(&["cluster", "--directory", directory, "show"]).stdout)
                .unwrap();
            routed_count < BATCH_COMMIT_COUNT as f64 / 10.0
                && table.lines().any(|line| line.starts_with(&leader) && line.contains("active,hot"))
        })
        .await;
    }
    let read =
        local_database.read(ReadRequest { keys: vec![key!["total"]], ..Default::default() }).await.unwrap();
    assert_eq!(read.entries[0].as_ref().unwrap().value, Value::Int(commit_count as i64));
}
