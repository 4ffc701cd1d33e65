//! The storage of one backup: a directory, or a prefix in an S3-compatible bucket. Every write is atomic and
//! durable when it returns.

use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};

/// A handle to the storage of one backup. It is cheap to clone.
#[derive(Clone)]
pub struct Location {
    text: Arc<str>,
    store: Arc<dyn ObjectStore>,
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
        })
    }

    /// Like [`Location::open`], but creates a missing directory.
    pub fn create(text: &str) -> Result<Self> {
        if !text.contains("://") {
            std::fs::create_dir_all(text).with_context(|| format!("cannot create the directory {text}"))?;
        }
        Self::open(text)
    }

    /// Returns `None` if there is no such object.
    pub(crate) async fn read_bytes(&self, name: &str) -> Result<Option<Bytes>> {
        match async { self.store.get(&name.into()).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot read {self}/{name}")),
        }
    }

    /// Returns false, and changes nothing, if `mode` is `Create` and the object exists.
    pub(crate) async fn write_bytes(&self, name: &str, content: Vec<u8>, mode: PutMode) -> Result<bool> {
        match self.store.put_opts(&name.into(), content.into(), mode.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            result => result.map(|_| true).with_context(|| format!("cannot write {self}/{name}")),
        }
    }
}

fn open_directory(path: &str) -> Result<Arc<dyn ObjectStore>> {
    Ok(Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)))
}

fn open_bucket(path: &str) -> Result<Arc<dyn ObjectStore>> {
    crate::install_crypto_provider();
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    // Without a key, the library would wait for an instance metadata service that most machines lack.
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    ensure!(
        keys.iter().all(|key| builder.get_config_value(key).is_some()),
        "expected the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
    );
    Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
}
