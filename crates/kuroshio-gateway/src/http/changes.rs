//! The change feed, as pages and as server-sent events.
//!
//! A `POST` has the keys of its filter in the body, because the longest filter exceeds the limit of a request head.
//!
//! A stream has one message per event, whose `id` is its position, so that a client resumes with
//! `Last-Event-ID` on any node. If the URL does not state the start position, the stream begins with a `position`
//! message: a client that reconnected before its first event would otherwise start at a later `now`.
//! Such a message also replaces the keep-alive comment if the stream has passed omitted events.
//! A final error is the last message, with the type `error`.

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, Version};
use axum::response::IntoResponse;
use bytes::Bytes;
use futures::future::Either;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use kuroshio_catalog::Access;
use kuroshio_json::{Element, ErrorReply, FromJson, ToJson, parse_json};
use kuroshio_proto::limits::DEFAULT_FEED_EVENT_COUNT;
use kuroshio_proto::{ChangesRequest, FeedFilter, FeedPosition, InvalidRequest, Key, RequestError};
use kuroshio_service::{FeedPage, PageStream, SendWindow, Service};
use serde::Deserialize;

use super::extract::{Authenticated, PathParameters, QueryParameters, read_json};
use super::page_text::{PageFormat, PageText, format_page};
use super::reply::{HttpResult, reply_within_budget};
use crate::connection::{StreamFormat, UNBUFFERED_HEADER};

const EVENT_STREAM_TYPE: &str = "text/event-stream";

/// The text of one page of an event stream.
type Chunks = Either<stream::Once<Ready<Bytes>>, BoxStream<'static, Bytes>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangesParameters {
    after: Option<String>,
    limit: Option<u32>,
    wait_ms: Option<u32>,
    prefix: Option<String>,
    prefixes: Option<String>,
    keys: Option<String>,
    omit_empty: Option<bool>,
}

pub async fn get_changes(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    window: Option<Extension<Arc<SendWindow>>>,
    PathParameters(name): PathParameters<String>,
    QueryParameters(mut parameters): QueryParameters<ChangesParameters>,
    request: Request,
) -> HttpResult {
    let (Parts { method, headers, version, .. }, body) = request.into_parts();
    let get_header = |name: &str| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
    let is_stream = accepts_event_stream(&headers);
    let last_event_id = get_header("last-event-id").filter(|id| is_stream && !id.is_empty());
    let after = match &last_event_id {
        Some(id) => parse_position("Last-Event-ID", id)?,
        None => parse_position("after", parameters.after.as_deref().unwrap_or("missing"))?,
    };
    let mut selection = KeySelection::take_from_query(&mut parameters)?;
    if method == Method::POST {
        if selection.prefix.is_some() || selection.has_list() {
            let message =
                "the query string of a POST has prefix, prefixes or keys, expected them in the body";
            return Err(InvalidRequest::new(message).into());
        }
        session.authorize_access(&name, Access::Read)?;
        // The poll or stream reserves its filter, so the memory of the body is not held during the wait.
        selection = read_json(&service, &session, body).await?.value;
    }
    let (has_list, KeySelection { prefix, prefixes, keys }) = (selection.has_list(), selection);
    let omit_empty = parameters.omit_empty.unwrap_or(false);
    let filter = if has_list {
        FeedFilter::new(keys.unwrap_or_default().0, prefixes.unwrap_or_default().0, omit_empty)
    } else {
        FeedFilter::for_all_keys(omit_empty)
    };
    let request = ChangesRequest { prefix, filter, ..ChangesRequest::default() };
    let request = after.into_iter().fold(request, ChangesRequest::with_position);
    if is_stream {
        let stall_policy = Extension(service.create_stall_policy(&session));
        let (first_page, subscription) = service.open_subscription(session, &name, request).await?;
        let headers = [(CONTENT_TYPE, EVENT_STREAM_TYPE), (CACHE_CONTROL, "no-cache"), UNBUFFERED_HEADER];
        let known_sequence = after.filter(|_| last_event_id.is_none()).map(|position| position.sequence);
        let body = stream_events(first_page, known_sequence, subscription, window, version).await;
        return Ok((headers, stall_policy, body).into_response());
    }
    let limit = parameters.limit.unwrap_or(DEFAULT_FEED_EVENT_COUNT);
    let wait_ms = parameters.wait_ms.unwrap_or(0);
    let mut request = ChangesRequest { limit, wait_ms, ..request };
    if after.is_none() && wait_ms > 0 {
        let position = service.poll_changes(session.clone(), &name, request.clone()).await?.position;
        request = request.with_position(position);
    }
    let page = service.poll_changes(session, &name, request).await?;
    match format_page(page, PageFormat::Document).await {
        PageText::Complete(text, reservation) => Ok(reply_within_budget(text, reservation)?),
        PageText::Incremental(writer) => {
            let body = Body::from_stream(writer.into_parts().map(Ok::<_, Infallible>));
            Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
        }
    }
}

