//! The memory allocator, set up so that threads that serve requests never wait for a page fault.
//!
//! In a virtual machine the first access to a huge page can take 5 ms, because the host must back it too. So
//! freed memory stays with the process, and a background thread touches the memory that the allocator will hand
//! out next. `journal/tail-latency.md` has the measurements.

use std::hint::black_box;
use std::time::Duration;

use libmimalloc_sys::{mi_option_set, mi_option_t};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const NEVER_PURGE: std::ffi::c_long = -1;
/// The allocator takes a block of this size from the lowest free addresses that all threads share.
const BLOCK_BYTES: usize = 4 << 20;
const BLOCK_COUNT: usize = 4;
const PAGE_BYTES: usize = 4096;
const MIN_INTERVAL: Duration = Duration::from_millis(25);
const MAX_INTERVAL: Duration = Duration::from_millis(400);

/// Prepares the allocator of a process whose latency matters, for the rest of its life.
pub fn keep_memory_resident() -> std::io::Result<()> {
    // SAFETY: the option index is valid, and no other thread runs yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, NEVER_PURGE) };
    if std::env::var("NOPREFAULT").is_ok() {
        return Ok(());
    }
    std::thread::Builder::new().name("prefault".into()).spawn(prefault_memory).map(drop)
}

fn prefault_memory() {
    let (mut interval, mut highest_address) = (MIN_INTERVAL, 0);
    loop {
        let mut blocks: [Vec<u8>; BLOCK_COUNT] = std::array::from_fn(|_| Vec::with_capacity(BLOCK_BYTES));
        let address = blocks.iter().map(|block| block.as_ptr().addr()).max().unwrap_or_default();
        if address == highest_address {
            interval = MAX_INTERVAL.min(interval * 2);
        } else {
            (interval, highest_address) = (MIN_INTERVAL, address);
            for page in blocks.iter_mut().flat_map(|block| block.spare_capacity_mut().chunks_mut(PAGE_BYTES))
            {
                black_box(page[0].write(0));
            }
        }
        drop(blocks);
        std::thread::sleep(interval);
    }
}
