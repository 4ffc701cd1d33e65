//! etcd, which has no atomic add. [`CounterEncoding`] selects one of the two substitutes.

use anyhow::{Context, Result, ensure};
use tokio::task::JoinSet;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};

use crate::etcd_messages::*;
use crate::load::{Peer, Session, join_tasks};
use crate::workload::{
    INITIAL_COUNTER, SCAN_LENGTH, Transaction, Workload, WorkloadKind, format_counter_key, format_item_key,
};

/// Large enough that HTTP/2 flow control never limits a connection.
const WINDOW_BYTES: u32 = 16 << 20;
/// Two puts for each key index must fit in etcd's default `--max-txn-ops` of 128.
const PRELOAD_CHUNK_SIZE: u32 = 64;
const PRELOAD_SESSION_COUNT: usize = 64;
/// A response must fit in gRPC's default message limit of 4 MiB.
const READ_CHUNK_SIZE: u32 = 50_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CounterEncoding {
    /// The counter is the key's value, changed by a compare-and-swap loop.
    Value,
    /// The counter is the key's version, which each put increments. One request, and no conflicts.
    Version,
}

pub struct Etcd {
    channels: Vec<Channel>,
    encoding: CounterEncoding,
}

impl Etcd {
    pub async fn connect(address: &str, connection_count: usize, encoding: CounterEncoding) -> Result<Self> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))?
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES);
        let connections: JoinSet<_> = vec![endpoint; connection_count]
            .into_iter()
            .map(|endpoint| async move { endpoint.connect().await })
            .collect();
        let channels = connections.join_all().await.into_iter().collect::<Result<_, _>>();
        Ok(Self { channels: channels.with_context(|| format!("connecting to etcd at {address}"))?, encoding })
    }
}

impl Peer for Etcd {
    type Session = EtcdSession;

    fn has_unit_amounts(&self) -> bool {
        self.encoding == CounterEncoding::Version
    }

    async fn preload_keys(&self, workload: &Workload) -> Result<()> {
        let mut tasks = JoinSet::new();
        for session_index in 0..PRELOAD_SESSION_COUNT {
            let mut session = self.open_session(session_index).await?;
            let chunks = workload.split_keys(PRELOAD_CHUNK_SIZE).skip(session_index);
            let workload = *workload;
            tasks.spawn(async move {
                for chunk in chunks.step_by(PRELOAD_SESSION_COUNT) {
                    let puts = chunk.flat_map(|key_index| {
                        let item_put = build_put(format_item_key(key_index), workload.generate_item());
                        [build_counter_put(key_index, INITIAL_COUNTER), item_put]
                    });
                    session.send_txn(TxnRequest { success: puts.collect(), ..Default::default() }).await?;
                }
                Ok(())
            });
        }
        join_tasks(tasks).await
    }

    async fn read_counters(&self, workload: &Workload) -> Result<Vec<i64>> {
        let mut session = self.open_session(0).await?;
        let mut counters = Vec::new();
        for chunk in workload.split_keys(READ_CHUNK_SIZE) {
            let success = vec![build_counter_range(chunk.start, Some(chunk.end), false)];
            for entry in take_entries(session.send_txn(TxnRequest { success, ..Default::default() }).await?) {
                counters.push(match (self.encoding, workload.kind) {
                    (CounterEncoding::Value, _) => decode_counter(&entry)?,
                    (CounterEncoding::Version, WorkloadKind::Purchase) => INITIAL_COUNTER - entry.version,
                    (CounterEncoding::Version, _) => entry.version,
                });
            }
        }
        Ok(counters)
    }

    async fn open_session(&self, session_index: usize) -> Result<EtcdSession> {
        let client = tonic::client::Grpc::new(self.channels[session_index % self.channels.len()].clone());
        Ok(EtcdSession { client, encoding: self.encoding, last_write: None })
    }
}

pub struct EtcdSession {
    client: tonic::client::Grpc<Channel>,
    encoding: CounterEncoding,
    /// The key index and entry of the last swap, which save the read when the next one has the same key.
    last_write: Option<(u32, KeyValue)>,
}

impl EtcdSession {
    async fn send_txn(&mut self, request: TxnRequest) -> Result<TxnResponse> {
        self.client.ready().await?;
        let path = PathAndQuery::from_static("/etcdserverpb.KV/Txn");
        let codec = tonic_prost::ProstCodec::default();
        Ok(self.client.unary(tonic::Request::new(request), path, codec).await?.into_inner())
    }

    /// Returns the first entry.
    async fn read_ranges(&mut self, success: Vec<RequestOp>) -> Result<KeyValue> {
        let response = self.send_txn(TxnRequest { success, ..Default::default() }).await?;
        take_entries(response).next().context("a read returned no entry, expected a preloaded item")
    }

