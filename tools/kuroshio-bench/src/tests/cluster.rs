//! An in-memory cluster with injectable faults.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use async_trait::async_trait;
use kuroshio_client::{DatabaseDefinition, EncodedChanges};
use kuroshio_proto::*;
use parking_lot::Mutex;

use super::database::{MemoryDatabase, TERM};
use crate::connection::{Connection, ConnectionSettings, Connector};

/// The commit of each database, counted from 1, that a one-time fault affects.
const FAULTY_COMMIT_NUMBER: u64 = 40;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    None,
    /// Permitted: some bundles time out, before or after they take effect.
    Timeouts,
    /// Permitted: like `Timeouts`, and every cancellation fails.
    FailedCancellations,
    /// One commit is refused as `overloaded`, and cannot be cancelled. It is permitted unless the commit takes effect.
    ExpiredRefusal {
        takes_effect: bool,
    },
    /// Permitted: only the last 5 feed events are retained.
    TrimmedFeed,
    /// Permitted: every commit takes 300 ms.
    SlowCommits,
    /// One acknowledged commit is rolled back, and its sequence number is used again.
    LostCommit,
    /// One acknowledged commit keeps its sequence number and feed event, but its writes are lost.
    LostWrites,
    /// One commit is refused as invalid, which ends a preload.
    InvalidCommit,
    /// One bundle is executed twice.
    DoubledCommit,
    /// A second copy of a bundle is executed again.
    NoDeduplication,
    /// Every other bundle is acknowledged at once, and ordered after the next one. Needs bundles of one `set`.
    ReorderedCommits,
    /// From one commit on, the reads of transactions see a consistent snapshot from before it.
    StaleReads,
    /// The TTLs and leases of every second commit start this long after its commit time.
    TtlDelayMs(u64),
    /// The feed omits one event.
    FeedGap,
    /// One feed event has no changes.
    WrongFeedEvent,
    /// The same, but only in the second page that has the event.
    WrongFeedEventCopy,
    /// Keys are removed 100 ms before they expire.
    EarlyExpiry,
    /// Leases end by a clock with this offset. A small negative one is permitted.
    LeaseClockOffsetMs(i64),
    /// The feed omits the changes whose key contains this text.
    OmittedChanges(&'static str),
}

#[derive(Default)]
struct FaultyDatabase {
    database: MemoryDatabase,
    commit_count: u64,
    faulty_event_page_count: u64,
    stale_snapshot: Option<MemoryDatabase>,
    deferred_bundle: Option<Bundle>,
}

impl FaultyDatabase {
    fn commit_bundle(
        &mut self,
        fault: Fault,
        id: RequestId,
        bundle: Bundle,
    ) -> Result<Outcome, RequestError> {
        let database = &mut self.database;
        if let Some(outcome) = database.outcomes.get(&id).filter(|_| fault != Fault::NoDeduplication) {
            return Ok(outcome.clone());
        }
        self.commit_count += 1;
        let has_timeouts = matches!(fault, Fault::Timeouts | Fault::FailedCancellations);
        let timeout = || Err(Unknown::new(UnknownReason::Timeout, "injected").into());
        if self.deferred_bundle.is_none() {
            database.advance_time();
        }
        // The other commits meet keys that have expired and are not removed yet.
        if self.commit_count.is_multiple_of(3) {
            database.expire_keys(if fault == Fault::EarlyExpiry { 100 } else { 0 });
        }
        let is_faulty_commit = self.commit_count == FAULTY_COMMIT_NUMBER;
        let outcome = match fault {
            _ if has_timeouts && self.commit_count % 20 == 10 => return timeout(),
            Fault::InvalidCommit if is_faulty_commit => return Err(InvalidRequest::new("injected").into()),
            Fault::LostCommit if is_faulty_commit => database.clone().apply_bundle(&bundle),
            Fault::LeaseClockOffsetMs(offset_ms) => {
                database.serial.model.confirmed_offset_ms = offset_ms;
                database.apply_bundle(&bundle)
            }
            Fault::TtlDelayMs(delay_ms) => {
                database.serial.model.ttl_delay_ms =
                    if self.commit_count.is_multiple_of(2) { delay_ms } else { 0 };
                database.apply_bundle(&bundle)
            }
            Fault::ExpiredRefusal { takes_effect } if is_faulty_commit => {
                if takes_effect {
                    database.apply_bundle(&bundle);
                }
                return Err(Unknown::new(UnknownReason::Overloaded, "injected").into());
            }
            Fault::LostWrites if is_faulty_commit => {
                let previous_entries = database.serial.model.entries.clone();
                let outcome = database.apply_bundle(&bundle);
                database.serial.model.entries = previous_entries;
                outcome
            }
            Fault::DoubledCommit if is_faulty_commit => {
                let outcome = database.apply_bundle(&bundle);
                database.apply_bundle(&bundle);
                outcome
            }
            Fault::StaleReads if is_faulty_commit => {
                self.stale_snapshot = Some(database.clone());
                database.apply_bundle(&bundle)
            }
            Fault::ReorderedCommits if self.deferred_bundle.is_none() => {
                self.deferred_bundle = Some(bundle);
                let versionstamp = Versionstamp { sequence: database.get_sequence() + 2, term: TERM };
                Outcome::Committed(Commit {
                    versionstamp,
                    time_ms: database.time_ms,
                    results: vec![MutationResult::Empty],
                })
            }
            _ => {
                let outcome = database.apply_bundle(&bundle);
                if let Some(deferred_bundle) = self.deferred_bundle.take() {
                    database.apply_bundle(&deferred_bundle);
                }
                outcome
            }
        };
        database.outcomes.insert(id, outcome.clone());
        if has_timeouts && self.commit_count.is_multiple_of(20) { timeout() } else { Ok(outcome) }
    }
}

