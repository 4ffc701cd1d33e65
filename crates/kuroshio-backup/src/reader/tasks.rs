//! The requests that the reader makes for one database: fetches of its feed, its scan, and the confirmation of its deletion.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kuroshio_progress::print_notice;
use kuroshio_proto::transfer::HORIZON_MARGIN_MS;
use kuroshio_proto::{FeedEvent, FeedPosition, RequestError, Unknown, UnknownReason};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task;
use tokio::time::{Instant, sleep_until, timeout};

use super::Reader;
use super::cursor::{Cursor, Head, OpenChain, ScanState, TaskGuard, fetch_events, fetch_page, take_task};
use crate::chain::ChainId;
use crate::connection::{get_unknown_reason, is_retryable};
use crate::record::{ChainStart, Record, measure_events};
use crate::snapshot::{Snapshot, wait_for_idle_scan, write_snapshot};
use crate::stall::StallFlag;

/// A fetch takes one permit per expected event, up to [`MAX_FETCH_WEIGHT`]. So at most 32 fetch a full page.
pub(super) const FETCH_PERMIT_COUNT: usize = 8192;
const MAX_FETCH_WEIGHT: u64 = 256;
/// The concurrent scans, and their pages of up to 4 MiB.
pub(super) const MAX_SCAN_COUNT: usize = 64;
/// The time after which the confirmation of a deletion releases its permit. The next pass repeats it.
const DELETION_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns whether `error` is a refusal that no later pass avoids. The next listing shows that a database was deleted or replaced, or
/// that the token no longer reaches it.
fn is_permanent_refusal(error: &anyhow::Error) -> bool {
    use UnknownReason::*;
    let concerns_database = |reason| {
        matches!(reason, DatabaseNotFound | PermissionDenied | Conflict | IncarnationRequired | FeedTrimmed)
    };
    error.is::<RequestError>()
        && !is_retryable(error)
        && !get_unknown_reason(error).is_some_and(concerns_database)
}

pub(super) enum TaskOutput {
    /// With the start of the fetch.
    Fetch(Instant, Result<FetchedPage>),
    Scan(Result<Snapshot>),
    /// The scan of another process is idle.
    ForeignScan(Result<()>),
    /// The result of a description.
    DeletionCheck(Result<()>),
}

pub(super) struct FetchedPage {
    events: Vec<FeedEvent>,
    /// The target of the fetch, with the time bound after `events`.
    head: Head,
    memory: OwnedSemaphorePermit,
}

impl Reader {
    fn spawn_task(
        &mut self,
        name: &Arc<str>,
        task: impl Future<Output = TaskOutput> + Send + 'static,
    ) -> TaskGuard {
        let name = name.clone();
        TaskGuard(self.tasks.spawn(async move { (name, task.await) }))
    }

    fn get_cursor(&mut self, name: &str) -> &mut Cursor {
        self.cursors.get_mut(name).expect("the caller has found the cursor")
    }

    /// Completes the scan of `name` if possible, and fetches its next page from `due_time` on, if it needs one.
    pub(super) fn advance_chain(&mut self, name: &Arc<str>, due_time: Instant) -> Result<()> {
        let Some(Cursor { head, task, chain: Some(chain), settings: Some(settings), .. }) =
            self.cursors.get_mut(name)
        else {
            return Ok(());
        };
        if head.is_some_and(|head| chain.position.matches_position(head.position))
            && chain.reached_head.map(|head| head.listed_at) < head.map(|head| head.listed_at)
        {
            chain.reached_head = *head;
        }
        match chain.try_complete_scan() {
            Ok(record) => record.into_iter().for_each(|record| self.queue.send_record(record, None)),
            Err(error) => {
                return self.end_chain(
                    name,
                    error.context("the source has lost commits during the scan"),
                    "run the command again",
                );
            }
        }
        let reached_at = chain.reached_head.map(|head| head.listed_at);
        let Some(head) = head.filter(|head| task.is_none() && reached_at < Some(head.listed_at)) else {
            return Ok(());
        };
        let home_region = settings.home_region.clone();
        let (after, connection, can_overshoot) =
            (chain.position, self.connection.with_name(name.clone()), self.is_sole());
        let (permits, queue) = (self.fetch_permits.clone(), self.queue.clone());
        let fetch = async move {
            sleep_until(due_time).await;
            let connection = connection.route_fetch_through(home_region).await;
            let weight = head.position.sequence.saturating_sub(after.sequence).clamp(1, MAX_FETCH_WEIGHT);
            let _permits = permits.acquire_many(weight as u32).await?;
            // Boxed, so that a task is small until it is due.
            let (events, min_next_time_ms) =
                Box::pin(fetch_page(&connection, after, head, can_overshoot)).await?;
            let memory = queue.reserve_memory(size_of::<Record>() + measure_events(&events)).await?;
            Ok(FetchedPage { events, head: Head { min_next_time_ms, ..head }, memory })
        };
        let task = self.spawn_task(name, async move { TaskOutput::Fetch(due_time, fetch.await) });
        self.get_cursor(name).task = Some(task);
        Ok(())
    }

