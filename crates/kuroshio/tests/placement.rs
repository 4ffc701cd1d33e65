//! Growth, repair and balance on real processes. Each test writes throughout, and checks that nothing is lost.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use common::{PROGRAM, TestCluster, expect_commit, reserve_base_port, wait_until};
use futures::future::join_all;
use kuroshio_catalog::{ShardPurpose, ShardState, Survive, Topology};
use kuroshio_client::{
    Bundle, BundleBuilder, ClusterFile, CommitOutcome, Database, DatabaseDefinition, Mutation,
    MutationResult, ReadRequest, Value, key,
};
use kuroshio_node::NodeStatus;
use kuroshio_proto::{RegionId, ShardId};
use kuroshio_verify::copy_directory;
use serde_json::json;
use tokio::task::JoinHandle;

const FAST_PLACEMENT: &str = "--set=placement = { interval_ms = 200, repair_delay_ms = 2000, zone_repair_delay_ms = 2000, leader_delay_ms = 500, \
                              balance_delay_ms = 1000 }";

async fn start_cluster(region_count: usize, nodes_per_region: usize) -> TestCluster {
    let sizes = [format!("--regions={region_count}"), format!("--nodes-per-region={nodes_per_region}")];
    let settings = ["--rtt-ms=20", "--set=memory_mib = 512", "--set=worker_thread_count = 1", FAST_PLACEMENT];
    TestCluster::start(&[&sizes.each_ref().map(String::as_str)[..], &settings].concat()).await
}

/// Commits consecutive values to some databases until it is stopped.
struct Writer {
    is_stopping: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

async fn commit_value(database: &Database, value: i64, max_move_count: u64) {
    let bundle = BundleBuilder::new()
        .add_to_counter(key!["count"], 1)
        .set_value(key!["value", value as f64], Value::Int(value));
    let commit = expect_commit(database.commit(bundle).await);
    assert_eq!(commit.results[0], MutationResult::Value(Value::Int(value)));
    let expected = value as u64..=value as u64 + max_move_count;
    assert!(expected.contains(&commit.versionstamp.sequence), "{commit:?}, expected {expected:?}");
}

impl Writer {
    fn start(databases: Vec<Database>) -> Self {
        Self::start_with_moves(databases, 0)
    }

    /// Each database may move `max_move_count` times, and each move takes a sequence number.
    fn start_with_moves(databases: Vec<Database>, max_move_count: u64) -> Self {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let stop_flag = is_stopping.clone();
        let task = tokio::spawn(async move {
            let mut value = 0;
            // The last round begins after the request to stop.
            let mut is_last_round = false;
            while !std::mem::replace(&mut is_last_round, stop_flag.load(Ordering::Relaxed)) {
                value += 1;
                futures::future::join_all(
                    databases.iter().map(|database| commit_value(database, value, max_move_count)),
                )
                .await;
                tokio::time::sleep(Duration::from_millis(30)).await;
            }
            let keys: Vec<_> = (1..=value).map(|value| key!["value", value as f64]).collect();
            for database in &databases {
                for keys in keys.chunks(1000) {
                    let read = database.read(ReadRequest { keys: keys.to_vec(), ..Default::default() }).await;
                    assert!(read.unwrap().entries.iter().all(Option::is_some), "a committed key is missing");
                }
            }
        });
        Self { is_stopping, task }
    }

    async fn stop_and_verify(self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.task.await.unwrap();
    }
}

impl TestCluster {
    /// Creates `count` databases in `home_region`, and returns them through the gateways of `client_region`.
    async fn create_databases(
        &self,
        home_region: &str,
        survive: Survive,
        count: usize,
        client_region: &str,
    ) -> Vec<Database> {
        let client = self.connect_client(client_region).await;
        let names: Vec<_> = (0..count).map(|index| format!("{home_region}-{survive}-{index}")).collect();
        let definitions = names.iter().map(|name| DatabaseDefinition {
            survive: (survive == Survive::Region).then_some(kuroshio_client::Survive::Region),
            ..DatabaseDefinition::new(name, home_region)
        });
        client.create_databases(definitions.collect()).await.unwrap();
        names.iter().map(|name| client.get_database(name)).collect()
    }

    /// Runs `kuroshio cluster`, and returns its output or its error message.
    async fn run_command(&mut self, arguments: &str) -> Result<String, String> {
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(["cluster", "--directory"]).arg(self.directory.path()).args(arguments.split(' '));
        let output = tokio::time::timeout(common::WAIT_TIMEOUT, command.kill_on_drop(true).output()).await;
        let output = output.expect("the command ends").unwrap();
        self.file = ClusterFile::load(self.get_cluster_path()).unwrap();
        let decode_text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(decode_text(output.stdout)) } else { Err(decode_text(output.stderr)) }
    }

    /// Runs `kuroshio status`, and returns its output.
    async fn run_status(&self, arguments: &[&str]) -> String {
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(["status", "--cluster"]).arg(self.get_cluster_path()).args(arguments);
        String::from_utf8(command.output().await.unwrap().stdout).unwrap()
    }

    /// Waits until `kuroshio status` has a problem that contains `text`.
    async fn wait_for_problem(&self, text: &str) {
        wait_until(&format!("the status has the problem {text:?}"), async || {
            self.run_status(&[]).await.split_once("The cluster is unhealthy")?.1.contains(text).then_some(())
        })
        .await;
    }

    /// Waits until the node's stored copy of the catalog has all earlier changes. The node stores its copy in order,
    /// so a later change that it serves proves them durable.
    async fn wait_for_stored_catalog(&mut self, name: &str) {
        let rtts_ms = vec!["1"; self.file.regions.len()].join(",");
        self.run_command(&format!("add-region unused --rtt-ms={rtts_ms}")).await.unwrap();
        wait_until("the node has the catalog", async || self.get_json::<Topology>(name, "/v1/cluster").await)
            .await;
    }

