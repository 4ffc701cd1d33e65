//! Rolling upgrades and downgrades under load, and their finalization.

use std::fs;
use std::process::{Command, Output};

use kuroshio_client::{Value, key};
use serde_json::{Value as Json, json};

use crate::common::{PROGRAM, assert_failure, run_program};
use crate::deployment::{Deployment, assert_success};
use crate::load::Load;

const NODE_REGIONS: [&str; 4] = ["east", "east", "east", "west"];
const PLAN_LINES: &str = "config.allow_plaintext_clients = true\nconfig.allow_fewer_zones = true";
const OLD_VERSION: u16 = kuroshio_proto::ProtocolVersion::LATEST.0;
const NEW_VERSION: u16 = OLD_VERSION + 1;

struct Upgrade {
    deployment: Deployment,
    load: Load,
    http: reqwest::Client,
    /// The build with `scripts/next-version.patch`. Without it, the current program states the next version.
    next_program: Option<String>,
}

impl Upgrade {
    fn start_node(&mut self, index: usize, version: u16) {
        if version == OLD_VERSION {
            return self.deployment.start_node(index);
        }
        match self.next_program.clone() {
            Some(program) => self.start_node_with_options(index, &program, toml::Table::new()),
            None => self.start_node_with_options(index, PROGRAM, toml::toml! { emulate_next_version = true }),
        }
    }

    /// Starts `program` with `testing_options` as the table `[testing]` of its configuration.
    fn start_node_with_options(&mut self, index: usize, program: &str, testing_options: toml::Table) {
        let directory = self.deployment.get_machine_directory(index);
        let mut config: toml::Table =
            fs::read_to_string(directory.join("node.toml")).unwrap().parse().unwrap();
        config.insert("testing".into(), testing_options.into());
        fs::write(directory.join("next.toml"), config.to_string()).unwrap();
        let mut command = Command::new(program);
        command.args(["node", "--config"]).arg(directory.join("next.toml"));
        self.deployment.spawn_node(index, command);
    }

    async fn replace_programs(&mut self, indexes: impl IntoIterator<Item = usize>, version: u16) {
        for index in indexes {
            self.assert_no_malformed_message(index).await;
            self.deployment.stop_node(index).await;
            self.start_node(index, version);
            self.deployment.wait_until_healthy().await;
            self.load.wait_for_commits().await;
        }
    }

    async fn assert_no_malformed_message(&self, index: usize) {
        let cluster = self.deployment.load_cluster_file();
        let request =
            self.http.get(format!("{}/metrics", cluster.nodes[index].url)).bearer_auth(&cluster.admin_token);
        let metrics = request.send().await.unwrap().text().await.unwrap();
        let sample =
            metrics.lines().find(|line| line.starts_with("kuroshio_router_malformed_messages_total"));
        assert_eq!(sample, Some("kuroshio_router_malformed_messages_total 0.0"), "node {index}");
    }

    fn run_finalize(&self) -> Output {
        run_program(&["cluster", "finalize", "--directory", &self.deployment.resolve_path("cluster")])
    }

    #[track_caller]
    fn assert_versions(&self, cluster_version: u16, protocol_versions: [u16; 4]) {
        let output = self.deployment.run_client_command(&["status", "--json"]);
        let status: Json = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(status["cluster_version"], cluster_version);
        for (index, version) in protocol_versions.into_iter().enumerate() {
            let fields = ["protocol_version", "min_protocol_version", "cluster_version"];
            let versions = fields.map(|field| status["nodes"][index]["status"][field].clone());
            assert_eq!(versions, [version, cluster_version, cluster_version], "node {index}");
        }
        let has_notice = status["notices"].to_string().contains("a downgrade works until");
        assert_eq!(has_notice, protocol_versions != [cluster_version; 4]);
    }

