//! The token fences of a shard, which its database [`DatabaseId::TOKEN_FENCES`] stores as one record.
//!
//! A fence refuses requests from its arrival. Its sender gets an answer once the fence is durable, and no write that it
//! refuses can still commit. The first descriptor that an epoch loads comes with the stored fences, so no database serves a
//! request without them.

use bytes::Bytes;
use kuroshio_proto::{DatabaseId, FenceSet, Response, UnknownReason, codec};
use kuroshio_state::format::entry::{DatabasePosition, append_write};
use kuroshio_state::format::layout::{KeySpace, Section, StoreView};
use kuroshio_state::result_meter::encode_result;
use kuroshio_storage::{ReadError, StorageError};

use super::Database;
use crate::context::Context;
use crate::gate::{Query, encode_unknown};
use crate::maintenance::Floors;
use crate::resolved_batch::ResolvedBatch;
use crate::sequencer::FinalEffect;

/// The fences that a leader enforces.
#[derive(Default)]
pub(crate) struct ShardFences {
    fences: FenceSet,
    is_loaded: bool,
    has_unwritten_fences: bool,
}

impl ShardFences {
    /// Returns the fences. Once a database is loaded, they include every committed one.
    pub fn get_fences(&self) -> &FenceSet {
        &self.fences
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    /// Returns whether [`DatabaseId::TOKEN_FENCES`] needs a turn.
    pub fn has_unwritten_fences(&self) -> bool {
        self.has_unwritten_fences
    }

    pub fn merge_fences(&mut self, fences: &FenceSet) {
        self.has_unwritten_fences |= self.fences.merge_fences(fences);
    }

    pub fn complete_load(&mut self, stored_fences: &FenceSet) {
        self.fences.merge_fences(stored_fences);
        self.is_loaded = true;
    }
}

/// Reads the fences of the shard of `view`.
pub(crate) fn load_fences(view: StoreView<'_>) -> Result<FenceSet, ReadError> {
    let key_space = KeySpace { database: DatabaseId::TOKEN_FENCES, ..view.key_space };
    let record = StoreView { key_space, ..view }.get_record(Section::TokenFences, &[])?;
    let fences = record.map_or(Ok(FenceSet::default()), |record| codec::decode(&record));
    Ok(fences.map_err(|error| {
        StorageError::UnsupportedFormat(format!("cannot decode the token fences: {error}"))
    })?)
}

/// Returns the answer to a `MergeFences` that has passed its read barrier.
fn encode_fence_reply(known_checksum: u64, has_fences: bool, context: &Context) -> Bytes {
    // A stamped bundle may wait for a fetch, so its entry can follow that of the fence.
    if has_fences && context.gate.has_fenced_writes() {
        return encode_unknown(
            UnknownReason::Unavailable,
            "a write of a fenced token is in flight".to_owned(),
        );
    }
    let fences = context.gate.token_fences.get_fences().select_unknown_fences(known_checksum);
    encode_result(&Ok(Response::Fences(fences)))
}

impl Database {
    /// Writes the shard's fences, if they have changed and this database stores them.
    pub(super) fn write_token_fences(&mut self, context: &mut Context) {
        let state = &mut context.gate.token_fences;
        if self.id == DatabaseId::TOKEN_FENCES && std::mem::take(&mut state.has_unwritten_fences) {
            let mut writes = Vec::new();
            append_write((Section::TokenFences, &[], Some(&codec::encode(&state.fences))), &mut writes);
            let (predecessor, batch) =
                (DatabasePosition::from(&self.evaluated), ResolvedBatch::from_writes(writes));
            self.write_batch(predecessor, batch, Floors::default(), FinalEffect::None, Vec::new(), context);
        }
    }

    /// Advances a `MergeFences`. Without `has_fences`, it only renews a lease.
    pub(super) fn execute_fence_query(
        &mut self,
        query: Query,
        known_checksum: u64,
        has_fences: bool,
        context: &mut Context,
    ) {
        if has_fences && self.committed_batch_count < self.evaluated_batches.len() {
            self.repeat_after_last_batch(query);
        } else if query.is_confirmed {
            self.answer_query(query, encode_fence_reply(known_checksum, has_fences, context), context);
        } else {
            context.gate.hold_query(self.id, query);
        }
    }
}
