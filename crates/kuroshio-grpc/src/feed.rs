//! Conversions of the change feed.

use bytes::Bytes;
use kuroshio_proto::limits::DEFAULT_FEED_EVENT_COUNT;
use kuroshio_proto::{
    Change, ChangesRequest, ChangesResponse, FeedEvent, FeedFilter, FeedPosition, HistoryId, InvalidRequest,
    Key, Operation, RequestError, Value, Versionstamp,
};
use prost::Message;

use crate::value::{encode_versionstamp, parse_key};
use crate::{DatabaseOperation, convert_list, describe_malformed_reply, parse_list, v1};

pub(crate) fn parse_position(field: &str, text: &str) -> Result<FeedPosition, InvalidRequest> {
    text.parse().map_err(|error| InvalidRequest::new(format!("{field} is {text:.64}, {error}")))
}

impl v1::ChangesRequest {
    /// Addresses `request` to `database`.
    pub fn new(database: String, request: ChangesRequest) -> Self {
        let (after, after_position) = match request.history_id {
            HistoryId::UNKNOWN => (request.after, None),
            _ => (None, request.get_position().map(|position| position.to_string())),
        };
        let ChangesRequest { limit, wait_ms, prefix, filter, .. } = request;
        let [keys, prefixes] = [filter.get_keys(), filter.get_prefixes()]
            .map(|keys| keys.iter().map(|key| key.0.clone()).collect());
        Self {
            database,
            after,
            after_position,
            limit: Some(limit),
            wait_ms,
            prefix: prefix.map(|key| key.0),
            selection: (!filter.selects_all_keys()).then_some(v1::KeySelection { keys, prefixes }),
            omit_empty: filter.omits_empty_events(),
        }
    }

    /// Returns the name of the database and the validated request.
    pub fn parse_request(self) -> Result<(String, ChangesRequest), InvalidRequest> {
        let parse_keys = |keys, field| parse_list(keys, field, parse_key);
        let filter = match self.selection {
            Some(v1::KeySelection { keys, prefixes }) => FeedFilter::new(
                parse_keys(keys, "selection.keys")?,
                parse_keys(prefixes, "selection.prefixes")?,
                self.omit_empty,
            ),
            None => FeedFilter::for_all_keys(self.omit_empty),
        };
        let mut request = ChangesRequest {
            filter,
            after: self.after,
            limit: self.limit.unwrap_or(DEFAULT_FEED_EVENT_COUNT),
            wait_ms: self.wait_ms,
            prefix: self.prefix.map(parse_key).transpose()?,
            ..ChangesRequest::default()
        };
        if let Some(text) = self.after_position {
            if let Some(after) = self.after {
                return Err(InvalidRequest::new(format!(
                    "after is {after}, expected none with after_position"
                )));
            }
            request = request.with_position(parse_position("after_position", &text)?);
        }
        request.validate_limits()?;
        Ok((self.database, request))
    }
}

impl TryFrom<v1::ChangesRequest> for DatabaseOperation {
    type Error = InvalidRequest;

    fn try_from(request: v1::ChangesRequest) -> Result<Self, InvalidRequest> {
        let (database, request) = request.parse_request()?;
        Ok(Self { database, incarnation: None, operation: Operation::Changes(request) })
    }
}

impl From<ChangesResponse> for v1::ChangesResponse {
    fn from(response: ChangesResponse) -> Self {
        Self {
            events: convert_list(response.events),
            next_after: response.next_after,
            position: response.position.to_string(),
        }
    }
}

impl TryFrom<v1::ChangesResponse> for ChangesResponse {
    type Error = InvalidRequest;

    fn try_from(response: v1::ChangesResponse) -> Result<Self, InvalidRequest> {
        let events = parse_list(response.events, "events", FeedEvent::try_from)?;
        Ok(Self {
            events,
            next_after: response.next_after,
            position: parse_position("position", &response.position)?,
        })
    }
}

/// A page of the change feed whose events are still encoded, for a caller that forwards or compares them.
#[derive(Debug, Clone)]
pub struct EncodedChanges {
    /// Each element is an encoded `kuroshio.v1.FeedEvent`.
    pub events: Vec<Bytes>,
    /// The sequence number of `position`.
    pub next_after: u64,
    /// The start of the next request.
    pub position: FeedPosition,
}

/// A [`v1::ChangesResponse`] whose events are still encoded.
#[derive(prost::Message)]
struct PageEnvelope {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    events: Vec<Bytes>,
    #[prost(uint64, tag = "2")]
    next_after: u64,
    #[prost(string, tag = "3")]
    position: String,
}

impl EncodedChanges {
    /// Divides an encoded [`v1::ChangesResponse`] without copying it.
    pub fn split_message(message: Bytes) -> Result<Self, RequestError> {
        let PageEnvelope { events, next_after, position } =
            PageEnvelope::decode(message).map_err(describe_malformed_reply)?;
        let position = parse_position("position", &position).map_err(describe_malformed_reply)?;
        Ok(Self { events, next_after, position })
    }

    /// Returns the page with its events.
    pub fn decode_events(self) -> Result<ChangesResponse, RequestError> {
        let decode_event = |event: Bytes| {
            v1::FeedEvent::decode(event).map_err(|error| InvalidRequest::new(error.to_string()))?.try_into()
        };
        let events = parse_list(self.events, "events", decode_event).map_err(describe_malformed_reply)?;
        Ok(ChangesResponse { events, next_after: self.next_after, position: self.position })
    }
}

impl From<ChangesResponse> for EncodedChanges {
    fn from(ChangesResponse { events, next_after, position }: ChangesResponse) -> Self {
        let events = events.into_iter().map(|event| v1::FeedEvent::from(event).encode_to_vec().into());
        Self { events: events.collect(), next_after, position }
    }
}

impl From<FeedEvent> for v1::FeedEvent {
    fn from(event: FeedEvent) -> Self {
        Self {
            sequence: event.versionstamp.sequence,
            versionstamp: encode_versionstamp(event.versionstamp),
            time_ms: event.time_ms,
            changes: convert_list(event.changes),
        }
    }
}

impl TryFrom<v1::FeedEvent> for FeedEvent {
    type Error = InvalidRequest;

    fn try_from(event: v1::FeedEvent) -> Result<Self, InvalidRequest> {
        Ok(Self {
            versionstamp: Versionstamp::from_bytes(&event.versionstamp)?,
            time_ms: event.time_ms,
            changes: parse_list(event.changes, "changes", |v1::Change { key, value, expires_at_ms }| {
                Ok(Change { key: Key(key), value: value.map(Value::try_from).transpose()?, expires_at_ms })
            })?,
        })
    }
}

impl From<Change> for v1::Change {
    fn from(change: Change) -> Self {
        Self { key: change.key.0, value: change.value.map(Into::into), expires_at_ms: change.expires_at_ms }
    }
}
