//! HTTP/1.1 calls that wait for a silent shard while the node is at its limit of connections.

use futures::TryFutureExt;
use futures::future::join_all;
use kuroshio_gateway::GatewayLimits;
use reqwest::{Client, Response};
use tokio::net::TcpStream;

use crate::harness::*;

#[tokio::test]
async fn only_a_connection_that_has_ended_a_call_may_not_wait_for_silent_shards() {
    let max_connection_count = 32;
    let limits = GatewayLimits { max_connection_count, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    // The connection of the admin token stays open.
    let (token, other_token) =
        (gateway.create_token("game", "read").await, gateway.create_token("game", "read").await);
    let mut anonymous_connections = Vec::new();
    for _ in 1..max_connection_count {
        anonymous_connections.push(TcpStream::connect(gateway.address).await.unwrap());
    }
    let create_client = || Client::builder().no_proxy().build().unwrap();
    let start_call = async |client: &Client, token: &str| {
        let count_calls = || gateway.cluster.state.lock().caller_memories.len();
        let (index, url) =
            (count_calls(), format!("http://{}/v1/databases/game/requests/a", gateway.address));
        let call = tokio::spawn(client.get(url).bearer_auth(token).send().and_then(Response::text));
        wait_until("the call is submitted", async || count_calls() > index).await;
        (gateway.cluster.state.lock().caller_memories[index].free_request_count > 0, call)
    };
    gateway.cluster.set_paused(true);
    let (backlog_client, surplus_client, mut calls) = (create_client(), create_client(), Vec::new());
    for index in 1..max_connection_count {
        let (may_wait, call) = start_call(&backlog_client, &token).await;
        assert!(may_wait, "call {index} has replaced an idle connection");
        calls.push(call);
    }
    for (client, token, expected) in [(&surplus_client, &token, false), (&backlog_client, &other_token, true)]
    {
        let (may_wait, call) = start_call(client, token).await;
        assert_eq!(may_wait, expected);
        calls.push(call);
    }
    gateway.cluster.set_paused(false);
    let error_count = join_all(calls).await.into_iter().filter_map(|result| result.unwrap().err()).count();
    assert_eq!(error_count, 2);
    assert!(start_call(&surplus_client, &token).await.0, "the backlog has ended");
}
