//! Point and range reads at one sequence number.
//!
//! The state at the leader's committed sequence number is a store snapshot with the committed, unapplied rows
//! on top. Those rows are copied when the read starts, so the read can finish on any thread. A follower reads
//! the snapshot alone, and so does a leader that has waited for the apply because there were too many such rows.

mod ranks;

use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_admission::ResultLimit;
use kuroshio_proto::limits::{MAX_MUTATION_COUNT, MAX_READ_RESULT_BYTES, READ_PAGE_BYTES};
use kuroshio_proto::rank_tree::{self, DamagedSet};
use kuroshio_proto::{
    ENTRY_OVERHEAD_BYTES, Entry, FeedPosition, Key, KeyRange, PARTITION_LOAD_ID, RangeRead, RangeResult,
    RangeToken, RankRead, RankResult, ReadRequest, ReadResponse, Response, Unknown, UnknownReason,
    Versionstamp,
};
use kuroshio_storage::{Direction, ReadError, ReadMode};
use xxhash_rust::xxh3::xxh3_128;

use self::ranks::{CapturedRanks, QueryResult, RankLoad, RankReader, estimate_read_count};
use crate::encoded_entries::{EncodedEntries, MAX_DECODED_ENTRY_BYTES};
use crate::format::descriptor::{Descriptor, Header};
use crate::format::layout::{ScanAllowance, Section, StoreView, ignore_missing_base};
use crate::format::purge::PurgeSet;
use crate::format::row::Row;
use crate::inline_snapshot::MAX_INLINE_BYTES;
use crate::partitioned_snapshot::PartitionedSnapshot;
use crate::request_export::read_request_ids;
use crate::result_meter::ResultMeter;
use crate::work::{OPERATION_NS, estimate_copy_ns};

/// The interruptions after which each attempt of a read gets one more slice. The read then ends even if the store
/// cannot remember what it has passed.
const INTERRUPTIONS_PER_SLICE: usize = 16;
/// The size of the rows after which a read of ranges returns its thread. It exceeds a page, so most reads take one slice.
const SLICE_BYTES: usize = 2 * READ_PAGE_BYTES;
/// The size that each visited row adds to its key and value in a slice.
const ROW_COST_BYTES: usize = 256;

/// The scanned rows that cost as much as one point read.
pub const ROWS_PER_READ: usize = 8;

/// The loads of rows of ranked sets after which a read waits for the apply. One nearly always suffices.
const MAX_RANK_LOAD_COUNT: usize = 6;

/// The queries of ranked sets that descend through partitions in the same rounds.
const MAX_CONCURRENT_RANK_COUNT: usize = 32;

/// A digest of a set of keys and their versionstamps. It does not depend on the direction of the scan.
#[derive(Default)]
pub struct RangeDigest(u128);

impl RangeDigest {
    pub fn add_key(&mut self, key: &[u8], versionstamp: Versionstamp) {
        let mut element = [0; 26];
        element[..16].copy_from_slice(&xxh3_128(key).to_le_bytes());
        element[16..].copy_from_slice(&versionstamp.to_bytes());
        self.0 = self.0.wrapping_add(xxh3_128(&element));
    }

    pub fn to_bytes(&self) -> [u8; 16] {
        self.0.to_le_bytes()
    }
}

/// The committed rows that override a snapshot within one range, in the direction of the read. They are complete as
/// far as the read's limit can reach.
pub type RangeOverlay = Vec<(Key, Option<Row>)>;

/// The rows of the overlay that the ranges of one read visited.
#[derive(Default)]
pub struct CaptureCost {
    /// The limit of `live_row_count` and of `passed_row_count`, over all ranges of the read.
    pub slice_row_count: usize,
    pub live_row_count: usize,
    /// The deleted, expired and uncommitted rows, and the keys that were indexed.
    pub passed_row_count: usize,
    /// The part of `passed_row_count` that later reads do not repeat.
    pub indexed_key_count: usize,
}

