//! What is done after the catalog or a shard has resumed from old disks, while other nodes and backups know later changes.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use futures::StreamExt;
use futures::future::join_all;
use kuroshio_catalog::Topology;
use kuroshio_proto::{RequestError, ShardId, UnknownReason};
use kuroshio_verify::copy_directory;
use serde_json::{Value as Json, json};

use crate::common::{
    PEER_PORT_OFFSET, TestCluster, assert_failure, reserve_base_port, run_program, wait_until,
};

/// A cluster whose `old_nodes` go back to images of their data directories.
struct Scenario {
    cluster: TestCluster,
    old_nodes: Vec<String>,
    /// The node that receives the requests. It keeps its disk if any node does.
    gateway: String,
}

impl Scenario {
    /// Selects the nodes of the region with `region_index` and, for the first region, the catalog's voters.
    async fn start(region_count: usize, region_index: usize) -> Self {
        let cluster = TestCluster::start(&[&format!("--regions={region_count}"), "--rtt-ms=10"]).await;
        let (mut old_nodes, mut gateway) = (Vec::new(), cluster.file.nodes[0].name.clone());
        for node in &cluster.file.nodes {
            let replicas = cluster.read_status(&node.name).await.replicas;
            let is_voter = replicas.iter().any(|replica| replica.shard == ShardId::CATALOG.to_string());
            if node.region == cluster.file.regions[region_index] || (is_voter && region_index == 0) {
                old_nodes.push(node.name.clone());
            } else {
                gateway = node.name.clone();
            }
        }
        Self { cluster, old_nodes, gateway }
    }

    fn get_image_directory(&self, node: &str) -> PathBuf {
        self.cluster.directory.path().join(node)
    }

    async fn restart_old_nodes(&mut self, change_disk: impl Fn(&Self, &str)) {
        join_all(self.old_nodes.iter().map(|node| self.cluster.kill_node(node))).await;
        self.old_nodes.iter().for_each(|node| change_disk(self, node));
        self.old_nodes.iter().for_each(|node| self.cluster.restart_node(node));
    }

    async fn save_images(&mut self) {
        self.restart_old_nodes(|scenario, node| {
            copy_directory(scenario.cluster.get_data_directory(node), &scenario.get_image_directory(node))
                .unwrap()
        })
        .await;
        self.cluster.wait_until_ready().await;
    }

    async fn resume_from_images(&mut self) {
        self.restart_old_nodes(|scenario, node| {
            let cluster = &scenario.cluster;
            copy_directory(&scenario.get_image_directory(node), cluster.get_data_directory(node)).unwrap();
            std::fs::remove_dir_all(cluster.get_log_path(node).with_file_name("watermarks")).unwrap();
        })
        .await;
        // Another region keeps the remote watermarks.
        if self.cluster.file.regions.len() > 1 {
            self.cluster.accept_data_loss(&self.old_nodes).await;
        }
        self.cluster.wait_until_ready().await;
    }

    /// Restarts the old nodes after `copy_files(live_path, image_path)` for their data and their watermarks.
    async fn copy_machines(&mut self, copy_files: fn(&Path, &Path)) {
        self.restart_old_nodes(|scenario, node| {
            let (cluster, image) = (&scenario.cluster, scenario.get_image_directory(node));
            copy_files(cluster.get_data_directory(node), &image);
            copy_files(
                &cluster.get_log_path(node).with_file_name("watermarks"),
                &image.with_extension("watermarks"),
            );
        })
        .await;
        self.cluster.wait_until_ready().await;
    }

    async fn save_machine_images(&mut self) {
        self.copy_machines(|live_path, image_path| copy_directory(live_path, image_path).unwrap()).await;
    }

    async fn resume_from_machine_images(&mut self) {
        self.copy_machines(|live_path, image_path| copy_directory(image_path, live_path).unwrap()).await;
    }

    /// The nodes keep their watermarks, and so need the override.
    async fn accept_loss_since_images(&mut self) {
        self.restart_old_nodes(Self::restore_data_directory).await;
        self.cluster.accept_data_loss(&self.old_nodes).await;
    }

