//! Keeps the rows that are read often in the page cache when a flush or a compaction moves them to a new file.
//!
//! Those write with direct I/O, so every row of their output would be cold at once. Instead, their thread notes the offsets
//! of the hot rows, and loads those pages after it has closed the file, before any lookup uses that file.
//!
//! A row is *hot* if it had the last two reads of its slot in a hash table. So uniform reads of a store that far exceeds the
//! page cache make few rows hot. The table only selects pages to load, so the stores of a process share it.

use std::cell::RefCell;
use std::ffi::{CStr, OsStr, c_char};
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU16, Ordering};

use librocksdb_sys::rocksdb_options_t;
use rocksdb::{AsRawPtr, Options};
use xxhash_rust::xxh3::xxh3_64;

use crate::file_reads::start_read;

const SLOT_COUNT: usize = 1 << 20;
/// The other bits of a slot are those of a key's hash.
const HOT_BIT: u16 = 1;
/// A block with its padding and its last row ends within this distance of the previous block.
const MAX_BLOCK_BYTES: u64 = 8 << 10;
/// Loading a gap of this size costs less than a further disk read.
const MAX_GAP_BYTES: u64 = 16 << 10;
/// The size and the number of the reads in flight, behind which a sync of the log may wait.
const READ_BYTES: u64 = 64 << 10;
const CONCURRENT_READ_COUNT: usize = 4;

static SLOTS: [AtomicU16; SLOT_COUNT] = [const { AtomicU16::new(0) }; SLOT_COUNT];

/// The table file that a thread is writing.
#[derive(Default)]
struct OutputFile {
    hot_ranges: Vec<Range<u64>>,
    /// The offset of the last block of rows. The filter and the index follow it.
    last_offset: u64,
}

thread_local! {
    static OUTPUT_FILE: RefCell<OutputFile> = RefCell::default();
}

unsafe extern "C" {
    fn kuroshio_observe_written_rows(
        options: *mut rocksdb_options_t,
        handle_written_row: unsafe extern "C" fn(*const u8, usize, u64),
    );
}

/// Makes the column family of `options` report the rows of its new files.
pub(crate) fn observe_written_rows(options: &mut Options) {
    // SAFETY: `hot_rows.cc` declares the same types, and `options` is borrowed exclusively.
    unsafe { kuroshio_observe_written_rows(options.as_raw_ptr(), handle_written_row) }
}

/// Returns the slot of `key`, and its content while `key` is hot.
fn find_slot(key: &[u8]) -> (&'static AtomicU16, u16) {
    let hash = xxh3_64(key);
    (&SLOTS[(hash >> u16::BITS) as usize % SLOT_COUNT], hash as u16 | HOT_BIT)
}

pub(crate) fn record_row_read(key: &[u8]) {
    let (slot, hot_content) = find_slot(key);
    let content = slot.load(Ordering::Relaxed);
    if content != hot_content {
        let is_repeated = content | HOT_BIT == hot_content;
        slot.store(if is_repeated { hot_content } else { hot_content & !HOT_BIT }, Ordering::Relaxed);
    }
}

/// # Safety
/// `key` must be valid for reads of `key_bytes`.
unsafe extern "C" fn handle_written_row(key: *const u8, key_bytes: usize, offset: u64) {
    // SAFETY: the caller guarantees it.
    let (slot, hot_content) = find_slot(unsafe { std::slice::from_raw_parts(key, key_bytes) });
    OUTPUT_FILE.with_borrow_mut(|file| {
        file.last_offset = offset;
        if slot.load(Ordering::Relaxed) == hot_content {
            match file.hot_ranges.last_mut() {
                Some(range) if offset <= range.end + MAX_GAP_BYTES => range.end = offset + MAX_BLOCK_BYTES,
                _ => file.hot_ranges.push(offset..offset + MAX_BLOCK_BYTES),
            }
        }
    });
}

/// Loads the hot rows of the table file `path`, with its index. A lookup reports any error that it meets itself.
///
/// # Safety
/// `path` must be a valid C string.
pub(crate) unsafe extern "C" fn handle_table_close(path: *const c_char) {
    let OutputFile { mut hot_ranges, last_offset } = OUTPUT_FILE.take();
    if hot_ranges.is_empty() {
        return;
    }
    // SAFETY: the caller guarantees it.
    let path = OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes());
    let Ok(file) = File::open(path) else { return };
    let size_bytes = file.metadata().map_or(0, |metadata| metadata.len());
    hot_ranges.push(last_offset..size_bytes);
    let split_range = |Range { start, end }: Range<u64>| {
        let end = end.min(size_bytes);
        (start..end).step_by(READ_BYTES as usize).map(move |start| start..end.min(start + READ_BYTES))
    };
    let reads: Vec<_> = hot_ranges.into_iter().flat_map(split_range).collect();
    for reads in reads.chunks(CONCURRENT_READ_COUNT) {
        for read in reads {
            start_read(file.as_raw_fd(), (read.end - read.start) as usize, read.start);
        }
        if reads.iter().any(|read| file.read_at(&mut [0], read.end - 1).is_err()) {
            return;
        }
    }
}
