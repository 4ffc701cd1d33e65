//! The distributions of the generated load. They depend only on the seed, so these tests are deterministic.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{EVERY_OPERATION, create_topology};
use crate::assignment::{Assignment, GeneratorShare, WorkerSpec};
use crate::load::schedule::{Arrival, Arrivals};
use crate::plan::{Plan, ValueId};
use crate::workload::{Slot, Workload};

fn create_plan() -> Plan {
    let mut workload = Workload::parse_toml(EVERY_OPERATION).unwrap();
    workload.rate = 200_000.0;
    workload.tenants[0].database_count = 1000;
    Plan::new(workload, create_topology(), "test", None).unwrap()
}

/// Returns the generators of two workers with overlapping regions and several threads.
fn list_shares(plan: &Plan) -> Vec<GeneratorShare> {
    let create_spec = |regions, count| WorkerSpec { regions, generator_count: Some(count), core_count: 1 };
    let workers = [create_spec(vec![0, 1, 2], 2), create_spec(vec![1], 3)];
    (0..2).flat_map(|worker| Assignment::new(plan, &workers, worker).unwrap().generators).collect()
}

fn list_arrivals(plan: &Plan, time_s: Range<f64>) -> Vec<Arrival> {
    let arrivals =
        list_shares(plan).into_iter().flat_map(|share| Arrivals::new(plan, &share).collect::<Vec<_>>());
    arrivals.filter(|arrival| time_s.contains(&arrival.offset.as_secs_f64())).collect()
}

fn find_most_frequent<T: Ord>(items: impl Iterator<Item = T>) -> T {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_insert(0) += 1);
    counts.into_iter().max_by_key(|(_, count)| *count).unwrap().0
}

#[track_caller]
fn assert_near(actual: usize, expected: f64) {
    assert!(
        (actual as f64 / expected - 1.0).abs() < 0.03,
        "the count is {actual}, expected about {expected}"
    );
}

#[test]
fn generators_sum_to_the_rates_and_weights_of_each_phase() {
    let plan = create_plan();
    for (time_s, count, mixed_fraction) in
        [(0.0..0.7, 140e3, 0.75), (0.7..1.2, 200e3, 1.0), (1.2..9.0, 100e3, 0.75)]
    {
        let arrivals = list_arrivals(&plan, time_s);
        assert_near(arrivals.len(), count);
        let targets = arrivals.iter().map(|arrival| arrival.target).filter(|target| target.database < 1000);
        assert_near(targets.clone().count(), count * mixed_fraction);
        let remote_targets =
            targets.filter(|target| target.client_region != plan.get_home_region(target.database));
        assert_near(remote_targets.count(), count * mixed_fraction * 0.5);
    }
}

#[test]
fn a_reshuffle_changes_the_popular_database_and_key_for_the_rest_of_the_run() {
    let plan = create_plan();
    let [before, during, after] = [0.0..0.7, 0.7..1.2, 1.2..1.7].map(|time_s| {
        let arrivals = list_arrivals(&plan, time_s);
        let arrivals = arrivals.iter().filter(|arrival| arrival.target.database < 1000);
        let transactions = arrivals.clone().map(|arrival| plan.tenants[0].derive_transaction(0, arrival.id));
        let trades = transactions.filter(|transaction| transaction.program.max_attempts == 3);
        let popular_key = find_most_frequent(trades.map(|transaction| transaction.get_key(Slot(0))));
        (find_most_frequent(arrivals.map(|arrival| arrival.target.database)), popular_key)
    });
    assert!(before.0 != during.0 && before.1 != during.1);
    assert_eq!(during, after);
    assert!(plan.tenants[0].get_preloaded_value(0, before.1).is_some());
}

#[test]
fn value_sizes_are_log_uniform() {
    let plan = create_plan();
    let sizes = (0..100_000).map(|seed| plan.tenants[0].derive_value(ValueId::Random(seed)).get_size_bytes());
    assert_eq!((sizes.clone().min(), sizes.clone().max()), (Some(1), Some(300)));
    assert_near(sizes.filter(|&size_bytes| size_bytes < 17).count(), 100e3 * 17f64.ln() / 301f64.ln());
}

#[test]
fn the_generators_of_each_region_have_its_client_count() {
    let mut workload = Workload::parse_toml(EVERY_OPERATION).unwrap();
    workload.client.count = 100;
    let plan = Plan::new(workload, create_topology(), "test", None).unwrap();
    let shares = list_shares(&plan);
    for region in 0..3 {
        assert_eq!(shares.iter().map(|share| share.client_counts[region]).sum::<usize>(), 100);
        for share in &shares {
            assert!(
                (share.client_counts[region] as f64 - 100.0 * share.region_fractions[region]).abs() < 1.0
            );
        }
    }
}
