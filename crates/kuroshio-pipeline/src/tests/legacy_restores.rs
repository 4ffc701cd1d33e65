//! The request records of databases that releases up to `08ba9a9b` restored.

use kuroshio_proto::transfer::{ExportedOutcome, REQUEST_KEY_RANGE, RequestStatus};
use kuroshio_proto::{
    Bundle, Check, DatabaseSettings, Operation, OperationResult, REVISIONS_PER_INCARNATION, RangeRead,
    ReadRequest, RequestId, Response, UnknownReason, codec, key,
};
use kuroshio_state::format::descriptor::Descriptor;
use kuroshio_state::format::layout::{KeySpace, Section};
use kuroshio_state::format::request_record::RequestRecord;
use kuroshio_storage::{StateStore, WriteBatch};

use super::host::{Host, SHARD};
use super::scenarios::{DATABASE, build_add, get_unknown_reason, start_host};
use crate::PipelineConfig;

/// The Unix time in microseconds at which `08ba9a9b` started a restore, and a source's number that the first release exceeded.
const INITIAL_SEQUENCE: u64 = 1_700_000_000_000_000;

fn build_store_key(section: Section, suffix: &[u8]) -> Vec<u8> {
    KeySpace { shard: SHARD, database: DATABASE }.build_key(section, suffix).to_vec()
}

/// Replaces a stored record, and starts an epoch that reads it.
fn replace_record(host: &mut Host, section: Section, suffix: &[u8], value: &[u8]) {
    let mut batch = WriteBatch::default();
    batch.put_key(section.get_table(), &build_store_key(section, suffix), value);
    host.replica.store.write_batch(&batch).unwrap();
    host.change_epoch(0);
}

/// Gives the descriptor the form that it has after an upgrade from `08ba9a9b`.
fn remove_creation_time(host: &mut Host) {
    let key = build_store_key(Section::Descriptor, &[]);
    let records = host.replica.list_records(Section::Descriptor.get_table());
    let mut descriptor =
        Descriptor::decode_record(&records.iter().find(|record| record.0 == key).unwrap().1).unwrap();
    descriptor.header.creation_time_ms = 0;
    let mut value = Vec::new();
    descriptor.encode_into(&mut value);
    replace_record(host, Section::Descriptor, &[], &value);
}

fn export_outcomes(host: &mut Host) -> Vec<ExportedOutcome> {
    let ranges = vec![RangeRead { range: REQUEST_KEY_RANGE, limit: 10, reverse: false, count_only: false }];
    let result = host.execute_operation(Operation::Read(ReadRequest { ranges, ..ReadRequest::default() }));
    let Ok(Response::Read(response)) = result else { panic!("the result is {result:?}, expected a page") };
    response.ranges[0]
        .entries
        .iter()
        .map(|entry| ExportedOutcome::from_value(&entry.value).unwrap())
        .collect()
}

#[test]
fn outcome_of_a_substitute_is_neither_returned_nor_exported() {
    for (min_value, status) in [(0, RequestStatus::Committed), (1, RequestStatus::NotCommitted)] {
        let settings = DatabaseSettings { initial_sequence: INITIAL_SEQUENCE, ..Default::default() };
        let mut host = start_host(PipelineConfig::default(), settings);
        remove_creation_time(&mut host);
        let checks = [0, min_value].map(|min_value| Check::Counter {
            key: key!["absent"],
            at_least: Some(min_value),
            at_most: None,
        });
        let (id, bundle): (RequestId, _) =
            ("order".parse().unwrap(), Bundle { checks: checks.into(), mutations: Vec::new() });
        let commit = Operation::new_commit(id.clone(), bundle.clone());
        let outcome = host.execute_operation(commit.clone());
        assert_eq!(host.execute_operation(Operation::Lookup(id.clone())), outcome);
        assert!(matches!(export_outcomes(&mut host)[..], [ExportedOutcome::Original { .. }]));

        let mut value = Vec::new();
        RequestRecord {
            bundle_hash: Some(bundle.compute_hash()),
            reply: codec::encode::<OperationResult>(&outcome),
        }
        .encode_into(&mut value);
        replace_record(&mut host, Section::PermanentRequests, b"order", &value);
        let retry =
            Operation::new_commit(id.clone(), Bundle { checks: Vec::new(), mutations: vec![build_add()] });
        for operation in [retry, Operation::Lookup(id.clone()), Operation::Cancel(id)] {
            let result = host.execute_operation(operation);
            assert_eq!(get_unknown_reason(&result), Some(UnknownReason::RequestIdExpired), "{result:?}");
        }
        assert_eq!(host.execute_operation(commit), outcome);
        assert_eq!(export_outcomes(&mut host), [ExportedOutcome::Status(status)]);
    }
}

#[test]
fn future_id_of_a_deleted_source_with_high_sequence_numbers_is_exported() {
    let settings = DatabaseSettings { initial_sequence: INITIAL_SEQUENCE, ..Default::default() };
    let mut host = start_host(PipelineConfig::default(), settings);
    let id = RequestId::from_time(host.now.wall_ms + 3_600_000, &[0; 10]);
    host.execute_operation(Operation::new_commit(
        id,
        Bundle { checks: Vec::new(), mutations: vec![build_add()] },
    ))
    .unwrap();
    host.execute_operation(Operation::Delete { revision: 2 }).unwrap();
    let settings =
        DatabaseSettings { initial_sequence: INITIAL_SEQUENCE + 1 + (1 << 40), ..Default::default() };
    host.execute_operation(Operation::Configure { revision: REVISIONS_PER_INCARNATION + 1, settings })
        .unwrap();
    assert_eq!(export_outcomes(&mut host), []);
    remove_creation_time(&mut host);
    assert_eq!(export_outcomes(&mut host), [ExportedOutcome::Status(RequestStatus::Unknown)]);
}
