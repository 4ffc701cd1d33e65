//! Read replicas under load, while they and their leader fail.

use kuroshio_proto::Consistency;
use rustix::process::Signal;

use crate::common::{TestCluster, run_program, wait_until};
use crate::ledger::{DATABASE_NAME, Ledger};

/// Reads through every gateway in `names` until two of them are listed as read replicas, and have answered further reads.
async fn wait_for_read_replicas(cluster: &TestCluster, ledger: &Ledger, names: &[String]) -> Vec<String> {
    let mut gateways = Vec::new();
    for name in names {
        let read_count = cluster.read_metric(name, "kuroshio_read_replica_reads_total").await;
        gateways.push((name, cluster.connect_gateway(name, crate::common::WAIT_TIMEOUT).await, read_count));
    }
    wait_until("two read replicas serve reads", async || {
        let mut serving_names = Vec::new();
        for (name, client, read_count) in &gateways {
            ledger.read_total(client, Consistency::Strong).await.unwrap();
            if cluster.read_metric(name, "kuroshio_read_replica_reads_total").await > read_count + 10.0 {
                serving_names.push(*name);
            }
        }
        let replicas = ledger.client.describe_database(DATABASE_NAME).await.ok()?.read_replicas;
        (replicas.len() == 2 && replicas.iter().all(|name| serving_names.contains(&name))).then_some(replicas)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn read_replicas_appear_are_replaced_survive_a_failover_and_end_with_the_reads() {
    let threshold_flag =
        "--set=read_offload = { busy_us_per_s = 1, server_us_per_s = 1, max_replica_count = 2 }";
    let cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=6", threshold_flag]).await;
    let ledger = Ledger::create(&cluster).await;
    let load = ledger.start_load(500.0);
    let names = Vec::from_iter(cluster.file.nodes.iter().map(|node| node.name.clone()));
    let replicas = wait_for_read_replicas(&cluster, &ledger, &names).await;
    let path = format!("/v1/databases/{DATABASE_NAME}");
    let description = cluster.send_request(&names[0], "GET", &path, None).await.1;
    assert_eq!(description["read_replicas"], serde_json::json!(replicas));
    assert!(replicas.iter().all(|name| !description["replicas"].to_string().contains(name)), "{description}");
    let ranking = cluster.send_request(&names[0], "GET", "/v1/cluster/databases/status", None).await.1;
    assert_eq!(ranking["databases"][0]["read_replicas"], description["read_replicas"]);
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output =
        String::from_utf8(run_program(&["db", "show", DATABASE_NAME, &cluster_flag]).stdout).unwrap();
    assert!(replicas.iter().all(|name| output.contains(name)), "{output}");

    for paused_name in [replicas[0].clone(), cluster.find_leader(DATABASE_NAME).await] {
        cluster.signal_node(&paused_name, Signal::STOP);
        let running_names = Vec::from_iter(names.iter().filter(|&name| *name != paused_name).cloned());
        wait_for_read_replicas(&cluster, &ledger, &running_names).await;
        cluster.signal_node(&paused_name, Signal::CONT);
        wait_for_read_replicas(&cluster, &ledger, &names).await;
    }
    load.finish_load().await;
    ledger.check_ledger().await;
    for name in &names {
        let has_ended = async || {
            (cluster.read_metric(name, "kuroshio_read_replica_memory_bytes").await == 0.0).then_some(())
        };
        wait_until("the read replica ends", has_ended).await;
    }
    assert!(ledger.client.describe_database(DATABASE_NAME).await.unwrap().read_replicas.is_empty());
}
