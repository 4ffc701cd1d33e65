//! Requests for a name whose deletions, creations and moves the catalog or its shard has lost.

use kuroshio_catalog::{DatabaseDefinition, Grant, Incarnation, SettingsUpdate, get_control_shard};
use kuroshio_proto::*;
use kuroshio_sim::RollbackScope;

use super::disaster::*;
use crate::scenario::*;

const CATALOG_LOSS: Loss = Loss { has_catalog: true, has_source: false, has_target: false };
const TARGET_LOSS: Loss = Loss { has_catalog: false, has_source: false, has_target: true };
/// The comparison takes a second for each 1,000 of them, and reaches [`NAME`] afterwards.
const EARLIER_NAME_COUNT: usize = 20_000;
const INITIAL_SEQUENCE: u64 = 1 << 50;

impl Gateway {
    async fn create_database(&self, home: NodeId) {
        self.catalog.create_databases(vec![build_definition(home)]).await.unwrap();
    }

    async fn delete_database(&self) {
        self.catalog.delete_database(NAME, None).await.unwrap();
    }

    /// Binds a creation to the incarnation that the description of the absent database names, as the SDKs do.
    async fn create_absent_database(
        &self,
        definition: DatabaseDefinition,
    ) -> Result<Vec<bool>, RequestError> {
        // The first description may only show the gateway a later incarnation.
        self.catalog.describe_database(NAME).await.unwrap_err();
        let Err(RequestError::Unknown(cause)) = self.catalog.describe_database(NAME).await else {
            panic!("the description has not failed, expected an absent database");
        };
        assert_eq!(cause.reason, UnknownReason::DatabaseNotFound);
        let definition =
            DatabaseDefinition { revision: Some(0), incarnation: cause.incarnation, ..definition };
        self.catalog.create_databases(vec![definition]).await
    }

    async fn fetch_sequence(&self) -> u64 {
        self.catalog.describe_database(NAME).await.unwrap().sequence.unwrap()
    }
}

fn lose_all_operations(disaster: &mut Disaster, operations: impl AsyncFnOnce(&Gateway) + 'static) {
    disaster.simulation.run_for(2 * SECOND);
    disaster.lose_operations(async move |gateway| {
        operations(&gateway).await;
        gateway.handle.sleep_for(3 * SECOND).await;
    });
    disaster.resume_from_images();
}

/// Returns a cluster whose catalog has the tombstone of [`NAME`], and whose source has its next database with the commit 0.
fn lose_recreation() -> Disaster {
    let mut disaster = start_disaster(CATALOG_LOSS, RollbackScope::DataDisk, None);
    disaster.call_gateway(CATALOG[0], async |gateway| {
        let build_earlier =
            |index| DatabaseDefinition { name: format!("a{index}"), ..build_definition(SOURCE) };
        gateway.catalog.create_databases((0..EARLIER_NAME_COUNT).map(build_earlier).collect()).await.unwrap();
        gateway.create_database(SOURCE).await;
        gateway.delete_database().await;
    });
    lose_all_operations(&mut disaster, async |gateway| {
        gateway.create_database(SOURCE).await;
        gateway.try_commit().await.unwrap();
    });
    let record = disaster.connect_gateway(CATALOG[0]).catalog.get_cached_record(NAME).unwrap();
    assert!(!record.state.is_visible(), "the comparison has already reached the name");
    disaster
}

#[test]
fn lost_recreation_is_found_before_the_comparison() {
    assert_eq!(lose_recreation().read_commits().unwrap().0, [0].into());
}

#[test]
fn lost_recreation_is_found_by_a_node_whose_copy_lacks_the_loss() {
    let mut disaster = start_disaster(CATALOG_LOSS, RollbackScope::DataDisk, None);
    disaster.call_gateway(CATALOG[0], async |gateway| {
        gateway.create_database(SOURCE).await;
        gateway.delete_database().await;
    });
    disaster.simulation.run_for(2 * SECOND);
    disaster.lose_operations(async |gateway| {
        gateway.create_database(SOURCE).await;
        gateway.handle.sleep_for(3 * SECOND).await;
    });
    disaster.start_from_images();
    let lookups = CATALOG.map(|node| {
        let catalog = disaster.connect_gateway(node).catalog;
        let handle = disaster.simulation.get_handle();
        disaster.simulation.spawn_task(Some(node), async move {
            loop {
                if let Ok(record) = catalog.fetch_database(NAME).await {
                    return record.is_some();
                }
                handle.sleep_for(MILLISECOND).await;
            }
        })
    });
    disaster.run_operator(8 * SECOND);
    assert_eq!(lookups.map(|lookup| disaster.simulation.wait_for_task(lookup)), [true; 3]);
}

#[test]
fn deletion_of_a_lost_recreation_deletes_it() {
    let mut disaster = lose_recreation();
    disaster.call_gateway(CATALOG[0], async |gateway| {
        let revision = REVISIONS_PER_INCARNATION + 1;
        gateway.catalog.delete_database_as(&Grant::ClusterAdmin, NAME, revision).await.unwrap();
    });
    disaster.run_operator(RECONCILIATION_TIME);
    assert_eq!(disaster.read_copies(), []);
}

