//! One replica has a small file system. No backlog or snapshot fills it, and deletions reach it.

use std::ops::Range;
use std::time::Duration;

use kuroshio_client::{
    BundleBuilder, CommitOutcome, Database, UnknownReason, Value, generate_request_id, key,
};
use kuroshio_node::Faults;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::sleep;

use crate::common::{SmallFileSystem, TestCluster, WAIT_TIMEOUT, expect_commit, wait_until};
use crate::ledger::DATABASE_NAME;

/// Keeps a paused follower a voter. After a removal it would return as a learner, which may not use the disk reserve.
const MEMBER_TIMEOUT_FLAG: &str = "--set=testing.member_timeout_ms = 3600000";

struct Fixture {
    cluster: TestCluster,
    /// It is reached through the leader.
    database: Database,
    leader: String,
    /// The follower on `disk`, and the other one.
    follower: String,
    other: String,
    disk: SmallFileSystem,
}

impl Fixture {
    async fn start(flags: &[&str]) -> Self {
        let common_flags =
            ["--regions=1", "--set=disk_reserve_mib = 64", "--set=placement.leader_delay_ms = 3600000"];
        let mut cluster = TestCluster::start(&[&common_flags, flags].concat()).await;
        cluster.create_database(DATABASE_NAME, &cluster.file.regions[0]).await;
        cluster.wait_until_ready().await;
        let [leader, other, follower] = cluster.list_roles().await;
        let disk = mount_disk(&mut cluster, &follower).await;
        let database = cluster.connect_gateway(&leader, WAIT_TIMEOUT).await.get_database(DATABASE_NAME);
        Self { cluster, database, leader, follower, other, disk }
    }

    async fn mount_source_disks(&mut self) -> [SmallFileSystem; 2] {
        [mount_disk(&mut self.cluster, &self.other).await, mount_disk(&mut self.cluster, &self.leader).await]
    }

    /// Makes the absent node need a snapshot. A full disk retains no log for it.
    async fn truncate_logs(&self, sources: [(&str, &SmallFileSystem); 2]) {
        // They exceed the buffers of the connection.
        write_bundles(&self.database, 0..20).await;
        futures::future::join_all(sources.map(|(name, disk)| self.release_log(name, disk))).await;
        sources.iter().for_each(|(_, disk)| disk.remove_foreign_file());
    }

    /// Takes `disk` below its reserve, and waits until its node `name` has flushed the store and truncated the log.
    async fn release_log(&self, name: &str, disk: &SmallFileSystem) {
        // An outdated reserve would not cover the flush.
        wait_until("the reserve is constant", async || {
            let reserve_bytes = self.cluster.read_status(name).await.disk.reserve_bytes;
            sleep(Duration::from_secs(1)).await;
            let status = self.cluster.read_status(name).await;
            status.disk.reserve_bytes.abs_diff(reserve_bytes) < 2 << 20
                && status.replicas.iter().all(|replica| replica.applied_index == replica.last_entry.1)
        })
        .await;
        wait_until("the log is truncated", async || {
            disk.write_foreign_file((self.cluster.read_status(name).await.disk.reserve_bytes >> 20) - 8);
            self.cluster.read_metric(name, "kuroshio_replica_log_bytes").await < 100_000.0
        })
        .await;
    }

    /// Returns the index of the leader's replica whose log grows with the commits of the database `name`.
    async fn find_shard(&self, name: &str) -> usize {
        let database = self.cluster.connect_gateway(&self.leader, WAIT_TIMEOUT).await.get_database(name);
        let previous_replicas = self.cluster.read_status(&self.leader).await.replicas;
        for _ in 0..20 {
            expect_commit(database.commit(BundleBuilder::new().delete_key(key!["probe"])).await);
        }
        wait_until("a replica reports the commits", async || {
            let replicas = self.cluster.read_status(&self.leader).await.replicas;
            replicas
                .iter()
                .zip(&previous_replicas)
                .position(|(replica, previous)| replica.commit_index >= previous.commit_index + 20)
        })
        .await
    }

    /// Creates databases until one is in the shard of `self.database`, or in another one.
    async fn create_neighbor(&self, shares_shard: bool) -> String {
        let shard = self.find_shard(DATABASE_NAME).await;
        for name in (0..100).map(|index| format!("neighbor-{index}")) {
            self.cluster.create_database(&name, &self.cluster.file.regions[0]).await;
            if (self.find_shard(&name).await == shard) == shares_shard {
                return name;
            }
        }
        panic!("no database has shares_shard {shares_shard}");
    }