#[derive(Clone)]
pub struct MemoryCluster {
    fault: Fault,
    databases: Arc<Mutex<HashMap<String, FaultyDatabase>>>,
}

impl MemoryCluster {
    pub fn new(fault: Fault) -> Self {
        Self { fault, databases: Arc::default() }
    }

    /// Changes the rows of a database without a commit.
    pub fn change_entries(&self, name: &str, change: impl FnOnce(&mut BTreeMap<Key, Entry>)) {
        self.access_database(name, |faulty| change(&mut faulty.database.serial.model.entries))
    }

    fn access_database<T>(&self, name: &str, access: impl FnOnce(&mut FaultyDatabase) -> T) -> T {
        access(self.databases.lock().get_mut(name).expect("the database was created"))
    }
}

#[async_trait]
impl Connector for MemoryCluster {
    async fn connect_region(
        &self,
        _region: usize,
        _settings: ConnectionSettings,
    ) -> Result<Arc<dyn Connection>> {
        Ok(Arc::new(self.clone()))
    }
}

#[async_trait]
impl Connection for MemoryCluster {
    async fn create_databases(&self, databases: Vec<DatabaseDefinition>) -> Result<()> {
        for DatabaseDefinition { name, .. } in databases {
            self.databases.lock().entry(name).or_default();
        }
        Ok(())
    }

    async fn commit_bundle(
        &self,
        database: &str,
        id: RequestId,
        bundle: Bundle,
        read: Option<ReadRequest>,
    ) -> Result<OutcomeReply, RequestError> {
        bundle.validate_limits()?;
        // The delay lets other transactions commit between a read and its bundle.
        if self.fault != Fault::ReorderedCommits {
            let delay_ms = if self.fault == Fault::SlowCommits { 300 } else { 5 };
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        }
        self.access_database(database, |database| {
            let outcome = database.commit_bundle(self.fault, id, bundle)?;
            Ok(OutcomeReply { outcome, read: read.map(|read| Ok(database.database.read_keys(&read))) })
        })
    }

    async fn cancel_request(&self, database: &str, id: RequestId) -> Result<Outcome, RequestError> {
        if matches!(self.fault, Fault::FailedCancellations | Fault::ExpiredRefusal { .. }) {
            return Err(Unknown::new(UnknownReason::Unavailable, "injected").into());
        }
        Ok(self.access_database(database, |FaultyDatabase { database, .. }| {
            database.outcomes.get(&id).cloned().unwrap_or_else(|| database.apply_cancellation())
        }))
    }

    async fn read_keys(&self, database: &str, request: ReadRequest) -> Result<ReadResponse, RequestError> {
        request.validate_limits()?;
        Ok(self.access_database(database, |faulty| match &mut faulty.stale_snapshot {
            Some(snapshot) if !request.keys.is_empty() => snapshot.read_keys(&request),
            _ => {
                if let Some(deferred_bundle) = faulty.deferred_bundle.take() {
                    faulty.database.apply_bundle(&Bundle::default());
                    faulty.database.apply_bundle(&deferred_bundle);
                }
                faulty.database.advance_time();
                faulty.database.expire_keys(0);
                faulty.database.read_keys(&request)
            }
        }))
    }

    async fn get_changes(
        &self,
        database: &str,
        request: ChangesRequest,
    ) -> Result<EncodedChanges, RequestError> {
        request.validate_limits()?;
        let after = request.after.expect("the benchmark names a sequence number");
        self.access_database(database, |FaultyDatabase { database, faulty_event_page_count, .. }| {
            let oldest_sequence = database.get_sequence().saturating_sub(4);
            if self.fault == Fault::TrimmedFeed && after + 1 < oldest_sequence {
                let unknown = Unknown::new(UnknownReason::FeedTrimmed, "injected");
                return Err(Unknown { oldest_sequence: Some(oldest_sequence), ..unknown }.into());
            }
            let mut events: Vec<_> = database
                .serial
                .feed
                .iter()
                .skip(after as usize)
                .take(request.limit as usize)
                .cloned()
                .collect();
            let next_after = after + events.len() as u64;
            match (
                self.fault,
                events.iter().position(|event| event.versionstamp.sequence == FAULTY_COMMIT_NUMBER),
            ) {
                (Fault::FeedGap, Some(index)) => drop(events.remove(index)),
                (Fault::OmittedChanges(text), _) => {
                    for event in &mut events {
                        event.changes.retain(|change| !String::from_utf8_lossy(&change.key).contains(text));
                    }
                }
                (Fault::WrongFeedEvent, Some(index)) => events[index].changes.clear(),
                (Fault::WrongFeedEventCopy, Some(index)) => {
                    *faulty_event_page_count += 1;
                    events[index].changes.retain(|_| *faulty_event_page_count != 2);
                }
                _ => {}
            }
            Ok(ChangesResponse { events, next_after, position: next_after.into() }.into())
        })
    }
}
