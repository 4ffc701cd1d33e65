//! Valid histories pass, and each corruption of one is reported with the expected kind.

use kuroshio_proto::*;

use super::server::*;
use crate::ViolationKind::{self, *};
use crate::erasures::erase_values;
use crate::{
    Call, ClockBounds, Generator, GeneratorOptions, History, check_history, check_restored_outcomes,
    check_restored_state,
};

#[track_caller]
fn assert_violation(history: &History, expected: ViolationKind) {
    let result = check_history(history);
    assert_eq!(result.as_ref().err().map(|violation| violation.kind), Some(expected), "{result:?}");
}

fn get_commit(call: &mut Call) -> &mut Commit {
    let Ok(Response::Outcome(Outcome::Committed(commit))) = &mut call.result else { panic!("not a commit") };
    commit
}

fn get_read(call: &mut Call) -> &mut ReadResponse {
    let Ok(Response::Read(response)) = &mut call.result else { panic!("not a read") };
    response
}

fn get_feed(history: &mut History) -> &mut Vec<FeedEvent> {
    let Ok(Response::Changes(page)) = &mut history.calls.last_mut().unwrap().result else {
        panic!("not a page")
    };
    &mut page.events
}

fn commit_add(server: &mut SerialServer, request_id: &str, key: Key) {
    server.commit_bundle(request_id, vec![], vec![build_add(key, 1)]);
}

fn lose_last_reply(server: &mut SerialServer) {
    server.history.calls.last_mut().unwrap().result = build_unknown(UnknownReason::Timeout);
}

/// Returns a valid history with `corrupt` applied. Its calls are: 0 and 1 commit, 2 reads one of two keys,
/// 3 commits, 4 retries call 0, 5 is the final read, and 6 is the feed.
fn build_corrupt_history(corrupt: impl FnOnce(&mut History)) -> History {
    let mut server = SerialServer::new();
    commit_add(&mut server, "a", key!["k", 1]);
    commit_add(&mut server, "b", key!["k", 2]);
    server.run_operation(build_range_read(key!["k"], 1)).unwrap();
    commit_add(&mut server, "c", key!["k", 1]);
    commit_add(&mut server, "a", key!["k", 1]);
    let mut history = server.close_history(true);
    check_history(&history).unwrap();
    corrupt(&mut history);
    history
}

#[test]
fn failed_patch_may_lack_its_cause_only_at_cluster_version_8() {
    let mut server = SerialServer::new();
    let operations = vec![PatchOperation::new("/a", PatchAction::Remove)];
    server.commit_bundle("a", vec![], vec![Mutation::Patch { key: key!["absent"], operations }]);
    let mut history = server.close_history(true);
    check_history(&history).unwrap();
    let Ok(Response::Outcome(Outcome::NotCommitted(rejection))) = &mut history.calls[0].result else {
        panic!("calls[0] is not a rejection")
    };
    rejection.patch_failure = None;
    assert_violation(&history, WrongOutcome);
    history.record_cluster_version_8();
    check_history(&history).unwrap();
}

#[test]
fn generated_histories_pass_and_reach_every_rejection_reason() {
    for seed in 0..10 {
        let (mut server, mut generator) =
            (SerialServer::new(), Generator::new(seed, GeneratorOptions::default()));
        for index in 0..10_000 {
            let result =
                server.run_operation(generator.generate_operation(ORIGIN_UNIX_MS + server.now_us / 1000));
            if index % 50 == 0 {
                lose_last_reply(&mut server);
            } else {
                generator.observe_result(&result);
            }
        }
        let resolves_requests = seed % 2 == 0;
        let summary = check_history(&server.close_history(resolves_requests)).unwrap();
        let reasons: Vec<_> = summary.rejection_counts.keys().collect();
        assert_eq!(
            reasons,
            [
                "Cancelled",
                "CheckFailed",
                "ExpressionFailed",
                "KeyExists",
                "OutOfBounds",
                "Overflow",
                "PatchFailed",
                "TooFewEntries",
                "TypeMismatch"
            ]
        );
        assert!(summary.committed_count > 3000 && summary.repeated_outcome_count > 500, "{summary:?}");
        assert!(summary.erased_outcome_count > 100, "{summary:?}");
        assert_eq!(summary.unresolved_count == 0, resolves_requests);
    }
}

