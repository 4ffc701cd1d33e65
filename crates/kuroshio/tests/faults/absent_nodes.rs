//! The conditions of an override: its absent nodes do not answer, and its sender has a token lease or the key of the node.

use kuroshio_client::Survive;
use kuroshio_node::{FORCE_RECOVERY_PATH, NODE_PROOF_HEADER, NodeProofKey};
use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::common::{TestCluster, WAIT_TIMEOUT, assert_failure, run_program, wait_until};
use crate::second_failure::{start_cluster, wait_for_removal};

#[tokio::test(flavor = "multi_thread")]
async fn node_that_answers_only_its_peers_is_not_absent() {
    let (mut cluster, ledger) = start_cluster(Survive::Zone).await;
    let [dead, restarted, unreachable] = cluster.list_roles().await;
    tokio::join!(cluster.kill_node(&dead), cluster.kill_node(&restarted));
    cluster.restart_node(&restarted);
    wait_until("every replica waits for the dead node only", async || {
        let replicas = cluster.read_status(&restarted).await.replicas;
        !replicas.is_empty() && replicas.iter().all(|replica| replica.waiting_for == [dead.as_str()])
    })
    .await;
    let (mut operator_file, operator_path) =
        (cluster.file.clone(), cluster.directory.path().join("operator.json"));
    operator_file.nodes.iter_mut().find(|node| node.name == unreachable).unwrap().url =
        cluster.get_node(&dead).url.clone();
    kuroshio_node::files::write_json_file(&operator_path, &operator_file).unwrap();
    let cluster_flag = format!("--cluster={}", operator_path.display());
    let run_override =
        |absent: &str, flag| run_program(&["force-recovery", &cluster_flag, "--absent", absent, flag]);
    for flag in ["--accept-data-loss", "--confirm-current-disks"] {
        let expected_text = format!("{unreachable:?}, which answers node {restarted:?}");
        assert_failure(&run_override(&format!("{dead},{unreachable}"), flag), &expected_text);
    }

    let output = run_override(&dead, "--confirm-current-disks");
    assert!(output.status.success(), "{output:?}");
    ledger.commit_additions(100).await;
    cluster.restart_node(&dead);
    cluster.wait_until_ready().await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_node_is_absent_although_its_connections_are_open() {
    let (cluster, _) = start_cluster(Survive::Zone).await;
    let [survivor, paused, removed] = cluster.list_roles().await;
    cluster.kill_node(&removed).await;
    wait_for_removal(&cluster, &removed).await;
    cluster.signal_node(&paused, Signal::STOP);
    let cluster_flag = format!("--cluster={}", cluster.get_cluster_path().display());
    let output =
        run_program(&["force-recovery", &cluster_flag, "--absent", &paused, "--confirm-current-disks"]);
    cluster.kill_node(&paused).await;
    assert!(output.status.success(), "{output:?}");
    wait_until("the survivor is ready", async || cluster.is_node_ready(&survivor).await).await;
}

/// Sends the override `body` to the node `name`, with the proof that `compute_proof` returns for the nonce and the body.
pub async fn send_override(
    cluster: &TestCluster,
    name: &str,
    body: &Json,
    compute_proof: impl Fn(&str, &[u8]) -> Option<String>,
) -> u16 {
    let (status, body) = (cluster.read_status(name).await, body.to_string());
    let mut request = cluster.http.post(format!("{}{FORCE_RECOVERY_PATH}", cluster.get_node(name).url));
    if let Some(proof) = compute_proof(&status.override_nonce, body.as_bytes()) {
        request = request.header(NODE_PROOF_HEADER, proof);
    }
    let request = request.bearer_auth(&cluster.file.admin_token).body(body).timeout(WAIT_TIMEOUT);
    request.send().await.unwrap().status().as_u16()
}

async fn build_loss_acceptance(cluster: &TestCluster, name: &str, absent_nodes: [&String; 2]) -> Json {
    let shards =
        Vec::from_iter(cluster.read_status(name).await.replicas.into_iter().map(|replica| replica.shard));
    json!({"absent_nodes": absent_nodes, "accept_data_loss": true, "shards": shards})
}

pub fn load_proof_key(cluster: &TestCluster, name: &str) -> NodeProofKey {
    let path = cluster.get_log_path(name).with_file_name("node.key");
    NodeProofKey::from_pem(&std::fs::read_to_string(path).unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn node_refuses_an_override_while_an_absent_node_answers() {
    let (mut cluster, ledger) = start_cluster(Survive::Zone).await;
    let [running, dead, restarted] = cluster.list_roles().await;
    let body = build_loss_acceptance(&cluster, &restarted, [&running, &dead]).await;
    tokio::join!(cluster.kill_node(&dead), cluster.kill_node(&restarted));
    cluster.restart_node(&restarted);
    let key = load_proof_key(&cluster, &restarted);
    let compute_proof = |nonce: &str, body: &[u8]| Some(key.compute_proof(nonce, body));
    assert_eq!(send_override(&cluster, &restarted, &body, compute_proof).await, 409);
    cluster.restart_node(&dead);
    cluster.wait_until_ready().await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn override_without_a_token_lease_needs_the_key_of_the_node() {
    let (mut cluster, _) = start_cluster(Survive::Zone).await;
    let names = cluster.list_node_names();
    let name = &names[0];
    let body = build_loss_acceptance(&cluster, name, [&names[1], &names[2]]).await;
    let earlier_nonce = cluster.read_status(name).await.override_nonce;
    futures::future::join_all(names.iter().map(|name| cluster.kill_node(name))).await;
    cluster.restart_node(name);
    let [key, other_key] = [name, &names[1]].map(|name| load_proof_key(&cluster, name));
    let status_codes = tokio::join!(
        send_override(&cluster, name, &body, |_, _| None),
        send_override(&cluster, name, &body, |_, _| Some(String::new())),
        send_override(&cluster, name, &body, |nonce, body| Some(other_key.compute_proof(nonce, body))),
        send_override(&cluster, name, &body, |_, body| Some(key.compute_proof(&earlier_nonce, body))),
        send_override(&cluster, name, &body, |nonce, _| Some(key.compute_proof(nonce, b"{}"))),
    );
    assert_eq!(status_codes, (503, 403, 403, 403, 403));
    let (_, reply) = cluster.send_request(name, "POST", FORCE_RECOVERY_PATH, Some(body.clone())).await;
    assert!(
        reply["message"].as_str().unwrap().contains("`kuroshio force-recovery` of this node's release"),
        "{reply}"
    );
    let replicas = cluster.read_status(name).await.replicas;
    assert!(replicas.iter().all(|replica| replica.role == "recovering"), "{replicas:?}");

    let compute_proof = |nonce: &str, body: &[u8]| Some(key.compute_proof(nonce, body));
    assert_eq!(send_override(&cluster, name, &body, compute_proof).await, 200);
    wait_until("the node is ready", async || cluster.is_node_ready(name).await).await;
}
