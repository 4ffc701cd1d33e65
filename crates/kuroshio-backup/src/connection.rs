//! A connection to one database that outlasts the loss of a region.
//!
//! While a request is unanswered, or a listing lacks the catalog or a head, new connections probe the regions. A slow request is
//! therefore sent again only if the region that serves the most of those has changed. A follower also leaves a region whose
//! nodes are all paused, without such a search.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::future::{join, select_ok};
use futures::stream::FuturesOrdered;
use futures::{StreamExt, stream};
use kuroshio_client::{Client, ClientConfig, ConnectError, DatabaseDescription, DatabaseRecord};
use kuroshio_grpc::v1::{DatabaseHead, HeadPage, ListHeadsRequest};
use kuroshio_progress::print_notice;
use kuroshio_proto::limits::MAX_READ_ENTRY_COUNT;
use kuroshio_proto::transfer::DeletionChecksums;
use kuroshio_proto::{
    ChangesRequest, ChangesResponse, ReadRequest, ReadResponse, RequestError, Unknown, UnknownReason,
};
use tokio::sync::{Mutex, OnceCell, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::stall::StallDetector;

/// The time without an answer after which the regions are probed, and the pause between two such searches.
pub const FAILOVER_DELAY: Duration = Duration::from_secs(3);
const MIN_PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// Four times the highest round-trip time that a cluster permits.
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(20);
/// The time for which only the preferred region is probed.
const PROBE_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The time without an answer after which a follower checks whether its region is paused.
const PAUSE_CHECK_DELAY: Duration = Duration::from_millis(250);
/// The time for which a backup waits for a description that needs the catalog.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_DESCRIPTION_COUNT: usize = 8;

/// Returns one configuration per region, starting with the given region.
type ConfigLister = dyn Fn(Option<&str>) -> Result<Vec<ClientConfig>> + Send + Sync;

/// A connection to one database, which need not exist. It is cheap to clone.
#[derive(Clone)]
pub struct Connection {
    name: Arc<str>,
    shared: Arc<SharedState>,
    /// Only a connection without a name has them.
    regions: Option<Arc<RegionalConnections>>,
    stall_detector: Option<Arc<StallDetector>>,
}

/// One connection for each home region, which is opened on its first use.
struct RegionalConnections {
    list_configs: Arc<ConfigLister>,
    connections: Mutex<HashMap<String, Arc<OnceCell<Connection>>>>,
}

struct SharedState {
    /// The database whose description probes a region. It is empty if the connection is shared by several.
    probed_name: String,
    request_timeout: Duration,
    client: watch::Sender<Client>,
    /// It is preferred, so that the data stays off the links between nodes.
    home_region: watch::Sender<Option<String>>,
    selector: Option<Arc<Mutex<RegionSelector>>>,
    /// One request at a time holds it, and compares the selected region with the others. `None` unless the client detects pauses.
    pause_check: Option<Mutex<Arc<ConfigLister>>>,
}

struct RegionSelector {
    list_configs: Arc<ConfigLister>,
    /// It doubles after a search in which no region has answered in time.
    probe_timeout: Duration,
}

/// The settings whose change in the cluster file requires a new client.
#[derive(PartialEq)]
struct Selection {
    gateway_urls: Vec<String>,
    token: String,
    authority_pem: Option<String>,
}

impl Selection {
    fn from_client(client: &Client) -> Self {
        let ClientConfig { gateway_urls, token, authority_pem, .. } = client.get_config().clone();
        Self { gateway_urls, token, authority_pem }
    }
}

fn build_timeout_error(name: &str, duration: Duration) -> RequestError {
    Unknown::new(UnknownReason::Timeout, format!("database {name:?} has not answered within {duration:?}"))
        .into()
}

pub(crate) fn get_unknown_reason(error: &anyhow::Error) -> Option<UnknownReason> {
    match error.downcast_ref()? {
        RequestError::Unknown(cause) => Some(cause.reason),
        RequestError::Invalid(_) => None,
    }
}

pub(crate) fn is_retryable(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(ConnectError::NoGateway(causes)) => causes.iter().all(|cause| cause.reason.is_retryable()),
        _ => get_unknown_reason(error).is_some_and(UnknownReason::is_retryable),
    }
}