#[test]
fn creation_in_another_region_does_not_move_a_lost_recreation() {
    lose_recreation().call_gateway(CATALOG[0], async |gateway| {
        let result = gateway.catalog.create_databases(vec![build_definition(TARGET)]).await;
        assert!(
            matches!(&result, Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Conflict),
            "{result:?}"
        );
        assert_eq!(gateway.catalog.resolve_database(NAME).await.unwrap().home_region, SOURCE.get_region());
    });
}

#[test]
fn node_counts_uncompared_databases_until_the_records_are_corrected() {
    let mut disaster = lose_recreation();
    let catalog = disaster.connect_gateway(SOURCE).catalog;
    disaster.simulation.wait_until("the comparison ends", |_| catalog.count_uncompared_databases(&[]) == 0);
    assert!(catalog.get_cached_database(NAME).is_some());
}

#[test]
fn node_counts_uncompared_databases_until_its_shard_has_a_lost_recreation() {
    let mut disaster = start_disaster(TARGET_LOSS, RollbackScope::DataDisk, None);
    disaster.call_gateway(CATALOG[0], async |gateway| {
        let build_earlier =
            |index| DatabaseDefinition { name: format!("a{index}"), ..build_definition(TARGET) };
        gateway.catalog.create_databases((0..EARLIER_NAME_COUNT).map(build_earlier).collect()).await.unwrap();
        gateway.create_database(TARGET).await;
    });
    lose_all_operations(&mut disaster, async |gateway| {
        gateway.delete_database().await;
        gateway.create_database(TARGET).await;
    });
    let (catalog, shard) = (disaster.connect_gateway(TARGET).catalog, get_control_shard(TARGET.get_region()));
    let leader_terms = [(shard, disaster.simulation.get_status(shard, TARGET).unwrap().term)];
    disaster
        .simulation
        .wait_until("the comparison ends", |_| catalog.count_uncompared_databases(&leader_terms) == 0);
    assert_eq!(disaster.call_gateway(CATALOG[0], async |gateway| gateway.try_commit().await), Some(0));
}

#[test]
fn creation_after_a_lost_move_and_deletion_has_the_requested_placement() {
    for is_deletion_lost in [true, false] {
        let mut disaster = start_disaster(CATALOG_LOSS, RollbackScope::DataDisk, None);
        disaster.call_gateway(CATALOG[0], async move |gateway| {
            gateway.create_database(SOURCE).await;
            if !is_deletion_lost {
                gateway.delete_database().await;
            }
        });
        lose_all_operations(&mut disaster, async move |gateway| {
            match is_deletion_lost {
                true => gateway.move_database(TARGET).await,
                false => gateway.create_database(TARGET).await,
            }
            gateway.delete_database().await;
        });
        disaster.run_operator(RECONCILIATION_TIME);
        disaster.call_gateway(CATALOG[0], async |gateway| gateway.create_database(SOURCE).await);
        disaster.simulation.kill_node(TARGET);
        assert_eq!(disaster.call_gateway(CATALOG[0], async |gateway| gateway.try_commit().await), Some(0));
    }
}

#[test]
fn creation_succeeds_after_several_lost_deletions() {
    for home in [SOURCE, TARGET] {
        let mut disaster = start_disaster(CATALOG_LOSS, RollbackScope::DataDisk, None);
        disaster.create_filled_database();
        lose_all_operations(&mut disaster, async |gateway| {
            gateway.delete_database().await;
            gateway.create_database(SOURCE).await;
            gateway.delete_database().await;
        });
        disaster.call_gateway(CATALOG[0], async move |gateway| {
            assert_eq!(gateway.create_absent_database(build_definition(home)).await, Ok(vec![true]));
        });
        disaster.require_usable_name();
    }
}

/// Returns a cluster whose target has lost the second database of [`NAME`], with the last sequence number of that.
fn lose_database_on_target() -> (Disaster, u64) {
    let mut disaster = start_disaster(TARGET_LOSS, RollbackScope::DataDisk, None);
    disaster.call_gateway(CATALOG[0], async |gateway| {
        let settings =
            SettingsUpdate { initial_sequence: Some(INITIAL_SEQUENCE), ..SettingsUpdate::default() };
        let definition = DatabaseDefinition { settings, ..build_definition(SOURCE) };
        gateway.catalog.create_databases(vec![definition]).await.unwrap();
        gateway.delete_database().await;
        gateway.create_database(SOURCE).await;
    });
    let sequence = disaster.call_gateway(CATALOG[0], async |gateway| gateway.fetch_sequence().await);
    lose_all_operations(&mut disaster, async |gateway| gateway.move_database(TARGET).await);
    disaster.run_operator(RECONCILIATION_TIME);
    assert!(disaster.is_reported_missing());
    // The move has taken one number.
    (disaster, sequence + 1)
}

