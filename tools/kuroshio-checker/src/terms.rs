//! The terms that a rejection can have had. Only its feed event shows the term, from which a push generates its key.

use std::collections::BTreeMap;

use kuroshio_proto::{Outcome, Versionstamp};

use crate::requests::RequestIndex;

pub(crate) struct TermIndex<'a> {
    /// The terms that commits and feed events show, by sequence number.
    observed_terms: BTreeMap<u64, u16>,
    requests: &'a RequestIndex<'a>,
    has_moves: bool,
}

impl<'a> TermIndex<'a> {
    pub(crate) fn new(
        requests: &'a RequestIndex<'a>,
        event_versionstamps: impl Iterator<Item = Versionstamp>,
        has_moves: bool,
    ) -> Self {
        let commit_versionstamps = requests.resolved.values().filter_map(|request| match request.outcome? {
            Outcome::Committed(commit) => Some(commit.versionstamp),
            Outcome::NotCommitted(_) => None,
        });
        let versionstamps = commit_versionstamps.chain(event_versionstamps);
        let observed_terms = versionstamps.map(|Versionstamp { sequence, term }| (sequence, term)).collect();
        Self { observed_terms, requests, has_moves }
    }

    /// Returns the terms that can explain the rejection at `sequence`, which has no event. The previous term is first.
    pub(crate) fn list_possible_terms(&self, sequence: u64) -> Vec<u16> {
        let (&previous_sequence, &previous_term) =
            self.observed_terms.range(..sequence).next_back().unwrap_or((&0, &0));
        // It represents every term that no client has observed, and so has used in no key.
        let unobserved_term = previous_term.wrapping_add(1);
        let Some((&next_sequence, &next_term)) = self.observed_terms.range(sequence..).next() else {
            return vec![previous_term, unobserved_term];
        };
        // Only a move can lead back to an earlier term, and its seal takes a number without a request.
        let can_term_recur = self.has_moves
            && (previous_sequence + 1..next_sequence)
                .any(|other| !self.requests.resolved.contains_key(&other));
        if next_term == previous_term && !can_term_recur {
            return vec![previous_term];
        }
        vec![previous_term, next_term, unobserved_term]
    }
}
