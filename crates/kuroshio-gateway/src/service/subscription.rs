//! Long polls and streams of the change feed.
//!
//! A subscriber reads from the shard until it has caught up, and then from the database's shared tail. Both
//! sources deliver consecutive events from the subscriber's own position, so switching between them neither
//! skips nor repeats one. The token is authenticated again before each page is delivered.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_catalog::{Access, AuthorizedDatabase, Incarnation, build_not_found_error};
use kuroshio_proto::limits::FEED_PAGE_BYTES;
use kuroshio_proto::{
    ChangesRequest, ChangesResponse, FeedEvent, FeedPosition, Key, KeyRange, RequestError, Unknown,
    UnknownReason,
};
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use super::feed_tail::{EventWindow, STREAM_PAGE_EVENT_COUNT, SharedEvent};
use super::route_changes::follow_route_changes;
use super::stream_pages::{StreamPager, compute_max_page_bytes, take_page_events};
use super::{PageStream, Reservation, Service, Session};

/// A poll that waits less reads from the shard: the confirmation of its empty page would take a round trip as well.
const MIN_SHARED_WAIT_MS: u32 = 1000;
/// The time for which a poll on a stopping gateway waits for the answer of the shard.
const SHUTDOWN_POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// Consecutive events of one database.
pub struct FeedPage {
    /// The events, without the changes that the subscriber's prefix excludes.
    pub events: Vec<Arc<SharedEvent>>,
    /// The position after the last event.
    pub position: FeedPosition,
    /// Has about the size of `events`. The page's encoding takes it over.
    pub reservation: Reservation,
}

impl FeedPage {
    /// Returns the page of `events`, which is at `position` if there are none.
    pub(super) fn new(
        position: FeedPosition,
        events: Vec<Arc<SharedEvent>>,
        reservation: Reservation,
    ) -> Self {
        let position = events.last().map_or(position, |shared| shared.event.get_position());
        Self { events, position, reservation }
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.events.iter().map(|event| event.get_size_bytes()).sum()
    }

    /// Returns whether the shard ended this page before `limit` events and before its size limit.
    pub(super) fn is_short(&self, limit: u32) -> bool {
        self.events.len() < limit as usize && self.get_size_bytes() < FEED_PAGE_BYTES
    }

    /// Returns the events in a form that no other subscriber shares, with their reservation.
    pub fn into_response(self) -> (ChangesResponse, Reservation) {
        let unshare_event = |shared| match Arc::<SharedEvent>::try_unwrap(shared) {
            Ok(unique) => unique.event,
            Err(shared) => shared.event.clone(),
        };
        let events = self.events.into_iter().map(unshare_event).collect();
        (ChangesResponse::new(self.position, events), self.reservation)
    }
}

