//! The rows that the set-up writes, as sorted and disjoint key ranges of each database.
//!
//! Any worker can generate any [`RowRange`], so a large database is loaded by all workers of its home region.

use std::ops::Range;
use std::sync::Arc;

use kuroshio_proto::KeyRange;
use kuroshio_proto::limits::{MAX_BUNDLE_BYTES, MAX_MUTATION_COUNT};

use crate::keys::{KeyCode, KeySpace, MAX_ENCODED_KEY_BYTES};
use crate::plan::{DatabaseIndex, KeyLayout, TenantPlan};

/// The expected size of a batch of values.
const BATCH_BYTES: u64 = 256 << 10;
/// A range has about 4 GiB.
const BATCHES_PER_RANGE: u64 = 1 << 14;
/// A batch with counters and values can have one more row than either kind alone.
const MAX_ROWS_PER_BATCH: u64 = MAX_MUTATION_COUNT as u64 - 1;

#[derive(Debug)]
enum RowKeys {
    Preloaded(KeyLayout),
    /// Sorted counters and values.
    Listed(Vec<KeyCode>),
}

/// Rows of one database in key order, which is its counters and then its values, in batches that each fit in a bundle.
#[derive(Debug)]
pub struct SortedRows {
    pub database: DatabaseIndex,
    keys: RowKeys,
    counter_count: u64,
    value_count: u64,
    values_per_batch: u64,
}

/// Consecutive batches of one database.
#[derive(Debug, Clone)]
pub struct RowRange {
    pub rows: Arc<SortedRows>,
    pub batches: Range<u64>,
}

impl SortedRows {
    /// Returns all preloaded rows of `database`.
    pub fn from_layout(tenant: &TenantPlan, database: DatabaseIndex) -> Self {
        let layout = tenant.get_row_layout(database);
        Self::new(tenant, database, RowKeys::Preloaded(layout), [layout.preloaded_count.into(); 2])
    }

    /// Returns the rows of the sorted `keys`.
    pub fn from_keys(tenant: &TenantPlan, database: DatabaseIndex, keys: Vec<KeyCode>) -> Self {
        let counter_count = keys.partition_point(|key| key.get_space() == KeySpace::Counters);
        let counts = [counter_count, keys.len() - counter_count].map(|count| count as u64);
        Self::new(tenant, database, RowKeys::Listed(keys), counts)
    }

    fn new(
        tenant: &TenantPlan,
        database: DatabaseIndex,
        keys: RowKeys,
        [counter_count, value_count]: [u64; 2],
    ) -> Self {
        let max_row_bytes = u64::from(tenant.settings.value_bytes[1]) + 2 * MAX_ENCODED_KEY_BYTES as u64;
        let max_value_count = (MAX_BUNDLE_BYTES as u64 / max_row_bytes - 1).min(MAX_ROWS_PER_BATCH);
        let values_per_batch = (BATCH_BYTES / tenant.estimate_row_bytes(0, 1)).clamp(1, max_value_count);
        Self { database, keys, counter_count, value_count, values_per_batch }
    }

    /// Divides the rows into ranges.
    pub fn split_ranges(self) -> impl Iterator<Item = RowRange> {
        let value_weight = self.value_count * MAX_ROWS_PER_BATCH;
        let batch_count =
            (self.counter_count * self.values_per_batch + value_weight).div_ceil(self.get_batch_weight());
        let rows = Arc::new(self);
        (0..batch_count).step_by(BATCHES_PER_RANGE as usize).map(move |start| RowRange {
            rows: rows.clone(),
            batches: start..batch_count.min(start + BATCHES_PER_RANGE),
        })
    }

    /// A counter weighs `values_per_batch`, and a value `MAX_ROWS_PER_BATCH`. A row belongs to the batch in which it begins.
    fn get_batch_weight(&self) -> u64 {
        MAX_ROWS_PER_BATCH * self.values_per_batch
    }

    /// Returns the numbers of counters and of values before `batch`.
    fn count_earlier_rows(&self, batch: u64) -> [u64; 2] {
        let value_weight =
            (batch * self.get_batch_weight()).saturating_sub(self.counter_count * self.values_per_batch);
        [
            (batch * MAX_ROWS_PER_BATCH).min(self.counter_count),
            value_weight.div_ceil(MAX_ROWS_PER_BATCH).min(self.value_count),
        ]
    }

    fn get_first_row(&self, batch: u64) -> u64 {
        self.count_earlier_rows(batch).iter().sum()
    }

