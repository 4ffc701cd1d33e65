//! A feed record: the changes of every bundle of one batch.
//!
//! Layout: the first versionstamp and the commit time, then per bundle the number of changes, then per
//! change the key and the encoded row (empty for a removal). The applier derives the row writes from this
//! record, so a Raft entry holds each value once. A bundle with an exported request id begins with one more
//! change, whose key is empty and whose row is the id and whether it committed. The [pseudo changes](kuroshio_proto::transfer)
//! of its purges follow, each with the end of its range in place of a row, and those of its erasures.

use std::borrow::Cow;

use bytes::Bytes;
use kuroshio_proto::transfer::{ERASURE_KEY, parse_purge_key};
use kuroshio_proto::{FeedPosition, Key, Versionstamp, codec, prefetch_memory};
use kuroshio_storage::StorageError;

use super::row::Row;
use super::{Reader, append_slice, measure_length, measure_slice};
use crate::format::row::RowWrite;

/// The distance by which loading runs ahead of decoding. A reader skips the rows, which defeats the CPU's prefetcher.
const PREFETCH_DISTANCE_BYTES: usize = 2048;

/// An exported request id, with whether its bundle committed.
type ExportedId<'a> = (Cow<'a, str>, bool);

/// The key and the value of the pseudo change of a purge or an erasure.
pub type PseudoChange = (Key, Bytes);

pub fn append_feed_header(first_versionstamp: Versionstamp, time_ms: u64, record: &mut Vec<u8>) {
    codec::encode_into(&(first_versionstamp, time_ms), record);
}

pub fn measure_feed_header(first_versionstamp: Versionstamp, time_ms: u64) -> usize {
    codec::measure_encoding(&(first_versionstamp, time_ms))
}

pub fn append_event(
    exported_id: Option<ExportedId<'_>>,
    pseudo_changes: &[PseudoChange],
    writes: &[RowWrite],
    record: &mut Vec<u8>,
) {
    codec::encode_into(&(pseudo_changes.len() + writes.len() + usize::from(exported_id.is_some())), record);
    if let Some(exported_id) = exported_id {
        append_slice(&[], record);
        codec::encode_into(&(codec::measure_encoding(&exported_id), exported_id), record);
    }
    for (key, value) in pseudo_changes {
        append_slice(key, record);
        append_slice(value, record);
    }
    for (key, row) in writes {
        append_slice(key, record);
        codec::encode_into(&row.as_ref().map_or(0, Row::measure_record), record);
        if let Some(row) = row {
            row.encode_into(record);
        }
    }
}

/// Returns the size of the output of [`append_event`]. It reads no key or value.
pub fn measure_event(
    exported_id: Option<ExportedId<'_>>,
    pseudo_changes: &[PseudoChange],
    writes: &[RowWrite],
) -> usize {
    let measure_change = |key_bytes, row_bytes| measure_slice(key_bytes) + measure_slice(row_bytes);
    let write_sizes = writes
        .iter()
        .map(|(key, row)| measure_change(key.len(), row.as_ref().map_or(0, Row::measure_record)));
    measure_length(pseudo_changes.len() + writes.len() + usize::from(exported_id.is_some()))
        + exported_id.map_or(0, |exported_id| measure_change(0, codec::measure_encoding(&exported_id)))
        + pseudo_changes.iter().map(|(key, value)| measure_change(key.len(), value.len())).sum::<usize>()
        + write_sizes.sum::<usize>()
}

/// Decodes a feed record event by event.
#[derive(Clone)]
pub struct FeedRecordReader<'a> {
    pub time_ms: u64,
    /// The exported request id of the event that was read last, with whether its bundle committed.
    pub request: Option<(&'a [u8], bool)>,
    /// The pseudo changes of that event's purges.
    pub purges: Vec<(&'a [u8], &'a [u8])>,
    /// The values of the pseudo changes of its erasures.
    pub erasures: Vec<&'a [u8]>,
    next_versionstamp: Versionstamp,
    reader: Reader<'a>,
}

impl<'a> FeedRecordReader<'a> {
    pub fn new(record: &'a [u8]) -> Result<Self, StorageError> {
        let mut reader = Reader(record);
        let (next_versionstamp, time_ms) = reader.read_value()?;
        Ok(Self {
            time_ms,
            request: None,
            purges: Vec::new(),
            erasures: Vec::new(),
            next_versionstamp,
            reader,
        })
    }

    /// Returns the versionstamp of the next event, or `None` at the end of the record.
    pub fn peek_versionstamp(&self) -> Option<Versionstamp> {
        (!self.reader.0.is_empty()).then_some(self.next_versionstamp)
    }

    /// Returns the position after the record's event `sequence`.
    pub fn get_position(&self, sequence: u64) -> FeedPosition {
        FeedPosition::from_event(Versionstamp { sequence, ..self.next_versionstamp }, self.time_ms)
    }

    /// Returns the `request` of the next event.
    pub fn peek_request(&self) -> Result<Option<(&'a [u8], bool)>, StorageError> {
        let mut reader = self.clone();
        reader.read_event(|_, _| Ok(())).map(|()| reader.request)
    }

    /// Visits the key and the encoded row of each change of the next event.
    pub fn read_event(
        &mut self,
        mut visitor: impl FnMut(&'a [u8], Option<&'a [u8]>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        self.request = None;
        self.purges.clear();
        self.erasures.clear();
        for _ in 0..self.reader.read_value::<usize>()? {
            let (key, row): (&[u8], &[u8]) = self.reader.read_value()?;
            if let Some(later_bytes) =
                self.reader.0.get(PREFETCH_DISTANCE_BYTES..PREFETCH_DISTANCE_BYTES + key.len() + row.len())
            {
                prefetch_memory(later_bytes);
            }
            if key.is_empty() {
                self.request = Some(Reader(row).read_value()?);
            } else if parse_purge_key(key).is_some() {
                self.purges.push((key, row));
            } else if key == ERASURE_KEY {
                self.erasures.push(row);
            } else {
                visitor(key, Some(row).filter(|row| !row.is_empty()))?;
            }
        }
        self.next_versionstamp.sequence = self.next_versionstamp.sequence.wrapping_add(1);
        Ok(())
    }
}
