//! The compact record of every answer: 32 bytes each, grouped by database.

use std::time::{Duration, Instant, SystemTime};

use kuroshio_proto::{Outcome, ReadResponse};
use serde::{Deserialize, Serialize};

use crate::digest::{digest_outcome, digest_read, list_scans};
use crate::plan::{DatabaseIndex, Plan, TransactionId};

/// What a [`Record`] describes. Records of one sequence number are replayed in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RecordKind {
    /// The outcome of the bundle whose [`TransactionId`] is `subject`. `detail` is the versionstamp's term.
    Committed,
    /// Like `Committed`, for a rejection.
    Rejected,
    /// The benchmark cancelled the bundle `subject` after the run, and the cancellation took effect.
    Cancelled,
    /// A feed event that consists of removals of values and counters removed the key code `subject`.
    Removal,
    /// A feed event with `subject` changes. `detail` is the versionstamp's term.
    FeedEvent,
    /// The read of the transaction whose [`TransactionId`] is `subject`.
    Read,
    /// `detail` entries of the final state, from the key code `subject` on.
    FinalPage,
    /// The final state of `detail` written keys, from index `subject` of their sorted list on.
    FinalKeys,
    /// A bundle without an outcome, even after the run. Its sequence number is 0.
    Unresolved,
}

/// The client's clock readings before a request was sent and after its answer arrived.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Interval {
    pub start_tick: u32,
    pub end_tick: u32,
}

impl Default for Interval {
    /// Returns the interval that overlaps every other one, and so implies no real-time order.
    fn default() -> Self {
        Self { start_tick: 0, end_tick: u32::MAX }
    }
}

/// One answer of the cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub kind: RecordKind,
    pub subject: u64,
    pub detail: u16,
    /// The sequence number, which saturates: a run stays far below 2^32 bundles on one database.
    pub sequence: u32,
    /// The low 32 bits of the commit time.
    pub time_ms: u32,
    pub digest: u32,
    /// Has a meaning only in the process that measured it.
    #[serde(skip)]
    pub interval: Interval,
}

const _: () = assert!(size_of::<Record>() == 32);

impl Record {
    /// Creates a record with no `detail`, `digest` or `interval`.
    pub fn new(kind: RecordKind, subject: u64, sequence: u64, time_ms: u64) -> Self {
        let sequence = sequence.try_into().unwrap_or(u32::MAX);
        let interval = Interval::default();
        Self { kind, subject, detail: 0, sequence, time_ms: time_ms as u32, digest: 0, interval }
    }

    /// Records the outcome of the bundle `id`.
    pub fn from_outcome(
        id: TransactionId,
        outcome: &Outcome,
        base_sequence: u32,
        interval: Interval,
    ) -> Self {
        let (kind, detail) = match outcome {
            Outcome::Committed(commit) => (RecordKind::Committed, commit.versionstamp.term),
            Outcome::NotCommitted(_) => (RecordKind::Rejected, 0),
        };
        let record = Self::new(kind, id.0, outcome.get_sequence(), outcome.get_time_ms());
        Self { detail, digest: digest_outcome(outcome, base_sequence), interval, ..record }
    }

    /// Records the read of the transaction `id`.
    pub fn from_read(
        id: TransactionId,
        response: &ReadResponse,
        base_sequence: u32,
        interval: Interval,
    ) -> Self {
        let record = Self::new(RecordKind::Read, id.0, response.sequence, response.time_ms);
        Self {
            digest: digest_read(&response.entries, list_scans(response), &response.ranks, base_sequence),
            interval,
            ..record
        }
    }

    /// Returns whether the record is the outcome of a bundle.
    pub fn is_outcome(&self) -> bool {
        self.kind <= RecordKind::Cancelled
    }
}

/// The records of a run.
#[derive(Debug, Default)]
pub struct History {
    /// Indexed by [`DatabaseIndex`].
    pub databases: Vec<Vec<Record>>,
    /// The earlier records of [`Self::push_record`]. They enter `databases` of the history that merges this one.
    full_chunks: Vec<(DatabaseIndex, Vec<Record>)>,
}

impl History {
    /// Creates an empty history for the databases of `plan`.
    pub fn new(plan: &Plan) -> Self {
        Self { databases: vec![Vec::new(); plan.list_databases().len()], full_chunks: Vec::new() }
    }

    /// Returns the records of `database`.
    pub fn get_records_mut(&mut self, database: DatabaseIndex) -> &mut Vec<Record> {
        &mut self.databases[database as usize]
    }

    /// Adds `record` in bounded time. Doubling a long list would delay a generator's arrivals by tens of milliseconds.
    pub fn push_record(&mut self, database: DatabaseIndex, record: Record) {
        const CHUNK_RECORD_COUNT: usize = 1 << 10;
        let records = &mut self.databases[database as usize];
        if records.len() >= CHUNK_RECORD_COUNT {
            self.full_chunks
                .push((database, std::mem::replace(records, Vec::with_capacity(CHUNK_RECORD_COUNT))));
        }
        records.push(record);
    }

    /// Moves the records of `other` into this history.
    pub fn merge_from(&mut self, other: Self) {
        /// Memory is released in steps of this many records, so that a merge needs no second copy.
        const STEP_RECORD_COUNT: usize = 1 << 20;
        for (database, chunk) in other.full_chunks {
            self.get_records_mut(database).extend(chunk);
        }
        for (records, mut other_records) in self.databases.iter_mut().zip(other.databases) {
            if records.len() < other_records.len() {
                std::mem::swap(records, &mut other_records);
            }
            records.reserve_exact(other_records.len());
            while !other_records.is_empty() {
                records.extend(other_records.drain(other_records.len().saturating_sub(STEP_RECORD_COUNT)..));
                other_records.shrink_to_fit();
            }
        }
    }
}

/// The monotonic clock of a process, in 32-bit ticks.
///
/// Rounding down and saturating both preserve order, so a tick that is lower than another proves that its
/// instant was earlier.
#[derive(Debug, Clone, Copy)]
pub struct TickClock {
    origin: Instant,
    tick_us: u64,
}

impl TickClock {
    /// Starts a clock with the finest tick that covers the run of `plan`, and the stages next to it.
    pub fn new(plan: &Plan) -> Self {
        const MARGIN_S: f64 = 1800.0;
        let span_us = ((plan.get_end_s() + MARGIN_S) * 1e6) as u64;
        Self { origin: Instant::now(), tick_us: span_us.div_ceil(u32::MAX.into()) }
    }

    /// Returns the tick that contains `instant`.
    pub fn get_tick(&self, instant: Instant) -> u32 {
        ((instant - self.origin).as_micros() as u64 / self.tick_us).try_into().unwrap_or(u32::MAX)
    }

    /// Returns the time from the start of the clock to `tick`.
    pub fn convert_to_us(&self, tick: u32) -> u64 {
        u64::from(tick) * self.tick_us
    }

    /// Returns the interval from `start` to `end`.
    pub fn get_interval(&self, start: Instant, end: Instant) -> Interval {
        Interval { start_tick: self.get_tick(start), end_tick: self.get_tick(end) }
    }
}

/// Returns the time since the Unix epoch.
pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
