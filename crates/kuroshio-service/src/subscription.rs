//! Long polls and streams of the change feed.
//!
//! A subscriber reads the node's shared backlog until it has caught up, and then the *tail*, its shared window of the feed. If either
//! fails, the shard gives the exact answer. All sources deliver consecutive events from the subscriber's own position, so switching between them neither
//! skips nor repeats one. The token is authenticated again before each page is delivered.

use std::hash::BuildHasher;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kuroshio_admission::MemoryPriority;
use kuroshio_catalog::{Access, AuthorizedDatabase, Incarnation, build_not_found_error};
use kuroshio_feed::{EventPage, FEED_TASK_BYTES, FeedId, FeedReader, PAGE_EVENT_COUNT, SharedEvent};
use kuroshio_proto::limits::FEED_PAGE_BYTES;
use kuroshio_proto::{
    ChangesRequest, ChangesResponse, FeedFilter, FeedPosition, RequestError, Unknown, UnknownReason,
};

use super::stream_pages::{StreamPager, compute_max_page_bytes};
use super::{PageStream, Reservation, Service, ServiceHost, Session};

/// A poll that waits less reads from the shard: the confirmation of its empty page would take a round trip as well.
const MIN_SHARED_WAIT_MS: u32 = 1000;
/// The time for which a poll on a stopping gateway waits for the answer of the shard.
const SHUTDOWN_POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// The memory of one key of a filter, with its entry in the index of a tail, besides its bytes.
const FILTER_KEY_BYTES: usize = 256;

/// Consecutive events of one database.
pub struct FeedPage {
    /// The events, without those and the changes that the subscriber's filter omits.
    pub events: Vec<Arc<SharedEvent>>,
    /// The position after the last event, omitted or not.
    pub position: FeedPosition,
    /// Has about the size of `events`. The page's encoding takes it over.
    pub reservation: Reservation,
}

impl FeedPage {
    /// Returns the page of `events`, which is at `position` if there are none.
    pub(crate) fn new(
        position: FeedPosition,
        events: Vec<Arc<SharedEvent>>,
        reservation: Reservation,
    ) -> Self {
        let position = events.last().map_or(position, |shared| shared.event.get_position());
        Self { events, position, reservation }
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        self.events.iter().map(|event| event.get_size_bytes()).sum()
    }

    /// Returns whether the shard ended this page before `limit` events and before its size limit.
    pub(crate) fn is_short(&self, limit: u32) -> bool {
        self.events.len() < limit as usize && self.get_size_bytes() < FEED_PAGE_BYTES
    }
}

/// One reader of a database's change feed.
pub(crate) struct Subscription {
    pub(crate) service: Arc<Service>,
    pub(crate) session: Session,
    name: Arc<str>,
    /// The database of that name to which `after` belongs. `None` before the first page.
    incarnation: Option<Incarnation>,
    after: FeedPosition,
    limit: u32,
    /// Applied by the gateway, because only the size of an unfiltered page shows whether it is the last.
    filter: FeedFilter,
    /// Covers the `filter` of a stream.
    _filter_reservation: Option<Reservation>,
    tail: Option<FeedReader>,
    /// `None` for a long poll, whose page counts as the result of a request.
    pager: Option<StreamPager>,
    /// The start of the first of a stream's consecutive fetches that reached no leader.
    pub(crate) outage_start_time: Option<Instant>,
}

/// The router keeps the poll of a subscriber that has gone, so the token keeps a part of the request's memory until `deadline`.
struct PollGuard {
    host: Arc<dyn ServiceHost>,
    /// An empty reservation, or `None` once the poll has ended.
    share: Option<Reservation>,
    deadline: Instant,
}

impl Drop for PollGuard {
    fn drop(&mut self) {
        if let Some(mut reservation) = self.share.take() {
            reservation.force_bytes(FEED_TASK_BYTES);
            let (host, deadline) = (self.host.clone(), self.deadline);
            self.host.spawn_task(Box::pin(async move {
                host.sleep_until(deadline).await;
                drop(reservation);
            }));
        }
    }
}

