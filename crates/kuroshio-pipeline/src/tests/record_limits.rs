//! The limits on request records, and the return of their space.

use kuroshio_proto::*;
use kuroshio_state::format::descriptor::Descriptor;
use kuroshio_state::format::layout::Section;
use kuroshio_state::format::legacy_descriptor::encode_version_1;
use kuroshio_storage::{StateStore, Table, WriteBatch};

use super::host::Host;
use super::scenarios::{DATABASE, build_add, build_pop, get_unknown_reason, start_host};
use crate::PipelineConfig;

const VALUE_BYTES: u64 = 64 << 10;
const MAX_RECORD_BYTES: u64 = VALUE_BYTES + 200;
const MAX_REQUEST_BYTES: u64 = 32 << 20;
const REFUSAL: Option<UnknownReason> = Some(UnknownReason::RequestIdQuotaExceeded);

fn build_settings(max_size_bytes: u64) -> DatabaseSettings {
    DatabaseSettings { max_size_bytes, ..DatabaseSettings::default() }
}

fn start_filled_host(max_size_bytes: u64) -> Host {
    let mut host = start_host(PipelineConfig::default(), build_settings(max_size_bytes));
    host.fill_queue(4, VALUE_BYTES as usize, None);
    host
}

/// Returns a commit whose rejection holds a whole value.
fn build_failing_commit(id: RequestId, mutation: Mutation) -> Operation {
    let checks = vec![Check::Versionstamp { key: key!["queue", 3], expected: None }];
    Operation::new_commit(id, Bundle { checks, mutations: vec![mutation] })
}

fn build_delete() -> Mutation {
    Mutation::Delete { key: key!["queue", 2] }
}

fn get_rejection_reason(result: &OperationResult) -> Option<RejectionReason> {
    let Ok(Response::Outcome(Outcome::NotCommitted(rejection))) = result else { return None };
    Some(rejection.reason)
}

impl Host {
    fn describe_database(&mut self) -> DatabaseStatus {
        match self.execute_operation(Operation::Describe) {
            Ok(Response::Database(status)) => status,
            other => panic!("unexpected reply {other:?}"),
        }
    }

    /// Sends 2,000 failing commits at once, and returns each with its result.
    fn execute_failing_commits(&mut self, mutation: &Mutation) -> Vec<(Operation, OperationResult)> {
        let commits: Vec<_> =
            (0..2000).map(|_| build_failing_commit(self.generate_id(), mutation.clone())).collect();
        let tokens: Vec<_> =
            commits.iter().map(|commit| self.send_request(DATABASE, commit.clone())).collect();
        self.run_until_idle();
        commits.into_iter().zip(tokens.iter().map(|token| self.replies.remove(token).unwrap())).collect()
    }

    fn measure_stored_records(&self) -> usize {
        let mut records = self.replica.list_records(Table::History);
        records.retain(|(key, _)| {
            key[size_of::<ShardId>() + size_of::<DatabaseId>()] == Section::TimedRequests as u8
        });
        records.iter().chain(&self.replica.list_records(Table::Requests)).map(|(_, value)| value.len()).sum()
    }

    fn assert_request_bytes(&mut self, limit_bytes: u64) {
        let request_bytes = self.describe_database().request_bytes;
        assert!(
            (limit_bytes..limit_bytes + MAX_RECORD_BYTES).contains(&request_bytes),
            "request_bytes is {request_bytes}"
        );
    }

    fn assert_deletion_and_cancellation_work(&mut self) {
        assert_eq!(self.execute_mutations(vec![build_delete()]), Ok(vec![MutationResult::Empty]));
        let id = self.generate_id();
        self.execute_operation(Operation::Cancel(id)).unwrap();
    }

    fn pass_retention(&mut self) {
        self.advance_time(2 * DatabaseSettings::default().request_retention_ms);
        self.run_until_idle();
    }
}

