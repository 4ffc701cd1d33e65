//! The ids and incarnations that the catalog issues after it has lost commits.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kuroshio_catalog::{
    Binding, DatabaseDefinition, Grant, Incarnation, MembershipChange, NodeDefinition, RegionSpec,
};
use kuroshio_proto::*;
use kuroshio_sim::{RollbackScope, Simulation};

use super::disaster::*;
use crate::scenario::*;

/// Resumes from before a change that only the replaced disks have.
fn lose_catalog_commits(disaster: &mut Disaster) {
    disaster.lose_operations(async |gateway| {
        let definition = DatabaseDefinition { name: "other".into(), ..build_definition(SOURCE) };
        gateway.catalog.create_databases(vec![definition]).await.unwrap();
        gateway.handle.sleep_for(3 * SECOND).await;
    });
    disaster.resume_from_images();
    assert!(disaster.is_catalog_loss_accepted);
}

fn delete_database(disaster: &mut Disaster) {
    disaster
        .call_gateway(CATALOG[0], async |gateway| gateway.catalog.delete_database(NAME, None).await)
        .unwrap();
    disaster.simulation.run_for(2 * SECOND);
}

fn create_database(disaster: &mut Disaster) -> Incarnation {
    disaster.call_gateway(CATALOG[0], async |gateway| {
        gateway.catalog.create_databases(vec![build_definition(SOURCE)]).await.unwrap();
        gateway.catalog.resolve_database(NAME).await.unwrap().get_incarnation()
    })
}

#[test]
fn only_a_loss_after_the_migration_skips_incarnations() {
    let case = build_case(TOTAL_LOSS, RollbackScope::DataDisk, None);
    let mut disaster = Disaster::start_at_version(case, ProtocolVersion::FIRST);
    lose_catalog_commits(&mut disaster);
    disaster.simulation.begin_migration();
    disaster.simulation.wait_until("the migration has ended", |simulation| simulation.is_migrated());
    assert_eq!(create_database(&mut disaster), Incarnation(0));
    delete_database(&mut disaster);
    lose_catalog_commits(&mut disaster);
    assert!(create_database(&mut disaster) > Incarnation(INCARNATIONS_PER_CATALOG_LOSS));
}

#[test]
fn migration_continues_after_power_losses() {
    let case = build_case(TOTAL_LOSS, RollbackScope::DataDisk, None);
    let mut disaster = Disaster::start_at_version(case, ProtocolVersion::FIRST);
    lose_catalog_commits(&mut disaster);
    let simulation = &mut disaster.simulation;
    let has_catalog_leader = |simulation: &Simulation| simulation.find_leader(ShardId::CATALOG).is_some();
    // Each attempt lasts longer than the previous one, so the interruptions meet every step.
    let interruption_count = (0..100)
        .position(|index| {
            simulation.begin_migration();
            simulation.wait_until("the catalog has a leader", has_catalog_leader);
            let is_migrated =
                simulation.run_until(index * 50 * MILLISECOND, |simulation| simulation.is_migrated());
            if !is_migrated {
                simulation.list_nodes().into_iter().for_each(|node| simulation.cut_power(node));
            }
            is_migrated
        })
        .expect("the migration ends");
    assert!(interruption_count >= 4, "interruption_count is {interruption_count}, expected at least 4");
    assert_eq!(create_database(&mut disaster), Incarnation(0));
}