    async fn fill_neighbor(&self, name: &str, bundle_count: u32) {
        let client = self.cluster.connect_gateway(&self.leader, WAIT_TIMEOUT).await;
        write_bundles(&client.get_database(name), 0..bundle_count).await;
    }

    async fn delete_database(&self, name: &str) {
        self.cluster.connect_gateway(&self.leader, WAIT_TIMEOUT).await.delete_database(name).await.unwrap();
    }

    /// Leaves the follower `free_mib`, after it has flushed its store and released its log.
    async fn fill_disk(&self, free_mib: u64) {
        self.wait_for_catch_up().await;
        self.release_log(&self.follower, &self.disk).await;
        self.disk.write_foreign_file(free_mib);
        assert!(self.disk.measure_free_mib() + 8 >= free_mib, "the reserve is below free_mib {free_mib}");
        let client = self.cluster.connect_gateway(&self.leader, Duration::from_secs(1)).await;
        wait_until("the shard refuses growth", async || {
            let bundle = BundleBuilder::new().set_value(key!["probe"], Value::Int(0));
            let outcome = client.get_database(DATABASE_NAME).commit(bundle).await;
            matches!(outcome, CommitOutcome::Unknown { cause, .. } if cause.reason == UnknownReason::DiskFull)
        })
        .await;
    }

    async fn wait_for_log_line(&self, name: &str, text: &str) {
        wait_until(&format!("{name} logs {text:?}"), async || {
            let log = std::fs::read_to_string(self.cluster.get_log_path(name)).unwrap();
            assert!(!log.contains("No space left"), "{name} has filled its disk");
            log.contains(text)
        })
        .await;
    }

    /// Waits until each replica of the follower has applied what is committed now. It fails if the process has ended.
    async fn wait_for_catch_up(&self) {
        let expected_replicas = self.cluster.read_status(&self.leader).await.replicas;
        wait_until("the follower has caught up", async || {
            let replicas = self.cluster.read_status(&self.follower).await.replicas;
            expected_replicas.iter().all(|expected| {
                replicas.iter().any(|replica| {
                    replica.shard == expected.shard && replica.applied_index >= expected.commit_index
                })
            })
        })
        .await;
    }

    async fn assert_removals_succeed(&self) {
        expect_commit(self.database.commit(BundleBuilder::new().delete_key(key!["blob", 0, 0])).await);
        let pop = json!({"op": "pop", "prefix": ["blob"], "count": 1});
        for (route, mut body) in [("commit", json!({"mutations": [pop]})), ("cancel", json!({}))] {
            body["request_id"] = generate_request_id().to_string().into();
            let path = format!("/v1/databases/{DATABASE_NAME}/{route}");
            let (status, reply) = self.cluster.send_request(&self.leader, "POST", &path, Some(body)).await;
            assert_eq!(status, 200, "{route}: {reply}");
        }
    }
}

/// Restarts the node `name` on a small file system, and waits until it is a voter of all its shards.
pub async fn mount_disk(cluster: &mut TestCluster, name: &str) -> SmallFileSystem {
    let wait_for_voters = async |cluster: &TestCluster| {
        wait_until("every shard has three voters", async || {
            let replicas = cluster.read_status(name).await.replicas;
            cluster.is_node_ready(name).await && replicas.iter().all(|replica| replica.voters.len() == 3)
        })
        .await
    };
    wait_for_voters(cluster).await;
    cluster.stop_node(name, Signal::TERM).await;
    let disk = SmallFileSystem::adopt_directory(cluster.get_data_directory(name), 768);
    cluster.restart_node(name);
    wait_for_voters(cluster).await;
    disk
}

/// Commits one bundle of 960 incompressible kB for each of `indexes`.
pub async fn write_bundles(database: &Database, indexes: Range<u32>) {
    for bundle_index in indexes {
        let set_value = |bundle: BundleBuilder, index: u32| {
            let mut bytes = vec![0; 60_000];
            rand::fill(&mut bytes[..]);
            bundle.set_value(key!["blob", bundle_index, index], bytes)
        };
        expect_commit(database.commit((0..16).fold(BundleBuilder::new(), set_value)).await);
    }
}

