//! Reads the change feed and the settings into a bounded queue, ahead of the writes to the backup's location. So the
//! source can trim its feed during an outage of that location without ending the backup.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kuroshio_progress::print_notice;
use kuroshio_proto::limits::{FEED_PAGE_BYTES, MAX_FEED_EVENT_COUNT};
use kuroshio_proto::transfer::EXPORT_FEED_PREFIX;
use kuroshio_proto::{
    Change, ChangesRequest, FeedEvent, ReadRequest, RequestError, Unknown, UnknownReason, Value,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::connection::{RETRY_DELAY, get_unknown_reason, is_retryable};
use crate::settings::SourceSettings;
use crate::{Connection, Point};

const MAX_QUEUED_BYTES: usize = 256 << 20;
/// The events that wait for one description of the source, which shows that they are those of the right database.
const MAX_UNCONFIRMED_BYTES: usize = 32 << 20;
const DEFAULT_INTERVAL: Duration = Duration::from_secs(1);
/// How often, and after which pause, a pass asks whether the millisecond of its last commit has ended.
const MAX_CLOCK_POLL_COUNT: u32 = 10;
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Consecutive events, which count toward [`MAX_QUEUED_BYTES`] until the page is dropped.
pub(crate) struct FeedPage {
    pub events: Vec<FeedEvent>,
    /// The position after `events`.
    pub sequence: u64,
    /// No event after `sequence` has an earlier commit time.
    pub min_next_time_ms: u64,
    /// Read after `events`.
    pub settings: SourceSettings,
    /// If set, every commit that was acknowledged before this time is in this page or an earlier one.
    pub current_at: Option<Instant>,
    memory: OwnedSemaphorePermit,
}

/// The position after which a reader starts.
#[derive(Clone, Copy)]
pub(crate) enum FeedPosition {
    /// Before the oldest retained event.
    Oldest,
    /// The end of a backup that does not identify its source.
    Unidentified(Point),
    /// A point of this database.
    Identified(Point),
}

/// The output of a reader, which makes one pass after another through any outage of the cluster.
pub(crate) struct FeedQueue {
    pages: mpsc::UnboundedReceiver<Result<FeedPage>>,
    /// It precedes `pages`.
    next_page: Option<Result<FeedPage>>,
    interval: watch::Sender<Duration>,
    /// Dropping the set aborts the reader.
    _reader_task: JoinSet<()>,
}

impl FeedQueue {
    /// Reads the database `instance_id` from `position`. The first pass starts at once.
    pub fn start_reader(connection: Connection, instance_id: String, position: FeedPosition) -> Self {
        let ((sender, pages), (interval, intervals)) =
            (mpsc::unbounded_channel(), watch::channel(DEFAULT_INTERVAL));
        let memory = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        let reader = FeedReader { connection, instance_id, position, sender, memory };
        Self {
            pages,
            next_page: None,
            interval,
            _reader_task: JoinSet::from_iter([reader.run_passes(intervals)]),
        }
    }

    /// Sets the pause between two passes.
    pub fn set_interval(&self, interval: Duration) {
        self.interval.send_replace(interval);
    }

    /// Ends the current or next pause.
    pub fn request_pass(&self) {
        self.interval.send_modify(|_| {});
    }

    /// Returns the next pages with equal settings as one. Cancellation loses none.
    pub async fn take_page(&mut self) -> Result<FeedPage> {
        let mut page = match self.next_page.take() {
            Some(page) => page?,
            None => self.pages.recv().await.context("the feed reader has ended")??,
        };
        while page.memory.num_permits() < FEED_PAGE_BYTES && self.next_page.is_none() {
            match self.pages.try_recv() {
                Ok(Ok(next_page)) if next_page.settings == page.settings => {
                    page.events.extend(next_page.events);
                    page.sequence = next_page.sequence;
                    page.min_next_time_ms = next_page.min_next_time_ms;
                    page.current_at = next_page.current_at.or(page.current_at);
                    page.memory.merge(next_page.memory);
                }
                Ok(next_page) => self.next_page = Some(next_page),
                Err(_) => break,
            }
        }
        Ok(page)
    }

    /// Drops the queued pages that end before `sequence`. Returns the position before the next one, if there is one.
    pub fn skip_pages(&mut self, sequence: u64) -> Option<u64> {
        let page =
            std::iter::from_fn(|| self.pages.try_recv().ok()?.ok()).find(|page| page.sequence >= sequence)?;
        let position = page.sequence - page.events.len() as u64;
        self.next_page = Some(Ok(page));
        Some(position)
    }
}

struct FeedReader {
    connection: Connection,
    instance_id: String,
    /// The position after the last queued event.
    position: FeedPosition,
    sender: mpsc::UnboundedSender<Result<FeedPage>>,
    memory: Arc<Semaphore>,
}

impl FeedReader {
    /// Ends after it has queued an error.
    async fn run_passes(mut self, mut intervals: watch::Receiver<Duration>) {
        loop {
            let interval = *intervals.borrow_and_update();
            let result = self.read_new_events().await;
            let delay = match (result, self.position) {
                (Ok(()), _) => interval,
                (Err(error), FeedPosition::Oldest) if is_retryable(&error) || is_trimmed(&error) => {
                    CLOCK_POLL_INTERVAL
                }
                (Err(error), FeedPosition::Identified(point) | FeedPosition::Unidentified(point))
                    if is_retryable(&error) =>
                {
                    print_notice!("retrying after sequence {}: {error}", point.sequence);
                    RETRY_DELAY
                }
                (Err(error), _) => return drop(self.sender.send(Err(error))),
            };
            _ = timeout(delay, intervals.changed()).await;
        }
    }

    /// Returns the reader's position. Refuses a source, now at `latest_point`, whose history does not include it.
    async fn validate_position(&self, latest_point: Point) -> Result<u64> {
        let (FeedPosition::Identified(point) | FeedPosition::Unidentified(point)) = self.position else {
            return match self.fetch_events(0, 1).await {
                Err(RequestError::Unknown(Unknown { oldest_sequence: Some(sequence), .. })) => {
                    Ok(latest_point.sequence.min(sequence - 1))
                }
                result => Ok(result.map(|_| 0)?),
            };
        };
        self.require_point(point, latest_point).await?;
        Ok(point.sequence)
    }

    /// Refuses a source, now at `latest_point`, whose history does not include `point`.
    async fn require_point(&self, point: Point, latest_point: Point) -> Result<()> {
        let is_included = match point.sequence.checked_sub(1) {
            _ if latest_point.sequence <= point.sequence => latest_point == point,
            None => true,
            Some(after) => match self.fetch_events(after, 1).await {
                Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::FeedTrimmed => {
                    if matches!(self.position, FeedPosition::Unidentified(position) if position == point) {
                        self.fetch_events(point.sequence, 1).await?;
                        bail!(
                            "the backup may be of another database: it has format_version 1, which identifies its \
                             source only by the event {}, and the source has trimmed that event; use a new location",
                            point.sequence
                        );
                    }
                    self.matches_trimmed_event(point).await?
                }
                result => validate_succession(&result?, after)? == point,
            },
        };
        ensure!(
            is_included,
            "the backup is of another database, or the source has lost commits: it lacks the event {} with time_ms {}; \
             use a new location",
            point.sequence,
            point.time_ms
        );
        Ok(())
    }

    /// Returns whether `point` may be the source's latest trimmed event. It fails if a later one is trimmed.
    async fn matches_trimmed_event(&self, point: Point) -> Result<bool, RequestError> {
        let source = self.connection.describe_source(&mut true).await?;
        if source.sequence.is_none() {
            return Err(Unknown::new(UnknownReason::Unavailable, "the database has no leader").into());
        }
        if source.feed_trimmed_time_ms.is_none_or(|time_ms| time_ms == point.time_ms) {
            return Ok(true);
        }
        // Only the leader's refusal tells which event has that time. A follower may still have later ones.
        match self.fetch_events(point.sequence - 1, 1).await {
            Err(RequestError::Unknown(cause)) if cause.oldest_sequence == Some(point.sequence + 1) => {
                Ok(false)
            }
            result => Ok(result?.first().map(Point::from) == Some(point)),
        }
    }

    /// Queues the events up to the source's latest sequence number. It goes on to the end of a millisecond, so that
    /// the time of the last event is a point that can be restored.
    async fn read_new_events(&mut self) -> Result<()> {
        let start_time = Instant::now();
        let latest_point = read_latest_point(&self.connection).await?;
        let (mut sequence, mut target_sequence) =
            (self.validate_position(latest_point).await?, latest_point.sequence);
        let (mut pages, mut size_bytes, mut poll_count) = (Vec::new(), 0, 0);
        // A pass waits for the catalog only once, so an outage does not limit its throughput.
        let mut allows_stale_record = false;
        loop {
            let mut min_next_time_ms = 0;
            while sequence < target_sequence && size_bytes < MAX_UNCONFIRMED_BYTES && min_next_time_ms == 0 {
                let mut events = self.fetch_events(sequence, MAX_FEED_EVENT_COUNT).await?;
                let last_point = validate_succession(&events, sequence)?;
                if last_point.time_ms > latest_point.time_ms {
                    min_next_time_ms = last_point.time_ms;
                    events.truncate(events.partition_point(|event| event.time_ms < min_next_time_ms));
                }
                sequence += events.len() as u64;
                size_bytes += measure_events(&events);
                pages.push(events);
            }
            let source = self.connection.describe_source(&mut allows_stale_record).await?;
            ensure!(
                source.instance_id == self.instance_id,
                "the name {:?} now belongs to another database; use a new location",
                self.connection.get_name()
            );
            // A retried request can span the outage after which the source resumed from old disks.
            if !pages.is_empty()
                && let Err(error) =
                    self.require_point(latest_point, read_latest_point(&self.connection).await?).await
                && !is_trimmed(&error)
            {
                return Err(error);
            }
            if source.sequence == Some(sequence) {
                min_next_time_ms = source.min_next_time_ms;
            }
            let is_current = sequence >= latest_point.sequence;
            if is_current && min_next_time_ms <= latest_point.time_ms && poll_count < MAX_CLOCK_POLL_COUNT {
                (target_sequence, poll_count) = (source.sequence.unwrap_or(sequence), poll_count + 1);
                sleep(CLOCK_POLL_INTERVAL).await;
                continue;
            }
            if sequence == latest_point.sequence && pages.is_empty() {
                self.position = FeedPosition::Identified(latest_point);
            }
            pages.retain(|events| !events.is_empty());
            let (settings, last_events) = (SourceSettings::from(source), pages.pop().unwrap_or_default());
            for events in pages.drain(..) {
                let sequence = events.last().map_or(sequence, |event| event.versionstamp.sequence);
                self.queue_page(self.build_page(events, sequence, settings.clone()).await?);
            }
            let page = self.build_page(last_events, sequence, settings).await?;
            self.queue_page(FeedPage {
                min_next_time_ms,
                current_at: is_current.then_some(start_time),
                ..page
            });
            if is_current {
                return Ok(());
            }
            size_bytes = 0;
        }
    }

    /// Waits until the queue has capacity for `events`.
    async fn build_page(
        &self,
        events: Vec<FeedEvent>,
        sequence: u64,
        settings: SourceSettings,
    ) -> Result<FeedPage> {
        let size_bytes = size_of::<FeedPage>() + measure_events(&events);
        let memory = self.memory.clone().acquire_many_owned(size_bytes.min(MAX_QUEUED_BYTES) as u32).await?;
        Ok(FeedPage { events, sequence, min_next_time_ms: 0, settings, current_at: None, memory })
    }

    fn queue_page(&mut self, page: FeedPage) {
        self.position =
            page.events.last().map_or(self.position, |event| FeedPosition::Identified(event.into()));
        // The receiver is dropped only together with this task.
        _ = self.sender.send(Ok(page));
    }

    /// Returns up to `limit` events that follow the sequence number `after`, with the exported request ids.
    async fn fetch_events(&self, after: u64, limit: u32) -> Result<Vec<FeedEvent>, RequestError> {
        let (after, prefix) = (Some(after), Some(EXPORT_FEED_PREFIX));
        let request = ChangesRequest { after, limit, wait_ms: 0, prefix, ..ChangesRequest::default() };
        Ok(self.connection.get_changes(&request).await?.events)
    }
}

/// Estimates the memory of `events`.
fn measure_events(events: &[FeedEvent]) -> usize {
    let measure_change = |change: &Change| {
        size_of::<Change>() + change.key.len() + change.value.as_ref().map_or(0, Value::get_size_bytes)
    };
    size_of_val(events) + events.iter().flat_map(|event| &event.changes).map(measure_change).sum::<usize>()
}

pub(crate) async fn read_latest_point(connection: &Connection) -> Result<Point> {
    let response = connection.send_read(&ReadRequest::default()).await?;
    Ok(Point { sequence: response.sequence, time_ms: response.time_ms })
}

pub(crate) fn is_trimmed(error: &anyhow::Error) -> bool {
    get_unknown_reason(error) == Some(UnknownReason::FeedTrimmed)
}

/// Returns the point of the last of `events`, which must directly follow `previous_sequence` without a gap.
pub(crate) fn validate_succession(events: &[FeedEvent], previous_sequence: u64) -> Result<Point> {
    for (event, expected) in events.iter().zip(previous_sequence + 1..) {
        let sequence = event.versionstamp.sequence;
        ensure!(sequence == expected, "a feed page has the event {sequence}, expected {expected}");
    }
    Ok(events.last().with_context(|| format!("the feed has no event after {previous_sequence}"))?.into())
}
