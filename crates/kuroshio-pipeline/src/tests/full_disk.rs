//! Pops, checks, range deletions and expired keys do not use up a disk's reserve.

use kuroshio_proto::*;
use kuroshio_storage::Table;

use super::host::Host;
use super::scenarios::{DATABASE, build_pop, build_set, start_host};
use crate::{DiskState, PipelineConfig};

const KEY_COUNT: usize = 1000;

fn start_host_with_overdue_keys(disk_state: DiskState) -> Host {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.fill_queue(KEY_COUNT as u32, 10, Some(Expiry::AfterMs(1000)));
    host.pipeline.set_follower_disk_state(disk_state);
    host.advance_time(2000);
    host
}

#[test]
fn expired_keys_on_a_low_disk_are_absent_and_are_removed_once_space_returns() {
    for disk_state in [DiskState::WithoutCompactionSpace, DiskState::Low, DiskState::Exhausted] {
        let mut host = start_host_with_overdue_keys(disk_state);
        host.run_evaluation();
        assert_eq!(host.proposed.len(), 0);
        let read = ReadRequest { keys: vec![key!["queue", 0]], ..ReadRequest::default() };
        let Ok(Response::Read(response)) = host.execute_operation(Operation::Read(read)) else {
            panic!("expected a read")
        };
        assert_eq!(response.entries, [None]);

        // Trimming continues.
        host.advance_time(10 * DatabaseSettings::default().feed_retention_ms);
        host.run_until_idle();
        let count_records = |host: &Host, table| host.replica.list_records(table).len();
        assert_eq!([Table::Data, Table::History].map(|table| count_records(&host, table)), [KEY_COUNT, 0]);

        host.pipeline.set_follower_disk_state(DiskState::AtReserve);
        host.advance_time(1000);
        host.run_until_idle();
        assert_eq!([Table::Data, Table::Requests].map(|table| count_records(&host, table)), [0, 0]);
    }
}

#[test]
fn expiry_at_the_disk_reserve_has_one_bundle_in_flight() {
    let mut host = start_host_with_overdue_keys(DiskState::AtReserve);
    host.run_evaluation();
    assert_eq!(host.pipeline.get_metrics().speculated_bundle_count, 1);
}

#[test]
fn bundles_that_expand_are_throttled_near_the_disk_reserve_so_that_later_ones_can_be_refused() {
    let build_bundles: [fn(u32) -> Bundle; 3] = [
        |_| Bundle { checks: Vec::new(), mutations: vec![build_pop(1, Some(key!["queue"]))] },
        |_| Bundle {
            checks: vec![Check::Equals { key: key!["queue", 0], expected: Value::Int(0) }],
            mutations: vec![Mutation::Delete { key: key!["queue", 0] }],
        },
        |index| Bundle {
            checks: Vec::new(),
            mutations: vec![Mutation::DeleteRange { range: KeyRange::from_prefix(&key![index]) }],
        },
    ];
    for (build_bundle, is_follower_full) in itertools::iproduct!(build_bundles, [false, true]) {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        host.fill_queue(1, 60_000, None);
        for index in 0..20 {
            let keys = (0..60).map(|key_index| key![index, key_index, "k".repeat(1000).as_str()]);
            host.execute_mutations(keys.map(|key| build_set(key, 1, None)).collect()).unwrap();
        }
        host.replies.clear();
        // The rate is 64 KiB/s.
        if is_follower_full {
            host.pipeline.set_follower_disk_state(DiskState::AtReserve);
            host.pipeline.set_follower_free_bytes(Some(2 << 20));
        } else {
            host.budget.set_available_disk_bytes(1);
            host.budget.set_free_disk_bytes(2 << 20);
        }
        for index in 0..20 {
            let commit = Operation::new_commit(host.generate_id(), build_bundle(index));
            host.send_request(DATABASE, commit);
        }
        for expected_count in 1..=3 {
            host.run_until_idle();
            assert_eq!(host.replies.len(), expected_count);
            assert!(host.pipeline.get_next_deadline_us().unwrap() < host.now.monotonic_us + 1_000_000);
            host.advance_time(1000);
        }
        host.pipeline.set_follower_disk_state(DiskState::Exhausted);
        host.run_until_idle();
        assert_eq!(host.count_replies(UnknownReason::DiskFull), 17);
    }
}

#[test]
fn each_range_deletion_on_a_low_disk_removes_up_to_10_000_expired_keys() {
    for disk_state in [DiskState::WithoutCompactionSpace, DiskState::Low] {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        host.fill_queue(11_000, 10, Some(Expiry::AfterMs(1000)));
        host.pipeline.set_follower_disk_state(disk_state);
        host.advance_time(2000);
        for expected_row_count in [1000, 0] {
            let range = KeyRange::from_prefix(&key!["queue"]);
            host.execute_mutations(vec![Mutation::DeleteRange { range }]).unwrap();
            host.advance_time(1000);
            host.run_until_idle();
            assert_eq!(host.replica.list_records(Table::Data).len(), expected_row_count);
        }
    }
}