#[tokio::test]
async fn uncommitted_entries_do_not_fill_the_disk_of_a_voter() {
    let fixture @ Fixture { cluster, database, follower, other, disk, .. } =
        &Fixture::start(&[MEMBER_TIMEOUT_FLAG, "--set=memory_mib = 4096"]).await;
    fixture.fill_disk(40).await;
    cluster.signal_node(follower, Signal::STOP);
    expect_commit(database.commit(BundleBuilder::new().set_value(key!["probe"], Value::Int(1))).await);
    cluster.inject_faults(other, Faults { fsync_stall_ms: u32::MAX, ..Faults::default() }).await;
    let commits = futures::future::join_all((0..60).map(|index| write_bundles(database, index..index + 1)));
    tokio::join!(commits, async {
        sleep(Duration::from_millis(1500)).await;
        cluster.signal_node(follower, Signal::CONT);
        sleep(Duration::from_secs(4)).await;
        assert!(disk.measure_free_mib() >= 8, "free_mib is {}", disk.measure_free_mib());
        cluster.inject_faults(other, Faults::default()).await;
        disk.remove_foreign_file();
    });
    fixture.wait_for_catch_up().await;
}

#[tokio::test]
async fn snapshot_does_not_fill_the_disk_of_a_voter() {
    let mut fixture = Fixture::start(&[MEMBER_TIMEOUT_FLAG]).await;
    let [other_disk, leader_disk] = fixture.mount_source_disks().await;
    write_bundles(&fixture.database, 0..60).await;
    fixture.fill_disk(60).await;
    fixture.cluster.signal_node(&fixture.follower, Signal::STOP);
    fixture.truncate_logs([(&fixture.other, &other_disk), (&fixture.leader, &leader_disk)]).await;
    // The pause exceeds the default timeout of a silent member in every run, not only on a slow machine.
    sleep(Duration::from_secs(10)).await;
    let replicas = fixture.cluster.read_status(&fixture.leader).await.replicas;
    assert!(replicas.iter().all(|replica| replica.voters.contains(&fixture.follower)), "{replicas:?}");
    fixture.cluster.signal_node(&fixture.follower, Signal::CONT);
    // The snapshot fits only once the space of the voter's old copy has returned.
    fixture.wait_for_log_line(&fixture.follower, "installed a snapshot").await;
    fixture.wait_for_catch_up().await;
}

#[tokio::test]
async fn abandoned_snapshot_does_not_flush_without_space() {
    let mut fixture = Fixture::start(&[MEMBER_TIMEOUT_FLAG, "--set=memory_mib = 4096"]).await;
    let [other_disk, leader_disk] = fixture.mount_source_disks().await;
    // The memtables and the tail of the history hold these rows.
    fixture.fill_neighbor(&fixture.create_neighbor(false).await, 30).await;
    fixture.wait_for_catch_up().await;
    fixture.cluster.signal_node(&fixture.follower, Signal::STOP);
    fixture.disk.write_foreign_file(6);
    fixture.truncate_logs([(&fixture.other, &other_disk), (&fixture.leader, &leader_disk)]).await;
    fixture.cluster.signal_node(&fixture.follower, Signal::CONT);
    fixture.wait_for_log_line(&fixture.follower, "abandoning a snapshot").await;
    sleep(Duration::from_secs(2)).await;
    let problems = fixture.cluster.read_status(&fixture.follower).await.problems;
    assert!(
        problems.iter().any(|problem| problem.contains("lacks the space for its snapshot")),
        "{problems:?}"
    );
    fixture.disk.remove_foreign_file();
    fixture.wait_for_catch_up().await;
}

#[tokio::test]
async fn removals_succeed_after_a_catch_up_below_the_reserve() {
    let fixture @ Fixture { cluster, database, follower, .. } = &Fixture::start(&[MEMBER_TIMEOUT_FLAG]).await;
    write_bundles(database, 0..60).await;
    fixture.fill_disk(70).await;
    cluster.signal_node(follower, Signal::STOP);
    write_bundles(database, 60..70).await;
    cluster.signal_node(follower, Signal::CONT);
    fixture.wait_for_catch_up().await;
    sleep(Duration::from_secs(2)).await;
    fixture.assert_removals_succeed().await;
}

#[tokio::test]
async fn removals_and_reads_of_expired_keys_succeed_beside_a_foreign_file() {
    let fixture @ Fixture { cluster, database, leader, .. } = &Fixture::start(&[]).await;
    write_bundles(database, 0..1).await;
    let path = format!("/v1/databases/{DATABASE_NAME}");
    let mutation = json!({"op": "set", "key": ["expiring"], "value": {"int": 1}, "ttl_ms": 10_000});
    let bundle = json!({"request_id": generate_request_id().to_string(), "mutations": [mutation]});
    assert_eq!(cluster.send_request(leader, "POST", &format!("{path}/commit"), Some(bundle)).await.0, 200);
    let expiry = sleep(Duration::from_secs(11));
    fixture.fill_disk(11).await;
    fixture.assert_removals_succeed().await;
    expiry.await;
    let read = json!({"keys": [["expiring"]]});
    let (status, reply) = cluster.send_request(leader, "POST", &format!("{path}/read"), Some(read)).await;
    assert!(status == 200 && reply["entries"][0]["value"].is_null(), "{reply}");
}

