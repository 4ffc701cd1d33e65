//! The cost, the rate and the limits of purges. The model test covers their meaning.

use kuroshio_proto::limits::MAX_PURGE_COUNT;
use kuroshio_proto::*;
use kuroshio_storage::Table;

use super::full_disk::{NO_POP_BYTES, NO_REQUEST_BYTES};
use super::host::Host;
use super::scenarios::{DATABASE, OTHER_DATABASE, build_pop, build_set, start_host};
use crate::PipelineConfig;

const KEY_COUNT: u32 = 20_000;

fn build_purge(prefix: Key) -> Mutation {
    Mutation::PurgeRange { range: KeyRange::from_prefix(&prefix) }
}

fn start_filled_host() -> Host {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.fill_queue(KEY_COUNT, 10, None);
    host
}

pub fn fetch_status(host: &mut Host) -> DatabaseStatus {
    let Ok(Response::Database(status)) = host.execute_operation(Operation::Describe) else {
        panic!("expected a status")
    };
    status
}

/// Returns the number of stored rows and index records after `duration_ms`.
fn count_records_after(host: &mut Host, duration_ms: u64) -> usize {
    for _ in 0..duration_ms / 5 {
        host.advance_time(5);
        host.run_until_idle();
    }
    host.list_all_records(Table::Data).len()
}

#[test]
fn pop_behind_purged_rows_visits_none_of_them() {
    let mut host = start_filled_host();
    let last_keys = [key!["queue", KEY_COUNT], key!["queue", KEY_COUNT + 1]];
    let writes = last_keys.clone().map(|key| build_set(key, 10, None));
    host.execute_mutations([build_purge(key!["queue"])].into_iter().chain(writes).collect()).unwrap();
    assert_eq!(fetch_status(&mut host).purge_count, 1);

    host.change_epoch(0);
    let results = host.execute_mutations(vec![build_pop(1, None)]).unwrap();
    assert!(
        matches!(&results[0], MutationResult::Entries(entries) if entries[0].key == last_keys[0]),
        "{results:?}"
    );
    let fetched_key_count = host.pipeline.get_metrics().fetched_key_count;
    assert!(
        fetched_key_count < 300,
        "fetched_key_count is {fetched_key_count}, expected one slice of the purge"
    );

    assert_eq!(count_records_after(&mut host, 1000), 1);
    let status = fetch_status(&mut host);
    assert_eq!((status.purge_count, status.size_bytes), (0, 16 + last_keys[1].len() as u64 + 10));
}

#[test]
fn databases_of_a_shard_share_one_rate() {
    let mut host = start_filled_host();
    for index in 0..KEY_COUNT {
        host.send_mutations(OTHER_DATABASE, vec![build_set(key!["queue", index], 10, None)]);
    }
    for database in [DATABASE, OTHER_DATABASE] {
        host.send_mutations(database, vec![build_purge(key!["queue"])]);
    }
    let row_count = count_records_after(&mut host, 500);
    assert!((14_000..=16_000).contains(&row_count), "row_count is {row_count}");
    assert_eq!(fetch_status(&mut host).purge_count, 1);
    assert_eq!(count_records_after(&mut host, 400), 0);
}

#[test]
fn purge_continues_on_a_disk_that_accepts_deletions_and_pauses_on_a_fuller_one() {
    let mut host = start_filled_host();
    host.set_free_disk_bytes(NO_POP_BYTES, true);
    host.execute_mutations(vec![build_purge(key!["queue"])]).unwrap();
    host.set_free_disk_bytes(NO_REQUEST_BYTES, true);
    assert_eq!(count_records_after(&mut host, 2000), KEY_COUNT as usize - 250);
    host.set_free_disk_bytes(NO_POP_BYTES, true);
    assert_eq!(count_records_after(&mut host, 3000), 0);
}

#[test]
fn purge_beyond_the_limit_is_refused_until_small_ones_have_overtaken_a_large_one() {
    let mut host = start_filled_host();
    host.send_mutations(DATABASE, vec![build_purge(key!["queue"])]);
    for index in 0..MAX_PURGE_COUNT as u32 {
        host.send_mutations(DATABASE, vec![build_purge(key!["player", index])]);
    }
    host.run_until_idle();
    assert_eq!(host.count_replies(UnknownReason::RateLimited), 1);
    assert_eq!(fetch_status(&mut host).purge_count, 1);
    host.execute_mutations(vec![build_purge(key!["player"])]).unwrap();
}
