//! `kuroshio cluster` commands that overlap, are interrupted, or run in an earlier copy of the directory.

use std::fs;
use std::process::{Command, Output};

use kuroshio_backup::{Location, Manifest};
use kuroshio_node::files::{read_json_file, write_json_file};
use rustix::process::Signal;

use crate::common::{PEER_PORT_OFFSET, PROGRAM, assert_failure, reserve_base_port, run_program, wait_until};
use crate::deployment::{Deployment, assert_success};

impl Deployment {
    fn build_cluster_command(&self, directory: &str, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(["cluster", "--directory", &self.resolve_path(directory)]).args(arguments.split(' '));
        command
    }

    pub fn run_in_directory(&self, directory: &str, arguments: &str) -> Output {
        self.build_cluster_command(directory, arguments).output().unwrap()
    }

    fn read_json(&self, path: &str) -> serde_json::Value {
        read_json_file(self.resolve_path(path).as_ref()).unwrap()
    }

    pub fn edit_json(&self, path: &str, edit: impl FnOnce(&mut serde_json::Value)) {
        let mut content = self.read_json(path);
        edit(&mut content);
        write_json_file(self.resolve_path(path).as_ref(), &content).unwrap();
    }

    fn copy_cluster_directory(&self, name: &str) {
        let paths = ["cluster", name].map(|name| self.resolve_path(name));
        assert_success(&Command::new("cp").arg("-a").args(paths).output().unwrap());
    }

    /// Runs a step of a rotation, and lets the founders load the files whose names do not start with `skipped_prefix`.
    async fn rotate_and_reload(&self, arguments: &str, skipped_prefix: &str) {
        let node_count = (0..).take_while(|&index| self.get_machine_directory(index).exists()).count();
        self.rotate_on_nodes(arguments, skipped_prefix, 0..node_count).await
    }

    async fn rotate_on_nodes(&self, arguments: &str, skipped_prefix: &str, indexes: std::ops::Range<usize>) {
        assert_success(&self.run_in_directory("cluster", &format!("rotate {arguments}")));
        for index in indexes {
            for name in ["authority.crt", "node.crt", "node.key", "gateway.crt", "gateway.key", "spec.json"] {
                if !name.starts_with(skipped_prefix) {
                    let source_path = self.resolve_path(&format!("cluster/nodes/n{index}/{name}"));
                    fs::copy(source_path, self.get_machine_directory(index).join(name)).unwrap();
                }
            }
            let count_reloads = || self.read_log(index).matches("reloaded the certificates").count();
            let reload_count = count_reloads();
            self.signal_node(index, Signal::HUP);
            wait_until("the node has reloaded", async || count_reloads() > reload_count).await;
        }
    }

    async fn rotate_secret(&self, secret: &str) {
        for step in ["prepare", "switch", "finish"] {
            self.rotate_and_reload(&format!("{secret} {step}"), "none").await;
        }
    }

    /// Ends `run_command` at its write of the file at `path`.
    fn interrupt_at_file(&self, path: &str, run_command: impl Fn() -> Output) {
        let (path, saved_path) = (self.resolve_path(path), self.resolve_path("saved"));
        let has_file = fs::rename(&path, &saved_path).is_ok();
        fs::create_dir_all(&path).unwrap();
        assert_failure(&run_command(), "cannot write");
        fs::remove_dir(&path).unwrap();
        if has_file {
            fs::rename(saved_path, path).unwrap();
        }
    }
}

pub async fn start_single_node() -> Deployment {
    let mut deployment = Deployment::found_cluster(&["east"], "");
    deployment.start_cluster().await;
    deployment
}

pub fn format_addition(client_port: u16) -> String {
    format!(
        "add-node added --region=east --zone=z1 --host=127.0.0.1 --client-port={client_port} --peer-port={} \
         --core-count=1 --memory-mib=512",
        client_port + PEER_PORT_OFFSET
    )
}

