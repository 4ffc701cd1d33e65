//! Compares a restored database with the history of its source.

use kuroshio_proto::{Entry, Key, KeyRange, Operation, Outcome, ReadResponse};

use crate::erasures::{ErasureIndex, Explanations};
use crate::feed::merge_feed_pages;
use crate::model::Model;
use crate::purges::index_marked_purges;
use crate::replay::replay_history;
use crate::report::require;
use crate::{Call, History, Summary, Violation};

/// Checks `restored`, the answer to [`build_full_read`](crate::build_full_read) on a database that was restored to
/// `sequence`. `history` must have passed [`check_history`](crate::check_history) with an untrimmed feed.
pub fn check_restored_state(
    history: &History,
    sequence: u64,
    restored: &ReadResponse,
) -> Result<(), Violation> {
    let mut model = Model::default();
    let events = merge_feed_pages(history, &mut Summary::default())?;
    let purges = index_marked_purges(history, &events);
    for (sequence, event) in events.range(..=sequence) {
        purges.get(sequence).into_iter().for_each(|bundle| model.purge_ranges(bundle));
        model.apply_changes(&event.changes, event.versionstamp);
        model.time_ms = event.time_ms;
    }
    require!(
        restored.time_ms >= model.time_ms,
        WrongRestore,
        "the restored time_ms is {}, expected at least {}",
        restored.time_ms,
        model.time_ms
    );
    model.time_ms = restored.time_ms;
    let expected = model.list_entries(&KeyRange::from_prefix(&Key::default()));
    let actual: Vec<_> = restored.ranges.iter().flat_map(|range| &range.entries).collect();
    let get_content = |entry: &&Entry| (entry.key.clone(), entry.value.clone(), entry.expires_at_ms);
    for index in 0..expected.len().max(actual.len()) {
        let (expected, actual) = (expected.get(index), actual.get(index));
        require!(
            expected.map(get_content) == actual.map(get_content)
                && actual.is_none_or(|entry| entry.versionstamp.sequence > history.find_last_sequence()),
            WrongRestore,
            "the restore to sequence {sequence} has {actual:?}, expected {expected:?} with a new versionstamp"
        );
    }
    Ok(())
}

/// Checks the answers of a database that was restored to `sequence`. Each of `retries` has the answered commit of `history`
/// that it repeats. A backup reads a record after its commit, so the record may reflect erasures after `sequence` too.
/// `history` must have passed [`check_history`](crate::check_history).
pub fn check_restored_outcomes(
    history: &History,
    sequence: u64,
    retries: &[(&Call, Outcome)],
) -> Result<(), Violation> {
    let check_retries = |erasures: &ErasureIndex, explanations: &Explanations| {
        for (call, answer) in retries {
            let (Operation::Commit { .. }, Some(commit_sequence)) =
                (&call.operation, call.get_observed_sequence())
            else {
                panic!("{call:?} is not an answered commit")
            };
            let expected =
                Vec::from_iter(explanations[&commit_sequence].iter().map(|(_, lowered, original)| {
                    erasures.build_expected_answer(answer, lowered, original, sequence, u64::MAX)
                }));
            require!(
                expected.contains(answer),
                WrongRestore,
                "the restore to sequence {sequence} answered the retry of {call:?} with {answer:?}, expected one of {expected:?}"
            );
        }
        Ok(())
    };
    replay_history(history, check_retries).map(drop)
}
