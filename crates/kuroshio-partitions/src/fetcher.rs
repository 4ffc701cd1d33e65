//! Reads records of the base for the owner's pipeline.
//!
//! Any replica of a partition may answer, because its control row shows whether its state fits the reader's snapshot. The
//! first request goes to the leader, and a late one is hedged to a follower. Only a strong read proves a mismatch.
//!
//! A fetch that follows its bundle's stamp delays all later bundles. So after one timeout, the fetches from that shard fail
//! at once, until a probe is answered.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join_all, select, try_join_all};
use kuroshio_catalog::CatalogClient;
use kuroshio_proto::{
    BaseError, BaseFetch, BasePage, BaseResult, Consistency, Operation, RequestError, Route, ShardId,
    ShardRequest, UnknownReason,
};
use kuroshio_routing::{CallerMemory, ClusterClient, Submission, create_oneshot_sink, decode_result};
use parking_lot::Mutex;

use crate::PartitionDirectory;
use crate::layout::{PartitionPage, build_format_error, build_partition_read, build_request};

/// The time after which a request is also sent to a follower. It exceeds the p99 of a cold read inside a region.
const HEDGE_DELAY: Duration = Duration::from_millis(8);
/// The requests that earn one hedge, so that hedges add little to an overload.
const REQUESTS_PER_HEDGE: u64 = 10;
const MAX_HEDGE_BURST_COUNT: u64 = 100;
/// The point keys of one request. Their largest rows fit in one result.
const MAX_REQUEST_KEY_COUNT: usize = 256;
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The probes of a shard end after this time without a fetch from it.
const PROBE_IDLE_TIMEOUT_US: u64 = 60_000_000;

/// Performs the [`BaseFetch`]es of one node's replicas.
pub struct BaseFetcher {
    client: CatalogClient,
    directory: Arc<dyn PartitionDirectory>,
    state: Mutex<FetcherState>,
}

#[derive(Default)]
struct FetcherState {
    metrics: FetchMetrics,
    /// The requests that the hedges so far have yet to earn.
    hedge_deficit: u64,
    /// The shards that are being probed, each with the monotonic time of its latest fetch.
    silent_shards: BTreeMap<ShardId, u64>,
}

/// What a [`BaseFetcher`] has done since its start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FetchMetrics {
    /// The fetches that have ended.
    pub fetch_count: u64,
    /// Those that ended with [`BaseError::Unavailable`].
    pub unavailable_count: u64,
    /// Those that ended with [`BaseError::Mismatch`].
    pub mismatch_count: u64,
    /// The first requests to partitions. One serves several fetches.
    pub request_count: u64,
    /// The copies of those that went to a follower.
    pub hedge_count: u64,
}

/// The reason that a read has no acceptable page.
enum ReadFailure {
    Mismatch,
    /// The shard has answered with an error.
    Refusal(RequestError),
    Timeout(RequestError),
}

/// Groups the fetches that one request can serve.
fn group_fetches(mut fetches: Vec<BaseFetch>) -> Vec<Vec<BaseFetch>> {
    let get_key = |fetch: &BaseFetch| {
        (fetch.partition.route.database, fetch.base_id.0, fetch.frozen_id.map(|id| id.0), fetch.timeout_ms)
    };
    fetches.sort_by_key(get_key);
    let (mut groups, mut key_count) = (Vec::<Vec<BaseFetch>>::new(), 0);
    for fetch in fetches {
        key_count += fetch.keys.len();
        // The ranges of a request share one page, so they would starve each other.
        let can_join = |first: &BaseFetch| {
            (get_key(first), &first.partition.range) == (get_key(&fetch), &fetch.partition.range)
                && fetch.ranges.is_empty()
                && key_count <= MAX_REQUEST_KEY_COUNT
        };
        match groups.last_mut().filter(|group| can_join(&group[0])) {
            Some(group) => group.push(fetch),
            None => {
                key_count = fetch.keys.len();
                groups.push(vec![fetch]);
            }
        }
    }
    groups
}

impl BaseFetcher {
    /// Creates the fetcher of a node.
    pub fn new(cluster: Arc<dyn ClusterClient>, directory: Arc<dyn PartitionDirectory>) -> Self {
        Self { client: CatalogClient::new(cluster), directory, state: Mutex::default() }
    }

    /// Returns the counters.
    pub fn get_metrics(&self) -> FetchMetrics {
        self.state.lock().metrics
    }

