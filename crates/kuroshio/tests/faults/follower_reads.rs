//! Strong reads and reads with `min_sequence` on the followers of a busy database.

use rustix::process::Signal;
use serde_json::json;

use crate::common::{TestCluster, wait_until};
use crate::ledger::{DATABASE_NAME, Ledger};

const FLAGS: [&str; 2] = ["--regions=1", "--set=read_offload.busy_us_per_s = 1"];

/// Waits until each of the current followers has answered further strong reads.
async fn wait_for_follower_reads(cluster: &TestCluster) {
    for name in cluster.list_node_names() {
        let count_reads = || cluster.read_metric(&name, "kuroshio_replica_confirmed_follower_reads_total");
        let read_count = count_reads().await;
        let is_done = async || {
            count_reads().await > read_count + 20.0 || cluster.find_leader(DATABASE_NAME).await == name
        };
        wait_until("a follower answers strong reads", is_done).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_serve_strictly_serializable_reads_while_leaders_pause_and_die() {
    let mut cluster = TestCluster::start(&FLAGS).await;
    let ledger = Ledger::create(&cluster).await;
    let (load, observers) =
        (ledger.start_load(500.0), ledger.start_observers(cluster.connect_each_gateway().await));
    for is_killed in [false, true] {
        wait_for_follower_reads(&cluster).await;
        let leader = cluster.find_leader(DATABASE_NAME).await;
        if is_killed {
            cluster.kill_node(&leader).await
        } else {
            cluster.signal_node(&leader, Signal::STOP)
        }
        ledger.commit_additions(10).await;
        if is_killed {
            cluster.restart_node(&leader)
        } else {
            cluster.signal_node(&leader, Signal::CONT)
        }
        cluster.wait_until_ready().await;
    }
    wait_for_follower_reads(&cluster).await;
    load.finish_load().await;
    drop(observers);
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn eventual_read_with_min_sequence_shows_the_commit_on_every_node() {
    let cluster = TestCluster::start(&FLAGS).await;
    let ledger = Ledger::create(&cluster).await;
    let _observers = ledger.start_observers(cluster.connect_each_gateway().await);
    wait_for_follower_reads(&cluster).await;
    let path = format!("/v1/databases/{DATABASE_NAME}/read");
    for (index, name) in cluster.list_node_names().iter().cycle().take(60).enumerate() {
        let sequence = ledger.commit_additions(1).await[0].versionstamp.sequence;
        let min_sequence = sequence + [0, 1000][index % 2];
        let read = json!({"keys": [["gold"]], "consistency": "eventual", "min_sequence": min_sequence});
        let (status, reply) = cluster.send_request(name, "POST", &path, Some(read)).await;
        assert_eq!((status, &reply["sequence"]), (200, &json!(sequence)), "{reply}");
    }
}