#[tokio::test]
async fn concurrent_commands_both_take_effect() {
    let mut deployment =
        Deployment::found_cluster(&["east", "west"], "config.testing.fsync_delay_ms = 200.0");
    deployment.start_cluster().await;
    let (port, _reservation) = reserve_base_port();
    let children = [format_addition(port), "rotate admin-token prepare".into()]
        .map(|arguments| deployment.build_cluster_command("cluster", &arguments).spawn().unwrap());
    children.into_iter().for_each(|child| assert_success(&child.wait_with_output().unwrap()));

    assert_eq!(deployment.load_cluster_file().nodes.len(), 3);
    let founding = fs::read_to_string(deployment.resolve_path("cluster/founding.json")).unwrap();
    assert!(founding.contains("\"next\""), "the new admin token is lost");
}

#[tokio::test]
async fn earlier_copy_of_the_directory_neither_skips_a_node_nor_revives_a_secret() {
    let (mut deployment, (port, _reservation)) =
        (Deployment::found_cluster(&["east", "west"], ""), reserve_base_port());
    deployment.start_cluster().await;
    for step in ["prepare", "switch", "finish"] {
        deployment.copy_cluster_directory(step);
        deployment.rotate_and_reload(&format!("admin-token {step}"), "none").await;
    }
    for directory in ["prepare", "switch", "finish"] {
        for arguments in [&format_addition(port), "rotate certificates", "confirm"] {
            assert_failure(&deployment.run_in_directory(directory, arguments), "expected its latest copy");
        }
    }

    deployment.copy_cluster_directory("smaller");
    assert_success(&deployment.run_in_directory("cluster", &format_addition(port)));
    assert_failure(&deployment.run_in_directory("smaller", "confirm"), "added: ");
    assert_success(&deployment.run_in_directory("smaller", "rotate certificates"));
    assert!(fs::exists(deployment.resolve_path("smaller/nodes/added/node.crt")).unwrap());
}

#[tokio::test]
async fn copy_of_the_directory_with_a_retired_authority_is_refused() {
    let deployment = start_single_node().await;
    deployment.copy_cluster_directory("earlier");
    deployment.rotate_secret("authority").await;
    assert_failure(
        &deployment.run_in_directory("earlier", "rotate certificates"),
        "expected its latest copy",
    );
}

#[test]
fn rotation_without_an_answering_node_needs_the_flag() {
    let deployment = Deployment::found_cluster(&["east"], "");
    let read_certificate = || fs::read(deployment.resolve_path("cluster/nodes/n0/node.crt")).unwrap();
    let certificate = read_certificate();
    for arguments in ["rotate certificates", "rotate authority prepare", "rotate admin-token prepare"] {
        assert_failure(&deployment.run_in_directory("cluster", arguments), "no node answers");
    }
    assert_eq!(read_certificate(), certificate);
    assert_success(&deployment.run_in_directory("cluster", "rotate certificates --offline"));
    assert_ne!(read_certificate(), certificate);
}

#[tokio::test]
async fn earlier_copy_of_the_directory_is_refused_if_half_of_the_nodes_missed_the_rotation() {
    let mut deployment = Deployment::found_cluster(&["east", "west"], "");
    deployment.start_cluster().await;
    deployment.copy_cluster_directory("earlier");
    for step in ["prepare", "switch", "finish"] {
        assert_success(&deployment.run_in_directory("cluster", &format!("rotate admin-token {step}")));
        deployment.reload_nodes().await;
    }
    fs::copy(
        deployment.resolve_path("earlier/nodes/n1/spec.json"),
        deployment.get_machine_directory(1).join("spec.json"),
    )
    .unwrap();
    deployment.signal_node(1, Signal::HUP);
    deployment.wait_for_problem("HTTP 401").await;
    assert_failure(
        &deployment.run_in_directory("earlier", "rotate certificates"),
        "expected its latest copy",
    );
}