    /// Gives the id and the result of each of `fetches` to `deliver_results`, once and as soon as it has ended. After a
    /// timeout, it returns only when its probes have ended.
    pub async fn perform_fetches(
        &self,
        fetches: Vec<BaseFetch>,
        deliver_results: impl Fn(Vec<(u64, BaseResult)>),
    ) {
        join_all(group_fetches(fetches).into_iter().map(|group| self.perform_group(group, &deliver_results)))
            .await;
    }

    async fn perform_group(&self, group: Vec<BaseFetch>, deliver_results: &impl Fn(Vec<(u64, BaseResult)>)) {
        let route = self.directory.locate_partition(&group[0].partition);
        let is_silent =
            self.state.lock().silent_shards.get_mut(&route.shard).map(|us| *us = self.read_time_us());
        let describe_error = |cause: &dyn std::fmt::Display| {
            BaseError::Unavailable(format!("a partition on shard {} is unavailable: {cause}", route.shard))
        };
        let mut starts_probes = false;
        let result = match is_silent {
            Some(()) => Err(describe_error(&"an earlier fetch has timed out")),
            None => self.read_group(route, &group).await.map_err(|failure| match failure {
                ReadFailure::Mismatch => BaseError::Mismatch,
                ReadFailure::Refusal(error) => describe_error(&error),
                ReadFailure::Timeout(error) => {
                    starts_probes =
                        self.state.lock().silent_shards.insert(route.shard, self.read_time_us()).is_none();
                    describe_error(&error)
                }
            }),
        };
        self.record_result(&result, group.len() as u64);
        deliver_results(match result {
            // Only the first fetch of a group has ranges.
            Ok(BasePage { values, mut ranges }) => {
                let mut values = values.into_iter();
                let take_page = |fetch: &BaseFetch| {
                    let values = values.by_ref().take(fetch.keys.len()).collect();
                    (fetch.id, Ok(BasePage { values, ranges: std::mem::take(&mut ranges) }))
                };
                group.iter().map(take_page).collect()
            }
            Err(error) => group.iter().map(|fetch| (fetch.id, Err(error.clone()))).collect(),
        });
        if starts_probes {
            self.probe_shard(route).await;
        }
    }

    fn record_result(&self, result: &BaseResult, fetch_count: u64) {
        let metrics = &mut self.state.lock().metrics;
        metrics.fetch_count += fetch_count;
        match result {
            Ok(_) => {}
            Err(BaseError::Mismatch) => metrics.mismatch_count += fetch_count,
            Err(BaseError::Unavailable(_)) => metrics.unavailable_count += fetch_count,
        }
    }

    /// Returns the values of the keys of all fetches, and the ranges of the first.
    async fn read_group(&self, route: Route, group: &[BaseFetch]) -> Result<BasePage, ReadFailure> {
        let keys = Vec::from_iter(group.iter().flat_map(|fetch| &fetch.keys).cloned());
        let deadline_us = self.read_time_us()
            + self.extend_timeout(route, Duration::from_millis(group[0].timeout_ms.into())).as_micros()
                as u64;
        // Each request is checked on its own, so they need not come from one state.
        let request_count = keys.len().div_ceil(MAX_REQUEST_KEY_COUNT).max(1);
        let mut key_chunks = keys.chunks(MAX_REQUEST_KEY_COUNT);
        let reads = (0..request_count).map(|index| {
            let (keys, ranges) = (key_chunks.next().unwrap_or_default(), &group[0].ranges[..]);
            let ranges = if index == 0 { ranges } else { &[] };
            let build_read = move |consistency| {
                build_request(route, &Operation::Read(build_partition_read(keys, ranges, consistency)))
            };
            async move {
                let page = self.read_page(build_read, group, deadline_us).await?;
                match (page.values.len(), page.ranges.len()) == (keys.len(), ranges.len()) {
                    true => Ok(page),
                    false => {
                        Err(ReadFailure::Refusal(build_format_error("it does not match its read").into()))
                    }
                }
            }
        });
        let pages = try_join_all(Vec::from_iter(reads)).await?.into_iter();
        let append_page = |mut first: BasePage, page: BasePage| {
            first.values.extend(page.values);
            first
        };
        Ok(pages.reduce(append_page).expect("a group has at least one request"))
    }

