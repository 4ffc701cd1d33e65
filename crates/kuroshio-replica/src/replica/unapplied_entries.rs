//! Keeps an [`UnappliedIndex`] of the entries between the applied and the commit index, while a follower has reads.

use kuroshio_proto::DatabaseId;
use kuroshio_state::UnappliedIndex;
use kuroshio_storage::StorageError;

use crate::context::Context;

/// The batches after which a turn indexes no further entry.
const INDEXED_BATCHES_PER_TURN: usize = 2048;

#[derive(Default)]
pub(super) struct UnappliedEntries {
    /// `index` has the entries after `applied_index`, up to `last_index`.
    applied_index: u64,
    last_index: u64,
    pub index: UnappliedIndex,
    /// No later entry up to `last_index` adds a token fence.
    pub last_fence_index: u64,
}

impl UnappliedEntries {
    /// Empties the index once the store has changed, which releases the entries.
    pub fn remove_applied_entries(&mut self, context: &Context) {
        let applied_index = context.store.applied.index;
        if self.applied_index != applied_index || !context.is_caught_up() {
            let last_fence_index =
                if self.last_index < applied_index { applied_index } else { self.last_fence_index };
            *self = Self { applied_index, last_index: applied_index, last_fence_index, ..Self::default() };
        }
    }

    /// Returns whether the index has reached the commit index. No snapshot of the store is then ahead of it.
    /// Calls `visit_database` for each newly indexed batch.
    pub fn index_committed_entries(
        &mut self,
        context: &Context,
        mut visit_database: impl FnMut(DatabaseId),
    ) -> Result<bool, StorageError> {
        let last_index = self.last_index;
        let entries = context.raft.store().iter_cached(last_index + 1).expect("unapplied entries are cached");
        let mut batch_count = 0;
        for entry in entries.take(context.raft.raft_log.committed.saturating_sub(last_index) as usize) {
            if batch_count >= INDEXED_BATCHES_PER_TURN {
                return Ok(false);
            }
            self.last_index += 1;
            let Some(data) = entry.get_data() else { continue };
            self.index.add_entry(entry.get_term(), &data, |database| {
                batch_count += 1;
                visit_database(database);
                if database == DatabaseId::TOKEN_FENCES {
                    self.last_fence_index = self.last_fence_index.max(self.last_index);
                }
            })?;
        }
        Ok(true)
    }
}
