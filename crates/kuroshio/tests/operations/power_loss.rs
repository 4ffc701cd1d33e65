//! All nodes lose power together, and with it every write that they have not synced.

use std::fs;

use kuroshio_client::Value;
use rustix::process::Signal;

use crate::common::{run_program, wait_until};
use crate::deployment::{Deployment, assert_success};
use crate::load::{Load, assert_committed, build_large_bundle, increment_counter, read_counter};
use crate::tls::probe_node;
use crate::volatile_disk::{TORN_APPEND_BYTES, VolatileDisk};

const NODE_COUNT: usize = 3;

struct VolatileCluster {
    deployment: Deployment,
    disks: [VolatileDisk; NODE_COUNT],
}

impl VolatileCluster {
    /// Copies the files of each node to its machine, and does not sync them.
    fn install_nodes() -> Self {
        let deployment = Deployment::found_cluster(&["east"; NODE_COUNT], "");
        let disks = std::array::from_fn(|index| VolatileDisk::new(&deployment.get_machine_directory(index)));
        Self { deployment, disks }
    }

    async fn start_with_synced_files() -> Self {
        let mut cluster = Self::install_nodes();
        cluster.disks.iter().for_each(VolatileDisk::sync_files);
        cluster.start_nodes().await;
        cluster
    }

    async fn start_nodes(&mut self) {
        for (index, disk) in self.disks.iter().enumerate() {
            self.deployment.spawn_node(index, disk.attach_command(self.deployment.build_node_command(index)));
        }
        self.deployment.wait_until_healthy().await;
        for log in (0..NODE_COUNT).map(|index| self.deployment.read_log(index)) {
            assert!(!log.contains("the data directory is corrupt"), "{log}");
        }
    }

    async fn cut_power(&mut self) {
        (0..NODE_COUNT).for_each(|index| self.deployment.signal_node(index, Signal::KILL));
        self.wait_for_power_loss().await;
    }

    async fn wait_for_power_loss(&mut self) {
        for (index, disk) in self.disks.iter_mut().enumerate() {
            assert!(!self.deployment.wait_for_exit(index).await);
            disk.discard_unsynced_writes();
        }
    }
}

#[tokio::test]
async fn commits_survive_a_power_loss_just_after_the_installation() {
    let mut cluster = VolatileCluster::install_nodes();
    cluster.start_nodes().await;
    let game = cluster.deployment.create_database("game").await;
    assert_committed(increment_counter(&game).await);
    let unsynced_path = cluster.deployment.get_machine_directory(0).join("unsynced");
    fs::write(&unsynced_path, [1; 100]).unwrap();
    cluster.cut_power().await;
    assert_ne!(fs::read(unsynced_path).unwrap_or_default(), [1; 100]);
    cluster.start_nodes().await;
    assert_eq!(read_counter(&game).await, Value::Int(1));
}

#[tokio::test]
async fn commits_survive_a_power_loss_just_after_the_data_was_copied_to_new_disks() {
    let mut cluster = VolatileCluster::install_nodes();
    // These processes are not attached to the disks, so all that they write counts as unsynced.
    cluster.deployment.start_cluster().await;
    let game = cluster.deployment.create_database("game").await;
    assert_committed(increment_counter(&game).await);
    (0..NODE_COUNT).for_each(|index| cluster.deployment.signal_node(index, Signal::KILL));
    for index in 0..NODE_COUNT {
        cluster.deployment.wait_for_exit(index).await;
    }
    cluster.start_nodes().await;
    assert_committed(increment_counter(&game).await);
    cluster.cut_power().await;
    cluster.start_nodes().await;
    assert_eq!(read_counter(&game).await, Value::Int(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_survive_power_losses_under_load() {
    let mut cluster = VolatileCluster::start_with_synced_files().await;
    let game = cluster.deployment.create_database("game").await;
    let mut load = Load::default();
    (0..8).for_each(|_| load.add_sdk_client(game.clone()));
    for _ in 0..3 {
        load.wait_for_commits().await;
        cluster.cut_power().await;
        cluster.start_nodes().await;
    }
    load.verify_counter(&game).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes several GB, because the sizes of the log have no setting"]
async fn relocated_log_entries_survive_a_power_loss() {
    let mut cluster = VolatileCluster::start_with_synced_files().await;
    // The catalog's shard retains the creation for the absent node, and is idle afterwards.
    cluster.deployment.stop_node(2).await;
    let game = cluster.deployment.create_database("game").await;
    let mut load = Load::default();
    load.add_sdk_client(game.clone());
    let segment_path = cluster.deployment.get_machine_directory(0).join("data/log/0000000000000001.log");
    assert!(segment_path.exists());
    while segment_path.exists() {
        assert_committed(game.commit(build_large_bundle()).await);
    }
    cluster
        .deployment
        .spawn_node(2, cluster.disks[2].attach_command(cluster.deployment.build_node_command(2)));
    cluster.cut_power().await;
    cluster.start_nodes().await;
    load.verify_counter(&game).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sole_voter_survives_a_power_loss_during_a_sync_of_the_manifest() {
    let mut deployment = Deployment::found_cluster(&["east"], "");
    let mut disk = VolatileDisk::new(&deployment.get_machine_directory(0));
    disk.sync_files();
    deployment.spawn_node(0, disk.attach_command(deployment.build_node_command(0)));
    deployment.wait_until_healthy().await;
    let game = deployment.create_database("game").await;
    let mut load = Load::default();
    load.add_sdk_client(game.clone());
    load.wait_for_commits().await;
    disk.kill_at_sync("store/MANIFEST-");
    let fill_memtable = async {
        loop {
            assert_committed(game.commit(build_large_bundle()).await);
        }
    };
    tokio::select! {
        is_success = deployment.wait_for_exit(0) => assert!(!is_success),
        () = fill_memtable => {}
    }
    disk.discard_unsynced_writes();

    let store_directory = deployment.get_machine_directory(0).join("data/store");
    let manifest_name = fs::read_to_string(store_directory.join("CURRENT")).unwrap();
    let manifest = fs::read(store_directory.join(manifest_name.trim())).unwrap();
    assert!(manifest.ends_with(&[0; 2 * TORN_APPEND_BYTES]), "the manifest has no torn record");
    deployment.start_cluster().await;
    load.verify_counter(&game).await;
}

#[tokio::test]
async fn reloaded_credentials_survive_a_power_loss() {
    let mut cluster = VolatileCluster::start_with_synced_files().await;
    let initial_file = cluster.deployment.load_cluster_file();
    let directory = cluster.deployment.resolve_path("cluster");
    for step in ["prepare", "switch", "finish"] {
        assert_success(&run_program(&["cluster", "--directory", &directory, "rotate", "admin-token", step]));
        cluster.deployment.reload_nodes().await;
    }
    let is_confirmed =
        async || run_program(&["cluster", "--directory", &directory, "confirm"]).status.success();
    wait_until("the rotation is confirmed", is_confirmed).await;
    cluster.cut_power().await;
    cluster.start_nodes().await;
    for node in &initial_file.nodes {
        assert_eq!(probe_node(&initial_file, node).await.unwrap().0, 401);
        for name in ["authority.crt", "node.crt", "node.key", "spec.json"] {
            let [actual, expected] = ["machines", "cluster/nodes"].map(|parent| {
                fs::read(cluster.deployment.resolve_path(&format!("{parent}/{}/{name}", node.name))).unwrap()
            });
            assert!(actual == expected, "{name} of {} is not the rotated file", node.name);
        }
    }
}
