//! Expressions through each interface, and before the cluster has version 9.

use kuroshio_client::{BundleBuilder, ComputedField, PatchAction, PatchOperation, key};
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::parse_status;
use kuroshio_grpc::v1::{self, stream_request::Operation};
use kuroshio_json::format_json;
use kuroshio_proto::{Outcome, ProtocolVersion, UnknownReason};
use serde_json::{Value as Json, json};

use crate::finality::fetch_statuses;
use crate::grpc::{Fixture, authorize_request, get_reason};
use crate::harness::*;

const COMMIT_PATH: &str = "/v1/databases/game/commit";

fn build_request(request_id: &str, bundle: BundleBuilder) -> v1::CommitRequest {
    v1::CommitRequest::new("game".into(), &request_id.parse().unwrap(), bundle.into())
}

#[tokio::test]
async fn retry_through_another_interface_returns_the_recorded_outcome() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    // A parameter and a document that resemble expressions stay data.
    let document = json!({"expression": "1 / 0", "compute": {"int": "1 / 0"}, "mutations": []});
    for (request_id, divisor) in [("commits", 1), ("fails", 0)] {
        let body = json!({"request_id": request_id, "rows": {"old": ["lot", divisor]},
            "parameters": {"mutations": document, "divisor": divisor}, "let": [["price", "9007199254740993 / divisor"]],
            "checks": [{"expression": "old == null"}],
            "mutations": [
                {"op": "set", "key": ["lot"], "compute": {"json": "mutations", "key_suffix": "[divisor]"}},
                {"op": "patch", "key": ["lot", divisor], "patch": [{"op": "add", "path": "/price", "compute": "price"}]},
                {"op": "add", "key": ["gold"], "if": "old != null", "compute": {"amount": "old.price"}},
                {"op": "return", "compute": {"int": "price"}},
                {"op": "return", "compute": {"json": "mutations"}}]});
        let (status, reply) = fixture.gateway.post_json(COMMIT_PATH, body).await;
        assert_eq!(status, 200, "{reply}");
        match divisor {
            0 => assert_eq!(
                json!([reply["expression"], reply["error"]]),
                json!(["mutations[1].patch[0].compute", "division_by_zero"])
            ),
            _ => assert_eq!(
                reply["results"],
                json!([{}, {}, {"skipped": true}, {"value": {"int": "9007199254740993"}}, {"value": {"json": document}}])
            ),
        }

        let bundle = BundleBuilder::new()
            .bind_parameter("mutations", document.to_string().parse::<kuroshio_client::JsonText>().unwrap())
            .bind_parameter("divisor", i64::from(divisor))
            .bind_row("old", key!["lot", divisor])
            .define_variable("price", "9007199254740993 / divisor")
            .check_expression("old == null")
            .set_value(key!["lot"], "replaced")
            .with_computed_field(ComputedField::Json, "mutations")
            .with_computed_field(ComputedField::KeySuffix, "[divisor]")
            .patch_document(key!["lot", divisor], [PatchOperation::new("/price", PatchAction::Add(5.into()))])
            .with_computed_field(ComputedField::PatchOperand(0), "price")
            .add_to_counter(key!["gold"], 5)
            .with_condition("old != null")
            .with_computed_field(ComputedField::Amount, "old.price")
            .return_value(ComputedField::Int, "price")
            .return_value(ComputedField::Json, "mutations");
        let mut request = build_request(request_id, bundle);
        let outcome =
            fixture.stub.commit(authorize_request(ADMIN_TOKEN, request.clone())).await.unwrap().into_inner();
        let outcome = Outcome::try_from(outcome).unwrap();
        assert_eq!(serde_json::from_slice::<Json>(&format_json(&outcome)).unwrap(), reply);

        // Other clients leave a computed value unset.
        let Some(v1::mutation::Kind::Set(write)) = &mut request.mutations[0].kind else { unreachable!() };
        write.value = None;
        let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
        stream.send_batch([Operation::Commit(request)]);
        assert_eq!(stream.receive_results(1).await[0].as_ref().unwrap().get_outcome(), Some(&outcome));
    }
}

#[tokio::test]
async fn invalid_expression_is_refused_without_a_final_outcome() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let add = |fields: Json| {
        let mut mutation = json!({"op": "add", "key": ["a"]});
        mutation.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        json!({"mutations": [mutation]})
    };
    for (mut body, expected) in [
        (add(json!({"compute": {"amount": "1 + "}})), "mutations[0].compute.amount is invalid at column 5"),
        (add(json!({"amount": 1, "if": "a?".repeat(500_000)})), "mutations[0].if has 1000000 bytes"),
        (add(json!({"amount": 1, "compute": {"amount": "1"}})), "has both `amount` and `compute.amount`"),
        (add(json!({"amount": 1, "if": null})), "mutations[0].if is null, expected a string"),
        (add(json!({"amount": 1, "compute": {"ttl_ms": "1"}})), "unknown field `ttl_ms`"),
        (json!({"mutations": [{"op": "return", "value": {"int": 1}}]}), "lacks the returned value"),
        (json!({"mutations": [{"op": "erase", "range": {"prefix": []}, "if": "true"}]}), "take neither `if`"),
        (json!({"checks": [{"expression": "true", "key": ["a"]}]}), "unknown field `key`"),
        (json!({"let": [["a"]]}), "let[0] is [\"a\"], expected two strings"),
        (
            json!({"rows": Json::from_iter((0..101).map(|index| (format!("r{index}"), json!([1]))))}),
            "rows has more than 100 fields",
        ),
    ] {
        body["request_id"] = "a".into();
        assert_eq!(
            fetch_statuses(&fixture.gateway, "commit", body.to_string().as_bytes()).await,
            ["unknown"; 2],
            "{expected}"
        );
        let (status, reply) = fixture.gateway.post_json(COMMIT_PATH, body).await;
        assert!(
            status == 400 && reply["message"].as_str().unwrap().contains(expected),
            "{status} {reply} lacks {expected}"
        );
    }
    let request = build_request("a", BundleBuilder::new().check_expression("lot.price"));
    let result = fixture.stub.commit(authorize_request(ADMIN_TOKEN, request.clone())).await;
    assert_eq!(
        get_reason(&result.map_err(|status| parse_status(&status))),
        Some(UnknownReason::InvalidRequest)
    );
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    stream.send_batch([Operation::Commit(request)]);
    assert_eq!(get_reason(&stream.receive_results(1).await[0]), Some(UnknownReason::InvalidRequest));
}

#[tokio::test]
async fn unfinalized_cluster_answers_unknown() {
    let gateway =
        TestGateway::start_at_version(ProtocolVersion::V8, &["home"], GatewayLimits::default(), None).await;
    for (mut body, expected) in [
        (json!({"checks": [{"expression": "true"}]}), "unknown"),
        (json!({"rows": {"a": ["a"]}}), "unknown"),
        (json!({"mutations": [{"op": "delete", "key": ["a"], "if": "true"}]}), "unknown"),
        (json!({"rows": {}, "mutations": [{"op": "delete", "key": ["a"], "compute": {}}]}), "committed"),
    ] {
        body["request_id"] = "a".into();
        assert_eq!(
            fetch_statuses(&gateway, "commit", body.to_string().as_bytes()).await,
            [expected; 2],
            "{body}"
        );
    }
}
