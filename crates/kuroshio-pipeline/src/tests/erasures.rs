//! What an erasure removes, when it does so, and what its sweep costs.

use kuroshio_proto::*;
use kuroshio_state::format::erasure::{ErasureFilter, ErasureQueue};
use kuroshio_state::format::recorded_reply::find_result;
use kuroshio_state::list_request_sizes;
use kuroshio_storage::{StateStore, Table};

use super::full_disk::{NO_POP_BYTES, NO_REQUEST_BYTES};
use super::host::{Host, SHARD};
use super::purges::fetch_status;
use super::scenarios::{DATABASE, start_host};
use crate::PipelineConfig;

const SECRET: &str = "private document";

fn build_erasure() -> Vec<Mutation> {
    Bundle::from_erased_range(KeyRange::from_prefix(&key!["player"])).mutations
}

fn build_failing_commit(id: RequestId) -> Operation {
    let checks = vec![Check::Versionstamp { key: key!["player", 1], expected: None }];
    Operation::new_commit(id, Bundle { checks, mutations: Vec::new() })
}

fn start_host_with_player(config: PipelineConfig) -> Host {
    let mut host = start_host(config, DatabaseSettings::default());
    host.execute_mutations(vec![Mutation::Set {
        key: key!["player", 1],
        value: SECRET.into(),
        expiry: None,
    }])
    .unwrap();
    host
}

/// Records the document under `count` permanent ids and as many UUIDv7s, and returns the ids.
fn record_failed_checks(host: &mut Host, count: usize) -> Vec<RequestId> {
    let ids = Vec::from_iter(
        (0..count).flat_map(|index| [format!("order-{index}").parse().unwrap(), host.generate_id()]),
    );
    ids.iter().for_each(|id| _ = host.send_request(DATABASE, build_failing_commit(id.clone())));
    host.run_until_idle();
    ids
}

/// The feed has one more copy.
fn count_recorded_copies(host: &Host) -> usize {
    let records =
        [Table::Requests, Table::History].into_iter().flat_map(|table| host.list_all_records(table));
    records.map(|(_, value)| String::from_utf8_lossy(&value).matches(SECRET).count()).sum::<usize>() - 1
}

fn is_erased(result: &OperationResult) -> bool {
    result.as_ref().unwrap().get_outcome().unwrap().is_erased()
}

fn commit_without_apply(host: &mut Host) {
    for _ in 0..3 {
        host.run_evaluation();
        while host.commit_entry().is_some() || host.confirm_barrier().is_some() {}
    }
}

#[test]
fn erasure_removes_only_the_earlier_values_of_its_range() {
    let mut host = start_host_with_player(PipelineConfig::default());
    let build_add =
        |key| Mutation::Counter { key, operation: CounterOperation::Add(5, Bounds::default()), expiry: None };
    let build_set = |key| Mutation::Set { key, value: 1.into(), expiry: None };
    let erased_range = KeyRange { start: key!["jobs", 2], end: key!["z"] };
    let mutations = vec![
        build_add(key!["player", "gold"]),
        build_add(key!["bank"]),
        Mutation::SetScore { prefix: key!["top"], member: Member::new(1), score: 9, mode: ScoreMode::Set },
        build_set(key!["jobs", 1]),
        build_set(key!["jobs", 2]),
        Mutation::Claim { prefix: key!["jobs"], count: 2, min_count: 2, lease_ms: 1000 },
        Mutation::Erase { range: erased_range.clone(), before_sequence: None },
    ];
    let commit = Operation::new_commit(host.generate_id(), Bundle { checks: Vec::new(), mutations });
    let original = host.execute_operation(commit.clone());
    let Ok(Response::Outcome(Outcome::Committed(mut expected))) = original.clone() else {
        panic!("{original:?}")
    };
    let before_sequence = Some(expected.versionstamp.sequence);
    host.execute_mutations(vec![Mutation::Erase { range: erased_range.clone(), before_sequence }]).unwrap();
    assert_eq!(host.execute_operation(commit.clone()), original);

    host.execute_mutations(Bundle::from_erased_range(erased_range).mutations).unwrap();
    let MutationResult::Entries(entries) = &expected.results[5] else { panic!("{expected:?}") };
    expected.results[5] = MutationResult::RemainingEntries(entries[..1].to_vec());
    [expected.results[0], expected.results[2]] = [MutationResult::Erased, MutationResult::Erased];
    assert_eq!(host.execute_operation(commit), Ok(Response::Outcome(Outcome::Committed(expected))));
}