#[test]
fn concurrent_outcomes_stop_at_the_limit_and_their_space_returns_after_the_retention() {
    let mut host = start_filled_host(1 << 20);
    let results = host.execute_failing_commits(&build_add());
    let [(first_commit, first_result), .., (last_commit, last_result)] = &results[..] else { panic!() };
    assert_eq!((get_unknown_reason(first_result), get_unknown_reason(last_result)), (None, REFUSAL));
    host.change_epoch(0);
    host.assert_request_bytes(MAX_REQUEST_BYTES);

    host.execute_mutations(vec![build_pop(1, None)]).unwrap();
    host.execute_failing_commits(&build_delete());
    host.assert_request_bytes(MAX_REQUEST_BYTES / 2 * 3);
    host.assert_deletion_and_cancellation_work();
    assert_eq!(host.execute_operation(first_commit.clone()), *first_result);
    assert_eq!(get_unknown_reason(&host.execute_operation(last_commit.clone())), REFUSAL);

    host.pass_retention();
    assert_eq!((host.describe_database().request_bytes, host.measure_stored_records()), (0, 0));
    assert_eq!(host.execute_mutations(vec![build_add()]), Ok(vec![MutationResult::Value(Value::Int(1))]));
}

#[test]
fn relocations_use_half_of_the_margin_of_removals_beyond_the_limit() {
    let mut host = start_filled_host(1 << 20);
    host.execute_failing_commits(&build_add());
    let claim = Mutation::Claim { prefix: key!["queue"], count: 1, min_count: 1, lease_ms: 1000 };
    host.execute_mutations(vec![claim.clone()]).unwrap();
    host.execute_failing_commits(&claim);
    host.assert_request_bytes(MAX_REQUEST_BYTES / 4 * 5);
}

#[test]
fn concurrent_string_ids_stop_at_the_margin_of_the_size_quota() {
    let mut host = start_filled_host(1 << 20);
    for index in 0..2000 {
        host.send_request(
            DATABASE,
            build_failing_commit(format!("id-{index}").parse().unwrap(), build_add()),
        );
    }
    host.run_until_idle();
    let size_bytes = host.describe_database().size_bytes;
    assert!(((2 << 20) - MAX_RECORD_BYTES..=2 << 20).contains(&size_bytes), "size_bytes is {size_bytes}");
    assert_eq!(host.count_replies(UnknownReason::RequestIdQuotaExceeded), 2000 - 27);
}

#[test]
fn string_ids_stay_within_the_margin_while_concurrent_rows_fill_the_quota() {
    let mut host = start_host(PipelineConfig::default(), build_settings(1 << 20));
    for index in 0..15 {
        let value = Value::Bytes(vec![7; VALUE_BYTES as usize].into());
        host.send_mutations(DATABASE, vec![Mutation::Set { key: key!["queue", index], value, expiry: None }]);
    }
    let build_id = |index: u32| format!("{index:0128}").parse().unwrap();
    for index in 0..100 {
        host.send_request(DATABASE, build_failing_commit(build_id(index), build_add()));
    }
    host.run_until_idle();
    let size_bytes = host.describe_database().size_bytes;
    assert!(size_bytes <= 2 << 20, "size_bytes is {size_bytes}");
    let mut reasons = host.replies.values().filter_map(get_rejection_reason);
    assert!(reasons.all(|reason| reason == RejectionReason::CheckFailed));

    for index in 100..10_000 {
        host.send_request(DATABASE, Operation::Cancel(build_id(index)));
    }
    host.run_until_idle();
    let size_bytes = host.describe_database().size_bytes;
    assert!(((3 << 20) - 256..=3 << 20).contains(&size_bytes), "size_bytes is {size_bytes}");
}

#[test]
fn outcome_that_exceeds_the_margin_of_string_ids_is_not_recorded() {
    let mut host = start_filled_host(1 << 20);
    let checks = vec![Check::Versionstamp { key: key!["queue", 3], expected: None }; 100];
    let bundle = Bundle { checks, mutations: vec![build_add()] };
    for (id, expected_reason) in [
        ("order".parse().unwrap(), RejectionReason::QuotaExceeded),
        (host.generate_id(), RejectionReason::CheckFailed),
    ] {
        let result = host.execute_operation(Operation::new_commit(id, bundle.clone()));
        assert_eq!(get_rejection_reason(&result), Some(expected_reason));
    }
    assert!(host.describe_database().size_bytes < 1 << 20);
    host.execute_operation(Operation::Cancel("other".parse().unwrap())).unwrap();
}

