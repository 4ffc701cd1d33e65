//! Pages from the shard that the subscribers outside a window share.
//!
//! Subscribers start together, or fall behind together, so their positions are close. A subscriber waits for a fetch that
//! may cover its position, and a fetched page stays for a second. Each page proves its history like a window. A subscriber
//! ignores the pages that a smaller `limit` than its own truncates.
//!
//! One page per round trip can be less than the rate of a feed in another region. So its next pages are *read ahead*.
//! The position at which such a page starts is unknown, so it repeats the last event of its predecessor, which proves its history.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::fast::FixedState;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use kuroshio_admission::{Reservation, ShareTable, compute_free_bytes, compute_holder_bytes};
use kuroshio_proto::limits::{FEED_PAGE_BYTES, RESERVED_FEED_PAGE_BYTES};
use kuroshio_proto::{
    ChangesRequest, DatabaseId, FeedFilter, FeedPosition, RequestError, Unknown, UnknownReason,
};
use parking_lot::Mutex;

use crate::event::{PageBuilder, confirms_position};
use crate::key_index::KeyIndex;
use crate::{EventPage, FeedHub, FeedId, PAGE_EVENT_COUNT, SharedEvent};

const RETENTION: Duration = Duration::from_secs(1);
/// A page that is read ahead waits for the reader of the earlier ones.
const READ_AHEAD_RETENTION: Duration = Duration::from_secs(5);
/// The pages from a reader's position that are present or in flight.
const READ_AHEAD_PAGE_COUNT: usize = 5;
/// The use of the budget for pages up to which a page is retained, and up to which a fetch starts. Streams and relays need the rest.
const MAX_RETENTION_PERCENT: usize = 40;
const MAX_FETCH_PERCENT: usize = 50;
/// The most fetches of one limit class for a feed, which every read scans, and for all local or all distant feeds.
/// Databases and tokens share the latter as they share memory.
const MAX_FEED_FETCH_COUNT: usize = 64;
const MAX_NODE_FETCH_COUNT: usize = 1024;
/// The part of a feed's count up to which pages are read ahead.
const MAX_READ_AHEAD_PERCENT: usize = 50;
/// The events that a reader tests one by one before it uses the index of a page.
const UNINDEXED_EVENT_COUNT: usize = 256;

/// Returns the order of magnitude of `limit`. Each has its own number of fetches, so that small pages exclude no large one.
fn get_limit_class(limit: u32) -> usize {
    limit.clamp(1, PAGE_EVENT_COUNT).ilog10() as usize
}

/// The consecutive events that follow `start`.
struct BacklogPage {
    start: FeedPosition,
    events: Vec<Arc<SharedEvent>>,
    /// Whether the shard had no further event.
    is_last: bool,
    size_bytes: usize,
    /// The size with the encodings that readers add. `reservation` covers those from the first read of a page that was read ahead.
    memory_bytes: usize,
    reservation: Mutex<Reservation>,
    /// Whether a reader that selects few keys has tested the events. The next one builds `key_index`.
    was_scanned: AtomicBool,
    key_index: OnceLock<KeyIndex>,
}

impl BacklogPage {
    fn get_end_sequence(&self) -> u64 {
        self.start.sequence + self.events.len() as u64
    }

    /// Returns the number of events like these that leave a quarter of a page for larger ones, and one for the overlap.
    fn estimate_stride(&self) -> u32 {
        let event_count = FEED_PAGE_BYTES / 4 * 3 * self.events.len() / self.size_bytes.max(1);
        event_count.min(PAGE_EVENT_COUNT as usize - 1) as u32
    }

    /// Returns the number of events like these of which `filter` delivers about `limit`.
    fn estimate_scan_limit(&self, filter: &FeedFilter, limit: u32) -> u32 {
        const SAMPLE_EVENT_COUNT: usize = 128;
        /// The growth of the scan beyond a sample without a selected event.
        const GROWTH_FACTOR: usize = 8;
        let sample = self.events.iter().take(SAMPLE_EVENT_COUNT);
        let selected_count = sample.clone().filter(|shared| shared.matches_filter(filter)).count();
        let ratio = GROWTH_FACTOR * sample.len() / (GROWTH_FACTOR * selected_count + 1);
        // Rounded, because each increase discards the pages that are read ahead.
        limit.saturating_mul(ratio.next_power_of_two() as u32)
    }

