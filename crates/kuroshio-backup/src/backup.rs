//! Creates a backup and extends it from the change feed.
//!
//! The feed is read from the start of the process to its end, so neither a long scan nor an outage of the location
//! outlasts the feed's retention. A feed or settings object is never overwritten: a process that finds one, left by an
//! interrupted or concurrent process, adopts it. So the process may be killed at any time.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::FutureExt;
use kuroshio_client::DatabaseDescription;
use kuroshio_progress::{ProgressBar, print_notice, start_byte_progress};
use kuroshio_proto::transfer::HORIZON_MARGIN_MS;
use kuroshio_proto::{Entry, FeedEvent};
use object_store::PutMode;
use tokio::time::{sleep, timeout};

use crate::feed_reader::{
    FeedPage, FeedQueue, ReaderStart, get_oldest_sequence, read_latest_position, validate_succession,
};
use crate::object::ObjectDirectory;
use crate::settings::{SettingsChange, SourceSettings};
use crate::snapshot::{validate_page_points, write_snapshot};
use crate::{Connection, Location, Manifest, Point};

/// The time after the stop signal within which a followed backup must have stored its last extension.
const STOP_TIMEOUT: Duration = Duration::from_secs(120);
/// The time without the manifest after which the whole retained feed is read, because the backup's end is unknown.
const PREFETCH_DELAY: Duration = Duration::from_millis(500);
/// How often the manifest of an idle database is written, only to record that the backup is still current.
const IDLE_MANIFEST_INTERVAL: Duration = Duration::from_secs(60);

/// A complete backup, with its source.
pub struct Backup {
    directory: ObjectDirectory,
    manifest: Manifest,
    queue: FeedQueue,
    /// The time of the last write of the manifest.
    stored_time: Instant,
}

impl Backup {
    /// Makes `location` hold a backup with every commit that was acknowledged before the call. If `will_follow`, only
    /// the first scan is limited by the request timeout of `connection`.
    pub async fn create_or_extend(
        connection: Connection,
        location: Location,
        will_follow: bool,
    ) -> Result<Self> {
        let source = connection.describe_source(&mut false).await?;
        ensure!(
            source.record.settings.load_id.is_none(),
            "database {:?} is incomplete",
            connection.get_name()
        );
        let start_reader =
            |position| FeedQueue::start_reader(connection.clone(), source.instance_id.clone(), position);
        let mut loading = pin!(Manifest::load_for_extension(&location));
        let (prefetched_queue, manifest) = match timeout(PREFETCH_DELAY, &mut loading).await {
            Ok(manifest) => (None, manifest?),
            Err(_) => (Some(start_reader(ReaderStart::Oldest)), loading.await?),
        };
        let mut page_points = BTreeSet::new();
        let (mut backup, _progress) = if let Some(manifest) = manifest {
            let (position, last_sequence) =
                (validate_source(&manifest, &source, &location)?, manifest.last_point.sequence);
            let prefetched_queue = prefetched_queue.and_then(|mut queue| {
                // Otherwise the source's history is identified by the backup's last event.
                let is_identified = source.sequence.is_some()
                    && matches!(position, ReaderStart::Identified(_))
                    && source
                        .feed_trimmed_time_ms
                        .is_none_or(|time_ms| time_ms == manifest.last_point.time_ms);
                let overlap_count = u64::from(!is_identified);
                (queue.skip_pages(last_sequence)? + overlap_count <= last_sequence).then_some(queue)
            });
            let queue = prefetched_queue.unwrap_or_else(|| start_reader(position));
            let backup = Self::new(&location, manifest, queue);
            if !backup.manifest.has_objects() {
                backup.directory.location.repair_subdirectory().await?;
            }
            (backup, start_byte_progress("extending", None))
        } else {
            drop(prefetched_queue);
            let progress = start_byte_progress("backing up", source.size_bytes);
            let position = read_latest_position(&connection).await?;
            let start = Point::from(position);
            let mut manifest = Manifest::new(source.clone(), position);
            let is_leading =
                |source: &DatabaseDescription| start.time_ms > source.min_next_time_ms + HORIZON_MARGIN_MS;
            // The first description precedes `start`, possibly by a long outage.
            if is_leading(&source) && is_leading(&connection.describe_source(&mut true).await?) {
                manifest.leading_time_ms = Some(start.time_ms);
            }
            let mut backup = Self::new(&location, manifest, start_reader(ReaderStart::Identified(position)));
            backup.directory.location.create_subdirectory().await?;
            let scan = write_snapshot(connection.clone(), backup.directory.clone(), start, progress.clone());
            let snapshot = backup.copy_feed_during(scan, None).await?;
            (backup.manifest.snapshot, page_points) = (snapshot.series, snapshot.points);
            backup.manifest.snapshot_horizon_ms = snapshot.horizon_ms;
            backup.manifest.first_point = page_points.last().copied().unwrap_or(start);
            (backup, progress)
        };
        let (directory, Manifest { snapshot, feed, .. }) =
            (backup.directory.clone(), backup.manifest.clone());
        let require_objects = async {
            directory.require_objects::<Entry>(snapshot.object_count).await?;
            directory.require_objects::<FeedEvent>(feed.object_count).await
        };
        backup.copy_feed_during(require_objects, None).await?;
        let page_timeout = if will_follow { Duration::MAX } else { connection.get_request_timeout() };
        if !page_points.is_empty() {
            backup.store_current_pages(page_timeout).await?;
            let validation = validate_page_points(&directory, backup.manifest.feed, page_points);
            backup.copy_feed_during(validation, None).await?;
        }
        backup.extend_to_present(page_timeout).await?;
        if let Some(lead_ms) = backup.manifest.find_excessive_lead_ms(backup.manifest.snapshot_horizon_ms) {
            print_notice!(
                "warning: the database may include UUIDv7s without a record whose time is up to {lead_ms} ms ahead of the \
                 cluster's clock, so this backup cannot be restored before then"
            );
        }
        Ok(backup)
    }