#[test]
fn value_must_be_erased_exactly_if_an_erasure_covers_it() {
    for (erased_prefix, is_erased) in [("k", false), ("k", true), ("other", false), ("other", true)] {
        let mut server = SerialServer::new();
        commit_add(&mut server, "a", key!["k", 1]);
        let records = server.records.clone();
        let erasure = Bundle::from_erased_range(KeyRange::from_prefix(&key![erased_prefix]));
        server.commit_bundle("b", vec![], erasure.mutations);
        server.records.extend(records);
        if is_erased {
            server.erase_range(&KeyRange::from_prefix(&key!["k"]));
        }
        commit_add(&mut server, "a", key!["k", 1]);
        let kind = check_history(&server.close_history(true)).err().map(|violation| violation.kind);
        assert_eq!(kind, (is_erased != (erased_prefix == "k")).then_some(WrongErasure));
    }
}

#[test]
fn erasure_with_a_reused_request_id_counts_only_if_it_has_executed() {
    let range = KeyRange::from_prefix(&key!["k"]);
    for (has_executed, is_erased) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut server = SerialServer::new();
        commit_add(&mut server, "a", key!["k", 1]);
        let records = server.records.clone();
        let addition = Bundle { checks: vec![], mutations: vec![build_add(key!["other"], 1)] };
        let mut bundles = [addition, Bundle::from_erased_range(range.clone())];
        bundles.rotate_left(has_executed.into());
        for bundle in bundles {
            _ = server.run_operation(Operation::new_commit("b".parse().unwrap(), bundle));
            lose_last_reply(&mut server);
        }
        server.run_operation(Operation::Cancel("b".parse().unwrap())).unwrap();
        server.records.extend(records);
        if is_erased {
            server.erase_range(&range);
        }
        commit_add(&mut server, "a", key!["k", 1]);
        let kind = check_history(&server.close_history(true)).err().map(|violation| violation.kind);
        assert_eq!(kind, (is_erased != has_executed).then_some(WrongErasure));
    }
}

#[test]
fn erased_check_of_a_reused_request_id_needs_an_erasure_for_one_of_its_bundles() {
    for erased_prefix in ["first", "second", "other"] {
        let mut server = SerialServer::new();
        for name in ["first", "second"] {
            commit_add(&mut server, name, key![name, 1]);
        }
        // The second bundle executes, although the first was sent earlier.
        for name in ["first", "second"] {
            let checks = vec![Check::Versionstamp { key: key![name, 1], expected: None }];
            let operation = Operation::new_commit("a".parse().unwrap(), Bundle { checks, mutations: vec![] });
            if name == "first" {
                let result = build_unknown(UnknownReason::Timeout);
                server.history.record_call(Call {
                    operation,
                    start_us: server.now_us,
                    end_us: server.now_us,
                    result,
                });
            } else {
                server.run_operation(operation).unwrap();
                lose_last_reply(&mut server);
            }
        }
        let erasure = Bundle::from_erased_range(KeyRange::from_prefix(&key![erased_prefix]));
        server.commit_bundle("b", vec![], erasure.mutations);
        let (bundle, outcome) = server.records.get_mut(&"a".parse().unwrap()).unwrap();
        *outcome = erase_values(outcome, bundle.as_ref().unwrap(), |_, _| true);
        let kind = check_history(&server.close_history(true)).err().map(|violation| violation.kind);
        assert_eq!(kind, (erased_prefix == "other").then_some(WrongErasure), "{erased_prefix}");
    }
}

