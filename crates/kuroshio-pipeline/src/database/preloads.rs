//! Loads the named keys of a bundle from partitions before the bundle takes its sequence number.
//!
//! Bundles resolve in order, so after its stamp each would wait for the slowest fetch of any earlier one. Before it, others
//! overtake the bundle, and a failure refuses only this one. The rows enter the overlay as cached ones. If they leave it again,
//! or if the keys follow from other rows, the batch fetches them as in any database.

use kuroshio_proto::{CheckpointId, Versionstamp};
use kuroshio_state::read::{LoadTicket, UnappliedRows};
use kuroshio_state::work::OPERATION_NS;
use kuroshio_storage::StorageError;

use super::Database;
use crate::context::Context;
use crate::evaluator::{Access, RowSource};
use crate::fetch::Fetch;
use crate::job::Task;
use crate::requests::RequestIndex;
use crate::sequencer::{Input, Refusal};

/// The size of the needed values after which a preload keeps only the metadata of rows.
const MAX_VALUE_BYTES: usize = 2 << 20;

/// The keys of one request that the overlay lacks.
pub(crate) struct Preload {
    index: RequestIndex,
    ticket: LoadTicket,
    pub fetch: Fetch,
}

impl Database {
    /// Starts the preloads of the requests whose id lookups have ended.
    pub(super) fn preload_new_requests(&mut self, context: &mut Context) -> Result<(), StorageError> {
        let indexes = self.parked.as_mut().map(|parked| std::mem::take(&mut parked.new_requests));
        indexes.into_iter().flatten().try_for_each(|index| self.preload_request(index, context))
    }

    /// Passes a request whose id has no record to the sequencer, once its keys are in memory.
    pub(super) fn preload_request(
        &mut self,
        index: RequestIndex,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let has_base =
            self.applied.get_buffer_layout().is_some_and(|layout| layout.base_id != CheckpointId::EMPTY);
        let mut keys = Vec::new();
        if let Some(work) = self.requests[index].work.as_ref().filter(|_| has_base) {
            let (presets, sequence) =
                (self.evaluated.contents.preset_sequences, self.evaluated.header.sequence);
            // The keys that end with a versionstamp are not known yet, and this one proves them absent.
            work.visit_accesses(Versionstamp { sequence: u64::MAX, term: 0 }, |access| {
                if let Access::Key { key, needs_value } = access
                    && self
                        .overlay
                        .get_row(key)
                        .is_none_or(|row| needs_value && row.is_some_and(|row| row.is_omitted()))
                    && !presets.proves_absence(key, sequence)
                {
                    keys.push((key.clone(), needs_value));
                }
            });
        }
        if keys.is_empty() {
            self.sequencer.push_input(Input::Request(index), context);
            return Ok(());
        }
        let read_count = keys.len();
        context.work.charge_work(OPERATION_NS * read_count as u64);
        let preload = Preload {
            index,
            ticket: self.overlay.start_load(),
            fetch: Fetch::from_keys(keys, MAX_VALUE_BYTES),
        };
        self.dispatch_task(Task::Preload(Box::new(preload)), Some(read_count), context)
    }

    pub(super) fn complete_preload(
        &mut self,
        Preload { index, ticket, fetch }: Preload,
        context: &mut Context,
    ) {
        context.metrics.fetched_key_count += fetch.count_fetched_keys() as u64;
        self.overlay.cache_loaded_rows(ticket, fetch.into_key_rows());
        self.sequencer.push_input(Input::Request(index), context);
    }

    /// Refuses the request of a failed preload with `message`, or preloads it again without one.
    pub(super) fn abandon_preload(
        &mut self,
        preload: Preload,
        message: Option<String>,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let Some(message) = message else { return self.preload_request(preload.index, context) };
        self.refuse_request(preload.index, Refusal::UnavailablePartition(message), context);
        Ok(())
    }
}
