//! Reads the chunks of a move on its source, and validates them on its target.
//!
//! The pages of the snapshot come from different states of the store, all at or after the start of the move log.
//! Every write in the log is unconditional, so replaying the log over those pages yields the exact state at the
//! seal. Reading therefore keeps no state, and continues at any cursor on any leader.
//!
//! That holds only within one history of the source. So each chunk has the [`ExportHistory`] of the state from which it was
//! read, and the target refuses one that does not continue those of the earlier chunks.

use std::ops::ControlFlow::{self, Break, Continue};

use bytes::Bytes;
use kuroshio_proto::{ExportHistory, FenceSet, MoveChunk, MoveCursor};
use kuroshio_storage::{Direction, MAX_HISTORY_KEY_BYTES, ReadError, StorageError};

use crate::applier::visit_writes;
use crate::format::descriptor::Descriptor;
use crate::format::entry::append_write;
use crate::format::layout::{KEY_PREFIX_BYTES, Section, StoreKey, StoreView, join_suffix, split_suffix};

/// One batch of the move log.
#[derive(Clone)]
pub struct LoggedBatch {
    pub batch_number: u64,
    pub is_deletion: bool,
    pub writes: Bytes,
}

/// Returns the key suffix of a batch in [`Section::MoveLog`].
pub fn build_log_suffix(batch_number: u64, is_deletion: bool) -> StoreKey {
    join_suffix(batch_number, &[is_deletion.into()])
}

/// A request for the chunk at `start`.
pub struct ChunkRead {
    pub start: MoveCursor,
    pub max_bytes: usize,
    /// The snapshot is at or after this state.
    pub applied: Descriptor,
    /// The committed, unapplied batches from `start` on.
    pub unapplied_batches: Vec<LoggedBatch>,
    pub committed: Descriptor,
    pub fences: FenceSet,
    /// See [`MoveStatus::is_disk_full`](kuroshio_proto::MoveStatus::is_disk_full).
    pub is_disk_full: bool,
}

impl ChunkRead {
    pub fn read_chunk(&self, view: StoreView<'_>) -> Result<MoveChunk, ReadError> {
        let mut writes = Vec::new();
        let mut chunk = MoveChunk {
            start: self.start.clone(),
            end: self.start.clone(),
            is_current: false,
            is_sealed: self.committed.header.is_sealed(),
            is_deletion: false,
            writes: Bytes::new(),
            descriptor: Bytes::new(),
            fences: if self.committed.header.is_sealed() { self.fences.clone() } else { FenceSet::default() },
        };
        let mut descriptor = Descriptor::default();
        descriptor.contents.export_history = match &self.start {
            MoveCursor::Snapshot(key) => {
                chunk.end = self.read_page(key, view, &mut writes)?;
                Descriptor::load_record(view)?.contents.export_history
            }
            MoveCursor::Log(batch_number) => {
                self.read_log(*batch_number, view, &mut chunk, &mut writes)?;
                self.committed.contents.export_history.clone()
            }
            MoveCursor::End => return Ok(chunk),
        };
        let mut record = Vec::new();
        let has_history = !descriptor.contents.export_history.is_empty();
        if chunk.end == MoveCursor::End || (chunk.is_current && has_history) {
            self.committed.encode_into(&mut record);
        } else if has_history {
            descriptor.encode_into(&mut record);
        }
        Ok(MoveChunk { writes: writes.into(), descriptor: record.into(), ..chunk })
    }

    /// `start_key` is a section byte followed by a suffix. Returns the end of the page.
    fn read_page(
        &self,
        start_key: &[u8],
        view: StoreView<'_>,
        writes: &mut Vec<u8>,
    ) -> Result<MoveCursor, ReadError> {
        let (&start_section, start_suffix) = start_key.split_first().unwrap_or((&0, &[]));
        for section in Section::COPIED_BY_MOVE.into_iter().filter(|&section| section as u8 >= start_section) {
            let start_suffix = if section as u8 == start_section { start_suffix } else { &[] };
            let floor = self.get_floor(section);
            let start_suffix = start_suffix.max(&floor[..]);
            let mut end_key = None;
            view.scan_section(section, start_suffix, None, Direction::Forward, |suffix, value| {
                if writes.len() >= self.max_bytes {
                    end_key = Some([&[section as u8], suffix].concat());
                    return Ok(Break(()));
                }
                append_write((section, suffix, Some(value)), writes);
                Ok(Continue(()))
            })?;
            if let Some(end_key) = end_key {
                return Ok(MoveCursor::Snapshot(end_key.into()));
            }
        }
        Ok(MoveCursor::Log(0))
    }

