//! Reads and writes of the catalog database, and bulk operations on any shard.
//!
//! Every failure of the catalog database but `DiskFull` becomes `Unavailable`. In particular its own `DatabaseNotFound`,
//! before the bootstrap, must never reach a client as the answer about another database.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{self, Either};
use kuroshio_proto::limits::{MAX_CHECK_COUNT, MAX_READ_KEY_COUNT};
use kuroshio_proto::{
    Bounds, Bundle, Check, Commit, CounterOperation, DatabaseId, Entry, FencedRoute, Key, KeyRange, Mutation,
    MutationResult, Now, Operation, OperationResult, Outcome, RangeRead, ReadRequest, ReadResponse,
    RejectionReason, RequestError, RequestId, Response, Route, ShardId, ShardRequest, Unknown, UnknownReason,
    Value, Versionstamp,
};
use kuroshio_routing::{ClusterClient, Delivery, ResultSink, Submission, decode_result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::change_scope::get_current_authentication;
use crate::cluster_clock::ClusterClock;
use crate::record::Record;

pub(crate) const CATALOG_ROUTE: Route = Route { shard: ShardId::CATALOG, database: DatabaseId::CATALOG };
/// The timeout of a read on which a client's request waits.
pub(crate) const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);
/// The timeout of each window of a bulk operation.
pub(crate) const WINDOW_TIMEOUT: Duration = Duration::from_secs(15);
/// The bounds on the size of the operations that one bulk call keeps in flight.
const MIN_WINDOW_BYTES: usize = 128 << 10;
const MAX_WINDOW_BYTES: usize = 4 << 20;
/// The size that each operation adds to a window, beyond its encoding.
const OPERATION_OVERHEAD_BYTES: usize = 128;
/// A window that completes sooner is doubled, and one that takes twice as long is halved.
const WINDOW_TARGET_US: u64 = 600_000;

/// A record with the versionstamp that a compare-and-swap must check.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Stored<T> {
    pub(crate) record: T,
    pub(crate) versionstamp: Versionstamp,
}

impl Stored<Record> {
    pub(crate) fn convert_record<T>(self, convert: fn(Record) -> Option<T>) -> Option<Stored<T>> {
        Some(Stored { record: convert(self.record)?, versionstamp: self.versionstamp })
    }
}

/// One page of a range of the catalog.
pub(crate) struct Page {
    pub(crate) sequence: u64,
    pub(crate) entries: Vec<Entry>,
    pub(crate) remainder: Option<KeyRange>,
}

/// Calls shards for the control plane, with retries, and request ids that follow the cluster's time.
#[derive(Clone)]
pub struct CatalogClient {
    pub(crate) cluster: Arc<dyn ClusterClient>,
    clock: Arc<Mutex<ClusterClock>>,
    /// The lead of the catalog's time over `clock` when the catalog last refused an id as expired.
    pub(crate) catalog_lead_ms: Arc<Mutex<u64>>,
}

pub(crate) fn build_catalog_error(cause: impl Display) -> Unknown {
    Unknown::new(UnknownReason::Unavailable, format!("the catalog is unavailable: {cause}"))
}

fn convert_commit_error(error: RequestError) -> Unknown {
    match error {
        RequestError::Unknown(error) if error.reason == UnknownReason::DiskFull => error,
        error => build_catalog_error(error),
    }
}

/// Returns the error for a response of another type than its operation has.
pub fn build_response_type_error() -> Unknown {
    build_catalog_error("the response does not match the operation")
}

/// Returns the value that the counter mutation at `index` of `commit` has left.
pub(crate) fn get_counter_result(commit: &Commit, index: usize) -> Result<u64, Unknown> {
    match commit.results.get(index) {
        Some(&MutationResult::Value(Value::Int(counter))) => Ok(counter as u64),
        _ => Err(build_response_type_error()),
    }
}

/// Returns the addition to [`Record::InsertedNameCount`], if `writes` insert database names.
fn build_name_addition(writes: &[(Option<Versionstamp>, Record)], max: Option<i64>) -> Option<Mutation> {
    let name_count = writes.iter().filter(|write| matches!(write, (None, Record::Database(_)))).count();
    (name_count > 0).then(|| Mutation::Counter {
        key: Record::InsertedNameCount(0).build_key(),
        operation: CounterOperation::Add(name_count as i64, Bounds { max, ..Bounds::default() }),
        expiry: None,
    })
}

