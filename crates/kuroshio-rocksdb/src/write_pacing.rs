//! Paces the writes of flushes and of compactions, and speeds them up long before their backlog would stall the store.

use std::ffi::c_void;
use std::sync::Arc;

use kuroshio_storage::{PACED_WRITE_BYTES, PacingSuspension, StorageError, Table, WritePacer};
use librocksdb_sys::rocksdb_options_t;
use rocksdb::{AsRawPtr, Options, properties};

use crate::RocksStore;

/// Level 0 has this many further files shortly after its compaction has begun. Writes are delayed at 48.
const EXPECTED_EXCESS_FILE_COUNT: u64 = 3;
const FILES_PER_BACKLOG_LEVEL: u64 = 3;
/// RocksDB delays writes at 64 GiB.
const PENDING_BYTES_PER_BACKLOG_LEVEL: u64 = 8 << 30;

#[derive(Default)]
pub(crate) struct StorePacers {
    pub flush: WritePacer,
    pub compaction: WritePacer,
}

#[repr(C)]
struct PacingCallbacks {
    pacers: *const c_void,
    wait_for_turn: unsafe extern "C" fn(*const c_void, bool, usize),
    release_pacers: unsafe extern "C" fn(*const c_void),
    max_write_bytes: usize,
}

unsafe extern "C" {
    fn kuroshio_set_rate_limiter(options: *mut rocksdb_options_t, callbacks: PacingCallbacks);
}

impl StorePacers {
    /// Makes the database that is opened with `options` wait for these pacers.
    pub fn register_limiter(self: Arc<Self>, options: &mut Options) {
        let pacers = Arc::into_raw(self).cast();
        let callbacks =
            PacingCallbacks { pacers, wait_for_turn, release_pacers, max_write_bytes: PACED_WRITE_BYTES };
        // SAFETY: `write_pacing.cc` declares the same types, and owns one reference until it calls `release_pacers`. The
        // pacers are `Send` and `Sync`, and `options` is borrowed exclusively.
        unsafe { kuroshio_set_rate_limiter(options.as_raw_ptr(), callbacks) }
    }
}

unsafe extern "C" fn wait_for_turn(pacers: *const c_void, is_flush: bool, size_bytes: usize) {
    // SAFETY: `pacers` is the pointer of `register_limiter`.
    let StorePacers { flush, compaction } = unsafe { &*pacers.cast::<StorePacers>() };
    let pacer = if is_flush { flush } else { compaction };
    pacer.wait_for_turn(size_bytes);
}

unsafe extern "C" fn release_pacers(pacers: *const c_void) {
    // SAFETY: `pacers` is the pointer of `register_limiter`, and the limiter's destructor calls this once.
    drop(unsafe { Arc::from_raw(pacers.cast::<StorePacers>()) });
}

impl RocksStore {
    /// Lets compactions run at full speed until the result is dropped, because their space is needed.
    pub fn suspend_compaction_pacing(&self) -> PacingSuspension<'_> {
        self.pacers.compaction.suspend_pacing()
    }

    /// Reports a write batch of `size_bytes`, and the current backlogs, to the pacers.
    pub(crate) fn update_pacers(&self, size_bytes: usize) -> Result<(), StorageError> {
        let (mut memtable_count, mut file_count) = (0, 0);
        let level_zero_property = properties::num_files_at_level(0);
        for table in Table::ALL {
            memtable_count =
                self.get_property(table, properties::NUM_IMMUTABLE_MEM_TABLE)?.max(memtable_count);
            let trigger_count = self.sizes.get_trigger_count(table);
            file_count =
                self.get_property(table, &level_zero_property)?.saturating_sub(trigger_count).max(file_count);
        }
        let pending_bytes = self.get_property(Table::Data, properties::ESTIMATE_PENDING_COMPACTION_BYTES)?;
        let compaction_level = file_count.saturating_sub(EXPECTED_EXCESS_FILE_COUNT)
            / FILES_PER_BACKLOG_LEVEL
            + pending_bytes / PENDING_BYTES_PER_BACKLOG_LEVEL;
        // A second immutable memtable fills the memtables' share of the memory, and a third delays writes.
        let flush_level = 2 * memtable_count.saturating_sub(1);
        for (pacer, level) in [(&self.pacers.flush, flush_level), (&self.pacers.compaction, compaction_level)]
        {
            pacer.record_input(size_bytes);
            pacer.set_backlog_level(level as usize);
        }
        Ok(())
    }
}
