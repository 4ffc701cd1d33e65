//! Refusals leave the event loop to other tasks, and spare other databases.

use bytes::Bytes;
use futures::future::join_all;
use kuroshio_catalog::DatabaseDefinition;
use kuroshio_grpc::v1;
use prost::Message;
use serde_json::json;

use crate::harness::*;
use crate::open_requests::{Http2Client, start_gateway};
use crate::shares::add_grpc_prefix;

#[tokio::test]
async fn backlog_of_refusals_is_sent_over_many_passes_of_the_event_loop() {
    const CALL_COUNT: usize = 400;
    let lookup = v1::OutcomeRequest { database: "game".into(), request_id: "a".into(), incarnation: None };
    for (path, body, expected_status) in [
        ("/v1/databases/game/cancel", Bytes::from(r#"{"request_id": "a"}"#), 503),
        ("/kuroshio.v1.Kuroshio/Lookup", add_grpc_prefix(&lookup.encode_to_vec()), 200),
    ] {
        let (gateway, _) = start_gateway().await;
        gateway.cluster.state.lock().are_tenants_unavailable = true;
        gateway.cluster.set_paused(true);
        let send_call = |_| gateway.build_request(reqwest::Method::POST, path).body(body.clone()).send();
        let calls = Vec::from_iter((0..CALL_COUNT).map(send_call).map(tokio::spawn));
        wait_until("all calls wait", async || gateway.cluster.count_held_results() == CALL_COUNT).await;
        gateway.cluster.set_paused(false);
        let mut pass_count = 0;
        while !calls.iter().all(|call| call.is_finished()) {
            pass_count += 1;
            tokio::task::yield_now().await;
        }
        assert!(pass_count >= CALL_COUNT / 8, "pass_count is {pass_count} for {path}");
        for response in join_all(calls).await {
            assert_eq!(response.unwrap().unwrap().status(), expected_status);
        }
    }
}

#[tokio::test]
async fn replies_are_not_paced_after_the_request_timeout() {
    const CALL_COUNT: usize = 400;
    let request_timeout = std::time::Duration::from_millis(200);
    let limits = kuroshio_gateway::GatewayLimits { request_timeout, ..Default::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    gateway.cluster.state.lock().are_tenants_unavailable = true;
    gateway.cluster.set_paused(true);
    let calls = Vec::from_iter((0..CALL_COUNT).map(|_| {
        let request = gateway.build_request(reqwest::Method::POST, "/v1/databases/game/cancel");
        tokio::spawn(request.body(r#"{"request_id": "a"}"#).send())
    }));
    wait_until("all calls wait", async || gateway.cluster.count_held_results() == CALL_COUNT).await;
    tokio::time::sleep(request_timeout).await;
    gateway.cluster.set_paused(false);
    for _ in 1..CALL_COUNT / 8 {
        tokio::task::yield_now().await;
    }
    assert_eq!(calls.iter().filter(|call| call.is_finished()).count(), CALL_COUNT);
}

#[tokio::test]
async fn backlog_of_one_database_leaves_memory_to_the_other_databases_of_its_token() {
    let format_line = |name| json!({"database": name, "read": {"keys": [["a"]]}}).to_string() + "\n";
    let read = Bytes::from(r#"{"keys": [["a"]]}"#);
    for (path, body, call_count) in [
        ("/v1/batch", Bytes::from(format_line("game").repeat(100)), 100),
        ("/v1/databases/game/read", read.clone(), 1),
    ] {
        for is_admin in [false, true] {
            let memory = kuroshio_gateway::GatewayMemory::new(4 << 20);
            let gateway = TestGateway::start_with(
                kuroshio_gateway::GatewayLimits { memory, ..Default::default() },
                None,
            )
            .await;
            gateway.catalog.create_databases(vec![DatabaseDefinition::new("other", "home")]).await.unwrap();
            let token =
                if is_admin { ADMIN_TOKEN.to_owned() } else { gateway.create_token("*", "read").await };
            let client = Http2Client::connect(&gateway, 1 << 20).await;
            let send_post =
                async |path, body| tokio::spawn(client.send_post(path, &token, body, true).await.0);
            for path in ["/v1/databases/game/read", "/v1/databases/other/read"] {
                assert_eq!(send_post(path, read.clone()).await.await.unwrap().unwrap().status(), 200);
            }
            gateway.cluster.set_paused(true);
            // Returns whether `call_count` more calls wait for the cluster. Otherwise one was refused.
            let mut responses = Vec::new();
            let mut start_calls = async |path, body, call_count| {
                let expected_count = gateway.cluster.count_operations(|_| true) + call_count;
                let response = send_post(path, body).await;
                let reply = tokio::spawn(async {
                    let mut body = response.await.unwrap().unwrap().into_body();
                    (body.data().await, body)
                });
                let is_admitted = || gateway.cluster.state.lock().operations.len() == expected_count;
                while !is_admitted() && !reply.is_finished() {
                    tokio::task::yield_now().await;
                }
                responses.push(reply);
                is_admitted()
            };
            while start_calls(path, body.clone(), call_count).await {}
            for _ in 0..10 {
                assert!(
                    start_calls("/v1/databases/other/read", read.clone(), 1).await,
                    "{path}, is_admin {is_admin}"
                );
            }
            let batch = format_line("game").repeat(1000) + &format_line("other");
            assert!(start_calls("/v1/batch", batch.into(), 1).await, "{path}, is_admin {is_admin}");
        }
    }
}
