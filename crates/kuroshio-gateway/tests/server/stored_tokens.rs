//! Tokens that an old disk, an earlier release or an interrupted deletion has stored.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use kuroshio_catalog::*;
use kuroshio_proto::{
    Bundle, DatabaseId, FencedRoute, Key, KeyPart, KeyRange, Mutation, Operation, Route, ShardId,
    UnknownReason,
};

use crate::finalization::start_at_first_version;
use crate::harness::*;
use crate::local_cluster::NODE;

/// Returns the catalog of a new process whose disk is `storage`.
pub fn open_catalog(gateway: &TestGateway, storage: Arc<MemoryControlStorage>) -> Arc<Catalog> {
    Catalog::new(NODE, gateway.spec.clone(), gateway.cluster.clone(), storage)
}

pub async fn run_with_replication<T>(catalog: &Catalog, task: impl Future<Output = T>) -> T {
    tokio::select! {
        () = Box::pin(catalog.run_replication()) => unreachable!("replication never ends"),
        output = task => output,
    }
}

async fn fetch_record(gateway: &TestGateway, token: &str) -> Arc<TokenRecord> {
    gateway.catalog.describe_token(get_token_id(token)).await.unwrap().unwrap()
}

/// The catalog of an earlier release has no table of fences.
async fn delete_fence_table(gateway: &TestGateway) {
    let range = KeyRange::from_prefix(&Key::from_parts(&[KeyPart::Bytes(b"u".into())]));
    let bundle = Bundle { checks: Vec::new(), mutations: vec![Mutation::DeleteRange { range }] };
    let (client, route) =
        (gateway.catalog.get_client(), Route { shard: ShardId::CATALOG, database: DatabaseId::CATALOG });
    client.get_cluster().call_operation(route, &client.build_commit(bundle), WAIT_TIMEOUT).await.unwrap();
}

/// Issues a token for `name` in the form that precedes incarnations.
async fn create_unbound_token(gateway: &TestGateway, name: &str) -> String {
    let token = gateway.create_token(name, "read").await;
    let mut record = fetch_record(gateway, &token).await;
    Arc::make_mut(&mut record).definition.scopes = vec![DatabaseScope::Name(name.into())];
    let (topology, records) = (gateway.catalog.fetch_topology().await.unwrap(), [Record::Token(record)]);
    commit_fenced_records(gateway.catalog.get_client(), &topology, Author::Operator, &records)
        .await
        .unwrap()
        .unwrap();
    token
}

#[tokio::test]
async fn copy_on_an_old_disk_does_not_revive_a_revoked_token() {
    let gateway = TestGateway::start().await;
    let (revoked_token, valid_token) =
        (gateway.create_token("game", "read").await, gateway.create_token("game", "read").await);
    let storage = Arc::<MemoryControlStorage>::default();
    let is_stored = async || open_catalog(&gateway, storage.clone()).is_ready();
    run_with_replication(
        &open_catalog(&gateway, storage.clone()),
        wait_until("the copy is stored", is_stored),
    )
    .await;
    assert_eq!(gateway.revoke_token(&revoked_token).await, 200);

    let catalog = open_catalog(&gateway, storage);
    for (token, expected) in [(revoked_token, Err(UnknownReason::Unauthenticated)), (valid_token, Ok(()))] {
        let authentication = Some(catalog.build_authentication(&Credential::from_token(&token)));
        assert!(expected.is_ok() || !catalog.has_token_lease(authentication));
        assert_eq!(
            catalog.acquire_token_lease(authentication, None).await.map_err(|error| error.reason),
            expected
        );
        assert_eq!(catalog.resolve_token(&token).await.map(drop).map_err(|error| error.reason), expected);
    }
}

#[tokio::test]
async fn first_start_after_an_upgrade_makes_shards_refuse_earlier_copies() {
    let gateway = TestGateway::start().await;
    let credential = Credential::from_token(&gateway.create_token("game", "read").await);
    let route = gateway.catalog.resolve_database("game").await.unwrap().route;
    let cluster = gateway.catalog.get_client().get_cluster();
    let is_served = async |authentication| {
        let route = FencedRoute { authentication: Some(authentication), ..route.into() };
        cluster.call_operation(route, &Operation::Describe, WAIT_TIMEOUT).await.is_ok()
    };
    let earlier_authentication = gateway.catalog.build_authentication(&credential);
    delete_fence_table(&gateway).await;
    assert!(is_served(earlier_authentication).await);

    let catalog = open_catalog(&gateway, Arc::default());
    run_with_replication(&catalog, async {
        wait_until("the earlier copy is refused", async || !is_served(earlier_authentication).await).await;
        wait_until("the current copy is served", async || {
            is_served(catalog.build_authentication(&credential)).await
        })
        .await;
    })
    .await;
}

