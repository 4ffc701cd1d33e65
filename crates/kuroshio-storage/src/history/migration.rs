//! Moves the history out of a base store of format version 1, which held each record under its own key.
//!
//! Each step is one ordinary write batch, which appends some records to the history and deletes them from the base
//! store. After a crash every record is therefore in exactly one of the two, and the next start continues.

use std::ops::ControlFlow;

use super::SegmentedStore;
use super::extent::RESERVED_PREFIX;
use super::key::HistoryKey;
use crate::{Direction, ReadError, ReadMode, StateStore, StorageError, Table, WriteBatch};

/// The section of the records of UUIDv7s, which shared [`Table::Requests`] with others.
const TIMED_REQUESTS_SECTION: u8 = 3;
const MAX_STEP_BYTES: usize = 8 << 20;
/// The steps between two flushes, which a crash can undo.
const FLUSH_STEP_COUNT: usize = 16;

impl SegmentedStore {
    pub(super) fn migrate_records(&self) -> Result<(), StorageError> {
        if self.index.lock().header.is_migrated {
            return Ok(());
        }
        for table in [Table::History, Table::Requests] {
            let (mut next_key, mut step_count) = (Some(Vec::new()), 0);
            while let Some(start) = next_key {
                next_key = self.migrate_step(table, &start)?;
                step_count += 1;
                if step_count % FLUSH_STEP_COUNT == 0 {
                    self.flush_writes()?;
                }
            }
        }
        self.update_index(|update| {
            update.index.header.is_migrated = true;
            Ok(())
        })?;
        self.flush_writes()
    }

    /// Moves some records from `start` on, and returns the key of the next one.
    fn migrate_step(&self, table: Table, start: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        let max_step_bytes = MAX_STEP_BYTES.min(self.options.get_segment_bytes());
        let (mut history_batch, mut next_key) = (WriteBatch::default(), None);
        // The first and the last key of each sequence of moved records that no other record interrupts.
        let (mut spans, mut is_span_open) = (Vec::<[HistoryKey; 2]>::new(), false);
        let mut visit_record = |key: &[u8], value: &[u8]| {
            let parsed_key = HistoryKey::from_bytes(key);
            let is_moved = table == Table::History || parsed_key.section == TIMED_REQUESTS_SECTION;
            if history_batch.get_size_bytes() > max_step_bytes {
                next_key = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            if is_moved {
                history_batch.put_key(Table::History, key, value);
                match spans.last_mut().filter(|_| is_span_open) {
                    Some(span) => span[1] = parsed_key,
                    None => spans.push([parsed_key; 2]),
                }
            }
            is_span_open = is_moved;
            ControlFlow::Continue(())
        };
        (self.base.take_snapshot())
            .scan_range(table, start, &RESERVED_PREFIX, Direction::Forward, ReadMode::Bulk, &mut visit_record)
            .map_err(ReadError::into_storage_error)?;

        if start.is_empty() && !history_batch.is_empty() {
            tracing::info!(?table, "moving the history of an earlier version into segments");
        }
        let (runs, mut base_batch) = self.split_batch(&history_batch)?;
        for span in spans {
            let [first, last] = span.map(|key| key.to_padded_bytes()[..key.size_bytes.into()].to_vec());
            base_batch.delete_range(table, &first, &[&last[..], &[0]].concat());
        }
        self.write_runs(runs, base_batch)?;
        self.maintain_tail()?;
        Ok(next_key)
    }
}