#[test]
fn corrupt_answers_are_reported() {
    type Corruption = fn(&mut History);
    let cases: [(ViolationKind, Corruption); 24] = [
        (RealTimeOrder, |history| history.calls[2].start_us = history.calls[3].end_us + 1),
        (RealTimeOrder, |history| history.calls[1].start_us = history.calls[3].end_us + 1),
        (RealTimeOrder, |history| history.calls[4].result = build_unknown(UnknownReason::NotSeen)),
        (SequenceReuse, |history| get_commit(&mut history.calls[3]).versionstamp.sequence = 2),
        (SequenceGap, |history| drop(history.calls.pop())),
        (UnstableOutcome, |history| get_commit(&mut history.calls[4]).time_ms += 1),
        (UnstableOutcome, |history| {
            history.calls[4].result = build_unknown(UnknownReason::RequestIdConflict)
        }),
        (UnstableOutcome, |history| history.calls[4].result = build_unknown(UnknownReason::RequestIdExpired)),
        (UnstableOutcome, |history| {
            history.calls[4].operation = Operation::new_commit("a".parse().unwrap(), Bundle::default());
        }),
        (WrongOutcome, |history| {
            get_commit(&mut history.calls[3]).results[0] = MutationResult::Value(1.into())
        }),
        (WrongOutcome, |history| get_commit(&mut history.calls[3]).versionstamp.term = 2),
        (WrongRead, |history| get_read(&mut history.calls[2]).ranges[0].entries[0].value = 2.into()),
        (WrongRead, |history| get_read(&mut history.calls[2]).ranges[0].remainder = None),
        (WrongRead, |history| get_read(&mut history.calls[2]).ranges[0].token.range.start = key!["k", 1]),
        (WrongRead, |history| get_read(&mut history.calls[2]).time_ms += 1),
        (WrongRead, |history| drop(get_read(&mut history.calls[5]).ranges[0].entries.pop())),
        (WrongFeed, |history| drop(get_feed(history).remove(1))),
        (WrongFeed, |history| get_feed(history)[1].changes.clear()),
        (WrongFeed, |history| {
            history.calls.push(history.calls[6].clone());
            get_feed(history)[0].time_ms += 1;
        }),
        (WrongFeed, |history| history.calls[6].result = build_unknown(UnknownReason::FeedTrimmed)),
        (CommitTime, |history| get_feed(history)[2].time_ms = 1),
        (CommitTime, |history| get_feed(history)[2].time_ms += 3_600_000),
        (WrongResponse, |history| history.calls[4].result = Err(InvalidRequest::new("injected").into())),
        (IncompleteHistory, |history| drop(history.calls.remove(5))),
    ];
    for (index, (expected, corrupt)) in cases.into_iter().enumerate() {
        let result = check_history(&build_corrupt_history(corrupt));
        assert_eq!(
            result.as_ref().err().map(|violation| violation.kind),
            Some(expected),
            "case {index}: {result:?}"
        );
    }
}

#[test]
fn eventual_read_may_be_stale_down_to_its_min_sequence() {
    for (excess, expected) in [(None, None), (Some(0), None), (Some(1), Some(ViolationKind::RealTimeOrder))] {
        let history = build_corrupt_history(|history| {
            history.calls[2].start_us = history.calls[3].end_us + 1;
            let Ok(Response::Read(response)) = &history.calls[2].result else { panic!("not a read") };
            let min_sequence = excess.map(|excess| response.sequence + excess);
            let Operation::Read(request) = &mut history.calls[2].operation else { panic!("not a read") };
            (request.consistency, request.min_sequence) = (Consistency::Eventual, min_sequence);
        });
        assert_eq!(check_history(&history).err().map(|violation| violation.kind), expected);
    }
}

#[test]
fn doubled_bundle_is_reported_whether_or_not_its_request_is_resolved() {
    for resolves_requests in [true, false] {
        let mut server = SerialServer::new();
        for _ in 0..2 {
            server.records.clear();
            commit_add(&mut server, "a", key!["k"]);
            lose_last_reply(&mut server);
        }
        assert_violation(&server.close_history(resolves_requests), UnexplainedEffect);
    }
}

#[test]
fn unknown_outcome_may_or_may_not_have_committed() {
    let mut server = SerialServer::new();
    for request_id in ["a", "b"] {
        commit_add(&mut server, request_id, key!["k"]);
        lose_last_reply(&mut server);
    }
    let mut undelivered_call = server.history.calls[0].clone();
    undelivered_call.operation = Operation::new_commit("c".parse().unwrap(), Bundle::default());
    server.history.record_call(undelivered_call);
    assert_eq!(check_history(&server.close_history(false)).unwrap().unresolved_count, 3);
}

#[test]
fn unresolved_request_cannot_explain_an_event_that_was_visible_before_it_began() {
    let mut server = SerialServer::new();
    commit_add(&mut server, "a", key!["k"]);
    lose_last_reply(&mut server);
    let mut history = server.close_history(false);
    history.calls.last_mut().unwrap().start_us = u64::MAX;
    assert_violation(&history, UnexplainedEffect);
}

