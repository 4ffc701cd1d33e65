//! One upstream poll per database, shared by all subscribers that have caught up.
//!
//! A tail is a task that long-polls a database's feed and keeps a bounded window of the newest events. The
//! window is gapless. A subscriber whose position it does not hold reads from the shard itself, so a slow
//! subscriber costs the others nothing. The task ends when it has had no subscriber for `LINGER_DURATION` or when a poll fails.
//! It also ends if the budget of all tails has no room for its newest page.
//!
//! A window is used only while the database has the revision at which the tail started. After that, its events may be
//! those of a deleted database of the same name. Its polls are fenced, so it never holds those of a later one.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kuroshio_budget::{ByteBudget, Reservation};
use kuroshio_catalog::{AuthorizedDatabase, Grant, Incarnation};
use kuroshio_json::write_event_part;
use kuroshio_proto::limits::{FEED_PAGE_BYTES, SMALL_RESULT_BYTES};
use kuroshio_proto::{ChangesRequest, FeedEvent, FeedPosition, FencedRoute, Value};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::escapes::{count_escape_bytes, get_escaped_text};
use super::feed_end::FeedEnd;
use super::{Service, Session};

/// The size above which a window drops events that precede its newest page.
const WINDOW_BYTES: usize = 2 * 1024 * 1024;
/// The `wait_ms` of a tail's poll, which is also the time for which a tail outlives its last subscriber.
const POLL_WAIT_MS: u32 = 10_000;
/// A long-polling client is no subscriber between two of its polls, so a tail continues for this long without one.
const LINGER_DURATION: Duration = Duration::from_millis(200);
/// The least time from a poll with a page of `BUSY_PAGE_BYTES` to the next. A busy feed then takes few polls, and a
/// follower has learned of new events before each.
const BUSY_POLL_INTERVAL: Duration = Duration::from_millis(10);
const BUSY_PAGE_BYTES: usize = 4 * 1024;
/// The `limit` of a stream's polls.
pub const STREAM_PAGE_EVENT_COUNT: u32 = 10_000;

/// A feed event that many subscribers deliver.
pub struct SharedEvent {
    /// The event.
    pub event: FeedEvent,
    size_bytes: usize,
    json_text: OnceLock<Option<Vec<u8>>>,
}

impl SharedEvent {
    pub(super) fn new(event: FeedEvent) -> Arc<Self> {
        let change_bytes = event.changes.iter().map(|change| {
            let measure_value =
                |value: &Value| value.get_size_bytes() + count_escape_bytes(get_escaped_text(value));
            size_of_val(change)
                + change.key.len()
                + count_escape_bytes(&change.key)
                + change.value.as_ref().map_or(0, measure_value)
        });
        let size_bytes = size_of::<Self>() + change_bytes.sum::<usize>();
        Arc::new(Self { event, size_bytes, json_text: OnceLock::new() })
    }

    /// Returns the JSON form of the event, which is rendered once for all subscribers. It is `None` if the event is larger
    /// than a page, or if the form is far larger than its reservation, as for keys with many small parts.
    pub fn get_json_text(&self) -> Option<&[u8]> {
        let format_event = || {
            let (mut text, max_bytes) = (Vec::with_capacity(self.size_bytes), 2 * self.size_bytes);
            write_event_part(&self.event, 0, max_bytes, &mut text);
            (text.len() < max_bytes).then_some(text)
        };
        if self.size_bytes > FEED_PAGE_BYTES {
            None
        } else {
            self.json_text.get_or_init(format_event).as_deref()
        }
    }

    /// Returns about the larger of the sizes of the event and of its JSON form.
    pub(super) fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }
}

/// The consecutive events that follow `start`.
pub struct EventWindow {
    /// The confirmed revision of the database before the first poll, or `None` if the catalog had no such database.
    revision: Option<u64>,
    start: FeedPosition,
    events: VecDeque<Arc<SharedEvent>>,
    size_bytes: usize,
    /// Twice `size_bytes`, because events also keep their JSON form.
    reservation: Reservation,
    /// Whether a failed poll has ended the tail.
    pub has_failed: bool,
    pub feed_end: Arc<FeedEnd>,
}

impl EventWindow {
    pub fn get_last_sequence(&self) -> u64 {
        self.start.sequence + self.events.len() as u64
    }

    /// Returns the position after the first `event_count` events.
    fn get_position(&self, event_count: usize) -> FeedPosition {
        event_count.checked_sub(1).map_or(self.start, |index| self.events[index].event.get_position())
    }

    fn get_end(&self) -> FeedPosition {
        self.get_position(self.events.len())
    }

    /// Returns whether the tail runs, and has yet to reach `position`.
    pub fn is_behind(&self, position: FeedPosition) -> bool {
        !self.has_failed && self.get_last_sequence() < position.sequence
    }

    /// Returns the events that follow `after`, or `None` if the window lacks that position or the tail has failed.
    pub fn get_events_after(&self, after: FeedPosition) -> Option<impl Iterator<Item = &Arc<SharedEvent>>> {
        let index = after.sequence.checked_sub(self.start.sequence)? as usize;
        let is_inside = !self.has_failed
            && index <= self.events.len()
            && self.get_position(index).matches_position(after);
        is_inside.then(|| self.events.range(index..))
    }

    /// Appends a page, and drops earlier events as far as the budget requires. An empty page, which follows
    /// `POLL_WAIT_MS` without an event, drops them all. Returns `false` if the page alone exceeds the budget.
    fn append_events(&mut self, events: Vec<FeedEvent>) -> bool {
        let page_event_count = events.len();
        for event in events.into_iter().map(SharedEvent::new) {
            self.size_bytes += event.get_size_bytes();
            self.events.push_back(event);
        }
        self.drop_events(if page_event_count == 0 { 0 } else { WINDOW_BYTES }, page_event_count);
        self.reservation.resize_to_bulk(2 * self.size_bytes).is_ok() || {
            self.drop_events(0, page_event_count);
            self.reservation.resize_to(2 * self.size_bytes).is_ok()
        }
    }

