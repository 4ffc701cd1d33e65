//! Reads the request ids that a restore must record as pseudo entries, for a backup: the permanent ones, and the
//! UUIDv7s of clients whose clocks are ahead.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use kuroshio_proto::transfer::{
    ExportedOutcome, HORIZON_MARGIN_MS, REQUEST_KEY_RANGE, build_request_entry, parse_request_key,
};
use kuroshio_proto::{
    Entry, Key, KeyRange, RangeResult, RangeToken, ReadRequest, ReadResponse, RequestId, Versionstamp,
};
use kuroshio_storage::{Direction, ReadError, StorageError};

use crate::format::descriptor::{Descriptor, Header};
use crate::format::layout::{Section, StoreView};
use crate::format::request_record::{
    BUCKET_MS, decode_outcome, decode_permanent_outcome, get_bucket_ms, scan_timed_records,
};

/// A restore by the first release started this far above its backup's last sequence number.
const LEGACY_RESTORE_GAP: u64 = 1 << 40;
/// A restore by any later release starts at the Unix time in microseconds, which exceeds this.
const MAX_LEGACY_INITIAL_SEQUENCE: u64 = 1 << 50;

/// Returns whether the database may include the bundle `sequence` of a deleted database of its name without a record
/// of its own. A restore by the first release wrote none for a UUIDv7 that the deleted database had recorded.
fn may_include_deleted_bundle(initial_sequence: u64, sequence: u64) -> bool {
    (sequence + LEGACY_RESTORE_GAP..=MAX_LEGACY_INITIAL_SEQUENCE).contains(&initial_sequence)
}

/// Answers `request` from the applied state. Returns `None` if it is an ordinary read.
pub(crate) fn read_request_ids(
    request: &ReadRequest,
    view: StoreView<'_>,
    now_ms: u64,
) -> Result<Option<ReadResponse>, ReadError> {
    let ([], [read], []) = (&request.keys[..], &request.ranges[..], &request.ranks[..]) else {
        return Ok(None);
    };
    let Some(first_id) = parse_request_key(&read.range.start) else { return Ok(None) };
    if read.range.end != REQUEST_KEY_RANGE.end || read.reverse || read.count_only {
        return Ok(None);
    }
    let header = Descriptor::load_record(view)?.header;
    let mut page = Page { first_id, limit: read.limit as usize, entries: BTreeMap::new() };
    view.scan_section(Section::PermanentRequests, first_id, None, Direction::Forward, |id_text, record| {
        let outcome = &decode_permanent_outcome(record)?;
        page.insert_entry(id_text, outcome.into(), outcome.get_sequence());
        Ok(if page.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    let min_time_ms = header.time_ms.min(now_ms) + HORIZON_MARGIN_MS;
    page.insert_timed_ids(view, &header, min_time_ms)?;
    // Trimmed and restored ids have no record, and `id_time_limit_ms` bounds only the former.
    let may_be_restored = header.settings.initial_sequence >= LEGACY_RESTORE_GAP;
    let id_time_limit_ms = if may_be_restored { u64::MAX } else { header.id_time_limit_ms };
    let horizon_ms = header.horizon_ms.min(id_time_limit_ms).max(min_time_ms);

    let next_entry = if page.is_full() { page.entries.pop_last() } else { None };
    let remainder = next_entry.map(|(start, _)| KeyRange { start, end: REQUEST_KEY_RANGE.end });
    let entries: Vec<Entry> = page.entries.into_values().collect();
    let token = RangeToken { range: read.range.clone(), digest: u128::from(horizon_ms).to_be_bytes() };
    let ranges = vec![RangeResult { count: entries.len() as u32, entries, remainder, token }];
    Ok(Some(ReadResponse {
        sequence: header.sequence,
        time_ms: header.time_ms,
        position: header.get_position(),
        entries: Vec::new(),
        ranges,
        ranks: Vec::new(),
    }))
}

/// The first `limit + 1` ids from `first_id`, in the order of their text.
struct Page<'a> {
    first_id: &'a [u8],
    limit: usize,
    entries: BTreeMap<Key, Entry>,
}

impl Page<'_> {
    fn is_full(&self) -> bool {
        self.entries.len() > self.limit
    }

    fn insert_entry(&mut self, id_text: &[u8], outcome: ExportedOutcome, sequence: u64) {
        let (key, value) = build_request_entry(id_text, outcome);
        let versionstamp = Versionstamp { sequence, term: 0 };
        self.entries.insert(key.clone(), Entry { key, value, versionstamp, expires_at_ms: None });
        if self.entries.len() > self.limit + 1 {
            self.entries.pop_last();
        }
    }

    fn insert_timed_id(
        &mut self,
        id_text: &[u8],
        reply: &[u8],
        initial_sequence: u64,
    ) -> Result<(), StorageError> {
        // Only the outcomes of a deleted database are purged.
        let outcome = (!reply.is_empty()).then(|| decode_outcome(reply)).transpose()?;
        let sequence = outcome.as_ref().map_or(0, |outcome| outcome.get_sequence());
        if let Some(outcome) = outcome.as_ref().filter(|_| sequence > initial_sequence) {
            self.insert_entry(id_text, outcome.into(), sequence);
        } else if may_include_deleted_bundle(initial_sequence, sequence) {
            self.insert_entry(id_text, ExportedOutcome::Unknown, initial_sequence);
        }
        Ok(())
    }

    /// The text of UUIDv7s sorts by time, so the scan ends at the first bucket that follows a full page.
    fn insert_timed_ids(
        &mut self,
        view: StoreView<'_>,
        header: &Header,
        min_time_ms: u64,
    ) -> Result<(), ReadError> {
        let first_id = str::from_utf8(self.first_id).ok().and_then(|text| text.parse::<RequestId>().ok());
        let start_ms = first_id.and_then(|id| id.get_time_ms()).unwrap_or(0).max(min_time_ms);
        let start_ms = start_ms - start_ms % BUCKET_MS;
        if start_ms >= header.id_time_limit_ms {
            return Ok(());
        }
        let mut result = Ok(());
        scan_timed_records(view, start_ms..header.id_time_limit_ms, |uuid, _, reply| {
            let Ok(id) = uuid.try_into().map(RequestId::Timed) else { return ControlFlow::Continue(()) };
            let bucket_text = RequestId::from_time(get_bucket_ms(&id).unwrap_or(0), &[0; 10]).to_string();
            let last_text = self.entries.keys().next_back().and_then(|key| parse_request_key(key));
            if self.is_full() && last_text < Some(bucket_text.as_bytes()) {
                return ControlFlow::Break(());
            }
            let id_text = id.to_string();
            if id_text.as_bytes() >= self.first_id {
                result = self.insert_timed_id(id_text.as_bytes(), reply, header.settings.initial_sequence);
            }
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(result?)
    }
}
