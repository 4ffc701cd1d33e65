//! Checks which values the answers to a request lack.
//!
//! An answer must lack a value if a later erasure of its key was durable before the call started. It may lack one if such
//! an erasure was sent before the call ended.

use std::borrow::Cow;
use std::collections::BTreeMap;

use kuroshio_proto::{Bundle, Entry, Key, KeyRange, Mutation, MutationResult, Outcome, key};

use crate::Violation;
use crate::model::claim::find_queue_key;
use crate::report::require;
use crate::requests::{Request, RequestIndex};
use crate::timeline::{Timeline, describe_call};

/// The key of a value in an outcome.
pub(crate) struct ValueKey<'a> {
    key: &'a Key,
    /// The key to which a pop has moved the value, or the other named rows of a return.
    other_keys: Vec<Key>,
}

impl<'a> From<&'a Key> for ValueKey<'a> {
    fn from(key: &'a Key) -> Self {
        Self { key, other_keys: Vec::new() }
    }
}

/// Returns whether an erasure of `range` removes the value with these keys.
pub(crate) fn covers_key(range: &KeyRange, ValueKey { key, other_keys }: &ValueKey) -> bool {
    let is_covered = |key: &Key| {
        range.contains_key(key) || find_queue_key(key).is_some_and(|key| range.contains_key(&key))
    };
    is_covered(key) || other_keys.iter().any(is_covered)
}

/// Iterates over the erased ranges of `bundle`.
pub(crate) fn iter_erased_ranges(bundle: &Bundle) -> impl Iterator<Item = &KeyRange> {
    bundle.mutations.iter().filter_map(|mutation| match mutation {
        Mutation::Erase { range, .. } => Some(range),
        _ => None,
    })
}

/// Returns the `outcome` of the lowered `bundle` without the values for which `is_erased(index of the check or mutation, key)`.
pub(crate) fn erase_values(
    outcome: &Outcome,
    bundle: &Bundle,
    is_erased: impl Fn(usize, &ValueKey) -> bool,
) -> Outcome {
    let mut outcome = outcome.clone();
    match &mut outcome {
        Outcome::NotCommitted(rejection) => {
            for (index, check) in rejection.failed_checks.iter_mut().enumerate() {
                if check.entry.as_ref().is_some_and(|entry| is_erased(index, &(&entry.key).into())) {
                    (check.entry, check.is_erased) = (None, true);
                }
            }
        }
        Outcome::Committed(commit) => {
            for (index, (result, mutation)) in commit.results.iter_mut().zip(&bundle.mutations).enumerate() {
                let mut keys = match mutation {
                    Mutation::Counter { key, .. } => vec![key.clone()],
                    Mutation::Return { .. } => {
                        bundle.get_scope().iter().flat_map(|scope| scope.iter_row_keys()).cloned().collect()
                    }
                    Mutation::SetScore { prefix, member, .. } => {
                        vec![prefix.append_bytes(&key!["$member"]).append_bytes(member.as_key())]
                    }
                    _ => Vec::new(),
                };
                let is_entry_erased = |Entry { key, .. }: &Entry| {
                    let moved_key = match mutation {
                        Mutation::Pop { prefix, into: Some(into), .. } => {
                            key.strip_prefix(&prefix[..]).map(|suffix| into.append_bytes(suffix))
                        }
                        _ => None,
                    };
                    is_erased(index, &ValueKey { key, other_keys: Vec::from_iter(moved_key) })
                };
                let (erased_entries, entries): (Vec<_>, _) =
                    get_entries(result).iter().cloned().partition(is_entry_erased);
                if keys.pop().is_some_and(|key| is_erased(index, &ValueKey { key: &key, other_keys: keys })) {
                    *result = MutationResult::Erased;
                } else if !erased_entries.is_empty() {
                    *result = MutationResult::RemainingEntries(entries);
                }
            }
        }
    }
    outcome
}

fn get_entries(result: &MutationResult) -> &[Entry] {
    match result {
        MutationResult::Entries(entries) | MutationResult::RemainingEntries(entries) => entries,
        _ => &[],
    }
}

/// Returns whether `answer` marks the value of `key` in its element `index` as erased.
pub(crate) fn lacks_value(answer: &Outcome, index: usize, ValueKey { key, .. }: &ValueKey) -> bool {
    match answer {
        Outcome::NotCommitted(rejection) => {
            rejection.failed_checks.get(index).is_some_and(|check| check.is_erased)
        }
        Outcome::Committed(commit) => commit.results.get(index).is_some_and(|result| {
            result.is_erased() && get_entries(result).iter().all(|entry| entry.key != **key)
        }),
    }
}

