//! The memory of large results and of clients that do not read.

use denokv_proto::datapath::{Watch, WatchKey};
use futures::StreamExt;
use futures::future::join_all;
use kuroshio_client::*;
use kuroshio_gateway::{GatewayLimits, GatewayMemory};
use kuroshio_grpc::v1::{self, stream_request};
use kuroshio_proto::{Operation, Response};
use prost::Message;
use reqwest::Method;
use serde_json::json;

use crate::grpc::{Fixture, authorize_request, build_read, get_reason};
use crate::harness::{ADMIN_TOKEN, build_retaining_limits, wait_until};

const MAX_IN_FLIGHT_BYTES: usize = 32 << 20;
const VALUE_BYTES: usize = 64 << 10;
/// The keys of a read whose result has 4 MiB.
const KEY_COUNT: usize = 64;

async fn start_fixture() -> (Fixture, GatewayMemory) {
    let memory = GatewayMemory::new(MAX_IN_FLIGHT_BYTES);
    let fixture = Fixture::start(build_retaining_limits(&memory)).await;
    write_value(&fixture).await;
    (fixture, memory)
}

async fn write_value(fixture: &Fixture) {
    let outcome =
        fixture.database.commit(BundleBuilder::new().set_value(key!["a"], vec![7; VALUE_BYTES])).await;
    assert!(matches!(outcome, CommitOutcome::Committed(_)), "{outcome:?}");
}

fn build_stream_reads(key_count: usize, read_count: usize) -> Vec<stream_request::Operation> {
    vec![stream_request::Operation::Read(build_read("game", vec![key!["a"]; key_count])); read_count]
}

async fn wait_for_release(memory: &GatewayMemory) {
    wait_until("all memory is released", async || {
        memory.in_flight.get_reserved_bytes() + memory.stream_pages.get_reserved_bytes() == 0
    })
    .await;
}

#[tokio::test]
async fn large_read_runs_only_with_a_reservation_and_unread_results_keep_theirs() {
    const READ_COUNT: usize = 40;
    let (mut fixture, memory) = start_fixture().await;
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    let cluster = fixture.gateway.cluster.clone();
    let count_large_reads = || {
        cluster.count_operations(
            |operation| matches!(operation, Operation::Read(read) if read.max_result_bytes.is_none_or(|max_bytes| max_bytes > KEY_COUNT * VALUE_BYTES)),
        )
    };
    stream.send_batch(build_stream_reads(KEY_COUNT, READ_COUNT));
    wait_until("the bulk part of the budget is full", async || count_large_reads() >= 5).await;
    // This read waits for memory behind those of the stream, so its refusal follows theirs.
    let last_read = authorize_request(ADMIN_TOKEN, build_read("game", vec![key!["a"]; 4 * KEY_COUNT]));
    let result = fixture.stub.read(last_read).await.map_err(|status| kuroshio_grpc::parse_status(&status));
    assert_eq!(get_reason(&result), Some(UnknownReason::Overloaded));
    assert!((16 << 20..=25 << 20).contains(&memory.in_flight.get_reserved_bytes()), "{memory:?}");
    write_value(&fixture).await;

    let results = stream.receive_results(READ_COUNT).await;
    let refusal_count =
        results.iter().filter(|result| get_reason(result) == Some(UnknownReason::Overloaded)).count();
    let is_complete =
        |result: &&_| matches!(result, Ok(Response::Read(read)) if read.entries.len() == KEY_COUNT);
    assert!(refusal_count > 0);
    assert_eq!(results.iter().filter(is_complete).count(), READ_COUNT - refusal_count);
    assert_eq!(count_large_reads(), READ_COUNT - refusal_count, "a result was discarded");
    wait_for_release(&memory).await;
}

