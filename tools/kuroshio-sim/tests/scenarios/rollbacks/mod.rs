//! Rolls back the catalog, the source and the target to every step of a move, a creation and a restore.
//!
//! These losses are outside the fault model, so the commits that only the replaced disks had may be gone. Every other
//! acknowledged commit must stay readable, or be in a copy that `status` names.

mod copies;
mod disaster;
mod identities;
mod lifecycles;
mod partitions;
mod removed_shards;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::select;
use kuroshio_catalog::{DatabaseDefinition, SettingsUpdate};

use self::disaster::*;
use crate::scenario::*;

fn assert_kept(expected: &BTreeSet<usize>, copies: &[BTreeSet<usize>]) {
    let missing: Vec<_> =
        expected.iter().filter(|number| !copies.iter().any(|copy| copy.contains(number))).collect();
    assert!(missing.is_empty(), "the acknowledged commits {missing:?} are in none of the copies {copies:?}");
}

/// The database moves to the target and back, while a client commits.
fn simulate_moves(case: Case) -> bool {
    let mut disaster = Disaster::start(case);
    disaster.create_filled_database();
    // Both shards of a move can only lose the commits that are on them alone.
    let intact_commits = Rc::new(RefCell::new(BTreeSet::new()));
    let task_commits = intact_commits.clone();
    let (is_last, earlier_commits) = disaster.lose_operations(async move |gateway| {
        for (home, is_lost) in [(TARGET, case.loss.has_target), (SOURCE, case.loss.has_source)] {
            task_commits.borrow_mut().clear();
            let run_commits = async {
                loop {
                    gateway.try_commit().await;
                    gateway.handle.sleep_for(40 * MILLISECOND).await;
                }
            };
            select(Box::pin(gateway.move_database(home)), Box::pin(run_commits)).await;
            let number = gateway.try_commit().await.unwrap();
            task_commits.borrow_mut().extend((!is_lost).then_some(number));
            gateway.handle.sleep_for(SECOND).await;
        }
    });
    let mut expected = intact_commits.take();
    if !case.loss.has_source && !case.loss.has_target {
        expected.extend(disaster.list_commits().into_keys());
    }
    disaster.resume_from_images();
    expected.extend(disaster.commit_on_both_sides());
    disaster.simulation.heal_network();
    disaster.run_operator(2 * SECOND);
    expected.extend(disaster.commit_on_both_sides());
    disaster.run_operator(RECONCILIATION_TIME);

    if !disaster.is_reported_missing() {
        expected.extend(earlier_commits);
    }
    let copies: Vec<_> = disaster.read_copies().into_iter().map(|(commits, _)| commits).collect();
    assert_kept(&expected, &copies);
    disaster.require_usable_name();
    is_last
}

/// A first tenant creates the name at the target, in every second run after a deletion at the source. A second tenant asks
/// for the name after the rollback.
fn simulate_creation(case: Case) -> bool {
    let (mut disaster, has_predecessor) = (Disaster::start(case), case.seed % 4 < 2);
    if has_predecessor {
        disaster.call_gateway(CATALOG[0], async |gateway| {
            gateway.catalog.create_databases(vec![build_definition(SOURCE)]).await.unwrap();
            gateway.catalog.delete_database(NAME, None).await.unwrap();
        });
    }
    disaster.simulation.run_for(2 * SECOND);
    let (is_last, _) = disaster.lose_operations(async |gateway| {
        gateway.catalog.create_databases(vec![build_definition(TARGET)]).await.unwrap();
        gateway.try_commit().await.unwrap();
        gateway.handle.sleep_for(2 * SECOND).await;
    });
    let first_commits = disaster.list_commits();
    disaster.resume_from_images();
    let is_created = disaster.call_gateway(CATALOG[0], async |gateway| {
        let definition = DatabaseDefinition { revision: Some(0), ..build_definition(SOURCE) };
        gateway.catalog.create_databases(vec![definition]).await == Ok(vec![true])
    });
    let mut expected = BTreeSet::new();
    if is_created && case.seed % 8 < 4 {
        expected.extend(disaster.call_gateway(CATALOG[0], async |gateway| gateway.try_commit().await));
    }
    let second_incarnation =
        disaster.read_commits().ok().filter(|_| is_created).map(|(_, incarnation)| incarnation);
    disaster.simulation.heal_network();
    disaster.run_operator(RECONCILIATION_TIME);

    if disaster.is_catalog_loss_accepted {
        let is_repeated = first_commits.values().any(|&incarnation| Some(incarnation) == second_incarnation);
        assert!(!is_repeated, "two databases have the incarnation {second_incarnation:?}");
    }
    // The catalog is the only holder of a name, so a first creation can lose that.
    let unlisted_count = disaster.list_unlisted_databases().len();
    assert!(unlisted_count <= usize::from(case.loss.has_catalog && !has_predecessor));
    if !case.loss.has_target && unlisted_count == 0 {
        expected.extend(first_commits.keys());
    }
    let copies = disaster.read_copies();
    for (commits, incarnation) in &copies {
        let is_exposed = Some(*incarnation) == second_incarnation
            && first_commits.keys().any(|number| commits.contains(number));
        assert!(!is_exposed, "the incarnation of the second tenant has the commits {commits:?} of the first");
    }
    assert_kept(&expected, &Vec::from_iter(copies.into_iter().map(|(commits, _)| commits)));
    disaster.require_usable_name();
    is_last
}

