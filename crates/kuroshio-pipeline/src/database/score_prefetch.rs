//! Finds the rows that the scores of a batch need, so that their evaluation waits for no fetch.
//!
//! A member's row names its position, and the branches name the leaf of that position. So each round follows the paths as far
//! as they are in memory. It sees the evaluated state: earlier batches may still change a path, but they leave what they write in memory.

use indexmap::IndexMap;
use kuroshio_proto::rank_tree::{
    DamagedSet, MAX_ROW_BYTES, Position, RankTree, build_member_key, estimate_entry_bytes,
};
use kuroshio_proto::{Key, Member, Mutation, ScoreMode, Value};
use kuroshio_state::format::row::Row;
use kuroshio_state::work::{OPERATION_NS, WorkMeter, estimate_copy_ns};

use super::key_prediction::KeyPrediction;
use crate::evaluator::{RowSource, Work, compute_score};
use crate::overlay::Overlay;
use crate::quorum_time::BatchTime;
use crate::sequencer::StampedWork;

/// With the branches in memory, a batch fetches in 2 rounds.
const MAX_ROUND_COUNT: usize = 12;
/// The scores whose slots are loaded into the CPU cache together.
const GROUP_SCORE_COUNT: usize = 8;

/// A row is not in memory or is damaged, so the keys that follow from it are unknown.
struct UnknownRow;

impl From<DamagedSet> for UnknownRow {
    fn from(_: DamagedSet) -> Self {
        Self
    }
}

#[derive(Default)]
pub(super) struct ScorePrefetch {
    /// It precedes the first round, because a score may be computed.
    pub prediction: KeyPrediction,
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
        self.bundle_indexes.is_empty() && self.prediction.is_finished()
    }

    /// Returns the work of the next round, if the sets are small.
    pub fn estimate_round_ns(&self, bundles: &[StampedWork]) -> u64 {
        let scores =
            self.bundle_indexes.iter().flat_map(|&index| iter_scores(bundles, &self.prediction, index));
        scores.map(|score| 3 * OPERATION_NS + (score.prefix.len() + score.member.as_key().len()) as u64).sum()
    }

    /// Pins the known keys until `sequence`, and returns those that must be fetched. `earlier` are the unresolved batches before this.
    pub fn pin_next_round<'a>(
        &mut self,
        bundles: &[StampedWork],
        sequence: u64,
        time: BatchTime,
        earlier: impl Iterator<Item = &'a Self> + Clone,
        overlay: &mut Overlay,
        work: &mut WorkMeter,
    ) -> Vec<(Key, bool)> {
        if !self.prediction.is_finished() {
            let keys = self.prediction.pin_computed_keys(bundles, sequence, time, overlay, work);
            if self.prediction.is_finished() && !self.prediction.scores.is_empty() {
                self.bundle_indexes.extend(self.prediction.scores.keys().map(|(index, _)| index));
                self.bundle_indexes.sort_unstable();
                self.bundle_indexes.dedup();
            }
            return keys;
        }
        if self.round_count == 0 {
            for score in
                self.bundle_indexes.iter().flat_map(|&index| iter_scores(bundles, &self.prediction, index))
            {
                *self.inserted_bytes.entry(score.prefix.clone()).or_default() +=
                    estimate_entry_bytes(score.member);
            }
        }
        self.round_count += 1;
        let mut round = Round { overlay, sequence, missing_keys: Vec::new(), work };
        let (indexes, prediction) =
            (std::mem::take(&mut self.bundle_indexes), std::mem::take(&mut self.prediction));
        let scores =
            Vec::from_iter(indexes.into_iter().flat_map(|index| iter_scores(bundles, &prediction, index)));
        for group in scores.chunks(GROUP_SCORE_COUNT) {
            let mut keys =
                Vec::from_iter(group.iter().map(|score| build_member_key(score.prefix, score.member)));
            round.overlay.prefetch_slots(keys.iter());
            keys.clear();
            for score in group {
                if round.collect_keys(score, &mut keys).is_err() && self.round_count < MAX_ROUND_COUNT {
                    self.add_bundle(score.bundle_index);
                }
            }
            round.overlay.prefetch_slots(keys.iter());
            keys.iter().for_each(|key| drop(round.pin_row(key)));
        }
        self.prediction = prediction;
        // The first round may lack the row of the next id.
        for (prefix, size_bytes) in self.inserted_bytes.iter().filter(|_| self.round_count <= 2) {
            let start: usize = earlier.clone().filter_map(|batch| batch.inserted_bytes.get(prefix)).sum();
            let _ =
                RankTree::new(prefix, |key| round.pin_value(key)).visit_new_nodes(start..start + size_bytes);
        }
        // Evaluation rejects an oversized row without its value.
        round.missing_keys.retain(|(key, _)| {
            round
                .overlay
                .get_row_metadata(key)
                .flatten()
                .is_none_or(|row| row.get_value_bytes() <= MAX_ROW_BYTES)
        });
        round.missing_keys.sort_unstable();
        round.missing_keys.dedup();
        round.missing_keys
    }
}

