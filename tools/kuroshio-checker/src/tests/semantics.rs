//! The model against literal results from the specification.

use kuroshio_proto::CounterOperation::*;
use kuroshio_proto::RejectionReason::*;
use kuroshio_proto::*;

use super::server::*;

fn extract_results(outcome: Outcome) -> Result<Vec<MutationResult>, Rejection> {
    match outcome {
        Outcome::Committed(commit) => Ok(commit.results),
        Outcome::NotCommitted(rejection) => Err(rejection),
    }
}

#[test]
fn counter_operations_match_the_specification() {
    let bound = |min, max, clamp| Bounds { min, max, clamp };
    let cases = [
        (None, Add(5, Bounds::default()), Ok(5)),
        (Some(i64::MAX), Add(1, Bounds::default()), Err(Overflow)),
        (Some(i64::MAX), Add(1, bound(Some(0), None, true)), Err(Overflow)),
        (Some(i64::MAX), Add(1, bound(None, Some(9), true)), Ok(9)),
        (Some(3), Add(-4, bound(Some(0), None, false)), Err(OutOfBounds)),
        (Some(3), Add(-3, bound(Some(0), None, false)), Ok(0)),
        (Some(3), Add(-4, bound(Some(0), None, true)), Ok(0)),
        (None, Min(7), Ok(7)),
        (None, Max(-7), Ok(-7)),
        (Some(-1), Min(7), Ok(-1)),
        (Some(-1), Max(7), Ok(7)),
        (Some(-1), UnsignedMin(7), Ok(7)),
        (Some(-1), UnsignedMax(7), Ok(-1)),
        (Some(-1), WrappingAdd(3), Ok(2)),
    ];
    for (old, operation, expected) in cases {
        let mut server = SerialServer::new();
        server.commit_bundle(
            "old",
            vec![],
            old.map(|old| build_set(key!["n"], old, None)).into_iter().collect(),
        );
        let update = Mutation::Counter { key: key!["n"], operation, expiry: None };
        let actual = extract_results(server.commit_bundle("new", vec![], vec![update]));
        let expected = expected.map(|counter| vec![MutationResult::Value(Value::Int(counter))]);
        assert_eq!(actual.map_err(|rejection| rejection.reason), expected, "{old:?} {operation:?}");
    }
}

#[test]
fn every_failed_check_is_listed_with_its_entry() {
    let mut server = SerialServer::new();
    server.commit_bundle("1", vec![], vec![build_set(key!["k", 1], "text", None)]);
    let Ok(Response::Read(read)) = server.run_operation(build_range_read(key!["k"], 10)) else { panic!() };
    server.commit_bundle("2", vec![], vec![build_set(key!["k", 1], "text", None)]);
    let (key, range) = (key!["k", 1], KeyRange::from_prefix(&key!["k"]));
    let checks = vec![
        Check::Versionstamp { key: key.clone(), expected: Some(Versionstamp { sequence: 2, term: 1 }) },
        Check::Versionstamp { key: key.clone(), expected: None },
        Check::Equals { key: key.clone(), expected: "text".into() },
        Check::Equals { key: key!["absent"], expected: 0.into() },
        Check::Counter { key: key!["absent"], at_least: Some(0), at_most: Some(0) },
        Check::Counter { key, at_least: Some(i64::MIN), at_most: None },
        Check::CountAtMost { range: range.clone(), count: 1 },
        Check::CountAtMost { range, count: 0 },
        Check::RangeUnchanged(read.ranges[0].token.clone()),
    ];
    let rejection = extract_results(server.commit_bundle("3", checks, vec![])).unwrap_err();
    let failures: Vec<_> =
        rejection.failed_checks.iter().map(|check| (check.index, check.entry.is_some())).collect();
    assert_eq!(failures, [(1, true), (3, false), (5, true), (7, false), (8, false)]);
}

#[test]
fn pop_sees_earlier_mutations_and_moves_entries() {
    let push = |value: i64| Mutation::Push { prefix: key!["q"], value: value.into(), expiry: None };
    let pop = |prefix, min_count, into| Mutation::Pop { prefix, count: 2, min_count, into };
    let mutations = vec![push(1), push(2), pop(key!["q"], 2, Some(key!["m"])), pop(key!["m"], 2, None)];
    let mut server = SerialServer::new();
    let results = extract_results(server.commit_bundle("1", vec![], mutations)).unwrap();
    assert_eq!(results[1], MutationResult::Key(key!["q", "000000000000000100010001"]));
    let MutationResult::Entries(entries) = &results[3] else { panic!("{results:?}") };
    assert_eq!(
        (&entries[0].key, &entries[1].value),
        (&key!["m", "000000000000000100010000"], &Value::Int(2))
    );

    let clear = Mutation::DeleteRange { range: KeyRange::from_prefix(&key!["q"]) };
    let outcome = server.commit_bundle("2", vec![], vec![push(3), clear, pop(key!["q"], 1, None)]);
    let rejection = extract_results(outcome).unwrap_err();
    assert_eq!((rejection.reason, rejection.mutation_index), (TooFewEntries, Some(2)));
}

#[test]
fn only_unsigned_counter_operations_remove_the_deadline() {
    let signed_cases = [Add(1, Bounds::default()), Min(1), Max(1)].map(|operation| (operation, true));
    let unsigned_cases = [WrappingAdd(1), UnsignedMin(1), UnsignedMax(1)].map(|operation| (operation, false));
    for (operation, should_expire) in signed_cases.into_iter().chain(unsigned_cases) {
        let mut server = SerialServer::new();
        let build_update = |expiry| vec![Mutation::Counter { key: key!["n"], operation, expiry }];
        server.commit_bundle("1", vec![], build_update(Some(Expiry::AfterMs(2))));
        server.commit_bundle("2", vec![], build_update(None));
        let absence = Check::Versionstamp { key: key!["n"], expected: None };
        let is_absent = extract_results(server.commit_bundle("3", vec![absence], vec![])).is_ok();
        assert_eq!(is_absent, should_expire, "{operation:?}");
    }
}

#[test]
fn counter_keeps_its_deadline_and_is_absent_exactly_at_it() {
    let mut server = SerialServer::new();
    let add = Mutation::Counter {
        key: key!["n"],
        operation: Add(1, Bounds::default()),
        expiry: Some(Expiry::AfterMs(2)),
    };
    // The server's commit time advances by 1 ms per call.
    for (request_id, expected) in [("1", 1), ("2", 2), ("3", 1)] {
        let results = extract_results(server.commit_bundle(request_id, vec![], vec![add.clone()]));
        assert_eq!(results, Ok(vec![MutationResult::Value(Value::Int(expected))]));
    }
}