/// The state in which a load of unpinned keys has started.
#[derive(Clone, Copy)]
pub struct LoadTicket {
    pub evictable_sequence: u64,
    pub reset_count: u64,
}

/// The leader's rows in memory, which may be newer than a snapshot.
pub trait UnappliedRows {
    /// Returns whether a new snapshot includes `sequence`.
    fn is_applied(&self, sequence: u64) -> bool;

    /// Returns the row of `key` at `committed_sequence`, or `None` if the snapshot provides it.
    fn get_committed_row(&self, key: &[u8], committed_sequence: u64) -> Option<Option<&Row>>;

    /// Returns the rows that override a new snapshot for `read`, or `None` if they exceed the slice of `cost`.
    fn capture_range(
        &mut self,
        read: &RangeRead,
        committed: &Header,
        purges: &PurgeSet,
        cost: &mut CaptureCost,
    ) -> Option<RangeOverlay>;

    /// Precedes a load of rows from a new snapshot.
    fn start_load(&self) -> LoadTicket;

    /// Caches the `rows` of a load, unless a later version of any key may have left memory meanwhile.
    fn cache_loaded_rows(&mut self, ticket: LoadTicket, rows: Vec<(Key, Option<Row>)>);
}

/// What a read keeps between its attempts on the leader.
#[derive(Clone, Copy, Default)]
pub struct ReadAttempt {
    /// Whether the applied state includes everything that was committed at the first attempt.
    pub is_applied_state_current: bool,
    /// The attempts that ended after their slices of expired rows.
    pub interruption_count: usize,
    /// The attempts that only loaded rows of ranked sets.
    pub rank_load_count: usize,
}

/// The in-memory state that one read needs.
pub struct CapturedRead {
    position: FeedPosition,
    purges: PurgeSet,
    /// A live row with a deadline at or before this time is overdue.
    current_time_ms: u64,
    /// One element per point key; `None` if the snapshot provides the row.
    key_rows: Vec<Option<Option<Row>>>,
    range_overlays: Vec<RangeOverlay>,
    ranks: CapturedRanks,
    limit: ResultLimit,
    pub attempt: ReadAttempt,
    /// The part that was read before `ReadError::NotCached`, or in earlier slices.
    suspended: Option<Box<Execution>>,
}

/// The result of a read.
#[derive(Default)]
pub struct ReadOutput {
    /// The encoded `OperationResult`.
    pub reply: Bytes,
    /// The reservation of a `ShardReply::DoneInPlace`. Any other `reply` holds its own.
    pub reservation: Option<Bytes>,
    /// The entries of the point keys, for the row cache. Only a read on the event loop returns them.
    pub entries: Vec<Option<Entry>>,
    /// Keys that are live in `reply` although their deadline has passed.
    pub overdue_keys: Vec<Key>,
    /// Whether the read has no result, because it used its slices. Another attempt skips what this one passed.
    pub is_interrupted: bool,
}

impl CapturedRead {
    /// Returns a read of a snapshot whose state has `descriptor`.
    pub fn without_overlay(
        request: &ReadRequest,
        descriptor: &Descriptor,
        current_time_ms: u64,
        limit: ResultLimit,
    ) -> Self {
        Self {
            position: descriptor.header.get_position(),
            purges: descriptor.contents.purges.clone(),
            current_time_ms,
            limit,
            key_rows: vec![None; request.keys.len()],
            range_overlays: vec![Vec::new(); request.ranges.len()],
            ranks: CapturedRanks::Snapshot,
            attempt: ReadAttempt::default(),
            suspended: None,
        }
    }

