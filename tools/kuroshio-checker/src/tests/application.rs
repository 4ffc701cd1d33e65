//! Valid application calls pass, and each corruption of one is reported with the expected kind.

use kuroshio_proto::*;

use super::server::*;
use crate::ViolationKind::{self, *};
use crate::{ApplicationCall, Exchange, WriteResult, check_history};

/// A call whose times are in milliseconds. Sequence n is evaluated from n to n + 0.5 ms.
type TimedExchange = (f64, f64, Exchange);

fn build_bundle(name: &str) -> Bundle {
    Bundle { checks: vec![], mutations: vec![build_add(key![name], 1)] }
}

/// Adds 1 to `a`, `b`, `a` and `a` under the ids 1 to 4. Keeps the native calls of `recorded_sequences` only.
fn find_violation(recorded_sequences: &[u64], exchanges: Vec<TimedExchange>) -> Option<ViolationKind> {
    let mut server = SerialServer::new();
    for (sequence, name) in (1..).zip(["a", "b", "a", "a"]) {
        server.commit_bundle(&sequence.to_string(), vec![], build_bundle(name).mutations);
        if !recorded_sequences.contains(&sequence) {
            server.history.calls.pop();
        }
    }
    check_exchanges(server, exchanges)
}

fn check_exchanges(mut server: SerialServer, exchanges: Vec<TimedExchange>) -> Option<ViolationKind> {
    for (start_ms, end_ms, exchange) in exchanges {
        let (start_us, end_us) = ((start_ms * 1000.0) as u64, (end_ms * 1000.0) as u64);
        server.history.record_application_call(ApplicationCall {
            client_name: "test",
            start_us,
            end_us,
            exchange,
        });
    }
    server.now_us = 10_000;
    check_history(&server.close_history(true)).err().map(|violation| violation.kind)
}

fn check_reads(exchanges: Vec<TimedExchange>) -> Option<ViolationKind> {
    find_violation(&[1, 2, 3, 4], exchanges)
}

fn build_commit(sequence: u64) -> WriteResult {
    WriteResult::Committed(Versionstamp { sequence, term: 1 })
}

fn build_write(request_id: Option<&str>, name: &str, result: WriteResult) -> Exchange {
    Exchange::Write {
        request_id: request_id.map(|id| id.parse().unwrap()),
        bundle: build_bundle(name),
        result,
    }
}

fn build_entry(name: &str, value: i64, sequence: u64) -> Entry {
    let versionstamp = Versionstamp { sequence, term: 1 };
    Entry { key: key![name], value: Value::Int(value), versionstamp, expires_at_ms: None }
}

/// Returns a read of `a` as of `a_sequence` and of `b` as of `b_sequence`.
fn build_snapshot(
    a_sequence: usize,
    b_sequence: usize,
    consistency: Consistency,
    watch_id: Option<u64>,
) -> Exchange {
    let a_state = [None, Some((1, 1)), Some((1, 1)), Some((2, 3)), Some((3, 4))][a_sequence];
    let a_entry = a_state.map(|(value, sequence)| build_entry("a", value, sequence));
    let entries = vec![a_entry, (b_sequence >= 2).then(|| build_entry("b", 1, 2))];
    let request = ReadRequest { keys: vec![key!["a"], key!["b"]], consistency, ..ReadRequest::default() };
    Exchange::Snapshot { request, entries, ranges: vec![], watch_id }
}

fn build_read(sequence: usize) -> Exchange {
    build_snapshot(sequence, sequence, Consistency::Strong, None)
}

#[test]
fn write_without_an_id_explains_at_most_one_event() {
    for result in [build_commit(4), WriteResult::Unknown] {
        let write = (2.9, 4.5, build_write(None, "a", result));
        assert_eq!(find_violation(&[1, 2, 3], vec![write.clone()]), None);
        assert_eq!(find_violation(&[1, 2], vec![write]), Some(UnexplainedEffect));
    }
    assert_eq!(check_reads(vec![(0.0, 1.0, build_write(None, "a", WriteResult::Unknown))]), None);
}

#[test]
fn rejected_write_explains_no_change() {
    for result in [WriteResult::CheckFailed, WriteResult::NoEffect] {
        let write = (3.9, 4.5, build_write(None, "a", result));
        assert_eq!(find_violation(&[1, 2, 3], vec![write]), Some(UnexplainedEffect));
    }
}

#[test]
fn acknowledged_write_must_be_the_event_that_it_names() {
    let check_write = |recorded_sequences: &[u64], start_ms, name, result| {
        find_violation(recorded_sequences, vec![(start_ms, 4.9, build_write(None, name, result))])
    };
    let other_term = WriteResult::Committed(Versionstamp { sequence: 4, term: 2 });
    assert_eq!(check_write(&[1, 2, 3, 4], 3.9, "a", build_commit(5)), Some(RealTimeOrder));
    assert_eq!(check_write(&[1, 2, 3, 4], 3.9, "a", build_commit(4)), Some(SequenceReuse));
    assert_eq!(check_write(&[1, 2, 3], 3.9, "b", build_commit(4)), Some(WrongFeed));
    assert_eq!(check_write(&[1, 2, 3], 3.9, "a", other_term), Some(WrongOutcome));
    assert_eq!(check_write(&[1, 2, 4], 4.6, "a", build_commit(3)), Some(RealTimeOrder));
}

