//! Creates or extends a backup: it appends the reader's records to the log, and checkpoints the manifest.
//!
//! A feed object is never overwritten: a process that finds one, left by an interrupted or concurrent process, adopts it. So
//! the process may be killed at any time.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::FutureExt;
use kuroshio_progress::{print_notice, start_byte_progress};
use kuroshio_proto::transfer::Partition;
use tokio::time::{Instant, sleep};

use crate::chain::{ChainState, validate_succession};
use crate::connection::is_retryable;
use crate::feed_object::FeedObject;
use crate::late_pass::{Coverage, ForeignPasses};
use crate::manifest::ConcurrentCreation;
use crate::object::ObjectDirectory;
use crate::reader::{ALL_DATABASES_INTERVAL, Batch, Reader, RecordQueue};
use crate::record::Record;
use crate::sole_source::{describe_foreign_backup, find_deleted_source, open_manifest};
use crate::{Chain, Connection, Location, Manifest, Scope};

/// The time after the stop signal within which a followed backup must have stored its last extension.
const STOP_TIMEOUT: Duration = Duration::from_secs(120);
/// How often the manifest of an idle backup is written, only to record that it is still current.
const IDLE_PASSES_PER_MANIFEST: u32 = 60;
const MAX_MANIFEST_INTERVAL: Duration = Duration::from_secs(60);
/// The manifest grows with the chains, so each chain after the first delays it by this time.
const MANIFEST_INTERVAL_PER_CHAIN: Duration = Duration::from_millis(1);
/// The longest time for which a followed backup of all databases delays its first report until every database is current.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(16);
/// The extensions after its first with which a run of all databases tries to reach a time that can be restored.
const MAX_EXTRA_EXTENSION_COUNT: usize = 4;

/// A backup, with the reader of its source.
pub struct Backup {
    directory: ObjectDirectory,
    manifest: Manifest,
    queue: RecordQueue,
    foreign_passes: ForeignPasses,
    /// The time of the last write of the manifest, and the feed objects that it counted.
    checkpoint: (Instant, u64),
    idle_manifest_interval: Duration,
    has_warned_of_clock: bool,
    /// Whether a pass is reported before a manifest has it.
    reports_passes: bool,
    /// Set while a follower has never been current: its start, and its interval from then on.
    startup: Option<(Instant, Option<Duration>)>,
}

/// Runs `open` again, as an extension, if another process has created the backup during its first run.
async fn retry_as_extension<Attempt: Future<Output = Result<Backup>>>(
    open: impl Fn() -> Attempt,
) -> Result<Backup> {
    match open().await {
        Err(error) if error.is::<ConcurrentCreation>() => {
            print_notice!("{error}; extending that one");
            open().await
        }
        result => result,
    }
}

impl Backup {
    /// Makes `location` hold a backup of the database of `connection`, with every commit that was acknowledged before the
    /// call. If `will_follow`, only the first scan is limited by the request timeout of `connection`.
    pub async fn create_or_extend(
        connection: Connection,
        location: Location,
        will_follow: bool,
    ) -> Result<Self> {
        let open_backup = || async {
            let (manifest, queue) = match open_manifest(&connection, &location, will_follow).await {
                // The reader records the deletion, and then fails.
                Err(error) if !is_retryable(&error) => {
                    (find_deleted_source(&connection, &location).await.ok_or(error)?, None)
                }
                result => result?,
            };
            Self::open_backup(&connection, &location, will_follow, manifest, queue)
                .await?
                .finish_startup()
                .await
        };
        retry_as_extension(open_backup).await
    }

    /// Like [`Self::create_or_extend`], for the databases of `partition` that the token reaches. With the admin token, the
    /// backup also has the tokens. If `will_follow`, it waits for no database, and [`Self::follow_feed`] makes the backup current.
    pub async fn create_or_extend_all(
        connection: Connection,
        location: Location,
        partition: Partition,
        will_follow: bool,
    ) -> Result<Self> {
        let page = connection.export_tokens().await?;
        let has_tokens = page.token_checksum.is_some();
        if !has_tokens {
            print_notice!(
                "warning: tokens and revocations are not backed up, because that requires the admin token"
            );
        }
        let scope = Scope::All { cluster_id: { page }.cluster_id, partition, has_tokens };
        let open_backup = || async {
            let manifest = Manifest::load_for_extension(&location)
                .await?
                .unwrap_or_else(|| Manifest::new(scope.clone()));
            ensure!(
                manifest.scope == scope,
                "{location} holds a backup of {}, expected {scope}; use a new location",
                manifest.scope
            );
            Self::open_backup(&connection, &location, will_follow, manifest, None).await
        };
        let backup = retry_as_extension(open_backup).await?;
        if will_follow { Ok(backup) } else { backup.finish_startup().await }
    }

