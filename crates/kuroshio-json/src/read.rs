//! Reads and their results. A cursor is the unread part of a range, and like a range token it is opaque to
//! clients: a format version and the binary encoding, in URL-safe Base64.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use kuroshio_proto::limits::{
    MAX_RANGE_KEY_COUNT, MAX_READ_ENTRY_COUNT, MAX_READ_KEY_COUNT, MAX_READ_RANGE_COUNT, MAX_READ_RANK_COUNT,
};
use kuroshio_proto::{
    Consistency, InvalidRequest, KeyRange, RangeRead, RangeResult, RankRead, ReadRequest, ReadResponse, codec,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::key::parse_range_fields;
use crate::reader::parse_list;
use crate::{Element, FromJson, ToJson, write_array, write_object};

/// The `limit` of a range that has none. It is lower in a read that could otherwise list too many entries.
pub const DEFAULT_RANGE_LIMIT: u32 = 1000;
const OPAQUE_FORMAT_VERSION: u8 = 1;

fn format_opaque(value: &impl Serialize) -> String {
    URL_SAFE_NO_PAD.encode(codec::encode(&(OPAQUE_FORMAT_VERSION, value)))
}

pub(crate) fn parse_opaque<T: DeserializeOwned>(element: Element) -> Result<T, InvalidRequest> {
    let bytes = URL_SAFE_NO_PAD.decode(&*element.parse_string()?).unwrap_or_default();
    match codec::decode(&bytes) {
        Ok((OPAQUE_FORMAT_VERSION, value)) => Ok(value),
        _ => Err(element.describe_mismatch("the unchanged value of that field in the reply to a read")),
    }
}

/// A range of a read, before the default limit is known.
struct RangeForm {
    range: KeyRange,
    limit: Option<u32>,
    reverse: bool,
    count_only: bool,
}

impl FromJson for RangeForm {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object =
            element.parse_object(&["prefix", "start", "end", "limit", "reverse", "cursor", "count"])?;
        let mut range = parse_range_fields(&object)?;
        let reverse = object.parse_nullable("reverse")?.unwrap_or(false);
        if let Some(cursor) = object.find_non_null("cursor") {
            let remainder: KeyRange = parse_opaque(cursor)?;
            let is_remainder = if reverse {
                remainder.start == range.start && remainder.end <= range.end
            } else {
                remainder.start >= range.start && remainder.end == range.end
            };
            if !is_remainder {
                return Err(
                    cursor.describe_mismatch("a cursor from a read of the same range in the same direction")
                );
            }
            range = remainder;
        }
        let count_only = object.parse_nullable("count")?.unwrap_or(false);
        Ok(Self { range, limit: object.parse_optional("limit")?, reverse, count_only })
    }
}

impl FromJson for Consistency {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        match &*element.parse_string()? {
            "strong" => Ok(Self::Strong),
            "eventual" => Ok(Self::Eventual),
            _ => Err(element.describe_mismatch("strong or eventual")),
        }
    }
}

/// Divides the entries that the explicit limits and `ranks` leave among the other ranges of `forms`.
fn compute_default_limit(forms: &[RangeForm], ranks: &[RankRead]) -> u32 {
    let limits = forms.iter().filter(|form| !form.count_only).map(|form| form.limit);
    let explicit_count = limits.clone().flatten().map(|limit| limit as usize).sum::<usize>()
        + ranks.iter().map(RankRead::count_max_members).sum::<usize>();
    let max_count = MAX_READ_ENTRY_COUNT as usize;
    let remaining_share =
        max_count.saturating_sub(explicit_count) / limits.filter(Option::is_none).count().max(1);
    (remaining_share.min(max_count / forms.len().max(1)) as u32).clamp(1, DEFAULT_RANGE_LIMIT)
}

impl FromJson for ReadRequest {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object = element.parse_object(&["keys", "ranges", "ranks", "consistency", "min_sequence"])?;
        let forms: Vec<RangeForm> = parse_list(object.find_non_null("ranges"), MAX_READ_RANGE_COUNT)?;
        let ranks: Vec<RankRead> = parse_list(object.find_non_null("ranks"), MAX_READ_RANK_COUNT)?;
        let entry_limit = compute_default_limit(&forms, &ranks);
        let ranges = forms.into_iter().map(|RangeForm { range, limit, reverse, count_only }| {
            let limit = limit.unwrap_or(if count_only { MAX_RANGE_KEY_COUNT } else { entry_limit });
            RangeRead { range, limit, reverse, count_only }
        });
        Ok(Self {
            keys: parse_list(object.find_non_null("keys"), MAX_READ_KEY_COUNT)?,
            ranges: ranges.collect(),
            ranks,
            consistency: object.parse_nullable("consistency")?.unwrap_or_default(),
            min_sequence: object.parse_optional("min_sequence")?,
            paging: kuroshio_proto::Paging::Standard,
            min_revision: 0,
            max_result_bytes: None,
        })
    }
}

/// The result of a read, with the ranges of its request, which decide the form of each range result.
pub struct ReadReply<'a> {
    /// `ReadRequest::ranges`.
    pub ranges: &'a [RangeRead],
    /// The result.
    pub response: &'a ReadResponse,
}

impl ToJson for ReadReply<'_> {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_object(output, |object| {
            object.add_field("sequence", &self.response.sequence);
            object.add_field("time_ms", &self.response.time_ms);
            object.add_field("position", &self.response.position);
            object.add_field("entries", &self.response.entries);
            write_array(
                object.begin_field("ranges"),
                self.ranges.iter().zip(&self.response.ranges),
                write_range_result,
            );
            object.add_field("ranks", &self.response.ranks);
        });
    }
}

fn write_range_result((read, result): (&RangeRead, &RangeResult), output: &mut Vec<u8>) {
    let cursor = result.remainder.as_ref().map(format_opaque);
    write_object(output, |object| {
        if read.count_only {
            object.add_field("count", &result.count);
            object.add_field("exact", &cursor.is_none());
            object.add_optional_field("cursor", &cursor);
        } else {
            object.add_field("entries", &result.entries);
            object.add_field("cursor", &cursor);
        }
        object.add_field("range_token", &format_opaque(&result.token));
    });
}
