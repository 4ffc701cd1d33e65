//! The state of a database before a run, as a pure function of its index: its values and counters, and its ranked set.

use std::ops::Range;

use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use rand::Rng;

use super::layout::KeyLayout;
use super::{DatabaseIndex, Plan, RandomStream, TenantPlan, TransactionId, ValueId, derive_random};
use crate::keys::{KeyCode, KeySpace};

const SCORES_PER_BUNDLE: u32 = MAX_MUTATION_COUNT as u32;
/// The size of a key, and of a counter's value.
const KEY_BYTES: f64 = 12.0;
const COUNTER_BYTES: f64 = 8.0;

impl Plan {
    /// Returns the expected size of the preloaded keys and values of all databases.
    pub fn estimate_preloaded_bytes(&self) -> u64 {
        let sizes = self
            .list_databases()
            .map(|database| self.get_tenant(database).estimate_preloaded_bytes(database));
        sizes.fold(0, u64::saturating_add)
    }
}

impl TenantPlan {
    /// Returns the indexes that transactions draw from, and those of them that are preloaded as rows or as members.
    pub fn get_key_layout(&self, database: DatabaseIndex) -> KeyLayout {
        let key_count = self.key_counts[(database - self.databases.start) as usize];
        KeyLayout {
            key_count,
            preloaded_count: (f64::from(key_count) * self.settings.preload_fraction).round() as u32,
        }
    }

    /// Returns the layout of the preloaded values and counters. A tenant that uses only its ranked set has none.
    pub fn get_row_layout(&self, database: DatabaseIndex) -> KeyLayout {
        let layout = self.get_key_layout(database);
        if self.uses_only_board { KeyLayout { preloaded_count: 0, ..layout } } else { layout }
    }

    /// Returns the expected size of `counter_count` counters and `value_count` values, with their keys.
    pub fn estimate_row_bytes(&self, counter_count: u64, value_count: u64) -> u64 {
        let counter_bytes = counter_count as f64 * (KEY_BYTES + COUNTER_BYTES);
        (counter_bytes + value_count as f64 * (KEY_BYTES + self.values.get_mean_bytes())) as u64
    }

    /// Returns the expected size of the preloaded keys and values of `database`.
    pub fn estimate_preloaded_bytes(&self, database: DatabaseIndex) -> u64 {
        let row_count = self.get_row_layout(database).preloaded_count.into();
        self.estimate_row_bytes(row_count, row_count)
    }

    /// Returns the content of `key` before the run, if it exists.
    pub fn get_preloaded_value(&self, database: DatabaseIndex, key: KeyCode) -> Option<ValueId> {
        let value = match key.get_space() {
            KeySpace::Counters => ValueId::Counter(self.settings.initial_counter),
            KeySpace::Queue => return None,
            KeySpace::Values => ValueId::Random((u64::from(database) << 32) | u64::from(key.get_index())),
        };
        self.get_row_layout(database).is_preloaded(key.get_index()).then_some(value)
    }

    /// Returns the preloaded keys in `range` that belong to `space`, in order.
    pub fn list_preloaded_keys(
        &self,
        database: DatabaseIndex,
        space: KeySpace,
        range: &Range<KeyCode>,
    ) -> impl Iterator<Item = KeyCode> + use<> {
        let layout = self.get_row_layout(database);
        let get_position =
            |key: KeyCode| layout.count_preloaded_below(key.0.saturating_sub(space.get_start_code().0));
        let positions =
            if space == KeySpace::Queue { 0..0 } else { get_position(range.start)..get_position(range.end) };
        positions.map(move |position| KeyCode::from_index(space, layout.get_preloaded_index(position)))
    }

    /// Returns the number of bundles that fill the ranked set of `database` at the start of each run.
    pub fn count_score_bundles(&self, database: DatabaseIndex) -> u32 {
        let member_count =
            self.preload_scores.as_ref().map_or(0, |_| self.get_key_layout(database).preloaded_count);
        member_count.div_ceil(SCORES_PER_BUNDLE)
    }

    /// Returns the members and scores of bundle number `bundle_index` of those.
    pub fn list_preload_scores(
        &self,
        database: DatabaseIndex,
        bundle_index: u32,
    ) -> impl Iterator<Item = (u32, i64)> {
        let mut random = derive_random(
            self.run_seed,
            RandomStream::Transactions,
            TransactionId::new_preload(bundle_index).0,
        );
        let layout = self.get_key_layout(database);
        let positions =
            (bundle_index * SCORES_PER_BUNDLE..layout.preloaded_count).take(SCORES_PER_BUNDLE as usize);
        positions.map_while(move |position| {
            Some((layout.get_preloaded_index(position), random.random_range(self.preload_scores.clone()?)))
        })
    }
}
