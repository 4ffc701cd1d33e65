//! Creates a backup and extends it from the change feed.
//!
//! The feed is copied during the scan, so a long scan does not outlast the feed's retention. A feed object is never
//! overwritten: a process that finds one, left by an interrupted or concurrent process, adopts it. So the process
//! may be killed at any time.

use std::future::ready;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::FutureExt;
use kuroshio_client::{Database, DatabaseDescription};
use kuroshio_progress::{ProgressBar, start_byte_progress};
use kuroshio_proto::{FeedEvent, UnknownReason};
use object_store::PutMode;
use tokio::time::{sleep, timeout};

use crate::feed_reader::{
    FeedQueue, FeedReader, fetch_events, get_unknown_reason, read_latest_point, validate_succession,
};
use crate::object::ObjectDirectory;
use crate::snapshot::write_snapshot;
use crate::{Location, Manifest, ObjectSeries};

/// The time after the stop signal within which a followed backup must have stored its last extension.
const STOP_TIMEOUT: Duration = Duration::from_secs(120);
/// How often a source that does not answer is reported.
const SILENCE_WARNING_INTERVAL: Duration = Duration::from_secs(30);
const SCAN_FEED_INTERVAL: Duration = Duration::from_secs(1);
/// How often the manifest of an idle database is written, only to record that the backup is still current.
const IDLE_MANIFEST_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
enum Phase<'a> {
    /// The snapshot is unfinished, so no manifest may be stored.
    Scan,
    Extension(&'a ProgressBar),
}

/// A complete backup, with its source.
pub struct Backup {
    database: Database,
    directory: ObjectDirectory,
    manifest: Manifest,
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
        let initial_sequence = source.record.settings.initial_sequence;
        let manifest = Manifest { settings: source.record.into(), ..manifest };
        let mut backup = Self { database, directory, manifest };
        let progress = start_byte_progress("extending", None);
        backup.validate_source(initial_sequence).await?;
        backup.copy_feed(Duration::ZERO, ready(()), Phase::Extension(&progress)).await?;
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
        let (progress, stop_signal) = (start_byte_progress("following", None), stop_signal.shared());
        tokio::select! {
            result = self.copy_feed(interval, stop_signal.clone(), Phase::Extension(&progress)) => result,
            () = stop_signal.clone().then(|()| sleep(STOP_TIMEOUT)) => bail!(
                "the last extension has not finished within {STOP_TIMEOUT:?}; the backup is valid, but may lack \
                 the latest commits"
            ),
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
        let copy_during_scan = backup.copy_feed(SCAN_FEED_INTERVAL, end_receiver.map(drop), Phase::Scan);
        let ((snapshot, first_point), ()) =
            tokio::try_join!(scan.inspect(|_| drop(end_sender)), copy_during_scan)?;
        (backup.manifest.snapshot, backup.manifest.first_point) = (snapshot, first_point);
        let location = &backup.directory.location;
        let is_created = backup.manifest.store_manifest(location, PutMode::Create).await?;
        ensure!(is_created, "another process has written a backup to {location} meanwhile");
        Ok(backup)
    }

    /// Refuses a database whose history is not the backup's.
    async fn validate_source(&self, initial_sequence: u64) -> Result<()> {
        let Manifest { database: name, last_point, .. } = &self.manifest;
        let latest_point = read_latest_point(&self.database).await?;
        let mut is_same = name == self.database.get_name()
            && (initial_sequence..=latest_point.sequence).contains(&last_point.sequence);
        if latest_point.sequence == last_point.sequence {
            is_same &= latest_point == *last_point;
        } else if is_same && let Some(after) = last_point.sequence.checked_sub(1) {
            match fetch_events(&self.database, after, 1).await {
                Ok(events) => is_same = validate_succession(&events, after)? == *last_point,
                Err(error) if get_unknown_reason(&error) == Some(UnknownReason::FeedTrimmed) => {}
                Err(error) => return Err(error),
            }
        }
        let location = &self.directory.location;
        ensure!(is_same, "{location} holds a backup of another database, named {name:?}; use a new location");
        Ok(())
    }

    /// Stores the source's new events after each `interval`, and once more after `stop_signal`. The events that were
    /// read before an error of the source are stored too.
    async fn copy_feed(
        &mut self,
        interval: Duration,
        stop_signal: impl Future<Output = ()>,
        phase: Phase<'_>,
    ) -> Result<()> {
        let (reader, queue) = FeedReader::new(self.database.clone(), self.manifest.last_point.sequence);
        let read_feed = async { Ok(reader.read_until(interval, stop_signal).await) };
        match tokio::try_join!(read_feed, self.store_pages(queue, interval, phase))?.0 {
            Err(error) if get_unknown_reason(&error) == Some(UnknownReason::FeedTrimmed) => {
                Err(error.context(format!(
                    "the feed was trimmed, or the database was deleted, so the backup in {} cannot continue after \
                     sequence {}; back up to a new location, and consider a higher feed_retention_ms or \
                     max_feed_bytes",
                    self.directory.location, self.manifest.last_point.sequence
                )))
            }
            result => result,
        }
    }

    async fn store_pages(
        &mut self,
        mut queue: FeedQueue,
        interval: Duration,
        phase: Phase<'_>,
    ) -> Result<()> {
        let (mut stored_time, mut is_manifest_stale) = (Instant::now(), false);
        loop {
            let sequence = self.manifest.last_point.sequence;
            let page = match timeout(interval + SILENCE_WARNING_INTERVAL, queue.take_page()).await {
                Ok(Some(page)) => page,
                Ok(None) if is_manifest_stale => return self.store_manifest(phase).await,
                Ok(None) => return Ok(()),
                Err(_) => {
                    eprintln!("retrying after sequence {sequence}: the cluster does not serve the feed");
                    continue;
                }
            };
            self.store_events(&page.events).await?;
            self.manifest.current_at_ms = page.current_at_ms.unwrap_or(self.manifest.current_at_ms);
            is_manifest_stale = page.events.is_empty() && stored_time.elapsed() < IDLE_MANIFEST_INTERVAL;
            if !is_manifest_stale {
                self.store_manifest(phase).await?;
                stored_time = Instant::now();
            }
        }
    }

    /// Appends those of `events` that the backup lacks. An adopted object may end before or after the last of them.
    async fn store_events(&mut self, events: &[FeedEvent]) -> Result<()> {
        loop {
            let (after, index) = (self.manifest.last_point.sequence, self.manifest.feed.object_count);
            let events = &events[events.partition_point(|event| event.versionstamp.sequence <= after)..];
            if events.is_empty() {
                return Ok(());
            }
            let point = validate_succession(events, after)?;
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
    }

    async fn store_manifest(&self, phase: Phase<'_>) -> Result<()> {
        if let Phase::Extension(progress) = phase {
            self.manifest.store_manifest(&self.directory.location, PutMode::Overwrite).await?;
            progress.set_position(self.manifest.feed.size_bytes);
            progress.set_message(format!("up to sequence {}", self.manifest.last_point.sequence));
        }
        Ok(())
    }
}