    /// Passes the events that follow `after` to `builder`, which has `filter`. Returns whether all of them fit.
    fn copy_events(&self, after: FeedPosition, filter: &FeedFilter, builder: &mut PageBuilder) -> bool {
        let events = self.get_events_after(after);
        // A reader that selects many events has filled its page before the index could help.
        let (first_events, events) = events.split_at(events.len().min(UNINDEXED_EVENT_COUNT));
        if !builder.append_events(first_events.iter().cloned()) {
            return false;
        }
        if events.is_empty() || !filter.is_selective() || !self.was_scanned.swap(true, Relaxed) {
            return builder.append_events(events.iter().cloned());
        }
        let key_index = self.key_index.get_or_init(|| KeyIndex::new(&self.events));
        let candidates = key_index.find_candidates(&self.events, filter, self.events.len() - events.len());
        // The omitted event before each candidate, and the last event, supply the position at which the page ends.
        let mut indexes =
            Vec::from_iter(candidates.iter().flat_map(|&index| [index.saturating_sub(1), index]));
        indexes.push(self.events.len() - 1);
        indexes.retain(|&index| index >= self.events.len() - events.len());
        indexes.dedup();
        builder.append_events(indexes.into_iter().map(|index| self.events[index].clone()))
    }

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

enum FetchKind {
    /// A read waits for the page.
    Awaited,
    ReadAhead {
        reader_limit: u32,
    },
}

/// Whether the feed is distant, and the class of the reader's limit.
type FetchPool = (bool, usize);

#[derive(Clone)]
struct Fetch {
    id: u64,
    start: FeedPosition,
    limit: u32,
    /// The `limit` of the read that started the fetch. A page that is read ahead may request fewer events, because of their size.
    reader_limit: u32,
    pool: FetchPool,
    /// The token of the read that started the fetch.
    holder: Option<u64>,
    result: Shared<oneshot::Receiver<PageResult>>,
}

impl Fetch {
    fn get_page(&self) -> Option<Arc<BacklogPage>> {
        self.result.clone().now_or_never()?.ok()?.ok()
    }

    /// Returns the last sequence number that the page has, or may have when it arrives.
    fn get_end_sequence(&self) -> u64 {
        self.get_page()
            .map_or(self.start.sequence.saturating_add(self.limit.into()), |page| page.get_end_sequence())
    }

    /// Returns whether a read with `limit` would get no longer page from its own fetch.
    fn satisfies_limit(&self, limit: u32) -> bool {
        self.reader_limit >= limit.min(PAGE_EVENT_COUNT)
            || self.get_page().is_some_and(|page| page.events.len() < self.limit as usize)
    }

    /// Returns whether the page has an event after `after`, or may have one when it arrives.
    fn may_continue(&self, after: FeedPosition) -> bool {
        match self.result.clone().now_or_never() {
            Some(Ok(Ok(page))) => !page.get_events_after(after).is_empty(),
            Some(_) => false,
            None => {
                confirms_position(self.start, after)
                    || after
                        .sequence
                        .checked_sub(self.start.sequence)
                        .is_some_and(|count| (1..self.limit.into()).contains(&count))
            }
        }
    }
}

/// The running and the recent fetches of each feed. No list is empty.
#[derive(Default)]
pub(crate) struct Backlog {
    fetches: HashMap<FeedId, Vec<Fetch>, FixedState>,
    fetch_count: u64,
    /// The numbers of `fetches`.
    pool_counts: ShareTable<FetchPool>,
    database_counts: ShareTable<(FetchPool, DatabaseId)>,
    token_counts: ShareTable<(FetchPool, Option<u64>)>,
}

impl Backlog {
    fn iter_fetches(&self, feed: FeedId) -> impl Iterator<Item = &Fetch> {
        self.fetches.get(&feed).into_iter().flatten()
    }

