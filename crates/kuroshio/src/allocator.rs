//! The memory allocator. It also serves RocksDB. `journal/decisions/memory.md` has the measurements behind its options.

use std::ffi::{CStr, c_char};
use std::ptr::null_mut;

use tikv_jemalloc_sys::mallctl;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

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
