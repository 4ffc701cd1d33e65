//! Predicts the computed keys and scores of a batch once its named rows are in memory, so that one round fetches all their rows.
//! Otherwise each bundle with a cold key would end its batch, and wait for a fetch of its own.
//!
//! A prediction sees the evaluated state, which earlier bundles may still change. It only selects rows to fetch: the evaluation
//! lowers each mutation again, and fetches what is still missing.

use std::collections::VecDeque;

use foldhash::HashMap;
use kuroshio_expression::Evaluator;
use kuroshio_proto::{Bundle, Key, Mutation};
use kuroshio_state::work::{OPERATION_NS, WorkMeter};
use smallvec::SmallVec;

use crate::evaluator::{
    Access, EXPRESSION_BYTE_NS, RowSource, Work, needs_prediction, visit_mutation_accesses,
};
use crate::overlay::Overlay;
use crate::quorum_time::BatchTime;
use crate::sequencer::StampedWork;

/// The work for one bundle. A longer prediction would cost more than the fetch that it saves.
const MAX_EVALUATED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct KeyPrediction {
    /// The bundles without a prediction yet.
    bundle_indexes: VecDeque<usize>,
    /// The predicted changes of ranked sets, by the indexes of their bundle and their mutation.
    pub scores: HashMap<(usize, usize), Mutation>,
}

impl KeyPrediction {
    /// Bundles are added in order, once for each mutation that needs a prediction.
    pub fn add_bundle(&mut self, index: usize) {
        if self.bundle_indexes.back() != Some(&index) {
            self.bundle_indexes.push_back(index);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.bundle_indexes.is_empty()
    }

    /// Pins predicted keys until `sequence`, as far as the slice lasts. Returns those that must be fetched.
    pub fn pin_computed_keys(
        &mut self,
        bundles: &[StampedWork],
        sequence: u64,
        time: BatchTime,
        overlay: &mut Overlay,
        work: &mut WorkMeter,
    ) -> Vec<(Key, bool)> {
        let mut missing_keys = Vec::new();
        while let Some(bundle_index) = self.bundle_indexes.pop_front_if(|_| !work.is_slice_spent()) {
            let StampedWork { work: Work::Bundle(bundle), versionstamp, .. } = &bundles[bundle_index] else {
                continue;
            };
            for (index, mutation) in predict_mutations(bundle, time.commit_ms, overlay, work) {
                visit_mutation_accesses(&mutation, index, *versionstamp, time, &mut |access| match access {
                    Access::Key { key, needs_value } => {
                        // Only a later batch may be fetching a key that is already pinned.
                        if overlay.pin_key(key, needs_value, sequence)
                            || overlay.get_row_metadata(key).is_none()
                        {
                            missing_keys.push((key.clone(), needs_value));
                        }
                    }
                    Access::RankedSet => drop(self.scores.insert((bundle_index, index), mutation.clone())),
                    // The rows of a queue stay in memory after its first fetch.
                    Access::Range(_) | Access::ComputedKey => {}
                });
            }
        }
        missing_keys.sort_unstable();
        missing_keys.dedup();
        missing_keys
    }
}

/// Returns the mutations of `bundle` whose rows depend on its expressions, each with its index, as they are in the state of
/// `overlay`. A named row that is not in memory counts as absent.
pub(super) fn predict_mutations(
    bundle: &Bundle,
    time_ms: u64,
    overlay: &Overlay,
    work: &mut WorkMeter,
) -> SmallVec<[(usize, Mutation); 2]> {
    let Some(scope) = bundle.get_scope() else { return SmallVec::new() };
    let rows = SmallVec::<[_; 4]>::from_iter(scope.iter_row_keys().map(|key| {
        overlay.get_row(key).flatten().filter(|row| row.is_live_at(time_ms))?.get_value().cloned()
    }));
    let mut evaluator = Evaluator::new(scope, &rows, time_ms, MAX_EVALUATED_BYTES, 0);
    let mutations = bundle.iter_computed_mutations().filter(|(_, computed)| needs_prediction(computed));
    let mutations = SmallVec::from_iter(
        mutations.filter_map(|(index, computed)| Some((index, evaluator.predict_mutation(computed)?))),
    );
    let evaluated_bytes = evaluator.get_evaluated_bytes().min(MAX_EVALUATED_BYTES) as u64;
    work.charge_work(
        OPERATION_NS * (1 + rows.len() + mutations.len()) as u64 + EXPRESSION_BYTE_NS * evaluated_bytes,
    );
    mutations
}
