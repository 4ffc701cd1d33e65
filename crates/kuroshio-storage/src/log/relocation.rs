//! Copies the live entries of the oldest segment to the end of the log (`journal/decisions/log-relocation.md`).
//!
//! Segments are recycled in order, so an entry that its shard cannot compact would retain all later writes of the other
//! shards. A copy is an ordinary append: its source is recycled only once a durable frame reports it as durable.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use bytes::Bytes;
use kuroshio_admission::{DiskPriority, DiskReservation, SpaceKind};
use kuroshio_proto::ShardId;

use super::frame::SegmentPosition;
use super::index::SPAN_BYTES;
use super::{Log, LogReader, LogRecord};
use crate::StorageError;

/// A full disk divides the target size by this.
const FULL_DISK_TARGET_DIVISOR: u64 = 16;

/// The frames of a sealed segment that hold all its live entries.
pub(super) struct RelocationSource {
    reader: LogReader,
    start: SegmentPosition,
    end_offset: u64,
    reservation: DiskReservation,
}

/// The last payload of each shard and index in a [`RelocationSource`], live or not.
pub(super) struct SegmentEntries {
    segment: u64,
    payloads: BTreeMap<(ShardId, u64), Bytes>,
    /// The disk space of the copies.
    _reservation: DiskReservation,
}

impl RelocationSource {
    pub fn read_entries(self) -> Result<SegmentEntries, StorageError> {
        let payloads = self.reader.read_frames(self.start, self.end_offset, |_, _| true)?;
        Ok(SegmentEntries { segment: self.start.segment, payloads, _reservation: self.reservation })
    }
}

impl Log {
    /// Returns the first segment with a live entry, if it begins a run of segments beyond the target size whose garbage
    /// exceeds their live entries by half of that size. So a byte is copied only to free another one, and a shard has
    /// time to compact after it is reported as pinning.
    fn select_relocated_segment(&self) -> Option<u64> {
        let shared = self.reader.shared.lock();
        let is_disk_full = self.reader.file_system.get_budget().is_full();
        let divisor = if is_disk_full { FULL_DISK_TARGET_DIVISOR } else { 1 };
        let target_bytes = self.options.target_size_bytes / divisor;
        let first_segment = shared.index.find_first_live_segment()?;
        // A full disk may have space for the copy of only one segment.
        if is_disk_full && self.first_needed_segment < first_segment {
            return None;
        }
        let sizes = self.segment_sizes.range((first_segment - self.first_segment) as usize..);
        let excess_bytes = sizes.clone().sum::<u64>().checked_sub(target_bytes)?;
        let (mut run_bytes, mut live_bytes) = (0, 0);
        for (segment, size_bytes) in (first_segment..self.last_append_segment).zip(sizes) {
            run_bytes += size_bytes;
            live_bytes += shared.index.get_live_bytes(segment);
            if run_bytes.min(excess_bytes) >= 2 * live_bytes + target_bytes / 2 {
                return Some(first_segment);
            }
        }
        None
    }

    pub(super) fn begin_relocation(&self) -> Option<RelocationSource> {
        let segment = self.select_relocated_segment()?;
        let (offset, end_offset) = (self.reader.shared.lock().index.iter_segment_spans(segment))
            .map(|(_, _, span)| (span.start.offset, span.end_offset))
            .reduce(|first, second| (first.0.min(second.0), first.1.max(second.1)))?;
        let live_bytes = self.reader.shared.lock().index.get_live_bytes(segment);
        let budget = self.reader.file_system.get_budget();
        Some(RelocationSource {
            reader: self.reader.clone(),
            start: SegmentPosition { segment, offset },
            end_offset,
            reservation: budget.try_reserve(SpaceKind::Temporary, DiskPriority::Reclamation, live_bytes)?,
        })
    }

    /// Appends those of `entries` that are still live. One that was replaced during the read is in a later segment.
    pub(super) fn finish_relocation(&mut self, entries: &SegmentEntries) -> Result<(), StorageError> {
        // Each has a frame of its own, because a reader loads whole frames.
        let (mut records, mut last_record_bytes) = (Vec::new(), 0);
        for (shard, shard_last_index, span) in
            self.reader.shared.lock().index.iter_segment_spans(entries.segment)
        {
            let span_payloads =
                (span.first_index..=span.last_index).map(|index| entries.payloads[&(shard, index)].clone());
            if let Some(LogRecord::Relocation { shard: owner, first_index, payloads, .. }) =
                records.last_mut()
                && (*owner, *first_index + payloads.len() as u64) == (shard, span.first_index)
                && last_record_bytes + span.record_bytes <= SPAN_BYTES
            {
                payloads.extend(span_payloads);
                last_record_bytes += span.record_bytes;
            } else {
                let (first_index, payloads) = (span.first_index, span_payloads.collect());
                records.push(LogRecord::Relocation { shard, first_index, shard_last_index, payloads });
                last_record_bytes = span.record_bytes;
            }
        }
        // Without a live entry, a sync during the read may already have released the segment.
        if records.is_empty() {
            return Ok(());
        }
        records.chunks(1).try_for_each(|records| self.append_frame(records))?;
        self.relocation_count += 1;
        self.unconfirmed_relocations.push_back((entries.segment, self.end));
        Ok(())
    }

    /// Returns whether an append, even of no record, and its sync would release a relocated segment.
    pub(crate) fn needs_confirmation(&self) -> bool {
        self.unconfirmed_relocations.front().is_some_and(|&(_, end)| end <= self.durable_position)
    }
}
