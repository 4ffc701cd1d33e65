//! The binding of the SDK's calls, and the retries that it sends after their database was deleted and created again.

use futures::TryStreamExt;
use futures::future::join_all;
use kuroshio_catalog::Grant;
use kuroshio_client::{BundleBuilder, Client, ClientConfig, CommitOutcome, Database, TransactionError, key};
use kuroshio_proto::{Consistency, KeyRange, Operation, ReadRequest, RequestError, UnknownReason};

use crate::harness::*;
use crate::successors::recreate_through_other_node;

pub fn has_lease(TestGateway { catalog, .. }: &TestGateway) -> bool {
    let record = catalog.get_cached_database("game").unwrap();
    catalog.has_read_lease(&catalog.authorize_database(&Grant::ClusterAdmin, &record).unwrap())
}

async fn start_with_lease() -> (TestGateway, Client) {
    let gateway = TestGateway::start().await;
    wait_until("the node has a lease", async || has_lease(&gateway)).await;
    let config = ClientConfig::new([format!("http://{}", gateway.address)], ADMIN_TOKEN);
    let client = Client::connect(ClientConfig { attempt_timeout: WAIT_TIMEOUT, ..config }).await.unwrap();
    (gateway, client)
}

async fn commit_increment(database: &Database, index: u32) -> CommitOutcome {
    let bundle = BundleBuilder::new().add_to_counter(key!["gold"], 1);
    database.commit_with_id(format!("reward/{index}").parse().unwrap(), bundle).await
}

#[tokio::test]
async fn retry_of_the_sdk_does_not_execute_in_the_successor() {
    let (gateway, client) = start_with_lease().await;
    let database = client.get_database("game");
    gateway.cluster.state.lock().commit_failures = vec![UnknownReason::Unavailable];
    gateway.cluster.set_paused(true);
    let recreate_database = async {
        wait_until("the first attempt has committed", async || gateway.cluster.count_held_results() > 0)
            .await;
        let deliver_results = gateway.cluster.detach_held_results();
        gateway.recreate_database().await;
        deliver_results();
    };
    let (outcome, ()) = tokio::join!(commit_increment(&database, 1), recreate_database);
    for outcome in [outcome, commit_increment(&database, 1).await] {
        assert!(
            matches!(&outcome, CommitOutcome::Unknown { cause, .. } if cause.reason == UnknownReason::Conflict),
            "outcome is {outcome:?}"
        );
    }
    assert_eq!(database.get_entry(key!["gold"]).await, Ok(None));

    gateway.cluster.state.lock().commit_failures = vec![UnknownReason::Unavailable];
    assert!(matches!(commit_increment(&database, 2).await, CommitOutcome::Committed(_)));
}

#[tokio::test]
async fn concurrent_calls_share_a_binding_that_involves_no_shard() {
    let (gateway, client) = start_with_lease().await;
    let database = client.get_database("game");
    gateway.cluster.state.lock().requests.clear();
    let outcomes = join_all((0..20).map(|index| commit_increment(&database, index))).await;
    assert!(outcomes.iter().all(|outcome| matches!(outcome, CommitOutcome::Committed(_))), "{outcomes:?}");
    assert_eq!(client.get_metrics().call_count, 21);
    assert_eq!(gateway.cluster.count_operations(|operation| *operation == Operation::Describe), 0);
}

#[tokio::test]
async fn node_that_missed_a_deletion_binds_calls_to_the_successor_without_the_catalog() {
    let (gateway, client) = start_with_lease().await;
    gateway.replication.abort();
    recreate_through_other_node(&gateway).await;
    gateway.cluster.state.lock().is_catalog_unavailable = true;
    wait_until("the lease has expired", async || !has_lease(&gateway)).await;
    let outcome = commit_increment(&client.get_database("game"), 1).await;
    assert!(matches!(outcome, CommitOutcome::Committed(_)), "outcome is {outcome:?}");
}

#[tokio::test]
async fn no_commit_lookup_or_read_of_a_bound_handle_reaches_the_successor() {
    let (gateway, client) = start_with_lease().await;
    let database = client.get_database("game");
    let bound = database.bind_incarnation(0);
    gateway.recreate_database().await;
    assert!(matches!(commit_increment(&database, 1).await, CommitOutcome::Committed(_)));

    let (read, range) =
        (ReadRequest { keys: vec![key!["gold"]], ..Default::default() }, KeyRange::from_prefix(&key![]));
    let (outcome, commit_read) = bound.commit_and_read(BundleBuilder::new(), read.clone()).await;
    let outcomes = [
        outcome,
        bound.commit(BundleBuilder::new()).await,
        commit_increment(&bound, 1).await,
        bound.erase_range(range.clone()).await,
        bound.cancel("reward/1".parse().unwrap()).await,
        bound.lookup("reward/1".parse().unwrap()).await,
    ];
    let mut results = vec![
        commit_read.map(drop),
        bound.read(read.clone()).await.map(drop),
        bound.read(ReadRequest { consistency: Consistency::Eventual, ..read }).await.map(drop),
        bound.get_entry(key!["gold"]).await.map(drop),
        bound.list_entries(range, false).try_next().await.map(drop),
    ];
    results.extend(outcomes.map(|outcome| match outcome {
        CommitOutcome::Unknown { cause, .. } => Err(RequestError::from(cause)),
        _ => Ok(()),
    }));
    for key in [key!["gold"], key!["uncached"]] {
        results.push(
            match bound.transact(async |transaction| transaction.get_value(key.clone()).await).await {
                Err(TransactionError::Read(error)) => Err(error),
                _ => Ok(()),
            },
        );
    }
    let reasons = Vec::from_iter(results.iter().map(crate::grpc::get_reason));
    assert_eq!(reasons, [Some(UnknownReason::Conflict); 13]);
}
