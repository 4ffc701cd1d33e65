//! Lets a RocksDB lookup start a disk read without waiting for it, so that one thread keeps many in flight.
//!
//! RocksDB reads its table files through [`read_file`]. Inside [`run_lookup`], a read that misses the page cache makes
//! the kernel load its pages in the background, and fails. The lookup's result is then discarded. RocksDB keeps nothing of
//! a failed block read, so the lookup can be repeated.
//!
//! RocksDB reads each blob by itself, and takes the padding between aligned blocks for a random read. Both kinds of files are
//! in key order, so [`read_file`] reads ahead for long scans.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int};
use std::io;

use kuroshio_storage::{LookupStep, perform_file_read};
use librocksdb_sys::rocksdb_env_t;
use rocksdb::Env;
use rocksdb::perf::{PerfStatsLevel, set_perf_stats};

use crate::hot_rows::handle_table_close;
use crate::manifest::handle_manifest_sync;

/// A sequential read that enters an aligned window of this size starts the read of the next one.
const WINDOW_BYTES: u64 = 256 << 10;
const PAGE_BYTES: u64 = 4096;

/// What the next file read of a thread does.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadState {
    Wait,
    /// It waits, because an earlier attempt of the lookup has started it. The read after it does not.
    WaitOnce,
    Start,
    /// It fails, because the lookup is void. Without its filter block, RocksDB would load blocks that it does not need.
    Started,
}

thread_local! {
    static READ_STATE: Cell<ReadState> = const { Cell::new(ReadState::Wait) };
    /// Whether the thread is in a forward scan that will probably continue for many rows.
    pub(crate) static IS_IN_LONG_SCAN: Cell<bool> = const { Cell::new(false) };
    static HAS_OPENED_FILE: Cell<bool> = const { Cell::new(false) };
}

#[repr(C)]
struct FileCallbacks {
    handle_open: extern "C" fn(),
    read_file: unsafe extern "C" fn(c_int, *mut u8, usize, u64, bool) -> isize,
    read_ahead: extern "C" fn(c_int, usize, u64),
    handle_manifest_sync: unsafe extern "C" fn(*const c_char) -> c_int,
    handle_table_close: unsafe extern "C" fn(*const c_char),
    wait_for_space: unsafe extern "C" fn(*const c_char) -> bool,
}

unsafe extern "C" {
    fn kuroshio_get_environment(callbacks: FileCallbacks) -> *mut rocksdb_env_t;
}

/// Returns the environment whose file reads obey [`run_lookup`].
pub(crate) fn get_environment() -> Env {
    // SAFETY: `file_reads.cc` declares the same types, and returns a new handle that `rocksdb_env_destroy` can free.
    unsafe {
        Env::from_raw(kuroshio_get_environment(FileCallbacks {
            handle_open,
            read_file,
            read_ahead,
            handle_manifest_sync,
            handle_table_close,
            wait_for_space,
        }))
    }
}

/// # Safety
/// `error` must be a valid C string.
unsafe extern "C" fn wait_for_space(error: *const c_char) -> bool {
    // SAFETY: the caller guarantees it.
    kuroshio_storage::wait_for_space(unsafe { CStr::from_ptr(error) }.to_string_lossy())
}

/// Returns the result of `lookup`, or `None` if it has started a disk read.
pub(crate) fn run_lookup<T>(step: LookupStep, lookup: impl FnOnce() -> T) -> Option<T> {
    READ_STATE.set(match step {
        LookupStep::Start => ReadState::Start,
        LookupStep::Resume => ReadState::WaitOnce,
    });
    HAS_OPENED_FILE.set(false);
    // Each thread starts with RocksDB's performance counters on, and only scans read them.
    set_perf_stats(PerfStatsLevel::Disable);
    let result = lookup();
    (READ_STATE.replace(ReadState::Wait) != ReadState::Started).then_some(result)
}