/// One reader of a database's change feed.
pub(super) struct Subscription {
    pub(super) service: Arc<Service>,
    pub(super) session: Session,
    name: Arc<str>,
    /// The database of that name to which `after` belongs. `None` before the first page.
    incarnation: Option<Incarnation>,
    after: FeedPosition,
    limit: u32,
    /// Applied by the gateway, because only the size of an unfiltered page shows whether it is the last.
    key_range: Option<KeyRange>,
    tail: Option<watch::Receiver<EventWindow>>,
    /// `None` for a long poll, whose page counts as the result of a request.
    pager: Option<StreamPager>,
    /// The start of the first of a stream's consecutive fetches that reached no leader.
    pub(super) outage_start_time: Option<Instant>,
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
        let Some(after) = request.get_position().filter(|_| request.wait_ms >= MIN_SHARED_WAIT_MS) else {
            let database = self.resolve_feed(&session, name).await?;
            let page = self.fetch_page(&session, &database, request).await;
            self.verify_session(&session)?;
            return self.release_page(&session, name, page).await;
        };
        let deadline = Instant::now() + Duration::from_millis(request.wait_ms.into());
        let mut subscription = Subscription::new(self, session, name, after, request.limit, request.prefix);
        if let Some(page) = self.shutdown.run_until_cancelled(subscription.wait_for_page(deadline)).await {
            return page;
        }
        let result = timeout(SHUTDOWN_POLL_TIMEOUT, subscription.fetch_page(0)).await;
        let result =
            result.map_err(|_| Unknown::new(UnknownReason::Unavailable, "the gateway is shutting down"))?;
        subscription.deliver_page(result.map(|(page, _)| page))
    }

    /// Returns the `result` of a fetch under a token lease, which may have expired during the wait for an event.
    async fn release_page(
        &self,
        session: &Session,
        name: &str,
        result: Result<FeedPage, RequestError>,
    ) -> Result<FeedPage, RequestError> {
        let (page, authentication) = (result?, Some(session.authentication));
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
        let ChangesResponse { events, position, .. } =
            self.fetch_changes(database, request, &mut reservation).await?;
        let mut page =
            FeedPage { events: events.into_iter().map(SharedEvent::new).collect(), position, reservation };
        page.reservation.resize_to(page.get_size_bytes())?;
        Ok(page)
    }

    /// Starts a stream of the feed of the database `name` at `after`, or at the latest sequence number. It
    /// returns the first page without waiting, so that a trimmed position is refused before the stream starts.
    pub async fn open_subscription(
        self: &Arc<Self>,
        session: Session,
        name: &str,
        after: Option<FeedPosition>,
        prefix: Option<Key>,
    ) -> Result<(FeedPage, PageStream), RequestError> {
        let request = ChangesRequest { prefix: prefix.clone(), ..ChangesRequest::default() };
        session.authorize_access(name, Access::Read)?;
        request.validate_limits()?;
        let Some(after) = after else {
            let page = self.poll_changes(session.clone(), name, request).await?;
            let subscription = Subscription::new_stream(self, session, name, page.position, prefix);
            return Ok((subscription.build_empty_page(), subscription.into()));
        };
        let mut subscription = Subscription::new_stream(self, session, name, after, prefix);
        let result = subscription.fetch_page(0).await;
        let page = subscription.deliver_page(result.map(|(page, _)| page))?;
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
        prefix: Option<Key>,
    ) -> Self {
        let pager = Some(StreamPager::default());
        Self { pager, ..Self::new(service, session, name, after, STREAM_PAGE_EVENT_COUNT, prefix) }
    }

    fn new(
        service: &Arc<Service>,
        session: Session,
        name: &str,
        after: FeedPosition,
        limit: u32,
        prefix: Option<Key>,
    ) -> Self {
        let tail = service.find_tail(name);
        let key_range = prefix.as_ref().map(KeyRange::from_prefix);
        Self {
            service: service.clone(),
            session,
            name: name.into(),
            incarnation: None,
            after,
            limit,
            key_range,
            tail,
            pager: None,
            outage_start_time: None,
        }
    }

    pub(super) async fn wait_for_page(&mut self, deadline: Instant) -> Result<FeedPage, RequestError> {
        let result = self.read_page(deadline).await;
        let result = self.service.release_page(&self.session, &self.name, result).await;
        self.deliver_page(result)
    }

    /// Authorizes the delivery of a page, advances the position and applies the prefix.
    fn deliver_page(&mut self, result: Result<FeedPage, RequestError>) -> Result<FeedPage, RequestError> {
        self.service.refresh_session(&mut self.session)?;
        self.session.authorize_access(&self.name, Access::Read)?;
        let mut page = result?;
        self.after = page.position;
        if let Some(range) = &self.key_range {
            page.events.iter_mut().for_each(|event| filter_changes(event, range));
        }
        Ok(page)
    }

    /// Locates the database of the earlier pages, and never its successor.
    async fn resolve_feed(&mut self) -> Result<AuthorizedDatabase, RequestError> {
        let database = self.service.resolve_feed(&self.session, &self.name).await?;
        if *self.incarnation.get_or_insert(database.get_incarnation()) != database.get_incarnation() {
            return Err(build_not_found_error(&self.name));
        }
        Ok(database)
    }

    /// Returns the tail if it holds the subscriber's position, or will reach it.
    async fn take_current_tail(
        &mut self,
        start_time: Instant,
    ) -> Result<Option<watch::Receiver<EventWindow>>, RequestError> {
        let (database, after) = (self.resolve_feed().await?, self.after);
        let tail =
            self.tail.take().filter(|tail| self.service.is_tail_usable(&self.session, &self.name, tail));
        let Some(mut tail) = tail else { return Ok(None) };
        if tail.borrow().is_behind(after) {
            // The tail's next page is usually under way, but only the leader can tell that `after` exists.
            let feed_end = tail.borrow().feed_end.clone();
            let end = tokio::select! {
                _ = tail.wait_for(|window| !window.is_behind(after)) => None,
                end = Box::pin(feed_end.fetch_position(&self.service, &self.name, &database, start_time)) => Some(end?),
            };
            if end.is_some_and(|end| end.sequence > after.sequence || end.matches_position(after)) {
                return Ok(Some(tail));
            }
        }
        let has_position = tail.borrow().get_events_after(after).is_some();
        Ok(has_position.then_some(tail))
    }

    async fn read_page(&mut self, deadline: Instant) -> Result<FeedPage, RequestError> {
        let start_time = Instant::now();
        let mut tail = match self.take_current_tail(start_time).await? {
            Some(tail) => tail,
            None => {
                let (page, is_short) = self.fetch_page(0).await?;
                if page.events.is_empty() {
                    self.service.join_tail(&self.name, page.position)
                } else {
                    // On a busy database no page is empty, so a short page also means "caught up".
                    self.tail = is_short.then(|| self.service.join_tail(&self.name, page.position));
                    return Ok(page);
                }
            }
        };
        let after = self.after;
        let is_ready =
            |window: &EventWindow| window.has_failed || window.get_last_sequence() > after.sequence;
        // After a timeout, the window yields an empty page.
        drop(timeout_at(deadline, tail.wait_for(is_ready)).await);
        let mut page = self.copy_page(&tail.borrow());
        // The empty page of a stream is only a keep-alive.
        if self.pager.is_none() && page.as_ref().is_some_and(|page| page.events.is_empty()) {
            // The database may have moved during the wait.
            let database = self.resolve_feed().await?;
            let feed_end = tail.borrow().feed_end.clone();
            let end =
                Box::pin(feed_end.fetch_position(&self.service, &self.name, &database, start_time)).await?;
            page =
                page.filter(|_| end.matches_position(after)).map(|page| FeedPage { position: end, ..page });
        }
        let page = page.filter(|_| self.service.is_tail_usable(&self.session, &self.name, &tail));
        self.tail = Some(tail);
        match page {
            Some(mut page) => {
                let size_bytes = page.get_size_bytes();
                self.service.reserve_result(&mut page.reservation, size_bytes).await?;
                Ok(page)
            }
            // The tail has failed, is outdated, has passed `after` or has not reached it. The shard gives the exact answer.
            None => {
                let wait_ms = deadline.saturating_duration_since(Instant::now()).as_millis() as u32;
                Ok(self.fetch_page(wait_ms).await?.0)
            }
        }
    }

    /// Returns the next page from the shard, and whether it ends at the end of the feed.
    async fn fetch_page(&mut self, wait_ms: u32) -> Result<(FeedPage, bool), RequestError> {
        let request = ChangesRequest { limit: self.limit, wait_ms, ..ChangesRequest::default() }
            .with_position(self.after);
        let database = self.resolve_feed().await?;
        let (service, session, name) = (&self.service, &self.session, &self.name);
        let Some(pager) = &mut self.pager else {
            let start_time = Instant::now();
            let send_query = |database| {
                let wait_ms = wait_ms.saturating_sub(start_time.elapsed().as_millis() as u32);
                let request = ChangesRequest { wait_ms, ..request.clone() };
                async move { service.fetch_page(session, &database, request).await }
            };
            let page = follow_route_changes(database, || service.get_cached_route(name), send_query).await?;
            let is_short = page.is_short(self.limit);
            return Ok((page, is_short));
        };
        // Boxed, so that the future of an idle stream stays small.
        Box::pin(pager.fetch_page(service, &database, request, service.create_stream_reservation(session)))
            .await
    }

    fn copy_page(&self, window: &EventWindow) -> Option<FeedPage> {
        let events = window.get_events_after(self.after)?.take(self.limit as usize);
        let empty_page = self.build_empty_page();
        let max_page_bytes =
            if self.pager.is_some() { compute_max_page_bytes(&empty_page.reservation) } else { usize::MAX };
        let events = take_page_events(events.cloned(), max_page_bytes);
        Some(FeedPage::new(self.after, events, empty_page.reservation))
    }

    pub(super) fn build_empty_page(&self) -> FeedPage {
        let reservation = match self.pager {
            Some(_) => self.service.create_stream_reservation(&self.session),
            None => self.service.create_reservation(&self.session),
        };
        FeedPage { events: Vec::new(), position: self.after, reservation }
    }
}

/// Replaces `shared` with a copy that has only the changes inside `range`, if it has others.
fn filter_changes(shared: &mut Arc<SharedEvent>, range: &KeyRange) {
    let FeedEvent { versionstamp, time_ms, changes } = &shared.event;
    if !changes.iter().all(|change| range.contains_key(&change.key)) {
        let changes = changes.iter().filter(|change| range.contains_key(&change.key)).cloned().collect();
        *shared = SharedEvent::new(FeedEvent { versionstamp: *versionstamp, time_ms: *time_ms, changes });
    }
}
