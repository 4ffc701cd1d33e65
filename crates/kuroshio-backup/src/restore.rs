//! Loads the snapshot of a backup into a new database, and replays its feed up to the chosen point.
//!
//! Only the last change of a key matters, so the feed is merged in windows of bounded size, and each window is
//! written concurrently. No client sees the states in between. The pages lack the keys of earlier purges, and
//! a purge in the feed is repeated before its window is written.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::stream::{self, StreamExt};
use kuroshio_client::DatabaseDefinition;
use kuroshio_proto::transfer::{
    ExportedOutcome, HORIZON_MARGIN_MS, parse_erasure_change, parse_purge_change, parse_request_key,
};
use kuroshio_proto::{Change, Entry, FeedEvent, Key, Value};
use tokio::sync::mpsc;

use crate::chain::validate_succession;
use crate::load::Load;
use crate::object::ObjectName;
use crate::restore_queue::RestoreTicket;
use crate::stall::{StallDetector, StallFlag};
use crate::{Chain, Point, Restorer};

pub(crate) const PREFETCHED_OBJECT_COUNT: usize = 8;
/// The longest wait for the cluster's clock to pass [`HORIZON_MARGIN_MS`].
pub(crate) const MAX_CLOCK_WAIT_MS: u64 = 60_000;

/// The last transaction to restore.
#[derive(Debug, Clone, Copy)]
pub enum RestorePoint {
    /// The one with this sequence number.
    Sequence(u64),
    /// The last one whose commit time is at or before this Unix time.
    TimeMs(u64),
}

impl RestorePoint {
    /// Returns whether the point is at or after `sequence` or `time_ms`, whichever it is given as.
    pub(crate) fn has_reached(self, sequence: u64, time_ms: u64) -> bool {
        match self {
            Self::Sequence(last_sequence) => sequence <= last_sequence,
            Self::TimeMs(last_time_ms) => time_ms <= last_time_ms,
        }
    }

    fn includes_event(self, event: &FeedEvent) -> bool {
        self.has_reached(event.versionstamp.sequence, event.time_ms)
    }
}

/// What one feed object contributes to a chain.
pub(crate) enum FeedPart {
    Events(Vec<FeedEvent>),
    /// The object may have events of the chain.
    Damage(Damage),
}

/// A feed object that cannot be read.
#[derive(Clone)]
pub(crate) struct Damage {
    /// None of its events has an earlier commit time.
    pub min_time_ms: u64,
    pub message: String,
}