    /// Adds the rows by which `committed` differs from a new snapshot. Returns `None` if they exceed the slice of `cost`.
    pub fn capture_overlay(
        mut self,
        request: &ReadRequest,
        overlay: &mut impl UnappliedRows,
        committed: &Header,
        cost: &mut CaptureCost,
    ) -> Option<Self> {
        if !request.ranks.is_empty() && !overlay.is_applied(committed.sequence) {
            let reader = RankReader { time_ms: committed.time_ms, purges: &self.purges };
            self.ranks = reader.read_overlay(&request.ranks, overlay, committed.sequence);
            if let CapturedRanks::Load(_) = self.ranks {
                return (self.attempt.rank_load_count < MAX_RANK_LOAD_COUNT).then_some(self);
            }
        }
        for (read, rows) in request.ranges.iter().zip(&mut self.range_overlays) {
            *rows = overlay.capture_range(read, committed, &self.purges, cost)?;
        }
        for (key, row) in request.keys.iter().zip(&mut self.key_rows) {
            *row = overlay.get_committed_row(key, committed.sequence).map(|row| row.cloned());
        }
        Some(self)
    }

    /// Returns the memory of the captured rows of the ranges. They share their keys and values with the overlay.
    pub fn get_range_memory_bytes(&self) -> usize {
        self.range_overlays.iter().map(|overlay| size_of_val(&overlay[..])).sum()
    }

