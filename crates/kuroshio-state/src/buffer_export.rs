//! Reads what the driver of a checkpoint needs from the owner: its status, and the pages of its frozen buffer.

use std::ops::ControlFlow::{Break, Continue};

use bytes::Bytes;
use kuroshio_proto::{
    BufferPage, CheckpointStatus, CheckpointStep, Key, KeyRange, OperationResult, Response, Unknown,
    UnknownReason,
};
use kuroshio_storage::{Direction, ReadError};

use crate::format::buffers::{MARKER, Slot};
use crate::format::descriptor::Descriptor;
use crate::format::layout::{Section, StoreView};

/// The size after which a page ends, whatever the request permits.
const MAX_PAGE_BYTES: usize = 4 << 20;

/// Returns the answer to `step` from the state in `view`, for a leader in `term` at the quorum time `now_ms`.
pub fn answer_checkpoint_step(
    view: StoreView<'_>,
    step: &CheckpointStep,
    term: u64,
    now_ms: u64,
) -> Result<OperationResult, ReadError> {
    let &CheckpointStep::ReadBuffer { frozen_id, ref range, max_bytes, max_count } = step else {
        return Ok(Ok(Response::Checkpoint(Box::new(load_checkpoint_status(view, term, now_ms)?))));
    };
    let layout = Descriptor::load_record(view)?.get_buffer_layout().unwrap_or_default();
    if layout.frozen_id != Some(frozen_id) {
        let message = format!("frozen_id is {frozen_id:?}, but the database has {:?}", layout.frozen_id);
        return Ok(Err(Unknown::new(UnknownReason::Conflict, message).into()));
    }
    let max_bytes = MAX_PAGE_BYTES.min(max_bytes as usize);
    Ok(Ok(Response::Buffer(read_slot_page(
        view,
        layout.active_slot.get_opposite(),
        range,
        max_bytes,
        max_count as usize,
    )?)))
}

fn load_checkpoint_status(
    view: StoreView<'_>,
    term: u64,
    now_ms: u64,
) -> Result<CheckpointStatus, ReadError> {
    let Descriptor { header, contents, .. } = Descriptor::load_record(view)?;
    let status = CheckpointStatus {
        shard: Some(view.key_space.shard),
        term,
        revision: header.revision,
        ..CheckpointStatus::default()
    };
    let Some(buffers) = contents.buffers else { return Ok(status) };
    Ok(CheckpointStatus {
        is_partitioned: true,
        is_moving: header.is_moving(),
        base_id: buffers.layout.base_id,
        frozen_id: buffers.layout.frozen_id,
        map: buffers.layout.load_map(view)?,
        active_bytes: buffers.active.size_bytes,
        frozen_bytes: buffers.frozen.size_bytes,
        checkpoint_age_ms: now_ms.saturating_sub(buffers.get_total().start_time_ms.unwrap_or(now_ms)),
        ..status
    })
}

/// Returns the first records of `slot` whose keys of the base lie in `range`. The limits apply after the first one.
pub fn read_slot_page(
    view: StoreView<'_>,
    slot: Slot,
    range: &KeyRange,
    max_bytes: usize,
    max_count: usize,
) -> Result<BufferPage, ReadError> {
    let (mut page, mut size_bytes) = (BufferPage { records: Vec::new(), is_complete: true }, 0);
    for (section, &stored_section) in Section::PARTITIONED.into_iter().zip(slot.get_sections()) {
        let [start, end] = [section as u8, section as u8 + 1].map(|tag| Key::copy_from_slice(&[tag]));
        let Some(part) = range.intersect_range(&KeyRange { start, end }).filter(|_| page.is_complete) else {
            continue;
        };
        let end = part.end.strip_prefix(&[section as u8]);
        view.scan_section(stored_section, &part.start[1..], end, Direction::Forward, |suffix, value| {
            if !page.records.is_empty() && (size_bytes >= max_bytes || page.records.len() >= max_count) {
                page.is_complete = false;
                return Ok(Break(()));
            }
            size_bytes += 1 + suffix.len() + value.len();
            page.records.push((
                section.build_base_key(suffix),
                (value != MARKER).then(|| Bytes::copy_from_slice(value)),
            ));
            Ok(Continue(()))
        })?;
    }
    Ok(page)
}
