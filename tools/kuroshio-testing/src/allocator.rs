//! An allocator with which a test compares the memory in use with the reserved memory.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::SeqCst;

static PROCESS_BYTES: AtomicIsize = AtomicIsize::new(0);

thread_local! {
    static THREAD_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// Counts the requested sizes of the live allocations, once a test program has made it its `global_allocator`.
pub struct CountingAllocator;

impl CountingAllocator {
    /// Returns the size of all live allocations.
    pub fn get_live_bytes() -> usize {
        PROCESS_BYTES.load(SeqCst) as usize
    }

    /// Drops `value`, and returns the size of the allocations that this freed. Other threads do not affect the result.
    pub fn measure_drop<T>(value: T) -> usize {
        let initial_bytes = THREAD_BYTES.get();
        drop(value);
        (initial_bytes - THREAD_BYTES.get()).max(0) as usize
    }
}

fn record_change(change_bytes: isize) {
    PROCESS_BYTES.fetch_add(change_bytes, SeqCst);
    THREAD_BYTES.set(THREAD_BYTES.get() + change_bytes);
}

// SAFETY: every block comes from `System`, and returns to it with its layout. Counting allocates nothing.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_change(layout.size() as isize);
        // SAFETY: the caller's obligations are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        record_change(-(layout.size() as isize));
        // SAFETY: the caller's obligations are the same.
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        record_change(new_bytes as isize - layout.size() as isize);
        // SAFETY: the caller's obligations are the same.
        unsafe { System.realloc(block, layout, new_bytes) }
    }
}
