//! The Raft log that the shards of a node share.
//!
//! Each append writes one checksummed frame to the active segment file. When that segment is full and the
//! next one has been prepared, a seal frame ends it, and the next segment begins with a copy of every shard's
//! state. A segment is recycled once the durable records leave no live entry in it or before it. Old entries among
//! garbage are [relocated](relocation).
//!
//! Guarantees:
//! - After a crash the log holds a prefix of the appends, each one whole, that includes every synced append.
//! - What [`Log::open`] returns is durable, and an append that it discarded never reappears.
//! - Damage to a frame is reported as [`StorageError::Corruption`] if a frame was written after the damaged
//!   one was synced. Damage to the last synced frames is indistinguishable from a torn tail.
//! - After a failed write or sync, every later append and sync fails.

mod frame;
mod index;
mod maintenance;
mod manifest;
mod reader;
mod record;
mod recovery;
mod relocation;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kuroshio_proto::ShardId;
use parking_lot::Mutex;

use self::frame::{FrameCodec, SegmentPosition};
use self::maintenance::{MaintenanceJob, MaintenanceOutput, Preparation, Segment};
use self::manifest::Manifest;
use self::reader::SharedState;
use self::recovery::Recovery;
use crate::{File, FileSystem, StorageError, WritePacer};

pub use frame::try_reserve_frames;
pub use reader::LogReader;
pub use record::*;

/// The size of segment 1. Each later one is twice as large, up to [`LogOptions::segment_bytes`].
const FIRST_SEGMENT_BYTES: u64 = 128 << 10;
/// Above this mean frame size, writing a new segment twice costs more than the journal commits that it saves.
const MAX_PREALLOCATED_FRAME_BYTES: u64 = 128 << 10;
/// The capacity that the encoding buffer keeps after a larger frame.
const MAX_IDLE_BUFFER_BYTES: usize = 4 << 20;

/// The sizes of a [`Log`]. They may differ between starts.
#[derive(Debug, Clone)]
pub struct LogOptions {
    /// The size at which a segment is full. A segment grows beyond it until the next one is prepared, and the disk has space
    /// for the copy of the states.
    pub segment_bytes: u64,
    /// The number of obsolete segments that are kept for reuse. A truncation frees a little more than
    /// `target_size_bytes`, and each segment that it removes must be filled with zeros again.
    pub max_spare_segment_count: u64,
    /// The size above which [`Log::get_pinning_shards`] reports the shards with the oldest entries. The log stays
    /// below about 1.5 times this size plus twice that of its live entries.
    pub target_size_bytes: u64,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self { segment_bytes: 8 << 20, max_spare_segment_count: 40, target_size_bytes: 256 << 20 }
    }
}

impl LogOptions {
    fn get_segment_bytes(&self, segment: u64) -> u64 {
        self.segment_bytes.min(FIRST_SEGMENT_BYTES << segment.saturating_sub(1).min(32))
    }
}

/// A sync of everything that was appended before [`Log::begin_sync`]. It runs without the log's lock.
pub(crate) struct SyncJob {
    files: Vec<Arc<dyn File>>,
    end: SegmentPosition,
    /// The first segment that is needed once `end` is durable.
    first_needed_segment: u64,
}

impl SyncJob {
    pub(crate) fn sync_files(&self) -> Result<(), StorageError> {
        self.files.iter().try_for_each(|file| file.sync_data())
    }
}

/// The log of one node. It starts no thread and reads no clock.
pub struct Log {
    options: LogOptions,
    reader: LogReader,
    /// The segments from that of `durable_position` to that of `end`.
    open_segments: VecDeque<Segment>,
    /// The segment after the active one, once it is ready for frames.
    next_segment: Option<Segment>,
    /// The highest number of a segment file. Those above the active segment are spares.
    last_file_segment: u64,
    /// The bytes written to each segment from `first_segment` to the active one.
    segment_sizes: VecDeque<u64>,
    /// The first segment that has not been given to a maintenance job.
    first_segment: u64,
    /// The first segment that the durable records need; at least `first_segment`.
    first_needed_segment: u64,
    end: SegmentPosition,
    durable_position: SegmentPosition,
    /// A moving average of the frame size.
    mean_frame_bytes: u64,
    is_maintenance_running: bool,
    /// The segment of the last append of a caller, or 0. Only lower ones are relocated, so a start copies nothing, and
    /// an idle log stops writing.
    last_append_segment: u64,
    /// Each relocated segment and the end of its copies, until a later frame reports those as durable. Before that, damage to
    /// the copies would look like a torn tail, so the segment is still needed.
    unconfirmed_relocations: VecDeque<(u64, SegmentPosition)>,
    relocation_count: u64,
    buffer: Vec<u8>,
    failure: Option<StorageError>,
}

