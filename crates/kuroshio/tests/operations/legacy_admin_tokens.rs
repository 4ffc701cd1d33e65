//! The list of the valid admin tokens, in a cluster of several nodes that `08ba9a9b` has run.

use kuroshio_catalog::TokenHash;
use kuroshio_node::files::{read_json_file, write_json_file};
use rustix::process::Signal;
use serde_json::{Value as Json, json};

use crate::cluster_fixture::{NODE_NAME, enter_network_namespace, extract_cluster_fixture};
use crate::common::wait_until;

#[tokio::test]
async fn list_of_admin_tokens_needs_the_agreement_of_all_nodes() {
    if !enter_network_namespace("legacy_admin_tokens::list_of_admin_tokens_needs_the_agreement_of_all_nodes")
    {
        return;
    }
    let mut cluster = extract_cluster_fixture("08ba9a9b").await;
    cluster.reopen_cluster().await;
    let (current_url, current_token) = (&cluster.get_node(NODE_NAME).url, &cluster.file.admin_token);
    let stale_name = "us-east-3";
    let stale_url = &cluster.get_node(stale_name).url;
    let spec_path = cluster.get_data_directory(stale_name).with_file_name("spec.json");

    // Returns the status code and the unconfirmed nodes, unless the error is retryable.
    let post_confirmation = async |url: &str, subject: &str, token: &str| {
        let request = cluster.http.post(format!("{url}/v1/{subject}/confirm")).bearer_auth(token);
        let response = request.send().await.ok().filter(|response| !response.status().is_server_error())?;
        let status_code = response.status().as_u16();
        Some((status_code, response.json::<Json>().await.unwrap()["unconfirmed_nodes"].take()))
    };
    let wait_for_reply = async |url: &str, subject: &str, token: &str, expected: (u16, Json)| {
        wait_until(&format!("{url} confirms the {subject} with {expected:?}"), async || {
            post_confirmation(url, subject, token).await.as_ref() == Some(&expected)
        })
        .await
    };
    let load_admin_tokens = |active: &str, standby: Option<&str>| {
        let mut spec: Json = read_json_file(&spec_path).unwrap();
        assert!(spec.get("retired_admin_token_hashes").is_none());
        spec["admin_token_hash"] = json!(TokenHash::from_token(active));
        spec["standby_admin_token_hash"] = json!(standby.map(TokenHash::from_token));
        write_json_file(&spec_path, &spec).unwrap();
        cluster.signal_node(stale_name, Signal::HUP);
    };
    let (success, refusal) = (|| (200, json!([])), || (401, Json::Null));
    wait_for_reply(stale_url, "tokens", current_token, success()).await;

    // The node has missed the last step of a rotation, or all of them.
    for (active, standby) in [(current_token.as_str(), Some("previous")), ("retired", None)] {
        load_admin_tokens(active, standby);
        let stale_token = standby.unwrap_or(active);
        wait_for_reply(stale_url, "tokens", stale_token, success()).await;
        wait_for_reply(stale_url, "cluster", stale_token, (202, json!([NODE_NAME, "us-east-2"]))).await;
        wait_for_reply(current_url, "cluster", current_token, (202, json!([stale_name]))).await;
    }
    load_admin_tokens(current_token, None);
    wait_for_reply(current_url, "cluster", current_token, success()).await;

    load_admin_tokens("retired", None);
    wait_for_reply(stale_url, "tokens", current_token, refusal()).await;
    let send_retired_token = async || post_confirmation(stale_url, "cluster", "retired").await;
    assert_eq!(wait_until("the node decides", send_retired_token).await, refusal());
    wait_for_reply(current_url, "tokens", current_token, success()).await;
}
