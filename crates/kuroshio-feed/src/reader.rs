//! Reads from the window of a feed.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{self, Either};
use kuroshio_proto::limits::FEED_PAGE_BYTES;
use kuroshio_proto::{FeedFilter, FeedPosition, RequestError};

use crate::event::PageBuilder;
use crate::hub::SharedFeed;
use crate::{EventPage, FeedHub, FeedId, PAGE_EVENT_COUNT, SharedEvent};

/// The events that a reader takes under one hold of the window's lock. It filters them afterwards.
const CHUNK_EVENT_COUNT: usize = 256;

/// Keeps a node following one feed. The reader has no position of its own, and so cannot delay the feed.
#[derive(Clone)]
pub struct FeedReader {
    pub(crate) hub: Arc<FeedHub>,
    pub(crate) feed: Arc<SharedFeed>,
}

/// Removes a waiter, and stores the position up to which it has selected no event.
struct WaiterGuard<'a> {
    feed: &'a SharedFeed,
    id: u64,
    position: Option<&'a mut FeedPosition>,
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        let end = self.feed.window.lock().remove_waiter(self.id);
        if let Some(position) = self.position.take() {
            *position = end;
        }
    }
}

impl FeedReader {
    /// Returns the id of the feed.
    pub fn get_id(&self) -> FeedId {
        self.feed.id
    }

    /// Returns whether the feed is busy enough that its polls should avoid the leader.
    pub fn is_busy(&self) -> bool {
        self.feed.is_busy.load(Relaxed)
    }

    /// Returns whether the feed runs, and has yet to reach `position`.
    pub fn is_behind(&self, position: FeedPosition) -> bool {
        self.feed.window.lock().is_behind(position)
    }

    /// Returns whether the window has `position`, in the same history.
    pub fn has_position(&self, position: FeedPosition) -> bool {
        self.feed.window.lock().get_events_after(position).is_some()
    }

    /// Returns the selected events after `after`: at most `limit`, and beyond the first only those that fit in `max_bytes`.
    /// Returns `None` if the window lacks that position.
    pub fn copy_page(
        &self,
        after: FeedPosition,
        filter: &FeedFilter,
        limit: u32,
        max_bytes: usize,
    ) -> Option<EventPage> {
        let mut builder = PageBuilder::new(after, filter, limit, max_bytes);
        loop {
            let position = builder.page.position;
            let chunk = (self.feed.window.lock().get_events_after(position))
                .map(|events| Vec::from_iter(events.take(CHUNK_EVENT_COUNT).cloned()));
            let Some(chunk) = chunk else { return (position != after).then_some(builder.page) };
            let is_last_chunk = chunk.len() < CHUNK_EVENT_COUNT;
            if !builder.append_events(chunk.into_iter()) || is_last_chunk {
                return Some(builder.page);
            }
        }
    }

    /// Waits while [`Self::is_behind`] holds.
    pub async fn wait_for_position(&self, position: FeedPosition) {
        loop {
            let (id, receiver) = {
                let mut window = self.feed.window.lock();
                if !window.is_behind(position) {
                    return;
                }
                window.add_waiter(FeedFilter::default())
            };
            let _guard = WaiterGuard { feed: &self.feed, id, position: None };
            // Either result only causes another iteration.
            let _ = receiver.await;
        }
    }

    /// Waits for a selected event after `after`, until `timeout` completes or the window cannot supply one. Advances `after`
    /// as far as it has ruled one out, even if the future is dropped. The events that `filter` omits do not wake the caller.
    pub async fn wait_for_event(
        &self,
        after: &mut FeedPosition,
        filter: &FeedFilter,
        timeout: impl Future<Output = ()>,
    ) {
        let mut timeout = pin!(timeout);
        if let Either::Right(_) = future::select(pin!(self.wait_for_position(*after)), &mut timeout).await {
            return;
        }
        let (id, receiver) = loop {
            let Some(EventPage { position, .. }) = self.copy_page(*after, filter, 0, 0) else { return };
            *after = position;
            let mut window = self.feed.window.lock();
            let next_event = window.get_events_after(position).map(|mut events| events.next().cloned());
            match next_event {
                Some(None) => break window.add_waiter(filter.clone()),
                Some(Some(shared)) if !shared.matches_filter(filter) => {}
                _ => return,
            }
        };
        let _guard = WaiterGuard { feed: &self.feed, id, position: Some(after) };
        future::select(receiver, timeout).await;
    }

    /// Waits for the next consecutive events after `after`. If the window lacks that position, they come from the shard.
    /// After an error, this reader is useless. The feed's polls then have the shortest interval, because strong reads wait for the events.
    pub async fn read_events(&self, mut after: FeedPosition) -> Result<Vec<Arc<SharedEvent>>, RequestError> {
        let filter = FeedFilter::default();
        loop {
            self.feed.has_urgent_reader.store(true, Relaxed);
            self.wait_for_event(&mut after, &filter, self.hub.cluster.sleep_for(self.hub.config.poll_wait))
                .await;
            if let Some(failure) = &self.feed.window.lock().failure {
                return Err(failure.clone());
            }
            let EventPage { events, position } =
                match self.copy_page(after, &filter, PAGE_EVENT_COUNT, FEED_PAGE_BYTES) {
                    Some(page) => page,
                    None => {
                        self.hub
                            .read_backlog(self.feed.id, after, &filter, PAGE_EVENT_COUNT, usize::MAX)
                            .await?
                            .0
                    }
                };
            after = position;
            if !events.is_empty() {
                return Ok(events);
            }
        }
    }

    /// Returns a position that was the latest of the feed at some time after the monotonic time `min_time_us`. Unless another
    /// reader has obtained one, it comes from `fetch_end`, which must ask the leader.
    ///
    /// A window that is cut off from the shard is as silent as that of an idle database, so only this can prove that no event exists.
    pub async fn confirm_end(
        &self,
        min_time_us: u64,
        fetch_end: impl Future<Output = Result<FeedPosition, RequestError>>,
    ) -> Result<FeedPosition, RequestError> {
        let find_confirmation =
            || self.feed.confirmed_end.lock().filter(|&(start_us, _)| start_us > min_time_us);
        // The lock is not FIFO, so a wait for it can last for many requests.
        if let Some((_, position)) = find_confirmation() {
            return Ok(position);
        }
        let _guard = self.feed.confirmation_lock.lock().await;
        if let Some((_, position)) = find_confirmation() {
            return Ok(position);
        }
        let start_us = self.hub.read_clock_us();
        let position = fetch_end.await?;
        *self.feed.confirmed_end.lock() = Some((start_us, position));
        Ok(position)
    }
}
