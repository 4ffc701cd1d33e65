//! Turns the databases of a scope into a queue of records.
//!
//! Each pass lists the head of every database with one call, and fetches the feed only of those that have changed. A database
//! without a chain is scanned, and its feed is read meanwhile, so no scan outlasts the feed's retention. A pass waits for no
//! database: one whose work is unfinished counts as lagging, and continues in the next pass.

mod cursor;
mod deletions;
mod lease;
mod listing;
mod overlap;
mod queue;
mod tasks;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use kuroshio_grpc::v1::HeadPage;
use kuroshio_progress::print_notice;
use kuroshio_proto::limits::FEED_PAGE_BYTES;
use kuroshio_proto::{FeedEvent, FeedPosition};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

pub(crate) use self::cursor::fetch_events;
use self::cursor::{Cursor, OpenChain};
use self::lease::Lease;
pub(crate) use self::overlap::ForeignChanges;
use self::overlap::{ExtensionListing, FIRST_FOREIGN_SCAN_TIMEOUT};
pub(crate) use self::queue::{Batch, PassTimes, RecordQueue};
use self::queue::{Command, QueueSender};
use self::tasks::{FETCH_PERMIT_COUNT, MAX_SCAN_COUNT, TaskOutput};
use crate::chain::ChainId;
use crate::deletion::Deletion;
use crate::object::ObjectDirectory;
use crate::record::{Progress, Record};
use crate::settings::SourceSettings;
use crate::tokens::StoredToken;
use crate::{Connection, Manifest, Scope};

const SOLE_DATABASE_INTERVAL: Duration = Duration::from_secs(1);
/// A commit is stored within two intervals. A longer one saves requests, because each then returns more events.
pub(crate) const ALL_DATABASES_INTERVAL: Duration = Duration::from_secs(4);
/// The memory of the records of one feed object. A restore makes two requests per object and group of databases.
const ALL_DATABASES_BATCH_BYTES: usize = 64 << 20;
/// How often, and after which pause, the backup of one database asks whether the millisecond of its last commit has ended.
const MAX_CLOCK_POLL_COUNT: u32 = 10;
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Reader {
    connection: Connection,
    scope: Scope,
    directory: ObjectDirectory,
    /// The time for which a database or the listing may fail.
    retry_timeout: Duration,
    /// Only a follower has one.
    lease: Option<Lease>,
    queue: QueueSender,
    receiver: Option<mpsc::UnboundedReceiver<Batch>>,
    cursors: BTreeMap<Arc<str>, Cursor>,
    /// The call of the current pass, with its start.
    listing: JoinSet<(Instant, Result<HeadPage>)>,
    /// Otherwise the call only renews the lease, and starts a pass only if it finds a waiting or a finished deletion.
    is_listing_due: bool,
    listing_failing_since: Option<Instant>,
    tasks: JoinSet<(Arc<str>, TaskOutput)>,
    fetch_permits: Arc<Semaphore>,
    scan_permits: Arc<Semaphore>,
    page_permits: Arc<Semaphore>,
    /// The names that wait for one of `scan_permits`.
    unscanned_names: Vec<Arc<str>>,
    /// The start of the latest pass whose listing has succeeded.
    listed_at: Option<Instant>,
    /// The same, for a listing that lacks no database.
    complete_listed_at: Option<Instant>,
    /// The catalog's time in that listing.
    catalog_time_ms: u64,
    /// Once a listing from this time on is complete, new databases are omitted.
    last_extension_start: Option<Instant>,
    /// Whether the last extension is repeated, to add the databases that it has omitted.
    is_extension_repeated: bool,
    extension_listing: watch::Sender<Option<ExtensionListing>>,
    /// The names of the latest complete listing, up to the first one from `last_extension_start` on. Each has its incarnation if
    /// a leader has confirmed that. Unlike `cursors`, it is independent of other processes.
    listed_incarnations: HashMap<Arc<str>, Option<u64>>,
    /// The `catalog_time_ms` before the first omission.
    omission_time_ms: Option<u64>,
    /// The start of the listing of [`Self::get_coverage_time_ms`], unless that is the manifest's.
    covered_at: Option<Instant>,
    /// The time without a page after which the scan of another process is replaced.
    foreign_scan_timeout: Duration,
    /// The latest deletion of each name.
    deletions: BTreeMap<String, Deletion>,
    /// Whether `deletions` lacks none from before `catalog_time_ms`.
    has_all_deletions: bool,
    token_checksum: u64,
    /// The tokens of the latest listing, or at first those of the backup.
    tokens: BTreeMap<String, StoredToken>,
    has_unreported_progress: bool,
    /// The time between the starts of two passes.
    interval: Duration,
    next_pass_time: Instant,
    clock_poll_count: u32,
}

