//! Snapshot reads. A client takes a short result for the end of a range, so a range is never paged by size.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Path, Request, State};
use axum::response::{IntoResponse, Response};
use denokv_proto::datapath::{
    ReadRange, ReadRangeOutput, SnapshotRead, SnapshotReadOutput, SnapshotReadStatus,
};
use kuroshio_catalog::Access;
use kuroshio_proto::{Consistency, InvalidRequest, Key, KeyRange, RangeRead, ReadRequest, ReadResponse};
use prost::Message;

use super::{AdmittedRequest, KvError, admit_request, encode_entry, measure_conversion, reply_with_protobuf};
use crate::connection::ReservedReply;
use crate::service::{Service, convert_result};

/// The sum of the limits of a read's ranges, which bounds its unpaged result.
const MAX_ENTRY_COUNT: i64 = 1000;

pub(super) async fn read_snapshot(
    State(service): State<Arc<Service>>,
    Path(name): Path<String>,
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
    let mut request = ReadRequest { consistency, is_unpaged: true, ..ReadRequest::default() };
    for (ReadRange { start, end, limit, reverse }, is_point) in ranges.into_iter().zip(&is_point_read) {
        if *is_point {
            request.keys.push(Key(start.into()));
        } else {
            let range = KeyRange { start: Key(start.into()), end: Key(end.into()) };
            request.ranges.push(RangeRead { range, limit: limit as u32, reverse, count_only: false });
        }
    }

    let response = service.read_entries(&session, &database, request, &mut reservation).await?;
    let range_entries = response.ranges.iter().flat_map(|range| &range.entries);
    let conversion_bytes = measure_conversion(response.entries.iter().flatten().chain(range_entries));
    let body = convert_result(conversion_bytes, move || {
        let message = encode_response(response, is_point_read, consistency);
        reservation.resize_to(message.len()).map(|()| reservation.attach_to(message))
    });
    Ok((Extension(ReservedReply), reply_with_protobuf(body.await?)).into_response())
}

fn encode_response(response: ReadResponse, is_point_read: Vec<bool>, consistency: Consistency) -> Vec<u8> {
    let (mut point_results, mut range_results) = (response.entries.into_iter(), response.ranges.into_iter());
    let take_result = |is_point| ReadRangeOutput {
        values: if is_point {
            point_results.next().flatten().into_iter().map(encode_entry).collect()
        } else {
            range_results.next().into_iter().flat_map(|result| result.entries).map(encode_entry).collect()
        },
    };
    let output = SnapshotReadOutput {
        ranges: is_point_read.into_iter().map(take_result).collect(),
        read_disabled: false,
        read_is_strongly_consistent: consistency == Consistency::Strong,
        status: SnapshotReadStatus::SrSuccess.into(),
    };
    output.encode_to_vec()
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