#[tokio::test]
async fn followed_backup_continues_after_a_rotation_and_a_restart() {
    let mut deployment = start_single_node().await;
    deployment.create_database("game").await;
    let [cluster_path, location] =
        ["cluster/cluster.json", "backup"].map(|path| deployment.resolve_path(path));
    let mut command = tokio::process::Command::new(PROGRAM);
    command.args(["backup", "game", "--follow", "--to", &location, "--cluster", &cluster_path]);
    let _follower = command.kill_on_drop(true).spawn().unwrap();
    let read_sequence = async || {
        Some(
            Manifest::load(&Location::open(&location).ok()?, None)
                .await
                .ok()??
                .get_sole_chain()?
                .last_point
                .sequence,
        )
    };
    wait_until("the backup exists", read_sequence).await;

    deployment.rotate_secret("authority").await;
    deployment.stop_node(0).await;
    deployment.start_cluster().await;
    let bundle = r#"{"mutations": [{"op": "add", "key": ["gold"], "amount": 1}]}"#;
    assert_success(&deployment.run_client_command(&["commit", "game", bundle]));
    wait_until("the backup has the commit", async || read_sequence().await == Some(1)).await;
}

#[tokio::test]
async fn interrupted_or_partly_copied_step_is_not_confirmed_and_can_be_repeated() {
    let deployment = start_single_node().await;
    let run_command = |arguments: &str| deployment.run_in_directory("cluster", arguments);
    for (step, next_command) in [
        ("authority prepare --permit-host=kv.example.com", "rotate authority switch"),
        ("authority switch", "rotate authority finish"),
        ("authority finish", "confirm"),
        ("certificates", "confirm"),
    ] {
        deployment
            .interrupt_at_file("cluster/nodes/n0/authority.crt", || run_command(&format!("rotate {step}")));
        assert_failure(&run_command(next_command), "was interrupted");
        deployment.rotate_and_reload(step, "none").await;
        assert_success(&run_command("confirm"));
    }
    deployment.rotate_and_reload("certificates", "gateway").await;
    assert_failure(&run_command("confirm"), "n0: it has not loaded");
}

#[tokio::test]
async fn removal_can_be_repeated() {
    let mut deployment = Deployment::found_cluster(&["east"; 4], "");
    deployment.start_cluster().await;
    for arguments in ["drain n3", "remove n3", "remove n3"] {
        assert_success(&deployment.run_in_directory("cluster", arguments));
    }
    assert_failure(&deployment.run_in_directory("cluster", "remove n4"), "expected the name of a node");
}

#[test]
fn interrupted_init_can_be_repeated() {
    let deployment = Deployment::found_cluster(&["east"], "");
    let [plan_path, directory] = ["plan.toml", "other"].map(|name| deployment.resolve_path(name));
    let run_init = || run_program(&["init", "--plan", &plan_path, "--output-directory", &directory]);
    deployment.interrupt_at_file("other/nodes/n0/node.toml", run_init);
    let plan = fs::read_to_string(&plan_path).unwrap();
    fs::write(&plan_path, plan.replace("'z0'", "'z1'")).unwrap();
    assert_failure(&run_init(), "already holds a cluster");
    fs::write(&plan_path, plan).unwrap();
    assert_success(&run_init());
    let founding: serde_json::Value =
        read_json_file(deployment.resolve_path("other/founding.json").as_ref()).unwrap();
    let config = fs::read_to_string(deployment.resolve_path("other/nodes/n0/node.toml")).unwrap();
    assert!(config.contains(founding["cluster_id"].as_str().unwrap()), "{config}");
    assert_failure(&run_init(), "already holds a cluster");
}

