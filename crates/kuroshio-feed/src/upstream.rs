//! Decides where the next events of a window come from: a poll of the shard, or a subscription to a relay.
//!
//! The two sources overlap, and the window takes each event from whichever delivers it first. Polls pause while pushed pages arrive
//! in order. So the start of a subscription, a lost page and the failure of a relay all need the same step, a poll.
//!
//! A relay that is steadily late would keep the polls paused. So a periodic *audit* asks the leader for the end of the feed.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use kuroshio_admission::Reservation;
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{
    ChangesRequest, ChangesResponse, FeedEvent, FeedPosition, MessagePriority, NodeId, RequestError, codec,
};

use crate::event::confirms_position;
use crate::message::Header;
use crate::window::Wakeups;
use crate::{FeedReader, PAGE_EVENT_COUNT, SharedEvent, list_parents};

pub(crate) const RENEWAL_INTERVAL_US: u64 = 200_000;
/// A child also acknowledges whenever it has received 1/16 of its limit.
const ACKNOWLEDGMENT_DIVISOR: usize = 16;
/// The time after a pushed page at which polls resume.
const PUSH_TIMEOUT_US: u64 = 250_000;
/// The time for which a page that was overtaken may still arrive.
const REORDERING_TIMEOUT_US: u64 = 30_000;
/// The time for which a parent may push nothing, although polls return events. It covers a new connection between regions.
const PARENT_TIMEOUT_US: u64 = 2_000_000;
/// The pause before each audit.
const AUDIT_INTERVAL: Duration = Duration::from_secs(3);
/// The time after an audit's answer by which the window must have reached that end.
const MAX_RELAY_DELAY: Duration = Duration::from_millis(500);
/// The time for which a failed parent is avoided.
const AVOIDANCE_DURATION_US: u64 = 30_000_000;
/// A page costs every node of the tree far more than an event does. So the polls of a busy feed are spaced by the time of this
/// many events, within the following bounds.
const EVENTS_PER_POLL: u64 = 24;
const MIN_POLL_INTERVAL_US: u64 = 10_000;
const MAX_POLL_INTERVAL_US: u64 = 30_000;
/// The interval while a read replica follows the feed.
const URGENT_POLL_INTERVAL_US: u64 = 5_000;
/// The weight of the previous estimate of a feed's rate against a new page.
const SMOOTHING_FACTOR: u64 = 8;
const URGENCY_DURATION_US: u64 = 5 * RENEWAL_INTERVAL_US;
const RETRY_DELAY_US: u64 = 50_000;
/// A retryable failure ends the feed once neither source has answered for this long.
const FAILURE_TIMEOUT_US: u64 = 1_000_000;
/// Each event extends the activity of its feed by the inverse of `busy_events_per_s`, up to this far into the future. The feed
/// is busy from a third of that, until the activity ends.
const MAX_ACTIVITY_US: u64 = 3_000_000;
const BYTES_PER_EVENT: usize = 4096;

struct Subscription {
    parent: NodeId,
    id: u64,
    /// The size of the pages since the latest acknowledgment.
    received_bytes: usize,
    /// The first time since the latest pushed page at which a poll returned events.
    overdue_us: Option<u64>,
    /// Whether the latest audit failed. Polls then continue, and only a page with new events resets `overdue_us`.
    is_late: bool,
}

/// A pushed page that may wait for an earlier one.
struct PushedPage {
    start: FeedPosition,
    payload: Bytes,
    arrival_us: u64,
    _reservation: Reservation,
}

#[derive(Default)]
pub(crate) struct Upstream {
    subscription: Option<Subscription>,
    next_renewal_us: u64,
    /// The time until which each failed parent is avoided.
    avoided_parents: BTreeMap<NodeId, u64>,
    /// By the sequence number of their start, which is beyond the end of the window.
    early_pages: BTreeMap<u64, PushedPage>,
    push_deadline_us: u64,
    next_poll_us: u64,
    /// Whether the latest poll returned a large page.
    pub has_large_pages: bool,
    last_answer_us: u64,
    /// The arrival of the latest event, and the smoothed time between two events.
    last_event_us: u64,
    event_interval_us: u64,
    activity_end_us: u64,
    is_active: bool,
    /// The time until which a read replica on this node, or below it in the tree, needs each event without delay.
    urgency_end_us: u64,
}

impl Upstream {
    pub fn new(now_us: u64) -> Self {
        Self { last_answer_us: now_us, ..Self::default() }
    }