    /// Returns the key of `row`, or the end of the values if there is no such row.
    fn get_key(&self, row: u64) -> KeyCode {
        match (&self.keys, row.checked_sub(self.counter_count)) {
            (_, Some(position)) if position >= self.value_count => KeySpace::Values.get_end_code(),
            (RowKeys::Listed(keys), _) => keys[row as usize],
            (RowKeys::Preloaded(layout), None) => {
                KeyCode::from_index(KeySpace::Counters, layout.get_preloaded_index(row as u32))
            }
            (RowKeys::Preloaded(layout), Some(position)) => {
                KeyCode::from_index(KeySpace::Values, layout.get_preloaded_index(position as u32))
            }
        }
    }

    /// Returns the lower bound of the keys of `batch` and of all later batches.
    pub fn get_first_key(&self, batch: u64) -> KeyCode {
        self.get_key(self.get_first_row(batch))
    }

    /// Returns the keys of `batch`, in order.
    pub fn list_keys(&self, batch: u64) -> impl Iterator<Item = KeyCode> {
        (self.get_first_row(batch)..self.get_first_row(batch + 1)).map(|row| self.get_key(row))
    }
}

impl RowRange {
    /// Returns bounds that contain the keys of this range, and those of no other.
    pub fn get_key_range(&self) -> KeyRange {
        let [start, end] =
            [self.batches.start, self.batches.end].map(|batch| self.rows.get_first_key(batch).encode_bound());
        KeyRange { start, end }
    }

    /// Returns the expected size of the keys and values.
    pub fn estimate_bytes(&self, tenant: &TenantPlan) -> u64 {
        let [start, end] =
            [self.batches.start, self.batches.end].map(|batch| self.rows.count_earlier_rows(batch));
        tenant.estimate_row_bytes(end[0] - start[0], end[1] - start[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Plan;
    use crate::tests::{EVERY_OPERATION, create_topology};
    use crate::workload::Workload;

    fn create_plan(key_count: u32, value_bytes: [u32; 2]) -> Plan {
        let mut workload = Workload::parse_toml(EVERY_OPERATION).unwrap();
        let tenant = &mut workload.tenants[0];
        (tenant.key_count, tenant.value_bytes) = (key_count, value_bytes);
        Plan::new(workload, create_topology(), "test", None).unwrap()
    }

    #[test]
    fn batches_fit_in_a_bundle_and_hold_each_preloaded_key_once_in_order() {
        for (key_count, value_bytes) in [
            (2, [0, 0]),
            (3000, [0, 0]),
            (5000, [1, 8192]),
            (40_001, [1, 262_144]),
            (40_000, [200_000, 200_000]),
        ] {
            let plan = create_plan(key_count, value_bytes);
            let tenant = &plan.tenants[0];
            let mut keys = Vec::new();
            for range in SortedRows::from_layout(tenant, 0).split_ranges() {
                let bounds = range.get_key_range();
                for batch in range.batches.map(|batch| Vec::from_iter(range.rows.list_keys(batch))) {
                    let value_count = batch.iter().filter(|key| key.get_space() == KeySpace::Values).count();
                    assert!(batch.len() <= MAX_MUTATION_COUNT);
                    assert!(
                        batch.len() * MAX_ENCODED_KEY_BYTES + value_count * value_bytes[1] as usize
                            <= MAX_BUNDLE_BYTES
                    );
                    assert!(batch.iter().all(|key| (bounds.start.clone()..bounds.end.clone()).contains(&key.encode_key())));
                    keys.extend(batch);
                }
            }
            let all_keys = KeySpace::Counters.get_start_code()..KeySpace::Values.get_end_code();
            let expected = [KeySpace::Counters, KeySpace::Values]
                .map(|space| tenant.list_preloaded_keys(0, space, &all_keys));
            assert!(keys.into_iter().eq(expected.into_iter().flatten()));
        }
    }

    #[test]
    fn the_main_job_has_8_tb_in_ranges_of_at_most_4_gib() {
        let workload = Workload::parse_toml(include_str!("../../../../workloads/fleet.toml")).unwrap();
        let plan = Plan::new(workload, create_topology(), "test", None).unwrap();
        assert!((7.8e12..8.2e12).contains(&(plan.estimate_preloaded_bytes() as f64)));
        let ranges = SortedRows::from_layout(&plan.tenants[0], 0).split_ranges();
        let sizes = Vec::from_iter(ranges.map(|range| range.estimate_bytes(&plan.tenants[0])));
        assert!((700e9..730e9).contains(&(sizes.iter().sum::<u64>() as f64)));
        assert!(sizes.iter().all(|&size_bytes| size_bytes <= 4 << 30));
    }
}
