//! A hint to the CPU cache.

const CACHE_LINE_BYTES: usize = 64;
/// The hardware prefetcher takes over in a longer sequential read.
const MAX_PREFETCHED_BYTES: usize = 512;
const ELEMENT_DISTANCE: usize = 6;

/// Starts to load the beginning of `value` into the CPU cache, so that the misses of many values overlap.
#[inline]
pub fn prefetch_memory<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Starts to load a later element of the list that holds `element`, whether or not that one is initialized. The CPU's own
/// prefetcher follows too few lists, and stops at every page.
#[inline]
pub fn prefetch_later_element<T>(element: &T) {
    prefetch_range(std::ptr::from_ref(element).wrapping_add(ELEMENT_DISTANCE).cast(), size_of::<T>());
}

#[inline]
fn prefetch_range(start: *const i8, size_bytes: usize) {
    let Some(last_offset) = size_bytes.min(MAX_PREFETCHED_BYTES).checked_sub(1) else { return };
    for offset in (0..last_offset).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
    prefetch_line(start.wrapping_add(last_offset));
}

#[inline]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
fn prefetch_line(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has the instruction, and it does not fault.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
    }
}