    async fn register_node(&mut self, name: &str, region: &str, zone: &str, port: u16) {
        let arguments = format!(
            "add-node {name} --region={region} --zone={zone} --host=127.0.0.1 --client-port={port} --peer-port={} \
             --core-count={} --memory-mib=512 --set=worker_thread_count=1",
            port + 1000,
            self.fetch_topology().await.nodes.values().next().unwrap().spec.core_count
        );
        self.run_command(&arguments).await.unwrap();
        std::fs::write(self.get_log_path(name), "").unwrap();
    }

    async fn add_node(&mut self, name: &str, region: &str, zone: &str, port: u16) {
        self.register_node(name, region, zone, port).await;
        self.restart_node(name);
    }

    async fn destroy_node(&self, name: &str) {
        self.kill_node(name).await;
        std::fs::remove_dir_all(self.get_data_directory(name)).unwrap();
    }

    async fn get_json<T: serde::de::DeserializeOwned>(&self, node_name: &str, path: &str) -> Option<T> {
        let request = self.http.get(format!("{}{path}", self.get_node(node_name).url));
        request
            .bearer_auth(&self.file.admin_token)
            .send()
            .await
            .ok()?
            .error_for_status()
            .ok()?
            .json()
            .await
            .ok()
    }

    async fn fetch_topology(&self) -> Topology {
        let mut nodes = self.file.nodes.iter().cycle();
        wait_until("a node returns the topology", async || {
            self.get_json(&nodes.next()?.name, "/v1/cluster").await
        })
        .await
    }

    /// Waits for a topology that satisfies `condition` and in which every shard has three ready replicas with the
    /// preferred leader, as the members themselves report.
    async fn wait_for_placement(&self, description: &str, condition: impl Fn(&Topology) -> bool) -> Topology {
        wait_until(description, async || {
            let topology = Some(self.fetch_topology().await).filter(&condition)?;
            for shard in topology.shards.values().filter(|shard| !shard.is_discarded()) {
                let names: Vec<_> = shard.members.iter().map(|&node| topology.get_node_name(node)).collect();
                for name in &names {
                    let status: NodeStatus = self.get_json(name, "/v1/node/status").await?;
                    let replica =
                        status.replicas.iter().find(|replica| replica.shard == shard.id.to_string())?;
                    let has_voters =
                        replica.voters.len() == 3 && names.iter().all(|name| replica.voters.contains(name));
                    let is_settled =
                        shard.state == ShardState::Stable && replica.leader.as_ref() == names.first();
                    (replica.is_ready && has_voters && is_settled).then_some(())?;
                }
            }
            Some(topology)
        })
        .await
    }

    /// Drops all traffic between `region` and the others, or heals the network if it is `None`.
    async fn isolate_region(&self, region: Option<&str>) {
        for node in &self.file.nodes {
            let is_separated = |other: &str| (Some(other) == region) != (Some(&*node.region) == region);
            let blocked =
                self.file.nodes.iter().filter(|other| is_separated(&other.region)).map(|other| &other.name);
            let body = json!({"blocked_peers": blocked.collect::<Vec<_>>()});
            assert_eq!(self.send_request(&node.name, "PUT", "/v1/node/faults", Some(body)).await.0, 200);
        }
    }
}

fn count_replicas(topology: &Topology, name: &str) -> usize {
    topology.find_node(name).map_or(0, |node| topology.iter_node_shards(node.spec.id).count())
}

