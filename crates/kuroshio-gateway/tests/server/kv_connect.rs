//! The rules that keep a KV Connect write at most once, at the level of frames and statuses.

use denokv_proto::datapath::*;
use kuroshio_gateway::GatewayLimits;
use kuroshio_proto::{UnknownReason, key};
use prost::Message;
use reqwest::{Client, Method};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

const WRITE_PATH: &str = "/kv/game/atomic_write";
const DATA: u8 = 0x0;
const HEADERS: u8 = 0x1;
const RST_STREAM: u8 = 0x3;
const SETTINGS: u8 = 0x4;
const PING: u8 = 0x6;
const END_STREAM_OR_ACK: u8 = 0x1;
const END_HEADERS: u8 = 0x4;
const CANCEL: u32 = 0x8;
/// `ENABLE_PUSH` and `INITIAL_WINDOW_SIZE`, by which the gateway recognizes Node.js.
const NODE_SETTINGS: [u8; 12] = [0, 2, 0, 0, 0, 0, 0, 4, 0, 0, 255, 255];

pub fn encode_sum(request_id: Option<&str>) -> Vec<u8> {
    let sum = Mutation {
        key: key!["gold"].to_vec(),
        value: Some(KvValue { data: 100u64.to_le_bytes().into(), encoding: ValueEncoding::VeLe64.into() }),
        mutation_type: MutationType::MSum.into(),
        ..Mutation::default()
    };
    let check = request_id.map(|id| Check { key: key!["$request_id", id].to_vec(), versionstamp: vec![] });
    AtomicWrite { checks: check.into_iter().collect(), mutations: vec![sum], enqueues: vec![] }
        .encode_to_vec()
}

/// Returns the HTTP status, and the status in the body if that is 200.
async fn send_sum(gateway: &TestGateway, request_id: Option<&str>) -> (u16, Option<AtomicWriteStatus>) {
    let response =
        gateway.build_request(Method::POST, WRITE_PATH).body(encode_sum(request_id)).send().await.unwrap();
    let (status, body) = (response.status().as_u16(), response.bytes().await.unwrap());
    (status, (status == 200).then(|| AtomicWriteOutput::decode(body).unwrap().status()))
}

async fn read_gold(gateway: &TestGateway) -> Option<u64> {
    let (_, reply) = gateway.post_json("/v1/databases/game/read", json!({"keys": [["gold"]]})).await;
    reply["entries"][0]["value"]["int"].as_u64()
}

pub fn encode_frame(frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[frame_type, flags], &stream_id.to_be_bytes(), payload].concat()
}

fn encode_sum_frames(stream_id: u32, request_id: Option<&str>) -> Vec<u8> {
    let authorization = format!("Bearer {ADMIN_TOKEN}");
    let body = encode_sum(request_id);
    let content_length = body.len().to_string();
    let fields = [
        (":method", "POST"),
        (":scheme", "http"),
        (":path", WRITE_PATH),
        ("authorization", &authorization),
        ("user-agent", "node"),
        ("content-length", &content_length),
    ];
    // Literal HPACK fields without indexing.
    let block = fields.map(|(name, value)| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    });
    let headers = encode_frame(HEADERS, END_HEADERS, stream_id, &block.concat());
    [headers, encode_frame(DATA, END_STREAM_OR_ACK, stream_id, &body)].concat()
}

/// An HTTP/2 client that acknowledges nothing on its own.
struct FrameClient(TcpStream);

impl FrameClient {
    async fn connect(gateway: &TestGateway) -> Self {
        let mut client = Self(TcpStream::connect(gateway.address).await.unwrap());
        client.0.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
        client.send_frame(SETTINGS, 0, 0, &NODE_SETTINGS).await;
        client
    }

    async fn send_frame(&mut self, frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) {
        self.0.write_all(&encode_frame(frame_type, flags, stream_id, payload)).await.unwrap();
    }

    /// Starts a sum on `stream_id`, and waits for its response headers.
    async fn start_sum(&mut self, stream_id: u32) {
        self.0.write_all(&encode_sum_frames(stream_id, None)).await.unwrap();
        self.expect_frame(HEADERS, stream_id).await;
    }

