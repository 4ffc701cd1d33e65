//! Event streams whose clients do not read, beside other requests of the same token.

use futures::future::join_all;
use kuroshio_client::{BundleBuilder, key};
use serde_json::json;

use crate::common::{TestCluster, expect_commit};

const STREAM_COUNT: usize = 100;
/// The feed exceeds the socket buffers of a stream.
const EVENT_COUNT: u32 = 300;
const VALUE_BYTES: usize = 50_000;

#[tokio::test(flavor = "multi_thread")]
async fn unread_event_streams_leave_memory_to_the_reads_and_streams_of_their_token() {
    let cluster = TestCluster::start(&["--regions=1", "--set=memory_mib = 512"]).await;
    let node = &cluster.file.nodes[0];
    let database = cluster.create_database("game", &node.region).await;
    for index in 0..EVENT_COUNT {
        expect_commit(
            database.commit(BundleBuilder::new().set_value(key!["row", index], vec![7; VALUE_BYTES])).await,
        );
    }
    let definition = json!({"databases": ["game"], "access": "read"});
    let (_, issued) = cluster.send_request(&node.name, "POST", "/v1/tokens", Some(definition)).await;
    let (token, url) = (issued["token"].as_str().unwrap(), format!("{}/v1/databases/game", node.url));
    let open_stream = async || {
        let request =
            cluster.http.get(format!("{url}/changes?after=0")).header("accept", "text/event-stream");
        request.bearer_auth(token).send().await.unwrap().error_for_status().unwrap()
    };
    let _unread_streams = join_all((0..STREAM_COUNT).map(|_| open_stream())).await;

    let (mut stream, mut text, mut line_count) = (open_stream().await, Vec::new(), 0);
    while line_count < 3 * EVENT_COUNT as usize {
        let chunk = stream.chunk().await.unwrap().unwrap();
        // A keep-alive comment is a chunk of its own.
        if !chunk.starts_with(b": after") {
            line_count += chunk.iter().filter(|&&byte| byte == b'\n').count();
            text.extend(chunk);
        }
    }
    let ids = str::from_utf8(&text)
        .unwrap()
        .lines()
        .filter_map(|line| line.strip_prefix("id: ")?.split_once('-')?.0.parse().ok());
    assert_eq!(ids.collect::<Vec<u32>>(), Vec::from_iter(1..=EVENT_COUNT));

    for _ in 0..20 {
        let body = json!({"ranges": [{"prefix": ["row"], "limit": 40}]});
        let read = cluster.http.post(format!("{url}/read")).json(&body);
        for request in [read, cluster.http.get(format!("{url}/changes?after=0"))] {
            let response = request.bearer_auth(token).send().await.unwrap().error_for_status().unwrap();
            assert!(response.bytes().await.unwrap().len() > 40 * VALUE_BYTES);
        }
    }
}