/// Returns the size of the window after one of `previous_bytes` that took `elapsed_us`.
fn compute_window_bytes(previous_bytes: usize, elapsed_us: u64) -> usize {
    let size_bytes = match elapsed_us / WINDOW_TARGET_US {
        // A shard is down, so each further window may cost another timeout.
        _ if Duration::from_micros(elapsed_us) >= WINDOW_TIMEOUT => MAX_WINDOW_BYTES,
        0 => 2 * previous_bytes,
        1 => previous_bytes,
        _ => previous_bytes / 2,
    };
    size_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
}

impl CatalogClient {
    /// Creates a client whose time starts at the node's wall clock.
    pub fn new(cluster: Arc<dyn ClusterClient>) -> Self {
        let now = cluster.read_clock();
        Self {
            cluster,
            clock: Arc::new(Mutex::new(ClusterClock::new(now.wall_ms, now))),
            catalog_lead_ms: Arc::default(),
        }
    }

    /// Returns the access to shards, clocks and randomness.
    pub fn get_cluster(&self) -> &dyn ClusterClient {
        &*self.cluster
    }

    /// Takes the commit time of a reply that has just arrived.
    pub fn observe_commit_time(&self, commit_time_ms: u64) {
        *self.clock.lock() = ClusterClock::new(commit_time_ms, self.cluster.read_clock());
    }

    pub(crate) fn estimate_time_ms(&self) -> u64 {
        let now = self.cluster.read_clock();
        self.clock.lock().estimate_time_ms(now)
    }

    /// See [`ClusterClock::estimate_compared_time_ms`].
    pub(crate) fn estimate_compared_time_ms(&self, now: Now) -> u64 {
        self.clock.lock().estimate_compared_time_ms(now)
    }