impl Service {
    /// Authorizes and validates `request`, and returns one page of the feed of the database `name`.
    pub async fn poll_changes(
        self: &Arc<Self>,
        session: Session,
        name: &str,
        request: ChangesRequest,
    ) -> Result<FeedPage, RequestError> {
        session.authorize_access(name, Access::Read)?;
        request.validate_limits()?;
        let _filter_reservation = self.reserve_filter(&session, &request.filter)?;
        // At the shard, an omitted event would end the wait.
        let min_wait_ms = if request.filter.omits_empty_events() { 1 } else { MIN_SHARED_WAIT_MS };
        let Some(after) = request.get_position().filter(|_| request.wait_ms >= min_wait_ms) else {
            let page = self.poll_shard(&session, name, request).await;
            let result = self.release_page(&session, name, page).await;
            self.verify_session(&session)?;
            return result;
        };
        let deadline = self.host.read_time() + Duration::from_millis(request.wait_ms.into());
        let mut subscription =
            Subscription::new(self, session, name, after, request.limit, request.build_filter());
        if let Some(page) = self.shutdown.run_until_cancelled(subscription.wait_for_page(deadline)).await {
            return page;
        }
        let result = self.host.run_for(SHUTDOWN_POLL_TIMEOUT, Box::pin(subscription.fetch_page(0))).await;
        let result =
            result.ok_or_else(|| Unknown::new(UnknownReason::Unavailable, "the gateway is shutting down"))?;
        subscription.deliver_page(result.map(|(page, _)| page)).await
    }

    async fn poll_shard(
        &self,
        session: &Session,
        name: &str,
        mut request: ChangesRequest,
    ) -> Result<FeedPage, RequestError> {
        let (start_time, wait_ms) = (self.host.read_time(), request.wait_ms);
        loop {
            request.wait_ms =
                wait_ms.saturating_sub(self.host.measure_elapsed(start_time).as_millis() as u32);
            let fetch = pin!(async {
                self.fetch_page(session, &self.resolve_feed(session, name).await?, request.clone()).await
            });
            if let Some(result) = self.run_until_move(name, fetch).await {
                return result;
            }
        }
    }

    fn reserve_filter(&self, session: &Session, filter: &FeedFilter) -> Result<Option<Reservation>, Unknown> {
        if filter.selects_all_keys() {
            return Ok(None);
        }
        let mut reservation = self.create_feed_reservation(session);
        let keys = filter.get_keys().iter().chain(filter.get_prefixes());
        reservation.add_bytes(keys.map(|key| FILTER_KEY_BYTES + key.len()).sum())?;
        Ok(Some(reservation))
    }

    /// Returns the `result` of a fetch in its turn, and under a token lease, which may have expired during the waits.
    async fn release_page(
        &self,
        session: &Session,
        name: &str,
        result: Result<FeedPage, RequestError>,
    ) -> Result<FeedPage, RequestError> {
        let (page, authentication) = (result?, Some(session.authentication));
        if !page.events.is_empty() {
            self.feed_share
                .wait_for_turn(self.token_hasher.hash_one(name), session.holder, page.get_size_bytes())
                .await;
        }
        if !page.events.is_empty() && !self.catalog.has_token_lease(authentication) {
            let shard = self.catalog.get_cached_database(name).map(|record| record.route.shard);
            self.catalog.acquire_token_lease(authentication, shard).await?;
        }
        Ok(page)
    }

    /// Locates the database `name` under a read lease, because a page with events passes no read barrier.
    async fn resolve_feed(&self, session: &Session, name: &str) -> Result<AuthorizedDatabase, RequestError> {
        let database = self.resolve_database(session, name, Access::Read).await?;
        self.catalog.acquire_read_lease(&database, self.request_timeout).await?;
        Ok(database)
    }

    async fn fetch_page(
        &self,
        session: &Session,
        database: &AuthorizedDatabase,
        request: ChangesRequest,
    ) -> Result<FeedPage, RequestError> {
        let mut reservation = self.create_reservation(session);
        let share_event = match request.includes_purges {
            true => SharedEvent::new,
            false => |event| Arc::new(SharedEvent::from_visible_changes(event)),
        };
        let ChangesResponse { events, position, .. } =
            self.fetch_changes(database, request, &mut reservation).await?;
        let mut page =
            FeedPage { events: events.into_iter().map(share_event).collect(), position, reservation };
        page.reservation.resize_to(page.get_size_bytes())?;
        Ok(page)
    }

