//! No refusal excludes an effect of a call that an HTTP proxy can have copied.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use axum::body::Body;
use axum::extract::Request;
use axum::routing::post;
use futures::StreamExt;
use kuroshio_client::*;
use kuroshio_grpc::{CLIENT_ADDRESS_HEADER, convert_to_status};
use tonic::transport::Server;
use tonic::transport::server::{TcpConnectInfo, TcpIncoming};

use crate::mock_gateway::{MockCluster, wait_until};

const EXCHANGE_PATH: &str = "/kuroshio.v1.Kuroshio/Exchange";

/// Serves `router`, and returns its URL.
fn start_server(router: axum::Router) -> String {
    let incoming = TcpIncoming::bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
    let url = format!("http://{}", incoming.local_addr().unwrap());
    tokio::spawn(Server::builder().add_routes(router.into()).serve_with_incoming(incoming));
    url
}

/// A proxy repeats a request only until it has relayed the head of a response.
#[tokio::test]
async fn no_call_is_sent_on_a_stream_that_a_proxy_can_still_repeat() {
    let (has_stream, received_bytes) = (Arc::<AtomicBool>::default(), Arc::<AtomicUsize>::default());
    let counters = (has_stream.clone(), received_bytes.clone());
    let withhold_response = async move |body: Body| {
        counters.0.store(true, Ordering::SeqCst);
        let mut parts = body.into_data_stream();
        while let Some(Ok(part)) = parts.next().await {
            counters.1.fetch_add(part.len(), Ordering::SeqCst);
        }
    };
    let url = start_server(axum::Router::new().route(EXCHANGE_PATH, post(withhold_response)));
    let mut cluster = MockCluster::start(1, None);
    let client = cluster.connect_client(|config| config.gateway_urls.insert(0, url)).await;
    wait_until("the stream has begun", async || has_stream.load(Ordering::SeqCst)).await;
    cluster.answer_attempts(|attempt| attempt.send_commit(1));
    for _ in 0..200 {
        let outcome = client.get_database("game").commit(BundleBuilder::new()).await;
        assert!(matches!(outcome, CommitOutcome::Committed(_)), "{outcome:?}");
    }
    assert_eq!(received_bytes.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn unary_refusal_excludes_an_effect_only_if_the_node_has_seen_the_address_of_the_client() {
    for (port_offset, expected_reason) in [(0, UnknownReason::Overloaded), (1, UnknownReason::Unavailable)] {
        let refuse_call = async move |request: Request| {
            let mut address = request.extensions().get::<TcpConnectInfo>().unwrap().remote_addr.unwrap();
            address.set_port(address.port() - port_offset);
            let status = convert_to_status(Unknown::new(UnknownReason::Overloaded, "from the mock"));
            ([(CLIENT_ADDRESS_HEADER, address.to_string())], status.into_http::<Body>())
        };
        let open_stream = async || {
            let replies = Body::from_stream(futures::stream::pending::<std::io::Result<Vec<u8>>>());
            ([("content-type", "application/grpc")], replies)
        };
        let router = axum::Router::new().route(EXCHANGE_PATH, post(open_stream));
        let url = start_server(router.route("/kuroshio.v1.Kuroshio/CreateToken", post(refuse_call)));
        let client = Client::connect(ClientConfig::new([url], "token")).await.unwrap();
        let definition = TokenDefinition {
            databases: vec!["game".into()],
            access: Access::Read,
            description: String::new(),
        };
        let error = client.create_token(definition).await.map(drop).unwrap_err().into_unknown();
        assert_eq!((error.reason, error.get_original_reason()), (expected_reason, UnknownReason::Overloaded));
    }
}
