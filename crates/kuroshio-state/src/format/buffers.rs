//! The two write buffers of a database with partitions.
//!
//! Each [partitioned section](Section::PARTITIONED) has two *slots* in the store. The active one takes all writes, and the
//! other is empty or frozen. A removal writes a [`MARKER`], because the frozen buffer or a partition may hold the key.
//! The first slot is the layout of every other database, so the conversion is a freeze and copies nothing.

use kuroshio_proto::{CheckpointId, PartitionMap};
use kuroshio_storage::{ReadError, StorageError};
use serde::{Deserialize, Serialize};

use super::Reader;
use super::descriptor::select_earliest;
use super::layout::{Section, StoreView};

/// The value of a removed record in a buffer. No record of a partitioned section has one byte.
pub const MARKER: &[u8] = &[0xff];

/// The location of one buffer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slot {
    /// The sections that a database without partitions uses.
    #[default]
    Primary,
    /// Their counterparts.
    Alternate,
}

impl Slot {
    /// Returns the other slot.
    pub fn get_opposite(self) -> Self {
        if self == Self::Primary { Self::Alternate } else { Self::Primary }
    }

    /// Returns the sections of this slot, in the order of [`Section::PARTITIONED`].
    pub fn get_sections(self) -> &'static [Section; 4] {
        match self {
            Self::Primary => &Section::PARTITIONED,
            Self::Alternate => &[
                Section::AlternateRows,
                Section::AlternatePermanentRequests,
                Section::AlternateDeadlines,
                Section::AlternatePurgeIndex,
            ],
        }
    }

    /// Returns where this slot stores the records of `section`, if that is partitioned.
    pub fn map_section(self, section: Section) -> Option<Section> {
        let index = Section::PARTITIONED.iter().position(|&partitioned| partitioned == section)?;
        Some(self.get_sections()[index])
    }
}

/// The accounting of one buffer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Buffer {
    /// The size of the writes. A key counts once per write.
    pub size_bytes: u64,
    /// The time of the first write.
    pub start_time_ms: Option<u64>,
    /// The purges that ended in this buffer. The partitions hold their rows until it is dropped.
    pub purge_count: u64,
    /// The same for erasures and their values.
    pub erasure_count: u64,
}

impl Buffer {
    /// Adds the counts of `other`, and keeps the earlier start.
    pub fn add_buffer(&mut self, other: Self) {
        self.size_bytes += other.size_bytes;
        self.start_time_ms = select_earliest(self.start_time_ms, other.start_time_ms);
        self.purge_count += other.purge_count;
        self.erasure_count += other.erasure_count;
    }
}

/// Decides which records make up the state of a database with partitions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferLayout {
    /// The slot that takes the writes.
    pub active_slot: Slot,
    /// The checkpoint that the partitions hold completely.
    pub base_id: CheckpointId,
    /// The id of the buffer in the other slot, which is empty without one.
    pub frozen_id: Option<CheckpointId>,
    /// The version of the record of [`Section::PartitionMap`], or 0 without one.
    pub map_version: u64,
}

impl BufferLayout {
    /// Returns the checkpoint over whose state the active buffer lies.
    pub fn get_latest_id(&self) -> CheckpointId {
        self.frozen_id.unwrap_or(self.base_id)
    }

    /// Returns the slot of the frozen buffer, if there is one.
    pub fn get_frozen_slot(&self) -> Option<Slot> {
        self.frozen_id.map(|_| self.active_slot.get_opposite())
    }

    /// Returns the map of the state in `view`, which has this layout.
    pub fn load_map(&self, view: StoreView<'_>) -> Result<PartitionMap, ReadError> {
        let record = view.get_record(Section::PartitionMap, &[])?;
        let map: PartitionMap =
            record.map_or(Ok(PartitionMap::default()), |record| Reader(&record).read_value())?;
        if map.version != self.map_version {
            let message =
                format!("the partition map has version {}, expected {}", map.version, self.map_version);
            return Err(StorageError::Corruption(message).into());
        }
        Ok(map)
    }
}

/// The part of a descriptor that only a database with partitions has.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferState {
    /// It changes with each freeze, installation of a map and drop.
    pub layout: BufferLayout,
    /// The buffer in `layout.active_slot`.
    pub active: Buffer,
    /// It has its default unless `layout.frozen_id` is set.
    pub frozen: Buffer,
}

impl BufferState {
    /// Returns the sum of both buffers.
    pub fn get_total(&self) -> Buffer {
        let mut total = self.frozen;
        total.add_buffer(self.active);
        total
    }

    /// Gives the active buffer `frozen_id`, and begins the next one in the empty slot.
    pub fn freeze_buffer(&mut self, frozen_id: CheckpointId) {
        let previous_id = self.layout.frozen_id.replace(frozen_id);
        assert_eq!(previous_id, None, "the previous buffer must be dropped before {frozen_id:?} is frozen");
        self.layout.active_slot = self.layout.active_slot.get_opposite();
        self.frozen = std::mem::take(&mut self.active);
    }

    /// Makes the frozen buffer the base, and returns the slot that the batch must empty.
    pub fn drop_buffer(&mut self) -> Slot {
        self.layout.base_id = self.layout.frozen_id.take().expect("only a frozen buffer is dropped");
        self.frozen = Buffer::default();
        self.layout.active_slot.get_opposite()
    }
}
