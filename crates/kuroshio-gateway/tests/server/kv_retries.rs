//! KV Connect writes that are retried in another encoding, or rejected.

use denokv_proto::datapath::*;
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::v1;
use kuroshio_proto::{self as proto, Expiry, Versionstamp, key};
use prost::Message;
use reqwest::Method;
use serde_json::json;

use crate::grpc::{Fixture, authorize_request};
use crate::harness::*;
use crate::incarnations::fetch_status;
use crate::kv_connect::encode_sum;

const INTEGER_100: &[u8] = b"\xff\x0fI\xc8\x01";
const DOUBLE_100: &[u8] = b"\xff\x10N\0\0\0\0\0\0\x59\x40";
const DEADLINE_MS: i64 = 4_000_000_000_000;

fn build_set(serialized: &[u8], expire_at_ms: i64) -> Mutation {
    let value = Some(KvValue { data: serialized.into(), encoding: ValueEncoding::VeV8.into() });
    let mutation_type = MutationType::MSet.into();
    Mutation { key: key!["a"].to_vec(), value, mutation_type, expire_at_ms, ..Mutation::default() }
}

/// Returns the output of a write that requires `absent_keys` to be absent, or its HTTP status and message.
async fn send_write(
    gateway: &TestGateway,
    absent_keys: &[proto::Key],
    mutations: Vec<Mutation>,
) -> Result<AtomicWriteOutput, (u16, String)> {
    let checks = absent_keys.iter().map(|key| Check { key: key.to_vec(), versionstamp: vec![] }).collect();
    let body = AtomicWrite { checks, mutations, enqueues: vec![] }.encode_to_vec();
    let response =
        gateway.build_request(Method::POST, "/kv/game/atomic_write").body(body).send().await.unwrap();
    match response.status().as_u16() {
        200 => Ok(AtomicWriteOutput::decode(response.bytes().await.unwrap()).unwrap()),
        status => Err((status, response.text().await.unwrap())),
    }
}

async fn start_http2_gateway() -> TestGateway {
    let client = build_direct_http2_client();
    TestGateway { client, ..TestGateway::start().await }
}

#[tokio::test]
async fn retry_matches_by_value_and_by_the_presence_of_an_expiry() {
    let gateway = TestGateway::start().await;
    let send_set = async |serialized, expire_at_ms| {
        send_write(&gateway, &[key!["$request_id", "order"]], vec![build_set(serialized, expire_at_ms)]).await
    };
    let original = send_set(INTEGER_100, DEADLINE_MS).await.unwrap();
    assert_eq!(original.status(), AtomicWriteStatus::AwSuccess);
    assert_eq!(send_set(DOUBLE_100, DEADLINE_MS).await.as_ref(), Ok(&original));
    assert_eq!(send_set(INTEGER_100, DEADLINE_MS + 50).await, Ok(original));
    assert_eq!(send_set(INTEGER_100, 0).await.unwrap_err().0, 409);
    assert_eq!(send_set(b"\xff\x0fI\xca\x01", DEADLINE_MS).await.unwrap_err().0, 409);
}

/// The native API records the hash that earlier releases also recorded for KV Connect.
#[tokio::test]
async fn retry_matches_a_record_with_the_hash_of_the_unchanged_bundle() {
    let Fixture { gateway, mut stub, .. } = Fixture::start(GatewayLimits::default()).await;
    let id_key = key!["$request_id", "order"];
    let (value, expiry) = (proto::Value::V8(DOUBLE_100.into()), Some(Expiry::AtMs(DEADLINE_MS as u64)));
    let bundle = proto::Bundle {
        checks: vec![proto::Check::Versionstamp { key: id_key.clone(), expected: None }],
        mutations: vec![proto::Mutation::Set { key: key!["a"], value, expiry }],
    };
    let commit = v1::CommitRequest::new("game".into(), &"order".parse().unwrap(), bundle);
    stub.commit(authorize_request(ADMIN_TOKEN, commit)).await.unwrap();
    gateway.set_key(json!(["later"]), "").await;
    let output = send_write(&gateway, &[id_key], vec![build_set(DOUBLE_100, DEADLINE_MS)]).await.unwrap();
    assert_eq!(Versionstamp::from_bytes(&output.versionstamp).unwrap().sequence, 1);
}