    fn remove_fetches(&mut self, feed: FeedId, is_removed: impl Fn(&Fetch) -> bool) {
        let Some(fetches) = self.fetches.get_mut(&feed) else { return };
        for fetch in fetches.extract_if(.., |fetch| is_removed(fetch)) {
            self.pool_counts.release_bytes(fetch.pool, 1);
            self.database_counts.release_bytes((fetch.pool, feed.route.database), 1);
            self.token_counts.release_bytes((fetch.pool, fetch.holder), 1);
        }
        if fetches.is_empty() {
            self.fetches.remove(&feed);
        }
    }

    /// Returns the number of further fetches of the token `holder` that fit in `pool`, and in `percent` of the count of `feed`.
    fn count_free_fetches(
        &self,
        holder: Option<u64>,
        feed: FeedId,
        pool: FetchPool,
        percent: usize,
    ) -> usize {
        let feed_count = self.iter_fetches(feed).filter(|fetch| fetch.pool == pool).count();
        let holder_count = compute_holder_bytes(
            self.database_counts.get_bytes((pool, feed.route.database)),
            self.token_counts.get_bytes((pool, holder)),
        );
        let free_count =
            compute_free_bytes(MAX_NODE_FETCH_COUNT, self.pool_counts.get_bytes(pool), holder_count);
        free_count.min((MAX_FEED_FETCH_COUNT * percent / 100).saturating_sub(feed_count))
    }

    /// Returns the longest page that has the event at `after` and ends before the feed, so that its reader is catching up.
    fn find_continued_page(&self, feed: FeedId, after: FeedPosition) -> Option<Arc<BacklogPage>> {
        let pages = self.iter_fetches(feed).filter_map(Fetch::get_page).filter(|page| {
            !page.is_last && page.start.sequence < after.sequence && after.sequence <= page.get_end_sequence()
        });
        pages.max_by_key(|page| page.events.len())
    }
}

impl FeedHub {
    /// Like [`crate::FeedReader::copy_page`], for a position outside the window. Also returns whether the page ends at a recent end
    /// of the feed, which may be from before this call. The fetches that it starts count toward the token `holder`.
    pub async fn read_backlog(
        self: &Arc<Self>,
        holder: Option<u64>,
        feed: FeedId,
        after: FeedPosition,
        filter: &FeedFilter,
        limit: u32,
        max_bytes: usize,
    ) -> Result<(EventPage, bool), RequestError> {
        let continued_page = self.backlog.lock().find_continued_page(feed, after);
        let (scan_limit, stride) = continued_page.map_or((limit, None), |page| {
            (page.estimate_scan_limit(filter, limit), Some(page.estimate_stride()))
        });
        if stride.is_some() {
            self.read_ahead(holder, feed, after, scan_limit);
        }
        // Events of unknown size count as small, because a few needless reservations stop all read-ahead.
        let (scan_limit, stride) = (scan_limit.min(PAGE_EVENT_COUNT), stride.unwrap_or(PAGE_EVENT_COUNT));
        let page = self.wait_for_backlog_page(holder, feed, after, scan_limit, stride).await?;
        page.reservation.lock().resize_to_bulk(page.memory_bytes)?;
        // An empty page completes the history id of a bare sequence number.
        let start = if page.events.is_empty() { page.start } else { after };
        let mut builder = PageBuilder::new(start, filter, limit, max_bytes);
        let is_complete = page.copy_events(after, filter, &mut builder);
        Ok((builder.page, is_complete && page.is_last))
    }

    fn is_distant(&self, feed: FeedId) -> bool {
        feed.route.shard.get_region() != self.node.get_region()
    }

    fn get_pool(&self, feed: FeedId, limit: u32) -> FetchPool {
        (self.is_distant(feed), get_limit_class(limit))
    }

    /// Returns the number of pages of all backlogs that are retained or in flight.
    pub fn count_backlog_pages(&self) -> usize {
        self.backlog.lock().fetches.values().map(Vec::len).sum()
    }

