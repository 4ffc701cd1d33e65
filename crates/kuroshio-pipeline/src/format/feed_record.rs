//! A feed record: the changes of every bundle of one batch.
//!
//! Layout: the first versionstamp and the commit time, then per bundle the number of changes, then per
//! change the key and the encoded row (empty for a removal). The applier derives the row writes from this
//! record, so a Raft entry holds each value once. A bundle with an exported request id begins with one more
//! change, whose key is empty and whose row is the id and whether it committed.

use kuroshio_proto::{Key, Versionstamp, codec};
use kuroshio_storage::StorageError;

use super::row::Row;
use super::{Reader, append_slice};

/// Encodes a feed record.
#[derive(Default)]
pub(crate) struct FeedRecordBuilder {
    record: Vec<u8>,
    row_buffer: Vec<u8>,
}

impl FeedRecordBuilder {
    /// Discards the previous record.
    pub fn begin_record(&mut self, first_versionstamp: Versionstamp, time_ms: u64) {
        self.record.clear();
        codec::encode_into(&(first_versionstamp, time_ms), &mut self.record);
    }

    /// `request` is an exported request id, with whether its bundle committed.
    pub fn begin_event(&mut self, change_count: usize, request: Option<(&str, bool)>) {
        codec::encode_into(&(change_count + usize::from(request.is_some())), &mut self.record);
        if let Some(request) = request {
            self.row_buffer.clear();
            codec::encode_into(&request, &mut self.row_buffer);
            append_slice(&[], &mut self.record);
            append_slice(&self.row_buffer, &mut self.record);
        }
    }

    pub fn append_change(&mut self, key: &Key, row: Option<&Row>) {
        self.row_buffer.clear();
        if let Some(row) = row {
            row.encode_into(&mut self.row_buffer);
        }
        append_slice(key, &mut self.record);
        append_slice(&self.row_buffer, &mut self.record);
    }

    pub fn get_record(&self) -> &[u8] {
        &self.record
    }
}

/// Decodes a feed record event by event.
pub(crate) struct FeedRecordReader<'a> {
    pub time_ms: u64,
    /// The exported request id of the event that was read last, with whether its bundle committed.
    pub request: Option<(&'a [u8], bool)>,
    next_versionstamp: Versionstamp,
    reader: Reader<'a>,
}

impl<'a> FeedRecordReader<'a> {
    pub fn new(record: &'a [u8]) -> Result<Self, StorageError> {
        let mut reader = Reader(record);
        let (next_versionstamp, time_ms) = reader.read_value()?;
        Ok(Self { time_ms, request: None, next_versionstamp, reader })
    }

    /// Returns the versionstamp of the next event, or `None` at the end of the record.
    pub fn peek_versionstamp(&self) -> Option<Versionstamp> {
        (!self.reader.0.is_empty()).then_some(self.next_versionstamp)
    }

    /// Visits the key and the encoded row of each change of the next event.
    pub fn read_event(
        &mut self,
        mut visitor: impl FnMut(&'a [u8], Option<&'a [u8]>) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        self.request = None;
        for _ in 0..self.reader.read_value::<usize>()? {
            let (key, row): (&[u8], &[u8]) = self.reader.read_value()?;
            if key.is_empty() {
                self.request = Some(Reader(row).read_value()?);
            } else {
                visitor(key, Some(row).filter(|row| !row.is_empty()))?;
            }
        }
        self.next_versionstamp.sequence = self.next_versionstamp.sequence.wrapping_add(1);
        Ok(())
    }
}