    pub(super) fn start_scans(&mut self) {
        while !self.unscanned_names.is_empty()
            && let Ok(permit) = self.scan_permits.clone().try_acquire_owned()
            && let Some(name) = self.unscanned_names.pop()
        {
            let Some(&Cursor {
                head: Some(head),
                chain: None,
                settings: Some(ref settings),
                absent_at_ms,
                identity,
                foreign_scan,
                starts_at_creation,
                ref task,
                ..
            }) = self.cursors.get(&name)
            else {
                continue;
            };
            if let Some(chain) = foreign_scan {
                if task.is_none() {
                    let wait = wait_for_idle_scan(self.directory.clone(), chain, self.foreign_scan_timeout);
                    let task = self.spawn_task(&name, async move { TaskOutput::ForeignScan(wait.await) });
                    self.get_cursor(&name).task = Some(task);
                }
                continue;
            }
            let id = if self.is_sole() { ChainId::SOLE } else { ChainId::generate_id(&name) };
            let position = if starts_at_creation { FeedPosition::default() } else { head.position };
            let time_ms = position.history_id.time_ms;
            let leading_time_ms = (time_ms > head.min_next_time_ms + HORIZON_MARGIN_MS).then_some(time_ms);
            let start = ChainStart {
                name: name.to_string(),
                settings: settings.clone(),
                position,
                leading_time_ms,
                absent_at_ms,
                unique_id: identity.and_then(|identity| identity.unique_id),
            };
            self.queue.send_record(Record::Begin(id, start.into()), None);
            let connection = self.connection.with_name(name.clone());
            let (home_region, directory, page_permits) =
                (settings.home_region.clone(), self.directory.clone(), self.page_permits.clone());
            let (is_stalled, stall_flag) = StallFlag::new();
            let task = self.spawn_task(&name, async move {
                let connection = connection.route_through(&home_region).await;
                if starts_at_creation {
                    // It fails if the feed was trimmed.
                    let result = fetch_events(&connection, position, 1).await.map_err(Into::into);
                    return TaskOutput::Scan(result.map(|_| Snapshot::before_first_commit(absent_at_ms + 1)));
                }
                TaskOutput::Scan(
                    write_snapshot(connection, directory, id, position.sequence, page_permits, stall_flag)
                        .await,
                )
            });
            let mut scan = Box::new(ScanState::new(position, Some(task)));
            (scan.permit, scan.is_stalled) = (Some(permit), is_stalled);
            let cursor = self.get_cursor(&name);
            cursor.chain = Some(OpenChain { scan: Some(scan), ..OpenChain::new(id, position) });
            cursor.starts_at_creation = false;
        }
    }

    /// A listing also omits the databases that the token no longer reaches, so only a description proves a deletion.
    pub(super) fn start_deletion_check(&mut self, name: &Arc<str>) {
        let (connection, permits) = (self.connection.with_name(name.clone()), self.page_permits.clone());
        let describe = async move {
            let _permit = permits.acquire().await?;
            Ok(timeout(DELETION_CHECK_TIMEOUT, Box::pin(connection.describe_database())).await?.map(drop)?)
        };
        let task = self.spawn_task(name, async move { TaskOutput::DeletionCheck(describe.await) });
        self.get_cursor(name).task = Some(task);
    }

