//! The memory allocator. It also serves RocksDB.

use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// 20 days. With a negative delay, which means never, mimalloc would not record which memory it can purge.
const PURGE_DELAY_MS: c_long = 20 * 24 * 3600 * 1000;

/// Keeps freed memory in the process until [`release_freed_memory`]. In a virtual machine the first access to a huge page
/// can stall a thread for 5 ms, because the host must back it too. Call this before any other thread starts.
pub fn keep_memory_resident() {
    // SAFETY: the option index is valid, and no other thread reads the options yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, PURGE_DELAY_MS) };
}

/// Returns freed memory to the operating system. It blocks.
pub fn release_freed_memory() {
    // SAFETY: any thread may call it at any time.
    unsafe { mi_collect(true) };
}