#[tokio::test]
async fn deletion_reaches_a_voter_without_space_for_its_backlog() {
    let fixture @ Fixture { cluster, database, follower, disk, .. } =
        &Fixture::start(&[MEMBER_TIMEOUT_FLAG]).await;
    let neighbor = fixture.create_neighbor(true).await;
    fixture.fill_neighbor(&neighbor, 60).await;
    fixture.fill_disk(40).await;
    cluster.signal_node(follower, Signal::STOP);
    write_bundles(database, 0..15).await;
    cluster.signal_node(follower, Signal::CONT);
    fixture.delete_database(&neighbor).await;
    fixture.wait_for_catch_up().await;
    wait_until("the space of the database has returned", async || disk.measure_free_mib() > 90).await;
}

#[tokio::test]
async fn deleted_database_leaves_a_full_disk_that_is_the_source_of_a_snapshot() {
    let mut fixture = Fixture::start(&["--set=placement.snapshot_mib_per_s = 1"]).await;
    let leader_disk = mount_disk(&mut fixture.cluster, &fixture.leader).await;
    let neighbor = fixture.create_neighbor(false).await;
    fixture.fill_neighbor(&neighbor, 30).await;
    // Its snapshot takes two minutes.
    write_bundles(&fixture.database, 0..50).await;
    fixture.cluster.kill_node(&fixture.other).await;
    std::fs::remove_dir_all(fixture.cluster.get_data_directory(&fixture.other)).unwrap();
    fixture.truncate_logs([(&fixture.leader, &leader_disk), (&fixture.follower, &fixture.disk)]).await;
    fixture.cluster.restart_node(&fixture.other);
    fixture.wait_for_log_line(&fixture.other, "installing a snapshot").await;
    fixture.fill_disk(40).await;
    fixture.delete_database(&neighbor).await;
    wait_until("the space of the database has returned", async || fixture.disk.measure_free_mib() > 80).await;
}

#[tokio::test]
async fn node_starts_twice_on_a_disk_that_a_foreign_file_has_filled() {
    let mut cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
    cluster.create_database(DATABASE_NAME, &cluster.file.regions[0]).await;
    let name = cluster.file.nodes[0].name.clone();
    let database = cluster.connect_gateway(&name, WAIT_TIMEOUT).await.get_database(DATABASE_NAME);
    expect_commit(database.commit(BundleBuilder::new().set_value(key!["gold"], Value::Int(7))).await);
    cluster.stop_node(&name, Signal::TERM).await;
    let disk = SmallFileSystem::adopt_directory(cluster.get_data_directory(&name), 200);
    for _ in 0..2 {
        disk.fill_completely();
        cluster.restart_node(&name);
        cluster.wait_until_ready().await;
        let entry = database.get_entry(key!["gold"]).await.unwrap();
        assert_eq!(entry.map(|entry| entry.value), Some(Value::Int(7)));
        cluster.stop_node(&name, Signal::TERM).await;
    }
}

#[tokio::test]
async fn status_names_a_database_before_it_outgrows_the_disk_of_a_follower() {
    let Fixture { cluster, database, follower, other, .. } = &Fixture::start(&[]).await;
    let expected = format!("and {follower} can store at most");
    let has_notice = async || {
        let (_, status) = cluster.send_request(other, "GET", "/v1/cluster/status", None).await;
        let mut notices = status["notices"].as_array().unwrap().iter().flat_map(|notice| notice.as_str());
        notices.any(|notice| notice.contains(DATABASE_NAME) && notice.contains(&expected))
    };
    write_bundles(database, 0..1).await;
    wait_until("the leader reports the size", async || {
        let status = cluster.read_status(&cluster.find_leader(DATABASE_NAME).await).await;
        status.largest_databases.values().any(|size| size.stored_bytes > 0)
    })
    .await;
    assert!(!has_notice().await);
    // The rows and the feed each have 144 MB. The follower reaches its reserve at about 175 MB.
    write_bundles(database, 1..150).await;
    wait_until("the status names the database", has_notice).await;
}