/// A load at the target ends, and a client commits. After the rollback, a second restore deletes the database if the catalog
/// has it as incomplete.
fn simulate_restore(case: Case) -> bool {
    let mut disaster = Disaster::start(Case { isolated_node: Some(TARGET), ..case });
    disaster.simulation.run_for(2 * SECOND);
    let (is_last, _) = disaster.lose_operations(async |gateway| {
        for finishes_load in [false, true] {
            let settings = SettingsUpdate { load_id: Some(7), finishes_load, ..SettingsUpdate::default() };
            let definition = DatabaseDefinition { settings, ..build_definition(TARGET) };
            gateway.catalog.create_databases(vec![definition]).await.unwrap();
        }
        gateway.try_commit().await.unwrap();
        gateway.handle.sleep_for(2 * SECOND).await;
    });
    let commits = BTreeSet::from_iter(disaster.list_commits().into_keys());
    disaster.resume_from_images();
    let gateway = disaster.connect_gateway(CATALOG[0]);
    let deletion = disaster.simulation.spawn_task(None, async move {
        let record = gateway.catalog.fetch_database(NAME).await.ok()??;
        record.settings.load_id?;
        Some(gateway.catalog.delete_database(NAME, Some(record.revision)).await.is_ok())
    });
    disaster.run_operator(3 * SECOND);
    disaster.simulation.heal_network();
    disaster.run_operator(RECONCILIATION_TIME);

    let is_deleted = disaster.simulation.wait_for_task(deletion);
    if !case.loss.has_target && !commits.is_empty() && is_deleted.is_some() {
        assert_eq!(is_deleted, Some(false), "the deletion of an outdated revision has succeeded");
        assert_eq!(disaster.read_commits().unwrap().0, commits);
        disaster.require_usable_name();
    }
    is_last
}

macro_rules! define_tests {
    ($($module:ident: $has_catalog:literal, $has_source:literal, $has_target:literal;)*) => {$(
        mod $module {
            use super::*;

            const LOSS: Loss = Loss { has_catalog: $has_catalog, has_source: $has_source, has_target: $has_target };

            #[test]
            fn rollback_at_every_step_of_two_moves_keeps_the_other_commits() {
                run_at_every_step(LOSS, simulate_moves);
            }

            #[test]
            fn rollback_at_every_step_of_a_creation_keeps_the_tenants_apart() {
                run_at_every_step(LOSS, simulate_creation);
            }

            #[test]
            fn rollback_at_every_step_of_a_restore_keeps_the_complete_database() {
                run_at_every_step(LOSS, simulate_restore);
            }
        }
    )*};
}

define_tests! {
    catalog: true, false, false;
    source: false, true, false;
    target: false, false, true;
    catalog_and_source: true, true, false;
    catalog_and_target: true, false, true;
    source_and_target: false, true, true;
    all_shards: true, true, true;
}
