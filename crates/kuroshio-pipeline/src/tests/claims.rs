//! No entry and no quota blocks a queue.

use std::collections::BTreeSet;

use kuroshio_proto::limits::{CLAIM_KEY_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES};
use kuroshio_proto::*;
use kuroshio_state::format::lease_key::parse_lease_end_ms;

use super::host::Host;
use super::scenarios::{DATABASE, build_add, build_pop, build_set, start_host};
use crate::PipelineConfig;

const LEASE_MS: u64 = 1000;

fn start_host_with_quota(max_size_bytes: u64) -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings { max_size_bytes, ..DatabaseSettings::default() })
}

fn build_claim(count: u32, min_count: u32) -> Mutation {
    Mutation::Claim { prefix: key!["queue"], count, min_count, lease_ms: LEASE_MS }
}

fn take_entries(host: &mut Host, mutation: Mutation) -> Result<Vec<Entry>, RejectionReason> {
    match host.execute_mutations(vec![mutation])?.pop() {
        Some(MutationResult::Entries(entries)) => Ok(entries),
        other => panic!("the result is {other:?}, expected entries"),
    }
}

fn count_claimed_entries(host: &mut Host, count: u32, min_count: u32) -> Result<usize, RejectionReason> {
    take_entries(host, build_claim(count, min_count)).map(|entries| entries.len())
}

#[test]
fn entries_of_one_name_get_distinct_leases() {
    let mut host = start_host_with_quota(1 << 30);
    let set = build_set(key!["queue", "alice"], 1, None);
    // Each claim meets the running leases of the earlier ones, which end in the same millisecond.
    for _ in 0..200 {
        host.execute_mutations(vec![set.clone(), build_claim(1, 1)]).unwrap();
    }
    host.execute_mutations(vec![set]).unwrap();
    host.advance_time(2 * LEASE_MS);
    host.change_epoch(0);
    let entries = take_entries(&mut host, build_claim(1000, 1)).unwrap();
    let ends_ms = BTreeSet::from_iter(entries.iter().map(|entry| parse_lease_end_ms(&entry.key).unwrap()));
    assert_eq!((ends_ms.len(), ends_ms.first()), (201, Some(&(host.now.wall_ms + LEASE_MS))));
    assert_eq!(count_claimed_entries(&mut host, 1000, 0), Ok(0));
}

#[test]
fn claim_passes_keys_without_room_for_a_lease_and_reports_them_when_no_other_remains() {
    let mut host = start_host_with_quota(1 << 30);
    let build_entry = |index: usize, key_bytes: usize| {
        let width = key_bytes - key!["queue", ""].len();
        build_set(key!["queue", format!("{index:0width$}")], 1, None)
    };
    let max_key_bytes = MAX_KEY_BYTES - CLAIM_KEY_BYTES;
    let long_entries = (0..50).map(|index| build_entry(index, max_key_bytes + 1));
    let other_entries = (1..=5).map(|index| build_entry(index, max_key_bytes - 5 + index));
    host.execute_mutations(long_entries.chain(other_entries).collect()).unwrap();
    host.execute_mutations(vec![build_set(key!["queue", 1], 1, None)]).unwrap();
    host.change_epoch(0);
    assert_eq!(count_claimed_entries(&mut host, 100, 100), Err(RejectionReason::TooFewEntries));
    assert_eq!(count_claimed_entries(&mut host, 7, 7), Err(RejectionReason::ResultTooLarge));
    assert_eq!(host.execute_mutations(vec![build_claim(1, 1), build_claim(1, 1)]).map(drop), Ok(()));
    assert_eq!(count_claimed_entries(&mut host, 10, 0), Ok(4));
    assert_eq!(count_claimed_entries(&mut host, 10, 0), Err(RejectionReason::ResultTooLarge));
    host.advance_time(2 * LEASE_MS);
    assert_eq!(count_claimed_entries(&mut host, 10, 0), Ok(6));
    host.execute_mutations(vec![build_pop(50, None)]).unwrap();
    assert_eq!(count_claimed_entries(&mut host, 10, 0), Ok(0));
}

