//! Reads and feed pages, whose results can be far larger than their requests.
//!
//! Most results are far below their upper bound, so a query is first sent without a reservation, and its result is reserved
//! on arrival. Above `max_result_bytes` the replica answers with `ResultTooLarge`. After that answer, or a result that did
//! not fit, the query waits for a larger reservation and is sent again. While the budget is mostly free, a query that is
//! probably large reserves first, and saves that round trip.

use std::time::Duration;

use bytes::Bytes;
use kuroshio_admission::{MemoryPriority, Reservation};
use kuroshio_catalog::{AuthorizedDatabase, Catalog};
use kuroshio_proto::limits::{MAX_BUNDLE_BYTES, RESERVED_FEED_PAGE_BYTES, SMALL_RESULT_BYTES};
use kuroshio_proto::{
    ChangesRequest, ChangesResponse, Consistency, FencedRoute, Operation, OperationResult, ReadRequest,
    ReadResponse, RequestError, Response, ShardRequest, Trace, Unknown, codec,
};
use kuroshio_routing::{CallerMemory, Delivery, decode_result};

use super::body::REQUEST_OVERHEAD_BYTES;
use super::shortage::wait_for_memory;
use super::{Service, Session, convert_result, describe_unexpected_response};

/// The size of the largest read result that needs no reservation in advance. It holds what one bundle can write.
const MAX_UNRESERVED_READ_BYTES: usize = MAX_BUNDLE_BYTES + (48 << 10);
/// The number of entries from which a read is probably large.
const LARGE_READ_ENTRY_COUNT: usize = 128;
/// The listed members of a ranked set that have the size of a typical entry.
const MEMBERS_PER_ENTRY: usize = 12;
/// Results that are only probably large take at most 1/4 of the budget.
const SPECULATIVE_DIVISOR: usize = 4;
/// The time for which a large result waits for memory before it is refused.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);

/// What the attempts of a query have in common.
pub struct QueryAttempts {
    route: FencedRoute,
    timeout: Duration,
    pub(crate) exceeds_connection_share: bool,
    /// Whether the result of the next attempt is reserved in advance.
    is_reserved: bool,
    is_traced: bool,
    /// That of the latest attempt.
    trace: Option<Box<Trace>>,
}

impl QueryAttempts {
    /// Each attempt goes to `route`, and may take `timeout`.
    pub fn new(route: FencedRoute, timeout: Duration) -> Self {
        Self {
            route,
            timeout,
            exceeds_connection_share: false,
            is_reserved: false,
            is_traced: false,
            trace: None,
        }
    }
}

/// Returns whether `request` should reserve memory before its first attempt.
pub fn is_probably_large(request: &ReadRequest) -> bool {
    request.count_max_entries() + request.count_max_members() / MEMBERS_PER_ENTRY >= LARGE_READ_ENTRY_COUNT
}

/// Returns whether the result of `request` can exceed the size that needs no reservation.
pub fn can_be_large(request: &ReadRequest) -> bool {
    request.compute_result_bound_bytes() > MAX_UNRESERVED_READ_BYTES
}

/// Returns whether `operation` is a read that a follower may answer, whose result needs the token lease on arrival.
pub(crate) fn is_leaderless_read(operation: &Operation) -> bool {
    matches!(operation, Operation::Read(request) if !request.get_freshness().requires_read_index())
}

/// Returns `request` in a form that no replica answers from a deleted database.
pub fn bind_read(
    catalog: &Catalog,
    database: &AuthorizedDatabase,
    mut request: ReadRequest,
) -> Result<ReadRequest, Unknown> {
    if !request.get_freshness().requires_read_index() && !catalog.has_read_lease(database) {
        catalog.require_reachable_quorum(database.route.route.shard)?;
        request.consistency = Consistency::Strong;
    }
    Ok(ReadRequest { min_revision: database.min_revision, ..request })
}

/// Returns the first attempt of `request`.
pub fn build_read_operation(
    catalog: &Catalog,
    database: &AuthorizedDatabase,
    request: ReadRequest,
) -> Result<Operation, Unknown> {
    let request = bind_read(catalog, database, request)?;
    Ok(Operation::Read(ReadRequest {
        max_result_bytes: can_be_large(&request).then_some(MAX_UNRESERVED_READ_BYTES),
        ..request
    }))
}