    pub(super) fn handle_task_output(
        &mut self,
        id: task::Id,
        name: &Arc<str>,
        output: TaskOutput,
    ) -> Result<()> {
        let is_sole = self.is_sole();
        let Some(cursor) = self.cursors.get_mut(name) else { return Ok(()) };
        let scan = cursor.chain.as_mut().and_then(|chain| chain.scan.as_mut());
        if !take_task(&mut cursor.task, id) && !scan.is_some_and(|scan| take_task(&mut scan.task, id)) {
            return Ok(());
        }
        self.has_unreported_progress = true;
        match (output, &mut cursor.chain) {
            (
                TaskOutput::Fetch(_, Err(error))
                | TaskOutput::Scan(Err(error))
                | TaskOutput::DeletionCheck(Err(error)),
                _,
            ) if is_permanent_refusal(&error) => {
                return Err(error);
            }
            (TaskOutput::Fetch(_, Ok(FetchedPage { events, head, memory })), Some(chain)) => {
                cursor.failing_since = None;
                if let Some(scan) = &mut chain.scan {
                    events.iter().for_each(|event| scan.add_position(event.get_position()));
                }
                chain.position = events.last().map_or(chain.position, FeedEvent::get_position);
                if chain.position.sequence >= head.position.sequence {
                    chain.reached_head = Some(head);
                }
                let record =
                    Record::Events { chain: chain.id, events, min_next_time_ms: head.min_next_time_ms };
                self.queue.send_record(record, Some(memory));
            }
            (TaskOutput::Fetch(start_time, Err(error)), Some(chain)) => {
                let sequence = chain.position.sequence;
                cursor.failing_since.get_or_insert(start_time);
                return self.handle_fetch_error(name, sequence, error);
            }
            (TaskOutput::Scan(Ok(snapshot)), Some(OpenChain { scan: Some(scan), .. })) => {
                (scan.snapshot, scan.permit, cursor.failing_since) = (Some(snapshot), None, None);
                if is_sole {
                    self.next_pass_time = Instant::now();
                }
            }
            (TaskOutput::Scan(Err(error)), _) if !is_sole && error.is::<RequestError>() => {
                cursor.failing_since.get_or_insert_with(Instant::now);
                return self.end_chain(name, error, "");
            }
            (TaskOutput::Scan(Err(error)) | TaskOutput::ForeignScan(Err(error)), _) => return Err(error),
            (TaskOutput::ForeignScan(Ok(())), _) => {
                cursor.foreign_scan = None;
                self.unscanned_names.push(name.clone());
            }
            (TaskOutput::DeletionCheck(Err(error)), _) => match get_unknown_reason(&error) {
                Some(UnknownReason::DatabaseNotFound) => self.remove_cursor(name, Some(self.catalog_time_ms)),
                Some(UnknownReason::PermissionDenied) => {
                    print_notice!("warning: the backup of database {name:?} is not extended: {error}");
                    self.remove_cursor(name, None);
                }
                _ => _ = cursor.failing_since.get_or_insert_with(Instant::now),
            },
            _ => {}
        }
        self.advance_chain(name, Instant::now())
    }

    /// The next pass repeats the fetch after `sequence`, unless the feed lacks that position.
    fn handle_fetch_error(&mut self, name: &str, sequence: u64, error: anyhow::Error) -> Result<()> {
        match error.downcast_ref() {
            Some(&RequestError::Unknown(Unknown { oldest_sequence: Some(oldest), .. }))
                if oldest <= sequence + 1 =>
            {
                let error =
                    error.context("the backup is of another database, or the source has lost commits");
                self.get_cursor(name).failing_since = None;
                self.end_chain(name, error, "use a new location")
            }
            Some(RequestError::Unknown(Unknown { oldest_sequence: Some(_), .. })) => {
                let error = error.context(format!(
                    "the feed was trimmed, or the database was deleted, so the backup in {} cannot continue after sequence \
                     {sequence}; consider a higher feed_retention_ms or max_feed_bytes",
                    self.directory.location
                ));
                self.get_cursor(name).failing_since = None;
                self.end_chain(name, error, "back up to a new location")
            }
            Some(_) if !self.is_sole() => Ok(()),
            // The next listing tells what a deletion has removed.
            _ if is_retryable(&error)
                || get_unknown_reason(&error) == Some(UnknownReason::DatabaseNotFound) =>
            {
                print_notice!("retrying after sequence {sequence}: {error}");
                Ok(())
            }
            _ => Err(error),
        }
    }

    /// Lets the next pass scan `name` again. The backup of one database has one chain, so it fails with `advice` instead.
    fn end_chain(&mut self, name: &str, error: anyhow::Error, advice: &str) -> Result<()> {
        if self.is_sole() {
            anyhow::bail!("{error}; {advice}: {}", error.root_cause());
        }
        print_notice!("warning: scanning database {name:?} again: {error:#}");
        let cursor = self.get_cursor(name);
        (cursor.chain, cursor.task) = (None, None);
        self.queue.send_record(Record::End { name: name.into(), deleted_at_ms: None }, None);
        Ok(())
    }
}