/// See [`Restorer::restore_database`]. `events` yields those of `chain`, and `window_bytes` of them are merged at a time.
pub(crate) async fn restore_chain(
    restorer: Restorer,
    chain: Chain,
    definition: DatabaseDefinition,
    ticket: Option<RestoreTicket>,
    events: mpsc::Receiver<Result<FeedPart>>,
    window_bytes: usize,
    (stall_detector, stall_flag): (StallDetector, StallFlag),
) -> Result<Point> {
    let target = restorer.target.unwrap_or(RestorePoint::Sequence(chain.last_point.sequence));
    ensure!(
        restorer.tokens.is_none() || definition.name == chain.database,
        "--keep-tokens requires the name of the source, {:?}, which its tokens have as their scope",
        chain.database
    );
    let connection =
        restorer.connection.with_name(definition.name.as_str()).route_through(&definition.home_region).await;
    let connection = connection.with_stall_detector(stall_detector);
    let skipped_count = restorer.fetch_skipped_count(&chain, &definition.name).await;
    let load_id = ticket.as_ref().map_or_else(rand::random, |ticket| ticket.load_id);
    let (first_state, last_sequence) = (chain.get_first_state(), chain.last_point.sequence);
    let is_congested = async {
        stall_flag.wait_for_state(true).await;
        ticket.as_ref().is_some_and(RestoreTicket::is_placement_congested)
    };
    let begin_load = async {
        let tokens = match &restorer.tokens {
            Some(tokens) => Some((tokens, tokens.identify_source(&connection, &chain).await?)),
            None => None,
        };
        let load =
            Load::begin_load(&connection, &definition, load_id, first_state, last_sequence, skipped_count)
                .await?;
        anyhow::Ok((tokens, load))
    };
    let beginning = tokio::select! { result = begin_load => Some(result?), true = is_congested => None };
    let Some((tokens, load)) = beginning else {
        return Err(ticket.expect("only a ticket is congested").defer_restore());
    };
    let mut restore = Restore { load };
    let fill_database = async {
        let probe_database = || async { Ok(connection.describe_database().await.map(drop)?) };
        let memory =
            restorer.snapshot_memory.reserve_memory(chain.snapshot.size_bytes, probe_database).await?;
        let load_snapshot = restore.load_snapshot(&restorer, &chain);
        restorer.snapshot_memory.run_with_memory(&stall_flag, memory, load_snapshot).await?;
        let (point, feed_horizon_ms) = restore.replay_feed(&chain, target, events, window_bytes).await?;
        let time_ms = match chain.leading_time_ms == Some(point.time_ms) && chain.snapshot_horizon_ms > 0 {
            true => point.time_ms.min(restore.load.get_start_time_ms()),
            false => point.time_ms,
        };
        let horizon_ms = (time_ms + HORIZON_MARGIN_MS).max(chain.snapshot_horizon_ms).max(feed_horizon_ms);
        let horizon_s = horizon_ms.div_ceil(1000);
        restore.wait_for_clock(horizon_s * 1000).await?;
        // A later run skips a complete database, and could not tell it from that of another tenant.
        if let Some((tokens, local_database)) = tokens {
            let incarnation = restore.load.fetch_incarnation().await?;
            tokens.rebind_tokens(&connection, &chain, incarnation, local_database).await?;
        }
        anyhow::Ok((point, horizon_s.try_into()?))
    };
    match fill_database.await {
        Ok((point, horizon_s)) => restore.load.finish_load(horizon_s).await.map(|()| point),
        Err(error) => match restore.load.abort_load().await {
            Ok(()) => Err(error),
            Err(_) => Err(error.context(format!("database {:?} remains incomplete", definition.name))),
        },
    }
}

/// Returns the horizon that excludes the request of `event`, or 0 if the event exports its id.
pub(crate) fn compute_event_horizon_ms(event: &FeedEvent) -> u64 {
    let has_request_id = event.changes.iter().any(|change| parse_request_key(&change.key).is_some());
    if has_request_id { 0 } else { event.time_ms + HORIZON_MARGIN_MS }
}

struct Restore {
    load: Load,
}

impl Restore {
    async fn write_change(&mut self, Change { key, value, expires_at_ms }: Change) -> Result<()> {
        match parse_request_key(&key) {
            Some(id_text) => {
                let request_id = str::from_utf8(id_text)?.parse()?;
                let outcome = value.as_ref().and_then(ExportedOutcome::from_value);
                let outcome = outcome.with_context(|| {
                    format!("the backup has a malformed outcome of request id {request_id}")
                })?;
                self.load.restore_request(request_id, &outcome).await
            }
            None => self.load.write_key(key, value, expires_at_ms).await,
        }
    }

    async fn load_snapshot(&mut self, restorer: &Restorer, chain: &Chain) -> Result<()> {
        let read_page = |index| {
            let (directory, name) = (restorer.directory.clone(), ObjectName::Snapshot(chain.id, index));
            tokio::spawn(async move { directory.read_page(name).await })
        };
        let mut pages =
            stream::iter(0..chain.snapshot.object_count).map(read_page).buffered(PREFETCHED_OBJECT_COUNT);
        while let Some(result) = pages.next().await {
            let page = result??;
            restorer.directory.progress.inc(page.size_bytes);
            for Entry { key, value, expires_at_ms, .. } in page.elements {
                self.write_change(Change { key, value: Some(value), expires_at_ms }).await?;
            }
        }
        self.load.flush_writes().await
    }