    fn new(location: &Location, manifest: Manifest, queue: FeedQueue) -> Self {
        let directory = manifest.open_objects(&location.clone().with_backup_id(&manifest.backup_id));
        Self { directory, manifest, queue, stored_time: Instant::now() }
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
        self.queue.set_interval(interval);
        let copy_feed = async {
            self.copy_feed_during(stop_signal.clone().map(Ok), Some(&progress)).await?;
            self.extend_to_present(Duration::MAX).await
        };
        tokio::select! {
            result = copy_feed => result,
            () = stop_signal.clone().then(|()| sleep(STOP_TIMEOUT)) => bail!(
                "the last extension has not finished within {STOP_TIMEOUT:?}, so the backup may lack the latest commits"
            ),
        }
    }

    /// Stores pages until `task` has ended. With `progress`, it also keeps the manifest current, and shows its end.
    async fn copy_feed_during<T>(
        &mut self,
        task: impl Future<Output = Result<T>>,
        progress: Option<&ProgressBar>,
    ) -> Result<T> {
        let (end_sender, mut end_receiver) = tokio::sync::oneshot::channel::<()>();
        let copy_feed = async {
            let mut has_warned = false;
            loop {
                let page = tokio::select! {
                    biased;
                    _ = &mut end_receiver => return Ok(()),
                    page = self.take_page() => page?,
                };
                let object_count = self.manifest.count_appended_objects();
                self.store_page(&page).await?;
                let has_grown = self.manifest.count_appended_objects() > object_count;
                if let Some(progress) = progress
                    && (has_grown || self.stored_time.elapsed() >= IDLE_MANIFEST_INTERVAL)
                {
                    self.store_manifest().await?;
                    if !has_warned && let Err(error) = self.manifest.require_restorable_end() {
                        print_notice!("warning: {error}");
                        has_warned = true;
                    }
                    progress.set_position(self.manifest.feed.size_bytes);
                    progress.set_message(format!("up to sequence {}", self.manifest.last_point.sequence));
                }
            }
        };
        Ok(tokio::try_join!(task.inspect(|_| drop(end_sender)), copy_feed)?.0)
    }

    /// Stores every commit that was acknowledged before the call.
    async fn store_current_pages(&mut self, page_timeout: Duration) -> Result<()> {
        let start_time = Instant::now();
        self.queue.request_pass();
        loop {
            let Ok(page) = timeout(page_timeout, self.take_page()).await else {
                bail!("the cluster has not served the feed within {page_timeout:?}")
            };
            let page = page?;
            self.store_page(&page).await?;
            if page.current_at >= Some(start_time) {
                return Ok(());
            }
        }
    }

    /// Like [`Self::store_current_pages`], and then stores the manifest.
    async fn extend_to_present(&mut self, page_timeout: Duration) -> Result<()> {
        self.store_current_pages(page_timeout).await?;
        self.store_manifest().await?;
        // That may have replaced a later manifest. The loss of an object that no manifest counts would go undetected.
        let object_count = self.manifest.count_appended_objects();
        self.manifest.adopt_objects(&self.directory, None).await?;
        if self.manifest.count_appended_objects() > object_count {
            self.store_manifest().await?;
        }
        Ok(())
    }

