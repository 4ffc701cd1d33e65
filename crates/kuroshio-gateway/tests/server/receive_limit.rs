//! The messages of `Exchange` fit the default receive limit of a generated gRPC client.

use kuroshio_client::*;
use kuroshio_gateway::GatewayLimits;
use kuroshio_grpc::KuroshioClient;
use kuroshio_grpc::v1::{self, stream_request::Operation};
use kuroshio_proto::Response;
use serde_json::json;

use crate::grpc::{Fixture, RawStream, build_read};
use crate::harness::ADMIN_TOKEN;

const VALUE_COUNT: usize = 200;

async fn open_default_stream() -> (Fixture, RawStream) {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    fixture.stub = KuroshioClient::connect(format!("http://{}", fixture.gateway.address)).await.unwrap();
    let stream = fixture.open_stream(ADMIN_TOKEN).await;
    (fixture, stream)
}

async fn fetch_response(stream: &mut RawStream, operation: Operation) -> Response {
    stream.send_batch([operation]);
    stream.receive_results(1).await.remove(0).unwrap()
}

#[tokio::test]
async fn pages_fit_the_default_limit_and_omit_nothing() {
    let (fixture, mut stream) = open_default_stream().await;
    for index in 0..VALUE_COUNT {
        fixture.gateway.set_key(json!([index]), &"a".repeat(30_000)).await;
    }
    let expected_keys = Vec::from_iter((0..VALUE_COUNT as i32).map(|index| key![index]));

    let (mut remainder, mut keys) = (Some(KeyRange::from_prefix(&key![])), Vec::new());
    while let Some(range) = remainder {
        let ranges = vec![RangeRead { range, limit: 1000, reverse: false, count_only: false }];
        let request = v1::ReadRequest::new("game".into(), ReadRequest { ranges, ..ReadRequest::default() });
        let response = fetch_response(&mut stream, Operation::Read(request)).await;
        let page = &response.get_read().unwrap().ranges[0];
        keys.extend(page.entries.iter().map(|entry| entry.key.clone()));
        remainder = page.remainder.clone();
    }
    assert_eq!(keys, expected_keys);

    let (mut request, mut keys) =
        (ChangesRequest { after: Some(0), ..ChangesRequest::default() }, Vec::new());
    loop {
        let operation = Operation::Changes(v1::ChangesRequest::new("game".into(), request.clone()));
        let Response::Changes(page) = fetch_response(&mut stream, operation).await else {
            panic!("the reply is not a feed page");
        };
        if page.events.is_empty() {
            break;
        }
        keys.extend(page.events.iter().map(|event| event.changes[0].key.clone()));
        request = request.with_position(page.position);
    }
    assert_eq!(keys, expected_keys);
}

#[tokio::test]
async fn refusals_of_one_batch_are_divided() {
    const CALL_COUNT: usize = 16_384;
    let (_fixture, mut stream) = open_default_stream().await;
    let request =
        v1::OutcomeRequest { database: "game".into(), request_id: String::new(), incarnation: None };
    stream.send_batch(vec![Operation::Lookup(request); CALL_COUNT]);
    stream.send_batch([Operation::Read(build_read("game", vec![key![1]]))]);
    let (mut reply_count, mut max_reply_count) = (0, 0);
    while reply_count <= CALL_COUNT {
        let replies = stream.receive_results(1).await;
        reply_count += replies.len();
        max_reply_count = replies.len().max(max_reply_count);
    }
    assert_eq!(reply_count, CALL_COUNT + 1);
    assert!(max_reply_count <= 1024, "a batch has {max_reply_count} replies, expected at most 1024");
}
