//! Segment files, which are written once and removed whole.
//!
//! ```text
//! per record, in key order:  value | checksum of the key and the value (4 bytes)
//! directory:                 format version (1) | segment number | per shard: its operations
//! footer:                    size of the directory (8) | its checksum (8)
//! ```
//!
//! A file gets its name once its content is durable, so a segment is never torn, and every mismatch is corruption.

use std::sync::Arc;

use kuroshio_proto::codec;
use xxhash_rust::xxh3::xxh3_64;

use super::key::HistoryKey;
use super::operations::{CHECKSUM_BYTES, Record, ShardOperations, read_value};
use crate::{File, FileSystem, StorageError};

pub(super) const FORMAT_VERSION: u8 = 1;
pub(super) const TEMPORARY_EXTENSION: &str = ".tmp";
const EXTENSION: &str = ".history";
const FOOTER_BYTES: u64 = 16;
/// Small enough to stay in the CPU cache between the two copies.
const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// Few records are read again. The others would displace rows from the page cache, and a reused page costs less than a new one.
const CACHED_SUFFIX_BYTES: u64 = 1 << 20;
const READ_AHEAD_BYTES: u64 = 128 << 10;

pub(super) fn format_file_name(segment: u64) -> String {
    format!("{segment:016}{EXTENSION}")
}

pub(super) fn parse_file_name(name: &str) -> Option<u64> {
    name.strip_suffix(EXTENSION)?.parse().ok().filter(|&segment| format_file_name(segment) == name)
}

pub(super) fn report_corruption(segment: u64, problem: impl std::fmt::Display) -> StorageError {
    StorageError::Corruption(format!("history segment {} {problem}", format_file_name(segment)))
}

/// Reads the format version of `subject` from the start of `input`.
pub(super) fn check_format_version(subject: &str, input: &mut &[u8]) -> Result<(), StorageError> {
    match read_value::<u8>(input)? {
        FORMAT_VERSION => Ok(()),
        version => Err(StorageError::UnsupportedFormat(format!(
            "{subject} has format version {version}, expected {FORMAT_VERSION}"
        ))),
    }
}

fn compute_checksum(key: HistoryKey, value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    ((xxh3_64(value) ^ xxh3_64(&key.to_padded_bytes())) as u32).to_le_bytes()
}

/// The sizes of a segment.
#[derive(Debug, Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct SegmentSize {
    pub file_bytes: u64,
    /// The values and their checksums.
    pub record_bytes: u64,
}

/// The content of a segment, without its values.
pub(super) struct SegmentDirectory {
    pub segment: u64,
    pub size: SegmentSize,
    pub shards: Vec<ShardOperations>,
}

impl SegmentDirectory {
    pub fn read_file(file_system: &dyn FileSystem, segment: u64) -> Result<Self, StorageError> {
        let name = format_file_name(segment);
        let file = open_segment(file_system, segment)?;
        let file_bytes = file.get_size_bytes()?;
        let report_damage = || report_corruption(segment, "has a damaged directory");
        let footer_offset = file_bytes.checked_sub(FOOTER_BYTES).ok_or_else(report_damage)?;
        let footer: [[u8; 8]; 2] =
            read_value(&mut &file.read_range(footer_offset, FOOTER_BYTES as usize)?[..])?;
        let [directory_bytes, checksum] = footer.map(u64::from_le_bytes);
        let record_bytes = footer_offset.checked_sub(directory_bytes).ok_or_else(report_damage)?;
        let directory = file.read_range(record_bytes, directory_bytes as usize)?;
        if xxh3_64(&directory) != checksum {
            return Err(report_damage());
        }

        let input = &mut &directory[..];
        check_format_version(&format!("history segment {name}"), input)?;
        let stored_segment: u64 = read_value(input)?;
        if stored_segment != segment {
            return Err(report_corruption(segment, format_args!("holds segment {stored_segment}")));
        }
        let (mut shards, mut offset) = (Vec::new(), 0);
        while !input.is_empty() {
            let (mut operations, record_count): (ShardOperations, usize) = read_value(input)?;
            let mut record = Record::default();
            record.key.shard = operations.shard;
            for _ in 0..record_count {
                let (prefix, number_delta): (Option<(u64, u8, u8)>, i64) = read_value(input)?;
                if let Some(prefix) = prefix {
                    (record.key.database, record.key.section, record.key.size_bytes) = prefix;
                }
                record.apply_delta(input)?;
                (record.number, record.offset) = (record.number.wrapping_add_signed(number_delta), offset);
                offset = record.get_end_offset();
                operations.records.push(record);
            }
            shards.push(operations);
        }
        Ok(Self { segment, size: SegmentSize { file_bytes, record_bytes }, shards })
    }
}

