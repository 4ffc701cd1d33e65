//! Produces the updates of one copy: the pages of the database, and its feed from before the first page.
//!
//! Each page is read at or after the latest event, and the events up to that page follow it. A replayed change sets the final state of
//! its key, so after them the loaded keys are exactly those of one sequence number.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use kuroshio_catalog::Incarnation;
use kuroshio_feed::{FeedHub, FeedId, FeedReader, SharedEvent};
use kuroshio_proto::{
    Consistency, Entry, FeedPosition, FencedRoute, Key, KeyRange, Operation, OperationResult, RangeRead,
    ReadIndex, ReadRequest, RequestClass, RequestError, Response, Route, ShardRequest, Unknown,
};
use kuroshio_routing::{CallerMemory, ClusterClient, Submission, create_oneshot_sink, decode_result};

use crate::history::History;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The size at which a page aims. The rows of the previous page predict the size of the next ones.
const PAGE_BYTES: usize = 512 << 10;
const FIRST_PAGE_ROW_COUNT: usize = 2;
const MAX_PAGE_ROW_COUNT: usize = 2048;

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
    route: FencedRoute,
}

impl Upstream {
    /// Sends `operation` at once. As a control request, it does not queue behind the reads that wait for its result.
    pub fn call_operation(&self, operation: &Operation) -> impl Future<Output = OperationResult> + use<> {
        let request =
            ShardRequest { class: RequestClass::Control, ..ShardRequest::new(self.route, operation) };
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

    async fn repeat_operation(&self, operation: &Operation) -> Result<Response, CopyError> {
        loop {
            match self.call_operation(operation).await {
                Ok(response) => return Ok(response),
                Err(error) => self.wait_for_retry(error).await?,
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
    unloaded_range: Option<KeyRange>,
    page_row_count: usize,
    is_loaded: bool,
}

/// Returns the updates of a new copy of the database at `route`, which may use `free_bytes`. They end with an error.
pub(crate) fn stream_updates(
    cluster: Arc<dyn ClusterClient>,
    feeds: Arc<FeedHub>,
    route: Route,
    free_bytes: usize,
) -> BoxStream<'static, Result<Update, CopyError>> {
    let fetch_update = move |source: Option<Source>| {
        let (upstream, feeds) = (Upstream { cluster: cluster.clone(), route: route.into() }, feeds.clone());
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
        if let Response::Database(status) = upstream.repeat_operation(&Operation::Describe).await?
            && status.size_bytes > free_bytes as u64
        {
            return Err(CopyError::OutOfMemory);
        }
        let Response::ReadIndex(index) =
            upstream.repeat_operation(&Operation::ReadIndex { known_fence_checksum: 0 }).await?
        else {
            return Err(CopyError::Superseded);
        };
        upstream.route.max_revision = Some(Incarnation::from_revision(index.revision).get_max_revision());
        let feed = FeedId { route: upstream.route.route, revision: index.revision };
        let source = Self {
            upstream: upstream.clone(),
            reader: feeds.follow_feed(feed, index.position),
            feeds,
            feed,
            history: History::new(index.position),
            unloaded_range: Some(KeyRange::from_prefix(&Key::default())),
            page_row_count: FIRST_PAGE_ROW_COUNT,
            is_loaded: false,
        };
        Ok((Update::Start(upstream, index), source))
    }

    async fn fetch_update(&mut self) -> Result<Update, CopyError> {
        if self.is_loaded || !self.history.has_reached_reports() {
            self.fetch_events().await
        } else if let Some(range) = self.unloaded_range.take() {
            self.fetch_page(range).await
        } else {
            self.is_loaded = true;
            Ok(Update::Loaded)
        }
    }

    async fn fetch_page(&mut self, range: KeyRange) -> Result<Update, CopyError> {
        let min_sequence = self.history.get_position().sequence;
        let operation = Operation::Read(ReadRequest {
            ranges: vec![RangeRead {
                range,
                limit: self.page_row_count as u32,
                reverse: false,
                count_only: false,
            }],
            consistency: Consistency::Eventual,
            min_sequence: Some(min_sequence),
            min_revision: self.feed.revision,
            ..ReadRequest::default()
        });
        let Response::Read(mut response) = self.upstream.repeat_operation(&operation).await? else {
            return Err(CopyError::Superseded);
        };
        self.history.check_report(response.position, min_sequence)?;
        let page = response.ranges.remove(0);
        let size_bytes: usize =
            page.entries.iter().map(|entry| entry.key.len() + entry.value.get_size_bytes()).sum();
        let max_row_count = MAX_PAGE_ROW_COUNT.min(2 * self.page_row_count);
        self.page_row_count = (PAGE_BYTES * page.entries.len() / size_bytes.max(1)).clamp(1, max_row_count);
        self.unloaded_range = page.remainder;
        Ok(Update::Rows(page.entries))
    }

    async fn fetch_events(&mut self) -> Result<Update, CopyError> {
        let position = self.history.get_position();
        loop {
            match self.reader.read_events(position).await {
                Ok(events) => {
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
