//! Produces the updates of one copy: the pages of the database, and its feed from before the first page.
//!
//! Each page is read at or after the latest event, and the events up to that page follow it. A replayed change sets the final state of
//! its key, so after them the loaded keys are exactly those of one sequence number.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt};
use futures::stream::{self, BoxStream, StreamExt};
use kuroshio_catalog::Incarnation;
use kuroshio_feed::{FeedHub, FeedId, FeedReader, SharedEvent};
use kuroshio_proto::limits::MAX_READ_ENTRY_COUNT;
use kuroshio_proto::{
    Consistency, Entry, FeedPosition, FencedRoute, Key, KeyRange, Operation, OperationResult, RangeRead,
    RangeResult, ReadIndex, ReadRequest, RequestClass, RequestError, Response, Route, ShardRequest, Unknown,
};
use kuroshio_routing::{CallerMemory, ClusterClient, Submission, create_oneshot_sink, decode_result};
use parking_lot::Mutex;

use crate::history::History;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The size at which a page aims. The rows of the previous page predict the size of the next ones.
const PAGE_BYTES: usize = 2 << 20;
const FIRST_PAGE_ROW_COUNT: usize = 2;
const PAGE_GROWTH_FACTOR: usize = 16;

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
}

pub(crate) fn check_retryable(error: RequestError) -> Result<(), CopyError> {
    match error {
        RequestError::Unknown(Unknown { reason, .. }) if reason.is_retryable() => Ok(()),
        error => Err(error.into()),
    }
}

struct Source {
    upstream: Upstream,
    feeds: Arc<FeedHub>,
    feed: FeedId,
    reader: FeedReader,
    history: History,
    /// The sequence number of the latest page.
    page_sequence: u64,
    /// It is in flight while the events up to `page_sequence` are applied.
    next_page: Option<BoxFuture<'static, Result<Response, CopyError>>>,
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
                Some(mut source) => (source.fetch_update().await?, source),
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
            return Err(CopyError::OutOfMemory);
        }
        let Response::ReadIndex(index) =
            upstream.repeat_operation(Operation::ReadIndex { known_fence_checksum: 0 }).await?
        else {
            return Err(CopyError::Superseded);
        };
        upstream.max_revision = Some(Incarnation::from_revision(index.revision).get_max_revision());
        let feed = FeedId { route: *upstream.route.lock(), revision: index.revision };
        let mut source = Self {
            upstream: upstream.clone(),
            reader: feeds.follow_feed(feed, index.position),
            feeds,
            feed,
            history: History::new(index.position),
            page_sequence: index.position.sequence,
            next_page: None,
            is_loaded: false,
        };
        source.request_page(KeyRange::from_prefix(&Key::default()), FIRST_PAGE_ROW_COUNT);
        Ok((Update::Start(upstream, index), source))
    }

    async fn fetch_update(&mut self) -> Result<Update, CopyError> {
        if self.is_loaded || !self.history.has_reached_reports() {
            self.fetch_events().await
        } else if let Some(page) = self.next_page.take() {
            self.accept_page(page.await?)
        } else {
            self.is_loaded = true;
            Ok(Update::Loaded)
        }
    }

    fn request_page(&mut self, range: KeyRange, row_count: usize) {
        let operation = Operation::Read(ReadRequest {
            ranges: vec![RangeRead { range, limit: row_count as u32, reverse: false, count_only: false }],
            consistency: Consistency::Eventual,
            min_sequence: Some(self.page_sequence),
            min_revision: self.feed.revision,
            ..ReadRequest::default()
        });
        self.next_page = Some(self.upstream.repeat_operation(operation).boxed());
    }

    fn accept_page(&mut self, response: Response) -> Result<Update, CopyError> {
        let Response::Read(mut response) = response else { return Err(CopyError::Superseded) };
        self.history.check_report(response.position, self.page_sequence)?;
        self.page_sequence = response.sequence;
        let RangeResult { entries, remainder, .. } = response.ranges.remove(0);
        if let Some(range) = remainder {
            let size_bytes: usize =
                entries.iter().map(|entry| entry.key.len() + entry.value.get_size_bytes()).sum();
            let row_count =
                (PAGE_BYTES * entries.len() / size_bytes.max(1)).min(PAGE_GROWTH_FACTOR * entries.len());
            self.request_page(range, row_count.clamp(1, MAX_READ_ENTRY_COUNT as usize));
        }
        Ok(Update::Rows(entries))
    }

    async fn fetch_events(&mut self) -> Result<Update, CopyError> {
        let position = self.history.get_position();
        loop {
            let route = *self.upstream.route.lock();
            if std::mem::replace(&mut self.feed.route, route) != route {
                self.reader = self.feeds.follow_feed(self.feed, position);
            }
            match self.reader.read_events(position).await {
                Ok(mut events) => {
                    // The next page may lack the changes of later events, and would undo them.
                    if !self.is_loaded {
                        events.truncate((self.page_sequence - position.sequence) as usize);
                    }
                    events
                        .iter()
                        .try_for_each(|shared| self.history.append_event(shared.event.get_position()))?;
                    return Ok(Update::Events(events));
                }
                Err(error) => self.upstream.wait_for_retry(error).await?,
            }
            self.reader = self.feeds.follow_feed(self.feed, position);
        }
    }
}
