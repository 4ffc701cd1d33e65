//! The memory that a pipeline has allocated stays near its budget while its databases multiply.

use kuroshio_admission::NodeBudget;
use kuroshio_proto::limits::MAX_PURGE_COUNT;
use kuroshio_proto::*;
use kuroshio_storage::MemoryStore;
use kuroshio_testing::CountingAllocator;

use super::host::Host;
use super::scenarios::{DATABASE, build_add};
use crate::PipelineConfig;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

const DATABASE_COUNT: u64 = 1000;
const MAX_CACHE_BYTES: usize = 2 << 20;
/// The load and the schedule entries, which every database of the shard has.
const UNLOADED_DATABASE_BYTES: usize = 512;

fn iter_databases() -> impl Iterator<Item = DatabaseId> {
    (0..DATABASE_COUNT).map(|index| DatabaseId(DATABASE.0 + index))
}

/// Commits `mutations` to each database. No time passes, so their maintenance remains.
fn start_host_with_commits(mutations: &[Mutation]) -> Host {
    let budget = NodeBudget::with_limits(64 << 20, MAX_CACHE_BYTES);
    let mut host = Host::new(MemoryStore::new(), budget, PipelineConfig::default());
    for database in iter_databases() {
        host.send_request(database, Operation::Configure { revision: 1, settings: Default::default() });
        host.run_until_idle();
        let token = host.send_mutations(database, mutations.to_vec());
        host.run_until_idle();
        assert!(matches!(host.replies[&token], Ok(Response::Outcome(Outcome::Committed(_)))));
    }
    host
}

fn build_range_mutations(build_mutation: fn(KeyRange) -> Mutation) -> Vec<Mutation> {
    let build_range = |index| KeyRange::from_prefix(&key![&*format!("{index:070}")]);
    (0..MAX_PURGE_COUNT).map(build_range).map(build_mutation).collect()
}

fn count_unfinished_databases(host: &mut Host) -> usize {
    let has_unfinished_work = |&database: &DatabaseId| {
        let token = host.send_request(database, Operation::Describe);
        host.run_until_idle();
        let Ok(Response::Database(status)) = &host.replies[&token] else { panic!("expected a status") };
        status.purge_count > 0
    };
    iter_databases().filter(has_unfinished_work).count()
}

#[test]
fn allocations_stay_within_the_cache_budget_before_and_after_a_failover() {
    for mutations in [
        vec![build_add()],
        build_range_mutations(|range| Mutation::PurgeRange { range }),
        build_range_mutations(|range| Mutation::Erase { range, before_sequence: None }),
    ] {
        for has_failover in [false, true] {
            let mut host = start_host_with_commits(&mutations);
            if has_failover {
                host.change_epoch(0);
                host.run_until_idle();
            }
            let metrics = host.pipeline.get_metrics();
            let allocated_bytes = CountingAllocator::measure_drop(host.pipeline);
            assert!(
                allocated_bytes < MAX_CACHE_BYTES + DATABASE_COUNT as usize * UNLOADED_DATABASE_BYTES,
                "allocated_bytes is {allocated_bytes} after {:?}: {metrics:?}",
                mutations[0]
            );
        }
    }
}

#[test]
fn unloaded_databases_keep_their_turns_to_purge() {
    let mut host = start_host_with_commits(&build_range_mutations(|range| Mutation::PurgeRange { range }));
    // The first run of each database reserves 5 ms.
    for expected_count in [750, 500, 250, 0] {
        for _ in 0..250 {
            host.advance_time(5);
            host.run_until_idle();
        }
        let unfinished_count = count_unfinished_databases(&mut host);
        assert!(
            (expected_count.max(2) - 2..=expected_count).contains(&unfinished_count),
            "unfinished_count is {unfinished_count}, expected {expected_count}"
        );
    }
}