    /// Returns the type, the stream id and the payload of the next frame.
    async fn read_frame(&mut self) -> (u8, u32, Vec<u8>) {
        let mut header = [0; 9];
        self.0.read_exact(&mut header).await.unwrap();
        let [high, middle, low, frame_type, _, stream_id @ ..] = header;
        let mut payload = vec![0; u32::from_be_bytes([0, high, middle, low]) as usize];
        self.0.read_exact(&mut payload).await.unwrap();
        (frame_type, u32::from_be_bytes(stream_id), payload)
    }

    /// Returns the payload of the next DATA, HEADERS or PING frame that has one, which must be the expected frame.
    async fn expect_frame(&mut self, expected_type: u8, expected_stream_id: u32) -> Vec<u8> {
        loop {
            let (frame_type, stream_id, payload) = self.read_frame().await;
            if matches!(frame_type, DATA | HEADERS | PING) && !payload.is_empty() {
                assert_eq!((frame_type, stream_id), (expected_type, expected_stream_id));
                return payload;
            }
        }
    }
}

#[tokio::test]
async fn write_is_submitted_only_after_a_ping_that_followed_its_headers_is_acknowledged() {
    let gateway = TestGateway::start().await;
    let mut client = FrameClient::connect(&gateway).await;
    client.start_sum(1).await;
    let first_ping = client.expect_frame(PING, 0).await;
    client.start_sum(3).await;
    assert_eq!((read_gold(&gateway).await, gateway.count_commits()), (None, 0));

    // The first PING preceded the headers of stream 3, so it releases only stream 1.
    client.send_frame(PING, END_STREAM_OR_ACK, 0, &first_ping).await;
    client.expect_frame(PING, 0).await;
    let output = AtomicWriteOutput::decode(&client.expect_frame(DATA, 1).await[..]).unwrap();
    assert_eq!(output.status(), AtomicWriteStatus::AwSuccess);

    client.0.shutdown().await.unwrap();
    client.0.read_to_end(&mut Vec::new()).await.unwrap();
    assert_eq!((read_gold(&gateway).await, gateway.count_commits()), (Some(100), 1));
}

#[tokio::test]
async fn write_is_not_submitted_if_its_token_is_replaced_before_the_acknowledgment() {
    let gateway = TestGateway::start().await;
    let mut client = FrameClient::connect(&gateway).await;
    client.start_sum(1).await;
    let ping = client.expect_frame(PING, 0).await;
    gateway.replace_admin_token();
    client.send_frame(PING, END_STREAM_OR_ACK, 0, &ping).await;
    while client.read_frame().await.0 != DATA {}
    assert_eq!(gateway.count_commits(), 0);
}

#[tokio::test]
async fn submitted_write_never_gets_a_status_that_causes_a_re_send() {
    for (http2_client, unknown_reply) in [
        (None, (409, None)),
        (Some(build_direct_http2_client()), (200, Some(AtomicWriteStatus::AwUnspecified))),
    ] {
        let gateway = TestGateway::start().await;
        let gateway = TestGateway { client: http2_client.unwrap_or(gateway.client), ..gateway };
        gateway.cluster.state.lock().commit_failures =
            vec![UnknownReason::Timeout, UnknownReason::Overloaded];
        assert_eq!(send_sum(&gateway, None).await, (200, Some(AtomicWriteStatus::AwSuccess)));
        assert_eq!((read_gold(&gateway).await, gateway.count_commits()), (Some(100), 3));

        gateway.cluster.state.lock().commit_failures = vec![UnknownReason::RequestIdExpired];
        assert_eq!(send_sum(&gateway, None).await, unknown_reply);
        gateway.set_key(json!(["gold"]), "not a counter").await;
        assert_eq!(send_sum(&gateway, None).await, (400, None));
    }
}

#[tokio::test]
async fn full_share_of_silent_shards_ends_only_a_write_that_was_never_admitted() {
    let gateway = TestGateway::start().await;
    gateway.cluster.state.lock().is_silent_share_full = true;
    // The last element is the result of the first attempt.
    gateway.cluster.state.lock().commit_failures =
        vec![UnknownReason::Unavailable, UnknownReason::Unavailable, UnknownReason::Timeout];
    assert_eq!(send_sum(&gateway, None).await, (200, Some(AtomicWriteStatus::AwSuccess)));
    assert_eq!((read_gold(&gateway).await, gateway.count_commits()), (Some(100), 4));

    gateway.cluster.state.lock().commit_failures = vec![UnknownReason::Unavailable];
    assert_eq!((send_sum(&gateway, None).await, gateway.count_commits()), ((409, None), 5));
}