    async fn open_backup(
        connection: &Connection,
        location: &Location,
        will_follow: bool,
        mut manifest: Manifest,
        queue: Option<RecordQueue>,
    ) -> Result<Self> {
        manifest.require_extensible()?;
        let progress = start_byte_progress("backing up", None);
        let location = location.clone().with_backup_id(&manifest.backup_id);
        let directory = ObjectDirectory { progress, ..manifest.open_objects(&location) };
        if !manifest.is_stored() {
            location.create_subdirectory().await?;
            if matches!(manifest.scope, Scope::All { .. }) {
                manifest.store_manifest(&location).await?;
            }
        } else if !manifest.has_objects() {
            location.repair_subdirectory().await?;
        }
        let queue = queue
            .unwrap_or_else(|| Reader::new(connection, &directory, &manifest, will_follow).spawn_reader());
        let (object_names, checkpoint) =
            (manifest.iter_object_names().collect(), (Instant::now(), manifest.feed.object_count));
        let mut backup = Self {
            directory: directory.clone(),
            manifest,
            queue,
            foreign_passes: ForeignPasses::default(),
            checkpoint,
            idle_manifest_interval: MAX_MANIFEST_INTERVAL,
            has_warned_of_clock: true,
            reports_passes: false,
            startup: None,
        };
        backup.store_receipt().await?;
        backup.store_batches_during(directory.require_objects(object_names), |_| Ok(())).await?;
        Ok(backup)
    }

    async fn finish_startup(mut self) -> Result<Self> {
        self.extend_to_present().await?;
        // The first point of a scan can be later than the creation of a database that the extension has omitted.
        for _ in 0..MAX_EXTRA_EXTENSION_COUNT {
            if self.manifest.get_sole_chain().is_some() || self.manifest.is_end_time_restorable() {
                break;
            }
            self.extend_to_present().await?;
            // Another process scans the new databases first, so each repetition would need a further one.
            if self.queue.has_foreign_changes() {
                break;
            }
        }
        self.warn_of_leading_horizons();
        Ok(self)
    }

    fn warn_of_leading_horizons(&self) {
        for chain in self.manifest.iter_open_chains() {
            if let Some(lead_ms) = chain.find_excessive_lead_ms(chain.snapshot_horizon_ms) {
                print_notice!(
                    "warning: database {:?} may include UUIDv7s without a record whose time is up to {lead_ms} ms ahead of \
                     the cluster's clock, so it cannot be restored before then",
                    chain.database
                );
            }
        }
    }

    /// Returns the state of the backup.
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Runs `print` while the progress display is hidden.
    pub fn suspend_progress<T>(&self, print: impl FnOnce() -> T) -> T {
        self.directory.progress.suspend(print)
    }

    /// Fails if a restore would refuse the end of a database.
    pub fn require_restorable_end(&self) -> Result<()> {
        self.manifest.iter_open_chains().try_for_each(Chain::require_restorable_end)
    }

    /// Extends the backup once per `interval` or the scope's default, through any outage of the cluster, and once more after
    /// `stop_signal`. Calls `report` after each extension before that.
    pub async fn follow_feed(
        &mut self,
        interval: Option<Duration>,
        stop_signal: impl Future<Output = ()>,
        report: impl Fn(&Self) -> Result<()>,
    ) -> Result<()> {
        let stop_signal = stop_signal.shared();
        (self.has_warned_of_clock, self.reports_passes) = (false, true);
        if let Some(interval) = interval {
            self.idle_manifest_interval = interval * IDLE_PASSES_PER_MANIFEST;
        }
        if matches!(self.manifest.scope, Scope::All { .. }) {
            // The scan of an active database is completed by the next pass.
            self.queue.set_interval(ALL_DATABASES_INTERVAL.min(interval.unwrap_or(Duration::MAX)));
            self.startup = Some((Instant::now(), interval));
        } else if let Some(interval) = interval {
            self.queue.set_interval(interval);
        }
        let copy_feed = async {
            self.store_batches_during(stop_signal.clone().map(Ok), report).await?;
            self.extend_to_present().await
        };
        tokio::select! {
            result = copy_feed => result,
            () = stop_signal.clone().then(|()| sleep(STOP_TIMEOUT)) => bail!(
                "the last extension has not finished within {STOP_TIMEOUT:?}, so the backup may lack the latest commits"
            ),
        }
    }

