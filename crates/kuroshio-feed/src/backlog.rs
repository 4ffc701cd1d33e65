//! Pages from the shard that the subscribers outside a window share.
//!
//! Subscribers start together, or fall behind together, so their positions are close. A subscriber waits for a fetch that
//! may cover its position, and a fetched page stays for a second. Each page proves its history like a window.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use kuroshio_budget::Reservation;
use kuroshio_proto::limits::FEED_PAGE_BYTES;
use kuroshio_proto::{ChangesRequest, FeedFilter, FeedPosition, RequestError, Unknown, UnknownReason};

use crate::event::{PageBuilder, confirms_position};
use crate::{EventPage, FeedHub, FeedId, PAGE_EVENT_COUNT, SharedEvent};

const RETENTION: Duration = Duration::from_secs(1);
/// The use of the budget for pages up to which a page is retained, and up to which a fetch starts. Streams and relays need the rest.
const MAX_RETENTION_PERCENT: usize = 40;
const MAX_FETCH_PERCENT: usize = 50;

/// The consecutive events that follow `start`.
struct BacklogPage {
    start: FeedPosition,
    events: Vec<Arc<SharedEvent>>,
    /// Whether the shard had no further event.
    is_last: bool,
    _reservation: Reservation,
}

impl BacklogPage {
    /// Returns the events that follow `after`. There are none if the page lacks that position.
    fn get_events_after(&self, after: FeedPosition) -> &[Arc<SharedEvent>] {
        let known_count = after.sequence.checked_sub(self.start.sequence);
        let Some((known, later)) = known_count.and_then(|count| self.events.split_at_checked(count as usize))
        else {
            return &[];
        };
        let position = known.last().map_or(self.start, |shared| shared.event.get_position());
        if confirms_position(position, after) { later } else { &[] }
    }
}

type PageResult = Result<Arc<BacklogPage>, RequestError>;

#[derive(Clone)]
struct Fetch {
    id: u64,
    start: FeedPosition,
    limit: u32,
    result: Shared<oneshot::Receiver<PageResult>>,
}

impl Fetch {
    /// Returns whether the page has an event after `after`, or may have one when it arrives.
    fn may_continue(&self, after: FeedPosition) -> bool {
        match self.result.clone().now_or_never() {
            Some(Ok(Ok(page))) => !page.get_events_after(after).is_empty(),
            Some(_) => false,
            None => {
                after.sequence.checked_sub(self.start.sequence).is_some_and(|count| count < self.limit.into())
            }
        }
    }
}

/// The running and the recent fetches of each feed. No list is empty.
#[derive(Default)]
pub(crate) struct Backlog {
    fetches: HashMap<FeedId, Vec<Fetch>, FixedState>,
    fetch_count: u64,
}

impl FeedHub {
    /// Like [`crate::FeedReader::copy_page`], for a position outside the window. Also returns whether the page ends at a recent end
    /// of the feed, which may be from before this call.
    pub async fn read_backlog(
        self: &Arc<Self>,
        feed: FeedId,
        after: FeedPosition,
        filter: &FeedFilter,
        limit: u32,
        max_bytes: usize,
    ) -> Result<(EventPage, bool), RequestError> {
        let page = self.wait_for_backlog_page(feed, after, limit.min(PAGE_EVENT_COUNT)).await?;
        // An empty page completes the history id of a bare sequence number.
        let start = if page.events.is_empty() { page.start } else { after };
        let mut builder = PageBuilder::new(start, filter, limit, max_bytes);
        let is_complete = builder.append_events(page.get_events_after(after).iter().cloned());
        Ok((builder.page, is_complete && page.is_last))
    }

    /// Returns a page that starts at `after`, or has an event that follows it.
    async fn wait_for_backlog_page(
        self: &Arc<Self>,
        feed: FeedId,
        after: FeedPosition,
        limit: u32,
    ) -> PageResult {
        // An earlier fetch may have found `after` beyond the end of the feed, so its error is not that of this call.
        let earlier_fetch_count = self.backlog.lock().fetch_count;
        // A page may end early. Waiting for each successor could take many round trips, so only one such wait is risked.
        let mut needs_same_start = false;
        loop {
            let fetch = {
                let mut backlog = self.backlog.lock();
                let fetches = backlog.fetches.get(&feed).into_iter().flatten();
                let usable = fetches.filter(|fetch| fetch.start == after || !needs_same_start);
                let found =
                    usable.filter(|fetch| fetch.may_continue(after)).min_by_key(|fetch| fetch.id).cloned();
                found.unwrap_or_else(|| self.start_fetch(&mut backlog, feed, after, limit))
            };
            // The node has stopped the task of the fetch.
            let Ok(result) = fetch.result.await else { return std::future::pending().await };
            if (fetch.start == after && (result.is_ok() || fetch.id > earlier_fetch_count))
                || result.as_ref().is_ok_and(|page| !page.get_events_after(after).is_empty())
            {
                return result;
            }
            needs_same_start = true;
        }
    }

    fn start_fetch(
        self: &Arc<Self>,
        backlog: &mut Backlog,
        feed: FeedId,
        start: FeedPosition,
        limit: u32,
    ) -> Fetch {
        backlog.fetch_count += 1;
        let (hub, id, (sender, receiver)) = (self.clone(), backlog.fetch_count, oneshot::channel());
        let run_fetch = async move {
            let result = hub.fetch_backlog_page(feed, start, limit).await;
            let is_retained = result.as_ref().is_ok_and(|page| !page.events.is_empty())
                && hub.is_page_budget_within(MAX_RETENTION_PERCENT);
            if sender.send(result).is_ok() && is_retained {
                hub.cluster.sleep_for(RETENTION).await;
            }
            let feeds = &mut hub.backlog.lock().fetches;
            let fetches = feeds.get_mut(&feed).expect("only this task removes its fetch");
            fetches.retain(|fetch| fetch.id != id);
            if fetches.is_empty() {
                feeds.remove(&feed);
            }
        };
        self.host.spawn_task(run_fetch.boxed());
        let fetch = Fetch { id, start, limit, result: receiver.shared() };
        backlog.fetches.entry(feed).or_default().push(fetch.clone());
        fetch
    }

    async fn fetch_backlog_page(
        self: &Arc<Self>,
        feed: FeedId,
        start: FeedPosition,
        limit: u32,
    ) -> PageResult {
        if !self.is_page_budget_within(MAX_FETCH_PERCENT) {
            let message = format!("feed pages use more than {MAX_FETCH_PERCENT}% of their memory budget");
            return Err(Unknown::new(UnknownReason::Overloaded, message).into());
        }
        let prefers_follower = self.find_feed(feed).is_some_and(|reader| reader.is_busy());
        let request = ChangesRequest { limit, prefers_follower, ..ChangesRequest::default() };
        let page = self.poll_shard(feed, request.with_position(start), true).await?;
        let start = if page.events.is_empty() { page.position } else { start };
        let events: Vec<_> = page.events.into_iter().map(SharedEvent::new).collect();
        let size_bytes: usize = events.iter().map(|event| event.get_size_bytes()).sum();
        let is_last = events.len() < limit as usize && size_bytes < FEED_PAGE_BYTES;
        let mut reservation = self.memory.pages.create_reservation(None);
        reservation.resize_to_bulk(events.iter().map(|event| event.get_memory_bytes()).sum())?;
        Ok(Arc::new(BacklogPage { start, events, is_last, _reservation: reservation }))
    }

    fn is_page_budget_within(&self, percent: usize) -> bool {
        self.memory.pages.get_reserved_bytes() <= self.memory.pages.get_max_bytes() / 100 * percent
    }
}
