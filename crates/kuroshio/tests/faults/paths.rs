//! Cut links and slow ingresses.

use kuroshio_client::Survive;
use kuroshio_node::Faults;
use serde_json::json;
use tokio::task::JoinSet;

use crate::common::{TestCluster, WAIT_TIMEOUT, run_program, wait_until};
use crate::ledger::{DATABASE_NAME, Ledger};

impl TestCluster {
    fn list_region_names(&self, region_index: usize) -> Vec<String> {
        let nodes = self.file.nodes.iter().filter(|node| node.region == self.file.regions[region_index]);
        nodes.map(|node| node.name.clone()).collect()
    }

    /// Sets whether the second region receives nothing from the first.
    async fn set_region_cut(&self, [sender_index, receiver_index]: [usize; 2], is_cut: bool) {
        for sender in self.list_region_names(sender_index) {
            let blocked_peers = if is_cut { self.list_region_names(receiver_index) } else { Vec::new() };
            self.inject_faults(&sender, Faults { blocked_peers, ..Faults::default() }).await;
        }
    }

    /// Performs a strong read in one attempt, so that no retry of an SDK hides a timeout.
    async fn read_once(&self, gateway: &str, database: &str) {
        let path = format!("/v1/databases/{database}/read");
        let (status, reply) =
            self.send_request(gateway, "POST", &path, Some(json!({"keys": [["key"]]}))).await;
        assert_eq!(status, 200, "gateway {gateway} answered {reply}");
    }
}