    /// Sends the operation of the next version to both commit routes of every node, under one request id.
    async fn assert_new_operation_status(&self, expected_status: &str) {
        let (cluster, http) = (self.deployment.load_cluster_file(), &self.http);
        let bundle =
            json!({"request_id": "new-operation", "mutations": [{"op": "increment", "key": ["new"]}]});
        let requests =
            [("batch", json!({"database": "game", "commit": bundle})), ("databases/game/commit", bundle)];
        for node in &cluster.nodes {
            for (path, body) in &requests {
                let request =
                    http.post(format!("{}/v1/{path}", node.url)).bearer_auth(&cluster.admin_token).json(body);
                let reply = request.send().await.unwrap().text().await.unwrap();
                assert!(
                    reply.contains(&format!(r#""status":"{expected_status}""#)),
                    "{}: {reply}",
                    node.name
                );
                let has_cause =
                    reply.contains("needs cluster version") || reply.contains("mutations[0].op is");
                assert_eq!(has_cause, expected_status == "unknown", "{}: {reply}", node.name);
            }
        }
    }

    fn count_log_matches(&self, text: &str) -> usize {
        (0..NODE_REGIONS.len()).map(|index| self.deployment.read_log(index).matches(text).count()).sum()
    }
}

async fn run_upgrade(next_program: Option<String>) {
    let mut deployment = Deployment::found_cluster(&NODE_REGIONS, PLAN_LINES);
    deployment.start_cluster().await;
    let database = deployment.create_database("game").await;
    let (load, http) = (
        Load::start_on_all_nodes(&deployment, 1).await,
        reqwest::Client::builder().no_proxy().build().unwrap(),
    );
    let mut upgrade = Upgrade { deployment, load, http, next_program };
    assert_success(&upgrade.run_finalize());
    upgrade.assert_versions(OLD_VERSION, [OLD_VERSION; 4]);

    // An earlier program and a stopped node each prevent the finalization.
    upgrade.replace_programs([1, 2], NEW_VERSION).await;
    upgrade.assert_versions(OLD_VERSION, [OLD_VERSION, NEW_VERSION, NEW_VERSION, OLD_VERSION]);
    upgrade.assert_new_operation_status("unknown").await;
    upgrade.deployment.stop_node(2).await;
    let expected_text =
        "upgrade them: n0, n3; these nodes have not reported their version, so start or remove them: n2\n";
    assert_failure(&upgrade.run_finalize(), expected_text);
    upgrade.start_node(2, NEW_VERSION);
    upgrade.deployment.wait_until_healthy().await;

    // Every leader now has the new program, and the old one must read what they write.
    upgrade.replace_programs([0, 3], NEW_VERSION).await;
    upgrade.assert_new_operation_status("unknown").await;
    upgrade.replace_programs(0..4, OLD_VERSION).await;
    upgrade.assert_versions(OLD_VERSION, [OLD_VERSION; 4]);

    upgrade.replace_programs(0..4, NEW_VERSION).await;
    let new_events = ["received a greeting", "writing entries of format 2"];
    assert_eq!(new_events.map(|text| upgrade.count_log_matches(text)), [0, 0]);
    assert_success(&upgrade.run_finalize());
    upgrade.assert_versions(NEW_VERSION, [NEW_VERSION; 4]);
    if upgrade.next_program.is_some() {
        upgrade.assert_new_operation_status("committed").await;
        // Each new leader uses the new format, and each start reads it from the log.
        upgrade.replace_programs(0..4, NEW_VERSION).await;
        assert!(!new_events.map(|text| upgrade.count_log_matches(text)).contains(&0));
    }

    upgrade.deployment.stop_node(1).await;
    upgrade.start_node(1, OLD_VERSION);
    assert!(!upgrade.deployment.wait_for_exit(1).await);
    let expected_text = format!(
        "data: cluster version {NEW_VERSION} is finalized, and this program has protocol version {OLD_VERSION}"
    );
    assert_eq!(upgrade.count_log_matches(&expected_text), 1);

    // On an empty disk the old program starts, and its peers refuse it.
    fs::remove_dir_all(upgrade.deployment.get_machine_directory(1).join("data")).unwrap();
    // Without a link, it cannot verify the token of a request for its metrics.
    upgrade.start_node_with_options(1, PROGRAM, toml::toml! { allow_anonymous_metrics = true });
    upgrade
        .deployment
        .wait_for_problem("n1: the link to n0 is down: the peer has no protocol version in common")
        .await;
    upgrade.replace_programs([1], NEW_VERSION).await;
    upgrade.assert_no_malformed_message(1).await;
    assert_success(&upgrade.run_finalize());
    upgrade.assert_versions(NEW_VERSION, [NEW_VERSION; 4]);

    let new_value = database.get_entry(key!["new"]).await.unwrap().map(|entry| entry.value);
    assert_eq!(new_value, upgrade.next_program.map(|_| Value::Int(1)));
    upgrade.load.verify_counter(&database).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_and_downgrade_give_no_client_an_error() {
    run_upgrade(None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs a second build; scripts/check-rolling-upgrade.sh runs it"]
async fn next_build_uses_its_message_format_and_operation_only_after_the_finalization() {
    run_upgrade(Some(std::env::var("KUROSHIO_NEXT_PROGRAM").expect("KUROSHIO_NEXT_PROGRAM is set"))).await;
}
