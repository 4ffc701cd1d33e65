//! Point and range reads at one sequence number.
//!
//! The state at the leader's committed sequence number is a store snapshot with the committed, unapplied rows
//! on top. Those rows are copied when the read starts, so the read can finish on any thread. A follower reads
//! the snapshot alone.

use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_proto::limits::{MAX_MUTATION_COUNT, READ_PAGE_BYTES};
use kuroshio_proto::{
    DatabaseId, ENTRY_OVERHEAD_BYTES, Entry, Key, KeyRange, RangeRead, RangeResult, RangeToken, ReadRequest,
    ReadResponse, Response, ShardId, ShardReply, Versionstamp,
};
use kuroshio_storage::{Direction, ReadError, ReadMode, StorageError, StoreSnapshot};
use xxhash_rust::xxh3::xxh3_128;

use crate::fetch::ROWS_PER_READ;
use crate::format::descriptor::{Descriptor, Header};
use crate::format::layout::{KeySpace, Section, StoreView};
use crate::format::row::Row;
use crate::job::convert_blocking_error;
use crate::overlay::Overlay;
use crate::request_export::read_request_ids;
use crate::result_meter::{ResultLimit, ResultMeter};

/// Returns whether the revision of `database` in `snapshot` is above `max_revision`. It blocks.
pub fn exceeds_revision(
    shard: ShardId,
    snapshot: &dyn StoreSnapshot,
    database: DatabaseId,
    max_revision: u64,
) -> Result<bool, StorageError> {
    let view = StoreView { snapshot, key_space: KeySpace { shard, database }, mode: ReadMode::Blocking };
    Ok(Descriptor::load_record(view).map_err(convert_blocking_error)?.header.revision > max_revision)
}

/// Answers `request` from the applied state in `snapshot`. It blocks. Returns `None` if the database has not
/// moved and is not active at `request.min_revision` or later in that state, because only the leader can tell whether
/// it exists.
pub fn serve_eventual_read(
    shard: ShardId,
    snapshot: &dyn StoreSnapshot,
    database: DatabaseId,
    request: &ReadRequest,
    limit: ResultLimit,
) -> Result<Option<ShardReply>, StorageError> {
    let view = StoreView { snapshot, key_space: KeySpace { shard, database }, mode: ReadMode::Blocking };
    let header = Descriptor::load_record(view).map_err(convert_blocking_error)?.header;
    if !header.is_active_since(request.min_revision) || !request.is_permitted_during(header.settings.load_id)
    {
        return Ok(header.get_forwarding().map(ShardReply::Moved));
    }
    let read = CapturedRead::capture_state(request, &mut Overlay::default(), &header, header.time_ms, limit);
    let output = read.execute_read(request, view).map_err(convert_blocking_error)?;
    Ok(Some(ShardReply::Done(output.reply)))
}

/// A digest of a set of keys and their versionstamps. It does not depend on the direction of the scan.
#[derive(Default)]
pub(crate) struct RangeDigest(u128);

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

/// The committed rows that override a snapshot within one range.
pub(crate) struct RangeOverlay {
    /// In the direction of the read. They are complete as far as the read's limit can reach.
    pub rows: Vec<(Key, Option<Row>)>,
    /// Before this key the snapshot holds only tombstones and overridden rows.
    pub store_start: Key,
}

/// The in-memory state that one read needs.
pub(crate) struct CapturedRead {
    sequence: u64,
    time_ms: u64,
    /// A live row with a deadline at or before this time is overdue.
    current_time_ms: u64,
    /// One element per point key; `None` if the snapshot provides the row.
    key_rows: Vec<Option<Option<Row>>>,
    range_overlays: Vec<RangeOverlay>,
    limit: ResultLimit,
}

/// The result of a read.
#[derive(Default)]
pub(crate) struct ReadOutput {
    /// The encoded `OperationResult`.
    pub reply: Bytes,
    /// The entries of the point keys, for the row cache. Only a read on the event loop returns them.
    pub entries: Vec<Option<Entry>>,
    /// Keys that are live in `reply` although their deadline has passed.
    pub overdue_keys: Vec<Key>,
}

impl CapturedRead {
    pub fn capture_state(
        request: &ReadRequest,
        overlay: &mut Overlay,
        committed: &Header,
        current_time_ms: u64,
        limit: ResultLimit,
    ) -> Self {
        let capture_key =
            |key: &Key| overlay.get_committed_row(key, committed.sequence).map(|row| row.cloned());
        Self {
            sequence: committed.sequence,
            time_ms: committed.time_ms,
            current_time_ms,
            limit,
            key_rows: request.keys.iter().map(capture_key).collect(),
            range_overlays: request
                .ranges
                .iter()
                .map(|read| overlay.capture_range(read, committed))
                .collect(),
        }
    }

    /// Returns the memory of the captured rows of the ranges. They share their keys and values with the overlay.
    pub fn get_range_memory_bytes(&self) -> usize {
        self.range_overlays.iter().map(|overlay| size_of_val(&overlay.rows[..])).sum()
    }

    /// Estimates the cost in point reads.
    pub fn count_reads(&self, request: &ReadRequest) -> usize {
        let range_read_count =
            request.ranges.iter().map(|read| (read.limit as usize).div_ceil(ROWS_PER_READ));
        let stored_key_count = self.key_rows.iter().filter(|row| row.is_none()).count();
        stored_key_count + self.key_rows.len() / ROWS_PER_READ + range_read_count.sum::<usize>()
    }

