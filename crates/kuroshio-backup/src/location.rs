//! The storage of one backup: a directory, or a prefix in an S3-compatible bucket. Every write is atomic and
//! durable when it returns. A request that fails transiently is repeated, so a transfer keeps its position.

use std::fmt;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kuroshio_progress::print_notice;
use kuroshio_storage::create_directory;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::HttpError;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, PutMode, RetryConfig, RetryError};
use tokio::time::{Instant, sleep};

use crate::directory::{Directory, MissingSubdirectory, read_file_range};
use crate::upload_limiter::UploadLimiter;

/// The longest retry timeout for a server that has never answered, whose address may be wrong.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(30);
/// The time for which a download may receive nothing.
const READ_TIMEOUT: &str = "30s";
/// The configuration keys of the library cannot disable a timeout.
const UNLIMITED_TIMEOUT: &str = "365days";
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(5);

/// A handle to the storage of one backup. It is cheap to clone.
#[derive(Clone)]
pub struct Location {
    text: Arc<str>,
    store: Store,
    retry_timeout: Duration,
    has_answered: Arc<AtomicBool>,
}

#[derive(Clone)]
enum Store {
    Directory(Directory),
    Bucket(Arc<Bucket>),
}

struct Bucket {
    reader: Box<dyn ObjectStore>,
    /// It has no read timeout, which would include the whole upload.
    writer: Box<dyn ObjectStore>,
    upload_limiter: UploadLimiter,
    /// Whether the server has answered with `NoSuchKey`. A 404 without a body then comes from a proxy.
    has_error_codes: AtomicBool,
    /// The object that was read or written last.
    known_name: Mutex<Option<String>>,
}

fn find_status_code(error: &anyhow::Error) -> Option<u16> {
    error.chain().find_map(|cause| Some(cause.downcast_ref::<RetryError>()?.status()?.as_u16()))
}

impl Bucket {
    /// Returns whether a read has found no object. A proxy without a backend, or a server without the bucket, also answers with
    /// 404, but with another body or none. See [`Location::find_object`] for the latter.
    fn is_absence(&self, error: &object_store::Error) -> bool {
        let object_store::Error::NotFound { source, .. } = error else { return false };
        let body = source.downcast_ref::<RetryError>().and_then(RetryError::body).unwrap_or_default();
        let has_code = body.contains("<Code>NoSuchKey</Code>");
        let had_codes = self.has_error_codes.fetch_or(has_code, Ordering::Relaxed);
        has_code || body.is_empty() && !had_codes
    }