#[test]
fn unapplied_record_is_erased_by_a_committed_erasure_and_not_by_a_discarded_one() {
    let mut host = start_host_with_player(PipelineConfig::default());
    for is_committed in [false, true] {
        let commit = build_failing_commit(host.generate_id());
        host.send_request(DATABASE, commit.clone());
        commit_without_apply(&mut host);
        host.send_mutations(DATABASE, build_erasure());
        host.run_evaluation();
        let early_token = host.send_request(DATABASE, commit.clone());
        host.run_evaluation();
        host.confirm_barrier();
        host.run_evaluation();
        assert!(!is_erased(&host.replies[&early_token]));
        if !is_committed {
            host.change_epoch(0);
        }
        commit_without_apply(&mut host);
        let token = host.send_request(DATABASE, commit);
        commit_without_apply(&mut host);
        assert_eq!(is_erased(&host.replies[&token]), is_committed);
    }
}

#[test]
fn retry_that_joins_a_lookup_from_before_the_erasure_is_erased() {
    let mut host = start_host_with_player(PipelineConfig { job_read_count: 0, ..PipelineConfig::default() });
    let commit = build_failing_commit(record_failed_checks(&mut host, 1).remove(0));
    host.send_request(DATABASE, commit.clone());
    host.advance_pipeline();
    let lookup = host.jobs.pop().unwrap();
    host.execute_mutations(build_erasure()).unwrap();
    assert_eq!(fetch_status(&mut host).erasure_count, 0);
    host.jobs.push(lookup);
    assert!(is_erased(&host.execute_operation(commit)));
}

#[test]
fn sweep_is_paced_and_outlasts_a_failover_and_a_full_disk() {
    let mut host = start_host_with_player(PipelineConfig::default());
    let ids = record_failed_checks(&mut host, 5000);
    let status = fetch_status(&mut host);
    host.set_free_disk_bytes(NO_POP_BYTES, false);
    host.execute_mutations(build_erasure()).unwrap();
    let mut copy_count = count_recorded_copies(&host);
    assert!((8500..ids.len()).contains(&copy_count), "copy_count is {copy_count} after one run");

    host.set_free_disk_bytes(NO_REQUEST_BYTES, false);
    host.change_epoch(0);
    host.advance_time(2000);
    for id in ids.iter().step_by(999) {
        assert!(is_erased(&host.execute_operation(Operation::Lookup(id.clone()))), "{id}");
    }
    assert_eq!(count_recorded_copies(&host), copy_count);

    host.set_free_disk_bytes(1 << 40, false);
    while copy_count > 0 {
        assert_eq!(fetch_status(&mut host).erasure_count, 1);
        let previous_count = count_recorded_copies(&host);
        host.advance_time(10);
        host.run_until_idle();
        copy_count = count_recorded_copies(&host);
        assert!(previous_count - copy_count < 5500, "one run left {copy_count} of {previous_count} copies");
    }
    let erased_status = fetch_status(&mut host);
    assert_eq!(erased_status.erasure_count, 0);
    assert!(erased_status.size_bytes < status.size_bytes - 5000 * SECRET.len() as u64, "{erased_status:?}");
    for (_, request_bytes, stored_bytes) in
        list_request_sizes(SHARD, &*host.replica.store.take_snapshot()).unwrap()
    {
        assert_eq!(request_bytes, stored_bytes);
    }
}

