//! Writes the chunks of a snapshot to the store.
//!
//! The chunks arrive as several interleaved sequences, each in key order. The rows of each sequence form a [`SortedRun`], so
//! that the store compacts nothing that arrived sorted. Those rows may be durable at once, so the runs begin only when the
//! deletion of the old data and the `Installing` marker are.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use kuroshio_proto::ShardId;
use kuroshio_storage::{Direction, ReadMode, SortedRun, StateStore, StorageError, Table, WriteBatch};

use crate::message::Chunk;
use crate::records::{self, AppliedState, REPLICATED_TABLES, StoreState};
use crate::snapshot::{Cursor, iter_chunk_items};

#[derive(PartialEq, Eq)]
enum Marker {
    Absent,
    Written,
    Durable,
}

/// The state of one install in the store. Dropping it may block.
pub(crate) struct SnapshotWriter {
    store: Arc<dyn StateStore>,
    shard: ShardId,
    marker: Marker,
    /// The unfinished runs, by the start of their next chunk.
    runs: BTreeMap<Cursor, Box<dyn SortedRun>>,
}

impl SnapshotWriter {
    pub fn new(store: Arc<dyn StateStore>, shard: ShardId) -> Self {
        Self { store, shard, marker: Marker::Absent, runs: BTreeMap::new() }
    }

    /// Writes `chunks`, which are in the order of their acceptance. With `installed`, they are the last ones, and the copy
    /// becomes durable. It blocks.
    pub fn write_chunks(
        &mut self,
        chunks: &[Chunk],
        installed: Option<AppliedState>,
    ) -> Result<(), StorageError> {
        let mut batch = WriteBatch::default();
        match self.marker {
            Marker::Absent => {
                // The store would have to compact the new rows with the deletion.
                if self.has_old_data()? {
                    records::delete_replicated_tables(&mut batch, self.shard);
                }
                self.marker = Marker::Written;
            }
            // The last chunks of a small snapshot are not worth a further flush.
            Marker::Written if installed.is_none() => {
                self.store.flush_writes()?;
                self.marker = Marker::Durable;
            }
            Marker::Written | Marker::Durable => {}
        }
        for chunk in chunks {
            self.write_chunk(chunk, &mut batch)?;
        }
        let is_complete = installed.is_some();
        assert!(!is_complete || self.runs.is_empty(), "{} runs outlast their snapshot", self.runs.len());
        let state = installed.map_or(StoreState::Installing, StoreState::Applied);
        records::put_store_state(&mut batch, self.shard, &state);
        self.store.write_batch(&batch)?;
        if is_complete { self.store.flush_writes() } else { Ok(()) }
    }

    fn write_chunk(&mut self, chunk: &Chunk, batch: &mut WriteBatch) -> Result<(), StorageError> {
        let mut run = self.runs.remove(&chunk.range.start);
        let prefix = records::get_key_prefix(self.shard);
        let mut full_key = prefix.to_vec();
        for (table, key, value) in iter_chunk_items(&chunk.items).flatten() {
            full_key.truncate(prefix.len());
            full_key.extend_from_slice(key);
            if table == Table::Data && self.marker == Marker::Durable {
                run.get_or_insert_with(|| self.store.clone().begin_sorted_run()).add_row(&full_key, value)?;
            } else {
                batch.put_key(table, &full_key, value);
            }
        }
        match (run, chunk.remainder_starts.first()) {
            (Some(run), Some(start)) => drop(self.runs.insert(start.clone(), run)),
            (Some(run), None) => run.finish_run()?,
            (None, _) => {}
        }
        Ok(())
    }

    fn has_old_data(&self) -> Result<bool, StorageError> {
        let (view, mut has_item) = (self.store.take_snapshot(), false);
        let (start, end) = (records::get_key_prefix(self.shard), records::get_key_limit(self.shard));
        for table in REPLICATED_TABLES {
            if !has_item {
                view.scan_range(table, &start, &end, Direction::Forward, ReadMode::Bulk, &mut |_, _| {
                    has_item = true;
                    ControlFlow::Break(())
                })
                .map_err(records::convert_read_error)?;
            }
        }
        Ok(has_item)
    }
}
