//! Creates a backup and extends it from the change feed.
//!
//! The feed is copied during the scan, so a long scan does not outlast the feed's retention. A feed object is never
//! overwritten: a process that finds one, left by an interrupted or concurrent process, adopts it. So the process
//! may be killed at any time.

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use kuroshio_client::{Database, DatabaseDescription};
use kuroshio_progress::start_byte_progress;
use kuroshio_proto::limits::MAX_FEED_EVENT_COUNT;
use kuroshio_proto::transfer::EXPORT_FEED_PREFIX;
use kuroshio_proto::{ChangesRequest, FeedEvent, ReadRequest, RequestError, UnknownReason};
use object_store::PutMode;
use tokio::time::sleep;

use crate::object::ObjectDirectory;
use crate::snapshot::write_snapshot;
use crate::{Location, Manifest, ObjectSeries, Point, read_clock_ms};

const SCAN_FEED_INTERVAL: Duration = Duration::from_secs(1);
/// How often the manifest of an idle database is written, only to record that the backup is still current.
const IDLE_MANIFEST_INTERVAL: Duration = Duration::from_secs(60);

/// A complete backup, with its source.
pub struct Backup {
    database: Database,
    directory: ObjectDirectory,
    manifest: Manifest,
}

async fn read_latest_point(database: &Database) -> Result<Point> {
    let response = database.read(ReadRequest::default()).await?;
    Ok(Point { sequence: response.sequence, time_ms: response.time_ms })
}

