//! Rate-limited strong reads for cache misses.
//!
//! Callers add their keys to an open batch, and batches start at least [`BATCH_INTERVAL_US`] apart. A batch
//! closes before its read is sent, so every caller sees all writes that were acknowledged before it called.
//! Joining a read that is already in flight would not give that guarantee.
//!
//! A closed batch joins the open batch of the node's parent in the same way, so only the roots read the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, BoxFuture, FutureExt, Shared};
use kuroshio_proto::limits::MAX_READ_KEY_COUNT;
use kuroshio_proto::{Key, RequestError, Unknown, UnknownReason};
use parking_lot::Mutex;

use crate::catalog_client::{CatalogClient, Stored, build_catalog_error, build_response_type_error};
use crate::record::Record;
use crate::replication::{PeerClient, PeerReply, PeerRequest};

const BATCH_INTERVAL_US: u64 = 20_000;

type BatchResult = Result<Arc<BTreeMap<Key, Option<Stored<Record>>>>, Unknown>;
type SharedRead = Shared<BoxFuture<'static, BatchResult>>;

pub(crate) struct CoalescedReader {
    client: CatalogClient,
    peers: Arc<PeerClient>,
    latest_batch: Mutex<Option<Batch>>,
}

struct Batch {
    start_us: u64,
    /// `None` once the batch is closed.
    keys: Arc<Mutex<Option<BTreeSet<Key>>>>,
    /// Any caller that waits for the read drives it, so the cancellation of one caller affects no other.
    read: SharedRead,
}

impl CoalescedReader {
    pub(crate) fn new(client: CatalogClient, peers: Arc<PeerClient>) -> Self {
        Self { client, peers, latest_batch: Mutex::new(None) }
    }

    pub(crate) async fn read_record(&self, key: Key) -> Result<Option<Stored<Record>>, Unknown> {
        let records = self.join_batch(&key)?.await?;
        Ok(records[&key].clone())
    }

    pub(crate) async fn read_records(&self, keys: Vec<Key>) -> Result<Vec<Option<Stored<Record>>>, Unknown> {
        future::try_join_all(keys.into_iter().map(|key| self.read_record(key))).await
    }

    fn join_batch(&self, key: &Key) -> Result<SharedRead, Unknown> {
        let now_us = self.client.cluster.read_clock().monotonic_us;
        let mut latest_batch = self.latest_batch.lock();
        let mut start_us = now_us;
        if let Some(batch) = &*latest_batch {
            if let Some(keys) = &mut *batch.keys.lock() {
                if keys.len() < MAX_READ_KEY_COUNT || keys.contains(key) {
                    keys.insert(key.clone());
                    return Ok(batch.read.clone());
                }
                if now_us < batch.start_us {
                    let message =
                        format!("{MAX_READ_KEY_COUNT} catalog lookups are queued, which is the limit");
                    return Err(Unknown::new(UnknownReason::Overloaded, message));
                }
            }
            start_us = start_us.max(batch.start_us + BATCH_INTERVAL_US);
        }
        let keys = Arc::new(Mutex::new(Some(BTreeSet::from([key.clone()]))));
        let read =
            read_batch(self.client.clone(), self.peers.clone(), start_us, keys.clone()).boxed().shared();
        *latest_batch = Some(Batch { start_us, keys, read: read.clone() });
        Ok(read)
    }
}

async fn read_batch(
    client: CatalogClient,
    peers: Arc<PeerClient>,
    start_us: u64,
    keys: Arc<Mutex<Option<BTreeSet<Key>>>>,
) -> BatchResult {
    let delay_us = start_us.saturating_sub(client.cluster.read_clock().monotonic_us);
    if delay_us > 0 {
        client.cluster.sleep_for(Duration::from_micros(delay_us)).await;
    }
    let keys: Vec<Key> = keys.lock().take().into_iter().flatten().collect();
    let records = match peers.forward_request(PeerRequest::Lookup(keys.clone())).await {
        None => client.read_records(&keys).await?,
        Some(Ok(PeerReply::Lookup(records))) if records.len() == keys.len() => records,
        Some(Ok(_)) => return Err(build_response_type_error()),
        Some(Err(RequestError::Unknown(error))) => return Err(error),
        Some(Err(error)) => return Err(build_catalog_error(error)),
    };
    Ok(Arc::new(keys.into_iter().zip(records).collect()))
}