#[test]
fn commit_after_not_committed_is_reported() {
    let mut server = SerialServer::new();
    server.run_operation(Operation::Cancel("a".parse().unwrap())).unwrap();
    server.records.clear();
    commit_add(&mut server, "a", key!["k"]);
    lose_last_reply(&mut server);
    assert_violation(&server.close_history(true), UnexplainedEffect);
}

#[test]
fn lost_commit_is_reported() {
    let mut server = SerialServer::new();
    commit_add(&mut server, "a", key!["k"]);
    let mut restarted_server = SerialServer::new();
    restarted_server.now_us = server.now_us;
    let mut history = restarted_server.close_history(true);
    history.calls.append(&mut server.history.calls);
    assert_violation(&history, RealTimeOrder);
}

#[test]
fn system_bundle_may_remove_only_expired_keys() {
    let check_removal = |ttl_ms, keys| {
        let mut server = SerialServer::new();
        server.commit_bundle("a", vec![], vec![build_set(key!["k"], 1, ttl_ms)]);
        server.now_us += 5000;
        server.remove_keys(keys);
        let result = check_history(&server.close_history(true));
        result.map(|summary| summary.system_bundle_count).map_err(|violation| violation.kind)
    };
    assert_eq!(check_removal(Some(5), vec![key!["k"]]), Ok(1));
    assert_eq!(check_removal(Some(6), vec![key!["k"]]), Err(UnexplainedEffect));
    assert_eq!(check_removal(None, vec![]), Err(SequenceGap));
}

#[test]
fn each_move_explains_one_empty_event() {
    let mut server = SerialServer::new();
    server.remove_keys(vec![]);
    server.remove_keys(vec![]);
    let mut history = server.close_history(true);
    history.record_move();
    assert_violation(&history, SequenceGap);
    history.record_move();
    check_history(&history).unwrap();
}

#[test]
fn strong_read_of_overdue_key_is_reported() {
    let mut server = SerialServer::new();
    server.commit_bundle("a", vec![], vec![build_set(key!["k"], 1, Some(5))]);
    server.now_us += 60_000_000;
    assert_violation(&server.close_history(true), CommitTime);
}

fn trim_all_events(history: &mut History) {
    let trimmed =
        Unknown { oldest_sequence: Some(4), ..Unknown::new(UnknownReason::FeedTrimmed, "injected") };
    history.calls[6].result = Err(trimmed.into());
}

#[test]
fn trimming_is_reported_unless_the_clocks_of_a_quorum_can_have_passed_the_retention() {
    let mut history = build_corrupt_history(trim_all_events);
    assert_violation(&history, WrongFeed);
    let clock = ClockBounds { max_lead_ms: 0, ..history.options.clock.unwrap() };
    let age_ms = clock.get_max_time_ms(history.calls[6].end_us) - get_commit(&mut history.calls[3]).time_ms;
    for feed_retention_ms in [100, history.options.feed_retention_ms] {
        history.options.feed_retention_ms = feed_retention_ms;
        history.set_clock_bounds(ClockBounds { max_lead_ms: feed_retention_ms - age_ms - 1, ..clock });
        assert_violation(&history, WrongFeed);
        history.set_clock_bounds(ClockBounds { max_lead_ms: feed_retention_ms - age_ms, ..clock });
        assert_eq!(check_history(&history).unwrap().committed_count, 3);
    }
    history.options.clock = None;
    assert_violation(&history, WrongFeed);
}

#[test]
fn accepted_loss_permits_no_trimming_that_ends_at_a_commit() {
    let mut history = build_corrupt_history(trim_all_events);
    history.record_accepted_loss();
    assert_violation(&history, WrongFeed);
}

#[test]
fn trimmed_events_are_replayed_from_their_outcomes() {
    let mut history = build_corrupt_history(trim_all_events);
    history.options.feed_retention_ms = 0;
    assert_eq!(check_history(&history).unwrap().committed_count, 3);
    get_commit(&mut history.calls[3]).results.clear();
    assert_violation(&history, WrongOutcome);
}

