//! Rate-limited strong reads for cache misses.
//!
//! Callers add their keys to an open batch, and batches start at least [`BATCH_INTERVAL_US`] apart. A batch
//! closes before its read is sent, so every caller sees all writes that were acknowledged before it called.
//! Joining a read that is already in flight would not give that guarantee.
//!
//! A closed batch joins the open batch of the node's parent in the same way, so only the roots read the catalog.
//!
//! A batch has no size limit. A larger one takes several reads and delays the next one, and each [`Requester`] has a share of
//! the unanswered keys.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{self, BoxFuture, FutureExt, Shared};
use kuroshio_admission::{ByteBudget, Reservation};
use kuroshio_proto::limits::MAX_READ_KEY_COUNT;
use kuroshio_proto::{Key, NodeId, RequestError, SecretId, Unknown, UnknownReason};
use parking_lot::Mutex;

use crate::Grant;
use crate::catalog_client::{CatalogClient, Stored, build_catalog_error, build_response_type_error};
use crate::record::Record;
use crate::replication::{PeerClient, PeerReply, PeerRequest};

/// The time that each read of a batch adds before the next batch.
const BATCH_INTERVAL_US: u64 = 20_000;
/// The unanswered keys of this node's clients. One token may have two thirds of them.
const MAX_CLIENT_KEY_COUNT: usize = 6 * MAX_READ_KEY_COUNT;
/// The same for its children, whose lookups mix all tokens. These keys take 1 s.
const MAX_PEER_KEY_COUNT: usize = 50 * MAX_READ_KEY_COUNT;

type BatchResult = Result<Arc<BTreeMap<Key, Option<Stored<Record>>>>, Unknown>;
type SharedRead = Shared<BoxFuture<'static, BatchResult>>;

/// The share toward which a lookup counts.
#[derive(Clone, Copy)]
pub(crate) enum Requester {
    /// This node, whose few keys are never refused.
    LocalNode,
    /// A client of this node. Clients without a scoped token have one share.
    Client(Option<SecretId>),
    Peer(NodeId),
}

impl Requester {
    pub(crate) fn from_grant(grant: &Grant) -> Self {
        Self::Client(match grant {
            Grant::ClusterAdmin => None,
            Grant::Scoped(token) => Some(token.hash.get_secret_id()),
        })
    }
}

pub(crate) struct CoalescedReader {
    client: CatalogClient,
    peers: Arc<PeerClient>,
    /// In these two budgets, each key counts as one byte.
    client_keys: Arc<ByteBudget>,
    peer_keys: Arc<ByteBudget>,
    latest_batch: Mutex<Option<Batch>>,
}

struct Batch {
    start_us: u64,
    state: Arc<Mutex<BatchState>>,
    /// Any caller that waits for the read drives it, so the cancellation of one caller affects no other.
    read: SharedRead,
}

enum BatchState {
    /// The callers of a key hold its reservation. A key without a caller is not read.
    Open(BTreeMap<Key, Weak<Option<Reservation>>>),
    Closed {
        read_count: usize,
    },
}

impl CoalescedReader {
    pub(crate) fn new(client: CatalogClient, peers: Arc<PeerClient>) -> Self {
        Self {
            client,
            peers,
            client_keys: ByteBudget::new("the catalog lookups of clients", MAX_CLIENT_KEY_COUNT),
            peer_keys: ByteBudget::new("the catalog lookups of peers", MAX_PEER_KEY_COUNT),
            latest_batch: Mutex::new(None),
        }
    }

    pub(crate) async fn read_record(
        &self,
        requester: Requester,
        key: Key,
    ) -> Result<Option<Stored<Record>>, Unknown> {
        let (read, _reservation) = self.join_batch(requester, &key)?;
        Ok(read.await?[&key].clone())
    }

    pub(crate) async fn read_records(
        &self,
        requester: Requester,
        keys: Vec<Key>,
    ) -> Result<Vec<Option<Stored<Record>>>, Unknown> {
        future::try_join_all(keys.into_iter().map(|key| self.read_record(requester, key))).await
    }

