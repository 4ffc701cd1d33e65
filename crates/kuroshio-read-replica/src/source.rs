//! Produces the updates of one copy: the pages of the database, and its feed from before the first page.
//!
//! Several pages are in flight, and each is inserted when it arrives. An event is applied only once every page in flight must include
//! it, so no page undoes one. A page may be ahead of the events. A replayed change sets the final state of its key, so the copy is the
//! state of one sequence number once the events have reached every page.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, poll_fn};
use futures::stream::{self, BoxStream, FuturesUnordered, StreamExt};
use kuroshio_catalog::Incarnation;
use kuroshio_feed::{FeedHub, FeedId, FeedReader, SharedEvent};
use kuroshio_proto::{
    Consistency, Entry, FeedPosition, FencedRoute, Operation, OperationResult, RangeRead, RangeResult,
    ReadIndex, ReadRequest, RequestClass, RequestError, Response, Route, ShardRequest, Unknown,
};
use kuroshio_routing::{CallerMemory, ClusterClient, Submission, create_oneshot_sink, decode_result};
use kuroshio_state::DatabaseCopy;
use parking_lot::Mutex;

use crate::history::History;
use crate::page_plan::{plan_first_page, plan_next_page, plan_next_pages};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The reason that a copy is discarded.
#[derive(Debug, thiserror::Error)]
pub(crate) enum CopyError {
    #[error("a voter reports the position {reported}, expected {expected}")]
    OtherHistory { reported: FeedPosition, expected: FeedPosition },
    #[error("the name belongs to a later database")]
    Superseded,
    #[error("the database exceeds the free memory for read replicas")]
    OutOfMemory,
    #[error(transparent)]
    Refused(#[from] RequestError),
}

pub(crate) enum Update {
    /// The first update. The copy is empty, and at this index.
    Start(Upstream, ReadIndex),
    Rows(Vec<Entry>),
    Events(Vec<Arc<SharedEvent>>),
    /// From now on, the copy is the whole database after each event.
    Loaded,
}

/// The voters of one incarnation of a database.
#[derive(Clone)]
pub(crate) struct Upstream {
    cluster: Arc<dyn ClusterClient>,
    /// The latest location. After a move, an earlier one forwards every request.
    route: Arc<Mutex<Route>>,
    max_revision: Option<u64>,
}

impl Upstream {
    /// Sends `operation` at once. As a control request, it does not queue behind the reads that wait for its result.
    pub fn call_operation(&self, operation: &Operation) -> impl Future<Output = OperationResult> + use<> {
        let route =
            FencedRoute { route: *self.route.lock(), max_revision: self.max_revision, authentication: None };
        let request = ShardRequest { class: RequestClass::Control, ..ShardRequest::new(route, operation) };
        let (sink, delivery) = create_oneshot_sink(CallerMemory::UNLIMITED);
        self.cluster.submit_requests(vec![Submission { tag: 0, request }], CALL_TIMEOUT, sink);
        async { decode_result(&delivery.await.result) }
    }

    /// Returns `error` if it is final, and otherwise waits until the next attempt.
    async fn wait_for_retry(&self, error: RequestError) -> Result<(), CopyError> {
        check_retryable(error)?;
        self.cluster.sleep_for(RETRY_DELAY).await;
        Ok(())
    }

    /// Sends `operation` at once, and again after each retryable error.
    fn repeat_operation(
        &self,
        operation: Operation,
    ) -> impl Future<Output = Result<Response, CopyError>> + use<> {
        let (upstream, mut call) = (self.clone(), self.call_operation(&operation));
        async move {
            loop {
                match call.await {
                    Ok(response) => return Ok(response),
                    Err(error) => upstream.wait_for_retry(error).await?,
                }
                call = upstream.call_operation(&operation);
            }
        }
    }

