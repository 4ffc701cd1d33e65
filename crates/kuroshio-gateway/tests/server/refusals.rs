//! Refusals leave the event loop to other tasks.

use bytes::Bytes;
use futures::future::join_all;
use kuroshio_grpc::v1;
use prost::Message;

use crate::harness::*;
use crate::open_requests::start_gateway;
use crate::shares::add_grpc_prefix;

#[tokio::test]
async fn backlog_of_refusals_is_sent_over_many_passes_of_the_event_loop() {
    const CALL_COUNT: usize = 400;
    let lookup = v1::OutcomeRequest { database: "game".into(), request_id: "a".into() };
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