#[tokio::test]
async fn unread_medium_results_are_bounded() {
    const READ_COUNT: usize = 1000;
    let (mut fixture, memory) = start_fixture().await;
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    fixture.gateway.cluster.set_paused(true);
    stream.send_batch(build_stream_reads(1, READ_COUNT));
    wait_until("all reads are answered", async || fixture.gateway.cluster.count_held_results() == READ_COUNT)
        .await;
    fixture.gateway.cluster.set_paused(false);
    assert!((23 << 20..=25 << 20).contains(&memory.in_flight.get_reserved_bytes()), "{memory:?}");
    let results = stream.receive_results(READ_COUNT).await;
    let refusal_count =
        results.iter().filter(|result| get_reason(result) == Some(UnknownReason::Overloaded)).count();
    assert!(refusal_count > READ_COUNT / 2);
    assert_eq!(results.iter().flatten().count(), READ_COUNT - refusal_count);
    wait_for_release(&memory).await;
}

#[tokio::test]
async fn more_large_reads_than_fit_all_complete_through_the_sdk() {
    let (fixture, memory) = start_fixture().await;
    let reads = [KEY_COUNT, 2 * KEY_COUNT].repeat(10).into_iter().map(async |key_count| {
        let request = ReadRequest { keys: vec![key!["a"]; key_count], ..ReadRequest::default() };
        let entries = fixture.database.read(request).await.unwrap().entries;
        assert_eq!(entries.into_iter().flatten().count(), key_count);
    });
    join_all(reads).await;
    wait_for_release(&memory).await;
}

#[tokio::test]
async fn unread_replies_of_every_protocol_are_reserved() {
    let (mut fixture, memory) = start_fixture().await;
    // The feed exceeds the socket buffers and the client's window.
    for _ in 0..400 {
        write_value(&fixture).await;
    }
    let wait_for_reservation = async || {
        wait_until("a reply is reserved", async || memory.in_flight.get_reserved_bytes() >= 4 << 20).await
    };
    // The page of the only stream has a sixteenth of the 18 MiB for bulk reservations.
    let wait_for_page = async || {
        wait_until("a page is reserved", async || memory.stream_pages.get_reserved_bytes() >= 1 << 20).await
    };

    let request = fixture.gateway.build_request(Method::GET, "/v1/databases/game/changes?after=0");
    let events = request.header("accept", "text/event-stream").send().await.unwrap();
    wait_for_page().await;
    drop(events);
    wait_for_release(&memory).await;

    let request = fixture.gateway.build_request(Method::POST, "/v1/databases/game/read");
    let response = request.json(&json!({"keys": vec![["a"]; 4 * KEY_COUNT]})).send().await.unwrap();
    wait_for_reservation().await;
    drop(response);
    wait_for_release(&memory).await;

    let request = v1::ChangesRequest { database: "game".into(), after: Some(0), ..Default::default() };
    let pages =
        fixture.stub.watch_changes(authorize_request(ADMIN_TOKEN, request)).await.unwrap().into_inner();
    wait_for_page().await;
    let events = pages.flat_map(|page| futures::stream::iter(page.unwrap().events));
    assert_eq!(
        events.map(|event| event.sequence).take(401).collect::<Vec<_>>().await,
        Vec::from_iter(1..=401)
    );
    wait_for_release(&memory).await;
}

#[tokio::test]
async fn unread_grpc_streams_and_watches_stay_in_their_budget_and_refuse_no_read() {
    let (mut fixture, memory) = start_fixture().await;
    for _ in 0..200 {
        write_value(&fixture).await;
    }
    let mut streams = Vec::new();
    for _ in 0..50 {
        let request = v1::ChangesRequest { database: "game".into(), after: Some(0), ..Default::default() };
        streams.push(fixture.stub.watch_changes(authorize_request(ADMIN_TOKEN, request)).await.unwrap());
    }
    // The first frame of each watch has 640 KiB, of which the client accepts one byte.
    let client =
        reqwest::Client::builder().no_proxy().http2_prior_knowledge().http2_initial_stream_window_size(1);
    let (client, url) =
        (client.build().unwrap(), format!("http://{}/kv/game/watch", fixture.gateway.address));
    let body = Watch { keys: vec![WatchKey { key: key!["a"].to_vec() }; 10] }.encode_to_vec();
    let mut watches = Vec::new();
    for _ in 0..60 {
        watches.push(client.post(&url).bearer_auth(ADMIN_TOKEN).body(body.clone()).send().await.unwrap());
    }
    assert!(watches[0].status().is_success() && !watches[59].status().is_success());
    assert!((23 << 20..=25 << 20).contains(&memory.stream_pages.get_reserved_bytes()), "{memory:?}");

    let read = json!({"keys": vec![["a"]; KEY_COUNT]});
    assert_eq!(fixture.gateway.post_json("/v1/databases/game/read", read).await.0, 200);
    drop((streams, watches));
    wait_for_release(&memory).await;
}

