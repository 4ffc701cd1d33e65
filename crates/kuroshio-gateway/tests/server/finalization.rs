//! The finalization of an upgrade from cluster version 7.

use kuroshio_gateway::GatewayLimits;
use kuroshio_proto::{Key, KeyPart, ProtocolVersion, UnknownReason};
use reqwest::Method;
use serde_json::json;

use crate::grpc::get_reason;
use crate::harness::*;
use crate::incarnations::fetch_status;
use crate::local_cluster::NODE;
use crate::successors::send_kv_write;

pub async fn start_at_first_version() -> TestGateway {
    TestGateway::start_at_version(ProtocolVersion::FIRST, &["home"], GatewayLimits::default(), None).await
}

/// Makes the node report a program of version 8.
fn start_reports(gateway: &TestGateway) {
    let catalog = gateway.catalog.clone();
    tokio::spawn(
        async move { catalog.follow_cluster_version(ProtocolVersion::V8, None, async |_| Ok(())).await },
    );
}

#[tokio::test]
async fn overtaken_finalization_does_not_report_the_earlier_version() {
    let gateway = start_at_first_version().await;
    let get_revision = || gateway.catalog.get_topology().cluster_version.revision;
    let report_key = Key::from_parts(&["version".into(), KeyPart::Bytes(NODE.0.to_be_bytes().into())]);
    let has_read_report = async || gateway.cluster.state.lock().system_read_keys.contains(&report_key);
    // The deadline of the reports never passes.
    gateway.cluster.set_clock_frozen(true);
    let mut calls = Vec::new();
    for _ in 0..2 {
        let (catalog, previous_revision) = (gateway.catalog.clone(), get_revision());
        calls.push(tokio::spawn(async move { catalog.finalize_upgrade().await }));
        wait_until("the survey has begun", async || get_revision() > previous_revision).await;
        // A call that is overtaken before it reads the reports ends at an earlier check.
        wait_until("the report is read", &has_read_report).await;
    }
    start_reports(&gateway);
    assert_eq!(calls.pop().unwrap().await.unwrap().unwrap().cluster_version, ProtocolVersion::V8);
    gateway.cluster.set_clock_frozen(false);
    let result = calls.pop().unwrap().await.unwrap();
    assert_eq!(get_reason(&result), Some(UnknownReason::Unavailable), "{result:?}");
}

#[tokio::test]
async fn kv_url_without_an_incarnation_reaches_a_recreated_name_until_the_finalization() {
    let gateway = start_at_first_version().await;
    gateway.recreate_database().await;
    for (path, expected_status) in
        [("/kv/game", 200), ("/kv/game/incarnations/0", 409), ("/kv/game/incarnations/1", 200)]
    {
        assert_eq!(send_kv_write(&gateway, ADMIN_TOKEN, path).await.status(), expected_status, "{path}");
    }
    start_reports(&gateway);
    gateway.catalog.finalize_upgrade().await.unwrap();
    assert_eq!(send_kv_write(&gateway, ADMIN_TOKEN, "/kv/game").await.status(), 409);
}

/// See `journal/bugs/open/kv-write-follows-recreation-until-finalize.md`.
#[tokio::test]
#[should_panic(expected = "the re-sent write has applied in the successor")]
async fn resent_kv_write_does_not_follow_a_recreation_before_the_finalization() {
    let gateway = start_at_first_version().await;
    assert_eq!(send_kv_write(&gateway, ADMIN_TOKEN, "/kv/game").await.status(), 200);
    gateway.recreate_database().await;
    let status = send_kv_write(&gateway, ADMIN_TOKEN, "/kv/game").await.status();
    assert_ne!(status, 200, "the re-sent write has applied in the successor");
}

#[tokio::test]
async fn admin_token_from_before_version_8_implies_no_later_incarnation() {
    let gateway = start_at_first_version().await;
    gateway.recreate_database().await;
    // An earlier release stored the same record for a token that had created its own database again.
    let (old_admin, old_writer) =
        (gateway.create_token("game", "admin").await, gateway.create_token("game", "write").await);
    let commit_with = async |token: &str, suffix| {
        fetch_status(&gateway, token, Method::POST, suffix, json!({"request_id": "order/7"})).await
    };
    assert_eq!(
        [commit_with(&old_admin, "/commit").await, commit_with(&old_writer, "/commit").await],
        [409, 200]
    );

    start_reports(&gateway);
    assert_eq!(gateway.catalog.finalize_upgrade().await.unwrap().cluster_version, ProtocolVersion::V8);
    let new_admin = gateway.create_token("game", "admin").await;
    for (token, suffix, expected_status) in [
        (&old_admin, "/commit", 409),
        (&old_admin, "/commit?incarnation=1", 200),
        (&old_writer, "/commit", 200),
        (&new_admin, "/commit", 200),
    ] {
        assert_eq!(commit_with(token, suffix).await, expected_status, "{suffix}");
    }
}
