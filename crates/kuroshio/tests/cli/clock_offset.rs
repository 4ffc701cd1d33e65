//! A preloaded library that adds `CLOCK_OFFSET_S` to the wall clock of a process.

use std::ffi::{c_char, c_int, c_void};

const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;
const CLOCK_REALTIME: c_int = 0;

type ClockFunction = unsafe extern "C" fn(c_int, *mut [i64; 2]) -> c_int;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> ClockFunction;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock_id: c_int, time: *mut [i64; 2]) -> c_int {
    // SAFETY: the caller passes a `timespec`, whose first field is the seconds.
    unsafe {
        let result = dlsym(RTLD_NEXT, c"clock_gettime".as_ptr())(clock_id, time);
        if result == 0 && clock_id == CLOCK_REALTIME {
            (*time)[0] += std::env::var("CLOCK_OFFSET_S").unwrap().parse::<i64>().unwrap();
        }
        result
    }
}
