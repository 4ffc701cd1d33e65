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
    /// Performs `request` on the incarnation of `feed`. If the page `is_probably_large`, an early reservation saves a round trip.
    pub(crate) async fn poll_shard(
        &self,
        feed: FeedId,
        mut request: ChangesRequest,
        is_probably_large: bool,
    ) -> Result<ChangesResponse, RequestError> {
        let max_revision = Some(Incarnation::from_revision(feed.revision).get_max_revision());
        let route = FencedRoute { route: feed.route, max_revision, authentication: None };
        let mut reservation = self.memory.pages.create_reservation(Some(feed.route.database.0));
        let mut is_reserved =
            is_probably_large && reservation.resize_to_bulk(RESERVED_FEED_PAGE_BYTES).is_ok();
        (request.min_revision, request.max_result_bytes) = (feed.revision, Some(SMALL_RESULT_BYTES));
        request.includes_purges = true;
        loop {
            if is_reserved {
                (request.wait_ms, request.max_result_bytes) = (request.wait_ms.min(RESERVED_WAIT_MS), None);
            }
            let operation = Operation::Changes(request.clone());
            let (reason, message) =
                match self.cluster.call_operation(route, &operation, self.config.request_timeout).await? {
                    Response::Changes(page) => return Ok(page),
                    Response::ResultTooLarge { .. } if !is_reserved => {
                        reservation.resize_to_bulk(RESERVED_FEED_PAGE_BYTES)?;
                        is_reserved = true;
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