#[tokio::test]
async fn start_without_the_migration_leaves_the_record_of_an_admin_token_unchanged() {
    let gateway = start_at_first_version().await;
    gateway.recreate_database().await;
    let admin_token = gateway.create_token("game", "admin").await;
    let expected_record = fetch_record(&gateway, &admin_token).await;
    delete_fence_table(&gateway).await;
    let authentication = Some(gateway.catalog.build_authentication(&Credential::from_token(&admin_token)));
    let route = gateway.catalog.resolve_database("game").await.unwrap().route;
    let route = FencedRoute { authentication, ..route.into() };
    let cluster = gateway.catalog.get_client().get_cluster();
    // The floor of the fences follows the migration.
    let has_floor = async || cluster.call_operation(route, &Operation::Describe, WAIT_TIMEOUT).await.is_err();
    assert!(!has_floor().await);
    run_with_replication(&open_catalog(&gateway, Arc::default()), wait_until("the floor is set", has_floor))
        .await;
    assert_eq!(fetch_record(&gateway, &admin_token).await, expected_record);
}

#[tokio::test]
async fn unbound_token_loses_a_name_that_may_have_been_reused() {
    let gateway = TestGateway::start().await;
    let set_quota = async |name: &str, max_size_bytes| {
        let mut definition = DatabaseDefinition::new(name, "home");
        definition.settings.max_size_bytes = Some(max_size_bytes);
        gateway.catalog.create_databases(vec![definition]).await.unwrap();
    };
    let (earlier_token, other_token) =
        (create_unbound_token(&gateway, "game").await, create_unbound_token(&gateway, "other").await);
    // `game` reaches revision 3, as after a deletion and a creation by the earlier release. `other` reaches 2.
    for max_size_bytes in [1000, 2000] {
        tokio::join!(set_quota("game", max_size_bytes), set_quota("other", max_size_bytes));
    }
    let later_token = create_unbound_token(&gateway, "game").await;

    let catalog = open_catalog(&gateway, Arc::default());
    run_with_replication(&catalog, async {
        for (token, name, expected) in [
            (earlier_token, "game", Err(UnknownReason::PermissionDenied)),
            (later_token, "game", Ok(())),
            (other_token, "other", Ok(())),
        ] {
            let grant = catalog.resolve_token(&token).await.unwrap();
            let result = catalog.authorize_database(&grant, &catalog.resolve_database(name).await.unwrap());
            assert_eq!(result.map(drop).map_err(|error| error.reason), expected, "{grant:?}");
        }
    })
    .await;
}

#[tokio::test]
async fn interrupted_deletion_permits_a_recreation_only_if_it_has_deleted_the_database() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "admin").await;
    let grant = gateway.catalog.resolve_token(&token).await.unwrap();
    for max_poll_count in 1.. {
        let (mut deletion, mut poll_count) =
            (Box::pin(gateway.catalog.delete_database_as(&grant, "game", 1)), 0);
        poll_fn(move |context| {
            poll_count += 1;
            let progress = deletion.as_mut().poll(context).map(Result::unwrap);
            if poll_count == max_poll_count { Poll::Ready(()) } else { progress }
        })
        .await;
        // This commit follows the last one of the deletion.
        gateway.catalog.confirm_fences().await.unwrap();
        let is_deleted = gateway.catalog.fetch_database("game").await.unwrap().is_none();
        let scope = &fetch_record(&gateway, &token).await.definition.scopes[0];
        assert_eq!(matches!(scope, DatabaseScope::BoundName { may_recreate: true, .. }), is_deleted);
        if is_deleted {
            break;
        }
    }
}

#[tokio::test]
async fn confirmation_retires_the_admin_tokens_of_an_earlier_release() {
    let gateway = TestGateway::start().await;
    delete_fence_table(&gateway).await;
    // Returns a node that accepts `ADMIN_TOKEN` and `token`. An earlier release has written its files if `is_legacy`.
    let open_node = |token: &str, is_legacy: bool| {
        let standby_admin_token_hash = Some(TokenHash::from_token(token));
        let mut spec = serde_json::json!(ClusterSpec { standby_admin_token_hash, ..(*gateway.spec).clone() });
        spec.as_object_mut().unwrap().retain(|name, _| !is_legacy || name != "retired_admin_token_hashes");
        let (spec, storage) = (serde_json::from_value(spec).unwrap(), MemoryControlStorage::default());
        Catalog::new(NODE, Arc::new(spec), gateway.cluster.clone(), Arc::new(storage))
    };
    // A confirmation of the fences alone, as in a revocation, records no list.
    gateway.catalog.confirm_fences().await.unwrap();
    let (old_node, new_node) = (open_node("retired", true), open_node("next", false));
    let synchronize_copy =
        async |node: &Catalog| run_with_replication(node, node.fetch_topology()).await.unwrap();
    synchronize_copy(&old_node).await;
    let authentication = Some(old_node.build_authentication(&Credential::from_token("retired")));
    assert!(old_node.authenticate_token("retired").is_ok());

    // Neither does the confirmation of a token, nor a node whose admin tokens another one lacks.
    assert_eq!(gateway.post_json("/v1/tokens/confirm", serde_json::json!({})).await.0, 200);
    assert_eq!(gateway.catalog.record_admin_tokens(async || vec!["other".into()]).await.unwrap(), ["other"]);
    synchronize_copy(&old_node).await;
    assert!(old_node.authenticate_token("retired").is_ok());

    // A later list replaces an earlier one.
    let record_list = async |node: &Catalog| node.record_admin_tokens(async || Vec::new()).await.unwrap();
    let stale_node = open_node("retired", true);
    assert!(run_with_replication(&stale_node, record_list(&stale_node)).await.is_empty());
    assert!(record_list(&gateway.catalog).await.is_empty());
    let refusal = old_node.acquire_token_lease(authentication, None).await.unwrap_err();
    assert_eq!(refusal.reason, UnknownReason::Unavailable);
    let old_node = open_node("retired", true);
    tokio::join!(synchronize_copy(&old_node), synchronize_copy(&new_node));
    assert_eq!(old_node.authenticate_token("retired").unwrap_err().reason, UnknownReason::Unauthenticated);
    assert!(old_node.authenticate_token(ADMIN_TOKEN).is_ok() && new_node.authenticate_token("next").is_ok());
}