    async fn store_batches_during(
        &mut self,
        task: impl Future<Output = Result<()>>,
        report: impl Fn(&Self) -> Result<()>,
    ) -> Result<()> {
        let (end_sender, mut end_receiver) = tokio::sync::oneshot::channel::<()>();
        let store_batches = async {
            loop {
                let batch = tokio::select! {
                    biased;
                    _ = &mut end_receiver => return Ok(()),
                    batch = self.queue.take_batch() => batch?,
                };
                let is_current = self.store_batch(batch, false).await?.is_some();
                if let Some((_, interval)) = self.startup.take_if(|_| is_current) {
                    interval.into_iter().for_each(|interval| self.queue.set_interval(interval));
                    self.store_current_manifest().await?;
                    self.warn_of_leading_horizons();
                }
                if self.startup.is_none_or(|(start_time, _)| start_time.elapsed() >= FIRST_REPORT_TIMEOUT) {
                    report(self)?;
                }
                self.store_due_manifest().await?;
            }
        };
        tokio::try_join!(task.inspect(|_| drop(end_sender)), store_batches).map(drop)
    }

    /// Stores every commit that was acknowledged before the call, and then the manifest.
    async fn extend_to_present(&mut self) -> Result<()> {
        let start_time = Instant::now();
        match self.manifest.scope {
            Scope::Database(_) => self.queue.request_pass(),
            Scope::All { .. } => self.queue.request_last_extension(start_time),
        }
        loop {
            let batch = self.queue.take_batch().await?;
            let is_last = batch.current_at >= Some(start_time);
            if self.store_batch(batch, is_last).await? >= Some(start_time) {
                break;
            }
            self.store_due_manifest().await?;
        }
        self.store_current_manifest().await
    }

    async fn store_current_manifest(&mut self) -> Result<()> {
        self.store_manifest().await?;
        // That may have replaced a later manifest. The loss of an object that no manifest counts would go undetected.
        self.adopt_objects(&mut Batch::default()).await?;
        if self.manifest.feed.object_count > self.checkpoint.1 {
            self.store_manifest().await?;
        }
        Ok(())
    }

    /// Adopts the objects of other processes, and removes the records of the unstored `batch` that those have made void.
    async fn adopt_objects(&mut self, batch: &mut Batch) -> Result<()> {
        let coverage = Coverage::from_manifest(&self.manifest);
        let changes = self.manifest.adopt_objects(&self.directory, None).await?;
        self.foreign_passes.record_adoption(coverage, &self.manifest);
        self.store_receipt().await?;
        self.manifest.require_extensible()?;
        self.queue.adopt_changes(changes, &self.manifest, batch);
        Ok(())
    }

    /// Returns [`Batch::current_at`], unless a part of the batch has become void. If it `is_last` of an extension, even an idle
    /// pass over all databases gets a feed object: its time is reported, and an overlapping run can overwrite every other file.
    async fn store_batch(&mut self, batch: Batch, is_last: bool) -> Result<Option<Instant>> {
        for (id, identity) in &batch.identities {
            if let Some(chain) = self.manifest.chains.get_mut(id) {
                chain.adopt_identity(*identity);
            }
        }
        let current_at = self.store_records(batch, is_last).await?;
        current_at.inspect(|&time| self.queue.confirm_storage(time));
        Ok(current_at)
    }

    async fn store_records(&mut self, mut batch: Batch, is_last: bool) -> Result<Option<Instant>> {
        let has_all_databases = matches!(self.manifest.scope, Scope::All { .. });
        let needs_object = is_last && has_all_databases;
        // Otherwise only a failed write shows the objects of another process. The reader may wait for that one's scan, and an idle
        // pass counts only if it follows all objects.
        if has_all_databases
            && (!batch.records.iter().any(|record| self.requires_object(record))
                || self.manifest.chains.values().any(|chain| chain.state == ChainState::Scanning))
        {
            self.adopt_objects(&mut batch).await?;
        }
        loop {
            self.foreign_passes.merge_batch(&mut batch, &self.manifest);
            let mut records = self.select_new_records(std::mem::take(&mut batch.records))?;
            if !needs_object && !records.iter().any(|record| self.requires_object(record)) {
                records.into_iter().try_for_each(|record| self.manifest.apply_record(record))?;
                let Manifest { feed, progress, .. } = &self.manifest;
                if self.reports_passes && has_all_databases {
                    self.directory.write_idle_progress(feed.object_count, progress).await?;
                }
                return Ok(batch.current_at);
            }
            let index = self.manifest.feed.object_count;
            if let Some(size_bytes) = self.directory.create_feed_object(index, &mut records).await? {
                let deleted_names = self.list_new_deletions(&records);
                self.manifest.add_feed_object(FeedObject { records, size_bytes })?;
                self.store_receipt().await?;
                let ended_names = deleted_names.iter().filter(|name| !self.has_open_deleted_chain(name));
                for loss in ended_names.filter_map(|name| self.manifest.describe_deleted_commits(name)) {
                    print_notice!("warning: {loss}");
                }
                return Ok(batch.current_at);
            }
            batch.records = records;
            self.adopt_objects(&mut batch).await?;
        }
    }

