//! Single rollbacks whose result is fixed: which copy serves, or that the operator must select one.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use kuroshio_catalog::{DatabaseDefinition, MembershipChange, NodeDefinition, SettingsUpdate};
use kuroshio_proto::*;
use kuroshio_sim::RollbackScope;

use super::disaster::*;
use crate::scenario::*;

const SOURCE_LOSS: Loss = Loss { has_catalog: false, has_source: true, has_target: false };
const TOTAL_LOSS: Loss = Loss { has_catalog: true, has_source: true, has_target: true };

/// Returns a cluster whose images will precede all lost operations.
fn start_disaster(loss: Loss, scope: RollbackScope, isolated_node: Option<NodeId>) -> Disaster {
    let case = Case { loss, image_step_count: 0, lost_step_count: usize::MAX, scope, isolated_node, seed: 0 };
    Disaster::start(case)
}

/// Resumes from before a move to the target, which has the commit 1.
fn lose_move(disaster: &mut Disaster) {
    disaster.lose_operations(async |gateway| {
        gateway.move_database(TARGET).await;
        gateway.try_commit().await.unwrap();
        gateway.handle.sleep_for(3 * SECOND).await;
    });
    disaster.resume_from_images();
}

fn reconcile_and_read_copies(disaster: &mut Disaster) -> Vec<Vec<usize>> {
    disaster.simulation.heal_network();
    disaster.run_operator(RECONCILIATION_TIME);
    let copies = BTreeSet::from_iter(disaster.read_copies().into_iter().map(|(commits, _)| commits));
    copies.into_iter().map(Vec::from_iter).collect()
}

#[test]
fn commit_to_the_resumed_source_of_a_finished_move_is_reported() {
    for scope in [RollbackScope::DataDisk, RollbackScope::Directory] {
        let mut disaster = start_disaster(SOURCE_LOSS, scope, Some(TARGET));
        disaster.create_filled_database();
        lose_move(&mut disaster);
        assert_eq!(disaster.commit_at_stale_route(SOURCE), Some(2));
        assert_eq!(reconcile_and_read_copies(&mut disaster), [[0, 1], [0, 2]]);
        disaster.require_usable_name();
    }
}

#[test]
fn diverged_copy_is_reported_after_the_other_has_moved_twice() {
    let loss = Loss { has_catalog: true, ..SOURCE_LOSS };
    let mut disaster = start_disaster(loss, RollbackScope::DataDisk, Some(TARGET));
    disaster.create_filled_database();
    lose_move(&mut disaster);
    disaster.run_operator(10 * SECOND);
    disaster.call_gateway(CATALOG[0], async |gateway| {
        assert_eq!(gateway.try_commit().await, Some(2));
        gateway.move_database(CATALOG[1]).await;
        gateway.move_database(CATALOG[2]).await;
    });
    assert_eq!(reconcile_and_read_copies(&mut disaster), [[0, 1], [0, 2]]);
}

#[test]
fn copy_on_the_resumed_source_serves_if_the_target_has_lost_the_database() {
    let loss = Loss { has_target: true, ..SOURCE_LOSS };
    let mut disaster = start_disaster(loss, RollbackScope::DataDisk, None);
    disaster.create_filled_database();
    lose_move(&mut disaster);
    assert_eq!(reconcile_and_read_copies(&mut disaster), [[0]]);
    disaster.require_usable_name();
}

/// The copy has an event that the target lacks, and no feed shows where the two histories part.
#[test]
fn resumed_source_without_a_commit_is_freed_although_it_has_expired_a_key() {
    let mut disaster = start_disaster(SOURCE_LOSS, RollbackScope::DataDisk, Some(TARGET));
    disaster.create_filled_database();
    disaster.call_gateway(CATALOG[0], async |gateway| {
        let settings = SettingsUpdate { feed_retention_ms: Some(1), ..SettingsUpdate::default() };
        let definition = DatabaseDefinition { settings, ..build_definition(SOURCE) };
        gateway.catalog.create_databases(vec![definition]).await.unwrap();
        let set =
            Mutation::Set { key: key!["lock"], value: Value::Int(1), expiry: Some(Expiry::AfterMs(2000)) };
        let bundle = Bundle { checks: Vec::new(), mutations: vec![set] };
        gateway
            .call_database(Operation::new_commit(RequestId::Permanent("lock".into()), bundle))
            .await
            .unwrap();
    });
    lose_move(&mut disaster);
    assert_eq!(reconcile_and_read_copies(&mut disaster), [[0, 1]]);
    disaster.call_gateway(CATALOG[0], async |gateway| gateway.move_database(SOURCE).await);
    disaster.require_usable_name();
}

