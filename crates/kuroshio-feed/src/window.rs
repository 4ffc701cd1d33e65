//! The newest events of one feed, and the readers that wait for later ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::channel::oneshot;
use kuroshio_admission::Reservation;
use kuroshio_proto::{FeedFilter, FeedPosition, RequestError, SubscriberIndex, Unknown};

use crate::SharedEvent;
use crate::event::confirms_position;

/// The time for which a window keeps an event while the budget is empty. It shrinks with the free part of the budget, so all
/// busy windows span the same time. Equal sizes would leave the busiest feed less than a round trip.
const MAX_RETENTION_US: u64 = 5_000_000;
/// A window up to this size keeps the full retention, so that a busy feed does not empty the windows of quiet ones.
const SMALL_WINDOW_BYTES: usize = 64 << 10;

struct Waiter {
    filter: FeedFilter,
    sender: oneshot::Sender<()>,
}

/// The consecutive events that follow `start`.
pub(crate) struct EventWindow {
    start: FeedPosition,
    /// Each with the time of its arrival.
    events: VecDeque<(u64, Arc<SharedEvent>)>,
    size_bytes: usize,
    reservation: Reservation,
    /// The reason that no further event will arrive.
    pub failure: Option<RequestError>,
    waiters: BTreeMap<u64, Waiter>,
    waiter_index: SubscriberIndex,
    /// For each woken waiter that has yet to be removed, the position before its first selected event.
    wakeup_positions: BTreeMap<u64, FeedPosition>,
    next_waiter_id: u64,
}

/// Wakes readers when it is dropped, which should follow the release of the window's lock.
#[derive(Default)]
pub(crate) struct Wakeups(Vec<Waiter>);

impl Drop for Wakeups {
    fn drop(&mut self) {
        for waiter in self.0.drain(..) {
            // The reader may have been cancelled.
            let _ = waiter.sender.send(());
        }
    }
}

impl EventWindow {
    pub fn new(start: FeedPosition, reservation: Reservation) -> Self {
        Self {
            start,
            events: VecDeque::new(),
            size_bytes: 0,
            reservation,
            failure: None,
            waiters: BTreeMap::new(),
            waiter_index: SubscriberIndex::default(),
            wakeup_positions: BTreeMap::new(),
            next_waiter_id: 0,
        }
    }

    /// Returns the position in the window that is nearest to `sequence`.
    pub fn find_nearest_position(&self, sequence: u64) -> FeedPosition {
        let event_count = sequence.saturating_sub(self.start.sequence).min(self.events.len() as u64) as usize;
        event_count.checked_sub(1).map_or(self.start, |index| self.events[index].1.event.get_position())
    }

    pub fn get_end(&self) -> FeedPosition {
        self.find_nearest_position(u64::MAX)
    }

    /// Returns whether the feed runs, and has yet to reach `position`.
    pub fn is_behind(&self, position: FeedPosition) -> bool {
        self.failure.is_none() && self.get_end().sequence < position.sequence
    }

    /// Returns the events that follow `after`, or `None` if the window lacks that position or the feed has failed.
    pub fn get_events_after(
        &self,
        after: FeedPosition,
    ) -> Option<impl ExactSizeIterator<Item = &Arc<SharedEvent>>> {
        let is_inside =
            self.failure.is_none() && confirms_position(self.find_nearest_position(after.sequence), after);
        is_inside.then(|| {
            self.events.range((after.sequence - self.start.sequence) as usize..).map(|(_, event)| event)
        })
    }

    /// Appends the `events` that follow the end, and drops earlier ones as far as the budget requires.
    /// Fails if `events` alone exceed the budget.
    pub fn append_events(
        &mut self,
        now_us: u64,
        events: Vec<Arc<SharedEvent>>,
        wakeups: &mut Wakeups,
    ) -> Result<(), Unknown> {
        let page_bytes: usize = events.iter().map(|event| event.get_memory_bytes()).sum();
        let max_bytes =
            (self.reservation.get_size_bytes() + self.reservation.get_budget().get_free_bytes(None)) / 8 * 7;
        while self.size_bytes + page_bytes > max_bytes && !self.events.is_empty() {
            self.drop_oldest_event();
        }
        self.reservation.resize_to(self.size_bytes + page_bytes)?;
        self.size_bytes += page_bytes;
        for event in events {
            if !self.waiters.is_empty() {
                let mut ids = self.waiter_index.find_subscribers(&event.event);
                if event.iter_purged_ranges().next().is_some() {
                    let waiters =
                        self.waiters.iter().filter(|(_, waiter)| event.has_selected_purge(&waiter.filter));
                    ids.extend(waiters.map(|(&id, _)| id));
                }
                for id in ids {
                    if let Some(waiter) = self.take_waiter(id) {
                        self.wakeup_positions.insert(id, self.get_end());
                        wakeups.0.push(waiter);
                    }
                }
            }
            self.events.push_back((now_us, event));
        }
        Ok(())
    }

    pub fn drop_expired_events(&mut self, now_us: u64) {
        let budget = self.reservation.get_budget();
        let short_retention_us =
            MAX_RETENTION_US * budget.get_free_bytes(None) as u64 / budget.get_max_bytes() as u64;
        while let Some(&(arrival_us, _)) = self.events.front()
            && let retention_us =
                if self.size_bytes > SMALL_WINDOW_BYTES { short_retention_us } else { MAX_RETENTION_US }
            && arrival_us + retention_us <= now_us
        {
            self.drop_oldest_event();
        }
        if self.events.len() < self.events.capacity() / 4 {
            self.events.shrink_to(2 * self.events.len());
        }
        self.reservation.release_bytes(self.reservation.get_size_bytes().saturating_sub(self.size_bytes));
    }

    /// Returns the time by which [`Self::drop_expired_events`] drops the oldest event.
    pub fn get_expiry_us(&self) -> Option<u64> {
        self.events.front().map(|(arrival_us, _)| arrival_us + MAX_RETENTION_US)
    }

    fn drop_oldest_event(&mut self) {
        let (_, oldest) = self.events.pop_front().expect("events is not empty");
        self.size_bytes -= oldest.get_memory_bytes();
        self.start = oldest.event.get_position();
    }

    /// Discards the events, and wakes every reader.
    pub fn record_failure(&mut self, failure: RequestError, wakeups: &mut Wakeups) {
        let failed = Self {
            failure: Some(failure),
            wakeup_positions: std::mem::take(&mut self.wakeup_positions),
            ..Self::new(self.get_end(), self.reservation.create_sibling())
        };
        wakeups.0.extend(std::mem::replace(self, failed).waiters.into_values());
    }

    /// Returns the id of a new waiter, and a signal of the next event that `filter` selects. The caller must remove the waiter.
    pub fn add_waiter(&mut self, filter: FeedFilter) -> (u64, oneshot::Receiver<()>) {
        let (id, (sender, receiver)) = (self.next_waiter_id, oneshot::channel());
        self.next_waiter_id += 1;
        self.waiter_index.insert_subscriber(id, &filter);
        self.waiters.insert(id, Waiter { filter, sender });
        (id, receiver)
    }

    /// Returns the position up to which the waiter `id` has selected no event.
    pub fn remove_waiter(&mut self, id: u64) -> FeedPosition {
        self.take_waiter(id);
        self.wakeup_positions.remove(&id).unwrap_or_else(|| self.get_end())
    }

    fn take_waiter(&mut self, id: u64) -> Option<Waiter> {
        self.waiters.remove(&id).inspect(|waiter| self.waiter_index.remove_subscriber(id, &waiter.filter))
    }
}