    pub fn execute_read(&self, request: &ReadRequest, view: StoreView<'_>) -> Result<ReadOutput, ReadError> {
        let mut meter = ResultMeter::new(&self.limit, request.get_max_result_bytes());
        if let Some(response) = read_request_ids(request, view)? {
            let _ =
                response.ranges[0].entries.iter().try_for_each(|entry| meter.add_bytes(measure_entry(entry)));
            let reply = meter.encode_response(Response::Read(response));
            return Ok(ReadOutput { reply, ..ReadOutput::default() });
        }
        let page_bytes = if request.is_unpaged { usize::MAX } else { READ_PAGE_BYTES };
        let mut execution =
            Execution { read: self, remaining_bytes: page_bytes, overdue_keys: Vec::new(), meter };
        let mut entries = Vec::with_capacity(request.keys.len());
        for (key, captured) in request.keys.iter().zip(&self.key_rows) {
            let stored = if captured.is_none() { Row::load_record(view, key)? } else { None };
            let row = captured.as_ref().unwrap_or(&stored).as_ref();
            let entry = row.filter(|row| execution.test_liveness(key, row)).and_then(|row| row.to_entry(key));
            if execution.meter.add_bytes(entry.as_ref().map_or(0, measure_entry)).is_break() {
                break;
            }
            entries.push(entry);
        }
        let ranges = request.ranges.iter().zip(&self.range_overlays);
        let ranges = ranges
            .map(|(read, overlay)| execution.read_range(read, overlay, view))
            .collect::<Result<_, _>>()?;
        let cacheable_entries = if view.mode == ReadMode::CachedOnly { entries.clone() } else { Vec::new() };
        let response = ReadResponse { sequence: self.sequence, time_ms: self.time_ms, entries, ranges };
        let reply = execution.meter.encode_response(Response::Read(response));
        Ok(ReadOutput { reply, entries: cacheable_entries, overdue_keys: execution.overdue_keys })
    }
}

fn measure_entry(entry: &Entry) -> usize {
    ENTRY_OVERHEAD_BYTES + entry.key.len() + entry.value.get_size_bytes()
}

struct Execution<'a> {
    read: &'a CapturedRead,
    remaining_bytes: usize,
    overdue_keys: Vec<Key>,
    meter: ResultMeter<'a>,
}

impl Execution<'_> {
    fn test_liveness(&mut self, key: &Key, row: &Row) -> bool {
        let is_live = row.is_live_at(self.read.time_ms);
        if is_live
            && !row.is_live_at(self.read.current_time_ms)
            && self.overdue_keys.len() < MAX_MUTATION_COUNT
        {
            self.overdue_keys.push(key.clone());
        }
        is_live
    }

    fn read_range(
        &mut self,
        read: &RangeRead,
        overlay: &RangeOverlay,
        view: StoreView<'_>,
    ) -> Result<RangeResult, ReadError> {
        let (mut entries, mut count, mut digest) = (Vec::new(), 0, RangeDigest::default());
        let mut last_key = None;
        let flow = scan_merged_rows(read, overlay, view, |key, row| {
            if !self.test_liveness(key, row) {
                return ControlFlow::Continue(());
            }
            if count == read.limit || (self.remaining_bytes == 0 && !read.count_only) {
                return ControlFlow::Break(());
            }
            count += 1;
            digest.add_key(key, row.versionstamp);
            last_key = Some(key.clone());
            if !read.count_only {
                let row_bytes = key.len() + row.get_value_bytes();
                self.meter.add_bytes(ENTRY_OVERHEAD_BYTES + row_bytes)?;
                self.remaining_bytes = self.remaining_bytes.saturating_sub(row_bytes);
                entries.extend(row.to_entry(key));
            }
            ControlFlow::Continue(())
        })?;

        let KeyRange { start, end } = read.range.clone();
        let (covered, remainder) = if flow.is_continue() {
            (KeyRange { start, end }, None)
        } else if read.reverse {
            let boundary = last_key.unwrap_or_else(|| end.clone());
            (KeyRange { start: boundary.clone(), end }, Some(KeyRange { start, end: boundary }))
        } else {
            let boundary = last_key.map_or_else(|| start.clone(), |key| key.get_successor());
            (KeyRange { start, end: boundary.clone() }, Some(KeyRange { start: boundary, end }))
        };
        Ok(RangeResult {
            entries,
            count,
            remainder,
            token: RangeToken { range: covered, digest: digest.to_bytes() },
        })
    }
}

/// Visits the rows of the snapshot and of `overlay` in the direction of `read`, until `visitor` breaks.
fn scan_merged_rows(
    read: &RangeRead,
    overlay: &RangeOverlay,
    view: StoreView<'_>,
    mut visitor: impl FnMut(&Key, &Row) -> ControlFlow<()>,
) -> Result<ControlFlow<()>, ReadError> {
    let direction = if read.reverse { Direction::Reverse } else { Direction::Forward };
    let mut overlay_rows = overlay.rows.iter().peekable();
    let mut flow = ControlFlow::Continue(());
    view.scan_section(
        Section::Rows,
        &overlay.store_start,
        Some(&read.range.end),
        direction,
        |stored_key, record| {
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
        },
    )?;
    if flow.is_continue() {
        flow = overlay_rows.try_for_each(|(key, row)| row.as_ref().map_or(flow, |row| visitor(key, row)));
    }
    Ok(flow)
}