impl Reader {
    /// Prepares to continue after the end of `manifest`.
    pub fn new(
        connection: &Connection,
        directory: &ObjectDirectory,
        manifest: &Manifest,
        will_follow: bool,
    ) -> Self {
        let names =
            manifest.chains.values().map(|chain| &chain.database).chain(&manifest.progress.lagging_names);
        let cursors = names
            .filter_map(|name| Some((name.as_str().into(), Cursor::from_manifest(manifest, name)?)))
            .collect();
        let (queue, receiver) = QueueSender::new();
        Self {
            connection: connection.clone(),
            scope: manifest.scope.clone(),
            directory: directory.clone(),
            retry_timeout: if will_follow { Duration::MAX } else { connection.get_request_timeout() },
            lease: will_follow.then(Lease::new),
            queue,
            receiver: Some(receiver),
            cursors,
            listing: JoinSet::new(),
            is_listing_due: true,
            listing_failing_since: None,
            tasks: JoinSet::new(),
            fetch_permits: Semaphore::new(FETCH_PERMIT_COUNT).into(),
            scan_permits: Semaphore::new(MAX_SCAN_COUNT).into(),
            page_permits: Semaphore::new(MAX_SCAN_COUNT).into(),
            unscanned_names: Vec::new(),
            listed_at: None,
            complete_listed_at: None,
            catalog_time_ms: manifest.progress.catalog_time_ms,
            last_extension_start: None,
            is_extension_repeated: false,
            extension_listing: watch::Sender::new(None),
            listed_incarnations: HashMap::new(),
            omission_time_ms: None,
            covered_at: None,
            foreign_scan_timeout: FIRST_FOREIGN_SCAN_TIMEOUT,
            deletions: (manifest.deletions.iter())
                .filter_map(|(name, deletions)| Some((name.clone(), *deletions.last()?)))
                .collect(),
            has_all_deletions: manifest.has_all_deletions,
            token_checksum: 0,
            tokens: manifest.tokens.clone(),
            has_unreported_progress: false,
            interval: match manifest.scope {
                Scope::Database(_) => SOLE_DATABASE_INTERVAL,
                Scope::All { .. } => ALL_DATABASES_INTERVAL,
            },
            next_pass_time: Instant::now(),
            clock_poll_count: 0,
        }
    }

    /// Makes the reader of one database start with `events`, which end at `position`.
    pub fn set_sole_start(
        &mut self,
        settings: SourceSettings,
        events: Vec<FeedEvent>,
        position: FeedPosition,
    ) {
        self.queue.send_record(Record::Settings(ChainId::SOLE, settings.clone().into()), None);
        self.queue.send_record(Record::Events { chain: ChainId::SOLE, events, min_next_time_ms: 0 }, None);
        let chain = Some(OpenChain::new(ChainId::SOLE, position));
        let cursor = Cursor { settings: Some(settings), chain, lacks_identity: true, ..Cursor::default() };
        self.cursors.insert(self.connection.get_name().into(), cursor);
    }

    /// Starts the first pass.
    pub fn spawn_reader(mut self) -> RecordQueue {
        let max_batch_bytes = if self.is_sole() { FEED_PAGE_BYTES } else { ALL_DATABASES_BATCH_BYTES };
        let (commands, mut command_receiver) = mpsc::unbounded_channel();
        let batches = self.receiver.take().expect("a reader is spawned once");
        let extension_listing = self.extension_listing.subscribe();
        let run_passes = async move {
            loop {
                if let Err(error) = self.handle_next_event(&mut command_receiver).await {
                    return error;
                }
            }
        };
        let reader_task = JoinSet::from_iter([run_passes]);
        RecordQueue {
            batches,
            next_batch: Batch::default(),
            max_batch_bytes,
            commands,
            filters: Default::default(),
            filter_count: 0,
            extension_listing,
            reader_task,
        }
    }

    /// Returns whether the scope is one database, whose backup fails if its chain ends.
    fn is_sole(&self) -> bool {
        matches!(self.scope, Scope::Database(_))
    }

    /// Returns the [`Progress::catalog_time_ms`].
    fn get_coverage_time_ms(&self) -> u64 {
        self.omission_time_ms.unwrap_or(u64::MAX).min(self.catalog_time_ms)
    }

