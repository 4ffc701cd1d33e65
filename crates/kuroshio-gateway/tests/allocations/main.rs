//! The memory that a gateway has allocated exceeds its reservations by at most a constant, whatever its requests contain.
//!
//! The allocator counts the whole process, so this program has one test.

#[allow(dead_code, unused_imports)]
#[path = "../server/harness.rs"]
mod harness;
#[allow(dead_code)]
#[path = "../server/local_cluster.rs"]
mod local_cluster;

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kuroshio_gateway::{GatewayLimits, GatewayMemory};
use kuroshio_testing::CountingAllocator;
use reqwest::Method;

use crate::harness::TestGateway;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const CALLER_COUNT: usize = 8;
/// The buffers of both ends of the connections, and the batch that the event loop passes from one reservation to the next.
const MAX_UNRESERVED_BYTES: usize = 16 << 20;

/// Returns the output of `work`, and the most by which the allocations during it exceeded the reservations.
async fn measure_unreserved_bytes<T>(memory: &GatewayMemory, work: impl Future<Output = T>) -> (T, usize) {
    let (memory, (stop_sender, stop_receiver)) = (memory.clone(), mpsc::channel::<()>());
    let initial_bytes = CountingAllocator::get_live_bytes();
    let sampler = thread::spawn(move || {
        let mut max_bytes = 0;
        while stop_receiver.recv_timeout(Duration::from_micros(200)) == Err(mpsc::RecvTimeoutError::Timeout) {
            let earlier_reserved_bytes = memory.get_reserved_bytes();
            let added_bytes = CountingAllocator::get_live_bytes().saturating_sub(initial_bytes);
            let reserved_bytes = memory.get_reserved_bytes().max(earlier_reserved_bytes);
            max_bytes = max_bytes.max(added_bytes.saturating_sub(reserved_bytes));
        }
        max_bytes
    });
    let output = work.await;
    drop(stop_sender);
    (output, sampler.join().unwrap())
}

fn repeat_element(element: &str, count: usize) -> String {
    vec![element; count].join(",")
}

/// Returns a batch of nearly 1 MiB. Its calls name no database, so that no shard allocates memory for them.
fn build_batch(operation: &str) -> String {
    let line = format!("{{\"database\":\"missing\",{operation}}}\n");
    line.repeat(((1 << 20) / line.len()).min(1024))
}

fn build_commit(mutation: &str, count: usize) -> String {
    format!(r#"{{"request_id":"a","mutations":[{}]}}"#, repeat_element(mutation, count))
}

#[tokio::test]
async fn parsed_bodies_are_reserved_on_every_route() {
    let memory = GatewayMemory::new(64 << 20);
    let limits = GatewayLimits { memory: memory.clone(), ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    let token = gateway.create_token("game", "admin").await;
    let keys = format!(r#""read":{{"keys":[{}]}}"#, repeat_element("[1]", 1000));
    let ranges = format!(r#""read":{{"ranges":[{}]}}"#, repeat_element(r#"{"prefix":[]}"#, 100));
    let deletions = format!(r#""commit":{}"#, build_commit(r#"{"op":"delete","key":[1]}"#, 1000));
    let operations = repeat_element(r#"{"op":"remove","path":"/$"}"#, 2000);
    let patch = format!(r#"{{"op":"patch","key":[1],"patch":[{operations}]}}"#);
    let numbers =
        format!(r#"{{"op":"set","key":[1],"value":{{"json":[{}]}}}}"#, repeat_element("1e20", 10_000));
    let definitions = repeat_element(r#"{"name":"a","home_region":"home"}"#, 80_000);
    for (path, body, expected_status) in [
        ("/v1/batch", build_batch(&keys), 200),
        ("/v1/batch", build_batch(&ranges), 200),
        ("/v1/batch", build_batch(&deletions), 200),
        ("/v1/databases/game/commit", build_commit(&patch, 140), 400),
        ("/v1/databases/game/commit", build_commit(&numbers, 160), 413),
        ("/v1/databases", format!(r#"{{"databases":[{definitions}]}}"#), 403),
    ] {
        let body = Bytes::from(body);
        let send_request = async || {
            let request = gateway.client.request(Method::POST, format!("http://{}{path}", gateway.address));
            let response = request.bearer_auth(&token).body(body.clone()).send().await.unwrap();
            (response.status().as_u16(), response.bytes().await.unwrap()).0
        };
        let description = format!("{path} with {:.80}", String::from_utf8_lossy(&body));
        assert_eq!(send_request().await, expected_status, "{description}");
        let requests = join_all((0..CALLER_COUNT).map(|_| send_request()));
        let (statuses, unreserved_bytes) = measure_unreserved_bytes(&memory, requests).await;
        assert!(
            statuses.iter().all(|status| [expected_status, 429].contains(status)),
            "{description}: {statuses:?}"
        );
        assert!(
            unreserved_bytes < MAX_UNRESERVED_BYTES,
            "{description}: unreserved_bytes is {unreserved_bytes}"
        );
    }
}
