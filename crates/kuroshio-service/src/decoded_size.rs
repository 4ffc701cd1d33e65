//! The memory that a decoded request takes beyond its encoding: a mutation of 5 bytes occupies more than 100.

use kuroshio_admission::{MemoryPriority, PartitionCharge};
use kuroshio_proto::{Bundle, FencedRoute, Operation, ReadRequest, Unknown, codec};

use super::body::identify_partition;
use super::{Reservation, Service, Session};

/// The allocations of the key and the value of a list element.
const ELEMENT_OVERHEAD_BYTES: usize = 48;
/// The part that the fixed reservation of each request covers.
const MAX_UNRESERVED_BYTES: usize = 2048;

/// Counts toward the token and the database of a request until it is dropped.
pub type DecodedCharge = Option<Box<(Reservation, Option<PartitionCharge>)>>;

fn measure_list<T>(elements: &[T]) -> usize {
    size_of_val(elements) + elements.len() * ELEMENT_OVERHEAD_BYTES
}

fn measure_read_lists(request: &ReadRequest) -> usize {
    measure_list(&request.keys) + measure_list(&request.ranges) + measure_list(&request.ranks)
}

/// Returns the memory of `bundle` beyond its request of `encoded_bytes`. Canonical JSON can be longer than its source.
pub fn measure_bundle_excess(bundle: &Bundle, encoded_bytes: usize) -> usize {
    measure_list(&bundle.checks)
        + measure_list(&bundle.mutations)
        + bundle.iter_patches().map(measure_list).sum::<usize>()
        + bundle
            .iter_computed_mutations()
            .map(|(_, computed)| size_of_val(computed) + measure_list(&computed.fields))
            .sum::<usize>()
        + bundle.get_scope().map_or(0, |scope| {
            scope.measure_structure() + scope.iter_names().count() * ELEMENT_OVERHEAD_BYTES
        })
        + codec::measure_encoding(bundle).saturating_sub(encoded_bytes)
}

/// Like [`measure_bundle_excess`], and 0 unless `operation` is a commit.
pub fn measure_commit_excess(operation: &Operation, encoded_bytes: usize) -> usize {
    if let Operation::Commit { bundle, read, .. } = operation {
        measure_bundle_excess(bundle, encoded_bytes) + read.as_deref().map_or(0, measure_read_lists)
    } else {
        0
    }
}

impl Service {
    /// Reserves the `excess_bytes` of a commit. The caller holds the result until the commit is answered.
    pub fn charge_decoded_commit(
        &self,
        session: &Session,
        route: FencedRoute,
        excess_bytes: usize,
    ) -> Result<DecodedCharge, Unknown> {
        // Queued bodies keep the limits of the lower priorities full.
        let priority = if session.can_pause_upload {
            MemoryPriority::Small
        } else {
            MemoryPriority::from_size(excess_bytes)
        };
        charge_bytes(|| self.create_reservation(session), route, excess_bytes, priority)
    }

    /// Reserves the lists of `request` until its database is resolved, and [`Self::charge_decoded_read`] takes over.
    pub(crate) fn reserve_unresolved_read(
        &self,
        session: &Session,
        request: &ReadRequest,
    ) -> Result<Reservation, Unknown> {
        let mut reservation = self.create_request_reservation(session);
        reservation.resize_by_size_class(measure_read_lists(request).saturating_sub(MAX_UNRESERVED_BYTES))?;
        Ok(reservation)
    }

    /// Reserves the lists of `request` as an open request, because the budget of requests must have room for its result.
    pub(crate) fn charge_decoded_read(
        &self,
        session: &Session,
        route: FencedRoute,
        request: &ReadRequest,
    ) -> Result<DecodedCharge, Unknown> {
        let size_bytes = measure_read_lists(request);
        charge_bytes(
            || self.create_request_reservation(session),
            route,
            size_bytes,
            MemoryPriority::from_size(size_bytes),
        )
    }
}

fn charge_bytes(
    create_reservation: impl FnOnce() -> Reservation,
    route: FencedRoute,
    size_bytes: usize,
    priority: MemoryPriority,
) -> Result<DecodedCharge, Unknown> {
    let size_bytes @ 1.. = size_bytes.saturating_sub(MAX_UNRESERVED_BYTES) else { return Ok(None) };
    let mut reservation = create_reservation();
    reservation.add_bytes_within(reservation.get_budget().measure_buffer(size_bytes), priority)?;
    let charge = reservation.charge_partition(identify_partition(route), size_bytes, priority)?;
    Ok(Some(Box::new((reservation, charge))))
}