#[test]
fn restore_must_hold_exactly_the_keys_of_its_sequence_with_new_versionstamps() {
    let mut history = build_corrupt_history(|_| {});
    let source_state = get_read(&mut history.calls[5]).clone();
    let mut restored = source_state.clone();
    restored.ranges[0].entries.iter_mut().for_each(|entry| entry.versionstamp.sequence += 100);
    let get_violation = |sequence, restored: &ReadResponse| {
        check_restored_state(&history, sequence, restored).err().map(|violation| violation.kind)
    };
    assert_eq!(get_violation(3, &restored), None);
    assert_eq!(get_violation(2, &restored), Some(WrongRestore));
    assert_eq!(get_violation(3, &source_state), Some(WrongRestore));
    assert_eq!(get_violation(3, &ReadResponse { time_ms: 0, ..restored.clone() }), Some(WrongRestore));
    restored.ranges[0].entries.pop();
    assert_eq!(get_violation(3, &restored), Some(WrongRestore));
}

#[test]
fn restored_value_is_compared_even_if_every_answer_of_the_source_lacks_it() {
    let mut server = SerialServer::new();
    commit_add(&mut server, "a", key!["k", 1]);
    let original = server.records[&"a".parse().unwrap()].1.clone();
    lose_last_reply(&mut server);
    let erasure = Bundle::from_erased_range(KeyRange::from_prefix(&key!["k"]));
    server.commit_bundle("b", vec![], erasure.mutations);
    commit_add(&mut server, "a", key!["k", 1]);
    let erased = server.records[&"a".parse().unwrap()].1.clone();
    let history = server.close_history(true);
    let mut wrong = original.clone();
    let Outcome::Committed(commit) = &mut wrong else { panic!("{original:?} is not a commit") };
    commit.results[0] = MutationResult::Value(7.into());
    let get_violation = |sequence, answer: &Outcome| {
        let result = check_restored_outcomes(&history, sequence, &[(&history.calls[2], answer.clone())]);
        result.err().map(|violation| violation.kind)
    };
    assert_eq!(
        [&original, &erased, &wrong].map(|answer| get_violation(1, answer)),
        [None, None, Some(WrongRestore)]
    );
    assert_eq!([&original, &erased].map(|answer| get_violation(2, answer)), [Some(WrongRestore), None]);
}

#[test]
fn refusal_that_excludes_an_effect_explains_no_outcome() {
    for reason in [UnknownReason::Overloaded, UnknownReason::RateLimited] {
        let refuse_call = |index: usize| {
            build_corrupt_history(|history| history.calls[index].result = build_unknown(reason))
        };
        assert_violation(&refuse_call(0), RealTimeOrder);
        assert_violation(&refuse_call(1), UnexplainedEffect);
        check_history(&refuse_call(4)).unwrap();

        let (mut server, request_id) = (SerialServer::new(), "a".parse::<RequestId>().unwrap());
        server.run_operation(Operation::Cancel(request_id.clone())).unwrap();
        server.history.calls[0].result = build_unknown(reason);
        server.run_operation(Operation::Lookup(request_id)).unwrap();
        assert_violation(&server.close_history(true), UnstableOutcome);
    }
}

#[test]
fn empty_page_must_not_miss_an_acknowledged_event() {
    let add_empty_page = |after| {
        build_corrupt_history(|history| {
            let request = ChangesRequest {
                after: Some(after),
                limit: 1,
                wait_ms: 1000,
                prefix: None,
                ..ChangesRequest::default()
            };
            let result = Ok(Response::Changes(ChangesResponse::new(after.into(), Vec::new())));
            history.calls.push(Call { operation: Operation::Changes(request), result, ..history.calls[3] });
        })
    };
    assert_violation(&add_empty_page(1), RealTimeOrder);
    check_history(&add_empty_page(2)).unwrap();
}

#[test]
fn filtered_page_must_have_exactly_the_selected_events() {
    for (indexes, is_valid) in [(&[0, 2][..], true), (&[0], false), (&[], false), (&[0, 1, 2], false)] {
        let history = build_corrupt_history(|history| {
            let (filter, feed) = (FeedFilter::new(vec![key!["k", 1]], Vec::new(), true), get_feed(history));
            let page = ChangesResponse {
                events: indexes.iter().map(|&index| filter.copy_selected_changes(&feed[index])).collect(),
                ..ChangesResponse::new(feed[2].get_position(), Vec::new())
            };
            let operation =
                Operation::Changes(ChangesRequest { after: Some(0), filter, ..Default::default() });
            history.calls.push(Call { operation, result: Ok(Response::Changes(page)), ..history.calls[6] });
        });
        let kind = check_history(&history).err().map(|violation| violation.kind);
        assert_eq!(kind, (!is_valid).then_some(WrongFeed), "indexes are {indexes:?}");
    }
}