fn get_unknown_reason(error: &anyhow::Error) -> Option<UnknownReason> {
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

impl Backup {
    /// Makes `location` hold a backup with every commit that was acknowledged before the call. `source` describes
    /// `database`.
    pub async fn create_or_extend(
        database: Database,
        source: DatabaseDescription,
        location: Location,
    ) -> Result<Self> {
        ensure!(source.record.settings.load_id.is_none(), "database {:?} is incomplete", database.get_name());
        let Some(manifest) = Manifest::load(&location).await? else {
            return Self::create_backup(database, source, location).await;
        };
        let directory = ObjectDirectory { location, backup_id: manifest.backup_id.clone() };
        let manifest = Manifest { settings: source.record.into(), ..manifest };
        let mut backup = Self { database, directory, manifest };
        let _progress = start_byte_progress("extending", None);
        backup.validate_source().await?;
        backup.extend_backup().await?;
        Ok(backup)
    }

    /// Returns the state of the backup.
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Extends the backup after each `interval`, through any outage of the cluster, and once more after
    /// `stop_signal`.
    pub async fn follow_feed(
        &mut self,
        interval: Duration,
        stop_signal: impl Future<Output = ()>,
    ) -> Result<()> {
        let (progress, mut stop_signal) = (start_byte_progress("following", None), pin!(stop_signal));
        let (mut stored_point, mut stored_time) = (self.manifest.last_point, Instant::now());
        loop {
            progress.set_position(self.manifest.feed.size_bytes);
            progress.set_message(format!("up to sequence {}", stored_point.sequence));
            tokio::select! {
                () = &mut stop_signal => return self.extend_backup().await,
                () = sleep(interval) => {}
            }
            let result = self.copy_feed().await;
            if self.manifest.last_point != stored_point || stored_time.elapsed() >= IDLE_MANIFEST_INTERVAL {
                self.store_manifest().await?;
                (stored_point, stored_time) = (self.manifest.last_point, Instant::now());
            }
            match result {
                Err(error) if get_unknown_reason(&error).is_some_and(UnknownReason::is_retryable) => {
                    progress
                        .suspend(|| eprintln!("retrying after sequence {}: {error}", stored_point.sequence));
                }
                result => result?,
            }
        }
    }

    async fn create_backup(
        database: Database,
        source: DatabaseDescription,
        location: Location,
    ) -> Result<Self> {
        let progress = start_byte_progress("backing up", source.size_bytes);
        let start = read_latest_point(&database).await?;
        let directory = ObjectDirectory { location, backup_id: format!("{:032x}", rand::random::<u128>()) };
        let manifest = Manifest {
            backup_id: directory.backup_id.clone(),
            database: source.record.name.clone(),
            settings: source.record.into(),
            start_sequence: start.sequence,
            first_point: start,
            last_point: start,
            current_at_ms: 0,
            snapshot: ObjectSeries::default(),
            feed: ObjectSeries::default(),
        };
        let (end_sender, end_receiver) = tokio::sync::oneshot::channel::<()>();
        let scan = write_snapshot(database.clone(), directory.clone(), start, progress.clone());
        let mut backup = Self { database, directory, manifest };
        let copy_during_scan = async {
            let mut scan_end = end_receiver;
            loop {
                let has_scan_ended = tokio::time::timeout(SCAN_FEED_INTERVAL, &mut scan_end).await.is_ok();
                backup.copy_feed().await?;
                if has_scan_ended {
                    return Ok(());
                }
            }
        };
        let ((snapshot, first_point), ()) =
            tokio::try_join!(scan.inspect(|_| drop(end_sender)), copy_during_scan)?;
        (backup.manifest.snapshot, backup.manifest.first_point) = (snapshot, first_point);
        let location = &backup.directory.location;
        let is_created = backup.manifest.store_manifest(location, PutMode::Create).await?;
        ensure!(is_created, "another process has written a backup to {location} meanwhile");
        Ok(backup)
    }

    /// Refuses a database whose history is not the backup's.
    async fn validate_source(&self) -> Result<()> {
        let Manifest { database: name, last_point, .. } = &self.manifest;
        let latest_point = read_latest_point(&self.database).await?;
        let mut is_same = name == self.database.get_name() && latest_point.sequence >= last_point.sequence;
        if latest_point.sequence == last_point.sequence {
            is_same &= latest_point == *last_point;
        } else if is_same && let Some(after) = last_point.sequence.checked_sub(1) {
            match self.fetch_events(after, 1).await {
                Ok(events) => is_same = validate_succession(&events, after)? == *last_point,
                Err(error) if get_unknown_reason(&error) == Some(UnknownReason::FeedTrimmed) => {}
                Err(error) => return Err(error),
            }
        }
        let location = &self.directory.location;
        ensure!(is_same, "{location} holds a backup of another database, named {name:?}; use a new location");
        Ok(())
    }

    async fn extend_backup(&mut self) -> Result<()> {
        let result = self.copy_feed().await;
        self.store_manifest().await.and(result)
    }

    async fn store_manifest(&self) -> Result<()> {
        self.manifest.store_manifest(&self.directory.location, PutMode::Overwrite).await.map(drop)
    }

    /// Stores the events up to the source's latest sequence number.
    async fn copy_feed(&mut self) -> Result<()> {
        let start_time_ms = read_clock_ms();
        let latest_point = read_latest_point(&self.database).await?;
        while self.manifest.last_point.sequence < latest_point.sequence {
            let (after, index) = (self.manifest.last_point.sequence, self.manifest.feed.object_count);
            let events = self.fetch_events(after, MAX_FEED_EVENT_COUNT).await?;
            let point = validate_succession(&events, after)?;
            let (point, size_bytes) =
                match self.directory.write_object(index, events, PutMode::Create).await? {
                    Some(size_bytes) => (point, size_bytes),
                    None => {
                        let (events, size_bytes) = self.directory.read_object(index).await?;
                        (validate_succession(&events, after)?, size_bytes)
                    }
                };
            self.manifest.feed.add_object(size_bytes);
            self.manifest.last_point = point;
        }
        self.manifest.current_at_ms = start_time_ms;
        Ok(())
    }

    async fn fetch_events(&self, after: u64, limit: u32) -> Result<Vec<FeedEvent>> {
        let request = ChangesRequest {
            after: Some(after),
            limit,
            wait_ms: 0,
            prefix: Some(EXPORT_FEED_PREFIX),
            min_revision: 0,
        };
        match self.database.get_changes(request).await.map_err(anyhow::Error::from) {
            Err(error) if get_unknown_reason(&error) == Some(UnknownReason::FeedTrimmed) => Err(error
                .context(format!(
                    "the feed was trimmed, so the backup in {} cannot continue after sequence {after}; \
                 back up to a new location, and consider a higher feed_retention_ms or max_feed_bytes",
                    self.directory.location
                ))),
            result => Ok(result?.events),
        }
    }
}
