//! Frees obsolete segments, prepares the next one, and reads the entries to relocate. It runs without the log's lock, so
//! no append waits for a directory operation or a read.
//!
//! The manifest advances before an obsolete segment is touched. That segment is then renamed to a future
//! number, or removed. A segment receives frames only after its name is durable.

use std::ops::Range;
use std::sync::Arc;

use kuroshio_admission::{DiskPriority, SpaceKind};

use super::manifest::{Manifest, format_segment_name};
use super::relocation::{RelocationSource, SegmentEntries};
use crate::{File, FileSystem, StorageError};

/// The size of each write of zeros. It sets the folio size in the page cache: smaller folios slow large
/// appends, and larger ones slow small appends (`journal/decisions/log.md`).
const ZERO_FILL_CHUNK_BYTES: usize = 64 << 10;

/// An open segment, with one handle for each concurrent sync.
///
/// Linux reports a writeback error once to each handle that was open when it occurred. If two concurrent
/// syncs shared a handle, one could consume the error and the other would report success.
pub(super) struct Segment {
    pub number: u64,
    pub handles: Vec<Arc<dyn File>>,
}

impl Segment {
    pub fn open(
        file_system: &dyn FileSystem,
        number: u64,
        handle_count: usize,
    ) -> Result<Self, StorageError> {
        let name = format_segment_name(number);
        let handles = (0..handle_count).map(|_| file_system.open_file(&name)).collect::<Result<_, _>>()?;
        Ok(Self { number, handles })
    }

    /// Durably extends the file with zeros to `size_bytes`. Overwriting allocated blocks needs no file system
    /// journal commit, which halves the cost of a sync. On a disk without space for that, the file grows with its frames.
    pub fn preallocate_blocks(
        &self,
        file_system: &dyn FileSystem,
        size_bytes: u64,
    ) -> Result<(), StorageError> {
        let (file, zeros) = (&self.handles[0], vec![0; ZERO_FILL_CHUNK_BYTES]);
        let start_offset = file.get_size_bytes()?;
        let added_bytes = size_bytes.saturating_sub(start_offset);
        let reservation =
            file_system.get_budget().try_reserve(SpaceKind::Temporary, DiskPriority::Compaction, added_bytes);
        let end_offset = if reservation.is_some() { size_bytes } else { start_offset };
        for offset in (start_offset..end_offset).step_by(zeros.len()) {
            file.write_range_gradually(offset, &zeros[..zeros.len().min((size_bytes - offset) as usize)])?;
        }
        file.sync_data()
    }
}

/// The preparation of the segment that follows the active one.
pub(super) struct Preparation {
    pub segment: u64,
    /// Whether the file must be created, because no recycled one is available.
    pub is_new: bool,
    pub preallocated_bytes: u64,
    pub handle_count: usize,
}

impl Preparation {
    fn prepare_segment(self, file_system: &dyn FileSystem) -> Result<Segment, StorageError> {
        if self.is_new {
            file_system.create_file(&format_segment_name(self.segment))?;
        }
        let segment = Segment::open(file_system, self.segment, self.handle_count)?;
        segment.preallocate_blocks(file_system, self.preallocated_bytes)?;
        file_system.sync_directory()?;
        Ok(segment)
    }
}

/// The file operations of one round of maintenance.
pub(crate) struct MaintenanceJob {
    pub(super) file_system: Arc<dyn FileSystem>,
    pub(super) manifest: Manifest,
    pub(super) obsolete_segments: Range<u64>,
    /// The new numbers of the obsolete segments. Those beyond its length are removed.
    pub(super) recycled_segments: Range<u64>,
    /// The spare segments to remove.
    pub(super) excess_segments: Range<u64>,
    pub(super) preparation: Option<Preparation>,
    pub(super) relocation: Option<RelocationSource>,
}

/// The result of a [`MaintenanceJob`].
pub(crate) struct MaintenanceOutput {
    pub(super) next_segment: Option<Segment>,
    pub(super) relocated_entries: Option<SegmentEntries>,
}

impl MaintenanceJob {
    pub(crate) fn run_operations(mut self) -> Result<MaintenanceOutput, StorageError> {
        let file_system = &*self.file_system;
        if !self.obsolete_segments.is_empty() {
            self.manifest.write_file(file_system)?;
        }
        for name in self.obsolete_segments.map(format_segment_name) {
            match self.recycled_segments.next() {
                Some(segment) => file_system.rename_file(&name, &format_segment_name(segment))?,
                None => file_system.remove_file(&name)?,
            }
        }
        self.excess_segments
            .try_for_each(|segment| file_system.remove_file(&format_segment_name(segment)))?;
        Ok(MaintenanceOutput {
            next_segment: self
                .preparation
                .map(|preparation| preparation.prepare_segment(file_system))
                .transpose()?,
            relocated_entries: self.relocation.map(RelocationSource::read_entries).transpose()?,
        })
    }
}
