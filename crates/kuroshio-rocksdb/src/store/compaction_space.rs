//! Reserves the disk space of automatic compactions. RocksDB starts them without asking, and tests the free space only after
//! a failed write. So a table holds the space of its largest compaction for as long as they are enabled.

use std::sync::Arc;

use kuroshio_admission::{DiskBudget, DiskPriority, DiskReservation, SpaceKind};
use kuroshio_storage::{StorageError, Table};
use rocksdb::properties;

use super::format_version::MIGRATED_TABLES;
use super::{RocksStore, get_family};
use crate::error::convert_error;

/// The automatic compactions of one table.
pub(super) struct CompactionState {
    /// The latest requested value. RocksDB applies an option before it writes the file of options.
    pub is_enabled: bool,
    /// Whether that request has failed. It is retried once the disk has space for the file.
    needs_retry: bool,
    reservation: DiskReservation,
}

impl CompactionState {
    pub fn new(budget: &Arc<DiskBudget>) -> Self {
        Self {
            is_enabled: false,
            needs_retry: false,
            reservation: budget.create_reservation(SpaceKind::Temporary),
        }
    }
}

impl RocksStore {
    /// Enables the automatic compactions of the tables that get their reservation, and disables the others. Those of an
    /// unfinished upgrade stay disabled. Call it after each measurement of the disk. It blocks.
    pub fn reserve_compaction_space(&self) -> Result<(), StorageError> {
        let (is_upgrading, mut first_error) = (self.has_pending_upgrade()?, None);
        for (table, state) in Table::ALL.into_iter().zip(&mut *self.compaction_states.lock()) {
            let input_bytes = self.get_max_input_bytes(table)?;
            let is_enabled =
                state.reservation.get_total_credit().permits_write(DiskPriority::Compaction, input_bytes)
                    && !(is_upgrading && MIGRATED_TABLES.contains(&table));
            if is_enabled {
                // A backlog only grows without compactions, so it disables none. One that fills the disk is abandoned.
                let table_bytes = self.get_property(table, properties::LIVE_SST_FILES_SIZE)?;
                state
                    .reservation
                    .set_size(table_bytes.min(input_bytes + self.measure_level_zero_backlog(table)?));
            }
            if state.is_enabled != is_enabled || (state.needs_retry && !self.budget.is_full()) {
                let option = ("disable_auto_compactions", if is_enabled { "false" } else { "true" });
                let result = self.database.set_options_cf(get_family(&self.database, table), &[option]);
                (state.is_enabled, state.needs_retry) = (is_enabled, result.is_err());
                first_error = first_error.or(result.err());
            }
            // A compaction that has begun cannot be stopped.
            if !is_enabled && self.get_property(table, properties::NUM_RUNNING_COMPACTIONS)? == 0 {
                state.reservation.set_remaining_size(0);
            }
        }
        first_error.map(convert_error).map_or(Ok(()), Err)
    }

    /// Returns the most that a manual compaction of `table` may write. It shares the space of the automatic ones, which
    /// read other files.
    pub(crate) fn get_max_copy_bytes(&self, table: Table) -> u64 {
        let held_bytes = self.compaction_states.lock()[table as usize].reservation.get_size_bytes();
        self.budget.get_credit().get_bytes(DiskPriority::Reclamation).saturating_add(held_bytes)
    }

    /// Reserves what a manual compaction of `table` that writes `copy_bytes` needs beyond the space of the automatic ones.
    pub(crate) fn try_reserve_copy(&self, table: Table, copy_bytes: u64) -> Option<DiskReservation> {
        let held_bytes = self.compaction_states.lock()[table as usize].reservation.get_size_bytes();
        self.budget.try_reserve(
            SpaceKind::Temporary,
            DiskPriority::Reclamation,
            copy_bytes.saturating_sub(held_bytes),
        )
    }
}
