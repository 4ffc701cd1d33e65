//! The finalization of an upgrade, and the migration of a stopped cluster of version 7.

use kuroshio_catalog::VersionRecord;
use kuroshio_gateway::GatewayLimits;
use kuroshio_proto::{Key, KeyPart, ProtocolVersion, UnknownReason};
use reqwest::Method;
use serde_json::json;

use crate::grpc::get_reason;
use crate::harness::*;
use crate::incarnations::fetch_status;
use crate::local_cluster::NODE;

pub async fn start_at_first_version() -> TestGateway {
    TestGateway::start_at_version(ProtocolVersion::FIRST, &["home"], GatewayLimits::default(), None).await
}

/// Runs the version task of the latest program on a data directory with the record `stored`.
fn start_version_task(gateway: &TestGateway, stored: Option<VersionRecord>) {
    let catalog = gateway.catalog.clone();
    tokio::spawn(async move {
        catalog.follow_cluster_version(ProtocolVersion::LATEST, stored, async |_| Ok(())).await
    });
}

#[tokio::test]
async fn overtaken_finalization_does_not_report_the_earlier_version() {
    let version = ProtocolVersion::LATEST.get_oldest_supported();
    let gateway = TestGateway::start_at_version(version, &["home"], GatewayLimits::default(), None).await;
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
    start_version_task(&gateway, None);
    assert_eq!(calls.pop().unwrap().await.unwrap().unwrap().cluster_version, ProtocolVersion::LATEST);
    gateway.cluster.set_clock_frozen(false);
    let result = calls.pop().unwrap().await.unwrap();
    assert_eq!(get_reason(&result), Some(UnknownReason::Unavailable), "{result:?}");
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

    assert_eq!(get_reason(&gateway.catalog.finalize_upgrade().await), Some(UnknownReason::Unavailable));
    start_version_task(&gateway, Some(VersionRecord::from_founding_version(ProtocolVersion::LATEST)));
    let is_migrated = async || gateway.catalog.get_cluster_version() == ProtocolVersion::LATEST;
    wait_until("the migration has ended", is_migrated).await;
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