#[test]
fn creation_of_a_database_that_its_shard_has_lost_succeeds_or_has_no_effect() {
    let (mut disaster, last_sequence) = lose_database_on_target();
    disaster.call_gateway(CATALOG[0], async move |gateway| {
        let result = gateway.create_absent_database(build_definition(SOURCE)).await;
        assert!(
            matches!(&result, Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Conflict),
            "{result:?}"
        );
        let settings = SettingsUpdate { max_size_bytes: Some(1 << 20), ..SettingsUpdate::default() };
        gateway
            .create_absent_database(DatabaseDefinition { settings, ..build_definition(TARGET) })
            .await
            .unwrap();
        assert_eq!(gateway.catalog.describe_database(NAME).await.unwrap().settings.max_size_bytes, 1 << 20);
        assert!(gateway.fetch_sequence().await >= last_sequence);
    });
}

#[test]
fn successor_of_a_database_that_its_shard_has_lost_starts_above_its_numbers() {
    let (mut disaster, last_sequence) = lose_database_on_target();
    disaster.call_gateway(CATALOG[0], async move |gateway| {
        gateway.delete_database().await;
        gateway.create_database(TARGET).await;
        assert!(gateway.fetch_sequence().await >= last_sequence);
    });
}

/// Requires that `create` gets a `Conflict` for a database that its shard has lost, and leaves it missing.
fn check_refused_repair(create: impl AsyncFnOnce(&Gateway) -> Result<Vec<bool>, RequestError> + 'static) {
    lose_database_on_target().0.call_gateway(CATALOG[0], async move |gateway| {
        let result = create(&gateway).await;
        assert!(
            matches!(&result, Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Conflict),
            "{result:?}"
        );
        assert_eq!(gateway.try_commit().await, None);
    });
}

#[test]
fn load_does_not_create_a_database_that_its_shard_has_lost() {
    check_refused_repair(async |gateway| {
        let settings = SettingsUpdate { load_id: Some(7), ..SettingsUpdate::default() };
        gateway.create_absent_database(DatabaseDefinition { settings, ..build_definition(TARGET) }).await
    });
}

#[test]
fn creation_of_another_incarnation_does_not_create_a_database_that_its_shard_has_lost() {
    check_refused_repair(async |gateway| {
        let definition =
            DatabaseDefinition { revision: Some(0), incarnation: Some(77), ..build_definition(TARGET) };
        gateway.catalog.create_databases(vec![definition]).await
    });
}

#[test]
fn identity_of_a_database_that_its_shard_has_lost_has_its_initial_sequence() {
    lose_database_on_target().0.call_gateway(CATALOG[0], async |gateway| {
        gateway.delete_database().await;
        let identity = gateway.catalog.identify_database(NAME, Incarnation(1)).await.unwrap().1.unwrap();
        assert_eq!(identity.initial_sequence, INITIAL_SEQUENCE);
    });
}

/// Resumes the catalog from before the first creation of [`NAME`] at the target. Returns whether the target's gateway
/// acknowledges a commit after another gateway has reported the database as absent.
fn is_absent_database_served(isolated_node: Option<NodeId>) -> bool {
    let mut disaster = start_disaster(CATALOG_LOSS, RollbackScope::DataDisk, isolated_node);
    lose_all_operations(&mut disaster, async |gateway| {
        gateway.create_database(TARGET).await;
        gateway.try_commit().await.unwrap();
    });
    let is_absent = matches!(
        disaster.read_commits(),
        Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::DatabaseNotFound
    );
    let is_served = disaster.call_gateway(TARGET, async |gateway| gateway.try_commit().await).is_some();
    disaster.simulation.heal_network();
    disaster.run_operator(RECONCILIATION_TIME);
    let [route] = disaster.list_unlisted_databases()[..] else { panic!("expected one unlisted database") };
    disaster
        .call_gateway(CATALOG[0], async move |gateway| gateway.catalog.adopt_database(NAME, route).await)
        .unwrap();
    let expected_commits = disaster.list_commits().into_keys().collect();
    assert_eq!(disaster.read_commits().unwrap().0, expected_commits);
    is_absent && is_served
}

#[test]
fn connected_node_stops_serving_a_lost_first_creation_without_a_confirmation() {
    assert!(!is_absent_database_served(None));
}

/// An open bug: see `journal/bugs/open/cut-off-node-serves-lost-creation.md`.
#[test]
#[should_panic(expected = "one gateway serves a database that another reports as absent")]
fn cut_off_node_serves_no_database_that_others_report_as_absent() {
    assert!(
        !is_absent_database_served(Some(TARGET)),
        "one gateway serves a database that another reports as absent"
    );
}

#[test]
fn unused_name_is_created_after_a_loss_of_the_catalog_beside_a_dead_node() {
    let mut disaster = start_disaster(CATALOG_LOSS, RollbackScope::DataDisk, Some(TARGET));
    lose_all_operations(&mut disaster, async |gateway| gateway.create_database(TARGET).await);
    disaster.run_operator(RECONCILIATION_TIME);
    let result = disaster.call_gateway(CATALOG[0], async |gateway| {
        gateway.create_absent_database(build_definition(SOURCE)).await
    });
    assert_eq!(result, Ok(vec![true]));
}