fn count_min_zones(topology: &Topology) -> usize {
    let zone_counts = topology.shards.values().map(|shard| {
        shard.members.iter().map(|node| &topology.nodes[node].spec.zone).collect::<BTreeSet<_>>().len()
    });
    zone_counts.min().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn drained_nodes_that_have_resumed_on_images_refuse_requests_beside_their_successors() {
    let mut cluster = start_cluster(1, 3).await;
    cluster.create_database("game", "us-east").await;
    let (founders, successors) = (["us-east-1", "us-east-2", "us-east-3"], ["new-a", "new-b", "new-c"]);
    let list_paths = |cluster: &TestCluster, name| {
        (cluster.get_data_directory(name).parent().unwrap().to_owned(), cluster.directory.path().join(name))
    };
    join_all(founders.map(|name| cluster.kill_node(name))).await;
    for name in founders {
        let (machine_directory, image_directory) = list_paths(&cluster, name);
        copy_directory(&machine_directory, &image_directory).unwrap();
        cluster.restart_node(name);
    }
    cluster.wait_until_ready().await;
    let (port, _reservation) = reserve_base_port();
    for ((index, name), zone) in (0..).zip(successors).zip(["a", "b", "c"]) {
        cluster.add_node(name, "us-east", zone, port + index).await;
    }
    cluster.wait_until_ready().await;
    for name in founders {
        cluster.run_command(&format!("drain {name}")).await.unwrap();
    }
    let is_drained = |topology: &Topology| founders.iter().all(|name| count_replicas(topology, name) == 0);
    cluster.wait_for_placement("the founders have no replica", is_drained).await;

    join_all(founders.iter().chain(&successors).map(|name| cluster.kill_node(name))).await;
    for name in founders {
        let (machine_directory, image_directory) = list_paths(&cluster, name);
        copy_directory(&image_directory, &machine_directory).unwrap();
        cluster.restart_node(name);
    }
    let send_read = async |cluster: &TestCluster| {
        let body = json!({"keys": [["count"]]});
        cluster.send_request(founders[0], "POST", "/v1/databases/game/read", Some(body)).await
    };
    wait_until("the founders serve their old state", async || {
        cluster.is_node_ready(founders[0]).await && send_read(&cluster).await.0 == 200
    })
    .await;
    successors.into_iter().for_each(|name| cluster.restart_node(name));
    wait_until("the founders refuse strong reads", async || {
        send_read(&cluster).await.1.to_string().contains("has 2 histories")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_nodes_replace_every_founding_node() {
    let mut cluster = start_cluster(1, 3).await;
    let databases = cluster.create_databases("us-east", Survive::Zone, 3, "us-east").await;
    let error = cluster.run_command("drain us-east-1").await.unwrap_err();
    assert!(error.contains("has 2 active nodes besides \"us-east-1\", expected at least 3"), "{error}");

    let (port, _reservation) = reserve_base_port();
    for (index, zone) in (0..).zip(["a", "b", "c"]) {
        cluster.add_node(&format!("new-{zone}"), "us-east", zone, port + index).await;
    }
    cluster.wait_until_ready().await;
    let client = cluster.connect_client("us-east").await;
    let writer =
        Writer::start(databases.iter().map(|database| client.get_database(database.get_name())).collect());
    let is_balanced = |topology: &Topology| {
        let mut replica_counts =
            topology.nodes.values().map(|node| count_replicas(topology, &node.spec.name));
        topology.shards.len() == 7 && replica_counts.all(|count| (3..=4).contains(&count))
    };
    assert_eq!(
        count_min_zones(&cluster.wait_for_placement("the new nodes have their share", is_balanced).await),
        3
    );

    let error = cluster.run_command("remove us-east-1").await.unwrap_err();
    assert!(error.contains("is not draining"), "{error}");
    let removed_node = cluster.get_node("us-east-1").clone();
    for name in ["us-east-1", "us-east-2", "us-east-3"] {
        cluster.run_command(&format!("drain {name}")).await.unwrap();
        let is_empty = async || {
            cluster.get_json::<NodeStatus>(name, "/v1/node/status").await.unwrap().replicas.is_empty()
        };
        wait_until("the drained node has deleted its replicas", async || is_empty().await.then_some(()))
            .await;
        if name != removed_node.name {
            cluster.kill_node(name).await;
        }
        cluster.run_command(&format!("remove {name}")).await.unwrap();
    }

    // The removed node still runs with a valid certificate, and no other node serves it.
    wait_until("the removed node is refused", async || {
        let request = cluster.http.get(format!("{}/v1/databases", removed_node.url));
        let response = request.bearer_auth(&cluster.file.admin_token).send().await.unwrap();
        (response.status() == 503).then_some(())
    })
    .await;
    rustix::process::kill_process(
        rustix::process::Pid::from_raw(removed_node.pid.unwrap() as i32).unwrap(),
        rustix::process::Signal::KILL,
    )
    .unwrap();
    writer.stop_and_verify().await;

    // This node's specification names no living founder.
    cluster.add_node("late", "us-east", "a", port + 3).await;
    cluster
        .wait_for_placement("the late node has replicas", |topology| count_replicas(topology, "late") > 0)
        .await;
    cluster.reopen_cluster().await;
    let names: Vec<_> = cluster.file.nodes.iter().map(|node| &node.name).collect();
    // The file lists the nodes by their ids, which are random.
    let (topology, mut expected_names) =
        (cluster.fetch_topology().await, ["new-a", "new-b", "new-c", "late"]);
    expected_names.sort_by_key(|name| topology.find_node(name).unwrap().spec.id);
    assert_eq!(names, expected_names);
    assert!(cluster.run_command("show").await.unwrap().contains("late"));
    let database = cluster.connect_client("us-east").await.get_database(databases[0].get_name());
    let read = database.read(ReadRequest { keys: vec![key!["value", 1]], ..Default::default() }).await;
    assert_eq!(read.unwrap().entries[0].as_ref().unwrap().value, Value::Int(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn added_region_hosts_databases_and_completes_region_survival() {
    let mut cluster = start_cluster(2, 3).await;
    let error = cluster.run_command("add-region lunar --rtt-ms=20").await.unwrap_err();
    assert!(error.contains("rtt_ms has 1 elements, expected 2"), "{error}");
    let output = cluster.run_command("add-region lunar --rtt-ms=20,30").await.unwrap();
    assert!(output.contains("once 2 of its nodes run"), "{output}");
    let (port, _reservation) = reserve_base_port();
    for (index, zone) in (0..).zip(["a", "b", "c"]) {
        cluster.add_node(&format!("lunar-{zone}"), "lunar", zone, port + index).await;
        if index == 0 {
            wait_until("the first node is ready", async || cluster.is_node_ready("lunar-a").await).await;
            // Its controller has had several rounds by then.
            tokio::time::sleep(Duration::from_secs(5)).await;
            let definition = Some(serde_json::json!({"home_region": "lunar"}));
            let (status, reply) =
                cluster.send_request("lunar-a", "PUT", "/v1/databases/early", definition).await;
            assert!(
                status == 400 && reply.to_string().contains("once 2 of its nodes run"),
                "{status} {reply}"
            );
        }
    }
    // The catalog, 3 shards in each region, and one region-survivable shard in each.
    let is_complete = |topology: &Topology| {
        let wide_shards =
            topology.shards.values().filter(|shard| shard.id.0 == 0 || shard.survive == Survive::Region);
        let region_counts: Vec<_> = wide_shards
            .map(|shard| shard.members.iter().map(|node| node.get_region()).collect::<BTreeSet<_>>().len())
            .collect();
        topology.shards.len() == 13 && region_counts == [3; 4]
    };
    cluster.wait_for_placement("every region has its shards", is_complete).await;
    let mut databases = cluster.create_databases("lunar", Survive::Zone, 3, "us-east").await;
    databases.extend(cluster.create_databases("us-east", Survive::Region, 1, "lunar").await);
    Writer::start(databases).stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_catalog_gets_later_nodes_shards_and_regions_from_a_copy() {
    let mut cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20"]).await;
    let topology = cluster.fetch_topology().await;
    let voters = &topology.shards[&ShardId::CATALOG].members;
    let names: Vec<_> = voters.iter().map(|&node| topology.get_node_name(node)).collect();
    let image_directory = cluster.directory.path().to_owned();
    join_all(names.iter().map(|name| cluster.kill_node(name))).await;
    for name in &names {
        copy_directory(cluster.get_data_directory(name), &image_directory.join(name)).unwrap();
        cluster.restart_node(name);
    }
    cluster.wait_until_ready().await;

    cluster.run_command("add-region lunar --rtt-ms=20,30").await.unwrap();
    let (port, _reservation) = reserve_base_port();
    cluster.add_node("later", "us-west", "a", port).await;
    let is_shard_founded = |later: &Topology| {
        later.shards.len() > topology.shards.len() && later.shards.values().all(|shard| shard.is_founded())
    };
    let expected = wait_until("all copies have a further shard", async || {
        let mut topology = None;
        for node in &cluster.file.nodes {
            topology = Some(cluster.get_json(&node.name, "/v1/cluster").await.filter(is_shard_founded)?);
        }
        topology
    })
    .await;
    join_all(names.iter().map(|name| cluster.kill_node(name))).await;
    for name in &names {
        copy_directory(&image_directory.join(name), cluster.get_data_directory(name)).unwrap();
        std::fs::remove_dir_all(cluster.get_log_path(name).with_file_name("watermarks")).unwrap();
        cluster.restart_node(name);
    }
    cluster.accept_data_loss(&names).await;

    let actual: Topology = wait_until("a resumed node has the further shard", async || {
        cluster.get_json(&names[0], "/v1/cluster").await.filter(is_shard_founded)
    })
    .await;
    assert_eq!((&actual.regions, &actual.nodes), (&expected.regions, &expected.nodes));
    for shard in expected.shards.values() {
        assert_eq!(actual.shards[&shard.id].founders, shard.founders);
    }
    cluster.wait_until_ready().await;
}

/// How nodes continue from old data directories.
#[derive(Clone, Copy, PartialEq)]
enum Resumption {
    AcceptedLoss,
    DeletedWatermarks,
    MachineImages,
}

/// Founds shards, resumes the catalog from before them while no running node knows them, and founds shards again.
async fn assert_distinct_shard_ids(resumption: Resumption) {
    let mut cluster = TestCluster::start(&["--regions=1"]).await;
    let names: Vec<_> = cluster.file.nodes.iter().map(|node| node.name.clone()).collect();
    let topology = cluster.fetch_topology().await;
    let ports = [reserve_base_port(), reserve_base_port()];
    let found_shards = async |cluster: &mut TestCluster, name, port| {
        cluster.add_node(name, "us-east", "a", port).await;
        wait_until("the region has a further shard", async || {
            let later: Topology = cluster.get_json(&names[0], "/v1/cluster").await?;
            let shards = later.shards.values().filter(|shard| !topology.shards.contains_key(&shard.id));
            let ids = BTreeSet::from_iter(shards.filter(|shard| shard.is_founded()).map(|shard| shard.id));
            (!ids.is_empty()).then_some(ids)
        })
        .await
    };
    let image_directory = cluster.directory.path().to_owned();
    let get_watermark_directory =
        |cluster: &TestCluster, name| cluster.get_log_path(name).with_file_name("watermarks");
    let get_watermark_image = |name| image_directory.join(format!("{name}-watermarks"));
    // The images must include the first watermarks.
    tokio::time::sleep(Duration::from_secs(2)).await;
    join_all(names.iter().map(|name| cluster.kill_node(name))).await;
    for name in &names {
        copy_directory(cluster.get_data_directory(name), &image_directory.join(name)).unwrap();
        copy_directory(&get_watermark_directory(&cluster, name), &get_watermark_image(name)).unwrap();
        cluster.restart_node(name);
    }
    cluster.wait_until_ready().await;
    let lost_ids = found_shards(&mut cluster, "first", ports[0].0).await;

    join_all(names.iter().map(String::as_str).chain(["first"]).map(|name| cluster.kill_node(name))).await;
    for name in &names {
        copy_directory(&image_directory.join(name), cluster.get_data_directory(name)).unwrap();
        let watermark_directory = get_watermark_directory(&cluster, name);
        match resumption {
            Resumption::AcceptedLoss => {}
            Resumption::DeletedWatermarks => std::fs::remove_dir_all(watermark_directory).unwrap(),
            Resumption::MachineImages => {
                copy_directory(&get_watermark_image(name), &watermark_directory).unwrap()
            }
        }
        cluster.restart_node(name);
    }
    if resumption == Resumption::AcceptedLoss {
        cluster.accept_data_loss(&names).await;
    }
    for name in &names {
        wait_until("the node is ready", async || cluster.is_node_ready(name).await).await;
    }
    let ids = found_shards(&mut cluster, "second", ports[1].0).await;
    assert!(ids.is_disjoint(&lost_ids), "the new shards are {ids:?}, and the lost ones {lost_ids:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_catalog_does_not_reuse_the_id_of_a_shard_that_no_running_node_knows() {
    assert_distinct_shard_ids(Resumption::AcceptedLoss).await;
    assert_distinct_shard_ids(Resumption::DeletedWatermarks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn catalog_on_machine_images_does_not_reuse_a_shard_id() {
    assert_distinct_shard_ids(Resumption::MachineImages).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replication_is_restored_after_a_destroyed_node_and_a_destroyed_zone() {
    let mut cluster = start_cluster(1, 9).await;
    let writer = Writer::start(cluster.create_databases("us-east", Survive::Zone, 9, "us-east").await);
    // This node is the controller.
    cluster.destroy_node("us-east-1").await;
    let topology = cluster
        .wait_for_placement("the node is replaced", |topology| count_replicas(topology, "us-east-1") == 0)
        .await;
    assert_eq!(count_min_zones(&topology), 3);

    let zone_nodes = ["us-east-2", "us-east-5", "us-east-8"];
    for name in zone_nodes {
        cluster.destroy_node(name).await;
    }
    let is_repaired = |topology: &Topology| zone_nodes.iter().all(|name| count_replicas(topology, name) == 0);
    assert_eq!(count_min_zones(&cluster.wait_for_placement("the zone is replaced", is_repaired).await), 2);

    cluster.wait_for_problem(r#"the active nodes are in the zones ["a", "c"], expected at least 3"#).await;
    cluster.run_command("drain us-east-1").await.unwrap();
    cluster.run_command("remove us-east-1").await.unwrap();
    for name in zone_nodes {
        cluster.restart_node(name);
    }
    cluster
        .wait_for_placement("every shard spans three zones", |topology| count_min_zones(topology) == 3)
        .await;
    let status = cluster.run_status(&["--wait-s=120"]).await;
    assert!(status.contains("The cluster is healthy"), "{status}");
    writer.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn databases_commit_without_the_catalog_across_a_node_restart() {
    let mut cluster = start_cluster(3, 3).await;
    let regions = cluster.file.regions.clone();
    let databases = cluster.create_databases(&regions[2], Survive::Zone, 3, &regions[2]).await;
    let restarted_name = format!("{}-1", regions[2]);
    cluster.wait_for_stored_catalog(&restarted_name).await;
    for index in 2..=3 {
        let name = format!("{}-{index}", regions[2]);
        wait_until("the node has the catalog", async || {
            cluster.get_json::<Topology>(&name, "/v1/cluster").await
        })
        .await;
    }
    let writer = Writer::start(databases);
    for node in cluster.file.nodes.iter().filter(|node| node.region != regions[2]) {
        cluster.kill_node(&node.name).await;
    }
    cluster.kill_node(&restarted_name).await;
    cluster.restart_node(&restarted_name);
    wait_until("the node serves", async || {
        cluster.get_json::<NodeStatus>(&restarted_name, "/v1/node/status").await
    })
    .await;

    let path = format!("/v1/databases/{}-zone-0/read", regions[2]);
    let (status, _) =
        cluster.send_request(&restarted_name, "POST", &path, Some(json!({"keys": [["value", 1]]}))).await;
    assert_eq!(status, 200);
    assert_eq!(cluster.send_request(&restarted_name, "GET", "/v1/databases", None).await.0, 503);
    let status = cluster.run_status(&[]).await;
    assert!(status.contains("catalog: shard 0.0 has no quorum"), "{status}");
    writer.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disk_gets_the_catalog_from_a_peer_and_then_refuses_a_removed_node() {
    let mut cluster = start_cluster(3, 4).await;
    let region = cluster.file.regions[2].clone();
    let topology = cluster.fetch_topology().await;
    let names: Vec<_> =
        topology.rank_tree_nodes(RegionId(2)).into_iter().map(|node| topology.get_node_name(node)).collect();
    // In the founding topology, the removed node is the preferred parent of the erased one.
    let (removed_name, witness_names, erased_name) = (&names[0], &names[1..3], &names[3]);
    cluster.run_command(&format!("drain {removed_name}")).await.unwrap();
    // It does not run during its removal, so its copy lacks that.
    cluster.kill_node(removed_name).await;
    let removed_node = cluster.get_node(removed_name).clone();
    cluster.run_command(&format!("remove {removed_name}")).await.unwrap();
    commit_value(&cluster.create_database("game", &region).await, 1, 0).await;
    cluster.wait_for_placement("the placement is stable", |_| true).await;
    let is_stored =
        async || cluster.send_request(erased_name, "POST", "/v1/cluster/confirm", None).await.0 == 200;
    wait_until("every node has stored its copy", is_stored).await;
    for node in cluster.file.nodes.iter().filter(|node| node.name != *erased_name) {
        cluster.kill_node(&node.name).await;
    }
    cluster.destroy_node(erased_name).await;
    std::fs::remove_dir_all(cluster.get_data_directory(erased_name).with_file_name("watermarks")).unwrap();
    cluster.file.nodes.push(removed_node);
    cluster.restart_node(removed_name);
    cluster.restart_node(erased_name);

    let fetch_answer = async |cluster: &TestCluster| {
        let status: serde_json::Value = cluster.get_json(removed_name, "/v1/cluster/status").await?;
        status["nodes"].as_array()?.iter().find(|node| node["name"] == **erased_name).cloned()
    };
    let is_connected = async || fetch_answer(&cluster).await.filter(|answer| answer["status"].is_object());
    wait_until("the removed node reaches the erased one", is_connected).await;
    // This request takes 5 s, in which the erased node must not copy its only peer.
    assert_eq!(cluster.send_request(erased_name, "GET", "/v1/databases/game", None).await.0, 503);
    assert_eq!(cluster.read_metric(erased_name, "kuroshio_catalog_sequence").await, 0.0);

    witness_names.iter().for_each(|name| cluster.restart_node(name));
    let reply = wait_until("the erased node serves the database", async || {
        let body = Some(json!({"keys": [["value", 1]]}));
        let (status, reply) =
            cluster.send_request(erased_name, "POST", "/v1/databases/game/read", body).await;
        (status == 200).then_some(reply)
    })
    .await;
    assert_eq!(reply["entries"][0]["value"], json!({"int": 1}));
    let is_refused = async || fetch_answer(&cluster).await.filter(|answer| answer["status"].is_null());
    wait_until("the erased node refuses the removed one", is_refused).await;
    cluster.wait_for_problem("catalog: shard 0.0 has no quorum").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn region_survivable_databases_outlive_their_home_region() {
    let cluster = start_cluster(3, 3).await;
    let regions = cluster.file.regions.clone();
    let home = &regions[0];
    let mut databases = cluster.create_databases(home, Survive::Region, 1, &regions[1]).await;
    databases.extend(cluster.create_databases(&regions[2], Survive::Zone, 3, &regions[1]).await);
    let writer = Writer::start(databases);
    let local_writer = Writer::start(cluster.create_databases(home, Survive::Zone, 3, home).await);
    let client = cluster.connect_client(&regions[2]).await;
    let wait_for_leader = async |is_at_home: bool| {
        wait_until("the leader is in the expected region", async || {
            let leader = client.describe_database(&format!("{home}-region-0")).await.ok()?.leader?;
            ((cluster.get_node(&leader).region == *home) == is_at_home).then_some(())
        })
        .await
    };

    cluster.isolate_region(Some(home)).await;
    wait_for_leader(false).await;
    local_writer.stop_and_verify().await;
    Writer::start(cluster.create_databases(&regions[1], Survive::Zone, 1, &regions[2]).await)
        .stop_and_verify()
        .await;
    cluster.isolate_region(None).await;
    wait_for_leader(true).await;
    cluster.wait_for_placement("every shard has recovered", |_| true).await;

    for index in 1..=3 {
        cluster.destroy_node(&format!("{home}-{index}")).await;
    }
    wait_for_leader(false).await;
    writer.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn region_that_is_only_cut_off_is_not_retired() {
    let mut cluster = start_cluster(2, 3).await;
    cluster.isolate_region(Some("us-west")).await;
    let error = cluster.run_command("retire-region us-west --new-home=us-east").await.unwrap_err();
    assert!(error.contains("node \"us-west-1\" runs"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn destroyed_region_is_replaced_unaided_and_then_retired() {
    let mut cluster = start_cluster(3, 3).await;
    let regions = cluster.file.regions.clone();
    let (home, new_home) = (&regions[0], &regions[1]);
    let databases = cluster.create_databases(home, Survive::Region, 2, &regions[2]).await;
    let writer = Writer::start_with_moves(databases, 1);
    let lost_name = cluster.create_databases(home, Survive::Zone, 1, home).await[0].get_name().to_owned();
    let retirement = format!("retire-region {home} --new-home={new_home}");
    let error = cluster.run_command(&format!("{retirement} --accept-data-loss")).await.unwrap_err();
    assert!(error.contains("expected all its nodes to be stopped"), "{error}");

    for index in 1..=3 {
        cluster.destroy_node(&format!("{home}-{index}")).await;
    }
    let catalog_members = wait_until("no shard that spans regions has a replica there", async || {
        let topology = cluster.fetch_topology().await;
        let mut wide_shards = topology.shards.values().filter(|shard| shard.survive == Survive::Region);
        let is_restored = wide_shards
            .all(|shard| shard.members.len() == 3 && shard.iter_nodes().all(|node| node.get_region().0 != 0));
        let members = topology.shards[&ShardId::CATALOG].members.iter();
        is_restored.then(|| members.map(|&node| topology.get_node_name(node)).collect::<Vec<_>>())
    })
    .await;
    // With 2 replicas, this second failure would stop the catalog.
    cluster.kill_node(&catalog_members[0]).await;
    let other_databases = cluster.create_databases(new_home, Survive::Zone, 1, &regions[2]).await;
    cluster.restart_node(&catalog_members[0]);

    let error = cluster.run_command(&retirement).await.unwrap_err();
    assert!(error.contains("holds the only replicas of 1 databases"), "{error}");
    let error = cluster.run_command(&format!("retire-region {home} --new-home={home}")).await.unwrap_err();
    assert!(error.contains("expected a region with nodes other than"), "{error}");
    for moved_count in [2, 0] {
        let output = cluster.run_command(&format!("{retirement} --accept-data-loss")).await.unwrap();
        assert!(output.contains(&format!("Moved {moved_count} ")) && output.contains(&lost_name), "{output}");
    }
    let client = cluster.connect_client(new_home).await;
    client.delete_database(&lost_name).await.unwrap();
    let (records, _) = client.list_databases(None, 10).await.unwrap();
    assert!(
        records.len() == 3 && records.iter().all(|record| record.home_region == *new_home),
        "{records:?}"
    );
    writer.stop_and_verify().await;

    assert_eq!(cluster.file.nodes.len(), 6);
    // With 2 regions, no database becomes region-survivable, and the cluster is unhealthy while one is.
    cluster.wait_for_problem("expected at least 3 regions").await;
    let (node_name, other_name) = (&cluster.file.nodes[0].name, other_databases[0].get_name());
    let [deleted_name, moved_name] = [0, 1].map(|index| format!("{home}-region-{index}"));
    client.delete_database(&deleted_name).await.unwrap();
    for (method, path) in [("PUT", "new"), ("PUT", &deleted_name), ("POST", &format!("{other_name}/move"))] {
        let body = Some(json!({"home_region": new_home, "survive": "region"}));
        let (status, reply) =
            cluster.send_request(node_name, method, &format!("/v1/databases/{path}"), body).await;
        assert!(status == 400 && reply.to_string().contains("requires 3 regions"), "{path}: {reply}");
    }
    client.move_database(&moved_name, new_home, Some(kuroshio_client::Survive::Zone)).await.unwrap();
    let status = cluster.run_status(&["--wait-s=120"]).await;
    assert!(status.contains("The cluster is healthy"), "{status}");
    Writer::start(other_databases).stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn databases_commit_without_a_controller_across_a_node_restart() {
    let mut cluster = start_cluster(2, 6).await;
    let topology = cluster.wait_for_placement("the cluster is placed", |_| true).await;
    let databases = cluster.create_databases("us-west", Survive::Zone, 6, "us-west").await;
    // The databases are placed on shards 1 to 6 in turn, and shard 1 is the control shard.
    let get_members = |index: u16| &topology.shards[&ShardId::new(RegionId(1), index)].members;
    let failed_nodes = &get_members(1)[..2];
    let unaffected_indexes: Vec<_> =
        (2..=6).filter(|&index| failed_nodes.iter().all(|node| !get_members(index).contains(node))).collect();
    let restarted_name = topology.get_node_name(get_members(unaffected_indexes[0])[0]);
    let select_databases =
        |indexes: &[u16]| indexes.iter().map(|&index| databases[usize::from(index) - 1].clone()).collect();
    let writer = Writer::start(select_databases(&unaffected_indexes));
    cluster.wait_for_stored_catalog(&restarted_name).await;

    for &node in failed_nodes {
        cluster.kill_node(&topology.get_node_name(node)).await;
    }
    wait_until("the status names the control shard", async || {
        let expected = "region us-west: control shard 1.1 has no quorum";
        cluster.run_status(&[]).await.contains(expected).then_some(())
    })
    .await;
    cluster.kill_node(&restarted_name).await;
    cluster.restart_node(&restarted_name);
    let path = format!("/v1/databases/us-west-zone-{}/read", unaffected_indexes[0] - 1);
    wait_until("the node serves", async || {
        cluster.get_json::<NodeStatus>(&restarted_name, "/v1/node/status").await
    })
    .await;
    wait_until("the node answers a read", async || {
        let body = Some(json!({"keys": [["count"]]}));
        (cluster.send_request(&restarted_name, "POST", &path, body).await.0 == 200).then_some(())
    })
    .await;
    writer.stop_and_verify().await;

    for &node in failed_nodes {
        cluster.restart_node(&topology.get_node_name(node));
    }
    let status = cluster.run_status(&["--wait-s=120"]).await;
    assert!(status.contains("The cluster is healthy"), "{status}");
}

#[tokio::test(flavor = "multi_thread")]
async fn region_survivable_replica_is_replaced_in_its_own_region() {
    let cluster = start_cluster(3, 4).await;
    let regions = cluster.file.regions.clone();
    let writer = Writer::start(cluster.create_databases(&regions[0], Survive::Region, 1, &regions[0]).await);
    let topology = cluster.fetch_topology().await;
    let shard =
        topology.shards.values().find(|shard| shard.id.0 != 0 && shard.survive == Survive::Region).unwrap();
    let (failed_node, failed_node_name) = (shard.members[1], topology.get_node_name(shard.members[1]));
    cluster.destroy_node(&failed_node_name).await;
    cluster
        .wait_for_placement("the replica is replaced", |topology| {
            let members = &topology.shards[&shard.id].members;
            count_replicas(topology, &failed_node_name) == 0
                && members.iter().any(|node| node.get_region() == failed_node.get_region())
        })
        .await;
    writer.stop_and_verify().await;
}

/// Returns a bundle that sets 16 keys to 64,000 random bytes each.
fn build_large_bundle(index: u32) -> Bundle {
    let mutations = (0..16u32).map(|part| {
        let value = Value::Bytes((0..64_000).map(|_| rand::random()).collect::<Vec<u8>>().into());
        Mutation::Set { key: key!["large", index, part], value, expiry: None }
    });
    Bundle { checks: Vec::new(), mutations: mutations.collect() }
}

fn list_dedicated_names(topology: &Topology) -> BTreeSet<&str> {
    let names = topology.shards.values().filter_map(|shard| match &shard.purpose {
        ShardPurpose::Dedicated(name) => Some(name.as_str()),
        _ => None,
    });
    names.collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_and_large_databases_get_shards_of_their_own() {
    // The writer's databases have at most 34 requests per second, and each shard has one of them.
    let thresholds = "--set=placement = { hot_requests_per_s = 200, large_database_mib = 2 }";
    let cluster = TestCluster::start(&["--regions=1", FAST_PLACEMENT, thresholds]).await;
    let mut databases = cluster.create_databases("us-east", Survive::Zone, 5, "us-east").await;
    let (large, hot) = (databases.pop().unwrap(), databases.pop().unwrap());
    let writer = Writer::start_with_moves(databases, 3);
    for index in 0..3 {
        assert!(matches!(large.commit(build_large_bundle(index)).await, CommitOutcome::Committed(_)));
    }

    let (client, mut commit_count) = (cluster.connect_client("us-east").await, 0);
    wait_until("both databases have moved", async || {
        let commits = (0..500).map(|_| hot.commit(BundleBuilder::new().add_to_counter(key!["total"], 1)));
        let outcomes = futures::future::join_all(commits).await;
        assert!(outcomes.iter().all(|outcome| matches!(outcome, CommitOutcome::Committed(_))));
        commit_count += 500;
        let topology = cluster.fetch_topology().await;
        assert!(list_dedicated_names(&topology).is_subset(&[hot.get_name(), large.get_name()].into()));
        // A move takes one sequence number.
        let has_moved = async |database: &Database, commit_count: u64| {
            client.describe_database(database.get_name()).await.unwrap().sequence > Some(commit_count)
        };
        (list_dedicated_names(&topology).len() == 2
            && has_moved(&hot, commit_count).await
            && has_moved(&large, 3).await)
            .then_some(())
    })
    .await;
    let read = hot.read(ReadRequest { keys: vec![key!["total"]], ..Default::default() }).await.unwrap();
    assert_eq!(read.entries[0].as_ref().unwrap().value, Value::Int(commit_count as i64));

    // The idle database returns to a shared shard, and the large one stays.
    let is_released = |topology: &Topology| list_dedicated_names(topology) == [large.get_name()].into();
    cluster.wait_for_placement("the hot database's shard is vacant", is_released).await;
    writer.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_databases_spread_over_the_shards_of_added_nodes_by_size() {
    let threshold = "--set=placement = { large_database_mib = 16 }";
    let mut cluster = TestCluster::start(&["--regions=1", FAST_PLACEMENT, threshold]).await;
    let databases = cluster.create_databases("us-east", Survive::Zone, 27, "us-east").await;
    let (filled, written) = databases.split_at(24);
    let writer = Writer::start_with_moves(written.to_vec(), 3);
    for database in filled {
        expect_commit(database.commit(build_large_bundle(0)).await);
    }
    // The new leaders must report databases that they have never served.
    for name in ["us-east-1", "us-east-2", "us-east-3"] {
        cluster.kill_node(name).await;
        cluster.restart_node(name);
        cluster.wait_until_ready().await;
    }
    let (port, _reservation) = reserve_base_port();
    for (index, zone) in (0..).zip(["a", "b", "c"]) {
        cluster.add_node(&format!("new-{zone}"), "us-east", zone, port + index).await;
    }

    // 8 databases on each of 3 shards become 3 to 5 on each of 6.
    wait_until("the expected number of moves has completed", async || {
        let mut move_count = 0.0;
        for node in &cluster.file.nodes {
            cluster.is_node_ready(&node.name).await.then_some(())?;
            move_count += cluster.read_metric(&node.name, "kuroshio_moves_completed_total").await;
        }
        (move_count >= 9.0).then_some(())
    })
    .await;
    let client = cluster.connect_client("us-east").await;
    wait_until("every node holds between a third and two thirds of the databases", async || {
        let mut counts = BTreeMap::new();
        for database in filled {
            for name in client.describe_database(database.get_name()).await.ok()?.replicas {
                *counts.entry(name).or_insert(0) += 1;
            }
        }
        (counts.len() == 6 && counts.values().all(|count| (8..=16).contains(count))).then_some(())
    })
    .await;
    for database in filled {
        assert!(database.get_entry(key!["large", 0, 15]).await.unwrap().is_some());
    }
    writer.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn quotas_refuse_growth_and_deletion_frees_the_disk() {
    let cluster = start_cluster(1, 3).await;
    let put_database = async |name: &str, body| {
        cluster.send_request("us-east-1", "PUT", &format!("/v1/databases/{name}"), Some(body)).await.0
    };
    assert_eq!(put_database("slow", json!({"home_region": "us-east", "max_commits_per_s": 1})).await, 201);
    let commits = (0..20).map(|index| {
        cluster.send_request(
            "us-east-2",
            "POST",
            "/v1/databases/slow/commit",
            Some(json!({"request_id": format!("id-{index}")})),
        )
    });
    let replies = futures::future::join_all(commits).await;
    assert!(replies.iter().any(|(status, _)| *status == 200));
    assert!(
        replies.iter().any(|(status, body)| *status == 429 && body["reason"] == "rate_limited"),
        "{replies:?}"
    );

    assert_eq!(
        put_database("large", json!({"home_region": "us-east", "max_size_bytes": 80 << 20})).await,
        201
    );
    let client = cluster.connect_client("us-east").await;
    let (database, mut committed_count) = (client.get_database("large"), 0);
    let refusal = loop {
        match database.commit(build_large_bundle(committed_count)).await {
            CommitOutcome::Committed(_) if committed_count < 100 => committed_count += 1,
            outcome => break format!("{outcome:?}"),
        }
    };
    assert!(
        refusal.contains("QuotaExceeded") && (80..=82).contains(&committed_count),
        "{committed_count}: {refusal}"
    );
    let deletion =
        Bundle { checks: Vec::new(), mutations: vec![Mutation::Delete { key: key!["large", 0, 0] }] };
    assert!(matches!(database.commit(deletion).await, CommitOutcome::Committed(_)));

    let wait_for_store_mib = async |description: &str, expected_mib: std::ops::Range<u64>| {
        for node in &cluster.file.nodes {
            let store_directory = cluster.get_data_directory(&node.name).join("store");
            wait_until(description, async || {
                let sizes = store_directory
                    .read_dir()
                    .unwrap()
                    .chain(store_directory.join("history").read_dir().unwrap())
                    .filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()));
                expected_mib.contains(&(sizes.sum::<u64>() >> 20)).then_some(())
            })
            .await;
        }
    };
    wait_for_store_mib("the data is in the store's files", 60..u64::MAX).await;
    client.delete_database("large").await.unwrap();
    wait_for_store_mib("the files are deleted", 0..5).await;
}
