//! Finds the rows that the scores of a batch need, so that their evaluation waits for no fetch.
//!
//! A member's row names its position, and the branches name the leaf of that position. So each round follows the paths as far
//! as they are in memory. It sees the evaluated state: earlier batches may still change a path, but they leave what they write in memory.

use indexmap::IndexMap;
use kuroshio_proto::rank_tree::{DamagedSet, Position, RankTree, build_member_key, estimate_entry_bytes};
use kuroshio_proto::{Key, Mutation, Value};

use crate::evaluator::{Work, compute_score};
use crate::format::row::Row;
use crate::overlay::Overlay;
use crate::sequencer::StampedWork;

/// With the branches in memory, a batch fetches in 2 rounds.
const MAX_ROUND_COUNT: usize = 12;

/// A row is not in memory or is damaged, so the keys that follow from it are unknown.
struct UnknownRow;

impl From<DamagedSet> for UnknownRow {
    fn from(_: DamagedSet) -> Self {
        Self
    }
}

#[derive(Default)]
pub(super) struct ScorePrefetch {
    /// The bundles of which some keys are still unknown.
    bundle_indexes: Vec<usize>,
    round_count: usize,
    /// The size of the submitted members of each set.
    inserted_bytes: IndexMap<Key, usize, foldhash::fast::RandomState>,
}

impl ScorePrefetch {
    /// Bundles are added in order, once for each of their scores.
    pub fn add_bundle(&mut self, index: usize) {
        if self.bundle_indexes.last() != Some(&index) {
            self.bundle_indexes.push(index);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.bundle_indexes.is_empty()
    }

    /// Pins the known keys until `sequence`, and returns those that must be fetched. `earlier` are the unresolved batches before this.
    pub fn pin_next_round<'a>(
        &mut self,
        bundles: &[StampedWork],
        sequence: u64,
        earlier: impl Iterator<Item = &'a Self> + Clone,
        overlay: &mut Overlay,
        operation_count: &mut usize,
    ) -> Vec<(Key, bool)> {
        if self.round_count == 0 {
            let mut member_keys = Vec::new();
            for mutation in self.bundle_indexes.iter().flat_map(|&index| get_mutations(&bundles[index])) {
                if let Mutation::SetScore { prefix, member, .. } = mutation {
                    *self.inserted_bytes.entry(prefix.clone()).or_default() += estimate_entry_bytes(member);
                    member_keys.push(build_member_key(prefix, member));
                }
            }
            overlay.prefetch_slots(member_keys.iter());
        }
        let mut keys = Vec::new();
        let mut pin_row = |key: &[u8], keys: &mut Vec<_>| {
            *operation_count += 1;
            let Some(row) = overlay.pin_row(key, sequence) else {
                keys.push((Key::copy_from_slice(key), true));
                return Err(UnknownRow);
            };
            Ok(row.and_then(Row::get_value).cloned())
        };
        self.round_count += 1;
        self.bundle_indexes.retain(|&index| {
            !visit_paths(&bundles[index], |key| pin_row(key, &mut keys)) && self.round_count < MAX_ROUND_COUNT
        });
        // The first round may lack the row of the next id.
        for (prefix, size_bytes) in self.inserted_bytes.iter().filter(|_| self.round_count <= 2) {
            let start: usize = earlier.clone().filter_map(|batch| batch.inserted_bytes.get(prefix)).sum();
            let _ = RankTree::new(prefix, |key| pin_row(key, &mut keys))
                .visit_new_nodes(start..start + size_bytes);
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}

fn get_mutations(bundle: &StampedWork) -> &[Mutation] {
    if let Work::Bundle(bundle) = &bundle.work { &bundle.mutations } else { &[] }
}

/// Returns whether it has reached all leaves.
fn visit_paths(
    bundle: &StampedWork,
    mut get_value: impl FnMut(&[u8]) -> Result<Option<Value>, UnknownRow>,
) -> bool {
    let mut is_complete = true;
    for (index, mutation) in get_mutations(bundle).iter().enumerate() {
        let (prefix, member, submission) = match mutation {
            Mutation::SetScore { prefix, member, score, mode } => (prefix, member, Some((*score, *mode))),
            Mutation::RemoveScore { prefix, member } => (prefix, member, None),
            _ => continue,
        };
        let mut tree = RankTree::new(prefix, &mut get_value);
        let Ok(old) = tree.get_position(member) else {
            is_complete = false;
            continue;
        };
        let score = submission.and_then(|(operand, mode)| compute_score(old, operand, mode).ok());
        if score != old.map(|position| position.score) {
            let new = score.map(|score| Position::new(score, bundle.versionstamp.sequence, index));
            for position in old.into_iter().chain(new) {
                is_complete &= tree.visit_path(position).is_ok();
            }
        }
    }
    is_complete
}
