//! Finds the next slice of the sweep that removes erased values from the stored request records.

use std::ops::ControlFlow::{Break, Continue};

use kuroshio_proto::Key;
use kuroshio_state::format::entry::append_write;
use kuroshio_state::format::erasure::{ErasureFilter, Sweep, SweepCursor};
use kuroshio_state::format::layout::{Section, StoreView};
use kuroshio_state::format::request_record::{
    RequestRecord, decode_first_sequence, decode_permanent_record, erase_timed_records,
};
use kuroshio_storage::{Direction, ReadError};

use super::MaintenanceScan;

/// The cost that a run may spend for each row that a purge could remove: 1 MB per run, and 50 MB/s per shard.
const COST_BYTES_PER_ROW: usize = 1024;
/// The cost of decoding a record, which is added to its size.
const RECORD_COST_BYTES: usize = 192;

impl MaintenanceScan {
    /// Must follow the trimming of the request records, so that it writes none of them again.
    pub(super) fn sweep_records(
        &mut self,
        view: StoreView<'_>,
        max_row_count: usize,
    ) -> Result<(), ReadError> {
        let (header, queue) = (&self.applied.header, &self.applied.contents.erasure_queue);
        if queue.erasures.is_empty() || max_row_count == 0 {
            return Ok(());
        }
        let mut sweep = queue.sweep.as_deref().cloned().unwrap_or(Sweep {
            erasure_count: queue.erasures.len(),
            last_sequence: header.sequence,
            id_time_limit_ms: header.id_time_limit_ms,
            cursor: Some(SweepCursor::Permanent(Key::default())),
        });
        let (filter, mut budget_bytes) = (ErasureFilter::from(queue), max_row_count * COST_BYTES_PER_ROW);
        if let Some(SweepCursor::Permanent(start)) = &sweep.cursor {
            let next_id = self.sweep_permanent_records(view, start, &filter, &mut budget_bytes)?;
            sweep.cursor = Some(next_id.map_or(SweepCursor::Timed(Key::default()), SweepCursor::Permanent));
        }
        if let Some(SweepCursor::Timed(start)) = &sweep.cursor {
            sweep.cursor =
                self.sweep_timed_records(view, start, &sweep, &filter, budget_bytes)?.map(SweepCursor::Timed);
        }
        self.plan.sweep = Some(sweep);
        self.has_expiry_backlog = true;
        Ok(())
    }

    /// Returns the first id that it has not visited.
    fn sweep_permanent_records(
        &mut self,
        view: StoreView<'_>,
        start: &[u8],
        filter: &ErasureFilter,
        budget_bytes: &mut usize,
    ) -> Result<Option<Key>, ReadError> {
        let mut next_id = None;
        view.scan_section(Section::PermanentRequests, start, None, Direction::Forward, |id, value| {
            if *budget_bytes == 0 {
                next_id = Some(Key::copy_from_slice(id));
                return Ok(Break(()));
            }
            *budget_bytes = budget_bytes.saturating_sub(RECORD_COST_BYTES + value.len());
            let (bundle_hash, reply) = decode_permanent_record(value)?;
            if let Some(erased_reply) = filter.erase_reply(reply)? {
                self.plan.erased_bytes += (reply.len() - erased_reply.len()) as u64;
                let mut erased_value = Vec::new();
                RequestRecord { bundle_hash, reply: erased_reply.into() }.encode_into(&mut erased_value);
                append_write((Section::PermanentRequests, id, Some(&erased_value)), &mut self.plan.writes);
            }
            Ok(Continue(()))
        })?;
        Ok(next_id)
    }

    /// Returns the first key suffix that it has not visited.
    fn sweep_timed_records(
        &mut self,
        view: StoreView<'_>,
        start: &[u8],
        sweep: &Sweep,
        filter: &ErasureFilter,
        mut budget_bytes: usize,
    ) -> Result<Option<Key>, ReadError> {
        let (plan, mut next_suffix) = (&mut self.plan, None);
        let (floor, end) =
            (plan.contents.request_floor_ms.to_be_bytes(), sweep.id_time_limit_ms.to_be_bytes());
        let start = start.max(&floor).max(&plan.request_trim_end).min(&end);
        // The earlier records are those of a deleted database.
        let sequences = self.applied.header.settings.initial_sequence + 1..=sweep.last_sequence;
        view.scan_section(Section::TimedRequests, start, Some(&end), Direction::Forward, |suffix, value| {
            if budget_bytes == 0 {
                next_suffix = Some(Key::copy_from_slice(suffix));
                return Ok(Break(()));
            }
            let sequence = decode_first_sequence(suffix)?;
            let (erased_value, record_count) =
                if sequences.contains(&sequence) { erase_timed_records(value, filter)? } else { (None, 1) };
            budget_bytes = budget_bytes.saturating_sub(record_count * RECORD_COST_BYTES + value.len());
            if let Some(erased_value) = erased_value {
                if sequence > plan.contents.timed_records.uncounted_sequence {
                    plan.trimmed_request_bytes += (value.len() - erased_value.len()) as u64;
                }
                append_write((Section::TimedRequests, suffix, Some(&erased_value)), &mut plan.writes);
            }
            Ok(Continue(()))
        })?;
        Ok(next_suffix)
    }
}