    /// Starts, renews, replaces or ends the subscription. Returns the time of the next renewal, if the feed is busy.
    pub fn update_subscription(
        &mut self,
        now_us: u64,
        reader: &FeedReader,
        has_children: bool,
    ) -> Option<u64> {
        let FeedReader { hub, feed } = reader;
        if feed.has_urgent_reader.swap(false, Relaxed) {
            self.urgency_end_us = now_us + URGENCY_DURATION_US;
        }
        self.is_active &= now_us < self.activity_end_us;
        feed.is_busy.store(self.is_active || has_children, Relaxed);
        if !reader.is_busy() {
            self.end_subscription(reader);
            return None;
        }
        if now_us < self.next_renewal_us {
            return Some(self.next_renewal_us);
        }
        if let Some(Subscription { parent, overdue_us: Some(overdue_us), .. }) = self.subscription
            && overdue_us + PARENT_TIMEOUT_US <= now_us
        {
            hub.metrics.failed_relay_count.fetch_add(1, Relaxed);
            self.avoided_parents.insert(parent, now_us + AVOIDANCE_DURATION_US);
        }
        self.avoided_parents.retain(|_, end_us| now_us < *end_us);
        let parents = list_parents(&hub.host.get_topology(), feed.id.route, hub.node);
        let parent = parents.into_iter().find(|parent| !self.avoided_parents.contains_key(parent));
        if parent != self.subscription.as_ref().map(|subscription| subscription.parent) {
            self.end_subscription(reader);
            let mut id = [0; 8];
            hub.cluster.fill_random(&mut id);
            self.subscription = parent.map(|parent| Subscription {
                parent,
                id: u64::from_le_bytes(id),
                received_bytes: 0,
                overdue_us: None,
                is_late: false,
            });
        }
        if let Some(subscription) = &mut self.subscription {
            subscription.received_bytes = 0;
            let after = feed.window.lock().get_end();
            send_header(
                reader,
                subscription.parent,
                Header::Subscribe {
                    subscription_id: subscription.id,
                    after,
                    is_urgent: now_us < self.urgency_end_us,
                },
            );
        }
        self.next_renewal_us = now_us + RENEWAL_INTERVAL_US;
        Some(self.next_renewal_us)
    }

    pub fn end_subscription(&mut self, reader: &FeedReader) {
        if let Some(Subscription { parent, id, .. }) = self.subscription.take() {
            self.push_deadline_us = 0;
            send_header(reader, parent, Header::Unsubscribe { subscription_id: id });
        }
    }

    /// Returns an audit, unless there is no parent. It yields a position that the window should have reached by then.
    pub fn start_audit(
        &self,
        reader: &FeedReader,
    ) -> Option<impl Future<Output = Option<FeedPosition>> + use<>> {
        self.subscription.as_ref()?;
        let (hub, id) = (reader.hub.clone(), reader.feed.id);
        Some(async move {
            hub.cluster.sleep_for(AUDIT_INTERVAL).await;
            let end = hub.poll_shard(id, ChangesRequest::default(), 0).await.ok()?.position;
            hub.cluster.sleep_for(MAX_RELAY_DELAY).await;
            Some(end)
        })
    }

    pub fn handle_audit_result(&mut self, reader: &FeedReader, end: Option<FeedPosition>) {
        if let Some(subscription) = &mut self.subscription {
            subscription.is_late = end.is_some_and(|end| reader.is_behind(end));
        }
    }

    fn has_late_parent(&self) -> bool {
        self.subscription.as_ref().is_some_and(|subscription| subscription.is_late)
    }

    /// Returns the earliest time of the next poll.
    pub fn get_poll_time_us(&self) -> u64 {
        if self.has_late_parent() {
            return self.next_poll_us;
        }
        let gap_deadline_us =
            self.early_pages.values().next().map_or(u64::MAX, |page| page.arrival_us + REORDERING_TIMEOUT_US);
        self.push_deadline_us.min(gap_deadline_us).max(self.next_poll_us)
    }

    /// Returns the poll for the events after the window. It includes those of early pages, so that one round trip fills every gap.
    pub fn start_poll(&mut self, now_us: u64, reader: &FeedReader) -> ChangesRequest {
        let after = reader.feed.window.lock().get_end();
        let interval_us =
            (EVENTS_PER_POLL * self.event_interval_us).clamp(MIN_POLL_INTERVAL_US, MAX_POLL_INTERVAL_US);
        let interval_us = if now_us < self.urgency_end_us { URGENT_POLL_INTERVAL_US } else { interval_us };
        self.next_poll_us = now_us + if reader.is_busy() { interval_us } else { 0 };
        let request = ChangesRequest {
            limit: PAGE_EVENT_COUNT,
            wait_ms: reader.hub.config.poll_wait.as_millis() as u32,
            prefers_follower: reader.is_busy(),
            ..ChangesRequest::default()
        };
        request.with_position(after)
    }