#[tokio::test]
async fn write_with_a_request_id_applies_once() {
    let gateway = TestGateway::start().await;
    for request_id in ["first", "first", "second"] {
        assert_eq!(send_sum(&gateway, Some(request_id)).await, (200, Some(AtomicWriteStatus::AwSuccess)));
    }
    assert_eq!(read_gold(&gateway).await, Some(200));
}

#[tokio::test]
async fn write_that_is_resent_through_a_proxy_applies_at_most_once() {
    let gateway = TestGateway::start().await;
    for (request_id, expected_status, expected_gold) in [(None, 400, None), (Some("resent"), 200, Some(100))]
    {
        for _ in 0..2 {
            let request = gateway.build_request(Method::POST, WRITE_PATH).header("via", "1.1 proxy");
            assert_eq!(request.body(encode_sum(request_id)).send().await.unwrap().status(), expected_status);
        }
        assert_eq!(read_gold(&gateway).await, expected_gold);
    }
}

#[tokio::test]
async fn calls_that_were_cancelled_during_a_pause_leave_the_connection_open() {
    let gateway = TestGateway::start().await;
    let mut client = FrameClient::connect(&gateway).await;
    let cancelled_calls = (1..1000).step_by(2).flat_map(|stream_id| {
        let cancellation = encode_frame(RST_STREAM, 0, stream_id, &CANCEL.to_be_bytes());
        [encode_sum_frames(stream_id, Some("cancelled")), cancellation].concat()
    });
    // The gateway runs on this thread, so it finds many calls in its socket at once.
    client.0.write_all(&Vec::from_iter(cancelled_calls)).await.unwrap();
    client.0.write_all(&encode_sum_frames(1001, Some("last"))).await.unwrap();
    let payload = loop {
        if let (DATA, 1001, payload) = client.read_frame().await {
            break payload;
        }
    };
    assert_eq!(AtomicWriteOutput::decode(&payload[..]).unwrap().status(), AtomicWriteStatus::AwSuccess);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn body_that_follows_its_headers_does_not_wait_for_a_delayed_acknowledgment() {
    let gateway = TestGateway::start().await;
    let mut client = FrameClient::connect(&gateway).await;
    let mut durations = Vec::new();
    for stream_id in (1..200).step_by(2) {
        let (frames, start_time) =
            (encode_sum_frames(stream_id, Some("repeated")), std::time::Instant::now());
        let (headers, data) = frames.split_at(9 + usize::from(frames[2]));
        client.0.write_all(headers).await.unwrap();
        client.0.write_all(data).await.unwrap();
        while client.read_frame().await.0 != DATA {}
        durations.push(start_time.elapsed());
    }
    // The kernel acknowledges the first segments of a connection at once.
    assert!(durations[50..].iter().any(|duration| duration.as_millis() < 35), "durations are {durations:?}");
}

#[tokio::test]
async fn endpoints_keep_the_path_prefix_of_a_proxy() {
    let gateway = TestGateway::start().await;
    for (prefix, path) in [("", "/kv/game"), ("/store", "/kv/game"), ("/a/b", "/kv/game/")] {
        let (_, metadata) = gateway.post_json(path, json!({"supportedVersions": [2]})).await;
        let base_url = reqwest::Url::parse(&format!("http://proxy{prefix}{path}")).unwrap();
        for (index, suffix) in ["", "/eventual"].into_iter().enumerate() {
            let url = base_url.join(metadata["endpoints"][index]["url"].as_str().unwrap()).unwrap();
            assert_eq!(url.path(), format!("{prefix}/kv/game{suffix}"));
        }
    }
}

/// A known issue: see `journal/bugs/open/kv-write-error-lacks-cause.md`.
#[tokio::test]
#[should_panic(expected = "the reply lacks the cause")]
async fn write_beyond_the_size_quota_reports_its_cause_over_http2() {
    let gateway = TestGateway::start().await;
    let settings = json!({"home_region": "home", "max_size_bytes": 1});
    let (_, database) =
        fetch_json(gateway.build_request(Method::PUT, "/v1/databases/full").json(&settings)).await;
    assert_eq!(database["created"], true, "database is {database}");
    let send_write = async |client: &Client| {
        let request = client.post(format!("http://{}/kv/full/atomic_write", gateway.address));
        request.bearer_auth(ADMIN_TOKEN).body(encode_sum(None)).send().await.unwrap().text().await.unwrap()
    };
    let http1_reply = send_write(&gateway.client).await;
    assert!(http1_reply.contains("quota"), "http1_reply is {http1_reply:?}");
    let reply = send_write(&build_direct_http2_client()).await;
    assert!(reply.contains("quota"), "the reply lacks the cause: {reply:?}");
}

/// Returns whether each key exists in the next frame that is no keep-alive.
async fn read_key_presences(watch: &mut reqwest::Response) -> Vec<bool> {
    loop {
        let frame = watch.chunk().await.unwrap().expect("the watch continues");
        let keys = WatchOutput::decode(&frame[4..]).unwrap().keys;
        if !keys.is_empty() {
            return keys.iter().map(|key| key.entry_if_changed.is_some()).collect();
        }
    }
}

#[tokio::test]
async fn watch_shows_a_purge_together_with_the_writes_of_its_bundle() {
    let gateway = TestGateway::start().await;
    // The earlier rows delay the removal of the watched one by many sequence numbers.
    for first_index in (0..10_000).step_by(500) {
        let sets = (first_index..first_index + 500)
            .map(|index| json!({"op": "set", "key": ["season", index], "value": {"int": 1}}));
        let body = json!({"request_id": format!("fill-{first_index}"), "mutations": Vec::from_iter(sets)});
        assert_eq!(gateway.post_json("/v1/databases/game/commit", body).await.1["status"], "committed");
    }
    let keys =
        [key!["season", 9_999], key!["season", "new"]].map(|key| WatchKey { key: key.to_vec() }).into();
    let request = gateway.build_request(Method::POST, "/kv/game/watch").body(Watch { keys }.encode_to_vec());
    let mut watch = request.send().await.unwrap();
    assert_eq!(read_key_presences(&mut watch).await, [true, false]);

    let body = json!({"request_id": "purge", "mutations": [
        {"op": "purge_range", "range": {"prefix": ["season"]}},
        {"op": "set", "key": ["season", "new"], "value": {"int": 1}},
    ]});
    assert_eq!(gateway.post_json("/v1/databases/game/commit", body).await.1["status"], "committed");
    assert_eq!(read_key_presences(&mut watch).await, [false, true]);
}

/// Starts a gateway of the region `home` whose client uses HTTP/2, and creates the database `full`.
async fn start_with_quota(home_region: &str, max_size_bytes: usize) -> TestGateway {
    let gateway = TestGateway::start_in_regions(&["home", "east"], GatewayLimits::default(), None).await;
    let settings = json!({"home_region": home_region, "max_size_bytes": max_size_bytes});
    assert_eq!(
        fetch_json(gateway.build_request(Method::PUT, "/v1/databases/full").json(&settings)).await.0,
        201
    );
    TestGateway { client: build_direct_http2_client(), ..gateway }
}

/// Returns the status in the body, or the text of an error.
async fn send_to_full_database(
    gateway: &TestGateway,
    write: AtomicWrite,
) -> Result<AtomicWriteStatus, String> {
    let request = gateway.build_request(Method::POST, "/kv/full/atomic_write").body(write.encode_to_vec());
    let response = request.send().await.unwrap();
    match response.status().as_u16() {
        200 => Ok(AtomicWriteOutput::decode(response.bytes().await.unwrap()).unwrap().status()),
        _ => Err(response.text().await.unwrap()),
    }
}

fn build_bytes_write(mutations: &[(MutationType, &str, usize)]) -> AtomicWrite {
    let mutations = mutations.iter().map(|&(mutation_type, name, value_bytes)| Mutation {
        key: key![name].to_vec(),
        value: Some(KvValue { data: vec![0; value_bytes], encoding: ValueEncoding::VeBytes.into() }),
        mutation_type: mutation_type.into(),
        ..Mutation::default()
    });
    AtomicWrite { mutations: mutations.collect(), ..AtomicWrite::default() }
}

#[tokio::test]
async fn expired_row_can_be_replaced_at_the_quota() {
    let gateway = start_with_quota("home", 119).await;
    gateway.cluster.set_clock_frozen(true);
    let write = build_bytes_write(&[(MutationType::MSet, "a", 100)]);
    let mut expired_write = write.clone();
    expired_write.mutations[0].expire_at_ms = gateway.cluster.advance_frozen_clock(0) as i64 + 2000;
    assert!(send_to_full_database(&gateway, expired_write).await.is_ok(), "the first write is refused");
    gateway.cluster.advance_frozen_clock(2001);
    // This commit passes the deadline, so that a read need not remove the row.
    let deletion = build_bytes_write(&[(MutationType::MDelete, "b", 0)]);
    assert!(send_to_full_database(&gateway, deletion).await.is_ok(), "the deletion is refused");
    assert_eq!(send_to_full_database(&gateway, write).await, Ok(AtomicWriteStatus::AwSuccess));
}

#[tokio::test]
async fn only_the_writes_that_exceed_the_quota_fail() {
    use AtomicWriteStatus::{AwCheckFailure, AwSuccess, AwUnspecified};
    use MutationType::{MDelete, MSet, MSetSuffixVersionstampedKey};
    // One row with a key of 3 bytes and a value of 100.
    let gateway = start_with_quota("home", 119).await;
    for (mutations, expected_status) in [
        (&[(MSet, "a", 101)][..], AwUnspecified),
        (&[(MSet, "a", 100)], AwSuccess),
        (&[(MSet, "a", 101), (MSet, "a", 100)], AwSuccess),
        (&[(MSet, "b", 0)], AwUnspecified),
        (&[(MSet, "b", 100), (MDelete, "a", 0)], AwSuccess),
        (&[(MDelete, "b", 0), (MSetSuffixVersionstampedKey, "b", 79)], AwUnspecified),
        (&[(MDelete, "b", 0), (MSetSuffixVersionstampedKey, "b", 78)], AwSuccess),
        (&[(MSetSuffixVersionstampedKey, "b", 0)], AwUnspecified),
    ] {
        let result = send_to_full_database(&gateway, build_bytes_write(mutations)).await;
        assert_eq!(result, Ok(expected_status), "mutations are {mutations:?}");
    }
    let checks = vec![Check { key: key!["a"].to_vec(), versionstamp: vec![1; 10] }];
    let write = AtomicWrite { checks, ..build_bytes_write(&[(MSet, "a", 100)]) };
    assert_eq!(send_to_full_database(&gateway, write).await, Ok(AwCheckFailure));
}

/// Sends `write`, which the shard rejects, and requires `expected_cause` in the reply.
async fn assert_rejection_cause(gateway: &TestGateway, write: AtomicWrite, expected_cause: &str) {
    match send_to_full_database(gateway, write).await {
        Err(text) => assert!(text.contains(expected_cause), "text is {text:?}"),
        // After the headers, the only other status would report that writes are disabled.
        Ok(AtomicWriteStatus::AwUnspecified) => panic!("the reply lacks the cause {expected_cause:?}"),
        Ok(status) => panic!("status is {status:?}, expected a rejection"),
    }
}

/// A known issue: see `journal/bugs/open/kv-write-error-lacks-cause.md`.
#[tokio::test]
#[should_panic(expected = "the reply lacks the cause")]
async fn remote_write_beyond_the_size_quota_reports_its_cause() {
    let gateway = start_with_quota("east", 1).await;
    let write = build_bytes_write(&[(MutationType::MSet, "a", 1)]);
    assert_rejection_cause(&gateway, write, "quota_exceeded").await;
}

/// The same known issue.
#[tokio::test]
#[should_panic(expected = "the reply lacks the cause")]
async fn remote_sum_of_a_wrong_type_reports_its_cause() {
    let gateway = start_with_quota("east", 1000).await;
    let write = build_bytes_write(&[(MutationType::MSet, "gold", 1)]);
    assert_eq!(send_to_full_database(&gateway, write).await, Ok(AtomicWriteStatus::AwSuccess));
    assert_rejection_cause(&gateway, AtomicWrite::decode(&encode_sum(None)[..]).unwrap(), "type").await;
}
