//! Reserves the memory of bundles that need far more than admission has charged for them.
//!
//! A small bundle can fetch and delete 20 MB of keys, or return 6 MB of failed checks. It has a sequence number by the time
//! that is known, so it cannot be refused. Its database waits instead, until the node's expansion budget has room. A bundle
//! reserves once, and the apply of its batch releases that, so no holder waits for another.

use kuroshio_admission::{MemoryClaim, MemoryPriority, Reservation};
use kuroshio_proto::limits::UNRESERVED_RESULT_BYTES;
use kuroshio_proto::limits::{MAX_KEY_BYTES, MAX_RANGE_KEY_COUNT};

use super::Database;
use crate::context::Context;

/// The expansion that needs no reservation unless memory is short. It covers any pop, and 10,000 short keys.
const MAX_UNRESERVED_BYTES: usize = 3 << 20;
/// The store writes of the largest range deletion, which removes each key as a row and as a deadline.
pub(super) const MAX_RANGE_WRITE_BYTES: usize = 2 * MAX_RANGE_KEY_COUNT as usize * MAX_KEY_BYTES;

#[derive(Default)]
pub(super) struct ExpansionState {
    /// The size for which the next bundle waits, or 0.
    awaited_bytes: usize,
    /// Held only while the bundle waits for nothing else, because later claims wait for it.
    pub claim: Option<Box<MemoryClaim>>,
    /// The part of `reservation` that belongs to the next bundle.
    next_bundle_bytes: usize,
    /// The part that belongs to evaluated bundles whose batch is not written yet.
    pub unwritten_bytes: usize,
    reservation: Option<Reservation>,
}

impl ExpansionState {
    /// Keeps at most `output_bytes` for the bundle that was just evaluated.
    pub fn finish_bundle(&mut self, output_bytes: usize) {
        let reserved_bytes = std::mem::take(&mut self.next_bundle_bytes);
        self.unwritten_bytes += reserved_bytes.min(output_bytes);
        self.release_bytes(reserved_bytes.saturating_sub(output_bytes));
    }

    /// Releases what the next bundle has reserved or awaits, because it will not be evaluated.
    pub fn cancel_bundle(&mut self) {
        (self.awaited_bytes, self.claim) = (0, None);
        self.finish_bundle(0);
    }

    pub fn release_bytes(&mut self, size_bytes: usize) {
        if size_bytes > 0 {
            self.reservation.as_mut().expect("size_bytes was reserved").release_bytes(size_bytes);
        }
    }

    pub fn has_bundle_reservation(&self) -> bool {
        self.next_bundle_bytes > 0
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reservation.as_ref().map_or(0, Reservation::get_size_bytes)
    }
}

impl Database {
    /// Returns whether the next bundle may use `expansion_bytes` beyond its charge. If that takes a reservation, its
    /// size is `reserved_bytes`.
    pub(super) fn admit_expansion(
        &mut self,
        expansion_bytes: usize,
        reserved_bytes: usize,
        context: &mut Context,
    ) -> bool {
        let is_admitted = expansion_bytes <= UNRESERVED_RESULT_BYTES
            || self.expansion.has_bundle_reservation()
            || self.id.is_system()
            || (expansion_bytes <= MAX_UNRESERVED_BYTES && !self.is_memory_short(context));
        if !is_admitted {
            self.expansion.awaited_bytes = reserved_bytes;
        }
        self.reserve_awaited_bytes(context)
    }

    /// Returns `false` if the next bundle still waits for its reservation.
    pub(super) fn reserve_awaited_bytes(&mut self, context: &mut Context) -> bool {
        let state = &mut self.expansion;
        if state.awaited_bytes == 0 {
            return true;
        }
        let create_reservation = || context.expansion_budget.create_reservation(Some(self.id.0));
        let reservation = state.reservation.get_or_insert_with(create_reservation);
        let claim_bytes =
            || reservation.claim_bytes(state.awaited_bytes, MemoryPriority::Overcommit, 0).into();
        let claim = state.claim.get_or_insert_with(claim_bytes);
        let Some(grant) = context.memory_waiters.poll_claim(self.id, claim, None) else { return false };
        reservation.merge_from(grant);
        state.claim = None;
        state.next_bundle_bytes = std::mem::take(&mut state.awaited_bytes);
        true
    }

    /// Returns whether the database has half of the memory that admission allows it.
    pub(super) fn is_memory_short(&self, context: &Context) -> bool {
        !context.budget.can_admit(4 * self.in_flight_bytes)
    }
}
