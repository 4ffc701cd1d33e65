//! The skips of terms in a shard's history, by which a replica knows that a position is of another history.
//!
//! Voters that may have lost commits skip terms, so every lost position lies between the two entries of such a *term gap*.
//! The apply of the second entry stores the gap in a replicated table, where it outlasts truncations and snapshots. Its key
//! is outside every database, so earlier programs copy and delete the row with the shard, and never decode it.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use kuroshio_proto::{ShardId, TERMS_PER_ACCEPTED_LOSS};
use kuroshio_storage::{Direction, ReadMode, StorageError, StoreSnapshot, Table, WriteBatch};

use crate::context::Context;
use crate::entry_log::{EntryPosition, TermBoundary};
use crate::records::{convert_read_error, decode_record, encode_record, get_key_limit, get_key_prefix};

/// More than the elections of a lost history that has skipped none itself. The number is random, because the same disks may be resumed twice.
pub(crate) const SKIPPED_TERM_COUNTS: Range<u64> = 1024..4096;

/// The further terms that a restarted replica skips if the operator accepts a loss while a node is absent, and no watermark shows one.
/// That node may have the only copy of a commit. Unlike [`TERMS_PER_ACCEPTED_LOSS`], of which it is a divisor, this trims no feed.
pub(crate) const TERMS_PER_POSSIBLE_LOSS: u64 = 1 << 22;

fn build_key(shard: ShardId, term: u64) -> Vec<u8> {
    [&get_key_prefix(shard)[..], &[u8::MAX; 9], &term.to_be_bytes()].concat()
}

pub(crate) fn is_term_gap((previous, next): &TermBoundary) -> bool {
    next.term - previous.term >= SKIPPED_TERM_COUNTS.start
}

/// Adds the row of `boundary`, which are the positions of two consecutive entries, to `batch` if it is a term gap.
pub fn put_term_gap(batch: &mut WriteBatch, shard: ShardId, boundary: (EntryPosition, EntryPosition)) {
    if is_term_gap(&boundary) {
        batch.put_key(Table::Data, &build_key(shard, boundary.1.term), &encode_record(&boundary));
    }
}

/// Returns the stored gaps of `shard`. It blocks.
pub(crate) fn read_term_gaps(
    view: &dyn StoreSnapshot,
    shard: ShardId,
) -> Result<Vec<TermBoundary>, StorageError> {
    let (start, end, mut rows) = (build_key(shard, 0), get_key_limit(shard), Vec::new());
    let mut visit_row = |_: &[u8], value: &[u8]| {
        rows.push(Bytes::copy_from_slice(value));
        ControlFlow::Continue(())
    };
    view.scan_range(Table::Data, &start, &end, Direction::Forward, ReadMode::Blocking, &mut visit_row)
        .map_err(convert_read_error)?;
    rows.into_iter().filter_map(|row| decode_record(Some(row)).transpose()).collect()
}

impl Context {
    /// Returns whether this leader's history is known to lack `position`. The truncated part of the log has no term above
    /// its base's.
    pub fn lacks_position(&self, position: EntryPosition) -> bool {
        let (log, base) = (self.raft.store(), self.raft.store().get_base());
        ((position.index >= base.index || position.term > base.term) && !log.contains_position(position))
            || self.store.term_gaps.iter().any(|&(previous, next)| previous < position && position < next)
    }

    /// Like [`Self::lacks_position`], but also true if `position` precedes an accepted loss in the truncated part of the log,
    /// whose gap is not stored. Release `3fea47d4` stores none.
    pub fn may_lack_position(&self, position: EntryPosition) -> bool {
        let count_losses = |position: EntryPosition| position.term / TERMS_PER_ACCEPTED_LOSS;
        let has_gap_of_next_loss = self.store.term_gaps.iter().any(|&(previous, next)| {
            (count_losses(previous)..count_losses(next)).contains(&count_losses(position))
        });
        let precedes_truncated_loss =
            position.index > 0 && count_losses(position) < count_losses(self.raft.store().get_base());
        self.lacks_position(position) || (precedes_truncated_loss && !has_gap_of_next_loss)
    }
}
