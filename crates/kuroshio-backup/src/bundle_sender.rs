//! Sends the bundles of a load.
//!
//! A load outlasts outages, also one after which the shard resumes without its latest commits. So every bundle with keys
//! adds 1 to a counter in the database, whose value the last bundle checks.

use std::time::Instant;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use kuroshio_client::{BundleBuilder, CommitOutcome, NotCommitted};
use kuroshio_proto::limits::{MAX_BUNDLE_BYTES, MAX_VALUE_BYTES};
use kuroshio_proto::transfer::build_load_key;
use kuroshio_proto::{
    Bundle, Check, Commit, Key, Mutation, ReadRequest, RejectionReason, RequestId, UnknownReason, Value, key,
};

use crate::Connection;

/// The chunks of a record that fit in one bundle with their keys.
const BUNDLE_CHUNK_COUNT: usize = MAX_BUNDLE_BYTES / MAX_VALUE_BYTES - 1;

/// The time of a majority of the catalog's voters. The clock of this machine may be wrong.
#[derive(Clone, Copy)]
pub(crate) struct ClusterClock {
    pub start_time_ms: u64,
    start_instant: Instant,
}

impl ClusterClock {
    pub async fn fetch_clock(connection: &Connection) -> Result<Self> {
        let start_time_ms =
            connection.send_request(|client| async move { client.get_cluster_time_ms().await }).await?;
        Ok(Self { start_time_ms, start_instant: Instant::now() })
    }

    pub fn generate_request_id(self) -> RequestId {
        let time_ms = self.start_time_ms + self.start_instant.elapsed().as_millis() as u64;
        RequestId::from_time(time_ms, &rand::random())
    }
}

#[derive(Clone)]
pub(crate) struct BundleSender {
    pub connection: Connection,
    pub load_id: u64,
    pub clock: ClusterClock,
    pub count_key: Key,
}

fn require_commit(outcome: CommitOutcome) -> Result<Commit> {
    match outcome {
        CommitOutcome::Committed(commit) => Ok(commit),
        CommitOutcome::NotCommitted(cause) => Err(cause).context("the database refused a bundle"),
        CommitOutcome::Unknown { cause, .. } => Err(cause).context("a bundle has no outcome"),
    }
}

impl BundleSender {
    fn start_bundle(&self) -> BundleBuilder {
        BundleBuilder::new().check_absent(build_load_key(self.load_id))
    }

    async fn send_bundle(&self, request_id: &RequestId, bundle: &Bundle) -> Result<CommitOutcome> {
        let outcome = self.connection.send_request(|client| async move {
            let database = client.get_database(self.connection.get_name());
            Ok(database.commit_with_id(request_id.clone(), bundle.clone()).await)
        });
        Ok(outcome.await?)
    }

    async fn commit_bundle(&self, bundle: Bundle) -> Result<Commit> {
        require_commit(self.send_bundle(&self.clock.generate_request_id(), &bundle).await?)
    }

    /// Returns the term of the commit.
    async fn commit_counted_bundle(&self, mutations: Vec<Mutation>) -> Result<u16> {
        let mut bundle = Bundle::from(self.start_bundle().add_to_counter(self.count_key.clone(), 1));
        bundle.mutations.extend(mutations);
        Ok(self.commit_bundle(bundle).await?.versionstamp.term)
    }

    /// Commits `mutations`, uploads the records of `request_ids`, and returns the amount that it added to the counter.
    pub async fn commit_batch(
        &self,
        mutations: Vec<Mutation>,
        request_ids: &[(RequestId, Vec<u8>)],
    ) -> Result<i64> {
        let (mut term, mut bundle_count) = (self.commit_counted_bundle(mutations).await?, 1);
        // The bundle of an id changes no key. Between two counted bundles of one term, it is lost only with the second.
        let mut is_counted = request_ids.is_empty();
        while !is_counted {
            let uploads = request_ids.iter().map(|(id, record)| self.upload_record(id, record));
            let removals =
                try_join_all(uploads).await?.into_iter().flatten().map(|key| Mutation::Delete { key });
            let next_term = self.commit_counted_bundle(removals.collect()).await?;
            (is_counted, term, bundle_count) = (next_term == term, next_term, bundle_count + 1);
        }
        Ok(bundle_count)
    }

    /// Sends a [record upload](kuroshio_proto::transfer). Returns the temporary keys, which the caller removes.
    async fn upload_record(&self, request_id: &RequestId, record: &[u8]) -> Result<Vec<Key>> {
        let build_value = |chunk: &[u8]| Value::Bytes(chunk.to_vec().into());
        let (chunks, load_key) =
            (Vec::from_iter(record.chunks(MAX_VALUE_BYTES)), build_load_key(self.load_id));
        let (stored_chunks, last_chunks) = chunks.split_at(chunks.len().saturating_sub(BUNDLE_CHUNK_COUNT));
        let mut upload = Bundle::from(last_chunks.iter().fold(self.start_bundle(), |bundle, chunk| {
            bundle.set_value(load_key.clone(), build_value(chunk))
        }));
        let keys: Vec<_> = stored_chunks
            .iter()
            .map(|_| load_key.append_bytes(&key![rand::random::<u128>().to_string()]))
            .collect();
        let writes = keys.iter().zip(stored_chunks).map(|(key, chunk)| {
            self.commit_bundle(self.start_bundle().set_value(key.clone(), build_value(chunk)).into())
        });
        for (key, commit) in keys.iter().zip(try_join_all(writes).await?) {
            upload.checks.push(Check::Versionstamp { key: key.clone(), expected: Some(commit.versionstamp) });
        }
        // The answer comes from the restored record, whose bundle is another one. An expired UUIDv7 may also be behind the
        // horizon, and is then never executed.
        match self.send_bundle(request_id, &upload).await? {
            CommitOutcome::Unknown { cause, .. }
                if matches!(
                    cause.reason,
                    UnknownReason::RequestIdConflict | UnknownReason::RequestIdExpired
                ) => {}
            CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection))
                if rejection.reason == RejectionReason::Cancelled => {}
            outcome => {
                require_commit(outcome)?;
                bail!(
                    "the cluster cannot restore request id {request_id}, because it runs an earlier release"
                );
            }
        }
        Ok(keys)
    }

    /// Advances the database's commit time to the cluster's time, with an empty commit.
    pub async fn advance_time(&self) -> Result<Commit> {
        self.commit_bundle(self.start_bundle().into()).await
    }

    pub async fn read_bundle_count(&self) -> Result<i64> {
        let keys = vec![build_load_key(self.load_id), self.count_key.clone()];
        let mut response = self.connection.send_read(&ReadRequest { keys, ..ReadRequest::default() }).await?;
        let value = response.entries.pop().flatten().map(|entry| entry.value);
        Ok(if let Some(Value::Int(count)) = value { count } else { 0 })
    }

    /// Returns `false`, and changes nothing, if the counter is below `expected_count`. A repetition under `request_id`
    /// checks the counter again if the shard has lost the removal.
    pub async fn remove_counter(&self, request_id: &RequestId, expected_count: i64) -> Result<bool> {
        let bundle = self.start_bundle().check_at_least(self.count_key.clone(), expected_count);
        let bundle =
            Bundle { mutations: vec![Mutation::Delete { key: self.count_key.clone() }], ..bundle.into() };
        match self.send_bundle(request_id, &bundle).await? {
            CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection))
                if rejection.reason == RejectionReason::CheckFailed =>
            {
                Ok(false)
            }
            outcome => require_commit(outcome).map(|_| true),
        }
    }
}
