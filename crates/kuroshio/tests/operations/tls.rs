//! TLS toward clients, and the rotation of certificates, authorities and the admin token.

use std::fs;
use std::process::Output;
use std::time::Duration;

use kuroshio_client::{ClusterFile, ClusterNode};
use kuroshio_node::files::read_json_file;
use kuroshio_transport::{ClusterAuthority, GATEWAY_ALIAS};
use rustix::process::Signal;
use serde_json::Value as Json;

use crate::common::{assert_failure, resolve_repository_path, run_program, wait_until};
use crate::deployment::{Deployment, assert_success};
use crate::load::Load;

const NODE_REGIONS: [&str; 4] = ["east", "east", "east", "west"];
const RELOAD_MESSAGE: &str = "reloaded the certificates";

fn build_https_client(cluster: &ClusterFile) -> reqwest::Result<reqwest::Client> {
    let authorities =
        reqwest::Certificate::from_pem_bundle(cluster.authority_pem.as_ref().unwrap().as_bytes())?;
    let builder = reqwest::Client::builder().no_proxy().tls_info(true).tls_built_in_root_certs(false);
    let builder = builder.resolve(GATEWAY_ALIAS, ([127, 0, 0, 1], 0).into());
    authorities.into_iter().fold(builder, reqwest::ClientBuilder::add_root_certificate).build()
}

/// Opens a new connection, and returns the status code of an administrative request and the node's certificate.
pub async fn probe_node(cluster: &ClusterFile, node: &ClusterNode) -> reqwest::Result<(u16, Vec<u8>)> {
    let http = build_https_client(cluster)?;
    let response =
        http.get(format!("{}/v1/node/status", node.url)).bearer_auth(&cluster.admin_token).send().await?;
    let tls = response.extensions().get::<reqwest::tls::TlsInfo>().unwrap();
    Ok((response.status().as_u16(), tls.peer_certificate().unwrap().to_vec()))
}

impl Deployment {
    fn run_rotation(&self, arguments: &[&str]) -> Output {
        run_program(
            &[&["cluster", "--directory", &self.resolve_path("cluster"), "rotate"], arguments].concat(),
        )
    }

    /// Copies the rotated files to a machine, and waits until its node has reloaded them.
    async fn reload_node(&self, index: usize) {
        for entry in fs::read_dir(self.resolve_path(&format!("cluster/nodes/n{index}"))).unwrap().flatten() {
            if entry.path().extension().is_some_and(|extension| extension != "toml") {
                fs::copy(entry.path(), self.get_machine_directory(index).join(entry.file_name())).unwrap();
            }
        }
        let count_reloads = || self.read_log(index).matches(RELOAD_MESSAGE).count();
        let earlier_count = count_reloads();
        self.signal_node(index, Signal::HUP);
        wait_until("the node reloads", async || count_reloads() > earlier_count).await;
    }

    pub async fn reload_nodes(&self) {
        for index in 0..self.load_cluster_file().nodes.len() {
            self.reload_node(index).await;
        }
    }
}

#[tokio::test]
async fn certificate_for_the_alias_names_no_address() {
    // The DER of the alternative name 127.0.0.1, which BoringSSL refuses under a constraint on addresses.
    const ADDRESS_NAME: [u8; 6] = [0x87, 4, 127, 0, 0, 1];
    let mut deployment = Deployment::found_cluster(&["east"], "");
    deployment.start_cluster().await;
    let cluster = deployment.load_cluster_file();
    for (host, expects_address) in [("127.0.0.1", true), (GATEWAY_ALIAS, false)] {
        let node =
            ClusterNode { url: cluster.nodes[0].url.replace("127.0.0.1", host), ..cluster.nodes[0].clone() };
        let (status, certificate) = probe_node(&cluster, &node).await.unwrap();
        let has_address = certificate.windows(ADDRESS_NAME.len()).any(|bytes| bytes == ADDRESS_NAME);
        assert_eq!((status, has_address), (200, expects_address), "{host}");
    }
}

