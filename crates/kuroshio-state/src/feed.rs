//! Reads one page of the change feed from stored feed records and committed, unapplied ones.
//!
//! The page is served only if the event at its start belongs to the history that the position names.

use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_admission::ResultLimit;
use kuroshio_proto::limits::{FEED_PAGE_BYTES, RESERVED_FEED_PAGE_BYTES};
use kuroshio_proto::transfer::{ERASURE_KEY, EXPORT_FEED_PREFIX};
use kuroshio_proto::{
    Change, ChangesRequest, ChangesResponse, FeedEvent, FeedFilter, FeedPosition, HistoryId, Key, Response,
    Unknown, UnknownReason, Value, Versionstamp,
};
use kuroshio_storage::{Direction, ReadError, ReadMode, StorageError};

use crate::format::feed_record::FeedRecordReader;
use crate::format::layout::{Section, StoreView, Visit};
use crate::format::row::Row;
use crate::request_export::FeedExport;
use crate::result_meter::ResultMeter;
use crate::result_meter::encode_result;
use crate::state_reader::FeedBounds;

/// The size that an event or a change counts toward the page, besides its key and value.
const ELEMENT_OVERHEAD_BYTES: usize = 16;
/// The size of the stored records that the event loop decodes for one page.
const MAX_INLINE_RECORD_BYTES: usize = 64 << 10;

/// The events whose request records an export fetches from partitions in one round.
const READ_AHEAD_EVENT_COUNT: u64 = 256;

/// The changes that a page includes.
pub enum Selection {
    Filter(FeedFilter),
    /// All, the pseudo changes of purges, and the pseudo entries of exported request ids.
    Export(FeedExport),
}

impl Selection {
    pub fn is_export(prefix: Option<&Key>) -> bool {
        prefix.is_some_and(|prefix| *prefix == EXPORT_FEED_PREFIX)
    }

    fn new(request: &ChangesRequest) -> Self {
        match Self::is_export(request.prefix.as_ref()) {
            true => Self::Export(FeedExport::default()),
            false => Self::Filter(request.build_filter()),
        }
    }

    fn contains_key(&self, key: &[u8]) -> bool {
        if let Self::Filter(filter) = self { filter.selects_key(key) } else { true }
    }
}

/// Returns the number of the first event whose record a read from `after` needs.
pub fn get_first_required_sequence(after: FeedPosition) -> u64 {
    after.sequence.saturating_add(u64::from(after.history_id == HistoryId::UNKNOWN))
}

/// Returns the position after the stored record whose last event is `sequence`.
pub fn load_last_position(view: StoreView<'_>, sequence: u64) -> Result<FeedPosition, ReadError> {
    let record =
        view.get_record(Section::Feed, &sequence.to_be_bytes())?.ok_or_else(|| report_gap(sequence))?;
    Ok(FeedRecordReader::new(&record)?.get_position(sequence))
}

fn report_gap(sequence: u64) -> StorageError {
    StorageError::Corruption(format!("the feed has no event {sequence}"))
}

/// Encodes the `FeedTrimmed` for a position that the feed of the events `trimmed_sequence + 1..=last_sequence` lacks.
pub fn encode_position_refusal(after: FeedPosition, trimmed_sequence: u64, last_sequence: u64) -> Bytes {
    let (sequence, oldest_sequence) = (after.sequence, trimmed_sequence + 1);
    let message = if sequence < trimmed_sequence {
        format!("after is {sequence}, but the oldest retained event is {oldest_sequence}")
    } else if sequence > last_sequence {
        format!("after is {sequence}, but the latest event is {last_sequence}")
    } else {
        format!("after is {after}, which belongs to another database or to commits that this one has lost")
    };
    let unknown = Unknown {
        oldest_sequence: Some(oldest_sequence),
        ..Unknown::new(UnknownReason::FeedTrimmed, message)
    };
    encode_result(&Err(unknown.into()))
}

/// A page that is being read.
pub struct Page {
    /// This history's position at the sequence number of `FeedRead::after`. `None` until its record is read.
    start: Option<FeedPosition>,
    events: Vec<FeedEvent>,
    /// Includes the changes that the key range omits, so that it also bounds the work.
    size_bytes: usize,
    meter: ResultMeter,
}

/// A request for the events from `after` to `last_sequence`, which are committed and not trimmed.
pub struct FeedRead {
    pub after: FeedPosition,
    pub last_sequence: u64,
    pub selection: Selection,
    pub includes_purges: bool,
    /// The snapshot holds the events from `trimmed` to `applied`.
    pub trimmed: FeedPosition,
    pub applied: FeedPosition,
    /// The records after `applied`, from [`get_first_required_sequence`] on.
    pub unapplied_records: Vec<Bytes>,
    pub limit: ResultLimit,
    /// The progress before `ReadError::NotCached`.
    pub suspended: Option<Box<Page>>,
}