    fn reserve_key(&self, requester: Requester) -> Result<Option<Reservation>, Unknown> {
        let (budget, holder) = match requester {
            Requester::LocalNode => return Ok(None),
            Requester::Client(secret) => (&self.client_keys, secret.map_or(0, |secret| secret.0)),
            Requester::Peer(node) => (&self.peer_keys, node.0.into()),
        };
        let mut reservation = budget.create_reservation(Some(holder));
        reservation.add_bytes(1).map_err(|_| {
            let (key_count, max_count) = (budget.get_reserved_bytes(), budget.get_max_bytes());
            let message = format!("{key_count} of {max_count} catalog lookups are pending, and the requester has its whole share");
            Unknown::new(UnknownReason::Overloaded, message)
        })?;
        Ok(Some(reservation))
    }

    fn join_batch(
        &self,
        requester: Requester,
        key: &Key,
    ) -> Result<(SharedRead, Arc<Option<Reservation>>), Unknown> {
        let mut start_us = self.client.cluster.read_clock().monotonic_us;
        let mut latest_batch = self.latest_batch.lock();
        if let Some(batch) = &*latest_batch {
            match &mut *batch.state.lock() {
                BatchState::Open(keys) => {
                    let reservation = match keys.get(key).and_then(Weak::upgrade) {
                        Some(reservation) => reservation,
                        None => Arc::new(self.reserve_key(requester)?),
                    };
                    keys.insert(key.clone(), Arc::downgrade(&reservation));
                    return Ok((batch.read.clone(), reservation));
                }
                BatchState::Closed { read_count } => {
                    start_us = start_us.max(batch.start_us + BATCH_INTERVAL_US * *read_count as u64);
                }
            }
        }
        let reservation = Arc::new(self.reserve_key(requester)?);
        let keys = BTreeMap::from([(key.clone(), Arc::downgrade(&reservation))]);
        let state = Arc::new(Mutex::new(BatchState::Open(keys)));
        let read =
            read_batch(self.client.clone(), self.peers.clone(), start_us, state.clone()).boxed().shared();
        *latest_batch = Some(Batch { start_us, state, read: read.clone() });
        Ok((read, reservation))
    }
}

impl BatchState {
    /// Returns the keys that have a caller.
    fn close_batch(&mut self) -> Vec<Key> {
        let Self::Open(keys) = self else { unreachable!("only its read closes a batch") };
        keys.retain(|_, reservation| reservation.strong_count() > 0);
        let keys: Vec<_> = std::mem::take(keys).into_keys().collect();
        *self = Self::Closed { read_count: keys.len().div_ceil(MAX_READ_KEY_COUNT) };
        keys
    }
}

async fn read_batch(
    client: CatalogClient,
    peers: Arc<PeerClient>,
    start_us: u64,
    state: Arc<Mutex<BatchState>>,
) -> BatchResult {
    let delay_us = start_us.saturating_sub(client.cluster.read_clock().monotonic_us);
    if delay_us > 0 {
        client.cluster.sleep_for(Duration::from_micros(delay_us)).await;
    }
    let keys = state.lock().close_batch();
    let reads = keys.chunks(MAX_READ_KEY_COUNT).map(|keys| read_keys(&client, &peers, keys));
    let records = future::try_join_all(reads).await?;
    Ok(Arc::new(keys.into_iter().zip(records.into_iter().flatten()).collect()))
}

async fn read_keys(
    client: &CatalogClient,
    peers: &PeerClient,
    keys: &[Key],
) -> Result<Vec<Option<Stored<Record>>>, Unknown> {
    match peers.forward_request(PeerRequest::Lookup(keys.to_vec())).await {
        None => client.read_records(keys).await,
        Some(Ok(PeerReply::Lookup(records))) if records.len() == keys.len() => Ok(records),
        Some(Ok(_)) => Err(build_response_type_error()),
        Some(Err(RequestError::Unknown(error))) => Err(error),
        Some(Err(error)) => Err(build_catalog_error(error)),
    }
}
