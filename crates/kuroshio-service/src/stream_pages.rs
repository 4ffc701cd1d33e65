//! The memory of event streams and watches.
//!
//! A stream holds a page for as long as its client takes to read it, and then fetches the next. So slow streams would
//! keep any budget full. They have their own, which no read or commit uses, and a page takes only a fraction of what
//! its token may still reserve. Many slow streams therefore hold small pages, and leave memory for further streams.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kuroshio_admission::Reservation;
use kuroshio_catalog::AuthorizedDatabase;
use kuroshio_feed::SharedEvent;
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{ChangesRequest, RequestError, Response};

use super::query::{QueryAttempts, build_changes_operation, compute_result_bound_bytes, fit_reservation};
use super::{FeedPage, Service, Session, describe_unexpected_response};

/// A page of several events takes at most 1/16 of the memory that its token may still reserve.
const PAGE_DIVISOR: usize = 16;
/// With smaller pages, a stream of small events would take one request for each.
const MIN_PAGE_BYTES: usize = 32 << 10;
/// A fast client takes a page within this time and 1 µs per byte.
const PAGE_READ_TIME: Duration = Duration::from_millis(20);
/// The accumulated excess over those times up to which a client is fast, and its upper bound.
const FAST_CLIENT_DELAY: Duration = Duration::from_millis(250);
const MAX_CLIENT_DELAY: Duration = Duration::from_secs(5);

/// The extension of a response whose chunks hold memory of the stream pages.
#[derive(Clone)]
pub struct StallPolicy {
    /// An empty reservation in the share of the stream's token.
    pub share: Arc<Reservation>,
    /// The time for which the client may accept none of a page.
    pub timeout: Duration,
}

/// Returns the size at which a page ends that `reservation` will hold.
pub(crate) fn compute_max_page_bytes(reservation: &Reservation) -> usize {
    MIN_PAGE_BYTES.max((reservation.get_free_bulk_bytes() + reservation.get_size_bytes()) / PAGE_DIVISOR)
}

impl Service {
    /// Returns the extension of the response to an event stream or a watch of `session`.
    pub fn create_stall_policy(&self, session: &Session) -> StallPolicy {
        StallPolicy {
            share: Arc::new(self.create_stream_reservation(session)),
            timeout: self.stream_stall_timeout,
        }
    }
}

/// Returns the first of `events`, and the following ones that fit in `max_page_bytes`.
fn take_page_events(
    events: impl Iterator<Item = Arc<SharedEvent>>,
    max_page_bytes: usize,
) -> Vec<Arc<SharedEvent>> {
    let mut size_bytes = 0;
    let is_in_page = |event: &Arc<SharedEvent>| {
        let is_first = size_bytes == 0;
        size_bytes += event.get_size_bytes();
        is_first || size_bytes <= max_page_bytes
    };
    events.take_while(is_in_page).collect()
}

/// Reads the pages of one stream from the shard. A request limits only the number of events, so that number follows
/// from the size of the previous page's events.
#[derive(Default)]
pub(crate) struct StreamPager {
    mean_event_bytes: Option<usize>,
    /// The arrival of the latest page and the time in which a fast client takes it, unless it reached the end of the feed.
    full_page: Option<(Instant, Duration)>,
    client_delay: Duration,
}

impl StreamPager {
    /// Records a `page` that ends before the end of the feed.
    pub fn record_full_page(&mut self, now: Instant, page: &FeedPage) {
        self.full_page = Some((now, PAGE_READ_TIME + Duration::from_micros(page.get_size_bytes() as u64)));
    }

    /// Records that the client has taken the latest page. Returns whether the stream is behind, and its client fast.
    pub fn record_page_request(&mut self, now: Instant) -> bool {
        let Some((arrival_time, read_time)) = self.full_page.take() else { return false };
        self.client_delay =
            (self.client_delay + (now - arrival_time)).saturating_sub(read_time).min(MAX_CLIENT_DELAY);
        self.client_delay <= FAST_CLIENT_DELAY
    }

    /// Returns a page of at most `request.limit` events, and whether it ends at the end of the feed.
    pub async fn fetch_page(
        &mut self,
        service: &Service,
        database: &AuthorizedDatabase,
        request: ChangesRequest,
        mut reservation: Reservation,
    ) -> Result<(FeedPage, bool), RequestError> {
        let compute_limit = |page_bytes: usize| {
            let event_count =
                self.mean_event_bytes.map_or(usize::MAX, |event_bytes| page_bytes / event_bytes);
            event_count.clamp(1, request.limit as usize) as u32
        };
        let build_request = |limit| ChangesRequest { limit, ..request.clone() };
        let max_page_bytes = compute_max_page_bytes(&reservation);
        let mut limit = compute_limit(max_page_bytes);
        let large_operation = build_changes_operation(database, build_request(limit));
        // A long poll would hold the memory while it waits.
        let is_reserved = request.wait_ms == 0
            && compute_result_bound_bytes(&large_operation) <= reservation.get_free_bulk_bytes() / 2
            && reservation.resize_to_bulk(compute_result_bound_bytes(&large_operation)).is_ok();
        let response = if is_reserved {
            let mut attempts = QueryAttempts::new(database.route, service.request_timeout);
            service.fetch_reserved_result(&mut attempts, large_operation, &mut reservation).await?
        } else {
            limit = compute_limit(max_page_bytes.min(SMALL_RESULT_BYTES / 4 * 3));
            let operation = build_changes_operation(database, build_request(limit));
            let result =
                service.cluster.call_operation(database.route, &operation, service.request_timeout).await;
            match service.catalog.resolve_fenced_result(result)? {
                Response::ResultTooLarge { .. } => {
                    limit = 1;
                    Response::Changes(
                        service.fetch_changes(database, build_request(limit), &mut reservation).await?,
                    )
                }
                response => fit_reservation(&mut reservation, response)?,
            }
        };
        let Response::Changes(response) = response else {
            return Err(describe_unexpected_response("a page of changes"));
        };
        let fetched_count = response.events.len();
        let events = response.events.into_iter().map(SharedEvent::new);
        let events = take_page_events(events, compute_max_page_bytes(&reservation));
        let omitted_count = fetched_count - events.len();
        let mut page = FeedPage::new(response.position, events, reservation);
        page.reservation.resize_to(page.get_size_bytes())?;
        self.mean_event_bytes =
            page.get_size_bytes().checked_div(page.events.len()).or(self.mean_event_bytes);
        let is_last = omitted_count == 0 && page.is_short(limit);
        Ok((page, is_last))
    }
}
