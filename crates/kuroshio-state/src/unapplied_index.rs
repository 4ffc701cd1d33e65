//! Indexes a follower's committed, unapplied entries, so that it serves reads and feed pages one message behind its leader.
//!
//! A follower applies entries in runs, hundreds of milliseconds late. [`UnappliedIndex`] decodes each entry once, under
//! the applier's epoch and predecessor test. A poll then costs only the events that it returns. The rows of a database
//! enter a [`RowLayer`] only once it is read, and their values remain slices of the entries.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;

use bumpalo::Bump;
use bytes::Bytes;
use foldhash::HashMap;
use kuroshio_admission::{ByteBudget, Reservation};
use kuroshio_proto::{ChangesRequest, DatabaseId, Route};
use kuroshio_storage::{LayeredSnapshot, RowLayer, StorageError, StoreSnapshot, Table};

use crate::applier::visit_writes;
use crate::feed::get_first_required_sequence;
use crate::format::buffers::MARKER;
use crate::format::descriptor::Descriptor;
use crate::format::entry::{BatchKind, DatabasePosition, decode_entry, iter_writes};
use crate::format::layout::{KeySpace, Section};
use crate::state_reader::{CommittedView, FeedBounds};

/// The feed records of a database's consecutive unapplied batches, which lead from `start` to `end`.
pub struct UnappliedFeed {
    start: DatabasePosition,
    end: DatabasePosition,
    pub bounds: FeedBounds,
    /// Each with the sequence number of its last event, in ascending order.
    pub records: Vec<(u64, Bytes)>,
}

impl UnappliedFeed {
    /// Returns whether one of the batches follows `position`. Otherwise the store already includes them all.
    pub fn has_successor(&self, position: DatabasePosition) -> bool {
        (self.start.generation..=self.end.generation).contains(&position.generation)
            && (self.start.batch_count..self.end.batch_count).contains(&position.batch_count)
            && (self.start.sequence..=self.end.sequence).contains(&position.sequence)
    }
}

/// The rows that a database's consecutive unapplied batches write.
#[derive(Default)]
struct UnappliedRows {
    /// The record after the last batch.
    descriptor: Bytes,
    layer: RowLayer,
    /// Covers `layer`.
    reservation: Option<Reservation>,
    /// The writes of each batch after those of `layer`.
    remaining_writes: VecDeque<Bytes>,
}

impl UnappliedRows {
    /// Adds the rows of one batch to the layer, and returns their number, or `None` if `budget` has no space for them.
    fn layer_writes(
        &mut self,
        key_space: KeySpace,
        writes: &Bytes,
        budget: &Arc<ByteBudget>,
    ) -> Result<Option<usize>, StorageError> {
        // Every bundle of a batch may write the same key.
        let (arena, mut rows) = (Bump::new(), HashMap::default());
        visit_writes(writes, true, &arena, |(section, suffix, value)| {
            if section.get_table() == Table::Data {
                rows.insert(key_space.build_key(section, suffix), value);
            }
        })?;
        let measure_row = |key: &[u8]| RowLayer::ROW_OVERHEAD_BYTES + key.len();
        // All layers are one holder, so they leave memory to the results of every node.
        let reservation = self.reservation.get_or_insert_with(|| budget.create_reservation(Some(u64::MAX)));
        if reservation.add_bulk_bytes(rows.keys().map(|key| measure_row(key)).sum()).is_err() {
            return Ok(None);
        }
        for (key, value) in &rows {
            let value =
                value.map(
                    |value| {
                        if value == MARKER { Bytes::from_static(MARKER) } else { writes.slice_ref(value) }
                    },
                );
            if self.layer.insert_row(key, value).is_some() {
                reservation.release_bytes(measure_row(key));
            }
        }
        Ok(Some(rows.len()))
    }
}

struct UnappliedDatabase {
    feed: UnappliedFeed,
    /// `None` if a batch does more than its writes, or if the rows exceed the memory budget.
    rows: Option<UnappliedRows>,
}

