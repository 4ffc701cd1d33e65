//! The resident memory of real nodes under far more writes and large reads than fit in it.

use futures::future::join_all;
use futures::{StreamExt, stream};
use kuroshio_client::{
    BundleBuilder, Database, KeyRange, RangeRead, ReadRequest, RequestError, UnknownReason, key,
};
use kuroshio_grpc::v1::{self, stream_request::Operation};
use kuroshio_grpc::{KuroshioClient, RequestBatch};
use prost::Message;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::common::{TestCluster, expect_commit, wait_until};

const MEMORY_MIB: u64 = 512;
const DATABASE_COUNT: usize = 12;
/// The rows of a database are one full page of 4 MiB over HTTP.
const ROW_COUNT: usize = 64;
const VALUE_BYTES: usize = 64 << 10;
const SCAN_COUNT: usize = 600;
const UNREAD_RESPONSE_COUNT: usize = 300;

fn read_peak_memory_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

fn assert_peak_memory(cluster: &TestCluster) {
    let peaks_mib: Vec<_> =
        cluster.file.nodes.iter().map(|node| read_peak_memory_mib(node.pid.unwrap())).collect();
    assert!(peaks_mib.iter().all(|&peak_mib| peak_mib <= MEMORY_MIB), "the nodes reached {peaks_mib:?} MiB");
}

async fn start_cluster() -> TestCluster {
    TestCluster::start(&["--regions=1", &format!("--set=memory_mib = {MEMORY_MIB}")]).await
}

/// Returns whether the scan completed. It may also be refused or time out.
async fn scan_rows(database: &Database) -> bool {
    let (mut remainder, mut row_count) = (Some(KeyRange::from_prefix(&key!["row"])), 0);
    while let Some(range) = remainder.take() {
        let ranges = vec![RangeRead { range, limit: 1000, reverse: false, count_only: false }];
        match database.read(ReadRequest { ranges, ..ReadRequest::default() }).await {
            Ok(mut response) => {
                let page = response.ranges.remove(0);
                // A page on `Exchange` ends after 3 MiB.
                assert_eq!(page.entries.len(), (ROW_COUNT - row_count).min((3 << 20) / VALUE_BYTES));
                (remainder, row_count) = (page.remainder, row_count + page.entries.len());
            }
            Err(RequestError::Unknown(cause))
                if matches!(cause.reason, UnknownReason::Overloaded | UnknownReason::Timeout) =>
            {
                return false;
            }
            Err(error) => panic!("the scan failed: {error}"),
        }
    }
    assert_eq!(row_count, ROW_COUNT);
    true
}

