//! The memory allocator. It also serves RocksDB.

use std::ffi::c_long;

use libmimalloc_sys::{mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const NEVER_PURGE: c_long = -1;

/// Keeps freed memory in the process. In a virtual machine the first access to a huge page can stall a thread for
/// 5 ms, because the host must back it too. Call this before any other thread starts.
pub fn keep_memory_resident() {
    // SAFETY: the option index is valid, and no other thread reads the options yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, NEVER_PURGE) };
}