    /// Returns the keys that the snapshot has yet to provide, unless there is a range too.
    pub fn list_point_keys<'a>(&self, request: &'a ReadRequest) -> Option<impl Iterator<Item = &'a Key>> {
        let read_count = self.suspended.as_ref().map_or(0, |execution| execution.entries.len());
        let keys = request.keys.iter().zip(&self.key_rows).skip(read_count).filter(|(_, row)| row.is_none());
        request.has_only_keys().then(|| keys.map(|(key, _)| key))
    }

    /// Makes `snapshot`, which `view` reads, request the first records of every remaining part of a suspended read.
    pub fn request_base_records(
        &self,
        request: &ReadRequest,
        snapshot: &PartitionedSnapshot,
        view: StoreView<'_>,
    ) -> Result<(), ReadError> {
        let has_only_ranks = |execution: &Execution| {
            (execution.entries.len(), execution.ranges.len()) == (request.keys.len(), request.ranges.len())
        };
        if matches!(self.ranks, CapturedRanks::Load(_))
            || self.suspended.as_deref().is_some_and(has_only_ranks)
        {
            // Only the first key of each waiting query can be an ordinary row, under a prefix that has no set.
            snapshot.limit_requested_values(rank_tree::MAX_ROW_BYTES);
        }
        let Some(execution) = &self.suspended else { return Ok(()) };
        let keys = request.keys.iter().zip(&self.key_rows).skip(execution.entries.len());
        view.request_records(Section::Rows, keys.filter(|(_, row)| row.is_none()).map(|(key, _)| &key[..]))?;
        let allowance = ScanAllowance::new(execution.time_ms, &self.purges, 1);
        let (mut count, mut last_key) =
            (execution.partial_range.count, execution.partial_range.last_key.clone());
        for read in &request.ranges[execution.ranges.len()..] {
            let (_, unread) = split_range(read, last_key.take());
            let direction = if read.reverse { Direction::Reverse } else { Direction::Forward };
            // One more row tells whether the range has a remainder.
            let row_count = (read.limit - std::mem::take(&mut count)) as usize + 1;
            snapshot.request_rows(view, &unread, direction, &allowance, row_count)?;
        }
        let rank_reader = RankReader { time_ms: execution.time_ms, purges: &self.purges };
        let ranks = request
            .ranks
            .iter()
            .skip(execution.ranks.len())
            .filter(|_| matches!(self.ranks, CapturedRanks::Snapshot));
        ranks
            .take(MAX_CONCURRENT_RANK_COUNT)
            .try_for_each(|read| ignore_missing_base(rank_reader.read_snapshot(read, view)))
    }

    /// Estimates the cost in point reads. A range also passes the stored rows that its overlay replaces.
    pub fn count_reads(&self, request: &ReadRequest) -> usize {
        let range_read_count = request
            .ranges
            .iter()
            .zip(&self.range_overlays)
            .map(|(read, overlay)| overlay.len().max(read.limit as usize).div_ceil(ROWS_PER_READ));
        let stored_key_count = self.key_rows.iter().filter(|row| row.is_none()).count();
        let rank_read_count = match self.ranks {
            CapturedRanks::Snapshot => request.ranks.iter().map(estimate_read_count).sum(),
            CapturedRanks::Results(_) => request.count_max_members() / ROWS_PER_READ,
            // The overlay has the branches.
            CapturedRanks::Load(_) => 2 * request.ranks.len() + request.count_max_members(),
        };
        stored_key_count
            + rank_read_count
            + self.key_rows.len() / ROWS_PER_READ
            + range_read_count.sum::<usize>()
    }

    /// Returns the rows that the attempt has loaded in place of a result. The read starts again with them in the overlay.
    pub fn into_rank_load(self) -> Option<Box<RankLoad>> {
        if let CapturedRanks::Load(load) = self.ranks { Some(load) } else { None }
    }

    /// Returns whether the last call of [`Self::execute_read`] ended without an output.
    pub fn is_suspended(&self) -> bool {
        self.suspended.is_some()
    }

    pub fn measure_suspended_result(&self) -> usize {
        self.suspended.as_ref().map_or(0, |execution| execution.meter.get_size_bytes())
    }

    /// Reads one slice. It continues after the last completed row, if an earlier call with the same snapshot was suspended.
    pub fn execute_read(
        &mut self,
        request: &ReadRequest,
        view: StoreView<'_>,
    ) -> Result<ReadOutput, ReadError> {
        if let CapturedRanks::Load(load) = &mut self.ranks {
            let reader = RankReader { time_ms: self.position.history_id.time_ms, purges: &self.purges };
            return reader.load_rows(&request.ranks, load, view).map(|()| ReadOutput::default());
        }
        // The rows of a partition may exceed the limits of a tenant's.
        let is_partition = request.is_permitted_during(Some(PARTITION_LOAD_ID));
        let mut meter = ResultMeter::new(
            &self.limit,
            if is_partition { MAX_READ_RESULT_BYTES } else { request.compute_result_bound_bytes() },
        );
        if let Some(response) = read_request_ids(request, view, self.current_time_ms)? {
            let _ =
                response.ranges[0].entries.iter().try_for_each(|entry| meter.add_bytes(measure_entry(entry)));
            let reply = meter.encode_response(Response::Read(response));
            return Ok(ReadOutput { reply, ..ReadOutput::default() });
        }
        let page_bytes = request.paging.get_page_bytes();
        if self.attempt.is_applied_state_current {
            let Descriptor { header, contents, .. } = Descriptor::load_record(view)?;
            (self.position, self.purges) = (header.get_position(), contents.purges);
        }
        let position = self.position;
        let (sequence, time_ms) = (position.sequence, position.history_id.time_ms);
        let mut execution = match self.suspended.take() {
            Some(execution) => *execution,
            None => Execution {
                time_ms,
                current_time_ms: self.current_time_ms,
                purges: self.purges.clone(),
                remaining_bytes: page_bytes,
                slice_bytes: 0,
                overdue_keys: Vec::new(),
                meter,
                entries: Vec::with_capacity(request.keys.len()),
                encoded_entries: None,
                ranges: Vec::with_capacity(request.ranges.len()),
                ranks: Vec::with_capacity(request.ranks.len()),
                partial_range: PartialRange::default(),
            },
        };
        match self.read_remaining_rows(request, view, &mut execution) {
            Ok(true) => {}
            Ok(false) if execution.slice_bytes > SLICE_BYTES => {
                self.suspended = Some(Box::new(Execution { slice_bytes: 0, ..execution }));
                let is_inline = view.mode == ReadMode::CachedOnly;
                return if is_inline { Err(ReadError::NotCached) } else { Ok(ReadOutput::default()) };
            }
            Ok(false) => return Ok(ReadOutput { is_interrupted: true, ..ReadOutput::default() }),
            Err(error) => {
                execution.meter.release_unused_bytes();
                self.suspended = Some(Box::new(execution));
                return Err(error);
            }
        }
        let Execution { entries, ranges, ranks, .. } = execution;
        let cacheable_entries = if view.mode == ReadMode::CachedOnly { entries.clone() } else { Vec::new() };
        let response = ReadResponse { sequence, time_ms, position, entries, ranges, ranks };
        let (reply, reservation) = match execution.encoded_entries.filter(|_| !execution.meter.is_refused()) {
            Some(entries) => (entries.encode_response(response), execution.meter.into_reservation()),
            None => (execution.meter.encode_response(Response::Read(response)), None),
        };
        Ok(ReadOutput {
            reply,
            reservation,
            entries: cacheable_entries,
            overdue_keys: execution.overdue_keys,
            is_interrupted: false,
        })
    }

    /// Returns `false` if `SLICE_BYTES`, or the slices of expired rows, end first.
    fn read_remaining_rows(
        &self,
        request: &ReadRequest,
        view: StoreView<'_>,
        execution: &mut Execution,
    ) -> Result<bool, ReadError> {
        for (key, captured) in request.keys.iter().zip(&self.key_rows).skip(execution.entries.len()) {
            if view.mode == ReadMode::CachedOnly && execution.meter.get_size_bytes() > MAX_INLINE_BYTES {
                return Err(ReadError::NotCached);
            }
            let stored = if captured.is_none() { Row::load_record(view, key)? } else { None };
            let row = captured.as_ref().unwrap_or(&stored).as_ref();
            let mut entry =
                row.filter(|row| execution.test_liveness(key, row)).and_then(|row| row.to_entry(key));
            if execution.meter.add_bytes(entry.as_ref().map_or(0, measure_entry)).is_break() {
                return Ok(true);
            }
            if execution.meter.get_size_bytes() > MAX_DECODED_ENTRY_BYTES {
                let encode_entries = || EncodedEntries::from_entries(request, &mut execution.entries);
                execution.encoded_entries.get_or_insert_with(encode_entries).push_entry(entry.take());
            }
            execution.entries.push(entry);
        }
        let allowance = ScanAllowance::new(
            execution.time_ms,
            &self.purges,
            1 + self.attempt.interruption_count / INTERRUPTIONS_PER_SLICE,
        );
        for (read, overlay) in request.ranges.iter().zip(&self.range_overlays).skip(execution.ranges.len()) {
            let Some(result) = execution.read_range(read, overlay, view, &allowance)? else {
                return Ok(false);
            };
            execution.ranges.push(result);
        }
        let rank_reader = RankReader { time_ms: execution.time_ms, purges: &self.purges };
        for (index, read) in request.ranks.iter().enumerate().skip(execution.ranks.len()) {
            if execution.meter.is_refused() || execution.slice_bytes > SLICE_BYTES {
                return Ok(execution.meter.is_refused());
            }
            let result = match &self.ranks {
                CapturedRanks::Results(results) => results[index].clone(),
                _ => {
                    execution.slice_bytes += estimate_read_count(read) * ROWS_PER_READ * ROW_COST_BYTES;
                    rank_reader.read_snapshot(read, view)?
                }
            };
            let is_empty_list =
                result.as_ref().is_ok_and(|result| result.members.as_ref().is_some_and(Vec::is_empty));
            if is_empty_list
                && rank_reader.has_members_without_root(&read.prefix, view, &allowance)?
                && is_applied_set_damaged(&read.prefix, view)?
            {
                execution.add_rank_result(Err(DamagedSet));
            } else {
                execution.add_rank_result(result);
            }
        }
        Ok(true)
    }
}