#[test]
fn gateway_that_has_missed_a_deletion_refuses_only_the_uuids_from_before_it() {
    let mut disaster = start_disaster(TOTAL_LOSS, RollbackScope::DataDisk, None);
    let generate_binding = |disaster: &mut Disaster| {
        let time_ms =
            disaster.call_gateway(CATALOG[0], async |gateway| gateway.catalog.fetch_time_ms().await);
        disaster.simulation.run_for(3 * SECOND);
        Binding::for_commit(&RequestId::from_time(time_ms.unwrap(), &[7; 10]), None)
    };
    create_database(&mut disaster);
    disaster.simulation.kill_node(CATALOG[2]);
    let earlier_binding = generate_binding(&mut disaster);
    delete_database(&mut disaster);
    let later_binding = generate_binding(&mut disaster);
    create_database(&mut disaster);
    // The time of the deletion moves with the database.
    disaster.call_gateway(CATALOG[0], async |gateway| gateway.move_database(TARGET).await);
    disaster.simulation.start_node(CATALOG[2]);
    disaster.simulation.run_for(10 * SECOND);
    let cases = [(later_binding, None), (earlier_binding, Some(UnknownReason::IncarnationRequired))];
    for (binding, expected) in cases.repeat(2) {
        let result = disaster.call_gateway(CATALOG[2], async move |Gateway { catalog, .. }| {
            let (grant, record) = (Grant::ClusterAdmin, catalog.resolve_database(NAME).await?);
            let database = catalog.authorize_database(&grant, &record)?;
            catalog.require_binding(&grant, NAME, &database, binding, SECOND).await
        });
        let reason = result.err().map(|error| match error {
            RequestError::Unknown(cause) => cause.reason,
            error => panic!("the error is {error}, expected a refusal"),
        });
        assert_eq!(reason, expected);
    }
}

#[test]
fn recreation_after_a_loss_names_the_incarnation_that_was_deleted() {
    let mut disaster = start_disaster(TOTAL_LOSS, RollbackScope::DataDisk, None);
    create_database(&mut disaster);
    lose_catalog_commits(&mut disaster);
    for expected in [Some(Incarnation(0)), None] {
        delete_database(&mut disaster);
        create_database(&mut disaster);
        let deletion = disaster.call_gateway(CATALOG[0], async |Gateway { catalog, .. }| {
            catalog.fetch_deletions(&[catalog.get_cached_record(NAME).unwrap()]).await[0]
        });
        assert_eq!((deletion.earlier_incarnation, deletion.recreation_time_ms.is_some()), (expected, true));
    }
}

#[test]
fn database_whose_creation_the_catalog_has_lost_is_reported_until_it_has_a_name() {
    let loss = Loss { has_catalog: true, has_source: false, has_target: false };
    let mut disaster = start_disaster(loss, RollbackScope::DataDisk, None);
    disaster.lose_operations(async |gateway| {
        let empty = DatabaseDefinition { name: "empty".into(), ..build_definition(SOURCE) };
        gateway.catalog.create_databases(vec![build_definition(SOURCE), empty]).await.unwrap();
        gateway.try_commit().await.unwrap();
        gateway.move_database(TARGET).await;
        gateway.handle.sleep_for(3 * SECOND).await;
    });
    disaster.resume_from_images();
    disaster.run_operator(RECONCILIATION_TIME);
    let [route] = disaster.list_unlisted_databases()[..] else { panic!("expected one reported database") };
    disaster.call_gateway(CATALOG[0], async move |Gateway { catalog, .. }| {
        let used = DatabaseDefinition { name: "used".into(), ..build_definition(SOURCE) };
        catalog.create_databases(vec![used]).await.unwrap();
        assert!(
            catalog
                .adopt_database(NAME, Route { database: DatabaseId::TOKEN_FENCES, ..route })
                .await
                .is_err()
        );
        for (name, is_accepted) in [("used", false), (NAME, true), (NAME, true), ("second", false)] {
            assert_eq!(catalog.adopt_database(name, route).await.is_ok(), is_accepted, "{name}");
        }
    });
    disaster.run_operator(3 * SECOND);
    assert_eq!(disaster.list_unlisted_databases(), []);
    assert_eq!(disaster.read_commits().unwrap().0, [0].into());
    disaster.call_gateway(CATALOG[0], async |gateway| gateway.move_database(SOURCE).await);
    disaster.require_usable_name();
}

