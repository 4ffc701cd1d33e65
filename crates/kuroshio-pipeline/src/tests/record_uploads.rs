//! A record upload takes every real outcome, and nothing that expands beyond one.

use bytes::Bytes;
use kuroshio_proto::limits::*;
use kuroshio_proto::transfer::{ExportedOutcome, build_load_key};
use kuroshio_proto::*;

use super::host::Host;
use super::scenarios::{DATABASE, start_host};
use crate::PipelineConfig;

const LOAD_ID: u64 = 7;
const VERSIONSTAMP: Versionstamp = Versionstamp { sequence: u64::MAX, term: u16::MAX };

fn start_loading_host() -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings { load_id: Some(LOAD_ID), ..Default::default() })
}

fn send_load_bundle(host: &mut Host, checked_keys: Vec<Key>, key: Key, content: Bytes) -> u64 {
    let keys = [build_load_key(LOAD_ID)].into_iter().chain(checked_keys);
    let checks = keys.map(|key| Check::Versionstamp { key, expected: None }).collect();
    let bundle =
        Bundle { checks, mutations: vec![Mutation::Set { key, value: Value::Bytes(content), expiry: None }] };
    let id = host.generate_id();
    host.send_request(DATABASE, Operation::new_commit(id, bundle))
}

/// Stores the chunks of `outcome`, and sends its upload to a new leader. With `shares_chunks`, equal chunks have one key.
fn send_upload(host: &mut Host, outcome: &Outcome, shares_chunks: bool) -> u64 {
    let record = codec::encode(&ExportedOutcome::Original { bundle_hash: None, outcome: outcome.clone() });
    let chunks = Vec::from_iter(record.chunks(MAX_VALUE_BYTES));
    let mut keys = Vec::new();
    for (index, chunk) in chunks.iter().enumerate() {
        let first_index = chunks.iter().position(|other| shares_chunks && other == chunk);
        keys.push(key![first_index.unwrap_or(index) as u32]);
        send_load_bundle(host, Vec::new(), keys[index].clone(), record.slice_ref(chunk));
        host.run_until_idle();
    }
    host.change_epoch(0);
    send_load_bundle(host, keys, build_load_key(LOAD_ID), Bytes::new())
}

/// Returns whether the upload of `outcome` is recorded, and otherwise requires its rejection.
fn upload_outcome(outcome: &Outcome, shares_chunks: bool) -> bool {
    let mut host = start_loading_host();
    let token = send_upload(&mut host, outcome, shares_chunks);
    host.run_until_idle();
    match host.replies[&token].as_ref().unwrap().get_outcome().unwrap() {
        Outcome::NotCommitted(Rejection { reason: RejectionReason::TypeMismatch, .. }) => false,
        recorded => {
            assert!(recorded == outcome, "the upload has another outcome");
            true
        }
    }
}

fn build_entry(key: Key, value: Value) -> Entry {
    Entry { key, value, versionstamp: VERSIONSTAMP, expires_at_ms: Some(u64::MAX) }
}

fn build_commit(results: Vec<MutationResult>) -> Outcome {
    Outcome::Committed(Commit { versionstamp: VERSIONSTAMP, time_ms: 1, results })
}

fn build_failed_checks(check_count: usize, value_bytes: usize) -> Outcome {
    let entry = Some(build_entry(key!["x".repeat(MAX_KEY_BYTES - 2)], vec![0; value_bytes].into()));
    let failed_checks = vec![FailedCheck { index: 0, entry, is_erased: false }; check_count];
    let reason = RejectionReason::CheckFailed;
    Outcome::NotCommitted(Rejection {
        sequence: 1,
        time_ms: 1,
        reason,
        mutation_index: None,
        patch_failure: None,
        failed_checks,
    })
}

/// Returns a commit with `result_count` results of `entry_count` entries.
fn build_pops(result_count: usize, entry_count: usize, key_bytes: usize) -> Outcome {
    let entry = build_entry(key!["x".repeat(key_bytes - 2)], Value::Int(i64::MIN));
    build_commit(vec![MutationResult::Entries(vec![entry; entry_count]); result_count])
}