#[tokio::test]
async fn dev_leaves_a_deployed_cluster_unchanged_and_a_command_restores_its_cluster_file() {
    let deployment = start_single_node().await;
    let [directory, cluster_path] =
        ["cluster", "cluster/cluster.json"].map(|name| deployment.resolve_path(name));
    let expected = fs::read(&cluster_path).unwrap();
    let output = run_program(&["dev", "--data-dir", &directory]);
    assert_eq!(fs::read(&cluster_path).unwrap(), expected);
    assert_failure(&output, "holds a cluster of `kuroshio init`");

    fs::remove_file(&cluster_path).unwrap();
    assert_success(&deployment.run_in_directory("cluster", "confirm"));
    assert_eq!(fs::read(&cluster_path).unwrap(), expected);
}

#[tokio::test]
async fn extreme_round_trip_time_is_refused() {
    let output = start_single_node().await.run_in_directory("cluster", "add-region west --rtt-ms=150000");
    assert_failure(&output, "contains 150000, expected 0..=1000");
}

#[tokio::test]
async fn node_that_refuses_the_token_is_neither_retired_nor_absent() {
    let mut deployment = Deployment::found_cluster(&["east", "east", "east", "west"], "");
    deployment.start_cluster().await;
    let other_spec = Deployment::found_cluster(&["east"], "").read_json("machines/n0/spec.json");
    deployment.edit_json("machines/n3/spec.json", |spec| {
        spec["admin_token_hash"] = other_spec["admin_token_hash"].clone()
    });
    deployment.signal_node(3, Signal::HUP);
    deployment.wait_for_problem("HTTP 401").await;
    assert_failure(&deployment.run_in_directory("cluster", "retire-region west --new-home=east"), "HTTP 401");
    assert_failure(&deployment.run_client_command(&["force-recovery", "--absent=n3"]), "HTTP 401");
}

#[tokio::test]
async fn rotation_keeps_an_added_authority_and_drops_the_old_one() {
    let deployment = start_single_node().await;
    let added_pem = rcgen::generate_simple_self_signed(["authority.test".into()]).unwrap().cert.pem();
    let old_pem = deployment.load_cluster_file().authority_pem.unwrap();
    deployment.edit_json("cluster/cluster.json", |cluster| {
        cluster["authority_pem"] = format!("{old_pem}{added_pem}").into()
    });
    deployment.rotate_secret("authority").await;
    assert_success(&deployment.run_in_directory("cluster", "confirm"));
    let bundle = deployment.load_cluster_file().authority_pem.unwrap();
    // That line is part of the signature.
    let counts = [added_pem, old_pem].map(|pem| bundle.matches(pem.lines().nth_back(2).unwrap()).count());
    assert_eq!(counts, [1, 0], "{bundle}");
}

#[tokio::test]
async fn confirmation_warns_of_an_unfinished_rotation_and_of_an_unknown_field() {
    let deployment = start_single_node().await;
    for step in ["prepare", "switch", "finish"] {
        deployment.rotate_and_reload(&format!("admin-token {step}"), "none").await;
        deployment.edit_json("cluster/cluster.json", |cluster| cluster["authorty_pem"] = "".into());
        let warnings = String::from_utf8(deployment.run_in_directory("cluster", "confirm").stderr).unwrap();
        assert_eq!(warnings.contains("the old admin-token is still valid"), step != "finish", "{warnings}");
        assert!(warnings.contains("unknown field \"authorty_pem\""), "{warnings}");
    }
}

/// Writes each step as an earlier release did, and repeats it before its files are distributed.
async fn repeat_steps_of_an_earlier_release(steps: &[&str]) {
    let deployment = start_single_node().await;
    for step in steps {
        assert_success(&deployment.run_in_directory("cluster", &format!("rotate {step}")));
        deployment.edit_json("cluster/founding.json", |founding| {
            founding.as_object_mut().unwrap().remove("earlier_secret_hashes").unwrap();
        });
        deployment.rotate_and_reload(step, "none").await;
    }
}