/// Waits for a description that the leader has confirmed. The calls overlap, because each may meet a silent gateway.
async fn fetch_description(
    client: &Client,
    name: &str,
    allows_stale_record: bool,
) -> Result<DatabaseDescription, RequestError> {
    let mut timer = interval(RETRY_DELAY);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let ticks = stream::poll_fn(|context| timer.poll_tick(context).map(Some));
    let mut results = pin!(
        ticks
            .map(|_| client.request_description(name, allows_stale_record))
            .buffer_unordered(MAX_CONCURRENT_DESCRIPTION_COUNT)
    );
    loop {
        match results.next().await.expect("a timer never ends") {
            Ok(description) if description.sequence.is_none() => {}
            result => return result,
        }
    }
}

/// Returns a request whose partition is so small that it has almost no database.
fn build_catalog_request() -> ListHeadsRequest {
    ListHeadsRequest { partition_number: 1, partition_count: u32::MAX, ..ListHeadsRequest::default() }
}

/// What a search asks of each region.
#[derive(Clone, Copy)]
struct Probe<'a> {
    /// The database to describe, unless it is empty.
    name: &'a str,
    /// Whether the connection serves all databases. It then prefers a region that reaches the catalog, and accepts any that answers.
    is_shared: bool,
}

struct ProbeResult {
    client: Client,
    /// That of the described database, if it exists.
    home_region: Option<String>,
    /// Whether the region reaches the catalog, and the database. What the probe does not ask counts as reached.
    reach: (bool, bool),
}

/// Returns `None` for an error that a repetition would not change.
async fn wait_for_probe<T>(
    name: &str,
    probe_timeout: Duration,
    call: impl Future<Output = Result<T, RequestError>>,
) -> Result<Option<T>, RequestError> {
    match timeout(probe_timeout, call).await {
        Err(_) => Err(build_timeout_error(name, probe_timeout)),
        Ok(Err(RequestError::Unknown(cause))) if cause.reason.is_retryable() => Err(cause.into()),
        Ok(result) => Ok(result.ok()),
    }
}

/// Connects to a region that answers `probe`.
async fn probe_region(
    config: ClientConfig,
    Probe { name, is_shared }: Probe<'_>,
    probe_timeout: Duration,
) -> Result<ProbeResult> {
    let client = Client::connect(config).await?;
    let describe_database = wait_for_probe(name, probe_timeout, fetch_description(&client, name, true));
    if !is_shared {
        let home_region = describe_database.await?.map(|description| description.record.home_region);
        return Ok(ProbeResult { client, home_region, reach: (true, true) });
    }
    let (page, reaches_database) = tokio::join!(
        wait_for_probe(name, probe_timeout, client.list_heads(build_catalog_request())),
        async { name.is_empty() || describe_database.await.is_ok() }
    );
    let reaches_catalog = page?.is_none_or(|page| page.catalog_time_ms.is_some());
    Ok(ProbeResult { client, home_region: None, reach: (reaches_catalog, reaches_database) })
}

