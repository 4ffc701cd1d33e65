//! The Rust SDK against real gateways that are paused and killed while commits are in flight.

mod common;

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use common::{TestCluster, expect_commit, wait_until};
use futures::StreamExt;
use futures::future::join_all;
use kuroshio_client::{BundleBuilder, CommitOutcome, MutationResult, Value, key};
use rustix::process::Signal;

const WRITER_COUNT: usize = 16;

/// The database's home is another region, so the faults affect only the client's gateways.
#[tokio::test(flavor = "multi_thread")]
async fn commits_and_feed_survive_paused_and_killed_gateways() {
    let cluster = TestCluster::start(&["--regions=3", "--rtt-ms=20"]).await;
    cluster.create_database("game", &cluster.file.regions[0]).await;
    let client_region = &cluster.file.regions[1];
    let gateways: Vec<_> = cluster.file.nodes.iter().filter(|node| node.region == *client_region).collect();
    let database = cluster.connect_client(client_region).await.get_database("game");
    database.get_entry(key!["counter"]).await.unwrap();

    let (commit_count, is_stopped) = (AtomicI64::new(0), AtomicBool::new(false));
    let run_writer = async |_| {
        let mut values = Vec::new();
        while !is_stopped.load(SeqCst) {
            let outcome = database.commit(BundleBuilder::new().add_to_counter(key!["counter"], 1)).await;
            let commit = expect_commit(outcome);
            let [MutationResult::Value(Value::Int(value))] = commit.results[..] else { panic!("{commit:?}") };
            values.push(value);
            commit_count.fetch_add(1, SeqCst);
        }
        values
    };
    let wait_for_commits = async || {
        let expected_count = commit_count.load(SeqCst) + 200;
        let has_progressed = async || commit_count.load(SeqCst) >= expected_count;
        wait_until("200 more bundles have committed", has_progressed).await;
    };
    let inject_faults = async {
        for gateway in &gateways {
            wait_for_commits().await;
            cluster.signal_node(&gateway.name, Signal::STOP);
            wait_for_commits().await;
            cluster.signal_node(&gateway.name, Signal::CONT);
        }
        wait_for_commits().await;
        cluster.kill_node(&gateways[0].name).await;
        wait_for_commits().await;
        // The calls that are in flight on this gateway can only complete through the last one.
        cluster.signal_node(&gateways[1].name, Signal::STOP);
        wait_for_commits().await;
        is_stopped.store(true, SeqCst);
    };
    let write_values = async {
        let (values, ()) = tokio::join!(join_all((0..WRITER_COUNT).map(run_writer)), inject_faults);
        let outcome = database.commit(BundleBuilder::new().delete_key(key!["counter"])).await;
        assert!(matches!(outcome, CommitOutcome::Committed(_)), "the outcome is {outcome:?}");
        values.concat()
    };
    let watch_values = async {
        let (mut events, mut values) = (database.watch_changes(Some(0), None), Vec::new());
        loop {
            for change in events.next().await.unwrap().unwrap().changes {
                let Some(Value::Int(value)) = change.value else { return values };
                values.push(value);
            }
        }
    };
    let (mut returned_values, feed_values) = tokio::join!(write_values, watch_values);
    cluster.signal_node(&gateways[1].name, Signal::CONT);

    let expected_values: Vec<_> = (1..=commit_count.load(SeqCst)).collect();
    returned_values.sort_unstable();
    assert_eq!(returned_values, expected_values);
    assert_eq!(feed_values, expected_values);
}