    /// Starts a stream of the feed of the database `name` at the position of `request`, or at the latest one. It
    /// returns the first page without waiting, so that a trimmed position is refused before the stream starts.
    pub async fn open_subscription(
        self: &Arc<Self>,
        session: Session,
        name: &str,
        request: ChangesRequest,
    ) -> Result<(FeedPage, PageStream), RequestError> {
        session.authorize_access(name, Access::Read)?;
        request.validate_limits()?;
        let (filter, _filter_reservation) =
            (request.build_filter(), self.reserve_filter(&session, &request.filter)?);
        let start_stream = |session, after| Subscription {
            _filter_reservation,
            ..Subscription::new_stream(self, session, name, after, filter)
        };
        let Some(after) = request.get_position() else {
            let page = self.poll_changes(session.clone(), name, ChangesRequest::default()).await?;
            let subscription = start_stream(session, page.position);
            return Ok((subscription.build_empty_page(), subscription.into()));
        };
        let mut subscription = start_stream(session, after);
        let result = loop {
            if let Some(result) = self.run_until_move(name, pin!(subscription.read_first_page())).await {
                break result;
            }
        };
        let page = subscription.deliver_page(result).await?;
        Ok((page, subscription.into()))
    }
}

impl Subscription {
    /// Starts a stream of the changes of the database `name` at `after`.
    pub fn new_stream(
        service: &Arc<Service>,
        session: Session,
        name: &str,
        after: FeedPosition,
        filter: FeedFilter,
    ) -> Self {
        let pager = Some(StreamPager::default());
        Self { pager, ..Self::new(service, session, name, after, PAGE_EVENT_COUNT, filter) }
    }

    fn new(
        service: &Arc<Service>,
        session: Session,
        name: &str,
        after: FeedPosition,
        limit: u32,
        filter: FeedFilter,
    ) -> Self {
        Self {
            service: service.clone(),
            session,
            name: name.into(),
            incarnation: None,
            after,
            limit,
            filter,
            _filter_reservation: None,
            tail: None,
            pager: None,
            outage_start_time: None,
        }
    }

    pub(crate) async fn wait_for_page(&mut self, deadline: Instant) -> Result<FeedPage, RequestError> {
        let (service, name) = (self.service.clone(), self.name.clone());
        loop {
            let after = self.after;
            let Some(result) = service.run_until_move(&name, pin!(self.read_page(deadline))).await else {
                continue;
            };
            let page = self.deliver_page(result).await?;
            if !page.events.is_empty()
                || page.position.sequence == after.sequence
                || deadline <= service.host.read_time()
            {
                return Ok(page);
            }
        }
    }

    /// Authorizes the delivery of a page, and advances the position.
    async fn deliver_page(
        &mut self,
        result: Result<FeedPage, RequestError>,
    ) -> Result<FeedPage, RequestError> {
        let result = self.service.release_page(&self.session, &self.name, result).await;
        self.service.refresh_session(&mut self.session)?;
        self.session.authorize_access(&self.name, Access::Read)?;
        result.inspect(|page| self.after = page.position)
    }

    /// Locates the database of the earlier pages, and never its successor.
    async fn resolve_feed(&mut self) -> Result<AuthorizedDatabase, RequestError> {
        let database = self.service.resolve_feed(&self.session, &self.name).await?;
        if *self.incarnation.get_or_insert(database.get_incarnation()) != database.get_incarnation() {
            return Err(build_not_found_error(&self.name));
        }
        Ok(database)
    }

    /// Returns whether the database still has the revision of `feed`, and the session reaches it. After that, the events of
    /// `feed` may be those of a deleted database of the same name. Only the shard serves an event after its retention.
    fn is_shared_page_usable(&self, feed: FeedId, page: &EventPage) -> bool {
        let catalog = &self.service.catalog;
        let Some(record) = catalog.get_cached_database(&self.name) else { return false };
        let is_retained = |shared: &Arc<SharedEvent>| {
            catalog.estimate_time_ms().saturating_sub(shared.event.time_ms)
                < record.settings.feed_retention_ms
        };
        page.events.first().is_none_or(is_retained)
            && (catalog.authorize_database(&self.session.grant, &record))
                .is_ok_and(|database| feed.revision == database.min_revision)
    }

    /// Returns a position that was the latest of `database` at some time after `min_time_us`.
    async fn confirm_feed_end(
        &self,
        tail: &FeedReader,
        database: AuthorizedDatabase,
        min_time_us: u64,
    ) -> Result<FeedPosition, RequestError> {
        let service = self.service.clone();
        let fetch_end = async move {
            let request = ChangesRequest { limit: 1, ..ChangesRequest::default() };
            Ok(service
                .fetch_changes(&database, request, &mut service.memory.in_flight.create_reservation(None))
                .await?
                .position)
        };
        let service = &self.service;
        service
            .host
            .run_for(service.request_timeout, pin!(tail.confirm_end(min_time_us, fetch_end)))
            .await
            .ok_or_else(|| {
                let message =
                    format!("no leader confirmed the end of the feed within {:?}", service.request_timeout);
                Unknown::new(UnknownReason::Timeout, message)
            })?
    }