/// Tests the set under `prefix` with the purges of `view` itself. Those of a read may be later, and then hide only some of
/// the rows that the overlay has removed.
fn is_applied_set_damaged(prefix: &Key, view: StoreView<'_>) -> Result<bool, ReadError> {
    let Descriptor { header, contents, .. } = Descriptor::load_record(view)?;
    let (time_ms, purges) = (header.time_ms, &contents.purges);
    RankReader { time_ms, purges }.has_members_without_root(
        prefix,
        view,
        &ScanAllowance::new(time_ms, purges, 1),
    )
}

/// Returns the work of [`CapturedRead::capture_overlay`] for the keys and rank queries of `request`.
pub fn estimate_capture_ns(request: &ReadRequest) -> u64 {
    let measure_query =
        |read: &RankRead| estimate_read_count(read) as u64 * (OPERATION_NS + read.prefix.len() as u64);
    let measure_key = |key: &Key| OPERATION_NS / 4 + estimate_copy_ns(key.len());
    request.ranks.iter().map(measure_query).chain(request.keys.iter().map(measure_key)).sum()
}

fn measure_entry(entry: &Entry) -> usize {
    ENTRY_OVERHEAD_BYTES + entry.key.len() + entry.value.get_size_bytes()
}

/// The live rows that the scan of one range has visited.
#[derive(Default)]
struct PartialRange {
    entries: Vec<Entry>,
    count: u32,
    digest: RangeDigest,
    last_key: Option<Key>,
}