    /// Repeats a request until its answer is final.
    async fn call_api(&self, method: &str, path: &str, body: Option<Json>) -> (u16, Json) {
        wait_until(&format!("{method} {path} has a final answer"), async || {
            let reply =
                self.cluster.send_request(&self.gateway, method, &format!("/v1/{path}"), body.clone()).await;
            (reply.0 < 500).then_some(reply)
        })
        .await
    }

    fn run_command(&self, command_line: &str) -> std::process::Output {
        let cluster_flag = format!("--cluster={}", self.cluster.get_cluster_path().display());
        run_program(&command_line.split(' ').chain([&*cluster_flag]).collect::<Vec<_>>())
    }

    #[track_caller]
    fn expect_success(&self, command_line: &str) {
        let output = self.run_command(command_line);
        assert!(output.status.success(), "{command_line}: {output:?}");
    }

    fn create_database(&self, name: &str, region_index: usize) {
        self.expect_success(&format!(
            "db create {name} --home-region {}",
            self.cluster.file.regions[region_index]
        ));
    }

    async fn write_value(&self, name: &str, value: &str) {
        let mutations = json!([{"op": "set", "key": ["key"], "value": {"string": value}}]);
        let body = json!({"request_id": value, "mutations": mutations});
        let (_, current) = self.call_api("GET", &format!("databases/{name}/incarnation"), None).await;
        let path = format!("databases/{name}/commit?incarnation={}", current["incarnation"]);
        let reply = self.call_api("POST", &path, Some(body)).await;
        assert_eq!(reply.0, 200, "{name}: {reply:?}");
    }

    /// Writes `value` to `game`, and returns the term in its versionstamp.
    async fn fetch_write_term(&self, value: &str) -> u16 {
        self.write_value("game", value).await;
        let (_, reply) = self.call_api("POST", "databases/game/read", Some(json!({"keys": [["key"]]}))).await;
        u16::from_str_radix(&reply["entries"][0]["versionstamp"].as_str().unwrap()[16..], 16).unwrap()
    }

    /// Returns the sequence number and the position of a read of `name`.
    async fn fetch_feed_starts(&self, name: &str) -> [String; 2] {
        let (_, reply) = self.call_api("POST", &format!("databases/{name}/read"), Some(json!({}))).await;
        [reply["sequence"].to_string(), reply["position"].as_str().unwrap_or_default().into()]
    }

    async fn fetch_feed_status(&self, name: &str, after: &str) -> u16 {
        self.call_api("GET", &format!("databases/{name}/changes?after={after}"), None).await.0
    }

    /// Returns the value, which may be null, or the status code of the error.
    async fn read_value(&self, name: &str) -> Json {
        match self.call_api("POST", &format!("databases/{name}/read"), Some(json!({"keys": [["key"]]}))).await
        {
            (200, reply) => reply["entries"][0]["value"]["string"].clone(),
            (status, _) => status.into(),
        }
    }

    async fn describe_database(&self, name: &str) -> Json {
        self.call_api("GET", &format!("databases/{name}"), None).await.1
    }

    /// Creates databases in the second region, saves the images, and then makes the change that each name tells.
    async fn change_databases_after_images(&mut self) {
        for name in ["updated", "deleted", "recreated"] {
            self.create_database(name, 1);
            self.write_value(name, "old").await;
        }
        self.save_images().await;
        self.expect_success("db update updated --max-commits-per-s 500");
        let paths = ["deleted", "recreated"].map(|name| format!("databases/{name}?revision=1"));
        for reply in join_all(paths.iter().map(|path| self.call_api("DELETE", path, None))).await {
            assert_eq!(reply.0, 200, "{reply:?}");
        }
        for name in ["recreated", "created", "unneeded"] {
            self.create_database(name, 1);
            self.write_value(name, "later").await;
        }
    }

