//! Reads a database through KV Connect, whose replies carry no expiry.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use denokv_proto::datapath::{KvEntry, ReadRange, SnapshotRead, SnapshotReadOutput, SnapshotReadStatus};
use denokv_proto::{DatabaseMetadata, MetadataExchangeRequest};
use kuroshio_client::is_remote_plaintext_url;
use kuroshio_proto::{Entry, Key, KeyRange, Versionstamp};
use prost::Message;
use reqwest::{RequestBuilder, StatusCode, Url};

use super::decode_value;

const SUPPORTED_VERSIONS: [u64; 2] = [2, 3];
/// The protocol's limit.
const PAGE_LENGTH: i32 = 1000;
const READ_TIMEOUT: Duration = Duration::from_secs(120);
/// The retries after an error that is no outage. The backoff doubles as often.
const MAX_RETRY_COUNT: u32 = 5;
const FIRST_BACKOFF: Duration = Duration::from_millis(200);

pub(super) struct RemoteSource {
    http: reqwest::Client,
    url: Url,
    token: String,
    allow_plaintext: bool,
    /// The time for which one read is retried during an outage.
    retry_timeout: Duration,
    /// Discarded after a failure, because its token may have expired.
    metadata: Option<DatabaseMetadata>,
    /// Whether the source has answered a read.
    has_answered: bool,
}

async fn send_request(request: RequestBuilder) -> Result<Bytes> {
    let response = request.send().await?;
    let (status_code, url) = (response.status(), response.url().clone());
    let status_result = response.error_for_status_ref().map(drop);
    let body = response.bytes().await?;
    let describe_reply = || format!("{url}: HTTP {status_code}: {:.200}", String::from_utf8_lossy(&body));
    status_result.map_err(reqwest::Error::without_url).with_context(describe_reply)?;
    ensure!(status_code == StatusCode::OK, describe_reply());
    Ok(body)
}

/// Returns whether `error` is a failure of the transport, or an HTTP status that asks for a retry.
fn is_outage(error: &anyhow::Error) -> bool {
    let is_retryable = |status_code: StatusCode| matches!(status_code.as_u16(), 408 | 429 | 500..);
    error.downcast_ref::<reqwest::Error>().is_some_and(|error| error.status().is_none_or(is_retryable))
}

fn convert_entry(entry: KvEntry) -> Result<Entry> {
    Ok(Entry {
        key: Key(entry.key.into()),
        value: decode_value(entry.value, entry.encoding.into())?,
        versionstamp: Versionstamp::from_bytes(&entry.versionstamp)?,
        expires_at_ms: None,
    })
}

impl RemoteSource {
    pub fn new(url: &str, token: String, allow_plaintext: bool, retry_timeout: Duration) -> Result<Self> {
        crate::install_crypto_provider();
        let url: Url = url.parse().with_context(|| format!("{url} is not a URL"))?;
        let builder = reqwest::Client::builder().read_timeout(READ_TIMEOUT);
        // A proxy from the environment could read the token of a request without TLS.
        let builder = if url.scheme() == "http" { builder.no_proxy() } else { builder };
        let http = builder.build()?;
        Ok(Self { http, url, token, allow_plaintext, retry_timeout, metadata: None, has_answered: false })
    }

    fn build_request(&self, url: &str, token: &str) -> Result<RequestBuilder> {
        ensure!(
            self.allow_plaintext || !is_remote_plaintext_url(url),
            "{url} would receive the token unencrypted, expected https, a loopback address or --allow-plaintext"
        );
        Ok(self.http.post(url).bearer_auth(token))
    }

    /// Returns the first entries of `range`, and none only if it is empty.
    pub async fn read_entries(&mut self, range: &KeyRange) -> Result<Vec<Entry>> {
        let (start_time, mut retry_count, mut refusal_count) = (Instant::now(), 0, 0);
        loop {
            let error = match self.request_entries(range).await {
                // A wrong URL or token fails at once.
                Err(error) if self.has_answered => error,
                result => return result,
            };
            refusal_count += u32::from(!is_outage(&error));
            if refusal_count > MAX_RETRY_COUNT || start_time.elapsed() >= self.retry_timeout {
                return Err(error);
            }
            tokio::time::sleep(FIRST_BACKOFF * (1 << MAX_RETRY_COUNT.min(retry_count))).await;
            retry_count += 1;
        }
    }

    async fn exchange_metadata(&self) -> Result<DatabaseMetadata> {
        let body = MetadataExchangeRequest { supported_versions: SUPPORTED_VERSIONS.into() };
        let reply = send_request(self.build_request(self.url.as_str(), &self.token)?.json(&body)).await?;
        let metadata: DatabaseMetadata = serde_json::from_slice(&reply)
            .with_context(|| format!("{} is not a KV Connect URL", self.url))?;
        let version = metadata.version;
        ensure!(
            SUPPORTED_VERSIONS.contains(&version),
            "version is {version}, expected {SUPPORTED_VERSIONS:?}"
        );
        Ok(metadata)
    }

    async fn request_entries(&mut self, range: &KeyRange) -> Result<Vec<Entry>> {
        let metadata = match self.metadata.take() {
            Some(metadata) => metadata,
            None => self.exchange_metadata().await?,
        };
        let endpoint = metadata.endpoints.iter().find(|endpoint| endpoint.consistency == "strong");
        let endpoint_url = self.url.join(&endpoint.context("the source has no strong endpoint")?.url)?;
        let (start, end) = (range.start.to_vec(), range.end.to_vec());
        let read =
            SnapshotRead { ranges: vec![ReadRange { start, end, limit: PAGE_LENGTH, reverse: false }] };
        let url = format!("{}/snapshot_read", endpoint_url.as_str().trim_end_matches('/'));
        let request = self
            .build_request(&url, &metadata.token)?
            .header("content-type", "application/x-protobuf")
            .header("x-denokv-database-id", metadata.database_id.to_string())
            .header("x-denokv-version", metadata.version)
            .body(read.encode_to_vec());
        let mut output = SnapshotReadOutput::decode(send_request(request).await?)?;
        self.has_answered = true;
        ensure!(
            !output.read_disabled && output.status() != SnapshotReadStatus::SrReadDisabled,
            "the source has disabled reads"
        );
        ensure!(
            output.read_is_strongly_consistent,
            "the reply has read_is_strongly_consistent false, expected true"
        );
        self.metadata = Some(metadata);
        output
            .ranges
            .pop()
            .context("the reply has 0 ranges, expected 1")?
            .values
            .into_iter()
            .map(convert_entry)
            .collect()
    }
}
