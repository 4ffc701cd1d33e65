//! Reads a page from the shard. No large page reaches the node before its memory is reserved.

use kuroshio_catalog::Incarnation;
use kuroshio_proto::limits::{RESERVED_FEED_PAGE_BYTES, SMALL_RESULT_BYTES};
use kuroshio_proto::{
    ChangesRequest, ChangesResponse, FencedRoute, Operation, RequestError, Response, Unknown, UnknownReason,
};

use crate::{FeedHub, FeedId};

/// The `limit` of the polls of a window or a stream.
pub const PAGE_EVENT_COUNT: u32 = 10_000;
/// The longest wait of a poll that holds a reservation.
const RESERVED_WAIT_MS: u32 = 100;

impl FeedHub {
    /// Performs `request` on the incarnation of `feed`. If `expected_bytes` is not small, an early reservation saves a round trip.
    pub(crate) async fn poll_shard(
        &self,
        feed: FeedId,
        mut request: ChangesRequest,
        expected_bytes: usize,
    ) -> Result<ChangesResponse, RequestError> {
        let max_revision = Some(Incarnation::from_revision(feed.revision).get_max_revision());
        let route = FencedRoute { route: feed.route, max_revision, authentication: None };
        let mut reservation = self.memory.pages.create_reservation(Some(feed.route.database.0));
        let mut max_bytes = (2 * expected_bytes).min(RESERVED_FEED_PAGE_BYTES);
        if expected_bytes <= SMALL_RESULT_BYTES / 4 * 3 || reservation.resize_to_bulk(max_bytes).is_err() {
            max_bytes = SMALL_RESULT_BYTES;
        }
        request.min_revision = feed.revision;
        request.includes_purges = true;
        loop {
            request.max_result_bytes = (max_bytes < RESERVED_FEED_PAGE_BYTES).then_some(max_bytes);
            if max_bytes > SMALL_RESULT_BYTES {
                request.wait_ms = request.wait_ms.min(RESERVED_WAIT_MS);
            }
            let operation = Operation::Changes(request.clone());
            let (reason, message) =
                match self.cluster.call_operation(route, &operation, self.config.request_timeout).await? {
                    Response::Changes(page) => return Ok(page),
                    Response::ResultTooLarge { .. } if max_bytes < RESERVED_FEED_PAGE_BYTES => {
                        reservation.resize_to_bulk(RESERVED_FEED_PAGE_BYTES)?;
                        max_bytes = RESERVED_FEED_PAGE_BYTES;
                        continue;
                    }
                    Response::Superseded { .. } => {
                        (UnknownReason::DatabaseNotFound, "the database of this feed was deleted")
                    }
                    _ => (UnknownReason::Unavailable, "the shard's reply is not a page of changes"),
                };
            return Err(Unknown::new(reason, message).into());
        }
    }
}
