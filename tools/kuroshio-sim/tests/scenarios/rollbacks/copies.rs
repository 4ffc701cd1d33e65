//! Single rollbacks whose result is fixed: which copy serves, or that the operator must select one.

use std::collections::BTreeSet;

use kuroshio_catalog::{DatabaseDefinition, SettingsUpdate};
use kuroshio_proto::*;
use kuroshio_sim::{LinkFault, RarePath, RollbackScope, Simulation};

use super::disaster::*;
use crate::scenario::*;

const SOURCE_LOSS: Loss = Loss { has_catalog: false, has_source: true, has_target: false };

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
        // An overridden source commits only if the catalog has lost the move too.
        let mut disaster = start_disaster(Loss { has_catalog: true, ..SOURCE_LOSS }, scope, Some(TARGET));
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

/// Resumes the source from between a move to the target and the move back.
fn start_pointer_cycle() -> Disaster {
    let mut disaster = Disaster::start(build_case(SOURCE_LOSS, RollbackScope::DataDisk, None));
    disaster.create_filled_database();
    disaster.call_gateway(CATALOG[0], async |gateway| gateway.move_database(TARGET).await);
    disaster.lose_operations(async |gateway| {
        gateway.move_database(SOURCE).await;
        gateway.handle.sleep_for(3 * SECOND).await;
    });
    disaster.resume_from_images();
    disaster
}

#[test]
fn database_is_missing_if_its_shards_forward_it_to_each_other() {
    let mut disaster = start_pointer_cycle();
    assert!(reconcile_and_read_copies(&mut disaster).is_empty() && disaster.is_reported_missing());
    disaster.require_usable_name();
}

#[test]
fn sealed_source_of_a_lost_target_is_freed_while_a_later_copy_moves() {
    let mut disaster = start_disaster(SOURCE_LOSS, RollbackScope::DataDisk, None);
    let start_move_until = |disaster: &mut Disaster, home: NodeId, step: RarePath| {
        let (gateway, start_index) =
            (disaster.connect_gateway(CATALOG[0]), disaster.simulation.list_move_steps().len());
        disaster.simulation.spawn_task(None, async move {
            gateway.catalog.move_database(NAME, &build_definition(home).home_region, None).await
        });
        let has_step = |simulation: &Simulation| simulation.list_move_steps()[start_index..].contains(&step);
        disaster.simulation.wait_until("the step is committed", has_step);
    };
    disaster.create_filled_database();
    start_move_until(&mut disaster, TARGET, RarePath::TargetActivated);
    disaster.simulation.kill_node(SOURCE);
    disaster.simulation.run_for(30 * SECOND);
    disaster.call_gateway(CATALOG[0], async |gateway| {
        gateway.move_database(CATALOG[1]).await;
        gateway.try_commit().await.unwrap();
    });
    disaster.simulation.destroy_region(TARGET.get_region());
    disaster.simulation.retire_region(TARGET.get_region());
    start_move_until(&mut disaster, CATALOG[2], RarePath::ExportBegun);
    disaster.simulation.partition_nodes(&[CATALOG[2]], LinkFault::Drop);
    disaster.simulation.start_node(SOURCE);
    disaster.simulation.run_for(8 * SECOND);
    assert_eq!(disaster.commit_at_stale_route(SOURCE), None);
    assert_eq!(reconcile_and_read_copies(&mut disaster), [[0, 1]]);
    disaster.call_gateway(CATALOG[0], async |gateway| gateway.move_database(SOURCE).await);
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

#[test]
fn overridden_source_refuses_commits_if_the_catalog_has_the_lost_move() {
    for scope in [RollbackScope::DataDisk, RollbackScope::Directory] {
        let mut disaster = start_disaster(SOURCE_LOSS, scope, Some(TARGET));
        disaster.create_filled_database();
        lose_move(&mut disaster);
        assert_eq!(disaster.commit_at_stale_route(SOURCE), None, "the catalog routes the database elsewhere");
        disaster.simulation.cut_power(SOURCE);
        disaster.simulation.start_node(SOURCE);
        disaster.run_operator(8 * SECOND);
        assert_eq!(disaster.commit_at_stale_route(SOURCE), None, "the refusal has ended with a restart");
        assert_eq!(reconcile_and_read_copies(&mut disaster), [[0, 1]]);
        disaster.require_usable_name();
    }
}

#[test]
fn overridden_shard_serves_only_after_it_has_reached_the_catalog_once() {
    let mut disaster = start_disaster(SOURCE_LOSS, RollbackScope::DataDisk, Some(SOURCE));
    disaster.create_filled_database();
    disaster.lose_operations(async |gateway| {
        gateway.try_commit().await.unwrap();
        gateway.handle.sleep_for(3 * SECOND).await;
    });
    disaster.resume_from_images();
    assert_eq!(disaster.commit_at_stale_route(SOURCE), None);
    disaster.simulation.heal_network();
    disaster.run_operator(15 * SECOND);
    disaster.simulation.partition_nodes(&[SOURCE], LinkFault::Drop);
    assert!(disaster.commit_at_stale_route(SOURCE).is_some());
}