impl RegionSelector {
    /// Selects the first region that reaches all that `probe` asks. Failing that, it is one that reaches the most, and if possible
    /// the `selected` one.
    async fn select_region(
        &mut self,
        probe: Probe<'_>,
        preferred_region: Option<&str>,
        selected: Option<Selection>,
    ) -> Result<ProbeResult> {
        let (mut results, probe_timeout) = (FuturesOrdered::new(), self.probe_timeout);
        for config in (self.list_configs)(preferred_region)? {
            let delay = if results.is_empty() { Duration::ZERO } else { PROBE_HEDGE_DELAY };
            results.push_back(async move {
                sleep(delay).await;
                probe_region(config, probe, probe_timeout).await
            });
        }
        let (mut best, mut first_error) = (None::<ProbeResult>, None);
        while best.as_ref().is_none_or(|best| best.reach != (true, true))
            && let Some(result) = results.next().await
        {
            match result {
                Ok(result) => {
                    let rank = (result.reach, Some(Selection::from_client(&result.client)) == selected);
                    if best.as_ref().is_none_or(|best| rank > (best.reach, false)) {
                        best = Some(result);
                    }
                }
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        let Some(result) = best else {
            if first_error.as_ref().and_then(get_unknown_reason) == Some(UnknownReason::Timeout) {
                self.probe_timeout = MAX_PROBE_TIMEOUT.min(probe_timeout * 2);
            }
            return Err(
                first_error.unwrap_or_else(|| anyhow!("the cluster has 0 regions, expected at least 1"))
            );
        };
        self.probe_timeout = MIN_PROBE_TIMEOUT;
        Ok(result)
    }
}

impl Connection {
    /// Connects to the first region that answers for the database `name`. `list_configs` returns one configuration per
    /// region, starting with the given one, and is called for each search. This call and each later request are
    /// repeated for `request_timeout`. For a transfer of all databases, `name` is empty.
    pub async fn connect(
        name: &str,
        home_region: Option<String>,
        request_timeout: Duration,
        list_configs: impl Fn(Option<&str>) -> Result<Vec<ClientConfig>> + Send + Sync + 'static,
    ) -> Result<Self> {
        let list_configs: Arc<ConfigLister> = Arc::new(list_configs);
        let regions =
            RegionalConnections { list_configs: list_configs.clone(), connections: Mutex::default() };
        let connection = Self::open_connection(name, home_region, request_timeout, list_configs).await?;
        Ok(Self { regions: name.is_empty().then(|| regions.into()), ..connection })
    }

    async fn open_connection(
        name: &str,
        mut home_region: Option<String>,
        request_timeout: Duration,
        list_configs: Arc<ConfigLister>,
    ) -> Result<Self> {
        let mut selector =
            RegionSelector { list_configs: list_configs.clone(), probe_timeout: MIN_PROBE_TIMEOUT };
        let start_time = Instant::now();
        let client = loop {
            match selector
                .select_region(Probe { name, is_shared: name.is_empty() }, home_region.as_deref(), None)
                .await
            {
                Ok(result) if home_region.is_none() && result.home_region.is_some() => {
                    home_region = result.home_region
                }
                Ok(result) => break result.client,
                Err(error) if is_retryable(&error) && start_time.elapsed() < request_timeout => {
                    print_notice!("retrying: {error}");
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        };
        let pause_check = client.get_config().detects_pauses.then(|| list_configs.into());
        let (client, home_region) = (watch::Sender::new(client), watch::Sender::new(home_region));
        let selector = Some(Arc::new(selector.into()));
        let shared = SharedState {
            probed_name: name.into(),
            request_timeout,
            client,
            home_region,
            selector,
            pause_check,
        };
        Ok(Self { name: name.into(), shared: shared.into(), regions: None, stall_detector: None })
    }

    /// Uses only `client`.
    pub fn from_client(client: Client, name: &str, request_timeout: Duration) -> Self {
        let (client, home_region) = (watch::Sender::new(client), watch::Sender::new(None));
        let shared = SharedState {
            probed_name: name.into(),
            request_timeout,
            client,
            home_region,
            selector: None,
            pause_check: None,
        };
        Self { name: name.into(), shared: shared.into(), regions: None, stall_detector: None }
    }

    /// Returns a connection to the database `name` that shares the client and its region.
    pub(crate) fn with_name(&self, name: impl Into<Arc<str>>) -> Self {
        Self { name: name.into(), ..self.clone() }
    }

    /// Returns a connection that prefers `home_region`, so that the data stays off the links between regions.
    pub(crate) async fn route_through(self, home_region: &str) -> Self {
        let Some(regions) = &self.regions else { return self };
        let cell = regions.connections.lock().await.entry(home_region.into()).or_default().clone();
        let open_connection = async || {
            let (region, list_configs) = (Some(home_region.into()), regions.list_configs.clone());
            // The request that follows reports an outage.
            let result =
                Box::pin(Self::open_connection("", region, self.get_request_timeout(), list_configs)).await;
            result.unwrap_or_else(|_| Self { regions: None, ..self.clone() })
        };
        cell.get_or_init(open_connection).await.with_name(self.name.clone())
    }

    /// Like [`Self::route_through`], but a follower keeps this connection while the other one is slow to open. A deletion would
    /// not wait for the probe of a paused `home_region`.
    pub(crate) async fn route_fetch_through(self, home_region: String) -> Self {
        if self.shared.pause_check.is_none() {
            return self.route_through(&home_region).await;
        }
        let connection = self.clone();
        let task = tokio::spawn(async move { connection.route_through(&home_region).await });
        timeout(PROBE_HEDGE_DELAY, task).await.ok().and_then(Result::ok).unwrap_or(self)
    }

    /// Returns a connection whose requests `detector` observes.
    pub(crate) fn with_stall_detector(self, detector: StallDetector) -> Self {
        Self { stall_detector: Some(detector.into()), ..self }
    }

    pub(crate) fn get_name(&self) -> &str {
        &self.name
    }

    pub(crate) fn get_request_timeout(&self) -> Duration {
        self.shared.request_timeout
    }

    /// Calls `send`, which must be idempotent, again after each change of the region.
    pub(crate) async fn send_request<T, Call: Future<Output = Result<T, RequestError>>>(
        &self,
        send: impl Fn(Client) -> Call,
    ) -> Result<T, RequestError> {
        let mut clients = self.shared.client.subscribe();
        let run_failover = async {
            sleep(FAILOVER_DELAY).await;
            loop {
                self.start_region_search();
                sleep(RETRY_DELAY).await;
            }
        };
        let detect_stall = async {
            if let Some(detector) = &self.stall_detector {
                detector.observe_request().await;
            }
        };
        let mut failover = pin!(timeout(self.shared.request_timeout, join(run_failover, detect_stall)));
        loop {
            let client = clients.borrow_and_update().clone();
            tokio::select! {
                biased;
                result = send(client.clone()) => {
                    self.stall_detector.iter().for_each(|detector| detector.record_answer());
                    return result;
                }
                _ = clients.changed() => {}
                _ = &mut failover => return Err(build_timeout_error(&self.name, self.shared.request_timeout)),
                Some(()) = self.leave_paused_region(&client) => {}
            }
        }
    }

    /// Replaces `client` with that of the first other region to accept a connection, once all its nodes are paused or unreachable.
    /// A search would take longer than a deletion waits for a follower. Returns `None` if the client does not detect pauses.
    async fn leave_paused_region(&self, client: &Client) -> Option<()> {
        let pause_check = self.shared.pause_check.as_ref()?;
        sleep(PAUSE_CHECK_DELAY).await;
        let list_configs = pause_check.lock().await;
        let connect_to_other_region = || async {
            let mut configs = list_configs(None)?;
            configs.retain(|config| config.gateway_urls != client.get_config().gateway_urls);
            ensure!(!configs.is_empty(), "the cluster has no other region");
            Ok(select_ok(configs.into_iter().map(|config| Box::pin(Client::connect(config)))).await?.0)
        };
        let other_client = Box::pin(client.detect_total_pause(connect_to_other_region)).await;
        print_notice!(
            "no node of the region answers; continuing through {}",
            other_client.get_config().gateway_urls.join(", ")
        );
        self.shared.client.send_replace(other_client);
        Some(())
    }

    /// Reports that the selected region has not served this database, or the catalog. Unless a search runs or has just ended, it
    /// starts one for a region that does.
    pub(crate) fn start_region_search(&self) {
        let Some(Ok(mut selector)) = self.shared.selector.clone().map(Mutex::try_lock_owned) else { return };
        let (shared, stalled_name) = (self.shared.clone(), self.name.clone());
        tokio::spawn(async move {
            let is_shared = shared.probed_name.is_empty();
            let probe =
                Probe { name: if is_shared { &stalled_name } else { &shared.probed_name }, is_shared };
            let get_selection = || Selection::from_client(&shared.client.borrow());
            let home_region = shared.home_region.borrow().clone();
            match selector.select_region(probe, home_region.as_deref(), Some(get_selection())).await {
                Ok(result) if Selection::from_client(&result.client) != get_selection() => {
                    print_notice!(
                        "continuing through {}",
                        result.client.get_config().gateway_urls.join(", ")
                    );
                    shared.client.send_replace(result.client);
                }
                Ok(_) => {}
                Err(error) => print_notice!("retrying: {error:#}"),
            }
            sleep(FAILOVER_DELAY).await;
        });
    }

    /// Returns a description that the database's leader has confirmed.
    pub(crate) async fn describe_database(&self) -> Result<DatabaseDescription, RequestError> {
        self.request_description(false).await
    }

    /// Returns the first description. It lacks the sequence number if the leader has not answered the gateway in time.
    pub(crate) async fn describe_database_once(&self) -> Result<DatabaseDescription, RequestError> {
        self.send_request(|client| async move { client.request_description(&self.name, false).await }).await
    }

    /// Describes the source of a backup, also during an outage of the catalog. The identity, sequence number and time
    /// bound are the leader's. The settings and placement may then be stale.
    pub async fn describe_source(&self) -> Result<DatabaseDescription, RequestError> {
        match timeout(CATALOG_TIMEOUT, self.describe_database()).await {
            Ok(Err(RequestError::Unknown(cause))) if cause.reason.is_retryable() => {}
            Ok(result) => return result,
            Err(_) => {}
        }
        self.request_description(true).await
    }

    pub(crate) async fn list_heads(&self, request: &ListHeadsRequest) -> Result<HeadPage> {
        let send = |client: Client| async move { client.list_heads(request.clone()).await };
        let page = self.send_request(send).await?;
        if let [DatabaseHead { definition: Some(definition), .. }] = &page.databases[..] {
            self.observe_home_region(&definition.name, &definition.home_region);
        }
        Ok(page)
    }

    /// Lists the database of this connection, or all, with the latest deletion of each name.
    pub(crate) async fn list_deletions(&self) -> Result<HeadPage> {
        let request = ListHeadsRequest {
            name: Some(self.name.to_string()).filter(|name| !name.is_empty()),
            partition_number: 1,
            partition_count: 1,
            token_checksum: None,
            deletion_checksums: DeletionChecksums::with_capacity(0).to_bytes(),
            pass: None,
        };
        self.list_heads(&request).await
    }

    /// Returns every database that the token reaches.
    pub(crate) async fn list_databases(&self) -> Result<Vec<DatabaseRecord>> {
        let (mut databases, mut next_after) = (Vec::new(), Some(String::new()));
        while let Some(after) = next_after.as_deref() {
            let send = |client: Client| async move {
                client.list_databases(Some(after), MAX_READ_ENTRY_COUNT).await
            };
            let (records, after) = self.send_request(send).await?;
            databases.extend(records);
            next_after = after;
        }
        Ok(databases)
    }

    /// Returns a page with the cluster's id and, if the catalog has answered, its tokens.
    pub(crate) async fn export_tokens(&self) -> Result<HeadPage> {
        self.list_heads(&ListHeadsRequest { token_checksum: Some(0), ..build_catalog_request() }).await
    }

    /// Like [`Self::export_tokens`], but waits for a region that reaches the catalog.
    pub(crate) async fn export_current_tokens(&self) -> Result<HeadPage, RequestError> {
        let send = |client: Client| async move {
            loop {
                let request = ListHeadsRequest { token_checksum: Some(0), ..build_catalog_request() };
                match client.list_heads(request).await? {
                    page if page.catalog_time_ms.is_some() => return Ok(page),
                    _ => sleep(RETRY_DELAY).await,
                }
            }
        };
        self.send_request(send).await
    }

    fn observe_home_region(&self, name: &str, home_region: &str) {
        if name == self.shared.probed_name {
            self.shared.home_region.send_replace(Some(home_region.into()));
        }
    }

    async fn request_description(
        &self,
        allows_stale_record: bool,
    ) -> Result<DatabaseDescription, RequestError> {
        let description = self
            .send_request(|client| async move {
                fetch_description(&client, &self.name, allows_stale_record).await
            })
            .await?;
        self.observe_home_region(&self.name, &description.record.home_region);
        Ok(description)
    }

    pub(crate) async fn send_read(&self, request: &ReadRequest) -> Result<ReadResponse, RequestError> {
        self.send_request(|client| async move { client.get_database(&self.name).read(request.clone()).await })
            .await
    }

    /// Reads one page of the change feed. `request.wait_ms` should be below [`FAILOVER_DELAY`].
    pub async fn get_changes(&self, request: &ChangesRequest) -> Result<ChangesResponse, RequestError> {
        self.send_request(|client| async move {
            client.get_database(&self.name).get_changes(request.clone()).await
        })
        .await
    }
}