#[test]
fn claim_ends_before_the_entry_that_its_result_cannot_hold() {
    let mut host = start_host_with_quota(1 << 30);
    host.fill_queue(5, MAX_VALUE_BYTES, None);
    for _ in 0..2 {
        assert_eq!(count_claimed_entries(&mut host, 10, 4), Err(RejectionReason::ResultTooLarge));
        assert_eq!([0, 1].map(|min_count| count_claimed_entries(&mut host, 10, min_count)), [Ok(3), Ok(2)]);
        assert_eq!(count_claimed_entries(&mut host, 10, 0), Ok(0));
        host.advance_time(2 * LEASE_MS);
    }
}

#[test]
fn queue_is_drained_when_entries_have_filled_the_quota_and_string_ids_its_margin() {
    let move_entries =
        Mutation::Pop { prefix: key!["queue"], count: 100, min_count: 0, into: Some(key!["processing"]) };
    for (mutation, moved_prefix) in
        [(build_claim(100, 0), key!["$claim"]), (move_entries, key!["processing"])]
    {
        // Each row takes 100 bytes.
        let mut host = start_host_with_quota(100_000);
        host.fill_queue(1000, 68, None);
        for index in 0..10_000 {
            let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add()] };
            host.send_request(
                DATABASE,
                Operation::new_commit(format!("{index:0128}").parse().unwrap(), bundle),
            );
        }
        host.run_until_idle();
        assert!(host.count_replies(UnknownReason::RequestIdQuotaExceeded) > 0);
        assert_eq!(
            host.execute_mutations(vec![mutation.clone(), build_add()]),
            Err(RejectionReason::QuotaExceeded)
        );
        for _ in 0..10 {
            assert_eq!(take_entries(&mut host, mutation.clone()).map(|entries| entries.len()), Ok(100));
            let range = KeyRange::from_prefix(&moved_prefix);
            host.execute_mutations(vec![Mutation::DeleteRange { range }]).unwrap();
        }
    }
}

#[test]
fn relocations_stop_at_their_margin_and_leave_room_for_acknowledgments() {
    let mut host = start_host_with_quota(100_000);
    host.fill_queue(1000, 68, None);
    let pop = build_pop(1, Some(key!["x".repeat(2000)]));
    let moved_count = (0..1000).take_while(|_| host.execute_mutations(vec![pop.clone()]).is_ok()).count();
    assert_eq!(moved_count, (3 << 19) / 1995);
    assert_eq!(host.execute_mutations(vec![pop]), Err(RejectionReason::QuotaExceeded));
    let bundle = Bundle { checks: Vec::new(), mutations: vec![Mutation::Delete { key: key!["queue", 999] }] };
    let result = host.execute_operation(Operation::new_commit("acknowledgment".parse().unwrap(), bundle));
    assert!(matches!(result, Ok(Response::Outcome(Outcome::Committed(_)))), "{result:?}");
}

/// See `journal/bugs/open/claim-passes-long-keys.md`.
#[test]
#[should_panic(expected = "a claim does not deliver the longest key")]
fn claim_delivers_the_longest_key() {
    let mut host = start_host_with_quota(1 << 30);
    let name = "a".repeat(MAX_KEY_BYTES - key!["queue", ""].len());
    host.execute_mutations(vec![build_set(key!["queue", name], 1, None)]).unwrap();
    assert_eq!(count_claimed_entries(&mut host, 1, 1), Ok(1), "a claim does not deliver the longest key");
}

#[test]
fn delayed_entry_is_claimed_only_when_it_is_due() {
    let mut host = start_host_with_quota(1 << 30);
    let build_push = |value: i64, delay_ms| Mutation::for_push(key!["queue"], value.into(), None, delay_ms);
    let results =
        host.execute_mutations(vec![build_push(1, 300), build_push(2, 200), build_push(3, 100)]).unwrap();
    let MutationResult::Key(cancelled_key) = results[2].clone() else {
        panic!("the results are {results:?}")
    };
    assert_eq!(parse_lease_end_ms(&cancelled_key), Some(host.now.wall_ms + 100));
    host.execute_mutations(vec![Mutation::Delete { key: cancelled_key }]).unwrap();
    for (elapsed_ms, expected) in [(199, vec![]), (1, vec![Value::Int(2)]), (100, vec![Value::Int(1)])] {
        host.advance_time(elapsed_ms);
        let pop = Mutation::Pop { prefix: key!["queue"], count: 1, min_count: 0, into: None };
        assert_eq!(take_entries(&mut host, pop), Ok(Vec::new()));
        let entries = take_entries(&mut host, build_claim(10, 0)).unwrap();
        assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.value)), expected);
    }
}