    /// Handles the `result` of the poll after `start`. An error ends the feed.
    pub fn handle_poll_result(
        &mut self,
        now_us: u64,
        reader: &FeedReader,
        start: FeedPosition,
        result: Result<ChangesResponse, RequestError>,
    ) -> Result<(), RequestError> {
        let events = match result {
            Err(RequestError::Unknown(error))
                if error.reason.is_retryable() && now_us < self.last_answer_us + FAILURE_TIMEOUT_US =>
            {
                self.next_poll_us = now_us + RETRY_DELAY_US;
                return Ok(());
            }
            result => result?.events,
        };
        self.last_answer_us = now_us;
        self.has_large_pages = codec::measure_encoding(&events) > SMALL_RESULT_BYTES / 2;
        let event_count = self.append_page(now_us, reader, start, events)?.unwrap_or(0);
        reader.hub.metrics.polled_event_count.fetch_add(event_count, Relaxed);
        if let Some(subscription) = self.subscription.as_mut().filter(|_| event_count > 0) {
            subscription.overdue_us.get_or_insert(now_us);
        }
        self.append_early_pages(now_us, reader)
    }

    /// Handles a page that `sender` has pushed. An error ends the feed.
    pub fn handle_pushed_page(
        &mut self,
        now_us: u64,
        reader: &FeedReader,
        sender: NodeId,
        start: FeedPosition,
        payload: Bytes,
    ) -> Result<(), RequestError> {
        let FeedReader { hub, feed } = reader;
        if self.subscription.as_ref().is_none_or(|subscription| subscription.parent != sender) {
            return Ok(());
        }
        let mut reservation = hub.memory.windows.create_reservation(None);
        let is_early = feed.window.lock().is_behind(start);
        if is_early && reservation.resize_to_bulk(payload.len()).is_err() {
            self.push_deadline_us = 0;
            return Ok(());
        }
        self.early_pages.insert(
            start.sequence,
            PushedPage { start, payload, arrival_us: now_us, _reservation: reservation },
        );
        self.append_early_pages(now_us, reader)
    }

    fn append_early_pages(&mut self, now_us: u64, reader: &FeedReader) -> Result<(), RequestError> {
        while let Some(entry) =
            self.early_pages.first_entry().filter(|entry| !reader.is_behind(entry.get().start))
        {
            let PushedPage { start, payload, .. } = entry.remove();
            let Ok(events) = codec::decode(&payload) else { continue };
            let Some(event_count) = self.append_page(now_us, reader, start, events)? else { continue };
            reader.hub.metrics.received_event_count.fetch_add(event_count, Relaxed);
            (self.last_answer_us, self.push_deadline_us) = (now_us, now_us + PUSH_TIMEOUT_US);
            if let Some(subscription) = &mut self.subscription {
                subscription.overdue_us.take_if(|_| event_count > 0 || !subscription.is_late);
                subscription.received_bytes += payload.len();
                if subscription.received_bytes
                    >= reader.hub.config.max_unacknowledged_bytes / ACKNOWLEDGMENT_DIVISOR
                {
                    self.next_renewal_us = now_us;
                }
            }
        }
        Ok(())
    }

    /// Appends those of the `events` after `start` that the window lacks, and returns their number. Returns `None` if
    /// they do not continue the window's history.
    fn append_page(
        &mut self,
        now_us: u64,
        reader: &FeedReader,
        start: FeedPosition,
        mut events: Vec<FeedEvent>,
    ) -> Result<Option<u64>, RequestError> {
        let end = reader.feed.window.lock().get_end();
        let known_count = end.sequence.saturating_sub(start.sequence) as usize;
        if known_count >= events.len() {
            return Ok(Some(0));
        }
        let predecessor = events.drain(..known_count).next_back().map_or(start, |event| event.get_position());
        if !confirms_position(predecessor, end) {
            return Ok(None);
        }
        let events: Vec<_> = events.into_iter().map(SharedEvent::new).collect();
        let (event_count, size_bytes) =
            (events.len(), events.iter().map(|event| event.get_size_bytes()).sum::<usize>());
        let mut wakeups = Wakeups::default();
        reader.feed.window.lock().append_events(now_us, events, &mut wakeups)?;
        let elapsed_us =
            (now_us - std::mem::replace(&mut self.last_event_us, now_us)).min(MAX_POLL_INTERVAL_US);
        self.event_interval_us = (self.event_interval_us * (SMOOTHING_FACTOR - 1)
            + elapsed_us / event_count as u64)
            / SMOOTHING_FACTOR;
        let activity_us = (event_count + size_bytes / BYTES_PER_EVENT) as u64 * 1_000_000
            / reader.hub.config.busy_events_per_s;
        self.activity_end_us = (self.activity_end_us.max(now_us) + activity_us).min(now_us + MAX_ACTIVITY_US);
        self.is_active |= self.activity_end_us >= now_us + MAX_ACTIVITY_US / 3;
        Ok(Some(event_count as u64))
    }
}

fn send_header(reader: &FeedReader, parent: NodeId, header: Header) {
    reader.hub.host.send_feed_message(
        parent,
        MessagePriority::Normal,
        header.encode_message(reader.feed.id, &[]),
    );
}