    /// Returns the tail if it holds the subscriber's position, or will reach it.
    async fn find_current_tail(
        &self,
        database: AuthorizedDatabase,
        start_us: u64,
    ) -> Result<Option<FeedReader>, RequestError> {
        let after = self.after;
        let Some(tail) = self.service.feeds.find_feed(get_feed_id(&database)) else { return Ok(None) };
        if tail.is_behind(after) {
            // The tail's next page is usually under way, but only the leader can tell that `after` exists.
            let end = tokio::select! {
                biased;
                () = tail.wait_for_position(after) => None,
                end = Box::pin(self.confirm_feed_end(&tail, database, start_us)) => Some(end?),
            };
            if end.is_some_and(|end| end.sequence > after.sequence || end.matches_position(after)) {
                return Ok(Some(tail));
            }
        }
        Ok(tail.has_position(after).then_some(tail))
    }

    async fn read_page(&mut self, deadline: Instant) -> Result<FeedPage, RequestError> {
        let start_us = self.service.feeds.read_clock_us();
        let is_catching_up =
            self.pager.as_mut().is_some_and(|pager| pager.record_page_request(self.service.host.read_time()));
        let database = self.resolve_feed().await?;
        let tail = match self.find_current_tail(database, start_us).await? {
            Some(tail) => tail,
            None => {
                let (page, is_short) =
                    match Box::pin(self.read_backlog(get_feed_id(&database), is_catching_up)).await? {
                        Some(page) => page,
                        None => self.fetch_page(0).await?,
                    };
                if let Some(pager) = self.pager.as_mut().filter(|_| !is_short) {
                    pager.record_full_page(self.service.host.read_time(), &page);
                }
                let join_tail = |priority| {
                    let (feed, holder) = (get_feed_id(&database), self.session.holder);
                    self.service.feeds.try_follow_feed(feed, page.position, holder, priority)
                };
                if page.position.sequence > self.after.sequence {
                    // On a busy database no page is empty, so a short page also means "caught up".
                    self.tail =
                        is_short.then(|| join_tail(MemoryPriority::Medium)).flatten().or(self.tail.take());
                    return Ok(page);
                }
                // Idle feeds leave memory to those with events, and to relays.
                let Some(tail) = join_tail(MemoryPriority::Bulk) else {
                    return self.wait_at_shard(deadline).await;
                };
                tail
            }
        };
        self.tail = Some(tail.clone());
        let start_sequence = self.after.sequence;
        // The omitted events may be trimmed by the time that a move, a shutdown or a failure interrupts this call.
        tail.wait_for_event(&mut self.after, &self.filter, self.service.host.sleep_until(deadline)).await;
        let mut page = tail.copy_page(self.after, &self.filter, self.limit, self.compute_page_bytes());
        // The empty page of a stream is only a keep-alive.
        if self.pager.is_none() && page.as_ref().is_some_and(|page| page.position.sequence == start_sequence)
        {
            // The lease may have expired during the wait.
            let database = self.resolve_feed().await?;
            let end = Box::pin(self.confirm_feed_end(&tail, database, start_us)).await?;
            page = page
                .filter(|_| end.matches_position(self.after))
                .map(|page| EventPage { position: end, ..page });
        }
        match page.filter(|page| self.is_shared_page_usable(tail.get_id(), page)) {
            Some(page) => self.reserve_page(page).await,
            // The tail has failed, is outdated, has passed `after` or has not reached it. The shard gives the exact answer.
            None => self.wait_at_shard(deadline).await,
        }
    }

    /// Returns the first page of a stream without waiting for an event. Selective streams that resume together share it.
    async fn read_first_page(&mut self) -> Result<FeedPage, RequestError> {
        if self.filter.is_selective() {
            let feed = get_feed_id(&self.resolve_feed().await?);
            if let Some((page, _)) = Box::pin(self.read_backlog(feed, false)).await? {
                return Ok(page);
            }
        }
        Ok(self.fetch_page(0).await?.0)
    }

