//! The memory allocator. It also serves RocksDB. `journal/decisions/memory.md` has the measurements behind its options.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{CStr, c_char};
use std::ptr::null_mut;

use tikv_jemalloc_sys::mallctl;
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Up to this size, an allocation and a copy are faster than jemalloc's reallocation, which has no fast path.
const MAX_COPIED_BYTES: usize = 4096;

/// An allocation of this size rarely fits in a run of freed pages, so it adds to the resident memory.
const LARGE_ALLOCATION_BYTES: usize = 8 << 20;

struct Allocator;

/// It allocates only small blocks itself.
#[inline(always)]
fn prepare_allocation(size_bytes: usize) {
    if size_bytes >= LARGE_ALLOCATION_BYTES && kuroshio_node::must_release_memory(size_bytes) {
        release_freed_memory();
    }
}

// SAFETY: every block comes from `Jemalloc`, and returns to it with its layout.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        prepare_allocation(layout.size());
        // SAFETY: the caller's obligations are the same.
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        prepare_allocation(layout.size());
        // SAFETY: the caller's obligations are the same.
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's obligations are the same.
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        prepare_allocation(new_bytes);
        // SAFETY: the caller guarantees that `block` has `layout`, and that `new_bytes` is valid with its alignment.
        unsafe {
            if layout.size() > MAX_COPIED_BYTES {
                return Jemalloc.realloc(block, layout, new_bytes);
            }
            let new_block = Jemalloc.alloc(Layout::from_size_align_unchecked(new_bytes, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size().min(new_bytes));
                Jemalloc.dealloc(block, layout);
            }
            new_block
        }
    }
}

/// - With one arena for all sizes, any thread reuses what another has freed. The resident memory is then the peak of the
///   process, and not the sum of the peaks of its 70 or more threads.
/// - Freed memory stays in the process until [`release_freed_memory`]. In a virtual machine the first access to a huge page
///   can stall a thread for 5 ms, because the host must back it too.
/// - A cache-oblivious layout would add a page to each allocation of 16 KiB or more.
const OPTIONS: &CStr = c"narenas:1,oversize_threshold:0,dirty_decay_ms:-1,thp:always,cache_oblivious:false";

/// jemalloc reads this symbol before its first allocation.
#[unsafe(export_name = "malloc_conf")]
// SAFETY: the pointer refers to a static string.
static OPTIONS_POINTER: &c_char = unsafe { &*OPTIONS.as_ptr() };

/// Returns freed memory to the operating system. It blocks.
pub fn release_freed_memory() {
    // SAFETY: any thread may call this control, which reads and writes no value.
    let error_code = unsafe { mallctl(c"arena.0.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
    assert_eq!(error_code, 0, "jemalloc cannot purge its arena");
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use kuroshio_node::{must_release_memory, set_memory_limit};

    #[test]
    fn large_allocation_near_the_limit_first_releases_freed_memory() {
        // Every 16th block stays, so no run of freed pages holds the large one.
        let mut blocks = black_box(Vec::from_iter((0..1200).map(|_| vec![1u8; 256 << 10])));
        blocks = blocks.into_iter().step_by(16).collect();
        set_memory_limit(400 << 20);
        assert!(must_release_memory(0), "the freed blocks must still be resident");
        let large_block = black_box(vec![1u8; 64 << 20]);
        assert!(!must_release_memory(0));
        drop((blocks, large_block));
    }
}
