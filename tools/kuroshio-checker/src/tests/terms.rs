//! A rejection without a feed event has another term only if the surrounding commits permit that.

use kuroshio_proto::*;

use super::server::*;
use crate::ViolationKind::{self, WrongOutcome};
use crate::check_history;

/// Writes the key that a push generates at sequence 2 in term 1. That push then runs in `term`, before a failing pop.
fn reject_push(term: u16, expected: RejectionReason) -> SerialServer {
    let mut server = SerialServer::new();
    let pushed_key = key!["queue", format!("{}0000", Versionstamp { sequence: 2, term: 1 })];
    server.commit_bundle("first", vec![], vec![build_set(pushed_key, 1, None)]);
    server.database.term = term;
    let mutations = vec![
        Mutation::Push { prefix: key!["queue"], value: 2.into(), expiry: None },
        Mutation::Pop { prefix: key!["empty"], count: 1, min_count: 1, into: None },
    ];
    let outcome = server.commit_bundle("rejected", vec![], mutations);
    assert!(
        matches!(&outcome, Outcome::NotCommitted(rejection) if rejection.reason == expected),
        "{outcome:?}"
    );
    server
}

/// Commits once more if `next_term` is set, and checks the history with a completely trimmed feed.
fn find_violation(mut server: SerialServer, next_term: Option<u16>) -> Option<ViolationKind> {
    if let Some(term) = next_term {
        server.database.term = term;
        server.commit_bundle("next", vec![], vec![]);
    }
    server.record_trimmed_feed();
    check_history(&server.close_history(true)).err().map(|violation| violation.kind)
}

#[test]
fn missed_key_exists_between_commits_of_one_term_is_reported() {
    assert_eq!(find_violation(reject_push(1, RejectionReason::KeyExists), Some(1)), None);
    assert_eq!(find_violation(reject_push(2, RejectionReason::TooFewEntries), Some(1)), Some(WrongOutcome));
}

#[test]
fn rejection_before_a_new_term_or_after_the_last_commit_may_have_either_term() {
    for next_term in [Some(2), Some(5), None] {
        assert_eq!(find_violation(reject_push(1, RejectionReason::KeyExists), next_term), None);
        assert_eq!(find_violation(reject_push(2, RejectionReason::TooFewEntries), next_term), None);
    }
}

#[test]
fn term_recurs_only_after_a_number_that_can_be_the_seal_of_a_move() {
    for (has_seal, expected) in [(true, None), (false, Some(WrongOutcome))] {
        let mut server = reject_push(2, RejectionReason::TooFewEntries);
        server.history.record_move();
        if has_seal {
            server.remove_keys(Vec::new());
        }
        assert_eq!(find_violation(server, Some(1)), expected);
    }
}