/// Returns the first attempt of `request`.
pub(crate) fn build_changes_operation(database: &AuthorizedDatabase, request: ChangesRequest) -> Operation {
    Operation::Changes(ChangesRequest {
        min_revision: database.min_revision,
        max_result_bytes: Some(SMALL_RESULT_BYTES),
        ..request
    })
}

impl Service {
    /// Validates and performs a read. Afterwards `reservation` has the size of the result.
    pub async fn read_entries(
        &self,
        session: &Session,
        database: &AuthorizedDatabase,
        request: ReadRequest,
        reservation: &mut Reservation,
    ) -> Result<ReadResponse, RequestError> {
        request.validate_limits()?;
        let _charge = self.charge_decoded_read(session, database.route, &request)?;
        let mut attempts = QueryAttempts::new(database.route, self.request_timeout);
        attempts.exceeds_connection_share = session.exceeds_connection_share;
        attempts.is_traced = session.is_traced();
        let operation = build_read_operation(&self.catalog, database, request)?;
        let result = self.run_query(&mut attempts, operation, reservation).await;
        session.record_trace(attempts.trace);
        self.verify_session(session)?;
        match result? {
            Response::Read(response) => Ok(response),
            _ => Err(describe_unexpected_response("a read result")),
        }
    }

    /// Reads one page of the change feed from the shard itself. Afterwards `reservation` has the size of the page.
    pub(crate) async fn fetch_changes(
        &self,
        database: &AuthorizedDatabase,
        request: ChangesRequest,
        reservation: &mut Reservation,
    ) -> Result<ChangesResponse, RequestError> {
        let operation = build_changes_operation(database, request);
        let mut attempts = QueryAttempts::new(database.route, self.request_timeout);
        match self.run_query(&mut attempts, operation, reservation).await? {
            Response::Changes(response) => Ok(response),
            _ => Err(describe_unexpected_response("a page of changes")),
        }
    }

    async fn send_attempt(
        &self,
        attempts: &mut QueryAttempts,
        operation: &Operation,
        reservation: &mut Reservation,
    ) -> OperationResult {
        let caller_memory = match operation {
            // Feed requests wait by design, and have a budget of their own.
            Operation::Changes(_) => CallerMemory::UNLIMITED,
            _ => self.measure_share_memory(
                reservation.get_holder(),
                REQUEST_OVERHEAD_BYTES,
                attempts.exceeds_connection_share,
            ),
        };
        let request =
            ShardRequest { is_traced: attempts.is_traced, ..ShardRequest::new(attempts.route, operation) };
        let Delivery { result, trace, .. } =
            self.cluster.fetch_delivery(request, attempts.timeout, caller_memory).await;
        attempts.trace = trace;
        // A large result may wait for a thread that decodes it.
        if result.len() > SMALL_RESULT_BYTES
            && !attempts.is_reserved
            && reservation.resize_to_bulk(result.len()).is_err()
        {
            return Ok(Response::ResultTooLarge { element_bytes: 0 });
        }
        // The events of a feed page may outlive each other.
        let can_share = matches!(operation, Operation::Read(_)) && result.is_unique();
        let result = convert_result(result.len(), move || {
            if can_share { decode_shared_result(&result) } else { decode_result(&result) }
        })
        .await;
        let response = self.catalog.resolve_fenced_result(result)?;
        if is_leaderless_read(operation) {
            let FencedRoute { route, authentication, .. } = attempts.route;
            self.catalog.acquire_token_lease(authentication, Some(route.shard)).await?;
        }
        Ok(response)
    }

    /// Performs a validated query. Afterwards `reservation` has the size of the result.
    pub async fn run_query(
        &self,
        attempts: &mut QueryAttempts,
        mut operation: Operation,
        reservation: &mut Reservation,
    ) -> OperationResult {
        let should_reserve = match &operation {
            Operation::Read(request) => is_probably_large(request),
            // A long poll would hold the memory while it waits.
            Operation::Changes(request) => request.after.is_some() && request.wait_ms == 0,
            _ => false,
        };
        if should_reserve
            && let size_bytes = compute_result_bound_bytes(&operation).min(RESERVED_FEED_PAGE_BYTES)
            && let budget = reservation.get_budget()
            && budget.get_reserved_bytes() + size_bytes <= budget.get_max_bytes() / SPECULATIVE_DIVISOR
            && reservation.resize_to_bulk(size_bytes).is_ok()
        {
            (operation, attempts.is_reserved) = (limit_operation(operation, size_bytes), true);
        }
        match self.send_attempt(attempts, &operation, reservation).await? {
            Response::ResultTooLarge { element_bytes } => {
                self.fetch_large_result(attempts, operation, element_bytes, reservation).await
            }
            response => fit_reservation(reservation, response),
        }
    }