    /// Returns the next page from a poll of this subscriber alone.
    async fn wait_at_shard(&mut self, deadline: Instant) -> Result<FeedPage, RequestError> {
        let mut guard = PollGuard {
            host: self.service.host.clone(),
            share: Some(self.service.create_feed_reservation(&self.session)),
            deadline,
        };
        let result = self
            .fetch_page(deadline.saturating_duration_since(self.service.host.read_time()).as_millis() as u32)
            .await;
        guard.share = None;
        Ok(result?.0)
    }

    /// Returns the next page from the shard, and whether it ends at the end of the feed.
    async fn fetch_page(&mut self, wait_ms: u32) -> Result<(FeedPage, bool), RequestError> {
        let (mut page, is_short) = self.fetch_unfiltered_page(wait_ms).await?;
        page.events =
            page.events.into_iter().filter_map(|shared| shared.apply_filter(&self.filter)).collect();
        page.reservation
            .release_bytes(page.reservation.get_size_bytes().saturating_sub(page.get_size_bytes()));
        Ok((page, is_short))
    }

    async fn fetch_unfiltered_page(&mut self, wait_ms: u32) -> Result<(FeedPage, bool), RequestError> {
        let database = self.resolve_feed().await?;
        let prefers_follower =
            self.service.feeds.find_feed(get_feed_id(&database)).is_some_and(|tail| tail.is_busy());
        let request = ChangesRequest {
            limit: self.limit,
            wait_ms,
            prefers_follower,
            includes_purges: self.filter.selects_purges(),
            ..ChangesRequest::default()
        }
        .with_position(self.after);
        let (service, session) = (&self.service, &self.session);
        let Some(pager) = &mut self.pager else {
            let page = Box::pin(service.fetch_page(session, &database, request)).await?;
            let is_short = page.is_short(self.limit);
            return Ok((page, is_short));
        };
        // Boxed, so that the future of an idle stream stays small.
        Box::pin(pager.fetch_page(service, &database, request, service.create_stream_reservation(session)))
            .await
    }

    /// Like [`Self::fetch_page`], but other subscribers share the request. Returns `None` if the subscriber needs its own.
    async fn read_backlog(
        &self,
        feed: FeedId,
        is_catching_up: bool,
    ) -> Result<Option<(FeedPage, bool)>, RequestError> {
        let (feeds, holder) = (&self.service.feeds, self.session.holder);
        let has_read_ahead = is_catching_up && feeds.read_ahead(holder, feed, self.after, self.limit);
        // A slow stream would use little of each shared page, unless it selects little of it.
        if self.pager.is_some()
            && !has_read_ahead
            && !self.filter.is_selective()
            && !feeds.find_feed(feed).is_some_and(|tail| tail.is_busy())
        {
            return Ok(None);
        }
        match feeds
            .read_backlog(holder, feed, self.after, &self.filter, self.limit, self.compute_page_bytes())
            .await
        {
            Ok((page, is_last)) if self.is_shared_page_usable(feed, &page) => {
                Ok(Some((self.reserve_page(page).await?, is_last)))
            }
            _ => Ok(None),
        }
    }

    /// Pages shrink as their memory fills, so slow subscribers leave some for the other requests of their token.
    fn compute_page_bytes(&self) -> usize {
        compute_max_page_bytes(&self.build_empty_page().reservation).min(FEED_PAGE_BYTES)
    }

    async fn reserve_page(
        &self,
        EventPage { events, position }: EventPage,
    ) -> Result<FeedPage, RequestError> {
        let mut page = FeedPage { events, position, ..self.build_empty_page() };
        let size_bytes = page.get_size_bytes();
        // A page of one event cannot shrink, and the slow streams of other tokens may have taken all bulk memory.
        if self.pager.is_none() || page.events.len() > 1 || page.reservation.resize_to(size_bytes).is_err() {
            self.service.reserve_result(&mut page.reservation, size_bytes).await?;
        }
        Ok(page)
    }

    pub(crate) fn build_empty_page(&self) -> FeedPage {
        let reservation = match self.pager {
            Some(_) => self.service.create_stream_reservation(&self.session),
            None => self.service.create_reservation(&self.session),
        };
        FeedPage { events: Vec::new(), position: self.after, reservation }
    }
}

fn get_feed_id(database: &AuthorizedDatabase) -> FeedId {
    FeedId { route: database.route.route, revision: database.min_revision }
}