    /// Moves the databases `names` to the second region and writes "target" to each. The catalog and the sources then
    /// resume from before those moves, while the other nodes are down. Returns those.
    async fn lose_moves(&mut self, names: &[&str]) -> Vec<String> {
        for name in names {
            self.create_database(name, 0);
            self.write_value(name, "common").await;
        }
        self.save_images().await;
        let client = self.cluster.connect_client("us-east").await;
        for name in names {
            client.move_database(name, "us-west", None).await.unwrap();
            client.wait_for_move(name).await.unwrap();
            self.write_value(name, "target").await;
        }
        let nodes = self.cluster.file.nodes.iter().map(|node| node.name.clone());
        let other_nodes: Vec<_> = nodes.filter(|node| !self.old_nodes.contains(node)).collect();
        join_all(other_nodes.iter().map(|node| self.cluster.kill_node(node))).await;
        self.gateway = self.old_nodes[0].clone();
        self.restart_old_nodes(Self::restore_data_directory).await;

        wait_until("the sources serve", async || {
            self.run_command("force-recovery --accept-data-loss");
            self.cluster.is_node_ready(&self.gateway).await
        })
        .await;
        other_nodes
    }

    fn restore_data_directory(&self, node: &str) {
        copy_directory(&self.get_image_directory(node), self.cluster.get_data_directory(node)).unwrap();
    }

    async fn create_token(&self) -> Json {
        self.call_api("POST", "tokens", Some(json!({"databases": ["updated"], "access": "read"}))).await.1
    }

