//! Applies a node's [`ReadWindow`] to the threads that wait for each of their file reads, as scans do.

use std::cell::RefCell;
use std::os::fd::RawFd;
use std::sync::Arc;

use parking_lot::{Condvar, FairMutex, Mutex, MutexGuard};

use crate::ReadWindow;

/// A longer read counts as several.
const BYTES_PER_READ: usize = 32 << 10;

thread_local! {
    static THREAD_LIMITER: RefCell<Option<Arc<ReadLimiter>>> = const { RefCell::new(None) };
}

/// A [`ReadWindow`], and the scans that wait for it in the order of their arrival.
#[derive(Default)]
pub struct ReadLimiter {
    window: Mutex<ReadWindow>,
    /// Only its holder waits for `window_changed`.
    first_waiter: FairMutex<()>,
    window_changed: Condvar,
}

impl ReadLimiter {
    /// Calls `update` with the locked window.
    pub fn update_window<T>(&self, update: impl FnOnce(&mut ReadWindow) -> T) -> T {
        let result = update(&mut self.window.lock());
        self.window_changed.notify_one();
        result
    }

    /// Runs `work`, whose calls of [`perform_file_read`] obey the window.
    pub fn run_limited<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        let previous = THREAD_LIMITER.replace(Some(self.clone()));
        let result = work();
        THREAD_LIMITER.set(previous);
        result
    }

    /// Waits until the window has taken `read_count` reads. Returns `false` instead if it is full and `is_cached` holds.
    fn start_scan_reads(&self, read_count: usize, is_cached: impl FnOnce() -> bool) -> bool {
        let mut window = self.window.lock();
        if window.waiting_read_count == 0 && window.try_add_scan_reads(read_count) {
            return true;
        }
        if MutexGuard::unlocked(&mut window, is_cached) {
            return false;
        }
        window.waiting_read_count += read_count;
        let _turn = MutexGuard::unlocked(&mut window, || self.first_waiter.lock());
        self.window_changed.wait_while(&mut window, |window| !window.try_add_scan_reads(read_count));
        window.waiting_read_count -= read_count;
        true
    }
}

/// Calls `read`, which reads `size_bytes` at `offset` of the file `descriptor`. Inside [`ReadLimiter::run_limited`], it first
/// waits for the window, unless the page cache holds those bytes.
pub fn perform_file_read<T>(
    descriptor: RawFd,
    offset: u64,
    size_bytes: usize,
    read: impl FnOnce() -> T,
) -> T {
    THREAD_LIMITER.with_borrow(|limiter| {
        let read_count = size_bytes.div_ceil(BYTES_PER_READ);
        let is_cached = || is_in_page_cache(descriptor, offset, size_bytes);
        let limiter = limiter.as_ref().filter(|limiter| limiter.start_scan_reads(read_count, is_cached));
        let result = read();
        if let Some(limiter) = limiter {
            limiter.update_window(|window| window.remove_scan_reads(read_count));
        }
        result
    })
}

/// Unlike a read with `RWF_NOWAIT`, it starts no disk read. Returns `false` if a system call fails.
fn is_in_page_cache(descriptor: RawFd, offset: u64, size_bytes: usize) -> bool {
    // SAFETY: `sysconf` takes no pointer.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let start = offset - offset % page_bytes as u64;
    let length = (offset - start) as usize + size_bytes;
    let mut page_states = vec![0; length.div_ceil(page_bytes)];
    // SAFETY: the new mapping is never accessed, and `page_states` has an element for each of its pages.
    let status = unsafe {
        let address = libc::mmap(
            std::ptr::null_mut(),
            length,
            libc::PROT_READ,
            libc::MAP_SHARED,
            descriptor,
            start as i64,
        );
        if address == libc::MAP_FAILED {
            return false;
        }
        let status = libc::mincore(address, length, page_states.as_mut_ptr());
        libc::munmap(address, length);
        status
    };
    status == 0 && page_states.iter().all(|state| state & 1 == 1)
}