/// Returns `None` for `now`.
fn parse_position(field: &str, text: &str) -> Result<Option<FeedPosition>, InvalidRequest> {
    let position = (text != "now").then(|| text.parse()).transpose();
    position.map_err(|_| {
        InvalidRequest::new(format!("{field} is {text:.64}, expected a position, a sequence number or `now`"))
    })
}

/// The keys whose changes a request selects.
struct KeySelection {
    prefix: Option<Key>,
    prefixes: Option<KeyList>,
    keys: Option<KeyList>,
}

impl KeySelection {
    fn take_from_query(parameters: &mut ChangesParameters) -> Result<Self, InvalidRequest> {
        Ok(Self {
            prefix: parse_keys("prefix", "a key", parameters.prefix.take())?,
            keys: parse_keys("keys", "an array of keys", parameters.keys.take())?,
            prefixes: parse_keys("prefixes", "an array of keys", parameters.prefixes.take())?,
        })
    }

    fn has_list(&self) -> bool {
        self.keys.is_some() || self.prefixes.is_some()
    }
}

impl FromJson for KeySelection {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object = element.parse_object(&["prefix", "prefixes", "keys"])?;
        Ok(Self {
            prefix: object.parse_optional("prefix")?,
            prefixes: object.parse_optional("prefixes")?,
            keys: object.parse_optional("keys")?,
        })
    }
}

#[derive(Default)]
struct KeyList(Vec<Key>);

impl FromJson for KeyList {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        element.parse_array(FeedFilter::MAX_KEY_COUNT).map(Self)
    }
}

fn parse_keys<T: FromJson>(
    field: &str,
    expected: &str,
    text: Option<String>,
) -> Result<Option<T>, InvalidRequest> {
    text.map(|text| parse_json(text.as_bytes())).transpose().map_err(|error| InvalidRequest {
        message: format!("{field} is not {expected} in JSON form: {error}"),
        ..error
    })
}

async fn stream_events(
    first_page: FeedPage,
    mut known_sequence: Option<u64>,
    subscription: PageStream,
    window: Option<Extension<Arc<SendWindow>>>,
    version: Version,
) -> Body {
    let first_chunks = format_events(first_page, &mut known_sequence).await;
    let later_chunks = stream::unfold(Some((subscription, known_sequence)), |state| async {
        let (mut subscription, mut known_sequence) = state?;
        Some(match subscription.receive_page().await? {
            Ok(page) => {
                (format_events(page, &mut known_sequence).await, Some((subscription, known_sequence)))
            }
            Err(error) => (wrap_chunk(format_error(error)), None),
        })
    });
    let retirement = window.map(|window| window.get_retirement_token()).unwrap_or_default();
    let later_chunks = later_chunks.take_until(retirement.cancelled_owned());
    let pad_chunk = move |chunk| Ok::<_, Infallible>(StreamFormat::EventStream.pad_chunk(version, chunk));
    Body::from_stream(first_chunks.chain(later_chunks.flatten()).map(pad_chunk))
}

fn wrap_chunk(chunk: Bytes) -> Chunks {
    Either::Left(stream::once(ready(chunk)))
}

/// `known_sequence` is that of the position at which the client would resume.
async fn format_events(page: FeedPage, known_sequence: &mut Option<u64>) -> Chunks {
    let position = page.events.last().map_or(page.position, |shared| shared.event.get_position());
    let is_known = known_sequence.replace(position.sequence) == Some(position.sequence);
    if is_known {
        return wrap_chunk(format!(": after {}\n\n", position.sequence).into());
    }
    if page.events.is_empty() {
        // Some clients ignore the `id` of a message without data.
        return wrap_chunk(
            format!("event: position\nid: {position}\ndata: {}\n\n", position.sequence).into(),
        );
    }
    match format_page(page, PageFormat::EventStream).await {
        PageText::Complete(text, reservation) => wrap_chunk(reservation.hold_buffer(text)),
        PageText::Incremental(writer) => Either::Right(writer.into_parts().boxed()),
    }
}

fn format_error(error: RequestError) -> Bytes {
    let mut chunk = b"event: error\ndata: ".to_vec();
    ErrorReply::from(error).write_json(&mut chunk);
    chunk.extend_from_slice(b"\n\n");
    chunk.into()
}

fn accepts_event_stream(headers: &HeaderMap) -> bool {
    headers
        .get(ACCEPT)
        .is_some_and(|types| String::from_utf8_lossy(types.as_bytes()).contains(EVENT_STREAM_TYPE))
}
