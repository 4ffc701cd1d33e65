//! Reads the change feed and the settings into a bounded queue, ahead of the writes to the backup's location. So the
//! source can trim its feed during an outage of that location without ending the backup.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kuroshio_progress::print_notice;
use kuroshio_proto::limits::{FEED_PAGE_BYTES, MAX_FEED_EVENT_COUNT};
use kuroshio_proto::transfer::EXPORT_FEED_PREFIX;
use kuroshio_proto::{
    Change, ChangesRequest, FeedEvent, FeedPosition, ReadRequest, RequestError, Unknown, UnknownReason, Value,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Connection;
use crate::connection::{RETRY_DELAY, is_retryable};
use crate::settings::SourceSettings;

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
pub(crate) enum ReaderStart {
    /// Before the oldest retained event.
    Oldest,
    /// The end of a backup that does not identify its source.
    Unidentified(FeedPosition),
    /// A position of this database.
    Identified(FeedPosition),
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
    pub fn start_reader(connection: Connection, instance_id: String, position: ReaderStart) -> Self {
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
    position: ReaderStart,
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
                (Err(error), ReaderStart::Oldest)
                    if is_retryable(&error) || get_oldest_sequence(&error).is_some() =>
                {
                    CLOCK_POLL_INTERVAL
                }
                (Err(error), ReaderStart::Identified(position) | ReaderStart::Unidentified(position))
                    if is_retryable(&error) =>
                {
                    print_notice!("retrying after sequence {}: {error}", position.sequence);
                    RETRY_DELAY
                }
                (Err(error), _) => return drop(self.sender.send(Err(error))),
            };
            _ = timeout(delay, intervals.changed()).await;
        }
    }

    /// Returns the position from which a pass reads a source that is at `latest`.
    async fn resolve_start(&self, latest: FeedPosition) -> Result<FeedPosition> {
        match self.position {
            ReaderStart::Oldest => match self.fetch_events(0.into(), 1).await {
                Err(RequestError::Unknown(Unknown { oldest_sequence: Some(sequence), .. })) => {
                    Ok(latest.sequence.min(sequence - 1).into())
                }
                result => Ok(result.map(|_| 0.into())?),
            },
            ReaderStart::Unidentified(position) if (1..latest.sequence).contains(&position.sequence) => {
                // An earlier release may have trimmed the event without recording its time.
                self.fetch_events(position, 1).await?;
                match self.fetch_events((position.sequence - 1).into(), 1).await {
                    Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::FeedTrimmed => bail!(
                        "the backup may be of another database: it has format_version 1, which identifies its \
                         source only by the event {}, and the source has trimmed that event; use a new location",
                        position.sequence
                    ),
                    result => Ok(result.map(|_| position)?),
                }
            }
            ReaderStart::Identified(position) | ReaderStart::Unidentified(position) => Ok(position),
        }
    }

    /// Queues the events up to the source's latest sequence number. It goes on to the end of a millisecond, so that
    /// the time of the last event is a point that can be restored.
    async fn read_new_events(&mut self) -> Result<()> {
        let start_time = Instant::now();
        let latest = read_latest_position(&self.connection).await?;
        let (mut position, mut target_sequence) = (self.resolve_start(latest).await?, latest.sequence);
        if position.sequence >= latest.sequence && !position.matches_position(latest) {
            self.fetch_events(position, 1).await?;
            return Err(build_history_change_error().into());
        }
        let (mut pages, mut size_bytes, mut poll_count) = (Vec::new(), 0, 0);
        // A pass waits for the catalog only once, so an outage does not limit its throughput.
        let mut allows_stale_record = false;
        loop {
            let mut min_next_time_ms = 0;
            while position.sequence < target_sequence
                && size_bytes < MAX_UNCONFIRMED_BYTES
                && min_next_time_ms == 0
            {
                let mut events = self.fetch_events(position, MAX_FEED_EVENT_COUNT).await?;
                let last_time_ms = validate_succession(&events, position.sequence)?.history_id.time_ms;
                if last_time_ms > latest.history_id.time_ms {
                    min_next_time_ms = last_time_ms;
                    events.truncate(events.partition_point(|event| event.time_ms < min_next_time_ms));
                }
                position = events.last().map_or(position, FeedEvent::get_position);
                if min_next_time_ms > 0 && position.sequence < latest.sequence {
                    return Err(build_history_change_error().into());
                }
                size_bytes += measure_events(&events);
                pages.push(events);
            }
            let source = self.connection.describe_source(&mut allows_stale_record).await?;
            ensure!(
                source.instance_id == self.instance_id,
                "the name {:?} now belongs to another database; use a new location",
                self.connection.get_name()
            );
            let sequence = position.sequence;
            if source.sequence == Some(sequence) {
                min_next_time_ms = source.min_next_time_ms;
            }
            let is_current = sequence >= latest.sequence;
            if is_current
                && min_next_time_ms <= latest.history_id.time_ms
                && poll_count < MAX_CLOCK_POLL_COUNT
            {
                (target_sequence, poll_count) = (source.sequence.unwrap_or(sequence), poll_count + 1);
                sleep(CLOCK_POLL_INTERVAL).await;
                continue;
            }
            if sequence == latest.sequence && pages.is_empty() {
                self.position = ReaderStart::Identified(latest);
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
            page.events.last().map_or(self.position, |event| ReaderStart::Identified(event.get_position()));
        // The receiver is dropped only together with this task.
        _ = self.sender.send(Ok(page));
    }

    /// Returns up to `limit` events that follow `after`, with the exported request ids.
    async fn fetch_events(&self, after: FeedPosition, limit: u32) -> Result<Vec<FeedEvent>, RequestError> {
        let request = ChangesRequest { limit, prefix: Some(EXPORT_FEED_PREFIX), ..ChangesRequest::default() }
            .with_position(after);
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

/// Repeats a pass that spans the outage after which the source resumed from old disks.
fn build_history_change_error() -> RequestError {
    Unknown::new(UnknownReason::Unavailable, "the feed lacks the latest position that the source had").into()
}

pub(crate) async fn read_latest_position(connection: &Connection) -> Result<FeedPosition> {
    Ok(connection.send_read(&ReadRequest::default()).await?.position)
}

/// Returns the number of the oldest retained event, if `error` is the refusal of a position.
pub(crate) fn get_oldest_sequence(error: &anyhow::Error) -> Option<u64> {
    match error.downcast_ref()? {
        RequestError::Unknown(cause) => cause.oldest_sequence,
        RequestError::Invalid(_) => None,
    }
}

/// Returns the position of the last of `events`, which must directly follow `previous_sequence` without a gap.
pub(crate) fn validate_succession(events: &[FeedEvent], previous_sequence: u64) -> Result<FeedPosition> {
    for (event, expected) in events.iter().zip(previous_sequence + 1..) {
        let sequence = event.versionstamp.sequence;
        ensure!(sequence == expected, "a feed page has the event {sequence}, expected {expected}");
    }
    Ok(events
        .last()
        .with_context(|| format!("the feed has no event after {previous_sequence}"))?
        .get_position())
}