#[tokio::test(flavor = "multi_thread")]
async fn large_scans_and_unread_responses_stay_inside_memory_mib() {
    let cluster = start_cluster().await;
    let node = &cluster.file.nodes[0];
    let mut databases = Vec::new();
    for index in 0..DATABASE_COUNT {
        let database = cluster.create_database(&format!("rows-{index}"), &node.region).await;
        for first_row in (0..ROW_COUNT as i32).step_by(8) {
            let set_row =
                |bundle: BundleBuilder, row| bundle.set_value(key!["row", row], vec![7; VALUE_BYTES]);
            expect_commit(
                database.commit((first_row..first_row + 8).fold(BundleBuilder::new(), set_row)).await,
            );
        }
        databases.push(database);
    }

    let scans = join_all((0..SCAN_COUNT).map(|index| scan_rows(&databases[index % DATABASE_COUNT]))).await;
    assert!(scans.into_iter().filter(|&is_complete| is_complete).count() >= DATABASE_COUNT);

    let responses = join_all((0..UNREAD_RESPONSE_COUNT).map(|index| {
        let url = format!("{}/v1/databases/rows-{}/read", node.url, index % DATABASE_COUNT);
        let body = json!({"ranges": [{"prefix": ["row"], "limit": 1000}]});
        cluster.http.post(url).bearer_auth(&cluster.file.admin_token).json(&body).send()
    }));
    let responses: Vec<_> = responses.await.into_iter().map(Result::unwrap).collect();
    let count_responses =
        |status: u16| responses.iter().filter(|response| response.status() == status).count();
    assert!(count_responses(200) > 0 && count_responses(429) > 0);
    expect_commit(databases[0].commit(BundleBuilder::new().set_value(key!["small"], 1)).await);
    assert_peak_memory(&cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_result_at_a_gateway_excludes_no_read_from_its_replicas() {
    let cluster = start_cluster().await;
    let nodes = &cluster.file.nodes;
    let database = cluster.create_database("rows", &nodes[0].region).await;
    expect_commit(database.commit(BundleBuilder::new().set_value(key![0], vec![7; 250_000])).await);
    let send_read = async |index: usize| {
        let url = format!("{}/v1/databases/rows/read", nodes[index % nodes.len()].url);
        let request = cluster.http.post(url).bearer_auth(&cluster.file.admin_token);
        request.json(&json!({"keys": vec![[0]; 315]})).send().await.unwrap()
    };
    let leader_index = wait_until("the leader answers while its gateway holds a result", async || {
        let (_, description) = cluster.send_request(&nodes[0].name, "GET", "/v1/databases/rows", None).await;
        let leader_index = nodes.iter().position(|node| description["leader"] == node.name)?;
        let (unread_response, response) = (send_read(leader_index).await, send_read(leader_index + 1).await);
        (unread_response.status() == 200 && response.status() == 200).then_some(leader_index)
    })
    .await;
    for index in [leader_index + 1, leader_index] {
        wait_until("the result is released", async || send_read(index).await.status() == 200).await;
    }
}

/// Each database has its own value size, and many threads of the job pool read them, so that an allocator with pages per
/// thread and size retains far more than the node uses.
async fn run_bulk_load_and_cold_reads(has_overload_timeout: bool) {
    const DATABASE_COUNT: usize = 64;
    const BUNDLE_COUNT: usize = 4 * DATABASE_COUNT;
    const BUNDLE_BYTES: usize = 768 << 10;
    const READ_COUNT: usize = 3000;
    let cluster = &start_cluster().await;
    let nodes = &cluster.file.nodes;
    let names: &Vec<_> = &(0..DATABASE_COUNT).map(|index| format!("rows-{index}")).collect();
    let databases = &join_all(names.iter().map(async |name| {
        let database = cluster.create_database(name, &nodes[0].region).await;
        if has_overload_timeout {
            return database;
        }
        cluster.connect_bulk_client(&nodes[0].region).await.get_database(name)
    }))
    .await;
    let get_value_bytes = |index: usize| (index % DATABASE_COUNT + 1) << 10;

    let commit_rows = |index: usize| async move {
        let value_bytes = get_value_bytes(index);
        let set_row = |bundle: BundleBuilder, row: usize| {
            bundle.set_value(key!["row", row as i32, index as i32], vec![7; value_bytes])
        };
        let bundle = (0..BUNDLE_BYTES / value_bytes).fold(BundleBuilder::new(), set_row);
        expect_commit(databases[index % DATABASE_COUNT].commit(bundle).await);
    };
    stream::iter(0..BUNDLE_COUNT).for_each_concurrent(32, commit_rows).await;

    let read_rows = |index: usize| async move {
        let (database, range) = (&databases[index % DATABASE_COUNT], KeyRange::from_prefix(&key!["row"]));
        let limit = ((index % 59 + 1) << 13).div_ceil(get_value_bytes(index));
        let ranges = vec![RangeRead {
            range,
            limit: limit as u32,
            reverse: index.is_multiple_of(3),
            count_only: false,
        }];
        let response = database.read(ReadRequest { ranges, ..ReadRequest::default() }).await.unwrap();
        assert_eq!(response.ranges[0].entries.len(), limit);
        let url = format!(
            "{}/v1/databases/{}/changes?after=0&limit=2",
            nodes[index % 3].url,
            names[index % DATABASE_COUNT]
        );
        let response = cluster.http.get(url).bearer_auth(&cluster.file.admin_token).send().await.unwrap();
        let (status, body) = (response.status(), response.bytes().await.unwrap());
        assert!(status == 429 || body.len() > BUNDLE_BYTES, "{status}: {body:?}");
    };
    stream::iter(0..READ_COUNT).for_each_concurrent(128, read_rows).await;
    assert_peak_memory(cluster);
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_load_and_cold_reads_stay_inside_memory_mib() {
    run_bulk_load_and_cold_reads(false).await;
}

/// The suite runs it alone, because busy nodes may refuse calls for longer than `overload_timeout`.
#[tokio::test(flavor = "multi_thread")]
async fn bulk_load_and_cold_reads_of_default_clients_are_not_refused() {
    run_bulk_load_and_cold_reads(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_http2_streams_hold_no_memory() {
    const CONNECTION_COUNT: usize = 10;
    const PING_PAYLOAD: &[u8] = b"last one";
    let cluster = start_cluster().await;
    let node = &cluster.file.nodes[0];
    let mut input = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    for stream_id in (1..32_000u32).step_by(2) {
        // A HEADERS frame of `GET /healthz`. No frame opens the window for the replies.
        input.extend([&[0, 0, 12, 1, 5][..], &stream_id.to_be_bytes(), b"\x82\x86\x04\x08/healthz"].concat());
    }
    input.extend([&[0, 0, 8, 6, 0, 0, 0, 0, 0], PING_PAYLOAD].concat());
    let initial_mib = read_peak_memory_mib(node.pid.unwrap());
    let _connections = join_all((0..CONNECTION_COUNT).map(async |_| {
        let mut connection = TcpStream::connect(node.url.trim_start_matches("http://")).await.unwrap();
        let (mut reader, mut writer) = connection.split();
        let read_acknowledgment = async {
            let mut output = Vec::with_capacity(1 << 16);
            while !output.windows(PING_PAYLOAD.len()).any(|bytes| bytes == PING_PAYLOAD) {
                output.drain(..output.len().saturating_sub(PING_PAYLOAD.len()));
                assert_ne!(reader.read_buf(&mut output).await.unwrap(), 0, "the node closed the connection");
            }
        };
        tokio::join!(writer.write_all(&input), read_acknowledgment).0.unwrap();
        connection
    }))
    .await;
    let growth_mib = read_peak_memory_mib(node.pid.unwrap()) - initial_mib;
    assert!(growth_mib < 40, "the node grew by {growth_mib} MiB");
}

#[tokio::test]
async fn indexed_pseudo_headers_retain_no_read_buffers() {
    const PING_PAYLOAD: &[u8] = b"complete";
    let cluster = start_cluster().await;
    let node = &cluster.file.nodes[0];
    let encode_frame = |frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]| {
        [&payload.len().to_be_bytes()[5..], &[frame_type, flags], &stream_id.to_be_bytes(), payload].concat()
    };
    // `GET http://a/` with an indexed `:authority`, and 47 kB of other fields.
    let fields = [&b"\0\x03via\x64"[..], &[b'a'; 100]].concat().repeat(440);
    let block = [&b"\x82\x86\x84\x41\x01a"[..], &fields].concat();
    let mut input = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &encode_frame(0x4, 0, 0, &[])].concat();
    input.extend((0..90).flat_map(|index| encode_frame(0x1, 0x5, 2 * index + 1, &block)));
    input.extend(encode_frame(0x6, 0, 0, PING_PAYLOAD));
    let (initial_mib, mut streams) = (read_peak_memory_mib(node.pid.unwrap()), Vec::new());
    for _ in 0..60 {
        let mut stream = TcpStream::connect(node.url.trim_start_matches("http://")).await.unwrap();
        stream.write_all(&input).await.unwrap();
        let mut output = Vec::new();
        while !output.windows(PING_PAYLOAD.len()).any(|window| window == PING_PAYLOAD) {
            assert_ne!(stream.read_buf(&mut output).await.unwrap(), 0, "the connection was closed");
        }
        streams.push(stream);
    }
    // The input has 240 MiB.
    let growth_mib = read_peak_memory_mib(node.pid.unwrap()).saturating_sub(initial_mib);
    assert!(growth_mib < 120, "growth_mib is {growth_mib}");
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_streams_retain_no_memory_of_answered_calls() {
    let cluster = TestCluster::start(&["--regions=1", "--nodes-per-region=1"]).await;
    let node = &cluster.file.nodes[0];
    cluster.create_database("game", &node.region).await;
    let request = v1::ReadRequest { database: "game".into(), ..Default::default() };
    let batch = build_batch(vec![Operation::Read(request); 16_000]);
    let growth_mib = measure_open_streams(&cluster, batch, 16_000).await;
    assert!(growth_mib < 120, "growth_mib is {growth_mib}");
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_call_does_not_retain_its_message() {
    let cluster = start_cluster().await;
    let database = cluster.create_database("game", &cluster.file.nodes[0].region).await;
    expect_commit(database.commit(BundleBuilder::new()).await);
    let (status, _) =
        cluster.send_request(&cluster.file.nodes[0].name, "GET", "/v1/databases/game", None).await;
    assert_eq!(status, 200);
    for node in &cluster.file.nodes[1..] {
        cluster.kill_node(&node.name).await;
    }
    let build_read = |keys| {
        Operation::Read(v1::ReadRequest::new("game".into(), ReadRequest { keys, ..ReadRequest::default() }))
    };
    // The first read waits for a quorum, and the second is invalid.
    let batch =
        build_batch(vec![build_read(vec![key!["a"]; 200]), build_read(vec![key![vec![7u8; 3 << 20]]])]);
    let growth_mib = measure_open_streams(&cluster, batch, 1).await;
    assert!(growth_mib < 120, "growth_mib is {growth_mib}");
}

fn build_batch(operations: Vec<Operation>) -> RequestBatch {
    let requests = operations
        .into_iter()
        .map(|operation| v1::StreamRequest { operation: Some(operation), ..Default::default() });
    RequestBatch {
        requests: requests.map(|request| request.encode_to_vec().into()).collect(),
        timeout_ms: None,
    }
}

/// Returns the growth of the first node's peak through 100 streams that each send `batch` and get `reply_count` replies.
async fn measure_open_streams(cluster: &TestCluster, batch: RequestBatch, reply_count: usize) -> u64 {
    let node = &cluster.file.nodes[0];
    let mut stub = KuroshioClient::connect(node.url.clone()).await.unwrap();
    let (initial_mib, mut streams) = (read_peak_memory_mib(node.pid.unwrap()), Vec::new());
    for _ in 0..100 {
        let mut request = tonic::Request::new(stream::iter([batch.clone()]).chain(stream::pending()));
        let authorization = format!("Bearer {}", cluster.file.admin_token);
        request.metadata_mut().insert("authorization", authorization.parse().unwrap());
        let (mut replies, mut received_count) = (stub.exchange(request).await.unwrap().into_inner(), 0);
        while received_count < reply_count {
            received_count += replies.message().await.unwrap().unwrap().replies.len();
        }
        streams.push(replies);
    }
    read_peak_memory_mib(node.pid.unwrap()).saturating_sub(initial_mib)
}
