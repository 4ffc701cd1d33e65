//! Pops, checks, range deletions and expired keys do not use up a disk's reserve.

use kuroshio_proto::*;
use kuroshio_storage::Table;

use super::host::Host;
use super::scenarios::{DATABASE, build_pop, build_set, start_host};
use crate::PipelineConfig;

const KEY_COUNT: usize = 1000;
/// Values of the free space, each named after the last priority that it refuses.
pub(super) const AVAILABLE_BYTES: u64 = 1 << 40;
pub(super) const NO_GROWTH_BYTES: u64 = 60 << 20;
pub(super) const NO_EXPIRY_BYTES: u64 = 30 << 20;
pub(super) const NO_POP_BYTES: u64 = 8 << 20;
pub(super) const NO_REQUEST_BYTES: u64 = 4 << 20;

fn start_host_with_overdue_keys(free_bytes: u64) -> Host {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.fill_queue(KEY_COUNT as u32, 10, Some(Expiry::AfterMs(1000)));
    host.set_free_disk_bytes(free_bytes, true);
    host.advance_time(2000);
    host
}

#[test]
fn expired_keys_on_a_low_disk_are_absent_and_are_removed_once_space_returns() {
    for free_bytes in [NO_EXPIRY_BYTES, NO_POP_BYTES, NO_REQUEST_BYTES + 1] {
        let mut host = start_host_with_overdue_keys(free_bytes);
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

        host.set_free_disk_bytes(NO_GROWTH_BYTES, true);
        host.advance_time(1000);
        host.run_until_idle();
        assert_eq!([Table::Data, Table::Requests].map(|table| count_records(&host, table)), [0, 0]);
    }
}

#[test]
fn expiry_at_the_disk_reserve_has_one_bundle_in_flight() {
    let mut host = start_host_with_overdue_keys(NO_GROWTH_BYTES);
    host.run_evaluation();
    assert_eq!(host.pipeline.get_metrics().speculated_bundle_count, 1);
}

#[test]
fn bundles_that_expand_are_accepted_only_as_far_as_their_actual_size_fits() {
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
        // Each bundle takes about 240 kB. A range deletion also needs its bound, which is four times the database.
        let is_deletion = matches!(build_bundle(0).mutations[0], Mutation::DeleteRange { .. });
        let floor_bytes = if is_deletion { NO_REQUEST_BYTES } else { NO_POP_BYTES };
        host.set_free_disk_bytes(floor_bytes + (1 << 20), is_follower_full);
        for index in 0..20 {
            let commit = Operation::new_commit(host.generate_id(), build_bundle(index));
            host.send_request(DATABASE, commit);
        }
        host.run_evaluation();
        let proposed_bytes: usize = host.proposed.iter().map(|entry| entry.len()).sum();
        assert!(proposed_bytes < 400_000, "proposed_bytes is {proposed_bytes}");
        host.run_until_idle();
        assert_eq!(host.replies.len(), 20);
        let expected_counts = if is_deletion { 20..=20 } else { 15..=18 };
        assert!(expected_counts.contains(&host.count_replies(UnknownReason::DiskFull)));
        host.set_free_disk_bytes(NO_EXPIRY_BYTES, is_follower_full);
        let commit = Operation::new_commit(host.generate_id(), build_bundle(19));
        host.execute_operation(commit).unwrap();
    }
}

