//! Retries that a client sends after their database was deleted and created again, or without a request id.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_catalog::{Catalog, DatabaseDefinition, Grant, MemoryControlStorage};
use kuroshio_client::{BundleBuilder, Client, ClientConfig, CommitOutcome, key};
use kuroshio_proto::{Bundle, Operation, UnknownReason};
use kuroshio_routing::ClusterClient;
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::harness::*;
use crate::local_cluster::NODE;
use crate::successors::{create_other_node, recreate_through_other_node};

fn has_lease(TestGateway { catalog, .. }: &TestGateway) -> bool {
    let record = catalog.get_cached_database("game").unwrap();
    catalog.has_read_lease(&catalog.authorize_database(&Grant::ClusterAdmin, &record).unwrap())
}

async fn start_with_lease() -> TestGateway {
    let gateway = TestGateway::start().await;
    wait_until("the node has a lease", async || has_lease(&gateway)).await;
    gateway
}

/// Returns the status code of a commit on the batch route.
async fn send_batched_commit(gateway: &TestGateway, elapsed_ms: u32) -> Json {
    let call = json!({"database": "game", "commit": {"request_id": "reward/1", "mutations": []}});
    let request = gateway.build_request(Method::POST, "/v1/batch").header("kuroshio-elapsed-ms", elapsed_ms);
    fetch_json(request.json(&call)).await.1["status_code"].clone()
}

#[tokio::test]
async fn retry_of_the_sdk_does_not_execute_in_the_successor() {
    let gateway = start_with_lease().await;
    let config = ClientConfig::new([format!("http://{}", gateway.address)], ADMIN_TOKEN);
    let client = Client::connect(ClientConfig { attempt_timeout: WAIT_TIMEOUT, ..config }).await.unwrap();
    let database = client.get_database("game");
    let commit_increment = || {
        database
            .commit_with_id("reward/1".parse().unwrap(), BundleBuilder::new().add_to_counter(key!["gold"], 1))
    };
    gateway.cluster.state.lock().commit_failures = vec![UnknownReason::Unavailable];
    gateway.cluster.set_paused(true);
    let recreate_database = async {
        wait_until("the first attempt has committed", async || gateway.cluster.count_held_results() > 0)
            .await;
        let deliver_results = gateway.cluster.detach_held_results();
        // On a busy machine, the retry's transit time can exceed the gateway's margin.
        tokio::time::sleep(Duration::from_secs(1)).await;
        gateway.recreate_database().await;
        deliver_results();
    };
    let (outcome, ()) = tokio::join!(commit_increment(), recreate_database);
    assert!(
        matches!(&outcome, CommitOutcome::Unknown { cause, .. } if cause.reason == UnknownReason::Conflict),
        "outcome is {outcome:?}"
    );
    assert_eq!(database.get_entry(key!["gold"]).await, Ok(None));

    gateway.cluster.state.lock().commit_failures = vec![UnknownReason::Unavailable];
    assert!(matches!(commit_increment().await, CommitOutcome::Committed(_)));
}

#[tokio::test]
async fn node_without_the_time_of_a_deletion_refuses_only_earlier_calls_and_retryably() {
    let gateway = start_with_lease().await;
    gateway.replication.abort();
    recreate_through_other_node(&gateway).await;
    gateway.cluster.state.lock().is_catalog_unavailable = true;
    wait_until("the lease has expired", async || !has_lease(&gateway)).await;
    wait_until("a later call commits", async || send_batched_commit(&gateway, 1).await == 200).await;
    assert_eq!(send_batched_commit(&gateway, 3_600_000).await, 503);
}

#[tokio::test]
async fn node_that_was_down_during_a_deletion_refuses_exactly_the_earlier_calls() {
    let gateway = TestGateway::start().await;
    let read_time_us = || gateway.cluster.read_clock().monotonic_us;
    let earlier_start_us = read_time_us();
    gateway.recreate_database().await;
    let later_start_us = read_time_us();
    let storage = Arc::new(MemoryControlStorage::default());
    let commit = Operation::new_commit("reward/1".parse().unwrap(), Bundle::default());
    for has_stored_copy in [false, true] {
        let create_node =
            || Catalog::new(NODE, gateway.spec.clone(), gateway.cluster.clone(), storage.clone());
        let node = create_node();
        if !has_stored_copy {
            tokio::select! {
                () = node.run_replication() => {}
                () = wait_until("the copy is stored", async || node.is_ready() && create_node().is_ready()) => {}
            }
        }
        let record = node.get_cached_database("game").unwrap();
        let database = node.authorize_database(&Grant::ClusterAdmin, &record).unwrap();
        let reasons = [earlier_start_us, later_start_us].map(|start_us| {
            let now_us = read_time_us();
            let elapsed_ms = 1 + ((now_us - start_us) / 1000) as u32;
            node.require_start_after_deletion(&database, &commit, now_us, elapsed_ms)
                .err()
                .map(|error| error.reason)
        });
        assert_eq!(reasons, [Some(UnknownReason::Conflict), None], "has_stored_copy is {has_stored_copy}");
    }
}

