//! The rows of one database in memory, in their stored form, so that the shared reader serves them.

use std::ops::ControlFlow;
use std::sync::Arc;

use kuroshio_admission::{NodeBudget, Reservation};
use kuroshio_proto::{Entry, FeedEvent, FeedPosition, KeyRange, ReadIndex, Route};
use kuroshio_storage::{Direction, LayeredSnapshot, ReadMode, RowLayer, StoreSnapshot, Table};

use crate::CommittedView;
use crate::format::descriptor::{DatabaseState, Descriptor, Header};
use crate::format::layout::{KeySpace, Section, StoreKey};
use crate::format::row::{Row, RowValue};

/// The rows that a read replica has received. It knows no clock, so a key expires only by the commit time of an event.
pub struct DatabaseCopy {
    key_space: KeySpace,
    rows: LayeredSnapshot,
    revision: u64,
    position: FeedPosition,
    size_bytes: usize,
    reservation: Reservation,
}

fn measure_row(key: &[u8], record: &[u8]) -> usize {
    RowLayer::ROW_OVERHEAD_BYTES + key.len() + record.len()
}

impl DatabaseCopy {
    /// Creates a copy without rows at `index`.
    pub fn new(Route { shard, database }: Route, index: &ReadIndex, budget: &NodeBudget) -> Self {
        Self {
            key_space: KeySpace { shard, database },
            rows: LayeredSnapshot::default(),
            revision: index.revision,
            position: index.position,
            size_bytes: 0,
            reservation: budget.get_copy_budget().create_reservation(None),
        }
    }

    /// Returns a lower bound of the memory that `entry` takes in a copy.
    pub fn estimate_row_bytes(entry: &Entry) -> usize {
        RowLayer::ROW_OVERHEAD_BYTES + entry.key.len() + entry.value.get_size_bytes()
    }

    /// Adds an `entry` that a read has returned.
    pub fn insert_entry(&mut self, entry: &Entry) {
        self.write_row(&self.key_space.build_key(Section::Rows, &entry.key), Some(entry.into()));
    }

    /// Applies the changes of the next `event`.
    pub fn apply_event(&mut self, event: &FeedEvent) {
        for change in &event.changes {
            let (versionstamp, expires_at_ms) = (event.versionstamp, change.expires_at_ms);
            let row = change.value.clone().map(|value| Row {
                value: RowValue::Loaded(value),
                versionstamp,
                expires_at_ms,
            });
            self.write_row(&self.key_space.build_key(Section::Rows, &change.key), row);
        }
        self.position = event.get_position();
    }

    /// Removes at most `max_row_count` rows of `range`, and returns their number.
    pub fn remove_rows(&mut self, range: &KeyRange, max_row_count: usize) -> usize {
        let [start, end] =
            [&range.start, &range.end].map(|bound| self.key_space.build_key(Section::Rows, bound));
        let mut keys = Vec::new();
        let mut add_key = |key: &[u8], _: &[u8]| {
            keys.push(StoreKey::from_slice(key));
            if keys.len() < max_row_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let result = self.rows.scan_range(
            Table::Data,
            &start,
            &end,
            Direction::Forward,
            ReadMode::Blocking,
            &mut add_key,
        );
        result.expect("the snapshot has no base");
        keys.iter().for_each(|key| self.write_row(key, None));
        keys.len()
    }

    /// Adopts the `revision` of a read index that the copy has reached.
    pub fn raise_revision(&mut self, revision: u64) {
        self.revision = self.revision.max(revision);
    }

    /// Reserves the memory of the current rows, and returns whether the node has it.
    pub fn try_reserve_memory(&mut self) -> bool {
        let reserved_bytes = self.reservation.get_size_bytes();
        self.reservation.release_bytes(reserved_bytes.saturating_sub(self.size_bytes));
        self.reservation.add_bytes(self.size_bytes.saturating_sub(reserved_bytes)).is_ok()
    }

    /// Returns the current state. While it exists, each change of the copy duplicates a part of the index.
    pub fn take_view(&self) -> CommittedView {
        let FeedPosition { sequence, history_id } = self.position;
        let header = Header {
            state: DatabaseState::Active,
            revision: self.revision,
            sequence,
            time_ms: history_id.time_ms,
            epoch_id: history_id.epoch_id,
            ..Header::default()
        };
        CommittedView::from_descriptor(
            self.key_space,
            Arc::new(self.rows.clone()),
            Descriptor { header, ..Descriptor::default() },
        )
    }

    fn write_row(&mut self, key: &[u8], row: Option<Row>) {
        let previous_record = match row {
            Some(row) => {
                let mut record = Vec::with_capacity(row.measure_record());
                row.encode_into(&mut record);
                self.size_bytes += measure_row(key, &record);
                self.rows.layer.insert_row(key, Some(record.into()))
            }
            None => self.rows.layer.remove_row(key),
        };
        self.size_bytes -= previous_record.map_or(0, |record| measure_row(key, &record));
    }
}