/// A `SetScore` or a `RemoveScore`.
struct Score<'a> {
    bundle_index: usize,
    prefix: &'a Key,
    member: &'a Member,
    /// The position of the operand, and its combination with the member's score.
    submission: Option<(Position, ScoreMode)>,
}

fn iter_scores<'a>(
    bundles: &'a [StampedWork],
    prediction: &'a KeyPrediction,
    bundle_index: usize,
) -> impl Iterator<Item = Score<'a>> {
    let StampedWork { work, versionstamp, .. } = &bundles[bundle_index];
    let mutations = if let Work::Bundle(bundle) = work { &bundle.mutations[..] } else { &[] };
    let mutations = mutations.iter().enumerate().filter_map(move |(index, mutation)| match mutation {
        Mutation::Computed(_) => Some((index, prediction.scores.get(&(bundle_index, index))?)),
        plain => Some((index, plain)),
    });
    mutations.filter_map(move |(index, mutation)| match mutation {
        Mutation::SetScore { prefix, member, score, mode } => {
            let submission = Some((Position::new(*score, versionstamp.sequence, index), *mode));
            Some(Score { bundle_index, prefix, member, submission })
        }
        Mutation::RemoveScore { prefix, member } => {
            Some(Score { bundle_index, prefix, member, submission: None })
        }
        _ => None,
    })
}

struct Round<'a> {
    overlay: &'a mut Overlay,
    sequence: u64,
    missing_keys: Vec<(Key, bool)>,
    work: &'a mut WorkMeter,
}

impl Round<'_> {
    fn pin_row(&mut self, key: &[u8]) -> Result<Option<&Row>, UnknownRow> {
        self.work.charge_work(OPERATION_NS + estimate_copy_ns(key.len()));
        self.overlay.pin_row(key, self.sequence).ok_or_else(|| {
            self.missing_keys.push((Key::copy_from_slice(key), true));
            UnknownRow
        })
    }

    fn pin_value(&mut self, key: &[u8]) -> Result<Option<Value>, UnknownRow> {
        Ok(self.pin_row(key)?.and_then(Row::get_value).cloned())
    }

    /// Pins the member and the branches of `score`, and adds the keys of its counts and leaves to `keys`.
    fn collect_keys(&mut self, score: &Score<'_>, keys: &mut Vec<Key>) -> Result<(), UnknownRow> {
        let mut tree = RankTree::new(score.prefix, |key| self.pin_value(key));
        let old = tree.get_position(score.member)?;
        let new = score.submission.and_then(|(operand, mode)| {
            Some(Position { score: compute_score(old, operand.score, mode).ok()?, ..operand })
        });
        if old.map(|position| position.score) == new.map(|position| position.score) {
            return Ok(());
        }
        let results = [old, new]
            .map(|position| position.map_or(Ok(()), |position| tree.collect_path_keys(position, keys)));
        results.into_iter().collect()
    }
}