#[test]
fn range_deletion_on_a_low_disk_removes_only_the_expired_keys_of_its_ranges() {
    let mut host = start_host_with_overdue_keys(DiskState::WithoutCompactionSpace);
    let build_range =
        |start: u32, end: u32| KeyRange { start: key!["queue", start], end: key!["queue", end] };
    for (ranges, expected_row_count) in [
        (vec![KeyRange::from_prefix(&key!["other"])], KEY_COUNT),
        (vec![build_range(100, 400), build_range(900, 910)], KEY_COUNT - 310),
    ] {
        host.execute_mutations(ranges.into_iter().map(|range| Mutation::DeleteRange { range }).collect())
            .unwrap();
        host.advance_time(1000);
        host.run_until_idle();
        assert_eq!(host.replica.list_records(Table::Data).len(), expected_row_count);
    }
    host.pipeline.set_follower_disk_state(DiskState::Available);
    host.advance_time(1000);
    host.run_until_idle();
    assert_eq!(host.replica.list_records(Table::Data).len(), 0);
}

#[test]
fn throttled_expiry_resumes_after_a_pause() {
    let mut host = start_host_with_overdue_keys(DiskState::AtReserve);
    host.pipeline.set_follower_free_bytes(Some(256 << 10));
    for (disk_state, expected_row_count) in
        [(DiskState::AtReserve, 750), (DiskState::Low, 750), (DiskState::AtReserve, 500)]
    {
        host.pipeline.set_follower_disk_state(disk_state);
        host.advance_time(1000);
        host.run_until_idle();
        assert_eq!(host.replica.list_records(Table::Data).len(), expected_row_count);
    }
}

#[test]
fn strong_reads_of_expiring_keys_share_few_bundles_on_an_exhausted_disk() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let mutations = (1..=500u32).map(|index| build_set(key![index], 1, Some(Expiry::AfterMs(index.into()))));
    host.execute_mutations(mutations.collect()).unwrap();
    host.replies.clear();
    host.pipeline.set_follower_disk_state(DiskState::Exhausted);
    host.pipeline.set_follower_free_bytes(Some(16 << 20));
    let initial_record_count = host.replica.list_records(Table::History).len();
    for index in 1..=500u32 {
        host.advance_time(1);
        let read = ReadRequest { keys: vec![key![index]], ..ReadRequest::default() };
        host.send_request(DATABASE, Operation::Read(read));
        host.run_until_idle();
    }
    host.advance_time(125);
    host.run_until_idle();
    let is_absent =
        |reply: &&OperationResult| matches!(reply, Ok(Response::Read(read)) if read.entries == [None]);
    assert_eq!(host.replies.values().filter(is_absent).count(), 500);
    let record_count = host.replica.list_records(Table::History).len() - initial_record_count;
    assert!(record_count <= 6, "record_count is {record_count}, expected at most 6");
}

#[test]
fn strong_read_writes_nothing_to_a_disk_with_under_12_mib_free() {
    for is_follower_full in [false, true] {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        let expiring_set = build_set(key!["expiring"], 1, Some(Expiry::AfterMs(1000)));
        host.execute_mutations(vec![expiring_set, build_set(key!["permanent"], 1, None)]).unwrap();
        let set_free_bytes = |host: &mut Host, free_bytes| {
            if is_follower_full {
                host.pipeline.set_follower_disk_state(DiskState::Exhausted);
                host.pipeline.set_follower_free_bytes(Some(free_bytes));
            } else {
                host.budget.set_disk_state(DiskState::Exhausted);
                host.budget.set_available_disk_bytes(0);
                host.budget.set_free_disk_bytes(free_bytes);
            }
        };
        let read_key = |host: &mut Host, key, consistency| {
            let read = ReadRequest { keys: vec![key], consistency, ..ReadRequest::default() };
            host.execute_operation(Operation::Read(read))
        };
        set_free_bytes(&mut host, (12 << 20) - 1);
        host.advance_time(2000);
        host.run_until_idle();
        host.replies.clear();
        let batch_count = host.pipeline.get_metrics().batch_count;
        read_key(&mut host, key!["permanent"], Consistency::Strong).unwrap();
        read_key(&mut host, key!["expiring"], Consistency::Eventual).unwrap();
        let read = ReadRequest { keys: vec![key!["expiring"]], ..ReadRequest::default() };
        host.send_request(DATABASE, Operation::Read(read));
        host.run_until_idle();
        assert_eq!(host.pipeline.get_metrics().batch_count, batch_count, "a read has proposed an entry");
        assert_eq!(host.count_replies(UnknownReason::DiskFull), 1);

        // Once a commit time has passed the deadline, the key needs no further entry.
        for free_bytes in [12 << 20, 1 << 20] {
            set_free_bytes(&mut host, free_bytes);
            let result = read_key(&mut host, key!["expiring"], Consistency::Strong);
            assert!(matches!(&result, Ok(Response::Read(read)) if read.entries == [None]), "{result:?}");
        }
    }
}
