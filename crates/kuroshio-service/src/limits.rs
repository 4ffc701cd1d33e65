//! The memory budgets and the other resource limits of a gateway.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_admission::ByteBudget;
use kuroshio_feed::FeedMemory;

/// Holds the reservation of a full page of the feed beside the pages of other streams.
const MIN_STREAM_PAGE_BUDGET_BYTES: usize = 24 << 20;
/// Holds 3,500 concurrent calls of one token, or the unread input of a whole HTTP/2 connection.
const MIN_OPEN_REQUEST_BUDGET_BYTES: usize = 32 << 20;
/// Holds a full page of the feed with its encodings.
const MIN_FEED_TAIL_BUDGET_BYTES: usize = 16 << 20;
/// Holds 2,000 feeds, whose polls leave most of the smallest router to other requests.
const MIN_FEED_TASK_BUDGET_BYTES: usize = 8 << 20;
const ANONYMOUS_BUDGET_BYTES: usize = 4 << 20;

/// The memory budgets of one gateway.
#[derive(Debug, Clone)]
pub struct GatewayMemory {
    /// Requests in flight, and results that are expected or unsent. Further requests are refused with `overloaded`.
    pub in_flight: Arc<ByteBudget>,
    /// The pages of event streams and watches that are expected or unsent. Pages shrink as it fills, and then wait.
    pub stream_pages: Arc<ByteBudget>,
    /// The feed events that subscribers share. Further subscribers read from the shards.
    pub feed_tails: Arc<ByteBudget>,
    /// The pages that the node polls for its tails and read replicas, or relays. No client can hold them.
    pub feed_pages: Arc<ByteBudget>,
    /// The tasks and polls of the tails. Subscribers of further feeds poll the shards.
    pub feed_tasks: Arc<ByteBudget>,
    /// The heads, tasks, unread input and other unsent replies of open requests. Further requests are refused.
    pub open_requests: Arc<ByteBudget>,
    /// The same for event streams, watches and feed polls, which can stay open indefinitely.
    pub feed_requests: Arc<ByteBudget>,
    /// The same for all requests without a token that this node knows.
    pub anonymous_requests: Arc<ByteBudget>,
}

impl GatewayMemory {
    /// Gives `open_requests` and `feed_requests` half of `max_in_flight_bytes` each, `stream_pages` and `feed_tails` a quarter
    /// each, and `feed_pages` and `feed_tasks` a quarter together.
    pub fn new(max_in_flight_bytes: usize) -> Self {
        let stream_page_bytes = (max_in_flight_bytes / 4).max(MIN_STREAM_PAGE_BUDGET_BYTES);
        let open_request_bytes = (max_in_flight_bytes / 2).max(MIN_OPEN_REQUEST_BUDGET_BYTES);
        Self {
            in_flight: ByteBudget::new("the gateway's requests and results", max_in_flight_bytes),
            stream_pages: ByteBudget::new("the gateway's unsent stream pages", stream_page_bytes),
            feed_tails: ByteBudget::new(
                "the gateway's feed tails",
                (max_in_flight_bytes / 4).max(MIN_FEED_TAIL_BUDGET_BYTES),
            ),
            feed_pages: ByteBudget::new(
                "the node's polled and relayed feed pages",
                (max_in_flight_bytes / 16 * 3).max(MIN_STREAM_PAGE_BUDGET_BYTES),
            ),
            feed_tasks: ByteBudget::new(
                "the node's feed tasks",
                (max_in_flight_bytes / 16).max(MIN_FEED_TASK_BUDGET_BYTES),
            ),
            open_requests: ByteBudget::new("the gateway's open requests", open_request_bytes),
            feed_requests: ByteBudget::new("the gateway's open feed requests", open_request_bytes),
            anonymous_requests: ByteBudget::new(
                "the gateway's requests without a known token",
                ANONYMOUS_BUDGET_BYTES,
            ),
        }
    }

    /// Returns the budgets that the node's [`FeedHub`] uses.
    pub fn share_feed_memory(&self) -> FeedMemory {
        FeedMemory {
            windows: self.feed_tails.clone(),
            pages: self.feed_pages.clone(),
            tasks: self.feed_tasks.clone(),
        }
    }

    /// Returns the sum of all reservations.
    pub fn get_reserved_bytes(&self) -> usize {
        let budgets = [
            &self.in_flight,
            &self.stream_pages,
            &self.feed_tails,
            &self.feed_pages,
            &self.feed_tasks,
            &self.open_requests,
            &self.feed_requests,
            &self.anonymous_requests,
        ];
        budgets.into_iter().map(|budget| budget.get_reserved_bytes()).sum()
    }
}

/// The resource limits of one gateway.
#[derive(Debug, Clone)]
pub struct GatewayLimits {
    /// The memory beyond that of idle connections.
    pub memory: GatewayMemory,
    /// The number of open client connections at which a new one evicts the oldest that no token protects.
    pub max_connection_count: usize,
    /// The database names, with those of deleted databases, that tokens other than the admin token share.
    pub max_database_count: usize,
    /// The time after which a request that no shard has answered is `unknown`.
    pub request_timeout: Duration,
    /// The time for which the client of a stream may accept none of a page, while other streams need its memory.
    pub stream_stall_timeout: Duration,
    /// The time for which a shutdown waits for requests in flight. It waits longer for administrative changes.
    pub shutdown_timeout: Duration,
}

impl Default for GatewayLimits {
    fn default() -> Self {
        Self {
            memory: GatewayMemory::new(256 << 20),
            max_connection_count: 100_000,
            max_database_count: 200_000,
            request_timeout: Duration::from_secs(10),
            stream_stall_timeout: Duration::from_secs(2),
            shutdown_timeout: Duration::from_secs(3),
        }
    }
}