/// Returns the ids that `register` gets under the name `lost`, and after the loss of that under the name `new`. The rollback
/// follows the first call by `delay`, in which a watermark may record it.
fn register_twice<T: 'static>(
    delay: Duration,
    register: impl AsyncFn(&Gateway, &str) -> T + Copy + 'static,
) -> [T; 2] {
    let mut disaster = start_disaster(TOTAL_LOSS, RollbackScope::DataDisk, None);
    let lost_id = Rc::new(Cell::new(None));
    let task_id = lost_id.clone();
    disaster.lose_operations(async move |gateway| {
        task_id.set(Some(register(&gateway, "lost").await));
        gateway.handle.sleep_for(delay).await;
    });
    disaster.resume_from_images();
    assert_eq!(disaster.is_catalog_loss_accepted, !delay.is_zero());
    [
        lost_id.take().unwrap(),
        disaster.call_gateway(CATALOG[0], async move |gateway| register(&gateway, "new").await),
    ]
}

async fn register_node(gateway: &Gateway, name: &str) -> NodeId {
    let change = MembershipChange::AddNode(NodeDefinition {
        name: name.into(),
        region: "region-0".into(),
        zone: "zone-1".into(),
        peer_address: format!("{name}:1"),
        client_url: format!("http://{name}"),
        disk: DiskId(name.len() as u64),
        core_count: 1,
        lost_node_ids: [].into(),
    });
    let id = gateway.catalog.change_membership(&change).await.unwrap().find_node(name).unwrap().spec.id;
    let topology = gateway.catalog.change_membership(&change).await.unwrap();
    assert_eq!(topology.find_node(name).unwrap().spec.id, id, "a repetition has changed the id");
    id
}

#[test]
fn id_of_a_node_is_not_issued_again_after_an_accepted_loss() {
    let [lost_id, id] = register_twice(3 * SECOND, register_node);
    assert_ne!(id, lost_id, "two nodes have one id");
}

#[test]
fn id_of_a_node_that_no_running_node_knows_is_not_issued_again() {
    let [lost_id, id] = register_twice(Duration::ZERO, register_node);
    assert_ne!(id, lost_id, "two nodes have one id");
}

async fn register_region(gateway: &Gateway, name: &str) -> RegionId {
    let rtts_ms = [20.0, 21.0, 22.0, 23.0, 24.0];
    let change = MembershipChange::AddRegion(RegionSpec { name: name.into(), rtt_ms: rtts_ms.into() });
    let topology = gateway.catalog.change_membership(&change).await.unwrap();
    let id = topology.find_region(name).unwrap();
    for (other, expected_ms) in (0..).map(RegionId).zip(rtts_ms) {
        assert_eq!([topology.get_rtt_ms(id, other), topology.get_rtt_ms(other, id)], [expected_ms; 2]);
    }
    id
}

#[test]
fn id_of_a_region_that_no_running_node_knows_is_not_issued_again() {
    let [lost_id, id] = register_twice(3 * SECOND, register_region);
    assert_ne!(id, lost_id, "two regions have one id");
}

/// An open bug: see `journal/bugs/open/resumed-catalog-repeats-ids.md`.
#[test]
#[should_panic(expected = "two regions have one id")]
fn id_of_a_region_is_not_issued_again_after_an_unnoticed_loss() {
    let [lost_id, id] = register_twice(Duration::ZERO, register_region);
    assert_ne!(id, lost_id, "two regions have one id");
}

#[test]
fn region_after_a_gap_of_the_ids_gets_shards_and_serves_a_database() {
    let mut disaster = start_disaster(TOTAL_LOSS, RollbackScope::DataDisk, None);
    lose_catalog_commits(&mut disaster);
    let region = disaster.simulation.add_region(20.0);
    assert!(region > RegionId(5));
    let nodes = ["zone-0", "zone-1", "zone-2"].map(|zone| disaster.simulation.join_node(region, zone));
    disaster.run_operator(RECONCILIATION_TIME);
    disaster.call_gateway(nodes[0], async |gateway| {
        gateway.catalog.create_databases(vec![DatabaseDefinition::new(NAME, "region-5")]).await.unwrap();
    });
    for node in [nodes[1], CATALOG[0]] {
        assert!(disaster.call_gateway(node, async |gateway| gateway.try_commit().await).is_some());
    }
}