    /// Returns the restored point, and the horizon that the events up to it require.
    async fn replay_feed(
        &mut self,
        chain: &Chain,
        target: RestorePoint,
        mut parts: mpsc::Receiver<Result<FeedPart>>,
        max_window_bytes: usize,
    ) -> Result<(Point, u64)> {
        let (mut sequence, mut point) = (chain.start_sequence, chain.first_point);
        let (mut window, mut window_bytes, mut horizon_ms) = (BTreeMap::new(), 0, 0);
        let mut erasures = Vec::new();
        // Objects after the target are not used, so their damage does not prevent the restore.
        let mut has_reached_target = matches!(target, RestorePoint::Sequence(last) if last == sequence);
        // Of the damaged objects since the last event, the one with the earliest time.
        let mut gap: Option<Damage> = None;
        while !has_reached_target && let Some(part) = parts.recv().await.transpose()? {
            let events = match part {
                FeedPart::Damage(damage) => {
                    gap = gap.into_iter().chain([damage]).min_by_key(|damage| damage.min_time_ms);
                    continue;
                }
                FeedPart::Events(events) => events,
            };
            if gap.is_some()
                && events.first().is_some_and(|event| event.versionstamp.sequence != sequence + 1)
            {
                break;
            }
            gap = None;
            sequence = validate_succession(&events, sequence)?.sequence;
            has_reached_target = match target {
                RestorePoint::Sequence(last) => sequence >= last,
                RestorePoint::TimeMs(_) => !events.iter().all(|event| target.includes_event(event)),
            };
            for event in events.into_iter().take_while(|event| target.includes_event(event)) {
                point = point.max(Point::from(&event));
                horizon_ms = horizon_ms.max(compute_event_horizon_ms(&event));
                for change in event.changes {
                    if let Some(erasure) = parse_erasure_change(&change) {
                        erasures.push(erasure);
                        continue;
                    }
                    if let Some(range) = parse_purge_change(&change).filter(|range| !range.is_empty()) {
                        let purged_changes = window
                            .extract_if(range.start.clone()..range.end.clone(), |key, _| {
                                parse_request_key(key).is_none()
                            });
                        window_bytes -=
                            purged_changes.map(|(_, change)| measure_change(&change)).sum::<usize>();
                        self.load.purge_range(range).await?;
                        continue;
                    }
                    window_bytes += measure_change(&change);
                    window_bytes -=
                        window.insert(change.key.clone(), change).as_ref().map_or(0, measure_change);
                }
            }
            if window_bytes >= max_window_bytes {
                self.write_window(std::mem::take(&mut window)).await?;
                window_bytes = 0;
            }
        }
        drop(parts);
        let last_sequence = chain.last_point.sequence;
        if let Some(Damage { min_time_ms, message }) = gap {
            // The next event is in a damaged object.
            ensure!(matches!(target, RestorePoint::TimeMs(time_ms) if time_ms < min_time_ms), message);
            has_reached_target = true;
        }
        ensure!(
            has_reached_target || sequence == last_sequence,
            "the backup is damaged: its feed ends at sequence {sequence}, expected {last_sequence}"
        );
        self.write_window(window).await?;
        self.load.erase_ranges(erasures).await?;
        Ok((point, horizon_ms))
    }

    async fn write_window(&mut self, window: BTreeMap<Key, Change>) -> Result<()> {
        self.load.flush_writes().await?;
        for change in window.into_values() {
            self.write_change(change).await?;
        }
        Ok(())
    }

    async fn wait_for_clock(&self, time_ms: u64) -> Result<()> {
        while let wait_ms @ 1.. = time_ms.saturating_sub(self.load.fetch_shard_time_ms().await?) {
            ensure!(
                wait_ms <= MAX_CLOCK_WAIT_MS,
                "the cluster's clock is {wait_ms} ms behind the backup, expected at most {MAX_CLOCK_WAIT_MS}; if the \
                 source's clocks were ahead, restore an earlier --time or --sequence, \
                 or a backup that began after their correction and printed no warning"
            );
            tokio::time::sleep(Duration::from_millis(wait_ms)).await;
        }
        Ok(())
    }
}

/// Estimates the memory of a change in a window.
fn measure_change(change: &Change) -> usize {
    2 * size_of::<(Key, Change)>() + change.key.len() + change.value.as_ref().map_or(0, Value::get_size_bytes)
}