/// Recreates the database through a node whose clock leads by 10 minutes. Returns the refusal of a later call's retry by a
/// node that starts during that call.
async fn check_retry_after_deletion_with_fast_clock() -> Option<UnknownReason> {
    let gateway = TestGateway::start().await;
    let fast_node = create_other_node(&gateway);
    fast_node.get_client().observe_commit_time(gateway.cluster.read_clock().wall_ms + 600_000);
    fast_node.delete_database("game", Some(1)).await.unwrap();
    fast_node.create_databases(vec![DatabaseDefinition::new("game", "home")]).await.unwrap();
    let start_us = gateway.cluster.read_clock().monotonic_us;
    let node = create_other_node(&gateway);
    tokio::select! {
        () = node.run_replication() => {}
        () = wait_until("the node has a copy", async || node.is_ready()) => {}
    }
    let record = node.get_cached_database("game").unwrap();
    let database = node.authorize_database(&Grant::ClusterAdmin, &record).unwrap();
    let commit = Operation::new_commit("reward/1".parse().unwrap(), Bundle::default());
    let now_us = gateway.cluster.read_clock().monotonic_us;
    let elapsed_ms = 1 + ((now_us - start_us) / 1000) as u32;
    node.require_start_after_deletion(&database, &commit, now_us, elapsed_ms).err().map(|error| error.reason)
}

#[tokio::test]
async fn deletion_time_in_the_future_causes_no_final_refusal() {
    assert_eq!(check_retry_after_deletion_with_fast_clock().await, Some(UnknownReason::Unavailable));
}

/// A known issue: see `journal/bugs/open/fast-deletion-time-refuses-later-calls.md`.
#[tokio::test]
#[should_panic(expected = "a later call was refused")]
async fn deletion_time_in_the_future_causes_no_refusal() {
    assert_eq!(check_retry_after_deletion_with_fast_clock().await, None, "a later call was refused");
}

#[tokio::test]
async fn batch_is_fenced_although_the_node_has_yet_to_learn_of_the_successor() {
    for (is_retry, expected_status_code) in [(false, 503), (true, 409)] {
        let gateway = start_with_lease().await;
        gateway.cluster.set_clock_frozen(true);
        gateway.catalog.delete_database("game", None).await.unwrap();
        gateway.replication.abort();
        create_other_node(&gateway)
            .create_databases(vec![DatabaseDefinition::new("game", "home")])
            .await
            .unwrap();
        let (start_us, mut elapsed_ms) = (gateway.cluster.read_clock().monotonic_us, 0);
        if is_retry {
            gateway.cluster.set_clock_frozen(false);
            tokio::time::sleep(Duration::from_secs(1)).await;
            gateway.cluster.set_clock_frozen(true);
            let transit_ms = 400;
            elapsed_ms = ((gateway.cluster.read_clock().monotonic_us - start_us) / 1000) as u32 - transit_ms;
        }
        assert_eq!(send_batched_commit(&gateway, elapsed_ms).await, expected_status_code);
    }
}

/// Blocks the only thread of the runtime, and so the whole gateway. The clock then stays at the end of the stall.
fn stall_gateway(gateway: &TestGateway, duration_ms: u64) {
    std::thread::sleep(Duration::from_millis(duration_ms));
    gateway.cluster.set_clock_frozen(true);
}

#[tokio::test]
async fn retry_that_may_have_waited_during_a_stall_is_refused_retryably() {
    let gateway = start_with_lease().await;
    let start_us = gateway.cluster.read_clock().monotonic_us;
    gateway.recreate_database().await;
    let elapsed_ms = (gateway.cluster.read_clock().monotonic_us - start_us) / 1000;
    // The stall exceeds the margin, however long the deletion took.
    stall_gateway(&gateway, elapsed_ms + 1000);
    assert_eq!(send_batched_commit(&gateway, elapsed_ms as u32).await, 503);
}

#[tokio::test]
async fn node_that_learns_of_a_deletion_after_a_stall_accepts_a_later_call() {
    let gateway = start_with_lease().await;
    gateway.replication.abort();
    recreate_through_other_node(&gateway).await;
    stall_gateway(&gateway, 1500);
    let start_us = gateway.cluster.read_clock().monotonic_us;
    assert_eq!(send_batched_commit(&gateway, 0).await, 503);
    gateway.cluster.set_clock_frozen(false);
    let status_code = wait_until("the answer is final", async || {
        let elapsed_ms = (gateway.cluster.read_clock().monotonic_us - start_us) / 1000;
        Some(send_batched_commit(&gateway, elapsed_ms as u32).await).filter(|status_code| status_code != 503)
    });
    tokio::select! {
        () = gateway.catalog.run_replication() => unreachable!("run_replication never returns"),
        status_code = status_code => assert_eq!(status_code, 200),
    }
}
