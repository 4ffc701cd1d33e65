//! Reads the request records that a restore must upload, as the pseudo entries of a backup: those of permanent ids, and of
//! the UUIDv7s of clients whose clocks are ahead.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use foldhash::HashMap;
use kuroshio_proto::transfer::{
    ExportedOutcome, HORIZON_MARGIN_MS, REQUEST_KEY_RANGE, RequestStatus, build_request_entry,
    parse_request_key,
};
use kuroshio_proto::{
    BundleHash, Entry, Key, KeyRange, RangeResult, RangeToken, ReadRequest, ReadResponse, RequestId, Value,
    Versionstamp,
};
use kuroshio_storage::{Direction, ReadError, StorageError};

use crate::format::descriptor::{Descriptor, Header};
use crate::format::erasure::ErasureFilter;
use crate::format::layout::{Section, StoreView};
use crate::format::legacy_restore::parse_substitute_status;
use crate::format::recorded_reply::decode_record_sequence;
use crate::format::request_record::{
    BUCKET_MS, RequestRecord, decode_permanent_record, export_record, get_bucket_ms, scan_timed_records,
    visit_records,
};

/// The size of the values after which a page ends early. It is built before its memory is reserved.
const PAGE_VALUE_BYTES: usize = 1 << 20;

/// Answers `request` from the applied state. Returns `None` if it is an ordinary read.
pub fn read_request_ids(
    request: &ReadRequest,
    view: StoreView<'_>,
    now_ms: u64,
) -> Result<Option<ReadResponse>, ReadError> {
    let Some(first_id) = find_first_request_id(request) else { return Ok(None) };
    let read = &request.ranges[0];
    let Descriptor { header, contents, .. } = Descriptor::load_record(view)?;
    let filter = &ErasureFilter::from(&contents.erasure_queue);
    let mut page = Page {
        header: &header,
        filter,
        first_id,
        limit: read.limit as usize,
        entries: BTreeMap::new(),
        value_bytes: 0,
    };
    view.scan_section(Section::PermanentRequests, first_id, None, Direction::Forward, |id_text, record| {
        let (bundle_hash, reply) = decode_permanent_record(record)?;
        page.insert_entry(id_text, &page.export_record(bundle_hash, reply)?, decode_record_sequence(reply)?);
        Ok(if page.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    let min_time_ms = header.time_ms.min(now_ms) + HORIZON_MARGIN_MS;
    page.insert_timed_ids(view, min_time_ms)?;
    // Trimmed and restored ids have no record, and `id_time_limit_ms` bounds only the former.
    let id_time_limit_ms = if header.may_be_restored() { u64::MAX } else { header.id_time_limit_ms };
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

/// Returns the id at which `request` starts, if it reads request ids instead of rows.
pub fn find_first_request_id(request: &ReadRequest) -> Option<&[u8]> {
    let ([], [read], []) = (&request.keys[..], &request.ranges[..], &request.ranks[..]) else { return None };
    parse_request_key(&read.range.start)
        .filter(|_| read.range.end == REQUEST_KEY_RANGE.end && !read.reverse && !read.count_only)
}

/// The source of the pseudo entries of feed events. An event holds only the id, so that a commit writes its outcome once.
#[derive(Default)]
pub struct FeedExport {
    unapplied_records: HashMap<RequestId, RequestRecord>,
    /// It must cover the snapshot from which the records are read.
    pub filter: ErasureFilter,
}

impl FeedExport {
    pub fn add_unapplied_records(&mut self, records: impl Iterator<Item = (RequestId, RequestRecord)>) {
        self.unapplied_records.extend(records);
    }

    /// Returns whether the record of `id_text` can be in a partition.
    pub fn may_need_base(&self, id_text: &[u8]) -> bool {
        parse_request_id(id_text)
            .is_some_and(|id| id.get_time_ms().is_none() && !self.unapplied_records.contains_key(&id))
    }

    /// Returns the pseudo entry of the event `sequence`. It has only the status if the record of a UUIDv7 was trimmed.
    /// `view` must be blocking.
    pub fn load_request_entry(
        &self,
        (id_text, is_committed): (&[u8], bool),
        sequence: u64,
        view: StoreView<'_>,
    ) -> Result<(Key, Value), ReadError> {
        let id = parse_request_id(id_text).ok_or_else(|| {
            StorageError::Corruption(format!("the request id of event {sequence} is malformed"))
        })?;
        let mut record = self.unapplied_records.get(&id).cloned();
        if record.is_none() {
            visit_records(view, &[id], |_, bundle_hash, reply| {
                record = Some(RequestRecord { bundle_hash, reply: reply.to_vec().into() })
            })?;
        }
        let outcome = match record {
            Some(RequestRecord { bundle_hash, reply })
                if !reply.is_empty() && decode_record_sequence(&reply)? == sequence =>
            {
                export_record(bundle_hash, &reply, &self.filter)?
            }
            _ if is_committed => ExportedOutcome::Status(RequestStatus::Committed),
            _ => ExportedOutcome::Status(RequestStatus::NotCommitted),
        };
        Ok(build_request_entry(id_text, &outcome))
    }
}

fn parse_request_id(id_text: &[u8]) -> Option<RequestId> {
    str::from_utf8(id_text).ok()?.parse().ok()
}

/// The first ids from `first_id`, in the order of their text. The last entry of a full page belongs to the next one.
struct Page<'a> {
    header: &'a Header,
    filter: &'a ErasureFilter,
    first_id: &'a [u8],
    limit: usize,
    entries: BTreeMap<Key, Entry>,
    value_bytes: usize,
}

impl Page<'_> {
    fn is_full(&self) -> bool {
        self.is_full_without(1)
    }

    /// Returns whether the page reaches a limit without its last `excess_count` entries.
    fn is_full_without(&self, excess_count: usize) -> bool {
        let excess_sizes =
            self.entries.values().rev().take(excess_count).map(|entry| entry.value.get_size_bytes());
        self.entries.len() >= self.limit + excess_count
            || self.value_bytes >= PAGE_VALUE_BYTES + excess_sizes.sum::<usize>()
    }

    fn export_record(
        &self,
        bundle_hash: Option<BundleHash>,
        reply: &[u8],
    ) -> Result<ExportedOutcome, StorageError> {
        match parse_substitute_status(reply).filter(|_| self.header.may_have_substitute_records()) {
            Some((status, _)) => Ok(ExportedOutcome::Status(status)),
            None => export_record(bundle_hash, reply, self.filter),
        }
    }

    fn insert_entry(&mut self, id_text: &[u8], outcome: &ExportedOutcome, sequence: u64) {
        let (key, value) = build_request_entry(id_text, outcome);
        let versionstamp = Versionstamp { sequence, term: 0 };
        self.value_bytes += value.get_size_bytes();
        let replaced =
            self.entries.insert(key.clone(), Entry { key, value, versionstamp, expires_at_ms: None });
        self.value_bytes -= replaced.map_or(0, |entry| entry.value.get_size_bytes());
        while self.is_full_without(2)
            && let Some((_, entry)) = self.entries.pop_last()
        {
            self.value_bytes -= entry.value.get_size_bytes();
        }
    }

    fn insert_timed_id(
        &mut self,
        id_text: &[u8],
        bundle_hash: Option<BundleHash>,
        reply: &[u8],
    ) -> Result<(), StorageError> {
        let initial_sequence = self.header.settings.initial_sequence;
        // Only the outcomes of a deleted database are purged.
        let sequence = if reply.is_empty() { 0 } else { decode_record_sequence(reply)? };
        if sequence > initial_sequence {
            self.insert_entry(id_text, &self.export_record(bundle_hash, reply)?, sequence);
        } else if self.header.may_include_deleted_bundle(sequence) {
            self.insert_entry(id_text, &ExportedOutcome::Status(RequestStatus::Unknown), initial_sequence);
        }
        Ok(())
    }

    /// The text of UUIDv7s sorts by time, so the scan ends at the first bucket that follows a full page.
    fn insert_timed_ids(&mut self, view: StoreView<'_>, min_time_ms: u64) -> Result<(), ReadError> {
        let (header, first_id) = (self.header, parse_request_id(self.first_id));
        let start_ms = first_id.and_then(|id| id.get_time_ms()).unwrap_or(0).max(min_time_ms);
        let start_ms = start_ms - start_ms % BUCKET_MS;
        if start_ms >= header.id_time_limit_ms {
            return Ok(());
        }
        let mut result = Ok(());
        scan_timed_records(view, start_ms..header.id_time_limit_ms, |uuid, bundle_hash, reply| {
            let Ok(id) = uuid.try_into().map(RequestId::Timed) else { return ControlFlow::Continue(()) };
            let bucket_text = RequestId::from_time(get_bucket_ms(&id).unwrap_or(0), &[0; 10]).to_string();
            let last_text = self.entries.keys().next_back().and_then(|key| parse_request_key(key));
            if self.is_full() && last_text < Some(bucket_text.as_bytes()) {
                return ControlFlow::Break(());
            }
            let id_text = id.to_string();
            if id_text.as_bytes() >= self.first_id {
                result = self.insert_timed_id(id_text.as_bytes(), bundle_hash, reply);
            }
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(result?)
    }
}