/// A table that met a failed read while it was opened would stay without its filter, so the rest of the lookup waits.
extern "C" fn handle_open() {
    HAS_OPENED_FILE.set(true);
}

pub(crate) fn start_read(descriptor: c_int, size_bytes: usize, offset: u64) {
    // SAFETY: `posix_fadvise` takes no pointer.
    unsafe { libc::posix_fadvise(descriptor, offset as i64, size_bytes as i64, libc::POSIX_FADV_WILLNEED) };
}

/// Loads the next blocks of a scan into the page cache. It waits for the first, which the scan needs next, so that the read
/// window counts the disk read. The read of that block reports any error.
extern "C" fn read_ahead(descriptor: c_int, size_bytes: usize, offset: u64) {
    perform_file_read(descriptor, offset, size_bytes, || {
        start_read(descriptor, size_bytes, offset);
        // The previous block may have loaded the page of `offset`.
        let (mut byte, offset) = (0_u8, offset.next_multiple_of(PAGE_BYTES));
        // SAFETY: `byte` is valid for a write of one byte.
        unsafe { libc::pread(descriptor, (&raw mut byte).cast(), 1, offset as i64) };
    });
}

/// Returns the number of bytes, which is short only at the end of the file, or a negated error number.
///
/// # Safety
/// `buffer` must be valid for writes of `size_bytes`.
unsafe extern "C" fn read_file(
    descriptor: c_int,
    buffer: *mut u8,
    size_bytes: usize,
    offset: u64,
    is_sequential: bool,
) -> isize {
    let read_from = |start: usize, flags| {
        let vector = libc::iovec { iov_base: buffer.wrapping_add(start).cast(), iov_len: size_bytes - start };
        // SAFETY: `vector` lies within `buffer`.
        let result = unsafe { libc::preadv2(descriptor, &vector, 1, offset as i64 + start as i64, flags) };
        usize::try_from(result).map_err(|_| io::Error::last_os_error())
    };
    if is_sequential || IS_IN_LONG_SCAN.get() {
        let (result, end_offset) = (read_from(0, libc::RWF_NOWAIT), offset + size_bytes as u64);
        let is_cached = result.as_ref().is_ok_and(|&read_bytes| read_bytes == size_bytes);
        let next_window_offset = (end_offset + 1).next_multiple_of(WINDOW_BYTES);
        // A file system without the flag cannot tell what is cached.
        if !is_cached && result.err().is_none_or(|error| error.kind() == io::ErrorKind::WouldBlock) {
            read_ahead(descriptor, (next_window_offset + WINDOW_BYTES - offset) as usize, offset);
        } else if offset < next_window_offset - WINDOW_BYTES + PAGE_BYTES {
            start_read(descriptor, WINDOW_BYTES as usize, next_window_offset);
        }
        if is_cached {
            return size_bytes as isize;
        }
    }
    let would_block = -libc::EAGAIN as isize;
    match READ_STATE.get() {
        _ if HAS_OPENED_FILE.get() => {}
        ReadState::Wait => {}
        ReadState::WaitOnce => READ_STATE.set(ReadState::Start),
        ReadState::Started => return would_block,
        ReadState::Start => {
            match read_from(0, libc::RWF_NOWAIT) {
                Ok(read_bytes) if read_bytes == size_bytes => return size_bytes as isize,
                // A file system without this flag cannot tell what is cached. The waiting read reports any other error.
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                    start_read(descriptor, size_bytes, offset);
                }
                _ => {}
            }
            READ_STATE.set(ReadState::Started);
            return would_block;
        }
    }
    perform_file_read(descriptor, offset, size_bytes, || {
        let mut total_bytes = 0;
        while total_bytes < size_bytes {
            match read_from(total_bytes, 0) {
                Ok(0) => break,
                Ok(read_bytes) => total_bytes += read_bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return -error.raw_os_error().unwrap_or(libc::EIO) as isize,
            }
        }
        total_bytes as isize
    })
}
