//! Outcomes in a batch that do not fit when they arrive.

use kuroshio_proto::UnknownReason;
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::harness::*;
use crate::open_requests::start_gateway;

/// Returns a commit whose outcome has `check_count` copies of the value of the key `a`.
fn build_call(index: usize, check_count: usize) -> Json {
    let checks = vec![json!({"key": ["a"], "versionstamp": null}); check_count];
    json!({"database": "game", "commit": {"request_id": index.to_string(), "checks": checks}})
}

/// Returns once the cluster holds the outcomes of all `calls`.
async fn start_paused_batch(gateway: &TestGateway, calls: &[Json]) -> reqwest::Response {
    let body: String = calls.iter().map(|call| call.to_string() + "\n").collect();
    gateway.cluster.set_paused(true);
    let response = gateway.build_request(Method::POST, "/v1/batch").body(body).send().await.unwrap();
    wait_until("all outcomes are ready", async || gateway.cluster.count_held_results() == calls.len()).await;
    response
}

#[tokio::test]
async fn batch_returns_outcomes_that_together_exceed_the_free_memory() {
    const COMMIT_COUNT: usize = 24;
    for repetition_failure in [None, Some(UnknownReason::Overloaded)] {
        let (gateway, memory) = start_gateway().await;
        gateway.set_key(json!(["a"]), &"x".repeat(60_000)).await;
        let mut other_results = memory.in_flight.create_reservation(None);
        other_results.force_bytes(other_results.get_free_bulk_bytes());
        let calls: Vec<_> = (0..COMMIT_COUNT).map(|index| build_call(index, 1 + index % 4)).collect();
        let response = start_paused_batch(&gateway, &calls).await;
        gateway.cluster.state.lock().commit_failures.extend(repetition_failure);
        gateway.cluster.set_paused(false);
        let text = response.text().await.unwrap();
        let parse_status =
            |line| serde_json::from_str::<Json>(line).unwrap()["status_code"].as_u64().unwrap();
        let mut status_codes: Vec<_> = text.trim().lines().map(parse_status).collect();
        status_codes.sort_unstable();
        let mut expected = [200; COMMIT_COUNT];
        if repetition_failure.is_some() {
            // 429 would claim that the call had no effect.
            expected[COMMIT_COUNT - 1] = 503;
        }
        assert_eq!(status_codes, expected);
        drop(other_results);
        wait_until("the memory is released", async || memory.in_flight.get_reserved_bytes() == 0).await;
    }
}

#[tokio::test]
async fn outcome_that_grows_in_json_waits_for_the_size_of_its_text() {
    let call = build_call(0, 32);
    let mut kv_call = call.clone();
    kv_call["commit"]["checks"][0]["key"] = json!(["$request_id", "0"]);
    for (path, body) in
        [("/v1/batch", &call), ("/v1/batch", &kv_call), ("/v1/databases/game/commit", &call["commit"])]
    {
        let (gateway, memory) = start_gateway().await;
        gateway.set_key(json!(["a"]), &"\u{1}".repeat(60_000)).await;
        let budget = if path == "/v1/batch" { memory.in_flight } else { memory.open_requests };
        let mut other_results = budget.create_reservation(None);
        other_results.force_bytes(other_results.get_free_bulk_bytes() - (2 << 20));
        let release_memory = async {
            wait_until("the outcome waits", async || budget.has_claims()).await;
            drop(other_results);
        };
        let ((status, reply), ()) = tokio::join!(gateway.post_json(path, body.clone()), release_memory);
        let outcome = reply.get("body").unwrap_or(&reply);
        assert_eq!((status, &outcome["status"]), (200, &json!("not_committed")), "path is {path}");
        wait_until("the memory is released", async || budget.get_reserved_bytes() == 0).await;
    }
}