    pub(crate) fn generate_random_bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.cluster.fill_random(&mut bytes);
        bytes
    }

    /// Returns a random number in `0..bound`.
    pub fn generate_random_below(&self, bound: u64) -> u64 {
        u64::from_le_bytes(self.generate_random_bytes()) % bound
    }

    /// Returns up to `count` random elements of `values`.
    pub(crate) fn sample_values<T>(&self, mut values: Vec<T>, count: usize) -> impl Iterator<Item = T> {
        (0..count.min(values.len()))
            .map(move |_| values.swap_remove(self.generate_random_below(values.len() as u64) as usize))
    }

    /// Returns the time until the wall clock plus `lead_ms` is a multiple of `interval_ms`, but at least a quarter of
    /// the interval. Nodes that wait this long act together, so their requests share wake-ups and fsyncs.
    pub fn compute_aligned_delay_ms(&self, interval_ms: u32, lead_ms: u64) -> u32 {
        let phase_ms = (self.cluster.read_clock().wall_ms + lead_ms) % u64::from(interval_ms);
        (interval_ms - phase_ms as u32).max(interval_ms / 4)
    }

    /// Sleeps for a random time that doubles with `attempt_index`, from 25..50 ms up to 400..800 ms.
    pub async fn sleep_backoff(&self, attempt_index: u32) {
        let minimum_ms = 25 << attempt_index.min(4);
        self.cluster
            .sleep_for(Duration::from_millis(minimum_ms + self.generate_random_below(minimum_ms)))
            .await;
    }

    /// Returns the output of `task`, or `None` if it has not completed after `timeout`.
    pub async fn run_with_timeout<T>(&self, timeout: Duration, task: impl Future<Output = T>) -> Option<T> {
        match future::select(std::pin::pin!(task), self.cluster.sleep_for(timeout)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// Performs the requests in windows, and returns their results in order. Routers repeat the requests of a
    /// window that takes seconds, which overloads a slow leader or link further, so the size follows the duration.
    pub(crate) async fn call_requests(&self, requests: &[ShardRequest]) -> Vec<OperationResult> {
        let mut results = Vec::with_capacity(requests.len());
        let mut window_bytes = MIN_WINDOW_BYTES;
        while results.len() < requests.len() {
            let remaining = &requests[results.len()..];
            let (mut request_count, mut size_bytes) = (0, 0);
            while request_count < remaining.len() && size_bytes < window_bytes {
                size_bytes += remaining[request_count].operation.len() + OPERATION_OVERHEAD_BYTES;
                request_count += 1;
            }
            let start_us = self.cluster.read_clock().monotonic_us;
            let window_results = self.call_window(&remaining[..request_count], WINDOW_TIMEOUT).await;
            window_bytes =
                compute_window_bytes(window_bytes, self.cluster.read_clock().monotonic_us - start_us);
            results.extend(window_results);
        }
        results
    }

    /// Submits all requests at once, and repeats those with a retryable error until `timeout`.
    pub async fn call_window(&self, requests: &[ShardRequest], timeout: Duration) -> Vec<OperationResult> {
        let deadline_us = self.cluster.read_clock().monotonic_us + timeout.as_micros() as u64;
        let shutdown = Unknown::new(UnknownReason::Unavailable, "the node is shutting down");
        let mut results: Vec<OperationResult> = vec![Err(shutdown.into()); requests.len()];
        let mut open_indexes: Vec<usize> = (0..requests.len()).collect();
        for attempt_index in 0.. {
            let remaining_us = deadline_us.saturating_sub(self.cluster.read_clock().monotonic_us);
            if remaining_us == 0 {
                break;
            }
            let submissions = open_indexes
                .iter()
                .map(|&index| Submission { tag: index as u64, request: requests[index].clone() })
                .collect();
            // The channel holds at most one result per submission.
            let (sender, mut receiver) = mpsc::unbounded();
            let sink = Arc::new(ChannelSink(sender));
            self.cluster.submit_requests(submissions, Duration::from_micros(remaining_us), sink);
            let mut result_count = 0;
            while result_count < open_indexes.len()
                && let Some(batch) = receiver.next().await
            {
                result_count += batch.len();
                for Delivery { tag, result, .. } in batch {
                    results[tag as usize] = decode_result(&result);
                }
            }
            open_indexes.retain(|&index| {
                matches!(&results[index], Err(RequestError::Unknown(error)) if error.reason.is_retryable()
                    // The catalog's disks get no space within the timeout.
                    && (error.reason, requests[index].route) != (UnknownReason::DiskFull, CATALOG_ROUTE))
            });
            if open_indexes.is_empty() {
                break;
            }
            self.sleep_backoff(attempt_index).await;
        }
        results
    }

    /// Reads any number of keys with strong consistency, from one snapshot per 1,000 keys.
    pub(crate) async fn read_records(&self, keys: &[Key]) -> Result<Vec<Option<Stored<Record>>>, Unknown> {
        let requests: Vec<_> = keys
            .chunks(MAX_READ_KEY_COUNT)
            .map(|keys| Operation::Read(ReadRequest { keys: keys.to_vec(), ..ReadRequest::default() }))
            .map(|operation| ShardRequest::new(CATALOG_ROUTE, &operation))
            .collect();
        let results = if requests.len() == 1 {
            self.call_window(&requests, LOOKUP_TIMEOUT).await
        } else {
            self.call_requests(&requests).await
        };
        let mut records = Vec::with_capacity(keys.len());
        for result in results {
            let Response::Read(response) = result.map_err(build_catalog_error)? else {
                return Err(build_response_type_error());
            };
            for entry in response.entries {
                records.push(match entry {
                    Some(Entry { key, value, versionstamp, .. }) => {
                        Record::decode_entry(&key, &value)?.map(|record| Stored { record, versionstamp })
                    }
                    None => None,
                });
            }
        }
        if records.len() != keys.len() {
            return Err(build_response_type_error());
        }
        Ok(records)
    }

    /// Reads up to `limit` entries of `range` with strong consistency.
    pub(crate) async fn read_page(&self, range: KeyRange, limit: u32) -> Result<Page, Unknown> {
        let ranges = vec![RangeRead { range, limit, reverse: false, count_only: false }];
        let mut response = self.read_catalog(ReadRequest { ranges, ..ReadRequest::default() }).await?;
        let range = response.ranges.pop().ok_or_else(build_response_type_error)?;
        Ok(Page { sequence: response.sequence, entries: range.entries, remainder: range.remainder })
    }

    pub(crate) async fn read_catalog(&self, request: ReadRequest) -> Result<ReadResponse, Unknown> {
        let request = ShardRequest::new(CATALOG_ROUTE, &Operation::Read(request));
        match self.call_requests(&[request]).await.remove(0).map_err(build_catalog_error)? {
            Response::Read(response) => Ok(response),
            _ => Err(build_response_type_error()),
        }
    }

    /// Returns a commit of `bundle` under a new request id.
    pub fn build_commit(&self, bundle: Bundle) -> Operation {
        self.build_commit_at(self.estimate_time_ms(), bundle)
    }

    fn build_commit_at(&self, time_ms: u64, bundle: Bundle) -> Operation {
        Operation::new_commit(RequestId::from_time(time_ms, &self.generate_random_bytes()), bundle)
    }

    /// Commits independent bundles. A result is `Ok(None)` if a check or the bound of a counter failed.
    async fn commit_bundles(&self, mut bundles: Vec<Bundle>) -> Vec<Result<Option<Commit>, Unknown>> {
        bundles.iter_mut().for_each(|bundle| bundle.mutations.extend(self.build_digest_mutations()));
        let route = FencedRoute { authentication: get_current_authentication(), ..CATALOG_ROUTE.into() };
        let time_ms = self.estimate_time_ms() + *self.catalog_lead_ms.lock();
        let requests: Vec<_> = bundles
            .into_iter()
            .map(|bundle| ShardRequest::new(route, &self.build_commit_at(time_ms, bundle)))
            .collect();
        let results = self.call_requests(&requests).await;
        self.correct_catalog_lead(&results).await;
        results
            .into_iter()
            .map(|result| match result.map_err(convert_commit_error)? {
                Response::Outcome(Outcome::Committed(commit)) => Ok(Some(commit)),
                Response::Outcome(Outcome::NotCommitted(rejection)) => match rejection.reason {
                    RejectionReason::CheckFailed | RejectionReason::OutOfBounds => Ok(None),
                    reason => Err(build_catalog_error(format_args!("it rejected a write with {reason:?}"))),
                },
                _ => Err(build_response_type_error()),
            })
            .collect()
    }

    /// Commits one bundle. The result is `Ok(None)` if a check failed.
    pub(crate) async fn commit_bundle(&self, bundle: Bundle) -> Result<Option<Commit>, Unknown> {
        self.commit_bundles(vec![bundle]).await.remove(0)
    }

    /// Writes each record if its key has the expected versionstamp, and returns the new versionstamps. Records
    /// share bundles, so a result is `Ok(None)` also if only another record's check failed.
    pub(crate) async fn swap_records(
        &self,
        writes: &[(Option<Versionstamp>, Record)],
    ) -> Vec<Result<Option<Versionstamp>, Unknown>> {
        self.swap_checked_records(writes, None, None).await
    }

    /// Like [`Self::swap_records`]. A bundle that would raise [`Record::InsertedNameCount`] above `max_inserted_count`
    /// has the result `Ok(None)`. Insertions fail at the disk reserve.
    pub(crate) async fn swap_limited_records(
        &self,
        writes: &[(Option<Versionstamp>, Record)],
        max_inserted_count: Option<i64>,
    ) -> Vec<Result<Option<Versionstamp>, Unknown>> {
        let has_insertion = writes.iter().any(|(expected, _)| expected.is_none());
        self.swap_checked_records(writes, max_inserted_count, has_insertion.then(Check::for_catalog_growth))
            .await
    }

    /// Adds `shared_check` to each bundle.
    async fn swap_checked_records(
        &self,
        writes: &[(Option<Versionstamp>, Record)],
        max_inserted_count: Option<i64>,
        shared_check: Option<Check>,
    ) -> Vec<Result<Option<Versionstamp>, Unknown>> {
        let bundle_write_count = MAX_CHECK_COUNT - usize::from(shared_check.is_some());
        let bundles = writes.chunks(bundle_write_count).map(|writes| Bundle {
            checks: writes
                .iter()
                .map(|(expected, record)| Check::Versionstamp {
                    key: record.build_key(),
                    expected: *expected,
                })
                .chain(shared_check.clone())
                .collect(),
            mutations: (writes.iter().map(|(_, record)| record.build_mutation()))
                .chain(build_name_addition(writes, max_inserted_count))
                .collect(),
        });
        let bundles = bundles.collect();
        let results = self.commit_bundles(bundles).await.into_iter();
        results
            .map(|result| result.map(|commit| commit.map(|commit| commit.versionstamp)))
            .flat_map(|result| std::iter::repeat_n(result, bundle_write_count))
            .take(writes.len())
            .collect()
    }
}

struct ChannelSink(mpsc::UnboundedSender<Vec<Delivery>>);

impl ResultSink for ChannelSink {
    fn deliver_results(&self, results: Vec<Delivery>) {
        // The caller may have been cancelled.
        let _ = self.0.unbounded_send(results);
    }

    fn is_cancelled(&self) -> bool {
        self.0.is_closed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_its_duration() {
        let mut window_bytes = MIN_WINDOW_BYTES;
        let sizes_kib = [300, 300, 900, 2_000, 2_000, 2_000, 15_000, 300].map(|elapsed_ms| {
            window_bytes = compute_window_bytes(window_bytes, elapsed_ms * 1000);
            window_bytes >> 10
        });
        assert_eq!(sizes_kib, [256, 512, 512, 256, 128, 128, 4096, 4096]);
    }
}
