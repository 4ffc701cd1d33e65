//! A Raft entry: the format version, the term of the evaluation, then the batches of many databases.
//!
//! A batch names its predecessor and holds the new descriptor and the exact store writes, so all replicas
//! hold identical bytes. Row writes are implied by the batch's feed record.

use std::ops::Range;

use kuroshio_proto::{DatabaseId, codec};
use kuroshio_storage::StorageError;

use super::buffers::Slot;
use super::descriptor::Descriptor;
use super::layout::Section;
use super::{FORMAT_VERSION, Reader, append_slice, measure_slice};

/// An upper bound of the output of [`append_batch_header`] without the descriptor.
pub const MAX_BATCH_HEADER_BYTES: usize = 56;

/// The position of a database in its history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DatabasePosition {
    pub generation: u64,
    pub batch_count: u64,
    pub sequence: u64,
}

impl From<&Descriptor> for DatabasePosition {
    fn from(descriptor: &Descriptor) -> Self {
        let Descriptor { batch_count, header, .. } = descriptor;
        Self { generation: header.generation, batch_count: *batch_count, sequence: header.sequence }
    }
}

/// What a batch does besides its writes. Add variants at the end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum BatchKind {
    Ordinary,
    /// The deletion of the database.
    Deletion,
    /// The writes are copied records, so a feed record among them implies no row writes.
    SnapshotPage,
    /// The abort of an export.
    LogRemoval,
    /// The removal of everything but the descriptor from this shard.
    Removal,
    /// The drop of the frozen buffer in this slot.
    BufferRemoval(Slot),
}

impl BatchKind {
    /// Returns the sections that the batch first empties.
    pub fn iter_cleared_sections(self) -> impl Iterator<Item = Section> + Clone {
        let sections: &[Section] = match self {
            Self::Deletion => &Section::CLEARED_BY_DELETION,
            Self::Removal => &Section::COPIED_BY_MOVE,
            Self::BufferRemoval(slot) => slot.get_sections(),
            Self::Ordinary | Self::SnapshotPage | Self::LogRemoval => &[],
        };
        let clears_log = matches!(self, Self::LogRemoval | Self::Removal);
        sections.iter().copied().chain(clears_log.then_some(Section::MoveLog))
    }
}

/// One batch of an entry.
#[derive(serde::Deserialize)]
pub struct BatchRecord<'a> {
    pub database: DatabaseId,
    /// The only position at which the batch applies.
    pub predecessor: DatabasePosition,
    pub kind: BatchKind,
    pub descriptor: &'a [u8],
    /// The output of [`append_write`].
    pub writes: &'a [u8],
}

/// The section, the key suffix and the value (`None` removes the record) of a store write.
pub type RecordWrite<'a> = (Section, &'a [u8], Option<&'a [u8]>);

/// Appends the start of a [`BatchRecord`]. The caller then appends `write_bytes` bytes of writes.
pub fn append_batch_header(
    identity: (DatabaseId, DatabasePosition, BatchKind),
    descriptor: &[u8],
    write_bytes: usize,
    entry: &mut Vec<u8>,
) {
    codec::encode_into(&identity, entry);
    append_slice(descriptor, entry);
    codec::encode_into(&write_bytes, entry);
}

/// Reverses [`append_write`].
pub fn iter_writes(writes: &[u8]) -> impl Iterator<Item = Result<RecordWrite<'_>, StorageError>> {
    Reader(writes).into_values()
}

pub fn append_write((section, suffix, value): RecordWrite<'_>, writes: &mut Vec<u8>) {
    append_write_header(section, suffix, value.map(<[u8]>::len), writes);
    writes.extend_from_slice(value.unwrap_or_default());
}

/// The size of the output of [`append_slot_selection`].
pub const SLOT_SELECTION_BYTES: usize = 4;

/// Appends the write that directs the later ones to the buffer in `slot`.
pub fn append_slot_selection(slot: Slot, writes: &mut Vec<u8>) {
    append_write((Section::BufferSlot, &[slot as u8], None), writes);
}

/// Appends a write without its value, and returns the range of `writes` at which the caller must append that.
pub fn append_put_header(
    section: Section,
    suffix: &[u8],
    value_bytes: usize,
    writes: &mut Vec<u8>,
) -> Range<usize> {
    append_write_header(section, suffix, Some(value_bytes), writes);
    writes.len()..writes.len() + value_bytes
}

fn append_write_header(section: Section, suffix: &[u8], value_bytes: Option<usize>, writes: &mut Vec<u8>) {
    codec::encode_into(&section, writes);
    append_slice(suffix, writes);
    codec::encode_into(&value_bytes, writes);
}

/// Returns the size of a write that has a value.
pub fn measure_put(suffix_bytes: usize, value_bytes: usize) -> usize {
    2 + measure_slice(suffix_bytes) + measure_slice(value_bytes)
}

pub fn append_entry_header(term: u64, entry: &mut Vec<u8>) {
    codec::encode_into(&(FORMAT_VERSION, term), entry);
}

/// Returns the term in which `entry` was evaluated, and its batches.
pub fn decode_entry(
    entry: &[u8],
) -> Result<(u64, impl Iterator<Item = Result<BatchRecord<'_>, StorageError>>), StorageError> {
    let mut reader = Reader(entry);
    reader.read_format_version()?;
    Ok((reader.read_value()?, reader.into_values()))
}
