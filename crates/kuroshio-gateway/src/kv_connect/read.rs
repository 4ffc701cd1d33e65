//! Snapshot reads. A client takes a short result for the end of a range, so a range is never paged by size.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use denokv_proto::datapath::{
    ReadRange, ReadRangeOutput, SnapshotRead, SnapshotReadOutput, SnapshotReadStatus,
};
use futures::stream;
use kuroshio_catalog::Access;
use kuroshio_proto::{
    Consistency, Entry, InvalidRequest, Key, KeyRange, Paging, RangeRead, ReadRequest, ReadResponse, Value,
};
use kuroshio_service::{MessageParts, Service, convert_result, exceeds_page};
use prost::Message;

use super::{
    AdmittedRequest, EndpointPath, KvError, admit_request, encode_entry, measure_conversion,
    reply_with_protobuf,
};
use crate::connection::ReservedReply;

/// The sum of the limits of a read's ranges, which bounds its unpaged result.
const MAX_ENTRY_COUNT: i64 = 1000;
/// The number of `SnapshotReadOutput.ranges`.
const RANGES_FIELD_NUMBER: u32 = 1;

pub(super) async fn read_snapshot(
    State(service): State<Arc<Service>>,
    Path(EndpointPath { name, .. }): Path<EndpointPath>,
    consistency: Consistency,
    request: Request,
) -> Result<Response, KvError> {
    let AdmittedRequest {
        session,
        database,
        message: SnapshotRead { ranges },
        mut reservation,
        charge: _charge,
    } = admit_request(&service, &name, Access::Read, request).await?;
    validate_limits(&ranges)?;
    let is_point_read: Vec<bool> = ranges.iter().map(covers_one_key).collect();
    let mut request = ReadRequest { consistency, paging: Paging::Disabled, ..ReadRequest::default() };
    for (ReadRange { start, end, limit, reverse }, is_point) in ranges.into_iter().zip(&is_point_read) {
        if *is_point {
            request.keys.push(Key(start.into()));
        } else {
            let range = KeyRange { start: Key(start.into()), end: Key(end.into()) };
            request.ranges.push(RangeRead { range, limit: limit as u32, reverse, count_only: false });
        }
    }

    let response = service.read_entries(&session, &database, request, &mut reservation).await?;
    let conversion_bytes = measure_conversion(list_entries(&response));
    let has_parts = exceeds_page(list_entries(&response));
    // Only the conversion of a JSON value takes too long for the event loop.
    let has_json = list_entries(&response).any(|entry| matches!(entry.value, Value::Json(_)));
    let part_conversion_bytes = if has_json { conversion_bytes } else { 0 };
    let body = convert_result(conversion_bytes, move || {
        let ranges = restore_range_order(response, is_point_read);
        let output = SnapshotReadOutput {
            ranges: Vec::new(),
            read_disabled: false,
            read_is_strongly_consistent: consistency == Consistency::Strong,
            status: SnapshotReadStatus::SrSuccess.into(),
        };
        if has_parts {
            let message = ranges.fold(MessageParts::from_bytes(Vec::new()), |message, entries| {
                message.append_field(
                    RANGES_FIELD_NUMBER,
                    MessageParts::from_items(entries, |entry| encode_range(vec![entry])),
                )
            });
            let message = message.append_parts(MessageParts::from_bytes(output.encode_to_vec()));
            // Without it, a proxy that uses HTTP/1.0 passes a truncated reply as complete.
            let headers = [(CONTENT_LENGTH, message.size_bytes)];
            let parts = stream::unfold(message.encode_parts(reservation), move |mut parts| {
                convert_result(part_conversion_bytes, move || {
                    Some((Ok::<_, Infallible>(parts.next()?), parts))
                })
            });
            return Ok((headers, reply_with_protobuf(Body::from_stream(parts))).into_response());
        }
        let message =
            SnapshotReadOutput { ranges: ranges.map(encode_range).collect(), ..output }.encode_to_vec();
        reservation.resize_to(message.len()).map(|()| reply_with_protobuf(reservation.attach_to(message)))
    });
    Ok((Extension(ReservedReply), body.await?).into_response())
}

fn list_entries(response: &ReadResponse) -> impl Iterator<Item = &Entry> {
    response.entries.iter().flatten().chain(response.ranges.iter().flat_map(|range| &range.entries))
}

/// Returns the entries of each range of the request.
fn restore_range_order(response: ReadResponse, is_point_read: Vec<bool>) -> impl Iterator<Item = Vec<Entry>> {
    let (mut point_results, mut range_results) = (response.entries.into_iter(), response.ranges.into_iter());
    is_point_read.into_iter().map(move |is_point| match is_point {
        true => point_results.next().flatten().into_iter().collect(),
        false => range_results.next().map(|result| result.entries).unwrap_or_default(),
    })
}

fn encode_range(entries: Vec<Entry>) -> ReadRangeOutput {
    ReadRangeOutput { values: entries.into_iter().map(encode_entry).collect() }
}

/// Recognizes Deno's `get`, which a point lookup serves without an iterator.
fn covers_one_key(range: &ReadRange) -> bool {
    range.end.strip_suffix(&[0]) == Some(&range.start)
}

fn validate_limits(ranges: &[ReadRange]) -> Result<(), InvalidRequest> {
    if let Some((index, range)) = ranges.iter().enumerate().find(|(_, range)| range.limit < 1) {
        return Err(InvalidRequest::new(format!(
            "ranges[{index}].limit is {}, expected at least 1",
            range.limit
        )));
    }
    let entry_count: i64 = ranges.iter().map(|range| i64::from(range.limit)).sum();
    if entry_count > MAX_ENTRY_COUNT {
        let message =
            format!("the sum of ranges[].limit is {entry_count}, expected at most {MAX_ENTRY_COUNT}");
        return Err(InvalidRequest::new(message));
    }
    Ok(())
}