    /// Reads the rows without keeping them, one page at a time, until they end or exceed `free_bytes`. A load that fails
    /// would meanwhile take the memory of the caches and of other copies.
    async fn require_fitting_rows(&self, mut free_bytes: usize) -> Result<(), CopyError> {
        let mut next_page = Some(plan_first_page());
        while let Some(page) = next_page {
            let request = ReadRequest {
                ranges: vec![page],
                consistency: Consistency::Eventual,
                ..ReadRequest::default()
            };
            let Response::Read(mut response) = self.repeat_operation(Operation::Read(request)).await? else {
                return Err(CopyError::Superseded);
            };
            let RangeResult { entries, remainder, .. } = response.ranges.remove(0);
            let size_bytes = entries.iter().map(DatabaseCopy::estimate_row_bytes).sum();
            free_bytes = free_bytes.checked_sub(size_bytes).ok_or(CopyError::OutOfMemory)?;
            next_page = remainder.map(|range| plan_next_page(&entries, range));
        }
        Ok(())
    }
}

pub(crate) fn check_retryable(error: RequestError) -> Result<(), CopyError> {
    match error {
        RequestError::Unknown(Unknown { reason, .. }) if reason.is_retryable() => Ok(()),
        error => Err(error.into()),
    }
}

type EventBatch = Vec<Arc<SharedEvent>>;

/// Reads the feed of a database through moves and outages.
struct FeedCursor {
    upstream: Upstream,
    feeds: Arc<FeedHub>,
    reader: FeedReader,
    position: FeedPosition,
}

impl FeedCursor {
    async fn read_events(mut self) -> Result<Option<(EventBatch, Self)>, CopyError> {
        let mut has_failed = false;
        loop {
            let feed = FeedId { route: *self.upstream.route.lock(), ..self.reader.get_id() };
            if has_failed || feed != self.reader.get_id() {
                self.reader = self.feeds.follow_feed(feed, self.position);
            }
            match self.reader.read_events(self.position).await {
                Ok(events) => {
                    self.position = events.last().map_or(self.position, |shared| shared.event.get_position());
                    return Ok(Some((events, self)));
                }
                Err(error) => self.upstream.wait_for_retry(error).await?,
            }
            has_failed = true;
        }
    }
}

struct Source {
    upstream: Upstream,
    revision: u64,
    batches: BoxStream<'static, Result<EventBatch, CopyError>>,
    /// The rest of the latest batch.
    held_events: VecDeque<Arc<SharedEvent>>,
    history: History,
    /// The highest sequence number of a page.
    page_sequence: u64,
    /// The pages in flight, each with its number.
    pages: FuturesUnordered<BoxFuture<'static, (u64, Result<Response, CopyError>)>>,
    /// The `min_sequence` of each of `pages`, which ascends with its number.
    min_sequences: BTreeMap<u64, u64>,
    page_count: u64,
    is_loaded: bool,
}

/// Returns the updates of a new copy of the database at `route`, which may use `free_bytes`. They end with an error.
pub(crate) fn stream_updates(
    cluster: Arc<dyn ClusterClient>,
    feeds: Arc<FeedHub>,
    route: Arc<Mutex<Route>>,
    free_bytes: usize,
) -> BoxStream<'static, Result<Update, CopyError>> {
    let fetch_update = move |source: Option<Source>| {
        let (upstream, feeds) =
            (Upstream { cluster: cluster.clone(), route: route.clone(), max_revision: None }, feeds.clone());
        async move {
            let (update, source) = match source {
                Some(mut source) => (poll_fn(|context| source.poll_update(context)).await?, source),
                None => Source::open(upstream, feeds, free_bytes).await?,
            };
            Ok(Some((update, Some(source))))
        }
    };
    stream::try_unfold(None, fetch_update).boxed()
}