#[tokio::test]
async fn default_cluster_requires_tls_and_serves_bench_and_verify() {
    let mut deployment = Deployment::found_cluster(&NODE_REGIONS, "shared_hosts = ['localhost']");
    deployment.start_cluster().await;
    let cluster = deployment.load_cluster_file();
    let node = &cluster.nodes[0];
    let untrusting_client = reqwest::Client::builder().no_proxy().build().unwrap();
    for url in [node.url.clone(), node.url.replace("https:", "http:")] {
        assert!(untrusting_client.get(format!("{url}/healthz")).send().await.is_err(), "{url}");
    }
    let shared_node = ClusterNode { url: node.url.replace("127.0.0.1", "localhost"), ..node.clone() };
    assert_eq!(probe_node(&cluster, &shared_node).await.unwrap().0, 200);
    let authority_pem = fs::read_to_string(deployment.resolve_path("cluster/client-authority.crt")).unwrap();
    assert!(!authority_pem.contains("PRIVATE KEY") && cluster.authority_pem == Some(authority_pem));

    let (http, metrics_url) = (build_https_client(&cluster).unwrap(), format!("{}/metrics", node.url));
    assert_eq!(http.get(metrics_url).send().await.unwrap().status(), 401);

    let workload = format!("--workload={}", resolve_repository_path("workloads/hot-counter.toml").display());
    let report_path = deployment.resolve_path("report.json");
    let bench =
        ["bench", &workload, "--rate=200", "--warmup-s=0", "--duration-s=3", "--report", &report_path];
    assert_success(&deployment.run_client_command(&bench));
    let report: Json = read_json_file(report_path.as_ref()).unwrap();
    assert!(report["verified_count"].as_u64() > Some(0), "{report}");
    assert!(report["server_cpu_us_per_transaction"].as_f64() > Some(0.0), "{report}");
    let verify = ["verify", "--no-faults", "--rate=200", "--duration-s=2", "--databases=2"];
    assert_success(&deployment.run_client_command(&verify));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn certificates_and_authorities_rotate_under_load() {
    let mut deployment = Deployment::found_cluster(&NODE_REGIONS, "");
    deployment.start_cluster().await;
    let (old_cluster, database) = (deployment.load_cluster_file(), deployment.create_database("game").await);
    let node = &old_cluster.nodes[0];
    let mut load = Load::default();
    load.add_sdk_client(deployment.connect_client("west").await.get_database("game"));

    let (_, first_certificate) = probe_node(&old_cluster, node).await.unwrap();
    assert_success(&deployment.run_rotation(&["certificates"]));
    deployment.reload_nodes().await;
    assert_ne!(probe_node(&old_cluster, node).await.unwrap().1, first_certificate);

    assert_failure(&deployment.run_rotation(&["authority", "switch"]), "expected `prepare` first");
    assert_success(&deployment.run_rotation(&["authority", "prepare"]));
    assert_failure(&deployment.run_rotation(&["authority", "switch"]), "n3: it has not loaded the files");
    deployment.reload_nodes().await;
    assert_success(&deployment.run_rotation(&["authority", "switch"]));

    // A restart forces handshakes between a node with a new certificate and nodes with old ones.
    deployment.reload_node(1).await;
    deployment.stop_node(1).await;
    deployment.start_node(1);
    deployment.wait_until_healthy().await;
    assert_failure(&deployment.run_rotation(&["authority", "finish"]), "has not reached every node");
    deployment.reload_nodes().await;
    assert_success(&deployment.run_rotation(&["authority", "finish"]));
    deployment.reload_nodes().await;
    load.wait_for_commits().await;
    load.verify_counter(&database).await;

    assert!(probe_node(&old_cluster, node).await.is_err());
    assert_eq!(deployment.load_cluster_file().authority_pem.unwrap().matches("BEGIN CERTIFICATE").count(), 1);
    deployment.stop_node(3).await;
    deployment.start_node(3);
    deployment.wait_until_healthy().await;
}

#[tokio::test]
async fn admin_token_rotates_with_an_overlap() {
    let mut deployment = Deployment::found_cluster(&["east"], "");
    deployment.start_cluster().await;
    let old_cluster = deployment.load_cluster_file();
    let fetch_status_code =
        async |cluster: &ClusterFile| probe_node(cluster, &cluster.nodes[0]).await.unwrap().0;

    assert_success(&deployment.run_rotation(&["admin-token", "prepare"]));
    assert_failure(&deployment.run_rotation(&["admin-token", "switch"]), "401");
    assert_eq!(deployment.load_cluster_file(), old_cluster);
    deployment.reload_nodes().await;
    assert_success(&deployment.run_rotation(&["admin-token", "switch"]));
    deployment.reload_nodes().await;
    let new_cluster = deployment.load_cluster_file();
    assert_eq!([fetch_status_code(&old_cluster).await, fetch_status_code(&new_cluster).await], [200, 200]);

    assert_success(&deployment.run_rotation(&["admin-token", "finish"]));
    let run_confirmation =
        || run_program(&["cluster", "--directory", &deployment.resolve_path("cluster"), "confirm"]);
    assert_failure(&run_confirmation(), "n0: it has not loaded the files");
    // With the new certificates and the previous spec.json, the node still accepts the old token.
    let spec_path = deployment.get_machine_directory(0).join("spec.json");
    let previous_spec = fs::read(&spec_path).unwrap();
    deployment.reload_nodes().await;
    fs::write(&spec_path, previous_spec).unwrap();
    deployment.signal_node(0, Signal::HUP);
    wait_until("the old token is accepted", async || fetch_status_code(&old_cluster).await == 200).await;
    assert_failure(&run_confirmation(), "n0: it has not loaded the files");
    deployment.reload_nodes().await;
    assert_success(&run_confirmation());
    assert_eq!([fetch_status_code(&old_cluster).await, fetch_status_code(&new_cluster).await], [401, 200]);
    deployment.stop_node(0).await;
    deployment.start_cluster().await;
    assert_eq!(fetch_status_code(&old_cluster).await, 401);
}

#[tokio::test]
async fn machine_image_does_not_revive_a_retired_admin_token() {
    let mut deployment = Deployment::found_cluster(&["east"; 3], "");
    deployment.start_cluster().await;
    let old_cluster = deployment.load_cluster_file();
    let cluster_path = deployment.resolve_path("cluster/cluster.json");
    assert_success(&run_program(&[
        "db",
        "create",
        "game",
        "--home-region",
        "east",
        "--cluster",
        &cluster_path,
    ]));
    let (machine, image) = (deployment.get_machine_directory(2), deployment.resolve_path("image"));
    deployment.stop_node(2).await;
    kuroshio_verify::copy_directory(&machine, image.as_ref()).unwrap();
    deployment.start_node(2);
    deployment.wait_until_healthy().await;
    for step in ["prepare", "switch", "finish"] {
        assert_success(&deployment.run_rotation(&["admin-token", step]));
        deployment.reload_nodes().await;
    }
    assert_success(&run_program(&["cluster", "--directory", &deployment.resolve_path("cluster"), "confirm"]));

    deployment.stop_node(2).await;
    fs::remove_dir_all(&machine).unwrap();
    fs::rename(image, &machine).unwrap();
    deployment.start_node(2);
    let node = &old_cluster.nodes[2];
    wait_until("the node answers", async || probe_node(&old_cluster, node).await.is_ok()).await;
    let old_path = deployment.resolve_path("old.json");
    fs::write(
        &old_path,
        serde_json::to_vec(&ClusterFile { nodes: vec![node.clone()], ..old_cluster.clone() }).unwrap(),
    )
    .unwrap();
    for command_line in ["commit game {}", "token create --database * --access admin"] {
        let arguments: Vec<_> = command_line.split(' ').chain(["--cluster", &old_path]).collect();
        let output = run_program(&arguments);
        assert!(
            !output.status.success() && format!("{output:?}").contains("token is not valid"),
            "{output:?}"
        );
    }
    assert_eq!(probe_node(&old_cluster, node).await.unwrap().0, 401);
}

#[tokio::test]
async fn own_certificate_is_served_and_its_expiry_and_a_failed_reload_are_reported() {
    let (directory, authority) = (tempfile::tempdir().unwrap(), ClusterAuthority::generate().unwrap());
    let [authority_path, certificate_path, key_path] =
        ["authority.pem", "certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    let issue_certificate = |day_count: u64| {
        let lifetime = Duration::from_secs(day_count * 24 * 3600);
        authority.issue_server_certificate(vec!["127.0.0.1".into()], lifetime).unwrap()
    };
    let (expiring, renewed) = (issue_certificate(11), issue_certificate(90));
    fs::write(&authority_path, authority.get_certificate_pem()).unwrap();
    fs::write(&certificate_path, expiring.certificate_pem).unwrap();
    fs::write(&key_path, expiring.key_pem).unwrap();
    let plan_lines = format!(
        "client_authority_file = {authority_path:?}\n\
         config.client_tls = {{ certificate_file = {certificate_path:?}, key_file = {key_path:?} }}"
    );
    let mut deployment = Deployment::found_cluster(&["east"], &plan_lines);
    assert!(!deployment.get_machine_directory(0).join("gateway.key").exists());
    deployment.start_node(0);
    deployment.wait_for_problem("n0: the certificate of [client_tls] expires in").await;

    fs::write(&certificate_path, renewed.certificate_pem).unwrap();
    deployment.signal_node(0, Signal::HUP);
    deployment.wait_for_problem("n0: the last reload failed: [client_tls] is invalid").await;
    fs::write(&key_path, renewed.key_pem).unwrap();
    deployment.signal_node(0, Signal::HUP);
    deployment.wait_until_healthy().await;

    let expired = issue_certificate(0);
    fs::write(&certificate_path, expired.certificate_pem).unwrap();
    fs::write(&key_path, expired.key_pem).unwrap();
    deployment.signal_node(0, Signal::HUP);
    deployment.wait_for_problem("[client_tls] is invalid: certificate_file is valid only from").await;
    deployment.stop_node(0).await;
    deployment.start_node(0);
    wait_until("the start warns", async || {
        deployment.read_log(0).contains("a certificate that is not valid now")
    })
    .await;
    deployment.wait_for_problem("invalid peer certificate").await;
    assert_failure(
        &deployment.run_client_command(&["force-recovery", "--absent=n0"]),
        "expected a node that is down",
    );
}

#[test]
fn client_authority_is_valid_only_for_permitted_hosts() {
    let deployment = Deployment::found_cluster(&["east"], "permitted_hosts = ['nodes.test']");
    let list_permissions = |pointer: &str| {
        let founding: Json =
            read_json_file(deployment.resolve_path("cluster/founding.json").as_ref()).unwrap();
        let authority = founding["client_certificates"]["generated"]["authority"].pointer(pointer).unwrap();
        let authority = ClusterAuthority::from_pem(authority.as_str().unwrap()).unwrap();
        ["127.0.0.1", "a.nodes.test", "a.other.test", "bank.test"]
            .map(|host| authority.permits_host(host).unwrap())
    };
    assert_eq!(list_permissions("/active"), [true, true, false, false]);
    let directory = deployment.resolve_path("cluster");
    let flags = ["--region=east", "--zone=z1", "--host=a.other.test", "--core-count=1", "--memory-mib=512"];
    let output =
        run_program(&[&["cluster", "--directory", &directory, "add-node", "n1"], &flags[..]].concat());
    assert_failure(&output, "--permit-host a.other.test");

    let boringssl_path = deployment.resolve_path("cluster/client-authority-boringssl.crt");
    assert!(!fs::exists(&boringssl_path).unwrap());
    fs::write(&boringssl_path, "from an earlier release").unwrap();
    assert_success(&deployment.run_rotation(&[
        "authority",
        "prepare",
        "--permit-host=other.test",
        "--offline",
    ]));
    assert_eq!(list_permissions("/standby/next"), [true, true, true, false]);
    assert!(!fs::exists(&boringssl_path).unwrap());
    assert_failure(
        &deployment.run_rotation(&["authority", "prepare", "--permit-host=bank.test", "--offline"]),
        "first `prepare`",
    );
}
