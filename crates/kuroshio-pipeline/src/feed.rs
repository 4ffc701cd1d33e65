//! Reads one page of the change feed from stored feed records and committed, unapplied ones.

use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_proto::limits::{FEED_PAGE_BYTES, RESERVED_FEED_PAGE_BYTES};
use kuroshio_proto::transfer::{EXPORT_FEED_PREFIX, ExportedOutcome, build_request_entry};
use kuroshio_proto::{Change, ChangesResponse, FeedEvent, Key, KeyRange, Response};
use kuroshio_storage::{Direction, ReadError, ReadMode, StorageError};

use crate::format::feed_record::FeedRecordReader;
use crate::format::layout::{Section, StoreView, Visit};
use crate::format::row::Row;
use crate::result_meter::{ResultLimit, ResultMeter};

/// The size that an event or a change counts toward the page, besides its key and value.
const ELEMENT_OVERHEAD_BYTES: usize = 16;
/// The size of the stored records that the event loop decodes for one page.
const MAX_INLINE_RECORD_BYTES: usize = 64 << 10;

/// The changes that a page includes.
pub(crate) enum Selection {
    All,
    Range(KeyRange),
    /// All, and the pseudo entries of exported request ids.
    Export,
}

impl Selection {
    pub fn new(prefix: Option<&Key>) -> Self {
        match prefix {
            None => Self::All,
            Some(prefix) if *prefix == EXPORT_FEED_PREFIX => Self::Export,
            Some(prefix) => Self::Range(KeyRange::from_prefix(prefix)),
        }
    }

    fn contains_key(&self, key: &[u8]) -> bool {
        if let Self::Range(range) = self { range.contains_key(key) } else { true }
    }
}

/// A request for the events in `after + 1..=last_sequence`, which are committed and not trimmed.
pub(crate) struct FeedRead {
    pub after: u64,
    pub last_sequence: u64,
    pub selection: Selection,
    /// The snapshot holds the events up to this number.
    pub applied_sequence: u64,
    /// The records of the requested events after `applied_sequence`.
    pub unapplied_records: Vec<Bytes>,
    pub limit: ResultLimit,
    /// The events that were read before `ReadError::NotCached`, their size in the page, and their meter.
    pub suspended: Option<Box<(ChangesResponse, usize, ResultMeter)>>,
}

impl FeedRead {
    /// Returns the encoded `OperationResult`. Continues after the last event, if an earlier call failed with `NotCached`.
    pub fn read_page(&mut self, view: StoreView<'_>) -> Result<Bytes, ReadError> {
        let (response, size_bytes, meter) = match self.suspended.take() {
            Some(state) => *state,
            None => {
                let response = ChangesResponse { events: Vec::new(), next_after: self.after };
                (response, 0, ResultMeter::new(&self.limit, RESERVED_FEED_PAGE_BYTES))
            }
        };
        let mut page = Page { read: self, response, size_bytes, meter };
        let result = self.fill_page(&mut page, view);
        let Page { response, size_bytes, mut meter, .. } = page;
        if let Err(error) = result {
            meter.release_unused_bytes();
            self.suspended = Some(Box::new((response, size_bytes, meter)));
            return Err(error);
        }
        Ok(meter.encode_response(Response::Changes(response)))
    }

    fn fill_page(&self, page: &mut Page<'_>, view: StoreView<'_>) -> Result<(), ReadError> {
        let after = page.response.next_after;
        if after < self.applied_sequence {
            let (start, end) = ((after + 1).to_be_bytes(), (self.applied_sequence + 1).to_be_bytes());
            let max_record_bytes =
                if view.mode == ReadMode::CachedOnly { MAX_INLINE_RECORD_BYTES } else { usize::MAX };
            let mut record_bytes = 0;
            view.scan_section(Section::Feed, &start, Some(&end), Direction::Forward, |_, record| {
                record_bytes += record.len();
                if record_bytes > max_record_bytes {
                    Ok(ControlFlow::Break(()))
                } else {
                    page.append_events(record)
                }
            })?;
            if record_bytes > max_record_bytes {
                // A job continues the read.
                return Err(ReadError::NotCached);
            }
        }
        for record in &self.unapplied_records {
            if page.append_events(record)?.is_break() {
                break;
            }
        }
        if !page.is_complete() {
            return Err(page.report_gap().into());
        }
        Ok(())
    }
}

struct Page<'a> {
    read: &'a FeedRead,
    response: ChangesResponse,
    /// Includes the changes that the key range omits, so that it also bounds the work.
    size_bytes: usize,
    meter: ResultMeter,
}

impl Page<'_> {
    fn is_complete(&self) -> bool {
        self.response.next_after == self.read.last_sequence
            || self.size_bytes >= FEED_PAGE_BYTES
            || self.meter.is_refused()
    }

    fn report_gap(&self) -> StorageError {
        StorageError::Corruption(format!("the feed has no event {}", self.response.next_after + 1))
    }

    fn append_events(&mut self, record: &[u8]) -> Visit {
        let mut reader = FeedRecordReader::new(record)?;
        while let Some(versionstamp) = reader.peek_versionstamp()
            && !self.is_complete()
        {
            if versionstamp.sequence <= self.response.next_after {
                reader.read_event(|_, _| Ok(()))?;
                continue;
            }
            if versionstamp.sequence != self.response.next_after + 1 {
                return Err(self.report_gap());
            }
            let mut changes = Vec::new();
            reader.read_event(|key, row| {
                let change_bytes = ELEMENT_OVERHEAD_BYTES + key.len() + row.map_or(0, <[u8]>::len);
                self.size_bytes += change_bytes;
                if self.read.selection.contains_key(key) && self.meter.add_bytes(change_bytes).is_continue() {
                    let row = row.map(Row::decode_record).transpose()?;
                    changes.push(Change {
                        key: Key(Bytes::copy_from_slice(key)),
                        value: row.as_ref().and_then(Row::get_value).cloned(),
                        expires_at_ms: row.and_then(|row| row.expires_at_ms),
                    });
                }
                Ok(())
            })?;
            if let (Selection::Export, Some((id_text, is_committed))) = (&self.read.selection, reader.request)
            {
                let outcome =
                    if is_committed { ExportedOutcome::Committed } else { ExportedOutcome::NotCommitted };
                let (key, value) = build_request_entry(id_text, outcome);
                self.size_bytes += ELEMENT_OVERHEAD_BYTES + key.len();
                changes.push(Change { key, value: Some(value), expires_at_ms: None });
            }
            self.size_bytes += ELEMENT_OVERHEAD_BYTES;
            if self.meter.add_bytes(ELEMENT_OVERHEAD_BYTES).is_break() {
                break;
            }
            self.response.events.push(FeedEvent { versionstamp, time_ms: reader.time_ms, changes });
            self.response.next_after = versionstamp.sequence;
        }
        Ok(if self.is_complete() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }
}