    fn handle_command(&mut self, command: Command) {
        // An awaited extension can take several passes.
        if matches!(command, Command::StartPass | Command::StartLastExtension(_)) {
            self.interval = self.interval.min(ALL_DATABASES_INTERVAL);
        }
        match command {
            Command::SetInterval(interval) => self.interval = interval,
            Command::StartPass => {}
            Command::StartLastExtension(start_time) => {
                self.is_extension_repeated = self.last_extension_start.replace(start_time).is_some()
            }
            Command::ReplaceCursors(cursors) => return self.replace_cursors(cursors),
            Command::ConfirmStorage(time) => {
                return self.lease.iter_mut().for_each(|lease| lease.confirm_storage(time));
            }
        }
        (self.next_pass_time, self.clock_poll_count) = (Instant::now(), 0);
    }

    async fn handle_next_event(&mut self, commands: &mut mpsc::UnboundedReceiver<Command>) -> Result<()> {
        let interval = self.interval;
        let renewal_time = self.lease.as_ref().map_or(self.next_pass_time, Lease::get_renewal_time);
        tokio::select! {
            Some(command) = commands.recv() => self.handle_command(command),
            () = sleep_until(self.next_pass_time.min(renewal_time)), if self.listing.is_empty() => {
                let start_time = Instant::now();
                self.is_listing_due = start_time >= self.next_pass_time;
                if self.is_listing_due {
                    self.next_pass_time = start_time + interval;
                }
                self.start_listing(start_time);
            }
            Some(result) = self.listing.join_next() => {
                let (start_time, page) = result?;
                if page.as_ref().is_ok_and(|page| page.databases.iter().any(|database| database.is_closed)) {
                    self.next_pass_time = self.next_pass_time.min(lease::compute_confirmation_time(start_time));
                } else if !self.is_listing_due && !page.as_ref().is_ok_and(|page| !page.deletions.is_empty()) {
                    return Ok(());
                }
                self.report_progress();
                self.handle_listing(start_time, page, interval)?;
                self.report_failures()?;
            }
            Some(result) = self.tasks.join_next_with_id() => match result {
                Err(error) if error.is_cancelled() => {}
                result => {
                    let (id, (name, output)) = result?;
                    self.handle_task_output(id, &name, output)?;
                }
            },
        }
        self.start_scans();
        if self.tasks.is_empty() {
            self.report_progress();
        }
        Ok(())
    }

    /// Warns of the databases that fail, and fails after `retry_timeout`.
    fn report_failures(&self) -> Result<()> {
        let failures = self.cursors.iter().filter_map(|(name, cursor)| Some((cursor.failing_since?, name)));
        let Some((start_time, name)) = failures.clone().min() else { return Ok(()) };
        let (database_count, duration) = (failures.count(), start_time.elapsed());
        let problem = format!(
            "the cluster has not served {database_count} of the databases, {name:?} for {duration:.1?}"
        );
        if duration >= self.retry_timeout {
            bail!(problem);
        }
        print_notice!("retrying: {problem}");
        Ok(())
    }

    fn report_progress(&mut self) {
        if !std::mem::take(&mut self.has_unreported_progress) {
            return;
        }
        let mut progress = Progress { catalog_time_ms: self.get_coverage_time_ms(), ..Progress::default() };
        let (mut current_at, mut min_next_time_ms) = (self.complete_listed_at, None);
        for (name, cursor) in &self.cursors {
            let head = cursor.get_reached_head();
            current_at = current_at.min(head.map(|head| head.listed_at).max(cursor.absent_at));
            match head.filter(|head| Some(head.listed_at) == self.listed_at && head.min_next_time_ms > 0) {
                Some(head) => {
                    min_next_time_ms = Some(head.min_next_time_ms.min(min_next_time_ms.unwrap_or(u64::MAX)))
                }
                None => progress.lagging_names.push(name.to_string()),
            }
            if self.is_sole()
                && self.clock_poll_count < MAX_CLOCK_POLL_COUNT
                && head.is_some_and(|head| head.min_next_time_ms <= head.position.history_id.time_ms)
            {
                self.clock_poll_count += 1;
                (current_at, self.next_pass_time) = (None, Instant::now() + CLOCK_POLL_INTERVAL);
            }
        }
        progress.min_next_time_ms = min_next_time_ms.unwrap_or(0);
        let pass = PassTimes { listed_at: self.listed_at, covered_at: self.covered_at };
        self.queue.send_progress(Record::Progress(progress), pass, current_at);
    }
}
