//! The snapshot through which a task reads on the event loop. The number of its reads is known beforehand, but not their size.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use kuroshio_storage::{
    Direction, LiveScan, ReadError, ReadMode, ScanEnd, ScanVisitor, StoreSnapshot, SummaryVisitor, Table,
    TimeDecoder,
};

/// The size of the stored records, or of one result, after which a visit continues its reads in jobs.
pub const MAX_INLINE_BYTES: usize = 1 << 20;
/// The size that each record adds to its value.
const RECORD_OVERHEAD_BYTES: usize = 256;

/// Counts the records that pass it, and fails with `NotCached` once they exceed [`MAX_INLINE_BYTES`].
pub struct InlineSnapshot<'a> {
    snapshot: &'a dyn StoreSnapshot,
    read_bytes: AtomicUsize,
}

impl<'a> InlineSnapshot<'a> {
    /// `read_bytes` is the count of the earlier tasks of the visit.
    pub fn new(snapshot: &'a dyn StoreSnapshot, read_bytes: usize) -> Self {
        Self { snapshot, read_bytes: read_bytes.into() }
    }

    pub fn into_read_bytes(self) -> usize {
        self.read_bytes.into_inner()
    }

    fn start_read(&self) -> Result<&dyn StoreSnapshot, ReadError> {
        if self.read_bytes.load(Relaxed) > MAX_INLINE_BYTES {
            Err(ReadError::NotCached)
        } else {
            Ok(self.snapshot)
        }
    }

    fn count_record(&self, size_bytes: usize) {
        self.read_bytes.fetch_add(RECORD_OVERHEAD_BYTES + size_bytes, Relaxed);
    }
}

impl StoreSnapshot for InlineSnapshot<'_> {
    fn get_value(&self, table: Table, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        let value = self.start_read()?.get_value(table, key, mode)?;
        self.count_record(value.as_ref().map_or(0, Bytes::len));
        Ok(value)
    }

    fn scan_range(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        mode: ReadMode,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(), ReadError> {
        self.start_read()?.scan_range(table, start, end, direction, mode, &mut |key, value| {
            self.count_record(key.len() + value.len());
            visitor(key, value)
        })
    }

    fn scan_summaries(
        &self,
        start: &[u8],
        end: &[u8],
        mode: ReadMode,
        decode_time_ms: TimeDecoder,
        visitor: &mut SummaryVisitor<'_>,
    ) -> Result<(), ReadError> {
        self.start_read()?.scan_summaries(start, end, mode, decode_time_ms, visitor)
    }

    fn scan_live_rows(
        &self,
        scan: LiveScan<'_>,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<ScanEnd, ReadError> {
        self.start_read()?.scan_live_rows(scan, &mut |key, value| {
            self.count_record(key.len() + value.len());
            visitor(key, value)
        })
    }
}
