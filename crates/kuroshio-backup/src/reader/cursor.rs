//! The reader's state of one database.

use std::ops::RangeInclusive;

use anyhow::Result;
use kuroshio_proto::limits::MAX_FEED_EVENT_COUNT;
use kuroshio_proto::transfer::EXPORT_FEED_PREFIX;
use kuroshio_proto::{ChangesRequest, FeedEvent, FeedPosition, RequestError, Unknown, UnknownReason};
use tokio::sync::{OwnedSemaphorePermit, watch};
use tokio::task::{self, AbortHandle};
use tokio::time::Instant;

use crate::chain::{ChainId, ChainState, ListedIdentity, validate_succession};
use crate::record::Record;
use crate::settings::SourceSettings;
use crate::snapshot::Snapshot;
use crate::{Connection, Manifest};

/// Aborts its task when it is dropped.
pub(super) struct TaskGuard(pub AbortHandle);

impl Drop for TaskGuard {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Clears `guard` if it is that of the task `id`. Otherwise the task was cancelled, and its result is void.
pub(super) fn take_task(guard: &mut Option<TaskGuard>, id: task::Id) -> bool {
    guard.take_if(|guard| guard.0.id() == id).is_some()
}

/// The end of a feed, as one pass has listed it.
#[derive(Clone, Copy)]
pub(super) struct Head {
    pub position: FeedPosition,
    /// No event after `position` has an earlier commit time.
    pub min_next_time_ms: u64,
    /// The start of the pass.
    pub listed_at: Instant,
}

#[derive(Default)]
pub(super) struct Cursor {
    /// `None` until a leader has confirmed the database.
    pub settings: Option<SourceSettings>,
    /// See [`crate::Chain::absent_at_ms`].
    pub absent_at_ms: u64,
    /// That of the database of `head`.
    pub identity: Option<ListedIdentity>,
    /// Whether the cursor continues a stored chain that may lack the identity of its source, and has not queued one.
    pub lacks_identity: bool,
    /// The start of the last complete listing that lacked the database. For a cursor of another process's records, it is
    /// set only by an [`ExtensionListing`](super::overlap::ExtensionListing).
    pub absent_at: Option<Instant>,
    /// The time at which it was built from the records of another process. A listing from before then may be of an earlier database.
    pub replaced_at: Option<Instant>,
    /// The start of the latest pass that has listed the name.
    pub listed_at: Option<Instant>,
    /// The head of that pass, if a leader has answered.
    pub head: Option<Head>,
    /// The start of the consecutive attempts that have failed.
    pub failing_since: Option<Instant>,
    /// A fetch of events, the confirmation of a deletion, or the wait for `foreign_scan`.
    pub task: Option<TaskGuard>,
    pub chain: Option<OpenChain>,
    /// Whether its first chain starts before the first commit, with an empty snapshot. A scan would start after the creation of
    /// further databases, which would need another extension.
    pub starts_at_creation: bool,
    /// An unfinished chain of another process, until its scan is idle. A second `Begin` would remove it.
    pub foreign_scan: Option<ChainId>,
}

impl Cursor {
    /// Returns the cursor that continues after the records of `name` in `manifest`, unless those end with a deletion.
    pub fn from_manifest(manifest: &Manifest, name: &str) -> Option<Self> {
        let chains = manifest.iter_named_chains(name);
        let last_chain = (chains.filter(|chain| !matches!(chain.state, ChainState::DeletedAtMs(_))))
            .max_by_key(|chain| chain.generation);
        let Some(chain) = last_chain else {
            return manifest.progress.is_lagging(name).then(Self::default);
        };
        Some(Self {
            settings: Some(chain.get_settings(None).clone()),
            absent_at_ms: chain.absent_at_ms,
            lacks_identity: chain.lacks_identity(),
            chain: (chain.state == ChainState::Open)
                .then(|| OpenChain::new(chain.id, chain.get_last_position())),
            foreign_scan: (chain.state == ChainState::Scanning).then_some(chain.id),
            ..Self::default()
        })
    }

    /// Makes the scan release its permits while the database has no head. It keeps its position.
    pub fn update_scan_permits(&mut self) {
        let Some(scan) = self.chain.as_mut().and_then(|chain| chain.scan.as_mut()) else { return };
        scan.is_stalled.send_replace(self.head.is_none());
        scan.permit.take_if(|_| self.head.is_none());
    }

    /// Returns the latest head that can be restored from the queued records.
    pub fn get_reached_head(&self) -> Option<Head> {
        self.chain.as_ref().filter(|chain| chain.scan.is_none())?.reached_head
    }
}

pub(super) struct OpenChain {
    pub id: ChainId,
    /// The position after the last queued event.
    pub position: FeedPosition,
    pub reached_head: Option<Head>,
    /// `None` once the chain can be restored.
    pub scan: Option<Box<ScanState>>,
}

pub(super) struct ScanState {
    pub task: Option<TaskGuard>,
    pub start_time: Instant,
    /// One of the reader's `scan_permits`.
    pub permit: Option<OwnedSemaphorePermit>,
    pub is_stalled: watch::Sender<bool>,
    pub snapshot: Option<Snapshot>,
    /// The positions of the chain, as one range for each epoch.
    epochs: Vec<RangeInclusive<FeedPosition>>,
}

impl ScanState {
    pub fn new(start: FeedPosition, task: Option<TaskGuard>) -> Self {
        Self {
            task,
            start_time: Instant::now(),
            permit: None,
            is_stalled: watch::Sender::new(false),
            snapshot: None,
            epochs: vec![start..=start],
        }
    }