impl Source {
    async fn open(
        mut upstream: Upstream,
        feeds: Arc<FeedHub>,
        free_bytes: usize,
    ) -> Result<(Update, Self), CopyError> {
        if let Response::Database(status) = upstream.repeat_operation(Operation::Describe).await?
            && status.size_bytes > free_bytes as u64
        {
            // `size_bytes` includes the records of string ids, which a copy does not load.
            upstream.require_fitting_rows(free_bytes).await?;
        }
        let Response::ReadIndex(index) =
            upstream.repeat_operation(Operation::ReadIndex { known_fence_checksum: 0 }).await?
        else {
            return Err(CopyError::Superseded);
        };
        upstream.max_revision = Some(Incarnation::from_revision(index.revision).get_max_revision());
        let feed = FeedId { route: *upstream.route.lock(), revision: index.revision };
        let reader = feeds.follow_feed(feed, index.position);
        let cursor = FeedCursor { upstream: upstream.clone(), feeds, reader, position: index.position };
        let mut source = Self {
            upstream: upstream.clone(),
            revision: index.revision,
            batches: stream::try_unfold(cursor, FeedCursor::read_events).boxed(),
            held_events: VecDeque::new(),
            history: History::new(index.position),
            page_sequence: index.position.sequence,
            pages: FuturesUnordered::new(),
            min_sequences: BTreeMap::new(),
            page_count: 0,
            is_loaded: false,
        };
        source.request_page(plan_first_page());
        Ok((Update::Start(upstream, index), source))
    }

    fn poll_update(&mut self, context: &mut Context<'_>) -> Poll<Result<Update, CopyError>> {
        if !self.is_loaded && self.pages.is_empty() && self.history.has_reached_reports() {
            self.is_loaded = true;
            return Poll::Ready(Ok(Update::Loaded));
        }
        // The events go first, because the feed's window keeps them only briefly.
        if let Poll::Ready(events) = self.poll_events(context) {
            return Poll::Ready(events.map(Update::Events));
        }
        let Some((number, response)) = ready!(self.pages.poll_next_unpin(context)) else {
            return Poll::Pending;
        };
        let min_sequence = self.min_sequences.remove(&number).expect("each page has a min_sequence");
        Poll::Ready(self.accept_page(response?, min_sequence))
    }

    fn poll_events(&mut self, context: &mut Context<'_>) -> Poll<Result<EventBatch, CopyError>> {
        let max_sequence = self.min_sequences.values().next().copied().unwrap_or(u64::MAX);
        let max_event_count = max_sequence - self.history.get_position().sequence;
        if max_event_count == 0 {
            return Poll::Pending;
        }
        if self.held_events.is_empty() {
            self.held_events =
                ready!(self.batches.poll_next_unpin(context)).expect("an error ends the copy")?.into();
        }
        let event_count = max_event_count.min(self.held_events.len() as u64) as usize;
        let events: Vec<_> = self.held_events.drain(..event_count).collect();
        events.iter().try_for_each(|shared| self.history.append_event(shared.event.get_position()))?;
        Poll::Ready(Ok(events))
    }

    fn request_page(&mut self, page: RangeRead) {
        let operation = Operation::Read(ReadRequest {
            ranges: vec![page],
            consistency: Consistency::Eventual,
            min_sequence: Some(self.page_sequence),
            min_revision: self.revision,
            ..ReadRequest::default()
        });
        self.page_count += 1;
        let number = self.page_count;
        self.min_sequences.insert(number, self.page_sequence);
        self.pages
            .push(self.upstream.repeat_operation(operation).map(move |result| (number, result)).boxed());
    }

    fn accept_page(&mut self, response: Response, min_sequence: u64) -> Result<Update, CopyError> {
        let Response::Read(mut response) = response else { return Err(CopyError::Superseded) };
        self.history.check_report(response.position, min_sequence)?;
        self.page_sequence = self.page_sequence.max(response.sequence);
        let RangeResult { entries, remainder, .. } = response.ranges.remove(0);
        if let Some(range) = remainder {
            plan_next_pages(&entries, range, self.pages.len())
                .into_iter()
                .for_each(|page| self.request_page(page));
        }
        Ok(Update::Rows(entries))
    }
}