#[tokio::test]
async fn old_disk_of_an_earlier_release_accepts_no_token_before_the_floor() {
    let gateway = TestGateway::start().await;
    let (revoked_token, valid_token) =
        (gateway.create_token("game", "read").await, gateway.create_token("game", "read").await);
    let storage = Arc::<MemoryControlStorage>::default();
    let is_stored = async || open_catalog(&gateway, storage.clone()).authenticate_token(&valid_token).is_ok();
    run_with_replication(
        &open_catalog(&gateway, storage.clone()),
        wait_until("the copy is stored", is_stored),
    )
    .await;
    // An earlier release revoked a token without a fence.
    let records = [Record::RetiredToken(get_token_id(&revoked_token).into())];
    let topology = gateway.catalog.fetch_topology().await.unwrap();
    commit_fenced_records(gateway.catalog.get_client(), &topology, Author::Operator, &records)
        .await
        .unwrap()
        .unwrap();
    delete_fence_table(&gateway).await;

    let spec = ClusterSpec { retired_admin_token_hashes: None, ..(*gateway.spec).clone() };
    let catalog = Catalog::new(NODE, Arc::new(spec), gateway.cluster.clone(), storage);
    let authentication = Some(catalog.build_authentication(&Credential::from_token(&revoked_token)));
    catalog.acquire_token_lease(authentication, None).await.unwrap();
    assert_eq!(catalog.authenticate_token(&revoked_token).unwrap_err().reason, UnknownReason::Unavailable);
    let is_accepted = async || catalog.authenticate_token(&valid_token).is_ok();
    run_with_replication(&catalog, wait_until("the valid token is accepted", is_accepted)).await;
    assert_eq!(
        catalog.authenticate_token(&revoked_token).unwrap_err().reason,
        UnknownReason::Unauthenticated
    );
}

#[tokio::test]
async fn specification_of_an_earlier_release_needs_no_catalog_after_a_restart_without_a_floor() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "read").await;
    let spec = Arc::new(ClusterSpec { retired_admin_token_hashes: None, ..(*gateway.spec).clone() });
    let storage = Arc::<MemoryControlStorage>::default();
    let open_node = || Catalog::new(NODE, spec.clone(), gateway.cluster.clone(), storage.clone());
    // A node that runs no replication has only its stored copy.
    let is_accepted = async || open_node().authenticate_token(&token).is_ok();
    run_with_replication(&open_node(), wait_until("a restarted node accepts the token", is_accepted)).await;
}

#[tokio::test]
async fn fence_invalidates_a_secret_whose_revocation_the_catalog_has_lost() {
    let gateway = TestGateway::start().await;
    let (token, other_token) =
        (gateway.create_token("game", "read").await, gateway.create_token("game", "read").await);
    let records = [Record::Token(fetch_record(&gateway, &token).await)];
    assert_eq!(gateway.revoke_token(&token).await, 200);
    let topology = gateway.catalog.fetch_topology().await.unwrap();
    commit_fenced_records(gateway.catalog.get_client(), &topology, Author::Operator, &records)
        .await
        .unwrap()
        .unwrap();
    let is_discarded = async || Record::Token(fetch_record(&gateway, &token).await) != records[0];
    wait_until("the catalog has another secret", is_discarded).await;

    // A node without the fence stands for a shard whose floor has passed it.
    let catalog = open_catalog(&gateway, Arc::default());
    run_with_replication(&catalog, catalog.fetch_topology()).await.unwrap();
    assert!(catalog.authenticate_token(&token).is_err() && catalog.authenticate_token(&other_token).is_ok());
}