    async fn fetch_read_status(&self, token: &Json) -> u16 {
        let url = format!("{}/v1/databases/updated/read", self.cluster.get_node(&self.gateway).url);
        let request = self.cluster.http.post(url).bearer_auth(token["token"].as_str().unwrap());
        request.json(&json!({"keys": [["key"]]})).send().await.unwrap().status().as_u16()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_shards_follow_the_catalog() {
    let mut scenario = Scenario::start(2, 1).await;
    scenario.change_databases_after_images().await;
    scenario.resume_from_images().await;

    // The commit must not reach the deleted database, with which it would be removed.
    scenario.write_value("recreated", "new").await;
    assert_eq!(scenario.read_value("recreated").await, "new");
    assert_eq!(scenario.read_value("updated").await, "old");
    assert_eq!(scenario.read_value("created").await, 404);
    wait_until("the status names the missing databases", async || {
        let output = scenario.run_command("status");
        let text = String::from_utf8(output.stdout).unwrap();
        let lists = text.lines().filter_map(|line| Some(line.split_once("that the catalog lists: ")?.1));
        let names = BTreeSet::from_iter(lists.flat_map(|list| list.split(", ")));
        !output.status.success() && names == ["created", "unneeded"].into()
    })
    .await;
    scenario.expect_success("db delete unneeded --yes");
    for name in ["deleted", "created", "unneeded"] {
        scenario.create_database(name, 1);
        assert_eq!(scenario.read_value(name).await, Json::Null, "{name}");
    }
    wait_until("the cluster is healthy", async || scenario.run_command("status").status.success()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_catalog_replaces_later_copies_and_follows_the_shards() {
    let mut scenario = Scenario::start(2, 0).await;
    let revoked_token = scenario.create_token().await;
    scenario.change_databases_after_images().await;
    let lost_token = scenario.create_token().await;
    assert_eq!(scenario.fetch_read_status(&lost_token).await, 200);
    scenario.resume_from_images().await;

    // One of the names gets the counter values of `created`.
    for name in ["first", "second"] {
        scenario.create_database(name, 1);
        assert_eq!(scenario.read_value(name).await, Json::Null);
    }
    let revocation = format!("token revoke {}", revoked_token["id"].as_str().unwrap());
    wait_until("the revocation is confirmed", async || scenario.run_command(&revocation).status.success())
        .await;
    for token in [&revoked_token, &lost_token] {
        assert_eq!(scenario.fetch_read_status(token).await, 401);
    }
    for name in ["created", "deleted"] {
        scenario.create_database(name, 1);
        assert_eq!(scenario.read_value(name).await, Json::Null, "{name}");
    }
    wait_until("the catalog has the revisions of the shards", async || {
        scenario.describe_database("updated").await["revision"] == 2
            && scenario.describe_database("recreated").await["revision"] == 1_000_000_001
    })
    .await;
    assert_eq!(scenario.read_value("recreated").await, "later");
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_of_a_lost_recreation_keeps_the_rows() {
    let mut scenario = Scenario::start(2, 0).await;
    // The leaders compare these databases first, which takes seconds.
    let region = &scenario.cluster.file.regions[1];
    let definitions: Vec<_> =
        (0..12_000).map(|index| json!({"name": format!("game-{index}"), "home_region": region})).collect();
    assert_eq!(scenario.call_api("POST", "databases", Some(json!({"databases": definitions}))).await.0, 200);
    scenario.create_database("shop", 1);
    scenario.expect_success("db delete shop --yes");
    scenario.save_images().await;
    scenario.create_database("shop", 1);
    scenario.write_value("shop", "later").await;
    scenario.resume_from_images().await;

    let definition = json!({"home_region": scenario.cluster.file.regions[1]});
    let reply = scenario.call_api("PUT", "databases/shop?revision=0", Some(definition)).await;
    assert_eq!(reply.1["created"], false, "{reply:?}");
    assert_eq!(scenario.read_value("shop").await, "later");
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_of_a_lost_move_keeps_later_commits() {
    assert_repeated_move_keeps_commits("").await;
}

/// Without the feed of a lost target, no source can yield to it.
#[tokio::test(flavor = "multi_thread")]
async fn repetition_of_a_lost_move_with_a_trimmed_feed_keeps_later_commits() {
    assert_repeated_move_keeps_commits(" --feed-retention-ms 1").await;
}

async fn assert_repeated_move_keeps_commits(creation_flags: &str) {
    let mut scenario = Scenario::start(2, 0).await;
    // A third of the repetitions have the target of the lost move.
    let names: Vec<_> = (0..16).map(|index| format!("game-{index}")).collect();
    for name in &names {
        scenario.expect_success(&format!("db create {name} --home-region us-east{creation_flags}"));
    }
    let move_database = async |scenario: &Scenario, name: &str| {
        let body = json!({"home_region": scenario.cluster.file.regions[1]});
        let reply = scenario.call_api("POST", &format!("databases/{name}/move"), Some(body)).await;
        assert!(reply.0 < 300, "{reply:?}");
        wait_until("the move has ended, or has skipped the number of the lost one", async || {
            let description = scenario.describe_database(name).await;
            description["moving_to"].is_null() || description["move_count"] == 2
        })
        .await;
    };
    scenario.save_images().await;
    join_all(names.iter().map(|name| move_database(&scenario, name))).await;
    scenario.resume_from_images().await;
    wait_until("all copies are replaced", async || {
        scenario.call_api("POST", "cluster/confirm", None).await.0 == 200
    })
    .await;

    join_all(names.iter().map(async |name| {
        scenario.write_value(name, "new").await;
        move_database(&scenario, name).await;
        assert_eq!(scenario.read_value(name).await, "new", "{name}");
    }))
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_to_both_sides_of_a_lost_move_are_kept() {
    let mut scenario = Scenario::start(2, 0).await;
    let other_nodes = scenario.lose_moves(&["idle", "diverged"]).await;
    assert_eq!(scenario.read_value("idle").await, "common");
    scenario.write_value("diverged", "source").await;
    other_nodes.iter().for_each(|node| scenario.cluster.restart_node(node));

    wait_until("the source has yielded", async || scenario.read_value("idle").await == "target").await;
    wait_until("the catalog has the move", async || {
        scenario.describe_database("idle").await["home_region"] == "us-west"
    })
    .await;
    let [source, target] = wait_until("the status names both copies", async || {
        let output = scenario.run_command("status");
        let text = String::from_utf8(output.stdout).unwrap();
        let words: Vec<_> =
            text.split_once("database diverged has diverged copies on")?.1.split(' ').collect();
        assert!(!output.status.success());
        Some([3, 7].map(|index| words[index].to_owned()))
    })
    .await;
    for (path, body) in [("read", json!({})), ("commit", json!({"request_id": "refused"}))] {
        let path = format!("/v1/databases/diverged/{path}");
        let (status, reply) =
            scenario.cluster.send_request(&scenario.gateway, "POST", &path, Some(body)).await;
        assert!(status == 503 && reply["message"].to_string().contains("select-copy"), "{path}: {reply}");
    }
    let select_copy = |name: &str, shard: &str| {
        let directory = scenario.cluster.directory.path().to_str().unwrap();
        run_program(&["cluster", "--directory", directory, "select-copy", name, shard])
    };
    assert_failure(&select_copy("idle", &source), "has no diverged copy");
    for (shard, expected) in
        [(&source, "source"), (&target, "target"), (&source, "source"), (&target, "target")]
    {
        let output = select_copy("diverged", shard);
        assert!(output.status.success(), "{output:?}");
        assert_eq!(scenario.read_value("diverged").await, expected);
    }
    scenario.write_value("diverged", "selected").await;
    wait_until("the cluster is healthy", async || scenario.run_command("status").status.success()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_the_command_that_reaches_a_database_whose_creation_is_lost() {
    let mut scenario = Scenario::start(2, 0).await;
    scenario.save_images().await;
    scenario.create_database("game", 1);
    scenario.write_value("game", "kept").await;
    scenario.resume_from_images().await;
    let command_line = wait_until("the status names the database", async || {
        let output = scenario.run_command("status");
        let text = String::from_utf8(output.stdout).unwrap();
        let (command_line, _) = text.split_once("unreachable until `kuroshio cluster ")?.1.split_once('`')?;
        assert!(!output.status.success());
        Some(command_line.replace("NEW_NAME", "found"))
    })
    .await;
    let prefix = ["cluster", "--directory", scenario.cluster.directory.path().to_str().unwrap()];
    let output = run_program(&Vec::from_iter(prefix.into_iter().chain(command_line.split(' '))));
    assert!(output.status.success(), "{output:?}");
    assert_eq!(scenario.read_value("found").await, "kept");
    wait_until("the cluster is healthy", async || scenario.run_command("status").status.success()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_refuses_another_history_whose_differing_event_is_trimmed() {
    let mut scenario = Scenario::start(1, 0).await;
    let backup = format!("backup game --to {}", scenario.cluster.directory.path().join("backup").display());
    scenario.create_database("game", 0);
    scenario.save_images().await;
    scenario.write_value("game", "lost").await;
    scenario.expect_success(&backup);
    scenario.resume_from_images().await;

    scenario.write_value("game", "trimmed").await;
    scenario.expect_success("db update game --feed-retention-ms 1");
    wait_until("the feed is trimmed", async || scenario.describe_database("game").await["feed_bytes"] == 0)
        .await;
    scenario.expect_success("db update game --feed-retention-ms 3600000");
    scenario.write_value("game", "retained").await;
    assert_failure(&scenario.run_command(&backup), "the source has lost commits");
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_refuses_a_position_of_the_history_whose_loss_is_accepted() {
    let mut scenario = Scenario::start(1, 0).await;
    let [earlier_backup, later_backup] = ["earlier", "later"]
        .map(|name| format!("backup game --to {}", scenario.cluster.directory.path().join(name).display()));
    scenario.create_database("game", 0);
    scenario.save_images().await;
    scenario.write_value("game", "lost").await;
    scenario.expect_success(&earlier_backup);
    scenario.accept_loss_since_images().await;

    for value in ["second", "third"] {
        scenario.write_value("game", value).await;
    }
    let (status, reply) = scenario.call_api("GET", "databases/game/changes?after=1", None).await;
    assert_eq!((status, &reply["reason"]), (410, &json!("feed_trimmed")), "{reply}");
    let path = format!("databases/game/changes?after={}", reply["oldest_sequence"].as_u64().unwrap() - 1);
    assert_eq!(scenario.call_api("GET", &path, None).await.1["events"].as_array().unwrap().len(), 2);
    assert_failure(&scenario.run_command(&earlier_backup), "new location");
    scenario.expect_success(&later_backup);
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_refuses_a_lost_position_after_a_start_on_machine_images() {
    let mut scenario = Scenario::start(1, 0).await;
    let database = scenario.cluster.create_database("game", "us-east").await;
    scenario.write_value("game", "kept").await;
    let [_, kept_position] = scenario.fetch_feed_starts("game").await;
    scenario.save_machine_images().await;
    scenario.write_value("game", "lost").await;
    let [lost_sequence, lost_position] = scenario.fetch_feed_starts("game").await;
    let mut events = database.watch_changes(Some(1), None);
    assert_eq!(events.next().await.unwrap().unwrap().get_position().to_string(), lost_position);
    scenario.resume_from_machine_images().await;

    for value in ["second", "third", "fourth"] {
        assert_eq!(scenario.fetch_feed_status("game", &lost_position).await, 410, "before {value}");
        scenario.write_value("game", value).await;
    }
    let item = events.next().await.unwrap();
    assert!(
        matches!(&item, Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::FeedTrimmed),
        "{item:?}"
    );
    assert_failure(
        &scenario.run_command(&format!("watch game --limit 1 --after {lost_position}")),
        "has lost",
    );
    let output = scenario.run_command(&format!("watch game --limit 1 --json --after {kept_position}"));
    let event: Json = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(event["changes"][0]["value"]["string"], "second");
    for after in [&lost_sequence, event["position"].as_str().unwrap()] {
        assert_eq!(scenario.fetch_feed_status("game", after).await, 200, "after is {after}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn starts_on_one_machine_image_repeat_no_versionstamp() {
    let mut scenario = Scenario::start(1, 0).await;
    scenario.create_database("game", 0);
    scenario.save_machine_images().await;
    let mut terms = BTreeSet::from([scenario.fetch_write_term("lost").await]);
    for _ in 0..2 {
        scenario.resume_from_machine_images().await;
        let term = scenario.fetch_write_term("new").await;
        assert!(terms.insert(term), "two histories have a versionstamp that ends with {term:04x}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_refuses_the_positions_of_a_source_that_has_skipped_numbers() {
    let mut scenario = Scenario::start(1, 0).await;
    let copy_database = |scenario: &Scenario, source: &str, target: &str| {
        let location = scenario.cluster.directory.path().join(source);
        if !location.exists() {
            scenario.expect_success(&format!("backup {source} --to {}", location.display()));
        }
        scenario.expect_success(&format!("restore {target} --from {}", location.display()));
    };
    scenario.create_database("original", 0);
    copy_database(&scenario, "original", "game");
    copy_database(&scenario, "game", "earlier");
    let fetch_sequence =
        async |scenario: &Scenario, name| scenario.fetch_feed_starts(name).await[0].parse::<u64>().unwrap();
    let [initial_sequence, earlier_sequence] =
        [fetch_sequence(&scenario, "game").await, fetch_sequence(&scenario, "earlier").await];
    scenario.save_images().await;
    scenario.write_value("game", "lost").await;
    scenario.accept_loss_since_images().await;
    scenario.write_value("game", "new").await;

    copy_database(&scenario, "game", "later");
    let [sequence, later_sequence] =
        [fetch_sequence(&scenario, "game").await, fetch_sequence(&scenario, "later").await];
    let skipped_count = (sequence - initial_sequence) >> 32 << 32;
    assert!(skipped_count > 0, "game has sequence {sequence}, expected a skip from {initial_sequence}");
    // Each shard skips its own multiple of 2^32, so `earlier` counts with the skip of the common source.
    assert!(
        later_sequence > sequence.max(earlier_sequence + skipped_count),
        "later has sequence {later_sequence}, game {sequence}, and earlier had {earlier_sequence}"
    );
    for after in scenario.fetch_feed_starts("game").await {
        for name in ["later", "earlier"] {
            assert_eq!(scenario.fetch_feed_status(name, &after).await, 410, "{name} after {after}");
        }
    }
    for after in scenario.fetch_feed_starts("earlier").await {
        assert_eq!(scenario.fetch_feed_status("later", &after).await, 410, "later after {after}");
    }
}

/// Lets a restored database skip numbers after its backup, deletes it, and checks that a restore of that backup starts higher.
/// With `is_other_cluster` the restore goes to a new cluster, and with `is_extended` the backup has seen the skip.
async fn check_restore_after_skip(is_other_cluster: bool, is_extended: bool) {
    let mut scenario = Scenario::start(1, 0).await;
    let [first_location, location] =
        ["original", "all"].map(|name| scenario.cluster.directory.path().join(name).display().to_string());
    scenario.create_database("original", 0);
    scenario.expect_success(&format!("backup original --to {first_location}"));
    scenario.expect_success(&format!("restore game --from {first_location}"));
    scenario.expect_success(&format!("backup --all --to {location}"));
    let backup_sequence = scenario.fetch_feed_starts("game").await[0].clone();
    scenario.save_images().await;
    scenario.write_value("game", "lost").await;
    scenario.accept_loss_since_images().await;
    scenario.write_value("game", "new").await;
    let source_sequence: u64 = scenario.fetch_feed_starts("game").await[0].parse().unwrap();
    if is_extended {
        scenario.expect_success(&format!("backup --all --to {location}"));
    }
    scenario.expect_success("db delete game --yes");
    let other_scenario = if is_other_cluster { Some(Scenario::start(1, 0).await) } else { None };
    let target = other_scenario.as_ref().unwrap_or(&scenario);
    target.expect_success(&format!(
        "restore copy --source game --from {location} --sequence {backup_sequence}"
    ));
    let sequence: u64 = target.fetch_feed_starts("copy").await[0].parse().unwrap();
    assert!(
        sequence > source_sequence,
        "the restore starts below its source: {sequence}, expected above {source_sequence}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_starts_above_a_deleted_source_that_has_skipped_numbers() {
    check_restore_after_skip(false, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_in_another_cluster_starts_above_the_skip_that_its_backup_has_seen() {
    check_restore_after_skip(true, true).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the restore starts below its source")]
async fn restore_in_another_cluster_starts_above_a_skip_after_its_backup() {
    check_restore_after_skip(true, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn id_of_a_node_that_the_catalog_has_lost_is_not_issued_again() {
    let mut scenario = Scenario::start(1, 0).await;
    let (base_port, _reservation) = reserve_base_port();
    let run_cluster_command = |scenario: &Scenario, command_line: &str| {
        let prefix = ["cluster", "--directory", scenario.cluster.directory.path().to_str().unwrap()];
        let output = run_program(&prefix.into_iter().chain(command_line.split(' ')).collect::<Vec<_>>());
        assert!(output.status.success(), "{command_line}: {output:?}");
    };
    let register_node = async |scenario: &Scenario, name: &str| {
        let ports = format!("--client-port={base_port} --peer-port={}", base_port + PEER_PORT_OFFSET);
        let flags = "--region=us-east --zone=a --host=127.0.0.1 --core-count=1 --memory-mib=1024";
        run_cluster_command(scenario, &format!("add-node {name} {flags} {ports}"));
        let topology: Topology =
            serde_json::from_value(scenario.call_api("GET", "cluster", None).await.1).unwrap();
        topology.find_node(name).unwrap().spec.id
    };
    scenario.save_images().await;
    let lost_id = register_node(&scenario, "lost").await;
    scenario.resume_from_images().await;
    // Any command replaces the topology in the directory.
    run_cluster_command(&scenario, &format!("resume {}", scenario.gateway));
    assert_ne!(register_node(&scenario, "new").await, lost_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_without_watermarks_repeats_no_lost_versionstamp() {
    let mut scenario = Scenario::start(1, 0).await;
    scenario.create_database("game", 0);
    scenario.save_images().await;
    // The lost history has more elections than a resumption takes.
    for _ in 0..2 {
        scenario.restart_old_nodes(|_, _| {}).await;
        scenario.cluster.wait_until_ready().await;
    }
    let lost_term = scenario.fetch_write_term("lost").await;
    scenario.resume_from_images().await;
    let term = scenario.fetch_write_term("new").await;
    assert_ne!(term, lost_term);
}

#[tokio::test(flavor = "multi_thread")]
async fn lagging_survivor_repeats_no_lost_versionstamp() {
    let mut scenario = Scenario::start(1, 0).await;
    scenario.create_database("game", 0);
    scenario.gateway = scenario.old_nodes.pop().unwrap();
    scenario.cluster.kill_node(&scenario.gateway).await;
    wait_until("the other nodes are the only voters", async || {
        let statuses =
            join_all(scenario.old_nodes.iter().map(|node| scenario.cluster.read_status(node))).await;
        let mut replicas = statuses.iter().flat_map(|status| &status.replicas);
        replicas.all(|replica| replica.voters.len() == 2 && replica.commit_index == replica.last_entry.1)
    })
    .await;
    let mut lost_term = 0;
    for index in 0..4 {
        scenario.restart_old_nodes(|_, _| {}).await;
        for node in &scenario.old_nodes {
            wait_until("the node is ready", async || scenario.cluster.is_node_ready(node).await).await;
        }
        std::mem::swap(&mut scenario.gateway, &mut scenario.old_nodes[0]);
        lost_term = scenario.fetch_write_term(&format!("lost-{index}")).await;
        std::mem::swap(&mut scenario.gateway, &mut scenario.old_nodes[0]);
    }
    join_all(scenario.old_nodes.iter().map(|node| scenario.cluster.kill_node(node))).await;
    scenario.cluster.restart_node(&scenario.gateway);
    let command_line = format!("force-recovery --accept-data-loss --absent {}", scenario.old_nodes.join(","));
    wait_until("the survivor is ready", async || {
        scenario.run_command(&command_line);
        scenario.cluster.is_node_ready(&scenario.gateway).await
    })
    .await;
    let second_voter = &scenario.old_nodes[0];
    kuroshio_verify::reset_directory(scenario.cluster.get_data_directory(second_voter)).unwrap();
    scenario.cluster.restart_node(second_voter);
    // The survivor may lack the creation too.
    scenario.create_database("game", 0);
    let term = scenario.fetch_write_term("new").await;
    assert_ne!(term, lost_term);
}

#[tokio::test(flavor = "multi_thread")]
async fn survivor_of_a_lost_catalog_serves_reads_and_backups_and_reports_its_unconfirmed_routes() {
    let scenario = Scenario::start(2, 0).await;
    scenario.create_database("game", 1);
    scenario.write_value("game", "kept").await;
    wait_until("the survivor has the commit", async || {
        let (path, body) = ("/v1/databases/game/read", json!({"keys": [["key"]], "consistency": "eventual"}));
        let reply = scenario.cluster.send_request(&scenario.gateway, "POST", path, Some(body)).await;
        reply.1["entries"][0]["value"]["string"] == "kept"
    })
    .await;
    let names = scenario.cluster.file.nodes.iter().map(|node| &*node.name);
    let absent_nodes: Vec<_> = names.filter(|&name| name != scenario.gateway).collect();
    join_all(absent_nodes.iter().map(|node| scenario.cluster.kill_node(node))).await;
    let command_line = format!("force-recovery --accept-data-loss --absent {}", absent_nodes.join(","));
    wait_until("the command permits reads", async || {
        let output = scenario.run_command(&command_line);
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains("The catalog has no voter")
    })
    .await;

    assert_eq!(scenario.read_value("game").await, "kept");
    let location = scenario.cluster.directory.path().join("backup");
    scenario.expect_success(&format!("backup game --to {}", location.display()));
    let output = scenario.run_command("status");
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(text.contains("they serve reads, which are outdated for one that has moved"), "{text}");
}