#[test]
fn removals_work_far_above_a_lowered_limit_and_a_raised_quota_ends_the_refusals() {
    let mut host = start_filled_host(1 << 30);
    host.execute_failing_commits(&build_add());
    host.execute_operation(Operation::Configure { revision: 2, settings: build_settings(1 << 20) }).unwrap();
    assert!(host.describe_database().request_bytes > 3 * MAX_REQUEST_BYTES);
    let commit = build_failing_commit(host.generate_id(), build_add());
    assert_eq!(get_unknown_reason(&host.execute_operation(commit.clone())), REFUSAL);
    host.execute_mutations(vec![build_pop(1, None)]).unwrap();
    host.assert_deletion_and_cancellation_work();
    host.execute_operation(Operation::Configure { revision: 3, settings: build_settings(1 << 30) }).unwrap();
    host.execute_operation(commit).unwrap();
}

#[test]
fn deletion_purges_the_outcomes_and_keeps_the_ids() {
    let mut host = start_filled_host(1 << 20);
    let (old_commit, _) = host.execute_failing_commits(&build_add()).swap_remove(0);
    // The successor has a large outcome before the purge runs.
    host.send_request(DATABASE, Operation::Delete { revision: 2 });
    host.send_request(DATABASE, Operation::Configure { revision: 3, settings: build_settings(1 << 20) });
    host.advance_time(1000);
    let value = Value::Bytes(vec![7; 1000].into());
    host.send_mutations(DATABASE, vec![Mutation::Set { key: key!["queue", 3], value, expiry: None }]);
    let new_commit = build_failing_commit(host.generate_id(), build_add());
    let new_outcome = host.execute_operation(new_commit.clone()).unwrap();

    let stored_bytes = host.measure_stored_records();
    assert!(stored_bytes < 20_000, "stored_bytes is {stored_bytes}");
    assert!((1000..2000).contains(&host.describe_database().request_bytes));
    host.change_epoch(0);
    assert_eq!(
        get_unknown_reason(&host.execute_operation(old_commit)),
        Some(UnknownReason::RequestIdExpired)
    );
    assert_eq!(host.execute_operation(new_commit), Ok(new_outcome));
    host.pass_retention();
    assert_eq!((host.describe_database().request_bytes, host.measure_stored_records()), (0, 0));
}

#[test]
fn deletion_also_purges_small_outcomes() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    for _ in 0..1000 {
        host.send_mutations(DATABASE, vec![build_add()]);
    }
    host.run_until_idle();
    let initial_bytes = host.measure_stored_records();
    host.execute_operation(Operation::Delete { revision: 2 }).unwrap();
    host.advance_time(1000);
    host.run_until_idle();
    let stored_bytes = host.measure_stored_records();
    assert!(
        (1..initial_bytes / 2).contains(&stored_bytes),
        "stored_bytes is {stored_bytes} of {initial_bytes}"
    );
}

#[test]
fn default_limit_holds_two_retentions_of_400_000_small_commits_per_second() {
    let settings = DatabaseSettings::default();
    let mut host = start_host(PipelineConfig::default(), settings.clone());
    host.execute_mutations(vec![build_add(); 4]).unwrap();
    let record_count = 400_000 * 2 * settings.request_retention_ms / 1000;
    let required_bytes = host.describe_database().request_bytes * record_count;
    assert!(
        (record_count..settings.get_max_request_bytes()).contains(&required_bytes),
        "required_bytes is {required_bytes}"
    );
}

/// Starts a new epoch on descriptors of version 1.
pub fn downgrade_descriptors(host: &mut Host) {
    let mut batch = WriteBatch::default();
    for (key, record) in host.replica.list_records(Table::Metadata) {
        let record = encode_version_1(&Descriptor::decode_record(&record).unwrap());
        batch.put_key(Table::Metadata, &key, &record);
    }
    host.replica.store.write_batch(&batch).unwrap();
    host.change_epoch(0);
}

#[test]
fn records_under_a_descriptor_of_version_1_are_returned_and_trimmed() {
    let mut host = start_filled_host(1 << 20);
    let commit = build_failing_commit(host.generate_id(), build_add());
    let outcome = host.execute_operation(commit.clone());
    downgrade_descriptors(&mut host);

    assert_eq!(host.execute_operation(commit), outcome);
    host.execute_mutations(vec![build_add()]).unwrap();
    assert!((1..200).contains(&host.describe_database().request_bytes));
    host.pass_retention();
    assert_eq!((host.describe_database().request_bytes, host.measure_stored_records()), (0, 0));
}