#[test]
fn each_range_deletion_on_a_low_disk_removes_up_to_10_000_expired_keys() {
    for free_bytes in [NO_EXPIRY_BYTES, NO_POP_BYTES] {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        host.fill_queue(11_000, 10, Some(Expiry::AfterMs(1000)));
        host.set_free_disk_bytes(free_bytes, true);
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
    let mut host = start_host_with_overdue_keys(NO_EXPIRY_BYTES);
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
    host.set_free_disk_bytes(AVAILABLE_BYTES, true);
    host.advance_time(1000);
    host.run_until_idle();
    assert_eq!(host.replica.list_records(Table::Data).len(), 0);
}

#[test]
fn partial_expiry_resumes_after_a_pause() {
    let mut host = start_host_with_overdue_keys(NO_GROWTH_BYTES);
    host.run_evaluation();
    for (free_bytes, expected_row_count) in [(NO_POP_BYTES, 750), (NO_GROWTH_BYTES, 0)] {
        host.set_free_disk_bytes(free_bytes, true);
        host.advance_time(1000);
        host.run_until_idle();
        assert_eq!(host.replica.list_records(Table::Data).len(), expected_row_count);
    }
}

#[test]
fn strong_read_writes_nothing_to_a_disk_without_space_for_requests() {
    for is_follower_full in [false, true] {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        let expiring_set = build_set(key!["expiring"], 1, Some(Expiry::AfterMs(1000)));
        host.execute_mutations(vec![expiring_set, build_set(key!["permanent"], 1, None)]).unwrap();
        let read_key = |host: &mut Host, key, consistency| {
            let read = ReadRequest { keys: vec![key], consistency, ..ReadRequest::default() };
            host.execute_operation(Operation::Read(read))
        };
        host.set_free_disk_bytes(NO_REQUEST_BYTES, is_follower_full);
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
        for free_bytes in [NO_REQUEST_BYTES + 1, 1 << 20] {
            host.set_free_disk_bytes(free_bytes, is_follower_full);
            let result = read_key(&mut host, key!["expiring"], Consistency::Strong);
            assert!(matches!(&result, Ok(Response::Read(read)) if read.entries == [None]), "{result:?}");
        }
    }
}

#[test]
fn strong_reads_of_expiring_keys_share_few_bundles_on_an_exhausted_disk() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let mutations = (1..=500u32).map(|index| build_set(key![index], 1, Some(Expiry::AfterMs(index.into()))));
    host.execute_mutations(mutations.collect()).unwrap();
    host.replies.clear();
    host.set_free_disk_bytes(16 << 20, true);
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

/// An open bug: see `journal/bugs/open/full-disk-refuses-removals.md`.
#[test]
#[should_panic(expected = "3 of 3 requests were refused")]
fn nearly_full_disk_accepts_a_pop_a_deletion_and_a_read_of_an_expired_key() {
    let mut host = start_host_with_overdue_keys(NO_REQUEST_BYTES);
    host.send_mutations(DATABASE, vec![build_pop(1, None)]);
    host.send_mutations(DATABASE, vec![Mutation::Delete { key: key!["queue", 1] }]);
    let read = ReadRequest { keys: vec![key!["queue", 2]], ..ReadRequest::default() };
    host.send_request(DATABASE, Operation::Read(read));
    host.run_until_idle();
    let refused_count = host.count_replies(UnknownReason::DiskFull);
    assert!(refused_count == 0, "{refused_count} of 3 requests were refused");
}

/// An open bug: see `journal/bugs/open/scores-reserve-worst-case.md`.
#[test]
#[should_panic(expected = "the bundle may need")]
fn bundle_of_1000_scores_fits_in_the_space_above_the_reserve() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.set_free_disk_bytes(NO_GROWTH_BYTES + (8 << 20), false);
    let build_score = |index: u32| Mutation::SetScore {
        prefix: key!["top"],
        member: Member::new(index),
        score: 1,
        mode: ScoreMode::Set,
    };
    let token = host.send_mutations(DATABASE, (0..1000).map(build_score).collect());
    host.run_until_idle();
    assert!(matches!(host.replies[&token], Ok(Response::Outcome(_))), "{:?}", host.replies[&token]);
}

#[test]
fn strong_read_writes_only_while_the_free_space_permits_a_deletion() {
    for (free_bytes, is_follower_full) in
        (0..64).flat_map(|index| [(index << 18, false), (index << 18, true)])
    {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        host.execute_mutations(vec![build_set(key!["expiring"], 1, Some(Expiry::AfterMs(1000)))]).unwrap();
        host.set_free_disk_bytes(free_bytes, is_follower_full);
        host.advance_time(2000);
        host.run_until_idle();
        let read = ReadRequest { keys: vec![key!["expiring"]], ..ReadRequest::default() };
        host.send_request(DATABASE, Operation::Read(read));
        let batch_count = host.pipeline.get_metrics().batch_count;
        host.run_until_idle();
        let has_read_written = host.pipeline.get_metrics().batch_count > batch_count;
        assert_eq!(host.count_replies(UnknownReason::DiskFull), usize::from(!has_read_written));
        host.send_mutations(DATABASE, vec![Mutation::Delete { key: key!["other"] }]);
        host.run_until_idle();
        assert_eq!(
            host.count_replies(UnknownReason::DiskFull),
            if has_read_written { 0 } else { 2 },
            "free_bytes is {free_bytes}"
        );
    }
}

#[test]
fn stamped_bundle_waits_while_a_foreign_file_has_taken_its_space() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let build_large_set = |index| Mutation::Set {
        key: key!["large", index],
        value: Value::Bytes(vec![1; 100_000].into()),
        expiry: None,
    };
    let token = host.send_mutations(DATABASE, (0..5).map(build_large_set).collect());
    host.pipeline.advance_stages(host.now).unwrap();
    host.set_free_disk_bytes(1 << 20, false);
    host.run_until_idle();
    assert_eq!((host.replies.get(&token), host.replica.list_records(Table::Data).len()), (None, 0));

    host.set_free_disk_bytes(NO_POP_BYTES, false);
    host.run_until_idle();
    assert!(matches!(host.replies[&token], Ok(Response::Outcome(Outcome::Committed(_)))));
}

#[test]
fn bundle_reserves_no_more_than_the_limits_of_one_evaluation_permit() {
    let build_mutations: [fn(u32) -> Mutation; 3] = [
        |index| {
            let operation = PatchOperation { path: "/gold".into(), action: PatchAction::Remove };
            Mutation::Patch { key: key![index], operations: vec![operation] }
        },
        |index| Mutation::Claim { prefix: key!["queue", index], count: 1000, min_count: 0, lease_ms: 1000 },
        |index| Mutation::Pop {
            prefix: key!["queue", index],
            count: 1000,
            min_count: 0,
            into: Some(key!["taken"]),
        },
    ];
    for build_mutation in build_mutations {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        host.set_free_disk_bytes(NO_GROWTH_BYTES + (8 << 20), false);
        let token = host.send_mutations(DATABASE, (0..1000).map(build_mutation).collect());
        host.run_until_idle();
        assert!(matches!(host.replies[&token], Ok(Response::Outcome(_))), "{:?}", host.replies[&token]);
    }
}