    pub fn add_position(&mut self, position: FeedPosition) {
        match self.epochs.last_mut() {
            Some(epoch) if epoch.end().history_id.epoch_id == position.history_id.epoch_id => {
                *epoch = *epoch.start()..=position
            }
            _ => self.epochs.push(position..=position),
        }
    }

    /// Returns false for the position of a commit that the source has lost.
    fn has_position(&self, FeedPosition { sequence, history_id }: FeedPosition) -> bool {
        self.epochs.iter().map(|epoch| (epoch.start(), epoch.end())).any(|(first, last)| {
            (first.sequence..=last.sequence).contains(&sequence)
                && (first.history_id.time_ms..=last.history_id.time_ms).contains(&history_id.time_ms)
                && first.history_id.epoch_id == history_id.epoch_id
        })
    }
}

impl OpenChain {
    pub fn new(id: ChainId, position: FeedPosition) -> Self {
        Self { id, position, reached_head: None, scan: None }
    }

    /// Returns the `Complete` record once the scan has ended and the feed has reached its newest page.
    pub fn try_complete_scan(&mut self) -> Result<Option<Record>> {
        let Some(scan @ ScanState { snapshot: Some(snapshot), .. }) = self.scan.as_deref() else {
            return Ok(None);
        };
        let newest = *snapshot.positions.last().expect("a scan reads at least 1 page");
        if newest.sequence > self.position.sequence {
            let is_lost = self.reached_head.is_some_and(|head| head.listed_at > snapshot.end_time);
            return if is_lost { Err(build_history_change_error().into()) } else { Ok(None) };
        }
        if !snapshot.positions.iter().all(|&position| scan.has_position(position)) {
            return Err(build_history_change_error().into());
        }
        let &Snapshot { series, horizon_ms, .. } = snapshot;
        self.scan = None;
        Ok(Some(Record::Complete {
            chain: self.id,
            snapshot: series,
            first_point: newest.into(),
            horizon_ms,
        }))
    }
}

/// The error of a pass or a scan that spans the outage after which the source resumed from old disks.
fn build_history_change_error() -> RequestError {
    Unknown::new(UnknownReason::Unavailable, "the feed lacks a position that the source had").into()
}

/// Returns up to `limit` events that follow `after`, with the exported request ids.
pub(crate) async fn fetch_events(
    connection: &Connection,
    after: FeedPosition,
    limit: u32,
) -> Result<Vec<FeedEvent>, RequestError> {
    let request = ChangesRequest { limit, prefix: Some(EXPORT_FEED_PREFIX), ..ChangesRequest::default() }
        .with_position(after);
    Ok(connection.get_changes(&request).await?.events)
}

/// Returns the next page on the way from `after` to `head`, and a lower bound of the commit time after it. If `can_overshoot`,
/// the page goes on to the end of the head's millisecond, so that its time is a point that can be restored.
pub(super) async fn fetch_page(
    connection: &Connection,
    after: FeedPosition,
    head: Head,
    can_overshoot: bool,
) -> Result<(Vec<FeedEvent>, u64)> {
    let FeedPosition { sequence: head_sequence, history_id } = head.position;
    let event_count = if can_overshoot { u64::MAX } else { head_sequence.saturating_sub(after.sequence) };
    let mut events =
        fetch_events(connection, after, event_count.clamp(1, MAX_FEED_EVENT_COUNT.into()) as u32).await?;
    if events.is_empty() {
        let has_reached_head = after.sequence >= head_sequence;
        return if has_reached_head {
            Ok((events, head.min_next_time_ms))
        } else {
            Err(build_history_change_error().into())
        };
    }
    let last = validate_succession(&events, after.sequence)?;
    let kept_count = events.partition_point(|event| {
        event.versionstamp.sequence <= head_sequence || event.time_ms <= history_id.time_ms
    });
    let min_next_time_ms = match events.get(kept_count) {
        Some(event) => event.time_ms,
        None if last.sequence >= head_sequence => head.min_next_time_ms,
        None => 0,
    };
    events.truncate(kept_count);
    Ok((events, min_next_time_ms))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kuroshio_proto::HistoryId;

    use super::*;

    fn build_position(sequence: u64, time_ms: u64, epoch_id: u16) -> FeedPosition {
        FeedPosition { sequence, history_id: HistoryId { time_ms, epoch_id } }
    }

    /// Completes a scan with a page at `page_position`, after a later pass has reached the event 13.
    fn complete_scan(page_position: FeedPosition) -> Result<Option<Record>> {
        let (start, end_time) = (build_position(10, 100, 1), Instant::now());
        let positions = [build_position(11, 110, 1), build_position(12, 200, 2), build_position(13, 210, 2)];
        let mut scan = ScanState::new(start, None);
        positions.into_iter().for_each(|position| scan.add_position(position));
        scan.snapshot = Some(Snapshot {
            series: Default::default(),
            positions: [start, page_position].into(),
            horizon_ms: 0,
            end_time,
        });
        let head = Head {
            position: positions[2],
            min_next_time_ms: 0,
            listed_at: end_time + Duration::from_secs(1),
        };
        OpenChain {
            reached_head: Some(head),
            scan: Some(scan.into()),
            ..OpenChain::new(ChainId::SOLE, head.position)
        }
        .try_complete_scan()
    }

    #[test]
    fn page_whose_position_is_not_in_the_feed_is_refused() {
        for position in [build_position(11, 110, 1), build_position(13, 210, 2)] {
            let record = complete_scan(position).unwrap();
            assert!(
                matches!(record, Some(Record::Complete { first_point, .. }) if first_point == position.into())
            );
        }
        for (sequence, time_ms, epoch_id) in [(12, 120, 1), (12, 120, 2), (12, 200, 1), (14, 130, 1)] {
            complete_scan(build_position(sequence, time_ms, epoch_id)).unwrap_err();
        }
    }
}
