//! The feeds that one node follows.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use futures::FutureExt;
use futures::channel::mpsc;
use futures::future::BoxFuture;
use kuroshio_admission::{ByteBudget, MemoryPriority, Reservation};
use kuroshio_catalog::Topology;
use kuroshio_proto::{FeedPosition, MessagePriority, NodeId, Route, codec};
use kuroshio_routing::ClusterClient;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::FeedReader;
use crate::backlog::Backlog;
use crate::message::Header;
use crate::reader::EndConfirmations;
use crate::task::run_feed;
use crate::window::EventWindow;

/// The memory of a feed without events: its window, its task, and its poll in the router.
pub const FEED_TASK_BYTES: usize = 4096;

/// Identifies the feed of one database at one location.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FeedId {
    /// The location.
    pub route: Route,
    /// A confirmed revision of the database. The feed has only events of that incarnation.
    pub revision: u64,
}

/// What a [`FeedHub`] needs from its node, besides a [`ClusterClient`].
pub trait FeedHost: Send + Sync + 'static {
    /// Returns the node's current view of the cluster.
    fn get_topology(&self) -> Arc<Topology>;

    /// Sends `message`, which has its envelope, at best effort.
    fn send_feed_message(&self, peer: NodeId, priority: MessagePriority, message: Bytes);

    /// Runs `task` until it ends or the node stops.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);
}

/// The settings of a [`FeedHub`]. Only tests change them.
#[derive(Debug, Clone)]
pub struct FeedConfig {
    /// The rate from which a feed is busy. Each 4 KiB count as one more event.
    pub busy_events_per_s: u64,
    /// The size at which a pushed page ends. The default fits the redundant datagrams between regions.
    pub max_push_bytes: usize,
    /// The size of the pages that a child may have in flight.
    pub max_unacknowledged_bytes: usize,
    /// The `wait_ms` of a poll, which is also the time for which an idle feed outlives its last reader.
    pub poll_wait: Duration,
    /// The time beyond its wait after which a poll fails.
    pub request_timeout: Duration,
}

impl Default for FeedConfig {
    fn default() -> Self {
        Self {
            busy_events_per_s: 30,
            max_push_bytes: 96 << 10,
            max_unacknowledged_bytes: 8 << 20,
            poll_wait: Duration::from_secs(10),
            request_timeout: Duration::from_secs(10),
        }
    }
}

/// The budgets of a [`FeedHub`].
pub struct FeedMemory {
    /// The windows.
    pub windows: Arc<ByteBudget>,
    /// The pages that are expected, unsent, or wait for an earlier one.
    pub pages: Arc<ByteBudget>,
    /// The tasks of the feeds, at [`FEED_TASK_BYTES`] each.
    pub tasks: Arc<ByteBudget>,
}

/// Counters since the start.
#[derive(Debug, Default)]
pub struct FeedMetrics {
    /// Events that windows obtained from a shard.
    pub polled_event_count: AtomicU64,
    /// Events that windows obtained from a relay.
    pub received_event_count: AtomicU64,
    /// The size of the pages that this node pushed as a relay.
    pub pushed_bytes: AtomicU64,
    /// The times that this node left a relay because it delivered nothing, or delivered late.
    pub failed_relay_count: AtomicU64,
}

/// What the task of a feed shares with its readers.
pub(crate) struct SharedFeed {
    pub id: FeedId,
    pub window: Mutex<EventWindow>,
    pub is_busy: AtomicBool,
    /// Whether a reader was created since the task last looked.
    pub has_new_reader: AtomicBool,
    /// Whether a read replica, here or below a child, has waited for events since the task last looked.
    pub has_urgent_reader: AtomicBool,
    pub end_confirmations: Mutex<EndConfirmations>,
    /// Bounded by [`FeedConfig::max_unacknowledged_bytes`], because only the task acknowledges.
    inbox: mpsc::UnboundedSender<(NodeId, Header, Bytes)>,
}

/// Follows feeds for the readers of one node, and relays them to other nodes. See the crate documentation.
pub struct FeedHub {
    pub(crate) node: NodeId,
    pub(crate) cluster: Arc<dyn ClusterClient>,
    pub(crate) host: Arc<dyn FeedHost>,
    pub(crate) memory: FeedMemory,
    pub(crate) config: FeedConfig,
    /// The counters.
    pub metrics: FeedMetrics,
    pub(crate) feeds: Mutex<HashMap<FeedId, Arc<SharedFeed>, FixedState>>,
    pub(crate) backlog: Mutex<Backlog>,
}