#[test]
fn retry_between_a_deletion_and_a_creation_returns_no_erased_value() {
    for is_record_applied in [true, false] {
        let mut host = start_host_with_player(PipelineConfig::default());
        let id = host.generate_id();
        host.send_request(DATABASE, build_failing_commit(id.clone()));
        if is_record_applied {
            host.run_until_idle()
        } else {
            commit_without_apply(&mut host)
        }
        host.send_mutations(DATABASE, build_erasure());
        host.send_request(DATABASE, Operation::Delete { revision: 2 });
        commit_without_apply(&mut host);

        // The creation commits before the read barrier of the retry.
        let token = host.send_request(DATABASE, build_failing_commit(id));
        let creation =
            host.send_request(DATABASE, Operation::Configure { revision: 3, settings: Default::default() });
        for _ in 0..3 {
            host.run_evaluation();
            while host.commit_entry().is_some() {}
            host.write_entries(host.committed.len());
            host.report_applied_entries();
        }
        assert!(host.replies[&creation].is_ok() && !host.replies.contains_key(&token));
        host.run_until_idle();
        let result = &host.replies[&token];
        assert!(
            matches!(result, Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound),
            "{result:?}"
        );
    }
}

#[test]
fn erasure_removes_the_entries_that_a_pop_has_moved_into_its_range() {
    let mut host = start_host_with_player(PipelineConfig::default());
    let build_set = |index: u32| Mutation::Set { key: key!["jobs", index], value: 1.into(), expiry: None };
    let build_pop = |count, into| Mutation::Pop { prefix: key!["jobs"], count, min_count: count, into };
    let mut mutations = Vec::from_iter((1..=4).map(build_set));
    mutations.extend([
        build_pop(1, None),
        build_pop(3, Some(key!["player", "inbox"])),
        Mutation::Counter { key: key!["bank"], operation: CounterOperation::UnsignedMax(5), expiry: None },
    ]);
    let commit = Operation::new_commit("move".parse().unwrap(), Bundle { checks: Vec::new(), mutations });
    let Ok(Response::Outcome(Outcome::Committed(mut expected))) = host.execute_operation(commit.clone())
    else {
        panic!("expected a commit")
    };
    let MutationResult::Entries(entries) = expected.results[5].clone() else { panic!("{expected:?}") };
    // The later erasures apply to a record that a sweep has rewritten.
    for (erased_count, index) in (1..).zip(2..=4u32) {
        let range =
            KeyRange { start: key!["player", "inbox", index], end: key!["player", "inbox", index + 1] };
        host.execute_mutations(Bundle::from_erased_range(range).mutations).unwrap();
        host.advance_time(2000);
        assert_eq!(fetch_status(&mut host).erasure_count, 0);
        expected.results[5] = MutationResult::RemainingEntries(entries[erased_count..].to_vec());
        let outcome = Outcome::Committed(expected.clone());
        assert_eq!(host.execute_operation(commit.clone()), Ok(Response::Outcome(outcome)));
    }
}

#[test]
fn every_later_erasure_removes_a_counter_result_without_a_key() {
    let mut host = start_host_with_player(PipelineConfig::default());
    let operation = CounterOperation::UnsignedMax(0);
    let mutations = vec![Mutation::Counter { key: key!["player", "gold"], operation, expiry: None }];
    let commit = Operation::new_commit(host.generate_id(), Bundle { checks: Vec::new(), mutations });
    let result = host.execute_operation(commit);
    // Release `08ba9a9b` recorded only the result.
    let (reply, sequence) = (codec::encode(&result), result.unwrap().get_outcome().unwrap().get_sequence());
    let erase_reply = |before_sequence| {
        let erasures = vec![Erasure { range: KeyRange::from_prefix(&key!["player"]), before_sequence }];
        ErasureFilter::from(&ErasureQueue { erasures, ..ErasureQueue::default() })
            .erase_reply(&reply)
            .unwrap()
    };
    assert_eq!(erase_reply(sequence), None);
    let erased_reply = erase_reply(sequence + 1).unwrap();
    assert!(erased_reply.len() <= reply.len(), "{erased_reply:?} is longer than {reply:?}");
    assert!(is_erased(&codec::decode(find_result(&erased_reply).unwrap()).unwrap()));
}