/// The batches of consecutive committed entries, by database.
#[derive(Default)]
pub struct UnappliedIndex {
    databases: HashMap<DatabaseId, UnappliedDatabase>,
}

impl UnappliedIndex {
    /// Adds the next committed `entry`, and calls `visit_database` for each of its valid batches.
    pub fn add_entry(
        &mut self,
        raft_term: u64,
        entry: &Bytes,
        mut visit_database: impl FnMut(DatabaseId),
    ) -> Result<(), StorageError> {
        let (evaluation_term, batches) = decode_entry(entry)?;
        for batch in batches.take_while(|_| evaluation_term == raft_term) {
            let batch = batch?;
            let descriptor = Descriptor::decode_record(batch.descriptor)?;
            let (start, bounds) = (batch.predecessor, FeedBounds::new(&descriptor));
            let UnappliedDatabase { feed, rows } =
                self.databases.entry(batch.database).or_insert_with(|| {
                    let feed = UnappliedFeed { start, end: start, bounds, records: Vec::new() };
                    UnappliedDatabase { feed, rows: Some(UnappliedRows::default()) }
                });
            let is_ordinary = batch.kind == BatchKind::Ordinary && batch.predecessor == feed.end;
            feed.bounds.append_bounds(bounds);
            feed.bounds.is_servable &= is_ordinary && !descriptor.header.has_unconfirmed_route;
            feed.end = DatabasePosition::from(&descriptor);
            for write in iter_writes(batch.writes) {
                if let (Section::Feed, _, Some(record)) = write? {
                    feed.records.push((feed.end.sequence, entry.slice_ref(record)));
                }
            }
            rows.take_if(|_| !is_ordinary);
            if let Some(rows) = rows {
                rows.descriptor = entry.slice_ref(batch.descriptor);
                rows.remaining_writes.push_back(entry.slice_ref(batch.writes));
            }
            visit_database(batch.database);
        }
        Ok(())
    }

    /// Returns the state of a database after the last added entry, or `None` if that needs an apply. `base` must include
    /// every entry before the added ones, and none after them.
    ///
    /// It subtracts the newly layered rows from `allowed_row_count`, and is pending if more remain at 0.
    pub fn build_view(
        &mut self,
        Route { shard, database }: Route,
        base: &Arc<dyn StoreSnapshot>,
        budget: &Arc<ByteBudget>,
        allowed_row_count: &mut usize,
    ) -> Result<Poll<Option<CommittedView>>, StorageError> {
        let Some(unapplied) = self.databases.get_mut(&database) else {
            return Ok(Poll::Ready(Some(CommittedView::from_snapshot(shard, database, base.clone()))));
        };
        let key_space = KeySpace { shard, database };
        while let Some(rows) = &mut unapplied.rows {
            if let Some(writes) = rows.remaining_writes.pop_front_if(|_| *allowed_row_count > 0) {
                match rows.layer_writes(key_space, &writes, budget)? {
                    Some(row_count) => *allowed_row_count = allowed_row_count.saturating_sub(row_count),
                    None => unapplied.rows = None,
                }
            } else if rows.remaining_writes.is_empty() {
                let snapshot =
                    Arc::new(LayeredSnapshot { layer: rows.layer.clone(), base: Some(base.clone()) });
                let descriptor = Descriptor::decode_record(&rows.descriptor)?;
                return Ok(Poll::Ready(Some(CommittedView::from_descriptor(
                    key_space, snapshot, descriptor,
                ))));
            } else {
                return Ok(Poll::Pending);
            }
        }
        Ok(Poll::Ready(None))
    }

    /// Returns the batches of `database`, without the records that precede the position of `request`.
    pub fn select_feed(&self, database: DatabaseId, request: &ChangesRequest) -> Option<UnappliedFeed> {
        let feed = &self.databases.get(&database)?.feed;
        let first_sequence = get_first_required_sequence(request.get_position()?);
        let first_index = feed.records.partition_point(|&(last_sequence, _)| last_sequence < first_sequence);
        Some(UnappliedFeed { records: feed.records[first_index..].to_vec(), ..*feed })
    }
}