impl FeedRead {
    /// Returns a read without unapplied records. `after` is the result of [`FeedBounds::find_page_start`].
    pub fn new(
        request: &ChangesRequest,
        after: FeedPosition,
        bounds: FeedBounds,
        applied: FeedPosition,
        limit: ResultLimit,
    ) -> Self {
        Self {
            after,
            last_sequence: bounds.last_sequence.min(after.sequence.saturating_add(request.limit.into())),
            selection: Selection::new(request),
            includes_purges: request.includes_purges,
            trimmed: bounds.trimmed,
            applied,
            unapplied_records: Vec::new(),
            limit,
            suspended: None,
        }
    }

    /// Returns the encoded `OperationResult`, or `None` if `after` belongs to another history. Continues after the last
    /// event, if an earlier call failed with `NotCached` or `NeedsBase`.
    pub fn read_page(&mut self, view: StoreView<'_>) -> Result<Option<Bytes>, ReadError> {
        let mut page = match self.suspended.take() {
            Some(page) => *page,
            None => Page {
                start: self.find_known_start(),
                events: Vec::new(),
                size_bytes: 0,
                meter: ResultMeter::new(&self.limit, RESERVED_FEED_PAGE_BYTES),
            },
        };
        if let Err(error) = self.fill_page(&mut page, view) {
            page.meter.release_unused_bytes();
            self.suspended = Some(Box::new(page));
            return Err(error);
        }
        if self.has_foreign_start(&page) {
            return Ok(None);
        }
        let mut response = ChangesResponse::new(self.after, page.events);
        if matches!(&self.selection, Selection::Filter(filter) if filter.omits_empty_events()) {
            response.events.retain(|event| !event.changes.is_empty());
        }
        Ok(Some(page.meter.encode_response(Response::Changes(response))))
    }

    /// Makes the snapshot request the records of the string ids in the next stored events of a suspended export.
    pub fn request_base_records(&self, view: StoreView<'_>) -> Result<(), ReadError> {
        let (Selection::Export(export), Some(page)) = (&self.selection, &self.suspended) else {
            return Ok(());
        };
        let first_sequence = self.get_next_sequence(page);
        let sequences = first_sequence..=self.last_sequence.min(first_sequence + READ_AHEAD_EVENT_COUNT);
        let (start, end) = (first_sequence.to_be_bytes(), (self.applied.sequence + 1).to_be_bytes());
        let mut record_bytes = 0;
        view.scan_section(Section::Feed, &start, Some(&end), Direction::Forward, |_, record| {
            let mut reader = FeedRecordReader::new(record)?;
            while let Some(Versionstamp { sequence, .. }) = reader.peek_versionstamp() {
                if sequence > *sequences.end() || record_bytes > FEED_PAGE_BYTES {
                    return Ok(ControlFlow::Break(()));
                }
                reader.read_event(|_, _| Ok(()))?;
                let id_text = reader.request.map(|(id_text, _)| id_text);
                let id_text =
                    id_text.filter(|id_text| sequences.contains(&sequence) && export.may_need_base(id_text));
                view.request_records(Section::PermanentRequests, id_text)?;
            }
            record_bytes += record.len();
            Ok(ControlFlow::Continue(()))
        })
    }

    pub fn encode_refusal(&self) -> Bytes {
        encode_position_refusal(self.after, self.trimmed.sequence, self.last_sequence)
    }

    /// Returns [`Page::start`] if it needs no record.
    fn find_known_start(&self) -> Option<FeedPosition> {
        if self.after.history_id == HistoryId::UNKNOWN {
            return Some(self.after);
        }
        [self.trimmed, self.applied].into_iter().find(|position| position.sequence == self.after.sequence)
    }

    fn has_foreign_start(&self, page: &Page) -> bool {
        page.start.is_some_and(|start| !start.matches_position(self.after))
    }

    fn get_next_sequence(&self, page: &Page) -> u64 {
        self.after.sequence + page.events.len() as u64 + 1
    }

    fn is_page_complete(&self, page: &Page) -> bool {
        self.get_next_sequence(page) > self.last_sequence
            || page.size_bytes >= FEED_PAGE_BYTES
            || page.meter.is_refused()
            || self.has_foreign_start(page)
    }

