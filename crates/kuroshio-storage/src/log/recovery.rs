//! Replays the segments at startup, and repairs a torn tail.
//!
//! 1. Replay the frames from the manifest's first segment, following seals, up to the first invalid frame.
//! 2. Search everything behind it for valid headers. If one reports that the invalid frame was durable, the
//!    log is corrupt. Otherwise the frame is a torn tail, which nobody was told is durable.
//! 3. Truncate the tail and remove the later segments, so that no discarded frame can validate again.
//! 4. Write again, and sync, the frames that no later frame reports as durable. After a failed fsync they may
//!    exist only in clean pages of the cache, which a sync alone would skip.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kuroshio_proto::ShardId;

use super::frame::{FrameCodec, SegmentPosition};
use super::index::LogIndex;
use super::manifest::{
    MANIFEST_NAME, Manifest, TEMPORARY_MANIFEST_NAME, format_segment_name, parse_segment_name,
};
use super::{LogRecord, PayloadMap, RecoveredShard};
use crate::{File, FileSystem, StorageError};

/// The log as it was found on the disk.
pub(super) struct Recovery {
    pub manifest: Manifest,
    pub index: LogIndex,
    /// The bytes of valid frames in each segment from the first to the last.
    pub segment_sizes: VecDeque<u64>,
    /// The position after the last valid frame.
    pub end: SegmentPosition,
    /// The highest position that a replayed frame reports as durable.
    durable_position: SegmentPosition,
    /// For each shard, its replayed entries by index. `index` determines which of them are live.
    entries: BTreeMap<ShardId, BTreeMap<u64, Bytes>>,
}

impl Recovery {
    /// Recovers or creates the log. Afterwards everything below `end` is durable, and nothing follows it.
    pub fn recover_log(
        file_system: &dyn FileSystem,
        map_payload: &mut PayloadMap<'_>,
    ) -> Result<Self, StorageError> {
        let names = file_system.list_files()?;
        // An earlier process may have stopped between a directory change and its sync.
        file_system.sync_directory()?;
        if names.iter().any(|name| name == TEMPORARY_MANIFEST_NAME) {
            file_system.remove_file(TEMPORARY_MANIFEST_NAME)?;
        }
        let mut segments: Vec<_> = names.iter().filter_map(|name| parse_segment_name(name)).collect();
        let manifest = if names.iter().any(|name| name == MANIFEST_NAME) {
            Manifest::read_file(file_system)?
        } else {
            create_log(file_system, &mut segments)?
        };
        let start = SegmentPosition::at_start(manifest.first_segment);
        let mut recovery = Self {
            manifest,
            index: LogIndex::default(),
            segment_sizes: VecDeque::new(),
            end: start,
            durable_position: start,
            entries: BTreeMap::new(),
        };
        recovery.replay_segments(file_system, &segments, map_payload)?;
        recovery.verify_tail(file_system, &segments)?;
        recovery.repair_tail(file_system, &segments)?;
        Ok(recovery)
    }

    /// Moves out the state and the live entries of every shard that has either.
    pub fn take_shards(&mut self) -> BTreeMap<ShardId, RecoveredShard> {
        let mut shards = BTreeMap::<_, RecoveredShard>::new();
        for (shard, state) in self.index.iter_states() {
            shards.entry(shard).or_default().state = Some(state.clone());
        }
        self.discard_dead_entries();
        for (shard, entries) in std::mem::take(&mut self.entries) {
            shards.entry(shard).or_default().entries = entries.into_iter().collect();
        }
        shards
    }

    fn discard_dead_entries(&mut self) {
        let first_spans: BTreeMap<_, _> = self.index.iter_first_spans().collect();
        self.entries.retain(|shard, entries| {
            let Some(span) = first_spans.get(shard) else { return false };
            *entries = entries.split_off(&span.first_index);
            true
        });
    }