#[test]
fn largest_real_outcomes_are_recorded() {
    assert!(upload_outcome(&build_failed_checks(97, MAX_VALUE_BYTES), false));
    assert!(upload_outcome(&build_pops(MAX_MUTATION_COUNT, 10, 122), false));
}

#[test]
fn outcome_beyond_a_limit_of_bundles_is_rejected() {
    let outcomes = [
        build_commit(vec![MutationResult::Empty; MAX_MUTATION_COUNT + 1]),
        build_commit(vec![MutationResult::Empty; 1_000_000]),
        build_pops(11, 1000, 2),
        build_pops(10, 1000, 200),
        build_pops(1, 1, MAX_KEY_BYTES + 1),
        build_failed_checks(MAX_CHECK_COUNT + 1, 0),
        build_failed_checks(1, MAX_VALUE_BYTES + 1),
    ];
    assert_eq!(outcomes.map(|outcome| upload_outcome(&outcome, false)), [false; 7]);
}

#[test]
fn decoding_stops_at_the_structure_of_the_largest_outcome() {
    let encoding = codec::encode(&vec![MutationResult::Empty; 1000]);
    assert!(codec::decode_bounded::<Vec<MutationResult>>(&encoding, 1002).is_ok());
    assert!(codec::decode_bounded::<Vec<MutationResult>>(&encoding, 1001).is_err());
}

#[test]
fn repeated_chunk_is_rejected() {
    // Each failed check has the size of one chunk.
    let measure_checks = |count| codec::measure_encoding(&build_failed_checks(count, 200_000));
    let value_bytes = MAX_VALUE_BYTES + 200_000 - (measure_checks(2) - measure_checks(1));
    let outcome = build_failed_checks(4, value_bytes);
    assert_eq!([false, true].map(|shares_chunks| upload_outcome(&outcome, shares_chunks)), [true, false]);
}

#[test]
fn large_upload_is_decoded_in_a_job() {
    let mut host = start_loading_host();
    send_upload(&mut host, &build_failed_checks(20, MAX_VALUE_BYTES), false);
    let mut has_decoding_job = false;
    while host.proposed.is_empty() {
        host.finish_jobs();
        host.advance_pipeline();
        has_decoding_job |=
            host.jobs.iter().any(|job| matches!(*job.task, crate::job::Task::DecodeUpload { .. }));
    }
    assert!(has_decoding_job);
}

#[test]
fn outcome_of_expressions_is_recorded_only_from_cluster_version_9() {
    let row_keys = vec![key!["k".repeat(MAX_KEY_BYTES - 2)]; MAX_NAMED_ROW_COUNT];
    let build_commit =
        |result| Outcome::Committed(Commit { versionstamp: VERSIONSTAMP, time_ms: 1, results: vec![result] });
    let failure =
        ExpressionFailure { location: ExpressionLocation::Check(0), error: ExpressionError::Overflow };
    let reason = RejectionReason::ExpressionFailed(failure);
    for (outcome, result_keys) in [
        (build_commit(MutationResult::Skipped), Vec::new()),
        (
            build_commit(MutationResult::Value("text".into())),
            vec![transfer::build_return_key(row_keys.iter())],
        ),
        (
            Outcome::NotCommitted(Rejection {
                sequence: 1,
                time_ms: 1,
                reason,
                mutation_index: None,
                patch_failure: None,
                failed_checks: Vec::new(),
            }),
            Vec::new(),
        ),
    ] {
        let record = codec::encode(&ExportedOutcome::from_record(None, outcome.clone(), result_keys));
        for cluster_version in [ProtocolVersion::V8, ProtocolVersion::V9] {
            let settings = DatabaseSettings { load_id: Some(LOAD_ID), ..Default::default() };
            // A database with partitions always has version 9.
            let mut host = crate::tests::scenarios::start_host(
                PipelineConfig { cluster_version, ..Default::default() },
                settings,
            );
            let token = send_load_bundle(&mut host, Vec::new(), build_load_key(LOAD_ID), record.clone());
            host.run_until_idle();
            let is_recorded = host.replies[&token].as_ref().unwrap().get_outcome() == Some(&outcome);
            assert_eq!(is_recorded, cluster_version == ProtocolVersion::V9, "{outcome:?}");
        }
    }
}
