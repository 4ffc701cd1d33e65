//! Tokens on a node whose copy of the catalog lags.

use std::sync::Arc;

use kuroshio_control::{Catalog, MemoryControlStorage};
use kuroshio_proto::UnknownReason;

use crate::harness::{TestGateway, wait_until};

#[tokio::test]
async fn new_token_is_not_accepted_with_the_record_of_a_deleted_database() {
    let gateway = TestGateway::start().await;
    let storage = Arc::new(MemoryControlStorage::default());
    let catalog = Catalog::new(gateway.spec.clone(), gateway.cluster.clone(), storage);
    let find_revision = || catalog.get_cached_database("game").map(|record| record.get_confirmed_revision());
    // The copy advances only while this future is polled.
    let mut replication = Box::pin(catalog.run_replication());
    tokio::select! {
        _ = &mut replication => unreachable!("replication never ends"),
        () = wait_until("the copy has the database", async || find_revision().is_some()) => {}
    }
    let deleted_revision = find_revision();

    gateway.recreate_database().await;
    let token = gateway.create_token("game", "read").await;
    let refusal = catalog.resolve_token(&token).await.unwrap_err();
    assert_eq!(refusal.reason, UnknownReason::Unavailable);
    assert!(catalog.authenticate_token(&token).is_err());

    tokio::select! {
        _ = &mut replication => unreachable!("replication never ends"),
        grant = catalog.resolve_token(&token) => assert!(grant.is_ok(), "{grant:?}"),
    }
    assert!(find_revision() > deleted_revision);
}
