//! Reads the permanent request ids of a database as pseudo entries, for a backup.

use std::ops::ControlFlow;

use kuroshio_proto::transfer::{REQUEST_KEY_RANGE, build_request_entry, parse_request_key};
use kuroshio_proto::{
    Entry, KeyRange, Outcome, RangeResult, RangeToken, ReadRequest, ReadResponse, Versionstamp,
};
use kuroshio_storage::{Direction, ReadError};

use crate::format::descriptor::Descriptor;
use crate::format::layout::{Section, StoreView};
use crate::format::request_record::decode_permanent_outcome;

/// Answers `request` from the applied state. Returns `None` if it is an ordinary read.
pub(crate) fn read_request_ids(
    request: &ReadRequest,
    view: StoreView<'_>,
) -> Result<Option<ReadResponse>, ReadError> {
    let ([], [read]) = (&request.keys[..], &request.ranges[..]) else { return Ok(None) };
    let Some(first_id) = parse_request_key(&read.range.start) else { return Ok(None) };
    if read.range.end != REQUEST_KEY_RANGE.end || read.reverse || read.count_only {
        return Ok(None);
    }
    let (mut entries, mut remainder) = (Vec::new(), None);
    view.scan_section(Section::PermanentRequests, first_id, None, Direction::Forward, |id_text, record| {
        let outcome = decode_permanent_outcome(record)?;
        let (key, value) = build_request_entry(id_text, matches!(outcome, Outcome::Committed(_)));
        if entries.len() == read.limit as usize {
            remainder = Some(KeyRange { start: key, end: REQUEST_KEY_RANGE.end });
            return Ok(ControlFlow::Break(()));
        }
        let versionstamp = Versionstamp { sequence: outcome.get_sequence(), term: 0 };
        entries.push(Entry { key, value, versionstamp, expires_at_ms: None });
        Ok(ControlFlow::Continue(()))
    })?;
    let header = Descriptor::load_from(view)?.header;
    let token = RangeToken { range: read.range.clone(), digest: [0; 16] };
    let ranges = vec![RangeResult { count: entries.len() as u32, entries, remainder, token }];
    Ok(Some(ReadResponse { sequence: header.sequence, time_ms: header.time_ms, entries: Vec::new(), ranges }))
}