    /// Returns a suffix before which `section` had no record in the applied state. Scanning the tombstones of
    /// trimmed records could take long enough to depose the leader. The log holds any record written there since.
    fn get_floor(&self, section: Section) -> StoreKey {
        let contents = &self.applied.contents;
        match section {
            Section::Feed => join_suffix(contents.feed_trimmed_sequence + 1, &[]),
            Section::TimedRequests => join_suffix(contents.request_floor_ms, &[]),
            // A buffer has markers before the earliest deadline.
            Section::Deadlines if contents.buffers.is_none() => {
                join_suffix(contents.earliest_deadline_ms.unwrap_or(u64::MAX), &[])
            }
            _ => StoreKey::new(),
        }
    }

    fn read_log(
        &self,
        first_batch_number: u64,
        view: StoreView<'_>,
        chunk: &mut MoveChunk,
        writes: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let mut append_batch =
            |batch_number: u64, is_deletion: bool, batch_writes: &[u8]| -> ControlFlow<()> {
                let is_first = chunk.end == chunk.start;
                // The target applies a deletion before all writes of its chunk.
                if !is_first && (is_deletion || writes.len() + batch_writes.len() > self.max_bytes) {
                    return Break(());
                }
                chunk.is_deletion |= is_deletion;
                chunk.end = MoveCursor::Log(batch_number + 1);
                writes.extend_from_slice(batch_writes);
                Continue(())
            };
        let mut flow = Continue(());
        if first_batch_number <= self.applied.batch_count {
            let (start, end) =
                (first_batch_number.to_be_bytes(), (self.applied.batch_count + 1).to_be_bytes());
            view.scan_section(Section::MoveLog, &start, Some(&end), Direction::Forward, |suffix, value| {
                let (batch_number, is_deletion) = split_suffix(suffix)?;
                flow = append_batch(batch_number, is_deletion == [1], value);
                Ok(flow)
            })?;
        }
        if flow.is_continue() {
            let _ = (self.unapplied_batches.iter())
                .try_for_each(|batch| append_batch(batch.batch_number, batch.is_deletion, &batch.writes));
        }

        chunk.is_current = chunk.end > MoveCursor::Log(self.committed.batch_count);
        if chunk.is_current && self.committed.header.is_sealed() {
            chunk.end = MoveCursor::End;
        }
        Ok(())
    }
}

/// Fails unless every replica can apply `chunk`. A malformed entry would stop all of them.
pub fn validate_chunk(chunk: &MoveChunk) -> Result<(), StorageError> {
    let (mut foreign_section, mut history_suffix_bytes) = (None, 0);
    visit_writes(
        &chunk.writes,
        matches!(chunk.start, MoveCursor::Log(_)),
        &bumpalo::Bump::new(),
        |(section, suffix, _)| match section {
            Section::Feed | Section::TimedRequests => {
                history_suffix_bytes = suffix.len().max(history_suffix_bytes)
            }
            Section::Descriptor | Section::MoveLog => foreign_section = Some(section),
            _ => {}
        },
    )?;
    let max_suffix_bytes = MAX_HISTORY_KEY_BYTES - KEY_PREFIX_BYTES;
    if history_suffix_bytes > max_suffix_bytes {
        return Err(StorageError::Corruption(format!(
            "a history record has a key suffix of {history_suffix_bytes} bytes, expected at most {max_suffix_bytes}"
        )));
    }
    if let Some(section) = foreign_section {
        return Err(StorageError::Corruption(format!(
            "a write has section {section:?}, expected one of {:?}",
            Section::COPIED_BY_MOVE
        )));
    }
    decode_export_history(chunk).map(drop)
}

/// Returns the export from which `chunk` was read.
pub fn decode_export_history(chunk: &MoveChunk) -> Result<ExportHistory, StorageError> {
    if chunk.descriptor.is_empty() && chunk.end != MoveCursor::End {
        return Ok(ExportHistory::default());
    }
    Ok(Descriptor::decode_record(&chunk.descriptor)?.contents.export_history)
}
