//! Reads a database through KV Connect, whose replies carry no expiry.

use std::time::Duration;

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
const MAX_RETRY_COUNT: u32 = 5;
const FIRST_BACKOFF: Duration = Duration::from_millis(200);

pub(super) struct RemoteSource {
    http: reqwest::Client,
    url: Url,
    token: String,
    allow_plaintext: bool,
    /// Discarded after a failure, because its token may have expired.
    metadata: Option<DatabaseMetadata>,
    /// Whether the source has answered a read.
    has_answered: bool,
}

async fn send_request(request: RequestBuilder) -> Result<Bytes> {
    let response = request.send().await?;
    let (status_code, url) = (response.status(), response.url().clone());
    let body = response.bytes().await?;
    ensure!(
        status_code == StatusCode::OK,
        "{url}: HTTP {status_code}: {:.200}",
        String::from_utf8_lossy(&body)
    );
    Ok(body)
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
    pub fn new(url: &str, token: String, allow_plaintext: bool) -> Result<Self> {
        crate::install_crypto_provider();
        let url: Url = url.parse().with_context(|| format!("{url} is not a URL"))?;
        let builder = reqwest::Client::builder().read_timeout(READ_TIMEOUT);
        // A proxy from the environment could read the token of a request without TLS.
        let builder = if url.scheme() == "http" { builder.no_proxy() } else { builder };
        Ok(Self { http: builder.build()?, url, token, allow_plaintext, metadata: None, has_answered: false })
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
        for retry_index in 0..MAX_RETRY_COUNT {
            let result = self.request_entries(range).await;
            // A wrong URL or token fails at once.
            if result.is_ok() || !self.has_answered {
                return result;
            }
            tokio::time::sleep(FIRST_BACKOFF * (1 << retry_index)).await;
        }
        self.request_entries(range).await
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