    async fn replace_item(&mut self, key_index: u32, item: &[u8]) -> Result<()> {
        let key = format_item_key(key_index);
        let entry = self.read_ranges(vec![build_range(key.clone(), None, true)]).await?;
        let compare = vec![build_version_compare(key.clone(), RESULT_EQUAL, entry.version)];
        let success = vec![build_put(key, item.to_vec())];
        self.send_txn(TxnRequest { compare, success, ..Default::default() }).await.map(drop)
    }

    async fn increment_version(&mut self, transaction: &Transaction) -> Result<()> {
        let (key_index, _) = transaction.get_counter_change();
        let mut request = build_write(transaction, INITIAL_COUNTER);
        if matches!(transaction, Transaction::Purchase { .. }) {
            request.compare.push(build_version_compare(
                format_counter_key(key_index),
                RESULT_LESS,
                INITIAL_COUNTER,
            ));
        }
        ensure!(self.send_txn(request).await?.succeeded, "the guard of counter {key_index} failed");
        Ok(())
    }

    async fn swap_value(&mut self, transaction: &Transaction) -> Result<()> {
        let (key_index, amount) = transaction.get_counter_change();
        let take_counter = |response| {
            take_entries(response).next().with_context(|| format!("counter {key_index} does not exist"))
        };
        // The swap validates the read, so the read needs no quorum.
        let read = vec![build_counter_range(key_index, None, true)];
        let mut entry = match self.last_write.take() {
            Some((last_index, entry)) if last_index == key_index => entry,
            _ => take_counter(
                self.send_txn(TxnRequest { success: read.clone(), ..Default::default() }).await?,
            )?,
        };
        loop {
            let counter = decode_counter(&entry)? + amount;
            ensure!(counter >= 0, "the guard of counter {key_index} failed");
            let compare =
                vec![build_version_compare(format_counter_key(key_index), RESULT_EQUAL, entry.version)];
            let request = TxnRequest { compare, failure: read.clone(), ..build_write(transaction, counter) };
            let response = self.send_txn(request).await?;
            if response.succeeded {
                let value = counter.to_be_bytes().to_vec();
                self.last_write = Some((key_index, KeyValue { version: entry.version + 1, value }));
                return Ok(());
            }
            entry = take_counter(response)?;
        }
    }
}

impl Session for EtcdSession {
    async fn commit_batch(&mut self, batch: &[Transaction]) -> Result<()> {
        for transaction in batch {
            match (transaction, self.encoding) {
                (Transaction::Load { item_indexes, counter_index }, _) => {
                    let [first, second] =
                        item_indexes.map(|index| build_range(format_item_key(index), None, false));
                    self.read_ranges(vec![first, second, build_counter_range(*counter_index, None, false)])
                        .await?;
                }
                (Transaction::Scan { start_index }, _) => {
                    let end_key = format_item_key(start_index + SCAN_LENGTH);
                    self.read_ranges(vec![build_range(format_item_key(*start_index), Some(end_key), false)])
                        .await?;
                }
                (Transaction::Replace { key_index, item }, _) => self.replace_item(*key_index, item).await?,
                (_, CounterEncoding::Value) => self.swap_value(transaction).await?,
                (_, CounterEncoding::Version) => self.increment_version(transaction).await?,
            }
        }
        Ok(())
    }
}

/// Builds the puts of `transaction`, with `counter` as the value of its counter key.
fn build_write(transaction: &Transaction, counter: i64) -> TxnRequest {
    let mut success = vec![build_counter_put(transaction.get_counter_change().0, counter)];
    if let Transaction::Purchase { key_index, item } = transaction {
        success.push(build_put(format_item_key(*key_index), item.clone()));
    }
    TxnRequest { success, ..Default::default() }
}

fn build_put(key: Vec<u8>, value: Vec<u8>) -> RequestOp {
    RequestOp { request_put: Some(PutRequest { key, value }), request_range: None }
}

fn build_counter_put(key_index: u32, counter: i64) -> RequestOp {
    build_put(format_counter_key(key_index), counter.to_be_bytes().to_vec())
}

/// Without `end_index`, the range is one key.
fn build_counter_range(key_index: u32, end_index: Option<u32>, serializable: bool) -> RequestOp {
    build_range(format_counter_key(key_index), end_index.map(format_counter_key), serializable)
}

fn build_range(key: Vec<u8>, end_key: Option<Vec<u8>>, serializable: bool) -> RequestOp {
    let range = RangeRequest { key, range_end: end_key.unwrap_or_default(), serializable };
    RequestOp { request_range: Some(range), request_put: None }
}

fn build_version_compare(key: Vec<u8>, result: i32, version: i64) -> Compare {
    Compare { result, target: TARGET_VERSION, key, version: Some(version) }
}

fn take_entries(response: TxnResponse) -> impl Iterator<Item = KeyValue> {
    response.responses.into_iter().filter_map(|response| response.response_range).flat_map(|range| range.kvs)
}

fn decode_counter(entry: &KeyValue) -> Result<i64> {
    let bytes = entry.value[..].try_into();
    Ok(i64::from_be_bytes(
        bytes.with_context(|| format!("a counter has {} bytes, expected 8", entry.value.len()))?,
    ))
}
