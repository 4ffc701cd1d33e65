//! Rolling upgrades and downgrades under load, and their finalization.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};

use futures::StreamExt;
use kuroshio_client::{BundleBuilder, Database, Value, key};
use kuroshio_proto::{KeyRange, ProtocolVersion};
use serde_json::{Value as Json, json};

use crate::common::{PROGRAM, assert_failure, run_program};
use crate::deployment::{Deployment, assert_success};
use crate::load::{Load, assert_committed};

const NODE_REGIONS: [&str; 4] = ["east", "east", "east", "west"];
const PLAN_LINES: &str = "config.allow_plaintext_clients = true\nconfig.allow_fewer_zones = true";
/// The size of each value of [`Upgrade::write_databases`].
const VALUE_BYTES: usize = 2000;
const VALUES_PER_BUNDLE: u32 = 400;

/// A build, with the protocol version that its nodes state.
#[derive(Clone)]
pub struct Program {
    path: String,
    pub version: u16,
    /// The table `[testing]` of its configuration.
    testing_options: toml::Table,
}

impl Program {
    pub fn get_current() -> Self {
        Self { path: PROGRAM.into(), version: ProtocolVersion::LATEST.0, testing_options: toml::Table::new() }
    }

    pub fn get_emulated_next() -> Self {
        let testing_options = toml::toml! { emulate_next_version = true };
        Self { version: ProtocolVersion::LATEST.0 + 1, testing_options, ..Self::get_current() }
    }

    pub fn get_previous_release() -> Self {
        Self::from_variable("KUROSHIO_PREVIOUS_PROGRAM", ProtocolVersion::LATEST.0 - 1)
    }

    fn from_variable(name: &str, version: u16) -> Self {
        let path = std::env::var(name).unwrap_or_else(|_| panic!("{name} is not set, expected a path"));
        Self { path, version, ..Self::get_current() }
    }

    /// Returns the path of the configuration with which the node `index` runs this program.
    pub fn write_config(&self, deployment: &Deployment, index: usize) -> PathBuf {
        let directory = deployment.get_machine_directory(index);
        let mut config: toml::Table =
            fs::read_to_string(directory.join("node.toml")).unwrap().parse().unwrap();
        config.insert("testing".into(), self.testing_options.clone().into());
        let path = directory.join("program.toml");
        fs::write(&path, config.to_string()).unwrap();
        path
    }

    pub fn start_node(&self, deployment: &mut Deployment, index: usize) {
        let mut command = Command::new(&self.path);
        command.args(["node", "--config"]).arg(self.write_config(deployment, index));
        deployment.spawn_node(index, command);
    }
}

struct Upgrade {
    deployment: Deployment,
    load: Load,
    http: reqwest::Client,
    /// The old and the new one.
    programs: [Program; 2],
    /// The number of bundles in each of `databases`.
    bundle_count: u32,
    databases: Vec<Database>,
}

fn build_value(index: u32) -> Value {
    let text = format!("document {index} ").repeat(VALUE_BYTES);
    Value::String(text[..VALUE_BYTES].to_owned().into())
}

impl Upgrade {
    fn start_node(&mut self, index: usize, version: u16) {
        let program = self.programs.iter().find(|program| program.version == version).unwrap();
        program.start_node(&mut self.deployment, index);
    }

    /// Creates and fills a database, and moves it to the other region. Then compares all such databases with their values.
    async fn write_databases(&mut self) {
        let name = format!("bulk-{}", self.databases.len());
        let database = self.deployment.create_database(&name).await;
        for first_index in (0..self.bundle_count).map(|index| index * VALUES_PER_BUNDLE) {
            let set_value = |bundle: BundleBuilder, index| bundle.set_value(key![index], build_value(index));
            let bundle = (first_index..first_index + VALUES_PER_BUNDLE).fold(BundleBuilder::new(), set_value);
            assert_committed(database.commit(bundle).await);
        }
        let client = self.deployment.connect_client("east").await;
        for region in ["west", "east"] {
            client.move_database(&name, region, None).await.unwrap();
            client.wait_for_move(&name).await.unwrap();
        }
        self.databases.push(database);
        for database in &self.databases {
            let mut entries = database.list_entries(KeyRange::from_prefix(&key![]), false);
            for index in 0..self.bundle_count * VALUES_PER_BUNDLE {
                let entry = entries.next().await.unwrap().unwrap();
                assert!(
                    (entry.key, entry.value) == (key![index], build_value(index)),
                    "entry {index} differs"
                );
            }
            assert!(entries.next().await.is_none());
        }
    }

