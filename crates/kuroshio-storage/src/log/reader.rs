//! Reads entries from the segments, concurrently with appends.
//!
//! A read copies its spans from the index under the lock, and reads the files without it. The result is
//! therefore the shard's log at one moment, unless a segment is recycled meanwhile. Then the read fails its
//! checksums and is repeated.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::ShardId;
use parking_lot::Mutex;

use super::frame::{FrameCodec, SegmentPosition};
use super::index::{LogIndex, Span};
use super::manifest::format_segment_name;
use crate::{FileSystem, StorageError};

/// Bounds the work of one read: about 16 MiB of log.
const MAX_SPANS_PER_READ: usize = 256;

/// The state that the log shares with its readers.
#[derive(Debug)]
pub(super) struct SharedState {
    pub index: LogIndex,
    /// Lower segments may be recycled or removed.
    pub first_segment: u64,
    /// The shards with entries in lower segments are reported as pinning.
    pub first_unpinned_segment: u64,
    pub size_bytes: u64,
}

/// A handle for reading a [`Log`](super::Log) from any thread.
#[derive(Clone)]
pub struct LogReader {
    pub(super) file_system: Arc<dyn FileSystem>,
    pub(super) salt: u64,
    pub(super) shared: Arc<Mutex<SharedState>>,
}

impl LogReader {
    /// Returns consecutive entries of `shard` from `first_index` on, durable or not. It blocks.
    ///
    /// The result is empty exactly if the entry `first_index` is compacted or not yet appended. Its payloads
    /// total at most `max_bytes`, unless it holds only one entry. It may end before that limit is reached.
    pub fn read_entries(
        &self,
        shard: ShardId,
        first_index: u64,
        max_bytes: usize,
    ) -> Result<Vec<(u64, Bytes)>, StorageError> {
        loop {
            let spans: Vec<_> =
                self.shared.lock().index.iter_spans(shard, first_index).take(MAX_SPANS_PER_READ).collect();
            let result = self.read_spans(shard, &spans, max_bytes);
            let is_retained = |span: &Span| span.start.segment >= self.shared.lock().first_segment;
            if result.is_ok() || spans.iter().all(is_retained) {
                return result;
            }
        }
    }

    /// Returns the shards that should flush and compact, because their entries keep the log larger than
    /// [`LogOptions::target_size_bytes`](super::LogOptions::target_size_bytes).
    pub fn get_pinning_shards(&self) -> Vec<ShardId> {
        let shared = self.shared.lock();
        let first_spans = shared.index.iter_first_spans();
        first_spans
            .filter(|(_, span)| span.start.segment < shared.first_unpinned_segment)
            .map(|(shard, _)| shard)
            .collect()
    }

    /// Returns the bytes written to the segments that are still needed. Spare segments are not included.
    pub fn get_size_bytes(&self) -> u64 {
        self.shared.lock().size_bytes
    }

    fn read_spans(
        &self,
        shard: ShardId,
        spans: &[Span],
        max_bytes: usize,
    ) -> Result<Vec<(u64, Bytes)>, StorageError> {
        let (mut entries, mut total_bytes) = (Vec::new(), 0);
        for &Span { first_index, last_index, start, end_offset, .. } in spans {
            let is_selected = |owner, index| owner == shard && (first_index..=last_index).contains(&index);
            for ((_, index), payload) in self.read_frames(start, end_offset, is_selected)? {
                total_bytes += payload.len();
                if total_bytes > max_bytes && !entries.is_empty() {
                    return Ok(entries);
                }
                entries.push((index, payload));
            }
        }
        Ok(entries)
    }

    /// Returns the last payload of each selected shard and index in the frames from `start` to `end_offset`.
    pub(super) fn read_frames(
        &self,
        start: SegmentPosition,
        end_offset: u64,
        is_selected: impl Fn(ShardId, u64) -> bool,
    ) -> Result<BTreeMap<(ShardId, u64), Bytes>, StorageError> {
        let file = self.file_system.open_file(&format_segment_name(start.segment))?;
        let content = file.read_range(start.offset, (end_offset - start.offset) as usize)?;
        let (mut entries, mut valid_end) = (BTreeMap::new(), start);
        for frame in FrameCodec::new(self.salt, start.segment).iter_frames(start.offset, &content) {
            valid_end.offset = frame.end_offset;
            for record in frame.decode_records()? {
                for (shard, index, payload) in record.iter_entries() {
                    if is_selected(shard, index) {
                        entries.insert((shard, index), payload.clone());
                    }
                }
            }
        }
        if valid_end.offset != end_offset {
            return Err(StorageError::Corruption(format!("the frame at {valid_end} fails its checksum")));
        }
        Ok(entries)
    }
}