    async fn take_page(&mut self) -> Result<FeedPage> {
        self.queue.take_page().await.map_err(|error| match get_oldest_sequence(&error) {
            Some(sequence) if sequence <= self.manifest.last_point.sequence + 1 => error.context(
                "the backup is of another database, or the source has lost commits; use a new location"),
            Some(_) => error.context(format!(
                "the feed was trimmed, or the database was deleted, so the backup in {} cannot continue after \
                 sequence {}; back up to a new location, and consider a higher feed_retention_ms or max_feed_bytes",
                self.directory.location, self.manifest.last_point.sequence
            )),
            None => error,
        })
    }

    /// The settings come first, so that no event is restored with earlier ones.
    async fn store_page(&mut self, page: &FeedPage) -> Result<()> {
        self.select_new_events(&page.events)?;
        self.store_settings(&page.settings).await?;
        // An adopted object may end before or after the page.
        while let events @ [_, ..] = self.select_new_events(&page.events)? {
            let position = validate_succession(events, self.manifest.last_point.sequence)?;
            let index = self.manifest.feed.object_count;
            match self
                .directory
                .write_object(index, events, Some(page.min_next_time_ms), PutMode::Create)
                .await?
            {
                Some(size_bytes) => {
                    self.manifest.feed.add_object(size_bytes);
                    self.manifest.raise_feed_horizon(events);
                    self.manifest.set_last_position(position);
                    self.manifest.min_next_time_ms = page.min_next_time_ms;
                }
                None => self.manifest.add_feed_object(self.directory.read_object(index).await?)?,
            }
        }
        // The bound decreases if the cluster's clocks were corrected.
        if page.sequence == self.manifest.last_point.sequence && page.min_next_time_ms > 0 {
            self.manifest.min_next_time_ms = page.min_next_time_ms;
        }
        Ok(())
    }

    /// Returns those of `events` that the backup lacks. Refuses events that contradict its last one.
    fn select_new_events<'a>(&self, events: &'a [FeedEvent]) -> Result<&'a [FeedEvent]> {
        let last = self.manifest.get_last_position();
        let (stored_events, new_events) =
            events.split_at(events.partition_point(|event| event.versionstamp.sequence <= last.sequence));
        let position = stored_events.last().map(FeedEvent::get_position);
        ensure!(
            position
                .is_none_or(|position| position.sequence < last.sequence || position.matches_position(last)),
            describe_foreign_backup(&self.directory.location, &self.manifest)
        );
        Ok(new_events)
    }

    async fn store_settings(&mut self, settings: &SourceSettings) -> Result<()> {
        while settings.is_successor_of(self.manifest.get_settings(None)) {
            let index = self.manifest.settings_changes.len() as u64;
            let mut changes = vec![SettingsChange {
                first_sequence: self.manifest.last_point.sequence + 1,
                first_time_ms: self.manifest.get_time_range().end,
                settings: settings.clone(),
            }];
            if self.directory.write_object(index, &changes, None, PutMode::Create).await?.is_none() {
                changes = self.directory.read_object(index).await?.elements;
            }
            self.manifest.settings_changes.extend(changes);
        }
        Ok(())
    }

    async fn store_manifest(&mut self) -> Result<()> {
        self.manifest.store_manifest(&self.directory.location).await?;
        self.stored_time = Instant::now();
        Ok(())
    }
}

fn describe_foreign_backup(location: &Location, manifest: &Manifest) -> String {
    format!(
        "{location} holds a backup of another database, named {:?}; use a new location",
        manifest.database
    )
}

/// Refuses another database than the backup's. Returns the position of the backup's end.
fn validate_source(
    manifest: &Manifest,
    source: &DatabaseDescription,
    location: &Location,
) -> Result<ReaderStart> {
    let (instance_id, position) = (&manifest.get_settings(None).instance_id, manifest.get_last_position());
    let is_same = manifest.database == source.record.name
        && source.record.settings.initial_sequence <= position.sequence
        && (instance_id.is_empty() || *instance_id == source.instance_id);
    ensure!(is_same, describe_foreign_backup(location, manifest));
    Ok(if instance_id.is_empty() {
        ReaderStart::Unidentified(position)
    } else {
        ReaderStart::Identified(position)
    })
}