#[test]
fn database_is_missing_if_its_shards_forward_it_to_each_other() {
    let mut disaster = start_disaster(SOURCE_LOSS, RollbackScope::DataDisk, None);
    disaster.create_filled_database();
    disaster.call_gateway(CATALOG[0], async |gateway| gateway.move_database(TARGET).await);
    disaster.lose_operations(async |gateway| {
        gateway.move_database(SOURCE).await;
        gateway.handle.sleep_for(3 * SECOND).await;
    });
    disaster.resume_from_images();
    assert!(reconcile_and_read_copies(&mut disaster).is_empty() && disaster.is_reported_missing());
    disaster.require_usable_name();
}

#[test]
fn deletion_of_a_lost_database_does_not_reach_its_successor() {
    let mut disaster = start_disaster(TOTAL_LOSS, RollbackScope::DataDisk, None);
    disaster.lose_operations(async |gateway| {
        gateway.catalog.create_databases(vec![build_definition(SOURCE)]).await.unwrap();
        assert_eq!(gateway.catalog.fetch_database(NAME).await.unwrap().unwrap().revision, 1);
        gateway.handle.sleep_for(3 * SECOND).await;
    });
    disaster.resume_from_images();
    disaster.call_gateway(CATALOG[0], async |gateway| {
        // The SDKs bind the creation of an unused name, and its retries, to the first incarnation.
        let definition =
            DatabaseDefinition { revision: Some(0), incarnation: Some(0), ..build_definition(SOURCE) };
        for expected in [true, false] {
            assert_eq!(gateway.catalog.create_databases(vec![definition.clone()]).await, Ok(vec![expected]));
        }
        let deletion = gateway.catalog.delete_database(NAME, Some(1)).await;
        assert!(
            matches!(deletion, Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Conflict)
        );
    });
}

/// An open bug: see `journal/bugs/open/both-sides-of-lost-move-commit.md`.
#[test]
#[should_panic(expected = "no history has all commits")]
fn one_history_has_the_commits_to_both_sides_of_a_lost_move() {
    let mut disaster =
        start_disaster(Loss { has_catalog: true, ..SOURCE_LOSS }, RollbackScope::DataDisk, Some(TARGET));
    disaster.create_filled_database();
    lose_move(&mut disaster);
    disaster.commit_at_stale_route(SOURCE);
    assert_eq!(reconcile_and_read_copies(&mut disaster).len(), 1, "no history has all commits");
}

/// An open bug: see `journal/bugs/open/resumed-catalog-repeats-ids.md`.
#[test]
#[should_panic(expected = "two nodes have one id")]
fn id_of_a_node_that_no_running_node_knows_is_not_issued_again() {
    let mut disaster = start_disaster(TOTAL_LOSS, RollbackScope::DataDisk, None);
    let register_node = async |gateway: Gateway, name: &str, disk| {
        let definition = NodeDefinition {
            name: name.into(),
            region: "region-0".into(),
            zone: "zone-1".into(),
            peer_address: format!("{name}:1"),
            client_url: format!("http://{name}"),
            disk: DiskId(disk),
            core_count: 1,
            lost_node_ids: [].into(),
        };
        let topology =
            gateway.catalog.change_membership(&MembershipChange::AddNode(definition)).await.unwrap();
        topology.find_node(name).unwrap().spec.id
    };
    let lost_id = Rc::new(Cell::new(None));
    let task_id = lost_id.clone();
    disaster.lose_operations(async move |gateway| task_id.set(Some(register_node(gateway, "lost", 1).await)));
    disaster.resume_from_images();
    let id = disaster.call_gateway(CATALOG[0], async move |gateway| register_node(gateway, "new", 2).await);
    assert_ne!(id, lost_id.get().unwrap(), "two nodes have one id");
}
