//! Reads from the window of a feed.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::{self, BoxFuture, Either, Shared, WeakShared};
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
                            .read_backlog(None, self.feed.id, after, &filter, PAGE_EVENT_COUNT, usize::MAX)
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
        fetch_end: impl Future<Output = Result<FeedPosition, RequestError>> + Send + 'static,
    ) -> Result<FeedPosition, RequestError> {
        let (mut fetch_end, mut has_waited) = (Some(fetch_end), false);
        loop {
            let (start_us, request) = {
                let mut state = self.feed.end_confirmations.lock();
                if let Some((_, position)) = state.confirmed.filter(|&(start_us, _)| start_us > min_time_us) {
                    return Ok(position);
                }
                state.join_request(self.hub.read_clock_us(), &mut fetch_end)
            };
            // Any waiter polls the request, so one whose client does not read delays no other.
            let result = request.await;
            self.feed.end_confirmations.lock().record_result(start_us, &result);
            // A request that follows an awaited one has started after this call.
            if std::mem::replace(&mut has_waited, true) || start_us > min_time_us || fetch_end.is_none() {
                return match (result, fetch_end) {
                    // A final error may concern only the token of the other reader.
                    (Err(RequestError::Unknown(cause)), Some(fetch_end)) if !cause.reason.is_retryable() => {
                        fetch_end.await
                    }
                    (result, _) => result,
                };
            }
        }
    }
}

type EndRequest = BoxFuture<'static, Result<FeedPosition, RequestError>>;

/// The requests of [`FeedReader::confirm_end`] for one feed, each with its start time.
#[derive(Default)]
pub(crate) struct EndConfirmations {
    confirmed: Option<(u64, FeedPosition)>,
    /// It ends with its last waiter.
    running: Option<(u64, WeakShared<EndRequest>)>,
}

impl EndConfirmations {
    /// Returns the running request, or else starts `fetch_end`.
    fn join_request(
        &mut self,
        now_us: u64,
        fetch_end: &mut Option<impl Future<Output = Result<FeedPosition, RequestError>> + Send + 'static>,
    ) -> (u64, Shared<EndRequest>) {
        let running =
            self.running.as_ref().and_then(|(start_us, request)| Some((*start_us, request.upgrade()?)));
        running.filter(|(_, request)| request.peek().is_none()).unwrap_or_else(|| {
            let request =
                fetch_end.take().expect("a reader returns the result of its own request").boxed().shared();
            self.running = request.downgrade().map(|request| (now_us, request));
            (now_us, request)
        })
    }

    fn record_result(&mut self, start_us: u64, result: &Result<FeedPosition, RequestError>) {
        if let Ok(position) = result
            && self.confirmed.is_none_or(|(confirmed_us, _)| confirmed_us <= start_us)
        {
            self.confirmed = Some((start_us, *position));
        }
    }
}
