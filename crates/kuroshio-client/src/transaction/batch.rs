//! Several runs as one bundle.
//!
//! Each run has seen the writes of the runs before it, and the bundle has the checks of all. So its commit equals the
//! commits of the runs in that order, at one instant during all of their calls.

use std::collections::BTreeMap;

use kuroshio_proto::limits::{MAX_BUNDLE_BYTES, MAX_CHECK_COUNT, MAX_MUTATION_COUNT, MAX_RANGE_KEY_COUNT};
use kuroshio_proto::{Bundle, Check, FailedCheck, Key, KeyRange, Mutation, MutationResult, Rejection, codec};

use super::footprint::Footprint;
use super::read_set::CheckedRead;
use super::write_set::WriteSet;
use crate::CommitOutcome;

/// The size that a mutation counts beyond its encoding, such as the key part that a push generates.
const MAX_UNENCODED_BYTES: usize = 40;

/// A finished run of a transaction's function.
pub(super) struct Run {
    pub(super) bundle: Bundle,
    /// One element per check.
    pub(super) reads: Vec<CheckedRead>,
    pub(super) footprint: Footprint,
    /// Whether a mutation will probably fail, so that the run must not share a bundle.
    pub(super) expects_rejection: bool,
}

impl Run {
    /// Returns an upper bound of the size that counts toward the limit of a bundle.
    fn measure_bytes(&self) -> usize {
        codec::measure_encoding(&self.bundle) + self.bundle.mutations.len() * MAX_UNENCODED_BYTES
    }
}

/// The state from which the next run of a batch starts.
#[derive(Clone, Default)]
pub(super) struct BatchView {
    pub(super) reads: Vec<CheckedRead>,
    pub(super) writes: WriteSet,
}

/// The location of one run in the bundle.
pub(super) struct RunIndexes {
    /// Whether the bundle has other runs.
    pub(super) is_shared: bool,
    pub(super) has_only_deletions: bool,
    check_indexes: Vec<usize>,
    /// `None` for a set that a later run has overwritten.
    mutation_indexes: Vec<Option<usize>>,
}

impl RunIndexes {
    pub(super) fn contains_mutation(&self, mutation_index: u32) -> bool {
        self.mutation_indexes.contains(&Some(mutation_index as usize))
    }

    /// Returns `rejection` with the failures of the run's checks, under the run's indexes.
    pub(super) fn select_failed_checks(&self, rejection: &Rejection) -> Rejection {
        let find_failure = |(index, &bundle_index): (u32, &usize)| {
            let failure =
                rejection.failed_checks.iter().find(|check| check.index as usize == bundle_index)?;
            Some(FailedCheck { index, ..failure.clone() })
        };
        Rejection {
            failed_checks: (0..).zip(&self.check_indexes).filter_map(find_failure).collect(),
            ..*rejection
        }
    }

    /// Returns `outcome` with only the results of the run.
    pub(super) fn select_results(&self, outcome: &CommitOutcome) -> CommitOutcome {
        let CommitOutcome::Committed(commit) = outcome else { return outcome.clone() };
        let get_result = |index: &Option<usize>| {
            index.and_then(|index| commit.results.get(index).cloned()).unwrap_or(MutationResult::Empty)
        };
        let results = self.mutation_indexes.iter().map(get_result).collect();
        CommitOutcome::Committed(kuroshio_proto::Commit { results, ..*commit })
    }
}

#[derive(Default)]
pub(super) struct Batch {
    pub(super) view: BatchView,
    /// One element per element of `view.reads`.
    checks: Vec<Check>,
    /// The check indexes and the mutations of each run. An overwritten set is `None`.
    runs: Vec<(Vec<usize>, Vec<Option<Mutation>>)>,
    /// The run index and mutation index of each set that is the last mutation to name its key.
    final_sets: BTreeMap<Key, (usize, usize)>,
    pushed_ranges: Vec<KeyRange>,
    mutation_count: usize,
    size_bytes: usize,
}

impl Batch {
    /// Returns whether the bundle stays within its limits with `run`, and whether `run` has seen all earlier writes in its
    /// reads. It has not seen the keys that pushes generate.
    pub(super) fn can_append(&self, run: &Run) -> bool {
        let new_reads =
            run.bundle.checks.iter().zip(&run.reads).filter(|(check, _)| !self.checks.contains(check));
        let reads = Vec::from_iter(self.view.reads.iter().chain(new_reads.map(|(_, read)| read)));
        let misses_push = |range: &KeyRange| {
            run.reads.iter().any(|read| read.overlaps_range(range)) || self.view.writes.has_deletion_in(range)
        };
        self.runs.is_empty()
            || reads.len() <= MAX_CHECK_COUNT
                && reads.iter().map(|read| read.count_range_keys()).sum::<u32>() <= MAX_RANGE_KEY_COUNT
                && self.mutation_count + run.bundle.mutations.len() <= MAX_MUTATION_COUNT
                && self.size_bytes + run.measure_bytes() <= MAX_BUNDLE_BYTES
                && !self.pushed_ranges.iter().any(misses_push)
    }

    pub(super) fn append_run(&mut self, run: Run) {
        self.size_bytes += run.measure_bytes();
        let Run { bundle, reads, .. } = run;
        let append_check = |(check, read)| {
            self.checks.iter().position(|other| *other == check).unwrap_or_else(|| {
                self.checks.push(check);
                self.view.reads.push(read);
                self.checks.len() - 1
            })
        };
        let check_indexes = bundle.checks.into_iter().zip(reads).map(append_check).collect();
        self.mutation_count += bundle.mutations.len();
        for (index, mutation) in bundle.mutations.iter().enumerate() {
            self.view.writes.record_mutation(mutation);
            match mutation {
                Mutation::Set { key, .. } => {
                    if let Some((run_index, index)) =
                        self.final_sets.insert(key.clone(), (self.runs.len(), index))
                        && let Some((_, mutations)) = self.runs.get_mut(run_index)
                        && let Some(Mutation::Set { value, .. }) = mutations[index].take()
                    {
                        self.size_bytes -= key.len() + value.get_size_bytes();
                        self.mutation_count -= 1;
                    }
                }
                Mutation::Counter { key, .. } => drop(self.final_sets.remove(key)),
                Mutation::Push { prefix, .. } => {
                    let range = KeyRange::from_prefix(prefix);
                    if !self.pushed_ranges.contains(&range) {
                        self.pushed_ranges.push(range);
                    }
                }
                _ => {}
            }
        }
        self.runs.push((check_indexes, bundle.mutations.into_iter().map(Some).collect()));
    }

    pub(super) fn build_bundle(self) -> (Bundle, Vec<RunIndexes>) {
        let (mut bundle, mut indexes) = (Bundle { checks: self.checks, mutations: Vec::new() }, Vec::new());
        let is_shared = self.runs.len() > 1;
        for (check_indexes, mutations) in self.runs {
            let has_only_deletions = (mutations.iter()).all(|mutation| {
                matches!(mutation, Some(Mutation::Delete { .. } | Mutation::DeleteRange { .. }))
            });
            let append_mutation = |mutation: Option<Mutation>| {
                bundle.mutations.push(mutation?);
                Some(bundle.mutations.len() - 1)
            };
            let mutation_indexes = mutations.into_iter().map(append_mutation).collect();
            indexes.push(RunIndexes { is_shared, has_only_deletions, check_indexes, mutation_indexes });
        }
        (bundle, indexes)
    }
}
