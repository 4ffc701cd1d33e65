//! Checks the lifetime of each key against the clients' clock.
//!
//! A TTL counts from the commit time, or from a later time if the server's clocks disagree. No answer names that time,
//! so it is inferred from the deadlines that the history shows for the sequence number.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{
    Bundle, Entry, Expiry, FeedEvent, Key, Mutation, MutationResult, Outcome, Response, Versionstamp,
};

use crate::model::claim::parse_lease_key;
use crate::model::{DeadlineTimes, Model, Writes};
use crate::report::require;
use crate::{ClockBounds, History, Violation};

/// A result of a bundle that the specification permits.
pub(crate) struct Evaluation {
    pub outcome: Outcome,
    pub writes: Writes,
    /// The time from which the TTLs count, if `writes` depend on it and a deadline is known.
    pub ttl_start_ms: Option<u64>,
}

pub(crate) struct Lifetimes {
    clock: Option<ClockBounds>,
    /// The deadlines that each sequence number is known to have written.
    written_deadlines_ms: BTreeMap<u64, BTreeSet<u64>>,
    /// Those of [`History::record_written_deadline`], which have no key.
    recorded_deadlines_ms: BTreeMap<u64, BTreeSet<u64>>,
    /// The deadlines that answers show for each key. A counter keeps its deadline through later sequence numbers.
    shown_deadlines_ms: BTreeMap<Key, BTreeSet<u64>>,
}

pub(crate) fn list_outcome_entries(outcome: &Outcome) -> Vec<&Entry> {
    match outcome {
        Outcome::Committed(commit) => (commit.results.iter())
            .flat_map(|result| {
                if let MutationResult::Entries(entries) | MutationResult::RemainingEntries(entries) = result {
                    &entries[..]
                } else {
                    &[]
                }
            })
            .collect(),
        Outcome::NotCommitted(rejection) => {
            rejection.failed_checks.iter().flat_map(|check| &check.entry).collect()
        }
    }
}

impl Lifetimes {
    pub fn new(history: &History, events: &BTreeMap<u64, &FeedEvent>) -> Self {
        let mut written_deadlines_ms = history.written_deadlines_ms.clone();
        let mut shown_deadlines_ms = BTreeMap::<Key, BTreeSet<u64>>::new();
        let entries = history.calls.iter().flat_map(|call| match &call.result {
            Ok(Response::Outcome(outcome)) => list_outcome_entries(outcome),
            Ok(Response::Read(read)) => read
                .entries
                .iter()
                .flatten()
                .chain(read.ranges.iter().flat_map(|range| &range.entries))
                .collect(),
            _ => Vec::new(),
        });
        let changes = events.values().flat_map(|event| {
            event.changes.iter().map(|change| (event.versionstamp, &change.key, change.expires_at_ms))
        });
        for (versionstamp, key, expires_at_ms) in
            changes.chain(entries.map(|entry| (entry.versionstamp, &entry.key, entry.expires_at_ms)))
        {
            if let Some(deadline_ms) = expires_at_ms {
                shown_deadlines_ms.entry(key.clone()).or_default().insert(deadline_ms);
            }
            for deadline_ms in
                expires_at_ms.into_iter().chain(parse_lease_key(key).map(|(deadline_ms, _)| deadline_ms))
            {
                written_deadlines_ms.entry(versionstamp.sequence).or_default().insert(deadline_ms);
            }
        }
        // The key of a delayed push holds the time at which it is due.
        for call in &history.calls {
            let Ok(Response::Outcome(Outcome::Committed(commit))) = &call.result else { continue };
            for result in &commit.results {
                if let MutationResult::Key(key) = result
                    && let Some((deadline_ms, _)) = parse_lease_key(key)
                {
                    written_deadlines_ms.entry(commit.versionstamp.sequence).or_default().insert(deadline_ms);
                }
            }
        }
        let recorded_deadlines_ms = history.written_deadlines_ms.clone();
        Self { clock: history.options.clock, written_deadlines_ms, recorded_deadlines_ms, shown_deadlines_ms }
    }

    /// Returns whether `entry` has a deadline that is neither shown for its key nor recorded for its sequence number.
    fn has_unknown_deadline(&self, entry: &Entry) -> bool {
        let known_sets = [
            self.shown_deadlines_ms.get(&entry.key),
            self.recorded_deadlines_ms.get(&entry.versionstamp.sequence),
        ];
        (entry.expires_at_ms)
            .is_some_and(|deadline_ms| !known_sets.iter().flatten().any(|set| set.contains(&deadline_ms)))
    }