#[test]
fn results_for_one_request_id_must_agree() {
    let check_retry = |result| {
        let original = (3.9, 4.5, build_write(Some("4"), "a", build_commit(4)));
        find_violation(&[1, 2, 3], vec![original, (5.0, 6.0, build_write(Some("4"), "a", result))])
    };
    assert_eq!(check_retry(build_commit(4)), None);
    assert_eq!(check_retry(WriteResult::Unknown), None);
    assert_eq!(check_retry(build_commit(3)), Some(UnstableOutcome));
    assert_eq!(check_retry(WriteResult::CheckFailed), Some(UnstableOutcome));
}

#[test]
fn failed_check_needs_a_state_in_which_it_fails_and_takes_one_number() {
    let check_write = |start_ms, end_ms, rejection_count| {
        let checks = vec![Check::Versionstamp { key: key!["a"], expected: None }];
        let mut server = SerialServer::new();
        server.commit_bundle("add", vec![], build_bundle("a").mutations);
        for index in 0..rejection_count {
            server.commit_bundle(&format!("rejection-{index}"), checks.clone(), vec![]);
            server.history.calls.pop();
        }
        let bundle = Bundle { checks, mutations: vec![] };
        let write = Exchange::Write { request_id: None, bundle, result: WriteResult::CheckFailed };
        check_exchanges(server, vec![(start_ms, end_ms, write)])
    };
    assert_eq!(check_write(1.9, 3.5, 1), None);
    assert_eq!(check_write(1.9, 3.5, 2), Some(SequenceGap));
    assert_eq!(check_write(0.1, 0.9, 0), Some(WrongOutcome));
}

#[test]
fn read_must_be_one_state_from_its_own_interval() {
    let check_read = |exchange| check_reads(vec![(2.6, 3.2, exchange)]);
    let violations = [1, 2, 3, 4].map(|sequence| check_read(build_read(sequence)));
    assert_eq!(violations, [Some(WrongRead), None, None, Some(WrongRead)]);
    let violations =
        [(1, 1), (3, 1), (4, 4)].map(|(a, b)| check_read(build_snapshot(a, b, Consistency::Eventual, None)));
    assert_eq!(violations, [None, Some(WrongRead), Some(WrongRead)]);
}

#[test]
fn read_must_not_precede_an_earlier_read_or_stock_write() {
    assert_eq!(check_reads(vec![(3.1, 3.35, build_read(3)), (3.3, 3.4, build_read(2))]), None);
    assert_eq!(check_reads(vec![(3.1, 3.2, build_read(3)), (3.3, 3.4, build_read(2))]), Some(WrongRead));
    let exchanges = vec![(3.9, 4.5, build_write(None, "a", build_commit(4))), (4.6, 4.7, build_read(3))];
    assert_eq!(find_violation(&[1, 2, 3], exchanges), Some(WrongRead));
}

#[test]
fn watch_frames_are_snapshots_in_order() {
    let check_frames = |frames: [(usize, usize); 2]| {
        let build_frame = |(a, b)| (0.0, 5.0, build_snapshot(a, b, Consistency::Strong, Some(7)));
        check_reads(frames.map(build_frame).into())
    };
    assert_eq!(check_frames([(2, 2), (3, 3)]), None);
    assert_eq!(check_frames([(3, 3), (2, 2)]), Some(WrongRead));
    // The second frame reports the unchanged key as absent.
    assert_eq!(check_frames([(2, 2), (3, 0)]), Some(WrongRead));
}

#[test]
fn list_must_be_complete_and_in_order() {
    let check_list = |limit, reverse, entries: &[&Entry]| {
        let read =
            RangeRead { range: KeyRange::from_prefix(&Key::default()), limit, reverse, count_only: false };
        let request = ReadRequest { ranges: vec![read], ..ReadRequest::default() };
        let ranges = vec![entries.iter().copied().cloned().collect()];
        check_reads(vec![(2.6, 2.7, Exchange::Snapshot { request, entries: vec![], ranges, watch_id: None })])
    };
    let (first, second) = (&build_entry("a", 1, 1), &build_entry("b", 1, 2));
    assert_eq!(check_list(9, false, &[first, second]), None);
    assert_eq!(check_list(1, true, &[second]), None);
    assert_eq!(check_list(9, false, &[first]), Some(WrongRead));
    assert_eq!(check_list(9, true, &[first, second]), Some(WrongRead));
}

#[test]
fn transaction_must_have_read_current_values() {
    for (value, expected_kinds) in [(2, [None, None]), (1, [Some(WrongRead), Some(WrongOutcome)])] {
        let checks = vec![Check::Equals { key: key!["a"], expected: Value::Int(value) }];
        let bundle = Bundle { checks: checks.clone(), ..build_bundle("a") };
        let write = Exchange::Write { request_id: None, bundle, result: build_commit(4) };
        let read_kind = check_reads(vec![(3.6, 3.7, Exchange::ReadOnlyTransaction(checks))]);
        assert_eq!([read_kind, find_violation(&[1, 2, 3], vec![(3.9, 4.5, write)])], expected_kinds);
    }
}

#[test]
fn combined_run_must_have_read_the_writes_of_the_earlier_runs() {
    for (value, expected_kind) in [(2, Some(WrongRead)), (3, None), (4, Some(WrongRead))] {
        let run = Exchange::CombinedRun {
            versionstamp: Versionstamp { sequence: 4, term: 1 },
            earlier_mutations: build_bundle("a").mutations,
            checks: vec![Check::Equals { key: key!["a"], expected: Value::Int(value) }],
        };
        let exchanges = vec![(3.9, 4.5, run), (3.9, 4.5, build_write(None, "a", build_commit(4)))];
        assert_eq!(find_violation(&[1, 2, 3], exchanges), expected_kind);
    }
}