fn encode_directory(segment: u64, shards: &[ShardOperations], output: &mut Vec<u8>) {
    let get_prefix = |record: &Record| (record.key.database, record.key.section, record.key.size_bytes);
    codec::encode_into(&(FORMAT_VERSION, segment), output);
    for operations in shards {
        codec::encode_into(&(operations, operations.records.len()), output);
        let mut previous = &Record::default();
        for record in &operations.records {
            let prefix = Some(get_prefix(record)).filter(|prefix| *prefix != get_prefix(previous));
            codec::encode_into(&(prefix, record.number.wrapping_sub(previous.number).cast_signed()), output);
            record.encode_delta(previous, output);
            previous = record;
        }
    }
}

fn open_segment(file_system: &dyn FileSystem, segment: u64) -> Result<Arc<dyn File>, StorageError> {
    let name = format_file_name(segment);
    file_system.open_file(&name).or_else(|error| match file_system.list_files()?.contains(&name) {
        true => Err(error),
        false => Err(report_corruption(segment, "is missing")),
    })
}

/// Creates one segment.
pub(super) struct SegmentWriter<'a> {
    file_system: &'a dyn FileSystem,
    segment: u64,
    temporary_name: String,
    file: Arc<dyn File>,
    buffer: Vec<u8>,
    written_bytes: u64,
}

impl<'a> SegmentWriter<'a> {
    pub fn create_file(file_system: &'a dyn FileSystem, segment: u64) -> Result<Self, StorageError> {
        let temporary_name = format!("{segment:016}{TEMPORARY_EXTENSION}");
        let file = file_system.create_file(&temporary_name)?;
        Ok(Self { file_system, segment, temporary_name, file, buffer: Vec::new(), written_bytes: 0 })
    }

    /// Returns the offset of `value`.
    pub fn append_value(&mut self, key: HistoryKey, value: &[u8]) -> Result<u64, StorageError> {
        if self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.write_buffer()?;
        }
        let offset = self.written_bytes + self.buffer.len() as u64;
        self.buffer.extend_from_slice(value);
        self.buffer.extend_from_slice(&compute_checksum(key, value));
        Ok(offset)
    }

    fn write_buffer(&mut self) -> Result<(), StorageError> {
        self.file.write_range_gradually(self.written_bytes, &self.buffer)?;
        self.written_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        self.file.evict_prefix(self.written_bytes.saturating_sub(CACHED_SUFFIX_BYTES));
        Ok(())
    }

    /// Makes the segment durable. The records of `shards` are those of the values, in the same order.
    pub fn finish_file(mut self, shards: Vec<ShardOperations>) -> Result<SegmentDirectory, StorageError> {
        let (segment, start) = (self.segment, self.buffer.len());
        let record_bytes = self.written_bytes + start as u64;
        encode_directory(segment, &shards, &mut self.buffer);
        let footer = [(self.buffer.len() - start) as u64, xxh3_64(&self.buffer[start..])];
        self.buffer.extend(footer.map(u64::to_le_bytes).as_flattened());
        self.write_buffer()?;
        self.file.sync_data()?;
        self.file_system.rename_file(&self.temporary_name, &format_file_name(segment))?;
        self.file_system.sync_directory()?;
        Ok(SegmentDirectory {
            segment,
            size: SegmentSize { file_bytes: self.written_bytes, record_bytes },
            shards,
        })
    }
}

/// Reads adjacent values of one segment. A file is open only during a read, so open files never outnumber the threads.
#[derive(Default)]
pub(super) struct ValueReader {
    buffer_offset: u64,
    buffer: Vec<u8>,
}

impl ValueReader {
    /// Returns the value of the first of `records`, and reads ahead for the others.
    pub fn read_value(
        &mut self,
        file_system: &dyn FileSystem,
        segment: u64,
        records: &[Record],
    ) -> Result<&[u8], StorageError> {
        let record @ Record { offset, .. } = records[0];
        if offset < self.buffer_offset
            || record.get_end_offset() > self.buffer_offset + self.buffer.len() as u64
        {
            let read_count = records.partition_point(|record| record.offset < offset + READ_AHEAD_BYTES);
            let end_offset = records[read_count - 1].get_end_offset();
            let file = open_segment(file_system, segment)?;
            self.buffer = file.read_range(offset, (end_offset - offset) as usize).or_else(|error| {
                let file_bytes = file.get_size_bytes()?;
                let problem = format!("has {file_bytes} bytes, expected at least {end_offset}");
                Err(if file_bytes < end_offset { report_corruption(segment, problem) } else { error })
            })?;
            self.buffer_offset = offset;
        }
        let stored = &self.buffer[(offset - self.buffer_offset) as usize..];
        let (value, checksum) = stored.split_at(record.value_bytes as usize);
        if !checksum.starts_with(&compute_checksum(record.key, value)) {
            return Err(report_corruption(segment, format_args!("fails its checksum at offset {offset}")));
        }
        Ok(value)
    }
}