    /// Returns the permitted results of `bundle`, which was first sent at `start_us`. Those that explain the most known
    /// deadlines come first, and among them those that write the fewest others.
    pub fn list_evaluations(
        &self,
        model: &Model,
        bundle: &Bundle,
        versionstamp: Versionstamp,
        start_us: u64,
    ) -> Vec<Evaluation> {
        let known_deadlines_ms = self.written_deadlines_ms.get(&versionstamp.sequence).into_iter().flatten();
        let max_skew_ms = self.clock.map_or(0, |clock| clock.max_skew_ms);
        let ttl_start_range_ms = model.time_ms..=model.time_ms.saturating_add(max_skew_ms);
        // Every clock had reached an earlier deadline when the bundle was sent.
        let deferrable_range_ms = (self.clock)
            .map_or(u64::MAX, |clock| clock.get_min_majority_time_ms(start_us).saturating_sub(max_skew_ms))
            ..=model.time_ms;
        let mut ttl_starts_ms = BTreeSet::from([model.time_ms]);
        let mut confirmed_times_ms = ttl_starts_ms.clone();
        for expiry in bundle.iter_expiries() {
            match expiry {
                Expiry::AfterMs(ttl_ms) => ttl_starts_ms.extend(
                    (known_deadlines_ms.clone().map(|deadline_ms| deadline_ms.saturating_sub(ttl_ms)))
                        .filter(|start_ms| ttl_start_range_ms.contains(start_ms)),
                ),
                Expiry::AtMs(deadline_ms) if deferrable_range_ms.contains(&deadline_ms) => {
                    confirmed_times_ms.extend(deadline_ms.checked_sub(1));
                }
                Expiry::AtMs(_) => {}
            }
        }
        // A lease may outlast the commit time, because it ends by the confirmed time.
        if bundle.mutations.iter().any(|mutation| matches!(mutation.get_template(), Mutation::Claim { .. })) {
            let deadlines_ms =
                model.entries.keys().filter_map(parse_lease_key).map(|(deadline_ms, _)| deadline_ms);
            confirmed_times_ms.extend(
                deadlines_ms
                    .filter(|deadline_ms| deferrable_range_ms.contains(deadline_ms))
                    .map(|deadline_ms| deadline_ms - 1),
            );
        }
        let mut evaluations = Vec::new();
        for ttl_start_ms in ttl_starts_ms {
            for &confirmed_ms in confirmed_times_ms.iter().rev() {
                let times = DeadlineTimes { ttl_start_ms, confirmed_ms };
                let (outcome, writes) = model.evaluate_bundle_with(bundle, versionstamp, times);
                let later_times = DeadlineTimes { ttl_start_ms: ttl_start_ms + 1, ..times };
                let shows_ttl = known_deadlines_ms.clone().next().is_some()
                    && model.evaluate_bundle_with(bundle, versionstamp, later_times).1 != writes;
                evaluations.push(Evaluation {
                    outcome,
                    writes,
                    ttl_start_ms: shows_ttl.then_some(ttl_start_ms),
                });
            }
        }
        evaluations.sort_by_cached_key(|Evaluation { writes, .. }| {
            // An erased outcome lacks the keys of its claims.
            let is_written = |deadline_ms| {
                writes.values().flatten().any(|entry| {
                    entry.expires_at_ms == Some(deadline_ms)
                        || parse_lease_key(&entry.key)
                            .is_some_and(|(lease_end_ms, _)| lease_end_ms == deadline_ms)
                })
            };
            (
                known_deadlines_ms.clone().filter(|&&deadline_ms| !is_written(deadline_ms)).count(),
                writes.values().flatten().filter(|entry| self.has_unknown_deadline(entry)).count(),
            )
        });
        evaluations
    }

    /// Checks that the TTLs of `evaluation` count from `start_us` or later, and that it wrote no key as expired whose
    /// deadline follows `visible_us`.
    pub fn check_evaluation(
        &self,
        evaluation: &Evaluation,
        start_us: u64,
        visible_us: u64,
    ) -> Result<(), Violation> {
        let (Some(clock), Outcome::Committed(commit)) = (self.clock, &evaluation.outcome) else {
            return Ok(());
        };
        let (sequence, entries) = (commit.versionstamp.sequence, evaluation.writes.values().flatten());
        let send_time_ms = clock.get_min_majority_time_ms(start_us);
        if let Some(ttl_start_ms) = evaluation.ttl_start_ms {
            require!(
                ttl_start_ms >= send_time_ms,
                EarlyExpiry,
                "ttl_ms of sequence {sequence} counts from {ttl_start_ms}, at least {} ms before its request was sent",
                send_time_ms - ttl_start_ms
            );
        }
        self.check_expiries(entries, sequence, commit.time_ms, visible_us)
    }

    /// Checks that the commit time `time_ms`, which a client saw at `visible_us`, expires none of `entries` early.
    pub fn check_expiries<'a>(
        &self,
        entries: impl Iterator<Item = &'a Entry>,
        sequence: u64,
        time_ms: u64,
        visible_us: u64,
    ) -> Result<(), Violation> {
        let visible_ms = self.clock.map_or(u64::MAX, |clock| clock.get_max_majority_time_ms(visible_us));
        for entry in entries.take_while(|_| time_ms > visible_ms) {
            require!(
                entry
                    .expires_at_ms
                    .is_none_or(|deadline_ms| deadline_ms <= visible_ms || deadline_ms > time_ms),
                EarlyExpiry,
                "time_ms {time_ms} of sequence {sequence} expired {entry:?}, but was visible by {visible_ms}"
            );
        }
        Ok(())
    }
}