/// Takes the shard, index and payload of a replayed entry, and returns the payload to keep.
pub type PayloadMap<'a> = dyn FnMut(ShardId, u64, bytes::Bytes) -> Result<bytes::Bytes, StorageError> + 'a;

impl Log {
    /// Recovers the log in `file_system`, or creates one, and returns the shards that have a state or entries.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: LogOptions,
    ) -> Result<(Self, BTreeMap<ShardId, RecoveredShard>), StorageError> {
        Self::open_with_payload_map(file_system, options, &mut |_, _, payload| Ok(payload))
    }

    /// Recovers the log like [`Self::open`], and returns the state of each shard. It appends no frame, so an earlier
    /// version can still open the log.
    pub fn read_states(file_system: &dyn FileSystem) -> Result<Vec<(ShardId, bytes::Bytes)>, StorageError> {
        let recovery = Recovery::recover_log(file_system, &mut |_, _, _| Ok(bytes::Bytes::new()))?;
        Ok(recovery.index.iter_states().map(|(shard, state)| (shard, state.clone())).collect())
    }

    /// Like [`Self::open`], and returns what `map_payload` makes of each entry, so that a log need not fit in memory.
    pub fn open_with_payload_map(
        file_system: Arc<dyn FileSystem>,
        options: LogOptions,
        map_payload: &mut PayloadMap<'_>,
    ) -> Result<(Self, BTreeMap<ShardId, RecoveredShard>), StorageError> {
        let mut recovery = Recovery::recover_log(&*file_system, map_payload)?;
        let shards = recovery.take_shards();
        let Recovery { manifest: Manifest { salt, first_segment }, index, segment_sizes, end, .. } = recovery;
        let active_segment = Segment::open(&*file_system, end.segment, 1)?;
        active_segment.preallocate_blocks(&*file_system, options.get_segment_bytes(end.segment))?;
        let shared = SharedState { index, first_segment, first_unpinned_segment: 0, size_bytes: 0 };
        let mut log = Self {
            options,
            reader: LogReader { file_system, salt, shared: Arc::new(Mutex::new(shared)) },
            open_segments: VecDeque::from([active_segment]),
            next_segment: None,
            last_file_segment: end.segment,
            segment_sizes,
            first_segment,
            first_needed_segment: first_segment,
            end,
            durable_position: end,
            mean_frame_bytes: 0,
            is_maintenance_running: false,
            last_append_segment: 0,
            unconfirmed_relocations: VecDeque::new(),
            relocation_count: 0,
            buffer: Vec::new(),
            failure: None,
        };
        log.publish_segments();
        // This frame reports the recovered ones as durable, so that later damage to them is detected.
        log.append_records(&[])?;
        log.sync_records()?;
        Ok((log, shards))
    }

    /// Writes `records`. A crash keeps all of them or none. They are durable after [`Self::sync_records`].
    pub fn append_records(&mut self, records: &[LogRecord]) -> Result<(), StorageError> {
        self.append_frame(records)?;
        if !records.is_empty() {
            self.last_append_segment = self.end.segment;
        }
        Ok(())
    }

    fn append_frame(&mut self, records: &[LogRecord]) -> Result<(), StorageError> {
        self.check_failure()?;
        if self.end.offset >= self.options.get_segment_bytes(self.end.segment)
            && self.next_segment.is_some()
            && let Some(_reservation) =
                try_reserve_frames(self.reader.file_system.get_budget(), &[&[], &self.copy_states()])
            && let Some(next_segment) = self.next_segment.take()
        {
            assert_eq!(
                next_segment.number,
                self.end.segment + 1,
                "the prepared segment must follow the active one"
            );
            self.write_frame(&[], true)?;
            self.end = SegmentPosition::at_start(next_segment.number);
            self.open_segments.push_back(next_segment);
            self.segment_sizes.push_back(0);
            self.publish_segments();
        }
        if self.end.offset == 0 {
            self.write_frame(&self.copy_states(), false)?;
        }
        self.write_frame(records, false)
    }

    fn copy_states(&self) -> Vec<LogRecord> {
        (self.reader.shared.lock().index.iter_states())
            .map(|(shard, payload)| LogRecord::State { shard, payload: payload.clone() })
            .collect()
    }

    /// Makes every appended record durable, and then frees the segments that are no longer needed.
    pub fn sync_records(&mut self) -> Result<(), StorageError> {
        let file_system = self.reader.file_system.clone();
        loop {
            let job = self.begin_sync(0)?;
            self.finish_sync(&job, job.sync_files())?;
            let _suspension = file_system.get_pacer().map(WritePacer::suspend_pacing);
            if self.needs_confirmation() {
                self.append_frame(&[])?;
                continue;
            }
            let Some(job) = self.begin_maintenance() else { return Ok(()) };
            if !self.finish_maintenance(job.run_operations())? {
                return Ok(());
            }
        }
    }

    /// Returns a handle that reads this log from any thread.
    pub fn get_reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// See [`LogReader::get_pinning_shards`].
    pub fn get_pinning_shards(&self) -> Vec<ShardId> {
        self.reader.get_pinning_shards()
    }

    /// See [`LogReader::get_size_bytes`].
    pub fn get_size_bytes(&self) -> u64 {
        self.reader.get_size_bytes()
    }

    /// Returns the number of segments whose entries were relocated since [`Self::open`].
    pub fn get_relocation_count(&self) -> u64 {
        self.relocation_count
    }

    /// Permits concurrent syncs with the handle indexes `0..handle_count`.
    pub(crate) fn set_handle_count(&mut self, handle_count: usize) -> Result<(), StorageError> {
        // A new handle would miss the errors of earlier writes.
        self.sync_records()?;
        for segment in self.open_segments.iter_mut().chain(&mut self.next_segment) {
            *segment = Segment::open(&*self.reader.file_system, segment.number, handle_count)?;
        }
        Ok(())
    }

    /// Starts a sync. No two unfinished jobs may have the same `handle_index`.
    pub(crate) fn begin_sync(&self, handle_index: usize) -> Result<SyncJob, StorageError> {
        self.check_failure()?;
        let first_needed_segment = (self.unconfirmed_relocations.front().map(|&(segment, _)| segment))
            .or_else(|| self.reader.shared.lock().index.find_first_live_segment());
        Ok(SyncJob {
            files: self.open_segments.iter().map(|segment| segment.handles[handle_index].clone()).collect(),
            end: self.end,
            first_needed_segment: first_needed_segment.unwrap_or(self.end.segment),
        })
    }

    /// Records the `result` of [`SyncJob::sync_files`]. Jobs may finish in any order.
    pub(crate) fn finish_sync(
        &mut self,
        job: &SyncJob,
        result: Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        self.record_failure(result)?;
        if job.end > self.durable_position {
            self.durable_position = job.end;
            self.first_needed_segment = job.first_needed_segment;
            self.open_segments.retain(|segment| segment.number >= job.end.segment);
        }
        self.assert_invariants();
        Ok(())
    }

    /// Returns a job if a segment must be freed, prepared or relocated, unless a job is running. A full disk keeps
    /// one spare segment.
    pub(crate) fn begin_maintenance(&mut self) -> Option<MaintenanceJob> {
        if self.is_maintenance_running {
            return None;
        }
        let obsolete_segments = self.first_segment..self.first_needed_segment;
        let obsolete_count = obsolete_segments.end - obsolete_segments.start;
        let spare_count = self.last_file_segment - self.end.segment;
        let is_disk_full = self.reader.file_system.get_budget().is_full();
        let max_spare_count = if is_disk_full { 1 } else { self.options.max_spare_segment_count };
        let excess_count = spare_count.saturating_sub(max_spare_count.max(1));
        let relocation = self.begin_relocation();
        if obsolete_count + excess_count == 0 && relocation.is_none() && self.next_segment.is_some() {
            return None;
        }
        self.is_maintenance_running = true;
        let excess_segments = self.last_file_segment + 1 - excess_count..self.last_file_segment + 1;
        let recycled_count = obsolete_count.min(max_spare_count.saturating_sub(spare_count));
        let recycled_segments = self.last_file_segment + 1..self.last_file_segment + 1 + recycled_count;
        let segment = self.end.segment + 1;
        let has_small_frames = self.mean_frame_bytes <= MAX_PREALLOCATED_FRAME_BYTES;
        let preparation = self.next_segment.is_none().then(|| Preparation {
            segment,
            is_new: spare_count + recycled_count == 0,
            preallocated_bytes: if has_small_frames { self.options.get_segment_bytes(segment) } else { 0 },
            handle_count: self.open_segments[0].handles.len(),
        });
        self.last_file_segment = segment.max(self.last_file_segment + recycled_count - excess_count);
        self.first_segment = self.first_needed_segment;
        self.segment_sizes.drain(..obsolete_count as usize);
        self.assert_invariants();
        self.publish_segments();
        Some(MaintenanceJob {
            file_system: self.reader.file_system.clone(),
            manifest: Manifest { salt: self.reader.salt, first_segment: self.first_segment },
            obsolete_segments,
            recycled_segments,
            excess_segments,
            preparation,
            relocation,
        })
    }

    /// Records the `result` of [`MaintenanceJob::run_operations`]. Returns whether another sync would free a segment.
    pub(crate) fn finish_maintenance(
        &mut self,
        result: Result<MaintenanceOutput, StorageError>,
    ) -> Result<bool, StorageError> {
        let MaintenanceOutput { next_segment, relocated_entries } = self.record_failure(result)?;
        self.next_segment = next_segment.or(self.next_segment.take());
        self.is_maintenance_running = false;
        if let Some(entries) = &relocated_entries {
            self.finish_relocation(entries)?;
        }
        Ok(relocated_entries.is_some() || self.first_segment < self.first_needed_segment)
    }

    fn write_frame(&mut self, records: &[LogRecord], is_seal: bool) -> Result<(), StorageError> {
        self.assert_invariants();
        let start = self.end;
        let codec = FrameCodec::new(self.reader.salt, start.segment);
        codec.encode_frame(start.offset, records, is_seal, self.durable_position, &mut self.buffer);
        let active_segment = self.open_segments.back().expect("the active segment is open");
        self.record_failure(active_segment.handles[0].write_range(start.offset, &self.buffer))?;
        if let Some(pacer) = self.reader.file_system.get_pacer() {
            pacer.record_input(self.buffer.len());
        }
        self.unconfirmed_relocations.retain(|&(_, end)| end > self.durable_position);
        let frame_bytes = self.buffer.len() as u64;
        self.buffer.clear();
        self.buffer.shrink_to(MAX_IDLE_BUFFER_BYTES);
        self.end.offset += frame_bytes;
        self.mean_frame_bytes = (self.mean_frame_bytes * 15 + frame_bytes) / 16;
        *self.segment_sizes.back_mut().expect("the active segment has a size") += frame_bytes;
        let mut shared = self.reader.shared.lock();
        shared.size_bytes += frame_bytes;
        for record in records {
            shared.index.apply_record(record, start, self.end.offset);
        }
        Ok(())
    }

    /// Updates the readers after the range of segments has changed.
    fn publish_segments(&self) {
        let mut shared = self.reader.shared.lock();
        shared.first_segment = self.first_segment;
        shared.first_unpinned_segment = self.end.segment;
        shared.size_bytes = 0;
        for (segment_index, size_bytes) in self.segment_sizes.iter().enumerate().rev() {
            shared.size_bytes += size_bytes;
            if shared.size_bytes <= self.options.target_size_bytes {
                shared.first_unpinned_segment = self.first_segment + segment_index as u64;
            }
        }
    }

    /// Checks the order of the positions. None of them is read from a file without validation.
    fn assert_invariants(&self) {
        let Self { first_segment, first_needed_segment, durable_position, end, .. } = *self;
        assert!(durable_position <= end, "durable_position is {durable_position}, beyond the end at {end}");
        assert!(
            (first_segment..=durable_position.segment).contains(&first_needed_segment),
            "first_needed_segment is {first_needed_segment}, expected {first_segment}..={}",
            durable_position.segment
        );
        assert_eq!(
            self.segment_sizes.len() as u64,
            end.segment - first_segment + 1,
            "segment_sizes must cover the segments from {first_segment} to {end}"
        );
        assert_eq!(
            self.open_segments.len() as u64,
            end.segment - durable_position.segment + 1,
            "open_segments must cover the bytes from {durable_position} to {end}"
        );
    }

    fn check_failure(&self) -> Result<(), StorageError> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Poisons the log if `result` is an error. Returns the first error that the log has seen.
    fn record_failure<T>(&mut self, result: Result<T, StorageError>) -> Result<T, StorageError> {
        self.check_failure()?;
        result.inspect_err(|error| self.failure = Some(error.clone()))
    }
}