impl FeedHub {
    /// Creates the hub of `node`.
    pub fn new(
        node: NodeId,
        cluster: Arc<dyn ClusterClient>,
        host: Arc<dyn FeedHost>,
        memory: FeedMemory,
        config: FeedConfig,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            cluster,
            host,
            memory,
            config,
            metrics: FeedMetrics::default(),
            feeds: Mutex::default(),
            backlog: Mutex::default(),
        })
    }

    /// Returns a reader of the feed `id`, if this node follows it.
    pub fn find_feed(self: &Arc<Self>, id: FeedId) -> Option<FeedReader> {
        self.feeds.lock().get(&id).map(|feed| self.create_reader(feed))
    }

    /// Returns a reader of the feed `id`. If this node does not follow it yet, it starts at `after`, which should be recent.
    /// It may exceed the budget of tasks, so the caller must bound the number of its feeds.
    pub fn follow_feed(self: &Arc<Self>, id: FeedId, after: FeedPosition) -> FeedReader {
        let start_feed = || {
            let mut reservation = self.memory.tasks.create_reservation(None);
            reservation.force_bytes(FEED_TASK_BYTES);
            self.start_feed(id, after, reservation)
        };
        self.create_reader(self.feeds.lock().entry(id).or_insert_with(start_feed))
    }

    /// Like [`Self::follow_feed`], but returns `None` if a new feed does not fit into the share of `holder` at `priority`.
    pub fn try_follow_feed(
        self: &Arc<Self>,
        id: FeedId,
        after: FeedPosition,
        holder: Option<u64>,
        priority: MemoryPriority,
    ) -> Option<FeedReader> {
        match self.feeds.lock().entry(id) {
            Entry::Occupied(entry) => Some(self.create_reader(entry.get())),
            Entry::Vacant(entry) => {
                let mut reservation = self.memory.tasks.create_reservation(holder);
                reservation.add_bytes_within(FEED_TASK_BYTES, priority).ok()?;
                Some(self.create_reader(entry.insert(self.start_feed(id, after, reservation))))
            }
        }
    }

    fn start_feed(
        self: &Arc<Self>,
        id: FeedId,
        after: FeedPosition,
        reservation: Reservation,
    ) -> Arc<SharedFeed> {
        let (inbox, messages) = mpsc::unbounded();
        let feed = Arc::new(SharedFeed {
            id,
            window: Mutex::new(EventWindow::new(after, self.memory.windows.create_reservation(None))),
            is_busy: AtomicBool::new(false),
            has_new_reader: AtomicBool::new(true),
            has_urgent_reader: AtomicBool::new(false),
            end_confirmations: Default::default(),
            inbox,
        });
        self.host.spawn_task(run_feed(self.clone(), feed.clone(), messages, reservation).boxed());
        feed
    }

    fn create_reader(self: &Arc<Self>, feed: &Arc<SharedFeed>) -> FeedReader {
        feed.has_new_reader.store(true, Relaxed);
        FeedReader { hub: self.clone(), feed: feed.clone() }
    }

    /// Handles a message of the hub of `sender`.
    pub fn handle_message(self: &Arc<Self>, sender: NodeId, message: Bytes) {
        let Ok(((id, header), payload)) = codec::decode_prefix(&message) else { return };
        let reader = match header {
            // A child that gets no pages polls the shard.
            Header::Subscribe { after, .. } => self.try_follow_feed(id, after, None, MemoryPriority::Small),
            Header::Unsubscribe { .. } | Header::Page { .. } => None,
        };
        if let Some(feed) = reader.map(|reader| reader.feed).or_else(|| self.feeds.lock().get(&id).cloned()) {
            // The feed may just have ended.
            let _ = feed.inbox.unbounded_send((sender, header, message.slice_ref(payload)));
        }
    }

    /// Returns the number of feeds that this node follows.
    pub fn count_feeds(&self) -> usize {
        self.feeds.lock().len()
    }

    /// Reads the node's monotonic clock.
    pub fn read_clock_us(&self) -> u64 {
        self.cluster.read_clock().monotonic_us
    }
}