    /// Repeats the request of `build_read` until a control row permits all fetches of `group`.
    async fn read_page(
        &self,
        build_read: impl Fn(Consistency) -> ShardRequest,
        group: &[BaseFetch],
        deadline_us: u64,
    ) -> Result<BasePage, ReadFailure> {
        let (mut consistency, mut failure_count) = (Consistency::Eventual, 0);
        loop {
            let timeout = Duration::from_micros(deadline_us.saturating_sub(self.read_time_us()));
            let result = match (consistency, failure_count) {
                (Consistency::Eventual, 0) => self.send_hedged_read(build_read(consistency), timeout).await,
                (Consistency::Strong, _) => self.send_read(build_read(consistency), timeout).await,
                // Another replica may have the memory that the previous one lacked.
                _ => {
                    let request =
                        ShardRequest { prefers_follower: failure_count % 2 == 1, ..build_read(consistency) };
                    self.send_read(request, timeout).await
                }
            };
            match result {
                Ok(PartitionPage { control_row: Some(row), records })
                    if group.iter().all(|fetch| row.permits_fetch(fetch)) =>
                {
                    return Ok(records);
                }
                Err(RequestError::Unknown(error)) if error.reason.is_retryable() => {
                    let backoff_us = 1000 << failure_count.min(7);
                    if self.read_time_us() + backoff_us >= deadline_us {
                        return Err(match error.reason {
                            UnknownReason::Overloaded => ReadFailure::Refusal(error.into()),
                            _ => ReadFailure::Timeout(error.into()),
                        });
                    }
                    self.client.get_cluster().sleep_for(Duration::from_micros(backoff_us)).await;
                    failure_count += 1;
                }
                // The replica may lag.
                _ if consistency == Consistency::Eventual => consistency = Consistency::Strong,
                // A later map has removed the partition.
                Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound => {
                    return Err(ReadFailure::Mismatch);
                }
                Err(error) => return Err(ReadFailure::Refusal(error)),
                Ok(_) => return Err(ReadFailure::Mismatch),
            }
        }
    }

    /// Returns the first page that `request` or its hedge yields.
    async fn send_hedged_read(
        &self,
        request: ShardRequest,
        timeout: Duration,
    ) -> Result<PartitionPage, RequestError> {
        let hedge = ShardRequest { prefers_follower: true, ..request.clone() };
        let mut first = pin!(self.send_read(request, timeout));
        {
            let mut state = self.state.lock();
            state.metrics.request_count += 1;
            state.hedge_deficit = state.hedge_deficit.saturating_sub(1);
        }
        if let Some(result) = self.client.run_with_timeout(HEDGE_DELAY, &mut first).await {
            return result;
        }
        if !self.try_acquire_hedge() {
            return first.await;
        }
        match select(first, pin!(self.send_read(hedge, timeout.saturating_sub(HEDGE_DELAY)))).await {
            Either::Left((Ok(page), _)) | Either::Right((Ok(page), _)) => Ok(page),
            Either::Left((Err(_), hedge)) => hedge.await,
            Either::Right((Err(_), first)) => first.await,
        }
    }

    fn try_acquire_hedge(&self) -> bool {
        let mut state = self.state.lock();
        let has_budget = state.hedge_deficit < MAX_HEDGE_BURST_COUNT * REQUESTS_PER_HEDGE;
        if has_budget {
            state.hedge_deficit += REQUESTS_PER_HEDGE;
            state.metrics.hedge_count += 1;
        }
        has_budget
    }

    async fn send_read(
        &self,
        request: ShardRequest,
        timeout: Duration,
    ) -> Result<PartitionPage, RequestError> {
        let (sink, delivery) = create_oneshot_sink(CallerMemory::UNLIMITED);
        self.client.get_cluster().submit_requests(vec![Submission { tag: 0, request }], timeout, sink);
        Ok(PartitionPage::from_response(decode_result(&delivery.await.result)?)?)
    }

    /// Ends the silence of the shard of `route` once it answers, or no fetch needs it.
    async fn probe_shard(&self, route: Route) {
        let probe =
            build_request(route, &Operation::Read(build_partition_read(&[], &[], Consistency::Eventual)));
        let is_needed =
            || self.state.lock().silent_shards[&route.shard] + PROBE_IDLE_TIMEOUT_US > self.read_time_us();
        while let Err(RequestError::Unknown(error)) =
            self.send_read(probe.clone(), self.extend_timeout(route, PROBE_TIMEOUT)).await
            && error.reason.is_retryable()
            && is_needed()
        {
            self.client.sleep_backoff(0).await;
        }
        self.state.lock().silent_shards.remove(&route.shard);
    }

    /// Adds the trips to a partition in another region, as during a move: those of two reads, and of a read barrier.
    fn extend_timeout(&self, route: Route, timeout: Duration) -> Duration {
        timeout + 3 * self.directory.get_round_trip(route.shard)
    }

    fn read_time_us(&self) -> u64 {
        self.client.get_cluster().read_clock().monotonic_us
    }
}