    /// Fetches the pages of up to `limit` events that follow `after` in a feed of another region, as far as the budget
    /// permits. Returns whether [`Self::read_backlog`] will find the first.
    pub fn read_ahead(
        self: &Arc<Self>,
        holder: Option<u64>,
        feed: FeedId,
        after: FeedPosition,
        limit: u32,
    ) -> bool {
        if !self.is_distant(feed) {
            return false;
        }
        let count_free_pages = |backlog: &Backlog| {
            let max_bytes = self.memory.pages.get_max_bytes() / 100 * MAX_RETENTION_PERCENT;
            let free_bytes = max_bytes.saturating_sub(self.memory.pages.get_reserved_bytes());
            (free_bytes / RESERVED_FEED_PAGE_BYTES).min(backlog.count_free_fetches(
                holder,
                feed,
                self.get_pool(feed, limit),
                MAX_READ_AHEAD_PERCENT,
            ))
        };
        let mut backlog = self.backlog.lock();
        let is_read = |page: &Arc<BacklogPage>| page.get_end_sequence() == after.sequence;
        // A poller that takes whole pages always finds the next one in flight, so the previous one gives the size of the events.
        let read_page = backlog.iter_fetches(feed).filter_map(Fetch::get_page).find(is_read);
        let mut stride = read_page.map_or(0, |page| page.estimate_stride());
        if count_free_pages(&backlog) < READ_AHEAD_PAGE_COUNT {
            backlog.remove_fetches(feed, |fetch| fetch.get_page().as_ref().is_some_and(is_read));
        }
        let (mut free_count, mut end) = (count_free_pages(&backlog), after.sequence);
        for index in 0..READ_AHEAD_PAGE_COUNT {
            let position = if index == 0 { after } else { end.into() };
            let fetches = (backlog.iter_fetches(feed))
                .filter(|fetch| fetch.may_continue(position) && fetch.satisfies_limit(limit));
            let fetch = match fetches.max_by_key(|fetch| fetch.get_end_sequence()).cloned() {
                Some(fetch) => fetch,
                None if free_count == 0 || (index > 0 && stride == 0) => return index > 0,
                None => {
                    free_count -= 1;
                    let (start, page_limit) = if index == 0 {
                        (after, limit.min(PAGE_EVENT_COUNT))
                    } else {
                        ((end - 1).into(), limit.min(stride) + 1)
                    };
                    let kind = FetchKind::ReadAhead { reader_limit: limit };
                    self.start_fetch(&mut backlog, (holder, feed), start, page_limit, stride, kind)
                }
            };
            match fetch.get_page() {
                Some(page) if page.is_last => break,
                Some(page) => stride = page.estimate_stride(),
                None => {}
            }
            end = fetch.get_end_sequence();
        }
        true
    }

