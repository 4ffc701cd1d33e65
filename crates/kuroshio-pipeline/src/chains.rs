//! Resolves the independent parts of one batch concurrently.
//!
//! Two bundles depend on each other if they access the same key. The connected components of that graph are
//! the batch's chains. Each job evaluates whole chains, in sequence order, on a private copy of their rows,
//! so the results equal those of serial evaluation. A range operation may depend on any earlier write, so a
//! batch that has one is evaluated serially.

use std::sync::Arc;

use foldhash::HashMap;
use kuroshio_proto::{Key, KeyRange};

use crate::evaluator::{Access, Evaluation, RowIterator, RowSource, ScanWork};
use crate::format::row::Row;
use crate::sequencer::StampedWork;

#[derive(Default)]
struct ChainRows(HashMap<Key, Option<Row>>);

impl RowSource for ChainRows {
    fn get_row(&self, key: &[u8]) -> Option<Option<&Row>> {
        self.0.get(key).map(Option::as_ref)
    }

    fn scan_rows(&self, range: &KeyRange) -> (Key, RowIterator<'_>) {
        (range.start.clone(), Box::new(std::iter::empty()))
    }
}

/// The chains of one job, and their results.
pub(crate) struct ChainGroup {
    bundles: Arc<Vec<StampedWork>>,
    time_ms: u64,
    /// Ascending indexes into `bundles`.
    indexes: Vec<usize>,
    rows: ChainRows,
    evaluations: Vec<Evaluation>,
}

impl ChainGroup {
    /// Divides `bundles` into at most `group_count` groups. Returns none if they have a single chain or a
    /// range operation.
    pub fn plan_groups(
        bundles: &Arc<Vec<StampedWork>>,
        time_ms: u64,
        source: &impl RowSource,
        group_count: usize,
    ) -> Vec<Self> {
        // A disjoint-set forest over the bundles, in which the first bundle of a chain is its root.
        let mut parents: Vec<usize> = (0..bundles.len()).collect();
        let mut first_accessors: HashMap<Key, usize> = HashMap::default();
        let mut has_range = false;
        for (index, bundle) in bundles.iter().enumerate() {
            bundle.work.visit_accesses(bundle.versionstamp, |access| match access {
                Access::Key { key, .. } => {
                    let accessor = *first_accessors.entry(key.clone()).or_insert(index);
                    let roots = (find_root(&mut parents, accessor), find_root(&mut parents, index));
                    parents[roots.0.max(roots.1)] = roots.0.min(roots.1);
                }
                Access::Range(_) => has_range = true,
            });
        }
        let chain_count = parents.iter().enumerate().filter(|(index, parent)| index == *parent).count();
        let group_count = group_count.min(chain_count);
        if has_range || group_count < 2 {
            return Vec::new();
        }

        let build_group = |_| Self {
            bundles: Arc::clone(bundles),
            time_ms,
            indexes: Vec::new(),
            rows: ChainRows::default(),
            evaluations: Vec::new(),
        };
        let mut groups: Vec<Self> = (0..group_count).map(build_group).collect();
        let mut group_indexes: Vec<usize> = Vec::with_capacity(bundles.len());
        for index in 0..bundles.len() {
            let group_index = match group_indexes.get(find_root(&mut parents, index)) {
                Some(&group_index) => group_index,
                None => (0..group_count).min_by_key(|&group| groups[group].indexes.len()).unwrap_or(0),
            };
            group_indexes.push(group_index);
            groups[group_index].indexes.push(index);
        }
        for (key, accessor) in first_accessors {
            if let Some(row) = source.get_row(&key) {
                groups[group_indexes[accessor]].rows.0.insert(key, row.cloned());
            }
        }
        groups
    }

    /// Stops at the first bundle that needs an omitted value; serial evaluation continues from there.
    pub fn evaluate_chains(&mut self) {
        for &index in &self.indexes {
            let StampedWork { work, versionstamp, .. } = &self.bundles[index];
            let Ok(evaluation) =
                work.evaluate_work(&self.rows, *versionstamp, self.time_ms, &mut ScanWork::default())
            else {
                break;
            };
            self.rows.0.extend(evaluation.writes.iter().map(|(key, row)| (key.clone(), row.clone())));
            self.evaluations.push(evaluation);
        }
        self.rows = ChainRows::default();
    }

    /// Returns each evaluation with the index of its bundle.
    pub fn into_evaluations(self) -> impl Iterator<Item = (usize, Evaluation)> {
        self.indexes.into_iter().zip(self.evaluations)
    }
}

fn find_root(parents: &mut [usize], mut index: usize) -> usize {
    while parents[index] != index {
        parents[index] = parents[parents[index]];
        index = parents[index];
    }
    index
}