    fn drop_events(&mut self, max_size_bytes: usize, min_event_count: usize) {
        while self.size_bytes > max_size_bytes && self.events.len() > min_event_count {
            let oldest = self.events.pop_front().expect("events is not empty");
            self.size_bytes -= oldest.get_size_bytes();
            self.start = oldest.event.get_position();
        }
    }
}

/// The running tails, by database name.
pub struct FeedTails {
    windows: Mutex<HashMap<Arc<str>, watch::Sender<EventWindow>>>,
    budget: Arc<ByteBudget>,
}

impl FeedTails {
    pub fn new(budget: Arc<ByteBudget>) -> Self {
        Self { windows: Mutex::default(), budget }
    }
}

impl Service {
    fn get_cached_revision(&self, name: &str) -> Option<u64> {
        let record = self.catalog.get_cached_database(name)?;
        Some(self.catalog.authorize_database(&Grant::ClusterAdmin, &record).ok()?.min_revision)
    }

    /// Returns whether the database `name` still has the revision at which `tail` started, and `session` reaches it.
    pub(super) fn is_tail_usable(
        &self,
        session: &Session,
        name: &str,
        tail: &watch::Receiver<EventWindow>,
    ) -> bool {
        let database = self
            .catalog
            .get_cached_database(name)
            .map(|record| self.catalog.authorize_database(&session.grant, &record));
        matches!(database, Some(Ok(database)) if tail.borrow().revision == Some(database.min_revision))
    }

    /// Locates the database that had the name `name` at `revision`, for a poll of its tail.
    fn locate_tail_source(&self, name: &str, revision: Option<u64>) -> Option<AuthorizedDatabase> {
        let (route, min_revision) = (self.catalog.get_cached_database(name)?.route, revision?);
        let max_revision = Some(Incarnation::from_revision(min_revision).get_max_revision());
        Some(AuthorizedDatabase {
            route: FencedRoute { route, max_revision, authentication: None },
            min_revision,
        })
    }

    /// Returns the tail of the database `name` if it has one.
    pub(super) fn find_tail(&self, name: &str) -> Option<watch::Receiver<EventWindow>> {
        self.feed_tails.windows.lock().get(name).map(watch::Sender::subscribe)
    }

    /// Returns the tail of the database `name`, and starts one if it has none. The shard has just reported that
    /// no event follows `after`.
    pub(super) fn join_tail(
        self: &Arc<Self>,
        name: &Arc<str>,
        after: FeedPosition,
    ) -> watch::Receiver<EventWindow> {
        let revision = self.get_cached_revision(name);
        let mut tails = self.feed_tails.windows.lock();
        if let Some(tail) = tails.get(name).filter(|tail| tail.borrow().revision >= revision) {
            return tail.subscribe();
        }
        let reservation = self.feed_tails.budget.create_reservation(None);
        let window = EventWindow {
            revision,
            start: after,
            events: VecDeque::new(),
            size_bytes: 0,
            reservation,
            has_failed: false,
            feed_end: Arc::default(),
        };
        let (sender, receiver) = watch::channel(window);
        tails.insert(name.clone(), sender.clone());
        tokio::spawn(self.clone().run_tail(name.clone(), sender));
        receiver
    }

    async fn run_tail(self: Arc<Self>, name: Arc<str>, window: watch::Sender<EventWindow>) {
        let (mut wait_ms, mut next_poll_time) = (POLL_WAIT_MS, None);
        let mut last_subscriber_time = Instant::now();
        loop {
            if let Some(time) = next_poll_time {
                sleep_until(time).await;
            }
            let start_time = Instant::now();
            let request =
                ChangesRequest { limit: STREAM_PAGE_EVENT_COUNT, wait_ms, ..ChangesRequest::default() }
                    .with_position(window.borrow().get_end());
            let mut reservation = self.budget.create_reservation(None);
            let mut can_continue = false;
            let source = self.locate_tail_source(&name, window.borrow().revision);
            if let Some(database) = source
                && let Ok(page) = self.fetch_changes(&database, request, &mut reservation).await
            {
                window.send_if_modified(|window| {
                    let has_events = !page.events.is_empty();
                    can_continue = (!has_events && wait_ms == 0) || window.append_events(page.events);
                    has_events
                });
                next_poll_time = (reservation.get_size_bytes() >= BUSY_PAGE_BYTES)
                    .then(|| start_time + BUSY_POLL_INTERVAL);
                // The next page of a busy database is probably large too, and a long poll would need two round trips.
                wait_ms =
                    if reservation.get_size_bytes() > SMALL_RESULT_BYTES / 2 { 0 } else { POLL_WAIT_MS };
            }
            // Subscribers join under this lock, so none can join a tail that has decided to end.
            let mut tails = self.feed_tails.windows.lock();
            let has_subscriber = !window.is_closed();
            if has_subscriber {
                last_subscriber_time = Instant::now();
            }
            if !can_continue || (!has_subscriber && last_subscriber_time.elapsed() >= LINGER_DURATION) {
                if tails.get(&name).is_some_and(|tail| tail.same_channel(&window)) {
                    tails.remove(&name);
                }
                drop(tails);
                return window.send_modify(|window| {
                    window.has_failed = true;
                    (window.start, window.size_bytes) = (window.get_end(), 0);
                    window.events = VecDeque::new();
                    window.reservation.release_bytes(window.reservation.get_size_bytes());
                });
            }
        }
    }
}