#[tokio::test]
async fn rejection_over_http2_does_not_report_disabled_writes() {
    let gateway = start_http2_gateway().await;
    gateway.set_key(json!(["a"]), "text").await;
    let number_sum = Mutation { mutation_type: MutationType::MSum.into(), ..build_set(INTEGER_100, 0) };
    let operand = KvValue { data: vec![0; 8], encoding: ValueEncoding::VeLe64.into() };
    let counter_sum = Mutation { value: Some(operand), ..number_sum.clone() };
    for sum in [number_sum, counter_sum.clone()] {
        let (status, message) = send_write(&gateway, &[key!["b"]], vec![sum.clone()]).await.unwrap_err();
        assert!(status == 400 && message.contains("mutations[0]") && message.contains("type"), "{message}");
        let output = send_write(&gateway, &[key!["a"]], vec![sum]).await.unwrap();
        assert_eq!(output.status(), AtomicWriteStatus::AwCheckFailure);
    }
    let deletion = Mutation { mutation_type: MutationType::MDelete.into(), ..counter_sum.clone() };
    let output = send_write(&gateway, &[], vec![deletion, counter_sum]).await.unwrap();
    assert_eq!(output.status(), AtomicWriteStatus::AwSuccess);

    let quota = json!({"home_region": "home", "max_size_bytes": 1});
    assert_eq!(fetch_status(&gateway, ADMIN_TOKEN, Method::PUT, "", quota).await, 200);
    let output = send_write(&gateway, &[], vec![build_set(&[0; 100], 0)]).await.unwrap();
    assert_eq!(output.status(), AtomicWriteStatus::AwUnspecified);
}

#[tokio::test]
async fn versionstamped_set_does_not_overwrite_an_existing_key() {
    let gateway = start_http2_gateway().await;
    let first_output = send_write(&gateway, &[], vec![build_set(INTEGER_100, 0)]).await.unwrap();
    let term = Versionstamp::from_bytes(&first_output.versionstamp).unwrap().term;
    let build_key = |sequence| json!(["a", Versionstamp { sequence, term }.to_string()]);
    gateway.set_key(build_key(3), "copied").await;
    let mutation_type = MutationType::MSetSuffixVersionstampedKey.into();
    let set = Mutation { mutation_type, ..build_set(INTEGER_100, 0) };
    let output = send_write(&gateway, &[], vec![set.clone(), set]).await.unwrap();
    assert_eq!(Versionstamp::from_bytes(&output.versionstamp).unwrap().sequence, 4);
    let (_, reply) =
        gateway.post_json("/v1/databases/game/read", json!({"keys": [build_key(3), build_key(4)]})).await;
    assert_eq!(reply["entries"][0]["value"]["string"], "copied");
    assert!(reply["entries"][1]["value"]["v8"].is_string(), "{reply}");
}

#[tokio::test]
async fn native_retry_matches_the_record_of_a_write() {
    let gateway = TestGateway::start().await;
    let output = send_write(&gateway, &[key!["$request_id", "order"]], vec![build_set(DOUBLE_100, 0)]).await;
    let versionstamp = Versionstamp::from_bytes(&output.unwrap().versionstamp).unwrap().to_string();
    let (_, read) = gateway.post_json("/v1/databases/game/read", json!({"keys": [["a"]]})).await;
    for (value, field, expected) in [
        (&read["entries"][0]["value"], "versionstamp", &versionstamp[..]),
        (&json!({"int": 100}), "reason", "request_id_conflict"),
    ] {
        let bundle = json!({
            "request_id": "order",
            "checks": [{"key": ["$request_id", "order"], "versionstamp": null}],
            "mutations": [{"op": "set", "key": ["a"], "value": value}],
        });
        let (_, reply) = gateway.post_json("/v1/batch", json!({"database": "game", "commit": bundle})).await;
        assert_eq!(reply["body"][field], expected, "reply {reply}");
        let (_, reply) = gateway.post_json("/v1/databases/game/commit", bundle).await;
        assert_eq!(reply[field], expected, "reply {reply}");
    }
}

#[tokio::test]
async fn type_check_of_a_region_survivable_database_reads_strongly_only_after_an_error() {
    let client = build_direct_http2_client();
    let gateway =
        TestGateway::start_in_regions(&["home", "east", "west"], GatewayLimits::default(), None).await;
    let gateway = TestGateway { client, ..gateway };
    let definition = json!({"home_region": "home", "survive": "region"});
    assert_eq!(
        fetch_json(gateway.build_request(Method::PUT, "/v1/databases/bank").json(&definition)).await.0,
        201
    );
    let send_mutation = async |mutation| {
        gateway.cluster.state.lock().operations.clear();
        let body = AtomicWrite { mutations: vec![mutation], ..AtomicWrite::default() }.encode_to_vec();
        let response =
            gateway.build_request(Method::POST, "/kv/bank/atomic_write").body(body).send().await.unwrap();
        let status = response.status().as_u16();
        response.bytes().await.unwrap();
        let strong_read_count = gateway.cluster.count_operations(|operation| {
            matches!(operation, proto::Operation::Read(read) if read.consistency == proto::Consistency::Strong)
        });
        (status, strong_read_count)
    };
    let sum = AtomicWrite::decode(&encode_sum(None)[..]).unwrap().mutations.remove(0);
    // An eventual read is strong until the gateway has its read lease.
    wait_until("a sum takes no strong read", async || send_mutation(sum.clone()).await == (200, 0)).await;
    assert_eq!(send_mutation(Mutation { key: sum.key.clone(), ..build_set(INTEGER_100, 0) }).await, (200, 0));
    let (status, strong_read_count) = send_mutation(sum).await;
    assert!(status == 400 && strong_read_count > 0, "status {status}, strong_read_count {strong_read_count}");
}