#[tokio::test]
async fn stream_misses_no_event_while_only_small_pages_fit() {
    let (mut fixture, memory) = start_fixture().await;
    let mut reservation = memory.stream_pages.create_reservation(None);
    reservation.force_bytes(reservation.get_free_bulk_bytes());
    let write_events = async || {
        let build_bundle = |index: usize| BundleBuilder::new().set_value(key!["b"], vec![7; index * index]);
        join_all((0..200).map(|index| fixture.database.commit(build_bundle(index)))).await
    };
    write_events().await;
    let request = v1::ChangesRequest { database: "game".into(), after: Some(0), ..Default::default() };
    let pages =
        fixture.stub.watch_changes(authorize_request(ADMIN_TOKEN, request)).await.unwrap().into_inner();
    let events = pages.map(Result::unwrap).flat_map(|page| {
        assert!(page.encoded_len() < 2 * VALUE_BYTES, "a page has {} bytes", page.encoded_len());
        futures::stream::iter(page.events)
    });
    let (sequences, _) =
        tokio::join!(events.map(|event| event.sequence).take(401).collect::<Vec<_>>(), write_events());
    assert_eq!(sequences, Vec::from_iter(1..=401));
}

#[tokio::test]
async fn subscriber_misses_no_event_if_the_tail_has_no_memory() {
    let memory = GatewayMemory::new(MAX_IN_FLIGHT_BYTES);
    let mut reservation = memory.feed_tails.create_reservation(None);
    reservation.force_bytes(memory.feed_tails.get_max_bytes());
    let fixture = Fixture::start(GatewayLimits { memory: memory.clone(), ..GatewayLimits::default() }).await;
    let mut events = std::pin::pin!(fixture.database.watch_changes(Some(0), None));
    for sequence in 1..=10 {
        if sequence == 6 {
            assert_eq!(memory.feed_tails.get_reserved_bytes(), reservation.get_size_bytes());
            reservation.release_bytes(reservation.get_size_bytes());
        }
        let (event, ()) = tokio::join!(events.next(), write_value(&fixture));
        assert_eq!(event.unwrap().unwrap().versionstamp.sequence, sequence);
    }
    wait_until("the tail holds events", async || memory.feed_tails.get_reserved_bytes() > VALUE_BYTES).await;
}

#[tokio::test]
async fn streams_that_send_without_reading_end_beyond_their_budget() {
    let (mut fixture, memory) = start_fixture().await;
    let mut reservation = memory.open_requests.create_reservation(None);
    reservation.force_bytes(reservation.get_free_bulk_bytes() - (1 << 20));
    let get_unread_bytes = || memory.open_requests.get_reserved_bytes() - reservation.get_size_bytes();
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    stream.send_batch(build_stream_reads(KEY_COUNT, 4));
    let send_request = || {
        stream.try_send_batch([stream_request::Operation::Read(build_read(
            "game",
            vec![key![vec![7u8; 2000]]; 20],
        ))])
    };
    wait_until("the unread input is reserved", async || send_request() && get_unread_bytes() > 512 << 10)
        .await;
    wait_until("the unread input is discarded", async || send_request() && get_unread_bytes() < 256 << 10)
        .await;
    let result = Err::<(), _>(stream.receive_error().await);
    assert_eq!(get_reason(&result), Some(UnknownReason::Overloaded), "{result:?}");
    wait_for_release(&memory).await;
}