#[tokio::test]
async fn undistributed_step_of_an_earlier_release_can_be_repeated() {
    repeat_steps_of_an_earlier_release(&[
        "admin-token prepare",
        "admin-token switch",
        "authority prepare",
        "authority switch",
    ])
    .await;
}

#[tokio::test]
async fn undistributed_finish_of_an_earlier_release_can_be_repeated() {
    repeat_steps_of_an_earlier_release(&["admin-token prepare", "admin-token switch", "admin-token finish"])
        .await;
    repeat_steps_of_an_earlier_release(&["authority prepare", "authority switch", "authority finish"]).await;
}

#[tokio::test]
async fn finish_in_an_earlier_copy_of_the_directory_revives_no_secret() {
    let deployment = start_single_node().await;
    for step in ["prepare", "switch", "finish"] {
        deployment.copy_cluster_directory(step);
        deployment.edit_json(&format!("{step}/founding.json"), |founding| {
            founding.as_object_mut().unwrap().remove("earlier_secret_hashes");
        });
        deployment.rotate_and_reload(&format!("authority {step}"), "none").await;
    }
    for directory in ["prepare", "switch", "finish"] {
        assert_failure(
            &deployment.run_in_directory(directory, "rotate admin-token finish"),
            "expected its latest copy",
        );
    }
}

#[tokio::test]
async fn node_that_missed_the_rotation_does_not_verify_an_earlier_copy_of_the_directory() {
    let mut deployment = Deployment::found_cluster(&["east"; 3], "");
    deployment.start_cluster().await;
    deployment.copy_cluster_directory("earlier");
    deployment.stop_node(2).await;
    for step in ["prepare", "switch", "finish"] {
        deployment.rotate_on_nodes(&format!("authority {step} --absent=n2"), "none", 0..2).await;
    }
    deployment.stop_node(0).await;
    deployment.stop_node(1).await;
    deployment.start_node(2);
    let has_started = async || deployment.read_log(2).matches("serving clients").count() == 2;
    wait_until("the stale node serves clients", has_started).await;
    assert_failure(&deployment.run_in_directory("earlier", "rotate certificates"), "pass --offline");
}

impl Deployment {
    /// Returns the answer of node `index` to a GET of `path` with `token`.
    pub async fn send_request(&self, index: usize, path: &str, token: &str) -> Option<reqwest::Response> {
        let cluster = self.load_cluster_file();
        let authority = reqwest::Certificate::from_pem(cluster.authority_pem?.as_bytes()).unwrap();
        let http = reqwest::Client::builder().no_proxy().add_root_certificate(authority).build().unwrap();
        let request = http.get(format!("{}{path}", cluster.nodes[index].url)).bearer_auth(token);
        request.send().await.ok()
    }
}

#[tokio::test]
#[should_panic(expected = "the node is connected to the removed one")]
async fn node_that_missed_a_removal_refuses_the_removed_node() {
    let mut deployment = Deployment::found_cluster(&["east"; 4], "");
    deployment.start_cluster().await;
    assert_success(&deployment.run_in_directory("cluster", "drain n3"));
    deployment.stop_node(3).await;
    deployment.stop_node(2).await;
    assert_success(&deployment.run_in_directory("cluster", "remove n3"));
    deployment.stop_node(0).await;
    deployment.stop_node(1).await;
    deployment.start_node(2);
    deployment.start_node(3);
    let is_connected = wait_until("the nodes have met", async || {
        let output = deployment.run_client_command(&["status", "--json"]);
        let status = &serde_json::from_slice::<serde_json::Value>(&output.stdout).ok()?["nodes"][2]["status"];
        let is_connected = status["links"].as_array()?.iter().any(|link| link["is_connected"] == true);
        (is_connected || deployment.read_log(3).contains("was removed from the cluster"))
            .then_some(is_connected)
    });
    assert!(!is_connected.await, "the node is connected to the removed one");
}