/// Returns whether two answers to `bundle` differ only in values that an erasure in `sent_bundles` covers.
pub fn are_equal_except_for_erasures<'a>(
    first: &Outcome,
    second: &Outcome,
    bundle: &Bundle,
    sent_bundles: impl Iterator<Item = &'a Bundle>,
) -> bool {
    let ranges: Vec<_> = sent_bundles.flat_map(iter_erased_ranges).collect();
    let copy_erasures = |source, target| {
        erase_values(target, bundle, |index, key| {
            lacks_value(source, index, key) && ranges.iter().any(|range| covers_key(range, key))
        })
    };
    copy_erasures(first, second) == copy_erasures(second, first)
}

/// Returns whether `answer` to `bundle` has a value that an erasure in `erasing_bundle` covers.
pub fn has_covered_value(answer: &Outcome, bundle: &Bundle, erasing_bundle: &Bundle) -> bool {
    let is_covered =
        |_, key: &ValueKey| iter_erased_ranges(erasing_bundle).any(|range| covers_key(range, key));
    erase_values(answer, bundle, is_covered) != *answer
}

/// For each sequence number, the bundles that reproduce its outcome and its event, each with its lowered form and the model's
/// outcome.
pub(crate) type Explanations<'a> = BTreeMap<u64, Vec<(&'a Bundle, Cow<'a, Bundle>, Outcome)>>;

/// An erasure that has committed, or may have.
struct SentErasure<'a> {
    range: &'a KeyRange,
    start_us: u64,
    /// `u64::MAX` if the request is unresolved.
    sequence: u64,
    /// False if another bundle with the same request id may have taken `sequence`.
    is_certain: bool,
}

/// In the order of their sequence numbers.
pub(crate) struct ErasureIndex<'a>(Vec<SentErasure<'a>>);

impl<'a> ErasureIndex<'a> {
    /// Any candidate of an unresolved request may have executed.
    pub fn new(requests: &RequestIndex<'a>, explanations: &Explanations) -> Self {
        let mut erasures = Vec::new();
        for request in requests.resolved.values().chain(&requests.unresolved) {
            if let Some(Outcome::NotCommitted(_)) = request.outcome {
                continue;
            }
            let sequence = request.outcome.map_or(u64::MAX, Outcome::get_sequence);
            let mut candidates = request.list_candidates();
            if let Some(originals) = explanations.get(&sequence) {
                candidates.retain(|(bundle, _)| originals.iter().any(|(other, ..)| other == bundle));
            }
            let is_certain = |range| {
                candidates.iter().all(|(bundle, _)| iter_erased_ranges(bundle).any(|other| other == range))
            };
            for (bundle, call) in &candidates {
                let start_us = call.start_us;
                erasures.extend(iter_erased_ranges(bundle).map(|range| SentErasure {
                    range,
                    start_us,
                    sequence,
                    is_certain: is_certain(range),
                }));
            }
        }
        Self(erasures)
    }

    /// Returns `original` without the values that the erasures up to `durable_sequence` remove, and without those that
    /// `answer` lacks and that an erasure sent by `end_us` covers.
    pub fn build_expected_answer(
        &self,
        answer: &Outcome,
        bundle: &Bundle,
        original: &Outcome,
        durable_sequence: u64,
        end_us: u64,
    ) -> Outcome {
        let erasures =
            &self.0[self.0.partition_point(|erasure| erasure.sequence <= original.get_sequence())..];
        erase_values(original, bundle, |index, key| {
            let is_lacking = lacks_value(answer, index, key);
            (erasures.iter().take_while(|erasure| is_lacking || erasure.sequence <= durable_sequence))
                .filter(|erasure| is_lacking || erasure.is_certain)
                .any(|erasure| erasure.start_us <= end_us && covers_key(erasure.range, key))
        })
    }

    /// Compares each answer to `request` with the `original` outcome of its `bundle`.
    pub fn check_answers(
        &self,
        request: &Request,
        bundle: &Bundle,
        original: &Outcome,
        timeline: &Timeline,
    ) -> Result<(), Violation> {
        for (call, answer) in request.iter_answers() {
            let durable_sequence = timeline.find_sequence_before(call.start_us);
            let expected =
                self.build_expected_answer(answer, bundle, original, durable_sequence, call.end_us);
            require!(
                *answer == expected,
                WrongErasure,
                "{} has {answer:?}, expected {expected:?}",
                describe_call(call)
            );
        }
        Ok(())
    }
}