struct Execution {
    time_ms: u64,
    current_time_ms: u64,
    purges: PurgeSet,
    remaining_bytes: usize,
    /// The size of the visited rows of this slice. The row that takes it above `SLICE_BYTES` starts the next one.
    slice_bytes: usize,
    overdue_keys: Vec<Key>,
    meter: ResultMeter,
    entries: Vec<Option<Entry>>,
    /// If present, it has the content of `entries`, whose elements are all `None`.
    encoded_entries: Option<EncodedEntries>,
    ranges: Vec<RangeResult>,
    partial_range: PartialRange,
    ranks: Vec<RankResult>,
}

impl Execution {
    fn is_row_live(&self, key: &Key, row: &Row) -> bool {
        row.is_live_at(self.time_ms) && !self.purges.contains_row(key, row)
    }

    fn test_liveness(&mut self, key: &Key, row: &Row) -> bool {
        let is_live = self.is_row_live(key, row);
        if is_live && !row.is_live_at(self.current_time_ms) && self.overdue_keys.len() < MAX_MUTATION_COUNT {
            self.overdue_keys.push(key.clone());
        }
        is_live
    }

    fn add_rank_result(&mut self, result: QueryResult) {
        match result {
            Ok(result) => {
                let member_sizes = result
                    .members
                    .iter()
                    .flatten()
                    .map(|(member, _)| ENTRY_OVERHEAD_BYTES + member.as_key().len());
                let _ = self.meter.add_bytes(ENTRY_OVERHEAD_BYTES + member_sizes.sum::<usize>());
                self.ranks.push(result);
            }
            Err(DamagedSet) => {
                let message = format!(
                    "the set of ranks[{}] is damaged: other mutations have written or removed some of its rows",
                    self.ranks.len()
                );
                self.meter.refuse_result(Unknown::new(UnknownReason::Conflict, message));
            }
        }
    }