    fn replay_segments(
        &mut self,
        file_system: &dyn FileSystem,
        segments: &[u64],
        map_payload: &mut PayloadMap<'_>,
    ) -> Result<(), StorageError> {
        loop {
            let segment = self.end.segment;
            // A segment is durably created before the manifest or a seal refers to it.
            if segments.binary_search(&segment).is_err() {
                return Err(StorageError::Corruption(format!("log segment {segment} is missing")));
            }
            let content = open_segment(file_system, segment)?.read_content()?;
            let mut is_sealed = false;
            for frame in FrameCodec::new(self.manifest.salt, segment).iter_frames(0, &content) {
                for record in frame.decode_records()? {
                    self.index.apply_record(&record, frame.position, frame.end_offset);
                    for (shard, index, payload) in record.iter_entries() {
                        let entries = self.entries.entry(shard).or_default();
                        if matches!(record, LogRecord::Entry { .. }) {
                            entries.extract_if(index.., |_, _| true).for_each(drop);
                        }
                        entries.insert(index, map_payload(shard, index, payload.clone())?);
                    }
                }
                self.durable_position = self.durable_position.max(frame.header.durable_position);
                self.end.offset = frame.end_offset;
                is_sealed = frame.header.is_seal;
            }
            self.segment_sizes.push_back(self.end.offset);
            self.discard_dead_entries();
            if !is_sealed {
                return Ok(());
            }
            self.end = SegmentPosition::at_start(segment + 1);
        }
    }

    fn verify_tail(&self, file_system: &dyn FileSystem, segments: &[u64]) -> Result<(), StorageError> {
        let end = self.end;
        // The manifest advances to a segment only when its first frame, which holds the states, is durable.
        if end == SegmentPosition::at_start(self.manifest.first_segment) && end.segment > 1 {
            return Err(StorageError::Corruption(format!("the first frame, at {end}, is invalid")));
        }
        for &segment in segments.iter().filter(|&&segment| segment >= end.segment) {
            let content = open_segment(file_system, segment)?.read_content()?;
            let start_offset = if segment == end.segment { end.offset } else { 0 };
            let codec = FrameCodec::new(self.manifest.salt, segment);
            if let Some(durable) = codec.find_durable_position(&content, start_offset).filter(|&at| at > end)
            {
                return Err(StorageError::Corruption(format!(
                    "the frame at {end} is invalid, but the log was durable up to {durable}"
                )));
            }
        }
        Ok(())
    }

    fn repair_tail(&self, file_system: &dyn FileSystem, segments: &[u64]) -> Result<(), StorageError> {
        let retained_segments = self.manifest.first_segment..=self.end.segment;
        for &segment in segments.iter().filter(|segment| !retained_segments.contains(segment)) {
            file_system.remove_file(&format_segment_name(segment))?;
        }
        file_system.sync_directory()?;
        let durable = self.durable_position;
        for (segment, &size_bytes) in retained_segments.zip(&self.segment_sizes) {
            if segment >= durable.segment {
                let file = open_segment(file_system, segment)?;
                let offset = if segment == durable.segment { durable.offset } else { 0 };
                file.write_range(offset, &file.read_range(offset, (size_bytes - offset) as usize)?)?;
                file.set_size_bytes(size_bytes)?;
                file.sync_data()?;
            }
        }
        Ok(())
    }
}

fn open_segment(file_system: &dyn FileSystem, segment: u64) -> Result<Arc<dyn File>, StorageError> {
    file_system.open_file(&format_segment_name(segment))
}

/// Creates the empty segment 1 and then the manifest, or completes an interrupted creation.
fn create_log(file_system: &dyn FileSystem, segments: &mut Vec<u64>) -> Result<Manifest, StorageError> {
    match segments[..] {
        [] => {
            file_system.create_file(&format_segment_name(1))?;
            file_system.sync_directory()?;
            segments.push(1);
        }
        [1] if open_segment(file_system, 1)?.get_size_bytes()? == 0 => {}
        _ => return Err(StorageError::Corruption("the log has segments but no manifest".into())),
    }
    let manifest = Manifest { salt: file_system.generate_salt(), first_segment: 1 };
    manifest.write_file(file_system)?;
    Ok(manifest)
}
