//! Barriers and the exchange of histories between workers, through databases of the cluster itself.
//!
//! At a barrier, each worker sets `[stage, worker]` in one shared database and polls until all keys of the
//! stage exist. Any commit to that database restarts its timeout. Each worker also has an inbox database, to which the others write the records of the
//! databases that it owns.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_client::{DatabaseDefinition, generate_request_id};
use kuroshio_proto::limits::MAX_READ_ENTRY_COUNT;
use kuroshio_proto::{
    Bundle, Check, Entry, Key, KeyRange, Mutation, Outcome, RangeRead, ReadRequest, Value, codec, key,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::arguments::WorkerPosition;
use crate::assignment::Assignment;
use crate::connection::Connection;
use crate::feed_copies::{compute_block_digests, remove_copied_blocks};
use crate::history::{History, Record};
use crate::plan::{DatabaseIndex, Plan};

const HEARTBEATS_PER_TIMEOUT: u32 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The most bytes that one encoded record takes, if it is the only one of its database in a value.
const MAX_RECORD_BYTES: usize = 40;
const RECORDS_PER_VALUE: usize = kuroshio_proto::limits::MAX_VALUE_BYTES / MAX_RECORD_BYTES;
const VALUES_PER_BUNDLE: usize = 3;
const CONCURRENT_UPLOAD_COUNT: usize = 64;
const CONCURRENT_DOWNLOAD_COUNT: usize = 16;

/// The records in one stored value.
type RecordChunk<Records> = Vec<(DatabaseIndex, Records)>;

/// One worker's channel to the other workers of a run.
pub struct Coordinator {
    connection: Arc<dyn Connection>,
    run_id: String,
    position: WorkerPosition,
    timeout: Duration,
}

impl Coordinator {
    /// Creates the barrier database in `first_region`, and this worker's inbox in `worker_region`.
    pub async fn create_channel(
        connection: Arc<dyn Connection>,
        run_id: &str,
        position: WorkerPosition,
        timeout: Duration,
        [first_region, worker_region]: [&str; 2],
    ) -> Result<Self> {
        let coordinator = Self { connection, run_id: run_id.to_owned(), position, timeout };
        let databases = vec![
            DatabaseDefinition::new(coordinator.get_barrier_name(), first_region),
            DatabaseDefinition::new(coordinator.get_inbox_name(position.index), worker_region),
        ];
        coordinator.connection.create_databases(databases).await.context("creating the barrier database")?;
        Ok(coordinator)
    }

    fn get_barrier_name(&self) -> String {
        format!("bench-{}-barrier", self.run_id)
    }

    fn get_inbox_name(&self, worker: usize) -> String {
        format!("bench-{}-inbox-{worker}", self.run_id)
    }

    /// Publishes `value`, waits until every worker has reached `stage`, and returns their values in order.
    pub async fn pass_barrier<T: Serialize + DeserializeOwned>(
        &self,
        stage: &str,
        value: &T,
    ) -> Result<Vec<T>> {
        let WorkerPosition { index, count } = self.position;
        let database = self.get_barrier_name();
        self.insert_values(&database, vec![(key![stage, index as u32], codec::encode(value))]).await?;
        let (mut deadline, mut last_sequence) = (Instant::now() + self.timeout, None);
        loop {
            let mut entries = Vec::new();
            let sequence = self
                .scan_prefix(&database, &key![stage], |page| {
                    entries.extend(page);
                    Ok(())
                })
                .await?;
            let is_missing = |worker: &u32| entries.iter().all(|entry| entry.key != key![stage, *worker]);
            if entries.len() >= count {
                return entries.iter().map(decode_entry).collect();
            }
            if last_sequence.replace(sequence).is_some_and(|last_sequence| last_sequence < sequence) {
                deadline = Instant::now() + self.timeout;
            }
            if Instant::now() >= deadline {
                let workers: Vec<_> = (0..count as u32).filter(is_missing).map(|worker| worker + 1).collect();
                let timeout_s = self.timeout.as_secs();
                bail!(
                    "workers {workers:?} did not reach stage {stage} within --barrier-timeout-s {timeout_s}"
                );
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Awaits `work`, and meanwhile extends the timeout of the workers that wait at a barrier.
    pub async fn send_heartbeats_during<T>(&self, work: impl Future<Output = T>) -> T {
        let send_heartbeats = async {
            loop {
                tokio::time::sleep((self.timeout / HEARTBEATS_PER_TIMEOUT).max(POLL_INTERVAL)).await;
                let bundle = Bundle {
                    checks: Vec::new(),
                    mutations: vec![Mutation::Delete { key: key!["heartbeat"] }],
                };
                // The next heartbeat replaces a failed one.
                let _ = self
                    .connection
                    .commit_bundle(&self.get_barrier_name(), generate_request_id(), bundle, None)
                    .await;
            }
        };
        tokio::select! {
            result = work => result,
            result = send_heartbeats => result,
        }
    }

    /// Sends every record in `history` to the owner of its database, and adds those of the other workers.
    pub async fn exchange_history(
        &self,
        plan: &Plan,
        assignment: &Assignment,
        history: &mut History,
    ) -> Result<()> {
        let own_digests = tokio::task::block_in_place(|| compute_block_digests(history));
        let digests = self.pass_barrier("digested", &own_digests).await?;
        tokio::task::block_in_place(|| {
            remove_copied_blocks(history, own_digests, &digests[..self.position.index])
        });
        let mut outgoing_records = vec![Vec::new(); self.position.count];
        for database in plan.list_databases() {
            let owner = assignment.get_owner(plan, database);
            if owner != self.position.index {
                outgoing_records[owner].push((database, std::mem::take(history.get_records_mut(database))));
            }
        }
        self.upload_records(outgoing_records).await.context("sending the history to the other workers")?;
        self.pass_barrier("uploaded", &()).await?;

        let history = parking_lot::Mutex::new(history);
        let inbox = self.get_inbox_name(self.position.index);
        let add_records = |page: Vec<Entry>| {
            for entry in &page {
                for (database, records) in decode_entry::<RecordChunk<Vec<Record>>>(entry)? {
                    history.lock().get_records_mut(database).extend(records);
                }
            }
            Ok(())
        };
        stream::iter(0..self.position.count as u32)
            .map(async |sender| self.scan_prefix(&inbox, &key![sender], add_records).await.map(drop))
            .buffer_unordered(CONCURRENT_DOWNLOAD_COUNT)
            .try_collect()
            .await
    }

    async fn upload_records(&self, outgoing_records: Vec<RecordChunk<Vec<Record>>>) -> Result<()> {
        let sender = self.position.index as u32;
        let mut uploads = Vec::new();
        for (owner, databases) in outgoing_records.iter().enumerate() {
            let chunks: Vec<_> = split_records(databases).into_iter().zip(0u32..).collect();
            uploads.extend(chunks.chunks(VALUES_PER_BUNDLE).map(|chunks| (owner, chunks.to_vec())));
        }
        // Interleaves the owners, so that the workers do not all write to one inbox at a time.
        uploads.sort_by_key(|(_, chunks)| chunks[0].1);
        stream::iter(uploads)
            .map(async |(owner, chunks)| {
                let values = chunks.iter().map(|(chunk, index)| (key![sender, *index], codec::encode(chunk)));
                self.insert_values(&self.get_inbox_name(owner), values.collect()).await
            })
            .buffer_unordered(CONCURRENT_UPLOAD_COUNT)
            .try_collect()
            .await
    }

    /// Writes keys that must not exist.
    async fn insert_values(&self, database: &str, values: Vec<(Key, Bytes)>) -> Result<()> {
        let mut bundle = Bundle::default();
        for (key, value) in values {
            bundle.checks.push(Check::Versionstamp { key: key.clone(), expected: None });
            bundle.mutations.push(Mutation::Set { key, value: Value::Bytes(value), expiry: None });
        }
        let reply = self.connection.commit_bundle(database, generate_request_id(), bundle, None).await;
        ensure!(
            matches!(reply.with_context(|| format!("writing to {database}"))?.outcome, Outcome::Committed(_)),
            "--run-id {} was already used by a worker {}, expected a new id for each run",
            self.run_id,
            self.position.index + 1
        );
        Ok(())
    }

    /// Returns the sequence number of the last page.
    async fn scan_prefix(
        &self,
        database: &str,
        prefix: &Key,
        mut handle_page: impl FnMut(Vec<Entry>) -> Result<()>,
    ) -> Result<u64> {
        let mut range = KeyRange::from_prefix(prefix);
        loop {
            let ranges =
                vec![RangeRead { range, limit: MAX_READ_ENTRY_COUNT, reverse: false, count_only: false }];
            let response =
                self.connection.read_keys(database, ReadRequest { ranges, ..Default::default() }).await;
            let mut response = response.with_context(|| format!("reading {database}"))?;
            let page =
                response.ranges.pop().with_context(|| format!("a read of {database} returned no range"))?;
            handle_page(page.entries)?;
            let Some(remainder) = page.remainder else { return Ok(response.sequence) };
            range = remainder;
        }
    }
}

fn decode_entry<T: DeserializeOwned>(entry: &Entry) -> Result<T> {
    let Value::Bytes(bytes) = &entry.value else {
        bail!("a worker's message is {:?}, expected bytes", entry.value)
    };
    codec::decode(bytes).context("decoding a worker's message, which needs the same program version")
}

/// Splits records into chunks of at most `RECORDS_PER_VALUE`.
fn split_records(databases: &RecordChunk<Vec<Record>>) -> Vec<RecordChunk<&[Record]>> {
    let mut chunks: Vec<RecordChunk<&[Record]>> = Vec::new();
    let mut free_count = 0;
    for (database, records) in databases {
        for slice in records.chunks(RECORDS_PER_VALUE) {
            if slice.len() > free_count {
                chunks.push(Vec::new());
                free_count = RECORDS_PER_VALUE;
            }
            free_count -= slice.len();
            chunks.last_mut().expect("free_count is positive only after a push").push((*database, slice));
        }
    }
    chunks
}
