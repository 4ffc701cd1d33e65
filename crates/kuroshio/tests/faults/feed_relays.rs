//! Busy feeds with subscribers in another region.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_client::{BundleBuilder, FeedFilter, Value, key};
use kuroshio_testing::wait_until;

use crate::common::{TestCluster, expect_commit};

#[tokio::test(flavor = "multi_thread")]
async fn filtered_subscribers_share_polls_and_miss_nothing_when_their_relay_dies() {
    const PLAYER_COUNT: u32 = 500;
    let cluster = TestCluster::start(&["--regions", "2", "--nodes-per-region", "3"]).await;
    let writer = cluster.create_database("game", &cluster.file.regions[0]).await;
    let client = cluster.connect_client(&cluster.file.regions[1]).await;
    let follow_player = async |player: u32| {
        let filter = FeedFilter::new(vec![key!["gold", player]], Vec::new(), true);
        let mut events = client.get_database("game").watch_changes(Some(0), filter);
        let mut gold = 0;
        loop {
            let event = events.try_next().await.unwrap().unwrap();
            let [change] = &event.changes[..] else { panic!("expected one change in {event:?}") };
            assert_eq!(change.key, key!["gold", player]);
            let Some(value) = &change.value else { return gold };
            gold += 1;
            assert_eq!(*value, Value::Int(gold));
        }
    };
    let is_stopped = AtomicBool::new(false);
    let write_rounds = async {
        let mut round_count = 0;
        while !is_stopped.load(SeqCst) {
            let add_gold = async |player: u32| {
                let bundle = BundleBuilder::new().add_to_counter(key!["gold", player], 1);
                expect_commit(writer.commit(bundle.add_to_counter(key!["total"], 1)).await);
            };
            stream::iter(0..PLAYER_COUNT).for_each_concurrent(8, add_gold).await;
            round_count += 1;
        }
        let deletions = (0..PLAYER_COUNT)
            .fold(BundleBuilder::new(), |bundle, player| bundle.delete_key(key!["gold", player]));
        expect_commit(writer.commit(deletions).await);
        round_count
    };
    let kill_relay = async {
        let remote_nodes = cluster.file.nodes.iter().filter(|node| node.region == cluster.file.regions[1]);
        let mut names: Vec<_> = remote_nodes.map(|node| &*node.name).collect();
        let read_counters = async |names: &[&str], metric| {
            join_all(names.iter().map(|name| cluster.read_metric(name, metric))).await
        };
        let wait_for_pushes = async |names: &[&str]| {
            let count_events = async || {
                read_counters(names, "kuroshio_feed_received_events_total").await.iter().sum::<f64>()
            };
            let expected_count = count_events().await + 1000.0;
            wait_until("relays have delivered 1,000 more events", async || {
                count_events().await >= expected_count
            })
            .await;
        };
        wait_for_pushes(&names).await;
        let pushed_bytes = read_counters(&names, "kuroshio_feed_pushed_bytes_total").await;
        let event_counts = read_counters(&names, "kuroshio_feed_received_events_total").await;
        let relay_index =
            (0..names.len()).max_by_key(|&index| (pushed_bytes[index] as u64, event_counts[index] as u64));
        cluster.kill_node(names.remove(relay_index.unwrap())).await;
        wait_for_pushes(&names).await;
        is_stopped.store(true, SeqCst);
    };
    let (golds, round_count, ()) =
        tokio::join!(join_all((0..PLAYER_COUNT).map(follow_player)), write_rounds, kill_relay);
    assert_eq!(golds, vec![round_count; PLAYER_COUNT as usize]);
    let (call_count, event_count) =
        (client.get_metrics().call_count, round_count as u64 * u64::from(PLAYER_COUNT));
    assert!(call_count < event_count, "{event_count} events took {call_count} polls, expected shared ones");
}

/// With one page per round trip, the lag would grow by two of every three events.
#[tokio::test(flavor = "multi_thread")]
async fn distant_stream_keeps_up_with_large_events() {
    const EVENT_COUNT: u64 = 60;
    let cluster = TestCluster::start(&["--regions", "2", "--nodes-per-region", "1", "--rtt-ms", "600"]).await;
    let writer = cluster.create_database("game", &cluster.file.regions[0]).await;
    let url = format!("{}/v1/databases/game/changes?after=0", cluster.file.nodes[1].url);
    let request =
        cluster.http.get(url).bearer_auth(&cluster.file.admin_token).header("accept", "text/event-stream");
    let mut response = request.send().await.unwrap().error_for_status().unwrap();
    let last_sequence = AtomicU64::new(0);
    let read_events = async {
        let mut text = Vec::new();
        while last_sequence.load(SeqCst) < EVENT_COUNT {
            for part in response.chunk().await.unwrap().unwrap().split_inclusive(|&byte| byte == b'\n') {
                text.extend_from_slice(part);
                if part.ends_with(b"\n")
                    && let Some(id) = std::mem::take(&mut text).strip_prefix(b"id: ")
                {
                    assert!(
                        id.starts_with(format!("{}-", last_sequence.fetch_add(1, SeqCst) + 1).as_bytes())
                    );
                }
            }
        }
    };
    let write_events = async {
        // 3.6 MB/s, however long a commit takes.
        let commit_event = async |event_index: u32| {
            tokio::time::sleep(Duration::from_millis(200) * event_index).await;
            let set_value =
                |bundle: BundleBuilder, index: u32| bundle.set_value(key![index], "x".repeat(60_000));
            expect_commit(writer.commit((0..12).fold(BundleBuilder::new(), set_value)).await);
        };
        join_all((0..EVENT_COUNT as u32).map(commit_event)).await;
        EVENT_COUNT - last_sequence.load(SeqCst)
    };
    let ((), lag_count) = tokio::join!(read_events, write_events);
    assert!(lag_count < 25, "the stream was {lag_count} events behind");
}