    /// Repeats an `operation` that was answered with `ResultTooLarge`, with a reservation of the estimate of its result, and if
    /// that is too low, of its upper bound.
    pub async fn fetch_large_result(
        &self,
        attempts: &mut QueryAttempts,
        mut operation: Operation,
        element_bytes: usize,
        reservation: &mut Reservation,
    ) -> OperationResult {
        for size_bytes in
            [estimate_result_bytes(&operation, element_bytes), compute_result_bound_bytes(&operation)]
        {
            // Queries that kept their earlier reservations would wait for each other.
            if std::mem::replace(&mut attempts.is_reserved, true) {
                reservation.take_all();
            }
            self.reserve_result(reservation, size_bytes).await?;
            operation = limit_operation(operation, size_bytes);
            match self.send_attempt(attempts, &operation, reservation).await? {
                Response::ResultTooLarge { .. } => {}
                response => return fit_reservation(reservation, response),
            }
        }
        Err(describe_unexpected_response("a result within its upper bound"))
    }

    /// Resizes `reservation` for a result of `size_bytes`. A large one waits for the memory.
    pub(crate) async fn reserve_result(
        &self,
        reservation: &mut Reservation,
        size_bytes: usize,
    ) -> Result<(), Unknown> {
        let missing_bytes =
            reservation.get_budget().measure_buffer(size_bytes).saturating_sub(reservation.get_size_bytes());
        if size_bytes <= SMALL_RESULT_BYTES || missing_bytes == 0 {
            return reservation.resize_to(size_bytes);
        }
        let deadline = self.host.read_time() + RESERVATION_TIMEOUT;
        wait_for_memory(&*self.host, reservation, missing_bytes, MemoryPriority::Bulk, 0, deadline).await
    }

    /// Performs `operation`, whose upper bound is in `reservation`.
    pub(crate) async fn fetch_reserved_result(
        &self,
        attempts: &mut QueryAttempts,
        operation: Operation,
        reservation: &mut Reservation,
    ) -> OperationResult {
        attempts.is_reserved = true;
        let response =
            self.send_attempt(attempts, &limit_operation(operation, usize::MAX), reservation).await?;
        fit_reservation(reservation, response)
    }
}

/// The keys and values are slices of `result`, so its reservation must not be that of a local replica.
pub(crate) fn decode_shared_result(result: &Bytes) -> OperationResult {
    codec::decode_shared(result).unwrap_or_else(|_| decode_result(result))
}

pub(crate) fn compute_result_bound_bytes(operation: &Operation) -> usize {
    match operation {
        Operation::Read(request) => request.compute_result_bound_bytes(),
        Operation::Changes(request) => {
            RESERVED_FEED_PAGE_BYTES.min(request.limit as usize * MAX_BUNDLE_BYTES)
        }
        _ => RESERVED_FEED_PAGE_BYTES,
    }
}

/// Returns the size to reserve for a result whose first elements have a mean size of `element_bytes`.
fn estimate_result_bytes(operation: &Operation, element_bytes: usize) -> usize {
    let Operation::Read(request) = operation else { return compute_result_bound_bytes(operation) };
    let size_bytes = element_bytes.saturating_mul(request.count_max_entries() + request.ranks.len());
    size_bytes
        .saturating_add(size_bytes / 8)
        .max(MAX_UNRESERVED_READ_BYTES)
        .min(request.compute_result_bound_bytes())
}

/// Returns `operation` for an attempt that has reserved `reserved_bytes`.
fn limit_operation(operation: Operation, reserved_bytes: usize) -> Operation {
    let max_result_bytes =
        (reserved_bytes < compute_result_bound_bytes(&operation)).then_some(reserved_bytes);
    match operation {
        Operation::Read(request) => Operation::Read(ReadRequest { max_result_bytes, ..request }),
        Operation::Changes(request) => {
            Operation::Changes(ChangesRequest { wait_ms: 0, max_result_bytes, ..request })
        }
        operation => operation,
    }
}

pub(crate) fn fit_reservation(reservation: &mut Reservation, response: Response) -> OperationResult {
    reservation.resize_to(codec::measure_encoding(&response))?;
    Ok(response)
}