async fn check_cut_between_two_regions(survive: Survive) {
    let cluster = TestCluster::start(&["--regions=3", "--rtt-ms=40"]).await;
    let ledger = Ledger::create_with_survival(&cluster, survive).await;
    let gateways = cluster.list_region_names(1);
    for (index, cuts) in [[true, false], [false, true], [true, true]].into_iter().enumerate() {
        cluster.set_region_cut([0, 1], cuts[0]).await;
        cluster.set_region_cut([1, 0], cuts[1]).await;
        let new_database = format!("created-during-cut-{index}");
        cluster.create_database(&new_database, &cluster.file.regions[0]).await;
        for gateway in &gateways {
            cluster.read_once(gateway, DATABASE_NAME).await;
            let (client, mut additions) =
                (cluster.connect_gateway(gateway, WAIT_TIMEOUT).await, JoinSet::new());
            ledger.spawn_additions(&client, &mut additions, 100);
            let sequence = additions.join_all().await[0].versionstamp.sequence;
            let path = format!("/v1/databases/{DATABASE_NAME}/changes?limit=1&after={}", sequence - 1);
            let (_, page) = cluster.send_request(gateway, "GET", &path, None).await;
            assert_eq!(page["next_after"], sequence, "{page}");
            client.describe_database(&new_database).await.unwrap();
            assert!(cluster.read_metric(gateway, "kuroshio_router_detoured_requests_total").await >= 100.0);
        }
    }
    let expected =
        format!("{}: its requests to region {} take a detour through ", gateways[0], cluster.file.regions[0]);
    wait_until(&expected, async || {
        cluster.read_once(&gateways[0], DATABASE_NAME).await;
        let output = run_program(&["status", "--cluster", cluster.get_cluster_path().to_str().unwrap()]);
        String::from_utf8_lossy(&output.stdout).contains(&expected)
            && cluster.read_metric(&gateways[0], "kuroshio_router_detours").await > 0.0
    })
    .await;
    for regions in [[0, 1], [1, 0]] {
        cluster.set_region_cut(regions, false).await;
    }
    wait_until("the detours end", async || {
        cluster.read_once(&gateways[0], DATABASE_NAME).await;
        cluster.read_status(&gateways[0]).await.detours.is_empty()
    })
    .await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn zone_survivable_database_is_served_across_a_cut_between_two_regions() {
    check_cut_between_two_regions(Survive::Zone).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn region_survivable_database_is_served_across_a_cut_between_two_regions() {
    check_cut_between_two_regions(Survive::Region).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_leaders_reach_each_other_while_their_link_fails_in_one_direction() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let mut databases = Vec::new();
    for name in ["first", "second", "third"] {
        cluster.create_database(name, &cluster.file.regions[0]).await;
        databases.push((cluster.find_leader(name).await, name));
    }
    databases.dedup_by_key(|(leader, _)| leader.clone());
    let [(sender, sender_database), (receiver, receiver_database), ..] = &databases[..] else {
        panic!("the databases are {databases:?}, expected two leaders")
    };
    cluster.block_peer(sender, receiver).await;
    let read_repeatedly = async |gateway, database| {
        for _ in 0..200 {
            cluster.read_once(gateway, database).await;
        }
    };
    tokio::join!(read_repeatedly(sender, receiver_database), read_repeatedly(receiver, sender_database));
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_leaves_an_ingress_that_sends_late() {
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20"]).await;
    cluster.create_database(DATABASE_NAME, &cluster.file.regions[1]).await;
    let leader = cluster.find_leader(DATABASE_NAME).await;
    let mut pairs = cluster.list_region_names(0).into_iter().zip(cluster.list_region_names(1));
    let (gateway, ingress) = pairs.find(|(_, ingress)| *ingress != leader).unwrap();
    let is_ingress_used = async || {
        let count_relayed = || cluster.read_metric(&ingress, "kuroshio_router_relayed_requests_total");
        let relayed_count = count_relayed().await;
        futures::future::join_all((0..20).map(|_| cluster.read_once(&gateway, DATABASE_NAME))).await;
        count_relayed().await >= relayed_count + 10.0
    };
    // Twice this delay is below the retransmission timeout, so only the latency shows the fault.
    for (send_delay_ms, is_expected) in [(0, true), (35, false), (0, true)] {
        cluster.inject_faults(&ingress, Faults { send_delay_ms, ..Faults::default() }).await;
        let description = format!("the use of {ingress} is {is_expected}");
        wait_until(&description, async || is_ingress_used().await == is_expected).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_of_a_cut_off_region_stay_in_their_load_balancer_unless_they_are_isolated() {
    let cluster = TestCluster::start(&["--regions=3", "--rtt-ms=20"]).await;
    cluster.create_database(DATABASE_NAME, &cluster.file.regions[2]).await;
    let (inside, outside) =
        (cluster.list_region_names(2), [0, 1].map(|index| cluster.list_region_names(index)).concat());
    for name in &inside {
        cluster.read_once(name, DATABASE_NAME).await;
    }
    for (senders, receivers) in [(&inside, &outside), (&outside, &inside)] {
        for sender in senders {
            cluster
                .inject_faults(sender, Faults { blocked_peers: receivers.clone(), ..Faults::default() })
                .await;
        }
    }
    for name in &inside {
        wait_until(&format!("{name} serves without the other regions"), async || {
            !cluster.read_status(name).await.problems.is_empty() && cluster.is_node_ready(name).await
        })
        .await;
        cluster.read_once(name, DATABASE_NAME).await;
    }
    assert!(
        !run_program(&["status", "--cluster", cluster.get_cluster_path().to_str().unwrap()]).status.success()
    );

    cluster
        .inject_faults(&inside[0], Faults { blocked_peers: cluster.list_node_names(), ..Faults::default() })
        .await;
    wait_until("the isolated node fails /readyz", async || !cluster.is_node_ready(&inside[0]).await).await;
}

#[tokio::test]
async fn cut_off_region_refuses_an_eventual_read_without_waiting_for_its_deadline() {
    let cluster = TestCluster::start(&["--regions=3", "--rtt-ms=40"]).await;
    Ledger::create_with_survival(&cluster, Survive::Region).await;
    cluster.create_database("local", &cluster.file.regions[2]).await;
    let send_eventual_read = async |gateway: &str, database: &str| {
        let body = json!({"keys": [["key"]], "consistency": "eventual"});
        cluster.send_request(gateway, "POST", &format!("/v1/databases/{database}/read"), Some(body)).await
    };
    let gateways = cluster.list_region_names(2);
    let set_cut = async |is_cut: bool| {
        for index in 0..3 {
            let other_indexes = if index == 2 { 0..2 } else { 2..3 };
            let peers = other_indexes.flat_map(|index| cluster.list_region_names(index));
            let faults = Faults { blocked_peers: peers.filter(|_| is_cut).collect(), ..Faults::default() };
            for sender in cluster.list_region_names(index) {
                cluster.inject_faults(&sender, faults.clone()).await;
            }
        }
    };
    for gateway in &gateways {
        cluster.read_once(gateway, DATABASE_NAME).await;
        cluster.read_once(gateway, "local").await;
    }
    set_cut(true).await;
    for gateway in &gateways {
        wait_until("the refusal", async || {
            let (status, reply) = send_eventual_read(gateway, DATABASE_NAME).await;
            status == 503 && reply.to_string().contains("reaches no other region")
        })
        .await;
        assert_eq!(send_eventual_read(gateway, "local").await.0, 200);
    }
    set_cut(false).await;
    for gateway in &gateways {
        wait_until("the result", async || send_eventual_read(gateway, DATABASE_NAME).await.0 == 200).await;
    }
}
