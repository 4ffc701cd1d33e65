//! Runs a [`FlushHook`] before every flush, including those that RocksDB starts by itself.
//!
//! RocksDB notifies its listeners after it has made the memtables of a flush immutable, and before it writes them
//! (`DBImpl::AtomicFlushMemTablesToOutputFiles`). The `rocksdb` crate has no listeners, so this uses the C API.

use std::ffi::{c_int, c_void};
use std::sync::{Arc, OnceLock};

use kuroshio_storage::FlushHook;
use librocksdb_sys as ffi;
use parking_lot::Mutex;
use rocksdb::{AsRawPtr, Options};

#[derive(Default)]
pub(crate) struct FlushListener {
    pub hook: OnceLock<FlushHook>,
    /// A flush notifies the listener once per column family.
    prepared_job_id: Mutex<Option<c_int>>,
}

impl FlushListener {
    /// Makes the database that is opened with `options` notify this listener.
    pub fn register_listener(self: Arc<Self>, options: &mut Options) {
        // SAFETY: RocksDB owns one reference until it calls `release_listener`, after the last notification. The
        // listener is `Send` and `Sync`, and `options` is borrowed exclusively.
        unsafe {
            let listener = ffi::rocksdb_eventlistener_create(
                Arc::into_raw(self).cast_mut().cast(),
                Some(release_listener),
                Some(handle_flush_begin),
                Some(ignore_database_event),
                Some(ignore_database_event),
                Some(ignore_database_event),
                Some(ignore_event),
                Some(ignore_event),
                Some(ignore_database_event),
                Some(ignore_database_event),
                Some(ignore_event),
                Some(ignore_event),
            );
            ffi::rocksdb_options_add_eventlistener(options.as_raw_ptr(), listener);
        }
    }

    fn prepare_flush(&self, job_id: c_int) {
        let mut prepared_job_id = self.prepared_job_id.lock();
        if prepared_job_id.replace(job_id) != Some(job_id)
            && let Some(Err(error)) = self.hook.get().map(|hook| hook())
        {
            // A listener cannot cancel the flush.
            tracing::error!(%error, "cannot make the history durable before a flush; aborting the process");
            // A subscriber may buffer its output, and the abort would lose it.
            eprintln!("cannot make the history durable before a flush; aborting the process: {error}");
            std::process::abort();
        }
    }
}

unsafe extern "C" fn handle_flush_begin(
    listener: *mut c_void,
    _: *mut ffi::rocksdb_t,
    job: *const ffi::rocksdb_flushjobinfo_t,
) {
    // SAFETY: `listener` is the pointer of `register_listener`, and `job` is valid during the call.
    unsafe { (*listener.cast::<FlushListener>()).prepare_flush(ffi::rocksdb_flushjobinfo_job_id(job)) }
}

unsafe extern "C" fn release_listener(listener: *mut c_void) {
    // SAFETY: `listener` is the pointer of `register_listener`, and RocksDB calls this once.
    drop(unsafe { Arc::from_raw(listener.cast::<FlushListener>()) });
}

extern "C" fn ignore_event<Event>(_: *mut c_void, _: Event) {}

extern "C" fn ignore_database_event<Source, Event>(_: *mut c_void, _: Source, _: Event) {}