    async fn store_receipt(&mut self) -> Result<()> {
        let Some(receipt) = self.manifest.pending_receipt.take() else { return Ok(()) };
        self.directory.write_receipt(receipt).await
    }

    /// Returns the names with a deletion in `records`, except the unknown ones in the backup's first list of deletions.
    fn list_new_deletions(&self, records: &[Record]) -> Vec<String> {
        let names = records
            .iter()
            .filter_map(|record| if let Record::Deletion(name, _) = record { Some(name) } else { None });
        let is_new = |name: &&String| {
            self.manifest.has_all_deletions
                || self.manifest.iter_named_chains(name).any(|chain| chain.state != ChainState::Scanning)
        };
        names.filter(is_new).cloned().collect()
    }

    /// Returns whether another process has stored a chain of a deleted database `name`. The next pass ends it, and repeats the deletion.
    fn has_open_deleted_chain(&self, name: &str) -> bool {
        let deletion = self.manifest.deletions.get(name).and_then(|deletions| deletions.last());
        let chains = self.manifest.iter_named_chains(name).filter(|chain| chain.state == ChainState::Open);
        (chains.filter_map(|chain| chain.get_incarnation().zip(deletion)))
            .any(|(incarnation, deletion)| incarnation <= deletion.incarnation)
    }

    fn requires_object(&self, record: &Record) -> bool {
        match record {
            Record::Events { .. } => true,
            // A restore must know the names that have no chain yet. Otherwise an idle pass is left to the next manifest.
            Record::Progress(progress) => {
                matches!(self.manifest.scope, Scope::All { .. })
                    && progress.lagging_names != self.manifest.progress.lagging_names
            }
            // Nobody applies the records that precede the first manifest.
            _ => self.manifest.is_stored(),
        }
    }

    /// Removes what the backup has already. Refuses events that do not continue their chain.
    fn select_new_records(&self, records: Vec<Record>) -> Result<Vec<Record>> {
        let (chains, mut positions, mut new_records) = (&self.manifest.chains, HashMap::new(), Vec::new());
        for mut record in records {
            let is_new = match &mut record {
                Record::Events { chain: id, events, .. } => {
                    if let Some(chain) = chains.get(id) {
                        let last = positions.entry(*id).or_insert(chain.get_last_position());
                        let stored_count =
                            events.partition_point(|event| event.versionstamp.sequence <= last.sequence);
                        let overlap =
                            events.drain(..stored_count).next_back().map(|event| event.get_position());
                        ensure!(
                            overlap.is_none_or(|position| position.sequence < last.sequence
                                || position.matches_position(*last)),
                            describe_foreign_backup(&self.directory.location, chain)
                        );
                        if !events.is_empty() {
                            *last = validate_succession(events, last.sequence)?;
                        }
                    }
                    !events.is_empty()
                }
                Record::Settings(id, settings) => {
                    chains.get(id).is_none_or(|chain| settings.is_successor_of(chain.get_settings(None)))
                }
                Record::Token(id, token) => {
                    self.manifest.tokens.get(id).is_none_or(|stored| token.is_successor_of(stored))
                }
                _ => true,
            };
            new_records.extend(is_new.then_some(record));
        }
        Ok(new_records)
    }

    async fn store_due_manifest(&mut self) -> Result<()> {
        let (manifest, (stored_time, object_count)) = (&self.manifest, self.checkpoint);
        self.directory.progress.set_message(match (&manifest.scope, manifest.get_sole_chain()) {
            (_, Some(chain)) => format!("up to sequence {}", chain.last_point.sequence),
            // The backup of one database is complete once it has a manifest.
            (Scope::Database(_), None) => return Ok(()),
            _ => format!(
                "{} databases, {} lagging",
                manifest.iter_open_chains().count(),
                manifest.progress.lagging_names.len()
            ),
        });
        let interval = match manifest.feed.object_count > object_count {
            true => MANIFEST_INTERVAL_PER_CHAIN * manifest.chains.len().saturating_sub(1) as u32,
            false => self.idle_manifest_interval,
        };
        if stored_time.elapsed() >= interval.min(MAX_MANIFEST_INTERVAL) {
            self.store_manifest().await?;
            if !self.has_warned_of_clock
                && let Err(error) = self.require_restorable_end()
            {
                print_notice!("warning: {error}");
                self.has_warned_of_clock = true;
            }
        }
        Ok(())
    }

    async fn store_manifest(&mut self) -> Result<()> {
        self.manifest.store_manifest(&self.directory.location).await?;
        self.checkpoint = (Instant::now(), self.manifest.feed.object_count);
        Ok(())
    }
}
