//! Lifetimes of keys against the times of the calls.

use kuroshio_proto::*;

use super::server::{ORIGIN_UNIX_MS, SerialServer, build_set};
use crate::ViolationKind::{self, EarlyExpiry, WrongFeed};
use crate::lifetimes::Lifetimes;
use crate::model::Model;
use crate::{ClockBounds, History, check_history};

const TTL_MS: u64 = 500;

fn find_violation(history: &History) -> Option<ViolationKind> {
    check_history(history).err().map(|violation| violation.kind)
}

/// Returns a history that sets a key with `TTL_MS` after 1 s, and commits again `delay_ms` later.
fn build_history(delay_ms: u64) -> History {
    let mut server = SerialServer::new();
    server.now_us = 1_000_000;
    server.commit_bundle("a", vec![], vec![build_set(key!["lock"], 1, Some(TTL_MS))]);
    server.now_us += delay_ms * 1000;
    server.commit_bundle("b", vec![], vec![]);
    let mut history = server.close_history(true);
    history.set_clock_bounds(ClockBounds {
        max_lead_ms: 1000,
        ..ClockBounds::for_correct_majority(ORIGIN_UNIX_MS, 10)
    });
    history
}

fn shift_calls(history: &mut History, first_index: usize, offset_ms: i64) {
    for call in &mut history.calls[first_index..] {
        call.start_us = call.start_us.strict_add_signed(offset_ms * 1000);
        call.end_us = call.end_us.strict_add_signed(offset_ms * 1000);
    }
}

#[test]
fn ttl_that_counts_from_before_its_request_is_reported() {
    for (lag_ms, expected) in [(10, None), (11, Some(EarlyExpiry))] {
        let mut history = build_history(0);
        shift_calls(&mut history, 0, lag_ms);
        assert_eq!(find_violation(&history), expected, "lag_ms is {lag_ms}");
    }
}

#[test]
fn commit_time_may_be_ahead_unless_it_expires_a_key() {
    for (delay_ms, expected) in [(TTL_MS - 2, None), (TTL_MS, Some(EarlyExpiry))] {
        let mut history = build_history(delay_ms);
        shift_calls(&mut history, 1, -100);
        assert_eq!(find_violation(&history), expected, "delay_ms is {delay_ms}");
    }
}

#[test]
fn ttl_may_start_after_the_commit_time_by_the_skew() {
    // The clock error of 10 ms permits a skew of 20 ms.
    for (added_skew_ms, expected) in [(80, None), (79, Some(WrongFeed)), (0, Some(WrongFeed))] {
        let mut history = build_history(0);
        let Operation::Commit { bundle, .. } = &mut history.calls[0].operation else {
            panic!("expected a commit")
        };
        bundle.mutations = vec![build_set(key!["lock"], 1, Some(TTL_MS - 100))];
        shift_calls(&mut history, 0, 100);
        history.add_clock_skew(added_skew_ms);
        assert_eq!(find_violation(&history), expected, "added_skew_ms is {added_skew_ms}");
    }
}

/// A range deletion removes the key only if its deadline was deferred, and no outcome shows the difference.
#[test]
fn deadline_that_nothing_shows_is_not_assumed_to_be_written() {
    let deadline_ms = ORIGIN_UNIX_MS + 100;
    let set =
        Mutation::Set { key: key!["lock", 1], value: 1.into(), expiry: Some(Expiry::AtMs(deadline_ms)) };
    let deletion = Mutation::DeleteRange { range: KeyRange::from_prefix(&key!["lock"]) };
    let bundle = Bundle { checks: Vec::new(), mutations: vec![set, deletion] };
    let mut model = Model::default();
    model.time_ms = deadline_ms + 20;
    for expected_deadline_ms in [None, Some(deadline_ms)] {
        let mut history = SerialServer::new().history;
        expected_deadline_ms.inspect(|&deadline_ms| history.record_written_deadline(1, deadline_ms));
        let lifetimes = Lifetimes::new(&history, &Default::default());
        let evaluations =
            lifetimes.list_evaluations(&model, &bundle, Versionstamp { sequence: 1, term: 1 }, 0);
        let written_deadline_ms =
            evaluations[0].writes.values().flatten().find_map(|entry| entry.expires_at_ms);
        assert_eq!(written_deadline_ms, expected_deadline_ms);
        assert_eq!(
            lifetimes.check_evaluation(&evaluations[0], 0, 0).is_err(),
            expected_deadline_ms.is_some()
        );
    }
}

/// Without its feed event, sequence 2 shows only the deadline that `old` has kept. A later TTL start would give it to `new` too.
#[test]
fn deadline_that_one_counter_kept_is_not_assumed_for_another() {
    let build_addition = |key, ttl_ms| Mutation::Counter {
        key,
        operation: CounterOperation::Add(1, Bounds::default()),
        expiry: Some(Expiry::AfterMs(ttl_ms)),
    };
    let mut server = SerialServer::new();
    server.commit_bundle("a", vec![], vec![build_addition(key!["old"], TTL_MS + 10)]);
    server.commit_bundle(
        "b",
        vec![],
        vec![build_addition(key!["old"], 1), build_addition(key!["new"], TTL_MS)],
    );
    server
        .run_operation(Operation::Read(ReadRequest { keys: vec![key!["old"]], ..ReadRequest::default() }))
        .unwrap();
    server.commit_bundle("c", vec![], vec![build_addition(key!["new"], 1)]);
    server.record_trimmed_feed();
    let mut history = server.close_history(true);
    history.add_clock_skew(100);
    check_history(&history).unwrap();
}
