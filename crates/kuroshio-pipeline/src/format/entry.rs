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
pub(crate) struct Position {
    pub generation: u64,
    pub batch_count: u64,
    pub sequence: u64,
}

impl From<&Descriptor> for Position {
    fn from(descriptor: &Descriptor) -> Self {
        let Descriptor { batch_count, header, .. } = descriptor;
        Self { generation: header.generation, batch_count: *batch_count, sequence: header.sequence }
    }
}

/// One batch of an entry.
#[derive(serde::Deserialize)]
pub(crate) struct BatchRecord<'a> {
    pub database: DatabaseId,
    /// The only position at which the batch applies.
    pub predecessor: Position,
    /// Whether the batch first empties [`Section::CLEARED_BY_DELETION`].
    pub is_deletion: bool,
    pub descriptor: &'a [u8],
    /// The output of [`append_write`].
    pub writes: &'a [u8],
}

/// The section, the key suffix and the value (`None` removes the record) of a store write.
pub(crate) type RecordWrite<'a> = (Section, &'a [u8], Option<&'a [u8]>);

impl<'a> BatchRecord<'a> {
    pub fn encode_into(&self, entry: &mut Vec<u8>) {
        codec::encode_into(&(self.database, self.predecessor, self.is_deletion), entry);
        append_slice(self.descriptor, entry);
        append_slice(self.writes, entry);
    }

    pub fn iter_writes(&self) -> impl Iterator<Item = Result<RecordWrite<'a>, StorageError>> + use<'a> {
        Reader(self.writes).into_values()
    }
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
