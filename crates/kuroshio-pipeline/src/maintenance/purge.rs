//! Finds the next slice of the purges of a database. A purge first loses its rows, and then its index.

use std::ops::ControlFlow::{Break, Continue};

use kuroshio_proto::{Key, KeyRange};
use kuroshio_state::format::entry::append_write;
use kuroshio_state::format::layout::{Section, StoreView};
use kuroshio_state::format::purge::{Purge, PurgeId, PurgeProgress};
use kuroshio_state::format::row::Row;
use kuroshio_storage::{Direction, ReadError};

use super::MaintenanceScan;

/// A row counts as one more for each multiple of this size.
const BYTES_PER_ROW: usize = 2048;

impl MaintenanceScan {
    /// Starts with the latest purge, so that a small one does not wait for a large one.
    pub(super) fn scan_purges(&mut self, view: StoreView<'_>) -> Result<(), ReadError> {
        let purges = std::mem::take(&mut self.applied.contents.purges);
        for Purge { id, ranges, index_start } in purges.get_purges().iter().rev() {
            if self.max_purge_row_count == 0 {
                break;
            }
            let progress = match ranges.first() {
                Some(range) => PurgeProgress::Rows(self.scan_purged_rows(view, *id, range)?),
                None => PurgeProgress::Index(self.scan_purge_index(
                    view,
                    *id,
                    index_start.as_deref().unwrap_or_default(),
                )?),
            };
            self.plan.purge_progress.push((*id, progress));
            self.has_expiry_backlog = true;
        }
        Ok(())
    }

    /// Returns the end of the scanned part of `range`.
    fn scan_purged_rows(
        &mut self,
        view: StoreView<'_>,
        id: PurgeId,
        range: &KeyRange,
    ) -> Result<Key, ReadError> {
        let mut end = range.end.clone();
        view.scan_section(
            Section::Rows,
            &range.start,
            Some(&range.end),
            Direction::Forward,
            |key, record| {
                if self.max_purge_row_count == 0 {
                    end = Key::copy_from_slice(key);
                    return Ok(Break(()));
                }
                self.max_purge_row_count =
                    self.max_purge_row_count.saturating_sub(1 + (key.len() + record.len()) / BYTES_PER_ROW);
                if !id.precedes_row(&Row::decode_record(record)?) {
                    self.overdue_keys.push(Key::copy_from_slice(key));
                }
                Ok(Continue(()))
            },
        )?;
        Ok(end)
    }

    /// Removes index records from `start`, and returns the key of the first that remains.
    fn scan_purge_index(
        &mut self,
        view: StoreView<'_>,
        id: PurgeId,
        start: &[u8],
    ) -> Result<Option<Key>, ReadError> {
        let next_prefix = PurgeId { mutation_index: id.mutation_index + 1, ..id }.build_index_suffix(&[]);
        let (start, mut next_key) = (id.build_index_suffix(start), None);
        view.scan_section(
            Section::PurgeIndex,
            &start,
            Some(&next_prefix),
            Direction::Forward,
            |suffix, _| {
                if self.max_purge_row_count == 0 {
                    next_key = Some(Key::copy_from_slice(&suffix[next_prefix.len()..]));
                    return Ok(Break(()));
                }
                self.max_purge_row_count -= 1;
                append_write((Section::PurgeIndex, suffix, None), &mut self.plan.writes);
                Ok(Continue(()))
            },
        )?;
        Ok(next_key)
    }
}
