//! Recorded calls and event streams through the HTTP/JSON API. They share histories and request ids with the SDK's.

use std::time::Duration;

use anyhow::{Context, Result};
use kuroshio_catalog::Topology;
use kuroshio_client::ClusterFile;
use kuroshio_proto::limits::MAX_FEED_EVENT_COUNT;
use kuroshio_proto::{
    ChangesRequest, ChangesResponse, FeedFilter, FeedPosition, Key, Operation, OperationResult, Response,
    Unknown, UnknownReason,
};
use rand::seq::IndexedRandom;
use reqwest::{Certificate, ClientBuilder, Method, RequestBuilder, StatusCode};
use serde_json::{Value as Json, json};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::json_forms::*;
use crate::recorder::RecordedDatabase;

/// The time after which a call is abandoned, and after which a stream resumes on another node.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Each call in flight holds a connection.
const MAX_CALL_COUNT: usize = 256;
const MAX_IDLE_CONNECTION_COUNT: usize = 32;
const RECONNECTION_DELAY: Duration = Duration::from_millis(50);

/// Sends each request to a random node of the cluster.
pub(crate) struct HttpClient {
    http: reqwest::Client,
    node_urls: Vec<String>,
    token: String,
    call_permits: Semaphore,
}

/// A request that is ready to be sent.
pub(crate) struct HttpCall<'a> {
    request: RequestBuilder,
    _permit: SemaphorePermit<'a>,
}

impl HttpClient {
    pub(crate) fn new(file: &ClusterFile) -> Result<Self> {
        let authorities =
            Certificate::from_pem_bundle(file.authority_pem.as_deref().unwrap_or_default().as_bytes())?;
        let builder = reqwest::Client::builder()
            .no_proxy()
            .timeout(CALL_TIMEOUT)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT);
        Ok(Self {
            http: authorities.into_iter().fold(builder, ClientBuilder::add_root_certificate).build()?,
            node_urls: file.nodes.iter().map(|node| node.url.clone()).collect(),
            token: file.admin_token.clone(),
            call_permits: Semaphore::new(MAX_CALL_COUNT),
        })
    }

    fn choose_url(&self) -> &str {
        self.node_urls.choose(&mut rand::rng()).expect("a cluster has a node")
    }

    fn build_request(&self, method: Method, database: &str, path: &str) -> RequestBuilder {
        let url = self.choose_url();
        self.http.request(method, format!("{url}/v1/databases/{database}/{path}")).bearer_auth(&self.token)
    }

    /// Returns the reply of a random node to `GET /v1/cluster`.
    pub(crate) async fn fetch_topology(&self) -> Result<Topology> {
        let request = self.http.get(format!("{}/v1/cluster", self.choose_url())).bearer_auth(&self.token);
        Ok(request.send().await?.error_for_status()?.json().await?)
    }

    /// Returns `None` if `operation` has no JSON form, or if `MAX_CALL_COUNT` calls are in flight.
    pub(crate) fn prepare_call(
        &self,
        database: &str,
        incarnation: Option<u64>,
        operation: &Operation,
    ) -> Option<HttpCall<'_>> {
        let permit = self.call_permits.try_acquire().ok()?;
        let build_post = |path, body: Json| {
            self.build_request(Method::POST, database, path)
                .query(&[("incarnation", incarnation)])
                .json(&body)
        };
        let request = match operation {
            Operation::Commit { request_id, bundle, .. } => {
                build_post("commit", format_commit(request_id, bundle, operation.get_read())?)
            }
            Operation::Cancel(request_id) => {
                build_post("cancel", json!({"request_id": request_id.to_string()}))
            }
            Operation::Lookup(request_id) => {
                self.build_request(Method::GET, database, &format!("requests/{request_id}"))
            }
            Operation::Read(request) => build_post("read", format_read(request)?),
            Operation::Changes(request @ ChangesRequest { limit, wait_ms, prefix, filter, .. }) => {
                let after = request.get_position()?;
                let path = format!("changes?after={after}&limit={limit}&wait_ms={wait_ms}");
                let prefix = prefix.as_ref().map(|prefix| convert_to_json(prefix).to_string());
                self.build_request(Method::GET, database, &path)
                    .query(&[("prefix", prefix)])
                    .query(&format_filter(filter))
            }
            _ => return None,
        };
        Some(HttpCall { request, _permit: permit })
    }

    /// Records the server-sent events of an untrimmed feed, and resumes with `Last-Event-ID`. It returns only if a
    /// message is malformed.
    pub(crate) async fn follow_event_stream(
        &self,
        database: &RecordedDatabase,
        filter: FeedFilter,
    ) -> Result<()> {
        let mut after = FeedPosition::from(database.get_initial_sequence());
        let path = format!("changes?after={}", after.sequence);
        loop {
            tokio::time::sleep(RECONNECTION_DELAY).await;
            let start_us = database.clock.read_elapsed_us();
            let request =
                self.build_request(Method::GET, database.get_name(), &path).query(&format_filter(&filter));
            let response = request
                .header("accept", "text/event-stream")
                .header("last-event-id", after.to_string())
                .send()
                .await;
            let Ok(mut response) = response.and_then(reqwest::Response::error_for_status) else { continue };
            let mut buffer = Vec::new();
            while let Ok(Some(chunk)) = response.chunk().await {
                buffer.extend_from_slice(&chunk);
                let Some(end) = buffer.windows(2).rposition(|pair| pair == b"\n\n") else { continue };
                let text = String::from_utf8(buffer.drain(..end + 2).collect())?;
                let mut page = ChangesResponse::new(after, Vec::new());
                // Comments and the messages of other types do not begin with an id.
                for message in text.split("\n\n").filter_map(|message| message.strip_prefix("id: ")) {
                    let (id, data) = message.split_once("\ndata: ").context("an event has no data")?;
                    page.events.push(parse_event(&serde_json::from_str(data)?)?);
                    page.position = id.parse()?;
                    page.next_after = page.position.sequence;
                }
                // Unlike an empty page, a keep-alive does not state that the feed has no further event.
                if page.events.is_empty() {
                    continue;
                }
                let request = ChangesRequest {
                    limit: MAX_FEED_EVENT_COUNT,
                    filter: filter.clone(),
                    ..ChangesRequest::default()
                }
                .with_position(after);
                after = page.position;
                database.record_call(Operation::Changes(request), start_us, Ok(Response::Changes(page))).ok();
            }
        }
    }
}