    /// Makes the node `index` copy its shards again.
    async fn erase_disk(&mut self, index: usize, version: u16) {
        self.deployment.stop_node(index).await;
        fs::remove_dir_all(self.deployment.get_machine_directory(index).join("data")).unwrap();
        self.start_node(index, version);
        self.deployment.wait_until_healthy().await;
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

/// With `has_example`, `new` has `scripts/next-version.patch`. Each step writes `bundle_count` bundles of 800 KB.
async fn run_upgrade(old: Program, new: Program, has_example: bool, bundle_count: u32) {
    let (old_version, new_version) = (old.version, new.version);
    let mut deployment = Deployment::found_cluster_with_program(&old.path, &NODE_REGIONS, PLAN_LINES);
    (0..NODE_REGIONS.len()).for_each(|index| old.start_node(&mut deployment, index));
    deployment.wait_until_healthy().await;
    let database = deployment.create_database("game").await;
    let (load, http) = (
        Load::start_on_all_nodes(&deployment, 1).await,
        reqwest::Client::builder().no_proxy().build().unwrap(),
    );
    let mut upgrade =
        Upgrade { deployment, load, http, programs: [old.clone(), new], bundle_count, databases: Vec::new() };
    assert_success(&upgrade.run_finalize());
    upgrade.assert_versions(old_version, [old_version; 4]);
    upgrade.write_databases().await;

    // An earlier program and a stopped node each prevent the finalization.
    upgrade.replace_programs([1, 2], new_version).await;
    upgrade.assert_versions(old_version, [old_version, new_version, new_version, old_version]);
    upgrade.assert_new_operation_status("unknown").await;
    upgrade.deployment.stop_node(2).await;
    let expected_text =
        "upgrade them: n0, n3; these nodes have not reported their version, so start or remove them: n2\n";
    assert_failure(&upgrade.run_finalize(), expected_text);
    upgrade.start_node(2, new_version);
    upgrade.deployment.wait_until_healthy().await;

    // Each program copies shards in a mixed cluster.
    upgrade.erase_disk(0, old_version).await;
    upgrade.erase_disk(1, new_version).await;
    upgrade.write_databases().await;

    // Every leader now has the new program, and the old one must read what they write.
    upgrade.replace_programs([0, 3], new_version).await;
    upgrade.assert_new_operation_status("unknown").await;
    upgrade.write_databases().await;
    upgrade.replace_programs(0..4, old_version).await;
    upgrade.assert_versions(old_version, [old_version; 4]);
    upgrade.write_databases().await;

    upgrade.replace_programs(0..4, new_version).await;
    let new_events = ["received a greeting", "writing entries of format 2"];
    assert_eq!(new_events.map(|text| upgrade.count_log_matches(text)), [0, 0]);
    assert_success(&upgrade.run_finalize());
    upgrade.assert_versions(new_version, [new_version; 4]);
    upgrade.write_databases().await;
    if has_example {
        upgrade.assert_new_operation_status("committed").await;
        // Each new leader uses the new format, and each start reads it from the log.
        upgrade.replace_programs(0..4, new_version).await;
        assert!(!new_events.map(|text| upgrade.count_log_matches(text)).contains(&0));
    }

    upgrade.deployment.stop_node(1).await;
    upgrade.start_node(1, old_version);
    assert!(!upgrade.deployment.wait_for_exit(1).await);
    let expected_text = format!(
        "data: cluster version {new_version} is finalized, and this program has protocol version {old_version}"
    );
    assert_eq!(upgrade.count_log_matches(&expected_text), 1);

    // On an empty disk the old program starts, and its peers refuse it.
    fs::remove_dir_all(upgrade.deployment.get_machine_directory(1).join("data")).unwrap();
    // Without a link, it cannot verify the token of a request for its metrics.
    let testing_options = toml::toml! { allow_anonymous_metrics = true };
    Program { testing_options, ..old }.start_node(&mut upgrade.deployment, 1);
    upgrade
        .deployment
        .wait_for_problem("n1: the link to n0 is down: the peer has no protocol version in common")
        .await;
    upgrade.replace_programs([1], new_version).await;
    upgrade.assert_no_malformed_message(1).await;
    assert_success(&upgrade.run_finalize());
    upgrade.assert_versions(new_version, [new_version; 4]);

    let new_value = database.get_entry(key!["new"]).await.unwrap().map(|entry| entry.value);
    assert_eq!(new_value, has_example.then_some(Value::Int(1)));
    upgrade.load.verify_counter(&database).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_and_downgrade_give_no_client_an_error() {
    run_upgrade(Program::get_current(), Program::get_emulated_next(), false, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs a second build; scripts/check-rolling-upgrade.sh runs it"]
async fn next_build_uses_its_message_format_and_operation_only_after_the_finalization() {
    let next = Program::from_variable("KUROSHIO_NEXT_PROGRAM", ProtocolVersion::LATEST.0 + 1);
    run_upgrade(Program::get_current(), next, true, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs a build of the previous release; scripts/check-rolling-upgrade.sh runs it"]
async fn previous_release_upgrades_and_downgrades_with_its_data() {
    run_upgrade(Program::get_previous_release(), Program::get_current(), false, 100).await;
}
