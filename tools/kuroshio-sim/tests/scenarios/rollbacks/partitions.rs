//! Losses of commits beneath a database with partitions.

use std::collections::BTreeSet;

use kuroshio_catalog::is_partition_name;
use kuroshio_proto::{RequestError, UnknownReason};
use kuroshio_sim::RollbackScope;

use super::disaster::*;
use crate::scenario::*;

fn start_partitioned_database(loss: Loss) -> Disaster {
    let mut disaster =
        Disaster::start_with_config(build_case(loss, RollbackScope::DataDisk, None), |config| {
            config.offload_all_databases();
            config.checkpoints.max_partition_bytes = 1 << 10;
        });
    disaster.create_filled_database();
    disaster.simulation.wait_until_buffers_drain();
    disaster
}

/// Commits enough to split partitions, and waits for the checkpoints.
async fn commit_and_split(gateway: Gateway) {
    for _ in 0..40 {
        gateway.try_commit().await.unwrap();
    }
    gateway.handle.sleep_for(5 * SECOND).await;
}

fn list_partition_names(disaster: &Disaster) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    disaster.simulation.get_catalog(CATALOG[0]).unwrap().visit_databases(|record| {
        names.extend(
            (is_partition_name(&record.name) && record.state.is_visible()).then(|| record.name.clone()),
        )
    });
    names
}

#[test]
fn partitions_whose_records_the_catalog_has_lost_serve_and_are_recorded_again() {
    let mut disaster =
        start_partitioned_database(Loss { has_catalog: true, has_source: false, has_target: false });
    let earlier_names = list_partition_names(&disaster);
    disaster.lose_operations(commit_and_split);
    let route = disaster.simulation.get_catalog(SOURCE).unwrap().get_cached_database(NAME).unwrap().route;
    let entries = disaster.simulation.list_partitions(route.database).to_vec();
    let lost = entries.iter().find(|entry| !earlier_names.contains(&*entry.name)).unwrap().route;
    disaster.resume_from_images();
    let result = disaster
        .call_gateway(CATALOG[0], async move |gateway| gateway.catalog.adopt_database("mine", lost).await);
    assert!(
        matches!(&result, Err(RequestError::Unknown(error)) if error.reason == UnknownReason::Conflict),
        "{result:?}"
    );

    disaster.run_operator(RECONCILIATION_TIME);
    assert_eq!(disaster.list_unlisted_databases(), []);
    assert_eq!(list_partition_names(&disaster), entries.iter().map(|entry| entry.name.to_string()).collect());
    assert_eq!(disaster.read_commits().unwrap().0, (0..=40).collect());
    disaster.call_gateway(CATALOG[0], async |gateway| gateway.move_database(TARGET).await);
    disaster.run_operator(RECONCILIATION_TIME);
    disaster.simulation.kill_node(SOURCE);
    assert_eq!(disaster.read_commits().unwrap().0, (0..=40).collect());
}

#[test]
fn owner_that_loses_checkpoints_together_with_its_partitions_continues_from_its_older_state() {
    let mut disaster =
        start_partitioned_database(Loss { has_catalog: false, has_source: true, has_target: false });
    disaster.lose_operations(commit_and_split);
    disaster.resume_from_images();
    disaster.run_operator(RECONCILIATION_TIME);
    assert_eq!(disaster.read_commits().unwrap().0, [0].into());
    disaster.call_gateway(CATALOG[0], commit_and_split);
    let description = disaster
        .call_gateway(CATALOG[0], async |gateway| gateway.catalog.describe_database(NAME).await.unwrap());
    assert_eq!(description.buffer_bytes, Some(0));
    assert_eq!(disaster.read_commits().unwrap().0, [0].into_iter().chain(41..=80).collect());
}