#[tokio::test]
async fn isolated_image_refuses_its_status_to_a_retired_admin_token() {
    let mut deployment = Deployment::found_cluster(&["east"; 3], "");
    deployment.start_cluster().await;
    let retired_token = deployment.load_cluster_file().admin_token;
    // A node that is stopped through the rotation is equal to an image from before it.
    deployment.stop_node(2).await;
    for step in ["prepare", "switch", "finish"] {
        deployment.rotate_on_nodes(&format!("admin-token {step} --absent=n2"), "none", 0..2).await;
    }
    assert_success(&deployment.run_client_command(&["token", "confirm"]));
    deployment.stop_node(0).await;
    deployment.stop_node(1).await;
    deployment.start_node(2);
    let send_request = async || deployment.send_request(2, "/v1/node/status", &retired_token).await;
    assert_ne!(
        wait_until("the node answers", send_request).await.status(),
        200,
        "the retired token gets the status"
    );
}

#[tokio::test]
async fn founding_file_alone_gives_a_new_node_tls_and_the_planned_settings() {
    for has_planned_config in [true, false] {
        let mut deployment = Deployment::found_cluster(&["east", "west"], "config.stop_delay_ms = 7");
        deployment.start_cluster().await;
        if !has_planned_config {
            deployment.edit_json("cluster/founding.json", |founding| {
                founding.as_object_mut().unwrap().remove("planned_config");
            });
        }
        fs::create_dir(deployment.resolve_path("restored")).unwrap();
        let [source_path, path] =
            ["cluster", "restored"].map(|name| deployment.resolve_path(&format!("{name}/founding.json")));
        fs::copy(source_path, path).unwrap();
        assert_failure(&deployment.run_in_directory("restored", "confirm"), "lacks nodes/n0");

        let (port, _reservation) = reserve_base_port();
        assert_success(&deployment.run_in_directory("restored", &format_addition(port)));
        let nodes = deployment.read_json("restored/cluster.json")["nodes"].clone();
        let node = nodes.as_array().unwrap().iter().find(|node| node["name"] == "added").unwrap();
        assert_eq!(node["url"], format!("https://127.0.0.1:{port}"));
        let config = fs::read_to_string(deployment.resolve_path("restored/nodes/added/node.toml")).unwrap();
        assert!(config.contains("[client_tls]"), "{config}");
        assert_eq!(config.contains("stop_delay_ms = 7"), has_planned_config, "{config}");
    }
}

#[tokio::test]
async fn files_with_a_byte_order_mark_and_crlf_equal_the_written_ones() {
    let mut deployment = Deployment::found_cluster(&["east", "west"], "");
    let node_names =
        ["node.toml", "spec.json", "authority.crt", "node.crt", "node.key", "gateway.crt", "gateway.key"];
    let cluster_names =
        ["founding.json", "cluster.json", "client-authority.crt", "nodes/n0/node.toml", "nodes/n0/node.crt"];
    let node_paths = node_names.map(|name| format!("machines/n0/{name}"));
    for path in node_paths.into_iter().chain(cluster_names.map(|name| format!("cluster/{name}"))) {
        let path = deployment.resolve_path(&path);
        // The second mark results from the concatenation of two files.
        let text =
            fs::read_to_string(&path).unwrap().replace("-----\n-----BEGIN", "-----\n\u{feff}-----BEGIN");
        fs::write(&path, format!("\u{feff}{}", text.trim_end().replace('\n', "\r\n"))).unwrap();
    }
    deployment.start_cluster().await;
    let authority_path = deployment.resolve_path("cluster/client-authority.crt");
    assert_success(&deployment.run_client_command(&["db", "list", "--authority", &authority_path]));
    assert_success(&deployment.run_in_directory("cluster", "confirm"));
    let (port, _reservation) = reserve_base_port();
    assert_success(&deployment.run_in_directory("cluster", &format_addition(port)));
}