    /// Returns a page that starts at `after`, or has an event that follows it.
    async fn wait_for_backlog_page(
        self: &Arc<Self>,
        holder: Option<u64>,
        feed: FeedId,
        after: FeedPosition,
        limit: u32,
        stride: u32,
    ) -> PageResult {
        // An earlier fetch may have found `after` beyond the end of the feed, so its error is not that of this call.
        let earlier_fetch_count = self.backlog.lock().fetch_count;
        // A page may end early. Waiting for each successor could take many round trips, so only one such wait is risked.
        let mut needs_same_start = false;
        loop {
            let fetch = {
                let mut backlog = self.backlog.lock();
                let usable =
                    backlog.iter_fetches(feed).filter(|fetch| fetch.start == after || !needs_same_start);
                let usable = usable.filter(|fetch| fetch.may_continue(after) && fetch.satisfies_limit(limit));
                match usable.min_by_key(|fetch| fetch.id).cloned() {
                    Some(fetch) => fetch,
                    None if backlog.count_free_fetches(holder, feed, self.get_pool(feed, limit), 100)
                        == 0 =>
                    {
                        let message =
                            format!("the node has the maximum number of feed pages for limit {limit}");
                        return Err(Unknown::new(UnknownReason::Overloaded, message).into());
                    }
                    None => self.start_fetch(
                        &mut backlog,
                        (holder, feed),
                        after,
                        limit,
                        stride,
                        FetchKind::Awaited,
                    ),
                }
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

    /// `stride` predicts the size of the events, as in [`BacklogPage::estimate_stride`].
    fn start_fetch(
        self: &Arc<Self>,
        backlog: &mut Backlog,
        (holder, feed): (Option<u64>, FeedId),
        start: FeedPosition,
        limit: u32,
        stride: u32,
        kind: FetchKind,
    ) -> Fetch {
        let (is_read_ahead, reader_limit) = match kind {
            FetchKind::Awaited => (false, limit),
            FetchKind::ReadAhead { reader_limit } => (true, reader_limit),
        };
        let expected_bytes = limit as usize * (FEED_PAGE_BYTES / 4 * 3) / stride.max(1) as usize;
        backlog.fetch_count += 1;
        let (hub, id, (sender, receiver)) = (self.clone(), backlog.fetch_count, oneshot::channel());
        let run_fetch = async move {
            let result = hub.fetch_backlog_page(feed, start, limit, is_read_ahead, expected_bytes).await;
            let is_retained = result.as_ref().is_ok_and(|page| !page.events.is_empty())
                && (is_read_ahead || hub.is_page_budget_within(MAX_RETENTION_PERCENT));
            if sender.send(result).is_ok() && is_retained {
                hub.cluster.sleep_for(if is_read_ahead { READ_AHEAD_RETENTION } else { RETENTION }).await;
            }
            hub.backlog.lock().remove_fetches(feed, |fetch| fetch.id == id);
        };
        self.host.spawn_task(run_fetch.boxed());
        let pool = self.get_pool(feed, reader_limit);
        let fetch = Fetch { id, start, limit, reader_limit, pool, holder, result: receiver.shared() };
        backlog.fetches.entry(feed).or_default().push(fetch.clone());
        backlog.pool_counts.add_bytes(pool, 1);
        backlog.database_counts.add_bytes((pool, feed.route.database), 1);
        backlog.token_counts.add_bytes((pool, holder), 1);
        fetch
    }

    async fn fetch_backlog_page(
        self: &Arc<Self>,
        feed: FeedId,
        start: FeedPosition,
        limit: u32,
        is_read_ahead: bool,
        expected_bytes: usize,
    ) -> PageResult {
        if !self.is_page_budget_within(MAX_FETCH_PERCENT) {
            let message = format!("feed pages use more than {MAX_FETCH_PERCENT}% of their memory budget");
            return Err(Unknown::new(UnknownReason::Overloaded, message).into());
        }
        let prefers_follower = self.find_feed(feed).is_some_and(|reader| reader.is_busy());
        let request = ChangesRequest { limit, prefers_follower, ..ChangesRequest::default() };
        let page = self.poll_shard(feed, request.with_position(start), expected_bytes).await?;
        let start = if page.events.is_empty() { page.position } else { start };
        let events: Vec<_> = page.events.into_iter().map(SharedEvent::new).collect();
        let size_bytes: usize = events.iter().map(|event| event.get_size_bytes()).sum();
        let is_last = events.len() < limit as usize && size_bytes < FEED_PAGE_BYTES;
        let mut reservation = self.memory.pages.create_reservation(None);
        let memory_bytes = events.iter().map(|event| event.get_memory_bytes()).sum();
        reservation.resize_to_bulk(if is_read_ahead { size_bytes } else { memory_bytes })?;
        Ok(Arc::new(BacklogPage {
            start,
            events,
            is_last,
            size_bytes,
            memory_bytes,
            reservation: Mutex::new(reservation),
            was_scanned: AtomicBool::new(false),
            key_index: OnceLock::new(),
        }))
    }

    fn is_page_budget_within(&self, percent: usize) -> bool {
        self.memory.pages.get_reserved_bytes() <= self.memory.pages.get_max_bytes() / 100 * percent
    }
}
