//! A Raft entry: the format version, the term of the evaluation, then the batches of many databases.
//!
//! A batch names its predecessor and holds the new descriptor and the exact store writes, so all replicas
//! hold identical bytes. Row writes are implied by the batch's feed record.

use kuroshio_proto::{DatabaseId, codec};
use kuroshio_storage::StorageError;

use super::descriptor::Descriptor;
use super::layout::Section;
use super::{FORMAT_VERSION, Reader, append_slice};

/// The position of a database in its history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct DatabasePosition {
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
pub(crate) enum BatchKind {
    Ordinary,
    /// The deletion of the database.
    Deletion,
    /// The writes are copied records, so a feed record among them implies no row writes.
    SnapshotPage,
    /// The abort of an export.
    LogRemoval,
    /// The removal of everything but the descriptor from this shard.
    Removal,
}

impl BatchKind {
    /// Returns the sections that the batch first empties.
    pub fn iter_cleared_sections(self) -> impl Iterator<Item = Section> {
        let sections: &[Section] = match self {
            Self::Deletion => &Section::CLEARED_BY_DELETION,
            Self::Removal => &Section::COPIED_BY_MOVE,
            Self::Ordinary | Self::SnapshotPage | Self::LogRemoval => &[],
        };
        let clears_log = matches!(self, Self::LogRemoval | Self::Removal);
        sections.iter().copied().chain(clears_log.then_some(Section::MoveLog))
    }
}

/// One batch of an entry.
#[derive(serde::Deserialize)]
pub(crate) struct BatchRecord<'a> {
    pub database: DatabaseId,
    /// The only position at which the batch applies.
    pub predecessor: DatabasePosition,
    pub kind: BatchKind,
    pub descriptor: &'a [u8],
    /// The output of [`append_write`].
    pub writes: &'a [u8],
}

/// The section, the key suffix and the value (`None` removes the record) of a store write.
pub(crate) type RecordWrite<'a> = (Section, &'a [u8], Option<&'a [u8]>);

impl BatchRecord<'_> {
    pub fn encode_into(&self, entry: &mut Vec<u8>) {
        codec::encode_into(&(self.database, self.predecessor, self.kind), entry);
        append_slice(self.descriptor, entry);
        append_slice(self.writes, entry);
    }
}

/// Reverses [`append_write`].
pub(crate) fn iter_writes(writes: &[u8]) -> impl Iterator<Item = Result<RecordWrite<'_>, StorageError>> {
    Reader(writes).into_values()
}

pub(crate) fn append_write((section, suffix, value): RecordWrite<'_>, writes: &mut Vec<u8>) {
    codec::encode_into(&section, writes);
    append_slice(suffix, writes);
    writes.push(u8::from(value.is_some()));
    if let Some(value) = value {
        append_slice(value, writes);
    }
}

pub(crate) fn append_entry_header(term: u64, entry: &mut Vec<u8>) {
    codec::encode_into(&(FORMAT_VERSION, term), entry);
}

/// Returns the term in which `entry` was evaluated, and its batches.
pub(crate) fn decode_entry(
    entry: &[u8],
) -> Result<(u64, impl Iterator<Item = Result<BatchRecord<'_>, StorageError>>), StorageError> {
    let mut reader = Reader(entry);
    reader.read_format_version()?;
    Ok((reader.read_value()?, reader.into_values()))
}