    async fn require_object(&self, name: &str) -> object_store::Result<()> {
        let options = GetOptions { if_none_match: Some("*".into()), ..GetOptions::default() };
        match self.reader.get_opts(&name.into(), options).await {
            Ok(_) | Err(object_store::Error::NotModified { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

/// Returns whether the same request may succeed later.
pub(crate) fn is_transient(error: &anyhow::Error) -> bool {
    use ErrorKind::*;
    error.chain().any(|cause| {
        if let Some(error) = cause.downcast_ref::<RetryError>() {
            // S3 answers a stalled upload with 400, and a conditional write that overlaps another with 409.
            error
                .status()
                .is_some_and(|status| matches!(status.as_u16(), 404 | 408 | 409 | 429 | 500 | 502..))
                || error.body().is_some_and(|body| body.contains("<Code>RequestTimeout</Code>"))
        } else if let Some(error) = cause.downcast_ref::<io::Error>() {
            matches!(error.kind(), StorageFull | QuotaExceeded | TimedOut | StaleNetworkFileHandle)
        } else {
            cause.is::<HttpError>() || cause.is::<MissingSubdirectory>()
        }
    })
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

impl Location {
    /// Opens an existing directory, or `s3://BUCKET/PREFIX` with the settings of the `AWS_*` environment variables.
    pub fn open(text: &str) -> Result<Self> {
        let store = match text.split_once("://") {
            Some(("s3", path)) => open_bucket(path),
            Some((scheme, _)) => Err(anyhow::anyhow!("its scheme is {scheme:?}, expected s3 or a directory")),
            None => open_directory(text),
        };
        Ok(Self {
            text: text.into(),
            store: store.with_context(|| format!("cannot open the location {text}"))?,
            retry_timeout: FIRST_CONTACT_TIMEOUT,
            has_answered: Arc::default(),
        })
    }

    /// Like [`Location::open`], but creates a missing directory.
    pub fn create(text: &str) -> Result<Self> {
        if !text.contains("://") {
            create_directory(text.as_ref()).with_context(|| format!("cannot create the directory {text}"))?;
        }
        Self::open(text)
    }

    /// Sets the time for which one request is repeated after transient failures. The default is 30 s.
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self }
    }

    /// Opens the location for writes to the backup `backup_id`.
    pub(crate) fn with_backup_id(mut self, backup_id: &str) -> Self {
        if let Store::Directory(directory) = &mut self.store {
            directory.backup_id = Some(backup_id.into());
        }
        self
    }

    /// Creates the subdirectory of a new backup.
    pub(crate) async fn create_subdirectory(&self) -> Result<()> {
        let Store::Directory(directory) = &self.store else { return Ok(()) };
        let send_request = || access_directory(directory, "", |directory, _| directory.create_subdirectory());
        self.retry_request(format!("cannot write to {self}"), send_request).await
    }

    /// Creates the subdirectory that a complete backup without objects may lack.
    pub(crate) async fn repair_subdirectory(&self) -> Result<()> {
        let Store::Directory(directory) = &self.store else { return Ok(()) };
        let send_request = || access_directory(directory, "", |directory, _| directory.repair_subdirectory());
        self.retry_request(format!("cannot write to {self}"), send_request).await
    }

    /// Returns true for a bucket, which needs no subdirectory.
    pub(crate) async fn has_subdirectory(&self, backup_id: &str) -> Result<bool> {
        let Store::Directory(directory) = &self.store else { return Ok(true) };
        let send_request =
            || access_directory(directory, backup_id, |directory, id| directory.has_subdirectory(id));
        self.retry_request(format!("cannot read {self}"), send_request).await
    }

    /// Like [`Self::has_object`] with one request, so an outage can also make it return false.
    pub(crate) async fn is_object_served(&self, name: &str) -> Result<bool> {
        self.retry_request(format!("cannot read {self}/{name}"), || self.probe_object(name)).await
    }

    pub(crate) async fn has_object(&self, name: &str) -> Result<bool> {
        let send_request = || async { Ok(self.probe_object(name).await?.then_some(())) };
        Ok(self.find_object(name, send_request).await?.is_some())
    }

    /// Returns `None` if there is no such object. The result is shorter than `range` if the object ends within it.
    pub(crate) async fn read_bytes(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        self.find_object(name, || self.get_object(name, range.clone())).await
    }

    /// Returns false, and changes nothing, if `mode` is `Create` and the object exists with another content.
    pub(crate) async fn write_bytes(&self, name: &str, content: Vec<u8>, mode: PutMode) -> Result<bool> {
        let content = Bytes::from(content);
        let send_request = || self.put_object(name, content.clone(), mode.clone());
        let result = self.retry_request(format!("cannot write {self}/{name}"), send_request).await;
        result.inspect(|_| self.set_known_name(name))
    }

    /// Writes the object `name` if [`Self::find_object`] has no other way to tell an absence from an outage.
    pub(crate) async fn ensure_known_object(&self, name: &str) -> Result<()> {
        if let Store::Bucket(bucket) = &self.store
            && !bucket.has_error_codes.load(Ordering::Relaxed)
            && bucket.known_name.lock().unwrap().is_none()
        {
            self.write_bytes(name, name.into(), PutMode::Overwrite).await?;
        }
        Ok(())
    }

    fn set_known_name(&self, name: &str) {
        if let Store::Bucket(bucket) = &self.store {
            *bucket.known_name.lock().unwrap() = Some(name.into());
        }
    }

    /// Reads the object `name` with `send_request`. A 404 without a body may be an outage, so it counts only if it is repeated
    /// after the server has served another object.
    async fn find_object<T, Attempt: Future<Output = Result<Option<T>>>>(
        &self,
        name: &str,
        send_request: impl Fn() -> Attempt,
    ) -> Result<Option<T>> {
        let failure_message = format!("cannot read {self}/{name}");
        let has_error_codes =
            matches!(&self.store, Store::Bucket(bucket) if bucket.has_error_codes.load(Ordering::Relaxed));
        let mut object = self.retry_request(failure_message.clone(), &send_request).await?;
        if object.is_none()
            && !has_error_codes
            && let Store::Bucket(bucket) = &self.store
            && bucket.known_name.lock().unwrap().is_some()
        {
            let require_known_object = || async {
                let name = bucket.known_name.lock().unwrap().clone().unwrap_or_default();
                match bucket.has_error_codes.load(Ordering::Relaxed) {
                    true => Ok(()),
                    false => Ok(bucket.require_object(&name).await?),
                }
            };
            self.retry_request(failure_message.clone(), require_known_object).await?;
            object = self.retry_request(failure_message, &send_request).await?;
        }
        Ok(object.inspect(|_| self.set_known_name(name)))
    }

    async fn probe_object(&self, name: &str) -> Result<bool> {
        match &self.store {
            Store::Directory(directory) => {
                let metadata = access_directory(directory, name, |directory, name| {
                    directory.read_file(name, std::fs::metadata)
                });
                Ok(metadata.await?.is_some())
            }
            Store::Bucket(bucket) => match bucket.require_object(name).await {
                Err(error) if bucket.is_absence(&error) => Ok(false),
                result => Ok(result.map(|()| true)?),
            },
        }
    }

    async fn get_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        match &self.store {
            Store::Directory(directory) => {
                let content = access_directory(directory, name, |directory, name| {
                    directory.read_file(name, |path| read_file_range(&path, range))
                });
                Ok(content.await?.map(Bytes::from))
            }
            Store::Bucket(bucket) => {
                let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
                match async { bucket.reader.get_opts(&name.into(), options).await?.bytes().await }.await {
                    Err(error) if bucket.is_absence(&error) => Ok(None),
                    result => Ok(Some(result?)),
                }
            }
        }
    }

    /// An object that exists may be that of an earlier attempt, which failed or was killed before it could confirm it.
    async fn put_object(&self, name: &str, content: Bytes, mode: PutMode) -> Result<bool> {
        match &self.store {
            Store::Directory(directory) => {
                let overwrites = mode == PutMode::Overwrite;
                access_directory(directory, name, move |directory, name| {
                    directory.write_file(name, &content, overwrites)
                })
                .await
            }
            Store::Bucket(bucket) => {
                let path = name.into();
                let upload = bucket.writer.put_opts(&path, content.clone().into(), mode.into());
                let probe = async { self.probe_object(name).await.is_ok() };
                match bucket.upload_limiter.run_upload(content.len() as u64, upload, probe).await? {
                    Err(error @ object_store::Error::AlreadyExists { .. }) => {
                        Ok(self.get_object(name, None).await?.ok_or(error)? == content)
                    }
                    result => Ok(result.map(|_| true)?),
                }
            }
        }
    }

    async fn retry_request<T, Attempt: Future<Output = Result<T>>>(
        &self,
        failure_message: String,
        send_request: impl Fn() -> Attempt,
    ) -> Result<T> {
        let (start_time, mut backoff) = (Instant::now(), FIRST_BACKOFF);
        loop {
            let result = send_request().await;
            let status_code = result.as_ref().err().and_then(find_status_code);
            if result.is_ok() || status_code.is_some_and(|status_code| status_code != 404) {
                self.has_answered.store(true, Ordering::Relaxed);
            }
            let retry_timeout = match self.has_answered.load(Ordering::Relaxed) {
                true => self.retry_timeout,
                // The name of the bucket is probably wrong.
                false if status_code == Some(404) => Duration::ZERO,
                false => self.retry_timeout.min(FIRST_CONTACT_TIMEOUT),
            };
            match result {
                Err(error) if is_transient(&error) && start_time.elapsed() < retry_timeout => {
                    print_notice!("retrying: {failure_message}: {}", error.root_cause());
                }
                result => return result.context(failure_message),
            }
            sleep(rand::random_range(backoff / 2..=backoff)).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }
}

fn open_directory(path: &str) -> Result<Store> {
    Ok(Store::Directory(Directory { path: std::fs::canonicalize(path)?, backup_id: None }))
}

/// Runs `access` on a thread that may block.
async fn access_directory<T: Send + 'static>(
    directory: &Directory,
    name: &str,
    access: impl FnOnce(Directory, &str) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (directory, name) = (directory.clone(), name.to_owned());
    tokio::task::spawn_blocking(move || access(directory, &name)).await?
}

fn open_bucket(path: &str) -> Result<Store> {
    crate::install_crypto_provider();
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    // The library's retries exclude a conditional write whose reply was lost.
    let retry_config = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry_config);
    // Without a key, the library would wait for an instance metadata service that most machines lack.
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    ensure!(
        keys.iter().all(|key| builder.get_config_value(key).is_some()),
        "expected the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
    );
    let builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), UNLIMITED_TIMEOUT);
    let build_store = |read_timeout| {
        let builder = builder
            .clone()
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout), read_timeout);
        anyhow::Ok(Box::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
    };
    let (reader, writer) = (build_store(READ_TIMEOUT)?, build_store(UNLIMITED_TIMEOUT)?);
    Ok(Store::Bucket(Arc::new(Bucket {
        reader,
        writer,
        upload_limiter: UploadLimiter::default(),
        has_error_codes: false.into(),
        known_name: Mutex::default(),
    })))
}
