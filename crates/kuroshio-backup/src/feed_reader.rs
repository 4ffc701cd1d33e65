//! Reads the change feed into a bounded queue, ahead of the writes to the backup's location. So the source can trim
//! its feed during an outage of that location without ending the backup.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kuroshio_client::Database;
use kuroshio_proto::limits::{FEED_PAGE_BYTES, MAX_FEED_EVENT_COUNT};
use kuroshio_proto::transfer::EXPORT_FEED_PREFIX;
use kuroshio_proto::{Change, ChangesRequest, FeedEvent, ReadRequest, RequestError, UnknownReason, Value};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::sleep;

use crate::{Point, read_clock_ms};

const MAX_QUEUED_BYTES: usize = 256 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Consecutive events, which count toward [`MAX_QUEUED_BYTES`] until the page is dropped.
pub(crate) struct FeedPage {
    pub events: Vec<FeedEvent>,
    /// If set, every commit that was acknowledged before this time is in this page or an earlier one.
    pub current_at_ms: Option<u64>,
    memory: OwnedSemaphorePermit,
}

pub(crate) struct FeedQueue(mpsc::UnboundedReceiver<FeedPage>);

impl FeedQueue {
    /// Returns the next pages as one, or `None` after the last page of a reader that has ended.
    pub async fn take_page(&mut self) -> Option<FeedPage> {
        let mut page = self.0.recv().await?;
        while page.memory.num_permits() < FEED_PAGE_BYTES
            && let Ok(next_page) = self.0.try_recv()
        {
            page.events.extend(next_page.events);
            page.current_at_ms = next_page.current_at_ms.or(page.current_at_ms);
            page.memory.merge(next_page.memory);
        }
        Some(page)
    }
}

pub(crate) struct FeedReader {
    database: Database,
    /// The sequence number of the last queued event.
    sequence: u64,
    sender: mpsc::UnboundedSender<FeedPage>,
    memory: Arc<Semaphore>,
}

impl FeedReader {
    /// Starts after `sequence`.
    pub fn new(database: Database, sequence: u64) -> (Self, FeedQueue) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let memory = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        (Self { database, sequence, sender, memory }, FeedQueue(receiver))
    }

    /// Queues the new events after each `interval`, through any outage of the cluster, and once more after
    /// `stop_signal`.
    pub async fn read_until(
        mut self,
        interval: Duration,
        stop_signal: impl Future<Output = ()>,
    ) -> Result<()> {
        let (mut stop_signal, mut delay) = (pin!(stop_signal), interval);
        loop {
            let result = tokio::select! {
                biased;
                () = &mut stop_signal => break,
                result = async { sleep(delay).await; self.read_new_events().await } => result,
            };
            delay = match result {
                Err(error) if get_unknown_reason(&error).is_some_and(UnknownReason::is_retryable) => {
                    eprintln!("retrying after sequence {}: {error}", self.sequence);
                    RETRY_DELAY
                }
                result => result.map(|()| interval)?,
            };
        }
        self.read_new_events().await
    }

    /// Queues the events up to the source's latest sequence number. Cancellation loses none.
    async fn read_new_events(&mut self) -> Result<()> {
        let start_time_ms = read_clock_ms();
        let latest_point = read_latest_point(&self.database).await?;
        while self.sequence < latest_point.sequence {
            let events = fetch_events(&self.database, self.sequence, MAX_FEED_EVENT_COUNT).await?;
            let point = validate_succession(&events, self.sequence)?;
            self.queue_page(events, None).await?;
            self.sequence = point.sequence;
        }
        self.queue_page(Vec::new(), Some(start_time_ms)).await
    }

    async fn queue_page(&self, events: Vec<FeedEvent>, current_at_ms: Option<u64>) -> Result<()> {
        let size_bytes = size_of::<FeedPage>() + events.iter().map(measure_event).sum::<usize>();
        let memory = self.memory.clone().acquire_many_owned(size_bytes.min(MAX_QUEUED_BYTES) as u32).await?;
        Ok(self.sender.send(FeedPage { events, current_at_ms, memory })?)
    }
}

/// Estimates the memory of `event`.
fn measure_event(event: &FeedEvent) -> usize {
    let measure_change = |change: &Change| {
        size_of::<Change>() + change.key.len() + change.value.as_ref().map_or(0, Value::get_size_bytes)
    };
    size_of::<FeedEvent>() + event.changes.iter().map(measure_change).sum::<usize>()
}

pub(crate) async fn read_latest_point(database: &Database) -> Result<Point> {
    let response = database.read(ReadRequest::default()).await?;
    Ok(Point { sequence: response.sequence, time_ms: response.time_ms })
}

/// Returns up to `limit` events that follow the sequence number `after`, with the exported request ids.
pub(crate) async fn fetch_events(database: &Database, after: u64, limit: u32) -> Result<Vec<FeedEvent>> {
    let (after, prefix) = (Some(after), Some(EXPORT_FEED_PREFIX));
    Ok(database
        .get_changes(ChangesRequest { after, limit, wait_ms: 0, prefix, min_revision: 0 })
        .await?
        .events)
}

pub(crate) fn get_unknown_reason(error: &anyhow::Error) -> Option<UnknownReason> {
    match error.downcast_ref()? {
        RequestError::Unknown(cause) => Some(cause.reason),
        RequestError::Invalid(_) => None,
    }
}

/// Returns the point of the last of `events`, which must directly follow `previous_sequence` without a gap.
pub(crate) fn validate_succession(events: &[FeedEvent], previous_sequence: u64) -> Result<Point> {
    for (event, expected) in events.iter().zip(previous_sequence + 1..) {
        let sequence = event.versionstamp.sequence;
        ensure!(sequence == expected, "a feed page has the event {sequence}, expected {expected}");
    }
    let event = events.last().with_context(|| format!("the feed has no event after {previous_sequence}"))?;
    Ok(Point { sequence: event.versionstamp.sequence, time_ms: event.time_ms })
}