    fn fill_page(&self, page: &mut Page, view: StoreView<'_>) -> Result<(), ReadError> {
        let first_sequence = self.get_next_sequence(page) - u64::from(page.start.is_none());
        if first_sequence <= self.applied.sequence {
            let (start, end) = (first_sequence.to_be_bytes(), (self.applied.sequence + 1).to_be_bytes());
            let (mut record_bytes, mut needs_job) = (0, false);
            view.scan_section(Section::Feed, &start, Some(&end), Direction::Forward, |_, record| {
                record_bytes += record.len();
                needs_job = view.mode == ReadMode::CachedOnly
                    && (record_bytes > MAX_INLINE_RECORD_BYTES || self.needs_request_lookup(record)?);
                if needs_job { Ok(ControlFlow::Break(())) } else { self.append_events(page, record, view) }
            })?;
            if needs_job {
                return Err(ReadError::NotCached);
            }
        }
        for record in &self.unapplied_records {
            if view.mode == ReadMode::CachedOnly && self.needs_request_lookup(record)? {
                return Err(ReadError::NotCached);
            }
            if self.append_events(page, record, view)?.is_break() {
                break;
            }
        }
        if !self.is_page_complete(page) {
            return Err(report_gap(self.get_next_sequence(page)).into());
        }
        Ok(())
    }

    /// Returns whether the page would read the record of a request id in the feed `record`, which may block.
    fn needs_request_lookup(&self, record: &[u8]) -> Result<bool, StorageError> {
        if !matches!(self.selection, Selection::Export(_)) {
            return Ok(false);
        }
        let mut reader = FeedRecordReader::new(record)?;
        while reader.request.is_none() && reader.peek_versionstamp().is_some() {
            reader.read_event(|_, _| Ok(()))?;
        }
        Ok(reader.request.is_some())
    }

    fn append_events(&self, page: &mut Page, record: &[u8], view: StoreView<'_>) -> Visit {
        let mut reader = FeedRecordReader::new(record)?;
        page.start.get_or_insert_with(|| reader.get_position(self.after.sequence));
        while let Some(versionstamp) = reader.peek_versionstamp()
            && !self.is_page_complete(page)
        {
            let next_sequence = self.get_next_sequence(page);
            if versionstamp.sequence < next_sequence {
                reader.read_event(|_, _| Ok(()))?;
                continue;
            }
            if versionstamp.sequence != next_sequence {
                return Err(report_gap(next_sequence).into());
            }
            // The lookup may fail and be repeated, so it precedes every change of the page.
            let request_entry = match &self.selection {
                Selection::Export(export) => (reader.peek_request()?)
                    .map(|request| export.load_request_entry(request, versionstamp.sequence, view))
                    .transpose()?,
                Selection::Filter(_) => None,
            };
            let mut changes = Vec::new();
            reader.read_event(|key, row| {
                let change_bytes = ELEMENT_OVERHEAD_BYTES + key.len() + row.map_or(0, <[u8]>::len);
                page.size_bytes += change_bytes;
                if self.selection.contains_key(key) && page.meter.add_bytes(change_bytes).is_continue() {
                    let row = row.map(Row::decode_record).transpose()?;
                    changes.push(Change {
                        key: Key(Bytes::copy_from_slice(key)),
                        value: row.as_ref().and_then(Row::get_value).cloned(),
                        expires_at_ms: row.and_then(|row| row.expires_at_ms),
                    });
                }
                Ok(())
            })?;
            let mut event_bytes = ELEMENT_OVERHEAD_BYTES;
            let is_export = matches!(self.selection, Selection::Export(_));
            let purges = reader.purges.iter().copied().filter(|_| is_export || self.includes_purges);
            let erasures = reader.erasures.iter().filter(|_| is_export).map(|&value| (ERASURE_KEY, value));
            for (key, value) in purges.chain(erasures) {
                event_bytes += ELEMENT_OVERHEAD_BYTES + key.len() + value.len();
                let value = Some(Value::from(value.to_vec()));
                changes.insert(0, Change { key: Key::copy_from_slice(key), value, expires_at_ms: None });
            }
            if let Some((key, value)) = request_entry {
                event_bytes += ELEMENT_OVERHEAD_BYTES + key.len() + value.get_size_bytes();
                changes.push(Change { key, value: Some(value), expires_at_ms: None });
            }
            page.size_bytes += event_bytes;
            if page.meter.add_bytes(event_bytes).is_break() {
                break;
            }
            page.events.push(FeedEvent { versionstamp, time_ms: reader.time_ms, changes });
        }
        Ok(if self.is_page_complete(page) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }
}