    /// Returns `None` if `allowance` or the slice ends first.
    fn read_range(
        &mut self,
        read: &RangeRead,
        overlay: &RangeOverlay,
        view: StoreView<'_>,
        allowance: &ScanAllowance<'_>,
    ) -> Result<Option<RangeResult>, ReadError> {
        let (_, unread) = split_range(read, self.partial_range.last_key.clone());
        let overlay = &overlay[overlay.iter().take_while(|(key, _)| !unread.contains_key(key)).count()..];
        let flow =
            scan_merged_rows(&RangeRead { range: unread, ..*read }, overlay, view, allowance, |key, row| {
                // Only a live row advances `last_key`.
                if self.is_row_live(key, row) {
                    self.slice_bytes += ROW_COST_BYTES + key.len() + row.get_value_bytes();
                }
                if self.slice_bytes > SLICE_BYTES {
                    return ControlFlow::Break(());
                }
                if !self.test_liveness(key, row) {
                    return ControlFlow::Continue(());
                }
                let PartialRange { entries, count, digest, last_key } = &mut self.partial_range;
                if *count == read.limit || (self.remaining_bytes == 0 && !read.count_only) {
                    return ControlFlow::Break(());
                }
                *count += 1;
                digest.add_key(key, row.versionstamp);
                *last_key = Some(key.clone());
                if !read.count_only {
                    let row_bytes = key.len() + row.get_value_bytes();
                    self.meter.add_bytes(ENTRY_OVERHEAD_BYTES + row_bytes)?;
                    self.remaining_bytes = self.remaining_bytes.saturating_sub(row_bytes);
                    entries.extend(row.to_entry(key));
                }
                ControlFlow::Continue(())
            })?;
        let Some(flow) = flow.filter(|_| self.slice_bytes <= SLICE_BYTES) else { return Ok(None) };

        let PartialRange { entries, count, digest, last_key } = std::mem::take(&mut self.partial_range);
        let (covered, remainder) = if flow.is_continue() {
            (read.range.clone(), None)
        } else {
            let (covered, remainder) = split_range(read, last_key);
            (covered, Some(remainder))
        };
        Ok(Some(RangeResult {
            entries,
            count,
            remainder,
            token: RangeToken { range: covered, digest: digest.to_bytes() },
        }))
    }
}

/// Returns the part of the range of `read` up to `last_key` in its direction, and the part after it.
fn split_range(read: &RangeRead, last_key: Option<Key>) -> (KeyRange, KeyRange) {
    let KeyRange { start, end } = read.range.clone();
    if read.reverse {
        let boundary = last_key.unwrap_or_else(|| end.clone());
        (KeyRange { start: boundary.clone(), end }, KeyRange { start, end: boundary })
    } else {
        let boundary = last_key.map_or_else(|| start.clone(), |key| key.get_successor());
        (KeyRange { start, end: boundary.clone() }, KeyRange { start: boundary, end })
    }
}

/// Visits the rows of the snapshot and of `overlay` in the direction of `read`, until `visitor` breaks. Returns
/// `None` if `allowance` ends first.
fn scan_merged_rows(
    read: &RangeRead,
    overlay: &[(Key, Option<Row>)],
    view: StoreView<'_>,
    allowance: &ScanAllowance<'_>,
    mut visitor: impl FnMut(&Key, &Row) -> ControlFlow<()>,
) -> Result<Option<ControlFlow<()>>, ReadError> {
    let direction = if read.reverse { Direction::Reverse } else { Direction::Forward };
    let mut overlay_rows = overlay.iter().peekable();
    let mut flow = ControlFlow::Continue(());
    let interrupted_end = view.scan_live_rows(&read.range, direction, allowance, |stored_key, record| {
        let is_reached =
            |key: &Key| if read.reverse { &key[..] >= stored_key } else { &key[..] <= stored_key };
        while let Some((key, row)) = overlay_rows.next_if(|(key, _)| is_reached(key)) {
            flow = row.as_ref().map_or(flow, |row| visitor(key, row));
            if flow.is_break() || key[..] == *stored_key {
                return Ok(flow);
            }
        }
        flow = visitor(&Key(stored_key.to_vec().into()), &Row::decode_record(record)?);
        Ok(flow)
    })?;
    if interrupted_end.is_some() {
        return Ok(None);
    }
    if flow.is_continue() {
        flow = overlay_rows.try_for_each(|(key, row)| row.as_ref().map_or(flow, |row| visitor(key, row)));
    }
    Ok(Some(flow))
}
