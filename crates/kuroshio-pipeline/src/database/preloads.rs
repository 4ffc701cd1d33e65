//! Loads the named keys of a bundle from partitions before the bundle takes its sequence number.
//!
//! Bundles resolve in order, so after its stamp each would wait for the slowest fetch of any earlier one. Before it, others
//! overtake the bundle, and a failure refuses only this one. The rows enter the overlay as cached ones. A second preload
//! takes the predicted computed keys. If rows leave the overlay again, or for any other key that follows from rows,
//! the batch fetches them as in any database.

use kuroshio_proto::{CheckpointId, Versionstamp};
use kuroshio_state::read::{LoadTicket, UnappliedRows};
use kuroshio_state::work::OPERATION_NS;
use kuroshio_storage::StorageError;

use super::Database;
use super::key_prediction::predict_mutations;
use crate::context::Context;
use crate::evaluator::{Access, RowSource, Work, visit_mutation_accesses};
use crate::fetch::Fetch;
use crate::job::Task;
use crate::quorum_time::BatchTime;
use crate::requests::RequestIndex;
use crate::sequencer::{Input, Refusal};

/// The size of the needed values after which a preload keeps only the metadata of rows.
const MAX_VALUE_BYTES: usize = 2 << 20;

/// The keys of one request that the overlay lacks.
pub(crate) struct Preload {
    index: RequestIndex,
    ticket: LoadTicket,
    /// Whether the computed keys are preloaded next.
    precedes_prediction: bool,
    pub fetch: Fetch,
}

impl Database {
    /// Starts a slice of the waiting preloads. Returns whether some remain.
    pub(super) fn preload_new_requests(&mut self, context: &mut Context) -> Result<bool, StorageError> {
        // A request with computed keys returns to the queue once.
        while let Some(parked) = self.parked.as_mut().filter(|parked| !parked.new_requests.is_empty()) {
            let Some(index) = parked.new_requests.pop_front_if(|_| !context.work.is_slice_spent()) else {
                return Ok(true);
            };
            self.preload_request(index, context)?;
        }
        Ok(false)
    }

    /// Accepts a request whose id has no record. It keeps its position among the arrivals, unless it has to wait.
    pub(super) fn admit_new_request(
        &mut self,
        index: RequestIndex,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        match &mut self.parked {
            None => self.sequencer.push_input(Input::Request(index), context),
            Some(parked) if context.work.is_slice_spent() || !parked.new_requests.is_empty() => {
                parked.new_requests.push_back(index)
            }
            Some(_) => self.preload_request(index, context)?,
        }
        Ok(())
    }

    /// Passes a request to the sequencer, once its keys are in memory.
    fn preload_request(&mut self, index: RequestIndex, context: &mut Context) -> Result<(), StorageError> {
        let predicts_keys = self.requests[index].has_preloaded_rows;
        let has_base =
            self.applied.get_buffer_layout().is_some_and(|layout| layout.base_id != CheckpointId::EMPTY);
        let (mut keys, mut precedes_prediction) = (Vec::new(), false);
        if let Some(work) = self.requests[index].work.as_ref().filter(|_| has_base) {
            let (presets, sequence) =
                (self.evaluated.contents.preset_sequences, self.evaluated.header.sequence);
            let mut add_key = |access: Access<'_>| {
                precedes_prediction |= matches!(access, Access::ComputedKey);
                if let Access::Key { key, needs_value } = access
                    && self
                        .overlay
                        .get_row(key)
                        .is_none_or(|row| needs_value && row.is_some_and(|row| row.is_omitted()))
                    && !presets.proves_absence(key, sequence)
                {
                    keys.push((key.clone(), needs_value));
                }
            };
            // The keys that end with a versionstamp are not known yet, and this one proves them absent.
            let (versionstamp, time) = (Versionstamp { sequence: u64::MAX, term: 0 }, BatchTime::default());
            match work {
                Work::Bundle(bundle) if predicts_keys => {
                    for (index, mutation) in
                        predict_mutations(bundle, context.now.wall_ms, &self.overlay, &mut context.work)
                    {
                        visit_mutation_accesses(&mutation, index, versionstamp, time, &mut add_key);
                    }
                }
                _ => work.visit_accesses(versionstamp, time, add_key),
            }
        }
        if keys.is_empty() {
            self.finish_preload(index, precedes_prediction, context);
            return Ok(());
        }
        let read_count = keys.len();
        context.work.charge_work(OPERATION_NS * read_count as u64);
        let preload = Preload {
            index,
            precedes_prediction,
            ticket: self.overlay.start_load(),
            fetch: Fetch::from_keys(keys, MAX_VALUE_BYTES),
        };
        self.dispatch_task(Task::Preload(Box::new(preload)), Some(read_count), context)
    }

    pub(super) fn complete_preload(
        &mut self,
        Preload { index, ticket, precedes_prediction, fetch }: Preload,
        context: &mut Context,
    ) {
        context.metrics.fetched_key_count += fetch.count_fetched_keys() as u64;
        self.overlay.cache_loaded_rows(ticket, fetch.into_key_rows());
        self.finish_preload(index, precedes_prediction, context);
    }

    fn finish_preload(&mut self, index: RequestIndex, precedes_prediction: bool, context: &mut Context) {
        match self.parked.as_mut().filter(|_| precedes_prediction) {
            // Only a turn may take a snapshot.
            Some(parked) => {
                self.requests[index].has_preloaded_rows = true;
                parked.new_requests.push_back(index);
            }
            None => self.sequencer.push_input(Input::Request(index), context),
        }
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
