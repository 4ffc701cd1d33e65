//! The point reads of one job, which a host performs beforehand and together with those of other jobs.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{
    Direction, LiveScan, LookupStep, ReadError, ReadMode, ScanEnd, ScanVisitor, StoreSnapshot, Table,
};

/// The values that one job keeps. It reads further ones again, from the store's cache.
const MAX_RETAINED_BYTES: usize = 128 << 10;
/// The consecutive disk reads of one lookup. The job itself performs a lookup that needs more.
const MAX_STEP_COUNT: usize = 8;

type LookupResult = Result<Option<Bytes>, ReadError>;

/// A snapshot with a list of keys of [`Table::Data`] that will be read from it. Its reads have the results of that
/// snapshot, however far the lookups have advanced.
pub struct Prefetch {
    snapshot: Arc<dyn StoreSnapshot>,
    keys: Vec<Vec<u8>>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// One element per started lookup, with its result if that is retained.
    results: Vec<Option<LookupResult>>,
    retained_bytes: usize,
    /// The index and the step count of each lookup that has a disk read in flight.
    pending: Vec<(usize, usize)>,
    /// The index after that of the key that was last read.
    next_read_index: usize,
}

impl Prefetch {
    /// Reading `keys` in their order is fastest.
    pub fn new(snapshot: Arc<dyn StoreSnapshot>, keys: Vec<Vec<u8>>) -> Arc<Self> {
        Arc::new(Self { snapshot, keys, progress: Mutex::default() })
    }

    /// Returns whether [`Self::start_lookup`] may be called.
    pub fn has_unstarted_lookup(&self) -> bool {
        self.progress.lock().results.len() < self.keys.len()
    }

    /// Starts the next lookup without waiting, and returns whether it has started a disk read.
    pub fn start_lookup(&self) -> bool {
        let mut progress = self.progress.lock();
        let index = progress.results.len();
        progress.results.push(None);
        self.advance_key(&mut progress, index, 0)
    }

    /// Waits for the disk reads in flight, and returns whether their lookups have started further ones.
    pub fn resume_lookups(&self) -> bool {
        let mut progress = self.progress.lock();
        for (index, step_count) in std::mem::take(&mut progress.pending) {
            self.advance_key(&mut progress, index, step_count);
        }
        !progress.pending.is_empty()
    }

    fn advance_key(&self, progress: &mut Progress, index: usize, step_count: usize) -> bool {
        let step = if step_count == 0 { LookupStep::Start } else { LookupStep::Resume };
        match self.snapshot.advance_lookup(&self.keys[index], step) {
            Err(ReadError::NotCached) if step_count < MAX_STEP_COUNT => {
                progress.pending.push((index, step_count + 1));
                return true;
            }
            Err(ReadError::NotCached) => {}
            result => {
                let size_bytes = result.iter().flatten().map(Bytes::len).sum::<usize>();
                if progress.retained_bytes + size_bytes <= MAX_RETAINED_BYTES {
                    progress.retained_bytes += size_bytes;
                    progress.results[index] = Some(result);
                }
            }
        }
        false
    }

    fn take_result(&self, key: &[u8]) -> Option<LookupResult> {
        let mut progress = self.progress.lock();
        let index =
            (progress.next_read_index..progress.results.len()).find(|&index| self.keys[index] == key)?;
        progress.next_read_index = index + 1;
        progress.results[index].take()
    }
}

impl StoreSnapshot for Prefetch {
    fn get_value(&self, table: Table, key: &[u8], mode: ReadMode) -> LookupResult {
        let result = if table == Table::Data { self.take_result(key) } else { None };
        result.unwrap_or_else(|| self.snapshot.get_value(table, key, mode))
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
        self.snapshot.scan_range(table, start, end, direction, mode, visitor)
    }

    fn scan_live_rows(
        &self,
        scan: LiveScan<'_>,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<ScanEnd, ReadError> {
        self.snapshot.scan_live_rows(scan, visitor)
    }
}