fn format_filter(filter: &FeedFilter) -> [(&'static str, Option<String>); 3] {
    let format_keys = |keys: &[Key]| {
        (!keys.is_empty()).then(|| Json::from_iter(keys.iter().map(convert_to_json)).to_string())
    };
    [
        ("keys", format_keys(filter.get_keys())),
        ("prefixes", format_keys(filter.get_prefixes())),
        ("omit_empty", Some(filter.omits_empty_events().to_string())),
    ]
}

impl HttpCall<'_> {
    /// Sends the request of `operation` once. Fails if the reply is malformed.
    pub(crate) async fn send_request(self, operation: &Operation) -> Result<OperationResult> {
        let fetch_reply = async {
            let response = self.request.send().await?;
            reqwest::Result::Ok((response.status(), response.bytes().await?))
        };
        let (status, body) = match fetch_reply.await {
            Ok(reply) => reply,
            Err(error) => return Ok(Err(Unknown::new(UnknownReason::Unavailable, error.to_string()).into())),
        };
        let parse_reply = |reply: Json| {
            anyhow::Ok(match operation {
                _ if status != StatusCode::OK => Err(parse_error(&reply)?),
                Operation::Read(_) => Ok(Response::Read(parse_read(&reply)?)),
                Operation::Changes(_) => Ok(Response::Changes(parse_page(&reply)?)),
                _ => Ok(parse_outcome_reply(operation, &reply)?),
            })
        };
        let result = serde_json::from_slice(&body).map_err(anyhow::Error::from).and_then(parse_reply);
        result.with_context(|| format!("{operation:?} got the malformed HTTP {status} reply {body:?}"))
    }
}
