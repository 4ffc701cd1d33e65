//! An error is final only if the bundle violates a constant of the protocol, so a malformed retry never contradicts a commit.

use bytes::Bytes;
use kuroshio_client::{BundleBuilder, key};
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::v1::{self, stream_request::Operation};
use kuroshio_grpc::{decode_stream_request, parse_status};
use kuroshio_proto::{RequestError, UnknownReason};
use prost::Message;
use prost::encoding::bytes::encode as encode_field;
use reqwest::Method;

use crate::grpc::{Fixture, authorize_request, get_reason};
use crate::harness::*;

/// Returns the `status` of `operation` with `body`, on its own route and in a batch.
pub async fn fetch_statuses(gateway: &TestGateway, operation: &str, body: &[u8]) -> [String; 2] {
    let send_body = |path: &str, body| fetch_json(gateway.build_request(Method::POST, path).body(body));
    let (_, reply) = send_body(&format!("/v1/databases/game/{operation}"), body.to_vec()).await;
    let line = [format!(r#"{{"database": "game", "{operation}": "#).as_bytes(), body, b"}"].concat();
    let (_, batch_reply) = send_body("/v1/batch", line).await;
    [&reply, batch_reply.get("body").unwrap_or(&batch_reply)]
        .map(|reply| reply["status"].as_str().unwrap().into())
}

#[tokio::test]
async fn json_error_is_final_only_for_a_violated_constant() {
    let gateway = TestGateway::start().await;
    let build_commit = |fields: &[u8]| [br#"{"request_id": "a", "#, fields, b"}"].concat();
    let inconclusive_fields: [&[u8]; _] = [
        br#""read": {"keys": [[NaN]]}"#,
        b"\"read\": {\"keys\": [[\"Zo\xeb\"]]}",
        br#""read": {}, "read": {}"#,
        br#""mutations": [],"#,
        br#""mutations": null"#,
        br#""incarnation": 0"#,
        br#""checks": [{"key": ["a"], "later_condition": 1}]"#,
        br#""mutations": [{"op": "later_operation"}]"#,
        br#""mutations": [{"op": "delete", "key": ["a"], "later_option": 1}]"#,
        br#""mutations": [{"op": "add", "key": ["a"], "amount": 1, "ttl_ms": null}]"#,
        br#""mutations": [{"op": "patch", "key": ["a"], "patch": [{"op": "later", "path": ""}]}]"#,
        br#""mutations": [{"op": "set_score", "prefix": ["a"], "member": 1, "score": 1, "mode": "later"}]"#,
    ];
    for body in inconclusive_fields.map(build_commit).into_iter().chain([Vec::new(), b"{}".into()]) {
        let statuses = fetch_statuses(&gateway, "commit", &body).await;
        assert_eq!(statuses, ["unknown"; 2], "body is {}", String::from_utf8_lossy(&body));
    }
    assert_eq!(fetch_statuses(&gateway, "cancel", br#"{"request_id": ""}"#).await, ["unknown"; 2]);

    let deletions = [r#"{"op": "delete", "key": ["a"]}"#; 1001].join(",");
    for mutations in [r#"{"op": "delete", "key": []}"#, &deletions] {
        let body = build_commit(format!(r#""mutations": [{mutations}]"#).as_bytes());
        assert_eq!(fetch_statuses(&gateway, "commit", &body).await, ["not_committed"; 2]);
    }
}

/// Returns `content` inside one field for each of `field_numbers`, of which the first is the outermost.
fn nest_fields(field_numbers: &[u32], content: &[u8]) -> Vec<u8> {
    field_numbers.iter().rfold(content.to_vec(), |content, &number| {
        let mut field = Vec::new();
        encode_field(number, &content, &mut field);
        field
    })
}

#[test]
fn protobuf_error_is_final_only_for_a_violated_constant() {
    let decode_commit = |fields: Vec<u8>| {
        let commit = [nest_fields(&[1], b"game"), nest_fields(&[2], b"a"), fields].concat();
        let (_, result) = decode_stream_request(nest_fields(&[2], &commit).into()).unwrap();
        result.map_err(RequestError::from)
    };
    let encode_mutation =
        |kind| nest_fields(&[4], &v1::Mutation { kind: Some(kind), ..Default::default() }.encode_to_vec());
    let score_update = v1::ScoreUpdate { prefix: key!["a"].0, member: key!["b"].0, score: 1, mode: 99 };
    for fields in [
        nest_fields(&[99], b""),
        nest_fields(&[3, 99], b""),
        nest_fields(&[4, 1, 99], b""),
        nest_fields(&[1], b"\xff"),
        encode_mutation(v1::mutation::Kind::SetScore(score_update)),
    ] {
        let result = decode_commit(fields.clone());
        assert_eq!(get_reason(&result), Some(UnknownReason::InvalidRequest), "{fields:?} got {result:?}");
    }
    let result = decode_commit(encode_mutation(v1::mutation::Kind::Delete(Bytes::new())));
    assert!(matches!(result, Err(RequestError::Invalid(_))), "{result:?}");
}

#[tokio::test]
async fn oversized_grpc_retry_is_not_final() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let commit = v1::CommitRequest::new("game".into(), &"a".parse().unwrap(), BundleBuilder::new().into());
    fixture.stub.commit(authorize_request(ADMIN_TOKEN, commit.clone())).await.unwrap();
    let read = v1::CommitRead { keys: vec![key!["a".repeat(2000)].0; 5000], ..Default::default() };
    let retry = authorize_request(ADMIN_TOKEN, v1::CommitRequest { read: Some(read), ..commit });
    let result = fixture.stub.commit(retry).await.map_err(|status| parse_status(&status));
    assert_eq!(get_reason(&result), Some(UnknownReason::InvalidRequest), "{result:?}");

    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    stream.send_batch([Operation::Cancel(v1::OutcomeRequest {
        database: "game".into(),
        ..Default::default()
    })]);
    assert_eq!(get_reason(&stream.receive_results(1).await[0]), Some(UnknownReason::InvalidRequest));
}
